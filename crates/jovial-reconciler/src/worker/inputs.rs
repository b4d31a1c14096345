//! The listen to the inputs of a view.

use std::time::{Duration, Instant};

use jovial_client::{
    Collection, Lease, Listen, ListenBatch, ListenOptions, ListenStart, ReadHold, ReadTarget,
    ReadTime, Result, Timestamp,
};
use tokio::sync::watch;

use crate::Assignment;

/// A view of a busy input reads and appends at most this often, which bounds its cost to the store.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(40);

/// Below the default retention, so the hold costs little and does not delay compaction.
const DOWNGRADE_INTERVAL: Duration = Duration::from_secs(3);

pub(super) struct ViewInputs {
    lease: Lease,
    targets: Vec<ReadTarget>,
    assignment: watch::Receiver<Assignment>,
    snapshot_timestamp: Timestamp,
    listen: Listen,
    /// The interval that `listen` was opened with.
    progress_interval_ms: u64,
    /// The upper of the previous batch, unless that had only a part of the updates at its upper.
    complete_upper: Option<Timestamp>,
    /// Lets the view survive a slow rebuild or a store outage while it has no controller.
    hold: ReadHold,
    downgraded_at: Instant,
}

impl ViewInputs {
    /// Starts with the contents of `collections` at `time`.
    pub async fn open(
        lease: &Lease,
        collections: &[Collection],
        time: ReadTime,
        assignment: watch::Receiver<Assignment>,
    ) -> Result<Self> {
        let (snapshot_timestamp, hold) = lease.hold_timestamp(collections, time).await?;
        let targets: Vec<_> = collections.iter().map(ReadTarget::all).collect();
        let start = ListenStart::Snapshot(ReadTime::At(snapshot_timestamp));
        let progress_interval_ms = assignment.borrow().progress_interval_ms;
        Ok(Self {
            listen: lease
                .listen_with(&targets, start, create_options(progress_interval_ms))
                .await?,
            lease: lease.clone(),
            targets,
            assignment,
            snapshot_timestamp,
            progress_interval_ms,
            complete_upper: None,
            hold,
            downgraded_at: Instant::now(),
        })
    }

    pub fn snapshot_timestamp(&self) -> Timestamp {
        self.snapshot_timestamp
    }

    /// Returns the next batch. The caller must have finished with the previous one.
    pub async fn next_batch(&mut self) -> Result<ListenBatch> {
        if let Some(upper) = self.complete_upper {
            if self.downgraded_at.elapsed() >= DOWNGRADE_INTERVAL {
                self.downgraded_at = Instant::now();
                self.hold.downgrade_all(upper.previous());
            }
            let interval_ms = self.assignment.borrow().progress_interval_ms;
            if interval_ms != std::mem::replace(&mut self.progress_interval_ms, interval_ms) {
                let (start, options) =
                    (ListenStart::After(upper.previous()), create_options(interval_ms));
                self.listen = self.lease.listen_with(&self.targets, start, options).await?;
            }
        }
        let batch = self.listen.next_batch().await?;
        let is_complete = batch.upper > self.snapshot_timestamp
            && batch.updates.last().is_none_or(|chunk| chunk.timestamp < batch.upper);
        self.complete_upper = is_complete.then_some(batch.upper);
        Ok(batch)
    }
}

fn create_options(progress_interval_ms: u64) -> ListenOptions {
    ListenOptions {
        progress_interval: Duration::from_millis(progress_interval_ms),
        min_poll_interval: MIN_BATCH_INTERVAL,
        is_held: false,
    }
}
