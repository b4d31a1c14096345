//! Batches commands into log entries, and answers them when they are applied.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use jovial_proto::data::{Attempt, DataResponse, Mutation};
use jovial_proto::lock::{LockAction, LockOutcome};
use jovial_proto::{CollectionTimes, Refusal, Rejection};
use jovial_types::{CollectionId, Error, ErrorKind, GroupId, NodeId, Timestamp};
use rustc_hash::FxHashSet;

use super::Context;
use super::closing::{CLOSING_MARGIN, StartBarrier, get_revealed_closed};
use super::descriptions::{DescriptionQuery, WaitingDescriptions};
use super::redaction::redact_command;
use super::rounds::CompactionRounds;
use crate::data::PartitionResponse;
use crate::data::merging::MemberResponder;
use crate::data::outbox::{Outbox, Outgoing};
use crate::partition::{
    Applied, Command, Decision, Entry, HoldSetId, Partition, RangeSet, Transaction, TransactionId,
    Vote,
};
use crate::timeline::{FloorTicket, TimelineClient};
use crate::transaction::{
    BlockedWriters, LockAnswer, LockId, LockRequest, LockTable, RecentWrites, WriteVerdict,
    collect_updates,
};
use crate::{Caller, Monotonic};

const MAX_ENTRY_BYTES: usize = 512 << 10;
const MAX_IN_FLIGHT_BYTES: usize = 4 << 20;
/// Only a stalled log reaches this, so no wait grows with the round trip.
const MAX_IN_FLIGHT_ENTRIES: usize = 256;
/// A follower announces a commit on several partitions once it has applied a stamp above every
/// participant's proposal. So this long after a vote, an entry follows it if none has.
const VOTE_FOLLOW_UP_DELAY: Duration = Duration::from_millis(1);

/// The ranges whose updates the grant of a lock includes, and the time after which it does.
type UpdateQuery = Box<(RangeSet, Timestamp)>;

/// Who waits for a command's result.
#[derive(Debug)]
pub enum Responder {
    Nobody,
    Outcome(Caller),
    /// With the timestamps that the log does not get.
    Downgrade(Caller, HoldSetId, CollectionTimes),
    /// With one for each mutation of a `MutateEach` request.
    Each(Caller, Vec<MemberResponder>),
    Vote(NodeId, TransactionId),
    Decision(NodeId, TransactionId),
    Descriptions(DescriptionQuery),
    Holds(Caller, Vec<CollectionId>, Option<HoldSetId>),
    Locked(Caller, Option<UpdateQuery>),
}

impl Responder {
    fn build_answer(
        self,
        id: GroupId,
        partition: &mut Partition,
        applied: Applied,
    ) -> Option<Outgoing> {
        Some(match (self, applied) {
            (Self::Downgrade(caller, set, sinces), Applied::Done) => Outgoing::Reply(
                caller,
                Ok(DataResponse::Outcome(partition.downgrade_unlogged(set, &sinces))),
            ),
            (Self::Outcome(caller) | Self::Downgrade(caller, ..), Applied::Outcome(result)) => {
                Outgoing::Reply(caller, result.map(DataResponse::Outcome))
            }
            (Self::Each(caller, members), Applied::Each(results)) => {
                let mut results = results.into_iter();
                let build_result = |it: MemberResponder| it.build_result(partition, &mut results);
                let outcomes = members.into_iter().map(build_result).collect();
                Outgoing::Reply(caller, Ok(DataResponse::Outcomes(outcomes)))
            }
            (Self::Vote(node, transaction), Applied::Vote(vote)) => {
                Outgoing::respond(node, id, PartitionResponse::Vote { id: transaction, vote })
            }
            (Self::Decision(node, transaction), _) => {
                Outgoing::respond(node, id, PartitionResponse::DecisionLogged(transaction))
            }
            (Self::Holds(caller, collections, after), _) => Outgoing::Reply(
                caller,
                partition.list_holds(&collections, after).map(DataResponse::Holds),
            ),
            // The others are a peer's prepare that names no participants.
            _ => return None,
        })
    }

    /// Reports the loss of leadership. `is_proposed` tells whether the command is in the log.
    pub fn abandon(
        self,
        partition: GroupId,
        leader: Option<NodeId>,
        is_proposed: bool,
        outbox: &mut Outbox,
    ) {
        match self {
            Self::Nobody => {}
            Self::Outcome(caller) | Self::Downgrade(caller, ..) | Self::Each(caller, _)
                if is_proposed =>
            {
                outbox.reject(caller, Rejection::Unknown)
            }
            Self::Outcome(caller)
            | Self::Downgrade(caller, ..)
            | Self::Each(caller, _)
            | Self::Descriptions(DescriptionQuery { caller, .. })
            | Self::Holds(caller, ..)
            | Self::Locked(caller, _) => {
                outbox.reject(caller, Rejection::NotLeader { group: partition, leader });
            }
            Self::Vote(node, _) | Self::Decision(node, _) => {
                outbox.send(Outgoing::respond(node, partition, PartitionResponse::NotLeader))
            }
        }
    }
}

#[derive(Debug)]
struct Proposal {
    command: Command,
    responder: Responder,
    /// It has waited once, and waits for no further lock.
    ignores_locks: bool,
}

#[derive(Debug)]
struct InFlight {
    index: u64,
    entry: Entry,
    responders: Vec<Responder>,
    byte_count: usize,
    /// The guards of `entry`, so that a repeated transaction need not visit every command in flight.
    guards: Vec<(TransactionId, RangeSet)>,
}

