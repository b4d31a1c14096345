//! Turns on contended key ranges, oldest transaction first. They affect liveness only: a commit is
//! checked in the same way with or without one.
//!
//! A write waits while a range that it writes has another's turn, and no new turn starts on the keys
//! of a write that waits. So turns and writes alternate, and neither spoils the other's work.
//!
//! A transaction with several participants does not wait, because its other votes would hold back
//! their tables and the reads of other turns. It is aborted, and its client tries again. The ranges
//! then have no turn for as long as that turn took, and longer for an old transaction, so that a retry
//! finds no turn on any of its partitions. Those pauses are too short to outlast a long turn on another
//! partition, so a long turn does not refuse a transaction that is older than itself. After such a
//! preemption, the turn's transaction makes all writes wait that began after its first request, for up
//! to `MAX_TURN_DURATION`. If all turns did so, most writes would reach that limit and preempt them.
//!
//! A turn lasts until its commit has a final result, so it covers the retries after an abort. The
//! commit of a reservation gives way only to older ones, on all partitions, so the oldest succeeds.

use std::collections::VecDeque;
use std::time::Duration;

use jovial_proto::data::TransactionPart;
use jovial_types::{CollectionId, LeaseId, NodeId, Timestamp};

use crate::partition::{Command, RangeSet, Transaction};
use crate::{Caller, ConnectionId, Monotonic};

/// How long a stuck owner can delay other writers of its ranges.
pub(super) const TURN_TIMEOUT: Duration = Duration::from_millis(250);

/// An owner that waits for a turn on another partition, or sends its commit, renews its turn up to
/// this duration.
const MAX_TURN_DURATION: Duration = Duration::from_secs(5);

/// Limits a turn whose owner runs a slow plan, during which it cannot send renewals.
const MAX_EXTENDED_DURATION: Duration = MAX_TURN_DURATION.saturating_sub(TURN_TIMEOUT);

/// After a turn ran out while blind writes waited, its ranges have none for this long. Owners that
/// are too slow to finish a turn can then stop those writes for at most a quarter of the time.
const COOLDOWN: Duration = Duration::from_millis(750);

/// Over twice a client's longest retry delay.
const MAX_ALIGNMENT_MS: u64 = 1024;

/// How many preempted turns a queue remembers.
const MAX_PREEMPTED_COUNT: usize = 1024;

/// Rounds the time from `origin` to `ends_at` up to a power of two milliseconds, or to a multiple of
/// `MAX_ALIGNMENT_MS`. A write that began at `origin` is retried several times between two such ends.
fn align_pause_end(ends_at: Monotonic, origin: Monotonic) -> Monotonic {
    let age_ms = ends_at.saturating_sub(origin).as_millis() as u64 + 1;
    let step_ms = age_ms.next_power_of_two().min(MAX_ALIGNMENT_MS);
    origin + Duration::from_millis(age_ms.next_multiple_of(step_ms))
}

/// The lease and its number for the reservation.
pub type ReservationId = (LeaseId, u64);

/// The lower one goes first. A client's numbers begin with the time of the transaction's first request.
fn get_priority((lease, number): ReservationId) -> (u64, LeaseId) {
    (number, lease)
}

/// The low bits of a reservation's number. The others are the milliseconds of its first request.
const SEQUENCE_BITS: u32 = 20;

/// Returns the lease and the time of the first request, which all turns of a transaction share.
fn get_first_request((lease, number): ReservationId) -> (LeaseId, Timestamp) {
    (lease, Timestamp((number >> SEQUENCE_BITS) * 1000))
}

pub(super) fn get_reservation_id(transaction: &Transaction) -> Option<ReservationId> {
    transaction.part.reservation.map(|number| (transaction.id().lease, number))
}

#[derive(Debug)]
pub struct Reservation {
    pub id: ReservationId,
    /// The gateway, unless it is this node, and the connection that requested it.
    pub owner: (Option<NodeId>, ConnectionId),
    pub ranges: RangeSet,
    /// The duration of its turn, instead of `TURN_TIMEOUT`.
    pub extension: Option<Duration>,
}

impl Reservation {
    fn is_used_by(&self, transaction: &Transaction) -> bool {
        get_reservation_id(transaction) == Some(self.id)
    }

