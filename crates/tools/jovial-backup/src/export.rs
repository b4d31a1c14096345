//! Writes a collection at one timestamp to a file.
//!
//! Rows go to `FILE.partial`, which becomes `FILE` when it is complete. `FILE.progress` records how
//! much of it is durable, so a repeat continues from there while the timestamp is readable. A run keeps
//! `FILE.partial` locked, and only the owner of that lock changes any of these files.

use std::fs::TryLockError;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use fs_err::tokio::{self as fs, File};
use jovial_api::json::text;
use jovial_client::{
    Collection, CollectionId, Error, ErrorKind, KeyRange, Lease, QueryOptions, ReadTarget,
    ReadTime, Timestamp,
};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;

use crate::checksum::Contents;
use crate::files::{add_suffix, rename_durably, sync_file, write_atomically};
use crate::row_file::encode_line;

const PROGRESS_INTERVAL_BYTES: u64 = 8 << 20;

/// The result of an export.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ExportSummary {
    /// The timestamp of the rows.
    pub timestamp: Timestamp,
    /// The rows of the file.
    #[serde(flatten)]
    pub contents: Contents,
    /// The rows that earlier runs had written.
    pub skipped_row_count: u64,
}

#[derive(Serialize, Deserialize)]
struct Progress {
    cluster_id: u64,
    collection: CollectionId,
    timestamp: Timestamp,
    #[serde(default)]
    history_version: Option<u64>,
    /// The first `byte_count` bytes have `contents`, which are all rows below `next_key`.
    byte_count: u64,
    contents: Contents,
    #[serde(with = "text")]
    next_key: Bytes,
}

async fn read_progress(path: &Path) -> Result<Option<Progress>> {
    match fs::read(path).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => Ok(Some(serde_json::from_slice(&result?)?)),
    }
}

/// Exports `collection` at `time` to `path`, which must not exist.
///
/// An interrupted export continues at its own timestamp and `history_version`, and fails with
/// `compacted` if that is no longer readable.
/// Fails with `conflict` while another export to `path` is running.
pub async fn export_collection(
    lease: &Lease,
    collection: &Collection,
    path: &Path,
    time: ReadTime,
    history_version: Option<u64>,
) -> Result<ExportSummary> {
    check_absent(path).await?;
    let partial_path = add_suffix(path, ".partial");
    let mut file = lock_partial_file(&partial_path).await?;
    let result = complete_export(lease, collection, path, time, history_version, &mut file).await;
    if result.is_err() && fs::metadata(&partial_path).await.is_ok_and(|it| it.len() == 0) {
        // The export's own error is the one to report.
        let _ = fs::remove_file(&partial_path).await;
    }
    result
}

async fn check_absent(path: &Path) -> Result<()> {
    if tokio::fs::try_exists(path).await? {
        let message = format!("{} exists", path.display());
        return Err(Error::new(ErrorKind::AlreadyExists, message).into());
    }
    Ok(())
}

/// Opens or creates the file at `path`, with a lock that lasts until it is closed.
async fn lock_partial_file(path: &Path) -> Result<File> {
    let file = fs_err::OpenOptions::new().create(true).append(true).open(path)?;
    let is_owner = match file.file().try_lock() {
        // The previous owner may have renamed or removed the file since it was opened.
        Ok(()) => fs::metadata(path).await.ok().map(|it| it.ino()) == Some(file.metadata()?.ino()),
        Err(TryLockError::WouldBlock) => false,
        Err(TryLockError::Error(error)) => {
            return Err(error).with_context(|| format!("cannot lock {}", path.display()));
        }
    };
    let message = format!("another export is writing {}", path.display());
    ensure!(is_owner, Error::new(ErrorKind::Conflict, message));
    Ok(File::from_std(file))
}

