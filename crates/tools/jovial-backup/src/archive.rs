//! The files of a backup: `manifest.json`, which is written last, and parts with the rows.
//!
//! A part is a sequence of chunks, each a big-endian `u32` length and a `Rows` in `postcard`
//! encoding. The chunks of a collection are adjacent, and its rows are in order of key and value.

use std::collections::{BTreeMap, BTreeSet};
use std::io::SeekFrom;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use fs_err::tokio::{self as fs, File};
use futures::{StreamExt, TryStreamExt};
use jovial_api::json::text;
use jovial_client::limits::MAX_FRAME_BYTES;
use jovial_client::{CollectionKind, Quota, Rows, Settings, TableOrigin, TenantId, Timestamp};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use sha2::{Digest, Sha256};
use tokio::io::{AsyncReadExt, AsyncSeekExt, AsyncWriteExt, BufWriter};

use crate::checksum::{Checksum, Contents};
use crate::cut::is_unknown_to_previous_release;
use crate::files::{sync_file, write_atomically};
use crate::idempotency::has_idempotency_name;
use crate::import::has_progress_name;
use crate::saved_keys::OmittedKeys;

/// Version 1 has no `later_updates` and no `imports`. Version 2 has no `cluster_id`, `later_gaps`
/// or `dropped_inputs`. A reader ignores the `predecessor_interval` and `ahead_intervals` of 0.5.0.
const FORMAT_VERSION: u32 = 4;
const MANIFEST_NAME: &str = "manifest.json";

/// The number of collections that are read or written at a time.
pub(crate) const CONCURRENCY: usize = 8;

#[derive(Serialize, Deserialize)]
struct Envelope<'a> {
    format_version: u32,
    /// Of the text of `manifest`.
    sha256: String,
    #[serde(borrow)]
    manifest: &'a RawValue,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub timestamp: Timestamp,
    /// The store nodes' system clock, just after `timestamp` was chosen. Before version 3, or
    /// without an operator's credential, it is that of the machine that took the backup.
    pub wall_clock: Timestamp,
    #[serde(default)]
    pub cluster_id: Option<u64>,
    pub tenants: BTreeMap<String, Quota>,
    /// The ids of `tenants`, and of those that its views read. Release 0.6.0 saved none.
    #[serde(default)]
    pub tenant_ids: BTreeMap<String, TenantId>,
    /// It is known to have the idempotency keys of every tenant. Release 0.6.0 did not record that.
    #[serde(default)]
    pub is_whole_store: bool,
    /// Empty unless the whole store was selected.
    #[serde(default)]
    pub settings: Settings,
    pub collections: Vec<CollectionRecord>,
    pub views: Vec<ViewRecord>,
    /// It was written by release 0.5.0 or earlier.
    #[serde(skip)]
    pub is_legacy: bool,
    #[serde(skip)]
    pub omitted_keys: OmittedKeys,
    /// The only one of `tenants` had another name in the backup.
    #[serde(skip)]
    pub is_tenant_renamed: bool,
    /// The live tenants that the operator has declared to be the saved ones.
    #[serde(skip)]
    pub accepted_tenants: BTreeSet<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CollectionRecord {
    pub name: String,
    pub kind: CollectionKind,
    pub retention: Duration,
    pub metadata_version: u64,
    #[serde(with = "text")]
    pub metadata: Bytes,
    /// Only a source can lag the backup's timestamp, or be ahead of it, as a closed one is.
    pub upper: Timestamp,
    /// The timestamp of the rows, if it is not just below `upper`.
    #[serde(default)]
    pub snapshot_timestamp: Option<Timestamp>,
    /// The source was not readable just below `upper`, and stays so after a restore.
    #[serde(default)]
    pub is_in_gap: bool,
    pub contents: Contents,
    pub extent: Extent,
    /// The updates between `snapshot_timestamp` and `upper`, in order of timestamp.
    #[serde(default)]
    pub later_updates: Vec<UpdateRecord>,
    /// The unreadable ranges `start..end` that begin between `snapshot_timestamp` and `upper`.
    #[serde(default)]
    pub later_gaps: Vec<(Timestamp, Timestamp)>,
    /// The number of rows that each import had added to the table.
    #[serde(default)]
    pub imports: BTreeMap<String, u64>,
    /// How the history of a table had begun, from version 4.
    #[serde(default)]
    pub origin: Option<TableOrigin>,
    /// `name` is not the one that the collection had in the backup.
    #[serde(skip)]
    pub is_renamed: bool,
}

