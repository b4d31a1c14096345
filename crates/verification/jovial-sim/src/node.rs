//! A simulated node: the production planes and publisher, driven as the store drives them.

mod cpu;
mod damaged_copies;
mod pages;
mod requests;

use std::any::Any;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use jovial_core::control::{
    ControlOutput, ControlPlane, PartitionSizes, REPORT_INTERVAL, force_quorum,
};
use jovial_core::data::{DataMessage, DataPlane};
use jovial_core::frontier::Publisher;
use jovial_core::gateway::{AdmissionLimits, CollectionSize};
use jovial_core::replica::{
    EntryKind, GroupLog, GroupStatus, GroupWrite, LogCommand, NodeConfig, ReplicaHost,
    RestoredState, Trust,
};
use jovial_core::storage::{StorageCommand, StorageEvent};
use jovial_core::timeline::ValueBound;
use jovial_core::{Caller, ConnectionId, Input, Now, Output, PeerMessage, Plane, PlaneKind};
use jovial_proto::admin::TimelineBounds;
use jovial_proto::control::{ClusterSecret, Topology};
use jovial_proto::data::DataRequest;
use jovial_proto::data::DataResponse;
use jovial_proto::{Rejection, Response, ResponseFrame};
use jovial_types::{GroupId, NodeId, Timestamp};
use rand::Rng;

pub use self::cpu::Arrival;
use self::cpu::{FRAME_COST, LOG_SYNC_COST, Thread};
pub use self::damaged_copies::{DiskLoss, SoleDamagedCopy};
use self::requests::Requests;
use crate::connection::ConnectionFilter;
use crate::counter::CounterPlane;
use crate::scenario::Profile;
use crate::storage::{Engine, Snapshot};
use crate::world::{Environment, Event, ProcessId, Trigger};

/// The wall clock at the start of a simulation.
const START_TIME: Timestamp = Timestamp(1_800_000_000_000_000);
const MIN_POLL_INTERVAL: Duration = Duration::from_micros(20);
const STORAGE_SYNC_LATENCY: Duration = Duration::from_millis(30);
const SNAPSHOT_TRANSFER_TIME: Duration = Duration::from_millis(60);
/// A fast node pushes the timeline ahead of the others' estimates, so a stamp that skips its floor shows.
const CLOCK_RATES_PERCENT: RangeInclusive<u32> = 70..=140;
const REDIAL_INTERVAL: Duration = Duration::from_millis(50);
const MIN_FRAME_INTERVAL: Duration = Duration::from_millis(1);

pub trait HostedPlane: Plane + Any {
    fn host(&mut self) -> &mut ReplicaHost;
}

impl HostedPlane for ControlPlane {
    fn host(&mut self) -> &mut ReplicaHost {
        self.host_mut()
    }
}

impl HostedPlane for DataPlane {
    fn host(&mut self) -> &mut ReplicaHost {
        self.replicas_mut()
    }
}

/// A thread of the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    Plane(PlaneKind),
    Publisher,
    /// Measures what the tenants store.
    Measurement,
}

/// What survives a crash.
#[derive(Clone, Default)]
pub struct Disk {
    logs: BTreeMap<GroupId, GroupLog>,
    snapshots: BTreeMap<GroupId, Snapshot>,
    topology: Topology,
    /// Whether it has the cluster's bootstrap parameters.
    is_initial_voter: bool,
    secret: Option<ClusterSecret>,
}

impl Disk {
    /// Returns an empty disk, on a node that has fetched `topology` from a seed.
    pub fn new(topology: Topology) -> Self {
        Self { topology, ..Self::default() }
    }

    /// Returns whether a replica counts as stale, which a new one does without any loss.
    pub fn has_stale_replica(&self) -> bool {
        self.logs.values().any(|log| log.state.trust == Trust::Stale && !log.state.is_removed)
            || self.snapshots.keys().any(|group| !self.logs.contains_key(group))
    }

    pub fn with_topology(self, topology: Topology) -> Self {
        Self { topology, ..self }
    }

    pub fn get_topology(&self) -> &Topology {
        &self.topology
    }

    /// Keeps only the first half of each log, as after damage to a record before each group's last write.
    pub fn lose_entries(&mut self) {
        for GroupLog { state, entries } in self.logs.values_mut() {
            let Some(last) = entries.last() else { continue };
            state.vote_floor = state.vote_floor.max(last.position());
            entries.truncate(entries.len() / 2);
            state.commit = state.commit.min(state.truncated.index + entries.len() as u64);
        }
    }

