//! A Raft group whose voters reboot, and come back with old or empty disks.
//!
//! Properties: a term has one leader, and a committed entry is never lost or replaced. They hold
//! if all voters that lose writes, except one, know it. A message and its response are one
//! step, but a candidate or leader may act on the response arbitrarily late.

use self::Rule::*;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe, assert_violated};
use crate::property::Property;

/// Only the first nodes campaign. The others are interchangeable.
const CANDIDATE_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    /// A quorum with a recovering voter is large enough to outvote one.
    OutvoteRecoveringVoter,
    /// It is large enough to outvote all voters that know of their loss.
    OutvoteEveryStaleVoter,
    /// It outvotes an unverified voter in addition to those.
    OutvoteUnverifiedBesideStaleVoter,
    /// A voter does not repeat its vote for a candidate, which may have forgotten leading the term.
    VoteOncePerTerm,
    /// A leader forgets what an earlier incarnation acknowledged.
    ResetProgress,
    /// A replica ignores a confirmation that is meant for an earlier incarnation.
    AddressIncarnation,
    CommitRejoinEntry,
    /// A voter that has lost entries and knows the last one votes for no log without it, not even its own.
    /// A stale voter that learns of the commit of its rejoin entry takes that for its last one.
    KeepVoteFloor,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Trust {
    #[default]
    Trusted,
    /// It may have lost writes.
    Unverified,
    /// It knows that it has lost writes.
    Stale,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    #[default]
    Follower,
    Candidate,
    Leader {
        commit: usize,
    },
}

/// What a candidate or a leader knows about a voter.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Progress {
    /// From the voter's grant, or from its latest response to the leader.
    trust: Option<Trust>,
    is_earlier_incarnation: bool,
    matched: usize,
    rejoin_index: Option<usize>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    term: u8,
    vote: Option<usize>,
    /// The term of each entry.
    log: Vec<u8>,
    trust: Trust,
    vote_floor: (Option<u8>, usize),
    role: Role,
    /// By candidate. It is stored with the voter, so that voters can be sorted.
    progress: [Progress; CANDIDATE_COUNT],
}

impl Node {
    fn get_last_position(&self) -> (Option<u8>, usize) {
        (self.log.last().copied(), self.log.len())
    }
}

/// The elections and faults that may still happen.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
struct Budget {
    max_term: u8,
    power_losses: u8,
    wipes: u8,
    /// Rollbacks that the node takes for a reboot.
    rollbacks: u8,
    /// Losses of entries that leave the term, the vote and the position of the last entry known.
    damaged_records: u8,
}

#[derive(Clone, Debug, Hash, PartialEq, Eq)]
struct Group {
    nodes: Vec<Node>,
    budget: Budget,
    committed: Vec<u8>,
    /// A bit for each term that has had a leader.
    led_terms: u8,
    violation: Option<Property>,
}

impl Group {
    fn new(voter_count: usize, budget: Budget) -> Self {
        let nodes = vec![Node::default(); voter_count];
        Self { nodes, budget, committed: Vec::new(), led_terms: 0, violation: None }
    }

    /// Returns whether `candidate` and the voters that satisfy `predicate` are a quorum.
    fn has_quorum(
        &self,
        candidate: usize,
        rules: Rules<Rule>,
        predicate: impl Fn(&Progress) -> bool,
    ) -> bool {
        let others = self.nodes.iter().map(|node| node.progress[candidate]).filter(predicate);
        let trusts: Vec<_> =
            others.filter_map(|it| it.trust).chain([self.nodes[candidate].trust]).collect();
        let count = |trust| trusts.iter().filter(|it| **it == trust).count();
        let stale_count = count(Trust::Stale) * usize::from(rules.has(OutvoteEveryStaleVoter));
        let has_unverified = count(Trust::Unverified) > 0
            && (stale_count == 0 || rules.has(OutvoteUnverifiedBesideStaleVoter));
        let discount = match rules.has(OutvoteRecoveringVoter) {
            true => (stale_count + usize::from(has_unverified)).max(1),
            false => stale_count,
        };
        let majority = self.nodes.len() / 2 + 1;
        count(Trust::Trusted) >= majority || trusts.len() >= majority + discount
    }

