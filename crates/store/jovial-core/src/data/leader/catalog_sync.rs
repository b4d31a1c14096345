//! Logs the catalog's changes to a partition, and reports what the partition has finished.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jovial_proto::control::CollectionEntry;
use jovial_types::{CollectionId, GroupId, Timestamp};

use super::DescriptionQuery;
use super::proposals::{Proposals, Responder};
use crate::Caller;
use crate::catalog::CatalogView;
use crate::control::{CatalogChanges, CollectionReport};
use crate::partition::{
    Command, Export, MergeCursor, Partition, Placement, PlacementRole, ScopedSinces,
};
use crate::replica::GroupStatus;

fn find_placement(partition: GroupId, entry: &CollectionEntry) -> Option<Placement> {
    let move_id = entry.move_count;
    // A move would delete the former owner's copy, so it begins only once that is released.
    let moving_to = entry.moving_to.filter(|_| entry.former_owner.is_none());
    let has_kept_copy = entry.former_owner.is_some() && !entry.is_dropped;
    let role = if entry.partition == partition && has_kept_copy {
        PlacementRole::NewOwner
    } else if entry.partition == partition {
        PlacementRole::Owner(moving_to.map(|destination| Export { move_id, destination }))
    } else if moving_to == Some(partition) {
        PlacementRole::Destination { move_id, origin: entry.partition }
    } else if entry.former_owner == Some(partition) && has_kept_copy {
        PlacementRole::FormerOwner(Export { move_id: entry.arrival?, destination: entry.partition })
    } else {
        return None;
    };
    Some(Placement {
        name: entry.name.clone(),
        kind: entry.kind,
        retention: entry.retention,
        is_dropped: entry.is_dropped,
        role,
        move_count: entry.move_count,
        arrival: entry.arrival,
        predecessor: entry.predecessor,
        is_hidden: entry.is_hidden,
        savepoint_since: entry.savepoint_since,
        naming: entry.naming.clone(),
    })
}

#[derive(Debug, Default)]
pub struct CatalogSync {
    /// The catalog version through which changes are submitted. `None` before the first full pass.
    version: Option<u64>,
    /// The collections that the partition will have after the submitted commands.
    assigned: BTreeSet<CollectionId>,
    /// `Describe` requests, each with the catalog version that it waits for.
    waiting: Vec<(u64, DescriptionQuery)>,
    /// Each removed collection, with a closed timestamp that is above its drop.
    pub removed: BTreeMap<CollectionId, Timestamp>,
    /// By collection and name version: the end of the former name of each pending rename, once known.
    renames: BTreeMap<(CollectionId, u64), Option<Timestamp>>,
    /// The published timestamp at the leader's latest poll.
    pub published: Timestamp,
    /// For each finished move whose origin keeps a copy: a log index at or after its import.
    arrival_indexes: BTreeMap<(CollectionId, u32), u64>,
    /// The version of the latest `FenceCatalog` that was submitted.
    fenced_version: u64,
    /// The partition's applied state has every change of placement that is in its log or will be.
    is_state_current: bool,
    /// Those that were last submitted.
    scoped_sinces: Option<Arc<ScopedSinces>>,
}

impl CatalogSync {
    pub fn new(is_state_current: bool) -> Self {
        Self { is_state_current, ..Self::default() }
    }

    pub fn describe_at(&mut self, version: u64, query: DescriptionQuery) {
        self.waiting.push((version, query));
    }

    pub fn follow_catalog(
        &mut self,
        id: GroupId,
        partition: &Partition,
        catalog: &CatalogView,
        changes: Option<&CatalogChanges>,
        proposals: &mut Proposals,
    ) {
        // A view that is older than the partition would undo what an earlier leader logged.
        if catalog.version() < partition.catalog_version().max(1) {
            return;
        }
        let submitted_version = if let Some(version) = catalog.recovery_version() {
            // The catalog may lack entries that this partition has followed.
            if std::mem::replace(&mut self.fenced_version, version) != version {
                proposals.submit_after_floor(Command::FenceCatalog { version });
            }
            (self.version, self.removed, self.is_state_current) = (None, BTreeMap::new(), false);
            0
        } else {
            let has_new_sinces = self.submit_scoped_sinces(partition, catalog, proposals);
            self.submit_changes(id, partition, catalog, changes, proposals);
            if has_new_sinces {
                // It keeps a later leader with an older view from undoing them.
                let (version, placements) = (catalog.version(), Vec::new());
                proposals.submit_after_floor(Command::ApplyCatalog { version, placements });
            }
            catalog.version()
        };
        for (_, query) in self.waiting.extract_if(.., |(version, ..)| *version <= submitted_version)
        {
            proposals.rounds.request_sinces(partition, &query.collections);
            proposals.submit_barrier(Responder::Descriptions(query));
        }
    }

