//! The state that a replica has in every role, and its pending outputs.

use std::collections::BTreeSet;

use bytes::Bytes;
use jovial_types::{GroupId, NodeId};

use super::archive::Archive;
use super::checkpoint::CheckpointState;
use super::durable::{GroupLog, GroupWrite, Position, ReplicaState, Trust};
use super::interface::GroupTarget;
use super::log::RaftLog;
use super::membership::Membership;
use super::message::{Body, GroupMessage, Identity, Incarnation};
use super::quorum::Quorum;
use super::retention::LogErasure;
use crate::storage::StorageCommand;

/// What the storage engine has lost. The Raft log is intact, so the replica still votes and acknowledges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Corruption {
    None,
    /// Some collection data.
    Data,
    /// The checkpoint that the log continues, so no entry can be applied.
    Checkpoint,
}

/// How far the write-ahead log has been told of the replica's state.
pub struct WriteProgress {
    state: ReplicaState,
    /// The next write replaces all that the write-ahead log holds for the group.
    pub needs_reset: bool,
    /// The command with the replica's latest write.
    pub last_sequence: u64,
    /// The command with its latest change of term, vote or trust.
    pub vote_sequence: u64,
}

pub struct RaftCore {
    pub group: GroupId,
    pub node: NodeId,
    pub identity: Identity,
    /// At least the term of every entry in `log`.
    pub term: u64,
    pub vote: Option<NodeId>,
    pub vote_floor: Position,
    pub log: RaftLog,
    pub archive: Archive,
    /// As of the last applied entry.
    pub membership: Membership,
    pub target: GroupTarget,
    /// Every member has the log up to this index, as far as the leader knows.
    pub replicated_index: u64,
    /// The time since this replica led, or its leader found it caught up.
    pub lagging_ticks: u32,
    pub corruption: Corruption,
    pub checkpoints: CheckpointState,
    pub erasure: Option<LogErasure>,
    /// The recipients of the snapshots that the storage engine is sending.
    pub snapshot_recipients: BTreeSet<NodeId>,
    pub written: WriteProgress,
    pub outbox: Vec<(NodeId, GroupMessage)>,
    pub storage_commands: Vec<StorageCommand>,
}

impl RaftCore {
    /// Returns the state that `stored` holds, before any checkpoint is loaded.
    pub fn new(group: GroupId, node: NodeId, incarnation: Incarnation, stored: GroupLog) -> Self {
        let GroupLog { state, entries } = stored;
        let mut log = RaftLog::new(state.truncated, entries);
        log.commit_through(state.commit.min(log.last().index));
        Self {
            group,
            node,
            identity: Identity { incarnation, trust: state.trust },
            term: state.term,
            vote: state.vote,
            vote_floor: state.vote_floor,
            log,
            archive: Archive::default(),
            membership: Membership::default(),
            target: GroupTarget::default(),
            replicated_index: 0,
            lagging_ticks: u32::MAX,
            corruption: Corruption::None,
            checkpoints: CheckpointState::new(state.truncated.index, 0),
            erasure: None,
            snapshot_recipients: BTreeSet::new(),
            written: WriteProgress {
                state,
                needs_reset: false,
                last_sequence: 0,
                vote_sequence: 0,
            },
            outbox: Vec::new(),
            storage_commands: Vec::new(),
        }
    }

    pub fn get_quorum(&self) -> Quorum<'_> {
        Quorum { voters: &self.membership.voters, pending: self.log.pending_memberships() }
    }

    pub fn is_voter(&self) -> bool {
        self.membership.voters.contains(&self.node)
    }

    /// Returns whether it is a voter of the applied membership or of a pending one. All old voters
    /// may have applied their demotion before any new one has.
    pub fn is_elector(&self) -> bool {
        self.get_quorum().list_electors().contains(&self.node)
    }

    pub fn is_trusted(&self) -> bool {
        self.identity.trust == Trust::Trusted
    }

    pub fn is_corrupt(&self) -> bool {
        self.corruption != Corruption::None
    }

    /// Returns whether the replica has never had an entry, and may create a new group's first one.
    pub fn is_blank(&self) -> bool {
        self.log.last().index == 0 && self.vote_floor.index == 0 && !self.is_corrupt()
    }

    pub fn become_trusted(&mut self) {
        if !self.is_trusted() {
            tracing::debug!(group = %self.group, "the replica has recovered");
            self.identity.trust = Trust::Trusted;
        }
    }

    /// Moves to `term` if it is later than the current one.
    pub fn advance_term(&mut self, term: u64) {
        if term > self.term {
            (self.term, self.vote) = (term, None);
        }
    }

    pub fn send(&mut self, to: NodeId, body: Body) {
        self.send_in_term(to, self.term, body);
    }

    pub fn send_in_term(&mut self, to: NodeId, term: u64, body: Body) {
        self.outbox.push((to, GroupMessage { group: self.group, term, body }));
    }

    /// Has the latest durable checkpoint sent to `to`, unless a transfer to it is in progress.
    pub fn send_snapshot(&mut self, to: NodeId, is_optional: bool) {
        if self.snapshot_recipients.insert(to) {
            tracing::info!(group = %self.group, %to, index = self.checkpoints.durable_index, "sending a snapshot");
            self.storage_commands.push(StorageCommand::SendSnapshot {
                to,
                is_optional,
                header: Bytes::new(),
            });
        }
    }

    /// Returns the position of the durable checkpoint, if this replica has one with damaged data.
    pub fn get_damaged_checkpoint(&self) -> Option<Position> {
        let position = self.log.get_position(self.checkpoints.durable_index);
        position.filter(|_| self.corruption == Corruption::Data)
    }

    /// Returns the other nodes that may have a replica, including `contact`.
    pub fn list_peers(&self, contact: Option<NodeId>) -> BTreeSet<NodeId> {
        let known = self.membership.nodes().chain(self.target.voters.iter().copied());
        known.chain(contact).filter(|node| *node != self.node).collect()
    }

    /// Returns what the log command `sequence` must store. A new commit index alone causes no write.
    pub fn take_write(&mut self, sequence: u64) -> Option<GroupWrite> {
        let state = ReplicaState {
            term: self.term,
            vote: self.vote,
            commit: self.log.commit().index,
            truncated: self.log.truncated(),
            trust: self.identity.trust,
            vote_floor: self.vote_floor,
            is_removed: false,
        };
        let (entries, previous) = (self.log.take_unwritten(sequence), self.written.state);
        let is_reset = std::mem::take(&mut self.written.needs_reset);
        if !is_reset
            && entries.is_empty()
            && (ReplicaState { commit: previous.commit, ..state }) == previous
        {
            return None;
        }
        if is_reset
            || (state.term, state.vote, state.trust)
                != (previous.term, previous.vote, previous.trust)
        {
            self.written.vote_sequence = sequence;
        }
        (self.written.last_sequence, self.written.state) = (sequence, state);
        Some(GroupWrite { group: self.group, is_reset, entries, state })
    }
}
