//! A Raft group whose followers complete commits, with changes of membership, disk loss and
//! rejoins.
//!
//! Each term keeps the history of what its leader sent, and any part of it may be delivered at any
//! later time, any number of times. An election is one step: `disk_recovery` has the separate
//! votes. A membership takes effect when it is applied. A leader may count an acknowledgement after
//! its sender has lost its disk.
//!
//! Only a trusted leader sends the notice of its own sync. That has no counterexample at these
//! bounds, because a recovering leader of three voters was elected by both others.

use self::Rule::*;
use crate::contains_bit;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::Property;

/// The voters after 0, 1 and 2 membership entries.
type VoterSets = [u8; 3];

/// Node 3 is promoted, and then node 1 is removed.
const SINGLE_STEPS: VoterSets = [0b0111, 0b1111, 0b1101];
/// Node 3 replaces node 1 in one entry, and then node 1 replaces node 0.
const JOINT_STEPS: VoterSets = [0b0111, 0b1101, 0b1110];

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    SendNoticeAfterLeaderSync,
    CommitAfterFollowerSync,
    /// A follower commits only if its term is the entry's and the notice's.
    RequireEqualTerms,
    RequireTrustedFollower,
    RequireVoter,
    RequireThreeVoters,
    RequireNoPendingMembership,
    /// A leader with an unapplied membership entry needs a quorum of that membership too.
    CommitUnderBothMemberships,
    /// A candidate with an unapplied membership entry needs a quorum of that membership too.
    ElectUnderBothMemberships,
    /// A voter of only the unapplied membership campaigns too.
    CampaignAsPendingVoter,
    /// A learner campaigns if it has refused a vote for its longer log.
    CampaignAsLearner,
    /// A recovering replica is trusted only once its rejoin entry is committed.
    CommitRejoinEntry,
}

#[derive(Clone, Copy, Debug)]
struct Scenario {
    node_count: usize,
    term_count: u8,
    max_entry_count: u8,
    max_membership_count: usize,
    max_crash_count: u8,
    max_disk_loss_count: u8,
    has_rejoins: bool,
    voter_sets: VoterSets,
    /// The sets of nodes whose loss must leave a candidate that can win.
    zones: &'static [u8],
}

/// Each entry is twice its term, plus 1 for a membership entry.
#[derive(Clone, Copy, Default, Hash)]
struct Log {
    entries: [u8; 4],
    length: u8,
}

impl Log {
    fn get_prefix(&self, length: u8) -> Log {
        let mut prefix = Log { entries: self.entries, length };
        prefix.entries[length as usize..].fill(0);
        prefix
    }

    fn count_common(&self, other: &Log) -> u8 {
        (0..self.length.min(other.length) as usize)
            .take_while(|i| self.entries[*i] == other.entries[*i])
            .count() as u8
    }

    fn get_term(&self, index: u8) -> u8 {
        if index == 0 { 0 } else { self.entries[index as usize - 1] / 2 }
    }

    fn get_last_position(&self) -> (u8, u8) {
        (self.get_term(self.length), self.length)
    }

    fn count_memberships(&self, length: u8) -> usize {
        self.entries[..length as usize].iter().filter(|entry| **entry % 2 == 1).count()
    }

    /// Returns the index of the last membership entry but one. Its leader had applied it.
    fn find_implied_commit(&self) -> u8 {
        let count = self.count_memberships(self.length).saturating_sub(1);
        (0..=self.length).find(|index| self.count_memberships(*index) == count).unwrap()
    }
}

#[derive(Clone, Copy, Default, Hash)]
struct Node {
    term: u8,
    is_leader: bool,
    is_recovering: bool,
    log: Log,
    synced: u8,
    applied: u8,
}

