//! The topology, the links to the nodes, and which of them are the gateways.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::StreamExt;
use jovial_net::{Purpose, SeedAnswers};
use jovial_proto::control::{ControlRequest, ControlResponse, Topology};
use jovial_proto::{Rejection, Request, Response};
use jovial_types::{Error, ErrorKind, GroupId, NodeId, Result};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::futures::Notified;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::gateways::{Gateway, GatewaySelector};
use super::link::ExpectedNode;
use super::outage::Outages;
use super::policy::{self, Affinity, Destination};
use super::relay::RelaySelector;
use super::replicas::{DISTANT_ROUND_TRIP, ReplicaPolicy};
use super::selection::Phase;
use super::{Dialer, Link};
use crate::ClientConfig;
use crate::backoff::add_jitter;
use crate::credits::Credits;

/// With the direct link, a client has six connections.
const GATEWAY_COUNT: usize = 3;
const HEARTBEAT_GATEWAY_COUNT: usize = 2;
/// The topology and its leader hints are refreshed once they are this old.
pub(super) const MAX_HINT_AGE: Duration = Duration::from_secs(4);
/// The direct link may change its node once it has been unused for this long.
const DIRECT_LINK_TIMEOUT: Duration = Duration::from_secs(1);
/// Background refreshes of the topology are at least this far apart.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(250);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);
/// The most time for the other seeds to answer, if the first answer does not decide the cluster.
const MAX_SEED_POLL_DURATION: Duration = Duration::from_secs(2);

pub(crate) struct Router {
    dialer: Arc<Dialer>,
    state: Mutex<State>,
    /// The client has asked for the reads that wait for a source, so they may wait for its appends.
    pub(super) serves_readers: AtomicBool,
    pub(super) outages: Outages,
    has_gateway: watch::Sender<bool>,
    seed: u64,
    _selector: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct State {
    topology: Arc<Topology>,
    /// For each node of `topology`.
    columns: Vec<Option<usize>>,
    /// By address: the configured seeds and the nodes of `topology`.
    links: BTreeMap<String, Arc<Link>>,
    nodes: FxHashMap<NodeId, Arc<Link>>,
    /// Best first.
    gateways: Vec<Gateway>,
    replica_policy: ReplicaPolicy,
    /// A replica that bulk requests reach directly although it is no gateway, and its latest use.
    direct: Option<(NodeId, Instant)>,
    /// When the leader hints of `topology` are too old.
    hints_expire_at: Option<Instant>,
    /// When the latest background refresh started, and whether it is running.
    refresh: Option<(Instant, bool)>,
}

/// A node and the link to it.
pub(crate) type Route = (NodeId, Arc<Link>);

impl State {
    /// Returns the node that a bulk request should reach without passing through `gateway`.
    fn find_direct_node(&self, destination: &Destination, gateway: NodeId) -> Option<NodeId> {
        match (destination.affinity, &destination.groups[..], &destination.read) {
            (Affinity::Bulk, _, Some(read)) => {
                let direct = self.direct.map(|(node, _)| node);
                self.replica_policy.find_direct_replica(&self.topology, read, gateway, direct)
            }
            (Affinity::Bulk, [group], None) => {
                self.topology.get_group(*group).map(policy::get_leader)
            }
            _ => None,
        }
    }

    /// Returns the links that a background refresh may use. Only `GatewaySelector` dials nodes, so
    /// these are the open ones, and the other seeds if none responds.
    fn list_refresh_links(&self) -> Vec<Arc<Link>> {
        let has_response = self.links.values().any(|link| link.get_status().is_responsive());
        let is_allowed = |link: &&Arc<Link>| {
            link.is_connected()
                || !has_response && self.topology.find_node(link.address()).is_none()
        };
        self.links.values().filter(is_allowed).cloned().collect()
    }

