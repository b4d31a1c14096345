//! Checks the rules of the timeline against the state of its replicas. A history shows a broken
//! rule only if a second call falls within the milliseconds in which the nodes disagree.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_core::timeline::TimelineClient;
use jovial_types::{NodeId, Timestamp};

/// The lead that the estimates of round trips may cause. `jovial init` waits for longer.
const MAX_LEAD: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct TimelineMonitor {
    /// The highest value that any process of each node has accepted as a replica.
    accepted_values: BTreeMap<NodeId, Timestamp>,
    /// The smallest majority of any generation.
    majority: Option<usize>,
    /// The highest timestamp that any node knows to be published.
    pub published: Timestamp,
    /// The time of each backward step of the median wall clock, and its reading before the step.
    pub backward_steps: Vec<(Duration, Timestamp)>,
}

impl TimelineMonitor {
    /// Must see the timeline of each data plane before its outputs are executed.
    pub fn observe_node(&mut self, node: NodeId, timeline: &TimelineClient) {
        self.published = self.published.max(timeline.published());
        if let Some((value, majority)) = timeline.describe_replica() {
            let accepted = self.accepted_values.entry(node).or_default();
            *accepted = value.max(*accepted);
            self.majority = Some(self.majority.map_or(majority, |it| it.min(majority)));
        }
    }

    /// Checks that a cluster which replaces this one would start above it. All clocks must be correct.
    pub fn check_lead(&self, wall: Timestamp) {
        let lead = self.published.duration_since(wall);
        assert!(lead <= MAX_LEAD, "the timeline is ahead of correct clocks: lead={lead:?}");
    }

    /// Checks a latest read at `timestamp`. `published` had the value `floor` when it started.
    pub fn check_latest_read(floor: Timestamp, timestamp: Timestamp) {
        assert!(
            timestamp >= floor,
            "a latest read is below its floor: timestamp={timestamp}, floor={floor}"
        );
    }

    /// Checks a commit at `timestamp` that is acknowledged now. `published` had the value `floor`
    /// when it started.
    pub fn check_commit(&self, floor: Timestamp, timestamp: Timestamp) {
        assert!(
            timestamp > floor,
            "a commit is not above its floor: timestamp={timestamp}, floor={floor}"
        );
        let replica_count = self.accepted_values.values().filter(|it| **it >= timestamp).count();
        assert!(
            Some(replica_count) >= self.majority,
            "a commit was acknowledged before it was published: timestamp={timestamp}, replica_count={replica_count}"
        );
    }
}
