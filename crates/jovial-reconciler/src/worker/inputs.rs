//! The listen to the inputs of a view, and its pace.
//!
//! All views of a worker may get input at once, so a listen begins with small buffers. When it ends
//! before a larger result, the view reserves memory, and continues with another listen.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use jovial_client::{
    Client, Collection, CollectionKind, Error, ErrorKind, FrontierOptions, HoldMode, Lease, Listen,
    ListenBatch, ListenOptions, ListenStart, ReadHold, ReadTarget, ReadTime, Result, Timestamp,
};
use tokio::time::Instant;

use super::dataflow_thread::DataflowThread;
use crate::retry_transient;

/// How often the upper of a view advances while its inputs have no updates and no read waits.
pub(super) const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

/// A view of a busy input waits between batches for this multiple of the time that an append takes,
/// so views ask less of a store that is slower.
const BATCH_INTERVAL_PER_APPEND_LATENCY: u32 = 4;
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(250);

/// Below the default retention, so the hold costs little and does not delay compaction.
const DOWNGRADE_INTERVAL: Duration = Duration::from_secs(3);

/// The most that a view fetches from all partitions at once without a reservation.
pub(super) const SMALL_RESULT_BYTES: u32 = 64 << 10;
/// A page that ends with the largest row, and the copies of that row in its cursor.
const PAGE_BUFFER_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum BufferReservation {
    None,
    /// It ends with the next progress.
    Batch,
    Lasting,
}

