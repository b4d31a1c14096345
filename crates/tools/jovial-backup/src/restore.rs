//! Restores a backup into a running store.
//!
//! A restore loads hidden collections, reads them back, and publishes them all at once.
//!
//! Rows are written in the order of the backup, so an interrupted restore leaves a prefix in each
//! hidden table, which the next one recognizes by its checksum. An election fences the interrupted
//! one, so none of its writes or changes of the catalog can arrive later.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt};
use jovial_client::{
    Client, Collection, CollectionId, CollectionKind, CollectionSpec, Epoch, Error, ErrorKind,
    Leadership, Lease, LeaseId, Quota, Settings, TableOrigin, Timestamp, remove_restored_tables,
    set_restored_tables, split_collection_name, validate_name,
};
use jovial_proto::control::{CatalogMutation, Floors, RestoreStep};
use jovial_reconciler::{
    CollectionReference, CopyRecord, RestoreRecord, ViewDefinition, add_copies, define_views,
    list_views, repair_views,
};
use jovial_types::ClusterVersion;

use crate::archive::{Backup, CONCURRENCY, CollectionRecord, Manifest, ViewRecord};
use crate::backup::read_wall_clock;
use crate::checksum::Contents;
use crate::comparison::{compare_definitions, compare_settings, compare_updates, compute_contents};
use crate::idempotency::{
    has_idempotency_name, is_idempotency_table, is_kept_key_table, is_saved_key_table,
    mark_superseded_keys,
};
use crate::import::{
    PROGRESS_TABLE_NAME, add_missing_legacy_rows, has_progress_name, is_progress_table,
    mark_restored_legacy_keys, restore_import_progress, retract_obsolete_progress,
};
use crate::load::{load_rows, mark_incomplete, retry_overloaded};
use crate::restore_progress::RestoreProgress;
use crate::restore_records::{build_record, write_record};
use crate::saved_keys::{OmittedKeys, add_saved_keys};
use crate::tenant_identity::{TenantMatches, get_tenant};

pub(crate) const ROLE: &str = "restore";
/// Stands for an input that was dropped before the backup. No collection has this id.
const DROPPED_INPUT_ID: CollectionId = CollectionId(0);
/// How far the old cluster's timeline may have run ahead of what the clocks suggest.
pub const CLOCK_MARGIN: Duration = MAX_CLOCK_SKEW.saturating_add(Duration::from_secs(1));
/// The part of `CLOCK_MARGIN` that is for a difference between the old clocks and this machine's.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(4);
/// What restarts may add to that up to release 0.5.0, in which each put the timeline further ahead.
const LEGACY_RESTART_MARGIN: Duration = Duration::from_secs(55);

/// Returns the floors for a new cluster that succeeds the one that `backup` came from, and may have
/// run on after it. That cluster issued no timestamp above `min_timestamp` or the estimate.
///
/// Without `min_timestamp`, it fails with `invalid` if this machine's clock is before that of the
/// backup, since the time that the old cluster ran on is then unknown.
pub fn compute_floors(backup: &Backup, min_timestamp: Option<Timestamp>) -> Result<Floors> {
    let Manifest { mut timestamp, wall_clock, is_legacy, .. } = backup.manifest;
    if is_legacy {
        timestamp = timestamp.max(wall_clock) + LEGACY_RESTART_MARGIN;
    }
    estimate_floor(timestamp, wall_clock, read_wall_clock(), min_timestamp).map(create_floors)
}

/// Returns the floors for a new cluster that succeeds one which issued no timestamp above `timestamp`.
///
/// The floor of epochs and leases is the same number, because no cluster issues one per microsecond.
pub fn create_floors(timestamp: Timestamp) -> Floors {
    Floors { timestamp, epoch: Epoch(timestamp.0), lease: LeaseId(timestamp.0) }
}

