//! Rebuilds the entries that a forced recovery lost from what the partitions have.
//!
//! 1. The catalog resumes with a `recovery_version`, and neither changes nor shows its collections.
//! 2. Each partition logs a fence against earlier versions, and reports its copies of collections.
//!    It follows no placement, so it neither deletes nor creates anything.
//! 3. When all have reported, the catalog assigns each collection to its most recent copy, and drops
//!    those that have none. A collection that it or a partition knows as deleted stays so.
//!    It also records the ahead intervals of the sources whose drop it may have lost.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jovial_proto::admin::LOST_COLLECTIONS_SUFFIX;
use jovial_proto::control::{
    CollectionEntry, EventKind, HashedInterval, Naming, Predecessor, split_collection_name,
};
use jovial_types::{CollectionId, GroupId};
use serde::{Deserialize, Serialize};

use super::CatalogState;
use super::collections::format_names;
use super::state::Change;
use crate::control::{CollectionCopy, CollectionReport, CopyState, StoredVersion};

/// The tenant of a collection whose name neither the catalog nor its partition knows.
const FALLBACK_TENANT: &str = "lost+found";

/// The differences between the catalog and the partitions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Reconciliation {
    pub recovery_version: u64,
    /// A served copy may follow the exported copy of its former owner, which is kept.
    adopted: Vec<(GroupId, CollectionCopy)>,
    missing: Vec<CollectionId>,
    /// The highest id that a partition has deleted.
    pub last_deleted: CollectionId,
    /// Empty, except in stored version 3.
    pub ahead_intervals: Vec<HashedInterval>,
}

/// The copy of a partition that agrees with the entry and has no move.
impl From<&CollectionEntry> for CollectionCopy {
    fn from(entry: &CollectionEntry) -> Self {
        Self {
            id: entry.id,
            name: entry.name.clone(),
            kind: entry.kind,
            retention: entry.retention,
            is_dropped: entry.is_dropped,
            is_hidden: entry.is_hidden,
            move_count: entry.move_count,
            state: CopyState::Served,
            naming: entry.naming.clone(),
        }
    }
}

/// Orders the copies of one collection from the oldest to the most recent.
fn get_recency(copy: &CollectionCopy) -> impl Ord + use<> {
    // Stored version 1 has no `move_count`, and serves one copy at most.
    (copy.name.is_empty() && copy.state == CopyState::Served, copy.move_count, copy.state)
}

