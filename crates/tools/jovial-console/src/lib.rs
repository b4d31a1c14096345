//! The monitoring port of a process: Prometheus metrics, probes and, on a store node, the read-only
//! web console.
//!
//! It runs on a thread of its own. On a store node its reports come from an ordinary client of the
//! store, so it cannot delay a commit.
//!
//! With TLS, the probes accept every credential of the cluster, and all else
//! needs the role `operator` or `store`.

mod activity_metrics;
mod exposition;
mod holders;
mod lookup;
mod metrics;
mod probe;
mod reports;
mod server;
mod service;

use std::pin::Pin;
use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::Html;
use axum::routing::get;
use jovial_cluster::AdminClient;
use jovial_proto::activity::{ActivityListing, ActivityQuery};
use jovial_proto::admin::NodeStatus;
use jovial_types::{Error, ErrorKind, Result};
pub use prometheus_client::registry::Registry;

pub use crate::probe::check_service_readiness;
use crate::reports::Reports;
pub use crate::service::start_service_monitoring;

type NodeAnswer<T> = Pin<Box<dyn Future<Output = Result<T>> + Send>>;

struct Console {
    admin: AdminClient,
    request_status: Box<dyn Fn() -> NodeAnswer<NodeStatus> + Send + Sync>,
    request_activity: Box<dyn Fn(ActivityQuery) -> NodeAnswer<ActivityListing> + Send + Sync>,
    reports: Reports,
}

impl Console {
    /// Returns the status of the node that serves this console.
    async fn get_node_status(&self) -> Result<NodeStatus> {
        self.wait_for_answer((self.request_status)()).await
    }

    async fn list_activity(&self, query: ActivityQuery) -> Result<ActivityListing> {
        self.wait_for_answer((self.request_activity)(query)).await
    }

    async fn wait_for_answer<T>(&self, answer: NodeAnswer<T>) -> Result<T> {
        let timeout = self.admin.timeout;
        tokio::time::timeout(timeout, answer).await.map_err(|_| {
            Error::new(
                ErrorKind::Unavailable,
                format!("the node did not answer within {timeout:?}"),
            )
        })?
    }
}

/// Serves a store node's port at `address`, on a new thread, until the process exits.
///
/// `request_status` and `request_activity` must not dial `node_address`, which may lead to another node or to none.
pub fn start_console<F, G>(
    address: &str,
    node_address: &str,
    admin: AdminClient,
    request_status: impl Fn() -> F + Send + Sync + 'static,
    request_activity: impl Fn(ActivityQuery) -> G + Send + Sync + 'static,
) -> Result<()>
where
    F: Future<Output = Result<NodeStatus>> + Send + 'static,
    G: Future<Output = Result<ActivityListing>> + Send + 'static,
{
    let (security, reports) = (admin.security.clone(), Reports::new(&admin, node_address));
    let request_status = Box::new(move || Box::pin(request_status()) as NodeAnswer<_>);
    let request_activity =
        Box::new(move |query| Box::pin(request_activity(query)) as NodeAnswer<_>);
    let console = Arc::new(Console { admin, request_status, request_activity, reports });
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
        .route("/api/lookup/{*name}", get(lookup::get_lookup))
        .route("/api/top/{by}/{sort}", get(lookup::get_top))
        .route("/metrics", get(metrics::get_metrics))
        .with_state(console)
}

async fn get_readiness(State(console): State<Arc<Console>>) -> (StatusCode, String) {
    let status = console.get_node_status().await;
    let reason = status.map_or_else(|error| Some(error.message), |status| status.unready_reason);
    server::format_readiness(reason.as_deref())
}
