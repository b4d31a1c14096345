//! The sends of one attempt, from gateway to gateway.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use jovial_proto::data::{DataRequest, Mutation};
use jovial_proto::{Rejection, Request, Response, WorkClass};
use jovial_types::{Error, ErrorKind, NodeId};
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use super::call::check_request_size;
use super::monitor::Expectation;
use super::outage::RetryPermit;
use super::policy::{Affinity, Destination};
use super::response_check::check_response;
use super::suspicion::Suspicion;
use super::{Call, Failure, Link, OverloadPolicy, Reply, Router};
use crate::backoff::Backoff;
use crate::credits::{Credit, Flow};
use crate::operator::name_group;
use crate::retry::{AttemptState, Effect, Step};

/// A late reply has its gateway's service checked at doubling intervals, up to this one.
const MAX_CHECK_DELAY: Duration = Duration::from_secs(1);
/// A refusal with a longer retry-after is for a quota or a full disk.
const MAX_BRIEF_RETRY_AFTER: Duration = Duration::from_millis(100);

/// What a caller wants to be told while its attempt goes on.
#[derive(Clone, Copy, Default)]
pub(crate) struct AttemptEvents<'a> {
    /// Notified when a send is refused for load while an earlier one may have taken effect.
    pub resend_overloaded: Option<&'a Notify>,
    /// The first is notified before a large request is sent again while an earlier send may have taken
    /// effect. The send waits for the second, which tells that the caller could not learn the outcome.
    pub outcome_query: Option<&'a [Notify; 2]>,
}

struct Sends<'a> {
    router: &'a Arc<Router>,
    call: Call,
    destination: &'a Destination,
    state: AttemptState,
    backoff: Backoff,
    /// The gateways that could not reach the groups, in the current round through all of them.
    rejecters: Vec<NodeId>,
    /// The unanswered sends to gateways that were left. A gateway never has two at a time.
    abandoned: Vec<(NodeId, oneshot::Receiver<Reply>)>,
    permit: Option<RetryPermit<'a>>,
    /// The gateway whose reply is awaited.
    awaited: Option<Arc<Link>>,
    is_redirected: bool,
    /// It has been sent again after a gateway lost its leader.
    has_resent_in_outage: bool,
    has_sent: bool,
    request_bytes: usize,
    /// Set if its sends take credits.
    flow: Option<Flow>,
    /// It has waited for a gateway or a leader.
    follows_outage: bool,
    /// It is a read that waits for updates or for its timestamp, and so returns each credit at once.
    is_parked: bool,
    events: AttemptEvents<'a>,
}

impl Router {
    /// Sends `request` until it has an outcome or the deadline passes. `update_request` is called
    /// before each send.
    pub async fn call(
        self: &Arc<Self>,
        call: Call,
        request: &mut Request,
        update_request: impl FnMut(&mut Request),
    ) -> Result<Response, Failure> {
        self.call_and_notify(call, request, update_request, AttemptEvents::default()).await
    }

