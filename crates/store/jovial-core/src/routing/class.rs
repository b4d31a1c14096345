//! Decides which messages may wait for credit, and which of those must stay in order.

use jovial_link::MAX_SMALL_MESSAGE_BYTES;
use jovial_types::GroupId;
use serde::Serialize;

use crate::PeerMessage;
use crate::control::ControlMessage;
use crate::data::{DataMessage, PartitionRequest};
use crate::frontier::MirrorMessage;

/// A queue within a link. Its messages arrive in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Channel {
    /// A group's appends. A follower rejects one that has overtaken another.
    Appends(GroupId),
    /// The changes of the catalog or of the leases. A gap costs a snapshot.
    Feed(GroupId),
    /// The frontiers of all partitions. A gap costs a snapshot of each.
    Frontiers,
    /// The pages of moving collections.
    Moves,
    /// Requests and replies by the logarithm of their size, so that none waits for a much longer one.
    Requests(u32),
}

pub fn count_bytes(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("a message encodes")
}

/// Returns whether `message` always passes through its link's queue, where it may wait for long.
pub fn is_large_message(message: &impl Serialize) -> bool {
    count_bytes(message) > MAX_SMALL_MESSAGE_BYTES
}

/// Returns the channel and the size of `message`, or `None` if it is urgent: it is short, other work
/// waits for it, and it needs no credit. A `Replica` message has the channel of its first append.
pub fn classify_message(message: &PeerMessage) -> Option<(Channel, usize)> {
    let channel = match message.get_contents() {
        PeerMessage::Replica(message) => {
            let (group, byte_count) = message.measure_appends()?;
            return Some((Channel::Appends(group), byte_count));
        }
        PeerMessage::Timeline(_) | PeerMessage::Routing(_) => return None,
        PeerMessage::Control(ControlMessage::CatalogUpdate { .. }) => {
            Some(Channel::Feed(GroupId::CATALOG))
        }
        PeerMessage::Control(ControlMessage::AuthorityUpdate { .. }) => {
            Some(Channel::Feed(GroupId::AUTHORITY))
        }
        PeerMessage::Control(_) => None,
        PeerMessage::Data(message) => match message {
            DataMessage::Mirror(MirrorMessage::Updates(_)) => Some(Channel::Frontiers),
            DataMessage::Request { request: PartitionRequest::Import(_), .. } => {
                Some(Channel::Moves)
            }
            // A `ForceVote` should not overtake a short `Prepare`, nor a disconnection its `Reserve`.
            DataMessage::Request {
                request: PartitionRequest::Prepare { .. } | PartitionRequest::ForceVote { .. },
                ..
            }
            | DataMessage::Forward(_)
            | DataMessage::Reply { .. }
            | DataMessage::ClientDisconnected(_) => None,
            _ => return None,
        },
    };
    let byte_count = count_bytes(message);
    let size_class = (byte_count >> 8).max(1).ilog(4);
    Some((channel.unwrap_or(Channel::Requests(size_class)), byte_count))
}
