//! Writes the [`RestoreRecord`] of a restore. Sessions find the keys that it lacked there, and a continuous
//! backup the collections that it published together.

use std::collections::BTreeSet;

use jovial_client::{Collection, CollectionKind, CollectionSpec, Lease, Result, collect_id_ranges};
use jovial_reconciler::{RESTORE_RECORDS_TABLE_NAME, RestoreRecord, ensure_table};

use crate::archive::Backup;
use crate::load::retry_overloaded;
use crate::tenant_identity::get_tenant;

/// Keeps a record below the limit of a row.
const MAX_RECORD_ENTRIES: usize = 256;

/// Returns the record of a restore that has loaded `restored`, and has left out the saved keys of
/// `lacking_tenants`.
pub(crate) fn build_record(
    backup: &Backup,
    restored: &[Collection],
    lacking_tenants: BTreeSet<String>,
) -> RestoreRecord {
    let manifest = &backup.manifest;
    // No key names the tables of a copy in another tenant.
    let unrenamed = manifest.list_unrenamed_tenants();
    let tables = restored.iter().filter(|it| it.kind() == CollectionKind::Table);
    let tenants = tables.map(|it| get_tenant(it.name())).filter(|it| unrenamed.contains(it));
    let is_listable = |names: &BTreeSet<String>| names.len() <= MAX_RECORD_ENTRIES;
    let ids = BTreeSet::from_iter(restored.iter().map(Collection::id));
    RestoreRecord {
        backup_cluster_id: manifest.cluster_id,
        backup_timestamp: manifest.timestamp,
        ids: collect_id_ranges(ids, MAX_RECORD_ENTRIES),
        tenants: Some(tenants.map(str::to_owned).collect()).filter(is_listable),
        lacking_tenants: Some(lacking_tenants)
            .filter(|it| manifest.is_whole_store && is_listable(it)),
        ..RestoreRecord::default()
    }
}

/// Replaces `previous` with `record`.
pub(crate) async fn write_record(
    lease: &Lease,
    previous: Option<&RestoreRecord>,
    record: &RestoreRecord,
) -> Result<()> {
    let spec = CollectionSpec::table(RESTORE_RECORDS_TABLE_NAME);
    let table = ensure_table(lease.client(), spec).await?;
    let commit_record = async || {
        let mut transaction = lease.begin_transaction();
        for (record, diff) in previous.map(|it| (it, -1)).into_iter().chain([(record, 1)]) {
            let value = serde_json::to_vec(record).expect("a record has no map");
            transaction.write(&table, record.restored_at.to_string().as_bytes(), &value, diff);
        }
        transaction.commit().await
    };
    Box::pin(retry_overloaded(commit_record)).await.map(drop)
}
