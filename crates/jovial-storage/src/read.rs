//! Paged reads of a collection's contents, or of its updates.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use bytes::Bytes;
use jovial_proto::read::{Cursor, Query, ReadChunk, ReadPage, ReadTarget};
use jovial_types::{Error, ErrorKind, RowsBuilder, Timestamp};

use crate::edits::{Alias, Owner};
use crate::engine::Shared;
use crate::error::{Result, StorageError};
use crate::group::{Group, GroupState};
use crate::memtable::collect_segments;
use crate::merge::Merge;
use crate::options::Tuning;
use crate::source::Source;
use crate::update::{Order, TimeBounds, Update, View, split_sum};
use crate::version::Version;

/// The most memtable bytes that a cheap read sorts.
const CHEAP_READ_BYTES: usize = 16 << 10;
/// The scanned bytes that opening a source counts as, unless the next page must open it again.
const SEEK_COST_BYTES: usize = 2 << 10;
/// The blocks that a read of updates keeps for later timestamps, as a multiple of `page_scan_bytes`.
const IDLE_BLOCK_FACTOR: usize = 4;
/// The most bytes of the equal rows that one count beyond 64 bits is returned as. They share a page.
const MAX_SPLIT_ROW_BYTES: usize = 3 << 20;

struct PinnedTarget {
    target_index: u32,
    sources: Vec<Source>,
    /// The owners whose runs in the pinned version are not in `sources` yet.
    aliases: Vec<Alias>,
}

struct PinnedData {
    targets: Vec<PinnedTarget>,
    version: Arc<Version>,
    /// The timestamps of the updates that the page may need.
    window: TimeBounds,
    generation: u64,
}

/// A read whose data no later command changes. It keeps that data in memory and on disk.
pub struct PinnedRead {
    shared: Arc<Shared>,
    group: Arc<Group>,
    timestamp: Timestamp,
    query: Query,
    data: jovial_types::Result<PinnedData>,
    can_split_counts: bool,
}

impl PinnedRead {
    pub(crate) fn new(
        shared: Arc<Shared>,
        group: Arc<Group>,
        timestamp: Timestamp,
        query: Query,
    ) -> Self {
        let data = pin_data(&group.state.lock(), timestamp, &query);
        let can_split_counts = query.options.can_split_counts || query.updates_after.is_some();
        Self { shared, group, timestamp, query, data, can_split_counts }
    }

    /// Returns a count beyond 64 bits as several equal rows, as a read of updates always does.
    #[cfg(test)]
    pub(crate) fn allow_split_counts(self) -> Self {
        Self { can_split_counts: true, ..self }
    }

    /// Returns whether `read_page` needs no disk access and only microseconds, so it can run inline.
    pub fn is_cheap(&self) -> bool {
        let Ok(data) = &self.data else { return true };
        let sources = data.targets.iter().flat_map(|target| &target.sources);
        let memory_bytes: Option<usize> = sources.map(Source::memory_bytes).sum();
        memory_bytes.is_some_and(|byte_count| byte_count <= CHEAP_READ_BYTES)
            && data.targets.iter().all(|target| target.aliases.is_empty())
    }

    /// Returns the page. Blocks on I/O unless [`PinnedRead::is_cheap`].
    ///
    /// Fails with `unavailable` if the data cannot be read or fails a checksum, and with `invalid` if
    /// it cannot return a count.
    pub fn read_page(self) -> jovial_types::Result<ReadPage> {
        let data = self.data?;
        let generation = data.generation;
        let mut page =
            PageBuilder::new(&self.shared.store.tuning, self.timestamp, self.can_split_counts);
        let result = match self.query.updates_after {
            None => read_contents(data, &self.query, &mut page),
            Some(_) => read_updates(data, &self.query, &mut page),
        };
        result.map(|()| page.finish()).map_err(|error| {
            if let StorageError::CountOverflow { .. } = error {
                return Error::invalid(error.to_string());
            }
            self.shared.report_corruption(&self.group, generation, &error);
            Error::new(ErrorKind::Unavailable, format!("cannot read the replica: {error}"))
        })
    }
}

