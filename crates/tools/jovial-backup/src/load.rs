//! Writes the rows of one collection of a backup, and what an import has in common with that.

use std::time::Duration;

use anyhow::Result;
use jovial_client::{
    AppendBatch, Client, Collection, CollectionKind, Error, ErrorKind, Lease, Rows, RowsBuilder,
    Timestamp, WriteHandle,
};
use tokio::time::Instant;

use crate::archive::{Backup, CollectionRecord};

/// The size at which a batch is committed. It is small enough not to delay other tenants.
pub(crate) const BATCH_BYTES: usize = 512 << 10;
/// How long one batch waits for an overloaded store or a quota. A retry-after from that time extends it.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(60);
const COMPACTION_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Repeats `write` while the store refuses it as `overloaded`, which means that nothing happened.
pub(crate) async fn retry_overloaded<T>(
    mut write: impl AsyncFnMut() -> jovial_client::Result<T>,
) -> jovial_client::Result<T> {
    let timeout_at = Instant::now() + OVERLOAD_TIMEOUT;
    let mut deadline = timeout_at;
    loop {
        match write().await {
            Err(error) if error.kind == ErrorKind::Overloaded && Instant::now() < deadline => {
                let delay = error.get_retry_delay().unwrap_or(Duration::from_millis(100));
                if Instant::now() < timeout_at {
                    deadline = deadline.max(Instant::now() + error.retry_after.unwrap_or(delay));
                }
                tokio::time::sleep(delay).await;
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
            load_table(lease, backup, record, collection, present_row_count).await
        }
        CollectionKind::Source => {
            // The client library repeats an overloaded append until its timeout.
            let lease = lease.with_timeout(lease.client().timeout().max(OVERLOAD_TIMEOUT));
            // Even an unwritten source gets a writer, which keeps others out while it is hidden.
            let writer = lease.open_writer(collection).await?;
            let is_view = backup.manifest.views.iter().any(|view| view.name == record.name);
            let writer = if is_view { writer.mark_derived() } else { writer };
            load_source(lease.client(), collection, &writer, backup, record).await
        }
    }
}

async fn load_table(
    lease: &Lease,
    backup: &Backup,
    record: &CollectionRecord,
    table: &Collection,
    skipped_row_count: u64,
) -> Result<()> {
    let commit_batch = async |rows: Rows| {
        retry_overloaded(async || {
            let mut transaction = lease.begin_transaction();
            transaction.write_rows(table, &rows);
            transaction.commit().await
        })
        .await
    };
    let mut reader = backup.read_rows(&record.name, record.get_snapshot());
    let (mut batch, mut row_count) = (RowsBuilder::default(), 0);
    while let Some(rows) = reader.read_chunk().await? {
        for row in rows.iter() {
            if batch.byte_count() >= BATCH_BYTES {
                commit_batch(std::mem::take(&mut batch).finish()).await?;
            }
            if row_count >= skipped_row_count {
                batch.push(row.key, row.value, row.diff);
            }
            row_count += 1;
        }
    }
    if batch.byte_count() > 0 {
        commit_batch(batch.finish()).await?;
    }
    Ok(())
}

async fn load_source(
    client: &Client,
    source: &Collection,
    writer: &WriteHandle,
    backup: &Backup,
    record: &CollectionRecord,
) -> Result<()> {
    let snapshot = record.get_snapshot();
    let first_readable = if record.is_in_gap { record.upper } else { snapshot.timestamp };
    let gaps = [&[(Timestamp::MIN, first_readable)], &record.later_gaps[..]].concat();
    let mut loader =
        SourceLoader { client, source, writer, gaps, append: writer.begin_append(), byte_count: 0 };

    let batch_bytes = choose_batch_bytes(snapshot.extent.length, snapshot.timestamp);
    let mut reader = backup.read_rows(&record.name, snapshot);
    while let Some(rows) = reader.read_chunk().await? {
        if loader.byte_count >= batch_bytes && writer.upper() < snapshot.timestamp {
            loader.advance_upper(writer.upper().next()).await?;
        }
        loader.write_rows(writer.upper(), &rows).await?;
    }

    for records in record.later_updates.chunk_by(|left, right| left.timestamp == right.timestamp) {
        let timestamp = records[0].timestamp;
        let byte_count: u64 = records.iter().map(|updates| updates.extent.length).sum();
        if loader.byte_count + byte_count > BATCH_BYTES as u64
            || loader.find_next_gap() <= timestamp
        {
            loader.advance_upper(timestamp).await?;
        }
        for updates in records {
            let mut reader = backup.read_rows(&record.name, *updates);
            while let Some(rows) = reader.read_chunk().await? {
                loader.write_rows(timestamp, &rows).await?;
            }
        }
    }
    Ok(loader.advance_upper(record.upper).await?)
}

/// Each batch of a snapshot needs one of the timestamps up to its own. The rows were appended at
/// those, so an even share of them fits in an append.
fn choose_batch_bytes(snapshot_bytes: u64, timestamp: Timestamp) -> u64 {
    snapshot_bytes.div_ceil(timestamp.next().0).max(BATCH_BYTES as u64)
}

/// Appends to a source, and leaves `gaps` unreadable.
struct SourceLoader<'a> {
    client: &'a Client,
    source: &'a Collection,
    writer: &'a WriteHandle,
    gaps: Vec<(Timestamp, Timestamp)>,
    /// The next append, whose rows are all below [`Self::find_next_gap`], and their size.
    append: AppendBatch<'a>,
    byte_count: u64,
}

