//! Sends requests over the simulated network. A request may be lost or late, but as on a
//! connection it is never duplicated: only the client sends it again.

use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::{Either, select};
use jovial_check::history;
use jovial_client::retry::{AttemptState, Effect, Step};
use jovial_proto::control::{
    AuthorityRequest, CatalogRequest, CollectionEntry, ControlRequest, ControlResponse,
};
use jovial_proto::data::{DataRequest, DataResponse};
use jovial_proto::{Refusal, Request, Response};
use jovial_types::{Error, ErrorKind, GroupId, NodeId};

use super::Client;
use crate::world::{Event, Reply};

/// The deadline of an attempt. It is short, so that faults cause indeterminate outcomes.
pub const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(2500);
/// The longest that a leader keeps a long poll of a simulated client.
pub const MAX_WAIT: Duration = Duration::from_millis(100);
const SEND_TIMEOUT: Duration = Duration::from_millis(150);
const BACKOFF: Duration = Duration::from_millis(25);

#[derive(Clone, Debug)]
pub enum Failure {
    Refused(Refusal),
    Error(Error),
}

impl Failure {
    pub fn has_kind(&self, kind: ErrorKind) -> bool {
        matches!(self, Self::Error(error) if error.kind == kind)
    }

    pub fn to_history(&self) -> history::Failure {
        match self {
            Self::Refused(Refusal::UpperMismatch { .. }) => history::Failure::Conflict,
            Self::Refused(_) => history::Failure::Other,
            Self::Error(error) => match error.kind {
                ErrorKind::Indeterminate => history::Failure::Indeterminate,
                ErrorKind::Compacted => history::Failure::Compacted,
                ErrorKind::Conflict => history::Failure::Conflict,
                ErrorKind::Fenced => history::Failure::Fenced,
                _ => history::Failure::Other,
            },
        }
    }
}

/// A request that was sent, and its replies.
pub struct Exchange<'a> {
    client: &'a Client,
    pub request_id: u64,
    replies: mpsc::UnboundedReceiver<Reply>,
}

impl Exchange<'_> {
    pub async fn receive_reply(&mut self, timeout: Duration) -> Option<Reply> {
        let reply = match select(self.replies.next(), self.client.simulation.sleep(timeout)).await {
            Either::Left((reply, _)) => reply,
            Either::Right(_) => None,
        };
        self.client.wait_while_paused().await;
        reply
    }
}

impl Drop for Exchange<'_> {
    fn drop(&mut self) {
        self.client.simulation.world().reply_senders.remove(&self.request_id);
    }
}

