//! The listen to the inputs of a view, and its pace.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use jovial_client::{
    BufferPool, Client, Collection, CollectionKind, Error, ErrorKind, FrontierOptions, HoldMode,
    Lease, Listen, ListenBatch, ListenOptions, ListenStart, ReadHold, ReadTarget, ReadTime, Result,
    Timestamp,
};
use tokio::time::Instant;

use crate::retry_transient;

/// How often the upper of a view advances while its inputs have no updates and no read waits.
pub(super) const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

/// A view of a busy input waits between batches for this multiple of the time that an append takes,
/// so views ask less of a store that is slower.
const BATCH_INTERVAL_PER_APPEND_LATENCY: u32 = 4;
pub(super) const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(250);

/// Below the default retention, so the hold costs little and does not delay compaction.
const DOWNGRADE_INTERVAL: Duration = Duration::from_secs(3);

pub(super) struct ViewInputs {
    client: Client,
    snapshot_timestamp: Timestamp,
    listen: Listen,
    /// The sources that may be behind another input.
    sources: Vec<Collection>,
    /// The uppers of `sources` are known to be above this.
    passed_timestamp: Option<Timestamp>,
    /// The timestamps that reads of the output wait for.
    awaited_timestamps: BoxStream<'static, Result<Timestamp>>,
    /// The highest of those so far.
    awaited_timestamp: Option<Timestamp>,
    /// The upper of the previous batch, unless that had only a part of the updates at its upper.
    complete_upper: Option<Timestamp>,
    /// Lets the view survive a slow rebuild or a store outage while it has no controller.
    hold: ReadHold,
    downgraded_at: Instant,
    /// Follows the quicker appends, so that one failover does not slow the view.
    append_latency: Duration,
}

impl ViewInputs {
    /// Starts with the contents of `collections` at `timestamp`, or else at the latest time, for the
    /// view `output`. The first batch waits for that one timestamp, however far an input lags.
    pub async fn open(
        lease: &Lease,
        collections: &[Collection],
        timestamp: Option<Timestamp>,
        output: &Collection,
        pool: Option<BufferPool>,
    ) -> Result<Self> {
        let (snapshot_timestamp, hold) = match timestamp {
            Some(timestamp) => (timestamp, hold_inputs(lease, collections, timestamp).await?),
            None => hold_latest_timestamp(lease, collections).await?,
        };
        let versioned = lease.client().attach_history_versions(collections, snapshot_timestamp);
        let targets = Vec::from_iter(versioned.await?.iter().map(ReadTarget::all));
        let start = ListenStart::Snapshot(ReadTime::At(snapshot_timestamp));
        let options = ListenOptions {
            progress_interval: PROGRESS_INTERVAL,
            is_held: false,
            // An upper ahead of the present could not be taken back after a drop or a recovery.
            stops_at_present: true,
            ..ListenOptions::default()
        };
        let may_lag =
            |it: &&Collection| collections.len() > 1 && it.kind() == CollectionKind::Source;
        Ok(Self {
            sources: collections.iter().filter(may_lag).cloned().collect(),
            passed_timestamp: None,
            listen: lease.listen_with_pool(&targets, start, options, pool).await?,
            client: lease.client().clone(),
            awaited_timestamps: follow_readers(lease.client().clone(), output.clone()),
            snapshot_timestamp,
            awaited_timestamp: None,
            complete_upper: None,
            hold,
            downgraded_at: Instant::now(),
            append_latency: Duration::ZERO,
        })
    }

    pub fn snapshot_timestamp(&self) -> Timestamp {
        self.snapshot_timestamp
    }

