//! Copies commit timestamps from the history of a key table into its rows.
//!
//! The history ends with the timeline, and keys expire only while a session runs. So after an
//! outage or a step of the clocks, a key can outlive the update that has its timestamp.

use std::collections::HashMap;
use std::time::Duration;

use futures::StreamExt;
use jovial_client::{
    Collection, CollectionId, Lease, QueryOptions, ReadTarget, ReadTime, Result, Timestamp,
};

use super::{MAX_BATCH_KEYS, MAX_CONCURRENT_TABLES, Record};

/// For each key table, the timestamp through which its commits have been copied.
#[derive(Default)]
pub struct TimestampWriter(HashMap<CollectionId, Timestamp>);

/// A row, and the value that replaces it.
struct Replacement {
    key: Vec<u8>,
    value: Vec<u8>,
    new_value: Vec<u8>,
}

impl TimestampWriter {
    /// Copies the timestamps of the commits since the previous call. `retention` is that of keys.
    pub async fn update_tables(
        &mut self,
        lease: &Lease,
        tables: Vec<Collection>,
        retention: Duration,
    ) {
        let previous = &std::mem::take(&mut self.0);
        let updates = futures::stream::iter(tables).map(|table| async move {
            let result = update_table(lease, &table, previous.get(&table.id()).copied(), retention);
            let through = result.await.inspect_err(|error| {
                tracing::warn!(table = table.name(), %error, "cannot record the timestamps of idempotency keys");
            });
            Some((table.id(), through.ok()?))
        });
        let results: Vec<_> = updates.buffer_unordered(MAX_CONCURRENT_TABLES).collect().await;
        self.0.extend(results.into_iter().flatten());
    }
}

/// Copies the timestamps above `after`, or else of the recent history. Returns where it stopped.
async fn update_table(
    lease: &Lease,
    table: &Collection,
    after: Option<Timestamp>,
    retention: Duration,
) -> Result<Timestamp> {
    let client = lease.client();
    let after = match after {
        Some(after) => after,
        None => {
            // The since advances, so the scan starts above it. A restore wrote what precedes `created_at`.
            let entry = client.describe_collection(table).await?;
            let oldest = entry.upper - (retention + retention / 2);
            oldest.max(entry.since).max(entry.created_at)
        }
    };
    // An update is intact even if a forced recovery has lost later ones.
    let options = QueryOptions { can_read_gaps: true, ..QueryOptions::default() };
    let targets = [ReadTarget::all(table)];
    let mut scan = client.scan_updates_with(&targets, after, ReadTime::Latest, options).await?;
    let mut replacements = Vec::new();
    while let Some(chunk) = scan.next_chunk().await? {
        for row in chunk.rows.iter().filter(|row| row.diff > 0) {
            let Some(new_value) = add_timestamp(row.value, chunk.timestamp) else { continue };
            replacements.push(Replacement {
                key: row.key.into(),
                value: row.value.into(),
                new_value,
            });
            if replacements.len() == MAX_BATCH_KEYS {
                replace_rows(lease, table, &std::mem::take(&mut replacements)).await?;
            }
        }
    }
    if !replacements.is_empty() {
        replace_rows(lease, table, &replacements).await?;
    }
    Ok(scan.timestamp().max(after))
}

/// Returns `value` with `committed_at`, if it is the record of a commit that lacks it.
fn add_timestamp(value: &[u8], timestamp: Timestamp) -> Option<Vec<u8>> {
    let mut record = Record::decode(value).ok()?;
    let Record::V1 { is_committed: true, committed_at: committed_at @ None, .. } = &mut record
    else {
        return None;
    };
    *committed_at = Some(timestamp);
    // A `Value` orders the fields as a backup does, so that both give a key the same row.
    serde_json::to_value(record).and_then(|value| serde_json::to_vec(&value)).ok()
}

/// Skips the rows that have expired or have been replaced.
async fn replace_rows(lease: &Lease, table: &Collection, rows: &[Replacement]) -> Result<()> {
    let targets: Vec<_> = rows.iter().map(|row| ReadTarget::key(table, &row.key[..])).collect();
    let replace = lease.read_then_write(&targets, |snapshot, transaction| {
        for (index, Replacement { key, value, new_value }) in rows.iter().enumerate() {
            if snapshot.rows(index).any(|row| row.diff > 0 && row.value == value) {
                transaction.write(table, key, value, -1);
                transaction.write(table, key, new_value, 1);
            }
        }
        Ok(())
    });
    replace.await.map(drop)
}
