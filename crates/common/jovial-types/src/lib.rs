//! Timestamps, identifiers, rows, limits and errors.
//!
//! A *collection* holds updates `(key, value, timestamp, diff)`. Its contents at time `t` are the
//! sum of the updates at or below `t`. Its *upper* is the first timestamp that may still receive
//! updates, and its *since* is the first timestamp that has not been compacted. It is readable at
//! `t` when `since <= t < upper`.

mod collection;
mod error;
mod identifier;
pub mod limits;
mod rows;
mod timestamp;
mod version;

pub use collection::{CollectionKind, KeyRange};
pub use error::{Error, ErrorKind, Result};
pub use identifier::{CollectionId, Epoch, GroupId, LeaseId, NodeId, TenantId};
pub use jovial_schema as schema;
pub use rows::{Row, Rows, RowsBuilder};
pub use timestamp::Timestamp;
pub use version::{ClusterVersion, ProcessVersion};
