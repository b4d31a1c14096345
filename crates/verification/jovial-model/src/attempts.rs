//! One client's attempts on a collection that moves away and returns, with the rules of the
//! client's `retry.rs` and `hold.rs`.
//!
//! A copy of an attempt may outlive it by any length of time. A send is answered by the leader that
//! gets its copy, or by a follower that has applied any copy with a result other than `Forgotten`.

use self::Rule::*;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::{Property, find_first};

const MAX_ATTEMPT_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    /// No node changes an attempt's partition.
    KeepAddressedPartition,
    RefuseOnlyThroughLog,
    AnswerUnknownOnTimeout,
    /// A node that has repeated a send answers `Unknown` in place of a rejection.
    ConvertRejectionAfterRepeat,
    ConvertForgottenAfterRepeat,
    StopRepeatingAfterAnswer,
    ForgetBelowWatermark,
    ForgetAfterLeaseRelease,
    /// An acquire or a release waits until the watermark has passed every unresolved attempt.
    AwaitWatermark,
    /// A move carries the origin's watermark, and the destination keeps the maximum.
    MoveWatermarks,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
enum Operation {
    #[default]
    Commit,
    Append,
    Acquire,
    Downgrade,
    Release,
}

#[derive(Clone, Copy, Debug)]
struct Scenario {
    operations: &'static [Operation],
    max_attempt_count: u8,
    max_send_count: u8,
    /// Whether a node may repeat a send. A gateway forwards a request on one partition once.
    has_repeats: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Reply {
    Done,
    /// No send of the attempt has had or will have an effect.
    Refused,
    /// `NotLeader`, `NotReady` or `Failed`: this send had no effect.
    Rejected,
    Forgotten,
}

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
struct Attempt {
    operation: Operation,
    partition: u8,
    watermark: u8,
    has_effect: bool,
    is_reported_without_effect: bool,
    /// The attempt has ended, and any number of its copies may still arrive.
    has_late_copies: bool,
    outcomes: [Option<Reply>; 2],
}

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
struct Send {
    copy_count: u8,
    is_repeated: bool,
    is_answered: bool,
}

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
struct State {
    attempts: [Attempt; MAX_ATTEMPT_COUNT],
    /// The sequence number of the open attempt, or else of the next one.
    sequence: u8,
    sends: [Send; 2],
    /// It is 0 if no attempt is open.
    send_count: u8,
    unresolved_send_count: u8,
    operation_index: u8,
    client_watermark: u8,
    has_unresolved_batch: bool,
    /// The highest hold that the client permits, if it relies on one, and `Some(0)` after a
    /// release.
    expected_hold: Option<u8>,
    // The remaining fields describe the store. `hold` is 0 if there is none.
    hold: u8,
    effect_count: u8,
    watermarks: [u8; 2],
    move_count: u8,
    has_lease_ended: bool,
    is_lease_released: [bool; 2],
}

#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "only a counterexample prints the fields")]
enum Action {
    Begin { sequence: u8, partition: u8, watermark: u8 },
    ClientResends,
    ClientTimesOut,
    NodeRepeats { send: u8 },
    GatewayAnswers { send: u8, reply: Reply },
    Deliver { send: u8, reply: Option<Reply> },
    FollowerAnswers { send: u8, reply: Reply },
    DeliverLate { sequence: u8 },
    Move,
    EndLease,
    ReleaseLease { partition: u8 },
}

impl State {
    fn apply_attempt(&mut self, rules: Rules<Rule>, sequence: u8) -> Reply {
        let (owner, attempt) =
            (self.move_count as usize % 2, &mut self.attempts[sequence as usize]);
        let partition =
            if rules.has(KeepAddressedPartition) { attempt.partition as usize } else { owner };
        self.watermarks[partition] = self.watermarks[partition].max(attempt.watermark);
        let (is_passed, is_released) =
            (sequence < self.watermarks[partition], self.is_lease_released[partition]);
        if is_passed && rules.has(ForgetBelowWatermark)
            || is_released && rules.has(ForgetAfterLeaseRelease)
        {
            return Reply::Forgotten;
        } else if let Some(reply) =
            attempt.outcomes[partition].filter(|_| !is_passed && !is_released)
        {
            return reply;
        }
        let is_mismatch = attempt.operation == Operation::Append && self.effect_count > 0;
        if self.has_lease_ended || partition != owner || is_mismatch {
            return *attempt.outcomes[partition].insert(Reply::Refused);
        }
        match attempt.operation {
            Operation::Commit | Operation::Append => self.effect_count += 1,
            Operation::Acquire => self.hold = 1,
            Operation::Downgrade => self.hold = if self.hold == 0 { 0 } else { 2 },
            Operation::Release => self.hold = 0,
        }
        attempt.has_effect = true;
        *attempt.outcomes[partition].insert(Reply::Done)
    }

