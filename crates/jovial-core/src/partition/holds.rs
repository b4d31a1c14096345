//! Read holds, as one sorted array per hold set: 16 bytes per hold, updated by a linear merge.
//!
//! Most downgrades are not logged. The leader keeps them in 8 more bytes per hold, and logs only the
//! lowest hold on each collection. Losing them delays compaction until the owner's next downgrade.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use jovial_proto::CollectionTimes;
use jovial_proto::data::{GapProtection, HoldDescription, HoldPage};
use jovial_types::{CollectionId, LeaseId, Timestamp};
use serde::{Deserialize, Serialize};

/// The number of holds after which a page of a listing ends. It has whole sets.
const PAGE_HOLD_COUNT: usize = 32_768;

/// Identifies a hold set: its owner, and the number that the owner chose.
pub type HoldSetId = (LeaseId, u64);

/// Whether a timestamp of a hold is in the replicated state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    Logged,
    /// Only this replica may know it, so applying an entry must not depend on it.
    Unlogged,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct HoldSet {
    acquired_at: Timestamp,
    /// Never empty.
    sinces: CollectionTimes,
    gap_protection: GapProtection,
    /// Empty, or for each of `sinces` a timestamp that is at least as high.
    #[serde(skip)]
    unlogged: Vec<Timestamp>,
}

impl HoldSet {
    fn get_hold(&self, index: usize, durability: Durability) -> (CollectionId, Timestamp) {
        let (collection, logged) = self.sinces[index];
        let unlogged = self.unlogged.get(index).filter(|_| durability == Durability::Unlogged);
        (collection, unlogged.copied().unwrap_or(logged))
    }

    fn iter_holds(
        &self,
        durability: Durability,
    ) -> impl Iterator<Item = (CollectionId, Timestamp)> {
        (0..self.sinces.len()).map(move |index| self.get_hold(index, durability))
    }

    fn find_index(&self, collection: CollectionId) -> Option<usize> {
        self.sinces.binary_search_by_key(&collection, |(other, _)| *other).ok()
    }

    /// Returns the holds on `collections`, or all of them if it is empty, unless there is none.
    fn describe(
        &self,
        (lease, hold): HoldSetId,
        collections: &[CollectionId],
    ) -> Option<HoldDescription> {
        let sinces: CollectionTimes = if collections.is_empty() {
            self.iter_holds(Durability::Unlogged).collect()
        } else {
            let indexes = collections.iter().filter_map(|collection| self.find_index(*collection));
            indexes.map(|index| self.get_hold(index, Durability::Unlogged)).collect()
        };
        let Self { acquired_at, gap_protection, .. } = *self;
        (!sinces.is_empty()).then_some(HoldDescription {
            lease,
            hold,
            acquired_at,
            sinces,
            gap_protection,
        })
    }

    fn add_holds(&mut self, sinces: &[(CollectionId, Timestamp)]) {
        let merge = |durability| -> CollectionTimes {
            let mut merged = Vec::with_capacity(self.sinces.len() + sinces.len());
            merged.extend(self.iter_holds(durability).chain(sinces.iter().copied()));
            CollectionTimes::new(merged)
        };
        let unlogged = if self.unlogged.is_empty() {
            Vec::new()
        } else {
            merge(Durability::Unlogged).iter().map(|(_, since)| *since).collect()
        };
        (self.sinces, self.unlogged) = (merge(Durability::Logged), unlogged);
    }

