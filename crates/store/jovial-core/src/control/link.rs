//! The data plane's connection to the control layer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use jovial_proto::control::{Topology, Traffic};
use jovial_types::{ClusterVersion, CollectionId, GroupId, LeaseId, NodeId, TenantId, Timestamp};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::upstream::Upstream;
use super::usage::{PartitionSizes, UsageReporter};
use super::{
    AuthorityReport, CollectionReport, ControlMessage, ControlOutput, NodeReport, NodeUsage,
};
use crate::authority::ReleaseSet;
use crate::catalog::{CatalogDelta, CatalogView};
use crate::timeline::TimelineClient;
use crate::{Monotonic, Now, Output, PlaneKind};

/// How often the link asks the authority and reports to the catalog. `set_report` should be called
/// about as often.
pub const REPORT_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub struct LinkConfig {
    pub node: NodeId,
    /// Must be drawn anew for each start of the process.
    pub seed: u64,
    /// The newest topology that the driver has: saved, fetched from a seed, or the initial one.
    pub topology: Topology,
}

/// What changed in the catalog since the previous `take_catalog_changes`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CatalogChanges {
    /// The view was replaced, so anything may have changed. `collections` is empty.
    pub is_everything: bool,
    /// The nodes or the placement of a group changed. Also set with `is_everything`.
    pub is_topology_changed: bool,
    /// Collections that were created, changed or removed.
    pub collections: BTreeSet<CollectionId>,
}

/// Hosts the node's timeline replica and client, and follows the authority and the catalog.
#[derive(Debug)]
pub struct ControlLink {
    node: NodeId,
    /// Identifies this process in its linearizable reads.
    read_token: u64,
    timeline: TimelineClient,
    releases: ReleaseSet,
    /// See [`crate::control::write_version`].
    cluster_version: ClusterVersion,
    /// At least as new as the topology of `catalog`.
    topology: Topology,
    catalog: CatalogView,
    catalog_changes: Option<CatalogChanges>,
    unused_partitions: Vec<GroupId>,
    has_secret: bool,
    authority_upstream: Upstream,
    catalog_upstream: Upstream,
    report: NodeReport,
    usage: NodeUsage,
    tenant_usage: UsageReporter,
    authority_report: Option<Box<AuthorityReport>>,
}