/// `timestamp` and `wall_clock` are those of the backup.
pub(crate) fn estimate_floor(
    timestamp: Timestamp,
    wall_clock: Timestamp,
    now: Timestamp,
    min_timestamp: Option<Timestamp>,
) -> Result<Timestamp> {
    if min_timestamp.is_none() && now + MAX_CLOCK_SKEW < wall_clock {
        let message = format!(
            "nothing was changed. This machine's clock is before the old cluster's at the backup, so \
             it gives no bound on the timestamps after the backup. Correct it, or pass \
             --min-timestamp with a timestamp above all that the old cluster issued: \
             clock={now}, backup_clock={wall_clock}"
        );
        return Err(Error::invalid(message).into());
    }
    let estimate = timestamp.max(wall_clock) + now.duration_since(wall_clock);
    Ok(min_timestamp.unwrap_or_default().max(estimate + CLOCK_MARGIN))
}

/// Fails with `invalid` if `new_name` is one whose rows the services interpret, and `name` is not of its kind.
fn check_new_name(name: &str, new_name: &str) -> Result<(), Error> {
    let is_reserved = (get_tenant(new_name) == jovial_reconciler::SYSTEM_TENANT
        && new_name != name)
        || (has_idempotency_name(new_name) && !has_idempotency_name(name))
        || (has_progress_name(new_name) && !has_progress_name(name));
    if is_reserved {
        let message =
            format!("the name is reserved, so choose another for `--as`: name={new_name:?}");
        return Err(Error::invalid(message));
    }
    Ok(())
}

impl Backup {
    /// Lets a restore take the store's `tenant` for the backup's, although it has no evidence of that.
    pub fn accept_tenant(&mut self, tenant: &str) -> Result<()> {
        validate_name("tenant", tenant)?;
        ensure!(!tenant.contains('/'), "a tenant name has no slash: name={tenant:?}");
        self.manifest.accepted_tenants.insert(tenant.to_owned());
        Ok(())
    }

    /// Narrows what a restore covers to `tenant`, under the name `new_name`. Fails with `invalid`
    /// if that gives a collection the name of a view's input from outside `tenant`.
    pub fn select_tenant(&mut self, tenant: &str, new_name: &str) -> Result<()> {
        validate_name("tenant", new_name)?;
        ensure!(!new_name.contains('/'), "a tenant name has no slash: name={new_name:?}");
        check_new_name(&format!("{tenant}/"), &format!("{new_name}/"))?;
        self.manifest.settings = Settings::default();
        self.manifest.is_tenant_renamed = new_name != tenant;
        let Manifest { tenants, collections, views, omitted_keys, .. } = &mut self.manifest;
        let quota = tenants.remove(tenant).ok_or_else(|| {
            Error::new(ErrorKind::NotFound, format!("the backup has no tenant {tenant:?}"))
        })?;
        *tenants = [(new_name.to_owned(), quota)].into();
        let prefix = format!("{tenant}/");
        // The keys of other tenants do not name the tables of a copy.
        *omitted_keys =
            OmittedKeys::new(collections, |it| new_name == tenant && !it.starts_with(&prefix));
        let rename_if_selected = |name: &mut String| {
            let is_selected = name.starts_with(&prefix);
            if is_selected {
                name.replace_range(..tenant.len(), new_name);
            }
            is_selected
        };
        collections.retain_mut(|record| rename_if_selected(&mut record.name));
        collections.iter_mut().for_each(|record| record.is_renamed |= new_name != tenant);
        views.retain_mut(|view| rename_if_selected(&mut view.name));
        let names: HashSet<_> = collections.iter().map(|record| record.name.as_str()).collect();
        for ViewRecord { name, inputs, dropped_inputs, .. } in views {
            for (index, input) in inputs.iter_mut().enumerate() {
                let is_external = !rename_if_selected(input) && !dropped_inputs.contains(&index);
                if is_external && names.contains(input.as_str()) {
                    let message = format!(
                        "a renamed collection would replace an input that a view has in another \
                         tenant, so choose another name for `--as`: view={name:?}, input={input:?}"
                    );
                    return Err(Error::invalid(message).into());
                }
            }
        }
        Ok(())
    }

