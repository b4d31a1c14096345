//! Calls through mock gateways, in virtual time.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use jovial_net::{Purpose, Security, Transport, Welcome};
use jovial_proto::control::{ControlResponse, NodeEntry, NodeState, Topology};
use jovial_proto::data::{Attempt, DataRequest, DataResponse, TransactionPart};
use jovial_proto::{LeaseToken, Rejection, Request, RequestFrame, Response, ResponseFrame};
use jovial_types::limits::MAX_FRAME_BYTES;
use jovial_types::{
    CollectionId, Error, ErrorKind, GroupId, LeaseId, NodeId, Result, RowsBuilder, Timestamp,
};
use parking_lot::Mutex;
use tokio::io::DuplexStream;
use tokio::runtime::Handle;
use tokio::time::Instant;

use super::{Call, Connector, OverloadPolicy, Router};
use crate::ClientConfig;
use crate::retry::Effect;

const STALL_MILLIS: u64 = 3000;

/// Two nodes. The first that gets a commit answers it after `STALL_MILLIS`.
#[derive(Clone, Debug, Default)]
struct MockGateways {
    /// If set, every commit is refused with this retry-after.
    retry_after: Option<Duration>,
    /// The timeout of each commit that has arrived.
    timeouts_ms: Arc<Mutex<Vec<u32>>>,
    stalled_node: Arc<OnceLock<NodeId>>,
    /// The durations of a service check on that node, and on the other.
    check_millis: (u64, u64),
}

impl MockGateways {
    async fn connect_router(&self) -> Arc<Router> {
        let mut config = ClientConfig::new(["node-1:1"]);
        config.connector = Arc::new(self.clone());
        let router = Router::new(config, Purpose::Client, Handle::current());
        router.refresh_topology(Duration::from_secs(1)).await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        router
    }

    async fn serve_connection(self, node: NodeId, stream: DuplexStream) -> Option<()> {
        let incoming = jovial_net::accept(stream, &Security::plaintext()).await.ok()?;
        let connection = incoming.welcome(Welcome { cluster_id: Some(0), node: Some(node) }).await;
        let (mut reader, sender) = connection.ok()?.split(MAX_FRAME_BYTES);
        loop {
            let RequestFrame { id, timeout_ms, request } = reader.receive().await.ok()?;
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
            let sender = sender.clone();
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(delay_millis)).await;
                sender.send(&ResponseFrame::new(id, Ok(response))).ok()
            });
        }
    }
}

impl Connector for MockGateways {
    fn open_transport<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Transport>> {
        let node = build_topology().find_node(address).unwrap().id;
        let (client_end, node_end) = tokio::io::duplex(1 << 20);
        tokio::spawn(self.clone().serve_connection(node, node_end));
        Box::pin(std::future::ready(Ok(client_end.into())))
    }
}

fn build_topology() -> Topology {
    let build_entry = |id| NodeEntry {
        id: NodeId(id),
        address: format!("node-{id}:1"),
        zone: String::new(),
        state: NodeState::Active,
    };
    Topology { nodes: [1, 2].map(build_entry).into(), ..Topology::default() }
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
async fn send_no_waiting_call_in_second_half_of_timeout() {
    let (gateways, timeout) = (MockGateways::default(), Duration::from_secs(2));
    let router = gateways.connect_router().await;
    let results =
        join_all((0..1000).map(|_| run_commit(&router, OverloadPolicy::Fail, timeout))).await;
    let sent_count = gateways.timeouts_ms.lock().len();
    assert_eq!(sent_count, 86);
    assert_eq!(results[..sent_count], vec![(Some(ErrorKind::Indeterminate), timeout); sent_count]);
    assert!(
        results[sent_count..].iter().all(|it| *it == (Some(ErrorKind::Overloaded), timeout / 2))
    );
}
