//! Locks on the targets of a read, which a transaction then uses.
//!
//! Leaders serve reservations in the order of their transactions' first requests. That priority
//! survives a conflict, a move and a failover.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use jovial_proto::Refusal;
use jovial_proto::data::TransactionPart;
use jovial_proto::lock::{
    LockOutcome, LockUpdates, MAX_LOCK_DURATION, MAX_LOCK_TIMEOUT, MIN_LOCK_TIMEOUT,
    decode_lock_time,
};
use jovial_types::{Error, GroupId, Result, Timestamp};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::guards::cover_targets;
use super::locks::{LockSet, Ranges};
use crate::backoff::{Backoff, is_transient};
use crate::transport::Failure;
use crate::{Lease, ReadTarget};

/// How long after a conflict the next reservation of the same targets inherits its priority.
const PRIORITY_RETENTION: Duration = Duration::from_secs(1);

/// Locks on some key ranges. See [`Lease::reserve`]. Dropping it releases them.
pub struct Reservation {
    pub(super) locks: LockSet,
    targets_digest: u64,
    expires_at: Instant,
    /// What the grant has included.
    pub(super) updates: Option<LockUpdates>,
    /// Why a partition has not granted its lock.
    pub(super) failure: Option<Error>,
}

impl std::fmt::Debug for Reservation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let number = self.locks.number();
        formatter.debug_struct("Reservation").field("number", &number).finish_non_exhaustive()
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct ReserveOptions {
    /// The priority, if the transaction has had a reservation.
    pub started_at: Option<Timestamp>,
    /// How long the locks last, if that is over `MIN_LOCK_TIMEOUT`.
    pub duration: Duration,
    pub updates_after: Option<Timestamp>,
    /// The locks are for another process, which may be stuck, so a cancelled request is not repeated.
    pub accepts_cancellation: bool,
}

struct SavedPriority {
    targets_digest: u64,
    started_at: Timestamp,
    saved_at: Instant,
}

/// The priorities of a lease's commits that had a conflict in spite of a lock, oldest conflict first.
#[derive(Default)]
pub(crate) struct SavedPriorities(Mutex<VecDeque<SavedPriority>>);

impl SavedPriorities {
    fn save_priority(&self, targets_digest: u64, started_at: Timestamp) {
        let (mut saved, saved_at) = (self.0.lock(), Instant::now());
        while saved.pop_front_if(|it| saved_at - it.saved_at > PRIORITY_RETENTION).is_some() {}
        saved.push_back(SavedPriority { targets_digest, started_at, saved_at });
    }

    fn take_priority(&self, targets_digest: u64) -> Option<Timestamp> {
        let mut saved = self.0.lock();
        let index = saved.iter().rposition(|it| it.targets_digest == targets_digest)?;
        let priority = saved.remove(index)?;
        (priority.saved_at.elapsed() <= PRIORITY_RETENTION).then_some(priority.started_at)
    }
}

fn compute_digest(targets: &[ReadTarget]) -> u64 {
    let mut hasher = DefaultHasher::new();
    targets.iter().for_each(|target| (target.collection.id(), &target.range).hash(&mut hasher));
    hasher.finish()
}

fn group_ranges(targets: &[ReadTarget]) -> BTreeMap<GroupId, Ranges> {
    let mut ranges = BTreeMap::<_, Ranges>::new();
    for ReadTarget { collection, range, .. } in cover_targets(targets, 0).iter() {
        ranges.entry(collection.partition()).or_default().push((collection.id(), range.clone()));
    }
    ranges
}

impl Lease {
    /// Waits for locks on the ranges of `targets`. Other writes to them then wait or conflict,
    /// until a transaction that uses the reservation commits, or until 250 ms after this returns.
    /// [`Reservation::extend_turn`] allows more time.
    ///
    /// It only makes a conflict unlikely: the transaction still needs its preconditions. After one,
    /// the next call with the same `targets` keeps this one's position in the queue. If another
    /// reservation of this lease on those keys times out meanwhile, it returns without the locks.
    pub async fn reserve(&self, targets: &[ReadTarget]) -> Result<Reservation> {
        let started_at = self.take_priority(targets);
        let options = ReserveOptions { started_at, accepts_cancellation: true, ..<_>::default() };
        self.reserve_with(targets, options).await
    }

