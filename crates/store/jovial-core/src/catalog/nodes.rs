//! Changes to the set of nodes, after which the balancer moves the replicas, and to their version
//! and their settings.

use jovial_proto::control::{
    ControlResponse, EventKind, NodeAddress, NodeEntry, NodeState, Topology, check_remaining_nodes,
};
use jovial_types::{ClusterVersion, Error, ErrorKind, NodeId, Result};

use super::CatalogState;
use super::state::Change;

const MAX_NODES: usize = 4096;

impl CatalogState {
    pub(super) fn plan_registration(&self, node: &NodeAddress) -> Result<Change> {
        let mut topology = self.view.topology().clone();
        let NodeAddress { address, zone } = node.clone();
        let node_count = topology.nodes.len();
        let id = match topology.nodes.iter_mut().find(|entry| entry.address == address) {
            Some(entry) if entry.zone == zone => return Ok(Change::default()),
            Some(entry) => {
                entry.zone = zone;
                entry.id
            }
            None if node_count >= MAX_NODES || self.last_node.0 == u32::MAX => {
                return Err(Error::invalid(format!("too many nodes: limit={MAX_NODES}")));
            }
            None => {
                let id = NodeId(self.last_node.0 + 1);
                topology.nodes.push(NodeEntry { id, address, zone, state: NodeState::Active });
                id
            }
        };
        let message =
            format!("registered node {id}: address={:?}, zone={:?}", node.address, node.zone);
        Ok(create_change(topology, message))
    }

    pub(super) fn describe_registration(&self, node: &NodeAddress) -> Result<ControlResponse> {
        let topology = self.view.topology();
        let entry = topology.find_node(&node.address).ok_or_else(|| {
            Error::new(ErrorKind::NotFound, format!("node was removed: address={:?}", node.address))
        })?;
        Ok(ControlResponse::Registered { node: entry.id, topology: topology.clone() })
    }

    pub(super) fn plan_drain(&self, node: NodeId, is_draining: bool) -> Result<Change> {
        if is_draining {
            self.plan_node_state(node, NodeState::Draining, "started to drain")
        } else {
            self.plan_node_state(node, NodeState::Active, "stopped draining")
        }
    }

    pub(super) fn plan_removal(&self, node: NodeId) -> Result<Change> {
        self.plan_node_state(node, NodeState::Removing, "started to remove")
    }

    /// Its result must not depend on the versions that this binary supports.
    pub(super) fn plan_finalization(&self, version: ClusterVersion) -> Change {
        let topology = self.view.topology();
        if version <= topology.finalized_version {
            return Change::default();
        }
        let topology = Topology { finalized_version: version, ..topology.clone() };
        create_change(topology, format!("finalized the upgrade: cluster_version={version}"))
    }

    /// The leader has validated the arguments.
    pub(super) fn plan_setting(&self, key: &str, value: Option<&str>) -> Change {
        let mut topology = self.view.topology().clone();
        let previous = topology.settings.get_value(key);
        if previous == value {
            return Change::default();
        }
        let [previous, current] = [previous, value].map(|it| it.unwrap_or("its default"));
        let message = format!("changed the setting {key} from {previous} to {current}");
        topology.settings.set_value(key, value);
        create_change(topology, message)
    }

    fn plan_node_state(&self, node: NodeId, state: NodeState, action: &str) -> Result<Change> {
        let mut topology = self.view.topology().clone();
        let entry = topology.nodes.iter_mut().find(|entry| entry.id == node);
        let entry = entry
            .ok_or_else(|| Error::new(ErrorKind::NotFound, format!("no such node: node={node}")))?;
        if entry.state == state {
            return Ok(Change::default());
        }
        if state != NodeState::Active {
            check_remaining_nodes(&self.view.topology().nodes, &[node])?;
        }
        entry.state = state;
        let message = format!("{action} node {node}: address={:?}", entry.address);
        Ok(create_change(topology, message))
    }
}

fn create_change(topology: Topology, message: String) -> Change {
    let mut change = Change { events: vec![(EventKind::Node, message)], ..Change::default() };
    change.delta.topology = Some(topology);
    change
}
