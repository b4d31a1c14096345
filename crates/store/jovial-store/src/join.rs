//! How a node gets its identity.
//!
//! A blank node never creates a cluster by itself. It waits until `jovial init` makes it an initial voter,
//! or until a seed reports a cluster. In that cluster it takes the id of its advertised address,
//! which is the case of a wiped disk, or else registers as a new node, once the cluster has
//! reached it at that address.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use jovial_cluster::AdminClient;
use jovial_core::catalog::create_initial_topology;
use jovial_core::control::ControlMessage;
use jovial_core::data::DataPlane;
use jovial_core::{Input, PeerMessage, PlaneKind};
use jovial_net::SeedAnswers;
use jovial_proto::admin::{AdminRequest, AdminResponse};
use jovial_proto::control::{
    Bootstrap, CatalogMutation, CatalogRequest, ControlRequest, ControlResponse, NodeAddress,
    NodeState, Topology, create_catalog_token,
};
use jovial_proto::{Rejection, Request, Response};
use jovial_types::{ClusterVersion, Error, ErrorKind, GroupId, NodeId, Result};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::directory::Identity;
use crate::member::Member;
use crate::node::Node;
use crate::reachability::check_reachability;

const SEED_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How often a member checks its address, and asks its seeds if it does not hear the catalog.
const MEMBERSHIP_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How long a prepared node ignores its seeds and other initializations.
const PREPARED_TIMEOUT: Duration = Duration::from_secs(5);

enum State {
    Blank,
    Prepared {
        cluster_id: u64,
        until: Instant,
    },
    Initialized(Box<Bootstrap>),
    /// The node has an identity, or has chosen its cluster.
    Member,
}

/// Decides between `jovial init` and joining, so that only one of them happens.
pub struct Initializer {
    state: Mutex<State>,
    initialized: Notify,
}

impl Initializer {
    pub fn new(is_blank: bool) -> Self {
        let state = if is_blank { State::Blank } else { State::Member };
        Self { state: Mutex::new(state), initialized: Notify::new() }
    }

    pub fn is_blank(&self) -> bool {
        matches!(*self.state.lock(), State::Blank | State::Prepared { .. })
    }

    pub fn prepare(&self, own: &NodeAddress, cluster_id: u64) -> Result<()> {
        let (mut state, address) = (self.state.lock(), &own.address);
        match *state {
            State::Initialized(_) | State::Member => Err(Error::new(
                ErrorKind::AlreadyExists,
                format!("{address} already belongs to a cluster"),
            )),
            State::Prepared { cluster_id: other, until }
                if other != cluster_id && Instant::now() < until =>
            {
                let message = format!(
                    "another initialization of {address} began within {PREPARED_TIMEOUT:?}: retry then"
                );
                Err(Error::new(ErrorKind::Conflict, message))
            }
            _ => {
                *state = State::Prepared { cluster_id, until: Instant::now() + PREPARED_TIMEOUT };
                Ok(())
            }
        }
    }

    pub fn initialize(&self, own: &NodeAddress, bootstrap: Bootstrap) -> Result<()> {
        let addresses: Vec<_> = bootstrap.nodes.iter().map(|node| &node.address).collect();
        let distinct: BTreeSet<_> = addresses.iter().copied().collect();
        if distinct.len() != addresses.len() || !distinct.contains(&own.address) {
            return Err(Error::invalid(format!(
                "the nodes must advertise distinct addresses, among them {}: addresses={addresses:?}",
                own.address
            )));
        }
        let mut state = self.state.lock();
        if !matches!(*state, State::Prepared { cluster_id, .. } if cluster_id == bootstrap.cluster_id)
        {
            let message =
                format!("{} is not prepared for cluster {}", own.address, bootstrap.cluster_id);
            return Err(Error::new(ErrorKind::Conflict, message));
        }
        *state = State::Initialized(Box::new(bootstrap));
        self.initialized.notify_one();
        Ok(())
    }

    /// Returns the parameters of the cluster, if `jovial init` created it on this process.
    pub fn get_bootstrap(&self) -> Option<Bootstrap> {
        let State::Initialized(bootstrap) = &*self.state.lock() else { return None };
        Some((**bootstrap).clone())
    }

    /// Rules out initialization, unless one is under way.
    fn try_choose_joining(&self) -> bool {
        let mut state = self.state.lock();
        match *state {
            State::Initialized(_) => false,
            State::Prepared { until, .. } if Instant::now() < until => false,
            _ => {
                *state = State::Member;
                true
            }
        }
    }
}

