//! Chooses the nodes of new groups.

use std::collections::{BTreeMap, BTreeSet};

use jovial_proto::control::{Bootstrap, GroupPlacement, NodeEntry, NodeState, Topology};
use jovial_types::{GroupId, NodeId};

use super::cells::Cells;

pub(super) const PARTITION_REPLICA_COUNT: usize = 3;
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
    if !group.is_partition() && node_count >= 5 {
        5
    } else {
        node_count.min(PARTITION_REPLICA_COUNT)
    }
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
    let mut topology = Topology {
        cluster_id: bootstrap.cluster_id,
        version: 1,
        nodes,
        groups: Vec::new(),
        finalized_version: bootstrap.cluster_version,
        settings: Default::default(),
    };
    add_control_groups(&mut topology, &usable);
    let (hosts, mut cells) = (list_partition_hosts(&topology, &usable), Cells::default());
    cells.update(&topology, hosts.clone());
    add_partitions(&mut topology, &hosts, &usable, &cells);
    topology
}

/// Adds the authority and the catalog, on the same nodes.
fn add_control_groups(topology: &mut Topology, nodes: &[NodeId]) {
    for group in [GroupId::AUTHORITY, GroupId::CATALOG].into_iter().filter(|_| !nodes.is_empty()) {
        let replica_count = get_replica_count(group, nodes.len());
        let replicas = choose_replicas(topology, Vec::new(), nodes, replica_count, |_| ());
        let preferred_leader = replicas[group.0 as usize % replicas.len()];
        let placement = GroupPlacement {
            group,
            replicas,
            preferred_leader,
            is_new: true,
            ..GroupPlacement::default()
        };
        topology.groups.push(placement);
    }
}

/// Adds partitions until there are `PARTITIONS_PER_NODE` for each of `hosts`, which `cells` divides.
/// Only `usable` nodes get replicas, so a cell with too few of them borrows others.
pub(super) fn add_partitions(
    topology: &mut Topology,
    hosts: &[NodeId],
    usable: &[NodeId],
    cells: &Cells,
) {
    let mut counts = ReplicaCounts::new(topology);
    let select_usable =
        |nodes: &[NodeId]| Vec::from_iter(nodes.iter().copied().filter(|it| usable.contains(it)));
    let (partition_count, usable_hosts) = (hosts.len() * PARTITIONS_PER_NODE, select_usable(hosts));
    let replica_count = get_replica_count(GroupId::FIRST_PARTITION, hosts.len());
    while topology.partitions().len() < partition_count && usable_hosts.len() >= replica_count {
        let group = GroupId(topology.groups.len() as u32);
        let get_counts = |&node: &NodeId| (counts.get(node).leaders, counts.get(node).replicas);
        let preferred_leader =
            usable_hosts.iter().copied().min_by_key(get_counts).expect("a host exists");
        let members = select_usable(cells.find_members(preferred_leader));
        let members = if members.len() >= replica_count { &members } else { &usable_hosts };
        // Counting from the group's id varies the peers of each node in a large cell.
        let get_order = |node: NodeId| {
            (counts.get(node).replicas, (node.0 as usize + group.0 as usize / 2) % members.len())
        };
        let replicas =
            choose_replicas(topology, vec![preferred_leader], members, replica_count, get_order);
        let placement = GroupPlacement {
            group,
            replicas,
            preferred_leader,
            is_new: true,
            ..GroupPlacement::default()
        };
        counts.add(&placement);
        topology.groups.push(placement);
    }
}

/// Extends `replicas` to `replica_count` with `candidates`, by zone and then by `get_order`.
fn choose_replicas<K: Ord>(
    topology: &Topology,
    mut replicas: Vec<NodeId>,
    candidates: &[NodeId],
    replica_count: usize,
    get_order: impl Fn(NodeId) -> K,
) -> Vec<NodeId> {
    while replicas.len() < replica_count {
        let unused = candidates.iter().copied().filter(|node| !replicas.contains(node));
        let best = unused.min_by_key(|&it| (count_in_zone(topology, &replicas, it), get_order(it)));
        replicas.push(best.expect("replica_count is at most the number of candidates"));
    }
    replicas.sort_unstable();
    replicas
}

pub(super) fn count_zones(topology: &Topology, nodes: &[NodeId]) -> usize {
    let zones = nodes.iter().filter_map(|&node| Some(&topology.get_node(node)?.zone));
    zones.collect::<BTreeSet<_>>().len()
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
