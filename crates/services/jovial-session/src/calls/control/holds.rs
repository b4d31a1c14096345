//! The calls that add, raise and remove the holds under a caller's lease.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use jovial_api as api;
use jovial_client::limits::MAX_HOLD_LAG;
use jovial_client::{
    Collection, CollectionKind, Error, ErrorKind, FrontierWatch, HoldMode, Lease, ReadHold, Result,
    Timestamp,
};

use super::lease::translate_closed;
use super::watch::WATCHED_ENTRY_BYTES;
use crate::access::Caller;
use crate::budget::Permit;
use crate::calls::history::apply_history_versions;
use crate::calls::{check_entry_count, retry_stale_names};
use crate::limits::{MAX_CHANGED_COLLECTIONS, TARGET_OVERHEAD_BYTES};
use crate::session::Session;

/// Each name has a hold of its own, also if a rename has given one collection two of the names.
#[derive(Default)]
pub struct HoldSet {
    /// A `ReadHold` has one hold for each collection, so a second name of one needs another group.
    groups: Vec<HoldGroup>,
    /// What each name meant when it was held, since a hold stays with a dropped or renamed collection.
    names: HashMap<String, HeldName>,
}

struct HeldName {
    collection: Collection,
    group_index: usize,
    /// `None` for a table.
    history: Option<SourceHistory>,
    _permit: Permit,
}

/// The history of a source at the time when it was held.
#[derive(Clone, Copy)]
struct SourceHistory {
    version: u64,
    is_replacement: bool,
    unversioned_since: Timestamp,
}

struct HoldGroup {
    hold: ReadHold,
    /// The uppers of `trailing_sources`. It subscribes to nothing while there is none.
    watch: Option<FrontierWatch>,
    trailing_sources: HashMap<Collection, Permit>,
}

impl SourceHistory {
    /// Raises an `at_least` bound that came without a version to the first timestamp that needs none,
    /// unless it is an offset.
    fn raise_unversioned_bound(self, bound: Timestamp) -> Timestamp {
        if bound < Timestamp::TIMELINE_START { bound } else { bound.max(self.unversioned_since) }
    }

    fn check_version(self, source: &Collection, version: Option<u64>) -> Result<()> {
        let Some(version) = version.filter(|it| *it != self.version) else { return Ok(()) };
        let message = format!("source {source} has another history: history_version={version}");
        Err(Error::new(ErrorKind::Compacted, message))
    }
}

impl HoldSet {
    /// Replaces each name by its held collection, and returns the entries of each of `groups`.
    fn resolve_names<T>(
        &self,
        values: &BTreeMap<String, u64>,
        convert: impl Fn(u64) -> T,
    ) -> Result<Vec<Vec<(Collection, T)>>> {
        let mut entries = Vec::from_iter(self.groups.iter().map(|_| Vec::new()));
        for (name, value) in values {
            let held = self.names.get(name).ok_or_else(|| describe_missing_hold(name))?;
            entries[held.group_index].push((held.collection.clone(), convert(*value)));
        }
        Ok(entries)
    }

    /// Returns the index of a group that holds none of `collections`.
    async fn find_or_add_group(
        &mut self,
        lease: &Lease,
        collections: &[&Collection],
    ) -> Result<usize> {
        let is_free = |it: &HoldGroup| collections.iter().all(|c| it.hold.get_since(c).is_none());
        if let Some(index) = self.groups.iter().position(is_free) {
            return Ok(index);
        }
        let hold = lease.acquire_holds(&[], HoldMode::Exact).await?;
        self.groups.push(HoldGroup { hold, watch: None, trailing_sources: HashMap::new() });
        Ok(self.groups.len() - 1)
    }

    async fn flush(&self) -> Result<()> {
        try_join_all(self.groups.iter().map(|group| group.hold.flush())).await.map(drop)
    }
}

impl Session {
    pub async fn add_holds(
        &self,
        caller: &Caller,
        request: api::AddHoldsRequest,
    ) -> Result<api::AddHoldsResponse> {
        check_entry_count("sinces", request.sinces.len(), MAX_CHANGED_COLLECTIONS)?;
        retry_stale_names(|| self.try_add_holds(caller, &request)).await
    }

