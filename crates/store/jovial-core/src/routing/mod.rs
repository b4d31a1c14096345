//! Carries a plane's messages over its links, by priority, and around links that fail or are slow.
//!
//! A link has at most about two round trips of data in flight, and keeps the rest in its queue. So a
//! heartbeat or a short request overtakes any backlog. `send_queue` has the rules.
//!
//! Each link that is in use is pinged. While one is *suspected*, or much slower than a path through
//! another node, messages for the node at its end take that path, a *detour*. Large requests and
//! replies also avoid a *congested* link. Raft's messages always take the direct link: a follower that
//! is cut off from its leader only falls behind.
//!
//! In a large cluster, the data planes use only the links of a `grid` while those work: see `transit`.
//!
//! A message is never duplicated, and passes at most one other node. If it may be lost, both of its
//! ends are told: see `losses`.

mod chunks;
mod class;
mod grid;
mod link;
mod link_monitor;
mod losses;
mod send_queue;
#[cfg(test)]
mod tests;
mod transit;

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_link::{MAX_SMALL_MESSAGE_BYTES, RunningClock};
use jovial_proto::control::Topology;
use jovial_types::{ClusterVersion, GroupId, NodeId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::chunks::Chunk;
pub(crate) use self::class::is_large_message;
use self::class::{Channel, classify_message};
use self::grid::Grid;
use self::link::{CONGESTION_DELAY, Link};
use self::link_monitor::{LinkMonitor, PING_INTERVAL};
use self::losses::PathFailure;
use crate::replica::NodeConfig;
use crate::{Input, Monotonic, Output, PeerMessage, PlaneKind};

/// After this long, beyond the wait of a long poll, a short forwarded request or its reply counts as lost.
pub(crate) const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// The most that it is awaited if either may be large. Nobody waits for an older message, so a link's queue drops it.
pub(crate) const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);
/// How often the path to a node that owes a reply is probed, from this long after the request.
pub(crate) const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The nodes that each ping of a suspected link tries as its detour.
const CANDIDATES_PER_PING: usize = 2;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RoutingMessage {
    Envelope(Box<Envelope>),
    /// Has the sender's running time in milliseconds, which its `Pong` returns by the same path. One
    /// in transit has no answer: it only makes each hop ping its link.
    Ping(u64),
    Pong(u64),
    Chunk(Chunk),
    /// Asks for the credit of all earlier messages on the link.
    Marker {
        position: u64,
        is_urgent: bool,
    },
    /// Answers the `Marker` with the same fields.
    Credit {
        position: u64,
        is_urgent: bool,
    },
    /// The sender may have lost messages between the recipient and this node, which may be the sender.
    Loss(NodeId),
    /// The sender's link to this node has a fault, so the recipient should use its own.
    Bypass(NodeId),
}

impl RoutingMessage {
    /// An envelope is not: a ping that takes a detour would be deferred twice in each direction.
    pub(crate) fn is_deferrable(&self) -> bool {
        match self {
            Self::Ping(_) | Self::Pong(_) | Self::Bypass(_) => true,
            Self::Marker { is_urgent, .. } | Self::Credit { is_urgent, .. } => !is_urgent,
            _ => false,
        }
    }
}

/// A message that passes through planes other than its sender and its recipient.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub(crate) origin: NodeId,
    destination: NodeId,
    plane: PlaneKind,
    /// It takes the ordinary path of the grid, and no detour.
    is_in_transit: bool,
    pub(crate) message: PeerMessage,
}

impl Envelope {
    fn new(origin: NodeId, destination: NodeId, plane: PlaneKind, message: PeerMessage) -> Self {
        Self { origin, destination, plane, is_in_transit: false, message }
    }
}

impl From<Envelope> for PeerMessage {
    fn from(envelope: Envelope) -> Self {
        Self::Routing(RoutingMessage::Envelope(Box::new(envelope)))
    }
}

