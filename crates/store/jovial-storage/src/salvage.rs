//! Rebuilds a version from several damaged copies of one checkpoint.
//!
//! Replicas flush and merge by themselves, so their files differ. But at one checkpoint they have
//! the same updates, apart from how far those at or below a since are summed. So each row is taken,
//! with all its updates, from any one copy in which every block that may have it passes its checksum.
//! Where there is no such copy, `reconstruction.rs` tries to restore the damaged blocks. Only that may
//! read the copy of a lagging replica, which lacks the later updates.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use jovial_core::storage::{StorageCommand, StorageEvent};
use jovial_types::{GroupId, RowsBuilder, Timestamp};

use crate::consolidation::{Consolidator, PROGRESS_INTERVAL_BYTES};
use crate::edits::{Edits, Owner};
use crate::engine::Shared;
use crate::error::{Result, StorageError};
use crate::group::{Group, GroupState};
use crate::merge::Merge;
use crate::policy;
use crate::reconstruction::{reconstruct_blocks, reconstruct_from_earlier_copy};
use crate::segment::Segment;
use crate::source::Source;
use crate::update::{TimeBounds, Update, View, split_sum};
use crate::version::{Batch, Version};

/// A replica keeps its peers' copies in case another one fills their gaps, up to this many.
const MAX_COPY_COUNT: usize = 2;

/// The progress of a corrupt group's repair.
#[derive(Default)]
pub(crate) struct DamagedCopies {
    /// From corrupt peers.
    versions: Vec<Version>,
    /// The latest one from a peer that cannot reach the checkpoint.
    earlier_version: Option<Version>,
    arrival_count: usize,
    /// The group's own files, if it has lost its manifest. They are only ever sent to a corrupt peer.
    pub unlisted_version: Option<Arc<Version>>,
    /// The owner on which the latest merge failed, unless a copy has arrived since.
    damaged_owner: Option<Owner>,
    /// The drops and commits of stages since the checkpoint, which the group has discarded or ignored.
    pub later_edits: Edits,
}

impl DamagedCopies {
    pub fn record_ignored_command(&mut self, command: &StorageCommand) {
        match *command {
            StorageCommand::DropCollection { collection } => {
                self.later_edits.drop_owner(Owner::Collection(collection))
            }
            StorageCommand::DropStage { stage } | StorageCommand::CommitStage { stage, .. } => {
                self.later_edits.drop_owner(Owner::Stage(stage))
            }
            _ => {}
        }
    }
}

/// Returns whether the group is corrupt, and has a checkpoint that no later one is about to replace.
fn is_mergeable(state: &GroupState) -> bool {
    state.is_corrupt
        && !state.is_replaying
        && state.pending_checkpoint.is_none()
        && state.version.checkpoint.is_some()
        && state.replacement_events.is_empty()
}

/// Keeps `copy` for a merge, and returns the index of the group's checkpoint. Fails unless the group
/// is corrupt, and stays at the checkpoint of `copy` or at a later one.
pub(crate) fn keep_damaged_copy(state: &mut GroupState, copy: Version) -> Result<u64> {
    let get_position =
        |it: &Version| it.checkpoint.as_ref().map(|it| (it.index, it.metadata.clone()));
    let get_index = |it: &Version| it.checkpoint.as_ref().map_or(0, |it| it.index);
    let (index, copy_index) = (get_index(&state.version), get_index(&copy));
    if !is_mergeable(state)
        || copy_index >= index && get_position(&copy) != get_position(&state.version)
    {
        return Err(StorageError::Aborted(format!(
            "the replica is intact, or has another checkpoint than the damaged copy: copy_index={copy_index}"
        )));
    }
    let copies = &mut state.damaged_copies;
    if copy_index == index {
        copies.versions.push(copy);
    } else {
        copies.earlier_version = Some(copy);
    }
    (copies.damaged_owner, copies.arrival_count) = (None, copies.arrival_count + 1);
    Ok(index)
}

/// A row with all its updates.
#[derive(Default)]
pub(crate) struct SalvagedRow {
    pub key: Vec<u8>,
    pub value: Vec<u8>,
    pub sums: Vec<(Timestamp, i128)>,
}

