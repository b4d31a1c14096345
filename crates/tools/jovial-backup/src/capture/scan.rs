//! Reads the rows of a segment.
//!
//! A copy of everything can take hours. So a segment takes only the *deferrable* snapshots that it can
//! start within its time, and leaves the others uncovered until a later one. What it has is then durable,
//! and its holds advance.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::stream::SelectAll;
use futures::{Stream, StreamExt};
use jovial_client::{
    Client, Collection, CollectionId, CollectionKind, ErrorKind, KeyRange, QueryOptions,
    ReadTarget, ReadTime, Result, Rows, Scan, Timestamp,
};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::gaps::GapBuilder;
use super::state::State;
use crate::cut::VIEWS_TABLE_NAME;

/// The store merges the targets of a read for each page, so more would make each page cost more.
const MAX_SCAN_TARGETS: usize = 128;
const MAX_CONCURRENT_SCANS: usize = 32;
/// A slower page or scan lowers the pacing, long before the client refuses it or times out.
const TARGET_LATENCY: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(250);
pub(super) const DEFERRED: &str = "was waiting for its copy";

/// A state, and the reads that lead to it.
pub(crate) struct Plan {
    pub state: State,
    /// The deferrable ones are first, in order of partition.
    tasks: Vec<CopyTask>,
    /// The number of deferrable tasks whose reads have begun.
    started_count: Cell<usize>,
    pub(super) planned_at: Instant,
}

/// Updates of one collection at one timestamp, or a part of its contents there.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub collection: CollectionId,
    pub timestamp: Timestamp,
    pub is_snapshot: bool,
    pub rows: Rows,
}

/// How much is read at a time. It follows the speed of the link and of the store.
#[derive(Debug)]
pub(crate) struct ScanPacing {
    /// For how long a segment starts deferrable snapshots.
    copy_duration: Duration,
    scan_count: Cell<usize>,
    /// The number of deferrable snapshots in one scan.
    target_count: Cell<usize>,
}

impl ScanPacing {
    pub fn new(copy_duration: Duration) -> Self {
        Self { copy_duration, scan_count: Cell::new(4), target_count: Cell::new(1) }
    }

    fn record_page(&self, is_fast: bool) {
        let adapt = |count: usize| if is_fast { count + 1 } else { count / 2 };
        self.scan_count.update(|count| adapt(count).clamp(1, MAX_CONCURRENT_SCANS));
    }

    fn record_snapshot(&self, is_fast: bool) {
        let adapt = |count: usize| if is_fast { count * 2 } else { count / 2 };
        self.target_count.update(|count| adapt(count).clamp(1, MAX_SCAN_TARGETS));
    }
}

impl Plan {
    pub(super) fn new(state: State, mut tasks: Vec<CopyTask>, planned_at: Instant) -> Self {
        tasks.sort_by_key(|task| (!task.is_deferrable, task.collection.partition()));
        Self { state, tasks, started_count: Cell::new(0), planned_at }
    }

    fn count_deferrable(&self) -> usize {
        self.tasks.partition_point(|task| task.is_deferrable)
    }

    /// Reads the chunks, in no particular order. The snapshots start first.
    pub fn scan_chunks<'a>(
        &'a self,
        client: &'a Client,
        pacing: &'a ScanPacing,
    ) -> impl Stream<Item = Result<Chunk>> + Unpin {
        let (deferrable, required) = self.tasks.split_at(self.count_deferrable());
        let (tenant, deadline) =
            (self.state.tenant.as_deref(), Instant::now() + pacing.copy_duration);
        let (mut required, mut queued) = (group_scans(required, tenant), VecDeque::new());
        let mut take_scan = move || {
            let mut remaining = &deferrable[self.started_count.get()..];
            while queued.is_empty()
                && !remaining.is_empty()
                && (remaining.len() == deferrable.len() || Instant::now() < deadline)
            {
                let tasks;
                (tasks, remaining) =
                    remaining.split_at(remaining.len().min(pacing.target_count.get()));
                self.started_count.update(|count| count + tasks.len());
                queued = group_scans(tasks, tenant);
            }
            queued.pop_front().or_else(|| required.pop_front())
        };
        let mut scans = SelectAll::new();
        futures::stream::poll_fn(move |context| {
            loop {
                while scans.len() < pacing.scan_count.get()
                    && let Some(scan) = take_scan()
                {
                    scans.push(Box::pin(scan_targets(client, pacing, scan)));
                }
                let scan_count = scans.len();
                match scans.poll_next_unpin(context) {
                    Poll::Pending | Poll::Ready(None) if scans.len() < scan_count => {}
                    poll => return poll,
                }
            }
        })
    }

    /// Completes `state` once every chunk is read. Returns the collections whose chunks start with a
    /// snapshot, which replaces all their earlier chunks, each with the timestamp of that snapshot.
    pub fn finish(&mut self) -> BTreeMap<CollectionId, Timestamp> {
        let (mut gaps, deferred) =
            (GapBuilder::default(), self.started_count.get()..self.count_deferrable());
        for id in self.tasks.drain(deferred).map(|task| task.collection.id()) {
            let collection = self.state.collections.get_mut(&id).expect("a task has a state");
            let collection = Arc::make_mut(collection);
            (collection.has_rows, collection.is_deferred) = (false, true);
            let interval = (self.state.start.max(collection.created_at), self.state.upper);
            gaps.add_gap((id, collection.get_name_at(interval.0)), interval, DEFERRED);
        }
        gaps.finish(&mut self.state.uncovered);
        let tasks = self.tasks.iter().filter(|task| task.has_snapshot);
        tasks.map(|task| (task.collection.id(), task.after)).collect()
    }
}

