//! A page of updates, in order of (timestamp, target, key, value).
//!
//! The history of a collection is merged once, however many targets it has. With one target for
//! each collection, the merge has the order of the page. Otherwise the selected updates of each
//! timestamp are buffered and sorted by target. If that costs more than a seek for each target
//! would, the timestamp is read target by target instead.

use std::ops::Range;

use jovial_proto::read::{Cursor, Query};
use jovial_types::{KeyRange, Timestamp};

use super::page::PageBuilder;
use super::selection::TargetIndex;
use super::time_merge::{MergeSource, TimeMerge};
use super::{
    PinnedData, SEEK_COST_BYTES, clamp_start, find_filter_range, get_successor_value, narrow_source,
};
use crate::error::Result;
use crate::merge::Merge;
use crate::options::Tuning;
use crate::update::{Order, Update, View};

pub(super) fn read_updates(
    data: PinnedData,
    query: &Query,
    page: &mut PageBuilder<'_>,
) -> Result<()> {
    let read = UpdateRead { data, query, successor_value: get_successor_value(query) };
    if read.data.collections.len() == query.targets.len() {
        read.read_distinct_collections(page)
    } else {
        read.read_shared_collections(page)
    }
}

struct UpdateRead<'a> {
    data: PinnedData,
    query: &'a Query,
    successor_value: Vec<u8>,
}

