//! Messages between hosts.

use jovial_types::{GroupId, NodeId};
use serde::{Deserialize, Serialize};

use super::durable::{Entry, EntryKind, MAX_TERM_OR_INDEX, Position, Trust};
use super::interface::PayloadValidator;
use super::membership::Membership;
use super::speed::Speed;
use crate::storage::DiskLevel;

/// About what the encoding adds to the data of entries.
const APPEND_OVERHEAD_BYTES: usize = 40;
const ENTRY_OVERHEAD_BYTES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Health {
    /// The node's log does not sync promptly, or it is unfit or shutting down.
    Unhealthy,
    /// It is healthy, and has lately given up a leadership, or would have, because its links were congested.
    NarrowLinks,
    Healthy,
    /// It is healthy, but has yet to load the catalog, which pauses its data plane.
    Loading,
}

/// What one host has to tell another after a poll. Without group messages, it is a keepalive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaMessage {
    pub(super) health: Health,
    pub(super) disk_level: DiskLevel,
    pub(super) speed: Speed,
    /// The time in which a majority of the voters has lately answered the sender.
    pub(super) quorum_delay_millis: Option<u16>,
    /// The sender's load exceeds its link to the recipient.
    pub(super) is_link_saturated: bool,
    /// The sender does not find the recipient silent. Reveals a one-way partition.
    pub(super) hears_recipient: bool,
    /// The sender's monotonic clock.
    pub(super) sent_micros: u64,
    /// The recipient's latest `sent_micros`, plus the time since the sender received it.
    pub(super) echo_micros: Option<u64>,
    /// It has one append, and may have waited in a queue. So the fields above say nothing.
    pub(super) is_split: bool,
    pub(super) messages: Vec<GroupMessage>,
    /// Set by the recipient's [`Self::validate_entries`].
    #[serde(skip)]
    pub(super) has_valid_entries: bool,
}

impl ReplicaMessage {
    pub fn is_split(&self) -> bool {
        self.is_split
    }

    /// Does the recipient's check of the entries ahead of it, which a driver may do on another thread.
    pub fn validate_entries(&mut self, validator: PayloadValidator) {
        self.has_valid_entries = self.messages.iter().all(|it| it.has_valid_entries(validator));
    }

    fn iter_appends(&self) -> impl Iterator<Item = (GroupId, &Append)> {
        self.messages.iter().filter_map(|message| match &message.body {
            Body::Append(append) => Some((message.group, append)),
            _ => None,
        })
    }

    /// Returns the group of the first append, and the approximate size of all, if there is one.
    pub fn measure_appends(&self) -> Option<(GroupId, usize)> {
        let measure_entry = |entry: &Entry| ENTRY_OVERHEAD_BYTES + entry.data.len();
        let sizes = self.iter_appends().map(|(group, append)| {
            (group, APPEND_OVERHEAD_BYTES + append.entries.iter().map(measure_entry).sum::<usize>())
        });
        sizes.reduce(|(group, total), (_, byte_count)| (group, total + byte_count))
    }

    /// Returns whether its entries are all committed, so that only a lagging follower needs them.
    pub fn is_catch_up(&self) -> bool {
        let is_committed =
            |it: &Append| it.entries.last().is_some_and(|last| last.index <= it.notice.commit);
        self.iter_appends().all(|(_, append)| is_committed(append))
    }

    /// Removes the appends, and returns a message for each. What remains may overtake them.
    pub fn split_appends(&mut self) -> Vec<Self> {
        let header = Self { is_split: true, messages: Vec::new(), ..*self };
        let appends = self.messages.extract_if(.., |it| matches!(it.body, Body::Append(_)));
        appends.map(|append| Self { messages: vec![append], ..header }).collect()
    }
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

/// What lets a follower commit. It is true of the leader's log, whatever the recipient has of that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub commit: u64,
    /// The leader is trusted, and its log and sync marker are durable up to this index. Otherwise 0.
    pub synced: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub previous: Position,
    pub notice: Notice,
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
    /// The incarnation that `commit` and `rejoin_index` are true of.
    pub recipient: Option<Incarnation>,
    pub commit: u64,
    /// The index of the recipient's rejoin entry, once that is committed. The recipient has synced
    /// it if `commit` has reached it.
    pub rejoin_index: Option<u64>,
    /// Every member has the log up to this index.
    pub replicated_index: u64,
    /// The recipient follows the log closely, and could vote and lead.
    pub is_caught_up: bool,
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
    /// The end of the voter's log, where the winner's first append to it starts.
    pub last_index: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    Append(Append),
    AppendResponse(AppendResponse),
    /// Sent only if no append takes it along. It has no response.
    Notice(Notice),
    Heartbeat(Heartbeat),
    HeartbeatResponse(HeartbeatResponse),
    VoteRequest(VoteRequest),
    VoteResponse(VoteResponse),
    /// The leader asks the recipient to succeed it.
    TimeoutNow,
    /// The leader of the term has stepped down, so its followers need not wait for their timeout. They pass it on.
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
    /// A corrupt replica that has found no intact peer asks for a damaged copy of its own `checkpoint`.
    RequestDamagedCopy {
        checkpoint: Position,
    },
}

impl GroupMessage {
    /// Returns whether the group's state machine can decode each command in it.
    pub fn has_valid_entries(&self, validator: PayloadValidator) -> bool {
        let Body::Append(append) = &self.body else { return true };
        let mut commands = append.entries.iter().filter(|it| it.kind == EntryKind::Command);
        commands.all(|entry| (validator.is_command_valid)(self.group, &entry.data))
    }

    /// Returns whether a correct replica could have sent the message, as far as the message alone shows.
    pub fn is_well_formed(&self) -> bool {
        let is_past = |position: Position| position.is_valid() && position.term <= self.term;
        let is_body_valid = match &self.body {
            // A replica that has heard of no term yet may send these.
            Body::CheckMembership { .. } | Body::SnapshotPending => true,
            Body::RequestSnapshot { truncated } => is_past(*truncated),
            Body::RequestDamagedCopy { checkpoint } => is_past(*checkpoint),
            _ if self.term == 0 => false,
            Body::Append(append) => append.is_well_formed(self.term),
            Body::AppendResponse(response) => response.conflict.is_none_or(is_past),
            Body::VoteRequest(request) => is_past(request.last) && is_past(request.commit),
            Body::VoteResponse(response) => is_past(response.commit),
            Body::NotMember { applied, .. } => is_past(*applied),
            Body::Heartbeat(heartbeat) => heartbeat
                .rejoin_index
                .is_none_or(|index| is_past(Position { term: self.term, index })),
            Body::Notice(_) | Body::HeartbeatResponse(_) | Body::TimeoutNow | Body::Resign => true,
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
}

/// The sender and term of a received message.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    pub node: NodeId,
    pub term: u64,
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
}
