//! Drives transactions with several participants to their end.
//!
//! The outcome is a function of the participants' logs: the transaction commits, at the highest
//! proposal, exactly when every vote is yes. A coordinator only collects votes and spreads the
//! result, so it keeps nothing durable, and any number of them may run for one transaction.
//!
//! 1. Ask each participant for its vote: with `Prepare` for a client, or `ForceVote` in recovery.
//! 2. Answer the client as soon as the outcome is known, and send `Decide` to those that may have voted yes.
//! 3. When all have logged a commit, send `Settle`, which lets them forget it.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::Rejection;
use jovial_proto::data::Outcome;
use jovial_types::{GroupId, Timestamp};

use crate::data::PartitionRequest;
use crate::partition::{Decision, Transaction, TransactionId, Vote};
use crate::{Caller, Monotonic};

/// After this long without an answer, the coordinator looks for the participant's leader.
const PROBE_TIMEOUT: Duration = Duration::from_millis(60);
/// After this long without an answer from a live leader, the request counts as lost.
const RESEND_TIMEOUT: Duration = Duration::from_millis(400);
/// After this long the coordinator gives up. The client or a participant starts another.
const TASK_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_RECOVERY_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_RECOVERY_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub enum CoordinatorAction {
    /// Sends a request to the presumed leader of a partition.
    Send(GroupId, PartitionRequest),
    FindLeader(GroupId),
    Reply(Caller, Result<Outcome, Rejection>),
}

#[derive(Debug)]
enum Progress {
    /// With the request that asks for the vote.
    Voting(PartitionRequest),
    VotedYes,
    /// It voted no or has logged the decision.
    Finished,
}

#[derive(Debug)]
struct Participant {
    partition: GroupId,
    progress: Progress,
    requested_at: Monotonic,
}

#[derive(Debug)]
struct Task {
    participants: Vec<Participant>,
    /// The highest proposal so far.
    timestamp: Timestamp,
    outcome: Option<Result<Timestamp, Rejection>>,
    callers: Vec<Caller>,
    vote_request_count: usize,
    started_at: Monotonic,
}

impl Task {
    fn get_decision(&self) -> Option<Decision> {
        self.outcome.as_ref().map(|outcome| {
            outcome.as_ref().map_or(Decision::Abort, |timestamp| Decision::Commit(*timestamp))
        })
    }

    /// Sends the outstanding request of each participant that `should_send` selects.
    fn send_requests(
        &mut self,
        now: Monotonic,
        id: TransactionId,
        actions: &mut Vec<CoordinatorAction>,
        should_send: impl Fn(&Participant) -> bool,
    ) {
        let decision = self.get_decision();
        for participant in
            self.participants.iter_mut().filter(|participant| should_send(participant))
        {
            let request = match (&participant.progress, decision) {
                (Progress::Voting(request), None) => {
                    self.vote_request_count += 1;
                    request.clone()
                }
                (Progress::VotedYes | Progress::Voting(_), Some(decision)) => {
                    PartitionRequest::Decide { id, decision }
                }
                _ => continue,
            };
            participant.requested_at = now;
            actions.push(CoordinatorAction::Send(participant.partition, request));
        }
    }

    fn is_awaiting(&self, participant: &Participant) -> bool {
        match participant.progress {
            Progress::Voting(_) => true,
            Progress::VotedYes => self.outcome.is_some(),
            Progress::Finished => false,
        }
    }

    fn reply_to_callers(&mut self, actions: &mut Vec<CoordinatorAction>) {
        // `Forgotten` tells the client that its send had no effect. After a repeated request, the
        // first one may have committed and been forgotten since.
        let has_repeated = self.vote_request_count > self.participants.len();
        let outcome = self
            .outcome
            .clone()
            .filter(|outcome| !(has_repeated && *outcome == Err(Rejection::Forgotten)));
        let result = outcome.unwrap_or(Err(Rejection::Unknown)).map(Outcome::Committed);
        actions.extend(
            self.callers.drain(..).map(|caller| CoordinatorAction::Reply(caller, result.clone())),
        );
    }
}

/// The transactions that one node coordinates.
#[derive(Debug, Default)]
pub struct Coordinator {
    tasks: BTreeMap<TransactionId, Task>,
    /// A moving average of the time from the start of a transaction to its outcome.
    average_vote_time: Duration,
}

impl Coordinator {
    /// Returns how long a participant waits for a decision before it starts recovery. It grows
    /// with the load, so that slow votes do not become aborts.
    pub fn get_recovery_timeout(&self) -> Duration {
        (self.average_vote_time * 4).clamp(MIN_RECOVERY_TIMEOUT, MAX_RECOVERY_TIMEOUT)
    }

