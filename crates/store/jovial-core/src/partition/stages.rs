//! Staged chunks of large transactions and appends.

use std::collections::BTreeMap;

use jovial_proto::Refusal;
use jovial_proto::data::StagedRows;
use jovial_types::limits::MAX_STAGED_BYTES;
use jovial_types::{CollectionId, CollectionKind, ErrorKind, LeaseId, Rows, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Effect, Partition, Rules, refuse};
use crate::storage::{StageId, StorageCommand};

#[derive(Debug, Serialize, Deserialize)]
struct Stage {
    collection: CollectionId,
    chunk_count: u32,
    byte_count: u64,
    /// The stamp of the latest chunk.
    changed_at: Timestamp,
    /// The lowest and the highest timestamp, if the rows have their own.
    bounds: Option<(Timestamp, Timestamp)>,
    /// The size of the chunks that only retract, of those that this replica has applied. No result
    /// of a command depends on it.
    #[serde(skip)]
    retraction_bytes: u64,
}

/// What a stage takes of a storage quota's allowance.
#[derive(Clone, Copy, Default)]
pub struct StageSize {
    pub byte_count: u64,
    /// The part of `byte_count` that is in chunks of retractions.
    pub retraction_bytes: u64,
}

/// The rows of one request to stage.
#[derive(Clone, Copy)]
pub(super) enum Chunk<'a> {
    /// They get the timestamp of the commit.
    Rows(&'a Rows),
    Updates {
        updates: &'a [(Timestamp, Rows)],
        is_derived: bool,
    },
}

/// The stages that no transaction has claimed. A yes vote takes its stages out of this table, so
/// that they outlive the lease until the decision.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct StageTable {
    stages: BTreeMap<StageId, Stage>,
}

impl StageTable {
    fn add_chunk(
        &mut self,
        id: StageId,
        collection: CollectionId,
        chunk: Chunk<'_>,
        stamp: Timestamp,
        effects: &mut Vec<Effect>,
    ) -> Result<(), Refusal> {
        let stage = self.stages.entry(id).or_insert(Stage {
            collection,
            chunk_count: 0,
            byte_count: 0,
            changed_at: stamp,
            bounds: None,
            retraction_bytes: 0,
        });
        if stage.collection != collection {
            let message = format!(
                "stage {} belongs to collection {}, not {collection}",
                id.stage, stage.collection
            );
            return Err(refuse(ErrorKind::Invalid, message));
        }
        let (updates, has_timestamps) = match chunk {
            Chunk::Rows(rows) => (&[(Timestamp::MIN, rows.clone())][..], false),
            Chunk::Updates { updates, .. } => (updates, true),
        };
        if stage.chunk_count > 0 && stage.bounds.is_some() != has_timestamps {
            let message = format!("stage {} mixes rows with and without timestamps", id.stage);
            return Err(refuse(ErrorKind::Invalid, message));
        }
        let chunk_bytes: usize = updates.iter().map(|(_, rows)| rows.byte_count()).sum();
        let staged_bytes = stage.byte_count + chunk_bytes as u64;
        // A view can grow to any size, and must retract all its rows to stop or be recomputed.
        let is_derived = matches!(chunk, Chunk::Updates { is_derived: true, .. });
        if staged_bytes > MAX_STAGED_BYTES && !is_derived {
            let message = format!(
                "write is too large: staged_bytes={staged_bytes}, limit={MAX_STAGED_BYTES}"
            );
            return Err(refuse(ErrorKind::Invalid, message));
        }
        (stage.byte_count, stage.changed_at) = (staged_bytes, stamp);
        stage.chunk_count += 1;
        if updates.iter().flat_map(|(_, rows)| rows.iter()).all(|row| row.diff < 0) {
            stage.retraction_bytes += chunk_bytes as u64;
        }
        for (timestamp, rows) in updates.iter().cloned() {
            if has_timestamps {
                let (first, last) = stage.bounds.unwrap_or((timestamp, timestamp));
                stage.bounds = Some((first.min(timestamp), last.max(timestamp)));
            }
            effects.push(Effect::Storage(StorageCommand::Stage { stage: id, timestamp, rows }));
        }
        Ok(())
    }

    fn get_bounds(&self, id: StageId) -> Option<(Timestamp, Timestamp)> {
        self.stages.get(&id)?.bounds
    }

    /// Refuses a stage whose own timestamps are not from `first` on, up to exactly `last`.
    pub fn check_bounds(
        &self,
        id: StageId,
        first: Timestamp,
        last: Timestamp,
    ) -> Result<(), Refusal> {
        let Some((lowest, highest)) = self.get_bounds(id) else { return Ok(()) };
        if lowest < first || highest != last {
            let message = format!(
                "a staged timestamp is outside the append: lowest={lowest}, highest={highest}, expected_upper={first}, expected_highest={last}"
            );
            return Err(refuse(ErrorKind::Invalid, message));
        }
        Ok(())
    }

    /// Refuses a stage that does not have exactly the chunks that the client sent.
    pub fn check_complete(
        &self,
        lease: LeaseId,
        collection: CollectionId,
        staged: StagedRows,
    ) -> Result<(), Refusal> {
        let stage = self.stages.get(&StageId { lease, stage: staged.stage });
        let chunk_count =
            stage.filter(|stage| stage.collection == collection).map(|stage| stage.chunk_count);
        if chunk_count != Some(staged.chunk_count) {
            let message = format!(
                "stage {} of collection {collection} is incomplete: chunk_count={}, expected_chunk_count={}",
                staged.stage,
                chunk_count.unwrap_or(0),
                staged.chunk_count
            );
            return Err(refuse(ErrorKind::Unavailable, message));
        }
        Ok(())
    }