impl Reconciliation {
    /// `reports` has that of every partition.
    pub fn new(
        state: &CatalogState,
        recovery_version: u64,
        reports: &BTreeMap<GroupId, CollectionReport>,
    ) -> Self {
        let view = &state.view;
        let deleted: BTreeSet<_> = reports.values().flat_map(|it| &it.deleted).copied().collect();
        // An import whose move the catalog has finished is served as soon as its partition learns that.
        let apply_arrival = |partition: GroupId, mut copy: CollectionCopy| {
            let arrival = view.get_collection(copy.id).map(|it| (it.partition, it.arrival));
            if copy.state == CopyState::Imported
                && arrival == Some((partition, Some(copy.move_count)))
            {
                (copy.state, copy.move_count) =
                    (CopyState::Served, copy.move_count.wrapping_add(1));
            }
            (partition, copy)
        };
        let copies = reports.iter().flat_map(|(id, report)| {
            report.copies.iter().flatten().map(move |copy| apply_arrival(*id, copy.clone()))
        });
        // The destination of a cancelled move may not have deleted its copy yet.
        let is_cancelled = |copy: &CollectionCopy| {
            view.get_collection(copy.id).is_some_and(|entry| {
                copy.state == CopyState::Imported && copy.move_count < entry.move_count
            })
        };
        // The copy's own partition has lost the drop.
        let is_deleted = |id| {
            deleted.contains(&id)
                || (id <= state.last_known_collection && view.get_collection(id).is_none())
        };
        let mut copies: Vec<_> =
            copies.filter(|(_, copy)| !is_cancelled(copy) && !is_deleted(copy.id)).collect();
        copies.sort_by_key(|(_, copy)| get_recency(copy));
        let (mut latest, mut exported) = (BTreeMap::new(), BTreeMap::new());
        for (partition, copy) in copies {
            if copy.state == CopyState::Exported {
                exported.insert(copy.id, (partition, copy.clone()));
            }
            latest.insert(copy.id, (partition, copy));
        }
        let ids = view.iter_collections().map(|entry| entry.id);
        let missing = ids.filter(|id| !latest.contains_key(id)).collect();
        let differs = |(partition, copy): &(GroupId, CollectionCopy)| {
            view.get_collection(copy.id).is_none_or(|entry| {
                (entry.partition, entry.moving_to) != (*partition, None) || *copy != entry.into()
            })
        };
        let last_deleted = deleted.last().copied().unwrap_or_default();
        let lost_until = reports.values().filter_map(|report| report.lost_until).max();
        let adopted = latest.into_values().filter(differs).flat_map(|(partition, mut copy)| {
            let kept = exported.remove(&copy.id).filter(|(_, kept)| {
                copy.state == CopyState::Served && kept.move_count < copy.move_count
            });
            // A destination that had served an exported copy would have a more recent one, unless a
            // partition has lost history since the freeze.
            let freeze_time = reports[&partition].freeze_times.get(&copy.id);
            if freeze_time.is_some_and(|time| lost_until < Some(*time)) {
                copy.state = CopyState::Served;
            }
            kept.into_iter().chain([(partition, copy)])
        });
        Self {
            recovery_version,
            adopted: adopted.collect(),
            missing,
            last_deleted,
            ahead_intervals: Vec::new(),
        }
    }
}

impl CatalogState {
    pub(super) fn plan_reconciliation(
        &self,
        version: StoredVersion,
        reconciliation: &Reconciliation,
    ) -> Change {
        let mut change = self.plan_loss(&reconciliation.missing);
        let mut entries = BTreeMap::new();
        let (mut sizes, mut tenants) = (self.get_partition_sizes(), BTreeMap::new());
        for copies in reconciliation.adopted.chunk_by(|left, right| left.1.id == right.1.id) {
            let ((partition, copy), kept) = copies.split_last().expect("a chunk is not empty");
            // Entries that a stale leader never committed may have given the id to another collection.
            let listed = self.view.get_collection(copy.id).filter(|entry| {
                let may_be_renamed = (entry.naming.is_some() || copy.naming.is_some())
                    && entry.name.split('/').next() == copy.name.split('/').next();
                entry.kind == copy.kind
                    && (copy.name.is_empty() || entry.name == copy.name || may_be_renamed)
            });
            let mut entry = listed.cloned().unwrap_or_else(|| {
                let (tenant, name): (_, Arc<str>) = match split_collection_name(&copy.name) {
                    Ok((tenant, _)) => (tenant, copy.name.clone()),
                    Err(_) => (FALLBACK_TENANT, format!("{FALLBACK_TENANT}/{}", copy.id).into()),
                };
                let place_tenant = || self.place_tenant(tenant, 0, &mut sizes, &mut change).id;
                CollectionEntry {
                    id: copy.id,
                    tenant: *tenants.entry(tenant).or_insert_with(place_tenant),
                    name,
                    kind: copy.kind,
                    retention: copy.retention,
                    partition: *partition,
                    moving_to: None,
                    move_count: 0,
                    arrival: None,
                    former_owner: None,
                    is_dropped: false,
                    predecessor: match self.ahead_intervals.get_interval(&copy.name) {
                        Some(interval) => Predecessor::Ahead { is_recent: true, interval },
                        None => Predecessor::Recent,
                    },
                    is_hidden: true,
                    savepoint_since: None,
                    naming: None,
                    cluster: None,
                }
            });
            if Naming::get_version(&copy.naming) > entry.get_name_version() {
                (entry.name, entry.naming) = (copy.name.clone(), copy.naming.clone());
            }
            // A later arrival tells the partition that its copy is outdated, so it is never lowered.
            let known_arrival = entry.arrival.filter(|_| version >= StoredVersion::V3);
            let kept = kept.last().filter(|(_, copy)| Some(copy.move_count) >= known_arrival);
            // The destination of an exported copy may have served it, and then lost it.
            let is_returned = copy.state == CopyState::Exported && version >= StoredVersion::V3;
            if entry.partition != *partition || copy.state == CopyState::Imported || is_returned {
                entry.partition = *partition;
                entry.arrival = known_arrival.max(Some(copy.move_count));
            }
            // A voter of `partition` may still lack the import.
            entry.former_owner = kept.map(|(former_owner, _)| *former_owner);
            entry.arrival = kept.map(|(_, copy)| copy.move_count).or(entry.arrival);
            // Either side may be the newer one. A drop and a publication are final, and a longer
            // retention loses nothing.
            entry.is_dropped |= copy.is_dropped;
            entry.is_hidden &= copy.is_hidden;
            entry.retention = entry.retention.max(copy.retention);
            entry.moving_to = None;
            entry.move_count = entry.move_count.max(copy.move_count).wrapping_add(1);
            entries.insert(entry.id, entry);
        }
        let adopted = Vec::from_iter(entries.values().cloned());
        let message = match adopted.is_empty() {
            true => "every partition has reported to the recovered catalog".to_owned(),
            false => format!("took from the partitions the entries of {}", format_names(&adopted)),
        };
        change.events.push((EventKind::Cluster, message));
        entries.extend(change.delta.collections.drain(..).map(|entry| (entry.id, entry)));
        self.drop_superseded(&mut entries);
        change.delta.collections = entries.into_values().collect();
        self.revive_tenants(&mut change);
        change
    }

