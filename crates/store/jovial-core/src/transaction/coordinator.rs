//! Drives transactions with several participants to their end.
//!
//! The outcome is a function of the participants' logs: the transaction commits, at the highest
//! proposal, exactly when every vote is yes. A coordinator only collects votes and spreads the
//! result, so it keeps nothing durable, and any number of them may run for one transaction.
//!
//! 1. Ask each participant for its vote: with `Prepare` for a client, or `ForceVote` in recovery.
//! 2. Answer the client as soon as the outcome is known, and send `Decide` to those that may have voted yes.
//! 3. When all have logged a commit, send `Settle`, which lets them forget it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use jovial_proto::data::Outcome;
use jovial_proto::{Refusal, Rejection};
use jovial_types::{GroupId, NodeId, Timestamp};

use crate::data::PartitionRequest;
use crate::partition::{Decision, Transaction, TransactionId, Vote};
use crate::routing::is_large_message;
use crate::{Caller, Monotonic};

/// After this long without an answer, the coordinator looks for the participant's leader.
const PROBE_TIMEOUT: Duration = Duration::from_millis(60);
/// Under load it waits for this many times the mean duration of a vote, unless the request is known to be lost.
const PROBE_LATENCY_FACTOR: u32 = 3;
/// After this long without an answer from a live leader, a short request counts as lost. A large
/// one may be waiting for its link, so it is repeated only after a reported loss or to another leader.
const RESEND_TIMEOUT: Duration = Duration::from_millis(400);
/// After this long the coordinator gives up. The client or a participant starts another.
const TASK_TIMEOUT: Duration = Duration::from_secs(3);
/// The same while a large request is unanswered. The client's resend would only queue behind it.
const LARGE_TASK_TIMEOUT: Duration = Duration::from_secs(10);
/// How often the participants are meanwhile told not to start a recovery.
const POSTPONE_INTERVAL: Duration = Duration::from_millis(100);
const MIN_RECOVERY_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_RECOVERY_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the recovery timeout stays doubled after a recovery has aborted a transaction.
const RECOVERY_BACKOFF_PERIOD: Duration = Duration::from_secs(10);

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
    /// The node that was sent the request, unless that is known to be lost.
    recipient: Option<NodeId>,
}

impl Participant {
    fn has_large_request(&self) -> bool {
        matches!(&self.progress, Progress::Voting(request) if is_large_message(request))
    }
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
    /// When the participants were last sent `Postpone`, or else `started_at`.
    postponed_at: Monotonic,
    /// The timeout that started the task, if it is a recovery.
    recovery_timeout: Option<Duration>,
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

