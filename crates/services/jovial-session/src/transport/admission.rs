//! Bounds the memory of requests before they are decoded.

use std::error::Error as _;
use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{Version, header};
use axum::middleware::{self, Next};
use axum::response::Response;
use jovial_client::{Error, ErrorKind, Result};
use parking_lot::Mutex;
use tokio_stream::StreamExt;

use super::{grpc, http};
use crate::access::Caller;
use crate::budget::{Budget, Permit};
use crate::limits::{
    CALL_OVERHEAD_BYTES, MAX_BUFFERED_RENEWAL_BYTES, MAX_BUFFERED_REQUEST_BYTES, MAX_MESSAGE_BYTES,
    REQUEST_IDLE_TIMEOUT, STREAM_WINDOW_BYTES,
};

/// The ends of the paths of the calls that read their request at their own pace.
const STREAMED_REQUEST_PATHS: [&str; 5] =
    ["/AppendStream", "/append-stream", "/CommitStream", "/commit-stream", "/ServerReflectionInfo"];

/// The same for the calls that last long. Their own limit bounds their buffers, since a charge for
/// their bytes would never be returned.
const UNMETERED_PATHS: [&str; 2] = ["/CommitOrdered", "/commit-ordered"];

/// The calls that keep or free a handle. If other calls could displace them, a busy session would end
/// the leases and holds of healthy callers.
const RENEWAL_CALLS: [&str; 7] = [
    "renew_lease",
    "close_lease",
    "renew_hold",
    "release_hold",
    "extend_reservation",
    "release_reservation",
    "close_writer",
];

#[derive(Clone)]
struct Budgets {
    requests: Arc<Budget>,
    renewals: Arc<Budget>,
}

pub fn limit_requests(router: Router) -> Router {
    let budgets = Budgets {
        requests: Budget::new("max_buffered_request_bytes", MAX_BUFFERED_REQUEST_BYTES).into(),
        renewals: Budget::new("max_buffered_renewal_bytes", MAX_BUFFERED_RENEWAL_BYTES).into(),
    };
    router.layer(middleware::from_fn_with_state(budgets, admit_request))
}

/// The bytes of the budget that one call has taken, and the failure of its body if there is one.
struct Account {
    budget: Arc<Budget>,
    caller: Caller,
    permit: Permit,
    received_bytes: usize,
    failure: Option<Error>,
}

impl Account {
    /// A stream's charge for its window covers its first bytes.
    fn charge_bytes(&mut self, byte_count: usize) -> Result<()> {
        self.received_bytes = (self.received_bytes + byte_count).min(MAX_MESSAGE_BYTES);
        let uncharged =
            (CALL_OVERHEAD_BYTES + self.received_bytes).saturating_sub(self.permit.unit_count());
        self.permit.merge(self.budget.take_units(&self.caller, uncharged)?);
        Ok(())
    }
}

async fn admit_request(State(budgets): State<Budgets>, request: Request, next: Next) -> Response {
    let call = super::find_call_name(request.uri().path());
    let is_renewal = call.is_some_and(|call| RENEWAL_CALLS.contains(&call));
    let budget = if is_renewal { budgets.renewals } else { budgets.requests };
    let encode_error = get_error_encoder(&request);
    serve_within_budget(budget, request, next).await.unwrap_or_else(encode_error)
}

/// Returns the function that reports an error in the protocol of `request`.
pub fn get_error_encoder(request: &Request) -> fn(Error) -> Response {
    let content_type = request.headers().get(header::CONTENT_TYPE);
    if content_type.is_some_and(|value| value.as_bytes().starts_with(b"application/grpc")) {
        return |error| grpc::to_status(error).into_http();
    }
    |error| http::to_error_response(&error)
}

