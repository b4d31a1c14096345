//! Finds the state of the store at the end of a segment, and the rows to copy for it.
//!
//! The timestamp is chosen first. Then the catalog's changes are read, and each collection is
//! described once its partition has closed the timestamp, so whatever the plan has not seen is
//! stamped above it. Whatever is already gone makes an interval *uncovered*, never inexact.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use jovial_client::{
    Client, Collection, CollectionDescription, CollectionId, CollectionKind, Error, ErrorKind,
    Result, Timestamp,
};
use jovial_reconciler::read_view_origins;
use tokio::time::Instant;

use super::Capture;
use super::gaps::GapBuilder;
use super::holds::CaptureHolds;
use super::scan::{CopyTask, Plan};
use super::state::{CollectionState, State};
use crate::backup::{find_last_readable, skip_gaps};
use crate::cut::VIEWS_TABLE_NAME;
use crate::idempotency::has_idempotency_name;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const LOST_HISTORY: &str = "was compacted, or lost in a recovery, before the backup read it";

pub(super) struct Planner<'a> {
    pub client: &'a Client,
    pub capture: &'a Capture,
    pub state: State,
    pub gaps: GapBuilder,
    /// The last timestamp of the segment.
    timestamp: Timestamp,
    deadline: Instant,
}

/// Plans the segment after `previous`. If that has an upper of `MIN`, plans the first base.
pub(super) async fn plan_segment(capture: &Capture, previous: &State) -> Result<Plan> {
    let (client, mut state, mut entries) = (capture.lease.client(), previous.clone(), Vec::new());
    let is_first = previous.is_empty();
    if is_first {
        (state.catalog_version, entries) = state.pending_renames.list_entries(client, None).await?;
    }
    let timestamp = client.get_timestamp().await?.max(previous.upper);
    (state.index, state.start) =
        if is_first { (0, timestamp) } else { (state.index + 1, state.upper) };
    state.upper = timestamp.next();
    let planned_at = capture.record_clocks(previous, &mut state);
    let logged_after = capture.get_logged_after().await;
    state.has_change_logs =
        logged_after.is_some_and(|it| previous.has_change_logs || it <= state.start);
    state.forget_before_start();
    let (gaps, deadline) = (GapBuilder::default(), Instant::now() + client.timeout());
    let mut planner = Planner { client, capture, state, gaps, timestamp, deadline };
    planner.apply_entries(&entries);
    let has_listed = planner.read_catalog().await?;
    if is_first || planner.state.catalog_version != previous.catalog_version {
        planner.read_tenants().await?;
    }
    if capture.is_resuming() {
        planner.read_missing_tenant_ids().await?;
    }
    let collections = planner.hold_collections().await?;
    // One collection of each partition tells cheaply when the others are likely to be ready.
    let samples = BTreeMap::from_iter(collections.iter().map(|it| (it.partition(), it)));
    planner.describe_when_closed(samples.into_values().cloned().collect()).await?;
    let described = planner.describe_when_closed(collections).await?;
    if let Some((_, views)) = described.iter().find(|(it, _)| it.name() == VIEWS_TABLE_NAME) {
        planner.hold_foreign_inputs(views).await?;
        // A view keeps an origin until it is deleted, so the present ones cover the segment.
        if views.last_write >= planner.state.start || capture.is_resuming() {
            let mut origins = read_view_origins(client).await?;
            origins.retain(|id, _| planner.state.collections.contains_key(id));
            planner.state.view_origins.extend(origins);
        }
    }
    planner.read_foreign_drops().await?;
    planner.read_origins(&described).await?;
    planner.mark_partial_restores(&described).await?;
    if !planner.state.has_change_logs {
        planner.read_cached_metadata(&described).await?;
    }
    let mut tasks = Vec::new();
    for (collection, description) in described {
        let id = collection.id();
        let known = Arc::clone(&planner.state.collections[&id]);
        if (known.created_at, known.dropped_at) != (description.created_at, description.dropped_at)
        {
            let state = planner.get_mut(id);
            (state.created_at, state.dropped_at) = (description.created_at, description.dropped_at);
        }
        if description.dropped_at.is_some_and(|it| it < planner.state.start) {
            continue;
        }
        if planner.state.has_change_logs {
            planner.apply_change_log(id, &description, has_listed);
        }
        planner.apply_revisions(id, &description);
        tasks.extend(planner.plan_copy(collection, &description));
    }
    let Planner { mut state, gaps, .. } = planner;
    gaps.finish(&mut state.uncovered);
    Ok(Plan::new(state, tasks, planned_at))
}

