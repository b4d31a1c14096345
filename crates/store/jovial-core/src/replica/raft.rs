//! The roles of a replica, and every transition between them.

use std::iter;
use std::time::Duration;

use jovial_types::NodeId;
use rand::Rng;

use super::candidate::Candidate;
use super::durable::{Entry, Trust};
use super::follower::Follower;
use super::leader::Leader;
use super::membership::Membership;
use super::message::{
    Append, AppendResponse, Body, Heartbeat, Notice, Origin, VoteKind, VoteRequest, VoteResponse,
};
use super::node_state::NodeState;
use super::placement::reconcile_placement;
use super::raft_core::{Corruption, RaftCore};
use super::timing::{MAX_TIMEOUT, MAX_VOTE_TIMEOUT, SLOW_LEADER_CAMPAIGN_TICKS, TICK};
use crate::storage::DiskLevel;

pub enum Role {
    Follower(Follower),
    Candidate(Candidate),
    Leader(Box<Leader>),
}

/// The wait before a campaign.
#[derive(Clone, Copy)]
struct ElectionTimer {
    /// On the running clock. The next poll sets it, since only polls know the time.
    started_at: Option<Duration>,
    delay: Duration,
    /// The voters campaign one after another, which avoids split votes.
    is_staggered: bool,
}

impl ElectionTimer {
    fn new(delay: Duration) -> Self {
        Self { started_at: None, delay, is_staggered: true }
    }
}

/// The consensus protocol of one replica.
pub struct Raft {
    pub core: RaftCore,
    pub role: Role,
    /// The latest leader that this replica knew. It campaigns last.
    pub last_leader: Option<NodeId>,
    /// The latest term whose leader is known to have resigned.
    resigned_term: u64,
    timer: ElectionTimer,
    /// A random fraction of `timer.delay`, drawn for each campaign, so that rivals do not collide again.
    jitter: f64,
}

impl Raft {
    /// Starts as a follower. An early campaign is harmless: its pre-vote fails if there is a leader.
    pub fn new(core: RaftCore) -> Self {
        let role = Role::Follower(Follower::default());
        let timer = ElectionTimer::new(TICK);
        Self { core, role, last_leader: None, resigned_term: 0, timer, jitter: 0.0 }
    }

    pub fn get_leader(&self) -> Option<NodeId> {
        match &self.role {
            Role::Follower(follower) => follower.leader,
            Role::Candidate(_) => None,
            Role::Leader(_) => Some(self.core.node),
        }
    }

    /// Returns the leader, or else the candidate that has this replica's vote and has not led since.
    pub fn get_presumed_leader(&self) -> Option<NodeId> {
        let candidate = match &self.role {
            Role::Candidate(candidate) => self.core.vote.filter(|_| !candidate.is_pre_vote()),
            _ => self
                .core
                .vote
                .filter(|it| ![self.last_leader, Some(self.core.node)].contains(&Some(*it))),
        };
        self.get_leader().or(candidate)
    }

    pub fn as_leader(&self) -> Option<&Leader> {
        match &self.role {
            Role::Leader(leader) => Some(leader),
            _ => None,
        }
    }

    /// Follows no leader in `term`, which must not be below the current one.
    pub fn become_follower(&mut self, term: u64) {
        self.core.advance_term(term);
        self.role = Role::Follower(Follower::default());
        self.timer = ElectionTimer::new(MAX_TIMEOUT);
    }

    pub fn resign(&mut self) {
        if let Role::Leader(leader) = &self.role {
            leader.announce_resignation(&mut self.core);
            self.become_follower(self.core.term);
        }
    }

