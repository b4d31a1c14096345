//! Paged reads of a collection's contents, or of its updates.

mod page;
mod selection;
mod split;
mod time_merge;
mod updates;

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use jovial_proto::read::{Query, ReadPage, ReadTarget};
use jovial_types::{Error, ErrorKind, KeyRange, Timestamp};
use rustc_hash::FxHashMap;

use self::page::PageBuilder;
use self::selection::is_in_shard;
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
/// The most bytes that a read from memory filters, sorts or seeks in, and the most that it merges.
const CACHED_READ_BYTES: usize = 128 << 10;
const CACHED_SCAN_BYTES: usize = 32 << 10;
/// The scanned bytes that opening a source counts as, unless the next page must open it again.
const SEEK_COST_BYTES: usize = 2 << 10;
/// The same for a source that has no key in the range.
const SKIP_COST_BYTES: usize = 256;

struct PinnedCollection {
    sources: Vec<Source>,
    /// The owners whose runs in the pinned version are not in `sources` yet.
    aliases: Vec<Alias>,
}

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
        let data = self.data.as_ref().ok().filter(|_| is_short && updates_after.is_none())?;
        let page = ReadPage::new(self.timestamp, &self.query);
        let mut page = PageBuilder::new(&self.shared.store.tuning, page, self.can_split_counts);
        page.max_scanned_bytes = page.max_scanned_bytes.min(CACHED_SCAN_BYTES);
        page.seek_budget_bytes = Some(CACHED_READ_BYTES);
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
            None => read_contents(&data, &self.query, &mut page),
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

/// Returns the keys that the page filters its sources by. The first page of a bounded `range` is
/// probably a small part of each.
fn find_filter_range<'a>(query: &Query, range: &'a KeyRange) -> Option<Range<&'a [u8]>> {
    Some(&range.start[..]..range.end.as_deref().filter(|_| query.cursor.is_none())?)
}

/// Returns `source`, or its part with the keys in `range` that satisfy `is_selected`, if any does.
fn narrow_source<'a>(
    source: &'a Source,
    range: Option<Range<&[u8]>>,
    order: Order,
    is_selected: impl Fn(&[u8]) -> bool,
) -> Option<Cow<'a, Source>> {
    range.map_or(Some(Cow::Borrowed(source)), |it| source.narrow_to_keys(it, is_selected, order))
}

/// Returns the view in key order with the fewest updates that has the contents at `timestamp`.
fn choose_view(source: &Source, timestamp: Timestamp) -> View {
    if source.bounds().max <= timestamp { View::Net } else { View::Key }
}

/// Returns a merge of the updates of `sources` from `start` to the end of the target at `target_index`.
fn open_target<'a>(
    sources: impl Iterator<Item = &'a Source>,
    (query, target_index): (&Query, u32),
    start: Update<'_>,
    timestamp: Timestamp,
    page: &mut PageBuilder<'_>,
) -> Result<Merge> {
    let range = &query.targets[target_index as usize].range;
    let (mut merge, filter_range) = (Merge::new(Order::Key), find_filter_range(query, range));
    let is_cache_only = page.seek_budget_bytes.is_some();
    for source in sources {
        let is_filtered = is_cache_only && filter_range.is_some();
        let filtered_bytes = if is_filtered { source.count_filtered_bytes() } else { 0 };
        page.charge_seek(SKIP_COST_BYTES + filtered_bytes)?;
        let is_in_range = |key: &[u8]| range.contains(key);
        let Some(source) = narrow_source(source, filter_range.clone(), Order::Key, is_in_range)
        else {
            continue;
        };
        let view = choose_view(&source, timestamp);
        page.charge_seek(source.count_unindexed_bytes(view))?;
        let cursor =
            source.open_cursor_until(view, Some(start), range.end.as_deref(), is_cache_only)?;
        if cursor.is_some() {
            page.charge_seek(SEEK_COST_BYTES)?;
            merge.add_input(cursor, target_index, range.end.clone());
        }
    }
    Ok(merge)
}

fn read_contents(data: &PinnedData, query: &Query, page: &mut PageBuilder<'_>) -> Result<()> {
    let timestamp = data.window.max;
    let successor_value = get_successor_value(query);
    // The runs of one collection, and its index. A read that waits for a thread keeps none.
    let (mut runs, mut runs_index) = (Vec::with_capacity(2 * data.version.batches.len()), None);
    for &(target_index, collection_index) in &data.targets {
        let PinnedCollection { sources, aliases } = &data.collections[collection_index];
        let target = &query.targets[target_index as usize];
        if runs_index.replace(collection_index) != Some(collection_index) {
            if target.range.end.is_some() {
                data.version.prefetch_runs(target.collection);
            }
            runs.clear();
            data.version.collect_runs(aliases, data.window, &mut runs);
        }
        let sources = sources.iter().chain(&runs);
        let cursor = query.cursor.as_ref().filter(|cursor| cursor.target_index == target_index);
        let start = cursor.map_or_else(Update::default, |cursor| Update {
            key: &cursor.key,
            value: &successor_value,
            ..Update::default()
        });
        let start = clamp_start(start, &target.range);
        let mut merge =
            open_target(sources.clone(), (query, target_index), start, timestamp, page)?;
        let is_last_target = target_index as usize + 1 == query.targets.len();
        page.stored_bytes = sources.clone().map(Source::row_bytes).sum::<u64>() as usize;
        while let Some(sum) = merge.sum_next_row(|update_time| update_time <= timestamp)? {
            page.scanned_bytes += std::mem::take(&mut merge.scanned_bytes);
            let update = Update { timestamp, ..merge.update() };
            if sum != 0 && is_in_shard(target, update.key) {
                page.add_selected_update(target_index, target, &update, sum)?;
            }
            if page.is_full() && !(is_last_target && merge.peek_timestamp().is_none()) {
                page.set_cursor(target_index, &update);
                return Ok(());
            }
        }
        let seek_bytes = sources.count() * SEEK_COST_BYTES;
        page.scanned_bytes += seek_bytes;
        // A read from memory has its own budget for seeks.
        page.max_scanned_bytes =
            page.tuning.page_scan_bytes.min(page.max_scanned_bytes + seek_bytes);
    }
    Ok(())
}