impl Planner<'_> {
    pub fn get_mut(&mut self, id: CollectionId) -> &mut CollectionState {
        Arc::make_mut(self.state.collections.get_mut(&id).expect("the state has the collection"))
    }

    /// Marks the timestamps below `end` at which the collection `id` may have existed.
    pub fn mark_uncovered(&mut self, id: CollectionId, end: Timestamp, problem: &'static str) {
        let collection = &self.state.collections[&id];
        let start = collection.created_at.max(self.state.start);
        let end = collection.dropped_at.map_or(end, |it| it.next().min(end));
        self.gaps.add_gap((id, collection.get_name_at(start)), (start, end), problem);
    }

    pub async fn wait_to_retry(&self, obstacle: impl FnOnce() -> String) -> Result<()> {
        if Instant::now() >= self.deadline {
            return Err(Error::new(ErrorKind::Unavailable, format!("timed out: {}", obstacle())));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        Ok(())
    }

    /// Returns the collections of the state that still exist. They are held, except for a dropped source
    /// that has no readable time.
    async fn hold_collections(&mut self) -> Result<Vec<Collection>> {
        let holds = &self.capture.holds;
        let mut unknown = Vec::from_iter(holds.list_collections().await.into_keys());
        unknown.retain(|id| !self.state.collections.contains_key(id));
        if !unknown.is_empty() {
            // Either it is newer than the changes, or a listing has omitted it because it is dropped.
            let entries = self.client.get_catalog_entries(&unknown).await?.into_iter().flatten();
            self.apply_entries(&Vec::from_iter(entries.filter(|entry| entry.is_dropped)));
        }
        let ids = Vec::from_iter(self.state.collections.keys().copied());
        holds.add_collections(ids.clone()).await?;
        let mut found = holds.list_collections().await;
        let unheld = Vec::from_iter(ids.iter().copied().filter(|id| !found.contains_key(id)));
        if !unheld.is_empty() {
            let unheld = self.client.find_collections(&unheld).await?.into_iter().flatten();
            let sources = Vec::from_iter(unheld.filter(|it| it.kind() == CollectionKind::Source));
            let descriptions = self.client.describe_changes(&sources, None).await?;
            let existing = sources.into_iter().zip(descriptions).filter(|(_, it)| it.is_some());
            found.extend(existing.map(|(source, _)| (source.id(), source)));
        }
        let deleted = Vec::from_iter(ids.iter().filter(|id| !found.contains_key(id)));
        if !deleted.is_empty() {
            // Its drop may not be published yet.
            self.client.wait_for_catalog_version(self.state.catalog_version).await?;
            let end = self.client.get_timestamp().await?.next();
            for id in deleted {
                self.mark_uncovered(*id, end, "was dropped and deleted before the backup held it");
                self.get_mut(*id).dropped_at = Some(Timestamp::MIN);
            }
        }
        Ok(ids.iter().filter_map(|id| found.remove(id)).collect())
    }

    /// Describes each collection after everything at or below the timestamp is applied to it.
    async fn describe_when_closed(
        &self,
        mut collections: Vec<Collection>,
    ) -> Result<Vec<(Collection, CollectionDescription)>> {
        let changes_after = self.state.has_change_logs.then_some(self.state.start);
        let mut described = Vec::with_capacity(collections.len());
        loop {
            let descriptions = self.client.describe_changes(&collections, changes_after).await?;
            for (collection, it) in std::mem::take(&mut collections).into_iter().zip(descriptions) {
                let it = it.ok_or_else(|| {
                    Error::new(ErrorKind::NotFound, format!("collection {collection} was deleted"))
                })?;
                let last = it.dropped_at.unwrap_or(Timestamp::MAX).min(self.timestamp);
                let is_decided = collection.kind() == CollectionKind::Source || it.upper > last;
                let is_published = it.created_at < Timestamp::MAX || it.dropped_at.is_some();
                if it.closed >= self.timestamp && is_decided && is_published {
                    described.push((collection, it));
                } else {
                    collections.push(collection);
                }
            }
            let Some(behind) = collections.first() else { return Ok(described) };
            self.wait_to_retry(|| format!("{behind} has not reached {}", self.timestamp)).await?;
        }
    }

    /// Records the origin of each table that has begun a history or has been renamed. The first segment
    /// of a capture records all, since an older release may have written them without some fields.
    async fn read_origins(
        &mut self,
        described: &[(Collection, CollectionDescription)],
    ) -> Result<()> {
        let is_first = self.capture.confirmed_at.get().is_none();
        let changed = described.iter().filter(|(collection, it)| {
            let known = &self.state.collections[&collection.id()];
            collection.kind() == CollectionKind::Table
                && (is_first
                    || (known.history_version, known.created_at)
                        != (it.history_version, it.created_at)
                    || known.origin.is_some_and(|origin| origin.name_version != it.name_version))
        });
        let changed = Vec::from_iter(changed.map(|(table, description)| (table, description)));
        for origin in self.client.find_origins(changed).await? {
            if self.state.collections[&origin.id].origin != Some(origin) {
                self.get_mut(origin.id).origin = Some(origin);
            }
        }
        Ok(())
    }

    /// Updates the state of `collection`, and returns what to copy of it.
    fn plan_copy(
        &mut self,
        collection: Collection,
        it: &CollectionDescription,
    ) -> Option<CopyTask> {
        let (id, start, timestamp) = (collection.id(), self.state.start, self.timestamp);
        let is_source = collection.kind() == CollectionKind::Source;
        let previous = Arc::clone(&self.state.collections[&id]);
        let (saved_upper, upper) = match is_source {
            true => (self.state.source_uppers.get(&id).copied().unwrap_or_default(), it.upper),
            false => (start, it.dropped_at.unwrap_or(timestamp).min(timestamp).next()),
        };
        // A source's gaps are saved with the updates in them, since its writer continues from those.
        let table_gaps = it.gaps.iter().filter(|(gap_start, _)| !is_source && *gap_start < upper);
        let gap_end = table_gaps.map(|(_, end)| *end).max().unwrap_or_default();
        let since = it.since.max(gap_end).max(self.capture.holds.get_since(&collection));
        // Compaction takes nothing from an interval without updates.
        let is_continuous = previous.has_rows
            && it.history_version == previous.history_version
            && gap_end < saved_upper
            && (since < saved_upper || it.last_write < saved_upper);
        let is_unwritten = !is_source
            && it.last_write == Timestamp::MIN
            && gap_end.max(it.lost_until) <= start.max(it.created_at);
        let since = if is_unwritten { Timestamp::MIN } else { since };
        let exists = it.created_at <= timestamp && upper > Timestamp::MIN;
        let mut state = CollectionState {
            retention: it.retention,
            is_deferred: false,
            history_version: it.history_version,
            gaps: if is_source { it.gaps.clone() } else { Vec::new() },
            is_ahead: is_source && it.upper > it.closed.next(),
            ..CollectionState::clone(&previous)
        };
        let choose_first =
            |start| choose_snapshot_timestamp(&self.state, (id, &state), since, start..upper);
        // A collection that lacks the segment's start in any case needs none of its history.
        let is_late = since > start.max(it.created_at) || (is_source && previous.has_rows);
        let is_deferrable = !is_continuous
            && !has_idempotency_name(&state.name)
            && (self.state.index == 0
                || previous.is_deferred
                || (is_late && self.capture.is_behind()));
        let first = choose_first(if is_deferrable { timestamp } else { start });
        state.has_rows = exists && (is_continuous || is_source || first < upper);
        let (has_rows, is_off_timeline) = (
            state.has_rows,
            is_source && (state.is_ahead || previous.is_ahead || upper < Timestamp::TIMELINE_START),
        );
        // A recovery that has lost the creation repeats it later, so `created_at` is no bound here.
        let problem = "may have lost changes in a forced recovery";
        self.gaps.add_gap((id, state.get_name_at(start)), (start, it.lost_until), problem);
        if state != *previous {
            self.state.collections.insert(id, Arc::new(state));
        }
        // A view is recomputed.
        if exists && !is_continuous && !it.is_derived {
            let end = if is_source { self.find_source_coverage(id, first, it) } else { first };
            let problem = if previous.is_deferred { super::scan::DEFERRED } else { LOST_HISTORY };
            self.mark_uncovered(id, end.min(timestamp.next()), problem);
        }
        if is_off_timeline
            && upper != saved_upper
            && !self.state.has_change_logs
            && self.capture.is_resuming()
        {
            let problem = "had appends off the timeline, whose times no savepoint kept";
            self.mark_uncovered(id, timestamp, problem);
        }
        if is_source && has_rows {
            self.state.source_uppers.insert(id, upper);
        }
        let after = if is_continuous { saved_upper.previous() } else { first };
        let collection = collection.with_history_version(is_source.then_some(it.history_version));
        let (has_snapshot, last_write) = (!is_continuous, it.last_write);
        has_rows.then_some(CopyTask {
            collection,
            has_snapshot,
            is_deferrable,
            after,
            upper,
            last_write,
        })
    }

    /// Returns the first timestamp that the source `id` can be restored at from its snapshot at `first`.
    fn find_source_coverage(
        &self,
        id: CollectionId,
        first: Timestamp,
        it: &CollectionDescription,
    ) -> Timestamp {
        let start = self.state.start;
        if first < Timestamp::TIMELINE_START {
            let uppers =
                self.state.off_timeline_uppers.get(&id).filter(|_| self.state.has_change_logs);
            let uppers = Vec::from_iter(uppers.into_iter().flat_map(|it| it.iter_from(start)));
            let is_lost = |upper: Timestamp| Timestamp::MIN < upper && upper <= first;
            let lost = uppers.iter().rposition(|(_, upper)| upper.is_some_and(is_lost));
            return lost
                .map_or(start, |index| uppers.get(index + 1).map_or(Timestamp::MAX, |it| it.0));
        }
        // A restore in a gap returns to the last readable time, unless the source has had none, is
        // ahead of the present, or is still in that gap.
        let Some(last_readable) = find_last_readable(&it.gaps, first.previous()) else {
            return start;
        };
        let readable_from = skip_gaps(&it.gaps, first);
        match readable_from < it.upper && it.upper <= it.closed.next() {
            true => readable_from,
            false => last_readable.next(),
        }
    }
}