    /// Returns the next batch. The caller must have finished with the previous one.
    pub async fn next_batch(&mut self) -> Result<ListenBatch> {
        if let Some(upper) = self.complete_upper
            && self.downgraded_at.elapsed() >= DOWNGRADE_INTERVAL
        {
            self.downgraded_at = Instant::now();
            self.hold.downgrade_all(upper.previous());
        }
        let batch = loop {
            tokio::select! {
                biased;
                batch = self.listen.next_batch() => break batch?,
                Some(timestamp) = self.awaited_timestamps.next() => self.request_progress(timestamp?),
            }
        };
        if let Some(chunk) = batch.updates.last().filter(|chunk| chunk.timestamp >= batch.upper) {
            self.wait_for_sources(chunk.timestamp).await?;
        }
        let is_complete = batch.upper > self.snapshot_timestamp
            && batch.updates.last().is_none_or(|chunk| chunk.timestamp < batch.upper);
        self.complete_upper = is_complete.then_some(batch.upper);
        Ok(batch)
    }

    /// Waits until every source has passed `timestamp`. With a part of that timestamp, the dataflow
    /// would keep memory for which other views wait, and one of those may be the source.
    async fn wait_for_sources(&mut self, timestamp: Timestamp) -> Result<()> {
        if self.sources.is_empty() || self.passed_timestamp >= Some(timestamp) {
            return Ok(());
        }
        let describe = || self.client.describe_collections(&self.sources);
        let descriptions = retry_transient("describe the inputs", describe).await?;
        if descriptions.iter().any(|it| it.upper <= timestamp) {
            let client = self.client.with_timeout(Duration::MAX);
            let frontiers = client.watch_frontiers(&self.sources, FrontierOptions::default());
            for source in &self.sources {
                frontiers.wait_for_upper(source, timestamp).await?;
            }
        }
        self.passed_timestamp = Some(timestamp);
        Ok(())
    }

    /// Going on to the present also serves the reads that have arrived since.
    pub fn request_progress(&mut self, awaited: Timestamp) {
        self.awaited_timestamp = self.awaited_timestamp.max(Some(awaited));
        if self.complete_upper.is_none_or(|upper| upper <= awaited) {
            self.listen.request_progress(awaited.max(self.client.estimate_timestamp()));
        }
    }

    /// Returns whether a read is known to wait for the output to pass `upper`.
    pub fn has_reader_at(&self, upper: Timestamp) -> bool {
        self.awaited_timestamp >= Some(upper)
    }

    pub fn record_append_latency(&mut self, sample: Duration) {
        self.append_latency = sample.min((self.append_latency * 7 + sample) / 8);
        let interval = self.append_latency * BATCH_INTERVAL_PER_APPEND_LATENCY;
        self.listen.set_min_poll_interval(interval.min(MAX_BATCH_INTERVAL));
    }
}

async fn hold_inputs(lease: &Lease, inputs: &[Collection], since: Timestamp) -> Result<ReadHold> {
    let sinces: Vec<_> = inputs.iter().map(|input| (input.clone(), since)).collect();
    lease.acquire_holds(&sinces, HoldMode::Skippable).await
}

/// Fails with `compacted` if the present is in a gap of an input.
async fn hold_latest_timestamp(
    lease: &Lease,
    inputs: &[Collection],
) -> Result<(Timestamp, ReadHold)> {
    let latest = lease.client().get_timestamp().await?;
    let hold = hold_inputs(lease, inputs, latest).await?;
    let granted = hold.list_sinces().into_iter().map(|(_, since)| since).fold(latest, Ord::max);
    if granted > latest && granted > lease.client().get_timestamp().await? {
        let message = format!("an input has a gap at the present: gap_end={granted}");
        return Err(Error::new(ErrorKind::Compacted, message));
    }
    Ok((granted, hold))
}

/// Asks for the next timestamp only when polled, so never while the view appends.
fn follow_readers(client: Client, output: Collection) -> BoxStream<'static, Result<Timestamp>> {
    let wait_for_reader = async |(client, output, above): (Client, Collection, _)| {
        let timestamp = client.wait_for_reader(&output, above).await?;
        Ok(Some((timestamp, (client, output, timestamp))))
    };
    futures::stream::try_unfold((client, output, Timestamp::MIN), wait_for_reader).boxed()
}
