//! The connection to one node. It is opened on demand, and watches the node's health.

use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use jovial_net::{Connection, FrameReader, FrameSender, Hello, Purpose, Welcome};
use jovial_proto::admin::AdminRequest;
use jovial_proto::control::{AuthorityRequest, ControlRequest, MembershipFilter};
use jovial_proto::data::DataRequest;
use jovial_proto::frontier::FrontierRequest;
use jovial_proto::{Rejection, Request, RequestFrame, Response, ResponseFrame};
use jovial_types::{Error, ErrorKind, NodeId, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::monitor::{Action, Expectation, MIN_PING_DELAY, MIN_PING_TIMEOUT, Monitor, RoundTrips};
use super::relay::RelaySelector;
use super::selection::Phase;
use super::suspicion::{MIN_SERVICE_TIMEOUT, ProbeKind, Probes, ServiceChecks, Suspicion};
use crate::ClientConfig;
use crate::backoff::Backoff;
use crate::credits::{Credit, Credits};

/// A node counts as failed once a connection has taken this long.
const SLOW_CONNECT_DURATION: Duration = Duration::from_secs(2);
/// A busy node is given time to finish a handshake, because a new one would add to its load.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(30);
/// How long a connection that is no gateway's stays open after its latest use.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// Checks of the service are at least this far apart, and a multiple of their own latency.
const MIN_SERVICE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const MAX_SERVICE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const SERVICE_CHECK_INTERVAL_PER_LATENCY: u32 = 4;
/// How long a connection waits for its answers before it moves to a better relay.
const DRAIN_CHECK_COUNT: u32 = 8;
const DRAIN_CHECK_INTERVAL: Duration = Duration::from_millis(125);
/// The longest wait of a deferrable request for another write.
const MAX_DEFERRAL: Duration = Duration::from_millis(50);
/// The longest that a store under pressure then delays it and its reply.
const MAX_STORE_DEFERRAL: Duration = Duration::from_millis(100);
/// A connection with this many pending requests fills its own packets, so further ones spread over the gateways.
const MAX_SHARING_REQUEST_COUNT: usize = 8;
/// Above this, callers wait for the socket before they queue a request.
const MAX_QUEUED_BYTES: usize = 8 << 20;
const MAX_RESPONSE_BYTES: usize = 256 << 20;

pub(crate) type Reply = Result<Response, Rejection>;
/// Receives each frame of a subscription and its size in bytes, on the connection's task.
type FrameHandler = Arc<dyn Fn(Reply, usize) + Send + Sync>;

/// What the links of one router share.
pub(crate) struct Dialer {
    pub config: ClientConfig,
    pub purpose: Purpose,
    pub runtime: Handle,
    pub relays: RelaySelector,
    pub credits: Credits,
    /// Set by `config` or by the first topology. Nodes of any other cluster are refused from then on.
    pub cluster_id: OnceLock<u64>,
    /// Signals a change in the health of a link or in the gateways.
    pub changed: Notify,
    /// Wakes the task that selects the gateways.
    pub link_changed: Notify,
}

impl Dialer {
    pub fn build_hello(&self) -> Hello {
        Hello { purpose: self.purpose, cluster_id: self.cluster_id.get().copied() }
    }
}

pub(crate) struct LinkStatus {
    pub phase: Phase,
    /// Its latest connection was lost, or the latest handshake has failed or is overdue.
    pub has_failed: bool,
    /// Set while it is open.
    pub probes: Option<Probes>,
    /// The bounds of the round trip without queueing.
    pub distance: Option<RangeInclusive<Duration>>,
    /// When the latest handshake began.
    pub attempted_at: Option<Instant>,
}

impl LinkStatus {
    pub fn is_responsive(&self) -> bool {
        self.probes.is_some_and(|probes| !probes[ProbeKind::Ping as usize].is_overdue)
    }

    /// Returns whether its recent pings were prompt. Those of a starved node, or of one that has just returned, were not.
    pub fn is_steady(&self) -> bool {
        self.probes
            .is_some_and(|it| it[ProbeKind::Ping as usize].timeout < MIN_PING_TIMEOUT * 3 / 2)
    }

    pub fn get_round_trip(&self) -> Option<Duration> {
        self.distance.as_ref().map(|distance| *distance.end())
    }
}

fn get_service_check_interval(latency: Duration) -> Duration {
    (latency * SERVICE_CHECK_INTERVAL_PER_LATENCY)
        .clamp(MIN_SERVICE_CHECK_INTERVAL, MAX_SERVICE_CHECK_INTERVAL)
}

pub(crate) struct Link {
    shared: Arc<Shared>,
    _task: AbortOnDropHandle<()>,
}

struct Shared {
    address: String,
    dialer: Arc<Dialer>,
    state: Mutex<State>,
    /// Asks the task to connect.
    demand: Notify,
    /// Asks the task to poll the monitor.
    monitor_changed: Notify,
    service_check_demand: Notify,
    /// Tells the calls that wait for this node whether to go to another.
    suspicion: watch::Sender<Suspicion>,
}

/// What the topology says about a link's address.
#[derive(Clone, Copy)]
pub(crate) struct ExpectedNode {
    pub id: NodeId,
    /// A node with a higher id joined later, and may have replaced the one at the address.
    pub highest_id: NodeId,
}

#[derive(Default)]
struct State {
    session: Option<Session>,
    expected_node: Option<ExpectedNode>,
    /// Why the latest connection or attempt to connect failed, or that the node is silent.
    failure: Option<Error>,
    /// Set from the demand for a connection until the attempt ends.
    is_connecting: bool,
    attempted_at: Option<Instant>,
    /// The latest use that needs this node in particular.
    used_at: Option<Instant>,
    round_trips: RoundTrips,
    /// Ids continue across connections, so that a [`Subscription`] never matches a later one.
    last_id: u64,
}

/// A request that awaits its response.
struct Pending {
    responder: oneshot::Sender<Reply>,
    expectation: Expectation,
    /// It is returned by the response, whether or not the caller still waits or is polled.
    credit: Option<Credit>,
}

/// An open connection.
struct Session {
    sender: FrameSender,
    welcome: Welcome,
    /// An entry stays until its response arrives or the connection closes, even if cancelled.
    requests: FxHashMap<u64, Pending>,
    /// How many of `requests` expect a prompt answer.
    prompt_count: usize,
    deferrable_count: usize,
    /// Set while deferrable requests are queued and not written.
    flush_at: Option<Instant>,
    subscriptions: FxHashMap<u64, FrameHandler>,
    ping_id: Option<u64>,
    monitor: Monitor,
    service_checks: ServiceChecks,
    /// When the task polls `monitor` next.
    poll_at: Instant,
}

impl Session {
    fn flush_deferred(&mut self) {
        if self.flush_at.take().is_some() {
            self.sender.flush();
        }
    }

    fn get_expectation(&self) -> Expectation {
        if self.prompt_count > 0 {
            Expectation::Prompt
        } else if !self.subscriptions.is_empty() {
            Expectation::Frames
        } else if self.deferrable_count > 0 {
            Expectation::Deferrable
        } else if self.requests.is_empty() {
            Expectation::Nothing
        } else {
            Expectation::LongPoll
        }
    }
}

impl Link {
    pub fn new(address: String, dialer: Arc<Dialer>) -> Self {
        let shared = Arc::new(Shared {
            address,
            dialer,
            state: Mutex::default(),
            demand: Notify::new(),
            monitor_changed: Notify::new(),
            service_check_demand: Notify::new(),
            suspicion: watch::Sender::default(),
        });
        let task = shared.dialer.runtime.spawn(shared.clone().maintain_connection());
        Self { shared, _task: AbortOnDropHandle::new(task) }
    }

    pub fn address(&self) -> &str {
        &self.shared.address
    }

    /// Ends the connection if it leads to another cluster, or to another node than `expected`.
    pub fn set_expected_node(&self, expected: Option<ExpectedNode>) {
        let mut state = self.shared.state.lock();
        state.expected_node = expected;
        let Some(session) = &state.session else { return };
        if let Err(error) = self.shared.check_identity(&state, session.welcome) {
            self.shared.close_connection(&mut state);
            drop(state);
            self.shared.set_failure(Some(error));
        }
    }

    /// Starts to connect, unless the link is connected or connecting.
    pub fn connect(&self) {
        self.shared.demand_connection(&mut self.shared.state.lock());
    }

    /// Starts to connect if necessary, and keeps the connection open for a while.
    pub fn retain(&self) {
        let mut state = self.shared.state.lock();
        state.used_at = Some(Instant::now());
        self.shared.demand_connection(&mut state);
    }

    /// Undoes the effect of [`Self::retain`] on [`Self::close_if_idle`].
    pub fn release(&self) {
        self.shared.state.lock().used_at = None;
        self.shared.dialer.link_changed.notify_one();
    }

    /// Closes the connection once it is measured and unused. Returns whether it is closed.
    pub fn close_if_idle(&self) -> bool {
        let mut state = self.shared.state.lock();
        let Some(session) = &state.session else { return !state.is_connecting };
        let is_idle = session.monitor.is_measured()
            && session.subscriptions.is_empty()
            && session.requests.values().all(|request| request.responder.is_closed())
            && state.used_at.is_none_or(|used_at| used_at.elapsed() >= IDLE_TIMEOUT);
        if is_idle {
            self.shared.close_connection(&mut state);
            self.shared.dialer.link_changed.notify_one();
        }
        is_idle
    }

    pub fn get_status(&self) -> LinkStatus {
        let state = self.shared.state.lock();
        let phase = match (&state.session, state.is_connecting) {
            (Some(_), _) => Phase::Open,
            (None, true) => Phase::Connecting,
            (None, false) => Phase::Closed,
        };
        let get_probes = |session: &Session| {
            let now = Instant::now();
            [
                session.monitor.get_probe(now, &state.round_trips),
                session.service_checks.get_probe(now),
            ]
        };
        LinkStatus {
            phase,
            has_failed: phase != Phase::Open && state.failure.is_some(),
            probes: state.session.as_ref().map(get_probes),
            distance: state.round_trips.get_distance(),
            attempted_at: state.attempted_at,
        }
    }

    /// Starts from the distance that `other`, a link to the same node, has measured.
    pub fn inherit_round_trips(&self, other: &Self) {
        let round_trips = other.shared.state.lock().round_trips.clone();
        self.shared.state.lock().round_trips = round_trips;
    }

    /// Sends a probe in the background, unless one is pending.
    pub(super) fn request_probe(&self, kind: ProbeKind) {
        match (kind, &mut self.shared.state.lock().session) {
            (_, None) => {}
            (ProbeKind::Ping, Some(session)) => {
                session.monitor.request_ping(Instant::now());
                self.shared.monitor_changed.notify_one();
            }
            (ProbeKind::Service, Some(session)) if session.service_checks.is_pending() => {}
            (ProbeKind::Service, _) => self.shared.service_check_demand.notify_one(),
        }
    }

    /// Finds out in the background whether the node reaches the cluster.
    pub fn check_service(&self) {
        self.request_probe(ProbeKind::Service);
    }

    /// Returns how late the reply to the latest request may be before it is a reason to check the node's service.
    pub fn get_reply_timeout(&self) -> Duration {
        let state = self.shared.state.lock();
        let timeout = state.session.as_ref().map(|session| session.service_checks.get_timeout());
        let is_deferred = |it: &Session| it.prompt_count == 0 && it.deferrable_count > 0;
        let round_trip = state.round_trips.get_minimum().unwrap_or_default();
        2 * (timeout.unwrap_or(MIN_SERVICE_TIMEOUT) + round_trip)
            + MAX_STORE_DEFERRAL * u32::from(state.session.as_ref().is_some_and(is_deferred))
    }

    /// The requests to a failed node return their credits, which their copies need.
    pub(super) fn set_suspicion(&self, suspicion: Suspicion) {
        if suspicion == Suspicion::Failed
            && let Some(session) = &mut self.shared.state.lock().session
        {
            session.requests.values_mut().for_each(|request| request.credit = None);
        }
        if self
            .shared
            .suspicion
            .send_if_modified(|it| std::mem::replace(it, suspicion) != suspicion)
        {
            tracing::debug!(
                address = self.address(),
                ?suspicion,
                "the suspicion of a node has changed"
            );
        }
    }

    pub(super) async fn wait_for_suspicion(&self, min_suspicion: Suspicion) {
        let _ = self.shared.suspicion.subscribe().wait_for(|it| *it >= min_suspicion).await;
    }

    /// Returns whether the node is connected, responsive and not suspected.
    pub fn is_usable(&self) -> bool {
        self.get_status().is_responsive() && *self.shared.suspicion.borrow() == Suspicion::None
    }

    /// Returns whether a request costs fewer packets here than on a quiet connection. Frames carry its TCP
    /// acknowledgement, and end each silence that would cause a ping.
    pub fn can_share_packets(&self) -> bool {
        self.shared.state.lock().session.as_ref().is_some_and(|session| {
            !session.subscriptions.is_empty() && session.prompt_count < MAX_SHARING_REQUEST_COUNT
        })
    }

    pub fn is_connected(&self) -> bool {
        self.shared.state.lock().session.is_some()
    }

    /// Returns why the node is unreachable or silent, if it is.
    pub fn get_failure(&self) -> Option<Error> {
        self.shared.state.lock().failure.clone()
    }

    pub fn has_failed(&self) -> bool {
        self.shared.state.lock().failure.is_some()
    }

    /// Queues `request`, or returns `None` if none of it was sent. The receiver fails if the
    /// connection closes.
    pub async fn send_request(
        &self,
        request: &Request,
        expectation: Expectation,
        deadline: Option<Instant>,
        credit: Option<Credit>,
    ) -> Option<oneshot::Receiver<Reply>> {
        self.shared.send_request(request, expectation, deadline, credit).await
    }

    /// Sends `request` once, connecting first if necessary.
    pub async fn exchange_once(&self, request: &Request, timeout: Duration) -> Result<Reply> {
        let exchange = async {
            self.connect();
            loop {
                let changed = self.shared.dialer.changed.notified();
                if let Some(receiver) =
                    self.send_request(request, Expectation::Prompt, None, None).await
                {
                    return receiver.await.ok();
                }
                if self.get_status().phase == Phase::Closed && self.has_failed() {
                    return None;
                }
                self.connect();
                changed.await;
            }
        };
        let reply = tokio::time::timeout(timeout, exchange).await.ok().flatten();
        reply.ok_or_else(|| self.get_failure().unwrap_or_else(|| self.shared.describe_silence()))
    }

    /// Starts a stream of frames, or returns `None` if the link is not connected.
    pub fn subscribe(
        &self,
        request: FrontierRequest,
        handle_frame: impl Fn(Reply, usize) + Send + Sync + 'static,
    ) -> Option<Subscription> {
        let mut state = self.shared.state.lock();
        let id = self
            .shared
            .enqueue_request(&mut state, &Request::Frontier(request), Expectation::Prompt, None)
            .ok()?;
        state.session.as_mut()?.subscriptions.insert(id, Arc::new(handle_frame));
        Some(Subscription { shared: self.shared.clone(), id })
    }
}

/// A stream of frames. Dropping it unsubscribes.
pub(crate) struct Subscription {
    shared: Arc<Shared>,
    id: u64,
}

impl Subscription {
    /// Returns the id of its request.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// Returns `false` once the node has rejected the subscription or its connection has closed.
    pub fn is_open(&self) -> bool {
        let state = self.shared.state.lock();
        state.session.as_ref().is_some_and(|session| session.subscriptions.contains_key(&self.id))
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        if state
            .session
            .as_mut()
            .and_then(|session| session.subscriptions.remove(&self.id))
            .is_some()
        {
            let request = FrontierRequest::Unsubscribe { subscription: self.id };
            let _ = self.shared.enqueue_request(
                &mut state,
                &Request::Frontier(request),
                Expectation::Nothing,
                None,
            );
        }
    }
}

impl Shared {
    fn demand_connection(&self, state: &mut State) {
        if state.session.is_none() && !state.is_connecting {
            state.is_connecting = true;
            self.demand.notify_one();
        }
    }

    async fn send_request(
        &self,
        request: &Request,
        expectation: Expectation,
        deadline: Option<Instant>,
        credit: Option<Credit>,
    ) -> Option<oneshot::Receiver<Reply>> {
        let sender = self.state.lock().session.as_ref()?.sender.clone();
        sender.wait_for_capacity(MAX_QUEUED_BYTES).await;
        let mut state = self.state.lock();
        let result = self.enqueue_request(&mut state, request, expectation, deadline);
        let (session, (responder, receiver)) = (state.session.as_mut()?, oneshot::channel());
        let id = match result {
            Ok(id) => id,
            Err(error) => {
                let error = jovial_net::find_version_error(&error)?;
                let _ = responder.send(Err(Rejection::Failed(error)));
                return Some(receiver);
            }
        };
        session.requests.insert(id, Pending { responder, expectation, credit });
        session.prompt_count += usize::from(expectation == Expectation::Prompt);
        session.deferrable_count += usize::from(expectation == Expectation::Deferrable);
        Some(receiver)
    }

    /// Returns the id of the queued request. On an error, none of it was sent.
    ///
    /// A deferrable request waits for another write only while an earlier one is unanswered, as in
    /// Nagle's algorithm. So a caller that awaits each in turn never waits. Otherwise the link's task
    /// writes it, together with those that its caller queues before it yields.
    fn enqueue_request(
        &self,
        state: &mut State,
        request: &Request,
        expectation: Expectation,
        deadline: Option<Instant>,
    ) -> std::io::Result<u64> {
        let session = state.session.as_mut().ok_or(std::io::ErrorKind::NotConnected)?;
        let now = Instant::now();
        state.last_id += 1;
        let timeout_ms =
            deadline.and_then(|deadline| u32::try_from((deadline - now).as_millis()).ok());
        // A tuple has the encoding of `RequestFrame`, and borrows the request.
        let frame = (state.last_id, timeout_ms.unwrap_or(RequestFrame::NO_TIMEOUT), request);
        let byte_count = if expectation == Expectation::Deferrable {
            let delay = if session.deferrable_count > 0 { MAX_DEFERRAL } else { Duration::ZERO };
            session.flush_at.get_or_insert(now + delay);
            session.sender.enqueue(&frame)?
        } else {
            session.flush_at = None;
            session.sender.send(&frame)?
        };
        let raises_expectation = expectation > session.get_expectation();
        session.monitor.record_request(now, byte_count, raises_expectation);
        if raises_expectation && session.poll_at > now + MIN_PING_DELAY
            || session.flush_at.is_some_and(|flush_at| flush_at < session.poll_at)
        {
            self.monitor_changed.notify_one();
        }
        Ok(state.last_id)
    }

    fn check_identity(&self, state: &State, actual: Welcome) -> Result<()> {
        let expected_node = state.expected_node.filter(|it| actual.node <= Some(it.highest_id));
        let cluster_id = self.dialer.cluster_id.get().copied();
        let expected = Welcome { cluster_id, node: expected_node.map(|it| it.id) };
        actual.check_identity(expected, &self.address)
    }

    fn describe_silence(&self) -> Error {
        Error::new(ErrorKind::Unavailable, format!("{} does not respond", self.address))
    }

    fn set_failure(&self, failure: Option<Error>) {
        self.state.lock().failure = failure;
        self.dialer.changed.notify_waiters();
        self.dialer.link_changed.notify_one();
    }

    async fn maintain_connection(self: Arc<Self>) {
        let (mut backoff, mut refusal) = (None, None);
        loop {
            while !self.state.lock().is_connecting {
                self.demand.notified().await;
            }
            let started_at = Instant::now();
            self.state.lock().attempted_at = Some(started_at);
            let better_relay = self.dialer.relays.watch_for_better_relay().await;
            let relay = self.dialer.relays.get_relay();
            let failure = match self.open_connection().await {
                Ok(connection) => {
                    (backoff, refusal) = (None, None);
                    self.serve_connection(connection, better_relay).await
                }
                Err(error) => {
                    // Calls without a deadline retry in silence, so only this names the cause.
                    if matches!(error.kind, ErrorKind::Invalid | ErrorKind::Denied)
                        && self.dialer.cluster_id.get().is_some()
                        && refusal.replace(error.clone()).as_ref() != Some(&error)
                    {
                        tracing::warn!(%error, "a node refuses the connection");
                    }
                    let mut state = self.state.lock();
                    (state.is_connecting, state.failure) = (false, Some(error.clone()));
                    Some(error)
                }
            };
            // A lost relay says nothing about the node.
            let Some(failure) = failure.filter(|_| !relay.is_some_and(|relay| relay.is_closed()))
            else {
                self.dialer.changed.notify_waiters();
                self.dialer.link_changed.notify_one();
                continue;
            };
            tracing::debug!(%failure, "link failed");
            self.set_failure(Some(failure));
            let backoff = backoff.get_or_insert_with(|| Backoff::new(MIN_RECONNECT_DELAY));
            tokio::time::sleep_until(started_at + backoff.draw_delay()).await;
        }
    }

    async fn open_connection(&self) -> Result<Connection> {
        let (hello, started_at) = (self.dialer.build_hello(), Instant::now());
        let connect = self.dialer.relays.connect(&self.address, &self.dialer.config, &hello);
        let mut connect = std::pin::pin!(tokio::time::timeout(CONNECT_TIMEOUT, connect));
        let result = match tokio::time::timeout(SLOW_CONNECT_DURATION, &mut connect).await {
            Ok(result) => result,
            Err(_) => {
                self.set_failure(Some(self.describe_silence()));
                connect.await
            }
        };
        let connection = result.map_err(|_| self.describe_silence())??;
        let mut state = self.state.lock();
        self.check_identity(&state, connection.welcome())?;
        state.round_trips.record_handshake(started_at.elapsed());
        if state.failure.is_some() {
            state.round_trips.record_reconnection(Instant::now());
        }
        Ok(connection)
    }

    /// Returns why the connection ended, after failing its requests and subscriptions, or `None` if
    /// this side closed it, as it does when `better_path` completes.
    async fn serve_connection(
        &self,
        connection: Connection,
        better_path: impl Future<Output = ()>,
    ) -> Option<Error> {
        let (welcome, now) = (connection.welcome(), Instant::now());
        let (mut reader, sender) = connection.split(MAX_RESPONSE_BYTES);
        {
            let mut state = self.state.lock();
            state.is_connecting = false;
            if let Err(error) = self.check_identity(&state, welcome) {
                return Some(error);
            }
            state.session = Some(Session {
                sender,
                welcome,
                requests: FxHashMap::default(),
                prompt_count: 0,
                deferrable_count: 0,
                flush_at: None,
                subscriptions: FxHashMap::default(),
                ping_id: None,
                monitor: Monitor::new(now),
                service_checks: ServiceChecks::default(),
                poll_at: now,
            });
        }
        self.set_failure(None);
        let error = tokio::select! {
            biased;
            result = self.receive_frames(&mut reader) => result.err(),
            never = self.check_service_on_demand() => match never {},
            () = async { better_path.await; self.drain_requests().await } => None,
        };
        let mut state = self.state.lock();
        let error = error.filter(|_| state.session.is_some());
        self.close_connection(&mut state);
        let message = format!("lost the connection to {}: {}", self.address, error?);
        Some(Error::new(ErrorKind::Unavailable, message))
    }

    /// Fails the requests and the subscriptions of the connection, if there is one.
    fn close_connection(&self, state: &mut State) {
        if let Some(session) = state.session.take() {
            session.sender.close();
            self.monitor_changed.notify_one();
        }
    }

    /// Waits briefly for a moment at which no request would have to be sent again.
    async fn drain_requests(&self) {
        for _ in 0..DRAIN_CHECK_COUNT {
            if self.state.lock().session.as_ref().is_none_or(|it| it.requests.is_empty()) {
                return;
            }
            tokio::time::sleep(DRAIN_CHECK_INTERVAL).await;
        }
    }

    async fn check_service_on_demand(&self) -> std::convert::Infallible {
        let update_checks = |update: &mut dyn FnMut(&mut ServiceChecks)| {
            self.state.lock().session.iter_mut().for_each(|it| update(&mut it.service_checks));
        };
        loop {
            self.service_check_demand.notified().await;
            let (round_trip, query_id) = {
                let state = self.state.lock();
                (state.round_trips.get_minimum().unwrap_or_default(), state.last_id + 1)
            };
            let expected_at = Instant::now() + round_trip;
            update_checks(&mut |checks| checks.record_start(expected_at, query_id));
            let mut success = std::pin::pin!(self.repeat_service_query());
            let mut late_at = expected_at + MIN_SERVICE_TIMEOUT;
            while tokio::time::timeout_at(late_at, &mut success).await.is_err() {
                self.dialer.link_changed.notify_one();
                let mut postponed = None;
                update_checks(&mut |checks| postponed = checks.get_next_late_time(Instant::now()));
                let Some(postponed) = postponed else {
                    success.await;
                    break;
                };
                late_at = postponed;
            }
            let mut delay = Duration::ZERO;
            update_checks(&mut |checks| delay = checks.record_answer(Instant::now()));
            self.dialer.link_changed.notify_one();
            tokio::time::sleep(get_service_check_interval(round_trip + delay)).await;
        }
    }

    /// Sends a query that needs other nodes, until it succeeds.
    async fn repeat_service_query(&self) {
        let request = match self.dialer.purpose {
            Purpose::Heartbeat | Purpose::Renewal => {
                Request::Control(ControlRequest::Authority(AuthorityRequest::WatchMembership {
                    filter: MembershipFilter::default(),
                    version: 0,
                    max_wait: Duration::ZERO,
                }))
            }
            _ => Request::Data(DataRequest::GetTimestamp),
        };
        let backoff = Backoff::new(MIN_SERVICE_CHECK_INTERVAL);
        loop {
            let started_at = Instant::now();
            let reply = async {
                self.send_request(&request, Expectation::LongPoll, None, None).await?.await.ok()
            };
            match reply.await {
                Some(Ok(_)) => return,
                // A refusal for load or for the credential says nothing about the network.
                Some(Err(Rejection::Failed(error))) if error.kind != ErrorKind::Unavailable => {
                    return;
                }
                _ => {
                    let interval = get_service_check_interval(started_at.elapsed());
                    tokio::time::sleep_until(started_at + interval.max(backoff.draw_delay())).await
                }
            }
        }
    }

    /// Returns `Ok` once this side has closed the connection.
    async fn receive_frames(&self, reader: &mut FrameReader) -> std::io::Result<()> {
        let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            // Input comes first, so that a pause of this process is not held against the node.
            tokio::select! {
                biased;
                result = reader.fill_buffer() => {
                    result?;
                    self.record_input();
                    while let Some(frame) = reader.take_buffered()? {
                        self.dispatch_frame(frame, reader.last_frame_bytes())?;
                    }
                    continue;
                }
                () = self.monitor_changed.notified() => {}
                () = &mut timer => {}
            }
            let Some(poll_at) = self.poll_monitor()? else { return Ok(()) };
            timer.as_mut().reset(poll_at);
        }
    }

    fn record_input(&self) {
        let record = |session: &mut Session| session.monitor.record_input(Instant::now());
        let was_silent = self.state.lock().session.as_mut().is_some_and(record);
        if was_silent {
            self.set_failure(None);
            self.monitor_changed.notify_one();
        }
    }

    fn dispatch_frame(&self, frame: ResponseFrame, frame_bytes: usize) -> std::io::Result<()> {
        let mut state = self.state.lock();
        let State { session: Some(session), round_trips, .. } = &mut *state else { return Ok(()) };
        if frame.is_progress() {
            let now = Instant::now();
            session.monitor.record_progress(now);
            if session.service_checks.postpone_check(now) {
                // Its answer shows that the check's query has arrived too.
                session.monitor.request_ping(now);
                self.monitor_changed.notify_one();
            }
            return Ok(());
        }
        let ResponseFrame { id, service_micros, result } = frame;
        session.monitor.record_response();
        session.service_checks.record_response(id);
        if let Some(Pending { responder, expectation, credit }) = session.requests.remove(&id) {
            session.prompt_count -= usize::from(expectation == Expectation::Prompt);
            if expectation == Expectation::Deferrable {
                session.deferrable_count -= 1;
                session.flush_deferred();
            }
            let round_trip = round_trips.get_minimum().unwrap_or_default();
            drop(state);
            if let Some(credit) = credit {
                let mut service_time = round_trip + Duration::from_micros(service_micros.into());
                if expectation == Expectation::Deferrable {
                    service_time += MAX_DEFERRAL;
                }
                credit.record_answer(service_time);
            }
            let _ = responder.send(result);
        } else if let Some(handle_frame) = session.subscriptions.get(&id).cloned() {
            if result.is_err() {
                session.subscriptions.remove(&id);
            }
            drop(state);
            handle_frame(result, frame_bytes);
        } else if session.ping_id == Some(id) {
            if session.monitor.record_pong(Instant::now(), round_trips) {
                self.dialer.link_changed.notify_one();
            }
            self.monitor_changed.notify_one();
        } else if let (0, Err(Rejection::Failed(error))) = (id, result) {
            return Err(std::io::Error::other(error));
        }
        Ok(())
    }

    /// Pings the node, reports its silence or gives it up. Returns the time of the next call, or `None` if the
    /// connection is closed.
    fn poll_monitor(&self) -> std::io::Result<Option<Instant>> {
        loop {
            let (mut state, now) = (self.state.lock(), Instant::now());
            let State { session: Some(session), round_trips, last_id, .. } = &mut *state else {
                return Ok(None);
            };
            if session.flush_at <= Some(now) {
                session.flush_deferred();
            }
            let (expectation, queued_bytes) =
                (session.get_expectation(), session.sender.queued_bytes());
            match session.monitor.poll(now, expectation, queued_bytes, round_trips) {
                Action::WaitUntil(poll_at) => {
                    session.poll_at = poll_at.min(session.flush_at.unwrap_or(poll_at));
                    return Ok(Some(session.poll_at));
                }
                Action::Ping => {
                    *last_id += 1;
                    session.ping_id = Some(*last_id);
                    session.sender.enqueue(&RequestFrame::new(
                        *last_id,
                        Request::Admin(AdminRequest::Ping),
                    ))?;
                    session.sender.flush();
                }
                Action::ReportSilence => {
                    drop(state);
                    self.dialer.relays.report_silence();
                    self.set_failure(Some(self.describe_silence()));
                }
                Action::Close => return Err(std::io::ErrorKind::TimedOut.into()),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn borrow_request_with_encoding_of_frame() {
        let request = Request::Admin(AdminRequest::Ping);
        let borrowed = postcard::to_stdvec(&(7u64, 500u32, &request)).unwrap();
        let frame = RequestFrame { id: 7, timeout_ms: 500, request };
        assert_eq!(borrowed, postcard::to_stdvec(&frame).unwrap());
    }
}