/// Iterates over the ranges that each of `commands` guards, if it votes and is then undecided.
fn iter_guards(commands: &[Command]) -> impl Iterator<Item = (TransactionId, RangeSet)> {
    commands.iter().filter_map(|command| match command {
        Command::Transaction(it)
            if !it.participants.is_empty() && !it.part.preconditions.is_empty() =>
        {
            Some((it.id(), RangeSet::from_preconditions(&it.part)))
        }
        _ => None,
    })
}

impl InFlight {
    fn new(index: u64, entry: Entry, responders: Vec<Responder>, byte_count: usize) -> Self {
        let guards = iter_guards(&entry.commands).collect();
        Self { index, entry, responders, byte_count, guards }
    }
}

fn estimate_bytes(command: &Command) -> usize {
    const OVERHEAD_BYTES: usize = 64;
    OVERHEAD_BYTES
        + match command {
            Command::Transaction(transaction) => {
                transaction.part.writes.iter().map(|(_, rows)| rows.byte_count()).sum()
            }
            other => jovial_types::schema::get_encoded_size(other),
        }
}

/// Returns whether a transaction with this result will not be proposed again.
fn is_final_result(applied: &Applied) -> bool {
    match applied {
        Applied::Outcome(Err(rejection)) | Applied::Vote(Vote::No(rejection)) => !matches!(
            rejection,
            Rejection::Refused(
                Refusal::Aborted | Refusal::HistoryUnavailable | Refusal::StaleLeaseToken
            )
        ),
        Applied::Blocked | Applied::Vote(Vote::Yes { .. }) => false,
        _ => true,
    }
}

#[derive(Debug)]
pub struct Proposals {
    queue: VecDeque<Proposal>,
    /// Commands that join `queue` in order, each once a floor read that began after it has completed.
    awaiting_floor: VecDeque<(Option<FloorTicket>, Command, Responder)>,
    /// Whether `BeginTerm`, which precedes every other command, has joined `queue`.
    is_begin_queued: bool,
    /// Whether `BeginTerm` is applied. Until then, entries above the closed timestamp may be lost.
    has_begun: bool,
    /// Commands that join the next entry, and cause one only at `deferred_until`.
    deferred: Vec<Proposal>,
    deferred_until: Option<Monotonic>,
    /// Commands that join the next entry but do not cause one.
    lazy_commands: Vec<Command>,
    pub rounds: CompactionRounds,
    awaiting_decision: Vec<Proposal>,
    in_flight: VecDeque<InFlight>,
    /// The attempts whose rows are in `in_flight` or in the entry that is being built.
    in_flight_writers: FxHashSet<TransactionId>,
    pub locks: LockTable<Responder>,
    /// The grants of the entry that is being applied, with the queries of `Responder::Locked`.
    applied_grants: Vec<(Caller, Option<UpdateQuery>)>,
    blocked_writers: BlockedWriters,
    pub recent_writes: RecentWrites,
    pub descriptions: WaitingDescriptions,
    /// When an entry must follow the latest one, which has a vote.
    follow_up_at: Option<Monotonic>,
    in_flight_bytes: usize,
    start_barrier: StartBarrier,
    /// When `start_barrier` opens, until it has.
    starts_at: Option<Monotonic>,
    /// The next entry's stamp is at least this, and one is proposed to reach it.
    required_stamp: Timestamp,
    proposed_stamp: Timestamp,
    /// The highest timestamp that followers were promised is closed.
    promised: Timestamp,
    /// At or above the closed timestamp after the proposed entries, but for rare commands.
    predicted_closed: Timestamp,
    /// The highest timestamp that a read needs closed and published.
    read_timestamp: Timestamp,
    pub last_proposed_at: Monotonic,
}

impl Proposals {
    pub fn new(closed: Timestamp, term: u64) -> Self {
        let start_barrier = StartBarrier::new(closed);
        Self {
            queue: VecDeque::new(),
            awaiting_floor: [(None, Command::BeginCheckedTerm { term }, Responder::Nobody)].into(),
            is_begin_queued: false,
            has_begun: false,
            deferred: Vec::new(),
            deferred_until: None,
            lazy_commands: Vec::new(),
            rounds: CompactionRounds::default(),
            awaiting_decision: Vec::new(),
            in_flight: VecDeque::new(),
            in_flight_writers: FxHashSet::default(),
            locks: LockTable::default(),
            applied_grants: Vec::new(),
            blocked_writers: BlockedWriters::default(),
            recent_writes: RecentWrites::new(closed),
            descriptions: WaitingDescriptions::default(),
            follow_up_at: None,
            in_flight_bytes: 0,
            required_stamp: start_barrier.first_stamp(),
            start_barrier,
            starts_at: None,
            proposed_stamp: closed,
            promised: Timestamp::MIN,
            predicted_closed: closed,
            read_timestamp: Timestamp::MIN,
            last_proposed_at: Monotonic::ZERO,
        }
    }

    /// Queues a command. An attempt needs a completed floor read, or `require_stamp`, first.
    pub fn submit_command(&mut self, command: Command, responder: Responder) {
        self.queue.push_back(Proposal { command, responder, ignores_locks: false });
    }

    /// Like `submit_command`, but the command waits for another one until `deadline`.
    pub fn submit_deferred(&mut self, deadline: Monotonic, command: Command, responder: Responder) {
        self.deferred.push(Proposal { command, responder, ignores_locks: false });
        self.deferred_until.get_or_insert(deadline);
    }

