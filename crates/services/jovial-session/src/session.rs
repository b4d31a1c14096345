//! The state that the calls share.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use jovial_client::{
    Client, ClusterVersion, Error, ErrorKind, Lease, LeaseState, ReadHold, Reservation, Result,
    Timestamp,
};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::backlog::Backlog;
use crate::budget::{Budget, Permit};
use crate::calls::{CallerLease, EndedHandles};
use crate::idempotency::{ErasureTimes, OrphanEnds, RestoredEnds};
use crate::limits::{
    CALLER_TIMEOUT, MAX_HANDLES, MAX_LEASES, MAX_LISTINGS, MAX_ORDERED_BYTES, MAX_ORDERED_STREAMS,
    MAX_READ_STATE_BYTES, MAX_RUNNING_LISTINGS, MAX_RUNNING_VIEW_CALLS, MAX_SAVEPOINT_STATE_BYTES,
    MAX_SCAN_BYTES, MAX_STREAMS, MAX_UNRELEASED_LEASES, MAX_UNSENT_RESPONSE_BYTES,
    MAX_WRITE_STATE_BYTES,
};
use crate::listen_budget::ListenBudget;
use crate::registry::Registry;
use crate::stalls::StallDetector;
use crate::{SessionOptions, idempotency};

/// Longer than a reservation lasts in the store.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(1);

const EXPIRY_INTERVAL: Duration = Duration::from_millis(500);

/// How long a call waits for the session to open a lease, at its start or after it was fenced.
const LEASE_TIMEOUT: Duration = Duration::from_secs(5);

/// What `AcquireHold` has granted.
pub struct CallerHold {
    pub lease: Lease,
    pub hold: ReadHold,
    pub timestamp: Timestamp,
    /// A collection that `hold` has released for the erasure of its tenant.
    pub released_collection: OnceLock<String>,
    pub _permit: Permit,
}

pub struct Session {
    pub client: Client,
    pub options: SessionOptions,
    pub shutdown: CancellationToken,
    pub holds: Arc<Registry<Arc<CallerHold>>>,
    pub reservations: Registry<Reservation>,
    pub leases: Registry<Arc<CallerLease>>,
    pub ended_leases: EndedHandles,
    pub unreleased_leases: Budget,
    pub savepoint_state: Budget,
    pub streams: Budget,
    pub ordered_streams: Budget,
    pub ordered_state: Budget,
    pub listings: Budget,
    pub listing_slots: Budget,
    pub view_slots: Budget,
    pub read_state: Arc<Budget>,
    pub write_state: Budget,
    pub scan_pages: Budget,
    pub connection_backlog: Backlog,
    pub listen_pages: Arc<ListenBudget>,
    /// The sources of the streams that `shutdown` has ended. Like `holds`, they keep their holds
    /// until the lease expires, so that their callers can resume through another session.
    pub interrupted_sources: Arc<Mutex<Vec<Box<dyn Send>>>>,
    pub orphan_ends: OrphanEnds,
    pub erasure_times: ErasureTimes,
    pub restored_ends: RestoredEnds,
    /// The calls that run to completion whether or not their callers wait.
    pub detached_calls: TaskTracker,
    pub stalls: StallDetector,
    lease: watch::Sender<Option<Lease>>,
}

