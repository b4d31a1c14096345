//! Writes of one owner in one buffer, in order of arrival, with sorted indexes that readers build.
//!
//! Rows are copied in, rather than kept in the buffers that they arrive in. Otherwise the flush
//! would free millions of small allocations of a plane's thread, and contend for its allocator.

use std::iter::successors;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use jovial_types::Timestamp;
use parking_lot::Mutex;

use crate::key_code::compute_key_code;
use crate::prefetch::{prefetch_bytes, prefetch_value};
use crate::update::{
    Abbreviation, Order, TimeBounds, Update, UpdateSpan, View, get_prefix, split_sum,
};

const SAMPLE_INTERVAL: usize = 8;
const PREFETCH_COUNT: usize = 16;
const PREFETCHED_ROW_BYTES: usize = 192;
const PREFETCHED_WRITE_BYTES: usize = 1 << 10;
/// Sorting a segment costs about as much as filtering it this many times.
const MAX_FILTER_COUNT: u32 = 128;
/// Filtering this many rows costs about as much as a seek among them.
const MAX_UNSORTED_ROW_COUNT: usize = 512;

/// A row's location in a segment, with the sum of the diffs of all rows equal to it, or a part of it.
#[derive(Clone, Copy)]
pub(crate) struct IndexEntry {
    write_index: u32,
    offset: u32,
    diff: i64,
}

/// The rows of a segment in one order.
pub(crate) struct Index {
    order: Order,
    pub entries: Vec<IndexEntry>,
    /// Of one entry in every `SAMPLE_INTERVAL`, so that a seek misses the CPU cache on few rows.
    samples: Vec<Abbreviation>,
}

#[derive(Clone, Copy)]
struct Write {
    timestamp: Timestamp,
    /// The range of its rows in the buffer.
    start: u32,
    end: u32,
}

/// The code of each row's key, in order of arrival. Readers extend it, so it costs a write nothing.
#[derive(Default)]
struct KeyCodes {
    /// A prefix of the first key.
    reference: [u8; 32],
    /// Each with the offset of its row.
    codes: Vec<(u32, u32)>,
    /// The number and the size of the writes that have codes.
    write_count: usize,
    byte_count: usize,
}

impl KeyCodes {
    fn add_new_writes(&mut self, buffer: &[u8], writes: &[Write]) {
        // Each row's offset follows from the row before it, so the loop would wait for every miss.
        prefetch_value(&buffer[self.byte_count..]);
        for write in &writes[self.write_count..] {
            let (buffer, mut offset) = (&buffer[..write.end as usize], write.start as usize);
            while let Some(span) = UpdateSpan::decode_row(buffer, offset, write.timestamp) {
                let key = span.resolve(buffer).key;
                if self.codes.is_empty() {
                    self.reference = get_prefix(key);
                }
                self.codes.push((compute_key_code(key, &self.reference), offset as u32));
                offset = span.end;
            }
        }
        (self.write_count, self.byte_count) = (writes.len(), buffer.len());
    }
}

#[derive(Default)]
pub(crate) struct Segment {
    /// Rows in the encoding of `Rows`.
    buffer: Vec<u8>,
    writes: Vec<Write>,
    row_count: usize,
    pub bounds: TimeBounds,
    /// One index for each `View`.
    indexes: OnceLock<Box<[OnceLock<Index>; 3]>>,
    /// The calls of `select_keys` since the last write.
    filter_count: AtomicU32,
    key_codes: Mutex<KeyCodes>,
}

impl Clone for Segment {
    /// Omits the indexes, since a segment is cloned only to be changed.
    fn clone(&self) -> Self {
        let mut buffer = Vec::with_capacity(self.buffer.capacity());
        buffer.extend_from_slice(&self.buffer);
        let (writes, row_count, bounds) = (self.writes.clone(), self.row_count, self.bounds);
        Self { buffer, writes, row_count, bounds, ..Self::default() }
    }
}

impl Segment {
    pub fn with_capacity(row_bytes: usize) -> Self {
        Self { buffer: Vec::with_capacity(row_bytes), ..Self::default() }
    }

    pub fn buffer(&self) -> &[u8] {
        &self.buffer
    }

    pub fn row_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Returns the allocated bytes, with an allowance for one index, the key codes and the owner's entry.
    pub fn memory_bytes(&self) -> u64 {
        let index_bytes = self.row_count * (size_of::<IndexEntry>() + size_of::<(u32, u32)>());
        (320 + self.buffer.capacity() + self.writes.len() * 24 + index_bytes) as u64
    }

