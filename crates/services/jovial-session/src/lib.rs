//! The front end that serves thin clients over gRPC, and over HTTP with JSON, on one port.
//!
//! A session keeps nothing durable, so any session serves any tenant. Its only state is its lease,
//! those of its callers, and the handles and staged chunks under them, all of which end when the caller falls
//! silent or the session dies. `calls` has each call once, on the messages of `jovial-api`, and
//! `transport` adapts them to the two protocols.

mod access;
mod backlog;
mod budget;
mod calls;
mod deadline;
mod idempotency;
mod limits;
mod listen_budget;
mod metrics;
mod registry;
mod session;
mod stalls;
mod traces;
mod transport;

use std::sync::Arc;
use std::time::Duration;

use jovial_client::{Client, LeaseOptions, OwnerKind, Result};
use jovial_net::Security;
use jovial_reconciler::{Workload, serve_under_leases};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

pub use crate::metrics::register_session_metrics;
use crate::session::Session;
pub use crate::traces::TraceExporter;

/// The settings of a session.
#[derive(Clone)]
pub struct SessionOptions {
    /// The name that lists of leases and holds show.
    pub name: String,
    /// Authenticates callers. The listener must come from its `listen`.
    pub security: Security,
    /// How long an idempotency key is kept. All sessions of a store should agree on it.
    pub idempotency_retention: Duration,
    /// Validates the plans of new views.
    pub workload: Arc<dyn Workload>,
}

/// Serves `listener` until `shutdown`, and then finishes the calls in progress.
///
/// It outlasts store outages and the loss of its lease. It fails only on an error that no retry
/// can resolve, such as `denied`.
pub async fn run_session(
    client: &Client,
    listener: TcpListener,
    options: SessionOptions,
    shutdown: &CancellationToken,
) -> Result<()> {
    let mut lease_options = LeaseOptions::new(OwnerKind::Session, &options.name);
    lease_options.address = listener.local_addr().ok().map(|address| address.to_string());
    let session = Arc::new(Session::new(client.clone(), options, shutdown.clone()));
    let drained = CancellationToken::new();
    let serve = async {
        transport::serve_connections(listener, Arc::clone(&session)).await;
        session.close_caller_leases().await;
        drained.cancel();
        Ok(())
    };
    let maintain = serve_under_leases(client, lease_options, &drained, |lease| async {
        drained.run_until_cancelled(session.use_lease(lease)).await.transpose().map(|_| ())
    });
    tokio::try_join!(serve, maintain).map(|_| ())
}
