//! Calls through mock gateways, in virtual time.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use jovial_net::{Purpose, Security, Transport, Welcome};
use jovial_proto::control::{ControlResponse, NodeEntry, NodeState, Topology};
use jovial_proto::data::{Attempt, DataRequest, DataResponse, Mutation, TransactionPart};
use jovial_proto::{LeaseToken, Rejection, Request, RequestFrame, Response, ResponseFrame};
use jovial_types::limits::MAX_FRAME_BYTES;
use jovial_types::{
    CollectionId, Error, ErrorKind, GroupId, LeaseId, NodeId, Result, RowsBuilder, Timestamp,
};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::runtime::Handle;
use tokio::time::Instant;

use super::suspicion::ProbeKind;
use super::{Call, Connector, OverloadPolicy, Router};
use crate::ClientConfig;
use crate::retry::Effect;

const NODE_COUNT: u32 = 12;
const STALL_MILLIS: u64 = 3000;

/// Nodes in three zones. The first that gets a commit answers it after `STALL_MILLIS`.
#[derive(Clone, Debug, Default)]
struct MockGateways {
    /// If set, every commit is refused with this retry-after.
    retry_after: Option<Duration>,
    /// The timeout of each commit that has arrived.
    timeouts_ms: Arc<Mutex<Vec<u32>>>,
    stalled_node: Arc<OnceLock<NodeId>>,
    /// The durations of a service check on that node, and on the other.
    check_millis: (u64, u64),
    /// The nodes that read nothing, and until when.
    freezes: Arc<Mutex<BTreeMap<NodeId, Instant>>>,
    /// If set, every answer of every node is delayed by a random time up to this.
    max_queue_delay: Arc<Mutex<Duration>>,
    /// If set, what the client sends on all its connections passes at this rate together.
    uplink: Option<Arc<Uplink>>,
    dial_count: Arc<AtomicUsize>,
    /// That of the client's random choices.
    seed: u64,
}

#[derive(Debug)]
struct Uplink {
    bytes_per_sec: f64,
    /// Locked while a packet passes.
    turn: tokio::sync::Mutex<()>,
}

impl Uplink {
    /// Returns the node's end. `stream` buffers a whole backlog, as a socket does.
    fn limit_stream(self: Arc<Self>, stream: DuplexStream) -> DuplexStream {
        let (near_end, node_end) = tokio::io::duplex(1 << 20);
        let (mut requests, mut to_client) = tokio::io::split(stream);
        let (mut responses, mut to_node) = tokio::io::split(near_end);
        tokio::spawn(async move { tokio::io::copy(&mut responses, &mut to_client).await });
        tokio::spawn(async move {
            let mut packet = [0; 4096];
            while let Ok(byte_count @ 1..) = requests.read(&mut packet).await {
                let _turn = self.turn.lock().await;
                let duration = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_sec);
                tokio::time::sleep(duration).await;
                let _ = to_node.write_all(&packet[..byte_count]).await;
            }
        });
        node_end
    }
}

impl MockGateways {
    async fn connect_router(&self) -> Arc<Router> {
        crate::random::seed_current_thread(self.seed);
        let mut config = ClientConfig::new(["node-1:1"]);
        config.connector = Arc::new(self.clone());
        let router = Router::new(config, Purpose::Client, Handle::current());
        router.refresh_topology(Duration::from_secs(1)).await.unwrap();
        tokio::time::sleep(Duration::from_secs(5)).await;
        router
    }

    fn freeze_nodes(&self, nodes: impl IntoIterator<Item = NodeId>, duration: Duration) {
        self.freezes.lock().extend(nodes.into_iter().map(|node| (node, Instant::now() + duration)));
    }

    async fn wait_while_frozen(&self, node: NodeId) {
        let resume_at = self.freezes.lock().get(&node).copied();
        if let Some(resume_at) = resume_at {
            tokio::time::sleep_until(resume_at).await;
        }
    }