#[derive(Clone, Copy, Default, Hash)]
struct TermHistory {
    leader: u8,
    log: Log,
    /// The highest index in a notice of the leader's own sync.
    notice: u8,
    commit: u8,
    /// The highest index that each trusted follower acknowledged.
    matched: [u8; 4],
    /// The same for each recovering follower.
    recovering_matched: [u8; 4],
    /// For each recovering follower, an entry that was appended after the leader heard it, or 0.
    rejoin_indexes: [u8; 4],
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    nodes: [Node; 4],
    /// Indexed by the term less 1.
    terms: [TermHistory; 4],
    latest_term: u8,
    entry_count: u8,
    crash_count: u8,
    disk_loss_count: u8,
    /// The longest prefix that any replica has applied, and so may have acknowledged.
    acknowledged: Log,
}

#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "only a counterexample prints the fields")]
enum Action {
    AppendCommand(u8),
    AppendMembership(u8),
    AppendRejoin { node: u8, follower: u8 },
    Rejoin(u8),
    Receive { node: u8, term: u8, length: u8 },
    Sync(u8),
    LeaderCommit { node: u8, index: u8 },
    FollowerCommit { node: u8, index: u8 },
    LearnCommit { node: u8, index: u8 },
    Elect { node: u8, supporter_mask: u8 },
    Crash(u8),
    LoseDisk(u8),
    LoseZone,
}

/// Returns whether the `trusted` and the `recovering` supporters are a quorum of `voters`, as in
/// `replica/quorum.rs`.
fn has_quorum(voters: u8, trusted: u8, recovering: u8) -> bool {
    let discount = (recovering & !trusted & voters).count_ones().max(1);
    (trusted & voters).count_ones() > voters.count_ones() / 2
        || ((trusted | recovering) & voters).count_ones()
            >= voters.count_ones().div_ceil(2) + discount
}

fn select_nodes(predicate: impl Fn(usize) -> bool) -> u8 {
    (0..4).filter(|node| predicate(*node)).fold(0, |mask, node| mask | 1 << node)
}

/// Records the acknowledgement, or the leader's notice, that follows a sync.
fn record_sync(state: &mut State, id: usize) {
    let node = state.nodes[id];
    let Some(history) = (node.term as usize).checked_sub(1).map(|it| &mut state.terms[it]) else {
        return;
    };
    if node.is_leader && !node.is_recovering {
        history.notice = history.notice.max(node.synced);
    } else if history.leader as usize != id {
        let index = node.log.count_common(&history.log).min(node.synced);
        let matched =
            if node.is_recovering { &mut history.recovering_matched } else { &mut history.matched };
        matched[id] = matched[id].max(index);
    }
}

fn add_apply_step(
    mut state: State,
    id: usize,
    index: u8,
    action: Action,
    steps: &mut Steps<'_, State>,
) {
    state.nodes[id].applied = index;
    let (prefix, term) = (state.nodes[id].log.get_prefix(index), state.nodes[id].term);
    let is_lost = prefix.count_common(&state.acknowledged) < index.min(state.acknowledged.length)
        || (term..state.latest_term)
            .any(|later| prefix.count_common(&state.terms[later as usize].log) < index);
    if index > state.acknowledged.length {
        state.acknowledged = prefix;
    }
    steps.push(action, state, is_lost.then_some(Property::NoAcknowledgedLoss));
}

/// Appends to the log of the leader `id`, and returns the entry's index.
fn append_entry(state: &mut State, id: usize, is_membership: bool) -> u8 {
    let Node { term, log, .. } = &mut state.nodes[id];
    log.entries[log.length as usize] = *term * 2 + u8::from(is_membership);
    log.length += 1;
    state.terms[*term as usize - 1].log = *log;
    state.entry_count += 1;
    log.length
}

impl Scenario {
    fn get_voters(&self, node: &Node) -> u8 {
        self.voter_sets[node.log.count_memberships(node.applied)]
    }

    fn get_pending_voters(&self, node: &Node) -> u8 {
        self.voter_sets[node.log.count_memberships(node.log.length)]
    }