    pub fn contains(&self, id: StageId) -> bool {
        self.stages.contains_key(&id)
    }

    pub fn claim_stage(&mut self, id: StageId) {
        self.stages.remove(&id);
    }

    /// Returns the stage of an aborted transaction, so that a new attempt can commit it.
    pub fn restore_stage(
        &mut self,
        lease: LeaseId,
        collection: CollectionId,
        staged: StagedRows,
        changed_at: Timestamp,
    ) {
        let stage = Stage {
            collection,
            chunk_count: staged.chunk_count,
            byte_count: MAX_STAGED_BYTES,
            changed_at,
            bounds: None,
            retraction_bytes: 0,
        };
        self.stages.insert(StageId { lease, stage: staged.stage }, stage);
    }

    pub fn drop_stages(
        &mut self,
        effects: &mut Vec<Effect>,
        should_drop: impl Fn(StageId, CollectionId) -> bool,
    ) {
        for (stage, _) in self.stages.extract_if(.., |id, stage| should_drop(*id, stage.collection))
        {
            effects.push(Effect::Storage(StorageCommand::DropStage { stage }));
        }
    }

    pub fn has_stage_after(&self, collection: CollectionId, timestamp: Timestamp) -> bool {
        self.stages
            .values()
            .any(|stage| stage.collection == collection && stage.changed_at >= timestamp)
    }

    fn iter_collections(&self, lease: LeaseId) -> impl Iterator<Item = CollectionId> {
        let ids = StageId { lease, stage: 0 }..=StageId { lease, stage: u64::MAX };
        self.stages.range(ids).map(|(_, stage)| stage.collection)
    }

    pub fn count_stages(&self, lease: LeaseId) -> usize {
        self.iter_collections(lease).count()
    }

    pub fn iter_owners(&self) -> impl Iterator<Item = LeaseId> {
        self.stages.keys().map(|id| id.lease)
    }
}

impl Partition {
    pub fn has_stage(&self, stage: StageId) -> bool {
        self.stages.contains(stage)
    }

    /// Iterates over the collection and the size of each unclaimed stage. It omits those that
    /// `restore_stage` has returned, whose size is unknown.
    pub fn iter_stage_sizes(&self) -> impl Iterator<Item = (CollectionId, StageSize)> {
        let stages = self.stages.stages.values().filter(|it| it.byte_count != MAX_STAGED_BYTES);
        stages.map(|&Stage { collection, byte_count, retraction_bytes, .. }| {
            (collection, StageSize { byte_count, retraction_bytes })
        })
    }

    pub fn get_stage_collection(&self, id: StageId) -> Option<CollectionId> {
        self.stages.stages.get(&id).map(|stage| stage.collection)
    }

    /// Iterates over the collection of each unclaimed stage of `lease`.
    pub fn iter_staged_collections(&self, lease: LeaseId) -> impl Iterator<Item = CollectionId> {
        self.stages.iter_collections(lease)
    }

    pub(super) fn stage_chunk(
        &mut self,
        stage: StageId,
        collection: CollectionId,
        chunk: Chunk<'_>,
        stamp: Timestamp,
        effects: &mut Vec<Effect>,
    ) -> Result<(), Refusal> {
        match chunk {
            Chunk::Rows(_) => self.get_live(collection)?,
            Chunk::Updates { .. } => self.get_writable(collection, CollectionKind::Source)?,
        };
        if self.is_stage_claimed(stage) {
            let message = format!("stage {} is being committed", stage.stage);
            return Err(refuse(ErrorKind::Invalid, message));
        }
        if self.is_draining_stages(collection) && !self.stages.contains(stage) {
            return Err(Refusal::Moved { collection });
        }
        self.stages.add_chunk(stage, collection, chunk, stamp, effects)
    }

    pub(super) fn drop_stage(&mut self, stage: StageId, effects: &mut Vec<Effect>) {
        self.stages.drop_stages(effects, |id, _| id == stage);
        if self.rules >= Rules::Version2 && self.is_stage_claimed(stage) {
            self.dropped_claims.insert(stage);
        }
    }

    /// Returns the stage of an aborted transaction, unless its owner has dropped it.
    pub(super) fn release_claim(
        &mut self,
        lease: LeaseId,
        collection: CollectionId,
        staged: StagedRows,
        effects: &mut Vec<Effect>,
    ) {
        let stage = StageId { lease, stage: staged.stage };
        if self.dropped_claims.remove(&stage) {
            effects.push(Effect::Storage(StorageCommand::DropStage { stage }));
        } else {
            self.stages.restore_stage(lease, collection, staged, self.closed);
        }
    }

    pub(super) fn commit_stage(
        &mut self,
        stage: StageId,
        collection: CollectionId,
        timestamp: Timestamp,
        effects: &mut Vec<Effect>,
    ) {
        let commit_timestamp = self.stages.get_bounds(stage).is_none().then_some(timestamp);
        self.stages.claim_stage(stage);
        self.dropped_claims.remove(&stage);
        if let Some(handover) = self.handovers.get_mut(&collection) {
            handover.last_staged_write = handover.last_staged_write.max(timestamp);
        }
        effects.push(Effect::Storage(if self.collections.contains_key(&collection) {
            StorageCommand::CommitStage { stage, collection, timestamp: commit_timestamp }
        } else {
            StorageCommand::DropStage { stage }
        }));
        self.record_write(collection, timestamp, None, effects);
    }
}
