//! The entry point of the library.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use jovial_net::Purpose;
use jovial_proto::control::{ControlRequest, ControlResponse};
use jovial_proto::data::{DataRequest, DataResponse};
use jovial_proto::{Request, Response};
use jovial_types::{Error, GroupId, Result, Timestamp};
use tokio::runtime::Handle;
use tokio::time::Instant;
use tokio_util::task::TaskTracker;

use crate::ClientConfig;
use crate::backoff::{Backoff, is_transient, retry_transient};
use crate::clock::TimelineClock;
use crate::collection::NameCache;
use crate::lease::LeaseRegistry;
use crate::read::StalenessBounds;
use crate::retry::Effect;
use crate::transaction::{ContendedKeys, RecentCommits, WitnessSuspension};
use crate::transport::{Call, Failure, Router, extract_response};

/// How long a long poll of the authority or the catalog waits for a change.
pub(crate) const LONG_POLL_WAIT: Duration = Duration::from_secs(10);
/// A longer timeout is cut to this, so that deadlines cannot overflow.
pub const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);
/// That of a request which only measures the queue delay.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long `connect` waits for one seed, at first, before it tries the next.
const MIN_SEED_TIMEOUT: Duration = Duration::from_millis(250);

tokio::task_local! {
    /// See [`Client::run_with_deadline`].
    static SCOPE_DEADLINE: Instant;
}

/// A connection to the store. Clones share connections and caches, so a process needs one.
///
/// It finds the nearest nodes, retries and reconnects by itself, within the timeout of each call. Its tasks
/// run on the runtime that called [`Client::connect`], which may be single-threaded.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    timeout: Duration,
}

pub(crate) struct Shared {
    pub router: Arc<Router>,
    pub names: NameCache,
    pub leases: LeaseRegistry,
    pub recent_commits: RecentCommits,
    pub witness_suspension: WitnessSuspension,
    pub contended_keys: ContendedKeys,
    pub staleness: StalenessBounds,
    pub clock: Arc<TimelineClock>,
    pub counters: Arc<Counters>,
    /// The tasks that release what dropped handles had.
    cleanups: TaskTracker,
}

#[derive(Default)]
pub(crate) struct Counters {
    pub heartbeats: AtomicU64,
    pub frontier_frames: AtomicU64,
    pub frontier_bytes: AtomicU64,
}

/// Totals since the client connected.
#[derive(Clone, Copy, Debug, Default)]
pub struct Statistics {
    /// Lease renewals requested.
    pub heartbeats: u64,
    /// Frontier frames received.
    pub frontier_frames: u64,
    /// The size of those frames.
    pub frontier_bytes: u64,
}

impl Client {
    /// Learns the cluster's nodes from any address in `config.store`. Needs no quorum.
    ///
    /// Fails with `Unavailable` if no node answers within `config.timeout`, with `Overloaded` if
    /// those that answer stay at their connection limit, and at once with `Denied` or
    /// `Invalid` if every node refuses the credential or the protocol.
    pub async fn connect(config: ClientConfig) -> Result<Self> {
        if config.store.is_empty() {
            return Err(Error::invalid("no store address is configured"));
        }
        check_addresses("store", &config.store)?;
        check_addresses("relay", &config.relays)?;
        let timeout = config.timeout.min(MAX_TIMEOUT);
        let router = Router::new(config, Purpose::Client, Handle::current());
        let (deadline, backoff) =
            (Instant::now() + timeout, Backoff::new(Duration::from_millis(20)));
        while let Err(error) =
            router.refresh_topology(backoff.elapsed().max(MIN_SEED_TIMEOUT).min(timeout / 4)).await
        {
            if !is_transient(&error) {
                return Err(error);
            }
            let retry = backoff.wait_within(deadline, &error.message).await;
            retry.map_err(|timeout| Error { message: timeout.message, ..error })?;
        }
        router.wait_for_survey().await;
        let cleanups = TaskTracker::new();
        cleanups.close();
        let shared = Shared {
            router,
            names: NameCache::default(),
            leases: LeaseRegistry::default(),
            recent_commits: RecentCommits::default(),
            witness_suspension: WitnessSuspension::default(),
            contended_keys: ContendedKeys::default(),
            staleness: StalenessBounds::default(),
            clock: Arc::default(),
            counters: Arc::default(),
            cleanups,
        };
        Ok(Self { shared: Arc::new(shared), timeout })
    }

