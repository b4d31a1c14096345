//! What all replicas of a host share: the health of this node and of its peers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use jovial_link::{FailureDetector, RunningClock};
use jovial_types::NodeId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::message::{GroupMessage, Health, Incarnation, ReplicaMessage};
use super::speed::{Delay, Speed, SpeedMonitor};
use super::timing::{
    CONGESTION_TICKS, DISCONNECTED_TICKS, HEARTBEAT_TICKS, MAX_OWN_QUEUE_DELAY, MAX_TIMEOUT,
    MAX_TIMEOUT_TICKS, NARROW_LINKS_TICKS, PeerTiming, SILENCE_FACTOR, STABLE_TICKS,
};
use crate::Monotonic;
use crate::storage::DiskLevel;

struct Peer {
    /// The nodes share a group, and so exchange keepalives.
    is_shared: bool,
    /// Both are voters of some group.
    is_fellow_voter: bool,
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
    /// How long it has been unreachable.
    unreachable_ticks: u32,
    /// The ticks for which it still counts as catching up on a group that this node leads.
    lagging_ticks: u32,
    has_narrow_links: bool,
    /// The ticks since its latest message. Chunks do not count.
    message_age_ticks: u32,
    /// As it has reported them.
    speed: Speed,
    quorum_delay: Option<Duration>,
    /// The `echo_micros` of the first message that arrived since the latest poll, which waited longest.
    first_echo_micros: Option<u64>,
    /// The ticks for which the link still counts as saturated, by this node and by the peer.
    saturated_ticks: [u32; 2],
    /// Of the current tick, and of the latest one that had any.
    longest_round_trips: [Option<Delay>; 2],
    /// Something has arrived from it since the latest poll.
    has_arrival: bool,
    /// The `sent_micros` and `echo_micros` of a message that arrived since the latest poll.
    arrival: Option<(u64, Option<u64>)>,
    /// Its clock when it sent its latest message, minus this node's clock at the arrival.
    clock_offset_micros: Option<u64>,
    round_trip: Option<Duration>,
    min_round_trip: Option<Duration>,
    /// When it was last sent a message.
    sent_at: Monotonic,
}

impl Peer {
    fn is_reachable(&self) -> bool {
        !self.is_cut_off && !self.is_silent
    }

    /// `busy_pause` is the longest recent time between two polls, if this node's own work fills that.
    fn record_clocks(
        &mut self,
        now_micros: u64,
        (sent_micros, echo_micros): (u64, Option<u64>),
        busy_pause: Option<Duration>,
    ) {
        self.clock_offset_micros = Some(sent_micros.wrapping_sub(now_micros));
        let measure = |echo: Option<u64>| now_micros.checked_sub(echo?).map(Duration::from_micros);
        let first_sample = measure(self.first_echo_micros.take());
        if let Some(sample) = measure(echo_micros) {
            let total = first_sample.unwrap_or(sample);
            // A message waits for one of this node's rounds when it leaves, and its answer for another.
            let without_work = busy_pause.map_or(total, |pause| sample.saturating_sub(2 * pause));
            let queueing =
                sample.min(MAX_OWN_QUEUE_DELAY) * u32::from(self.saturated_ticks != [0; 2]);
            let delay = Delay { total, without_load: without_work.saturating_sub(queueing) };
            let longest = &mut self.longest_round_trips[0];
            *longest = Some(longest.unwrap_or_default().combine(delay));
            self.min_round_trip = Some(self.min_round_trip.map_or(sample, |it| it.min(sample)));
            // The messages that queued up during a pause must not distort the average.
            let smooth = |average: Duration| {
                (7 * average + sample.min(2 * average + Duration::from_millis(1))) / 8
            };
            self.round_trip = Some(self.round_trip.map_or(sample.min(MAX_TIMEOUT), smooth));
        }
    }
}

/// Returns the longest of the shortest `durations` that cover a majority of `voter_count`, or the longest
/// of all if they cover none. The fault that slows a node often silences some of its peers too.
fn select_majority(mut durations: Vec<Duration>, voter_count: usize) -> Option<Duration> {
    durations.sort_unstable();
    durations.get(voter_count / 2).or(durations.last()).copied()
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
    /// The plane's thread uses so much CPU time that its delays are those of its own load.
    pub is_busy: bool,
    /// Between two polls. It decays with each tick.
    longest_pause: Duration,
    /// Between the latest two polls.
    latest_pause: Duration,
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
    timing: PeerTiming,
    speed: SpeedMonitor,
    tick_count: u64,
    /// The calls of `record_lag` in the previous tick and in this one.
    lagging_counts: [usize; 2],
    peers: BTreeMap<NodeId, Peer>,
}