/// Returns the node's identity and its newest topology. Waits as long as the node is blank.
pub async fn establish_identity(node: &Node) -> anyhow::Result<(Identity, Topology)> {
    let Some(identity) = node.directory.read_identity()? else {
        let (identity, topology) = create_identity(node).await?;
        node.directory.write_topology(&topology)?;
        node.directory.write_identity(&identity)?;
        return Ok((identity, topology));
    };
    let address = node.config.get_node_address().address;
    ensure!(
        identity.address == address,
        "the data directory belongs to node {} at {}, and this process advertises {address}: \
         pass --advertise {1}, or use an empty directory",
        identity.node,
        identity.address
    );
    if let Some(expected) = node.config.cluster_id.filter(|id| *id != identity.cluster_id) {
        let actual = identity.cluster_id;
        bail!(
            "the data directory belongs to another cluster: expected={expected}, actual={actual}"
        );
    }
    ensure_no_duplicate(node).await?;
    let topology = load_topology(node, &identity).await;
    if node.directory.is_outdated()? {
        upgrade_directory(node, &identity, topology.clone()).await?;
    }
    Ok((identity, topology))
}

/// Returns the saved topology. Without one, returns that of the seeds or the initial one, and waits
/// if there is neither.
async fn load_topology(node: &Node, identity: &Identity) -> Topology {
    let mut topology = node.directory.read_topology().unwrap_or_else(|error| {
        tracing::warn!("{error:#}");
        None
    });
    let mut reported_obstacles = BTreeSet::new();
    loop {
        if let Some(topology) =
            topology.filter(|topology| topology.cluster_id == identity.cluster_id)
        {
            return topology;
        }
        tokio::time::sleep(SEED_POLL_INTERVAL).await;
        let result = fetch_topology(node, &node.config.join, Some(identity.cluster_id)).await;
        if let Err(obstacle) = &result
            && reported_obstacles.insert(obstacle.clone())
        {
            tracing::warn!(obstacle, "the node has no saved topology, and cannot fetch one");
        }
        topology =
            result.ok().flatten().or(identity.bootstrap.as_ref().map(create_initial_topology));
    }
}

/// What a node that is about to upgrade its directory finds at another node's address.
#[derive(PartialEq)]
enum PeerRelease {
    Current,
    /// A process accepts connections, and does not tell its release.
    Unknown,
    Unreachable,
}

/// Fails if the node at `address` runs an earlier release, at a cluster version that this one lacks.
async fn probe_release(node: &Node, address: &str) -> Result<PeerRelease> {
    let timeout = node.seed_client.timeout;
    let client = AdminClient { timeout: 2 * timeout, ..node.seed_client.clone() };
    match tokio::time::timeout(timeout, client.call(address, AdminRequest::GetNodeStatus)).await {
        Ok(Ok(AdminResponse::NodeStatus(status)))
            if status.cluster_version < ClusterVersion::OLDEST =>
        {
            Err(Error::invalid(format!(
                "run `jovial upgrade finalize` with that release first: address={address}, release={}, cluster_version={}",
                status.version, status.cluster_version
            )))
        }
        Ok(Ok(_)) => Ok(PeerRelease::Current),
        Ok(Err(error)) if error.kind == ErrorKind::Invalid => Err(error),
        Ok(Err(error)) if error.kind == ErrorKind::Unavailable => Ok(PeerRelease::Unreachable),
        _ => match jovial_net::open_socket(client.address_map.translate(address)).await {
            Ok(_) => Ok(PeerRelease::Unknown),
            Err(_) => Ok(PeerRelease::Unreachable),
        },
    }
}

/// Marks the directory, after which the earlier release refuses it. Leaves it as it is while another
/// node runs that release, so that an attempt at a rolling upgrade can be undone. A silent node may
/// run it too, and so may the unreachable ones if this node is the one that is cut off.
///
/// `topology` may list nodes that have since been removed, so the check uses any newer one that a
/// seed or one of its nodes has.
async fn upgrade_directory(
    node: &Node,
    identity: &Identity,
    mut topology: Topology,
) -> anyhow::Result<()> {
    let list_peers = |topology: &Topology| {
        let peers = topology.nodes.iter().filter(|it| it.id != identity.node);
        Vec::from_iter(peers.map(|it| it.address.clone()))
    };
    let mut reported_addresses = Vec::new();
    loop {
        let mut seeds = list_peers(&topology);
        seeds
            .extend(node.config.join.iter().filter(|it| topology.find_node(it).is_none()).cloned());
        if let Ok(Some(fetched)) = fetch_topology(node, &seeds, Some(identity.cluster_id)).await
            && fetched.version > topology.version
        {
            topology = fetched;
        }
        let peers = list_peers(&topology);
        let probes = peers.iter().map(|address| probe_release(node, address));
        let releases = futures::future::try_join_all(probes).await.context(
            "another node runs an earlier release: stop all nodes before you start this one on any. \
             The data directory is unchanged",
        )?;
        let unconfirmed =
            peers.iter().zip(&releases).filter(|(_, it)| **it != PeerRelease::Current);
        let addresses = Vec::from_iter(unconfirmed.map(|(address, _)| address.clone()));
        if !releases.contains(&PeerRelease::Unknown) && 2 * addresses.len() <= peers.len() + 1 {
            break;
        }
        if addresses != reported_addresses {
            tracing::warn!(
                ?addresses,
                "the upgrade of the data directory waits until half of the nodes run this release, \
                 and each other node is stopped"
            );
            reported_addresses = addresses;
        }
        tokio::time::sleep(SEED_POLL_INTERVAL).await;
    }
    node.directory.write_identity(identity)?;
    tracing::info!("upgraded the data directory, which earlier releases now refuse");
    Ok(())
}

