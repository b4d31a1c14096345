//! Moves collections off a partition that has more load than a node should carry.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use jovial_types::{CollectionId, GroupId, NodeId};

use super::Balancer;
use crate::Monotonic;
use crate::catalog::CatalogView;
use crate::catalog::health::{ClusterHealth, GroupObservation};

/// A partition is hot above this percentage of the mean load of a node.
const HOT_PERCENT: u64 = 90;
/// Collections move until the partition is below this percentage, and no destination passes it.
const TARGET_PERCENT: u64 = 60;
/// Splitting a tenant makes its transactions span partitions, which costs more. So a partition is
/// split only if its leader's data thread is this busy. Small rounds keep one half busy at any load.
const BUSY_PERCENT: u64 = 85;
/// A partition with less load is not the reason that its node is busy, even on two cores. Other
/// partitions then leave the node instead. See `journal/balancer.md`.
const MIN_LOAD_PER_SEC: u64 = 10_000;
/// A split takes about this long, adds load meanwhile and is permanent, so a shorter burst gets none.
const MIN_HOT_DURATION: Duration = Duration::from_secs(10);
/// How long after a move a partition's load is measured before its next one.
const MOVE_COOLDOWN: Duration = Duration::from_secs(3);
/// Moves that together take less than one part in this many off a partition are not made.
const MIN_RELIEF_DIVISOR: u64 = 20;

/// A partition that may receive collections.
struct Destination {
    partition: GroupId,
    leader: NodeId,
    load: u64,
}

impl Balancer {
    /// Returns the collections to move off the hottest partition, with their destinations.
    pub fn plan_moves(
        &mut self,
        now: Monotonic,
        view: &CatalogView,
        health: &ClusterHealth,
    ) -> Vec<(CollectionId, GroupId)> {
        for entry in view.iter_moving() {
            self.moving_at
                .extend([entry.partition].into_iter().chain(entry.moving_to).map(|it| (it, now)));
        }
        let node_count = self.usable.len() as u64;
        if node_count < 2 || !self.is_stable(now) {
            return Vec::new();
        }
        let mut node_loads = BTreeMap::<NodeId, u64>::new();
        let mut eligible = Vec::new();
        for placement in view.topology().partitions().iter().filter(|placement| !placement.is_new) {
            let Some(group) = health.get_current(now, placement.group) else { continue };
            *node_loads.entry(group.leader).or_default() += group.smoothed_load;
            let is_measured =
                self.moving_at.get(&placement.group).is_none_or(|&it| now >= it + MOVE_COOLDOWN);
            if is_measured
                && group.replicas.voters == placement.replicas
                && self.usable.contains(&group.leader)
            {
                eligible.push(group);
            }
        }
        let mean_node_load = node_loads.values().sum::<u64>() / node_count;
        self.update_loaded_partitions(now, view, health, mean_node_load);
        eligible.sort_by_key(|group| Reverse(get_sustained_load(group)));
        let hot = eligible.iter().filter(|group| self.is_hot(now, group, health));
        let mut plans = hot.map(|source| {
            let others = eligible.iter().filter(|group| {
                group.leader != source.leader
                    && group.replicas.voters.iter().all(|node| self.usable.contains(node))
            });
            let destinations = others.map(|group| Destination {
                partition: group.replicas.group,
                leader: group.leader,
                load: group.smoothed_load.max(group.latest_load),
            });
            let target_load = mean_node_load * TARGET_PERCENT / 100;
            choose_moves(view, source, destinations.collect(), node_loads.clone(), target_load)
        });
        plans.find(|moves| !moves.is_empty()).unwrap_or_default()
    }

    fn update_loaded_partitions(
        &mut self,
        now: Monotonic,
        view: &CatalogView,
        health: &ClusterHealth,
        mean_node_load: u64,
    ) {
        let min_load = MIN_LOAD_PER_SEC.max(mean_node_load * HOT_PERCENT / 100);
        for partition in view.topology().partitions().iter().map(|placement| placement.group) {
            if health
                .get_current(now, partition)
                .is_some_and(|it| get_sustained_load(it) > min_load)
            {
                self.loaded_since.entry(partition).or_insert(now);
            } else {
                self.loaded_since.remove(&partition);
            }
        }
    }

    fn is_hot(&self, now: Monotonic, group: &GroupObservation, health: &ClusterHealth) -> bool {
        let loaded_since = self.loaded_since.get(&group.replicas.group);
        let is_busy =
            health.nodes.get(&group.leader).is_some_and(|node| node.busy_percent >= BUSY_PERCENT);
        // If every node has a replica, a split takes no write off any of them, and adds votes to all.
        self.usable.len() > group.replicas.voters.len()
            && loaded_since.is_some_and(|&since| now >= since + MIN_HOT_DURATION)
            && is_busy
    }
}

/// Returns a load that is neither a brief spike nor already over.
fn get_sustained_load(group: &GroupObservation) -> u64 {
    group.smoothed_load.min(group.latest_load)
}

/// Moves the busiest collections first, and fills one destination before it uses another, so that
/// few collections move and transactions span few partitions.
fn choose_moves(
    view: &CatalogView,
    source: &GroupObservation,
    mut destinations: Vec<Destination>,
    mut node_loads: BTreeMap<NodeId, u64>,
    target_load: u64,
) -> Vec<(CollectionId, GroupId)> {
    let mut collections = source.busiest_collections.clone();
    collections.retain(|&(collection, _)| {
        view.get_collection(collection)
            .is_some_and(|it| !it.is_dropped && it.partition == source.replicas.group)
    });
    collections.sort_by_key(|&(_, load)| Reverse(load));
    let (mut moves, mut remaining_load) = (Vec::new(), source.latest_load);
    for (collection, load) in collections {
        if remaining_load <= target_load {
            break;
        }
        let candidates = destinations.iter_mut().filter(|it| it.load + load <= target_load);
        let best = candidates.min_by_key(|it| {
            let is_used = moves.iter().any(|&(_, partition)| partition == it.partition);
            (!is_used, node_loads[&it.leader], it.load)
        });
        let Some(destination) = best else { continue };
        destination.load += load;
        *node_loads.entry(destination.leader).or_default() += load;
        remaining_load = remaining_load.saturating_sub(load);
        moves.push((collection, destination.partition));
    }
    if source.latest_load - remaining_load < source.latest_load / MIN_RELIEF_DIVISOR {
        moves.clear();
    }
    moves
}
