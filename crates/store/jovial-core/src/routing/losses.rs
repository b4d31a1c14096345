//! Tells both ends of a path that it may have lost their messages.
//!
//! A gateway waits for a reply until it learns of a loss, so the node whose link fails is responsible
//! for all that it has sent there:
//!
//! | Its role on the path | Is told at once | Is told when a path to it works |
//! |---|---|---|
//! | Origin, without an intermediate node | Its own plane | The link's peer |
//! | Origin, with the link's peer as intermediate node | Its own plane, and the destination | |
//! | Intermediate node | The origin | The link's peer, which is the destination |
//!
//! Each link records the paths that it has carried, because the grid may have changed since. A notice
//! can be lost like any message, so it is repeated on each new path until the direct link has delivered it.

use std::collections::BTreeSet;
use std::mem::take;
use std::time::Duration;

use jovial_types::NodeId;

use super::{Routes, RoutingMessage};

/// What has become of the messages on a path that has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathFailure {
    /// The direct link is silent. If it answers again, it has delivered them all.
    Stalled,
    /// A connection has closed or a detour has timed out, so they may never arrive.
    Dropped,
}

/// The losses that the peer of one link may not know of.
#[derive(Debug, Default)]
pub struct LossNotices {
    /// The nodes whose messages the peer may lack. This node is one if it has sent its own.
    origins: BTreeSet<NodeId>,
    /// A direct pong confirms the delivery only if its ping is later.
    changed_at: Duration,
    /// The direct link will deliver neither the messages nor a notice.
    is_dropped: bool,
    /// The detour that has been given a notice for each of `origins`.
    sent_through: Option<NodeId>,
}

impl LossNotices {
    pub fn is_empty(&self) -> bool {
        self.origins.is_empty()
    }

    fn add_origin(&mut self, now: Duration, origin: NodeId, failure: PathFailure) {
        self.origins.insert(origin);
        (self.changed_at, self.sent_through) = (now, None);
        self.is_dropped |= failure == PathFailure::Dropped;
    }

    /// Records that the connection has closed, which tells the peer only of the messages of `own_node`.
    pub fn record_reset(&mut self, own_node: NodeId) {
        self.is_dropped |= self.origins.iter().any(|origin| *origin != own_node);
    }

    /// Returns the origins to name on the direct link, which has answered the ping of `sent_at`.
    fn confirm_direct_link(&mut self, now: Duration, sent_at: Duration) -> BTreeSet<NodeId> {
        if take(&mut self.is_dropped) {
            self.changed_at = now;
            return self.origins.clone();
        }
        if sent_at > self.changed_at {
            *self = Self::default();
        }
        BTreeSet::new()
    }

    /// Returns the origins to name through `via`, which is the detour and has answered.
    fn confirm_detour(&mut self, via: NodeId) -> BTreeSet<NodeId> {
        if self.sent_through.replace(via) == Some(via) {
            return BTreeSet::new();
        }
        self.is_dropped = false;
        self.origins.clone()
    }
}

impl Routes {
    /// Reports the messages between this node and `peer` that took the direct link or a detour.
    pub(super) fn report_own_loss(&mut self, peer: NodeId, failure: PathFailure) {
        let (now, origin) = (self.clock.running_time(), self.node);
        self.losses.push(peer);
        if let Some(link) = self.links.get_mut(&peer) {
            link.loss_notices.add_origin(now, origin, failure);
        }
    }

    /// Reports the messages on the connection to `node`, with those of each detour through that node.
    /// If the link answers again, `node` has either received this node's or seen the connection close.
    pub(super) fn report_connection_loss(&mut self, node: NodeId) {
        let affected = self.links.iter().filter_map(|(peer, link)| {
            link.monitor.list_intermediate_nodes().any(|via| via == node).then_some(*peer)
        });
        for peer in Vec::from_iter(affected) {
            self.report_own_loss(peer, PathFailure::Dropped);
        }
        self.report_own_loss(node, PathFailure::Stalled);
    }

    /// Reports the messages on the link to `node` whose path has a third node.
    pub(super) fn report_indirect_loss(&mut self, node: NodeId, failure: PathFailure) {
        let now = self.clock.running_time();
        let Some(link) = self.links.get_mut(&node) else { return };
        let (origins, destinations) = (take(&mut link.origins), take(&mut link.destinations));
        if !origins.is_empty() {
            self.announce_fault(node);
        }
        for origin in origins.into_keys() {
            match failure {
                PathFailure::Dropped => self.report_dropped_message(origin, node),
                PathFailure::Stalled => {
                    self.send_loss_notice(origin, node);
                    self.get_link(node).0.loss_notices.add_origin(now, origin, failure);
                }
            }
        }
        for destination in destinations.into_keys() {
            self.losses.push(destination);
            // It would otherwise answer through `node`, which may not have noticed the fault.
            if self.has_link_fault(node) {
                self.send_through(destination, destination, RoutingMessage::Bypass(self.node));
            }
            self.send_loss_notice(destination, self.node);
        }
    }

    /// Reports a message that this node, as the intermediate one, has not passed on.
    pub(super) fn report_dropped_message(&mut self, origin: NodeId, destination: NodeId) {
        self.send_loss_notice(origin, destination);
        self.send_loss_notice(destination, origin);
    }

    /// Tells `peer` that messages between it and `node` may be lost.
    pub(super) fn send_loss_notice(&mut self, peer: NodeId, node: NodeId) {
        let now = self.clock.running_time();
        self.get_link(peer).0.loss_notices.add_origin(now, node, PathFailure::Stalled);
        self.send_through(peer, peer, RoutingMessage::Loss(node));
    }

    /// Sends the notices that are due, after `peer` has answered the ping of `sent_at` through `via`.
    pub(super) fn repeat_loss_notices(&mut self, (peer, via): (NodeId, NodeId), sent_at: Duration) {
        let now = self.clock.running_time();
        let link = self.get_link(peer).0;
        let origins = if via == peer {
            link.loss_notices.confirm_direct_link(now, sent_at)
        } else if link.monitor.get_detour() == Some(via) {
            link.loss_notices.confirm_detour(via)
        } else {
            return;
        };
        for origin in origins {
            self.send_through(via, peer, RoutingMessage::Loss(origin));
        }
    }
}