async fn create_identity(node: &Node) -> anyhow::Result<(Identity, Topology)> {
    tracing::info!(seeds = ?node.config.join, "the node is blank: waiting for `jovial init` or for a seed");
    let (own, initializer) = (node.config.get_node_address(), &node.initializer);
    let (mut cluster_id, mut reported_obstacles) = (node.config.cluster_id, BTreeSet::new());
    let mut token = None;
    let mut report_obstacle = |obstacle: String| {
        if reported_obstacles.insert(obstacle.clone()) {
            tracing::warn!(obstacle, "the node cannot join yet");
        }
    };
    loop {
        let bootstrap = initializer.get_bootstrap();
        let mut topology = match &bootstrap {
            Some(bootstrap) => Some(create_initial_topology(bootstrap)),
            None => tokio::select! {
                result = fetch_topology(node, &node.config.join, cluster_id) => {
                    let topology = result.map_err(&mut report_obstacle).ok().flatten();
                    topology.filter(|_| initializer.try_choose_joining())
                }
                () = initializer.initialized.notified() => continue,
            },
        };
        if let Some(known) = topology.as_ref().filter(|_| bootstrap.is_none()) {
            cluster_id = Some(known.cluster_id);
            ensure_address_is_own(node, &own.address).await?;
            if known.finalized_version < ClusterVersion::OLDEST {
                let probes = known.nodes.iter().map(|it| probe_release(node, &it.address));
                futures::future::try_join_all(probes).await.context("cannot join the cluster")?;
            }
            if known.find_node(&own.address).is_none() {
                match check_reachability(node, known).await {
                    Some(Ok(())) => topology = register_node(node, &own, known, &mut token).await?,
                    Some(Err(reason)) => report_obstacle(format!("{reason}. Check --advertise")),
                    None => {}
                }
            }
        }
        if let Some(topology) = topology
            && let Some(entry) = topology.find_node(&own.address)
        {
            let secret = bootstrap.as_ref().map(|bootstrap| bootstrap.secret);
            let (cluster_id, address) = (topology.cluster_id, own.address);
            return Ok((
                Identity { cluster_id, node: entry.id, address, secret, bootstrap },
                topology,
            ));
        }
        let _ = tokio::time::timeout(SEED_POLL_INTERVAL, initializer.initialized.notified()).await;
    }
}

/// Returns the newest topology that `seeds` have of `cluster_id`. Without an id, the cluster is
/// the one that lists this node's address, or else the one that most other seeds belong to.
async fn fetch_topology(
    node: &Node,
    seeds: &[String],
    cluster_id: Option<u64>,
) -> Result<Option<Topology>, String> {
    let (config, own_address) = (&node.config, node.config.get_node_address().address);
    let other_seeds = seeds.iter().filter(|seed| ![&own_address, &config.listen].contains(seed));
    let mut answers = SeedAnswers::new(other_seeds);
    let requests = seeds.iter().map(async |seed| {
        let request = Request::Control(ControlRequest::GetTopology);
        (seed, node.seed_client.send_cluster_request(cluster_id, seed, request).await)
    });
    let mut failure = None;
    for (seed, result) in futures::future::join_all(requests).await {
        match result {
            Ok(Ok(Response::Control(ControlResponse::Topology(topology)))) => {
                answers.record_answer(seed, topology);
            }
            Err(error) if error.kind != ErrorKind::Unavailable => failure = Some(error.message),
            _ => {}
        }
    }
    let lists_node = |topology: &Topology| topology.find_node(&own_address).is_some();
    let listing = answers.find_newest(lists_node).filter(|newest| {
        answers.find_newest(|it| lists_node(it) && it.cluster_id != newest.cluster_id).is_none()
    });
    if let Some(id) = cluster_id.or(listing.or(answers.find_majority()).map(|it| it.cluster_id)) {
        let topology = answers.find_newest(|topology| topology.cluster_id == id).cloned();
        return failure.filter(|_| topology.is_none()).map_or(Ok(topology), Err);
    }
    match answers.choose_topology().map_err(|error| format!("--join: {}", error.message))? {
        Some(topology) => Ok(Some(topology.clone())),
        None => failure.map_or(Ok(None), Err),
    }
}

