//! A transaction on three participants, whose tables any node releases from the votes.
//!
//! This follows `transaction/votes.rs`, `data/{applying,requests}.rs` and
//! `data/leader/descriptions.rs`. The parts of any copy of the attempt, in any order, arrive at any
//! time. One node has a replica of the observed partition that may lag, and counts the votes, which
//! may be lost, duplicated or expired. Every timestamp counts as published: `commit` has that wait.

use self::Rule::*;
use crate::contains_bit;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::{Property, find_first};

const MAX_TIMESTAMP: u8 = 3;
/// The highest timestamp that was revealed before the issue. A precondition is at this timestamp.
const REVEALED: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    /// One participant takes the floor. `witnesses` has copies that name different ones.
    TakeFloorAtOneParticipant,
    TakeFloorForPrecondition,
    AwaitEveryYes,
    CountEachParticipantOnce,
    /// A committed prepare may still apply as blocked, and take a new stamp later.
    CountOnlyAppliedVotes,
    /// A leader that is overloaded logs its no.
    LogRefusal,
    CommitAtHighestProposal,
    /// A released table's upper is still at most the replica's closed timestamp plus 1.
    CapUpperAtClosed,
    /// A query waits for the decision of a transaction that is undecided at its barrier.
    AwaitDecisionInQuery,
    AwaitDecisionInRead,
}

#[derive(Clone, Copy, Debug)]
struct Scenario {
    /// The partition whose table is announced, read and queried.
    observed: usize,
    /// The participants with a precondition, as a bit mask.
    precondition_mask: u8,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
enum Status {
    #[default]
    Absent,
    Undecided(u8),
    Committed(u8),
    /// This includes an attempt that is forgotten before its vote.
    Refused,
}

#[derive(Clone, Copy, Default, Hash)]
struct Machine {
    closed: u8,
    status: Status,
}

impl Machine {
    fn get_upper(&self, is_released: bool) -> u8 {
        match self.status {
            Status::Undecided(proposal) if !is_released => proposal,
            _ => self.closed + 1,
        }
    }
}

#[derive(Clone, Copy, Default, Hash)]
struct Tally {
    voters: u8,
    yes_count: u8,
    is_released: bool,
}

#[derive(Clone, Copy, Hash)]
enum Query {
    /// With the upper that was announced when it began.
    BeforeBarrier(u8),
    Waiting(u8),
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    /// Only the observed partition has other entries, and so a closed timestamp.
    machines: [Machine; 3],
    /// The proposal of each yes vote that was applied, or 0. Such a vote may arrive from then on.
    proposals: [u8; 3],
    has_no_vote: bool,
    replica: Machine,
    tally: Tally,
    announced_upper: u8,
    query: Option<Query>,
}

impl State {
    fn get_commit_timestamp(&self, rules: Rules<Rule>) -> Option<u8> {
        let proposals = self.proposals.into_iter();
        let timestamp =
            if rules.has(CommitAtHighestProposal) { proposals.max() } else { proposals.min() };
        timestamp.filter(|_| !self.proposals.contains(&0))
    }

    fn count_yes(&mut self, rules: Rules<Rule>, partition: usize) {
        let tally = &mut self.tally;
        let is_new = !contains_bit(tally.voters, partition) || !rules.has(CountEachParticipantOnce);
        (tally.voters, tally.yes_count) =
            (tally.voters | 1 << partition, tally.yes_count + u8::from(is_new));
        if tally.yes_count >= 2 + u8::from(rules.has(AwaitEveryYes)) {
            *tally = Tally { is_released: true, ..Tally::default() };
        }
    }
}

impl Scenario {
    fn add_vote_steps(
        &self,
        rules: Rules<Rule>,
        state: &State,
        partition: usize,
        steps: &mut Steps<'_, State>,
    ) {
        let has_precondition = contains_bit(self.precondition_mask, partition);
        let takes_floor = partition == 0 && rules.has(TakeFloorAtOneParticipant)
            || has_precondition && rules.has(TakeFloorForPrecondition);
        let floor = REVEALED * u8::from(takes_floor);
        for proposal in state.machines[partition].closed.max(floor) + 1..=MAX_TIMESTAMP {
            steps.add_checked(("vote yes", partition, proposal), |next| {
                next.machines[partition] =
                    Machine { closed: proposal, status: Status::Undecided(proposal) };
                next.proposals[partition] = proposal;
                let timestamp = next.get_commit_timestamp(rules).unwrap_or(u8::MAX);
                find_first([
                    (has_precondition && proposal <= REVEALED, Property::ValidPrecondition),
                    (timestamp < state.announced_upper, Property::FinalUpper),
                    (timestamp <= REVEALED, Property::RealTimeOrder),
                ])
            });
        }
        steps.add(("vote no", partition), |next| {
            if rules.has(LogRefusal) {
                next.machines[partition].status = Status::Refused;
            }
            next.has_no_vote = true;
        });
        if !rules.has(CountOnlyAppliedVotes) && !state.tally.is_released {
            steps
                .add(("count blocked prepare", partition), |next| next.count_yes(rules, partition));
        }
    }

