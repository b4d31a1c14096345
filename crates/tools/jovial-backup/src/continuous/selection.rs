//! Builds the records and the rows of an ordinary backup from the chunks of a continuous one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use jovial_client::{CollectionId, CollectionKind, Error, ErrorKind, Row, RowsBuilder, Timestamp};
use jovial_reconciler::{SYSTEM_TENANT, decode_definitions};

use crate::archive::{CollectionRecord, Manifest, PartWriter, UpdateRecord};
use crate::backup::{SourceFrontiers, complete_records, convert_views, skip_gaps};
use crate::capture::{Chunk, CollectionState, ForeignName, State, Uncovered};
use crate::checksum::Contents;
use crate::cut::{VIEWS_TABLE_NAME, is_unknown_to_previous_release};
use crate::idempotency::{annotate_record, has_idempotency_name};
use crate::import::{ProgressReader, has_progress_name};
use crate::load::BATCH_BYTES;
use crate::sorter::{Entry, Sorter};
use crate::tenant_identity::get_tenant;

/// What a restore needs of a backup.
#[derive(Clone, Copy, Debug)]
pub enum Scope<'a> {
    /// Every tenant.
    Store,
    /// The tenant of this name.
    Tenant(&'a str),
    /// The collection `TENANT/NAME`.
    Collection(&'a str),
}

/// Returns whether the table `name` keeps the commits of other tables from being repeated.
fn has_commit_records(name: &str) -> bool {
    has_progress_name(name) || has_idempotency_name(name)
}

impl Scope<'_> {
    pub(super) fn get_tenant(&self) -> Option<&str> {
        match self {
            Self::Store => None,
            Self::Tenant(name) | Self::Collection(name) => name.split('/').next(),
        }
    }

    fn needs_collection(&self, collection: &CollectionState, timestamp: Timestamp) -> bool {
        let name = &**collection.get_name_at(timestamp);
        let is_own = self.get_tenant().is_none_or(|tenant| tenant == collection.get_tenant());
        let is_other =
            matches!(self, Self::Collection(own) if *own != name) && !has_commit_records(name);
        name == VIEWS_TABLE_NAME || (is_own && !is_other && !is_unknown_to_previous_release(name))
    }

    /// Returns a gap that prevents a restore at `timestamp`, with the name of what it lacks.
    pub(super) fn find_gap<'a>(
        &self,
        state: &'a State,
        timestamp: Timestamp,
    ) -> Option<(&'a Uncovered, &'a str)> {
        let has_name = |it: &&Arc<CollectionState>| matches!(self, Self::Collection(name) if **it.get_name_at(timestamp) == **name);
        let owner = state.collections.values().filter(has_name).find(|it| it.exists_at(timestamp));
        let find_lacking_name = |gap: &'a Uncovered| {
            let is_own =
                gap.tenant.as_deref().zip(self.get_tenant()).is_none_or(|(it, own)| it == own);
            let tenant = gap.tenant.as_deref().unwrap_or("every tenant");
            if gap.collections.is_empty() {
                // The system tenant has the definitions of every tenant's views.
                return (is_own || tenant == SYSTEM_TENANT).then_some(tenant);
            }
            let mut lacking = gap.collections.iter().filter_map(|id| state.collections.get(id));
            let needed = lacking.find(|it| {
                let is_for_views = &*it.name == VIEWS_TABLE_NAME;
                let is_for_repeats = has_commit_records(&it.name);
                match owner {
                    Some(owner) if is_for_views => owner.kind == CollectionKind::Source,
                    Some(owner) => Arc::ptr_eq(owner, it) || (is_own && is_for_repeats),
                    None => is_own || is_for_views,
                }
            });
            // A state forgets a collection that was deleted before the backup held it.
            let name = needed.map(|it| &**it.get_name_at(timestamp));
            name.or((is_own && owner.is_none()).then_some(tenant))
        };
        let mut gaps = state.uncovered.iter().filter(|gap| gap.contains(timestamp));
        gaps.find_map(|gap| Some((gap, find_lacking_name(gap)?)))
    }
}

