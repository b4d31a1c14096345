//! What the nodes have reported to the catalog's current leader.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jovial_proto::control::{
    ClusterStatus, GroupHealth, Liveness, NodeEntry, NodeHealth, TimelineJump, Topology,
};
use jovial_proto::load::Load;
use jovial_types::{ClusterVersion, GroupId, NodeId, TenantId, Timestamp};

use super::CatalogView;
use super::cut_links::CutLinks;
use super::sizes::SizeTracker;
use crate::Monotonic;
use crate::control::{AuthorityReport, GroupReport, NodeReport, NodeUsage, ReplicaLoad};

/// How long a node may be silent before its replicas are rebuilt on other nodes.
pub const DEFAULT_REBUILD_DELAY: Duration = Duration::from_secs(60);
/// How long a report counts as current.
const REPORT_TIMEOUT: Duration = Duration::from_millis(1700);
const SATURATED_BUSY_PERCENT: u8 = 90;
/// A reported rate is cut to this, so that no sum over the cluster overflows.
const MAX_RATE: f32 = 1e12;

#[derive(Debug, Default)]
pub(super) struct NodeObservation {
    pub heard_at: Option<Monotonic>,
    /// When the node first appeared in this leader's topology.
    pub known_at: Monotonic,
    pub is_stopping: bool,
    pub is_unfit: bool,
    pub capacity_bytes: Option<u64>,
    pub busy_percent: u8,
    pub wait_percent: u8,
    pub erased_version: u64,
}

#[derive(Debug, Default)]
pub(super) struct GroupObservation {
    pub leader: NodeId,
    pub heard_at: Monotonic,
    pub replicas: GroupReport,
    /// The sum of the replicas' latest reports.
    pub load: Load,
    /// Those reports, each with the time of its arrival.
    load_reports: BTreeMap<NodeId, (Monotonic, ReplicaLoad)>,
    pub stored_bytes: u64,
    /// The latest `NodeReport::tenant_sizes`, in cluster version 6.
    tenant_sizes: Option<Vec<(TenantId, u64)>>,
}

#[derive(Debug)]
pub(super) struct ClusterHealth {
    /// The cluster's setting, or else `default_rebuild_delay`, which is this node's option.
    rebuild_delay: Duration,
    default_rebuild_delay: Duration,
    pub nodes: BTreeMap<NodeId, NodeObservation>,
    pub groups: BTreeMap<GroupId, GroupObservation>,
    pub cut_links: CutLinks,
    pub timeline_replicas: Vec<NodeId>,
    latest_timeline_jump: Option<TimelineJump>,
    /// The highest `NodeReport::published`.
    pub published: Timestamp,
    pub sizes: SizeTracker,
    cluster_version: ClusterVersion,
}

impl GroupObservation {
    pub fn iter_reports(&self) -> impl Iterator<Item = &ReplicaLoad> {
        self.load_reports.values().map(|(_, report)| report)
    }
}

/// Makes each rate of `report` a number from 0 to `MAX_RATE`.
fn clamp_rates(report: &mut ReplicaLoad) {
    let tenants = report.tenants.iter_mut().map(|(_, load)| load);
    let collections = report.collections.iter_mut().map(|(_, load)| load);
    for load in tenants.chain(collections).chain([&mut report.total]) {
        *load = load.map_fields(|rate| if rate > 0.0 { rate.min(MAX_RATE) } else { 0.0 });
    }
}

impl ClusterHealth {
    pub fn new(rebuild_delay: Duration) -> Self {
        let (nodes, groups) = Default::default();
        Self {
            rebuild_delay,
            default_rebuild_delay: rebuild_delay,
            nodes,
            groups,
            cut_links: CutLinks::default(),
            timeline_replicas: Vec::new(),
            latest_timeline_jump: None,
            published: Timestamp::MIN,
            sizes: SizeTracker::default(),
            cluster_version: ClusterVersion::LATEST,
        }
    }

    /// Starts to time the silence of new nodes, forgets removed ones, and adopts the rebuild delay
    /// and the cluster version.
    pub fn update_nodes(&mut self, now: Monotonic, topology: &Topology) {
        self.rebuild_delay =
            topology.settings.get_rebuild_delay().unwrap_or(self.default_rebuild_delay);
        self.cluster_version = topology.get_cluster_version();
        self.nodes.retain(|&node, _| topology.get_node(node).is_some());
        for node in &topology.nodes {
            self.nodes
                .entry(node.id)
                .or_insert(NodeObservation { known_at: now, ..Default::default() });
        }
    }

