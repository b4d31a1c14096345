//! A plane's part in the timeline: numbers its batches, and decides who is asked for a report.
//!
//! Reports ride on the messages that nodes exchange anyway, and with three replicas these suffice.
//! Otherwise a node asks just enough replicas for a majority, and all of them once that is overdue.
//! Where replicas are *distant*, a lost round trip costs more than packets do. There a node asks
//! all at once, and they go on reporting their clocks, so that a stamp is published as it arrives.
//!
//! In a large cluster, a node that is no replica asks its `hub` instead.

mod hub;

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_types::{NodeId, Timestamp};

use self::hub::HubState;
pub(super) use self::hub::{HubRequest, HubSummary};
use super::clock::Clock;
use super::replica::{TimelineReplica, ValueBound};
use super::view::TimelineView;
use super::{Batch, Report, ReportRequest, TimelineConfig, TimelineMessage};
use crate::authority::CEILING_MARGIN;
use crate::{Monotonic, Now, Output, PeerMessage, PlaneKind};

/// The round trip of a majority from which replicas are distant.
const DISTANT_ROUND_TRIP: Duration = Duration::from_millis(5);
/// Distant replicas report this many times per round trip, for two round trips after a request.
const REPORTS_PER_ROUND_TRIP: u32 = 10;
/// The least time to wait for the quickest majority before every replica is asked.
const MIN_HEDGE_TIMEOUT: Duration = Duration::from_millis(2);
/// The least interval at which an overdue request is repeated.
const RETRY_INTERVAL: Duration = Duration::from_millis(25);
/// How long a batch waits for exact reports before it accepts estimates.
const ESTIMATE_TIMEOUT: Duration = Duration::from_millis(300);
/// How often every replica is asked, to sample its clock and its round-trip time.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);

/// Names one of this origin's batches. Later ones have higher tickets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FloorTicket(pub u64);

/// What the next message to one data plane must have.
#[derive(Debug, Default)]
struct Peer {
    /// Its latest batch.
    batch: Option<Batch>,
    /// Other origins' batches that it has to be told of.
    owed_batches: Vec<Batch>,
    request: Option<ReportRequest>,
    hub_request: Option<Box<HubRequest>>,
    hub_summary: Option<Box<HubSummary>>,
    is_report_due: bool,
    /// It gets reports at intervals until then.
    reported_until: Monotonic,
    /// The own batch, the value and its batch in the latest message, and when that was sent.
    sent: ((u64, Timestamp, Option<Batch>), Monotonic),
}

impl Peer {
    fn owe_batch(&mut self, batch: Batch) {
        self.owed_batches.retain(|owed| owed.node != batch.node);
        self.owed_batches.push(batch);
    }
}

/// The oldest request that is not satisfied, or a later one.
#[derive(Clone, Copy, Debug)]
struct Wait {
    number: u64,
    value: Timestamp,
    started_at: Monotonic,
}

/// Requests only set flags. `poll` closes one batch for all of them, and `send_messages` sends it.
#[derive(Debug)]
pub struct TimelineClient {
    plane: PlaneKind,
    is_sealer: bool,
    /// This node's replica, which only the data plane starts.
    replica: TimelineReplica,
    view: TimelineView,
    ceiling: Timestamp,
    clock: Clock,
    /// The latest closed batch.
    batch: Batch,
    has_open_batch: bool,
    /// The latest batch that a caller waits for.
    awaited_number: u64,
    /// The highest value that a caller waits to see published.
    awaited_value: Timestamp,
    /// The highest value to pass to the replicas. At or above `awaited_value`.
    proposed_value: Timestamp,
    /// The leaders that requests of the open batch were forwarded to.
    forwarded_to: Vec<NodeId>,
    /// Other nodes that wait for `awaited_value`.
    also_waiting: Vec<NodeId>,
    wait: Option<Wait>,
    /// The latest floor that only estimates gave, and when it was first seen.
    estimated_floor: (Timestamp, Monotonic),
    /// When every replica was last asked.
    broadcast_at: Option<Monotonic>,
    /// The batch and the time of the first such broadcast since the latest witnessed one.
    unwitnessed_broadcast: Option<(u64, Monotonic)>,
    peers: BTreeMap<NodeId, Peer>,
    /// The highest `Peer::reported_until`.
    reporting_until: Monotonic,
    hub: HubState,
}

