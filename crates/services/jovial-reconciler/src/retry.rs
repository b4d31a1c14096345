//! What a long-running process does about errors and about the end of its lease.

use std::time::Duration;

use jovial_client::{Client, Error, ErrorKind, Lease, LeaseOptions, LeaseState, Result};
use tokio_util::sync::CancellationToken;

use crate::metrics::{LeaseRegistration, METRICS};
use crate::workload::reset_watchdog_until_ended;

/// The client already backs off within each call's deadline, so a constant delay suffices.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(250);

/// A process that is stopping does not wait longer than this for a store that is down.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) fn is_transient(kind: ErrorKind) -> bool {
    matches!(kind, ErrorKind::Unavailable | ErrorKind::Overloaded | ErrorKind::Indeterminate)
}

/// Repeats the idempotent `call` while it fails with `unavailable`, `overloaded` or
/// `indeterminate`, and logs each failure with `description`.
pub async fn retry_transient<T, F: Future<Output = Result<T>>>(
    description: &str,
    mut call: impl FnMut() -> F,
) -> Result<T> {
    loop {
        match call().await {
            Err(error) if is_transient(error.kind) => {
                tracing::warn!(%error, "retrying to {description}");
                tokio::time::sleep(error.get_retry_delay().unwrap_or(RETRY_DELAY)).await;
            }
            result => return result,
        }
    }
}

/// Runs `serve` under a lease, and again under a new lease whenever that one is fenced. `serve`
/// returns `Ok` when it has finished handling `shutdown`.
pub async fn serve_under_leases<F: Future<Output = Result<()>>>(
    client: &Client,
    options: LeaseOptions,
    shutdown: &CancellationToken,
    serve: impl Fn(Lease) -> F,
) -> Result<()> {
    loop {
        let open = retry_transient("open a lease", || client.open_lease(options.clone()));
        let Some(lease) = shutdown.run_until_cancelled(open).await.transpose()? else {
            return Ok(());
        };
        tracing::info!(lease = %lease.id(), "registered");
        let _registration = LeaseRegistration::new(&lease);
        let result = tokio::select! {
            result = serve(lease.clone()) => Some(result),
            () = reset_watchdog_until_ended(&lease) => None,
        };
        // After a change of the process's name, the store denies any use of the earlier lease.
        let is_fenced = |error: &Error| match error.kind {
            ErrorKind::Denied => lease.state() == LeaseState::Fenced,
            kind => kind == ErrorKind::Fenced,
        };
        match result {
            Some(result) if !result.as_ref().is_err_and(is_fenced) => {
                if let Err(error) = lease.with_timeout(CLOSE_TIMEOUT).request_close().await {
                    tracing::warn!(%error, "leaving the lease to expire");
                }
                return result;
            }
            _ => {
                tracing::warn!(lease = %lease.id(), "lease is fenced");
                METRICS.fenced_leases.inc();
            }
        }
    }
}
