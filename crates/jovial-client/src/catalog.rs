//! Creating, resolving, listing, watching and dropping collections.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jovial_proto::control::{
    CatalogMutation, CatalogRequest, CollectionChanges, CollectionEntry, CollectionPage,
    ControlRequest, ControlResponse, DEFAULT_RETENTION, IdempotencyToken, MAX_CATALOG_BATCH,
    NewCollection, Quota, RestoreStep, create_catalog_token, split_collection_name,
};
use jovial_proto::data::{CollectionDescription, DataRequest, DataResponse};
use jovial_types::limits::MAX_TRANSACTION_COLLECTIONS;
use jovial_types::{
    CollectionId, CollectionKind, Epoch, Error, ErrorKind, GroupId, Result, Timestamp,
};
use rand::seq::IndexedRandom;
use tokio::time::Instant;

use crate::backoff::{Backoff, is_transient, retry_transient};
use crate::client::LONG_POLL_WAIT;
use crate::collection::{CacheVersion, require_all};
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

/// How well a dropped collection matches a lookup of its name.
pub(crate) struct Selection<R> {
    /// `None` if it does not match.
    pub rank: Option<R>,
    /// No other collection of the name can rank higher.
    pub is_final: bool,
}

impl Client {
    /// Creates collections, and returns them in order once they accept writes. Fails with
    /// `AlreadyExists` if a name is taken.
    ///
    /// Up to 16,000 are created all or none. More are created in batches of that size, and a
    /// failure after the first batch is `Indeterminate`. So is a call whose response is lost while
    /// another process drops one of the collections.
    pub async fn create_collections(&self, specs: &[CollectionSpec]) -> Result<Vec<Collection>> {
        let build =
            |collections| CatalogMutation::CreateCollections { collections, allow_existing: false };
        self.create_in_batches(specs, build).await
    }

    /// Like [`Self::create_collections`], but returns those that exist with the same kind.
    pub async fn ensure_collections(&self, specs: &[CollectionSpec]) -> Result<Vec<Collection>> {
        let build =
            |collections| CatalogMutation::CreateCollections { collections, allow_existing: true };
        let collections = self.create_in_batches(specs, build).await?;
        Ok(collections.iter().map(|collection| collection.with_history_version(None)).collect())
    }

    /// Like [`Self::create_collections`], but no name lookup, listing or watch shows them until
    /// [`Self::publish_collections`]. They occupy their names and can be written and dropped.
    /// Hidden collections with the same names are dropped, unless a restore created them. Needs an operator's credential.
    pub async fn create_hidden_collections(
        &self,
        specs: &[CollectionSpec],
    ) -> Result<Vec<Collection>> {
        self.create_in_batches(specs, CatalogMutation::CreateHiddenCollections).await
    }

    /// Reveals hidden collections, all or none. Fails with `NotFound` if one was dropped.
    pub async fn publish_collections(&self, collections: &[Collection]) -> Result<()> {
        let ids = collections.iter().map(Collection::id).collect();
        self.complete_mutation(CatalogMutation::PublishCollections(ids), &[]).await.map(drop)
    }

    /// Like [`Self::create_hidden_collections`], for the restore whose election has `epoch`. Only
    /// another restore can replace them. Fails with `Fenced` once a later one has begun.
    pub async fn create_restored_collections(
        &self,
        epoch: Epoch,
        specs: &[CollectionSpec],
    ) -> Result<Vec<Collection>> {
        let build = |collections| CatalogMutation::Restore {
            epoch,
            step: RestoreStep::Create(collections),
        };
        self.create_in_batches(specs, build).await
    }

    /// Like [`Self::publish_collections`], and fenced like [`Self::create_restored_collections`]. In
    /// the same step, each tenant of `quotas` gets its quota unless it has one.
    pub async fn publish_restored_collections(
        &self,
        epoch: Epoch,
        collections: &[Collection],
        quotas: Vec<(String, Quota)>,
    ) -> Result<()> {
        let collections = collections.iter().map(Collection::id).collect();
        let step = RestoreStep::Publish { collections, quotas };
        self.complete_mutation(CatalogMutation::Restore { epoch, step }, &[]).await.map(drop)
    }

