//! Merges some batch files of a group into one.
//!
//! It uses the sinces of the durable checkpoint, never later ones, because the group may restart
//! from that checkpoint. Drops and commits that become durable meanwhile are applied to its output.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::batch::BatchFile;
use crate::consolidation::Consolidator;
use crate::edits::Edits;
use crate::engine::Shared;
use crate::error::{Result, StorageError};
use crate::file_store::FileId;
use crate::group::{Group, GroupState};
use crate::policy;
use crate::update::TimeBounds;
use crate::version::{Batch, Version};

/// A group's view of a compaction that is running, or is finished and not durable.
#[derive(Clone)]
pub(crate) struct CompactionRecord {
    pub input_ids: Vec<FileId>,
    /// The edits that became durable after the compaction began.
    pub edits: Edits,
    /// The disk space that the output may take, and what it has taken so far.
    pub estimated_bytes: u64,
    pub written_bytes: Arc<AtomicU64>,
    /// `Some` when finished. It has no batch if all updates cancelled.
    output: Option<Option<Batch>>,
}

impl CompactionRecord {
    pub fn is_finished(&self) -> bool {
        self.output.is_some()
    }

    /// Returns `version` with the inputs replaced by the output.
    pub fn apply_to(&self, version: &Version) -> Version {
        let mut version = version.clone();
        version.batches.retain(|batch| !self.input_ids.contains(&batch.file.file.id));
        let output = self.output.as_ref().expect("the compaction is finished");
        version.batches.extend(output.as_ref().and_then(|batch| batch.apply_edits(&self.edits)));
        version
    }
}

pub(crate) struct Compaction {
    group: Arc<Group>,
    generation: u64,
    input_ids: Vec<FileId>,
    /// The input files, with the sinces to consolidate them to.
    inputs: Version,
    is_full: bool,
    estimated_bytes: u64,
    pub written_bytes: Arc<AtomicU64>,
    /// The input that it may consume beyond its share of the engine's rate.
    pub extra_bytes_per_sec: u64,
}

impl Compaction {
    /// Registers a compaction of those `input_ids` that `state`, the locked state of `group`, has.
    /// No other compaction may have any of them.
    pub fn begin(
        group: &Arc<Group>,
        state: &mut GroupState,
        input_ids: Vec<FileId>,
        estimated_bytes: u64,
    ) -> Self {
        let mut inputs = Version::clone(&state.version);
        inputs.batches.retain(|batch| input_ids.contains(&batch.file.file.id));
        let is_full = inputs.batches.len() == state.version.batches.len();
        let written_bytes = Arc::<AtomicU64>::default();
        state.compactions.push(CompactionRecord {
            input_ids: input_ids.clone(),
            edits: Edits::default(),
            estimated_bytes,
            written_bytes: written_bytes.clone(),
            output: None,
        });
        let (group, generation) = (group.clone(), state.generation);
        Self {
            group,
            generation,
            input_ids,
            inputs,
            is_full,
            estimated_bytes,
            written_bytes,
            extra_bytes_per_sec: 0,
        }
    }

    /// Writes the output and hands it to the flush threads. Calls `pause` after each
    /// `PROGRESS_INTERVAL_BYTES` of input, and ends early if it returns false.
    pub fn run(self, shared: &Shared, pause: impl FnMut() -> bool) -> Result<()> {
        let result = self.write_output(shared, pause);
        if let Err(error) = &result {
            shared.report_corruption(&self.group, self.generation, error);
        }
        let mut state = self.group.state.lock();
        if state.generation == self.generation {
            let index =
                state.compactions.iter().position(|other| other.input_ids == self.input_ids);
            let index = index.expect("only a new generation removes a running compaction");
            match &result {
                Ok(file) => {
                    let batch = file.clone().map(|file| Batch::new(file, self.is_full));
                    state.compactions[index].output = Some(batch);
                    shared.schedule_flush(&self.group, &mut state);
                }
                Err(_) => drop(state.compactions.remove(index)),
            }
        }
        result.map(drop)
    }

    fn write_output(
        &self,
        shared: &Shared,
        mut pause: impl FnMut() -> bool,
    ) -> Result<Option<Arc<BatchFile>>> {
        let on_progress = |written_bytes| {
            self.written_bytes.store(written_bytes, Relaxed);
            if !pause() || self.group.state.lock().generation != self.generation {
                return Err(StorageError::Aborted("the compaction is no longer needed".into()));
            }
            let remaining_bytes = self.estimated_bytes.abs_diff(written_bytes);
            policy::check_space_for_bulk_write(&shared.store, remaining_bytes)
        };
        let runs = self.inputs.batches.iter().flat_map(Batch::list_live_runs);
        let owners: BTreeSet<_> = runs.map(|(owner, ..)| owner).collect();
        let mut consolidator = Consolidator::create(&shared.store, self.group.id, on_progress)?;
        for owner in owners {
            let mut sources = Vec::new();
            self.inputs.collect_runs(&[owner.into()], TimeBounds::ALL, &mut sources);
            consolidator.add_owner(owner, &sources, self.inputs.sinces.get(owner))?;
        }
        let file = consolidator.finish()?;
        let size = file.as_ref().map_or(0, |file| file.size());
        shared.metrics.compacted_bytes.fetch_add(size, Relaxed);
        Ok(file)
    }
}
