//! One attempt of a transaction on two participants, with recovery and the clean-up of outcomes.
//!
//! Properties: the transaction applies at most once, on both participants or on neither, and the
//! client's answer is true. The client sends the attempt twice, the second time with a newer
//! lease token. Coordinators fail at any time, and requests arrive arbitrarily late. A response
//! arrives at once or never, which loses no behavior because handling one is a local step.

use self::Rule::*;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::property::Property;

/// The expiry of the lease's last lease token. The first one expires at 1.
const FINAL_EXPIRY: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    /// A participant that is asked before it has voted logs its no.
    LogForcedNo,
    /// A participant looks up the outcome before any other check.
    LookUpOutcome,
    /// A commit is kept until it is settled, whatever the client does.
    KeepUnsettledCommit,
    SettleAfterAllDecisions,
    /// An attempt below the client's watermark is forgotten, not new.
    CheckWatermark,
    /// An attempt whose lease token expired before a release is forgotten, not refused.
    CheckReleasedExpiry,
    /// The client takes `Forgotten` for a refusal only if no earlier send is unanswered.
    TrackUnansweredSends,
    /// A coordinator that has repeated a `Prepare` answers `Unknown` in place of `Forgotten`.
    TrackRepeatedPrepares,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Vote {
    Yes,
    Committed,
    Refused,
    Forgotten,
}

/// A participant's record of the lease's attempts.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
struct Record {
    is_below_watermark: bool,
    released_expiry: u8,
    outcome: Option<Vote>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
struct Participant {
    /// The lease token's expiry, while the transaction is undecided.
    undecided: Option<u8>,
    is_unsettled: bool,
    record: Option<Record>,
    released_expiry: u8,
    apply_count: u8,
    has_aborted: bool,
}

impl Participant {
    fn get_record(&mut self) -> &mut Record {
        let released_expiry = self.released_expiry;
        self.record.get_or_insert(Record {
            is_below_watermark: false,
            released_expiry,
            outcome: None,
        })
    }

    fn find_vote(&mut self, expiry: u8, rules: Rules<Rule>) -> Option<Vote> {
        if self.undecided.is_some() {
            return Some(Vote::Yes);
        } else if self.is_unsettled && rules.has(KeepUnsettledCommit) {
            return Some(Vote::Committed);
        }
        let record = self.get_record();
        if record.is_below_watermark && rules.has(CheckWatermark) {
            Some(Vote::Forgotten)
        } else if expiry <= record.released_expiry && rules.has(CheckReleasedExpiry) {
            Some(*record.outcome.get_or_insert(Vote::Forgotten))
        } else {
            record.outcome.filter(|_| rules.has(LookUpOutcome))
        }
    }

    fn record_outcome(&mut self, outcome: Vote) -> Vote {
        if let Some(record) = self.record.as_mut().filter(|record| !record.is_below_watermark) {
            record.outcome = Some(outcome);
        }
        outcome
    }

    fn prepare(&mut self, expiry: u8, is_valid: bool, rules: Rules<Rule>) -> Vote {
        self.find_vote(expiry, rules).unwrap_or_else(|| {
            if !is_valid || expiry <= self.released_expiry {
                return self.record_outcome(Vote::Refused);
            }
            self.undecided = Some(expiry);
            Vote::Yes
        })
    }

    fn force_vote(&mut self, expiry: u8, rules: Rules<Rule>) -> Vote {
        self.find_vote(expiry, rules).unwrap_or_else(|| match rules.has(LogForcedNo) {
            true => self.record_outcome(Vote::Refused),
            false => Vote::Refused,
        })
    }

