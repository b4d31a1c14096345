//! Keeps the key indexes of batch files within their budget, and builds those that reads lack.
//!
//! A flush or a merge makes the index of its file. A file from a snapshot or from before a restart
//! has none. Small files have priority, since an index saves one seek whatever its size.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use crate::batch::{BatchFile, KeyIndex, SectionReader, SummaryBuilder};
use crate::consolidation::PROGRESS_INTERVAL_BYTES;
use crate::engine::Shared;
use crate::error::{Result, StorageError};
use crate::group::Group;

/// A file without an index, in which seeks have loaded as many bytes as building one does.
struct Candidate {
    batch: Weak<BatchFile>,
    group: Arc<Group>,
    generation: u64,
    /// The budget that smaller files leave.
    spare_bytes: u64,
}

/// Drops the indexes that exceed the budget, and returns the smallest file that should get one.
fn review_key_indexes(shared: &Shared) -> Option<Candidate> {
    let mut files = Vec::new();
    for group in shared.list_groups() {
        let state = group.state.lock();
        let generation = (!state.is_corrupt).then_some(state.generation);
        let batches = state.version.batches.iter();
        files.extend(batches.map(|batch| (batch.file.clone(), group.clone(), generation)));
    }
    files.sort_unstable_by_key(|(batch, ..)| batch.size());
    let tuning = &shared.store.tuning;
    let (mut spare_bytes, mut candidate) = (tuning.key_index_bytes, None);
    for (batch, group, generation) in files {
        let index_bytes = batch.file.key_index.read().as_ref().map_or(0, KeyIndex::memory_bytes);
        if index_bytes > spare_bytes {
            *batch.file.key_index.write() = None;
        } else {
            spare_bytes -= index_bytes;
        }
        let loaded_bytes =
            batch.file.unindexed_seek_count.load(Relaxed) * tuning.block_bytes as u64;
        if let Some(generation) = generation.filter(|_| loaded_bytes >= batch.size()) {
            let batch = Arc::downgrade(&batch);
            candidate.get_or_insert(Candidate { batch, group, generation, spare_bytes });
        }
    }
    shared.metrics.key_index_bytes.store(tuning.key_index_bytes - spare_bytes, Relaxed);
    candidate
}

/// Enforces the budget, and builds the indexes that are worth it. Calls `pause` after each
/// `PROGRESS_INTERVAL_BYTES` of input, and abandons the index if it returns false.
pub(crate) fn maintain_key_indexes(shared: &Shared, pause: impl Fn() -> bool) {
    while let Some(Candidate { batch, group, generation, spare_bytes }) = review_key_indexes(shared)
    {
        let Some(batch) = batch.upgrade() else { continue };
        let is_needed = || {
            // Flushes go on adding indexes while a large file is read.
            review_key_indexes(shared);
            // Holding a merged file would delay its deletion, and an earlier instance its holes.
            let version = group.state.lock().version.clone();
            version.batches.iter().any(|other| Arc::ptr_eq(&other.file, &batch))
        };
        let max_bytes = shared.store.tuning.get_file_index_bytes().min(spare_bytes as usize);
        match build_key_index(&batch, max_bytes, || pause() && is_needed()) {
            Ok(index) => *batch.file.key_index.write() = Some(index),
            Err(error) => shared.report_corruption(&group, generation, &error),
        }
        batch.file.unindexed_seek_count.store(0, Relaxed);
    }
}

fn build_key_index(
    batch: &BatchFile,
    max_bytes: usize,
    pause: impl Fn() -> bool,
) -> Result<KeyIndex> {
    let (mut index, mut summary) = (KeyIndex::new(max_bytes), SummaryBuilder::default());
    let mut unreported_bytes = 0;
    for run in &*batch.runs {
        let root = run.by_key.root;
        let is_dropped = !batch.find_dropped_ranges(root.offset..root.end()).is_empty();
        let mut reader = SectionReader::new(batch.file.clone(), run.by_key);
        while !is_dropped
            && !summary.is_incomplete
            && let Some((handle, block)) = reader.read_next_frame()?
        {
            summary.add_block(handle, &block, index.get_spare_bytes());
            unreported_bytes += block.len();
            if unreported_bytes >= PROGRESS_INTERVAL_BYTES {
                unreported_bytes = 0;
                if !pause() {
                    return Err(StorageError::Aborted("the index is no longer needed".into()));
                }
            }
        }
        index.add_run(&mut summary);
    }
    Ok(index.finish())
}