impl NodeState {
    pub fn new(node: NodeId, seed: u64, now: Monotonic, timing: PeerTiming) -> Self {
        Self {
            node,
            random: ChaCha8Rng::seed_from_u64(seed),
            is_shutting_down: false,
            is_sync_stalled: false,
            synced_sequence: 0,
            is_unfit: false,
            is_busy: false,
            longest_pause: Duration::ZERO,
            latest_pause: Duration::ZERO,
            is_loading: false,
            disk_level: DiskLevel::Normal,
            adds_rows: |_| false,
            transfer_budget: 0,
            narrow_links_ticks: 0,
            now,
            clock: RunningClock::new(timing.keepalive_interval * 5 / 4, now),
            timing,
            speed: SpeedMonitor::new(timing.slow_margin),
            tick_count: 0,
            lagging_counts: [0; 2],
            peers: BTreeMap::new(),
        }
    }

    fn get_or_add_peer(&mut self, node: NodeId) -> &mut Peer {
        let (min_timeout, now) = (self.timing.min_timeout, self.clock.running_time());
        self.peers.entry(node).or_insert_with(|| Peer {
            is_shared: false,
            is_fellow_voter: false,
            detector: FailureDetector::new(min_timeout, MAX_TIMEOUT, now)
                .with_factor(SILENCE_FACTOR),
            is_silent: false,
            is_cut_off: false,
            unheard_since: None,
            is_healthy: false,
            disk_level: DiskLevel::Normal,
            healthy_ticks: 0,
            unreachable_ticks: 0,
            lagging_ticks: 0,
            has_narrow_links: false,
            message_age_ticks: 0,
            speed: Speed::Normal,
            quorum_delay: None,
            first_echo_micros: None,
            saturated_ticks: [0; 2],
            longest_round_trips: [None; 2],
            has_arrival: false,
            arrival: None,
            clock_offset_micros: None,
            round_trip: None,
            min_round_trip: None,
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

    /// Returns whether `node` has been unreachable for longer than a false suspicion lasts.
    pub fn is_disconnected(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.unreachable_ticks >= DISCONNECTED_TICKS)
    }

    /// Returns whether the messages of `node` arrive, even if it does not hear this node.
    pub fn is_heard(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| !peer.is_silent)
    }

    /// Returns whether only chunks arrive from `node`, so that its answers wait behind them in the network.
    pub fn is_behind_chunks(&self, node: NodeId) -> bool {
        let is_overdue = |peer: &Peer| peer.message_age_ticks >= MAX_TIMEOUT_TICKS;
        self.is_heard(node) && self.peers.get(&node).is_some_and(is_overdue)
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

    /// Returns the time that a campaign among `voters` should take: two round trips to the nearest
    /// majority, and a margin for its syncs.
    pub fn get_campaign_duration(&self, voters: &[NodeId]) -> Duration {
        let reachable = voters.iter().filter(|voter| self.is_reachable(**voter));
        let round_trips = reachable.filter_map(|voter| self.get_round_trip(*voter));
        let round_trip = select_majority(round_trips.collect(), voters.len());
        2 * round_trip.unwrap_or_default().min(MAX_TIMEOUT) + 2 * self.timing.keepalive_interval
    }

    fn get_speed(&self, node: NodeId) -> Speed {
        let own = (node == self.node).then(|| self.speed.speed());
        own.or(self.peers.get(&node).map(|peer| peer.speed)).unwrap_or_default()
    }

    /// Returns whether `node`, which may be this one, is much slower than a majority of the voters.
    pub fn is_slow(&self, node: NodeId) -> bool {
        self.get_speed(node) == Speed::Slow
    }

    /// Returns by how much the quorum delay of this node exceeds twice that of a majority.
    pub fn get_excess_delay(&self) -> Duration {
        self.speed.excess()
    }

    /// Returns whether `node`, which may be this one, has lately been slow or had narrow links.
    pub fn is_demoted(&self, node: NodeId) -> bool {
        self.get_speed(node) != Speed::Normal || self.has_narrow_links(node)
    }

    /// Records a sign of life of `node` that says nothing else about it.
    pub fn record_chunk(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            (peer.has_arrival, peer.is_silent) = (true, false);
        }
    }

    pub fn record_saturated_link(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.saturated_ticks[0] = CONGESTION_TICKS;
        }
    }

