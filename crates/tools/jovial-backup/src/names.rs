//! The names of a collection over time, from the catalog's entries.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jovial_client::{Client, CollectionEntry, CollectionId, Error, ErrorKind, Result, Timestamp};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const RENAME_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Each name that a rename gave, by its first timestamp. Both halves of a swap have the same one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LaterNames(BTreeMap<Timestamp, Arc<str>>);

impl LaterNames {
    /// Returns the first name and the later ones. `replaced` has each former name with its end.
    pub fn from_replaced(
        replaced: Vec<(Timestamp, Arc<str>)>,
        current: Arc<str>,
    ) -> (Arc<str>, Self) {
        let (mut name, mut later) = (current, BTreeMap::new());
        for (end, former) in replaced.into_iter().rev() {
            later.entry(end).or_insert(std::mem::replace(&mut name, former));
        }
        (name, Self(later))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Entries may come in any order.
    pub fn add_entry(&mut self, entry: &CollectionEntry) {
        if let Some(naming) = &entry.naming {
            self.0.insert(naming.renamed_at.next(), entry.name.clone());
        }
    }

    /// Returns `None` before the first.
    pub fn find_name(&self, timestamp: Timestamp) -> Option<&Arc<str>> {
        self.0.range(..=timestamp).next_back().map(|(_, name)| name)
    }

    /// Forgets the names that were replaced at or below `timestamp`.
    pub fn forget_through(&mut self, timestamp: Timestamp) {
        while self.0.keys().nth(1).is_some_and(|second| *second <= timestamp) {
            self.0.pop_first();
        }
    }
}

/// The name version of each collection whose rename was pending at a version of the catalog.
///
/// A rename takes effect at a timestamp before its end. So the entries that are read after a timestamp
/// was issued have its final names only once each rename that they show as pending has ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PendingRenames(BTreeMap<CollectionId, u64>);

impl PendingRenames {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Lists the collections of `tenant`, or of all, with the catalog's version, and starts again from
    /// there. No later timestamp precedes the drop of one that it omits.
    pub async fn list_entries(
        &mut self,
        client: &Client,
        tenant: Option<&str>,
    ) -> Result<(u64, Vec<CollectionEntry>)> {
        let (catalog_version, entries) = client.list_versioned_entries(tenant).await?;
        client.wait_for_catalog_version(catalog_version).await?;
        self.0.clear();
        entries.iter().for_each(|entry| self.add_entry(entry));
        Ok((catalog_version, entries))
    }

    fn add_entry(&mut self, entry: &CollectionEntry) {
        match entry.get_pending_name() {
            Some(_) => self.0.insert(entry.id, entry.get_name_version()),
            None => self.0.remove(&entry.id),
        };
    }

    /// Returns the entries of `tenant`, or of all, that changed after `catalog_version`, and advances that.
    /// They have the final names of every timestamp that was issued before the call.
    /// Returns `None` if the catalog no longer knows them.
    pub async fn read_changes(
        &mut self,
        client: &Client,
        tenant: Option<&str>,
        catalog_version: &mut u64,
    ) -> Result<Option<Vec<CollectionEntry>>> {
        let deadline = Instant::now() + client.timeout();
        let (mut entries, mut awaited) = (Vec::new(), None);
        loop {
            let changes = client.list_catalog_changes(tenant, *catalog_version).await?;
            if changes.is_reset {
                return Ok(None);
            }
            *catalog_version = changes.version;
            changes.collections.iter().for_each(|entry| self.add_entry(entry));
            entries.extend(changes.collections);
            let awaited = awaited.get_or_insert_with(|| self.0.clone());
            awaited.retain(|id, version| self.0.get(id) == Some(version));
            let Some(id) = awaited.keys().next() else { return Ok(Some(entries)) };
            if Instant::now() >= deadline {
                let message = format!("timed out: the rename of collection {id} has not ended");
                return Err(Error::new(ErrorKind::Unavailable, message));
            }
            tokio::time::sleep(RENAME_POLL_INTERVAL).await;
        }
    }
}
