//! The calls on collections.

use std::time::Duration;

use jovial_api as api;
use jovial_client::limits::MAX_METADATA_BYTES;
use jovial_client::{
    Client, Collection, CollectionKind, CollectionSpec, Error, ErrorKind, MAX_CATALOG_BATCH,
    Result, Timestamp,
};
use jovial_reconciler::{DropMode, drop_collections};
use tokio::time::Instant;

use super::{check_entry_count, retry_stale_names};
use crate::access::Caller;
use crate::limits::{MAX_CHANGED_COLLECTIONS, SMALL_RESPONSE_BYTES};
use crate::session::{Session, translate_fenced};

/// The memory of a description in flight: its metadata in the store's frames and in the response.
const DESCRIPTION_BYTES: usize = 4 * MAX_METADATA_BYTES;

/// A call that is this recent goes on unchecked if a collection is still refused after as long again.
const MAX_UNCHECKED_AGE: Duration = Duration::from_secs(1);
/// Is in the message with which a partition refuses a collection after a forced recovery.
const REFUSAL_MARKER: &str = "`jovial recover accept`";

impl Session {
    pub async fn create_collections(
        &self,
        caller: &Caller,
        request: api::CreateCollectionsRequest,
    ) -> Result<api::CreateCollectionsResponse> {
        check_entry_count("names", request.names.len(), MAX_CHANGED_COLLECTIONS)?;
        caller.authorize_collections(&request.names)?;
        let permit = self.take_name_memory(caller, &request.names)?;
        self.check_call_age(request.issued_at).await?;
        let create_spec = match api::CollectionKind::try_from(request.kind) {
            Ok(api::CollectionKind::Table) => CollectionSpec::table,
            Ok(api::CollectionKind::Source) => CollectionSpec::source,
            Err(_) => return Err(Error::invalid(format!("unknown kind: kind={}", request.kind))),
        };
        let specs = request.names.into_iter().map(create_spec).map(|spec| {
            let retention = request.retention_ms.map_or(spec.retention, Duration::from_millis);
            spec.with_retention(retention)
        });
        let (client, specs) = (self.client.clone(), specs.collect::<Vec<_>>());
        // One batch is atomic, so its deadline leaves nothing incomplete.
        let deadline = Client::get_scope_deadline().filter(|_| specs.len() <= MAX_CATALOG_BATCH);
        let create = async move {
            let create = client.create_collections(&specs);
            match deadline {
                Some(deadline) => Client::run_with_deadline(deadline, create).await,
                None => create.await,
            }
        };
        self.run_to_completion(caller, permit, create).await?;
        Ok(api::CreateCollectionsResponse {})
    }

    pub async fn drop_collections(
        &self,
        caller: &Caller,
        request: api::DropCollectionsRequest,
    ) -> Result<api::DropCollectionsResponse> {
        let mode = match (request.cascade, request.force) {
            (true, true) => {
                return Err(Error::invalid("a drop has either cascade or force, not both"));
            }
            (true, false) => DropMode::Cascade,
            (false, true) => DropMode::Force,
            (false, false) => DropMode::Restrict,
        };
        check_entry_count("names", request.names.len(), MAX_CHANGED_COLLECTIONS)?;
        let permit = self.take_name_memory(caller, &request.names)?;
        let collections = self.resolve_through_catalog(caller, &request.names).await?;
        self.check_issue_time(&collections, request.issued_at).await?;
        let slot = self.view_slots.wait_for_slot(caller, self.client.timeout()).await?;
        let (client, owner) = (self.client.clone(), caller.clone());
        let remove = async move {
            let (_slot, is_authorized) =
                (slot, |name: &str| owner.authorize_collection(name).is_ok());
            drop_collections(&client, &collections, mode, is_authorized).await
        };
        let views =
            self.run_to_completion(caller, permit, remove).await.map_err(translate_fenced)?;
        Ok(api::DropCollectionsResponse { views })
    }

    /// Like [`Self::resolve_current_collections`], but needs no partition if the cached names are current.
    async fn resolve_through_catalog(
        &self,
        caller: &Caller,
        names: &[String],
    ) -> Result<Vec<Collection>> {
        caller.authorize_collections(names)?;
        let collections = self.client.resolve_collections(names).await?;
        let ids = Vec::from_iter(collections.iter().map(Collection::id));
        let entries = self.client.get_catalog_entries(&ids).await?;
        let is_current = collections.iter().zip(entries).all(|(collection, entry)| {
            entry.is_some_and(|it| {
                !it.is_dropped && it.get_name_version() == collection.get_name_version()
            })
        });
        if is_current {
            Ok(collections)
        } else {
            self.client.resolve_current_collections(names).await
        }
    }

    /// Fails with `conflict` if one of `collections` has got its name after `issued_at`. A recent call passes
    /// if a forced recovery has made one refused, since that cannot be described, but can be dropped or renamed.
    pub(super) async fn check_issue_time(
        &self,
        collections: &[Collection],
        issued_at: Option<u64>,
    ) -> Result<()> {
        let Some(timestamp) = issued_at.map(Timestamp) else { return Ok(()) };
        let is_recent = self.client.get_timestamp().await? <= timestamp + MAX_UNCHECKED_AGE;
        let check = || self.check_named_before(collections, timestamp);
        if is_recent {
            match Client::run_with_deadline(Instant::now() + MAX_UNCHECKED_AGE, check()).await {
                Err(error) if error.message.contains(REFUSAL_MARKER) => return Ok(()),
                Err(error) if error.kind != ErrorKind::Conflict => {}
                result => return result,
            }
        }
        check().await
    }

