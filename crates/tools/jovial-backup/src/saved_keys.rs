//! Adds a backup's idempotency keys to the tables of keys that a restore does not load.
//!
//! A restored table has the rows of the saved keys that wrote it. Without those keys, a repeat would apply again.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use jovial_client::{
    Collection, CollectionSpec, ErrorKind, Lease, ReadTarget, Result, Row, Timestamp,
};
use serde_json::Value;

use crate::archive::{Backup, CollectionRecord};
use crate::idempotency::{
    CommitRecord, MAX_BATCH_KEYS, SUPERSEDED_FIELD, decode_commit, is_key_record,
    is_saved_key_table, set_field,
};
use crate::load::retry_overloaded;
use crate::tenant_identity::{TenantMatches, get_tenant};

/// The tables of keys that a restore of one tenant or collection leaves out.
#[derive(Debug, Default)]
pub(crate) struct OmittedKeys {
    pub tables: Vec<CollectionRecord>,
    /// The name that the only selected collection has in the backup.
    pub saved_name: Option<String>,
}

impl OmittedKeys {
    pub fn new(records: &[CollectionRecord], is_omitted: impl Fn(&str) -> bool) -> Self {
        let tables = records.iter().filter(|it| is_key_record(it) && is_omitted(&it.name));
        Self { tables: tables.cloned().collect(), saved_name: None }
    }
}

/// Adds every saved key that a selected, live table of keys lacks, and each omitted key whose commit
/// may have written one of the selected tables. Call it before `restored` are published.
///
/// Returns the tenants whose saved keys it has left out.
pub(crate) async fn add_saved_keys(
    lease: &Lease,
    backup: &Backup,
    restored: &[Collection],
    tenants: &TenantMatches<'_>,
) -> anyhow::Result<BTreeSet<String>> {
    let (client, manifest) = (lease.client(), &backup.manifest);
    let restored_names = HashSet::<_>::from_iter(restored.iter().map(Collection::name));
    let visible = client.list_collections(None).await?;
    let visible = BTreeMap::from_iter(visible.iter().map(|it| (it.name(), it)));
    let is_complete = async |record: &CollectionRecord| match visible.get(record.name.as_str()) {
        Some(table) if is_saved_key_table(client, backup, record, table) => {
            client.describe_collection(table).await.map(|it| it.lost_until == Timestamp::MIN)
        }
        _ => Ok(restored_names.contains(record.name.as_str())),
    };

    let origins = manifest.collections.iter().filter_map(|it| Some((it.name.clone(), it.origin?)));
    let origins = BTreeMap::from_iter(origins);
    for record in manifest.collections.iter().filter(|it| is_key_record(it)) {
        let convert_row = |row: Row<'_>| {
            let Some(saved) = decode_commit(row.value) else { return Some(row.value.to_vec()) };
            let commit = saved.to_keyed_commit(get_tenant(&record.name));
            let is_restored_whole = commit.names.is_some()
                && commit.list_names().iter().all(|name| restored_names.contains(name.as_str()))
                && record.origin.is_some_and(|it| commit.find_loss(&it, &origins, &[]).is_none());
            match is_restored_whole {
                // The saved ids may identify other tables here.
                true => set_field(row.value, "table_ids", Value::Array(Vec::new())),
                false => set_field(row.value, SUPERSEDED_FIELD, true.into()),
            }
        };
        if !is_complete(record).await? {
            copy_keys(lease, backup, record, convert_row).await?;
        }
    }

    let OmittedKeys { tables: omitted, saved_name } = &manifest.omitted_keys;
    let tables = manifest.collections.iter().filter(|it| it.is_data_table());
    let names =
        HashSet::<_>::from_iter(tables.clone().map(|it| saved_name.as_ref().unwrap_or(&it.name)));
    let ids = HashSet::<_>::from_iter(tables.filter_map(|it| Some(it.origin?.id)));
    let mut lacking = BTreeSet::new();
    let Some(tenant) = names.iter().next().map(|name| get_tenant(name)) else { return Ok(lacking) };
    for record in omitted {
        let key_tenant = get_tenant(&record.name);
        let has_written = |saved: &CommitRecord| {
            let commit = saved.to_keyed_commit(key_tenant);
            // A record of release 0.5.0 or earlier stands for all tables of its tenant.
            (commit.names.is_none() && commit.tenant == tenant)
                || commit.list_names().iter().any(|name| names.contains(name))
                || commit.ids.iter().any(|id| ids.contains(id))
        };
        let convert_row = |row: Row<'_>| {
            decode_commit(row.value).filter(has_written)?;
            set_field(row.value, SUPERSEDED_FIELD, true.into())
        };
        if is_complete(record).await? {
            continue;
        } else if key_tenant != tenant && !tenants.is_matched(key_tenant) {
            lacking.insert(key_tenant.to_owned());
            continue;
        }
        // A damaged table of keys must not make the tables of every tenant unrestorable.
        match backup.verify_collection(record).await {
            Ok(()) => copy_keys(lease, backup, record, convert_row).await?,
            Err(error) => {
                tracing::warn!("cannot add the saved keys: {error:#}");
                lacking.insert(key_tenant.to_owned());
            }
        }
    }
    Ok(lacking)
}

/// Gives the live table of `record` each saved row for which `convert_row` returns a value. It creates that table
/// for the first one.
async fn copy_keys(
    lease: &Lease,
    backup: &Backup,
    record: &CollectionRecord,
    convert_row: impl Fn(Row<'_>) -> Option<Vec<u8>>,
) -> anyhow::Result<()> {
    let specs = [CollectionSpec::table(&record.name).with_retention(record.retention)];
    let mut reader = backup.read_rows(&record.name, record.get_snapshot());
    while let Some(rows) = reader.read_chunk().await? {
        let present = rows.iter().filter(|row| row.diff > 0);
        let rows = Vec::from_iter(present.filter_map(|row| Some((row.key, convert_row(row)?))));
        for batch in rows.chunks(MAX_BATCH_KEYS) {
            let table = match lease.client().resolve_current_collections(&[&record.name]).await {
                Err(error) if error.kind == ErrorKind::NotFound => {
                    lease.client().ensure_collections(&specs).await
                }
                result => result,
            }?;
            retry_overloaded(async || insert_keys(lease, &table[0], batch).await).await?;
        }
    }
    Ok(())
}

/// Inserts those of `rows` whose key `table` lacks, or has with a record that they replace.
async fn insert_keys(lease: &Lease, table: &Collection, rows: &[(&[u8], Vec<u8>)]) -> Result<()> {
    let targets = Vec::from_iter(rows.iter().map(|(key, _)| ReadTarget::key(table, key)));
    let insert = lease.read_then_write(&targets, |snapshot, transaction| {
        for (index, (key, value)) in rows.iter().enumerate() {
            let saved = decode_commit(value);
            let is_replaced = |row: Row<'_>| {
                let live = decode_commit(row.value);
                saved.as_ref().is_some_and(|saved| live.is_none_or(|live| saved.reinstates(&live)))
            };
            if snapshot.rows(index).all(is_replaced) {
                for row in snapshot.rows(index) {
                    transaction.write(table, key, row.value, row.diff.wrapping_neg());
                }
                transaction.write(table, key, value, 1);
            }
        }
        Ok(())
    });
    insert.await.map(drop)
}