    fn precedes(&self, other: ReservationId) -> bool {
        get_priority(self.id) < get_priority(other)
    }

    fn is_written_by(&self, part: &TransactionPart) -> bool {
        self.ranges.find_written_table(part).is_some()
    }

    fn overlaps(&self, other: &Self) -> bool {
        self.id != other.id && self.ranges.overlaps(&other.ranges)
    }
}

#[derive(Debug)]
struct Turn {
    reservation: Reservation,
    started_at: Monotonic,
    ends_at: Monotonic,
    has_refused_write: bool,
    /// The first attempt of the oldest write that it has refused.
    write_started_at: Option<Monotonic>,
    is_extended: bool,
}

impl Turn {
    fn blocks(&self, transaction: &Transaction) -> bool {
        get_reservation_id(transaction).is_none_or(|id| self.reservation.precedes(id))
            && self.reservation.is_written_by(&transaction.part)
    }

    /// Returns whether this turn is extended or renewed, and has met a write with several
    /// participants that was already being retried when it began.
    fn is_preempted(&self, now: Monotonic) -> bool {
        (self.is_extended || now >= self.started_at + TURN_TIMEOUT)
            && self.write_started_at.is_some_and(|it| it + TURN_TIMEOUT < self.started_at)
    }

    /// Returns whether this turn's transaction is older than `write` and has another turn in `preempted`.
    /// That protection ends once a write has been retried for `MAX_TURN_DURATION`.
    fn is_protected_from(
        &self,
        now: Monotonic,
        write: &Transaction,
        preempted: &VecDeque<ReservationId>,
    ) -> bool {
        let id = self.reservation.id;
        let first_request = get_first_request(id);
        first_request.1 <= write.part.started_at
            && self.write_started_at.is_some_and(|it| now < it + MAX_TURN_DURATION)
            && preempted.iter().any(|it| *it != id && get_first_request(*it) == first_request)
    }

    /// Makes those of `writes` that this turn blocks wait until its end. Later turns do not prolong
    /// a write's wait, so it is bounded.
    fn postpone_writes<R>(&self, writes: &mut [WaitingWrite<R>]) {
        for write in writes.iter_mut().filter(|it| it.started_at >= self.started_at) {
            if self.blocks(&write.transaction) {
                write.deadline = write.deadline.max(self.ends_at);
            }
        }
    }
}

#[derive(Debug)]
struct TurnRequest {
    reservation: Reservation,
    caller: Caller,
    /// Set once only waiting writes precede it. They then do so until this time at most.
    yields_until: Option<Monotonic>,
}

#[derive(Debug)]
struct WaitingWrite<R> {
    transaction: Transaction,
    responder: R,
    started_at: Monotonic,
    deadline: Monotonic,
}

/// `R` is what answers a waiting write.
#[derive(Debug)]
pub struct ReservationQueue<R> {
    /// In the order in which they end.
    active: Vec<Turn>,
    /// Past turns that delayed writes, with the time until which they keep others from starting.
    pauses: Vec<(Reservation, Monotonic)>,
    /// The latest turns that admitted a write, in that order.
    preempted: VecDeque<ReservationId>,
    /// In order of priority.
    requests: VecDeque<TurnRequest>,
    /// The callers whose requests were removed because their lease let a turn run out.
    cancelled: Vec<Caller>,
    /// In order of arrival.
    writes: Vec<WaitingWrite<R>>,
    /// When `writes` must be checked again.
    check_writes_at: Option<Monotonic>,
    may_grant: bool,
}

impl<R> Default for ReservationQueue<R> {
    fn default() -> Self {
        let (active, pauses, requests, cancelled, writes) = Default::default();
        Self {
            active,
            pauses,
            preempted: VecDeque::new(),
            requests,
            cancelled,
            writes,
            check_writes_at: None,
            may_grant: false,
        }
    }
}

impl<R> ReservationQueue<R> {
    pub fn request_turn(&mut self, reservation: Reservation, caller: Caller) {
        let index = self.requests.partition_point(|it| !reservation.precedes(it.reservation.id));
        self.requests.insert(index, TurnRequest { reservation, caller, yields_until: None });
        self.may_grant = true;
    }