fn add_distinct(nodes: &mut Vec<NodeId>, node: NodeId) {
    if !nodes.contains(&node) {
        nodes.push(node);
    }
}

impl TimelineClient {
    /// `incarnation` must differ between the clients that a node ever creates.
    pub(crate) fn new(node: NodeId, plane: PlaneKind, incarnation: u64) -> Self {
        Self {
            plane,
            is_sealer: false,
            replica: TimelineReplica::default(),
            view: TimelineView::default(),
            ceiling: Timestamp::MIN,
            clock: Clock::default(),
            batch: Batch { node, incarnation, number: 0 },
            has_open_batch: false,
            awaited_number: 0,
            awaited_value: Timestamp::MIN,
            proposed_value: Timestamp::MIN,
            forwarded_to: Vec::new(),
            also_waiting: Vec::new(),
            wait: None,
            estimated_floor: Default::default(),
            broadcast_at: None,
            unwitnessed_broadcast: None,
            peers: BTreeMap::new(),
            reporting_until: Monotonic::ZERO,
            hub: HubState::default(),
        }
    }

    /// Returns a client whose requests seal the generation of `config`, which must be committed as
    /// sealing. Once it is synchronized, its floor bounds everything that the generation published.
    pub(crate) fn new_sealer(node: NodeId, incarnation: u64, config: &TimelineConfig) -> Self {
        assert!(config.is_sealing, "generation is not sealing: generation={}", config.generation);
        let mut client =
            Self { is_sealer: true, ..Self::new(node, PlaneKind::Control, incarnation) };
        client.apply_config(config);
        client.request_floor();
        client
    }

    /// Returns the ticket of a batch that closes after this call, and asks for no report.
    pub(crate) fn join_batch(&mut self) -> FloorTicket {
        self.has_open_batch = true;
        FloorTicket(self.batch.number + 1)
    }

    /// Returns the ticket of a batch that closes after this call. Once `completed_floor` has reached
    /// it, `floor` is at or above everything that was published before this call.
    pub fn request_floor(&mut self) -> FloorTicket {
        let ticket = self.join_batch();
        self.awaited_number = ticket.0;
        ticket
    }

    /// Returns the batch of a request that is forwarded to `leader`, and has a majority report to that
    /// node. The request must leave after the next `poll`, which closes the batch.
    pub(crate) fn witness_request(&mut self, leader: NodeId) -> Batch {
        match self.hub.node {
            Some(_) => self.hub.request.has_new_batch = true,
            None => add_distinct(&mut self.forwarded_to, leader),
        }
        Batch { number: self.join_batch().0, ..self.batch }
    }

    /// Returns whether `floor` is valid for a request of `batch` that got `ticket` on its arrival.
    pub(crate) fn is_witnessed(&self, batch: Option<&Batch>, ticket: FloorTicket) -> bool {
        batch.map_or(self.completed_floor() >= ticket, |it| {
            self.view.is_witnessed(it, ticket.0) || self.hub.is_witnessed(it)
        })
    }

    pub fn completed_floor(&self) -> FloorTicket {
        FloorTicket(self.view.witnessed_number)
    }

    /// Returns the highest value read so far. It may be above `published`.
    pub fn floor(&self) -> Timestamp {
        self.view.floor
    }

    /// Returns the local replica's share of the floor of a request that arrives now.
    pub(crate) fn get_local_floor(&self) -> Timestamp {
        self.replica.get_exact_value(self.view.generation).unwrap_or(Timestamp::MAX)
    }

    /// Returns the floor of a witnessed request that got `ticket` and `local_floor` on its arrival, without
    /// the stamps that this node or a near one has taken since. A read at it need not wait for their entries.
    pub(crate) fn get_lowest_floor(
        &self,
        ticket: FloorTicket,
        local_floor: Timestamp,
    ) -> Timestamp {
        let floor = self.view.remote_floor.max(local_floor).min(self.view.floor);
        self.view.get_first_floor(ticket.0).map_or(floor, |first_floor| first_floor.min(floor))
    }

