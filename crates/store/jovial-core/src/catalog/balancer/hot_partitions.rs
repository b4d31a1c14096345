//! Moves collections off a hot partition, unless their transactions would then span partitions.
//!
//! What moves is a whole tenant, or a collection that commits and reads rarely name with others.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::control::{CollectionEntry, GroupPlacement};
use jovial_proto::load::Load;
use jovial_types::{CollectionId, GroupId, NodeId, TenantId};

use super::Balancer;
use super::loads::PartitionCost;
use crate::Monotonic;
use crate::catalog::CatalogView;
use crate::catalog::health::{ClusterHealth, GroupObservation};

/// Moves are permanent and add load meanwhile, so a shorter burst gets none.
const MIN_HOT_DURATION: Duration = Duration::from_secs(10);
/// Collections move until the partition is below this share of the cost that makes it hot, and no
/// destination passes that, so none moves back.
const TARGET_SHARE: f32 = 0.65;
/// A collection moves alone only if the requests that would span partitions cost at most this share of it.
const MAX_OVERHEAD_SHARE: f32 = 0.25;
/// Moves that together take less than this share off a partition are not made.
const MIN_RELIEF_SHARE: f32 = 0.1;
/// A tenant's transactions span partitions until its last collection has moved, so a larger one stays.
const MAX_MOVED_COLLECTION_COUNT: usize = 256;

/// Collections that move together.
struct Unit {
    collections: Vec<CollectionId>,
    cost: f32,
}

/// A partition that may receive collections.
struct Destination<'a> {
    placement: &'a GroupPlacement,
    cost: f32,
}

fn estimate_peak_cost(load: &Load) -> f32 {
    PartitionCost::new(load, 0).get_peak()
}

impl Balancer {
    /// Returns the collections to move off one hot partition, with their destinations. Call it after
    /// `plan_topology`.
    pub fn plan_moves(
        &self,
        now: Monotonic,
        view: &CatalogView,
        health: &ClusterHealth,
    ) -> Vec<(CollectionId, GroupId)> {
        if !view.topology().settings.is_balancer_enabled() {
            return Vec::new();
        }
        let find_settled = |placement: &GroupPlacement| {
            let group = health.get_current(now, placement.group)?;
            let is_settled = !placement.is_new
                && group.replicas.voters == placement.replicas
                && placement.replicas.iter().all(|node| self.usable.contains(node));
            is_settled.then_some(group)
        };
        let partitions = view.topology().partitions();
        // If every node has a replica, a move takes no write off any of them.
        let sources = partitions.iter().filter(|placement| {
            self.is_stable(now)
                && self.usable.len() > placement.replicas.len()
                && self.loads.is_hot_for(placement.group, MIN_HOT_DURATION)
        });
        let mut plans = sources.filter_map(|source| {
            let units = list_units(view, find_settled(source)?);
            let others = partitions.iter().filter(|placement| {
                placement.preferred_leader != source.preferred_leader
                    && !self.loads.is_moving(placement.group)
            });
            let destinations = others.filter_map(|placement| {
                let loads =
                    [find_settled(placement)?.load, self.loads.get_average(placement.group)];
                let cost = estimate_peak_cost(&loads[0]).max(estimate_peak_cost(&loads[1]));
                Some(Destination { placement, cost })
            });
            let source_cost = estimate_peak_cost(&find_settled(source)?.load);
            Some(self.choose_moves(view, (source_cost, units), destinations.collect()))
        });
        plans.find(|moves| !moves.is_empty()).unwrap_or_default()
    }

