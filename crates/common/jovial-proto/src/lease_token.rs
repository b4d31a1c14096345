use jovial_types::{LeaseId, Timestamp};
use serde::{Deserialize, Serialize};

/// The authority's statement that `lease` may act at timestamps below `expiry`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseToken {
    pub lease: LeaseId,
    pub expiry: Timestamp,
    /// A message authentication code over `lease`, `expiry` and the owner's credential. A node
    /// verifies it before the request reaches a state machine.
    pub signature: [u8; 16],
}
