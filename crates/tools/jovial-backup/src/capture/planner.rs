//! Finds the state of the store at the end of a segment, and the rows to copy for it.
//!
//! The timestamp is chosen first. Then the catalog's changes are read, and each collection is
//! described once its partition has closed the timestamp, so whatever the plan has not seen is
//! stamped above it. Whatever is already gone makes an interval *uncovered*, never inexact.

use std::collections::{BTreeMap, BTreeSet};
use std::slice;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use jovial_client::{
    Client, Collection, CollectionDescription, CollectionEntry, CollectionId, CollectionKind,
    Error, ErrorKind, Result, Timestamp,
};
use tokio::time::Instant;

use super::holds::CaptureHolds;
use super::scan::{CopyTask, Plan};
use super::state::{CollectionState, Metadata, State, Uncovered, Versions};
use crate::cut::is_backed_up;
use crate::idempotency::has_idempotency_name;
use crate::names::LaterNames;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The most earlier versions of one collection's metadata that one segment fetches.
const MAX_METADATA_STEPS: usize = 256;
const CONCURRENT_METADATA_COUNT: usize = 32;

struct Planner<'a> {
    client: &'a Client,
    holds: &'a CaptureHolds,
    state: State,
    /// The last timestamp of the segment.
    timestamp: Timestamp,
    deadline: Instant,
}

/// Plans the segment after `previous`. If that has an upper of `MIN`, plans the first base.
pub(super) async fn plan_segment(
    client: &Client,
    holds: &CaptureHolds,
    previous: &State,
    wall_clock: Timestamp,
) -> Result<Plan> {
    let mut state = previous.clone();
    let mut entries = Vec::new();
    let is_first = previous.is_empty();
    if is_first {
        (state.catalog_version, entries) = list_entries(client).await?;
    }
    let timestamp = client.get_timestamp().await?.max(previous.upper);
    (state.index, state.start) =
        if is_first { (0, timestamp) } else { (state.index + 1, state.upper) };
    (state.upper, state.wall_clock) = (timestamp.next(), wall_clock);
    state.forget_before_start();
    let deadline = Instant::now() + client.timeout();
    let mut planner = Planner { client, holds, state, timestamp, deadline };
    planner.apply_entries(&entries);
    planner.read_catalog().await?;
    if is_first || planner.state.catalog_version != previous.catalog_version {
        let tenants = client.list_tenants().await?.into_iter().map(|tenant| tenant.entry);
        let own_tenant = previous.tenant.as_deref();
        let tenants = tenants.filter(|it| own_tenant.is_none_or(|own| own == &*it.name));
        let quotas = tenants.map(|entry| (entry.name.to_string(), entry.quota)).collect();
        planner.state.quotas = Some(Arc::new(quotas));
        planner.state.settings = crate::backup::read_settings(client, own_tenant).await?;
    }
    let collections = planner.hold_collections().await?;
    // One collection of each partition tells cheaply when the others are likely to be ready.
    let samples = BTreeMap::from_iter(collections.iter().map(|it| (it.partition(), it)));
    planner.describe_when_closed(samples.into_values().cloned().collect()).await?;
    let described = planner.describe_when_closed(collections).await?;
    planner.read_origins(&described).await?;
    planner.read_metadata(&described).await?;
    let plan_copy = |(collection, description)| planner.plan_copy(collection, &description);
    let tasks = described.into_iter().filter_map(plan_copy).collect();
    Ok(Plan { state: planner.state, tasks })
}

async fn list_entries(client: &Client) -> Result<(u64, Vec<CollectionEntry>)> {
    let (version, entries) = client.list_versioned_entries(None).await?;
    // The listing omits dropped collections, so a later timestamp must not precede their drops.
    client.wait_for_catalog_version(version).await?;
    Ok((version, entries))
}

