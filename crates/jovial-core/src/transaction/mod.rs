//! The volatile parts of the commit protocol, which run on gateways and leaders. The durable
//! parts are in [`crate::partition`].

mod blocked_writers;
mod coordinator;
mod recent_writes;
mod recovery;
mod reservations;
mod votes;

pub use blocked_writers::BlockedWriters;
pub use coordinator::{Coordinator, CoordinatorAction};
pub use recent_writes::RecentWrites;
pub use recovery::RecoveryTimer;
pub use reservations::{Reservation, ReservationId, ReservationQueue};
pub use votes::VoteTable;
