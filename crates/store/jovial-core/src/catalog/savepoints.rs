//! Savepoints: named holds that belong to no process. A partition sees only the lowest one on each
//! collection, as `CollectionEntry::savepoint_since`.
//!
//! A client creates or advances one under an exact hold at the new timestamp, and only once every
//! source has passed that timestamp. So no later append can leave a gap there.
//!
//! A *scoped* one names no collections, and reaches the partitions as `ScopedSinces`.
//!
//! They age by the leaders' monotonic clocks, so a step of a wall clock or an outage expires none.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use jovial_proto::control::{
    CollectionEntry, EventKind, MAX_CATALOG_BATCH, MAX_LISTED_ENTRIES, MAX_SAVEPOINT_TTL,
    SavepointEntry, split_collection_name, validate_name,
};
use jovial_types::{CollectionId, Error, ErrorKind, Result, Timestamp};
use serde::{Deserialize, Serialize};

use super::CatalogState;
use super::state::Change;
use crate::partition::ScopedSinces;

const MAX_SAVEPOINTS: usize = 16_384;
/// The most collections of all savepoints together.
const MAX_SAVEPOINT_COLLECTIONS: usize = 1 << 20;
/// The savepoints whose names start with one `TENANT/` get one part in this many of both limits.
const TENANT_SHARE_DIVISOR: usize = 16;
const MAX_SCOPE_COUNT: usize = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Savepoints(BTreeMap<String, SavepointEntry>);

impl Savepoints {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Iterates in order of name over those above `after` whose names start with `prefix`.
    fn iter_after<'a>(
        &'a self,
        prefix: &'a str,
        after: &str,
    ) -> impl Iterator<Item = &'a SavepointEntry> + use<'a> {
        let start = if after < prefix { Bound::Included(prefix) } else { Bound::Excluded(after) };
        let savepoints = self.0.range::<str, _>((start, Bound::Unbounded));
        savepoints.map(|(_, it)| it).take_while(move |it| it.name.starts_with(prefix))
    }

    fn check_name_is_free(&self, name: &str) -> Result<()> {
        if self.0.contains_key(name) {
            let message = format!("savepoint exists: name={name:?}");
            return Err(Error::new(ErrorKind::AlreadyExists, message));
        }
        Ok(())
    }

    fn compute_scoped_sinces(&self) -> ScopedSinces {
        let mut sinces = BTreeMap::<_, Timestamp>::new();
        for SavepointEntry { scopes, since, .. } in self.0.values() {
            for scope in scopes {
                let lowest = sinces.entry(scope.as_str().into()).or_insert(*since);
                *lowest = (*lowest).min(*since);
            }
        }
        ScopedSinces(sinces)
    }

    fn check_capacity(&self, name: &str, added_count: usize) -> Result<()> {
        let tenant_prefix = name.find('/').map(|index| (&name[..=index], TENANT_SHARE_DIVISOR));
        for (prefix, divisor) in tenant_prefix.into_iter().chain([("", 1)]) {
            let sizes = Vec::from_iter(self.iter_after(prefix, "").map(|it| it.collections.len()));
            let counts = (sizes.len() + 1, sizes.iter().sum::<usize>() + added_count);
            let limits = (MAX_SAVEPOINTS / divisor, MAX_SAVEPOINT_COLLECTIONS / divisor);
            if counts.0 > limits.0 || counts.1 > limits.1 {
                return Err(Error::invalid(format!(
                    "too many savepoints: prefix={prefix:?}, savepoint_count={}, limit={}, \
                     collection_count={}, limit={}",
                    counts.0, limits.0, counts.1, limits.1
                )));
            }
        }
        Ok(())
    }

    /// Ends a page at `limit` savepoints, or once it has a batch of collections.
    pub fn list_page(&self, prefix: &str, after: &str, limit: u32) -> Vec<SavepointEntry> {
        let mut collection_count = 0;
        let fits = |savepoint: &&SavepointEntry| {
            let is_below_limit = collection_count < MAX_CATALOG_BATCH;
            collection_count += savepoint.collections.len();
            is_below_limit
        };
        let limit = (limit as usize).clamp(1, MAX_LISTED_ENTRIES);
        self.iter_after(prefix, after).take(limit).take_while(fits).cloned().collect()
    }

    /// Removes `ids` from every savepoint. Drops those that become empty, and those whose names
    /// start with `prefix`. Keeps the scoped ones, since a backup has yet to save what they hold.
    pub fn remove_collections(&mut self, prefix: &str, ids: &BTreeSet<CollectionId>) {
        self.0.retain(|name, SavepointEntry { collections, history_versions, scopes, .. }| {
            let pairs = collections.iter().copied().zip(history_versions.iter().copied());
            (*collections, *history_versions) = pairs.filter(|(id, _)| !ids.contains(id)).unzip();
            !scopes.is_empty() || (!collections.is_empty() && !name.starts_with(prefix))
        });
    }

    /// They go on holding, since their owners may still need that history.
    pub fn mark_outdated(&mut self) {
        self.0.values_mut().for_each(|savepoint| savepoint.is_outdated = true);
    }
}

