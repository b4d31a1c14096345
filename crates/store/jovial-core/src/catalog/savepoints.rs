//! Savepoints: named holds that belong to no process. A partition sees only the lowest one on each
//! collection, as `CollectionEntry::savepoint_since`.
//!
//! A client creates or advances one under an exact hold at the new timestamp, and only once every
//! source has passed that timestamp. So no later append can leave a gap there.
//!
//! A *scoped* one names no collections, and reaches the partitions as `ScopedSinces`.
//!
//! They age by the leaders' monotonic clocks, so a step of a wall clock or an outage expires none.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use jovial_proto::control::{
    CollectionEntry, EventKind, MAX_SAVEPOINT_TTL, SavepointEntry, split_collection_name,
    validate_name,
};
use jovial_types::{CollectionId, Error, ErrorKind, Result, Timestamp};

use super::CatalogState;
use super::state::Change;

const MAX_SCOPE_COUNT: usize = 8;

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

pub(super) fn build_empty_savepoint(name: &str, since: Timestamp, ttl: Duration) -> SavepointEntry {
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
        self.check_savepoint_name_is_free(name)?;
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
        self.check_savepoint_name_is_free(name)?;
        let scopes = scopes.to_vec();
        self.insert_savepoint(SavepointEntry { scopes, ..build_empty_savepoint(name, since, ttl) })
    }

    fn check_savepoint_name_is_free(&self, name: &str) -> Result<()> {
        if self.savepoints.contains(name) {
            let message = format!("savepoint exists: name={name:?}");
            return Err(Error::new(ErrorKind::AlreadyExists, message));
        }
        Ok(())
    }

    fn insert_savepoint(&mut self, savepoint: SavepointEntry) -> Result<Change> {
        let SavepointEntry { name, collections, since, ttl, .. } = savepoint.clone();
        self.savepoints.check_capacity(&name, collections.len())?;
        let message = format!("created savepoint {name:?}: since={since}, ttl={ttl:?}");
        self.savepoints.insert(savepoint);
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
        let mut savepoint = self.savepoints.get(name).ok_or_else(|| create_missing_error(name))?;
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
        self.savepoints.insert(savepoint);
        Ok(self.plan_savepoint_sinces(collections, Vec::new()))
    }

    pub(super) fn drop_savepoint(&mut self, name: &str) -> Result<Change> {
        let savepoint = self.savepoints.remove(name).ok_or_else(|| create_missing_error(name))?;
        let message = format!("dropped savepoint {name:?}");
        Ok(self.plan_savepoint_sinces(&savepoint.collections, vec![message]))
    }

    pub(super) fn age_savepoints(&mut self, elapsed: Duration) -> Change {
        let (mut collections, mut messages) = (Vec::new(), Vec::new());
        for SavepointEntry { name, collections: held, ttl, .. } in
            self.savepoints.remove_expired(elapsed)
        {
            collections.extend(held);
            messages.push(format!("savepoint {name:?} expired: ttl={ttl:?}"));
        }
        self.plan_savepoint_sinces(&collections, messages)
    }

    /// Brings the `savepoint_since` of `collections`, and the scoped sinces, in line with the savepoints.
    fn plan_savepoint_sinces(&self, collections: &[CollectionId], messages: Vec<String>) -> Change {
        let (mut change, ids) = (Change::default(), BTreeSet::from_iter(collections));
        change.delta.collections.extend(ids.into_iter().filter_map(|&id| {
            let entry = self.view.get_collection(id)?;
            let savepoint_since = self.savepoints.find_lowest_since(id);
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