    /// Returns whether the replica of `group` is stale, or knows of entries that it lacks.
    pub fn has_known_loss(&self, group: GroupId) -> bool {
        self.logs.get(&group).is_some_and(|GroupLog { state, entries }| {
            let last = entries.last().map_or(state.truncated, |entry| entry.position());
            !state.is_removed && (state.trust == Trust::Stale || last < state.vote_floor)
        })
    }

    /// Takes the write-ahead log of `image`, as after corruption in the middle of the log.
    pub fn roll_back_log(&mut self, image: &Self) {
        self.logs = image.logs.clone();
    }
}

struct Process {
    started_at: Duration,
    planes: BTreeMap<PlaneKind, (Box<dyn HostedPlane>, Vec<Input>)>,
    threads: BTreeMap<PlaneKind, Thread>,
    publisher: Publisher,
    requests: Requests,
    poll_times: BTreeMap<Lane, Duration>,
    engine: Engine,
    is_storage_syncing: bool,
    syncing_commands: Vec<LogCommand>,
    queued_commands: Vec<LogCommand>,
}

impl Process {
    fn get_data_plane(&mut self) -> &mut DataPlane {
        let (plane, _) = self.planes.get_mut(&PlaneKind::Data).expect("it has both planes");
        (&mut **plane as &mut dyn Any).downcast_mut().expect("it hosts partitions")
    }

    fn get_thread(&mut self, plane: PlaneKind) -> &mut Thread {
        self.threads.get_mut(&plane).expect("the process has the plane")
    }
}

pub struct Node {
    pub id: NodeId,
    pub address: String,
    pub disk: Disk,
    /// The sync marker's verdict at the next start.
    pub trust: Trust,
    /// The timestamp marker, which is complete only while the sync marker vouches for the log.
    timeline_bound: ValueBound,
    pub wall_offset_micros: i64,
    /// The speed of the monotonic clock.
    clock_rate_percent: u32,
    pub paused_until: Duration,
    pub sync_stalled_until: Duration,
    /// The mean delay before a plane takes its inputs.
    pub scheduling_delay: Duration,
    /// It was removed from the cluster or destroyed, and never starts again.
    pub is_retired: bool,
    /// Whether the machine still answers connections after the end of its process.
    is_refusing_dials: bool,
    /// When each plane of another node last failed to connect, since the process ended.
    refused_dials: BTreeMap<(NodeId, PlaneKind), Duration>,
    start_count: u32,
    process: Option<Process>,
}

impl Node {
    /// An initial voter has the cluster's `secret` from the start.
    pub fn new(id: NodeId, secret: Option<ClusterSecret>, topology: Topology) -> Self {
        Self {
            id,
            address: topology.get_node(id).expect("the node is registered").address.clone(),
            disk: Disk { is_initial_voter: secret.is_some(), secret, ..Disk::new(topology) },
            trust: Trust::Stale,
            timeline_bound: ValueBound::default(),
            wall_offset_micros: 0,
            clock_rate_percent: 100,
            paused_until: Duration::ZERO,
            sync_stalled_until: Duration::ZERO,
            scheduling_delay: Duration::ZERO,
            is_retired: false,
            is_refusing_dials: false,
            refused_dials: BTreeMap::new(),
            start_count: 0,
            process: None,
        }
    }

    pub fn get_process_id(&self) -> Option<ProcessId> {
        self.process.as_ref().map(|_| ProcessId { node: self.id, start_count: self.start_count })
    }

    pub fn read_wall_clock(&self, environment: &Environment) -> Timestamp {
        let offset_micros = self.wall_offset_micros + environment.wall_offset_micros;
        Timestamp((START_TIME + environment.now).0.saturating_add_signed(offset_micros))
    }

    fn read_clocks(&self, environment: &Environment, started_at: Duration) -> Now {
        let wall = self.read_wall_clock(environment);
        Now { monotonic: (environment.now - started_at) * self.clock_rate_percent / 100, wall }
    }

