//! Replication, reads and rejoin entries on a leader.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use jovial_types::NodeId;
use raft::Progress;
use raft::eraftpb::MessageType;

use super::group::Replica;
use super::membership::Membership;
use super::message::{
    AppendResponse, Body, Heartbeat, HeartbeatResponse, Identity, Origin, RequestEcho,
    from_raft_id, to_raft_id,
};
use super::node_state::NodeState;
use super::quorum::{has_recovery_quorum, has_trusted_majority};
use super::timing::FAILURE_TICKS;
use super::{Entry, EntryKind, NotLeader, ReplicaEvent, Trust};

/// The size at which the entries for one follower are split into several appends.
pub const MAX_APPEND_BYTES: u64 = 128 << 10;
/// Unacknowledged appends to a lagging follower, at first. Each is full, and they must not crowd out
/// other groups, so the window grows only while the follower answers each heartbeat before the next.
pub const CATCH_UP_WINDOW: usize = 4;
const MAX_CATCH_UP_WINDOW: usize = 16;
/// Unacknowledged appends to a follower that keeps up.
const REPLICATION_WINDOW: usize = 64;

/// What a leader knows of another member, besides `raft`'s progress.
#[derive(Default)]
pub struct Follower {
    /// From its latest response in this term.
    pub identity: Option<Identity>,
    pub silent_ticks: u32,
    pub is_corrupt: bool,
    /// The ticks until a finished snapshot transfer is reported to `raft`, and whether it succeeded.
    pub snapshot_result: Option<(u32, bool)>,
    acknowledged_sequence: u64,
    /// An entry that was appended after this incarnation was first heard, while it is recovering.
    rejoin_index: Option<u64>,
    /// An append may have been lost, so the next heartbeat response should trigger another.
    needs_probe: bool,
    catch_up_window: usize,
}

impl Follower {
    pub fn is_active(&self) -> bool {
        self.silent_ticks < FAILURE_TICKS
    }
}

#[derive(Default)]
pub struct Leadership {
    pub followers: BTreeMap<NodeId, Follower>,
    /// Whether `LeaderReady` is in effect.
    pub is_ready: bool,
    /// The entry that must be applied before `LeaderReady`.
    pub ready_index: u64,
    /// The time since the election, or since the last leadership transfer was started or aborted.
    pub transfer_ticks: u32,
    pub has_aborted_transfer: bool,
    /// The plane wants another voter to lead.
    pub is_yielding: bool,
    age_ticks: u32,
    /// The commit indexes at the two latest heartbeat ticks, the older first.
    recent_commits: [u64; 2],
    /// The sequence of the latest heartbeat.
    sequence: u64,
    /// The token of each pending read, and the heartbeat that confirms it.
    reads: VecDeque<(u64, u64)>,
    needs_heartbeat: bool,
    needs_broadcast: bool,
}

impl Replica {
    pub(super) fn start_leadership(&mut self) {
        tracing::debug!(group = %self.group, term = self.raft.term, "elected as leader");
        let (ready_index, recent_commits) = (self.log().last().index, [self.commit; 2]);
        self.leadership = Some(Leadership { ready_index, recent_commits, ..Leadership::default() });
        self.update_followers();
    }

    /// Makes the leader's followers match the membership.
    pub(super) fn update_followers(&mut self) {
        if let Some(leadership) = &mut self.leadership {
            leadership.followers.retain(|node, _| self.membership.contains(*node));
            for node in self.membership.nodes().filter(|node| *node != self.node) {
                leadership.followers.entry(node).or_default();
            }
            leadership.needs_heartbeat = true;
        }
    }

    pub(super) fn get_follower_mut(&mut self, node: NodeId) -> Option<&mut Follower> {
        self.leadership.as_mut()?.followers.get_mut(&node)
    }

    fn get_progress(&self, node: NodeId) -> &Progress {
        self.raft.prs().get(to_raft_id(node)).expect("raft tracks every member")
    }

    pub(super) fn get_matched(&self, node: NodeId) -> u64 {
        self.get_progress(node).matched
    }

    /// Returns whether the members that satisfy `predicate` are a quorum. The leader has no `Follower`.
    pub(super) fn has_member_quorum(
        &self,
        predicate: impl Fn(NodeId, Option<&Follower>) -> bool,
    ) -> bool {
        self.has_quorum(self.list_supporters(&predicate))
    }

