//! Read holds, as one sorted array per hold set: 16 bytes per hold, updated by a linear merge.

use std::collections::BTreeMap;

use jovial_proto::CollectionTimes;
use jovial_proto::data::HoldDescription;
use jovial_types::{CollectionId, LeaseId, Timestamp};
use serde::{Deserialize, Serialize};

/// Identifies a hold set: its owner, and the number that the owner chose.
pub type HoldSetId = (LeaseId, u64);

#[derive(Debug, Serialize, Deserialize)]
struct HoldSet {
    acquired_at: Timestamp,
    /// Never empty.
    sinces: CollectionTimes,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HoldTable {
    sets: BTreeMap<HoldSetId, HoldSet>,
}

/// Finds increasing collections in a sorted slice. A lookup is O(1) when the next entry matches.
#[derive(Default)]
struct MergeCursor(usize);

impl MergeCursor {
    fn find_index<T>(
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
    ) {
        if !sinces.is_empty() {
            let set = self
                .sets
                .entry(id)
                .or_insert(HoldSet { acquired_at, sinces: CollectionTimes::default() });
            set.sinces = CollectionTimes::new([&set.sinces, sinces].concat());
        }
    }

    /// Raises holds. Returns the collections that the set does not have.
    pub fn downgrade_holds(
        &mut self,
        id: HoldSetId,
        sinces: &CollectionTimes,
        is_frozen: impl Fn(CollectionId) -> bool,
    ) -> Vec<CollectionId> {
        let Some(set) = self.sets.get_mut(&id) else {
            return sinces.iter().map(|(collection, _)| *collection).collect();
        };
        let (mut cursor, mut absent) = (MergeCursor::default(), Vec::new());
        for (collection, since) in sinces.iter().copied() {
            match cursor.find_index(&set.sinces, collection) {
                Some(index) if !is_frozen(collection) => set.sinces.raise_timestamp(index, since),
                _ => absent.push(collection),
            }
        }
        absent
    }

    /// Removes `collections`, which is sorted, from a set.
    pub fn release_holds(&mut self, id: HoldSetId, collections: &[CollectionId]) {
        if let Some(set) = self.sets.get_mut(&id) {
            set.sinces.retain(|collection| collections.binary_search(&collection).is_err());
            if set.sinces.is_empty() {
                self.sets.remove(&id);
            }
        }
    }

    pub fn release_lease(&mut self, lease: LeaseId) {
        self.sets.extract_if((lease, 0)..=(lease, u64::MAX), |_, _| true).for_each(drop);
    }

    pub fn remove_collection(&mut self, removed: CollectionId) {
        self.sets.retain(|_, set| {
            set.sinces.retain(|collection| collection != removed);
            !set.sinces.is_empty()
        });
    }

    /// Sets each entry of `lowest`, which is sorted by collection, to the lowest hold on it.
    pub fn fill_lowest(&self, lowest: &mut [(CollectionId, Option<(LeaseId, Timestamp)>)]) {
        for ((lease, _), set) in &self.sets {
            let mut cursor = MergeCursor::default();
            for (collection, since) in set.sinces.iter().copied() {
                if let Some(index) = cursor.find_index(lowest, collection)
                    && lowest[index].1.is_none_or(|(_, current)| since < current)
                {
                    lowest[index].1 = Some((*lease, since));
                }
            }
        }
    }

    /// Returns the owner and the timestamp of the lowest hold on each of `collections`.
    pub fn find_lowest(&self, collections: &[CollectionId]) -> Vec<Option<(LeaseId, Timestamp)>> {
        let mut lowest: Vec<_> = collections.iter().map(|collection| (*collection, None)).collect();
        lowest.sort_unstable();
        lowest.dedup();
        self.fill_lowest(&mut lowest);
        let find = |collection: &CollectionId| {
            lowest[lowest.partition_point(|(other, _)| other < collection)].1
        };
        collections.iter().map(find).collect()
    }

    /// Returns the holds on `collections`, or all of them if it is empty.
    pub fn describe_sets(&self, collections: &[CollectionId]) -> Vec<HoldDescription> {
        let describe = |(&(lease, hold), set): (&HoldSetId, &HoldSet)| {
            let find = |collection: &CollectionId| {
                let index =
                    set.sinces.binary_search_by_key(collection, |(other, _)| *other).ok()?;
                Some(set.sinces[index])
            };
            let sinces = if collections.is_empty() {
                set.sinces.clone()
            } else {
                collections.iter().filter_map(find).collect()
            };
            (!sinces.is_empty()).then_some(HoldDescription {
                lease,
                hold,
                acquired_at: set.acquired_at,
                sinces,
            })
        };
        self.sets.iter().filter_map(describe).collect()
    }

    pub fn count_holds(&self) -> usize {
        self.sets.values().map(|set| set.sinces.len()).sum()
    }

    pub fn iter_owners(&self) -> impl Iterator<Item = LeaseId> {
        self.sets.keys().map(|(lease, _)| *lease)
    }
}