/// One plane's routes to other nodes. The plane passes every input through it, and then every output.
#[derive(Debug)]
pub(crate) struct Routes {
    node: NodeId,
    plane: PlaneKind,
    seed: u64,
    links: BTreeMap<NodeId, Link>,
    grid: Grid,
    min_hub_node_count: usize,
    /// That of `grid`.
    topology_version: Option<u64>,
    cluster_version: ClusterVersion,
    /// By destination, for those that are no neighbors.
    intermediate_nodes: FxHashMap<NodeId, NodeId>,
    clock: RunningClock,
    /// Messages that may leave, in order.
    outgoing: Vec<Output>,
    /// The nodes that this plane may have lost messages to or from.
    losses: Vec<NodeId>,
    congestion: Congestion,
}

/// What a backlog on the links means for the replicas.
#[derive(Debug, Default)]
pub struct Congestion {
    /// The nodes whose links have run out of credit, so that their round trips include this node's load.
    pub saturated_links: Vec<NodeId>,
    /// The nodes whose chunks have arrived. Their keepalives may be behind further ones.
    pub chunk_senders: Vec<NodeId>,
    /// The groups and followers whose appends have waited long.
    pub appends: Vec<(GroupId, NodeId)>,
}

impl Routes {
    pub fn new(config: &NodeConfig, plane: PlaneKind, now: Monotonic) -> Self {
        Self {
            node: config.node,
            plane,
            seed: config.seed,
            links: BTreeMap::new(),
            grid: Grid::default(),
            min_hub_node_count: config.min_hub_node_count,
            topology_version: None,
            cluster_version: ClusterVersion::OLDEST,
            intermediate_nodes: FxHashMap::default(),
            clock: RunningClock::new(PING_INTERVAL, now),
            outgoing: Vec::new(),
            losses: Vec::new(),
            congestion: Congestion::default(),
        }
    }