    pub fn start(&mut self, environment: &mut Environment) {
        if self.process.is_some() || self.is_retired {
            return;
        }
        tracing::info!(time = ?environment.now, node = %self.id, trust = ?self.trust, "starting a node");
        for log in self.disk.logs.values_mut() {
            log.state.trust = log.state.trust.max(self.trust);
        }
        if self.start_count == 0 && self.disk.is_initial_voter {
            self.timeline_bound = ValueBound::UNUSED;
        } else if self.trust != Trust::Trusted {
            self.timeline_bound = ValueBound::default();
        }
        self.trust = Trust::Trusted;
        self.start_count += 1;
        self.refused_dials.clear();
        if environment.scenario.has_clock_drift {
            self.clock_rate_percent = environment.random.random_range(CLOCK_RATES_PERCENT);
        }
        let planes = self.create_planes(environment);
        let kinds: Vec<PlaneKind> = planes.iter().map(|(kind, _)| *kind).collect();
        let requests = Requests::new();
        self.disk.secret.inspect(|secret| requests.filter.set_secret(secret));
        let create_thread = |kind: &_| (*kind, Thread::new(environment.scenario.cpu_cost_factor));
        self.process = Some(Process {
            threads: kinds.iter().map(create_thread).collect(),
            started_at: environment.now,
            planes: planes.into_iter().map(|(kind, plane)| (kind, (plane, Vec::new()))).collect(),
            publisher: Publisher::default(),
            requests,
            poll_times: BTreeMap::new(),
            engine: Engine::open(&self.disk.snapshots),
            is_storage_syncing: false,
            syncing_commands: Vec::new(),
            queued_commands: Vec::new(),
        });
        kinds
            .into_iter()
            .for_each(|kind| self.schedule_poll(environment, Lane::Plane(kind), Duration::ZERO));
        if environment.scenario.has_quotas {
            self.schedule_poll(environment, Lane::Measurement, REPORT_INTERVAL);
        }
    }

    fn create_planes(
        &self,
        environment: &mut Environment,
    ) -> Vec<(PlaneKind, Box<dyn HostedPlane>)> {
        let checkpoints = self
            .disk
            .snapshots
            .iter()
            .map(|(group, snapshot)| (*group, snapshot.checkpoint.clone()));
        let mut restored = RestoredState::new(self.disk.logs.clone(), checkpoints.collect());
        let log_memory_bytes = environment.scenario.log_memory_bytes;
        let mut config = NodeConfig {
            log_memory_bytes,
            ..NodeConfig::new(self.id, environment.random.random())
        };
        if environment.scenario.forces_hubs {
            config.min_hub_node_count = 0;
        }
        let (now, topology) =
            (self.read_clocks(environment, environment.now), self.disk.topology.clone());
        if environment.scenario.profile == Profile::Replica {
            return vec![(
                PlaneKind::Data,
                Box::new(CounterPlane::new(&config, restored, &topology, environment)),
            )];
        }
        let bootstrap = self.disk.is_initial_voter.then(|| environment.bootstrap.clone());
        let restored_control = restored.take_plane(PlaneKind::Control);
        let mut control =
            ControlPlane::new(&config, now, restored_control, topology.clone(), bootstrap);
        control.set_max_catalog_outcomes(environment.scenario.max_catalog_outcomes);
        control.set_rebuild_delay(environment.scenario.rebuild_delay);
        let mut data = DataPlane::new(&config, now, restored, topology);
        data.restore_timeline_bound(now, self.timeline_bound);
        let limits = AdmissionLimits {
            max_cost: environment.scenario.max_grant,
            ..AdmissionLimits::default()
        };
        control.set_admission_limits(limits);
        data.set_admission_limits(limits);
        // The plane's own order is that of the partitions. No result may depend on it.
        data.set_job_runner(Some(|jobs| jobs.into_iter().rev().for_each(|job| job())));
        data.set_forced_deferral(environment.scenario.has_busy_gateways);
        vec![(PlaneKind::Control, Box::new(control)), (PlaneKind::Data, Box::new(data))]
    }

    /// Ends the process. A sync in progress may or may not have reached the disk.
    pub fn crash(&mut self, environment: &mut Environment) {
        if self.process.is_some() {
            let is_refusing_dials = environment.random.random_bool(0.7);
            self.end_process(environment, is_refusing_dials);
        }
    }

    /// Unless `is_refusing_dials`, a client learns of it only at its next send, and a peer gets no
    /// answer to a dial.
    pub fn end_process(&mut self, environment: &mut Environment, is_refusing_dials: bool) {
        let Some(process) = self.process.take() else { return };
        tracing::info!(time = ?environment.now, node = %self.id, "crashing a node");
        self.is_refusing_dials = is_refusing_dials;
        if self.is_refusing_dials {
            environment
                .reset_connections(ConnectionFilter { node: Some(self.id), ..Default::default() });
        }
        if environment.random.random_bool(0.3) {
            self.store_commands(environment, &process.syncing_commands);
        }
        (self.paused_until, self.sync_stalled_until) = (Duration::ZERO, Duration::ZERO);
    }