    /// Returns whether the nodes of `supporter_mask` elect the node `id`.
    fn can_elect(&self, rules: Rules<Rule>, state: &State, id: usize, supporter_mask: u8) -> bool {
        let candidate = state.nodes[id];
        let (voters, pending_voters) =
            (self.get_voters(&candidate), self.get_pending_voters(&candidate));
        let is_current = |it: usize| {
            state.nodes[it].log.get_last_position() <= candidate.log.get_last_position()
        };
        let recovering = supporter_mask & select_nodes(|it| state.nodes[it].is_recovering);
        let trusted = supporter_mask & !recovering;
        contains_bit(supporter_mask, id)
            && supporter_mask & !((voters | pending_voters | 1 << id) & select_nodes(is_current))
                == 0
            && has_quorum(voters, trusted, recovering)
            && (has_quorum(pending_voters, trusted, recovering)
                || !rules.has(ElectUnderBothMemberships))
    }

    /// Returns the nodes among `live_mask` that campaign while they have no leader. The steps of the
    /// model let any node campaign.
    fn find_candidates(&self, rules: Rules<Rule>, state: &State, live_mask: u8) -> u8 {
        let get_electors = |id: usize| {
            self.get_voters(&state.nodes[id]) | self.get_pending_voters(&state.nodes[id])
        };
        let get_position = |id: usize| state.nodes[id].log.get_last_position();
        let mut candidates = live_mask
            & select_nodes(|id| match rules.has(CampaignAsPendingVoter) {
                true => contains_bit(get_electors(id), id),
                false => contains_bit(self.get_voters(&state.nodes[id]), id),
            });
        for _ in (0..self.node_count).filter(|_| rules.has(CampaignAsLearner)) {
            let is_refused_by = |id, candidate| {
                contains_bit(candidates, candidate)
                    && contains_bit(get_electors(candidate), id)
                    && get_position(id) > get_position(candidate)
            };
            candidates |= live_mask & select_nodes(|id| (0..4).any(|it| is_refused_by(id, it)));
        }
        candidates
    }

    fn survives_each_zone(&self, rules: Rules<Rule>, state: &State) -> bool {
        self.zones.iter().all(|zone| {
            let candidates = self.find_candidates(rules, state, !zone);
            let mut supporter_masks = (0..1u8 << self.node_count).filter(|mask| mask & zone == 0);
            supporter_masks.any(|mask| {
                (0..4).any(|id| {
                    contains_bit(candidates, id) && self.can_elect(rules, state, id, mask)
                })
            })
        })
    }

    fn add_leader_steps(
        &self,
        rules: Rules<Rule>,
        state: &State,
        id: usize,
        steps: &mut Steps<'_, State>,
    ) {
        let node = state.nodes[id];
        let term_index = node.term as usize - 1;
        // The first leader is ready. A later one has applied an entry of its term.
        let is_ready = node.term == 1 || node.log.get_term(node.applied) == node.term;
        let membership_count = node.log.count_memberships(node.log.length);
        let can_change = is_ready
            && contains_bit(self.get_voters(&node), id)
            && self.get_voters(&node) == self.get_pending_voters(&node)
            && membership_count < self.max_membership_count
            && (id != 1 || self.voter_sets != SINGLE_STEPS);
        if state.entry_count < self.max_entry_count {
            steps.add(Action::AppendCommand(id as u8), |next| _ = append_entry(next, id, false));
            if can_change {
                steps.add(Action::AppendMembership(id as u8), |next| {
                    _ = append_entry(next, id, true)
                });
            }
        }
        for index in (node.applied + 1..=node.log.length)
            .filter(|index| node.log.get_term(*index) == node.term)
        {
            let history = &state.terms[term_index];
            let own = u8::from(node.synced >= index) << id;
            let mut trusted = select_nodes(|it| history.matched[it] >= index);
            let mut recovering = select_nodes(|it| history.recovering_matched[it] >= index);
            *(if node.is_recovering { &mut recovering } else { &mut trusted }) |= own;
            if has_quorum(self.get_voters(&node), trusted, recovering)
                && (has_quorum(self.get_pending_voters(&node), trusted, recovering)
                    || !rules.has(CommitUnderBothMemberships))
            {
                let mut next = *state;
                next.terms[term_index].commit = index;
                add_apply_step(
                    next,
                    id,
                    index,
                    Action::LeaderCommit { node: id as u8, index },
                    steps,
                );
            }
        }
    }