impl UpdateRead<'_> {
    fn get_cursor_at(&self, timestamp: Timestamp) -> Option<&Cursor> {
        self.query.cursor.as_ref().filter(|cursor| cursor.timestamp == timestamp)
    }

    /// Returns the lowest update of a target from `timestamp` on that is above the query's cursor.
    fn find_start(&self, timestamp: Timestamp, target_index: u32) -> Update<'_> {
        let start = Update { timestamp, ..Update::default() };
        match self.get_cursor_at(timestamp) {
            Some(cursor) if target_index == cursor.target_index => {
                Update { key: &cursor.key, value: &self.successor_value, ..start }
            }
            Some(cursor) if target_index < cursor.target_index => {
                Update { timestamp: timestamp.next(), ..start }
            }
            _ => start,
        }
    }

    fn is_returned(&self, merge: &Merge) -> bool {
        merge.sum != 0 || self.query.options.includes_cancelled_rows
    }

    /// `ranges` has the bounds of each collection's targets, and `is_selected` gets its index.
    fn list_sources<'a>(
        &self,
        ranges: impl Iterator<Item = &'a KeyRange>,
        is_selected: impl Fn(usize, &[u8]) -> bool,
    ) -> Vec<MergeSource<'a>> {
        let mut sources = Vec::new();
        for (index, (collection, range)) in self.data.collections.iter().zip(ranges).enumerate() {
            let is_selected = |key: &[u8]| is_selected(index, key);
            let narrowed = collection.sources.iter().filter_map(|source| {
                narrow_source(
                    source,
                    find_filter_range(self.query, range),
                    Order::Time,
                    is_selected,
                )
            });
            let collection_index = index as u32;
            sources.extend(narrowed.map(|source| MergeSource {
                collection_index,
                source: source.into_owned(),
                range,
            }));
        }
        sources
    }

    fn read_distinct_collections(&self, page: &mut PageBuilder<'_>) -> Result<()> {
        let (targets, window) = (&self.query.targets, self.data.window);
        let ranges = targets.iter().map(|target| &target.range);
        let sources = self.list_sources(ranges, |index, key| targets[index].range.contains(key));
        let find_start = |index| self.find_start(window.min, index);
        let mut updates = TimeMerge::new(&sources, find_start, window.max, page.tuning);
        while updates.peek_timestamp()?.is_some() {
            if updates.has_position && page.is_full() {
                page.set_cursor(updates.merge.target_index, &updates.merge.update());
                break;
            }
            let (has_advanced, merge) = (updates.step()?, &mut updates.merge);
            page.scanned_bytes += std::mem::take(&mut merge.scanned_bytes);
            if has_advanced && self.is_returned(merge) {
                let target = &targets[merge.target_index as usize];
                page.add_update(merge.target_index, target, &merge.update(), merge.sum)?;
            }
        }
        Ok(())
    }

    fn read_shared_collections(&self, page: &mut PageBuilder<'_>) -> Result<()> {
        let (targets, window) = (&self.query.targets, self.data.window);
        if self.data.collections.iter().all(|collection| collection.sources.is_empty()) {
            return Ok(());
        }
        let mut by_collection = self.data.targets.clone();
        by_collection.sort_by_key(|(_, collection_index)| *collection_index);
        let indexes =
            Vec::from_iter(by_collection.chunk_by(|left, right| left.1 == right.1).map(|chunk| {
                TargetIndex::new(chunk.iter().map(|it| (it.0, &targets[it.0 as usize])))
            }));
        let ranges = indexes.iter().map(|index| &index.bounds);
        let sources = self.list_sources(ranges, |index, key| indexes[index].has_target(key));

        let mut timestamp = window.min;
        if self.is_resumed_by_target(&sources, page.tuning)? {
            if !self.read_by_target(timestamp, 0, page)? {
                return Ok(());
            }
            timestamp = timestamp.next();
        }
        while let Some((large, scanned_bytes)) =
            self.read_buffered(&sources, &indexes, timestamp, page)?
            && self.read_by_target(large, scanned_bytes, page)?
        {
            timestamp = large.next();
        }
        Ok(())
    }

    /// Returns the size of a timestamp above which a seek for each target costs less than a buffer.
    fn compute_max_buffered_bytes(&self, tuning: &Tuning) -> usize {
        let costs = self.query.targets.iter().map(|target| match target.shard {
            Some(_) => tuning.page_bytes,
            None => SEEK_COST_BYTES,
        });
        costs.sum::<usize>().max(tuning.page_bytes).min(tuning.page_scan_bytes)
    }

    /// Returns whether the page starts within a timestamp, and reads the rest of it by target. That
    /// takes one seek for each range but one scan for each shard, so shards use the buffer if it fits.
    fn is_resumed_by_target(&self, sources: &[MergeSource<'_>], tuning: &Tuning) -> Result<bool> {
        let Some(cursor) = self.get_cursor_at(self.data.window.min) else { return Ok(false) };
        let remaining = self.query.targets.iter().skip(cursor.target_index as usize);
        if remaining.filter(|target| target.shard.is_some()).count() <= 1 {
            return Ok(true);
        }
        let sizes = sources.iter().map(|it| it.source.estimate_timestamp_bytes(cursor.timestamp));
        Ok(sizes.sum::<Result<u64>>()? > self.compute_max_buffered_bytes(tuning) as u64)
    }

    /// Reads from `first_timestamp` on. Returns `None` if the page is complete, and otherwise the
    /// timestamp that was too large to buffer, with the bytes of it that were scanned.
    fn read_buffered(
        &self,
        sources: &[MergeSource<'_>],
        indexes: &[TargetIndex<'_>],
        first_timestamp: Timestamp,
        page: &mut PageBuilder<'_>,
    ) -> Result<Option<(Timestamp, usize)>> {
        let (tuning, max_bytes) = (page.tuning, self.compute_max_buffered_bytes(page.tuning));
        let find_start = |_| Update { timestamp: first_timestamp, ..Update::default() };
        let mut updates = TimeMerge::new(sources, find_start, self.data.window.max, tuning);
        let mut buffer = TimestampBuffer::default();
        loop {
            let next = updates.peek_timestamp()?;
            if let Some(timestamp) = buffer.timestamp.take_if(|it| Some(*it) != next) {
                page.scanned_bytes += std::mem::take(&mut updates.merge.scanned_bytes);
                if !self.flush_buffer(&mut buffer, timestamp, next.is_some(), page)? {
                    return Ok(None);
                }
            }
            if next.is_none() {
                return Ok(None);
            }
            let (true, merge) = (updates.step()?, &updates.merge) else { continue };
            let update = merge.update();
            buffer.timestamp = Some(update.timestamp);
            if self.is_returned(merge) {
                buffer.add_update(&indexes[merge.target_index as usize], &update, merge.sum);
            }
            if merge.scanned_bytes.max(size_of_val(&buffer.updates[..])) > max_bytes {
                return Ok(Some((update.timestamp, merge.scanned_bytes)));
            }
        }
    }

    /// Moves the updates of `timestamp` from `buffer` to `page`. Returns false if that ends the page.
    fn flush_buffer(
        &self,
        buffer: &mut TimestampBuffer,
        timestamp: Timestamp,
        has_more: bool,
        page: &mut PageBuilder<'_>,
    ) -> Result<bool> {
        buffer.updates.sort_by_key(|update| update.target_index);
        let last_index = self.query.targets.len() as u32 - 1;
        // Once the buffer is written, no target has an update above this at `timestamp`.
        let mut end = Update { timestamp, ..Update::default() };
        let mut previous: Option<(u32, Update<'_>)> = None;
        for BufferedUpdate { target_index, key, value, sum } in &buffer.updates {
            let (key, value) = (&buffer.rows[key.clone()], &buffer.rows[value.clone()]);
            let update = Update { key, value, ..end };
            if Order::Time.compare(&update, &self.find_start(timestamp, *target_index)).is_lt() {
                continue;
            }
            if let Some((target_index, update)) = previous.filter(|_| page.has_enough_rows()) {
                page.set_cursor(target_index, &update);
                return Ok(false);
            }
            let target = &self.query.targets[*target_index as usize];
            page.add_update(*target_index, target, &update, *sum)?;
            previous = Some((*target_index, update));
            if *target_index == last_index {
                end = update;
            }
        }
        let is_page_end = has_more && page.is_full();
        if is_page_end {
            page.set_cursor(last_index, &end);
        }
        buffer.updates.clear();
        buffer.rows.clear();
        Ok(!is_page_end)
    }

    /// Reads `timestamp` with a seek for each target, after `discarded_bytes` of it were scanned
    /// without a result. Returns whether the page continues with later timestamps.
    fn read_by_target(
        &self,
        timestamp: Timestamp,
        discarded_bytes: usize,
        page: &mut PageBuilder<'_>,
    ) -> Result<bool> {
        let is_last_timestamp = timestamp >= self.data.window.max;
        let cursor_index = self.get_cursor_at(timestamp).map(|cursor| cursor.target_index);
        let first_index = cursor_index.unwrap_or(0) as usize;
        for &(target_index, collection_index) in self.data.targets.iter().skip(first_index) {
            let target = &self.query.targets[target_index as usize];
            let start = clamp_start(self.find_start(timestamp, target_index), &target.range);
            let sources = self.data.collections[collection_index].sources.iter();
            let (mut merge, mut source_count) = (Merge::new(Order::Time), 0);
            for source in sources.filter(|source| source.bounds().contains(timestamp)) {
                let cursor = source.open_cursor(View::Time, Some(start))?;
                merge.add_input(cursor, target_index, target.range.end.clone());
                source_count += 1;
            }
            let mut has_position = false;
            while merge.peek_timestamp() == Some(timestamp) {
                if has_position && page.is_full() {
                    page.set_cursor(target_index, &merge.update());
                    return Ok(false);
                }
                has_position = merge.advance()?;
                page.scanned_bytes += std::mem::take(&mut merge.scanned_bytes);
                if self.is_returned(&merge) {
                    page.add_update(target_index, target, &merge.update(), merge.sum)?;
                }
            }
            page.scanned_bytes += source_count * SEEK_COST_BYTES;
            let is_last_target = target_index as usize + 1 == self.query.targets.len();
            if is_last_target {
                page.scanned_bytes += discarded_bytes;
            }
            // Without a position, `merge` has the empty row, which is the lowest of the target.
            let has_passed_cursor = has_position || cursor_index != Some(target_index);
            if has_passed_cursor && page.is_full() && !(is_last_target && is_last_timestamp) {
                page.set_cursor(target_index, &Update { timestamp, ..merge.update() });
                return Ok(false);
            }
        }
        Ok(!is_last_timestamp)
    }
}

struct BufferedUpdate {
    target_index: u32,
    /// Ranges of `TimestampBuffer::rows`.
    key: Range<usize>,
    value: Range<usize>,
    sum: i128,
}

/// The selected updates of one timestamp. Those of each target are in order of key and value.
#[derive(Default)]
struct TimestampBuffer {
    timestamp: Option<Timestamp>,
    rows: Vec<u8>,
    updates: Vec<BufferedUpdate>,
}

impl TimestampBuffer {
    fn add_update(&mut self, index: &TargetIndex<'_>, update: &Update<'_>, sum: i128) {
        let key = self.rows.len()..self.rows.len() + update.key.len();
        let value = key.end..key.end + update.value.len();
        let initial_count = self.updates.len();
        index.visit_targets(update.key, &mut |target_index| {
            let (key, value) = (key.clone(), value.clone());
            self.updates.push(BufferedUpdate { target_index, key, value, sum });
        });
        if self.updates.len() > initial_count {
            self.rows.extend_from_slice(update.key);
            self.rows.extend_from_slice(update.value);
        }
    }
}
