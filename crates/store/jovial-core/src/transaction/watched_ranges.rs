//! The time of the latest write to each key range whose precondition the leader could not check.
//!
//! After such a refusal the client checks the stored history, and sends the commit again with a later
//! read timestamp. The writes of that round trip may again exceed what the leader keeps. So the leader
//! compares each write with the refused ranges as it applies it.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::time::Duration;

use jovial_proto::lock::MAX_LOCK_DURATION;
use jovial_types::{CollectionId, KeyRange, Rows, Timestamp};
use rustc_hash::FxBuildHasher;

use crate::partition::RangeSet;

/// All ranges are removed this long after the latest refusal. The next attempt may wait for a lock.
const RETENTION: Duration = MAX_LOCK_DURATION;
/// Above this size, a refusal first removes the ranges of large tables, or else those of all.
const MAX_BYTES: usize = 4 << 20;
const LARGE_TABLE_BYTES: usize = MAX_BYTES / 64;
const SEGMENT_OVERHEAD_BYTES: usize = 64;
const KEY_BYTES: usize = 32;
/// The ranges that were added after a removal get this long for their next attempt.
const MIN_REMOVAL_INTERVAL: Duration = Duration::from_secs(2);
/// Until then, a refusal adds at most this many ranges, up to twice `MAX_BYTES`.
const MAX_EXCESS_RANGE_COUNT: usize = 16;

#[derive(Debug, Default)]
struct WatchedTable {
    /// A segment reaches from its key to the next one. No applied write to it is above its timestamp.
    /// `None` is not watched, like the keys before the first segment.
    segments: BTreeMap<Box<[u8]>, Option<Timestamp>>,
    /// Like `segments`, for ranges of one key, by its hash. A collision only makes a key look changed.
    keys: BTreeMap<u64, Timestamp>,
    /// The latest write that counts as every key.
    staged_at: Timestamp,
    byte_count: usize,
}

fn get_bounds(range: &KeyRange) -> (Bound<&[u8]>, Bound<&[u8]>) {
    (Included(&range.start), range.end.as_deref().map_or(Unbounded, Excluded))
}

/// Returns the hash of the only key of `range`, unless it has others.
fn hash_single_key(range: &KeyRange) -> Option<u64> {
    let key = range.end.as_deref()?.strip_suffix(&[0])?;
    (*key == *range.start).then(|| FxBuildHasher.hash_one(key))
}

impl WatchedTable {
    fn get_segment(&self, key: &[u8]) -> Option<Timestamp> {
        *self.segments.range::<[u8], _>((Unbounded, Included(key))).next_back()?.1
    }

    fn add_range(&mut self, range: &KeyRange, latest_write: Timestamp) {
        if let Some(hash) = hash_single_key(range) {
            self.byte_count += KEY_BYTES * usize::from(!self.keys.contains_key(&hash));
            self.keys.entry(hash).or_insert(latest_write);
            return;
        }
        for key in [&range.start].into_iter().chain(&range.end) {
            if self.segments.insert(key[..].into(), self.get_segment(key)).is_none() {
                self.byte_count += key.len() + SEGMENT_OVERHEAD_BYTES;
            }
        }
        for (_, timestamp) in self.segments.range_mut::<[u8], _>(get_bounds(range)) {
            timestamp.get_or_insert(latest_write);
        }
    }

    fn record_write(&mut self, timestamp: Timestamp, rows: Option<&Rows>) {
        let Some(rows) = rows else { return self.staged_at = self.staged_at.max(timestamp) };
        for row in rows.iter() {
            if let Some(latest) = self.keys.get_mut(&FxBuildHasher.hash_one(row.key)) {
                *latest = timestamp.max(*latest);
            }
            let mut segments = self.segments.range_mut::<[u8], _>((Unbounded, Included(row.key)));
            if let Some((_, Some(latest))) = segments.next_back() {
                *latest = timestamp.max(*latest);
            }
        }
    }

    fn is_unchanged(&self, range: &KeyRange, read_timestamp: Timestamp) -> bool {
        if self.staged_at > read_timestamp {
            return false;
        }
        if let Some(hash) = hash_single_key(range) {
            return self.keys.get(&hash).is_some_and(|latest| *latest <= read_timestamp);
        }
        let inner = self.segments.range::<[u8], _>(get_bounds(range)).map(|(_, it)| *it);
        let mut segments = [self.get_segment(&range.start)].into_iter().chain(inner);
        segments.all(|latest| latest.is_some_and(|it| it <= read_timestamp))
    }
}