/// Updates of a source at one timestamp, which the next record may share.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct UpdateRecord {
    pub timestamp: Timestamp,
    pub contents: Contents,
    pub extent: Extent,
}

impl Manifest {
    /// Forgets the output of each view above `timestamp`, so that its worker recomputes it. The
    /// restored inputs may have other updates there.
    pub fn truncate_views(&mut self) {
        let names: BTreeSet<_> = self.views.iter().map(|view| &view.name).collect();
        for record in self.collections.iter_mut().filter(|record| names.contains(&record.name)) {
            (record.later_updates, record.later_gaps) = Default::default();
            if let Some(timestamp) = record.snapshot_timestamp.take() {
                record.upper = timestamp.next();
            }
            if record.upper > self.timestamp.next() {
                (record.upper, record.is_in_gap, record.contents, record.extent.length) =
                    Default::default();
            }
        }
    }
}

impl CollectionRecord {
    /// Returns the record of a collection that has no rows at `timestamp`.
    pub fn new(
        name: String,
        kind: CollectionKind,
        retention: Duration,
        (metadata_version, metadata): (u64, Bytes),
        timestamp: Timestamp,
    ) -> Self {
        Self {
            name,
            kind,
            retention,
            metadata_version,
            metadata,
            upper: timestamp.next(),
            snapshot_timestamp: None,
            is_in_gap: false,
            contents: Contents::default(),
            extent: Extent { part: 0, offset: 0, length: 0 },
            later_updates: Vec::new(),
            later_gaps: Vec::new(),
            imports: BTreeMap::new(),
            origin: None,
            is_renamed: false,
        }
    }

    /// Returns the rows, as updates.
    pub fn get_snapshot(&self) -> UpdateRecord {
        let timestamp = self.snapshot_timestamp.unwrap_or(self.upper.previous());
        UpdateRecord { timestamp, contents: self.contents, extent: self.extent }
    }

    /// Returns the snapshot, followed by `later_updates`.
    pub fn iter_updates(&self) -> impl Iterator<Item = UpdateRecord> {
        std::iter::once(self.get_snapshot()).chain(self.later_updates.iter().copied())
    }

    /// Returns whether it is a table, other than one of keys or of imports.
    pub fn is_data_table(&self) -> bool {
        self.kind == CollectionKind::Table
            && !has_idempotency_name(&self.name)
            && !has_progress_name(&self.name)
    }

    /// Returns the checksum of the contents just below `upper`.
    pub fn compute_final_checksum(&self) -> Checksum {
        self.iter_updates().map(|updates| updates.contents.checksum).sum()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ViewRecord {
    pub name: String,
    pub cluster: String,
    pub plan: String,
    pub inputs: Vec<String>,
    /// The indexes of the `inputs` that were dropped, which has stopped the view.
    #[serde(default)]
    pub dropped_inputs: BTreeSet<usize>,
    /// One collection of each other tenant whose rows the output may have, also from an earlier definition.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub origins: BTreeSet<String>,
}

/// The bytes of one collection in a part.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub part: usize,
    pub offset: u64,
    pub length: u64,
}

/// What a backup or a restore covers.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct BackupSummary {
    /// The timestamp of the backup.
    pub timestamp: Timestamp,
    /// The number of collections, including the outputs of views.
    pub collection_count: usize,
    /// The number of views.
    pub view_count: usize,
    /// The number of distinct rows.
    pub row_count: u64,
    /// The size of the rows.
    pub byte_count: u64,
}