    fn list_supporters(
        &self,
        predicate: &impl Fn(NodeId, Option<&Follower>) -> bool,
    ) -> impl Iterator<Item = (NodeId, Trust)> + Clone {
        let followers = self.leadership.iter().flat_map(|leadership| &leadership.followers);
        let followers = followers.filter(|(node, follower)| predicate(**node, Some(follower)));
        let is_supporter = self.leadership.is_some() && predicate(self.node, None);
        followers
            .filter_map(|(node, follower)| Some((*node, follower.identity?.trust)))
            .chain(is_supporter.then_some((self.node, self.identity.trust)))
    }

    /// Lowers the commit index that `raft` found by a plain majority to what the quorum rule allows.
    ///
    /// An entry that follows a membership entry also needs a quorum of that membership.
    pub(super) fn compute_leader_commit(&self) -> u64 {
        let is_committed = |index: &u64| {
            let has_entry = |node, _: Option<&Follower>| self.get_matched(node) >= *index;
            let supporters = self.list_supporters(&has_entry);
            let preceding = self.log().entries_after(self.applied());
            let mut memberships = preceding
                .take_while(|entry| entry.index < *index)
                .filter(|entry| entry.kind == EntryKind::Membership)
                .map(Membership::from_entry);
            self.get_position(*index).term == self.raft.term
                && self.has_quorum(supporters.clone())
                && memberships.all(|next| {
                    has_trusted_majority(&next.voters, supporters.clone())
                        || has_recovery_quorum(&next.voters, supporters.clone())
                })
        };
        let majority_index = self.raft.raft_log.committed;
        if is_committed(&majority_index) {
            return majority_index;
        }
        let matched = self.membership.nodes().map(|node| self.get_matched(node));
        let candidates = matched.filter(|index| (self.commit + 1..majority_index).contains(index));
        candidates.filter(is_committed).max().unwrap_or(self.commit)
    }

    /// Returns whether `node` follows the log closely, and could vote and lead.
    pub(super) fn is_caught_up(&self, node: NodeId) -> bool {
        let Some(leadership) = &self.leadership else { return false };
        let Some(follower) = leadership.followers.get(&node) else { return node == self.node };
        let is_trusted = follower.identity.is_some_and(|identity| identity.trust == Trust::Trusted);
        let is_close = self.get_matched(node) >= leadership.recent_commits[0];
        is_trusted && is_close && follower.is_active() && !follower.is_corrupt
    }

    /// Returns the active followers that still need entries up to `index`.
    pub(super) fn list_followers_behind(&self, index: u64) -> impl Iterator<Item = NodeId> {
        let followers = self.leadership.iter().flat_map(|leadership| &leadership.followers);
        let active = followers.filter(|(_, follower)| follower.is_active()).map(|(node, _)| *node);
        active.filter(move |node| self.get_matched(*node) < index)
    }

    pub(super) fn has_follower_behind(&self, index: u64) -> bool {
        self.list_followers_behind(index).next().is_some()
    }

    fn get_ready_leadership(&mut self) -> Result<&mut Leadership, NotLeader> {
        let leader = self.get_leader().filter(|leader| *leader != self.node);
        self.leadership
            .as_mut()
            .filter(|leadership| leadership.is_ready)
            .ok_or(NotLeader { leader })
    }

    pub(super) fn propose(&mut self, data: Bytes) -> Result<u64, NotLeader> {
        self.get_ready_leadership()?;
        match self.raft.lead_transferee {
            Some(transferee) => Err(NotLeader { leader: from_raft_id(transferee) }),
            None => Ok(self.append_entry(EntryKind::Command, data)),
        }
    }

    /// Appends to the leader's log. The next poll sends all new entries together.
    pub(super) fn append_entry(&mut self, kind: EntryKind, data: Bytes) -> u64 {
        self.raft.mut_store().catch_up.record_new_entry(data.len());
        let is_appended =
            self.raft.append_entry(&mut [Entry { index: 0, term: 0, kind, data }.into_raft()]);
        assert!(is_appended, "raft limits no uncommitted size: group={}", self.group);
        self.leadership.as_mut().expect("only a leader appends").needs_broadcast = true;
        self.raft.raft_log.last_index()
    }

    pub(super) fn read_index(&mut self, token: u64) -> Result<(), NotLeader> {
        let leadership = self.get_ready_leadership()?;
        leadership.reads.push_back((token, leadership.sequence + 1));
        leadership.needs_heartbeat = true;
        Ok(())
    }

