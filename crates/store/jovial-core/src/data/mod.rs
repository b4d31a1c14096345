//! The data plane: the partitions that a node hosts, and its replica of the timeline.
//!
//! A request enters at a *gateway*, which is any node. A commit on one partition takes these steps:
//!
//! 1. The gateway forwards it to the leader, with its batch number and its own report.
//! 2. It waits in the leader's `FloorQueue` until a majority's reports cover that batch.
//! 3. It joins the partition's next log entry, which is stamped above their floor.
//! 4. Each replica applies the entry. Once the stamp is published, the one nearest to the gateway
//!    answers it, and all announce the new uppers.
//!
//! All requests that arrive together share the reports, the entry and the log's sync.

mod apply_jobs;
mod applying;
mod billing;
mod credits;
mod erasure;
mod floor_queue;
mod forwarding;
mod leader;
mod leader_search;
mod load;
mod merging;
mod message;
mod mirroring;
mod new_partitions;
mod outbox;
mod peers;
mod reads;
mod requests;
mod router;
mod splitting;
mod validation;
mod watches;

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::Rejection;
use jovial_proto::control::Topology;
use jovial_proto::data::{DataRequest, DataResponse};
use jovial_types::{ClusterVersion, GroupId, NodeId, TenantId, Timestamp};

use self::apply_jobs::ApplyJob;
pub use self::apply_jobs::{Job, JobRunner};
use self::applying::PartitionReplica;
use self::floor_queue::{FloorQueue, Waiter};
use self::forwarding::ForwardedRequests;
use self::leader::{Context, Exports, Leader};
use self::merging::MergedRequests;
pub use self::message::{DataMessage, Forward, PartitionRequest, PartitionResponse, Pull};
use self::outbox::{Outbox, Outgoing};
use self::reads::ReadRouting;
use self::router::Router;
use self::splitting::SplitRequests;
pub use self::validation::validate_request;
use self::watches::Watches;
use crate::control::{
    ControlLink, GroupReport, LinkConfig, NodeReport, NodeUsage, PartitionReport, PartitionSizes,
    REPORT_INTERVAL,
};
use crate::frontier::Mirror;
use crate::gateway::{AdmissionLimits, Deferral, GatewayQueue, LeaderAdmission};
use crate::partition::{PAYLOAD_VALIDATOR, Partition};
use crate::replica::{NodeConfig, Position, ReplicaEvent, ReplicaHost, RestoredState};
use crate::routing::Routes;
use crate::transaction::{Coordinator, CoordinatorAction, VoteTable};
use crate::{ConnectionId, Input, Monotonic, Now, Output, PeerMessage, Plane, PlaneKind};

/// How often timeouts are checked while another node owes an answer, and otherwise.
const BUSY_CHECK_INTERVAL: Duration = Duration::from_millis(20);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A summary of one local replica of a partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartitionStats {
    pub partition: GroupId,
    pub is_leader: bool,
    /// It was rebuilt, and refuses its clients until the end of `jovial recover quorum`.
    pub is_suspended: bool,
    pub closed: Timestamp,
    pub collection_count: usize,
    pub hold_count: usize,
    pub undecided_count: usize,
    /// Among the undecided transactions, which keep the uppers of their tables back.
    pub lowest_proposal: Option<Timestamp>,
}

pub struct DataPlane {
    node: NodeId,
    replicas: ReplicaHost,
    link: ControlLink,
    partitions: BTreeMap<GroupId, PartitionReplica>,
    floor_queue: FloorQueue,
    outbox: Outbox,
    forwarded: ForwardedRequests,
    watches: Watches,
    votes: VoteTable,
    mirror: Mirror,
    router: Router,
    read_routing: ReadRouting,
    routes: Routes,
    coordinator: Coordinator,
    coordinator_actions: Vec<CoordinatorAction>,
    exports: Exports,
    queue: GatewayQueue<DataRequest>,
    admission: LeaderAdmission,
    /// Those of the tenants with a storage quota. Of followers too, for the allowances of a new leader.
    tenant_bytes: BTreeMap<GroupId, Vec<(TenantId, u64)>>,
    deferral: Deferral,
    merged: MergedRequests,
    splits: SplitRequests,
    job_runner: Option<JobRunner>,
    erased_version: u64,
    is_stopping: bool,
    next_follow_at: Monotonic,
    next_check_at: Monotonic,
    next_report_at: Monotonic,
}