    pub fn is_idle(&self) -> bool {
        self.tasks.is_empty()
    }

    fn start_task(
        &mut self,
        now: Monotonic,
        id: TransactionId,
        progress: impl Iterator<Item = (GroupId, Progress)>,
        outcome: Option<Timestamp>,
        actions: &mut Vec<CoordinatorAction>,
    ) -> &mut Task {
        self.tasks.entry(id).or_insert_with(|| {
            let participants = progress.map(|(partition, progress)| Participant {
                partition,
                progress,
                requested_at: now,
            });
            let mut task = Task {
                participants: participants.collect(),
                timestamp: Timestamp::MIN,
                outcome: outcome.map(Ok),
                callers: Vec::new(),
                vote_request_count: 0,
                started_at: now,
            };
            task.send_requests(now, id, actions, |_| true);
            task
        })
    }

    /// Starts a client's attempt, or joins the task that runs it.
    pub fn start_commit(
        &mut self,
        now: Monotonic,
        caller: Caller,
        shares: Vec<Transaction>,
        actions: &mut Vec<CoordinatorAction>,
    ) {
        let id = shares[0].id();
        let progress = shares.into_iter().map(|share| {
            (
                share.part.partition,
                Progress::Voting(PartitionRequest::Prepare {
                    batch: None,
                    transaction: Box::new(share),
                }),
            )
        });
        let task = self.start_task(now, id, progress, None, actions);
        task.callers.push(caller);
        if task.outcome.is_some() {
            task.reply_to_callers(actions);
        }
    }

    /// Resolves a transaction that a local partition has waited too long for.
    pub fn start_recovery(
        &mut self,
        now: Monotonic,
        transaction: &Transaction,
        actions: &mut Vec<CoordinatorAction>,
    ) {
        let (id, expiry) = (transaction.id(), transaction.attempt.lease_token.expiry);
        let force_vote = || Progress::Voting(PartitionRequest::ForceVote { id, expiry });
        self.start_task(
            now,
            id,
            transaction.participants.iter().map(|partition| (*partition, force_vote())),
            None,
            actions,
        );
    }

    /// Settles a commit whose coordinator did not finish.
    pub fn start_settlement(
        &mut self,
        now: Monotonic,
        id: TransactionId,
        timestamp: Timestamp,
        participants: &[GroupId],
        actions: &mut Vec<CoordinatorAction>,
    ) {
        let progress = participants.iter().map(|partition| (*partition, Progress::VotedYes));
        self.start_task(now, id, progress, Some(timestamp), actions);
    }

    pub fn handle_vote(
        &mut self,
        now: Monotonic,
        partition: GroupId,
        id: TransactionId,
        vote: Vote,
        actions: &mut Vec<CoordinatorAction>,
    ) {
        let Some(task) = self.tasks.get_mut(&id) else { return };
        let is_voter = |participant: &&mut Participant| {
            participant.partition == partition
                && matches!(participant.progress, Progress::Voting(_))
        };
        let Some(participant) = task.participants.iter_mut().find(is_voter) else { return };
        let outcome = match vote {
            Vote::Yes { proposal } => {
                participant.progress = Progress::VotedYes;
                task.timestamp = task.timestamp.max(proposal);
                let is_unanimous = task
                    .participants
                    .iter()
                    .all(|participant| matches!(participant.progress, Progress::VotedYes));
                is_unanimous.then_some(Ok(task.timestamp))
            }
            Vote::Committed(timestamp) => {
                participant.progress = Progress::Finished;
                Some(Ok(timestamp))
            }
            Vote::No(rejection) => {
                participant.progress = Progress::Finished;
                Some(Err(rejection))
            }
        };
        if task.outcome.is_some() {
            task.send_requests(now, id, actions, |participant| participant.partition == partition);
        } else if outcome.is_some() {
            task.outcome = outcome;
            task.reply_to_callers(actions);
            task.send_requests(now, id, actions, |_| true);
            // A failed participant is not load, so one sample counts for a bounded amount.
            let vote_time = (now - task.started_at).min(self.average_vote_time * 2 + PROBE_TIMEOUT);
            self.average_vote_time = (self.average_vote_time * 31 + vote_time) / 32;
        }
        self.finish_task(id, actions);
    }

