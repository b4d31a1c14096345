//! Creating, resolving, listing, watching and dropping collections.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jovial_proto::control::{
    CatalogMutation, CatalogRequest, CollectionEntry, ControlRequest, ControlResponse,
    DEFAULT_RETENTION, MAX_CATALOG_BATCH, NewCollection, split_collection_name,
};
use jovial_proto::data::{CollectionDescription, DataRequest, DataResponse};
use jovial_types::{CollectionId, CollectionKind, Error, ErrorKind, Result};
use rand::seq::IndexedRandom;
use tokio::time::Instant;

use crate::backoff::retry_transient;
use crate::client::LONG_POLL_WAIT;
use crate::collection::require_all;
use crate::retry::Effect;
use crate::transport::{Call, extract_response};
use crate::{Client, Collection};

/// The most collections in one request. With the longest names, it still fits in a frame.
const BATCH_SIZE: usize = 16_000;
const PRELOAD_BATCH_SIZE: usize = 1000;
const _: () = assert!(BATCH_SIZE <= MAX_CATALOG_BATCH);

/// A collection to create.
#[derive(Clone, Debug)]
pub struct CollectionSpec {
    /// `TENANT/NAME`. A missing tenant is created.
    pub name: String,
    /// How the collection is written.
    pub kind: CollectionKind,
    /// How long history stays readable without a hold, 5 s by default.
    pub retention: Duration,
}

impl CollectionSpec {
    /// Returns a table with the default retention.
    pub fn table(name: impl Into<String>) -> Self {
        Self { name: name.into(), kind: CollectionKind::Table, retention: DEFAULT_RETENTION }
    }

    /// Returns a source with the default retention.
    pub fn source(name: impl Into<String>) -> Self {
        Self { kind: CollectionKind::Source, ..Self::table(name) }
    }

    /// Sets the retention.
    #[must_use]
    pub fn with_retention(self, retention: Duration) -> Self {
        Self { retention, ..self }
    }
}

impl Client {
    /// Creates collections, and returns them in order once they accept writes. Fails with
    /// `AlreadyExists` if a name is taken.
    ///
    /// Up to 16,000 are created all or none. More are created in batches of that size, and a
    /// failure after the first batch is `Indeterminate`.
    pub async fn create_collections(&self, specs: &[CollectionSpec]) -> Result<Vec<Collection>> {
        self.create_in_batches(specs, false).await
    }

    /// Like [`Self::create_collections`], but returns those that exist with the same kind.
    pub async fn ensure_collections(&self, specs: &[CollectionSpec]) -> Result<Vec<Collection>> {
        self.create_in_batches(specs, true).await
    }

    async fn create_in_batches(
        &self,
        specs: &[CollectionSpec],
        allow_existing: bool,
    ) -> Result<Vec<Collection>> {
        for spec in specs {
            split_collection_name(&spec.name)?;
        }
        self.change_collections(specs, |batch| {
            let specs = batch.iter().cloned();
            let collections = specs.map(|CollectionSpec { name, kind, retention }| NewCollection {
                name,
                kind,
                retention,
            });
            CatalogMutation::CreateCollections {
                collections: collections.collect(),
                allow_existing,
            }
        })
        .await
    }

    /// Drops collections and frees their names. Their data stays readable under existing holds.
    /// Batches are as for [`Self::create_collections`].
    pub async fn drop_collections(&self, collections: &[Collection]) -> Result<()> {
        let build = |batch: &[Collection]| {
            CatalogMutation::DropCollections(batch.iter().map(Collection::id).collect())
        };
        let result = self.change_collections(collections, build).await;
        collections.iter().for_each(|collection| self.shared.names.evict(collection));
        result.map(drop)
    }

    /// Sets how long the history of `collection` stays readable without a hold. A longer
    /// retention does not bring back what was compacted.
    pub async fn set_retention(&self, collection: &Collection, retention: Duration) -> Result<()> {
        let build = |ids: &[CollectionId]| CatalogMutation::SetRetention {
            collections: ids.to_vec(),
            retention,
        };
        self.change_collections(&[collection.id()], build).await.map(drop)
    }

