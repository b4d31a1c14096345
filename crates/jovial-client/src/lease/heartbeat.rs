//! Renewal of leases, on a thread and a connection that the application's load cannot delay.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use jovial_net::Purpose;
use jovial_proto::LeaseToken;
use jovial_proto::control::{AuthorityRequest, ControlRequest, ControlResponse, LeaseGrant};
use jovial_types::{ErrorKind, GroupId, Result, Timestamp};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::{EndCause, LeaseRecord, LeaseState};
use crate::Client;
use crate::backoff::{Backoff, add_jitter};
use crate::client::Counters;
use crate::clock::TimelineClock;
use crate::retry::Effect;
use crate::transport::{Call, Router, extract_response};

const RENEWALS_PER_DURATION: u32 = 5;
/// A rejected renewal is retried at most this often in a lease's duration. Every process has one, so
/// quicker retries would load an authority that has just been elected.
const RETRIES_PER_DURATION: u32 = 40;
const RESETS_PER_WATCHDOG_TIMEOUT: u32 = 4;
/// The least time between renewals, which applies from when one fails or a lease token runs out.
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds how much older than its answer a renewal can be, which shortens `valid_until`.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(2);

/// The thread ends when this is dropped.
pub(super) struct HeartbeatThread {
    lane: AuthorityLane,
    _stop: oneshot::Sender<()>,
}

impl HeartbeatThread {
    /// Panics if the process is out of threads or file descriptors.
    pub fn spawn(router: &Router) -> Self {
        let (stop, stopped) = oneshot::channel();
        if let Some(runtime) = router.config().heartbeat_runtime.clone() {
            return Self {
                lane: AuthorityLane(router.fork(Purpose::Heartbeat, runtime)),
                _stop: stop,
            };
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.expect("cannot create the heartbeat runtime");
        let lane = AuthorityLane(router.fork(Purpose::Heartbeat, runtime.handle().clone()));
        std::thread::Builder::new()
            .name("jovial-heartbeat".into())
            .spawn(move || runtime.block_on(stopped))
            .expect("cannot start the heartbeat thread");
        Self { lane, _stop: stop }
    }

    pub fn lane(&self) -> &AuthorityLane {
        &self.lane
    }
}

/// The heartbeat thread's connections to the authority.
#[derive(Clone)]
pub(super) struct AuthorityLane(Arc<Router>);

impl AuthorityLane {
    pub async fn call(
        &self,
        effect: Effect,
        request: AuthorityRequest,
        deadline: Instant,
    ) -> Result<ControlResponse> {
        self.send_call(Call::new(GroupId::AUTHORITY, effect, deadline), request).await
    }

    async fn send_call(&self, call: Call, request: AuthorityRequest) -> Result<ControlResponse> {
        let is_new_lease = matches!(request, AuthorityRequest::OpenLease { .. });
        let request = ControlRequest::Authority(request);
        // A lease that was granted must outlive the loss of its connections to other clients.
        let call_past_connection_limit = async {
            self.0.wait_until_at_connection_limit().await;
            let router = self.0.fork(Purpose::Renewal, self.0.runtime().clone());
            Box::pin(router.call_control(call, request.clone())).await
        };
        tokio::select! {
            biased;
            result = self.0.call_control(call, request.clone()) => result,
            result = call_past_connection_limit, if !is_new_lease => result,
        }
    }
}

/// See [`LeaseOptions::watchdog`](super::LeaseOptions::watchdog).
#[derive(Clone, Copy)]
pub(super) struct Watchdog {
    pub timeout: Duration,
    /// Whether a campaign or a handover shows that the owner is running.
    pub is_reset_by_waits: bool,
}

/// Renews one process lease and its children.
pub(super) struct Heartbeat {
    lane: AuthorityLane,
    clock: Arc<TimelineClock>,
    counters: Arc<Counters>,
    record: Arc<LeaseRecord>,
    children: Mutex<Vec<Arc<LeaseRecord>>>,
    /// The records that have left `children` while a write of theirs was unsettled.
    closed_children: Mutex<Vec<Arc<LeaseRecord>>>,
    duration: Duration,
    watchdog: Option<Watchdog>,
    watchdog_reset_at: Mutex<Instant>,
    /// Set once the owner has dropped the lease.
    is_abandoned: AtomicBool,
    /// The lease belongs to the name and the role that opened it.
    principal_change: CancellationToken,
    renewal_requested: Notify,
    last_renewal_number: AtomicU64,
    /// The campaigns whose resignations the authority has not acknowledged.
    resignations: Mutex<BTreeSet<u64>>,
    /// The child leases that have not resigned, by campaign.
    leaderships: Mutex<BTreeMap<u64, Arc<LeaseRecord>>>,
}

impl Heartbeat {
    pub fn runtime(&self) -> &tokio::runtime::Handle {
        self.lane.0.runtime()
    }

