//! Saves the commit timestamps of idempotency keys, and finds the keys that a restore would falsify.
//!
//! A session takes a key's commit timestamp from the history of its row, which a backup does not
//! have. So the backup writes it into the row, as the field `committed_at`.

use std::collections::{BTreeMap, HashMap, HashSet};

use jovial_client::{
    Client, Collection, CollectionDescription, CollectionKind, Error, ErrorKind, Lease,
    QueryOptions, ReadTarget, ReadTime, Result, Rows, RowsBuilder, Timestamp,
    split_collection_name,
};
use serde_json::Value;

use crate::archive::{Backup, CollectionRecord};
use crate::import::is_progress_table;
use crate::load::retry_overloaded;

const TABLE_NAME: &str = "_idempotency";
const TIMESTAMP_FIELD: &str = "committed_at";
/// Set if a restore has replaced a table that the commit may have written.
const SUPERSEDED_FIELD: &str = "is_superseded";
/// The most keys that one transaction marks.
const MAX_BATCH_KEYS: usize = 1000;

pub(crate) fn is_idempotency_table(collection: &Collection) -> bool {
    collection.kind() == CollectionKind::Table && has_idempotency_name(collection.name())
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
    serde_json::to_vec(&record).ok()
}

/// Returns `rows` of an idempotency table in one form, whether or not they have `committed_at` or
/// `is_superseded`.
pub(crate) fn remove_annotations(rows: &Rows) -> Rows {
    let remove_annotation = |value| {
        let mut record: Value = serde_json::from_slice(value).ok()?;
        let fields = record.get_mut("v1")?.as_object_mut()?;
        fields.retain(|name, _| ![TIMESTAMP_FIELD, SUPERSEDED_FIELD].contains(&name.as_str()));
        record.sort_all_objects();
        serde_json::to_vec(&record).ok()
    };
    let mut plain = RowsBuilder::default();
    for row in rows.iter() {
        plain.push(row.key, remove_annotation(row.value).as_deref().unwrap_or(row.value), row.diff);
    }
    plain.finish()
}

/// Fails with `already_exists` if the restore returns all tables of a tenant to `backup`, which has
/// no idempotency table for it, while the live one has a committed key. The repeat of that commit
/// would be a duplicate without its rows. `visible` has the store's collections by name.
pub(crate) async fn check_unsaved_keys(
    client: &Client,
    backup: &Backup,
    visible: &HashMap<String, Collection>,
) -> Result<()> {
    let records = &backup.manifest.collections;
    let saved_names: HashSet<_> = records.iter().map(|record| record.name.as_str()).collect();
    let mut replaced_tenants = HashSet::new();
    for record in records {
        if record.kind == CollectionKind::Table && !visible.contains_key(&record.name) {
            replaced_tenants.insert(split_collection_name(&record.name)?.0);
        }
    }
    // The restore of one collection has no tenant, and marks the keys instead.
    replaced_tenants.retain(|tenant| backup.manifest.tenants.contains_key(*tenant));
    let unsaved = visible.values().filter(|it| !saved_names.contains(it.name()));
    let (key_tables, others): (Vec<_>, Vec<_>) = unsaved.partition(|it| is_idempotency_table(it));
    for collection in others {
        if collection.kind() == CollectionKind::Table && !is_progress_table(collection) {
            replaced_tenants.remove(split_collection_name(collection.name())?.0);
        }
    }
    for table in key_tables {
        if replaced_tenants.contains(split_collection_name(table.name())?.0)
            && has_committed_key(client, table).await?
        {
            let name = table.name();
            let message = format!(
                "collection {name} has idempotency keys of commits that the backup lacks, so nothing \
                 was restored. A repeat of such a commit would succeed without its rows. Run `jovial \
                 collection drop {name}`, and repeat the restore"
            );
            return Err(Error::new(ErrorKind::AlreadyExists, message));
        }
    }
    Ok(())
}