    /// Changes the catalog, and waits until the affected partitions have applied the change.
    async fn change_collections<T>(
        &self,
        items: &[T],
        build_mutation: impl Fn(&[T]) -> CatalogMutation,
    ) -> Result<Vec<Collection>> {
        let mut changed = Vec::with_capacity(items.len());
        let mark_partial = |error: Error| {
            Error::new(ErrorKind::Indeterminate, format!("the change is incomplete: {error}"))
        };
        for (batch_index, batch) in items.chunks(BATCH_SIZE).enumerate() {
            let deadline = self.get_deadline();
            let response = self.mutate_catalog(build_mutation(batch), deadline).await;
            let response = response
                .map_err(|error| if batch_index == 0 { error } else { mark_partial(error) })?;
            let (version, entries) = extract_response!(response,
                ControlResponse::Collections { version, collections } => (version, collections))?;
            let entries: Vec<_> = entries.into_iter().flatten().collect();
            self.wait_until_applied(&entries, version, deadline).await.map_err(mark_partial)?;
            changed.extend(entries.iter().map(|entry| self.shared.names.adopt(entry)));
        }
        Ok(changed)
    }

    async fn wait_until_applied(
        &self,
        entries: &[CollectionEntry],
        catalog_version: u64,
        deadline: Instant,
    ) -> Result<()> {
        let origins = entries.iter().map(|entry| entry.partition);
        let partitions: BTreeSet<_> =
            origins.chain(entries.iter().filter_map(|entry| entry.moving_to)).collect();
        let mut confirmations = Vec::new();
        for partition in partitions {
            let request =
                DataRequest::Describe { partition, collections: Vec::new(), catalog_version };
            confirmations
                .push(self.call_data(Call::new(partition, Effect::Query, deadline), request));
        }
        futures::future::try_join_all(confirmations).await?;
        Ok(())
    }

    pub(crate) async fn mutate_catalog(
        &self,
        mutation: CatalogMutation,
        deadline: Instant,
    ) -> Result<ControlResponse> {
        let request = CatalogRequest::Mutate { token: rand::random(), mutation };
        self.call_control(Effect::Idempotent, ControlRequest::Catalog(request), deadline).await
    }

    pub(crate) async fn query_catalog(
        &self,
        request: CatalogRequest,
        deadline: Instant,
    ) -> Result<ControlResponse> {
        self.call_control(Effect::Query, ControlRequest::Catalog(request), deadline).await
    }

    /// Looks up `TENANT/NAME`. Fails with `NotFound`.
    ///
    /// The answer is cached. If another process drops the collection, the next call that uses it
    /// fails with `NotFound` and evicts the name, so that resolving it again finds any successor.
    pub async fn resolve_collection(&self, name: &str) -> Result<Collection> {
        match self.shared.names.get(name) {
            Some(collection) => Ok(collection),
            None => Ok(self.resolve_collections(&[name]).await?.swap_remove(0)),
        }
    }

    /// Like [`Self::resolve_collection`], with one request for all uncached names.
    pub async fn resolve_collections(
        &self,
        names: &[impl AsRef<str> + Sync],
    ) -> Result<Vec<Collection>> {
        if names.len() >= PRELOAD_BATCH_SIZE {
            self.preload_names(names).await;
        }
        let mut resolved: Vec<_> =
            names.iter().map(|name| self.shared.names.get(name.as_ref())).collect();
        let missing: Vec<_> = (0..names.len()).filter(|index| resolved[*index].is_none()).collect();
        for indexes in missing.chunks(BATCH_SIZE) {
            let batch: Vec<_> =
                indexes.iter().map(|index| names[*index].as_ref().to_owned()).collect();
            batch.iter().try_for_each(|name| split_collection_name(name).map(drop))?;
            let entries = self
                .query_entries(CatalogRequest::ResolveNames(batch), self.get_deadline())
                .await?;
            for (index, entry) in indexes.iter().zip(entries) {
                resolved[*index] = entry.map(|entry| self.shared.names.adopt(&entry));
            }
        }
        let require = |(collection, name): (Option<Collection>, &str)| {
            collection.ok_or_else(|| {
                Error::new(ErrorKind::NotFound, format!("collection {name} does not exist"))
            })
        };
        resolved.into_iter().zip(names.iter().map(AsRef::as_ref)).map(require).collect()
    }

    /// Like [`Self::resolve_collections`], but asks the partitions whether a cached collection has
    /// been dropped. Use it before a call that a dropped collection still accepts, such as a hold.
    pub async fn resolve_current_collections(
        &self,
        names: &[impl AsRef<str> + Sync],
    ) -> Result<Vec<Collection>> {
        let collections = self.resolve_collections(names).await?;
        match self.describe_collections(&collections).await {
            Ok(descriptions) if !descriptions.iter().any(|entry| entry.is_dropped) => {
                Ok(collections)
            }
            Err(error) if error.kind != ErrorKind::NotFound => Err(error),
            _ => {
                collections.iter().for_each(|collection| self.shared.names.evict(collection));
                self.resolve_collections(names).await
            }
        }
    }

