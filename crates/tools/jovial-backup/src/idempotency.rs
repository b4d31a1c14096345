//! Saves the commit timestamps of idempotency keys, and finds the keys that a restore would falsify.
//!
//! A session takes a key's commit timestamp from the history of its row, which a backup does not
//! have. So the backup writes it into the row, as the field `committed_at`.

use std::collections::{BTreeMap, HashMap, HashSet};

use jovial_client::{
    Client, Collection, CollectionDescription, CollectionId, CollectionKind, CommitClaim, Error,
    ErrorKind, IdRanges, KeyedCommit, Lease, ORPHAN_MARKER_KEY, QueryOptions, ReadTarget, ReadTime,
    RestoreEvidence, Result, Row, Rows, RowsBuilder, TableOrigin, Timestamp, WrittenHistory,
    collect_id_ranges, split_collection_name,
};
use jovial_types::limits::{MAX_KEY_BYTES, MAX_ROW_BYTES};
use serde::Deserialize;
use serde_json::Value;

use crate::archive::{Backup, CollectionRecord};
use crate::import::is_progress_table;
use crate::load::retry_overloaded;

const TABLE_NAME: &str = "_idempotency";
const TIMESTAMP_FIELD: &str = "committed_at";
/// Set if a restore has replaced a table that the commit may have written.
pub(crate) const SUPERSEDED_FIELD: &str = "is_superseded";
/// See [`KeyedCommit::restored_ids`].
const RESTORED_IDS_FIELD: &str = "restored_ids";
/// Keeps a record small. A key is refused for the tables of the omitted ranges.
const MAX_RESTORED_RANGES: usize = 32;
/// The most keys that one transaction marks.
pub(crate) const MAX_BATCH_KEYS: usize = 1000;

pub(crate) fn is_idempotency_table(collection: &Collection) -> bool {
    collection.kind() == CollectionKind::Table && has_idempotency_name(collection.name())
}

pub(crate) fn is_key_record(record: &CollectionRecord) -> bool {
    record.kind == CollectionKind::Table && has_idempotency_name(&record.name)
}

pub(crate) fn has_idempotency_name(name: &str) -> bool {
    name.split_once('/').is_some_and(|(_, name)| name == TABLE_NAME)
}

/// The timestamp at which each row of a tenant's idempotency table was added.
pub(crate) struct CommitTimestamps(BTreeMap<(Vec<u8>, Vec<u8>), Timestamp>);

impl CommitTimestamps {
    /// Reads the history of `table` from `since`, where it is held, through `timestamp`. Returns
    /// `None` unless it is an idempotency table.
    pub async fn read(
        client: &Client,
        (table, description): &(Collection, CollectionDescription),
        since: Timestamp,
        timestamp: Timestamp,
    ) -> Result<Option<Self>> {
        if !is_idempotency_table(table) {
            return Ok(None);
        }
        // Earlier updates are those of a restore. Later ones are commits, also before a lost interval.
        let after = since.max(description.created_at);
        let mut timestamps = BTreeMap::new();
        if after < timestamp {
            let targets = [ReadTarget::all(table)];
            let options = QueryOptions { can_read_gaps: true, ..QueryOptions::default() };
            let mut scan =
                client.scan_updates_with(&targets, after, ReadTime::At(timestamp), options).await?;
            while let Some(chunk) = scan.next_chunk().await? {
                for row in chunk.rows.iter() {
                    let entry = (row.key.to_vec(), row.value.to_vec());
                    if row.diff > 0 {
                        timestamps.insert(entry, chunk.timestamp);
                    } else {
                        timestamps.remove(&entry);
                    }
                }
            }
        }
        Ok(Some(Self(timestamps)))
    }

