//! Gives a hot partition replicas without a vote, which share its reads.
//!
//! Unlike a split, they leave its transactions on one partition, and can be taken back.

use std::cmp::Reverse;
use std::time::Duration;

use jovial_proto::control::ReadReplica;
use jovial_types::{GroupId, NodeId};

use super::loads::PartitionCost;
use super::plan::{Plan, format_group};
use crate::catalog::placement::{PARTITION_REPLICA_COUNT, count_in_zone, list_partition_hosts};

const MIN_HOT_DURATION: Duration = Duration::from_secs(4);
const MAX_READ_REPLICA_COUNT: usize = 4 * PARTITION_REPLICA_COUNT;
/// More read replicas must lower the cost of the partition's busiest node to this share.
const MAX_REMAINING_SHARE: f32 = 0.85;
/// A partition must have been hot for as long as a copy at this rate takes, so that one scan of it
/// starts none.
const COPY_BYTES_PER_SEC: u64 = 16 << 20;
/// The read replicas are removed once the partition has not needed them for this long.
const RETENTION: Duration = Duration::from_secs(300);

impl Plan<'_> {
    /// Lets the read replicas that have caught up serve, and removes those that cannot stay.
    pub fn review_read_replicas(&mut self) {
        for group in self.list_partitions() {
            for ReadReplica { node, .. } in self.get_placement(group).read_replicas.clone() {
                if self.is_leaving(node) {
                    self.remove_read_replica(group, node, "the node is leaving");
                } else if self.health.is_unfit(node) {
                    self.remove_read_replica(group, node, "the node is unfit");
                } else if self.loads.is_cold_for(group, RETENTION) {
                    self.remove_read_replica(group, node, "the load has fallen");
                }
            }
            let (health, now, report) = (self.health, self.now, self.get_report(group));
            for replica in &mut self.topology.groups[group.0 as usize].read_replicas {
                // A replica that lags for a moment passes its reads on by itself.
                let is_ready = replica.is_serving
                    || report.is_some_and(|it| it.healthy_learners.contains(&replica.node));
                replica.is_serving = is_ready && !health.is_silent(now, replica.node);
            }
        }
    }

    /// Adds read replicas to the hot partitions that gain by them. `may_change` selects the groups.
    pub fn add_read_replicas(&mut self, may_change: impl Fn(GroupId) -> bool) {
        for group in self.list_partitions() {
            let copy_time = Duration::from_secs(self.get_stored_bytes(group) / COPY_BYTES_PER_SEC);
            let min_duration = copy_time.max(MIN_HOT_DURATION);
            if !(may_change(group) && self.is_settled(group) && self.is_in_cell(group)) {
                continue;
            }
            let count = match self.loads.is_hot_for(group, min_duration) {
                true => self.choose_read_replica_count(group),
                false => 0,
            };
            // This replaces one that has left.
            let current_count = self.get_placement(group).read_replicas.len();
            let count = count.max(current_count).next_multiple_of(PARTITION_REPLICA_COUNT);
            while self.get_placement(group).read_replicas.len() < count
                && let Some(node) = self.choose_read_replica(group)
            {
                let replica = ReadReplica { node, is_serving: false };
                self.edit_placement(group, |it| it.read_replicas.push(replica));
                let group = format_group(group);
                self.messages
                    .push(format!("{group}: adding a read replica on node {node} (it is hot)"));
            }
        }
    }

    /// Returns the count at which the busiest node costs least. Each read replica applies every
    /// write, which raises the mean. They come in threes, so that each zone gets as many.
    fn choose_read_replica_count(&self, group: GroupId) -> usize {
        let load = self.loads.get_average(group);
        let (current_count, host_count) =
            (self.get_placement(group).read_replicas.len(), self.loads.host_count());
        let estimate_peak = |count: usize| {
            let added_cost = load.estimate_apply_cost() * (count - current_count) as f32;
            let mean_cost = self.loads.mean_cost() + added_cost / host_count as f32;
            PartitionCost::new(&load, count).get_peak().max(mean_cost)
        };
        let max_count = host_count.saturating_sub(PARTITION_REPLICA_COUNT);
        let counts = (0..=max_count.min(MAX_READ_REPLICA_COUNT)).step_by(PARTITION_REPLICA_COUNT);
        counts.filter(|count| *count > current_count).fold(current_count, |best, count| {
            let is_better = estimate_peak(count) <= MAX_REMAINING_SHARE * estimate_peak(best);
            if is_better { count } else { best }
        })
    }

    /// Prefers a cell that has one already, since whole cells shed their other partitions.
    fn choose_read_replica(&self, group: GroupId) -> Option<NodeId> {
        let (placement, report) = (self.get_placement(group), self.get_report(group)?);
        let members = Vec::from_iter(placement.iter_members());
        let hosts = list_partition_hosts(&self.topology, &self.usable).into_iter();
        let candidates = hosts.filter(|node| {
            !members.contains(node)
                && !report.learners.contains(node)
                && self.has_room(*node, group)
        });
        candidates.min_by_key(|&node| {
            let cell = self.cells.find_members(node);
            let costs = cell.iter().map(|member| self.get_cost(*member).replicas);
            (
                count_in_zone(&self.topology, &members, node),
                Reverse(cell.iter().any(|member| placement.has_read_replica(*member))),
                costs.sum::<u64>() / cell.len().max(1) as u64,
            )
        })
    }

    fn remove_read_replica(&mut self, group: GroupId, node: NodeId, reason: &str) {
        self.edit_placement(group, |it| it.read_replicas.retain(|replica| replica.node != node));
        let group = format_group(group);
        self.messages.push(format!("{group}: removing the read replica on node {node} ({reason})"));
    }
}