fn create_context<'a>(
    now: Now,
    link: &ControlLink,
    outbox: &'a mut Outbox,
    outputs: &'a mut Vec<Output>,
) -> Context<'a> {
    let timeline = link.timeline();
    Context {
        cluster_id: link.topology().cluster_id,
        now: now.monotonic,
        current_timestamp: timeline.current_timestamp(now),
        published: timeline.published(),
        is_distant: timeline.is_distant(),
        cluster_version: link.cluster_version(),
        outbox,
        outputs,
    }
}

impl DataPlane {
    /// `restored` has the partitions' replicas. `topology` is the newest that the driver has.
    pub fn new(config: &NodeConfig, now: Now, restored: RestoredState, topology: Topology) -> Self {
        Self {
            node: config.node,
            replicas: ReplicaHost::new(config, PlaneKind::Data, now.monotonic, restored)
                .with_validator(PAYLOAD_VALIDATOR),
            link: ControlLink::new(
                LinkConfig { node: config.node, seed: config.seed, topology },
                now,
            ),
            partitions: BTreeMap::new(),
            floor_queue: FloorQueue::default(),
            outbox: Outbox::default(),
            forwarded: ForwardedRequests::new(config.seed),
            watches: Watches::default(),
            votes: VoteTable::default(),
            mirror: Mirror::new(config.node, config.seed),
            router: Router::default(),
            read_routing: ReadRouting::default(),
            routes: Routes::new(config, PlaneKind::Data, now.monotonic),
            coordinator: Coordinator::default(),
            coordinator_actions: Vec::new(),
            exports: Exports::default(),
            queue: GatewayQueue::default(),
            admission: LeaderAdmission::new(config.node, AdmissionLimits::default()),
            deferral: Deferral::default(),
            merged: MergedRequests::default(),
            splits: SplitRequests::default(),
            job_runner: None,
            tenant_bytes: BTreeMap::new(),
            erased_version: 0,
            is_stopping: false,
            next_follow_at: now.monotonic,
            next_check_at: now.monotonic,
            next_report_at: now.monotonic,
        }
    }

    pub fn replicas(&self) -> &ReplicaHost {
        &self.replicas
    }

    /// For an operator's actions. Call `poll` afterwards.
    pub fn replicas_mut(&mut self) -> &mut ReplicaHost {
        &mut self.replicas
    }

    #[cfg(test)]
    pub(crate) fn admission_mut(&mut self) -> &mut LeaderAdmission {
        &mut self.admission
    }

    /// Takes the bound that the previous process left for the timeline. Call it before the first input.
    pub fn restore_timeline_bound(&mut self, now: Now, bound: crate::timeline::ValueBound) {
        self.link.timeline_mut().restore_bound(now, bound);
    }

    pub fn link(&self) -> &ControlLink {
        &self.link
    }

    pub fn list_partition_stats(&self) -> Vec<PartitionStats> {
        let summarize = |(id, replica): (&GroupId, &PartitionReplica)| PartitionStats {
            partition: *id,
            is_leader: replica.leader.is_some(),
            is_suspended: replica
                .state
                .is_suspended(replica.leader.as_ref().map_or(0, |it| it.term)),
            closed: replica.state.closed(),
            collection_count: replica.state.collections().len(),
            hold_count: replica.state.hold_count(),
            undecided_count: replica.state.undecided().len(),
            lowest_proposal: replica.state.undecided().values().map(|it| it.proposal).min(),
        };
        self.partitions.iter().map(summarize).collect()
    }

    /// Returns the longest compaction lag among the partitions that this node leads.
    pub fn get_compaction_lag(&self) -> std::time::Duration {
        let led = self.partitions.values().filter(|replica| replica.leader.is_some());
        led.map(|replica| replica.state.get_compaction_lag()).max().unwrap_or_default()
    }

    /// Sets the driver's measurements, for the reports to the catalog.
    pub fn set_usage(&mut self, usage: NodeUsage) {
        self.link.set_usage(usage);
    }

