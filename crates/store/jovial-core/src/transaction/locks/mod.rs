//! A leader's wound-wait lock table. [`jovial_proto::lock`] has the requests.
//!
//! Requests wait in one order, oldest transaction first. Nothing deadlocks:
//!
//! - A transaction on several partitions waits only while it has *claims*, which an older request
//!   overtakes. It turns them into locks on all partitions, or else turns its locks back into claims.
//! - The commit of a lock's owner waits only for older locks. It writes through younger ones, which
//!   wounds them: their commits conflict.
//!
//! A write without a lock waits for every lock on its keys, and goes before their successors. A long
//! wait would keep its credits, and one with several participants would keep back the tables of its
//! other votes. So such a write is aborted, and its client claims the keys before it tries again.
//!
//! Writes to several hot keys keep claiming each of them, while a lock on another aborts them. So once a
//! request waits for nothing but writes, it overtakes those that arrive later. That costs a write at most
//! one more plan for each key, so a request with the longest timeout, whose plan is slow, overtakes none.

use std::time::Duration;

use jovial_proto::lock::{
    LockAction, MAX_LOCK_DURATION, MAX_LOCK_TIMEOUT, MIN_LOCK_TIMEOUT, WRITE_PRIORITY_LEAD,
    encode_lock_number,
};
use jovial_types::{CollectionId, LeaseId, NodeId, Timestamp};

use crate::partition::{RangeSet, Transaction};
use crate::{Caller, ConnectionId, Monotonic};

/// How long a write waits at the leader before it is aborted.
const MAX_WRITE_WAIT: Duration = Duration::from_millis(100);

/// The lower one goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LockId {
    pub number: u64,
    pub lease: LeaseId,
}

impl LockId {
    /// Returns the lock that `transaction` uses, which is also its priority where it has none.
    pub fn of_transaction(transaction: &Transaction) -> Option<Self> {
        Some(Self { number: transaction.part.reservation?, lease: transaction.id().lease })
    }
}

#[derive(Debug)]
pub struct LockRequest {
    pub id: LockId,
    pub caller: Caller,
    pub action: LockAction,
    pub ranges: RangeSet,
    pub timeout: Duration,
}

impl LockRequest {
    fn conflicts_with(&self, other: &Self) -> bool {
        let is_shared = |request: &Self| request.action == LockAction::ClaimWrite;
        !(is_shared(self) && is_shared(other)) && self.ranges.overlaps(&other.ranges)
    }

    fn is_written_by(&self, transaction: &Transaction) -> bool {
        self.ranges.find_written_table(&transaction.part).is_some()
    }
}

/// What a request gets.
#[derive(Debug)]
pub enum LockAnswer {
    /// With the ranges and the `updates_after` of a lock, whose owner must see the preceding writes.
    Locked(RangeSet, Option<Timestamp>),
    /// A claim, a renewal or a release has taken effect.
    Done,
    Refused,
    /// Another request with its number has replaced it, or its connection has closed.
    Replaced,
    Moved(CollectionId),
}

/// What the locks mean for a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteVerdict {
    Proceed,
    /// It has no lock, and writes through one whose owner is about to change what it has read.
    Conflict,
    Wait,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Blocker {
    Request(LockId),
    Write,
}

#[derive(Clone, Copy, Debug)]
enum State {
    /// It is unanswered, and is not checked again until its blocker is gone.
    Waiting(Option<Blocker>),
    Granted {
        granted_at: Monotonic,
        expires_at: Monotonic,
    },
}

#[derive(Debug)]
struct Entry {
    request: LockRequest,
    state: State,
    /// When the first request with its id arrived.
    arrived_at: Monotonic,
    /// Since when it has waited for nothing but writes.
    first_since: Option<Monotonic>,
}

impl Entry {
    fn is_waiting(&self) -> bool {
        matches!(self.state, State::Waiting(_))
    }

    fn get_expiry(&self) -> Option<Monotonic> {
        if let State::Granted { expires_at, .. } = self.state { Some(expires_at) } else { None }
    }
}

