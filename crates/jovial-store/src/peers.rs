//! One plane's links to other nodes. The data plane's links carry only messages between data
//! planes. All others travel on the control plane's links, where load cannot delay them.
//!
//! A link opens when there is something to send, and carries both directions, so that TCP's
//! acknowledgements ride on replies. If both nodes dial at once, both send on the connection that
//! the lower id opened. Messages are dropped when the peer is unreachable or too slow.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use jovial_core::{Input, PeerMessage, PlaneKind};
use jovial_net::{Connection, FrameReader, FrameSender, Purpose};
use jovial_types::{ErrorKind, NodeId};
use rustc_hash::FxHashMap;
use tokio::time::MissedTickBehavior;

use crate::dialer::Dialer;
use crate::plane::{Event, PlaneMailboxes};

const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(400);
/// A connection is closed after this many keepalive intervals without a byte. Counting intervals
/// instead of time keeps a pause of this process from counting against the peer.
const MAX_SILENT_INTERVALS: u32 = 4;
/// Short, so that a healed network is noticed before the kernel's backoff would notice it.
const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
const REDIAL_INTERVAL: Duration = Duration::from_millis(50);
/// Messages are dropped while more than this is queued for a peer.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// The most messages that wait for a dial.
const MAX_WAITING_MESSAGES: usize = 256;
/// A reader lets the plane run after this many bytes.
const READ_BATCH_BYTES: usize = 64 << 10;

/// A message and the plane that it is for. `None` is a keepalive.
type PeerFrame = Option<(PlaneKind, PeerMessage)>;

pub struct LinkEvent {
    peer: NodeId,
    change: LinkChange,
}

enum LinkChange {
    Opened { id: u64, sender: FrameSender, is_outgoing: bool },
    Closed { id: u64 },
    DialFailed { is_refused: bool },
}

#[derive(Default)]
struct Link {
    /// The last one is used for sending.
    connections: Vec<(u64, FrameSender)>,
    waiting: Vec<(PlaneKind, PeerMessage)>,
    queued_bytes: usize,
    is_dialing: bool,
    failed_at: Option<Instant>,
    is_reported_down: bool,
}

pub struct PeerLinks {
    plane: PlaneKind,
    dialer: Arc<Dialer>,
    mailboxes: PlaneMailboxes,
    links: FxHashMap<NodeId, Link>,
    unflushed: Vec<NodeId>,
}

impl PeerLinks {
    pub fn new(plane: PlaneKind, dialer: Arc<Dialer>, mailboxes: PlaneMailboxes) -> Self {
        Self { plane, dialer, mailboxes, links: FxHashMap::default(), unflushed: Vec::new() }
    }

    /// Queues `message` until the next [`Self::flush`].
    pub fn send(&mut self, peer: NodeId, plane: PlaneKind, message: PeerMessage) {
        let link = self.links.entry(peer).or_default();
        let Some((_, sender)) = link.connections.last() else {
            if link.waiting.len() < MAX_WAITING_MESSAGES {
                link.waiting.push((plane, message));
            }
            return self.start_dial(peer);
        };
        if link.queued_bytes < MAX_QUEUED_BYTES {
            link.queued_bytes += sender.enqueue::<PeerFrame>(&Some((plane, message))).unwrap_or(0);
        }
        if !self.unflushed.contains(&peer) {
            self.unflushed.push(peer);
        }
    }

    pub fn flush(&mut self) {
        for peer in self.unflushed.drain(..) {
            let link = self.links.entry(peer).or_default();
            link.queued_bytes = link.connections.last().map_or(0, |(_, sender)| sender.flush());
        }
    }

    /// Returns the hint for the plane, if the peer's process has probably ended.
    pub fn handle_event(&mut self, LinkEvent { peer, change }: LinkEvent) -> Option<Input> {
        let link = self.links.entry(peer).or_default();
        match change {
            LinkChange::Opened { id, sender, is_outgoing } => {
                let is_preferred = is_outgoing == (self.dialer.node < peer);
                let index = if is_preferred { link.connections.len() } else { 0 };
                link.connections.insert(index, (id, sender));
                link.is_dialing &= !is_outgoing;
                (link.queued_bytes, link.failed_at) = (0, None);
                if std::mem::take(&mut link.is_reported_down) {
                    tracing::info!(%peer, plane = ?self.plane, "peer is reachable");
                }
                for (plane, message) in std::mem::take(&mut link.waiting) {
                    self.send(peer, plane, message);
                }
            }
            LinkChange::Closed { id } => {
                link.connections.retain(|(other, _)| *other != id);
                link.queued_bytes = 0;
                if link.connections.is_empty() {
                    // The dial tells an ended process from a lost connection.
                    self.start_dial(peer);
                }
            }
            LinkChange::DialFailed { is_refused } => {
                link.waiting.clear();
                (link.is_dialing, link.failed_at) = (false, Some(Instant::now()));
                if link.connections.is_empty()
                    && !std::mem::replace(&mut link.is_reported_down, true)
                {
                    tracing::info!(%peer, plane = ?self.plane, is_refused, "peer is unreachable");
                    return is_refused.then_some(Input::PeerDisconnected { node: peer });
                }
            }
        }
        None
    }