    /// Takes a measurement of every replica. Those of the partitions `led`, which this node has led
    /// since before it began, go to the catalog: another replica may have been behind.
    pub fn set_partition_sizes(&mut self, mut sizes: Vec<PartitionSizes>, led: &[GroupId]) {
        let catalog = self.link.catalog();
        let has_quota = |(tenant, _): &(TenantId, u64)| {
            catalog.get_tenant(*tenant).is_some_and(|it| it.quota.storage_bytes.is_some())
        };
        let select_bytes =
            |it: &PartitionSizes| (it.partition, it.iter_bytes().filter(has_quota).collect());
        self.tenant_bytes = sizes.iter().map(select_bytes).collect();
        self.update_allowances();
        sizes.retain(|it| led.contains(&it.partition));
        for sizes in &mut sizes {
            let replica = self.partitions.get(&sizes.partition);
            for (id, stage) in replica.iter().flat_map(|it| it.state.iter_stage_sizes()) {
                // A view's output has its own allowance.
                if let Some(entry) = self.link.catalog().get_collection(id)
                    && entry.cluster.is_none()
                {
                    let byte_count = stage.byte_count.saturating_sub(stage.retraction_bytes);
                    sizes.add_staged_bytes(entry.tenant, byte_count);
                }
            }
        }
        self.link.report_sizes(sizes);
    }

    /// Gives the storage quotas the latest sizes and the open stages of the partitions that this node leads.
    fn update_allowances(&mut self) {
        let mut tenant_bytes = self.tenant_bytes.clone();
        tenant_bytes.retain(|id, _| self.partitions.get(id).is_some_and(|it| it.leader.is_some()));
        let catalog = self.link.catalog();
        let led = tenant_bytes.keys().filter_map(|partition| self.partitions.get(partition));
        let stage_sizes = led
            .flat_map(|replica| replica.state.iter_stage_sizes())
            .filter_map(|(id, size)| Some((catalog.get_collection(id)?.tenant, size)));
        self.admission.quotas.apply_measurement(&tenant_bytes, stage_sizes);
        self.admission.tenant_bytes = tenant_bytes;
    }

    /// Call it before the first input.
    pub fn set_admission_limits(&mut self, limits: AdmissionLimits) {
        self.admission = LeaderAdmission::new(self.node, limits);
    }

    /// Sets the error that new rows get, while the node's storage cannot take them.
    pub fn set_storage_refusal(
        &mut self,
        refusal: Option<jovial_types::Error>,
        is_disk_nearly_full: bool,
    ) {
        self.admission.storage_refusal = refusal;
        self.admission.is_disk_nearly_full = is_disk_nearly_full;
    }

    fn poll_replicas(&mut self, now: Now, outputs: &mut Vec<Output>) -> Monotonic {
        let mut events = Vec::new();
        self.replicas.set_loading(self.link.catalog().version() == 0);
        let deadline = self.replicas.poll(now.monotonic, outputs, &mut events);
        let mut jobs = BTreeMap::new();
        for event in events {
            self.handle_replica_event(now, event, &mut jobs, outputs);
        }
        self.run_apply_jobs(now, jobs, outputs);
        deadline
    }

