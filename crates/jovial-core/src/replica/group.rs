//! One replica: its construction, its calls into `raft`, its log writes and its deliveries.
//!
//! `election`, `follower`, `leader`, `placement` and `checkpoint` hold the rest of its behavior.

use std::collections::BTreeSet;

use bytes::Bytes;
use jovial_types::{GroupId, NodeId};
use raft::eraftpb::{HardState, Message, MessageType};
use raft::{Raft, StateRole};

use super::checkpoint::{CheckpointMetadata, CheckpointState};
use super::election::Election;
use super::leader::{CATCH_UP_WINDOW, Leadership, MAX_APPEND_BYTES};
use super::membership::Membership;
use super::memory_log::MemoryLog;
use super::message::{
    Body, GroupMessage, Identity, Incarnation, Origin, RequestEcho, SendContext, from_raft_id,
    to_raft_id,
};
use super::node_state::NodeState;
use super::quorum::{has_recovery_quorum, has_trusted_majority};
use super::repair::Repair;
use super::timing::{FAILURE_TICKS, VOTE_LEASE_TICKS};
use super::{
    Entry, EntryKind, GroupLog, GroupStatus, GroupTarget, GroupWrite, MemberStatus, Position,
    ReplicaEvent, ReplicaState, Trust,
};
use crate::storage::{Checkpoint, StorageCommand};

/// What the storage engine has lost. The Raft log is intact, so the replica still votes and acknowledges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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
    /// The entries after this index are not in a log command yet.
    pub index: u64,
    needs_reset: bool,
    /// The command with the replica's latest write.
    pub last_sequence: u64,
    /// The command with its latest change of term, vote or trust.
    pub vote_sequence: u64,
}

pub struct Replica {
    pub group: GroupId,
    pub node: NodeId,
    /// Never ticked, because its timeouts come from an unseeded generator.
    pub raft: Raft<MemoryLog>,
    pub identity: Identity,
    pub vote_floor: Position,
    /// It started with the first entry alone, and has not voted since.
    has_never_voted: bool,
    pub corruption: Corruption,
    pub repair: Repair,
    /// As of the last applied entry.
    pub membership: Membership,
    pub target: GroupTarget,
    /// The commit index under the quorum rule. `raft`'s is set back to it after each call.
    pub commit: u64,
    /// Every member has the log up to this index, as far as the leader knows.
    pub replicated_index: u64,
    pub election: Election,
    /// `Some` exactly while `raft` is the leader.
    pub leadership: Option<Leadership>,
    pub checkpoints: CheckpointState,
    /// The recipients of the snapshots that the storage engine is sending.
    pub snapshot_recipients: BTreeSet<NodeId>,
    pub written: WriteProgress,
    /// The term of the `LeaderReady` event that no `LeaderLost` has ended yet.
    announced_term: Option<u64>,
    restored_event: Option<ReplicaEvent>,
    pub outbox: Vec<(NodeId, GroupMessage)>,
    pub storage_commands: Vec<StorageCommand>,
    /// Set when the host must destroy the replica: the `vote_floor` to keep.
    pub destruction: Option<Position>,
    /// Whether the host has queued the replica for its next poll.
    pub is_active: bool,
}

/// Makes `log` continue the checkpoint at `position`. Returns whether it discarded the entries.
///
/// A checkpoint can be ahead of the log, because a snapshot is installed before the log is reset,
/// and because an entry that a quorum has synced is applied without waiting for the local sync.
fn align_log(log: &mut GroupLog, position: Position) -> bool {
    let state = &mut log.state;
    state.commit = state.commit.max(position.index);
    if state.term < position.term {
        (state.term, state.vote) = (position.term, None);
    }
    let is_continued =
        state.truncated == position || log.entries.iter().any(|entry| entry.position() == position);
    if !is_continued {
        (state.truncated, state.commit) = (position, position.index);
        log.entries.clear();
    }
    !is_continued
}

fn create_raft(
    node: NodeId,
    log: GroupLog,
    applied: u64,
    membership: &Membership,
) -> Raft<MemoryLog> {
    let GroupLog { state, entries } = log;
    let vote = state.vote.map_or(raft::INVALID_ID, to_raft_id);
    let hard_state =
        HardState { term: state.term, vote, commit: state.commit, ..HardState::default() };
    let mut memory_log =
        MemoryLog::new(state.truncated, applied, hard_state, membership.to_conf_state());
    entries.into_iter().for_each(|entry| memory_log.append(entry));
    let config = raft::Config {
        id: to_raft_id(node),
        election_tick: VOTE_LEASE_TICKS as usize,
        heartbeat_tick: 1,
        applied,
        max_size_per_msg: MAX_APPEND_BYTES,
        max_inflight_msgs: CATCH_UP_WINDOW,
        check_quorum: true,
        pre_vote: true,
        // Followers learn the commit index from the next append or heartbeat.
        skip_bcast_commit: true,
        ..raft::Config::default()
    };
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    Raft::new(&config, memory_log, &logger)
        .unwrap_or_else(|error| panic!("invalid Raft state: {error}"))
}

