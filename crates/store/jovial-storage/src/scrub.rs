//! Reads a group's files back from the disk, to find damage before a read or a restart does.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::engine::Shared;
use crate::error::{Result, StorageError};
use crate::group::Group;
use crate::manifest::read_manifest;
use crate::version::Version;

/// The bytes that are verified between calls of `pause`.
const STEP_BYTES: u64 = 256 << 10;
/// The page cache keeps a folio that is only partly in an evicted range, so the ranges are large.
const EVICTION_BYTES: u64 = 8 << 20;

/// Verifies the manifest, and the live frames of the batch files. Ends early when `pause` returns false.
pub(crate) fn scrub_group(shared: &Shared, group: &Group, pause: impl Fn() -> bool) -> Result<()> {
    scrub_manifest(shared, group)?;
    let state = group.state.lock();
    if state.is_corrupt {
        return Ok(());
    }
    let generation = state.generation;
    let file_ids: Vec<_> = state.version.batches.iter().map(|batch| batch.file.file.id).collect();
    drop(state);
    // Each step looks its file up again, so that a compaction or a drop can free it meanwhile.
    let find_file = |id| {
        let version = group.state.lock().version.clone();
        version.batches.iter().map(|batch| &batch.file).find(|batch| batch.file.id == id).cloned()
    };
    let report_corruption = |error: &_| shared.report_corruption(group, generation, error);
    for id in file_ids {
        let (mut offset, mut evicted_bytes) = (0, 0);
        while let Some(batch) = find_file(id).filter(|batch| offset < batch.size()) {
            while evicted_bytes < offset + 2 * STEP_BYTES {
                let range = evicted_bytes..evicted_bytes + EVICTION_BYTES;
                batch.file.evict_from_page_cache(range).inspect_err(report_corruption)?;
                evicted_bytes += EVICTION_BYTES;
            }
            let result = batch.verify_through(offset, offset + STEP_BYTES);
            offset = result.inspect_err(report_corruption)?;
            drop(batch);
            if !pause() {
                return Ok(());
            }
        }
    }
    Ok(())
}

/// Reads again the files of a corrupt group that the operating system refused to read. If they are
/// intact, offers the group its own checkpoint as a snapshot, so that it needs no intact peer.
pub(crate) fn recheck_unreadable_files(
    shared: &Shared,
    group: &Group,
    pause: impl Fn() -> bool,
) -> Result<()> {
    let state = group.state.lock();
    if !state.is_corrupt || !state.replacement_events.is_empty() {
        return Ok(());
    }
    let (version, generation) = (state.version.clone(), state.generation);
    drop(state);
    let batches = version.batches.iter().map(|batch| &batch.file);
    let unreadable = Vec::from_iter(batches.filter(|it| it.file.has_failed_read.load(Relaxed)));
    if unreadable.is_empty() {
        return Ok(());
    }
    for batch in &unreadable {
        batch.file.evict_from_page_cache(0..0)?;
        let mut offset = 0;
        while offset < batch.size() {
            offset = batch.verify_through(offset, offset + STEP_BYTES)?;
            if !pause() {
                return Ok(());
            }
        }
    }
    let state = group.state.lock();
    if state.generation != generation {
        return Ok(());
    }
    unreadable.iter().for_each(|batch| batch.file.has_failed_read.store(false, Relaxed));
    tracing::warn!(group = group.id.0, "the replica's files are readable again");
    shared.offer_own_snapshot(group.id, state, Version::clone(&version));
    Ok(())
}

/// Has a damaged, missing or superseded manifest written again from memory.
fn scrub_manifest(shared: &Shared, group: &Group) -> Result<()> {
    let state = group.state.lock();
    let is_durable = !state.is_corrupt && state.replacement_events.is_empty();
    let version = state.version.clone();
    drop(state);
    let Some(checkpoint) = version.checkpoint.as_ref().filter(|_| is_durable) else {
        return Ok(());
    };
    let reason = match read_manifest(&shared.store, group.id) {
        Ok(manifest) if manifest.get_checkpoint_index() >= checkpoint.index => return Ok(()),
        Ok(manifest) => {
            format!("it has an old checkpoint: index={}", manifest.get_checkpoint_index())
        }
        Err(StorageError::Corrupt { reason, .. }) => reason,
        Err(error) => return Err(error),
    };
    let mut state = group.state.lock();
    // A newer version has replaced the file, or soon will.
    if Arc::ptr_eq(&state.version, &version) && !state.is_corrupt {
        let is_new = !std::mem::replace(&mut state.needs_manifest_rewrite, true);
        drop(state);
        shared.metrics.corruption_count.fetch_add(is_new.into(), Relaxed);
        tracing::error!(
            group = group.id.0,
            reason,
            "the manifest is corrupt, and will be rewritten"
        );
    }
    Ok(())
}