    /// Raises `published` to `timestamp`, as soon as the ceiling and a majority allow.
    pub fn request_publish(&mut self, timestamp: Timestamp) {
        self.awaited_value = self.awaited_value.max(timestamp);
        self.proposed_value = self.proposed_value.max(timestamp);
    }

    /// Publishes the stamp of an entry that `followers` get. If they make up a majority with this
    /// node, the entry and its acknowledgements carry all the reports.
    pub(crate) fn publish_stamp(&mut self, stamp: Timestamp, followers: &[NodeId]) {
        self.proposed_value = self.proposed_value.max(stamp);
        let nodes = followers.iter().chain([&self.batch.node]);
        if nodes.filter(|node| self.view.is_replica(**node)).count() < self.view.get_majority() {
            self.request_publish(stamp);
            match self.hub.node {
                Some(_) => self.hub.request.has_new_stamp = true,
                None => followers.iter().for_each(|it| add_distinct(&mut self.also_waiting, *it)),
            }
        }
    }

    /// Returns a value that every later floor read, on any node, reaches.
    pub fn published(&self) -> Timestamp {
        self.view.published
    }

    /// Returns the highest value that the local replica has accepted, and the number of replicas that
    /// publish a value. Returns `None` if this node is not a replica.
    pub fn describe_replica(&self) -> Option<(Timestamp, usize)> {
        let is_replica = self.view.is_replica(self.batch.node);
        is_replica.then(|| (self.replica.value(), self.view.get_majority()))
    }

    /// Returns the generation of the replicas that this node knows.
    pub fn get_generation(&self) -> u64 {
        self.view.generation
    }

    /// Takes the bound that the previous process left. Call it before the first input.
    pub fn restore_bound(&mut self, now: Now, bound: ValueBound) {
        self.replica.restore_bound(now.monotonic, bound);
    }

    /// Returns the successor of `bound`, which the driver must record before it executes the outputs.
    pub fn raise_bound(&self, bound: ValueBound) -> ValueBound {
        let value = self.describe_replica().map_or(Timestamp::MIN, |(value, _)| value);
        bound.cover_value(value, !self.has_estimate())
    }

    /// Returns the stamp to use: above `floor`, and otherwise the clock, held below the ceiling.
    /// It never decreases.
    pub fn current_timestamp(&self, now: Now) -> Timestamp {
        self.get_clock(now).min(self.ceiling.previous()).max(self.view.floor.next())
    }

    /// Returns the estimate of the current time, whatever the ceiling is.
    pub fn get_clock(&self, now: Now) -> Timestamp {
        self.clock.get_time(now.monotonic)
    }

    pub fn ceiling(&self) -> Timestamp {
        self.ceiling
    }

    /// Returns the smoothed time that the fastest majority of the replicas takes to answer.
    pub fn get_round_trip(&self) -> Duration {
        self.view.get_round_trip()
    }

    /// Like `get_round_trip`, without the time spent in queues.
    pub(crate) fn get_min_round_trip(&self) -> Duration {
        self.view.get_min_round_trip()
    }

    /// Returns how long reports may take before every replica is asked.
    pub(crate) fn get_hedge_timeout(&self) -> Duration {
        // The way through a hub has twice the hops.
        let factor = if self.get_remote_hub().is_some() { 2 } else { 1 };
        (self.get_round_trip() * 2).max(MIN_HEDGE_TIMEOUT) * factor
    }

    pub(crate) fn is_distant(&self) -> bool {
        !self.view.is_majority_within(DISTANT_ROUND_TRIP)
    }

    /// Returns whether a batch is witnessed. Before that, `current_timestamp` is far in the past.
    pub fn is_synchronized(&self) -> bool {
        self.view.witnessed_number > 0
    }

    fn get_unwitnessed_broadcast(&self) -> Option<(u64, Monotonic)> {
        self.unwitnessed_broadcast.filter(|(number, _)| *number > self.view.witnessed_number)
    }

    /// Returns how long this node has been asking the replicas without an answer from a majority.
    pub fn get_silence(&self, now: Monotonic) -> Duration {
        now.saturating_sub(self.get_unwitnessed_broadcast().map_or(now, |(_, sent_at)| sent_at))
    }