    /// Adds entries and checkpoints to `jobs`, and runs those before any other event.
    fn handle_replica_event(
        &mut self,
        now: Now,
        event: ReplicaEvent,
        jobs: &mut BTreeMap<GroupId, ApplyJob>,
        outputs: &mut Vec<Output>,
    ) {
        if !matches!(event, ReplicaEvent::Committed { .. } | ReplicaEvent::CheckpointDue { .. }) {
            self.run_apply_jobs(now, std::mem::take(jobs), outputs);
        }
        if let ReplicaEvent::Committed { data, .. }
        | ReplicaEvent::Restored { state: Some(data), .. } = &event
        {
            self.link.raise_cluster_version(Partition::get_cluster_version(data));
        }
        match event {
            ReplicaEvent::Restored { group, index, state } => {
                self.resign_leader(now, group, outputs);
                self.abandon_reads(now, group, outputs);
                let state =
                    state.map_or_else(Partition::default, |state| Partition::decode(&state));
                self.partitions.insert(group, PartitionReplica::new(state, index));
                self.mirror.restart_subscriptions(group);
            }
            ReplicaEvent::Committed { group, index, term, data } => {
                jobs.entry(group).or_default().entries.push((Position { term, index }, data))
            }
            ReplicaEvent::LeaderReady { group, term } => {
                let replica = self.partitions.get_mut(&group).expect("a replica is restored first");
                replica.leader = Some(Leader::new(now.monotonic, group, term, &replica.state));
                self.next_report_at = now.monotonic;
                self.coordinator.record_loss(self.node, Some(group));
                self.update_allowances();
                self.announce_leadership(group, term);
            }
            ReplicaEvent::LeaderLost { group } => self.resign_leader(now, group, outputs),
            ReplicaEvent::CheckpointDue { group, index } => {
                jobs.entry(group).or_default().checkpoint_index = Some(index)
            }
            ReplicaEvent::Removed { group } => {
                self.resign_leader(now, group, outputs);
                self.abandon_reads(now, group, outputs);
                self.partitions.remove(&group);
            }
            ReplicaEvent::ReadReady { .. } => unreachable!("the data plane requests no read index"),
        }
    }

    fn resign_leader(&mut self, now: Now, group: GroupId, outputs: &mut Vec<Output>) {
        if let Some(leader) =
            self.partitions.get_mut(&group).and_then(|replica| replica.leader.take())
        {
            let successor = self.get_other_leader(group);
            leader
                .resign(&mut create_context(now, &self.link, &mut self.outbox, outputs), successor);
        }
    }

    /// Runs each leader and proposes its commands. Returns the latest time for the next call.
    fn poll_leaders(&mut self, now: Now, outputs: &mut Vec<Output>) -> Monotonic {
        let changes = self.link.take_catalog_changes();
        // A removed node may lead a partition that has since started again on the nodes of its target.
        if changes.as_ref().is_some_and(|changes| changes.is_topology_changed)
            && self.link.catalog().topology().get_node(self.node).is_some()
        {
            for placement in self.link.catalog().topology().partitions() {
                self.replicas.set_target(placement.group, placement.into());
            }
        }
        self.start_unused_partitions();
        let mut deadline = Monotonic::MAX;
        for (id, PartitionReplica { state, leader, reads, .. }) in &mut self.partitions {
            let Some(leader) = leader else { continue };
            leader.catalog_sync.follow_catalog(
                *id,
                state,
                self.link.catalog(),
                changes.as_ref(),
                &mut leader.proposals,
            );
            leader.proposals.follow_floor(self.link.timeline_mut());
            let mut context = create_context(now, &self.link, &mut self.outbox, outputs);
            let has_listens = reads.has_listens(now.monotonic);
            deadline = deadline.min(leader.poll(&mut context, state, has_listens, &self.link));
            let propose = |entry| self.replicas.propose(*id, entry).ok();
            let (stamp, awaited) = leader.proposals.propose_entries(&mut context, state, propose);
            if let Some(stamp) = stamp {
                let placement = self.link.catalog().topology().get_group(*id);
                let replicas = placement.into_iter().flat_map(|placement| &placement.replicas);
                let followers: Vec<_> =
                    replicas.copied().filter(|node| *node != self.node).collect();
                self.link.timeline_mut().publish_stamp(stamp, &followers);
            }
            self.link.timeline_mut().request_publish(awaited);
            deadline = deadline.min(leader.proposals.get_deadline().unwrap_or(Monotonic::MAX));
            if leader.has_finished_work {
                self.next_report_at = now.monotonic;
            }
        }
        deadline
    }

