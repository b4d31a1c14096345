//! One connection: its authentication, its share of the session, and what closes it.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::response::Response;
use bytes::Bytes;
use futures::future::OptionFuture;
use http_body_util::BodyExt;
use hyper::body::{Body as _, Incoming};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use jovial_reconciler::metrics::GaugeShare;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tower::{BoxError, ServiceExt};

use super::admission::get_error_encoder;
use crate::access::Caller;
use crate::backlog::{Backlog, BacklogGuard};
use crate::budget::Budget;
use crate::limits::{
    CALL_OVERHEAD_BYTES, MAX_BUFFERED_REQUEST_BYTES, MAX_STREAMS, STREAM_WINDOW_BYTES,
};
use crate::metrics::METRICS;
use crate::session::Session;

/// The time for the first byte and the TLS handshake.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a connection that is refused for its role or its tenant's share stays open, to receive
/// that error.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(500);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(20);
const MIN_RENEWAL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const TCP_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Exceeds what the budgets admit, so no call that waits keeps a renewal in its client's queue.
const MAX_CALLS_PER_CONNECTION: u32 =
    (MAX_BUFFERED_REQUEST_BYTES / CALL_OVERHEAD_BYTES + 2 * MAX_STREAMS) as u32;
/// Each call that can stop reading its request is charged for its window. So together they cannot
/// fill this window, which would block every call of the connection.
const CONNECTION_WINDOW_BYTES: usize = MAX_BUFFERED_REQUEST_BYTES + STREAM_WINDOW_BYTES;
/// The next frame of a response is not produced while this much of it is unsent.
const SEND_BUFFER_BYTES: usize = 64 << 10;
/// The memory of a response frame, apart from its contents.
const FRAME_OVERHEAD_BYTES: usize = 4 << 10;

pub struct ConnectionServer {
    pub session: Arc<Session>,
    pub router: Router,
    /// The authenticated connections.
    pub budget: Budget,
}

impl ConnectionServer {
    pub async fn serve_socket(&self, socket: TcpStream) -> Result<(), BoxError> {
        // The kernel would otherwise queue megabytes for a slow caller, outside the backlog.
        let _ = SockRef::from(&socket).set_tcp_notsent_lowat(SEND_BUFFER_BYTES as u32);
        // HTTP/1 has no pings, and a listen without progress sends nothing.
        let keepalive =
            TcpKeepalive::new().with_time(KEEP_ALIVE_INTERVAL).with_interval(TCP_PROBE_INTERVAL);
        SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
        // The libraries of callers check the session's certificate only in the handshake.
        let validity = self.session.options.security.get_remaining_validity();
        let expires_at = validity.map(|validity| Instant::now() + validity);
        let expiry = OptionFuture::from(expires_at.map(tokio::time::sleep_until));
        let handshake = async {
            socket.peek(&mut [0]).await?;
            let (security, protocols) = (&self.session.options.security, ["h2", "http/1.1"]);
            let accept = jovial_net::accept_foreign_protocol(socket, security, &protocols);
            Ok::<_, BoxError>(accept.await?)
        };
        let (stream, principal) = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        let _connection_count = GaugeShare::new(&METRICS.connections, 1);
        let caller = Caller(principal);
        let permit =
            caller.authorize_connection().and_then(|()| self.budget.take_units(&caller, 1));
        let router = match permit.as_ref().map_err(Clone::clone) {
            Ok(_) => self.router.clone(),
            Err(error) => {
                Router::new().fallback(async move |request| refuse_call(request, error).await)
            }
        };
        let eviction = CancellationToken::new();
        let account = Arc::new(ResponseAccount {
            backlog: self.session.connection_backlog.clone(),
            caller: caller.clone(),
            eviction: eviction.clone(),
        });
        let service = router
            .map_request(move |mut request: Request<Incoming>| {
                request.extensions_mut().insert(caller.clone());
                request
            })
            .map_response(move |response| Arc::clone(&account).track_response(response));
        let builder = configure_protocols();
        let connection =
            builder.serve_connection(TokioIo::new(stream), TowerToHyperService::new(service));
        let serve = async {
            let mut connection = pin!(connection);
            let renewal = OptionFuture::from(expires_at.map(|it| self.wait_for_renewal(it)));
            tokio::select! {
                result = &mut connection => return result,
                () = self.session.shutdown.cancelled() => {}
                Some(()) = renewal => {}
            }
            // The calls in progress go on, and the caller opens another connection for new ones.
            connection.as_mut().graceful_shutdown();
            connection.await
        };
        tokio::select! {
            result = serve => result,
            Some(()) = expiry => Err("the certificate that the session presented has expired".into()),
            () = eviction.cancelled() => Err("its responses were not read".into()),
            () = tokio::time::sleep(REFUSAL_TIMEOUT), if permit.is_err() => {
                Err("its role or its tenant's share does not allow it".into())
            }
        }
    }

