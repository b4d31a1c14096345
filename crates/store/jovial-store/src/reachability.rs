//! Whether others reach this node at its advertised address.
//!
//! Links between nodes carry both directions, so a node that nobody can dial still replicates and
//! wins elections, and then no client reaches it. The node's own view of its address proves nothing
//! behind address translation, so it asks other nodes.

use std::time::Duration;

use jovial_cluster::AdminClient;
use jovial_proto::admin::{AdminRequest, AdminResponse};
use jovial_proto::control::Topology;
use jovial_types::{Error, Result};
use rand::seq::SliceRandom;

use crate::node::Node;

/// Longer than a probe's connection attempt and its request together.
const PROBE_REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_PROBER_COUNT: usize = 3;

/// Returns the instance id of the process at `address`, or why no socket to it opens. Fails if the
/// probe is inconclusive, as with a busy process.
pub async fn probe_address(node: &Node, address: &str) -> Result<Result<u64, String>> {
    let client = &node.seed_client;
    match client.call(address, AdminRequest::GetInstanceId).await {
        Ok(AdminResponse::InstanceId(instance_id)) => Ok(Ok(instance_id)),
        Ok(other) => Err(Error::invalid(format!("unexpected response: {other:?}"))),
        Err(error) if error.kind == jovial_types::ErrorKind::Invalid => Ok(Err(error.message)),
        Err(error) => match jovial_net::open_socket(client.address_map.translate(address)).await {
            Ok(_) => Err(error),
            Err(error) => Ok(Err(error.message)),
        },
    }
}

/// Updates `node.reachability`, and returns the new result. Returns `None` if no probe is conclusive,
/// which keeps an earlier result, and otherwise counts as reachable: there may be no other node.
pub async fn check_reachability(node: &Node, topology: &Topology) -> Option<Result<(), String>> {
    let result = request_probes(node, topology).await;
    let mut known = node.reachability.lock();
    *known = result.clone().or(known.take()).or(Some(Ok(())));
    result
}

/// Asks up to `MAX_PROBER_COUNT` other nodes to probe this one, until one reaches it.
async fn request_probes(node: &Node, topology: &Topology) -> Option<Result<(), String>> {
    let address = node.config.get_node_address().address;
    let client = AdminClient { timeout: PROBE_REQUEST_TIMEOUT, ..node.seed_client.clone() };
    let mut probers: Vec<_> = topology.nodes.iter().filter(|it| it.address != address).collect();
    probers.shuffle(&mut rand::rng());
    let mut failure = None;
    for prober in probers.into_iter().take(MAX_PROBER_COUNT) {
        let request = AdminRequest::ProbeAddress(address.clone());
        let cause = match client.call(&prober.address, request).await {
            Ok(AdminResponse::Reachability(Ok(id))) if id == node.instance_id => {
                return Some(Ok(()));
            }
            Ok(AdminResponse::Reachability(Ok(_))) => "another store node answers there".into(),
            Ok(AdminResponse::Reachability(Err(cause))) => cause,
            _ => continue,
        };
        let prober = prober.id;
        failure =
            Some(format!("node {prober} cannot reach its advertised address {address}: {cause}"));
    }
    failure.map(Err)
}