    /// Narrows what a restore covers to the collection `name`, under the name `new_name`. A view
    /// with another name becomes a source that has its saved output.
    pub fn select_collection(&mut self, name: &str, new_name: &str) -> Result<()> {
        let prefix = format!("{}/", split_collection_name(new_name)?.0);
        check_new_name(name, new_name)?;
        self.manifest.settings = Settings::default();
        let Manifest { tenants, collections, views, timestamp, omitted_keys, .. } =
            &mut self.manifest;
        // A copy in the same tenant can take the saved name in a swap.
        *omitted_keys = OmittedKeys::new(collections, |it| name.starts_with(&prefix) && it != name);
        omitted_keys.saved_name = Some(name.to_owned());
        collections.retain(|record| record.name == name);
        let record = collections.first_mut().ok_or_else(|| {
            let message = format!("the backup has no collection {name:?}: timestamp={timestamp}");
            Error::new(ErrorKind::NotFound, message)
        })?;
        let is_view = views.iter().any(|view| view.name == name);
        if is_view && new_name != name && (record.upper == Timestamp::MIN || record.is_in_gap) {
            let message = format!(
                "the backup has no output of the view {name:?} to copy, so restore it under its own \
                 name, or restore its tenant with `--as`: timestamp={timestamp}"
            );
            return Err(Error::new(ErrorKind::Compacted, message).into());
        }
        (record.name, record.is_renamed) = (new_name.to_owned(), new_name != name);
        views.retain(|view| view.name == name && new_name == name);
        tenants.clear();
        Ok(())
    }
}