    fn start_dial(&mut self, peer: NodeId) {
        let link = self.links.entry(peer).or_default();
        if std::mem::replace(&mut link.is_dialing, true) {
            return;
        }
        let start_at = link.failed_at.map(|failed_at| failed_at + REDIAL_INTERVAL);
        let should_warn = !link.is_reported_down;
        let (plane, dialer, mailboxes) = (self.plane, self.dialer.clone(), self.mailboxes.clone());
        let purpose = match self.plane {
            PlaneKind::Control => Purpose::ControlPeer { from: dialer.node, to: peer },
            PlaneKind::Data => Purpose::DataPeer { from: dialer.node, to: peer },
        };
        tokio::spawn(async move {
            if let Some(start_at) = start_at {
                tokio::time::sleep_until(start_at.into()).await;
            }
            let is_refused =
                match tokio::time::timeout(DIAL_TIMEOUT, dialer.dial(peer, purpose)).await {
                    Ok(Ok(connection)) => {
                        return serve_link(connection, plane, peer, true, mailboxes).await;
                    }
                    Ok(Err(error)) => {
                        if should_warn && error.kind != ErrorKind::Unavailable {
                            tracing::warn!(%peer, %error, "cannot open a link");
                        }
                        true
                    }
                    Err(_) => false,
                };
            mailboxes.get(plane).push(Event::Link(LinkEvent {
                peer,
                change: LinkChange::DialFailed { is_refused },
            }));
        });
    }
}

/// Passes the messages of `peer` to the plane until the connection ends. Runs on the plane's
/// thread, so a busy plane slows the peer down instead of growing its mailbox.
pub async fn serve_link(
    connection: Connection,
    plane: PlaneKind,
    peer: NodeId,
    is_outgoing: bool,
    mailboxes: PlaneMailboxes,
) {
    static NEXT_ID: AtomicU64 = AtomicU64::new(0);
    let id = NEXT_ID.fetch_add(1, Ordering::Relaxed);
    let (reader, sender) = connection.split(usize::MAX);
    let change = LinkChange::Opened { id, sender: sender.clone(), is_outgoing };
    mailboxes.get(plane).push(Event::Link(LinkEvent { peer, change }));
    let Err(error) = receive_messages(reader, &sender, peer, &mailboxes).await;
    if error.kind() == std::io::ErrorKind::InvalidData {
        tracing::warn!(%peer, %error, "closing a link");
    }
    sender.close();
    mailboxes.get(plane).push(Event::Link(LinkEvent { peer, change: LinkChange::Closed { id } }));
}

async fn receive_messages(
    mut reader: FrameReader,
    sender: &FrameSender,
    from: NodeId,
    mailboxes: &PlaneMailboxes,
) -> std::io::Result<std::convert::Infallible> {
    let mut keepalive = tokio::time::interval(KEEPALIVE_INTERVAL);
    keepalive.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut silent_interval_count = 0;
    loop {
        tokio::select! {
            biased;
            result = reader.fill_buffer() => {
                result?;
                silent_interval_count = 0;
                let is_large_batch = reader.buffered_bytes() >= READ_BATCH_BYTES;
                while let Some(frame) = reader.take_buffered::<PeerFrame>()? {
                    if let Some((plane, message)) = frame {
                        mailboxes.send_input(plane, Input::Peer { from, message });
                    }
                }
                if is_large_batch {
                    tokio::task::yield_now().await;
                }
            }
            _ = keepalive.tick() => {
                silent_interval_count += 1;
                if silent_interval_count > MAX_SILENT_INTERVALS {
                    return Err(std::io::ErrorKind::TimedOut.into());
                }
                sender.send::<PeerFrame>(&None)?;
            }
        }
    }
}