/// What one plan reads of one collection.
pub(super) struct CopyTask {
    /// The handle of a source has its history version.
    pub collection: Collection,
    /// Whether the contents at `after` are copied too.
    pub has_snapshot: bool,
    /// A later segment may take the snapshot instead.
    pub is_deferrable: bool,
    /// The updates above `after` and below `upper` are copied.
    pub after: Timestamp,
    pub upper: Timestamp,
    pub last_write: Timestamp,
}

/// What the collections of one read have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ScanBounds {
    /// `None` for a snapshot.
    after: Option<Timestamp>,
    timestamp: Timestamp,
    is_source: bool,
}

fn group_scans(
    tasks: &[CopyTask],
    tenant: Option<&str>,
) -> VecDeque<(ScanBounds, Vec<ReadTarget>)> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for task in tasks {
        let collection = &task.collection;
        let is_source = collection.kind() == CollectionKind::Source;
        let range = match tenant.filter(|_| collection.name() == VIEWS_TABLE_NAME) {
            // A definition's key is the view's name, and `0` follows `/`.
            Some(tenant) => KeyRange::new(format!("{tenant}/"), format!("{tenant}0")),
            None => KeyRange::all(),
        };
        let has_snapshot = task.has_snapshot && (is_source || task.last_write > Timestamp::MIN);
        let has_updates = task.last_write > task.after && task.upper > task.after.next();
        let scans = [
            has_snapshot.then_some((None, task.after)),
            has_updates.then_some((Some(task.after), task.upper.previous())),
        ];
        for (after, timestamp) in scans.into_iter().flatten() {
            let key = (ScanBounds { after, timestamp, is_source }, collection.partition());
            groups.entry(key).or_default().push(ReadTarget::range(collection, range.clone()));
        }
    }
    let batches = groups.iter().flat_map(|((bounds, _), targets)| {
        targets.chunks(MAX_SCAN_TARGETS).map(|batch| (*bounds, batch.to_vec()))
    });
    batches.collect()
}

/// Repeats a read that fails before its first page, for up to the client's timeout.
async fn start_scan(
    client: &Client,
    pacing: &ScanPacing,
    ScanBounds { after, timestamp, is_source }: ScanBounds,
    targets: &[ReadTarget],
) -> Result<Scan> {
    let options = QueryOptions {
        can_split_counts: true,
        can_read_gaps: is_source,
        ..QueryOptions::default()
    };
    let (time, mut deadline) = (ReadTime::At(timestamp), None);
    loop {
        let started_at = Instant::now();
        let result = match after {
            Some(after) => client.scan_updates_with(targets, after, time, options).await,
            None => client.scan_with(targets, time, options).await,
        };
        pacing.record_page(result.is_ok() && started_at.elapsed() < TARGET_LATENCY);
        match result {
            Err(error)
                if matches!(error.kind, ErrorKind::Overloaded | ErrorKind::Unavailable)
                    && Instant::now()
                        < *deadline.get_or_insert(Instant::now() + client.timeout()) =>
            {
                tokio::time::sleep(error.get_retry_delay().unwrap_or(RETRY_DELAY)).await
            }
            result => return result,
        }
    }
}

fn scan_targets(
    client: &Client,
    pacing: &ScanPacing,
    (bounds, targets): (ScanBounds, Vec<ReadTarget>),
) -> impl Stream<Item = Result<Chunk>> {
    let (is_snapshot, started_at) = (bounds.after.is_none(), Instant::now());
    futures::stream::try_unfold(
        (None, targets),
        move |(scan, targets): (Option<Scan>, _)| async move {
            let mut scan = match scan {
                Some(scan) => scan,
                None => start_scan(client, pacing, bounds, &targets).await?,
            };
            let chunk = scan.next_chunk().await.inspect_err(|_| pacing.record_page(false))?;
            let Some(chunk) = chunk else {
                if is_snapshot {
                    pacing.record_snapshot(started_at.elapsed() < TARGET_LATENCY);
                }
                return Ok(None);
            };
            let collection = targets[chunk.target_index as usize].collection.id();
            let chunk =
                Chunk { collection, timestamp: chunk.timestamp, is_snapshot, rows: chunk.rows };
            Ok(Some((chunk, (Some(scan), targets))))
        },
    )
}