    pub fn lease_duration(&self) -> Duration {
        self.duration
    }

    /// Starts to renew the lease of `grant`, which was requested at `sent_at`.
    pub fn start(
        client: &Client,
        lane: &AuthorityLane,
        grant: &LeaseGrant,
        sent_at: Instant,
        duration: Duration,
        watchdog: Option<Watchdog>,
        principal_change: CancellationToken,
    ) -> Arc<Self> {
        client.shared.clock.record_sample(grant.present, sent_at);
        let valid_until = get_valid_until(&grant.lease_token, grant.present, sent_at);
        let heartbeat = Arc::new(Self {
            lane: lane.clone(),
            clock: client.shared.clock.clone(),
            counters: client.shared.counters.clone(),
            record: LeaseRecord::new(grant.lease_token, valid_until),
            children: Mutex::default(),
            closed_children: Mutex::default(),
            leaderships: Mutex::default(),
            duration,
            watchdog,
            principal_change,
            watchdog_reset_at: Mutex::new(Instant::now()),
            is_abandoned: AtomicBool::new(false),
            renewal_requested: Notify::new(),
            last_renewal_number: AtomicU64::new(0),
            resignations: Mutex::default(),
        });
        let task = heartbeat.clone();
        lane.0.runtime().spawn(async move {
            tokio::select! {
                () = task.record.wait_until_ended() => {}
                () = task.renew_until_fenced(sent_at) => {}
                () = task.principal_change.cancelled() => task.check_principal(),
            }
        });
        heartbeat
    }

    /// Ends the lease if the process's credential has another name or role now, since the store
    /// then refuses every use of it.
    pub fn check_principal(&self) {
        if self.principal_change.is_cancelled() {
            self.end_all(EndCause::PrincipalChange);
        }
    }

    pub fn lane(&self) -> &AuthorityLane {
        &self.lane
    }

    pub fn record(&self) -> &Arc<LeaseRecord> {
        &self.record
    }

    pub fn reset_watchdog(&self) {
        *self.watchdog_reset_at.lock() = Instant::now();
    }

    /// Runs `wait`, and resets the watchdog for as long as it is polled and the lease leads no role.
    /// Another task than the main loop may poll it, and must not keep a hung leader in its role.
    pub async fn reset_watchdog_during<T>(&self, wait: impl Future<Output = T>) -> T {
        let Some(Watchdog { timeout, is_reset_by_waits: true }) = self.watchdog else {
            return wait.await;
        };
        let mut wait = std::pin::pin!(wait);
        let reset_unless_leading = || {
            if self.leaderships.lock().values().all(|child| child.get_status().end.is_some()) {
                self.reset_watchdog();
            }
        };
        loop {
            let result = tokio::time::timeout(timeout / RESETS_PER_WATCHDOG_TIMEOUT, &mut wait);
            reset_unless_leading();
            if let Ok(output) = result.await {
                self.reset_watchdog();
                return output;
            }
        }
    }

