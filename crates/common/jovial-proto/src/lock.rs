//! Locks on contended key ranges. They affect liveness only: a commit is checked in the same way
//! with or without one.
//!
//! A leader serves requests in the order of their numbers. A number's high bits are the time of its
//! transaction's first request, so all leaders agree on that order.

use std::time::Duration;

use jovial_types::{CollectionId, Rows, Timestamp};
use serde::{Deserialize, Serialize};

/// The least timeout of a lock, and so how long a stuck owner usually delays others.
pub const MIN_LOCK_TIMEOUT: Duration = Duration::from_millis(250);
/// The longest timeout of a lock. An owner that needs more time renews it.
pub const MAX_LOCK_TIMEOUT: Duration = Duration::from_millis(4750);
/// No renewal keeps a lock for longer than this after its grant.
pub const MAX_LOCK_DURATION: Duration = Duration::from_secs(60);
/// A write precedes the lock requests that are up to this much older. It delays them by one commit,
/// whereas each of them could delay it by a whole plan.
pub const WRITE_PRIORITY_LEAD: Duration = Duration::from_secs(5);

/// The low bits of a number, which make it unique in its lease. The others are milliseconds.
const SEQUENCE_BITS: u32 = 20;

/// Returns the number of a request whose transaction first asked at `started_at`.
pub fn encode_lock_number(started_at: Timestamp, sequence: u64) -> u64 {
    (started_at.0 / 1000) << SEQUENCE_BITS | (sequence % (1 << SEQUENCE_BITS))
}

/// Returns the `started_at` of `number`, in whole milliseconds.
pub fn decode_lock_time(number: u64) -> Timestamp {
    Timestamp((number >> SEQUENCE_BITS) * 1000)
}

/// What a `Reserve` request does. Each of the first four replaces whatever its number has on the partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockAction {
    /// Waits for a lock, during which other writes to its ranges wait or conflict. It ends with the
    /// final result of a commit that has its number. For ranges on one partition only.
    Acquire {
        /// The grant includes the updates above this time, if they are few and recent.
        updates_after: Option<Timestamp>,
    },
    /// Waits until a lock could be granted, and then keeps younger requests waiting. A claim delays
    /// no write and no older request, so any number of partitions can be claimed at once.
    Claim,
    /// Like `Claim`, for the keys of a write that a lock has aborted. Such claims share their keys.
    ClaimWrite,
    /// Takes the lock if that needs no wait, and is otherwise refused and leaves a claim.
    TryAcquire,
    /// Restarts the timeout of a lock or a claim.
    Renew,
    Release,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockOutcome {
    Granted(Option<LockUpdates>),
    /// A `TryAcquire` would have had to wait. Any other request was cancelled, because another of
    /// its lease on those keys has timed out, so its caller may be stuck too.
    Refused,
}

/// Every update in the ranges of a lock above `updates_after`, and at or below `timestamp`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockUpdates {
    pub timestamp: Timestamp,
    pub updates: Vec<(CollectionId, Rows)>,
}