    /// Returns the priority of the latest reservation of `targets` whose commit had a conflict.
    pub(super) fn take_priority(&self, targets: &[ReadTarget]) -> Option<Timestamp> {
        self.get_saved_priorities().take_priority(compute_digest(targets))
    }

    pub(super) async fn reserve_with(
        &self,
        targets: &[ReadTarget],
        options: ReserveOptions,
    ) -> Result<Reservation> {
        targets.iter().try_for_each(ReadTarget::validate)?;
        let (client, backoff) = (self.client(), Backoff::default());
        let started_at =
            options.started_at.unwrap_or_else(|| client.shared.clock.estimate_present());
        let (deadline, duration) = (client.get_deadline(), options.duration.max(MIN_LOCK_TIMEOUT));
        let (mut locks, updates, failure) = loop {
            let placement = Vec::from_iter(
                targets.iter().map(|it| (&it.collection, it.collection.partition())),
            );
            let (locks, ranges) = (LockSet::new(self, started_at, duration), group_ranges(targets));
            let error = match locks.acquire_locks(&ranges, options.updates_after, deadline).await {
                Ok(LockOutcome::Granted(updates)) => break (locks, updates, None),
                Ok(LockOutcome::Refused) if options.accepts_cancellation => {
                    break (locks, None, None);
                }
                Ok(LockOutcome::Refused) => None,
                Err(Failure::Error(error)) if is_transient(&error) => {
                    break (locks, None, Some(error));
                }
                Err(Failure::Refused(Refusal::Moved { .. })) => {
                    drop(locks);
                    Box::pin(client.follow_moves(&placement, &backoff, deadline)).await.err()
                }
                Err(failure) => Some(failure.into()),
            };
            if let Some(error) = error {
                let collections = targets.iter().map(|target| &target.collection);
                return Err(client.shared.names.interpret_error(error, collections));
            }
        };
        let expires_at = Instant::now() + duration.min(MAX_LOCK_DURATION);
        locks.keep_until(expires_at);
        Ok(Reservation {
            locks,
            targets_digest: compute_digest(targets),
            expires_at,
            updates,
            failure,
        })
    }
}

impl Reservation {
    /// Makes the locks last for `duration` from now, but at most 60 s from their grant. Await it at
    /// once after [`Lease::reserve`]. If the request fails, they end after their 250 ms. If this
    /// process stops, they end within 4.75 s.
    pub fn extend_turn(&mut self, duration: Duration) -> impl Future<Output = ()> + use<> {
        self.expires_at = self.expires_at.max(Instant::now() + duration.min(MAX_LOCK_DURATION));
        self.locks.keep_until(self.expires_at);
        self.locks.renew_locks(duration.min(MAX_LOCK_TIMEOUT))
    }

    pub(super) fn started_at(&self) -> Timestamp {
        decode_lock_time(self.locks.number())
    }

    pub(super) fn has_expired(&self) -> bool {
        Instant::now() >= self.expires_at
    }

    /// Gives every part its priority, also where it has no lock.
    pub(super) fn attach_to_parts(&self, parts: &mut [TransactionPart]) {
        for part in parts {
            part.reservation = Some(self.locks.number());
            self.locks.partitions.lock().insert(part.partition);
        }
    }

    /// Records that the commit of `parts` has released the locks on their partitions.
    pub(super) fn mark_committed(&self, parts: &[TransactionPart]) {
        let is_unused = |partition: &GroupId| parts.iter().all(|part| part.partition != *partition);
        self.locks.partitions.lock().retain(is_unused);
    }

    pub(super) fn save_priority(&self) {
        let priorities = self.locks.lease().get_saved_priorities();
        priorities.save_priority(self.targets_digest, self.started_at());
    }
}
