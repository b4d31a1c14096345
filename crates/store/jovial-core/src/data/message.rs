//! Messages between data planes.

use jovial_link::WriteClass;
use jovial_proto::Rejection;
use jovial_proto::data::{DataRequest, DataResponse, Outcome};
use jovial_types::{CollectionId, GroupId, NodeId, Timestamp};
use serde::{Deserialize, Serialize};

use super::reads::ReadMessage;
use crate::ConnectionId;
use crate::frontier::MirrorMessage;
use crate::gateway::{Grant, WriteCharge};
use crate::partition::{Decision, ImportPage, ImportProgress, Transaction, TransactionId, Vote};
use crate::timeline::Batch;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DataMessage {
    /// To the leader of `partition`.
    Request {
        partition: GroupId,
        request: PartitionRequest,
    },
    /// From the leader of `partition`.
    Response {
        partition: GroupId,
        response: PartitionResponse,
    },
    /// A client's request, from its gateway to its leader, or to a follower if it is a read.
    Forward(Box<Forward>),
    /// The answer to the `Forward` with this `request_id`.
    Reply {
        request_id: u64,
        result: Result<DataResponse, Rejection>,
    },
    /// Asks a follower to pass on the result of an attempt when it applies that: as a `Reply` to
    /// `request_id`, or as a `Vote`.
    Watch {
        partition: GroupId,
        id: TransactionId,
        request_id: u64,
    },
    /// A vote that a replica of `partition` has applied, and whose proposal is published.
    Vote {
        partition: GroupId,
        id: TransactionId,
        vote: Vote,
    },
    /// A connection whose reservations the sender has forwarded was closed.
    ClientDisconnected(ConnectionId),
    Mirror(MirrorMessage),
    /// From a leader to one of its gateways.
    Grant(Grant),
    /// For every node. `sent_at` is the sender's estimate of the timeline.
    WriteCharges {
        sent_at: Timestamp,
        charges: Vec<WriteCharge>,
    },
    /// Between a follower of `partition` and its leader.
    Read {
        partition: GroupId,
        message: ReadMessage,
    },
}

impl DataMessage {
    pub fn get_write_class(&self) -> WriteClass {
        match self {
            Self::Request {
                request: PartitionRequest::Settle(_) | PartitionRequest::AdvanceAllSinces,
                ..
            }
            | Self::Response { response: PartitionResponse::DecisionLogged(_), .. }
            | Self::Read { message: ReadMessage::HasListens, .. }
            | Self::Grant(_) => WriteClass::Deferrable,
            Self::Mirror(message) => message.get_write_class(),
            Self::Forward(forward) if forward.is_deferred => WriteClass::Batched,
            // These answer advances, downgrades and releases.
            Self::Reply {
                result:
                    Ok(
                        DataResponse::Outcomes(_)
                        | DataResponse::Outcome(Outcome::Refused(_) | Outcome::Missing(_)),
                    ),
                ..
            } => WriteClass::Batched,
            _ => WriteClass::Urgent,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forward {
    pub connection: ConnectionId,
    /// Unique among the requests that the gateway ever forwards.
    pub request_id: u64,
    /// Set if the request needs a floor.
    pub batch: Option<Batch>,
    /// It may wait for the partition's next entry.
    pub is_deferred: bool,
    /// How much longer the client waits, as in `RequestFrame`.
    pub timeout_ms: u32,
    pub request: DataRequest,
}

/// Every request is idempotent, and its sender repeats it until it is answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PartitionRequest {
    /// Asks for a vote. If the share needs a floor, `batch` is set as the message leaves.
    Prepare {
        batch: Option<Batch>,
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
    /// The coordinator is alive, and waits for a large part to arrive. Has no response.
    Postpone(TransactionId),
    /// Goes to every replica. Only the leader responds.
    FindLeader,
    Pull(Box<Pull>),
    /// The answer to a `Pull`, for the destination's leader.
    Import(Box<ImportPage>),
    /// A watch receives the sinces, so the leader should keep them all current. Has no response.
    AdvanceAllSinces,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PartitionResponse {
    Vote {
        id: TransactionId,
        vote: Vote,
    },
    DecisionLogged(TransactionId),
    /// Also goes to every node unasked. `failed_node` is then the previous leader, if that is unreachable.
    IsLeader {
        term: u64,
        failed_node: Option<NodeId>,
    },
    NotLeader,
}

/// Asks the origin of a move for the page that follows `progress`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pull {
    pub collection: CollectionId,
    pub move_id: u32,
    pub progress: ImportProgress,
}
