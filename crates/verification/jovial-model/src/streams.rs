//! Batches that a writer sends without waiting, and that commit in order, as a prefix.
//!
//! Each attempt is one batch, and names the attempt before it unless that is acknowledged. Attempts
//! arrive in any order and at any later time, at the partition that the writer believed to be the
//! home. The epoch and the position are state of the stream's table, and move with it. Outcomes stay
//! behind. A batch on several partitions is a vote at the home, which a decision follows.
//!
//! A partition stamps in the order of its log, so the order of commits stands for their timestamps.

use self::Rule::*;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::{Property, find_first};

const ATTEMPT_COUNT: usize = 4;
const MAX_EPOCH: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    RequirePredecessor,
    RequireDecidedPredecessor,
    ResendOnlyAfterRefusal,
    RequireCurrentEpoch,
    OpenAfterDecision,
    MoveAfterDecision,
    RefuseAfterLoss,
}

#[derive(Clone, Copy, Debug)]
struct Scenario;

#[derive(Clone, Copy, Hash, PartialEq, Eq)]
enum Outcome {
    Unknown,
    Voted,
    Committed,
    Refused,
}

#[derive(Clone, Copy, Hash, PartialEq, Eq)]
struct Attempt {
    epoch: u8,
    position: u8,
    /// Its predecessor is the attempt with the previous index.
    is_chained: bool,
    partition: bool,
    outcome: Outcome,
}

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
struct State {
    attempts: [Option<Attempt>; ATTEMPT_COUNT],
    /// The current writer has the attempts from this index on in flight.
    oldest_index: u8,
    /// The position of that attempt.
    acknowledged_count: u8,
    epoch: u8,
    committed_count: u8,
    home: bool,
    /// The epoch in which a forced recovery last lost a commit.
    lost_epoch: Option<u8>,
}

impl State {
    fn set_outcome(mut self, index: usize, outcome: Outcome) -> Self {
        self.attempts[index] = self.attempts[index].map(|it| Attempt { outcome, ..it });
        self
    }

    fn commit_attempt(self, index: usize, attempt: Attempt) -> (Self, Option<Property>) {
        let violation = find_first([
            (attempt.epoch != self.epoch, Property::StreamFencing),
            (attempt.position < self.committed_count, Property::AtMostOnce),
            (attempt.position > self.committed_count, Property::StreamPrefix),
        ]);
        let next = self.set_outcome(index, Outcome::Committed);
        (Self { committed_count: self.committed_count + 1, ..next }, violation)
    }

    fn admits_attempt(&self, rules: Rules<Rule>, index: usize, attempt: Attempt) -> bool {
        let follows = |predecessor: Attempt| {
            predecessor.partition == attempt.partition
                && (predecessor.outcome == Outcome::Committed
                    || predecessor.outcome == Outcome::Voted
                        && !rules.has(RequireDecidedPredecessor))
        };
        attempt.partition == self.home
            && (!attempt.is_chained
                || !rules.has(RequirePredecessor)
                || self.attempts[index - 1].is_some_and(follows))
            && (attempt.epoch == self.epoch || !rules.has(RequireCurrentEpoch))
            && (self.lost_epoch < Some(attempt.epoch) || !rules.has(RefuseAfterLoss))
    }

    fn add_writer_steps(&self, rules: Rules<Rule>, steps: &mut Steps<'_, Self>) {
        let sent_count = self.attempts.iter().flatten().count() as u8;
        let in_flight_count = sent_count - self.oldest_index;
        for partition in [false, true].into_iter().filter(|_| sent_count < ATTEMPT_COUNT as u8) {
            let (mut next, position) = (*self, self.acknowledged_count + in_flight_count);
            let (epoch, is_chained, outcome) = (self.epoch, in_flight_count > 0, Outcome::Unknown);
            next.attempts[sent_count as usize] =
                Some(Attempt { epoch, position, is_chained, partition, outcome });
            steps.push(("Send", position), next, None);
        }
        let Some(oldest) = self.attempts.get(self.oldest_index as usize).copied().flatten() else {
            return;
        };
        if oldest.outcome == Outcome::Committed {
            let (oldest_index, acknowledged_count) = (self.oldest_index + 1, oldest.position + 1);
            steps.push(
                ("Acknowledge", oldest.position),
                Self { oldest_index, acknowledged_count, ..*self },
                None,
            );
        } else if oldest.outcome == Outcome::Refused || !rules.has(ResendOnlyAfterRefusal) {
            steps.push(
                ("GoBack", oldest.position),
                Self { oldest_index: sent_count, ..*self },
                None,
            );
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
        state.add_writer_steps(rules, steps);
        let attempts = || state.attempts.iter().flatten();
        let has_vote_at = |partition| {
            attempts().any(|it| it.outcome == Outcome::Voted && it.partition == partition)
        };
        if !has_vote_at(state.home) || !rules.has(MoveAfterDecision) {
            steps.push(("Move", 0), State { home: !state.home, ..*state }, None);
        }
        if state.epoch < MAX_EPOCH && (!has_vote_at(state.home) || !rules.has(OpenAfterDecision)) {
            let (epoch, oldest_index) = (state.epoch + 1, attempts().count() as u8);
            let next =
                State { epoch, oldest_index, acknowledged_count: state.committed_count, ..*state };
            steps.push(("Open", epoch), next, None);
        }
        for (index, &attempt) in attempts().enumerate() {
            let (committed, violation) = state.commit_attempt(index, attempt);
            let (label, refused) = (index as u8, state.set_outcome(index, Outcome::Refused));
            match attempt.outcome {
                Outcome::Unknown => {
                    steps.push(("Refuse", label), refused, None);
                    if state.admits_attempt(rules, index, attempt) {
                        steps.push(("Commit", label), committed, violation);
                        steps.push(("Vote", label), state.set_outcome(index, Outcome::Voted), None);
                    }
                }
                Outcome::Voted => {
                    steps.push(("DecideAbort", label), refused, None);
                    steps.push(("DecideCommit", label), committed, violation);
                }
                // A log loses a suffix, so no vote outlasts an earlier commit.
                Outcome::Committed
                    if attempt.position + 1 == state.committed_count
                        && attempt.epoch == state.epoch
                        && !has_vote_at(state.home) =>
                {
                    let next = state.set_outcome(index, Outcome::Unknown);
                    let next = State {
                        committed_count: attempt.position,
                        lost_epoch: Some(state.epoch),
                        ..next
                    };
                    steps.push(("LoseCommit", label), next, None);
                }
                Outcome::Committed | Outcome::Refused => {}
            }
        }
    }

    /// Three batches have committed, on both partitions and in both epochs, after a loss.
    fn is_goal(&self, state: &State) -> bool {
        let committed =
            || state.attempts.iter().flatten().filter(|it| it.outcome == Outcome::Committed);
        state.committed_count == 3
            && state.lost_epoch.is_some()
            && committed().any(|it| it.epoch == 0 && !it.partition)
            && committed().any(|it| it.epoch == 1 && it.partition && it.is_chained)
    }
}

#[test]
fn commit_prefix_in_order() {
    assert_safe(Scenario);
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&[
        (
            Scenario,
            Property::StreamPrefix,
            &[RequirePredecessor, RequireDecidedPredecessor, RefuseAfterLoss],
        ),
        (Scenario, Property::AtMostOnce, &[ResendOnlyAfterRefusal]),
        (
            Scenario,
            Property::StreamFencing,
            &[RequireCurrentEpoch, OpenAfterDecision, MoveAfterDecision],
        ),
    ]);
}