#[derive(Debug)]
struct WaitingWrite<R> {
    transaction: Transaction,
    responder: R,
    /// It keeps the requests with a higher number waiting.
    number: u64,
    arrived_at: Monotonic,
}

impl<R> WaitingWrite<R> {
    fn get_deadline(&self) -> Monotonic {
        self.arrived_at + MAX_WRITE_WAIT
    }
}

/// `R` is what answers a waiting write.
#[derive(Debug)]
pub struct LockTable<R> {
    /// The locks, whose ranges are disjoint.
    held: Vec<Entry>,
    /// The waiting requests and the claims, in order of id.
    queue: Vec<Entry>,
    /// In order of arrival.
    writes: Vec<WaitingWrite<R>>,
    answers: Vec<(Caller, LockAnswer)>,
    /// At or before the first expiry in `held` and `queue`.
    check_expiry_at: Option<Monotonic>,
    may_release_writes: bool,
    may_grant: bool,
}

impl<R> Default for LockTable<R> {
    fn default() -> Self {
        Self {
            held: Vec::new(),
            queue: Vec::new(),
            writes: Vec::new(),
            answers: Vec::new(),
            check_expiry_at: None,
            may_release_writes: false,
            may_grant: false,
        }
    }
}

impl<R> LockTable<R> {
    pub fn handle_request(&mut self, now: Monotonic, mut request: LockRequest) {
        request.timeout = request.timeout.clamp(MIN_LOCK_TIMEOUT, MAX_LOCK_TIMEOUT);
        match request.action {
            LockAction::Renew => self.renew_entry(now, &request),
            LockAction::Release => self.release_lock(request.id),
            _ => {
                let replaced =
                    self.remove_entries(|it| it.request.id == request.id, |_| LockAnswer::Replaced);
                let (arrived_at, first_since) =
                    replaced.first().map_or((now, None), |it| (it.arrived_at, it.first_since));
                let index = self.queue.partition_point(|it| it.request.id < request.id);
                self.queue.insert(
                    index,
                    Entry { request, state: State::Waiting(None), arrived_at, first_since },
                );
                self.may_grant = true;
                return;
            }
        }
        self.answers.push((request.caller, LockAnswer::Done));
    }

    fn renew_entry(&mut self, now: Monotonic, renewal: &LockRequest) {
        let mut entries = self.held.iter_mut().chain(&mut self.queue);
        if let Some(entry) = entries.find(|it| it.request.id == renewal.id)
            && let State::Granted { granted_at, expires_at } = &mut entry.state
        {
            let renewed = (now + renewal.timeout).min(*granted_at + MAX_LOCK_DURATION);
            *expires_at = renewed.max(*expires_at);
        }
    }

    /// Removes the lock, the claim or the request `id`.
    pub fn release_lock(&mut self, id: LockId) {
        self.remove_entries(|it| it.request.id == id, |_| LockAnswer::Replaced);
    }

    /// Returns whether `lease` holds or awaits a lock.
    pub fn has_request_of(&self, lease: LeaseId) -> bool {
        self.held.iter().chain(&self.queue).any(|entry| entry.request.id.lease == lease)
    }

    /// Removes what a closed connection has requested. `gateway` is `None` for this node.
    pub fn release_connection(&mut self, gateway: Option<NodeId>, connection: ConnectionId) {
        let is_owned = |Entry { request: LockRequest { caller, .. }, .. }: &Entry| {
            (caller.gateway, caller.connection) == (gateway, connection)
        };
        self.remove_entries(is_owned, |_| LockAnswer::Replaced);
    }

    /// Returns the removed entries. The waiting ones get the answer from `build_answer`.
    fn remove_entries(
        &mut self,
        should_remove: impl Fn(&Entry) -> bool,
        build_answer: impl Fn(&LockRequest) -> LockAnswer,
    ) -> Vec<Entry> {
        let mut removed = Vec::from_iter(self.held.extract_if(.., |it| should_remove(it)));
        self.may_release_writes |= !removed.is_empty();
        removed.extend(self.queue.extract_if(.., |it| should_remove(it)));
        for Entry { request, .. } in removed.iter().filter(|it| it.is_waiting()) {
            self.answers.push((request.caller, build_answer(request)));
        }
        if !removed.is_empty() {
            let mut ids = Vec::from_iter(removed.iter().map(|it| it.request.id));
            ids.sort_unstable();
            self.wake_requests(
                |it| matches!(it, Blocker::Request(id) if ids.binary_search(&id).is_ok()),
            );
        }
        removed
    }

