//! One replica: it connects its `Raft` to the storage engine, the state machine and the operator.

use std::cmp::Ordering;
use std::time::Duration;

use bytes::Bytes;
use jovial_types::{GroupId, NodeId};

use super::archive::Archive;
use super::checkpoint::{CheckpointMetadata, CheckpointState, Installation};
use super::durable::{Entry, EntryKind, GroupLog, Position, Trust};
use super::interface::{GroupStatus, MemberStatus, NotLeader, ReplicaEvent};
use super::leader::Leader;
use super::membership::Membership;
use super::message::{Append, AppendResponse, Body, Incarnation, Origin};
use super::node_state::NodeState;
use super::raft::{Raft, Role};
use super::raft_core::{Corruption, RaftCore};
use super::repair::{
    COPY_BACKOFF_TICKS, Repair, Replay, get_required_index, handle_snapshot_request,
    send_damaged_copy,
};
use super::timing::STABLE_TICKS;
use crate::storage::{Checkpoint, SnapshotId, StorageCommand, StorageEvent};

/// Added to the term in a forced recovery, so that no election of the lost voters has reached it.
/// It is above every term of releases up to 0.4.0, which added [`MIN_FORCED_TERM_INCREMENT`].
pub(crate) const FORCED_TERM_INCREMENT: u64 = 1 << 32;
/// The least that any release has added to the term in a forced recovery.
pub(crate) const MIN_FORCED_TERM_INCREMENT: u64 = 1 << 20;

/// Added to the term when a group that was never used starts again with one voter. The elections of its
/// other voters do not reach it, and a state machine does not take it for a forced recovery.
const RESTARTED_TERM_INCREMENT: u64 = MIN_FORCED_TERM_INCREMENT / 2;

/// Added to the term of a vouched replica. If the operator is wrong, a forgotten term is then not
/// used again, so replicas that diverge notice it.
const VOUCHED_TERM_INCREMENT: u64 = 1 << 10;

pub struct Replica {
    pub raft: Raft,
    repair: Repair,
    /// The term in which it created the first entry, until it votes in a later one.
    bootstrap_term: Option<u64>,
    /// The term of the `LeaderReady` event that no `LeaderLost` has ended yet.
    announced_term: Option<u64>,
    restored_event: Option<ReplicaEvent>,
    /// Set when the host must destroy the replica: the `vote_floor` to keep.
    pub destruction: Option<Position>,
    /// Whether the host has queued the replica for its next poll.
    pub is_active: bool,
}

