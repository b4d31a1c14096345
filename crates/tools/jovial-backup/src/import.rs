//! Adds the rows of a file to a table, exactly once.
//!
//! Each batch commits together with the import's row in the tenant's progress table, on condition
//! that no import of the same rows and label has committed meanwhile. So neither a repeat nor a
//! concurrent import adds a row twice.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::path::Path;

use anyhow::{Result, ensure};
use jovial_client::limits::MAX_KEY_BYTES;
use jovial_client::{
    Client, Collection, CollectionId, CollectionKind, CollectionSpec, Error, ErrorKind, KeyRange,
    Lease, ReadTarget, ReadTime, Row, Rows, RowsBuilder, Snapshot, TableOrigin, Timestamp,
    Transaction, split_collection_name,
};
use serde::Serialize;
use sha2::{Digest, Sha256};
use tokio::sync::mpsc;

use crate::archive::{Backup, CollectionRecord};
use crate::checksum::Contents;
use crate::load::{mark_incomplete, retry_overloaded};
use crate::row_file::read_batches;
use crate::skipped_rows::{SkippedRows, has_surplus_copy};

/// Has one row for each import, whose value is the number of rows that are done. The key is
/// `TABLE_ID@TAG/CHECKSUM/FILE_HASH/ROW_COUNT/LABEL`. Unlike the checksum, the hash depends on the
/// order of the rows. After a forced recovery that may have kept progress and lost its rows, `LABEL` is
/// followed by `\0LOSS_END`, and progress with another end is refused.
///
/// Release 0.4.0 and earlier wrote the *legacy* key `TABLE_ID/FILE_HASH/LABEL`, which a tenant's own
/// row can have too. So a backup saves such a row both as data and as progress, and a restore writes
/// the latter to `TABLE_ID@TAG/FILE_HASH/LABEL`.
pub(crate) const PROGRESS_TABLE_NAME: &str = "_imports";
/// Leaves room in a key for the other parts.
const MAX_LABEL_BYTES: usize = MAX_KEY_BYTES - 192;
/// The most keys of obsolete progress in one transaction.
const MAX_RETRACTED_KEYS: usize = 256;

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
/// batch. A repeat with the same rows and `label` adds only those that are missing. If it has
/// them in another order than an unfinished import, it fails with `conflict`. It fails with
/// `compacted` if later writes have undone a row that it would skip.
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
    ensure!(
        label.len() <= MAX_LABEL_BYTES,
        "the label is too long: label_bytes={}, limit={MAX_LABEL_BYTES}",
        label.len()
    );
    ensure!(!label.contains('\0'), "the label contains a NUL character: label={label:?}");
    let file = inspect_file(path).await?;

    let specs = [CollectionSpec::table(name), get_progress_table_spec(name)?];
    let mut has_changed = match client.resolve_current_collections(&[name, &specs[1].name]).await {
        Err(error) if error.kind != ErrorKind::NotFound => return Err(error.into()),
        result => result.is_err(),
    };
    let tables = client.ensure_collections(&specs).await?;
    let tag = ProgressTag::new(client, &tables[1]);
    let read_loss_ends = async || {
        let origins = client.read_origins(&tables).await?;
        let (table, progress_table) = (&origins[0], &origins[1]);
        anyhow::Ok((
            table.get_separate_loss_end(progress_table),
            table.get_own_orphan_end(progress_table),
        ))
    };
    let (table, progress_table, (loss_end, orphan_end)) =
        (&tables[0], &tables[1], read_loss_ends().await?);
    let import = Import { lease, table, progress_table, tag, file: &file, label, loss_end };
    let commit_batches = async {
        // The new table may replace a dropped one.
        if has_changed {
            retract_obsolete_progress(lease, &tables[1]).await?;
        }
        let progress = client.read(&import.list_progress_targets(), ReadTime::Latest).await?;
        let (mut timestamp, skipped_row_count) = match import.decode_progress(&progress)? {
            0 => import.check_new_label(orphan_end).await.map(|()| (progress.timestamp(), 0))?,
            _ => import.check_skipped_rows(path).await?,
        };
        let (mut batches, mut first_row, mut end_row) = (read_batches(path), skipped_row_count, 0);
        for expected_hash in &file.batch_hashes {
            if first_row == file.contents.row_count {
                break;
            }
            let Some(rows) = receive_inspected_batch(&mut batches, expected_hash).await else {
                return Ok(Err(first_row));
            };
            let new_rows: Rows = rows.iter().skip((first_row - end_row) as usize).collect();
            end_row += rows.iter().count() as u64;
            if !new_rows.is_empty() {
                let leaves_copy = has_surplus_copy(client, table, &new_rows).await?;
                let commit =
                    async || import.commit_batch(&new_rows, first_row, end_row, leaves_copy).await;
                timestamp = retry_overloaded(commit).await?;
                (first_row, has_changed) = (end_row, true);
            }
        }
        import.check_loss_end(read_loss_ends().await?.0)?;
        anyhow::Ok(Ok(ImportSummary { timestamp, contents: file.contents, skipped_row_count }))
    };
    match commit_batches.await {
        Ok(Ok(summary)) => Ok(summary),
        Ok(Err(row_count)) => {
            let message = format!(
                "{} changed or became unreadable during the import, and the table has the first \
                 {row_count} rows of its earlier contents; an import of a changed file would add \
                 them again, so import only the rows that follow them",
                path.display()
            );
            let kind = if has_changed { ErrorKind::Indeterminate } else { ErrorKind::Conflict };
            Err(Error::new(kind, message).into())
        }
        Err(error) if has_changed => Err(mark_incomplete("import", &error)),
        Err(error) => Err(error),
    }
}

