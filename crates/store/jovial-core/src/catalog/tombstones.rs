//! The names of the collections that the catalog has removed.
//!
//! A false positive makes a new collection count as a replacement, which fences the streams that write it.
//! So from stored version 6 each tenant has its own filter, which ends with its erasure.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_types::Timestamp;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The filters of all tenants have at most this many words, or else one each.
const MAX_WORD_COUNT: u64 = 1 << 18;
/// The timestamp of an erasure is a published one, which lags the partitions' stamps of its drops.
const PUBLICATION_MARGIN: Duration = Duration::from_millis(500);

/// A sparse, blocked Bloom filter of at most 65,536 words. It never forgets a name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Tombstones {
    /// Has the names from before stored version 6.
    words: BTreeMap<u16, u64>,
    /// Counts the later names too.
    insertion_count: u64,
}

/// The names from stored version 6 on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct TenantTombstones {
    /// A filter like [`Tombstones`] for each tenant.
    filters: BTreeMap<String, BTreeMap<u16, u64>>,
    /// Over all `filters`.
    word_count: u64,
    /// The low bits that each index of `filters` lacks. Only a filter with many words loses precision by that.
    index_shift: u32,
    /// A filter of the names of erased tenants. Each word has a time above their collections' drops.
    erased: BTreeMap<u16, (u64, Timestamp)>,
}

/// Returns the index of the word of `name`, and its bits.
fn hash_name(name: &str) -> (u16, u64) {
    let hash = xxh3_64(name.as_bytes());
    let mask = (0..6).fold(0, |mask, index| mask | 1 << ((hash >> (16 + 6 * index)) & 63));
    (hash as u16, mask)
}

fn get_tenant(name: &str) -> &str {
    name.split_once('/').unwrap_or_default().0
}

impl Tombstones {
    pub fn insertion_count(&self) -> u64 {
        self.insertion_count
    }

    pub fn count_removal(&mut self) {
        self.insertion_count += 1;
    }

    pub fn insert(&mut self, name: &str) {
        let (index, mask) = hash_name(name);
        *self.words.entry(index).or_default() |= mask;
    }

    pub fn may_contain(&self, name: &str) -> bool {
        let (index, mask) = hash_name(name);
        self.words.get(&index).is_some_and(|word| word & mask == mask)
    }
}

impl TenantTombstones {
    fn locate_name(&self, name: &str) -> (u16, u64) {
        let (index, mask) = hash_name(name);
        (index.unbounded_shr(self.index_shift), mask)
    }

    pub fn insert(&mut self, name: &str) {
        let (index, mask) = self.locate_name(name);
        let word = self.filters.entry(get_tenant(name).to_owned()).or_default().entry(index);
        let word = word.or_default();
        self.word_count += u64::from(*word == 0);
        *word |= mask;
        while self.word_count > MAX_WORD_COUNT && self.index_shift < u16::BITS {
            self.merge_adjacent_words();
        }
    }

    fn merge_adjacent_words(&mut self) {
        (self.index_shift, self.word_count) = (self.index_shift + 1, 0);
        for filter in self.filters.values_mut() {
            for (index, word) in std::mem::take(filter) {
                *filter.entry(index >> 1).or_default() |= word;
            }
            self.word_count += filter.len() as u64;
        }
    }

    pub fn may_contain(&self, name: &str) -> bool {
        let (index, mask) = self.locate_name(name);
        let word = self.filters.get(get_tenant(name)).and_then(|filter| filter.get(&index));
        word.is_some_and(|word| word & mask == mask)
    }

    /// Forgets the names of `tenant`, whose erasure began at `timestamp`.
    pub fn erase_tenant(&mut self, tenant: &str, timestamp: Timestamp) {
        let Some(filter) = self.filters.remove(tenant) else { return };
        self.word_count -= filter.len() as u64;
        let (index, mask) = hash_name(tenant);
        let (word, end) = self.erased.entry(index).or_default();
        (*word, *end) = (*word | mask, (timestamp + PUBLICATION_MARGIN).max(*end));
    }

    /// Returns a time above each at which an erased tenant may have had the collection `name`.
    pub fn find_erased_end(&self, name: &str) -> Option<Timestamp> {
        let (index, mask) = hash_name(get_tenant(name));
        self.erased.get(&index).filter(|(word, _)| word & mask == mask).map(|(_, end)| *end)
    }
}

#[test]
fn keep_the_names_of_a_tenant_apart_from_those_that_fill_the_filters() {
    let mut tombstones = TenantTombstones::default();
    let iter_names =
        |prefix: &'static str, count| (0..count).map(move |index| format!("{prefix}{index}"));
    iter_names("quiet/used-", 100).for_each(|name| tombstones.insert(&name));
    for prefix in ["a/", "b/", "c/", "d/", "e/", "f/"] {
        iter_names(prefix, 100_000).for_each(|name| tombstones.insert(&name));
    }
    assert!(tombstones.index_shift > 0 && tombstones.word_count <= MAX_WORD_COUNT);
    let mut used = iter_names("quiet/used-", 100).chain(iter_names("a/", 100_000));
    assert!(used.all(|name| tombstones.may_contain(&name)));
    assert!(!iter_names("quiet/new-", 10_000).any(|name| tombstones.may_contain(&name)));
}
