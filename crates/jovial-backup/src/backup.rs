//! Takes a backup while the store keeps serving.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use fs_err::tokio as fs;
use jovial_client::{
    Client, Collection, CollectionDescription, CollectionKind, Error, ErrorKind, HoldMode, Lease,
    Quota, ReadHold, ReadTarget, ReadTime, Timestamp,
};
use jovial_reconciler::{SYSTEM_TENANT, ViewDefinition, list_views};

use crate::archive::{Backup, CONCURRENCY, CollectionRecord, Manifest, PartWriter, ViewRecord};
use crate::checksum::Contents;
use crate::files::sync_parent_directory;
use crate::import::PROGRESS_TABLE_NAME;

/// How often a timestamp is chosen again because the catalog or some metadata changed around it.
const MAX_ATTEMPT_COUNT: u32 = 10;

pub(crate) fn read_wall_clock() -> Timestamp {
    Timestamp::MIN + SystemTime::UNIX_EPOCH.elapsed().unwrap_or(Duration::ZERO)
}

/// A timestamp, with the collections that existed then, held at or below it.
struct Cut {
    timestamp: Timestamp,
    collections: Vec<(Collection, CollectionDescription)>,
    hold: ReadHold,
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
    let tenants = list_quotas(client, tenant).await?;
    fs::create_dir_all(directory).await?;
    let is_empty = fs::read_dir(directory).await?.next_entry().await?.is_none();
    ensure!(is_empty, "the backup directory {} is not empty", directory.display());
    sync_parent_directory(directory).await?;

    let cut = choose_cut(lease, tenant).await?;
    let wall_clock = read_wall_clock();
    let views = list_view_records(client, &cut).await?;
    let next_index = AtomicUsize::new(0);
    let parts = (0..CONCURRENCY.min(cut.collections.len())).map(async |part| {
        let mut writer = PartWriter::create(directory, part).await?;
        let mut records = Vec::new();
        while let Some(entry) = cut.collections.get(next_index.fetch_add(1, Ordering::Relaxed)) {
            let record = copy_collection(client, cut.timestamp, entry, &mut writer).await;
            records.push(record.with_context(|| format!("cannot back up {}", entry.0))?);
            cut.hold.downgrade(&entry.0, Timestamp::MAX);
        }
        writer.finish().await.map(|()| records)
    });
    let mut collections = futures::future::try_join_all(parts).await?.concat();
    collections.sort_by(|left, right| left.name.cmp(&right.name));