/// A file whose rows are all valid.
struct InspectedFile {
    contents: Contents,
    /// Depends on the order of the rows.
    hash: String,
    /// Of each batch, so that only inspected rows are committed.
    batch_hashes: Vec<[u8; 32]>,
}

fn compute_batch_hash(rows: &Rows) -> [u8; 32] {
    Sha256::digest(rows.as_bytes()).into()
}

/// Returns `None` if the file has changed. The inspection parsed it, so an error is a change too.
async fn receive_inspected_batch(
    batches: &mut mpsc::Receiver<Result<Rows>>,
    expected_hash: &[u8; 32],
) -> Option<Rows> {
    batches.recv().await?.ok().filter(|rows| compute_batch_hash(rows) == *expected_hash)
}

async fn inspect_file(path: &Path) -> Result<InspectedFile> {
    let (mut batches, mut contents) = (read_batches(path), Contents::default());
    let (mut hasher, mut batch_hashes) = (Sha256::new(), Vec::new());
    while let Some(rows) = batches.recv().await.transpose()? {
        contents.add_rows(&rows);
        hasher.update(rows.as_bytes());
        batch_hashes.push(compute_batch_hash(&rows));
    }
    Ok(InspectedFile { contents, hash: format!("{:x}", hasher.finalize()), batch_hashes })
}

fn get_progress_table_spec(table_name: &str) -> jovial_client::Result<CollectionSpec> {
    let (tenant, _) = split_collection_name(table_name)?;
    Ok(CollectionSpec::table(format!("{tenant}/{PROGRESS_TABLE_NAME}")))
}

fn decode_row_count(value: &[u8]) -> jovial_client::Result<u64> {
    let value = String::from_utf8_lossy(value);
    value.parse().map_err(|_| Error::invalid(format!("malformed import progress: value={value:?}")))
}

pub(crate) fn is_progress_table(collection: &Collection) -> bool {
    collection.kind() == CollectionKind::Table && has_progress_name(collection.name())
}

pub(crate) fn has_progress_name(name: &str) -> bool {
    name.split_once('/').is_some_and(|(_, name)| name == PROGRESS_TABLE_NAME)
}

/// Distinguishes the rows that imports and restores write to one progress table from all others,
/// including copies of the rows of another progress table.
pub(crate) struct ProgressTag(String);

impl ProgressTag {
    pub fn new(client: &Client, progress_table: &Collection) -> Self {
        Self::from_ids(client.get_cluster_id(), progress_table.id())
    }

    fn from_ids(cluster_id: u64, progress_table: CollectionId) -> Self {
        let digest = Sha256::digest(format!("{cluster_id}/{progress_table}"));
        Self(format!("@{}", &format!("{digest:x}")[..16]))
    }

    fn build_key(&self, table: CollectionId, import_id: impl Display) -> String {
        format!("{table}{}/{import_id}", self.0)
    }

    /// Returns the key of the marker row, which declares that the table's legacy keys came from a
    /// backup. Their ids may identify other tables here, so they are not progress.
    fn build_marker_key(&self) -> String {
        format!("restored{}", self.0)
    }

