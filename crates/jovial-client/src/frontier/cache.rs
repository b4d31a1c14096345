//! The frontiers that a watch has received. No frontier in it ever decreases.
//!
//! A table's upper is its partition's shared upper, unless a frame holds it back. So a frame costs
//! time in proportion to its size, not to the number of tables.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use indexmap::IndexMap;
use jovial_proto::frontier::{PartitionFrontier, PartitionSubscription};
use jovial_types::{CollectionId, CollectionKind, GroupId, Timestamp};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::FrontierChange;
use crate::Collection;

/// In order of insertion, so that a pass over the watched collections reads memory in sequence.
type Entries = IndexMap<CollectionId, Entry, FxBuildHasher>;

#[derive(Default)]
pub(super) struct FrontierCache {
    entries: Entries,
    partitions: BTreeMap<GroupId, Partition>,
    /// The partitions with an unreported change, each once.
    changed_partitions: VecDeque<GroupId>,
    /// Collections to look up in the catalog, with the partition that no longer serves each.
    departed: BTreeMap<CollectionId, GroupId>,
    last_generation: u64,
}

/// Identifies the watched collections of a partition: within a generation, they are only removed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Membership {
    pub partition: GroupId,
    pub generation: u64,
    member_count: usize,
}

struct Entry {
    collection: Collection,
    /// `None` after the collection departed.
    partition: Option<GroupId>,
    /// The upper of a source, and a lower bound on that of a table.
    upper: Timestamp,
    since: Timestamp,
    /// The partition's shared upper applies: this is a table that the latest frame did not hold.
    is_following: bool,
    is_dropped: bool,
}

#[derive(Default)]
struct Partition {
    members: BTreeSet<CollectionId>,
    /// The tables among `members`, built on demand.
    tables: Option<Arc<[CollectionId]>>,
    /// Changes when a member is added. The shared upper of an older subscription may not apply to
    /// the new member, so its frames are ignored.
    generation: u64,
    version: u64,
    /// The shared upper of the current generation, or `Timestamp::MIN` before its first frame.
    table_upper: Timestamp,
    /// The highest upper that a member table had before the current generation. No change is
    /// reported until `table_upper` has reached it.
    min_reported_upper: Timestamp,
    lagging_tables: Vec<CollectionId>,
    changed_uppers: FxHashMap<CollectionId, Timestamp>,
    changed_sinces: FxHashMap<CollectionId, Timestamp>,
    is_changed: bool,
    received_at: Option<Instant>,
    /// When a frame last raised `version` or `table_upper`.
    advanced_at: Option<Instant>,
}

impl Entry {
    /// Stops following the shared upper, and keeps what it has shown.
    fn detach(&mut self, table_upper: Timestamp) {
        if std::mem::take(&mut self.is_following) {
            self.upper = self.upper.max(table_upper);
        }
    }
}

impl FrontierCache {
    pub fn get_upper(&self, id: CollectionId) -> Option<Timestamp> {
        let entry = self.entries.get(&id)?;
        let partition = entry.partition.filter(|_| entry.is_following);
        Some(partition.map_or(entry.upper, |partition| {
            entry.upper.max(self.partitions[&partition].table_upper)
        }))
    }

    pub fn get_since(&self, id: CollectionId) -> Option<Timestamp> {
        self.entries.get(&id).map(|entry| entry.since)
    }

    pub fn is_dropped(&self, id: CollectionId) -> bool {
        self.entries.get(&id).is_some_and(|entry| entry.is_dropped)
    }

    pub fn add_collection(&mut self, collection: &Collection) {
        if let indexmap::map::Entry::Vacant(vacancy) = self.entries.entry(collection.id()) {
            let (upper, since) = (Timestamp::MIN, Timestamp::MIN);
            let entry = Entry {
                collection: collection.clone(),
                partition: None,
                upper,
                since,
                is_following: false,
                is_dropped: false,
            };
            vacancy.insert(entry);
            self.assign_partition(collection.id());
        }
    }

    pub fn remove_collection(&mut self, id: CollectionId) {
        self.leave_partition(id);
        self.entries.swap_remove(&id);
        self.departed.remove(&id);
    }

