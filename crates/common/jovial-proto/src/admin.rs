//! Requests that the contacted node answers itself, without a quorum.

use std::time::Duration;

use jovial_types::{ClusterVersion, GroupId, NodeId, ProcessVersion, Timestamp};
use serde::{Deserialize, Serialize};

use crate::activity::{ActivityListing, ActivityQuery};
use crate::control::{Bootstrap, NodeAddress};

/// Ends the message of the event by which the catalog drops what a forced recovery has lost.
pub const LOST_COLLECTIONS_SUFFIX: &str = "which no partition has after a forced recovery";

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
    /// Declares that the node's unverified replicas have lost nothing. Returns their `Groups`.
    VouchForDisk,
    /// Makes the node the only voter of each of these groups that has no leader, which discards
    /// the entries that its replica lacks. Returns the `Groups` that it changed.
    ForceSoleVoter(Vec<GroupId>, TimelineBounds),
    /// Returns `InstanceId`.
    GetInstanceId,
    /// Returns `Processes`: up to 4096 of the connected clients and relays, from the oldest version on.
    ListProcesses,
    /// Returns `Reachability`: what this node finds at the address that another one advertises.
    ProbeAddress(String),
    /// Returns the `Losses` of each partition that the node leads, unless they may still change.
    ListLosses(Vec<LostInterval>),
    /// Proposes the update in each partition that the node leads, and returns `LossesUpdated`.
    /// Repeat it until every partition has applied it.
    UpdateLosses(LossUpdate),
    /// Returns the node's share of the `Activity`.
    ListActivity(ActivityQuery),
}

/// What the operator and all nodes know of a timeline whose authority is about to be rebuilt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineBounds {
    /// Replaces the wall clock of the authority's leader, if that is behind.
    pub wall_clock: Timestamp,
    /// The timeline resumes above it.
    pub min_timestamp: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminResponse {
    Pong,
    Done,
    Groups(Vec<GroupId>),
    Prepared {
        node: NodeAddress,
        /// The highest cluster version that the node supports.
        version: ClusterVersion,
        /// Bounds an earlier cluster's timeline at this address, if that is ahead of the node's clock.
        timestamp_bound: Option<Timestamp>,
    },
    NodeStatus(Box<NodeStatus>),
    InstanceId(u64),
    Processes(Vec<ConnectedProcess>),
    /// The id of the process at the address, or why no connection to it opens.
    Reachability(Result<u64, String>),
    Losses(Vec<PartitionLosses>),
    /// The partitions that have applied the update, each with whether it waits for `LossUpdate::Resume`.
    LossesUpdated(Vec<(GroupId, bool)>),
    Activity(Box<ActivityListing>),
}

/// The commit timestamps `start..end` that a forced recovery of `partition` may have lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LostInterval {
    pub partition: GroupId,
    pub start: Timestamp,
    pub end: Timestamp,
}

impl LostInterval {
    /// Stands for all commits below `end` of an unknown table that had moved, in any partition.
    pub fn of_moved_table(end: Timestamp) -> Self {
        Self { partition: GroupId::CATALOG, start: Timestamp::MIN, end }
    }

    pub fn is_of_moved_table(&self) -> bool {
        self.partition == GroupId::CATALOG
    }
}

/// A step by which the operator's command refuses what forced recoveries cannot vouch for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LossUpdate {
    /// Changes nothing.
    None,
    /// From here on, refuses the frozen copies, and the tables with a shared commit in one of these intervals.
    Record(Vec<LostInterval>),
    /// Every partition has recorded these intervals, so the ones that lost them refuse all their
    /// collections, and end their suspension.
    /// A leader proposes it only once its view of the catalog has reached `catalog_version`.
    /// Only the log entries of release 0.5.0 use `last_moved_write`.
    Resume { intervals: Vec<LostInterval>, catalog_version: u64, last_moved_write: Timestamp },
    /// Ends the refusal of the collections with these names.
    Accept(Vec<String>),
}

/// A collection that waits for `LossUpdate::Accept` because of the loss of `interval`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RefusedCollection {
    pub name: String,
    pub interval: LostInterval,
}

/// The collections of one replica that wait for `jovial recover accept`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefusalSummary {
    pub partition: GroupId,
    pub count: usize,
    /// Those of the first few.
    pub names: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionLosses {
    pub partition: GroupId,
    /// Its own, from the oldest to the latest, and then those of moved tables that it has recorded.
    pub intervals: Vec<LostInterval>,
    /// Its own, for the intervals of the request.
    pub refused: Vec<RefusedCollection>,
}

/// A client or a relay that has a connection to a node.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ConnectedProcess {
    pub version: ProcessVersion,
    pub principal: String,
    /// `None` behind a relay.
    pub ip_address: Option<String>,
    pub pid: u32,
}

