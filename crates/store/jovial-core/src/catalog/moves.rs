//! Starts and ends moves. `partition/moves.rs` describes the protocol.

use std::collections::{BTreeMap, BTreeSet};

use jovial_proto::control::{CollectionEntry, EventKind, TenantEntry};
use jovial_types::{CollectionId, Error, ErrorKind, GroupId, Result};

use super::CatalogState;
use super::collections::format_names;
use super::state::Change;
use crate::control::StoredVersion;

fn end_move(entry: &mut CollectionEntry) {
    (entry.moving_to, entry.move_count) = (None, entry.move_count.wrapping_add(1));
}

impl CatalogState {
    pub(super) fn plan_move(
        &self,
        collections: &[CollectionId],
        partition: GroupId,
    ) -> Result<Change> {
        if !self.is_usable_partition(partition) {
            let message =
                format!("no such partition, or it has no leader yet: partition={partition}");
            return Err(Error::new(ErrorKind::NotFound, message));
        }
        let event = (EventKind::Move, format!("started a move to partition {partition} of"));
        self.plan_update(collections, event, |entry| match entry.moving_to {
            Some(moving_to) if moving_to != partition => Err(Error::new(
                ErrorKind::Conflict,
                format!(
                    "collection is already moving: name={:?}, moving_to={moving_to}",
                    entry.name
                ),
            )),
            None if partition != entry.partition => {
                entry.moving_to = Some(partition);
                entry.move_count = entry.move_count.max(self.move_id_floor);
                Ok(())
            }
            _ => Ok(()),
        })
    }

    /// Starts those of the balancer's `moves` that are still possible.
    pub(super) fn start_moves(&self, moves: &[(CollectionId, GroupId)], change: &mut Change) {
        let mut destinations = BTreeMap::<GroupId, Vec<CollectionId>>::new();
        for &(collection, partition) in moves {
            let entry = self.view.get_collection(collection);
            if entry.is_some_and(|it| {
                !it.is_dropped && it.moving_to.is_none() && it.partition != partition
            }) {
                destinations.entry(partition).or_default().push(collection);
            }
        }
        for (partition, collections) in destinations {
            if let Ok(started) = self.plan_move(&collections, partition) {
                change.delta.collections.extend(started.delta.collections);
                change.events.extend(started.events);
            }
        }
    }

    pub(super) fn finish_moves(
        &self,
        version: StoredVersion,
        moves: &[(CollectionId, u32)],
        change: &mut Change,
    ) {
        let finished = moves.iter().filter_map(|&(collection, move_count)| {
            let entry =
                self.view.get_collection(collection).filter(|it| it.move_count == move_count)?;
            let partition = entry.moving_to?;
            let keeps_copy =
                version >= StoredVersion::V3 && !self.version_1_moves.contains(&collection);
            Some(CollectionEntry {
                partition,
                moving_to: None,
                move_count: move_count.wrapping_add(1),
                arrival: Some(move_count),
                former_owner: keeps_copy.then_some(entry.partition),
                ..entry.clone()
            })
        });
        let finished: BTreeMap<CollectionId, CollectionEntry> =
            finished.map(|it| (it.id, it)).collect();
        let mut destinations: BTreeSet<GroupId> =
            finished.values().map(|it| it.partition).collect();
        for entry in self.view.iter_moving().filter(|entry| !finished.contains_key(&entry.id)) {
            destinations.retain(|&partition| Some(partition) != entry.moving_to);
        }
        for partition in destinations {
            change
                .events
                .push((EventKind::Move, format!("finished the moves to partition {partition}")));
        }
        if version >= StoredVersion::V4 {
            change.delta.tenants.extend(self.list_moved_tenants(&finished));
        }
        change.delta.collections.extend(finished.into_values());
    }