    pub(crate) fn is_replica_started(&self) -> bool {
        self.replica.is_started()
    }

    /// Returns whether the node is one of the replicas, or may be, and its reports are not exact yet.
    pub(crate) fn has_estimate(&self) -> bool {
        self.replica.has_estimate()
            && (!self.replica.is_started() || self.view.is_replica(self.batch.node))
    }

    pub(crate) fn has_heard_every_replica(&self) -> bool {
        self.clock.sample_count() == self.view.replicas.len()
    }

    /// Returns whether `get_clock` follows a majority's clocks, which it does not just after a pause.
    pub(crate) fn has_median_clock(&self, now: Now) -> bool {
        self.clock.has_median(now.monotonic)
    }

    pub(crate) fn advance_clock(&mut self, now: Now, timestamp: Timestamp) {
        self.clock.advance_to(now.monotonic, timestamp);
    }

    /// Records that another node has published `timestamp`.
    pub(crate) fn observe_published(&mut self, now: Now, timestamp: Timestamp) {
        self.view.published = self.view.published.max(timestamp);
        self.view.raise_floor(timestamp);
        self.advance_clock(now, timestamp);
    }

    /// Starts the local replica. `config` must come from a linearizable read that this process began.
    pub(crate) fn start_replica(&mut self, config: &TimelineConfig) {
        self.replica.start(config);
    }

    /// Applies a committed configuration, which may be out of date.
    pub(crate) fn apply_config(&mut self, config: &TimelineConfig) {
        self.replica.apply_config(config);
        self.ceiling = self.ceiling.max(config.ceiling);
        if config.generation > self.view.generation {
            self.view.start_generation(config);
            self.clock.retain_replicas(&config.replicas);
            self.broadcast_at = None;
        }
    }

    pub(crate) fn handle_message(
        &mut self,
        now: Now,
        from: NodeId,
        message: &TimelineMessage,
        outputs: &mut Vec<Output>,
    ) {
        self.ceiling = self.ceiling.max(message.ceiling);
        if let Some(report) = &message.report {
            self.record_report(now, (from, false), report);
        }
        if self.plane == PlaneKind::Control {
            return;
        }
        let is_seal = message.request.as_ref().is_some_and(|request| request.is_seal);
        if !is_seal {
            self.replica.accept_value(message.generation, message.value, self.ceiling);
        }
        if message.plane == PlaneKind::Control {
            let report = if is_seal {
                self.replica.seal(now, message.generation)
            } else {
                self.replica.build_report(now)
            };
            if let Some(report) = report {
                let answer =
                    self.build_message(Some(Report { batches: vec![message.batch], ..report }));
                let message = PeerMessage::Timeline(answer);
                outputs.push(Output::Send { to: from, plane: PlaneKind::Control, message });
            }
            return;
        }
        let peer = self.peers.entry(from).or_default();
        if !peer.batch.is_some_and(|known| known.covers(&message.batch)) {
            peer.batch = Some(message.batch);
        }
        if let Some(request) = &message.request {
            self.schedule_reports(now.monotonic, message.batch, request);
        }
        self.handle_hub_message(now, from, message);
    }

    fn schedule_reports(&mut self, now: Monotonic, batch: Batch, request: &ReportRequest) {
        for recipient in request.recipients.iter().filter(|node| **node != self.batch.node) {
            let peer = self.peers.entry(*recipient).or_default();
            peer.is_report_due = true;
            if *recipient != batch.node {
                peer.owe_batch(batch);
            }
            request.relayed_batches.iter().for_each(|batch| peer.owe_batch(*batch));
        }
        // With three replicas, a follower's value and its leader's are a majority.
        if request.precedes_stamp && self.view.get_majority() > 2 && self.is_distant() {
            self.reporting_until = now + self.view.get_min_round_trip() * 2;
            let replicas = self.view.replicas.iter().map(|replica| replica.node);
            for node in replicas.chain([batch.node]).filter(|node| *node != self.batch.node) {
                self.peers.entry(node).or_default().reported_until = self.reporting_until;
            }
        }
    }

