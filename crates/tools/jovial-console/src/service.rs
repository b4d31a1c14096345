//! The port of a session, a controller, a worker or a relay.

use axum::Router;
use axum::routing::get;
use jovial_net::Security;
use jovial_types::Result;
use prometheus_client::registry::Registry;

use crate::exposition::respond_with_metrics;
use crate::server::{format_readiness, start_server};

/// Serves the probes, and the metrics of `register_metrics`, at `address` until the process exits.
pub fn start_service_monitoring(
    address: &str,
    security: Security,
    get_unready_reason: fn() -> Option<&'static str>,
    register_metrics: fn(&mut Registry),
) -> Result<()> {
    let credentials = security.clone();
    let metrics = async move || {
        respond_with_metrics(&credentials, get_unready_reason().is_none(), register_metrics)
    };
    let readiness = async move || format_readiness(get_unready_reason());
    start_server(address, security, Router::new().route("/metrics", get(metrics)), get(readiness))
}
