//! Frontier publish-subscribe.
//!
//! A node mirrors the frontiers of the partitions that its subscribers watch, and is the only source
//! of their frames. So fan-out costs the nodes plus the subscribers, not their product.
//!
//! 1. The [`Publisher`] states its [`FrontierDemand`].
//! 2. The [`Mirror`] chooses one replica for each demanded partition, and subscribes on its node.
//! 3. There each replica's [`Announcer`] turns its applied state into [`FrontierUpdate`]s, and the
//!    [`FeedServer`] sends those of one poll to each mirror in one message.
//! 4. The [`Publisher`] turns them into frames.
//!
//! An update's table list and its uppers come from the same applied state, so even a replica that
//! lags announces nothing false. Subscribers keep each collection's maximum.

mod announcer;
mod feed_server;
mod message;
mod mirror;
mod publisher;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use jovial_proto::CollectionTimes;
use jovial_types::{CollectionId, GroupId, Timestamp};
use serde::{Deserialize, Serialize};

pub(crate) use self::announcer::Announcer;
use self::feed_server::FeedServer;
pub(crate) use self::message::Messages;
pub use self::message::{FeedRequest, MirrorMessage, UpdateBatch};
pub(crate) use self::mirror::{Candidate, Mirror, ReplicaDirectory};
pub use self::publisher::{Publisher, reject_unknown_stream};

/// The partitions whose updates a publisher needs.
pub type FrontierDemand = BTreeMap<GroupId, PartitionDemand>;

/// Each new value is answered with a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PartitionDemand {
    /// Differs from the earlier ones if the publisher has forgotten the partition since then.
    id: u64,
    include_sinces: bool,
}

/// What happened to one collection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FrontierChange {
    /// The partition now serves this table.
    TableAdded,
    /// The partition serves this source, with this upper.
    SourceUpper(Timestamp),
    Departed,
}

/// A change in what may be announced of one partition.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FrontierUpdate {
    pub partition: GroupId,
    /// `changes` lists every collection, and replaces the earlier updates.
    pub is_snapshot: bool,
    /// The applied closed timestamp. It rises with each append, on every replica alike.
    pub version: u64,
    /// The upper of each table that is not in `lagging_tables`.
    pub table_upper: Timestamp,
    pub lagging_tables: Vec<(CollectionId, Timestamp)>,
    pub changes: Vec<(CollectionId, FrontierChange)>,
    /// The tables whose upper has passed a commit. They only decide which frames are pushed at once.
    pub committed_tables: Vec<CollectionId>,
    /// Only for a feed that includes them.
    pub sinces: Option<CollectionTimes>,
}

impl FrontierUpdate {
    /// Returns whether subscribers wait for the update.
    pub fn is_urgent(&self) -> bool {
        self.is_snapshot || !self.committed_tables.is_empty()
    }
}
