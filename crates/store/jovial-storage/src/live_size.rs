//! The size of a collection without its garbage, for billing and for storage quotas.
//!
//! When garbage is removed depends on the whole group, and only a merge tells a retraction that
//! cancels a row from one that does not. So a background scan merges each collection without
//! writing it. Its *live size* is the result of the last scan, plus all rows written since that began.

use std::sync::Arc;

use jovial_core::gateway::CollectionSize;
use jovial_core::storage::StageId;
use jovial_types::{CollectionId, Timestamp};
use rustc_hash::FxHashMap;

use crate::edits::Owner;
use crate::engine::Shared;
use crate::error::Result;
use crate::group::{Group, GroupState};
use crate::memtable::collect_segments;
use crate::merge::Merge;
use crate::source::Source;
use crate::update::{TimeBounds, Update, View};

/// A collection is scanned again once the updates that the last scan could not consolidate are this
/// fraction of it. Each may cancel one row, so at most twice the fraction is garbage until then.
const RESCAN_DIVISOR: u64 = 32;

/// How soon the garbage of a collection must stop counting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum ScanPriority {
    /// Any amount matters, and these scans precede the others.
    Urgent,
    /// A small fraction of the collection may remain.
    Normal,
    /// It matters only for billing, which can wait.
    #[default]
    Background,
}

/// A complete or a partial scan. Each step sees the data and the since of its own time.
#[derive(Clone, Default)]
struct Scan {
    /// At the first step.
    since: Timestamp,
    initial_written_bytes: u64,
    /// The consolidated rows at the since, and the updates above it.
    base_bytes: u64,
    history_bytes: u64,
    /// The highest timestamp of that history.
    last_timestamp: Timestamp,
    /// The key and the value at which the next step starts.
    next_row: Option<(Vec<u8>, Vec<u8>)>,
}

#[derive(Default)]
struct TrackedCollection {
    priority: ScanPriority,
    /// The row bytes since it is tracked.
    written_bytes: u64,
    /// The highest timestamp of the updates that were written or scanned.
    last_timestamp: Timestamp,
    /// Since the latest `track_collections`.
    is_written: bool,
    completed: Option<Scan>,
    running: Option<Box<Scan>>,
    /// The `LiveSizeScanner::step_count` of its latest step.
    step_number: u64,
}

impl TrackedCollection {
    /// Returns the bytes that the last scan has consolidated, and those that may have become garbage.
    fn get_sizes(&self) -> Option<(u64, u64)> {
        let scan = self.completed.as_ref()?;
        let later_bytes = self.written_bytes - scan.initial_written_bytes;
        Some((scan.base_bytes, scan.history_bytes + later_bytes))
    }

    /// A row that was written during `scan`, ahead of its position, is both in it and among the later
    /// writes. The previous size is an upper bound too, so any increase consists of such rows.
    fn complete_scan(&mut self, mut scan: Scan) {
        let later_bytes = self.written_bytes - scan.initial_written_bytes;
        if let Some((base_bytes, pending_bytes)) = self.get_sizes() {
            let total_bytes = scan.base_bytes + scan.history_bytes + later_bytes;
            let excess_bytes = total_bytes.saturating_sub(base_bytes + pending_bytes);
            scan.initial_written_bytes += excess_bytes.min(later_bytes);
        }
        self.last_timestamp = self.last_timestamp.max(scan.last_timestamp);
        self.completed = Some(scan);
    }

    /// Returns the priority of the next step, if one is needed.
    fn plan_step(&self, since: Timestamp) -> Option<ScanPriority> {
        let (Some(scan), Some((base_bytes, pending_bytes))) = (&self.completed, self.get_sizes())
        else {
            return Some(self.priority.min(ScanPriority::Normal));
        };
        let is_running = self.running.is_some();
        if !is_running && (since <= scan.since || pending_bytes == 0) {
            None
        } else if self.priority == ScanPriority::Urgent
            || pending_bytes > base_bytes / RESCAN_DIVISOR
        {
            Some(self.priority)
        } else {
            // One more scan makes the size of an idle collection exact.
            (is_running || since >= self.last_timestamp).then_some(ScanPriority::Background)
        }
    }
}

/// The collections of one group.
#[derive(Default)]
pub(crate) struct LiveSizes {
    collections: FxHashMap<CollectionId, TrackedCollection>,
    /// Whether `collections` has every collection with rows, so that another one needs no first scan.
    is_complete: bool,
}

impl LiveSizes {
    pub fn record_write(
        &mut self,
        collection: CollectionId,
        timestamp: Timestamp,
        byte_count: u64,
    ) {
        let tracked = self.collections.entry(collection).or_insert_with(|| TrackedCollection {
            completed: self.is_complete.then(Scan::default),
            ..TrackedCollection::default()
        });
        tracked.written_bytes += byte_count;
        (tracked.last_timestamp, tracked.is_written) =
            (tracked.last_timestamp.max(timestamp), true);
    }

    pub fn remove_collection(&mut self, collection: CollectionId) {
        self.collections.remove(&collection);
    }

