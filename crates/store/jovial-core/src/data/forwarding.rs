//! The gateway's side of a request that another node serves.
//!
//! A request is forwarded once, and answered with its partition's reply or with `Unknown`. The client
//! sends it again, so every answer keeps its meaning.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jovial_proto::data::{DataRequest, DataResponse, Mutation};
use jovial_proto::{Rejection, WorkClass};
use jovial_types::{Error, GroupId, NodeId};
use rustc_hash::FxHashMap;

use super::outbox::Outgoing;
use super::requests::needs_floor;
use super::{DataMessage, DataPlane, Forward};
use crate::gateway::measure_encoded_bytes;
use crate::partition::TransactionId;
use crate::routing::{PROBE_INTERVAL, REPLY_TIMEOUT, TRANSFER_TIMEOUT, is_large_message};
use crate::{Caller, ConnectionId, Monotonic};

/// After this long without a reply, a gateway with no replica of the partition looks for its leader.
const MIN_PROBE_DELAY: Duration = Duration::from_millis(60);
/// Under load it waits for this many times the mean latency of the replies, up to `MAX_PROBE_INTERVAL`.
/// The probes would otherwise outnumber the requests, and delay the replies further.
const PROBE_LATENCY_FACTOR: u32 = 3;
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(400);
const BACKLOG_RETRY_AFTER: Duration = Duration::from_millis(100);
const MAX_POLL_WAIT: Duration = Duration::from_secs(5);

#[derive(Debug)]
struct Forwarded {
    caller: Caller,
    partition: GroupId,
    /// Where it went, which is a follower if `is_for_follower`.
    leader: NodeId,
    is_for_follower: bool,
    sent_at: Monotonic,
    probe_at: Monotonic,
    deadline: Monotonic,
}

#[derive(Debug, Default)]
pub struct ForwardedRequests {
    last_request_id: u64,
    pending: FxHashMap<u64, Forwarded>,
    /// The leaders that each connection has asked for a reservation.
    reserving: BTreeMap<ConnectionId, BTreeSet<NodeId>>,
    /// Of the latest few dozen mutations.
    mean_latency: Duration,
    /// When the paths to the nodes that owe a reply are probed next.
    next_path_probe_at: Monotonic,
}

impl ForwardedRequests {
    /// `seed` must differ at every start of the process, so that no reply matches a later request.
    pub fn new(seed: u64) -> Self {
        Self { last_request_id: seed, ..Self::default() }
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    fn record_latency(&mut self, latency: Duration) {
        self.mean_latency = (self.mean_latency * 31 + latency.min(MAX_PROBE_INTERVAL)) / 32;
    }

    /// Returns how long the present load may delay a reply.
    fn get_load_delay(&self) -> Duration {
        (self.mean_latency * PROBE_LATENCY_FACTOR).min(MAX_PROBE_INTERVAL)
    }
}

/// Returns the attempt of `request`, if every replica learns its result from the log.
fn get_logged_attempt(request: &DataRequest) -> Option<TransactionId> {
    let is_logged = |it: &Mutation| !matches!(it, Mutation::DowngradeHoldsUnlogged { .. });
    match request {
        DataRequest::Commit { attempt, parts } => Some(TransactionId::from_commit(attempt, parts)),
        DataRequest::Mutate { attempt, mutation, .. } if is_logged(mutation) => {
            Some(attempt.into())
        }
        DataRequest::MutateEach { mutations, .. }
            if mutations.iter().all(|it| is_logged(&it.1)) =>
        {
            TransactionId::from_members(mutations.iter().map(|(attempt, _)| attempt))
        }
        _ => None,
    }
}

/// Returns whether the reply to `request` may be large.
pub(super) fn has_large_reply(request: &DataRequest) -> bool {
    matches!(
        request,
        DataRequest::Read(_) | DataRequest::ListHolds { .. } | DataRequest::Describe { .. }
    )
}

impl DataPlane {
    /// Refuses a request that would add a large message to the backlog of the link to `node`.
    pub(super) fn check_backlog(&self, node: NodeId) -> Result<(), Rejection> {
        if !self.routes.is_backlogged(node) {
            return Ok(());
        }
        let message =
            format!("the link between two nodes is saturated: from={}, to={node}", self.node);
        Err(Rejection::Failed(Error::overloaded(message, BACKLOG_RETRY_AFTER)))
    }

