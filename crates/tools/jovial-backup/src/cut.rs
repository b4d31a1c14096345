//! Chooses the timestamp of a backup, and the collections and metadata as of that timestamp.
//!
//! A dropped collection is deleted unless it is held, and metadata has only a short history. So an
//! attempt picks a timestamp and then checks that nothing of that time is already gone:
//!
//! 1. The catalog's change feed names every collection created since the previous attempt, even one
//!    that is dropped by now. Each must still accept a hold at or below the timestamp.
//! 2. Each partition must still know the metadata of the timestamp when it describes a collection.
//! 3. No restore that the catalog has published may be stamped above it, since another partition may have
//!    stamped a part of that restore earlier.
//!
//! Holds carry over to the next attempt. So do the collections that failed the second check: that
//! attempt describes them first. After a failure of
//! the first check, the store defers its deletions for longer than an attempt takes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use jovial_client::limits::MAX_DELETION_DELAY;
use jovial_client::{
    Collection, CollectionDescription, CollectionId, CollectionKind, Error, ErrorKind, HoldMode,
    Lease, ReadHold, Result, Timestamp,
};
use jovial_proto::control::CollectionEntry;
use jovial_reconciler::SYSTEM_TENANT;
use tokio::time::Instant;

use crate::names::{LaterNames, PendingRenames};
use crate::publication::RestoredCollection;

/// The table with the definitions of all views.
pub(crate) const VIEWS_TABLE_NAME: &str = "system/views";
/// How long attempts go on, unless the client's timeout is longer.
const MIN_TIMEOUT: Duration = Duration::from_secs(120);
const MIN_DELETION_DELAY: Duration = Duration::from_secs(1);

/// A timestamp, with the collections that existed then, in order of name.
pub(crate) struct Cut {
    pub timestamp: Timestamp,
    pub collections: Vec<(Collection, CollectionDescription)>,
    /// The name of each of `collections` at `timestamp`, which its handle may not have.
    pub names: BTreeMap<CollectionId, Arc<str>>,
    pub hold: ReadHold,
}

struct CutBuilder<'a> {
    lease: &'a Lease,
    tenant: Option<&'a str>,
    /// `held` has every collection of this catalog version, and the dropped ones that it had before.
    catalog_version: u64,
    pending_renames: PendingRenames,
    held: BTreeMap<CollectionId, Collection>,
    /// The name in the first entry of each collection, and the later ones.
    names: BTreeMap<CollectionId, (Arc<str>, LaterNames)>,
    hold: ReadHold,
    /// The collections whose metadata has made an attempt fail.
    contended: BTreeSet<Collection>,
}

/// Returns a cut of `tenant`, or of every tenant, at or above every acknowledged commit.
pub(crate) async fn choose_cut(lease: &Lease, tenant: Option<&str>) -> Result<Cut> {
    let timeout = lease.client().timeout().max(MIN_TIMEOUT);
    let deadline = Instant::now() + timeout;
    let hold = lease.create_backup_hold();
    let (catalog_version, pending_renames, held, names, contended) = Default::default();
    let mut builder = CutBuilder {
        lease,
        tenant,
        catalog_version,
        pending_renames,
        held,
        names,
        hold,
        contended,
    };
    builder.hold_listed_collections().await?;
    while Instant::now() < deadline {
        if let Some((timestamp, collections)) = builder.attempt_cut().await? {
            let included: BTreeSet<_> = collections.iter().map(|(it, _)| it.id()).collect();
            let get_name = |id: &CollectionId| (*id, builder.get_name(*id, timestamp).clone());
            let names = included.iter().map(get_name).collect();
            builder.held.retain(|id, _| !included.contains(id));
            builder.hold.remove(&Vec::from_iter(builder.held.into_values())).await?;
            return Ok(Cut { timestamp, collections, names, hold: builder.hold });
        }
    }
    let message = format!(
        "collections or their metadata change faster than this client can read them; \
         run the backup nearer to the store: timeout={timeout:?}"
    );
    Err(Error::new(ErrorKind::Unavailable, message))
}

/// Returns false for the system tables whose rows mean nothing in another cluster.
pub(crate) fn is_backed_up(name: &str) -> bool {
    !is_unknown_to_previous_release(name)
        && !matches!(name.split_once('/'), Some((SYSTEM_TENANT, name))
        if matches!(name, "views" | "idempotency" | "restores") || name.starts_with("assignments.") || name.starts_with("replicas."))
}

/// Returns true for those of such tables that release 0.6.0 saves, so that a restore has to leave them out.
pub(crate) fn is_unknown_to_previous_release(name: &str) -> bool {
    matches!(
        name.split_once('/'),
        Some((SYSTEM_TENANT, "copies" | "restored_tenants" | "restore_records"))
    )
}

