//! The task that maintains one replica of a view.
//!
//! It *resumes* if it can: it rebuilds the dataflow from the inputs at the output's `upper - 1`,
//! and appends what follows, so every timestamp stays readable. If the inputs are compacted there,
//! or the output has other rows than it computes, it *recomputes*: it builds the dataflow at the
//! latest timestamp, replaces the output there, and marks the timestamps in between as never
//! computed. It does the same at the end of an input's gap that it has reached, and for a new view,
//! which has an upper of 0, at its creation time.
//!
//! While the view cannot be computed at all, because of a limit, a panic, an input that is dropped or
//! has offsets, or an upstream view in that state, it has *failed* and the task *refuses reads*: it
//! extends a gap to the present, and tries to recompute with a backoff. A gap is permanent, so no
//! transient error leaves one. Nor does a panic that does not recur, or a limit of this worker while
//! another replica has not failed.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use jovial_client::{Client, Error, ErrorKind, HoldMode, Lease, Result, Timestamp};
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;
use tracing::Instrument;

use super::SharedResources;
use super::computation::Computation;
use super::dataflow_thread::{DataflowThread, is_panic};
use super::gaps::GapBacklog;
use super::inputs::{MAX_BATCH_INTERVAL, PROGRESS_INTERVAL, ViewInputs};
use super::output::{ViewOutput, has_contents};
use super::peers::{Purpose, may_open_writer};
use super::reporter::ReplicaReporter;
use super::split_points::SplitPoints;
use super::takeover::Takeover;
use crate::catalog::{check_inputs, select_live_ids};
use crate::metrics::{GaugeShare, METRICS};
use crate::retry::RETRY_DELAY;
use crate::succession::{
    DefinitionState, Definitions, check_definition, record_failure, resolve_output,
};
use crate::{ViewDefinition, Workload};

const MIN_RESTART_DELAY: Duration = Duration::from_millis(10);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(5);
/// A view that appends nothing for this long checks whether one of its collections is unusable.
const DROP_CHECK_INTERVAL: Duration = Duration::from_secs(5);

struct ViewTask {
    lease: Lease,
    workload: Arc<dyn Workload>,
    /// The output's upper when the latest run started, and the first timestamp that it could resume at.
    start: Option<(Timestamp, Timestamp)>,
    /// The view is recomputed, and not resumed, if it has this `start` again.
    unresumable_start: Option<(Timestamp, Timestamp)>,
    gap_backlog: GapBacklog,
    /// Whether the latest run started at the latest timestamp, and has appended nothing yet.
    is_recomputing: bool,
    split_points: SplitPoints,
    /// The worker's tasks whose first run is rebuilding the state of a view that has contents.
    resumptions: TaskTracker,
    /// Taken by the first run.
    resumption_token: Option<TaskTrackerToken>,
    shared: SharedResources,
    reporter: ReplicaReporter,
    /// When the dataflow last panicked, until the view is computed beyond that time.
    panicked_at: Option<Timestamp>,
}

/// Maintains the replica of `view` until the task is aborted.
pub(super) async fn maintain_view(
    lease: Lease,
    workload: Arc<dyn Workload>,
    view: ViewDefinition,
    resumption_token: TaskTrackerToken,
    shared: SharedResources,
    reporter: ReplicaReporter,
) {
    let span = tracing::info_span!("view", name = view.output.name);
    let task = ViewTask {
        lease,
        workload,
        start: None,
        unresumable_start: None,
        gap_backlog: GapBacklog::default(),
        is_recomputing: false,
        split_points: SplitPoints::default(),
        resumptions: resumption_token.task_tracker().clone(),
        resumption_token: Some(resumption_token),
        shared,
        reporter,
        panicked_at: None,
    };
    task.restart_after_errors(view).instrument(span).await;
}

