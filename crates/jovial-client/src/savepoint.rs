//! Savepoints: named, durable holds that belong to no process.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jovial_proto::control::{
    CatalogMutation, CatalogRequest, CollectionEntry, ControlResponse, IdempotencyToken,
    MAX_CATALOG_BATCH, SavepointEntry, list_scopes,
};
use jovial_proto::data::CollectionDescription;
use jovial_proto::read::ReadTime;
use jovial_types::{CollectionKind, Error, ErrorKind, Result, Timestamp};

use crate::catalog::mark_partial;
use crate::transport::extract_response;
use crate::{Client, Collection, ReadHold};

/// A named hold, which lasts until it is dropped or its time to live passes without an advance.
#[derive(Clone, Debug)]
pub struct Savepoint {
    /// `TENANT/NAME` for one that the tenant owns, or a name without a slash.
    pub name: String,
    /// The collections stay readable from this timestamp.
    pub since: Timestamp,
    /// In order of id, including dropped ones. Each handle carries the history version of `since`.
    pub collections: Vec<Collection>,
    /// The time to live that an advance restarts.
    pub ttl: Duration,
    /// The time until it expires, to within a second.
    pub remaining_ttl: Duration,
    /// A forced recovery may have lost an advance, the drop, or one of the collections.
    pub is_outdated: bool,
    /// A continuous backup's has these in place of `collections`. See [`Client::create_scoped_savepoint`].
    pub scopes: Vec<String>,
}

/// See [`Client::advance_savepoint_with`].
#[derive(Clone, Debug, Default)]
pub struct SavepointAdvanceOptions {
    /// Replaces the time to live.
    pub ttl: Option<Duration>,
    /// By name, the history versions that came with the timestamp. Other names are ignored.
    pub history_versions: BTreeMap<String, u64>,
    /// From [`Client::fetch_advance_id`]. Of all calls with one id and timestamp, only the first has an effect.
    #[doc(hidden)]
    pub advance_id: Option<IdempotencyToken>,
}

impl Savepoint {
    /// Fails with `Compacted` if `versions` has the name of a collection, with the version of none.
    fn check_history_versions(&self, versions: &BTreeMap<String, u64>) -> Result<()> {
        let held =
            BTreeSet::from_iter(self.collections.iter().filter_map(Collection::history_version));
        let is_foreign =
            |it: &&Collection| versions.get(it.name()).is_some_and(|it| !held.contains(it));
        let Some(collection) = self.collections.iter().find(is_foreign) else { return Ok(()) };
        let message = format!(
            "the savepoint holds another history of {collection}: name={:?}, history_version={}",
            self.name,
            versions[collection.name()]
        );
        Err(Error::new(ErrorKind::Compacted, message))
    }

    /// Returns whether one of its `scopes` has the collection `name`.
    pub fn has_in_scope(&self, name: &str) -> bool {
        self.scopes.iter().any(|scope| list_scopes(name).contains(&scope.as_str()))
    }
}

impl Client {
    /// Keeps `collections` readable from `time`, also after a drop, until the savepoint is dropped or
    /// `ttl` passes without an advance. It waits until every source has passed `time`, unless that is 0.
    ///
    /// Fails with `AlreadyExists` if `name` is taken, and with `Compacted` if `time` is no longer
    /// readable. A tenant's credential needs a name `TENANT/NAME`.
    pub async fn create_savepoint(
        &self,
        name: &str,
        collections: &[Collection],
        time: ReadTime,
        ttl: Duration,
    ) -> Result<Savepoint> {
        let call = async {
            let distinct = Vec::from_iter(BTreeSet::from_iter(collections.iter().cloned()));
            if !(1..=MAX_CATALOG_BATCH).contains(&distinct.len()) {
                return Err(Error::invalid(format!(
                    "a savepoint has 1 to {MAX_CATALOG_BATCH} collections: collection_count={}",
                    distinct.len()
                )));
            }
            if distinct.len() < collections.len() {
                // Two handles of one collection may be from before and after a rename.
                self.check_names(collections).await?;
            }
            let descriptions = self.describe_live_collections(&distinct).await?;
            let history_versions = Vec::from_iter(descriptions.iter().map(|it| it.history_version));
            // The hold keeps the history until the partitions have logged the savepoint.
            let (since, _hold) = self.hold_readable_timestamp(collections, time).await?;
            let versioned = distinct.iter().zip(&history_versions);
            let savepoint = Savepoint {
                name: name.to_owned(),
                since,
                collections: versioned
                    .map(|(it, version)| it.follow_renames().with_history_version(Some(*version)))
                    .collect(),
                ttl,
                remaining_ttl: ttl,
                is_outdated: false,
                scopes: Vec::new(),
            };
            let (name, collections) =
                (name.to_owned(), distinct.iter().map(Collection::id).collect());
            let mutation = CatalogMutation::CreateSavepoint {
                name,
                collections,
                history_versions,
                since,
                ttl,
            };
            let result = self.complete_mutation(mutation, &distinct).await;
            result.map_err(|error| self.shared.names.interpret_error(error, &distinct))?;
            match self.check_savepoint(&savepoint).await {
                // The lease ended before the savepoint took effect.
                Err(error) if error.kind == ErrorKind::Compacted => {
                    self.drop_savepoint(&savepoint.name).await.map_err(mark_partial)?;
                    Err(error)
                }
                result => result.map(|()| savepoint).map_err(mark_partial),
            }
        };
        self.limit_call(call).await
    }

