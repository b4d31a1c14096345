//! Messages between hosts. They are converted to and from `raft`'s types in memory, so no bytes
//! from the network reach its protobuf decoder.

use jovial_types::{GroupId, NodeId};
use raft::eraftpb::{Message, MessageType};
use serde::{Deserialize, Serialize};

use super::durable::MAX_TERM_OR_INDEX;
use super::membership::Membership;
use super::{Entry, EntryKind, Position, Trust};

/// What one host has to tell another after a poll. Without group messages, it is a node heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaMessage {
    /// The sender's log syncs promptly, and the sender is not shutting down.
    pub(super) is_healthy: bool,
    /// The sender has not missed the recipient's heartbeats. Reveals a one-way partition.
    pub(super) hears_recipient: bool,
    /// The sender's monotonic clock.
    pub(super) sent_micros: u64,
    /// The recipient's latest `sent_micros`, plus the time since the sender received it.
    pub(super) echo_micros: Option<u64>,
    pub(super) messages: Vec<GroupMessage>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupMessage {
    pub group: GroupId,
    pub term: u64,
    pub body: Body,
}

/// Identifies one start of a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation(pub u32);

/// How a replica describes itself to a leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub incarnation: Incarnation,
    pub trust: Trust,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VoteKind {
    PreVote,
    Vote,
    /// A vote that the leader asked for, so the voter's lease on that leader does not apply.
    Transfer,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub previous: Position,
    pub commit: u64,
    pub entries: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AppendResponse {
    pub sender: Identity,
    /// The last synced entry that matches the leader's log, or the rejected `previous.index`.
    pub index: u64,
    /// On rejection: the last entry that may match.
    pub conflict: Option<Position>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The incarnation that `commit` and `is_rejoined` are true of.
    pub recipient: Option<Incarnation>,
    pub commit: u64,
    /// The recipient has synced its rejoin entry, and that is committed.
    pub is_rejoined: bool,
    /// Every member has the log up to this index.
    pub replicated_index: u64,
    pub sequence: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HeartbeatResponse {
    pub sender: Identity,
    pub sequence: u64,
    pub is_corrupt: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VoteRequest {
    pub kind: VoteKind,
    pub candidate: Incarnation,
    pub last: Position,
    pub commit: Position,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VoteResponse {
    pub is_pre_vote: bool,
    pub is_granted: bool,
    pub candidate: Incarnation,
    pub trust: Trust,
    pub commit: Position,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    Append(Append),
    AppendResponse(AppendResponse),
    Heartbeat(Heartbeat),
    HeartbeatResponse(HeartbeatResponse),
    VoteRequest(VoteRequest),
    VoteResponse(VoteResponse),
    /// The leader asks the recipient to succeed it.
    TimeoutNow,
    /// The leader has stepped down, so its followers need not wait for their timeout.
    Resign,
    /// A replica without a leader asks whether it is still a member.
    CheckMembership {
        sender: Incarnation,
    },
    /// The recipient is not a member as of the leader's entry `applied`.
    NotMember {
        recipient: Incarnation,
        applied: Position,
    },
    /// A corrupt replica, whose log continues `truncated`, asks for a snapshot of at least that entry.
    RequestSnapshot {
        truncated: Position,
    },
    /// The sender is preparing or sending the requested snapshot.
    SnapshotPending,
}

impl GroupMessage {
    /// Returns whether a correct replica could have sent the message, as far as the message alone shows.
    pub fn is_well_formed(&self) -> bool {
        let is_past = |position: Position| position.is_valid() && position.term <= self.term;
        let is_body_valid = match &self.body {
            // A replica that has heard of no term yet may send these.
            Body::CheckMembership { .. } | Body::SnapshotPending => true,
            Body::RequestSnapshot { truncated } => is_past(*truncated),
            _ if self.term == 0 => false,
            Body::Append(append) => append.is_well_formed(self.term),
            Body::AppendResponse(response) => response.conflict.is_none_or(is_past),
            Body::VoteRequest(request) => is_past(request.last) && is_past(request.commit),
            Body::VoteResponse(response) => is_past(response.commit),
            Body::NotMember { applied, .. } => is_past(*applied),
            Body::Heartbeat(_) | Body::HeartbeatResponse(_) | Body::TimeoutNow | Body::Resign => {
                true
            }
        };
        is_body_valid && self.term <= MAX_TERM_OR_INDEX
    }
}

impl Body {
    /// Returns whether the message vouches for the sender's log or vote, and so must follow their sync.
    pub fn needs_sync(&self) -> bool {
        match self {
            Self::AppendResponse(_) => true,
            Self::VoteRequest(request) => request.kind != VoteKind::PreVote,
            Self::VoteResponse(response) => !response.is_pre_vote,
            _ => false,
        }
    }

    /// Returns whether the message shows that the group has had a leader.
    pub fn implies_past_election(&self) -> bool {
        match self {
            Self::Append(_) | Self::Heartbeat(_) => true,
            Self::VoteRequest(request) => request.last.index > 1,
            Self::VoteResponse(response) => response.commit.index > 1,
            _ => false,
        }
    }

    /// Returns the size of the entries' data.
    pub fn get_payload_bytes(&self) -> usize {
        match self {
            Self::Append(append) => append.entries.iter().map(|entry| entry.data.len()).sum(),
            _ => 0,
        }
    }
}

pub fn to_raft_id(node: NodeId) -> u64 {
    u64::from(node.0)
}

pub fn from_raft_id(id: u64) -> Option<NodeId> {
    (id != raft::INVALID_ID).then_some(NodeId(id as u32))
}

/// The sender and term of a received message.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    pub node: NodeId,
    pub term: u64,
}

impl Origin {
    pub fn to_raft(self, msg_type: MessageType) -> Message {
        Message { msg_type, from: to_raft_id(self.node), term: self.term, ..Message::default() }
    }
}

impl Append {
    /// Returns whether the entries are consecutive from `previous`, with terms that rise to at most `term`.
    pub fn is_well_formed(&self, term: u64) -> bool {
        let follow = |previous: Position, entry: &Entry| {
            let is_next =
                previous.index.checked_add(1) == Some(entry.index) && previous.term <= entry.term;
            let is_data_valid = match entry.kind {
                EntryKind::Command => true,
                EntryKind::Empty => entry.data.is_empty(),
                EntryKind::Membership => Membership::decode(&entry.data).is_some(),
            };
            Some(entry.position()).filter(|it| is_next && is_data_valid && it.is_valid())
        };
        self.previous.is_valid()
            && self
                .entries
                .iter()
                .try_fold(self.previous, follow)
                .is_some_and(|last| last.term <= term)
    }

    pub fn into_raft(self, origin: Origin) -> Message {
        Message {
            index: self.previous.index,
            log_term: self.previous.term,
            commit: self.commit,
            entries: self.entries.into_iter().map(Entry::into_raft).collect(),
            ..origin.to_raft(MessageType::MsgAppend)
        }
    }
}

impl AppendResponse {
    pub fn into_raft(self, origin: Origin) -> Message {
        let conflict = self.conflict.unwrap_or_default();
        Message {
            index: self.index,
            reject: self.conflict.is_some(),
            reject_hint: conflict.index,
            log_term: conflict.term,
            ..origin.to_raft(MessageType::MsgAppendResponse)
        }
    }
}

impl VoteRequest {
    pub fn into_raft(self, origin: Origin) -> Message {
        let is_pre_vote = self.kind == VoteKind::PreVote;
        Message {
            index: self.last.index,
            log_term: self.last.term,
            commit: self.commit.index,
            commit_term: self.commit.term,
            context: if self.kind == VoteKind::Transfer {
                raft::CAMPAIGN_TRANSFER.into()
            } else {
                Default::default()
            },
            ..origin.to_raft(if is_pre_vote {
                MessageType::MsgRequestPreVote
            } else {
                MessageType::MsgRequestVote
            })
        }
    }
}

impl VoteResponse {
    pub fn into_raft(self, origin: Origin) -> Message {
        let msg_type = if self.is_pre_vote {
            MessageType::MsgRequestPreVoteResponse
        } else {
            MessageType::MsgRequestVoteResponse
        };
        let (commit, commit_term) = (self.commit.index, self.commit.term);
        Message { reject: !self.is_granted, commit, commit_term, ..origin.to_raft(msg_type) }
    }
}

/// The fields of outgoing messages that `raft` does not know.
#[derive(Clone, Copy)]
pub struct SendContext {
    pub sender: Identity,
    pub is_corrupt: bool,
    /// The commit index under the quorum rule, which can be below the one that `raft` computed.
    pub commit: Position,
    pub request: RequestEcho,
}

/// What a response must repeat from its request.
#[derive(Clone, Copy)]
pub enum RequestEcho {
    None,
    Heartbeat { sequence: u64 },
    Vote { candidate: Incarnation, trust: Trust },
}

impl SendContext {
    /// Converts a message from `raft`, other than a snapshot.
    pub fn convert_message(&self, message: Message) -> Body {
        use MessageType::*;
        let position = Position { term: message.log_term, index: message.index };
        let commit = Position { term: message.commit_term, index: message.commit };
        let sender = self.sender;
        let request_vote = |kind| {
            Body::VoteRequest(VoteRequest {
                kind,
                candidate: sender.incarnation,
                last: position,
                commit,
            })
        };
        match (message.msg_type, self.request) {
            (MsgAppend, _) => Body::Append(Append {
                previous: position,
                commit: message.commit.min(self.commit.index),
                entries: message.entries.into_iter().map(Entry::from_raft).collect(),
            }),
            (MsgAppendResponse, _) => {
                let conflict =
                    message.reject.then_some(Position { index: message.reject_hint, ..position });
                Body::AppendResponse(AppendResponse { sender, index: message.index, conflict })
            }
            (MsgHeartbeatResponse, RequestEcho::Heartbeat { sequence }) => {
                Body::HeartbeatResponse(HeartbeatResponse {
                    sender,
                    sequence,
                    is_corrupt: self.is_corrupt,
                })
            }
            (MsgRequestPreVote, _) => request_vote(VoteKind::PreVote),
            (MsgRequestVote, _) if message.context.is_empty() => request_vote(VoteKind::Vote),
            (MsgRequestVote, _) => request_vote(VoteKind::Transfer),
            (
                MsgRequestPreVoteResponse | MsgRequestVoteResponse,
                RequestEcho::Vote { candidate, trust },
            ) => {
                let is_pre_vote = message.msg_type == MsgRequestPreVoteResponse;
                let is_granted = !message.reject;
                Body::VoteResponse(VoteResponse {
                    is_pre_vote,
                    is_granted,
                    candidate,
                    trust,
                    commit: if is_granted { commit } else { self.commit },
                })
            }
            (MsgTimeoutNow, _) => Body::TimeoutNow,
            (other, _) => unreachable!("raft sent an unexpected message: msg_type={other:?}"),
        }
    }
}
