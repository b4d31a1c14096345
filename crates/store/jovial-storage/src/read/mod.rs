//! Paged reads of a collection's contents, or of its updates.

mod page;
mod selection;
mod split;
mod time_merge;
mod updates;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use jovial_proto::read::{Query, ReadPage, ReadTarget};
use jovial_types::{Error, ErrorKind, KeyRange, Timestamp};
use rustc_hash::FxHashMap;

use self::page::PageBuilder;
use self::split::read_split_keys;
use self::updates::read_updates;
use crate::edits::{Alias, Owner};
use crate::engine::Shared;
use crate::error::{Result, StorageError};
use crate::group::{Group, GroupState};
use crate::memtable::collect_segments;
use crate::merge::Merge;
use crate::source::Source;
use crate::update::{Order, TimeBounds, Update, View};
use crate::version::Version;

/// The most memtable bytes that a cheap read sorts.
const CHEAP_READ_BYTES: usize = 16 << 10;
/// The most bytes that a read from memory sorts or seeks in, and the most that it passes over.
const CACHED_READ_BYTES: usize = 128 << 10;
const CACHED_SCAN_BYTES: usize = 32 << 10;
/// The scanned bytes that opening a source counts as, unless the next page must open it again.
const SEEK_COST_BYTES: usize = 2 << 10;

#[derive(Clone)]
struct PinnedCollection {
    sources: Vec<Source>,
    /// The owners whose runs in the pinned version are not in `sources` yet.
    aliases: Vec<Alias>,
}

