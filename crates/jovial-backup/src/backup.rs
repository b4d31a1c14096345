//! Takes a backup while the store keeps serving.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use fs_err::tokio as fs;
use jovial_client::{
    Client, Collection, CollectionDescription, CollectionKind, Error, ErrorKind, Lease,
    QueryOptions, Quota, ReadTarget, ReadTime, Timestamp, split_collection_name,
};
use jovial_reconciler::{DefinitionHistory, ViewDefinition};
use tokio::time::Instant;

use crate::archive::{
    Backup, CONCURRENCY, CollectionRecord, Manifest, PartWriter, UpdateRecord, ViewRecord,
};
use crate::checksum::{Contents, scan_stored_rows};
use crate::cut::{Cut, choose_cut};
use crate::files::create_directory_durably;
use crate::idempotency::CommitTimestamps;
use crate::import::{ProgressTag, is_progress_table, read_import_progress, rebase_progress};

pub(crate) fn read_wall_clock() -> Timestamp {
    Timestamp::MIN + SystemTime::UNIX_EPOCH.elapsed().unwrap_or(Duration::ZERO)
}

/// Returns the median of the system clocks of the nodes, which is what the timeline follows.
/// Returns this machine's if no node tells, as none does without an operator's credential.
async fn read_store_wall_clock(client: &Client) -> Timestamp {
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
    let mut tenants = list_quotas(client, tenant).await?;
    create_directory_durably(directory).await?;
    let is_empty = fs::read_dir(directory).await?.next_entry().await?.is_none();
    ensure!(is_empty, "the backup directory {} is not empty", directory.display());

    let (started_at, start_wall_clock) = (Instant::now(), read_store_wall_clock(client).await);
    let (mut cut, views) = choose_cut_with_views(lease, tenant).await?;
    let (wall_clock, cluster_id) =
        (start_wall_clock + started_at.elapsed(), Some(client.get_cluster_id()));
    let later_tenants = client.list_tenants().await?.into_iter().map(|it| it.entry);
    let later_tenants = later_tenants.filter(|it| tenant.is_none_or(|tenant| *it.name == *tenant));
    tenants.extend(later_tenants.map(|entry| (entry.name.to_string(), entry.quota)));
    jovial_client::record_stream_losses(&mut cut.collections);
    let tables = cut.collections.iter().filter(|(it, _)| it.kind() == CollectionKind::Table);
    let origins = client.find_origins(Vec::from_iter(tables.map(|it| (&it.0, &it.1)))).await?;
    let origins = HashMap::<_, _>::from_iter(origins.into_iter().map(|it| (it.id, it)));
    let mut imports = BTreeMap::new();
    for entry in std::mem::take(&mut cut.collections) {
        if !is_progress_table(&entry.0) {
            cut.collections.push(entry);
            continue;
        }
        let (progress, has_other_rows) =
            read_import_progress(client, &entry.0, cut.timestamp).await?;
        let is_only_progress =
            !progress.is_empty() && !has_other_rows && entry.1.metadata_version == 0;
        // A tenant's rows say nothing about another tenant's tables.
        let tenant = split_collection_name(entry.0.name())?.0.to_owned();
        imports.insert(tenant, (origins[&entry.0.id()], progress));
        if is_only_progress {
            cut.hold.downgrade(&entry.0, Timestamp::MAX);
        } else {
            cut.collections.push(entry);
        }
    }
    let next_index = AtomicUsize::new(0);
    let parts = (0..CONCURRENCY.min(cut.collections.len())).map(async |part| {
        let mut writer = PartWriter::create(directory, part).await?;
        let mut records = Vec::new();
        while let Some(entry) = cut.collections.get(next_index.fetch_add(1, Ordering::Relaxed)) {
            let record = copy_collection(client, &cut, entry, &mut writer).await;
            let mut record = record.with_context(|| format!("cannot back up {}", entry.0))?;
            record.origin = origins.get(&entry.0.id()).copied();
            if let Some(origin) = record.origin
                && let Some((progress_origin, progress)) =
                    imports.get(split_collection_name(&record.name)?.0)
                && let Some(progress) = progress.get(&origin.id)
            {
                record.imports =
                    rebase_progress(progress, origin.get_separate_loss_end(progress_origin));
            }
            records.push(record);
            cut.hold.downgrade(&entry.0, Timestamp::MAX);
        }
        writer.finish().await.map(|()| records)
    });
    let mut collections = futures::future::try_join_all(parts).await?.concat();
    collections.sort_by(|left, right| left.name.cmp(&right.name));

    let timestamp = cut.timestamp;
    let manifest = Manifest { timestamp, wall_clock, cluster_id, tenants, collections, views };
    let backup = Backup { directory: directory.to_owned(), manifest };
    backup.write_manifest().await?;
    Ok(backup)
}

async fn list_quotas(client: &Client, tenant: Option<&str>) -> Result<BTreeMap<String, Quota>> {
    let entries = client.list_tenants().await?.into_iter().map(|description| description.entry);
    let entries = entries.filter(|entry| tenant.is_none_or(|tenant| *entry.name == *tenant));
    let quotas: BTreeMap<_, _> =
        entries.map(|entry| (entry.name.to_string(), entry.quota)).collect();
    if let Some(tenant) = tenant.filter(|_| quotas.is_empty()) {
        let message = format!("tenant does not exist: name={tenant:?}");
        return Err(Error::new(ErrorKind::NotFound, message).into());
    }
    Ok(quotas)
}

