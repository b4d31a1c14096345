//! What all replicas of a host share: the health of this node and of its peers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use jovial_link::{FailureDetector, RunningClock};
use jovial_types::NodeId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::message::{GroupMessage, Health, Incarnation, ReplicaMessage};
use super::timing::{
    HEARTBEAT_TICKS, MAX_TIMEOUT, MAX_TIMEOUT_TICKS, MIN_TIMEOUT_INTERVALS, NARROW_LINKS_TICKS,
    STABLE_TICKS,
};
use crate::Monotonic;
use crate::storage::DiskLevel;

struct Peer {
    /// The nodes share a group, and so exchange keepalives.
    is_shared: bool,
    detector: FailureDetector,
    /// The detector's verdict at the latest poll.
    is_silent: bool,
    /// Its connection closed, or it has reported for a whole timeout that it does not hear this node.
    is_cut_off: bool,
    /// The time of the first of these reports.
    unheard_since: Option<Duration>,
    is_healthy: bool,
    disk_level: DiskLevel,
    /// How long it has been reachable and healthy.
    healthy_ticks: u32,
    /// The ticks for which it still counts as catching up on a group that this node leads.
    lagging_ticks: u32,
    has_narrow_links: bool,
    /// The `sent_micros` and `echo_micros` of a message that arrived since the latest poll.
    arrival: Option<(u64, Option<u64>)>,
    /// Its clock when it sent its latest message, minus this node's clock at the arrival.
    clock_offset_micros: Option<u64>,
    round_trip: Option<Duration>,
    /// When it was last sent a message.
    sent_at: Monotonic,
}

impl Peer {
    fn is_reachable(&self) -> bool {
        !self.is_cut_off && !self.is_silent
    }

    fn record_clocks(&mut self, now_micros: u64, sent_micros: u64, echo_micros: Option<u64>) {
        self.clock_offset_micros = Some(sent_micros.wrapping_sub(now_micros));
        if let Some(sample) = echo_micros.and_then(|echo| now_micros.checked_sub(echo)) {
            let sample = Duration::from_micros(sample);
            // The messages that queued up during a pause must not distort the average.
            let smooth = |average: Duration| {
                (7 * average + sample.min(2 * average + Duration::from_millis(1))) / 8
            };
            self.round_trip = Some(self.round_trip.map_or(sample.min(MAX_TIMEOUT), smooth));
        }
    }
}

pub struct NodeState {
    pub node: NodeId,
    pub random: ChaCha8Rng,
    pub is_shutting_down: bool,
    pub is_sync_stalled: bool,
    /// The sequence of the latest log command that is synced.
    pub synced_sequence: u64,
    /// The driver has found that this node cannot serve, as with a disk that hangs.
    pub is_unfit: bool,
    /// As in `Health::Loading`.
    pub is_loading: bool,
    pub disk_level: DiskLevel,
    /// As in `PayloadValidator`.
    pub adds_rows: fn(&Bytes) -> bool,
    /// Leadership transfers that may still start in this tick, which spreads their elections out.
    pub transfer_budget: u32,
    /// The ticks for which this node still counts as having narrow links.
    narrow_links_ticks: u32,
    /// The time of the latest poll.
    now: Monotonic,
    /// The clock of suspicions and elections. A node that was itself starved suspects nobody.
    pub clock: RunningClock,
    keepalive_interval: Duration,
    next_keepalive: Monotonic,
    tick_count: u64,
    /// The calls of `record_lag` in the previous tick and in this one.
    lagging_counts: [usize; 2],
    peers: BTreeMap<NodeId, Peer>,
}

impl NodeState {
    pub fn new(node: NodeId, seed: u64, now: Monotonic, keepalive_interval: Duration) -> Self {
        Self {
            node,
            random: ChaCha8Rng::seed_from_u64(seed),
            is_shutting_down: false,
            is_sync_stalled: false,
            synced_sequence: 0,
            is_unfit: false,
            is_loading: false,
            disk_level: DiskLevel::Normal,
            adds_rows: |_| false,
            transfer_budget: 0,
            narrow_links_ticks: 0,
            now,
            clock: RunningClock::new(keepalive_interval * 3 / 2, now),
            keepalive_interval,
            next_keepalive: now,
            tick_count: 0,
            lagging_counts: [0; 2],
            peers: BTreeMap::new(),
        }
    }

