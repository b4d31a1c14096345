//! The state of the cluster, as the nodes last reported it to the catalog's leader.

use std::time::Duration;

use jovial_types::{GroupId, NodeId, Timestamp};
use serde::{Deserialize, Serialize};

use super::NodeEntry;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub cluster_id: u64,
    pub catalog_version: u64,
    pub nodes: Vec<NodeHealth>,
    /// The authority, the catalog and the partitions, in order of id.
    pub groups: Vec<GroupHealth>,
    /// The timeline's current replicas. Empty if the authority has not reported.
    pub timeline_replicas: Vec<NodeId>,
    /// `None` if there was none in the last hour.
    pub latest_timeline_jump: Option<TimelineJump>,
    pub tenant_count: u64,
    pub collection_count: u64,
    pub moving_collection_count: u64,
    /// As in [`super::TenantDetails`].
    pub unerased_nodes: Vec<NodeId>,
}

/// An interval that the timeline passed without time elapsing, because wall clocks stepped forward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineJump {
    pub from: Timestamp,
    pub to: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeHealth {
    pub entry: NodeEntry,
    pub liveness: Liveness,
    /// The time since its last report, or since the catalog's leader was elected.
    pub silence: Duration,
    /// The groups that it is or should be a member of.
    pub replica_count: u32,
    pub leader_count: u32,
    /// The load of the partitions that it leads.
    pub load_per_sec: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Liveness {
    Live,
    /// It has missed several reports.
    Suspect,
    /// It has been silent for so long that its replicas are rebuilt on other nodes.
    Dead,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupHealth {
    pub group: GroupId,
    /// `None` if no leader has reported recently.
    pub leader: Option<NodeId>,
    pub term: u64,
    pub voters: Vec<NodeId>,
    pub target_voters: Vec<NodeId>,
    /// The voters that are live, caught up and not recovering.
    pub healthy_voters: Vec<NodeId>,
    pub collection_count: u64,
    /// Table writes, appends and reads per second.
    pub load_per_sec: u64,
}

impl GroupHealth {
    /// Returns how many more voters may fail, or `None` if the group is unavailable.
    pub fn get_fault_tolerance(&self) -> Option<usize> {
        self.leader?;
        self.healthy_voters.len().checked_sub(self.voters.len() / 2 + 1)
    }
}
