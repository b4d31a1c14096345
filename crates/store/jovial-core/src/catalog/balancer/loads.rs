//! The partitions' average loads, and what they cost the nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::control::{MIN_READ_REPLICAS_TO_EXCLUDE_LEADER, Topology};
use jovial_proto::load::{LOAD_WINDOW, Load};
use jovial_types::{GroupId, NodeId};

use crate::Monotonic;
use crate::catalog::CatalogView;
use crate::catalog::health::ClusterHealth;
use crate::catalog::placement::PARTITION_REPLICA_COUNT;
use crate::control::REPORT_INTERVAL;

/// The time constant of the averages. A node that stalls for seconds must not look underloaded.
const AVERAGING_PERIOD: Duration = Duration::from_secs(10);
/// How long after a move of collections the reports may still describe the time before it.
const MOVE_COOLDOWN: Duration =
    LOAD_WINDOW.saturating_mul(2).saturating_add(REPORT_INTERVAL.saturating_mul(2));
/// A partition is hot if it alone costs a node this many times the mean load of a node. No
/// placement of whole partitions can then even out the nodes.
pub(super) const HOT_RATIO: f32 = 1.25;
/// A partition that costs no node this many microseconds a second is not hot: ten times its load
/// would still fit a small machine.
pub const MIN_HOT_COST: f32 = 25_000.0;

/// The time constant of a node's share of waiting for a CPU. It is long, since the balancer's own
/// moves change that share.
const WAIT_AVERAGING_PERIOD: Duration = Duration::from_secs(30);
/// A node may wait for this much more of the time than the median node before it is given less.
const WAIT_TOLERANCE: f32 = 0.1;
/// A node that waits for this much more than that counts as having twice the mean load.
const FULL_EXCESS_WAIT: f32 = 0.4;
/// What each node of a cluster under load costs a replica of the timeline, in microseconds a second.
const VOTER_COST_PER_NODE: f32 = 2000.0;

/// What a partition's load costs one node, in microseconds a second.
#[derive(Clone, Copy, Debug)]
pub(super) struct PartitionCost {
    /// For a follower or a read replica.
    pub replica: f32,
    /// For the leader, in all.
    pub leader: f32,
}

impl PartitionCost {
    pub fn new(load: &Load, read_replica_count: usize) -> Self {
        let is_leader_excluded = read_replica_count >= MIN_READ_REPLICAS_TO_EXCLUDE_LEADER;
        let reader_count =
            PARTITION_REPLICA_COUNT + read_replica_count - usize::from(is_leader_excluded);
        let (apply, read) =
            (load.estimate_apply_cost(), load.estimate_read_cost() / reader_count as f32);
        let leader = apply
            + load.estimate_leader_cost()
            + load.estimate_send_cost() * read_replica_count as f32
            + if is_leader_excluded { 0.0 } else { read };
        Self { replica: apply + read, leader }
    }

    pub fn get_peak(self) -> f32 {
        self.replica.max(self.leader)
    }
}

#[derive(Debug, Default)]
struct PartitionLoad {
    average: Load,
    /// The time that `average` covers, up to `AVERAGING_PERIOD`.
    period: Duration,
    /// When it last had a collection moving in or out.
    moving_at: Option<Monotonic>,
    hot_since: Option<Monotonic>,
    /// When it last had half of the load that would make it hot without its read replicas.
    warm_at: Monotonic,
}

#[derive(Debug, Default)]
pub(super) struct Loads {
    partitions: BTreeMap<GroupId, PartitionLoad>,
    /// The average share of the time in which each node's data thread waited for a CPU.
    wait_shares: BTreeMap<NodeId, f32>,
    median_wait_share: f32,
    updated_at: Monotonic,
    host_count: usize,
    /// The mean cost of the load on a node that may have partitions.
    mean_cost: f32,
}

impl Loads {
    pub fn new(now: Monotonic) -> Self {
        Self { updated_at: now, ..Self::default() }
    }