    /// Emits the reads that a quorum has confirmed. Every committed entry must have been delivered.
    pub(super) fn complete_reads(&mut self, events: &mut Vec<ReplicaEvent>) {
        while let Some(&(_, sequence)) =
            self.leadership.as_ref().and_then(|leadership| leadership.reads.front())
            && self.has_member_quorum(|_, follower| {
                follower.is_none_or(|it| it.acknowledged_sequence >= sequence)
            })
            && let Some(leadership) = &mut self.leadership
        {
            while let Some((token, _)) = leadership.reads.pop_front_if(|read| read.1 == sequence) {
                events.push(ReplicaEvent::ReadReady { group: self.group, token });
            }
        }
    }

    /// Returns whether `LeaderReady` is due. The term's first entry is the leader's own rejoin entry.
    pub(super) fn become_ready(&mut self) -> bool {
        let applied = self.applied();
        let is_transferring = self.raft.lead_transferee.is_some();
        match &mut self.leadership {
            Some(leadership)
                if !leadership.is_ready
                    && !is_transferring
                    && applied >= leadership.ready_index =>
            {
                leadership.is_ready = true;
                self.become_trusted();
                true
            }
            _ => false,
        }
    }

    /// Ends `LeaderReady` until the entries that are in the log now have been applied.
    pub(super) fn suspend_leadership(&mut self) {
        let ready_index = self.raft.raft_log.last_index();
        if let Some(leadership) = &mut self.leadership {
            leadership.is_ready = false;
            leadership.ready_index = ready_index;
            leadership.reads.clear();
        }
    }

    /// Sends the entries and heartbeats that accumulated since the last poll.
    pub(super) fn flush_leader(&mut self) {
        let Some(leadership) = &mut self.leadership else { return };
        let needs_heartbeat = std::mem::take(&mut leadership.needs_heartbeat);
        if std::mem::take(&mut leadership.needs_broadcast) {
            self.collect_raft_output(RequestEcho::None);
            self.send_to_followers();
        }
        if needs_heartbeat {
            self.send_heartbeats();
        }
    }

    /// Sends each follower the entries that it lacks, as far as its window allows.
    pub(super) fn send_to_followers(&mut self) {
        if self.leadership.is_none() {
            return;
        }
        for offset in 0..self.membership.voters.len() + self.membership.learners.len() {
            let node =
                self.membership.nodes().nth(offset).expect("offset is below the member count");
            self.send_new_entries(node);
        }
        self.collect_raft_output(RequestEcho::None);
    }

    fn send_new_entries(&mut self, node: NodeId) {
        let last_index = self.log().last().index;
        while node != self.node && self.get_progress(node).next_idx <= last_index {
            let message_count = self.raft.msgs.len();
            self.raft.send_append(to_raft_id(node));
            if self.raft.msgs.len() == message_count {
                break;
            }
        }
    }

    fn send_heartbeats(&mut self) {
        self.replicated_index =
            self.membership.nodes().map(|node| self.get_matched(node)).min().unwrap_or(0);
        let Some(mut leadership) = self.leadership.take() else { return };
        leadership.sequence += 1;
        for (node, follower) in &leadership.followers {
            let commit = self.commit.min(self.get_matched(*node));
            let heartbeat = Heartbeat {
                recipient: follower.identity.map(|identity| identity.incarnation),
                commit,
                is_rejoined: follower.rejoin_index.is_some_and(|index| index <= commit),
                replicated_index: self.replicated_index,
                sequence: leadership.sequence,
            };
            self.send(*node, Body::Heartbeat(heartbeat));
        }
        self.leadership = Some(leadership);
    }

    /// Records a response of the current term. Returns `false` if this replica does not lead `node`.
    fn record_response(&mut self, node: NodeId, sender: Identity) -> bool {
        let Some(follower) = self.get_follower_mut(node) else { return false };
        follower.silent_ticks = 0;
        let previous = follower.identity.replace(sender);
        if previous == Some(sender) {
            return true;
        }
        if previous.is_some_and(|previous| previous.incarnation != sender.incarnation) {
            *follower =
                Follower { identity: Some(sender), needs_probe: true, ..Follower::default() };
            let progress = Progress::new(self.raft.raft_log.last_index() + 1, CATCH_UP_WINDOW);
            *self.raft.mut_prs().get_mut(to_raft_id(node)).expect("raft tracks every member") =
                progress;
        }
        let has_rejoin_entry =
            self.get_follower_mut(node).is_some_and(|follower| follower.rejoin_index.is_some());
        if sender.trust != Trust::Trusted && !has_rejoin_entry {
            let rejoin_index = self.append_entry(EntryKind::Empty, Bytes::new());
            self.get_follower_mut(node).expect("node is a follower").rejoin_index =
                Some(rejoin_index);
        }
        // The follower's earlier acknowledgements may count now.
        self.raft.maybe_commit();
        self.collect_raft_output(RequestEcho::None);
        true
    }

