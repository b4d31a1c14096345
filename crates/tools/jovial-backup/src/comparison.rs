//! Compares a collection of the store with its record in a backup.

use std::collections::HashMap;
use std::slice;

use anyhow::Result;
use jovial_client::{
    Collection, CollectionKind, Lease, ReadTime, Rows, Scan, Timestamp, remove_restored_tables,
};
use jovial_reconciler::ViewDefinition;

use crate::archive::{Backup, CollectionRecord, ViewRecord};
use crate::checksum::{Contents, compute_scan_checksum, scan_stored_rows};
use crate::idempotency::{is_idempotency_table, remove_annotations};
use crate::import::{ProgressTag, is_progress_table, remove_legacy_rows};

/// Returns the latest contents of a table, or those of a source just below `record.upper`.
pub(crate) async fn compute_contents(
    lease: &Lease,
    record: &CollectionRecord,
    collection: &Collection,
) -> Result<Contents> {
    if collection.kind() == CollectionKind::Source && record.upper == Timestamp::MIN {
        return Ok(Contents::default());
    }
    consume_rows(lease, record, collection, compute_scan_checksum).await
}

async fn consume_rows<T>(
    lease: &Lease,
    record: &CollectionRecord,
    collection: &Collection,
    consume_scan: impl AsyncFnOnce(Scan) -> jovial_client::Result<T>,
) -> Result<T> {
    let (_hold, time) = match collection.kind() {
        CollectionKind::Table => {
            let tables = slice::from_ref(collection);
            let (timestamp, hold) = lease.hold_timestamp(tables, ReadTime::Latest).await?;
            (Some(hold), timestamp)
        }
        CollectionKind::Source => (None, record.upper.previous()),
    };
    // A restore can add a gap that `record` lacks.
    let can_read_gaps = collection.kind() == CollectionKind::Source;
    Ok(consume_scan(scan_stored_rows(lease.client(), collection, time, can_read_gaps).await?)
        .await?)
}

/// Returns what distinguishes the settings of `collection` from `record`, if anything does.
pub(crate) async fn compare_settings(
    lease: &Lease,
    record: &CollectionRecord,
    collection: &Collection,
) -> Result<Option<&'static str>> {
    let description = lease.client().describe_collection(collection).await?;
    let metadata = remove_restored_tables(&description.metadata);
    Ok(find_first([
        (collection.kind() != record.kind, "its kind"),
        (description.retention != record.retention, "its retention"),
        (metadata != remove_restored_tables(&record.metadata), "its metadata"),
    ]))
}

/// Like [`compare_settings`], for the updates. The kinds must be equal.
pub(crate) async fn compare_updates(
    lease: &Lease,
    backup: &Backup,
    record: &CollectionRecord,
    collection: &Collection,
) -> Result<Option<&'static str>> {
    let mut history_version = None;
    if record.kind == CollectionKind::Source {
        let description = lease.client().describe_collection(collection).await?;
        if description.upper != record.upper {
            return Ok(Some("its upper"));
        }
        history_version = Some(description.history_version);
    }
    let collection = &collection.with_history_version(history_version);
    // A backup rewrites the rows of these tables.
    let tag = if is_idempotency_table(collection) {
        None
    } else if is_progress_table(collection) {
        Some(ProgressTag::new(lease.client(), collection))
    } else {
        let checksum = compute_contents(lease, record, collection).await?.checksum;
        return Ok((checksum != record.compute_final_checksum()).then_some("its rows"));
    };
    let normalize_rows = |rows: &Rows| match &tag {
        // A restore adds the rows with legacy keys to a live table too.
        Some(tag) => remove_legacy_rows(&tag.remove_tagged_rows(rows)),
        None => remove_annotations(rows),
    };
    let (mut expected, mut actual) = (Contents::default(), Contents::default());
    let mut reader = backup.read_rows(&record.name, record.get_snapshot());
    while let Some(rows) = reader.read_chunk().await? {
        expected.add_rows(&normalize_rows(&rows));
    }
    let add_chunks = async |mut scan: Scan| {
        while let Some(chunk) = scan.next_chunk().await? {
            actual.add_rows(&normalize_rows(&chunk.rows));
        }
        Ok(())
    };
    consume_rows(lease, record, collection, add_chunks).await?;
    Ok((actual.checksum != expected.checksum).then_some("its rows"))
}

/// Like [`compare_settings`], for a view. `visible` has the store's collections by name.
pub(crate) fn compare_definitions(
    saved: &ViewRecord,
    live: &ViewDefinition,
    visible: &HashMap<String, Collection>,
) -> Option<&'static str> {
    let has_other_drops = live.inputs.iter().enumerate().any(|(index, input)| {
        let is_dropped = visible.get(&input.name).is_none_or(|it| it.id() != input.id);
        is_dropped != saved.dropped_inputs.contains(&index)
    });
    find_first([
        (saved.plan != live.plan, "its plan"),
        (saved.cluster != live.cluster, "its compute cluster"),
        (saved.inputs.iter().ne(live.inputs.iter().map(|it| &it.name)), "its inputs"),
        (has_other_drops, "which of its inputs are dropped"),
    ])
}

fn find_first<const N: usize>(differences: [(bool, &'static str); N]) -> Option<&'static str> {
    differences.into_iter().find_map(|(is_different, subject)| is_different.then_some(subject))
}