    fn wake_requests(&mut self, is_gone: impl Fn(Blocker) -> bool) {
        for entry in &mut self.queue {
            if let State::Waiting(blocker) = &mut entry.state {
                self.may_grant |= blocker.take_if(|it| is_gone(*it)).is_some();
            }
        }
    }

    fn expire_entries(&mut self, now: Monotonic) {
        if self.check_expiry_at.is_none_or(|check_at| now < check_at) {
            return;
        }
        let is_expired = |entry: &Entry| entry.get_expiry().is_some_and(|it| now >= it);
        for Entry { request: expired, .. } in
            self.remove_entries(is_expired, |_| LockAnswer::Refused)
        {
            // Each of them would take a whole timeout if its caller is stuck too.
            let is_suspect = |entry: &Entry| {
                entry.is_waiting()
                    && entry.request.id.lease == expired.id.lease
                    && entry.request.ranges.overlaps(&expired.ranges)
            };
            self.remove_entries(is_suspect, |_| LockAnswer::Refused);
        }
        self.check_expiry_at =
            self.held.iter().chain(&self.queue).filter_map(Entry::get_expiry).min();
    }

    /// Returns what the request at `index` must wait for, and its new `first_since`. The nearest is the last to leave.
    fn find_blocker(&self, now: Monotonic, index: usize) -> (Option<Blocker>, Option<Monotonic>) {
        let Entry { request, first_since, .. } = &self.queue[index];
        let others = self.queue[..index].iter().rev().chain(&self.held);
        let mut others = others.filter(|other| request.conflicts_with(&other.request));
        if let Some(other) = others.clone().find(|it| it.request.action != LockAction::ClaimWrite) {
            return (Some(Blocker::Request(other.request.id)), None);
        }
        let first_since = first_since.unwrap_or(now);
        let is_overtaken =
            |arrived_at| arrived_at > first_since && request.timeout < MAX_LOCK_TIMEOUT;
        let is_preceded_by = |write: &WaitingWrite<R>| {
            request.action != LockAction::ClaimWrite
                && write.number < request.id.number
                && !is_overtaken(write.arrived_at)
                && request.is_written_by(&write.transaction)
        };
        let claim = others.find(|claim| !is_overtaken(claim.arrived_at));
        let blocker = (claim.map(|claim| Blocker::Request(claim.request.id)))
            .or_else(|| self.writes.iter().any(is_preceded_by).then_some(Blocker::Write));
        (blocker, Some(first_since))
    }

    /// Grants what need not wait any longer. The writes of `release_writes` must be proposed first.
    pub fn grant_requests(&mut self, now: Monotonic, is_served: impl Fn(CollectionId) -> bool) {
        if !self.may_grant {
            return;
        }
        let find_moved = |it: &LockRequest| it.ranges.iter_tables().find(|it| !is_served(*it));
        // The successors of a removed request are woken, and so checked in the next round.
        while std::mem::take(&mut self.may_grant) {
            self.remove_entries(
                |it| matches!(it.state, State::Waiting(None)) && find_moved(&it.request).is_some(),
                |request| LockAnswer::Moved(find_moved(request).expect("a table has moved")),
            );
        }
        let mut index = 0;
        while index < self.queue.len() {
            if matches!(self.queue[index].state, State::Waiting(None)) && self.try_grant(now, index)
            {
                self.held.push(self.queue.remove(index));
            } else {
                index += 1;
            }
        }
    }

