//! Resolved collections, the cache of names, and requests that span partitions.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use jovial_proto::Refusal;
use jovial_proto::control::CollectionEntry;
use jovial_types::limits::MAX_MUTATION_COLLECTIONS;
use jovial_types::{CollectionId, CollectionKind, Error, ErrorKind, GroupId, Result, Timestamp};
use parking_lot::RwLock;
use tokio::time::Instant;

use crate::Client;
use crate::backoff::Backoff;
use crate::read::HandleHistory;
use crate::rename::ResolvedName;
use crate::transport::Failure;

/// A resolved collection. It is cheap to clone, and compares and hashes by id.
///
/// It follows the collection when that moves to another partition. It does not follow the name: a
/// collection that is dropped and created again has another id. After a rename, it acts as that of a
/// dropped collection, unless it [follows renames](Self::follow_renames).
///
/// A handle of a source also carries the [history version](Self::history_version) of the offsets and
/// future times that it has returned. Clones share that, and each lookup of a name gives a new handle.
#[derive(Clone)]
pub struct Collection {
    /// Outside `identity`, so that a pass over many handles has no cache miss for each.
    id: CollectionId,
    /// It was resolved by id.
    follows_renames: bool,
    identity: Arc<Identity>,
    /// `None` for a table without a history version.
    history: Option<Arc<HandleHistory>>,
}

struct Identity {
    name: Arc<str>,
    kind: CollectionKind,
    partition: AtomicU32,
    /// From the first description.
    unversioned_since: OnceLock<Timestamp>,
    resolved_name: ResolvedName,
}

impl Collection {
    #[cfg(test)]
    pub(crate) fn new(
        id: CollectionId,
        name: Arc<str>,
        kind: CollectionKind,
        partition: GroupId,
    ) -> Self {
        let (partition, unversioned_since, resolved_name) =
            (partition.0.into(), OnceLock::new(), ResolvedName::default());
        Self::from_identity(
            id,
            Identity { name, kind, partition, unversioned_since, resolved_name },
        )
    }

    fn from_entry(entry: &CollectionEntry) -> Self {
        let identity = Identity {
            name: entry.name.clone(),
            kind: entry.kind,
            partition: entry.partition.0.into(),
            unversioned_since: OnceLock::new(),
            resolved_name: ResolvedName::new(entry),
        };
        Self::from_identity(entry.id, identity)
    }

    fn from_identity(id: CollectionId, identity: Identity) -> Self {
        let history = (identity.kind == CollectionKind::Source).then(Arc::default);
        Self { id, follows_renames: false, identity: Arc::new(identity), history }
    }

    /// Returns a handle that stays valid when the collection is renamed, as one from a lookup by id
    /// does. It reads all of the collection's history, and its [`Self::name`] may be outdated.
    #[must_use]
    pub fn follow_renames(&self) -> Self {
        Self { follows_renames: true, ..self.clone() }
    }

    /// Undoes [`Self::follow_renames`]: returns a handle that is valid only while the collection has
    /// kept the [name](Self::name) that its lookup found.
    #[must_use]
    pub fn pin_name(&self) -> Self {
        Self { follows_renames: false, ..self.clone() }
    }

    /// Returns whether the handle stands for the collection under any name.
    pub fn follows_renames(&self) -> bool {
        self.follows_renames
    }

    pub(crate) fn resolved_name(&self) -> &ResolvedName {
        &self.identity.resolved_name
    }

    /// Returns this handle with what `other`, of the same collection, knows of its history.
    pub(crate) fn with_history_of(&self, other: &Self) -> Self {
        Self { history: other.history.clone(), ..self.clone() }
    }

    /// Returns the id, which is never reused.
    #[inline]
    pub fn id(&self) -> CollectionId {
        self.id
    }

    /// Returns `TENANT/NAME`.
    pub fn name(&self) -> &str {
        &self.identity.name
    }

    /// Returns how the collection is written.
    pub fn kind(&self) -> CollectionKind {
        self.identity.kind
    }

    /// Returns the last known partition.
    pub fn partition(&self) -> GroupId {
        GroupId(self.identity.partition.load(Ordering::Relaxed))
    }

    pub(crate) fn set_partition(&self, partition: GroupId) {
        self.identity.partition.store(partition.0, Ordering::Relaxed);
    }

    pub(crate) fn history(&self) -> Option<&HandleHistory> {
        self.history.as_deref()
    }

    pub(crate) fn with_history(&self, history: Option<HandleHistory>) -> Self {
        let (id, follows_renames, identity) =
            (self.id, self.follows_renames, self.identity.clone());
        Self { id, follows_renames, identity, history: history.map(Arc::new) }
    }