impl Replica {
    /// Starts a replica from what the write-ahead log and the storage engine hold.
    pub fn restore(
        group: GroupId,
        node: NodeId,
        incarnation: Incarnation,
        mut log: GroupLog,
        checkpoint: Option<Checkpoint>,
    ) -> Self {
        let stored_state = log.state;
        let decoded = checkpoint
            .as_ref()
            .map_or(Some(CheckpointMetadata::default()), CheckpointMetadata::decode);
        let index = checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.index);
        let (corruption, applied, membership, needs_reset) = match decoded {
            Some(metadata) if index >= log.state.truncated.index => {
                let needs_reset = align_log(&mut log, Position { term: metadata.term, index });
                (Corruption::None, index, metadata.membership, needs_reset)
            }
            _ => {
                tracing::error!(%group, index, "the checkpoint that the log continues is missing or invalid");
                (Corruption::Checkpoint, log.state.truncated.index, Membership::default(), false)
            }
        };
        let state = checkpoint.map(|checkpoint| checkpoint.state);
        let mut raft = create_raft(node, log, applied, &membership);
        // A first campaign soon after the start is harmless: the pre-vote fails if there is a leader.
        raft.election_elapsed = FAILURE_TICKS as usize - 1;
        let last_index = raft.store().last().index;
        Self {
            group,
            node,
            identity: Identity { incarnation, trust: stored_state.trust },
            vote_floor: stored_state.vote_floor,
            has_never_voted: (stored_state.term, last_index) == (1, 1),
            corruption,
            repair: Repair::default(),
            membership,
            target: GroupTarget::default(),
            commit: raft.raft_log.committed,
            replicated_index: 0,
            election: Election::default(),
            leadership: None,
            checkpoints: CheckpointState::new(applied, state.as_ref().map_or(0, Bytes::len)),
            snapshot_recipients: BTreeSet::new(),
            written: WriteProgress {
                state: stored_state,
                index: last_index,
                needs_reset,
                last_sequence: 0,
                vote_sequence: 0,
            },
            announced_term: None,
            restored_event: (corruption == Corruption::None).then_some(ReplicaEvent::Restored {
                group,
                index,
                state,
            }),
            outbox: Vec::new(),
            storage_commands: Vec::new(),
            destruction: None,
            is_active: false,
            raft,
        }
    }

    /// Restarts from `log` and `checkpoint`, as the same incarnation, and rewrites the stored log.
    pub fn restart_from(&mut self, log: GroupLog, checkpoint: Option<Checkpoint>) {
        let mut next =
            Self::restore(self.group, self.node, self.identity.incarnation, log, checkpoint);
        next.require_rewrite();
        next.written.last_sequence = self.written.last_sequence;
        next.written.vote_sequence = self.written.vote_sequence;
        next.election.last_leader = self.election.last_leader;
        next.target = std::mem::take(&mut self.target);
        next.storage_commands = std::mem::take(&mut self.storage_commands);
        next.is_active = self.is_active;
        *self = next;
    }

    /// Makes the next write replace all that the write-ahead log holds for the group.
    pub fn require_rewrite(&mut self) {
        self.written.needs_reset = true;
        self.written.index = self.log().truncated().index;
    }

    /// Gives a replica that has never had an entry the first one, which is the same on all `voters`.
    ///
    /// It cannot tell a new group from one that a wiped disk forgot, so it stays recovering.
    pub fn bootstrap(&mut self, voters: &[NodeId]) {
        let is_blank = self.log().last().index == 0
            && self.vote_floor.index == 0
            && self.corruption == Corruption::None;
        if is_blank && !self.checkpoints.is_installing() {
            let mut state =
                ReplicaState { commit: 1, trust: Trust::Unverified, ..self.get_state() };
            if state.term > 1 {
                state.trust = self.identity.trust;
            }
            state.term = state.term.max(1);
            self.restart_from(
                GroupLog { state, entries: vec![Membership::from_voters(voters).to_entry(1, 1)] },
                None,
            );
        }
    }

    pub fn log(&self) -> &MemoryLog {
        self.raft.store()
    }

    pub fn applied(&self) -> u64 {
        self.raft.raft_log.applied
    }

    /// Returns the position of an entry that is retained, such as the applied or the committed one.
    pub fn get_position(&self, index: u64) -> Position {
        self.log()
            .get_position(index)
            .unwrap_or_else(|| panic!("no entry: group={}, index={index}", self.group))
    }

    pub fn get_leader(&self) -> Option<NodeId> {
        from_raft_id(self.raft.leader_id)
    }

    pub fn get_state(&self) -> ReplicaState {
        ReplicaState {
            term: self.raft.term,
            vote: from_raft_id(self.raft.vote),
            commit: self.commit,
            truncated: self.log().truncated(),
            trust: self.identity.trust,
            vote_floor: self.vote_floor,
            is_removed: false,
        }
    }

    /// Returns the membership of the last entry that is not applied yet.
    pub fn find_pending_membership(&self) -> Option<Membership> {
        let mut entries = self.log().entries_after(self.applied());
        entries.rfind(|entry| entry.kind == EntryKind::Membership).map(Membership::from_entry)
    }

    /// Returns whether `supporters`, which are distinct nodes, are a quorum.
    ///
    /// Other replicas may have applied a pending membership already. Its majorities are only known
    /// to share one voter with ours, and that one may be stale, so a recovery quorum must hold in both.
    pub fn has_quorum(&self, supporters: impl Iterator<Item = (NodeId, Trust)> + Clone) -> bool {
        has_trusted_majority(&self.membership.voters, supporters.clone())
            || (has_recovery_quorum(&self.membership.voters, supporters.clone())
                && self
                    .find_pending_membership()
                    .is_none_or(|next| has_recovery_quorum(&next.voters, supporters)))
    }

    pub fn handle_message(&mut self, origin: Origin, body: Body, node_state: &mut NodeState) {
        if self.destruction.is_some() || self.checkpoints.is_installing() {
            return;
        }
        // The first election needs all voters but a minority of one, so a replica that has had no
        // part in any may have been recreated on a wiped disk. It must not pass for a rebooted one.
        self.has_never_voted &= self.raft.vote == raft::INVALID_ID;
        if self.has_never_voted
            && self.identity.trust == Trust::Unverified
            && body.implies_past_election()
        {
            self.identity.trust = Trust::Stale;
        }
        match body {
            Body::Append(append) => self.handle_append(origin, append),
            Body::AppendResponse(response) => self.handle_append_response(origin, response),
            Body::Heartbeat(heartbeat) => self.handle_heartbeat(origin, heartbeat),
            Body::HeartbeatResponse(response) => self.handle_heartbeat_response(origin, response),
            Body::VoteRequest(request) => self.handle_vote_request(origin, request, node_state),
            Body::VoteResponse(response) => self.handle_vote_response(origin, response),
            Body::TimeoutNow => self.handle_timeout_now(origin, node_state),
            Body::Resign if origin.term == self.raft.term => {
                self.suspect_leader(origin.node, node_state)
            }
            Body::Resign => {}
            Body::CheckMembership { sender } => self.handle_check_membership(origin.node, sender),
            Body::NotMember { recipient, applied } => self.handle_not_member(recipient, applied),
            Body::RequestSnapshot { truncated } => {
                self.handle_snapshot_request(origin.node, truncated)
            }
            Body::SnapshotPending => self.repair.record_acceptance(origin.node),
        }
    }

    pub fn tick(&mut self, node_state: &mut NodeState) {
        if self.leadership.is_some() {
            self.tick_leader(node_state);
        } else if self.destruction.is_none() && !self.checkpoints.is_installing() {
            self.tick_repair();
            self.tick_election(node_state);
        }
    }

    pub fn send(&mut self, to: NodeId, body: Body) {
        self.outbox.push((to, GroupMessage { group: self.group, term: self.raft.term, body }));
    }

    pub fn step(&mut self, message: Message, request: RequestEcho) {
        if let Err(error) = self.raft.step(message) {
            tracing::debug!(group = %self.group, %error, "raft dropped a message");
        }
        self.collect_raft_output(request);
    }

    pub fn handle_synced(&mut self, position: Position) {
        self.raft.on_persist_entries(position.index, position.term);
        self.collect_raft_output(RequestEcho::None);
    }

    /// Takes over the entries, role, commit index and messages that `raft` produced. Must follow every call to it.
    pub fn collect_raft_output(&mut self, request: RequestEcho) {
        self.store_new_entries();
        if self.raft.state != StateRole::Leader {
            self.leadership = None;
        } else if self.leadership.is_none() {
            self.start_leadership();
        }
        if self.leadership.is_some() && self.raft.raft_log.committed > self.commit {
            self.raft.raft_log.committed = self.compute_leader_commit();
        }
        self.commit = self.raft.raft_log.committed;
        self.election.last_leader = self.get_leader().or(self.election.last_leader);

        let is_corrupt = self.corruption != Corruption::None;
        let context = SendContext {
            sender: self.identity,
            is_corrupt,
            commit: self.get_position(self.commit),
            request,
        };
        let mut messages = std::mem::take(&mut self.raft.msgs);
        for message in messages.drain(..) {
            let to = NodeId(message.to as u32);
            if message.msg_type == MessageType::MsgSnapshot {
                self.send_snapshot(to);
            } else {
                let (group, term) = (self.group, message.term);
                self.outbox.push((
                    to,
                    GroupMessage { group, term, body: context.convert_message(message) },
                ));
            }
        }
        self.raft.msgs = messages;
    }

    fn store_new_entries(&mut self) {
        let raft_log = &mut self.raft.raft_log;
        let (Some(first), Some(last)) =
            (raft_log.unstable.entries.first(), raft_log.unstable.entries.last())
        else {
            return;
        };
        self.written.index = self.written.index.min(first.index - 1);
        let (last_index, last_term) = (last.index, last.term);
        for entry in &raft_log.unstable.entries {
            raft_log.store.append(Entry::from_raft(entry.clone()));
        }
        raft_log.stable_entries(last_index, last_term);
    }

    /// Returns what the log command `sequence` must store. A new commit index alone causes no write.
    pub fn take_write(&mut self, sequence: u64) -> Option<GroupWrite> {
        let state = self.get_state();
        let entries: Vec<Entry> = self.log().entries_after(self.written.index).cloned().collect();
        let previous = self.written.state;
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
        self.written.last_sequence = sequence;
        self.written.state = state;
        self.written.index = self.log().last().index;
        Some(GroupWrite { group: self.group, is_reset, entries, state })
    }

    /// Emits the committed entries and the changes of leadership, in the order that `ReplicaEvent` promises.
    pub fn deliver_events(&mut self, events: &mut Vec<ReplicaEvent>) {
        events.extend(self.restored_event.take());
        let can_apply =
            self.corruption != Corruption::Checkpoint && !self.checkpoints.is_installing();
        while can_apply && self.applied() < self.commit {
            let entry = self
                .log()
                .entries_after(self.applied())
                .next()
                .expect("a committed entry is retained")
                .clone();
            if self.announced_term.is_some_and(|term| term < entry.term) {
                self.announce_leader_lost(events);
            }
            self.apply_entry(entry, events);
        }
        if !self.leadership.as_ref().is_some_and(|leadership| leadership.is_ready) {
            self.announce_leader_lost(events);
        }
        if self.become_ready() {
            self.announced_term = Some(self.raft.term);
            events.push(ReplicaEvent::LeaderReady { group: self.group, term: self.raft.term });
        }
        self.complete_reads(events);
        // A checkpoint of the first entry could be durable before the replica itself, which would then look wiped.
        let is_intact = can_apply && self.corruption == Corruption::None;
        if is_intact && self.checkpoints.take_due() && self.applied() > 1 {
            events.push(ReplicaEvent::CheckpointDue { group: self.group, index: self.applied() });
        }
    }

    pub fn announce_leader_lost(&mut self, events: &mut Vec<ReplicaEvent>) {
        if self.announced_term.take().is_some() {
            events.push(ReplicaEvent::LeaderLost { group: self.group });
        }
    }

    fn apply_entry(&mut self, entry: Entry, events: &mut Vec<ReplicaEvent>) {
        // `Raft::commit_apply` would refuse an entry that only the other replicas have synced.
        self.raft.raft_log.applied = entry.index;
        match entry.kind {
            EntryKind::Command => {
                let Entry { index, term, data, .. } = entry;
                events.push(ReplicaEvent::Committed { group: self.group, index, term, data });
            }
            EntryKind::Empty => {}
            EntryKind::Membership => self.apply_membership(Membership::from_entry(&entry)),
        }
    }

    pub fn get_status(&self, node_state: &NodeState) -> GroupStatus {
        let describe_member = |node| {
            let follower =
                self.leadership.as_ref().and_then(|leadership| leadership.followers.get(&node));
            let identity = if node == self.node {
                Some(self.identity)
            } else {
                follower.and_then(|it| it.identity)
            };
            MemberStatus {
                node,
                is_voter: self.membership.voters.contains(&node),
                is_reachable: node_state.is_reachable(node),
                is_recovering: identity.is_some_and(|identity| identity.trust != Trust::Trusted),
                is_caught_up: self.is_caught_up(node),
                lag_entry_count: follower
                    .map_or(0, |_| self.commit.saturating_sub(self.get_matched(node))),
            }
        };
        let leader = self.get_leader();
        let is_awaited = |node: &NodeId| leader.is_none() && !node_state.is_reachable(*node);
        GroupStatus {
            group: self.group,
            leader,
            term: self.raft.term,
            applied_index: self.applied(),
            last_entry: self.log().last(),
            trust: self.identity.trust,
            is_corrupt: self.corruption != Corruption::None,
            is_repairing: self.repair.is_in_progress() || self.checkpoints.is_installing(),
            members: self.membership.nodes().map(describe_member).collect(),
            waiting_for: self.membership.voters.iter().copied().filter(is_awaited).collect(),
        }
    }
}