    /// Refuses a large page while the link to `gateway` is backlogged. Its read may have been admitted
    /// long before, and one write ends the waits of any number.
    pub(super) fn admit_reply(
        &self,
        gateway: NodeId,
        response: DataResponse,
    ) -> Result<DataResponse, Rejection> {
        match self.check_backlog(gateway) {
            Err(rejection)
                if matches!(response, DataResponse::Page(_)) && is_large_message(&response) =>
            {
                Err(rejection)
            }
            _ => Ok(response),
        }
    }

    pub(super) fn forward_request(
        &mut self,
        now: Monotonic,
        caller: Caller,
        (partition, leader): (GroupId, NodeId),
        request: DataRequest,
    ) {
        let is_large = is_large_message(&request);
        // A client sends these to the leader that it knows, so this node has probably just been replaced.
        if is_large
            && self.routes.was_congested(leader)
            && WorkClass::of_request(&request, measure_encoded_bytes(&request))
                == Some(WorkClass::BulkWrite)
        {
            return self
                .outbox
                .reject(caller, Rejection::NotLeader { group: partition, leader: Some(leader) });
        }
        if is_large && let Err(rejection) = self.check_backlog(leader) {
            return self.outbox.reject(caller, rejection);
        }
        let max_wait = match &request {
            DataRequest::Read(read) => read.max_wait,
            DataRequest::AwaitReader { max_wait, .. } => *max_wait,
            DataRequest::Reserve { .. } => {
                self.forwarded.reserving.entry(caller.connection).or_default().insert(leader);
                MAX_POLL_WAIT
            }
            _ => Duration::ZERO,
        };
        let probe_at = now + MIN_PROBE_DELAY + self.link.timeline().get_round_trip() * 2;
        let timeout = self.queue.get_request_deadline(caller).saturating_sub(now);
        let mut deadline = now + max_wait.min(MAX_POLL_WAIT) + REPLY_TIMEOUT;
        if is_large || has_large_reply(&request) {
            // It may be waiting for a link, where a resend would only queue behind it.
            deadline = deadline.max(now + timeout.min(TRANSFER_TIMEOUT));
        }
        let request_id = self.forwarded.last_request_id.wrapping_add(1);
        self.forwarded.last_request_id = request_id;
        let is_for_follower = matches!(request, DataRequest::Read(_))
            && self.find_leader_node(partition) != Some(leader);
        let forwarded = Forwarded {
            caller,
            partition,
            leader,
            is_for_follower,
            sent_at: now,
            probe_at,
            deadline,
        };
        self.forwarded.pending.insert(request_id, forwarded);
        let is_deferred = self.deferral.deferred_callers.remove(&caller);
        if let Some(id) = get_logged_attempt(&request) {
            self.watch_attempt(now, (partition, leader), (id, request_id), is_deferred);
        }
        let batch = needs_floor(&request).then(|| self.link.timeline_mut().witness_request(leader));
        let (connection, timeout_ms) =
            (caller.connection, timeout.as_millis().try_into().unwrap_or(u32::MAX));
        let forward = Forward { connection, request_id, batch, is_deferred, timeout_ms, request };
        self.outbox.send(Outgoing::Message(leader, DataMessage::Forward(Box::new(forward))));
    }

    /// Has a follower pass on the result of `id`, which it learns one message sooner than `leader`. Between
    /// near nodes, only a neighbor does so for a request that is not deferred, and saves the transit too.
    pub(super) fn watch_attempt(
        &mut self,
        now: Monotonic,
        (partition, leader): (GroupId, NodeId),
        (id, request_id): (TransactionId, u64),
        is_deferred: bool,
    ) {
        let is_distant = self.link.timeline().is_distant();
        if self.partitions.contains_key(&partition) {
            self.watches.insert(now, (partition, id), (self.node, request_id));
        } else if is_distant || !is_deferred && !self.routes.is_neighbor(leader) {
            let followers = self.list_remote_replicas(partition).filter(|(node, _)| {
                *node != leader && (is_distant || self.routes.is_neighbor(*node))
            });
            let get_rank =
                |(node, round_trip): &(_, _)| (!self.routes.is_neighbor(*node), *round_trip);
            if let Some((follower, _)) = followers.min_by_key(get_rank) {
                let watch = DataMessage::Watch { partition, id, request_id };
                self.outbox.send(Outgoing::Message(follower, watch));
            }
        }
    }

