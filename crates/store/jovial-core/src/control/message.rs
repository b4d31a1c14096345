//! What data planes and the leaders of the authority and the catalog tell each other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jovial_proto::control::{Bootstrap, ClusterSecret, GroupPlacement, TimelineJump, Topology};
use jovial_proto::load::Load;
use jovial_proto::{Rejection, Response};
use jovial_types::{CollectionId, CollectionKind, GroupId, NodeId, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use super::{PartitionSizes, TenantSizes, UsageReport, UsageReportId, WriteReport};
use crate::authority::ReleaseUpdate;
use crate::catalog::CatalogDelta;
use crate::gateway::ControlForward;
use crate::replica::{GroupStatus, GroupTarget, MemberStatus};
use crate::timeline::TimelineConfig;
use crate::{Output, PeerMessage, PlaneKind};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlMessage {
    /// Asks for an `AuthorityUpdate` now, and for one on each change in the next few seconds.
    FollowAuthority {
        topology_version: u64,
        release_version: u64,
        /// Asks for a linearizable answer, which repeats this token.
        read_token: Option<u64>,
    },
    AuthorityUpdate {
        timeline: TimelineConfig,
        releases: Option<ReleaseUpdate>,
        read_token: Option<u64>,
    },
    /// Asks for a `CatalogUpdate` now, and for one on each change in the next few seconds.
    FollowCatalog {
        topology_version: u64,
        catalog_version: u64,
        report: Box<NodeReport>,
        usage: Box<NodeUsage>,
        authority: Option<Box<AuthorityReport>>,
    },
    CatalogUpdate {
        deltas: Vec<Arc<CatalogDelta>>,
        secret: ClusterSecret,
        /// The groups that a node other than their preferred leader leads.
        leader_hints: Vec<(GroupId, NodeId)>,
        /// The latest of the node's `usage_reports` that the catalog has applied.
        usage_report_id: Option<UsageReportId>,
        /// The latest applied seal of each partition in the node's `write_reports`.
        billed_times: Vec<(GroupId, Timestamp)>,
    },
    /// The partitions that had never been given a collection, at a time after the request.
    UnusedPartitions {
        read_token: u64,
        partitions: Vec<GroupId>,
    },
    /// The sender believes that `leader` leads `group`.
    Redirect {
        group: GroupId,
        leader: Option<NodeId>,
    },
    /// For a plane whose topology may differ from the sender's. A data plane answers with a newer one.
    Topology(Box<Topology>),
    /// The sender leads this group, and lacks the parameters for its first entry.
    RequestBootstrap(GroupId),
    Bootstrap(Box<Bootstrap>),
    /// From a data plane to the control plane of its node.
    LeaderHints(Vec<(GroupId, NodeId)>),
    /// From the authority's leader to the data plane of its node, which reports it to the catalog.
    AuthorityReport(Box<AuthorityReport>),
    /// A client's request, from its gateway's control plane to its leader's.
    Forward(Box<ControlForward>),
    /// The answer to the `Forward` with this `request_id`.
    Reply {
        request_id: u64,
        result: Box<Result<Response, Rejection>>,
    },
}

impl ControlMessage {
    pub(crate) fn send(self, to: NodeId, plane: PlaneKind, outputs: &mut Vec<Output>) {
        outputs.push(Output::Send { to, plane, message: PeerMessage::Control(self) });
    }
}

/// What the driver needs to know. The data plane emits it.
#[derive(Clone, Debug)]
pub enum ControlOutput {
    /// For `CatalogView::apply_delta`. The first one is a snapshot.
    Catalog(Arc<CatalogDelta>),
    /// A newer topology, with the addresses of the nodes. The driver saves it for the next start.
    Topology(Topology),
    /// Emitted once, when the catalog first answers.
    Secret(ClusterSecret),
}

/// What a data plane tells the catalog. It is state: each report replaces the previous one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeReport {
    /// The partitions that the node leads.
    pub partitions: Vec<PartitionReport>,
    /// The node is shutting down, and should be given nothing.
    pub is_stopping: bool,
    /// Asks for `UnusedPartitions` with this token, which identifies the node's process.
    pub read_token: Option<u64>,
    /// Of its replicas that have any.
    pub loads: Vec<(GroupId, ReplicaLoad)>,
    /// The version of the latest `ErasureMark` that the node's disk has completed.
    pub erased_version: u64,
    /// While a tenant is dropped, a timestamp at or above the deletions that the node has reported.
    pub published: Timestamp,
    /// The link adds these three as it sends the report.
    pub usage_reports: Vec<Arc<UsageReport>>,
    /// Cluster version 6 has these in the place of `partition_sizes`.
    pub tenant_sizes: TenantSizes,
    pub partition_sizes: Vec<PartitionSizes>,
    /// The seals of its leaders that the catalog may lack.
    pub write_reports: Vec<WriteReport>,
}

