//! The plane that hosts the replicas of the authority and the catalog.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use jovial_proto::Rejection;
use jovial_proto::admin::TimelineBounds;
use jovial_proto::control::{
    AuthorityRequest, Bootstrap, ControlRequest, ControlResponse, Topology,
};
use jovial_types::{ClusterVersion, CollectionId, GroupId, NodeId, Timestamp};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{Context, ControlMessage, Stored};
use crate::authority::{AuthorityLeader, AuthorityState, PauseDetector, estimate_tick_time};
use crate::catalog::{CatalogLeader, CatalogState, DEFAULT_REBUILD_DELAY};
use crate::gateway::{AdmissionLimits, CollectionMemory, ControlForward, ControlRequests};
use crate::replica::{
    GroupStatus, NodeConfig, PayloadValidator, ReplicaEvent, ReplicaHost, RestoredState,
};
use crate::routing::Routes;
use crate::{Caller, Input, Monotonic, Now, Output, PeerMessage, Plane, PlaneKind};

/// Keeps out of the logs what the authority or the catalog could not apply.
const PAYLOAD_VALIDATOR: PayloadValidator = PayloadValidator {
    is_command_valid: |group, data| match group {
        GroupId::AUTHORITY => AuthorityState::is_entry_valid(data),
        _ => CatalogState::is_entry_valid(data),
    },
    adds_rows: |_| false,
    is_state_valid: |group, data| match group {
        GroupId::AUTHORITY => AuthorityState::try_decode(data).is_some(),
        _ => CatalogState::try_decode(data).is_some(),
    },
};

/// A node's view of the control layer, for its status and metrics.
#[derive(Clone, Debug, Default)]
pub struct ControlStats {
    /// The local replicas of the authority and the catalog.
    pub groups: Vec<GroupStatus>,
    pub topology_version: u64,
    /// The `RenewLease` requests that this node has received as the authority's leader.
    pub renewal_count: u64,
    /// From the local replica of the authority, or 0.
    pub lease_count: usize,
    pub timeline_generation: u64,
    pub timeline_ceiling: Timestamp,
    /// From the local replica of the catalog, or 0.
    pub catalog_version: u64,
    pub collection_count: usize,
}

pub struct ControlPlane {
    shared: Shared,
    groups: Groups,
    requests: ControlRequests,
    routes: Routes,
}

/// The fields that a [`Context`] borrows.
struct Shared {
    node: NodeId,
    host: ReplicaHost,
    random: ChaCha8Rng,
    topology: Topology,
    cluster_version: ClusterVersion,
    bootstrap: Option<Bootstrap>,
    seen_collection: CollectionId,
}

/// The state machines, and their leaders' memory.
#[derive(Default)]
struct Groups {
    authority: AuthorityState,
    /// When the silence clock of `authority` last advanced.
    authority_ticked_at: Monotonic,
    authority_leader: Option<AuthorityLeader>,
    pauses: PauseDetector,
    renewal_count: u64,
    catalog: CatalogState,
    catalog_leader: Option<CatalogLeader>,
    rebuild_delay: Duration,
    collection_memory: CollectionMemory,
}

/// Like [`ReplicaHost::force_sole_voter`]. If `group` is the authority, it resumes above `bounds`.
pub fn force_quorum(host: &mut ReplicaHost, group: GroupId, bounds: TimelineBounds) -> bool {
    let command = (group == GroupId::AUTHORITY).then(|| AuthorityState::encode_bounds(bounds));
    host.force_sole_voter_after(group, command)
}

