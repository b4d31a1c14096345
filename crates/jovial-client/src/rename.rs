//! Renaming and swapping collections, and what a handle knows of its name.
//!
//! Each read and write carries the name version of its handle, and a partition refuses any other as it
//! refuses a collection that has moved. The lookup that follows tells the handle of the rename. A handle
//! that was resolved by name then acts as that of a dropped collection, and one by id goes on.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use jovial_proto::control::{
    CatalogMutation, CollectionEntry, ControlResponse, split_collection_name,
};
use jovial_proto::data::CollectionDescription;
use jovial_types::{CollectionKind, Error, ErrorKind, Result, Timestamp};

use crate::backoff::Backoff;
use crate::catalog::mark_partial;
use crate::transport::extract_response;
use crate::{Client, Collection};

/// The end of the message of a `NotFound` that a rename has caused, here and in the catalog.
const RENAMED_SUFFIX: &str = " was renamed";

/// Returns whether a rename has caused `error`. The call has had no effect, and the name may now stand
/// for another collection.
pub fn is_rename_error(error: &Error) -> bool {
    error.kind == ErrorKind::NotFound && error.message.ends_with(RENAMED_SUFFIX)
}

/// The name under which a collection was resolved.
#[derive(Debug, Default)]
pub(crate) struct ResolvedName {
    version: u64,
    /// Below this, another collection may have answered for the name.
    since: Timestamp,
    /// The name version that the latest lookup has found. A forced recovery can lower it.
    latest_version: AtomicU64,
    /// A rename has ended since the name was resolved.
    is_lost: AtomicBool,
    /// Once `is_lost`, a timestamp through which the collection is known to have had the name, or 0.
    kept_through: AtomicU64,
}

impl ResolvedName {
    pub fn new(entry: &CollectionEntry) -> Self {
        let Some(naming) = &entry.naming else { return Self::default() };
        let is_pending = entry.get_pending_name().is_some();
        Self {
            version: if is_pending { naming.former_version } else { naming.version },
            since: if naming.is_reused { naming.renamed_at.next() } else { Timestamp::MIN },
            latest_version: naming.version.into(),
            ..Self::default()
        }
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    /// Returns whether another collection may have had the name before a rename.
    pub fn is_reused(&self) -> bool {
        self.since > Timestamp::MIN
    }

    /// Returns whether a rename is known to have begun, or to have been lost, since the name was resolved.
    pub fn is_superseded(&self) -> bool {
        self.latest_version.load(Ordering::Relaxed) != self.version
    }

    /// Returns the name version below which a partition has yet to follow the catalog.
    pub fn get_min_version(&self) -> u64 {
        self.version.min(self.latest_version.load(Ordering::Relaxed))
    }

    /// Learns of the renames that `entry` shows.
    pub fn observe_entry(&self, entry: &CollectionEntry) {
        self.latest_version.store(entry.get_name_version(), Ordering::Relaxed);
        // A forced recovery has lost the rename that gave the name.
        if entry.get_name_version() < self.version {
            self.is_lost.store(true, Ordering::Release);
        }
        let Some(naming) = entry.naming.as_ref().filter(|it| it.version > self.version) else {
            return;
        };
        if let Some(end) = naming.find_name_end(self.version) {
            self.kept_through.store(end.0, Ordering::Relaxed);
        }
        if entry.get_pending_name().is_none() || naming.former_version > self.version {
            self.is_lost.store(true, Ordering::Release);
        }
    }
}

impl Collection {
    /// Returns the name version that requests carry. It is 0 until the first rename, and is higher for a
    /// collection whose latest rename was later.
    pub fn get_name_version(&self) -> u64 {
        let name = self.resolved_name();
        if self.follows_renames() {
            name.latest_version.load(Ordering::Relaxed)
        } else {
            name.version
        }
    }

    /// Returns the name version for a read at `timestamp`, which may precede a rename.
    pub(crate) fn get_name_version_at(&self, timestamp: Option<Timestamp>) -> u64 {
        match self.had_name_at(timestamp) {
            true => self.resolved_name().latest_version.load(Ordering::Relaxed),
            false => self.get_name_version(),
        }
    }

    fn had_name_at(&self, timestamp: Option<Timestamp>) -> bool {
        let last = Timestamp(self.resolved_name().kept_through.load(Ordering::Relaxed));
        timestamp.is_some_and(|it| (Timestamp::TIMELINE_START..=last).contains(&it))
    }

    /// Returns whether the handle is known to stand for a name that its collection no longer has.
    pub(crate) fn has_lost_name(&self) -> bool {
        !self.follows_renames() && self.resolved_name().is_lost.load(Ordering::Acquire)
    }

    /// Returns whether a lookup has found that the collection was ever renamed.
    pub(crate) fn has_been_renamed(&self) -> bool {
        self.resolved_name().latest_version.load(Ordering::Relaxed) > 0
    }

    /// Fails with `NotFound` if the handle has lost its name, unless that was after `timestamp`.
    pub(crate) fn check_name_at(&self, timestamp: Option<Timestamp>) -> Result<()> {
        match self.has_lost_name() && !self.had_name_at(timestamp) {
            true => Err(self.build_renamed_error()),
            false => Ok(()),
        }
    }

    pub(crate) fn build_renamed_error(&self) -> Error {
        Error::new(ErrorKind::NotFound, format!("collection {self}{RENAMED_SUFFIX}"))
    }