impl SalvagedRow {
    pub fn to_update(&self) -> Update<'_> {
        Update { key: &self.key, value: &self.value, ..Update::default() }
    }
}

/// Reads the rows of one owner in order, and changes to the next copy at each damaged block.
pub(crate) struct RowReader {
    /// The sources of each copy.
    copies: Vec<Vec<Source>>,
    copy_index: usize,
    merge: Option<Merge>,
    previous: Option<SalvagedRow>,
    /// The sources of an earlier checkpoint and their since, until they are used.
    earlier_copy: Option<(Vec<Source>, Timestamp)>,
    has_reconstructed: bool,
}

impl RowReader {
    pub fn new(copies: Vec<Vec<Source>>) -> Self {
        Self {
            copies,
            copy_index: 0,
            merge: None,
            previous: None,
            earlier_copy: None,
            has_reconstructed: false,
        }
    }

    /// Returns `Corrupt` if no copy can tell which row is next.
    fn read_next_row(
        &mut self,
        since: Timestamp,
        pause: impl Fn() -> Result<()>,
    ) -> Result<Option<&SalvagedRow>> {
        let mut failure_count = 0;
        loop {
            match self.read_from_current_copy() {
                Ok(row) => return Ok(row.map(|row| &*self.previous.insert(row))),
                Err(StorageError::Corrupt { .. }) if failure_count + 1 < self.copies.len() => {
                    failure_count += 1;
                    (self.copy_index, self.merge) =
                        ((self.copy_index + 1) % self.copies.len(), None);
                }
                Err(StorageError::Corrupt { .. }) if self.earlier_copy.is_some() => {
                    let earlier_copy = self.earlier_copy.take().expect("the guard has checked it");
                    reconstruct_from_earlier_copy(
                        (&mut self.copies[0], since),
                        earlier_copy,
                        &pause,
                    )?;
                    (failure_count, self.merge) = (0, None);
                }
                Err(error @ StorageError::Corrupt { .. }) if !self.has_reconstructed => {
                    let Some(copies) = self.copies.first_chunk_mut() else { return Err(error) };
                    reconstruct_blocks(copies, since, &pause)?;
                    (failure_count, self.merge, self.has_reconstructed) = (0, None, true);
                }
                Err(error) => return Err(error),
            }
        }
    }

    pub fn read_from_current_copy(&mut self) -> Result<Option<SalvagedRow>> {
        let previous = self.previous.as_ref().map(SalvagedRow::to_update);
        let merge = match &mut self.merge {
            Some(merge) => merge,
            None => {
                self.merge.insert(Merge::open(&self.copies[self.copy_index], View::Key, previous)?)
            }
        };
        let mut sums = Vec::new();
        while merge.advance()? {
            let update = merge.update();
            if previous.is_some_and(|previous| previous.has_same_row(&update)) {
                continue;
            }
            sums.push((update.timestamp, merge.sum));
            if !merge.has_more_of_row {
                let (key, value) = (update.key.to_vec(), update.value.to_vec());
                return Ok(Some(SalvagedRow { key, value, sums }));
            }
        }
        Ok(None)
    }
}

fn list_sources(version: &Version, owner: Owner) -> Vec<Source> {
    let mut sources = Vec::new();
    version.collect_runs(&[owner.into()], TimeBounds::ALL, &mut sources);
    sources
}

