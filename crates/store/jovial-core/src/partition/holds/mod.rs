//! The read holds of a partition, by hold set.

mod merge;
mod set;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use jovial_proto::CollectionTimes;
use jovial_proto::data::{GapProtection, HoldDescription, HoldPage, LagDeclaration};
use jovial_types::{CollectionId, LeaseId, Timestamp};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

pub use self::merge::MergeCursor;
use self::merge::iter_matches;
use self::set::HoldSet;

/// The number of holds after which a page of a listing ends. It has whole sets.
const PAGE_HOLD_COUNT: usize = 32_768;

/// A binary search in a set takes about as long as scanning this many of its holds.
const SCANNED_HOLDS_PER_SEARCH: usize = 8;

/// Identifies a hold set: its owner, and the number that the owner chose.
pub type HoldSetId = (LeaseId, u64);

/// Whether a timestamp of a hold is in the replicated state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    Logged,
    /// Only this replica may know it, so applying an entry must not depend on it.
    Unlogged,
}

/// A clone shares each set until that changes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HoldTable {
    sets: BTreeMap<HoldSetId, Arc<HoldSet>>,
}

/// Returns `collections` in the form that [`iter_matches`] takes.
fn sort_collections(
    collections: impl IntoIterator<Item = CollectionId>,
) -> Vec<(CollectionId, ())> {
    let mut sorted = Vec::from_iter(collections.into_iter().map(|collection| (collection, ())));
    sorted.sort_unstable();
    sorted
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
            let create_set = || HoldSet::new(acquired_at, gap_protection).into();
            let set = Arc::make_mut(self.sets.entry(id).or_insert_with(create_set));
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
        match self.sets.get_mut(&id) {
            Some(set) => Arc::make_mut(set).downgrade_holds(sinces, durability, can_raise),
            None => sinces.iter().map(|(collection, _)| *collection).collect(),
        }
    }

    /// Records the lags of the collections that `can_trail` selects, and raises no hold.
    pub fn declare_lags(
        &mut self,
        id: HoldSetId,
        declaration: &LagDeclaration,
        can_trail: impl Fn(CollectionId) -> bool,
    ) {
        if let Some(set) = self.sets.get_mut(&id) {
            Arc::make_mut(set).declare_lags(declaration, can_trail);
        }
    }

    /// Raises a set's trailing holds, apart from those in `exceptions`. Returns `false`, and changes
    /// nothing, unless the set has the whole declaration `generation`.
    pub fn advance_frontier(
        &mut self,
        id: HoldSetId,
        generation: u64,
        frontier: Timestamp,
        exceptions: &CollectionTimes,
    ) -> bool {
        let set = self.sets.get_mut(&id).filter(|set| set.has_declaration(generation));
        set.map(|set| Arc::make_mut(set).advance_frontier(frontier, exceptions)).is_some()
    }

    /// Ends the declaration of each set that holds `collection`, which tells its owner to look it up.
    pub fn end_trailing(&mut self, collection: CollectionId) {
        let holders = self.sets.values_mut().filter(|set| set.find_index(collection).is_some());
        holders.map(Arc::make_mut).for_each(HoldSet::end_trailing);
    }

    pub fn release_holds(&mut self, id: HoldSetId, collections: &[CollectionId]) {
        let removed = sort_collections(collections.iter().copied());
        if let Some(set) = self.sets.get_mut(&id).filter(|set| set.holds_any(&removed)) {
            Arc::make_mut(set).remove_holds(&removed);
            if set.entries().is_empty() {
                self.sets.remove(&id);
            }
        }
    }

    pub fn release_lease(&mut self, lease: LeaseId) {
        self.sets.extract_if((lease, 0)..=(lease, u64::MAX), |_, _| true).for_each(drop);
    }

    pub fn remove_collections<'a>(&mut self, removed: impl IntoIterator<Item = &'a CollectionId>) {
        let removed = sort_collections(removed.into_iter().copied());
        self.sets.retain(|_, set| {
            if set.holds_any(&removed) {
                Arc::make_mut(set).remove_holds(&removed);
            }
            !set.entries().is_empty()
        });
    }

    /// Sets each entry of `lowest`, whose collections are distinct, to the lowest hold on it.
    pub fn fill_lowest(
        &self,
        lowest: &mut [(CollectionId, Option<(LeaseId, Timestamp)>)],
        durability: Durability,
    ) {
        let collections = Vec::from_iter(lowest.iter().map(|(collection, _)| *collection));
        let indexes = FxHashMap::from_iter(collections.iter().copied().zip(0_usize..));
        for ((lease, _), set) in &self.sets {
            let mut record_hold = |index: usize, hold_index| {
                let (since, current) =
                    (set.get_since(hold_index, durability), &mut lowest[index].1);
                if current.is_none_or(|(_, current)| since < current) {
                    *current = Some((*lease, since));
                }
            };
            // Unlike those of a merge, these lookups are independent, so their cache misses overlap.
            if set.entries().len() <= SCANNED_HOLDS_PER_SEARCH * collections.len() {
                for (hold_index, (collection, _)) in set.entries().iter().enumerate() {
                    if let Some(index) = indexes.get(collection) {
                        record_hold(*index, hold_index);
                    }
                }
            } else {
                for (index, collection) in collections.iter().enumerate() {
                    if let Some(hold_index) = set.find_index(*collection) {
                        record_hold(index, hold_index);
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

    pub fn has_logged_hold_at(&self, collection: CollectionId, timestamp: Timestamp) -> bool {
        self.sets.values().any(|set| set.find_logged_since(collection) == Some(timestamp))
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
                if collections.is_empty() { set.entries().len() } else { collections.len() };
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
            set.find_logged_since(collection).is_some_and(|since| (start..end).contains(&since))
        };
        self.sets.iter().find(|(_, set)| is_covered(set)).map(|((lease, _), _)| *lease)
    }

    pub fn iter_collections(&self) -> impl Iterator<Item = CollectionId> {
        self.sets.values().flat_map(|set| set.entries().iter().map(|(collection, _)| *collection))
    }

    pub fn count_holds_on(&self, collections: &BTreeSet<CollectionId>) -> usize {
        if collections.is_empty() {
            return 0;
        }
        let collections = sort_collections(collections.iter().copied());
        self.sets.values().map(|set| iter_matches(&collections, set.entries()).count()).sum()
    }

    pub fn set_count(&self) -> usize {
        self.sets.len()
    }

    pub fn count_holds(&self) -> usize {
        self.sets.values().map(|set| set.entries().len()).sum()
    }

    pub fn iter_owners(&self) -> impl Iterator<Item = LeaseId> {
        self.sets.keys().map(|(lease, _)| *lease)
    }
}