    /// Returns `rows` without the tagged progress and the marker row.
    pub fn remove_tagged_rows(&self, rows: &Rows) -> Rows {
        let marker_key = self.build_marker_key();
        let is_tagged = |row: Row<'_>| {
            row.key == marker_key.as_bytes() || decode_progress_row(row, &self.0).is_some()
        };
        rows.iter().filter(|row| !is_tagged(*row)).collect()
    }
}

/// Returns `rows` without those that have a legacy key.
pub(crate) fn remove_legacy_rows(rows: &Rows) -> Rows {
    rows.iter().filter(|row| decode_progress_row(*row, "").is_none()).collect()
}

/// Returns the table, the rest of the key and the row count. Returns `None` unless `row` has an
/// exact format of [`PROGRESS_TABLE_NAME`] with `tag`, which is empty for a legacy key.
fn decode_progress_row<'a>(row: Row<'a>, tag: &str) -> Option<(CollectionId, &'a str, u64)> {
    let (table, import_id) = str::from_utf8(row.key).ok()?.split_once('/')?;
    let is_hex = |part: &str, length: usize| {
        part.len() == length && part.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'))
    };
    let is_import_id = match import_id.splitn(4, '/').collect::<Vec<_>>()[..] {
        [hash, _, ..] if is_hex(hash, 64) => true,
        [checksum, hash, total, _] if !tag.is_empty() => {
            is_hex(checksum, 32) && is_hex(hash, 64) && parse_canonical_decimal(total).is_some()
        }
        _ => false,
    };
    let table = CollectionId(parse_canonical_decimal(table.strip_suffix(tag)?)?.try_into().ok()?);
    let row_count = parse_canonical_decimal(str::from_utf8(row.value).ok()?)?;
    (is_import_id && row.diff == 1).then_some((table, import_id, row_count))
}

/// Parses `text` if it is a decimal number without a sign or leading zeros.
fn parse_canonical_decimal(text: &str) -> Option<u64> {
    text.parse().ok().filter(|number: &u64| number.to_string() == text)
}

/// Collects the progress of imports from the rows of one progress table.
pub(crate) struct ProgressReader {
    tag: ProgressTag,
    /// Whether the row is tagged, its table, the id of its import, and the number of added rows.
    entries: Vec<(bool, CollectionId, String, u64)>,
    has_marker: bool,
}

impl ProgressReader {
    pub fn new(cluster_id: u64, progress_table: CollectionId) -> Self {
        let tag = ProgressTag::from_ids(cluster_id, progress_table);
        Self { tag, entries: Vec::new(), has_marker: false }
    }

    /// Returns whether `row` is tagged progress or the marker, which a backup does not save as data.
    pub fn add_row(&mut self, row: Row<'_>) -> bool {
        if row.key == self.tag.build_marker_key().as_bytes() {
            self.has_marker = true;
            return true;
        }
        let tagged = decode_progress_row(row, &self.tag.0);
        if let Some((table, import_id, row_count)) = tagged.or(decode_progress_row(row, "")) {
            self.entries.push((tagged.is_some(), table, import_id.to_owned(), row_count));
        }
        tagged.is_some()
    }

    /// Returns, for each table, the number of rows that each of its imports has added.
    pub fn finish(self) -> BTreeMap<CollectionId, BTreeMap<String, u64>> {
        let mut imports = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (is_tagged, table, import_id, row_count) in self.entries {
            if is_tagged || !self.has_marker {
                let saved_count = imports.entry(table).or_default().entry(import_id).or_default();
                *saved_count = row_count.max(*saved_count);
            }
        }
        imports
    }
}

/// Splits a label, or an import's id, from the end of the loss that preceded the import.
fn split_loss_end(label: &str) -> (&str, Timestamp) {
    let parts = label.rsplit_once('\0').and_then(|(label, end)| Some((label, end.parse().ok()?)));
    parts.map_or((label, Timestamp::MIN), |(label, end)| (label, Timestamp(end)))
}

fn append_loss_end(label: &str, loss_end: Timestamp) -> String {
    if loss_end == Timestamp::MIN { label.to_owned() } else { format!("{label}\0{}", loss_end.0) }
}

/// Returns the id of an import of no file. Its row count is the end of the orphans that its table had
/// in a backup, which the restored table does not show.
fn get_orphan_marker_id() -> String {
    format!("{:032}/{:064}/0/orphans", 0, 0)
}

