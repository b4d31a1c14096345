//! Writes the segments and the bases of a continuous backup, and deletes the old ones.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use futures::TryStreamExt;
use jovial_client::{Error, ErrorKind, Lease, LeaseState, Timestamp};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::format::{Manifest, Part};
use super::location::{BASES, SEGMENTS};
use super::parts::{get_part_prefix, write_parts};
use super::position::{Position, create_dropped_tenant_error};
use super::runner::{Progress, RETRY_DELAY, Run, StoreError, require_retryable};
use crate::capture::{Capture, CaptureOptions, Chunk, HeldState, Plan, State};

/// The backup trails the store by up to this, plus the time to write one segment.
const SEGMENT_INTERVAL: Duration = Duration::from_millis(750);

/// Returns whether another run has written a manifest first.
fn is_conflict(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Error>().is_some_and(|error| error.kind == ErrorKind::Conflict)
}

#[derive(Clone, Copy)]
enum BaseStatus {
    Idle,
    Writing,
    /// With its size, or 0 if it has failed.
    Finished(u64),
}

/// Bounds the history that the holds keep. A segment may take `max_hold` beyond the time in which it
/// copies contents. After a longer copy, the next ones may take as long while they catch up.
struct SegmentTimer {
    max_hold: Duration,
    allowance: Cell<Duration>,
    started_at: Cell<Instant>,
    /// When the current attempt last read a part of a snapshot, or else `started_at`.
    copied_at: Cell<Instant>,
}

impl SegmentTimer {
    fn new(max_hold: Duration) -> Self {
        let (started_at, copied_at) = (Cell::new(Instant::now()), Cell::new(Instant::now()));
        Self { max_hold, allowance: Cell::new(max_hold), started_at, copied_at }
    }

    fn start_segment(&self) {
        let (started_at, now) = (self.started_at.replace(Instant::now()), Instant::now());
        let copy_duration = self.copied_at.replace(now) - started_at;
        self.allowance.update(|it| it.min(now - started_at).max(copy_duration).max(self.max_hold));
    }

    async fn wait_for_expiry(&self) {
        while self.copied_at.get().elapsed() < self.allowance.get() {
            tokio::time::sleep(SEGMENT_INTERVAL).await;
        }
    }
}

/// Writes one backup under one lease.
pub(super) struct Writer<'a> {
    lease: &'a Lease,
    run: &'a Run<'a>,
    timer: SegmentTimer,
    attempt_count: Cell<u64>,
    /// The index of the latest complete base. `None` before the first.
    latest_base: Cell<Option<u64>>,
    base_status: Cell<BaseStatus>,
    /// The location has a manifest with the id in the savepoint's name.
    has_durable_id: Cell<bool>,
}

impl<'a> Writer<'a> {
    pub fn new(lease: &'a Lease, run: &'a Run<'a>) -> Self {
        let timer = SegmentTimer::new(run.options.max_hold.max(lease.client().timeout()));
        let (attempt_count, latest_base, has_durable_id) = Default::default();
        let base_status = Cell::new(BaseStatus::Idle);
        Self { lease, run, timer, attempt_count, latest_base, base_status, has_durable_id }
    }

    pub async fn write_backup(
        &self,
        report_progress: &mut impl FnMut(Progress) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        // The last request of a run that was killed can complete after this run's listing. It
        // is for the next index, so a conflict at any later one is with a live writer.
        match self.resume_backup(report_progress).await {
            Err((error, false)) if is_conflict(&error) => {
                tracing::info!(%error, "continuing after that manifest");
                self.resume_backup(report_progress).await.map_err(|(error, _)| error)
            }
            result => result.map_err(|(error, _)| error),
        }
    }

    /// An error comes with whether the call has written a segment.
    async fn resume_backup(
        &self,
        report_progress: &mut impl FnMut(Progress) -> Result<ControlFlow<()>>,
    ) -> Result<(), (anyhow::Error, bool)> {
        let (mut position, capture) = self.start_capture().await.map_err(|error| (error, false))?;
        let (first_upper, max_hold) = (position.state.upper, self.run.options.max_hold);
        let (base_sender, base_receiver) = mpsc::channel(1);
        let result = tokio::select! {
            result = self.write_segments(&capture, &mut position, base_sender, report_progress) => result,
            Err(error) = self.write_bases(base_receiver) => Err(error),
            Err(error) = capture.run_background_tasks() => Err(StoreError(error).into()),
            () = self.timer.wait_for_expiry() => {
                // If it has made no progress, the savepoint expires by itself.
                self.run.skips_history.set(self.run.progress_at.get() > self.timer.started_at.get());
                let message = format!(
                    "the backup has not caught up in time, and releases the history: max_hold={max_hold:?}"
                );
                Err(StoreError(Error::new(ErrorKind::Unavailable, message)).into())
            }
        };
        if self.run.skips_history.get()
            || !self.has_durable_id.get()
            || position.state.has_tenant_ended()
        {
            capture.drop_savepoints().await;
        }
        result.map_err(|error| (error, position.state.upper > first_upper))
    }