    /// Begins the timeout of the turn `id` anew, if it is active.
    pub fn renew_turn(&mut self, now: Monotonic, id: ReservationId) {
        let ends_at = now + TURN_TIMEOUT;
        let is_renewable = |turn: &Turn| {
            turn.reservation.id == id && ends_at <= turn.started_at + MAX_TURN_DURATION
        };
        if let Some(index) = self.active.iter().position(is_renewable) {
            let turn = self.active.remove(index);
            self.insert_turn(Turn { ends_at: ends_at.max(turn.ends_at), ..turn });
        }
    }

    /// Makes the turn `id`, if it is active, last for `duration` from `now`.
    pub fn extend_turn_for_plan(&mut self, now: Monotonic, id: ReservationId, duration: Duration) {
        for turn in self.active.iter_mut().filter(|turn| turn.reservation.id == id) {
            let ends_at = now + duration.min(MAX_EXTENDED_DURATION);
            turn.ends_at = ends_at.min(turn.started_at + MAX_EXTENDED_DURATION).max(turn.ends_at);
            turn.is_extended = true;
            turn.postpone_writes(&mut self.writes);
        }
        self.active.sort_by_key(|turn| turn.ends_at);
    }

    /// Ends the turns of `owner`, removes its requests, and returns their callers.
    pub fn cancel_turns(&mut self, owner: (Option<NodeId>, ConnectionId)) -> Vec<Caller> {
        while let Some(index) = self.active.iter().position(|turn| turn.reservation.owner == owner)
        {
            self.remove_turn(index);
        }
        self.remove_requests(|reservation| reservation.owner == owner)
    }

    /// Returns the callers that must request their turns again.
    pub fn take_cancelled(&mut self) -> Vec<Caller> {
        std::mem::take(&mut self.cancelled)
    }

    fn remove_requests(&mut self, should_remove: impl Fn(&Reservation) -> bool) -> Vec<Caller> {
        let (removed, remaining): (VecDeque<_>, _) =
            self.requests.drain(..).partition(|request| should_remove(&request.reservation));
        self.requests = remaining;
        self.may_grant |= !removed.is_empty();
        removed.into_iter().map(|request| request.caller).collect()
    }

    /// Ends the turn `id`, or removes its requests and returns their callers.
    pub fn release_turn(&mut self, now: Monotonic, id: ReservationId) -> Vec<Caller> {
        self.end_turn(now, id);
        self.remove_requests(|reservation| reservation.id == id)
    }

    /// Ends the turn that `transaction` uses, if it has one.
    pub fn finish_turn(&mut self, now: Monotonic, transaction: &Transaction) {
        if let Some(id) = get_reservation_id(transaction) {
            self.end_turn(now, id);
        }
    }

    /// A request that was sent again has several turns.
    pub fn end_turn(&mut self, now: Monotonic, id: ReservationId) {
        while let Some(index) = self.active.iter().position(|turn| turn.reservation.id == id) {
            let turn = self.remove_turn(index);
            if turn.has_refused_write {
                let resume_at = now + (now - turn.started_at);
                let resume_at = turn
                    .write_started_at
                    .map_or(resume_at, |origin| align_pause_end(resume_at, origin));
                self.pauses.push((turn.reservation, resume_at));
            }
        }
    }

    /// Keeps the turn of `transaction`, which may have to be proposed again. An older request ends
    /// it instead, because that one's turn on another partition may be what aborts `transaction`.
    pub fn extend_turn(&mut self, now: Monotonic, transaction: &Transaction) {
        let Some(index) = self.find_own_turn(transaction) else { return };
        let own = &self.active[index].reservation;
        let (id, requests) = (own.id, self.requests.iter().map(|request| &request.reservation));
        if requests.take_while(|other| other.precedes(id)).any(|other| other.overlaps(own)) {
            return self.end_turn(now, id);
        }
        self.renew_turn(now, id);
        let turn = &self.active[self.find_own_turn(transaction).expect("it is still active")];
        turn.postpone_writes(&mut self.writes);
    }

    fn insert_turn(&mut self, turn: Turn) {
        let index = self.active.partition_point(|other| other.ends_at <= turn.ends_at);
        self.active.insert(index, turn);
    }