    /// Queues a command whose stamp must be above everything that is published now.
    pub fn submit_after_floor(&mut self, command: Command) {
        self.awaiting_floor.push_back((None, command, Responder::Nobody));
    }

    /// Queues a `Barrier` that follows every earlier command, those that wait for a floor too.
    pub fn submit_barrier(&mut self, responder: Responder) {
        if self.awaiting_floor.is_empty() {
            self.submit_command(Command::Barrier, responder);
        } else {
            self.awaiting_floor.push_back((Some(FloorTicket(0)), Command::Barrier, responder));
        }
    }

    /// Starts the floor reads that commands need, and queues those whose read has completed.
    pub fn follow_floor(&mut self, timeline: &mut TimelineClient) {
        for (ticket, ..) in &mut self.awaiting_floor {
            ticket.get_or_insert_with(|| timeline.request_floor());
        }
        let completed = Some(timeline.completed_floor());
        while let Some((_, command, responder)) =
            self.awaiting_floor.pop_front_if(|(ticket, ..)| *ticket <= completed)
        {
            self.submit_command(command, responder);
            if !std::mem::replace(&mut self.is_begin_queued, true) {
                self.queue.rotate_right(1);
            }
        }
    }

    pub fn submit_lazily(&mut self, command: Command) {
        self.lazy_commands.push(command);
    }

    /// Raises the closed timestamp to at least `stamp`.
    pub fn require_stamp(&mut self, stamp: Timestamp) {
        self.required_stamp = self.required_stamp.max(stamp);
    }

    /// Raises `get_revealed_closed` to at least `timestamp`, without an entry if it can.
    pub fn close_timestamp(&mut self, timestamp: Timestamp) {
        self.read_timestamp = self.read_timestamp.max(timestamp);
        self.extend_margin(timestamp, timestamp);
    }

    /// Proposes an entry at `stamp` or above, unless the last one has `timestamp` within its margin.
    pub fn extend_margin(&mut self, timestamp: Timestamp, stamp: Timestamp) {
        if timestamp > self.proposed_stamp + CLOSING_MARGIN {
            self.require_stamp(stamp);
        }
    }

    /// Returns the index of the last entry, and a timestamp below `present` that every later entry is
    /// above. Returns `None` before the first entry of this leader.
    pub fn make_promise(
        &mut self,
        applied_index: u64,
        present: Timestamp,
    ) -> Option<(u64, Timestamp)> {
        let index =
            self.in_flight.back().map(|it| it.index).or(self.has_begun.then_some(applied_index))?;
        let closed = present.previous().min(self.proposed_stamp + CLOSING_MARGIN);
        self.promised = self.promised.max(closed);
        Some((index, closed))
    }

    /// Returns the highest published timestamp at or below which no further command takes a stamp.
    pub fn get_revealed_closed(&self, partition: &Partition, published: Timestamp) -> Timestamp {
        if !self.has_begun {
            return partition.closed().min(published);
        }
        get_revealed_closed(partition, self.in_flight.front().map(|it| &it.entry), published)
    }

    pub fn handle_lock_request(&mut self, now: Monotonic, request: LockRequest) {
        if request.action == LockAction::Release {
            self.blocked_writers.remove_reserved(request.id);
        }
        self.locks.handle_request(now, request);
    }

    /// The grant of a lock follows the proposed writes to its ranges, of which `batch` has those in
    /// the next entry, so that its owner's read sees them.
    fn send_lock_answers(&mut self, outbox: &mut Outbox, batch: &[Command]) {
        for (caller, answer) in self.locks.take_answers() {
            let result = match answer {
                LockAnswer::Locked(ranges, after)
                    if after.is_some() || self.has_proposed_write(&ranges, batch) =>
                {
                    let query = after.map(|after| Box::new((ranges, after)));
                    self.submit_command(Command::Barrier, Responder::Locked(caller, query));
                    continue;
                }
                LockAnswer::Locked(..) | LockAnswer::Done => Ok(LockOutcome::Granted(None)),
                LockAnswer::Refused => Ok(LockOutcome::Refused),
                LockAnswer::Replaced => Err(Rejection::Unknown),
                LockAnswer::Moved(collection) => {
                    Err(Rejection::Refused(Refusal::Moved { collection }))
                }
            };
            outbox.send(Outgoing::Reply(caller, result.map(DataResponse::Reserved)));
        }
    }

    fn has_proposed_write(&self, ranges: &RangeSet, batch: &[Command]) -> bool {
        self.iter_proposed(batch).any(|command| {
            matches!(command, Command::Transaction(it) if ranges.find_written_table(&it.part).is_some())
        })
    }

    pub fn get_deadline(&self) -> Option<Monotonic> {
        self.starts_at.or(self
            .locks
            .get_deadline()
            .into_iter()
            .chain(self.follow_up_at)
            .chain(self.deferred_until)
            .min())
    }

    pub fn retry_blocked(&mut self) {
        self.queue.extend(self.awaiting_decision.drain(..));
    }

    fn release_writes(&mut self, now: Monotonic) {
        let released = self.locks.release_writes(now).into_iter();
        self.queue.extend(released.map(|(transaction, responder)| Proposal {
            command: Command::Transaction(transaction),
            responder,
            ignores_locks: true,
        }));
    }

