//! Reads the floor and publishes, in exchanges that all of a plane's operations share.

use std::collections::VecDeque;
use std::time::Duration;

use jovial_types::{NodeId, Timestamp};

use super::clock::Clock;
use super::{ExchangeReply, ExchangeRequest, TimelineConfig, TimelineMessage, TimelineReplica};
use crate::{Monotonic, Now, Output, PeerMessage, PlaneKind};

/// The most replicas in a generation.
const MAX_REPLICAS: usize = 7;
/// The most incomplete exchanges. Further requests share the next one.
const MAX_IN_FLIGHT: usize = 64;
/// The least time that an exchange waits for the quickest majority before it asks every replica.
const MIN_HEDGE_TIMEOUT: Duration = Duration::from_millis(1);
/// How often an incomplete exchange is sent again.
const RETRY_INTERVAL: Duration = Duration::from_millis(25);
/// How long an exchange waits for exact answers before it accepts estimates.
const ESTIMATE_TIMEOUT: Duration = Duration::from_millis(300);
/// How often every replica is asked, to sample its clock and its round-trip time.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);

/// Each node beyond the replicas adds this to the least time between two exchanges, which bounds
/// the requests that a replica gets at about 3,000 a second, which two cores can serve.
/// See journal/small-machines.md.
const PACING_PER_NODE: Duration = Duration::from_micros(200);

/// From the client, for the floor, and for replication.
const ROUND_TRIPS_PER_COMMIT: u32 = 3;
/// A shorter interval saves less than the timer that ends it may be late.
const MIN_CONGESTION_INTERVAL: Duration = Duration::from_millis(2);
const MAX_CONGESTION_INTERVAL: Duration = Duration::from_millis(10);
/// The packets of a round cost little beside this many requests, so they wait for no more.
const LARGE_ROUND_REQUEST_COUNT: usize = 96;
/// The lowest round-trip time rises by this part with each sample, so that it follows a slower route.
const MIN_ROUND_TRIP_DRIFT_DIVISOR: u32 = 4096;

/// Names an exchange. Later exchanges have higher tickets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FloorTicket(pub u64);

/// What the client knows about one replica of the current generation.
#[derive(Debug, Default)]
struct ReplicaProgress {
    node: NodeId,
    /// The latest exchange answered with a value that `floor` covers. The answer also counts for
    /// every earlier exchange, because it was given after they began.
    answered: u64,
    /// The latest exchange answered with an estimate above `floor`, and that estimate.
    estimated: (u64, Timestamp),
    /// The highest value that the replica accepted.
    value: Timestamp,
    /// The oldest unanswered exchange that is being timed, and when it was sent.
    unanswered: Option<(u64, Monotonic)>,
    latest_sent: (u64, Monotonic),
    round_trip: Duration,
    min_round_trip: Option<Duration>,
}

impl ReplicaProgress {
    /// Returns how long an exact answer is expected to take.
    fn get_expected_delay(&self, now: Monotonic) -> Duration {
        if self.estimated.0 > self.answered {
            return ESTIMATE_TIMEOUT;
        }
        let waited = self.unanswered.map(|(_, sent_at)| now.saturating_sub(sent_at));
        self.round_trip.max(waited.unwrap_or_default())
    }

    fn record_send(&mut self, now: Monotonic, exchange: u64) {
        self.latest_sent = (exchange, now);
        self.unanswered.get_or_insert(self.latest_sent);
    }

    fn record_round_trip(&mut self, now: Monotonic, exchange: u64) {
        if let Some((_, sent_at)) = self.unanswered.filter(|(timed, _)| *timed <= exchange) {
            let sample = now.saturating_sub(sent_at).min(RETRY_INTERVAL);
            let previous = if self.round_trip.is_zero() { sample } else { self.round_trip };
            self.round_trip = (previous * 3 + sample) / 4;
            let drifted = self.min_round_trip.map(|it| it + it / MIN_ROUND_TRIP_DRIFT_DIVISOR);
            self.min_round_trip = Some(drifted.unwrap_or(sample).min(sample));
            self.unanswered = Some(self.latest_sent).filter(|(latest, _)| *latest > exchange);
        }
    }
}

