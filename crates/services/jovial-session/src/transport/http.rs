//! The HTTP API: each call is `POST /v1/<name in kebab case>`, with its messages as JSON.

use std::any::TypeId;
use std::convert::Infallible;
use std::future::ready;
use std::io;
use std::sync::Arc;

use axum::body::{Body, BodyDataStream};
use axum::extract::State;
use axum::http::{Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Router};
use bytes::Bytes;
use futures::stream::Fuse;
use futures::{Stream, StreamExt, TryStreamExt};
use jovial_api as api;
use jovial_client::{Error, ErrorKind, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio_stream::wrappers::ReceiverStream;
use tokio_util::codec::{FramedRead, LinesCodec, LinesCodecError};
use tokio_util::io::StreamReader;

use super::admission::find_body_failure;
use super::{for_unary_calls, for_unary_control_calls};
use crate::access::{Caller, translate_store_denial};
use crate::calls::ResponseStream;
use crate::limits::MAX_MESSAGE_BYTES;
use crate::session::Session;

const JSON: &str = "application/json";
const JSON_LINES: &str = "application/x-ndjson";
const BYTE_ORDER_MARK: char = '\u{feff}';

pub fn create_router(session: &Arc<Session>) -> Router {
    let mut router = Router::new();
    macro_rules! add_routes {
        ($($name:ident($request:ident) -> $response:ident;)*) => {$(
            router = router.route(&to_path(stringify!($name)), post(
                async |session: State<Arc<Session>>, caller: Extension<Caller>, body: Body| {
                    let response = session.$name(&caller, read_request(body).await?).await?;
                    Ok::<_, HttpError>(to_response(JSON, encode_line(&response)))
                },
            ));
        )*};
    }
    for_unary_calls!(add_routes);
    for_unary_control_calls!(add_routes);
    macro_rules! add_stream_routes {
        ($($name:ident),*) => {$(
            router = router.route(&to_path(stringify!($name)), post(
                async |session: State<Arc<Session>>, caller: Extension<Caller>, body: Body| {
                    let messages = session.$name(&caller, read_request(body).await?).await?;
                    Ok::<_, HttpError>(to_stream_response(messages))
                },
            ));
        )*};
    }
    add_stream_routes!(listen, watch_membership, watch_catalog, watch_frontiers);
    router
        .route("/v1/commit-stream", post(handle_commit_stream))
        .route("/v1/read", post(handle_read))
        .route("/v1/commit-ordered", post(handle_commit_ordered))
        .route("/v1/append-stream", post(handle_append_stream))
        .route("/healthz", get(handle_health_check))
        .fallback(reject_unknown_call)
        .method_not_allowed_fallback(reject_unknown_call)
        .with_state(Arc::clone(session))
}

fn to_path(call_name: &str) -> String {
    format!("/v1/{}", call_name.replace('_', "-"))
}

struct HttpError(Error);

impl From<Error> for HttpError {
    fn from(error: Error) -> Self {
        Self(translate_store_denial(error))
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        to_error_response(&self.0)
    }
}

pub fn to_error_response(error: &Error) -> Response {
    let status = match error.kind {
        ErrorKind::Invalid => StatusCode::BAD_REQUEST,
        ErrorKind::NotFound => StatusCode::NOT_FOUND,
        ErrorKind::AlreadyExists | ErrorKind::Conflict => StatusCode::CONFLICT,
        ErrorKind::Compacted => StatusCode::GONE,
        ErrorKind::Fenced => StatusCode::PRECONDITION_FAILED,
        ErrorKind::Denied => StatusCode::FORBIDDEN,
        ErrorKind::Overloaded => StatusCode::TOO_MANY_REQUESTS,
        ErrorKind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        // Clients and proxies repeat a request after 408, 409, 425, 429 or any 5xx.
        ErrorKind::Indeterminate => StatusCode::FAILED_DEPENDENCY,
    };
    let retry_after = error.retry_after.filter(|_| error.kind != ErrorKind::Indeterminate);
    let seconds = retry_after.map(|duration| duration.as_secs_f64().ceil().to_string());
    let retry_after = seconds.map(|seconds| [(header::RETRY_AFTER, seconds)]);
    (status, retry_after, Extension(error.kind), to_response(JSON, encode_error(error)))
        .into_response()
}

fn encode_error(error: &Error) -> Vec<u8> {
    let mut record = json!({"error": error.kind, "message": error.message});
    if let Some(retry_after) = error.retry_after {
        record["retry_after_secs"] = retry_after.as_secs_f64().into();
    }
    encode_line(&record)
}

fn encode_line(message: &impl Serialize) -> Vec<u8> {
    let mut line = serde_json::to_vec(message).expect("a message has only string keys");
    line.push(b'\n');
    line
}

fn to_response(content_type: &'static str, body: impl Into<Body>) -> Response {
    ([(header::CONTENT_TYPE, content_type)], body.into()).into_response()
}

fn trim_text(text: &str) -> &str {
    text.trim_start_matches(BYTE_ORDER_MARK).trim()
}

fn decode_message<T: DeserializeOwned>(text: &str) -> Result<T> {
    // `serde` would also take an array, as the fields in order.
    if !trim_text(text).starts_with('{') {
        return Err(Error::invalid("malformed JSON: expected an object, such as {}"));
    }
    serde_json::from_str(text.trim_start_matches(BYTE_ORDER_MARK))
        .map_err(|error| Error::invalid(format!("malformed JSON: {error}")))
}

fn describe_unreadable_request(cause: impl std::fmt::Display) -> Error {
    Error::invalid(format!(
        "cannot read the request as UTF-8 of at most {MAX_MESSAGE_BYTES} bytes per message: {cause}"
    ))
}

/// A blank body is `{}`, except for a commit, whose caller would take it for a successful write.
async fn read_request<T: DeserializeOwned + 'static>(body: Body) -> Result<T> {
    let bytes = axum::body::to_bytes(body, MAX_MESSAGE_BYTES).await;
    let bytes = bytes.map_err(describe_unreadable_request)?;
    let text = str::from_utf8(&bytes).map_err(describe_unreadable_request)?;
    let is_commit = TypeId::of::<T>() == TypeId::of::<api::CommitRequest>();
    decode_message(if trim_text(text).is_empty() && !is_commit { "{}" } else { text })
}

