//! The replicas of one plane, and the batching of their messages and writes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use jovial_types::{GroupId, NodeId};

use super::durable::{
    GroupLog, GroupWrite, LogCommand, LogEvent, Position, ReplicaState, RestoredState, Trust,
};
use super::group::Replica;
use super::interface::{
    GroupStatus, GroupTarget, NodeConfig, NotLeader, PayloadValidator, ReplicaEvent,
};
use super::log_budget::LogBudget;
use super::message::{Body, GroupMessage, Origin, ReplicaMessage};
use super::node_state::NodeState;
use super::raft::Role;
use super::raft_core::WriteProgress;
use super::retention::{LogErasure, limit_log_memory};
use super::sync_queue::SyncQueue;
use super::timing::{CONTROL_TIMING, DATA_TIMING, TICK};
use crate::routing::Congestion;
use crate::storage::{DiskLevel, PartialCheckpoint, StateCompletion, StorageCommand, StorageEvent};
use crate::{Monotonic, Output, PeerMessage, PlaneKind};

/// The replicas, and those among them that have work for the next poll.
#[derive(Default)]
struct Replicas {
    by_group: BTreeMap<GroupId, Box<Replica>>,
    active: Vec<GroupId>,
}

impl Replicas {
    /// Returns the replica of `group`, and queues it for the next poll.
    fn activate(&mut self, group: GroupId) -> Option<&mut Replica> {
        let replica = self.by_group.get_mut(&group)?;
        if !std::mem::replace(&mut replica.is_active, true) {
            self.active.push(group);
        }
        Some(replica)
    }

    /// A refused call queues nothing: its caller repeats it after every poll, which would never end.
    fn call_leader<T>(
        &mut self,
        group: GroupId,
        call: impl FnOnce(&mut Replica) -> Result<T, NotLeader>,
    ) -> Result<T, NotLeader> {
        let result = call(self.by_group.get_mut(&group).ok_or(NotLeader { leader: None })?)?;
        self.activate(group);
        Ok(result)
    }

    fn activate_all(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.active = self.by_group.keys().copied().collect();
        self.by_group.values_mut().for_each(|replica| replica.is_active = true);
        self.by_group.values_mut().map(|replica| &mut **replica)
    }
}

/// The Raft replicas of one plane. Inputs are buffered; only `poll` and `checkpoint` have outputs.
pub struct ReplicaHost {
    plane: PlaneKind,
    validator: Option<PayloadValidator>,
    node_state: NodeState,
    replicas: Replicas,
    targets: BTreeMap<GroupId, GroupTarget>,
    /// The `vote_floor` of each group whose replica was destroyed.
    tombstones: BTreeMap<GroupId, Position>,
    /// Groups whose data the storage engine is deleting. Their events describe the old replica.
    destroying: BTreeSet<GroupId>,
    sync_queue: SyncQueue,
    outgoing: BTreeMap<NodeId, Vec<GroupMessage>>,
    /// Commands for groups that have no replica.
    storage_commands: Vec<(GroupId, StorageCommand)>,
    next_tick: Monotonic,
    /// No replica campaigns before this time of the running clock.
    next_campaign: Duration,
    log_budget: LogBudget,
    /// The memory of all logs at the latest tick.
    log_bytes: usize,
    /// The log command that completes the truncations of an erasure, once they are all written.
    erasure_sequence: Option<u64>,
}

impl ReplicaHost {
    /// Starts the replicas in `restored` that belong to `plane`.
    pub fn new(
        config: &NodeConfig,
        plane: PlaneKind,
        now: Monotonic,
        mut restored: RestoredState,
    ) -> Self {
        let timing = match plane {
            PlaneKind::Control => CONTROL_TIMING,
            PlaneKind::Data => DATA_TIMING,
        };
        let mut host = Self {
            plane,
            validator: None,
            node_state: NodeState::new(config.node, config.seed ^ plane as u64, now, timing),
            replicas: Replicas::default(),
            targets: BTreeMap::new(),
            tombstones: BTreeMap::new(),
            destroying: BTreeSet::new(),
            sync_queue: SyncQueue::default(),
            outgoing: BTreeMap::new(),
            storage_commands: Vec::new(),
            next_tick: now + TICK,
            next_campaign: Duration::MAX,
            log_budget: LogBudget::new(
                config.log_memory_bytes / if plane == PlaneKind::Control { 4 } else { 1 },
            ),
            log_bytes: 0,
            erasure_sequence: None,
        };
        for (group, stored) in restored.take_plane(plane).groups {
            if stored.log.state.is_removed {
                host.tombstones.insert(group, stored.log.state.vote_floor);
                host.destroy_data(group);
            } else if stored.log != GroupLog::default() || stored.checkpoint.is_some() {
                let incarnation = host.node_state.draw_incarnation();
                host.insert_replica(Replica::restore(
                    group,
                    config.node,
                    incarnation,
                    stored.log,
                    stored.checkpoint,
                ));
            }
            if let Some(voters) = stored.initial_voters {
                host.bootstrap_group(group, &voters);
            }
        }
        host
    }

