//! The calls that add, raise and remove the holds under a caller's lease.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use jovial_api as api;
use jovial_client::{
    Collection, CollectionKind, Error, ErrorKind, FrontierWatch, HoldMode, ReadHold, Result,
    Timestamp,
};

use super::lease::translate_closed;
use super::watch::WATCHED_ENTRY_BYTES;
use crate::access::Caller;
use crate::budget::Permit;
use crate::calls::check_entry_count;
use crate::calls::history::{HistoryVersions, apply_history_versions};
use crate::limits::{MAX_CHANGED_COLLECTIONS, TARGET_OVERHEAD_BYTES};
use crate::session::Session;

#[derive(Default)]
pub struct HoldSet {
    hold: Option<ReadHold>,
    /// What each name meant when it was held, since a hold stays with a dropped collection.
    collections: HashMap<String, (Collection, Permit)>,
    /// The uppers of `trailing_sources`. It subscribes to nothing while there is none.
    watch: Option<FrontierWatch>,
    trailing_sources: HashMap<Collection, Permit>,
}

impl HoldSet {
    /// Replaces each name by its held collection.
    fn resolve_names<T>(
        &self,
        values: &BTreeMap<String, u64>,
        convert: impl Fn(u64) -> T,
    ) -> Result<Vec<(Collection, T)>> {
        let resolve = |(name, value): (&String, &u64)| {
            let (collection, _) =
                self.collections.get(name).ok_or_else(|| describe_missing_hold(name))?;
            Ok((collection.clone(), convert(*value)))
        };
        values.iter().map(resolve).collect()
    }
}

impl Session {
    pub async fn add_holds(
        &self,
        caller: &Caller,
        request: api::AddHoldsRequest,
    ) -> Result<api::AddHoldsResponse> {
        let api::AddHoldsRequest { lease: handle, mut sinces, at_least, history_versions } =
            request;
        check_entry_count("sinces", sinces.len(), MAX_CHANGED_COLLECTIONS)?;
        let entry = self.find_lease(caller, handle)?;
        let take_permit = |_| self.read_state.take_units(caller, TARGET_OVERHEAD_BYTES);
        let permits = sinces.keys().map(take_permit).collect::<Result<Vec<_>>>()?;
        let names = Vec::from_iter(sinces.keys());
        let collections = self.resolve_current_collections(caller, &names).await?;
        let collections = apply_history_versions(collections, &history_versions);
        let history_versions = self.fetch_source_versions(&collections).await?;
        let HoldSet { hold, collections: held, .. } = &mut *entry.holds.lock().await;
        let translate = |error| translate_closed(error, &entry.lease, handle);
        let hold = match hold {
            Some(hold) => hold,
            None => hold
                .insert(entry.lease.acquire_holds(&[], HoldMode::Exact).await.map_err(translate)?),
        };
        let mut requested = Vec::with_capacity(sinces.len());
        for ((name, since), collection) in sinces.iter().zip(&collections) {
            if held.get(name).is_some_and(|(earlier, _)| earlier != collection) {
                let message = format!(
                    "the lease holds an earlier collection named {name:?}: remove that hold first"
                );
                return Err(Error::new(ErrorKind::Conflict, message));
            }
            let min_since = hold.get_since(collection).filter(|_| at_least).unwrap_or_default();
            requested.push((collection.clone(), Timestamp(*since).max(min_since)));
        }
        let mode = if at_least { HoldMode::AtLeast } else { HoldMode::Exact };
        hold.add(&requested, mode).await.map_err(translate)?;
        for (((name, since), collection), permit) in sinces.iter_mut().zip(collections).zip(permits)
        {
            *since = hold.get_since(&collection).ok_or_else(|| describe_missing_hold(name))?.0;
            held.insert(name.clone(), (collection, permit));
        }
        Ok(api::AddHoldsResponse { sinces, history_versions })
    }

    /// Call it before the sources are held, so that a later replacement refuses these versions. Fails
    /// with `compacted` if a handle has another version.
    async fn fetch_source_versions(&self, collections: &[Collection]) -> Result<HistoryVersions> {
        let sources = collections.iter().filter(|it| it.kind() == CollectionKind::Source);
        let sources = Vec::from_iter(sources.cloned());
        let descriptions = self.client.describe_collections(&sources).await?;
        let versions = sources.iter().zip(descriptions).map(|(source, description)| {
            match source.history_version().filter(|it| *it != description.history_version) {
                None => Ok((source.name().to_owned(), description.history_version)),
                Some(version) => {
                    let message =
                        format!("source {source} has another history: history_version={version}");
                    Err(Error::new(ErrorKind::Compacted, message))
                }
            }
        });
        versions.collect()
    }