    pub fn list_statuses(&mut self) -> Vec<GroupStatus> {
        let planes = self.process.iter_mut().flat_map(|process| process.planes.values_mut());
        planes.flat_map(|(plane, _)| plane.host().list_statuses()).collect()
    }

    /// Makes this node the only voter of `group`. Returns `false` if the replica refuses.
    pub fn force_sole_voter(
        &mut self,
        environment: &mut Environment,
        group: GroupId,
        bounds: TimelineBounds,
    ) -> bool {
        let kind = PlaneKind::for_group(group);
        self.schedule_poll(environment, Lane::Plane(kind), Duration::ZERO);
        let process = self.process.as_mut().expect("the node is running");
        let host = process.planes.get_mut(&kind).expect("it has both planes").0.host();
        force_quorum(host, group, bounds)
    }

    pub fn get_host(&mut self, group: GroupId) -> Option<&mut ReplicaHost> {
        Some(self.process.as_mut()?.planes.get_mut(&PlaneKind::for_group(group))?.0.host())
    }

    pub fn get_data_plane<P: HostedPlane>(&mut self) -> Option<&mut P> {
        let (plane, _) = self.process.as_mut()?.planes.get_mut(&PlaneKind::Data)?;
        (&mut **plane as &mut dyn Any).downcast_mut()
    }

    pub fn get_control_plane(&mut self) -> Option<&mut ControlPlane> {
        let (plane, _) = self.process.as_mut()?.planes.get_mut(&PlaneKind::Control)?;
        (&mut **plane as &mut dyn Any).downcast_mut()
    }

    /// Returns whether the node is running, with a replica of `group` that is durably trusted and not corrupt.
    pub fn is_intact(&self, group: GroupId) -> bool {
        let Some(process) = &self.process else { return false };
        let mut unsynced = process
            .syncing_commands
            .iter()
            .chain(&process.queued_commands)
            .flat_map(|it| &it.writes);
        self.disk.logs.get(&group).is_some_and(|log| {
            let checkpoint_index =
                self.disk.snapshots.get(&group).map_or(0, |it| it.checkpoint.index);
            log.state.trust == Trust::Trusted && log.state.truncated.index <= checkpoint_index
        }) && unsynced.all(|write| write.group != group || write.state.trust == Trust::Trusted)
            && process.engine.groups.get(&group).is_none_or(|data| !data.is_corrupt)
    }

    pub fn get_engine(&mut self) -> Option<&mut Engine> {
        self.process.as_mut().map(|process| &mut process.engine)
    }

    pub fn push_input(&mut self, environment: &mut Environment, plane: PlaneKind, input: Input) {
        self.receive(environment, plane, Arrival::Input(input));
    }

    /// Passes `arrival` to the thread of `plane`.
    pub fn receive(&mut self, environment: &mut Environment, plane: PlaneKind, arrival: Arrival) {
        let Some(thread) = self.process.as_mut().and_then(|it| it.threads.get_mut(&plane)) else {
            return;
        };
        let needs_poll = thread.has_cost() || matches!(arrival, Arrival::Input(_));
        if thread.has_cost() {
            thread.push_arrival(arrival);
        } else {
            self.deliver(environment, plane, arrival);
        }
        if needs_poll {
            self.schedule_wake_up(environment, plane);
        }
    }

    fn schedule_wake_up(&mut self, environment: &mut Environment, plane: PlaneKind) {
        let delay = environment.draw_delay(self.scheduling_delay + MIN_POLL_INTERVAL);
        self.schedule_poll(environment, Lane::Plane(plane), delay);
    }

    fn deliver(&mut self, environment: &mut Environment, plane: PlaneKind, arrival: Arrival) {
        match arrival {
            Arrival::Input(input) => self.queue_input(plane, input),
            Arrival::Request(request) => self.handle_request(environment, request),
            Arrival::ConnectionClosed(id) => self.handle_closed_connection(environment, id),
        }
    }

    fn queue_input(&mut self, plane: PlaneKind, input: Input) {
        let process = self.process.as_mut().expect("the node is running");
        process.planes.get_mut(&plane).expect("the process has the plane").1.push(input);
    }

    /// Passes on an input that the thread of `plane` has produced in its current batch.
    fn add_to_batch(&mut self, environment: &mut Environment, plane: PlaneKind, input: Input) {
        self.queue_input(plane, input);
        if environment.scenario.cpu_cost_factor == 0 {
            self.schedule_wake_up(environment, plane);
        }
    }