impl ControlPlane {
    /// `topology` is the newest that the driver has. `bootstrap` is given, at every start, on the
    /// initial nodes of the cluster; it is used only until the first entries are committed.
    pub fn new(
        config: &NodeConfig,
        now: Now,
        restored: RestoredState,
        topology: Topology,
        bootstrap: Option<Bootstrap>,
    ) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(config.seed);
        // The data plane and the replica host draw from the same seed.
        random.set_stream(u64::MAX);
        let mut shared = Shared {
            node: config.node,
            host: ReplicaHost::new(config, PlaneKind::Control, now.monotonic, restored)
                .with_validator(PAYLOAD_VALIDATOR),
            random,
            topology: Topology::default(),
            cluster_version: ClusterVersion::OLDEST,
            bootstrap,
            seen_collection: CollectionId::default(),
        };
        shared.adopt_topology(&topology);
        Self {
            shared,
            groups: Groups { rebuild_delay: DEFAULT_REBUILD_DELAY, ..Groups::default() },
            requests: ControlRequests::new(config.node, config.seed),
            routes: Routes::new(config, PlaneKind::Control, now.monotonic),
        }
    }

    /// Call it before the first input.
    pub fn set_admission_limits(&mut self, limits: AdmissionLimits) {
        self.requests.set_limits(limits);
    }

    /// Sets how long a node may be silent before this node, as the catalog's leader, rebuilds its
    /// replicas elsewhere. Call it before the first `poll`.
    pub fn set_rebuild_delay(&mut self, rebuild_delay: Duration) {
        self.groups.rebuild_delay = rebuild_delay;
    }

    /// Sets the memory that this node, as the catalog's leader, lets all collections take. Call it before the first `poll`.
    pub fn set_collection_memory(&mut self, limit_bytes: u64) {
        self.groups.collection_memory = CollectionMemory::new(limit_bytes);
    }

    /// Sets the highest id that this machine has seen in the cluster, which its disk may lack. A forced recovery
    /// of the catalog from this node resumes above it. Call it before the first `poll`.
    pub fn set_seen_collection(&mut self, id: CollectionId) {
        self.shared.seen_collection = id;
    }

    /// Makes the catalog evict outcomes early, for simulations. Every node of a cluster needs the same
    /// `count`. Call it before the first `poll`.
    pub fn set_max_catalog_outcomes(&mut self, count: usize) {
        self.groups.catalog.max_outcomes = Some(count);
    }

    /// Returns the newest topology that the node knows, with leader hints.
    pub fn get_topology(&self) -> Topology {
        let mut topology = self.shared.topology.clone();
        for placement in &mut topology.groups {
            placement.leader_hint =
                self.shared.host.get_leader(placement.group).or(placement.leader_hint);
        }
        topology
    }

    pub fn get_stats(&self) -> ControlStats {
        let Groups { authority, catalog, renewal_count, .. } = &self.groups;
        ControlStats {
            groups: self.shared.host.list_statuses(),
            topology_version: self.shared.topology.version,
            renewal_count: *renewal_count,
            lease_count: authority.lease_count(),
            timeline_generation: authority.timeline().generation,
            timeline_ceiling: authority.timeline().ceiling,
            catalog_version: catalog.view().version(),
            collection_count: catalog.view().iter_collections().len(),
        }
    }

    /// Gives access to the operator's recovery actions.
    pub fn host_mut(&mut self) -> &mut ReplicaHost {
        &mut self.shared.host
    }

    /// Forwards the request of a local client if another node leads its group, or else serves it.
    fn route_request(
        &mut self,
        now: Now,
        (caller, principal): (Caller, Arc<str>),
        request: ControlRequest,
        outputs: &mut Vec<Output>,
    ) {
        let Some(group) = request.group() else {
            let response = ControlResponse::Topology(self.get_topology());
            return self.shared.create_context(now, outputs).reply(caller, Ok(response));
        };
        let Shared { host, topology, .. } = &self.shared;
        match self.requests.find_target(host, topology, group).filter(|_| caller.gateway.is_none())
        {
            Some(target) if self.routes.is_unreachable(target) => {
                self.requests.skip_node(topology, group, target);
                let result = Err(Rejection::NotLeader { group, leader: None });
                return outputs.push(Output::Reply { caller, result });
            }
            Some(target) => {
                let source = (caller, principal);
                return self.requests.forward_request(
                    now.monotonic,
                    (group, target),
                    source,
                    request,
                    outputs,
                );
            }
            None if caller.gateway.is_none() && host.get_leader(group).is_none() => {
                self.requests.skip_node(topology, group, self.shared.node)
            }
            None => {}
        }
        let context = &mut self.shared.create_context(now, outputs);
        match self.requests.admit_request(caller, &request) {
            Ok(()) => self.groups.handle_request(context, caller, principal, request),
            Err(error) => context.reply(caller, Err(error)),
        }
    }

    fn handle_message(
        &mut self,
        now: Now,
        from: NodeId,
        message: PeerMessage,
        outputs: &mut Vec<Output>,
    ) {
        match message {
            PeerMessage::Replica(message) => self.shared.host.handle_message(from, message),
            PeerMessage::Timeline(message) => {
                if let Some(leader) = &mut self.groups.authority_leader {
                    leader.handle_timeline_message(now, from, &message);
                }
            }
            PeerMessage::Control(ControlMessage::Topology(topology)) => {
                self.shared.adopt_topology(&topology)
            }
            PeerMessage::Control(ControlMessage::RequestBootstrap(group)) => {
                let is_new = self.shared.topology.get_group(group).is_some_and(|it| it.is_new);
                if let Some(bootstrap) = self.shared.bootstrap.clone().filter(|_| is_new) {
                    ControlMessage::Bootstrap(Box::new(bootstrap)).send(
                        from,
                        PlaneKind::Control,
                        outputs,
                    );
                }
            }
            PeerMessage::Control(ControlMessage::Bootstrap(bootstrap)) => {
                self.shared.bootstrap.get_or_insert(*bootstrap);
            }
            PeerMessage::Control(ControlMessage::LeaderHints(hints)) => {
                self.shared.set_leader_hints(&hints)
            }
            PeerMessage::Control(ControlMessage::Forward(forward)) => {
                let ControlForward { connection, request_id, principal, request } = *forward;
                let caller = Caller { gateway: Some(from), connection, request_id };
                self.route_request(now, (caller, principal), request, outputs)
            }
            PeerMessage::Control(ControlMessage::Reply { request_id, result }) => self
                .requests
                .handle_reply(&self.shared.topology, (from, request_id), *result, outputs),
            PeerMessage::Control(ControlMessage::Redirect { group, leader: Some(leader) }) => {
                self.requests.record_leader(group, leader)
            }
            PeerMessage::Control(message) => {
                self.groups.handle_follow(
                    &mut self.shared.create_context(now, outputs),
                    from,
                    message,
                );
            }
            PeerMessage::Data(_) | PeerMessage::Routing(_) => {}
        }
    }
}