/// Adds those of `sinces` that still exist to `hold`, and returns them.
pub(crate) async fn add_existing_holds(
    hold: &ReadHold,
    sinces: &[(Collection, Timestamp)],
    mode: HoldMode,
) -> Result<Vec<Collection>> {
    // A batch is all or none, so one with a dropped collection is bisected.
    let (mut batches, mut added) = (vec![sinces], Vec::new());
    while let Some(batch) = batches.pop().filter(|batch| !batch.is_empty()) {
        match hold.add(batch, mode).await {
            Ok(()) => added.extend(batch.iter().map(|(collection, _)| collection.clone())),
            Err(error) if error.kind != ErrorKind::NotFound => return Err(error),
            Err(_) if batch.len() > 1 => batches.extend(batch.chunks(batch.len().div_ceil(2))),
            Err(_) => {}
        }
    }
    Ok(added)
}

impl CutBuilder<'_> {
    fn get_name(&self, id: CollectionId, timestamp: Timestamp) -> &Arc<str> {
        let (first, later) = &self.names[&id];
        later.find_name(timestamp).unwrap_or(first)
    }

    async fn attempt_cut(
        &mut self,
    ) -> Result<Option<(Timestamp, Vec<(Collection, CollectionDescription)>)>> {
        let (client, started_at) = (self.lease.client(), Instant::now());
        let timestamp = client.get_timestamp().await?;
        let mut described = self.describe(self.contended.iter(), timestamp).await?;
        if !self.hold_created_collections().await? {
            let duration = MAX_DELETION_DELAY.min(MIN_DELETION_DELAY + 4 * started_at.elapsed());
            match self.lease.defer_deletions(duration).await {
                // A tenant's credential has only the retries.
                Err(error) if error.kind == ErrorKind::Denied => {}
                result => result?,
            }
            return Ok(None);
        }
        let remaining = self.held.values().filter(|it| !self.contended.contains(it));
        described.extend(self.describe(remaining, timestamp).await?);
        let restored =
            described.iter().filter_map(|(it, state)| RestoredCollection::new(it, state));
        if restored.map(|it| it.published_at).max() > Some(timestamp) {
            return Ok(None);
        }
        described.retain(|(_, it)| {
            it.created_at <= timestamp && it.dropped_at.is_none_or(|time| time >= timestamp)
        });

        let mut is_exact = true;
        for (collection, description) in &described {
            if description.metadata_changed_at > timestamp {
                self.contended.insert(collection.clone());
                is_exact = false;
            }
            is_exact &= collection.kind() == CollectionKind::Source
                || self.hold.get_since(collection).is_some_and(|since| since <= timestamp);
        }
        let get_name = |(it, _): &(Collection, _)| self.get_name(it.id(), timestamp);
        described.sort_by_cached_key(get_name);
        // Under a catalog leader of release 0.6.0, a rename can precede the drop that frees its name.
        is_exact &= described.is_sorted_by(|left, right| get_name(left) < get_name(right));
        Ok(is_exact.then_some((timestamp, described)))
    }

    async fn describe(
        &self,
        collections: impl Iterator<Item = &Collection>,
        timestamp: Timestamp,
    ) -> Result<Vec<(Collection, CollectionDescription)>> {
        let collections: Vec<_> = collections.cloned().collect();
        let descriptions =
            self.lease.client().describe_with_metadata_at(&collections, timestamp).await?;
        Ok(collections.into_iter().zip(descriptions).collect())
    }

    async fn hold_listed_collections(&mut self) -> Result<()> {
        let listing = self.pending_renames.list_entries(self.lease.client(), self.tenant);
        let (version, entries) = listing.await?;
        self.catalog_version = version;
        // A forced recovery may have lost a rename.
        entries.iter().for_each(|entry| _ = self.names.remove(&entry.id));
        self.hold_entries(&entries).await.map(drop)
    }

    /// Returns whether every collection that was created since the previous call is held.
    async fn hold_created_collections(&mut self) -> Result<bool> {
        let (client, version) = (self.lease.client(), &mut self.catalog_version);
        match self.pending_renames.read_changes(client, self.tenant, version).await? {
            Some(entries) => self.hold_entries(&entries).await,
            None => self.hold_listed_collections().await.map(|()| false),
        }
    }

    /// Holds those of `entries` that still exist, and returns whether all do.
    async fn hold_entries(&mut self, entries: &[CollectionEntry]) -> Result<bool> {
        for entry in entries {
            let create = || (entry.name.clone(), LaterNames::default());
            self.names.entry(entry.id).or_insert_with(create).1.add_entry(entry);
        }
        let is_missing = |entry: &&CollectionEntry| {
            !entry.is_hidden && is_backed_up(&entry.name) && !self.held.contains_key(&entry.id)
        };
        let ids: BTreeSet<_> = entries.iter().filter(is_missing).map(|entry| entry.id).collect();
        let ids = Vec::from_iter(ids);
        let found = self.lease.client().find_collections(&ids).await?.into_iter().flatten();
        let sinces: Vec<_> = found.map(|collection| (collection, Timestamp::MIN)).collect();
        let added = add_existing_holds(&self.hold, &sinces, HoldMode::AtLeast).await?;
        self.held.extend(added.into_iter().map(|collection| (collection.id(), collection)));
        Ok(ids.iter().all(|id| self.held.contains_key(id)))
    }
}
