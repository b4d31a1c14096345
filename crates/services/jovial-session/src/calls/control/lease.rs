//! `OpenLease`, `RenewLease`, `CloseLease` and `Campaign`.
//!
//! Only `RenewLease` resets the watchdog of a lease. A paused caller's connection stays open, and
//! its campaigns and streams go on, so none of those shows that it is alive.
//!
//! A call is `fenced` only once its lease has ended, so that no write under it can take effect. Until then,
//! calls under a lease that is closed, or that another session has opened, are `unavailable`.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::OptionFuture;
use jovial_api as api;
use jovial_client::{
    Error, ErrorKind, Lease, LeaseId, LeaseOptions, LeaseState, OwnerKind, Result,
};
use parking_lot::Mutex;
use tokio::sync::{MappedMutexGuard, MutexGuard};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::holds::HoldSet;
use super::lease_handle::HandleCodec;
use super::writer::WriterSet;
use crate::access::Caller;
use crate::budget::{DelayedPermit, Permit};
use crate::session::{Session, has_ended, translate_fenced};

/// The session renews a lease until its caller has been silent for this share of its duration.
const WATCHDOG_DIVISOR: u32 = 2;
const RENEWALS_PER_WATCHDOG: u32 = 3;
/// A handle that is not renewed for this many durations is closed. That follows the end of a
/// silent caller's lease, and resigns an epoch whose grant never reached its caller.
const HANDLE_TIMEOUT_FACTOR: u32 = 2;
/// At the session's shutdown, a lease that is not closed within this time expires. `CloseLease` waits
/// as long for the authority.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// The authority keeps an ended lease, for its holds, until this long after its last renewal.
const RELEASE_DELAY: Duration = Duration::from_secs(20);

/// A caller's lease, and the handles under it.
pub struct CallerLease {
    pub lease: Lease,
    handle: u64,
    duration: Duration,
    /// The handle of the lease that won this one in an election.
    parent_handle: Option<u64>,
    /// The holds, and the sequence of their latest change.
    holds: tokio::sync::Mutex<(HoldSet, u64)>,
    pub(super) writers: Mutex<WriterSet>,
    _unreleased: DelayedPermit,
}

impl CallerLease {
    /// Begins the hold change `sequence`. Fails with `conflict` if a later one has begun.
    pub(super) async fn lock_holds(&self, sequence: u64) -> Result<MappedMutexGuard<'_, HoldSet>> {
        let mut guard = self.holds.lock().await;
        let (_, latest_sequence) = &mut *guard;
        if sequence < *latest_sequence {
            let message = format!(
                "the lease has had a later hold change: sequence={sequence}, latest_sequence={latest_sequence}"
            );
            return Err(Error::new(ErrorKind::Conflict, message));
        }
        *latest_sequence = sequence;
        Ok(MutexGuard::map(guard, |(holds, _)| holds))
    }

    /// Closes the lease and its children at once. A task tells the store, and waits for the lease's end.
    fn close_in_background(&self) -> Option<JoinHandle<()>> {
        if has_ended(&self.lease) {
            return None;
        }
        let lease = self.lease.clone();
        let mut close = Box::pin(async move {
            // The lease ends even if the store is not told, since it is no longer renewed.
            let _ = lease.request_close().await;
            lease.wait_until_ended().await;
        });
        (&mut close).now_or_never().is_none().then(|| tokio::spawn(close))
    }
}

/// The lease under which a call writes: the caller's, or else the session's.
#[derive(Clone)]
pub struct WriteLease {
    pub lease: Lease,
    /// The handle of the caller's lease.
    pub handle: Option<u64>,
}

impl WriteLease {
    /// The end of the caller's own lease is `fenced`, and that of the session's a reason to retry.
    pub fn translate_error(&self, error: Error) -> Error {
        match self.handle {
            Some(handle) => translate_closed(error, &self.lease, handle),
            None => translate_fenced(error),
        }
    }
}