    fn remove_turn(&mut self, index: usize) -> Turn {
        self.may_grant = true;
        self.check_writes_at = self.check_writes_at.and(Some(Monotonic::ZERO));
        self.active.remove(index)
    }

    fn expire_turns(&mut self, now: Monotonic) {
        self.may_grant |= self.pauses.extract_if(.., |(_, ends_at)| now >= *ends_at).count() > 0;
        while self.active.first().is_some_and(|turn| now >= turn.ends_at) {
            let Turn { reservation, started_at, ends_at, has_refused_write, is_extended, .. } =
                self.remove_turn(0);
            // Its process may be paused or cut off. If it is not, its callers queue again.
            let callers =
                self.remove_requests(|it| it.id.0 == reservation.id.0 && it.overlaps(&reservation));
            self.cancelled.extend(callers);
            let mut blind = self.writes.iter().filter(|write| !write.transaction.is_conditional);
            if has_refused_write
                || blind.any(|write| reservation.is_written_by(&write.transaction.part))
            {
                let mut resume_at = now + COOLDOWN.max(ends_at - started_at);
                if is_extended {
                    resume_at = (now + COOLDOWN).min(started_at + MAX_TURN_DURATION);
                }
                self.pauses.push((reservation, resume_at));
            }
        }
    }

    /// Removes the requests for a collection that is not served here, and returns their callers,
    /// each with such a collection. It must precede `grant_turns`.
    pub fn take_moved(
        &mut self,
        is_served: impl Fn(CollectionId) -> bool,
    ) -> Vec<(Caller, CollectionId)> {
        let mut moved = Vec::new();
        if self.may_grant {
            self.requests.retain(|request| {
                let collection =
                    request.reservation.ranges.iter_tables().find(|it| !is_served(*it));
                moved.extend(collection.map(|collection| (request.caller, collection)));
                collection.is_none()
            });
        }
        moved
    }

    /// Starts each turn that overlaps no active or earlier one and no waiting write, and returns
    /// the callers.
    pub fn grant_turns(&mut self, now: Monotonic) -> Vec<Caller> {
        let mut granted = Vec::new();
        if std::mem::take(&mut self.may_grant) {
            for mut request in std::mem::take(&mut self.requests) {
                let is_blocked = self.follows_other_turn(&request.reservation)
                    || (now < *request.yields_until.get_or_insert(now + TURN_TIMEOUT)
                        && self.writes.iter().any(|write| {
                            request.reservation.is_written_by(&write.transaction.part)
                        }));
                if is_blocked {
                    self.requests.push_back(request);
                } else {
                    let Reservation { id, extension, .. } = request.reservation;
                    self.insert_turn(Turn {
                        reservation: request.reservation,
                        started_at: now,
                        ends_at: now + TURN_TIMEOUT,
                        has_refused_write: false,
                        write_started_at: None,
                        is_extended: false,
                    });
                    if let Some(duration) = extension {
                        self.extend_turn_for_plan(now, id, duration);
                    }
                    granted.push(request.caller);
                }
            }
        }
        granted
    }

    fn follows_other_turn(&self, reservation: &Reservation) -> bool {
        let active = self.active.iter().map(|turn| &turn.reservation);
        let paused = self.pauses.iter().map(|(other, _)| other);
        let requested = self.requests.iter().map(|request| &request.reservation);
        active.chain(paused).chain(requested).any(|other| other.overlaps(reservation))
    }

    fn find_own_turn(&self, transaction: &Transaction) -> Option<usize> {
        transaction.part.reservation?;
        self.active.iter().position(|turn| turn.reservation.is_used_by(transaction))
    }

    pub fn has_turn(&self, transaction: &Transaction) -> bool {
        self.find_own_turn(transaction).is_some()
    }

    /// Returns whether `transaction` has no turn, and writes a range that has another's.
    pub fn is_out_of_turn(&self, transaction: &Transaction) -> bool {
        self.find_own_turn(transaction).is_none()
            && self.active.iter().any(|turn| turn.blocks(transaction))
    }