fn pin_data(
    state: &GroupState,
    timestamp: Timestamp,
    query: &Query,
) -> jovial_types::Result<PinnedData> {
    if state.is_corrupt {
        return Err(Error::new(ErrorKind::Unavailable, "the replica is corrupt"));
    }
    let cursor = query.cursor.as_ref();
    let (min, first_target_index) = match query.updates_after {
        None => (Timestamp::MIN, cursor.map_or(0, |cursor| cursor.target_index)),
        Some(after) => (after.next().max(cursor.map_or(after, |cursor| cursor.timestamp)), 0),
    };
    let has_no_updates = query.updates_after.is_some_and(|after| after >= timestamp);
    let window =
        if has_no_updates { TimeBounds::default() } else { TimeBounds { min, max: timestamp } };
    let mut targets = Vec::new();
    for (target_index, target) in (0..).zip(&query.targets).skip(first_target_index as usize) {
        let owner = Owner::Collection(target.collection);
        check_target(target, query.updates_after.unwrap_or(timestamp), state.sinces.get(owner))?;
        let mut sources = Vec::new();
        let mut aliases = collect_segments(state.list_memtables(), owner, window, &mut sources);
        // Timestamp bounds exclude most files from a read of updates, so it looks the rest up now
        // to learn whether it is cheap. A read of the contents leaves the search to `read_page`.
        if query.updates_after.is_some() || state.version.batches.is_empty() {
            state.version.collect_runs(&std::mem::take(&mut aliases), window, &mut sources);
        }
        targets.push(PinnedTarget { target_index, sources, aliases });
    }
    Ok(PinnedData { targets, version: state.version.clone(), window, generation: state.generation })
}

fn check_target(
    target: &ReadTarget,
    timestamp: Timestamp,
    since: Timestamp,
) -> jovial_types::Result<()> {
    let collection = target.collection;
    if timestamp < since {
        let message = format!(
            "the data is compacted: collection={collection}, timestamp={timestamp}, since={since}"
        );
        return Err(Error::new(ErrorKind::Compacted, message));
    }
    match target.shard {
        Some((index, count)) if index >= count => {
            Err(Error::invalid(format!("shard index is too high: index={index}, count={count}")))
        }
        _ => Ok(()),
    }
}

fn is_selected(target: &ReadTarget, key: &[u8]) -> bool {
    target.range.contains(key)
        && target.shard.is_none_or(|(index, count)| crc32fast::hash(key) % count == index)
}

/// Returns the lowest value above that of the query's cursor.
fn get_successor_value(query: &Query) -> Vec<u8> {
    query.cursor.as_ref().map_or_else(Vec::new, |cursor| [&cursor.value[..], &[0]].concat())
}

/// Raises the row of `start` to the start of the range of `target`.
fn clamp_start<'a>(start: Update<'a>, target: &'a ReadTarget) -> Update<'a> {
    let key = &target.range.start[..];
    if start.key < key { Update { key, value: &[], ..start } } else { start }
}

/// The first page of a bounded range is probably a small part of each source, so it filters them.
fn narrow_sources(
    sources: Vec<Source>,
    query: &Query,
    target: &ReadTarget,
    order: Order,
) -> Vec<Source> {
    if query.cursor.is_some() || target.range.end.is_none() {
        return sources;
    }
    sources.into_iter().filter_map(|source| source.narrow_to_range(&target.range, order)).collect()
}