/// Returns the `progress` of `table`, as that of its restored copy, which has no loss.
pub(crate) fn rebase_progress(
    progress: Option<&BTreeMap<String, u64>>,
    table: &TableOrigin,
    progress_table: &TableOrigin,
) -> BTreeMap<String, u64> {
    let (loss_end, marker_id) =
        (table.get_separate_loss_end(progress_table), get_orphan_marker_id());
    let rebase_id = |import_id: &String| {
        let (plain_id, recorded_end) = split_loss_end(import_id);
        // A legacy key is found only under its exact label.
        let is_legacy = import_id.find('/') == Some(64);
        let is_valid = is_legacy || recorded_end == loss_end || *import_id == marker_id;
        append_loss_end(plain_id, if is_valid { Timestamp::MIN } else { Timestamp::MAX })
    };
    let rebased = progress.into_iter().flatten().map(|(id, row_count)| (rebase_id(id), *row_count));
    let mut rebased = BTreeMap::from_iter(rebased);
    if let Timestamp(orphan_end @ 1..) = table.get_own_orphan_end(progress_table) {
        rebased.insert(marker_id, orphan_end);
    }
    rebased
}

/// Like [`rebase_progress`], for a `table` whose tenant has no progress table, which a forced recovery may
/// have lost.
pub(crate) fn mark_missing_progress(table: &TableOrigin) -> BTreeMap<String, u64> {
    let orphan_end = Some(table.get_unrecorded_end()).filter(|end| *end > Timestamp::MIN);
    BTreeMap::from_iter(orphan_end.map(|end| (get_orphan_marker_id(), end.0)))
}

/// Returns the saved rows of a progress table that have a legacy key.
async fn read_legacy_rows(backup: &Backup, record: &CollectionRecord) -> Result<Rows> {
    let mut legacy_rows = RowsBuilder::default();
    let mut reader = backup.read_rows(&record.name, record.get_snapshot());
    while let Some(rows) = reader.read_chunk().await? {
        for row in rows.iter().filter(|row| decode_progress_row(*row, "").is_some()) {
            legacy_rows.push(row.key, row.value, row.diff);
        }
    }
    Ok(legacy_rows.finish())
}

/// Adds the marker row to the hidden `progress_table`, if a restore has loaded legacy keys into it.
pub(crate) async fn mark_restored_legacy_keys(
    lease: &Lease,
    backup: &Backup,
    record: &CollectionRecord,
    progress_table: &Collection,
) -> Result<()> {
    if read_legacy_rows(backup, record).await?.iter().next().is_some() {
        let key = ProgressTag::new(lease.client(), progress_table).build_marker_key();
        let commit_marker = async || {
            let mut transaction = lease.begin_transaction();
            transaction.write(progress_table, key.as_bytes(), b"", 1);
            transaction.commit().await
        };
        retry_overloaded(commit_marker).await?;
    }
    Ok(())
}

/// Adds the saved rows with a legacy key that the visible `progress_table` lacks, and the marker
/// row. That row voids the table's own legacy keys as progress, so they get tagged copies.
pub(crate) async fn add_missing_legacy_rows(
    lease: &Lease,
    backup: &Backup,
    record: &CollectionRecord,
    progress_table: &Collection,
) -> Result<()> {
    let saved_rows = read_legacy_rows(backup, record).await?;
    if saved_rows.iter().next().is_none() {
        return Ok(());
    }
    let tag = ProgressTag::new(lease.client(), progress_table);
    let add_rows = |snapshot: &Snapshot, transaction: &mut Transaction| {
        let live_rows = BTreeSet::from_iter(snapshot.rows(0).map(|row| (row.key, row.value)));
        let mut add_if_missing = |key: &[u8], value: &[u8]| {
            let is_missing = key.len() <= MAX_KEY_BYTES && !live_rows.contains(&(key, value));
            if is_missing {
                transaction.write(progress_table, key, value, 1);
            }
            is_missing
        };
        let added_count =
            saved_rows.iter().filter(|row| add_if_missing(row.key, row.value)).count();
        if added_count > 0 && add_if_missing(tag.build_marker_key().as_bytes(), b"") {
            for row in snapshot.rows(0) {
                if let Some((table, import_id, _)) = decode_progress_row(row, "") {
                    add_if_missing(tag.build_key(table, import_id).as_bytes(), row.value);
                }
            }
        }
        Ok(())
    };
    let targets = [ReadTarget::all(progress_table)];
    retry_overloaded(async || lease.read_then_write(&targets, add_rows).await).await?;
    Ok(())
}

