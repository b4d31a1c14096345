//! What all client connections together may take of a node.

use std::sync::atomic::{AtomicUsize, Ordering};

use jovial_core::ConnectionId;
use jovial_net::{FairPool, FrameSender};
use jovial_types::limits::MAX_FRAME_BYTES;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::StoreConfig;

const MAX_CONNECTIONS: u64 = 16_384;
const MAX_RENEWAL_CONNECTIONS: u64 = 1024;
/// A tenant may take half of the pool, which must fit the largest frame.
const MIN_LARGE_FRAME_MEMORY_BYTES: usize = 2 * MAX_FRAME_BYTES;
const MIN_RESPONSE_MEMORY_BYTES: usize = 32 << 20;
/// The memory limit has this much for each subscribed collection, which takes a small part of it.
const MEMORY_PER_SUBSCRIPTION_ENTRY: u64 = 128;
const MIN_SUBSCRIPTION_ENTRIES: usize = 1 << 21;

pub struct ClientLimits {
    /// Client connections and relays' links.
    pub connections: FairPool,
    /// Connections for one renewal each, so that `connections` cannot cost a client its lease.
    pub renewal_connections: FairPool,
    /// The partitions and the collections of all subscriptions.
    pub subscription_entries: FairPool,
    /// The bytes of large frames that are partly received.
    pub large_frame_bytes: FairPool,
    pub responses: ResponseMemory,
}

impl ClientLimits {
    /// Clients get half of `descriptor_limit`, and a sixteenth for renewals. The rest is for files, peers and handshakes.
    pub fn new(config: &StoreConfig, descriptor_limit: u64) -> Self {
        let entry_count = config.get_memory_share(MEMORY_PER_SUBSCRIPTION_ENTRY);
        Self {
            connections: FairPool::new((descriptor_limit / 2).min(MAX_CONNECTIONS) as usize),
            renewal_connections: FairPool::new(
                (descriptor_limit / 16).min(MAX_RENEWAL_CONNECTIONS) as usize,
            ),
            subscription_entries: FairPool::new(entry_count.max(MIN_SUBSCRIPTION_ENTRIES)),
            large_frame_bytes: FairPool::new(
                config.get_memory_share(16).max(MIN_LARGE_FRAME_MEMORY_BYTES),
            ),
            responses: ResponseMemory::new(
                config.get_memory_share(8).max(MIN_RESPONSE_MEMORY_BYTES),
            ),
        }
    }
}

/// Bounds the responses that clients have not read, by closing the connections with the most.
///
/// The queues are summed once per quarter of `max_bytes` that is queued, so they exceed it by at
/// most that quarter and one response.
pub struct ResponseMemory {
    max_bytes: usize,
    bytes_since_check: AtomicUsize,
    senders: Mutex<FxHashMap<ConnectionId, FrameSender>>,
}

impl ResponseMemory {
    fn new(max_bytes: usize) -> Self {
        Self { max_bytes, bytes_since_check: AtomicUsize::new(0), senders: Mutex::default() }
    }

    pub fn add_connection(&self, id: ConnectionId, sender: FrameSender) {
        self.senders.lock().insert(id, sender);
    }

    pub fn remove_connection(&self, id: ConnectionId) {
        self.senders.lock().remove(&id);
    }

    /// Queues `frame` on `sender` after making room, and returns its size. Returns `None` if the
    /// connection is closed.
    pub fn enqueue_frame(
        &self,
        sender: &FrameSender,
        frame: &impl serde::Serialize,
    ) -> Option<usize> {
        if self.bytes_since_check.load(Ordering::Relaxed) > self.max_bytes / 4 {
            self.close_largest_queues();
        }
        let frame_bytes = sender.enqueue(frame).ok()?;
        self.bytes_since_check.fetch_add(frame_bytes, Ordering::Relaxed);
        Some(frame_bytes)
    }

    fn close_largest_queues(&self) {
        let senders = self.senders.lock();
        self.bytes_since_check.store(0, Ordering::Relaxed);
        let queues = senders.values().map(|sender| (sender.queued_bytes(), sender));
        let mut queues: Vec<_> = queues.filter(|(queued_bytes, _)| *queued_bytes > 0).collect();
        let mut total_bytes: usize = queues.iter().map(|(queued_bytes, _)| queued_bytes).sum();
        queues.sort_unstable_by_key(|(queued_bytes, _)| *queued_bytes);
        while total_bytes > self.max_bytes
            && let Some((queued_bytes, sender)) = queues.pop()
        {
            tracing::warn!(queued_bytes, "closing a connection whose client reads too slowly");
            sender.close();
            total_bytes -= queued_bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use jovial_net::{Hello, Purpose, Security, Welcome};

    use super::*;

    async fn open_sender() -> FrameSender {
        let (client, server) = tokio::io::duplex(4096);
        let security = Security::plaintext();
        let hello = Hello { purpose: Purpose::Client, cluster_id: None };
        let connect =
            jovial_net::connect_over(async { Ok(client.into()) }, "pipe", &security, &hello);
        let accept = async {
            jovial_net::accept(server, &security).await?.welcome(Welcome::default()).await
        };
        let (_, server) = tokio::try_join!(connect, accept).unwrap();
        server.split(0).1
    }

    #[tokio::test]
    async fn close_connection_with_most_unread_responses() {
        const MAX_BYTES: usize = 1 << 20;
        let (memory, frame) = (ResponseMemory::new(MAX_BYTES), Bytes::from(vec![0; 1000]));
        let (stalled, other) = (open_sender().await, open_sender().await);
        memory.add_connection(ConnectionId(1), stalled.clone());
        memory.add_connection(ConnectionId(2), other.clone());
        for index in 0..5000 {
            memory.enqueue_frame(if index % 10 == 0 { &other } else { &stalled }, &frame);
            assert!(stalled.queued_bytes() + other.queued_bytes() < MAX_BYTES * 5 / 4 + 2000);
        }
        assert!(stalled.is_closed() && !other.is_closed());
    }
}