    pub(crate) fn get_unversioned_since(&self) -> Option<Timestamp> {
        Some(self.get_name_since().max(self.get_stored_unversioned_since()?))
    }

    /// Returns what the partition describes, which does not depend on the handle's name.
    pub(crate) fn get_stored_unversioned_since(&self) -> Option<Timestamp> {
        self.identity.unversioned_since.get().copied()
    }

    pub(crate) fn set_unversioned_since(&self, since: Timestamp) {
        self.identity.unversioned_since.get_or_init(|| since);
    }

    pub(crate) fn build_dropped_error(&self) -> Error {
        if self.resolved_name().is_superseded() && !self.follows_renames {
            return self.build_renamed_error();
        }
        Error::new(ErrorKind::NotFound, format!("collection {self} was dropped"))
    }

    fn require_kind(&self, kind: CollectionKind) -> Result<()> {
        let problem = match self.kind() {
            actual_kind if actual_kind == kind => return Ok(()),
            CollectionKind::Table => "is a table, so it is written by transactions",
            CollectionKind::Source => "is a source, so it is written through a write handle",
        };
        Err(Error::invalid(format!("collection {self} {problem}")))
    }
}

impl PartialEq for Collection {
    fn eq(&self, other: &Self) -> bool {
        self.id() == other.id()
    }
}

impl Eq for Collection {}

impl PartialOrd for Collection {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Collection {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        self.id().cmp(&other.id())
    }
}

impl Hash for Collection {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.id().hash(hasher);
    }
}

/// Formats as `TENANT/NAME`.
impl fmt::Display for Collection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl fmt::Debug for Collection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{self}#{}", self.id())
    }
}

/// The collections that this client has resolved and does not know to be dropped.
#[derive(Default)]
pub(crate) struct NameCache {
    names: RwLock<HashMap<Arc<str>, Collection>>,
    /// The drops that this client has finished. It changes only under the write lock of `names`.
    drop_count: AtomicU64,
}

/// The number of drops that the client had finished before it sent a request.
#[derive(Clone, Copy)]
pub(crate) struct CacheVersion(u64);

impl NameCache {
    pub fn get(&self, name: &str) -> Option<Collection> {
        self.names.read().get(name).map(|cached| cached.with_history_version(None))
    }

    pub fn get_version(&self) -> CacheVersion {
        CacheVersion(self.drop_count.load(Ordering::Relaxed))
    }

    /// Evicts `collections`, and keeps the answers to earlier requests from caching them again.
    pub fn record_drop(&self, collections: &[Collection]) {
        {
            let _names = self.names.write();
            self.drop_count.fetch_add(1, Ordering::Relaxed);
        }
        collections.iter().for_each(|collection| self.evict(collection));
    }

    /// Updates the cache from `entry`, whose request was sent at `version`, and returns its collection.
    pub fn adopt(&self, entry: &CollectionEntry, version: CacheVersion) -> Collection {
        let mut names = self.names.write();
        let cached = names.get(&entry.name);
        // Ids do not order the collections of a name after a rename. A stale one is refused and evicted.
        let is_newest =
            cached.is_none_or(|cached| cached.id() <= entry.id || entry.naming.is_some());
        let is_same = |it: &&Collection| {
            (it.id(), it.get_name_version()) == (entry.id, entry.get_name_version())
        };
        let collection =
            cached.filter(is_same).cloned().unwrap_or_else(|| Collection::from_entry(entry));
        collection.set_partition(entry.partition);
        if is_newest && (entry.is_dropped || entry.is_hidden || entry.get_pending_name().is_some())
        {
            names.remove(&entry.name);
        } else if is_newest && version.0 == self.get_version().0 {
            names.insert(entry.name.clone(), collection.clone());
        } else if is_newest && cached != Some(&collection) {
            // The entry may be outdated, but it shows that the cached predecessor is.
            names.remove(&entry.name);
        }
        collection.with_history_version(None)
    }

    pub fn evict(&self, collection: &Collection) {
        let mut names = self.names.write();
        if names.get(collection.name()) == Some(collection) {
            names.remove(collection.name());
        }
    }

    /// Evicts every name that is cached for `id`. It takes a pass over the cache.
    pub fn evict_id(&self, id: CollectionId) {
        self.names.write().retain(|_, cached| cached.id() != id);
    }