    pub fn push(&mut self, timestamp: Timestamp, rows: &[u8]) {
        let start = self.buffer.len() as u32;
        self.buffer.extend_from_slice(rows);
        let end = u32::try_from(self.buffer.len()).expect("a write is far below 4 GiB");
        self.writes.push(Write { timestamp, start, end });
        let decode_row = |offset| UpdateSpan::decode_row(rows, offset, timestamp);
        self.row_count += successors(decode_row(0), |span| decode_row(span.end)).count();
        self.bounds.include(timestamp);
        self.indexes.take();
        *self.filter_count.get_mut() = 0;
    }

    /// Starts to load the memory that a `push` of `row_bytes` writes.
    pub fn prefetch_end(&self, row_bytes: usize) {
        prefetch_bytes(self.buffer.as_ptr_range().end, row_bytes.min(PREFETCHED_WRITE_BYTES));
        prefetch_bytes(self.writes.as_ptr_range().end.cast(), size_of::<Write>());
    }

    pub fn set_timestamp(&mut self, timestamp: Timestamp) {
        self.writes.iter_mut().for_each(|write| write.timestamp = timestamp);
        self.bounds = TimeBounds { min: timestamp, max: timestamp };
    }

    pub fn list_writes(&self) -> impl Iterator<Item = (Timestamp, &[u8])> + Clone {
        let get_rows = |write: &Write| &self.buffer[write.start as usize..write.end as usize];
        self.writes.iter().map(move |write| (write.timestamp, get_rows(write)))
    }

    /// Returns a segment that has at least the writes in `window`. If those are small, it has no
    /// others, so that a read of the newest updates sorts only them.
    pub fn narrow(self: &Arc<Self>, window: TimeBounds) -> Arc<Self> {
        const MAX_COPIED_BYTES: usize = 16 << 10;
        if window.min <= self.bounds.min {
            return self.clone();
        }
        let writes = self.list_writes().filter(|(timestamp, _)| window.contains(*timestamp));
        let row_bytes = writes.clone().map(|(_, rows)| rows.len()).sum();
        if row_bytes > MAX_COPIED_BYTES {
            return self.clone();
        }
        let mut segment = Self::with_capacity(row_bytes);
        writes.for_each(|(timestamp, rows)| segment.push(timestamp, rows));
        Arc::new(segment)
    }

    /// Returns whether `select_keys` leaves the search in key order to an index.
    fn is_worth_sorting(&self, row_count: usize) -> bool {
        row_count > MAX_UNSORTED_ROW_COUNT
            && (self.indexes.get().is_some() || self.filter_count.load(Relaxed) >= MAX_FILTER_COUNT)
    }

    /// Returns the bytes that `select_keys` passes over in key order, or all if it would have to wait.
    pub fn count_filtered_bytes(&self) -> usize {
        match self.key_codes.try_lock() {
            Some(it) if self.is_worth_sorting(it.codes.len()) => 0,
            Some(it) => self.buffer.len() - it.byte_count + size_of_val(&it.codes[..]),
            None => self.buffer.len(),
        }
    }

    /// Returns a segment with only the keys that are in `range` and satisfy `is_selected`, or `None`
    /// if it is better to use an index. A segment that is written as often as it is read is thus
    /// never sorted. An index in time order does not help to find a key.
    pub fn select_keys(
        &self,
        range: Range<&[u8]>,
        is_selected: impl Fn(&[u8]) -> bool,
        order: Order,
    ) -> Option<Self> {
        let mut key_codes = self.key_codes.lock();
        let is_in_key_order = order == Order::Key || self.bounds.is_single();
        if is_in_key_order && self.is_worth_sorting(key_codes.codes.len()) {
            return None;
        }
        self.filter_count.fetch_add(1, Relaxed);
        prefetch_value(&key_codes.codes[..]);
        key_codes.add_new_writes(&self.buffer, &self.writes);
        let [start, end] =
            [range.start, range.end].map(|key| compute_key_code(key, &key_codes.reference));
        let mut selected = Self::default();
        for (_, offset) in key_codes.codes.iter().filter(|(code, _)| (start..=end).contains(code)) {
            let span = UpdateSpan::decode_row(&self.buffer, *offset as usize, Timestamp::MIN)
                .expect("the row was decoded for its code");
            if is_selected(span.resolve(&self.buffer).key) {
                let write = self.writes[self.writes.partition_point(|it| it.end <= *offset)];
                selected.push(write.timestamp, &self.buffer[*offset as usize..span.end]);
                if 2 * selected.row_bytes() > self.row_bytes() {
                    return None;
                }
            }
        }
        Some(selected)
    }

    /// Returns the rows in the order of `view`, consolidated. The first call sorts them.
    pub fn get_index(&self, view: View) -> &Index {
        let view = self.get_stored_view(view);
        self.indexes.get_or_init(Box::default)[view as usize].get_or_init(|| self.build_index(view))
    }

