//! The durable event log. The authority and the catalog each keep their latest events.

use jovial_types::Timestamp;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Starts at 1 in each of the two logs.
    pub sequence: u64,
    pub timestamp: Timestamp,
    pub kind: EventKind,
    /// The principal whose request caused the event, or `None` if the store acted by itself.
    pub principal: Option<String>,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    Cluster,
    Election,
    Fence,
    Revocation,
    Timeline,
    Node,
    Placement,
    Move,
    Collection,
    Quota,
    Savepoint,
    Tenant,
}