impl ViewTask {
    async fn restart_after_errors(mut self, view: ViewDefinition) {
        let mut delay = MIN_RESTART_DELAY;
        loop {
            let started_at = Instant::now();
            let client = self.lease.client().clone();
            let progress = Notify::new();
            let error = tokio::select! {
                Err(error) = self.run_dataflow(&view, &progress) => error,
                error = wait_for_unusable_collection(&client, &view, &progress) => error,
            };
            let error = remove_row_key(error);
            match error.kind {
                ErrorKind::Fenced => tracing::info!(%error, "superseded"),
                _ => {
                    tracing::warn!(%error, "view stopped");
                    METRICS.view_failures.inc();
                }
            }
            let is_uncomputable = match error.kind {
                ErrorKind::Compacted => {
                    let previous = std::mem::replace(&mut self.unresumable_start, self.start);
                    // Each gap of a backlog ends one run.
                    if previous != self.start && !self.is_recomputing {
                        delay = MIN_RESTART_DELAY;
                    }
                    self.is_recomputing
                }
                ErrorKind::Invalid => {
                    let is_first_panic = is_panic(&error)
                        && self.panicked_at.replace(client.estimate_timestamp()).is_none();
                    !self.split_points.divide_failed_batch() && !is_first_panic
                }
                kind => kind == ErrorKind::NotFound,
            };
            if is_uncomputable {
                self.reporter.report_failure(&error);
            } else {
                self.reporter.report_restart(&error);
            }
            self.split_points.end_batch();
            if is_uncomputable {
                self.wait_until_effective(&view).await;
            }
            if started_at.elapsed() > MAX_RESTART_DELAY && !self.is_recomputing {
                delay = MIN_RESTART_DELAY;
            }
            let restart_at = Instant::now() + delay;
            if is_uncomputable && let Err(error) = self.refuse_reads_until(&view, restart_at).await
            {
                tracing::warn!(%error, "cannot mark the view as not computed");
            }
            tokio::time::sleep_until(restart_at).await;
            delay = MAX_RESTART_DELAY.min(delay * 2);
        }
    }

    /// Keeps a failed replica of a replacement from a retry, which could fence the predecessor again,
    /// unless another replica makes `view` take effect. Ends the replacement once all have failed.
    async fn wait_until_effective(&self, view: &ViewDefinition) {
        let client = self.lease.client();
        let advance_state = async || {
            let output = resolve_output(client, view).await?;
            let revision = client.describe_collection(&output).await?.revision;
            if revision == view.revision {
                return Ok(DefinitionState::Effective);
            }
            let state = Definitions::read(client, view, revision).await?.get_state(view.revision);
            if state == DefinitionState::Pending {
                record_failure(&self.lease, view).await?;
            }
            Ok::<_, Error>(state)
        };
        let mut delay = MIN_RESTART_DELAY;
        loop {
            match advance_state().await {
                Ok(DefinitionState::Effective) => return,
                Ok(_) => {}
                Err(error) => tracing::warn!(%error, "cannot read the state of the definition"),
            }
            tokio::time::sleep(delay).await;
            delay = MAX_RESTART_DELAY.min(delay * 2);
        }
    }

    /// Returns at once if another replica has precedence.
    async fn refuse_reads_until(&self, view: &ViewDefinition, deadline: Instant) -> Result<()> {
        let client = self.lease.client();
        let source = resolve_output(client, view).await?;
        let description = client.describe_collection(&source).await?;
        if !may_open_writer(
            &self.lease,
            &self.shared.observer,
            view,
            &description,
            Purpose::RefuseReads,
        )
        .await?
        {
            tracing::info!("leaving the view to another replica");
            return Ok(());
        }
        let generation = description.writer.map_or(0, |(generation, _)| generation);
        let writer = self.lease.open_writer_if(&source, generation).await?;
        // A successor may have appended under `generation` since the description.
        check_definition(client, view, client.describe_collection(&source).await?.revision).await?;
        let mut output = ViewOutput::new(&self.lease, writer, &self.shared.retraction_slots);
        loop {
            let present = client.get_timestamp().await?;
            output.skip_through(present).await?;
            let wake_at = deadline.min(Instant::now() + PROGRESS_INTERVAL);
            let reader = tokio::time::timeout_at(wake_at, client.wait_for_reader(&source, present));
            reader.await.ok().transpose()?;
            if Instant::now() >= deadline {
                return Ok(());
            }
        }
    }

