//! The nodes of a cluster and the placement of its groups.

use std::fmt;

use jovial_types::{ClusterVersion, Epoch, GroupId, LeaseId, NodeId, Timestamp};
use serde::{Deserialize, Serialize};

/// The key that signs lease tokens. Only store nodes have it.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterSecret(pub [u8; 32]);

impl fmt::Debug for ClusterSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ClusterSecret(..)")
    }
}

/// The parameters of a new cluster. Every initial node gets the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bootstrap {
    pub cluster_id: u64,
    pub secret: ClusterSecret,
    /// The node at index `i` gets the id `i + 1`.
    pub nodes: Vec<NodeAddress>,
    /// All zero, unless the cluster succeeds another one.
    pub floors: Floors,
    /// The highest that all of `nodes` support.
    #[serde(default)]
    pub cluster_version: ClusterVersion,
}

impl Default for Bootstrap {
    /// Has the latest cluster version, like a new cluster of this binary.
    fn default() -> Self {
        let (cluster_id, secret, nodes, floors) = Default::default();
        Self { cluster_id, secret, nodes, floors, cluster_version: ClusterVersion::LATEST }
    }
}

/// Bounds on what an earlier cluster issued. A new cluster issues only higher values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floors {
    pub timestamp: Timestamp,
    pub epoch: Epoch,
    pub lease: LeaseId,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeAddress {
    /// The advertised `HOST:PORT`.
    pub address: String,
    /// The failure domain, which may be empty. A group's replicas spread over zones.
    pub zone: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    pub cluster_id: u64,
    /// The catalog version of the latest change to anything here but the leader hints.
    pub version: u64,
    /// In order of id.
    pub nodes: Vec<NodeEntry>,
    /// The authority, the catalog and the partitions. The index is the group's id.
    pub groups: Vec<GroupPlacement>,
    /// That of the initialization or of the latest finalized upgrade. See [`Self::get_cluster_version`].
    #[serde(default)]
    pub finalized_version: ClusterVersion,
    #[serde(default)]
    pub settings: super::Settings,
}

impl Topology {
    /// Returns the version in which nodes store data, and which every process must support. An upgrade
    /// with an outage raises it without a finalization.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.finalized_version.max(ClusterVersion::OLDEST)
    }

    pub fn get_node(&self, node: NodeId) -> Option<&NodeEntry> {
        Some(&self.nodes[self.find_node_index(node)?])
    }

    /// Returns the index of `node` in `nodes`.
    pub fn find_node_index(&self, node: NodeId) -> Option<usize> {
        self.nodes.binary_search_by_key(&node, |entry| entry.id).ok()
    }

    pub fn find_node(&self, address: &str) -> Option<&NodeEntry> {
        self.nodes.iter().find(|entry| entry.address == address)
    }

    pub fn get_group(&self, group: GroupId) -> Option<&GroupPlacement> {
        self.groups.get(group.0 as usize)
    }

    pub fn partitions(&self) -> &[GroupPlacement] {
        self.groups.get(GroupId::FIRST_PARTITION.0 as usize..).unwrap_or_default()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEntry {
    pub id: NodeId,
    pub address: String,
    pub zone: String,
    pub state: NodeState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Active,
    /// Its replicas move to other nodes.
    Draining,
    /// Like `Draining`, and it is deleted when it has no replica.
    Removing,
}

/// Fails with `Invalid` unless enough of `nodes` stay active without `leaving` for every group to keep its replicas.
pub fn check_remaining_nodes(nodes: &[NodeEntry], leaving: &[NodeId]) -> jovial_types::Result<()> {
    const MIN_REMAINING_NODES: usize = 3;
    let is_remaining = |it: &&NodeEntry| it.state == NodeState::Active && !leaving.contains(&it.id);
    let remaining_count = nodes.iter().filter(is_remaining).count();
    if remaining_count >= MIN_REMAINING_NODES {
        return Ok(());
    }
    Err(jovial_types::Error::invalid(format!(
        "too few active nodes would remain; add a node first: node={}, \
         remaining_count={remaining_count}, minimum={MIN_REMAINING_NODES}",
        Vec::from_iter(leaving.iter().map(NodeId::to_string)).join(",")
    )))
}

/// Where a group should be. Its membership converges to this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupPlacement {
    pub group: GroupId,
    /// The target voters, in order of id. The authority's are also the timeline's replicas.
    pub replicas: Vec<NodeId>,
    pub preferred_leader: NodeId,
    /// No leader has been reported yet, so `replicas` are the initial voters and may create it.
    pub is_new: bool,
    /// The leader as last reported. Only the answer to `GetTopology` has it.
    pub leader_hint: Option<NodeId>,
    /// Further replicas of a hot partition, which share its reads and never vote. None is in `replicas`.
    #[serde(default)]
    pub read_replicas: Vec<ReadReplica>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadReplica {
    pub node: NodeId,
    /// It has caught up, so reads should be sent to it.
    pub is_serving: bool,
}

/// From this many read replicas on, the leader gets no share of the reads.
pub const MIN_READ_REPLICAS_TO_EXCLUDE_LEADER: usize = 3;

impl GroupPlacement {
    /// Iterates over the target voters and the read replicas.
    pub fn iter_members(&self) -> impl Iterator<Item = NodeId> {
        self.replicas.iter().copied().chain(self.read_replicas.iter().map(|replica| replica.node))
    }

    pub fn has_read_replica(&self, node: NodeId) -> bool {
        self.read_replicas.iter().any(|replica| replica.node == node)
    }

    /// Iterates over the nodes that should share the reads.
    pub fn iter_read_nodes(&self) -> impl Iterator<Item = NodeId> {
        let serving = self.read_replicas.iter().filter(|it| it.is_serving).map(|it| it.node);
        let is_leader_excluded = serving.clone().count() >= MIN_READ_REPLICAS_TO_EXCLUDE_LEADER;
        let is_excluded = move |node: NodeId| is_leader_excluded && node == self.preferred_leader;
        self.replicas.iter().copied().filter(move |node| !is_excluded(*node)).chain(serving)
    }
}
