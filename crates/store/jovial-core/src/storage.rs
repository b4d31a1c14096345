//! The contract with the storage engine.
//!
//! The engine keeps each group's collection data and its latest checkpoint. Commands of one group
//! take effect in order. Only a checkpoint is durable: after a restart the engine has exactly the
//! data that preceded the latest durable checkpoint, and the Raft log replays the rest.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use jovial_types::{CollectionId, GroupId, LeaseId, NodeId, Rows, Timestamp};
use serde::{Deserialize, Serialize};

use crate::replica::Entry;

/// A group's state machine after the log entry `index`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub index: u64,
    /// The replica layer's state at `index`, such as the term and the membership.
    pub metadata: Bytes,
    /// The encoded state machine.
    pub state: Bytes,
}

type CompleteState = dyn Fn(&[u8]) -> Bytes + Send + Sync;

/// Adds to an encoded state what would take a plane too long to encode.
#[derive(Clone)]
pub struct StateCompletion {
    /// An estimate of what it adds.
    pub byte_count: usize,
    complete_state: Arc<CompleteState>,
}

impl StateCompletion {
    pub fn new(
        byte_count: usize,
        complete_state: impl Fn(&[u8]) -> Bytes + Send + Sync + 'static,
    ) -> Self {
        Self { byte_count, complete_state: Arc::new(complete_state) }
    }
}

impl fmt::Debug for StateCompletion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "StateCompletion({} bytes)", self.byte_count)
    }
}

/// A checkpoint whose state the engine completes on a thread of its own.
#[derive(Clone, Debug)]
pub struct PartialCheckpoint {
    pub checkpoint: Checkpoint,
    /// `None` if the state is complete.
    pub completion: Option<StateCompletion>,
}

impl PartialCheckpoint {
    pub fn complete_state(self) -> Checkpoint {
        let Some(completion) = self.completion else { return self.checkpoint };
        Checkpoint { state: (completion.complete_state)(&self.checkpoint.state), ..self.checkpoint }
    }
}

impl From<Checkpoint> for PartialCheckpoint {
    fn from(checkpoint: Checkpoint) -> Self {
        Self { checkpoint, completion: None }
    }
}

/// Rows that are stored but belong to no collection yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StageId {
    pub lease: LeaseId,
    pub stage: u64,
}

/// A snapshot that was received completely and is not installed yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SnapshotId(pub u64);

/// How much of a node's disk is in use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DiskLevel {
    #[default]
    Normal,
    /// The node counts toward no quorum for new rows.
    NearlyFull,
    /// Further rows would take the space that is needed to free any.
    Full,
}