    /// Drops the appends and snapshots whose contents `validator` refuses.
    pub fn with_validator(mut self, validator: PayloadValidator) -> Self {
        self.node_state.adds_rows = validator.adds_rows;
        Self { validator: Some(validator), ..self }
    }

    fn is_valid(&self, message: &GroupMessage, has_valid_entries: bool) -> bool {
        PlaneKind::for_group(message.group) == self.plane
            && message.is_well_formed()
            && (has_valid_entries || self.validator.is_none_or(|it| message.has_valid_entries(it)))
    }

    fn insert_replica(&mut self, mut replica: Replica) {
        let group = replica.raft.core.group;
        replica.raft.core.target = self.targets.get(&group).cloned().unwrap_or_default();
        self.replicas.by_group.insert(group, Box::new(replica));
        self.replicas.activate(group);
    }

    /// Creates an empty replica unless there is one. It is stale, since this node may have forgotten the group.
    fn create_replica(&mut self, group: GroupId, contact: Option<NodeId>) {
        if !self.replicas.by_group.contains_key(&group) && !self.destroying.contains(&group) {
            let vote_floor = self.tombstones.remove(&group).unwrap_or_default();
            let state = ReplicaState { trust: Trust::Stale, vote_floor, ..ReplicaState::default() };
            let log = GroupLog { state, entries: Vec::new() };
            let incarnation = self.node_state.draw_incarnation();
            let mut replica = Replica::restore(group, self.node_state.node, incarnation, log, None);
            replica.raft.core.written.needs_reset = true;
            replica.raft.last_leader = contact;
            self.insert_replica(replica);
        }
    }

    fn bootstrap_group(&mut self, group: GroupId, voters: &[NodeId]) {
        if voters.contains(&self.node_state.node) && !self.tombstones.contains_key(&group) {
            self.create_replica(group, None);
            if let Some(replica) = self.replicas.activate(group) {
                replica.bootstrap(voters);
            }
        }
    }

    fn destroy_data(&mut self, group: GroupId) {
        self.destroying.insert(group);
        self.storage_commands.push((group, StorageCommand::DestroyGroup));
    }

    /// Sets the desired placement. Call it on every node, for every group of the plane.
    pub fn set_target(&mut self, group: GroupId, target: GroupTarget) {
        if target.is_new {
            self.bootstrap_group(group, &target.voters);
        }
        if let Some(replica) = self.replicas.by_group.get_mut(&group) {
            replica.raft.core.target = target.clone();
        }
        self.targets.insert(group, target);
    }

    /// Appends `data` and returns its index. Succeeds only after `LeaderReady`; if it fails after
    /// that, `LeaderLost` follows before any proposal succeeds again.
    pub fn propose(&mut self, group: GroupId, data: Bytes) -> Result<u64, NotLeader> {
        self.replicas.call_leader(group, |replica| replica.propose(data))
    }

    /// Requests a `ReadReady` with `token`. The reads of one poll share a round trip.
    pub fn read_index(&mut self, group: GroupId, token: u64) -> Result<(), NotLeader> {
        self.replicas.call_leader(group, |replica| replica.read_index(token))
    }