/// Requests only set flags. `poll` starts one exchange for all of them, without waiting for earlier
/// exchanges, and sends it to the majority that is expected to answer first.
#[derive(Debug)]
pub struct TimelineClient {
    node: NodeId,
    plane: PlaneKind,
    exchange_offset: u64,
    is_sealer: bool,
    generation: u64,
    replicas: Vec<ReplicaProgress>,
    ceiling: Timestamp,
    clock: Clock,
    floor: Timestamp,
    published: Timestamp,
    /// The calls of `request_floor` since the latest exchange began.
    floor_request_count: usize,
    /// The highest value passed to `request_publish`.
    publish_target: Timestamp,
    /// The value that the latest exchange started with.
    publish_started: Timestamp,
    completed: u64,
    /// When each exchange after `completed` began.
    start_times: VecDeque<Monotonic>,
    /// The latest exchange that was sent to every replica, and when.
    broadcast: (u64, Monotonic),
    /// The number of nodes that share the replicas.
    node_count: usize,
    /// When the latest exchange began.
    started_at: Monotonic,
    /// A moving average of the time that an exchange spends in queues.
    queueing_delay: Duration,
}

impl TimelineClient {
    /// `seed` must differ between the clients that a node ever creates on `plane`.
    pub(crate) fn new(node: NodeId, plane: PlaneKind, seed: u64) -> Self {
        Self {
            node,
            plane,
            exchange_offset: seed,
            is_sealer: false,
            generation: 0,
            replicas: Vec::new(),
            ceiling: Timestamp::MIN,
            clock: Clock::default(),
            floor: Timestamp::MIN,
            published: Timestamp::MIN,
            floor_request_count: 0,
            publish_target: Timestamp::MIN,
            publish_started: Timestamp::MIN,
            completed: 0,
            start_times: VecDeque::new(),
            broadcast: (0, Monotonic::ZERO),
            node_count: 0,
            started_at: Monotonic::ZERO,
            queueing_delay: Duration::ZERO,
        }
    }

    /// Returns a client whose exchanges seal the generation of `config`, which must be committed as
    /// sealing. After one of them, its floor bounds everything that the generation published.
    pub(crate) fn new_sealer(node: NodeId, seed: u64, config: &TimelineConfig) -> Self {
        assert!(config.is_sealing, "generation is not sealing: generation={}", config.generation);
        let mut client = Self { is_sealer: true, ..Self::new(node, PlaneKind::Control, seed) };
        client.apply_config(config);
        client.request_floor();
        client
    }

    /// Returns the ticket of an exchange that begins after this call. Once `completed_floor` has
    /// reached it, `floor` is at or above everything that was published before this call.
    pub fn request_floor(&mut self) -> FloorTicket {
        self.floor_request_count += 1;
        FloorTicket(self.get_latest_exchange() + 1)
    }

    pub fn completed_floor(&self) -> FloorTicket {
        FloorTicket(self.completed)
    }

    /// Returns the highest value read so far. It may be above `published`.
    pub fn floor(&self) -> Timestamp {
        self.floor
    }

    /// Raises `published` to `timestamp`, as soon as the ceiling and a majority allow.
    pub fn request_publish(&mut self, timestamp: Timestamp) {
        self.publish_target = self.publish_target.max(timestamp);
    }

    /// Returns a value that every later floor read, on any node, reaches.
    pub fn published(&self) -> Timestamp {
        self.published
    }

    /// Returns the stamp to use: above `floor`, and otherwise the clock, held below the ceiling.
    /// It never decreases.
    pub fn present(&self, now: Now) -> Timestamp {
        self.get_clock(now).min(self.ceiling.previous()).max(self.floor.next())
    }

