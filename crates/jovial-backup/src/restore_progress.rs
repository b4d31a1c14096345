//! Records the collections of a restore that has views to define after its publication.
//!
//! Clients may change a published collection at once, so a repeat cannot recognize it by its contents.

use std::collections::HashSet;

use jovial_client::{Collection, CollectionSpec, ErrorKind, Lease, ReadTarget, ReadTime, Result};
use jovial_reconciler::{SYSTEM_TENANT, ensure_table};

use crate::archive::{Backup, CollectionRecord};

/// The rows of `system/restores`. A key names a collection, and the record that it has received.
pub(crate) struct RestoreProgress<'a> {
    /// The leadership of the restores, so no other writes the table.
    lease: &'a Lease,
    backup: &'a Backup,
    keys: HashSet<Vec<u8>>,
}

fn get_table_spec() -> CollectionSpec {
    CollectionSpec::table(format!("{SYSTEM_TENANT}/restores"))
}

impl<'a> RestoreProgress<'a> {
    pub async fn read(lease: &'a Lease, backup: &'a Backup) -> Result<Self> {
        let client = lease.client();
        let keys = match client.resolve_current_collections(&[get_table_spec().name]).await {
            Err(error) if error.kind == ErrorKind::NotFound => HashSet::new(),
            tables => {
                let snapshot =
                    client.read(&[ReadTarget::all(&tables?[0])], ReadTime::Latest).await?;
                snapshot.rows(0).filter(|row| row.diff > 0).map(|row| row.key.to_vec()).collect()
            }
        };
        Ok(Self { lease, backup, keys })
    }

    fn build_key(&self, record: &CollectionRecord, collection: &Collection) -> Vec<u8> {
        let (timestamp, checksum) =
            (self.backup.manifest.timestamp, record.compute_final_checksum());
        format!("{}/{timestamp}/{checksum}", collection.id()).into()
    }

    /// Returns whether an unfinished restore has found or put `record` in `collection`.
    pub fn contains(&self, record: &CollectionRecord, collection: &Collection) -> bool {
        self.keys.contains(&self.build_key(record, collection))
    }

    /// Adds or removes `pairs`, so that [`Self::contains`] returns `is_contained` for each.
    pub async fn update(
        &mut self,
        pairs: &[(&CollectionRecord, &Collection)],
        is_contained: bool,
    ) -> Result<()> {
        let keys = pairs.iter().map(|(record, collection)| self.build_key(record, collection));
        let keys = Vec::from_iter(keys.filter(|key| self.keys.contains(key) != is_contained));
        if keys.is_empty() {
            return Ok(());
        }
        let table = ensure_table(self.lease.client(), get_table_spec()).await?;
        let mut transaction = self.lease.begin_transaction();
        for key in keys {
            transaction.write(&table, &key, b"", if is_contained { 1 } else { -1 });
            if !self.keys.remove(&key) {
                self.keys.insert(key);
            }
        }
        transaction.commit().await.map(drop)
    }
}