    /// Iterates over the commands in flight, and then over `batch`.
    fn iter_proposed<'a>(
        &'a self,
        batch: &'a [Command],
    ) -> impl Iterator<Item = &'a Command> + Clone {
        self.in_flight.iter().flat_map(|in_flight| &in_flight.entry.commands).chain(batch)
    }

    /// Checks the preconditions against the applied writes and against every proposed one, of
    /// which `batch` has those in the same entry. The state machine checks the undecided ones.
    fn find_conflict(
        &mut self,
        transaction: &Transaction,
        partition: &Partition,
        batch: &[Command],
    ) -> Result<(), Refusal> {
        let conflict = |message| Err(Refusal::Error(Error::new(ErrorKind::Conflict, message)));
        if self.locks.check_write(transaction) == WriteVerdict::Conflict {
            return conflict("another transaction has locked these keys".to_owned());
        }
        let mut reads = Vec::new();
        for read in &transaction.part.preconditions {
            // The refusal stands even if the collection arrives before the entry is applied.
            if partition.get_served(read.collection)?.last_write > read.read_timestamp {
                reads.push(read);
            }
        }
        let ranges = RangeSet::from_preconditions(&transaction.part);
        self.recent_writes.check_preconditions(&reads, &ranges)?;
        let mut writers = self.iter_proposed(batch).filter_map(|command| match command {
            Command::Transaction(other) => {
                (other.conflict.is_none() && other.id() != transaction.id()).then_some(other)
            }
            Command::Decide { id, decision: Decision::Commit(_) } => {
                Some(&partition.undecided().get(id)?.transaction)
            }
            _ => None,
        });
        match writers.find_map(|other| Some((ranges.find_written_table(&other.part)?, other))) {
            // It may be aborted, or commit at or below the read timestamp.
            Some((_, other)) if !other.participants.is_empty() => Err(Refusal::Aborted),
            Some((table, _)) => {
                conflict(format!("table {table} is being written after it was read"))
            }
            None => Ok(()),
        }
    }

    /// Returns whether `transaction` gets its final result in the entry that `batch` begins, so
    /// that the next lock can be granted in the same entry.
    fn is_decided_by_entry(
        &self,
        transaction: &Transaction,
        partition: &Partition,
        batch: &[Command],
    ) -> bool {
        transaction.participants.is_empty()
            && transaction.conflict.is_none()
            && !self.is_guarded(transaction, partition, batch)
    }

    /// Returns whether another transaction, undecided or proposed, guards a key that `transaction` writes.
    /// That must not be undecided itself.
    fn is_guarded(
        &self,
        transaction: &Transaction,
        partition: &Partition,
        batch: &[Command],
    ) -> bool {
        let is_obstacle = |(id, guard): &(TransactionId, RangeSet)| {
            *id != transaction.id() && guard.find_written_table(&transaction.part).is_some()
        };
        partition.find_guarded_table(&transaction.part).is_some()
            || self.in_flight.iter().flat_map(|it| &it.guards).any(is_obstacle)
            || iter_guards(batch).any(|it| is_obstacle(&it))
    }

    /// Like `deduplicate_writes`, for an append or a staged chunk, which nothing blocks. The attempt's result
    /// precedes any check of its replacement. Without a result, an attempt that cancels itself is refused.
    fn deduplicate_rows(
        &mut self,
        attempt: &Attempt,
        mutation: &mut Mutation,
        partition: &Partition,
    ) {
        let id = TransactionId::from(attempt);
        if mutation.adds_rows() && (partition.has_result(id) || !self.in_flight_writers.insert(id))
        {
            *mutation = Mutation::CancelAttempt { sequence: attempt.sequence };
        }
    }

    /// Strips the writes of `transaction` if an earlier command determines its result, and otherwise
    /// adds it to `in_flight_writers`. A guard may block a copy in flight, which then has no result.
    fn deduplicate_writes(
        &mut self,
        transaction: &mut Transaction,
        partition: &Partition,
        batch: &[Command],
    ) {
        if transaction.part.writes.is_empty() {
            return;
        }
        let id = transaction.id();
        if partition.has_result(id)
            || self.in_flight_writers.contains(&id)
                && !self.is_guarded(transaction, partition, batch)
        {
            transaction.strip_writes();
        } else {
            self.in_flight_writers.insert(id);
        }
    }

    /// Returns the next proposal that need not wait for a lock. `batch` has the entry's earlier ones.
    fn take_proposal(
        &mut self,
        context: &mut Context<'_>,
        partition: &Partition,
        batch: &[Command],
    ) -> Option<Proposal> {
        let now = context.now;
        loop {
            if self.queue.is_empty() {
                self.release_writes(now);
            }
            if self.queue.is_empty() {
                self.locks.grant_requests(now, |table| partition.get_served(table).is_ok());
                self.send_lock_answers(context.outbox, batch);
            }
            match self.queue.pop_front()? {
                Proposal {
                    command: Command::Transaction(transaction),
                    responder,
                    ignores_locks: false,
                } if self.locks.check_write(&transaction) == WriteVerdict::Wait => {
                    if !transaction.participants.is_empty() {
                        let (id, expiry) =
                            (transaction.id(), transaction.attempt.lease_token.expiry);
                        let command = Command::ForceVote { id, expiry };
                        return Some(Proposal { command, responder, ignores_locks: true });
                    }
                    self.locks.delay_write(
                        (now, context.current_timestamp),
                        transaction,
                        responder,
                    );
                }
                proposal => return Some(proposal),
            }
        }
    }

    /// Returns the reservation of the undecided transaction `id`. Its vote may still be in flight here,
    /// since a follower reports it to the coordinator before the leader has applied it.
    fn find_reservation(
        &self,
        id: TransactionId,
        partition: &Partition,
        batch: &[Command],
    ) -> Option<u64> {
        if let Some(undecided) = partition.undecided().get(&id) {
            return undecided.transaction.part.reservation;
        }
        self.iter_proposed(batch).find_map(|command| match command {
            Command::Transaction(it) => it.part.reservation.filter(|_| it.id() == id),
            _ => None,
        })
    }

    /// Takes queued commands for one entry, with their responders and their size.
    fn take_batch(
        &mut self,
        context: &mut Context<'_>,
        partition: &Partition,
    ) -> (Vec<Command>, Vec<Responder>, usize) {
        let now = context.now;
        let (mut commands, mut responders, mut byte_count) = (Vec::new(), Vec::new(), 0);

        while byte_count < MAX_ENTRY_BYTES {
            let Some(mut proposal) = self.take_proposal(context, partition, &commands) else {
                break;
            };
            redact_command(&mut proposal.command, partition, self.iter_proposed(&commands));
            if let Command::Transaction(transaction) = &mut proposal.command {
                // A stripped transaction that is queued again must keep its `conflict`.
                if transaction.is_conditional
                    && transaction.conflict.as_deref() != Some(&Refusal::Aborted)
                {
                    transaction.conflict =
                        self.find_conflict(transaction, partition, &commands).err().map(Box::new);
                }
                let lock = self.locks.find_held_lock(transaction);
                let must_abort = transaction.conflict.is_none()
                    && !proposal.ignores_locks
                    && self.blocked_writers.is_obstructed_by(now, transaction, lock.is_some());
                if let Some(id) = lock
                    && self.is_decided_by_entry(transaction, partition, &commands)
                {
                    self.locks.release_lock(id);
                }
                if must_abort {
                    let (id, expiry) = (transaction.id(), transaction.attempt.lease_token.expiry);
                    proposal.command = Command::ForceVote { id, expiry };
                } else if !proposal.ignores_locks {
                    // One that has waited keeps its writes, by which `blocked_writers` identifies it.
                    self.deduplicate_writes(transaction, partition, &commands);
                }
            }
            if let Command::Mutate(attempt, mutation) = &mut proposal.command {
                self.deduplicate_rows(attempt, mutation, partition);
            }
            if let Command::Decide { id, decision: Decision::Commit(_) } = &proposal.command
                // The search may visit every command in flight.
                && self.locks.has_request_of(id.lease)
                && let Some(number) = self.find_reservation(*id, partition, &commands)
            {
                self.locks.release_lock(LockId { number, lease: id.lease });
            }
            byte_count += estimate_bytes(&proposal.command);
            commands.push(proposal.command);
            responders.push(proposal.responder);
        }
        (commands, responders, byte_count)
    }

    /// Proposes what is queued. `propose` appends an entry to the log and returns its index.
    /// Returns the highest stamp of the new entries, if there are any, and the timestamp that reads
    /// need published.
    pub fn propose_entries(
        &mut self,
        context: &mut Context<'_>,
        partition: &Partition,
        mut propose: impl FnMut(Bytes) -> Option<u64>,
    ) -> (Option<Timestamp>, Timestamp) {
        self.release_writes(context.now);
        if self.follow_up_at.take_if(|follow_up_at| context.now >= *follow_up_at).is_some() {
            self.require_stamp(context.current_timestamp);
        }
        if self.rounds.needs_entry() && self.in_flight.is_empty() {
            self.require_stamp(context.current_timestamp.max(self.proposed_stamp.next()));
        }
        let is_entry_due = !self.queue.is_empty() || self.required_stamp > self.proposed_stamp;
        if self
            .deferred_until
            .take_if(|deadline| is_entry_due || context.now >= *deadline)
            .is_some()
        {
            // They precede the later requests of their clients, but follow `BeginTerm`.
            let index = if self.has_begun { 0 } else { self.queue.len() };
            let later = self.queue.split_off(index);
            self.queue.extend(self.deferred.drain(..).chain(later));
        }
        let mut has_proposed = false;
        self.starts_at =
            self.start_barrier.get_opening_time(context.now, context.current_timestamp);
        while self.starts_at.is_none()
            && self.is_begin_queued
            && self.in_flight.len() < MAX_IN_FLIGHT_ENTRIES
            && self.in_flight_bytes < MAX_IN_FLIGHT_BYTES
        {
            let (mut commands, mut responders, byte_count) = self.take_batch(context, partition);
            if commands.is_empty() && self.required_stamp <= self.proposed_stamp {
                break;
            }
            commands.append(&mut self.lazy_commands);
            let in_flight = self.in_flight.iter().flat_map(|in_flight| &in_flight.entry.commands);
            commands.extend(self.rounds.take_command(partition, in_flight.chain(&commands)));
            responders.resize_with(commands.len(), || Responder::Nobody);
            let stamp =
                context.current_timestamp.max(self.required_stamp).max(self.promised.next());
            let entry = Entry::new(stamp, partition.closed(), commands);
            let last_version = self.in_flight.back().map(|it| it.entry.get_cluster_version());
            let encoded =
                entry.encode_for(context.cluster_version.max(last_version.unwrap_or_default()));
            let Some(index) = propose(encoded.clone()) else {
                // The leadership is ending, and `abandon` will answer these.
                for (command, responder) in entry.commands.into_iter().zip(responders).rev() {
                    if let Command::Mutate(attempt, mutation) = &command
                        && mutation.adds_rows()
                    {
                        self.in_flight_writers.remove(&attempt.into());
                    }
                    self.queue.push_front(Proposal { command, responder, ignores_locks: true });
                }
                break;
            };
            // Frees the requests' buffers while they are in the CPU's cache, in favor of the entry's.
            let entry = Entry::decode(&encoded);
            self.predicted_closed =
                predict_closed(self.predicted_closed.max(partition.closed()), &entry);
            (self.proposed_stamp, self.last_proposed_at) =
                (self.proposed_stamp.max(entry.stamp), context.now);
            let is_vote = |it: &Command| matches!(it, Command::Transaction(it) if !it.participants.is_empty());
            let needs_follow_up = context.is_distant && entry.commands.iter().any(is_vote);
            self.follow_up_at = needs_follow_up.then_some(context.now + VOTE_FOLLOW_UP_DELAY);
            for command in &entry.commands {
                if let Command::Transaction(transaction) = command {
                    let (id, partition) = (transaction.id(), transaction.part.partition);
                    jovial_proto::hops::trace_proposal(id.lease, id.sequence, partition, index);
                }
            }
            (has_proposed, self.in_flight_bytes) = (true, self.in_flight_bytes + byte_count);
            self.in_flight.push_back(InFlight::new(index, entry, responders, byte_count));
        }
        self.send_lock_answers(context.outbox, &[]);
        (has_proposed.then_some(self.predicted_closed), self.read_timestamp)
    }

    /// Returns the entry at `index` with its responders.
    pub fn take_committed(&mut self, index: u64) -> (Entry, Vec<Responder>) {
        let oldest = self.in_flight.pop_front().expect("a leader applies only its own proposals");
        assert_eq!(oldest.index, index, "a leader's entries commit in order");
        self.has_begun = true;
        self.in_flight_bytes -= oldest.byte_count;
        for command in &oldest.entry.commands {
            match command {
                Command::Transaction(transaction) => {
                    self.in_flight_writers.remove(&transaction.id())
                }
                Command::Mutate(attempt, _) => self.in_flight_writers.remove(&attempt.into()),
                _ => false,
            };
        }
        (oldest.entry, oldest.responders)
    }

    pub fn answer_entry(
        &mut self,
        (now, outbox): (Monotonic, &mut Outbox),
        id: GroupId,
        partition: &mut Partition,
        entry: Entry,
        responders: Vec<Responder>,
        results: Vec<Applied>,
    ) {
        for ((command, responder), applied) in
            entry.commands.into_iter().zip(responders).zip(results)
        {
            self.blocked_writers.record_result(now, &command, &applied);
            if let Command::Transaction(transaction) = &command
                && let Some(lock) = LockId::of_transaction(transaction)
                && is_final_result(&applied)
            {
                self.locks.release_lock(lock);
            }
            if applied == Applied::Blocked {
                self.awaiting_decision.push(Proposal { command, responder, ignores_locks: true });
            } else if let Responder::Locked(caller, query) = responder {
                self.applied_grants.push((caller, query));
            } else if let Responder::Descriptions(query) = responder {
                self.descriptions.add_query(now, partition, query);
            } else if let Some(answer) = responder.build_answer(id, partition, applied) {
                outbox.send_when_published(now, partition.closed(), answer);
            }
        }
    }

    /// Call it after the effects of the entry, which add its writes to `recent_writes`.
    pub fn answer_grants(&mut self, now: Monotonic, partition: &Partition, outbox: &mut Outbox) {
        for (caller, query) in self.applied_grants.drain(..) {
            let updates =
                query.and_then(|it| collect_updates(partition, &self.recent_writes, &it.0, it.1));
            let response = DataResponse::Reserved(LockOutcome::Granted(updates));
            outbox.send_when_published(
                now,
                partition.closed(),
                Outgoing::Reply(caller, Ok(response)),
            );
        }
    }

    pub fn abandon(self, partition: GroupId, leader: Option<NodeId>, outbox: &mut Outbox) {
        let waiting = self.queue.into_iter().chain(self.deferred).chain(self.awaiting_decision);
        let (callers, writers) = self.locks.into_waiters();
        let locks = writers.chain(callers.map(|caller| Responder::Locked(caller, None)));
        let queries = self.descriptions.into_callers().map(Responder::Outcome);
        let barriers =
            self.awaiting_floor.into_iter().map(|(.., responder)| responder).chain(queries);
        for responder in waiting.map(|proposal| proposal.responder).chain(locks).chain(barriers) {
            responder.abandon(partition, leader, false, outbox);
        }
        for responder in self.in_flight.into_iter().flat_map(|in_flight| in_flight.responders) {
            responder.abandon(partition, leader, true, outbox);
        }
    }
}