#[derive(Clone)]
struct PinnedData {
    /// In the order of their first targets.
    collections: Vec<PinnedCollection>,
    /// The index of each target that the page may need, and that of its entry in `collections`.
    targets: Vec<(u32, usize)>,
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
    /// The engine's `memtable_input_bytes` when it was pinned.
    initial_input_bytes: u64,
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
        let initial_input_bytes = shared.metrics.memtable_input_bytes.load(Relaxed);
        Self { shared, group, timestamp, query, data, can_split_counts, initial_input_bytes }
    }

    /// Returns whether the memtables have taken their whole limit since it was pinned. Dropping such
    /// reads bounds the flushed memory that all reads together keep.
    pub fn is_outdated(&self) -> bool {
        let Shared { metrics, store, .. } = &*self.shared;
        let input_bytes = metrics.memtable_input_bytes.load(Relaxed) - self.initial_input_bytes;
        input_bytes > metrics.get_memtable_scale() * store.tuning.memtable_limit_bytes
    }

    /// Returns whether it continues an earlier page.
    pub fn has_cursor(&self) -> bool {
        self.query.cursor.is_some()
    }

    /// Returns a count beyond 64 bits as several equal rows, as a read of updates always does.
    #[cfg(test)]
    pub(crate) fn allow_split_counts(self) -> Self {
        Self { can_split_counts: true, ..self }
    }

    /// Returns whether `read_page` needs no disk access and only microseconds, so it can run inline.
    pub fn is_cheap(&self) -> bool {
        let Ok(data) = &self.data else { return true };
        let sources = data.targets.iter().flat_map(|(_, index)| &data.collections[*index].sources);
        let memory_bytes: Option<usize> = sources.map(Source::memory_bytes).sum();
        memory_bytes.is_some_and(|byte_count| byte_count <= CHEAP_READ_BYTES)
            && data.collections.iter().all(|collection| collection.aliases.is_empty())
    }

    /// Returns the page of a short read of contents, if the memtables and the caches have it.
    /// That needs no disk access, and less time than handing the read to another thread.
    pub fn find_cached_page(&self) -> Option<ReadPage> {
        let Query { targets, updates_after, .. } = &self.query;
        let is_short =
            targets.len() * SEEK_COST_BYTES <= CACHED_SCAN_BYTES && !self.query.is_scan();
        let mut data =
            self.data.as_ref().ok().filter(|_| is_short && updates_after.is_none())?.clone();
        let mut byte_count = 0;
        for (_, index) in &data.targets {
            let PinnedCollection { sources, aliases } = &mut data.collections[*index];
            data.version.collect_runs(&std::mem::take(aliases), data.window, sources);
            for source in sources {
                source.is_cache_only = true;
                byte_count += SEEK_COST_BYTES
                    + source.count_unindexed_bytes(choose_view(source, self.timestamp));
            }
        }
        if byte_count > CACHED_READ_BYTES {
            return None;
        }
        let page = ReadPage::new(self.timestamp, &self.query);
        let mut page = PageBuilder::new(&self.shared.store.tuning, page, self.can_split_counts);
        page.max_scanned_bytes = page.max_scanned_bytes.min(byte_count + CACHED_SCAN_BYTES);
        read_contents(data, &self.query, &mut page).ok()?;
        Some(page.finish()).filter(|page| page.next.is_none())
    }

    /// Returns the page. Blocks on I/O unless [`PinnedRead::is_cheap`].
    ///
    /// Fails with `unavailable` if the data cannot be read or fails a checksum, and with `invalid` if
    /// it cannot return a count.
    pub fn read_page(self) -> jovial_types::Result<ReadPage> {
        let data = self.data?;
        let generation = data.generation;
        let page = ReadPage::new(self.timestamp, &self.query);
        let mut page = PageBuilder::new(&self.shared.store.tuning, page, self.can_split_counts);
        let result = match self.query.updates_after {
            None if self.query.options.split_count > 0 => {
                read_split_keys(data, &self.query, &mut page)
            }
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
    let (mut collections, mut targets, mut indexes) =
        (Vec::new(), Vec::new(), FxHashMap::default());
    for (target_index, target) in (0..).zip(&query.targets).skip(first_target_index as usize) {
        let owner = Owner::Collection(target.collection);
        check_target(target, query.updates_after.unwrap_or(timestamp), state.sinces.get(owner))?;
        let index = *indexes.entry(target.collection).or_insert(collections.len());
        targets.push((target_index, index));
        if index < collections.len() {
            continue;
        }
        let mut sources = Vec::new();
        let mut aliases = collect_segments(state.list_memtables(), owner, window, &mut sources);
        // Timestamp bounds exclude most files from a read of updates, so it looks the rest up now
        // to learn whether it is cheap. A read of the contents leaves the search to `read_page`.
        if query.updates_after.is_some() || state.version.batches.is_empty() {
            state.version.collect_runs(&std::mem::take(&mut aliases), window, &mut sources);
        }
        collections.push(PinnedCollection { sources, aliases });
    }
    let (version, generation) = (state.version.clone(), state.generation);
    Ok(PinnedData { collections, targets, version, window, generation })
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

/// Returns the lowest value above that of the query's cursor.
fn get_successor_value(query: &Query) -> Vec<u8> {
    query.cursor.as_ref().map_or_else(Vec::new, |cursor| [&cursor.value[..], &[0]].concat())
}

/// Raises the row of `start` to the start of `range`.
fn clamp_start<'a>(start: Update<'a>, range: &'a KeyRange) -> Update<'a> {
    let key = &range.start[..];
    if start.key < key { Update { key, value: &[], ..start } } else { start }
}

/// The first page of a bounded `range` is probably a small part of each source, so it filters them
/// by `is_selected`.
fn narrow_sources(
    sources: &[Source],
    query: &Query,
    range: &KeyRange,
    order: Order,
    is_selected: impl Fn(&[u8]) -> bool,
) -> Vec<Source> {
    if query.cursor.is_some() || range.end.is_none() {
        return sources.to_vec();
    }
    sources.iter().filter_map(|source| source.narrow_to_keys(&is_selected, order)).collect()
}

/// Returns the view in key order with the fewest updates that has the contents at `timestamp`.
fn choose_view(source: &Source, timestamp: Timestamp) -> View {
    if source.bounds().max <= timestamp { View::Net } else { View::Key }
}

fn read_contents(mut data: PinnedData, query: &Query, page: &mut PageBuilder<'_>) -> Result<()> {
    let timestamp = data.window.max;
    let successor_value = get_successor_value(query);
    for (target_index, collection_index) in data.targets {
        let PinnedCollection { sources, aliases } = &mut data.collections[collection_index];
        data.version.collect_runs(&std::mem::take(aliases), data.window, sources);
        let target = &query.targets[target_index as usize];
        let cursor = query.cursor.as_ref().filter(|cursor| cursor.target_index == target_index);
        let start = cursor.map_or_else(Update::default, |cursor| Update {
            key: &cursor.key,
            value: &successor_value,
            ..Update::default()
        });
        let start = clamp_start(start, &target.range);
        let mut merge = Merge::new(Order::Key);
        let source_count = sources.len();
        let is_in_range = |key: &[u8]| target.range.contains(key);
        for source in narrow_sources(sources, query, &target.range, Order::Key, is_in_range) {
            let (view, end_key) = (choose_view(&source, timestamp), target.range.end.as_deref());
            let cursor = source.open_cursor_until(view, Some(start), end_key)?;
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