/// Returns an intact version with the checkpoint that all of `versions` have. After a failure to
/// read them, `current_owner` has the owner that was being read.
fn merge_versions(
    shared: &Shared,
    group: GroupId,
    (versions, earlier_version): (&[Version], Option<&Version>),
    current_owner: &mut Option<Owner>,
    pause: impl Fn() -> bool,
) -> Result<Version> {
    let own = &versions[0];
    let check_needed = || match pause() {
        true => Ok(()),
        false => {
            Err(StorageError::Aborted("the merge of damaged copies is no longer needed".into()))
        }
    };
    let check_progress = |written_bytes: u64| {
        check_needed()?;
        policy::check_space_for_bulk_write(
            &shared.store,
            own.disk_bytes().abs_diff(written_bytes).max(PROGRESS_INTERVAL_BYTES as u64),
        )
    };
    let create_version = |file: Option<_>| Version {
        batches: Vec::from_iter(file.map(|file| Batch::new(file, true))),
        ..own.clone()
    };
    let runs = own.batches.iter().flat_map(Batch::list_live_runs);
    let owners: BTreeSet<_> = runs.map(|(owner, ..)| owner).collect();
    let mut consolidator = Consolidator::create(&shared.store, group, &check_progress)?;
    let mut has_split_owner = false;
    for &owner in &owners {
        *current_owner = Some(owner);
        let copies = versions.iter().map(|version| list_sources(version, owner)).collect();
        let (mut reader, mut segment) = (RowReader::new(copies), Segment::default());
        reader.earlier_copy =
            earlier_version.map(|it| (list_sources(it, owner), it.sinces.get(owner)));
        let mut write_segment = |segment: Segment| {
            let source = Source::from_segment(Arc::new(segment), None);
            consolidator.add_owner(owner, &[source], own.sinces.get(owner))
        };
        while let Some(row) = reader.read_next_row(own.sinces.get(owner), check_needed)? {
            if segment.memory_bytes() >= shared.store.tuning.flush_group_bytes {
                write_segment(std::mem::take(&mut segment))?;
                has_split_owner = true;
            }
            for &(timestamp, sum) in &row.sums {
                let mut rows = RowsBuilder::default();
                split_sum(sum).for_each(|diff| rows.push(&row.key, &row.value, diff));
                segment.push(timestamp, rows.finish().as_bytes());
            }
        }
        write_segment(segment)?;
    }
    *current_owner = None;
    let merged = create_version(consolidator.finish()?);
    if !has_split_owner {
        return Ok(merged);
    }
    // A read opens every run of its collection, so the runs of the segments are joined.
    let mut consolidator = Consolidator::create(&shared.store, group, &check_progress)?;
    for owner in owners {
        consolidator.add_owner(owner, &list_sources(&merged, owner), own.sinces.get(owner))?;
    }
    Ok(create_version(consolidator.finish()?))
}

/// Merges the version of a corrupt group with its peers' damaged copies, and offers it the result as
/// a snapshot. Its own version alone suffices if no live update is damaged. Ends early when `pause`
/// returns false.
pub(crate) fn salvage_group(
    shared: &Shared,
    group: &Group,
    pause: impl Fn() -> bool,
) -> Result<()> {
    let is_receiving = group.incoming_bytes.load(Relaxed) > 0;
    let state = group.state.lock();
    let copies = &state.damaged_copies;
    // An intact snapshot needs the disk space more.
    if !is_mergeable(&state)
        || (is_receiving && copies.versions.is_empty() && copies.earlier_version.is_none())
    {
        return Ok(());
    }
    if let Some(owner) = copies.damaged_owner {
        let is_dropped = copies.later_edits.is_cleared(owner);
        drop(state);
        if is_dropped {
            (shared.on_event)(StorageEvent::ReplayDue { group: group.id });
        }
        return Ok(());
    }
    let (generation, copy_count) = (state.generation, copies.versions.len());
    let mut versions = vec![Version::clone(&state.version)];
    versions.extend(copies.versions.iter().cloned());
    let (earlier_version, arrival_count) = (copies.earlier_version.clone(), copies.arrival_count);
    drop(state);
    let is_needed = || pause() && group.state.lock().generation == generation;
    let mut owner = None;
    let result = merge_versions(
        shared,
        group.id,
        (&versions, earlier_version.as_ref()),
        &mut owner,
        is_needed,
    );

    let mut state = group.state.lock();
    if state.generation != generation {
        return Ok(());
    }
    let copies = &mut state.damaged_copies;
    match result {
        Ok(version) => {
            tracing::warn!(
                group = group.id.0,
                copy_count,
                "rebuilt the replica's data from damaged copies"
            );
            shared.offer_own_snapshot(group.id, state, version);
            Ok(())
        }
        Err(error @ StorageError::Corrupt { .. }) if copies.arrival_count == arrival_count => {
            copies.damaged_owner = owner;
            if copy_count >= MAX_COPY_COUNT {
                copies.versions.clear();
            }
            Err(StorageError::Aborted(format!(
                "a key range is damaged here and in each copy: owner={owner:?}, copy_count={copy_count}: {error}"
            )))
        }
        Err(error) => Err(error),
    }
}
