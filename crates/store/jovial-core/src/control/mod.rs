//! The control plane, and the data plane's link to it.
//!
//! [`ControlPlane`] hosts the replicas of the authority and the catalog, and serves their requests
//! while it leads them. Every data plane has a [`ControlLink`], which asks both leaders twice a
//! second and gets their changes pushed in between. All that they exchange is versioned state, so a
//! lost message costs time only.

mod context;
mod event_log;
mod fair_share;
mod link;
mod message;
mod plane;
mod queries;
mod stored;
#[cfg(test)]
mod tests;
mod upstream;
mod usage;
pub(crate) mod write_version;

pub(crate) use context::Context;
pub(crate) use event_log::EventLog;
pub(crate) use fair_share::FairShare;
pub use link::{CatalogChanges, ControlLink, LinkConfig, REPORT_INTERVAL};
pub use message::{
    AuthorityReport, CollectionCopy, CollectionReport, ControlMessage, ControlOutput, CopyState,
    GroupReport, NodeReport, NodeUsage, PartitionReport, ReplicaLoad,
};
pub use plane::{ControlPlane, ControlStats, force_quorum};
pub(crate) use queries::Queries;
pub(crate) use stored::{AUTHORITY_FORMAT, CATALOG_FORMAT, Stored, StoredVersion};
#[cfg(test)]
pub(crate) use stored::{
    apply_recorded, check_stored_schema, parse_golden_file, parse_golden_steps, record_golden_step,
    replay_golden_steps,
};
pub use usage::{
    MeasuredSize, PartitionSizes, TenantSizes, UsageReport, UsageReportId, WriteReport,
};

/// After a forced quorum, every counter skips this many values, which lost entries may have used.
pub(crate) const RECOVERY_SKIP: u64 = 10_000_000;

/// Returns a value above all that a 64-bit counter at `value` may have issued in lost entries. The
/// clock covers lost entries that skipped too, since no counter rises once per microsecond.
pub(crate) fn skip_counter(value: u64, now: jovial_types::Timestamp) -> u64 {
    value.saturating_add(RECOVERY_SKIP).max(now.0)
}

/// Returns whether an operator forced a quorum between the two terms. The terms are in the log, so
/// a crash cannot separate the forcing from the recovery that must follow it.
pub(crate) fn is_forced_term(previous_term: u64, term: u64) -> bool {
    term >= previous_term + crate::replica::MIN_FORCED_TERM_INCREMENT
}
