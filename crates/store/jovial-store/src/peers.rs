//! One plane's links to other nodes. The data plane's links carry only messages between data
//! planes. All others travel on the control plane's links, where load cannot delay them.
//!
//! A link opens when there is something to send, and carries both directions, so that TCP's
//! acknowledgements ride on replies. If both nodes dial at once, both send on the connection that
//! the lower id opened. Messages are lost only with a connection or a dial, and the plane is told.
//! Its credits bound what is queued here.
//!
//! A silent connection may be congested, or deep in TCP's backoff after a network partition. So it
//! stays in use while new ones are dialled, and whichever answers first wins.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use jovial_core::{Input, PeerMessage, PlaneKind};
use jovial_link::{KEEPALIVE_INTERVAL, Keepalive, WriteClass};
use jovial_net::{Connection, FrameReader, FrameSender, Purpose};
use jovial_types::{ErrorKind, NodeId};
use rustc_hash::FxHashMap;
use tokio::time::{Interval, MissedTickBehavior, timeout};

use crate::member::Member;
use crate::offload::run_offloadable;
use crate::plane::{Event, PlaneMailboxes};

/// After this long another dial may start, so that a healed network is noticed soon.
const SLOW_DIAL_DURATION: Duration = Duration::from_secs(1);
const DIAL_TIMEOUT: Duration = Duration::from_secs(4);
const REDIAL_INTERVAL: Duration = Duration::from_millis(50);
/// A connection with this much unwritten is closed. Only messages that need no credit can add up to it.
const MAX_QUEUED_BYTES: usize = 64 << 20;

/// A message and the plane that it is for. `None` is a keepalive.
type PeerFrame = Option<(PlaneKind, PeerMessage)>;

pub struct LinkEvent {
    peer: NodeId,
    change: LinkChange,
}

enum LinkChange {
    Opened { id: u64, sender: FrameSender, is_outgoing: bool },
    SilenceChanged { id: u64, is_silent: bool },
    Closed { id: u64 },
    DialFailed { is_refused: bool },
}

struct LinkConnection {
    id: u64,
    sender: FrameSender,
    is_outgoing: bool,
    is_silent: bool,
}

#[derive(Default)]
struct Link {
    /// The last one is used for sending.
    connections: Vec<LinkConnection>,
    waiting: Vec<(PlaneKind, PeerMessage)>,
    queued_bytes: usize,
    is_dialing: bool,
    failed_at: Option<Instant>,
    is_reported_down: bool,
}

impl Link {
    fn is_responsive(&self) -> bool {
        self.connections.iter().any(|connection| !connection.is_silent)
    }

    /// Closes this node's earlier connections if they are silent, or else a second one.
    fn add_connection(&mut self, new: LinkConnection) {
        if new.is_outgoing {
            self.is_dialing = false;
            for earlier in self.connections.iter().filter(|earlier| earlier.is_outgoing) {
                if !earlier.is_silent {
                    return new.sender.close();
                }
                earlier.sender.close();
            }
        }
        self.connections.push(new);
    }
}

pub struct PeerLinks {
    plane: PlaneKind,
    member: Arc<Member>,
    links: FxHashMap<NodeId, Link>,
    /// The peers with new messages, and the class of the most urgent one.
    unscheduled: Vec<(NodeId, WriteClass)>,
}

impl PeerLinks {
    pub fn new(plane: PlaneKind, member: Arc<Member>) -> Self {
        Self { plane, member, links: FxHashMap::default(), unscheduled: Vec::new() }
    }

    /// Queues `message` until the next [`Self::flush_link`].
    pub fn send(&mut self, peer: NodeId, plane: PlaneKind, message: PeerMessage) {
        let (link, class) = (self.links.entry(peer).or_default(), message.get_write_class());
        let Some(LinkConnection { sender, .. }) = link.connections.last() else {
            link.waiting.push((plane, message));
            return self.start_dial(peer);
        };
        link.queued_bytes += sender.enqueue::<PeerFrame>(&Some((plane, message))).unwrap_or(0);
        match self.unscheduled.iter_mut().find(|(other, _)| *other == peer) {
            Some((_, previous)) => *previous = class.min(*previous),
            None => self.unscheduled.push((peer, class)),
        }
    }

