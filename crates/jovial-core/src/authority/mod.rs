//! The authority: leases, elections and liveness.

mod release;

pub(crate) use release::ReleaseSet;
pub use release::ReleaseUpdate;