    pub(super) fn handle_reply(
        &mut self,
        now: Monotonic,
        request_id: u64,
        result: Result<DataResponse, Rejection>,
    ) {
        let Some(Forwarded { caller, partition, sent_at, .. }) =
            self.forwarded.pending.remove(&request_id)
        else {
            return;
        };
        if matches!(result, Ok(DataResponse::Outcome(_) | DataResponse::Outcomes(_))) {
            self.forwarded.record_latency(now - sent_at);
            self.router.record_outcome(now, partition);
        }
        if let Err(Rejection::NotLeader { leader, .. }) = result {
            self.router.handle_not_leader(partition, leader, self.replicas.get_leader(partition));
            self.probe_partition(now, partition);
        }
        self.outbox.send(Outgoing::Reply(caller, result));
    }

    pub(super) fn forward_disconnection(&mut self, connection: ConnectionId) {
        for leader in self.forwarded.reserving.remove(&connection).unwrap_or_default() {
            self.outbox
                .send(Outgoing::Message(leader, DataMessage::ClientDisconnected(connection)));
        }
    }

    /// Answers the requests that were forwarded to `leader`, so that their clients send them again.
    pub(super) fn abandon_forwarded_requests(&mut self, leader: NodeId) {
        self.coordinator.record_loss(leader, None);
        for (_, request) in self.forwarded.pending.extract_if(|_, it| it.leader == leader) {
            self.outbox.reject(request.caller, Rejection::Unknown);
        }
    }

    /// Answers the requests whose leader is replaced or unreachable, or whose reply is overdue.
    pub(super) fn check_forwarded_requests(&mut self, now: Monotonic) {
        let (mut leaders, mut probed) = (FxHashMap::default(), BTreeSet::new());
        let (mut pending, load_delay) =
            (std::mem::take(&mut self.forwarded.pending), self.forwarded.get_load_delay());
        pending.retain(|_, request| {
            let Forwarded { caller, partition, sent_at, .. } = *request;
            let leader =
                *leaders.entry(partition).or_insert_with(|| self.find_leader_node(partition));
            // A leader that hands over still answers, and its answers are definite. So does one that
            // is falsely suspected, and a resend is of no use until it has a successor.
            let is_abandoned = leader != Some(request.leader)
                && (leader.is_some() || request.is_for_follower)
                && ((now >= request.probe_at && !request.is_for_follower)
                    || !self.is_reachable(request.leader));
            if is_abandoned || now >= request.deadline {
                if !is_abandoned {
                    let (to, age) = (request.leader, now - sent_at);
                    tracing::debug!(%partition, %to, ?age, "a forwarded request has no reply");
                }
                self.outbox.reject(caller, Rejection::Unknown);
                return false;
            }
            if now >= request.probe_at.max(sent_at + load_delay)
                && !request.is_for_follower
                && !self.router.has_answered_since(partition, now.saturating_sub(load_delay))
                && self.replicas.get_leader(partition).is_none()
            {
                request.probe_at = now + (now - sent_at).min(MAX_PROBE_INTERVAL);
                probed.insert(partition);
            }
            true
        });
        self.forwarded.pending = pending;
        probed.into_iter().for_each(|partition| self.probe_partition(now, partition));
        self.probe_reply_paths(now);
    }

    /// A link is pinged only while it is used, and a node that has failed reports no loss.
    fn probe_reply_paths(&mut self, now: Monotonic) {
        if now >= self.forwarded.next_path_probe_at {
            self.forwarded.next_path_probe_at = now + PROBE_INTERVAL;
            let waiting = self.forwarded.pending.values();
            let nodes = waiting.filter(|it| now >= it.sent_at + PROBE_INTERVAL).map(|it| it.leader);
            BTreeSet::from_iter(nodes).into_iter().for_each(|node| self.routes.probe_path(node));
        }
    }
}
