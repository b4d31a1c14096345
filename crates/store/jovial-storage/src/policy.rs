//! Which files are worth merging, and how much disk space must stay free.

use std::time::Duration;

use jovial_core::storage::DiskLevel;

use crate::edits::{Edits, Owner};
use crate::error::{Result, StorageError};
use crate::file_store::{FileId, FileStore};
use crate::file_system::DiskSpace;
use crate::version::{Sinces, Version};

/// A tiered merge has at least this many inputs.
const MIN_INPUT_COUNT: usize = 8;
/// A tiered merge has at least this many times the bytes of its largest input. So a row is
/// rewritten at most once each time that its group grows by this factor.
const MIN_GROWTH_FACTOR: u64 = 5;
/// The rate at which a busy group is rewritten to free a modest amount of garbage.
const BACKGROUND_BYTES_PER_SEC: u64 = 1 << 20;
const MIN_BACKGROUND_INTERVAL: Duration = Duration::from_secs(60);

/// The share of garbage at which a busy group is rewritten without regard to that rate.
const MAX_GARBAGE_PERCENT: u64 = 70;
/// That merge consumes this many bytes for each that its group ingests, on top of its ordinary rate.
/// The garbage that is written meanwhile is then well below what it frees.
pub(crate) const URGENT_RATE_FACTOR: u64 = 4;

/// The rate of compaction on a node without writes, which leaves most of a slow disk free.
const MIN_COMPACTION_BYTES_PER_SEC: u64 = 24 << 20;
/// The number of files in a group at which compaction also consumes one byte for each ingested byte.
const BALANCED_FILE_COUNT: u64 = 40;
/// The number of files in a group that tiered merges keep to when they are not behind.
const NORMAL_FILE_COUNT: usize = 24;

/// Returns the input per second for all compactions together. It follows the writes, so that the
/// work left by a burst does not saturate the disk under the lighter load that comes after it.
///
/// It also grows with the square of the file count. Heavy writes therefore get steady merges of
/// many files each, which write fewer bytes than bursts of small ones. See `journal/peak.md`.
pub(crate) fn compute_compaction_rate(
    ingested_bytes_per_sec: u64,
    max_file_count: usize,
    is_disk_nearly_full: bool,
) -> u64 {
    let urgency = (max_file_count / NORMAL_FILE_COUNT).max(if is_disk_nearly_full { 4 } else { 1 });
    MIN_COMPACTION_BYTES_PER_SEC * urgency as u64
        + ingested_bytes_per_sec * (max_file_count as u64).pow(2) / BALANCED_FILE_COUNT.pow(2)
}

/// Returns the most files, smallest first, that make a tiered merge.
pub(crate) fn select_tiered_inputs(mut files: Vec<(u64, FileId)>) -> Option<Vec<(u64, FileId)>> {
    files.sort_unstable_by_key(|(size, _)| *size);
    let mut total_bytes: u64 = files.iter().map(|(size, _)| size).sum();
    while let Some((size, _)) = files.pop_if(|(size, _)| *size * MIN_GROWTH_FACTOR > total_bytes) {
        total_bytes -= size;
    }
    (files.len() >= MIN_INPUT_COUNT).then_some(files)
}

/// How much a group would gain from merging all of its files.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SpaceEstimate {
    pub total_bytes: u64,
    /// Dropped runs, and below the sinces: retractions, the rows they cancel, and extra sections.
    pub garbage_bytes: u64,
    /// The runs below the sinces that were never merged with all others. They may have duplicates.
    pub unmerged_bytes: u64,
}

/// What decides how much garbage a group may keep.
#[derive(Clone, Copy, Debug)]
pub(crate) struct GroupActivity {
    /// True if the group has no writes to compete with, or the disk is nearly full.
    pub is_eager: bool,
    pub time_since_full_merge: Duration,
}