/// Decodes each line of `chunks` that is not blank.
fn decode_lines<T: DeserializeOwned>(
    chunks: impl Stream<Item = Result<Bytes, axum::Error>>,
) -> impl Stream<Item = Result<T>> {
    let reader = StreamReader::new(chunks.map_err(io::Error::other));
    let lines = FramedRead::new(reader, LinesCodec::new_with_max_length(MAX_MESSAGE_BYTES));
    let lines = lines
        .enumerate()
        .filter(|(_, line)| ready(!line.as_ref().is_ok_and(|line| trim_text(line).is_empty())));
    lines.map(|(index, line)| {
        if let Err(LinesCodecError::Io(error)) = &line
            && let Some(failure) = find_body_failure(error)
        {
            return Err(failure);
        }
        let request = line.map_err(describe_unreadable_request).and_then(|l| decode_message(&l));
        request.map_err(|error| Error::invalid(format!("line {}: {}", index + 1, error.message)))
    })
}

/// Like [`decode_lines`], and fails instead of yielding a part with `is_last` that a line follows.
fn decode_parts<T: DeserializeOwned>(
    chunks: &mut Fuse<BodyDataStream>,
    is_last: fn(&T) -> bool,
) -> impl Stream<Item = Result<T>> {
    let mut messages = decode_lines(chunks);
    async_stream::try_stream! {
        while let Some(request) = messages.try_next().await? {
            if is_last(&request) && messages.try_next().await?.is_some() {
                Err(Error::invalid("a line follows the one with is_last: nothing was committed"))?;
            }
            yield request;
        }
    }
}

/// Answers a call that may not have read all of `chunks`.
async fn finish_parts(
    chunks: Fuse<BodyDataStream>,
    result: Result<impl Serialize>,
) -> Result<Response, HttpError> {
    // Dropping an unread body resets the connection, and a caller that is still sending then
    // loses the response.
    let drain = tokio::spawn(chunks.try_for_each(|_| ready(Ok(()))));
    let response = result?;
    // A refusal is prompt, but curl hangs over HTTP/2 if a success precedes the end of its request.
    let _ = drain.await;
    Ok(to_response(JSON, encode_line(&response)))
}

async fn handle_commit_stream(
    session: State<Arc<Session>>,
    caller: Extension<Caller>,
    body: Body,
) -> Result<Response, HttpError> {
    let mut chunks = body.into_data_stream().fuse();
    let requests = decode_parts(&mut chunks, |it: &api::CommitStreamRequest| it.is_last);
    let result = session.commit_stream(&caller, requests).await;
    finish_parts(chunks, result).await
}

