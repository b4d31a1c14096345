//! One round's copy of the topology, with the costs that its changes imply.

use std::collections::BTreeMap;

use jovial_proto::control::{GroupPlacement, Liveness, NodeState, Topology};
use jovial_types::{GroupId, NodeId};

use super::loads::{Loads, PartitionCost};
use crate::Monotonic;
use crate::catalog::CatalogView;
use crate::catalog::cells::{CellIndex, Cells};
use crate::catalog::health::ClusterHealth;
use crate::catalog::placement::list_partition_hosts;
use crate::control::GroupReport;

/// The weight of an empty partition, in microseconds of CPU time a second. Under a light load it
/// makes the balancer even out the numbers of partitions.
const EMPTY_WEIGHT: u64 = 1000;
/// The stored bytes that add 1 to the weight of a replica.
const BYTES_PER_WEIGHT: u64 = 512 << 10;

/// What a partition costs each node that has a replica of it, and what leading adds to that.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Weight {
    pub leader: u64,
    pub replica: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct NodeCost {
    pub replicas: u64,
    pub leaders: u64,
    /// The groups that the node should be a voter of and is not yet.
    pub incoming_count: usize,
}

pub(super) struct Plan<'a> {
    pub now: Monotonic,
    pub health: &'a ClusterHealth,
    pub loads: &'a Loads,
    pub topology: Topology,
    pub messages: Vec<String>,
    /// The nodes that are active, live and fit, in order of id.
    pub usable: Vec<NodeId>,
    /// Divides the nodes that stay, so a brief failure changes no cell.
    pub cells: &'a mut Cells,
    view: &'a CatalogView,
    costs: BTreeMap<NodeId, NodeCost>,
}

impl<'a> Plan<'a> {
    pub fn new(
        now: Monotonic,
        view: &'a CatalogView,
        (health, loads): (&'a ClusterHealth, &'a Loads),
        cells: &'a mut Cells,
    ) -> Self {
        let topology = view.topology();
        let active = topology.nodes.iter().filter(|node| node.state == NodeState::Active);
        let usable = active
            .map(|it| it.id)
            .filter(|&it| health.get_liveness(now, it) == Liveness::Live && !health.is_unfit(it));
        let mut plan = Self {
            now,
            health,
            loads,
            topology: topology.clone(),
            messages: Vec::new(),
            usable: usable.collect(),
            cells,
            view,
            costs: BTreeMap::new(),
        };
        let staying = plan.list_staying_nodes();
        plan.cells.update(topology, list_partition_hosts(topology, &staying));
        for placement in &topology.groups {
            plan.update_costs(placement.group, u64::saturating_add);
        }
        for node in topology.nodes.iter().map(|entry| entry.id) {
            let missing_capacity = loads.get_missing_capacity(node);
            let cost = plan.costs.entry(node).or_default();
            cost.leaders += missing_capacity;
            cost.replicas += missing_capacity;
        }
        plan
    }

    /// Adds the weights of `group` to its nodes' costs, or subtracts them.
    fn update_costs(&mut self, group: GroupId, combine: fn(u64, u64) -> u64) {
        let (weight, report) = (self.get_weight(group), self.get_report(group));
        let placement = &self.topology.groups[group.0 as usize];
        let leader = self.costs.entry(placement.preferred_leader).or_default();
        leader.leaders = combine(leader.leaders, weight.leader);
        for node in placement.iter_members() {
            let is_incoming = report.is_some_and(|report| {
                let is_reading =
                    placement.has_read_replica(node) && report.healthy_learners.contains(&node);
                !is_reading && !report.voters.contains(&node)
            });
            let cost = self.costs.entry(node).or_default();
            cost.replicas = combine(cost.replicas, weight.replica);
            cost.incoming_count = combine(cost.incoming_count as u64, is_incoming.into()) as usize;
        }
    }

    /// Changes the placement of `group`, and the nodes' costs with it.
    pub fn edit_placement(&mut self, group: GroupId, edit: impl FnOnce(&mut GroupPlacement)) {
        self.update_costs(group, u64::saturating_sub);
        edit(&mut self.topology.groups[group.0 as usize]);
        self.update_costs(group, u64::saturating_add);
    }