    /// Tells `peer` that its message found no process, as a failed dial does.
    pub fn refuse_dial(&mut self, environment: &mut Environment, peer: NodeId, plane: PlaneKind) {
        let (node, now) = (self.id, environment.now);
        if self.is_refusing_dials
            && self.refused_dials.get(&(peer, plane)).is_none_or(|it| now >= *it + REDIAL_INTERVAL)
            && !environment.network.is_cut(node, peer)
        {
            self.refused_dials.insert((peer, plane), now);
            let delay = environment.draw_latency(node.0, peer.0);
            environment.schedule(
                delay,
                Event::Peer { to: peer, plane, input: Input::PeerMessagesLost { node } },
            );
        }
    }

    pub fn push_storage_event(
        &mut self,
        environment: &mut Environment,
        group: GroupId,
        event: StorageEvent,
    ) {
        self.push_input(environment, PlaneKind::for_group(group), Input::Storage(event));
    }

    fn schedule_poll(&mut self, environment: &mut Environment, lane: Lane, delay: Duration) {
        let (Some(id), Some(process)) = (self.get_process_id(), &mut self.process) else { return };
        let time = (environment.now + delay).max(self.paused_until);
        let scheduled = process.poll_times.entry(lane).or_insert(Duration::MAX);
        if time < *scheduled {
            *scheduled = time;
            environment.schedule(time - environment.now, Event::Poll { process: id, lane });
        }
    }

    pub fn handle_poll_timer(&mut self, environment: &mut Environment, lane: Lane) {
        let process = self.process.as_mut().expect("the node is running");
        let scheduled = process.poll_times.get_mut(&lane).expect("the poll was scheduled");
        if *scheduled != environment.now {
            return;
        }
        *scheduled = Duration::MAX;
        if environment.now < self.paused_until {
            return self.schedule_poll(environment, lane, Duration::ZERO);
        }
        let _span = tracing::info_span!("poll", time = ?environment.now, node = %self.id).entered();
        let started_at = process.started_at;
        let now = self.read_clocks(environment, started_at);
        let deadline = match lane {
            Lane::Plane(plane) => self.run_thread(environment, plane, now),
            Lane::Measurement => {
                self.measure_tenants();
                Some(now.monotonic + REPORT_INTERVAL)
            }
            Lane::Publisher => self.poll_publisher(environment, now),
        };
        if let Some(deadline) = deadline {
            self.schedule_poll(
                environment,
                lane,
                (deadline.saturating_sub(now.monotonic) * 100 / self.clock_rate_percent)
                    .max(MIN_POLL_INTERVAL),
            );
        }
    }

    /// Returns the plane's deadline, if its thread was free to poll it.
    fn run_thread(
        &mut self,
        environment: &mut Environment,
        kind: PlaneKind,
        now: Now,
    ) -> Option<Duration> {
        let thread = self.process.as_mut()?.get_thread(kind);
        let has_arrivals = thread.has_arrivals();
        match thread.take_batch(environment.now) {
            Ok(batch) => batch.into_iter().for_each(|it| self.deliver(environment, kind, it)),
            Err(delay) => {
                self.schedule_poll(environment, Lane::Plane(kind), delay);
                return None;
            }
        }
        let deadline = self.poll_plane(environment, kind, now);
        Some(if has_arrivals { now.monotonic } else { deadline })
    }

    /// Stands for `load.rs` of `jovial-store`.
    fn measure_tenants(&mut self) {
        let process = self.process.as_mut().expect("the node is running");
        let partitions = process.get_data_plane().list_partition_stats();
        let led =
            Vec::from_iter(partitions.iter().filter(|it| it.is_leader).map(|it| it.partition));
        let filter = &process.requests.filter;
        let sizes = Vec::from_iter(led.iter().map(|&partition| {
            let convert = |(collection, byte_count)| CollectionSize {
                collection,
                byte_count,
                is_scanned: true,
            };
            let sizes = process.engine.measure_collections(partition).into_iter().map(convert);
            let tenants = filter.sum_sizes(partition, &Vec::from_iter(sizes));
            PartitionSizes { partition, catalog_version: filter.get_catalog_version(), tenants }
        }));
        process.get_data_plane().set_partition_sizes(sizes, &led);
    }

