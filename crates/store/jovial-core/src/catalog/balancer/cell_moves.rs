//! Evens out the cells' costs, and moves each partition's replicas into its cell.

use jovial_types::{GroupId, NodeId};

use super::loads::PartitionCost;
use super::plan::Plan;
use super::spread::evaluate_transfer;
use crate::catalog::cells::CellIndex;
use crate::catalog::placement::{PARTITION_REPLICA_COUNT, count_in_zone};

impl Plan<'_> {
    /// Returns whether every replica of `group` is in the cell that it is assigned to.
    pub fn is_in_cell(&self, group: GroupId) -> bool {
        let members = self.cells.get_assigned_nodes(group);
        self.get_placement(group).replicas.iter().all(|node| members.contains(node))
    }

    /// Moves one replica of each partition that is not yet in its cell.
    pub fn move_replicas_into_cells(&mut self) {
        for group in self.list_partitions() {
            if !self.is_in_cell(group)
                && self.is_settled(group)
                && let Some((from, to)) = self.choose_move_into_cell(group)
                && let Some(report) = self.get_report(group)
            {
                self.change_replica(group, Some(from), Some(to), "to join the partition's cell");
                self.repair_leader(report);
            }
        }
    }

    /// Returns a move that keeps the number of zones. The leader's replica moves last.
    fn choose_move_into_cell(&self, group: GroupId) -> Option<(NodeId, NodeId)> {
        let (placement, members) =
            (self.get_placement(group), self.cells.get_assigned_nodes(group));
        let replicas = &placement.replicas;
        let sources = replicas.iter().copied().filter(|node| !members.contains(node));
        let moves = sources.flat_map(|from| {
            let others: Vec<NodeId> = replicas.iter().copied().filter(|&it| it != from).collect();
            let count_peers = move |node| count_in_zone(&self.topology, &others, node);
            let destinations = members.iter().copied().filter(move |&to| {
                count_peers(to) <= count_peers(from) && self.can_receive(to, group)
            });
            destinations.map(move |to| (from, to))
        });
        moves.min_by_key(|&(from, to)| {
            (from == placement.preferred_leader, self.get_cost(to).replicas)
        })
    }

    /// Assigns at most one partition of each cell to the cheapest cell. `may_change` selects them.
    pub fn spread_cells(&mut self, may_change: impl Fn(GroupId) -> bool) {
        let cell_count = self.cells.members().len();
        let mut costs = Vec::from_iter((0..cell_count).map(|cell| self.get_base_cost(cell)));
        let mut movable = vec![Vec::new(); cell_count];
        for group in self.list_partitions() {
            let Some(cell) = self.cells.get_assignment(group) else { return };
            costs[cell] += self.get_cost_per_member(group, cell);
            let read_replicas = &self.get_placement(group).read_replicas;
            for (cell, members) in self.cells.members().iter().enumerate() {
                let count = read_replicas.iter().filter(|it| members.contains(&it.node)).count();
                if count > 0 {
                    costs[cell] += self.get_weight(group).replica * count as u64
                        / PARTITION_REPLICA_COUNT as u64;
                }
            }
            if read_replicas.is_empty()
                && may_change(group)
                && self.is_settled(group)
                && self.is_in_cell(group)
            {
                movable[cell].push(group);
            }
        }
        let mean = costs.iter().sum::<u64>() / cell_count.max(1) as u64;
        let mut sources = Vec::from_iter(0..cell_count);
        sources.sort_by_key(|&cell| costs[cell]);
        for from in sources.into_iter().rev() {
            let to = (0..cell_count).min_by_key(|&cell| costs[cell]).expect("`from` is a cell");
            let members = &self.cells.members()[to];
            let has_room = |group: &&GroupId| members.iter().all(|&it| self.can_host(it, **group));
            let gains = movable[from].iter().filter(has_room).filter_map(|&group| {
                let weights = [from, to].map(|cell| self.get_cost_per_member(group, cell));
                let weight = weights[0].midpoint(weights[1]);
                Some((evaluate_transfer(weight, costs[from], costs[to], mean)?, group))
            });
            let Some((_, group)) = gains.max() else { continue };
            costs[from] -= self.get_cost_per_member(group, from);
            costs[to] += self.get_cost_per_member(group, to);
            self.change_cell(group, to);
        }
    }

    /// Returns the mean cost of a node of `cell` apart from its partitions.
    fn get_base_cost(&self, cell: CellIndex) -> u64 {
        let (members, voters) =
            (&self.cells.members()[cell], self.topology.get_group(GroupId::AUTHORITY));
        let get_cost = |node: &NodeId| {
            let is_voter = voters.is_some_and(|placement| placement.replicas.contains(node));
            self.loads.get_missing_capacity(*node)
                + u64::from(is_voter) * self.loads.get_voter_cost()
        };
        members.iter().map(get_cost).sum::<u64>() / members.len() as u64
    }

    /// Returns the mean cost that `group` adds to a node of `cell`.
    fn get_cost_per_member(&self, group: GroupId, cell: CellIndex) -> u64 {
        let weight = self.get_weight(group);
        let total = weight.replica * PARTITION_REPLICA_COUNT as u64 + weight.leader;
        // A fourth node cannot share one large partition, and every other one overlaps with it.
        let is_large = PartitionCost::new(&self.loads.get_average(group), 0).replica
            > self.loads.get_hot_cost() / 2.0;
        total
            / if is_large { PARTITION_REPLICA_COUNT } else { self.cells.members()[cell].len() }
                as u64
    }
}
