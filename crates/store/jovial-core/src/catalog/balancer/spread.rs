//! Evens out the nodes' leader costs and replica costs, within each cell.

use std::collections::{BTreeMap, BTreeSet};

use jovial_types::{GroupId, NodeId};

use super::plan::Plan;
use crate::catalog::placement::{count_in_zone, list_partition_hosts};

/// A node's cost may differ from the mean by one part in this many before anything moves.
const TOLERANCE_DIVISOR: u64 = 5;
/// The most replicas that balancing sends to one node at a time.
pub(super) const MAX_INCOMING: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Resource {
    Leader,
    Replica,
}

struct Move {
    group: GroupId,
    to: NodeId,
    /// Half of the decrease in the sum of the squared costs.
    gain: u128,
}

impl Plan<'_> {
    /// Moves at most one leader and one replica off each node. `may_change` selects the groups.
    pub fn spread_groups(&mut self, may_change: impl Fn(GroupId) -> bool) {
        let partitions = self.list_partitions().into_iter();
        let mut movable: BTreeSet<GroupId> = partitions
            .filter(|&it| may_change(it) && self.is_settled(it) && self.is_in_cell(it))
            .collect();
        for resource in [Resource::Leader, Resource::Replica] {
            self.spread_resource(resource, &mut movable);
        }
    }

    fn get_resource_cost(&self, resource: Resource, node: NodeId) -> u64 {
        match resource {
            Resource::Leader => self.get_cost(node).leaders,
            Resource::Replica => self.get_cost(node).replicas,
        }
    }

    /// Returns, for each node, the groups in which it leads or follows.
    fn index_groups(
        &self,
        resource: Resource,
        groups: &BTreeSet<GroupId>,
    ) -> BTreeMap<NodeId, Vec<GroupId>> {
        let mut index = BTreeMap::<NodeId, Vec<GroupId>>::new();
        for placement in groups.iter().map(|&group| self.get_placement(group)) {
            for &node in &placement.replicas {
                if (node == placement.preferred_leader) == (resource == Resource::Leader) {
                    index.entry(node).or_default().push(placement.group);
                }
            }
        }
        index
    }

    fn spread_resource(&mut self, resource: Resource, movable: &mut BTreeSet<GroupId>) {
        let mut nodes = list_partition_hosts(&self.topology, &self.usable);
        nodes.sort_by_key(|&node| self.get_resource_cost(resource, node));
        let total: u64 = nodes.iter().map(|&node| self.get_resource_cost(resource, node)).sum();
        let mean = total / nodes.len().max(1) as u64;
        let index = self.index_groups(resource, movable);
        for &from in nodes.iter().rev() {
            let groups = index.get(&from).into_iter().flatten().filter(|it| movable.contains(it));
            let moves = groups.flat_map(|&group| {
                let destinations = self.list_destinations(resource, group, from).into_iter();
                let plan = &*self;
                destinations
                    .filter_map(move |to| plan.evaluate_move(resource, group, (from, to), mean))
            });
            let Some(Move { group, to, .. }) = moves.max_by_key(|it| it.gain) else { continue };
            movable.remove(&group);
            match resource {
                Resource::Leader => self.change_leader(group, to, "to balance load"),
                Resource::Replica => {
                    self.change_replica(group, Some(from), Some(to), "to balance load")
                }
            }
        }
    }

    fn list_destinations(&self, resource: Resource, group: GroupId, from: NodeId) -> Vec<NodeId> {
        let replicas = &self.get_placement(group).replicas;
        let others: Vec<NodeId> = replicas.iter().copied().filter(|&node| node != from).collect();
        if resource == Resource::Leader {
            return others.into_iter().filter(|&node| self.is_usable(node)).collect();
        }
        let count_peers = |node| count_in_zone(&self.topology, &others, node);
        let destinations = self.cells.get_assigned_nodes(group).iter().copied().filter(|&node| {
            count_peers(node) <= count_peers(from) && self.can_receive(node, group)
        });
        destinations.collect()
    }

    fn evaluate_move(
        &self,
        resource: Resource,
        group: GroupId,
        (from, to): (NodeId, NodeId),
        mean: u64,
    ) -> Option<Move> {
        let (from_cost, to_cost) =
            (self.get_resource_cost(resource, from), self.get_resource_cost(resource, to));
        let weight = match resource {
            Resource::Leader => self.get_weight(group).leader,
            Resource::Replica => self.get_weight(group).replica,
        };
        // Leading is a small part of a node's work where reads dominate, so its own mean is no measure.
        let min_gap = self.loads.mean_cost() as u64 / (2 * TOLERANCE_DIVISOR);
        let gain = evaluate_transfer(weight, from_cost, to_cost, mean)?;
        (from_cost > to_cost + weight + min_gap).then_some(Move { group, to, gain })
    }
}

/// Returns the gain of moving `weight` between two costs, unless they are near `mean` or the gain is
/// within the noise.
pub(super) fn evaluate_transfer(
    weight: u64,
    from_cost: u64,
    to_cost: u64,
    mean: u64,
) -> Option<u128> {
    let tolerance = mean / TOLERANCE_DIVISOR;
    // The noise in a gap grows with the whole costs, so the margin must too.
    let gap = from_cost.checked_sub(to_cost)?;
    let is_unbalanced = from_cost > mean + tolerance || to_cost < mean - tolerance;
    (is_unbalanced && gap > weight + (weight / 4).max(tolerance / 2))
        .then(|| u128::from(weight) * u128::from(gap - weight))
}