fn predict_closed(closed: Timestamp, entry: &Entry) -> Timestamp {
    let apply_command = |closed: Timestamp, command: &Command| match command {
        Command::Transaction(it) => it.part.get_last_timestamp(closed.next()),
        Command::Mutate(..) | Command::AdmitDowngrade(_) => closed.next(),
        Command::MutateEach(members) => Timestamp(closed.0 + members.len() as u64),
        Command::Decide { decision: Decision::Commit(timestamp), .. } => closed.max(*timestamp),
        _ => closed,
    };
    entry.commands.iter().fold(closed.max(entry.stamp.previous()), apply_command).max(entry.stamp)
}

#[cfg(test)]
mod tests {
    use jovial_proto::LeaseToken;
    use jovial_proto::control::Predecessor;
    use jovial_proto::data::{Append, Attempt, Mutation, Precondition, TransactionPart};
    use jovial_types::{CollectionKind, KeyRange, LeaseId, Row, Rows};

    use super::*;
    use crate::ConnectionId;
    use crate::partition::{Placement, PlacementRole};

    const TABLE: CollectionId = CollectionId(1);

    fn create_placement() -> Placement {
        Placement {
            name: "tenant/table".into(),
            kind: CollectionKind::Table,
            retention: Duration::ZERO,
            is_dropped: false,
            is_hidden: false,
            role: PlacementRole::Owner(None),
            move_count: 0,
            arrival: None,
            predecessor: Predecessor::None,
            savepoint_since: None,
            naming: None,
        }
    }

