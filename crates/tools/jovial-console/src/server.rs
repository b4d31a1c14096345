//! The HTTP server, and the rules of access to it.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::Request;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get};
use axum::{Extension, Router};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use jovial_net::{FairPool, Principal, Role, Security};
use jovial_types::{Error, Result};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

const MAX_CONNECTIONS: usize = 128;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

/// Listens on `address`, and serves on a new thread until the process exits. Only operators,
/// monitors and store nodes may use `restricted_routes`. `readiness` answers `/readyz`.
pub fn start_server(
    address: &str,
    security: Security,
    restricted_routes: Router,
    readiness: MethodRouter,
) -> Result<()> {
    let router = restricted_routes
        .layer(middleware::from_fn(require_monitoring_role))
        .route("/healthz", get("ok\n"))
        .route("/readyz", readiness);
    let fail = |error| Error::invalid(format!("cannot start the HTTP server: {error}"));
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(fail)?;
    let listener = runtime.block_on(security.listen(address))?;
    let serve = move || runtime.block_on(accept_connections(listener, security, router));
    std::thread::Builder::new().name("http".into()).spawn(serve).map(drop).map_err(fail)
}

pub fn format_readiness(unready_reason: Option<&str>) -> (StatusCode, String) {
    match unready_reason {
        None => (StatusCode::OK, "ready\n".into()),
        Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {reason}\n")),
    }
}

async fn require_monitoring_role(
    Extension(principal): Extension<Principal>,
    request: Request,
    next: Next,
) -> Response {
    let refusal = match principal.role {
        Role::Operator | Role::Monitor | Role::Store => None,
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
    let shares = FairPool::new(MAX_CONNECTIONS);
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let Ok((socket, peer)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        let serve = serve_socket(socket, security.clone(), router.clone(), shares.clone());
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
    shares: FairPool,
) -> Result<(), axum::BoxError> {
    let handshake = jovial_net::accept_foreign_protocol(socket, &security, &["http/1.1"]);
    let (stream, principal) = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    let _share = shares.acquire(&principal, 1, "HTTP connections")?;
    let service = TowerToHyperService::new(router.layer(Extension(principal)));
    let mut builder = hyper::server::conn::http1::Builder::new();
    Ok(builder.timer(TokioTimer::new()).serve_connection(TokioIo::new(stream), service).await?)
}