    pub(super) fn handle_append_response(&mut self, origin: Origin, response: AppendResponse) {
        if origin.term == self.raft.term {
            // Only a follower that diverged in a forced recovery acknowledges more than the leader has.
            if !self.record_response(origin.node, response.sender)
                || response.index > self.raft.raft_log.last_index()
            {
                return;
            }
            if response.conflict.is_some() {
                self.raft.adjust_max_inflight_msgs(to_raft_id(origin.node), CATCH_UP_WINDOW);
            }
        }
        self.step(response.into_raft(origin), RequestEcho::None);
    }

    pub(super) fn handle_heartbeat_response(
        &mut self,
        origin: Origin,
        response: HeartbeatResponse,
    ) {
        if origin.term != self.raft.term || !self.record_response(origin.node, response.sender) {
            return;
        }
        let follower = self.get_follower_mut(origin.node).expect("the response was recorded");
        follower.acknowledged_sequence = follower.acknowledged_sequence.max(response.sequence);
        follower.is_corrupt = response.is_corrupt;
        if std::mem::take(&mut follower.needs_probe) {
            self.step(origin.to_raft(MessageType::MsgHeartbeatResponse), RequestEcho::None);
        }
    }

    pub(super) fn tick_leader(&mut self, node_state: &mut NodeState) {
        let Some(leadership) = &mut self.leadership else { return };
        let recent_commit = leadership.recent_commits[0];
        leadership.age_ticks = leadership.age_ticks.saturating_add(1);
        leadership.transfer_ticks = leadership.transfer_ticks.saturating_add(1);
        for follower in leadership.followers.values_mut() {
            follower.silent_ticks = follower.silent_ticks.saturating_add(1);
        }
        if leadership.age_ticks >= FAILURE_TICKS
            && !self.has_member_quorum(|_, follower| follower.is_none_or(Follower::is_active))
        {
            return self.resign();
        }
        if node_state.is_heartbeat_tick() {
            self.prepare_heartbeat();
        }
        self.tick_catch_up(recent_commit, node_state);
        self.tick_snapshots();
        self.reconcile_placement(node_state);
    }

    /// Steps down, and tells the followers, which may still hear this node.
    pub(super) fn resign(&mut self) {
        tracing::info!(group = %self.group, term = self.raft.term, "stepping down as leader");
        for node in self
            .leadership
            .take()
            .into_iter()
            .flat_map(|leadership| leadership.followers.into_keys())
        {
            self.send(node, Body::Resign);
        }
        let term = self.raft.term;
        self.raft.become_follower(term, raft::INVALID_ID);
        self.collect_raft_output(RequestEcho::None);
    }

    /// Requests a heartbeat, and sets each follower's window by its lag.
    fn prepare_heartbeat(&mut self) {
        let last_index = self.raft.raft_log.last_index();
        let Some(leadership) = &mut self.leadership else { return };
        leadership.needs_heartbeat = true;
        leadership.recent_commits = [leadership.recent_commits[1], self.commit];
        for (node, follower) in &mut leadership.followers {
            let progress =
                self.raft.mut_prs().get_mut(to_raft_id(*node)).expect("raft tracks every member");
            follower.needs_probe = progress.matched < last_index;
            let is_close = progress.matched >= leadership.recent_commits[0];
            let is_prompt = follower.acknowledged_sequence == leadership.sequence;
            let window = follower.catch_up_window;
            let window = if is_prompt && !is_close { window + 1 } else { window / 2 };
            follower.catch_up_window = window.clamp(CATCH_UP_WINDOW, MAX_CATCH_UP_WINDOW);
            progress.ins.set_cap(if is_close {
                REPLICATION_WINDOW
            } else {
                follower.catch_up_window
            });
        }
    }
}
