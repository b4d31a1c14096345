//! The connection to one node. It is opened on demand, and reopened when it is lost.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use jovial_net::{Connection, FrameReader, FrameSender, Hello, Purpose, Welcome};
use jovial_proto::admin::AdminRequest;
use jovial_proto::frontier::FrontierRequest;
use jovial_proto::{Rejection, Request, Response, ResponseFrame};
use jovial_types::{Error, ErrorKind, NodeId, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, MissedTickBehavior};
use tokio_util::task::AbortOnDropHandle;

use super::batch::SendBatch;
use super::coalescing::{Coalescer, is_answered_promptly};
use super::relay::RelaySelector;
use super::silence::{SilenceMonitor, TICK_INTERVAL, Verdict};
use super::tunnel::{self, TunnelHint};
use crate::ClientConfig;
use crate::backoff::{Backoff, add_jitter, align_instant};

/// A node is suspect once a connection has taken this long.
const SLOW_CONNECT_DURATION: Duration = Duration::from_secs(2);
/// A busy node is given time to finish a handshake, because a new one would add to its load.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(30);
/// How often a lost connection that no call needs is tried. A node that returns leads again after
/// two seconds, and its clients' handshakes would delay their calls if they all came only then.
const IDLE_RECONNECT_INTERVAL: Duration = Duration::from_millis(500);
/// After this long without success, only a call makes it try.
const IDLE_RECONNECT_DURATION: Duration = Duration::from_secs(600);
/// How long a connection waits for its answers before it moves to a better relay.
const DRAIN_TICKS: u32 = 8;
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
    /// Set by `config` or by the first topology. Nodes of any other cluster are refused from then on.
    pub cluster_id: OnceLock<u64>,
    /// Signals a change in the health of a link or in a route.
    pub changed: Notify,
}

impl Dialer {
    pub fn build_hello(&self) -> Hello {
        Hello { purpose: self.purpose, cluster_id: self.cluster_id.get().copied() }
    }
}

pub(crate) struct Link {
    shared: Arc<Shared>,
    _task: AbortOnDropHandle<()>,
}

struct Shared {
    address: String,
    dialer: Arc<Dialer>,
    state: Mutex<State>,
    batch: SendBatch,
    /// Asks the task to connect.
    demand: Notify,
    /// Tells the task that a response is expected.
    expectation: Notify,
    tunnel_hints: watch::Sender<Option<TunnelHint>>,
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
    sender: Option<FrameSender>,
    /// The identity of the node that `sender` leads to.
    welcome: Welcome,
    expected_node: Option<ExpectedNode>,
    /// Why the latest connection or attempt to connect failed, or why the node is suspect.
    failure: Option<Error>,
    /// Since when there has been a `failure` without interruption.
    failed_at: Option<Instant>,
    last_id: u64,
    /// An entry stays until its response arrives or the connection closes, even if cancelled.
    /// It has the time of the send if the latency of the reply shows the load.
    requests: FxHashMap<u64, (oneshot::Sender<Reply>, Option<Instant>)>,
    coalescer: Coalescer,
    subscriptions: FxHashMap<u64, FrameHandler>,
    is_ticking: bool,
}

impl State {
    /// Returns the id of the queued request, or `None` if none of it was sent.
    fn send_request(&mut self, request: &Request) -> Option<u64> {
        self.last_id += 1;
        // A tuple has the encoding of `RequestFrame`, and borrows the request.
        self.sender.as_ref()?.send(&(self.last_id, request)).ok()?;
        Some(self.last_id)
    }
}

