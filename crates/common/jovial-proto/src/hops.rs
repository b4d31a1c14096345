//! Trace events that show where a commit's time goes. `--log hop=trace` enables them, and
//! `jovial bench --set trace_hops=true` merges those of all processes.
//!
//! An event is about one attempt, or about the progress of a log or of a frontier. The attempt's
//! own events give its log index and its timestamp, which tie it to the progress events.

use jovial_types::{GroupId, LeaseId, Timestamp};

use crate::data::DataRequest;

/// The `tracing` target of every event.
pub const TARGET: &str = "hop";
/// The client begins the attempt.
pub const SENT: &str = "sent";
/// The client has a credit, and hands the attempt to its connection.
pub const DISPATCHED: &str = "dispatched";
/// The gateway has read the attempt from the client's connection.
pub const DECODED: &str = "decoded";
/// The gateway has credits for the attempt, and routes it.
pub const RECEIVED: &str = "received";
/// A leader has the attempt from its gateway.
pub const FORWARDED: &str = "forwarded";
/// A leader has the attempt's floor.
pub const WITNESSED: &str = "witnessed";
pub const PROPOSED: &str = "proposed";
/// A follower has an entry from its leader.
pub const APPENDED: &str = "appended";
pub const SYNCED: &str = "synced";
pub const APPLIED: &str = "applied";
pub const PUBLISHED: &str = "published";
/// The gateway queues the response.
pub const REPLIED: &str = "replied";
pub const ACKNOWLEDGED: &str = "acknowledged";
/// One attempt in this many is traced.
const SAMPLING_INTERVAL: u64 = 8;

/// Records that the attempt `sequence` of `lease` has reached `hop`.
pub fn trace_attempt(hop: &str, lease: LeaseId, sequence: u64) {
    if sequence.is_multiple_of(SAMPLING_INTERVAL) {
        tracing::trace!(target: TARGET, lease = lease.0, sequence, "{hop}");
    }
}

/// Returns the lease and the sequence number of `request`, if it is a commit.
pub fn get_commit_attempt(request: &DataRequest) -> Option<(LeaseId, u64)> {
    let DataRequest::Commit { attempt, .. } = request else { return None };
    Some((attempt.lease_token.lease, attempt.sequence))
}

/// Records that `request` has reached `hop`, if it is a commit.
pub fn trace_commit(hop: &str, request: &DataRequest) {
    if let Some((lease, sequence)) = get_commit_attempt(request) {
        trace_attempt(hop, lease, sequence);
    }
}

/// Records that the attempt is in the entry at `index` of the log of `partition`.
pub fn trace_proposal(lease: LeaseId, sequence: u64, partition: GroupId, index: u64) {
    if sequence.is_multiple_of(SAMPLING_INTERVAL) {
        let (lease, partition) = (lease.0, partition.0);
        tracing::trace!(target: TARGET, lease, sequence, partition, index, "{PROPOSED}");
    }
}

/// Records that the client has learned the attempt's commit `timestamp`.
pub fn trace_acknowledgement(lease: LeaseId, sequence: u64, timestamp: Timestamp) {
    if sequence.is_multiple_of(SAMPLING_INTERVAL) {
        let (lease, timestamp) = (lease.0, timestamp.0);
        tracing::trace!(target: TARGET, lease, sequence, timestamp, "{ACKNOWLEDGED}");
    }
}

/// Records that the entries of `partition` through `index` have reached `hop`.
pub fn trace_index(hop: &str, partition: GroupId, index: u64) {
    tracing::trace!(target: TARGET, partition = partition.0, index, "{hop}");
}

/// Records that the commits through `timestamp` have reached `hop`: those of `partition`, or all.
pub fn trace_timestamp(hop: &str, partition: Option<GroupId>, timestamp: Timestamp) {
    let partition = partition.map(|partition| partition.0);
    tracing::trace!(target: TARGET, partition, timestamp = timestamp.0, "{hop}");
}