pub(super) fn validate_savepoint(name: &str, ttl: Option<Duration>) -> Result<()> {
    match name.contains('/') {
        true => split_collection_name(name).map(drop)?,
        false => validate_name("savepoint", name)?,
    }
    match ttl.filter(|ttl| ttl.is_zero() || *ttl > MAX_SAVEPOINT_TTL) {
        None => Ok(()),
        Some(ttl) => Err(Error::invalid(format!(
            "a savepoint's time to live must be above 0 and at most {} days: ttl={ttl:?}",
            MAX_SAVEPOINT_TTL.as_secs() / (24 * 3600)
        ))),
    }
}

pub(super) fn validate_scopes(name: &str, scopes: &[String]) -> Result<()> {
    if name.contains('/') || !(1..=MAX_SCOPE_COUNT).contains(&scopes.len()) {
        return Err(Error::invalid(format!(
            "a scoped savepoint has a name without a slash, and 1 to {MAX_SCOPE_COUNT} scopes: \
             scope_count={}",
            scopes.len()
        )));
    }
    scopes.iter().filter(|scope| !scope.is_empty()).try_for_each(|scope| {
        match scope.split_once('/') {
            Some((tenant, "")) => validate_name("tenant", tenant),
            _ => split_collection_name(scope).map(drop),
        }
    })
}

fn create_missing_error(name: &str) -> Error {
    let message = format!("savepoint does not exist or has expired: name={name:?}");
    Error::new(ErrorKind::NotFound, message)
}

fn build_empty_savepoint(name: &str, since: Timestamp, ttl: Duration) -> SavepointEntry {
    SavepointEntry {
        name: name.to_owned(),
        collections: Vec::new(),
        history_versions: Vec::new(),
        since,
        ttl,
        remaining_ttl: ttl,
        is_outdated: false,
        scopes: Vec::new(),
    }
}

impl CatalogState {
    pub(super) fn create_savepoint(
        &mut self,
        name: &str,
        collections: &[CollectionId],
        history_versions: &[u64],
        since: Timestamp,
        ttl: Duration,
    ) -> Result<Change> {
        self.savepoints.check_name_is_free(name)?;
        if collections.is_empty()
            || !collections.is_sorted_by(|left, right| left < right)
            || collections.len() != history_versions.len()
        {
            return Err(Error::invalid(format!(
                "a savepoint needs at least one collection, in order of id and each with its history \
                 version: collection_count={}, history_version_count={}",
                collections.len(),
                history_versions.len()
            )));
        }
        collections.iter().try_for_each(|id| self.check_savepoint_collection(name, *id))?;
        self.insert_savepoint(SavepointEntry {
            collections: collections.to_vec(),
            history_versions: history_versions.to_vec(),
            ..build_empty_savepoint(name, since, ttl)
        })
    }

    pub(super) fn create_scoped_savepoint(
        &mut self,
        name: &str,
        scopes: &[String],
        since: Timestamp,
        ttl: Duration,
    ) -> Result<Change> {
        self.savepoints.check_name_is_free(name)?;
        let scopes = scopes.to_vec();
        self.insert_savepoint(SavepointEntry { scopes, ..build_empty_savepoint(name, since, ttl) })
    }

    fn insert_savepoint(&mut self, savepoint: SavepointEntry) -> Result<Change> {
        let SavepointEntry { name, collections, since, ttl, .. } = savepoint.clone();
        self.savepoints.check_capacity(&name, collections.len())?;
        let message = format!("created savepoint {name:?}: since={since}, ttl={ttl:?}");
        self.savepoints.0.insert(name, savepoint);
        Ok(self.plan_savepoint_sinces(&collections, vec![message]))
    }

    /// The error does not name the collection, which the caller may not be allowed to see.
    fn check_savepoint_collection(&self, name: &str, id: CollectionId) -> Result<()> {
        let entry = self.view.get_collection(id).filter(|it| !it.is_dropped && !it.is_hidden);
        let entry = entry.ok_or_else(|| {
            Error::new(ErrorKind::NotFound, format!("no such collection: collection={id}"))
        })?;
        if name.find('/').is_some_and(|index| !entry.name.starts_with(&name[..=index])) {
            return Err(Error::invalid(format!(
                "a savepoint named TENANT/NAME holds only that tenant's collections, so choose a \
                 name without a slash: name={name:?}, collection={id}"
            )));
        }
        Ok(())
    }

