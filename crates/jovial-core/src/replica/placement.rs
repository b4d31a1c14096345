//! Moves a group toward its target, one safe step at a time.
//!
//! A node joins as a learner and is promoted when it has caught up. Only then is another voter
//! removed. A leader never removes itself: it transfers its leadership first.

use std::collections::BTreeSet;

use jovial_types::NodeId;
use raft::eraftpb::MessageType;

use super::Position;
use super::group::{Corruption, Replica};
use super::membership::Membership;
use super::message::{Body, Incarnation, Origin, RequestEcho};
use super::node_state::NodeState;
use super::timing::{STABLE_TICKS, TRANSFER_TICKS};

/// Added to the term in a forced recovery, so that no election of the lost voters has reached it.
pub(crate) const FORCED_TERM_INCREMENT: u64 = 1 << 20;

/// Added to the term of a vouched replica. If the operator is wrong, a forgotten term is then not
/// used again, so replicas that diverge notice it.
const VOUCHED_TERM_INCREMENT: u64 = 1 << 10;

impl Replica {
    pub(super) fn reconcile_placement(&mut self, node_state: &mut NodeState) {
        let Some(leadership) = &mut self.leadership else { return };
        if self.raft.lead_transferee.is_some() {
            if leadership.transfer_ticks >= TRANSFER_TICKS {
                (leadership.transfer_ticks, leadership.has_aborted_transfer) = (0, true);
                self.raft.abort_leader_transfer();
                self.suspend_leadership();
            }
            return;
        }
        let can_transfer =
            !leadership.has_aborted_transfer || leadership.transfer_ticks >= STABLE_TICKS;
        if !leadership.is_ready || self.raft.has_pending_conf() {
            return;
        }
        if can_transfer && let Some(successor) = self.choose_successor(node_state) {
            return self.transfer_leadership(successor);
        }
        if let Some(next) = self.plan_membership(node_state) {
            tracing::info!(group = %self.group, voters = ?next.voters, learners = ?next.learners, "changing membership");
            let entry = next.to_entry(0, 0);
            self.raft.pending_conf_index = self.append_entry(entry.kind, entry.data);
        }
    }

    /// Returns the voter that should lead instead of this one.
    fn choose_successor(&self, node_state: &mut NodeState) -> Option<NodeId> {
        let target = &self.target;
        let is_eligible = |node: &NodeId| *node != self.node && self.is_caught_up(*node);
        let eligible = self.membership.voters.iter().copied().filter(is_eligible);
        let is_yielding = self.leadership.as_ref().is_some_and(|leadership| leadership.is_yielding);
        if is_yielding || !node_state.is_healthy() || self.corruption != Corruption::None {
            let healthy = eligible.filter(|node| node_state.is_peer_healthy(*node));
            return healthy.max_by_key(|node| {
                (target.preferred_leader == Some(*node), self.get_matched(*node))
            });
        }
        let is_leaving = !target.voters.contains(&self.node);
        let successor = eligible
            .filter(|node| target.voters.contains(node) && node_state.is_peer_stable(*node))
            .filter(|node| {
                is_leaving
                    || (target.preferred_leader == Some(*node)
                        && !node_state.is_peer_lagging(*node))
            })
            .max_by_key(|node| target.preferred_leader == Some(*node))?;
        node_state.transfer_budget = node_state.transfer_budget.checked_sub(1)?;
        Some(successor)
    }

    fn transfer_leadership(&mut self, successor: NodeId) {
        tracing::debug!(group = %self.group, %successor, "transferring leadership");
        if let Some(leadership) = &mut self.leadership {
            leadership.transfer_ticks = 0;
        }
        self.step(
            Origin { node: successor, term: 0 }.to_raft(MessageType::MsgTransferLeader),
            RequestEcho::None,
        );
    }

