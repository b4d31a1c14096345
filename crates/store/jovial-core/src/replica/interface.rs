//! The types that a plane exchanges with its [`ReplicaHost`](super::ReplicaHost).

use bytes::Bytes;
use jovial_types::{GroupId, NodeId};
use serde::{Deserialize, Serialize};

use super::durable::{Position, Trust};

/// The settings of one node.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub node: NodeId,
    /// Must differ at every start of the process: replica incarnations are drawn from it.
    pub seed: u64,
    /// The memory for the data plane's Raft logs. The control plane uses a quarter as much.
    pub log_memory_bytes: usize,
    /// From this many nodes on, a grid has hubs. They save the timeline's replicas packets, and cost a
    /// commit two messages. See `journal/fewer-hops.md`.
    pub min_hub_node_count: usize,
}

impl NodeConfig {
    /// Returns the default settings.
    pub fn new(node: NodeId, seed: u64) -> Self {
        Self { node, seed, log_memory_bytes: 128 << 20, min_hub_node_count: 20 }
    }
}

/// Tells whether a group's state machine can decode what a peer sent. What it cannot decode would
/// stop the node when it is applied, and again at every restart, so it is never stored.
#[derive(Clone, Copy)]
pub struct PayloadValidator {
    pub is_command_valid: fn(GroupId, &Bytes) -> bool,
    pub is_state_valid: fn(GroupId, &Bytes) -> bool,
    /// Tells whether a valid command takes disk space for good. A follower with a full disk is not sent those.
    pub adds_rows: fn(&Bytes) -> bool,
}

/// The desired placement of a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupTarget {
    pub voters: Vec<NodeId>,
    /// Members that stay without a vote. None is in `voters`.
    pub learners: Vec<NodeId>,
    pub preferred_leader: Option<NodeId>,
    /// The group is not known to have had a leader, so a voter that has nothing of it creates it.
    /// `voters` must not change while this is set. The first election needs every voter,
    /// so an outdated `true` on a wiped node loses nothing.
    pub is_new: bool,
}

/// This node cannot act as the group's leader now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node is not the leader: leader={leader:?}")]
pub struct NotLeader {
    /// Another node that probably leads the group, or is about to.
    pub leader: Option<NodeId>,
}

/// What a group's state machine must do next. Handle the events of one poll in order, and all of
/// them before passing the host another input.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReplicaEvent {
    /// Replace the state machine with `state`, or with an empty one if it is `None`. This is the
    /// first event of a replica, and follows each installed snapshot. After the repair of a corrupt
    /// replica, `index` can be below entries that were delivered, which are then delivered again.
    Restored { group: GroupId, index: u64, state: Option<Bytes> },
    /// Apply a proposal. Indexes increase, with gaps for the host's own entries. A follower can get
    /// this event before the leader does.
    Committed { group: GroupId, index: u64, term: u64, data: Bytes },
    /// This node leads the group, and every entry in its log has been delivered. Until
    /// `LeaderLost`, each `Committed` is one of this node's proposals, in order.
    LeaderReady { group: GroupId, term: u64 },
    /// Ends a `LeaderReady`. Pending reads are dropped, and pending proposals may still commit.
    /// After an aborted leadership transfer, a `LeaderReady` of the same term follows.
    LeaderLost { group: GroupId },
    /// The state machine reflects every entry that was committed before `read_index(group, token)`.
    ReadReady { group: GroupId, token: u64 },
    /// Call `ReplicaHost::checkpoint` now, with the state after the preceding events.
    CheckpointDue { group: GroupId, index: u64 },
    /// Drop the state machine. The host has told the storage engine to delete the data.
    Removed { group: GroupId },
}

/// A group as one of its replicas sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    pub group: GroupId,
    pub leader: Option<NodeId>,
    pub term: u64,
    pub applied_index: u64,
    /// The last entry of this node's log.
    pub last_entry: Position,
    /// The trust of this node's replica.
    pub trust: Trust,
    /// The storage engine has lost some of this replica's data. Its log is intact.
    pub is_corrupt: bool,
    /// A peer's snapshot is about to replace this replica's data.
    pub is_repairing: bool,
    /// No leader has found this replica caught up in the last 2 s.
    pub is_lagging: bool,
    /// The voters and learners. Only the leader knows all their fields.
    pub members: Vec<MemberStatus>,
    /// Without a leader: the voters that cannot be reached.
    pub waiting_for: Vec<NodeId>,
}

/// One replica of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub node: NodeId,
    pub is_voter: bool,
    pub is_reachable: bool,
    /// It has been unreachable for a second.
    pub is_disconnected: bool,
    pub is_recovering: bool,
    /// Whether it answers, is not recovering, and follows the log closely. Known to the leader only.
    pub is_caught_up: bool,
    /// The number of committed entries that it lacks. Known to the leader only.
    pub lag_entry_count: u64,
}