    /// Lets the lease run out. Its latest token serves until then.
    pub fn stop_renewal(&self) {
        self.is_abandoned.store(true, Ordering::Relaxed);
    }

    pub fn request_renewal(&self) {
        self.renewal_requested.notify_one();
    }

    /// Makes sure that no renewal that starts after this call extends the child lease of `campaign`.
    pub fn record_resignation(&self, campaign: u64) {
        self.resignations.lock().insert(campaign);
        self.leaderships.lock().remove(&campaign);
    }

    pub async fn send_resignation(&self, campaign: u64, deadline: Instant) -> Result<()> {
        let request = AuthorityRequest::Resign { lease: self.record.id, campaign };
        self.lane.call(Effect::Idempotent, request, deadline).await?;
        self.resignations.lock().remove(&campaign);
        Ok(())
    }

    /// Starts to follow the child lease of a won election.
    pub fn add_child(&self, campaign: u64, lease_token: LeaseToken) -> Arc<LeaseRecord> {
        // The clock's estimate lags the timeline, but the parent's `valid_until` is never late.
        let parent = self.record.get_status();
        let (expiry, parent_expiry) = (lease_token.expiry, parent.lease_token.expiry);
        let valid_until = (parent.valid_until + expiry.duration_since(parent_expiry))
            .checked_sub(parent_expiry.duration_since(expiry));
        let child = LeaseRecord::new(lease_token, valid_until.unwrap_or_else(Instant::now));
        self.leaderships.lock().insert(campaign, child.clone());
        let mut children = self.children.lock();
        match self.record.get_status().end {
            Some(cause) => drop(child.end(cause)),
            None => children.push(child.clone()),
        }
        self.request_renewal();
        child
    }

    /// Ends the lease and its children. Returns whether the lease had not ended before.
    pub fn end_all(&self, cause: EndCause) -> bool {
        let mut children = self.children.lock();
        for child in children.iter() {
            child.end(cause);
        }
        self.remove_ended(&mut children);
        self.record.end(cause)
    }

    /// `children` is the locked `self.children`.
    fn remove_ended(&self, children: &mut Vec<Arc<LeaseRecord>>) {
        let mut closed = self.closed_children.lock();
        closed.extend(children.extract_if(.., |child| child.get_status().end.is_some()));
        closed.retain(|child| child.get_unsettled_expiry().is_some());
    }

    pub fn list_closed_children(&self) -> Vec<Arc<LeaseRecord>> {
        self.closed_children.lock().clone()
    }

    async fn renew_until_fenced(&self, opened_at: Instant) {
        let mut renewal_at = opened_at + self.draw_interval();
        let (mut suspended_at, mut is_failure_reported) = (None, false);
        let mut backoff = None;
        loop {
            tokio::select! {
                () = tokio::time::sleep_until(renewal_at.min(self.get_first_expiry())) => {}
                () = self.renewal_requested.notified() => {}
            }
            let sent_at = Instant::now();
            let is_hung = self
                .watchdog
                .is_some_and(|watchdog| self.watchdog_reset_at.lock().elapsed() > watchdog.timeout);
            suspended_at = is_hung.then(|| suspended_at.unwrap_or(sent_at));
            let result = match suspended_at {
                _ if self.is_abandoned.load(Ordering::Relaxed) => self
                    .abandon(sent_at)
                    .await
                    .map(|()| renewal_at = sent_at + self.draw_interval()),
                None => {
                    self.renew(sent_at).await.map(|()| renewal_at = sent_at + self.draw_interval())
                }
                Some(suspended_at) if suspended_at.elapsed() > self.duration => {
                    self.abandon(sent_at).await
                }
                Some(_) => Ok(()),
            };
            let (lease, state) = (self.record.id, self.record.get_status().get_state());
            match result {
                Err(error) if error.kind == ErrorKind::Fenced => break,
                Err(error) if state == LeaseState::Stale && !is_failure_reported => {
                    tracing::warn!(%lease, %error, "cannot renew the lease, so its holds may be lost");
                    is_failure_reported = true;
                }
                Err(error) => tracing::debug!(%lease, %error, "renewal failed"),
                Ok(()) => is_failure_reported = false,
            }
            let is_due = renewal_at.min(self.get_first_expiry()) <= Instant::now();
            backoff = is_due.then(|| backoff.unwrap_or_else(|| Backoff::new(MIN_RENEWAL_INTERVAL)));
            let interval = backoff.as_ref().map_or(MIN_RENEWAL_INTERVAL, Backoff::get_delay);
            tokio::time::sleep_until(sent_at + interval).await;
        }
        self.end_all(EndCause::Fence);
    }