    /// Returns the hidden collections of `tenant`, or of every tenant, in order of name.
    pub async fn list_hidden_collections(&self, tenant: Option<&str>) -> Result<Vec<Collection>> {
        let cache_version = self.shared.names.get_version();
        let (_, mut entries) =
            self.fetch_pages(|after| CatalogRequest::ListHiddenCollections { after }).await?;
        entries.retain(|entry| tenant.is_none() || entry.name.split('/').next() == tenant);
        Ok(entries.iter().map(|entry| self.shared.names.adopt(entry, cache_version)).collect())
    }

    async fn create_in_batches(
        &self,
        specs: &[CollectionSpec],
        build_mutation: impl Fn(Vec<NewCollection>) -> CatalogMutation,
    ) -> Result<Vec<Collection>> {
        for spec in specs {
            split_collection_name(&spec.name)?;
        }
        let convert =
            |CollectionSpec { name, kind, retention }| NewCollection { name, kind, retention };
        let build =
            |batch: &[CollectionSpec]| build_mutation(batch.iter().cloned().map(convert).collect());
        let collections = self.change_collections(specs, |_| &[], build).await?;
        if collections.len() != specs.len() {
            return Err(Error::new(
                ErrorKind::Indeterminate,
                "the catalog's response omits a collection",
            ));
        }
        collections.iter().for_each(Collection::mark_observed);
        Ok(collections)
    }

    /// Drops collections and frees their names. Their data stays readable under existing holds.
    /// Batches are as for [`Self::create_collections`]. Once any call reports a collection as
    /// dropped or missing, it accepts no write.
    pub async fn drop_collections(&self, collections: &[Collection]) -> Result<()> {
        let build = |batch: &[Collection]| {
            CatalogMutation::DropCollections(batch.iter().map(Collection::id).collect())
        };
        let result = self.change_collections(collections, |batch| batch, build).await;
        self.shared.names.record_drop(collections);
        result.map(drop).map_err(|error| self.shared.names.interpret_error(error, collections))
    }

    /// Sets how long the history of `collection` stays readable without a hold. A longer
    /// retention does not bring back what was compacted.
    pub async fn set_retention(&self, collection: &Collection, retention: Duration) -> Result<()> {
        let build = |_: &[Collection]| CatalogMutation::SetRetention {
            collections: vec![collection.id()],
            retention,
        };
        let result =
            self.change_collections(std::slice::from_ref(collection), |batch| batch, build).await;
        result.map(drop).map_err(|error| self.shared.names.interpret_error(error, [collection]))
    }

    /// Denies writes to the sources `ids` to the `worker:CLUSTER` credentials of other clusters.
    pub async fn assign_sources(&self, ids: &[CollectionId], cluster: &str) -> Result<()> {
        for batch in ids.chunks(BATCH_SIZE) {
            let (collections, cluster) = (batch.to_vec(), cluster.to_owned());
            self.change_catalog(CatalogMutation::AssignSources { collections, cluster }).await?;
        }
        Ok(())
    }

    /// Cancels the moves of `collections`, and returns once their partitions serve them. A move
    /// that has finished stays so. Needs an operator's credential.
    pub async fn cancel_moves(&self, collections: &[Collection]) -> Result<()> {
        let build = |batch: &[Collection]| {
            CatalogMutation::CancelMoves(batch.iter().map(Collection::id).collect())
        };
        let result = self.change_collections(collections, |batch| batch, build).await;
        result.map(drop).map_err(|error| self.shared.names.interpret_error(error, collections))
    }

    async fn change_collections<T>(
        &self,
        items: &[T],
        get_handles: impl Fn(&[T]) -> &[Collection],
        build_mutation: impl Fn(&[T]) -> CatalogMutation,
    ) -> Result<Vec<Collection>> {
        let mut changed = Vec::with_capacity(items.len());
        for (batch_index, batch) in items.chunks(BATCH_SIZE).enumerate() {
            let cache_version = self.shared.names.get_version();
            let result = self.complete_mutation(build_mutation(batch), get_handles(batch)).await;
            let entries = result
                .map_err(|error| if batch_index == 0 { error } else { mark_partial(error) })?;
            changed.extend(
                entries.iter().flatten().map(|entry| self.shared.names.adopt(entry, cache_version)),
            );
        }
        Ok(changed)
    }

