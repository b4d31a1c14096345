//! A partition's collections, with a hash lookup for writes and an order for everything else.

use std::ops::Deref;

use indexmap::IndexMap;
use jovial_proto::CollectionTimes;
use jovial_types::{CollectionId, CollectionKind, Timestamp};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Collection, MergeCursor};

type Collections = IndexMap<CollectionId, Collection, FxBuildHasher>;

/// Iterates in order of id, except between an `insert` or a `remove` and the next `restore_order`.
#[derive(Debug, Default)]
pub struct CollectionTable {
    collections: Collections,
    /// For each of `collections`, at most the upper of a source, or `MAX` for a table. A downgrade reads
    /// it for every hold, which in `collections` would be two cache misses each.
    upper_bounds: Vec<(CollectionId, Timestamp)>,
    is_unordered: bool,
}

fn get_upper_bound((id, state): (&CollectionId, &Collection)) -> (CollectionId, Timestamp) {
    (*id, if state.kind == CollectionKind::Source { state.source_upper } else { Timestamp::MAX })
}

impl CollectionTable {
    pub fn get_mut(&mut self, id: &CollectionId) -> Option<&mut Collection> {
        self.collections.get_mut(id)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&CollectionId, &mut Collection)> {
        self.collections.iter_mut()
    }

    pub fn insert(&mut self, id: CollectionId, state: Collection) {
        self.is_unordered |= self.collections.last().is_some_and(|(last, _)| *last > id);
        let bound = get_upper_bound((&id, &state));
        match self.collections.insert_full(id, state) {
            (index, Some(_)) => self.upper_bounds[index] = bound,
            (_, None) => self.upper_bounds.push(bound),
        }
    }

    pub fn remove(&mut self, id: &CollectionId) -> Option<Collection> {
        let (index, _, state) = self.collections.swap_remove_full(id)?;
        self.upper_bounds.swap_remove(index);
        self.is_unordered = true;
        Some(state)
    }

    /// Raises the upper of `source`, which exists, and returns its state.
    pub fn set_source_upper(&mut self, source: CollectionId, upper: Timestamp) -> &mut Collection {
        let (index, _, state) = self.collections.get_full_mut(&source).expect("the source exists");
        (state.source_upper, self.upper_bounds[index].1) = (upper, upper);
        state
    }

    /// Returns whether each of `sinces` is on a table, or below the upper of a source.
    pub fn is_below_source_uppers(&self, sinces: &CollectionTimes) -> bool {
        let mut cursor = MergeCursor::default();
        sinces.iter().all(|(id, since)| {
            let index = cursor.find_index(&self.upper_bounds, *id);
            index.is_some_and(|index| *since < self.upper_bounds[index].1)
        })
    }

    /// Sorts once for all changes of a command, which may add or remove thousands of collections.
    pub fn restore_order(&mut self) {
        if std::mem::take(&mut self.is_unordered) {
            self.collections.sort_keys();
            self.upper_bounds.sort();
        }
    }
}

impl Deref for CollectionTable {
    type Target = Collections;

    fn deref(&self) -> &Collections {
        &self.collections
    }
}

impl Serialize for CollectionTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(&self.collections)
    }
}

impl<'de> Deserialize<'de> for CollectionTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let collections: Collections = Vec::deserialize(deserializer)?.into_iter().collect();
        let upper_bounds = collections.iter().map(get_upper_bound).collect();
        Ok(Self { collections, upper_bounds, is_unordered: false })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::Duration;

    use jovial_types::{CollectionKind, Timestamp};

    use super::*;

    #[test]
    fn encode_like_an_ordered_map_after_changes_in_any_order() {
        let (mut table, mut expected) = (CollectionTable::default(), BTreeMap::new());
        for id in [5, 9, 2, 7, 3] {
            let state = Collection::new(CollectionKind::Table, Duration::ZERO, Timestamp(id));
            expected.insert(CollectionId(id as _), state.clone());
            table.insert(CollectionId(id as _), state);
        }
        assert_eq!(table.remove(&CollectionId(9)), expected.remove(&CollectionId(9)));
        table.restore_order();
        let encoded = postcard::to_stdvec(&expected).unwrap();
        assert_eq!(postcard::to_stdvec(&table).unwrap(), encoded);
        assert!(postcard::from_bytes::<CollectionTable>(&encoded).unwrap().iter().eq(&expected));
    }
}
