//! The decisions that make retries exactly-once, with no I/O, clock or randomness. The library
//! drives them.
//!
//! An *attempt* is a request with one sequence number, and a *send* is one copy of it.
//!
//! - An attempt is sent again, unchanged, until its outcome is known or the deadline passes.
//! - A new attempt for the same call starts only when no send of the old one can take effect.
//! - An error has the kind `Indeterminate` whenever a send may have taken effect.
//!
//! ```
//! use std::time::Duration;
//!
//! use jovial_client::ErrorKind;
//! use jovial_client::retry::{AttemptState, Effect};
//!
//! let mut attempt = AttemptState::new(Effect::Sequenced, Duration::ZERO);
//! assert_eq!(attempt.get_timeout_error("no leader").kind, ErrorKind::Unavailable);
//! attempt.record_send();
//! assert_eq!(attempt.get_timeout_error("no answer").kind, ErrorKind::Indeterminate);
//! ```

use std::collections::BTreeSet;
use std::time::Duration;

use jovial_proto::{Refusal, Rejection};
use jovial_types::{Error, ErrorKind, GroupId, NodeId};

/// Assigns the sequence numbers of one lease, and derives its watermark.
#[derive(Clone, Debug, Default)]
pub struct Sequencer {
    last_sequence: u64,
    open_sequences: BTreeSet<u64>,
}

impl Sequencer {
    /// Returns the sequence number of a new attempt. The first is 1.
    pub fn begin_attempt(&mut self) -> u64 {
        self.last_sequence += 1;
        self.open_sequences.insert(self.last_sequence);
        self.last_sequence
    }

    /// Records that the attempt is never sent again, whether or not its outcome is known.
    pub fn end_attempt(&mut self, sequence: u64) {
        self.open_sequences.remove(&sequence);
    }

    /// Returns the lowest sequence number that may still be sent. It never decreases.
    pub fn watermark(&self) -> u64 {
        self.open_sequences.first().copied().unwrap_or(self.last_sequence + 1)
    }

    /// Returns the sequence number of the newest attempt, or 0.
    pub fn last_sequence(&self) -> u64 {
        self.last_sequence
    }
}

/// What a request can change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Nothing that the caller depends on, so no outcome is ever indeterminate.
    Query,
    /// The authority or the catalog, which give every send the same answer.
    Idempotent,
    /// A partition, through an [`Attempt`](jovial_proto::data::Attempt).
    Sequenced,
}

/// What to do after a rejection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Send the same attempt again. Its gateway did not reach the leader of `group`.
    Redirect {
        /// The group that the node does not lead.
        group: GroupId,
        /// The leader, if the node knows one.
        leader: Option<NodeId>,
    },
    /// Send the same attempt after a backoff.
    Resend {
        /// The least time to wait.
        min_delay: Duration,
    },
    /// End the attempt, which had no effect. A retry takes a new sequence number: with a newer
    /// lease token after `StaleLeaseToken`, and with the new placement after `Moved`.
    Refused(Refusal),
    /// End the attempt, and return the error.
    Fail(Error),
}

/// What is known about one attempt.
#[derive(Clone, Debug)]
pub struct AttemptState {
    effect: Effect,
    overload_budget: Duration,
    /// The sends that have not been reported to have had no effect.
    unresolved_send_count: u32,
    /// Why the leader put the attempt off, until something else happens to a send.
    last_cause: Option<Error>,
    was_rejected: bool,
}

impl AttemptState {
    /// Starts an attempt that retries `overloaded` until `overload_budget` has elapsed.
    pub fn new(effect: Effect, overload_budget: Duration) -> Self {
        Self {
            effect,
            overload_budget,
            unresolved_send_count: 0,
            last_cause: None,
            was_rejected: false,
        }
    }

    /// Records a send. It counts as unanswered until its rejection is handled.
    pub fn record_send(&mut self) {
        self.unresolved_send_count += 1;
    }

    /// Records that a send will not be answered. This affects only the message of a timeout.
    pub fn record_lost_send(&mut self) {
        self.last_cause = None;
    }

    /// Returns whether a send may have taken effect.
    pub fn is_indeterminate(&self) -> bool {
        self.effect != Effect::Query && self.unresolved_send_count > 0
    }

