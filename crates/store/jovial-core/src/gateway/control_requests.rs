//! Forwards requests for the authority and the catalog to their leaders, and admits them there.
//!
//! A request is forwarded once, on the control plane's links, and answered with its leader's reply
//! or with `Unknown`. The gateway's request filter signs the lease tokens in the reply.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jovial_proto::control::{
    AuthorityRequest, CatalogRequest, ControlRequest, MAX_WAIT, NodeState, Topology,
};
use jovial_proto::{Rejection, Response};
use jovial_types::{GroupId, NodeId, Result};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::admission::{Admission, AdmissionLimits, BUSY_RETRY_AFTER, Permit, get_connection_key};
use super::charge::{estimate_control_memory, get_catalog_cost, measure_encoded_bytes};
use crate::control::ControlMessage;
use crate::replica::ReplicaHost;
use crate::routing::{REPLY_TIMEOUT, Routes};
use crate::{Caller, ConnectionId, Monotonic, Output, PlaneKind};

/// A request that its gateway has authorized for `principal`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ControlForward {
    pub connection: ConnectionId,
    /// Unique among the control requests that the gateway ever forwards.
    pub request_id: u64,
    pub principal: Arc<str>,
    pub request: ControlRequest,
}

/// The requests that were forwarded to one group's presumed leader.
#[derive(Default)]
struct Route {
    /// The leader that another node has named, or the voter to try next.
    hint: Option<NodeId>,
    /// Where all of `pending` were sent.
    target: Option<NodeId>,
    /// By request id, with the deadline.
    pending: BTreeMap<u64, (Caller, Monotonic)>,
    /// At or before the earliest deadline in `pending`.
    next_check_at: Monotonic,
}

impl Route {
    /// Moves the hint past `node`, which did not answer or knows no leader.
    fn skip_node(&mut self, topology: &Topology, group: GroupId, node: NodeId) {
        let voters = topology.get_group(group).map_or(&[][..], |placement| &placement.replicas);
        let next = voters.iter().filter(|voter| **voter > node).min();
        self.hint = next.or(voters.iter().min()).copied();
    }

    fn set_target(&mut self, target: Option<NodeId>, outputs: &mut Vec<Output>) {
        if std::mem::replace(&mut self.target, target) != target {
            let abandoned = std::mem::take(&mut self.pending).into_values();
            outputs.extend(abandoned.map(|(caller, _)| reject_as_unknown(caller)));
        }
    }
}

fn reject_as_unknown(caller: Caller) -> Output {
    Output::Reply { caller, result: Err(Rejection::Unknown) }
}

fn get_max_wait(request: &ControlRequest) -> Duration {
    match request {
        ControlRequest::Authority(
            AuthorityRequest::Campaign { max_wait, .. }
            | AuthorityRequest::WatchMembership { max_wait, .. },
        )
        | ControlRequest::Catalog(CatalogRequest::WatchCollections { max_wait, .. }) => {
            MAX_WAIT.min(*max_wait)
        }
        _ => Duration::ZERO,
    }
}

/// The cost of the catalog's requests in flight. A connection gets more only while it has less than is free.
const MAX_CATALOG_COST: usize = 8192;

/// The control plane's side of clients' requests, as their gateway and as their leader.
pub struct ControlRequests {
    node: NodeId,
    last_request_id: u64,
    routes: BTreeMap<GroupId, Route>,
    admission: Admission,
    /// With the cost of each request.
    permits: FxHashMap<Caller, (Permit, usize)>,
    /// By connection. Has no zero.
    catalog_costs: FxHashMap<u64, usize>,
    catalog_cost_sum: usize,
}

impl ControlRequests {
    /// `seed` must differ at every start of the process, so that no reply matches a later request.
    pub fn new(node: NodeId, seed: u64) -> Self {
        Self {
            node,
            last_request_id: seed,
            routes: [GroupId::AUTHORITY, GroupId::CATALOG].map(|it| (it, Route::default())).into(),
            admission: Admission::new(AdmissionLimits::default().max_bytes),
            permits: FxHashMap::default(),
            catalog_costs: FxHashMap::default(),
            catalog_cost_sum: 0,
        }
    }

    pub fn set_limits(&mut self, limits: AdmissionLimits) {
        self.admission = Admission::new(limits.max_bytes);
    }

    /// Returns the other node that requests for `group` go to, or `None` if this node answers them.
    pub fn find_target(
        &self,
        host: &ReplicaHost,
        topology: &Topology,
        group: GroupId,
    ) -> Option<NodeId> {
        let get_placed =
            || topology.get_group(group).map(|it| it.leader_hint.unwrap_or(it.preferred_leader));
        let leader = host.get_leader(group).or(self.routes[&group].hint).or_else(get_placed);
        // A node that is being removed redirects its clients, which must learn of the others in time.
        let is_leaving =
            topology.get_node(self.node).is_some_and(|it| it.state == NodeState::Removing);
        leader.filter(|leader| *leader != self.node && !is_leaving)
    }

    /// Sends the request of a local `caller` to `target`, which `find_target` returned.
    pub fn forward_request(
        &mut self,
        now: Monotonic,
        (group, target): (GroupId, NodeId),
        (caller, principal): (Caller, Arc<str>),
        request: ControlRequest,
        outputs: &mut Vec<Output>,
    ) {
        self.last_request_id = self.last_request_id.wrapping_add(1);
        let (connection, request_id) = (caller.connection, self.last_request_id);
        let route = self.routes.get_mut(&group).expect("both groups have a route");
        route.set_target(Some(target), outputs);
        let deadline = now + get_max_wait(&request) + REPLY_TIMEOUT;
        route.pending.insert(request_id, (caller, deadline));
        route.next_check_at = route.next_check_at.min(deadline);
        let forward = Box::new(ControlForward { connection, request_id, principal, request });
        ControlMessage::Forward(forward).send(target, PlaneKind::Control, outputs);
    }

