//! The worker: follows its cluster's assignments and runs one task for each of its views.
//!
//! It does not depend on a live controller. It reports the state of each replica, and the controller
//! takes one away only once its successor is current, so a move has no pause for the rebuild.

mod computation;
mod dataflow_thread;
mod difference;
mod gaps;
mod inputs;
mod observer;
mod output;
mod peers;
mod reporter;
mod retraction_slots;
mod split_points;
mod takeover;
mod view;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jovial_client::{BufferPool, Client, Epoch, Lease, LeaseState, Membership, OwnerKind, Result};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use self::observer::ClusterObserver;
use self::reporter::Reporter;
use self::retraction_slots::RetractionSlots;
use crate::definition::{DefinitionId, get_assignments_table_spec, validate_cluster_name};
use crate::mirror::follow_table;
use crate::retry::serve_under_leases;
use crate::{Assignment, ProcessOptions, Workload};

/// A worker that cannot list its cluster's processes within this time leaves without draining.
const MEMBERSHIP_TIMEOUT: Duration = Duration::from_secs(2);

/// Runs a worker of `options.cluster` until `shutdown`. It then *drains*: it goes on until other
/// workers have rebuilt its views, unless the cluster has no other worker or no controller.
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
        let input_buffers = workload.get_input_buffer_bytes().map(BufferPool::new);
        let shared = SharedResources { input_buffers, ..SharedResources::default() };
        let mut tasks = ViewTasks { shared, ..ViewTasks::default() };
        let (reporter, task_count) = (tasks.reporter.clone(), watch::Sender::new(0));
        let follow = follow_table(&lease, table_name, |mut assignments| {
            refuse_old_epochs(&mut assignments, &mut highest_epoch);
            tasks.apply_assignments(assignments, &lease, workload);
            task_count.send_replace(tasks.tasks.len());
        });
        let drain = async {
            shutdown.cancelled().await;
            let mut task_count = task_count.subscribe();
            tracing::info!(view_count = *task_count.borrow(), "draining");
            reporter.report_draining();
            tokio::select! {
                biased;
                _ = task_count.wait_for(|count| *count == 0) => {}
                _ = lease.wait_for_state_change(LeaseState::Active) => {}
                () = wait_for_no_successor(&lease, &options.cluster) => {}
            }
        };
        tokio::select! {
            Err(error) = follow => Err(error),
            Err(error) = reporter.write_changes(&lease, &options.cluster) => Err(error),
            () = drain => Ok(()),
        }
    };
    serve_under_leases(client, options.to_lease_options(OwnerKind::Worker), shutdown, serve).await
}

/// Returns once `cluster` has no controller, or no other worker than that of `lease`.
async fn wait_for_no_successor(lease: &Lease, cluster: &str) {
    let can_have_successor = |membership: &Membership| {
        [OwnerKind::Controller, OwnerKind::Worker].into_iter().all(|kind| {
            let mut members = membership.members.iter();
            members.any(|it| it.kind == kind && !it.is_leaving && it.lease != lease.id())
        })
    };
    let mut watch = lease.client().watch_membership(Some(cluster));
    let first = tokio::time::timeout(MEMBERSHIP_TIMEOUT, watch.next_membership()).await;
    let mut membership = first.ok().and_then(Result::ok);
    while membership.as_ref().is_some_and(can_have_successor) {
        membership = watch.next_membership().await.ok();
    }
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

/// What the views of a worker share.
#[derive(Clone, Default)]
struct SharedResources {
    retraction_slots: RetractionSlots,
    observer: ClusterObserver,
    input_buffers: Option<BufferPool>,
}

#[derive(Default)]
struct ViewTasks {
    /// The task of each definition that is assigned to this worker.
    tasks: BTreeMap<DefinitionId, AbortOnDropHandle<()>>,
    /// Has a token for each new task that may still resume its view.
    resumptions: TaskTracker,
    shared: SharedResources,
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
        for assignment in assignments.into_iter().filter(|it| it.worker == lease.id()) {
            let id = assignment.view.get_id();
            let task = previous.remove(&id).unwrap_or_else(|| {
                let (workload, token) = (Arc::clone(workload), self.resumptions.token());
                let shared = self.shared.clone();
                let (view, reporter) = (assignment.view, self.reporter.add_view(id));
                let task =
                    view::maintain_view(lease.clone(), workload, view, token, shared, reporter);
                AbortOnDropHandle::new(tokio::spawn(task))
            });
            self.tasks.insert(id, task);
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
            succession: crate::Succession::None,
            is_outgoing: false,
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