    pub fn record_node(
        &mut self,
        now: Monotonic,
        node: NodeId,
        report: NodeReport,
        usage: &NodeUsage,
    ) {
        let known = NodeObservation { known_at: now, ..Default::default() };
        let observation = self.nodes.entry(node).or_insert(known);
        observation.heard_at = Some(now);
        observation.is_stopping = report.is_stopping;
        observation.erased_version = report.erased_version;
        self.published = self.published.max(report.published);
        (observation.is_unfit, observation.capacity_bytes) = (usage.is_unfit, usage.capacity_bytes);
        observation.busy_percent = usage.busy_percent;
        observation.wait_percent = usage.wait_percent.min(100);
        for (group, mut load) in report.loads {
            if let Some(group) = self.groups.get_mut(&group) {
                clamp_rates(&mut load);
                group.load_reports.insert(node, (now, load));
            }
        }
        let mut tenant_sizes = BTreeMap::from_iter(report.tenant_sizes);
        let is_version_6 = self.cluster_version < ClusterVersion::V7;
        for partition in report.partitions {
            let id = partition.replicas.group;
            let Some(group) = self.record_group(now, node, partition.replicas) else { continue };
            group.load_reports.retain(|_, (heard_at, _)| now < *heard_at + REPORT_TIMEOUT);
            group.load = group.iter_reports().map(|report| report.total).sum();
            group.tenant_sizes = tenant_sizes.remove(&id).or(group.tenant_sizes.take());
            if let Some(all_bytes) = self.groups[&id].tenant_sizes.as_ref().filter(|_| is_version_6)
            {
                self.sizes.record_version_6_sizes(now, id, &partition.tenant_bytes, all_bytes);
            }
        }
        for sizes in report.partition_sizes {
            if self.groups.get(&sizes.partition).is_some_and(|group| group.leader == node) {
                self.sizes.record_measurement(now, sizes);
            }
        }
        for &(group, stored_bytes) in &usage.stored_bytes {
            if let Some(group) = self.groups.get_mut(&group).filter(|group| group.leader == node) {
                group.stored_bytes = stored_bytes;
            }
        }
    }

    pub fn record_authority(&mut self, now: Monotonic, node: NodeId, report: AuthorityReport) {
        if self.record_group(now, node, report.replicas).is_some() {
            self.timeline_replicas = report.timeline_replicas;
            self.latest_timeline_jump = report.latest_timeline_jump;
        }
    }

    /// Returns `None` if a later leader has already reported.
    pub fn record_group(
        &mut self,
        now: Monotonic,
        leader: NodeId,
        report: GroupReport,
    ) -> Option<&mut GroupObservation> {
        let disconnected = report.disconnected_members.iter().copied();
        let disconnected =
            Vec::from_iter(disconnected.filter(|it| self.get_liveness(now, *it) == Liveness::Live));
        let group = self.groups.entry(report.group).or_default();
        if report.term < group.replicas.term {
            return None;
        }
        self.cut_links.record_report(now, (leader, &report), &disconnected);
        (group.leader, group.heard_at, group.replicas) = (leader, now, report);
        Some(group)
    }

    /// Returns the observation of `group` if its leader has reported recently.
    pub fn get_current(&self, now: Monotonic, group: GroupId) -> Option<&GroupObservation> {
        self.groups.get(&group).filter(|group| now < group.heard_at + REPORT_TIMEOUT)
    }

    pub fn get_silence(&self, now: Monotonic, node: NodeId) -> Duration {
        let heard_at = self.nodes.get(&node).map(|it| it.heard_at.unwrap_or(it.known_at));
        now.saturating_sub(heard_at.unwrap_or(now))
    }

    /// Returns whether `node` has not reported recently, although this leader has waited for it.
    pub fn is_silent(&self, now: Monotonic, node: NodeId) -> bool {
        self.get_silence(now, node) >= REPORT_TIMEOUT
    }