    /// Like `call`, and notifies `events`.
    pub async fn call_and_notify(
        self: &Arc<Self>,
        call: Call,
        request: &mut Request,
        update_request: impl FnMut(&mut Request),
        events: AttemptEvents<'_>,
    ) -> Result<Response, Failure> {
        let request_bytes = check_request_size(request)?;
        let destination = &Destination::new(call.group, request, request_bytes);
        let class = match request {
            Request::Data(request) => WorkClass::of_request(request, request_bytes),
            _ => None,
        };
        let is_independent = call.policy == OverloadPolicy::Fail
            || matches!(
                request,
                Request::Data(DataRequest::Mutate { mutation: Mutation::Stage { .. }, .. })
            );
        let flow = class.map(|class| Flow::new(class, call.tenant_hash, &destination.groups));
        let mut sends = Sends {
            router: self,
            call,
            destination,
            state: AttemptState::new(call.effect, call.overload_budget),
            backoff: call.min_retry_delay.map_or_else(Backoff::default, Backoff::new),
            rejecters: Vec::new(),
            abandoned: Vec::new(),
            permit: None,
            awaited: None,
            is_redirected: false,
            has_resent_in_outage: false,
            has_sent: false,
            request_bytes,
            flow: flow.map(|flow| if is_independent { flow } else { flow.in_order() }),
            follows_outage: false,
            is_parked: class == Some(WorkClass::Listen),
            events,
        };
        let result =
            tokio::time::timeout_at(call.deadline, sends.run(request, update_request)).await;
        result.unwrap_or_else(|_| {
            // The timeout may be shorter than the link's reply timeout.
            sends.awaited.as_ref().inspect(|link| link.check_service());
            let mut error = sends.state.get_timeout_error(&sends.describe_wait());
            if error.kind == ErrorKind::Unavailable && self.is_at_connection_limit() {
                error.kind = ErrorKind::Overloaded;
            }
            Err(error.into())
        })
    }
}

