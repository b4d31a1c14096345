//! Takes a backup while the store keeps serving.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use fs_err::tokio as fs;
use jovial_client::{
    Client, Collection, CollectionDescription, CollectionId, CollectionKind, Error, ErrorKind,
    Lease, QueryOptions, ReadTarget, ReadTime, Settings, TenantId, TenantState, Timestamp,
    record_stream_losses,
};
use jovial_proto::control::TenantEntry;
use jovial_reconciler::{
    CollectionReference, DefinitionHistory, ViewDefinition, read_view_origins,
};
use tokio::time::Instant;

use crate::archive::{
    Backup, CONCURRENCY, CollectionRecord, Manifest, PartWriter, UpdateRecord, ViewRecord,
};
use crate::checksum::{Contents, scan_stored_rows};
use crate::cut::{Cut, choose_cut};
use crate::files::create_directory_durably;
use crate::idempotency::CommitTimestamps;
use crate::import::{ProgressReader, is_progress_table, mark_missing_progress, rebase_progress};
use crate::restore_progress::has_unfinished_restore;
use crate::tenant_identity::get_tenant;

const RESTORE_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) fn read_wall_clock() -> Timestamp {
    Timestamp::MIN + SystemTime::UNIX_EPOCH.elapsed().unwrap_or(Duration::ZERO)
}

/// Returns the median of the system clocks of the nodes, which is what the timeline follows.
/// Returns this machine's if no node tells, as none does without an operator's credential.
pub(crate) async fn read_store_wall_clock(client: &Client) -> Timestamp {
    let local_clock = read_wall_clock();
    let statuses = client.get_node_statuses().await.unwrap_or_default().into_iter();
    let clocks = statuses.flat_map(|(_, status)| status).map(|status| status.wall_clock);
    choose_wall_clock(clocks.collect(), local_clock)
}

/// Of two medians, returns the lower, which gives the timeline the larger lead.
fn choose_wall_clock(mut node_clocks: Vec<Timestamp>, local_clock: Timestamp) -> Timestamp {
    node_clocks.sort_unstable();
    node_clocks.get(node_clocks.len().saturating_sub(1) / 2).copied().unwrap_or(local_clock)
}

/// Writes the store, or only `tenant`, to `directory`, which must be empty or missing.
///
/// The backup has every transaction that was acknowledged before the call. It delays the compaction
/// of each collection until that collection is written.
pub async fn create_backup(
    lease: &Lease,
    directory: &Path,
    tenant: Option<&str>,
) -> Result<Backup> {
    let client = lease.client();
    let earlier_tenants = list_selected_tenants(client, tenant).await?;
    let settings = read_settings(client, tenant).await?;
    create_directory_durably(directory).await?;
    let is_empty = fs::read_dir(directory).await?.next_entry().await?.is_none();
    ensure!(is_empty, "the backup directory {} is not empty", directory.display());

    let (started_at, start_wall_clock) = (Instant::now(), read_store_wall_clock(client).await);
    let (cut, views, input_tenants) = choose_cut_with_views(lease, tenant).await?;
    let (wall_clock, cluster_id) =
        (start_wall_clock + started_at.elapsed(), Some(client.get_cluster_id()));
    // The holds of `cut` keep the tenants of its collections from being erased.
    let later_tenants = list_selected_tenants(client, tenant).await?;
    let (mut tenants, mut tenant_ids) = (BTreeMap::new(), input_tenants);
    for entry in earlier_tenants.into_iter().chain(later_tenants) {
        tenants.insert(entry.name.to_string(), entry.quota);
        tenant_ids.insert(entry.name.to_string(), entry.id);
    }
    let tables = cut.collections.iter().filter(|(it, _)| it.kind() == CollectionKind::Table);
    let origins = client.find_origins(Vec::from_iter(tables.map(|it| (&it.0, &it.1)))).await?;
    let origins = HashMap::<_, _>::from_iter(origins.into_iter().map(|it| (it.id, it)));
    // A progress table mostly has no rows to save, so it gets no part of its own.
    let data_count = cut.collections.iter().filter(|(it, _)| !is_progress_table(it)).count();
    let next_index = AtomicUsize::new(0);
    let parts = (0..data_count.clamp(1, CONCURRENCY)).map(async |part| {
        let mut writer = PartWriter::create(directory, part).await?;
        let mut records = Vec::new();
        while let Some(entry) = cut.collections.get(next_index.fetch_add(1, Ordering::Relaxed)) {
            let record = copy_collection(client, &cut, entry, &mut writer).await;
            let (record, progress) =
                record.with_context(|| format!("cannot back up {}", entry.0))?;
            records.push((
                CollectionRecord { origin: origins.get(&entry.0.id()).copied(), ..record },
                progress,
            ));
            cut.hold.downgrade(&entry.0, Timestamp::MAX);
        }
        writer.finish().await.map(|()| records)
    });
    let records = futures::future::try_join_all(parts).await?.into_iter().flatten();
    let mut collections = complete_records(records.collect());
    collections.sort_by(|left, right| left.name.cmp(&right.name));

    let timestamp = cut.timestamp;
    let manifest = Manifest {
        timestamp,
        wall_clock,
        cluster_id,
        tenants,
        tenant_ids,
        is_whole_store: tenant.is_none(),
        settings,
        collections,
        views,
        is_legacy: false,
        omitted_keys: Default::default(),
        is_tenant_renamed: false,
        accepted_tenants: Default::default(),
    };
    let backup = Backup { directory: directory.to_owned(), manifest };
    backup.write_manifest().await?;
    Ok(backup)
}