    fn record_report(&mut self, now: Now, source @ (from, _): (NodeId, bool), report: &Report) {
        if let Some(round_trip) = self.view.record_report(now.monotonic, source, self.batch, report)
        {
            // A first sample may span an outage, and a clock that runs ahead moves the timeline.
            let wall = report.wall + round_trip.min(PROBE_INTERVAL) / 2;
            self.add_clock_sample(now, from, wall);
        }
        self.advance_clock(now, self.view.floor);
    }

    fn add_clock_sample(&mut self, now: Now, node: NodeId, wall: Timestamp) {
        let max_used = self.ceiling.max(self.proposed_value).max(self.view.floor);
        self.clock.add_sample(now.monotonic, node, wall, self.view.get_majority(), max_used);
    }

    /// Returns the value to pass to the replicas.
    fn get_value(&self) -> Timestamp {
        self.proposed_value.max(self.view.floor).min(self.ceiling.previous())
    }

    /// Witnesses an overdue batch with estimates, once the jump to them adds nothing to the lead.
    fn accept_estimates(&mut self, now: Now) {
        let wait = self.wait.filter(|wait| wait.number > self.view.witnessed_number);
        if wait.is_none_or(|wait| now.monotonic < wait.started_at + ESTIMATE_TIMEOUT) {
            return;
        }
        let Some(bound) = self.view.find_estimated_floor() else { return };
        if bound > self.estimated_floor.0 {
            self.estimated_floor = (bound, now.monotonic);
        }
        if bound <= self.view.floor
            || self.has_median_clock(now) && self.get_lead(now, bound).is_zero()
            || now.monotonic >= self.estimated_floor.1 + CEILING_MARGIN
        {
            self.view.accept_estimates(bound);
            // Publishing the estimate makes it exact, so other readers need not wait for their timeouts.
            self.request_publish(bound);
            self.advance_clock(now, bound);
        }
    }

    /// Returns how far `timestamp` is ahead of the replicas' median wall clock.
    pub(crate) fn get_lead(&self, now: Now, timestamp: Timestamp) -> Duration {
        self.clock.get_lead(now.monotonic, timestamp)
    }

    /// Closes the open batch, counts the local replica, and decides whom to ask. Returns whether that
    /// may have completed a request.
    pub(crate) fn poll(&mut self, now: Now) -> bool {
        self.clock.observe_time(now.monotonic);
        let get_progress =
            |it: &Self| (it.batch.number, it.view.witnessed_number, it.view.published);
        let progress = get_progress(self);
        let is_broadcast_due = now.monotonic >= self.get_broadcast_deadline();
        self.replica.adopt_estimate(now.monotonic);
        self.accept_estimates(now);
        if is_broadcast_due && !self.view.replicas.is_empty() {
            self.broadcast_at = Some(now.monotonic);
            self.has_open_batch = true;
            self.unwitnessed_broadcast =
                self.get_unwitnessed_broadcast().or(Some((self.batch.number + 1, now.monotonic)));
            if !self.is_synchronized() {
                self.request_floor();
            }
        }
        if now.monotonic < self.reporting_until {
            self.propose_clock(now);
        }
        let relayed_batches = self.begin_relay(now);
        let awaited_value = self.awaited_value.min(self.ceiling.previous());
        self.batch.number += u64::from(std::mem::take(&mut self.has_open_batch));
        self.count_local_replica(now, is_broadcast_due);
        let hub = self.get_remote_hub();
        if is_broadcast_due || hub.is_none() {
            self.request_reports(now.monotonic, awaited_value, is_broadcast_due, &relayed_batches);
        }
        if let Some(hub) = hub {
            self.request_from_hub(hub, awaited_value);
        }
        for leader in std::mem::take(&mut self.forwarded_to) {
            self.request_witnesses(now.monotonic, leader);
        }
        let is_pending = |wait: &Wait| {
            wait.number > self.view.witnessed_number || wait.value > self.view.published
        };
        let latest =
            Wait { number: self.awaited_number, value: awaited_value, started_at: now.monotonic };
        self.wait = self.wait.into_iter().chain([latest]).find(is_pending);
        get_progress(self) != progress
    }