    /// Handles a message that only a leader sends. Returns `None` if `origin` cannot be the current one.
    fn follow_leader(&mut self, origin: Origin) -> Option<(&mut Follower, &mut RaftCore)> {
        if origin.term < self.core.term {
            // The term of this response makes the sender step down.
            let response = AppendResponse { sender: self.core.identity, index: 0, conflict: None };
            self.core.send(origin.node, Body::AppendResponse(response));
            return None;
        }
        // It was delayed, and would interrupt the election.
        if origin.term == self.resigned_term {
            return None;
        }
        if origin.term > self.core.term || matches!(self.role, Role::Candidate(_)) {
            self.become_follower(origin.term);
        }
        let Role::Follower(follower) = &mut self.role else { return None };
        (follower.leader, follower.deferred_pre_vote) = (Some(origin.node), None);
        (self.last_leader, self.timer) = (Some(origin.node), ElectionTimer::new(MAX_TIMEOUT));
        Some((follower, &mut self.core))
    }

    /// Handles a response to a leader. Returns `None` unless this replica leads its term.
    pub fn accept_response(&mut self, origin: Origin) -> Option<(&mut Leader, &mut RaftCore)> {
        if origin.term > self.core.term {
            self.resign();
            self.become_follower(origin.term);
        }
        match &mut self.role {
            Role::Leader(leader) if origin.term == self.core.term => Some((leader, &mut self.core)),
            _ => None,
        }
    }

    /// Returns whether `append` is from a current leader that lacks entries which this replica committed.
    pub fn is_diverged(&self, origin: Origin, append: &Append) -> bool {
        let positions =
            iter::once(append.previous).chain(append.entries.iter().map(Entry::position));
        origin.term >= self.core.term && self.core.log.contradicts(positions)
    }

    pub fn handle_append(&mut self, origin: Origin, append: Append) {
        if let Some((follower, core)) = self.follow_leader(origin) {
            follower.handle_append(core, origin.node, append);
        }
    }

    pub fn handle_notice(&mut self, origin: Origin, notice: Notice) {
        if let Some((follower, _)) = self.follow_leader(origin) {
            follower.record_notice(notice);
        }
    }

    pub fn handle_heartbeat(&mut self, origin: Origin, heartbeat: Heartbeat) {
        if let Some((follower, core)) = self.follow_leader(origin) {
            follower.handle_heartbeat(core, origin.node, heartbeat);
        }
    }

    /// Commits what this replica can conclude from the messages and syncs so far.
    pub fn advance_commit(&mut self) {
        match &self.role {
            Role::Follower(follower) => follower.advance_commit(&mut self.core),
            Role::Candidate(_) => {}
            Role::Leader(leader) => leader.advance_commit(&mut self.core),
        }
    }

    pub fn apply_membership(&mut self, next: Membership) {
        if let Role::Leader(leader) = &mut self.role {
            // A member that leaves learns of its removal from this last heartbeat.
            leader.send_heartbeats(&mut self.core);
        }
        self.core.membership = next;
        match &mut self.role {
            Role::Leader(leader) if self.core.is_voter() => leader.update_followers(&self.core),
            // A leader can inherit the entry that demotes it, and appends one if no voter can succeed it.
            Role::Leader(_) => self.resign(),
            // It asked other voters than those that count now.
            Role::Candidate(_) => self.become_follower(self.core.term),
            Role::Follower(_) => {}
        }
    }

    pub fn tick(&mut self, node_state: &mut NodeState) {
        self.core.lagging_ticks = self.core.lagging_ticks.saturating_add(1);
        if let Role::Leader(leader) = &mut self.role {
            self.core.lagging_ticks = 0;
            match leader.tick(&self.core, node_state) {
                true => reconcile_placement(leader, &mut self.core, node_state),
                false => self.resign(),
            }
        } else if let Some(leader) = self.get_leader()
            && self.core.lagging_ticks.is_multiple_of(SLOW_LEADER_CAMPAIGN_TICKS)
            && self.core.is_voter()
            && node_state.is_slow(leader)
            && !node_state.is_demoted(self.core.node)
        {
            // A slow leader that gets no answers from this replica cannot tell that a quorum is faster.
            self.suspect_leader(leader, node_state);
        }
    }

    /// Starts an election if `node` is the leader. If it is alive after all, the pre-vote fails.
    pub fn suspect_leader(&mut self, node: NodeId, node_state: &NodeState) {
        if let Role::Follower(follower) = &mut self.role
            && follower.leader.take_if(|leader| *leader == node).is_some()
        {
            self.timer = ElectionTimer::new(Duration::ZERO);
            if let Some((origin, request)) = follower.deferred_pre_vote.take() {
                self.handle_vote_request(origin, request, node_state);
            }
        }
    }

