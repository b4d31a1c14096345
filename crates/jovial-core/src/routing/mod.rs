//! Carries a plane's messages around links that fail or are slow.
//!
//! Each link that is in use is pinged. While one is *suspected*, or much slower than a path through
//! another node, messages for the node at its end take that path, a *detour*. Raft's messages take none:
//! a follower that is cut off from its leader only falls behind.
//!
//! A link that has stalled behind large messages is compared with the others, so that the replicas can
//! replace a leader with low bandwidth, and large messages can take a detour that has more.
//!
//! A message is never duplicated, and passes at most one other node.

mod bandwidth;
mod link_monitor;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use jovial_link::RunningClock;
use jovial_proto::control::Topology;
use jovial_types::NodeId;
use serde::{Deserialize, Serialize};

use self::bandwidth::{BandwidthProbe, Stall};
use self::link_monitor::{LinkMonitor, PING_INTERVAL};
use crate::replica::ReplicaHost;
use crate::{Input, LARGE_MESSAGE_BYTES, Monotonic, Output, PeerMessage, PlaneKind};

/// After this long, beyond the wait of a long poll, a forwarded request or its reply counts as lost.
pub(crate) const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// The nodes that each ping of a suspected link tries as its detour.
const CANDIDATES_PER_PING: usize = 2;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RoutingMessage {
    Envelope(Box<Envelope>),
    /// Has the sender's running time in milliseconds, which its `Pong` returns by the same path.
    Ping(u64),
    Pong(u64),
    /// The sender is receiving a large message from the recipient. Has the bytes since the last notice.
    LinkBusy(usize),
    /// Delays the next `Ping`, which thereby measures the link's bandwidth.
    Padding(Bytes),
    /// Takes a detour whose first hop is much faster than the direct link, which carries these bytes per second.
    CheckBandwidth(u64),
    /// Answers it by the same path, if the second hop is as fast.
    ConfirmBandwidth,
}

pub(crate) fn is_large_message(message: &impl Serialize) -> bool {
    postcard::experimental::serialized_size(message).is_ok_and(|it| it >= LARGE_MESSAGE_BYTES)
}

/// A message that passes through planes other than its sender and its recipient.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    origin: NodeId,
    destination: NodeId,
    plane: PlaneKind,
    pub(crate) message: PeerMessage,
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
    links: BTreeMap<NodeId, LinkMonitor>,
    clock: RunningClock,
    /// Messages whose next hop is chosen.
    outgoing: Vec<Output>,
    /// The nodes that this plane may have lost messages to or from.
    losses: Vec<NodeId>,
    /// The links that had stalled at their latest ping.
    stalls: Vec<(NodeId, Stall)>,
}

impl Routes {
    pub fn new(node: NodeId, plane: PlaneKind, now: Monotonic) -> Self {
        Self {
            node,
            plane,
            links: BTreeMap::new(),
            clock: RunningClock::new(PING_INTERVAL, now),
            outgoing: Vec::new(),
            losses: Vec::new(),
            stalls: Vec::new(),
        }
    }

    /// Returns whether the direct link to `node` fails.
    pub fn is_suspected(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(LinkMonitor::is_suspected)
    }

