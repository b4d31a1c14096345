//! Records each call of either protocol in the metrics, and in a span if it is traced.

use std::time::Instant;

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use jovial_client::ErrorKind;

use super::{for_unary_calls, for_unary_control_calls};
use crate::metrics::{CANCELLED_OUTCOME, METRICS, OK_OUTCOME};
use crate::traces::CallSpan;

macro_rules! list_call_names {
    ($($name:ident($request:ident) -> $response:ident;)*) => {
        &[$(stringify!($name),)*]
    };
}

const STREAMED_CALL_NAMES: &[&str] = &[
    "commit_stream",
    "commit_ordered",
    "read",
    "listen",
    "watch_membership",
    "watch_catalog",
    "watch_frontiers",
    "append_stream",
];

pub fn iter_call_names() -> impl Iterator<Item = &'static str> {
    const LISTS: [&[&str]; 3] = [
        for_unary_calls!(list_call_names),
        STREAMED_CALL_NAMES,
        for_unary_control_calls!(list_call_names),
    ];
    LISTS.into_iter().flatten().copied()
}

/// Records a call when it is dropped, which also happens if the caller gives up before the response.
struct CallRecord {
    call: &'static str,
    outcome: &'static str,
    started_at: Instant,
    span: Option<CallSpan>,
}

impl Drop for CallRecord {
    fn drop(&mut self) {
        METRICS.record_call(self.call, self.outcome, self.started_at.elapsed());
        if let Some(span) = self.span.take() {
            span.end(self.outcome);
        }
    }
}

pub async fn record_call(request: Request, next: Next) -> Response {
    let Some(call) = find_call_name(request.uri().path()) else { return next.run(request).await };
    let (started_at, span) = (Instant::now(), CallSpan::start(call, &request));
    let mut record = CallRecord { call, outcome: CANCELLED_OUTCOME, started_at, span };
    let response = next.run(request).await;
    record.outcome = get_failure(&response).map_or(OK_OUTCOME, ErrorKind::as_str);
    response
}

/// Returns the call at the end of `path`, which is `CommitStream` or `commit-stream`.
pub fn find_call_name(path: &str) -> Option<&'static str> {
    fn normalize(name: &str) -> impl Iterator<Item = u8> {
        name.bytes().filter(u8::is_ascii_alphabetic).map(|byte| byte.to_ascii_lowercase())
    }
    let (_, requested) = path.rsplit_once('/')?;
    iter_call_names().find(|name| normalize(name).eq(normalize(requested)))
}

fn get_failure(response: &Response) -> Option<ErrorKind> {
    match response.extensions().get::<tonic::Status>() {
        Some(status) => Some(super::grpc::get_error_kind(status)),
        None => response.extensions().get().copied(),
    }
}