    fn poll_plane(&mut self, environment: &mut Environment, kind: PlaneKind, now: Now) -> Duration {
        let process = self.process.as_mut().expect("the node is running");
        let (plane, inputs) = process.planes.get_mut(&kind).expect("the lane has a plane");
        let mut outputs = Vec::new();
        for input in inputs.drain(..) {
            tracing::trace!(?input);
            plane.handle_input(now, input, &mut outputs);
        }
        let deadline = plane.poll(now, &mut outputs);
        if let Some(plane) = (&**plane as &dyn Any).downcast_ref::<DataPlane>() {
            let timeline = plane.link().timeline();
            self.timeline_bound = timeline.raise_bound(self.timeline_bound);
            environment.invariants.timeline.observe_node(self.id, timeline);
            if environment.scenario.has_correct_clocks() {
                environment.invariants.timeline.check_lead(now.wall);
            }
            pages::check_pages(
                (self.id, plane),
                &process.engine,
                &outputs,
                &mut environment.invariants,
            );
        }
        process.get_thread(kind).charge_outputs(environment.now, &outputs);
        for output in outputs {
            tracing::trace!(?output);
            if let Some(trigger) =
                self.find_trigger(&output).filter(|_| !environment.triggers.is_empty())
            {
                environment.fire_trigger(trigger, self.id);
            }
            self.execute_output(environment, kind, output);
        }
        if self.disk.topology.get_node(self.id).is_none() {
            self.is_retired = true;
            self.crash(environment);
        }
        deadline
    }

    fn find_trigger(&self, output: &Output) -> Option<Trigger> {
        let is_new_vote = |write: &GroupWrite| {
            let stored =
                self.disk.logs.get(&write.group).map(|log| (log.state.term, log.state.vote));
            write.state.vote.is_some() && stored != Some((write.state.term, write.state.vote))
        };
        let is_membership_proposal = |write: &GroupWrite| {
            write.state.vote == Some(self.id)
                && write.entries.iter().any(|entry| entry.kind == EntryKind::Membership)
        };
        match output {
            Output::Send { message: PeerMessage::Data(_), .. } => Some(Trigger::CommitMessage),
            Output::Log(command) if command.writes.iter().any(is_new_vote) => Some(Trigger::Vote),
            Output::Log(command) if command.writes.iter().any(is_membership_proposal) => {
                Some(Trigger::MembershipChange)
            }
            Output::Control(ControlOutput::Catalog(delta))
                if delta.collections.iter().any(|it| it.is_dropped) =>
            {
                Some(Trigger::Drop)
            }
            Output::Log(_) => Some(Trigger::LogSync),
            _ => None,
        }
    }

    fn poll_publisher(&mut self, environment: &mut Environment, now: Now) -> Option<Duration> {
        let process = self.process.as_mut().expect("the node is running");
        let mut frames = Vec::new();
        let deadline = process.publisher.poll(now.monotonic, MIN_FRAME_INTERVAL, &mut frames);
        for (Caller { connection, request_id: id, .. }, frame) in frames {
            process.get_thread(PlaneKind::Data).spend_time(environment.now, FRAME_COST);
            let result = Ok(Response::Frontier(frame));
            environment.send_response(connection, ResponseFrame::new(id, result));
        }
        let deadline = (!process.publisher.is_idle()).then_some(deadline);
        if let Some(demand) = process.publisher.take_demand() {
            process.get_data_plane().set_frontier_demand(demand);
            self.schedule_poll(environment, Lane::Plane(PlaneKind::Data), Duration::ZERO);
        }
        deadline
    }