async fn handle_append_stream(
    session: State<Arc<Session>>,
    caller: Extension<Caller>,
    body: Body,
) -> Result<Response, HttpError> {
    let mut chunks = body.into_data_stream().fuse();
    let requests = decode_parts(&mut chunks, |it: &api::AppendStreamRequest| it.is_last);
    let result = session.append_stream(&caller, requests).await;
    finish_parts(chunks, result).await
}

async fn handle_commit_ordered(
    session: State<Arc<Session>>,
    caller: Extension<Caller>,
    body: Body,
) -> Result<Response, HttpError> {
    // The body is read to its end also after a failure, for the reason in `finish_parts`.
    let (sender, receiver) = tokio::sync::mpsc::channel(1);
    tokio::spawn(async move {
        let mut chunks = body.into_data_stream();
        while let Some(chunk) = chunks.next().await {
            let _ = sender.send(chunk).await;
        }
    });
    let requests = decode_lines(ReceiverStream::new(receiver));
    Ok(to_stream_response(session.commit_ordered(&caller, requests).await?))
}

async fn handle_read(
    session: State<Arc<Session>>,
    caller: Extension<Caller>,
    body: Body,
) -> Result<Response, HttpError> {
    let request: api::ReadRequest = read_request(body).await?;
    let field = if request.as_batches { "batches" } else { "rows" };
    let pages = session.read(&caller, request).await?;
    Ok(to_response(JSON, Body::from_stream(encode_pages(pages, field))))
}

/// Joins the pages into one document, as the array `field`. An error aborts the response, so that
/// the document is incomplete and cannot be taken for the whole result.
fn encode_pages(
    pages: ResponseStream<api::ReadResponse>,
    field: &'static str,
) -> impl Stream<Item = Result<Vec<u8>>> {
    let mut separator = "";
    let parts = pages.enumerate().map(move |(index, page)| {
        let api::ReadResponse {
            timestamp,
            rows,
            reservation,
            batches,
            updates_after: _,
            history_versions,
            history_version,
        } = page?;
        let mut part = String::new();
        if index == 0 {
            let optional_fields = [
                ("reservation", (reservation != 0).then(|| json!(reservation))),
                (
                    "history_versions",
                    (!history_versions.is_empty()).then(|| json!(history_versions)),
                ),
                ("history_version", history_version.map(|version| json!(version))),
            ];
            let format_field =
                |(name, value): (_, Option<_>)| Some(format!(r#""{name}":{},"#, value?));
            let optional_fields =
                String::from_iter(optional_fields.into_iter().filter_map(format_field));
            part = format!(r#"{{"timestamp":{timestamp},{optional_fields}"{field}":["#);
        }
        let mut part = part.into_bytes();
        append_elements(&mut part, &mut separator, &rows);
        append_elements(&mut part, &mut separator, &batches);
        Ok(part)
    });
    parts.chain(futures::stream::once(ready(Ok(b"]}\n".into()))))
}

fn append_elements(output: &mut Vec<u8>, separator: &mut &str, elements: &[impl Serialize]) {
    for element in elements {
        output.extend(std::mem::replace(separator, ",").bytes());
        serde_json::to_writer(&mut *output, element).expect("a message has only string keys");
    }
}

/// Each message is a line, and a failure is the last.
fn to_stream_response<T: Serialize + 'static>(messages: ResponseStream<T>) -> Response {
    let lines = messages.map(|message| match message {
        Ok(message) => Ok::<_, Infallible>(encode_line(&message)),
        Err(error) => Ok(encode_error(&translate_store_denial(error))),
    });
    to_response(JSON_LINES, Body::from_stream(lines))
}

async fn handle_health_check(session: State<Arc<Session>>) -> Result<Response, HttpError> {
    if !session.is_ready() {
        return Err(Error::new(ErrorKind::Unavailable, "the session has no active lease").into());
    }
    Ok(to_response(JSON, encode_line(&json!({"status": "serving"}))))
}

async fn reject_unknown_call(method: Method, uri: Uri) -> HttpError {
    let message = format!("no call is {method} {:?}: calls are like POST /v1/commit", uri.path());
    Error::new(ErrorKind::NotFound, message).into()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn report_indeterminate_with_status_that_is_not_retried() {
        let error = Error::overloaded("no answer", Duration::from_secs(1));
        let response = to_error_response(&Error { kind: ErrorKind::Indeterminate, ..error });
        assert_eq!(response.status().as_u16(), 424);
        assert!(!response.headers().contains_key(header::RETRY_AFTER));
    }
}