    /// Returns whether `node` answers through a detour.
    pub fn has_detour(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.get_detour().is_some())
    }

    /// Returns whether large messages for `node` take a detour too.
    pub fn has_detour_for_large_messages(&self, node: NodeId) -> bool {
        self.get_large_message_hop(node) != node
    }

    /// Returns the next hop of a large message for `node`.
    pub fn get_large_message_hop(&self, node: NodeId) -> NodeId {
        let link = self.links.get(&node).filter(|link| !link.is_detour_for_small_messages());
        link.and_then(LinkMonitor::get_detour).unwrap_or(node)
    }

    /// Returns whether no path to `node` works.
    pub fn is_unreachable(&self, node: NodeId) -> bool {
        self.is_suspected(node) && !self.has_detour(node)
    }

    /// Returns the input for the plane, if `input` has one. Losses are left to [`Self::poll`].
    pub fn filter_input(&mut self, input: Input) -> Option<Input> {
        match input {
            Input::Peer { from, message: PeerMessage::Routing(message) } => {
                self.handle_message((from, from), message)
            }
            // The dials of a suspected link with a detour keep failing, and lose nothing.
            Input::PeerMessagesLost { node } => {
                let is_bypassed = self.is_suspected(node) && self.has_detour(node);
                if !is_bypassed {
                    self.record_connection_loss(node);
                }
                None
            }
            Input::PeerDisconnected { node } => {
                let now = self.clock.running_time();
                if self.get_link(node).suspect(now) {
                    self.record_connection_loss(node);
                }
                Some(input)
            }
            Input::PeerLinkBusy { node, byte_count } => {
                let now = self.clock.running_time();
                self.get_link(node).record_busy_link(now, byte_count);
                if let Some(byte_count) = self.get_link(node).begin_busy_notice(now, byte_count) {
                    self.send_through(node, node, RoutingMessage::LinkBusy(byte_count));
                }
                Some(input)
            }
            input => Some(input),
        }
    }

    /// Records a loss for `node`, and for each node whose messages pass through it.
    fn record_connection_loss(&mut self, node: NodeId) {
        let affected = self.links.iter().filter_map(|(peer, link)| {
            link.list_intermediate_nodes().any(|via| via == node).then_some(*peer)
        });
        self.losses.extend(affected.chain([node]));
    }

    /// `via` is the last hop of `message`, which is `from` on a direct link.
    fn handle_message(
        &mut self,
        (from, via): (NodeId, NodeId),
        message: RoutingMessage,
    ) -> Option<Input> {
        let now = self.clock.running_time();
        match message {
            RoutingMessage::Envelope(envelope) => return self.handle_envelope(via, *envelope),
            RoutingMessage::Ping(sent_millis) => {
                self.send_through(via, from, RoutingMessage::Pong(sent_millis))
            }
            RoutingMessage::LinkBusy(byte_count) => {
                self.get_link(from).record_busy_link(now, byte_count);
                return Some(Input::PeerLinkBusy { node: from, byte_count });
            }
            RoutingMessage::Padding(_) => {}
            RoutingMessage::CheckBandwidth(bytes_per_sec) => {
                let stall =
                    Stall { started_at: Duration::ZERO, bytes_per_sec: bytes_per_sec as f64 };
                if self.compare_link(via, stall) {
                    self.send_through(via, from, RoutingMessage::ConfirmBandwidth);
                }
            }
            RoutingMessage::ConfirmBandwidth => self.get_link(from).confirm_detour_bandwidth(via),
            RoutingMessage::Pong(sent_millis) if via == from => {
                self.get_link(from).record_pong(now, Duration::from_millis(sent_millis))
            }
            RoutingMessage::Pong(sent_millis) => {
                let was_unreachable = self.is_unreachable(from);
                if self.get_link(from).record_detour(now, via, Duration::from_millis(sent_millis)) {
                    tracing::info!(peer = %from, %via, plane = ?self.plane, "routing around a link");
                    self.losses.extend(was_unreachable.then_some(from));
                }
            }
        }
        None
    }

    fn handle_envelope(&mut self, via: NodeId, envelope: Envelope) -> Option<Input> {
        let Envelope { origin, destination, plane, .. } = envelope;
        if destination != self.node {
            let (to, plane, message) = match origin == self.node {
                true => self.route_message(destination, plane, envelope.message),
                false => (destination, self.plane, envelope.into()),
            };
            self.outgoing.push(Output::Send { to, plane, message });
            return None;
        }
        if let PeerMessage::Routing(message) = envelope.message {
            return self.handle_message((origin, via), message);
        }
        if via != self.node {
            let now = self.clock.running_time();
            self.get_link(origin).record_peer_detour(now, via);
        }
        if plane != self.plane {
            self.outgoing.push(Output::Send { to: self.node, plane, message: envelope.into() });
            return None;
        }
        Some(Input::Peer { from: origin, message: envelope.message })
    }

    fn get_link(&mut self, node: NodeId) -> &mut LinkMonitor {
        self.links.entry(node).or_insert_with(|| LinkMonitor::new(self.clock.running_time()))
    }

    /// Checks the links, and returns the nodes that the plane may have lost messages to or from. Call it
    /// at the start of each poll.
    pub fn poll(&mut self, now: Monotonic, topology: &Topology) -> Vec<NodeId> {
        let (now, mut pings) = (self.clock.advance(now), Vec::new());
        for (node, link) in &mut self.links {
            if link.check_timeouts(now) {
                tracing::debug!(peer = %node, plane = ?self.plane, "suspecting a link");
                self.losses.push(*node);
            }
            // A removed node stays suspected, since a route may still name it.
            if link.is_ping_due(now) && (link.is_used || topology.get_node(*node).is_some()) {
                link.begin_ping(now);
                pings.push(*node);
                self.stalls.extend(link.detect_stall(now).map(|it| (*node, it)));
            }
        }
        for peer in pings {
            for via in self.list_ping_paths(now, peer, topology) {
                self.send_through(via, peer, RoutingMessage::Ping(now.as_millis() as u64));
            }
        }
        for (peer, stall) in self.stalls.clone() {
            if let Some(via) = self.links[&peer].get_detour()
                && self.links[&peer].is_detour_for_small_messages()
                && stall.bytes_per_sec > 0.0
                && self.compare_link(via, stall)
            {
                self.send_through(
                    via,
                    peer,
                    RoutingMessage::CheckBandwidth(stall.bytes_per_sec as u64),
                );
            }
        }
        std::mem::take(&mut self.losses)
    }

    /// Tells `host` of the links that have stalled, and of the faster ones. Call it after [`Self::poll`].
    pub fn report_stalled_links(&mut self, host: &mut ReplicaHost) {
        for (node, stall) in std::mem::take(&mut self.stalls) {
            host.handle_stalled_link(node, |other| self.compare_link(other, stall));
        }
    }

    /// Returns whether the link to `node` is known to be much faster than the one that has
    /// `stall`. Probes it if that is due.
    fn compare_link(&mut self, node: NodeId, stall: Stall) -> bool {
        let (now, plane) = (self.clock.running_time(), self.plane);
        let link = self.get_link(node);
        if !link.is_probe_due(now, stall) {
            return link.is_faster_than(now, stall.bytes_per_sec);
        }
        link.begin_ping(now);
        let probe = link.probe.insert(BandwidthProbe::new(now, stall.bytes_per_sec));
        let build_output = |padding| {
            let message = PeerMessage::Routing(RoutingMessage::Padding(padding));
            Output::Send { to: node, plane, message }
        };
        // This poll may have queued a ping already.
        let padding = probe.list_padding().map(build_output);
        self.outgoing.splice(..0, padding);
        self.send_through(node, node, RoutingMessage::Ping(now.as_millis() as u64));
        false
    }

    /// Returns the first hop of each path on which `peer` is pinged.
    fn list_ping_paths(&mut self, now: Duration, peer: NodeId, topology: &Topology) -> Vec<NodeId> {
        let mut paths = vec![peer];
        paths.extend(self.links[&peer].list_intermediate_nodes());
        if self.links[&peer].is_slower_than(now, Duration::ZERO) {
            let nodes = topology.nodes.iter().map(|entry| entry.id);
            let candidates = Vec::from_iter(nodes.filter(|node| {
                *node != self.node && !paths.contains(node) && !self.is_suspected(*node)
            }));
            let start = self.links[&peer].ping_count() * CANDIDATES_PER_PING;
            let indexes = start..start + candidates.len().min(CANDIDATES_PER_PING);
            paths.extend(indexes.map(|index| candidates[index % candidates.len()]));
        }
        paths
    }

    /// Sends `message` to `destination` through `via`, or directly if they are equal.
    fn send_through(&mut self, via: NodeId, destination: NodeId, message: RoutingMessage) {
        let (mut message, plane) = (PeerMessage::Routing(message), self.plane);
        if via != destination {
            message = Envelope { origin: self.node, destination, plane, message }.into();
        }
        self.outgoing.push(Output::Send { to: via, plane, message });
    }

    /// Returns the next hop of a message from this node, and what to send to it.
    fn route_message(
        &mut self,
        destination: NodeId,
        plane: PlaneKind,
        message: PeerMessage,
    ) -> (NodeId, PlaneKind, PeerMessage) {
        let origin = self.node;
        // Only the messages between data planes take their links.
        if (self.plane, plane) == (PlaneKind::Data, PlaneKind::Control) {
            return (origin, plane, Envelope { origin, destination, plane, message }.into());
        }
        let link = self.get_link(destination);
        link.is_used = true;
        let takes_detour = |_: &NodeId| match &message {
            PeerMessage::Replica(message) => message.is_relayable(),
            _ => !link.is_detour_for_small_messages() || !is_large_message(&message),
        };
        match link.get_detour().filter(takes_detour) {
            Some(via) => (via, self.plane, Envelope { origin, destination, plane, message }.into()),
            None => (destination, plane, message),
        }
    }

    /// Addresses each message of `outputs` to its next hop, and adds the pings and the messages that pass
    /// through. Call it once at the end of each poll, with all outputs since the previous one.
    pub fn route_outputs(&mut self, outputs: &mut Vec<Output>) {
        for output in outputs.iter_mut() {
            if let Output::Send { to, plane, message } = output
                && *to != self.node
            {
                let placeholder = PeerMessage::Routing(RoutingMessage::Ping(0));
                let original = std::mem::replace(message, placeholder);
                (*to, *plane, *message) = self.route_message(*to, *plane, original);
            }
        }
        outputs.append(&mut self.outgoing);
    }
}