    /// Handles the resignation of the leader of the current term, from that leader or another follower.
    /// The leader's own message may be far behind on a slow link, so each follower passes it on.
    pub fn handle_resignation(&mut self, from: NodeId, node_state: &NodeState) {
        if self.as_leader().is_some() || self.resigned_term == self.core.term {
            return;
        }
        self.resigned_term = self.core.term;
        if self.last_leader == Some(from) {
            for peer in self.core.list_peers(None).into_iter().filter(|peer| *peer != from) {
                self.core.send(peer, Body::Resign);
            }
        }
        if let Some(leader) = self.get_leader() {
            self.suspect_leader(leader, node_state);
        }
    }

    fn is_fit_to_lead(&self, node_state: &NodeState) -> bool {
        node_state.is_healthy() && !self.core.is_corrupt()
    }

    /// Returns whether this replica's vote, and so every later message, waits for a sync.
    fn has_unsynced_vote(&self, node_state: &NodeState) -> bool {
        self.core.vote.is_some() && self.core.written.vote_sequence > node_state.synced_sequence
    }

    /// Returns the number of voters that campaign before this one.
    fn get_campaign_rank(&self, node_state: &NodeState) -> u32 {
        let RaftCore { group, membership: Membership { voters, .. }, target, .. } = &self.core;
        let get_order = |node: NodeId| {
            let is_suspect = self.last_leader == Some(node)
                || !node_state.is_reachable(node)
                || node_state.is_demoted(node);
            // The rotation spreads the leaderships of a failed node over the others.
            let rotation =
                (voters.partition_point(|voter| *voter < node) + group.0 as usize) % voters.len();
            (is_suspect, target.preferred_leader != Some(node), rotation)
        };
        voters.iter().filter(|voter| get_order(**voter) < get_order(self.core.node)).count() as u32
    }

    /// Returns the time of the next campaign, on the running clock.
    fn get_campaign_time(&mut self, node_state: &NodeState) -> Duration {
        let started_at = *self.timer.started_at.get_or_insert(node_state.clock.running_time());
        let ElectionTimer { delay, is_staggered, .. } = self.timer;
        let campaign_duration = node_state.get_campaign_duration(&self.core.membership.voters);
        let delay = match self.role {
            Role::Candidate(_) => delay.max(campaign_duration).mul_f64(1.0 + self.jitter),
            _ => delay,
        };
        let rank = if is_staggered { self.get_campaign_rank(node_state) } else { 0 };
        // An unfit replica still campaigns in the end, since it may have the only complete log.
        let has_space = node_state.disk_level == DiskLevel::Normal;
        let node = self.core.node;
        let has_given_way = self.last_leader == Some(node) && node_state.is_demoted(node);
        let penalty = if self.is_fit_to_lead(node_state) && has_space && !has_given_way {
            Duration::ZERO
        } else {
            2 * MAX_TIMEOUT
        };
        started_at + delay + rank * campaign_duration + penalty
    }

    /// Campaigns if that is due. Returns the time for the next call, if the next tick may be too late.
    pub fn poll_election(&mut self, node_state: &mut NodeState) -> Option<Duration> {
        let now = node_state.clock.running_time();
        match self.get_leader() {
            Some(leader) if leader == self.core.node => return None,
            Some(_) if now < *self.timer.started_at.get_or_insert(now) + self.timer.delay => {
                return None;
            }
            // Its node may be alive, but has not spoken for this group.
            Some(leader) => self.suspect_leader(leader, node_state),
            None => {}
        }
        // The timeout for the result of a vote begins when that vote is sent. Another voter with such
        // a disk may need twice as long, since it first finishes the sync that is in progress.
        if self.has_unsynced_vote(node_state) {
            let elapsed = now - self.timer.started_at.replace(now).unwrap_or(now);
            self.timer.delay = (self.timer.delay + 2 * elapsed).min(MAX_VOTE_TIMEOUT);
            return None;
        }
        if now >= self.get_campaign_time(node_state) {
            // A replica whose sync has stalled would win the pre-vote, and then not get its request out.
            if self.core.is_elector() && !self.core.log.is_synced() {
                return None;
            }
            self.start_election(node_state);
        }
        Some(self.get_campaign_time(node_state))
    }

