//! The locks and claims of one transaction on all its partitions. See [`jovial_proto::lock`].

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use jovial_net::Purpose;
use jovial_proto::data::{DataRequest, DataResponse, TransactionPart};
use jovial_proto::lock::{
    LockAction, LockOutcome, MAX_LOCK_TIMEOUT, MIN_LOCK_TIMEOUT, WRITE_PRIORITY_LEAD,
    encode_lock_number,
};
use jovial_proto::{Request, Response};
use jovial_types::limits::MAX_PRECONDITIONS;
use jovial_types::{CollectionId, Error, ErrorKind, GroupId, KeyRange, Result, Timestamp};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::Lease;
use crate::retry::Effect;
use crate::transport::{Call, Failure, Router, extract_response};

const RENEWALS_PER_TIMEOUT: u32 = 5;
/// A timeout allows for this multiple of the slowest attempt so far.
const ATTEMPT_DURATION_FACTOR: u32 = 4;

/// A write to more keys of one partition claims their tables.
const MAX_CLAIMED_KEYS: usize = 256;

pub(super) type Ranges = Vec<(CollectionId, KeyRange)>;

/// Returns for how long to lock after an attempt that took `attempt_duration`.
pub(super) fn estimate_lock_duration(attempt_duration: Duration) -> Duration {
    MIN_LOCK_TIMEOUT + ATTEMPT_DURATION_FACTOR * attempt_duration
}

/// Sends the requests of one lock number.
#[derive(Clone)]
struct LockSender {
    lease: Lease,
    router: Arc<Router>,
    number: u64,
    timeout: Duration,
}

impl LockSender {
    async fn send_request(
        &self,
        (partition, ranges): (GroupId, Ranges),
        action: LockAction,
        deadline: Instant,
    ) -> Result<LockOutcome, Failure> {
        let (lease_token, reservation, timeout) =
            (self.lease.get_lease_token()?, self.number, self.timeout);
        let request =
            DataRequest::Reserve { partition, lease_token, reservation, ranges, action, timeout };
        let call = Call::new(partition, Effect::Query, deadline);
        let response = self.router.call(call, &mut Request::Data(request), |_| {}).await?;
        Ok(extract_response!(response, Response::Data(DataResponse::Reserved(it)) => it)?)
    }

    /// Sends a `Renew` or a `Release`. A failure only lets the timeout pass.
    async fn notify_partitions(
        &self,
        partitions: impl IntoIterator<Item = GroupId>,
        action: LockAction,
        deadline: Instant,
    ) {
        let send = |partition| self.send_request((partition, Vec::new()), action, deadline);
        join_all(Vec::from_iter(partitions.into_iter().map(send))).await;
    }
}

/// Dropping it releases the locks and the claims.
pub(super) struct LockSet {
    sender: LockSender,
    /// The partitions that may have one.
    pub partitions: Mutex<BTreeSet<GroupId>>,
    /// Renews the locks during a long plan.
    renewal_task: Option<AbortOnDropHandle<()>>,
}

impl LockSet {
    /// `started_at` is the transaction's priority.
    pub fn new(lease: &Lease, started_at: Timestamp, timeout: Duration) -> Self {
        let sender = LockSender {
            lease: lease.clone_for_background(),
            router: lease.client().router().clone(),
            number: encode_lock_number(started_at, lease.allocate_handle_id()),
            timeout: timeout.min(MAX_LOCK_TIMEOUT),
        };
        Self { sender, partitions: Mutex::default(), renewal_task: None }
    }

    pub fn number(&self) -> u64 {
        self.sender.number
    }

    pub fn lease(&self) -> &Lease {
        &self.sender.lease
    }

    /// Waits until it has all `ranges` locked, or a request is cancelled.
    pub async fn acquire_locks(
        &self,
        ranges: &BTreeMap<GroupId, Ranges>,
        updates_after: Option<Timestamp>,
        deadline: Instant,
    ) -> Result<LockOutcome, Failure> {
        if let Some((partition, local)) = ranges.first_key_value().filter(|_| ranges.len() == 1) {
            self.partitions.lock().insert(*partition);
            let action = LockAction::Acquire { updates_after };
            return self.sender.send_request((*partition, local.clone()), action, deadline).await;
        }
        while self.request_all(ranges, LockAction::Claim, deadline).await? {
            if self.request_all(ranges, LockAction::TryAcquire, deadline).await? {
                return Ok(LockOutcome::Granted(None));
            }
        }
        Ok(LockOutcome::Refused)
    }

    /// Returns whether every partition has granted `action`.
    async fn request_all(
        &self,
        ranges: &BTreeMap<GroupId, Ranges>,
        action: LockAction,
        deadline: Instant,
    ) -> Result<bool, Failure> {
        self.partitions.lock().extend(ranges.keys());
        let send = |(partition, local): (&GroupId, &Ranges)| {
            self.sender.send_request((*partition, local.clone()), action, deadline)
        };
        let outcomes =
            self.renew_during(try_join_all(Vec::from_iter(ranges.iter().map(send)))).await?;
        Ok(!outcomes.contains(&LockOutcome::Refused))
    }

    /// Keeps the locks and claims until `work` ends. A round of renewals waits for every partition,
    /// so while one is down, those on the others time out.
    pub async fn renew_during<T>(&self, work: impl Future<Output = T>) -> T {
        tokio::select! {
            biased;
            output = work => output,
            never = Box::pin(self.renew_periodically()) => match never {},
        }
    }