    /// Handles a message from the same plane of node `from`.
    pub fn handle_message(&mut self, from: NodeId, message: ReplicaMessage) {
        if from == self.node_state.node || from == NodeId::default() {
            return;
        }
        if !message.is_split {
            self.node_state.record_message(from, &message);
        }
        let has_valid_entries = message.has_valid_entries;
        for message in message.messages {
            if !self.is_valid(&message, has_valid_entries) {
                tracing::warn!(group = %message.group, %from, "ignored a malformed replica message");
                continue;
            }
            let GroupMessage { group, term, mut body } = message;
            let creates_replica = match &body {
                Body::Append(_) | Body::Heartbeat(_) => true,
                Body::VoteRequest(request) => {
                    self.tombstones.get(&group).is_none_or(|floor| request.last >= *floor)
                }
                _ => false,
            };
            if creates_replica {
                self.create_replica(group, Some(from));
            }
            // The leader sends dropped entries again, after a heartbeat.
            if let Body::Append(append) = &mut body
                && self.is_log_full(group, 3 * self.log_budget.get_limit_bytes() / 2)
                && self
                    .replicas
                    .by_group
                    .get(&group)
                    .is_some_and(|it| !it.is_repair_blocked(append))
            {
                append.entries.clear();
            }
            if let Some(replica) = self.replicas.activate(group) {
                replica.handle_message(Origin { node: from, term }, body, &self.node_state);
            }
        }
    }

    /// Returns a lower bound of the duration of the log's latest sync.
    pub fn get_sync_latency(&self) -> Duration {
        self.sync_queue.get_sync_latency()
    }

    /// Handles the sync of log commands.
    pub fn handle_log_event(&mut self, event: LogEvent) {
        self.sync_queue.record_sync();
        while let Some(batch) = self.sync_queue.pop_synced(event.synced_sequence) {
            self.node_state.synced_sequence = event.synced_sequence;
            for group in batch.groups {
                if let Some(replica) = self.replicas.activate(group) {
                    let log = &mut replica.raft.core.log;
                    log.record_sync(event.synced_sequence);
                    jovial_proto::hops::trace_index(
                        jovial_proto::hops::SYNCED,
                        group,
                        log.synced_index(),
                    );
                }
            }
            for (to, message) in batch.messages {
                queue_message(&mut self.outgoing, to, message);
            }
        }
    }

    /// Handles an event for a group of this plane.
    pub fn handle_storage_event(&mut self, event: StorageEvent) {
        let group = event.group();
        if let StorageEvent::SnapshotReceived { from, snapshot, checkpoint, .. } = &event
            && self.validator.is_some_and(|it| !(it.is_state_valid)(group, &checkpoint.state))
        {
            tracing::warn!(%group, %from, "discarded a snapshot whose state does not decode");
            let command = StorageCommand::DiscardSnapshot { snapshot: *snapshot };
            return self.storage_commands.push((group, command));
        }
        match self.replicas.activate(group) {
            Some(replica) => replica.handle_storage_event(event),
            None => self.handle_event_without_replica(group, event),
        }
    }

    fn handle_event_without_replica(&mut self, group: GroupId, event: StorageEvent) {
        match event {
            StorageEvent::SnapshotReceived { snapshot, .. } => {
                self.storage_commands.push((group, StorageCommand::DiscardSnapshot { snapshot }))
            }
            StorageEvent::GroupDestroyed { .. } => drop(self.destroying.remove(&group)),
            StorageEvent::Corrupt { .. } if !self.destroying.contains(&group) => {
                self.destroy_data(group)
            }
            _ => {}
        }
    }

    /// Starts elections at once in the groups that `node` leads. If it is alive, their pre-votes fail.
    pub fn handle_disconnect(&mut self, node: NodeId) {
        if node != self.node_state.node {
            self.node_state.record_disconnect(node);
            self.suspect_node(node);
        }
    }

    /// Is called before each poll.
    pub(crate) fn record_congestion(&mut self, congestion: Congestion) {
        for node in congestion.chunk_senders {
            self.node_state.record_chunk(node);
        }
        for node in congestion.saturated_links {
            self.node_state.record_saturated_link(node);
        }
        for (group, follower) in congestion.appends {
            if let Some(Role::Leader(leader)) =
                self.replicas.by_group.get_mut(&group).map(|replica| &mut replica.raft.role)
            {
                leader.record_congestion(follower);
            }
        }
    }

    fn suspect_node(&mut self, node: NodeId) {
        self.replicas
            .activate_all()
            .for_each(|replica| replica.suspect_leader(node, &self.node_state));
    }