    fn add_follower_commits(
        &self,
        rules: Rules<Rule>,
        state: &State,
        id: usize,
        steps: &mut Steps<'_, State>,
    ) {
        let node = state.nodes[id];
        let voters = self.get_voters(&node);
        if (node.is_recovering && rules.has(RequireTrustedFollower))
            || (!contains_bit(voters, id) && rules.has(RequireVoter))
            || (voters.count_ones() != 3 && rules.has(RequireThreeVoters))
            || (voters != self.get_pending_voters(&node) && rules.has(RequireNoPendingMembership))
        {
            return;
        }
        let durable =
            if rules.has(CommitAfterFollowerSync) { node.synced } else { node.log.length };
        for index in node.applied + 1..=durable {
            let term = node.log.get_term(index);
            let history = state.terms[term as usize - 1];
            let notice = if rules.has(SendNoticeAfterLeaderSync) {
                history.notice
            } else {
                history.log.length
            };
            let is_other_voter =
                history.leader as usize != id && contains_bit(voters, history.leader as usize);
            if index <= notice
                && is_other_voter
                && (term == node.term || !rules.has(RequireEqualTerms))
            {
                add_apply_step(
                    *state,
                    id,
                    index,
                    Action::FollowerCommit { node: id as u8, index },
                    steps,
                );
            }
        }
    }

    /// Adds the steps by which the recovering replica `id` becomes trusted.
    fn add_rejoin_steps(
        &self,
        rules: Rules<Rule>,
        state: &State,
        id: usize,
        steps: &mut Steps<'_, State>,
    ) {
        let (node, term_index) = (state.nodes[id], state.nodes[id].term as usize - 1);
        let history = state.terms[term_index];
        let (leader, rejoin_index) =
            (state.nodes[history.leader as usize], history.rejoin_indexes[id]);
        let has_leader = leader.is_leader && leader.term == node.term;
        if has_leader
            && !node.is_leader
            && rejoin_index == 0
            && state.entry_count < self.max_entry_count
        {
            steps.add(Action::AppendRejoin { node: history.leader, follower: id as u8 }, |next| {
                next.terms[term_index].rejoin_indexes[id] =
                    append_entry(next, history.leader as usize, false);
            });
        }
        let is_rejoined = if node.is_leader {
            // The first entry of its term is its own rejoin entry.
            node.log.get_term(node.applied) == node.term
        } else {
            let synced = node.log.count_common(&history.log).min(node.synced);
            rejoin_index > 0
                && (rejoin_index <= history.commit || !rules.has(CommitRejoinEntry))
                && rejoin_index <= synced
        };
        if is_rejoined {
            steps.add(Action::Rejoin(id as u8), |next| next.nodes[id].is_recovering = false);
        }
    }

    fn add_receive_steps(&self, state: &State, id: usize, steps: &mut Steps<'_, State>) {
        let node = state.nodes[id];
        for term in node.term.max(1)..=state.latest_term {
            let history = state.terms[term as usize - 1];
            if history.leader as usize == id {
                continue;
            }
            let common = node.log.count_common(&history.log);
            for length in common + 1..=history.log.length {
                let (mut next, log) = (*state, history.log.get_prefix(length));
                let applied = node.applied.min(common).max(log.find_implied_commit());
                next.nodes[id] = Node {
                    term,
                    is_leader: false,
                    log,
                    synced: node.synced.min(common),
                    applied,
                    ..node
                };
                steps.push(Action::Receive { node: id as u8, term, length }, next, None);
            }
            for index in
                (node.applied + 1..=common.min(history.commit)).filter(|_| term == node.term)
            {
                add_apply_step(
                    *state,
                    id,
                    index,
                    Action::LearnCommit { node: id as u8, index },
                    steps,
                );
            }
        }
    }