impl SourceLoader<'_> {
    /// Returns the start of the first gap above the upper. An append can only begin with a gap.
    fn find_next_gap(&self) -> Timestamp {
        let starts = self.gaps.iter().map(|(start, _)| *start);
        starts.filter(|start| *start > self.writer.upper()).min().unwrap_or(Timestamp::MAX)
    }

    async fn write_rows(&mut self, timestamp: Timestamp, rows: &Rows) -> jovial_client::Result<()> {
        rows.iter().for_each(|row| self.append.write(timestamp, row.key, row.value, row.diff));
        self.byte_count += rows.byte_count() as u64;
        self.append.stage().await
    }

    /// Waits until compaction has removed the gap below the snapshot, if it can. The saved source
    /// did not have that gap, and its own may reach the store's limit.
    async fn wait_for_compaction(&self) -> jovial_client::Result<()> {
        let deadline = Instant::now() + self.client.timeout();
        let max_since = self.client.get_timestamp().await?.min(self.writer.upper().previous());
        let is_removable = |&(start, end): &(_, _)| start == Timestamp::MIN && end <= max_since;
        while self.client.describe_collection(self.source).await?.gaps.iter().any(is_removable)
            && Instant::now() < deadline
        {
            tokio::time::sleep(COMPACTION_POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn advance_upper(&mut self, new_upper: Timestamp) -> jovial_client::Result<()> {
        while self.writer.upper() < new_upper {
            let (start, end) = (self.writer.upper(), new_upper.min(self.find_next_gap()));
            if start > Timestamp::MIN && self.gaps.iter().map(|gap| gap.0).max() == Some(start) {
                self.wait_for_compaction().await?;
            }
            let mut append = std::mem::replace(&mut self.append, self.writer.begin_append());
            let gap_ends = self.gaps.iter().filter(|gap| gap.0 <= start).map(|gap| gap.1);
            append.set_readable_from(gap_ends.fold(start, Ord::max).min(end));
            append.compare_and_append(start, end).await?;
            self.byte_count = 0;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spread_a_snapshot_over_its_timestamps() {
        assert_eq!(choose_batch_bytes(100 << 30, Timestamp(99)), 1 << 30);
        assert_eq!(choose_batch_bytes(100 << 30, Timestamp::TIMELINE_START), BATCH_BYTES as u64);
    }
}