    /// Returns `rows`, with `committed_at` in each committed record that lacks it.
    pub fn annotate_rows(&self, rows: &Rows) -> Rows {
        let mut annotated = RowsBuilder::default();
        for row in rows.iter() {
            let timestamp = self.0.get(&(row.key.to_vec(), row.value.to_vec()));
            let value = timestamp.and_then(|timestamp| annotate_record(row.value, *timestamp));
            annotated.push(row.key, value.as_deref().unwrap_or(row.value), row.diff);
        }
        annotated.finish()
    }
}

pub(crate) fn annotate_record(value: &[u8], timestamp: Timestamp) -> Option<Vec<u8>> {
    let mut record: Value = serde_json::from_slice(value).ok()?;
    let fields = record.get_mut("v1")?.as_object_mut()?;
    if !fields.get("is_committed")?.as_bool()? || fields.contains_key(TIMESTAMP_FIELD) {
        return None;
    }
    fields.insert(TIMESTAMP_FIELD.into(), timestamp.0.into());
    encode_record(&record)
}

/// Returns `rows` of an idempotency table in one form, without what a backup or a restore
/// adds.
pub(crate) fn remove_annotations(rows: &Rows) -> Rows {
    let remove_annotation = |value| {
        let mut record: Value = serde_json::from_slice(value).ok()?;
        let fields = record.get_mut("v1")?.as_object_mut()?;
        let annotations = [TIMESTAMP_FIELD, SUPERSEDED_FIELD, RESTORED_IDS_FIELD];
        fields.retain(|name, _| !annotations.contains(&name.as_str()));
        record.sort_all_objects();
        serde_json::to_vec(&record).ok()
    };
    let mut plain = RowsBuilder::default();
    for row in rows.iter().filter(|row| row.key != ORPHAN_MARKER_KEY) {
        plain.push(row.key, remove_annotation(row.value).as_deref().unwrap_or(row.value), row.diff);
    }
    plain.finish()
}

/// Returns whether a restore keeps `collection` however it differs from `record`. It does so for a table of
/// keys, whose own may protect tables that are not restored, unless only a loaded table could carry the
/// backup's [`ORPHAN_MARKER_KEY`].
pub(crate) async fn is_kept_key_table(
    client: &Client,
    backup: &Backup,
    record: &CollectionRecord,
    collection: &Collection,
) -> anyhow::Result<bool> {
    if !is_key_record(record) || !is_idempotency_table(collection) {
        return Ok(false);
    } else if is_saved_key_table(client, backup, record, collection) {
        return Ok(true);
    }
    let mut has_orphans = compute_orphan_end(backup, record) > Timestamp::MIN;
    let mut reader = backup.read_rows(&record.name, record.get_snapshot());
    while let Some(rows) = reader.read_chunk().await? {
        has_orphans |= rows.iter().any(|row| row.key == ORPHAN_MARKER_KEY);
    }
    Ok(!has_orphans)
}

/// Returns a time above each commit in `backup` whose key a forced recovery had taken from `key_table`, or `MIN`.
fn compute_orphan_end(backup: &Backup, key_table: &CollectionRecord) -> Timestamp {
    let get_end = |it: &CollectionRecord| Some(it.origin?.get_orphan_end(&key_table.origin?));
    backup.manifest.collections.iter().filter_map(get_end).max().unwrap_or_default()
}

/// Returns whether `collection` is the table of keys that `record` was saved from.
pub(crate) fn is_saved_key_table(
    client: &Client,
    backup: &Backup,
    record: &CollectionRecord,
    collection: &Collection,
) -> bool {
    is_idempotency_table(collection)
        && backup.manifest.cluster_id == Some(client.get_cluster_id())
        && record.origin.is_some_and(|origin| origin.id == collection.id())
}