    /// Moves the busiest units first, and fills one destination before it uses another, so that few
    /// collections move and a tenant is on few partitions.
    fn choose_moves(
        &self,
        view: &CatalogView,
        (source_cost, units): (f32, Vec<Unit>),
        mut destinations: Vec<Destination>,
    ) -> Vec<(CollectionId, GroupId)> {
        let mut node_costs = BTreeMap::<NodeId, u64>::new();
        for placement in view.topology().partitions() {
            let cost = estimate_peak_cost(&self.loads.get_average(placement.group));
            add_cost(&mut node_costs, placement, cost);
        }
        let target_cost = TARGET_SHARE * self.loads.get_hot_cost();
        let (mut moves, mut remaining_cost) = (Vec::new(), source_cost);
        for Unit { collections, cost } in units {
            if remaining_cost <= target_cost {
                break;
            }
            // A unit above the target may have an idle partition, if it leaves as much behind.
            let limit = target_cost.max((1.1 * cost).min(remaining_cost - cost));
            let candidates = destinations.iter_mut().filter(|it| it.cost + cost <= limit);
            let best = candidates.min_by_key(|Destination { placement, cost }| {
                let is_used = moves.iter().any(|&(_, partition)| partition == placement.group);
                let costs = placement.replicas.iter().map(|node| node_costs[node]);
                (!is_used, costs.sum::<u64>(), *cost as u64)
            });
            let Some(destination) = best else { continue };
            destination.cost += cost;
            add_cost(&mut node_costs, destination.placement, cost);
            remaining_cost -= cost;
            moves.extend(collections.into_iter().map(|id| (id, destination.placement.group)));
        }
        if source_cost - remaining_cost < MIN_RELIEF_SHARE * source_cost {
            moves.clear();
        }
        moves
    }
}

/// Charges the leader twice.
fn add_cost(node_costs: &mut BTreeMap<NodeId, u64>, placement: &GroupPlacement, cost: f32) {
    for node in placement.iter_members().chain([placement.preferred_leader]) {
        *node_costs.entry(node).or_default() += cost as u64;
    }
}

/// Lists what may leave `source`: its busy tenants but the busiest, and that one's independent
/// collections. Each kind is in order of cost.
fn list_units(view: &CatalogView, source: &GroupObservation) -> Vec<Unit> {
    let partition = source.replicas.group;
    let is_movable = |entry: &&CollectionEntry| !entry.is_dropped && entry.partition == partition;
    let tenants = sum_loads(source.iter_reports().flat_map(|report| &report.tenants));
    let Some(((busiest_tenant, _), other_tenants)) = tenants.split_first() else {
        return Vec::new();
    };
    let create_tenant_unit = |(tenant, load): &(TenantId, Load)| {
        let entries = view.iter_names(Some(&view.get_tenant(*tenant)?.name), None);
        let ids = entries.filter(is_movable).map(|entry| entry.id);
        let collections = Vec::from_iter(ids.take(MAX_MOVED_COLLECTION_COUNT + 1));
        let cost = estimate_peak_cost(load);
        let is_busy = cost >= MIN_RELIEF_SHARE / 10.0 * estimate_peak_cost(&source.load);
        (is_busy && (1..=MAX_MOVED_COLLECTION_COUNT).contains(&collections.len()))
            .then_some(Unit { collections, cost })
    };
    let create_collection_unit = |(collection, load): (CollectionId, Load)| {
        view.get_collection(collection)
            .filter(is_movable)
            .filter(|it| it.tenant == *busiest_tenant)?;
        let cost = estimate_peak_cost(&load);
        (estimate_peak_cost(&load.get_split_overhead()) <= MAX_OVERHEAD_SHARE * cost)
            .then(|| Unit { collections: vec![collection], cost })
    };
    let collections = sum_loads(source.iter_reports().flat_map(|report| &report.collections));
    let tenant_units = other_tenants.iter().filter_map(create_tenant_unit);
    tenant_units.chain(collections.into_iter().filter_map(create_collection_unit)).collect()
}

/// Sums the replicas' shares by key, and returns the busiest first.
fn sum_loads<'a, K: Copy + Ord + 'a>(
    shares: impl Iterator<Item = &'a (K, Load)>,
) -> Vec<(K, Load)> {
    let mut sums = BTreeMap::<K, Load>::new();
    shares.for_each(|(key, load)| *sums.entry(*key).or_default() += *load);
    let mut sums = Vec::from_iter(sums);
    sums.sort_by(|(_, left), (_, right)| {
        estimate_peak_cost(right).total_cmp(&estimate_peak_cost(left))
    });
    sums
}
