//! Keeps the key indexes of batch files within their budget, and builds those that reads lack.
//!
//! A flush or a merge makes the index of its file. A file from a snapshot or from before a restart
//! has none. Small files have priority, since an index saves one seek whatever its size.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::batch::{BatchFile, KeyIndex, SectionReader, SummaryBuilder};
use crate::consolidation::PROGRESS_INTERVAL_BYTES;
use crate::engine::Shared;
use crate::error::{Result, StorageError};

/// Drops the indexes that exceed the budget. Builds one for each file in which seeks without it have
/// loaded as many bytes as that does. Calls `pause` after each `PROGRESS_INTERVAL_BYTES` of input,
/// and abandons the index if it returns false.
pub(crate) fn maintain_key_indexes(shared: &Shared, pause: impl Fn() -> bool) {
    let mut files = Vec::new();
    for group in shared.list_groups() {
        let state = group.state.lock();
        for batch in state.version.batches.iter().filter(|_| !state.is_corrupt) {
            let file = Arc::downgrade(&batch.file);
            files.push((batch.file.size(), file, group.clone(), state.generation));
        }
    }
    files.sort_unstable_by_key(|(size, ..)| *size);
    let tuning = &shared.store.tuning;
    let mut spare_bytes = tuning.key_index_bytes;
    for (size, batch, group, generation) in files {
        let Some(batch) = batch.upgrade() else { continue };
        let (file, seek_count) = (&batch.file, &batch.file.unindexed_seek_count);
        if seek_count.load(Relaxed) * tuning.block_bytes as u64 >= size && spare_bytes > 0 {
            // Holding a merged file would delay its deletion, and an earlier instance its holes.
            let is_current = || {
                let state = group.state.lock();
                state.version.batches.iter().any(|other| Arc::ptr_eq(&other.file, &batch))
            };
            let max_bytes = tuning.get_file_index_bytes().min(spare_bytes as usize);
            match build_key_index(&batch, max_bytes, || pause() && is_current()) {
                Ok(index) => *file.key_index.write() = Some(index),
                Err(error) => shared.report_corruption(&group, generation, &error),
            }
            seek_count.store(0, Relaxed);
        }
        let index_bytes = file.key_index.read().as_ref().map_or(0, KeyIndex::memory_bytes);
        if index_bytes > spare_bytes {
            *file.key_index.write() = None;
        } else {
            spare_bytes -= index_bytes;
        }
    }
    shared.metrics.key_index_bytes.store(tuning.key_index_bytes - spare_bytes, Relaxed);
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
        while !is_dropped && let Some((handle, block)) = reader.read_next_frame()? {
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
