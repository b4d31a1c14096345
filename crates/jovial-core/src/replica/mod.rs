//! Many Raft groups on one node, safe on disks that come back old or empty.
//!
//! [`ReplicaHost`] owns the replicas of one plane. The `raft` crate supplies log matching, votes
//! and flow control. This module adds timers, batching, membership reconciliation, checkpoints and
//! disk recovery, and is the only one that names that crate.
//!
//! # Guarantees
//!
//! - An entry is delivered as [`ReplicaEvent::Committed`] only after a quorum has synced it, and
//!   every replica delivers the same entries in the same order.
//! - A replica whose disk is not [`Trust::Trusted`] is *recovering*. It counts toward a quorum only
//!   if that quorum is large enough to outvote it.
//! - The outputs are a function of the inputs and of [`NodeConfig::seed`].

mod durable;
mod host;
mod interface;
mod message;

pub use durable::{
    Entry, EntryKind, GroupLog, GroupWrite, LogCommand, LogEvent, Position, ReplicaState,
    RestoredState, Trust,
};
pub use host::ReplicaHost;
pub use interface::{GroupStatus, GroupTarget, MemberStatus, NodeConfig, NotLeader, ReplicaEvent};
pub use message::ReplicaMessage;