    /// Transfers every leadership, and accepts none while another voter can lead.
    pub fn begin_shutdown(&mut self) {
        self.node_state.is_shutting_down = true;
        self.next_tick = Monotonic::ZERO;
    }

    /// While `is_unfit`, transfers every leadership, and accepts none while another voter can lead.
    pub fn set_unfit(&mut self, is_unfit: bool) {
        self.node_state.is_unfit = is_unfit;
    }

    /// While `is_busy`, the plane's thread gets CPU time and uses it, so the wait for it does not make this node slow.
    pub fn set_busy(&mut self, is_busy: bool) {
        self.node_state.is_busy = is_busy;
    }

    /// While `is_loading`, this node does not count as stable, so no leadership is returned to it.
    pub fn set_loading(&mut self, is_loading: bool) {
        self.node_state.is_loading = is_loading;
    }

    /// Above `Normal`, transfers every leadership that a voter with space can take.
    pub fn set_disk_level(&mut self, level: DiskLevel) {
        self.node_state.disk_level = level;
    }

    /// Returns whether the replicas of `group`, which this node leads, have no space for new rows.
    pub fn lacks_disk_space(&self, group: GroupId) -> bool {
        let leader = self.replicas.by_group.get(&group).and_then(|it| it.raft.as_leader());
        leader.is_some_and(|it| {
            it.lacks_disk_space || self.node_state.disk_level != DiskLevel::Normal
        })
    }

    /// Returns whether this node and a majority of the voters of `group` have disk space, counting
    /// voters that are silent or behind.
    pub fn has_space_on_majority(&self, group: GroupId) -> bool {
        let Some(replica) = self.replicas.by_group.get(&group) else { return false };
        let (core, state) = (&replica.raft.core, &self.node_state);
        let voters = &core.membership.voters;
        let has_space = |node: &&NodeId| state.get_peer_disk_level(**node) == DiskLevel::Normal;
        state.disk_level == DiskLevel::Normal
            && voters.iter().filter(has_space).count() > voters.len() / 2
    }

    /// Transfers the leadership of `group` as soon as another voter can take it.
    pub fn yield_leadership(&mut self, group: GroupId) {
        if let Some(replica) = self.replicas.by_group.get_mut(&group) {
            replica.yield_leadership();
        }
    }

    /// Declares, on an operator's word, that the unverified local replicas of groups without a
    /// leader have lost nothing. Returns their groups. If one has, acknowledged writes may be lost.
    pub fn vouch_for_disk(&mut self) -> Vec<GroupId> {
        let replicas = self.replicas.activate_all();
        replicas.filter_map(|it| it.accept_vouching().then_some(it.raft.core.group)).collect()
    }

    /// Like `vouch_for_disk`, for one group.
    pub fn vouch_for_replica(&mut self, group: GroupId) -> bool {
        self.replicas.activate(group).is_some_and(Replica::accept_vouching)
    }

    /// Makes the local replica the only voter of `group`, which must never have been used, and whose other
    /// voters must have left the cluster. Returns `false` if it has a leader, or has done so before.
    pub fn restart_alone(&mut self, group: GroupId) -> bool {
        self.replicas.activate(group).is_some_and(Replica::restart_alone)
    }

    /// Like `handle_message`, for a node that may have left the cluster. It gets no answer to an earlier
    /// term: two voters that a sole voter has replaced would learn its term, and elect a leader above it.
    pub fn handle_unlisted_message(&mut self, from: NodeId, mut message: ReplicaMessage) {
        message.messages.retain(|it| it.term >= self.get_term(it.group));
        self.handle_message(from, message);
    }

    /// Returns whether writes to `group` must wait, because they would be committed on the one disk
    /// that a forced recovery has left.
    pub fn is_sole_survivor(&self, group: GroupId) -> bool {
        self.replicas.by_group.get(&group).is_some_and(|replica| replica.is_sole_survivor())
    }

    /// Makes the local replica the only voter of `group`, after a permanent loss of quorum. The
    /// group then grows to its target. Entries that this replica lacks are lost. Returns `false`
    /// if the group has a leader, or the replica is missing or empty.
    pub fn force_sole_voter(&mut self, group: GroupId) -> bool {
        self.force_sole_voter_after(group, None)
    }

