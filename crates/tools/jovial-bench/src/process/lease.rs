//! Keeps one live lease for the process.

use std::sync::atomic::Ordering;

use anyhow::Result;
use jovial_check::history::{Call, Observation, Reply};
use jovial_client::{Error, ErrorKind, Lease, LeaseOptions, LeaseState, OwnerKind};

use super::context::Context;
use super::{retry_overloaded, retry_until_available};
use crate::measurement::Measurement;
use crate::workload::Role;

/// Opens a lease, and another whenever the store ends it.
pub async fn maintain_lease(context: &Context) -> Result<()> {
    let cluster = Some(context.settings.format_cluster_name(context.slot));
    let (kind, cluster) = match context.slot.role {
        Role::Session => (OwnerKind::Session, None),
        Role::Controller => (OwnerKind::Controller, cluster),
        Role::Worker => (OwnerKind::Worker, cluster),
    };
    let mut options = LeaseOptions::new(kind, &context.name);
    options.cluster = cluster;
    loop {
        let lease = retry_until_available(|| context.client.open_lease(options.clone())).await?;
        context.lease.send_replace(Some(lease.clone()));
        lease.wait_until_ended().await;
        context.history.record_observation(Observation::LeaseEnded { lease: lease.id().0 });
        context.measure(&Measurement::LeaseLost { time: context.now(), lease: lease.id().0 });
    }
}

pub fn has_ended(lease: &Lease) -> bool {
    matches!(lease.state(), LeaseState::Fenced | LeaseState::Closed)
}

/// Returns the process's lease. Waits, without a deadline, while it has none.
pub async fn wait_for_lease(context: &Context) -> Lease {
    let mut receiver = context.lease.subscribe();
    let lease = receiver.wait_for(|lease| lease.as_ref().is_some_and(|l| !has_ended(l))).await;
    lease.ok().and_then(|lease| lease.clone()).expect("the context has the sender and a lease")
}

/// Calls `call` under the process's lease, and again under the next one if that lease has ended.
/// The lease's timeout is the time until `deadline`.
pub async fn call_with_lease<T, F: Future<Output = Result<T, Error>>>(
    context: &Context,
    deadline: tokio::time::Instant,
    mut call: impl FnMut(Lease) -> F,
) -> Result<T, Error> {
    loop {
        let lease = tokio::time::timeout_at(deadline, wait_for_lease(context)).await;
        let lease = lease.map_err(|_| Error::new(ErrorKind::Unavailable, "no lease was opened"))?;
        let attempt = |timeout| call(lease.with_timeout(timeout));
        match retry_overloaded(context.workload(), deadline, attempt).await {
            Err(error) if error.kind == ErrorKind::Fenced && has_ended(&lease) => {}
            result => return result,
        }
    }
}

/// Deregisters the process. If that fails, the lease expires.
pub async fn close_lease(context: &Context) {
    context.is_leaving.store(true, Ordering::Relaxed);
    let lease = context.lease.borrow().clone();
    if let Some(lease) = lease {
        let call = Call::EndLease { lease: lease.id().0 };
        let _ = context.history.record(call, lease.request_close(), |()| Reply::Done).await;
    }
}