    /// `collections` are in order and have their stored bytes. They are all that had rows at some time
    /// after the previous call. Returns the live size of each, which is at most that.
    pub fn track_collections(
        &mut self,
        collections: &[(CollectionId, u64, ScanPriority)],
    ) -> Vec<CollectionSize> {
        self.collections.retain(|id, tracked| {
            std::mem::take(&mut tracked.is_written)
                || collections.binary_search_by_key(id, |it| it.0).is_ok()
        });
        self.is_complete = true;
        let track_collection = |&(collection, stored_bytes, priority): &(_, u64, _)| {
            let tracked = self.collections.entry(collection).or_default();
            tracked.priority = priority;
            let live_bytes = tracked.get_sizes().map(|(base, pending)| base + pending);
            let byte_count = live_bytes.map_or(stored_bytes, |it| it.min(stored_bytes));
            CollectionSize { collection, byte_count, is_scanned: live_bytes.is_some() }
        };
        collections.iter().map(track_collection).collect()
    }
}

impl GroupState {
    /// Counts the rows of `stage` as written to `collection`. Must precede the commit.
    pub fn record_stage_commit(&mut self, stage: StageId, collection: CollectionId) {
        let byte_count = self.list_sources(Owner::Stage(stage)).iter().map(Source::row_bytes).sum();
        // The next scan finds the timestamps.
        self.live_sizes.record_write(collection, Timestamp::MIN, byte_count);
    }

    fn list_sources(&self, owner: Owner) -> Vec<Source> {
        let mut sources = Vec::new();
        let aliases = collect_segments(self.list_memtables(), owner, TimeBounds::ALL, &mut sources);
        self.version.collect_runs(&aliases, TimeBounds::ALL, &mut sources);
        sources
    }
}

/// Scans in steps, so that a large collection delays no other and keeps no obsolete file.
#[derive(Default)]
pub(crate) struct LiveSizeScanner {
    step_count: u64,
}

impl LiveSizeScanner {
    /// Returns the collections that need a step: the urgent first, and then the least recently scanned.
    pub fn plan_steps(shared: &Shared) -> Vec<(ScanPriority, Arc<Group>, CollectionId)> {
        let mut steps = Vec::new();
        for group in shared.list_groups() {
            let state = group.state.lock();
            for (id, tracked) in state.live_sizes.collections.iter().filter(|_| !state.is_corrupt) {
                if let Some(priority) = tracked.plan_step(state.sinces.get(Owner::Collection(*id)))
                {
                    steps.push((tracked.step_number, (priority, group.clone(), *id)));
                }
            }
        }
        steps.sort_by_key(|(step_number, (priority, ..))| (*priority, *step_number));
        steps.into_iter().map(|(_, step)| step).collect()
    }

    /// Scans the next `page_scan_bytes` of `collection`, up to the end of a row.
    pub fn run_step(
        &mut self,
        shared: &Shared,
        group: &Group,
        collection: CollectionId,
    ) -> Result<()> {
        self.step_count += 1;
        let (owner, mut state) = (Owner::Collection(collection), group.state.lock());
        let (since, generation) = (state.sinces.get(owner), state.generation);
        let Some(tracked) = state.live_sizes.collections.get_mut(&collection) else {
            return Ok(());
        };
        tracked.step_number = self.step_count;
        let initial_written_bytes = tracked.written_bytes;
        let start_scan = || Scan { since, initial_written_bytes, ..Scan::default() };
        let mut scan = tracked.running.take().map_or_else(start_scan, |scan| *scan);
        let sources = state.list_sources(owner);
        drop(state);

        let result = scan.scan_rows(&sources, since, shared.store.tuning.page_scan_bytes);
        result.inspect_err(|error| shared.report_corruption(group, generation, error))?;
        // A collection that was dropped or replaced meanwhile has another step number.
        let mut state = group.state.lock();
        match state
            .live_sizes
            .collections
            .get_mut(&collection)
            .filter(|it| it.step_number == self.step_count)
        {
            Some(tracked) if scan.next_row.is_some() => tracked.running = Some(Box::new(scan)),
            Some(tracked) => tracked.complete_scan(scan),
            None => {}
        }
        Ok(())
    }
}

impl Scan {
    fn scan_rows(&mut self, sources: &[Source], since: Timestamp, max_bytes: usize) -> Result<()> {
        let (key, value) = self.next_row.take().unwrap_or_default();
        let start = Update { key: &key, value: &value, ..Update::default() };
        let (mut merge, mut base_sum) = (Merge::open(sources, View::Key, Some(start))?, 0);
        while merge.advance()? {
            let update = merge.update();
            if update.timestamp <= since {
                base_sum += merge.sum;
            } else {
                self.history_bytes += update.byte_count() as u64;
                self.last_timestamp = self.last_timestamp.max(update.timestamp);
            }
            if merge.has_more_of_row {
                continue;
            }
            if std::mem::take(&mut base_sum) != 0 {
                self.base_bytes += update.byte_count() as u64;
            }
            if merge.scanned_bytes >= max_bytes {
                self.next_row = Some((update.key.to_vec(), [update.value, &[0]].concat()));
                break;
            }
        }
        Ok(())
    }
}