    /// Like [`Self::find_collections`], but fails with `NotFound` if one does not exist.
    pub async fn resolve_collection_ids(&self, ids: &[CollectionId]) -> Result<Vec<Collection>> {
        let require = |(collection, id): (Option<Collection>, &CollectionId)| {
            collection.ok_or_else(|| {
                Error::new(ErrorKind::NotFound, format!("collection #{id} does not exist"))
            })
        };
        self.find_collections(ids).await?.into_iter().zip(ids).map(require).collect()
    }

    /// Looks up collections by id, including dropped ones that are still held.
    pub async fn find_collections(&self, ids: &[CollectionId]) -> Result<Vec<Option<Collection>>> {
        let entries = self.fetch_entries(ids, self.get_deadline()).await?;
        Ok(entries.iter().map(|entry| Some(self.shared.names.adopt(entry.as_ref()?))).collect())
    }

    pub(crate) async fn fetch_entries(
        &self,
        ids: &[CollectionId],
        deadline: Instant,
    ) -> Result<Vec<Option<CollectionEntry>>> {
        let mut entries = Vec::with_capacity(ids.len());
        for batch in ids.chunks(BATCH_SIZE) {
            entries.extend(
                self.query_entries(CatalogRequest::ResolveIds(batch.to_vec()), deadline).await?,
            );
        }
        Ok(entries)
    }

    /// Fills the name cache from the copies of the catalog on all nodes, so that a fleet that starts
    /// together does not queue at the catalog's leader. What this misses is left to that leader.
    async fn preload_names(&self, names: &[impl AsRef<str> + Sync]) {
        let missing =
            names.iter().map(AsRef::as_ref).filter(|name| self.shared.names.get(name).is_none());
        let missing: Vec<_> = missing.collect();
        for batch in missing.chunks(PRELOAD_BATCH_SIZE) {
            let Some(group) = self
                .router()
                .get_topology()
                .partitions()
                .choose(&mut rand::rng())
                .map(|placement| placement.group)
            else {
                return;
            };
            let request =
                DataRequest::ResolveNames(batch.iter().map(|name| (*name).to_owned()).collect());
            let call = Call::new(group, Effect::Query, self.get_deadline());
            let Ok(DataResponse::Entries(entries)) = self.call_data(call, request).await else {
                return;
            };
            for entry in entries.iter().flatten() {
                self.shared.names.adopt(entry);
            }
        }
    }

    async fn query_entries(
        &self,
        request: CatalogRequest,
        deadline: Instant,
    ) -> Result<Vec<Option<CollectionEntry>>> {
        let response = self.query_catalog(request, deadline).await?;
        extract_response!(response, ControlResponse::Collections { collections, .. } => collections)
    }

    /// Returns the collections of `tenant`, or of every tenant, in order of name.
    pub async fn list_collections(&self, tenant: Option<&str>) -> Result<Vec<Collection>> {
        let entries = self.list_catalog_entries(tenant).await?;
        Ok(entries.iter().map(|entry| self.shared.names.adopt(entry)).collect())
    }

    /// Like [`Self::list_collections`], with each collection's retention and placement.
    pub async fn list_catalog_entries(&self, tenant: Option<&str>) -> Result<Vec<CollectionEntry>> {
        Ok(self.fetch_listing(tenant).await?.1)
    }

    /// Returns the catalog version of the first page, and the entries.
    async fn fetch_listing(&self, tenant: Option<&str>) -> Result<(u64, Vec<CollectionEntry>)> {
        let (mut first_version, mut entries) = (None, Vec::<CollectionEntry>::new());
        loop {
            let request = CatalogRequest::ListCollections {
                tenant: tenant.map(str::to_owned),
                after: entries.last().map(|entry| entry.name.to_string()),
                limit: BATCH_SIZE as u32,
            };
            let response = self.query_catalog(request, self.get_deadline()).await?;
            let page = extract_response!(response, ControlResponse::CollectionPage(page) => page)?;
            let version = *first_version.get_or_insert(page.version);
            entries.extend(page.collections);
            if !page.has_more {
                return Ok((version, entries));
            }
        }
    }

