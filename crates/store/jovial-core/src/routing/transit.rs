//! Sends short messages between data planes over the links of the grid, so that they share packets.
//!
//! A message for a node that is no neighbor is in *transit* through their intermediate node. That path is
//! used only while both of its links are free of faults. Otherwise the two ends *bypass* it and use their
//! direct link, with its pings and detours. A fault therefore costs links, but has no other rules.

use std::time::Duration;

use jovial_link::MAX_SMALL_MESSAGE_BYTES;
use jovial_proto::control::Topology;
use jovial_types::NodeId;

use super::class::{Channel, classify_message};
use super::{Envelope, Grid, Routes, RoutingMessage};
use crate::{Input, PeerMessage, PlaneKind};

/// How long a `Bypass` counts. It is repeated with each ping of the faulty link.
const BYPASS_DURATION: Duration = Duration::from_secs(1);

impl Routes {
    pub fn grid(&self) -> &Grid {
        &self.grid
    }

    /// Returns whether nodes reach the timeline through hubs. Otherwise they have links to all its replicas.
    pub fn has_hubs(&self) -> bool {
        !self.grid.is_empty() && self.grid.node_count() >= self.min_hub_node_count
    }

    /// A control plane has little traffic, and its grid stays empty.
    pub(super) fn follow_topology(&mut self, topology: &Topology) {
        if self.plane == PlaneKind::Data
            && self.topology_version.replace(topology.version) != Some(topology.version)
        {
            self.grid = Grid::new(topology);
            let find_hop = |node| Some((node, self.grid.find_intermediate_node(self.node, node)?));
            self.intermediate_nodes = self.grid.iter_nodes().filter_map(find_hop).collect();
        }
    }

    /// Returns whether the grid has a link to `node`, or there is no grid.
    pub fn is_neighbor(&self, node: NodeId) -> bool {
        !self.intermediate_nodes.contains_key(&node)
    }

    pub fn has_link_fault(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.has_fault(self.clock.running_time()))
    }

    /// Returns the node that takes `message` to `destination`, or `None` if it takes the direct link or
    /// a detour. A large message fills its own packets, and the other channels must stay in order.
    pub(super) fn find_transit_node(
        &self,
        destination: NodeId,
        message: &PeerMessage,
        class: Option<(Channel, usize)>,
    ) -> Option<NodeId> {
        let (via, now) = (*self.intermediate_nodes.get(&destination)?, self.clock.running_time());
        let is_short =
            matches!(class, None | Some((Channel::Requests(_), ..=MAX_SMALL_MESSAGE_BYTES)));
        let is_bypassed = (self.links.get(&destination))
            .is_some_and(|link| now < link.bypassed_until || link.has_fault(now));
        let is_direct = match message {
            PeerMessage::Replica(_) => true,
            PeerMessage::Timeline(_) => !self.has_hubs(),
            _ => false,
        };
        (is_short && !is_direct && !is_bypassed && !self.has_link_fault(via)).then_some(via)
    }

    pub(super) fn send_in_transit(
        &mut self,
        hop: NodeId,
        envelope: Box<Envelope>,
        class: Option<(Channel, usize)>,
    ) {
        let (now, plane) = (self.clock.running_time(), self.plane);
        let (link, outgoing) = self.get_link(hop);
        link.monitor.is_used = true;
        match envelope.destination == hop {
            true => link.origins.insert(envelope.origin, now),
            false => link.destinations.insert(envelope.destination, now),
        };
        let message = PeerMessage::Routing(RoutingMessage::Envelope(envelope));
        link.queue.send_message(now, (plane, message), class, outgoing);
    }

    /// Returns the input for the plane, if this node is the destination.
    pub(super) fn handle_transit(&mut self, envelope: Box<Envelope>) -> Option<Input> {
        if envelope.destination != self.node {
            self.pass_in_transit(envelope);
            return None;
        }
        match envelope.message {
            PeerMessage::Routing(RoutingMessage::Ping(_)) => None,
            message => self.handle_input(Input::Peer { from: envelope.origin, message }),
        }
    }

    fn pass_in_transit(&mut self, envelope: Box<Envelope>) {
        let Envelope { origin, destination, .. } = *envelope;
        if self.has_link_fault(destination) {
            self.send_through(origin, origin, RoutingMessage::Bypass(destination));
        }
        if self.is_suspected(destination) {
            return self.report_dropped_message(origin, destination);
        }
        let class = classify_message(&envelope.message);
        self.send_in_transit(destination, envelope, class);
    }

    pub(super) fn handle_bypass(&mut self, node: NodeId) {
        let bypassed_until = self.clock.running_time() + BYPASS_DURATION;
        self.get_link(node).0.bypassed_until = bypassed_until;
    }

    /// Lists the nodes that reach `node` through this one.
    fn list_transit_peers(&self, node: NodeId) -> Vec<NodeId> {
        let is_peer =
            |peer: &NodeId| self.grid.find_intermediate_node(*peer, node) == Some(self.node);
        self.grid.iter_nodes().filter(is_peer).collect()
    }

    /// If the link to `node` has a fault, tells the nodes whose messages it would carry.
    pub(super) fn announce_fault(&mut self, node: NodeId) {
        if self.has_link_fault(node) {
            for peer in self.list_transit_peers(node) {
                if !self.is_suspected(peer) {
                    self.send_through(peer, peer, RoutingMessage::Bypass(node));
                }
            }
        }
    }
}