/// Returns the timestamp of a snapshot that covers `interval` of a collection, as far as `since` allows.
fn choose_snapshot_timestamp(
    state: &State,
    (id, collection): (CollectionId, &CollectionState),
    since: Timestamp,
    interval: Range<Timestamp>,
) -> Timestamp {
    let start = interval.start.max(collection.created_at);
    match collection.kind {
        CollectionKind::Source => {
            let uppers = state.off_timeline_uppers.get(&id).filter(|_| state.has_change_logs);
            let uppers = uppers.into_iter().flat_map(|it| it.iter_from(start));
            let offsets = uppers
                .filter_map(|(_, upper)| *upper)
                .filter(|it| (Timestamp(1)..Timestamp::TIMELINE_START).contains(it));
            let target = offsets.fold(interval.end.min(start.next()), Timestamp::min).previous();
            let readable = find_last_readable(&collection.gaps, target).filter(|it| *it >= since);
            readable.unwrap_or(target).max(since).min(interval.end.previous())
        }
        // The history of its rows has the commit timestamps of keys from release 0.4.0 or earlier.
        CollectionKind::Table if has_idempotency_name(&collection.name) => {
            since.max(collection.created_at)
        }
        CollectionKind::Table => since.max(start),
    }
}

/// Plans a base with `state`, which is that of the latest segment. `holds` must be at its timestamp.
pub(super) async fn plan_base(
    client: &Client,
    holds: &CaptureHolds,
    mut state: State,
) -> Result<Plan> {
    state.start = state.upper.previous();
    state.forget_before_start();
    let mut held = holds.list_collections().await;
    let mut collections = Vec::new();
    for (id, _) in state.collections.iter().filter(|(_, collection)| collection.has_rows) {
        let deleted = || Error::new(ErrorKind::NotFound, format!("collection {id} was deleted"));
        collections.push(held.remove(id).ok_or_else(deleted)?);
    }
    let descriptions = client.describe_collections(&collections).await?;
    let plan_copy = |(collection, description): (Collection, CollectionDescription)| {
        let saved = &state.collections[&collection.id()];
        let upper = state.source_uppers.get(&collection.id()).copied().unwrap_or(state.upper);
        let is_source = collection.kind() == CollectionKind::Source;
        let gap_ends = description.gaps.iter().filter(|_| !is_source).map(|(_, end)| *end);
        let since = gap_ends.fold(holds.get_since(&collection), Ord::max);
        // The segments continue from here, so a later since of a table fails the read.
        let since = if is_source { since } else { since.min(state.start) };
        let after =
            choose_snapshot_timestamp(&state, (collection.id(), saved), since, state.start..upper);
        let collection =
            collection.with_history_version(is_source.then_some(saved.history_version));
        // A forced recovery may have lowered `last_write` since the segment.
        let is_same_history = description.history_version == saved.history_version;
        let last_write = if is_same_history { description.last_write } else { Timestamp::MAX };
        CopyTask { collection, has_snapshot: true, is_deferrable: false, after, upper, last_write }
    };
    let tasks = collections.into_iter().zip(descriptions).map(plan_copy).collect();
    Ok(Plan::new(state, tasks, Instant::now()))
}