    /// Returns the direct link if it leads to `target`. A bulk request opens it for its successors, and
    /// passes through a gateway meanwhile.
    fn use_direct_link(&mut self, target: NodeId, now: Instant) -> Option<Route> {
        let is_taken = |(node, used_at)| node != target && now < used_at + DIRECT_LINK_TIMEOUT;
        if self.gateways.iter().any(|it| it.node == target) || self.direct.is_some_and(is_taken) {
            return None;
        }
        let link = self.nodes.get(&target)?;
        if let Some((previous, _)) = self.direct.replace((target, now)).filter(|it| it.0 != target)
        {
            self.nodes.get(&previous).inspect(|link| link.release());
        }
        link.retain();
        link.is_usable().then(|| (target, link.clone()))
    }
}

impl Router {
    /// Returns a router whose connections are served by `runtime`.
    pub fn new(config: ClientConfig, purpose: Purpose, runtime: Handle) -> Arc<Self> {
        Self::with_seed(config, purpose, runtime, crate::random::draw())
    }

    fn with_seed(config: ClientConfig, purpose: Purpose, runtime: Handle, seed: u64) -> Arc<Self> {
        let cluster_id = config.cluster_id.map_or_else(OnceLock::new, OnceLock::from);
        let relays = RelaySelector::start(&config, purpose, &runtime);
        let (changed, link_changed) = (Notify::new(), Notify::new());
        let dialer = Arc::new(Dialer {
            credits: Credits::new(runtime.clone()),
            config,
            purpose,
            runtime,
            relays,
            cluster_id,
            changed,
            link_changed,
        });
        let open_link = |address: &String| Arc::new(Link::new(address.clone(), dialer.clone()));
        let links =
            dialer.config.store.iter().map(|seed| (seed.clone(), open_link(seed))).collect();
        let state = Mutex::new(State {
            links,
            replica_policy: ReplicaPolicy::new(seed),
            ..State::default()
        });
        let selector = match purpose {
            Purpose::Client => GatewaySelector::new(GATEWAY_COUNT, seed, true),
            _ => GatewaySelector::new(HEARTBEAT_GATEWAY_COUNT, seed, false),
        };
        Arc::new_cyclic(|router| {
            let task = dialer.runtime.spawn(selector.run(router.clone(), dialer.clone()));
            Self {
                dialer,
                state,
                serves_readers: AtomicBool::new(false),
                outages: Outages::default(),
                has_gateway: watch::Sender::new(false),
                seed,
                _selector: AbortOnDropHandle::new(task),
            }
        })
    }

    /// Returns a router with the same topology and distances, and its own connections.
    pub fn fork(&self, purpose: Purpose, runtime: Handle) -> Arc<Self> {
        let router = Self::with_seed(self.dialer.config.clone(), purpose, runtime, self.seed);
        let state = self.state.lock();
        {
            let mut forked = router.state.lock();
            for (address, original) in &state.links {
                let open_link = || Arc::new(Link::new(address.clone(), router.dialer.clone()));
                forked
                    .links
                    .entry(address.clone())
                    .or_insert_with(open_link)
                    .inherit_round_trips(original);
            }
        }
        router.apply_topology(Topology::clone(&state.topology));
        router
    }

    pub fn config(&self) -> &ClientConfig {
        &self.dialer.config
    }

    pub fn credits(&self) -> &Credits {
        &self.dialer.credits
    }

    pub fn runtime(&self) -> &Handle {
        &self.dialer.runtime
    }

    /// Completes at the next change, after this call, in the gateways or in the health of a link.
    pub fn wait_for_change(&self) -> Notified<'_> {
        self.dialer.changed.notified()
    }

    pub fn get_topology(&self) -> Arc<Topology> {
        self.state.lock().topology.clone()
    }

    pub fn get_link(&self, node: NodeId) -> Option<Arc<Link>> {
        self.state.lock().nodes.get(&node).cloned()
    }

    /// Returns the topology, and the links to its nodes in the same order.
    pub(super) fn list_nodes(&self) -> (Arc<Topology>, Vec<Route>) {
        let state = self.state.lock();
        let nodes =
            state.topology.nodes.iter().map(|node| (node.id, state.nodes[&node.id].clone()));
        (state.topology.clone(), nodes.collect())
    }