    fn start_election(&mut self, node_state: &mut NodeState) {
        let previous_role = std::mem::replace(&mut self.role, Role::Follower(Follower::default()));
        self.become_follower(self.core.term);
        if !self.core.target.voters.contains(&self.core.node) {
            for node in self.core.list_peers(self.last_leader) {
                self.core
                    .send(node, Body::CheckMembership { sender: self.core.identity.incarnation });
            }
        }
        self.jitter = node_state.random.random();
        if self.core.is_elector() {
            self.campaign(VoteKind::PreVote);
        }
        if let (Role::Candidate(previous), Role::Candidate(next)) = (previous_role, &mut self.role)
            && next.is_pre_vote()
        {
            next.pending_campaign = previous.into_pending_campaign();
        }
    }

    pub fn campaign(&mut self, kind: VoteKind) {
        // A committed change must be applied first, since it may have demoted this replica.
        let commit = self.core.log.commit().index;
        let is_current =
            self.core.log.pending_memberships().iter().all(|pending| pending.index > commit);
        if is_current && self.core.log.last() >= self.core.vote_floor {
            self.role = Role::Candidate(Candidate::new(&mut self.core, kind));
            // Votes wait for syncs, and a repeated campaign would discard them. A pre-vote costs nothing.
            self.timer = ElectionTimer::new(if kind == VoteKind::PreVote {
                Duration::ZERO
            } else {
                MAX_TIMEOUT
            });
            self.count_votes();
        }
    }

    fn count_votes(&mut self) {
        let Role::Candidate(candidate) = &self.role else { return };
        match (candidate.has_won(&self.core), candidate.is_pre_vote()) {
            (true, true) => self.campaign(VoteKind::Vote),
            (true, false) => {
                let mut leader = Leader::new(&mut self.core, candidate.list_last_indexes());
                leader.predecessor = self.last_leader.replace(self.core.node);
                self.role = Role::Leader(Box::new(leader));
            }
            (false, _) if candidate.has_lost(&self.core) => self.become_follower(self.core.term),
            (false, _) => {}
        }
    }

    pub fn handle_timeout_now(&mut self, origin: Origin, node_state: &NodeState) {
        let is_able = self.core.is_voter()
            && self.core.log.is_synced()
            && self.core.is_trusted()
            && self.is_fit_to_lead(node_state);
        if is_able && origin.term == self.core.term && matches!(self.role, Role::Follower(_)) {
            self.campaign(VoteKind::Transfer);
        }
    }

    /// Returns whether a request for a later term must be ignored, because this replica has a live leader.
    fn protect_leader(
        &mut self,
        origin: Origin,
        request: VoteRequest,
        node_state: &NodeState,
    ) -> bool {
        // A leader that campaigns has restarted or stepped down.
        self.suspect_leader(origin.node, node_state);
        // A slow leader stays while it cannot tell that a quorum is faster, which this request shows.
        if let Some(leader) = self.get_leader().filter(|it| node_state.is_slow(*it))
            && let voters = [origin.node, self.core.node]
            && !voters.iter().any(|voter| node_state.is_slow(*voter))
            && !voters.iter().all(|voter| node_state.is_demoted(*voter))
        {
            self.suspect_leader(leader, node_state);
        }
        match (&mut self.role, request.kind) {
            (Role::Candidate(_) | Role::Follower(Follower { leader: None, .. }), _)
            | (_, VoteKind::Transfer) => false,
            // A voter that has won a pre-vote has entered the next term, which ends this one anyway.
            (_, VoteKind::Vote) => !self.core.membership.voters.contains(&origin.node),
            (Role::Follower(follower), VoteKind::PreVote) => {
                follower.deferred_pre_vote = Some((origin, request));
                true
            }
            (Role::Leader(leader), VoteKind::PreVote) => {
                leader.request_heartbeat();
                true
            }
        }
    }

