//! The control plane, and the data plane's link to it.

mod link;
mod message;
mod upstream;

pub use link::{CatalogChanges, ControlLink, LinkConfig, REPORT_INTERVAL};
pub use message::{
    AuthorityReport, ControlMessage, ControlOutput, GroupReport, NodeReport, PartitionReport,
};
