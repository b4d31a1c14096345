//! What a restore records of its publication, and of the idempotency keys that it could not add.
//!
//! A key of one tenant can write another's table. A restore of that table brings its rows back, and a key that
//! is missing then looks like a new one.

use std::collections::BTreeSet;

use jovial_client::{
    Client, CollectionId, ErrorKind, IdRanges, ReadTarget, ReadTime, Result, TableOrigin, Timestamp,
};
use serde::{Deserialize, Serialize};

/// Has one [`RestoreRecord`] in JSON for each restore.
#[doc(hidden)]
pub const RESTORE_RECORDS_TABLE_NAME: &str = "system/restore_records";

/// One restore, which writes this just before it publishes its collections.
#[doc(hidden)]
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RestoreRecord {
    pub restored_at: Timestamp,
    pub backup_cluster_id: Option<u64>,
    pub backup_timestamp: Timestamp,
    /// The collections that it has loaded.
    pub ids: IdRanges,
    /// The tenants of the tables that it has loaded, or `None` if they are too many to list.
    pub tenants: Option<BTreeSet<String>>,
    /// The tenants whose keys it could not add, or `None` if that may be any.
    pub lacking_tenants: Option<BTreeSet<String>>,
    /// It has views to define after the publication.
    pub has_views: bool,
    /// A timestamp at which those were defined, once they are.
    pub defined_at: Option<Timestamp>,
}

/// Returns the records of all restores.
#[doc(hidden)]
pub async fn read_restore_records(client: &Client) -> Result<Vec<RestoreRecord>> {
    let read_rows = async {
        let table = client.resolve_collection(RESTORE_RECORDS_TABLE_NAME).await?;
        client.read(&[ReadTarget::all(&table)], ReadTime::Latest).await
    };
    let snapshot = match Box::pin(read_rows).await {
        Err(error) if error.kind == ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?,
    };
    let rows = snapshot.rows(0).filter(|row| row.diff > 0);
    Ok(rows.filter_map(|row| serde_json::from_slice(row.value).ok()).collect())
}

impl RestoreRecord {
    /// Returns whether the restore has loaded the collection `id`.
    pub fn has_collection(&self, id: CollectionId) -> bool {
        self.ids.iter().any(|ids| ids.contains(&id.0))
    }

    /// Returns whether `key_table`, of `tenant` in the cluster `cluster_id`, may lack a key that wrote one of
    /// this restore's tables. `records` has every restore.
    pub fn may_lack_keys(
        &self,
        cluster_id: u64,
        (tenant, key_table): (&str, &TableOrigin),
        records: &[Self],
    ) -> bool {
        let has_loaded_keys = |it: &Self| {
            it.backup_cluster_id == self.backup_cluster_id
                && it.backup_timestamp >= self.backup_timestamp
                && it.has_collection(key_table.id)
        };
        let loaded_at = if key_table.is_restored { key_table.created_at } else { Timestamp::MIN };
        let replaced_at = loaded_at.max(key_table.rebuilt_until.min(key_table.lost_until));
        let has_added_keys = loaded_at <= self.restored_at
            && self.lacking_tenants.as_ref().is_some_and(|it| !it.contains(tenant));
        let has_kept_keys =
            self.backup_cluster_id == Some(cluster_id) && replaced_at <= self.backup_timestamp;
        !has_added_keys && !has_kept_keys && !records.iter().any(has_loaded_keys)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn require_keys_from_the_same_history_that_are_no_older_than_the_backup() {
        let build_record = |cluster_id, saved_at, restored_at, id| RestoreRecord {
            restored_at: Timestamp(restored_at),
            backup_cluster_id: Some(cluster_id),
            backup_timestamp: Timestamp(saved_at),
            ids: vec![id..=id],
            ..RestoreRecord::default()
        };
        let build_table = |id, created_at, is_restored| TableOrigin {
            id: CollectionId(id),
            created_at: Timestamp(created_at),
            is_restored,
            lost_until: Timestamp::MIN,
            recovered_partition: None,
            name_version: 0,
            renamed_at: None,
            is_name_reused: false,
            shared_loss_end: Timestamp::MIN,
            rebuilt_until: Timestamp::MIN,
            recreated_at: Timestamp::MIN,
            restored_loss_end: Timestamp::MIN,
            erased_until: Timestamp::MIN,
        };
        let records = [build_record(1, 10, 60, 7), build_record(1, 30, 60, 8)];
        // The store is cluster 1 or 2. The restore is from time 20 of cluster 1, and runs at time 50.
        for (cluster_id, has_all_keys, table, is_expected) in [
            (1, false, build_table(5, 40, false), false),
            (2, false, build_table(5, 40, false), true),
            (2, true, build_table(5, 40, false), false),
            (1, false, build_table(6, 15, true), false),
            (1, false, build_table(6, 40, true), true),
            (1, true, build_table(6, 40, true), false),
            (1, true, build_table(7, 61, true), true),
            (2, false, build_table(8, 61, true), false),
        ] {
            let lacking_tenants = has_all_keys.then(BTreeSet::new);
            let record = RestoreRecord { lacking_tenants, ..build_record(1, 20, 50, 9) };
            let may_lack = record.may_lack_keys(cluster_id, ("t", &table), &records);
            assert_eq!(may_lack, is_expected, "{cluster_id}, {has_all_keys}, {table:?}");
        }
    }
}
