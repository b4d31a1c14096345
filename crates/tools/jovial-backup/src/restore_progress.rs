//! Records the collections of a restore that has views to define after its publication.
//!
//! Clients may change a published collection at once, so a repeat cannot recognize it by its contents.

use std::collections::{HashMap, HashSet};

use jovial_client::{
    Client, Collection, CollectionId, CollectionSpec, ErrorKind, Lease, ReadTarget, ReadTime,
    Result, Timestamp,
};
use jovial_proto::control::{LeaseDescription, LeaseState};
use jovial_reconciler::{SYSTEM_TENANT, ensure_table};

use crate::archive::{Backup, CollectionRecord};
use crate::cut::Cut;
use crate::restore::ROLE;

/// The rows of `system/restores`. A key is the id of a collection, and its value names the record
/// that the collection has received, and its history version, which a forced recovery changes.
pub(crate) struct RestoreProgress<'a> {
    /// The leadership of the restores, so no other writes the table.
    lease: &'a Lease,
    backup: &'a Backup,
    rows: HashMap<Vec<u8>, Vec<u8>>,
    history_versions: HashMap<CollectionId, u64>,
}

fn get_table_spec() -> CollectionSpec {
    CollectionSpec::table(format!("{SYSTEM_TENANT}/restores"))
}

/// Returns whether a restore that had begun by `timestamp` still runs.
pub(crate) async fn is_restore_running(client: &Client, timestamp: Timestamp) -> Result<bool> {
    let is_restore = |lease: &LeaseDescription| {
        lease.election.as_ref().is_some_and(|(_, role, _)| role == ROLE)
            && lease.state != LeaseState::Ended
            && lease.opened_at <= timestamp
    };
    Ok(client.list_leases(&[]).await?.iter().any(is_restore))
}

/// Returns whether a running restore may have published a part of `cut`, and not yet defined its views.
/// It is false for a credential that may not read the progress.
pub(crate) async fn has_unfinished_restore(client: &Client, cut: &Cut) -> Result<bool> {
    let table = match client.resolve_current_collections(&[get_table_spec().name]).await {
        Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Denied) => {
            return Ok(false);
        }
        tables => tables?.remove(0),
    };
    let snapshot = client.read(&[ReadTarget::all(&table)], ReadTime::Latest).await?;
    let keys = HashSet::<_>::from_iter(snapshot.rows(0).map(|row| row.key));
    let listed =
        cut.collections.iter().filter(|(it, _)| keys.contains(it.id().to_string().as_bytes()));
    if let Some(published_at) = listed.map(|(_, it)| it.created_at).max()
        && is_restore_running(client, published_at).await?
    {
        return Ok(true);
    }
    // It may have finished since the cut.
    Ok(client.describe_collection(&table).await?.last_write > cut.timestamp)
}

impl<'a> RestoreProgress<'a> {
    pub async fn read(lease: &'a Lease, backup: &'a Backup) -> Result<Self> {
        let client = lease.client();
        let rows = match client.resolve_current_collections(&[get_table_spec().name]).await {
            Err(error) if error.kind == ErrorKind::NotFound => HashMap::new(),
            tables => {
                let snapshot =
                    client.read(&[ReadTarget::all(&tables?[0])], ReadTime::Latest).await?;
                snapshot
                    .rows(0)
                    .filter(|row| row.diff > 0)
                    .map(|row| (row.key.to_vec(), row.value.to_vec()))
                    .collect()
            }
        };
        Ok(Self { lease, backup, rows, history_versions: HashMap::new() })
    }

    /// Reads the history versions of `collections`, which the other methods need. Call it before
    /// their contents are verified, so that any later recovery invalidates their rows.
    pub async fn read_history_versions(&mut self, collections: &[Collection]) -> Result<()> {
        let descriptions = self.lease.client().describe_collections(collections).await?;
        let versions = descriptions.iter().map(|description| description.history_version);
        self.history_versions.extend(collections.iter().map(Collection::id).zip(versions));
        Ok(())
    }

    fn build_row(&self, record: &CollectionRecord, collection: &Collection) -> (Vec<u8>, Vec<u8>) {
        let (timestamp, checksum) =
            (self.backup.manifest.timestamp, record.compute_final_checksum());
        let value = format!("{timestamp}/{checksum}/{}", self.history_versions[&collection.id()]);
        (collection.id().to_string().into(), value.into())
    }

    /// Returns whether an unfinished restore has found or put `record` in `collection`.
    pub fn contains(&self, record: &CollectionRecord, collection: &Collection) -> bool {
        let (key, value) = self.build_row(record, collection);
        self.rows.get(&key) == Some(&value)
    }

    /// Removes what any restore has recorded for the collections of `pairs`, and records `pairs` if
    /// `is_unfinished`.
    pub async fn update(
        &mut self,
        pairs: &[(&CollectionRecord, &Collection)],
        is_unfinished: bool,
    ) -> Result<()> {
        let mut updates = Vec::new();
        for (record, collection) in pairs {
            let (key, value) = self.build_row(record, collection);
            updates.extend(self.rows.remove_entry(&key).map(|row| (row, -1)));
            if is_unfinished {
                self.rows.insert(key.clone(), value.clone());
                updates.push(((key, value), 1));
            }
        }
        if updates.is_empty() {
            return Ok(());
        }
        let table = ensure_table(self.lease.client(), get_table_spec()).await?;
        let mut transaction = self.lease.begin_transaction();
        for ((key, value), diff) in updates {
            transaction.write(&table, &key, &value, diff);
        }
        transaction.commit().await.map(drop)
    }
}
