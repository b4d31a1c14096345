//! Messages between data planes.

use jovial_types::{CollectionId, GroupId, Timestamp};
use serde::{Deserialize, Serialize};

use super::Announcement;
use crate::partition::{Decision, ImportPage, ImportProgress, Transaction, TransactionId, Vote};

/// A message to or from the leader of `partition`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DataMessage {
    Request { partition: GroupId, request: PartitionRequest },
    Response { partition: GroupId, response: PartitionResponse },
    Announce(Announcement),
}

/// Every request is idempotent, and its sender repeats it until it is answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PartitionRequest {
    /// Asks for a vote with a proposal of at least `stamp`.
    Prepare {
        stamp: Timestamp,
        transaction: Box<Transaction>,
    },
    ForceVote {
        id: TransactionId,
        expiry: Timestamp,
    },
    Decide {
        id: TransactionId,
        decision: Decision,
    },
    /// Has no response.
    Settle(TransactionId),
    /// Goes to every replica. Only the leader responds.
    FindLeader,
    Pull(Box<Pull>),
    /// The answer to a `Pull`, for the destination's leader.
    Import(Box<ImportPage>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PartitionResponse {
    Vote { id: TransactionId, vote: Vote },
    DecisionLogged(TransactionId),
    IsLeader { term: u64 },
    NotLeader,
}

/// Asks the origin of a move for the page that follows `progress`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pull {
    pub collection: CollectionId,
    pub move_id: u32,
    pub progress: ImportProgress,
}