/// Rates per second of the reads that one replica has served and, on the leader, of the writes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReplicaLoad {
    pub total: Load,
    /// The shares of the busiest, if the partition may be hot.
    pub tenants: Vec<(TenantId, Load)>,
    pub collections: Vec<(CollectionId, Load)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionReport {
    pub replicas: GroupReport,
    pub collections: CollectionReport,
    /// In cluster version 6, the bytes that each tenant with a storage quota has in this partition.
    pub tenant_bytes: Vec<(TenantId, u64)>,
}

/// How far a partition has followed the catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionReport {
    /// The version of the latest change that concerned the partition.
    pub catalog_version: u64,
    /// The collections that refuse writes and are not deleted yet, in order of id.
    pub dropped: Vec<CollectionId>,
    /// The collections that the catalog lists and the partition has deleted or lost.
    pub removed: Vec<CollectionId>,
    /// The moves that the catalog may finish, each with its id.
    pub imported: Vec<(CollectionId, u32)>,
    /// The finished moves whose import is on every voter, each with its id.
    pub replicated: Vec<(CollectionId, u32)>,
    /// The moves that the catalog should abandon, each with its id and the reason.
    pub failed_moves: BTreeMap<CollectionId, (u32, String)>,
    /// Everything that the partition has, while the catalog recovers at `catalog_version`.
    pub copies: Option<Vec<CollectionCopy>>,
    /// With `copies`: the dropped collections that it remembers having deleted.
    pub deleted: Vec<CollectionId>,
    /// With `copies`: when each exported one was frozen.
    pub freeze_times: BTreeMap<CollectionId, Timestamp>,
    /// The end of the history that the partition's latest forced recovery may have lost.
    pub lost_until: Option<Timestamp>,
    /// For each pending rename that the partition has applied: the name version, and a timestamp below
    /// the published one that is at or above every use of the former name.
    pub renamed: BTreeMap<CollectionId, (u64, Timestamp)>,
}

/// A partition's complete copy of a collection. The catalog's log stores it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionCopy {
    pub id: CollectionId,
    /// Empty if the partition has not followed the catalog since the upgrade from stored version 1.
    pub name: Arc<str>,
    pub kind: CollectionKind,
    pub retention: Duration,
    pub is_dropped: bool,
    pub is_hidden: bool,
    pub move_count: u32,
    pub state: CopyState,
    pub naming: Option<Arc<jovial_proto::control::Naming>>,
}

/// Among the copies with one `move_count`, the highest state has the most recent contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CopyState {
    /// Frozen at the destination of a move.
    Imported,
    /// Frozen at the origin of a move.
    Exported,
    Served,
}

/// What the driver measures.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeUsage {
    /// The share of recent time in which the data plane's thread was not waiting for input.
    pub busy_percent: u8,
    /// The part of that in which it waited for a CPU, as behind other processes or a hypervisor.
    pub wait_percent: u8,
    /// The node cannot do its job, so it should lead no group and receive no replica.
    pub is_unfit: bool,
    /// The size that its replicas, and a second copy of the largest, may reach before it refuses rows.
    pub capacity_bytes: Option<u64>,
    /// The size of each partition that the node leads.
    pub stored_bytes: Vec<(GroupId, u64)>,
}

/// A leader's view of its group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupReport {
    pub group: GroupId,
    pub term: u64,
    /// In order of id.
    pub voters: Vec<NodeId>,
    /// The voters that respond, are caught up and are not recovering, with the leader. None of them is corrupt.
    pub healthy_voters: Vec<NodeId>,
    /// The members without a vote, and those of them that are caught up.
    pub learners: Vec<NodeId>,
    pub healthy_learners: Vec<NodeId>,
    /// The members that the leader has not reached for a second.
    pub disconnected_members: Vec<NodeId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuthorityReport {
    pub replicas: GroupReport,
    pub timeline_replicas: Vec<NodeId>,
    pub latest_timeline_jump: Option<TimelineJump>,
}

impl From<&GroupStatus> for GroupReport {
    fn from(status: &GroupStatus) -> Self {
        let list_members = |is_selected: &dyn Fn(&MemberStatus) -> bool| {
            let members = status.members.iter().filter(|it| is_selected(it));
            let mut members: Vec<NodeId> = members.map(|member| member.node).collect();
            members.sort_unstable();
            members
        };
        let is_healthy = |member: &MemberStatus| match Some(member.node) == status.leader {
            true => !status.is_corrupt,
            false => member.is_caught_up,
        };
        Self {
            group: status.group,
            term: status.term,
            voters: list_members(&|it| it.is_voter),
            healthy_voters: list_members(&|it| it.is_voter && is_healthy(it)),
            learners: list_members(&|it| !it.is_voter),
            healthy_learners: list_members(&|it| !it.is_voter && is_healthy(it)),
            disconnected_members: list_members(&|it| it.is_disconnected),
        }
    }
}

impl From<&GroupPlacement> for GroupTarget {
    fn from(placement: &GroupPlacement) -> Self {
        Self {
            voters: placement.replicas.clone(),
            learners: placement.read_replicas.iter().map(|replica| replica.node).collect(),
            preferred_leader: Some(placement.preferred_leader),
            is_new: placement.is_new,
        }
    }
}
