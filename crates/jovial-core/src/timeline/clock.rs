//! A node's estimate of the timeline's present.

use std::collections::BTreeMap;

use jovial_types::{NodeId, Timestamp};

use crate::Monotonic;

/// Follows the median of the replicas' wall clocks, and never goes back. While it is ahead of that
/// median, it runs at 90% of the monotonic clock.
#[derive(Debug, Default)]
pub(super) struct Clock {
    /// For each replica, its wall clock at this process's monotonic origin.
    origins: BTreeMap<NodeId, Timestamp>,
    /// The highest origin that a majority has reached, so that a minority cannot raise it.
    median_origin: Option<Timestamp>,
    /// A reading of this clock, and when it was taken.
    anchor: (Timestamp, Monotonic),
}

impl Clock {
    pub fn get_time(&self, now: Monotonic) -> Timestamp {
        let (anchor, anchored_at) = self.anchor;
        let elapsed = now.saturating_sub(anchored_at);
        let median = self.median_origin.map_or(Timestamp::MIN, |origin| origin + now);
        median.max(anchor + (elapsed - elapsed / 10))
    }

    pub fn sample_count(&self) -> usize {
        self.origins.len()
    }

    pub fn advance_to(&mut self, now: Monotonic, timestamp: Timestamp) {
        if timestamp > self.get_time(now) {
            self.anchor = (timestamp, now);
        }
    }

    /// Records that the wall clock of `node` read `wall` shortly before `now`.
    pub fn add_sample(&mut self, now: Monotonic, node: NodeId, wall: Timestamp, majority: usize) {
        self.origins.insert(node, wall - now);
        let median = super::view::get_majority_value(self.origins.values().copied(), majority);
        // Anchoring truncates to a microsecond, so it is done only where it matters: before the
        // median, which the clock is following, goes back.
        if let Some(previous) = self.median_origin.filter(|&previous| median < Some(previous))
            && previous + now == self.get_time(now)
        {
            self.anchor = (previous + now, now);
        }
        self.median_origin = median.or(self.median_origin);
    }

    pub fn retain_replicas(&mut self, replicas: &[NodeId]) {
        self.origins.retain(|node, _| replicas.contains(node));
    }
}