fn read_contents(data: PinnedData, query: &Query, page: &mut PageBuilder<'_>) -> Result<()> {
    let timestamp = data.window.max;
    let successor_value = get_successor_value(query);
    for PinnedTarget { target_index, mut sources, aliases } in data.targets {
        data.version.collect_runs(&aliases, data.window, &mut sources);
        let target = &query.targets[target_index as usize];
        let cursor = query.cursor.as_ref().filter(|cursor| cursor.target_index == target_index);
        let start = cursor.map_or_else(Update::default, |cursor| Update {
            key: &cursor.key,
            value: &successor_value,
            ..Update::default()
        });
        let start = clamp_start(start, target);
        let mut merge = Merge::new(Order::Key);
        let source_count = sources.len();
        for source in narrow_sources(sources, query, target, Order::Key) {
            let view = if source.bounds().max <= timestamp { View::Net } else { View::Key };
            let cursor = source.open_cursor(view, Some(start))?;
            merge.add_input(cursor, target_index, target.range.end.clone());
        }
        let is_last_target = target_index as usize + 1 == query.targets.len();
        while let Some(sum) = merge.sum_next_row(|update_time| update_time <= timestamp)? {
            page.scanned_bytes += std::mem::take(&mut merge.scanned_bytes);
            let update = Update { timestamp, ..merge.update() };
            if sum != 0 {
                page.add_update(target_index, target, &update, sum)?;
            }
            if page.is_full() && !(is_last_target && merge.peek_timestamp().is_none()) {
                page.set_cursor(target_index, &update);
                return Ok(());
            }
        }
        page.scanned_bytes += source_count * SEEK_COST_BYTES;
    }
    Ok(())
}

/// Opens a source only when the merge reaches its target at its next timestamp. A source that waits
/// for a later timestamp keeps at most its share of the memory, and is opened again for the rest.
fn read_updates(data: PinnedData, query: &Query, page: &mut PageBuilder<'_>) -> Result<()> {
    let (successor_value, window) = (get_successor_value(query), data.window);
    let find_start = |index| find_resume_position(query, window, index, &successor_value);
    let mut sources = Vec::new();
    for PinnedTarget { target_index, sources: pinned, .. } in data.targets {
        let narrowed =
            narrow_sources(pinned, query, &query.targets[target_index as usize], Order::Time);
        sources.extend(narrowed.into_iter().map(|source| (target_index, source)));
    }
    // The lowest position that the source at `index` can have from `timestamp` on, and `index`.
    let locate_source = |index: usize, timestamp: Timestamp| {
        let (target_index, source) = &sources[index];
        let timestamp = timestamp.max(find_start(*target_index).timestamp);
        (timestamp <= source.bounds().max.min(window.max))
            .then_some(Reverse(((timestamp, *target_index), index)))
    };
    let mut unopened: BinaryHeap<_> = (0..sources.len())
        .filter_map(|index| locate_source(index, sources[index].1.bounds().min))
        .collect();
    let mut merge = Merge::new(Order::Time);
    merge.max_idle_block_bytes =
        IDLE_BLOCK_FACTOR * page.tuning.page_scan_bytes / unopened.len().max(1);
    let mut has_position = false;
    loop {
        while let Some((index, cursor)) = merge.evicted.pop() {
            let (prefix, omitted_timestamp) = cursor.copy_prefix(merge.max_idle_block_bytes)?;
            merge.add_indexed_input(prefix, sources[index].0, None, index);
            unopened.extend(omitted_timestamp.and_then(|it| locate_source(index, it)));
        }
        let next = merge.peek_position().filter(|(timestamp, _)| *timestamp <= window.max);
        if next.is_none() && unopened.is_empty() {
            return Ok(());
        }
        if has_position && page.is_full() {
            page.set_cursor(merge.target_index, &merge.update());
            return Ok(());
        }
        if let Some(&Reverse((position @ (timestamp, target_index), index))) = unopened.peek()
            && next.is_none_or(|next| position <= next)
        {
            unopened.pop();
            let (source, target) = (&sources[index].1, &query.targets[target_index as usize]);
            let (mut start, mut end_key) = (find_start(target_index), None);
            if start.timestamp < timestamp {
                start = Update { timestamp, ..Update::default() };
            }
            if source.bounds().is_single() {
                (start, end_key) = (clamp_start(start, target), target.range.end.clone());
            }
            match source.open_cursor(View::Time, Some(start))? {
                Some(cursor)
                    if cursor.get_block_bytes() > merge.max_idle_block_bytes
                        && cursor.update().timestamp > timestamp =>
                {
                    merge.evicted.push((index, cursor));
                }
                cursor => merge.add_indexed_input(cursor, target_index, end_key, index),
            }
            if has_position && timestamp == source.bounds().min {
                page.scanned_bytes += SEEK_COST_BYTES;
            }
            continue;
        }
        has_position = merge.advance()?;
        page.scanned_bytes += std::mem::take(&mut merge.scanned_bytes);
        let target = &query.targets[merge.target_index as usize];
        if merge.sum != 0 || query.options.includes_cancelled_rows {
            page.add_update(merge.target_index, target, &merge.update(), merge.sum)?;
        }
    }
}