    /// Returns whether the catalog's scoped savepoints have changed.
    fn submit_scoped_sinces(
        &mut self,
        partition: &Partition,
        catalog: &CatalogView,
        proposals: &mut Proposals,
    ) -> bool {
        let sinces = match catalog.scoped_sinces() {
            Some(sinces) => sinces.clone(),
            // A forced recovery of the catalog has lost the first one.
            None if !partition.scoped_sinces().0.is_empty() => Arc::default(),
            None => return false,
        };
        let is_changed = self.scoped_sinces.replace(sinces.clone()).is_none_or(|it| it != sinces);
        if is_changed {
            proposals.submit_after_floor(Command::SetScopedSinces(ScopedSinces::clone(&sinces)));
        }
        is_changed
    }

    fn submit_changes(
        &mut self,
        id: GroupId,
        partition: &Partition,
        catalog: &CatalogView,
        changes: Option<&CatalogChanges>,
        proposals: &mut Proposals,
    ) {
        if self.version.is_none() {
            self.assigned =
                partition.collections().keys().chain(partition.imports().keys()).copied().collect();
        }
        if self.version.is_none() || changes.is_some_and(|changes| changes.is_everything) {
            let entries = catalog.iter_partition(id).map(|entry| (entry.id, Some(entry)));
            let mut entries = Vec::from_iter(entries);
            let mut cursor = MergeCursor::default();
            let others =
                self.assigned.iter().filter(|it| cursor.find_index(&entries, **it).is_none());
            let others = Vec::from_iter(others.map(|it| (*it, catalog.get_collection(*it))));
            entries.extend(others);
            entries.sort_by_key(|(collection, _)| *collection);
            self.submit_placements((id, partition), catalog.version(), entries, proposals);
        } else if let Some(changes) = changes {
            let entries = changes.collections.iter().map(|it| (*it, catalog.get_collection(*it)));
            self.submit_placements((id, partition), catalog.version(), entries, proposals);
        }
        self.version = Some(catalog.version());
    }

    fn submit_placements<'a>(
        &mut self,
        (id, partition): (GroupId, &Partition),
        version: u64,
        entries: impl IntoIterator<Item = (CollectionId, Option<&'a CollectionEntry>)>,
        proposals: &mut Proposals,
    ) {
        // A new leader would otherwise log every placement again.
        let skips_unchanged = std::mem::take(&mut self.is_state_current)
            && partition.get_suspension_reason().is_none();
        let (mut placements, mut has_skipped) = (Vec::new(), false);
        for (collection, entry) in entries {
            let placement = entry.and_then(|entry| find_placement(id, entry));
            if skips_unchanged
                && placement.as_ref().is_some_and(|it| partition.has_placement(collection, it))
            {
                has_skipped = true;
                continue;
            }
            // A collection that was lost here, and returned to its former owner, moves here again.
            if placement.as_ref().is_some_and(|it| !it.is_dropped && !it.role.is_owner()) {
                self.removed.remove(&collection);
            }
            if placement.is_some() {
                self.assigned.insert(collection);
            } else if !self.assigned.remove(&collection) {
                continue;
            }
            placements.push((collection, placement));
        }
        if has_skipped || !placements.is_empty() {
            proposals.submit_after_floor(Command::ApplyCatalog { version, placements });
        }
    }

