use jovial_types::{CollectionId, Error, GroupId, NodeId, Timestamp};
use serde::{Deserialize, Serialize};

/// Why a request got no result.
///
/// An *attempt* is a mutation with one sequence number, and a *send* is one copy of it. Only
/// `Refused` is a statement about the whole attempt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rejection {
    /// This send had no effect. Send it again, to `leader` if there is one.
    NotLeader { group: GroupId, leader: Option<NodeId> },
    /// This send had no effect, for a transient reason. Send it again after a backoff.
    NotReady { reason: String },
    /// This send had no effect: it is invalid, denied or over capacity, or is a failed query.
    Failed(Error),
    /// This send may have taken effect. Send it again to learn the outcome.
    Unknown,
    /// No send of this attempt has taken or will take effect. A retry needs a new sequence number.
    Refused(Refusal),
    /// This send had no effect and no later one will, but the partition no longer knows whether an
    /// earlier one did. If no earlier send is unanswered, treat it as `Refusal::StaleLeaseToken`.
    Forgotten,
}

impl Rejection {
    /// Returns the answer to a send whose deadline has passed.
    pub fn create_expired() -> Self {
        let retry_after = std::time::Duration::from_millis(50);
        Self::Failed(Error::overloaded("the request's deadline passed in a queue", retry_after))
    }
}

/// Why an attempt was refused. Queries are refused with `Moved` only.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The stamp was not below the lease token's expiry. Renew the lease and retry.
    StaleLeaseToken,
    /// The partition does not serve `collection`: it is moving, has moved, was removed or is not
    /// created yet, or has another name version. Resolve it in the catalog again, and retry after a backoff.
    Moved { collection: CollectionId },
    /// Transaction recovery aborted the attempt, or it met an undecided transaction. Retry.
    Aborted,
    /// The leader no longer has the recent writes needed to check the preconditions. Read the
    /// updates to their ranges since the read timestamp; if there are none, retry with the later
    /// read timestamp.
    HistoryUnavailable,
    /// The source's upper is `current_upper`, not the expected one.
    UpperMismatch { current_upper: Timestamp },
    /// An error for the caller.
    Error(Error),
    /// The source has not reached `timestamp` and its writer may skip it, so a hold there might
    /// never be readable. Wait for it with a read, and retry.
    NotComputed { collection: CollectionId, timestamp: Timestamp },
}