async fn serve_within_budget(
    budget: Arc<Budget>,
    request: Request,
    next: Next,
) -> Result<Response> {
    let caller =
        request.extensions().get::<Caller>().expect("each connection has a caller").clone();
    // A web page could otherwise write to a plaintext session on its visitor's loopback address.
    if request.headers().contains_key(header::ORIGIN) {
        return Err(caller.deny("an Origin header"));
    }
    let path = request.uri().path();
    if caller.0.role.is_read_only()
        && let Some(call) = super::find_call_name(path)
    {
        caller.authorize_call(call)?;
    }
    let has_path = |suffixes: &[&str]| suffixes.iter().any(|suffix| path.ends_with(suffix));
    let is_metered = !has_path(&UNMETERED_PATHS);
    let has_window =
        request.version() == Version::HTTP_2 && (has_path(&STREAMED_REQUEST_PATHS) || !is_metered);
    let window_bytes = if has_window { STREAM_WINDOW_BYTES } else { 0 };
    let permit = budget.take_units(&caller, CALL_OVERHEAD_BYTES + window_bytes)?;
    let account =
        Arc::new(Mutex::new(Account { budget, caller, permit, received_bytes: 0, failure: None }));
    let body_account = Arc::clone(&account);
    let request = request.map(|body| {
        let chunks = body.into_data_stream().timeout(REQUEST_IDLE_TIMEOUT).map(move |chunk| {
            let mut account = body_account.lock();
            let result = match chunk {
                Ok(Ok(bytes)) if !is_metered => Ok(bytes),
                Ok(Ok(bytes)) => account.charge_bytes(bytes.len()).map(|()| bytes),
                Ok(Err(error)) => Err(describe_interruption(error.source().unwrap_or(&error))),
                Err(_) => Err(describe_interruption(format!("idle for {REQUEST_IDLE_TIMEOUT:?}"))),
            };
            result.inspect_err(|error| account.failure = Some(error.clone()))
        });
        // The timeout fires only once, so the body must end at its first error.
        Body::from_stream(async_stream::stream! {
            for await chunk in chunks {
                let has_failed = chunk.is_err();
                yield chunk;
                if has_failed {
                    break;
                }
            }
        })
    });
    let response = next.run(request).await;
    // A call fails before it has any effect if its body does, with an error that hides the cause.
    // An ordered stream reports the failure itself, after the outcomes of its earlier transactions.
    let failure = account.lock().failure.take().filter(|_| is_metered);
    failure.map_or(Ok(response), Err)
}

/// Returns the failure of a request's body, if that is among the sources of `error`.
pub fn find_body_failure(error: &(dyn std::error::Error + 'static)) -> Option<Error> {
    std::iter::successors(Some(error), |&it| it.source()).find_map(|it| it.downcast_ref().cloned())
}

fn describe_interruption(cause: impl std::fmt::Display) -> Error {
    Error::new(ErrorKind::Unavailable, format!("the request is incomplete: {cause}"))
}

#[cfg(test)]
mod tests {
    use jovial_net::{Principal, Role};
    use tower::ServiceExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn end_request_body_after_its_idle_timeout() {
        let read_past_error = async |body: Body| {
            let mut chunks = body.into_data_stream();
            assert!(chunks.next().await.unwrap().is_err());
            let end = tokio::time::timeout(10 * REQUEST_IDLE_TIMEOUT, chunks.next()).await;
            assert!(end.expect("the failed body is still pending").is_none());
        };
        let body = Body::from_stream(tokio_stream::pending::<Result<bytes::Bytes>>());
        let caller = Caller(Principal { name: "caller".into(), role: Role::Operator });
        let request = Request::builder().extension(caller).body(body).unwrap();
        let router = limit_requests(Router::new().fallback(read_past_error));
        assert_eq!(router.oneshot(request).await.unwrap().status(), 503);
    }

    #[tokio::test]
    async fn admit_renewals_while_other_calls_fill_budget() {
        let router =
            Router::new().route("/v1/read", axum::routing::any(std::future::pending::<()>));
        let router = limit_requests(router.fallback(async || ()));
        let start_call = |path: &str| {
            let role = "tenant:busy".parse().unwrap();
            let caller = Caller(Principal { name: "caller".into(), role });
            let request = Request::builder().uri(path).extension(caller).body(Body::empty());
            Box::pin(router.clone().oneshot(request.unwrap()))
        };
        let mut waiting_reads = Vec::new();
        let refusal = loop {
            let mut read = start_call("/v1/read");
            match futures::FutureExt::now_or_never(&mut read) {
                Some(response) => break response.unwrap(),
                None => waiting_reads.push(read),
            }
        };
        assert_eq!(refusal.status(), 429);
        for path in [
            "/v1/renew-lease",
            "/jovial.v1.Control/RenewLease",
            "/v1/close-lease",
            "/v1/renew-hold",
            "/v1/release-hold",
        ] {
            assert_eq!(start_call(path).await.unwrap().status(), 200, "path={path}");
        }
    }
}