    /// Returns the estimate of the present, whatever the ceiling is.
    pub fn get_clock(&self, now: Now) -> Timestamp {
        self.clock.get_time(now.monotonic)
    }

    pub fn ceiling(&self) -> Timestamp {
        self.ceiling
    }

    /// Returns the smoothed time that the fastest majority of the replicas takes to answer.
    pub fn get_round_trip(&self) -> Duration {
        let round_trips = self.replicas.iter().map(|it| std::cmp::Reverse(it.round_trip));
        get_majority_value(round_trips, self.get_majority()).unwrap_or_default().0
    }

    /// Returns how long to collect work before sending it, which is zero unless messages queue.
    ///
    /// Where each packet costs much CPU, more rounds make every round slower. Waiting as long as a
    /// commit queues anyway costs little, and the wait shrinks with the queues. A long round trip
    /// without queues does not count. The wait is at most a round trip, since an entry's stamp is
    /// published by the exchange after its floor read. See `journal/small-machines.md`.
    pub fn get_congestion_interval(&self) -> Duration {
        let interval = (self.queueing_delay * ROUND_TRIPS_PER_COMMIT).min(self.get_round_trip());
        if interval < MIN_CONGESTION_INTERVAL
            || self.floor_request_count >= LARGE_ROUND_REQUEST_COUNT
        {
            return Duration::ZERO;
        }
        interval.min(MAX_CONGESTION_INTERVAL)
    }

    /// Returns whether an exchange has completed. Before that, `present` is far in the past.
    pub fn is_synchronized(&self) -> bool {
        self.completed > 0
    }

    pub(crate) fn is_local_node_a_replica(&self) -> bool {
        self.replicas.iter().any(|replica| replica.node == self.node)
    }

    pub(crate) fn has_heard_every_replica(&self) -> bool {
        self.clock.sample_count() == self.replicas.len()
    }

    pub(crate) fn set_node_count(&mut self, node_count: usize) {
        self.node_count = node_count;
    }

    pub(crate) fn advance_clock(&mut self, now: Now, timestamp: Timestamp) {
        self.clock.advance_to(now.monotonic, timestamp);
    }

    /// Records that another node has published `timestamp`.
    pub(crate) fn observe_published(&mut self, now: Now, timestamp: Timestamp) {
        self.published = self.published.max(timestamp);
        self.raise_floor(now, timestamp);
    }

    /// Applies a committed configuration, which may be out of date.
    pub(crate) fn apply_config(&mut self, config: &TimelineConfig) {
        self.ceiling = self.ceiling.max(config.ceiling);
        if config.generation > self.generation {
            assert!(config.replicas.len() <= MAX_REPLICAS, "too many replicas: {config:?}");
            self.generation = config.generation;
            let create_progress = |&node| ReplicaProgress { node, ..ReplicaProgress::default() };
            self.replicas = config.replicas.iter().map(create_progress).collect();
            self.clock.retain_replicas(&config.replicas);
            self.broadcast = (0, Monotonic::ZERO);
        }
    }

    /// `local` is this node's replica, if this plane hosts it.
    pub(crate) fn handle_reply(
        &mut self,
        now: Now,
        from: NodeId,
        reply: ExchangeReply,
        local: Option<&mut TimelineReplica>,
    ) {
        self.record_reply(now, from, reply);
        // Writing the floor back to the local replica costs nothing, and with three replicas it
        // publishes the floor, which saves a latest read its second round trip.
        if let Some(local) = local {
            self.exchange_locally(now, local);
        }
    }