impl Planner<'_> {
    fn get_mut(&mut self, id: CollectionId) -> &mut CollectionState {
        Arc::make_mut(self.state.collections.get_mut(&id).expect("the state has the collection"))
    }

    /// Marks the timestamps below `end` at which the collection `id` may have existed.
    fn mark_uncovered(&mut self, id: CollectionId, end: Timestamp, problem: &str) {
        let collection = &self.state.collections[&id];
        let (tenant, start) = (Some(collection.get_tenant().into()), collection.created_at);
        let cause = format!("{} {problem}", collection.name);
        self.add_uncovered(Uncovered { tenant, start: start.max(self.state.start), end, cause });
    }

    /// Merges the intervals of a tenant that overlap, and keeps the first cause.
    fn add_uncovered(&mut self, new: Uncovered) {
        let overlaps = |it: &&mut Uncovered| {
            it.tenant == new.tenant && it.start <= new.end && new.start <= it.end
        };
        match self.state.uncovered.iter_mut().find(overlaps) {
            _ if new.start >= new.end => {}
            Some(it) => (it.start, it.end) = (it.start.min(new.start), it.end.max(new.end)),
            None => self.state.uncovered.push(new),
        }
    }

    async fn wait_to_retry(&self, obstacle: impl FnOnce() -> String) -> Result<()> {
        if Instant::now() >= self.deadline {
            return Err(Error::new(ErrorKind::Unavailable, format!("timed out: {}", obstacle())));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        Ok(())
    }

    async fn read_catalog(&mut self) -> Result<()> {
        let changes = self.client.list_catalog_changes(None, self.state.catalog_version).await?;
        let mut entries = changes.collections;
        self.state.catalog_version = changes.version;
        if changes.is_reset {
            (self.state.catalog_version, entries) = list_entries(self.client).await?;
            let (start, end) = (self.state.start, self.client.get_timestamp().await?.next());
            let cause = "the catalog's changes were too many, or are no longer known".into();
            self.add_uncovered(Uncovered { tenant: None, start, end, cause });
            self.state.foreign_collections.values_mut().for_each(|exists| *exists = false);
        }
        // A drop follows an entry of the live collection, unless an earlier segment has ended it.
        let live = BTreeSet::from_iter(entries.iter().filter(|it| !it.is_dropped).map(|it| it.id));
        entries.retain(|it| {
            live.contains(&it.id)
                || self.state.collections.contains_key(&it.id)
                || !self.holds.is_selected(&it.name)
        });
        self.apply_entries(&entries);
        Ok(())
    }

    fn apply_entries(&mut self, entries: &[CollectionEntry]) {
        for entry in entries.iter().filter(|entry| !entry.is_hidden) {
            if !self.holds.is_selected(&entry.name) {
                if is_backed_up(&entry.name) {
                    self.state.foreign_collections.insert(entry.id, !entry.is_dropped);
                    let name = entry.naming.as_ref().map(|_| (entry.id, entry.name.clone()));
                    self.state.foreign_names.extend(name);
                }
            } else {
                let create_state = || Arc::new(CollectionState::new(entry));
                self.state.collections.entry(entry.id).or_insert_with(create_state);
                if entry.naming.is_some() {
                    let (start, names) =
                        (self.state.start, &mut self.get_mut(entry.id).later_names);
                    names.add_entry(entry);
                    names.forget_through(start);
                }
            }
        }
    }

    /// Returns the collections of the state that still exist, held.
    async fn hold_collections(&mut self) -> Result<Vec<Collection>> {
        let mut unknown = Vec::from_iter(self.holds.list_collections().await.into_keys());
        unknown.retain(|id| !self.state.collections.contains_key(id));
        if !unknown.is_empty() {
            // Either it is newer than the changes, or a listing has omitted it because it is dropped.
            let entries = self.client.get_catalog_entries(&unknown).await?.into_iter().flatten();
            self.apply_entries(&Vec::from_iter(entries.filter(|entry| entry.is_dropped)));
        }
        let is_needed =
            |it: &CollectionState| it.dropped_at.is_none_or(|it| it >= self.state.start);
        let needed = self.state.collections.iter().filter(|(_, it)| is_needed(it));
        let ids = Vec::from_iter(needed.map(|(id, _)| *id));
        self.holds.add_collections(ids.clone()).await?;
        let mut held = self.holds.list_collections().await;
        let deleted = Vec::from_iter(ids.iter().filter(|id| !held.contains_key(id)));
        if !deleted.is_empty() {
            // Its drop may not be published yet.
            self.client.wait_for_catalog_version(self.state.catalog_version).await?;
            let end = self.client.get_timestamp().await?.next();
            for id in deleted {
                self.mark_uncovered(*id, end, "was dropped and deleted before the backup held it");
                self.get_mut(*id).dropped_at = Some(Timestamp::MIN);
            }
        }
        Ok(ids.iter().filter_map(|id| held.remove(id)).collect())
    }

    /// Describes each collection after everything at or below the timestamp is applied to it.
    async fn describe_when_closed(
        &self,
        mut collections: Vec<Collection>,
    ) -> Result<Vec<(Collection, CollectionDescription)>> {
        let mut described = Vec::with_capacity(collections.len());
        loop {
            let descriptions = self.client.describe_collections(&collections).await?;
            for (collection, it) in std::mem::take(&mut collections).into_iter().zip(descriptions) {
                let last = it.dropped_at.unwrap_or(Timestamp::MAX).min(self.timestamp);
                let is_decided = collection.kind() == CollectionKind::Source || it.upper > last;
                if it.closed >= self.timestamp && is_decided {
                    described.push((collection, it));
                } else {
                    collections.push(collection);
                }
            }
            let Some(behind) = collections.first() else { return Ok(described) };
            self.wait_to_retry(|| format!("{behind} has not reached {}", self.timestamp)).await?;
        }
    }

    /// Records the origin of each table that has begun a history.
    async fn read_origins(
        &mut self,
        described: &[(Collection, CollectionDescription)],
    ) -> Result<()> {
        let changed = described.iter().filter(|(collection, it)| {
            let known = &self.state.collections[&collection.id()];
            collection.kind() == CollectionKind::Table
                && (known.history_version, known.created_at) != (it.history_version, it.created_at)
        });
        let changed = Vec::from_iter(changed.map(|(table, description)| (table, description)));
        for origin in self.client.find_origins(changed).await? {
            self.get_mut(origin.id).origin = Some(origin);
        }
        Ok(())
    }

    /// Adds each version of the metadata since the previous segment.
    async fn read_metadata(
        &mut self,
        described: &[(Collection, CollectionDescription)],
    ) -> Result<()> {
        let (client, start) = (self.client, self.state.start);
        let changed = described.iter().filter_map(|(collection, description)| {
            let known = self.state.collections[&collection.id()].metadata.get_latest();
            let is_changed = (known.version, &known.value)
                != (description.metadata_version, &description.metadata);
            is_changed.then_some((collection, description, known.version))
        });
        let reads = changed.map(async |(collection, description, known_version)| {
            // Newest first.
            let mut versions = vec![description.clone()];
            while let Some(last) = versions.last().filter(|last| {
                last.metadata_changed_at > start.max(last.created_at)
                    && !(known_version..=known_version + 1).contains(&last.metadata_version)
            }) {
                let (changed_at, collections) =
                    (last.metadata_changed_at, slice::from_ref(collection));
                let earlier = client.describe_with_metadata_at(collections, changed_at.previous());
                let earlier = earlier.await?.remove(0);
                if earlier.metadata_changed_at >= changed_at || versions.len() > MAX_METADATA_STEPS
                {
                    return Ok((collection.id(), versions, Some(changed_at)));
                }
                versions.push(earlier);
            }
            Result::<_>::Ok((collection.id(), versions, None))
        });
        let reads = futures::stream::iter(reads).buffered(CONCURRENT_METADATA_COUNT);
        for (id, versions, unknown_below) in reads.try_collect::<Vec<_>>().await? {
            let metadata = &mut self.get_mut(id).metadata;
            metadata.forget_through(start);
            for it in versions.into_iter().rev() {
                let version = Metadata { version: it.metadata_version, value: it.metadata };
                metadata.push(it.metadata_changed_at, version);
            }
            if let Some(end) = unknown_below {
                self.mark_uncovered(id, end, "had metadata that the backup has not seen");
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
        let held_since = self.holds.get_since(&collection);
        let since = it.since.max(gap_end).max(held_since);
        // Compaction takes nothing from an interval without updates.
        let is_continuous = previous.has_rows
            && it.history_version == previous.history_version
            && gap_end < saved_upper
            && (since < saved_upper || it.last_write < saved_upper);
        let is_unwritten = !is_source
            && it.last_write == Timestamp::MIN
            && gap_end.max(it.lost_until) <= start.max(it.created_at);
        let since = if is_unwritten { Timestamp::MIN } else { since };
        let first = choose_snapshot_timestamp(&collection, since, it.created_at, start, upper);
        let exists = it.created_at <= timestamp && upper > Timestamp::MIN;
        // A view is recomputed, and only its writer can have skipped what a source's hold covers.
        let needs_history =
            !is_source || !(it.is_derived || held_since <= start.max(it.created_at));
        let has_rows = exists && (is_continuous || is_source || first < upper);
        let mut state = CollectionState {
            retention: it.retention,
            created_at: it.created_at,
            dropped_at: it.dropped_at,
            has_rows,
            history_version: it.history_version,
            gaps: if is_source { it.gaps.clone() } else { Vec::new() },
            is_ahead: is_source && it.upper > it.closed.next(),
            ..CollectionState::clone(&previous)
        };
        let first_revision = it.get_revision_at(start);
        let changes = it.revision_history.iter().filter(|(from, _)| *from > start);
        if changes.clone().next().is_some() || *state.revisions.get_at(start) != first_revision {
            state.revisions = Versions::new(first_revision);
            changes.for_each(|(from, revision)| state.revisions.push(*from, *revision));
        }
        if let Some((end, _)) = it.revision_history.first() {
            self.mark_uncovered(id, *end, "had definitions that the backup has not seen");
        }
        // A recovery that has lost the creation repeats it later, so `created_at` is no bound here.
        if it.lost_until > start {
            let cause = format!("{} may have lost changes in a forced recovery", state.name);
            let (tenant, end) = (Some(state.get_tenant().into()), it.lost_until);
            self.add_uncovered(Uncovered { tenant, start, end, cause });
        }
        if state != *previous {
            self.state.collections.insert(id, Arc::new(state));
        }
        if exists && !is_continuous && needs_history {
            let end = first.min(it.dropped_at.unwrap_or(timestamp).min(timestamp).next());
            self.mark_uncovered(
                id,
                end,
                "was compacted, or lost in a recovery, before the backup read it",
            );
        }
        if is_source && has_rows {
            self.state.source_uppers.insert(id, upper);
        }
        let after = if is_continuous { saved_upper.previous() } else { first };
        let collection = collection.with_history_version(is_source.then_some(it.history_version));
        let (has_snapshot, last_write) = (!is_continuous, it.last_write);
        has_rows.then_some(CopyTask { collection, has_snapshot, after, upper, last_write })
    }
}

/// Returns the timestamp of a snapshot that covers `start..upper`, as far as `since` allows.
fn choose_snapshot_timestamp(
    collection: &Collection,
    since: Timestamp,
    created_at: Timestamp,
    start: Timestamp,
    upper: Timestamp,
) -> Timestamp {
    let first = since.max(created_at);
    match collection.kind() {
        CollectionKind::Source => first.max(start).min(upper.previous()),
        // The history of its rows has the commit timestamps of keys from release 0.4.0 or earlier.
        CollectionKind::Table if has_idempotency_name(collection.name()) => first,
        CollectionKind::Table => first.max(start),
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
            choose_snapshot_timestamp(&collection, since, saved.created_at, state.start, upper);
        let collection =
            collection.with_history_version(is_source.then_some(saved.history_version));
        // A forced recovery may have lowered `last_write` since the segment.
        let is_same_history = description.history_version == saved.history_version;
        let last_write = if is_same_history { description.last_write } else { Timestamp::MAX };
        CopyTask { collection, has_snapshot: true, after, upper, last_write }
    };
    let tasks = collections.into_iter().zip(descriptions).map(plan_copy).collect();
    Ok(Plan { state, tasks })
}

impl CollectionState {
    fn new(entry: &CollectionEntry) -> Self {
        Self {
            kind: entry.kind,
            retention: entry.retention,
            created_at: Timestamp::MIN,
            dropped_at: None,
            name: entry.name.clone(),
            later_names: LaterNames::default(),
            metadata: Versions::default(),
            has_rows: false,
            history_version: 0,
            origin: None,
            gaps: Vec::new(),
            is_ahead: false,
            revisions: Versions::default(),
        }
    }
}