    async fn renew_periodically(&self) -> Infallible {
        loop {
            tokio::time::sleep(self.sender.timeout / RENEWALS_PER_TIMEOUT).await;
            let (partitions, client) = (self.partitions.lock().clone(), self.lease().client());
            self.sender
                .notify_partitions(partitions, LockAction::Renew, client.get_deadline())
                .await;
        }
    }

    /// Restarts the timeouts, which are `timeout` from now on.
    pub fn renew_locks(&mut self, timeout: Duration) -> impl Future<Output = ()> + use<> {
        self.sender.timeout = timeout.max(MIN_LOCK_TIMEOUT);
        let (sender, partitions) = (self.sender.clone(), self.partitions.get_mut().clone());
        let deadline = Instant::now() + MIN_LOCK_TIMEOUT;
        async move { sender.notify_partitions(partitions, LockAction::Renew, deadline).await }
    }

    /// Renews the locks until one timeout reaches `end`. The heartbeat thread does that, on connections
    /// of its own, since a plan may block the caller's runtime.
    pub fn keep_until(&mut self, end: Instant) {
        let get_remaining = move || end.saturating_duration_since(Instant::now());
        self.renewal_task = (get_remaining() > MAX_LOCK_TIMEOUT).then(|| {
            let (mut sender, partitions) = (self.sender.clone(), self.partitions.lock().clone());
            AbortOnDropHandle::new(self.lease().get_heartbeat_runtime().spawn(async move {
                let interval = MAX_LOCK_TIMEOUT / RENEWALS_PER_TIMEOUT;
                tokio::time::sleep(interval).await;
                sender.router = sender.router.fork(Purpose::Client, Handle::current());
                loop {
                    sender.timeout = get_remaining();
                    let deadline = Instant::now() + interval;
                    sender.notify_partitions(partitions.clone(), LockAction::Renew, deadline).await;
                    if sender.timeout <= MAX_LOCK_TIMEOUT {
                        break;
                    }
                    tokio::time::sleep_until(deadline).await;
                }
            }))
        });
    }
}

impl Drop for LockSet {
    fn drop(&mut self) {
        let partitions = std::mem::take(self.partitions.get_mut());
        if !partitions.is_empty() {
            let sender = self.sender.clone();
            self.sender.router.runtime().spawn(async move {
                let deadline = Instant::now() + sender.timeout;
                sender.notify_partitions(partitions, LockAction::Release, deadline).await;
            });
        }
    }
}

/// Keeps new locks off the keys of a commit that was aborted, until it is dropped.
#[derive(Default)]
pub(crate) struct WriteClaim(Option<LockSet>);

impl WriteClaim {
    /// Waits until no lock covers what `parts` write without having read it. The aborted attempt took
    /// `attempt_duration`. Fails only at `deadline`: the next attempt reports any other problem.
    pub async fn wait_for_keys(
        &mut self,
        lease: &Lease,
        parts: &[TransactionPart],
        attempt_duration: Duration,
        deadline: Instant,
    ) -> Result<()> {
        // The owner of a lock must not wait behind claims, which may be waiting for that lock.
        let parts = parts.iter().filter(|part| part.reservation.is_none());
        let ranges = parts.map(|part| (part.partition, list_unread_writes(part)));
        let ranges = BTreeMap::from_iter(ranges.filter(|(_, ranges)| !ranges.is_empty()));
        let claims = self.0.get_or_insert_with(|| {
            let started_at = lease.client().shared.clock.estimate_present() - WRITE_PRIORITY_LEAD;
            LockSet::new(lease, started_at, estimate_lock_duration(attempt_duration))
        });
        let result = claims.request_all(&ranges, LockAction::ClaimWrite, deadline).await;
        if result.is_err() && Instant::now() >= deadline {
            let message =
                "timed out: a participant is down, or other transactions have locked the keys";
            return Err(Error::new(ErrorKind::Unavailable, message));
        }
        Ok(())
    }
}

/// Returns ranges that cover the keys which `part` writes, but has no precondition on. A lock on one
/// of the others is a conflict. A large part gets whole tables.
fn list_unread_writes(part: &TransactionPart) -> Ranges {
    let keys =
        part.writes.iter().flat_map(|(table, rows)| rows.iter().map(|row| (*table, row.key)));
    let keys = Vec::from_iter(keys.take(MAX_CLAIMED_KEYS + 1));
    if keys.len() > MAX_CLAIMED_KEYS || !part.staged_writes.is_empty() {
        let staged = part.staged_writes.iter().map(|(table, _)| *table);
        let tables = BTreeSet::from_iter(part.writes.iter().map(|(table, _)| *table).chain(staged));
        return tables
            .into_iter()
            .take(MAX_PRECONDITIONS)
            .map(|it| (it, KeyRange::all()))
            .collect();
    }
    let is_read = |(table, key): &(CollectionId, &[u8])| {
        part.preconditions.iter().any(|read| read.collection == *table && read.range.contains(key))
    };
    let unread = keys.into_iter().filter(|write| !is_read(write));
    unread.map(|(table, key)| (table, KeyRange::single(key.to_vec()))).collect()
}
