//! Chooses the nodes of new groups.

use std::collections::BTreeMap;

use jovial_proto::control::{Bootstrap, GroupPlacement, NodeEntry, NodeState, Topology};
use jovial_types::{GroupId, NodeId};

/// The partitions that each node leads in a balanced cluster.
pub(super) const PARTITIONS_PER_NODE: usize = 4;

/// In a cluster of this many nodes, the authority's voters get no new partitions. They serve every
/// node's timeline exchanges and every client's heartbeats, which is a full load by then.
const MIN_NODES_FOR_DEDICATED_VOTERS: usize = 32;

/// Returns those of the `usable` nodes that may receive a replica of a partition.
pub(super) fn list_partition_hosts(topology: &Topology, usable: &[NodeId]) -> Vec<NodeId> {
    let authority = topology
        .get_group(GroupId::AUTHORITY)
        .filter(|_| usable.len() >= MIN_NODES_FOR_DEDICATED_VOTERS);
    let is_dedicated = |node| authority.is_some_and(|placement| placement.replicas.contains(node));
    usable.iter().filter(|node| !is_dedicated(*node)).copied().collect()
}

/// Returns the number of voters that `group` has in a cluster with `node_count` usable nodes.
pub(super) fn get_replica_count(group: GroupId, node_count: usize) -> usize {
    if !group.is_partition() && node_count >= 5 { 5 } else { node_count.min(3) }
}

/// Returns the first topology of a cluster. Every node computes the same one.
pub fn create_initial_topology(bootstrap: &Bootstrap) -> Topology {
    let nodes = (1..).zip(&bootstrap.nodes).map(|(id, node)| NodeEntry {
        id: NodeId(id),
        address: node.address.clone(),
        zone: node.zone.clone(),
        state: NodeState::Active,
    });
    let nodes: Vec<NodeEntry> = nodes.collect();
    let usable: Vec<NodeId> = nodes.iter().map(|node| node.id).collect();
    let mut topology =
        Topology { cluster_id: bootstrap.cluster_id, version: 1, nodes, groups: Vec::new() };
    add_groups(&mut topology, &usable);
    topology
}

/// Adds groups on the `usable` nodes, until there are `PARTITIONS_PER_NODE` partitions for each.
pub(super) fn add_groups(topology: &mut Topology, usable: &[NodeId]) {
    if usable.is_empty() {
        return;
    }
    let mut counts = ReplicaCounts::new(topology);
    loop {
        let group = GroupId(topology.groups.len() as u32);
        let usable = if group.is_partition() {
            list_partition_hosts(topology, usable)
        } else {
            usable.to_vec()
        };
        if topology.partitions().len() >= usable.len() * PARTITIONS_PER_NODE {
            return;
        }
        let replica_count = get_replica_count(group, usable.len());
        let leaders = usable.iter().copied().filter(|_| group.is_partition());
        let leader =
            leaders.min_by_key(|&node| (counts.get(node).leaders, counts.get(node).replicas));
        let mut replicas = Vec::from_iter(leader);
        while replicas.len() < replica_count {
            let candidates = usable.iter().copied().filter(|node| !replicas.contains(node));
            // Counting from the group's id varies the peers of each node.
            let rotate = |node: NodeId| (node.0 as usize + group.0 as usize / 2) % usable.len();
            let best = candidates.min_by_key(|&node| {
                (count_in_zone(topology, &replicas, node), counts.get(node).replicas, rotate(node))
            });
            replicas.push(best.expect("replica_count is at most the number of usable nodes"));
        }
        replicas.sort_unstable();
        let preferred_leader = leader.unwrap_or(replicas[group.0 as usize % replicas.len()]);
        let placement =
            GroupPlacement { group, replicas, preferred_leader, is_new: true, leader_hint: None };
        counts.add(&placement);
        topology.groups.push(placement);
    }
}

/// Returns how many of `replicas` share the zone of `node`.
pub(super) fn count_in_zone(topology: &Topology, replicas: &[NodeId], node: NodeId) -> usize {
    let get_zone = |node| topology.get_node(node).map(|entry| &entry.zone);
    replicas.iter().filter(|&&replica| get_zone(replica) == get_zone(node)).count()
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct NodeCounts {
    pub leaders: usize,
    pub replicas: usize,
}

/// The number of partitions that each node should lead and replicate.
#[derive(Debug, Default)]
pub(super) struct ReplicaCounts(BTreeMap<NodeId, NodeCounts>);

impl ReplicaCounts {
    pub fn new(topology: &Topology) -> Self {
        let mut counts = Self::default();
        topology.groups.iter().for_each(|placement| counts.add(placement));
        counts
    }

    pub fn get(&self, node: NodeId) -> NodeCounts {
        self.0.get(&node).copied().unwrap_or_default()
    }

    fn add(&mut self, placement: &GroupPlacement) {
        if placement.group.is_partition() {
            self.0.entry(placement.preferred_leader).or_default().leaders += 1;
            for &node in &placement.replicas {
                self.0.entry(node).or_default().replicas += 1;
            }
        }
    }
}
