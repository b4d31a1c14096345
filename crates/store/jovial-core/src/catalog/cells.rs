//! Divides the nodes into *cells*: disjoint sets that each hold all replicas of some partitions.
//!
//! A node then replicates with the same two peers in a cluster of any size, so that all its
//! partitions share messages. A cell has three nodes, in as many zones as possible. The nodes that
//! are left over enlarge a cell.
//!
//! Cells are not stored. They are derived from the placement, so that most replicas stay where they
//! are when a node is added or removed. See `journal/placement.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use jovial_proto::control::Topology;
use jovial_types::{GroupId, NodeId};

use super::placement::{PARTITION_REPLICA_COUNT, count_in_zone, count_zones};

/// A position in [`Cells::members`].
pub(super) type CellIndex = usize;

#[derive(Debug, Default)]
pub(super) struct Cells {
    /// The nodes that were divided, in order of id.
    hosts: Vec<NodeId>,
    members: Vec<Vec<NodeId>>,
    /// The cell that each partition's replicas are in, or are moving to.
    assignments: BTreeMap<GroupId, CellIndex>,
}

impl Cells {
    /// Derives the cells again if `hosts` has changed, and assigns the partitions that have no cell.
    pub fn update(&mut self, topology: &Topology, hosts: Vec<NodeId>) {
        if hosts != self.hosts {
            let members = divide_hosts(topology, &hosts);
            *self = Self { hosts, members, assignments: BTreeMap::new() };
        }
        if self.assignments.len() < topology.partitions().len() {
            self.assign_new_partitions(topology);
        }
    }

    pub fn members(&self) -> &[Vec<NodeId>] {
        &self.members
    }

    pub fn get_assignment(&self, group: GroupId) -> Option<CellIndex> {
        self.assignments.get(&group).copied()
    }

    pub fn assign_partition(&mut self, group: GroupId, cell: CellIndex) {
        self.assignments.insert(group, cell);
    }

    /// Returns the nodes of the cell that `group` is assigned to, or none for a control group.
    pub fn get_assigned_nodes(&self, group: GroupId) -> &[NodeId] {
        self.get_assignment(group).map_or(&[], |cell| &self.members[cell])
    }

    /// Returns the nodes of the cell that contains `node`, or none if it is not a host.
    pub fn find_members(&self, node: NodeId) -> &[NodeId] {
        self.members.iter().find(|members| members.contains(&node)).map_or(&[], Vec::as_slice)
    }

    /// Assigns each to the cell with most of its replicas, and then with the fewest partitions.
    fn assign_new_partitions(&mut self, topology: &Topology) {
        let mut partition_counts = vec![0_usize; self.members.len()];
        self.assignments.values().for_each(|&cell| partition_counts[cell] += 1);
        for placement in &topology.partitions()[self.assignments.len()..] {
            let best = (0..self.members.len()).max_by_key(|&cell| {
                let members = &self.members[cell];
                let replicas = placement.replicas.iter().filter(|node| members.contains(node));
                (replicas.count(), Reverse(partition_counts[cell]))
            });
            let Some(cell) = best else { return };
            partition_counts[cell] += 1;
            self.assignments.insert(placement.group, cell);
        }
    }
}

/// Divides all nodes. Those with no partition, such as dedicated voters, form cells of their own.
pub fn list_cells(topology: &Topology) -> Vec<Vec<NodeId>> {
    let replicas = BTreeSet::from_iter(topology.partitions().iter().flat_map(|it| &it.replicas));
    let nodes = topology.nodes.iter().map(|entry| entry.id);
    let (hosts, others): (Vec<_>, Vec<_>) = nodes.partition(|node| replicas.contains(node));
    [divide_hosts(topology, &hosts), divide_hosts(topology, &others)].concat()
}

/// The number of partitions that each pair of nodes shares.
struct Affinities(BTreeMap<(NodeId, NodeId), usize>);

impl Affinities {
    fn new(topology: &Topology) -> Self {
        let mut counts = BTreeMap::new();
        for replicas in topology.partitions().iter().map(|placement| &placement.replicas) {
            for pair in replicas.iter().flat_map(|&a| replicas.iter().map(move |&b| (a, b))) {
                *counts.entry(pair).or_default() += 1;
            }
        }
        Self(counts)
    }

    fn sum_with(&self, node: NodeId, members: &[NodeId]) -> usize {
        members.iter().filter_map(|&member| self.0.get(&(node, member))).sum()
    }
}

fn divide_hosts(topology: &Topology, hosts: &[NodeId]) -> Vec<Vec<NodeId>> {
    let (size, affinities) = (hosts.len().min(PARTITION_REPLICA_COUNT), Affinities::new(topology));
    let zone_count = count_zones(topology, hosts).min(size);
    let is_valid =
        |members: &[NodeId]| members.len() == size && count_zones(topology, members) == zone_count;
    let (mut cells, mut free) = (Vec::new(), BTreeSet::from_iter(hosts.iter().copied()));
    for replicas in list_replica_sets(topology) {
        if is_valid(replicas) && replicas.iter().all(|node| free.contains(node)) {
            free.retain(|node| !replicas.contains(node));
            cells.push(replicas.to_vec());
        }
    }
    while let members = choose_members(topology, &affinities, &free)
        && !members.is_empty()
        && is_valid(&members)
    {
        free.retain(|node| !members.contains(node));
        cells.push(members);
    }
    for node in free {
        let best = cells.iter_mut().min_by_key(|members| {
            let shared_count = affinities.sum_with(node, members);
            (Reverse(shared_count), count_in_zone(topology, members, node))
        });
        best.expect("all the hosts together contain a valid cell").push(node);
    }
    cells
}

/// Returns the distinct sets of replicas, those of the most partitions first.
fn list_replica_sets(topology: &Topology) -> Vec<&[NodeId]> {
    let mut counts = BTreeMap::<&[NodeId], usize>::new();
    for placement in topology.partitions() {
        *counts.entry(&placement.replicas).or_default() += 1;
    }
    let mut sets = Vec::from_iter(counts.keys().copied());
    sets.sort_by_key(|replicas| Reverse(counts[replicas]));
    sets
}

/// Returns up to three of the `free` nodes. It prefers different zones, then nodes that share
/// partitions already, and then the zones with the most free nodes, so that few are left over.
fn choose_members(
    topology: &Topology,
    affinities: &Affinities,
    free: &BTreeSet<NodeId>,
) -> Vec<NodeId> {
    let get_zone = |node| topology.get_node(node).map(|entry| &entry.zone);
    let mut zone_sizes = BTreeMap::<_, usize>::new();
    free.iter().for_each(|&node| *zone_sizes.entry(get_zone(node)).or_default() += 1);
    let mut members = Vec::new();
    for _ in 0..PARTITION_REPLICA_COUNT {
        let candidates = free.iter().copied().filter(|node| !members.contains(node));
        let best = candidates.min_by_key(|&node| {
            (
                count_in_zone(topology, &members, node),
                Reverse(affinities.sum_with(node, &members)),
                Reverse(zone_sizes[&get_zone(node)]),
            )
        });
        members.extend(best);
    }
    members
}
