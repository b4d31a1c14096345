//! The task that maintains one view.
//!
//! It *resumes* if it can: it rebuilds the dataflow from the inputs at the output's `upper - 1`,
//! and appends what follows, so every timestamp stays readable. If the inputs are compacted there,
//! or an upstream view has skipped later timestamps, it *recomputes*: it builds the dataflow at the
//! latest timestamp, replaces the output there, and marks the timestamps in between as never
//! computed. A new view has an upper of 0, and is computed in the same way at its creation time.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use jovial_client::{ErrorKind, Lease, ReadTime, Result, Timestamp};
use tokio::sync::watch;
use tokio::time::Instant;
use tracing::Instrument;

use super::dataflow_thread::DataflowThread;
use super::inputs::ViewInputs;
use super::output::ViewOutput;
use crate::metrics::{GaugeShare, METRICS};
use crate::{Assignment, Workload};

const MIN_RESTART_DELAY: Duration = Duration::from_millis(10);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(5);

struct ViewTask {
    lease: Lease,
    workload: Arc<dyn Workload>,
    assignment: watch::Receiver<Assignment>,
    /// The output's upper when the latest run started.
    initial_upper: Option<Timestamp>,
    /// The view is recomputed, and not resumed, if its output has this upper.
    unresumable_upper: Option<Timestamp>,
}

/// Maintains the view whenever it is assigned to `lease`, and after that until it is superseded.
pub(super) async fn maintain_view(
    lease: Lease,
    workload: Arc<dyn Workload>,
    assignment: watch::Receiver<Assignment>,
) {
    let span = tracing::info_span!("view", name = assignment.borrow().view.output.name);
    let task =
        ViewTask { lease, workload, assignment, initial_upper: None, unresumable_upper: None };
    task.restart_while_assigned().instrument(span).await;
}

impl ViewTask {
    async fn restart_while_assigned(mut self) {
        let worker = self.lease.id();
        let mut delay = MIN_RESTART_DELAY;
        while self.assignment.wait_for(|assignment| assignment.worker == worker).await.is_ok() {
            let started_at = Instant::now();
            let Err(error) = self.run_dataflow().await;
            match error.kind {
                ErrorKind::Fenced => tracing::info!(%error, "superseded"),
                _ => {
                    tracing::warn!(%error, "view stopped");
                    METRICS.view_failures.inc();
                }
            }
            if error.kind == ErrorKind::Compacted {
                self.unresumable_upper = self.initial_upper;
            }
            if started_at.elapsed() > MAX_RESTART_DELAY {
                delay = MIN_RESTART_DELAY;
            }
            tokio::time::sleep(delay).await;
            delay = MAX_RESTART_DELAY.min(delay * 2);
        }
    }

    async fn run_dataflow(&mut self) -> Result<Infallible> {
        let _running = GaugeShare::new(&METRICS.running_views, 1);
        let view = self.assignment.borrow().view.clone();
        let client = self.lease.client();
        let (source, collections) = view.resolve_collections(client).await?;
        let mut dataflow = DataflowThread::start(Arc::clone(&self.workload), view.clone()).await?;

        let initial_upper = client.describe_collection(&source).await?.upper;
        self.initial_upper = Some(initial_upper);
        let time = if self.initial_upper == self.unresumable_upper {
            ReadTime::Latest
        } else {
            ReadTime::At(initial_upper.previous().max(view.created_at))
        };
        let mut inputs = ViewInputs::open(&self.lease, &collections, time, &source).await?;
        let snapshot_timestamp = inputs.snapshot_timestamp();
        let (updates, upper) = loop {
            let (updates, upper) = dataflow.process_batch(inputs.next_batch().await?).await?;
            if upper > snapshot_timestamp {
                break (updates, upper);
            }
        };

        let mut output = ViewOutput::open(&self.lease, &view.cluster, &source).await?;
        if output.upper() <= snapshot_timestamp {
            tracing::info!(upper = %output.upper(), %snapshot_timestamp, "computed from a snapshot");
            let contents = updates.partition_point(|update| update.0 == snapshot_timestamp);
            output.replace_contents(snapshot_timestamp, &updates[..contents]).await?;
        } else {
            tracing::info!(upper = %output.upper(), "resumed");
        }
        output.append_updates(updates, upper).await?;
        loop {
            let (updates, upper) = dataflow.process_batch(inputs.next_batch().await?).await?;
            let started_at = Instant::now();
            output.append_updates(updates, upper).await?;
            inputs.record_append_latency(started_at.elapsed());
        }
    }
}