/// Completes `file`, which is the locked partial file of `path`, and renames it.
async fn complete_export(
    lease: &Lease,
    collection: &Collection,
    path: &Path,
    time: ReadTime,
    history_version: Option<u64>,
    file: &mut File,
) -> Result<ExportSummary> {
    let (partial_path, progress_path) =
        (add_suffix(path, ".partial"), add_suffix(path, ".progress"));
    let describe_resumption =
        || format!("cannot continue the export; delete {} to start over", progress_path.display());
    let cluster_id = lease.client().get_cluster_id();
    let hold_at = async |time, version| {
        lease.hold_timestamp(&[collection.with_history_version(version)], time).await
    };
    let resumed = read_progress(&progress_path).await.with_context(describe_resumption)?;
    let (mut progress, _hold) = if let Some(progress) = resumed {
        let resume = async {
            progress.check(cluster_id, collection, time, &partial_path).await?;
            anyhow::Ok(hold_at(ReadTime::At(progress.timestamp), progress.history_version).await?.1)
        };
        let hold = resume.await.with_context(describe_resumption)?;
        (progress, hold)
    } else {
        // A timestamp that the export picks belongs to the present history.
        let history_version = match (history_version, time) {
            (None, ReadTime::Latest | ReadTime::Freshest) => {
                Some(lease.client().describe_collection(collection).await?.history_version)
            }
            _ => history_version.or(collection.history_version()),
        };
        let (timestamp, hold) = hold_at(time, history_version).await?;
        let (byte_count, contents, next_key) = Default::default();
        let collection = collection.id();
        (
            Progress {
                cluster_id,
                collection,
                timestamp,
                history_version,
                byte_count,
                contents,
                next_key,
            },
            hold,
        )
    };

    let skipped_row_count = progress.contents.row_count;
    write_rows(lease, collection, &mut progress, file, &progress_path).await?;
    check_absent(path).await?;
    if tokio::fs::try_exists(&progress_path).await? {
        fs::remove_file(&progress_path).await?;
    }
    rename_durably(&partial_path, path).await?;
    let Progress { timestamp, contents, .. } = progress;
    Ok(ExportSummary { timestamp, contents, skipped_row_count })
}

impl Progress {
    async fn check(
        &self,
        cluster_id: u64,
        collection: &Collection,
        time: ReadTime,
        partial_path: &Path,
    ) -> Result<()> {
        let is_same_collection =
            (self.cluster_id, self.collection) == (cluster_id, collection.id());
        ensure!(is_same_collection, "it is of another collection than {collection}");
        let is_other_time = matches!(time, ReadTime::At(timestamp) if timestamp != self.timestamp);
        ensure!(!is_other_time, "it is at timestamp {}", self.timestamp);
        let size = fs::metadata(partial_path).await?.len();
        ensure!(size >= self.byte_count, "{} is truncated", partial_path.display());
        Ok(())
    }
}

/// Appends the rows from `progress.next_key` on, and records the progress between keys.
async fn write_rows(
    lease: &Lease,
    collection: &Collection,
    progress: &mut Progress,
    file: &mut File,
    progress_path: &Path,
) -> Result<()> {
    file.set_len(progress.byte_count).await?;
    let range = KeyRange { start: progress.next_key.clone(), end: None };
    let target = ReadTarget::range(collection, range);
    let options = QueryOptions { history_version: progress.history_version, ..<_>::default() };
    let mut scan =
        lease.client().scan_with(&[target], ReadTime::At(progress.timestamp), options).await?;
    let (mut lines, mut last_key, mut unrecorded_bytes) = (Vec::new(), Vec::new(), 0);
    while let Some(chunk) = scan.next_chunk().await? {
        for row in chunk.rows.iter() {
            if unrecorded_bytes >= PROGRESS_INTERVAL_BYTES && row.key != last_key {
                file.write_all(&std::mem::take(&mut lines)).await?;
                sync_file(file).await?;
                progress.byte_count += std::mem::take(&mut unrecorded_bytes);
                progress.next_key = Bytes::copy_from_slice(row.key);
                write_atomically(progress_path, &serde_json::to_vec(progress)?).await?;
            }
            let previous_length = lines.len();
            encode_line(row, &mut lines);
            unrecorded_bytes += (lines.len() - previous_length) as u64;
            progress.contents.add_row(row);
            row.key.clone_into(&mut last_key);
        }
        file.write_all(&lines).await?;
        lines.clear();
    }
    Ok(sync_file(file).await?)
}
