//! What passes between a plane and the driver that runs it.

use std::sync::Arc;

use jovial_link::WriteClass;
use jovial_proto::control::ControlRequest;
use jovial_proto::data::DataRequest;
use jovial_proto::read::{Query, ReadPage};
use jovial_proto::{Rejection, Response};
use jovial_types::{GroupId, NodeId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::control::{ControlMessage, ControlOutput};
use crate::data::{DataMessage, PartitionRequest};
use crate::frontier::FrontierUpdate;
use crate::gateway::Permit;
use crate::replica::{LogCommand, LogEvent, ReplicaMessage};
use crate::routing::RoutingMessage;
use crate::storage::{StorageCommand, StorageEvent};
use crate::timeline::TimelineMessage;
use crate::{Monotonic, Now};

/// A deterministic state machine. The driver passes a batch of inputs, calls `poll`, executes the
/// outputs in order, and sleeps until the next input or the returned deadline.
pub trait Plane {
    /// Handles one input. Work that benefits from batching is left to `poll`.
    fn handle_input(&mut self, now: Now, input: Input, outputs: &mut Vec<Output>);

    /// Runs timers and pending work. Returns the latest time for the next call.
    fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) -> Monotonic;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum PlaneKind {
    Control,
    Data,
}

impl PlaneKind {
    /// Returns the plane that hosts the replicas of `group`.
    pub fn for_group(group: GroupId) -> Self {
        if group.is_partition() { Self::Data } else { Self::Control }
    }
}

/// A client connection. Never reused within a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConnectionId(pub u64);

impl ConnectionId {
    /// The data plane itself. The driver answers its `Output::Read` with `Input::Page`.
    pub const INTERNAL: Self = Self(0);
}

/// Where the response to a request goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Caller {
    /// The node that forwarded the request and has `connection`, or `None` for this one. The driver
    /// answers an `Output::Read` for such a caller with `Input::Page`.
    pub gateway: Option<NodeId>,
    pub connection: ConnectionId,
    pub request_id: u64,
}

impl Caller {
    pub const fn new(connection: ConnectionId, request_id: u64) -> Self {
        Self { gateway: None, connection, request_id }
    }
}

/// A message between planes. It may be lost, late or reordered, and most may be duplicated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    Replica(ReplicaMessage),
    Timeline(TimelineMessage),
    Control(ControlMessage),
    Data(DataMessage),
    Routing(RoutingMessage),
}

impl PeerMessage {
    /// Returns how long the message may wait for another one to the same node.
    pub fn get_write_class(&self) -> WriteClass {
        let is_deferrable = match self.get_contents() {
            Self::Data(message) => return message.get_write_class(),
            Self::Timeline(message) => message.is_deferrable(),
            Self::Routing(_) => matches!(self, Self::Routing(it) if it.is_deferrable()),
            _ => false,
        };
        if is_deferrable { WriteClass::Deferrable } else { WriteClass::Urgent }
    }

    /// Checks the log entries in a message for the data plane, which then need not. It has no other effect.
    pub fn validate_partition_entries(&mut self) {
        if let Self::Replica(message) = self {
            message.validate_entries(crate::partition::PAYLOAD_VALIDATOR);
        }
    }

    /// Returns the message inside an envelope, or else this one.
    pub fn get_contents(&self) -> &Self {
        match self {
            Self::Routing(RoutingMessage::Envelope(envelope)) => &envelope.message,
            _ => self,
        }
    }

    /// Returns whether the message must arrive at most once. The answer to a forwarded request can
    /// say that it had no effect, which would be false if another copy had one.
    pub fn is_at_most_once(&self) -> bool {
        matches!(
            self.get_contents(),
            Self::Control(ControlMessage::Forward(_))
                | Self::Routing(RoutingMessage::Chunk(_))
                | Self::Data(
                    DataMessage::Forward(_)
                        | DataMessage::Request { request: PartitionRequest::Prepare { .. }, .. }
                )
        )
    }
}

#[derive(Debug)]
pub enum Input {
    Peer {
        from: NodeId,
        message: PeerMessage,
    },
    /// A client connection that has requested a reservation was closed. For the data plane.
    ClientDisconnected {
        connection: ConnectionId,
    },
    /// The connection to `node` was closed or refused: a hint that its process has ended.
    PeerDisconnected {
        node: NodeId,
    },
    /// Messages to or from `node` may have been lost, because a connection was closed or a dial failed.
    PeerMessagesLost {
        node: NodeId,
    },
    /// A request that passed `data::validate_request`. It gets exactly one `Reply` or `Read`.
    DataRequest {
        caller: Caller,
        request: DataRequest,
        /// How much longer the client waits.
        timeout: std::time::Duration,
    },
    /// It gets exactly one `Reply`. `principal` is the identity of the caller's credential.
    ControlRequest {
        caller: Caller,
        principal: Arc<str>,
        request: ControlRequest,
    },
    /// The result of an `Output::Read` for `ConnectionId::INTERNAL`, or for another gateway.
    Page {
        caller: Caller,
        result: jovial_types::Result<ReadPage>,
        /// The page's share of the memory of those that wait for the plane.
        permit: Option<Permit>,
    },
    Log(LogEvent),
    Storage(StorageEvent),
    /// The process is about to stop: transfer every leadership and accept none.
    BeginShutdown,
}

#[derive(Debug)]
pub enum Output {
    /// Sends `message` to a plane of node `to`, which may be this node.
    Send {
        to: NodeId,
        plane: PlaneKind,
        message: PeerMessage,
    },
    Reply {
        caller: Caller,
        result: Result<Response, Rejection>,
    },
    /// The request of `caller` has waited for credits until now.
    Started {
        caller: Caller,
    },
    /// Reads one page from the data of `group` as the preceding outputs left it, and sends it to
    /// `caller` as `DataResponse::Page`.
    Read {
        caller: Caller,
        group: GroupId,
        timestamp: Timestamp,
        query: Query,
        /// The read's share of the leader's memory, to drop once the page is read.
        permit: Option<Permit>,
    },
    Log(LogCommand),
    Storage {
        group: GroupId,
        command: StorageCommand,
    },
    /// Like a `Storage` for each of `commands`, which are the effects of applied entries.
    StorageBatch {
        group: GroupId,
        commands: Vec<StorageCommand>,
    },
    /// For `frontier::Publisher::apply_update`.
    Frontier(FrontierUpdate),
    Control(ControlOutput),
}
