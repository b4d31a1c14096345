//! Restores a backup into a running store.
//!
//! A restore loads hidden collections, reads them back, and publishes them all at once.
//!
//! It keeps no record of its progress. Rows are written in the order of the backup, so an
//! interrupted restore leaves a prefix in each hidden table, which the next one recognizes by its
//! checksum. An election fences the interrupted one, so none of its writes can arrive later.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::slice;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt};
use jovial_client::{
    Client, Collection, CollectionKind, CollectionSpec, Epoch, Error, ErrorKind, Lease, LeaseId,
    Quota, ReadTime, Timestamp, validate_name,
};
use jovial_proto::control::Floors;
use jovial_reconciler::{ViewDefinition, define_views, list_views};

use crate::archive::{Backup, CONCURRENCY, CollectionRecord, Manifest};
use crate::backup::read_wall_clock;
use crate::checksum::{Contents, compute_scan_checksum, scan_stored_rows};
use crate::import::restore_import_progress;
use crate::load::{load_rows, mark_incomplete, retry_overloaded};

const ROLE: &str = "restore";
/// How far the old cluster's timeline may have run ahead of what the clocks suggest.
const CLOCK_MARGIN: Duration = Duration::from_secs(60);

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
/// Fails with `already_exists`, before any change, if a collection exists and differs from the
/// backup. The others become visible together, and reads of the times that they lost are refused.
pub async fn restore_backup(lease: &Lease, backup: &Backup) -> Result<()> {
    let client = lease.client();
    let (present, timestamp) = (client.get_timestamp().await?, backup.manifest.timestamp);
    ensure!(
        present >= timestamp,
        "the store's time is before the backup's, so create the cluster with \
         `jovial init --from-backup`: \
         store_timestamp={present}, backup_timestamp={timestamp}"
    );
    let leadership = lease.open_election(ROLE).campaign().await?;
    let restore = Restore { lease: &leadership, backup };
    let missing = restore.select_missing_records().await?;
    client.raise_epoch_floor(Epoch(present.0)).await?;
    let result = async {
        let destinations = restore.prepare_destinations(&missing).await?;
        futures::stream::iter(destinations.iter().map(Ok))
            .try_for_each_concurrent(CONCURRENCY, async |destination: &Destination<'_>| {
                let result = restore.restore_collection(destination).await;
                result.with_context(|| format!("cannot restore {}", destination.collection))
            })
            .await?;
        let collections: Vec<_> = destinations.into_iter().map(|it| it.collection).collect();
        if !collections.is_empty() {
            client.publish_collections(&collections).await?;
        }
        restore.restore_views().await?;
        restore.restore_quotas().await
    };
    result.await.map_err(|error| mark_incomplete("restore", &error))
}

/// The hidden collection that receives `record`.
struct Destination<'a> {
    record: &'a CollectionRecord,
    collection: Collection,
    /// The number of rows that an interrupted restore has written.
    present_row_count: u64,
}

fn index_by_name(collections: Vec<Collection>) -> HashMap<String, Collection> {
    collections.into_iter().map(|collection| (collection.name().to_owned(), collection)).collect()
}

struct Restore<'a> {
    lease: &'a Lease,
    backup: &'a Backup,
}

impl<'a> Restore<'a> {
    fn client(&self) -> &Client {
        self.lease.client()
    }

