//! Requests to the authority and the catalog.
//!
//! Every request is safe to send again after `NotLeader`, `NotReady`, `Unknown` or a lost
//! connection. Errors arrive as `Rejection::Failed`. A long poll waits at most [`MAX_WAIT`].

mod authority;
mod catalog;
mod columns;
mod event;
mod settings;
mod status;
mod topology;

use std::time::Duration;

use jovial_types::{GroupId, NodeId};
use serde::{Deserialize, Serialize};

pub use authority::*;
pub use catalog::*;
pub use columns::*;
pub use event::*;
pub use settings::*;
pub use status::*;
pub use topology::*;

/// The longest that a long poll waits, whatever its `max_wait`.
pub const MAX_WAIT: Duration = Duration::from_secs(30);

/// The most leases, roles or tenants in one page of a listing.
pub const MAX_LISTED_ENTRIES: usize = 2048;

/// A random number that the caller draws once and repeats in every send of a request, so that the
/// request takes effect once.
pub type IdempotencyToken = u128;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlRequest {
    /// Returns `Topology`. Any node serves it from its cache, with or without a quorum.
    GetTopology,
    /// Goes to the leader of [`GroupId::AUTHORITY`].
    Authority(AuthorityRequest),
    /// Goes to the leader of [`GroupId::CATALOG`].
    Catalog(CatalogRequest),
}

impl ControlRequest {
    /// Returns the group whose leader serves the request, or `None` if any node does.
    pub fn group(&self) -> Option<GroupId> {
        match self {
            Self::GetTopology => None,
            Self::Authority(_) => Some(GroupId::AUTHORITY),
            Self::Catalog(_) => Some(GroupId::CATALOG),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ControlResponse {
    Topology(Topology),
    Done,
    Lease(LeaseGrant),
    Campaign(CampaignState),
    Membership(MembershipDelta),
    Leases(Vec<LeaseDescription>),
    Events(Vec<Event>),
    /// One entry for each requested collection, in order. `None` if it does not exist.
    Collections {
        version: u64,
        collections: Vec<Option<CollectionEntry>>,
        /// A mutation is complete when these have applied `version`. They include the partitions
        /// of dropped collections whose names it reuses. For a query, they may still accept writes
        /// to a collection that it reports as dropped or missing.
        affected_partitions: Vec<GroupId>,
        /// The number of mutations that have had an outcome. See [`create_catalog_token`].
        outcome_count: u64,
    },
    CollectionPage(CollectionPage),
    CollectionChanges(CollectionChanges),
    Tenants(Vec<TenantDescription>),
    Registered {
        node: NodeId,
        topology: Topology,
    },
    ClusterStatus(ClusterStatus),
    Savepoints(Vec<SavepointEntry>),
    Tenant(Box<TenantDetails>),
    Settings(Settings),
}
