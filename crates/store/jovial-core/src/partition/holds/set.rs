//! One owner's holds on one partition, as a sorted array: 16 bytes per hold.
//!
//! Most explicit downgrades are not logged. The leader keeps them in 8 more bytes per hold, and
//! losing them delays compaction until the owner's next downgrade.
//!
//! A *trailing* hold has a declared lag, in 4 more bytes. It is at the set's frontier less that lag,
//! unless the array has a higher timestamp or the latest advance lists it as an exception. So an
//! advance takes time in proportion to its exceptions.
//!
//! An advance has no effect unless it names the current declaration, which any change to the set's
//! members ends. So it never raises a hold that its owner did not consider, however late it arrives.

use std::time::Duration;

use jovial_proto::CollectionTimes;
use jovial_proto::data::{GapProtection, HoldDescription, LagDeclaration};
use jovial_types::{CollectionId, Timestamp};
use serde::{Deserialize, Serialize};

use super::merge::{MergeCursor, iter_matches};
use super::{Durability, HoldSetId};

/// Marks a hold that does not trail.
const NO_LAG: u32 = u32::MAX;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Trailing {
    generation: u64,
    /// The entries of the declaration that have yet to arrive.
    pending_count: u32,
    frontier: Timestamp,
    /// For each hold.
    lags_ms: Vec<u32>,
    /// The indexes of the holds that `frontier` does not apply to, in increasing order.
    exceptions: Vec<u32>,
}