#[derive(Debug, Default)]
pub(super) struct WatchedRanges {
    tables: BTreeMap<CollectionId, WatchedTable>,
    byte_count: usize,
    expires_at: Timestamp,
    /// When ranges were last removed for their size.
    removed_at: Timestamp,
}

/// `BTreeMap::range` panics on a range that ends before it starts.
fn iter_nonempty(ranges: &RangeSet, table: CollectionId) -> impl Iterator<Item = &KeyRange> {
    ranges.iter_ranges(table).filter(|range| range.contains(&range.start))
}

impl WatchedRanges {
    /// Watches `ranges`, if there is room. No applied write is above `latest_write`.
    pub fn add_ranges(&mut self, ranges: &RangeSet, latest_write: Timestamp) {
        if self.byte_count > MAX_BYTES && latest_write < self.removed_at + MIN_REMOVAL_INTERVAL {
            let mut all = ranges.iter_tables().flat_map(|id| ranges.iter_ranges(id));
            if self.byte_count > 2 * MAX_BYTES || all.nth(MAX_EXCESS_RANGE_COUNT).is_some() {
                return;
            }
        } else if self.byte_count > MAX_BYTES {
            self.tables.retain(|_, table| table.byte_count < LARGE_TABLE_BYTES);
            self.byte_count = self.tables.values().map(|table| table.byte_count).sum();
            if self.byte_count > MAX_BYTES / 2 {
                *self = Self::default();
            }
            self.removed_at = latest_write;
        }
        self.expires_at = latest_write + RETENTION;
        for id in ranges.iter_tables() {
            let table = self.tables.entry(id).or_default();
            self.byte_count -= table.byte_count;
            iter_nonempty(ranges, id).for_each(|range| table.add_range(range, latest_write));
            self.byte_count += table.byte_count;
        }
    }

    pub fn remove_table(&mut self, table: CollectionId) {
        self.byte_count -= self.tables.remove(&table).map_or(0, |it| it.byte_count);
    }

    /// `rows` of `None` count as every key.
    pub fn record_write(&mut self, timestamp: Timestamp, table: CollectionId, rows: Option<&Rows>) {
        if self.tables.is_empty() {
            return;
        }
        if timestamp > self.expires_at {
            *self = Self::default();
        } else if let Some(table) = self.tables.get_mut(&table) {
            table.record_write(timestamp, rows);
        }
    }

    /// Returns true only if no applied write to the `ranges` of `table` is above `read_timestamp`.
    pub fn is_unchanged(
        &self,
        ranges: &RangeSet,
        table: CollectionId,
        read_timestamp: Timestamp,
    ) -> bool {
        self.tables.get(&table).is_some_and(|watched| {
            iter_nonempty(ranges, table).all(|range| watched.is_unchanged(range, read_timestamp))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE: CollectionId = CollectionId(1);
    const START: Timestamp = Timestamp(1 << 50);

    fn build_ranges(caller: u32, count: u32, is_single: bool) -> RangeSet {
        let build_range = |index: u32| {
            let key = format!("{caller:0300}{index:0300}");
            let end = format!("{key}z");
            (TABLE, if is_single { KeyRange::single(key) } else { KeyRange::new(key, end) })
        };
        (0..count).map(build_range).collect()
    }

    #[test]
    fn keep_many_long_keys() {
        let mut watched = WatchedRanges::default();
        let requests = Vec::from_iter((0..16).map(|caller| build_ranges(caller, 1000, true)));
        requests.iter().for_each(|ranges| watched.add_ranges(ranges, START));
        assert!(requests.iter().all(|ranges| watched.is_unchanged(ranges, TABLE, START)));
    }

    #[test]
    fn keep_some_large_requests_and_all_small_ones_in_an_overload() {
        let (mut watched, small) = (WatchedRanges::default(), build_ranges(99, 1, false));
        let requests = Vec::from_iter((0..16).map(|caller| build_ranges(caller, 1000, false)));
        let count_watched = |watched: &WatchedRanges, now| {
            requests.iter().filter(|ranges| watched.is_unchanged(ranges, TABLE, now)).count()
        };
        requests.iter().for_each(|ranges| watched.add_ranges(ranges, START));
        watched.add_ranges(&small, START);
        assert!(watched.is_unchanged(&small, TABLE, START) && watched.byte_count < 2 * MAX_BYTES);
        assert_eq!(count_watched(&watched, START), 4);
        assert!(!watched.is_unchanged(&requests[15], TABLE, START));

        let later = START + MIN_REMOVAL_INTERVAL;
        watched.add_ranges(&requests[15], later);
        assert!(watched.is_unchanged(&requests[15], TABLE, later));
    }
}