/// Retracts the tagged progress of dropped tables. A row with a legacy key may be a tenant's own.
pub(crate) async fn retract_obsolete_progress(
    lease: &Lease,
    progress_table: &Collection,
) -> jovial_client::Result<()> {
    let (client, tag) = (lease.client(), ProgressTag::new(lease.client(), progress_table));
    let snapshot = client.read(&[ReadTarget::all(progress_table)], ReadTime::Latest).await?;
    let find_table = |row| Some((decode_progress_row(row, &tag.0)?.0, row.key));
    let progress_keys =
        Vec::from_iter(BTreeSet::from_iter(snapshot.rows(0).filter_map(find_table)));
    for batch in progress_keys.chunks(MAX_RETRACTED_KEYS) {
        let entries =
            client.get_catalog_entries(&Vec::from_iter(batch.iter().map(|it| it.0))).await?;
        let obsolete = batch
            .iter()
            .zip(entries)
            .filter(|(_, entry)| entry.as_ref().is_none_or(|it| it.is_dropped));
        let targets =
            Vec::from_iter(obsolete.map(|((_, key), _)| ReadTarget::key(progress_table, key)));
        let retract_rows = |snapshot: &Snapshot, transaction: &mut Transaction| {
            for row in (0..targets.len()).flat_map(|index| snapshot.rows(index)) {
                transaction.write(progress_table, row.key, row.value, row.diff.saturating_neg());
            }
            Ok(())
        };
        if !targets.is_empty() {
            retry_overloaded(async || lease.read_then_write(&targets, retract_rows).await).await?;
        }
    }
    Ok(())
}

/// Records `imports`, from a [`ProgressReader`], for `table`. If it `is_visible`, an import
/// may have advanced since the backup, so its progress is never lowered. `progress_tables` are
/// those that the restore has loaded itself.
pub(crate) async fn restore_import_progress(
    lease: &Lease,
    table: &Collection,
    is_visible: bool,
    imports: &BTreeMap<String, u64>,
    progress_tables: &[&Collection],
) -> jovial_client::Result<()> {
    for (import_id, row_count) in imports {
        let specs = [get_progress_table_spec(table.name())?];
        let progress_table = match progress_tables.iter().find(|it| it.name() == specs[0].name) {
            Some(&loaded) => loaded.clone(),
            None => lease.client().ensure_collections(&specs).await?.remove(0),
        };
        let key =
            ProgressTag::new(lease.client(), &progress_table).build_key(table.id(), import_id);
        // Only a legacy key can have a label above `MAX_LABEL_BYTES`, which no import accepts.
        if key.len() > MAX_KEY_BYTES {
            continue;
        }
        let targets = [ReadTarget::key(&progress_table, key.as_bytes())];
        let replace = |snapshot: &Snapshot, transaction: &mut Transaction| {
            let is_outdated =
                |row: Row<'_>| decode_row_count(row.value).is_ok_and(|count| count < *row_count);
            if is_visible && !snapshot.rows(0).all(is_outdated) {
                return Ok(());
            }
            replace_progress(snapshot, transaction, &progress_table, key.as_bytes(), *row_count)
        };
        retry_overloaded(async || lease.read_then_write(&targets, replace).await).await?;
    }
    Ok(())
}

/// Makes `row_count` the only value of `key`, whose present rows the first target of `snapshot` has.
fn replace_progress(
    snapshot: &Snapshot,
    transaction: &mut Transaction,
    progress_table: &Collection,
    key: &[u8],
    row_count: u64,
) -> jovial_client::Result<()> {
    for row in snapshot.rows(0).filter(|row| row.key == key) {
        let diff = row.diff.checked_neg().ok_or_else(|| {
            Error::invalid(format!("malformed import progress: count={}", row.diff))
        })?;
        transaction.write(progress_table, key, row.value, diff);
    }
    transaction.write(progress_table, key, row_count.to_string().as_bytes(), 1);
    Ok(())
}

struct Import<'a> {
    lease: &'a Lease,
    table: &'a Collection,
    progress_table: &'a Collection,
    tag: ProgressTag,
    file: &'a InspectedFile,
    label: &'a str,
    /// The end of the latest forced recovery of `table` that `progress_table` did not share, or `MIN`.
    loss_end: Timestamp,
}

