//! Adds the rows of a file to a table, exactly once.
//!
//! Each batch commits together with the import's row in the tenant's progress table, on condition
//! that this row is unchanged. So neither a repeat nor a concurrent import adds a row twice.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, ensure};
use jovial_client::{
    Client, Collection, CollectionId, CollectionKind, CollectionSpec, Error, ErrorKind, Lease,
    ReadTarget, ReadTime, Row, Rows, Snapshot, Timestamp, split_collection_name,
};
use serde::Serialize;
use sha2::{Digest, Sha256};

use crate::checksum::{Contents, scan_stored_rows};
use crate::load::{mark_incomplete, retry_overloaded};
use crate::row_file::read_batches;

/// Has one row for each import: its table and the hash of its file, and the rows that are done.
const PROGRESS_TABLE_NAME: &str = "_imports";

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
    split_collection_name(name)?;
    let is_file = fs_err::tokio::metadata(path).await?.is_file();
    ensure!(is_file, "{} is not a regular file, and an import reads it twice", path.display());
    let (contents, file_hash) = inspect_file(path).await?;

    let table = client.ensure_collections(&[CollectionSpec::table(name)]).await?.remove(0);
    let import = Import::open(lease, table, &format!("{file_hash}/{label}")).await?;
    let progress = import.read_progress().await?;
    let (mut timestamp, skipped_row_count) = (progress.timestamp(), decode_progress(&progress)?);

    let (mut batches, mut current) = (read_batches(path), Contents::default());
    let mut has_committed = false;
    let commit_batches = async {
        while let Some(rows) = batches.recv().await.transpose()? {
            let first_row = current.row_count.max(skipped_row_count);
            let new_rows: Rows =
                rows.iter().skip((first_row - current.row_count) as usize).collect();
            current.add_rows(&rows);
            if !new_rows.is_empty() {
                let commit =
                    async || import.commit_batch(&new_rows, first_row, current.row_count).await;
                timestamp = retry_overloaded(commit).await?;
                has_committed = true;
            }
        }
        ensure!(current == contents, "{} changed during the import", path.display());
        Ok(())
    };
    let result = commit_batches.await;
    result
        .map_err(|error| if has_committed { mark_incomplete("import", &error) } else { error })?;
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
    snapshot.rows(0).next().map_or(Ok(0), |row| decode_row_count(row.value))
}

fn decode_row_count(value: &[u8]) -> jovial_client::Result<u64> {
    let value = String::from_utf8_lossy(value);
    value.parse().map_err(|_| Error::invalid(format!("malformed import progress: value={value:?}")))
}

/// Returns, for each table, the number of rows that each of its imports had added at `timestamp`.
/// Returns `None` unless `collection` is a progress table with no other rows, since a tenant may
/// have given that name to a collection of its own.
pub(crate) async fn read_import_progress(
    client: &Client,
    collection: &Collection,
    timestamp: Timestamp,
) -> Result<Option<BTreeMap<CollectionId, BTreeMap<String, u64>>>> {
    let (_, name) = split_collection_name(collection.name())?;
    if name != PROGRESS_TABLE_NAME || collection.kind() != CollectionKind::Table {
        return Ok(None);
    }
    let decode_row = |row: Row<'_>| {
        let (table, import_id) = str::from_utf8(row.key).ok()?.split_once('/')?;
        let row_count = decode_row_count(row.value).ok().filter(|_| row.diff == 1)?;
        Some((CollectionId(table.parse().ok()?), import_id.to_owned(), row_count))
    };
    let mut imports = BTreeMap::<_, BTreeMap<_, _>>::new();
    let mut scan = scan_stored_rows(client, collection, timestamp, false).await?;
    while let Some(chunk) = scan.next_chunk().await? {
        for row in chunk.rows.iter() {
            let Some((table, import_id, row_count)) = decode_row(row) else { return Ok(None) };
            imports.entry(table).or_default().insert(import_id, row_count);
        }
    }
    Ok(Some(imports))
}

/// Records `imports`, from [`read_import_progress`], for `table`, which is not published yet.
pub(crate) async fn restore_import_progress(
    lease: &Lease,
    table: &Collection,
    imports: &BTreeMap<String, u64>,
) -> jovial_client::Result<()> {
    for (import_id, row_count) in imports {
        let import = Import::open(lease, table.clone(), import_id).await?;
        let (first_row, no_rows) =
            (decode_progress(&import.read_progress().await?)?, Rows::default());
        retry_overloaded(async || import.commit_batch(&no_rows, first_row, *row_count).await)
            .await?;
    }
    Ok(())
}

struct Import<'a> {
    lease: &'a Lease,
    table: Collection,
    progress_table: Collection,
    progress_key: String,
}

impl<'a> Import<'a> {
    /// `import_id` is the hash of the file and the label.
    async fn open(
        lease: &'a Lease,
        table: Collection,
        import_id: &str,
    ) -> jovial_client::Result<Self> {
        let (tenant, _) = split_collection_name(table.name())?;
        let spec = CollectionSpec::table(format!("{tenant}/{PROGRESS_TABLE_NAME}"));
        let progress_table = lease.client().ensure_collections(&[spec]).await?.remove(0);
        let progress_key = format!("{}/{import_id}", table.id());
        Ok(Self { lease, table, progress_table, progress_key })
    }

    async fn read_progress(&self) -> jovial_client::Result<Snapshot> {
        self.lease.client().read(&[self.get_progress_target()], ReadTime::Latest).await
    }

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
                let diff = row.diff.checked_neg().ok_or_else(|| {
                    Error::invalid(format!("malformed import progress: count={}", row.diff))
                })?;
                transaction.write(&self.progress_table, row.key, row.value, diff);
            }
            let (key, value) = (self.progress_key.as_bytes(), end_row.to_string());
            transaction.write(&self.progress_table, key, value.as_bytes(), 1);
            transaction.write_rows(&self.table, rows);
            Ok(())
        });
        Ok(commit.await?.0)
    }
}
