//! Frontier publish-subscribe.
//!
//! Every node mirrors the frontiers of every partition, and is the only source of frames for its own
//! subscribers. So fan-out costs the nodes plus the subscribers, not their product.
//!
//! 1. Each replica's [`Announcer`] turns its applied state into [`FrontierUpdate`]s.
//! 2. The [`Mirror`] takes each partition's updates from one replica: the local one, or the nearest.
//! 3. The [`Publisher`] turns them into frames.
//!
//! An update's table list and its uppers come from the same applied state, so even a replica that
//! lags announces nothing false. Subscribers keep each collection's maximum.

mod announcer;
mod mirror;
mod publisher;

use jovial_proto::CollectionTimes;
use jovial_types::{CollectionId, GroupId, Timestamp};
use serde::{Deserialize, Serialize};

pub(crate) use self::announcer::Announcer;
pub use self::mirror::MirrorMessage;
pub(crate) use self::mirror::{Candidate, Mirror};
pub use self::publisher::Publisher;

/// What happened to one collection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FrontierChange {
    /// The partition now serves this table.
    TableAdded,
    /// The table's upper passed a commit.
    TableCommitted,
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
    pub sinces: Option<CollectionTimes>,
}

impl FrontierUpdate {
    /// Returns whether subscribers wait for the update.
    pub fn is_urgent(&self) -> bool {
        let is_commit = |(_, change): &(_, _)| *change == FrontierChange::TableCommitted;
        self.is_snapshot || self.changes.iter().any(is_commit)
    }
}
