//! The volatile parts of the commit protocol, which run on gateways and leaders. The durable
//! parts are in [`crate::partition`].

mod blocked_writers;
mod coordinator;
mod lock_updates;
mod locks;
mod recent_writes;
mod recovery;
mod votes;
mod watched_ranges;

pub use blocked_writers::BlockedWriters;
pub use coordinator::{Coordinator, CoordinatorAction};
pub use lock_updates::collect_updates;
pub use locks::{LockAnswer, LockId, LockRequest, LockTable, WriteVerdict};
pub use recent_writes::RecentWrites;
pub use recovery::RecoveryTimer;
pub use votes::VoteTable;