impl Plane for ControlPlane {
    fn handle_input(&mut self, now: Now, input: Input, outputs: &mut Vec<Output>) {
        let Some(input) = self.routes.filter_input(now.monotonic, input) else { return };
        let start = outputs.len();
        match input {
            Input::Peer { from, message } => self.handle_message(now, from, message, outputs),
            Input::ControlRequest { caller, principal, request } => {
                self.route_request(now, (caller, principal), request, outputs)
            }
            Input::PeerDisconnected { node } => self.shared.host.handle_disconnect(node),
            Input::PeerMessagesLost { .. } => unreachable!("the routes report losses"),
            Input::Log(event) => self.shared.host.handle_log_event(event),
            Input::Storage(event) => self.shared.host.handle_storage_event(event),
            Input::BeginShutdown => self.shared.host.begin_shutdown(),
            Input::DataRequest { .. } | Input::Page { .. } | Input::ClientDisconnected { .. } => {
                unreachable!("the control plane got a data plane's input")
            }
        }
        self.requests.route_replies(&mut outputs[start..]);
    }

    fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) -> Monotonic {
        let (start, mut events) = (outputs.len(), Vec::new());
        let get_leader = |group| self.shared.host.get_leader(group);
        for node in self.routes.poll(now.monotonic, &self.shared.topology, get_leader) {
            self.requests.handle_lost_messages(
                (&self.routes, &self.shared.topology),
                node,
                outputs,
            );
        }
        self.shared.host.record_congestion(self.routes.take_congested_appends());
        loop {
            let host_deadline = self.shared.host.poll(now.monotonic, outputs, &mut events);
            let context = &mut self.shared.create_context(now, outputs);
            for event in events.drain(..) {
                self.groups.handle_event(context, event);
            }
            self.groups.pauses.record_poll(now.monotonic);
            let leader_deadline = self.groups.poll_leaders(context);
            self.shared.adopt_topology(self.groups.catalog.view().topology());
            if !self.shared.host.needs_poll() {
                let Shared { host, topology, .. } = &self.shared;
                let request_deadline =
                    self.requests.check_timeouts(now.monotonic, host, topology, outputs);
                self.requests.route_replies(&mut outputs[start..]);
                self.routes.route_outputs(outputs);
                return host_deadline.min(leader_deadline).min(request_deadline);
            }
        }
    }
}