/// The collections that exist at the timestamp of a restore.
pub(super) struct Selection<'a> {
    state: &'a State,
    timestamp: Timestamp,
    /// In order of name.
    records: Vec<CollectionRecord>,
    indexes: BTreeMap<CollectionId, usize>,
    /// By the index of each progress table.
    progress: BTreeMap<usize, ProgressReader>,
    /// The rows of `VIEWS_TABLE_NAME`.
    definitions: RowsBuilder,
}

/// If the collection `id` is a source, its chunks and its gaps are known from `since` on.
fn create_record(
    state: &State,
    id: CollectionId,
    since: Timestamp,
    timestamp: Timestamp,
) -> CollectionRecord {
    let collection = &state.collections[&id];
    let metadata = collection.metadata.get_at(timestamp);
    let (name, metadata) =
        (collection.get_name_at(timestamp).to_string(), (metadata.version, metadata.value.clone()));
    let retention = collection.get_retention_at(timestamp);
    let mut record = CollectionRecord::new(name, collection.kind, retention, metadata, timestamp);
    record.origin = collection.origin;
    if collection.kind == CollectionKind::Source {
        let upper = state.source_uppers.get(&id).filter(|_| collection.has_rows);
        let (saved_upper, gaps) = (upper.copied().unwrap_or_default(), &collection.gaps);
        let (upper, is_ahead) = match state.find_off_timeline_upper(id, timestamp) {
            Some(upper) => (upper.min(saved_upper), upper > timestamp.next()),
            None => (saved_upper, collection.is_ahead && !state.has_change_logs),
        };
        // Without the logs, the last timestamp has all that was acknowledged, as an ordinary backup does.
        let is_exact = state.has_change_logs || timestamp.next() < state.upper;
        let is_unwritten = is_exact
            && !is_ahead
            && upper > timestamp.next()
            && skip_gaps(gaps, Timestamp::MIN) > timestamp;
        let upper = if is_unwritten { Timestamp::MIN } else { upper };
        SourceFrontiers { since, upper, is_ahead, gaps }.set_bounds(&mut record, timestamp);
    }
    record
}

/// Fails if the source `id` would be restored with rows that it got after `timestamp`.
fn check_source_bounds(
    state: &State,
    id: CollectionId,
    record: &CollectionRecord,
    timestamp: Timestamp,
) -> Result<(), Error> {
    let upper = state.find_off_timeline_upper(id, timestamp);
    let may_be_ahead = !state.has_change_logs
        && (state.collections[&id].is_ahead || timestamp.next() == state.upper);
    if record.upper <= upper.unwrap_or(timestamp.next()) || record.is_in_gap || may_be_ahead {
        return Ok(());
    }
    let message = format!(
        "the backup has no readable time of {} at or before the timestamp: timestamp={timestamp}, \
         first_readable={}",
        record.name,
        record.get_snapshot().timestamp
    );
    Err(Error::new(ErrorKind::Compacted, message))
}