    async fn try_add_holds(
        &self,
        caller: &Caller,
        request: &api::AddHoldsRequest,
    ) -> Result<api::AddHoldsResponse> {
        let api::AddHoldsRequest { lease: handle, sinces, at_least, history_versions, .. } =
            request;
        let entry = self.find_lease(caller, *handle).await?;
        let take_permit = |_| self.read_state.take_units(caller, TARGET_OVERHEAD_BYTES);
        let permits = sinces.keys().map(take_permit).collect::<Result<Vec<_>>>()?;
        let names = Vec::from_iter(sinces.keys());
        let collections = self.resolve_current_collections(caller, &names).await?;
        let collections = apply_history_versions(collections, history_versions);
        let histories = self.fetch_source_histories(&collections).await?;
        let convert_bound = |name: &str, since: u64| match histories.get(name) {
            Some(history) if *at_least && !history_versions.contains_key(name) => {
                history.raise_unversioned_bound(Timestamp(since))
            }
            _ => Timestamp(since),
        };
        // The response has the version, so an offset that came without one would get it by default.
        if *at_least {
            let bounds =
                collections.iter().zip(sinces.iter().map(|(name, it)| convert_bound(name, *it)));
            let unversioned = bounds.filter(|(it, _)| !history_versions.contains_key(it.name()));
            self.client.check_unversioned_bounds(&Vec::from_iter(unversioned)).await?;
        }
        let set = &mut *entry.lock_holds(request.sequence).await?;
        let translate = |error| translate_closed(error, &entry.lease, *handle);
        let unheld = names.iter().zip(&collections).filter(|(it, _)| !set.names.contains_key(**it));
        let unheld = Vec::from_iter(unheld.map(|(_, collection)| collection));
        let new_index = set.find_or_add_group(&entry.lease, &unheld).await.map_err(translate)?;
        let mut additions = Vec::from_iter(set.groups.iter().map(|_| Vec::new()));
        for (((name, since), collection), permit) in sinces.iter().zip(collections).zip(permits) {
            let group_index = match set.names.get(name) {
                None => new_index,
                Some(held) if held.collection == collection => held.group_index,
                Some(_) => {
                    let message = format!(
                        "the lease holds an earlier collection named {name:?}: remove that hold first"
                    );
                    return Err(Error::new(ErrorKind::Conflict, message));
                }
            };
            let held_since = set.groups[group_index].hold.get_since(&collection);
            let since = convert_bound(name, *since)
                .max(held_since.filter(|_| *at_least).unwrap_or_default());
            let history = histories.get(collection.name()).copied();
            additions[group_index].push((
                name,
                since,
                HeldName { collection, group_index, history, _permit: permit },
            ));
        }
        let mode = if *at_least { HoldMode::AtLeast } else { HoldMode::Exact };
        let mut granted = BTreeMap::new();
        // Only the group of `new_index` gets new holds. It comes last, so that a failure leaves none.
        let last_index = additions.len() - 1;
        additions.swap(new_index, last_index);
        for addition in additions {
            let Some((_, _, first)) = addition.first() else { continue };
            let hold = &set.groups[first.group_index].hold;
            let requested = addition.iter().map(|(_, since, it)| (it.collection.clone(), *since));
            hold.add(&Vec::from_iter(requested), mode).await.map_err(translate)?;
            for (name, _, held) in addition {
                let since = hold.get_since(&held.collection);
                granted.insert(name.clone(), since.ok_or_else(|| describe_missing_hold(name))?.0);
                set.names.insert(name.clone(), held);
            }
        }
        let history_versions = histories.into_iter().map(|(name, it)| (name, it.version)).collect();
        Ok(api::AddHoldsResponse { sinces: granted, history_versions })
    }

    /// Call it before the sources are held, so that a later replacement refuses these versions. Fails
    /// with `compacted` if a handle has another version.
    async fn fetch_source_histories(
        &self,
        collections: &[Collection],
    ) -> Result<BTreeMap<String, SourceHistory>> {
        let sources = collections.iter().filter(|it| it.kind() == CollectionKind::Source);
        let sources = Vec::from_iter(sources.cloned());
        let descriptions = self.client.describe_collections(&sources).await?;
        let histories = sources.iter().zip(descriptions).map(|(source, description)| {
            let history = SourceHistory {
                version: description.history_version,
                is_replacement: description.is_replacement,
                unversioned_since: description.unversioned_since,
            };
            history.check_version(source, source.history_version())?;
            Ok((source.name().to_owned(), history))
        });
        histories.collect()
    }

    /// Fails with `compacted` if a position of `request` may be from another history than the held one.
    async fn check_downgrades(
        &self,
        set: &HoldSet,
        request: &api::DowngradeHoldsRequest,
    ) -> Result<()> {
        let mut ambiguous = Vec::new();
        for (name, since) in &request.sinces {
            let Some(HeldName { collection, history: Some(history), .. }) = set.names.get(name)
            else {
                continue;
            };
            let version = request.history_versions.get(name).copied();
            history.check_version(collection, version)?;
            if version.is_none() && history.is_replacement {
                ambiguous.push((collection, Timestamp(*since)));
            }
        }
        if ambiguous.is_empty() || self.may_have_earlier_sessions().await? {
            return Ok(());
        }
        self.client.check_unversioned_bounds(&ambiguous).await
    }