    fn assign_partition(&mut self, id: CollectionId) {
        let Some(group) = self.entries.get(&id).map(|entry| entry.collection.partition()) else {
            return;
        };
        let partition = self.partitions.entry(group).or_default();
        let table_upper = std::mem::take(&mut partition.table_upper);
        partition.min_reported_upper = partition.min_reported_upper.max(table_upper);
        if table_upper > Timestamp::MIN {
            for member in &partition.members {
                let entry = self.entries.get_mut(member).expect("a member has an entry");
                if entry.is_following {
                    entry.upper = entry.upper.max(table_upper);
                }
            }
        }
        self.last_generation += 1;
        (partition.generation, partition.version, partition.tables) =
            (self.last_generation, 0, None);
        partition.members.insert(id);
        let entry = self.entries.get_mut(&id).expect("the entry was found above");
        entry.partition = Some(group);
        entry.is_following = entry.collection.kind() == CollectionKind::Table;
        if entry.is_following {
            partition.min_reported_upper = partition.min_reported_upper.max(entry.upper);
        } else if entry.upper > Timestamp::MIN {
            partition.changed_uppers.insert(id, entry.upper);
        }
        if entry.since > Timestamp::MIN {
            partition.changed_sinces.insert(id, entry.since);
        }
    }

    fn leave_partition(&mut self, id: CollectionId) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let Some(group) = entry.partition.take() else { return };
        let partition = self.partitions.get_mut(&group).expect("an assigned partition exists");
        entry.detach(partition.table_upper);
        partition.members.remove(&id);
        partition.lagging_tables.retain(|held| *held != id);
        partition.tables = None;
        if partition.members.is_empty() {
            self.partitions.remove(&group);
            self.changed_partitions.retain(|changed| *changed != group);
        }
    }

    pub fn list_departed(&self) -> Vec<(Collection, GroupId)> {
        self.departed
            .iter()
            .map(|(id, group)| (self.entries[id].collection.clone(), *group))
            .collect()
    }

    /// Watches a departed collection on its current partition, or records that it is gone.
    pub fn resolve_departure(&mut self, id: CollectionId, exists: bool) {
        match (self.departed.remove(&id), self.entries.get_mut(&id)) {
            (Some(origin), Some(_)) if exists => {
                // The destination reports them, so that they cannot follow its later values.
                if let Some(origin) = self.partitions.get_mut(&origin) {
                    origin.changed_uppers.remove(&id);
                    origin.changed_sinces.remove(&id);
                }
                self.assign_partition(id);
            }
            (Some(_), Some(entry)) => entry.is_dropped = true,
            _ => {}
        }
    }

    /// Returns each partition's members, and the earliest time at which one of them last advanced.
    pub fn list_partitions(&self) -> (Vec<Membership>, Option<Instant>) {
        let describe = |(group, partition): (&GroupId, &Partition)| Membership {
            partition: *group,
            generation: partition.generation,
            member_count: partition.members.len(),
        };
        let advanced_at = self.partitions.values().map(|partition| partition.advanced_at).min();
        (self.partitions.iter().map(describe).collect(), advanced_at.flatten())
    }

    /// Returns `None` if `generation` is no longer current.
    pub fn build_subscription(
        &self,
        group: GroupId,
        generation: u64,
    ) -> Option<PartitionSubscription> {
        let partition =
            self.partitions.get(&group).filter(|partition| partition.generation == generation)?;
        let collections = partition.members.iter().copied().collect();
        Some(PartitionSubscription { partition: group, version: partition.version, collections })
    }

    /// Applies a frame of the subscription that was built for `generation`.
    pub fn apply_frontier(&mut self, frontier: &PartitionFrontier, generation: u64, now: Instant) {
        let group = frontier.partition;
        if self.partitions.get(&group).is_none_or(|partition| partition.generation != generation) {
            return;
        }
        for id in &frontier.departed {
            if self.entries.get(id).is_some_and(|entry| entry.partition == Some(group)) {
                self.leave_partition(*id);
                self.departed.insert(*id, group);
            }
        }
        let Some(partition) = self.partitions.get_mut(&group) else { return };
        if frontier.version > partition.version || frontier.table_upper > partition.table_upper {
            partition.advanced_at = Some(now);
        }
        (partition.version, partition.received_at) =
            (partition.version.max(frontier.version), Some(now));
        // A frame with a lower shared upper is from a replica that lags.
        if frontier.table_upper >= partition.table_upper {
            partition.apply_table_uppers(frontier, &mut self.entries);
        }
        for (id, upper) in frontier.source_uppers.iter() {
            if let Some(entry) = self.entries.get_mut(id).filter(|entry| entry.upper < *upper) {
                entry.upper = *upper;
                partition.changed_uppers.insert(*id, *upper);
            }
        }
        for (id, since) in frontier.sinces.iter() {
            if let Some(entry) = self.entries.get_mut(id).filter(|entry| entry.since < *since) {
                entry.since = *since;
                partition.changed_sinces.insert(*id, *since);
            }
        }
        if !std::mem::replace(&mut partition.is_changed, true) {
            self.changed_partitions.push_back(group);
        }
    }

    pub fn take_change(&mut self) -> Option<FrontierChange> {
        loop {
            let group = self.changed_partitions.pop_front()?;
            if let Some(change) = self.take_partition_change(group) {
                return Some(change);
            }
        }
    }

    /// Returns `None`, and leaves the change to a later frame, if it would lower a table's upper.
    fn take_partition_change(&mut self, group: GroupId) -> Option<FrontierChange> {
        let (partition, entries) = (self.partitions.get_mut(&group)?, &self.entries);
        partition.is_changed = false;
        let is_table = |id: &CollectionId| entries[id].collection.kind() == CollectionKind::Table;
        let tables = partition
            .tables
            .get_or_insert_with(|| partition.members.iter().copied().filter(is_table).collect());
        if partition.table_upper < partition.min_reported_upper && !tables.is_empty() {
            return None;
        }
        Some(FrontierChange {
            partition: group,
            received_at: partition.received_at?,
            tables: tables.clone(),
            table_upper: partition.table_upper.max(partition.min_reported_upper),
            lagging_tables: partition
                .lagging_tables
                .iter()
                .map(|id| (*id, entries[id].upper))
                .collect(),
            source_uppers: std::mem::take(&mut partition.changed_uppers).into_iter().collect(),
            sinces: std::mem::take(&mut partition.changed_sinces).into_iter().collect(),
        })
    }
}

