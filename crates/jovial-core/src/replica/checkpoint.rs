//! Checkpoints, log truncation and snapshots.

use bytes::Bytes;
use jovial_types::NodeId;
use raft::eraftpb::{Message, MessageType};
use serde::{Deserialize, Serialize};

use super::group::{Corruption, Replica};
use super::membership::Membership;
use super::message::{AppendResponse, Body, Origin, RequestEcho};
use super::timing::{SNAPSHOT_INSTALL_TICKS, SNAPSHOT_RETRY_TICKS, STABLE_TICKS};
use super::{GroupLog, Position};
use crate::storage::{Checkpoint, SnapshotId, StorageCommand};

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
struct Installation {
    snapshot: SnapshotId,
    from: NodeId,
    checkpoint: Checkpoint,
    /// The engine reported corruption after the installation began, which may be the snapshot's.
    is_corrupt: bool,
}

pub struct CheckpointState {
    /// The index of the latest checkpoint, durable or not.
    pub requested_index: u64,
    /// The size of its state.
    state_bytes: usize,
    is_due: bool,
    installation: Option<Installation>,
}

impl CheckpointState {
    pub fn new(requested_index: u64, state_bytes: usize) -> Self {
        Self { requested_index, state_bytes, is_due: false, installation: None }
    }

    pub fn is_installing(&self) -> bool {
        self.installation.is_some()
    }

    pub fn set_due(&mut self) {
        self.is_due = true;
    }

    pub fn take_due(&mut self) -> bool {
        std::mem::take(&mut self.is_due)
    }
}

/// Bounds the memory of a host's logs, by requesting checkpoints and truncating. Returns the memory in use.
///
/// Half of `budget_bytes` is for entries that no checkpoint covers yet. The rest retains older
/// entries for lagging followers. Beyond that, a leader archives them.
pub fn limit_log_memory(replicas: &mut [&mut Replica], budget_bytes: usize) -> usize {
    let mut unsaved_bytes: usize = replicas.iter().map(|replica| replica.get_unsaved_bytes()).sum();
    if unsaved_bytes > budget_bytes / 2 {
        replicas.sort_by_key(|replica| std::cmp::Reverse(replica.get_unsaved_bytes()));
    }
    for replica in replicas.iter_mut() {
        let group_bytes = replica.get_unsaved_bytes();
        // A checkpoint should cost less than the log that it replaces.
        let is_large = group_bytes > (budget_bytes / 8).max(2 * replica.checkpoints.state_bytes);
        if is_large || unsaved_bytes > budget_bytes / 2 {
            replica.checkpoints.set_due();
            unsaved_bytes -= group_bytes;
        }
        replica.truncate_log(replica.replicated_index);
        replica.release_archive();
    }

    let mut total_bytes: usize =
        replicas.iter().map(|replica| replica.log().get_bytes_after(0)).sum();
    if total_bytes > budget_bytes {
        replicas.sort_by_key(|replica| {
            let is_needed = replica.has_follower_behind(replica.log().checkpoint_index);
            (
                is_needed,
                replica.leadership.is_some(),
                std::cmp::Reverse(replica.log().get_bytes_after(0)),
            )
        });
    }
    for replica in replicas.iter_mut() {
        if total_bytes > budget_bytes {
            total_bytes -= replica.log().get_bytes_after(0);
            replica.truncate_log(u64::MAX);
            total_bytes += replica.log().get_bytes_after(0);
        }
    }
    // Uncommitted entries fill the budget. Appends may be waiting for the memory of the applied ones.
    if total_bytes > budget_bytes {
        let is_idle = |replica: &Replica| {
            replica.log().checkpoint_index == replica.checkpoints.requested_index
        };
        let unsaved = replicas
            .iter_mut()
            .filter(|replica| is_idle(replica) && replica.get_unsaved_bytes() > 0);
        unsaved.for_each(|replica| replica.checkpoints.set_due());
    }
    total_bytes
}

impl Replica {
    /// Returns the memory of the applied entries that no requested checkpoint covers.
    fn get_unsaved_bytes(&self) -> usize {
        self.log().get_bytes_after(self.checkpoints.requested_index)
            - self.log().get_bytes_after(self.applied())
    }

    /// Discards the entries up to `index`, as far as they are synced and a durable checkpoint covers them.
    fn truncate_log(&mut self, index: u64) {
        let index = index
            .min(self.log().checkpoint_index)
            .min(self.raft.raft_log.persisted)
            .min(self.written.index);
        // The snapshot that repairs a corrupt replica must reach the start of its log.
        let is_pinned = self.corruption != Corruption::None || self.checkpoints.is_installing();
        if index > self.log().truncated().index && !is_pinned {
            self.archive_entries(index);
            self.raft.mut_store().truncate(index);
        }
    }

