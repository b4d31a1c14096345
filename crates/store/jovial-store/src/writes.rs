//! Writes a plane's sockets when its [`LinkScheduler`] says so.

use std::sync::Arc;
use std::time::Duration;

use jovial_core::{ConnectionId, Monotonic};
use jovial_link::{LinkScheduler, WriteClass};
use jovial_types::NodeId;
use rustc_hash::FxHashMap;

use crate::peers::PeerLinks;
use crate::responder::ClientHandle;

/// A connection with this much queued gains nothing from waiting.
const FULL_WRITE_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Link {
    Peer(NodeId),
    Client(ConnectionId),
}

#[derive(Default)]
pub struct SocketWrites {
    scheduler: LinkScheduler<Link>,
    /// The clients that have a pending write.
    clients: FxHashMap<ConnectionId, Arc<ClientHandle>>,
    due_clients: Vec<Arc<ClientHandle>>,
}

fn select_class(class: WriteClass, queued_bytes: usize) -> WriteClass {
    if queued_bytes >= FULL_WRITE_BYTES { WriteClass::Urgent } else { class }
}

impl SocketWrites {
    /// Schedules the write of the responses that are queued for `client`.
    pub fn add_client(&mut self, now: Monotonic, client: Arc<ClientHandle>, class: WriteClass) {
        let (connection, queued_bytes) =
            (client.requester.connection, client.sender.queued_bytes());
        self.scheduler.schedule_write(
            now,
            Link::Client(connection),
            select_class(class, queued_bytes),
        );
        self.clients.insert(connection, client);
    }

    /// Makes the batched writes due, at most once in `interval`.
    pub fn release_batch(&mut self, now: Monotonic, interval: Duration) {
        self.scheduler.release_batch(now, interval);
    }

    /// Writes the links to peers that are due, and selects the clients that are.
    pub fn write_peers(&mut self, now: Monotonic, peers: &mut PeerLinks) {
        for (peer, class, queued_bytes) in peers.drain_unscheduled() {
            self.scheduler.schedule_write(now, Link::Peer(peer), select_class(class, queued_bytes));
        }
        while let Some(link) = self.scheduler.pop_due(now) {
            match link {
                Link::Peer(peer) => peers.flush_link(peer),
                Link::Client(connection) => {
                    self.due_clients.extend(self.clients.remove(&connection))
                }
            }
        }
    }

    /// Writes the clients that `write_peers` has selected. Returns the latest time for its next call.
    pub fn write_clients(&mut self) -> Monotonic {
        self.due_clients.drain(..).for_each(|client| _ = client.sender.flush());
        self.scheduler.get_deadline().unwrap_or(Monotonic::MAX)
    }
}
