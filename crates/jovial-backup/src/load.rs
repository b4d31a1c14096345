//! Writes the rows of one collection of a backup, and what an import has in common with that.

use std::time::{Duration, Instant};

use anyhow::Result;
use jovial_client::{
    Collection, CollectionKind, Error, ErrorKind, Lease, Rows, RowsBuilder, Timestamp, WriteHandle,
};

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

/// Writes to `collection` the rows of `record` after the first `present_row_count`.
pub(crate) async fn load_rows(
    lease: &Lease,
    backup: &Backup,
    record: &CollectionRecord,
    collection: &Collection,
    present_row_count: u64,
) -> Result<()> {
    let mut destination = match record.kind {
        CollectionKind::Table => Destination::Table { lease, table: collection },
        CollectionKind::Source => Destination::Source {
            writer: lease.open_writer(collection).await?,
            upper: record.upper,
        },
    };
    let (mut reader, mut batch) = (backup.read_rows(record), RowsBuilder::default());
    let mut row_count = 0;
    while let Some(rows) = reader.read_chunk().await? {
        for row in rows.iter() {
            if batch.byte_count() >= BATCH_BYTES && destination.accepts_partial_batch() {
                destination.write_batch(&std::mem::take(&mut batch).finish(), false).await?;
            }
            if row_count >= present_row_count {
                batch.push(row.key, row.value, row.diff);
            }
            row_count += 1;
        }
    }
    Ok(destination.write_batch(&batch.finish(), true).await?)
}

enum Destination<'a> {
    Table {
        lease: &'a Lease,
        table: &'a Collection,
    },
    /// Each partial batch takes one timestamp, from 0 up. The last one is just below `upper`.
    Source {
        writer: WriteHandle,
        upper: Timestamp,
    },
}

impl Destination<'_> {
    fn accepts_partial_batch(&self) -> bool {
        match self {
            Self::Table { .. } => true,
            Self::Source { writer, upper } => writer.upper().next() < *upper,
        }
    }

    async fn write_batch(&mut self, rows: &Rows, is_last: bool) -> jovial_client::Result<()> {
        match self {
            Self::Table { .. } if rows.is_empty() => Ok(()),
            Self::Table { lease, table } => {
                retry_overloaded(async || {
                    let mut transaction = lease.begin_transaction();
                    transaction.write_rows(table, rows);
                    transaction.commit().await.map(drop)
                })
                .await
            }
            Self::Source { writer, upper } if writer.upper() == *upper => Ok(()),
            Self::Source { writer, upper } => {
                let new_upper = if is_last { *upper } else { writer.upper().next() };
                retry_overloaded(async || append_rows(writer, rows, new_upper).await).await
            }
        }
    }
}

async fn append_rows(
    writer: &WriteHandle,
    rows: &Rows,
    new_upper: Timestamp,
) -> jovial_client::Result<()> {
    let (mut append, timestamp) = (writer.begin_append(), new_upper.previous());
    rows.iter().for_each(|row| append.write(timestamp, row.key, row.value, row.diff));
    append.set_readable_from(timestamp);
    append.compare_and_append(writer.upper(), new_upper).await.map_err(Error::from)
}
