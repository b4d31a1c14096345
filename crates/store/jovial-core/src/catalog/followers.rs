//! Which versions of the catalog its leader has sent to each node, and when it sends them again.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_types::{GroupId, NodeId};

use crate::Monotonic;

/// How long an update may go unacknowledged before it is sent again, and how much longer per entry.
const RESEND_TIMEOUT: (Duration, Duration) =
    (Duration::from_millis(150), Duration::from_micros(20));
/// The nodes that wait for an update share the leader's thread and its network, so the time per entry
/// is multiplied by their number, up to this. After an outage, all of them wait for a snapshot.
const MAX_SHARING_FACTOR: u32 = 4;
/// Each resend doubles that factor, up to this. A copy of an update that is only slow delays the others.
const MAX_TIMEOUT_FACTOR: u32 = 8;

#[derive(Debug, Default)]
pub struct Follower {
    pub heard_at: Monotonic,
    acknowledged_version: u64,
    sent_version: u64,
    /// Without the factors.
    resend_at: Monotonic,
    /// The part of that timeout for the entries of the oldest unacknowledged update.
    transfer_duration: Duration,
    /// Since `acknowledged_version` last changed.
    resend_count: u32,
    /// Those of its latest `write_reports`.
    pub billed_partitions: Vec<GroupId>,
}

impl Follower {
    /// Returns the version that its next update must follow.
    pub fn sent_version(&self) -> u64 {
        self.sent_version
    }

    /// Records that it is sent `entry_count` entries, which end at `version`.
    pub fn record_update(&mut self, now: Monotonic, version: u64, entry_count: usize) {
        let duration = RESEND_TIMEOUT.1 * entry_count as u32;
        // The timeout runs from the oldest unacknowledged update, so later ones do not hide a loss.
        if self.sent_version == self.acknowledged_version {
            (self.resend_at, self.transfer_duration) = (now + RESEND_TIMEOUT.0, duration);
        }
        self.resend_at += duration;
        self.sent_version = version;
    }
}

/// Records that `node` has `version`. If later ones are overdue, its next update repeats them.
pub fn record_request(
    followers: &mut BTreeMap<NodeId, Follower>,
    now: Monotonic,
    node: NodeId,
    version: u64,
) {
    let waiting = followers.values().filter(|it| it.sent_version > it.acknowledged_version);
    let sharing_factor = waiting.take(MAX_SHARING_FACTOR as usize).count().max(1) as u32;
    let follower = followers.entry(node).or_default();
    if version != follower.acknowledged_version {
        (follower.transfer_duration, follower.resend_count) = (Duration::ZERO, 0);
    }
    let backoff_factor = 2_u32.saturating_pow(follower.resend_count);
    let factor = sharing_factor.saturating_mul(backoff_factor).min(MAX_TIMEOUT_FACTOR);
    let has_restarted = version < follower.acknowledged_version;
    if has_restarted || version >= follower.sent_version {
        follower.sent_version = version;
    } else if now >= follower.resend_at + (factor - 1) * follower.transfer_duration {
        follower.sent_version = version;
        follower.resend_count = follower.resend_count.saturating_add(1);
    }
    (follower.heard_at, follower.acknowledged_version) = (now, version);
}

#[cfg(test)]
mod tests {
    use super::*;

    const SNAPSHOT_ENTRY_COUNT: usize = 150_000;

    /// Each of `node_count` nodes asks every 200 ms for 60 s, and has version 1 from `get_arrival_secs` on.
    /// Returns the seconds in which node 0 is sent the snapshot.
    fn list_snapshot_times(node_count: u32, get_arrival_secs: impl Fn(u32) -> u64) -> Vec<u64> {
        let (mut followers, mut times) = (BTreeMap::new(), Vec::new());
        for now in (0..300).map(|index| Duration::from_millis(200 * index)) {
            for index in 0..node_count {
                let version = u64::from(now.as_secs() >= get_arrival_secs(index));
                record_request(&mut followers, now, NodeId(index), version);
                let follower = followers.get_mut(&NodeId(index)).unwrap();
                if follower.sent_version() == 0 {
                    follower.record_update(now, 1, SNAPSHOT_ENTRY_COUNT);
                    times.extend((index == 0).then_some(now.as_secs()));
                }
            }
        }
        times
    }

    #[test]
    fn repeat_no_snapshot_that_shares_the_network_with_those_of_other_nodes() {
        assert_eq!(list_snapshot_times(48, |_| 10), [0]);
    }

    #[test]
    fn repeat_a_lost_snapshot_at_doubling_intervals() {
        let get_arrival_secs = |index| if index == 0 { u64::MAX } else { 1 };
        assert_eq!(list_snapshot_times(48, get_arrival_secs), [0, 3, 9, 21, 45]);
    }
}