    /// Changes the catalog, and waits until the affected partitions have applied the change.
    pub(crate) async fn complete_mutation(
        &self,
        mutation: CatalogMutation,
        handles: &[Collection],
    ) -> Result<Vec<Option<CollectionEntry>>> {
        let deadline = self.get_deadline();
        let is_drop = matches!(
            mutation,
            CatalogMutation::DropCollections(_) | CatalogMutation::DropTenant(_)
        );
        let response = self.mutate_catalog(mutation, handles, deadline).await?;
        let (version, entries, partitions) = extract_response!(response,
            ControlResponse::Collections { version, collections, affected_partitions, .. }
                => (version, collections, affected_partitions))?;
        self.wait_until_applied(&partitions, version, is_drop, deadline)
            .await
            .map_err(mark_partial)?;
        Ok(entries)
    }

    /// Waits until every partition has applied `catalog_version`. A later [`Self::get_timestamp`]
    /// is then at or above the timestamp of each drop up to that version.
    pub async fn wait_for_catalog_version(&self, catalog_version: u64) -> Result<()> {
        let (deadline, backoff) = (self.get_deadline(), Backoff::default());
        let topology = loop {
            match self.get_topology().await {
                Err(error) if is_transient(&error) => {
                    backoff.wait_within(deadline, &error.message).await?;
                }
                result => break result?,
            }
        };
        let partitions = Vec::from_iter(topology.partitions().iter().map(|it| it.group));
        self.wait_until_applied(&partitions, catalog_version, true, deadline).await
    }

    async fn wait_until_applied(
        &self,
        partitions: &[GroupId],
        catalog_version: u64,
        waits_for_drops: bool,
        deadline: Instant,
    ) -> Result<()> {
        let mut confirmations = Vec::new();
        for &partition in partitions {
            let request = DataRequest::Describe {
                partition,
                collections: Vec::new(),
                catalog_version,
                waits_for_drops,
                metadata_at: Timestamp::MAX,
                changes_after: None,
            };
            confirmations
                .push(self.call_data(Call::new(partition, Effect::Query, deadline), request));
        }
        futures::future::try_join_all(confirmations).await?;
        Ok(())
    }

    /// Fails with `NotFound` if one of `handles`, which are among those of `mutation`, has lost its name.
    pub(crate) async fn mutate_catalog(
        &self,
        mutation: CatalogMutation,
        handles: &[Collection],
        deadline: Instant,
    ) -> Result<ControlResponse> {
        let token = self.fetch_catalog_token(deadline).await?;
        self.send_catalog_mutation(token, mutation, handles, deadline).await
    }

    pub(crate) async fn fetch_catalog_token(&self, deadline: Instant) -> Result<IdempotencyToken> {
        let response = self.query_catalog(CatalogRequest::ResolveIds(Vec::new()), deadline).await?;
        let outcome_count = extract_response!(response,
            ControlResponse::Collections { outcome_count, .. } => outcome_count)?;
        Ok(create_catalog_token(outcome_count, crate::random::draw()))
    }

    /// Of all calls with one `token`, only the first takes effect.
    pub(crate) async fn send_catalog_mutation(
        &self,
        token: IdempotencyToken,
        mutation: CatalogMutation,
        handles: &[Collection],
        deadline: Instant,
    ) -> Result<ControlResponse> {
        let ids = mutation.get_collection_ids().to_vec();
        let mut name_versions = BTreeMap::new();
        for handle in handles.iter().filter(|it| !it.follows_renames()) {
            let version = name_versions.entry(handle.id()).or_insert(u64::MAX);
            *version = handle.get_name_version().min(*version);
        }
        let request =
            ControlRequest::Catalog(CatalogRequest::Mutate { token, mutation, name_versions });
        let result = self.call_control(Effect::Idempotent, request, deadline).await;
        if result.as_ref().is_err_and(|error| error.kind == ErrorKind::NotFound) {
            // The error may reveal a drop, and a lookup waits until its partition has applied it.
            match self.fetch_entries(&ids, deadline).await {
                Err(error) if is_transient(&error) => return Err(error),
                _ => {}
            }
        }
        result
    }