    fn retain_holds(&mut self, should_keep: impl Fn(CollectionId) -> bool) {
        let mut holds = self.sinces.iter();
        self.unlogged.retain(|_| holds.next().is_some_and(|(id, _)| should_keep(*id)));
        self.sinces.retain(should_keep);
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HoldTable {
    sets: BTreeMap<HoldSetId, HoldSet>,
}

/// Finds increasing collections in a sorted slice. A lookup is O(1) when the next entry matches.
#[derive(Default)]
pub struct MergeCursor(usize);

impl MergeCursor {
    pub fn find_index<T>(
        &mut self,
        entries: &[(CollectionId, T)],
        collection: CollectionId,
    ) -> Option<usize> {
        let remaining = &entries[self.0..];
        if remaining.first()?.0 < collection {
            self.0 += remaining.partition_point(|(candidate, _)| *candidate < collection);
        }
        let index = self.0;
        (entries.get(index)?.0 == collection).then(|| {
            self.0 += 1;
            index
        })
    }
}

impl HoldTable {
    /// Adds holds to a set. A collection that the set already has keeps the lower timestamp.
    pub fn acquire_holds(
        &mut self,
        id: HoldSetId,
        sinces: &[(CollectionId, Timestamp)],
        acquired_at: Timestamp,
        gap_protection: GapProtection,
    ) {
        if !sinces.is_empty() {
            let set = self.sets.entry(id).or_insert(HoldSet {
                acquired_at,
                gap_protection,
                ..HoldSet::default()
            });
            set.gap_protection = set.gap_protection.max(gap_protection);
            set.add_holds(sinces);
        }
    }

    /// Raises holds. Returns the collections that the set does not have, or that `can_raise` refuses.
    pub fn downgrade_holds(
        &mut self,
        id: HoldSetId,
        sinces: &CollectionTimes,
        durability: Durability,
        can_raise: impl Fn(CollectionId, Timestamp) -> bool,
    ) -> Vec<CollectionId> {
        let Some(set) = self.sets.get_mut(&id) else {
            return sinces.iter().map(|(collection, _)| *collection).collect();
        };
        if durability == Durability::Unlogged && set.unlogged.is_empty() {
            set.unlogged = set.sinces.iter().map(|(_, since)| *since).collect();
        }
        let (mut cursor, mut absent) = (MergeCursor::default(), Vec::new());
        for (collection, since) in sinces.iter().copied() {
            match cursor.find_index(&set.sinces, collection) {
                Some(index) if can_raise(collection, since) => {
                    if durability == Durability::Logged {
                        set.sinces.raise_timestamp(index, since);
                    }
                    if let Some(unlogged) = set.unlogged.get_mut(index) {
                        *unlogged = since.max(*unlogged);
                    }
                }
                _ => absent.push(collection),
            }
        }
        if set.sinces.iter().zip(&set.unlogged).all(|((_, logged), unlogged)| logged == unlogged) {
            set.unlogged = Vec::new();
        }
        absent
    }

    /// Removes `collections`, which is sorted, from a set.
    pub fn release_holds(&mut self, id: HoldSetId, collections: &[CollectionId]) {
        if let Some(set) = self.sets.get_mut(&id) {
            set.retain_holds(|collection| collections.binary_search(&collection).is_err());
            if set.sinces.is_empty() {
                self.sets.remove(&id);
            }
        }
    }

    pub fn release_lease(&mut self, lease: LeaseId) {
        self.sets.extract_if((lease, 0)..=(lease, u64::MAX), |_, _| true).for_each(drop);
    }

    pub fn remove_collections(&mut self, removed: &BTreeSet<CollectionId>) {
        self.sets.retain(|_, set| {
            set.retain_holds(|collection| !removed.contains(&collection));
            !set.sinces.is_empty()
        });
    }

    /// Sets each entry of `lowest`, which is sorted by collection, to the lowest hold on it.
    pub fn fill_lowest(
        &self,
        lowest: &mut [(CollectionId, Option<(LeaseId, Timestamp)>)],
        durability: Durability,
    ) {
        for ((lease, _), set) in &self.sets {
            let mut cursor = MergeCursor::default();
            let lower = |current: &mut Option<(LeaseId, Timestamp)>, since| {
                if current.is_none_or(|(_, current)| since < current) {
                    *current = Some((*lease, since));
                }
            };
            // Iterates over the shorter list, and searches the longer one.
            if lowest.len() < set.sinces.len() {
                for (collection, current) in lowest.iter_mut() {
                    if let Some(index) = cursor.find_index(&set.sinces, *collection) {
                        lower(current, set.get_hold(index, durability).1);
                    }
                }
            } else {
                for (collection, since) in set.iter_holds(durability) {
                    if let Some(index) = cursor.find_index(lowest, collection) {
                        lower(&mut lowest[index].1, since);
                    }
                }
            }
        }
    }

    /// Returns the owner and the timestamp of the lowest hold on each of `collections`.
    pub fn find_lowest(&self, collections: &[CollectionId]) -> Vec<Option<(LeaseId, Timestamp)>> {
        let mut lowest: Vec<_> = collections.iter().map(|collection| (*collection, None)).collect();
        lowest.sort_unstable();
        lowest.dedup();
        self.fill_lowest(&mut lowest, Durability::Unlogged);
        let find = |collection: &CollectionId| {
            lowest[lowest.partition_point(|(other, _)| other < collection)].1
        };
        collections.iter().map(find).collect()
    }

    /// Returns the holds on `collection`.
    fn iter_logged_times(&self, collection: CollectionId) -> impl Iterator<Item = Timestamp> {
        self.sets.values().filter_map(move |set| Some(set.sinces[set.find_index(collection)?].1))
    }

    pub fn has_logged_hold_at(&self, collection: CollectionId, timestamp: Timestamp) -> bool {
        self.iter_logged_times(collection).any(|time| time == timestamp)
    }

    pub fn describe_sets(&self, collection: CollectionId) -> Vec<HoldDescription> {
        self.sets.iter().filter_map(|(id, set)| set.describe(*id, &[collection])).collect()
    }

    /// Returns the holds on `collections`, or on all if it is empty, in the sets that follow `after`.
    pub fn describe_page(
        &self,
        collections: &[CollectionId],
        after: Option<HoldSetId>,
    ) -> HoldPage {
        let (mut page, mut visited_count) = (HoldPage::default(), 0);
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        for (id, set) in self.sets.range((start, Bound::Unbounded)) {
            page.sets.extend(set.describe(*id, collections));
            visited_count +=
                if collections.is_empty() { set.sinces.len() } else { collections.len() };
            if visited_count >= PAGE_HOLD_COUNT {
                page.next = Some(*id);
                break;
            }
        }
        page
    }

    /// Returns the owner of a logged hold on `collection` that forbids the gap `start..end`.
    pub fn find_owner_between(
        &self,
        collection: CollectionId,
        start: Timestamp,
        end: Timestamp,
    ) -> Option<LeaseId> {
        let is_covered = |set: &HoldSet| {
            let start = match set.gap_protection {
                GapProtection::None => return false,
                GapProtection::AboveZero => start.max(Timestamp(1)),
                GapProtection::All => start,
            };
            set.find_index(collection)
                .is_some_and(|index| (start..end).contains(&set.sinces[index].1))
        };
        self.sets.iter().find(|(_, set)| is_covered(set)).map(|((lease, _), _)| *lease)
    }

    pub fn iter_collections(&self) -> impl Iterator<Item = CollectionId> {
        self.sets.values().flat_map(|set| set.sinces.iter().map(|(collection, _)| *collection))
    }

    pub fn has_unlogged(&self) -> bool {
        self.sets.values().any(|set| !set.unlogged.is_empty())
    }

    pub fn count_holds(&self) -> usize {
        self.sets.values().map(|set| set.sinces.len()).sum()
    }

    pub fn iter_owners(&self) -> impl Iterator<Item = LeaseId> {
        self.sets.keys().map(|(lease, _)| *lease)
    }
}