    pub(super) fn create_checkpoint(&mut self, index: u64, state: Bytes) -> Checkpoint {
        assert_eq!(
            index,
            self.applied(),
            "CheckpointDue must be answered at once: group={}",
            self.group
        );
        self.checkpoints.requested_index = index;
        self.checkpoints.state_bytes = state.len();
        let metadata = CheckpointMetadata {
            term: self.get_position(index).term,
            membership: self.membership.clone(),
        };
        let metadata =
            postcard::to_stdvec(&metadata).expect("checkpoint metadata is serializable").into();
        Checkpoint { index, metadata, state }
    }

    pub(super) fn handle_checkpoint_durable(&mut self, index: u64) {
        if (self.log().checkpoint_index..=self.checkpoints.requested_index).contains(&index) {
            self.raft.mut_store().checkpoint_index = index;
        }
    }

    pub(super) fn handle_corrupt(&mut self) {
        if let Some(installation) = &mut self.checkpoints.installation {
            installation.is_corrupt = true;
        }
        if self.corruption == Corruption::None {
            tracing::error!(group = %self.group, "the replica's data is corrupt, and will be rebuilt from its peers");
            self.corruption = Corruption::Data;
        }
    }

    pub(super) fn send_snapshot(&mut self, to: NodeId) {
        if let Some(follower) = self.get_follower_mut(to) {
            follower.snapshot_result = None;
        }
        if self.snapshot_recipients.insert(to) {
            tracing::info!(group = %self.group, %to, index = self.log().checkpoint_index, "sending a snapshot");
            self.storage_commands.push(StorageCommand::SendSnapshot { to, header: Bytes::new() });
        }
    }

    pub(super) fn handle_snapshot_sent(&mut self, to: NodeId, is_delivered: bool) {
        self.snapshot_recipients.remove(&to);
        // No follower has become able to take over by a transfer. One may still win an election.
        let has_waited =
            self.leadership.as_ref().is_some_and(|it| it.transfer_ticks >= STABLE_TICKS);
        if !is_delivered && self.corruption != Corruption::None && has_waited {
            self.resign();
        }
        if let Some(follower) = self.get_follower_mut(to) {
            let wait_ticks =
                if is_delivered { SNAPSHOT_INSTALL_TICKS } else { SNAPSHOT_RETRY_TICKS };
            follower.snapshot_result = Some((wait_ticks, is_delivered));
        }
    }

    /// Resumes probing the followers that have not acknowledged their snapshot in time.
    pub(super) fn tick_snapshots(&mut self) {
        let mut reports = Vec::new();
        for (node, follower) in
            self.leadership.iter_mut().flat_map(|leadership| &mut leadership.followers)
        {
            follower.snapshot_result =
                follower.snapshot_result.and_then(|(wait_ticks, is_delivered)| {
                    if wait_ticks == 0 {
                        let report =
                            Origin { node: *node, term: 0 }.to_raft(MessageType::MsgSnapStatus);
                        reports.push(Message { reject: !is_delivered, ..report });
                    }
                    Some((wait_ticks.checked_sub(1)?, is_delivered))
                });
        }
        for report in reports {
            self.step(report, RequestEcho::None);
        }
    }

    /// A snapshot holds committed state, so it is valid whatever its sender's term is by now.
    pub(super) fn handle_snapshot_received(
        &mut self,
        from: NodeId,
        snapshot: SnapshotId,
        checkpoint: Checkpoint,
    ) {
        let is_idle = self.leadership.is_none()
            && self.destruction.is_none()
            && !self.checkpoints.is_installing();
        if let Some(metadata) = CheckpointMetadata::decode(&checkpoint).filter(|_| is_idle) {
            let position = Position { term: metadata.term, index: checkpoint.index };
            let is_needed = if self.log().get_position(position.index) == Some(position) {
                self.corruption != Corruption::None
            } else {
                position.index > self.commit && position.term >= self.get_position(self.commit).term
            };
            if is_needed {
                self.checkpoints.installation =
                    Some(Installation { snapshot, from, checkpoint, is_corrupt: false });
                return self.storage_commands.push(StorageCommand::InstallSnapshot { snapshot });
            }
        }
        self.storage_commands.push(StorageCommand::DiscardSnapshot { snapshot });
    }

    pub(super) fn handle_snapshot_installed(&mut self, snapshot: SnapshotId) {
        let Some(installation) =
            self.checkpoints.installation.take_if(|it| it.snapshot == snapshot)
        else {
            return;
        };
        let leader = self.get_leader();
        // Entries after a matching one may have been acknowledged, so they must not be discarded.
        let entries = self.log().entries_after(0).cloned().collect();
        self.restart_from(
            GroupLog { state: self.get_state(), entries },
            Some(installation.checkpoint),
        );
        if installation.is_corrupt {
            self.handle_corrupt();
        }
        self.raft.election_elapsed = 0;
        if leader == Some(installation.from) {
            let response =
                AppendResponse { sender: self.identity, index: self.commit, conflict: None };
            self.send(installation.from, Body::AppendResponse(response));
        }
    }
}