    /// Returns the response once the partitions have applied the drops that it reveals.
    pub(crate) async fn query_catalog(
        &self,
        request: CatalogRequest,
        deadline: Instant,
    ) -> Result<ControlResponse> {
        let response =
            self.call_control(Effect::Query, ControlRequest::Catalog(request), deadline).await?;
        self.wait_for_revealed_drops(&response, deadline).await?;
        Ok(response)
    }

    async fn wait_for_revealed_drops(
        &self,
        response: &ControlResponse,
        deadline: Instant,
    ) -> Result<()> {
        let (ControlResponse::Collections { version, affected_partitions, .. }
        | ControlResponse::CollectionPage(CollectionPage {
            version, affected_partitions, ..
        })
        | ControlResponse::CollectionChanges(CollectionChanges {
            version,
            affected_partitions,
            ..
        })) = response
        else {
            return Ok(());
        };
        self.wait_until_applied(affected_partitions, *version, true, deadline).await.map_err(
            |error| {
                let message = format!("a partition has not confirmed a drop: {}", error.message);
                Error { message, ..error }
            },
        )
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
        let mut deadline = self.get_deadline();
        if names.len() >= PRELOAD_BATCH_SIZE {
            self.preload_names(names, &mut deadline).await?;
        }
        let mut resolved: Vec<_> =
            names.iter().map(|name| self.shared.names.get(name.as_ref())).collect();
        let missing: Vec<_> = (0..names.len()).filter(|index| resolved[*index].is_none()).collect();
        for indexes in missing.chunks(BATCH_SIZE) {
            let batch: Vec<_> =
                indexes.iter().map(|index| names[*index].as_ref().to_owned()).collect();
            batch.iter().try_for_each(|name| split_collection_name(name).map(drop))?;
            let cache_version = self.shared.names.get_version();
            let entries = self.query_entries(CatalogRequest::ResolveNames(batch), deadline).await?;
            deadline = self.get_deadline();
            for (index, entry) in indexes.iter().zip(entries) {
                resolved[*index] =
                    entry.map(|entry| self.shared.names.adopt(&entry, cache_version));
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
        let call = async {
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
        };
        self.limit_call(call).await
    }

    /// Resolves each of `names` to a dropped collection that is still held at `timestamp`: the one that
    /// has one of `history_versions`, or else the one that had the name then. Resolves the other names as
    /// [`Self::resolve_current_collections`] does. Returns `None` if none is dropped.
    ///
    /// Only the history version tells the sources of one name apart at an offset or after their drop.
    pub async fn resolve_dropped_collections(
        &self,
        names: &[impl AsRef<str> + Sync],
        timestamp: Timestamp,
        history_versions: &[u64],
    ) -> Result<Option<Vec<Collection>>> {
        let select = |collection: &Collection, state: &CollectionDescription| {
            let named_since = state.created_at.max(collection.get_name_since());
            let had_name = timestamp >= named_since.max(Timestamp::TIMELINE_START)
                && Some(timestamp) <= state.dropped_at;
            let has_version = history_versions.contains(&state.history_version);
            let is_held = state.get_held_since().is_some_and(|held| held <= timestamp);
            let rank = (has_version, had_name);
            Selection {
                rank: (is_held && (had_name || has_version && timestamp < state.upper))
                    .then_some(rank),
                is_final: had_name && (has_version || history_versions.is_empty()),
            }
        };
        let names = || names.iter().map(AsRef::as_ref);
        let mut resolved = self.find_dropped_collections(names().collect(), select).await?;
        if resolved.is_empty() {
            return Ok(None);
        }
        let live_names = Vec::from_iter(names().filter(|name| !resolved.contains_key(*name)));
        for collection in self.resolve_current_collections(&live_names).await? {
            resolved.insert(collection.name().to_owned(), collection);
        }
        Ok(Some(names().map(|name| resolved[name].clone()).collect()))
    }

    /// Returns by name the dropped collection that `select` ranks highest, and among those the one that
    /// was dropped last. The catalog lists them by id, which does not order the owners of a name.
    pub(crate) async fn find_dropped_collections<R: Ord>(
        &self,
        names: BTreeSet<&str>,
        select: impl Fn(&Collection, &CollectionDescription) -> Selection<R>,
    ) -> Result<BTreeMap<String, Collection>> {
        names.iter().try_for_each(|name| split_collection_name(name).map(drop))?;
        let mut lookups =
            Vec::from_iter(names.into_iter().map(|name| (name.to_owned(), CollectionId(u32::MAX))));
        let mut resolved = BTreeMap::new();
        while !lookups.is_empty() {
            let batch = lookups.split_off(lookups.len().saturating_sub(BATCH_SIZE));
            let cache_version = self.shared.names.get_version();
            let request = CatalogRequest::ResolveDroppedNames(batch);
            let entries = self.query_entries(request, self.get_deadline()).await?;
            let dropped = Vec::from_iter(
                entries.iter().flatten().map(|it| self.shared.names.adopt(it, cache_version)),
            );
            let descriptions = self.fetch_descriptions(&dropped, Timestamp::MAX, None).await?;
            for (collection, state) in dropped.into_iter().zip(descriptions) {
                let name = collection.name().to_owned();
                // One that was hidden never had the name.
                let state = state.filter(|it| it.is_dropped && it.created_at != Timestamp::MAX);
                let selection = state.as_ref().map(|state| select(&collection, state));
                if !selection.as_ref().is_some_and(|it| it.is_final) {
                    lookups.push((name.clone(), collection.id()));
                }
                if let Some((rank, state)) = selection.and_then(|it| it.rank).zip(state) {
                    let rank = (rank, state.dropped_at);
                    if resolved.get(&name).is_none_or(|(highest, _)| rank > *highest) {
                        resolved.insert(name, (rank, collection));
                    }
                }
            }
        }
        Ok(resolved.into_iter().map(|(name, (_, collection))| (name, collection)).collect())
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

    /// Looks up collections by id, including dropped ones that are still held. The handles
    /// [follow renames](Collection::follow_renames).
    pub async fn find_collections(&self, ids: &[CollectionId]) -> Result<Vec<Option<Collection>>> {
        let cache_version = self.shared.names.get_version();
        let entries = self.fetch_entries(ids, self.get_deadline()).await?;
        Ok(entries
            .iter()
            .map(|entry| {
                Some(self.shared.names.adopt(entry.as_ref()?, cache_version).follow_renames())
            })
            .collect())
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
    /// together does not queue at the catalog's leader. A copy is used only if it has every change
    /// that preceded the call. What this misses is left to that leader. Each answered batch restarts
    /// `deadline`.
    async fn preload_names(
        &self,
        names: &[impl AsRef<str> + Sync],
        deadline: &mut Instant,
    ) -> Result<()> {
        let missing =
            names.iter().map(AsRef::as_ref).filter(|name| self.shared.names.get(name).is_none());
        let missing: Vec<_> = missing.collect();
        if missing.len() < PRELOAD_BATCH_SIZE {
            return Ok(());
        }
        let cache_version = self.shared.names.get_version();
        let version =
            match self.query_catalog(CatalogRequest::ResolveIds(Vec::new()), *deadline).await {
                Ok(ControlResponse::Collections { version, .. }) => version,
                Err(error) if Instant::now() >= *deadline => return Err(error),
                _ => return Ok(()),
            };
        for batch in missing.chunks(PRELOAD_BATCH_SIZE) {
            let topology = self.router().get_topology();
            let Some(group) =
                crate::random::with_generator(|generator| topology.partitions().choose(generator))
                    .map(|placement| placement.group)
            else {
                break;
            };
            let request =
                DataRequest::ResolveNames(batch.iter().map(|name| (*name).to_owned()).collect());
            // The leader gets the other half of the time.
            let call =
                Call::new(group, Effect::Query, *deadline - (*deadline - Instant::now()) / 2);
            let Ok(DataResponse::Entries { catalog_version, entries }) =
                self.call_data(call, request).await
            else {
                break;
            };
            *deadline = self.get_deadline();
            for entry in entries.iter().flatten().filter(|_| catalog_version >= version) {
                self.shared.names.adopt(entry, cache_version);
            }
        }
        Ok(())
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
        let cache_version = self.shared.names.get_version();
        let entries = self.list_catalog_entries(tenant).await?;
        Ok(entries.iter().map(|entry| self.shared.names.adopt(entry, cache_version)).collect())
    }

    /// Like [`Self::list_collections`], with each collection's retention and placement.
    pub async fn list_catalog_entries(&self, tenant: Option<&str>) -> Result<Vec<CollectionEntry>> {
        Ok(self.list_versioned_entries(tenant).await?.1)
    }

    /// Returns the entries that were created, published, changed or dropped since `version`,
    /// linearizably. If they are too many or no longer known, the result has `is_reset`.
    pub async fn list_catalog_changes(
        &self,
        tenant: Option<&str>,
        version: u64,
    ) -> Result<CollectionChanges> {
        let tenant = tenant.map(str::to_owned);
        let request =
            CatalogRequest::WatchCollections { tenant, version, max_wait: Duration::ZERO };
        let response = self.query_catalog(request, self.get_deadline()).await?;
        extract_response!(response, ControlResponse::CollectionChanges(changes) => changes)
    }

    /// Like [`Self::list_catalog_entries`], with the catalog version of the first page. Later pages
    /// may be newer.
    pub async fn list_versioned_entries(
        &self,
        tenant: Option<&str>,
    ) -> Result<(u64, Vec<CollectionEntry>)> {
        let (tenant, limit) = (tenant.map(str::to_owned), BATCH_SIZE as u32);
        let build =
            |after| CatalogRequest::ListCollections { tenant: tenant.clone(), after, limit };
        self.fetch_pages(build).await
    }

    /// `build_request` gets the last name of the previous page.
    async fn fetch_pages(
        &self,
        build_request: impl Fn(Option<String>) -> CatalogRequest,
    ) -> Result<(u64, Vec<CollectionEntry>)> {
        let (mut first_version, mut entries) = (None, Vec::<CollectionEntry>::new());
        loop {
            let request = build_request(entries.last().map(|entry| entry.name.to_string()));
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

    /// Returns the since, the upper and the metadata of `collection`, linearizably. The handle gets no
    /// history version from it, so pass the description's `history_version` with its offsets.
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
        self.describe_with_metadata_at(collections, Timestamp::MAX).await
    }

    /// Like [`Self::describe_collections`], with the metadata as of the recent time `metadata_at`.
    /// Where the store no longer knows that, `metadata_changed_at` is above `metadata_at`.
    pub async fn describe_with_metadata_at(
        &self,
        collections: &[Collection],
        metadata_at: Timestamp,
    ) -> Result<Vec<CollectionDescription>> {
        if collections.is_empty() {
            return Ok(Vec::new());
        }
        let descriptions =
            Box::pin(self.fetch_descriptions(collections, metadata_at, None)).await?;
        let mut descriptions = require_all(collections, descriptions)?;
        for (collection, description) in collections.iter().zip(&mut descriptions) {
            collection.set_unversioned_since(description.unversioned_since);
            collection.apply_name(description);
            if description.is_dropped {
                self.shared.names.evict(collection);
            }
        }
        Ok(descriptions)
    }

    /// Returns `None` for each of `collections` that no longer exists.
    pub(crate) async fn fetch_descriptions(
        &self,
        collections: &[Collection],
        metadata_at: Timestamp,
        changes_after: Option<Timestamp>,
    ) -> Result<Vec<Option<CollectionDescription>>> {
        let deadline = self.get_deadline();
        let describe = |partition, indexes: Vec<usize>| async move {
            let ids = BTreeSet::from_iter(indexes.iter().map(|index| collections[*index].id()));
            let (ids, mut described) = (Vec::from_iter(ids), BTreeMap::new());
            // A response ends early if the metadata is large.
            while described.len() < ids.len() {
                let remaining = ids[described.len()..].iter().copied();
                let batch: Vec<_> = remaining.take(MAX_TRANSACTION_COLLECTIONS).collect();
                let request = DataRequest::Describe {
                    partition,
                    collections: batch.clone(),
                    catalog_version: 0,
                    waits_for_drops: false,
                    metadata_at,
                    changes_after,
                };
                let response =
                    self.call_data(Call::new(partition, Effect::Query, deadline), request).await?;
                let page = extract_response!(response, DataResponse::Descriptions(page) => page)?;
                if page.is_empty() {
                    return Err(Error::new(
                        ErrorKind::Unavailable,
                        "a node described no collection",
                    )
                    .into());
                }
                described.extend(batch.into_iter().zip(page));
            }
            // The partition may have yet to learn of the rename that a handle is from.
            let select = |index: usize| {
                let (id, name_version) =
                    (collections[index].id(), collections[index].resolved_name().get_min_version());
                described[&id].clone().filter(|it| it.name_version >= name_version)
            };
            Ok(indexes.into_iter().map(select).collect())
        };
        self.call_partitions(collections, deadline, describe).await
    }
}

pub(crate) fn mark_partial(error: Error) -> Error {
    Error::new(ErrorKind::Indeterminate, format!("the change is incomplete: {error}"))
}

/// The collections that appeared and disappeared since the previous change. One that was renamed has
/// disappeared under its former name, and appeared under the new one.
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
            let cache_version = self.client.shared.names.get_version();
            let response = self.client.poll_control(ControlRequest::Catalog(request)).await?;
            let client = &self.client;
            retry_transient(|| client.wait_for_revealed_drops(&response, client.get_deadline()))
                .await?;
            let changes = extract_response!(response, ControlResponse::CollectionChanges(changes) => changes)?;
            let change = if changes.is_reset {
                self.reconcile_with_listing().await?
            } else {
                self.version = Some(changes.version);
                self.apply_entries(&changes.collections, cache_version)
            };
            if !change.created.is_empty() || !change.dropped.is_empty() {
                return Ok(change);
            }
            version = self.version.unwrap_or(version);
        }
    }

    async fn reconcile_with_listing(&mut self) -> Result<CatalogChange> {
        let cache_version = self.client.shared.names.get_version();
        let (version, entries) =
            retry_transient(|| self.client.list_versioned_entries(self.tenant.as_deref())).await?;
        self.version = Some(version);
        let listed: BTreeSet<_> = entries.iter().map(|entry| entry.id).collect();
        let unlisted = self.known.extract_if(.., |id, _| !listed.contains(id));
        let dropped: Vec<_> = unlisted.map(|(_, collection)| collection).collect();
        dropped.iter().for_each(|collection| self.client.shared.names.evict(collection));
        let mut change = self.apply_entries(&entries, cache_version);
        change.dropped.extend(dropped);
        Ok(change)
    }

    fn apply_entries(
        &mut self,
        entries: &[CollectionEntry],
        cache_version: CacheVersion,
    ) -> CatalogChange {
        let (mut created, mut dropped) = (BTreeSet::new(), Vec::new());
        for entry in entries {
            let collection = self.client.shared.names.adopt(entry, cache_version);
            if !entry.is_dropped {
                // A change that is older than the listing may be repeated.
                let known = self.known.get(&entry.id);
                if let Some(known) =
                    known.filter(|it| it.get_name_version() >= collection.get_name_version())
                {
                    known.set_partition(entry.partition);
                    continue;
                }
                let former = self.known.insert(entry.id, collection);
                if created.insert(entry.id) {
                    dropped.extend(former);
                }
            } else if let Some(known) = self.known.remove(&entry.id)
                && !created.remove(&entry.id)
            {
                dropped.push(known);
            }
        }
        CatalogChange {
            created: created.iter().map(|id| self.known[id].clone()).collect(),
            dropped,
        }
    }
}
