//! What all replicas of a host share: the health of this node and of its peers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jovial_types::NodeId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::message::{GroupMessage, Incarnation, ReplicaMessage};
use super::timing::{
    EARLY_FAILURE_TICKS, FAILURE_TICKS, HEARTBEAT_TICKS, PUNCTUAL_TICKS, STABLE_TICKS,
};
use crate::Monotonic;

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
    /// How long it has gone without missing a heartbeat. Only its next message ends that.
    punctual_ticks: u32,
    /// The `sent_micros` and `echo_micros` of a message that arrived since the latest poll.
    arrival: Option<(u64, Option<u64>)>,
    /// Its clock when it sent its latest message, minus this node's clock at the arrival.
    clock_offset_micros: Option<u64>,
    round_trip: Option<Duration>,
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
    /// The driver has found that this node cannot serve, as with a full disk.
    pub is_unfit: bool,
    /// The time of the latest poll.
    now_micros: u64,
    /// Leadership transfers that may still start in this tick, which spreads their elections out.
    pub transfer_budget: u32,
    tick_count: u64,
    /// The calls of `record_lag` in the previous tick and in this one.
    lagging_counts: [usize; 2],
    peers: BTreeMap<NodeId, Peer>,
}

impl NodeState {
    pub fn new(node: NodeId, seed: u64) -> Self {
        Self {
            node,
            random: ChaCha8Rng::seed_from_u64(seed),
            is_shutting_down: false,
            is_sync_stalled: false,
            is_unfit: false,
            now_micros: 0,
            transfer_budget: 0,
            tick_count: 0,
            lagging_counts: [0; 2],
            peers: BTreeMap::new(),
        }
    }

    pub fn draw_incarnation(&mut self) -> Incarnation {
        Incarnation(self.random.random())
    }

    /// Returns whether this node should lead groups.
    pub fn is_healthy(&self) -> bool {
        !self.is_shutting_down && !self.is_sync_stalled && !self.is_unfit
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

    /// Returns the punctual nodes that have just been silent for `EARLY_FAILURE_TICKS`. On a slow
    /// network or a loaded machine none is punctual, so the full timeout applies.
    pub fn list_overdue_peers(&self) -> Vec<NodeId> {
        let is_overdue = |peer: &Peer| {
            peer.is_shared
                && peer.silent_ticks == EARLY_FAILURE_TICKS
                && peer.punctual_ticks >= PUNCTUAL_TICKS
        };
        self.peers.iter().filter(|(_, peer)| is_overdue(peer)).map(|(node, _)| *node).collect()
    }

    /// Records, once in each tick, that `node` lags in a group that this node leads.
    pub fn record_lag(&mut self, node: NodeId, is_voter: bool) {
        self.lagging_counts[1] += 1;
        if is_voter {
            self.peers.entry(node).or_default().lagging_ticks = FAILURE_TICKS;
        }
    }

    /// Returns the number of lagging followers in the groups that this node leads, at least 1.
    pub fn lagging_count(&self) -> usize {
        self.lagging_counts[0].max(self.lagging_counts[1]).max(1)
    }

    pub fn record_message(&mut self, from: NodeId, message: &ReplicaMessage) {
        let peer = self.peers.entry(from).or_default();
        let silent_ticks = std::mem::take(&mut peer.silent_ticks);
        peer.punctual_ticks = if silent_ticks > 2 * HEARTBEAT_TICKS {
            0
        } else {
            peer.punctual_ticks.saturating_add(silent_ticks)
        };
        peer.is_cut_off = !message.hears_recipient;
        peer.is_healthy = message.is_healthy;
        peer.arrival = Some((message.sent_micros, message.echo_micros));
    }

    /// Dates the messages that arrived since the previous call.
    pub fn set_time(&mut self, now: Monotonic) {
        self.now_micros = (now - Monotonic::ZERO).as_micros() as u64;
        for peer in self.peers.values_mut() {
            let Some((sent_micros, echo_micros)) = peer.arrival.take() else { continue };
            peer.clock_offset_micros = Some(sent_micros.wrapping_sub(self.now_micros));
            if let Some(micros) = echo_micros.and_then(|echo| self.now_micros.checked_sub(echo)) {
                let sample = Duration::from_micros(micros);
                peer.round_trip = Some(peer.round_trip.map_or(sample, |it| (7 * it + sample) / 8));
            }
        }
    }

    pub fn get_round_trip(&self, node: NodeId) -> Option<Duration> {
        self.peers
            .get(&node)
            .map_or((node == self.node).then_some(Duration::ZERO), |it| it.round_trip)
    }

    pub fn create_message(&self, to: NodeId, messages: Vec<GroupMessage>) -> ReplicaMessage {
        let offset_micros = self.peers.get(&to).and_then(|peer| peer.clock_offset_micros);
        ReplicaMessage {
            is_healthy: self.is_healthy(),
            hears_recipient: self.hears(to),
            sent_micros: self.now_micros,
            echo_micros: offset_micros.map(|offset| self.now_micros.wrapping_add(offset)),
            messages,
        }
    }

    pub fn record_disconnect(&mut self, node: NodeId) {
        let peer = self.peers.entry(node).or_default();
        peer.is_cut_off = true;
        peer.healthy_ticks = 0;
        peer.clock_offset_micros = None;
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
        self.lagging_counts = [self.lagging_counts[1], 0];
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

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = NodeId(2);

    /// Returns the ticks at which `PEER` was overdue, in silences of `silence_ticks` each.
    fn run_silences(state: &mut NodeState, count: u32, silence_ticks: u32) -> Vec<u32> {
        let message = NodeState::new(PEER, 0).create_message(state.node, Vec::new());
        let mut overdue_ticks = Vec::new();
        for _ in 0..count {
            for tick in 1..=silence_ticks {
                state.tick();
                overdue_ticks.extend(state.list_overdue_peers().iter().map(|_| tick));
            }
            state.record_message(PEER, &message);
        }
        overdue_ticks
    }

    #[test]
    fn suspect_early_only_a_punctual_peer() {
        let mut state = NodeState::new(NodeId(1), 0);
        state.set_shared_peers(&[PEER].into());
        assert_eq!(run_silences(&mut state, 1, FAILURE_TICKS), []);
        assert_eq!(run_silences(&mut state, PUNCTUAL_TICKS, HEARTBEAT_TICKS), []);
        assert_eq!(run_silences(&mut state, 20, FAILURE_TICKS), [EARLY_FAILURE_TICKS]);
    }
}
