//! Frees the dropped runs of a batch file in place, which needs no free space.
//!
//! No reader uses or verifies a file's dropped ranges, so their bytes may be anything. A hole is
//! therefore recorded nowhere, and a crash may keep any part of it.

use std::sync::atomic::Ordering::Relaxed;

use crate::background::TRUNCATION_STEP_BYTES;
use crate::batch::BatchFile;
use crate::engine::Shared;
use crate::error::Result;
use crate::frame::{self, HEADER_BYTES};
use crate::group::Group;

/// Calls `punch_dropped_ranges` for each group, if the disk is nearly full.
pub(crate) fn reclaim_dropped_space(shared: &Shared, pause: impl Fn()) {
    if shared.metrics.is_disk_nearly_full() {
        shared.list_groups().iter().for_each(|group| punch_dropped_ranges(group, &pause));
    }
}

/// Deallocates the ranges whose drop is durable, in the files that no reader has in an earlier state.
pub(crate) fn punch_dropped_ranges(group: &Group, pause: impl Fn()) {
    let state = group.state.lock();
    if state.is_corrupt || state.needs_manifest_rewrite || !state.replacement_events.is_empty() {
        return;
    }
    let version = state.version.clone();
    drop(state);
    for batch in version.batches.iter().filter(|batch| batch.file.is_only_instance()) {
        if let Err(error) = punch_file(&batch.file, &pause) {
            // Not every file system has holes. Compaction frees the ranges if it has the space.
            tracing::debug!(group = group.id.0, %error, "cannot deallocate dropped runs");
        }
    }
}

fn punch_file(batch: &BatchFile, pause: impl Fn()) -> Result<()> {
    let file = &batch.file;
    let dropped_bytes = batch.count_dropped_bytes();
    if dropped_bytes <= file.punched_bytes.load(Relaxed) {
        return Ok(());
    }
    let convert_error = |error| file.store.convert_error(file.name(), error);
    let descriptor = file.store.directory.open_file(&file.name().to_string());
    let descriptor = descriptor.map_err(convert_error)?;
    // A misplaced file with this name may have live rows in the ranges. It has another salt.
    let mut header = [0; HEADER_BYTES];
    descriptor.read_at(&mut header, 0).map_err(convert_error)?;
    if frame::decode_frame(&header, file.salt, 0).is_none() {
        return Err(file.describe_corruption("checksum mismatch: offset=0".into()));
    }
    let mut unpaced_bytes = 0;
    for range in &batch.dropped_ranges {
        let mut start = range.start;
        while start < range.end {
            let end = range.end.min((start + 1).next_multiple_of(TRUNCATION_STEP_BYTES));
            descriptor.punch_hole(start..end).map_err(convert_error)?;
            unpaced_bytes += end - start;
            start = end;
            if unpaced_bytes >= TRUNCATION_STEP_BYTES {
                unpaced_bytes = 0;
                pause();
            }
        }
    }
    file.punched_bytes.fetch_max(dropped_bytes, Relaxed);
    Ok(())
}