    pub async fn downgrade_holds(
        &self,
        caller: &Caller,
        request: api::DowngradeHoldsRequest,
    ) -> Result<api::DowngradeHoldsResponse> {
        let entry = self.find_lease(caller, request.lease).await?;
        let set = entry.lock_holds(request.sequence).await?;
        let sinces = set.resolve_names(&request.sinces, Timestamp)?;
        self.check_downgrades(&set, &request).await?;
        for (group, sinces) in set.groups.iter().zip(sinces) {
            sinces.iter().for_each(|(collection, since)| group.hold.downgrade(collection, *since));
        }
        set.flush().await.map_err(|error| translate_closed(error, &entry.lease, request.lease))?;
        Ok(api::DowngradeHoldsResponse {})
    }

    pub async fn set_hold_lags(
        &self,
        caller: &Caller,
        request: api::SetHoldLagsRequest,
    ) -> Result<api::SetHoldLagsResponse> {
        let entry = self.find_lease(caller, request.lease).await?;
        let set = &mut *entry.lock_holds(request.sequence).await?;
        let lags = set.resolve_names(&request.lags_ms, Duration::from_millis)?;
        // An error must leave every group unchanged.
        if let Some((collection, lag)) = lags.iter().flatten().find(|(_, lag)| *lag > MAX_HOLD_LAG)
        {
            return Err(Error::invalid(format!(
                "the lag of the hold on {collection} is too long: lag={lag:?}, limit={MAX_HOLD_LAG:?}"
            )));
        }
        let mut new_sources = Vec::new();
        for (group, lags) in set.groups.iter().zip(&lags) {
            let is_new_source = |it: &&Collection| {
                it.kind() == CollectionKind::Source && !group.trailing_sources.contains_key(*it)
            };
            let sources =
                Vec::from_iter(lags.iter().map(|(it, _)| it).filter(is_new_source).cloned());
            let take_permit = |_| self.read_state.take_units(caller, WATCHED_ENTRY_BYTES);
            let permits = sources.iter().map(take_permit).collect::<Result<Vec<_>>>()?;
            new_sources.push((sources, permits));
        }
        for ((group, lags), (sources, permits)) in set.groups.iter_mut().zip(lags).zip(new_sources)
        {
            group.hold.set_lags(&lags)?;
            let create_watch = || self.client.watch_frontiers(&[], Default::default());
            group.watch.get_or_insert_with(create_watch).add_collections(&sources);
            group.trailing_sources.extend(sources.into_iter().zip(permits));
        }
        Ok(api::SetHoldLagsResponse {})
    }

    pub async fn advance_holds(
        &self,
        caller: &Caller,
        request: api::AdvanceHoldsRequest,
    ) -> Result<api::AdvanceHoldsResponse> {
        let entry = self.find_lease(caller, request.lease).await?;
        let set = entry.lock_holds(request.sequence).await?;
        let limits = set.resolve_names(&request.limits, Timestamp)?;
        if set.groups.iter().all(|group| group.watch.is_none()) {
            return Err(Error::invalid("no hold of the lease has a lag: call SetHoldLags first"));
        }
        let mut kept_back = Vec::new();
        for (group, limits) in set.groups.iter().zip(limits) {
            if let Some(watch) = &group.watch {
                kept_back.extend(group.hold.advance(Timestamp(request.frontier), watch, &limits));
            }
        }
        set.flush().await.map_err(|error| translate_closed(error, &entry.lease, request.lease))?;
        let kept_back = kept_back.into_iter().map(|(it, since)| (it.name().to_owned(), since.0));
        Ok(api::AdvanceHoldsResponse { kept_back: kept_back.collect() })
    }

    pub async fn remove_holds(
        &self,
        caller: &Caller,
        request: api::RemoveHoldsRequest,
    ) -> Result<api::RemoveHoldsResponse> {
        let entry = self.find_lease(caller, request.lease).await?;
        let HoldSet { groups, names } = &mut *entry.lock_holds(request.sequence).await?;
        let mut removed = Vec::from_iter(groups.iter().map(|_| Vec::new()));
        for held in request.collections.iter().filter_map(|name| names.remove(name)) {
            removed[held.group_index].push(held.collection);
        }
        for (HoldGroup { watch, trailing_sources, .. }, removed) in groups.iter_mut().zip(&removed)
        {
            let sources = removed.iter().filter(|it| trailing_sources.remove(it).is_some());
            let sources = Vec::from_iter(sources.cloned());
            if let Some(watch) = watch.as_ref().filter(|_| !sources.is_empty()) {
                watch.remove_collections(&sources);
            }
        }
        // Each removal takes effect at its first poll, so none may wait for the result of another.
        let removals = groups.iter().zip(&removed).map(|(group, it)| group.hold.remove(it));
        let result = join_all(removals).await.into_iter().collect::<Result<()>>();
        result.map_err(|error| translate_closed(error, &entry.lease, request.lease))?;
        Ok(api::RemoveHoldsResponse {})
    }
}

fn describe_missing_hold(name: &str) -> Error {
    Error::new(ErrorKind::NotFound, format!("the lease has no hold on collection {name:?}"))
}
