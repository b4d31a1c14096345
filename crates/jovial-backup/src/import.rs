//! Adds the rows of a file to a table, exactly once.
//!
//! Each batch commits together with the import's row in the tenant's progress table, on condition
//! that this row is unchanged. So neither a repeat nor a concurrent import adds a row twice.

use std::path::Path;

use anyhow::{Result, ensure};
use jovial_client::{
    Collection, CollectionSpec, Error, ErrorKind, Lease, ReadTarget, ReadTime, Rows, Snapshot,
    Timestamp, split_collection_name,
};
use jovial_reconciler::ensure_table;
use serde::Serialize;
use sha2::{Digest, Sha256};

use crate::checksum::Contents;
use crate::load::retry_overloaded;
use crate::row_file::read_batches;

/// Has one row for each import: its table and the hash of its file, and the rows that are done.
pub(crate) const PROGRESS_TABLE_NAME: &str = "_imports";

/// The result of an import.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ImportSummary {
    /// A timestamp at which the table has all rows of the file.
    pub timestamp: Timestamp,
    /// The rows of the file.
    #[serde(flatten)]
    pub contents: Contents,
    /// The rows that earlier runs had imported.
    pub skipped_row_count: u64,
}

/// Imports the file at `path` into the table `name`, which is created if it does not exist.
///
/// The whole file is checked first, so bad input changes nothing. Rows then become visible batch by
/// batch. A repeat with the same rows and `label` adds only those that are missing.
pub async fn import_file(
    lease: &Lease,
    name: &str,
    path: &Path,
    label: &str,
) -> Result<ImportSummary> {
    let client = lease.client();
    let (tenant, _) = split_collection_name(name)?;
    let is_file = fs_err::tokio::metadata(path).await?.is_file();
    ensure!(is_file, "{} is not a regular file, and an import reads it twice", path.display());
    let (contents, file_hash) = inspect_file(path).await?;

    let progress_name = format!("{tenant}/{PROGRESS_TABLE_NAME}");
    let table = client.ensure_collections(&[CollectionSpec::table(name)]).await?.remove(0);
    let progress_table = ensure_table(client, CollectionSpec::table(progress_name)).await?;
    let progress_key = format!("{}/{file_hash}/{label}", table.id());
    let import = Import { lease, table, progress_table, progress_key };
    let progress = client.read(&[import.get_progress_target()], ReadTime::Latest).await?;
    let (mut timestamp, skipped_row_count) = (progress.timestamp(), decode_progress(&progress)?);

    let (mut batches, mut current) = (read_batches(path), Contents::default());
    while let Some(rows) = batches.recv().await.transpose()? {
        let first_row = current.row_count.max(skipped_row_count);
        let new_rows: Rows = rows.iter().skip((first_row - current.row_count) as usize).collect();
        current.add_rows(&rows);
        if !new_rows.is_empty() {
            let commit =
                async || import.commit_batch(&new_rows, first_row, current.row_count).await;
            timestamp = retry_overloaded(commit).await?;
        }
    }
    ensure!(current == contents, "{} changed during the import", path.display());
    Ok(ImportSummary { timestamp, contents, skipped_row_count })
}

/// Returns the checksum of the rows, and a hash that also depends on their order.
async fn inspect_file(path: &Path) -> Result<(Contents, String)> {
    let (mut batches, mut contents) = (read_batches(path), Contents::default());
    let mut hasher = Sha256::new();
    while let Some(rows) = batches.recv().await.transpose()? {
        contents.add_rows(&rows);
        hasher.update(rows.as_bytes());
    }
    Ok((contents, format!("{:x}", hasher.finalize())))
}

fn decode_progress(snapshot: &Snapshot) -> jovial_client::Result<u64> {
    let Some(row) = snapshot.rows(0).next() else { return Ok(0) };
    let value = String::from_utf8_lossy(row.value);
    value.parse().map_err(|_| Error::invalid(format!("malformed import progress: value={value:?}")))
}

struct Import<'a> {
    lease: &'a Lease,
    table: Collection,
    progress_table: Collection,
    progress_key: String,
}

impl Import<'_> {
    fn get_progress_target(&self) -> ReadTarget {
        ReadTarget::key(&self.progress_table, self.progress_key.as_bytes())
    }

    /// Commits `rows`, which are those from `first_row` up to `end_row` of the file.
    async fn commit_batch(
        &self,
        rows: &Rows,
        first_row: u64,
        end_row: u64,
    ) -> jovial_client::Result<Timestamp> {
        let targets = [self.get_progress_target()];
        let commit = self.lease.read_then_write(&targets, |snapshot, transaction| {
            let actual_row = decode_progress(snapshot)?;
            if actual_row != first_row {
                let message = format!(
                    "another import of this file is running: expected_row={first_row}, \
                     actual_row={actual_row}"
                );
                return Err(Error::new(ErrorKind::Conflict, message));
            }
            for row in snapshot.rows(0) {
                transaction.write(&self.progress_table, row.key, row.value, -row.diff);
            }
            let (key, value) = (self.progress_key.as_bytes(), end_row.to_string());
            transaction.write(&self.progress_table, key, value.as_bytes(), 1);
            transaction.write_rows(&self.table, rows);
            Ok(())
        });
        Ok(commit.await?.0)
    }
}