#[derive(Clone, Debug)]
pub enum StorageCommand {
    /// Adds updates. The timestamps of one collection arrive in any order.
    Write {
        collection: CollectionId,
        timestamp: Timestamp,
        rows: Rows,
    },
    Stage {
        stage: StageId,
        timestamp: Timestamp,
        rows: Rows,
    },
    /// Makes all rows of `stage` updates of `collection`, without rewriting them. They keep their
    /// timestamps, unless `timestamp` is given. Then they must have been staged at `Timestamp::MIN`.
    CommitStage {
        stage: StageId,
        collection: CollectionId,
        timestamp: Option<Timestamp>,
    },
    DropStage {
        stage: StageId,
    },
    /// Allows consolidation of the updates at or below each timestamp.
    AdvanceSinces(Vec<(CollectionId, Timestamp)>),
    /// Deletes the data and the since. The same collection may be written again afterwards.
    DropCollection {
        collection: CollectionId,
    },
    /// Makes the checkpoint and all preceding commands durable, atomically.
    Checkpoint(Checkpoint),
    /// Like a `Checkpoint` with the completed state.
    PartialCheckpoint(Box<PartialCheckpoint>),
    /// Streams the latest durable checkpoint, with its data, to node `to`.
    SendSnapshot {
        to: NodeId,
        /// The group has an intact quorum without `to`. If `to` is short of space, it may therefore
        /// refuse the snapshot, or delete its own data to make room for it.
        is_optional: bool,
        header: Bytes,
    },
    /// Like `SendSnapshot`, for a corrupt group, with its damaged blocks. The engine of `to` merges
    /// the copy with its own, and offers an intact result as a snapshot from its own node. An intact
    /// group may send an earlier checkpoint, which serves only to reconstruct blocks.
    SendDamagedCopy {
        to: NodeId,
    },
    /// Puts a corrupt group back to its durable checkpoint, and makes it take commands again, up to and
    /// including the next `Checkpoint`. It stays corrupt. Is answered with `ReplayStarted`.
    StartReplay,
    /// Replaces the group's data and checkpoint with the snapshot, atomically and durably.
    InstallSnapshot {
        snapshot: SnapshotId,
    },
    DiscardSnapshot {
        snapshot: SnapshotId,
    },
    /// Deletes the group's data and checkpoint.
    DestroyGroup,
    /// Keeps log entries for a lagging follower, until a restart at most. They follow the archived ones.
    ArchiveEntries {
        entries: Vec<Entry>,
        /// Snapshots have not let the follower catch up, so only the disk space limits the archive.
        is_required: bool,
    },
    /// Is answered with `ArchiveLoaded` or `ArchiveLost`.
    LoadArchive {
        first_index: u64,
    },
    /// Deletes the archived entries, as `InstallSnapshot` and `DestroyGroup` also do.
    DiscardArchive,
}

#[derive(Clone, Debug)]
pub enum StorageEvent {
    /// The engine needs a checkpoint of `group`, to free memory or disk space.
    CheckpointDue {
        group: GroupId,
    },
    CheckpointDurable {
        group: GroupId,
        index: u64,
    },
    SnapshotSent {
        group: GroupId,
        to: NodeId,
        is_delivered: bool,
    },
    /// Must be answered with `InstallSnapshot` or `DiscardSnapshot`.
    SnapshotReceived {
        group: GroupId,
        from: NodeId,
        header: Bytes,
        snapshot: SnapshotId,
        checkpoint: Checkpoint,
    },
    SnapshotInstalled {
        group: GroupId,
        snapshot: SnapshotId,
    },
    /// The engine keeps the copy of `from`, for the group's own checkpoint of `index`.
    DamagedCopyReceived {
        group: GroupId,
        from: NodeId,
        index: u64,
    },
    /// A corrupt group cannot be rebuilt from its checkpoint, because of data that was dropped since.
    ReplayDue {
        group: GroupId,
    },
    /// With the checkpoint that the commands must continue, or `None` if the engine has no data.
    ReplayStarted {
        group: GroupId,
        checkpoint: Option<Checkpoint>,
    },
    GroupDestroyed {
        group: GroupId,
    },
    /// One or more consecutive entries, from the `first_index` of a `LoadArchive`.
    ArchiveLoaded {
        group: GroupId,
        entries: Vec<Entry>,
    },
    /// The engine has dropped the archived entries. It may do so at any time.
    ArchiveLost {
        group: GroupId,
    },
    /// A checksum failed. The replica must be rebuilt from its peers.
    Corrupt {
        group: GroupId,
    },
}

impl StorageEvent {
    pub fn group(&self) -> GroupId {
        let (Self::CheckpointDue { group }
        | Self::CheckpointDurable { group, .. }
        | Self::SnapshotSent { group, .. }
        | Self::SnapshotReceived { group, .. }
        | Self::SnapshotInstalled { group, .. }
        | Self::DamagedCopyReceived { group, .. }
        | Self::ReplayDue { group }
        | Self::ReplayStarted { group, .. }
        | Self::GroupDestroyed { group }
        | Self::ArchiveLoaded { group, .. }
        | Self::ArchiveLost { group }
        | Self::Corrupt { group }) = *self;
        group
    }
}