/// Returns a cut, and the views that have their output in it.
async fn choose_cut_with_views(
    lease: &Lease,
    tenant: Option<&str>,
) -> Result<(Cut, Vec<ViewRecord>)> {
    let client = lease.client();
    // The hold keeps the definition of a view that is dropped just after the cut.
    let definitions = DefinitionHistory::hold(lease).await?;
    let cut = choose_cut(lease, tenant).await?;
    let mut views = definitions.read_at(cut.timestamp).await?;
    let mut present: HashSet<_> = cut.collections.iter().map(|(it, _)| it.id()).collect();
    views.retain(|view| present.contains(&view.output.id));
    if tenant.is_some() {
        // An input may belong to another tenant.
        let inputs = views.iter().flat_map(|view| &view.inputs).map(|input| input.id);
        let entries = client.get_catalog_entries(&inputs.collect::<Vec<_>>()).await?;
        present.extend(entries.iter().flatten().filter(|it| !it.is_dropped).map(|it| it.id));
    }
    let convert_view = |ViewDefinition { output, cluster, plan, inputs, .. }| {
        let dropped_inputs =
            (0..inputs.len()).filter(|index| !present.contains(&inputs[*index].id)).collect();
        let inputs = inputs.into_iter().map(|input| input.name).collect();
        ViewRecord { name: output.name, cluster, plan, inputs, dropped_inputs }
    };
    Ok((cut, views.into_iter().map(convert_view).collect()))
}

/// Returns the timestamp at which to read a source that is held at `since`, and the upper of the
/// copy. The timestamp is the last readable one up to `timestamp`, or else the first after it.
/// Returns `None` if there is none, or if the source is not ahead of the present and is in a gap
/// both then and at its upper.
fn choose_source_bounds(
    description: &CollectionDescription,
    since: Timestamp,
    timestamp: Timestamp,
) -> Option<(Timestamp, Timestamp)> {
    let CollectionDescription { upper, closed, gaps, .. } = description;
    let is_ahead = *upper > closed.next();
    let target = timestamp.min(upper.previous());
    let is_readable = |time: &Timestamp| {
        (since..*upper).contains(time)
            && gaps.iter().all(|(start, end)| !(start..end).contains(&time))
    };
    if !is_ahead && !is_readable(&target) && !is_readable(&upper.previous()) {
        return None;
    }
    let boundaries = gaps.iter().flat_map(|(start, end)| [start.previous(), *end]);
    let candidates = boundaries.chain([target, since]).filter(is_readable);
    let time = candidates.min_by_key(|time| (*time > target, time.0.abs_diff(target.0)))?;
    Some((time, if is_ahead { *upper } else { time.next() }))
}

async fn copy_collection(
    client: &Client,
    cut: &Cut,
    entry: &(Collection, CollectionDescription),
    writer: &mut PartWriter,
) -> Result<CollectionRecord> {
    let (collection, description) = entry;
    let since = cut.hold.get_since(collection).context("the collection is not held")?;
    let bounds = match collection.kind() {
        CollectionKind::Table => Some((cut.timestamp, cut.timestamp.next())),
        CollectionKind::Source => choose_source_bounds(description, since, cut.timestamp),
    };
    // Its writer continues from the stored updates, so they are saved although no client can read them.
    let is_in_gap = bounds.is_none() && description.upper > Timestamp::MIN;
    let bounds = bounds.or(is_in_gap.then(|| (description.upper.previous(), description.upper)));
    let mut contents = Contents::default();
    if let Some((timestamp, _)) = bounds {
        let commit_timestamps = CommitTimestamps::read(client, entry, since, timestamp).await?;
        let mut scan = scan_stored_rows(client, collection, timestamp, is_in_gap).await?;
        while let Some(chunk) = scan.next_chunk().await? {
            let rows = match &commit_timestamps {
                Some(timestamps) => timestamps.annotate_rows(&chunk.rows),
                None if is_progress_table(collection) => {
                    ProgressTag::new(client, collection).remove_tagged_rows(&chunk.rows)
                }
                None => chunk.rows,
            };
            contents.add_rows(&rows);
            writer.write_chunk(&rows).await?;
        }
    }
    let mut record = CollectionRecord {
        name: collection.name().to_owned(),
        kind: collection.kind(),
        retention: description.retention,
        metadata_version: description.metadata_version,
        metadata: description.metadata.clone(),
        upper: bounds.map_or(Timestamp::MIN, |(_, upper)| upper),
        snapshot_timestamp: None,
        is_in_gap,
        contents,
        extent: writer.finish_extent(),
        later_updates: Vec::new(),
        later_gaps: Vec::new(),
        imports: BTreeMap::new(),
        origin: None,
        is_renamed: false,
    };
    if let Some((timestamp, upper)) = bounds.filter(|(timestamp, upper)| timestamp.next() < *upper)
    {
        record.snapshot_timestamp = Some(timestamp);
        record.later_updates = copy_updates(client, entry, timestamp, upper, writer).await?;
        let gaps = description.gaps.iter().copied();
        record.later_gaps =
            gaps.filter(|(start, _)| timestamp < *start && *start < upper).collect();
    }
    Ok(record)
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