    fn set_role(&mut self, index: usize, role: Role) {
        self.nodes[index].role = role;
        for node in self.nodes.iter_mut().filter(|_| index < CANDIDATE_COUNT) {
            node.progress[index] = Progress::default();
        }
    }

    fn follow_term(&mut self, index: usize, term: u8) {
        if self.nodes[index].term < term {
            (self.nodes[index].term, self.nodes[index].vote) = (term, None);
        }
        self.set_role(index, Role::Follower);
    }

    fn restart_node(&mut self, index: usize, trust: Trust) {
        self.set_role(index, Role::Follower);
        let node = &mut self.nodes[index];
        node.trust = node.trust.max(trust);
        for progress in node.progress.iter_mut().filter(|progress| progress.trust.is_some()) {
            progress.is_earlier_incarnation = true;
        }
    }

    fn lose_writes(&mut self, index: usize, entry_count: usize, trust: Trust) {
        let node = &mut self.nodes[index];
        node.log.truncate(entry_count);
        node.vote_floor = Default::default();
        (node.term, node.vote) = (node.log.last().copied().unwrap_or(0), None);
        self.restart_node(index, trust);
    }

    fn become_leader(&mut self, index: usize) {
        self.set_role(index, Role::Leader { commit: 0 });
        let Node { term, log, .. } = &mut self.nodes[index];
        if self.led_terms & 1 << *term != 0 {
            self.violation = Some(Property::SingleLeader);
        } else if self.committed.last() < Some(term) && !log.starts_with(&self.committed) {
            self.violation = Some(Property::NoAcknowledgedLoss);
        }
        self.led_terms |= 1 << *term;
        log.push(*term);
    }

    /// Exchanges a heartbeat and its response.
    fn send_heartbeat(&mut self, leader: usize, commit: usize, index: usize, rules: Rules<Rule>) {
        self.follow_term(index, self.nodes[leader].term);
        let mut progress = self.nodes[index].progress[leader];
        let rejoin_index = progress.rejoin_index.filter(|rejoin_index| {
            (*rejoin_index <= commit || !rules.has(CommitRejoinEntry))
                && !(progress.is_earlier_incarnation && rules.has(AddressIncarnation))
        });
        let node = &mut self.nodes[index];
        match rejoin_index {
            Some(rejoin_index) if rejoin_index <= progress.matched => node.trust = Trust::Trusted,
            Some(rejoin_index) if node.trust == Trust::Stale => {
                if rules.has(KeepVoteFloor) {
                    node.vote_floor = node.vote_floor.max((Some(node.term), rejoin_index));
                }
                node.trust = Trust::Unverified;
            }
            _ => {}
        }
        if std::mem::take(&mut progress.is_earlier_incarnation) && rules.has(ResetProgress) {
            progress = Progress::default();
        }
        progress.trust = Some(self.nodes[index].trust);
        if self.nodes[index].trust != Trust::Trusted && progress.rejoin_index.is_none() {
            let Node { term, log, .. } = &mut self.nodes[leader];
            log.push(*term);
            progress.rejoin_index = Some(log.len());
        }
        self.nodes[index].progress[leader] = progress;
    }

    fn commit_through(&mut self, leader: usize, commit: usize) {
        let node = &mut self.nodes[leader];
        // The term's first entry is the leader's own rejoin entry.
        (node.role, node.trust) = (Role::Leader { commit }, Trust::Trusted);
        let entries = &node.log[..commit];
        if entries.starts_with(&self.committed) {
            self.committed = entries.to_vec();
        } else if !self.committed.starts_with(entries) {
            self.violation = Some(Property::NoAcknowledgedLoss);
        }
    }