    pub fn handle_reply(
        &mut self,
        topology: &Topology,
        (from, request_id): (NodeId, u64),
        result: Result<Response, Rejection>,
        outputs: &mut Vec<Output>,
    ) {
        for (group, route) in &mut self.routes {
            let Some((caller, _)) = route.pending.remove(&request_id) else { continue };
            match result {
                Err(Rejection::NotLeader { leader: None, .. }) => {
                    route.skip_node(topology, *group, from)
                }
                Err(Rejection::NotLeader { leader, .. }) => route.hint = leader,
                _ => route.hint = Some(from),
            }
            return outputs.push(Output::Reply { caller, result });
        }
    }

    /// Records that `leader` has begun to lead `group`.
    pub fn record_leader(&mut self, group: GroupId, leader: NodeId) {
        self.routes.entry(group).and_modify(|route| route.hint = Some(leader));
    }

    /// Is called when `node` cannot serve a request for `group`, so that the next one tries another voter.
    pub fn skip_node(&mut self, topology: &Topology, group: GroupId, node: NodeId) {
        self.routes.entry(group).and_modify(|route| route.skip_node(topology, group, node));
    }

    /// Answers the requests that were forwarded to `node`, whose messages may have been lost.
    pub(crate) fn handle_lost_messages(
        &mut self,
        (routes, topology): (&Routes, &Topology),
        node: NodeId,
        outputs: &mut Vec<Output>,
    ) {
        for (group, route) in self.routes.iter_mut().filter(|(_, it)| it.target == Some(node)) {
            if routes.is_unreachable(node) {
                route.skip_node(topology, *group, node);
            }
            route.set_target(None, outputs);
        }
    }

    /// Holds a share of the limits for `caller`, until its reply passes `route_replies`.
    pub fn admit_request(&mut self, caller: Caller, request: &ControlRequest) -> Result<()> {
        let ControlRequest::Catalog(catalog_request) = request else { return Ok(()) };
        let (key, request_bytes) = (get_connection_key(caller), measure_encoded_bytes(request));
        let cost = get_catalog_cost(catalog_request, request_bytes).min(MAX_CATALOG_COST / 32);
        let used = self.catalog_costs.get(&key).copied().unwrap_or(0);
        if cost > 0 && used + self.catalog_cost_sum >= MAX_CATALOG_COST {
            let message = "the client has its share of the catalog's requests in flight";
            return Err(jovial_types::Error::overloaded(message, BUSY_RETRY_AFTER));
        }
        let byte_count =
            caller.gateway.map_or(0, |_| estimate_control_memory(request, request_bytes));
        let permit = self.admission.admit(key, byte_count)?;
        self.release_permit(caller);
        self.permits.insert(caller, (permit, cost));
        if cost > 0 {
            *self.catalog_costs.entry(key).or_default() += cost;
            self.catalog_cost_sum += cost;
        }
        Ok(())
    }

    fn release_permit(&mut self, caller: Caller) {
        let Some((_, cost @ 1..)) = self.permits.remove(&caller) else { return };
        let key = get_connection_key(caller);
        let used = self.catalog_costs.remove(&key).expect("the cost was added") - cost;
        self.catalog_costs.extend((used > 0).then_some((key, used)));
        self.catalog_cost_sum -= cost;
    }

    /// Turns the replies to other gateways into messages, and releases the permits of all replies.
    pub fn route_replies(&mut self, outputs: &mut [Output]) {
        for output in outputs {
            let Output::Reply { caller, result } = output else { continue };
            self.release_permit(*caller);
            if let Caller { gateway: Some(to), request_id, .. } = *caller {
                let result = Box::new(std::mem::replace(result, Err(Rejection::Unknown)));
                let message =
                    crate::PeerMessage::Control(ControlMessage::Reply { request_id, result });
                *output = Output::Send { to, plane: PlaneKind::Control, message };
            }
        }
    }

    /// Answers the requests whose leader is replaced, or whose reply is overdue. Returns the latest
    /// time for the next call.
    pub fn check_timeouts(
        &mut self,
        now: Monotonic,
        host: &ReplicaHost,
        topology: &Topology,
        outputs: &mut Vec<Output>,
    ) -> Monotonic {
        let mut deadline = Monotonic::MAX;
        for group in [GroupId::AUTHORITY, GroupId::CATALOG] {
            let target = self.find_target(host, topology, group);
            let route = self.routes.get_mut(&group).expect("both groups have a route");
            route.set_target(target, outputs);
            if let Some(target) = target.filter(|_| now >= route.next_check_at) {
                let pending_count = route.pending.len();
                let overdue = route.pending.extract_if(.., |_, (_, deadline)| now >= *deadline);
                outputs.extend(overdue.map(|(_, (caller, _))| reject_as_unknown(caller)));
                if route.pending.len() < pending_count {
                    route.skip_node(topology, group, target);
                }
                route.next_check_at =
                    route.pending.values().map(|it| it.1).min().unwrap_or(Monotonic::MAX);
            }
            if !route.pending.is_empty() {
                deadline = deadline.min(route.next_check_at);
            }
        }
        deadline
    }
}