    pub fn update(
        &mut self,
        now: Monotonic,
        view: &CatalogView,
        health: &ClusterHealth,
        host_count: usize,
    ) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        // The loads of a saturated cluster are only what got through.
        let (mut total_cost, is_saturated) = (0.0, health.is_saturated());
        for placement in view.topology().partitions() {
            let initial = PartitionLoad { warm_at: now, ..PartitionLoad::default() };
            let partition = self.partitions.entry(placement.group).or_insert(initial);
            if let Some(group) = health.get_current(now, placement.group).filter(|_| !is_saturated)
            {
                // The load before a move says nothing about the load after it.
                let period = if partition.is_moving(now) { elapsed } else { AVERAGING_PERIOD };
                partition.period = period.min(partition.period + elapsed);
                // The ratio of two zero durations is NaN, for which `min` returns 1.
                let weight = elapsed.div_duration_f32(partition.period).min(1.0);
                partition.average = partition.average * (1.0 - weight) + group.load * weight;
            }
            let replica_count = placement.replicas.len() + placement.read_replicas.len();
            total_cost += partition.average.estimate_total_cost(replica_count);
        }
        (self.host_count, self.mean_cost) = (host_count, total_cost / host_count.max(1) as f32);
        for entry in view.iter_moving() {
            for group in [entry.partition].into_iter().chain(entry.moving_to) {
                self.partitions.entry(group).or_default().moving_at = Some(now);
            }
        }
        self.find_hot_partitions(now, view.topology(), health);
        self.update_wait_shares(elapsed, health);
    }

    fn update_wait_shares(&mut self, elapsed: Duration, health: &ClusterHealth) {
        let weight = elapsed.div_duration_f32(WAIT_AVERAGING_PERIOD).min(1.0);
        self.wait_shares.retain(|node, _| health.nodes.contains_key(node));
        for (node, observation) in &health.nodes {
            let share = self.wait_shares.entry(*node).or_default();
            *share += weight * (f32::from(observation.wait_percent) / 100.0 - *share);
        }
        let mut shares = Vec::from_iter(self.wait_shares.values().copied());
        shares.sort_by(f32::total_cmp);
        self.median_wait_share = shares.get(shares.len() / 2).copied().unwrap_or_default();
    }

    /// Returns the load that stands for the CPU which `node` lacks, compared with the others.
    pub fn get_missing_capacity(&self, node: NodeId) -> u64 {
        let share = self.wait_shares.get(&node).copied().unwrap_or_default();
        let excess = (share - self.median_wait_share - WAIT_TOLERANCE) / FULL_EXCESS_WAIT;
        (self.mean_cost * excess.clamp(0.0, 1.0)) as u64
    }

    /// Returns what the timeline and the control groups cost each of their voters. It grows with
    /// the exchanges, of which a node makes more under load until it batches them.
    pub fn get_voter_cost(&self) -> u64 {
        (VOTER_COST_PER_NODE * self.host_count as f32).min(self.mean_cost / 2.0) as u64
    }

    fn find_hot_partitions(&mut self, now: Monotonic, topology: &Topology, health: &ClusterHealth) {
        let hot_cost = self.get_hot_cost();
        for placement in topology.partitions() {
            let partition = self.partitions.get_mut(&placement.group).expect("it was added");
            let get_peak = |load: &Load, count| PartitionCost::new(load, count).get_peak();
            let latest = health.get_current(now, placement.group).map(|group| group.load);
            // The latest load ends the state at once, and the average keeps a spike from starting it.
            let is_hot = [partition.average, latest.unwrap_or_default()]
                .iter()
                .all(|load| get_peak(load, placement.read_replicas.len()) > hot_cost);
            partition.hot_since = is_hot.then(|| partition.hot_since.unwrap_or(now));
            if get_peak(&partition.average, 0) > hot_cost / 2.0 {
                partition.warm_at = now;
            }
        }
    }

    pub fn get_average(&self, group: GroupId) -> Load {
        self.partitions.get(&group).map(|partition| partition.average).unwrap_or_default()
    }

    pub fn mean_cost(&self) -> f32 {
        self.mean_cost
    }

    pub fn host_count(&self) -> usize {
        self.host_count
    }

    /// Returns the cost for one node above which a partition is hot.
    pub fn get_hot_cost(&self) -> f32 {
        MIN_HOT_COST.max(HOT_RATIO * self.mean_cost)
    }

    /// Returns whether `group` has been hot for `duration`, and its load is known.
    pub fn is_hot_for(&self, group: GroupId, duration: Duration) -> bool {
        let hot_since = self.partitions.get(&group).and_then(|partition| partition.hot_since);
        hot_since.is_some_and(|since| self.updated_at >= since + duration) && !self.is_moving(group)
    }

    /// Returns whether `group` has been far from hot for `duration`, even without read replicas.
    pub fn is_cold_for(&self, group: GroupId, duration: Duration) -> bool {
        self.partitions.get(&group).is_some_and(|it| self.updated_at >= it.warm_at + duration)
    }

    /// Returns whether the reports on `group` may not reflect a move of collections yet.
    pub fn is_moving(&self, group: GroupId) -> bool {
        self.partitions.get(&group).is_some_and(|partition| partition.is_moving(self.updated_at))
    }
}

impl PartitionLoad {
    fn is_moving(&self, now: Monotonic) -> bool {
        self.moving_at.is_some_and(|moving_at| now < moving_at + MOVE_COOLDOWN)
    }
}