    /// Starts and repeats exchanges. Returns the latest time for the next call.
    pub(crate) fn poll(
        &mut self,
        now: Now,
        mut local: Option<&mut TimelineReplica>,
        outputs: &mut Vec<Output>,
    ) -> Monotonic {
        if self.replicas.is_empty() {
            return now.monotonic + PROBE_INTERVAL;
        }
        self.accept_estimates(now);
        let is_broadcast_due = now.monotonic >= self.get_broadcast_deadline();
        let is_publish_requested = self.publish_target.min(self.ceiling.previous())
            > self.publish_started.max(self.published);
        let is_requested = (self.floor_request_count > 0 || is_publish_requested)
            && self.start_times.len() < MAX_IN_FLIGHT;
        let is_starting = is_requested && now.monotonic >= self.get_next_start_time()
            || is_broadcast_due && self.start_times.is_empty();
        if is_starting {
            self.floor_request_count = 0;
            self.start_times.push_back(now.monotonic);
            self.publish_started = self.create_request().value;
            self.update_queueing_delay();
            self.started_at = now.monotonic;
        }
        if is_starting || is_broadcast_due {
            if let Some(local) = &mut local {
                self.exchange_locally(now, local);
            }
            self.send_latest_exchange(now, is_broadcast_due, local.is_some(), outputs);
        }
        let start_deadline =
            if is_requested && !is_starting { self.get_next_start_time() } else { Monotonic::MAX };
        self.get_broadcast_deadline().min(start_deadline)
    }

    fn get_next_start_time(&self) -> Monotonic {
        let other_count = self.node_count.saturating_sub(self.replicas.len());
        self.started_at + (PACING_PER_NODE * other_count as u32).max(self.get_congestion_interval())
    }

    fn update_queueing_delay(&mut self) {
        let get_delay = |it: &ReplicaProgress| {
            std::cmp::Reverse(it.round_trip.saturating_sub(it.min_round_trip.unwrap_or_default()))
        };
        let delay = get_majority_value(self.replicas.iter().map(get_delay), self.get_majority());
        self.queueing_delay = (self.queueing_delay * 15 + delay.unwrap_or_default().0) / 16;
    }

    fn get_majority(&self) -> usize {
        self.replicas.len() / 2 + 1
    }

    fn get_latest_exchange(&self) -> u64 {
        self.completed + self.start_times.len() as u64
    }

    /// Returns when every replica is asked next: to probe, to hedge or to retry.
    fn get_broadcast_deadline(&self) -> Monotonic {
        let (exchange, sent_at) = self.broadcast;
        if exchange == 0 {
            return Monotonic::ZERO;
        }
        match self.start_times.front() {
            None => sent_at + PROBE_INTERVAL,
            Some(_) if exchange > self.completed => sent_at + RETRY_INTERVAL,
            Some(&started_at) => {
                let timeout = self.get_round_trip() * 3 + self.get_congestion_interval();
                let hedge_at = started_at + timeout.clamp(MIN_HEDGE_TIMEOUT, RETRY_INTERVAL);
                hedge_at.min(sent_at + PROBE_INTERVAL)
            }
        }
    }

    fn create_request(&self) -> ExchangeRequest {
        ExchangeRequest {
            plane: self.plane,
            generation: self.generation,
            exchange: self.get_latest_exchange().wrapping_add(self.exchange_offset),
            is_seal: self.is_sealer,
            value: self.publish_target.max(self.floor).min(self.ceiling.previous()),
            ceiling: self.ceiling,
        }
    }

    fn exchange_locally(&mut self, now: Now, local: &mut TimelineReplica) {
        if self.is_local_node_a_replica()
            && let Some(reply) = local.handle_request(now, self.create_request())
        {
            self.record_reply(now, self.node, reply);
        }
    }

    /// Sends the latest exchange to all replicas that have not answered it, or to just enough of
    /// them for a majority.
    fn send_latest_exchange(
        &mut self,
        now: Now,
        is_broadcast: bool,
        has_local_replica: bool,
        outputs: &mut Vec<Output>,
    ) {
        let (exchange, request) = (self.get_latest_exchange(), self.create_request());
        let is_local = |node| has_local_replica && node == self.node;
        self.replicas.sort_by_key(|replica| {
            let is_unanswered = replica.answered < exchange;
            let is_useless = is_unanswered && is_local(replica.node);
            (is_useless, is_unanswered, replica.get_expected_delay(now.monotonic), replica.node)
        });
        let mut target_count = self.get_majority();
        if is_broadcast {
            self.broadcast = (exchange, now.monotonic);
            target_count = self.replicas.len();
        }
        for replica in &mut self.replicas[..target_count] {
            if replica.answered < exchange && !is_local(replica.node) {
                replica.record_send(now.monotonic, exchange);
                let message = PeerMessage::Timeline(TimelineMessage::Request(request));
                outputs.push(Output::Send { to: replica.node, plane: PlaneKind::Data, message });
            }
        }
    }