/// Restores the collections, metadata, quotas and views of `backup`, and reads the rows back.
/// Call [`Backup::verify_rows`] first, so that a damaged backup changes nothing.
///
/// Fails with `already_exists`, before any change, if a collection exists and differs from the
/// backup, or if its tenant is not known to be the saved one. The others become visible together, and reads of the times that they lost are refused.
/// A view whose input is neither in the store nor in `backup` is left to a repeat, and the call
/// fails as `indeterminate` once it has restored the rest.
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
    let epoch = leadership.epoch();
    let send_step =
        async |step| client.change_catalog(CatalogMutation::Restore { epoch, step }).await;
    send_step(RestoreStep::Begin).await?;
    repair_views(&leadership).await?;
    let mut progress = RestoreProgress::read(&leadership, backup).await?;
    let visible = index_by_name(client.list_collections(None).await?);
    let mut tenants = Box::pin(TenantMatches::find(&leadership, backup, &visible)).await?;
    tenants.check_destinations()?;
    let defined = list_views(client).await?.into_iter().map(|it| (it.output.name.clone(), it));
    let restore = Restore { lease: &leadership, backup, visible, defined: defined.collect() };
    let existing = Vec::from_iter(restore.iter_visible_pairs().map(|(_, it)| it.clone()));
    progress.read_history_versions(&existing).await?;
    restore.check_visible_collections(&progress).await?;
    let deferred_views = restore.find_deferred_views(&tenants);
    let records = backup.manifest.collections.iter();
    let missing = Vec::from_iter(records.filter(|record| {
        !restore.visible.contains_key(&record.name) && !deferred_views.contains_key(&*record.name)
    }));
    client.raise_epoch_floor(Epoch(present.0)).await?;
    let result = async {
        let destinations = restore.prepare_destinations(&missing).await?;
        let collections = Vec::from_iter(destinations.iter().map(|it| it.collection.clone()));
        tenants.check_hidden_collections(&collections).await?;
        tenants.record_identities(collections.iter().map(|it| get_tenant(it.name()))).await?;
        progress.read_history_versions(&collections).await?;
        let mut origins =
            Vec::from_iter(destinations.iter().map(|it| (it.collection.id(), it.record.origin)));
        origins.sort_unstable_by_key(|(id, _)| *id);
        futures::stream::iter(destinations.iter().map(Ok))
            .try_for_each_concurrent(CONCURRENCY, async |destination: &Destination<'_>| {
                let result = restore.restore_collection(destination, &origins).await;
                result.with_context(|| format!("cannot restore {}", destination.collection))
            })
            .await?;
        for (record, table) in restore.iter_visible_pairs().filter(|it| is_progress_table(it.1)) {
            add_missing_legacy_rows(&leadership, backup, record, table).await?;
        }
        for tenant in backup.manifest.tenants.keys() {
            let table = restore.visible.get(&format!("{tenant}/{PROGRESS_TABLE_NAME}"));
            if let Some(table) = table.filter(|it| is_progress_table(it)) {
                retract_obsolete_progress(&leadership, table).await?;
            }
        }
        restore.restore_losses(&destinations).await?;
        let hidden = destinations.iter().map(|it| &it.collection);
        let progress_tables = Vec::from_iter(hidden.filter(|it| is_progress_table(it)));
        let loaded = destinations.iter().map(|it| (it.record, &it.collection));
        let restored = Vec::from_iter(restore.iter_visible_pairs().chain(loaded));
        futures::stream::iter(restored.iter().map(Ok))
            .try_for_each_concurrent(CONCURRENCY, |(record, table)| {
                let (imports, is_visible) =
                    (&record.imports, restore.visible.contains_key(&record.name));
                restore_import_progress(&leadership, table, is_visible, imports, &progress_tables)
            })
            .await?;

        if restore.iter_undefined_views().next().is_some() {
            progress.update(&restored, true).await?;
        }
        mark_superseded_keys(&leadership, backup, &collections).await?;
        let lacking_tenants = add_saved_keys(&leadership, backup, &collections, &tenants).await?;
        Box::pin(add_copies(&leadership, &list_copies(backup, &collections))).await?;
        let quotas = restore.select_quotas(&tenants).await?;
        restore.restore_settings().await?;
        let has_views =
            restore.iter_undefined_views().any(|it| !deferred_views.contains_key(&*it.name));
        let mut record =
            RestoreRecord { has_views, ..build_record(backup, &collections, lacking_tenants) };
        if !collections.is_empty() {
            record.restored_at = client.get_timestamp().await?;
            write_record(&leadership, None, &record).await?;
        }
        client.publish_restored_collections(epoch, &collections, quotas.clone()).await?;
        tenants.record_identities(quotas.iter().map(|(name, _)| name.as_str())).await?;
        restore.restore_views(&collections, &deferred_views).await?;
        if has_views && !collections.is_empty() {
            let defined_at = Some(client.get_timestamp().await?);
            write_record(
                &leadership,
                Some(&record),
                &RestoreRecord { defined_at, ..record.clone() },
            )
            .await?;
        }
        let input_tenants = deferred_views.values().map(|input| get_tenant(input));
        let unmatched = BTreeSet::from_iter(input_tenants.filter(|it| tenants.is_unmatched(it)));
        ensure!(
            deferred_views.is_empty(),
            "all is restored except the views that lack an input, so restore or create that first: \
             missing_inputs_by_view={deferred_views:?}{}",
            match unmatched.is_empty() {
                true => String::new(),
                false => format!(
                    ". The store's tenants {unmatched:?} are not known to be the saved ones. For one \
                     that is, pass `--accept-tenant TENANT`"
                ),
            }
        );
        Ok(progress.update(&restored, false).await?)
    };
    result.await.map_err(|error| mark_incomplete("restore", &error))
}

/// Returns the origins of the views among `loaded`, so that a drop of their tenants still finds them.
fn list_copies(backup: &Backup, loaded: &[Collection]) -> Vec<CopyRecord> {
    let ids = HashMap::<_, _>::from_iter(loaded.iter().map(|it| (it.name(), it.id())));
    let mut copies = Vec::new();
    for ViewRecord { name, origins, .. } in &backup.manifest.views {
        let Some(&id) = ids.get(name.as_str()) else { continue };
        copies.extend(origins.iter().map(|origin| CopyRecord {
            view: CollectionReference { id, name: name.clone() },
            origin: CollectionReference { id: DROPPED_INPUT_ID, name: origin.clone() },
        }));
    }
    copies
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
    lease: &'a Leadership,
    backup: &'a Backup,
    /// The collections and the views that the store had at the start, by name.
    visible: HashMap<String, Collection>,
    defined: HashMap<String, ViewDefinition>,
}

impl<'a> Restore<'a> {
    fn client(&self) -> &Client {
        self.lease.client()
    }

