//! Frontier publish-subscribe. Frames carry state, so a slow subscriber gets the newest only.

use jovial_types::{CollectionId, GroupId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::CollectionTimes;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FrontierRequest {
    /// Starts a stream of frames with this request's id. Any node reports every partition.
    /// A frame is sent at least every 500 ms.
    Subscribe { partitions: Vec<PartitionSubscription>, include_sinces: bool },
    /// Like `Subscribe`, but ends the stream `replaced`, and continues some of its partitions.
    Resubscribe {
        partitions: Vec<PartitionSubscription>,
        include_sinces: bool,
        replaced: ReplacedStream,
    },
    /// Ends the stream of the request `subscription`. Has no response.
    Unsubscribe { subscription: u64 },
}

impl FrontierRequest {
    /// Returns the partitions whose collections the request lists.
    pub fn partitions(&self) -> &[PartitionSubscription] {
        match self {
            Self::Subscribe { partitions, .. } | Self::Resubscribe { partitions, .. } => partitions,
            Self::Unsubscribe { .. } => &[],
        }
    }
}

/// A stream of the same connection that a new one replaces. Its frames in flight are not repeated, and
/// precede those of the new stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplacedStream {
    pub subscription: u64,
    /// The partitions whose collections, version and `include_sinces` the new stream takes over, unless
    /// it names them itself. So a change of a watch costs only the partitions that it affects.
    pub retained_partitions: Vec<GroupId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionSubscription {
    pub partition: GroupId,
    /// The highest version received from any node for these `collections`, or 0 for a snapshot.
    pub version: u64,
    /// The tables and sources to report.
    pub collections: Vec<CollectionId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrontierFrame {
    pub partitions: Vec<PartitionFrontier>,
}

/// Lower bounds on frontiers. The subscriber keeps the maximum for each collection.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionFrontier {
    pub partition: GroupId,
    /// Rises with the partition's state, and is comparable across nodes.
    pub version: u64,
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
