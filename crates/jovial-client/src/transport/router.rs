//! The best known leader of each group, and the links to the nodes.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use jovial_net::{Purpose, SeedAnswers};
use jovial_proto::control::{ControlRequest, ControlResponse, Topology};
use jovial_proto::{Rejection, Request, Response};
use jovial_types::{Error, ErrorKind, GroupId, NodeId, Result};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::sync::futures::Notified;
use tokio::time::Instant;

use super::leader_wait::LeaderWaits;
use super::link::ExpectedNode;
use super::relay::RelaySelector;
use super::{Dialer, Link, probe};
use crate::ClientConfig;

/// Background refreshes of the topology are at least this far apart.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(250);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);
/// The most time for the other seeds to answer, if the first answer does not decide the cluster.
const MAX_SEED_POLL_DURATION: Duration = Duration::from_secs(2);

pub(crate) struct Router {
    dialer: Arc<Dialer>,
    state: Mutex<State>,
    pub(super) leader_waits: LeaderWaits,
}

#[derive(Default)]
struct State {
    topology: Arc<Topology>,
    /// By address: the configured seeds and the nodes of `topology`.
    links: BTreeMap<String, Arc<Link>>,
    nodes: FxHashMap<NodeId, Arc<Link>>,
    leaders: FxHashMap<GroupId, NodeId>,
    /// The groups that have a probe task. Each caller that waits for the task has a clone.
    probes: FxHashMap<GroupId, Arc<()>>,
    /// When the latest background refresh started, and whether it is running.
    refresh: Option<(Instant, bool)>,
}

/// A node and the link to it.
pub(crate) type Route = (NodeId, Arc<Link>);

impl Router {
    /// Returns a router whose connections are served by `runtime`.
    pub fn new(config: ClientConfig, purpose: Purpose, runtime: Handle) -> Arc<Self> {
        let (cluster_id, changed) =
            (config.cluster_id.map_or_else(OnceLock::new, OnceLock::from), Notify::new());
        let relays = RelaySelector::start(&config, purpose, &runtime);
        let dialer = Arc::new(Dialer { config, purpose, runtime, relays, cluster_id, changed });
        let open_link = |address: &String| Arc::new(Link::new(address.clone(), dialer.clone()));
        let links =
            dialer.config.store.iter().map(|seed| (seed.clone(), open_link(seed))).collect();
        let state = Mutex::new(State { links, ..State::default() });
        Arc::new(Self { dialer, state, leader_waits: LeaderWaits::default() })
    }

    /// Returns a router with the same routes and its own connections.
    pub fn fork(&self, purpose: Purpose, runtime: Handle) -> Arc<Self> {
        let router = Self::new(self.dialer.config.clone(), purpose, runtime);
        let state = self.state.lock();
        router.state.lock().leaders.clone_from(&state.leaders);
        router.apply_topology(Topology::clone(&state.topology));
        router
    }

    pub fn config(&self) -> &ClientConfig {
        &self.dialer.config
    }

    pub fn runtime(&self) -> &Handle {
        &self.dialer.runtime
    }