    /// Closes the idle links to seeds that are no node's address. Returns whether all are closed.
    pub(super) fn close_idle_seeds(&self) -> bool {
        let state = self.state.lock();
        let seeds =
            self.dialer.config.store.iter().filter(|seed| state.topology.find_node(seed).is_none());
        seeds.filter(|seed| !state.links[*seed].close_if_idle()).count() == 0
    }

    /// Returns the gateways, best first.
    pub fn list_gateways(&self) -> Vec<Gateway> {
        self.state.lock().gateways.clone()
    }

    pub(super) fn publish_gateways(&self, gateways: Vec<Gateway>) {
        let state = &mut *self.state.lock();
        let identify = |gateway: &Gateway| (gateway.node, gateway.tier);
        let has_changed = !gateways.iter().map(identify).eq(state.gateways.iter().map(identify));
        let is_distant = |it: &Gateway| {
            it.link.get_status().distance.map(|it| *it.start()) >= Some(DISTANT_ROUND_TRIP)
        };
        state.replica_policy.is_distant = gateways.iter().any(is_distant);
        state.gateways = gateways;
        if has_changed {
            let gateways: Vec<_> = state.gateways.iter().map(identify).collect();
            tracing::debug!(purpose = ?self.dialer.purpose, ?gateways, "selected gateways, each with its tier of distance");
            self.has_gateway.send_replace(!state.gateways.is_empty());
            self.dialer.changed.notify_waiters();
        }
    }

    /// Returns the best gateway for `destination`, and one of `rejecters` only if there is no other.
    pub(super) fn choose_gateway(
        self: &Arc<Self>,
        destination: &Destination,
        rejecters: &[NodeId],
    ) -> Option<Route> {
        self.refresh_old_hints();
        let (mut state, now) = (self.state.lock(), Instant::now());
        let ranking = destination.read.map(|read| state.replica_policy.rank_replicas(now, read));
        let (offset, count) = (destination.get_gateway_offset(), state.gateways.len());
        let gateways = (0..count).map(|index| &state.gateways[(index + offset) % count]);
        let leader = destination.find_forwarding_target(&state.topology);
        let leader_column =
            leader.and_then(|it| state.columns[state.topology.find_node_index(it)?]);
        let best = gateways.min_by_key(|gateway| {
            let (tier, rank) = match &ranking {
                Some(ranking) => {
                    let can_share_packets = || gateway.link.can_share_packets();
                    (
                        gateway.tier,
                        ranking.get_rank(&state.topology, gateway.node, can_share_packets),
                    )
                }
                None => {
                    let (tier, cost) =
                        destination.get_cost(&state.topology, gateway.node, gateway.tier);
                    let needs_transit = leader_column.is_some() && gateway.column != leader_column;
                    (tier, (cost, needs_transit.into()))
                }
            };
            // The leader serves such a request whichever gateway takes it.
            let needs_leader = matches!(destination.affinity, Affinity::Leader | Affinity::Bulk);
            (rejecters.contains(&gateway.node), tier, !gateway.is_steady && !needs_leader, rank)
        });
        let (node, link) = best.map(|gateway| (gateway.node, gateway.link.clone()))?;
        let target = state.find_direct_node(destination, node).filter(|_| rejecters.is_empty());
        target.and_then(|target| state.use_direct_link(target, now)).or(Some((node, link)))
    }

    pub(super) async fn wait_for_any_gateway(&self) {
        let _ = self.has_gateway.subscribe().wait_for(|has_gateway| *has_gateway).await;
    }