/// What one node knows about itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node belongs to no cluster, and waits for `jovial init` or for a seed.
    pub is_blank: bool,
    /// `None` while the node is blank or opens its disk.
    pub node: Option<NodeId>,
    pub cluster_id: Option<u64>,
    /// The advertised address.
    pub address: String,
    /// The release of the `jovial` binary.
    pub version: String,
    /// The highest cluster version that the binary supports.
    pub max_cluster_version: ClusterVersion,
    /// The cluster version that the data directory is marked with.
    pub cluster_version: ClusterVersion,
    pub pid: u32,
    /// A random number that is drawn at each start of the process.
    pub instance_id: u64,
    pub uptime: Duration,
    /// The node's system clock.
    pub wall_clock: Timestamp,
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
    /// Its timeline replica restarted in the last seconds. A majority that needs it makes the
    /// timeline stall briefly and jump ahead.
    pub has_timeline_estimate: bool,
    /// The highest of its partitions' closed timestamps, and of the time at which the ceiling was raised.
    pub highest_timestamp: Timestamp,
    /// Its partitions that were rebuilt, and wait for the end of `jovial recover quorum`.
    pub suspended_partitions: Vec<GroupId>,
    /// One for each of its replicas that has refused collections.
    pub refusals: Vec<RefusalSummary>,
    /// Why the node refuses new rows, if it does.
    pub write_refusal: Option<String>,
    /// Why the node gives up its leaderships, if it does.
    pub unfit_reason: Option<String>,
    pub client_connection_count: u64,
    /// The time until its credential expires, or `None` without TLS.
    pub certificate_validity: Option<Duration>,
    /// The client connections that pass through a relay.
    pub relayed_connection_count: u64,
    pub counters: NodeCounters,
    /// Damage found in data files, manifests and the log since the process started.
    pub corruption_count: u64,
    /// By the name of the stage.
    pub latencies: Vec<(String, LatencyHistogram)>,
    pub data: DataStatus,
    /// The groups that this node leads.
    pub led_groups: Vec<GroupId>,
    pub replicas: Vec<ReplicaStatus>,
    /// `replicas` is complete. It is not while the node starts, or if a plane did not answer.
    pub has_listed_replicas: bool,
    /// It outlives the data directory, so a blank node may have one of an earlier cluster.
    pub timeline_sample: Option<TimelineSample>,
    /// No majority of the timeline's replicas has answered it for 3 s, so its leaders serve nothing.
    pub lacks_timeline: bool,
}

/// The last time that a process at one address has seen on a running timeline, since its machine started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineSample {
    pub cluster_id: u64,
    pub timestamp: Timestamp,
    /// The time since then, by a clock that is never set.
    pub age: Duration,
    pub generation: u64,
    /// The number of replicas that publish a value in `generation`, or 0 if the node was not one.
    pub majority: u64,
}

/// A group as its replica on this node sees it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub group: GroupId,
    pub leader: Option<NodeId>,
    pub term: u64,
    pub applied_index: u64,
    /// The term and the index of the log's last entry. The most complete log has the highest pair.
    pub last_entry: (u64, u64),
    /// The disk may have lost writes, and the replica has not caught up since.
    pub is_recovering: bool,
    /// It is recovering, and is empty or known to have lost writes.
    pub is_stale: bool,
    /// The storage engine has lost some of the replica's data. Its log is intact.
    pub is_corrupt: bool,
    /// A peer's snapshot is about to replace the replica's data.
    pub is_repairing: bool,
    /// No leader has found the replica caught up in the last 2 s.
    pub is_lagging: bool,
    pub voters: Vec<NodeId>,
    /// Without a leader: the voters that cannot be reached.
    pub waiting_for: Vec<NodeId>,
    /// The members that it has not reached on their direct link for a second.
    pub disconnected_members: Vec<NodeId>,
}

impl ReplicaStatus {
    /// Returns whether its group has a leader that cannot count on this replica for a commit.
    pub fn is_catching_up(&self) -> bool {
        self.leader.is_some() && (self.is_lagging || self.is_repairing)
    }
}

/// The state of the data plane, and of the partitions that the node leads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DataStatus {
    pub hold_count: u64,
    pub undecided_count: u64,
    /// The furthest that a table's upper is behind the present, also in leaderless partitions.
    pub closed_lag: Duration,
    /// The furthest that holds keep a since behind its retention window.
    pub compaction_lag: Duration,
    pub timeline_round_trip: Duration,
    /// The resource for which requests to this node's leaders have lately had to wait.
    pub saturated_resource: Option<String>,
}

/// Durations since the process started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LatencyHistogram {
    pub sum: Duration,
    /// One count for each bound, and one for longer durations. They are not cumulative.
    pub bucket_counts: Vec<u64>,
}

impl LatencyHistogram {
    pub const BOUND_COUNT: usize = 17;

    /// Iterates over the buckets' inclusive upper bounds, which double from 125 microseconds.
    pub fn iter_bounds() -> impl Iterator<Item = Duration> {
        (0..Self::BOUND_COUNT).map(|index| Duration::from_micros(125 << index))
    }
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