impl SpaceEstimate {
    /// Without `sinces`, returns the highest estimate that any give.
    pub fn compute(version: &Version, sinces: Option<&Sinces>) -> Self {
        let mut estimate = Self::default();
        for batch in &version.batches {
            let stored_bytes: u64 = batch.file.runs.iter().map(|run| run.byte_count()).sum();
            estimate.total_bytes += stored_bytes;
            estimate.garbage_bytes += stored_bytes;
            for (owner, max_timestamp, run) in batch.list_live_runs() {
                estimate.garbage_bytes -= run.byte_count();
                let is_merged = batch.is_fully_merged && max_timestamp == Default::default();
                if !is_merged && sinces.is_none_or(|sinces| max_timestamp <= sinces.get(owner)) {
                    let extra_section_bytes = run.byte_count() - run.by_key.byte_count;
                    estimate.garbage_bytes += extra_section_bytes + 2 * run.retraction_bytes;
                    estimate.unmerged_bytes += run.byte_count();
                }
            }
        }
        estimate.garbage_bytes = estimate.garbage_bytes.min(estimate.total_bytes);
        estimate
    }

    pub fn is_full_merge_urgent(&self) -> bool {
        self.garbage_bytes * 100 > self.total_bytes * MAX_GARBAGE_PERCENT
    }

    pub fn justifies_full_merge(&self, activity: GroupActivity) -> bool {
        let background_interval = Duration::from_secs(self.total_bytes / BACKGROUND_BYTES_PER_SEC);
        let garbage_percent_limit = if activity.is_eager {
            5
        } else if activity.time_since_full_merge > background_interval.max(MIN_BACKGROUND_INTERVAL)
        {
            20
        } else {
            MAX_GARBAGE_PERCENT
        };
        self.garbage_bytes * 100 > self.total_bytes * garbage_percent_limit
            || (activity.is_eager && self.unmerged_bytes * 2 > self.total_bytes)
    }
}

/// Returns the size of the runs in `version` whose collections `edits` drop.
pub(crate) fn measure_dropped_bytes(version: &Version, edits: &Edits) -> u64 {
    let runs = version.batches.iter().flat_map(|batch| batch.list_live_runs());
    runs.filter(|(owner, ..)| matches!(owner, Owner::Collection(_)) && edits.is_cleared(*owner))
        .map(|(.., run)| run.byte_count())
        .sum()
}

/// Returns the free space that is kept for the write-ahead log, flushes and manifests.
pub(crate) fn compute_reserve_bytes(space: DiskSpace) -> u64 {
    (space.capacity_bytes / 8).min(2 << 30)
}

/// Returns the free space that compaction and snapshots may use: all but half of the reserve, and
/// at least half, since they are what frees space.
pub(crate) fn compute_bulk_write_bytes(space: DiskSpace) -> u64 {
    space.free_bytes - compute_reserve_bytes(space).min(space.free_bytes) / 2
}

/// `working_bytes` is the space that the next flushes and a full merge need.
pub(crate) fn compute_disk_level(space: DiskSpace, working_bytes: u64) -> DiskLevel {
    let reserve_bytes = compute_reserve_bytes(space);
    match space.free_bytes.saturating_sub(working_bytes) {
        spare_bytes if spare_bytes < reserve_bytes / 2 => DiskLevel::Full,
        spare_bytes if spare_bytes < reserve_bytes => DiskLevel::NearlyFull,
        _ => DiskLevel::Normal,
    }
}

pub(crate) fn measure_space(store: &FileStore) -> Result<DiskSpace> {
    let path = || store.directory.path().to_owned();
    store.directory.measure_space().map_err(|cause| StorageError::Io { path: path(), cause })
}

/// Fails if a compaction or a snapshot that is `remaining_bytes` from its expected size must stop
/// writing, to leave room for the write-ahead log.
pub(crate) fn check_space_for_bulk_write(store: &FileStore, remaining_bytes: u64) -> Result<()> {
    let space = measure_space(store)?;
    if space.free_bytes <= compute_reserve_bytes(space) / 2
        && remaining_bytes > compute_bulk_write_bytes(space)
    {
        let message = format!("the disk is nearly full: free_bytes={}", space.free_bytes);
        return Err(StorageError::Aborted(message));
    }
    Ok(())
}
