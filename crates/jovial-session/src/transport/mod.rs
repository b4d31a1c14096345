//! Connections. One port serves HTTP/1.1 and HTTP/2, and the path selects gRPC or JSON.

mod accounting;
mod admission;
mod grpc;
mod http;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use hyper_util::service::TowerToHyperService;
use jovial_net::Security;
use jovial_reconciler::metrics::GaugeShare;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tower::{BoxError, ServiceExt};

use crate::access::Caller;
use crate::limits::MAX_CONNECTIONS;
use crate::metrics::METRICS;
use crate::session::Session;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(20);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_CALLS_PER_CONNECTION: u32 = 1024;

/// Expands `$generate!` with the name, request type and response type of each unary call.
macro_rules! for_unary_calls {
    ($generate:ident) => {
        $generate! {
            commit(CommitRequest) -> CommitResponse;
            get_outcome(GetOutcomeRequest) -> GetOutcomeResponse;
            acquire_hold(AcquireHoldRequest) -> AcquireHoldResponse;
            renew_hold(RenewHoldRequest) -> RenewHoldResponse;
            release_hold(ReleaseHoldRequest) -> ReleaseHoldResponse;
            create_collections(CreateCollectionsRequest) -> CreateCollectionsResponse;
            drop_collections(DropCollectionsRequest) -> DropCollectionsResponse;
            list_collections(ListCollectionsRequest) -> ListCollectionsResponse;
            describe_collection(DescribeCollectionRequest) -> DescribeCollectionResponse;
            set_metadata(SetMetadataRequest) -> SetMetadataResponse;
            create_view(CreateViewRequest) -> CreateViewResponse;
            drop_view(DropViewRequest) -> DropViewResponse;
            list_views(ListViewsRequest) -> ListViewsResponse;
        }
    };
}
use for_unary_calls;

/// Accepts connections until the session's shutdown, and then waits for the calls in progress.
pub async fn serve_connections(listener: TcpListener, session: Arc<Session>) {
    let (grpc_router, report_health) = grpc::create_router(&session);
    let router = admission::limit_requests(grpc_router.merge(http::create_router(&session)));
    let router = router.layer(axum::middleware::from_fn(accounting::record_call));
    let connections = GracefulShutdown::new();
    let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    let accept = async {
        while let Ok(permit) = Arc::clone(&permits).acquire_owned().await {
            let (socket, peer) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let security = session.options.security.clone();
            let serve = serve_socket(socket, security, router.clone(), connections.watcher());
            tokio::spawn(async move {
                if let Err(error) = serve.await {
                    tracing::debug!(%peer, %error, "connection failed");
                }
                drop(permit);
            });
        }
    };
    session.shutdown.run_until_cancelled(futures::future::join(accept, report_health)).await;
    drop(listener);
    let _ = tokio::time::timeout(DRAIN_TIMEOUT, connections.shutdown()).await;
}

async fn serve_socket(
    socket: TcpStream,
    security: Security,
    router: Router,
    watcher: Watcher,
) -> Result<(), BoxError> {
    let handshake = jovial_net::accept_foreign_protocol(socket, &security, &["h2", "http/1.1"]);
    let (stream, principal) = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    let _connection_count = GaugeShare::new(&METRICS.connections, 1);
    let service = router.map_request(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(Caller(principal.clone()));
        request
    });
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new());
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(KEEP_ALIVE_INTERVAL)
        .max_concurrent_streams(MAX_CALLS_PER_CONNECTION);
    let connection =
        builder.serve_connection(TokioIo::new(stream), TowerToHyperService::new(service));
    watcher.watch(connection).await
}