    fn execute_output(&mut self, environment: &mut Environment, source: PlaneKind, output: Output) {
        let process = self.process.as_mut().expect("the node is running");
        match output {
            Output::Send { to, plane, message } if to == self.id => {
                self.push_input(environment, plane, Input::Peer { from: to, message })
            }
            Output::Send { to, plane, message } => {
                if let PeerMessage::Data(DataMessage::Forward(forward)) = &message {
                    let invariants = &mut environment.invariants;
                    match forward.request {
                        DataRequest::MutateEach { .. } => {
                            invariants.record_coverage("merged requests")
                        }
                        DataRequest::DowngradeEach { .. } => {
                            invariants.record_coverage("split downgrades")
                        }
                        _ => {}
                    }
                }
                environment.send_peer_message((self.id, source), (to, plane), message)
            }
            Output::Reply { caller, result } => {
                process.requests.respond(environment, caller, result)
            }
            Output::Started { caller } => process.requests.record_start(environment.now, caller),
            Output::Read { caller, group, timestamp, query, permit: _permit } => {
                let result = process.engine.read_page(
                    group,
                    timestamp,
                    &query,
                    environment.scenario.page_row_count,
                );
                if caller.gateway.is_some() || caller.connection == ConnectionId::INTERNAL {
                    self.push_input(
                        environment,
                        PlaneKind::Data,
                        Input::Page { caller, result, permit: None },
                    );
                } else {
                    let reply = result.map(|page| Response::Data(DataResponse::Page(page)));
                    process.requests.respond(environment, caller, reply.map_err(Rejection::Failed));
                }
            }
            Output::Log(command) => {
                let has_partitions = command.plane == PlaneKind::Data
                    && environment.scenario.profile != Profile::Replica;
                for write in command.writes.iter().filter(|_| has_partitions) {
                    environment.invariants.record_decisions(write);
                }
                process.queued_commands.push(command);
                self.start_log_sync(environment);
            }
            Output::StorageBatch { group, commands } => {
                for command in commands {
                    self.execute_output(environment, source, Output::Storage { group, command });
                }
            }
            Output::Storage { group, command: StorageCommand::SendSnapshot { to, .. } } => {
                self.send_snapshot(environment, group, to, false)
            }
            Output::Storage { group, command: StorageCommand::SendDamagedCopy { to } } => {
                self.send_snapshot(environment, group, to, true)
            }
            Output::Storage { group, command: StorageCommand::StartReplay } => {
                let event = process.engine.start_replay(group, self.disk.snapshots.get(&group));
                environment.invariants.record_coverage("replays of corrupt replicas");
                self.push_storage_event(environment, group, event);
            }
            Output::Storage { group, command: StorageCommand::LoadArchive { first_index } } => {
                let event = process.engine.load_archive(group, first_index);
                environment.invariants.record_coverage("archive loads");
                self.push_input(environment, PlaneKind::for_group(group), Input::Storage(event));
            }
            Output::Storage { group, command } => {
                // A source's writer may append into the interval that a recovery has lost, which
                // stays unreadable. That profile compares the clients' answers instead.
                let is_checked = !matches!(
                    environment.scenario.profile,
                    Profile::Recovery | Profile::PartialRecovery
                );
                let invariants = &mut environment.invariants;
                process.engine.execute(group, command, |id, timestamp, rows| {
                    if is_checked {
                        invariants.check_write(group, id, timestamp, rows);
                    }
                });
                self.start_storage_sync(environment);
            }
            Output::Frontier(update) => {
                process.publisher.apply_update(update);
                if process.publisher.subscriber_count() > 0 {
                    self.schedule_poll(environment, Lane::Publisher, Duration::ZERO);
                }
            }
            Output::Control(ControlOutput::Topology(topology)) => {
                self.save_topology(environment, topology)
            }
            Output::Control(ControlOutput::Catalog(delta)) => {
                process.requests.filter.apply_catalog_delta(&delta)
            }
            Output::Control(ControlOutput::Secret(secret)) => {
                process.requests.filter.set_secret(&secret);
                self.disk.secret = Some(secret);
            }
        }
    }

    pub fn save_topology(&mut self, environment: &mut Environment, topology: Topology) {
        if topology.version > environment.topology.version {
            environment.topology = topology.clone();
        }
        self.disk.topology = topology;
    }

    fn draw_sync_delay(&self, environment: &mut Environment, mean: Duration) -> Duration {
        self.sync_stalled_until.saturating_sub(environment.now)
            + mean / 2
            + environment.draw_delay(mean / 2)
    }

    fn start_log_sync(&mut self, environment: &mut Environment) {
        let (Some(id), Some(process)) = (self.get_process_id(), &mut self.process) else { return };
        if process.syncing_commands.is_empty() && !process.queued_commands.is_empty() {
            process.syncing_commands = std::mem::take(&mut process.queued_commands);
            let plane = process.syncing_commands[0].plane;
            process.get_thread(plane).spend_time(environment.now, LOG_SYNC_COST);
            let delay = self.draw_sync_delay(environment, environment.scenario.sync_latency);
            environment.schedule(delay, Event::LogSynced(id));
        }
    }

    fn store_commands(&mut self, environment: &mut Environment, commands: &[LogCommand]) {
        for write in commands.iter().flat_map(|command| &command.writes) {
            let log = self.disk.logs.entry(write.group).or_default();
            let previous_commit = log.state.commit;
            log.apply_write(write);
            environment.invariants.check_log(self.id, write, previous_commit, log);
        }
    }

    pub fn complete_log_sync(&mut self, environment: &mut Environment) {
        let commands = std::mem::take(
            &mut self.process.as_mut().expect("the node is running").syncing_commands,
        );
        self.store_commands(environment, &commands);
        for command in commands {
            self.push_input(environment, command.plane, Input::Log(command.to_event()));
        }
        self.start_log_sync(environment);
    }