impl Shared {
    fn create_context<'a>(&'a mut self, now: Now, outputs: &'a mut Vec<Output>) -> Context<'a> {
        let Self { node, host, random, topology, cluster_version, bootstrap, seen_collection } =
            self;
        Context {
            node: *node,
            now,
            host,
            random,
            topology,
            cluster_version,
            bootstrap: bootstrap.as_ref(),
            seen_collection: *seen_collection,
            outputs,
        }
    }

    fn adopt_topology(&mut self, topology: &Topology) {
        if topology.version > self.topology.version {
            self.topology = topology.clone();
            self.cluster_version = self.cluster_version.max(topology.get_cluster_version());
            for placement in topology.groups.iter().filter(|it| !it.group.is_partition()) {
                self.host.set_target(placement.group, placement.into());
            }
        }
    }

    fn set_leader_hints(&mut self, hints: &[(GroupId, NodeId)]) {
        for placement in &mut self.topology.groups {
            let index = hints.binary_search_by_key(&placement.group, |&(group, _)| group);
            placement.leader_hint =
                Some(index.map_or(placement.preferred_leader, |it| hints[it].1));
        }
    }
}

impl Groups {
    fn handle_request(
        &mut self,
        context: &mut Context,
        caller: Caller,
        principal: Arc<str>,
        request: ControlRequest,
    ) {
        match (request, &mut self.authority_leader, &mut self.catalog_leader) {
            (ControlRequest::Authority(request), Some(leader), _) => {
                let is_renewal = matches!(request, AuthorityRequest::RenewLease { .. });
                self.renewal_count += u64::from(is_renewal);
                leader.handle_request(context, caller, principal, request);
            }
            (ControlRequest::Catalog(request), _, Some(leader)) => {
                leader.handle_request(context, &self.catalog, caller, principal, request);
            }
            (request, _, _) => {
                context
                    .reject_as_follower(caller, request.group().expect("the request has a group"));
            }
        }
    }

    fn handle_follow(&mut self, context: &mut Context, from: NodeId, message: ControlMessage) {
        let (group, topology_version) = match message {
            ControlMessage::FollowAuthority { topology_version, release_version, read_token } => {
                if let Some(leader) = &mut self.authority_leader {
                    return leader.handle_follow(
                        context,
                        &self.authority,
                        from,
                        release_version,
                        read_token,
                    );
                }
                (GroupId::AUTHORITY, topology_version)
            }
            ControlMessage::FollowCatalog {
                topology_version,
                catalog_version,
                report,
                usage,
                authority,
            } => {
                if let Some(leader) = &mut self.catalog_leader {
                    leader.handle_report(
                        context.now,
                        &self.catalog,
                        from,
                        *report,
                        &usage,
                        authority,
                    );
                    return leader.handle_follow(context, &self.catalog, from, catalog_version);
                }
                (GroupId::CATALOG, topology_version)
            }
            _ => return,
        };
        if topology_version != context.topology.version {
            context.send(from, ControlMessage::Topology(Box::new(context.topology.clone())));
        }
        context
            .send(from, ControlMessage::Redirect { group, leader: context.get_leader_hint(group) });
    }