    fn draw_interval(&self) -> Duration {
        add_jitter(self.duration / RENEWALS_PER_DURATION)
    }

    /// Asks whether a lease that is left to run out is fenced. Only a renewal tells, so the
    /// lease is closed first, which keeps that renewal from extending it.
    async fn abandon(&self, sent_at: Instant) -> Result<()> {
        let request = AuthorityRequest::CloseLease { lease: self.record.id };
        self.lane.call(Effect::Idempotent, request, sent_at + RENEWAL_TIMEOUT).await?;
        self.renew(sent_at).await
    }

    /// A lease that is no longer extended is polled from its expiry on, to learn when it is fenced.
    fn get_first_expiry(&self) -> Instant {
        let children = self.children.lock();
        let expiries = children.iter().map(|child| child.get_status().valid_until);
        expiries.fold(self.record.get_status().valid_until, Instant::min)
    }

    async fn renew(&self, sent_at: Instant) -> Result<()> {
        // Only a child that was won before the request can be declared fenced by its absence.
        let children = self.children.lock().clone();
        let closed_children = self.list_closed_children();
        let resignations = self.resignations.lock().clone().into_iter();
        let sends = resignations.map(|it| self.send_resignation(it, sent_at + RENEWAL_TIMEOUT));
        futures::future::try_join_all(sends).await?;
        self.counters.heartbeats.fetch_add(1, Ordering::Relaxed);
        let number = self.last_renewal_number.fetch_add(1, Ordering::Relaxed) + 1;
        let request = AuthorityRequest::RenewLease { lease: self.record.id, number };
        let mut call = Call::new(GroupId::AUTHORITY, Effect::Query, sent_at + RENEWAL_TIMEOUT);
        call.min_retry_delay =
            Some((self.duration / RETRIES_PER_DURATION).min(RENEWAL_TIMEOUT / 8));
        let response = self.lane.send_call(call, request).await?;
        let grant = extract_response!(response, ControlResponse::Lease(grant) => grant)?;
        self.clock.record_sample(grant.present, sent_at);
        let adopt = |record: &LeaseRecord, lease_token: LeaseToken| {
            record.adopt_lease_token(
                lease_token,
                get_valid_until(&lease_token, grant.present, sent_at),
            );
        };
        adopt(&self.record, grant.lease_token);
        for child in children {
            let mut lease_tokens =
                grant.leaderships.iter().map(|leadership| leadership.lease_token);
            match lease_tokens.find(|lease_token| lease_token.lease == child.id) {
                Some(lease_token) => adopt(&child, lease_token),
                None => drop(child.end(EndCause::Fence)),
            }
        }
        // The authority has fenced a closed child that the grant omits.
        let is_listed = |child: &Arc<LeaseRecord>| {
            grant.leaderships.iter().any(|leadership| leadership.lease_token.lease == child.id)
        };
        for child in closed_children.iter().filter(|child| !is_listed(child)) {
            child.record_publication(child.get_status().lease_token.expiry);
        }
        self.remove_ended(&mut self.children.lock());
        Ok(())
    }
}

/// The timeline was at `present` no earlier than `sent_at`.
fn get_valid_until(lease_token: &LeaseToken, present: Timestamp, sent_at: Instant) -> Instant {
    sent_at + lease_token.expiry.duration_since(present)
}