    /// Handles the rejection of one send, at most once per send, `elapsed` after the attempt began.
    pub fn handle_rejection(&mut self, rejection: Rejection, elapsed: Duration) -> Step {
        if rejection != Rejection::Unknown {
            self.unresolved_send_count = self.unresolved_send_count.saturating_sub(1);
        }
        // A resend just before the deadline expires even on an idle node. The cause of the timeout
        // is that of the earlier rejections.
        if std::mem::replace(&mut self.was_rejected, true)
            && rejection == Rejection::create_expired()
        {
            return Step::Fail(self.get_timeout_error("no leader accepted the request"));
        }
        self.last_cause = None;
        match rejection {
            Rejection::NotLeader { group, leader } => Step::Redirect { group, leader },
            Rejection::Unknown => Step::Resend { min_delay: Duration::ZERO },
            Rejection::NotReady { reason } => {
                self.last_cause = Some(Error::new(ErrorKind::Unavailable, reason));
                Step::Resend { min_delay: Duration::ZERO }
            }
            Rejection::Failed(error) => self.handle_failure(error, elapsed),
            Rejection::Refused(Refusal::Error(error)) => Step::Fail(error),
            Rejection::Refused(refusal) => Step::Refused(refusal),
            Rejection::Forgotten if self.is_indeterminate() => {
                Step::Fail(build_indeterminate_error("the store no longer knows the outcome"))
            }
            Rejection::Forgotten => Step::Refused(Refusal::StaleLeaseToken),
        }
    }

    fn handle_failure(&mut self, error: Error, elapsed: Duration) -> Step {
        let retry_after = error.retry_after.unwrap_or_default();
        let min_delay = error.get_retry_delay().unwrap_or_default();
        let is_transient = match error.kind {
            // An earlier send's outcome is worth waiting for, whatever the load.
            ErrorKind::Overloaded => {
                self.is_indeterminate()
                    || elapsed.saturating_add(retry_after) < self.overload_budget
            }
            ErrorKind::Unavailable => true,
            _ => false,
        };
        if is_transient {
            self.last_cause = Some(error);
            Step::Resend { min_delay }
        } else if self.is_indeterminate()
            // A node denies a send before the authority or the catalog can repeat its answer.
            && (self.effect == Effect::Sequenced || error.kind == ErrorKind::Denied)
        {
            Step::Fail(build_indeterminate_error(&format!("a retry failed with {error}")))
        } else {
            Step::Fail(error)
        }
    }

    /// Returns the error for a deadline that has passed. `cause` says what was being waited for.
    pub fn get_timeout_error(&self, cause: &str) -> Error {
        let cause = self.last_cause.as_ref().map_or(cause, |error| &error.message);
        let message = format!("timed out: {cause}");
        match &self.last_cause {
            _ if self.is_indeterminate() => build_indeterminate_error(&message),
            Some(error) => Error { message, ..*error },
            None => Error::new(ErrorKind::Unavailable, message),
        }
    }
}

