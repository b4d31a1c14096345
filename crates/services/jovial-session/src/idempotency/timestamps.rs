//! Copies commit timestamps from the history of a key table into the rows of earlier releases.
//!
//! The history ends with the timeline, and keys expire only while a session runs. So after an
//! outage or a step of the clocks, a key can outlive the update that has its timestamp.

use std::time::Duration;

use futures::StreamExt;
use jovial_client::{
    Collection, ErrorKind, Lease, QueryOptions, ReadTarget, ReadTime, Result, Timestamp,
};

use super::{MAX_BATCH_KEYS, MAX_CONCURRENT_TABLES, Record};

/// A row, and the value that replaces it.
struct Replacement {
    key: Vec<u8>,
    value: Vec<u8>,
    new_value: Vec<u8>,
}

/// Returns the `tables` for which it failed. `retention` is that of keys.
pub async fn copy_timestamps(
    lease: &Lease,
    tables: Vec<Collection>,
    retention: Duration,
) -> Vec<Collection> {
    let updates = futures::stream::iter(tables).map(|table| async move {
        let error = update_table(lease, &table, retention).await.err();
        let error = error.filter(|error| error.kind != ErrorKind::NotFound)?;
        tracing::warn!(table = table.name(), %error, "cannot record the timestamps of idempotency keys");
        Some(table)
    });
    updates.buffer_unordered(MAX_CONCURRENT_TABLES).filter_map(std::future::ready).collect().await
}

/// Copies the timestamps of the recent history.
async fn update_table(lease: &Lease, table: &Collection, retention: Duration) -> Result<()> {
    let client = lease.client();
    // The since advances, so the scan starts above it. A restore wrote what precedes `created_at`.
    let entry = client.describe_collection(table).await?;
    let oldest = entry.upper - (retention + retention / 2);
    let after = oldest.max(entry.since).max(entry.created_at);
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
    Ok(())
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