    /// Like [`Self::force_sole_voter`], but logs `command` first, so no crash keeps the forcing without it.
    pub(crate) fn force_sole_voter_after(
        &mut self,
        group: GroupId,
        command: Option<Bytes>,
    ) -> bool {
        self.replicas.activate(group).is_some_and(|replica| replica.force_sole_voter(command))
    }

    /// Returns the leader as the local replica knows it; `None` if there is no local replica.
    pub fn get_leader(&self, group: GroupId) -> Option<NodeId> {
        self.replicas.by_group.get(&group)?.raft.get_leader()
    }

    /// Returns the current term of the local replica, or 0 if there is none.
    pub fn get_term(&self, group: GroupId) -> u64 {
        self.replicas.by_group.get(&group).map_or(0, |replica| replica.raft.core.term)
    }

    /// Like `get_leader`, but during an election returns the candidate that the local replica has voted for.
    pub fn get_presumed_leader(&self, group: GroupId) -> Option<NodeId> {
        self.replicas.by_group.get(&group)?.raft.get_presumed_leader()
    }

    /// Returns the leader of `group` and its term, if the local replica follows it and may serve reads:
    /// it is trusted, its node is healthy, and the storage engine has exactly the delivered entries.
    pub fn get_followed_leader(&self, group: GroupId) -> Option<(NodeId, u64)> {
        let replica = self.replicas.by_group.get(&group).filter(|it| it.has_readable_data())?;
        let leader = replica.raft.get_leader().filter(|node| *node != self.node_state.node)?;
        let core = &replica.raft.core;
        (core.is_trusted() && self.node_state.is_healthy()).then_some((leader, core.term))
    }

    /// Returns the node that led `group` before this one, if its connection has closed or it is silent.
    pub fn get_failed_predecessor(&self, group: GroupId) -> Option<NodeId> {
        let predecessor = self.replicas.by_group.get(&group)?.raft.as_leader()?.predecessor;
        predecessor.filter(|node| !self.is_reachable(*node))
    }

    /// Returns `false` if `node` is suspected: its connection closed, it is silent, or it does not hear this node.
    pub fn is_reachable(&self, node: NodeId) -> bool {
        self.node_state.is_reachable(node)
    }

    /// Returns the smoothed round trip to `node`, or `None` if no message was exchanged recently.
    pub fn get_round_trip(&self, node: NodeId) -> Option<Duration> {
        self.node_state.get_round_trip(node)
    }

    /// Returns whether new client work for `group` should be refused as overloaded, to bound the log's memory.
    pub fn is_backlogged(&self, group: GroupId) -> bool {
        let log = self.replicas.by_group.get(&group).map(|replica| &replica.raft.core.log);
        let uncommitted_bytes = log.map_or(0, |log| log.get_bytes_after(log.commit().index));
        uncommitted_bytes > self.log_budget.get_limit_bytes() / 8
            || self.is_log_full(group, 5 * self.log_budget.get_limit_bytes() / 4)
    }

    /// Returns whether checkpoints or syncs are behind, so that the logs exceed their target size.
    pub fn is_near_backlog(&self) -> bool {
        self.exceeds_log_budget(self.log_budget.get_target_bytes())
    }

    /// Returns whether `is_backlogged` would soon hold for some group.
    pub fn is_log_nearly_full(&self) -> bool {
        self.exceeds_log_budget(self.log_budget.get_limit_bytes())
    }

    fn exceeds_log_budget(&self, budget_bytes: usize) -> bool {
        self.log_bytes > budget_bytes || self.sync_queue.unsynced_bytes() > budget_bytes / 8 * 3
    }

    /// Sets the resident memory of the process, as a share of its limit, and the multiple of
    /// `NodeConfig::log_memory_bytes` that the logs may take.
    pub fn set_memory_usage(&mut self, memory_percent: u8, log_scale: usize) {
        (self.log_budget.memory_percent, self.log_budget.scale) = (memory_percent, log_scale);
    }