    fn propose_clock(&mut self, now: Now) {
        self.proposed_value = self.proposed_value.max(self.get_clock(now).min(self.ceiling));
    }

    pub(crate) fn poll_and_send(&mut self, now: Now, outputs: &mut Vec<Output>) -> Monotonic {
        self.poll(now);
        self.send_messages(now, outputs)
    }

    fn count_local_replica(&mut self, now: Now, should_sample_clock: bool) {
        self.replica.accept_value(self.view.generation, self.get_value(), self.ceiling);
        let (node, majority) = (self.batch.node, self.view.get_majority());
        let Some(local) = self.view.replicas.iter().find(|replica| replica.node == node) else {
            return;
        };
        let Some(report) = self.replica.build_report(now) else { return };
        let is_changed = (local.covered_number, local.value) != (self.batch.number, report.value);
        if should_sample_clock || self.clock.sample_count() < majority {
            self.add_clock_sample(now, node, now.wall);
        }
        if is_changed {
            self.record_report(now, (node, true), &Report { batches: vec![self.batch], ..report });
        }
    }

    fn is_local(&self, node: NodeId) -> bool {
        self.plane == PlaneKind::Data && node == self.batch.node
    }

    /// Returns the indexes of the replicas to ask, given those whose reports are expected anyway.
    fn select_replicas(&self, now: Monotonic, is_expected: impl Fn(usize) -> bool) -> Vec<usize> {
        let replicas = &self.view.replicas;
        let counts = |index: &usize| is_expected(*index) && !replicas[*index].has_estimate();
        let expected_count = (0..replicas.len()).filter(counts).count();
        let missing_count = self.view.get_majority().saturating_sub(expected_count);
        if missing_count == 0 {
            return Vec::new();
        }
        let is_candidate =
            |index: &usize| !is_expected(*index) && !self.is_local(replicas[*index].node);
        let mut candidates: Vec<_> = (0..replicas.len()).filter(is_candidate).collect();
        if !self.is_distant() {
            candidates.sort_unstable_by_key(|index| replicas[*index].get_rank(now));
            candidates.truncate(missing_count);
        }
        candidates
    }

    /// Asks for the reports that this node's own callers lack.
    fn request_reports(
        &mut self,
        now: Monotonic,
        awaited_value: Timestamp,
        is_broadcast: bool,
        relayed_batches: &[Batch],
    ) {
        let needs_floor = self.awaited_number > self.view.witnessed_number;
        let also_waiting = std::mem::take(&mut self.also_waiting);
        if !is_broadcast && !needs_floor && awaited_value <= self.view.published {
            return;
        }
        let replicas = &self.view.replicas;
        let selected = if is_broadcast {
            (0..replicas.len()).filter(|index| !self.is_local(replicas[*index].node)).collect()
        } else {
            self.select_replicas(now, |index| {
                let replica = &replicas[index];
                let (number, value, _) = replica.requested;
                (!needs_floor || number.max(replica.covered_number) >= self.awaited_number)
                    && value.max(replica.value) >= awaited_value
            })
        };
        // A request is timed by its batch, so each has a new one.
        if selected.iter().any(|index| {
            let replica = &replicas[*index];
            replica.requested.0.max(replica.covered_number) >= self.batch.number
        }) {
            self.batch.number += 1;
        }
        let value = self.get_value();
        for index in selected {
            let replica = &mut self.view.replicas[index];
            replica.record_request(now, self.batch.number, value);
            let request =
                self.peers.entry(replica.node).or_default().request.get_or_insert_default();
            for recipient in also_waiting.iter().chain([&self.batch.node]) {
                add_distinct(&mut request.recipients, *recipient);
            }
            request.relayed_batches.extend(relayed_batches);
            request.precedes_stamp |= needs_floor;
            request.is_seal = self.is_sealer;
        }
    }

    /// Asks for the reports that `leader` lacks. It has its own, and this node's goes with the request.
    fn request_witnesses(&mut self, now: Monotonic, leader: NodeId) {
        let is_expected =
            |index: usize| [leader, self.batch.node].contains(&self.view.replicas[index].node);
        for index in self.select_replicas(now, is_expected) {
            let peer = self.peers.entry(self.view.replicas[index].node).or_default();
            let request = peer.request.get_or_insert_default();
            add_distinct(&mut request.recipients, leader);
            request.precedes_stamp = true;
        }
    }