/// Marks the committed keys of every tenant whose rows may be missing once the `restored` collections are
/// published, so that no session reports them as committed. Call it before the publication.
pub(crate) async fn mark_superseded_keys(
    lease: &Lease,
    backup: &Backup,
    restored: &[Collection],
) -> anyhow::Result<()> {
    let is_data = |it: &&Collection| it.kind() == CollectionKind::Table && !is_progress_table(it);
    let restored_names = HashSet::from_iter(restored.iter().filter(is_data).map(Collection::name));
    if restored_names.is_empty() {
        return Ok(());
    }
    let records = backup.manifest.collections.iter().map(|record| (record.name.as_str(), record));
    let records = HashMap::<_, _>::from_iter(records);
    let origins = records.iter().filter_map(|(name, it)| Some((name.to_string(), it.origin?)));
    let saved_origins = &BTreeMap::from_iter(origins);
    let mut restored_tables = Vec::from_iter(restored.iter().filter(is_data));
    restored_tables.sort_unstable();
    // A session may have created a table of keys during the restore.
    let visible = lease.client().list_collections(None).await?;
    let visible_names = &HashSet::from_iter(visible.iter().map(Collection::name));
    for table in visible.iter().chain(restored).filter(|it| is_idempotency_table(it)) {
        let tenant = split_collection_name(table.name())?.0;
        let has_restored_table =
            restored_names.iter().any(|name| name.split('/').next() == Some(tenant));
        let saved = records.get(table.name()).copied();
        let is_loaded = restored_names.contains(table.name());
        let (records, restored_names) = (&records, &restored_names);
        let is_same_table = is_loaded
            || saved.is_some_and(|it| is_saved_key_table(lease.client(), backup, it, table));
        let mut keys = KeyTable {
            saved_commits: (!is_same_table).then(HashSet::new),
            tenant,
            has_restored_table,
            saved,
            saved_through: if is_loaded { Timestamp::MAX } else { backup.manifest.timestamp },
            is_loaded,
            records,
            saved_origins,
            restored_tables: &restored_tables,
            restored_names,
            visible_names,
        };
        match keys.mark_keys(lease, backup, table).await {
            Err(error)
                if !is_loaded
                    && error
                        .downcast_ref()
                        .is_some_and(|it: &Error| it.kind == ErrorKind::NotFound) => {}
            result => result?,
        }
    }
    Ok(())
}

/// A table of idempotency keys, as a restore affects it.
struct KeyTable<'a> {
    tenant: &'a str,
    has_restored_table: bool,
    /// Its record, if the backup has the same keys through `saved_through`.
    saved: Option<&'a CollectionRecord>,
    saved_through: Timestamp,
    /// If it is another table than the saved one, the keys that that has, each with its `written_at`.
    saved_commits: Option<HashSet<(Vec<u8>, Timestamp)>>,
    is_loaded: bool,
    records: &'a HashMap<&'a str, &'a CollectionRecord>,
    saved_origins: &'a BTreeMap<String, TableOrigin>,
    /// In order of id.
    restored_tables: &'a [&'a Collection],
    restored_names: &'a HashSet<&'a str>,
    visible_names: &'a HashSet<&'a str>,
}