    fn start_storage_sync(&mut self, environment: &mut Environment) {
        let (Some(id), Some(process)) = (self.get_process_id(), &mut self.process) else { return };
        if !process.engine.unsynced.is_empty()
            && !std::mem::replace(&mut process.is_storage_syncing, true)
        {
            let delay = environment.draw_delay(STORAGE_SYNC_LATENCY);
            environment.schedule(delay, Event::StorageSynced(id));
        }
    }

    /// Completes a random number of the pending syncs, in order.
    pub fn complete_storage_sync(&mut self, environment: &mut Environment) {
        let process = self.process.as_mut().expect("the node is running");
        process.is_storage_syncing = false;
        let synced_count = environment.random.random_range(1..=process.engine.unsynced.len());
        for (group, snapshot, event) in
            process.engine.unsynced.drain(..synced_count).collect::<Vec<_>>()
        {
            match snapshot {
                Some(snapshot) => self.disk.snapshots.insert(group, snapshot),
                None => self.disk.snapshots.remove(&group),
            };
            self.push_storage_event(environment, group, event);
        }
        self.start_storage_sync(environment);
    }

    fn send_snapshot(
        &mut self,
        environment: &mut Environment,
        group: GroupId,
        to: NodeId,
        is_damaged: bool,
    ) {
        let from = self.get_process_id().expect("the node is running");
        let is_corrupt = self
            .get_engine()
            .and_then(|engine| engine.groups.get(&group))
            .is_some_and(|it| it.is_corrupt);
        let snapshot = match (self.disk.snapshots.get(&group).cloned(), is_damaged) {
            (Some(snapshot), true) => snapshot.with_damage(),
            (None, true) => return self.report_snapshot(environment, group, to, false),
            (snapshot, false) => snapshot.expect("a truncated log has a durable checkpoint"),
        };
        match environment.draw_transit(self.id, to).filter(|_| is_damaged || !is_corrupt) {
            Some(transit) => {
                let delay = transit + environment.draw_delay(SNAPSHOT_TRANSFER_TIME);
                environment.schedule(
                    delay,
                    Event::Snapshot { from, to, group, snapshot: Box::new(snapshot) },
                );
            }
            None => self.report_snapshot(environment, group, to, false),
        }
    }

    pub fn report_snapshot(
        &mut self,
        environment: &mut Environment,
        group: GroupId,
        to: NodeId,
        is_delivered: bool,
    ) {
        self.push_storage_event(
            environment,
            group,
            StorageEvent::SnapshotSent { group, to, is_delivered },
        );
    }

    pub fn has_checkpoint(&self, group: GroupId) -> bool {
        self.disk.snapshots.contains_key(&group)
    }

    /// Offers the own checkpoint as the result of a merge, if `copy` has the same one. An earlier one
    /// repairs nothing, since the model's damage may be in any update.
    fn receive_damaged_copy(
        &mut self,
        environment: &mut Environment,
        from: NodeId,
        group: GroupId,
        copy: &Snapshot,
    ) -> bool {
        let is_corrupt = self.get_engine().is_some_and(|engine| {
            engine.groups.get(&group).is_some_and(|it| it.is_corrupt)
                && engine.unsynced.iter().all(|(unsynced_group, ..)| *unsynced_group != group)
        });
        let Some(own) = self.disk.snapshots.get(&group).filter(|_| is_corrupt).cloned() else {
            return false;
        };
        let event = StorageEvent::DamagedCopyReceived { group, from, index: own.checkpoint.index };
        if copy.checkpoint.index < own.checkpoint.index {
            self.push_storage_event(environment, group, event);
            return true;
        }
        if !own.check_same_checkpoint(copy) {
            return false;
        }
        environment.invariants.record_coverage("merges of damaged copies");
        self.push_storage_event(environment, group, event);
        self.receive_snapshot(environment, self.id, group, own)
    }

    /// Returns whether the node is running, and so has taken the snapshot.
    pub fn receive_snapshot(
        &mut self,
        environment: &mut Environment,
        from: NodeId,
        group: GroupId,
        received: Snapshot,
    ) -> bool {
        if received.is_damaged() {
            return self.receive_damaged_copy(environment, from, group, &received);
        }
        let checkpoint = received.checkpoint.clone();
        let Some(snapshot) = self.get_engine().map(|engine| engine.receive_snapshot(received))
        else {
            return false;
        };
        environment.invariants.record_coverage("snapshots");
        let event = StorageEvent::SnapshotReceived {
            group,
            from,
            header: Bytes::new(),
            snapshot,
            checkpoint,
        };
        self.push_storage_event(environment, group, event);
        true
    }
}
