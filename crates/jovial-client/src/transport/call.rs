//! The parameters and the failures of one attempt.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use jovial_proto::control::{ControlRequest, ControlResponse};
use jovial_proto::{Refusal, Request, Response, WorkClass};
use jovial_types::limits::MAX_FRAME_BYTES;
use jovial_types::{Error, ErrorKind, GroupId, Result};
use tokio::time::Instant;

use super::Router;
use crate::Collection;
use crate::credits::Flow;
use crate::retry::Effect;

/// The encoded size of a request's id, at most.
const MAX_ID_BYTES: usize = 10;

/// What a call does when the store has no capacity for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OverloadPolicy {
    /// Fail without a send if its queue is full. Retry brief refusals within the client's retry budget.
    Fail,
    /// Wait for credits and retry brief refusals, because earlier work would be lost.
    Wait,
    /// Also wait for a quota or for disk space.
    Persist,
}

/// Where a request goes, and how it is retried.
#[derive(Clone, Copy)]
pub(crate) struct Call {
    pub group: GroupId,
    pub effect: Effect,
    pub deadline: Instant,
    /// How long the leader may keep a long poll.
    pub max_wait: Duration,
    /// How long refusals for load are retried.
    pub overload_budget: Duration,
    pub policy: OverloadPolicy,
    /// Set if the call need not be retried as soon as others are.
    pub min_retry_delay: Option<Duration>,
    pub tenant_hash: u64,
}

impl Call {
    pub fn new(group: GroupId, effect: Effect, deadline: Instant) -> Self {
        let overload_budget = deadline.saturating_duration_since(Instant::now());
        let (max_wait, policy) = (Duration::ZERO, OverloadPolicy::Persist);
        Self {
            group,
            effect,
            deadline,
            max_wait,
            overload_budget,
            policy,
            min_retry_delay: None,
            tenant_hash: 0,
        }
    }

    /// A write is not retried in the second half of its timeout, where a refusal could become an unknown outcome.
    pub fn with_policy(self, policy: OverloadPolicy) -> Self {
        let divisor = if self.effect == Effect::Query { 1 } else { 2 };
        Self { policy, overload_budget: self.overload_budget / divisor, ..self }
    }

    /// Takes the credits of the tenant of `collection`, which is the first of the request.
    pub fn for_collection(self, collection: &Collection) -> Self {
        let tenant = collection.name().split('/').next();
        Self { tenant_hash: rustc_hash::FxBuildHasher.hash_one(tenant), ..self }
    }

    pub fn with_max_wait(self, max_wait: Duration) -> Self {
        Self { max_wait, ..self }
    }
}

/// The end of an attempt with no result.
#[derive(Clone, Debug)]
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
    /// Fails if a small commit of `call` would fail without a send.
    pub fn check_capacity(&self, call: Call) -> Result<()> {
        self.credits()
            .check_capacity(Flow::new(WorkClass::Write, call.tenant_hash, &[call.group]), 0)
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

/// Returns the size in bytes. A node closes the connection on an oversized frame, which would disturb other calls.
pub(super) fn check_request_size(request: &Request) -> Result<usize> {
    let request_bytes =
        postcard::serialize_with_flavor(request, postcard::ser_flavors::Size::default())
            .expect("requests are serializable");
    // The frame has an id and a timeout. The sequence number, the watermark and the expiry can grow between sends.
    let limit = MAX_FRAME_BYTES - 5 * MAX_ID_BYTES;
    if request_bytes > limit {
        return Err(Error::invalid(format!(
            "request is too large: request_bytes={request_bytes}, limit={limit}"
        )));
    }
    Ok(request_bytes)
}