    async fn serve_connection(self, node: NodeId, stream: DuplexStream) -> Option<()> {
        let dial_index = self.dial_count.fetch_add(1, Ordering::Relaxed);
        let mut generator = StdRng::seed_from_u64(dial_index as u64);
        self.wait_while_frozen(node).await;
        let incoming = jovial_net::accept(stream, &Security::plaintext()).await.ok()?;
        let connection = incoming.welcome(Welcome { cluster_id: Some(0), node: Some(node) }).await;
        let (mut reader, sender) = connection.ok()?.split(MAX_FRAME_BYTES);
        reader.enable_progress_frames(sender.clone());
        loop {
            let RequestFrame { id, timeout_ms, request } = reader.receive().await.ok()?;
            self.wait_while_frozen(node).await;
            if let Request::Data(DataRequest::Commit { .. }) = request {
                self.timeouts_ms.lock().push(timeout_ms);
                if let Some(retry_after) = self.retry_after {
                    let refusal = Rejection::Failed(Error::overloaded("busy", retry_after));
                    sender.send(&ResponseFrame::new(id, Err(refusal))).ok()?;
                    continue;
                }
            }
            let delay_millis = match request {
                Request::Data(DataRequest::Commit { .. }) => {
                    STALL_MILLIS * u64::from(*self.stalled_node.get_or_init(|| node) == node)
                }
                Request::Data(_) if self.stalled_node.get() == Some(&node) => self.check_millis.0,
                Request::Data(_) => self.check_millis.1,
                _ => 0,
            };
            let response = match request {
                Request::Control(_) => {
                    Response::Control(ControlResponse::Topology(build_topology()))
                }
                _ => Response::Data(DataResponse::Timestamp(Timestamp::MIN)),
            };
            let queue_delay = self.max_queue_delay.lock().mul_f64(generator.random());
            let sender = sender.clone();
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(delay_millis) + queue_delay).await;
                sender.send(&ResponseFrame::new(id, Ok(response))).ok()
            });
        }
    }
}

impl Connector for MockGateways {
    fn open_transport<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Transport>> {
        let node = build_topology().find_node(address).unwrap().id;
        let (client_end, mut node_end) = tokio::io::duplex(4 << 20);
        if let Some(uplink) = self.uplink.clone() {
            node_end = uplink.limit_stream(node_end);
        }
        tokio::spawn(self.clone().serve_connection(node, node_end));
        Box::pin(std::future::ready(Ok(client_end.into())))
    }
}

fn build_topology() -> Topology {
    let build_entry = |id| NodeEntry {
        id: NodeId(id),
        address: format!("node-{id}:1"),
        zone: (id % 3).to_string(),
        state: NodeState::Active,
    };
    Topology { nodes: (1..=NODE_COUNT).map(build_entry).collect(), ..Topology::default() }
}

fn build_commit(value_bytes: usize) -> Request {
    let mut rows = RowsBuilder::default();
    rows.push(b"key", &vec![0; value_bytes], 1);
    let writes = vec![(CollectionId(1), rows.finish())];
    let lease_token = LeaseToken { lease: LeaseId(1), expiry: Timestamp::MAX, signature: [0; 16] };
    Request::Data(DataRequest::Commit {
        attempt: Attempt { lease_token, sequence: 1, watermark: 1 },
        parts: vec![TransactionPart { writes, ..TransactionPart::default() }],
    })
}

#[tokio::test(start_paused = true)]
async fn resend_only_small_commit_from_slow_gateway_to_prompt_one() {
    for (value_bytes, check_millis, is_resent) in [
        (100, (400, 0), true),
        (100_000, (400, 0), false),
        (100, (400, 400), false),
        (100, (0, 0), false),
    ] {
        let router = MockGateways { check_millis, ..Default::default() }.connect_router().await;
        let started_at = Instant::now();
        let call = Call::new(GroupId(2), Effect::Sequenced, started_at + Duration::from_secs(10));
        router.call(call, &mut build_commit(value_bytes), |_| {}).await.unwrap();
        assert_eq!(
            started_at.elapsed() < Duration::from_millis(STALL_MILLIS),
            is_resent,
            "value_bytes={value_bytes}, check_millis={check_millis:?}"
        );
    }
}

/// Returns the kind of the call's error, if it has one, and its latency.
async fn run_commit(
    router: &Arc<Router>,
    policy: OverloadPolicy,
    timeout: Duration,
) -> (Option<ErrorKind>, Duration) {
    let started_at = Instant::now();
    let call = Call::new(GroupId(2), Effect::Sequenced, started_at + timeout).with_policy(policy);
    let result = router.call(call, &mut build_commit(1), |_| {}).await;
    (result.err().map(|failure| Error::from(failure).kind), started_at.elapsed())
}