    /// A leader of `TABLE` whose entries commit at once, and whose monotonic clock is constant.
    struct Fixture {
        partition: Partition,
        proposals: Proposals,
        last_entry: Bytes,
    }

    impl Fixture {
        fn new() -> Self {
            let (partition, proposals) = (Partition::default(), Proposals::new(Timestamp::MIN, 1));
            let mut fixture = Self { partition, proposals, last_entry: Bytes::new() };
            let placements = vec![(TABLE, Some(create_placement()))];
            fixture.apply_command(Command::ApplyCatalog { version: 1, placements });
            fixture
        }

        /// Proposes and applies the queued commands and `command`. Returns the result of the first.
        fn apply_command(&mut self, command: Command) -> Applied {
            let Self { partition, proposals, last_entry } = self;
            let context = &mut Context {
                cluster_id: 1,
                now: Monotonic::ZERO,
                current_timestamp: partition.closed().next(),
                published: partition.closed(),
                is_distant: false,
                cluster_version: jovial_types::ClusterVersion::LATEST,
                outbox: &mut Outbox::default(),
                outputs: &mut Vec::new(),
            };
            proposals.submit_command(command, Responder::Nobody);
            let (commands, responders, _) = proposals.take_batch(context, partition);
            let entry = Entry::new(context.current_timestamp, partition.closed(), commands);
            *last_entry = entry.encode_for(context.cluster_version);
            let follower = &mut Partition::decode(&partition.encode());
            let [results, mut follower_results] = [&mut *partition, follower].map(|replica| {
                let mut results = Vec::new();
                replica.apply_entry(&entry, &mut Vec::new(), |applied| results.push(applied));
                results
            });
            proposals.answer_entry(
                (context.now, context.outbox),
                GroupId(2),
                partition,
                entry,
                responders,
                results,
            );
            follower_results.remove(0)
        }
    }