/// Gives each table the progress of its imports, and each stream its losses. Omits a progress table
/// that has nothing else. Each of `records` comes with the reader of its rows, if it is such a table.
pub(crate) fn complete_records(
    records: Vec<(CollectionRecord, Option<ProgressReader>)>,
) -> Vec<CollectionRecord> {
    let get_tenant = |record: &CollectionRecord| record.name.split('/').next().map(str::to_owned);
    // A tenant's rows say nothing about another tenant's tables.
    let (mut imports, mut kept) = (BTreeMap::new(), Vec::new());
    for (record, reader) in records {
        let is_progress = reader.is_some();
        let progress = reader.map(ProgressReader::finish).unwrap_or_default();
        let is_only_progress =
            !progress.is_empty() && record.contents.row_count == 0 && record.metadata_version == 0;
        if let Some(origin) = record.origin.filter(|_| is_progress) {
            imports.insert(get_tenant(&record), (origin, progress));
        }
        kept.extend((!is_only_progress).then_some(record));
    }
    for record in &mut kept {
        let Some(origin) = record.origin else { continue };
        if let Some((progress_origin, progress)) = imports.get(&get_tenant(record)) {
            record.imports = rebase_progress(progress.get(&origin.id), &origin, progress_origin);
        } else if record.is_data_table() {
            record.imports = mark_missing_progress(&origin);
        }
    }
    let tables =
        kept.iter_mut().filter_map(|it| Some((it.name.as_str(), it.origin?, &mut it.metadata)));
    record_stream_losses(tables.collect());
    kept
}

/// Returns the cluster's settings, which a backup of one `tenant` omits.
pub(crate) async fn read_settings(
    client: &Client,
    tenant: Option<&str>,
) -> jovial_client::Result<Settings> {
    if tenant.is_some() { Ok(Settings::default()) } else { client.get_settings().await }
}

/// Returns every tenant, or only `tenant`, which must exist and not be dropped.
async fn list_selected_tenants(
    client: &Client,
    tenant: Option<&str>,
) -> jovial_client::Result<Vec<TenantEntry>> {
    let mut entries = Vec::from_iter(client.list_tenants().await?.into_iter().map(|it| it.entry));
    if let Some(tenant) = tenant {
        entries.retain(|entry| *entry.name == *tenant && entry.state == TenantState::Active);
        if entries.is_empty() {
            let message = format!("tenant does not exist, or is dropped: name={tenant:?}");
            return Err(Error::new(ErrorKind::NotFound, message));
        }
    }
    Ok(entries)
}