    /// Answers the request at `index`, unless it must wait. Returns whether it is now a lock.
    fn try_grant(&mut self, now: Monotonic, index: usize) -> bool {
        let (blocker, first_since) = self.find_blocker(now, index);
        self.queue[index].first_since = first_since;
        let Entry { request, state, .. } = &mut self.queue[index];
        let answer = match (request.action, blocker) {
            (LockAction::TryAcquire, Some(_)) => LockAnswer::Refused,
            (_, Some(_)) => {
                *state = State::Waiting(blocker);
                return false;
            }
            (LockAction::Acquire { updates_after }, None) => {
                LockAnswer::Locked(request.ranges.clone(), updates_after)
            }
            (LockAction::TryAcquire, None) => LockAnswer::Locked(request.ranges.clone(), None),
            (_, None) => LockAnswer::Done,
        };
        let (expires_at, is_lock) =
            (now + request.timeout, matches!(answer, LockAnswer::Locked(..)));
        *state = State::Granted { granted_at: now, expires_at };
        self.check_expiry_at =
            Some(self.check_expiry_at.map_or(expires_at, |it| it.min(expires_at)));
        self.answers.push((request.caller, answer));
        is_lock
    }

    pub fn take_answers(&mut self) -> Vec<(Caller, LockAnswer)> {
        std::mem::take(&mut self.answers)
    }

    /// Returns the lock that `transaction` uses, if it is held here.
    pub fn find_held_lock(&self, transaction: &Transaction) -> Option<LockId> {
        let is_held = |id: &LockId| self.held.iter().any(|it| it.request.id == *id);
        LockId::of_transaction(transaction).filter(is_held)
    }

    pub fn check_write(&self, transaction: &Transaction) -> WriteVerdict {
        let own_id = LockId::of_transaction(transaction);
        let locks = self.held.iter().map(|entry| &entry.request);
        let blockers = locks
            .filter(|lock| own_id.is_none_or(|id| lock.id < id) && lock.is_written_by(transaction));
        let is_read = |lock: &LockRequest| {
            let mut reads = transaction.part.preconditions.iter();
            reads.any(|read| lock.ranges.overlaps_range(read.collection, &read.range))
        };
        match blockers.map(is_read).max() {
            None => WriteVerdict::Proceed,
            Some(true) if self.find_held_lock(transaction).is_none() => WriteVerdict::Conflict,
            Some(_) => WriteVerdict::Wait,
        }
    }

    /// Keeps a write to this partition alone, whose verdict is `Wait`, for `release_writes`.
    pub fn delay_write(
        &mut self,
        (now, present): (Monotonic, Timestamp),
        transaction: Transaction,
        responder: R,
    ) {
        let number = encode_lock_number(present - WRITE_PRIORITY_LEAD, 0);
        self.writes.push(WaitingWrite { transaction, responder, number, arrived_at: now });
    }

    /// Ends what has timed out, and returns the writes that wait no longer. One that a lock still
    /// blocks is stripped, so that it aborts.
    pub fn release_writes(&mut self, now: Monotonic) -> Vec<(Transaction, R)> {
        self.expire_entries(now);
        let is_overdue = self.writes.first().is_some_and(|write| now >= write.get_deadline());
        let mut released = Vec::new();
        if std::mem::take(&mut self.may_release_writes) || is_overdue {
            for mut write in std::mem::take(&mut self.writes) {
                if self.check_write(&write.transaction) == WriteVerdict::Wait {
                    if now < write.get_deadline() {
                        self.writes.push(write);
                        continue;
                    }
                    write.transaction.strip_writes();
                }
                released.push((write.transaction, write.responder));
            }
        }
        if !released.is_empty() {
            self.wake_requests(|blocker| blocker == Blocker::Write);
        }
        released
    }

    pub fn get_deadline(&self) -> Option<Monotonic> {
        self.writes
            .first()
            .map(WaitingWrite::get_deadline)
            .into_iter()
            .chain(self.check_expiry_at)
            .min()
    }

    /// Returns the callers of the unanswered requests, and the responders of the waiting writes.
    pub fn into_waiters(self) -> (impl Iterator<Item = Caller>, impl Iterator<Item = R>) {
        let waiting = self.queue.into_iter().filter(Entry::is_waiting).map(|it| it.request.caller);
        let callers = waiting.chain(self.answers.into_iter().map(|(caller, _)| caller));
        (callers, self.writes.into_iter().map(|write| write.responder))
    }
}

#[cfg(test)]
mod tests;