    pub async fn downgrade_holds(
        &self,
        caller: &Caller,
        request: api::DowngradeHoldsRequest,
    ) -> Result<api::DowngradeHoldsResponse> {
        let entry = self.find_lease(caller, request.lease)?;
        let set = entry.holds.lock().await;
        let sinces = set.resolve_names(&request.sinces, Timestamp)?;
        if let Some(hold) = &set.hold {
            sinces.into_iter().for_each(|(collection, since)| hold.downgrade(&collection, since));
            let result = hold.flush().await;
            result.map_err(|error| translate_closed(error, &entry.lease, request.lease))?;
        }
        Ok(api::DowngradeHoldsResponse {})
    }

    pub async fn set_hold_lags(
        &self,
        caller: &Caller,
        request: api::SetHoldLagsRequest,
    ) -> Result<api::SetHoldLagsResponse> {
        let entry = self.find_lease(caller, request.lease)?;
        let set = &mut *entry.holds.lock().await;
        let lags = set.resolve_names(&request.lags_ms, Duration::from_millis)?;
        let is_new_source = |it: &&Collection| {
            it.kind() == CollectionKind::Source && !set.trailing_sources.contains_key(*it)
        };
        let sources = Vec::from_iter(lags.iter().map(|(it, _)| it).filter(is_new_source).cloned());
        let take_permit = |_| self.read_state.take_units(caller, WATCHED_ENTRY_BYTES);
        let permits = sources.iter().map(take_permit).collect::<Result<Vec<_>>>()?;
        if let Some(hold) = &set.hold {
            hold.set_lags(&lags)?;
            let create_watch = || self.client.watch_frontiers(&[], Default::default());
            set.watch.get_or_insert_with(create_watch).add_collections(&sources);
            set.trailing_sources.extend(sources.into_iter().zip(permits));
        }
        Ok(api::SetHoldLagsResponse {})
    }

    pub async fn advance_holds(
        &self,
        caller: &Caller,
        request: api::AdvanceHoldsRequest,
    ) -> Result<api::AdvanceHoldsResponse> {
        let entry = self.find_lease(caller, request.lease)?;
        let set = entry.holds.lock().await;
        let limits = set.resolve_names(&request.limits, Timestamp)?;
        let Some((hold, watch)) = set.hold.as_ref().zip(set.watch.as_ref()) else {
            return Err(Error::invalid("no hold of the lease has a lag: call SetHoldLags first"));
        };
        let kept_back = hold.advance(Timestamp(request.frontier), watch, &limits);
        hold.flush().await.map_err(|error| translate_closed(error, &entry.lease, request.lease))?;
        let kept_back = kept_back.into_iter().map(|(it, since)| (it.name().to_owned(), since.0));
        Ok(api::AdvanceHoldsResponse { kept_back: kept_back.collect() })
    }

    pub async fn remove_holds(
        &self,
        caller: &Caller,
        request: api::RemoveHoldsRequest,
    ) -> Result<api::RemoveHoldsResponse> {
        let entry = self.find_lease(caller, request.lease)?;
        let HoldSet { hold, collections, watch, trailing_sources } = &mut *entry.holds.lock().await;
        let removed = request.collections.iter().filter_map(|name| collections.remove(name));
        let removed = Vec::from_iter(removed.map(|(collection, _)| collection));
        let sources = removed.iter().filter(|it| trailing_sources.remove(it).is_some());
        let sources = Vec::from_iter(sources.cloned());
        if let Some(watch) = watch.as_ref().filter(|_| !sources.is_empty()) {
            watch.remove_collections(&sources);
        }
        if let Some(hold) = hold {
            let result = hold.remove(&removed).await;
            result.map_err(|error| translate_closed(error, &entry.lease, request.lease))?;
        }
        Ok(api::RemoveHoldsResponse {})
    }
}

fn describe_missing_hold(name: &str) -> Error {
    Error::new(ErrorKind::NotFound, format!("the lease has no hold on collection {name:?}"))
}
