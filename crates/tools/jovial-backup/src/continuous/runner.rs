//! Runs a continuous backup under one lease after another, and decides when it has stopped or stalled.

use std::cell::Cell;
use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::{Result, ensure};
use jovial_client::{Client, Error, ErrorKind, LeaseOptions, OwnerKind, Timestamp};
use jovial_proto::control::MAX_SAVEPOINT_TTL;
use jovial_reconciler::{CancellationToken, retry_transient};
use serde::Serialize;
use tokio::time::Instant;

use super::location::BackupLocation;
use super::writer::Writer;
use crate::capture::{ScanPacing, Uncovered};

pub(super) const RETRY_DELAY: Duration = Duration::from_millis(250);
/// How long a backup that is stopping waits for its next object to become durable.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
/// For how long one segment starts copies of collections that can wait for a later one.
const MAX_COPY_DURATION: Duration = Duration::from_secs(30);

/// What a continuous backup saves, and for how long.
#[derive(Clone, Debug)]
pub struct ContinuousOptions {
    /// The only tenant to save. `None`, the default, saves the whole store.
    pub tenant: Option<String>,
    /// After each base, deletes what is not needed to restore this far back. `None`, the default,
    /// deletes nothing.
    pub retention: Option<Duration>,
    /// How long the store keeps the history for a backup that is down or falls behind. It must be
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

/// What a continuous backup has made durable.
#[derive(Clone, Debug, Serialize)]
pub struct Progress {
    /// Everything can be restored just below it.
    pub upper: Timestamp,
    /// The intervals since the previous upper that cannot be restored.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub uncovered: Vec<Uncovered>,
}

/// An error of the store, which a retry may resolve, as opposed to one of the location.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(super) struct StoreError(pub Error);

/// Returns the store's error if another attempt may succeed, and else fails with `error`.
pub(super) fn require_retryable(error: anyhow::Error) -> Result<Error> {
    let StoreError(error) = error.downcast()?;
    match error.kind {
        ErrorKind::Denied | ErrorKind::Invalid => Err(error.into()),
        _ => Ok(error),
    }
}

/// What outlasts each lease of one call of [`run_continuous_backup`].
pub(super) struct Run<'a> {
    pub location: &'a BackupLocation,
    pub options: &'a ContinuousOptions,
    pub shutdown: &'a CancellationToken,
    pub pacing: ScanPacing,
    /// The id for a backup that has none yet.
    pub backup_id: Cell<Option<u64>>,
    /// When the latest segment, or a part of the current attempt at the next one, became durable.
    pub progress_at: Cell<Instant>,
    /// The previous lease ended because the backup did not catch up.
    pub skips_history: Cell<bool>,
    /// The gaps that are not reported yet.
    pub uncovered: Cell<Vec<Uncovered>>,
}

impl Run<'_> {
    /// Returns once the backup is stopping, and has made nothing durable for `STOP_TIMEOUT`.
    async fn wait_for_stop_timeout(&self) -> Error {
        self.shutdown.cancelled().await;
        let stopped_at = Instant::now();
        while self.progress_at.get().max(stopped_at).elapsed() < STOP_TIMEOUT {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        let message = format!(
            "the backup has stopped without the commits after its last upper, because it could save \
             nothing for {STOP_TIMEOUT:?}. Repeat it to save them"
        );
        Error::new(ErrorKind::Unavailable, message)
    }
}

/// Adds to the backup at `location`, or starts it, until `shutdown`. Calls `report_progress` whenever
/// the timestamps below an upper have become durable, and stops if that breaks.
/// Needs an operator's credential.
///
/// At `shutdown` it saves what was acknowledged until then, and fails with `unavailable` if it makes no
/// progress for 10 s. A restart within `max_hold` leaves no timestamp uncovered. It outlasts outages of
/// the store. It fails if the location does, with `conflict` if another backup writes there, and with
/// `not_found` once it has saved the drop of its tenant.
pub async fn run_continuous_backup(
    client: &Client,
    location: &BackupLocation,
    options: &ContinuousOptions,
    shutdown: &CancellationToken,
    mut report_progress: impl FnMut(Progress) -> Result<ControlFlow<()>>,
) -> Result<()> {
    let max_hold = options.max_hold;
    ensure!(
        (Duration::from_secs(1)..=MAX_SAVEPOINT_TTL).contains(&max_hold),
        "the maximum hold must be 1 s to 366 days: max_hold={max_hold:?}"
    );
    let (backup_id, skips_history, uncovered) = Default::default();
    let (pacing, progress_at) =
        (ScanPacing::new(MAX_COPY_DURATION.min(max_hold / 4)), Cell::new(Instant::now()));
    let run = Run {
        location,
        options,
        shutdown,
        pacing,
        backup_id,
        progress_at,
        skips_history,
        uncovered,
    };
    let mut stop_timeout = std::pin::pin!(run.wait_for_stop_timeout());
    loop {
        let open = || client.open_lease(LeaseOptions::new(OwnerKind::Client, "continuous backup"));
        let lease = tokio::select! {
            result = retry_transient("open a lease", open) => result?,
            error = &mut stop_timeout => return Err(error.into()),
        };
        let writer = Writer::new(&lease, &run);
        let result = tokio::select! {
            result = Box::pin(writer.write_backup(&mut report_progress)) => result,
            error = &mut stop_timeout => Err(error.into()),
        };
        if let Err(error) = lease.with_timeout(CLOSE_TIMEOUT).request_close().await {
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