    /// Returns a part of a distributed transaction that guards a key and the metadata of `TABLE`.
    /// A transaction with a lower `sequence` is older.
    fn build_guard(sequence: u64, read_timestamp: Timestamp) -> Transaction {
        let lease_token =
            LeaseToken { lease: LeaseId(1), expiry: Timestamp::MAX, signature: [0; 16] };
        let range = KeyRange::single("key");
        Transaction {
            attempt: Attempt { lease_token, sequence, watermark: 0 },
            participants: vec![GroupId(2), GroupId(3)],
            part: TransactionPart {
                preconditions: vec![Precondition { collection: TABLE, range, read_timestamp }],
                metadata_versions: vec![(TABLE, 0)],
                started_at: Timestamp(sequence),
                ..TransactionPart::default()
            },
            is_conditional: true,
            conflict: None,
            digest: 0,
        }
    }

    #[test]
    fn abort_new_guards_while_an_undecided_guard_blocks_a_writer() {
        let aborted = Applied::Vote(Vote::No(Rejection::Refused(Refusal::Aborted)));
        let is_success = |result: &Applied| {
            matches!(result, Applied::Vote(Vote::Yes { .. }) | Applied::Outcome(Ok(_)))
        };
        for writer_kind in ["metadata", "local", "distributed"] {
            let mut fixture = Fixture::new();
            let [first_guard, mut write, second_guard] =
                [1, 2, 3].map(|sequence| build_guard(sequence, fixture.partition.closed()));
            let rows = Rows::from_iter([Row { key: b"key", value: b"", diff: 1 }]);
            write.part.writes.push((TABLE, rows));
            let (mut retry, metadata) = (write.clone(), "new".into());
            retry.attempt.sequence = 4;
            let mutation = Mutation::SetMetadata {
                collection: TABLE,
                expected_version: 0,
                metadata,
                name_version: 0,
            };
            let writer = match writer_kind {
                "metadata" => Command::Mutate(write.attempt, mutation),
                "local" => Command::Transaction(Transaction { participants: Vec::new(), ..write }),
                _ => Command::Transaction(write),
            };
            let (id, is_distributed) = (first_guard.id(), writer_kind == "distributed");
            assert!(is_success(&fixture.apply_command(Command::Transaction(first_guard))));
            let expected = if is_distributed { &aborted } else { &Applied::Blocked };
            let result = fixture.apply_command(writer);
            assert_eq!(result, *expected, "writer_kind={writer_kind}");

            let result = fixture.apply_command(Command::Transaction(second_guard));
            assert_eq!(result, aborted, "writer_kind={writer_kind}");

            let decision = Decision::Commit(fixture.partition.closed());
            fixture.apply_command(Command::Decide { id, decision });
            fixture.proposals.retry_blocked();
            // The leader repeats a blocked writer, and the client an aborted one.
            let next = if is_distributed { Command::Transaction(retry) } else { Command::Barrier };
            let result = fixture.apply_command(next);
            assert!(is_success(&result), "writer_kind={writer_kind}, result={result:?}");
        }
    }