    /// Leaves each name to its newest collection, whose creation proves that the others were dropped.
    /// That does not follow if one of them has been renamed, so the others then get another name.
    fn drop_superseded(&self, entries: &mut BTreeMap<CollectionId, CollectionEntry>) {
        let live = entries.values().filter(|entry| !entry.is_dropped);
        let mut ids_by_name = BTreeMap::<_, Vec<_>>::new();
        live.for_each(|entry| ids_by_name.entry(entry.name.clone()).or_default().push(entry.id));
        for (name, mut ids) in ids_by_name {
            let listed =
                self.view.find_collection(&name).or(self.view.find_hidden_collection(&name));
            if let Some(listed) = listed.filter(|entry| !entries.contains_key(&entry.id)) {
                entries.insert(listed.id, listed.clone());
                ids.push(listed.id);
            }
            ids.sort_by_key(|id| (entries[id].get_pending_name().is_none(), *id));
            let has_rename = ids.iter().any(|id| entries[id].naming.is_some());
            for id in &ids[..ids.len() - 1] {
                let entry = entries.get_mut(id).expect("each id has an entry");
                match has_rename {
                    true => self.displace_entry(entry),
                    false => entry.is_dropped = true,
                }
            }
        }
    }

    /// Drops `collections`, which no partition has, so that none starts again as an empty one.
    pub(super) fn plan_loss(&self, collections: &[CollectionId]) -> Change {
        let entries = collections.iter().filter_map(|id| self.view.get_collection(*id));
        let mark_lost = |entry: &CollectionEntry| CollectionEntry {
            is_dropped: true,
            moving_to: None,
            move_count: entry.move_count.wrapping_add(1),
            ..entry.clone()
        };
        let mut change = Change::default();
        change.delta.collections =
            entries.filter(|it| !it.is_dropped || it.moving_to.is_some()).map(mark_lost).collect();
        if !change.delta.collections.is_empty() {
            let names = format_names(&change.delta.collections);
            let message = format!("dropped {names}, {LOST_COLLECTIONS_SUFFIX}");
            change.events.push((EventKind::Collection, message));
        }
        change
    }
}