impl Replica {
    /// Starts a replica from what the write-ahead log and the storage engine hold.
    ///
    /// The checkpoint can be ahead of the log, because a snapshot is installed before the log is
    /// reset, and because an entry is applied without waiting for the local sync.
    pub fn restore(
        group: GroupId,
        node: NodeId,
        incarnation: Incarnation,
        log: GroupLog,
        checkpoint: Option<Checkpoint>,
    ) -> Self {
        let core = RaftCore::new(group, node, incarnation, log);
        let truncated_index = core.log.truncated().index;
        let mut replica = Self {
            bootstrap_term: ((core.term, core.log.last().index) == (1, 1)).then_some(1),
            raft: Raft::new(core),
            repair: Repair::default(),
            announced_term: None,
            restored_event: None,
            destruction: None,
            is_active: false,
        };
        let index = checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.index);
        let metadata = checkpoint
            .as_ref()
            .map_or(Some(CheckpointMetadata::default()), CheckpointMetadata::decode);
        match metadata.filter(|_| index >= truncated_index) {
            Some(metadata) => {
                replica.load_checkpoint(index, metadata, checkpoint.map(|it| it.state))
            }
            None => {
                tracing::error!(%group, index, "the checkpoint that the log continues is missing or invalid");
                replica.raft.core.corruption = Corruption::Checkpoint;
            }
        }
        replica
    }

    /// Continues from a durable checkpoint, whose data the storage engine has.
    fn load_checkpoint(&mut self, index: u64, metadata: CheckpointMetadata, state: Option<Bytes>) {
        let core = &mut self.raft.core;
        core.advance_term(metadata.term);
        core.written.needs_reset |=
            core.log.align_with_checkpoint(Position { term: metadata.term, index });
        core.membership = metadata.membership;
        core.checkpoints = CheckpointState::new(index, state.as_ref().map_or(0, Bytes::len));
        (core.archive, core.corruption, self.repair) =
            (Archive::default(), Corruption::None, Repair::default());
        self.restored_event = Some(ReplicaEvent::Restored { group: core.group, index, state });
    }

    /// Gives a replica that has never had an entry the first one, which is the same on all `voters`.
    ///
    /// It cannot tell a new group from one that a wiped disk forgot, so it stays recovering.
    pub fn bootstrap(&mut self, voters: &[NodeId]) {
        let core = &mut self.raft.core;
        if core.is_blank() && !core.checkpoints.is_installing() {
            core.advance_term(1);
            (core.identity.trust, self.bootstrap_term) = (Trust::Unverified, Some(core.term));
            core.log.append(Membership::from_voters(voters).to_entry(1, 1));
            core.log.commit_through(1);
        }
    }

    /// Returns whether the replica takes part in the protocol now.
    fn is_running(&self) -> bool {
        self.destruction.is_none()
            && !self.raft.core.checkpoints.is_installing()
            && !matches!(self.repair.replay, Replay::Starting { .. })
    }

    /// Returns whether the storage engine has the data of the state machine. It reads a collection
    /// that a snapshot lacks, or that was destroyed, as empty.
    pub fn has_readable_data(&self) -> bool {
        self.is_running() && self.restored_event.is_none() && !self.raft.core.is_corrupt()
    }

    fn get_ready_leader(&mut self) -> Result<(&mut Leader, &mut RaftCore), NotLeader> {
        match &mut self.raft.role {
            Role::Leader(leader) if leader.is_ready() => Ok((leader, &mut self.raft.core)),
            Role::Follower(follower) => Err(NotLeader { leader: follower.leader }),
            _ => Err(NotLeader { leader: None }),
        }
    }

    pub fn propose(&mut self, data: Bytes) -> Result<u64, NotLeader> {
        let (leader, core) = self.get_ready_leader()?;
        match leader.transferee() {
            None => Ok(leader.append_entry(core, EntryKind::Command, data)),
            transferee => Err(NotLeader { leader: transferee }),
        }
    }

    pub fn read_index(&mut self, token: u64) -> Result<(), NotLeader> {
        self.get_ready_leader().map(|(leader, core)| leader.start_read(core, token))
    }

    pub fn yield_leadership(&mut self) {
        if let Role::Leader(leader) = &mut self.raft.role {
            leader.is_yielding = true;
        }
    }

    pub fn handle_message(&mut self, origin: Origin, body: Body, node_state: &NodeState) {
        if !self.is_running() {
            return;
        }
        // The first election needs every voter, so a replica that has had no part in any was
        // recreated on a wiped disk. It must not pass for a rebooted one.
        let raft = &mut self.raft;
        self.bootstrap_term.take_if(|term| raft.core.vote.is_some() && raft.core.term > *term);
        // A committed rejoin entry has made up for the loss.
        self.bootstrap_term.take_if(|_| raft.core.vote_floor.index > 0);
        if self.bootstrap_term.is_some() && !raft.core.is_trusted() && body.implies_past_election()
        {
            raft.core.identity.trust = Trust::Stale;
        }
        match body {
            Body::Append(append) if raft.is_diverged(origin, &append) => {
                tracing::error!(
                    group = %raft.core.group, leader = %origin.node, commit = raft.core.log.commit().index,
                    "the leader lacks entries that this replica committed, as after a forced recovery: rebuilding it"
                );
                self.destruction = Some(Position::default());
            }
            Body::Append(append) => raft.handle_append(origin, append),
            Body::AppendResponse(response) => {
                if let Some((leader, core)) = raft.accept_response(origin) {
                    leader.handle_append_response(core, origin.node, response);
                }
            }
            Body::Notice(notice) => raft.handle_notice(origin, notice),
            Body::Heartbeat(heartbeat) => raft.handle_heartbeat(origin, heartbeat),
            Body::HeartbeatResponse(response) => {
                if let Some((leader, core)) = raft.accept_response(origin) {
                    leader.handle_heartbeat_response(core, origin.node, response);
                }
            }
            Body::VoteRequest(request) => raft.handle_vote_request(origin, request, node_state),
            Body::VoteResponse(response) => raft.handle_vote_response(origin, response),
            Body::TimeoutNow => raft.handle_timeout_now(origin, node_state),
            Body::Resign if origin.term == raft.core.term => {
                raft.handle_resignation(origin.node, node_state)
            }
            Body::Resign => {}
            Body::CheckMembership { sender } => self.handle_check_membership(origin.node, sender),
            Body::NotMember { recipient, applied } => self.handle_not_member(recipient, applied),
            Body::RequestSnapshot { truncated } => {
                let progress = raft.as_leader().and_then(|it| it.get_progress(origin.node));
                let is_optional = progress.is_some_and(|it| it.is_optional);
                handle_snapshot_request(&mut raft.core, origin.node, truncated, is_optional)
            }
            Body::SnapshotPending => self.repair.record_acceptance(origin.node),
            Body::RequestDamagedCopy { checkpoint } => {
                self.handle_damaged_copy_request(origin.node, checkpoint)
            }
        }
    }

    fn handle_damaged_copy_request(&mut self, from: NodeId, requested: Position) {
        let core = &mut self.raft.core;
        // It cannot reach that checkpoint, but its files may have the rows of the damaged blocks.
        let is_behind = match core.corruption {
            Corruption::None => {
                core.checkpoints.durable_index > 0 && core.log.last().index < requested.index
            }
            Corruption::Data => false,
            Corruption::Checkpoint => true,
        };
        if is_behind && self.repair.copy_backoff_ticks == 0 {
            return send_damaged_copy(core, from);
        }
        let Some(own) =
            core.get_damaged_checkpoint().filter(|_| self.repair.replay == Replay::None)
        else {
            return;
        };
        match own.index.cmp(&requested.index) {
            // The same request makes the sender replay.
            Ordering::Greater => core.send(from, Body::RequestDamagedCopy { checkpoint: own }),
            Ordering::Equal if own == requested => send_damaged_copy(core, from),
            Ordering::Equal => {}
            Ordering::Less => {
                let index = &mut self.repair.peer_checkpoint_index;
                *index = requested.index.max(*index);
                self.start_replay(requested)
            }
        }
    }

    /// Brings the damaged data to the committed entry `target`, and takes a checkpoint there.
    fn start_replay(&mut self, target: Position) {
        let is_idle = self.is_running() && self.repair.replay == Replay::None;
        let core = &mut self.raft.core;
        // The checkpoint of an earlier replay may not be durable yet.
        let is_due =
            |own: Position| (self.repair.replayed_index..target.index).contains(&own.index);
        if is_idle && core.log.contains(target) && core.get_damaged_checkpoint().is_some_and(is_due)
        {
            core.log.commit_if_present(target);
            core.storage_commands.push(StorageCommand::StartReplay);
            self.repair.replay = Replay::Starting { index: target.index };
            // It must not lead while it replays its log.
            self.raft.resign();
        }
    }

    fn handle_replay_started(&mut self, checkpoint: Option<Checkpoint>) {
        let Replay::Starting { index } = self.repair.replay else { return };
        let base = checkpoint.and_then(|it| Some((CheckpointMetadata::decode(&it)?, it)));
        let Some((metadata, checkpoint)) = base.filter(|(_, it)| it.index <= index) else {
            self.repair.replay = Replay::Impossible;
            return;
        };
        tracing::warn!(group = %self.raft.core.group, from_index = checkpoint.index, index, "replaying the log up to the checkpoint of a corrupt peer");
        self.load_checkpoint(checkpoint.index, metadata, Some(checkpoint.state));
        self.raft.become_follower(self.raft.core.term);
        (self.raft.core.corruption, self.repair.replay) =
            (Corruption::Data, Replay::Applying { index });
        self.repair.replayed_index = index;
    }

    fn handle_check_membership(&mut self, node: NodeId, sender: Incarnation) {
        if let Ok((_, core)) = self.get_ready_leader()
            && core.log.pending_memberships().is_empty()
            && !core.membership.contains(node)
        {
            core.send(node, Body::NotMember { recipient: sender, applied: core.log.applied() });
        }
    }

    /// An entry after `applied` would show that the answer is outdated and the replica was added again.
    fn handle_not_member(&mut self, recipient: Incarnation, applied: Position) {
        let core = &self.raft.core;
        let is_current = recipient == core.identity.incarnation && core.log.last() <= applied;
        if is_current
            && self.raft.get_leader().is_none()
            && !core.target.voters.contains(&core.node)
        {
            tracing::info!(group = %core.group, "destroying a replica that was removed from its group");
            self.destruction = Some(applied);
        }
    }

    pub fn suspect_leader(&mut self, node: NodeId, node_state: &NodeState) {
        if self.is_running() {
            self.raft.suspect_leader(node, node_state);
        }
    }

    pub fn tick(&mut self, node_state: &mut NodeState) {
        if !self.is_running() {
            return;
        }
        let raft = &mut self.raft;
        self.repair.copy_backoff_ticks = self.repair.copy_backoff_ticks.saturating_sub(1);
        // A leader first waits for a successor. Without one, it may have the only data that can be repaired.
        let has_no_successor = |leader: &Leader| {
            let mut peers = raft.core.membership.voters.iter().filter(|it| **it != raft.core.node);
            leader.is_settled() && !peers.any(|node| leader.is_caught_up(&raft.core, *node))
        };
        let other_leader = raft.get_leader().filter(|leader| *leader != raft.core.node);
        if raft.core.is_corrupt()
            && raft.as_leader().is_none_or(has_no_successor)
            && let peers = raft.core.list_peers(raft.last_leader)
            && let Some(source) = self.repair.tick(other_leader, &peers)
        {
            raft.core.send(source, Body::RequestSnapshot { truncated: raft.core.log.truncated() });
            if self.repair.needs_damaged_copy(source, peers.len())
                && let Some(checkpoint) = raft.core.get_damaged_checkpoint()
            {
                raft.core.send(source, Body::RequestDamagedCopy { checkpoint });
            }
        }
        raft.tick(node_state);
    }

    /// Returns whether the repair of this replica needs the entries of `append`: so that its sender can
    /// commit enough for a snapshot, or for the replay up to a corrupt peer's checkpoint.
    pub fn is_repair_blocked(&self, append: &Append) -> bool {
        let core = &self.raft.core;
        core.is_corrupt()
            && (append.notice.commit < get_required_index(core.log.truncated())
                || append.previous.index < self.repair.peer_checkpoint_index)
    }

    pub fn handle_storage_event(&mut self, event: StorageEvent) {
        let core = &mut self.raft.core;
        match event {
            StorageEvent::CheckpointDue { .. } => core.checkpoints.is_due = true,
            StorageEvent::CheckpointDurable { index, .. } => core.checkpoints.record_durable(index),
            StorageEvent::SnapshotSent { to, is_delivered, .. } => {
                self.handle_snapshot_sent(to, is_delivered)
            }
            StorageEvent::SnapshotReceived { from, snapshot, checkpoint, .. } => {
                self.handle_snapshot_received(from, snapshot, checkpoint)
            }
            StorageEvent::SnapshotInstalled { snapshot, .. } => {
                self.handle_snapshot_installed(snapshot)
            }
            StorageEvent::DamagedCopyReceived { from, index, .. } => {
                if index >= self.repair.replayed_index {
                    self.repair.record_damaged_copy(from);
                }
            }
            StorageEvent::ReplayDue { .. } => self.start_replay(self.raft.core.log.applied()),
            StorageEvent::ReplayStarted { checkpoint, .. } => {
                self.handle_replay_started(checkpoint)
            }
            StorageEvent::GroupDestroyed { .. } => {}
            StorageEvent::ArchiveLoaded { entries, .. } => core.archive.handle_loaded(entries),
            StorageEvent::ArchiveLost { .. } => {
                core.archive.discard_entries(&mut core.storage_commands);
                core.archive.is_lost = true;
            }
            StorageEvent::Corrupt { .. } => self.handle_corrupt(),
        }
    }

    fn handle_corrupt(&mut self) {
        let core = &mut self.raft.core;
        if let Some(installation) = &mut core.checkpoints.installation {
            installation.is_corrupt = true;
        }
        if !core.is_corrupt() {
            tracing::error!(group = %core.group, "the replica's data is corrupt, and will be rebuilt from its peers");
            core.corruption = Corruption::Data;
        }
    }

    fn handle_snapshot_sent(&mut self, to: NodeId, is_delivered: bool) {
        self.raft.core.snapshot_recipients.remove(&to);
        if !is_delivered {
            self.repair.copy_backoff_ticks = COPY_BACKOFF_TICKS;
        }
        if let Role::Leader(leader) = &mut self.raft.role {
            leader.handle_snapshot_sent(to, is_delivered);
            // No follower has become able to take over by a transfer. One may still win an election.
            if !is_delivered && self.raft.core.is_corrupt() && leader.is_settled() {
                self.raft.resign();
            }
        }
    }

    /// A snapshot holds committed state, so it is valid whatever its sender's term is by now.
    fn handle_snapshot_received(
        &mut self,
        from: NodeId,
        snapshot: SnapshotId,
        checkpoint: Checkpoint,
    ) {
        // Its own files are readable again. It must not lead while it replays its log.
        let is_own = from == self.raft.core.node && self.raft.core.is_corrupt();
        if is_own {
            self.raft.resign();
        }
        let is_idle = self.is_running()
            && self.raft.as_leader().is_none()
            && (is_own || self.announced_term.is_none());
        let core = &mut self.raft.core;
        let is_needed = |metadata: &CheckpointMetadata| {
            let (position, commit) =
                (Position { term: metadata.term, index: checkpoint.index }, core.log.commit());
            match core.log.contains(position) {
                true => core.is_corrupt(),
                false => position.index > commit.index && position.term >= commit.term,
            }
        };
        let Some(metadata) =
            CheckpointMetadata::decode(&checkpoint).filter(|it| is_idle && is_needed(it))
        else {
            return core.storage_commands.push(StorageCommand::DiscardSnapshot { snapshot });
        };
        core.checkpoints.installation =
            Some(Installation { snapshot, from, checkpoint, metadata, is_corrupt: false });
        core.storage_commands.push(StorageCommand::InstallSnapshot { snapshot });
    }

    fn handle_snapshot_installed(&mut self, snapshot: SnapshotId) {
        let installation =
            self.raft.core.checkpoints.installation.take_if(|it| it.snapshot == snapshot);
        let Some(Installation { from, checkpoint, metadata, is_corrupt, .. }) = installation else {
            return;
        };
        let is_from_leader = self.raft.get_leader() == Some(from);
        self.load_checkpoint(checkpoint.index, metadata, Some(checkpoint.state));
        self.raft.become_follower(self.raft.core.term);
        if is_corrupt {
            self.handle_corrupt();
        }
        if is_from_leader {
            let core = &mut self.raft.core;
            let response = AppendResponse {
                sender: core.identity,
                index: core.log.commit().index,
                conflict: None,
            };
            core.send(from, Body::AppendResponse(response));
        }
    }

    pub fn create_checkpoint(&mut self, index: u64, state: Bytes) -> Checkpoint {
        let core = &mut self.raft.core;
        let applied = core.log.applied();
        assert_eq!(
            index, applied.index,
            "CheckpointDue must be answered at once: group={}",
            core.group
        );
        (core.checkpoints.requested_index, core.checkpoints.state_bytes) = (index, state.len());
        let metadata =
            CheckpointMetadata { term: applied.term, membership: core.membership.clone() };
        let metadata =
            postcard::to_stdvec(&metadata).expect("checkpoint metadata is serializable").into();
        Checkpoint { index, metadata, state }
    }

    /// Emits the committed entries and the changes of leadership, in the order that `ReplicaEvent`
    /// promises, and then queues the messages that are due. Returns the time of the next campaign.
    pub fn flush(
        &mut self,
        node_state: &mut NodeState,
        events: &mut Vec<ReplicaEvent>,
    ) -> Option<Duration> {
        events.extend(self.restored_event.take());
        let core = &self.raft.core;
        let (group, can_apply) =
            (core.group, self.is_running() && core.corruption != Corruption::Checkpoint);
        if can_apply {
            self.apply_committed(events);
        }
        let campaign_time =
            self.is_running().then(|| self.raft.poll_election(node_state)).flatten();
        if !self.raft.as_leader().is_some_and(Leader::is_ready) {
            self.announce_leader_lost(events);
        }
        let core = &mut self.raft.core;
        if let Role::Leader(leader) = &mut self.raft.role {
            if leader.become_ready(core) {
                self.announced_term = Some(core.term);
                events.push(ReplicaEvent::LeaderReady { group, term: core.term });
            }
            leader.complete_reads(core, events);
            leader.send_messages(core, node_state);
        }
        let index = core.log.applied().index;
        if can_apply && self.repair.replay == (Replay::Applying { index }) {
            self.repair.replay = Replay::None;
            events.push(ReplicaEvent::CheckpointDue { group, index });
        }
        // A checkpoint of the first entry could be durable before the replica itself, which would then look wiped.
        if can_apply
            && !core.is_corrupt()
            && std::mem::take(&mut core.checkpoints.is_due)
            && index > 1
        {
            events.push(ReplicaEvent::CheckpointDue { group, index });
        }
        campaign_time
    }

    fn apply_committed(&mut self, events: &mut Vec<ReplicaEvent>) {
        self.raft.advance_commit();
        while self.repair.replay != (Replay::Applying { index: self.raft.core.log.applied().index })
            && let Some(entry) = self.raft.core.log.take_committed()
        {
            if self.announced_term.is_some_and(|term| term < entry.term) {
                self.announce_leader_lost(events);
            }
            match entry.kind {
                EntryKind::Command => {
                    let Entry { index, term, data, .. } = entry;
                    events.push(ReplicaEvent::Committed {
                        group: self.raft.core.group,
                        index,
                        term,
                        data,
                    });
                }
                EntryKind::Empty => {}
                EntryKind::Membership => {
                    self.raft.apply_membership(Membership::from_entry(&entry));
                    self.raft.advance_commit();
                }
            }
        }
    }

    pub fn announce_leader_lost(&mut self, events: &mut Vec<ReplicaEvent>) {
        if self.announced_term.take().is_some() {
            events.push(ReplicaEvent::LeaderLost { group: self.raft.core.group });
        }
    }

    /// Trusts the disk on an operator's word, if the group waits for that. Returns whether it did.
    /// A stale replica is known to have lost writes, so no word is accepted for it.
    pub fn accept_vouching(&mut self) -> bool {
        let core = &self.raft.core;
        let is_stuck = core.identity.trust == Trust::Unverified && self.raft.get_leader().is_none();
        if is_stuck {
            // If the operator is wrong, a catalog must neither issue a lost id again nor make a
            // partition delete a collection, so it recovers as after a forced quorum.
            let increment = match core.group {
                GroupId::CATALOG => FORCED_TERM_INCREMENT,
                _ => VOUCHED_TERM_INCREMENT,
            };
            self.raft.become_follower(core.term + increment);
            self.raft.core.become_trusted();
        }
        is_stuck
    }

    /// Returns whether a forced recovery or `restart_alone` has left this replica the only voter of a
    /// group that should have more. An unknown target counts as a larger one.
    pub fn is_sole_survivor(&self) -> bool {
        let RaftCore { term, membership, target, .. } = &self.raft.core;
        *term >= RESTARTED_TERM_INCREMENT
            && membership.voters.len() == 1
            && target.voters.len() != 1
    }

    /// Declares the whole local log and `command` committed, and this replica the only voter. Refuses if the group has a leader.
    pub fn force_sole_voter(&mut self, command: Option<Bytes>) -> bool {
        self.become_sole_voter(FORCED_TERM_INCREMENT, command)
    }

    /// Like `force_sole_voter`, for a group that has nothing to lose.
    pub fn restart_alone(&mut self) -> bool {
        self.raft.core.term < RESTARTED_TERM_INCREMENT
            && self.become_sole_voter(RESTARTED_TERM_INCREMENT, None)
    }

    fn become_sole_voter(&mut self, term_increment: u64, command: Option<Bytes>) -> bool {
        let core = &self.raft.core;
        let is_usable = self.is_running() && core.corruption != Corruption::Checkpoint;
        if !is_usable || self.raft.get_leader().is_some() || core.log.last().index == 0 {
            return false;
        }
        let (term, mut index) = (core.term + term_increment, core.log.last().index + 1);
        tracing::warn!(group = %core.group, term, index, "forcing this replica to be the only voter");
        self.raft.become_follower(term);
        let core = &mut self.raft.core;
        if let Some(data) = command {
            core.log.append(Entry { index, term, kind: EntryKind::Command, data });
            index += 1;
        }
        core.log.append(Membership::from_voters(&[core.node]).to_entry(term, index));
        core.log.commit_through(index);
        core.become_trusted();
        true
    }

    pub fn get_status(&self, node_state: &NodeState) -> GroupStatus {
        let (core, own_leadership) = (&self.raft.core, self.raft.as_leader());
        let describe_member = |node| {
            let progress = own_leadership.and_then(|leader| leader.get_progress(node));
            let identity =
                progress.map_or((node == core.node).then_some(core.identity), |it| it.identity);
            MemberStatus {
                node,
                is_voter: core.membership.voters.contains(&node),
                is_reachable: node_state.is_reachable(node),
                is_disconnected: node_state.is_disconnected(node),
                is_recovering: identity.is_some_and(|identity| identity.trust != Trust::Trusted),
                is_caught_up: own_leadership.is_some_and(|leader| leader.is_caught_up(core, node)),
                lag_entry_count: progress
                    .map_or(0, |it| core.log.commit().index.saturating_sub(it.matched())),
            }
        };
        let leader = self.raft.get_leader();
        let is_awaited = |node: &NodeId| leader.is_none() && !node_state.is_reachable(*node);
        GroupStatus {
            group: core.group,
            leader,
            term: core.term,
            applied_index: core.log.applied().index,
            last_entry: core.log.last(),
            trust: core.identity.trust,
            is_corrupt: core.is_corrupt(),
            is_repairing: self.repair.is_in_progress() || core.checkpoints.is_installing(),
            is_lagging: core.lagging_ticks > STABLE_TICKS,
            members: core.membership.nodes().map(describe_member).collect(),
            waiting_for: core.membership.voters.iter().copied().filter(is_awaited).collect(),
        }
    }
}