    /// Returns what the partition `id` has done and `catalog` does not reflect yet.
    ///
    /// The catalog takes a reported drop as final, and lets its name be created again. So a drop is
    /// reported only when no transaction can commit on the collection, and every later floor is above it.
    pub fn build_report(
        &mut self,
        id: GroupId,
        partition: &Partition,
        catalog: &CatalogView,
    ) -> CollectionReport {
        self.removed.retain(|collection, _| catalog.get_collection(*collection).is_some());
        let known_renames = std::mem::take(&mut self.renames);
        for entry in catalog.iter_renaming().filter(|entry| entry.partition == id) {
            let key = (entry.id, entry.get_name_version());
            let known_end = known_renames.get(&key).copied().flatten();
            self.renames.insert(key, known_end.or(partition.find_former_name_end(key.0, key.1)));
        }
        let renamed = self.renames.iter().filter_map(|(&(collection, version), end)| {
            Some((collection, (version, end.filter(|end| *end < self.published)?)))
        });
        let incoming = catalog.iter_moving().filter(|entry| entry.moving_to == Some(id));
        let moves = incoming.map(|entry| (entry.id, entry.move_count));
        let in_use = BTreeSet::from_iter(partition.iter_undecided_on_dropped().map(|(_, it)| it));
        let dropped = partition.iter_dropped().filter(|(collection, state)| {
            state.dropped_at.is_some_and(|it| it < self.published) && !in_use.contains(collection)
        });
        let removed = self.removed.iter().filter(|(_, closed)| **closed <= self.published);
        let fenced_version =
            catalog.recovery_version().filter(|it| *it == partition.catalog_version());
        CollectionReport {
            catalog_version: partition.catalog_version(),
            dropped: dropped.map(|(collection, _)| collection).collect(),
            removed: removed.map(|(collection, _)| *collection).collect(),
            imported: moves.filter(|(it, move_id)| partition.has_imported(*it, *move_id)).collect(),
            replicated: Vec::new(),
            failed_moves: partition.failed_moves().clone(),
            copies: fenced_version.map(|_| partition.list_copies()),
            deleted: fenced_version.map_or(Vec::new(), |_| partition.list_deleted()),
            freeze_times: fenced_version.map_or(BTreeMap::new(), |_| partition.list_freeze_times()),
            lost_until: partition.get_lost_until(),
            renamed: renamed.collect(),
        }
    }

    /// Returns whether the latest report lacked a rename that a decision may complete.
    pub fn has_undecided_rename(&self) -> bool {
        self.renames.values().any(Option::is_none)
    }

    /// Returns the timestamp whose publication completes the renames that the latest report lacked.
    pub fn find_unpublished_rename(&self) -> Option<Timestamp> {
        let ends = self.renames.values().flatten().filter(|end| **end >= self.published);
        ends.max().map(|end| end.next())
    }

    /// Returns `CollectionReport::replicated`. `status` is that of this leader's replica.
    pub fn list_replicated(
        &mut self,
        partition: &Partition,
        catalog: &CatalogView,
        status: &GroupStatus,
    ) -> Vec<(CollectionId, u32)> {
        let arrived = catalog.iter_kept_copies().filter(|entry| {
            (entry.partition == status.group || entry.moving_to == Some(status.group))
                && partition.has_arrived(entry.id, entry.arrival)
        });
        let arrivals = arrived.filter_map(|entry| Some((entry.id, entry.arrival?)));
        let get_index =
            |arrival| self.arrival_indexes.get(&arrival).copied().unwrap_or(status.applied_index);
        self.arrival_indexes = arrivals.map(|arrival| (arrival, get_index(arrival))).collect();
        let lags = status.members.iter().filter(|it| it.is_voter).map(|it| it.lag_entry_count);
        let replicated_index = status.applied_index.saturating_sub(lags.max().unwrap_or(0));
        let replicated =
            self.arrival_indexes.iter().filter(|(_, index)| **index <= replicated_index);
        replicated.map(|(arrival, _)| *arrival).collect()
    }

    /// Removes and returns the callers that still wait for the catalog.
    pub fn take_waiting_callers(&mut self) -> impl Iterator<Item = Caller> {
        self.waiting.drain(..).map(|(_, query)| query.caller)
    }
}