    /// A collection counts as 1, for its holds and its frontiers.
    pub fn get_weight(&self, group: GroupId) -> Weight {
        if !group.is_partition() {
            return Weight::default();
        }
        let read_replica_count = self.get_placement(group).read_replicas.len();
        let cost = PartitionCost::new(&self.loads.get_average(group), read_replica_count);
        let base = EMPTY_WEIGHT + self.view.count_partition(group) as u64;
        Weight {
            leader: base + (cost.leader - cost.replica) as u64,
            replica: base + cost.replica as u64 + self.get_stored_bytes(group) / BYTES_PER_WEIGHT,
        }
    }

    pub fn count_collections(&self, group: GroupId) -> usize {
        self.view.count_partition(group)
    }

    pub fn get_cost(&self, node: NodeId) -> NodeCost {
        self.costs.get(&node).copied().unwrap_or_default()
    }

    pub fn get_placement(&self, group: GroupId) -> &GroupPlacement {
        &self.topology.groups[group.0 as usize]
    }

    pub fn list_partitions(&self) -> Vec<GroupId> {
        self.topology.partitions().iter().map(|placement| placement.group).collect()
    }

    pub fn get_report(&self, group: GroupId) -> Option<&'a GroupReport> {
        self.health.get_current(self.now, group).map(|observation| &observation.replicas)
    }

    pub fn is_usable(&self, node: NodeId) -> bool {
        self.usable.binary_search(&node).is_ok()
    }

    /// Returns whether `node` should lose its replicas.
    pub fn is_leaving(&self, node: NodeId) -> bool {
        self.topology.get_node(node).is_none_or(|entry| entry.state != NodeState::Active)
            || self.health.get_liveness(self.now, node) == Liveness::Dead
    }

    /// Returns the nodes that stay, in order of id.
    pub fn list_staying_nodes(&self) -> Vec<NodeId> {
        self.topology.nodes.iter().map(|it| it.id).filter(|&it| !self.is_leaving(it)).collect()
    }

    pub fn is_live(&self, node: NodeId) -> bool {
        self.health.get_liveness(self.now, node) == Liveness::Live
    }

    /// Returns whether `group` has exactly its target voters, and all of them are healthy.
    pub fn is_settled(&self, group: GroupId) -> bool {
        let placement = self.get_placement(group);
        !placement.is_new
            && self.get_report(group).is_some_and(|report| {
                report.voters == placement.replicas && report.healthy_voters == report.voters
            })
    }

    pub fn mark_started_groups(&mut self) {
        for placement in &mut self.topology.groups {
            placement.is_new &= !self.health.groups.contains_key(&placement.group);
        }
    }

    /// Removes a replica, adds one, or both. `reason` goes into the event log.
    pub fn change_replica(
        &mut self,
        group: GroupId,
        from: Option<NodeId>,
        to: Option<NodeId>,
        reason: &str,
    ) {
        self.edit_placement(group, |GroupPlacement { replicas, read_replicas, .. }| {
            replicas.retain(|&node| Some(node) != from);
            replicas.extend(to);
            replicas.sort_unstable();
            read_replicas.retain(|replica| Some(replica.node) != to);
        });
        let action = match (from, to) {
            (Some(from), Some(to)) => format!("moving a replica from node {from} to node {to}"),
            (Some(from), None) => format!("removing the replica on node {from}"),
            (None, Some(to)) => format!("adding a replica on node {to}"),
            (None, None) => unreachable!("a change has a source or a destination"),
        };
        self.messages.push(format!("{}: {action} ({reason})", format_group(group)));
    }

    /// Assigns `group` to `cell`. Its replicas follow one at a time.
    pub fn change_cell(&mut self, group: GroupId, cell: CellIndex) {
        self.cells.assign_partition(group, cell);
        let members = self.cells.members()[cell].iter().map(NodeId::to_string);
        let (group, members) = (format_group(group), members.collect::<Vec<_>>().join(", "));
        self.messages
            .push(format!("{group}: moving to the cell of nodes {members} (to balance load)"));
    }

    pub fn change_leader(&mut self, group: GroupId, to: NodeId, reason: &str) {
        let from = self.get_placement(group).preferred_leader;
        self.edit_placement(group, |placement| placement.preferred_leader = to);
        let group = format_group(group);
        self.messages
            .push(format!("{group}: moving the leader from node {from} to node {to} ({reason})"));
    }
}

pub(super) fn format_group(group: GroupId) -> String {
    match group {
        GroupId::AUTHORITY => "authority".to_owned(),
        GroupId::CATALOG => "catalog".to_owned(),
        _ => format!("partition {group}"),
    }
}
