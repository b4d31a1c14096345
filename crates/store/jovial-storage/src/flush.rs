//! Makes a group's next version durable: a replacement, a compaction's result or a checkpoint.
//!
//! Each step reads the state, does its I/O without the state lock, and publishes its version only
//! if the generation is unchanged. Otherwise a replacement is pending, and overwrites the manifest.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use jovial_core::storage::StorageEvent;
use jovial_types::{CollectionId, Timestamp};
use parking_lot::MutexGuard;

use crate::ballast::release_ballast;
use crate::batch::BatchFile;
use crate::consolidation::Consolidator;
use crate::edits::{Edits, Owner};
use crate::engine::Shared;
use crate::error::Result;
use crate::group::{Group, GroupState, PendingCheckpoint};
use crate::manifest::ManifestFile;
use crate::memtable::{Memtable, collect_segments};
use crate::update::TimeBounds;
use crate::version::{Batch, Sinces, Version};

/// Does one step for a group from the flush queue, and queues it again if it has more.
///
/// A failed step changes nothing, and the maintenance thread schedules it again later. The retry
/// writes new files from memory, so it relies on no data whose sync failed.
pub(crate) fn flush_group(shared: &Shared, group: &Arc<Group>) -> Result<()> {
    let mut manifest = group.manifest.lock();
    let state = group.state.lock();
    let mut flush = Flush { shared, group, manifest: &mut manifest, generation: state.generation };
    let result = if !state.replacement_events.is_empty() {
        flush.commit_replacement(state)
    } else if let Some(index) = state.compactions.iter().position(|record| record.is_finished()) {
        flush.commit_compaction(state, index)
    } else if let Some(pending) = state.pending_checkpoint.clone() {
        flush.commit_checkpoint(state, pending)
    } else if state.needs_manifest_rewrite {
        let version = Version::clone(&state.version);
        drop(state);
        flush.commit_version(version).map(drop)
    } else {
        drop(state);
        Ok(())
    };
    let can_go_on = result.as_ref().err().is_none_or(|it| release_ballast(shared, group, it));
    let mut state = group.state.lock();
    state.is_flush_scheduled = false;
    if can_go_on {
        shared.schedule_flush(group, &mut state);
    }
    result
}

type StateGuard<'a> = MutexGuard<'a, GroupState>;

struct Flush<'a> {
    shared: &'a Shared,
    group: &'a Group,
    manifest: &'a mut ManifestFile,
    generation: u64,
}

impl<'a> Flush<'a> {
    fn commit_replacement(&mut self, state: StateGuard<'_>) -> Result<()> {
        let (version, event_count) = (state.version.clone(), state.replacement_events.len());
        drop(state);
        self.manifest.replace(&self.shared.store, self.group.id, &version)?;
        let events: Vec<_> =
            self.group.state.lock().replacement_events.drain(..event_count).collect();
        events.into_iter().for_each(|event| (self.shared.on_event)(event));
        Ok(())
    }

    fn commit_compaction(&mut self, state: StateGuard<'_>, index: usize) -> Result<()> {
        let (record, version) = (state.compactions[index].clone(), state.version.clone());
        drop(state);
        if let Some(mut state) = self.commit_version(record.apply_to(&version))? {
            state.compactions.retain(|other| other.input_ids != record.input_ids);
        }
        Ok(())
    }

    fn commit_checkpoint(
        &mut self,
        state: StateGuard<'_>,
        pending: PendingCheckpoint,
    ) -> Result<()> {
        let (memtables, version) = (state.frozen.clone(), state.version.clone());
        drop(state);
        let mut edits = Edits::default();
        memtables.iter().for_each(|memtable| edits.extend(&memtable.edits));
        if self.shared.metrics.is_disk_nearly_full() {
            let dropped = version.list_dropped_collections(&edits);
            if !dropped.is_empty() {
                return self.commit_drops(&version, &dropped);
            }
        }
        let mut batches: Vec<_> =
            version.batches.iter().filter_map(|batch| batch.apply_edits(&edits)).collect();
        let file = self.write_memtables(&memtables, &pending.sinces)?;
        batches.extend(file.map(|file| Batch::new(file, false)));

        let PendingCheckpoint { sequence, checkpoint, sinces } = pending;
        let checkpoint = checkpoint.complete_state();
        let index = checkpoint.index;
        let version = Version { checkpoint: Some(checkpoint), sinces, batches };
        if let Some(mut state) = self.commit_version(version)? {
            state.frozen.drain(..memtables.len());
            state.pending_checkpoint.take_if(|pending| pending.sequence == sequence);
            state.compactions.iter_mut().for_each(|record| record.edits.extend(&edits));
            drop(state);
            (self.shared.on_event)(StorageEvent::CheckpointDurable { group: self.group.id, index });
        }
        Ok(())
    }

    /// Removes the collections `dropped` from the durable `version`, since the memtables of the
    /// pending checkpoint may fit only in their space. After a restart from the result, the highest
    /// since refuses their reads until the log repeats the drops.
    fn commit_drops(&mut self, version: &Version, dropped: &BTreeSet<CollectionId>) -> Result<()> {
        let (mut version, mut edits) = (version.clone(), Edits::default());
        for collection in dropped {
            edits.drop_owner(Owner::Collection(*collection));
            Arc::make_mut(&mut version.sinces).0.insert(*collection, Timestamp::MAX);
        }
        version.batches = version.batches.iter().filter_map(|it| it.apply_edits(&edits)).collect();
        if let Some(mut state) = self.commit_version(version)? {
            state.compactions.iter_mut().for_each(|record| record.edits.extend(&edits));
        }
        Ok(())
    }

    /// Writes the manifest and publishes `version`. Returns the state, still locked, unless the
    /// generation has changed.
    fn commit_version(&mut self, version: Version) -> Result<Option<StateGuard<'a>>> {
        self.manifest.replace(&self.shared.store, self.group.id, &version)?;
        let mut state = self.group.state.lock();
        if state.generation != self.generation {
            return Ok(None);
        }
        (state.version, state.needs_manifest_rewrite) = (Arc::new(version), false);
        Ok(Some(state))
    }

    fn write_memtables(
        &self,
        memtables: &[Arc<Memtable>],
        sinces: &Sinces,
    ) -> Result<Option<Arc<BatchFile>>> {
        let mut owners = BTreeSet::new();
        for memtable in memtables {
            owners.extend(memtable.list_owners().map(|(owner, _)| owner));
            owners.extend(memtable.edits.list_commits().map(|commit| Owner::Collection(commit.0)));
        }
        if owners.is_empty() {
            return Ok(None);
        }
        let mut consolidator = Consolidator::create(&self.shared.store, self.group.id, |_| Ok(()))?;
        for owner in owners {
            let newest_first = memtables.iter().rev().map(Arc::as_ref);
            let mut sources = Vec::new();
            collect_segments(newest_first, owner, TimeBounds::ALL, &mut sources);
            consolidator.add_owner(owner, &sources, sinces.get(owner))?;
        }
        let file = consolidator.finish()?;
        let size = file.as_ref().map_or(0, |file| file.size());
        self.shared.metrics.flushed_bytes.fetch_add(size, Relaxed);
        Ok(file)
    }
}
