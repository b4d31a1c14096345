//! The monitoring port of a process: Prometheus metrics, probes and, on a store node, the read-only
//! web console.
//!
//! It runs on a thread of its own. On a store node it is an ordinary client of the store, so it
//! cannot delay a commit. With TLS, the probes accept every credential of the cluster, and all else
//! needs the role `operator` or `store`.

mod exposition;
mod metrics;
mod probe;
mod reports;
mod server;
mod service;

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::Html;
use axum::routing::get;
use jovial_cluster::AdminClient;
use jovial_types::Result;
pub use prometheus_client::registry::Registry;

pub use crate::probe::check_service_readiness;
use crate::reports::Reports;
pub use crate::service::start_service_monitoring;

struct Console {
    admin: AdminClient,
    /// The store address of the node that serves this console.
    node_address: String,
    reports: Reports,
}

/// Serves a store node's port at `address`, on a new thread, until the process exits.
pub fn start_console(address: &str, node_address: String, admin: AdminClient) -> Result<()> {
    let (security, reports) = (admin.security.clone(), Reports::new(&admin, &node_address));
    let console = Arc::new(Console { admin, node_address, reports });
    let readiness = get(get_readiness).with_state(console.clone());
    server::start_server(address, security, create_router(console), readiness)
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
        .with_state(console)
}

async fn get_readiness(State(console): State<Arc<Console>>) -> (StatusCode, String) {
    let status = console.admin.get_node_status(&console.node_address).await;
    let reason = status.map_or_else(|error| Some(error.message), |status| status.unready_reason);
    server::format_readiness(reason.as_deref())
}
