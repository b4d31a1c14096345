//! The names of the collections that the catalog has removed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// A sparse, blocked Bloom filter of at most 65,536 words. It never forgets a name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Tombstones {
    words: BTreeMap<u16, u64>,
    insertion_count: u64,
}

/// Returns the index of the word of `name`, and its bits.
fn hash_name(name: &str) -> (u16, u64) {
    let hash = xxh3_64(name.as_bytes());
    let mask = (0..6).fold(0, |mask, index| mask | 1 << ((hash >> (16 + 6 * index)) & 63));
    (hash as u16, mask)
}

impl Tombstones {
    pub fn insertion_count(&self) -> u64 {
        self.insertion_count
    }

    pub fn insert(&mut self, name: &str) {
        self.insert_former_name(name);
        self.insertion_count += 1;
    }

    /// Like `insert`, for the name of a collection that still has an entry.
    pub fn insert_former_name(&mut self, name: &str) {
        let (index, mask) = hash_name(name);
        *self.words.entry(index).or_default() |= mask;
    }

    pub fn may_contain(&self, name: &str) -> bool {
        let (index, mask) = hash_name(name);
        self.words.get(&index).is_some_and(|word| word & mask == mask)
    }
}
