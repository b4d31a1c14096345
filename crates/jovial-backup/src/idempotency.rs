//! Saves the commit timestamps of idempotency keys.
//!
//! A session takes a key's commit timestamp from the history of its row, which a backup does not
//! have. So the backup writes it into the row, as the field `committed_at`.

use std::collections::BTreeMap;

use jovial_client::{
    Client, Collection, CollectionDescription, CollectionKind, QueryOptions, ReadTarget, ReadTime,
    Result, Rows, RowsBuilder, Timestamp,
};
use serde_json::Value;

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