    /// Like [`Self::check_issue_time`], but no call passes unchecked.
    async fn check_named_before(
        &self,
        collections: &[Collection],
        issued_at: Timestamp,
    ) -> Result<()> {
        let check_time = |collection: &Collection, named_at: Timestamp| {
            if named_at <= issued_at {
                return Ok(());
            }
            let message = format!(
                "collection {collection} has got its name since the call was issued: \
                 issued_at={issued_at}, named_at={named_at}"
            );
            Err(Error::new(ErrorKind::Conflict, message))
        };
        // The time of a rename needs no partition.
        collections.iter().try_for_each(|it| check_time(it, it.get_name_since().previous()))?;
        let descriptions = self.client.describe_collections(collections).await?;
        collections
            .iter()
            .zip(descriptions)
            .try_for_each(|(it, state)| check_time(it, state.created_at))
    }

    /// Fails with `unavailable` if the call's timeout has passed since `issued_at`. It is for the calls whose
    /// subject has no time of creation to compare with.
    pub(super) async fn check_call_age(&self, issued_at: Option<u64>) -> Result<()> {
        let Some(issued_at) = issued_at.map(Timestamp) else { return Ok(()) };
        let timeout = Client::get_scope_deadline().map_or(self.client.timeout(), |deadline| {
            deadline.saturating_duration_since(Instant::now())
        });
        let age = self.client.get_timestamp().await?.duration_since(issued_at);
        if age <= timeout {
            return Ok(());
        }
        let message = format!(
            "the call was issued longer ago than its timeout: issued_at={issued_at}, age={age:?}"
        );
        Err(Error::new(ErrorKind::Unavailable, message))
    }

    pub async fn rename_collection(
        &self,
        caller: &Caller,
        request: api::RenameCollectionRequest,
    ) -> Result<api::RenameCollectionResponse> {
        let names = [request.name, request.new_name];
        caller.authorize_collections(&names)?;
        let _permit = self.take_name_memory(caller, &names)?;
        let rename = retry_stale_names(|| async {
            let collection = self.client.resolve_collection(&names[0]).await?;
            self.check_issue_time(std::slice::from_ref(&collection), request.issued_at).await?;
            self.client.rename_collection(&collection, &names[1]).await
        });
        rename.await.map(|()| api::RenameCollectionResponse {})
    }

    pub async fn swap_collections(
        &self,
        caller: &Caller,
        request: api::SwapCollectionsRequest,
    ) -> Result<api::SwapCollectionsResponse> {
        let names = [request.first, request.second];
        caller.authorize_collections(&names)?;
        let _permit = self.take_name_memory(caller, &names)?;
        let swap = retry_stale_names(|| async {
            let collections = self.client.resolve_collections(&names).await?;
            self.check_issue_time(&collections, request.issued_at).await?;
            self.client.swap_collections(&collections[0], &collections[1]).await
        });
        swap.await.map(|()| api::SwapCollectionsResponse {})
    }

    pub async fn list_collections(
        &self,
        caller: &Caller,
        request: api::ListCollectionsRequest,
    ) -> Result<api::ListCollectionsResponse> {
        let tenant = caller.authorize_listing(&request.tenant)?;
        let _permit = self.listings.take_units(caller, 1)?;
        let _slot = self.listing_slots.wait_for_slot(caller, self.client.timeout()).await?;
        self.connection_backlog.check_capacity(caller)?;
        let mut entries = self.client.list_catalog_entries(tenant).await?;
        entries.retain(|entry| caller.authorize_collection(&entry.name).is_ok());
        let collections = entries.into_iter().map(|entry| api::Collection {
            name: entry.name.to_string(),
            kind: to_api_kind(entry.kind),
        });
        Ok(api::ListCollectionsResponse { collections: collections.collect() })
    }

    pub async fn describe_collection(
        &self,
        caller: &Caller,
        request: api::DescribeCollectionRequest,
    ) -> Result<api::DescribeCollectionResponse> {
        let _permit = self.read_state.take_units(caller, DESCRIPTION_BYTES)?;
        let (collection, description) = retry_stale_names(|| async {
            let collection = self.resolve_collection(caller, &request.name).await?;
            let collections = std::slice::from_ref(&collection);
            let description = self.client.describe_live_collections(collections).await?.remove(0);
            Ok((collection, description))
        })
        .await?;
        if description.metadata.len() > SMALL_RESPONSE_BYTES {
            self.connection_backlog.check_capacity(caller)?;
        }
        Ok(api::DescribeCollectionResponse {
            name: request.name,
            kind: to_api_kind(collection.kind()),
            since: description.since.0,
            upper: description.upper.0,
            retention_ms: description.retention.as_millis().try_into().unwrap_or(u64::MAX),
            history_version: description.history_version,
            is_replacement: description.is_replacement,
            metadata: description.metadata,
            metadata_version: description.metadata_version,
        })
    }

    pub async fn set_metadata(
        &self,
        caller: &Caller,
        request: api::SetMetadataRequest,
    ) -> Result<api::SetMetadataResponse> {
        let lease = self.choose_lease(caller, request.lease).await?;
        let set = retry_stale_names(|| async {
            let collection = self.resolve_collection(caller, &request.name).await?;
            lease
                .lease
                .set_metadata(&collection, request.expected_version, request.metadata.clone())
                .await
        });
        Ok(api::SetMetadataResponse {
            metadata_version: set.await.map_err(|it| lease.translate_error(it))?,
        })
    }
}

pub(super) fn to_api_kind(kind: CollectionKind) -> i32 {
    match kind {
        CollectionKind::Table => api::CollectionKind::Table.into(),
        CollectionKind::Source => api::CollectionKind::Source.into(),
    }
}