    /// Returns once the session has a certificate that outlasts `expires_at`.
    async fn wait_for_renewal(&self, expires_at: Instant) {
        loop {
            tokio::time::sleep(MIN_RENEWAL_CHECK_INTERVAL.max((expires_at - Instant::now()) / 2))
                .await;
            let validity = self.session.options.security.get_remaining_validity();
            if validity > Some(expires_at - Instant::now() + MIN_RENEWAL_CHECK_INTERVAL) {
                return;
            }
        }
    }
}

/// Discards a short body first, since some HTTP/2 clients fail on a response that precedes its end.
pub async fn refuse_call(request: Request, error: jovial_client::Error) -> Response {
    let encode_error = get_error_encoder(&request);
    let mut body = request.into_body();
    let discard = async { while let Some(Ok(_)) = body.frame().await {} };
    let _ = tokio::time::timeout(REFUSAL_TIMEOUT / 2, discard).await;
    encode_error(error)
}

fn configure_protocols() -> auto::Builder<TokioExecutor> {
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new()).max_buf_size(SEND_BUFFER_BYTES);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(KEEP_ALIVE_INTERVAL)
        .initial_stream_window_size(STREAM_WINDOW_BYTES as u32)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES as u32)
        .max_send_buf_size(SEND_BUFFER_BYTES)
        .max_concurrent_streams(MAX_CALLS_PER_CONNECTION);
    builder
}

/// Puts the response frames of one connection in the backlog, until they are written to it.
struct ResponseAccount {
    backlog: Backlog,
    caller: Caller,
    eviction: CancellationToken,
}

struct TrackedFrame {
    bytes: Bytes,
    _guard: BacklogGuard,
}

impl AsRef<[u8]> for TrackedFrame {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl ResponseAccount {
    fn track_response(self: Arc<Self>, response: Response) -> Response {
        response.map(|body| match body.is_end_stream() {
            true => body,
            false => Body::new(
                body.map_frame(move |frame| frame.map_data(|bytes| self.track_frame(bytes))),
            ),
        })
    }

    fn track_frame(&self, bytes: Bytes) -> Bytes {
        let byte_count = FRAME_OVERHEAD_BYTES + bytes.len();
        let _guard = self.backlog.add_entry(&self.caller, byte_count, &self.eviction);
        Bytes::from_owner(TrackedFrame { bytes, _guard })
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn refuse_call_only_after_its_body_has_ended() {
        let (sender, chunks) = futures::channel::mpsc::unbounded::<std::io::Result<Bytes>>();
        let request = Request::new(Body::from_stream(chunks));
        let mut refusal = pin!(refuse_call(request, jovial_client::Error::invalid("refused")));
        sender.unbounded_send(Ok("first chunk".into())).unwrap();
        // The test never yields to the runtime, so the timeout cannot fire.
        assert!(refusal.as_mut().now_or_never().is_none());
        drop(sender);
        assert!(refusal.now_or_never().unwrap().status().is_client_error());
    }
}