    /// Returns whether the log of `group` must wait for a sync, or for a checkpoint because the logs exceed `limit_bytes`.
    fn is_log_full(&self, group: GroupId, limit_bytes: usize) -> bool {
        let is_large = |replica: &Replica| {
            let log = &replica.raft.core.log;
            let reclaimable_bytes =
                log.get_bytes_after(0) - log.get_bytes_after(log.commit().index);
            reclaimable_bytes > limit_bytes / self.replicas.by_group.len() / 2
        };
        self.sync_queue.unsynced_bytes() > self.log_budget.get_limit_bytes() / 2
            || (self.log_bytes > limit_bytes
                && self.replicas.by_group.get(&group).is_some_and(|it| is_large(it)))
    }

    /// Has each replica take a checkpoint, and discard the entries that it has applied by now.
    pub fn begin_erasure(&mut self) {
        for core in self.replicas.by_group.values_mut().map(|replica| &mut replica.raft.core) {
            core.erasure = Some(LogErasure::new(core.log.applied().index));
        }
        self.erasure_sequence = None;
    }

    /// Returns whether the truncations of `begin_erasure` are synced, and destroyed replicas have no data.
    pub fn check_erasure(&mut self) -> bool {
        let queue = &self.sync_queue;
        self.replicas.by_group.values().all(|replica| replica.raft.core.erasure.is_none())
            && self.destroying.is_empty()
            && *self.erasure_sequence.get_or_insert(queue.next_sequence() - 1)
                <= self.node_state.synced_sequence
    }

    /// Returns the status of the local replica of `group`.
    pub fn get_status(&self, group: GroupId) -> Option<GroupStatus> {
        Some(self.replicas.by_group.get(&group)?.get_status(&self.node_state))
    }

    /// Returns the status of every local replica.
    pub fn list_statuses(&self) -> Vec<GroupStatus> {
        self.replicas
            .by_group
            .values()
            .map(|replica| replica.get_status(&self.node_state))
            .collect()
    }

    /// Returns whether `poll` has work now, such as proposals made while handling its events.
    pub fn needs_poll(&self) -> bool {
        !self.replicas.active.is_empty()
            || !self.outgoing.is_empty()
            || !self.storage_commands.is_empty()
    }

    /// Runs timers and pending work. Returns the latest time for the next call.
    pub fn poll(
        &mut self,
        now: Monotonic,
        outputs: &mut Vec<Output>,
        events: &mut Vec<ReplicaEvent>,
    ) -> Monotonic {
        for node in self.node_state.advance_time(now) {
            self.suspect_node(node);
        }
        if self.node_state.clock.running_time() >= self.next_campaign {
            self.next_campaign = Duration::MAX;
            self.replicas.activate_all().for_each(drop);
        }
        if now >= self.next_tick {
            self.next_tick = (self.next_tick + TICK).max(now + TICK / 2);
            self.tick();
        }
        let mut active = std::mem::take(&mut self.replicas.active);
        let sequence = self.sync_queue.next_sequence();
        let writes: Vec<_> = active
            .iter()
            .filter_map(|group| self.flush_replica(*group, sequence, events))
            .collect();
        if !writes.is_empty() {
            self.sync_queue.push_batch(&writes);
            outputs.push(Output::Log(LogCommand { plane: self.plane, sequence, writes }));
        }
        for group in active.drain(..) {
            self.route_outbox(group);
        }
        self.replicas.active = active;
        outputs.extend(
            self.storage_commands
                .drain(..)
                .map(|(group, command)| Output::Storage { group, command }),
        );
        for peer in self.node_state.list_due_keepalives() {
            self.outgoing.entry(peer).or_default();
        }
        self.send_outgoing(outputs);
        let next_campaign = self.node_state.clock.to_real_time(self.next_campaign);
        self.next_tick.min(next_campaign).min(self.node_state.get_deadline())
    }

    /// Answers `CheckpointDue`.
    pub fn checkpoint(
        &mut self,
        group: GroupId,
        index: u64,
        state: Bytes,
        outputs: &mut Vec<Output>,
    ) {
        self.checkpoint_partially(group, index, (state, None), outputs);
    }