    fn check_timeouts(&mut self, now: Now) {
        while let Some(waiter) = self.floor_queue.pop_expired(now.monotonic) {
            match waiter {
                Waiter::Request(caller, _) => {
                    let reason =
                        "the node cannot reach a majority of the timeline's replicas".to_owned();
                    self.outbox.reject(caller, Rejection::NotReady { reason });
                }
                // This makes its coordinator ask again.
                Waiter::Prepare(from, share) => {
                    let response = PartitionResponse::NotLeader;
                    self.outbox.send(Outgoing::respond(from, share.part.partition, response))
                }
            }
        }
        self.check_forwarded_requests(now.monotonic);
        self.refuse_expired_requests(now.monotonic);
        self.admission.check_timeouts(now.monotonic, self.link.catalog());
        self.admission.disk_reserve.reset_counts(|id| {
            // `lacks_disk_space` is false on a follower. A removed replica uses none of the reserve.
            !self.partitions.contains_key(&id)
                || (self.replicas.has_space_on_majority(id) && !self.replicas.lacks_disk_space(id))
        });
        self.watches.expire(now.monotonic);
        self.votes.expire(now.monotonic);
        self.outbox.expire_waiting(now.monotonic);
        self.recover_transactions(now);
        self.coordinator.check_timeouts(now.monotonic, &mut self.coordinator_actions);
        self.next_check_at = now.monotonic + IDLE_CHECK_INTERVAL;
    }

    fn cancel_reservations(&mut self, owner: (Option<NodeId>, ConnectionId)) {
        for leader in self.partitions.values_mut().filter_map(|replica| replica.leader.as_mut()) {
            leader.proposals.locks.release_connection(owner.0, owner.1);
        }
    }

    fn update_report(&mut self, now: Monotonic) {
        let partitions = self.partitions.iter_mut().filter_map(|(id, replica)| {
            let (leader, catalog) = (replica.leader.as_mut()?, self.link.catalog());
            let mut report = leader.build_report(&replica.state, catalog);
            let status = self.replicas.get_status(*id)?;
            if !self.replicas.is_sole_survivor(*id) {
                report.collections.replicated =
                    leader.catalog_sync.list_replicated(&replica.state, catalog, &status);
            }
            let replicas = GroupReport::from(&status);
            let is_version_6 = self.link.cluster_version() < ClusterVersion::V7;
            let tenant_bytes = self.tenant_bytes.get(id).filter(|_| is_version_6);
            let tenant_bytes = tenant_bytes.cloned().unwrap_or_default();
            Some(PartitionReport { replicas, tenant_bytes, ..report })
        });
        let partitions = partitions.collect();
        let read_token = self.has_stalled_partition().then(|| self.link.read_token());
        let (loads, write_reports) = (self.build_load_reports(now), self.seal_writes());
        // An earlier cluster version has no dropped tenant, and cannot send the timestamp.
        let dropped_tenant = self.link.catalog().iter_dropped_tenants().next();
        let report = NodeReport {
            partitions,
            is_stopping: self.is_stopping,
            read_token,
            loads,
            write_reports,
            erased_version: if self.has_unbilled_erased_writes() {
                0
            } else {
                self.get_erased_version()
            },
            published: dropped_tenant.map_or(Timestamp::MIN, |_| self.link.timeline().published()),
            ..NodeReport::default()
        };
        self.link.set_report(report);
        self.next_report_at = now + REPORT_INTERVAL;
    }
}

impl Plane for DataPlane {
    fn handle_input(&mut self, now: Now, input: Input, outputs: &mut Vec<Output>) {
        let Some(input) = self.routes.filter_input(now.monotonic, input) else { return };
        match input {
            Input::Peer { from, message } => match message {
                PeerMessage::Replica(message) => match self.link.topology().get_node(from) {
                    Some(_) => self.replicas.handle_message(from, message),
                    None => self.replicas.handle_unlisted_message(from, message),
                },
                PeerMessage::Timeline(message) => {
                    self.link.timeline_mut().handle_message(now, from, &message, outputs)
                }
                PeerMessage::Control(message) => {
                    self.link.handle_control_message(now, from, message, outputs)
                }
                PeerMessage::Data(message) => self.handle_data_message(now, from, message, outputs),
                PeerMessage::Routing(_) => unreachable!("the routes take their own messages"),
            },
            Input::PeerDisconnected { node } => {
                self.replicas.handle_disconnect(node);
                (self.next_check_at, self.next_follow_at) = (now.monotonic, now.monotonic);
            }
            Input::PeerMessagesLost { .. } => unreachable!("the routes report losses"),
            Input::ClientDisconnected { connection } => {
                self.cancel_reservations((None, connection));
                self.forward_disconnection(connection);
            }
            Input::DataRequest { caller, request, timeout } => {
                let deadline = now.monotonic.saturating_add(timeout);
                if let DataRequest::DowngradeEach { attempt, mutations } = request {
                    self.split_by_leader(now, (caller, deadline), attempt, mutations);
                } else if let Err(rejection) = self.submit_request(now, (caller, deadline), request)
                {
                    self.outbox.reject(caller, rejection);
                }
            }
            Input::ControlRequest { .. } => {
                unreachable!("a control request goes to the control plane")
            }
            Input::Page { caller, result, .. } if caller.gateway.is_some() => {
                let result = result.map(DataResponse::Page).map_err(Rejection::Failed);
                self.outbox.send(Outgoing::Reply(caller, result));
            }
            Input::Page { caller, result, .. } => {
                let mut context = create_context(now, &self.link, &mut self.outbox, outputs);
                self.exports.handle_page(&mut context, caller.request_id, result);
            }
            Input::Log(event) => self.replicas.handle_log_event(event),
            Input::Storage(event) => self.replicas.handle_storage_event(event),
            Input::BeginShutdown => {
                self.replicas.begin_shutdown();
                (self.is_stopping, self.next_report_at) = (true, now.monotonic);
            }
        }
    }

    fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) -> Monotonic {
        let get_leader = |group| self.replicas.get_leader(group);
        for node in self.routes.poll(now.monotonic, self.link.topology(), get_leader) {
            self.abandon_forwarded_requests(node);
        }
        self.replicas.record_congestion(self.routes.take_congested_appends());
        self.send_grants(now.monotonic);
        self.send_overdue_requests(now);
        let mut replica_deadline = self.poll_replicas(now, outputs);
        if now.monotonic >= self.next_check_at {
            self.check_timeouts(now);
        }
        if now.monotonic >= self.next_follow_at {
            self.follow_partitions(now.monotonic, outputs);
            self.next_follow_at = now.monotonic + IDLE_CHECK_INTERVAL;
        }
        // Counts the local replica for the requests that have arrived.
        self.link.timeline_mut().poll(now);
        let mut checked_count = 0;
        // Each pass may produce work for an earlier step, such as a message to a local partition.
        loop {
            self.start_queued_requests(now, outputs);
            while let Some((waiter, floor)) = self.floor_queue.pop_ready(self.link.timeline()) {
                self.dispatch_waiter(now, waiter, floor);
            }
            let hedge_at = self.floor_queue.hedge_reports(now.monotonic, self.link.timeline_mut());
            while self.flush_outbox(now, outputs) {}
            let read_deadline = self.serve_reads(now, outputs);
            let leader_deadline = self.poll_leaders(now, outputs);
            self.send_promises(now);
            let announcer_deadline = self.announce_frontiers(now.monotonic, outputs);
            let mut has_work = self.flush_outbox(now, outputs);
            if now.monotonic >= self.next_report_at {
                self.update_report(now.monotonic);
            }
            let awaited = self.outbox.get_awaited_timestamp().unwrap_or_default();
            self.link.timeline_mut().request_publish(awaited);
            has_work |= self.link.timeline_mut().poll(now);
            if self.replicas.needs_poll() {
                replica_deadline = self.poll_replicas(now, outputs);
                has_work = true;
            }
            self.release_reads(now.monotonic, &mut outputs[checked_count..]);
            checked_count = outputs.len();
            if has_work || self.queue.get_deadline() <= now.monotonic {
                continue;
            }
            if !self.coordinator.is_idle() || !self.forwarded.is_idle() {
                self.next_check_at = self.next_check_at.min(now.monotonic + BUSY_CHECK_INTERVAL);
            }
            let deadlines = [
                self.deferral.get_deadline().map_or(Monotonic::MAX, |(deadline, _)| deadline),
                self.queue.get_deadline(),
                replica_deadline,
                read_deadline,
                leader_deadline,
                announcer_deadline,
                hedge_at.unwrap_or(Monotonic::MAX),
                self.admission.write_rates.get_send_time().unwrap_or(Monotonic::MAX),
                self.link.send_messages(now, outputs),
                self.next_check_at,
                self.next_follow_at,
                self.next_report_at,
            ];
            self.routes.route_outputs(outputs);
            return deadlines.into_iter().fold(Monotonic::MAX, Monotonic::min);
        }
    }
}
