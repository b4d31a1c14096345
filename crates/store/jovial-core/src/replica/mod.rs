//! Many Raft groups on one node, safe on disks that come back old or empty.
//!
//! [`ReplicaHost`] owns the replicas of one plane, and batches their messages and log writes. Each
//! layer below uses only the later ones:
//!
//! | Files | Job |
//! |---|---|
//! | `host`, `node_state`, `speed`, `sync_queue`, `retention` | What the groups of a node share |
//! | `group`, `repair` | One replica's storage, deliveries and recovery |
//! | `raft` | Terms, votes and the transitions between roles |
//! | `leader`, `placement`, `candidate`, `follower` | The roles |
//! | `raft_core`, `progress`, `quorum`, `log` | The state that the roles work on |
//!
//! A membership takes effect when its entry is applied, and until then needs its own quorum beside the earlier one.
//!
//! # Guarantees
//!
//! - An entry is delivered as [`ReplicaEvent::Committed`] only after a quorum has synced it, and
//!   every replica delivers the same entries in the same order.
//! - That holds if all voters of a group that have lost writes, except one, are marked
//!   [`Trust::Stale`], and that one is not trusted. The group may have to wait for an operator.
//! - The outputs are a function of the inputs and of [`NodeConfig::seed`].
//!
//! # Commits on followers
//!
//! Of three voters, the leader and one follower are a majority. The leader sends a *notice* of its
//! own sync, so a trusted follower that has synced the entry too commits it half a round trip before
//! the leader does. Any other follower is sent the commit index as soon as it advances.
//!
//! # Disk recovery
//!
//! A replica that is not [`Trust::Trusted`] is *recovering*. Three rules make that safe:
//!
//! 1. Votes, commits, reads and the leader's quorum check all use one quorum rule (`quorum.rs`).
//!    A recovering replica counts only in a quorum that is large enough to outvote it.
//! 2. Each start of a replica has a random *incarnation*. A leader forgets a follower's progress
//!    when that changes, and a replica ignores votes and commit indexes meant for another one.
//! 3. When a leader meets a recovering incarnation, it appends a *rejoin entry*. The replica is
//!    trusted once that entry is committed and it has synced it. A vote that it forgot is then
//!    harmless: that candidate lacks the rejoin entry, so the entry's quorum refuses it. A stale
//!    replica that is still catching up takes the committed entry as its `vote_floor`. It then
//!    votes as if it had forgotten nothing, and counts as [`Trust::Unverified`].

mod archive;
mod candidate;
mod catch_up;
mod checkpoint;
mod durable;
mod follower;
mod group;
mod host;
mod interface;
mod leader;
mod log;
mod log_budget;
mod membership;
mod message;
mod node_state;
mod placement;
mod progress;
mod quorum;
mod raft;
mod raft_core;
mod repair;
mod retention;
mod speed;
mod sync_queue;
#[cfg(test)]
mod tests;
mod timing;

pub use durable::{
    Entry, EntryKind, GroupLog, GroupWrite, LogCommand, LogEvent, Position, ReplicaState,
    RestoredState, Trust,
};
pub(crate) use group::{FORCED_TERM_INCREMENT, MIN_FORCED_TERM_INCREMENT};
pub use host::ReplicaHost;
pub use interface::{
    GroupStatus, GroupTarget, MemberStatus, NodeConfig, NotLeader, PayloadValidator, ReplicaEvent,
};
pub use message::ReplicaMessage;