/// Returns only if this process must stop. Meanwhile it finds the cluster through `--join`, in case
/// every node of the saved topology has been replaced, and keeps the node's zone current.
pub async fn monitor_membership(node: &Node) -> anyhow::Result<()> {
    let mut token = None;
    loop {
        tokio::time::sleep(MEMBERSHIP_CHECK_INTERVAL).await;
        let Some(member) = node.member.get() else { continue };
        ensure_no_duplicate(node).await?;
        let is_following = |plane: &mut DataPlane| plane.link().is_following_catalog();
        if member.planes.inspect(is_following).await {
            register_zone(node, member, &mut token).await;
        } else if let Ok(Some(topology)) =
            fetch_topology(node, &node.config.join, Some(member.dialer.cluster_id)).await
        {
            let message = PeerMessage::Control(ControlMessage::Topology(Box::new(topology)));
            member
                .planes
                .send_input(PlaneKind::Data, Input::Peer { from: member.dialer.node, message });
        }
    }
}

/// Records `--zone` in the catalog, if the node has joined with another. Without the option, it keeps
/// its zone. A node that is being removed does too, since it could otherwise register as a new one.
async fn register_zone(node: &Node, member: &Member, token: &mut Option<u128>) {
    let own = node.config.get_node_address();
    let (address, zone) = (own.address.clone(), own.zone.clone());
    let get_outdated_topology = move |plane: &mut DataPlane| {
        let topology = plane.link().catalog().topology();
        let entry = topology.find_node(&address)?;
        (entry.zone != zone && entry.state != NodeState::Removing).then(|| topology.clone())
    };
    if !own.zone.is_empty()
        && let Some(topology) = member.planes.inspect(get_outdated_topology).await
        && let Err(error) = register_node(node, &own, &topology, token).await
    {
        tracing::warn!(zone = own.zone, "the catalog has refused --zone: {}", error.message);
        *token = None;
    }
}

/// Fails if another process advertises this node's address and is the one that answers there, as
/// after a data directory was copied or a node was replaced while it was cut off.
async fn ensure_no_duplicate(node: &Node) -> anyhow::Result<()> {
    let (client, address) = (&node.seed_client, node.config.get_node_address().address);
    if let Ok(AdminResponse::InstanceId(id)) =
        client.call(&address, AdminRequest::GetInstanceId).await
        && id != node.instance_id
        && let Ok(status) = client.get_node_status(&address).await
        && status.instance_id != node.instance_id
        && status.address == address
    {
        bail!(
            "another process runs as the node at {address}, so this one stops: pid={}",
            status.pid
        );
    }
    Ok(())
}

/// Keeps a mistaken `--advertise` from giving two running processes one id.
async fn ensure_address_is_own(node: &Node, address: &str) -> anyhow::Result<()> {
    match node.seed_client.get_node_status(address).await {
        Ok(status) if status.instance_id != node.instance_id => {
            bail!(
                "another store node answers at the advertised address {address}: pid={}",
                status.pid
            )
        }
        _ => Ok(()),
    }
}

/// Returns the topology that has this node, or `None` if the catalog has no leader now. All sends
/// share `token`, so that a late copy cannot register the node again after its removal.
async fn register_node(
    node: &Node,
    own: &NodeAddress,
    topology: &Topology,
    token: &mut Option<u128>,
) -> Result<Option<Topology>> {
    let voters: &[NodeId] =
        topology.get_group(GroupId::CATALOG).map_or(&[], |group| &group.replicas);
    for entry in voters.iter().filter_map(|voter| topology.get_node(*voter)) {
        let send_request = |request| {
            let request = Request::Control(ControlRequest::Catalog(request));
            node.seed_client.send_cluster_request(
                Some(topology.cluster_id),
                &entry.address,
                request,
            )
        };
        if token.is_none()
            && let Ok(Ok(Response::Control(ControlResponse::Collections { outcome_count, .. }))) =
                send_request(CatalogRequest::ResolveIds(Vec::new())).await
        {
            *token = Some(create_catalog_token(outcome_count, rand::random()));
        }
        let Some(current_token) = *token else { continue };
        let mutation = CatalogMutation::RegisterNode(own.clone());
        match send_request(CatalogRequest::Mutate {
            token: current_token,
            mutation,
            name_versions: Default::default(),
        })
        .await
        {
            Ok(Ok(Response::Control(ControlResponse::Registered { topology, .. }))) => {
                return Ok(Some(topology));
            }
            Ok(Err(Rejection::Failed(error))) if error.kind != ErrorKind::Overloaded => {
                return Err(error);
            }
            Ok(Err(Rejection::Forgotten)) => *token = None,
            _ => {}
        }
    }
    Ok(None)
}