    /// Returns when every replica is asked next: to probe, to hedge or to retry.
    fn get_broadcast_deadline(&self) -> Monotonic {
        let Some(broadcast_at) = self.broadcast_at else { return Monotonic::ZERO };
        let overdue_at = self.wait.map(|wait| match wait.started_at <= broadcast_at {
            true => broadcast_at + self.get_hedge_timeout().max(RETRY_INTERVAL),
            false => wait.started_at + self.get_hedge_timeout(),
        });
        overdue_at.unwrap_or(Monotonic::MAX).min(broadcast_at + PROBE_INTERVAL)
    }

    fn build_message(&self, report: Option<Report>) -> TimelineMessage {
        TimelineMessage {
            plane: self.plane,
            generation: self.view.generation,
            batch: self.batch,
            value: self.get_value(),
            ceiling: self.ceiling,
            request: None,
            report,
            hub_request: None,
            hub_summary: None,
            is_deferrable: false,
        }
    }

    /// Adds a message for each data plane that needs one, or that `outputs` has another message for.
    /// Call it after `poll`. Returns the latest time for the next `poll`.
    pub(crate) fn send_messages(&mut self, now: Now, outputs: &mut Vec<Output>) -> Monotonic {
        if self.view.replicas.is_empty() {
            return now.monotonic + PROBE_INTERVAL;
        }
        self.answer_members(now.monotonic);
        let (mut addressed, node) = (Vec::new(), self.batch.node);
        // A report needs a replica at one end. With hubs, it is awaited only between two.
        let needs_report = |to| match self.hub.node {
            Some(_) => self.view.is_replica(node) && self.view.is_replica(to),
            None => self.view.is_replica(node) || self.view.is_replica(to),
        };
        for output in outputs.iter().filter(|_| self.plane == PlaneKind::Data) {
            if let Output::Send { to, plane: PlaneKind::Data, .. } = output
                && *to != self.batch.node
                && !addressed.contains(to)
                && needs_report(*to)
            {
                addressed.push(*to);
                self.peers.entry(*to).or_default();
            }
        }
        let report =
            self.replica.build_report(now).filter(|_| self.view.is_replica(self.batch.node));
        let (template, mut deadline) = (self.build_message(None), self.get_broadcast_deadline());
        let interval = self.view.get_min_round_trip() / REPORTS_PER_ROUND_TRIP;
        for (node, peer) in &mut self.peers {
            let is_reporting = now.monotonic < peer.reported_until;
            let is_urgent = peer.request.is_some()
                || peer.hub_request.is_some()
                || peer.hub_summary.is_some()
                || std::mem::take(&mut peer.is_report_due)
                || is_reporting && now.monotonic >= peer.sent.1 + interval;
            let state = (self.batch.number, template.value, peer.batch);
            if is_urgent || state != peer.sent.0 && addressed.contains(node) {
                let owed_batches = std::mem::take(&mut peer.owed_batches);
                let report = report.clone().map(|report| {
                    // Only a leader that gets a request now, or a hub, waits for this node's batch.
                    let is_awaited = addressed.contains(node) || self.view.is_replica(*node);
                    let own_batch = is_awaited.then_some(self.batch);
                    let batches = owed_batches.into_iter().chain(peer.batch).chain(own_batch);
                    Report { batches: batches.collect(), ..report }
                });
                let (request, is_deferrable) = (peer.request.take(), !is_urgent);
                let (hub_request, hub_summary) = (peer.hub_request.take(), peer.hub_summary.take());
                let message = TimelineMessage {
                    request,
                    report,
                    hub_request,
                    hub_summary,
                    is_deferrable,
                    ..template.clone()
                };
                let message = PeerMessage::Timeline(message);
                outputs.push(Output::Send { to: *node, plane: PlaneKind::Data, message });
                (peer.sent, peer.is_report_due) = ((state, now.monotonic), false);
            }
            if is_reporting {
                deadline = deadline.min(peer.sent.1 + interval);
            }
        }
        deadline
    }
}