impl Link {
    pub fn new(address: String, dialer: Arc<Dialer>) -> Self {
        let (demand, expectation) = (Notify::new(), Notify::new());
        let shared = Arc::new(Shared {
            address,
            dialer,
            state: Mutex::default(),
            batch: SendBatch::default(),
            demand,
            expectation,
            tunnel_hints: watch::Sender::default(),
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
        if let Err(error) = self.shared.check_identity(&state, state.welcome)
            && let Some(sender) = state.sender.take()
        {
            sender.close();
            state.failure = Some(error);
        }
    }

    /// Returns whether the node is connected and responsive. Starts to connect if it is not.
    pub fn ensure_ready(&self) -> bool {
        let state = self.shared.state.lock();
        if state.sender.is_none() {
            self.shared.demand.notify_one();
        }
        state.sender.is_some() && state.failure.is_none()
    }

    pub fn is_connected(&self) -> bool {
        self.shared.state.lock().sender.is_some()
    }

    /// Returns why the node is unreachable or suspect, if it is.
    pub fn get_failure(&self) -> Option<Error> {
        self.shared.state.lock().failure.clone()
    }

    pub fn has_failed(&self) -> bool {
        self.shared.state.lock().failure.is_some()
    }

    /// Reports that another node still follows this one, which may make the link use a tunnel.
    pub fn suggest_tunnel(&self, hint: TunnelHint) {
        let failed_at = self.shared.state.lock().failed_at;
        let min_duration = match self.shared.dialer.relays.get_relay() {
            Some(_) => tunnel::MIN_RELAYED_FAILURE_DURATION,
            None => tunnel::MIN_FAILURE_DURATION,
        };
        if failed_at.is_some_and(|at| at.elapsed() >= min_duration) {
            self.shared.tunnel_hints.send_replace(Some(hint));
        }
    }

    /// Queues `request`, or returns `None` if none of it was sent. The receiver fails if the
    /// connection closes.
    pub async fn send_request(
        &self,
        request: &Request,
        deadline: Instant,
    ) -> Option<oneshot::Receiver<Reply>> {
        let now = Instant::now();
        let window = self.shared.state.lock().coalescer.get_window(request);
        let send_at = align_instant(now, window.min(deadline.saturating_duration_since(now) / 2));
        if send_at > now {
            self.shared.batch.wait_for_release(send_at).await;
        }
        let sender = self.shared.state.lock().sender.clone()?;
        sender.wait_for_capacity(MAX_QUEUED_BYTES).await;
        let mut state = self.shared.state.lock();
        let id = state.send_request(request)?;
        let (responder, receiver) = oneshot::channel();
        state.requests.insert(id, (responder, is_answered_promptly(request).then(Instant::now)));
        self.shared.start_ticking(&mut state);
        Some(receiver)
    }

    /// Sends `request` once, connecting first if necessary. Fails at once if the node is known to
    /// be unreachable.
    pub async fn exchange_once(&self, request: &Request, timeout: Duration) -> Result<Reply> {
        let deadline = Instant::now() + timeout;
        let exchange = async {
            loop {
                let changed = self.shared.dialer.changed.notified();
                if self.ensure_ready() || self.has_failed() && self.is_connected() {
                    return self.send_request(request, deadline).await?.await.ok();
                }
                if self.has_failed() {
                    return None;
                }
                changed.await;
            }
        };
        let reply = tokio::time::timeout_at(deadline, exchange).await.ok().flatten();
        reply.ok_or_else(|| self.get_failure().unwrap_or_else(|| self.shared.describe_silence()))
    }

    /// Starts a stream of frames, or returns `None` if the link is not connected.
    pub fn subscribe(
        &self,
        request: FrontierRequest,
        handle_frame: impl Fn(Reply, usize) + Send + Sync + 'static,
    ) -> Option<Subscription> {
        let mut state = self.shared.state.lock();
        let id = state.send_request(&Request::Frontier(request))?;
        state.subscriptions.insert(id, Arc::new(handle_frame));
        self.shared.start_ticking(&mut state);
        Some(Subscription { shared: self.shared.clone(), id })
    }
}

/// A stream of frames. Dropping it unsubscribes.
pub(crate) struct Subscription {
    shared: Arc<Shared>,
    id: u64,
}

impl Subscription {
    /// Returns `false` once the node has rejected the subscription or its connection has closed.
    pub fn is_open(&self) -> bool {
        self.shared.state.lock().subscriptions.contains_key(&self.id)
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        if state.subscriptions.remove(&self.id).is_some() {
            let request = FrontierRequest::Unsubscribe { subscription: self.id };
            state.send_request(&Request::Frontier(request));
        }
    }
}

impl Shared {
    fn start_ticking(&self, state: &mut State) {
        if !std::mem::replace(&mut state.is_ticking, true) {
            self.expectation.notify_one();
        }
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
        let mut state = self.state.lock();
        state.failed_at = failure.as_ref().map(|_| state.failed_at.unwrap_or_else(Instant::now));
        state.failure = failure;
        drop(state);
        self.dialer.changed.notify_waiters();
    }

    /// A tunnel replaces a failed connection, also one in a tunnel whose follower has failed.
    async fn maintain_connection(self: Arc<Self>) {
        let mut connection = None;
        loop {
            let serve = async {
                if let Some(connection) = connection.take() {
                    self.serve_tunnel(connection).await;
                }
                self.reconnect_on_demand().await
            };
            connection = tokio::select! {
                never = serve => match never {},
                replacement = self.replace_failed_connection() => Some(replacement),
            };
            tracing::warn!(node = self.address, "reaching a leader through another node");
            self.close_connection(None);
        }
    }

    /// Serves `connection` until the usual path works, and then the connection that showed so, on
    /// which a new fault is noticed sooner than in a handshake.
    async fn serve_tunnel(&self, connection: Connection) {
        let mut usual_connection = None;
        let usual_path = async {
            usual_connection =
                Some(tunnel::reconnect_without_tunnel(&self.dialer, &self.address).await);
        };
        self.set_failure(self.serve_connection(connection, usual_path).await);
        if let Some(connection) = usual_connection {
            let better_relay = self.dialer.relays.watch_for_better_relay().await;
            self.set_failure(self.serve_connection(connection, better_relay).await);
        }
    }

    /// Returns a tunnel that has opened while the link is still failed.
    async fn replace_failed_connection(&self) -> Connection {
        loop {
            let connection = tunnel::open_tunnel(&self.dialer, self.tunnel_hints.subscribe()).await;
            if self.state.lock().failure.is_some() {
                return connection;
            }
        }
    }

    async fn reconnect_on_demand(&self) -> std::convert::Infallible {
        let (mut backoff, mut lost_at) = (None, None);
        loop {
            self.wait_for_demand(lost_at).await;
            let started_at = Instant::now();
            let better_relay = self.dialer.relays.watch_for_better_relay().await;
            let relay = self.dialer.relays.get_relay();
            let failure = match self.open_connection().await {
                Ok(connection) => {
                    let failure = self.serve_connection(connection, better_relay).await;
                    (backoff, lost_at) = (None, Some(Instant::now()));
                    failure
                }
                Err(error) => Some(error),
            };
            // A lost relay says nothing about the node, so it starts no search for other leaders.
            let Some(failure) = failure.filter(|_| !relay.is_some_and(|relay| relay.is_closed()))
            else {
                self.set_failure(None);
                continue;
            };
            tracing::debug!(%failure, "link failed");
            self.set_failure(Some(failure));
            let backoff = backoff.get_or_insert_with(|| Backoff::new(MIN_RECONNECT_DELAY));
            tokio::time::sleep_until(started_at + backoff.draw_delay()).await;
        }
    }

    /// Waits for a reason to connect. `lost_at` is when the previous connection ended.
    async fn wait_for_demand(&self, lost_at: Option<Instant>) {
        // A lease has seconds of slack, so its renewal can wait for a handshake.
        let is_eager = self.dialer.purpose == Purpose::Client
            && lost_at.is_some_and(|lost_at| lost_at.elapsed() < IDLE_RECONNECT_DURATION);
        tokio::select! {
            () = self.demand.notified() => {}
            () = tokio::time::sleep(add_jitter(IDLE_RECONNECT_INTERVAL)), if is_eager => {}
        }
    }

    async fn open_connection(&self) -> Result<Connection> {
        let hello = self.dialer.build_hello();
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
        self.check_identity(&self.state.lock(), connection.welcome())?;
        Ok(connection)
    }

    /// Returns why the connection ended, after failing its requests and subscriptions, or `None` if
    /// it was closed because `better_path` completed.
    async fn serve_connection(
        &self,
        connection: Connection,
        better_path: impl Future<Output = ()>,
    ) -> Option<Error> {
        let (coalescer, welcome) = (Coalescer::new(connection.is_relayed()), connection.welcome());
        let (mut reader, sender) = connection.split(MAX_RESPONSE_BYTES);
        {
            let mut state = self.state.lock();
            if let Err(error) = self.check_identity(&state, welcome) {
                return Some(error);
            }
            (state.sender, state.welcome, state.coalescer) =
                (Some(sender.clone()), welcome, coalescer);
        }
        self.set_failure(None);
        let failure = tokio::select! {
            Err(error) = self.receive_frames(&mut reader, &sender) => {
                let message = format!("lost the connection to {}: {error}", self.address);
                Some(Error::new(ErrorKind::Unavailable, message))
            }
            () = async { better_path.await; self.drain_requests().await } => None,
        };
        self.close_connection(failure.clone());
        failure
    }

    /// Fails the requests and the subscriptions of the connection, if there is one.
    fn close_connection(&self, failure: Option<Error>) {
        let mut state = self.state.lock();
        state.sender.as_ref().inspect(|sender| sender.close());
        let State { last_id, failed_at, expected_node, .. } = *state;
        *state = State { last_id, failure, failed_at, expected_node, ..State::default() };
    }

    /// Waits briefly for a moment at which no request would have to be sent again.
    async fn drain_requests(&self) {
        for _ in 0..DRAIN_TICKS {
            if self.state.lock().requests.is_empty() {
                return;
            }
            tokio::time::sleep(TICK_INTERVAL).await;
        }
    }

    async fn receive_frames(
        &self,
        reader: &mut FrameReader,
        sender: &FrameSender,
    ) -> std::io::Result<std::convert::Infallible> {
        let mut ticks = tokio::time::interval(TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut monitor = SilenceMonitor::default();
        let mut is_ticking = false;
        loop {
            tokio::select! {
                biased;
                result = reader.fill_buffer() => {
                    result?;
                    if monitor.record_input() {
                        self.set_failure(None);
                    }
                    while let Some(frame) = reader.take_buffered()? {
                        self.dispatch_frame(frame, reader.last_frame_bytes())?;
                    }
                }
                () = self.expectation.notified(), if !is_ticking => {
                    ticks.reset();
                    (monitor.has_input, is_ticking) = (false, true);
                }
                _ = ticks.tick(), if is_ticking => {
                    is_ticking = self.handle_tick(&mut monitor, sender)?;
                }
            }
        }
    }

    fn dispatch_frame(&self, frame: ResponseFrame, frame_bytes: usize) -> std::io::Result<()> {
        let ResponseFrame { id, result } = frame;
        let mut state = self.state.lock();
        if let Some((responder, sent_at)) = state.requests.remove(&id) {
            sent_at.inspect(|sent_at| state.coalescer.record_latency(sent_at.elapsed()));
            drop(state);
            let _ = responder.send(result);
        } else if let Some(handle_frame) = state.subscriptions.get(&id).cloned() {
            if result.is_err() {
                state.subscriptions.remove(&id);
            }
            drop(state);
            handle_frame(result, frame_bytes);
        } else if let (0, Err(Rejection::Failed(error))) = (id, result) {
            return Err(std::io::Error::other(error));
        }
        Ok(())
    }

    /// Pings, suspects or gives up on a silent node. Returns whether a response is still expected.
    fn handle_tick(
        &self,
        monitor: &mut SilenceMonitor,
        sender: &FrameSender,
    ) -> std::io::Result<bool> {
        let mut state = self.state.lock();
        let has_requests = !state.requests.is_empty();
        if !has_requests && state.subscriptions.is_empty() {
            state.is_ticking = false;
            return Ok(false);
        }
        if !monitor.has_input {
            self.dialer.relays.report_silence();
        }
        match monitor.handle_tick(has_requests, sender.queued_bytes()) {
            Verdict::Wait => {}
            Verdict::Ping => drop(state.send_request(&Request::Admin(AdminRequest::Ping))),
            Verdict::Suspect => {
                drop(state);
                self.set_failure(Some(self.describe_silence()));
            }
            Verdict::Close => return Err(std::io::ErrorKind::TimedOut.into()),
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn borrow_request_with_encoding_of_frame() {
        let request = Request::Admin(AdminRequest::Ping);
        let borrowed = postcard::to_stdvec(&(7u64, &request)).unwrap();
        let frame = jovial_proto::RequestFrame { id: 7, request };
        assert_eq!(borrowed, postcard::to_stdvec(&frame).unwrap());
    }
}