/// A collection in a backup.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedCollection {
    /// `TENANT/NAME`.
    pub name: String,
    /// How the collection is written.
    pub kind: CollectionKind,
    /// The retention at the backup's timestamp.
    pub retention: Duration,
    /// The saved updates are those below it.
    pub upper: Timestamp,
    /// The metadata at the backup's timestamp.
    pub metadata: Bytes,
}

/// A complete backup in a directory.
#[derive(Debug)]
pub struct Backup {
    pub(crate) directory: PathBuf,
    pub(crate) manifest: Manifest,
}

fn compute_sha256(text: &str) -> String {
    format!("{:x}", Sha256::digest(text))
}

fn get_part_path(directory: &Path, part: usize) -> PathBuf {
    directory.join(format!("part-{part}.rows"))
}

impl Backup {
    /// Returns the cluster that the backup came from, unless its format has no record of it.
    pub fn cluster_id(&self) -> Option<u64> {
        self.manifest.cluster_id
    }

    /// Reads and checks the manifest.
    pub async fn open(directory: &Path) -> Result<Self> {
        let path = directory.join(MANIFEST_NAME);
        let text = fs::read_to_string(&path).await;
        let text =
            text.with_context(|| format!("{} is not a complete backup", directory.display()))?;
        let mut manifest = decode_manifest(&text).with_context(|| path.display().to_string())?;
        manifest.truncate_views();
        Ok(Self { directory: directory.to_owned(), manifest })
    }

    /// Completes the backup. The parts must be durable.
    pub(crate) async fn write_manifest(&self) -> Result<()> {
        let manifest = &serde_json::value::to_raw_value(&self.manifest)?;
        let sha256 = compute_sha256(manifest.get());
        let envelope = Envelope { format_version: FORMAT_VERSION, sha256, manifest };
        let path = self.directory.join(MANIFEST_NAME);
        Ok(write_atomically(&path, &serde_json::to_vec(&envelope)?).await?)
    }

    /// Returns the totals.
    pub fn summarize(&self) -> BackupSummary {
        let Manifest { timestamp, collections, views, .. } = &self.manifest;
        BackupSummary {
            timestamp: *timestamp,
            collection_count: collections.len(),
            view_count: views.len(),
            row_count: collections.iter().map(|record| record.contents.row_count).sum(),
            byte_count: collections
                .iter()
                .flat_map(CollectionRecord::iter_updates)
                .map(|it| it.extent.length)
                .sum(),
        }
    }

    /// Returns the collections, in order of name.
    pub fn list_collections(&self) -> Vec<SavedCollection> {
        let records = self.manifest.collections.iter().cloned();
        let convert = |CollectionRecord { name, kind, retention, upper, metadata, .. }| {
            SavedCollection { name, kind, retention, upper, metadata }
        };
        records.map(convert).collect()
    }

    /// Reads the collection `name` into memory: its rows, as updates at their timestamp, and then
    /// any later updates of a source.
    pub async fn read_updates(&self, name: &str) -> Result<Vec<(Timestamp, Rows)>> {
        let record = self.manifest.collections.iter().find(|record| record.name == name);
        let record = record.with_context(|| format!("the backup has no collection {name:?}"))?;
        let mut chunks = Vec::new();
        for updates in record.iter_updates() {
            let mut reader = self.read_rows(name, updates);
            while let Some(rows) = reader.read_chunk().await? {
                chunks.push((updates.timestamp, rows));
            }
        }
        Ok(chunks)
    }

    /// Reads every row, and checks it against the manifest.
    pub async fn verify_rows(&self) -> Result<()> {
        let collections = futures::stream::iter(&self.manifest.collections);
        collections
            .map(Ok)
            .try_for_each_concurrent(CONCURRENCY, |it| self.verify_collection(it))
            .await
    }

    pub(crate) async fn verify_collection(&self, record: &CollectionRecord) -> Result<()> {
        for updates in record.iter_updates() {
            let mut reader = self.read_rows(&record.name, updates);
            while reader.read_chunk().await?.is_some() {}
        }
        Ok(())
    }

