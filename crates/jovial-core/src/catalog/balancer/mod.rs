//! Decides where replicas, leaders and collections should be.
//!
//! Each round edits a copy of the topology: first repairs, and then, only in a healthy cluster,
//! balancing. A group gets its next change of replicas only after it has reached its previous target.
//!
//! # Why it does not oscillate
//!
//! A partition's *weight* is a constant plus its average load, its collections and, for a replica,
//! its size. A node has a replica cost and a leader cost, each a sum of weights.
//! Balancing moves a follower, which changes replica costs only,
//! or a leadership, which changes leader costs only. Each move lowers the sum of the squared costs by
//! a margin, so under a steady load the moves end. A tolerance around the mean, and a cooldown per
//! group, absorb noise. Collections move only off a partition that is overloaded, and only to one
//! that stays well below that limit.

mod hot_partitions;
mod plan;
mod repair;
mod spread;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::control::Topology;
use jovial_types::{GroupId, NodeId};

use self::plan::Plan;
use super::CatalogView;
use super::health::ClusterHealth;
use super::placement::add_groups;
use crate::Monotonic;

/// How long the usable nodes must stay the same before partitions are added or balanced.
const STABLE_PERIOD: Duration = Duration::from_secs(3);
const BALANCE_INTERVAL: Duration = Duration::from_secs(1);
/// How long balancing leaves a group alone after it changed it.
const GROUP_COOLDOWN: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(super) struct Balancer {
    /// The nodes that are active and live, and since when.
    usable: (Vec<NodeId>, Monotonic),
    balanced_at: Monotonic,
    /// When each group's placement last changed.
    changed_at: BTreeMap<GroupId, Monotonic>,
    /// When each partition last had a collection moving in or out.
    moving_at: BTreeMap<GroupId, Monotonic>,
}

impl Balancer {
    pub fn new(now: Monotonic) -> Self {
        let (changed_at, moving_at) = Default::default();
        Self { usable: (Vec::new(), now), balanced_at: now, changed_at, moving_at }
    }

    fn is_stable(&self, now: Monotonic) -> bool {
        now >= self.usable.1 + STABLE_PERIOD
    }

    /// Returns a changed topology, with a message for each change that an operator should see.
    pub fn plan_topology(
        &mut self,
        now: Monotonic,
        view: &CatalogView,
        health: &ClusterHealth,
    ) -> Option<(Topology, Vec<String>)> {
        let (topology, mut plan) = (view.topology(), Plan::new(now, view, health));
        if plan.usable != self.usable.0 {
            self.usable = (plan.usable.clone(), now);
        }
        plan.mark_started_groups();
        if health.is_complete(now) {
            plan.repair_groups();
            plan.delete_removed_nodes();
        }
        let is_healthy =
            plan.messages.is_empty() && self.is_stable(now) && !plan.has_suspect_node();
        if is_healthy && now >= self.balanced_at + BALANCE_INTERVAL {
            self.balanced_at = now;
            self.balance(now, &mut plan);
        }
        for (before, after) in topology.groups.iter().zip(&plan.topology.groups) {
            if (&before.replicas, before.preferred_leader)
                != (&after.replicas, after.preferred_leader)
            {
                self.changed_at.insert(after.group, now);
            }
        }
        (plan.topology != *topology).then_some((plan.topology, plan.messages))
    }

    fn balance(&self, now: Monotonic, plan: &mut Plan) {
        let group_count = plan.topology.groups.len();
        add_groups(&mut plan.topology, &plan.usable);
        if let added_count @ 1.. = plan.topology.groups.len() - group_count {
            return plan.messages.push(format!("added {added_count} partitions"));
        }
        // The average loads lag behind a move of collections.
        if self.moving_at.values().any(|&moving_at| now < moving_at + GROUP_COOLDOWN) {
            return;
        }
        plan.spread_groups(|group| {
            self.changed_at.get(&group).is_none_or(|&changed_at| now >= changed_at + GROUP_COOLDOWN)
        });
    }
}
