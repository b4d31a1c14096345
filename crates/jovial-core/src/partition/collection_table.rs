//! A partition's collections, with a hash lookup for writes and an order for everything else.

use std::ops::Deref;

use indexmap::IndexMap;
use jovial_types::CollectionId;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Collection;

type Collections = IndexMap<CollectionId, Collection, FxBuildHasher>;

/// Iterates in order of id, except between an `insert` or a `remove` and the next `restore_order`.
#[derive(Debug, Default)]
pub struct CollectionTable {
    collections: Collections,
    is_unordered: bool,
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
        self.collections.insert(id, state);
    }

    pub fn remove(&mut self, id: &CollectionId) -> Option<Collection> {
        self.collections.swap_remove(id).inspect(|_| self.is_unordered = true)
    }

    /// Sorts once for all changes of a command, which may add or remove thousands of collections.
    pub fn restore_order(&mut self) {
        if std::mem::take(&mut self.is_unordered) {
            self.collections.sort_keys();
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
        let collections = Vec::deserialize(deserializer)?.into_iter().collect();
        Ok(Self { collections, is_unordered: false })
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
