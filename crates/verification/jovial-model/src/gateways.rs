//! An attempt on two partitions that its client sends through two gateways, at once or as a retry.
//!
//! Each part arrives once, at any later time, or never, which covers a gateway that stops. Any node
//! may collect votes and send a decision, which then arrives at any later time. A participant may
//! drop an outcome at any time, as it does for a watermark or a released lease. Each log entry is
//! one step, and there are no timestamps.

use self::Rule::*;
use crate::contains_bit;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::Property;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    /// A gateway reports that its send had no effect only if that holds for each of its parts.
    ReportNoEffectOnlyForAllParts,
    /// A gateway aborts only on a vote, not on a rejection that is not in the participant's log.
    AbortOnlyOnLoggedVote,
    /// `Forgotten` permits an abort entry, which follows any logged commit, but does not show the
    /// outcome.
    DistinguishForgottenFromNo,
    LogForcedNo,
    KeepCommitUntilAllDecide,
    RejectForgottenAttempt,
}

#[derive(Clone, Copy, Debug)]
struct Scenario;

#[derive(Clone, Copy, Default, Hash, PartialEq)]
enum Status {
    #[default]
    Absent,
    Undecided,
    Committed,
    Refused,
    Forgotten,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    statuses: [Status; 2],
    apply_counts: [u8; 2],
    /// For each gateway, the parts that have arrived, as a bit mask.
    arrived_masks: [u8; 2],
    /// For each gateway, the parts that were answered with a rejection or `Forgotten`, as a bit
    /// mask.
    no_effect_masks: [u8; 2],
    /// The participants that have sent a yes, as a bit mask.
    yes_mask: u8,
    /// A participant has sent a no, which the client and every replica may take for the outcome.
    has_no_vote: bool,
    is_abort_sent: bool,
    has_discarded_part: bool,
}

#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "only a counterexample prints the fields")]
enum Action {
    Prepare { gateway: u8, partition: u8, is_valid: bool },
    Reject { gateway: u8, partition: u8 },
    ForceVote(u8),
    Commit(u8),
    Abort(u8),
    Forget(u8),
}

/// Sends the vote of `partition`, which takes the status `first_status` if it has none.
fn send_vote(
    rules: Rules<Rule>,
    mut state: State,
    partition: usize,
    first_status: Status,
) -> State {
    if state.statuses[partition] == Status::Absent {
        state.statuses[partition] = first_status;
    }
    match state.statuses[partition] {
        Status::Undecided | Status::Committed => state.yes_mask |= 1 << partition,
        Status::Forgotten if rules.has(DistinguishForgottenFromNo) => state.is_abort_sent = true,
        _ => (state.has_no_vote, state.is_abort_sent) = (true, true),
    }
    state
}

fn find_violation(rules: Rules<Rule>, state: &State) -> Option<Property> {
    let apply_count = state.apply_counts[0].max(state.apply_counts[1]);
    let has_no_effect =
        |mask: &u8| *mask == 0b11 || (*mask != 0 && !rules.has(ReportNoEffectOnlyForAllParts));
    let is_refused = state.has_no_vote || state.no_effect_masks.iter().all(has_no_effect);
    if apply_count > 1 || (apply_count == 1 && state.has_discarded_part) {
        return Some(Property::Atomicity);
    }
    (apply_count == 1 && is_refused).then_some(Property::TrueRefusal)
}

impl Model for Scenario {
    type State = State;
    type Rule = Rule;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        let mut add_step =
            |action, next: State| steps.push(action, next, find_violation(rules, &next));
        for (index, partition) in [(0, 0), (1, 1)] {
            let status = state.statuses[index];
            for gateway in
                (0..2).filter(|it| !contains_bit(state.arrived_masks[*it as usize], index))
            {
                let mut next = *state;
                next.arrived_masks[gateway as usize] |= 1 << index;
                let mut rejected = next;
                rejected.no_effect_masks[gateway as usize] |= 1 << index;
                let arrived = if status == Status::Forgotten { rejected } else { next };
                for (is_valid, first_status) in
                    [(true, Status::Undecided), (false, Status::Refused)]
                {
                    let next = send_vote(rules, arrived, index, first_status);
                    add_step(Action::Prepare { gateway, partition, is_valid }, next);
                }
                // An overloaded node, or one that is not the leader, rejects the part and logs
                // nothing.
                rejected.is_abort_sent |= !rules.has(AbortOnlyOnLoggedVote);
                add_step(Action::Reject { gateway, partition }, rejected);
            }
            if state.yes_mask != 0 {
                let first_status =
                    if rules.has(LogForcedNo) { Status::Refused } else { Status::Absent };
                add_step(
                    Action::ForceVote(partition),
                    send_vote(rules, *state, index, first_status),
                );
            }
            let set_status = |status| {
                let mut next = *state;
                next.statuses[index] = status;
                next
            };
            if status == Status::Undecided && state.yes_mask == 0b11 {
                let mut next = set_status(Status::Committed);
                next.apply_counts[index] += 1;
                add_step(Action::Commit(partition), next);
            }
            if status == Status::Undecided && state.is_abort_sent {
                let next = State { has_discarded_part: true, ..set_status(Status::Refused) };
                add_step(Action::Abort(partition), next);
            }
            let is_unsettled = status == Status::Committed && state.apply_counts[1 - index] == 0;
            if status != Status::Undecided
                && (!is_unsettled || !rules.has(KeepCommitUntilAllDecide))
            {
                let status = if rules.has(RejectForgottenAttempt) {
                    Status::Forgotten
                } else {
                    Status::Absent
                };
                add_step(Action::Forget(partition), set_status(status));
            }
        }
    }

    /// Both sends arrived whole, and the transaction is applied and forgotten.
    fn is_goal(&self, state: &State) -> bool {
        state.arrived_masks == [0b11; 2]
            && state.apply_counts == [1; 2]
            && state.statuses == [Status::Forgotten; 2]
    }
}

#[test]
fn commit_atomically_through_two_gateways() {
    assert_safe(Scenario);
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&[
        (
            Scenario,
            Property::TrueRefusal,
            &[ReportNoEffectOnlyForAllParts, DistinguishForgottenFromNo],
        ),
        (
            Scenario,
            Property::Atomicity,
            &[AbortOnlyOnLoggedVote, LogForcedNo, KeepCommitUntilAllDecide, RejectForgottenAttempt],
        ),
    ]);
}
