//! Writes the segments and the bases of a continuous backup, and deletes the old ones.

use std::cell::Cell;
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use jovial_client::{
    Client, Error, ErrorKind, Lease, LeaseOptions, LeaseState, OwnerKind, Timestamp,
};
use jovial_proto::control::MAX_SAVEPOINT_TTL;
use jovial_reconciler::{CancellationToken, retry_transient};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::format::Manifest;
use super::location::{BASES, BackupLocation, SEGMENTS};
use super::parts::write_parts;
use crate::backup::list_quotas;
use crate::capture::{Capture, HeldState, Plan, State};

/// The backup trails the store by up to this, plus the time to write one segment.
const SEGMENT_INTERVAL: Duration = Duration::from_millis(750);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// How long a backup that is stopping waits for its last segments, and for its lease to close.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
/// What the requests for one segment cost a restore, in bytes of transfer.
const SEGMENT_OVERHEAD_BYTES: u64 = 64 << 10;
/// 18 hours. A restart reads every manifest since the base.
const MAX_SEGMENTS_PER_BASE: u64 = 86_400;

/// What a continuous backup saves, and for how long.
#[derive(Clone, Debug)]
pub struct ContinuousOptions {
    /// The only tenant to save. `None`, the default, saves the whole store.
    pub tenant: Option<String>,
    /// After each base, deletes what is not needed to restore this far back. `None`, the default,
    /// deletes nothing.
    pub retention: Option<Duration>,
    /// How long the store keeps the history for a backup that is down or makes no progress. It must be
    /// 1 s to 366 days, and the default is 10 minutes.
    pub max_hold: Duration,
    /// Stops after the first upper, and leaves no savepoint. The default is `false`.
    pub is_single: bool,
    /// A base is written when the segments since the previous one are larger than it, and than
    /// this. The default is 256 MiB.
    pub min_bytes_between_bases: u64,
}

impl Default for ContinuousOptions {
    fn default() -> Self {
        Self {
            tenant: None,
            retention: None,
            max_hold: Duration::from_secs(600),
            is_single: false,
            min_bytes_between_bases: 256 << 20,
        }
    }
}

/// An error of the store, which a retry may resolve, as opposed to one of the location.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct StoreError(Error);

/// Returns the store's error if another attempt may succeed, and else fails with `error`.
fn require_retryable(error: anyhow::Error) -> Result<Error> {
    let StoreError(error) = error.downcast()?;
    match error.kind {
        ErrorKind::Denied | ErrorKind::Invalid => Err(error.into()),
        _ => Ok(error),
    }
}

/// Returns whether another run has written a manifest first.
fn is_conflict(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Error>().is_some_and(|error| error.kind == ErrorKind::Conflict)
}

