//! What one link has yet to send. An urgent message leaves at once, and so does a short one if it has
//! credit and its channel is empty. All others wait here, and leave in chunks as credit returns.

use std::time::Duration;

use jovial_link::{ChunkQueue, CreditWindow, Divisible};
use jovial_types::{ClusterVersion, NodeId};

use super::RoutingMessage;
use super::chunks::Chunk;
use super::class::{Channel, classify_message};
use crate::{Output, PeerMessage, PlaneKind};

#[derive(Debug)]
enum Payload {
    Whole { plane: PlaneKind, message: PeerMessage, byte_count: usize, message_id: u64 },
    Part(Chunk),
}

#[derive(Debug)]
struct Queued {
    payload: Payload,
    queued_at: Duration,
    is_background: bool,
    cluster_version: ClusterVersion,
}

impl Divisible for Queued {
    fn byte_count(&self) -> usize {
        match &self.payload {
            Payload::Whole { byte_count, .. } => *byte_count,
            Payload::Part(chunk) => chunk.byte_count(),
        }
    }

    fn split_chunk(&mut self, max_bytes: usize) -> Self {
        match &mut self.payload {
            Payload::Whole { plane, message, message_id, .. } => {
                let chunk = Chunk::encode(*message_id, *plane, message, self.cluster_version);
                self.payload = Payload::Part(chunk);
                self.split_chunk(max_bytes)
            }
            Payload::Part(rest) => {
                Self { payload: Payload::Part(rest.split_front(max_bytes)), ..*self }
            }
        }
    }

    fn is_background(&self) -> bool {
        self.is_background
    }
}

/// Raft's own window bounds the appends.
fn count_request_bytes(channel: Channel, byte_count: usize) -> usize {
    if matches!(channel, Channel::Appends(_)) { 0 } else { byte_count }
}

#[derive(Debug)]
pub struct SendQueue {
    peer: NodeId,
    /// The sender's. Chunks and markers go to the same plane of `peer`.
    plane: PlaneKind,
    window: CreditWindow,
    queue: ChunkQueue<Channel, Queued>,
    last_message_id: u64,
    /// The size of the queued messages other than appends.
    request_bytes: usize,
    /// A message has had to wait for credit since this was last cleared.
    pub has_lacked_credit: bool,
    /// The version in which later messages are split.
    pub cluster_version: ClusterVersion,
}

impl SendQueue {
    /// `seed` must differ at every start of the process, so that no chunk joins an earlier message.
    pub fn new(peer: NodeId, plane: PlaneKind, seed: u64) -> Self {
        let (window, queue) = Default::default();
        Self {
            peer,
            plane,
            window,
            queue,
            last_message_id: seed,
            request_bytes: 0,
            has_lacked_credit: false,
            cluster_version: ClusterVersion::OLDEST,
        }
    }

    pub fn request_bytes(&self) -> usize {
        if self.queue.is_empty() { 0 } else { self.request_bytes }
    }

    /// Returns whether a message is queued or unacknowledged.
    pub fn is_active(&self) -> bool {
        !self.queue.is_empty() || self.window.has_bytes_in_flight()
    }

    /// Adds `message` to `outputs` as far as the credit allows, and queues the rest. `class` is its
    /// result of `classify_message`.
    pub fn send_message(
        &mut self,
        now: Duration,
        (plane, mut message): (PlaneKind, PeerMessage),
        class: Option<(Channel, usize)>,
        outputs: &mut Vec<Output>,
    ) {
        let to = self.peer;
        let Some((channel, byte_count)) = class else {
            return outputs.push(Output::Send { to, plane, message });
        };
        // One message has the heartbeats and the appends of all groups.
        if let PeerMessage::Replica(batch) = &mut message
            && !batch.is_split()
        {
            if !self.queue.is_empty() || !self.window.acquire_small(byte_count) {
                let appends = batch.split_appends();
                outputs.push(Output::Send { to, plane, message });
                for append in appends.into_iter().map(PeerMessage::Replica) {
                    let class = classify_message(&append);
                    self.send_message(now, (plane, append), class, outputs);
                }
                return;
            }
        } else if self.queue.contains(channel) || !self.window.acquire_small(byte_count) {
            let is_background = channel == Channel::Moves
                || matches!(&message, PeerMessage::Replica(it) if it.is_catch_up());
            self.last_message_id = self.last_message_id.wrapping_add(1);
            let message_id = self.last_message_id;
            let payload = Payload::Whole { plane, message, byte_count, message_id };
            let cluster_version = self.cluster_version;
            self.request_bytes = self.request_bytes() + count_request_bytes(channel, byte_count);
            self.queue
                .push(channel, Queued { payload, queued_at: now, is_background, cluster_version });
            return self.send_chunks(now, outputs);
        }
        outputs.push(Output::Send { to, plane, message });
        self.send_urgent_marker(now, outputs);
    }