    /// Returns whether the direct link to `node` fails.
    pub fn is_suspected(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.monitor.is_suspected())
    }

    /// Returns whether `node` answers through a detour.
    pub fn has_detour(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.monitor.get_detour().is_some())
    }

    /// Returns whether the path to `node` is so slow that a near node would be a better detour.
    pub fn is_slow(&self, node: NodeId) -> bool {
        let now = self.clock.running_time();
        self.links.get(&node).is_some_and(|link| link.monitor.is_slower_than(now, Duration::ZERO))
    }

    /// Returns whether no path to `node` works.
    pub fn is_unreachable(&self, node: NodeId) -> bool {
        self.is_suspected(node) && !self.has_detour(node)
    }

    /// Returns whether the plane should refuse requests that would add much to the queue for `node`.
    pub fn is_backlogged(&self, node: NodeId) -> bool {
        let Some(link) = self.links.get(&node) else { return false };
        let hop = link.monitor.get_detour().or(link.overflow_hop).unwrap_or(node);
        self.links.get(&hop).is_some_and(Link::is_backlogged)
    }

    /// Returns whether a message has lately waited long in the queue of the link to `node`.
    pub fn was_congested(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.was_congested(self.clock.running_time()))
    }

    /// Returns the input for the plane, if `input` has one. Losses are left to [`Self::poll`].
    pub fn filter_input(&mut self, now: Monotonic, input: Input) -> Option<Input> {
        self.clock.advance(now);
        self.handle_input(input)
    }

    fn handle_input(&mut self, input: Input) -> Option<Input> {
        match input {
            Input::Peer { from, message: PeerMessage::Routing(message) } => {
                self.handle_message((from, from), message)
            }
            Input::PeerMessagesLost { node } => {
                if self.links.get_mut(&node).is_some_and(|link| {
                    link.loss_notices.record_reset(self.node);
                    link.queue.reset()
                }) {
                    self.send_through(node, node, RoutingMessage::Loss(self.node));
                }
                // The dials of a suspected link with a detour keep failing, and lose nothing.
                if !self.links.get(&node).is_some_and(|link| link.monitor.is_bypassed()) {
                    self.report_connection_loss(node);
                }
                self.report_indirect_loss(node, PathFailure::Dropped);
                None
            }
            Input::PeerDisconnected { node } => {
                self.suspect_link(node);
                Some(input)
            }
            input => Some(input),
        }
    }

    /// Avoids the link to `node` until it answers a ping.
    pub fn suspect_link(&mut self, node: NodeId) {
        let now = self.clock.running_time();
        if node != self.node && self.get_monitor(node).suspect(now) {
            self.report_connection_loss(node);
            self.report_indirect_loss(node, PathFailure::Stalled);
        }
    }

    /// `via` is the last hop of `message`, which is `from` on a direct link.
    fn handle_message(
        &mut self,
        (from, via): (NodeId, NodeId),
        message: RoutingMessage,
    ) -> Option<Input> {
        let now = self.clock.running_time();
        match message {
            RoutingMessage::Envelope(envelope) if envelope.is_in_transit => {
                return self.handle_transit(envelope);
            }
            RoutingMessage::Envelope(envelope) => return self.handle_envelope(via, *envelope),
            RoutingMessage::Chunk(chunk) => {
                self.congestion.chunk_senders.push(from);
                let (plane, message) = self.get_link(from).0.reassembly.add_chunk(now, chunk)?;
                if plane == self.plane {
                    return self.handle_input(Input::Peer { from, message });
                }
                self.pass_to_other_plane(Envelope::new(from, self.node, plane, message));
            }
            RoutingMessage::Marker { position, is_urgent } => {
                self.send_through(from, from, RoutingMessage::Credit { position, is_urgent })
            }
            RoutingMessage::Credit { position, .. } => {
                let (link, outgoing) = self.get_link(from);
                link.queue.handle_credit(now, position, outgoing);
            }
            RoutingMessage::Loss(node) => self.losses.push(node),
            RoutingMessage::Bypass(node) => self.handle_bypass(node),
            RoutingMessage::Ping(sent_millis) => {
                self.send_through(via, from, RoutingMessage::Pong(sent_millis))
            }
            RoutingMessage::Pong(sent_millis) => {
                let (sent_at, was_unreachable) =
                    (Duration::from_millis(sent_millis), self.is_unreachable(from));
                if via == from {
                    self.get_monitor(from).record_pong(now, sent_at);
                } else if self.get_monitor(from).record_detour(now, via, sent_at) {
                    tracing::info!(peer = %from, %via, plane = ?self.plane, "routing around a link");
                    self.losses.extend(was_unreachable.then_some(from));
                }
                self.repeat_loss_notices((from, via), sent_at);
            }
        }
        None
    }

    fn handle_envelope(&mut self, via: NodeId, envelope: Envelope) -> Option<Input> {
        let Envelope { origin, destination, plane, .. } = envelope;
        if destination != self.node {
            match origin == self.node {
                true => self.route_message(destination, plane, envelope.message),
                false => self.pass_to_destination(envelope),
            }
            return None;
        }
        if let PeerMessage::Routing(message) = envelope.message {
            return self.handle_message((origin, via), message);
        }
        if via != self.node {
            let now = self.clock.running_time();
            self.get_monitor(origin).record_peer_detour(now, via);
        }
        if plane != self.plane {
            self.pass_to_other_plane(envelope);
            return None;
        }
        Some(Input::Peer { from: origin, message: envelope.message })
    }

    fn pass_to_other_plane(&mut self, envelope: Envelope) {
        let (to, plane) = (self.node, envelope.plane);
        self.outgoing.push(Output::Send { to, plane, message: envelope.into() });
    }

    /// Passes on another node's message. It cannot hold the origin back, so it reports what it drops.
    fn pass_to_destination(&mut self, envelope: Envelope) {
        let Envelope { origin, destination, .. } = envelope;
        let (now, plane) = (self.clock.running_time(), self.plane);
        let is_ping = matches!(envelope.message, PeerMessage::Routing(_));
        let (link, outgoing) = self.get_link(destination);
        if link.is_backlogged() && is_large_message(&envelope) {
            return self.report_dropped_message(origin, destination);
        }
        link.origins.extend((!is_ping).then_some((origin, now)));
        let message = envelope.into();
        let class = classify_message(&message);
        link.queue.send_message(now, (plane, message), class, outgoing);
    }

    /// Has each link of the path to `node` pinged, even if it carries nothing else.
    pub fn probe_path(&mut self, node: NodeId) {
        let now = self.clock.running_time();
        let message = PeerMessage::Routing(RoutingMessage::Ping(now.as_millis() as u64));
        match self.find_transit_node(node, &message, None) {
            Some(via) => {
                let sent_at = self.get_link(via).0.destinations.get(&node).copied();
                if sent_at.is_none_or(|sent_at| now >= sent_at + PROBE_INTERVAL) {
                    self.route_message(node, self.plane, message);
                }
            }
            None => self.get_monitor(node).is_used = true,
        }
    }

    /// Returns the link to `node`, and where its messages go when they leave.
    fn get_link(&mut self, node: NodeId) -> (&mut Link, &mut Vec<Output>) {
        let create_link = || Link::new(self.clock.running_time(), node, self.plane, self.seed);
        let link = self.links.entry(node).or_insert_with(create_link);
        link.queue.cluster_version = self.cluster_version;
        (link, &mut self.outgoing)
    }

    fn get_monitor(&mut self, node: NodeId) -> &mut LinkMonitor {
        &mut self.get_link(node).0.monitor
    }

    /// Checks the links, and returns the nodes that the plane may have lost messages to or from. Call it
    /// at the start of each poll. `get_leader` returns a group's leader, as this node knows it.
    pub fn poll(
        &mut self,
        now: Monotonic,
        topology: &Topology,
        get_leader: impl Fn(GroupId) -> Option<NodeId>,
    ) -> Vec<NodeId> {
        let (now, mut pings, mut timeouts) = (self.clock.advance(now), Vec::new(), Vec::new());
        self.cluster_version = topology.get_cluster_version();
        self.follow_topology(topology);
        for (node, link) in &mut self.links {
            if let Some(failure) = link.monitor.check_timeouts(now) {
                tracing::debug!(peer = %node, plane = ?self.plane, "suspecting a link");
                timeouts.push((*node, failure));
                // The path that has timed out may be the one through `overflow_hop`.
                (link.congested_at, link.overflow_hop) = (None, None);
            }
            // A removed node stays suspected, since a route may still name it.
            if link
                .monitor
                .is_ping_due(now, link.queue.is_active() || !link.loss_notices.is_empty())
                && (link.monitor.is_used || topology.get_node(*node).is_some())
            {
                link.monitor.begin_ping(now);
                pings.push(*node);
                let groups =
                    link.review_queue(now, topology, |group| get_leader(group) == Some(self.node));
                self.congestion.appends.extend(groups.into_iter().map(|group| (group, *node)));
                if std::mem::take(&mut link.queue.has_lacked_credit) {
                    self.congestion.saturated_links.push(*node);
                }
                link.queue.send_periodic_marker(now, &mut self.outgoing);
            }
        }
        for (peer, failure) in timeouts {
            self.report_own_loss(peer, failure);
            if self.is_suspected(peer) {
                self.report_indirect_loss(peer, PathFailure::Stalled);
            }
        }
        for peer in pings {
            self.announce_fault(peer);
            self.get_link(peer).0.overflow_hop = self.choose_overflow_hop(now, peer, topology);
            for via in self.list_ping_paths(now, peer, topology) {
                self.send_through(via, peer, RoutingMessage::Ping(now.as_millis() as u64));
            }
        }
        std::mem::take(&mut self.losses)
    }

    /// Call it after [`Self::poll`].
    pub fn take_congested_appends(&mut self) -> Congestion {
        std::mem::take(&mut self.congestion)
    }

    /// Returns a node whose link has had no congestion, if that of `peer` has.
    fn choose_overflow_hop(
        &self,
        now: Duration,
        peer: NodeId,
        topology: &Topology,
    ) -> Option<NodeId> {
        let was_congested = |node| self.links.get(&node).is_some_and(|it| it.was_congested(now));
        let mut nodes = topology.nodes.iter().map(|entry| entry.id);
        was_congested(peer).then(|| {
            nodes.find(|node| {
                *node != self.node && !was_congested(*node) && !self.is_suspected(*node)
            })
        })?
    }

    /// Returns the first hop of each path on which `peer` is pinged.
    fn list_ping_paths(&mut self, now: Duration, peer: NodeId, topology: &Topology) -> Vec<NodeId> {
        let (mut paths, monitor) = (vec![peer], &self.links[&peer].monitor);
        paths.extend(monitor.list_intermediate_nodes());
        if monitor.is_slower_than(now, Duration::ZERO) {
            let nodes = topology.nodes.iter().map(|entry| entry.id);
            let candidates = Vec::from_iter(nodes.filter(|node| {
                *node != self.node && !paths.contains(node) && !self.is_suspected(*node)
            }));
            let start = monitor.ping_count() * CANDIDATES_PER_PING;
            let indexes = start..start + candidates.len().min(CANDIDATES_PER_PING);
            paths.extend(indexes.map(|index| candidates[index % candidates.len()]));
        }
        paths
    }

    /// Sends `message` to `destination` through `via`, or directly if they are equal.
    fn send_through(&mut self, via: NodeId, destination: NodeId, message: RoutingMessage) {
        let (mut message, plane) = (PeerMessage::Routing(message), self.plane);
        if via != destination {
            message = Envelope::new(self.node, destination, plane, message).into();
        }
        self.outgoing.push(Output::Send { to: via, plane, message });
    }

    /// Passes a message from this node to the link of its next hop.
    fn route_message(&mut self, destination: NodeId, plane: PlaneKind, message: PeerMessage) {
        let (now, origin, own_plane) = (self.clock.running_time(), self.node, self.plane);
        // Only the messages between data planes take their links.
        if (own_plane, plane) == (PlaneKind::Data, PlaneKind::Control) {
            return self.pass_to_other_plane(Envelope::new(origin, destination, plane, message));
        }
        let class = classify_message(&message);
        if let Some(via) = self.find_transit_node(destination, &message, class) {
            let envelope = Envelope { origin, destination, plane, is_in_transit: true, message };
            return self.send_in_transit(via, Box::new(envelope), class);
        }
        let (link, outgoing) = self.get_link(destination);
        link.monitor.is_used = true;
        let mut via = link.monitor.get_detour();
        if matches!(class, Some((Channel::Requests(_), bytes)) if bytes > MAX_SMALL_MESSAGE_BYTES)
            && let (None, Some(hop)) = (via, link.overflow_hop)
        {
            link.monitor.watch_path(now, hop, now + CONGESTION_DELAY);
            via = Some(hop);
        }
        let Some(via) = via.filter(|_| !matches!(message, PeerMessage::Replica(_))) else {
            return link.queue.send_message(now, (plane, message), class, outgoing);
        };
        let message = Envelope::new(origin, destination, plane, message).into();
        let (link, outgoing) = self.get_link(via);
        link.queue.send_message(now, (own_plane, message), class, outgoing);
    }

    /// Replaces the messages of `outputs` with those that may leave now, each addressed to its next hop.
    /// Call it once at the end of each poll, with all outputs since the previous one.
    pub fn route_outputs(&mut self, outputs: &mut Vec<Output>) {
        for output in outputs.drain(..) {
            match output {
                Output::Send { to, plane, message } if to != self.node => {
                    self.route_message(to, plane, message)
                }
                output => self.outgoing.push(output),
            }
        }
        std::mem::swap(outputs, &mut self.outgoing);
    }
}