    fn add_election_steps(
        &self,
        rules: Rules<Rule>,
        state: &State,
        id: usize,
        steps: &mut Steps<'_, State>,
    ) {
        let candidate = state.nodes[id];
        if state.latest_term == self.term_count || candidate.is_leader {
            return;
        }
        for supporter_mask in
            (0..1u8 << self.node_count).filter(|mask| self.can_elect(rules, state, id, *mask))
        {
            let supporters = || (0..4).filter(|it| contains_bit(supporter_mask, *it));
            let mut next = State { latest_term: state.latest_term + 1, ..*state };
            for supporter in supporters() {
                let node = &mut next.nodes[supporter];
                (node.term, node.is_leader, node.synced) =
                    (next.latest_term, supporter == id, node.log.length);
            }
            next.terms[state.latest_term as usize] =
                TermHistory { leader: id as u8, log: candidate.log, ..TermHistory::default() };
            let is_lost =
                candidate.log.count_common(&state.acknowledged) < state.acknowledged.length;
            steps.push(
                Action::Elect { node: id as u8, supporter_mask },
                next,
                is_lost.then_some(Property::NoAcknowledgedLoss),
            );
        }
    }
}

impl Model for Scenario {
    type State = State;
    type Rule = Rule;

    fn create_initial_state(&self) -> State {
        let mut state = State { latest_term: 1, ..State::default() };
        state.nodes.iter_mut().for_each(|node| node.term = 1);
        state.nodes[0].is_leader = true;
        state
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        if !self.survives_each_zone(rules, state) {
            steps.push(Action::LoseZone, *state, Some(Property::ZoneTolerance));
        }
        for id in 0..self.node_count {
            let node = state.nodes[id];
            if node.is_leader {
                self.add_leader_steps(rules, state, id, steps);
            } else {
                self.add_follower_commits(rules, state, id, steps);
            }
            if self.has_rejoins && node.is_recovering && node.term > 0 {
                self.add_rejoin_steps(rules, state, id, steps);
            }
            self.add_receive_steps(state, id, steps);
            self.add_election_steps(rules, state, id, steps);
            if node.synced < node.log.length {
                let mut next = *state;
                next.nodes[id].synced = node.log.length;
                record_sync(&mut next, id);
                steps.push(Action::Sync(id as u8), next, None);
            }
            if state.crash_count < self.max_crash_count
                && (node.is_leader || node.synced < node.log.length)
            {
                let mut next = State { crash_count: state.crash_count + 1, ..*state };
                next.nodes[id] = Node {
                    is_leader: false,
                    log: node.log.get_prefix(node.synced),
                    applied: node.applied.min(node.synced),
                    ..node
                };
                steps.push(Action::Crash(id as u8), next, None);
            }
            if state.disk_loss_count < self.max_disk_loss_count {
                let mut next = State { disk_loss_count: state.disk_loss_count + 1, ..*state };
                next.nodes[id] = Node { is_recovering: true, ..Node::default() };
                next.terms.iter_mut().for_each(|history| history.rejoin_indexes[id] = 0);
                steps.push(Action::LoseDisk(id as u8), next, None);
            }
        }
    }

    /// Syncs at once if the scenario has no crash, and clears acknowledgements that no leader
    /// reads.
    fn normalize_state(&self, _: Rules<Rule>, state: &mut State) {
        for id in (0..self.node_count).filter(|_| self.max_crash_count == 0) {
            state.nodes[id].synced = state.nodes[id].log.length;
            record_sync(state, id);
        }
        for (term, history) in (1..).zip(&mut state.terms) {
            let leader = state.nodes[history.leader as usize];
            let applied =
                if leader.is_leader && leader.term == term { leader.applied } else { u8::MAX };
            for index in history.matched.iter_mut().chain(&mut history.recovering_matched) {
                *index *= u8::from(*index > applied);
            }
        }
    }

    /// Every entry is applied, after every election, change of membership and fault.
    fn is_goal(&self, state: &State) -> bool {
        let is_recovered = !self.has_rejoins || state.nodes.iter().all(|node| !node.is_recovering);
        let log = state.acknowledged;
        is_recovered
            && log.length == self.max_entry_count
            && log.count_memberships(log.length) == self.max_membership_count
            && (state.latest_term, state.crash_count, state.disk_loss_count)
                == (self.term_count, self.max_crash_count, self.max_disk_loss_count)
    }
}

