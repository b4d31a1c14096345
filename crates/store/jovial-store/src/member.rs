//! A node that belongs to a cluster: its disk, its planes and the threads around them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use jovial_core::control::ControlPlane;
use jovial_core::data::DataPlane;
use jovial_core::gateway::{AdmissionLimits, RequestFilter};
use jovial_core::replica::{GroupStatus, LogCommand, NodeConfig, RestoredState};
use jovial_core::storage::StorageEvent;
use jovial_core::timeline::ValueBound;
use jovial_core::{Input, PlaneKind};
use jovial_log::{Log, LogConfig, OpenedLog};
use jovial_proto::control::{ClusterSecret, Topology};
use jovial_storage::Engine;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tokio::task::spawn_blocking;

use crate::batching::Batching;
use crate::clock::Clock;
use crate::dialer::Dialer;
use crate::directory::Identity;
use crate::erasure::erase_dropped_tenants;
use crate::fitness::monitor_fitness;
use crate::frontier::{FrontierDriver, FrontierEvent};
use crate::load::{collect_traffic, measure_load};
use crate::log_writer::run_log_writer;
use crate::mailbox::Mailbox;
use crate::memory::{STATE_SHARE_DIVISOR, monitor_memory};
use crate::node::Node;
use crate::offload::run_offloadable;
use crate::plane::{PlaneDriver, PlaneMailboxes};
use crate::reads::ReadPool;
use crate::snapshot::SnapshotSender;
use crate::timestamp_marker::TimestampMarker;

/// The longest that a stopping node waits for others to take its leaderships.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a stopping node redirects clients after its last leadership has moved.
const REDIRECT_PERIOD: Duration = Duration::from_millis(100);

pub struct Member {
    pub clock: Clock,
    pub batching: Arc<Batching>,
    pub dialer: Arc<Dialer>,
    pub planes: PlaneMailboxes,
    pub engine: Arc<Engine>,
    pub timestamp_marker: Arc<TimestampMarker>,
    pub request_filter: RequestFilter,
    pub reads: ReadPool,
    pub snapshots: Arc<SnapshotSender>,
    pub log_commands: Mailbox<LogCommand>,
    /// Asks the log's thread for an erasure. That thread clears it when the erasure is complete.
    pub is_log_erasure_due: AtomicBool,
    pub frontier_events: Mailbox<FrontierEvent>,
    /// Reads the links of the data plane while its thread is busy.
    pub link_runtime: Handle,
    pub topology: watch::Sender<Topology>,
    /// Why the node gives up its leaderships, apart from its disk's level.
    pub unfit_reason: Mutex<Option<String>>,
    identity: watch::Sender<Identity>,
}