    fn handle_event(&mut self, context: &mut Context, event: ReplicaEvent) {
        if let ReplicaEvent::Committed { data, .. }
        | ReplicaEvent::Restored { state: Some(data), .. } = &event
        {
            context.observe_version(data);
        }
        match event {
            ReplicaEvent::Restored { group, state, .. } => {
                self.restore_state(context, group, state)
            }
            ReplicaEvent::Removed { group } => self.restore_state(context, group, None),
            ReplicaEvent::Committed { group: GroupId::AUTHORITY, term, data, .. } => {
                let silence_clock = self.authority.silence_clock();
                let results = self.authority.apply_entry(term, &data);
                let elapsed = self.authority.silence_clock() - silence_clock;
                self.authority_ticked_at =
                    estimate_tick_time(context.now.monotonic, self.authority_ticked_at, elapsed);
                if let Some(leader) = &mut self.authority_leader {
                    leader.handle_applied(context, &self.authority, results);
                }
            }
            ReplicaEvent::Committed { term, data, .. } => {
                let result = self.catalog.apply_entry(term, &data);
                if let Some(leader) = &mut self.catalog_leader {
                    leader.handle_applied(context, result);
                }
            }
            ReplicaEvent::LeaderReady { group, term } => self.start_leading(context, group, term),
            ReplicaEvent::LeaderLost { group } => self.stop_leading(context, group),
            ReplicaEvent::ReadReady { group: GroupId::AUTHORITY, token } => {
                self.authority_leader.iter_mut().for_each(|leader| leader.handle_read_ready(token));
            }
            ReplicaEvent::ReadReady { token, .. } => {
                self.catalog_leader.iter_mut().for_each(|leader| leader.handle_read_ready(token));
            }
            ReplicaEvent::CheckpointDue { group, index } => {
                let state = match group {
                    GroupId::AUTHORITY => self.authority.encode_for(*context.cluster_version),
                    _ => self.catalog.encode_for(*context.cluster_version),
                };
                context.host.checkpoint(group, index, state, context.outputs);
            }
        }
    }

    fn restore_state(&mut self, context: &mut Context, group: GroupId, state: Option<Bytes>) {
        self.stop_leading(context, group);
        if group == GroupId::AUTHORITY {
            self.authority = decode_state(state);
            self.authority_ticked_at = context.now.monotonic;
        } else {
            let max_outcomes = self.catalog.max_outcomes;
            self.catalog = decode_state(state);
            self.catalog.max_outcomes = max_outcomes;
        }
    }

    fn start_leading(&mut self, context: &mut Context, group: GroupId, term: u64) {
        let is_initialized = match group {
            GroupId::AUTHORITY => self.authority.timeline().generation > 0,
            _ => self.catalog.view().version() > 0,
        };
        // `jovial init` did not reach this initial voter, or it has lost its disk since. If no answer
        // arrives, the next leader asks again.
        if !is_initialized && context.bootstrap.is_none() {
            for node in &context.topology.nodes {
                ControlMessage::RequestBootstrap(group).send(
                    node.id,
                    PlaneKind::Control,
                    context.outputs,
                );
            }
            context.host.yield_leadership(group);
        }
        if group == GroupId::AUTHORITY {
            let leader =
                AuthorityLeader::new(context, &self.authority, term, self.authority_ticked_at);
            self.authority_leader = Some(leader);
        } else {
            self.catalog_leader = Some(CatalogLeader::new(
                context.now,
                term,
                self.rebuild_delay,
                self.collection_memory.clone(),
            ));
        }
        for node in &context.topology.nodes {
            let redirect = ControlMessage::Redirect { group, leader: Some(context.node) };
            redirect.clone().send(node.id, PlaneKind::Control, context.outputs);
            context.send(node.id, redirect);
        }
    }

    fn stop_leading(&mut self, context: &mut Context, group: GroupId) {
        if let Some(leader) = self.authority_leader.take_if(|_| group == GroupId::AUTHORITY) {
            leader.reject_all(context);
        }
        if let Some(leader) = self.catalog_leader.take_if(|_| group == GroupId::CATALOG) {
            leader.reject_all(context);
        }
    }

    fn poll_leaders(&mut self, context: &mut Context) -> Monotonic {
        let authority = self
            .authority_leader
            .as_mut()
            .map(|it| it.poll(context, &self.authority, &self.pauses));
        let catalog = self.catalog_leader.as_mut().map(|it| it.poll(context, &self.catalog));
        authority.into_iter().chain(catalog).min().unwrap_or(Monotonic::MAX)
    }
}

fn decode_state<S: Stored + Default>(state: Option<Bytes>) -> S {
    state.map(|data| S::decode(&data).1).unwrap_or_default()
}
