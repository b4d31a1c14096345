//! The control plane, and the data plane's link to it.
//!
//! [`ControlPlane`] hosts the replicas of the authority and the catalog, and serves their requests
//! while it leads them. Every data plane has a [`ControlLink`], which asks both leaders twice a
//! second and gets their changes pushed in between. All that they exchange is versioned state, so a
//! lost message costs time only.

mod context;
mod event_log;
mod link;
mod message;
mod plane;
mod queries;
mod upstream;

pub(crate) use context::Context;
pub(crate) use event_log::EventLog;
pub use link::{CatalogChanges, ControlLink, LinkConfig, REPORT_INTERVAL};
pub use message::{
    AuthorityReport, ControlMessage, ControlOutput, GroupReport, NodeReport, PartitionReport,
};
pub use plane::{ControlPlane, ControlStats};
pub(crate) use queries::Queries;
