//! Turns on contended key ranges.
//!
//! Leaders serve reservations in the order of their numbers, which begin with the time of the
//! transaction's first request for a turn. That priority survives a conflict, a move and a failover.

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use bytes::Bytes;
use jovial_proto::Refusal;
use jovial_proto::data::{DataRequest, TransactionPart};
use jovial_types::{CollectionId, Error, GroupId, KeyRange, Result, Timestamp};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::guards::cover_targets;
use crate::backoff::{Backoff, is_transient};
use crate::collection::group_by_partition;
use crate::retry::Effect;
use crate::transport::{Call, Failure};
use crate::{Lease, ReadTarget};

/// How long a leader keeps a turn that is not renewed.
pub(super) const TURN_TIMEOUT: Duration = Duration::from_millis(250);
/// How long a leader keeps an extended turn at most.
const MAX_EXTENDED_DURATION: Duration = Duration::from_millis(4750);
/// How often a caller that waits for a turn renews those that it has.
const TURN_RENEWAL_INTERVAL: Duration = Duration::from_millis(50);
/// The low bits of a reservation's number, which make it unique in its lease. The others are milliseconds.
const SEQUENCE_BITS: u32 = 20;
/// How long after a conflict the next reservation of the same targets inherits its priority.
const PRIORITY_RETENTION: Duration = Duration::from_secs(1);

/// A turn on some key ranges. See [`Lease::reserve`]. Dropping it ends the turn.
pub struct Reservation {
    lease: Lease,
    number: u64,
    targets_digest: u64,
    first_collection: Option<CollectionId>,
    /// The partitions that may have its turn or its commit.
    partitions: Mutex<BTreeSet<GroupId>>,
    granted_at: Instant,
    turn_duration: Duration,
    /// Why a partition has not granted the turn.
    pub(super) failure: Option<Error>,
}

impl std::fmt::Debug for Reservation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Reservation").field("number", &self.number).finish_non_exhaustive()
    }
}

struct SavedPriority {
    targets_digest: u64,
    started_at: Timestamp,
    saved_at: Instant,
}

/// The priorities of a lease's commits that had a conflict in spite of a turn, oldest conflict first.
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

impl Lease {
    /// Waits for a turn on the ranges of `targets`. Other writes to them then wait or conflict,
    /// until a transaction that uses the reservation commits, or until 250 ms after this returns.
    /// [`Reservation::extend_turn`] allows more time.
    ///
    /// It only makes a conflict unlikely: the transaction still needs its preconditions. After one,
    /// the next call with the same `targets` keeps this one's position in the queue.
    pub async fn reserve(&self, targets: &[ReadTarget]) -> Result<Reservation> {
        self.reserve_with_priority(targets, self.take_priority(targets), None).await
    }

    /// Returns the priority of the latest reservation of `targets` whose commit had a conflict.
    pub(super) fn take_priority(&self, targets: &[ReadTarget]) -> Option<Timestamp> {
        self.get_saved_priorities().take_priority(compute_digest(targets))
    }

    pub(super) async fn reserve_with_priority(
        &self,
        targets: &[ReadTarget],
        started_at: Option<Timestamp>,
        extension: Option<Duration>,
    ) -> Result<Reservation> {
        targets.iter().try_for_each(ReadTarget::validate)?;
        let (client, backoff) = (self.client(), Backoff::default());
        let started_at = started_at.unwrap_or_else(|| client.shared.clock.estimate_present());
        let deadline = client.get_deadline();
        loop {
            let placement = Vec::from_iter(
                targets.iter().map(|it| (&it.collection, it.collection.partition())),
            );
            let mut reservation = Reservation::new(self, targets, started_at);
            let error = match reservation.wait_for_turns(targets, extension, deadline).await {
                Ok(()) => return Ok(reservation),
                Err(Failure::Refused(Refusal::Moved { .. })) => {
                    // The order of its partitions may change, so the turns so far end.
                    drop(reservation);
                    Box::pin(client.follow_moves(&placement, &backoff, deadline)).await.err()
                }
                Err(failure) => Some(failure.into()),
            };
            if let Some(error) = error {
                let collections = targets.iter().map(|target| &target.collection);
                return Err(client.shared.names.interpret_error(error, collections));
            }
        }
    }

    /// Sends a `Reserve` for the reservation `number`.
    async fn send_reserve(
        &self,
        (partition, number): (GroupId, u64),
        ranges: Vec<(CollectionId, KeyRange)>,
        extension: Option<Duration>,
        deadline: Instant,
    ) -> Result<(), Failure> {
        let lease_token = self.get_lease_token()?;
        let request =
            DataRequest::Reserve { partition, lease_token, reservation: number, ranges, extension };
        self.client().call_data(Call::new(partition, Effect::Query, deadline), request).await?;
        Ok(())
    }

