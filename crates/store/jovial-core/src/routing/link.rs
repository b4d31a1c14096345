//! All that a plane keeps about its direct link to one node.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::control::Topology;
use jovial_types::{GroupId, NodeId};

use super::TRANSFER_TIMEOUT;
use super::chunks::Reassembly;
use super::class::Channel;
use super::link_monitor::LinkMonitor;
use super::losses::LossNotices;
use super::send_queue::SendQueue;
use crate::PlaneKind;

/// A link that answers its pings is *congested* once a message has waited in its queue for this long.
pub const CONGESTION_DELAY: Duration = Duration::from_secs(1);
/// For this long afterwards, large requests and replies avoid it.
const CONGESTION_MEMORY: Duration = Duration::from_secs(10);
/// With more requests and replies in its queue, a link is *backlogged*.
const MAX_REQUEST_BYTES: usize = 16 << 20;

#[derive(Debug)]
pub struct Link {
    pub monitor: LinkMonitor,
    pub queue: SendQueue,
    pub reassembly: Reassembly,
    /// The nodes whose messages this one has passed on to the link, and when it last did.
    pub origins: BTreeMap<NodeId, Duration>,
    /// The nodes that this one has sent messages to in transit through the peer, and when it last did.
    pub destinations: BTreeMap<NodeId, Duration>,
    pub loss_notices: LossNotices,
    pub congested_at: Option<Duration>,
    /// The node through which large requests and replies avoid the congestion.
    pub overflow_hop: Option<NodeId>,
    /// Until then, messages for the peer do not pass through their intermediate node.
    pub bypassed_until: Duration,
}

impl Link {
    pub fn new(now: Duration, peer: NodeId, plane: PlaneKind, seed: u64) -> Self {
        Self {
            monitor: LinkMonitor::new(now),
            queue: SendQueue::new(peer, plane, seed),
            reassembly: Reassembly::default(),
            origins: BTreeMap::new(),
            destinations: BTreeMap::new(),
            loss_notices: LossNotices::default(),
            congested_at: None,
            overflow_hop: None,
            bypassed_until: Duration::ZERO,
        }
    }

    pub fn is_backlogged(&self) -> bool {
        self.queue.request_bytes() > MAX_REQUEST_BYTES
    }

    pub fn was_congested(&self, now: Duration) -> bool {
        self.congested_at.is_some_and(|congested_at| now < congested_at + CONGESTION_MEMORY)
    }

    /// Returns whether another path is better. Load that slows every link is no fault.
    pub fn has_fault(&self, now: Duration) -> bool {
        self.monitor.is_suspected()
            || self.monitor.get_detour().is_some()
            || self.was_congested(now)
    }

    /// Drops what nobody waits for any more. Returns the groups whose appends are congested.
    pub fn review_queue(
        &mut self,
        now: Duration,
        topology: &Topology,
        is_leader: impl Fn(GroupId) -> bool,
    ) -> Vec<GroupId> {
        self.reassembly.expire_messages(now);
        for nodes in [&mut self.origins, &mut self.destinations] {
            nodes.retain(|_, sent_at| now < *sent_at + TRANSFER_TIMEOUT);
        }
        self.queue.retain_messages(|channel, queued_at| match channel {
            Channel::Appends(group) => is_leader(group),
            _ => now < queued_at + TRANSFER_TIMEOUT,
        });
        let (since, mut groups) = (now.saturating_sub(CONGESTION_DELAY), Vec::new());
        for channel in self.queue.iter_delayed_channels(since) {
            if !self.monitor.is_suspected() {
                self.congested_at = Some(now);
            }
            if let Channel::Appends(group) = channel {
                groups.push(group);
            }
        }
        // A link that has just lost its bandwidth has its backlog in the network.
        if self.queue.is_blocked_since(since) {
            groups.extend(topology.groups.iter().map(|it| it.group).filter(|it| is_leader(*it)));
        }
        groups
    }
}
