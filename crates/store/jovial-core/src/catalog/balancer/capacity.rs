//! Keeps each node's replicas within its disk.

use std::cmp::Reverse;

use jovial_types::{GroupId, NodeId};

use super::plan::Plan;
use super::spread::MAX_INCOMING;
use crate::catalog::placement::{count_in_zone, list_partition_hosts};

/// Balancing fills a node to this percentage of its capacity, so that a replica which left a full
/// node does not return at once.
const BALANCED_PERCENT: u64 = 80;

impl Plan<'_> {
    pub fn get_stored_bytes(&self, group: GroupId) -> u64 {
        self.health.groups.get(&group).map_or(0, |it| it.stored_bytes)
    }

    /// Returns whether the replicas of `node`, with one of `added`, stay below `percent` of its
    /// capacity. The largest counts twice, since a merge rewrites it.
    fn is_within_capacity(&self, node: NodeId, added: Option<GroupId>, percent: u64) -> bool {
        let Some(capacity_bytes) = self.health.nodes.get(&node).and_then(|it| it.capacity_bytes)
        else {
            return true;
        };
        let partitions = self.topology.partitions().iter();
        let hosted = partitions
            .filter(|it| it.iter_members().any(|member| member == node) || Some(it.group) == added);
        let sizes = hosted.map(|it| self.get_stored_bytes(it.group));
        let required_bytes = sizes.clone().fold(sizes.max().unwrap_or(0), u64::saturating_add);
        required_bytes < capacity_bytes / 100 * percent
    }

    /// Returns whether `node` can have a replica of `group` and still accept rows.
    pub fn can_host(&self, node: NodeId, group: GroupId) -> bool {
        self.is_usable(node)
            && (!group.is_partition() || self.is_within_capacity(node, Some(group), 100))
    }

    /// Returns whether a move that is not a repair may send a replica of `group` to `node` now.
    pub fn can_receive(&self, node: NodeId, group: GroupId) -> bool {
        let replicas = &self.get_placement(group).replicas;
        self.is_usable(node)
            && !replicas.contains(&node)
            && !self.health.cut_links.has_cut(node, replicas)
            && self.get_cost(node).incoming_count < MAX_INCOMING
            && self.has_room(node, group)
    }

    /// Returns whether balancing may add a replica of `group` to the disk of `node`.
    pub fn has_room(&self, node: NodeId, group: GroupId) -> bool {
        !group.is_partition() || self.is_within_capacity(node, Some(group), BALANCED_PERCENT)
    }

    /// Moves replicas off the nodes whose disks are nearly full, one at a time and the largest first.
    pub fn relieve_full_nodes(&mut self) {
        for from in Vec::from_iter(self.topology.nodes.iter().map(|node| node.id)) {
            if !self.health.is_unfit(from) || self.is_within_capacity(from, None, BALANCED_PERCENT)
            {
                continue;
            }
            let mut groups = self.list_partitions();
            let is_leaving_node = |&group: &GroupId| {
                !self.get_placement(group).replicas.contains(&from)
                    && self.get_report(group).is_some_and(|it| it.voters.contains(&from))
            };
            if groups.iter().any(is_leaving_node) {
                continue;
            }
            groups.sort_by_key(|&group| Reverse(self.get_stored_bytes(group)));
            let mut moves = groups.into_iter().filter_map(|group| {
                Some((self.get_report(group)?, self.choose_relief_destination(group, from)?))
            });
            if let Some((report, to)) = moves.next() {
                self.change_replica(report.group, Some(from), Some(to), "its disk is nearly full");
                self.repair_leader(report);
            }
        }
    }

    /// Returns a node to take the replica of `group` on `from`, if the group's other voters are healthy.
    fn choose_relief_destination(&self, group: GroupId, from: NodeId) -> Option<NodeId> {
        let (replicas, report) = (&self.get_placement(group).replicas, self.get_report(group)?);
        let others = Vec::from_iter(replicas.iter().copied().filter(|&node| node != from));
        if !replicas.contains(&from)
            || report.voters != *replicas
            || !others.iter().all(|node| report.healthy_voters.contains(node))
        {
            return None;
        }
        let count_peers = |node| count_in_zone(&self.topology, &others, node);
        let hosts = list_partition_hosts(&self.topology, &self.usable).into_iter();
        let destinations =
            hosts.filter(|&to| count_peers(to) <= count_peers(from) && self.can_receive(to, group));
        destinations.min_by_key(|&to| {
            (!self.cells.get_assigned_nodes(group).contains(&to), self.get_cost(to).replicas)
        })
    }
}
