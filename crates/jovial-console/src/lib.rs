//! A store node's HTTP port: Prometheus metrics, probes and the read-only web console.
//!
//! It runs on a thread of its own and is an ordinary client of the store, so it cannot delay a
//! commit. With TLS, the probes accept every credential of the cluster, and all else needs the role
//! `operator` or `store`.

mod metrics;
mod reports;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use jovial_cluster::AdminClient;
use jovial_net::{Principal, Role, Security};
use jovial_types::{Error, Result};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use crate::reports::Reports;

const MAX_CONNECTIONS: usize = 128;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

struct Console {
    admin: AdminClient,
    /// The store address of the node that serves this console.
    node_address: String,
    reports: Reports,
}

/// Listens on `address`, and serves on a new thread until the process exits.
pub fn start_console(address: &str, node_address: String, admin: AdminClient) -> Result<()> {
    let fail = |error| Error::invalid(format!("cannot start the HTTP server: {error}"));
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(fail)?;
    let listener = runtime.block_on(admin.security.listen(address))?;
    let (security, reports) = (admin.security.clone(), Reports::new(&admin, &node_address));
    let router = create_router(Arc::new(Console { admin, node_address, reports }));
    let serve = move || runtime.block_on(accept_connections(listener, security, router));
    std::thread::Builder::new().name("http".into()).spawn(serve).map(drop).map_err(fail)
}

fn create_router(console: Arc<Console>) -> Router {
    let serve_asset =
        |content_type, body| get(async move || ([(header::CONTENT_TYPE, content_type)], body));
    Router::new()
        .route("/", get(Html(include_str!("../assets/index.html"))))
        .route("/console.css", serve_asset("text/css", include_str!("../assets/console.css")))
        .route("/console.js", serve_asset("text/javascript", include_str!("../assets/console.js")))
        .route("/api/overview", get(reports::get_overview))
        .route("/api/frontiers", get(reports::get_frontiers))
        .route("/metrics", get(metrics::get_metrics))
        .layer(middleware::from_fn(require_operator))
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(get_readiness))
        .with_state(console)
}

async fn get_readiness(State(console): State<Arc<Console>>) -> (StatusCode, String) {
    let status = console.admin.get_node_status(&console.node_address).await;
    match status.map_or_else(|error| Some(error.message), |status| status.unready_reason) {
        None => (StatusCode::OK, "ready\n".into()),
        Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {reason}\n")),
    }
}

async fn require_operator(
    Extension(principal): Extension<Principal>,
    request: Request,
    next: Next,
) -> Response {
    let refusal = match principal.role {
        Role::Operator | Role::Store => None,
        // A foreign page could otherwise read the console through a DNS name that it points here.
        Role::Local => (!has_loopback_host(&request))
            .then(|| "without TLS, the host must be a loopback address".into()),
        _ => Some(format!("{principal} may not see the cluster's state")),
    };
    if let Some(refusal) = refusal {
        return (StatusCode::FORBIDDEN, format!("denied: {refusal}\n")).into_response();
    }
    let mut response = next.run(request).await;
    let policy = HeaderValue::from_static(CONTENT_SECURITY_POLICY);
    response.headers_mut().insert(header::CONTENT_SECURITY_POLICY, policy);
    response
}

fn has_loopback_host(request: &Request) -> bool {
    let header = request.headers().get(header::HOST).map(HeaderValue::as_bytes);
    header.and_then(|header| axum::http::uri::Authority::try_from(header).ok()).is_some_and(
        |authority| {
            let host = authority.host().trim_matches(['[', ']']);
            host == "localhost"
                || host.parse().is_ok_and(|address: std::net::IpAddr| address.is_loopback())
        },
    )
}

async fn accept_connections(listener: TcpListener, security: Security, router: Router) {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let Ok((socket, peer)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        let serve = serve_socket(socket, security.clone(), router.clone());
        tokio::spawn(async move {
            if let Err(error) = serve.await {
                tracing::debug!(%peer, %error, "HTTP connection failed");
            }
            drop(permit);
        });
    }
}

async fn serve_socket(
    socket: TcpStream,
    security: Security,
    router: Router,
) -> Result<(), axum::BoxError> {
    let handshake = jovial_net::accept_foreign_protocol(socket, &security, &["http/1.1"]);
    let (stream, principal) = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    let service = TowerToHyperService::new(router.layer(Extension(principal)));
    let mut builder = hyper::server::conn::http1::Builder::new();
    Ok(builder.timer(TokioTimer::new()).serve_connection(TokioIo::new(stream), service).await?)
}
