//! Campaigns and votes.

use std::collections::BTreeMap;

use jovial_types::NodeId;
use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use rand::Rng;

use super::Trust;
use super::group::{Corruption, Replica};
use super::message::{Origin, RequestEcho, VoteKind, VoteRequest, VoteResponse};
use super::node_state::NodeState;
use super::timing::{CAMPAIGN_STAGGER_TICKS, FAILURE_TICKS};

#[derive(Default)]
pub struct Election {
    /// The latest leader that this replica knew. It campaigns last.
    pub last_leader: Option<NodeId>,
    /// The role and term in which `grants` were received.
    ballot: (StateRole, u64),
    /// Votes that `raft` has not seen. It would count a plain majority, so it gets them only once they are a quorum.
    grants: BTreeMap<NodeId, VoteResponse>,
    /// The current pre-vote was given up in favor of a rival's.
    is_deferring: bool,
    /// A random number below `FAILURE_TICKS`, drawn for each campaign.
    jitter_ticks: u32,
}

impl Replica {
    pub(super) fn tick_election(&mut self, node_state: &mut NodeState) {
        self.raft.election_elapsed += 1;
        self.campaign_if_due(node_state);
    }

    /// Skips the election timeout if `node` is the leader.
    pub(super) fn suspect_leader(&mut self, node: NodeId, node_state: &mut NodeState) {
        if self.leadership.is_none()
            && self.get_leader() == Some(node)
            && !self.checkpoints.is_installing()
        {
            self.raft.leader_id = raft::INVALID_ID;
            self.raft.election_elapsed = FAILURE_TICKS as usize;
            self.campaign_if_due(node_state);
        }
    }

    fn is_fit_to_lead(&self, node_state: &NodeState) -> bool {
        node_state.is_healthy() && self.corruption == Corruption::None
    }

    /// Returns the number of voters that campaign before this one.
    fn get_campaign_rank(&self, node_state: &NodeState) -> u32 {
        let voters = &self.membership.voters;
        let get_order = |node: NodeId| {
            let is_suspect =
                self.election.last_leader == Some(node) || !node_state.is_reachable(node);
            // The rotation spreads the leaderships of a failed node over the others.
            let rotation = (voters.partition_point(|voter| *voter < node) + self.group.0 as usize)
                % voters.len();
            (is_suspect, self.target.preferred_leader != Some(node), rotation)
        };
        voters.iter().filter(|voter| get_order(**voter) < get_order(self.node)).count() as u32
    }

    fn get_timeout_ticks(&self, node_state: &NodeState) -> u32 {
        let rank = self.get_campaign_rank(node_state);
        let jitter_ticks = self.election.jitter_ticks;
        // An unfit replica still campaigns in the end, since it may have the only complete log.
        let penalty_ticks = if self.is_fit_to_lead(node_state) { 0 } else { 2 * FAILURE_TICKS };
        penalty_ticks
            + match self.raft.state {
                StateRole::PreCandidate => 1 + rank + jitter_ticks % 3,
                StateRole::Candidate => FAILURE_TICKS + jitter_ticks,
                StateRole::Follower | StateRole::Leader => {
                    FAILURE_TICKS + rank * CAMPAIGN_STAGGER_TICKS
                }
            }
    }

    fn campaign_if_due(&mut self, node_state: &mut NodeState) {
        let elapsed_ticks = self.raft.election_elapsed as u32;
        let has_live_leader =
            self.raft.state == StateRole::Follower && elapsed_ticks < FAILURE_TICKS;
        if has_live_leader || elapsed_ticks < self.get_timeout_ticks(node_state) {
            return;
        }
        let is_voter = self.raft.promotable();
        // `raft` requires a new leader's log to be synced.
        if is_voter && self.raft.raft_log.persisted < self.log().last().index {
            return;
        }
        self.raft.leader_id = raft::INVALID_ID;
        self.raft.election_elapsed = 0;
        self.check_membership();
        // A sole voter wins without a message, so the quorum rule has to be checked here.
        let is_stale_sole_voter =
            self.membership.voters.len() == 1 && self.identity.trust == Trust::Stale;
        if is_voter && !is_stale_sole_voter {
            self.election.grants.clear();
            self.election.is_deferring = false;
            self.election.jitter_ticks = node_state.random.random_range(0..FAILURE_TICKS);
            self.step(
                Message { msg_type: MessageType::MsgHup, ..Message::default() },
                RequestEcho::None,
            );
        }
    }

    pub(super) fn handle_timeout_now(&mut self, origin: Origin, node_state: &NodeState) {
        let is_synced = self.raft.raft_log.persisted == self.log().last().index;
        if is_synced && self.identity.trust == Trust::Trusted && self.is_fit_to_lead(node_state) {
            self.step(origin.to_raft(MessageType::MsgTimeoutNow), RequestEcho::None);
        }
    }

    pub(super) fn handle_vote_request(
        &mut self,
        origin: Origin,
        mut request: VoteRequest,
        node_state: &NodeState,
    ) {
        // `raft` would repeat a vote for the same node, which may have led that term and forgotten it.
        let has_voted = origin.term == self.raft.term && self.raft.vote != raft::INVALID_ID;
        if request.last < self.vote_floor || (has_voted && request.kind != VoteKind::PreVote) {
            return;
        }
        if origin.term > self.raft.term && self.get_leader() == Some(origin.node) {
            // A leader that campaigns has restarted or stepped down.
            self.raft.leader_id = raft::INVALID_ID;
        }
        // Two pre-votes that cross would both succeed and split the vote, so one side gives way.
        if (self.raft.state, request.kind) == (StateRole::PreCandidate, VoteKind::PreVote)
            && origin.term > self.raft.term
            && node_state.is_peer_healthy(origin.node)
            && (request.last, origin.node) > (self.log().last(), self.node)
        {
            self.election.is_deferring = true;
        }
        let mut trust = self.identity.trust;
        // It cannot lead, so insisting on its longer log could block every election. It votes as an empty disk would.
        if self.corruption == Corruption::Checkpoint && request.last < self.log().last() {
            (request.last, trust) = (self.log().last(), Trust::Stale);
        }
        self.step(
            request.into_raft(origin),
            RequestEcho::Vote { candidate: request.candidate, trust },
        );
    }

    pub(super) fn handle_vote_response(&mut self, origin: Origin, response: VoteResponse) {
        if response.candidate != self.identity.incarnation {
            return;
        }
        if !response.is_granted {
            return self.step(response.into_raft(origin), RequestEcho::None);
        }
        let ballot = match response.is_pre_vote {
            true => (StateRole::PreCandidate, origin.term - 1),
            false => (StateRole::Candidate, origin.term),
        };
        if ballot != (self.raft.state, self.raft.term)
            || (response.is_pre_vote && self.election.is_deferring)
        {
            return;
        }
        if std::mem::replace(&mut self.election.ballot, ballot) != ballot {
            self.election.grants.clear();
        }
        self.election.grants.insert(origin.node, response);
        let supporters = self.election.grants.iter().map(|(node, grant)| (*node, grant.trust));
        if self.has_quorum(supporters.chain([(self.node, self.identity.trust)])) {
            for (node, grant) in std::mem::take(&mut self.election.grants) {
                self.step(grant.into_raft(Origin { node, ..origin }), RequestEcho::None);
            }
        }
    }
}