    /// Creates a savepoint on every collection in `scopes`, also on those that are created later. A scope
    /// is empty for the whole store, `TENANT/` or `TENANT/NAME`. It keeps the history above `since` that
    /// the store still has, and from now on that of the metadata, the retentions and the names.
    ///
    /// Needs an operator's credential and cluster version 7.
    pub async fn create_scoped_savepoint(
        &self,
        name: &str,
        scopes: Vec<String>,
        since: Timestamp,
        ttl: Duration,
    ) -> Result<()> {
        let name = name.to_owned();
        self.change_catalog(CatalogMutation::CreateScopedSavepoint { name, scopes, since, ttl })
            .await?;
        self.wait_for_catalog_version(self.fetch_catalog_version().await?)
            .await
            .map_err(mark_partial)
    }

    async fn fetch_catalog_version(&self) -> Result<u64> {
        let request = CatalogRequest::ResolveIds(Vec::new());
        let response = self.query_catalog(request, self.get_deadline()).await?;
        extract_response!(response, ControlResponse::Collections { version, .. } => version)
    }

    /// Returns the dropped collections that holds or savepoints keep, in order of id. Needs an operator's
    /// credential and cluster version 7.
    pub async fn list_dropped_entries(&self) -> Result<Vec<CollectionEntry>> {
        let mut entries = Vec::<CollectionEntry>::new();
        loop {
            let after = entries.last().map(|entry| entry.id).unwrap_or_default();
            let request = CatalogRequest::ListDroppedCollections { after };
            let response = self.query_catalog(request, self.get_deadline()).await?;
            let page = extract_response!(response, ControlResponse::CollectionPage(page) => page)?;
            entries.extend(page.collections);
            if !page.has_more {
                return Ok(entries);
            }
        }
    }

    /// Describes `collections`, or gives `None` for one that is deleted. With `changes_after`, which needs
    /// cluster version 7, each has the changes above that timestamp which a scoped savepoint has kept.
    pub async fn describe_changes(
        &self,
        collections: &[Collection],
        changes_after: Option<Timestamp>,
    ) -> Result<Vec<Option<CollectionDescription>>> {
        Box::pin(self.fetch_descriptions(collections, Timestamp::MAX, changes_after)).await
    }

    /// Moves the savepoint forward to `time`, and restarts its time to live, which `ttl` replaces.
    ///
    /// Fails with `NotFound` if it has expired, with `Invalid` if `time` is `At` a timestamp below its
    /// own, and with `Compacted` if a forced recovery has replaced the history of a collection. Once one
    /// of its sources is dropped, any `time` but its own is `NotFound`. An offset or a future time of a
    /// source that has replaced another is `Compacted` too, and needs [`Self::advance_savepoint_with`].
    pub async fn advance_savepoint(
        &self,
        name: &str,
        time: ReadTime,
        ttl: Option<Duration>,
    ) -> Result<Savepoint> {
        let options = SavepointAdvanceOptions { ttl, ..Default::default() };
        self.advance_savepoint_with(name, time, &options).await
    }

