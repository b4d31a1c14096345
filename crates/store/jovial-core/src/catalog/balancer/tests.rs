//! Runs the catalog and the balancer against groups that reach their targets in one round.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jovial_proto::control::{CatalogMutation, ControlResponse, NodeAddress, Topology};
use jovial_proto::load::Load;
use jovial_types::{CollectionId, GroupId, NodeId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Balancer;
use super::loads::{HOT_RATIO, PartitionCost};
use crate::Monotonic;
use crate::catalog::DEFAULT_REBUILD_DELAY;
use crate::catalog::health::ClusterHealth;
use crate::catalog::placement::{count_in_zone, count_zones};
use crate::catalog::state::{Action, Maintenance};
use crate::catalog::tests::TestCatalog;
use crate::control::{
    AuthorityReport, GroupReport, NodeReport, NodeUsage, PartitionReport, REPORT_INTERVAL,
    ReplicaLoad,
};

/// One table write in a transaction of its own.
const NARROW_WRITE: Load =
    Load { local_commits: 1.0, writes: 1.0, written_bytes: 400.0, ..Load::ZERO };
/// One of the four table writes of a transaction.
const WIDE_WRITE: Load = Load { local_commits: 0.25, joint_commits: 1.0, ..NARROW_WRITE };
/// The same with its share of the reads and scans of `workloads/growth.toml`.
const MIXED_OPERATION: Load =
    Load { read_requests: 0.25, reads: 0.5, read_bytes: 4000.0, joint_reads: 0.4, ..WIDE_WRITE };

struct Cluster {
    catalog: TestCatalog,
    health: ClusterHealth,
    balancer: Balancer,
    now: Monotonic,
    stopped: BTreeSet<NodeId>,
    unfit: BTreeSet<NodeId>,
    capacities: BTreeMap<NodeId, u64>,
    busy_percent: u8,
    wait_percents: BTreeMap<NodeId, u8>,
    /// The nodes whose replicas never become voters.
    stalled: BTreeSet<NodeId>,
    /// A leader at one end cannot copy a replica to the other.
    cut_link: Option<[NodeId; 2]>,
    voters: BTreeMap<GroupId, Vec<NodeId>>,
    collection_loads: BTreeMap<CollectionId, Load>,
    /// What each unit of the load of a new tenant consists of.
    operation: Load,
    stored_bytes: Vec<(GroupId, u64)>,
    random: ChaCha8Rng,
}

impl Cluster {
    fn new(zones: &[&str]) -> Self {
        Self {
            catalog: TestCatalog::with_zones(zones),
            health: ClusterHealth::new(DEFAULT_REBUILD_DELAY),
            balancer: Balancer::new(Monotonic::ZERO),
            now: Monotonic::ZERO,
            stopped: BTreeSet::new(),
            unfit: BTreeSet::new(),
            capacities: BTreeMap::new(),
            busy_percent: 0,
            wait_percents: BTreeMap::new(),
            stalled: BTreeSet::new(),
            cut_link: None,
            voters: BTreeMap::new(),
            collection_loads: BTreeMap::new(),
            operation: WIDE_WRITE,
            stored_bytes: Vec::new(),
            random: ChaCha8Rng::seed_from_u64(1),
        }
    }

    fn topology(&self) -> &Topology {
        self.catalog.state.view.topology()
    }

    fn change_setting(&mut self, key: &str, value: Option<&str>) {
        let (key, value) = (key.into(), value.map(Into::into));
        self.catalog.mutate(CatalogMutation::ChangeSetting { key, value }).unwrap();
    }

    fn add_node(&mut self, zone: &str) {
        let address = format!("added:{}", self.catalog.state.last_node);
        let mutation =
            CatalogMutation::RegisterNode(NodeAddress { address, zone: zone.to_owned() });
        assert!(matches!(self.catalog.mutate(mutation), Ok(ControlResponse::Registered { .. })));
    }

    /// Creates a tenant whose collections share `load` with a Zipf skew.
    fn add_tenant(&mut self, name: &str, collection_count: u64, load: u64) {
        let names: Vec<String> =
            (0..collection_count).map(|index| format!("{name}/{index}")).collect();
        let get_weight = |index: usize| ((index + 1) as f64).powf(-0.8);
        let total: f64 = (0..names.len()).map(get_weight).sum();
        for (index, entry) in self.catalog.create(&names).unwrap().iter().enumerate() {
            self.collection_loads.insert(
                entry.id,
                self.operation * (load as f64 * get_weight(index) / total) as f32,
            );
        }
    }

    fn get_load(&self, partition: GroupId) -> Load {
        let entries = self.catalog.state.view.iter_partition(partition);
        entries.map(|entry| self.collection_loads[&entry.id]).sum()
    }

    fn get_node_loads(&self) -> Vec<u64> {
        let get_node_load = |node| {
            let led = self.topology().partitions().iter().filter(|it| it.preferred_leader == node);
            led.map(|placement| self.get_load(placement.group).writes as u64).sum()
        };
        self.topology().nodes.iter().map(|node| get_node_load(node.id)).collect()
    }

    /// Returns the cost of the busiest node divided by the mean.
    fn compute_imbalance(&self) -> f32 {
        let mut costs = BTreeMap::<NodeId, f32>::new();
        for placement in self.topology().partitions() {
            let cost =
                PartitionCost::new(&self.get_load(placement.group), placement.read_replicas.len());
            for node in placement.iter_members() {
                let is_leader = node == placement.preferred_leader;
                *costs.entry(node).or_default() +=
                    if is_leader { cost.leader } else { cost.replica };
            }
        }
        costs.values().copied().fold(0.0, f32::max) * costs.len() as f32
            / costs.values().sum::<f32>()
    }

    fn list_read_replicas(&self) -> Vec<NodeId> {
        let replicas = self.topology().partitions().iter().flat_map(|it| &it.read_replicas);
        replicas.filter(|replica| replica.is_serving).map(|replica| replica.node).collect()
    }

    fn scale_load(&mut self, factor: f32) {
        self.collection_loads.values_mut().for_each(|load| *load = *load * factor);
    }

    /// Each load is reported with up to 20% of noise.
    fn report_health(&mut self) {
        let (view, mut reports) = (&self.catalog.state.view, BTreeMap::<NodeId, NodeReport>::new());
        self.health.update_nodes(self.now, view.topology());
        for placement in &view.topology().groups {
            let choose_leader = |voters: &[NodeId]| {
                let running = voters.iter().copied().filter(|it| !self.stopped.contains(it));
                running.min_by_key(|it| *it != placement.preferred_leader)
            };
            let is_cut = |leader, node| {
                self.cut_link.is_some_and(|ends| ends == [leader, node] || ends == [node, leader])
            };
            let is_stalled = |node: &NodeId| {
                let voters = &self.voters[&placement.group];
                self.stalled.contains(node)
                    || !voters.contains(node) && is_cut(choose_leader(voters).unwrap(), *node)
            };
            if placement.is_new || !placement.replicas.iter().any(is_stalled) {
                self.voters.insert(placement.group, placement.replicas.clone());
            }
            let (group, voters) = (placement.group, self.voters[&placement.group].clone());
            let mut running: Vec<NodeId> =
                voters.iter().copied().filter(|it| !self.stopped.contains(it)).collect();
            assert!(running.len() > voters.len() / 2, "no quorum: {placement:?}");
            let leader = choose_leader(&voters).unwrap();
            running.retain(|node| !is_cut(leader, *node));
            let disconnected = placement.replicas.iter().copied().filter(|it| is_cut(leader, *it));
            let learners = Vec::from_iter(placement.read_replicas.iter().map(|it| it.node));
            let healthy_learners =
                learners.iter().copied().filter(|it| !self.stopped.contains(it)).collect();
            let replicas = GroupReport {
                group,
                term: 1,
                voters: voters.clone(),
                healthy_voters: running,
                learners,
                healthy_learners,
                disconnected_members: disconnected.collect(),
            };
            if group == GroupId::AUTHORITY {
                self.health.record_authority(
                    self.now,
                    leader,
                    AuthorityReport { replicas, timeline_replicas: voters, ..Default::default() },
                );
                continue;
            }
            let (noise, mut tenants) = (self.random.random_range(0.8..=1.2), BTreeMap::new());
            let mut collections = Vec::new();
            for entry in view.iter_partition(group).filter(|entry| entry.partition == group) {
                let load = self.collection_loads[&entry.id] * noise;
                *tenants.entry(entry.tenant).or_default() += load;
                collections.push((entry.id, load));
            }
            let total = tenants.values().copied().sum();
            collections.sort_by(|(_, left), (_, right)| right.writes.total_cmp(&left.writes));
            collections.truncate(64);
            let report = reports.entry(leader).or_default();
            report.partitions.push(PartitionReport { replicas, ..Default::default() });
            let tenants = Vec::from_iter(tenants);
            report.loads.push((group, ReplicaLoad { total, tenants, collections }));
        }
        for node in view.topology().nodes.iter().filter(|node| !self.stopped.contains(&node.id)) {
            let report = reports.remove(&node.id).unwrap_or_default();
            let usage = NodeUsage {
                busy_percent: self.busy_percent,
                wait_percent: self.wait_percents.get(&node.id).copied().unwrap_or(20),
                is_unfit: self.unfit.contains(&node.id),
                capacity_bytes: self.capacities.get(&node.id).copied(),
                stored_bytes: self.stored_bytes.clone(),
            };
            self.health.record_node(self.now, node.id, report, &usage);
        }
    }

    /// Returns the number of changes to placement.
    fn run_for(&mut self, seconds: u64) -> usize {
        let (end, mut change_count) = (self.now + Duration::from_secs(seconds), 0);
        while self.now < end {
            change_count += self.run_round();
        }
        change_count
    }

    /// Runs one interval of reports, and returns the number of changes to placement.
    fn run_round(&mut self) -> usize {
        self.now += REPORT_INTERVAL;
        self.report_health();
        let view = &self.catalog.state.view;
        let topology = self.balancer.plan_topology(self.now, view, &self.health);
        let started_moves = self.balancer.plan_moves(self.now, view, &self.health);
        let change_count =
            topology.as_ref().map_or(0, |(_, messages)| messages.len()) + started_moves.len();
        let finished_moves = view.iter_moving().map(|entry| (entry.id, entry.move_count)).collect();
        let maintenance =
            Maintenance { topology, started_moves, finished_moves, ..Default::default() };
        self.catalog.apply(Action::Maintain(maintenance)).unwrap();
        change_count
    }

    fn assert_replicated(&self, control_count: usize) {
        for placement in &self.topology().groups {
            let expected_count = if placement.group.is_partition() { 3 } else { control_count };
            assert_eq!(placement.replicas.len(), expected_count, "{placement:?}");
            assert!(placement.replicas.contains(&placement.preferred_leader), "{placement:?}");
            for node in &placement.replicas {
                assert!(
                    self.topology().get_node(*node).is_some() && !self.stopped.contains(node),
                    "{placement:?}"
                );
            }
        }
    }

    /// Returns the most nodes that any node shares a partition with.
    fn count_peers(&self) -> usize {
        let count_node_peers = |node: NodeId| {
            let replica_sets = self.topology().partitions().iter().map(|it| &it.replicas);
            let shared = replica_sets.filter(|replicas| replicas.contains(&node)).flatten();
            shared.filter(|peer| **peer != node).collect::<BTreeSet<_>>().len()
        };
        self.topology().nodes.iter().map(|node| count_node_peers(node.id)).max().unwrap()
    }

    /// Returns the number of replicas that are on a node where `previous` did not have them.
    fn count_copied_replicas(&self, previous: &Topology) -> usize {
        let pairs = previous.partitions().iter().zip(self.topology().partitions());
        let copied = pairs.flat_map(|(before, after)| {
            after.replicas.iter().filter(|node| !before.replicas.contains(node))
        });
        copied.count()
    }

    fn add_skewed_tenants(&mut self, tenant_count: u64, top_load: u64) {
        for rank in 1..=tenant_count {
            self.add_tenant(&format!("t{rank}"), 2 + 200 / rank, top_load / rank);
        }
    }
}

#[test]
fn leave_a_new_idle_cluster_alone() {
    for node_count in [1, 2, 3, 4, 5, 7, 12, 48] {
        assert_eq!(Cluster::new(&vec![""; node_count]).run_for(30), 0, "node_count={node_count}");
    }
}

#[test]
fn grow_lose_a_node_and_shrink() {
    let mut cluster = Cluster::new(&[""; 3]);
    cluster.add_skewed_tenants(200, 8000);
    cluster.run_for(10);
    (0..9).for_each(|_| cluster.add_node(""));
    cluster.run_for(120);
    cluster.assert_replicated(5);
    assert_eq!(cluster.topology().partitions().len(), 48);
    let loads = cluster.get_node_loads();
    assert!(*loads.iter().max().unwrap() < loads.iter().sum::<u64>() / 4, "{loads:?}");

    cluster.stopped.insert(NodeId(2));
    assert_eq!(cluster.run_for(DEFAULT_REBUILD_DELAY.as_secs() - 1), 0);
    cluster.run_for(30);
    cluster.assert_replicated(5);

    for node in [2, 1, 4, 5, 8, 9, 12] {
        cluster.catalog.mutate(CatalogMutation::RemoveNode { node: NodeId(node) }).unwrap();
    }
    cluster.run_for(120);
    assert_eq!(cluster.topology().nodes.len(), 5);
    cluster.assert_replicated(5);

    cluster.catalog.mutate(CatalogMutation::RemoveNode { node: NodeId(3) }).unwrap();
    cluster.run_for(60);
    assert_eq!(cluster.topology().nodes.len(), 4);
    cluster.assert_replicated(3);
}

#[test]
fn give_the_authority_no_target_of_four_voters() {
    let mut cluster = Cluster::new(&["a", "b", "c", "a", "b"]);
    cluster.run_for(10);
    let list_counts = |cluster: &mut Cluster| {
        let mut counts = BTreeSet::new();
        for _ in 0..60 {
            cluster.run_round();
            counts.insert(cluster.topology().get_group(GroupId::AUTHORITY).unwrap().replicas.len());
        }
        counts
    };
    cluster
        .catalog
        .mutate(CatalogMutation::DrainNode { node: NodeId(4), is_draining: true })
        .unwrap();
    assert!(!list_counts(&mut cluster).contains(&4));
    cluster.assert_replicated(3);

    // The fifth active node is not usable at first.
    cluster.stopped.insert(NodeId(4));
    cluster.run_for(10);
    cluster
        .catalog
        .mutate(CatalogMutation::DrainNode { node: NodeId(4), is_draining: false })
        .unwrap();
    assert_eq!(list_counts(&mut cluster), [3].into());
    cluster.stopped.clear();
    assert!(!list_counts(&mut cluster).contains(&4));
    cluster.run_for(120);
    cluster.assert_replicated(5);
}

#[test]
fn remove_a_zone_that_was_lost_while_the_authority_grew() {
    let mut cluster = Cluster::new(&["a", "b", "c", "b"]);
    cluster.run_for(10);
    cluster.add_node("a");
    cluster.stalled.insert(NodeId(5));
    cluster.run_for(10);
    assert_eq!(cluster.topology().get_group(GroupId::AUTHORITY).unwrap().replicas.len(), 5);
    for node in [1, 5].map(NodeId) {
        cluster.stopped.insert(node);
        cluster.catalog.mutate(CatalogMutation::RemoveNode { node }).unwrap();
    }
    cluster.run_for(180);
    assert_eq!(cluster.topology().nodes.len(), 3);
    cluster.assert_replicated(3);
}

#[test]
fn start_a_new_partition_elsewhere_once_all_its_nodes_are_removed() {
    let mut cluster = Cluster::new(&["a", "b", "c", "a"]);
    cluster.run_for(5);
    let mut topology = cluster.topology().clone();
    let group = GroupId(topology.groups.len() as u32);
    let mut placement = topology.groups.last().unwrap().clone();
    (placement.group, placement.is_new) = (group, true);
    topology.groups.push(placement);
    for (replicas, is_replaced) in [([4, 8, 9], false), ([7, 8, 9], true)] {
        topology.groups.last_mut().unwrap().replicas = replicas.map(NodeId).to_vec();
        topology.version = cluster.topology().version;
        let changed = Some((topology.clone(), Vec::new()));
        let maintenance = Maintenance { topology: changed, ..Default::default() };
        cluster.catalog.apply(Action::Maintain(maintenance)).unwrap();
        let view = &cluster.catalog.state.view;
        let planned = cluster.balancer.plan_topology(cluster.now, view, &cluster.health);
        let planned = planned.map_or(view.topology().clone(), |(topology, _)| topology);
        let placement = planned.get_group(group).unwrap();
        let is_listed = placement.replicas.iter().all(|it| planned.get_node(*it).is_some());
        assert!(placement.is_new && is_listed == is_replaced, "{placement:?}");
        assert!(!is_replaced || count_zones(&planned, &placement.replicas) == 3, "{placement:?}");
    }
}

/// With four nodes, no other destination exists. With zones, none is in the same zone.
#[test]
fn finish_a_drain_beside_any_cut_link() {
    const DRAINED: NodeId = NodeId(3);
    for zones in [&[""; 4][..], &[""; 6], &["a", "b", "c", "a", "b", "c"]] {
        let staying = (1..=zones.len() as u32).map(NodeId).filter(|node| *node != DRAINED);
        let pairs = staying.clone().flat_map(|first| staying.clone().map(move |it| [first, it]));
        for ends in pairs.filter(|[first, second]| first < second) {
            let mut cluster = Cluster::new(zones);
            cluster.run_for(5);
            cluster.cut_link = Some(ends);
            let drain = CatalogMutation::DrainNode { node: DRAINED, is_draining: true };
            cluster.catalog.mutate(drain).unwrap();
            cluster.run_for(20);
            for (group, voters) in &cluster.voters {
                let voter_zones = voters.iter().map(|voter| zones[voter.0 as usize - 1]);
                assert!(
                    !voters.contains(&DRAINED)
                        && BTreeSet::from_iter(voter_zones) == zones.iter().copied().collect(),
                    "zones={zones:?}, ends={ends:?}, group={group}, voters={voters:?}"
                );
            }
        }
    }
}

#[test]
fn keep_running_voters_while_another_is_stopped() {
    let mut cluster = Cluster::new(&[""; 5]);
    cluster.run_for(10);
    cluster.stopped.insert(NodeId(1));
    for node in [2, 3] {
        cluster.catalog.mutate(CatalogMutation::RemoveNode { node: NodeId(node) }).unwrap();
    }
    cluster.run_for(30);
    assert_eq!(cluster.topology().get_group(GroupId::AUTHORITY).unwrap().replicas.len(), 5);

    cluster.stopped.clear();
    cluster.run_for(60);
    assert_eq!(cluster.topology().nodes.len(), 3);
    cluster.assert_replicated(3);
}

#[test]
fn give_each_node_few_peers_at_any_size() {
    for (node_count, expected_count) in [(3, 2), (5, 4), (6, 2), (7, 3), (12, 2), (24, 2), (48, 3)]
    {
        let cluster = Cluster::new(&vec![""; node_count]);
        assert_eq!(cluster.count_peers(), expected_count, "node_count={node_count}");
    }
}

#[test]
fn copy_few_replicas_when_one_node_joins_or_dies() {
    let mut cluster = Cluster::new(&["a", "b", "c"].repeat(4));
    (0..240).for_each(|index| cluster.add_tenant(&format!("t{index}"), 10, 250));
    cluster.run_for(60);
    let changes = [Ok("a"), Ok("b"), Ok("c"), Err(NodeId(7)), Err(NodeId(14)), Ok("a"), Ok("b")];
    for change in changes {
        let previous = cluster.topology().clone();
        match change {
            Ok(zone) => cluster.add_node(zone),
            Err(node) => drop(cluster.stopped.insert(node)),
        }
        cluster.run_for(180);
        cluster.assert_replicated(5);
        let (peer_count, copied_count) =
            (cluster.count_peers(), cluster.count_copied_replicas(&previous));
        assert!(peer_count <= 4, "change={change:?}, peer_count={peer_count}");
        // A new cell receives 36 replicas, and up to two of its nodes give up their 12.
        assert!(copied_count <= 60, "change={change:?}, copied_count={copied_count}");
        cluster.balancer = Balancer::new(cluster.now);
        assert!(cluster.run_for(60) <= 2, "a new leader derives other cells: change={change:?}");
    }
}

#[test]
fn gather_scattered_replicas_into_cells() {
    let mut cluster = Cluster::new(&[""; 12]);
    let mut topology = cluster.topology().clone();
    for placement in topology.groups.iter_mut().filter(|it| it.group.is_partition()) {
        let (first, stride) = (placement.group.0, 1 + placement.group.0 / 12);
        placement.replicas = (0..3).map(|it| NodeId(1 + (first + it * stride) % 12)).collect();
        placement.preferred_leader = placement.replicas[0];
        placement.replicas.sort_unstable();
    }
    let maintenance = Maintenance { topology: Some((topology, Vec::new())), ..Default::default() };
    cluster.catalog.apply(Action::Maintain(maintenance)).unwrap();
    assert!(cluster.count_peers() >= 8);
    cluster.run_for(120);
    cluster.assert_replicated(5);
    assert_eq!(cluster.count_peers(), 2);
    assert_eq!(cluster.run_for(60), 0);
}

#[test]
fn spread_idle_data_over_new_nodes() {
    let mut cluster = Cluster::new(&[""; 3]);
    cluster.stored_bytes =
        cluster.topology().partitions().iter().map(|it| (it.group, 20 << 30)).collect();
    (0..3).for_each(|_| cluster.add_node(""));
    cluster.run_for(120);
    for node in &cluster.topology().nodes {
        let full = cluster.topology().partitions()[..12]
            .iter()
            .filter(|it| it.replicas.contains(&node.id));
        assert!((5..=7).contains(&full.count()), "{:?}", cluster.topology());
    }
}

#[test]
fn grow_from_one_node() {
    let mut cluster = Cluster::new(&[""]);
    cluster.run_for(5);
    (0..2).for_each(|_| cluster.add_node(""));
    cluster.run_for(30);
    cluster.assert_replicated(3);
}

#[test]
fn stop_moving_under_a_steady_noisy_load() {
    let operations = [NARROW_WRITE, WIDE_WRITE, MIXED_OPERATION];
    for (node_count, operation) in
        [3, 5, 12, 24].into_iter().flat_map(|it| [it; 3].into_iter().zip(operations))
    {
        let mut cluster = Cluster { operation, ..Cluster::new(&vec![""; node_count]) };
        cluster.add_skewed_tenants(300, 30_000);
        cluster.run_for(300);
        let change_count = cluster.run_for(600);
        assert!(
            change_count <= node_count / 3,
            "node_count={node_count}, change_count={change_count}, operation={operation:?}"
        );
    }
}

#[test]
fn ignore_brief_stalls_of_single_nodes() {
    let mut cluster = Cluster::new(&[""; 6]);
    (0..240).for_each(|index| cluster.add_tenant(&format!("t{index}"), 10, 250));
    cluster.run_for(60);
    let (loads, mut change_count) = (cluster.collection_loads.clone(), 0);
    for node in (1..=6).cycle().take(30).map(NodeId) {
        let view = &cluster.catalog.state.view;
        let led = view.topology().partitions().iter().filter(|it| it.preferred_leader == node);
        let stalled = led.flat_map(|placement| view.iter_partition(placement.group));
        cluster.collection_loads.extend(stalled.map(|entry| (entry.id, Load::ZERO)));
        change_count += cluster.run_for(2);
        cluster.collection_loads = loads.clone();
        change_count += cluster.run_for(3);
    }
    assert_eq!(change_count, 0);
}

#[test]
fn give_less_to_a_node_that_waits_for_its_cpu() {
    let mut cluster = Cluster::new(&[""; 12]);
    (0..480).for_each(|index| cluster.add_tenant(&format!("t{index}"), 5, 100));
    cluster.run_for(60);
    cluster.wait_percents.insert(NodeId(12), 90);
    assert_eq!(cluster.run_for(3), 0);
    cluster.wait_percents.insert(NodeId(12), 60);
    cluster.run_for(120);
    let partitions = cluster.topology().partitions().iter();
    assert!(partitions.filter(|it| it.replicas.contains(&NodeId(12))).count() < 13);
    assert_eq!(cluster.get_node_loads()[11], 0);
    assert_eq!(cluster.run_for(300), 0);
    cluster.wait_percents.clear();
    cluster.run_for(120);
    assert!(cluster.get_node_loads()[11] > 0);
}

fn count_hot_partitions(cluster: &Cluster) -> usize {
    let entries = cluster.catalog.state.view.iter_names(Some("hot"), None);
    entries.map(|entry| entry.partition).collect::<BTreeSet<_>>().len()
}

/// Returns six nodes with a load of `operation`, half of which a tenant has just added.
fn create_cluster_with_hot_tenant(operation: Load) -> Cluster {
    let mut cluster = Cluster { operation, ..Cluster::new(&[""; 6]) };
    (0..100).for_each(|index| cluster.add_tenant(&format!("t{index}"), 10, 300));
    cluster.run_for(30);
    cluster.add_tenant("hot", 500, 30_000);
    cluster
}

#[test]
fn spread_a_hot_tenant_only_when_its_load_lasts() {
    let mut cluster = create_cluster_with_hot_tenant(NARROW_WRITE);
    cluster.run_for(9);
    assert_eq!(count_hot_partitions(&cluster), 1);
    cluster.run_for(16);
    assert!(count_hot_partitions(&cluster) >= 3);
    for secs in [5, 30] {
        cluster.run_for(secs);
        assert!(cluster.compute_imbalance() < HOT_RATIO, "{}", cluster.compute_imbalance());
    }
}

#[test]
fn move_nothing_for_balance_while_the_balancer_is_off() {
    let mut cluster = create_cluster_with_hot_tenant(NARROW_WRITE);
    cluster.change_setting("balancer", Some("off"));
    let list_placements = |cluster: &Cluster| {
        let groups = cluster.topology().partitions().iter();
        Vec::from_iter(groups.map(|it| (it.replicas.clone(), it.preferred_leader)))
    };
    let placements = list_placements(&cluster);
    (0..3).for_each(|_| cluster.add_node(""));
    cluster.run_for(60);
    assert_eq!(count_hot_partitions(&cluster), 1);
    assert_eq!(list_placements(&cluster)[..placements.len()], placements);
    cluster.change_setting("balancer", None);
    cluster.run_for(60);
    assert!(count_hot_partitions(&cluster) >= 2);
    assert_ne!(list_placements(&cluster)[..placements.len()], placements);
}

#[test]
fn repair_after_the_configured_delay_while_the_balancer_is_off() {
    let mut cluster = Cluster::new(&[""; 7]);
    cluster.change_setting("balancer", Some("off"));
    cluster.change_setting("rebuild-delay", Some("1h"));
    let has_replicas = |cluster: &Cluster, node| {
        cluster.topology().groups.iter().any(|it| it.replicas.contains(&node))
    };
    cluster.stopped.insert(NodeId(1));
    cluster.run_for(120);
    assert!(has_replicas(&cluster, NodeId(1)));
    cluster.change_setting("rebuild-delay", None);
    cluster.catalog.mutate(CatalogMutation::RemoveNode { node: NodeId(2) }).unwrap();
    cluster.run_for(60);
    assert!(!has_replicas(&cluster, NodeId(1)) && !has_replicas(&cluster, NodeId(2)));
}

#[test]
fn keep_tables_together_that_transactions_write_together() {
    let mut cluster = create_cluster_with_hot_tenant(WIDE_WRITE);
    cluster.scale_load(3.0);
    cluster.run_for(120);
    assert_eq!(count_hot_partitions(&cluster), 1);
    assert_eq!(cluster.list_read_replicas(), []);
}

#[test]
fn leave_a_lightly_loaded_tenant_whole() {
    let mut cluster = Cluster { operation: NARROW_WRITE, ..Cluster::new(&[""; 6]) };
    cluster.add_tenant("hot", 500, 1500);
    cluster.run_for(120);
    assert_eq!(count_hot_partitions(&cluster), 1);
}

#[test]
fn move_whole_tenants_to_the_partitions_of_new_nodes() {
    let mut cluster = Cluster::new(&[""; 3]);
    (0..120).for_each(|index| cluster.add_tenant(&format!("t{index}"), 10, 1000));
    cluster.run_for(30);
    (0..45).for_each(|_| cluster.add_node(""));
    cluster.run_for(180);
    assert!(cluster.compute_imbalance() < 1.5, "{}", cluster.compute_imbalance());
    let view = &cluster.catalog.state.view;
    for entry in view.iter_collections() {
        assert_eq!(entry.partition, view.get_tenant(entry.tenant).unwrap().partition, "{entry:?}");
    }
}

/// Returns 48 nodes whose busiest tenant has 14% of the load, 30 s after the load began.
fn create_growth_cluster() -> Cluster {
    let mut cluster =
        Cluster { operation: MIXED_OPERATION, ..Cluster::new(&["a", "b", "c"].repeat(16)) };
    cluster.run_for(5);
    cluster.add_skewed_tenants(600, 11_000);
    assert!(cluster.compute_imbalance() > 2.5, "{}", cluster.compute_imbalance());
    cluster.run_for(30);
    cluster
}

#[test]
fn spread_a_skewed_load_ahead_of_a_burst() {
    let mut cluster = create_growth_cluster();
    assert!(cluster.compute_imbalance() < 1.5, "{}", cluster.compute_imbalance());
    let partitions = cluster.catalog.state.view.iter_names(Some("t1"), None).map(|it| it.partition);
    let [partition] = Vec::from_iter(BTreeSet::from_iter(partitions))[..] else {
        panic!("the busiest tenant was split")
    };
    let members = cluster.topology().get_group(partition).unwrap().iter_members();
    let members = Vec::from_iter(members);
    let counts = members.iter().map(|node| count_in_zone(cluster.topology(), &members, *node));
    assert_eq!(BTreeSet::from_iter(counts).len(), 1, "the zones have unequal shares: {members:?}");
    cluster.run_for(60);
    let previous = cluster.topology().clone();
    cluster.scale_load(3.125);
    cluster.run_for(20);
    assert_eq!(cluster.topology().get_group(partition), previous.get_group(partition));
    // The idle costs weigh less in the burst, which may take a cell just past the tolerance.
    assert!(cluster.count_copied_replicas(&previous) <= 2 * 3);
}

#[test]
fn move_nothing_for_the_load_of_an_overload_that_has_ended() {
    let mut cluster = create_growth_cluster();
    cluster.run_for(60);
    let (previous, busy_percent) = (cluster.topology().clone(), cluster.busy_percent);
    cluster.scale_load(10.0);
    cluster.busy_percent = 95;
    cluster.run_for(20);
    cluster.scale_load(0.1);
    cluster.busy_percent = busy_percent;
    cluster.run_for(60);
    // The noise of the loads may take one cell just past the tolerance.
    assert!(cluster.count_copied_replicas(&previous) <= 3);
}

/// Its tables are still small, and the sources of all tenants raise the mean.
#[test]
fn add_read_replicas_before_scans_grow_and_none_under_saturation() {
    for (busy_percent, expected_count) in [(70, 3), (95, 0)] {
        let operation = Load { read_bytes: 0.0, ..MIXED_OPERATION };
        let mut cluster =
            Cluster { operation, busy_percent, ..Cluster::new(&["a", "b", "c"].repeat(16)) };
        cluster.run_for(5);
        cluster.add_tenant("hot", 500, 8800);
        (0..340).for_each(|index| cluster.add_tenant(&format!("t{index}"), 2, 270));
        cluster.run_for(10);
        assert_eq!(cluster.list_read_replicas().len(), expected_count);
    }
}

#[test]
fn replace_a_lost_read_replica_and_remove_all_when_the_load_falls() {
    let mut cluster = create_growth_cluster();
    let original = cluster.list_read_replicas();
    cluster.stopped.insert(original[0]);
    cluster.run_for(3);
    assert!(!cluster.list_read_replicas().contains(&original[0]));
    cluster.stopped.clear();
    cluster.run_for(3);
    assert_eq!(cluster.list_read_replicas(), original);

    cluster.catalog.mutate(CatalogMutation::RemoveNode { node: original[0] }).unwrap();
    cluster.run_for(90);
    assert!(cluster.topology().get_node(original[0]).is_none());
    assert!(cluster.list_read_replicas().len() >= original.len());

    cluster.scale_load(0.01);
    cluster.run_for(240);
    assert!(!cluster.list_read_replicas().is_empty());
    cluster.run_for(120);
    assert_eq!(cluster.list_read_replicas(), []);
}

#[test]
fn keep_replicas_in_different_zones() {
    let assert_spread = |cluster: &Cluster| {
        for placement in &cluster.topology().groups {
            let zones =
                placement.replicas.iter().map(|&it| &cluster.topology().get_node(it).unwrap().zone);
            assert_eq!(zones.collect::<BTreeSet<_>>().len(), 3, "{placement:?}");
        }
    };
    assert_spread(&Cluster::new(&["a", "a", "a", "b", "b", "c", "c"]));

    let mut cluster = Cluster::new(&["a", "a", "a", "b", "b"]);
    cluster.add_skewed_tenants(50, 10_000);
    ["c", "c"].into_iter().for_each(|zone| cluster.add_node(zone));
    cluster.run_for(120);
    assert_spread(&cluster);
    cluster.catalog.mutate(CatalogMutation::RemoveNode { node: NodeId(4) }).unwrap();
    cluster.run_for(120);
    assert_spread(&cluster);
}

#[test]
fn move_leaders_off_an_unfit_node_and_back() {
    let mut cluster = Cluster::new(&[""; 3]);
    let count_leaders = |cluster: &Cluster| {
        cluster.topology().groups.iter().filter(|it| it.preferred_leader == NodeId(1)).count()
    };
    cluster.run_for(5);
    cluster.unfit.insert(NodeId(1));
    cluster.run_for(1);
    assert_eq!(count_leaders(&cluster), 0);
    assert_eq!(cluster.run_for(120), 0);
    cluster.unfit.clear();
    cluster.run_for(120);
    assert!(count_leaders(&cluster) >= 3);
}

/// Returns three nodes with 1 GiB in each of their 12 partitions.
fn create_loaded_cluster() -> Cluster {
    let mut cluster = Cluster::new(&[""; 3]);
    cluster.stored_bytes =
        cluster.topology().partitions().iter().map(|it| (it.group, 1 << 30)).collect();
    cluster.run_for(5);
    cluster
}

fn count_loaded_replicas(cluster: &Cluster, node: u32) -> usize {
    let loaded = cluster.topology().partitions()[..12].iter();
    loaded.filter(|it| it.replicas.contains(&NodeId(node))).count()
}

#[test]
fn move_replicas_off_full_nodes_and_not_back() {
    let mut cluster = create_loaded_cluster();
    cluster.capacities = (1..=3).map(|node| (NodeId(node), 6 << 30)).collect();
    (0..3).for_each(|_| cluster.add_node(""));
    for _ in 0..120 {
        let full = (1..=3).filter(|node| count_loaded_replicas(&cluster, *node) >= 5);
        cluster.unfit = full.map(NodeId).collect();
        cluster.run_for(1);
    }
    cluster.assert_replicated(5);
    assert!(cluster.unfit.is_empty(), "{:?}", cluster.topology());
    assert_eq!(cluster.topology().partitions().len(), 24);
    assert_eq!(cluster.run_for(120), 0);
}

#[test]
fn balance_beside_an_unfit_node() {
    let mut cluster = create_loaded_cluster();
    cluster.unfit.insert(NodeId(1));
    (0..3).for_each(|_| cluster.add_node(""));
    cluster.run_for(120);
    assert!(count_loaded_replicas(&cluster, 6) > 0);
    let added = &cluster.topology().partitions()[12..];
    assert!(added.len() == 12 && added.iter().all(|it| !it.replicas.contains(&NodeId(1))));
}

#[test]
fn replace_a_destination_that_is_too_small() {
    let mut cluster = create_loaded_cluster();
    cluster.stopped.insert(NodeId(1));
    cluster.capacities.insert(NodeId(4), 1 << 29);
    cluster.stalled.insert(NodeId(4));
    cluster.add_node("");
    cluster.run_for(DEFAULT_REBUILD_DELAY.as_secs() + 5);
    assert!(count_loaded_replicas(&cluster, 4) > 0);
    cluster.add_node("");
    cluster.run_for(30);
    assert_eq!([4, 5].map(|node| count_loaded_replicas(&cluster, node)), [0, 12]);
}