    /// Returns the time below which another collection may have had this handle's name before a rename,
    /// or `Timestamp::MIN`.
    pub fn get_name_since(&self) -> Timestamp {
        if self.follows_renames() { Timestamp::MIN } else { self.resolved_name().since }
    }

    /// Fails with `Compacted` if another collection may have had the name at `timestamp`, and the handle
    /// has no history version to tell the two apart.
    pub(crate) fn check_name_since(&self, timestamp: Timestamp) -> Result<()> {
        let since = self.get_name_since();
        if timestamp >= since || self.history_version().is_some() {
            return Ok(());
        }
        let message = format!(
            "another collection may have had the name {self} before a rename, so an earlier time needs \
             the history version: timestamp={timestamp}, named_since={since}"
        );
        Err(Error::new(ErrorKind::Compacted, message))
    }

    /// Returns whether the handle is from before a rename that `other`, of the same collection, follows.
    pub(crate) fn has_earlier_name_than(&self, other: &Self) -> bool {
        !self.follows_renames() && self.resolved_name().version < other.resolved_name().version
    }

    /// Returns whether another collection may have answered for this handle's name at `timestamp`. None
    /// has at the positions of a source that always need its history version, such as offsets. A source
    /// must have been described.
    pub(crate) fn is_before_name(&self, timestamp: Timestamp) -> bool {
        timestamp < self.get_name_since()
            && (self.kind() == CollectionKind::Table
                || self.get_stored_unversioned_since().is_none_or(|since| timestamp >= since))
    }

    /// Makes `description`, which is that of the collection, the one of this handle's name.
    pub(crate) fn apply_name(&self, description: &mut CollectionDescription) {
        self.resolved_name().latest_version.fetch_max(description.name_version, Ordering::Relaxed);
        let since = self.get_name_since();
        description.unversioned_since = description.unversioned_since.max(since);
        description.is_replacement |= since > Timestamp::MIN;
        description.is_dropped |=
            !self.follows_renames() && description.name_version != self.resolved_name().version;
    }
}

impl Client {
    /// Gives `collection` the name `TENANT/NAME`, which must be free and of the same tenant. Its data,
    /// metadata, holds, savepoints and dependent views stay with it.
    ///
    /// Every handle that was resolved by the former name, in any process, then fails with `NotFound` as
    /// after a drop, and the write handle of a source is fenced. A handle by id
    /// [follows the collection](Collection::follow_renames). After `Indeterminate`, the rename may still
    /// complete by itself.
    pub async fn rename_collection(&self, collection: &Collection, name: &str) -> Result<()> {
        split_collection_name(name)?;
        let mutation =
            CatalogMutation::RenameCollection { collection: collection.id(), name: name.into() };
        self.change_names(mutation, std::slice::from_ref(collection)).await
    }

    /// Exchanges the names of two collections of one tenant, atomically. See [`Self::rename_collection`].
    pub async fn swap_collections(&self, first: &Collection, second: &Collection) -> Result<()> {
        let mutation = CatalogMutation::SwapCollections(vec![first.id(), second.id()]);
        self.change_names(mutation, &[first.clone(), second.clone()]).await
    }

    async fn change_names(
        &self,
        mutation: CatalogMutation,
        collections: &[Collection],
    ) -> Result<()> {
        let (ids, deadline) = (mutation.get_collection_ids().to_vec(), self.get_deadline());
        let change = async {
            let response = self.mutate_catalog(mutation, collections, deadline).await?;
            let (version, mut entries) = extract_response!(response,
                ControlResponse::Collections { version, collections, .. } => (version, collections))?;
            let is_pending = |entry: &CollectionEntry| {
                entry.get_pending_name().is_some() && entry.get_name_version() <= version
            };
            let backoff = Backoff::default();
            while entries.iter().flatten().any(is_pending) {
                let cause = "a partition has not applied the rename, which completes once it has";
                backoff.wait_within(deadline, cause).await.map_err(mark_partial)?;
                entries = self.fetch_entries(&ids, deadline).await.map_err(mark_partial)?;
            }
            // Only the drop of the tenant, or a forced recovery, drops a collection during its rename.
            let is_interrupted = |entry: &&CollectionEntry| {
                let naming = entry.naming.as_ref();
                naming.is_some_and(|it| it.pending_name.is_some() && it.version <= version)
            };
            match entries.iter().flatten().find(is_interrupted) {
                None => Ok(()),
                Some(entry) => {
                    let message =
                        format!("collection {} was dropped during its rename", entry.name);
                    Err(Error::new(ErrorKind::Indeterminate, message))
                }
            }
        };
        let result = change.await;
        self.shared.names.record_drop(collections);
        result.map_err(|error| self.shared.names.interpret_error(error, collections))
    }

    /// Fails with `NotFound` if one of `collections` has lost the name by which it was resolved. It asks
    /// only the catalog.
    pub async fn check_names(&self, collections: &[Collection]) -> Result<()> {
        let ids = Vec::from_iter(collections.iter().map(Collection::id));
        for (collection, entry) in collections.iter().zip(self.get_catalog_entries(&ids).await?) {
            if !collection.follows_renames()
                && entry.is_some_and(|it| it.get_name_version() != collection.get_name_version())
            {
                let error = collection.build_renamed_error();
                return Err(self.shared.names.interpret_error(error, collections));
            }
        }
        Ok(())
    }
}