    /// Records that this node has no quorum without congested or saturated links.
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
        peer.message_age_ticks = 0;
        if message.health == Health::Loading {
            peer.healthy_ticks = 0;
        }
        peer.quorum_delay = message.quorum_delay_millis.map(|it| Duration::from_millis(it.into()));
        peer.saturated_ticks[1] = CONGESTION_TICKS * u32::from(message.is_link_saturated);
        peer.first_echo_micros = peer.first_echo_micros.or(message.echo_micros);
        peer.arrival = Some((message.sent_micros, message.echo_micros));
        if message.hears_recipient {
            (peer.is_cut_off, peer.unheard_since) = (false, None);
        } else {
            peer.unheard_since.get_or_insert(now);
        }
        let previous_speed = std::mem::replace(&mut peer.speed, message.speed);
        if peer.is_fellow_voter && (previous_speed, peer.speed) == (Speed::Normal, Speed::Slow) {
            self.speed.record_slow_peer();
        }
    }

    pub fn record_disconnect(&mut self, node: NodeId) {
        let now = self.clock.running_time();
        let peer = self.get_or_add_peer(node);
        (peer.is_cut_off, peer.healthy_ticks) = (true, 0);
        (peer.arrival, peer.clock_offset_micros) = (None, None);
        (peer.first_echo_micros, peer.longest_round_trips) = (None, [None; 2]);
        if !peer.is_shared {
            peer.detector.restart_silence(now);
        }
    }

    /// Dates the messages that arrived since the previous call. Returns the newly suspected peers.
    pub fn advance_time(&mut self, now: Monotonic) -> Vec<NodeId> {
        let pause = now.saturating_sub(std::mem::replace(&mut self.now, now));
        (self.latest_pause, self.longest_pause) = (pause, self.longest_pause.max(pause));
        let (running_time, mut suspects) = (self.clock.advance(now), Vec::new());
        for (node, peer) in &mut self.peers {
            if std::mem::take(&mut peer.has_arrival) || peer.arrival.is_some() {
                if peer.is_shared {
                    peer.detector.record_arrival(running_time);
                } else {
                    peer.detector.restart_silence(running_time);
                }
            }
            if let Some(clocks) = peer.arrival.take() {
                let busy_pause = self.is_busy.then_some(self.longest_pause);
                peer.record_clocks(now.as_micros() as u64, clocks, busy_pause);
            }
            if !peer.is_shared || peer.is_silent {
                continue;
            }
            // What has stalled this node is likely to stall its peers too.
            if pause > self.timing.keepalive_interval * 5 / 4 {
                peer.detector.record_delay(running_time, pause);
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
        deadlines.fold(self.get_keepalive_time(), Monotonic::min)
    }

    fn get_keepalive_time(&self) -> Monotonic {
        let sent_at = self.peers.values().filter(|peer| peer.is_shared).map(|peer| peer.sent_at);
        sent_at.fold(self.now, Monotonic::min) + self.timing.keepalive_interval
    }

    /// Returns the peers that must be sent a message now. A busy link needs no keepalives, and
    /// those of the others share a wake-up.
    pub fn list_due_keepalives(&self) -> Vec<NodeId> {
        if self.now < self.get_keepalive_time() {
            return Vec::new();
        }
        let (now, interval) = (self.now, self.timing.keepalive_interval);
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
            has_valid_entries: false,
            health,
            disk_level: self.disk_level,
            speed: self.speed.speed(),
            quorum_delay_millis: (self.speed.get_reported_delay())
                .map(|delay| delay.as_millis().try_into().unwrap_or(u16::MAX)),
            is_link_saturated: false,
            hears_recipient: true,
            sent_micros,
            echo_micros: None,
            is_split: false,
            messages,
        };
        if let Some(peer) = self.peers.get_mut(&to) {
            peer.sent_at = self.now;
            message.is_link_saturated = peer.saturated_ticks[0] > 0;
            message.hears_recipient = !peer.is_silent;
            message.echo_micros =
                peer.clock_offset_micros.map(|offset| sent_micros.wrapping_add(offset));
        }
        message
    }

    /// Sets the nodes that this one shares a group with, and the `voters` of those in which it votes.
    pub fn set_shared_peers(&mut self, shared: &BTreeSet<NodeId>, voters: &BTreeSet<NodeId>) {
        let now = self.clock.running_time();
        for node in shared {
            let peer = self.get_or_add_peer(*node);
            peer.is_fellow_voter = voters.contains(node);
            if !std::mem::replace(&mut peer.is_shared, true) {
                peer.detector.restart_silence(now);
            }
        }
        for (_, peer) in self.peers.iter_mut().filter(|(node, _)| !shared.contains(node)) {
            (peer.is_shared, peer.is_fellow_voter, peer.is_silent) = (false, false, false);
        }
    }

    /// Compares the quorum delay of this node with those of its fellow voters.
    fn review_speed(&mut self) {
        let (mut round_trips, mut delays, mut voter_count) =
            (vec![Delay::default()], Vec::new(), 1);
        for peer in self.peers.values_mut() {
            let [current, previous] = peer.longest_round_trips;
            peer.longest_round_trips = [None, current.or(previous)];
            voter_count += usize::from(peer.is_fellow_voter);
            if peer.is_fellow_voter && peer.is_reachable() {
                round_trips.extend(current.or(previous));
                delays.extend(peer.quorum_delay);
            }
        }
        let select_own = |get_part: fn(&Delay) -> Duration| {
            select_majority(round_trips.iter().map(get_part).collect(), voter_count)
        };
        let delay = (select_own(|it| it.total).zip(select_own(|it| it.without_load)))
            .map(|(total, without_load)| Delay { total, without_load })
            .filter(|_| round_trips.len() > 1 || voter_count == 1);
        let voters = self.peers.values().filter(|peer| peer.is_fellow_voter);
        let distance = voters.filter_map(|peer| peer.min_round_trip).max().unwrap_or_default();
        self.speed.record_noise(delays.iter().copied().min().unwrap_or_default(), distance);
        let majority_delay = select_majority(delays, voter_count);
        let previous_speed = self.speed.speed();
        self.speed.review_delay(delay, majority_delay);
        if (previous_speed, self.speed.speed()) == (Speed::Normal, Speed::Slow) {
            tracing::warn!(
                ?delay,
                ?majority_delay,
                "this node is much slower than the other voters: giving up leaderships"
            );
            // The delay of a saturated link ends with the leaderships, and would return with them.
            let mut peers = self.peers.values().filter(|peer| peer.is_fellow_voter);
            if peers.any(|peer| peer.saturated_ticks != [0; 2]) {
                self.record_narrow_links();
            }
        }
    }

    pub fn tick(&mut self) {
        self.review_speed();
        self.longest_pause = self.longest_pause * 3 / 4;
        self.tick_count += 1;
        // The followers may be suspecting this node, and only a heartbeat ends their pre-votes.
        if self.latest_pause >= self.timing.min_timeout {
            self.tick_count = self.tick_count.next_multiple_of(HEARTBEAT_TICKS.into());
        }
        self.lagging_counts = [self.lagging_counts[1], 0];
        self.transfer_budget = 2;
        self.narrow_links_ticks = self.narrow_links_ticks.saturating_sub(1);
        let now = self.clock.running_time();
        // No keepalive would ever clear a disconnect of a node that shares no group, so it expires.
        self.peers.retain(|_, peer| {
            peer.message_age_ticks = peer.message_age_ticks.saturating_add(1);
            peer.lagging_ticks = peer.lagging_ticks.saturating_sub(1);
            peer.saturated_ticks = peer.saturated_ticks.map(|ticks| ticks.saturating_sub(1));
            let is_good = peer.is_healthy && peer.is_reachable();
            peer.healthy_ticks = if is_good { peer.healthy_ticks.saturating_add(1) } else { 0 };
            peer.unreachable_ticks =
                if peer.is_reachable() { 0 } else { peer.unreachable_ticks.saturating_add(1) };
            peer.is_shared || !peer.detector.is_suspected(now)
        });
    }
}
