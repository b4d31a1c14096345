//! Saves the commit timestamps of idempotency keys, and finds the keys that a restore would falsify.
//!
//! A session takes a key's commit timestamp from the history of its row, which a backup does not
//! have. So the backup writes it into the row, as the field `committed_at`.

use std::collections::{BTreeMap, HashMap, HashSet};

use jovial_client::{
    Client, Collection, CollectionDescription, CollectionKind, Error, ErrorKind, QueryOptions,
    ReadTarget, ReadTime, Result, Rows, RowsBuilder, Timestamp, split_collection_name,
};
use serde_json::Value;

use crate::archive::Backup;
use crate::import::is_progress_table;

const TABLE_NAME: &str = "_idempotency";
const TIMESTAMP_FIELD: &str = "committed_at";

pub(crate) fn is_idempotency_table(collection: &Collection) -> bool {
    collection.kind() == CollectionKind::Table
        && collection.name().split_once('/').is_some_and(|(_, name)| name == TABLE_NAME)
}

/// The timestamp at which each row of a tenant's idempotency table was added.
pub(crate) struct CommitTimestamps(BTreeMap<(Vec<u8>, Vec<u8>), Timestamp>);

impl CommitTimestamps {
    /// Reads the history of `table` from `since`, where it is held, through `timestamp`. Returns
    /// `None` unless it is an idempotency table.
    pub async fn read(
        client: &Client,
        (table, description): &(Collection, CollectionDescription),
        since: Timestamp,
        timestamp: Timestamp,
    ) -> Result<Option<Self>> {
        if !is_idempotency_table(table) {
            return Ok(None);
        }
        // Earlier updates are those of a restore. Later ones are commits, also before a lost interval.
        let after = since.max(description.created_at);
        let mut timestamps = BTreeMap::new();
        if after < timestamp {
            let targets = [ReadTarget::all(table)];
            let options = QueryOptions { can_read_gaps: true, ..QueryOptions::default() };
            let mut scan =
                client.scan_updates_with(&targets, after, ReadTime::At(timestamp), options).await?;
            while let Some(chunk) = scan.next_chunk().await? {
                for row in chunk.rows.iter() {
                    let entry = (row.key.to_vec(), row.value.to_vec());
                    if row.diff > 0 {
                        timestamps.insert(entry, chunk.timestamp);
                    } else {
                        timestamps.remove(&entry);
                    }
                }
            }
        }
        Ok(Some(Self(timestamps)))
    }

    /// Returns `rows`, with `committed_at` in each committed record that lacks it.
    pub fn annotate_rows(&self, rows: &Rows) -> Rows {
        let mut annotated = RowsBuilder::default();
        for row in rows.iter() {
            let timestamp = self.0.get(&(row.key.to_vec(), row.value.to_vec()));
            let value = timestamp.and_then(|timestamp| annotate_record(row.value, *timestamp));
            annotated.push(row.key, value.as_deref().unwrap_or(row.value), row.diff);
        }
        annotated.finish()
    }
}

fn annotate_record(value: &[u8], timestamp: Timestamp) -> Option<Vec<u8>> {
    let mut record: Value = serde_json::from_slice(value).ok()?;
    let fields = record.get_mut("v1")?.as_object_mut()?;
    if !fields.get("is_committed")?.as_bool()? || fields.contains_key(TIMESTAMP_FIELD) {
        return None;
    }
    fields.insert(TIMESTAMP_FIELD.into(), timestamp.0.into());
    serde_json::to_vec(&record).ok()
}

/// Returns `rows` of an idempotency table in one form, whether or not they have `committed_at`.
pub(crate) fn remove_annotations(rows: &Rows) -> Rows {
    let remove_annotation = |value| {
        let mut record: Value = serde_json::from_slice(value).ok()?;
        record.get_mut("v1")?.as_object_mut()?.remove(TIMESTAMP_FIELD);
        record.sort_all_objects();
        serde_json::to_vec(&record).ok()
    };
    let mut plain = RowsBuilder::default();
    for row in rows.iter() {
        plain.push(row.key, remove_annotation(row.value).as_deref().unwrap_or(row.value), row.diff);
    }
    plain.finish()
}

/// Fails with `already_exists` if the restore returns all tables of a tenant to `backup`, which has
/// no idempotency table for it, while the live one has a committed key. The repeat of that commit
/// would be a duplicate without its rows. `visible` has the store's collections by name.
pub(crate) async fn check_unsaved_keys(
    client: &Client,
    backup: &Backup,
    visible: &HashMap<String, Collection>,
) -> Result<()> {
    let records = &backup.manifest.collections;
    let saved_names: HashSet<_> = records.iter().map(|record| record.name.as_str()).collect();
    let mut replaced_tenants = HashSet::new();
    for record in records {
        if record.kind == CollectionKind::Table && !visible.contains_key(&record.name) {
            replaced_tenants.insert(split_collection_name(&record.name)?.0);
        }
    }
    let unsaved = visible.values().filter(|it| !saved_names.contains(it.name()));
    let (key_tables, others): (Vec<_>, Vec<_>) = unsaved.partition(|it| is_idempotency_table(it));
    for collection in others {
        if collection.kind() == CollectionKind::Table && !is_progress_table(collection) {
            replaced_tenants.remove(split_collection_name(collection.name())?.0);
        }
    }
    for table in key_tables {
        if replaced_tenants.contains(split_collection_name(table.name())?.0)
            && has_committed_key(client, table).await?
        {
            let name = table.name();
            let message = format!(
                "collection {name} has idempotency keys of commits that the backup lacks, so nothing \
                 was restored. A repeat of such a commit would succeed without its rows. Run `jovial \
                 collection drop {name}`, and repeat the restore"
            );
            return Err(Error::new(ErrorKind::AlreadyExists, message));
        }
    }
    Ok(())
}

async fn has_committed_key(client: &Client, table: &Collection) -> Result<bool> {
    let mut scan = client.scan(&[ReadTarget::all(table)], ReadTime::Latest).await?;
    while let Some(chunk) = scan.next_chunk().await? {
        let records = chunk.rows.iter().map(|row| serde_json::from_slice::<Value>(row.value));
        if records.flatten().any(|record| record["v1"]["is_committed"] == true) {
            return Ok(true);
        }
    }
    Ok(false)
}