    /// Like [`Self::advance_savepoint`], with `options`, such as the history versions of `time`. Fails
    /// with `Compacted` if the savepoint holds another history.
    pub async fn advance_savepoint_with(
        &self,
        name: &str,
        time: ReadTime,
        options: &SavepointAdvanceOptions,
    ) -> Result<Savepoint> {
        let call = async {
            let SavepointAdvanceOptions { ttl, ref history_versions, advance_id } = *options;
            let (savepoint, _hold) =
                self.plan_savepoint_advance(name, time, history_versions).await?;
            let (name, since, deadline) = (name.to_owned(), savepoint.since, self.get_deadline());
            let token = match advance_id {
                // This changes only the nonce.
                Some(id) => id ^ u128::from(since.0),
                None => self.fetch_catalog_token(deadline).await?,
            };
            let collections = savepoint.collections.iter().map(Collection::id).collect();
            let mutation = CatalogMutation::AdvanceSavepoint { name, collections, since, ttl };
            self.send_catalog_mutation(token, mutation, &[], deadline).await?;
            let ttl = ttl.unwrap_or(savepoint.ttl);
            Ok(Savepoint { ttl, remaining_ttl: ttl, is_outdated: false, ..savepoint })
        };
        self.limit_call(call).await
    }

    /// Returns a new [`SavepointAdvanceOptions::advance_id`].
    #[doc(hidden)]
    pub async fn fetch_advance_id(&self) -> Result<IdempotencyToken> {
        self.fetch_catalog_token(self.get_deadline()).await
    }

    /// Changes nothing, and returns the savepoint with the `since` that an advance to `time` would give
    /// it, and a hold there. Fails as [`Self::advance_savepoint`] does.
    #[doc(hidden)]
    pub async fn plan_savepoint_advance(
        &self,
        name: &str,
        time: ReadTime,
        history_versions: &BTreeMap<String, u64>,
    ) -> Result<(Savepoint, ReadHold)> {
        let savepoint = self.find_savepoint(name).await?;
        savepoint.check_history_versions(history_versions)?;
        match time {
            ReadTime::At(since) if since < savepoint.since => {
                return Err(Error::invalid(format!(
                    "a savepoint cannot move back: name={name:?}, since={}, requested_since={since}",
                    savepoint.since
                )));
            }
            ReadTime::At(since) if since == savepoint.since => {}
            // The offset may come from a later or an earlier source of the same name.
            ReadTime::At(since) => {
                let sources = select_sources(&savepoint.collections);
                let descriptions = self.describe_live_collections(&sources).await?;
                let given = BTreeSet::from_iter(history_versions.values());
                let ambiguous = sources.iter().zip(descriptions).filter(|(_, state)| {
                    state.is_replacement && !given.contains(&state.history_version)
                });
                let bounds = Vec::from_iter(ambiguous.map(|(source, _)| (source, since)));
                self.check_unversioned_bounds(&bounds).await?;
            }
            _ => drop(self.describe_live_collections(&savepoint.collections).await?),
        }
        let (since, hold) = self.hold_readable_timestamp(&savepoint.collections, time).await?;
        Ok((Savepoint { since: since.max(savepoint.since), ..savepoint }, hold))
    }

    /// Releases the history that the savepoint keeps. Fails with `NotFound` if it has expired.
    pub async fn drop_savepoint(&self, name: &str) -> Result<()> {
        let mutation = CatalogMutation::DropSavepoint { name: name.to_owned() };
        self.change_catalog(mutation).await.map(drop)
    }

    /// Returns a savepoint to read or resume from. Fails with `NotFound` if it does not exist or has
    /// expired, and with `Compacted` if a forced recovery may have changed it or its history.
    pub async fn get_savepoint(&self, name: &str) -> Result<Savepoint> {
        let call = async {
            let savepoint = self.find_savepoint(name).await?;
            if savepoint.is_outdated {
                let message = format!(
                    "a forced recovery may have lost changes of the savepoint, so advance or drop it: \
                 name={name:?}, since={}",
                    savepoint.since
                );
                return Err(Error::new(ErrorKind::Compacted, message));
            }
            self.check_savepoint(&savepoint).await.map(|()| savepoint)
        };
        self.limit_call(call).await
    }

    /// Like [`Self::get_savepoint`], but does not check that `since` is current and readable.
    pub async fn find_savepoint(&self, name: &str) -> Result<Savepoint> {
        let mut page = self.fetch_savepoints(name, String::new(), 1).await?;
        page.pop().filter(|savepoint| savepoint.name == name).ok_or_else(|| {
            let message = format!("savepoint does not exist or has expired: name={name:?}");
            Error::new(ErrorKind::NotFound, message)
        })
    }