    /// Returns a clone whose calls have `timeout` as their deadline.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { shared: self.shared.clone(), timeout: timeout.min(MAX_TIMEOUT) }
    }

    /// Returns the deadline of each call.
    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    /// Runs `future`, in which no call of any client has a deadline after `deadline`. Unlike
    /// [`Self::with_timeout`], it does not affect the later work of the handles that `future` makes.
    pub fn run_with_deadline<F: Future>(
        deadline: Instant,
        future: F,
    ) -> impl Future<Output = F::Output> {
        SCOPE_DEADLINE.scope(deadline, future)
    }

    /// Returns the deadline of the innermost [`Self::run_with_deadline`] that runs the caller.
    pub fn get_scope_deadline() -> Option<Instant> {
        SCOPE_DEADLINE.try_get().ok()
    }

    /// Returns the traffic counters.
    pub fn get_statistics(&self) -> Statistics {
        let counters = &self.shared.counters;
        Statistics {
            heartbeats: counters.heartbeats.load(Ordering::Relaxed),
            frontier_frames: counters.frontier_frames.load(Ordering::Relaxed),
            frontier_bytes: counters.frontier_bytes.load(Ordering::Relaxed),
        }
    }

    /// Returns a timestamp at or above every commit that was acknowledged before this call.
    pub async fn get_timestamp(&self) -> Result<Timestamp> {
        self.get_timestamp_within(self.get_deadline()).await
    }

    /// Returns the present on the timeline, without a request. Writers of sources use it instead
    /// of their clocks.
    ///
    /// Until a lease has been opened, it is the system clock. From then on it follows the store,
    /// and never decreases.
    pub fn estimate_timestamp(&self) -> Timestamp {
        self.shared.clock.estimate_present()
    }

    /// Waits, for at most the timeout, until the holds, staged rows, campaigns and leases of
    /// dropped handles are released. Call it before the process exits, so that they need not expire.
    pub async fn finish_cleanup(&self) {
        let _ = tokio::time::timeout(self.timeout, self.shared.cleanups.wait()).await;
    }

    pub(crate) fn router(&self) -> &Arc<Router> {
        &self.shared.router
    }

    pub(crate) fn get_deadline(&self) -> Instant {
        let deadline = Instant::now() + self.timeout;
        Self::get_scope_deadline().map_or(deadline, |limit| limit.min(deadline))
    }

    /// Runs the steps of one public call, which share its timeout.
    pub(crate) fn limit_call<F: Future>(
        &self,
        call: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        Self::run_with_deadline(self.get_deadline(), call)
    }

    /// Adds the time since `started_at`, whose steps had timeouts of their own, to the `deadline` of a call.
    pub(crate) fn extend_deadline(&self, deadline: &mut Instant, started_at: Instant) {
        *deadline = self.get_deadline().min(*deadline + started_at.elapsed()).max(*deadline);
    }

    pub(crate) fn spawn_cleanup(&self, cleanup: impl Future<Output = ()> + Send + 'static) {
        self.shared.cleanups.spawn_on(cleanup, self.router().runtime());
    }

    pub(crate) async fn get_timestamp_within(&self, deadline: Instant) -> Result<Timestamp> {
        let call = Call::new(GroupId::CATALOG, Effect::Query, deadline);
        let response = self.call_data(call, DataRequest::GetTimestamp).await?;
        extract_response!(response, DataResponse::Timestamp(timestamp) => timestamp)
    }

    /// Fails with `Overloaded` if the answer to a write would not be read before `deadline`.
    pub(crate) fn check_write_deadline(&self, deadline: Instant) -> Result<()> {
        self.router().credits().check_deadline(deadline, || {
            let client = self.with_timeout(PROBE_TIMEOUT);
            self.router().runtime().spawn(async move { client.get_timestamp().await });
        })
    }

    pub(crate) async fn call_data(
        &self,
        call: Call,
        request: DataRequest,
    ) -> Result<DataResponse, Failure> {
        let is_description = matches!(request, DataRequest::Describe { .. });
        let response = self.router().call(call, &mut Request::Data(request), |_| {}).await?;
        if is_description {
            self.shared.staleness.record_observation(call.group);
        }
        Ok(extract_response!(response, Response::Data(response) => response)?)
    }

    pub(crate) async fn call_control(
        &self,
        effect: Effect,
        request: ControlRequest,
        deadline: Instant,
    ) -> Result<ControlResponse> {
        let call = Call::new(request.group().unwrap_or(GroupId::CATALOG), effect, deadline);
        self.router().call_control(call, request).await
    }

    /// Sends a long poll of [`LONG_POLL_WAIT`] until it is answered or fails permanently.
    pub(crate) async fn poll_control(&self, request: ControlRequest) -> Result<ControlResponse> {
        let group = request.group().unwrap_or(GroupId::CATALOG);
        retry_transient(|| {
            let call = Call::new(group, Effect::Query, self.get_deadline() + LONG_POLL_WAIT);
            self.router().call_control(call.with_max_wait(LONG_POLL_WAIT), request.clone())
        })
        .await
    }
}

impl std::fmt::Debug for Client {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Client").field("timeout", &self.timeout).finish_non_exhaustive()
    }
}

fn check_addresses(kind: &str, addresses: &[String]) -> Result<()> {
    let is_valid = |address: &&String| {
        address
            .rsplit_once(':')
            .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
    };
    match addresses.iter().find(|address| !is_valid(address)) {
        Some(address) => {
            Err(Error::invalid(format!("a {kind} address is HOST:PORT: address={address:?}")))
        }
        None => Ok(()),
    }
}