    pub fn has_index(&self, view: View) -> bool {
        self.indexes.get().is_some_and(|it| it[self.get_stored_view(view) as usize].get().is_some())
    }

    fn get_stored_view(&self, view: View) -> View {
        if self.bounds.is_single() { View::Key } else { view }
    }

    fn build_index(&self, view: View) -> Index {
        let order = view.order();
        let mut rows = Vec::with_capacity(self.writes.len() * 3);
        prefetch_value(&self.buffer[..]);
        for (write_index, write) in (0..).zip(&self.writes) {
            let (buffer, mut offset) = (&self.buffer[..write.end as usize], write.start as usize);
            while let Some(span) = UpdateSpan::decode_row(buffer, offset, write.timestamp) {
                let entry = IndexEntry { write_index, offset: offset as u32, diff: span.diff };
                rows.push((order.abbreviate(&span.resolve(buffer)), entry));
                offset = span.end;
            }
        }
        let get_update = |entry| {
            let update = self.decode_entry(entry).resolve(&self.buffer);
            if view == View::Net { Update { timestamp: Timestamp::MIN, ..update } } else { update }
        };
        let compare_rows = |left: &(Abbreviation, IndexEntry),
                            right: &(Abbreviation, IndexEntry)| {
            left.0
                .cmp(&right.0)
                .then_with(|| order.compare(&get_update(left.1), &get_update(right.1)))
        };
        rows.sort_unstable_by(compare_rows);
        let mut index =
            Index { order, entries: Vec::with_capacity(rows.len()), samples: Vec::new() };
        for equal_rows in rows.chunk_by(|left, right| compare_rows(left, right).is_eq()) {
            let (abbreviation, entry) = equal_rows[0];
            let sum = equal_rows.iter().map(|row| i128::from(row.1.diff)).sum();
            for diff in split_sum(sum).filter(|diff| *diff != 0 || view != View::Net) {
                if index.entries.len().is_multiple_of(SAMPLE_INTERVAL) {
                    index.samples.push(abbreviation);
                }
                index.entries.push(IndexEntry { diff, ..entry });
            }
        }
        index.entries.shrink_to_fit();
        index
    }

    /// Returns the position in `index` of the first update that is not below `start`.
    pub fn seek(&self, index: &Index, start: &Update<'_>) -> usize {
        let Index { order, entries, samples } = index;
        let target = order.abbreviate(start);
        let low = samples.partition_point(|sample| *sample < target).saturating_sub(1);
        let high = samples.partition_point(|sample| *sample <= target);
        let (low, high) = (low * SAMPLE_INTERVAL, (high * SAMPLE_INTERVAL).min(entries.len()));
        low + entries[low..high].partition_point(|entry| {
            order.compare(&self.decode_entry(*entry).resolve(&self.buffer), start).is_lt()
        })
    }

    /// Loads the rows of the entries after `position` into the CPU's cache, several at a time. They
    /// are scattered over the buffer, so a scan would otherwise wait for memory once per row.
    #[inline]
    pub fn prefetch_rows(&self, index: &Index, position: usize) {
        if position.is_multiple_of(PREFETCH_COUNT) {
            for entry in index.entries[position..].iter().take(PREFETCH_COUNT) {
                let row = &self.buffer[entry.offset as usize..];
                prefetch_value(&row[..row.len().min(PREFETCHED_ROW_BYTES)]);
                prefetch_value(&self.writes[entry.write_index as usize]);
            }
        }
    }

    /// Returns the update of `entry`, as a span of `buffer`.
    #[inline(always)]
    pub fn decode_entry(&self, entry: IndexEntry) -> UpdateSpan {
        let timestamp = self.writes[entry.write_index as usize].timestamp;
        let mut span = UpdateSpan::decode_row(&self.buffer, entry.offset as usize, timestamp)
            .expect("the row was decoded when it was indexed");
        span.diff = entry.diff;
        span
    }
}

#[cfg(test)]
mod tests {
    use jovial_types::{Row, Rows};

    use super::*;

    #[test]
    fn count_the_index_and_the_key_codes_of_tiny_rows() {
        let keys = Vec::from_iter((0..500_u16).map(u16::to_be_bytes));
        let rows = Rows::from_iter(keys.iter().map(|key| Row { key, value: b"", diff: 1 }));
        let mut segment = Segment::default();
        segment.push(Timestamp::MIN.next(), rows.as_bytes());
        segment.select_keys(&keys[0][..]..&keys[1][..], |_| true, Order::Key);
        let allocated_bytes = segment.buffer.capacity()
            + size_of_val(&segment.get_index(View::Key).entries[..])
            + size_of_val(&segment.key_codes.lock().codes[..]);
        assert!(segment.memory_bytes() >= allocated_bytes as u64, "{allocated_bytes}");
    }
}