    async fn start_capture(&self) -> Result<(Position, Capture)> {
        let Run { location, options, backup_id, skips_history, .. } = self.run;
        let mut position =
            Position::read(self.lease.client(), location, options.tenant.as_deref()).await?;
        let state = &mut position.state;
        self.latest_base.set((!state.is_empty()).then_some(position.base_index));
        self.has_durable_id.set(state.backup_id.is_some());
        // No two leases of a cluster have the same id.
        backup_id.set(backup_id.get().or(Some(self.lease.id().0)));
        state.backup_id = state.backup_id.or(backup_id.get());
        let options = CaptureOptions {
            max_hold: options.max_hold,
            savepoint_prefix: (!options.is_single)
                .then(|| format!("continuous-backup-{}", location.compute_id())),
            skips_history: skips_history.get(),
        };
        let capture = Capture::start(self.lease, state, options).await.map_err(StoreError)?;
        skips_history.set(false);
        self.timer.start_segment();
        Ok((position, capture))
    }

    async fn write_segments(
        &self,
        capture: &Capture,
        position: &mut Position,
        bases: mpsc::Sender<HeldState>,
        report_progress: &mut impl FnMut(Progress) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        let Run { location, options, shutdown, .. } = self.run;
        // An earlier process, or an earlier attempt, may have left parts of the next manifest.
        let mut may_have_garbage = true;
        loop {
            let (is_last, next_at) =
                (options.is_single || shutdown.is_cancelled(), Instant::now() + SEGMENT_INTERVAL);
            let progress_at = self.run.progress_at.get();
            if let Err(error) = self.write_segment(capture, position, may_have_garbage).await {
                self.run.progress_at.set(progress_at);
                self.timer.copied_at.set(self.timer.started_at.get());
                let error = require_retryable(error)?;
                if options.is_single
                    || self.lease.state() == LeaseState::Fenced
                    || error.kind == ErrorKind::NotFound
                {
                    return Err(StoreError(error).into());
                }
                tracing::warn!(%error, "retrying to write a segment");
                tokio::time::sleep(RETRY_DELAY).await;
                continue;
            }
            may_have_garbage = false;
            let state = &position.state;
            if state.is_restorable() {
                let progress =
                    Progress { upper: state.upper, uncovered: self.run.uncovered.take() };
                let is_last = report_progress(progress)?.is_break() || is_last;
                if state.has_tenant_ended() {
                    return Err(create_dropped_tenant_error(state, location).into());
                } else if is_last {
                    return Ok(capture.confirm_segment(state, true).await?);
                }
            }
            if let Err(error) = self.release_history(capture, position, &bases).await {
                // Segments need no lease, so only this reveals that a base cannot get its holds.
                if self.lease.state() == LeaseState::Fenced {
                    return Err(StoreError(error).into());
                }
                tracing::warn!(%error, "leaving the history to the next segment");
            }
            let pause = tokio::time::sleep_until(next_at);
            // A backup that is stopping, or has a gap at its end, goes on sooner.
            match is_last || !position.state.is_restorable() {
                true => tokio::time::sleep_until(next_at.min(Instant::now() + RETRY_DELAY)).await,
                false => drop(shutdown.run_until_cancelled(pause).await),
            }
        }
    }

    /// Copies the rows of `plan`, and calls the two functions for each chunk and after each part. If the
    /// store fails, it deletes the parts.
    async fn copy_rows(
        &self,
        plan: &Plan,
        record_chunk: impl Fn(&Chunk),
        record_part: impl AsyncFn(),
    ) -> Result<Vec<Part>> {
        let Run { location, pacing, .. } = self.run;
        self.attempt_count.update(|count| count + 1);
        let (index, writer) =
            (plan.state.index, format!("{}.{}", self.lease.id(), self.attempt_count.get()));
        let prefix = get_part_prefix(index, &writer);
        let chunks = plan.scan_chunks(self.lease.client(), pacing).inspect_ok(record_chunk);
        let chunks = chunks.map_err(|error| StoreError(error).into());
        let write = async {
            let (mut uploads, mut parts) =
                (pin!(write_parts(location, &plan.state, chunks, &prefix)), Vec::new());
            while let Some(part) = uploads.try_next().await? {
                parts.push(part);
                record_part().await;
            }
            Ok(parts)
        };
        let result: Result<_> = write.await;
        if result.as_ref().is_err_and(|error| error.is::<StoreError>()) {
            location.delete_parts(index, |name| name.starts_with(&prefix)).await?;
        }
        result
    }

    /// Fails if the location was emptied or unmounted, since no later segment could be restored.
    async fn check_latest_base(&self) -> Result<()> {
        let (location, Some(index)) = (self.run.location, self.latest_base.get()) else {
            return Ok(());
        };
        // A newer base may have replaced it during the request.
        if location.has_base(index).await? || self.latest_base.get() != Some(index) {
            return Ok(());
        }
        let message = format!("{location} has lost the backup's latest base: index={index}");
        Err(Error::new(ErrorKind::NotFound, message).into())
    }