/// Returns the lowest update of a target that is in `window` and above the query's cursor.
fn find_resume_position<'a>(
    query: &'a Query,
    window: TimeBounds,
    target_index: u32,
    successor_value: &'a [u8],
) -> Update<'a> {
    let start = Update { timestamp: window.min, ..Update::default() };
    match query.cursor.as_ref().filter(|cursor| cursor.timestamp == window.min) {
        Some(cursor) if target_index == cursor.target_index => {
            Update { key: &cursor.key, value: successor_value, ..start }
        }
        Some(cursor) if target_index < cursor.target_index => {
            Update { timestamp: window.min.next(), ..start }
        }
        _ => start,
    }
}

struct PageBuilder<'a> {
    tuning: &'a Tuning,
    page: ReadPage,
    /// The target index, the timestamp and the rows of the last chunk.
    chunk: Option<(u32, Timestamp, RowsBuilder)>,
    byte_count: usize,
    scanned_bytes: usize,
    can_split_counts: bool,
}

impl<'a> PageBuilder<'a> {
    fn new(tuning: &'a Tuning, timestamp: Timestamp, can_split_counts: bool) -> Self {
        let page = ReadPage { timestamp, ..ReadPage::default() };
        Self { tuning, page, chunk: None, byte_count: 0, scanned_bytes: 0, can_split_counts }
    }

    fn add_update(
        &mut self,
        target_index: u32,
        target: &ReadTarget,
        update: &Update<'_>,
        sum: i128,
    ) -> Result<()> {
        const CHUNK_OVERHEAD_BYTES: usize = 12;
        if !is_selected(target, update.key) {
            return Ok(());
        }
        if i64::try_from(sum).is_err() {
            self.check_split(target, update, sum)?;
        }
        let position = (target_index, update.timestamp);
        if self.chunk.as_ref().is_none_or(|chunk| (chunk.0, chunk.1) != position) {
            self.finish_chunk();
            self.byte_count += CHUNK_OVERHEAD_BYTES;
        }
        let (_, _, rows) =
            self.chunk.get_or_insert_with(|| (position.0, position.1, RowsBuilder::default()));
        for diff in split_sum(sum) {
            rows.push(update.key, update.value, diff);
            self.byte_count += update.byte_count();
        }
        Ok(())
    }

    #[cold]
    fn check_split(&self, target: &ReadTarget, update: &Update<'_>, count: i128) -> Result<()> {
        const MAX_DIFF_BYTES: usize = 10;
        const MAX_QUOTED_KEY_BYTES: usize = 100;
        let max_row_count = MAX_SPLIT_ROW_BYTES / (update.byte_count() + MAX_DIFF_BYTES);
        if self.can_split_counts && split_sum(count).nth(max_row_count).is_none() {
            return Ok(());
        }
        let key =
            String::from_utf8_lossy(&update.key[..update.key.len().min(MAX_QUOTED_KEY_BYTES)]);
        Err(StorageError::CountOverflow { collection: target.collection, key: key.into(), count })
    }

    fn finish_chunk(&mut self) {
        if let Some((target_index, timestamp, rows)) = self.chunk.take() {
            self.page.chunks.push(ReadChunk { target_index, timestamp, rows: rows.finish() });
        }
    }

    fn is_full(&self) -> bool {
        self.byte_count >= self.tuning.page_bytes
            || self.scanned_bytes >= self.tuning.page_scan_bytes
    }

    fn set_cursor(&mut self, target_index: u32, update: &Update<'_>) {
        self.page.next = Some(Cursor {
            timestamp: update.timestamp,
            target_index,
            key: Bytes::copy_from_slice(update.key),
            value: Bytes::copy_from_slice(update.value),
        });
    }

    fn finish(mut self) -> ReadPage {
        self.finish_chunk();
        self.page
    }
}