    fn get_or_add_peer(&mut self, node: NodeId) -> &mut Peer {
        let min_timeout = MIN_TIMEOUT_INTERVALS * self.keepalive_interval;
        self.peers.entry(node).or_insert_with(|| Peer {
            is_shared: false,
            detector: FailureDetector::new(min_timeout, MAX_TIMEOUT, self.clock.running_time()),
            is_silent: false,
            is_cut_off: false,
            unheard_since: None,
            is_healthy: false,
            disk_level: DiskLevel::Normal,
            healthy_ticks: 0,
            lagging_ticks: 0,
            has_narrow_links: false,
            arrival: None,
            clock_offset_micros: None,
            round_trip: None,
            sent_at: Monotonic::ZERO,
        })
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

    /// Returns whether the messages of `node` arrive, even if it does not hear this node.
    pub fn is_heard(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| !peer.is_silent)
    }

    pub fn is_peer_healthy(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.is_healthy && peer.is_reachable())
    }

    pub fn get_peer_disk_level(&self, node: NodeId) -> DiskLevel {
        self.peers.get(&node).map_or(DiskLevel::Normal, |peer| peer.disk_level)
    }

    pub fn is_peer_stable(&self, node: NodeId) -> bool {
        self.is_peer_healthy(node) && self.peers[&node].healthy_ticks >= STABLE_TICKS
    }

    /// Returns whether `node` is busy catching up, which would slow the groups that it led.
    pub fn is_peer_lagging(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.lagging_ticks > 0)
    }

    pub fn get_round_trip(&self, node: NodeId) -> Option<Duration> {
        self.peers
            .get(&node)
            .map_or((node == self.node).then_some(Duration::ZERO), |it| it.round_trip)
    }

    /// Returns the time that a campaign among `voters` should take: two round trips, and a margin for its syncs.
    pub fn get_campaign_duration(&self, voters: &[NodeId]) -> Duration {
        let reachable = voters.iter().filter(|voter| self.is_reachable(**voter));
        let round_trip = reachable.filter_map(|voter| self.get_round_trip(*voter)).max();
        2 * round_trip.unwrap_or_default().min(MAX_TIMEOUT) + 2 * self.keepalive_interval
    }

    /// Returns the time in which the nearest majority of `voters` answers this node, if it is known.
    pub fn get_quorum_round_trip(&self, voters: &[NodeId]) -> Option<Duration> {
        let reachable = voters.iter().filter(|voter| self.is_reachable(**voter));
        let mut round_trips = Vec::from_iter(reachable.filter_map(|it| self.get_round_trip(*it)));
        round_trips.sort_unstable();
        round_trips.get(voters.len() / 2).copied()
    }

    /// Records that a group which this node leads has no quorum without congested links.
    pub fn record_narrow_links(&mut self) {
        self.narrow_links_ticks = NARROW_LINKS_TICKS;
    }

    /// Returns whether `node`, which may be this one, has recorded that lately.
    pub fn has_narrow_links(&self, node: NodeId) -> bool {
        let is_own = node == self.node && self.narrow_links_ticks > 0;
        is_own || self.peers.get(&node).is_some_and(|peer| peer.has_narrow_links)
    }

    /// Records, once in each tick, that `node` lags in a group that this node leads.
    pub fn record_lag(&mut self, node: NodeId, is_voter: bool) {
        self.lagging_counts[1] += 1;
        if is_voter {
            self.get_or_add_peer(node).lagging_ticks = MAX_TIMEOUT_TICKS;
        }
    }

    /// Returns the number of lagging followers in the groups that this node leads, at least 1.
    pub fn lagging_count(&self) -> usize {
        self.lagging_counts[0].max(self.lagging_counts[1]).max(1)
    }

    pub fn record_message(&mut self, from: NodeId, message: &ReplicaMessage) {
        let now = self.clock.running_time();
        let peer = self.get_or_add_peer(from);
        (peer.is_silent, peer.is_healthy) = (false, message.health != Health::Unhealthy);
        (peer.disk_level, peer.has_narrow_links) =
            (message.disk_level, message.health == Health::NarrowLinks);
        if message.health == Health::Loading {
            peer.healthy_ticks = 0;
        }
        peer.arrival = Some((message.sent_micros, message.echo_micros));
        if message.hears_recipient {
            (peer.is_cut_off, peer.unheard_since) = (false, None);
        } else {
            peer.unheard_since.get_or_insert(now);
        }
    }

    pub fn record_disconnect(&mut self, node: NodeId) {
        let now = self.clock.running_time();
        let peer = self.get_or_add_peer(node);
        (peer.is_cut_off, peer.healthy_ticks) = (true, 0);
        (peer.arrival, peer.clock_offset_micros) = (None, None);
        if !peer.is_shared {
            peer.detector.restart_silence(now);
        }
    }

    /// Dates the messages that arrived since the previous call. Returns the newly suspected peers.
    pub fn advance_time(&mut self, now: Monotonic) -> Vec<NodeId> {
        self.now = now;
        let (running_time, mut suspects) = (self.clock.advance(now), Vec::new());
        for (node, peer) in &mut self.peers {
            if let Some((sent_micros, echo_micros)) = peer.arrival.take() {
                if peer.is_shared {
                    peer.detector.record_arrival(running_time);
                } else {
                    peer.detector.restart_silence(running_time);
                }
                peer.record_clocks(now.as_micros() as u64, sent_micros, echo_micros);
            }
            if !peer.is_shared || peer.is_silent {
                continue;
            }
            // One report proves nothing: it may describe a stall of this node that is over.
            let is_unheard = peer
                .unheard_since
                .is_some_and(|since| running_time >= since + peer.detector.get_timeout());
            peer.is_silent = peer.detector.is_suspected(running_time);
            if peer.is_silent || (is_unheard && !peer.is_cut_off) {
                tracing::debug!(%node, timeout = ?peer.detector.get_timeout(), is_unheard, "suspecting a peer");
                (peer.is_cut_off, peer.healthy_ticks) = (peer.is_cut_off || is_unheard, 0);
                suspects.push(*node);
            }
        }
        suspects
    }

    /// Returns the latest time for the next `advance_time`.
    pub fn get_deadline(&self) -> Monotonic {
        let watched = self.peers.values().filter(|peer| peer.is_shared && !peer.is_silent);
        let deadlines = watched.map(|peer| self.clock.to_real_time(peer.detector.get_deadline()));
        deadlines.fold(self.next_keepalive, Monotonic::min)
    }

    /// Returns the peers that must be sent a message now. A busy link needs no keepalives.
    pub fn list_due_keepalives(&mut self) -> Vec<NodeId> {
        if self.now < self.next_keepalive {
            return Vec::new();
        }
        let (now, interval) = (self.now, self.keepalive_interval);
        self.next_keepalive = (self.next_keepalive + interval).max(now + interval / 2);
        let due = self
            .peers
            .iter()
            .filter(|(_, peer)| peer.is_shared && now >= peer.sent_at + interval / 2);
        due.map(|(node, _)| *node).collect()
    }

    pub fn create_message(&mut self, to: NodeId, messages: Vec<GroupMessage>) -> ReplicaMessage {
        let health = match (self.is_healthy(), self.has_narrow_links(self.node)) {
            (false, _) => Health::Unhealthy,
            (true, _) if self.is_loading => Health::Loading,
            (true, true) => Health::NarrowLinks,
            (true, false) => Health::Healthy,
        };
        let sent_micros = self.now.as_micros() as u64;
        let mut message = ReplicaMessage {
            health,
            disk_level: self.disk_level,
            hears_recipient: true,
            sent_micros,
            echo_micros: None,
            is_split: false,
            messages,
        };
        if let Some(peer) = self.peers.get_mut(&to) {
            peer.sent_at = self.now;
            message.hears_recipient = !peer.is_silent;
            message.echo_micros =
                peer.clock_offset_micros.map(|offset| sent_micros.wrapping_add(offset));
        }
        message
    }

    /// Sets the nodes that this one shares a group with.
    pub fn set_shared_peers(&mut self, shared: &BTreeSet<NodeId>) {
        let now = self.clock.running_time();
        for node in shared {
            let peer = self.get_or_add_peer(*node);
            if !std::mem::replace(&mut peer.is_shared, true) {
                peer.detector.restart_silence(now);
            }
        }
        for (_, peer) in self.peers.iter_mut().filter(|(node, _)| !shared.contains(node)) {
            (peer.is_shared, peer.is_silent) = (false, false);
        }
    }

    pub fn tick(&mut self) {
        self.tick_count += 1;
        self.lagging_counts = [self.lagging_counts[1], 0];
        self.transfer_budget = 2;
        self.narrow_links_ticks = self.narrow_links_ticks.saturating_sub(1);
        let now = self.clock.running_time();
        // No keepalive would ever clear a disconnect of a node that shares no group, so it expires.
        self.peers.retain(|_, peer| {
            peer.lagging_ticks = peer.lagging_ticks.saturating_sub(1);
            let is_good = peer.is_healthy && peer.is_reachable();
            peer.healthy_ticks = if is_good { peer.healthy_ticks.saturating_add(1) } else { 0 };
            peer.is_shared || !peer.detector.is_suspected(now)
        });
    }
}