    /// Completes at the next change, after this call, in a route or in the health of a link.
    pub fn wait_for_change(&self) -> Notified<'_> {
        self.dialer.changed.notified()
    }

    pub fn get_topology(&self) -> Arc<Topology> {
        self.state.lock().topology.clone()
    }

    pub fn get_link(&self, node: NodeId) -> Option<Arc<Link>> {
        self.state.lock().nodes.get(&node).cloned()
    }

    pub fn get_leader(&self, group: GroupId) -> Option<Route> {
        let state = self.state.lock();
        let node = *state.leaders.get(&group)?;
        Some((node, state.nodes.get(&node)?.clone()))
    }

    /// Returns the target replicas of `group`, and its leader if that is not one of them.
    pub fn list_replicas(&self, group: GroupId) -> Vec<Route> {
        let state = self.state.lock();
        let replicas = state.topology.get_group(group).map_or(&[][..], |group| &group.replicas);
        let leader = state.leaders.get(&group).filter(|leader| !replicas.contains(leader));
        let nodes = replicas.iter().chain(leader);
        nodes.filter_map(|node| Some((*node, state.nodes.get(node)?.clone()))).collect()
    }

    pub fn set_leader(&self, group: GroupId, leader: NodeId) {
        if self.state.lock().leaders.insert(group, leader) != Some(leader) {
            self.dialer.changed.notify_waiters();
        }
    }

    /// Records that `node` does not lead `group`, unless a newer leader is already known.
    pub fn redirect(&self, group: GroupId, node: NodeId, hint: Option<NodeId>) {
        let mut state = self.state.lock();
        if state.leaders.get(&group) == Some(&node) {
            match hint.filter(|hint| *hint != node) {
                Some(leader) => state.leaders.insert(group, leader),
                None => state.leaders.remove(&group),
            };
            drop(state);
            self.dialer.changed.notify_waiters();
        }
    }

    /// Keeps a probe task running for `group` while the returned value lives.
    pub fn demand_probes(self: &Arc<Self>, group: GroupId) -> Arc<()> {
        let mut state = self.state.lock();
        let demand = state.probes.entry(group).or_insert_with(|| {
            self.runtime().spawn(probe::probe_while_demanded(self.clone(), group));
            Arc::new(())
        });
        demand.clone()
    }

    /// Returns whether a caller waits for the probe task of `group`. If not, the task must end.
    pub(super) fn confirm_probe_demand(&self, group: GroupId) -> bool {
        let mut state = self.state.lock();
        let is_demanded =
            state.probes.get(&group).is_some_and(|count| Arc::strong_count(count) > 1);
        if !is_demanded {
            state.probes.remove(&group);
        }
        is_demanded
    }

    /// Says why a request to `group` has no answer.
    pub fn describe_route(&self, group: GroupId) -> String {
        let name = crate::operator::name_group(group);
        match self.get_leader(group) {
            None => format!("{name} has no known leader"),
            Some((_, link)) => match link.get_failure() {
                Some(failure) => format!("{name} has no reachable leader: {}", failure.message),
                None => format!("the leader of {name}, {}, has not answered", link.address()),
            },
        }
    }

    /// Refreshes the topology in the background, unless that was done a moment ago.
    pub fn schedule_refresh(self: &Arc<Self>) {
        self.schedule_refresh_after(MIN_REFRESH_INTERVAL);
    }

    /// Refreshes the topology in the background, unless that was done within `interval`.
    pub fn schedule_refresh_after(self: &Arc<Self>, interval: Duration) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state.refresh.is_some_and(|(at, is_running)| is_running || now < at + interval) {
            return;
        }
        state.refresh = Some((now, true));
        let router = self.clone();
        self.runtime().spawn(async move {
            if let Err(error) = router.refresh_topology(REFRESH_TIMEOUT).await {
                tracing::debug!(%error, "cannot refresh the topology");
            }
            router.state.lock().refresh = Some((now, false));
        });
    }

    /// Asks one node after another, connected ones first, and gives each `timeout`. The error is
    /// `Unavailable` unless every node refuses this client for a permanent reason.
    pub async fn refresh_topology(&self, timeout: Duration) -> Result<()> {
        let mut links: Vec<_> = self.state.lock().links.values().cloned().collect();
        crate::random::with_generator(|generator| links.shuffle(generator));
        links.sort_by_cached_key(|link| (link.has_failed(), !link.is_connected()));
        let mut errors = Vec::new();
        for link in links {
            let request = Request::Control(ControlRequest::GetTopology);
            let describe = |kind, cause| Error::new(kind, format!("{}: {cause}", link.address()));
            errors.push(match link.exchange_once(&request, timeout).await {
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
        let is_transient = errors.iter().any(crate::backoff::is_transient);
        let kind = errors
            .first()
            .filter(|_| !is_transient)
            .map_or(ErrorKind::Unavailable, |error| error.kind);
        let causes: Vec<_> = errors.into_iter().map(|error| error.message).collect();
        Err(Error::new(kind, causes.join("; ")))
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
    /// Adopts `topology` unless a newer one is known. Uses its hints only for groups with no known
    /// leader, because a node's cache can be older than what a leader has told this client.
    fn apply_topology(&self, topology: Topology) -> bool {
        let state = &mut *self.state.lock();
        if *self.dialer.cluster_id.get_or_init(|| topology.cluster_id) != topology.cluster_id {
            return false;
        }
        if topology.version < state.topology.version {
            return true;
        }
        let is_first = state.topology.nodes.is_empty();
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
        for placement in &topology.groups {
            if let Some(leader) =
                placement.leader_hint.or(is_first.then_some(placement.preferred_leader))
            {
                state.leaders.entry(placement.group).or_insert(leader);
            }
        }
        state.topology = Arc::new(topology);
        self.dialer.changed.notify_waiters();
        true
    }
}