impl Session {
    pub fn new(client: Client, options: SessionOptions, shutdown: CancellationToken) -> Self {
        Self {
            client,
            options,
            shutdown,
            holds: Arc::new(Registry::new("max_holds", MAX_HANDLES, CALLER_TIMEOUT)),
            reservations: Registry::new("max_reservations", MAX_HANDLES, RESERVATION_TIMEOUT),
            leases: Registry::new("max_leases", MAX_LEASES, CALLER_TIMEOUT),
            ended_leases: EndedHandles::default(),
            unreleased_leases: Budget::new("max_unreleased_leases", MAX_UNRELEASED_LEASES),
            savepoint_state: Budget::new("max_savepoint_state_bytes", MAX_SAVEPOINT_STATE_BYTES),
            streams: Budget::new("max_streams", MAX_STREAMS),
            ordered_streams: Budget::new("max_ordered_streams", MAX_ORDERED_STREAMS),
            ordered_state: Budget::new("max_ordered_bytes", MAX_ORDERED_BYTES),
            listings: Budget::new("max_listings", MAX_LISTINGS),
            listing_slots: Budget::new("max_running_listings", MAX_RUNNING_LISTINGS),
            view_slots: Budget::new("max_running_view_calls", MAX_RUNNING_VIEW_CALLS),
            read_state: Budget::new("max_read_state_bytes", MAX_READ_STATE_BYTES).into(),
            write_state: Budget::new("max_write_state_bytes", MAX_WRITE_STATE_BYTES),
            scan_pages: Budget::new("max_scan_bytes", MAX_SCAN_BYTES),
            connection_backlog: Backlog::new(MAX_UNSENT_RESPONSE_BYTES),
            listen_pages: Arc::default(),
            interrupted_sources: Arc::default(),
            orphan_ends: OrphanEnds::default(),
            erasure_times: ErasureTimes::default(),
            restored_ends: RestoredEnds::default(),
            detached_calls: TaskTracker::new(),
            stalls: StallDetector::new(Instant::now()),
            lease: watch::Sender::default(),
        }
    }

    /// Serves calls under `lease`, and does the periodic work, until it is cancelled.
    pub async fn use_lease(&self, lease: Lease) -> Result<Infallible> {
        self.lease.send_replace(Some(lease.clone()));
        tokio::select! {
            result = idempotency::expire_keys(&lease, self.options.idempotency_retention) => result,
            never = self.expire_handles() => match never {},
        }
    }

    async fn expire_handles(&self) -> Infallible {
        loop {
            self.holds.remove_expired(Instant::now(), |hold| !has_ended(&hold.lease));
            self.expire_caller_leases();
            self.reservations.remove_expired(Instant::now(), |_| true);
            tokio::time::sleep(EXPIRY_INTERVAL).await;
        }
    }

    /// Returns whether the session has an active lease and is not stopping.
    pub fn is_ready(&self) -> bool {
        let is_active = |lease: &Lease| lease.state() == LeaseState::Active;
        !self.shutdown.is_cancelled() && self.lease.borrow().as_ref().is_some_and(is_active)
    }

    /// Returns whether callers may still use sessions of release 0.6.0 too, so that they cannot follow a
    /// rule which those contradict.
    pub async fn may_have_earlier_sessions(&self) -> Result<bool> {
        Ok(!self.client.has_cluster_version(ClusterVersion::V7).await?)
    }

    pub async fn get_lease(&self) -> Result<Lease> {
        let mut leases = self.lease.subscribe();
        let wait = leases.wait_for(|lease| lease.as_ref().is_some_and(|lease| !has_ended(lease)));
        let lease = tokio::time::timeout(LEASE_TIMEOUT, wait).await.ok().and_then(Result::ok);
        lease.and_then(|lease| lease.clone()).ok_or_else(|| {
            Error::new(ErrorKind::Unavailable, "the session cannot open a lease on the store")
        })
    }
}

pub fn has_ended(lease: &Lease) -> bool {
    matches!(lease.state(), LeaseState::Fenced | LeaseState::Closed)
}

/// Runs `call`, and fails once `lease` has run out. A session that is cut off from the store would
/// otherwise be silent, and its caller could not tell that another session can serve it.
pub async fn run_under_lease<T>(lease: &Lease, call: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        result = call => result,
        state = lease.wait_for_state_change(LeaseState::Active) => Err(describe_lease_state(state)),
    }
}

pub fn describe_lease_state(state: LeaseState) -> Error {
    let message = format!("the session cannot renew its lease on the store: lease_state={state:?}");
    Error::new(ErrorKind::Unavailable, message)
}

/// To a caller, the end of the session's lease is a reason to retry.
pub fn translate_fenced(error: Error) -> Error {
    match error.kind {
        ErrorKind::Fenced => Error { kind: ErrorKind::Unavailable, ..error },
        _ => error,
    }
}

/// Like [`translate_fenced`], for a call whose only effect is a hold that its failure releases.
pub fn translate_query_error(error: Error) -> Error {
    match error.kind {
        ErrorKind::Indeterminate => Error { kind: ErrorKind::Unavailable, ..error },
        _ => translate_fenced(error),
    }
}