    /// Returns the next membership on the way to the target.
    fn plan_membership(&self, node_state: &NodeState) -> Option<Membership> {
        let (current, target) = (&self.membership, &self.target.voters);
        if target.is_empty() {
            return None;
        }
        if let Some(learner) = current.learners.iter().find(|node| !target.contains(node)) {
            return Some(current.without(*learner));
        }
        if let Some(missing) = target.iter().find(|node| !current.contains(**node)) {
            return Some(current.with_learner(*missing));
        }
        let is_reliable = |node| {
            node == self.node || (self.is_caught_up(node) && node_state.is_peer_responsive(node))
        };
        let mut surplus: Vec<NodeId> =
            current.voters.iter().copied().filter(|node| !target.contains(node)).collect();
        surplus.retain(|node| *node != self.node && current.voters.len() > target.len());
        surplus.sort_by_key(|node| is_reliable(*node));
        let removals = surplus.iter().map(|node| current.without(*node));
        let ready_learners = current.learners.iter().filter(|node| is_reliable(**node));
        let mut candidates = removals.chain(ready_learners.map(|node| current.with_voter(*node)));
        candidates.find(|next| {
            next.voters.iter().filter(|node| is_reliable(**node)).count() > next.voters.len() / 2
        })
    }

    pub(super) fn apply_membership(&mut self, next: Membership) {
        // A leader can inherit the entry that removes it, and `raft` panics if it then commits again.
        if self.leadership.is_some() && !next.voters.contains(&self.node) {
            self.resign();
        }
        for change in self.membership.list_changes(&next) {
            if let Err(error) = self.raft.apply_conf_change(&change) {
                panic!(
                    "invalid membership change: group={}, next={next:?}, error={error}",
                    self.group
                );
            }
        }
        self.membership = next;
        self.update_followers();
        self.collect_raft_output(RequestEcho::None);
    }

    /// Asks every node that may lead the group whether this replica is still a member.
    pub(super) fn check_membership(&mut self) {
        if self.target.voters.contains(&self.node) {
            return;
        }
        let known = self
            .membership
            .nodes()
            .chain(self.target.voters.iter().copied())
            .chain(self.election.last_leader);
        for node in known.filter(|node| *node != self.node).collect::<BTreeSet<_>>() {
            self.send(node, Body::CheckMembership { sender: self.identity.incarnation });
        }
    }

    pub(super) fn handle_check_membership(&mut self, node: NodeId, sender: Incarnation) {
        let is_ready = self.leadership.as_ref().is_some_and(|leadership| leadership.is_ready);
        if is_ready && !self.raft.has_pending_conf() && !self.membership.contains(node) {
            self.send(
                node,
                Body::NotMember { recipient: sender, applied: self.get_position(self.applied()) },
            );
        }
    }

    /// An entry after `applied` would show that the answer is outdated and the replica was added again.
    pub(super) fn handle_not_member(&mut self, recipient: Incarnation, applied: Position) {
        let is_current = recipient == self.identity.incarnation && self.log().last() <= applied;
        if is_current && self.get_leader().is_none() && !self.target.voters.contains(&self.node) {
            tracing::info!(group = %self.group, "destroying a replica that was removed from its group");
            self.destruction = Some(applied);
        }
    }

    /// Trusts the disk on an operator's word.
    pub(super) fn accept_vouching(&mut self) {
        let term = self.raft.term + VOUCHED_TERM_INCREMENT;
        self.raft.become_follower(term, raft::INVALID_ID);
        self.become_trusted();
        self.collect_raft_output(RequestEcho::None);
    }

    /// Declares the whole local log committed, and this replica the only voter. Refuses if the group has a leader.
    pub(super) fn force_sole_voter(&mut self) -> bool {
        let is_usable =
            self.corruption != Corruption::Checkpoint && !self.checkpoints.is_installing();
        if !is_usable || self.get_leader().is_some() || self.log().last().index == 0 {
            return false;
        }
        let (term, index) = (self.raft.term + FORCED_TERM_INCREMENT, self.log().last().index + 1);
        tracing::warn!(group = %self.group, term, index, "forcing this replica to be the only voter");
        self.raft.become_follower(term, raft::INVALID_ID);
        self.raft
            .raft_log
            .append(&[Membership::from_voters(&[self.node]).to_entry(term, index).into_raft()]);
        self.raft.raft_log.commit_to(index);
        self.become_trusted();
        self.collect_raft_output(RequestEcho::None);
        true
    }
}