    pub fn handle_vote_request(
        &mut self,
        origin: Origin,
        request: VoteRequest,
        node_state: &NodeState,
    ) {
        let (is_pre_vote, is_later) =
            (request.kind == VoteKind::PreVote, origin.term > self.core.term);
        // No vote is repeated, even for the same node, which may have led that term and forgotten it.
        let is_open = is_later || (origin.term == self.core.term && self.core.vote.is_none());
        // An initial voter votes in the first election only after it has created the first entry. Its vote
        // is then evidence that its disk was not wiped: see `Replica::handle_message`.
        let is_premature = request.last.index == 1 && self.core.is_blank();
        if request.last < self.core.vote_floor
            || is_premature
            || !(is_open || is_pre_vote)
            || (is_later && self.protect_leader(origin, request, node_state))
            // The grant would follow a vote that may elect a leader, and then depose that leader.
            || (is_pre_vote && self.has_unsynced_vote(node_state))
        {
            return;
        }
        let last = self.core.log.last();
        let get_priority = |node, last| (!node_state.is_slow(node), last, node);
        match &mut self.role {
            _ if is_later && !is_pre_vote => self.become_follower(origin.term),
            // Two pre-votes that cross would both succeed and split the vote, so one side gives way.
            Role::Candidate(candidate) if is_later && candidate.is_pre_vote() => {
                candidate.is_deferring |= node_state.is_peer_healthy(origin.node)
                    && request.last >= last
                    && get_priority(origin.node, request.last) > get_priority(self.core.node, last)
            }
            _ => {}
        }
        // It cannot lead, so insisting on its longer log could block every election. It votes as an empty disk would.
        let is_waived = self.core.corruption == Corruption::Checkpoint && request.last < last;
        let is_granted = is_open
            && (is_later || self.get_leader().is_none())
            && (request.last >= last || is_waived);
        if is_granted && !is_pre_vote {
            self.become_follower(origin.term);
            self.core.vote = Some(origin.node);
        }
        // The candidate's log is too short, so waiting for its campaign would be in vain.
        let is_awaiting_rank =
            self.timer.is_staggered && (self.timer.delay.is_zero() || !is_pre_vote);
        if is_later && !is_granted && is_awaiting_rank && matches!(self.role, Role::Follower(_)) {
            self.timer =
                ElectionTimer { is_staggered: false, ..ElectionTimer::new(Duration::ZERO) };
        }
        let response = VoteResponse {
            is_pre_vote,
            is_granted,
            candidate: request.candidate,
            trust: if is_waived { Trust::Stale } else { self.core.identity.trust },
            commit: self.core.log.commit(),
            last_index: last.index,
        };
        let term = if is_granted { origin.term } else { self.core.term };
        self.core.send_in_term(origin.node, term, Body::VoteResponse(response));
        // It may be of a membership entry that this replica must apply before any election can succeed.
        if !is_granted && self.as_leader().is_none() {
            self.core.log.commit_if_present(request.commit);
        }
        // The candidate takes this learner for a voter, and may be unable to win without it. So the
        // learner leads until the voters have its longer log.
        if is_later
            && !is_granted
            && self.core.membership.learners.contains(&self.core.node)
            && self.core.log.is_synced()
            && matches!(self.role, Role::Follower(_))
        {
            self.campaign(VoteKind::PreVote);
        }
    }

    pub fn handle_vote_response(&mut self, origin: Origin, response: VoteResponse) {
        if response.candidate != self.core.identity.incarnation {
            return;
        }
        if !response.is_granted && origin.term > self.core.term {
            self.become_follower(origin.term);
        }
        if let Role::Candidate(candidate) = &mut self.role {
            candidate.record_response(&self.core, origin, response);
            if !response.is_granted {
                self.core.log.commit_if_present(response.commit);
            }
            self.count_votes();
        }
    }
}
