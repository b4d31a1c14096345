//! Transactions that a writer sends without waiting, and that commit in order, as a prefix.
//!
//! A stream's epoch and next position are replicated state of its home partition, which takes part
//! in each of its transactions. Any transaction that was sent may arrive any number of times, as a
//! new attempt, so nothing here depends on the table of attempts or on the writer's lease. Within
//! an epoch, the writer sends only one transaction for each position.

use self::Rule::*;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::{Property, find_first};

const POSITION_COUNT: usize = 4;
const MAX_EPOCH: u8 = 2;
const MAX_TIMESTAMP: u8 = 7;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    RequireNextPosition,
    LogPosition,
    BlockBehindUndecided,
    CloseAtDecision,
    RequireCurrentEpoch,
    OpenAfterDecision,
}

#[derive(Clone, Copy, Debug)]
struct Scenario;

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
struct State {
    /// For each epoch, the position that opening the stream returned. The writer has sent all from
    /// there on.
    first_positions: [u8; MAX_EPOCH as usize + 1],
    epoch: u8,
    next_position: u8,
    closed: u8,
    /// The epoch and the proposal of each undecided yes vote of the home partition.
    votes: [Option<(u8, u8)>; POSITION_COUNT],
    commits: [Option<u8>; POSITION_COUNT],
}

fn commit_transaction(
    state: &mut State,
    epoch: u8,
    position: usize,
    timestamp: u8,
) -> Option<Property> {
    let is_repeated = state.commits[position].replace(timestamp).is_some();
    find_first([
        (is_repeated, Property::AtMostOnce),
        (epoch != state.epoch, Property::StreamFencing),
        (
            (0..position).any(|it| state.commits[it].is_none() && state.votes[it].is_none()),
            Property::StreamPrefix,
        ),
        (!state.commits.iter().flatten().is_sorted(), Property::StreamOrder),
    ])
}

impl Model for Scenario {
    type State = State;
    type Rule = Rule;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        let vote_count = state.votes.iter().flatten().count() as u8;
        if state.epoch < MAX_EPOCH && (vote_count == 0 || !rules.has(OpenAfterDecision)) {
            let mut next = State { epoch: state.epoch + 1, ..*state };
            next.first_positions[next.epoch as usize] = state.next_position;
            steps.push(("OpenStream", next.epoch), next, None);
        }
        let next_position = if rules.has(LogPosition) { state.next_position } else { 0 };
        steps.push(("Failover", 0), State { next_position, ..*state }, None);
        steps.push(
            ("Tick", 0),
            State { closed: MAX_TIMESTAMP.min(state.closed + 1), ..*state },
            None,
        );
        for (position, index) in (0..).zip(0..POSITION_COUNT) {
            let is_next =
                position == state.next_position + vote_count || !rules.has(RequireNextPosition);
            let is_blocked =
                state.votes[index].is_some() || vote_count > 0 && rules.has(BlockBehindUndecided);
            for epoch in if rules.has(RequireCurrentEpoch) { state.epoch } else { 0 }..=state.epoch
            {
                let is_sent = position >= state.first_positions[epoch as usize];
                if is_sent && is_next && !is_blocked && state.closed < MAX_TIMESTAMP {
                    let mut next = State { closed: state.closed + 1, ..*state };
                    let mut committed = State { next_position: position + 1, ..next };
                    let violation = commit_transaction(&mut committed, epoch, index, next.closed);
                    steps.push(("CommitAtHome", position), committed, violation);
                    next.votes[index] = Some((epoch, next.closed));
                    steps.push(
                        ("VoteAtHome", position),
                        next,
                        state.commits[index].map(|_| Property::AtMostOnce),
                    );
                }
            }
            let Some((epoch, proposal)) = state.votes[index] else { continue };
            let mut next = *state;
            next.votes[index] = None;
            if let Some(timestamp) = state.commits[index] {
                next.closed =
                    state.closed.max(if rules.has(CloseAtDecision) { timestamp } else { 0 });
                next.next_position = state.next_position.max(position + 1);
                steps.push(("DecideCommit", position), next, None);
                continue;
            }
            let has_successor = state.commits[index..].iter().any(Option::is_some);
            steps.push(
                ("DecideAbort", position),
                next,
                has_successor.then_some(Property::StreamPrefix),
            );
            for timestamp in proposal..=MAX_TIMESTAMP {
                let mut next = *state;
                let violation = commit_transaction(&mut next, epoch, index, timestamp);
                steps.push(("CompleteVotes", position), next, violation);
            }
        }
    }

    /// All transactions have committed, in three epochs.
    fn is_goal(&self, state: &State) -> bool {
        !state.commits.contains(&None) && state.first_positions == [0, 1, 3]
    }
}

#[test]
fn commit_prefix_in_order() {
    assert_safe(Scenario);
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&[
        (Scenario, Property::StreamPrefix, &[RequireNextPosition, BlockBehindUndecided]),
        (Scenario, Property::AtMostOnce, &[RequireNextPosition, LogPosition]),
        (Scenario, Property::StreamOrder, &[BlockBehindUndecided, CloseAtDecision]),
        (Scenario, Property::StreamFencing, &[RequireCurrentEpoch, OpenAfterDecision]),
    ]);
}