    /// Returns whether `transaction` should give way to another's turn, and be tried after it.
    pub fn must_yield(&self, transaction: &Transaction) -> bool {
        let mut blockers = self.active.iter().filter(|turn| turn.blocks(transaction));
        if self.find_own_turn(transaction).is_some() {
            // Only older turns block it, so there is no deadlock.
            return blockers.next().is_some();
        }
        // The owner is about to change what such a transaction has read.
        let is_read = |turn: &Turn| {
            let mut reads = transaction.part.preconditions.iter();
            reads.any(|read| turn.reservation.ranges.overlaps_range(read.collection, &read.range))
        };
        blockers.map(is_read).max() == Some(false)
    }

    /// Aligns the ends of the pauses after the turns that refuse `transaction` with those on its other
    /// partitions. `started_at` is the time of its first attempt.
    pub fn align_pauses(&mut self, transaction: &Transaction, started_at: Monotonic) {
        if !transaction.participants.is_empty() {
            for turn in self.active.iter_mut().filter(|turn| turn.blocks(transaction)) {
                turn.write_started_at =
                    Some(turn.write_started_at.unwrap_or(started_at).min(started_at));
            }
        }
    }

    /// Makes a transaction that must yield wait, or returns the command to propose now: a no vote, or
    /// the transaction itself if it preempts the turns. It must follow `align_pauses`.
    pub fn yield_write(
        &mut self,
        now: Monotonic,
        transaction: Transaction,
        responder: R,
    ) -> Option<(Command, R)> {
        self.extend_turn(now, &transaction);
        if !transaction.participants.is_empty() {
            let mut is_admitted = true;
            for turn in self.active.iter_mut().filter(|turn| turn.blocks(&transaction)) {
                if transaction.part.reservation.is_some()
                    || !turn.is_preempted(now)
                    || turn.is_protected_from(now, &transaction, &self.preempted)
                {
                    (turn.has_refused_write, is_admitted) = (true, false);
                }
            }
            if is_admitted {
                self.record_preemptions(&transaction);
                return Some((Command::Transaction(transaction), responder));
            }
            let (id, expiry) = (transaction.id(), transaction.attempt.lease_token.expiry);
            return Some((Command::ForceVote { id, expiry }, responder));
        }
        let blockers = self.active.iter().filter(|turn| turn.blocks(&transaction));
        let deadline = blockers.map(|turn| turn.ends_at).fold(now + TURN_TIMEOUT, Ord::max);
        self.check_writes_at = Some(self.check_writes_at.map_or(deadline, |it| it.min(deadline)));
        self.writes.push(WaitingWrite { transaction, responder, started_at: now, deadline });
        None
    }

    fn record_preemptions(&mut self, write: &Transaction) {
        for turn in self.active.iter().filter(|turn| turn.blocks(write)) {
            if !self.preempted.contains(&turn.reservation.id) {
                self.preempted.push_back(turn.reservation.id);
            }
        }
        self.preempted.drain(..self.preempted.len().saturating_sub(MAX_PREEMPTED_COUNT));
    }

    /// Ends the turns that have run out. Returns the writes that wait no longer, which must be
    /// proposed before the next call of `grant_turns`.
    pub fn release_writes(&mut self, now: Monotonic) -> Vec<(Transaction, R)> {
        self.expire_turns(now);
        let mut released = Vec::new();
        if self.check_writes_at.is_some_and(|check_at| now >= check_at) {
            for write in std::mem::take(&mut self.writes) {
                if now < write.deadline && self.must_yield(&write.transaction) {
                    self.writes.push(write);
                } else {
                    released.push((write.transaction, write.responder));
                }
            }
            self.may_grant |= !released.is_empty();
            self.check_writes_at = self.writes.iter().map(|write| write.deadline).min();
        }
        released
    }

    pub fn get_deadline(&self) -> Option<Monotonic> {
        let turn_end = self.active.first().map(|turn| turn.ends_at);
        let pause_ends = self.pauses.iter().map(|(_, ends_at)| *ends_at);
        pause_ends.chain(turn_end).chain(self.check_writes_at).min()
    }

    /// Returns who waits for a turn, and who waits to write.
    pub fn into_waiters(self) -> (impl Iterator<Item = Caller>, impl Iterator<Item = R>) {
        let callers = self.requests.into_iter().map(|request| request.caller).chain(self.cancelled);
        (callers, self.writes.into_iter().map(|write| write.responder))
    }
}

#[cfg(test)]
mod tests;