impl<'a> Selection<'a> {
    pub fn new(
        state: &'a State,
        get_source_since: impl Fn(CollectionId) -> Timestamp,
        timestamp: Timestamp,
        scope: Scope<'_>,
    ) -> Result<Self> {
        let selected = state
            .collections
            .iter()
            .filter(|(_, it)| it.exists_at(timestamp) && scope.needs_collection(it, timestamp));
        let mut ids = BTreeMap::new();
        for (id, name) in selected.map(|(id, it)| (*id, it.get_name_at(timestamp))) {
            // Release 0.6.0 could record a rename too early, or keep one that a recovery had lost.
            if let Some(other_id) = ids.insert(name, id) {
                let message = format!(
                    "the backup has two collections named {name}, so choose another timestamp, or restore \
                     the others with `--collection`: timestamp={timestamp}, ids=[{other_id}, {id}]"
                );
                return Err(Error::new(ErrorKind::Compacted, message).into());
            }
        }
        let records = Vec::from_iter(
            ids.values().map(|id| create_record(state, *id, get_source_since(*id), timestamp)),
        );
        let indexes = BTreeMap::<_, usize>::from_iter(ids.into_values().zip(0..));
        let progress_tables = indexes.iter().filter(|(_, index)| {
            records[**index].kind == CollectionKind::Table
                && has_progress_name(&records[**index].name)
        });
        let progress = progress_tables
            .map(|(id, index)| (*index, ProgressReader::new(state.cluster_id, *id)))
            .collect();
        Ok(Self {
            state,
            timestamp,
            records,
            indexes,
            progress,
            definitions: RowsBuilder::default(),
        })
    }

    pub fn add_chunk(&self, chunk: &Chunk, sorter: &mut Sorter) -> Result<()> {
        let index = self.indexes.get(&chunk.collection);
        let Some(&collection_index) = index.filter(|it| chunk.timestamp < self.records[**it].upper)
        else {
            return Ok(());
        };
        let is_later = chunk.timestamp > self.records[collection_index].get_snapshot().timestamp;
        let timestamp = if is_later { chunk.timestamp } else { Timestamp::MIN };
        for Row { key, value, diff } in chunk.rows.iter() {
            let inserted_at =
                if diff > 0 && !chunk.is_snapshot { chunk.timestamp } else { Timestamp::MIN };
            let (key, value, diff) = (key.to_vec(), value.to_vec(), diff.into());
            sorter.push(Entry { collection_index, timestamp, key, value, diff, inserted_at })?;
        }
        Ok(())
    }

    /// Adds the rows that an ordinary backup has of `entry` to `batch`.
    fn convert_entry(&mut self, entry: &Entry, batch: &mut RowsBuilder) {
        let CollectionRecord { name, kind, .. } = &self.records[entry.collection_index];
        let has_commit_timestamp = entry.inserted_at > Timestamp::MIN
            && *kind == CollectionKind::Table
            && has_idempotency_name(name);
        let annotated = has_commit_timestamp
            .then(|| annotate_record(&entry.value, entry.inserted_at))
            .flatten();
        let (key, value) = (&entry.key[..], annotated.as_deref().unwrap_or(&entry.value));
        // A count beyond 64 bits takes several rows.
        let mut remaining = entry.diff;
        while remaining != 0 {
            let diff = remaining.clamp(i64::MIN.into(), i64::MAX.into()) as i64;
            remaining -= i128::from(diff);
            let progress = self.progress.get_mut(&entry.collection_index);
            if name == VIEWS_TABLE_NAME {
                self.definitions.push(key, value, diff);
            } else if progress.is_none_or(|reader| !reader.add_row(Row { key, value, diff })) {
                batch.push(key, value, diff);
            }
        }
    }

    /// Writes the sorted `entries`, and records their extents and checksums.
    pub async fn write_rows(
        &mut self,
        entries: impl Iterator<Item = Result<Entry>>,
        writer: &mut PartWriter,
    ) -> Result<()> {
        let (mut batch, mut contents) = (RowsBuilder::default(), Contents::default());
        let mut entries = entries.peekable();
        while let Some(entry) = entries.next().transpose()? {
            self.convert_entry(&entry, &mut batch);
            let next = entries.peek().and_then(|next| next.as_ref().ok());
            let is_last = next.is_none_or(|next| {
                (next.collection_index, next.timestamp) != (entry.collection_index, entry.timestamp)
            });
            if batch.byte_count() >= if is_last { 1 } else { BATCH_BYTES } {
                let rows = std::mem::take(&mut batch).finish();
                contents.add_rows(&rows);
                writer.write_chunk(&rows).await?;
            }
            if is_last {
                let record = &mut self.records[entry.collection_index];
                let (contents, extent) = (std::mem::take(&mut contents), writer.finish_extent());
                match entry.timestamp {
                    Timestamp::MIN => (record.contents, record.extent) = (contents, extent),
                    timestamp => {
                        record.later_updates.push(UpdateRecord { timestamp, contents, extent })
                    }
                }
            }
        }
        Ok(())
    }