impl KeyTable<'_> {
    async fn mark_keys(
        &mut self,
        lease: &Lease,
        backup: &Backup,
        table: &Collection,
    ) -> anyhow::Result<()> {
        let (mut saved_marks, mut oldest_unnamed) = (HashSet::new(), Timestamp::MAX);
        if let Some(record) = self.saved {
            let mut reader = backup.read_rows(&record.name, record.get_snapshot());
            while let Some(rows) = reader.read_chunk().await? {
                for (row, commit) in
                    rows.iter().filter_map(|it| Some((it, decode_commit(it.value)?)))
                {
                    if let Some(commits) = &mut self.saved_commits {
                        commits.insert((row.key.to_vec(), commit.written_at));
                    }
                    if commit.is_superseded {
                        saved_marks.insert(row.key.to_vec());
                    } else if commit.tables.is_none() {
                        oldest_unnamed = oldest_unnamed.min(commit.get_timestamp());
                    }
                }
            }
        }
        self.write_orphan_marker(lease, backup, table).await?;
        let restored_ids = self.list_foreign_ids(oldest_unnamed);
        let update_record = |row: Row<'_>| {
            let commit = decode_commit(row.value).filter(|it| !it.is_superseded)?;
            if saved_marks.contains(row.key) || self.is_superseded(row.key, &commit) {
                return set_field(row.value, SUPERSEDED_FIELD, true.into());
            }
            let is_outdated = self.get_saved_table(row.key, &commit).is_some()
                && commit.restored_ids != restored_ids;
            (commit.tables.is_none() && is_outdated).then(|| {
                set_field(row.value, RESTORED_IDS_FIELD, serde_json::json!(restored_ids))
            })?
        };
        let mut scan = lease.client().scan(&[ReadTarget::all(table)], ReadTime::Latest).await?;
        while let Some(chunk) = scan.next_chunk().await? {
            let outdated = chunk.rows.iter().filter(|row| update_record(*row).is_some());
            let targets = Vec::from_iter(outdated.map(|row| ReadTarget::key(table, row.key)));
            for batch in targets.chunks(MAX_BATCH_KEYS) {
                retry_overloaded(async || update_rows(lease, table, batch, update_record).await)
                    .await?;
            }
        }
        Ok(())
    }

    /// Adds [`ORPHAN_MARKER_KEY`] if the backup may have rows whose keys a forced recovery had lost.
    async fn write_orphan_marker(
        &self,
        lease: &Lease,
        backup: &Backup,
        table: &Collection,
    ) -> Result<()> {
        let loaded = self.saved.filter(|_| self.is_loaded);
        let end = loaded.map_or(Timestamp::MIN, |record| compute_orphan_end(backup, record));
        if end == Timestamp::MIN {
            return Ok(());
        }
        let record = serde_json::json!({
            "v1": {"is_committed": false, "read_timestamp": end, "written_at": end},
        });
        let commit_marker = async || {
            let mut transaction = lease.begin_transaction();
            transaction.write(table, ORPHAN_MARKER_KEY, record.to_string().as_bytes(), 1);
            transaction.commit().await
        };
        retry_overloaded(commit_marker).await.map(drop)
    }

    /// Returns the table's record in the backup, if that has the key of `record`.
    fn get_saved_table(&self, key: &[u8], record: &CommitRecord) -> Option<&CollectionRecord> {
        let has_commit =
            |commits: &HashSet<_>| commits.contains(&(key.to_vec(), record.written_at));
        let is_saved = record.get_timestamp() <= self.saved_through
            && self.saved_commits.as_ref().is_none_or(has_commit);
        self.saved.filter(|_| is_saved)
    }

    /// Returns the restored tables of other tenants that have every commit from `timestamp` on.
    fn list_foreign_ids(&self, timestamp: Timestamp) -> IdRanges {
        let record_table = self.saved.and_then(|record| record.origin.as_ref());
        // A key that was restored before its backup is not known to match any.
        let (written, restores) = (WrittenHistory::Name, RestoreEvidence::NONE);
        let claim = CommitClaim { timestamp, written, restores, record_table };
        let matching = self.restored_tables.iter().filter(|table| {
            let origin = self.saved_origins.get(table.name());
            table.name().split('/').next() != Some(self.tenant)
                && origin.is_none_or(|it| it.find_commit_loss(&claim).is_none())
        });
        collect_id_ranges(matching.map(|table| table.id()), MAX_RESTORED_RANGES)
    }

    /// Returns whether a table may lack the commit of `record` after the restore.
    fn is_superseded(&self, key: &[u8], record: &CommitRecord) -> bool {
        let commit = record.to_keyed_commit(self.tenant);
        let names = commit.list_names();
        let Some(saved) = self.get_saved_table(key, record) else {
            // A record of release 0.5.0 or earlier stands for all tables of its tenant.
            return (commit.names.is_none() && self.has_restored_table)
                || names.iter().any(|name| self.restored_names.contains(name.as_str()));
        };
        let is_from_other_history = |name: &String| {
            let is_own = name.split('/').next() == Some(self.tenant);
            let is_saved =
                self.records.contains_key(name.as_str()) && (is_own || !saved.is_renamed);
            // An own table was dropped or renamed before the backup. Its name may be in use again.
            !is_saved && (!is_own || self.visible_names.contains(name.as_str()))
        };
        let has_unsaved_name = names.iter().any(is_from_other_history);
        // The restored tables have new origins, which do not show the saved ones.
        let find_loss = |key_table| commit.find_loss(&key_table, self.saved_origins, &[]);
        (self.is_loaded && has_unsaved_name) || saved.origin.and_then(find_loss).is_some()
    }
}