    pub fn get_liveness(&self, now: Monotonic, node: NodeId) -> Liveness {
        let is_running =
            self.nodes.get(&node).is_some_and(|it| it.heard_at.is_some() && !it.is_stopping);
        match self.get_silence(now, node) {
            silence if silence < REPORT_TIMEOUT && is_running => Liveness::Live,
            silence if silence < self.rebuild_delay => Liveness::Suspect,
            _ => Liveness::Dead,
        }
    }

    /// Lists the partitions whose leader is corrupt and has no healthy successor, with those of
    /// `previous` that have not reported to this leader.
    pub fn list_damaged_partitions(&self, previous: &BTreeSet<GroupId>) -> BTreeSet<GroupId> {
        let reported = self
            .groups
            .iter()
            .filter(|(id, group)| id.is_partition() && group.replicas.healthy_voters.is_empty());
        let unreported = previous.iter().filter(|id| !self.groups.contains_key(id));
        reported.map(|(id, _)| id).chain(unreported).copied().collect()
    }

    /// Returns whether the data threads of most nodes have no idle time.
    pub fn is_saturated(&self) -> bool {
        let busy = self.nodes.values().filter(|node| node.busy_percent >= SATURATED_BUSY_PERCENT);
        busy.count() > self.nodes.len() / 2
    }

    pub fn is_unfit(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.is_unfit)
    }

    /// Returns whether every node has reported, or has had the time to.
    pub fn is_complete(&self, now: Monotonic) -> bool {
        self.nodes.values().all(|it| it.heard_at.is_some() || now >= it.known_at + REPORT_TIMEOUT)
    }

    pub fn list_leader_hints(&self, topology: &Topology) -> Vec<(GroupId, NodeId)> {
        let leaders = self.groups.iter().map(|(&group, observation)| (group, observation.leader));
        let is_unexpected = |&(group, leader): &_| {
            topology.get_group(group).is_some_and(|it| it.preferred_leader != leader)
        };
        leaders.filter(is_unexpected).collect()
    }

    pub fn create_status(&self, now: Monotonic, view: &CatalogView) -> ClusterStatus {
        let topology = view.topology();
        let groups: Vec<GroupHealth> =
            topology.groups.iter().map(|it| self.describe_group(now, view, it.group)).collect();
        let describe_node = |entry: &NodeEntry| NodeHealth {
            entry: entry.clone(),
            liveness: self.get_liveness(now, entry.id),
            silence: self.get_silence(now, entry.id),
            replica_count: 0,
            leader_count: 0,
            load_per_sec: 0,
        };
        let mut nodes: BTreeMap<NodeId, NodeHealth> =
            topology.nodes.iter().map(|it| (it.id, describe_node(it))).collect();
        for group in &groups {
            let joining = group.target_voters.iter().filter(|node| !group.voters.contains(node));
            for &member in group.voters.iter().chain(joining) {
                let Some(node) = nodes.get_mut(&member) else { continue };
                node.replica_count += 1;
                if group.leader == Some(member) {
                    node.leader_count += 1;
                    node.load_per_sec += group.load_per_sec;
                }
            }
        }
        ClusterStatus {
            cluster_id: topology.cluster_id,
            catalog_version: view.version(),
            nodes: nodes.into_values().collect(),
            groups,
            timeline_replicas: self.timeline_replicas.clone(),
            latest_timeline_jump: self.latest_timeline_jump,
            tenant_count: view.iter_tenants().len() as u64,
            collection_count: view.iter_collections().len() as u64,
            moving_collection_count: view.iter_moving().len() as u64,
            unerased_nodes: Vec::new(),
        }
    }

    fn describe_group(&self, now: Monotonic, view: &CatalogView, group: GroupId) -> GroupHealth {
        let target_voters = view.topology().groups[group.0 as usize].replicas.clone();
        let latest = self.groups.get(&group).map(|observation| &observation.replicas);
        let current = self.get_current(now, group);
        let healthy_voters = current.iter().flat_map(|it| &it.replicas.healthy_voters).copied();
        GroupHealth {
            group,
            leader: current.map(|observation| observation.leader),
            term: latest.map_or(0, |report| report.term),
            voters: latest.map_or(&target_voters, |report| &report.voters).clone(),
            healthy_voters: healthy_voters
                .filter(|&it| self.get_liveness(now, it) == Liveness::Live)
                .collect(),
            target_voters,
            collection_count: view.count_partition(group) as u64,
            load_per_sec: current.map_or(0, |observation| observation.load.count_operations()),
        }
    }
}