impl Trailing {
    /// Returns `Timestamp::MIN` for a hold that does not follow the frontier.
    fn compute_since(&self, index: usize) -> Timestamp {
        let lag_ms = self.lags_ms[index];
        if lag_ms == NO_LAG || self.exceptions.binary_search(&(index as u32)).is_ok() {
            return Timestamp::MIN;
        }
        self.frontier - Duration::from_millis(lag_ms.into())
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct HoldSet {
    acquired_at: Timestamp,
    /// Never empty. A trailing hold may be above its entry.
    sinces: CollectionTimes,
    pub gap_protection: GapProtection,
    trailing: Option<Trailing>,
    /// Empty, or for each of `sinces` a timestamp that counts instead if it is higher.
    #[serde(skip)]
    unlogged: Vec<Timestamp>,
}

impl HoldSet {
    pub fn new(acquired_at: Timestamp, gap_protection: GapProtection) -> Self {
        Self { acquired_at, gap_protection, ..Self::default() }
    }

    /// The timestamps are only lower bounds: see [`Self::get_since`].
    pub fn entries(&self) -> &[(CollectionId, Timestamp)] {
        &self.sinces
    }

    pub fn get_since(&self, index: usize, durability: Durability) -> Timestamp {
        let trailing = self.trailing.as_ref().map_or(Timestamp::MIN, |it| it.compute_since(index));
        let unlogged = self.unlogged.get(index).filter(|_| durability == Durability::Unlogged);
        self.sinces[index].1.max(trailing).max(unlogged.copied().unwrap_or_default())
    }

    fn get_hold(&self, index: usize, durability: Durability) -> (CollectionId, Timestamp) {
        (self.sinces[index].0, self.get_since(index, durability))
    }

    fn iter_holds(
        &self,
        durability: Durability,
    ) -> impl Iterator<Item = (CollectionId, Timestamp)> {
        (0..self.sinces.len()).map(move |index| self.get_hold(index, durability))
    }

    pub fn find_index(&self, collection: CollectionId) -> Option<usize> {
        self.sinces.binary_search_by_key(&collection, |(other, _)| *other).ok()
    }

    pub fn find_logged_since(&self, collection: CollectionId) -> Option<Timestamp> {
        Some(self.get_since(self.find_index(collection)?, Durability::Logged))
    }

    /// Returns the holds on `collections`, or all of them if it is empty, unless there is none.
    pub fn describe(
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

    /// Ends the declaration of lags. Every hold stays where it is.
    pub fn end_trailing(&mut self) {
        if let Some(trailing) = self.trailing.take() {
            for index in 0..self.sinces.len() {
                self.sinces.raise_timestamp(index, trailing.compute_since(index));
            }
        }
    }

    /// A collection that the set already has keeps the lower timestamp.
    pub fn add_holds(&mut self, sinces: &[(CollectionId, Timestamp)]) {
        self.end_trailing();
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

    /// `collections` is sorted.
    pub fn holds_any(&self, collections: &[(CollectionId, ())]) -> bool {
        iter_matches(&self.sinces, collections).next().is_some()
    }

    /// `removed` is sorted, and the set holds one of them.
    pub fn remove_holds(&mut self, removed: &[(CollectionId, ())]) {
        self.end_trailing();
        let mut cursor = MergeCursor::default();
        let mut ids = self.sinces.iter().map(|(id, _)| *id);
        self.unlogged
            .retain(|_| ids.next().is_some_and(|id| cursor.find_index(removed, id).is_none()));
        cursor = MergeCursor::default();
        self.sinces.retain(|id| cursor.find_index(removed, id).is_none());
    }

    /// Returns the collections that the set does not have, or that `can_raise` refuses.
    pub fn downgrade_holds(
        &mut self,
        sinces: &CollectionTimes,
        durability: Durability,
        can_raise: impl Fn(CollectionId, Timestamp) -> bool,
    ) -> Vec<CollectionId> {
        if durability == Durability::Unlogged && self.unlogged.is_empty() {
            self.unlogged = vec![Timestamp::MIN; self.sinces.len()];
        }
        let (mut cursor, mut absent) = (MergeCursor::default(), Vec::new());
        for (collection, since) in sinces.iter().copied() {
            match cursor.find_index(&self.sinces, collection) {
                Some(index) if can_raise(collection, since) => match durability {
                    Durability::Logged => self.sinces.raise_timestamp(index, since),
                    Durability::Unlogged => self.unlogged[index] = since.max(self.unlogged[index]),
                },
                _ => absent.push(collection),
            }
        }
        let is_logged = |(index, unlogged): (usize, &Timestamp)| {
            *unlogged <= self.get_since(index, Durability::Logged)
        };
        if self.unlogged.iter().enumerate().all(is_logged) {
            self.unlogged = Vec::new();
        }
        absent
    }

    /// Records the lags of the collections that `can_trail` selects, and raises no hold.
    pub fn declare_lags(
        &mut self,
        declaration: &LagDeclaration,
        can_trail: impl Fn(CollectionId) -> bool,
    ) {
        let LagDeclaration { generation, total_count, ref sinces, ref lags_ms } = *declaration;
        if self
            .trailing
            .as_ref()
            .is_some_and(|it| it.generation != generation || it.pending_count == 0)
        {
            self.end_trailing();
        }
        let trailing = self.trailing.get_or_insert_with(|| Trailing {
            generation,
            pending_count: total_count,
            frontier: Timestamp::MIN,
            lags_ms: vec![NO_LAG; self.sinces.len()],
            exceptions: Vec::new(),
        });
        trailing.pending_count = trailing.pending_count.saturating_sub(sinces.len() as u32);
        for (index, declared_index) in iter_matches(&self.sinces, sinces) {
            if let Some(lag_ms) = lags_ms.get(declared_index)
                && can_trail(self.sinces[index].0)
            {
                trailing.lags_ms[index] = *lag_ms;
            }
        }
    }

    pub fn has_declaration(&self, generation: u64) -> bool {
        self.trailing
            .as_ref()
            .is_some_and(|it| (it.generation, it.pending_count) == (generation, 0))
    }

    /// Raises the trailing holds to `frontier` less their lags, apart from those in `exceptions`.
    pub fn advance_frontier(&mut self, frontier: Timestamp, exceptions: &CollectionTimes) {
        let Some(trailing) = self.trailing.as_mut().filter(|it| it.frontier <= frontier) else {
            return;
        };
        let indexes = iter_matches(&self.sinces, exceptions).map(|(index, _)| index as u32);
        let indexes = Vec::from_iter(indexes);
        for index in indexes.iter().map(|index| *index as usize) {
            self.sinces.raise_timestamp(index, trailing.compute_since(index));
        }
        (trailing.frontier, trailing.exceptions) = (frontier, indexes);
    }
}