async fn has_committed_key(client: &Client, table: &Collection) -> Result<bool> {
    let mut scan = client.scan(&[ReadTarget::all(table)], ReadTime::Latest).await?;
    while let Some(chunk) = scan.next_chunk().await? {
        if chunk.rows.iter().any(|row| decode_fields(row.value)["is_committed"] == true) {
            return Ok(true);
        }
    }
    Ok(false)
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
    let records = HashMap::from_iter(records);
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
        let keys = KeyTable {
            tenant,
            has_restored_table,
            saved,
            is_loaded,
            records,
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
    /// Its record, if the backup has the same keys.
    saved: Option<&'a CollectionRecord>,
    is_loaded: bool,
    records: &'a HashMap<&'a str, &'a CollectionRecord>,
    restored_names: &'a HashSet<&'a str>,
    visible_names: &'a HashSet<&'a str>,
}

impl KeyTable<'_> {
    async fn mark_keys(
        &self,
        lease: &Lease,
        backup: &Backup,
        table: &Collection,
    ) -> anyhow::Result<()> {
        let mut saved_marks = HashSet::new();
        if let Some(record) = self.saved.filter(|_| !self.is_loaded) {
            let mut reader = backup.read_rows(&record.name, record.get_snapshot());
            while let Some(rows) = reader.read_chunk().await? {
                let marked =
                    rows.iter().filter(|row| decode_fields(row.value)[SUPERSEDED_FIELD] == true);
                saved_marks.extend(marked.map(|row| row.key.to_vec()));
            }
        }
        let mut scan = lease.client().scan(&[ReadTarget::all(table)], ReadTime::Latest).await?;
        while let Some(chunk) = scan.next_chunk().await? {
            let unmarked = chunk.rows.iter().filter(|row| {
                (saved_marks.contains(row.key) || self.is_superseded(&decode_fields(row.value)))
                    && mark_record(row.value).is_some()
            });
            let targets = Vec::from_iter(unmarked.map(|row| ReadTarget::key(table, row.key)));
            for batch in targets.chunks(MAX_BATCH_KEYS) {
                retry_overloaded(async || mark_rows(lease, table, batch).await).await?;
            }
        }
        Ok(())
    }

    /// Returns whether a table may lack the commit of the record with `fields` after the restore.
    fn is_superseded(&self, fields: &Value) -> bool {
        let get_time = |field| fields[field].as_u64().map(Timestamp);
        let timestamp = get_time(TIMESTAMP_FIELD).or(get_time("written_at")).unwrap_or_default();
        let key_origin = self.saved.and_then(|record| record.origin);
        let Some(names) = fields["tables"].as_array() else {
            // A record of release 0.5.0 or earlier stands for all tables of its tenant.
            let Some(key_origin) = key_origin else {
                return self.saved.is_none() && self.has_restored_table;
            };
            let own =
                self.records.values().filter(|it| it.name.split('/').next() == Some(self.tenant));
            return own
                .filter_map(|it| it.origin)
                .any(|it| it.get_separate_loss_end(&key_origin) > timestamp);
        };
        names.iter().filter_map(Value::as_str).any(|name| {
            let is_own = name.starts_with('/');
            let name = format!("{}{name}", if is_own { self.tenant } else { "" });
            let is_restored = self.restored_names.contains(name.as_str());
            let Some(saved) = self.saved else { return is_restored };
            match self.records.get(name.as_str()).filter(|_| is_own || !saved.is_renamed) {
                // An own table was dropped before the backup. It may exist again, with another history.
                None => self.is_loaded && (!is_own || self.visible_names.contains(name.as_str())),
                Some(_) if !self.is_loaded && !is_restored => false,
                Some(record) => {
                    (record.origin.zip(key_origin)).is_some_and(|(origin, key_origin)| {
                        origin.may_lack_commit(&key_origin, timestamp)
                    })
                }
            }
        })
    }
}

/// Returns the fields of the record `value`, or `null` if it is none.
fn decode_fields(value: &[u8]) -> Value {
    let mut record = serde_json::from_slice(value).unwrap_or(Value::Null);
    record.get_mut("v1").map(Value::take).unwrap_or_default()
}

/// Reads `targets` again, because a session may have expired or rewritten their rows.
async fn mark_rows(lease: &Lease, table: &Collection, targets: &[ReadTarget]) -> Result<()> {
    let update = lease.read_then_write(targets, |snapshot, transaction| {
        for row in (0..targets.len()).flat_map(|index| snapshot.rows(index)) {
            if let Some(marked) = mark_record(row.value) {
                transaction.write(table, row.key, row.value, row.diff.wrapping_neg());
                transaction.write(table, row.key, &marked, row.diff);
            }
        }
        Ok(())
    });
    update.await.map(drop)
}

/// Returns `value` with `is_superseded`, if it is the record of a commit that lacks it.
fn mark_record(value: &[u8]) -> Option<Vec<u8>> {
    let mut record: Value = serde_json::from_slice(value).ok()?;
    let fields = record.get_mut("v1")?.as_object_mut()?;
    let is_changed = fields.get("is_committed")?.as_bool()?
        && fields.insert(SUPERSEDED_FIELD.into(), true.into()).is_none();
    is_changed.then(|| serde_json::to_vec(&record).ok())?
}
