//! Dropping views, and collections that views may read.

use std::collections::{BTreeMap, BTreeSet};

use jovial_client::{
    Client, Collection, CollectionId, CollectionKind, CollectionSpec, Error, ErrorKind, Lease,
    LeaseOptions, OwnerKind, ReadTarget, Result, Snapshot, Transaction,
};

use crate::catalog::{ensure_table, ignore_not_found, read_records, retract_definition};
use crate::definition::{DefinitionRecord, decode_records, encode_record, get_views_table_spec};
use crate::{CollectionReference, list_views, repair_views};

/// What a drop does about the views that read its collections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DropMode {
    /// It fails with `conflict`, unless it names those views too.
    Restrict,
    /// It drops them, and the views that read those. If only a pending replacement of a view reads
    /// one, it cancels that replacement instead.
    Cascade,
    /// It ignores them, as [`Client::drop_collections`] does, so they fail.
    Force,
}

/// Drops `collections`, and returns the names of the other views that `mode` has dropped.
///
/// `is_authorized` says whether the caller may see and drop a view, given its name. A credential that
/// may not read the definitions, as a tenant's, ignores the views and cannot cascade. A view whose
/// creation overlaps the drop of a table or a source can be missed, and then fails.
pub async fn drop_collections(
    client: &Client,
    collections: &[Collection],
    mode: DropMode,
    is_authorized: impl Fn(&str) -> bool + Sync,
) -> Result<Vec<String>> {
    let ids = BTreeSet::from_iter(collections.iter().map(Collection::id));
    if mode == DropMode::Force || !has_affected_view(client, &ids, mode).await? {
        return client.drop_collections(collections).await.map(|()| Vec::new());
    }
    // Once the views are marked, the drop completes whatever the names are by then.
    client.check_names(collections).await?;
    let collections = &Vec::from_iter(collections.iter().map(Collection::follow_renames));
    let lease = client.open_lease(LeaseOptions::new(OwnerKind::Client, "drop")).await?;
    let drop_all = async {
        repair_views(&lease).await?;
        let names = list_view_names(client).await?;
        let views = mark_definitions(&lease, &ids, mode, &is_authorized, &names).await?;
        let result = client.drop_collections(collections).await;
        if views.is_empty() {
            return result.map(|()| Vec::new());
        }
        let complete = async {
            // Another call may have dropped a marked view, and the catalog drops all or none.
            if ignore_not_found(result)?.is_none() {
                for collection in collections.chunks(1) {
                    ignore_not_found(client.drop_collections(collection).await)?;
                }
            }
            for view in &views {
                complete_drop(&lease, view).await?;
            }
            Ok(())
        };
        complete.await.map_err(describe_incomplete_drop)?;
        let others = views.iter().filter(|it| !ids.contains(&it.id));
        Ok(others.map(|it| get_name(&names, it).to_owned()).collect())
    };
    let result = drop_all.await;
    // A lease that is not closed expires by itself.
    let _ = lease.close().await;
    result
}

/// The current name of each view.
type ViewNames = BTreeMap<CollectionId, String>;

async fn list_view_names(client: &Client) -> Result<ViewNames> {
    Ok(list_views(client).await?.into_iter().map(|it| (it.output.id, it.output.name)).collect())
}

fn get_name<'a>(names: &'a ViewNames, output: &'a CollectionReference) -> &'a str {
    names.get(&output.id).unwrap_or(&output.name)
}

/// Returns whether one of `ids` is a view's input or output.
async fn has_affected_view(
    client: &Client,
    ids: &BTreeSet<CollectionId>,
    mode: DropMode,
) -> Result<bool> {
    match read_records::<DefinitionRecord>(client, &get_views_table_spec().name).await {
        Ok(records) => {
            let views = records.iter().flat_map(DefinitionRecord::iter_definitions);
            Ok(views.flat_map(|view| view.iter_collections()).any(|it| ids.contains(&it.id)))
        }
        Err(error) if error.kind == ErrorKind::Denied && mode == DropMode::Restrict => Ok(false),
        Err(error) => {
            let message = format!(
                "cannot tell whether a view reads the collections, which a forced drop ignores: {}",
                error.message
            );
            Err(Error { message, ..error })
        }
    }
}

fn describe_incomplete_drop(error: Error) -> Error {
    let message =
        format!("the next creation or drop of a view completes the drop of the views: {error}");
    Error::new(ErrorKind::Indeterminate, message)
}

/// Drops a view, or what its interrupted creation left. Fails with `conflict` if another view reads it.
pub async fn drop_view(lease: &Lease, name: &str) -> Result<()> {
    let client = lease.client();
    let (defined, names) = (repair_views(lease).await?, list_view_names(client).await?);
    let Some((id, _)) = names.iter().find(|(_, current)| *current == name) else {
        let was_defined = defined.iter().any(|view| get_name(&names, &view.output) == name);
        if was_defined || drop_undefined_output(client, name).await? {
            return Ok(());
        }
        return Err(Error::new(ErrorKind::NotFound, format!("view does not exist: name={name:?}")));
    };
    let tenant = name.split('/').next();
    // The caller may be a tenant, which must not learn the names of another's views.
    let is_own = |reader: &str| reader.split('/').next() == tenant;
    let marked =
        mark_definitions(lease, &[*id].into(), DropMode::Restrict, &is_own, &names).await?;
    // Another call may have marked it, and then retracts the definition.
    let unmarked = CollectionReference { id: *id, name: name.to_owned() };
    complete_drop(lease, marked.first().unwrap_or(&unmarked))
        .await
        .map_err(describe_incomplete_drop)
}

