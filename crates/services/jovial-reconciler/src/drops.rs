//! Dropping views, and collections that views may read.
//!
//! A drop by name takes effect in the catalog, which checks the names. The marks on the definitions
//! precede that, so each records the [`DropTarget`] that it depends on, and is removed if that stays.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jovial_client::{
    Client, Collection, CollectionId, CollectionKind, CollectionSpec, Error, ErrorKind, KeyRange,
    Lease, LeaseOptions, OwnerKind, ReadTarget, Result, Snapshot, Transaction, is_rename_error,
};
use tokio::time::Instant;

use crate::CollectionReference;
use crate::catalog::{
    ensure_table, ignore_not_found, list_outlines, repair_records, retract_definition,
    select_live_ids,
};
use crate::copies::record_copies;
use crate::definition::{
    DefinitionRecord, DropTarget, decode_records, encode_record, get_views_table_spec,
};
use crate::outlines::{OutlineSnapshot, read_outlines};
use crate::succession::settle_record;

/// How long a drop waits for the failure of a concurrent creation or replacement that reads its collections.
const LATE_READER_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);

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
/// may not read the definitions, as a tenant's, cannot cascade, and needs `Force` beside a view of its
/// tenant. If a reader is defined during the call, either that fails, or this takes effect and fails with `indeterminate`.
pub async fn drop_collections(
    client: &Client,
    collections: &[Collection],
    mode: DropMode,
    is_authorized: impl Fn(&str) -> bool + Sync,
) -> Result<Vec<String>> {
    let ids = BTreeSet::from_iter(collections.iter().map(Collection::id));
    let outlines = match mode {
        DropMode::Force => None,
        _ => read_permitted_outlines(client, mode).await?,
    };
    let Some(outlines) = outlines else {
        if mode == DropMode::Restrict {
            check_no_other_views(client, collections, &ids).await?;
        }
        return client.drop_collections(collections).await.map(|()| Vec::new());
    };
    let views = outlines.iter().flat_map(DefinitionRecord::iter_definitions);
    let mut dropped_names = Vec::new();
    if views.flat_map(|view| view.iter_collections()).any(|it| ids.contains(&it.id)) {
        let lease = open_temporary_lease(client).await?;
        let drop_all = async {
            repair_records(&lease, &outlines).await?;
            let names = list_view_names(client).await?;
            let views = drop_with_views(&lease, collections, mode, &is_authorized, &names).await?;
            let others = views.iter().filter(|it| !ids.contains(&it.id));
            Ok::<_, Error>(others.map(|it| get_name(&names, it).to_owned()).collect())
        };
        let result = drop_all.await;
        // A lease that is not closed expires by itself.
        let _ = lease.close().await;
        dropped_names = result?;
    } else {
        client.drop_collections(collections).await?;
    }
    let problem = match Box::pin(find_late_reader(client, &ids)).await {
        Ok(None) => return Ok(dropped_names),
        Ok(Some(name)) if is_authorized(&name) => {
            format!("the new view {name:?} reads one, and fails")
        }
        Ok(Some(_)) => "a new view of another tenant reads one, and fails".to_owned(),
        Err(error) => format!("cannot tell whether a new view reads one: {error}"),
    };
    Err(Error::new(ErrorKind::Indeterminate, format!("the collections are dropped, but {problem}")))
}

/// Fails with `conflict` if a tenant of `collections` has a view that is not among their `ids`.
async fn check_no_other_views(
    client: &Client,
    collections: &[Collection],
    ids: &BTreeSet<CollectionId>,
) -> Result<()> {
    let tenants = collections.iter().filter_map(|it| Some(it.name().split_once('/')?.0));
    for tenant in BTreeSet::from_iter(tenants) {
        let entries = client.list_catalog_entries(Some(tenant)).await?;
        if let Some(view) = entries.iter().find(|it| it.cluster.is_some() && !ids.contains(&it.id))
        {
            let message = format!(
                "the credential cannot tell whether view {} reads the collections: drop them through a \
                 session, or force the drop",
                view.name
            );
            return Err(Error::new(ErrorKind::Conflict, message));
        }
    }
    Ok(())
}

/// Opens a lease that the caller will close. The client's other calls take no hold under it.
pub(crate) async fn open_temporary_lease(client: &Client) -> Result<Lease> {
    let mut options = LeaseOptions::new(OwnerKind::Client, "drop");
    options.is_delegated = true;
    client.open_lease(options).await
}