    fn send_chunks(&mut self, now: Duration, outputs: &mut Vec<Output>) {
        while let Some(max_bytes) = self.window.get_chunk_limit()
            && let Some((channel, queued)) = self.queue.pop_chunk(max_bytes)
        {
            // The chunks of a message can be slightly longer than it was counted as.
            let sent_bytes = count_request_bytes(channel, queued.byte_count());
            self.request_bytes = self.request_bytes.saturating_sub(sent_bytes);
            self.window.record_chunk(queued.byte_count());
            outputs.push(match queued.payload {
                Payload::Whole { plane, message, .. } => {
                    Output::Send { to: self.peer, plane, message }
                }
                Payload::Part(chunk) => self.build_output(RoutingMessage::Chunk(chunk)),
            });
            self.send_urgent_marker(now, outputs);
        }
        self.has_lacked_credit |= !self.queue.is_empty();
    }

    fn build_output(&self, message: RoutingMessage) -> Output {
        Output::Send { to: self.peer, plane: self.plane, message: PeerMessage::Routing(message) }
    }

    fn send_urgent_marker(&mut self, now: Duration, outputs: &mut Vec<Output>) {
        if let Some(position) = self.window.take_urgent_marker(now) {
            outputs.push(self.build_output(RoutingMessage::Marker { position, is_urgent: true }));
        }
    }

    /// Is called with each ping.
    pub fn send_periodic_marker(&mut self, now: Duration, outputs: &mut Vec<Output>) {
        if let Some(position) = self.window.take_periodic_marker(now) {
            outputs.push(self.build_output(RoutingMessage::Marker { position, is_urgent: false }));
        }
    }

    /// Handles the answer to a marker.
    pub fn handle_credit(&mut self, now: Duration, position: u64, outputs: &mut Vec<Output>) {
        if self.window.record_acknowledgement(now, position) {
            self.send_chunks(now, outputs);
        }
    }

    /// Returns whether every message waits behind data that has been in flight since before `time`.
    pub fn is_blocked_since(&self, time: Duration) -> bool {
        self.window.is_blocked_since(time)
    }

    /// Iterates over the channels in which a request has waited since before `time`.
    pub fn iter_delayed_channels(&self, time: Duration) -> impl Iterator<Item = Channel> {
        let first_items = self.queue.iter_first_items();
        first_items.filter(move |(_, it)| !it.is_background && it.queued_at < time).map(|it| it.0)
    }

    /// Keeps the messages that `should_keep` selects by their channel and time of queueing.
    pub fn retain_messages(&mut self, mut should_keep: impl FnMut(Channel, Duration) -> bool) {
        self.request_bytes = 0;
        self.queue.retain(|channel, it| {
            let is_kept = should_keep(channel, it.queued_at);
            self.request_bytes +=
                usize::from(is_kept) * count_request_bytes(channel, it.byte_count());
            is_kept
        });
    }

    /// Drops all messages, as the connection has dropped those in flight. Returns whether any was queued.
    pub fn reset(&mut self) -> bool {
        self.window.forget_bytes_in_flight();
        !std::mem::take(&mut self.queue).is_empty()
    }
}
