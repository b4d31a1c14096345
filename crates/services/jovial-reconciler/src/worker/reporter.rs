//! Records the states of a worker's replicas. No view waits for that.

use std::collections::BTreeMap;
use std::convert::Infallible;

use jovial_client::{Error, ErrorKind, Lease, ReadTarget, Result, Snapshot, Transaction};
use tokio::sync::watch;

use crate::catalog::replace_contents;
use crate::definition::{DefinitionId, encode_record, get_replicas_table_spec};
use crate::replica::{Replica, Report, ViewState, encode_worker_key};
use crate::retry::RETRY_DELAY;

/// The message of a panic or of a workload's error is cut to this length.
const MAX_CAUSE_BYTES: usize = 1000;

#[derive(Clone, Default)]
struct WorkerState {
    /// By definition and task. An aborted task may outlive the start of its definition's next.
    replicas: BTreeMap<(DefinitionId, u64), Replica>,
    task_count: u64,
    is_draining: bool,
}

#[derive(Clone, Default)]
pub(super) struct Reporter {
    state: watch::Sender<WorkerState>,
}

impl Reporter {
    pub fn add_view(&self, id: DefinitionId) -> ReplicaReporter {
        self.state.send_if_modified(|state| {
            state.task_count += 1;
            false
        });
        ReplicaReporter { state: self.state.clone(), key: (id, self.state.borrow().task_count) }
    }

    pub fn report_draining(&self) {
        self.state.send_modify(|state| state.is_draining = true);
    }

    /// Compares the table with the states again. A controller that has not seen this worker yet
    /// removes its rows, and changes the assignments too.
    pub fn request_comparison(&self) {
        self.state.send_if_modified(|state| state.is_draining || !state.replicas.is_empty());
    }

    /// Writes the states after each change. Fails only if `lease` is fenced or may not write them.
    pub async fn write_changes(&self, lease: &Lease, cluster: &str) -> Result<Infallible> {
        let mut changes = self.state.subscribe();
        self.request_comparison();
        loop {
            changes.changed().await.expect("the reporter has a sender");
            let state = changes.borrow_and_update().clone();
            match write_state(lease, cluster, &state).await {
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

async fn write_state(lease: &Lease, cluster: &str, state: &WorkerState) -> Result<()> {
    let table = lease.client().resolve_collection(&get_replicas_table_spec(cluster).name).await?;
    let (worker, key) = (lease.id(), encode_worker_key(lease.id()));
    let plan = |snapshot: &Snapshot, transaction: &mut Transaction| {
        let replicas = state.replicas.iter().map(|(&((view, revision), _), replica)| {
            Report::Replica { worker, view, revision, replica: replica.clone() }
        });
        let reports = replicas.chain(state.is_draining.then_some(Report::Draining { worker }));
        let rows = reports.map(|report| (&key[..], encode_record(&report)));
        Ok(replace_contents(transaction, &table, snapshot, rows))
    };
    lease.read_then_write(&[ReadTarget::key(&table, &key)], plan).await.map(drop)
}

/// Dropping it removes the replica's state.
pub(super) struct ReplicaReporter {
    state: watch::Sender<WorkerState>,
    key: (DefinitionId, u64),
}

impl ReplicaReporter {
    pub fn report_current(&self) {
        self.update_replica(|it| *it = Replica { state: ViewState::Current, ..Replica::default() });
    }

    /// The replica stays failed during its retries, until one has a write handle.
    pub fn report_failure(&self, error: &Error) {
        let state = ViewState::Failed { error: format_cause(error) };
        self.update_replica(|it| *it = Replica { state, ..Replica::default() });
    }

    /// Reports an error after which the view resumes without a gap.
    pub fn report_restart(&self, error: &Error) {
        self.update_replica(|replica| {
            replica.needs_writer = false;
            if !replica.has_failed() {
                replica.state = ViewState::Hydrating;
                replica.restart_cause = Some(format_cause(error));
            }
        });
    }

    pub fn report_needs_writer(&self) {
        self.update_replica(|replica| replica.needs_writer = true);
    }

    /// Reports that the replica has a write handle, and is behind another.
    pub fn report_catching_up(&self) {
        self.update_replica(|it| (it.state, it.needs_writer) = (ViewState::Hydrating, false));
    }

    fn update_replica(&self, update: impl FnOnce(&mut Replica)) {
        self.state.send_if_modified(|state| {
            let previous = state.replicas.get(&self.key).cloned().unwrap_or_default();
            let mut replica = previous.clone();
            update(&mut replica);
            let is_modified = replica != previous;
            if is_modified {
                state.replicas.insert(self.key, replica);
            }
            is_modified
        });
    }
}

impl Drop for ReplicaReporter {
    fn drop(&mut self) {
        self.state.send_if_modified(|state| state.replicas.remove(&self.key).is_some());
    }
}

fn format_cause(error: &Error) -> String {
    error.message[..error.message.floor_char_boundary(MAX_CAUSE_BYTES)].to_owned()
}
