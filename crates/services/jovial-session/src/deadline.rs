//! Applies the header `grpc-timeout` to a call of either protocol, and to its calls to the store.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use futures::future::OptionFuture;
use jovial_client::{Client, Error, ErrorKind, MAX_TIMEOUT, Result};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::session::Session;
use crate::transport::{find_call_name, get_error_encoder, refuse_call};

const TIMEOUT_HEADER: &str = "grpc-timeout";
const MAX_DIGIT_COUNT: usize = 8;
const DEADLINE_MESSAGE: &str = "the deadline in grpc-timeout has passed";

/// The calls that leave no effect that their callers depend on, if they are cancelled.
const QUERY_CALLS: &[&str] = &[
    "read",
    "split_snapshot",
    "listen",
    "acquire_hold",
    "renew_hold",
    "list_collections",
    "describe_collection",
    "list_views",
    "list_clusters",
    "list_tenants",
    "get_erasure",
    "get_savepoint",
    "list_savepoints",
    "open_lease",
    "renew_lease",
    "campaign",
    "watch_membership",
    "watch_catalog",
    "watch_frontiers",
    "add_holds",
];

/// The calls that change whatever has a name when they run. Their callers may repeat them after a timeout
/// and use the name again, so their timeouts include the time that they may have waited for a stalled session.
const NAME_CALLS: &[&str] = &[
    "commit",
    "commit_stream",
    "commit_ordered",
    "get_outcome",
    "set_metadata",
    "open_writer",
    "create_collections",
    "create_view",
    "replace_view",
    "create_savepoint",
    "advance_savepoint",
    "drop_collections",
    "drop_view",
    "drop_savepoint",
    "drop_tenant",
    "rename_collection",
    "swap_collections",
];

pub async fn enforce_deadline(
    State(session): State<Arc<Session>>,
    mut request: Request,
    next: Next,
) -> Response {
    let header = request.headers().get(TIMEOUT_HEADER);
    let timeout = header.and_then(|value| parse_timeout(value.to_str().ok()?));
    if let Some(value) = header.filter(|_| timeout.is_none()) {
        let error = Error::invalid(format!(
            "{TIMEOUT_HEADER} must be up to {MAX_DIGIT_COUNT} digits and one of H, M, S, m, u and n: value={value:?}"
        ));
        return refuse_call(request, error).await;
    }
    let (name, now) = (find_call_name(request.uri().path()), Instant::now());
    let mut start = now;
    if let Some(name) = name.filter(|it| NAME_CALLS.contains(it)) {
        start = session.stalls.get_earliest_arrival(now);
        let timeout = timeout.unwrap_or(session.client.timeout());
        if let Err(error) = check_stall(start, now, timeout) {
            return refuse_call(request, error).await;
        }
        // A stream takes effect before its end.
        if !["commit_stream", "commit_ordered"].contains(&name) {
            request = request.map(|body| check_stall_at_end(session, body, timeout));
        }
    }
    let Some(timeout) = timeout else { return next.run(request).await };
    let encode_error = get_error_encoder(&request);
    let is_query = name.is_none_or(|it| QUERY_CALLS.contains(&it));
    let kind = if is_query { ErrorKind::Unavailable } else { ErrorKind::Indeterminate };
    let deadline = start + timeout.min(MAX_TIMEOUT);
    let response = timeout_at(deadline, Client::run_with_deadline(deadline, next.run(request)));
    response.await.unwrap_or_else(|_| encode_error(describe_deadline(kind)))
}

/// Fails if a request that is read at `now` may have waited for over `timeout`.
fn check_stall(earliest_arrival: Instant, now: Instant, timeout: Duration) -> Result<()> {
    let max_age = now.saturating_duration_since(earliest_arrival);
    if max_age <= timeout {
        return Ok(());
    }
    let message = format!(
        "the call may have arrived while the session was stalled, longer ago than its timeout: \
         max_age={max_age:?}"
    );
    Err(Error::new(ErrorKind::Unavailable, message))
}

/// Repeats [`check_stall`] at the end of `body`, since a stall may follow the headers.
fn check_stall_at_end(session: Arc<Session>, body: Body, timeout: Duration) -> Body {
    Body::from_stream(async_stream::stream! {
        for await chunk in body.into_data_stream() {
            yield chunk.map_err(axum::Error::into_inner);
        }
        let now = Instant::now();
        if let Err(error) = check_stall(session.stalls.get_earliest_arrival(now), now, timeout) {
            yield Err(error.into());
        }
    })
}

/// Makes the producer of a response stream fail with `kind` at the deadline of the current call, if it has one.
pub fn limit_to_deadline(
    producer: impl Future<Output = Result<()>>,
    kind: ErrorKind,
) -> impl Future<Output = Result<()>> {
    let expiry = OptionFuture::from(Client::get_scope_deadline().map(sleep_until));
    async move {
        tokio::select! {
            result = producer => result,
            Some(()) = expiry => Err(describe_deadline(kind)),
        }
    }
}

fn describe_deadline(kind: ErrorKind) -> Error {
    Error::new(kind, DEADLINE_MESSAGE)
}

pub fn is_deadline_error(error: &Error) -> bool {
    error.message == DEADLINE_MESSAGE
}

fn parse_timeout(text: &str) -> Option<Duration> {
    let (digits, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let is_valid = digits.len() <= MAX_DIGIT_COUNT && digits.bytes().all(|it| it.is_ascii_digit());
    let count = digits.parse().ok().filter(|_| is_valid)?;
    match unit {
        "H" => Some(Duration::from_hours(count)),
        "M" => Some(Duration::from_mins(count)),
        "S" => Some(Duration::from_secs(count)),
        "m" => Some(Duration::from_millis(count)),
        "u" => Some(Duration::from_micros(count)),
        "n" => Some(Duration::from_nanos(count)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_timeout_by_grammar_of_grpc() {
        assert_eq!(parse_timeout("200m"), Some(Duration::from_millis(200)));
        assert_eq!(parse_timeout("99999999H"), Some(Duration::from_secs(99_999_999 * 3600)));
        for text in ["", "m", "5", "+5S", "5s", "100000000n", "1.5S"] {
            assert_eq!(parse_timeout(text), None, "text={text:?}");
        }
    }
}