impl Sends<'_> {
    async fn run(
        &mut self,
        request: &mut Request,
        mut update_request: impl FnMut(&mut Request),
    ) -> Result<Response, Failure> {
        let expectation = self.get_expectation(request);
        let (mut awaited_credit, mut has_queried) = (None, false);
        loop {
            if let Some([requested, failed]) = self.events.outcome_query
                && self.destination.affinity == Affinity::Bulk
                && self.state.is_indeterminate()
                && !std::mem::replace(&mut has_queried, true)
            {
                requested.notify_one();
                Box::pin(failed.notified()).await;
            }
            let credit = awaited_credit.take();
            let Some((node, link)) = self.router.choose_gateway(self.destination, &self.rejecters)
            else {
                drop(credit);
                self.follows_outage = true;
                Box::pin(self.router.wait_for_any_gateway()).await;
                continue;
            };
            let receiver = match self.abandoned.iter().position(|(other, _)| *other == node) {
                Some(index) => {
                    drop(credit);
                    self.abandoned.swap_remove(index).1
                }
                None => {
                    // A timeout polls its future once more, and a send would leave the effect unknown.
                    if Instant::now() >= self.call.deadline {
                        std::future::pending::<()>().await;
                    }
                    let credit =
                        credit.or_else(|| self.router.credits().try_acquire(self.get_flow()?));
                    if let (None, Some(flow)) = (&credit, self.get_flow()) {
                        // The gateways may change meanwhile.
                        awaited_credit = Some(Box::pin(self.wait_for_credit(flow)).await?);
                        continue;
                    }
                    update_request(request);
                    let (deadline, credit) =
                        (Some(self.call.deadline), credit.filter(|_| !self.is_parked));
                    let send = link.send_request(request, expectation, deadline, credit);
                    let Some(receiver) = send.await else {
                        self.backoff.wait().await;
                        continue;
                    };
                    tracing::trace!(%node, destination = ?self.destination, "sent a request");
                    self.state.record_send();
                    (self.has_sent, has_queried) = (true, false);
                    receiver
                }
            };
            self.awaited = Some(link.clone());
            let reply = self.receive_reply(node, &link, receiver).await;
            self.awaited = None;
            match reply {
                Some(Ok(response)) => {
                    check_response(request, &response)?;
                    return Ok(response);
                }
                Some(Err(rejection)) => {
                    Box::pin(self.handle_rejection(node, &link, rejection)).await?
                }
                None => {
                    self.follows_outage = true;
                    self.state.record_lost_send()
                }
            }
        }
    }

    fn get_expectation(&self, request: &Request) -> Expectation {
        let serves_readers = &self.router.serves_readers;
        match request {
            Request::Data(DataRequest::AwaitReader { .. }) => {
                serves_readers.store(true, Ordering::Relaxed);
                Expectation::LongPoll
            }
            Request::Data(DataRequest::Mutate { mutation: Mutation::Append(_), .. })
                if serves_readers.load(Ordering::Relaxed) =>
            {
                Expectation::Prompt
            }
            Request::Data(request) if request.is_deferrable() => Expectation::Deferrable,
            _ if self.call.max_wait.is_zero() => Expectation::Prompt,
            _ => Expectation::LongPoll,
        }
    }

    /// Returns the flow of the next send, if that takes a credit.
    fn get_flow(&self) -> Option<Flow> {
        // The sends that an outage has turned away have begun nothing, and may be a whole backlog.
        let has_begun = self.call.policy == OverloadPolicy::Wait
            || self.state.is_indeterminate()
            || self.has_sent && !self.follows_outage;
        self.flow.map(|flow| if has_begun { flow.for_resend() } else { flow })
    }

    async fn wait_for_credit(&self, flow: Flow) -> Result<Credit, Failure> {
        let (Call { deadline, effect, policy, .. }, credits) = (self.call, self.router.credits());
        if policy == OverloadPolicy::Fail && !self.has_sent && !self.follows_outage {
            credits.check_capacity(flow, self.request_bytes)?;
        }
        // A send shortly before the deadline would turn a refusal into an unknown outcome.
        let may_give_up = !self.state.is_indeterminate()
            && (effect != Effect::Query || policy == OverloadPolicy::Fail);
        let (now, elapsed) = (Instant::now(), self.backoff.elapsed());
        let margin = ((deadline - now) / 2).min((deadline - now + elapsed) / 4);
        let expires_at = if may_give_up { deadline - margin } else { deadline };
        let result = credits.acquire(flow, now - elapsed..deadline, expires_at).await;
        result.map_err(|error| match self.state.is_indeterminate() {
            true => self.state.get_timeout_error(&error.message).into(),
            false => error.into(),
        })
    }

    fn may_retry_refusal(&self, refusal: &Error) -> bool {
        let is_brief = refusal.retry_after <= Some(MAX_BRIEF_RETRY_AFTER);
        match self.call.policy {
            OverloadPolicy::Fail => is_brief && self.router.credits().try_spend_retry(),
            OverloadPolicy::Wait => is_brief,
            OverloadPolicy::Persist => true,
        }
    }

    /// Returns the reply to this send, or an outcome from an abandoned one. Returns `None` if the
    /// connection closes or the gateway is suspected.
    async fn receive_reply(
        &mut self,
        node: NodeId,
        link: &Link,
        mut receiver: oneshot::Receiver<Reply>,
    ) -> Option<Reply> {
        let is_small_write = self.destination.affinity == Affinity::Follower;
        let min_suspicion = if is_small_write { Suspicion::Slow } else { Suspicion::Failed };
        let check_while_late = async {
            let mut delay = link.get_reply_timeout();
            tokio::time::sleep(self.call.max_wait + delay).await;
            loop {
                link.check_service();
                delay = (2 * delay).min(MAX_CHECK_DELAY);
                tokio::time::sleep(delay).await;
            }
        };
        tokio::select! {
            biased;
            reply = &mut receiver => return reply.ok(),
            outcome = receive_outcome(&mut self.abandoned) => return Some(outcome),
            () = link.wait_for_suspicion(min_suspicion) => {}
            () = check_while_late => {}
        }
        self.abandoned.push((node, receiver));
        None
    }

    /// Returns once the request should be sent again.
    async fn handle_rejection(
        &mut self,
        node: NodeId,
        link: &Link,
        rejection: Rejection,
    ) -> Result<(), Failure> {
        tracing::trace!(%node, ?rejection, "a send was rejected");
        let is_read =
            self.flow.is_some_and(|it| matches!(it.class(), WorkClass::Read | WorkClass::Scan));
        self.is_parked |= is_read && matches!(rejection, Rejection::NotReady { .. });
        // Several parts are `NotReady` while one has no leader. Otherwise that may concern one request.
        let is_outage = match rejection {
            Rejection::NotLeader { .. } | Rejection::Unknown => true,
            Rejection::NotReady { .. } => self.destination.groups.len() > 1,
            _ => false,
        };
        let is_gateway_in_doubt = is_outage || matches!(rejection, Rejection::NotReady { .. });
        self.follows_outage |= is_outage;
        let overload = match &rejection {
            Rejection::Failed(error) if error.kind == ErrorKind::Overloaded => Some(error.clone()),
            _ => None,
        };
        let min_delay = match self.state.handle_rejection(rejection, self.backoff.elapsed()) {
            Step::Refused(refusal) => return Err(Failure::Refused(refusal)),
            Step::Fail(error) => return Err(Failure::Error(error)),
            Step::Resend { min_delay } => min_delay,
            Step::Redirect { leader: None, .. } => Duration::ZERO,
            Step::Redirect { group, leader: Some(leader) } => {
                self.router.set_leader_hint(group, leader);
                // The gateway may be draining, or `leader` may be new.
                self.router.schedule_refresh();
                // Stale hints can form a cycle, so only the first is followed at once.
                if !std::mem::replace(&mut self.is_redirected, true) {
                    return Ok(());
                }
                Duration::ZERO
            }
        };
        match overload {
            Some(_) if self.state.is_indeterminate() => {
                self.events.resend_overloaded.inspect(|event| event.notify_one());
            }
            Some(error) if !self.may_retry_refusal(&error) => return Err(error.into()),
            _ => {}
        }
        // A gateway holds a request during an election, so the first resend needs no other one and no delay.
        if is_outage
            && self.destination.affinity != Affinity::Bulk
            && !std::mem::replace(&mut self.has_resent_in_outage, true)
        {
            return Ok(());
        }
        if is_gateway_in_doubt {
            if self.rejecters.contains(&node) {
                self.rejecters.clear();
            }
            self.rejecters.push(node);
            link.check_service();
        }
        self.permit.take_if(|permit| !is_outage || permit.has_expired());
        if is_outage && self.permit.is_none() {
            self.permit = self.router.outages.acquire_or_wait(&self.destination.groups).await;
            if self.permit.is_none() {
                return Ok(());
            }
        }
        let retry_at = self.backoff.get_retry_time(min_delay);
        self.permit.as_ref().inspect(|permit| permit.extend_for_retry(retry_at));
        tokio::time::sleep_until(retry_at).await;
        Ok(())
    }

    /// Says why the request has no answer.
    fn describe_wait(&self) -> String {
        let names: Vec<_> = self.destination.groups.iter().copied().map(name_group).collect();
        let subject = if names.is_empty() { "the timeline".into() } else { names.join(" or ") };
        match &self.awaited {
            Some(link) => match link.get_failure() {
                Some(failure) => failure.message,
                None => format!("{subject} has not answered through {}", link.address()),
            },
            None if self.router.list_gateways().is_empty() => self.router.describe_outage(),
            None if !self.has_sent => format!("no request to {subject} could be sent in time"),
            None => format!("{subject} has no reachable leader"),
        }
    }
}

/// Waits until one of `sends` has a reply that holds for the whole attempt, and removes the others
/// as they end. They stay unresolved, which can only make an error indeterminate.
async fn receive_outcome(sends: &mut Vec<(NodeId, oneshot::Receiver<Reply>)>) -> Reply {
    poll_fn(|context| {
        let mut outcome = Poll::Pending;
        sends.retain_mut(|(_, receiver)| {
            let Poll::Ready(reply) = receiver.poll_unpin(context) else { return true };
            if let Ok(reply @ (Ok(_) | Err(Rejection::Refused(_)))) = reply {
                outcome = Poll::Ready(reply);
            }
            false
        });
        outcome
    })
    .await
}