    /// Notifies `progress` after each batch.
    async fn run_dataflow(
        &mut self,
        view: &ViewDefinition,
        progress: &Notify,
    ) -> Result<Infallible> {
        let mut resumption_token = self.resumption_token.take();
        let _running = GaugeShare::new(&METRICS.running_views, 1);
        let client = self.lease.client();
        let source = resolve_output(client, view).await?;
        let description = client.describe_collection(&source).await?;
        let initial_upper = description.upper;
        let mut output_hold = None;
        if description.revision != view.revision {
            // The wait for a replacement's inputs has no bound.
            resumption_token = None;
            // This fails if the definition has ended or failed.
            may_open_writer(
                &self.lease,
                &self.shared.observer,
                view,
                &description,
                Purpose::Continue,
            )
            .await?;
            // The difference from the other definition starts at the snapshot's timestamp.
            let sinces = [(source.clone(), initial_upper.previous())];
            output_hold = Some(self.lease.acquire_holds(&sinces, HoldMode::Skippable).await?);
        }
        let (_, collections) = view.resolve_collections(client).await?;
        check_inputs(client, &collections).await?;
        // A gap that ends above the upper is an interval that a recovery or a restore has lost.
        let gap_ends = description.gaps.iter().map(|(_, end)| *end);
        let first_timestamp =
            gap_ends.fold(initial_upper.previous().max(view.created_at), Ord::max);
        let next_timestamp = first_timestamp.max(initial_upper);
        let gap_end = self.gap_backlog.find_gap_end(client, &collections, next_timestamp).await?;
        let first_timestamp = gap_end.map_or(first_timestamp, |it| it.timestamp);
        self.start = Some((initial_upper, first_timestamp));
        // A gap that has grown may have an end to start at, unless it grows with each attempt.
        let is_gap_open = gap_end.is_some_and(|it| it.is_open);
        self.is_recomputing = self.unresumable_start.is_some_and(|(upper, timestamp)| {
            upper == initial_upper && (timestamp == first_timestamp || is_gap_open)
        }) || (initial_upper > Timestamp::MIN && !has_contents(&description));
        if self.is_recomputing || first_timestamp >= initial_upper {
            resumption_token = None;
        }
        while self.is_recomputing && !has_contents(&description) && !self.resumptions.is_empty() {
            if description.revision == view.revision {
                let message =
                    "the view has a gap, and views without one get the worker's memory first";
                return Err(Error::new(ErrorKind::Compacted, message));
            }
            // A failure would be final for a replacement, and its predecessor extends the gap.
            tokio::time::sleep(RETRY_DELAY).await;
        }
        let dataflow = DataflowThread::start(Arc::clone(&self.workload), view.clone()).await?;
        let timestamp = (!self.is_recomputing).then_some(first_timestamp);
        let pool = self.shared.input_buffers.clone();
        let inputs = ViewInputs::open(&self.lease, &collections, timestamp, &source, pool).await?;
        let mut computation = Computation::hydrate(dataflow, inputs).await?;
        drop(resumption_token);

        let takeover = Takeover {
            lease: &self.lease,
            view,
            source: &source,
            initial: &description,
            retraction_slots: &self.shared.retraction_slots,
            observer: &self.shared.observer,
            reporter: &self.reporter,
        };
        let mut output = takeover.open_output(&mut computation).await?;
        drop(output_hold);
        let Computation { mut dataflow, mut inputs, updates, mut upper } = computation;
        // An append shows how far the other replicas are, unless they were known to be further.
        let mut known_upper = output.upper();
        output.append_updates(updates.into(), upper).await?;
        self.is_recomputing = false;
        let mut is_current = false;
        loop {
            if !is_current {
                is_current = upper >= known_upper && upper + MAX_BATCH_INTERVAL >= output.upper();
                known_upper = output.upper();
                match is_current {
                    true => self.reporter.report_current(),
                    false => self.reporter.report_catching_up(),
                }
            }
            self.panicked_at.take_if(|timestamp| *timestamp < upper);
            for batch in self.split_points.split_batch(upper, inputs.next_batch().await?) {
                self.split_points.begin_batch(upper, &batch);
                let is_input_idle = batch.updates.is_empty();
                let updates;
                (updates, upper) = dataflow.process_batch(batch).await?;
                let started_at = Instant::now();
                if is_input_idle && updates.is_empty() && !inputs.has_reader_at(output.upper()) {
                    output.advance_upper(upper).await?;
                } else {
                    output.append_updates(updates, upper).await?;
                    inputs.record_append_latency(started_at.elapsed());
                }
                self.split_points.end_batch();
                progress.notify_one();
            }
        }
    }
}

/// Cuts the message at a parameter `key`, which a read's error has for a row whose count overflows. No
/// erasure covers the worker's log and its reports.
fn remove_row_key(mut error: Error) -> Error {
    if let Some(index) = error.message.find(" key=") {
        error.message.truncate(error.message[..index].trim_end_matches([',', ':']).len());
    }
    error
}

/// Returns an error once `view` makes no `progress` and has a dropped collection or an input with
/// offsets. Its listen does not report offsets, nor a drop while the view computes or repeats an append.
async fn wait_for_unusable_collection(
    client: &Client,
    view: &ViewDefinition,
    progress: &Notify,
) -> Error {
    let check_collections = async || {
        let live_ids = select_live_ids(client, view.iter_collections().map(|it| it.id)).await?;
        if let Some(dropped) = view.iter_collections().find(|it| !live_ids.contains(&it.id)) {
            let message = format!("collection {} was dropped", dropped.name);
            return Err(Error::new(ErrorKind::NotFound, message));
        }
        check_inputs(client, &view.resolve_collections(client).await?.1).await
    };
    loop {
        if tokio::time::timeout(DROP_CHECK_INTERVAL, progress.notified()).await.is_err()
            && let Err(error) = check_collections().await
            && matches!(error.kind, ErrorKind::NotFound | ErrorKind::Invalid)
        {
            return error;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remove_key_from_error_of_a_read() {
        let error = Error::invalid(r#"overflow: collection=3, key="a key=b", count=9"#);
        assert_eq!(remove_row_key(error), Error::invalid("overflow: collection=3"));
    }
}