    let manifest = Manifest { timestamp: cut.timestamp, wall_clock, tenants, collections, views };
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

/// Lists the collections to back up. It omits the tables whose rows name the ids of collections and
/// leases, which mean nothing in another cluster.
async fn list_collections(
    client: &Client,
    tenant: Option<&str>,
) -> jovial_client::Result<Vec<Collection>> {
    let mut collections = client.list_collections(tenant).await?;
    collections.retain(|collection| match collection.name().split_once('/') {
        Some((SYSTEM_TENANT, name)) if name == "views" || name.starts_with("assignments.") => false,
        Some((_, name)) => name != PROGRESS_TABLE_NAME,
        None => true,
    });
    Ok(collections)
}

async fn choose_cut(lease: &Lease, tenant: Option<&str>) -> jovial_client::Result<Cut> {
    let mut attempt_count = 0;
    loop {
        attempt_count += 1;
        let is_last_attempt = attempt_count == MAX_ATTEMPT_COUNT;
        match attempt_cut(lease, tenant).await {
            Ok((cut, true)) => return Ok(cut),
            Ok((cut, false)) if is_last_attempt => {
                tracing::warn!("metadata keeps changing, so some of it is newer than the rows");
                return Ok(cut);
            }
            Err(error) if is_last_attempt => return Err(error),
            // A collection was dropped, or a new one was compacted, before it could be held.
            Err(error) if !matches!(error.kind, ErrorKind::NotFound | ErrorKind::Compacted) => {
                return Err(error);
            }
            Ok(_) | Err(_) => {}
        }
    }
}

/// Returns a cut, and whether its metadata is known to be that of its timestamp.
async fn attempt_cut(lease: &Lease, tenant: Option<&str>) -> jovial_client::Result<(Cut, bool)> {
    let client = lease.client();
    let earlier = list_collections(client, tenant).await?;
    let sinces: Vec<_> = earlier.iter().map(|it| (it.clone(), Timestamp::MIN)).collect();
    let hold = lease.acquire_holds(&sinces, HoldMode::AtLeast).await?;
    let descriptions = client.describe_collections(&earlier).await?;
    let versions = descriptions.iter().map(|description| description.metadata_version);
    let earlier_versions: HashMap<_, _> = earlier.iter().zip(versions).collect();

    let timestamp = client.get_timestamp().await?;

    // A collection created since the first listing may have a transaction below `timestamp`.
    let current = list_collections(client, tenant).await?;
    let created = current.iter().filter(|collection| !earlier_versions.contains_key(collection));
    let sinces: Vec<_> = created.map(|collection| (collection.clone(), Timestamp::MIN)).collect();
    hold.add(&sinces, HoldMode::AtLeast).await?;
    let descriptions = client.describe_collections(&current).await?;
    let collections: Vec<_> = current.into_iter().zip(descriptions).collect();
    if let Some((collection, _)) = collections.iter().find(|(_, it)| it.since > timestamp) {
        let message = format!("collection {collection} is compacted: timestamp={timestamp}");
        return Err(Error::new(ErrorKind::Compacted, message));
    }
    let is_metadata_stable = collections.iter().all(|(collection, description)| {
        description.metadata_version == earlier_versions.get(collection).copied().unwrap_or(0)
    });
    Ok((Cut { timestamp, collections, hold }, is_metadata_stable))
}

/// Returns the views whose outputs are in `cut`, except those that have lost an input.
async fn list_view_records(client: &Client, cut: &Cut) -> Result<Vec<ViewRecord>> {
    let mut views = list_views(client).await?;
    let outputs: HashSet<_> =
        cut.collections.iter().map(|(collection, _)| collection.id()).collect();
    views.retain(|view| outputs.contains(&view.output.id));
    let inputs: Vec<_> = views.iter().flat_map(|view| &view.inputs).map(|input| input.id).collect();
    let entries = client.get_catalog_entries(&inputs).await?.into_iter().flatten();
    let live: HashSet<_> =
        entries.filter(|entry| !entry.is_dropped).map(|entry| entry.id).collect();
    views.retain(|view| view.inputs.iter().all(|input| live.contains(&input.id)));
    let convert_view = |ViewDefinition { output, cluster, plan, inputs, .. }| {
        let inputs = inputs.into_iter().map(|input| input.name).collect();
        ViewRecord { name: output.name, cluster, plan, inputs }
    };
    Ok(views.into_iter().map(convert_view).collect())
}

/// Returns the upper of the copy: just above `timestamp`, unless a source has not computed that.
fn choose_upper(
    collection: &Collection,
    description: &CollectionDescription,
    timestamp: Timestamp,
) -> Timestamp {
    if collection.kind() == CollectionKind::Table {
        return timestamp.next();
    }
    let gap = description.gaps.iter().find(|(start, end)| (*start..*end).contains(&timestamp));
    gap.map_or(timestamp, |(_, end)| *end).next().min(description.upper)
}

async fn copy_collection(
    client: &Client,
    timestamp: Timestamp,
    (collection, description): &(Collection, CollectionDescription),
    writer: &mut PartWriter,
) -> Result<CollectionRecord> {
    let upper = choose_upper(collection, description, timestamp);
    let mut contents = Contents::default();
    if upper > Timestamp::MIN {
        let time = ReadTime::At(upper.previous());
        let mut scan = client.scan(&[ReadTarget::all(collection)], time).await?;
        while let Some(chunk) = scan.next_chunk().await? {
            contents.add_rows(&chunk.rows);
            writer.write_chunk(&chunk.rows).await?;
        }
    }
    Ok(CollectionRecord {
        name: collection.name().to_owned(),
        kind: collection.kind(),
        retention: description.retention,
        metadata_version: description.metadata_version,
        metadata: description.metadata.clone(),
        upper,
        contents,
        extent: writer.finish_collection(),
    })
}