impl ControlLink {
    pub fn new(config: LinkConfig, now: Now) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(config.seed);
        Self {
            node: config.node,
            read_token: random.random(),
            timeline: TimelineClient::new(config.node, PlaneKind::Data, random.random()),
            releases: ReleaseSet::default(),
            cluster_version: config.topology.get_cluster_version(),
            topology: config.topology,
            catalog: CatalogView::default(),
            catalog_changes: None,
            unused_partitions: Vec::new(),
            has_secret: false,
            authority_upstream: Upstream::new(GroupId::AUTHORITY, now.monotonic),
            catalog_upstream: Upstream::new(GroupId::CATALOG, now.monotonic),
            report: NodeReport::default(),
            usage: NodeUsage::default(),
            tenant_usage: UsageReporter::new(random.random()),
            authority_report: None,
        }
    }

    pub fn timeline(&self) -> &TimelineClient {
        &self.timeline
    }

    /// Requests made through it start in the next `poll`.
    pub fn timeline_mut(&mut self) -> &mut TimelineClient {
        &mut self.timeline
    }

    /// Returns whether the node is one of the timeline's replicas, or may be, and cannot give exact
    /// answers yet.
    pub fn has_timeline_estimate(&self) -> bool {
        self.timeline.has_estimate()
    }

    /// Returns the catalog, which is at version 0 after each start until its leader answers, and
    /// may then be older than what a partition has already applied.
    pub fn catalog(&self) -> &CatalogView {
        &self.catalog
    }

    pub fn cluster_version(&self) -> ClusterVersion {
        self.cluster_version
    }

    pub(crate) fn raise_cluster_version(&mut self, version: ClusterVersion) {
        self.cluster_version = self.cluster_version.max(version);
    }

    /// Returns the newest topology, which is known before the catalog is.
    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    /// Returns whether the catalog's leader has answered the latest request.
    pub fn is_following_catalog(&self) -> bool {
        self.catalog_upstream.is_answered()
    }

    /// Returns `None` if the catalog's version has not changed since the previous call.
    pub fn take_catalog_changes(&mut self) -> Option<CatalogChanges> {
        self.catalog_changes.take()
    }

    /// Returns whether `take_catalog_changes` has returned all changes, through at least `version`.
    pub fn has_delivered_catalog(&self, version: u64) -> bool {
        self.catalog_changes.is_none() && self.catalog.version() >= version
    }

    /// Returns the token for `NodeReport::read_token`.
    pub fn read_token(&self) -> u64 {
        self.read_token
    }

    /// Takes the partitions that had never been given a collection when this process started.
    pub fn take_unused_partitions(&mut self) -> Vec<GroupId> {
        std::mem::take(&mut self.unused_partitions)
    }

    /// If the holds of `lease` are released, returns a published timestamp at or above its final
    /// expiry.
    pub fn get_release_expiry(&self, lease: LeaseId) -> Option<Timestamp> {
        self.releases.contains(lease).then(|| self.releases.max_expiry())
    }

    /// Returns a number that rises whenever leases are released.
    pub fn release_version(&self) -> u64 {
        self.releases.version()
    }

    /// Replaces the report. One that the catalog may be waiting for is sent at once.
    pub fn set_report(&mut self, report: NodeReport) {
        fn iter_news(report: &NodeReport) -> impl Iterator<Item = &CollectionReport> {
            let reports = report.partitions.iter().map(|partition| &partition.collections);
            reports.filter(|it| {
                let count = it.dropped.len() + it.removed.len() + it.imported.len();
                count + it.failed_moves.len() + it.renamed.len() > 0 || it.copies.is_some()
            })
        }
        if iter_news(&report).next().is_some() && !iter_news(&report).eq(iter_news(&self.report)) {
            self.catalog_upstream.request_soon();
        }
        self.report = report;
    }

    pub fn usage(&self) -> &NodeUsage {
        &self.usage
    }

    pub fn set_usage(&mut self, usage: NodeUsage) {
        self.usage = usage;
    }

    /// Adds to the tenants' traffic, and reports it if that `is_due`.
    pub fn add_tenant_traffic(&mut self, traffic: Vec<(TenantId, Traffic)>, is_due: bool) {
        if self.tenant_usage.add_traffic(&self.catalog, traffic, is_due) {
            self.catalog_upstream.request_soon();
        }
    }

    /// Returns the latest seal of the write meter of `partition` that the catalog is known to have.
    pub fn get_billed_at(&self, partition: GroupId) -> Timestamp {
        self.tenant_usage.billed_times.get(&partition).copied().unwrap_or(Timestamp::MIN)
    }

    /// Adds the sizes of the partitions that this node leads to the next report.
    pub fn report_sizes(&mut self, sizes: Vec<PartitionSizes>) {
        self.tenant_usage.sizes = sizes;
    }

    pub fn handle_control_message(
        &mut self,
        now: Now,
        from: NodeId,
        message: ControlMessage,
        outputs: &mut Vec<Output>,
    ) {
        match message {
            ControlMessage::AuthorityUpdate { timeline, releases, read_token } => {
                self.authority_upstream.record_answer(from);
                if read_token == Some(self.read_token) {
                    self.timeline.start_replica(&timeline);
                }
                self.timeline.apply_config(&timeline);
                if let Some(releases) = releases {
                    self.releases.apply_update(releases);
                    self.timeline.observe_published(now, self.releases.max_expiry());
                }
                if !self.timeline.is_replica_started() {
                    self.authority_upstream.request_soon();
                }
            }
            ControlMessage::CatalogUpdate {
                deltas,
                secret,
                leader_hints,
                usage_report_id,
                billed_times,
            } => {
                self.tenant_usage.billed_times.extend(billed_times);
                usage_report_id.inspect(|id| self.tenant_usage.acknowledge_reports(*id));
                self.catalog_upstream.record_answer(from);
                if !std::mem::replace(&mut self.has_secret, true) {
                    outputs.push(Output::Control(ControlOutput::Secret(secret)));
                }
                for delta in deltas {
                    self.apply_catalog_delta(delta, outputs);
                }
                ControlMessage::LeaderHints(leader_hints).send(
                    self.node,
                    PlaneKind::Control,
                    outputs,
                );
            }
            ControlMessage::UnusedPartitions { read_token, partitions } => {
                if read_token == self.read_token {
                    self.unused_partitions = partitions;
                }
            }
            ControlMessage::Redirect { group: GroupId::AUTHORITY, leader } => {
                self.authority_upstream.record_redirect(from, leader);
            }
            ControlMessage::Redirect { leader, .. } => {
                self.catalog_upstream.record_redirect(from, leader);
            }
            // Without a catalog, nobody else tells the sender of the nodes that have joined.
            ControlMessage::Topology(topology) if topology.version < self.topology.version => {
                let newer = ControlMessage::Topology(Box::new(self.topology.clone()));
                newer.send(from, PlaneKind::Data, outputs)
            }
            ControlMessage::Topology(topology) => self.adopt_topology(*topology, outputs),
            ControlMessage::AuthorityReport(report) => self.authority_report = Some(report),
            ControlMessage::FollowAuthority { .. }
            | ControlMessage::FollowCatalog { .. }
            | ControlMessage::RequestBootstrap(_)
            | ControlMessage::Bootstrap(_)
            | ControlMessage::Forward(_)
            | ControlMessage::Reply { .. }
            | ControlMessage::LeaderHints(_) => {}
        }
    }

    /// Sends what is due. Call it after the timeline's `poll`, and after all other messages are in
    /// `outputs`. Returns the latest time for the next call.
    pub fn send_messages(&mut self, now: Now, outputs: &mut Vec<Output>) -> Monotonic {
        let deadline = self.timeline.send_messages(now, outputs);
        self.follow_authority(now, outputs);
        self.follow_catalog(now, outputs);
        deadline
            .min(self.authority_upstream.get_deadline())
            .min(self.catalog_upstream.get_deadline())
    }

    fn follow_authority(&mut self, now: Now, outputs: &mut Vec<Output>) {
        for node in self.authority_upstream.take_targets(now.monotonic, &self.topology) {
            let message = ControlMessage::FollowAuthority {
                topology_version: self.topology.version,
                release_version: self.releases.version(),
                read_token: (!self.timeline.is_replica_started()).then_some(self.read_token),
            };
            message.send(node, PlaneKind::Control, outputs);
        }
    }

    fn follow_catalog(&mut self, now: Now, outputs: &mut Vec<Output>) {
        let targets = self.catalog_upstream.take_targets(now.monotonic, &self.topology);
        if targets.is_empty() {
            return;
        }
        let mut partition_sizes = std::mem::take(&mut self.tenant_usage.sizes);
        let is_version_6 = self.cluster_version() < ClusterVersion::V7;
        let tenant_sizes = partition_sizes.extract_if(.., |_| is_version_6);
        let tenant_sizes =
            tenant_sizes.map(|it| (it.partition, it.iter_bytes().collect())).collect();
        let message = ControlMessage::FollowCatalog {
            topology_version: self.topology.version,
            catalog_version: self.catalog.version(),
            report: Box::new(NodeReport {
                usage_reports: self.tenant_usage.pending.clone(),
                tenant_sizes,
                partition_sizes,
                ..self.report.clone()
            }),
            usage: Box::new(self.usage.clone()),
            authority: self.authority_report.take(),
        };
        for node in targets {
            message.clone().send(node, PlaneKind::Control, outputs);
        }
    }

    fn apply_catalog_delta(&mut self, delta: Arc<CatalogDelta>, outputs: &mut Vec<Output>) {
        if !self.catalog.apply_delta(&delta) {
            return;
        }
        let changes = self.catalog_changes.get_or_insert_default();
        changes.is_everything |= delta.is_snapshot();
        changes.is_topology_changed |= delta.topology.is_some();
        if changes.is_everything {
            changes.collections.clear();
        } else {
            changes.collections.extend(delta.collections.iter().map(|entry| entry.id));
            changes.collections.extend(&delta.removed_collections);
        }
        if delta.topology.is_some() {
            self.adopt_topology(self.catalog.topology().clone(), outputs);
        }
        outputs.push(Output::Control(ControlOutput::Catalog(delta)));
    }

    fn adopt_topology(&mut self, topology: Topology, outputs: &mut Vec<Output>) {
        if topology.version > self.topology.version {
            self.topology = topology.clone();
            self.raise_cluster_version(topology.get_cluster_version());
            outputs.push(Output::Control(ControlOutput::Topology(topology.clone())));
            let message = ControlMessage::Topology(Box::new(topology));
            message.send(self.node, PlaneKind::Control, outputs);
        }
    }
}
