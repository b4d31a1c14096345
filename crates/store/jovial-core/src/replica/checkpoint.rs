//! A replica's checkpoints, and the snapshot that it is installing.

use jovial_types::NodeId;
use serde::{Deserialize, Serialize};

use super::durable::Position;
use super::membership::Membership;
use crate::storage::{Checkpoint, SnapshotId};

/// The contents of `Checkpoint::metadata`.
#[derive(Default, Serialize, Deserialize)]
pub struct CheckpointMetadata {
    /// The term of the entry `Checkpoint::index`.
    pub term: u64,
    pub membership: Membership,
}

impl CheckpointMetadata {
    pub fn decode(checkpoint: &Checkpoint) -> Option<Self> {
        let metadata: Self = postcard::from_bytes(&checkpoint.metadata).ok()?;
        let position = Position { term: metadata.term, index: checkpoint.index };
        // The engine may ask for a checkpoint of a replica that has applied nothing.
        (position.is_valid() && (position.index == 0 || metadata.membership.is_valid()))
            .then_some(metadata)
    }
}

/// A snapshot that the storage engine is installing. Meanwhile the replica ignores all messages.
pub struct Installation {
    pub snapshot: SnapshotId,
    pub from: NodeId,
    pub checkpoint: Checkpoint,
    pub metadata: CheckpointMetadata,
    /// The engine reported corruption after the installation began, which may be the snapshot's.
    pub is_corrupt: bool,
}

#[derive(Default)]
pub struct CheckpointState {
    /// The index of the latest durable checkpoint. The log is not truncated beyond it.
    pub durable_index: u64,
    /// The index of the latest checkpoint, durable or not.
    pub requested_index: u64,
    /// The size of its state.
    pub state_bytes: usize,
    pub is_due: bool,
    pub installation: Option<Installation>,
}

impl CheckpointState {
    pub fn new(index: u64, state_bytes: usize) -> Self {
        Self { durable_index: index, requested_index: index, state_bytes, ..Self::default() }
    }

    pub fn is_installing(&self) -> bool {
        self.installation.is_some()
    }

    pub fn record_durable(&mut self, index: u64) {
        if (self.durable_index..=self.requested_index).contains(&index) {
            self.durable_index = index;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn match_the_stored_schema() {
        let tracer = jovial_types::schema::Tracer::default()
            .add_root::<CheckpointMetadata>("CheckpointMetadata")
            .add_root::<Membership>("MembershipEntry");
        tracer.finish().check_file("schemas/replica.toml");
    }
}