    /// Prepares the error of a request on `collections` for the caller. Evicts them if one does
    /// not exist, and puts their names where the store, which knows only ids, mentions them.
    pub fn interpret_error<'a>(
        &self,
        mut error: Error,
        collections: impl IntoIterator<Item = &'a Collection>,
    ) -> Error {
        let mut mention = find_mentioned_id(&error.message);
        for collection in collections {
            if error.kind == ErrorKind::NotFound {
                self.evict(collection);
            }
            if let Some((_, range)) = mention.take_if(|(id, _)| *id == collection.id()) {
                error.message.replace_range(range, collection.name());
            }
        }
        error
    }
}

/// Finds the first `collection ID` or `collection=ID`, and returns the id and its position.
fn find_mentioned_id(message: &str) -> Option<(CollectionId, Range<usize>)> {
    message.match_indices("collection").find_map(|(index, word)| {
        let start = index + word.len() + 1;
        let digits = message.get(start..)?.split([' ', ',', ':']).next()?;
        Some((CollectionId(digits.parse().ok()?), start..start + digits.len()))
    })
}

impl Client {
    /// Fails with `Invalid` unless `collection` has `kind`, or with `NotFound` if it was dropped
    /// too, since its name may now stand for a collection of that kind.
    pub(crate) async fn check_kind(
        &self,
        collection: &Collection,
        kind: CollectionKind,
    ) -> Result<()> {
        let Err(mismatch) = collection.require_kind(kind) else { return Ok(()) };
        match self.describe_live_collections(std::slice::from_ref(collection)).await {
            Err(error) if error.kind == ErrorKind::NotFound => Err(error),
            _ => Err(mismatch),
        }
    }

    /// Looks up `collections`, each of which its partition did not serve, and updates their
    /// placement. Returns for each whether it still exists.
    pub(crate) async fn relocate_collections(
        &self,
        collections: &[(&Collection, GroupId)],
        deadline: Instant,
    ) -> Result<Vec<bool>> {
        let ids: Vec<_> = collections.iter().map(|(collection, _)| collection.id()).collect();
        let entries = self.fetch_entries(&ids, deadline).await?;
        let update = |(&(collection, tried_partition), entry): (
            &(&Collection, GroupId),
            Option<CollectionEntry>,
        )| {
            entry.iter().for_each(|entry| collection.resolved_name().observe_entry(entry));
            if entry.as_ref().is_none_or(|entry| entry.is_dropped) || collection.has_lost_name() {
                self.shared.names.evict(collection);
            }
            entry.is_some_and(|entry| {
                collection.set_partition(entry.partition);
                // The partition removes a dropped collection before the catalog does. One that was
                // in a move may instead still be frozen.
                let may_be_frozen = entry.moving_to.is_some() || entry.move_count > 0;
                !entry.is_dropped
                    || may_be_frozen
                    || entry.partition != tried_partition
                    // The request may have been refused for its name version.
                    || entry.naming.is_some()
            })
        };
        Ok(collections.iter().zip(entries).map(update).collect())
    }

    /// Prepares the retry of a request for `collections` that was refused as `Moved`. Fails with
    /// `NotFound` if one of them no longer exists, or has lost its name.
    pub(crate) async fn follow_moves(
        &self,
        collections: &[(&Collection, GroupId)],
        backoff: &Backoff,
        deadline: Instant,
    ) -> Result<()> {
        self.follow_moves_at(collections, None, backoff, deadline).await
    }

    /// Like [`Self::follow_moves`], but accepts a name that was lost after `read_timestamp`.
    pub(crate) async fn follow_moves_at(
        &self,
        collections: &[(&Collection, GroupId)],
        read_timestamp: Option<Timestamp>,
        backoff: &Backoff,
        deadline: Instant,
    ) -> Result<()> {
        let exists = self.relocate_collections(collections, deadline).await?;
        if let Some(index) = exists.iter().position(|exists| !exists) {
            return Err(collections[index].0.build_dropped_error());
        }
        collections.iter().try_for_each(|(it, _)| it.check_name_at(read_timestamp))?;
        wait_unless_moved(collections, backoff, deadline).await
    }