    pub fn handle_decision_logged(
        &mut self,
        partition: GroupId,
        id: TransactionId,
        actions: &mut Vec<CoordinatorAction>,
    ) {
        if let Some(task) = self.tasks.get_mut(&id).filter(|task| task.outcome.is_some()) {
            let is_aborted = task.get_decision() == Some(Decision::Abort);
            for participant in task
                .participants
                .iter_mut()
                .filter(|participant| participant.partition == partition)
            {
                match &participant.progress {
                    // The abort overtook a prepare that waits for a guard. A later yes would hold
                    // back its tables until recovery, so the vote is settled now.
                    Progress::Voting(PartitionRequest::Prepare { transaction, .. })
                        if is_aborted =>
                    {
                        let expiry = transaction.attempt.lease_token.expiry;
                        let request = PartitionRequest::ForceVote { id, expiry };
                        participant.progress = Progress::Voting(request.clone());
                        actions.push(CoordinatorAction::Send(partition, request));
                    }
                    _ => participant.progress = Progress::Finished,
                }
            }
            self.finish_task(id, actions);
        }
    }

    fn finish_task(&mut self, id: TransactionId, actions: &mut Vec<CoordinatorAction>) {
        if self.tasks[&id]
            .participants
            .iter()
            .all(|participant| matches!(participant.progress, Progress::Finished))
            && let Some(Task { participants, outcome: Some(Ok(_)), .. }) = self.tasks.remove(&id)
        {
            let settle = |participant: &Participant| {
                CoordinatorAction::Send(participant.partition, PartitionRequest::Settle(id))
            };
            actions.extend(participants.iter().map(settle));
        }
    }

    /// Repeats the requests to `partition`, whose leader has answered a probe.
    pub fn handle_leader_found(
        &mut self,
        now: Monotonic,
        partition: GroupId,
        is_new_leader: bool,
        actions: &mut Vec<CoordinatorAction>,
    ) {
        for (id, task) in &mut self.tasks {
            task.send_requests(now, *id, actions, |participant| {
                participant.partition == partition
                    && (is_new_leader || now >= participant.requested_at + RESEND_TIMEOUT)
            });
        }
    }

    pub fn check_timeouts(&mut self, now: Monotonic, actions: &mut Vec<CoordinatorAction>) {
        self.tasks.retain(|_, task| {
            if now >= task.started_at + TASK_TIMEOUT {
                task.reply_to_callers(actions);
                return false;
            }
            let is_late = |participant: &&Participant| {
                task.is_awaiting(participant) && now >= participant.requested_at + PROBE_TIMEOUT
            };
            actions.extend(
                task.participants
                    .iter()
                    .filter(is_late)
                    .map(|participant| CoordinatorAction::FindLeader(participant.partition)),
            );
            true
        });
    }
}

#[cfg(test)]
mod tests {
    use jovial_proto::data::{Attempt, TransactionPart};
    use jovial_proto::{LeaseToken, Refusal};
    use jovial_types::LeaseId;

    use super::*;
    use crate::ConnectionId;

    #[test]
    fn abort_vote_that_follows_its_decision() {
        let lease_token =
            LeaseToken { lease: LeaseId(1), expiry: Timestamp::MAX, signature: [0; 16] };
        let participants @ [refusing, blocked] = [GroupId(2), GroupId(3)];
        let shares = participants.map(|partition| Transaction {
            attempt: Attempt { lease_token, sequence: 1, watermark: 1 },
            part: TransactionPart { partition, ..TransactionPart::default() },
            participants: participants.into(),
            is_conditional: false,
            conflict: None,
            digest: 0,
        });
        let (id, now, actions) = (shares[0].id(), Monotonic::ZERO, &mut Vec::new());
        let caller = Caller::new(ConnectionId(1), 1);
        let mut coordinator = Coordinator::default();
        coordinator.start_commit(now, caller, shares.into(), actions);
        let no = Vote::No(Rejection::Refused(Refusal::Aborted));
        coordinator.handle_vote(now, refusing, id, no, actions);
        actions.clear();
        coordinator.handle_decision_logged(blocked, id, actions);
        coordinator.handle_vote(now, blocked, id, Vote::Yes { proposal: Timestamp(5) }, actions);
        assert!(
            matches!(
                actions[..],
                [
                    CoordinatorAction::Send(_, PartitionRequest::ForceVote { .. }),
                    CoordinatorAction::Send(
                        _,
                        PartitionRequest::Decide { decision: Decision::Abort, .. }
                    ),
                ]
            ),
            "{actions:?}"
        );
        coordinator.handle_decision_logged(blocked, id, actions);
        assert!(coordinator.is_idle());
    }
}