/// Begins the drop of the views among `ids` and, for a cascade, of their readers. Returns them all.
async fn mark_definitions(
    lease: &Lease,
    ids: &BTreeSet<CollectionId>,
    mode: DropMode,
    is_authorized: &(impl Fn(&str) -> bool + Sync),
    names: &ViewNames,
) -> Result<Vec<CollectionReference>> {
    let table = ensure_table(lease.client(), get_views_table_spec()).await?;
    let revisions = fetch_replaced_revisions(lease.client()).await?;
    let select_effective = |record: &DefinitionRecord| {
        record.select_definition(revisions.get(&record.view.output.id).copied()).clone()
    };
    let plan = |snapshot: &Snapshot, transaction: &mut Transaction| {
        let decode_row = |row| Some((row, decode_records::<DefinitionRecord>([row]).pop()?));
        let mut records = Vec::from_iter(snapshot.rows(0).filter_map(decode_row));
        records.retain(|(_, record)| !record.is_dropping);
        let mut ids = ids.clone();
        let mut dropped =
            Vec::from_iter(records.extract_if(.., |it| ids.contains(&it.1.view.output.id)));
        loop {
            let is_reader = |it: &mut (_, DefinitionRecord)| {
                select_effective(&it.1).inputs.iter().any(|it| ids.contains(&it.id))
            };
            let readers = Vec::from_iter(records.extract_if(.., is_reader));
            if readers.is_empty() {
                break;
            }
            let outputs = Vec::from_iter(readers.iter().map(|(_, record)| &record.view.output));
            check_readers(
                &Vec::from_iter(outputs.iter().map(|it| get_name(names, it))),
                mode,
                is_authorized,
            )?;
            ids.extend(outputs.iter().map(|output| output.id));
            dropped.extend(readers);
        }
        records.retain(|(_, record)| record.iter_inputs().any(|it| ids.contains(&it.id)));
        for (row, record) in records {
            let effective = select_effective(&record);
            if effective.revision != record.view.revision {
                check_readers(&[get_name(names, &effective.output)], mode, is_authorized)?;
            }
            transaction.write(&table, row.key, row.value, -row.diff);
            transaction.write(
                &table,
                row.key,
                &encode_record(&DefinitionRecord::new(effective)),
                1,
            );
        }
        let mut outputs = Vec::new();
        for (row, record) in dropped {
            outputs.push(record.view.output.clone());
            let marked = DefinitionRecord { is_dropping: true, ..record };
            transaction.write(&table, row.key, row.value, -row.diff);
            transaction.write(&table, row.key, &encode_record(&marked), 1);
        }
        Ok(outputs)
    };
    Ok(lease.read_then_write(&[ReadTarget::all(&table)], plan).await?.1)
}

/// Returns the output's revision for each view that has two definitions.
async fn fetch_replaced_revisions(client: &Client) -> Result<BTreeMap<CollectionId, u64>> {
    let records: Vec<DefinitionRecord> = read_records(client, &get_views_table_spec().name).await?;
    let replaced = records.iter().filter(|record| record.predecessor.is_some());
    let ids = Vec::from_iter(replaced.map(|record| record.view.output.id));
    let mut revisions = BTreeMap::new();
    for output in client.find_collections(&ids).await?.into_iter().flatten() {
        let description = ignore_not_found(client.describe_collection(&output).await)?;
        revisions.extend(description.map(|it| (output.id(), it.revision)));
    }
    Ok(revisions)
}

/// Fails with `conflict` unless a drop in `mode` may take `readers` with it.
fn check_readers(
    readers: &[&str],
    mode: DropMode,
    is_authorized: impl Fn(&str) -> bool,
) -> Result<()> {
    let problem = match readers.iter().all(|reader| is_authorized(reader)) {
        false => "a view of another tenant depends on a collection to drop".into(),
        true if mode == DropMode::Cascade => return Ok(()),
        true => format!(
            "view {:?} reads a collection to drop, so drop the readers first, or cascade",
            readers[0]
        ),
    };
    Err(Error::new(ErrorKind::Conflict, format!("{problem}: reader_count={}", readers.len())))
}

/// Drops the source of a view whose definition is marked, and retracts the definition.
pub(crate) async fn complete_drop(lease: &Lease, output: &CollectionReference) -> Result<()> {
    let client = lease.client();
    let drop_source = async {
        client.drop_collections(&client.resolve_collection_ids(&[output.id]).await?).await
    };
    // Another call may have completed the drop.
    ignore_not_found(drop_source.await)?;
    if let Err(error) = retract_definition(lease, output).await {
        tracing::warn!(view = output.name, %error, "leaving a dropped view's definition to a later call");
    }
    Ok(())
}

/// Drops the hidden source that an interrupted creation of `name` left. Returns whether it exists.
async fn drop_undefined_output(client: &Client, name: &str) -> Result<bool> {
    let mut outputs = client.list_hidden_collections(name.split('/').next()).await?;
    outputs.retain(|output| output.name() == name && output.kind() == CollectionKind::Source);
    if outputs.is_empty() {
        return Ok(false);
    }
    // Only the catalog knows whether a restore owns the source, and then refuses to replace it.
    match client.create_hidden_collections(&[CollectionSpec::source(name)]).await {
        Err(error) if error.kind == ErrorKind::AlreadyExists => Ok(false),
        replacement => client.drop_collections(&replacement?).await.map(|()| true),
    }
}