    async fn write_segment(
        &self,
        capture: &Capture,
        position: &mut Position,
        may_have_garbage: bool,
    ) -> Result<()> {
        let (location, previous) = (self.run.location, &position.state);
        self.check_latest_base().await?;
        let mut plan = capture.plan_segment(previous).await.map_err(StoreError)?;
        let record_chunk = |chunk: &Chunk| {
            if chunk.is_snapshot {
                self.timer.copied_at.set(Instant::now());
            }
        };
        let record_part = async || {
            self.run.progress_at.set(Instant::now());
            capture.renew_savepoint().await;
        };
        let parts = self.copy_rows(&plan, record_chunk, record_part).await?;
        let snapshots = plan.finish();
        // Release 0.6.0 has reported every upper.
        let reported = previous.restorable_upper.unwrap_or(previous.upper);
        plan.state.restorable_upper =
            Some(if plan.state.is_restorable() { plan.state.upper } else { reported });
        let (directory, state) = match previous.is_empty() {
            true => (BASES, plan.state.clone()),
            false => (SEGMENTS, plan.state.subtract(previous)),
        };
        let manifest = Manifest { state, snapshots, parts };
        let had_durable_id = self.has_durable_id.replace(true);
        let result = location.write_manifest(directory, &manifest).await;
        result
            .inspect_err(|error| self.has_durable_id.set(had_durable_id || !is_conflict(error)))?;
        self.latest_base.update(|index| index.or(Some(0)));
        self.run.progress_at.set(Instant::now());
        self.timer.start_segment();
        capture.record_segment(&plan);
        if reported > Timestamp::MIN {
            self.report_gaps(previous, &plan.state);
        }
        position.count_bytes(manifest.count_part_bytes());
        position.state = plan.state;
        if may_have_garbage {
            let names = BTreeSet::from_iter(manifest.parts.iter().map(|part| part.name.as_str()));
            location.delete_parts(position.state.index, |name| !names.contains(name)).await?;
        }
        Ok(())
    }

    /// Logs the gaps that `state` has added to `previous`, and keeps them for the next report.
    fn report_gaps(&self, previous: &State, state: &State) {
        let mut uncovered = self.run.uncovered.take();
        for it in state.uncovered.iter().filter(|it| !previous.uncovered.contains(it)) {
            let (start, end, collection_count) = (it.start, it.end, it.collections.len());
            tracing::warn!(%start, %end, it.cause, collection_count, "an interval cannot be restored");
            uncovered.push(it.clone());
        }
        self.run.uncovered.set(uncovered);
    }

    /// Releases the history below `position`. If a base is due, that gets holds of its own first.
    async fn release_history(
        &self,
        capture: &Capture,
        position: &mut Position,
        bases: &mpsc::Sender<HeldState>,
    ) -> jovial_client::Result<()> {
        if let BaseStatus::Finished(byte_count) = self.base_status.get() {
            position.base_bytes = byte_count;
            self.base_status.set(BaseStatus::Idle);
        }
        let is_idle = matches!(self.base_status.get(), BaseStatus::Idle);
        if is_idle && position.is_base_due(self.run.options) {
            let held = match capture.hold_state(&position.state).await {
                Ok(held) => held,
                Err(error) => {
                    return capture.confirm_segment(&position.state, false).await.and(Err(error));
                }
            };
            self.base_status.set(BaseStatus::Writing);
            bases.send(held).await.expect("the receiver outlives the sender");
            position.start_base();
        }
        capture.confirm_segment(&position.state, false).await
    }

    async fn write_bases(&self, mut requests: mpsc::Receiver<HeldState>) -> Result<Infallible> {
        self.base_status.set(BaseStatus::Idle);
        while let Some(held) = requests.recv().await {
            let byte_count = self.write_base(held).await.or_else(|error| {
                let error = require_retryable(error)?;
                tracing::warn!(%error, "leaving the base to a later attempt");
                anyhow::Ok(0)
            })?;
            self.base_status.set(BaseStatus::Finished(byte_count));
        }
        std::future::pending().await
    }

    /// Returns the size of its parts.
    async fn write_base(&self, held: HeldState) -> Result<u64> {
        let mut plan = held.plan_base(self.lease).await.map_err(StoreError)?;
        let parts = self.copy_rows(&plan, |_| {}, async || {}).await?;
        drop(held);
        let manifest = Manifest { snapshots: plan.finish(), state: plan.state, parts };
        self.run.location.write_manifest(BASES, &manifest).await?;
        self.latest_base.set(Some(manifest.state.index));
        let retention = self.run.options.retention;
        if let Some(elapsed) = retention.and_then(|it| manifest.state.elapsed.checked_sub(it)) {
            self.delete_before(elapsed).await?;
        }
        Ok(manifest.count_part_bytes())
    }

    /// Deletes the objects that no restore needs from the time at which the backup had run for `elapsed`.
    async fn delete_before(&self, elapsed: Duration) -> Result<()> {
        let location = self.run.location;
        let mut first_needed = None;
        for index in location.list_bases().await?.into_iter().skip(1) {
            if location.read_manifest(BASES, index).await?.state.elapsed > elapsed {
                break;
            }
            first_needed = Some(index);
        }
        match first_needed {
            Some(index) => location.delete_before(index).await,
            None => Ok(()),
        }
    }
}