    /// Returns each peer with new messages, their class, and the bytes that are queued for it.
    pub fn drain_unscheduled(&mut self) -> impl Iterator<Item = (NodeId, WriteClass, usize)> {
        self.unscheduled
            .drain(..)
            .map(|(peer, class)| (peer, class, self.links[&peer].queued_bytes))
    }

    /// Also writes a connection that was replaced while it had messages queued.
    pub fn flush_link(&mut self, peer: NodeId) {
        let link = self.links.entry(peer).or_default();
        let flush = |_, connection: &LinkConnection| connection.sender.flush();
        link.queued_bytes = link.connections.iter().fold(0, flush);
    }

    /// Returns the hints for the plane.
    pub fn handle_event(&mut self, event: LinkEvent) -> impl Iterator<Item = Input> + use<> {
        let is_lossy =
            matches!(event.change, LinkChange::Closed { .. } | LinkChange::DialFailed { .. });
        let loss = is_lossy.then_some(Input::PeerMessagesLost { node: event.peer });
        self.update_link(event).into_iter().chain(loss)
    }

    /// Returns the hint for the plane, if the peer's process has probably ended.
    fn update_link(&mut self, LinkEvent { peer, change }: LinkEvent) -> Option<Input> {
        let link = self.links.entry(peer).or_default();
        match change {
            LinkChange::Opened { id, sender, is_outgoing } => {
                link.add_connection(LinkConnection { id, sender, is_outgoing, is_silent: false });
            }
            LinkChange::SilenceChanged { id, is_silent } => {
                let changed = link.connections.iter_mut().filter(|connection| connection.id == id);
                changed.for_each(|connection| connection.is_silent = is_silent);
            }
            LinkChange::Closed { id } => link.connections.retain(|connection| connection.id != id),
            LinkChange::DialFailed { is_refused } => {
                link.waiting.clear();
                (link.is_dialing, link.failed_at) = (false, Some(Instant::now()));
                if link.is_responsive() || std::mem::replace(&mut link.is_reported_down, true) {
                    return None;
                }
                tracing::info!(%peer, plane = ?self.plane, is_refused, "peer is unreachable");
                return is_refused.then_some(Input::PeerDisconnected { node: peer });
            }
        }
        let prefers_outgoing = self.member.dialer.node < peer;
        link.connections
            .sort_by_key(|it| (!it.is_silent, it.is_outgoing == prefers_outgoing, it.id));
        link.queued_bytes = 0;
        if !link.is_responsive() {
            // The dial also tells an ended process from a lost connection.
            self.start_dial(peer);
            return None;
        }
        link.failed_at = None;
        if std::mem::take(&mut link.is_reported_down) {
            tracing::info!(%peer, plane = ?self.plane, "peer is reachable");
        }
        for (plane, message) in std::mem::take(&mut link.waiting) {
            self.send(peer, plane, message);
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
        let (plane, member, dialer) = (self.plane, self.member.clone(), self.member.dialer.clone());
        let purpose = match self.plane {
            PlaneKind::Control => Purpose::ControlPeer { from: dialer.node, to: peer },
            PlaneKind::Data => Purpose::DataPeer { from: dialer.node, to: peer },
        };
        tokio::spawn(async move {
            if let Some(start_at) = start_at {
                tokio::time::sleep_until(start_at.into()).await;
            }
            let report_failure = |is_refused| {
                let change = LinkChange::DialFailed { is_refused };
                member.planes.get(plane).push(Event::Link(LinkEvent { peer, change }));
            };
            let mut dial = pin!(timeout(DIAL_TIMEOUT, dialer.dial(peer, purpose)));
            let connection = match timeout(SLOW_DIAL_DURATION, &mut dial).await {
                Ok(Ok(Ok(connection))) => connection,
                Ok(Ok(Err(error))) => {
                    if should_warn && error.kind != ErrorKind::Unavailable {
                        tracing::warn!(%peer, %error, "cannot open a link");
                    }
                    return report_failure(true);
                }
                Ok(Err(_)) => return report_failure(false),
                Err(_) => {
                    report_failure(false);
                    let Ok(Ok(connection)) = dial.await else { return };
                    connection
                }
            };
            serve_link(connection, plane, peer, true, member).await;
        });
    }
}

/// Passes the messages of `peer` to the plane until the connection ends. Reads all that has arrived,
/// which the plane's credits bound. Runs on the plane's thread, and on `link` while the data thread is busy.
pub async fn serve_link(
    connection: Connection,
    plane: PlaneKind,
    peer: NodeId,
    is_outgoing: bool,
    member: Arc<Member>,
) {
    let (mailboxes, helper) = (member.planes.clone(), member.link_runtime.clone());
    let task = serve_connection(connection, plane, peer, is_outgoing, mailboxes);
    let should_offload =
        move || plane == PlaneKind::Data && member.batching.get_policy().should_offload;
    run_offloadable(task, helper, should_offload).await;
}

async fn serve_connection(
    connection: Connection,
    plane: PlaneKind,
    peer: NodeId,
    is_outgoing: bool,
    mailboxes: PlaneMailboxes,
) {
    static NEXT_ID: AtomicU64 = AtomicU64::new(0);
    let id = NEXT_ID.fetch_add(1, Ordering::Relaxed);
    let keepalive = Keepalive::default();
    let (reader, sender) = connection.split(usize::MAX);
    let report = |change| mailboxes.get(plane).push(Event::Link(LinkEvent { peer, change }));
    report(LinkChange::Opened { id, sender: sender.clone(), is_outgoing });
    let report_silence = |is_silent| report(LinkChange::SilenceChanged { id, is_silent });
    let Err(error) =
        receive_messages((reader, keepalive), &sender, peer, &mailboxes, report_silence).await;
    if error.kind() == std::io::ErrorKind::InvalidData {
        tracing::warn!(%peer, %error, "closing a link");
    }
    sender.close();
    report(LinkChange::Closed { id });
}

/// The ticks of all connections coincide, so that they share a wake-up.
fn start_keepalive_ticks() -> Interval {
    static FIRST_TICK: LazyLock<Instant> = LazyLock::new(Instant::now);
    let elapsed_count = FIRST_TICK.elapsed().div_duration_f64(KEEPALIVE_INTERVAL) as u32;
    let start = *FIRST_TICK + KEEPALIVE_INTERVAL * (elapsed_count + 1);
    let mut ticks = tokio::time::interval_at(start.into(), KEEPALIVE_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    ticks
}

async fn receive_messages(
    (mut reader, mut keepalive): (FrameReader, Keepalive),
    sender: &FrameSender,
    from: NodeId,
    mailboxes: &PlaneMailboxes,
    report_silence: impl Fn(bool),
) -> std::io::Result<std::convert::Infallible> {
    let mut ticks = start_keepalive_ticks();
    loop {
        tokio::select! {
            biased;
            result = reader.fill_buffer() => {
                result?;
                if keepalive.is_silent() {
                    report_silence(false);
                }
                let mut has_message = false;
                while let Some(frame) = reader.take_buffered_unbounded::<PeerFrame>()? {
                    has_message |= frame.is_some();
                    if let Some((plane, mut message)) = frame {
                        if plane == PlaneKind::Data {
                            message.validate_partition_entries();
                        }
                        mailboxes.send_input(plane, Input::Peer { from, message });
                    }
                }
                keepalive.record_input(sender.frame_count(), has_message || reader.buffered_bytes() > 0);
            }
            _ = ticks.tick() => {
                let should_send = keepalive.tick(sender.frame_count());
                if keepalive.is_dead() || sender.is_closed() || sender.queued_bytes() > MAX_QUEUED_BYTES {
                    return Err(std::io::ErrorKind::TimedOut.into());
                }
                if keepalive.is_silent() {
                    report_silence(true);
                }
                if should_send {
                    sender.send::<PeerFrame>(&None)?;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use jovial_types::schema::Tracer;

    #[test]
    fn match_the_wire_schema() {
        use crate::paced_stream::SnapshotFrame;
        jovial_net::check_wire_schema::<super::PeerFrame, SnapshotFrame>(
            "../../common/jovial-proto/schemas",
        );
    }

    #[test]
    fn match_the_schema_of_snapshot_chunks() {
        let tracer = Tracer::default().add_root::<Option<jovial_storage::SnapshotChunk>>("Chunk");
        tracer.finish().check_file("schema.toml");
    }
}