    /// Calls `send` for each batch of a partition's `collections`, concurrently, with the indexes of its
    /// collections in increasing order. `send` returns a result for each index, or `None` if the
    /// partition does not serve it, in which case it is repeated at its new partition.
    ///
    /// Returns `None` for the collections that no longer exist. A failure on one partition does
    /// not cancel the requests to the others.
    pub(crate) async fn call_partitions<T, F>(
        &self,
        collections: &[Collection],
        deadline: Instant,
        send: impl Fn(GroupId, Vec<usize>) -> F,
    ) -> Result<Vec<Option<T>>>
    where
        F: Future<Output = Result<Vec<Option<T>>, Failure>>,
    {
        let mut results: Vec<_> = collections.iter().map(|_| None).collect();
        let mut remaining: Vec<_> = (0..collections.len()).collect();
        let backoff = Backoff::default();
        loop {
            let batches = split_into_batches(remaining, |index| collections[*index].partition());
            let sends: Vec<_> = batches
                .iter()
                .map(|(partition, indexes)| send(*partition, indexes.clone()))
                .collect();
            let responses = futures::future::join_all(sends).await;
            let (mut unserved_indexes, mut unserved) = (Vec::new(), Vec::new());
            for ((partition, indexes), response) in batches.into_iter().zip(responses) {
                let mut values = match response {
                    Err(Failure::Refused(Refusal::Moved { .. })) => Vec::new().into_iter(),
                    other => other
                        .map_err(|failure| {
                            self.shared.names.interpret_error(failure.into(), collections)
                        })?
                        .into_iter(),
                };
                for index in indexes {
                    results[index] = values.next().flatten();
                    if results[index].is_none() {
                        unserved_indexes.push(index);
                        unserved.push((&collections[index], partition));
                    }
                }
            }
            let exists = self.relocate_collections(&unserved, deadline).await?;
            let existing = unserved_indexes.into_iter().zip(unserved).zip(exists);
            (remaining, unserved) =
                existing.filter_map(|(pair, exists)| exists.then_some(pair)).unzip();
            if remaining.is_empty() {
                return Ok(results);
            }
            wait_unless_moved(&unserved, &backoff, deadline).await?;
            // Collections from several partitions may now share one.
            remaining.sort_unstable();
        }
    }
}

/// Backs off if the catalog still places every collection on the partition that refused it.
pub(crate) async fn wait_unless_moved(
    collections: &[(&Collection, GroupId)],
    backoff: &Backoff,
    deadline: Instant,
) -> Result<()> {
    if collections.iter().any(|(collection, tried)| collection.partition() != *tried) {
        return Ok(());
    }
    backoff.wait_within(deadline, "a collection is being moved, created or renamed").await
}

/// Fails with `NotFound` at the first of `collections` that has no result.
pub(crate) fn require_all<T>(
    collections: &[Collection],
    results: Vec<Option<T>>,
) -> Result<Vec<T>> {
    let pairs = collections.iter().zip(results);
    pairs
        .map(|(collection, result)| result.ok_or_else(|| collection.build_dropped_error()))
        .collect()
}

/// Groups `items` by partition, in order, into batches that fit in one mutation.
fn split_into_batches<T: Clone>(
    items: Vec<T>,
    get_partition: impl Fn(&T) -> GroupId,
) -> Vec<(GroupId, Vec<T>)> {
    let mut batches = Vec::new();
    for (partition, items) in group_by_partition(items, get_partition) {
        batches.extend(
            items.chunks(MAX_MUTATION_COLLECTIONS).map(|batch| (partition, batch.to_vec())),
        );
    }
    batches
}

/// Keeps the order of `items` within each partition.
pub(crate) fn group_by_partition<T>(
    items: impl IntoIterator<Item = T>,
    get_partition: impl Fn(&T) -> GroupId,
) -> BTreeMap<GroupId, Vec<T>> {
    let mut batches = BTreeMap::<_, Vec<_>>::new();
    for item in items {
        batches.entry(get_partition(&item)).or_default().push(item);
    }
    batches
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn split_partition_above_mutation_limit() {
        let indexes = Vec::from_iter(0..2 * MAX_MUTATION_COLLECTIONS + 1);
        let batches = split_into_batches(indexes, |index| GroupId(2 + *index as u32 % 2));
        let sizes = batches.iter().map(|(partition, batch)| (partition.0, batch.len()));
        assert!(sizes.eq([(2, MAX_MUTATION_COLLECTIONS), (2, 1), (3, MAX_MUTATION_COLLECTIONS)]));
    }

    #[test]
    fn replace_mentioned_id_with_name() {
        let table =
            Collection::new(CollectionId(7), "a/b".into(), CollectionKind::Table, GroupId(2));
        for (message, expected) in [
            ("collection 7 is compacted: since=7", "collection a/b is compacted: since=7"),
            ("no such collection: collection=7", "no such collection: collection=a/b"),
            ("collection 71 was dropped", "collection 71 was dropped"),
            ("collection 7/x was dropped", "collection 7/x was dropped"),
            ("collection", "collection"),
        ] {
            let error = NameCache::default().interpret_error(Error::invalid(message), [&table]);
            assert_eq!(error.message, expected);
        }
    }
}
