//! A stateless process that carries the connections of many clients to each store node on one link.
//!
//! A small node is limited by packets, and a client's own connection rarely has two requests for one
//! packet. On a relay's link, the requests of all its clients share packets, and so do the replies.
//!
//! The relay copies bytes between channels. It cannot read them, because TLS is end to end.

mod directory;
mod links;
mod metrics;
mod readiness;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::ensure;
use futures::TryFutureExt;
use jovial_net::relay::{GREETING_BYTE, MAX_CLIENT_CHANNELS, answer_route};
use jovial_net::{
    AddressMap, Channel, Connection, FairPool, Multiplexer, Purpose, Role, Security, Welcome,
    raise_descriptor_limit,
};
use jovial_types::{Error, ErrorKind, Result};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use self::directory::NodeDirectory;
use self::links::NodeLinks;
use self::metrics::METRICS;
pub use self::metrics::register_relay_metrics;
pub use self::readiness::get_unready_reason;
use self::readiness::track_readiness;

/// A client wakes once for what many nodes send in this time, or in half of their own interval.
const MIN_CLIENT_SEND_INTERVAL: Duration = Duration::from_millis(1);
const ADJUSTMENT_INTERVAL: Duration = Duration::from_secs(2);
const MAX_CLIENT_CONNECTIONS: usize = 16_384;
/// Each further thread adds wake-ups between threads.
const CORES_PER_DATA_THREAD: usize = 4;
const MAX_DATA_THREAD_COUNT: usize = 4;

/// The settings of a relay.
#[derive(Clone, Debug)]
pub struct RelayConfig {
    /// The `HOST:PORT` to listen on.
    pub listen: String,
    /// Store nodes to ask for the others.
    pub store: Vec<String>,
    /// The only cluster to serve. Without it, `store` decides.
    pub cluster_id: Option<u64>,
    pub security: Security,
    pub address_map: AddressMap,
}

/// Threads and their links to the nodes. Heartbeats have their own, so that load cannot delay them.
struct Lane {
    /// Clients are spread over them. A link is served by the thread whose client first needed it.
    runtimes: Vec<Handle>,
    next_runtime_index: AtomicUsize,
    links: NodeLinks,
}

struct Relay {
    security: Security,
    /// Runs the handshakes, so that a backlog of them delays no greeting.
    handshake_runtime: Handle,
    data: Arc<Lane>,
    heartbeat: Arc<Lane>,
    client_connections: FairPool,
}

/// Serves until it fails to start. Its threads are never joined, so the caller must then exit.
pub async fn run_relay(config: RelayConfig) -> anyhow::Result<()> {
    let principal = config.security.get_principal();
    ensure!(
        matches!(principal.role, Role::Relay | Role::Local),
        "a relay needs a credential of role relay, not {principal}"
    );
    // The other half is for handshakes and for the links to the nodes.
    let max_client_count = (raise_descriptor_limit() as usize / 2).min(MAX_CLIENT_CONNECTIONS);
    let socket = config.security.listen(&config.listen).await?;
    let is_tls_enabled = config.security.directory().is_some();
    tracing::info!(address = config.listen, is_tls_enabled, "listening");

    let security = config.security.clone();
    let directory = Arc::new(NodeDirectory::new(config));
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let thread_count = (core_count / CORES_PER_DATA_THREAD).clamp(1, MAX_DATA_THREAD_COUNT);
    let relay = Arc::new(Relay {
        security,
        handshake_runtime: jovial_net::start_runtime("handshake")?,
        data: Lane::start("data", thread_count, NodeLinks::new(directory.clone(), false))?,
        heartbeat: Lane::start("heartbeat", 1, NodeLinks::new(directory.clone(), true))?,
        client_connections: FairPool::new(max_client_count),
    });
    let data_lane = relay.data.clone();
    let accept_client = move |socket| relay.clone().accept_client(socket);
    tokio::join!(
        jovial_net::accept_sockets(socket, &[GREETING_BYTE], accept_client),
        track_readiness(&data_lane.links, &directory),
    );
    Ok(())
}

impl Relay {
    async fn accept_client(self: Arc<Self>, socket: TcpStream) -> Result<()> {
        let handshake = self.handshake_runtime.spawn(self.clone().complete_handshake(socket));
        AbortOnDropHandle::new(handshake)
            .await
            .expect("the handshake neither panics nor is aborted")
            .inspect_err(|error| METRICS.record_refusal(error))
    }

    async fn complete_handshake(self: Arc<Self>, socket: TcpStream) -> Result<()> {
        let incoming = jovial_net::accept(socket, &self.security).await?;
        let admit = || {
            let lane = match incoming.hello.purpose {
                Purpose::Client => self.data.clone(),
                Purpose::Heartbeat | Purpose::Renewal => self.heartbeat.clone(),
                _ => return Err(Error::new(ErrorKind::Denied, "a relay serves clients only")),
            };
            let permit = self.client_connections.acquire(&incoming.principal, 1, "connections")?;
            Ok((lane, permit))
        };
        let (lane, permit) = match admit() {
            Ok(admission) => admission,
            Err(error) => {
                incoming.refuse(&error).await;
                return Err(error);
            }
        };
        let connection = incoming.welcome(Welcome::default()).await?;
        jovial_net::serve_on(&lane.choose_runtime(), connection, async move |connection| {
            lane.serve_client(connection).await;
            drop(permit);
        });
        Ok(())
    }
}

impl Lane {
    fn start(name: &str, thread_count: usize, links: NodeLinks) -> std::io::Result<Arc<Self>> {
        let runtimes = (0..thread_count).map(|_| jovial_net::start_runtime(name));
        let runtimes = runtimes.collect::<Result<_, _>>()?;
        Ok(Arc::new(Self { runtimes, next_runtime_index: AtomicUsize::new(0), links }))
    }

    fn choose_runtime(&self) -> Handle {
        let index = self.next_runtime_index.fetch_add(1, Ordering::Relaxed);
        self.runtimes[index % self.runtimes.len()].clone()
    }

    async fn serve_client(self: Arc<Self>, mut connection: Connection) {
        if connection.enable_keepalive().is_err() {
            return;
        }
        let (client, demultiplexer) =
            Multiplexer::start(connection, MAX_CLIENT_CHANNELS, &Handle::current());
        let adjust_interval = async {
            loop {
                let interval = self.links.compute_send_interval() / 2;
                client.set_send_interval(interval.max(MIN_CLIENT_SEND_INTERVAL));
                tokio::time::sleep(ADJUSTMENT_INTERVAL).await;
            }
        };
        let accept = |channel| drop(tokio::spawn(self.clone().serve_channel(channel)));
        METRICS.client_connections.inc();
        tokio::select! {
            error = demultiplexer.accept_channels(accept) => {
                tracing::debug!(%error, "a client's connection ended")
            }
            () = adjust_interval => {}
        }
        METRICS.client_connections.dec();
    }

    async fn serve_channel(self: Arc<Self>, mut channel: Channel) {
        let route = answer_route(&mut channel, |address| self.links.open_channel(address))
            .inspect_err(|error| METRICS.record_refusal(error));
        if let Some(upstream) = jovial_net::run_handshake("a client", Box::pin(route)).await {
            let counters = [&METRICS.client_bytes, &METRICS.node_bytes];
            let count_input =
                counters.map(|counter| move |byte_count| _ = counter.inc_by(byte_count));
            METRICS.channels.inc();
            channel.splice(upstream, count_input).await;
            METRICS.channels.dec();
        }
    }
}
