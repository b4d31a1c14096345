//! Moves a group toward its target, one safe step at a time.
//!
//! A node joins as a learner. When all new voters have caught up, one entry promotes them and demotes
//! those that leave, so the group survives every fault that both its start and its target survive. The
//! next entry removes a demoted voter, and so tells a quorum that it is no longer needed. A leader that
//! leaves transfers its leadership first. The target's own learners join last, and are not promoted.

use jovial_types::NodeId;

use super::durable::EntryKind;
use super::leader::Leader;
use super::membership::Membership;
use super::node_state::NodeState;
use super::raft_core::RaftCore;
use crate::storage::DiskLevel;

/// Starts the next leadership transfer or membership change, if none is in progress.
pub fn reconcile_placement(leader: &mut Leader, core: &mut RaftCore, node_state: &mut NodeState) {
    if !leader.is_ready()
        || leader.transferee().is_some()
        || !core.log.pending_memberships().is_empty()
    {
        return;
    }
    if leader.can_transfer()
        && let Some(successor) = choose_successor(leader, core, node_state)
    {
        tracing::debug!(group = %core.group, %successor, "transferring leadership");
        leader.start_transfer(successor);
    } else if let Some(next) = plan_membership(leader, core, node_state) {
        tracing::info!(group = %core.group, voters = ?next.voters, learners = ?next.learners, "changing membership");
        leader.append_entry(core, EntryKind::Membership, next.encode());
    }
}

/// Returns the voter that should lead instead of this one.
fn choose_successor(
    leader: &Leader,
    core: &RaftCore,
    node_state: &mut NodeState,
) -> Option<NodeId> {
    let target = &core.target;
    let is_preferred = |node: &NodeId| target.preferred_leader == Some(*node);
    let is_eligible = |node: &NodeId| *node != core.node && leader.is_caught_up(core, *node);
    let eligible = core.membership.voters.iter().copied().filter(is_eligible);
    let has_space = |node: &NodeId| node_state.get_peer_disk_level(*node) == DiskLevel::Normal;
    let healthy = eligible.clone().filter(|node| node_state.is_peer_healthy(*node));
    let get_rank =
        |node: &NodeId| (has_space(node), is_preferred(node), leader.get_matched(core, *node));
    if leader.is_yielding || node_state.is_shutting_down || node_state.is_unfit || core.is_corrupt()
    {
        return healthy.max_by_key(get_rank);
    }
    if node_state.is_sync_stalled {
        // A peer whose syncs are as slow is healthy between two of them.
        return healthy.filter(|node| node_state.is_peer_stable(*node)).max_by_key(get_rank);
    }
    if node_state.disk_level != DiskLevel::Normal
        && let staying = healthy.filter(|node| has_space(node) && target.voters.contains(node))
        && let Some(successor) = staying.max_by_key(get_rank)
    {
        return Some(successor);
    }
    let is_leaving = !target.voters.contains(&core.node);
    let successor = eligible
        .filter(|node| target.voters.contains(node) && node_state.is_peer_stable(*node))
        .filter(|node| {
            is_leaving
                || (is_preferred(node)
                    && has_space(node)
                    && !node_state.is_peer_lagging(*node)
                    && !node_state.is_demoted(*node))
        })
        .max_by_key(|node| (has_space(node), !node_state.is_demoted(*node), is_preferred(node)))?;
    node_state.transfer_budget = node_state.transfer_budget.checked_sub(1)?;
    Some(successor)
}

/// Returns the next membership on the way to the target.
fn plan_membership(leader: &Leader, core: &RaftCore, node_state: &NodeState) -> Option<Membership> {
    let (current, target) = (&core.membership, &core.target.voters);
    if target.is_empty() {
        return None;
    }
    let is_expected = |node: &NodeId| target.contains(node) || core.target.learners.contains(node);
    if let Some(learner) = current.learners.iter().find(|node| !is_expected(node)) {
        return Some(current.without(*learner));
    }
    if let Some(missing) = target.iter().find(|node| !current.contains(**node)) {
        return Some(current.with_learner(*missing));
    }
    let next = plan_voters(leader, core, node_state).map(|voters| current.with_voters(&voters));
    // One copy at a time ends soonest, and a change of leader repeats only that one. A voter that
    // is missing goes first, and a learner that is down holds up no other.
    let mut missing_learners = core.target.learners.iter().filter(|node| !current.contains(**node));
    let is_copying =
        |node: &NodeId| node_state.is_reachable(*node) && !leader.is_caught_up(core, *node);
    let is_complete = target.iter().all(|node| current.voters.contains(node))
        && !current.learners.iter().any(is_copying);
    next.or_else(|| Some(current.with_learner(*missing_learners.find(|_| is_complete)?)))
}

/// Returns the next voters on the way to the target, all of whose voters are members.
fn plan_voters(leader: &Leader, core: &RaftCore, node_state: &NodeState) -> Option<Vec<NodeId>> {
    let (current, target) = (&core.membership.voters, &core.target.voters);
    let is_reliable = |node: &NodeId| {
        *node == core.node
            || (leader.is_caught_up(core, *node) && node_state.is_peer_healthy(*node))
    };
    let (staying, mut leaving): (Vec<NodeId>, Vec<_>) =
        current.iter().partition(|node| target.contains(node));
    let joining = target.iter().copied().filter(|node| !current.contains(node));
    let (ready, unready): (Vec<NodeId>, Vec<_>) = joining.partition(is_reliable);
    let voters = if unready.is_empty() {
        let can_succeed = |node: &NodeId| is_reliable(node) && node_state.is_peer_stable(*node);
        let should_wait = leaving.contains(&core.node)
            && (staying.iter().any(can_succeed) || !ready.iter().any(can_succeed));
        if should_wait || (leaving.is_empty() && ready.is_empty()) {
            return None;
        }
        target.clone()
    } else {
        // A part of the change could put a majority into one zone. It is made only where it costs no
        // redundancy: in place of a voter that is down, or in a group that survives no fault.
        let promoted = *ready.first()?;
        match leaving.iter().position(|it| *it != core.node && !node_state.is_reachable(*it)) {
            Some(index) => leaving[index] = promoted,
            None if current.len() < 3 => leaving.push(promoted),
            None => return None,
        }
        [staying, leaving].concat()
    };
    (voters.iter().filter(|node| is_reliable(node)).count() > voters.len() / 2).then_some(voters)
}