/// Returns nodes that delay no commit by themselves, and a router that has settled on its gateways.
async fn connect_to_prompt_nodes(seed: u64) -> (MockGateways, Arc<Router>) {
    let gateways =
        MockGateways { stalled_node: Arc::new(NodeId(0).into()), seed, ..Default::default() };
    let router = gateways.connect_router().await;
    gateways.dial_count.store(0, Ordering::Relaxed);
    (gateways, router)
}

/// Starts a commit every 50 ms for `duration`. Returns the longest latency.
async fn run_commits(router: &Arc<Router>, duration: Duration) -> Duration {
    let commits = (0..duration.as_millis() as u64 / 50).map(async |index| {
        tokio::time::sleep(Duration::from_millis(50 * index)).await;
        let (kind, latency) = run_commit(router, OverloadPolicy::Wait, 20 * duration).await;
        assert_eq!(kind, None);
        latency
    });
    join_all(commits).await.into_iter().max().unwrap()
}

/// Freezes each gateway in turn, with its zone if `is_zone`. Returns the longest latency of a commit.
async fn measure_latency_beside_frozen_gateway(is_zone: bool) -> Duration {
    let mut max_latency = Duration::ZERO;
    for (seed, index) in (0..8).flat_map(|seed| (0..3).map(move |index| (seed, index))) {
        let (gateways, router) = connect_to_prompt_nodes(seed).await;
        let NodeId(frozen) = router.list_gateways()[index].node;
        let is_frozen = |id: &u32| *id == frozen || is_zone && id % 3 == frozen % 3;
        let nodes = (1..=NODE_COUNT).filter(is_frozen).map(NodeId);
        gateways.freeze_nodes(nodes, Duration::from_secs(60));
        max_latency = max_latency.max(run_commits(&router, Duration::from_secs(2)).await);
        assert_eq!(gateways.dial_count.load(Ordering::Relaxed), 0, "seed={seed}, index={index}");
    }
    max_latency
}

#[tokio::test(start_paused = true)]
async fn leave_frozen_node_or_zone_without_dial() {
    for (is_zone, max_latency_ms) in [(false, 70), (true, 100)] {
        let latency = measure_latency_beside_frozen_gateway(is_zone).await;
        assert!(latency.as_millis() < max_latency_ms, "is_zone={is_zone}, latency={latency:?}");
    }
}

/// An open bug: a call may first move to the other gateway in the frozen zone.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a frozen zone took longer to leave than a frozen node")]
async fn leave_frozen_zone_as_soon_as_frozen_node() {
    let latency = measure_latency_beside_frozen_gateway(true).await;
    assert!(latency.as_millis() < 70, "a frozen zone took longer to leave than a frozen node");
}

#[tokio::test(start_paused = true)]
async fn find_only_node_that_is_not_frozen() {
    let (gateways, router) = connect_to_prompt_nodes(0).await;
    let is_gateway = |node: &NodeId| router.list_gateways().iter().any(|it| it.node == *node);
    let nodes = || (1..=NODE_COUNT).map(NodeId);
    let live_node = nodes().find(|node| !is_gateway(node)).unwrap();
    gateways.freeze_nodes(nodes().filter(|node| *node != live_node), Duration::from_secs(600));
    run_commits(&router, Duration::from_secs(10)).await;
}

#[tokio::test(start_paused = true)]
async fn dial_once_at_most_while_all_nodes_stall() {
    let (gateways, router) = connect_to_prompt_nodes(0).await;
    gateways.freeze_nodes((1..=NODE_COUNT).map(NodeId), Duration::from_secs(3));
    run_commits(&router, Duration::from_secs(10)).await;
    let dial_count = gateways.dial_count.load(Ordering::Relaxed);
    let send_count = gateways.timeouts_ms.lock().len();
    assert!(dial_count <= 1 && send_count <= 202, "{dial_count} dials, {send_count} sends");
}