    fn iter_visible_pairs(&self) -> impl Iterator<Item = (&'a CollectionRecord, &Collection)> {
        let records = self.backup.manifest.collections.iter();
        records.filter_map(|record| Some((record, self.visible.get(&record.name)?)))
    }

    fn iter_undefined_views(&self) -> impl Iterator<Item = &'a ViewRecord> {
        self.backup.manifest.views.iter().filter(|view| !self.defined.contains_key(&view.name))
    }

    /// Fails if a visible collection differs from its record, unless `progress` has it.
    async fn check_visible_collections(&self, progress: &RestoreProgress<'_>) -> Result<()> {
        let saved_views = self.backup.manifest.views.iter().map(|view| (&view.name, view));
        let saved_views: HashMap<_, _> = saved_views.collect();
        let check_pair = async |(record, collection): (&CollectionRecord, &Collection)| {
            if is_kept_key_table(self.client(), self.backup, record, collection).await? {
                return Ok(());
            }
            let views = saved_views.get(&record.name).zip(self.defined.get(&record.name));
            let difference = match (compare_settings(self.lease, record, collection).await?, views)
            {
                (difference @ Some(_), _) => difference,
                // The output of a view changes as soon as it is defined.
                (None, Some((saved, live))) => compare_definitions(saved, live, &self.visible),
                (None, None) => {
                    compare_updates(self.lease, self.backup, record, collection).await?
                }
            };
            let Some(difference) = difference else { return Ok(()) };
            let message = format!(
                "collection {collection} exists and differs from the backup in {difference}, so \
                 nothing was restored. To keep it, restore its tenant with `--tenant TENANT \
                 --as TEMPORARY`, or single collections with `--collection TENANT/NAME [--as TENANT/NEW]`"
            );
            Err(Error::new(ErrorKind::AlreadyExists, message).into())
        };
        let pairs = self.iter_visible_pairs().filter(|(record, it)| !progress.contains(record, it));
        futures::stream::iter(pairs.map(Ok)).try_for_each_concurrent(CONCURRENCY, check_pair).await
    }

    /// Returns the views that cannot be defined, each with an input that neither the store nor the
    /// backup has, or that is such a view itself. A collection of an unmatched tenant is no saved view's input.
    fn find_deferred_views(&self, tenants: &TenantMatches<'_>) -> BTreeMap<&'a str, &'a str> {
        let saved_names = self.backup.manifest.collections.iter().map(|record| &record.name);
        let visible = self.visible.keys().filter(|name| tenants.is_matched(get_tenant(name)));
        let names: HashSet<_> = saved_names.chain(visible).collect();
        let mut deferred = BTreeMap::new();
        loop {
            let previous_count = deferred.len();
            for view in self.iter_undefined_views() {
                let missing = view.inputs.iter().enumerate().find(|(index, input)| {
                    !view.dropped_inputs.contains(index)
                        && (!names.contains(input) || deferred.contains_key(input.as_str()))
                });
                deferred.extend(missing.map(|(_, input)| (view.name.as_str(), input.as_str())));
            }
            if deferred.len() == previous_count {
                return deferred;
            }
        }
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
        let specs = Vec::from_iter(specs);
        let created = self.client().create_restored_collections(self.lease.epoch(), &specs).await?;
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
            // The metadata of a stream lists the tables of one attempt.
            && (description.metadata_version == 0 || description.metadata == remove_restored_tables(&record.metadata));
        if !is_compatible {
            return Ok(None);
        }
        let actual = compute_contents(self.lease, record, collection).await?;
        let mut reader = self.backup.read_rows(&record.name, record.get_snapshot());
        let mut prefix = Contents::default();
        while prefix.row_count < actual.row_count {
            let Some(rows) = reader.read_chunk().await? else { break };
            let missing_count = (actual.row_count - prefix.row_count) as usize;
            rows.iter().take(missing_count).for_each(|row| prefix.add_row(row));
        }
        Ok((prefix == actual).then_some(actual.row_count))
    }

    /// Returns whether `record` was saved from this cluster, under the name that it gets.
    fn is_own_history(&self, record: &CollectionRecord) -> bool {
        !record.is_renamed
            && self.backup.manifest.cluster_id == Some(self.client().get_cluster_id())
    }

    /// `origins` has the id and the saved origin of every destination, in order of id.
    async fn restore_collection(
        &self,
        destination: &Destination<'_>,
        origins: &[(CollectionId, Option<TableOrigin>)],
    ) -> Result<()> {
        let Destination { record, collection, present_row_count } = destination;
        load_rows(self.lease, self.backup, record, collection, *present_row_count).await?;
        let expected = record.compute_final_checksum();
        let actual = compute_contents(self.lease, record, collection).await?.checksum;
        ensure!(
            actual == expected,
            "it differs from the backup: expected_checksum={expected}, actual_checksum={actual}"
        );
        if is_progress_table(collection) {
            mark_restored_legacy_keys(self.lease, self.backup, record, collection).await?;
        }
        // The next version is above every one that the lost history may have used.
        if record.metadata_version > 0 {
            // In this cluster or one that it replaces, the saved version may have identified other
            // metadata of the name. No earlier version reaches the present timestamp.
            let version = if self.is_own_history(record) {
                record.metadata_version
            } else {
                self.client().get_timestamp().await?.0
            };
            let metadata = match &record.origin {
                Some(origin) => set_restored_tables(
                    &record.metadata,
                    origin,
                    origins,
                    self.is_own_history(record),
                ),
                None => record.metadata.clone(),
            };
            retry_overloaded(async || {
                self.lease.restore_metadata(collection, version, metadata.clone()).await
            })
            .await?;
        }
        Ok(())
    }

    /// Lets each table keep the commits whose records a forced recovery may have lost, from cluster
    /// version 7 on. A marker covers them only for a table of records that the restore loads.
    async fn restore_losses(&self, destinations: &[Destination<'_>]) -> Result<()> {
        let get_loss = |it: &Destination<'_>| {
            Some((it.collection.clone(), it.record.origin?.get_unrecorded_end()))
        };
        let losses = destinations.iter().filter_map(get_loss);
        let losses = Vec::from_iter(losses.filter(|(_, end)| *end > Timestamp::MIN));
        let (client, manifest) = (self.client(), &self.backup.manifest);
        if losses.is_empty()
            || client.get_topology().await?.get_cluster_version() < ClusterVersion::V7
        {
            return Ok(());
        }
        // After a plain `init`, a new table of records would not count as a lost one's successor.
        if self.is_cluster_new() && manifest.cluster_id != Some(client.get_cluster_id()) {
            let step = RestoreStep::RecordEarlierCluster(manifest.timestamp);
            client
                .change_catalog(CatalogMutation::Restore { epoch: self.lease.epoch(), step })
                .await?;
        }
        let restore_loss = async |(table, end): &(Collection, Timestamp)| {
            retry_overloaded(async || self.lease.restore_loss(table, *end).await).await
        };
        let losses = futures::stream::iter(losses.iter().map(Ok));
        Ok(losses.try_for_each_concurrent(CONCURRENCY, restore_loss).await?)
    }

    /// Returns whether no tenant had a collection at the start.
    fn is_cluster_new(&self) -> bool {
        self.list_live_tenants().iter().all(|it| *it == jovial_reconciler::SYSTEM_TENANT)
    }

    /// Gives the cluster the saved settings that it lacks, unless it has a tenant's collection.
    async fn restore_settings(&self) -> Result<()> {
        let (client, saved) = (self.lease.client(), &self.backup.manifest.settings);
        if saved.is_empty() {
            return Ok(());
        }
        let is_new = self.is_cluster_new();
        let settings = client.get_settings().await?;
        for (key, saved_value) in saved.iter() {
            match settings.get_value(key) {
                None if is_new => match client.change_setting(key, Some(saved_value)).await {
                    Err(error) if matches!(error.kind, ErrorKind::Invalid | ErrorKind::Denied) => {
                        tracing::warn!(key, saved_value, %error, "cannot restore a setting")
                    }
                    result => result?,
                },
                Some(value) if value == saved_value => {}
                value => tracing::warn!(key, value, saved_value, "keeping the present setting"),
            }
        }
        Ok(())
    }

    /// Returns the tenants that had a collection at the start.
    fn list_live_tenants(&self) -> HashSet<&str> {
        // An earlier restore may have created a progress table or a table of keys.
        let is_record_table = |it: &Collection| is_progress_table(it) || is_idempotency_table(it);
        let saved_keys = self
            .iter_visible_pairs()
            .filter(|(record, it)| is_saved_key_table(self.client(), self.backup, record, it));
        let collections = self
            .visible
            .values()
            .filter(|it| !is_record_table(it))
            .chain(saved_keys.map(|(_, it)| it));
        collections.filter_map(|it| Some(it.name().split_once('/')?.0)).collect()
    }

    /// Returns the saved quotas of the tenants that have neither a quota nor a collection, and are not unmatched.
    async fn select_quotas(&self, tenants: &TenantMatches<'_>) -> Result<Vec<(String, Quota)>> {
        let live_tenants = self.list_live_tenants();
        let entries = self.client().list_tenants().await?.into_iter().map(|it| it.entry);
        let quotas: HashMap<_, _> = entries.map(|entry| (entry.name, entry.quota)).collect();
        let mut selected = Vec::new();
        for (tenant, saved_quota) in &self.backup.manifest.tenants {
            let quota = quotas.get(tenant.as_str()).copied().unwrap_or_default();
            let is_other = tenants.is_unmatched(tenant) && !self.backup.manifest.is_tenant_renamed;
            if quota == *saved_quota {
                continue;
            } else if quota == Quota::default() && !live_tenants.contains(&**tenant) && !is_other {
                selected.push((tenant.clone(), *saved_quota));
            } else {
                tracing::warn!(tenant, ?quota, ?saved_quota, "keeping the tenant's present quota");
            }
        }
        Ok(selected)
    }

    /// Defines the views that are neither defined nor `deferred`, on the visible collections and
    /// the `published` ones.
    async fn restore_views(
        &self,
        published: &[Collection],
        deferred: &BTreeMap<&str, &str>,
    ) -> Result<()> {
        let collections = self.visible.values().chain(published);
        let ids: HashMap<_, _> = collections.map(|it| (it.name(), it.id())).collect();
        let created_at = self.client().get_timestamp().await?;
        let build_definition = |view: &ViewRecord| {
            let build_reference = |name: &String, is_dropped| CollectionReference {
                id: if is_dropped { DROPPED_INPUT_ID } else { ids[name.as_str()] },
                name: name.clone(),
            };
            let inputs = view.inputs.iter().enumerate();
            let inputs =
                inputs.map(|(index, it)| build_reference(it, view.dropped_inputs.contains(&index)));
            let (output, inputs) = (build_reference(&view.name, false), inputs.collect());
            let (cluster, plan) = (view.cluster.clone(), view.plan.clone());
            ViewDefinition { output, cluster, plan, inputs, created_at, revision: 0 }
        };
        let views = self.iter_undefined_views().filter(|view| !deferred.contains_key(&*view.name));
        let definitions = Vec::from_iter(views.map(build_definition));
        if !definitions.is_empty() {
            define_views(self.lease, &definitions).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn require_a_bound_if_the_clocks_were_set_back_since_the_backup() {
        let (saved_at, hour) = (Timestamp(1_800_000_000_000_000), Duration::from_secs(3600));
        let estimate = |now, min_timestamp| estimate_floor(saved_at, saved_at, now, min_timestamp);
        assert_eq!(estimate(saved_at + hour, None).unwrap(), saved_at + hour + CLOCK_MARGIN);
        assert_eq!(estimate(saved_at - MAX_CLOCK_SKEW, None).unwrap(), saved_at + CLOCK_MARGIN);
        let error = estimate(saved_at - hour, None).unwrap_err();
        assert!(error.to_string().contains("--min-timestamp"), "{error}");
        assert_eq!(estimate(saved_at - hour, Some(saved_at + hour)).unwrap(), saved_at + hour);
    }
}
