//! Decides where replicas, leaders and collections should be.
//!
//! Each round edits a copy of the topology: first repairs, and then, only while no node is silent,
//! balancing. A group gets its next change of replicas only after it has reached its previous target.
//!
//! # Why it does not oscillate
//!
//! A partition's *weight* is a constant plus the CPU time of its average load, its collections and,
//! for a replica, its size. A node has a replica cost and a leader cost, each a sum of weights.
//! Balancing assigns a partition to another cell, which evens out the cells. Within a cell, it moves
//! a follower, which changes replica costs only, or a leadership, which changes leader costs only.
//! Each move lowers the sum of the squared costs by
//! a margin, so under a steady load the moves end. A tolerance around the mean, and a cooldown per
//! group, absorb noise. Collections move only off a partition that is hot, and only to one
//! that stays well below that limit. Read replicas go only after minutes at half of that limit.

mod capacity;
mod cell_moves;
mod hot_partitions;
mod loads;
mod plan;
mod read_replicas;
mod repair;
mod spread;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::control::Topology;
use jovial_types::{GroupId, NodeId};

use self::loads::Loads;
pub use self::loads::MIN_HOT_COST;
use self::plan::Plan;
use super::CatalogView;
use super::cells::Cells;
use super::health::ClusterHealth;
use super::placement::{add_partitions, list_partition_hosts};
use crate::Monotonic;

/// How long the live nodes must stay the same before partitions are added or balanced.
const STABLE_PERIOD: Duration = Duration::from_secs(3);
const BALANCE_INTERVAL: Duration = Duration::from_secs(1);
/// How long after a saturation no partition moves for balance. The loads still include its backlog.
const SATURATION_COOLDOWN: Duration = Duration::from_secs(30);
/// How long balancing leaves a group alone after it changed it.
const GROUP_COOLDOWN: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(super) struct Balancer {
    /// The nodes that are active and live, and since when.
    live: (Vec<NodeId>, Monotonic),
    /// Those of them that are fit.
    usable: Vec<NodeId>,
    balanced_at: Monotonic,
    saturated_at: Option<Monotonic>,
    cells: Cells,
    /// When each group's placement last changed.
    changed_at: BTreeMap<GroupId, Monotonic>,
    loads: Loads,
}

impl Balancer {
    pub fn new(now: Monotonic) -> Self {
        let (cells, changed_at) = Default::default();
        let (live, loads) = ((Vec::new(), now), Loads::new(now));
        Self {
            live,
            usable: Vec::new(),
            balanced_at: now,
            saturated_at: None,
            cells,
            changed_at,
            loads,
        }
    }

    fn is_stable(&self, now: Monotonic) -> bool {
        now >= self.live.1 + STABLE_PERIOD
    }

    /// Returns a changed topology, with a message for each change that an operator should see.
    pub fn plan_topology(
        &mut self,
        now: Monotonic,
        view: &CatalogView,
        health: &ClusterHealth,
    ) -> Option<(Topology, Vec<String>)> {
        let mut cells = std::mem::take(&mut self.cells);
        let topology = view.topology();
        self.loads.update(now, view, health, list_partition_hosts(topology, &self.live.0).len());
        let mut plan = Plan::new(now, view, (health, &self.loads), &mut cells);
        let staying = plan.list_staying_nodes();
        let live = Vec::from_iter(staying.iter().copied().filter(|&node| plan.is_live(node)));
        if live != self.live.0 {
            self.live = (live, now);
        }
        if health.is_saturated() {
            self.saturated_at = Some(now);
        }
        self.usable.clone_from(&plan.usable);
        plan.mark_started_groups();
        if health.is_complete(now) {
            plan.review_read_replicas();
            plan.repair_groups();
            plan.delete_removed_nodes();
        }
        let is_healthy = plan.messages.is_empty() && self.is_stable(now) && self.live.0 == staying;
        if is_healthy && now >= self.balanced_at + BALANCE_INTERVAL {
            self.balanced_at = now;
            self.balance(now, &mut plan);
        }
        if is_healthy && topology.settings.is_balancer_enabled() {
            plan.move_replicas_into_cells();
        }
        let Plan { topology: planned, messages, .. } = plan;
        self.cells = cells;
        for (before, after) in topology.groups.iter().zip(&planned.groups) {
            if (&before.replicas, before.preferred_leader, before.read_replicas.len())
                != (&after.replicas, after.preferred_leader, after.read_replicas.len())
            {
                self.changed_at.insert(after.group, now);
            }
        }
        (planned != *topology || !messages.is_empty()).then_some((planned, messages))
    }

    fn balance(&self, now: Monotonic, plan: &mut Plan) {
        let group_count = plan.topology.groups.len();
        let hosts = list_partition_hosts(&plan.topology, &self.live.0);
        add_partitions(&mut plan.topology, &hosts, &plan.usable, plan.cells);
        if let added_count @ 1.. = plan.topology.groups.len() - group_count {
            return plan.messages.push(format!("added {added_count} partitions"));
        }
        plan.relieve_full_nodes();
        if !plan.topology.settings.is_balancer_enabled() {
            return;
        }
        // No node could take more, copies would add load, and the loads are only what got through.
        if plan.health.is_saturated() {
            return;
        }
        let may_change = |group| {
            self.changed_at.get(&group).is_none_or(|&changed_at| now >= changed_at + GROUP_COOLDOWN)
        };
        plan.add_read_replicas(may_change);
        if self.saturated_at.is_some_and(|it| now < it + SATURATION_COOLDOWN) {
            return;
        }
        // The loads of the two ends of a move are not known yet.
        if plan.list_partitions().into_iter().any(|group| self.loads.is_moving(group)) {
            return;
        }
        plan.spread_cells(may_change);
        plan.spread_groups(may_change);
    }
}