impl Client {
    /// Returns `None` if `node` refuses the connection.
    pub(super) fn send_request(&self, node: NodeId, request: Request) -> Option<Exchange<'_>> {
        let world = &mut *self.simulation.world();
        let process = world.nodes.get(&node)?.get_process_id()?;
        world.last_request_id += 1;
        let (request_id, (sender, replies)) = (world.last_request_id, mpsc::unbounded());
        world.reply_senders.insert(request_id, sender);
        if let Some(delay) = world.environment.draw_transit() {
            world.environment.schedule(delay, Event::Request { process, request_id, request });
        }
        Some(Exchange { client: self, request_id, replies })
    }

    /// Returns the presumed leader of `group`, or else one of its replicas.
    pub(super) fn choose_node(&self, group: GroupId) -> NodeId {
        let hint = self.leader_hints.borrow().get(&group).copied();
        hint.or_else(|| self.simulation.choose(&self.list_replicas(group))).unwrap_or(NodeId(1))
    }

    pub(super) fn list_replicas(&self, group: GroupId) -> Vec<NodeId> {
        let topology = &self.simulation.world().environment.topology;
        topology.get_group(group).map(|it| it.replicas.clone()).unwrap_or_default()
    }

    /// Runs one attempt. `build_request` makes each send.
    pub(super) async fn call(
        &self,
        group: GroupId,
        effect: Effect,
        build_request: impl Fn() -> Request,
    ) -> Result<Response, Failure> {
        let simulation = &self.simulation;
        let (mut attempt, started_at) =
            (AttemptState::new(effect, ATTEMPT_TIMEOUT), simulation.now());
        while simulation.now() < started_at + ATTEMPT_TIMEOUT {
            let node = self.choose_node(group);
            self.leader_hints.borrow_mut().remove(&group);
            let mut reply = None;
            if let Some(mut exchange) = self.send_request(node, build_request()) {
                attempt.record_send();
                reply =
                    exchange.receive_reply(MAX_WAIT + simulation.draw_delay(SEND_TIMEOUT)).await;
            }
            let step = reply.map(|reply| {
                reply.map_err(|it| attempt.handle_rejection(it, simulation.now() - started_at))
            });
            if let Some(step) = &step {
                tracing::trace!(time = ?simulation.now(), client = self.name, %node, ?step);
                let leader = if let Err(Step::Redirect { leader, .. }) = step {
                    *leader
                } else {
                    Some(node)
                };
                // A deposed leader that keeps answering "not ready" must not keep the client.
                let is_doubted =
                    matches!(step, Err(Step::Resend { .. })) && simulation.draw_bool(0.3);
                self.leader_hints
                    .borrow_mut()
                    .extend(leader.filter(|_| !is_doubted).map(|leader| (group, leader)));
            }
            match step {
                Some(Ok(response)) => return Ok(response),
                Some(Err(Step::Refused(refusal))) => return Err(Failure::Refused(refusal)),
                Some(Err(Step::Fail(error))) => return Err(Failure::Error(error)),
                Some(Err(Step::Redirect { .. } | Step::Resend { .. })) | None => {
                    self.sleep_about(BACKOFF).await
                }
            }
        }
        Err(Failure::Error(attempt.get_timeout_error("no answer")))
    }

    async fn call_control(&self, request: ControlRequest) -> Result<ControlResponse, Failure> {
        let group = request.group().expect("the request goes to a leader");
        match self.call(group, Effect::Idempotent, || Request::Control(request.clone())).await? {
            Response::Control(response) => Ok(response),
            other => panic!("unexpected response={other:?}"),
        }
    }

    pub(super) async fn call_authority(
        &self,
        request: AuthorityRequest,
    ) -> Result<ControlResponse, Failure> {
        self.call_control(ControlRequest::Authority(request)).await
    }

    pub(super) async fn call_catalog(
        &self,
        request: CatalogRequest,
    ) -> Result<ControlResponse, Failure> {
        self.call_control(ControlRequest::Catalog(request)).await
    }

    pub(super) async fn query_partition(
        &self,
        group: GroupId,
        request: DataRequest,
    ) -> Result<DataResponse, Failure> {
        match self.call(group, Effect::Query, || Request::Data(request.clone())).await? {
            Response::Data(response) => Ok(response),
            other => panic!("unexpected response={other:?}"),
        }
    }

    /// Returns the catalog's entries for the client's collections that still exist.
    pub(super) async fn fetch_entries(&self) -> Vec<CollectionEntry> {
        loop {
            let request = CatalogRequest::ResolveIds(self.list_collections(None));
            if let Ok(ControlResponse::Collections { collections, .. }) =
                self.call_catalog(request).await
            {
                return collections.into_iter().flatten().collect();
            }
        }
    }

    pub(super) async fn resolve_collections(&self) {
        let entries = self.fetch_entries().await;
        self.collections.borrow_mut().extend(entries.into_iter().map(|entry| (entry.id, entry)));
    }

    /// Runs `operation` again, a few times, while it is refused because a collection has moved.
    pub(super) async fn follow_moves<T>(
        &self,
        operation: impl AsyncFn() -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        for _ in 0..4 {
            match operation().await {
                Err(Failure::Refused(Refusal::Moved { .. })) => {
                    self.sleep_about(2 * BACKOFF).await;
                    self.resolve_collections().await;
                }
                result => return result,
            }
        }
        operation().await
    }
}
