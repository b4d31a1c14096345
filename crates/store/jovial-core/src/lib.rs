//! The store's state machines, with no I/O, clock or randomness of their own.
//!
//! A node runs two [`Plane`]s, each on its own thread, which communicate by messages alone. The
//! control plane hosts the authority and the catalog, so that load cannot delay a lease. The data
//! plane hosts partitions and the timeline's replica. The store and the simulator drive the same code.

pub mod authority;
pub mod catalog;
pub mod control;
pub mod data;
pub mod frontier;
pub mod gateway;
mod io;
mod partition;
pub mod replica;
mod routing;
pub mod storage;
mod time;
pub mod timeline;
mod transaction;

pub use io::{Caller, ConnectionId, Input, Output, PeerMessage, Plane, PlaneKind};
pub use partition::{TransactionId, TransactionStep, list_transaction_steps};
pub use time::{Monotonic, Now};
