//! Frontier publish-subscribe. Frames carry state, so a slow subscriber gets the newest only.

use std::time::Duration;

use jovial_types::{CollectionId, GroupId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::CollectionTimes;

/// How often a subscriber looks for new replicas of its partitions, and subscribes on them.
pub const REPLICA_REFRESH_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FrontierRequest {
    /// Starts a stream of frames with this request's id. The node reports those of `partitions`
    /// that it leads, now or later. A frame is sent at least every 500 ms.
    Subscribe { partitions: Vec<PartitionSubscription>, include_sinces: bool },
    /// Ends the stream of the request `subscription`. Has no response.
    Unsubscribe { subscription: u64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionSubscription {
    pub partition: GroupId,
    /// The highest version received from any node for these `collections`, or 0 for a snapshot.
    pub version: u64,
    /// The tables and sources to report.
    pub collections: Vec<CollectionId>,
    /// Lets a follower push commits in the leader's stead. It selects the replica, so pass the same
    /// random number for every partition, and subscribe on every replica.
    pub seed: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrontierFrame {
    pub partitions: Vec<PartitionFrontier>,
    /// Subscribed partitions that the node does not lead. Each is reported once per loss.
    pub not_led: Vec<GroupId>,
}

/// Lower bounds on frontiers. The subscriber keeps the maximum for each collection.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionFrontier {
    pub partition: GroupId,
    /// The partition's applied log index, which is comparable across nodes.
    pub version: u64,
    /// Set by a follower, which reports table uppers only. They count only once a leader's
    /// frontier has reached this version.
    pub required_version: Option<u64>,
    /// The upper of every subscribed table that is in neither `lagging_tables` nor `departed`.
    pub table_upper: Timestamp,
    /// All subscribed tables whose upper is below `table_upper`.
    pub lagging_tables: Vec<(CollectionId, Timestamp)>,
    /// The source uppers that changed since the previous version.
    pub source_uppers: CollectionTimes,
    /// Collections that the partition does not serve, each reported once per subscription. Stop
    /// applying `table_upper` to them, resolve them in the catalog, and subscribe again.
    pub departed: Vec<CollectionId>,
    /// Current sinces, about once a second, if `include_sinces`.
    pub sinces: CollectionTimes,
}

impl PartitionFrontier {
    /// Returns the subscriber's version after this frontier, or `None` if it must be ignored.
    /// `version` is the highest that a leader has sent for the subscription.
    pub fn advance_version(&self, version: u64) -> Option<u64> {
        match self.required_version {
            None => Some(version.max(self.version)),
            // A follower does not know which of the subscribed tables have departed.
            Some(required) => (required..=self.version).contains(&version).then_some(version),
        }
    }
}