    fn record_reply(&mut self, now: Now, from: NodeId, reply: ExchangeReply) {
        let exchange = reply.exchange.wrapping_sub(self.exchange_offset);
        if reply.generation != self.generation || exchange > self.get_latest_exchange() {
            return;
        }
        let Some(index) = self.replicas.iter().position(|replica| replica.node == from) else {
            return;
        };
        self.ceiling = self.ceiling.max(reply.ceiling);
        self.clock.add_sample(now.monotonic, from, reply.wall, self.get_majority());
        self.raise_floor(now, reply.value);
        let replica = &mut self.replicas[index];
        replica.record_round_trip(now.monotonic, exchange);
        replica.value = replica.value.max(reply.value);
        match reply.estimate.filter(|&estimate| estimate > self.floor) {
            Some(estimate) => replica.estimated = replica.estimated.max((exchange, estimate)),
            None => replica.answered = replica.answered.max(exchange),
        }
        self.complete_exchanges();
    }

    fn raise_floor(&mut self, now: Now, timestamp: Timestamp) {
        if timestamp > self.floor {
            self.floor = timestamp;
            self.clock.advance_to(now.monotonic, timestamp);
        }
    }

    fn complete_exchanges(&mut self) {
        let majority = self.get_majority();
        let values = self.replicas.iter().map(|replica| replica.value);
        self.published =
            self.published.max(get_majority_value(values, majority).unwrap_or_default());
        let answers = self.replicas.iter().map(|replica| replica.answered);
        let completed = get_majority_value(answers, majority).unwrap_or_default();
        if completed > self.completed {
            self.start_times.drain(..(completed - self.completed) as usize);
            self.completed = completed;
        }
    }

    /// Completes an overdue exchange with the lowest estimates that make up a majority.
    fn accept_estimates(&mut self, now: Now) {
        let Some(&started_at) = self.start_times.front() else { return };
        if now.monotonic < started_at + ESTIMATE_TIMEOUT {
            return;
        }
        let bounds = self.replicas.iter().filter_map(|replica| {
            let bound = match replica.estimated {
                _ if replica.answered > self.completed => Timestamp::MIN,
                (exchange, estimate) if exchange > self.completed => estimate,
                _ => return None,
            };
            Some(std::cmp::Reverse(bound))
        });
        let Some(std::cmp::Reverse(bound)) = get_majority_value(bounds, self.get_majority()) else {
            return;
        };
        if bound > self.floor {
            tracing::warn!(floor = %self.floor, estimate = %bound, "the timeline jumps to an estimate");
        }
        self.raise_floor(now, bound);
        // Publishing the estimate makes it exact, so other readers need not wait for their timeouts.
        self.request_publish(bound);
        for replica in self.replicas.iter_mut().filter(|replica| replica.estimated.1 <= bound) {
            replica.answered = replica.answered.max(replica.estimated.0);
        }
        self.complete_exchanges();
    }
}

/// Returns the highest value that at least `majority` of `values` reach.
pub(super) fn get_majority_value<T: Copy + Default + Ord>(
    values: impl Iterator<Item = T>,
    majority: usize,
) -> Option<T> {
    let mut sorted = [T::default(); MAX_REPLICAS];
    let count = sorted.iter_mut().zip(values).map(|(slot, value)| *slot = value).count();
    sorted[..count].sort_unstable();
    count.checked_sub(majority).map(|index| sorted[index])
}
