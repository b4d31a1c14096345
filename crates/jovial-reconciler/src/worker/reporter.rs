//! Records the states of a worker's views. No view waits for that.

use std::collections::BTreeMap;
use std::convert::Infallible;

use jovial_client::{
    CollectionId, Error, ErrorKind, Lease, ReadTarget, Result, Snapshot, Transaction,
};
use tokio::sync::watch;

use crate::catalog::replace_contents;
use crate::definition::{encode_record, get_replicas_table_spec};
use crate::replica::{Replica, Report, ViewState, encode_worker_key};
use crate::retry::RETRY_DELAY;

/// The message of a panic or of a workload's error is cut to this length.
const MAX_CAUSE_BYTES: usize = 1000;

#[derive(Clone, Default)]
pub(super) struct Reporter {
    replicas: watch::Sender<BTreeMap<CollectionId, Replica>>,
}

impl Reporter {
    pub fn add_view(&self, view: CollectionId) -> ReplicaReporter {
        ReplicaReporter { reporter: self.clone(), view }
    }

    /// Compares the table with the states again. A controller that has not seen this worker yet
    /// removes its rows, and changes the assignments too.
    pub fn request_comparison(&self) {
        self.replicas.send_if_modified(|replicas| !replicas.is_empty());
    }

    /// Writes the states after each change. Fails only if `lease` is fenced or may not write them.
    pub async fn write_changes(&self, lease: &Lease, cluster: &str) -> Result<Infallible> {
        let mut changes = self.replicas.subscribe();
        loop {
            changes.changed().await.expect("the reporter has a sender");
            let replicas = changes.borrow_and_update().clone();
            match write_replicas(lease, cluster, &replicas).await {
                Ok(()) => continue,
                Err(error) if matches!(error.kind, ErrorKind::Fenced | ErrorKind::Denied) => {
                    return Err(error);
                }
                Err(error) => tracing::warn!(%error, "retrying to record the states of views"),
            }
            changes.mark_changed();
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

async fn write_replicas(
    lease: &Lease,
    cluster: &str,
    replicas: &BTreeMap<CollectionId, Replica>,
) -> Result<()> {
    let table = lease.client().resolve_collection(&get_replicas_table_spec(cluster).name).await?;
    let (worker, key) = (lease.id(), encode_worker_key(lease.id()));
    let plan = |snapshot: &Snapshot, transaction: &mut Transaction| {
        let rows = replicas.iter().map(|(&view, replica)| {
            (&key[..], encode_record(&Report::Replica { worker, view, replica: replica.clone() }))
        });
        Ok(replace_contents(transaction, &table, snapshot, rows))
    };
    lease.read_then_write(&[ReadTarget::key(&table, &key)], plan).await.map(drop)
}

/// Dropping it removes the replica's state.
pub(super) struct ReplicaReporter {
    reporter: Reporter,
    view: CollectionId,
}

impl ReplicaReporter {
    pub fn report_current(&self) {
        self.set_replica(Replica { state: ViewState::Current, restart_cause: None });
    }

    /// The replica stays failed during its retries, until it is current.
    pub fn report_failure(&self, error: &Error) {
        let state = ViewState::Failed { error: format_cause(error) };
        self.set_replica(Replica { state, restart_cause: None });
    }

    /// Reports an error after which the view resumes without a gap.
    pub fn report_restart(&self, error: &Error) {
        let previous = self.reporter.replicas.borrow().get(&self.view).cloned();
        if !matches!(previous, Some(Replica { state: ViewState::Failed { .. }, .. })) {
            let restart_cause = Some(format_cause(error));
            self.set_replica(Replica { state: ViewState::Hydrating, restart_cause });
        }
    }

    pub fn remove_state(&self) {
        self.reporter.replicas.send_if_modified(|replicas| replicas.remove(&self.view).is_some());
    }

    fn set_replica(&self, replica: Replica) {
        self.reporter.replicas.send_if_modified(|replicas| {
            replicas.insert(self.view, replica.clone()) != Some(replica)
        });
    }
}

impl Drop for ReplicaReporter {
    fn drop(&mut self) {
        self.remove_state();
    }
}

fn format_cause(error: &Error) -> String {
    error.message[..error.message.floor_char_boundary(MAX_CAUSE_BYTES)].to_owned()
}