    /// Like `checkpoint`, for a `state` that may need a `completion`.
    pub fn checkpoint_partially(
        &mut self,
        group: GroupId,
        index: u64,
        (state, completion): (Bytes, Option<StateCompletion>),
        outputs: &mut Vec<Output>,
    ) {
        let Some(replica) = self.replicas.by_group.get_mut(&group) else { return };
        let checkpoint = replica.create_checkpoint(index, state);
        let command = match &completion {
            Some(StateCompletion { byte_count, .. }) => {
                replica.raft.core.checkpoints.state_bytes += byte_count;
                StorageCommand::PartialCheckpoint(Box::new(PartialCheckpoint {
                    checkpoint,
                    completion,
                }))
            }
            None => StorageCommand::Checkpoint(checkpoint),
        };
        outputs.push(Output::Storage { group, command });
    }

    fn tick(&mut self) {
        self.node_state.tick();
        let is_sync_stalled = self.sync_queue.tick();
        if is_sync_stalled && !self.node_state.is_sync_stalled {
            tracing::warn!(plane = ?self.plane, "a sync of the write-ahead log has stalled: transferring leaderships");
        }
        self.node_state.is_sync_stalled = is_sync_stalled;
        let mut replicas: Vec<&mut Replica> = self.replicas.activate_all().collect();
        if self.node_state.is_heartbeat_tick() {
            let mut peers: BTreeSet<NodeId> =
                replicas.iter().flat_map(|replica| replica.raft.core.membership.nodes()).collect();
            peers.remove(&self.node_state.node);
            let cores = replicas.iter().map(|it| &it.raft.core).filter(|core| core.is_voter());
            let voters = cores.flat_map(|core| core.membership.voters.iter().copied()).collect();
            self.node_state.set_shared_peers(&peers, &voters);
        }
        replicas.iter_mut().for_each(|replica| replica.tick(&mut self.node_state));
        let mut rafts: Vec<_> = replicas.into_iter().map(|replica| &mut replica.raft).collect();
        self.log_bytes = limit_log_memory(&mut rafts, self.log_budget.get_target_bytes());
    }

    /// Collects the events and storage commands of an active replica, and returns its log write.
    fn flush_replica(
        &mut self,
        group: GroupId,
        sequence: u64,
        events: &mut Vec<ReplicaEvent>,
    ) -> Option<GroupWrite> {
        let replica = self.replicas.by_group.get_mut(&group)?;
        replica.is_active = false;
        if replica.destruction.is_none()
            && let Some(time) = replica.flush(&mut self.node_state, events)
        {
            self.next_campaign = self.next_campaign.min(time);
        }
        self.storage_commands
            .extend(replica.raft.core.storage_commands.drain(..).map(|command| (group, command)));
        let Some(vote_floor) = replica.destruction else {
            return replica.raft.core.take_write(sequence);
        };

        replica.announce_leader_lost(events);
        events.push(ReplicaEvent::Removed { group });
        let vote_floor = vote_floor.max(replica.raft.core.vote_floor);
        self.replicas.by_group.remove(&group);
        self.tombstones.insert(group, vote_floor);
        self.destroy_data(group);
        let state = ReplicaState { vote_floor, is_removed: true, ..ReplicaState::default() };
        Some(GroupWrite { group, is_reset: true, entries: Vec::new(), state })
    }

    /// Queues a replica's messages, each either for sending or behind the sync that it depends on.
    fn route_outbox(&mut self, group: GroupId) {
        let Some(replica) = self.replicas.by_group.get_mut(&group) else { return };
        let WriteProgress { last_sequence, vote_sequence, .. } = replica.raft.core.written;
        for (to, message) in replica.raft.core.outbox.drain(..) {
            // Nothing precedes the sync of a term or of trust. A sole voter could otherwise lead a
            // term twice, and a learner be promoted on trust that a crash takes back.
            let sequence = if message.body.needs_sync() { last_sequence } else { vote_sequence };
            match self.sync_queue.get_waiting_messages(sequence) {
                Some(waiting) => waiting.push((to, message)),
                None => queue_message(&mut self.outgoing, to, message),
            }
        }
    }

    fn send_outgoing(&mut self, outputs: &mut Vec<Output>) {
        while let Some((to, messages)) = self.outgoing.pop_first() {
            let message = PeerMessage::Replica(self.node_state.create_message(to, messages));
            outputs.push(Output::Send { to, plane: self.plane, message });
        }
    }
}

fn queue_message(
    outgoing: &mut BTreeMap<NodeId, Vec<GroupMessage>>,
    to: NodeId,
    message: GroupMessage,
) {
    outgoing.entry(to).or_default().push(message);
}