#[tokio::test(start_paused = true)]
async fn keep_gateways_while_all_nodes_queue() {
    for (max_delay_ms, max_send_count) in [(100, 1212), (500, 1260), (2000, 1380)] {
        let (gateways, router) = connect_to_prompt_nodes(0).await;
        *gateways.max_queue_delay.lock() = Duration::from_millis(max_delay_ms);
        run_commits(&router, Duration::from_secs(60)).await;
        let dial_count = gateways.dial_count.load(Ordering::Relaxed);
        let send_count = gateways.timeouts_ms.lock().len();
        assert!(
            dial_count <= 1 && send_count <= max_send_count,
            "max_delay_ms={max_delay_ms}: {dial_count} dials, {send_count} sends of 1200 commits"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn end_call_that_is_always_refused_by_its_policy() {
    use OverloadPolicy::{Fail, Persist, Wait};
    // 100 calls at once. Each range is that of their sends together.
    for (policy, retry_after_ms, expected_counts) in [
        (Fail, 20, 200..223),
        (Fail, 1000, 100..101),
        (Wait, 1000, 100..101),
        (Wait, 20, 2000..6000),
        (Persist, 1000, 300..600),
    ] {
        let retry_after = Some(Duration::from_millis(retry_after_ms));
        let gateways = MockGateways { retry_after, ..Default::default() };
        let router = gateways.connect_router().await;
        let results =
            join_all((0..100).map(|_| run_commit(&router, policy, Duration::from_secs(10)))).await;
        assert!(results.iter().all(|(kind, _)| *kind == Some(ErrorKind::Overloaded)));
        let timeouts_ms = gateways.timeouts_ms.lock();
        assert!(expected_counts.contains(&timeouts_ms.len()), "{policy:?}: {}", timeouts_ms.len());
        assert!(timeouts_ms.iter().all(|it| (4000..=10_000).contains(it)), "{timeouts_ms:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn send_no_waiting_call_in_last_quarter_of_timeout() {
    let (gateways, timeout) = (MockGateways::default(), Duration::from_secs(2));
    let router = gateways.connect_router().await;
    let results =
        join_all((0..1000).map(|_| run_commit(&router, OverloadPolicy::Fail, timeout))).await;
    let sent_count = gateways.timeouts_ms.lock().len();
    assert_eq!(sent_count, 86);
    assert_eq!(results[..sent_count], vec![(Some(ErrorKind::Indeterminate), timeout); sent_count]);
    assert!(
        results[sent_count..]
            .iter()
            .all(|it| *it == (Some(ErrorKind::Overloaded), timeout * 3 / 4))
    );
}

#[tokio::test(start_paused = true)]
async fn check_service_for_late_advance_only_after_its_deferral() {
    for (latency_millis, expected) in [(250, false), (350, true)] {
        let gateways = MockGateways { check_millis: (0, latency_millis), ..Default::default() };
        let router = gateways.connect_router().await;
        let Request::Data(DataRequest::Commit { attempt, .. }) = build_commit(1) else { panic!() };
        let (partition, mutation) = (GroupId(2), Mutation::AdvanceSources(Vec::new()));
        let mut request = Request::Data(DataRequest::Mutate { partition, attempt, mutation });
        let call = Call::new(partition, Effect::Sequenced, Instant::now() + Duration::from_secs(9));
        router.call(call, &mut request, |_| {}).await.unwrap();
        let is_checking = router.list_gateways().iter().any(|gateway| {
            gateway.link.get_status().probes.unwrap()[ProbeKind::Service as usize].is_pending
        });
        assert_eq!(is_checking, expected, "latency_millis={latency_millis}");
    }
}

async fn connect_over_uplink(bytes_per_sec: f64) -> (MockGateways, Arc<Router>) {
    let uplink = Some(Arc::new(Uplink { bytes_per_sec, turn: Default::default() }));
    let gateways =
        MockGateways { stalled_node: Arc::new(NodeId(0).into()), uplink, ..Default::default() };
    let router = gateways.connect_router().await;
    (gateways, router)
}

#[tokio::test(start_paused = true)]
async fn send_each_request_once_over_narrow_uplink() {
    for (bytes_per_sec, value_bytes, commit_count) in
        [(1.5e6, 3_500_000, 1), (250e3, 1_000_000, 1), (500e3, 48_000, 32)]
    {
        let (gateways, router) = connect_over_uplink(bytes_per_sec).await;
        let call =
            Call::new(GroupId(2), Effect::Sequenced, Instant::now() + Duration::from_secs(10));
        let commit =
            async |_| router.call(call, &mut build_commit(value_bytes), |_| {}).await.is_ok();
        let results = join_all((0..commit_count).map(commit)).await;
        assert_eq!(results, vec![true; commit_count], "value_bytes={value_bytes}");
        // A copy may still be on its way.
        tokio::time::sleep(Duration::from_secs(30)).await;
        assert_eq!(gateways.timeouts_ms.lock().len(), commit_count, "value_bytes={value_bytes}");
    }
}