    /// Sends `ranges` for the reservation `number` to `partitions`. A failure only lets it run out.
    async fn update_turns(
        &self,
        number: u64,
        partitions: impl IntoIterator<Item = GroupId>,
        ranges: &[(CollectionId, KeyRange)],
        extension: Option<Duration>,
        deadline: Instant,
    ) {
        let send = |partition| {
            self.send_reserve((partition, number), ranges.to_vec(), extension, deadline)
        };
        let sends = Vec::from_iter(partitions.into_iter().map(send));
        futures::future::join_all(sends).await;
    }

    /// Keeps the turns of the reservation `number` on `partitions` for as long as it is polled.
    async fn renew_turns(&self, number: u64, partitions: &[GroupId]) -> Infallible {
        let mut renewal_at = Instant::now() + TURN_RENEWAL_INTERVAL;
        while !partitions.is_empty() {
            tokio::time::sleep_until(renewal_at).await;
            renewal_at = Instant::now() + TURN_RENEWAL_INTERVAL;
            self.update_turns(number, partitions.to_vec(), &[], None, renewal_at).await;
        }
        std::future::pending().await
    }
}

impl Reservation {
    fn new(lease: &Lease, targets: &[ReadTarget], started_at: Timestamp) -> Self {
        let sequence = lease.allocate_handle_id() % (1 << SEQUENCE_BITS);
        Self {
            lease: lease.clone_for_background(),
            number: (started_at.0 / 1000) << SEQUENCE_BITS | sequence,
            targets_digest: compute_digest(targets),
            first_collection: targets.first().map(|target| target.collection.id()),
            partitions: Mutex::default(),
            granted_at: Instant::now(),
            turn_duration: TURN_TIMEOUT,
            failure: None,
        }
    }

    async fn wait_for_turns(
        &mut self,
        targets: &[ReadTarget],
        extension: Option<Duration>,
        deadline: Instant,
    ) -> Result<(), Failure> {
        let (mut granted, targets) = (Vec::new(), cover_targets(targets, 0));
        // The order of partitions rules out a deadlock.
        for (partition, local_targets) in
            group_by_partition(&*targets, |target| target.collection.partition())
        {
            let ranges = local_targets
                .iter()
                .map(|target| (target.collection.id(), target.range.clone()))
                .collect();
            self.partitions.get_mut().insert(partition);
            let request =
                self.lease.send_reserve((partition, self.number), ranges, extension, deadline);
            let result = tokio::select! {
                biased;
                result = request => result,
                never = self.lease.renew_turns(self.number, &granted) => match never {},
            };
            match result {
                Ok(()) => granted.push(partition),
                Err(Failure::Error(error)) if is_transient(&error) => {
                    self.failure.get_or_insert(error);
                }
                Err(failure) => return Err(failure),
            }
        }
        self.granted_at = Instant::now();
        Ok(())
    }

    /// Makes the turn last for `duration` from now, but at most 4.75 s from its start. Await it at
    /// once after [`Lease::reserve`]. If the request fails, the turn ends after its 250 ms.
    pub fn extend_turn(&mut self, duration: Duration) -> impl Future<Output = ()> + use<> {
        let total = self.granted_at.elapsed().saturating_add(duration);
        self.turn_duration = total.clamp(self.turn_duration, MAX_EXTENDED_DURATION);
        let (lease, number) = (self.lease.clone(), self.number);
        let (partitions, deadline) =
            (self.partitions.get_mut().clone(), Instant::now() + TURN_TIMEOUT);
        async move { lease.update_turns(number, partitions, &[], Some(duration), deadline).await }
    }

    pub(super) fn started_at(&self) -> Timestamp {
        Timestamp((self.number >> SEQUENCE_BITS) * 1000)
    }

    pub(super) fn has_expired(&self) -> bool {
        self.granted_at.elapsed() >= self.turn_duration
    }

    /// Gives every part its priority, also where it has no turn.
    pub(super) fn attach_to_parts(&self, parts: &mut [TransactionPart]) {
        for part in parts {
            part.reservation = Some(self.number);
            self.partitions.lock().insert(part.partition);
        }
    }

    /// Records that the commit of `parts` has ended the turns on their partitions.
    pub(super) fn mark_committed(&self, parts: &[TransactionPart]) {
        self.partitions
            .lock()
            .retain(|partition| parts.iter().all(|part| part.partition != *partition));
    }

    pub(super) fn save_priority(&self) {
        self.lease.get_saved_priorities().save_priority(self.targets_digest, self.started_at());
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let (lease, number) = (self.lease.clone(), self.number);
        let partitions = std::mem::take(self.partitions.get_mut());
        if let Some(collection) = self.first_collection.filter(|_| !partitions.is_empty()) {
            let empty_range = KeyRange { end: Some(Bytes::new()), ..KeyRange::all() };
            self.lease.client().router().runtime().spawn(async move {
                let deadline = Instant::now() + TURN_TIMEOUT;
                lease
                    .update_turns(number, partitions, &[(collection, empty_range)], None, deadline)
                    .await;
            });
        }
    }
}