impl Member {
    /// Opens the disk, starts the planes and sets `node.member`. Returns only on a failure that
    /// must stop the node.
    pub async fn run(node: &Arc<Node>, identity: Identity, topology: Topology) -> Result<()> {
        let planes = node.planes.clone();
        let (log, engine, mut restored) = {
            let (node, identity, planes) = (node.clone(), identity.clone(), planes.clone());
            spawn_blocking(move || open_disk(&node, &identity, planes)).await??
        };
        let member = Arc::new(Self::new(node, &identity, &topology, planes, engine)?);
        let (identity_changes, topology_changes) =
            (member.identity.subscribe(), member.topology.subscribe());

        let create_config = || NodeConfig {
            log_memory_bytes: node.config.get_memory_share(8),
            ..NodeConfig::new(identity.node, rand::random())
        };
        let (now, restored_control) = (node.clock.read(), restored.take_plane(PlaneKind::Control));
        let mut control = ControlPlane::new(
            &create_config(),
            now,
            restored_control,
            topology.clone(),
            identity.bootstrap.clone(),
        );
        control.set_rebuild_delay(node.config.rebuild_delay);
        control.set_seen_collection(node.timestamp_marker.get_seen_collection(identity.cluster_id));
        let memory_limit_range = node.config.get_memory_limit_range();
        control.set_collection_memory(memory_limit_range.end() / STATE_SHARE_DIVISOR);
        let mut data = DataPlane::new(&create_config(), now, restored, topology);
        let bound = node.timestamp_marker.bind_log(log.identity());
        let is_new_cluster = node.initializer.get_bootstrap().is_some();
        data.restore_timeline_bound(now, if is_new_cluster { ValueBound::UNUSED } else { bound });
        let max_bytes = node.config.get_memory_share(16);
        let limits = AdmissionLimits { max_bytes, ..AdmissionLimits::default() };
        control.set_admission_limits(limits);
        data.set_admission_limits(limits);
        let runtimes = &node.runtimes;
        runtimes
            .control
            .spawn(PlaneDriver::new(PlaneKind::Control, node, member.clone())?.run(control));
        runtimes.data.spawn(PlaneDriver::new(PlaneKind::Data, node, member.clone())?.run(data));

        let frontier = FrontierDriver::new(node.counters.clone(), node.client_limits.clone());
        let (batching, has_many_subscribers) =
            (node.batching.clone(), Arc::<AtomicBool>::default());
        runtimes.data.spawn(run_offloadable(
            frontier.run(member.clone(), has_many_subscribers.clone()),
            runtimes.frontier.clone(),
            move || {
                let policy = batching.get_policy();
                policy.has_spare_cpu
                    || policy.should_offload
                    || has_many_subscribers.load(Ordering::Relaxed)
            },
        ));
        let (report_failure, log_failure) = oneshot::channel();
        let counters = node.counters.clone();
        member.spawn_thread("log", move |member| {
            let _ = report_failure.send(run_log_writer(
                log,
                (&member.log_commands, &member.is_log_erasure_due),
                &member.planes,
                &member.batching,
                &counters,
            ));
        })?;
        tokio::spawn(measure_load(member.clone(), node.counters.clone()));
        tokio::spawn(monitor_memory(node.clone(), member.engine.clone()));
        tokio::spawn(follow_log_setting(member.topology.subscribe(), node.config.set_log_filter));
        tokio::spawn(monitor_fitness(node.clone(), member.clone()));
        tokio::spawn(erase_dropped_tenants(node.clone(), member.clone()));
        node.member.get_or_init(|| member);

        tokio::select! {
            error = log_failure => Err(error?).context("cannot write the log"),
            result = save_changes(node, identity_changes, topology_changes) => result,
        }
    }

    fn new(
        node: &Node,
        identity: &Identity,
        topology: &Topology,
        planes: PlaneMailboxes,
        engine: Engine,
    ) -> Result<Self> {
        let (config, engine) = (&node.config, Arc::new(engine));
        let topology = watch::Sender::new(topology.clone());
        let dialer = Arc::new(Dialer {
            cluster_id: identity.cluster_id,
            node: identity.node,
            security: node.seed_client.security.clone(),
            address_map: node.seed_client.address_map.clone(),
            topology: topology.subscribe(),
        });
        let request_filter = RequestFilter::new(config.get_memory_share(16));
        identity.secret.inspect(|secret| request_filter.set_secret(secret));
        let snapshots = SnapshotSender::new(dialer.clone(), planes.clone(), config.snapshot_rate.0);
        Ok(Self {
            clock: node.clock,
            batching: node.batching.clone(),
            dialer,
            planes,
            engine,
            timestamp_marker: node.timestamp_marker.clone(),
            request_filter,
            reads: ReadPool::start()?,
            snapshots: Arc::new(snapshots),
            log_commands: Mailbox::default(),
            is_log_erasure_due: AtomicBool::new(false),
            frontier_events: Mailbox::default(),
            link_runtime: node.runtimes.link.clone(),
            topology,
            unfit_reason: Mutex::default(),
            identity: watch::Sender::new(identity.clone()),
        })
    }

    fn spawn_thread(
        self: &Arc<Self>,
        name: &str,
        run: impl FnOnce(&Self) + Send + 'static,
    ) -> Result<()> {
        let member = self.clone();
        std::thread::Builder::new().name(name.into()).spawn(move || run(&member))?;
        Ok(())
    }

    /// Starts using the secret, and has it saved, so that leases do not depend on the catalog.
    pub fn set_secret(&self, secret: ClusterSecret) {
        self.request_filter.set_secret(&secret);
        self.identity.send_if_modified(|identity| identity.secret.replace(secret).is_none());
    }

