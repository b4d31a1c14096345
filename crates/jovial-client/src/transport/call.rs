//! One attempt: a request that is sent until it has an outcome or its deadline passes.

use std::sync::Arc;
use std::time::Duration;

use jovial_proto::control::{ControlRequest, ControlResponse};
use jovial_proto::{Refusal, Request, Response};
use jovial_types::limits::MAX_FRAME_BYTES;
use jovial_types::{Error, ErrorKind, GroupId, NodeId, Result};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::monitor::Expectation;
use super::policy::Destination;
use super::response_check::check_response;
use super::{Reply, Router};
use crate::backoff::Backoff;
use crate::retry::{AttemptState, Effect, Step};

/// How long a request waits for its answer before it also watches for another leader.
const FAST_PATH_TIMEOUT: Duration = Duration::from_millis(100);
/// How much longer it waits before the replicas are probed although the node answers pings.
const PROBE_DELAY: Duration = Duration::from_millis(300);
/// The encoded size of a request's id, at most.
const MAX_ID_BYTES: usize = 10;

/// Where a request goes, and how it is retried.
#[derive(Clone, Copy)]
pub(crate) struct Call {
    pub group: GroupId,
    pub effect: Effect,
    pub deadline: Instant,
    /// How long the leader may keep a long poll.
    pub max_wait: Duration,
    pub overload_budget: Duration,
}

impl Call {
    pub fn new(group: GroupId, effect: Effect, deadline: Instant) -> Self {
        let overload_budget = deadline.saturating_duration_since(Instant::now());
        Self { group, effect, deadline, max_wait: Duration::ZERO, overload_budget }
    }

    /// Leaves the retries of `overloaded` to the caller's [`Throttle`](crate::throttle::Throttle).
    pub fn without_overload_retries(self) -> Self {
        Self { overload_budget: Duration::ZERO, ..self }
    }

    pub fn with_max_wait(self, max_wait: Duration) -> Self {
        Self { max_wait, ..self }
    }

    pub(super) fn get_expectation(&self) -> Expectation {
        if self.max_wait.is_zero() { Expectation::Prompt } else { Expectation::LongPoll }
    }
}

/// The end of an attempt with no result.
#[derive(Debug)]
pub(crate) enum Failure {
    /// Never `Refusal::Error`.
    Refused(Refusal),
    Error(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Error(error)
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Error(error) => error,
            Failure::Refused(refusal) => {
                Self::new(ErrorKind::Unavailable, format!("the request was refused: {refusal:?}"))
            }
        }
    }
}

/// Evaluates to `Ok($value)` if `$response` matches `$pattern`, and otherwise to an error.
macro_rules! extract_response {
    ($response:expr, $pattern:pat $(if $guard:expr)? => $value:expr) => {
        match $response {
            $pattern $(if $guard)? => Ok($value),
            _ => Err(jovial_types::Error::new(
                jovial_types::ErrorKind::Indeterminate,
                concat!("the store's response is not ", stringify!($pattern)),
            )),
        }
    };
}
pub(crate) use extract_response;

impl Router {
    /// Runs one attempt. `update_request` is called before each send.
    pub async fn call(
        self: &Arc<Self>,
        call: Call,
        request: &mut Request,
        mut update_request: impl FnMut(&mut Request),
    ) -> Result<Response, Failure> {
        let request_bytes = check_request_size(request)?;
        if let Request::Data(_) = request {
            let destination = Destination::new(call.group, request, request_bytes);
            return self.call_gateways(call, &destination, request, update_request).await;
        }
        let mut attempt = AttemptState::new(call.effect, call.overload_budget);
        let send_until_decided = async {
            let backoff = Backoff::default();
            let mut is_redirected = false;
            loop {
                let (node, link) = self.wait_for_leader(call.group, None, PROBE_DELAY).await;
                // A timeout polls its future once more, and a send would leave the effect unknown.
                if Instant::now() >= call.deadline {
                    std::future::pending::<()>().await;
                }
                update_request(request);
                let Some(receiver) = link.send_request(request, call.get_expectation()).await
                else {
                    backoff.wait().await;
                    continue;
                };
                attempt.record_send();
                let rejection = match self.receive_reply(&call, node, receiver).await {
                    None => {
                        attempt.record_lost_send();
                        continue;
                    }
                    Some(Ok(response)) => {
                        check_response(request, &response)?;
                        return Ok(response);
                    }
                    Some(Err(rejection)) => rejection,
                };
                match attempt.handle_rejection(rejection, backoff.elapsed()) {
                    Step::Redirect { group, leader } => {
                        self.redirect(group, node, leader);
                        // Stale hints can form a cycle, so only the first is followed at once.
                        if std::mem::replace(&mut is_redirected, true) {
                            backoff.wait().await;
                        }
                    }
                    Step::Resend { min_delay } => backoff.wait_at_least(min_delay).await,
                    Step::Refused(refusal) => return Err(Failure::Refused(refusal)),
                    Step::Fail(error) => return Err(Failure::Error(error)),
                }
            }
        };
        let result = tokio::time::timeout_at(call.deadline, send_until_decided).await;
        result.unwrap_or_else(|_| {
            Err(attempt.get_timeout_error(&self.describe_route(call.group)).into())
        })
    }

    /// Returns `None` if the connection closes or another node takes over the group.
    async fn receive_reply(
        self: &Arc<Self>,
        call: &Call,
        node: NodeId,
        mut receiver: oneshot::Receiver<Reply>,
    ) -> Option<Reply> {
        if let Ok(reply) = tokio::time::timeout(FAST_PATH_TIMEOUT, &mut receiver).await {
            return reply.ok();
        }
        tokio::select! {
            biased;
            reply = receiver => reply.ok(),
            _ = self.wait_for_leader(call.group, Some(node), call.max_wait + PROBE_DELAY) => None,
        }
    }

    /// Runs one attempt of a request to the authority or the catalog.
    pub async fn call_control(
        self: &Arc<Self>,
        call: Call,
        request: ControlRequest,
    ) -> Result<ControlResponse> {
        let response = self.call(call, &mut Request::Control(request), |_| {}).await?;
        extract_response!(response, Response::Control(response) => response)
    }
}

/// A node closes the connection on an oversized frame, which would disturb other calls.
fn check_request_size(request: &Request) -> Result<usize> {
    let request_bytes =
        postcard::serialize_with_flavor(request, postcard::ser_flavors::Size::default())
            .expect("requests are serializable");
    // The sequence number, the watermark and the expiry can also grow between sends.
    let limit = MAX_FRAME_BYTES - 4 * MAX_ID_BYTES;
    if request_bytes > limit {
        return Err(Error::invalid(format!(
            "request is too large: request_bytes={request_bytes}, limit={limit}"
        )));
    }
    Ok(request_bytes)
}
