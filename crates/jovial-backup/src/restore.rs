//! Restores a backup into a running store.
//!
//! A restore keeps no record of its progress. Rows are written in the order of the backup, so an
//! interrupted restore leaves a prefix in each collection, which the next one recognizes by its
//! checksum. An election fences the interrupted one, so none of its writes can arrive later.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt};
use jovial_client::{
    Client, Collection, CollectionDescription, CollectionKind, CollectionSpec, Epoch, Error,
    ErrorKind, Lease, LeaseId, Quota, ReadTime, Timestamp, validate_name,
};
use jovial_proto::control::{CatalogMutation, Floors, MAX_CATALOG_BATCH};
use jovial_reconciler::{ViewDefinition, define_views, list_views};

use crate::archive::{Backup, CONCURRENCY, CollectionRecord, Manifest};
use crate::backup::read_wall_clock;
use crate::checksum::{Contents, compute_collection_checksum};
use crate::load::load_rows;

const ROLE: &str = "restore";
/// How far the old cluster's timeline may have run ahead of what the clocks suggest.
const CLOCK_MARGIN: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Returns the floors for a new cluster that succeeds the one that `backup` came from, and may have
/// run on after it. That cluster issued no timestamp above `min_timestamp` or the estimate.
///
/// The floor of epochs and leases is the same number, because no cluster issues one per microsecond.
pub fn compute_floors(backup: &Backup, min_timestamp: Timestamp) -> Floors {
    let Manifest { timestamp, wall_clock, .. } = backup.manifest;
    let estimate = timestamp.max(wall_clock) + read_wall_clock().duration_since(wall_clock);
    let timestamp = min_timestamp.max(estimate + CLOCK_MARGIN);
    Floors { timestamp, epoch: Epoch(timestamp.0), lease: LeaseId(timestamp.0) }
}

impl Backup {
    /// Narrows what a restore covers to `tenant`, under the name `new_name`.
    pub fn select_tenant(&mut self, tenant: &str, new_name: &str) -> Result<()> {
        validate_name("tenant", new_name)?;
        ensure!(!new_name.contains('/'), "a tenant name has no slash: name={new_name:?}");
        let Manifest { tenants, collections, views, .. } = &mut self.manifest;
        let quota = tenants.remove(tenant).ok_or_else(|| {
            Error::new(ErrorKind::NotFound, format!("the backup has no tenant {tenant:?}"))
        })?;
        *tenants = [(new_name.to_owned(), quota)].into();
        let prefix = format!("{tenant}/");
        let rename_if_selected = |name: &mut String| {
            let is_selected = name.starts_with(&prefix);
            if is_selected {
                name.replace_range(..tenant.len(), new_name);
            }
            is_selected
        };
        collections.retain_mut(|record| rename_if_selected(&mut record.name));
        views.retain_mut(|view| rename_if_selected(&mut view.name));
        for input in views.iter_mut().flat_map(|view| &mut view.inputs) {
            rename_if_selected(input);
        }
        Ok(())
    }
}

/// Restores the collections, metadata, quotas and views of `backup`, and reads the rows back.
/// Call [`Backup::verify_rows`] first, so that a damaged backup changes nothing.
///
/// Fails with `already_exists`, before any change, if a collection exists and has anything but what
/// an interrupted restore would leave. Afterwards, a read of a time before the restore is refused.
pub async fn restore_backup(lease: &Lease, backup: &Backup) -> Result<()> {
    let client = lease.client();
    let (present, timestamp) = (client.get_timestamp().await?, backup.manifest.timestamp);
    ensure!(
        present >= timestamp,
        "the store's time is before the backup's, so create the cluster with \
         `jovial init --from-backup`: 
         store_timestamp={present}, backup_timestamp={timestamp}"
    );
    let leadership = lease.open_election(ROLE).campaign().await?;
    let restore = Restore { lease: &leadership, backup };
    let present_row_counts = restore.inspect_existing_collections().await?;
    client.raise_epoch_floor(Epoch(present.0)).await?;

    let records = &backup.manifest.collections;
    let specs = records.iter().map(|CollectionRecord { name, kind, .. }| CollectionSpec {
        name: name.clone(),
        kind: *kind,
        retention: Duration::ZERO,
    });
    let collections = client.ensure_collections(&specs.collect::<Vec<_>>()).await?;
    futures::stream::iter(records.iter().zip(&collections).map(Ok))
        .try_for_each_concurrent(CONCURRENCY, async |(record, collection)| {
            let row_count = present_row_counts.get(&record.name).copied();
            let result = restore.restore_collection(record, collection, row_count).await;
            result.with_context(|| format!("cannot restore {collection}"))
        })
        .await?;
    restore.compact_partial_states(&collections).await?;
    restore.restore_settings(&collections).await?;
    restore.restore_views().await
}