    /// The tables of views and of imports refer to ids, so their rows become records.
    pub fn build_manifest(self, scope: Scope<'_>) -> Result<Manifest> {
        let Self { state, timestamp, records, indexes, mut progress, definitions } = self;
        let existing = state.collections.iter().filter(|(_, it)| it.exists_at(timestamp));
        let existing = existing.map(|(id, it)| (*id, Some(it.get_name_at(timestamp).clone())));
        let mut present = BTreeMap::from_iter(existing);
        let mut views = decode_definitions(definitions.finish().iter(), |view| {
            let output = state.collections.get(&view.output.id);
            output.is_some_and(|it| *it.revisions.get_at(timestamp) == view.revision)
        });
        views.retain(|view| indexes.contains_key(&view.output.id));
        for (view, input) in
            views.iter().flat_map(|view| view.inputs.iter().map(move |it| (view, it)))
        {
            match state.get_foreign_name(input.id, timestamp) {
                ForeignName::Original => _ = present.insert(input.id, None),
                ForeignName::Renamed(name) => _ = present.insert(input.id, Some(name)),
                ForeignName::Dropped => {}
                ForeignName::Unknown => {
                    let message = format!(
                        "the view {} reads {} of another tenant, which was renamed or dropped at a time that \
                         the backup does not know, so restore the others with `--collection`: timestamp={timestamp}",
                        view.output.name, input.name
                    );
                    return Err(Error::new(ErrorKind::Compacted, message).into());
                }
            }
        }
        let view_ids = BTreeSet::from_iter(views.iter().map(|view| view.output.id));
        // A view is recomputed.
        for (id, index) in indexes.iter().filter(|(id, _)| !view_ids.contains(id)) {
            check_source_bounds(state, *id, &records[*index], timestamp)?;
        }
        let records = records
            .into_iter()
            .enumerate()
            .map(|(index, record)| (record, progress.remove(&index)));
        let collections =
            complete_records(records.filter(|(it, _)| it.name != VIEWS_TABLE_NAME).collect());
        let mut tenants = state.quotas.as_deref().cloned().unwrap_or_default();
        tenants.retain(|name, _| scope.get_tenant().is_none_or(|tenant| tenant == name));
        for record in &collections {
            tenants
                .entry(record.name.split('/').next().unwrap_or_default().to_owned())
                .or_default();
        }
        let own = indexes.keys().map(|id| (id, &*state.collections[id].name));
        let inputs = views.iter().flat_map(|view| &view.inputs);
        let inputs = inputs.filter(|it| present.contains_key(&it.id)).map(|it| (&it.id, &*it.name));
        let get_tenant_id =
            |(id, name)| Some((get_tenant(name).into(), *state.tenant_ids.get(id)?));
        let tenant_ids = own.chain(inputs).filter_map(get_tenant_id).collect();
        let mut manifest = Manifest {
            is_tenant_renamed: false,
            accepted_tenants: Default::default(),
            is_legacy: false,
            omitted_keys: Default::default(),
            timestamp,
            wall_clock: state.wall_clock - state.upper.duration_since(timestamp),
            cluster_id: Some(state.cluster_id),
            tenants,
            tenant_ids,
            is_whole_store: state.tenant.is_none() && scope.get_tenant().is_none(),
            settings: state.settings.clone(),
            collections,
            views: convert_views(views, &present, &state.view_origins),
        };
        manifest.truncate_views();
        Ok(manifest)
    }
}