    pub(super) fn advance_savepoint(
        &mut self,
        name: &str,
        collections: &[CollectionId],
        since: Timestamp,
        ttl: Option<Duration>,
    ) -> Result<Change> {
        let savepoint =
            self.savepoints.0.get_mut(name).ok_or_else(|| create_missing_error(name))?;
        if savepoint.collections != collections {
            let message = format!("the savepoint now has other collections: name={name:?}");
            return Err(Error::new(ErrorKind::Conflict, message));
        }
        if since < savepoint.since {
            return Err(Error::invalid(format!(
                "a savepoint cannot move back: name={name:?}, since={}, requested_since={since}",
                savepoint.since
            )));
        }
        savepoint.ttl = ttl.unwrap_or(savepoint.ttl);
        (savepoint.since, savepoint.remaining_ttl) = (since, savepoint.ttl);
        // The owner of a scoped one must learn that collections may be missing, so it creates it again.
        savepoint.is_outdated &= !savepoint.scopes.is_empty();
        Ok(self.plan_savepoint_sinces(collections, Vec::new()))
    }

    pub(super) fn drop_savepoint(&mut self, name: &str) -> Result<Change> {
        let savepoint = self.savepoints.0.remove(name).ok_or_else(|| create_missing_error(name))?;
        let message = format!("dropped savepoint {name:?}");
        Ok(self.plan_savepoint_sinces(&savepoint.collections, vec![message]))
    }

    pub(super) fn age_savepoints(&mut self, elapsed: Duration) -> Change {
        let (mut collections, mut messages) = (Vec::new(), Vec::new());
        self.savepoints.0.retain(|name, savepoint| {
            savepoint.remaining_ttl = savepoint.remaining_ttl.saturating_sub(elapsed);
            if savepoint.remaining_ttl.is_zero() {
                collections.append(&mut savepoint.collections);
                messages.push(format!("savepoint {name:?} expired: ttl={:?}", savepoint.ttl));
            }
            !savepoint.remaining_ttl.is_zero()
        });
        self.plan_savepoint_sinces(&collections, messages)
    }

    /// Brings the `savepoint_since` of `collections`, and the scoped sinces, in line with the savepoints.
    fn plan_savepoint_sinces(&self, collections: &[CollectionId], messages: Vec<String>) -> Change {
        let mut sinces = BTreeMap::from_iter(collections.iter().map(|id| (*id, None::<Timestamp>)));
        for SavepointEntry { collections, since, .. } in self.savepoints.0.values() {
            let lower = |lowest: &mut Option<Timestamp>| {
                *lowest = Some(lowest.map_or(*since, |lowest| lowest.min(*since)));
            };
            // Iterates over the shorter list, and searches the longer one.
            if collections.len() < sinces.len() {
                collections.iter().for_each(|id| sinces.get_mut(id).map_or((), lower));
            } else {
                let shared =
                    sinces.iter_mut().filter(|(id, _)| collections.binary_search(id).is_ok());
                shared.for_each(|(_, lowest)| lower(lowest));
            }
        }
        let mut change = Change::default();
        change.delta.collections.extend(sinces.into_iter().filter_map(|(id, savepoint_since)| {
            let entry = self.view.get_collection(id)?;
            (entry.savepoint_since != savepoint_since)
                .then(|| CollectionEntry { savepoint_since, ..entry.clone() })
        }));
        let scoped_sinces = self.savepoints.compute_scoped_sinces();
        if scoped_sinces != *self.view.scoped_sinces().cloned().unwrap_or_default() {
            change.delta.scoped_sinces = Some(Arc::new(scoped_sinces));
        }
        change.events.extend(messages.into_iter().map(|message| (EventKind::Savepoint, message)));
        change
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_savepoints(names: impl Iterator<Item = String>, collection_count: u32) -> Savepoints {
        let build_entry = |name: String| SavepointEntry {
            collections: (0..collection_count).map(CollectionId).collect(),
            ..build_empty_savepoint(&name, Timestamp::MIN, Duration::MAX)
        };
        Savepoints(names.map(|name| (name.clone(), build_entry(name))).collect())
    }

    #[test]
    fn limit_the_savepoints_of_each_tenant_and_of_the_cluster() {
        let tenant = build_savepoints((0..1024).map(|index| format!("a/{index}")), 1);
        assert!(tenant.check_capacity("a/next", 1).is_err());
        assert!(tenant.check_capacity("ab/next", 65_536).is_ok());
        assert!(tenant.check_capacity("ab/next", 65_537).is_err());
        let cluster = build_savepoints((0..MAX_SAVEPOINTS).map(|index| index.to_string()), 1);
        assert!(cluster.check_capacity("a/next", 1).is_err());
    }

    #[test]
    fn end_a_page_at_a_batch_of_collections() {
        let names = ["a/1", "b/1", "b/2", "b/3", "c/1"].map(String::from);
        let savepoints = build_savepoints(names.into_iter(), 10_000);
        let list_names = |after| {
            Vec::from_iter(
                savepoints.list_page("b/", after, u32::MAX).into_iter().map(|it| it.name),
            )
        };
        assert_eq!(list_names(""), ["b/1", "b/2"]);
        assert_eq!(list_names("b/2"), ["b/3"]);
        assert!(list_names("b/3").is_empty());
    }
}