    /// Returns the tenants that `finished` leaves without a collection in their partition, each with
    /// one that it has moved to, so that its new collections join the others.
    fn list_moved_tenants(
        &self,
        finished: &BTreeMap<CollectionId, CollectionEntry>,
    ) -> Vec<TenantEntry> {
        let destinations =
            BTreeMap::from_iter(finished.values().map(|it| (it.tenant, it.partition)));
        let follow_collections = |(tenant, partition)| {
            let tenant = self.view.get_tenant(tenant)?;
            let entries = self.view.iter_names(Some(&tenant.name), None);
            let mut partitions = entries.map(|it| finished.get(&it.id).unwrap_or(it).partition);
            let has_left = partitions.all(|it| it != tenant.partition);
            has_left.then(|| TenantEntry { partition, ..tenant.clone() })
        };
        destinations.into_iter().filter_map(follow_collections).collect()
    }

    /// Iterates over the entries that still have one of `arrivals`, each with its former owner.
    fn iter_kept_copies(
        &self,
        arrivals: &[(CollectionId, u32)],
    ) -> impl Iterator<Item = (CollectionEntry, GroupId)> {
        arrivals.iter().filter_map(|(collection, move_id)| {
            let entry =
                self.view.get_collection(*collection).filter(|it| it.arrival == Some(*move_id))?;
            Some((CollectionEntry { former_owner: None, ..entry.clone() }, entry.former_owner?))
        })
    }

    /// Lets the former owners of `arrivals` delete their copies.
    pub(super) fn plan_release(&self, arrivals: &[(CollectionId, u32)]) -> Change {
        let mut change = Change::default();
        change.delta.collections =
            self.iter_kept_copies(arrivals).map(|(entry, _)| entry).collect();
        change
    }

    /// Gives `arrivals` back to their former owners. Each entry keeps its `arrival`, by which that
    /// partition knows that another has served the collection meanwhile.
    pub(super) fn plan_return(&self, arrivals: &[(CollectionId, u32)]) -> Change {
        let live = self.iter_kept_copies(arrivals).filter(|(entry, _)| !entry.is_dropped);
        let returned = Vec::from_iter(live.map(|(entry, partition)| CollectionEntry {
            partition,
            moving_to: None,
            move_count: entry.move_count.wrapping_add(1),
            ..entry
        }));
        let mut change = Change::default();
        let message = format!(
            "undid the move of {}, which a forced recovery has lost",
            format_names(&returned)
        );
        change.events.push((EventKind::Move, message));
        change.delta.collections = returned;
        change
    }

    /// Ends the move of `entry`, if it has one that may be cancelled. Returns whether none remains.
    pub(super) fn cancel_move(&self, entry: &mut CollectionEntry) -> bool {
        if entry.moving_to.is_some() && !self.version_1_moves.contains(&entry.id) {
            end_move(entry);
        }
        entry.moving_to.is_none()
    }

    pub(super) fn plan_cancellation(&self, collections: &[CollectionId]) -> Result<Change> {
        let event = (EventKind::Move, "cancelled the move of".to_owned());
        self.plan_update(collections, event, |entry| {
            if self.cancel_move(entry) {
                return Ok(());
            }
            let message = format!(
                "a move that began before the upgrade cannot be cancelled: name={:?}",
                entry.name
            );
            Err(Error::new(ErrorKind::Conflict, message))
        })
    }

    /// Cancels those of `moves` that are still in progress. Each has its id and a reason.
    pub(super) fn plan_abandonment(&self, moves: &BTreeMap<CollectionId, (u32, String)>) -> Change {
        let mut entries_by_reason = BTreeMap::<_, Vec<_>>::new();
        for (collection, (move_id, reason)) in moves {
            let entry = self.view.get_collection(*collection);
            let entry = entry.filter(|it| it.moving_to.is_some() && it.move_count == *move_id);
            if let Some(mut entry) = entry.cloned() {
                end_move(&mut entry);
                entries_by_reason.entry(reason).or_default().push(entry);
            }
        }
        let mut change = Change::default();
        for (reason, entries) in entries_by_reason {
            let message = format!("abandoned the move of {}: {reason}", format_names(&entries));
            change.events.push((EventKind::Move, message));
            change.delta.collections.extend(entries);
        }
        change
    }
}