/// Adds to the backup at `location`, or starts it, until `shutdown`. Calls `report_upper` whenever
/// the timestamps below an upper have become durable, and stops if that breaks.
/// Needs an operator's credential.
///
/// At `shutdown` it saves what was acknowledged until then, if it can within 5 s. A restart within
/// `max_hold` leaves no timestamp uncovered. It outlasts outages of the store. It fails if the
/// location does, and with `conflict` if another backup writes there.
pub async fn run_continuous_backup(
    client: &Client,
    location: &BackupLocation,
    options: &ContinuousOptions,
    shutdown: &CancellationToken,
    mut report_upper: impl FnMut(Timestamp) -> Result<ControlFlow<()>>,
) -> Result<()> {
    let max_hold = options.max_hold;
    ensure!(
        (Duration::from_secs(1)..=MAX_SAVEPOINT_TTL).contains(&max_hold),
        "the maximum hold must be 1 s to 366 days: max_hold={max_hold:?}"
    );
    loop {
        let open = || client.open_lease(LeaseOptions::new(OwnerKind::Client, "continuous backup"));
        let open = shutdown.run_until_cancelled(retry_transient("open a lease", open));
        let Some(lease) = open.await.transpose()? else { return Ok(()) };
        let (attempt_count, latest_base, base_bytes) = Default::default();
        let progress_at = Cell::new(Instant::now());
        let writer = Writer {
            lease: &lease,
            location,
            options,
            attempt_count,
            latest_base,
            base_bytes,
            progress_at,
        };
        let stop = async {
            shutdown.cancelled().await;
            tokio::time::sleep(STOP_TIMEOUT).await;
            tracing::warn!("stopping without a last segment");
        };
        let result = tokio::select! {
            result = writer.run(shutdown, &mut report_upper) => result,
            error = writer.wait_for_stall() => Err(StoreError(error).into()),
            () = stop => Ok(()),
        };
        if let Err(error) = lease.with_timeout(STOP_TIMEOUT).close().await {
            tracing::warn!(%error, "leaving the lease to expire");
        }
        let Err(error) = result else { return Ok(()) };
        let error = require_retryable(error)?;
        if options.is_single && error.kind != ErrorKind::NotFound {
            return Err(error.into());
        }
        tracing::warn!(%error, "restarting the backup under a new lease");
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Writes one backup under one lease.
struct Writer<'a> {
    lease: &'a Lease,
    location: &'a BackupLocation,
    options: &'a ContinuousOptions,
    attempt_count: Cell<u64>,
    /// The index of the latest complete base.
    latest_base: Cell<u64>,
    /// The size of the latest base, or `None` while one is being written.
    base_bytes: Cell<Option<u64>>,
    /// When the latest segment, or a part of the next one, became durable.
    progress_at: Cell<Instant>,
}

/// The latest durable state, and what a restore of it has to read.
struct Position {
    state: State,
    base_index: u64,
    base_upper: Timestamp,
    segment_bytes: u64,
}

impl Writer<'_> {
    async fn run(
        &self,
        shutdown: &CancellationToken,
        report_upper: &mut impl FnMut(Timestamp) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        let mut position = self.read_position().await?;
        let ContinuousOptions { max_hold, is_single, .. } = *self.options;
        let prefix =
            (!is_single).then(|| format!("continuous-backup-{}-", self.location.compute_id()));
        let capture = Capture::start(self.lease, &position.state, max_hold, prefix);
        let capture = capture.await.map_err(StoreError)?;
        let (base_sender, base_receiver) = mpsc::channel(1);
        let write_segments = async {
            // The last request of a run that was killed can complete after this run's listing. It
            // is for the next index, so a conflict at any later one is with a live writer.
            let mut can_meet_predecessor = true;
            loop {
                let (is_last, next_at) =
                    (is_single || shutdown.is_cancelled(), Instant::now() + SEGMENT_INTERVAL);
                match self.write_segment(&capture, &mut position).await {
                    Ok(()) => can_meet_predecessor = false,
                    Err(error) if can_meet_predecessor && is_conflict(&error) => {
                        tracing::info!(%error, "continuing after that manifest");
                        (position, can_meet_predecessor) = (self.read_position().await?, false);
                        continue;
                    }
                    Err(error) => {
                        let error = require_retryable(error)?;
                        if is_single
                            || self.lease.state() == LeaseState::Fenced
                            || error.kind == ErrorKind::NotFound
                        {
                            return Err(StoreError(error).into());
                        }
                        tracing::warn!(%error, "retrying to write a segment");
                        tokio::time::sleep(RETRY_DELAY).await;
                        continue;
                    }
                }
                if report_upper(position.state.upper)?.is_break() || is_last {
                    return Ok(());
                }
                if let Err(error) =
                    self.release_history(&capture, &mut position, &base_sender).await
                {
                    tracing::warn!(%error, "leaving the history to the next segment");
                }
                shutdown.run_until_cancelled(tokio::time::sleep_until(next_at)).await;
            }
        };
        tokio::select! {
            result = write_segments => result,
            Err(error) = self.write_bases(base_receiver) => Err(error),
            Err(error) = capture.run_background_tasks() => Err(StoreError(error).into()),
        }
    }

    /// Returns once nothing has become durable for `max_hold`. The next lease holds less history.
    async fn wait_for_stall(&self) -> Error {
        let max_hold = self.options.max_hold;
        while self.progress_at.get().elapsed() < max_hold.max(self.lease.client().timeout()) {
            tokio::time::sleep(SEGMENT_INTERVAL).await;
        }
        let message = format!(
            "the backup has made no progress, and releases its holds: max_hold={max_hold:?}"
        );
        Error::new(ErrorKind::Unavailable, message)
    }

    async fn read_position(&self) -> Result<Position> {
        let (client, location, tenant) = (self.lease.client(), self.location, &self.options.tenant);
        let cluster_id = client.get_cluster_id();
        // First, since another writer may complete a base between the two listings.
        let unused_result = location.ensure_unused().await;
        let Some(base_index) = location.list_bases().await?.pop() else {
            unused_result?;
            retry_transient("find the tenant", || list_quotas(client, tenant.as_deref())).await?;
            let state = State { cluster_id, tenant: tenant.clone(), ..State::default() };
            return Ok(Position {
                state,
                base_index: 0,
                base_upper: Timestamp::MIN,
                segment_bytes: 0,
            });
        };
        let base = location.read_manifest(BASES, base_index).await?;
        self.latest_base.set(base_index);
        self.base_bytes.set(Some(base.count_part_bytes()));
        let (base_upper, mut state, mut segment_bytes) = (base.state.upper, base.state, 0);
        ensure!(
            state.cluster_id == cluster_id,
            "{location} is a backup of another cluster, so choose a new location: \
             backup_cluster_id={}, cluster_id={cluster_id}",
            state.cluster_id
        );
        ensure!(
            state.tenant == *tenant,
            "{location} is a backup of {}",
            state.tenant.map_or("the whole store".into(), |name| format!("the tenant {name:?}"))
        );
        let last_index = location.find_last_segment(base_index).await?;
        let mut segments = pin!(location.read_segments(base_index, last_index));
        while let Some(segment) = segments.try_next().await? {
            segment_bytes += segment.count_part_bytes() + SEGMENT_OVERHEAD_BYTES;
            state.apply_difference(segment.state)?;
            self.progress_at.set(Instant::now());
        }
        tracing::info!(upper = %state.upper, "resuming the backup");
        Ok(Position { state, base_index, base_upper, segment_bytes })
    }

    /// Copies the rows of `plan`, and then writes their manifest with `state`. Returns their size.
    async fn write_manifest(
        &self,
        directory: &str,
        plan: &Plan,
        state: State,
        progress_at: &Cell<Instant>,
    ) -> Result<u64> {
        self.attempt_count.update(|count| count + 1);
        let writer = format!("{}.{}", self.lease.id(), self.attempt_count.get());
        let chunks =
            plan.scan_chunks(self.lease.client()).map_err(|error| StoreError(error).into());
        let parts = write_parts(self.location, &plan.state, chunks, &writer);
        let parts = parts.inspect_ok(|_| progress_at.set(Instant::now())).try_collect().await?;
        let manifest = Manifest { state, snapshots: plan.list_snapshots(), parts };
        self.location.write_manifest(directory, &manifest).await?;
        progress_at.set(Instant::now());
        Ok(manifest.count_part_bytes())
    }

    /// Fails if the location was emptied or unmounted, since no later segment could be restored.
    async fn check_latest_base(&self) -> Result<()> {
        let (location, index) = (self.location, self.latest_base.get());
        // A newer base may have replaced it during the request.
        if location.has_base(index).await? || self.latest_base.get() != index {
            return Ok(());
        }
        let message = format!("{location} has lost the backup's latest base: index={index}");
        Err(Error::new(ErrorKind::NotFound, message).into())
    }

    async fn write_segment(&self, capture: &Capture, position: &mut Position) -> Result<()> {
        if !position.state.is_empty() {
            self.check_latest_base().await?;
        }
        let plan = capture.plan_segment(&position.state).await.map_err(StoreError)?;
        if position.state.is_empty() {
            let write = self.write_manifest(BASES, &plan, plan.state.clone(), &self.progress_at);
            self.base_bytes.set(Some(write.await?));
            position.base_upper = plan.state.upper;
        } else {
            let difference = plan.state.subtract(&position.state);
            let write = self.write_manifest(SEGMENTS, &plan, difference, &self.progress_at);
            position.segment_bytes += write.await? + SEGMENT_OVERHEAD_BYTES;
        }
        for it in plan.state.uncovered.iter().filter(|it| !position.state.uncovered.contains(it)) {
            tracing::warn!(start = %it.start, end = %it.end, it.cause, "an interval cannot be restored");
        }
        position.state = plan.state;
        Ok(())
    }

    /// Releases the history below `position`. If a base is due, that gets holds of its own first.
    async fn release_history(
        &self,
        capture: &Capture,
        position: &mut Position,
        bases: &mpsc::Sender<HeldState>,
    ) -> jovial_client::Result<()> {
        let state = &position.state;
        let is_base_due = |base_bytes: u64| {
            state.index >= position.base_index + MAX_SEGMENTS_PER_BASE
                || position.segment_bytes > base_bytes.max(self.options.min_bytes_between_bases)
                // Only a base lets earlier objects be deleted.
                || self.options.retention.is_some_and(|it| state.upper.duration_since(position.base_upper) > it)
        };
        if self.base_bytes.get().is_some_and(is_base_due) {
            let held = capture.hold_state(state).await?;
            bases.send(held).await.expect("the receiver outlives the sender");
            (position.base_index, position.base_upper, position.segment_bytes) =
                (state.index, state.upper, 0);
            self.base_bytes.set(None);
        }
        capture.confirm_segment(state).await
    }

    async fn write_bases(&self, mut requests: mpsc::Receiver<HeldState>) -> Result<Infallible> {
        while let Some(held) = requests.recv().await {
            let write = async move {
                let plan = held.plan_base(self.lease).await.map_err(StoreError)?;
                let progress_at = Cell::new(Instant::now());
                let write = self.write_manifest(BASES, &plan, plan.state.clone(), &progress_at);
                anyhow::Ok((write.await?, plan.state.index, plan.state.upper))
            };
            match write.await {
                Ok((byte_count, index, upper)) => {
                    self.latest_base.set(index);
                    if let Some(retention) = self.options.retention {
                        self.delete_before(upper - retention).await?;
                    }
                    self.base_bytes.set(Some(byte_count));
                }
                Err(error) => {
                    let error = require_retryable(error)?;
                    tracing::warn!(%error, "leaving the base to a later attempt");
                    self.base_bytes.set(Some(0));
                }
            }
        }
        std::future::pending().await
    }

    /// Deletes the objects that no restore at or above `timestamp` needs.
    async fn delete_before(&self, timestamp: Timestamp) -> Result<()> {
        let bases = self.location.list_bases().await?;
        let mut first_needed = None;
        for index in bases.into_iter().skip(1) {
            if self.location.read_manifest(BASES, index).await?.state.start > timestamp {
                break;
            }
            first_needed = Some(index);
        }
        match first_needed {
            Some(index) => self.location.delete_before(index).await,
            None => Ok(()),
        }
    }
}