    fn decide(&mut self, is_commit: bool) {
        if self.undecided.take().is_some() {
            self.apply_count += u8::from(is_commit);
            self.is_unsettled |= is_commit;
            self.has_aborted |= !is_commit;
            self.record_outcome(if is_commit { Vote::Committed } else { Vote::Refused });
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
struct Coordinator {
    /// The lease token's expiry, or 0 while there is no task.
    expiry: u8,
    has_yes: [bool; 2],
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
enum Client {
    #[default]
    Unsent,
    /// Waits for its coordinator, which may have repeated a `Prepare`.
    Waiting {
        has_repeated_prepare: bool,
    },
    Committed,
    Refused,
    Indeterminate,
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
struct Commit {
    client: Client,
    participants: [Participant; 2],
    coordinator: Coordinator,
    recovery: Coordinator,
    /// For each lease token and participant, whether a `Prepare` is in flight.
    prepares: [[bool; 2]; 2],
    /// The requests that have been sent, and may arrive any number of times from now on.
    is_commit_sent: bool,
    is_abort_sent: bool,
    is_settle_sent: bool,
}

impl Commit {
    /// Adds `vote` to `task`. Returns the outcome, which ends the task, once it is known.
    fn collect_vote(&mut self, task: &mut Coordinator, index: usize, vote: Vote) -> Option<Vote> {
        task.has_yes[index] |= vote == Vote::Yes;
        let outcome = match vote {
            Vote::Yes => (task.has_yes == [true; 2]).then_some(Vote::Committed)?,
            other => other,
        };
        self.is_commit_sent |= outcome == Vote::Committed;
        self.is_abort_sent |= outcome != Vote::Committed;
        *task = Coordinator::default();
        Some(outcome)
    }

    fn send_attempt(&mut self, expiry: u8) {
        self.client = Client::Waiting { has_repeated_prepare: false };
        self.coordinator = Coordinator { expiry, has_yes: [false; 2] };
        self.prepares[usize::from(expiry - 1)] = [true; 2];
    }

    fn handle_prepare_vote(&mut self, index: usize, vote: Vote, rules: Rules<Rule>) {
        let mut task = self.coordinator;
        let Client::Waiting { has_repeated_prepare } = self.client else { return };
        if task.has_yes[index] {
            return;
        }
        let may_have_applied = task.expiry > 1 && rules.has(TrackUnansweredSends)
            || has_repeated_prepare && rules.has(TrackRepeatedPrepares);
        self.client = match self.collect_vote(&mut task, index, vote) {
            None => self.client,
            Some(Vote::Committed) => Client::Committed,
            Some(Vote::Forgotten) if may_have_applied => Client::Indeterminate,
            Some(_) => Client::Refused,
        };
        self.coordinator = task;
    }

    fn add_client_steps(&self, steps: &mut Steps<'_, Self>) {
        match self.client {
            Client::Unsent => steps.add(("send", 1), |next| next.send_attempt(1)),
            Client::Waiting { .. } => {
                let expiry = self.coordinator.expiry;
                if expiry < FINAL_EXPIRY {
                    steps.add(("send", 2), |next| next.send_attempt(FINAL_EXPIRY));
                }
                steps.add(("time out", 0), |next| {
                    (next.client, next.coordinator) =
                        (Client::Indeterminate, Coordinator::default());
                });
                for index in (0..2).filter(|index| !self.coordinator.has_yes[*index]) {
                    steps.add(("repeat prepare", index), |next| {
                        next.prepares[usize::from(expiry - 1)][index] = true;
                        next.client = Client::Waiting { has_repeated_prepare: true };
                    });
                }
            }
            _ => (0..2).for_each(|index| {
                steps.add(("raise watermark", index), |next| {
                    let record = next.participants[index].get_record();
                    (record.is_below_watermark, record.outcome) = (true, None);
                });
            }),
        }
    }

    fn add_vote_steps(&self, index: usize, rules: Rules<Rule>, steps: &mut Steps<'_, Self>) {
        for expiry in (1..=FINAL_EXPIRY).filter(|it| self.prepares[usize::from(it - 1)][index]) {
            for (is_valid, is_answered) in
                [(true, true), (true, false), (false, true), (false, false)]
            {
                steps.add(
                    (if is_answered { "prepare" } else { "prepare, vote lost" }, index),
                    |next| {
                        next.prepares[usize::from(expiry - 1)][index] = false;
                        let vote = next.participants[index].prepare(expiry, is_valid, rules);
                        if is_answered {
                            next.handle_prepare_vote(index, vote, rules);
                        }
                    },
                );
            }
        }
        if let Some(expiry) = self.participants[index].undecided {
            steps.add(("start recovery", index), |next| {
                next.recovery = Coordinator { expiry, has_yes: [false; 2] };
            });
        }
        let mut task = self.recovery;
        if task.expiry > 0 && !task.has_yes[index] {
            steps.add(("force vote, vote lost", index), |next| {
                next.participants[index].force_vote(task.expiry, rules);
            });
            steps.add(("force vote", index), |next| {
                let vote = next.participants[index].force_vote(task.expiry, rules);
                next.collect_vote(&mut task, index, vote);
                next.recovery = task;
            });
        }
    }

    fn add_cleanup_steps(&self, index: usize, steps: &mut Steps<'_, Self>) {
        if self.is_commit_sent {
            steps.add(("commit", index), |next| next.participants[index].decide(true));
        }
        if self.is_abort_sent {
            steps.add(("abort", index), |next| next.participants[index].decide(false));
        }
        if self.is_settle_sent {
            steps.add(("settle", index), |next| next.participants[index].is_unsettled = false);
        }
        steps.add(("release another lease", index), |next| {
            next.participants[index].released_expiry =
                self.participants[index].released_expiry.max(1);
        });
        steps.add(("release the lease", index), |next| {
            let participant = &mut next.participants[index];
            (participant.record, participant.released_expiry) = (None, FINAL_EXPIRY);
        });
    }
}

#[derive(Clone, Copy, Debug)]
struct Scenario;

impl Model for Scenario {
    type State = Commit;
    type Rule = Rule;

    fn create_initial_state(&self) -> Commit {
        Commit::default()
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &Commit, steps: &mut Steps<'_, Commit>) {
        state.add_client_steps(steps);
        for index in 0..2 {
            state.add_vote_steps(index, rules, steps);
            state.add_cleanup_steps(index, steps);
        }
        let decided_count = state.participants.iter().filter(|it| it.apply_count > 0).count();
        if decided_count > usize::from(rules.has(SettleAfterAllDecisions)) {
            steps.add(("send settle", 0), |next| next.is_settle_sent = true);
        }
    }

    fn find_violation(&self, state: &Commit) -> Option<Property> {
        let apply_count = state.participants.iter().map(|it| it.apply_count).max()?;
        let has_aborted = state.participants.iter().any(|it| it.has_aborted && it.apply_count == 0);
        match state.client {
            _ if apply_count > 1 => Some(Property::AtMostOnce),
            _ if apply_count > 0 && has_aborted => Some(Property::Atomicity),
            Client::Committed if has_aborted => Some(Property::NoAcknowledgedLoss),
            Client::Refused if apply_count > 0 => Some(Property::TrueRefusal),
            _ => None,
        }
    }

    fn is_goal(&self, state: &Commit) -> bool {
        let is_clean =
            |it: &Participant| it.apply_count == 1 && !it.is_unsettled && it.record.is_none();
        state.client == Client::Committed && state.participants.iter().all(is_clean)
    }
}

#[test]
fn commit_atomically_and_once() {
    assert_safe(Scenario);
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&[
        (
            Scenario,
            Property::Atomicity,
            &[LogForcedNo, KeepUnsettledCommit, SettleAfterAllDecisions],
        ),
        (
            Scenario,
            Property::TrueRefusal,
            &[
                LookUpOutcome,
                CheckWatermark,
                CheckReleasedExpiry,
                TrackUnansweredSends,
                TrackRepeatedPrepares,
            ],
        ),
    ]);
}
