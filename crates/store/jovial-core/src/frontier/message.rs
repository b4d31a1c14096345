//! Messages between a mirror and the feed server of another node.
//!
//! A *feed* is a snapshot of one partition and then its updates. All feeds between two nodes share
//! one numbered *stream* of batches, and one renewal.

use std::sync::Arc;

use jovial_link::WriteClass;
use jovial_types::{GroupId, NodeId};
use serde::{Deserialize, Serialize};

use super::FrontierUpdate;

pub type Messages = Vec<(NodeId, MirrorMessage)>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MirrorMessage {
    /// Replaces the sender's feeds, which are in order of partition. A renewal has no new one.
    Subscribe {
        feeds: Vec<FeedRequest>,
        is_renewal: bool,
    },
    Updates(UpdateBatch),
}

impl MirrorMessage {
    /// A busy node announces a commit in nearly every round, to every mirror of its column. That would be
    /// most of its packets, although a mirror under the same pressure sends frames only once in a batch.
    pub fn get_write_class(&self) -> WriteClass {
        match self {
            Self::Subscribe { is_renewal: false, .. } => WriteClass::Urgent,
            Self::Updates(batch) if batch.updates.iter().any(|it| it.is_urgent()) => {
                WriteClass::Batched
            }
            _ => WriteClass::Deferrable,
        }
    }
}

/// A request that differs from the previous one for its partition is answered with a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedRequest {
    pub partition: GroupId,
    pub id: u64,
    pub include_sinces: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpdateBatch {
    /// The sender's number for one run of `sequence` from 0. Each feed in it starts with a snapshot.
    pub stream: u64,
    pub sequence: u64,
    /// The batches for different mirrors share these.
    pub updates: Vec<Arc<FrontierUpdate>>,
}