    /// Waits for nodes that are nearer than those connected so far, which takes one of their round trips.
    pub async fn wait_for_survey(&self) {
        let list_statuses = || self.list_nodes().1.into_iter().map(|(_, link)| link.get_status());
        let started_at = Instant::now();
        loop {
            let changed = self.wait_for_change();
            let is_complete = !self.list_gateways().is_empty()
                && !list_statuses().any(|status| status.phase == Phase::Connecting);
            let nearest = list_statuses().filter_map(|status| status.get_round_trip()).min();
            let deadline = started_at + nearest.unwrap_or_default().min(REFRESH_TIMEOUT);
            if is_complete || tokio::time::timeout_at(deadline, changed).await.is_err() {
                return;
            }
        }
    }

    /// Records that a node has named `leader` as the leader of `group`.
    pub(super) fn set_leader_hint(&self, group: GroupId, leader: NodeId) {
        let topology = &mut self.state.lock().topology;
        if topology.get_group(group).is_some_and(|it| policy::get_leader(it) != leader) {
            Arc::make_mut(topology).groups[group.0 as usize].leader_hint = Some(leader);
        }
    }

    /// Returns whether no gateway is healthy, and a node refuses connections for their number.
    pub(super) fn is_at_connection_limit(&self) -> bool {
        let state = self.state.lock();
        let mut failures = state.nodes.values().filter_map(|link| link.get_failure());
        !state.gateways.iter().any(|gateway| gateway.link.is_usable())
            && failures.any(|error| error.kind == ErrorKind::Overloaded)
    }

    pub async fn wait_until_at_connection_limit(&self) {
        loop {
            let changed = self.wait_for_change();
            if self.is_at_connection_limit() {
                return;
            }
            changed.await;
        }
    }

    /// Says why no gateway is available.
    pub(super) fn describe_outage(&self) -> String {
        let failures = self.list_nodes().1.into_iter().filter_map(|(_, link)| link.get_failure());
        let causes: Vec<_> = failures.take(GATEWAY_COUNT).map(|error| error.message).collect();
        if causes.is_empty() {
            return "no store node has answered".into();
        }
        format!("no store node is reachable: {}", causes.join("; "))
    }

    /// Refreshes the topology in the background if its leader hints are old.
    pub fn refresh_old_hints(self: &Arc<Self>) {
        if self.state.lock().hints_expire_at < Some(Instant::now()) {
            self.schedule_refresh();
        }
    }

