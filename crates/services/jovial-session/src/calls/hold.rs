//! `AcquireHold`, `RenewHold` and `ReleaseHold`.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use jovial_api as api;
use jovial_client::{
    Client, Collection, CollectionId, Error, ErrorKind, LeaseState, Result, TenantState,
    split_collection_name,
};

use super::{check_entry_count, retry_stale_names, to_read_time};
use crate::access::Caller;
use crate::limits::{CALLER_TIMEOUT, MAX_TARGETS, TARGET_OVERHEAD_BYTES};
use crate::session::{
    CallerHold, Session, describe_lease_state, run_under_lease, translate_query_error,
};

impl Session {
    pub async fn acquire_hold(
        &self,
        caller: &Caller,
        request: api::AcquireHoldRequest,
    ) -> Result<api::AcquireHoldResponse> {
        let time = to_read_time(request.timestamp, request.freshness)?;
        check_entry_count("collections", request.collections.len(), MAX_TARGETS)?;
        let byte_count = request.collections.len() * TARGET_OVERHEAD_BYTES;
        let permit = self.read_state.take_units(caller, byte_count)?;
        let names = &request.collections;
        let (collections, lease, timestamp, hold) = retry_stale_names(|| async {
            let mut collections = match &request.collection_ids[..] {
                [] => self.resolve_current_collections(caller, names).await?,
                ids => self.resolve_held_ids(caller, names, ids).await?,
            };
            for (collection, name) in collections.iter_mut().zip(names) {
                if let Some(version) = request.history_versions.get(name) {
                    *collection = collection.with_history_version(Some(*version));
                }
            }
            let lease = self.get_lease().await?;
            let (timestamp, hold) =
                lease.hold_timestamp(&collections, time).await.map_err(translate_query_error)?;
            Ok((collections, lease, timestamp, hold))
        })
        .await?;
        let versions = names.iter().zip(&collections);
        let versions =
            versions.filter_map(|(name, it)| Some((name.clone(), it.history_version()?)));
        Ok(api::AcquireHoldResponse {
            hold: self.holds.insert_handle(
                caller,
                Arc::new(CallerHold {
                    lease,
                    hold,
                    timestamp,
                    released_collection: OnceLock::new(),
                    _permit: permit,
                }),
            )?,
            timestamp: timestamp.0,
            timeout_ms: CALLER_TIMEOUT.as_millis() as u32,
            collection_ids: collections.iter().map(|collection| collection.id().0).collect(),
            history_versions: versions.collect(),
        })
    }

    /// Returns the live collection of each of `ids`, which had the corresponding one of `names` when it
    /// was first held.
    async fn resolve_held_ids(
        &self,
        caller: &Caller,
        names: &[String],
        ids: &[u32],
    ) -> Result<Vec<Collection>> {
        caller.authorize_collections(names)?;
        if ids.len() != names.len() {
            return Err(Error::invalid(format!(
                "collection_ids must have one id per collection: id_count={}, collection_count={}",
                ids.len(),
                names.len()
            )));
        }
        let build_error = |name: &String| {
            Error::new(ErrorKind::NotFound, format!("the held collection {name} was dropped"))
        };
        let ids = Vec::from_iter(ids.iter().map(|id| CollectionId(*id)));
        let select = |(collection, name): (Option<Collection>, &String)| {
            // A rename keeps the tenant, and neither gives nor takes a reserved name.
            let may_have_had_name = |it: &Collection| {
                it.name() == name
                    || it.get_name_version() > 0
                        && it.name().split('/').next() == name.split('/').next()
            };
            collection.filter(may_have_had_name).ok_or_else(|| build_error(name))
        };
        let found = self.client.find_collections(&ids).await?;
        let collections = found.into_iter().zip(names).map(select).collect::<Result<Vec<_>>>()?;
        let descriptions = self.client.describe_collections(&collections).await?;
        match descriptions.iter().position(|description| description.is_dropped) {
            Some(index) => Err(build_error(&names[index])),
            None => Ok(collections),
        }
    }