    /// Follows the collections of `tenant`, or of every tenant.
    pub fn watch_catalog(&self, tenant: Option<&str>) -> CatalogWatch {
        let tenant = tenant.map(str::to_owned);
        CatalogWatch { client: self.clone(), tenant, version: None, known: BTreeMap::new() }
    }

    /// Returns the since, the upper and the metadata of `collection`, linearizably.
    pub async fn describe_collection(
        &self,
        collection: &Collection,
    ) -> Result<CollectionDescription> {
        Ok(self.describe_collections(std::slice::from_ref(collection)).await?.swap_remove(0))
    }

    /// Like [`Self::describe_collection`], with one request per partition.
    pub async fn describe_collections(
        &self,
        collections: &[Collection],
    ) -> Result<Vec<CollectionDescription>> {
        let deadline = self.get_deadline();
        let describe = |partition, indexes: Vec<usize>| async move {
            let ids = indexes.into_iter().map(|index| collections[index].id()).collect();
            let request = DataRequest::Describe { partition, collections: ids, catalog_version: 0 };
            let response =
                self.call_data(Call::new(partition, Effect::Query, deadline), request).await?;
            Ok(
                extract_response!(response, DataResponse::Descriptions(descriptions) => descriptions)?,
            )
        };
        let descriptions = self.call_partitions(collections, deadline, describe).await?;
        let descriptions = require_all(collections, descriptions)?;
        for (collection, description) in collections.iter().zip(&descriptions) {
            if description.is_dropped {
                self.shared.names.evict(collection);
            }
        }
        Ok(descriptions)
    }
}

/// The collections that appeared and disappeared since the previous change.
#[derive(Clone, Debug, Default)]
pub struct CatalogChange {
    /// Apply these after `dropped`, since a name can be in both.
    pub created: Vec<Collection>,
    /// Collections that an earlier change reported as created.
    pub dropped: Vec<Collection>,
}

/// Follows the catalog. See [`Client::watch_catalog`].
#[derive(Debug)]
pub struct CatalogWatch {
    client: Client,
    tenant: Option<String>,
    /// `None` before the first listing.
    version: Option<u64>,
    known: BTreeMap<CollectionId, Collection>,
}

impl CatalogWatch {
    /// Returns every collection as created at first, and then waits, without a deadline, for the
    /// next change. Cancelling the call loses nothing.
    pub async fn next_change(&mut self) -> Result<CatalogChange> {
        let Some(mut version) = self.version else { return self.reconcile_with_listing().await };
        loop {
            let tenant = self.tenant.clone();
            let request =
                CatalogRequest::WatchCollections { tenant, version, max_wait: LONG_POLL_WAIT };
            let response = self.client.poll_control(ControlRequest::Catalog(request)).await?;
            let changes = extract_response!(response, ControlResponse::CollectionChanges(changes) => changes)?;
            let change = if changes.is_reset {
                self.reconcile_with_listing().await?
            } else {
                self.version = Some(changes.version);
                self.apply_entries(&changes.collections)
            };
            if !change.created.is_empty() || !change.dropped.is_empty() {
                return Ok(change);
            }
            version = self.version.unwrap_or(version);
        }
    }

    async fn reconcile_with_listing(&mut self) -> Result<CatalogChange> {
        let (version, entries) =
            retry_transient(|| self.client.fetch_listing(self.tenant.as_deref())).await?;
        self.version = Some(version);
        let listed: BTreeSet<_> = entries.iter().map(|entry| entry.id).collect();
        let unlisted = self.known.extract_if(.., |id, _| !listed.contains(id));
        let dropped: Vec<_> = unlisted.map(|(_, collection)| collection).collect();
        dropped.iter().for_each(|collection| self.client.shared.names.evict(collection));
        Ok(CatalogChange { dropped, ..self.apply_entries(&entries) })
    }

    fn apply_entries(&mut self, entries: &[CollectionEntry]) -> CatalogChange {
        let (mut created, mut dropped) = (BTreeSet::new(), Vec::new());
        for entry in entries {
            let collection = self.client.shared.names.adopt(entry);
            if !entry.is_dropped {
                if self.known.insert(entry.id, collection).is_none() {
                    created.insert(entry.id);
                }
            } else if self.known.remove(&entry.id).is_some() && !created.remove(&entry.id) {
                dropped.push(collection);
            }
        }
        CatalogChange {
            created: created.iter().map(|id| self.known[id].clone()).collect(),
            dropped,
        }
    }
}