/// Returns a cut, the views that have their output in it, and the tenants of their inputs outside it.
async fn choose_cut_with_views(
    lease: &Lease,
    tenant: Option<&str>,
) -> Result<(Cut, Vec<ViewRecord>, BTreeMap<String, TenantId>)> {
    let client = lease.client();
    let (mut dropped_inputs, mut deadline) = (HashSet::new(), None);
    loop {
        // The hold keeps the definition of a view that is dropped just after the cut.
        let definitions = DefinitionHistory::hold(lease).await?;
        let cut = choose_cut(lease, tenant).await?;
        if has_unfinished_restore(client, &cut).await? {
            if Instant::now() > *deadline.get_or_insert(Instant::now() + client.timeout()) {
                let message =
                    "a restore has published its collections, and has yet to define their views";
                return Err(Error::new(ErrorKind::Unavailable, message).into());
            }
            tokio::time::sleep(RESTORE_POLL_INTERVAL).await;
            continue;
        }
        let revisions = cut
            .collections
            .iter()
            .map(|(it, description)| (it.id(), description.get_revision_at(cut.timestamp)));
        let revisions = HashSet::<_>::from_iter(revisions);
        let has_taken_effect =
            |view: &ViewDefinition| revisions.contains(&(view.output.id, view.revision));
        let mut views = definitions.read_at(cut.timestamp, has_taken_effect).await?;
        let mut present =
            BTreeMap::from_iter(cut.names.iter().map(|(id, name)| (*id, Some(name.clone()))));
        views.retain(|view| present.contains_key(&view.output.id));
        // An input may belong to another tenant. If it may have changed since the cut, so must the cut.
        let inputs = views.iter().flat_map(|view| &view.inputs).map(|input| input.id);
        let inputs =
            Vec::from_iter(inputs.filter(|id| tenant.is_some() && !present.contains_key(id)));
        let (mut is_exact, mut input_tenants) = (true, BTreeMap::new());
        for (id, entry) in inputs.iter().zip(client.get_catalog_entries(&inputs).await?) {
            let Some(entry) = entry.filter(|it| !it.is_dropped) else {
                is_exact &= !dropped_inputs.insert(*id);
                continue;
            };
            let is_renamed = entry.naming.as_ref().is_some_and(|it| it.renamed_at >= cut.timestamp);
            is_exact &= !is_renamed && entry.get_pending_name().is_none();
            input_tenants.insert(get_tenant(&entry.name).to_owned(), entry.tenant);
            present.insert(entry.id, Some(entry.name));
        }
        if is_exact {
            let origins = read_view_origins(client).await?;
            return Ok((cut, convert_views(views, &present, &origins), input_tenants));
        } else if Instant::now() > *deadline.get_or_insert(Instant::now() + client.timeout()) {
            let message = "an input that a view has in another tenant is being renamed";
            return Err(Error::new(ErrorKind::Unavailable, message).into());
        }
    }
}

/// Marks each input of `views` that is not `present` as dropped. `present` has the name of each
/// collection that may have been renamed since the view's definition.
pub(crate) fn convert_views(
    views: Vec<ViewDefinition>,
    present: &BTreeMap<CollectionId, Option<Arc<str>>>,
    origins: &BTreeMap<CollectionId, BTreeSet<String>>,
) -> Vec<ViewRecord> {
    let get_name = |CollectionReference { id, name }| {
        present.get(&id).and_then(Option::as_deref).map_or(name, str::to_owned)
    };
    let convert_view = |ViewDefinition { output, cluster, plan, inputs, .. }| {
        let dropped_inputs =
            (0..inputs.len()).filter(|index| !present.contains_key(&inputs[*index].id)).collect();
        let inputs = inputs.into_iter().map(get_name).collect();
        let origins = origins.get(&output.id).cloned().unwrap_or_default();
        ViewRecord { name: get_name(output), cluster, plan, inputs, dropped_inputs, origins }
    };
    views.into_iter().map(convert_view).collect()
}

/// Returns the lowest time at or above `timestamp` that is in none of `gaps`, which are in order of start.
pub(crate) fn skip_gaps(gaps: &[(Timestamp, Timestamp)], timestamp: Timestamp) -> Timestamp {
    gaps.iter()
        .fold(timestamp, |it, &(start, end)| if (start..end).contains(&it) { end } else { it })
}

/// Returns the highest time at or below `timestamp` that is in none of `gaps`, which are in order of start.
pub(crate) fn find_last_readable(
    gaps: &[(Timestamp, Timestamp)],
    timestamp: Timestamp,
) -> Option<Timestamp> {
    gaps.iter().rev().try_fold(timestamp, |it, &(start, end)| match (start..end).contains(&it) {
        true => (start > Timestamp::MIN).then(|| start.previous()),
        false => Some(it),
    })
}

/// What is known of a source from `since` on.
pub(crate) struct SourceFrontiers<'a> {
    pub since: Timestamp,
    pub upper: Timestamp,
    /// Its upper is ahead of the present, so a backup has its later updates too.
    pub is_ahead: bool,
    pub gaps: &'a [(Timestamp, Timestamp)],
}