fn build_indeterminate_error(cause: &str) -> Error {
    Error::new(ErrorKind::Indeterminate, format!("the request may have taken effect: {cause}"))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const BUDGET: Duration = Duration::from_millis(100);

    fn start_attempt(effect: Effect, send_count: u32) -> AttemptState {
        let mut attempt = AttemptState::new(effect, BUDGET);
        (0..send_count).for_each(|_| attempt.record_send());
        attempt
    }

    fn get_failure_kind(step: Step) -> ErrorKind {
        match step {
            Step::Fail(error) => error.kind,
            other => panic!("expected a failure: step={other:?}"),
        }
    }

    fn build_overload() -> Rejection {
        Rejection::Failed(Error::overloaded("queue is full", Duration::from_millis(10)))
    }

    #[test]
    fn keep_watermark_at_oldest_open_attempt() {
        let mut sequencer = Sequencer::default();
        let [first, second, third] = [(); 3].map(|()| sequencer.begin_attempt());
        sequencer.end_attempt(second);
        assert_eq!(sequencer.watermark(), first);
        sequencer.end_attempt(first);
        assert_eq!(sequencer.watermark(), third);
        sequencer.end_attempt(third);
        assert_eq!(sequencer.watermark(), third + 1);
    }

    #[test]
    fn restart_forgotten_attempt_only_without_unanswered_send() {
        let forget = |send_count| {
            start_attempt(Effect::Sequenced, send_count)
                .handle_rejection(Rejection::Forgotten, Duration::ZERO)
        };
        assert_eq!(forget(1), Step::Refused(Refusal::StaleLeaseToken));
        assert_eq!(get_failure_kind(forget(2)), ErrorKind::Indeterminate);
    }

    #[test]
    fn report_refusal_despite_unanswered_send() {
        let refusal = Rejection::Refused(Refusal::Error(Error::new(ErrorKind::Conflict, "")));
        let step = start_attempt(Effect::Sequenced, 3).handle_rejection(refusal, Duration::ZERO);
        assert_eq!(get_failure_kind(step), ErrorKind::Conflict);
    }

    #[test]
    fn retry_overload_within_budget_or_to_learn_outcome() {
        let resend = Step::Resend { min_delay: Duration::from_millis(10) };
        let reject = |send_count, elapsed| {
            start_attempt(Effect::Sequenced, send_count).handle_rejection(build_overload(), elapsed)
        };
        assert_eq!(reject(1, Duration::ZERO), resend);
        assert_eq!(get_failure_kind(reject(1, BUDGET)), ErrorKind::Overloaded);
        assert_eq!(reject(2, BUDGET), resend);
    }

    #[test]
    fn report_denied_retry_of_catalog_change_as_indeterminate() {
        let deny = |send_count| {
            let denial = Rejection::Failed(Error::new(ErrorKind::Denied, "expired"));
            let mut attempt = start_attempt(Effect::Idempotent, send_count);
            get_failure_kind(attempt.handle_rejection(denial, Duration::ZERO))
        };
        assert_eq!([deny(1), deny(2)], [ErrorKind::Denied, ErrorKind::Indeterminate]);
    }

    #[test]
    fn report_the_earlier_cause_when_a_resend_expires() {
        let mut attempt = start_attempt(Effect::Query, 2);
        attempt.handle_rejection(Rejection::NotReady { reason: "refused".into() }, BUDGET);
        let step = attempt.handle_rejection(Rejection::create_expired(), BUDGET);
        assert_eq!(step, Step::Fail(Error::new(ErrorKind::Unavailable, "timed out: refused")));

        let step =
            start_attempt(Effect::Query, 1).handle_rejection(Rejection::create_expired(), BUDGET);
        assert_eq!(get_failure_kind(step), ErrorKind::Overloaded);
    }

    #[test]
    fn report_query_timeout_as_unavailable() {
        let error = start_attempt(Effect::Query, 2).get_timeout_error("no answer");
        assert_eq!(error.kind, ErrorKind::Unavailable);
    }

    proptest! {
        /// `None` is a send that is never answered.
        #[test]
        fn report_indeterminate_exactly_when_a_send_may_have_applied(
            answers in prop::collection::vec(prop::sample::select(vec![
                None,
                Some(Rejection::Unknown),
                Some(Rejection::NotLeader { group: GroupId(2), leader: None }),
                Some(Rejection::NotReady { reason: "starting".into() }),
                Some(Rejection::Failed(Error::invalid("malformed"))),
                Some(Rejection::Forgotten),
                Some(build_overload()),
                Some(Rejection::create_expired()),
            ]), 0..8),
        ) {
            let mut attempt = start_attempt(Effect::Sequenced, 0);
            let mut may_have_applied = false;
            for answer in answers {
                attempt.record_send();
                may_have_applied |= matches!(answer, None | Some(Rejection::Unknown));
                match answer.map(|rejection| attempt.handle_rejection(rejection, BUDGET)) {
                    Some(Step::Fail(error)) => {
                        prop_assert_eq!(error.kind == ErrorKind::Indeterminate, may_have_applied);
                    }
                    Some(Step::Refused(_)) => prop_assert!(!may_have_applied),
                    _ => {}
                }
            }
            let kind = attempt.get_timeout_error("no answer").kind;
            prop_assert_eq!(kind == ErrorKind::Indeterminate, may_have_applied);
        }
    }
}