pub(super) struct ViewInputs {
    client: Client,
    lease: Lease,
    targets: Vec<ReadTarget>,
    options: ListenOptions,
    snapshot_timestamp: Timestamp,
    listen: Listen,
    reservation: BufferReservation,
    /// The highest timestamp that progress was requested through.
    required_timestamp: Timestamp,
    /// The sources that may be behind another input.
    sources: Vec<Collection>,
    /// The uppers of `sources` are known to be above this.
    passed_timestamp: Option<Timestamp>,
    /// The timestamps that reads of the output wait for.
    awaited_timestamps: BoxStream<'static, Result<Timestamp>>,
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
    ) -> Result<Self> {
        let (snapshot_timestamp, hold) = match timestamp {
            Some(timestamp) => (timestamp, hold_inputs(lease, collections, timestamp).await?),
            None => hold_latest_timestamp(lease, collections).await?,
        };
        let targets: Vec<_> = collections.iter().map(ReadTarget::all).collect();
        let start = ListenStart::Snapshot(ReadTime::At(snapshot_timestamp));
        let descriptions = lease.client().describe_collections(collections).await?;
        let options = ListenOptions {
            history_version: descriptions.iter().map(|it| it.history_version).max(),
            progress_interval: PROGRESS_INTERVAL,
            is_held: false,
            // An upper ahead of the present could not be taken back after a drop or a recovery.
            stops_at_present: true,
            max_result_bytes: Some(SMALL_RESULT_BYTES / count_partitions(&targets) as u32),
            ..ListenOptions::default()
        };
        let may_lag =
            |it: &&Collection| collections.len() > 1 && it.kind() == CollectionKind::Source;
        Ok(Self {
            sources: collections.iter().filter(may_lag).cloned().collect(),
            passed_timestamp: None,
            listen: lease.listen_with(&targets, start, options).await?,
            client: lease.client().clone(),
            lease: lease.clone(),
            targets,
            options,
            reservation: BufferReservation::None,
            required_timestamp: Timestamp::MIN,
            awaited_timestamps: follow_readers(lease.client().clone(), output.clone()),
            snapshot_timestamp,
            complete_upper: None,
            hold,
            downgraded_at: Instant::now(),
            append_latency: Duration::ZERO,
        })
    }

    pub fn snapshot_timestamp(&self) -> Timestamp {
        self.snapshot_timestamp
    }

    /// Returns the next batch. The caller must have finished with the previous one. A batch whose
    /// reservation would end at `split_point` ends there too.
    pub async fn next_batch(
        &mut self,
        dataflow: &mut DataflowThread,
        split_point: Timestamp,
    ) -> Result<ListenBatch> {
        if let Some(upper) = self.complete_upper
            && self.downgraded_at.elapsed() >= DOWNGRADE_INTERVAL
        {
            self.downgraded_at = Instant::now();
            self.hold.downgrade_all(upper.previous());
        }
        let mut batch = loop {
            let result = tokio::select! {
                biased;
                result = self.listen.next_batch() => result,
                Some(timestamp) = self.awaited_timestamps.next(),
                    if self.reservation != BufferReservation::Batch =>
                {
                    self.request_progress(timestamp?);
                    continue;
                }
            };
            match result {
                Err(error)
                    if error.kind == ErrorKind::Overloaded
                        && self.reservation == BufferReservation::None =>
                {
                    self.reserve_buffers(dataflow).await?;
                }
                result => break result?,
            }
        };
        if let Some(chunk) = batch.updates.last().filter(|chunk| chunk.timestamp >= batch.upper) {
            self.wait_for_sources(chunk.timestamp).await?;
        }
        let is_complete = batch.upper > self.snapshot_timestamp
            && batch.updates.last().is_none_or(|chunk| chunk.timestamp < batch.upper);
        self.complete_upper = is_complete.then_some(batch.upper);
        if is_complete && self.reservation == BufferReservation::Batch {
            batch.updates.retain(|chunk| chunk.timestamp < split_point);
            batch.upper = batch.upper.min(split_point);
            self.complete_upper = Some(batch.upper);
            self.replace_listen(BufferReservation::None).await?;
        }
        Ok(batch)
    }

    /// Continues after a listen without a reservation has ended before a large result.
    async fn reserve_buffers(&mut self, dataflow: &mut DataflowThread) -> Result<()> {
        if let Some(upper) = self.complete_upper {
            self.wait_for_sources(upper).await?;
        }
        // A snapshot has two more pages. Prefetched pages share the copies of one cursor.
        let partition_count = count_partitions(&self.targets);
        let batch_bytes = (partition_count + 2) * PAGE_BUFFER_BYTES;
        let lasting_bytes = (3 * partition_count + 1) * PAGE_BUFFER_BYTES;
        let reservation = match dataflow.reserve_input_buffers(lasting_bytes, batch_bytes).await? {
            true => BufferReservation::Lasting,
            false => BufferReservation::Batch,
        };
        self.replace_listen(reservation).await
    }

    /// The previous batch, if there is one, must be complete.
    async fn replace_listen(&mut self, reservation: BufferReservation) -> Result<()> {
        let snapshot = ListenStart::Snapshot(ReadTime::At(self.snapshot_timestamp));
        let start = self.complete_upper.map_or(snapshot, ListenStart::From);
        let mut options = self.options;
        options.max_result_bytes.take_if(|_| reservation != BufferReservation::None);
        options.prefetches = reservation != BufferReservation::Batch;
        let open_listen = || self.lease.listen_with(&self.targets, start, options);
        self.listen = retry_transient("listen to the inputs", open_listen).await?;
        self.reservation = reservation;
        // A timestamp in the future would delay the batch, and so the views that wait for its memory.
        if reservation != BufferReservation::Batch {
            self.listen.request_progress(self.required_timestamp);
        }
        Ok(())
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
    fn request_progress(&mut self, awaited: Timestamp) {
        if self.complete_upper.is_none_or(|upper| upper <= awaited) {
            let timestamp = awaited.max(self.client.estimate_timestamp());
            self.required_timestamp = self.required_timestamp.max(timestamp);
            self.listen.request_progress(timestamp);
        }
    }

    pub fn record_append_latency(&mut self, sample: Duration) {
        self.append_latency = sample.min((self.append_latency * 7 + sample) / 8);
        let interval = self.append_latency * BATCH_INTERVAL_PER_APPEND_LATENCY;
        self.listen.set_min_poll_interval(interval.min(MAX_BATCH_INTERVAL));
    }
}

fn count_partitions(targets: &[ReadTarget]) -> usize {
    BTreeSet::from_iter(targets.iter().map(|target| target.collection.partition())).len()
}

/// If `timestamp` is in a past gap of one of `inputs`, returns the end of their last past gap. Each
/// gap costs a rebuild of the view's state, so a view that stopped at every one might never catch up.
pub(super) async fn find_gap_end(
    client: &Client,
    inputs: &[Collection],
    timestamp: Timestamp,
) -> Result<Option<Timestamp>> {
    let descriptions = client.describe_collections(inputs).await?;
    let present = client.get_timestamp().await?;
    let gaps = descriptions.iter().flat_map(|it| &it.gaps).filter(|(_, end)| *end <= present);
    let is_in_gap = gaps.clone().any(|&(start, end)| (start..end).contains(&timestamp));
    Ok(gaps.map(|(_, end)| *end).max().filter(|_| is_in_gap))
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