    /// Returns the status of each replica of both planes, in order of group.
    pub async fn list_replicas(&self) -> Vec<GroupStatus> {
        let control =
            self.planes.inspect(|plane: &mut ControlPlane| plane.host_mut().list_statuses());
        let data = self.planes.inspect(|plane: &mut DataPlane| plane.replicas().list_statuses());
        [control.await, data.await].concat()
    }

    /// Waits until no group that could have another leader is led by this node.
    pub async fn hand_over_leaderships(&self) {
        tracing::info!("handing over leaderships");
        self.planes.send_input(PlaneKind::Control, Input::BeginShutdown);
        self.planes.send_input(PlaneKind::Data, Input::BeginShutdown);
        let node = self.dialer.node;
        let can_hand_over = |status: &GroupStatus| {
            let mut successors = status.members.iter().filter(|member| member.node != node);
            status.leader == Some(node)
                && successors.any(|member| member.is_voter && member.is_reachable)
        };
        let wait = async {
            while self.list_replicas().await.iter().any(can_hand_over) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            collect_traffic(self, true).await;
            tokio::time::sleep(REDIRECT_PERIOD).await;
        };
        if tokio::time::timeout(HANDOVER_TIMEOUT, wait).await.is_err() {
            tracing::info!(timeout = ?HANDOVER_TIMEOUT, "no other node took some leaderships");
        }
    }
}

fn open_disk(
    node: &Node,
    identity: &Identity,
    planes: PlaneMailboxes,
) -> Result<(Log, Engine, RestoredState)> {
    let (log_path, marker_dir) = (node.directory.get_log_path(), &node.config.marker_dir);
    let log_config = LogConfig::new(log_path, marker_dir, identity.cluster_id, identity.node);
    let OpenedLog { log, groups, trust } = Log::open(&log_config).context("cannot open the log")?;
    let mut options = jovial_storage::Options::default();
    options.memory_limit_bytes = node.config.get_memory_share(4) as u64;
    options.key_index_bytes = node.config.get_memory_limit_range().end() / 16;
    (options.cluster_id, options.node) = (identity.cluster_id, identity.node);
    let send_event = move |event: StorageEvent| {
        planes.send_input(PlaneKind::for_group(event.group()), Input::Storage(event));
    };
    let (engine, checkpoints) =
        Engine::open(&node.directory.get_engine_path(), options, send_event)
            .context("cannot open the storage engine")?;
    tracing::info!(node = %identity.node, cluster_id = identity.cluster_id, disk = ?trust, "opened the data directory");
    Ok((log, engine, RestoredState::new(groups, checkpoints)))
}

async fn follow_log_setting(mut topology: watch::Receiver<Topology>, set_filter: fn(Option<&str>)) {
    let mut filter = None;
    while let Ok(changed) =
        topology.wait_for(|it| it.settings.get_log_filter() != filter.as_deref()).await
    {
        filter = changed.settings.get_log_filter().map(String::from);
        drop(changed);
        set_filter(filter.as_deref());
        tracing::info!(?filter, "adopted the cluster's log setting");
    }
}

/// Saves the identity and the topology when they change. Both can be learned again from the other
/// nodes, so a failure to save, such as on a full disk, does not stop the node.
async fn save_changes(
    node: &Arc<Node>,
    mut identity: watch::Receiver<Identity>,
    mut topology: watch::Receiver<Topology>,
) -> Result<()> {
    loop {
        let writer = node.clone();
        let saved = tokio::select! {
            _ = identity.changed() => {
                let identity = identity.borrow_and_update().clone();
                spawn_blocking(move || writer.directory.write_identity(&identity))
            }
            _ = topology.changed() => {
                let topology = topology.borrow_and_update().clone();
                let id = identity.borrow().node;
                if topology.get_node(id).is_none() {
                    bail!("node {id} was removed from the cluster: empty its data directory to join as a new node");
                }
                crate::listener::versions::ensure_supported(&topology)?;
                let identity = identity.borrow().clone();
                spawn_blocking(move || {
                    crate::listener::versions::adopt_cluster_version(&writer, &identity, &topology);
                    writer.directory.write_topology(&topology)
                })
            }
        };
        if let Err(error) = saved.await? {
            tracing::warn!("{error:#}");
        }
    }
}
