//! Requests that the contacted node answers itself, without a quorum.

use std::time::Duration;

use jovial_types::{GroupId, NodeId};
use serde::{Deserialize, Serialize};

use crate::control::{Bootstrap, NodeAddress};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminRequest {
    /// Returns `Pong`.
    Ping,
    /// Returns `NodeStatus`.
    GetNodeStatus,
    /// Returns `Prepared` from a blank node, which then accepts `Initialize` for `cluster_id`.
    /// Fails with `already_exists` on a node that belongs to a cluster.
    PrepareInitialize { cluster_id: u64 },
    /// Makes a prepared node a founding member. Returns `Done`.
    Initialize(Bootstrap),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminResponse {
    Pong,
    Done,
    Prepared(NodeAddress),
    NodeStatus(Box<NodeStatus>),
}

/// What one node knows about itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    /// `None` while the node is blank.
    pub node: Option<NodeId>,
    pub cluster_id: Option<u64>,
    /// The advertised address.
    pub address: String,
    /// The release of the `jovial` binary.
    pub version: String,
    pub pid: u32,
    pub uptime: Duration,
    /// User and system time of the process.
    pub cpu_time: Duration,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
    /// The space that the data directory takes.
    pub disk_used_bytes: u64,
    /// The space that is left on its file system.
    pub disk_available_bytes: u64,
    /// Why the node is not ready. A ready node has caught up, and knows a leader of each group.
    pub unready_reason: Option<String>,
    /// Why the node refuses new rows, if it does.
    pub write_refusal: Option<String>,
    pub client_connection_count: u64,
    pub counters: NodeCounters,
    /// The groups that this node leads.
    pub led_groups: Vec<GroupId>,
}

/// Totals since the process started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeCounters {
    /// Transactions that this node coordinated and acknowledged.
    pub commits: u64,
    pub reads: u64,
    /// Requests on heartbeat connections.
    pub heartbeats: u64,
    pub frontier_messages: u64,
    pub frontier_bytes: u64,
    /// Requests refused as `overloaded`.
    pub overloaded_requests: u64,
    /// Requests refused as `denied`.
    pub denied_requests: u64,
}
