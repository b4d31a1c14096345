//! What all replicas of a host share: the health of this node and of its peers.

use std::collections::{BTreeMap, BTreeSet};

use jovial_types::NodeId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::message::{Incarnation, ReplicaMessage};
use super::timing::{FAILURE_TICKS, HEARTBEAT_TICKS, STABLE_TICKS};

#[derive(Default)]
struct Peer {
    /// The nodes share a group, and so exchange heartbeats.
    is_shared: bool,
    silent_ticks: u32,
    /// Its connection closed, or it reported that it does not hear this node.
    is_cut_off: bool,
    is_healthy: bool,
    /// How long it has been reachable and healthy.
    healthy_ticks: u32,
    /// The ticks for which it still counts as catching up on a group that this node leads.
    lagging_ticks: u32,
}

impl Peer {
    fn is_silent(&self) -> bool {
        self.is_shared && self.silent_ticks >= FAILURE_TICKS
    }

    fn is_reachable(&self) -> bool {
        !self.is_cut_off && !self.is_silent()
    }
}

pub struct NodeState {
    pub node: NodeId,
    pub random: ChaCha8Rng,
    pub is_shutting_down: bool,
    pub is_sync_stalled: bool,
    /// Leadership transfers that may still start in this tick, which spreads their elections out.
    pub transfer_budget: u32,
    tick_count: u64,
    peers: BTreeMap<NodeId, Peer>,
}

impl NodeState {
    pub fn new(node: NodeId, seed: u64) -> Self {
        Self {
            node,
            random: ChaCha8Rng::seed_from_u64(seed),
            is_shutting_down: false,
            is_sync_stalled: false,
            transfer_budget: 0,
            tick_count: 0,
            peers: BTreeMap::new(),
        }
    }

    pub fn draw_incarnation(&mut self) -> Incarnation {
        Incarnation(self.random.random())
    }

    /// Returns whether this node should lead groups.
    pub fn is_healthy(&self) -> bool {
        !self.is_shutting_down && !self.is_sync_stalled
    }

    pub fn is_heartbeat_tick(&self) -> bool {
        self.tick_count.is_multiple_of(u64::from(HEARTBEAT_TICKS))
    }

    pub fn is_reachable(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_none_or(Peer::is_reachable)
    }

    pub fn hears(&self, node: NodeId) -> bool {
        !self.peers.get(&node).is_some_and(Peer::is_silent)
    }

    pub fn is_peer_healthy(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.is_healthy && peer.is_reachable())
    }

    /// Returns whether `node` is healthy and has missed no more than one heartbeat.
    pub fn is_peer_responsive(&self, node: NodeId) -> bool {
        self.is_peer_healthy(node) && self.peers[&node].silent_ticks <= 2 * HEARTBEAT_TICKS
    }

    pub fn is_peer_stable(&self, node: NodeId) -> bool {
        self.is_peer_healthy(node) && self.peers[&node].healthy_ticks >= STABLE_TICKS
    }

    /// Returns whether `node` is busy catching up, which would slow the groups that it led.
    pub fn is_peer_lagging(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.lagging_ticks > 0)
    }

    pub fn record_lag(&mut self, node: NodeId) {
        self.peers.entry(node).or_default().lagging_ticks = FAILURE_TICKS;
    }

    pub fn record_message(&mut self, from: NodeId, message: &ReplicaMessage) {
        let peer = self.peers.entry(from).or_default();
        peer.silent_ticks = 0;
        peer.is_cut_off = !message.hears_recipient;
        peer.is_healthy = message.is_healthy;
    }

    pub fn record_disconnect(&mut self, node: NodeId) {
        let peer = self.peers.entry(node).or_default();
        peer.is_cut_off = true;
        peer.healthy_ticks = 0;
        if !peer.is_shared {
            peer.silent_ticks = 0;
        }
    }

    /// Sets the nodes that this one shares a group with.
    pub fn set_shared_peers(&mut self, shared: &BTreeSet<NodeId>) {
        for node in shared {
            self.peers.entry(*node).or_default();
        }
        for (node, peer) in &mut self.peers {
            let is_shared = shared.contains(node);
            if is_shared && !peer.is_shared {
                peer.silent_ticks = 0;
            }
            peer.is_shared = is_shared;
        }
    }

    pub fn tick(&mut self) {
        self.tick_count += 1;
        self.transfer_budget = 2;
        // No heartbeat would ever clear a disconnect of a node that shares no group, so it expires.
        self.peers.retain(|_, peer| {
            peer.silent_ticks = peer.silent_ticks.saturating_add(1);
            peer.lagging_ticks = peer.lagging_ticks.saturating_sub(1);
            let is_good = peer.is_healthy && peer.is_reachable();
            peer.healthy_ticks = if is_good { peer.healthy_ticks.saturating_add(1) } else { 0 };
            peer.is_shared || peer.silent_ticks < FAILURE_TICKS
        });
    }
}
