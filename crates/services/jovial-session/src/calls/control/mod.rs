//! The calls of `proto/jovial/v1/control.proto`.
//!
//! The session opens a lease of its own in the store for each caller's lease, so the store fences a
//! caller exactly as it fences a process that embeds the library.

mod holds;
mod lease;
mod lease_handle;
mod watch;
mod writer;

pub use self::lease::{CallerLease, WriteLease};
pub use self::lease_handle::EndedHandles;
