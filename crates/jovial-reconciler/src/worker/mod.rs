//! The worker: follows its cluster's assignments and runs one task for each of its views.
//!
//! It does not depend on a live controller. A view that is assigned to another worker keeps running
//! here until that worker has built its state and supersedes the write handle, so a move has no
//! pause for the rebuild.

mod dataflow_thread;
mod inputs;
mod output;
mod reporter;
mod retraction_slots;
mod split_points;
mod view;

use std::collections::BTreeMap;
use std::sync::Arc;

use jovial_client::{Client, CollectionId, Epoch, Lease, OwnerKind, Result};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use self::reporter::Reporter;
use self::retraction_slots::RetractionSlots;
use crate::definition::{get_assignments_table_spec, validate_cluster_name};
use crate::mirror::follow_table;
use crate::retry::serve_under_leases;
use crate::{Assignment, ProcessOptions, Workload};

/// Runs a worker of `options.cluster` until `shutdown`, and then deregisters it, so that its views
/// are reassigned at once.
///
/// It outlasts store outages, and registers again if it loses its lease. It fails only on an error
/// that no retry can resolve, such as `denied`.
pub async fn run_worker(
    client: &Client,
    options: &ProcessOptions,
    workload: Arc<dyn Workload>,
    shutdown: &CancellationToken,
) -> Result<()> {
    validate_cluster_name(&options.cluster)?;
    let table_name = &get_assignments_table_spec(&options.cluster).name;
    let workload = &workload;
    let serve = |lease: Lease| async move {
        let mut highest_epoch = Epoch::default();
        let mut tasks = ViewTasks::default();
        let reporter = tasks.reporter.clone();
        let follow = follow_table(&lease, table_name, |mut assignments| {
            refuse_old_epochs(&mut assignments, &mut highest_epoch);
            tasks.apply_assignments(assignments, &lease, workload);
        });
        let run =
            async { tokio::try_join!(follow, reporter.write_changes(&lease, &options.cluster)) };
        shutdown.run_until_cancelled(run).await.transpose().map(|_| ())
    };
    serve_under_leases(client, options.to_lease_options(OwnerKind::Worker), shutdown, serve).await
}

/// The store already fences an old controller's writes. This also refuses a command that reaches
/// the table in any other way, such as from a restored copy.
fn refuse_old_epochs(assignments: &mut Vec<Assignment>, highest_epoch: &mut Epoch) {
    let epochs = assignments.iter().map(|assignment| assignment.epoch);
    *highest_epoch = epochs.fold(*highest_epoch, Epoch::max);
    for refused in assignments.extract_if(.., |assignment| assignment.epoch < *highest_epoch) {
        let (view, epoch) = (refused.view.output.name, refused.epoch);
        tracing::warn!(view, %epoch, %highest_epoch, "refusing an assignment from an old epoch");
    }
}

#[derive(Default)]
struct ViewTasks {
    /// The task of each view that is or was assigned to this worker, by output.
    tasks: BTreeMap<CollectionId, (watch::Sender<Assignment>, AbortOnDropHandle<()>)>,
    /// Has a token for each new task that may still resume its view.
    resumptions: TaskTracker,
    retraction_slots: RetractionSlots,
    reporter: Reporter,
}

impl ViewTasks {
    fn apply_assignments(
        &mut self,
        assignments: Vec<Assignment>,
        lease: &Lease,
        workload: &Arc<dyn Workload>,
    ) {
        self.reporter.request_comparison();
        let mut previous = std::mem::take(&mut self.tasks);
        for assignment in assignments {
            let output = assignment.view.output.id;
            if let Some((sender, task)) = previous.remove(&output) {
                sender.send_replace(assignment);
                self.tasks.insert(output, (sender, task));
            } else if assignment.worker == lease.id() {
                let (sender, receiver) = watch::channel(assignment);
                let (workload, token) = (Arc::clone(workload), self.resumptions.token());
                let slots = self.retraction_slots.clone();
                let reporter = self.reporter.add_view(output);
                let task =
                    view::maintain_view(lease.clone(), workload, receiver, token, slots, reporter);
                self.tasks.insert(output, (sender, AbortOnDropHandle::new(tokio::spawn(task))));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use jovial_client::LeaseId;

    use super::*;
    use crate::definition::tests::create_definition;

    #[test]
    fn refuse_assignments_below_highest_epoch_seen() {
        let create_assignment = |epoch| Assignment {
            epoch: Epoch(epoch),
            worker: LeaseId(1),
            view: create_definition(1, &[0]),
        };
        let mut highest_epoch = Epoch::default();
        let mut assignments = vec![create_assignment(1), create_assignment(2)];
        refuse_old_epochs(&mut assignments, &mut highest_epoch);
        assert_eq!(assignments, [create_assignment(2)]);

        let mut assignments = vec![create_assignment(1)];
        refuse_old_epochs(&mut assignments, &mut highest_epoch);
        assert_eq!(assignments, []);
    }
}
