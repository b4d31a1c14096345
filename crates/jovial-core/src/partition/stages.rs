//! Staged chunks of large transactions and appends.

use std::collections::BTreeMap;

use jovial_proto::Refusal;
use jovial_proto::data::StagedRows;
use jovial_types::limits::MAX_STAGED_BYTES;
use jovial_types::{CollectionId, ErrorKind, LeaseId, Rows, Timestamp};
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
}

/// The stages that no transaction has claimed. A yes vote takes its stages out of this table, so
/// that they outlive the lease until the decision.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct StageTable {
    stages: BTreeMap<StageId, Stage>,
}

impl StageTable {
    pub fn add_chunk(
        &mut self,
        id: StageId,
        collection: CollectionId,
        rows: &Rows,
        stamp: Timestamp,
        effects: &mut Vec<Effect>,
    ) -> Result<(), Refusal> {
        let stage = self.stages.entry(id).or_insert(Stage {
            collection,
            chunk_count: 0,
            byte_count: 0,
            changed_at: stamp,
        });
        if stage.collection != collection {
            let message = format!(
                "stage {} belongs to collection {}, not {collection}",
                id.stage, stage.collection
            );
            return Err(refuse(ErrorKind::Invalid, message));
        }
        let staged_bytes = stage.byte_count + rows.byte_count() as u64;
        if staged_bytes > MAX_STAGED_BYTES {
            let message = format!(
                "write is too large: staged_bytes={staged_bytes}, limit={MAX_STAGED_BYTES}"
            );
            return Err(refuse(ErrorKind::Invalid, message));
        }
        (stage.byte_count, stage.changed_at) = (staged_bytes, stamp);
        stage.chunk_count += 1;
        effects.push(Effect::Storage(StorageCommand::Stage { stage: id, rows: rows.clone() }));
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

    pub fn count_stages(&self, lease: LeaseId) -> usize {
        self.stages.range(StageId { lease, stage: 0 }..=StageId { lease, stage: u64::MAX }).count()
    }

    pub fn iter_owners(&self) -> impl Iterator<Item = LeaseId> {
        self.stages.keys().map(|id| id.lease)
    }
}

impl Partition {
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
        self.stages.claim_stage(stage);
        self.dropped_claims.remove(&stage);
        if let Some(handover) = self.handovers.get_mut(&collection) {
            handover.last_staged_write = handover.last_staged_write.max(timestamp);
        }
        effects.push(Effect::Storage(if self.collections.contains_key(&collection) {
            StorageCommand::CommitStage { stage, collection, timestamp }
        } else {
            StorageCommand::DropStage { stage }
        }));
        self.record_write(collection, timestamp, None, effects);
    }
}