    /// Returns the records that have no visible collection. Fails if a visible one differs.
    async fn select_missing_records(&self) -> Result<Vec<&'a CollectionRecord>> {
        let visible = index_by_name(self.client().list_collections(None).await?);
        let Manifest { collections, views, .. } = &self.backup.manifest;
        // The output of a view changes as soon as it is defined.
        let saved_views: HashMap<_, _> = views.iter().map(|view| (&view.name, view)).collect();
        let mut defined_views = list_views(self.client()).await?;
        defined_views.retain(|view| {
            saved_views.get(&view.output.name).is_some_and(|saved| {
                saved.plan == view.plan
                    && saved.inputs.iter().eq(view.inputs.iter().map(|it| &it.name))
            })
        });
        let defined_outputs: HashSet<_> = defined_views.iter().map(|view| view.output.id).collect();
        let pairs =
            collections.iter().filter_map(|record| Some((record, visible.get(&record.name)?)));
        let pairs = pairs.filter(|(_, collection)| !defined_outputs.contains(&collection.id()));
        futures::stream::iter(pairs.map(Ok))
            .try_for_each_concurrent(CONCURRENCY, async |(record, collection)| {
                if self.is_restored(record, collection).await? {
                    return anyhow::Ok(());
                }
                let message = format!(
                    "collection {collection} exists and differs from the backup; \
                     drop it, or restore its tenant under another name"
                );
                Err(Error::new(ErrorKind::AlreadyExists, message).into())
            })
            .await?;
        Ok(collections.iter().filter(|record| !visible.contains_key(&record.name)).collect())
    }

    async fn is_restored(
        &self,
        record: &CollectionRecord,
        collection: &Collection,
    ) -> Result<bool> {
        let description = self.client().describe_collection(collection).await?;
        Ok(collection.kind() == record.kind
            && description.metadata == record.metadata
            && (record.kind == CollectionKind::Table || description.upper == record.upper)
            && self.compute_contents(record, collection).await?.checksum
                == record.compute_final_checksum())
    }

    /// Continues the hidden tables that an interrupted restore left, and creates the others.
    async fn prepare_destinations(
        &self,
        records: &[&'a CollectionRecord],
    ) -> Result<Vec<Destination<'a>>> {
        let hidden = index_by_name(self.client().list_hidden_collections(None).await?);
        let pairs = records.iter().filter_map(|record| Some((*record, hidden.get(&record.name)?)));
        let inspections = futures::stream::iter(pairs).map(async |(record, collection)| {
            let row_count = self.count_restored_rows(record, collection).await?;
            anyhow::Ok(row_count.map(|present_row_count| {
                (
                    &record.name,
                    Destination { record, collection: collection.clone(), present_row_count },
                )
            }))
        });
        let continued: Vec<_> = inspections.buffer_unordered(CONCURRENCY).try_collect().await?;
        let continued: BTreeMap<_, _> = continued.into_iter().flatten().collect();
        let records: Vec<_> =
            records.iter().filter(|it| !continued.contains_key(&it.name)).collect();
        let specs = records.iter().map(|CollectionRecord { name, kind, retention, .. }| {
            CollectionSpec { name: name.clone(), kind: *kind, retention: *retention }
        });
        let created = self.client().create_hidden_collections(&specs.collect::<Vec<_>>()).await?;
        let created = records.into_iter().zip(created);
        let created = created.map(|(record, collection)| Destination {
            record,
            collection,
            present_row_count: 0,
        });
        Ok(continued.into_values().chain(created).collect())
    }

    /// Returns the number of rows in `collection`, if it is a table with a prefix of `record`.
    async fn count_restored_rows(
        &self,
        record: &CollectionRecord,
        collection: &Collection,
    ) -> Result<Option<u64>> {
        let description = self.client().describe_collection(collection).await?;
        let is_compatible = [collection.kind(), record.kind] == [CollectionKind::Table; 2]
            && description.retention == record.retention
            && (description.metadata_version == 0 || description.metadata == record.metadata);
        if !is_compatible {
            return Ok(None);
        }
        let actual = self.compute_contents(record, collection).await?;
        let mut reader = self.backup.read_rows(&record.name, record.get_snapshot());
        let mut prefix = Contents::default();
        while prefix.row_count < actual.row_count {
            let Some(rows) = reader.read_chunk().await? else { break };
            let missing_count = (actual.row_count - prefix.row_count) as usize;
            rows.iter().take(missing_count).for_each(|row| prefix.add_row(row));
        }
        Ok((prefix == actual).then_some(actual.row_count))
    }

    /// Returns the latest contents of a table, or those of a source just below `record.upper`.
    async fn compute_contents(
        &self,
        record: &CollectionRecord,
        collection: &Collection,
    ) -> Result<Contents> {
        let (_hold, time) = match collection.kind() {
            CollectionKind::Table => {
                let tables = slice::from_ref(collection);
                let (timestamp, hold) = self.lease.hold_timestamp(tables, ReadTime::Latest).await?;
                (Some(hold), timestamp)
            }
            CollectionKind::Source if record.upper == Timestamp::MIN => {
                return Ok(Contents::default());
            }
            CollectionKind::Source => (None, record.upper.previous()),
        };
        let scan = scan_stored_rows(self.client(), collection, time, record.is_in_gap).await?;
        Ok(compute_scan_checksum(scan).await?)
    }

    async fn restore_collection(&self, destination: &Destination<'_>) -> Result<()> {
        let Destination { record, collection, present_row_count } = destination;
        load_rows(self.lease, self.backup, record, collection, *present_row_count).await?;
        let expected = record.compute_final_checksum();
        let actual = self.compute_contents(record, collection).await?.checksum;
        ensure!(
            actual == expected,
            "it differs from the backup: expected_checksum={expected}, actual_checksum={actual}"
        );
        // The next version is above every one that the lost history may have used.
        if record.metadata_version > 0 {
            let (version, metadata) = (record.metadata_version, &record.metadata);
            retry_overloaded(async || {
                self.lease.restore_metadata(collection, version, metadata.clone()).await
            })
            .await?;
        }
        Ok(restore_import_progress(self.lease, collection, &record.imports).await?)
    }

    /// Quotas come last, so that they do not slow the restore.
    async fn restore_quotas(&self) -> Result<()> {
        for (tenant, quota) in &self.backup.manifest.tenants {
            if *quota != Quota::default() {
                self.client().set_quota(tenant, *quota).await?;
            }
        }
        Ok(())
    }

    /// Defines the views that are not defined yet, with the ids of the restored collections.
    async fn restore_views(&self) -> Result<()> {
        let collections = index_by_name(self.client().list_collections(None).await?);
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
