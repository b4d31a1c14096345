//! Writes the rows of one collection of a backup, and what an import has in common with that.

use std::time::Duration;

use anyhow::Result;
use jovial_client::{
    Collection, CollectionKind, Error, ErrorKind, Lease, Rows, RowsBuilder, Timestamp, WriteHandle,
};
use tokio::time::Instant;

use crate::archive::{Backup, CollectionRecord};

/// The size at which a batch is committed. It is small enough not to delay other tenants.
pub(crate) const BATCH_BYTES: usize = 512 << 10;
/// How long one batch waits for an overloaded store or a quota.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(60);

/// Repeats `write` while the store refuses it as `overloaded`, which means that nothing happened.
pub(crate) async fn retry_overloaded<T>(
    mut write: impl AsyncFnMut() -> jovial_client::Result<T>,
) -> jovial_client::Result<T> {
    let deadline = Instant::now() + OVERLOAD_TIMEOUT;
    loop {
        match write().await {
            Err(error) if error.kind == ErrorKind::Overloaded && Instant::now() < deadline => {
                tokio::time::sleep(error.retry_after.unwrap_or(Duration::from_millis(100))).await;
            }
            result => return result,
        }
    }
}

/// Reports an `error` that followed some of the writes of `operation`.
pub(crate) fn mark_incomplete(operation: &str, error: &anyhow::Error) -> anyhow::Error {
    let message = format!("the {operation} is incomplete, and a repeat continues it: {error:#}");
    Error::new(ErrorKind::Indeterminate, message).into()
}

/// Writes to `collection` the updates of `record`, except its first `present_row_count` rows.
pub(crate) async fn load_rows(
    lease: &Lease,
    backup: &Backup,
    record: &CollectionRecord,
    collection: &Collection,
    present_row_count: u64,
) -> Result<()> {
    match record.kind {
        CollectionKind::Table => {
            let commit_batch = async |rows: &Rows| {
                let mut transaction = lease.begin_transaction();
                transaction.write_rows(collection, rows);
                transaction.commit().await.map(drop)
            };
            let rows =
                write_batches(backup, record, present_row_count, u64::MAX, commit_batch).await?;
            if !rows.is_empty() {
                retry_overloaded(async || commit_batch(&rows).await).await?;
            }
            Ok(())
        }
        CollectionKind::Source if record.upper == Timestamp::MIN => Ok(()),
        CollectionKind::Source => {
            load_source(&lease.open_writer(collection).await?, backup, record).await
        }
    }
}

/// Passes up to `max_batch_count` full batches of the rows of `record` to `write_batch`, and
/// returns the remaining rows.
async fn write_batches(
    backup: &Backup,
    record: &CollectionRecord,
    skipped_row_count: u64,
    max_batch_count: u64,
    write_batch: impl AsyncFn(&Rows) -> jovial_client::Result<()>,
) -> Result<Rows> {
    let mut reader = backup.read_rows(&record.name, record.get_snapshot());
    let (mut batch, mut row_count, mut batch_count) = (RowsBuilder::default(), 0, 0);
    while let Some(rows) = reader.read_chunk().await? {
        for row in rows.iter() {
            if batch.byte_count() >= BATCH_BYTES && batch_count < max_batch_count {
                let rows = std::mem::take(&mut batch).finish();
                retry_overloaded(async || write_batch(&rows).await).await?;
                batch_count += 1;
            }
            if row_count >= skipped_row_count {
                batch.push(row.key, row.value, row.diff);
            }
            row_count += 1;
        }
    }
    Ok(batch.finish())
}

/// Each full batch takes one timestamp, from 0 up, inside a gap that ends at the snapshot.
async fn load_source(
    writer: &WriteHandle,
    backup: &Backup,
    record: &CollectionRecord,
) -> Result<()> {
    let append_rows = async |rows: &Rows, timestamp: Timestamp, readable_from| {
        let mut append = writer.begin_append();
        rows.iter().for_each(|row| append.write(timestamp, row.key, row.value, row.diff));
        append.set_readable_from(readable_from);
        append.compare_and_append(writer.upper(), timestamp.next()).await.map_err(Error::from)
    };
    let append_batch =
        async |rows: &Rows| append_rows(rows, writer.upper(), writer.upper().next()).await;
    let timestamp = record.get_snapshot().timestamp;
    let rows = write_batches(backup, record, 0, timestamp.0, append_batch).await?;
    let readable_from = if record.is_in_gap { timestamp.next() } else { timestamp };
    retry_overloaded(async || append_rows(&rows, timestamp, readable_from).await).await?;

    for records in record.later_updates.chunk_by(|left, right| left.timestamp == right.timestamp) {
        let (mut append, timestamp) = (writer.begin_append(), records[0].timestamp);
        for updates in records {
            let mut reader = backup.read_rows(&record.name, *updates);
            while let Some(rows) = reader.read_chunk().await? {
                rows.iter().for_each(|row| append.write(timestamp, row.key, row.value, row.diff));
                append.stage().await?;
            }
        }
        append.compare_and_append(writer.upper(), timestamp.next()).await.map_err(Error::from)?;
    }
    if writer.upper() < record.upper {
        writer
            .compare_and_append(writer.upper(), record.upper, Vec::new())
            .await
            .map_err(Error::from)?;
    }
    Ok(())
}
