//! A merge of many collections in order of (timestamp, collection, key, value), in bounded memory.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use jovial_types::{KeyRange, Timestamp};

use super::{SEEK_COST_BYTES, clamp_start};
use crate::error::Result;
use crate::merge::Merge;
use crate::options::Tuning;
use crate::source::Source;
use crate::update::{Order, Update, View};

/// The blocks that are kept for later timestamps, as a multiple of `page_scan_bytes`.
const IDLE_BLOCK_FACTOR: usize = 4;

pub(super) struct MergeSource<'a> {
    /// Becomes `Merge::target_index`.
    pub collection_index: u32,
    pub source: Source,
    /// The merge may omit the keys outside it.
    pub range: &'a KeyRange,
}

/// Opens a source only when the merge reaches its collection at its next timestamp. A source that
/// waits for a later timestamp keeps at most its share of the memory, and is opened again for the rest.
pub(super) struct TimeMerge<'a, F> {
    pub merge: Merge,
    /// Whether `merge` has a current update.
    pub has_position: bool,
    sources: &'a [MergeSource<'a>],
    /// Returns the lowest update to read of a collection index.
    find_start: F,
    max_timestamp: Timestamp,
    /// The lowest position that a source can have, and its index.
    unopened: BinaryHeap<Reverse<((Timestamp, u32), usize)>>,
}

impl<'a, F: Fn(u32) -> Update<'a>> TimeMerge<'a, F> {
    pub fn new(
        sources: &'a [MergeSource<'a>],
        find_start: F,
        max_timestamp: Timestamp,
        tuning: &Tuning,
    ) -> Self {
        let (merge, unopened) = (Merge::new(Order::Time), BinaryHeap::with_capacity(sources.len()));
        let mut this =
            Self { merge, has_position: false, sources, find_start, max_timestamp, unopened };
        (0..sources.len()).for_each(|it| this.schedule_source(it, sources[it].source.bounds().min));
        this.merge.max_idle_block_bytes =
            IDLE_BLOCK_FACTOR * tuning.page_scan_bytes / this.unopened.len().max(1);
        this
    }

    /// Makes the merge open the source at `index` for its updates from `timestamp` on.
    fn schedule_source(&mut self, index: usize, timestamp: Timestamp) {
        let MergeSource { collection_index, source, .. } = &self.sources[index];
        let timestamp = timestamp.max((self.find_start)(*collection_index).timestamp);
        if timestamp <= source.bounds().max.min(self.max_timestamp) {
            self.unopened.push(Reverse(((timestamp, *collection_index), index)));
        }
    }

    /// Returns a lower bound of the next update's timestamp, or `None` at the end.
    #[inline]
    pub fn peek_timestamp(&mut self) -> Result<Option<Timestamp>> {
        while let Some((index, cursor)) = self.merge.evicted.pop() {
            let (prefix, omitted_timestamp) =
                cursor.copy_prefix(self.merge.max_idle_block_bytes)?;
            self.merge.add_indexed_input(prefix, self.sources[index].collection_index, None, index);
            if let Some(timestamp) = omitted_timestamp {
                self.schedule_source(index, timestamp);
            }
        }
        let opened = self.merge.peek_timestamp().filter(|it| *it <= self.max_timestamp);
        let unopened = self.unopened.peek().map(|Reverse(((timestamp, _), _))| *timestamp);
        Ok(opened.into_iter().chain(unopened).min())
    }

    /// After `peek_timestamp` has returned `Some`, either moves to the next update and returns
    /// true, or opens a source.
    #[inline]
    pub fn step(&mut self) -> Result<bool> {
        if let Some(&Reverse((position, index))) = self.unopened.peek()
            && self.merge.peek_position().is_none_or(|next| position <= next)
        {
            self.unopened.pop();
            return self.open_source(index, position.0).map(|()| false);
        }
        self.has_position = self.merge.advance()?;
        Ok(true)
    }

    fn open_source(&mut self, index: usize, timestamp: Timestamp) -> Result<()> {
        let MergeSource { collection_index, source, range } = &self.sources[index];
        let (mut start, mut end_key) = ((self.find_start)(*collection_index), None);
        if start.timestamp < timestamp {
            start = Update { timestamp, ..Update::default() };
        }
        if source.bounds().is_single() {
            (start, end_key) = (clamp_start(start, range), range.end.clone());
        }
        match source.open_cursor(View::Time, Some(start))? {
            Some(cursor)
                if cursor.get_block_bytes() > self.merge.max_idle_block_bytes
                    && cursor.update().timestamp > timestamp =>
            {
                self.merge.evicted.push((index, cursor));
            }
            cursor => self.merge.add_indexed_input(cursor, *collection_index, end_key, index),
        }
        if self.has_position && timestamp == source.bounds().min {
            self.merge.scanned_bytes += SEEK_COST_BYTES;
        }
        Ok(())
    }
}
