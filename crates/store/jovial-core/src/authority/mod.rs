//! The authority: leases, elections and liveness.
//!
//! A lease is a bound on the timeline: its owner may act below its *expiry*, which each renewal
//! raises. A lease is *active*, then *ending* (the log says that it is never renewed), then *ended*
//! (its expiry is published), and finally *released* (its holds go and it is forgotten).
//!
//! # Guarantees
//!
//! - Nobody is told that a lease has ended, and its role has no successor, until its final expiry is
//!   published. Every later mutation is stamped above that expiry, so every partition refuses it.
//! - A role has one child lease per epoch, and the epochs' timestamps do not overlap.
//! - The timeline's ceiling is above every expiry.
//!
//! Silence is measured on a clock in the log, to which each entry adds the monotonic time since the
//! previous one. A change of leader does not reset it, and an outage adds at most two seconds.

mod deadlines;
mod election;
mod leader;
mod lease;
mod membership;
mod release;
mod state;
#[cfg(test)]
mod tests;
mod v1;

pub(crate) use leader::{AuthorityLeader, PauseDetector, estimate_tick_time};
pub(crate) use release::ReleaseSet;
pub use release::ReleaseUpdate;
pub(crate) use state::AuthorityState;
pub use state::CEILING_MARGIN;
