//! Rows and read results as 64-bit digests.
//!
//! The digest of a set of rows is the wrapping sum of `hash * diff`. It is linear, so the checker
//! computes the expected digest of a key range from prefix sums, without consolidating rows.

use serde::{Deserialize, Serialize};

/// A slice ends at the first new key after this many rows. A short slice overlaps few
/// indeterminate transactions, which keeps their resolution cheap.
const SLICE_ROW_COUNT: u32 = 64;

/// One update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub key: u64,
    /// An odd hash of the key and the value, so that no nonzero `diff` has a zero digest.
    #[serde(with = "postcard::fixint::le")]
    pub hash: u64,
    pub diff: i64,
}

impl Row {
    pub fn new(key: u64, value: &[u8], diff: i64) -> Self {
        Self { key, hash: xxhash_rust::xxh3::xxh3_64_with_seed(value, key) | 1, diff }
    }

    pub fn get_digest(&self) -> u64 {
        self.hash.wrapping_mul(self.diff.cast_unsigned())
    }
}

/// The rows that a transaction writes to one table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub collection: u32,
    pub rows: Vec<Row>,
}

/// The keys in `first..=last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    pub first: u64,
    pub last: u64,
}

impl KeyRange {
    pub const ALL: Self = Self { first: 0, last: u64::MAX };

    pub fn contains(&self, key: u64) -> bool {
        (self.first..=self.last).contains(&key)
    }
}

/// Requires that `range` has no update above `read_timestamp`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Precondition {
    pub collection: u32,
    pub range: KeyRange,
    pub read_timestamp: u64,
}

/// The rows that a read returned for one key range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    pub collection: u32,
    pub range: KeyRange,
    pub row_count: u32,
    #[serde(with = "postcard::fixint::le")]
    pub digest: u64,
}

/// Turns the rows of one read target, in the order returned, into slices that cover its range.
/// A row outside the range, or after a later slice has begun, changes a digest and fails the check.
#[derive(Debug)]
pub struct SliceBuilder {
    finished: Vec<Slice>,
    current: Slice,
    last_key: u64,
}

impl SliceBuilder {
    pub fn new(collection: u32, range: KeyRange) -> Self {
        let current = Slice { collection, range, row_count: 0, digest: 0 };
        Self { finished: Vec::new(), current, last_key: range.first }
    }

    pub fn push(&mut self, row: Row) {
        let range = self.current.range;
        if self.current.row_count >= SLICE_ROW_COUNT
            && row.key > self.last_key
            && range.contains(row.key)
        {
            let range_below = KeyRange { last: row.key - 1, ..range };
            self.finished.push(Slice { range: range_below, ..self.current });
            let range = KeyRange { first: row.key, ..range };
            self.current = Slice { range, row_count: 0, digest: 0, ..self.current };
        }
        self.last_key = self.last_key.max(row.key);
        self.current.row_count = self.current.row_count.saturating_add(1);
        self.current.digest = self.current.digest.wrapping_add(row.get_digest());
    }

    pub fn finish(mut self) -> Vec<Slice> {
        self.finished.push(self.current);
        self.finished
    }
}