impl SourceFrontiers<'_> {
    /// Returns the last readable time up to `timestamp`, or else the first after it. Returns `None` if
    /// there is none, or if the source is not ahead and is in a gap both then and at its upper.
    fn choose_snapshot_timestamp(&self, timestamp: Timestamp) -> Option<Timestamp> {
        let Self { since, upper, is_ahead, gaps } = *self;
        let target = timestamp.min(upper.previous());
        let is_readable = |time: &Timestamp| {
            (since..upper).contains(time)
                && gaps.iter().all(|(start, end)| !(start..end).contains(&time))
        };
        if !is_ahead && !is_readable(&target) && !is_readable(&upper.previous()) {
            return None;
        }
        let boundaries = gaps.iter().flat_map(|(start, end)| [start.previous(), *end]);
        let candidates = boundaries.chain([target, since]).filter(is_readable);
        candidates.min_by_key(|time| (*time > target, time.0.abs_diff(target.0)))
    }

    /// Sets the upper, the snapshot's timestamp and the gaps that `record` has in a backup at `timestamp`.
    pub fn set_bounds(&self, record: &mut CollectionRecord, timestamp: Timestamp) {
        let Some(time) = self.choose_snapshot_timestamp(timestamp) else {
            // Its writer continues from the stored updates, so they are saved although no client can read them.
            (record.upper, record.is_in_gap) = (self.upper, self.upper > Timestamp::MIN);
            return;
        };
        record.upper = if self.is_ahead { self.upper } else { time.next() };
        record.snapshot_timestamp = Some(time).filter(|time| time.next() < record.upper);
        // A later append may have extended the last one.
        let gaps = self.gaps.iter().map(|(start, end)| (*start, self.upper.min(*end)));
        record.later_gaps =
            gaps.filter(|(start, _)| time < *start && *start < record.upper).collect();
    }
}

/// Returns the record of `entry`, with the reader of its rows if it is a progress table.
async fn copy_collection(
    client: &Client,
    cut: &Cut,
    entry: &(Collection, CollectionDescription),
    writer: &mut PartWriter,
) -> Result<(CollectionRecord, Option<ProgressReader>)> {
    let (collection, description) = entry;
    let since = cut.hold.get_since(collection).context("the collection is not held")?;
    let CollectionDescription { retention, metadata_version, upper, closed, .. } = *description;
    let (name, metadata) = (cut.names[&collection.id()].to_string(), description.metadata.clone());
    let mut record = CollectionRecord::new(
        name,
        collection.kind(),
        retention,
        (metadata_version, metadata),
        cut.timestamp,
    );
    if collection.kind() == CollectionKind::Source {
        let (is_ahead, gaps) = (upper > closed.next(), &description.gaps);
        SourceFrontiers { since, upper, is_ahead, gaps }.set_bounds(&mut record, cut.timestamp);
    }
    let mut progress = is_progress_table(collection)
        .then(|| ProgressReader::new(client.get_cluster_id(), collection.id()));
    if record.upper > Timestamp::MIN {
        let timestamp = record.get_snapshot().timestamp;
        let commit_timestamps = CommitTimestamps::read(client, entry, since, timestamp).await?;
        let mut scan = scan_stored_rows(client, collection, timestamp, record.is_in_gap).await?;
        while let Some(chunk) = scan.next_chunk().await? {
            let rows = match (&commit_timestamps, &mut progress) {
                (Some(timestamps), _) => timestamps.annotate_rows(&chunk.rows),
                (_, Some(reader)) => {
                    chunk.rows.iter().filter(|row| !reader.add_row(*row)).collect()
                }
                _ => chunk.rows,
            };
            if !rows.is_empty() {
                record.contents.add_rows(&rows);
                writer.write_chunk(&rows).await?;
            }
        }
    }
    record.extent = writer.finish_extent();
    if let Some(timestamp) = record.snapshot_timestamp {
        record.later_updates = copy_updates(client, entry, timestamp, record.upper, writer).await?;
    }
    Ok((record, progress))
}

/// Writes the updates of `source` above `after` and below `upper`, also those in gaps.
async fn copy_updates(
    client: &Client,
    (source, description): &(Collection, CollectionDescription),
    after: Timestamp,
    upper: Timestamp,
    writer: &mut PartWriter,
) -> Result<Vec<UpdateRecord>> {
    let (targets, time) = ([ReadTarget::all(source)], ReadTime::At(upper.previous()));
    let history_version = Some(description.history_version);
    let options = QueryOptions { can_read_gaps: true, history_version, ..QueryOptions::default() };
    let mut scan = client.scan_updates_with(&targets, after, time, options).await?;
    let mut records = Vec::new();
    while let Some(chunk) = scan.next_chunk().await? {
        let mut contents = Contents::default();
        contents.add_rows(&chunk.rows);
        writer.write_chunk(&chunk.rows).await?;
        records.push(UpdateRecord {
            timestamp: chunk.timestamp,
            contents,
            extent: writer.finish_extent(),
        });
    }
    Ok(records)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn choose_the_median_of_the_nodes_clocks() {
        for (clocks, expected) in [(&[90, 1, 20][..], 20), (&[30, 20], 20), (&[], 7)] {
            let clocks = clocks.iter().copied().map(Timestamp).collect();
            assert_eq!(choose_wall_clock(clocks, Timestamp(7)), Timestamp(expected));
        }
    }
}
