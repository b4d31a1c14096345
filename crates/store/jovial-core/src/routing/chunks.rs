//! The parts of a message that is longer than its link may send at once.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::TRANSFER_TIMEOUT;
use crate::{PeerMessage, PlaneKind};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    /// Unique among the messages that the sender ever splits for the recipient.
    message_id: u64,
    message_bytes: usize,
    offset: usize,
    bytes: Bytes,
}

impl Chunk {
    /// Returns all of `message`, which is for `plane` and has about `byte_count` bytes.
    pub fn encode(
        message_id: u64,
        plane: PlaneKind,
        message: &PeerMessage,
        byte_count: usize,
    ) -> Self {
        let buffer = Vec::with_capacity(byte_count + 64);
        let bytes = postcard::to_extend(&(plane, message), buffer).expect("a message encodes");
        Self { message_id, message_bytes: bytes.len(), offset: 0, bytes: bytes.into() }
    }

    pub fn byte_count(&self) -> usize {
        self.bytes.len()
    }

    /// Removes and returns at most `max_bytes` from the start. One byte always remains.
    pub fn split_front(&mut self, max_bytes: usize) -> Self {
        let bytes = self.bytes.split_to(max_bytes.min(self.bytes.len() - 1));
        let offset = self.offset;
        self.offset += bytes.len();
        Self { offset, bytes, ..*self }
    }
}

#[derive(Debug, Default)]
struct PartialMessage {
    /// By offset.
    chunks: BTreeMap<usize, Bytes>,
    byte_count: usize,
    extended_at: Duration,
}

/// The incomplete messages from one node.
#[derive(Debug, Default)]
pub struct Reassembly(BTreeMap<u64, PartialMessage>);

impl Reassembly {
    /// Returns the message that `chunk` completes, and the plane that it is for.
    pub fn add_chunk(&mut self, now: Duration, chunk: Chunk) -> Option<(PlaneKind, PeerMessage)> {
        let Chunk { message_id, message_bytes, offset, bytes } = chunk;
        let partial = self.0.entry(message_id).or_default();
        partial.extended_at = now;
        partial.byte_count += bytes.len();
        partial.byte_count -= partial.chunks.insert(offset, bytes).map_or(0, |it| it.len());
        if partial.byte_count < message_bytes {
            return None;
        }
        let chunks = Vec::from_iter(self.0.remove(&message_id)?.chunks.into_values());
        postcard::from_bytes(&chunks.concat())
            .inspect_err(|error| tracing::warn!(message_bytes, %error, "ignored malformed chunks"))
            .ok()
    }

    /// Forgets the messages whose other chunks were lost, or dropped by their sender.
    pub fn expire_messages(&mut self, now: Duration) {
        self.0.retain(|_, partial| now < partial.extended_at + TRANSFER_TIMEOUT);
    }
}