const ELECTIONS: Scenario = Scenario {
    node_count: 3,
    term_count: 3,
    max_entry_count: 2,
    max_membership_count: 0,
    max_crash_count: 1,
    max_disk_loss_count: 1,
    has_rejoins: false,
    voter_sets: SINGLE_STEPS,
    zones: &[],
};
const FOUR_TERMS: Scenario = Scenario { term_count: 4, ..ELECTIONS };
const PROMOTION: Scenario = Scenario {
    node_count: 4,
    term_count: 2,
    max_entry_count: 2,
    max_membership_count: 1,
    max_crash_count: 0,
    max_disk_loss_count: 1,
    has_rejoins: true,
    ..ELECTIONS
};
const REPLACEMENT: Scenario = Scenario { max_entry_count: 3, max_membership_count: 2, ..PROMOTION };
const JOINT_REPLACEMENT: Scenario = Scenario { voter_sets: JOINT_STEPS, ..REPLACEMENT };
/// Nodes 1 and 3 share a zone.
const MOVE_IN_ZONE: Scenario = Scenario {
    term_count: 3,
    max_entry_count: 3,
    max_disk_loss_count: 0,
    voter_sets: JOINT_STEPS,
    zones: &[0b0001, 0b1010, 0b0100],
    ..PROMOTION
};
/// Every voter is replaced, and no node is lost.
const MOVE_OF_ALL_VOTERS: Scenario =
    Scenario { voter_sets: [0b0011, 0b1100, 0], zones: &[0], ..MOVE_IN_ZONE };

#[test]
fn keep_applied_entries_across_elections() {
    assert_safe(ELECTIONS);
    assert_safe(Scenario { max_crash_count: 0, ..FOUR_TERMS });
}

#[test]
fn keep_applied_entries_across_promotion() {
    assert_safe(PROMOTION);
}

#[test]
fn keep_applied_entries_across_promotion_and_removal() {
    assert_safe(REPLACEMENT);
}

#[test]
fn keep_applied_entries_across_joint_replacements() {
    assert_safe(JOINT_REPLACEMENT);
    assert_safe(Scenario { voter_sets: [0b0011, 0b1100, 0b0111], ..JOINT_REPLACEMENT });
}

#[test]
fn survive_the_loss_of_any_zone_at_each_step_of_a_move() {
    assert_safe(MOVE_IN_ZONE);
    assert_safe(MOVE_OF_ALL_VOTERS);
}

#[test]
#[should_panic(expected = "ZoneTolerance")]
fn find_the_zone_whose_loss_stops_a_move_in_single_steps() {
    assert_safe(Scenario { voter_sets: SINGLE_STEPS, ..MOVE_IN_ZONE });
}

#[test]
#[ignore = "takes minutes"]
fn keep_applied_entries_at_larger_bounds() {
    assert_safe(Scenario { has_rejoins: true, ..FOUR_TERMS });
    assert_safe(Scenario { term_count: 3, ..PROMOTION });
    assert_safe(Scenario { max_crash_count: 1, ..PROMOTION });
    assert_safe(Scenario { max_entry_count: 4, ..REPLACEMENT });
    assert_safe(Scenario { term_count: 3, voter_sets: JOINT_STEPS, ..PROMOTION });
}

#[test]
fn fail_without_each_rule() {
    let property = Property::NoAcknowledgedLoss;
    assert_each_rule_needed(&[
        (
            ELECTIONS,
            property,
            &[SendNoticeAfterLeaderSync, CommitAfterFollowerSync, RequireTrustedFollower],
        ),
        (FOUR_TERMS, property, &[RequireEqualTerms]),
        (MOVE_IN_ZONE, Property::ZoneTolerance, &[CampaignAsLearner]),
        (MOVE_OF_ALL_VOTERS, Property::ZoneTolerance, &[CampaignAsPendingVoter]),
        (
            PROMOTION,
            property,
            &[
                RequireVoter,
                RequireThreeVoters,
                RequireNoPendingMembership,
                CommitUnderBothMemberships,
                ElectUnderBothMemberships,
                CommitRejoinEntry,
            ],
        ),
    ]);
}