    /// Returns the number of collections that the savepoint names, or 0 if it does not exist.
    #[doc(hidden)]
    pub async fn count_savepoint_collections(&self, name: &str) -> Result<usize> {
        let page = self.fetch_savepoint_entries(name, String::new(), 1).await?;
        Ok(page.first().filter(|it| it.name == name).map_or(0, |it| it.collections.len()))
    }

    /// Returns the savepoints whose names start with `prefix`, in order of name. A tenant's credential
    /// needs a `prefix` that starts with `TENANT/`.
    pub async fn list_savepoints(&self, prefix: &str) -> Result<Vec<Savepoint>> {
        let mut savepoints = Vec::<Savepoint>::new();
        loop {
            let after = savepoints.last().map(|last| last.name.clone()).unwrap_or_default();
            match self.fetch_savepoints(prefix, after, u32::MAX).await? {
                page if page.is_empty() => return Ok(savepoints),
                page => savepoints.extend(page),
            }
        }
    }

    /// Holds `time`, checks the history versions, and waits until no source can skip it any more.
    /// Only the hold prevents that, and a savepoint does not.
    async fn hold_readable_timestamp(
        &self,
        collections: &[Collection],
        time: ReadTime,
    ) -> Result<(Timestamp, ReadHold)> {
        let deadline = self.get_deadline();
        let lease = self.get_or_open_lease().await?.with_timeout(self.timeout());
        let (timestamp, hold) = lease.hold_timestamp(collections, time).await?;
        let sources = select_sources(collections);
        for (source, state) in sources.iter().zip(self.describe_collections(&sources).await?) {
            // A savepoint at 0 keeps the first time that becomes readable.
            if state.upper <= timestamp && timestamp > Timestamp::MIN {
                Box::pin(self.wait_until_readable(source, timestamp, deadline)).await?;
            }
        }
        Ok((timestamp, hold))
    }

    /// Fails with `Compacted` unless each collection still has its history from `savepoint.since` on.
    async fn check_savepoint(&self, savepoint: &Savepoint) -> Result<()> {
        let Savepoint { name, since, collections, .. } = savepoint;
        for (collection, state) in
            collections.iter().zip(self.describe_collections(collections).await?)
        {
            if state.since > *since || collection.history_version() != Some(state.history_version) {
                let message = format!(
                    "{collection} has lost the history of the savepoint: name={name:?}, since={since}"
                );
                return Err(Error::new(ErrorKind::Compacted, message));
            }
            // The first append to a source can skip a savepoint at 0.
            if let Some((_, end)) = state.gaps.iter().find(|it| (it.0..it.1).contains(since)) {
                let message = format!(
                    "the savepoint is in a gap of {collection}, so advance it to the gap's end: \
                     name={name:?}, since={since}, gap_end={end}"
                );
                return Err(Error::new(ErrorKind::Compacted, message));
            }
        }
        Ok(())
    }

    async fn fetch_savepoint_entries(
        &self,
        prefix: &str,
        after: String,
        limit: u32,
    ) -> Result<Vec<SavepointEntry>> {
        let request = CatalogRequest::ListSavepoints { prefix: prefix.to_owned(), after, limit };
        let response = self.query_catalog(request, self.get_deadline()).await?;
        extract_response!(response, ControlResponse::Savepoints(page) => page)
    }

    async fn fetch_savepoints(
        &self,
        prefix: &str,
        after: String,
        limit: u32,
    ) -> Result<Vec<Savepoint>> {
        let page = self.fetch_savepoint_entries(prefix, after, limit).await?;
        let ids = BTreeSet::from_iter(page.iter().flat_map(|entry| &entry.collections).copied());
        let found = self.find_collections(&Vec::from_iter(ids)).await?.into_iter().flatten();
        let by_id = BTreeMap::from_iter(found.map(|collection| (collection.id(), collection)));
        let resolve = |entry: SavepointEntry| {
            let versions = entry.collections.iter().zip(entry.history_versions);
            let collections = Vec::from_iter(versions.filter_map(|(id, version)| {
                Some(by_id.get(id)?.with_history_version(Some(version)))
            }));
            let is_outdated = entry.is_outdated || collections.len() < entry.collections.len();
            let SavepointEntry { name, since, ttl, remaining_ttl, scopes, .. } = entry;
            Savepoint { name, since, collections, ttl, remaining_ttl, is_outdated, scopes }
        };
        Ok(page.into_iter().map(resolve).collect())
    }
}

fn select_sources(collections: &[Collection]) -> Vec<Collection> {
    collections.iter().filter(|it| it.kind() == CollectionKind::Source).cloned().collect()
}