    fn add_candidate_steps(
        &self,
        candidate: usize,
        rules: Rules<Rule>,
        steps: &mut Steps<'_, Self>,
    ) {
        let own = &self.nodes[candidate];
        if self.has_quorum(candidate, rules, |_| true) {
            steps.add(("become leader", candidate), |next| next.become_leader(candidate));
        }
        for (index, voter) in self.nodes.iter().enumerate().filter(|(index, _)| *index != candidate)
        {
            let is_repeated = voter.vote == Some(candidate) && !rules.has(VoteOncePerTerm);
            let is_free = voter.term == own.term && (voter.vote.is_none() || is_repeated);
            if (voter.term < own.term || is_free)
                && voter.get_last_position().max(voter.vote_floor) <= own.get_last_position()
            {
                steps.add(("vote", index), |next| {
                    next.follow_term(index, own.term);
                    next.nodes[index].vote = Some(candidate);
                    next.nodes[index].progress[candidate].trust = Some(voter.trust);
                });
            }
        }
    }

    fn add_leader_steps(
        &self,
        (leader, commit): (usize, usize),
        rules: Rules<Rule>,
        steps: &mut Steps<'_, Self>,
    ) {
        let own = &self.nodes[leader];
        for index in (commit + 1..=own.log.len()).filter(|index| own.log[index - 1] == own.term) {
            if self.has_quorum(leader, rules, |progress| progress.matched >= index) {
                steps.add(("commit", leader), |next| next.commit_through(leader, index));
            }
        }
        let is_follower = |index: &usize| *index != leader && self.nodes[*index].term <= own.term;
        for index in (0..self.nodes.len()).filter(is_follower) {
            steps.add(("heartbeat", index), |next| {
                next.send_heartbeat(leader, commit, index, rules)
            });
            steps.add(("append", index), |next| {
                next.send_heartbeat(leader, commit, index, rules);
                next.nodes[index].log = own.log.clone();
                next.nodes[index].progress[leader].matched = own.log.len();
            });
        }
    }