impl Partition {
    fn apply_table_uppers(&mut self, frontier: &PartitionFrontier, entries: &mut Entries) {
        let previously_held = std::mem::take(&mut self.lagging_tables);
        for (id, upper) in &frontier.lagging_tables {
            if let Some(entry) =
                entries.get_mut(id).filter(|entry| entry.partition == Some(frontier.partition))
            {
                entry.detach(self.table_upper);
                entry.upper = entry.upper.max(*upper);
                self.lagging_tables.push(*id);
            }
        }
        self.lagging_tables.sort_unstable();
        for id in previously_held {
            if self.lagging_tables.binary_search(&id).is_err() {
                entries.get_mut(&id).expect("a held table has an entry").is_following = true;
            }
        }
        self.table_upper = frontier.table_upper;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP: GroupId = GroupId(2);

    fn add_table(cache: &mut FrontierCache, id: u32) -> Collection {
        let table = Collection::new(CollectionId(id), "a/b".into(), CollectionKind::Table, GROUP);
        cache.add_collection(&table);
        table
    }

    fn build_frontier(table_upper: u64, lagging_tables: &[(u32, u64)]) -> PartitionFrontier {
        PartitionFrontier {
            partition: GROUP,
            table_upper: Timestamp(table_upper),
            lagging_tables: lagging_tables
                .iter()
                .map(|(id, upper)| (CollectionId(*id), Timestamp(*upper)))
                .collect(),
            ..PartitionFrontier::default()
        }
    }

    /// Applies `frontier` in the current generation, and returns the uppers of tables 1 and 2.
    fn apply(cache: &mut FrontierCache, frontier: &PartitionFrontier) -> [u64; 2] {
        let generation = cache.partitions[&frontier.partition].generation;
        cache.apply_frontier(frontier, generation, tokio::time::Instant::now().into_std());
        get_uppers(cache)
    }

    fn get_uppers(cache: &FrontierCache) -> [u64; 2] {
        [1, 2].map(|id| cache.get_upper(CollectionId(id)).unwrap_or_default().0)
    }

    fn build_cache() -> (FrontierCache, Collection) {
        let mut cache = FrontierCache::default();
        add_table(&mut cache, 1);
        let second = add_table(&mut cache, 2);
        (cache, second)
    }

    #[test]
    fn hold_table_back_until_frame_omits_it() {
        let (mut cache, _) = build_cache();
        assert_eq!(apply(&mut cache, &build_frontier(10, &[])), [10, 10]);
        assert_eq!(apply(&mut cache, &build_frontier(20, &[(2, 15)])), [20, 15]);
        assert_eq!(apply(&mut cache, &build_frontier(30, &[(2, 15)])), [30, 15]);
        assert_eq!(apply(&mut cache, &build_frontier(30, &[])), [30, 30]);
    }

    #[test]
    fn ignore_stale_frames() {
        let (mut cache, _) = build_cache();
        assert_eq!(apply(&mut cache, &build_frontier(20, &[(2, 15)])), [20, 15]);
        assert_eq!(apply(&mut cache, &build_frontier(12, &[])), [20, 15]);
        assert_eq!(apply(&mut cache, &build_frontier(20, &[(1, 11), (2, 11)])), [20, 15]);
    }

    #[test]
    fn withhold_old_subscription_from_added_table() {
        let mut cache = FrontierCache::default();
        add_table(&mut cache, 1);
        apply(&mut cache, &build_frontier(10, &[]));
        let old_generation = cache.last_generation;
        add_table(&mut cache, 2);
        cache.apply_frontier(
            &build_frontier(20, &[]),
            old_generation,
            tokio::time::Instant::now().into_std(),
        );
        assert_eq!(get_uppers(&cache), [10, 0]);
        assert_eq!(apply(&mut cache, &build_frontier(30, &[(2, 5)])), [30, 5]);
    }

    #[test]
    fn follow_departed_table_to_new_partition() {
        let (mut cache, moved) = build_cache();
        apply(&mut cache, &build_frontier(10, &[]));
        let departure = PartitionFrontier { departed: vec![moved.id()], ..build_frontier(20, &[]) };
        assert_eq!(apply(&mut cache, &departure), [20, 10]);
        assert_eq!(apply(&mut cache, &build_frontier(30, &[])), [30, 10]);
        moved.set_partition(GroupId(3));
        cache.resolve_departure(moved.id(), true);
        let arrival = PartitionFrontier { partition: GroupId(3), ..build_frontier(25, &[]) };
        assert_eq!(apply(&mut cache, &arrival), [30, 25]);
    }

    /// Takes every change, and returns the uppers that they report for `id`.
    fn take_uppers(cache: &mut FrontierCache, id: u32) -> Vec<u64> {
        let id = CollectionId(id);
        let find_upper = |change: FrontierChange| {
            let mut listed = change.lagging_tables.iter().chain(&change.source_uppers);
            let listed = listed.find(|(listed_id, _)| *listed_id == id).map(|(_, upper)| upper.0);
            listed.or(change.tables.contains(&id).then_some(change.table_upper.0))
        };
        std::iter::from_fn(|| cache.take_change()).filter_map(find_upper).collect()
    }

    #[test]
    fn report_no_lower_upper_after_adding_table() {
        let (mut cache, _) = build_cache();
        apply(&mut cache, &build_frontier(10, &[]));
        assert_eq!(take_uppers(&mut cache, 1), [10]);
        apply(&mut cache, &build_frontier(20, &[]));
        add_table(&mut cache, 3);
        assert_eq!(take_uppers(&mut cache, 1), [0; 0]);
        apply(&mut cache, &build_frontier(5, &[]));
        assert_eq!(take_uppers(&mut cache, 1), [0; 0]);
        apply(&mut cache, &build_frontier(30, &[(1, 15)]));
        assert_eq!(take_uppers(&mut cache, 1), [20]);
    }

    #[test]
    fn report_no_lower_upper_after_move_to_slower_partition() {
        let (mut cache, moved) = build_cache();
        apply(&mut cache, &build_frontier(20, &[]));
        assert_eq!(take_uppers(&mut cache, 2), [20]);
        let departure = PartitionFrontier { departed: vec![moved.id()], ..build_frontier(25, &[]) };
        apply(&mut cache, &departure);
        moved.set_partition(GroupId(3));
        cache.resolve_departure(moved.id(), true);
        for (table_upper, expected) in [(15, &[][..]), (30, &[30])] {
            let frontier = build_frontier(table_upper, &[]);
            apply(&mut cache, &PartitionFrontier { partition: GroupId(3), ..frontier });
            assert_eq!(take_uppers(&mut cache, 2), expected);
        }
    }

    #[test]
    fn conflate_changes_of_one_partition() {
        let (mut cache, _) = build_cache();
        apply(&mut cache, &build_frontier(10, &[(1, 5)]));
        apply(&mut cache, &build_frontier(20, &[(2, 15)]));
        let change = cache.take_change().unwrap();
        assert_eq!(change.table_upper, Timestamp(20));
        assert_eq!(change.lagging_tables, [(CollectionId(2), Timestamp(15))]);
        assert!(cache.take_change().is_none());
    }
}
