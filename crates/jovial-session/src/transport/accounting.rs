//! Records each call of either protocol in the metrics.

use std::time::Instant;

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use jovial_client::ErrorKind;

use super::for_unary_calls;
use crate::metrics::METRICS;

macro_rules! list_call_names {
    ($($name:ident($request:ident) -> $response:ident;)*) => {
        &[$(stringify!($name),)* "commit_stream", "read", "listen"]
    };
}

const CALL_NAMES: &[&str] = for_unary_calls!(list_call_names);

pub async fn record_call(request: Request, next: Next) -> Response {
    let (call, started_at) = (find_call_name(request.uri().path()), Instant::now());
    let response = next.run(request).await;
    if let Some(call) = call {
        METRICS.record_call(call, get_failure(&response), started_at.elapsed());
    }
    response
}

/// Returns the call at the end of `path`, which is `CommitStream` or `commit-stream`.
fn find_call_name(path: &str) -> Option<&'static str> {
    fn normalize(name: &str) -> impl Iterator<Item = u8> {
        name.bytes().filter(u8::is_ascii_alphabetic).map(|byte| byte.to_ascii_lowercase())
    }
    let (_, requested) = path.rsplit_once('/')?;
    CALL_NAMES.iter().copied().find(|name| normalize(name).eq(normalize(requested)))
}

fn get_failure(response: &Response) -> Option<ErrorKind> {
    match response.extensions().get::<tonic::Status>() {
        Some(status) => Some(super::grpc::get_error_kind(status)),
        None => response.extensions().get().copied(),
    }
}