    /// Ends the open attempt. `reply` is `None` after a timeout.
    fn end_attempt(&mut self, reply: Option<Reply>) {
        let attempt = &mut self.attempts[self.sequence as usize];
        let is_done = reply == Some(Reply::Done);
        let has_no_effect =
            !is_done && (reply == Some(Reply::Refused) || self.unresolved_send_count == 0);
        attempt.is_reported_without_effect = has_no_effect;
        attempt.has_late_copies = self.sends.iter().any(|send| send.copy_count > 0);
        match attempt.operation {
            Operation::Acquire if is_done => self.expected_hold = Some(1),
            Operation::Release if is_done => self.expected_hold = Some(0),
            _ => {}
        }
        self.has_unresolved_batch |= !is_done && reply != Some(Reply::Refused);
        self.operation_index +=
            u8::from(is_done || !has_no_effect && attempt.operation != Operation::Release);
        (self.sequence, self.send_count, self.unresolved_send_count) = (self.sequence + 1, 0, 0);
        self.sends = Default::default();
    }

    fn answer_send(&mut self, rules: Rules<Rule>, send: u8, reply: Reply) {
        let Send { is_repeated, is_answered, .. } = &mut self.sends[send as usize];
        let is_converted = reply == Reply::Rejected && rules.has(ConvertRejectionAfterRepeat)
            || reply == Reply::Forgotten && rules.has(ConvertForgottenAfterRepeat);
        let is_unknown = *is_repeated && is_converted;
        if !std::mem::replace(is_answered, true) && !is_unknown {
            self.unresolved_send_count -= 1;
            if reply != Reply::Rejected {
                self.end_attempt(Some(reply));
            }
        }
    }

    /// Checks the properties, and clears the attempts that no later step reads.
    fn find_violation(&mut self) -> Option<Property> {
        let is_misreported =
            self.attempts.iter().any(|it| it.has_effect && it.is_reported_without_effect);
        let ended = self.attempts[..self.sequence as usize].iter_mut();
        ended.filter(|it| !it.has_late_copies).for_each(|it| *it = Attempt::default());
        let is_hold_lost =
            self.expected_hold.is_some_and(|it| it > 0 && !(1..=it).contains(&self.hold));
        find_first([
            (self.effect_count > 1, Property::AtMostOnce),
            (is_misreported, Property::TrueRefusal),
            (is_hold_lost, Property::HoldProtection),
            (self.expected_hold == Some(0) && self.hold != 0, Property::NoLeak),
        ])
    }