struct Restore<'a> {
    lease: &'a Lease,
    backup: &'a Backup,
}

impl Restore<'_> {
    fn client(&self) -> &Client {
        self.lease.client()
    }

    async fn list_collections_by_name(&self) -> Result<HashMap<String, Collection>> {
        let collections = self.client().list_collections(None).await?.into_iter();
        Ok(collections.map(|collection| (collection.name().to_owned(), collection)).collect())
    }

    /// Returns the number of rows that each existing collection of the backup already has.
    async fn inspect_existing_collections(&self) -> Result<HashMap<String, u64>> {
        let existing = self.list_collections_by_name().await?;
        let records = self.backup.manifest.collections.iter();
        let pairs = records.filter_map(|record| Some((record, existing.get(&record.name)?)));
        let inspections = futures::stream::iter(pairs).map(async |(record, collection)| {
            let row_count =
                self.count_restored_rows(record, collection).await?.ok_or_else(|| {
                    let message = format!(
                        "collection {collection} exists and differs from the backup; \
                     drop it, or restore its tenant under another name"
                    );
                    Error::new(ErrorKind::AlreadyExists, message)
                })?;
            Ok((record.name.clone(), row_count))
        });
        inspections.buffer_unordered(CONCURRENCY).try_collect().await
    }

    /// Returns the number of rows in `collection`, if a restore of `record` could have left it so.
    async fn count_restored_rows(
        &self,
        record: &CollectionRecord,
        collection: &Collection,
    ) -> Result<Option<u64>> {
        let description = self.client().describe_collection(collection).await?;
        let is_metadata_compatible = description.metadata_version == 0
            || (description.metadata_version <= record.metadata_version
                && description.metadata == record.metadata);
        if collection.kind() != record.kind || !is_metadata_compatible {
            return Ok(None);
        }
        let actual = self.compute_contents(collection, description.upper).await?;
        if record.kind == CollectionKind::Source && description.upper >= record.upper {
            let is_complete = description.upper == record.upper && actual == record.contents;
            return Ok(is_complete.then_some(actual.row_count));
        }
        let (mut reader, mut prefix) = (self.backup.read_rows(record), Contents::default());
        while prefix.row_count < actual.row_count {
            let Some(rows) = reader.read_chunk().await? else { break };
            let missing_count = (actual.row_count - prefix.row_count) as usize;
            rows.iter().take(missing_count).for_each(|row| prefix.add_row(row));
        }
        Ok((prefix == actual).then_some(actual.row_count))
    }

    /// Returns the latest contents of a table, or those just below `source_upper` of a source.
    async fn compute_contents(
        &self,
        collection: &Collection,
        source_upper: Timestamp,
    ) -> Result<Contents> {
        let time = match collection.kind() {
            CollectionKind::Table => ReadTime::Latest,
            CollectionKind::Source if source_upper == Timestamp::MIN => {
                return Ok(Contents::default());
            }
            CollectionKind::Source => ReadTime::At(source_upper.previous()),
        };
        Ok(compute_collection_checksum(self.client(), collection, time).await?.1)
    }

    /// `present_row_count` is `None` for a collection that this restore created.
    async fn restore_collection(
        &self,
        record: &CollectionRecord,
        collection: &Collection,
        present_row_count: Option<u64>,
    ) -> Result<()> {
        load_rows(self.lease, self.backup, record, collection, present_row_count.unwrap_or(0))
            .await?;
        let (expected, actual) =
            (record.contents, self.compute_contents(collection, record.upper).await?);
        if actual != expected {
            let message =
                format!("another process wrote to it: expected {expected}, found {actual}");
            return Err(Error::new(ErrorKind::Conflict, message).into());
        }
        let mut version = match present_row_count {
            Some(_) => self.client().describe_collection(collection).await?.metadata_version,
            None => 0,
        };
        // A version only rises by one, and a lower one could match a commit's stale requirement.
        while version < record.metadata_version {
            version = self.lease.set_metadata(collection, version, record.metadata.clone()).await?;
        }
        Ok(())
    }

    /// Waits until no time is readable at which a collection was empty or partly restored.
    async fn compact_partial_states(&self, collections: &[Collection]) -> Result<()> {
        let client = self.client();
        let restored_at = client.get_timestamp().await?;
        self.set_retention(collections, Duration::ZERO).await?;
        let get_min_since = |collection: &Collection, description: &CollectionDescription| {
            match collection.kind() {
                CollectionKind::Table => restored_at,
                CollectionKind::Source => description.upper.previous().min(restored_at),
            }
        };
        let deadline = Instant::now() + client.timeout().max(Duration::from_secs(60));
        let mut remaining = collections.to_vec();
        loop {
            let mut descriptions = client.describe_collections(&remaining).await?.into_iter();
            remaining.retain(|collection| {
                descriptions.next().is_some_and(|it| it.since < get_min_since(collection, &it))
            });
            let Some(collection) = remaining.first() else { return Ok(()) };
            if Instant::now() > deadline {
                let message = format!(
                    "a hold keeps a partly restored state of {collection} readable; \
                     stop its owner, which `jovial explain` names, and repeat the restore"
                );
                return Err(Error::new(ErrorKind::Conflict, message).into());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn set_retention(&self, collections: &[Collection], retention: Duration) -> Result<()> {
        for batch in collections.chunks(MAX_CATALOG_BATCH) {
            let collections = batch.iter().map(Collection::id).collect();
            let mutation = CatalogMutation::SetRetention { collections, retention };
            self.client().change_catalog(mutation).await?;
        }
        Ok(())
    }

    /// Restores retentions, and quotas, which come last so that they do not slow the restore.
    async fn restore_settings(&self, collections: &[Collection]) -> Result<()> {
        let mut by_retention = HashMap::<_, Vec<_>>::new();
        for (record, collection) in self.backup.manifest.collections.iter().zip(collections) {
            by_retention.entry(record.retention).or_default().push(collection.clone());
        }
        for (retention, collections) in by_retention {
            self.set_retention(&collections, retention).await?;
        }
        for (tenant, quota) in &self.backup.manifest.tenants {
            if *quota != Quota::default() {
                self.client().set_quota(tenant, *quota).await?;
            }
        }
        Ok(())
    }

    /// Defines the views that are not defined yet, with the ids of the restored collections.
    async fn restore_views(&self) -> Result<()> {
        let collections = self.list_collections_by_name().await?;
        let defined = list_views(self.client()).await?;
        let created_at = self.client().get_timestamp().await?;
        let mut definitions = Vec::new();
        for view in &self.backup.manifest.views {
            let find_collection = |name: &String| collections.get(name).map(Into::into);
            let inputs = view.inputs.iter().map(find_collection).collect();
            let Some((output, inputs)) = find_collection(&view.name).zip(inputs) else {
                tracing::warn!(
                    view = view.name,
                    "an input is missing, so only the rows are restored"
                );
                continue;
            };
            let (cluster, plan) = (view.cluster.clone(), view.plan.clone());
            definitions.push(ViewDefinition { output, cluster, plan, inputs, created_at });
        }
        definitions.retain(|view| defined.iter().all(|other| other.output != view.output));
        if !definitions.is_empty() {
            define_views(self.lease, &definitions).await?;
        }
        Ok(())
    }
}
