//! Records the collections of a restore that has views to define after its publication.
//!
//! Clients may change a published collection at once, so a repeat cannot recognize it by its contents.

use std::collections::HashMap;

use jovial_client::{
    Collection, CollectionId, CollectionSpec, ErrorKind, Lease, ReadTarget, ReadTime, Result,
};
use jovial_reconciler::{SYSTEM_TENANT, ensure_table};

use crate::archive::{Backup, CollectionRecord};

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