    /// Succeeds only while the held timestamp is readable in every collection. The timeout restarts
    /// in any case, since the lease may return, and a drop leaves the other collections held.
    pub async fn renew_hold(
        &self,
        caller: &Caller,
        request: api::RenewHoldRequest,
    ) -> Result<api::RenewHoldResponse> {
        let handle = self.holds.renew_handle(caller, request.hold).ok_or_else(|| {
            let message = "the hold has expired or belongs to another session";
            Error::new(ErrorKind::NotFound, format!("{message}: hold={}", request.hold))
        })?;
        let lease = &handle.lease;
        run_under_lease(lease, self.check_readable(caller, &handle)).await?;
        match lease.state() {
            LeaseState::Active => Ok(api::RenewHoldResponse {}),
            state => Err(describe_lease_state(state)),
        }
    }

    /// Also reports a drop, after which the caller cannot acquire the hold through another session.
    async fn check_readable(&self, caller: &Caller, handle: &CallerHold) -> Result<()> {
        let (collections, timestamps): (Vec<_>, Vec<_>) = handle
            .hold
            .list_sinces()
            .into_iter()
            .map(|(it, since)| (it.follow_renames(), since))
            .unzip();
        let _permit =
            self.read_state.take_units(caller, collections.len() * TARGET_OVERHEAD_BYTES)?;
        let descriptions = self.client.describe_collections(&collections).await?;
        let dropped = collections.iter().zip(&descriptions).filter(|(_, entry)| entry.is_dropped);
        let dropped = Vec::from_iter(dropped.map(|(collection, _)| collection.clone()));
        self.release_dropped_tenants(handle, &dropped).await?;
        if let Some(name) = handle.released_collection.get() {
            let message = format!("the held collection {name} was dropped with its tenant");
            return Err(Error::new(ErrorKind::NotFound, message));
        }
        for ((collection, timestamp), entry) in collections.iter().zip(timestamps).zip(descriptions)
        {
            if entry.is_dropped {
                let message = format!("the held collection {collection} was dropped");
                return Err(Error::new(ErrorKind::NotFound, message));
            }
            // A hold at 0 protects the first time that becomes readable.
            let mut gaps = entry.gaps.iter();
            let is_in_gap = gaps.any(|(start, end)| (start..end).contains(&&timestamp));
            if timestamp.0 > 0 && (timestamp < entry.since || is_in_gap)
                || collection.history_version().is_some_and(|it| it != entry.history_version)
            {
                let message =
                    format!("{collection} has lost the held timestamp: timestamp={timestamp}");
                return Err(Error::new(ErrorKind::Compacted, message));
            }
        }
        Ok(())
    }

    /// Releases those of the `dropped` collections whose tenant is dropped. Renewals would otherwise delay
    /// its erasure for ever, and an operator cannot revoke the session's lease without ending all its holds.
    async fn release_dropped_tenants(
        &self,
        handle: &CallerHold,
        dropped: &[Collection],
    ) -> Result<()> {
        let mut by_tenant = BTreeMap::<&str, Vec<Collection>>::new();
        for collection in dropped {
            let (tenant, _) = split_collection_name(collection.name())?;
            by_tenant.entry(tenant).or_default().push(collection.clone());
        }
        for (tenant, collections) in by_tenant {
            if is_tenant_dropped(&self.client, tenant).await? {
                handle.released_collection.get_or_init(|| collections[0].name().to_owned());
                handle.hold.remove(&collections).await.map_err(translate_query_error)?;
            }
        }
        Ok(())
    }

    /// Succeeds if the hold is already gone.
    pub async fn release_hold(
        &self,
        caller: &Caller,
        request: api::ReleaseHoldRequest,
    ) -> Result<api::ReleaseHoldResponse> {
        drop(self.holds.remove_handle(caller, request.hold));
        Ok(api::ReleaseHoldResponse {})
    }
}

pub(super) async fn is_tenant_dropped(client: &Client, tenant: &str) -> Result<bool> {
    let description = client.get_tenant_details(tenant).await?.description;
    Ok(description.is_some_and(|it| it.entry.state != TenantState::Active))
}
