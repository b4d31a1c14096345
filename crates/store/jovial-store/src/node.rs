//! The life of a store process: listen, get an identity, serve, hand over.

use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jovial_cluster::AdminClient;
use jovial_core::PlaneKind;
use jovial_net::{AddressMap, Role, Security, raise_descriptor_limit, start_runtime};
use jovial_proto::activity::{ActivityListing, ActivityQuery};
use jovial_proto::admin::NodeStatus;
use jovial_types::{Error, ErrorKind};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::batching::Batching;
use crate::client_limits::ClientLimits;
use crate::clock::Clock;
use crate::counters::Counters;
use crate::directory::DataDirectory;
use crate::join::{self, Initializer};
use crate::member::Member;
use crate::plane::PlaneMailboxes;
use crate::timestamp_marker::TimestampMarker;
use crate::{StoreConfig, listener};

/// The timeout of a request to a seed.
const SEED_TIMEOUT: Duration = Duration::from_secs(1);

/// What a process has from its start, even while it is blank.
pub struct Node {
    pub config: StoreConfig,
    pub directory: DataDirectory,
    pub timestamp_marker: Arc<TimestampMarker>,
    /// Has the node's credential and address map.
    pub seed_client: AdminClient,
    pub instance_id: u64,
    pub clock: Clock,
    pub counters: Arc<Counters>,
    pub batching: Arc<Batching>,
    pub client_limits: Arc<ClientLimits>,
    pub client_connection_count: AtomicU64,
    pub relayed_connection_count: AtomicU64,
    pub versions: Arc<crate::listener::versions::Versions>,
    pub runtimes: Runtimes,
    pub planes: PlaneMailboxes,
    pub initializer: Initializer,
    /// Whether other nodes reach the advertised address. `None` until the first check has ended.
    pub reachability: Mutex<Option<Result<(), String>>>,
    /// Set once the node has an identity and has opened its disk.
    pub member: OnceLock<Arc<Member>>,
}

/// Gives other threads of the process the status of the node, without a connection.
#[derive(Clone, Default)]
pub struct NodeHandle(Arc<OnceLock<Arc<Node>>>);

impl NodeHandle {
    pub async fn get_status(self) -> Result<NodeStatus, Error> {
        self.run(|node| async move { crate::admin::get_node_status(&node).await }).await
    }

    pub async fn list_activity(self, query: ActivityQuery) -> Result<ActivityListing, Error> {
        self.run(|node| async move { crate::admin::list_activity(&node, query).await }).await?
    }

    /// Runs on the node's main thread, as a client's request does. Has no timeout.
    async fn run<F>(self, create_task: impl FnOnce(Arc<Node>) -> F) -> Result<F::Output, Error>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let describe = |message| Error::new(ErrorKind::Unavailable, message);
        let node = self.0.get().cloned().ok_or_else(|| describe("the node is starting"))?;
        let task = node.runtimes.main.clone().spawn(create_task(node));
        task.await.map_err(|_| describe("the node is stopping"))
    }
}

/// One single-threaded runtime per thread, so that no task waits behind another thread's work.
pub struct Runtimes {
    pub main: Handle,
    pub control: Handle,
    pub data: Handle,
    /// Writes to relays at their pace.
    pub relay_writer: Handle,
    pub frontier: Handle,
    pub link: Handle,
    pub clients: Vec<Handle>,
    /// Spreads client connections over `clients`.
    pub next_client_index: AtomicUsize,
}

impl Runtimes {
    fn start(config: &StoreConfig, batching: &Arc<Batching>) -> Result<Self> {
        let data = batching.start_runtime(PlaneKind::Data, "data")?;
        let select_runtime = |name| match config.is_data_thread_shared() {
            true => Ok(data.clone()),
            false => start_runtime(name),
        };
        Ok(Self {
            main: Handle::current(),
            next_client_index: AtomicUsize::new(0),
            control: batching.start_runtime(PlaneKind::Control, "control")?,
            relay_writer: select_runtime("relay-writer")?,
            frontier: select_runtime(crate::frontier::THREAD_NAME)?,
            link: select_runtime("link")?,
            clients: (0..config.client_threads.max(1))
                .map(|_| select_runtime("client"))
                .collect::<Result<_, _>>()?,
            data,
        })
    }
}

/// Runs a store node until `stop` completes and its leaderships are handed over, or until it fails.
///
/// The node's threads are never joined, so the caller must exit the process afterwards. A panic on
/// any thread aborts the process.
pub async fn run_store(
    config: StoreConfig,
    security: Security,
    address_map: AddressMap,
    handle: NodeHandle,
    stop: impl Future<Output = ()>,
) -> Result<()> {
    config.validate()?;
    let principal = security.get_principal();
    ensure!(
        matches!(principal.role, Role::Store | Role::Local),
        "a store node needs a credential of role store, not {principal}"
    );
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report_panic(panic);
        std::process::abort();
    }));
    let client_limits = Arc::new(ClientLimits::new(&config, raise_descriptor_limit()));

    let directory =
        DataDirectory::open(config.data_dir.as_ref().context("--data-dir is required")?)?;
    let socket = security.listen(&config.listen).await?;
    tracing::info!(
        address = config.listen,
        is_tls_enabled = security.directory().is_some(),
        "listening"
    );
    let timestamp_marker =
        TimestampMarker::open(&config.marker_dir, &config.get_node_address().address)?;
    let clock = Clock::start();
    let batching = Arc::new(Batching::new(clock, !config.is_data_thread_shared()));
    let node = Arc::new(Node {
        runtimes: Runtimes::start(&config, &batching)?,
        planes: PlaneMailboxes::default(),
        initializer: Initializer::new(directory.read_identity()?.is_none()),
        config,
        directory,
        timestamp_marker: Arc::new(timestamp_marker),
        seed_client: AdminClient::new(security, address_map, SEED_TIMEOUT),
        instance_id: rand::random(),
        clock,
        counters: Arc::default(),
        batching,
        client_limits,
        client_connection_count: AtomicU64::new(0),
        relayed_connection_count: AtomicU64::new(0),
        versions: Arc::default(),
        reachability: Mutex::default(),
        member: OnceLock::new(),
    });
    handle.0.get_or_init(|| node.clone());
    tokio::spawn(listener::accept_connections(node.clone(), socket));

    let mut serve = std::pin::pin!(async {
        let (identity, topology) = join::establish_identity(&node).await?;
        crate::listener::versions::ensure_supported(&topology)?;
        crate::listener::versions::adopt_cluster_version(&node, &identity, &topology);
        Member::run(&node, identity, topology).await
    });
    let hand_over = async {
        stop.await;
        if let Some(member) = node.member.get() {
            member.hand_over_leaderships().await;
        }
    };
    tokio::select! {
        result = &mut serve => result?,
        result = join::monitor_membership(&node) => result?,
        () = hand_over => {}
    }
    tracing::info!("stopped");
    Ok(())
}

impl Node {
    /// Returns why `member` is not set.
    pub fn describe_absent_member(&self) -> &'static str {
        if self.initializer.is_blank() {
            "the node belongs to no cluster yet: run `jovial init`, or start it with --join"
        } else {
            "the node is starting"
        }
    }
}