    pub(crate) fn read_rows<'a>(&self, name: &'a str, record: UpdateRecord) -> RowReader<'a> {
        let path = get_part_path(&self.directory, record.extent.part);
        RowReader {
            path,
            name,
            record,
            file: None,
            consumed_bytes: 0,
            contents: Contents::default(),
        }
    }
}

fn decode_manifest(text: &str) -> Result<Manifest> {
    #[derive(Deserialize)]
    struct Versioned {
        format_version: u32,
    }
    let Versioned { format_version } = serde_json::from_str(text)?;
    ensure!(
        (1..=FORMAT_VERSION).contains(&format_version),
        "unsupported format: format_version={format_version}, max_supported_version={FORMAT_VERSION}"
    );
    let Envelope { sha256, manifest, .. } = serde_json::from_str(text)?;
    ensure!(compute_sha256(manifest.get()) == sha256, "the manifest fails its checksum");
    let mut manifest: Manifest = serde_json::from_str(manifest.get())?;
    manifest.collections.retain(|record| !is_unknown_to_previous_release(&record.name));
    let is_whole_store = manifest.is_whole_store || manifest.tenants.len() > 1;
    Ok(Manifest { is_legacy: format_version < 4, is_whole_store, ..manifest })
}

pub(crate) struct PartWriter {
    file: BufWriter<File>,
    /// The collection that is being written.
    extent: Extent,
}

impl PartWriter {
    pub async fn create(directory: &Path, part: usize) -> Result<Self> {
        let file = File::create_new(get_part_path(directory, part)).await?;
        let extent = Extent { part, offset: 0, length: 0 };
        Ok(Self { file: BufWriter::with_capacity(1 << 20, file), extent })
    }

    pub async fn write_chunk(&mut self, rows: &Rows) -> Result<()> {
        let chunk = postcard::to_stdvec(rows)?;
        self.file.write_u32(chunk.len().try_into()?).await?;
        self.file.write_all(&chunk).await?;
        self.extent.length += 4 + chunk.len() as u64;
        Ok(())
    }

    /// Returns the extent of the chunks since the previous call.
    pub fn finish_extent(&mut self) -> Extent {
        let Extent { part, offset, length } = self.extent;
        std::mem::replace(&mut self.extent, Extent { part, offset: offset + length, length: 0 })
    }

    pub async fn finish(mut self) -> Result<()> {
        self.file.flush().await?;
        Ok(sync_file(self.file.get_mut()).await?)
    }
}

/// Reads the rows of one collection.
pub(crate) struct RowReader<'a> {
    path: PathBuf,
    name: &'a str,
    record: UpdateRecord,
    file: Option<File>,
    consumed_bytes: u64,
    contents: Contents,
}

impl RowReader<'_> {
    /// Returns the next chunk, or `None` at the end if all rows match the manifest.
    pub async fn read_chunk(&mut self) -> Result<Option<Rows>> {
        let result = self.decode_chunk().await;
        let (path, name) = (self.path.display(), self.name);
        result.with_context(|| format!("the backup of {name} in {path} is damaged"))
    }

    async fn decode_chunk(&mut self) -> Result<Option<Rows>> {
        let UpdateRecord { extent, contents: expected, .. } = self.record;
        if self.consumed_bytes >= extent.length {
            ensure!(self.contents == expected, "expected {expected}, found {}", self.contents);
            return Ok(None);
        }
        let file = match &mut self.file {
            Some(file) => file,
            None => {
                let mut file = File::open(&self.path).await?;
                file.seek(SeekFrom::Start(extent.offset)).await?;
                self.file.insert(file)
            }
        };
        let chunk_bytes = file.read_u32().await? as usize;
        ensure!(chunk_bytes <= MAX_FRAME_BYTES, "a chunk is too large: chunk_bytes={chunk_bytes}");
        let mut chunk = vec![0; chunk_bytes];
        file.read_exact(&mut chunk).await?;
        let rows: Rows = postcard::from_bytes(&chunk)?;
        rows.validate()?;
        self.consumed_bytes += 4 + chunk_bytes as u64;
        self.contents.add_rows(&rows);
        Ok(Some(rows))
    }
}
