//! A commit whose gateway stamps its own part at once, while an empty part takes the floor.
//!
//! This follows the client's `transaction/witness.rs` and `Transaction::needs_floor`. A clock is any
//! value, so a part without a floor takes any stamp. Copies of the attempt reach each partition at any
//! time, and name either as the `floor_partition`. The gateway may fail after its answer, and recovery then has
//! only the logs.

use self::Rule::*;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::{Property, find_first};

const MAX_TIMESTAMP: u8 = 4;
const LEASE_EXPIRY: u8 = 4;
const HOME: usize = 0;
const WITNESS: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    TakeFloorAtNamedPart,
    /// A vote on a copy with one `floor_partition` does not count for a copy with the other.
    CoverFloorPartitionInDigest,
    CommitAtHighestProposal,
    /// An empty part is refused at the lease's expiry, like any other.
    FenceEmptyPart,
    /// The gateway answers from the witness's logged vote, not from a floor that it has read itself.
    AwaitLoggedWitness,
}

#[derive(Clone, Copy, Debug)]
struct Scenario;

#[derive(Clone, Copy, Default, Hash, PartialEq)]
enum Vote {
    #[default]
    Absent,
    /// `named` is the `floor_partition` of the copy.
    Yes {
        named: usize,
        proposal: u8,
    },
    No,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    published: u8,
    published_at_issue: Option<u8>,
    votes: [Vote; 2],
    acknowledged: Option<u8>,
}

impl State {
    /// Returns the commit timestamp that the logs determine, if there is one.
    fn get_commit_timestamp(&self, rules: Rules<Rule>) -> Option<u8> {
        let [Vote::Yes { named, proposal: home }, Vote::Yes { named: other, proposal: witness }] =
            self.votes
        else {
            return None;
        };
        let timestamp = if rules.has(CommitAtHighestProposal) { home.max(witness) } else { home };
        (named == other || !rules.has(CoverFloorPartitionInDigest)).then_some(timestamp)
    }

    fn add_vote_steps(&self, rules: Rules<Rule>, partition: usize, steps: &mut Steps<'_, Self>) {
        let Some(published_at_issue) = self.published_at_issue else { return };
        for named in [HOME, WITNESS] {
            let takes_floor = named == partition && rules.has(TakeFloorAtNamedPart);
            for proposal in published_at_issue * u8::from(takes_floor) + 1..=MAX_TIMESTAMP + 1 {
                let is_fenced =
                    proposal >= LEASE_EXPIRY && (partition == HOME || rules.has(FenceEmptyPart));
                let vote = if is_fenced { Vote::No } else { Vote::Yes { named, proposal } };
                steps
                    .add(("vote", partition, named, proposal), |next| next.votes[partition] = vote);
            }
        }
        steps.add(("force vote", partition), |next| next.votes[partition] = Vote::No);
    }
}

impl Model for Scenario {
    type State = State;
    type Rule = Rule;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        if state.published < MAX_TIMESTAMP {
            steps.add("publish", |next| next.published += 1);
        }
        if state.published_at_issue.is_none() {
            steps.add("issue", |next| next.published_at_issue = Some(state.published));
        }
        for partition in [HOME, WITNESS].into_iter().filter(|it| state.votes[*it] == Vote::Absent) {
            state.add_vote_steps(rules, partition, steps);
        }
        let timestamp = match state.votes[HOME] {
            Vote::Yes { proposal, .. } if !rules.has(AwaitLoggedWitness) => {
                state.published_at_issue.map(|floor| proposal.max(floor + 1))
            }
            _ => state.get_commit_timestamp(rules),
        };
        if state.acknowledged.is_none() && timestamp.is_some_and(|it| it <= state.published) {
            steps.add("acknowledge", |next| next.acknowledged = timestamp);
        }
        if !state.votes.contains(&Vote::Absent) {
            let (decided, issued) = (state.get_commit_timestamp(rules), state.published_at_issue);
            let violation = find_first([
                (decided.is_some() && decided <= issued, Property::RealTimeOrder),
                (decided.is_some() && issued >= Some(LEASE_EXPIRY), Property::Fencing),
                (state.acknowledged.or(decided) != decided, Property::NoAcknowledgedLoss),
            ]);
            steps.push("recover", *state, violation);
        }
    }

    /// The gateway's stamp was too low, and the commit is acknowledged above it.
    fn is_goal(&self, state: &State) -> bool {
        let is_too_low = |proposal| Some(proposal) <= state.published_at_issue;
        state.acknowledged.is_some()
            && matches!(state.votes[HOME], Vote::Yes { proposal, .. } if is_too_low(proposal))
    }
}

#[test]
fn commit_in_real_time_order_whatever_the_gateway_stamps() {
    assert_safe(Scenario);
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&[
        (
            Scenario,
            Property::RealTimeOrder,
            &[TakeFloorAtNamedPart, CoverFloorPartitionInDigest, CommitAtHighestProposal],
        ),
        (Scenario, Property::Fencing, &[FenceEmptyPart]),
        (Scenario, Property::NoAcknowledgedLoss, &[AwaitLoggedWitness]),
    ]);
}