    fn begin_attempt(&mut self, operation: Operation, partition: u8, watermark: u8) {
        self.attempts[self.sequence as usize] =
            Attempt { operation, partition, watermark, ..Attempt::default() };
        (self.sends[0].copy_count, self.send_count, self.unresolved_send_count) = (1, 1, 1);
        self.client_watermark = watermark;
        self.has_unresolved_batch &= watermark < self.sequence;
        self.expected_hold =
            self.expected_hold.filter(|_| operation == Operation::Downgrade).map(|it| it * 2);
    }
}

impl Model for Scenario {
    type State = State;
    type Rule = Rule;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        let mut add_step = |action, is_enabled: bool, change: &dyn Fn(&mut State)| {
            if is_enabled {
                let mut next = *state;
                change(&mut next);
                let violation = next.find_violation();
                steps.push(action, next, violation);
            }
        };
        let State { sequence, send_count, move_count, .. } = *state;
        let operation = self.operations.get(state.operation_index as usize).copied();
        if let Some(operation) =
            operation.filter(|_| send_count == 0 && sequence < self.max_attempt_count)
        {
            let is_ordered = matches!(operation, Operation::Acquire | Operation::Release);
            let must_wait = state.has_unresolved_batch && is_ordered && rules.has(AwaitWatermark);
            // Other attempts of the lease may keep the watermark back, and the placement may be
            // stale.
            for (partition, watermark) in
                [0, 1].into_iter().flat_map(|it| [(it, sequence), (it, state.client_watermark)])
            {
                let is_enabled = partition <= move_count && (watermark == sequence || !must_wait);
                let action = Action::Begin { sequence, partition, watermark };
                add_step(action, is_enabled, &|it| {
                    it.begin_attempt(operation, partition, watermark)
                });
            }
        }
        add_step(Action::ClientResends, (1..self.max_send_count).contains(&send_count), &|it| {
            it.sends[send_count as usize].copy_count = 1;
            (it.send_count, it.unresolved_send_count) =
                (send_count + 1, it.unresolved_send_count + 1);
        });
        add_step(Action::ClientTimesOut, send_count > 0, &|it| it.end_attempt(None));
        for (send, Send { copy_count, is_repeated, is_answered }) in
            (0..send_count).zip(state.sends)
        {
            let can_repeat = self.has_repeats
                && !is_repeated
                && !(is_answered && rules.has(StopRepeatingAfterAnswer));
            add_step(Action::NodeRepeats { send }, can_repeat, &|it| {
                it.sends[send as usize] =
                    Send { copy_count: copy_count + 1, is_repeated: true, is_answered }
            });
            let is_refusable = state.has_lease_ended
                || state.attempts[sequence as usize].partition != move_count % 2;
            for (reply, rule) in
                [(Reply::Rejected, AnswerUnknownOnTimeout), (Reply::Refused, RefuseOnlyThroughLog)]
            {
                let is_enabled = !rules.has(rule) && (reply == Reply::Rejected || is_refusable);
                add_step(Action::GatewayAnswers { send, reply }, is_enabled, &|it| {
                    it.answer_send(rules, send, reply)
                });
            }
            // A follower passes on the result of any copy, however far it lags and wherever the
            // copy of this send is.
            let Attempt { partition, outcomes, .. } = state.attempts[sequence as usize];
            if let Some(reply) = outcomes[partition as usize] {
                add_step(Action::FollowerAnswers { send, reply }, !is_answered, &|it| {
                    it.answer_send(rules, send, reply)
                });
            }
            for reply in
                [None, Some(Reply::Rejected), Some({ *state }.apply_attempt(rules, sequence))]
            {
                add_step(Action::Deliver { send, reply }, copy_count > 0, &|it| {
                    it.sends[send as usize].copy_count -= 1;
                    if reply != Some(Reply::Rejected) {
                        it.apply_attempt(rules, sequence);
                    }
                    reply.into_iter().for_each(|reply| it.answer_send(rules, send, reply));
                });
            }
        }
        for sequence in (0..sequence).filter(|it| state.attempts[*it as usize].has_late_copies) {
            add_step(Action::DeliverLate { sequence }, true, &|it| {
                _ = it.apply_attempt(rules, sequence)
            });
        }
        add_step(Action::Move, move_count < 2, &|it| {
            let (origin, destination) = (move_count as usize % 2, 1 - move_count as usize % 2);
            let moved_watermark = if rules.has(MoveWatermarks) { it.watermarks[origin] } else { 0 };
            (it.move_count, it.watermarks[destination]) =
                (move_count + 1, it.watermarks[destination].max(moved_watermark));
        });
        add_step(Action::EndLease, self.operations.len() == 1, &|it| it.has_lease_ended = true);
        for partition in 0..2 {
            let action = Action::ReleaseLease { partition };
            add_step(action, state.has_lease_ended, &|it| {
                it.is_lease_released[partition as usize] = true
            });
        }
    }

    /// All operations have ended, the collection has returned, and the first attempt still has
    /// copies.
    fn is_goal(&self, state: &State) -> bool {
        let has_effect = state.effect_count == 1 || state.expected_hold == Some(1);
        let has_finished = state.operation_index as usize == self.operations.len();
        has_effect && has_finished && state.move_count == 2 && state.attempts[0].has_late_copies
    }
}

const COMMIT: Scenario = Scenario {
    operations: &[Operation::Commit],
    max_attempt_count: 3,
    max_send_count: 2,
    has_repeats: false,
};
const REPEATS: Scenario = Scenario { has_repeats: true, ..COMMIT };
const APPEND: Scenario = Scenario { operations: &[Operation::Append], ..REPEATS };
const HOLDS: Scenario = Scenario {
    operations: &[Operation::Acquire, Operation::Downgrade, Operation::Release, Operation::Acquire],
    max_attempt_count: 4,
    ..COMMIT
};

#[test]
fn apply_once_and_answer_truthfully() {
    [COMMIT, REPEATS, APPEND, HOLDS].into_iter().for_each(assert_safe);
}

#[test]
#[ignore = "takes minutes"]
fn keep_holds_with_repeated_sends() {
    assert_safe(Scenario { max_attempt_count: 5, has_repeats: true, ..HOLDS });
}

#[test]
fn fail_without_each_rule() {
    let ordering_rules = &[AwaitWatermark, ForgetBelowWatermark, MoveWatermarks];
    assert_each_rule_needed(&[
        (HOLDS, Property::HoldProtection, ordering_rules),
        (HOLDS, Property::NoLeak, ordering_rules),
        (
            COMMIT,
            Property::TrueRefusal,
            &[RefuseOnlyThroughLog, AnswerUnknownOnTimeout, ForgetAfterLeaseRelease],
        ),
        (COMMIT, Property::AtMostOnce, &[KeepAddressedPartition, ForgetBelowWatermark]),
        (
            REPEATS,
            Property::TrueRefusal,
            &[StopRepeatingAfterAnswer, ConvertRejectionAfterRepeat, ConvertForgottenAfterRepeat],
        ),
        (APPEND, Property::TrueRefusal, &[KeepAddressedPartition]),
    ]);
}