    fn add_decision_steps(
        &self,
        rules: Rules<Rule>,
        state: &State,
        partition: usize,
        steps: &mut Steps<'_, State>,
    ) {
        if let Some(timestamp) = state.get_commit_timestamp(rules) {
            let closed = state.machines[partition].closed.max(timestamp);
            steps.add(("commit", partition), |next| {
                next.machines[partition] = Machine { closed, status: Status::Committed(timestamp) };
            });
        }
        if state.has_no_vote {
            steps.add(("abort", partition), |next| {
                next.machines[partition].status = Status::Refused
            });
        }
    }

    fn add_node_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        let (leader, is_released) = (state.machines[self.observed], state.tally.is_released);
        steps.add("replica catches up", |next| next.replica = leader);
        steps.add("expire tally", |next| next.tally = Tally::default());
        for partition in (0..3).filter(|it| state.proposals[*it] > 0 && !is_released) {
            steps.add(("count yes", partition), |next| next.count_yes(rules, partition));
        }
        // After a commit is settled, a late prepare gets `Forgotten`, which counts as a no.
        let has_final_vote =
            state.machines.iter().any(|it| matches!(it.status, Status::Committed(_)));
        if state.has_no_vote || has_final_vote {
            steps.add("count no, commit or forgotten", |next| {
                next.tally = Tally { is_released: true, ..Tally::default() }
            });
        }
        let mut upper = state.replica.get_upper(is_released);
        if is_released && !rules.has(CapUpperAtClosed) {
            upper =
                upper.max(state.get_commit_timestamp(rules).map_or(0, |timestamp| timestamp + 1));
        }
        steps.add(("announce", upper), |next| {
            next.announced_upper = state.announced_upper.max(upper)
        });
    }

    fn add_leader_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        let leader = state.machines[self.observed];
        let is_undecided = matches!(leader.status, Status::Undecided(_));
        if leader.closed < MAX_TIMESTAMP {
            let violation =
                (leader.closed + 1 < state.announced_upper).then_some(Property::FinalUpper);
            steps.add_checked("write another table or this one", |next| {
                next.machines[self.observed].closed += 1;
                violation
            });
        }
        let readable_upper =
            leader.get_upper(state.tally.is_released && !rules.has(AwaitDecisionInRead));
        if is_undecided && state.get_commit_timestamp(rules).is_some_and(|it| it < readable_upper) {
            steps.push("read", *state, Some(Property::ExactRead));
        }
        match state.query {
            None => steps.add("begin query", |next| {
                next.query = Some(Query::BeforeBarrier(state.announced_upper))
            }),
            Some(Query::BeforeBarrier(announced))
                if is_undecided && rules.has(AwaitDecisionInQuery) =>
            {
                steps.add("apply barrier", |next| next.query = Some(Query::Waiting(announced)));
            }
            Some(Query::Waiting(_)) if is_undecided => {}
            Some(Query::BeforeBarrier(announced) | Query::Waiting(announced)) => {
                steps.add_checked("answer query", |next| {
                    next.query = None;
                    (leader.get_upper(false) < announced).then_some(Property::LinearizableUpper)
                });
            }
        }
    }
}

impl Model for Scenario {
    type State = State;
    type Rule = Rule;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        for (partition, machine) in state.machines.iter().enumerate() {
            match machine.status {
                Status::Absent => self.add_vote_steps(rules, state, partition, steps),
                Status::Undecided(_) => self.add_decision_steps(rules, state, partition, steps),
                Status::Committed(_) | Status::Refused => {}
            }
        }
        self.add_node_steps(rules, state, steps);
        self.add_leader_steps(rules, state, steps);
    }

    /// The commit is announced before any decision is logged, and a query waits for that.
    fn is_goal(&self, state: &State) -> bool {
        let is_undecided = |machine: &Machine| match machine.status {
            Status::Undecided(proposal) => proposal < state.announced_upper,
            _ => false,
        };
        state.machines.iter().all(is_undecided) && matches!(state.query, Some(Query::Waiting(_)))
    }
}

const BLIND: Scenario = Scenario { observed: 1, precondition_mask: 0 };
const CONDITIONAL: Scenario = Scenario { precondition_mask: 0b100, ..BLIND };

#[test]
fn release_tables_once_outcome_is_fixed() {
    [BLIND, Scenario { observed: 0, ..BLIND }, CONDITIONAL].into_iter().for_each(assert_safe);
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&[
        (BLIND, Property::RealTimeOrder, &[TakeFloorAtOneParticipant, CommitAtHighestProposal]),
        (CONDITIONAL, Property::ValidPrecondition, &[TakeFloorForPrecondition]),
        (
            BLIND,
            Property::FinalUpper,
            &[
                AwaitEveryYes,
                CountEachParticipantOnce,
                CountOnlyAppliedVotes,
                LogRefusal,
                CapUpperAtClosed,
            ],
        ),
        (BLIND, Property::LinearizableUpper, &[AwaitDecisionInQuery]),
        (BLIND, Property::ExactRead, &[AwaitDecisionInRead]),
    ]);
}