impl Session {
    pub async fn open_lease(
        &self,
        caller: &Caller,
        request: api::OpenLeaseRequest,
    ) -> Result<api::OpenLeaseResponse> {
        caller.authorize_cluster(request.cluster.as_deref())?;
        if request.cluster.is_some() {
            caller.authorize_change("a lease in a cluster")?;
        }
        let mut options = LeaseOptions::new(OwnerKind::Client, request.name);
        let duration =
            request.duration_ms.map_or(options.duration, |it| Duration::from_millis(it.into()));
        let watchdog = duration / WATCHDOG_DIVISOR;
        (options.cluster, options.address) = (request.cluster, request.address);
        (options.duration, options.watchdog) = (duration, Some(watchdog));
        options.is_delegated = true;
        let permit = self.leases.reserve_handle(caller)?;
        // A cancelled call may have opened a lease.
        let unreleased = DelayedPermit::new(self.reserve_unreleased_lease(caller)?, RELEASE_DELAY);
        let lease = match self.client.open_lease(options).await {
            Ok(lease) => lease,
            Err(error) => {
                unreleased.release_now();
                return Err(error);
            }
        };
        Ok(api::OpenLeaseResponse {
            lease_id: lease.id().0,
            lease: self.register_lease(caller, (permit, unreleased), lease, duration, None),
            renew_interval_ms: (watchdog / RENEWALS_PER_WATCHDOG).as_millis() as u32,
            timeout_ms: (watchdog + duration).as_millis() as u32,
        })
    }

    pub async fn renew_lease(
        &self,
        caller: &Caller,
        request: api::RenewLeaseRequest,
    ) -> Result<api::RenewLeaseResponse> {
        let CallerLease { lease, duration, parent_handle, .. } =
            &*self.find_lease(caller, request.lease).await?;
        // A child shares its parent's watchdog, so its renewal keeps both in the store.
        for handle in parent_handle.iter().chain([&request.lease]) {
            self.leases.update_handle(caller, *handle, HANDLE_TIMEOUT_FACTOR * *duration, |_| ());
        }
        lease.reset_watchdog();
        Ok(api::RenewLeaseResponse { is_active: lease.state() == LeaseState::Active })
    }

    pub async fn close_lease(
        &self,
        caller: &Caller,
        request: api::CloseLeaseRequest,
    ) -> Result<api::CloseLeaseResponse> {
        if let Some(entry) = self.leases.get_handle(caller, request.lease) {
            let close = entry.close_in_background();
            let end = tokio::time::timeout(self.client.timeout(), entry.lease.wait_until_ended());
            self.shutdown.run_until_cancelled(end).await;
            wait_for_close(close).await;
            if !entry.lease.has_ended() {
                return Err(describe_closing_lease(ErrorKind::Indeterminate, request.lease));
            }
            self.ended_leases.insert_handle(request.lease);
            self.leases.remove_handle(caller, request.lease);
            return Ok(api::CloseLeaseResponse::default());
        }
        let lease = self.check_unknown_lease_ended(caller, request.lease).await?;
        Ok(api::CloseLeaseResponse { ended_lease_id: lease.0 })
    }

    /// Closes the leases whose handles have expired, and removes the handles of ended leases.
    pub fn expire_caller_leases(&self) {
        self.leases.retain_handles(Instant::now(), |entry, has_expired| {
            if has_expired {
                entry.close_in_background();
            }
            !self.record_if_ended(entry)
        });
        self.ended_leases.remove_expired(Instant::now());
    }

    /// Returns whether the lease of `entry` has ended, which the session then remembers without `entry`.
    fn record_if_ended(&self, entry: &CallerLease) -> bool {
        let has_ended = entry.lease.has_ended();
        if has_ended {
            self.ended_leases.insert_handle(entry.handle);
        }
        has_ended
    }

    /// Closes every lease before its holds are dropped, so that those last until their owner has
    /// taken them again through another session.
    pub async fn close_caller_leases(&self) {
        let entries = self.leases.list_handles();
        let close =
            async |entry: &Arc<CallerLease>| entry.lease.with_timeout(CLOSE_TIMEOUT).close().await;
        futures::future::join_all(entries.iter().map(close)).await;
        self.leases.retain_handles(Instant::now(), |entry, _| !self.record_if_ended(entry));
    }