    fn add_fault_steps(&self, rules: Rules<Rule>, steps: &mut Steps<'_, Self>) {
        if self.budget.power_losses > 0 {
            steps.add(("lose power", 0), |next| {
                next.budget.power_losses -= 1;
                (0..self.nodes.len()).for_each(|index| next.restart_node(index, Trust::Unverified));
            });
        }
        for (index, node) in self.nodes.iter().enumerate() {
            if self.budget.wipes > 0 {
                steps.add(("wipe", index), |next| {
                    next.budget.wipes -= 1;
                    next.lose_writes(index, 0, Trust::Stale);
                });
            }
            for entry_count in (0..node.log.len()).filter(|_| self.budget.damaged_records > 0) {
                steps.add(("damage a record", index), |next| {
                    next.budget.damaged_records -= 1;
                    if rules.has(KeepVoteFloor) {
                        next.nodes[index].vote_floor =
                            node.vote_floor.max(node.get_last_position());
                    }
                    next.nodes[index].log.truncate(entry_count);
                    next.restart_node(index, Trust::Unverified);
                });
            }
            for entry_count in (0..=node.log.len()).filter(|_| self.budget.rollbacks > 0) {
                steps.add(("roll back", index), |next| {
                    next.budget.rollbacks -= 1;
                    next.lose_writes(index, entry_count, Trust::Unverified);
                });
            }
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Scenario {
    voter_count: usize,
    budget: Budget,
}

impl Model for Scenario {
    type State = Group;
    type Rule = Rule;

    fn create_initial_state(&self) -> Group {
        Group::new(self.voter_count, self.budget)
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &Group, steps: &mut Steps<'_, Group>) {
        state.add_fault_steps(rules, steps);
        for (index, node) in state.nodes.iter().enumerate().take(CANDIDATE_COUNT) {
            if node.term < state.budget.max_term && node.get_last_position() >= node.vote_floor {
                steps.add(("campaign", index), |next| {
                    next.set_role(index, Role::Candidate);
                    (next.nodes[index].term, next.nodes[index].vote) = (node.term + 1, Some(index));
                });
            }
            match node.role {
                Role::Follower => {}
                Role::Candidate => state.add_candidate_steps(index, rules, steps),
                Role::Leader { commit } => state.add_leader_steps((index, commit), rules, steps),
            }
        }
    }

    fn find_violation(&self, state: &Group) -> Option<Property> {
        state.violation
    }

    fn is_goal(&self, state: &Group) -> bool {
        let Budget { power_losses, wipes, rollbacks, damaged_records, max_term } = state.budget;
        power_losses + wipes + rollbacks + damaged_records == 0
            && state.committed.last() == Some(&max_term)
            && state.nodes.iter().all(|node| node.trust == Trust::Trusted)
    }

    fn normalize_state(&self, _: Rules<Rule>, state: &mut Group) {
        state.nodes[CANDIDATE_COUNT..].sort_unstable();
    }
}

const NO_FAULT: Budget =
    Budget { max_term: 2, power_losses: 0, wipes: 0, rollbacks: 0, damaged_records: 0 };
const ROLLBACK: Scenario =
    Scenario { voter_count: 3, budget: Budget { max_term: 3, rollbacks: 1, ..NO_FAULT } };
const POWER_LOSS: Scenario =
    Scenario { voter_count: 3, budget: Budget { power_losses: 1, rollbacks: 1, ..NO_FAULT } };
const TWO_WIPES: Scenario = Scenario { voter_count: 3, budget: Budget { wipes: 2, ..NO_FAULT } };
const WIPE_AND_ROLLBACK: Scenario =
    Scenario { voter_count: 3, budget: Budget { wipes: 1, rollbacks: 1, ..NO_FAULT } };
const TWO_DAMAGED_RECORDS: Scenario =
    Scenario { voter_count: 3, budget: Budget { damaged_records: 2, ..NO_FAULT } };
const FIVE_VOTERS: Scenario =
    Scenario { voter_count: 5, budget: Budget { rollbacks: 1, ..NO_FAULT } };

#[test]
fn keep_committed_entries_with_three_voters() {
    [ROLLBACK, POWER_LOSS, TWO_WIPES, WIPE_AND_ROLLBACK, TWO_DAMAGED_RECORDS]
        .into_iter()
        .for_each(assert_safe);
}

#[test]
fn keep_committed_entries_with_five_voters() {
    assert_safe(FIVE_VOTERS);
}

#[test]
#[ignore = "takes minutes"]
fn keep_committed_entries_with_five_voters_and_two_wipes() {
    assert_safe(Scenario { voter_count: 5, ..TWO_WIPES });
}

#[test]
fn fail_with_two_unnoticed_rollbacks_together() {
    let budget = Budget { rollbacks: 2, ..NO_FAULT };
    assert_violated(Scenario { voter_count: 3, budget }, Property::NoAcknowledgedLoss);
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&[
        (ROLLBACK, Property::NoAcknowledgedLoss, &[OutvoteRecoveringVoter, CommitRejoinEntry]),
        (ROLLBACK, Property::SingleLeader, &[VoteOncePerTerm]),
        (TWO_WIPES, Property::NoAcknowledgedLoss, &[OutvoteEveryStaleVoter]),
        (WIPE_AND_ROLLBACK, Property::NoAcknowledgedLoss, &[OutvoteUnverifiedBesideStaleVoter]),
        (TWO_DAMAGED_RECORDS, Property::NoAcknowledgedLoss, &[KeepVoteFloor]),
        (TWO_WIPES, Property::SingleLeader, &[ResetProgress, AddressIncarnation]),
        (FIVE_VOTERS, Property::NoAcknowledgedLoss, &[OutvoteRecoveringVoter, CommitRejoinEntry]),
    ]);
}