/// Returns the name of a view that reads one of the dropped `ids`. A creation or a replacement that
/// commits its definition after the first read here finds its input dropped, and fails.
async fn find_late_reader(client: &Client, ids: &BTreeSet<CollectionId>) -> Result<Option<String>> {
    let deadline = Instant::now() + LATE_READER_TIMEOUT;
    loop {
        let mut readers = read_outlines(client, None).await?;
        readers.retain(|it| !it.is_dropping && it.iter_inputs().any(|it| ids.contains(&it.id)));
        let reader_ids = Vec::from_iter(readers.iter().map(|record| record.view.output.id));
        let mut entries = client.get_catalog_entries(&reader_ids).await?.into_iter().flatten();
        let name = entries.find(|entry| !entry.is_dropped).map(|entry| entry.name.to_string());
        if name.is_none() || Instant::now() >= deadline {
            return Ok(name);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Drops `collections` and, for a cascade, their readers. Returns the views among them all.
async fn drop_with_views(
    lease: &Lease,
    collections: &[Collection],
    mode: DropMode,
    is_authorized: &(impl Fn(&str) -> bool + Sync),
    names: &ViewNames,
) -> Result<Vec<CollectionReference>> {
    let client = lease.client();
    client.check_names(collections).await?;
    let get_target = |it: &Collection| {
        let target = DropTarget { id: it.id(), name_version: it.get_name_version() };
        (it.id(), Some(target).filter(|_| !it.follows_renames()))
    };
    let targets = collections.iter().map(get_target).collect();
    let marks = mark_definitions(lease, &targets, mode, is_authorized, names).await?;
    let mut views = Vec::from_iter(marks.records.iter().map(|it| it.view.output.clone()));
    let result = client.drop_collections(collections).await;
    if let Some(error) = result.as_ref().err().filter(|error| is_rename_error(error)) {
        return Err(cancel_drop(lease, &marks, error).await);
    }
    if views.is_empty() {
        return result.map(|()| views);
    }
    let complete = async {
        // Another call may have dropped a marked view, and the catalog drops all or none.
        if ignore_not_found(result)?.is_none() {
            for collection in collections.chunks(1) {
                match client.drop_collections(collection).await {
                    Err(error) if is_rename_error(&error) => return Err(error),
                    result => ignore_not_found(result)?,
                };
            }
        }
        // Another call may have removed marks before the catalog's change, and added a reader.
        if mode == DropMode::Cascade {
            let ids = targets.keys().copied().chain(views.iter().map(|view| view.id));
            let dropped = ids.map(|id| (id, None)).collect();
            let later = mark_definitions(lease, &dropped, mode, is_authorized, names).await?;
            let known_ids = BTreeSet::from_iter(views.iter().map(|view| view.id));
            let outputs = later.records.into_iter().map(|record| record.view.output);
            views.extend(outputs.filter(|output| !known_ids.contains(&output.id)));
        }
        record_copies(lease).await?;
        for view in &views {
            complete_drop(lease, view).await?;
        }
        Ok(())
    };
    complete.await.map_err(describe_incomplete_drop)?;
    Ok(views)
}

/// Removes `marks` after the catalog has refused their drop with `refusal`. Returns the drop's error.
async fn cancel_drop(lease: &Lease, marks: &Marks, refusal: &Error) -> Error {
    let remove_marks = async {
        for record in &marks.records {
            remove_mark(lease, record).await?;
        }
        let ids = marks.records.iter().map(|record| record.view.output.id);
        Ok(select_live_ids(lease.client(), ids).await?.len() == marks.records.len())
    };
    match remove_marks.await {
        Ok(true) if marks.withdrawn_records.is_empty() => refusal.clone(),
        Ok(_) => Error::new(
            ErrorKind::Indeterminate,
            format!("the drop has taken effect only on some views: {}", refusal.message),
        ),
        Err(error) => describe_incomplete_drop(error),
    }
}

/// Ends the drop that has marked `record`, whose caller may have crashed. `view_ids` are those of all views.
pub(crate) async fn resume_drop(
    lease: &Lease,
    record: &DefinitionRecord,
    view_ids: &[CollectionId],
) -> Result<()> {
    let client = lease.client();
    if let Some(target) = record.drop_target {
        // The caller may have gone on to write a table or a source that its failed drop has left.
        if view_ids.contains(&target.id) {
            let view =
                client.find_collections(&[target.id]).await?.remove(0).map(|it| it.pin_name());
            if let Some(view) = view.filter(|it| it.get_name_version() == target.name_version) {
                ignore_not_found(client.drop_collections(&[view]).await)?;
            }
        }
        if !select_live_ids(client, [target.id].into_iter()).await?.is_empty() {
            return remove_mark(lease, record).await;
        }
    }
    complete_drop(lease, &record.view.output).await
}

/// Has no effect if the view's record no longer has the mark of `marked`.
async fn remove_mark(lease: &Lease, marked: &DefinitionRecord) -> Result<()> {
    let table = ensure_table(lease.client(), get_views_table_spec()).await?;
    let get_mark = |it: &DefinitionRecord| (it.view.output.id, it.is_dropping, it.drop_target);
    let plan = |snapshot: &Snapshot, transaction: &mut Transaction| {
        for row in snapshot.rows(0) {
            if let Some(record) = decode_records([row]).pop()
                && get_mark(&record) == get_mark(marked)
            {
                let unmarked = DefinitionRecord { is_dropping: false, drop_target: None, ..record };
                transaction.write(&table, row.key, row.value, -row.diff);
                transaction.write(&table, row.key, &encode_record(&unmarked), 1);
            }
        }
        Ok(())
    };
    let target = ReadTarget::key(&table, marked.view.output.name.as_bytes());
    lease.read_then_write(&[target], plan).await.map(drop)
}

/// The current name of each view.
type ViewNames = BTreeMap<CollectionId, String>;

async fn list_view_names(client: &Client) -> Result<ViewNames> {
    let outputs = list_outlines(client).await?.into_iter().map(|record| record.view.output);
    Ok(outputs.map(|output| (output.id, output.name)).collect())
}

fn get_name<'a>(names: &'a ViewNames, output: &'a CollectionReference) -> &'a str {
    names.get(&output.id).unwrap_or(&output.name)
}

/// Returns all outlines, or `None` if the credential may not read them and `mode` allows that.
async fn read_permitted_outlines(
    client: &Client,
    mode: DropMode,
) -> Result<Option<Vec<DefinitionRecord>>> {
    match read_outlines(client, None).await {
        Ok(outlines) => Ok(Some(outlines)),
        Err(error) if error.kind == ErrorKind::Denied && mode == DropMode::Restrict => Ok(None),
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
        format!("the next drop of a view completes or cancels the drop of the views: {error}");
    Error::new(ErrorKind::Indeterminate, message)
}

/// Drops a view, or what its interrupted creation left. Fails with `conflict` if another view reads it.
pub async fn drop_view(lease: &Lease, name: &str) -> Result<()> {
    drop_resolved_view(lease, name, None).await
}

/// Like [`drop_view`], but fails with `not_found` if a view other than `expected_id` has the name.
pub async fn drop_resolved_view(
    lease: &Lease,
    name: &str,
    expected_id: Option<CollectionId>,
) -> Result<()> {
    let client = lease.client();
    let defined = read_outlines(client, None).await?;
    repair_records(lease, &defined).await?;
    let names = list_view_names(client).await?;
    let Some((id, _)) = names.iter().find(|(_, current)| *current == name) else {
        let was_defined = defined.iter().any(|it| get_name(&names, &it.view.output) == name);
        if was_defined || drop_undefined_output(client, name).await? {
            return Ok(());
        }
        return Err(Error::new(ErrorKind::NotFound, format!("view does not exist: name={name:?}")));
    };
    let tenant = name.split('/').next();
    // The caller may be a tenant, which must not learn the names of another's views.
    let is_own = |reader: &str| reader.split('/').next() == tenant;
    // Another call may have dropped it since the listing.
    let Some(view) = client.find_collections(&[*id]).await?.remove(0) else { return Ok(()) };
    if view.name() != name {
        return Err(Error::new(ErrorKind::NotFound, format!("collection {name} was renamed")));
    }
    if expected_id.is_some_and(|expected_id| expected_id != *id) {
        let message = format!("another view has got the name since the call began: name={name:?}");
        return Err(Error::new(ErrorKind::NotFound, message));
    }
    match drop_with_views(lease, &[view.pin_name()], DropMode::Restrict, &is_own, &names).await {
        Err(error) if error.kind == ErrorKind::NotFound && !is_rename_error(&error) => Ok(()),
        result => result.map(drop),
    }
}

/// What the first step of a drop has changed.
struct Marks {
    records: Vec<DefinitionRecord>,
    /// Those of the views that stay, and whose pending replacements read a collection to drop.
    withdrawn_records: Vec<DefinitionRecord>,
}

/// Begins the drop of the views among `targets` and, for a cascade, of their readers.
async fn mark_definitions(
    lease: &Lease,
    targets: &BTreeMap<CollectionId, Option<DropTarget>>,
    mode: DropMode,
    is_authorized: &(impl Fn(&str) -> bool + Sync),
    names: &ViewNames,
) -> Result<Marks> {
    let mut marks = write_marks(lease, targets, mode, is_authorized, names).await?;
    let mut settled_count = 0;
    while let Some(record) = marks.withdrawn_records.get(settled_count) {
        settled_count += 1;
        let settled = settle_record(lease, record).await.map_err(describe_incomplete_drop)?;
        // A replacement that has taken effect before its withdrawal makes its view a reader.
        if settled.view.revision == record.view.revision {
            let mut targets = targets.clone();
            targets.extend(marks.records.iter().map(|it| (it.view.output.id, it.drop_target)));
            let later = write_marks(lease, &targets, mode, is_authorized, names).await;
            let later = later.map_err(describe_incomplete_drop)?;
            marks.records.extend(later.records);
            marks.withdrawn_records.extend(later.withdrawn_records);
        }
    }
    Ok(marks)
}

async fn write_marks(
    lease: &Lease,
    targets: &BTreeMap<CollectionId, Option<DropTarget>>,
    mode: DropMode,
    is_authorized: &(impl Fn(&str) -> bool + Sync),
    names: &ViewNames,
) -> Result<Marks> {
    // A reader may belong to any tenant.
    let snapshot = OutlineSnapshot::read(lease.client(), KeyRange::all()).await?;
    let revisions = fetch_replaced_revisions(lease.client(), snapshot.outlines()).await?;
    let select_effective = |record: &DefinitionRecord| {
        record.select_definition(revisions.get(&record.view.output.id).copied()).clone()
    };
    let plan = |outlines: &[DefinitionRecord]| {
        let mut records = Vec::from_iter(outlines.iter().filter(|record| !record.is_dropping));
        // Each collection to drop, with the target that it depends on.
        let mut targets = targets.clone();
        let mut dropped =
            Vec::from_iter(records.extract_if(.., |it| targets.contains_key(&it.view.output.id)));
        loop {
            let find_target = |record: &DefinitionRecord| {
                select_effective(record).inputs.iter().find_map(|it| targets.get(&it.id).copied())
            };
            let readers = Vec::from_iter(records.extract_if(.., |it| find_target(it).is_some()));
            if readers.is_empty() {
                break;
            }
            let outputs = Vec::from_iter(readers.iter().map(|record| &record.view.output));
            check_readers(
                &Vec::from_iter(outputs.iter().map(|it| get_name(names, it))),
                mode,
                is_authorized,
            )?;
            let inherited = readers.iter().map(|it| (it.view.output.id, find_target(it).flatten()));
            let inherited = Vec::from_iter(inherited);
            targets.extend(inherited);
            dropped.extend(readers);
        }
        records.retain(|record| record.iter_inputs().any(|it| targets.contains_key(&it.id)));
        let (mut withdrawn_records, mut changed_records) = (Vec::new(), Vec::new());
        for record in records {
            let effective = select_effective(record);
            let mut changed = record.keep_definition(&effective);
            if effective.revision != record.view.revision {
                check_readers(&[get_name(names, &effective.output)], mode, is_authorized)?;
                changed = DefinitionRecord { is_withdrawn: true, ..record.clone() };
                withdrawn_records.push(changed.clone());
            }
            changed_records.push(changed);
        }
        let mark_record = |record: &DefinitionRecord| {
            let drop_target = targets[&record.view.output.id];
            DefinitionRecord { is_dropping: true, drop_target, ..record.clone() }
        };
        let records = Vec::from_iter(dropped.into_iter().map(mark_record));
        changed_records.extend(records.iter().cloned());
        Ok((changed_records, Marks { records, withdrawn_records }))
    };
    snapshot.update_records(lease, plan).await
}

/// Returns the output's revision for each of `records` that has two definitions.
async fn fetch_replaced_revisions(
    client: &Client,
    records: &[DefinitionRecord],
) -> Result<BTreeMap<CollectionId, u64>> {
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
async fn complete_drop(lease: &Lease, output: &CollectionReference) -> Result<()> {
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