/// The fields of a key's record that a restore needs.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct CommitRecord {
    is_committed: bool,
    written_at: Timestamp,
    committed_at: Option<Timestamp>,
    tables: Option<Vec<String>>,
    table_ids: Vec<CollectionId>,
    restored_ids: IdRanges,
    is_superseded: bool,
}

impl CommitRecord {
    /// `tenant` is that of the key.
    pub fn to_keyed_commit<'a>(&'a self, tenant: &'a str) -> KeyedCommit<'a> {
        KeyedCommit {
            tenant,
            timestamp: self.get_timestamp(),
            names: self.tables.as_deref(),
            ids: &self.table_ids,
            restored_ids: &self.restored_ids,
        }
    }

    /// Returns whether this is the commit of `live`, without the mark that an earlier restore gave that.
    pub fn reinstates(&self, live: &Self) -> bool {
        live.is_superseded && !self.is_superseded && self.written_at == live.written_at
    }

    fn get_timestamp(&self) -> Timestamp {
        self.committed_at.unwrap_or(self.written_at)
    }
}

/// Returns `None` unless `value` is the record of a commit.
pub(crate) fn decode_commit(value: &[u8]) -> Option<CommitRecord> {
    #[derive(Deserialize)]
    struct Envelope {
        v1: CommitRecord,
    }
    serde_json::from_slice(value).ok().map(|Envelope { v1 }| v1).filter(|it| it.is_committed)
}

/// Reads `targets` again, because a session may have expired or rewritten their rows.
async fn update_rows(
    lease: &Lease,
    table: &Collection,
    targets: &[ReadTarget],
    update_record: impl Fn(Row<'_>) -> Option<Vec<u8>> + Sync,
) -> Result<()> {
    let update = lease.read_then_write(targets, |snapshot, transaction| {
        for row in (0..targets.len()).flat_map(|index| snapshot.rows(index)) {
            if let Some(updated) = update_record(row) {
                transaction.write(table, row.key, row.value, row.diff.wrapping_neg());
                transaction.write(table, row.key, &updated, row.diff);
            }
        }
        Ok(())
    });
    update.await.map(drop)
}

pub(crate) fn set_field(record: &[u8], name: &str, value: Value) -> Option<Vec<u8>> {
    let mut record: Value = serde_json::from_slice(record).ok()?;
    record.get_mut("v1")?.as_object_mut()?.insert(name.into(), value);
    encode_record(&record)
}

/// Returns `None` if `record` may not fit in a row. No session writes one of that size.
fn encode_record(record: &Value) -> Option<Vec<u8>> {
    serde_json::to_vec(record).ok().filter(|value| value.len() <= MAX_ROW_BYTES - MAX_KEY_BYTES)
}

#[test]
fn leave_record_unchanged_that_would_exceed_a_row() {
    for (note_bytes, is_expected) in [(1, true), (MAX_ROW_BYTES - 50, false)] {
        let record =
            serde_json::json!({"v1": {"is_committed": true, "note": "x".repeat(note_bytes)}});
        let value = record.to_string().into_bytes();
        assert_eq!(annotate_record(&value, Timestamp::MAX).is_some(), is_expected);
        assert_eq!(set_field(&value, SUPERSEDED_FIELD, true.into()).is_some(), is_expected);
    }
}