    fn awaits_large_request(&self) -> bool {
        self.outcome.is_none() && self.participants.iter().any(Participant::has_large_request)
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
    /// A lower bound on the recovery timeout, and when it expires.
    recovery_backoff: Option<(Duration, Monotonic)>,
    /// These two wait for `repeat_requests`.
    losses: BTreeSet<(NodeId, Option<GroupId>)>,
    found_leaders: BTreeMap<GroupId, NodeId>,
}

impl Coordinator {
    /// Returns how long a participant waits for a decision before it starts recovery. It grows
    /// with the load, so that slow votes do not become aborts. It also doubles when a recovery aborts,
    /// since the `Prepare` may only have been slow, and that of the next attempt would be as slow.
    pub fn get_recovery_timeout(&self, now: Monotonic) -> Duration {
        let backoff = self.recovery_backoff.filter(|(_, expires_at)| now < *expires_at);
        let min_timeout = backoff.map_or(MIN_RECOVERY_TIMEOUT, |(timeout, _)| timeout);
        (self.average_vote_time * 4).max(min_timeout).min(MAX_RECOVERY_TIMEOUT)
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
                recipient: None,
            });
            let mut task = Task {
                participants: participants.collect(),
                timestamp: Timestamp::MIN,
                outcome: outcome.map(Ok),
                callers: Vec::new(),
                vote_request_count: 0,
                started_at: now,
                postponed_at: now,
                recovery_timeout: None,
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
        let timeout = (!self.tasks.contains_key(&id)).then(|| self.get_recovery_timeout(now));
        let task = self.start_task(
            now,
            id,
            transaction.participants.iter().map(|partition| (*partition, force_vote())),
            None,
            actions,
        );
        task.recovery_timeout = task.recovery_timeout.or(timeout);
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
        let current_timeout = self.get_recovery_timeout(now);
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
            if task.outcome == Some(Err(Rejection::Refused(Refusal::Aborted)))
                && let Some(timeout) = task.recovery_timeout.filter(|it| 2 * *it >= current_timeout)
            {
                self.recovery_backoff = Some((2 * timeout, now + RECOVERY_BACKOFF_PERIOD));
            }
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

    /// Records that `request` for `partition` has left for `node`.
    pub fn record_recipient(
        &mut self,
        partition: GroupId,
        request: &PartitionRequest,
        node: NodeId,
    ) {
        let id = match request {
            PartitionRequest::Prepare { transaction, .. } => transaction.id(),
            PartitionRequest::ForceVote { id, .. } | PartitionRequest::Decide { id, .. } => *id,
            _ => return,
        };
        let participants = self.tasks.get_mut(&id).into_iter().flat_map(|it| &mut it.participants);
        participants
            .filter(|it| it.partition == partition)
            .for_each(|it| it.recipient = Some(node));
    }

    /// Records that the requests sent to `node` so far may be lost: those for `partition`, or all.
    pub fn record_loss(&mut self, node: NodeId, partition: Option<GroupId>) {
        self.losses.insert((node, partition));
    }

    /// Records that `leader` has answered a probe, and gets the next requests to `partition`.
    pub fn record_leader(&mut self, partition: GroupId, leader: NodeId) {
        self.found_leaders.insert(partition, leader);
    }

    /// Applies the recorded losses, and repeats the requests that a recorded leader may not have. Call
    /// it before `actions` are sent. It is one pass for any number of answers, since a node that
    /// resumes gives one for each probe and each request that it has missed.
    pub fn repeat_requests(&mut self, now: Monotonic, actions: &mut Vec<CoordinatorAction>) {
        if self.losses.is_empty() && self.found_leaders.is_empty() {
            return;
        }
        let (losses, leaders) = (take(&mut self.losses), take(&mut self.found_leaders));
        for (id, task) in &mut self.tasks {
            for Participant { partition, recipient, .. } in &mut task.participants {
                let scopes = [None, Some(*partition)];
                recipient.take_if(|node| scopes.iter().any(|it| losses.contains(&(*node, *it))));
            }
            let is_decided = task.outcome.is_some();
            task.send_requests(now, *id, actions, |participant| {
                let is_overdue = || {
                    now >= participant.requested_at + RESEND_TIMEOUT
                        && (is_decided || !participant.has_large_request())
                };
                let leader = leaders.get(&participant.partition);
                leader.is_some_and(|it| participant.recipient != Some(*it) || is_overdue())
            });
        }
    }

    pub fn check_timeouts(&mut self, now: Monotonic, actions: &mut Vec<CoordinatorAction>) {
        let load_timeout =
            (self.average_vote_time * PROBE_LATENCY_FACTOR).clamp(PROBE_TIMEOUT, RESEND_TIMEOUT);
        self.tasks.retain(|id, task| {
            if now >= task.started_at + TASK_TIMEOUT
                && (now >= task.started_at + LARGE_TASK_TIMEOUT || !task.awaits_large_request())
            {
                task.reply_to_callers(actions);
                return false;
            }
            if now >= task.postponed_at + POSTPONE_INTERVAL && task.awaits_large_request() {
                task.postponed_at = now;
                actions.extend(task.participants.iter().map(|participant| {
                    CoordinatorAction::Send(participant.partition, PartitionRequest::Postpone(*id))
                }));
            }
            let is_late = |participant: &&Participant| {
                let timeout = participant.recipient.map_or(PROBE_TIMEOUT, |_| load_timeout);
                task.is_awaiting(participant) && now >= participant.requested_at + timeout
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
    use jovial_proto::LeaseToken;
    use jovial_proto::data::{Attempt, TransactionPart};
    use jovial_types::{CollectionId, LeaseId, RowsBuilder};

    use super::*;
    use crate::ConnectionId;

    const LEADER: NodeId = NodeId(1);
    const PARTICIPANTS: [GroupId; 2] = [GroupId(2), GroupId(3)];

    fn build_shares(sequence: u64) -> [Transaction; 2] {
        let lease_token =
            LeaseToken { lease: LeaseId(1), expiry: Timestamp::MAX, signature: [0; 16] };
        PARTICIPANTS.map(|partition| Transaction {
            attempt: Attempt { lease_token, sequence, watermark: 1 },
            part: TransactionPart { partition, ..TransactionPart::default() },
            participants: PARTICIPANTS.into(),
            is_conditional: false,
            conflict: None,
            digest: 0,
        })
    }

    #[test]
    fn double_recovery_timeout_once_for_concurrent_aborts() {
        let (mut coordinator, now, actions) =
            (Coordinator::default(), Monotonic::ZERO, &mut Vec::new());
        for (round, expected_millis) in (0..).zip([600, 1200, 2000, 2000]) {
            let transactions = [1, 2, 3].map(|index| build_shares(3 * round + index));
            for [share, _] in &transactions {
                coordinator.start_recovery(now, share, actions);
            }
            for [share, _] in &transactions {
                let no = Vote::No(Rejection::Refused(Refusal::Aborted));
                coordinator.handle_vote(now, PARTICIPANTS[1], share.id(), no, actions);
            }
            assert_eq!(coordinator.get_recovery_timeout(now).as_millis(), expected_millis);
        }
        assert_eq!(
            coordinator.get_recovery_timeout(now + RECOVERY_BACKOFF_PERIOD),
            MIN_RECOVERY_TIMEOUT
        );
    }

    #[test]
    fn send_large_prepare_once_and_postpone_its_recovery() {
        for (value_bytes, is_large) in [(100, false), (100_000, true)] {
            let (mut shares, mut rows) = (build_shares(1), RowsBuilder::default());
            rows.push(b"key", &vec![0; value_bytes], 1);
            shares[0].part.writes.push((CollectionId(1), rows.finish()));
            let (mut coordinator, actions) = (Coordinator::default(), &mut Vec::new());
            let caller = Caller::new(ConnectionId(1), 1);
            coordinator.start_commit(Monotonic::ZERO, caller, shares.into(), actions);
            send_to_leader(&mut coordinator, actions);
            let now = Monotonic::ZERO + TASK_TIMEOUT;
            coordinator.record_leader(PARTICIPANTS[0], LEADER);
            coordinator.repeat_requests(now, actions);
            assert_eq!(send_to_leader(&mut coordinator, actions), usize::from(!is_large));
            coordinator.check_timeouts(now, actions);
            assert_eq!(coordinator.is_idle(), !is_large, "value_bytes={value_bytes}");
            let is_postponement =
                |it: &&_| matches!(it, CoordinatorAction::Send(_, PartitionRequest::Postpone(_)));
            assert_eq!(actions.iter().filter(is_postponement).count(), 2 * usize::from(is_large));
            coordinator.check_timeouts(now + LARGE_TASK_TIMEOUT, actions);
            assert!(coordinator.is_idle());
        }
    }

    /// Records that the requests of `actions` have left for `LEADER`, and returns their number.
    fn send_to_leader(
        coordinator: &mut Coordinator,
        actions: &mut Vec<CoordinatorAction>,
    ) -> usize {
        let request_count = actions.len();
        for action in actions.drain(..) {
            let CoordinatorAction::Send(partition, request) = action else { panic!("{action:?}") };
            coordinator.record_recipient(partition, &request, LEADER);
        }
        request_count
    }

    #[test]
    fn repeat_no_request_that_follows_loss() {
        let (mut coordinator, now, actions) =
            (Coordinator::default(), Monotonic::ZERO, &mut Vec::new());
        let partition = PARTICIPANTS[0];
        for sequence in [1, 2] {
            coordinator.record_loss(LEADER, None);
            let id = build_shares(sequence)[0].id();
            coordinator.start_settlement(now, id, Timestamp(1), &[partition], actions);
            coordinator.repeat_requests(now, actions);
            send_to_leader(&mut coordinator, actions);
        }
        coordinator.record_loss(NodeId(2), None);
        coordinator.record_loss(LEADER, Some(PARTICIPANTS[1]));
        for (leader, expected_count) in [(LEADER, 1), (LEADER, 0), (NodeId(2), 2)] {
            coordinator.record_leader(partition, leader);
            coordinator.repeat_requests(now, actions);
            assert_eq!(send_to_leader(&mut coordinator, actions), expected_count);
        }
    }

    #[test]
    fn repeat_a_request_once_for_all_answers_of_a_round() {
        let (mut coordinator, now, actions) =
            (Coordinator::default(), Monotonic::ZERO, &mut Vec::new());
        for sequence in 0..10 {
            let caller = Caller::new(ConnectionId(1), sequence);
            coordinator.start_commit(now, caller, build_shares(sequence).into(), actions);
        }
        send_to_leader(&mut coordinator, actions);
        for _ in 0..100 {
            coordinator.record_loss(LEADER, Some(PARTICIPANTS[0]));
            coordinator.record_leader(PARTICIPANTS[0], NodeId(2));
        }
        coordinator.repeat_requests(now, actions);
        assert_eq!(actions.len(), 10);
    }

    #[test]
    fn probe_no_leader_that_votes_as_slowly_as_usual() {
        let (mut coordinator, actions) = (Coordinator::default(), &mut Vec::new());
        let (caller, vote_time) = (Caller::new(ConnectionId(1), 1), 2 * PROBE_TIMEOUT);
        let count_probes = |coordinator: &mut Coordinator, now| {
            let mut actions = Vec::new();
            coordinator.check_timeouts(now, &mut actions);
            actions.iter().filter(|it| matches!(it, CoordinatorAction::FindLeader(_))).count()
        };
        for sequence in 0..100 {
            let shares = build_shares(sequence);
            let id = shares[0].id();
            coordinator.start_commit(Monotonic::ZERO, caller, shares.into(), actions);
            for partition in PARTICIPANTS {
                coordinator.handle_vote(
                    vote_time,
                    partition,
                    id,
                    Vote::Committed(Timestamp(1)),
                    actions,
                );
            }
        }
        actions.clear();
        coordinator.start_commit(Monotonic::ZERO, caller, build_shares(100).into(), actions);
        send_to_leader(&mut coordinator, actions);
        assert_eq!(count_probes(&mut coordinator, vote_time), 0);
        assert_eq!(count_probes(&mut coordinator, RESEND_TIMEOUT), 2);
        coordinator.record_loss(LEADER, Some(PARTICIPANTS[0]));
        coordinator.repeat_requests(Monotonic::ZERO, actions);
        assert_eq!(count_probes(&mut coordinator, PROBE_TIMEOUT), 1);
    }

    #[test]
    fn abort_vote_that_follows_its_decision() {
        let ([refusing, blocked], shares) = (PARTICIPANTS, build_shares(1));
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
