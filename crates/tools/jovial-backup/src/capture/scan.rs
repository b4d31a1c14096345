//! Reads the rows of a segment.

use std::collections::BTreeMap;

use futures::{Stream, StreamExt};
use jovial_client::{
    Client, Collection, CollectionId, CollectionKind, KeyRange, QueryOptions, ReadTarget, ReadTime,
    Result, Rows, Scan, Timestamp,
};
use serde::{Deserialize, Serialize};

use super::state::State;
use crate::cut::VIEWS_TABLE_NAME;

/// The store merges the targets of a read for each page, so more would make each page cost more.
const MAX_SCAN_TARGETS: usize = 128;
const CONCURRENT_SCAN_COUNT: usize = 32;

/// A state, and the reads that lead to it.
pub(crate) struct Plan {
    pub state: State,
    pub(super) tasks: Vec<CopyTask>,
}

/// Updates of one collection at one timestamp, or a part of its contents there.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub collection: CollectionId,
    pub timestamp: Timestamp,
    pub is_snapshot: bool,
    pub rows: Rows,
}

impl Plan {
    /// Returns the collections whose chunks start with a snapshot, which replaces all their earlier
    /// chunks, each with the timestamp of that snapshot.
    pub fn list_snapshots(&self) -> BTreeMap<CollectionId, Timestamp> {
        let tasks = self.tasks.iter().filter(|task| task.has_snapshot);
        tasks.map(|task| (task.collection.id(), task.after)).collect()
    }

    /// Reads the chunks, in no particular order.
    pub fn scan_chunks(&self, client: &Client) -> impl Stream<Item = Result<Chunk>> + Unpin {
        let scans = futures::stream::iter(group_scans(&self.tasks, self.state.tenant.as_deref()));
        scans.flat_map_unordered(CONCURRENT_SCAN_COUNT, |scan| Box::pin(scan_targets(client, scan)))
    }
}

/// What one plan reads of one collection.
pub(super) struct CopyTask {
    /// The handle of a source has its history version.
    pub collection: Collection,
    /// Whether the contents at `after` are copied too.
    pub has_snapshot: bool,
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

fn group_scans(tasks: &[CopyTask], tenant: Option<&str>) -> Vec<(ScanBounds, Vec<ReadTarget>)> {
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

fn scan_targets(
    client: &Client,
    (bounds, targets): (ScanBounds, Vec<ReadTarget>),
) -> impl Stream<Item = Result<Chunk>> {
    let ScanBounds { after, timestamp, is_source } = bounds;
    let options = QueryOptions {
        can_split_counts: true,
        can_read_gaps: is_source,
        ..QueryOptions::default()
    };
    let time = ReadTime::At(timestamp);
    futures::stream::try_unfold(
        (None, targets),
        move |(scan, targets): (Option<Scan>, _)| async move {
            let mut scan = match (scan, after) {
                (Some(scan), _) => scan,
                (None, Some(after)) => {
                    client.scan_updates_with(&targets, after, time, options).await?
                }
                (None, None) => client.scan_with(&targets, time, options).await?,
            };
            let Some(chunk) = scan.next_chunk().await? else { return Ok(None) };
            let chunk = Chunk {
                collection: targets[chunk.target_index as usize].collection.id(),
                timestamp: chunk.timestamp,
                is_snapshot: after.is_none(),
                rows: chunk.rows,
            };
            Ok(Some((chunk, (Some(scan), targets))))
        },
    )
}