    #[test]
    fn log_no_data_of_a_dropped_or_deleted_table() {
        const SECRET: &[u8] = b"secret";
        let build_commands = || {
            let rows = Rows::from_iter([Row { key: SECRET, value: SECRET, diff: 1 }]);
            let [mut write, mut guard] = [1, 2].map(|it| build_guard(it, Timestamp::MIN));
            write.part = TransactionPart { writes: vec![(TABLE, rows.clone())], ..<_>::default() };
            (write.participants, write.is_conditional) = (Vec::new(), false);
            guard.part.preconditions[0].range = KeyRange::single(SECRET);
            let (collection, updates) = (TABLE, vec![(Timestamp(1), rows.clone())]);
            let append = Append { collection, updates: updates.clone(), ..Append::default() };
            let (metadata, expected_version, name_version) = (Bytes::from_static(SECRET), 0, 0);
            let mutations = [
                Mutation::Append(append),
                Mutation::Stage { collection, stage: 1, rows },
                Mutation::StageUpdates { collection, stage: 2, updates, is_derived: false },
                Mutation::RestoreMetadata { collection, version: 1, metadata: metadata.clone() },
                Mutation::SetMetadata { collection, expected_version, metadata, name_version },
            ];
            let attempts = (3..).map(move |sequence| Attempt { sequence, ..write.attempt });
            let mutations =
                attempts.zip(mutations).map(|(attempt, it)| Command::Mutate(attempt, it));
            [write, guard].map(Command::Transaction).into_iter().chain(mutations)
        };
        for placement in [Some(Placement { is_dropped: true, ..create_placement() }), None] {
            let mut fixture = Fixture::new();
            let placements = vec![(TABLE, placement)];
            fixture.apply_command(Command::ApplyCatalog { version: 2, placements });
            for (command, original) in build_commands().zip(build_commands()) {
                let (mut replica, mut expected) =
                    (Partition::decode(&fixture.partition.encode()), None);
                let entry = Entry::new(replica.closed().next(), replica.closed(), vec![original]);
                replica.apply_entry(&entry, &mut Vec::new(), |applied| expected = Some(applied));
                assert_eq!(Some(fixture.apply_command(command)), expected, "entry={entry:?}");
                let has_secret = fixture.last_entry.windows(SECRET.len()).any(|it| it == SECRET);
                assert!(!has_secret, "entry={entry:?}");
            }
        }
    }

    #[test]
    fn commit_write_that_follows_the_creation_of_its_table_in_one_entry() {
        let (mut fixture, table) = (Fixture::new(), CollectionId(2));
        let placements = vec![(table, Some(create_placement()))];
        let creation = Command::ApplyCatalog { version: 2, placements };
        fixture.proposals.submit_command(creation, Responder::Nobody);
        let mut write = build_guard(1, Timestamp::MIN);
        let rows = Rows::from_iter([Row { key: b"key", value: b"", diff: 1 }]);
        write.part = TransactionPart { writes: vec![(table, rows)], ..<_>::default() };
        write.is_conditional = false;
        fixture.apply_command(Command::Transaction(write));
        assert_eq!(fixture.partition.iter_undecided_writers(table).count(), 1);
    }

    #[test]
    fn release_lock_at_decision_that_precedes_applied_vote() {
        let (lease, number, now) = (LeaseId(1), 7, Monotonic::ZERO);
        let lease_token = LeaseToken { lease, expiry: Timestamp::MAX, signature: [0; 16] };
        let transaction = Transaction {
            attempt: Attempt { lease_token, sequence: 1, watermark: 1 },
            part: TransactionPart { reservation: Some(number), ..TransactionPart::default() },
            participants: vec![GroupId(2), GroupId(3)],
            is_conditional: false,
            conflict: None,
            digest: 0,
        };
        let (partition, mut proposals) = (Partition::default(), Proposals::new(Timestamp::MIN, 1));
        let mut context = Context {
            cluster_id: 1,
            now,
            current_timestamp: Timestamp(1),
            published: Timestamp::MIN,
            is_distant: false,
            cluster_version: jovial_types::ClusterVersion::LATEST,
            outbox: &mut Outbox::default(),
            outputs: &mut Vec::new(),
        };
        let (caller, ranges) =
            (Caller::new(ConnectionId(1), 1), RangeSet::from_preconditions(&transaction.part));
        let (id, action) = (LockId { number, lease }, LockAction::TryAcquire);
        proposals.handle_lock_request(
            now,
            LockRequest { id, caller, action, ranges, timeout: Duration::ZERO },
        );
        proposals.take_batch(&mut context, &partition);

        proposals.submit_command(Command::Transaction(transaction.clone()), Responder::Nobody);
        let (commands, responders, byte_count) = proposals.take_batch(&mut context, &partition);
        let entry = Entry::new(Timestamp(1), Timestamp::MIN, commands);
        proposals.in_flight.push_back(InFlight::new(1, entry, responders, byte_count));
        for decision in [Decision::Abort, Decision::Commit(Timestamp(1))] {
            let command = Command::Decide { id: transaction.id(), decision };
            proposals.submit_command(command, Responder::Nobody);
            proposals.take_batch(&mut context, &partition);
            let is_held = proposals.locks.find_held_lock(&transaction).is_some();
            assert_eq!(is_held, decision == Decision::Abort);
        }
    }
}