impl Import<'_> {
    /// Fails with `Compacted` unless `loss_end` is that of this import.
    fn check_loss_end(&self, loss_end: Timestamp) -> jovial_client::Result<()> {
        if loss_end == self.loss_end {
            return Ok(());
        }
        let message = format!(
            "a forced recovery of {} may have lost rows that this import had added. Read the table, \
             and import the missing rows with a new label",
            self.table
        );
        Err(Error::new(ErrorKind::Compacted, message))
    }

    /// Fails with `Compacted` if the table may have rows of this import, whose progress a forced recovery
    /// has lost before `orphan_end`. Only a label that contains `orphan_end` is known to be newer.
    async fn check_new_label(&self, mut orphan_end: Timestamp) -> jovial_client::Result<()> {
        let marker_key = self.tag.build_key(self.table.id(), get_orphan_marker_id());
        let targets = [ReadTarget::key(self.progress_table, marker_key.as_bytes())];
        for row in self.lease.client().read(&targets, ReadTime::Latest).await?.rows(0) {
            orphan_end = orphan_end.max(Timestamp(decode_row_count(row.value)?));
        }
        if orphan_end == Timestamp::MIN || self.label.contains(&orphan_end.0.to_string()) {
            return Ok(());
        }
        let message = format!(
            "a forced recovery may have lost the progress of this import and kept its rows in {}. Read \
             the table, and import the missing rows with a label that contains {}",
            self.table, orphan_end.0
        );
        Err(Error::new(ErrorKind::Compacted, message))
    }

    /// Returns the number of rows of the file at `path` that are done, and a timestamp at which the table
    /// has them. Fails with `Compacted` if it no longer does.
    async fn check_skipped_rows(&self, path: &Path) -> Result<(Timestamp, u64)> {
        let (client, tables) =
            (self.lease.client(), [self.table, self.progress_table].map(Clone::clone));
        // A concurrent import may retract these rows in a later batch.
        let (timestamp, _hold) = self.lease.hold_timestamp(&tables, ReadTime::Latest).await?;
        let progress = client.read(&self.list_progress_targets(), ReadTime::At(timestamp)).await?;
        let row_count = self.decode_progress(&progress)?;
        let (mut batches, mut skipped) = (read_batches(path), SkippedRows::new());
        for expected_hash in &self.file.batch_hashes {
            let remaining_count = (row_count - skipped.row_count()) as usize;
            if remaining_count == 0 {
                break;
            }
            let Some(rows) = receive_inspected_batch(&mut batches, expected_hash).await else {
                let message =
                    format!("{} changed or became unreadable during the import", path.display());
                return Err(Error::new(ErrorKind::Conflict, message).into());
            };
            rows.iter().take(remaining_count).try_for_each(|row| skipped.add_row(row))?;
        }
        let checks_retractions = progress.rows(4).next().is_none();
        skipped.check_table(client, self.table, timestamp, checks_retractions).await?;
        Ok((timestamp, row_count))
    }

    /// Returns the start of the keys of all imports of these rows.
    fn get_key_prefix(&self) -> String {
        self.tag.build_key(self.table.id(), self.file.contents.checksum)
    }

    /// Returns the key of an import of no file, which declares that a retraction of these rows has left a
    /// copy. A retracted row in the table then proves no later write.
    fn build_surplus_key(&self) -> String {
        let import_id = format!("{:032}/{:064}/0/surplus/{}", 0, 0, self.file.contents.checksum);
        self.tag.build_key(self.table.id(), import_id)
    }

    /// Returns the imports of these rows, the restored and the original legacy key of this import,
    /// the marker row, and the surplus key.
    fn list_progress_targets(&self) -> [ReadTarget; 5] {
        let prefix = self.get_key_prefix();
        // `0` is the byte after `/`.
        let range = KeyRange::new(format!("{prefix}/"), format!("{prefix}0"));
        let (table, legacy_id) = (self.table.id(), format!("{}/{}", self.file.hash, self.label));
        let build_target = |key: String| ReadTarget::key(self.progress_table, key.as_bytes());
        [
            ReadTarget::range(self.progress_table, range),
            build_target(self.tag.build_key(table, &legacy_id)),
            build_target(format!("{table}/{legacy_id}")),
            build_target(self.tag.build_marker_key()),
            build_target(self.build_surplus_key()),
        ]
    }

    /// Returns the number of rows of the file that the table has.
    fn decode_progress(&self, snapshot: &Snapshot) -> jovial_client::Result<u64> {
        for row in snapshot.rows(0) {
            let key = String::from_utf8_lossy(row.key);
            let [_, _, hash, total, label] = key.splitn(5, '/').collect::<Vec<_>>()[..] else {
                return Err(Error::invalid(format!("malformed import progress: key={key:?}")));
            };
            let (label, loss_end) = split_loss_end(label);
            if label != self.label {
                continue;
            }
            self.check_loss_end(loss_end)?;
            let row_count = decode_row_count(row.value)?;
            if row_count == decode_row_count(total.as_bytes())? {
                return Ok(self.file.contents.row_count);
            } else if hash == self.file.hash {
                return Ok(row_count);
            }
            let message = format!(
                "an unfinished import has the same rows in another order, so repeat it with its \
                 own file: imported_row_count={row_count}, file_row_count={total}"
            );
            return Err(Error::new(ErrorKind::Conflict, message));
        }
        let has_marker = snapshot.rows(3).next().is_some();
        let mut legacy_rows = snapshot.rows(1).chain(snapshot.rows(2).filter(|_| !has_marker));
        legacy_rows.try_fold(0, |row_count, row| {
            self.check_loss_end(Timestamp::MIN)?;
            Ok(decode_row_count(row.value)?.max(row_count))
        })
    }

    /// Commits `rows`, which are those from `first_row` up to `end_row` of the file, and with
    /// `leaves_copy` the surplus key.
    async fn commit_batch(
        &self,
        rows: &Rows,
        first_row: u64,
        end_row: u64,
        leaves_copy: bool,
    ) -> jovial_client::Result<Timestamp> {
        let (targets, InspectedFile { contents, hash, .. }) =
            (self.list_progress_targets(), self.file);
        let label = append_loss_end(self.label, self.loss_end);
        let key = format!("{}/{hash}/{}/{label}", self.get_key_prefix(), contents.row_count);
        let commit = self.lease.read_then_write(&targets, |snapshot, transaction| {
            let actual_row = self.decode_progress(snapshot)?;
            if actual_row != first_row {
                let message = format!(
                    "another import of these rows is running: expected_row={first_row}, \
                     actual_row={actual_row}"
                );
                return Err(Error::new(ErrorKind::Conflict, message));
            }
            replace_progress(snapshot, transaction, self.progress_table, key.as_bytes(), end_row)?;
            if leaves_copy && snapshot.rows(4).next().is_none() {
                transaction.write(
                    self.progress_table,
                    self.build_surplus_key().as_bytes(),
                    b"1",
                    1,
                );
            }
            transaction.write_rows(self.table, rows);
            Ok(())
        });
        Ok(commit.await?.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_only_the_progress_formats_that_a_release_wrote() {
        for (pattern, value, expected) in [
            ("7/HASH/", "0", true),
            ("7/HASH/a/label", "4", true),
            ("7@tag/HASH/", "4", true),
            ("7@tag/CHECKSUM/HASH/4/", "4", true),
            ("7@tag/CHECKSUM/HASH/4/a/label", "2", true),
            ("7@other/CHECKSUM/HASH/4/", "4", false),
            ("7/CHECKSUM/HASH/4/", "4", false),
            ("20270109/HASH", "1", false),
            ("7@tag/invoices/HASH/4/", "1", false),
            ("7@tag/CHECKSUM/HASH", "1", false),
            ("7@tag/CHECKSUM/HASH/4", "1", false),
            ("7@tag/CHECKSUM/HASH/four/", "1", false),
            ("7/UPPERCASE/", "1", false),
            ("07/HASH/", "1", false),
            ("+7/HASH/", "1", false),
            ("7/HASH/", "01", false),
        ] {
            let key = pattern.replace("HASH", &"a0".repeat(32));
            let key = key.replace("CHECKSUM", &"0f".repeat(16));
            let key = key.replace("UPPERCASE", &"A0".repeat(32));
            let row = Row { key: key.as_bytes(), value: value.as_bytes(), diff: 1 };
            let is_progress =
                ["", "@tag"].iter().any(|tag| decode_progress_row(row, tag).is_some());
            assert_eq!(is_progress, expected, "key={key}, value={value}");
        }
    }
}