    /// Refreshes the topology in the background, unless that was done a moment ago.
    pub fn schedule_refresh(self: &Arc<Self>) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state
            .refresh
            .is_some_and(|(at, is_running)| is_running || now < at + MIN_REFRESH_INTERVAL)
        {
            return;
        }
        let links = state.list_refresh_links();
        if links.is_empty() {
            return;
        }
        state.refresh = Some((now, true));
        let router = self.clone();
        self.runtime().spawn(async move {
            if let Err(error) = router.ask_for_topology(links, REFRESH_TIMEOUT).await {
                tracing::debug!(%error, "cannot refresh the topology");
            }
            router.state.lock().refresh = Some((now, false));
        });
    }

    /// Asks one node after another, gateways first, and gives each `timeout`. A new client asks
    /// several seeds at once, so that the nearest answers. The error is
    /// `Unavailable`, unless a node is at its connection limit or every node refuses this client for
    /// a permanent reason.
    pub async fn refresh_topology(&self, timeout: Duration) -> Result<()> {
        let links = self.state.lock().links.values().cloned().collect();
        self.ask_for_topology(links, timeout).await
    }

    async fn ask_for_topology(&self, mut links: Vec<Arc<Link>>, timeout: Duration) -> Result<()> {
        crate::random::with_generator(|generator| links.shuffle(generator));
        let gateways = self.list_gateways();
        links.sort_by_cached_key(|link| {
            let rank = gateways.iter().position(|gateway| Arc::ptr_eq(&gateway.link, link));
            (link.has_failed(), !link.is_connected(), rank.unwrap_or(usize::MAX))
        });
        let concurrency = if self.get_topology().nodes.is_empty() { GATEWAY_COUNT } else { 1 };
        let ask_node = |link: Arc<Link>| async move {
            (
                link.exchange_once(&Request::Control(ControlRequest::GetTopology), timeout).await,
                link,
            )
        };
        let exchanges: Vec<_> = links.into_iter().map(ask_node).collect();
        let mut replies = futures::stream::iter(exchanges).buffer_unordered(concurrency);
        let mut errors = Vec::new();
        while let Some((reply, link)) = replies.next().await {
            let describe = |kind, cause| Error::new(kind, format!("{}: {cause}", link.address()));
            errors.push(match reply {
                Ok(Ok(Response::Control(ControlResponse::Topology(topology)))) => {
                    let topology = self.confirm_cluster(link.address(), topology).await?;
                    if self.apply_topology(topology) {
                        return Ok(());
                    }
                    describe(ErrorKind::Invalid, "the node belongs to another cluster".into())
                }
                Ok(Err(Rejection::NotReady { reason })) => describe(ErrorKind::Unavailable, reason),
                Ok(Err(Rejection::Failed(error))) => describe(error.kind, error.message),
                Ok(other) => describe(ErrorKind::Unavailable, format!("answered {other:?}")),
                Err(error) => error,
            });
        }
        let causes: Vec<_> = errors.iter().map(|error| error.message.as_str()).collect();
        let (message, is_transient) =
            (causes.join("; "), errors.iter().any(crate::backoff::is_transient));
        let overload = errors.iter().find(|error| error.kind == ErrorKind::Overloaded);
        Err(match overload.or(errors.first().filter(|_| !is_transient)) {
            Some(error) => Error { message, ..*error },
            None => Error::new(ErrorKind::Unavailable, message),
        })
    }

    /// Returns the topology of the cluster that the seeds mean. It is `topology`, which `seed` has
    /// sent, unless the cluster is unknown so far and other seeds contradict it.
    async fn confirm_cluster(&self, seed: &str, topology: Topology) -> Result<Topology> {
        if self.dialer.cluster_id.get().is_some() {
            return Ok(topology);
        }
        let mut answers = SeedAnswers::new(&self.dialer.config.store);
        answers.record_answer(seed, topology);
        let timeout = (self.dialer.config.timeout / 2).min(MAX_SEED_POLL_DURATION);
        let fetch_topology = |seed: String| async move {
            let link = self.state.lock().links.get(&seed)?.clone();
            match link.exchange_once(&Request::Control(ControlRequest::GetTopology), timeout).await
            {
                Ok(Ok(Response::Control(ControlResponse::Topology(topology)))) => Some(topology),
                _ => None,
            }
        };
        answers.ask_until_majority(fetch_topology).await;
        Ok(answers.choose_topology()?.expect("one seed has answered").clone())
    }

    /// Returns `false` if `topology` is that of another cluster.
    ///
    /// Adopts `topology` unless a newer one is known.
    fn apply_topology(&self, topology: Topology) -> bool {
        let state = &mut *self.state.lock();
        if *self.dialer.cluster_id.get_or_init(|| topology.cluster_id) != topology.cluster_id {
            return false;
        }
        if topology.version < state.topology.version {
            return true;
        }
        let seeds = &self.dialer.config.store;
        state
            .links
            .retain(|address, _| seeds.contains(address) || topology.find_node(address).is_some());
        state.nodes.clear();
        for node in &topology.nodes {
            let open_link = || Arc::new(Link::new(node.address.clone(), self.dialer.clone()));
            let link = state.links.entry(node.address.clone()).or_insert_with(open_link);
            state.nodes.insert(node.id, link.clone());
        }
        let highest_id = topology.nodes.iter().map(|node| node.id).max();
        for (address, link) in &state.links {
            let ids = topology.find_node(address).map(|node| node.id).zip(highest_id);
            link.set_expected_node(ids.map(|(id, highest_id)| ExpectedNode { id, highest_id }));
        }
        state.columns = topology.estimate_columns();
        state.topology = Arc::new(topology);
        state.hints_expire_at = Some(Instant::now() + add_jitter(MAX_HINT_AGE));
        self.dialer.link_changed.notify_one();
        self.dialer.changed.notify_waiters();
        true
    }
}