    pub async fn campaign(
        &self,
        caller: &Caller,
        request: api::CampaignRequest,
    ) -> Result<api::CampaignResponse> {
        caller.authorize_election(&request.role)?;
        let entry = self.find_lease(caller, request.lease).await?;
        let CallerLease { lease, duration, .. } = &*entry;
        let (election, permit) =
            (lease.open_election(&request.role), self.leases.reserve_handle(caller)?);
        let unreleased = self.reserve_unreleased_lease(caller)?;
        let Some(victory) = self.shutdown.run_until_cancelled(election.campaign()).await else {
            // Only this response can tell the caller that it need not wait for the lease's expiry.
            wait_for_close(entry.close_in_background()).await;
            return Err(describe_closed_lease(lease, request.lease));
        };
        let leadership = victory.map_err(|error| translate_closed(error, lease, request.lease))?;
        let child = Lease::clone(&leadership);
        let permits = (permit, DelayedPermit::new(unreleased, RELEASE_DELAY));
        Ok(api::CampaignResponse {
            lease_id: leadership.id().0,
            epoch: leadership.epoch().0,
            lease: self.register_lease(caller, permits, child, *duration, Some(request.lease)),
        })
    }

    /// The authority counts every caller's lease toward the share of the session's credential.
    fn reserve_unreleased_lease(&self, caller: &Caller) -> Result<Option<Permit>> {
        caller.tenant().map(|_| self.unreleased_leases.take_units(caller, 1)).transpose()
    }

    fn register_lease(
        &self,
        caller: &Caller,
        (permit, _unreleased): (Permit, DelayedPermit),
        lease: Lease,
        duration: Duration,
        parent_handle: Option<u64>,
    ) -> u64 {
        let (holds, writers) = Default::default();
        let handle =
            HandleCodec::new(self.client.get_cluster_id(), caller).encode_lease(lease.id());
        let entry =
            CallerLease { lease, handle, duration, parent_handle, holds, writers, _unreleased };
        let timeout = HANDLE_TIMEOUT_FACTOR * duration;
        self.leases.insert_with_id(caller, handle, permit, timeout, Arc::new(entry));
        handle
    }

    pub(super) async fn find_lease(
        &self,
        caller: &Caller,
        handle: u64,
    ) -> Result<Arc<CallerLease>> {
        match self.leases.get_handle(caller, handle) {
            Some(entry) if has_ended(&entry.lease) => {
                Err(describe_closed_lease(&entry.lease, handle))
            }
            Some(entry) => Ok(entry),
            None => {
                Box::pin(self.check_unknown_lease_ended(caller, handle)).await?;
                Err(describe_ended_lease(handle))
            }
        }
    }

    /// Fails with `unavailable` unless the lease of `handle`, which this session does not keep, has ended.
    /// Returns its id.
    async fn check_unknown_lease_ended(&self, caller: &Caller, handle: u64) -> Result<LeaseId> {
        let lease = HandleCodec::new(self.client.get_cluster_id(), caller).decode_handle(handle);
        if self.ended_leases.has_handle(handle) || self.client.has_lease_ended(lease).await? {
            return Ok(lease);
        }
        let message = format!(
            "the lease is of another session, or of this one before its restart, and has not ended yet: \
             lease={handle}"
        );
        Err(Error::new(ErrorKind::Unavailable, message))
    }

    /// Returns the caller's lease `handle`, or without one, the session's own.
    pub async fn choose_lease(&self, caller: &Caller, handle: Option<u64>) -> Result<WriteLease> {
        let lease = match handle {
            Some(handle) => self.find_lease(caller, handle).await?.lease.clone(),
            None => self.get_lease().await?,
        };
        Ok(WriteLease { lease, handle })
    }
}

/// Waits up to [`CLOSE_TIMEOUT`] for the task of [`CallerLease::close_in_background`].
async fn wait_for_close(task: Option<JoinHandle<()>>) {
    let _ = tokio::time::timeout(CLOSE_TIMEOUT, OptionFuture::from(task)).await;
}

/// The library reports the use of a closed lease as `invalid`, but a caller need not have closed it.
pub(super) fn translate_closed(error: Error, lease: &Lease, handle: u64) -> Error {
    let is_closed = error.kind == ErrorKind::Invalid && lease.state() == LeaseState::Closed;
    if is_closed { describe_closed_lease(lease, handle) } else { error }
}

fn describe_closed_lease(lease: &Lease, handle: u64) -> Error {
    match lease.has_ended() {
        true => describe_ended_lease(handle),
        false => describe_closing_lease(ErrorKind::Unavailable, handle),
    }
}

fn describe_closing_lease(kind: ErrorKind, handle: u64) -> Error {
    let message =
        format!("the lease is closing, and a write may still take effect: lease={handle}");
    Error::new(kind, message)
}

fn describe_ended_lease(handle: u64) -> Error {
    let message = format!("the lease has ended or belongs to another credential: lease={handle}");
    Error::new(ErrorKind::Fenced, message)
}
