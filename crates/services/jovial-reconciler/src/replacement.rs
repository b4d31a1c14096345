//! Replacing the definition of a view.
//!
//! 1. [`begin_replacement`] makes the new definition the view's, with the old one as its predecessor.
//! 2. The cluster maintains both. Once a replica of the new one has hydrated, it appends the
//!    difference between the two outputs, and that append sets the output's revision.
//! 3. [`wait_for_replacement`] sees the revision and removes the predecessor. If every new replica
//!    has failed, it restores the predecessor instead.
//!
//! Step 2 needs no caller. After a crash, the next change of any view removes the predecessor.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use jovial_client::{
    Client, Collection, CollectionId, CollectionKind, Error, ErrorKind, Lease, ReadTarget,
    ReadTime, Result, Snapshot, Timestamp, Transaction,
};

use crate::catalog::{
    check_chains, check_inputs, ensure_table, list_records, read_records, validate_plan,
};
use crate::creation_hold::CreationHold;
use crate::definition::{DefinitionRecord, decode_records, encode_record, get_views_table_spec};
use crate::replica::{Reports, read_reports};
use crate::{
    Succession, ViewDefinition, ViewState, Workload, list_assignments, repair_views,
    retry_transient,
};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Calls [`begin_replacement`] and [`wait_for_replacement`].
pub async fn replace_view(
    lease: &Lease,
    workload: &dyn Workload,
    name: &str,
    plan: &str,
    inputs: &[String],
) -> Result<()> {
    let view = begin_replacement(lease, workload, name, plan, inputs).await?;
    wait_for_replacement(lease, &view).await
}

/// Has the view `name` follow `plan` and `inputs` once they have hydrated, and returns that
/// definition. It is safe to repeat. It cancels a replacement that has yet to take effect.
///
/// Fails with `unavailable` if the view does not reach the present, since the new inputs may lack
/// its next timestamps. A view that stands still because a rename has ended the writes to a replaced
/// input gets a gap instead.
pub async fn begin_replacement(
    lease: &Lease,
    workload: &dyn Workload,
    name: &str,
    plan: &str,
    inputs: &[String],
) -> Result<ViewDefinition> {
    let client = lease.client();
    validate_plan(workload, plan, inputs.len())?;
    repair_views(lease).await?;
    let inputs = client.resolve_current_collections(inputs).await?;
    let records = list_records(client).await?;
    let Some(record) = records.iter().find(|record| record.view.output.name == name) else {
        return Err(Error::new(ErrorKind::NotFound, format!("view does not exist: name={name:?}")));
    };
    let is_requested = |view: &ViewDefinition| {
        let input_ids = view.inputs.iter().map(|input| input.id);
        view.plan == plan && input_ids.eq(inputs.iter().map(Collection::id))
    };
    if is_requested(&record.view) {
        return Ok(record.view.clone());
    }
    let output = resolve_output(client, &record.view).await?;
    let revision = client.describe_collection(&output).await?.revision;
    let effective = record.select_definition(Some(revision));
    if is_requested(effective) {
        update_record(lease, record, &DefinitionRecord::new(effective.clone()), |_| Ok(())).await?;
        return Ok(effective.clone());
    }

    let distinct_inputs = Vec::from_iter(BTreeSet::from_iter(inputs.iter().cloned()));
    check_inputs(client, &distinct_inputs).await?;
    check_chains(&records, &inputs, Some(output.id()))?;
    let hold = CreationHold::acquire(lease, &distinct_inputs).await?;
    let created_at = hold.created_at;
    if !has_abandoned_input(client, effective, &distinct_inputs, created_at).await? {
        wait_for_timestamp(client, &output, created_at).await?;
    }
    let view = ViewDefinition {
        plan: plan.to_owned(),
        inputs: inputs.iter().map(Into::into).collect(),
        created_at,
        // A cancelled replacement has left no record, so a counter could repeat its revision.
        revision: created_at.0.max(record.view.revision + 1),
        ..effective.clone()
    };
    let upstream_ids = records.iter().map(|record| record.view.output.id);
    let upstream_ids: Vec<CollectionId> =
        upstream_ids.filter(|id| inputs.iter().any(|input| input.id() == *id)).collect();
    let check_records = |current: &[DefinitionRecord]| {
        let is_intact = |id| current.iter().any(|it| it.view.output.id == id && !it.is_dropping);
        if let Some(input) =
            inputs.iter().find(|it| upstream_ids.contains(&it.id()) && !is_intact(it.id()))
        {
            return Err(Error::new(ErrorKind::NotFound, format!("view {input} was dropped")));
        }
        check_chains(current, &inputs, Some(output.id()))
    };
    let replacement =
        DefinitionRecord { predecessor: Some(effective.clone()), ..DefinitionRecord::new(view) };
    update_record(lease, record, &replacement, check_records).await?;
    hold.release_in_background(vec![output]);
    Ok(replacement.view)
}

/// Waits, without a deadline, until `view` has taken effect, so that latest reads follow it.
/// Cancelling the call does not cancel the replacement.
///
/// If `view` cannot be computed, it restores the old definition and fails with `invalid`. It fails
/// with `conflict` if another call has cancelled the replacement.
pub async fn wait_for_replacement(lease: &Lease, view: &ViewDefinition) -> Result<()> {
    let mut interval = MIN_POLL_INTERVAL;
    while !retry_transient("follow a replacement", || poll_replacement(lease, view)).await? {
        tokio::time::sleep(interval).await;
        interval = MAX_POLL_INTERVAL.min(interval + interval / 4);
    }
    Ok(())
}

/// Returns whether `view` has taken effect, and no call can restore its predecessor.
async fn poll_replacement(lease: &Lease, view: &ViewDefinition) -> Result<bool> {
    let (client, name) = (lease.client(), &view.output.name);
    let records: Vec<DefinitionRecord> = read_records(client, &get_views_table_spec().name).await?;
    let record = records.iter().find(|it| it.view.output.id == view.output.id && !it.is_dropping);
    let description = client.describe_collection(&resolve_output(client, view).await?).await?;
    let Some(record) = record.filter(|_| !description.is_dropped) else {
        return Err(Error::new(ErrorKind::NotFound, format!("view {name} was dropped")));
    };
    // A cancelled definition can take effect too, and its predecessor then replaces it again.
    let is_defined = record.iter_definitions().any(|it| it.revision == view.revision);
    if is_defined && description.revision == view.revision {
        if record.get_succession(view) != Succession::Successor {
            return Ok(true);
        }
        let completed = DefinitionRecord::new(view.clone());
        return match update_record(lease, record, &completed, |_| Ok(())).await {
            Err(error) if error.kind == ErrorKind::Conflict => Ok(false),
            result => result.map(|()| true),
        };
    }
    if record.view.revision != view.revision {
        let message = format!("another call has changed the definition of view {name}");
        return Err(Error::new(ErrorKind::Conflict, message));
    }
    let Some(predecessor) = &record.predecessor else { return Ok(false) };
    let Some(cause) = find_failure(client, view).await? else { return Ok(false) };
    match update_record(lease, record, &DefinitionRecord::new(predecessor.clone()), |_| Ok(()))
        .await
    {
        Ok(()) => Err(Error::invalid(format!(
            "view {name} keeps its definition, because the new one has failed: {cause}"
        ))),
        Err(error) if error.kind == ErrorKind::Conflict => Ok(false),
        Err(error) => Err(error),
    }
}

/// Returns the error of a replica of `view`, if all of them have failed.
async fn find_failure(client: &Client, view: &ViewDefinition) -> Result<Option<String>> {
    let (assignments, reports) = tokio::try_join!(
        list_assignments(client, &view.cluster),
        read_reports(client, &view.cluster)
    )?;
    let (reports, mut cause) = (Reports::from_iter(reports), None);
    for assignment in assignments.iter().filter(|it| it.view.get_id() == view.get_id()) {
        match &reports.get_replica(view, assignment.worker).state {
            ViewState::Failed { error } => cause = Some(error.clone()),
            ViewState::Current | ViewState::Hydrating => return Ok(None),
        }
    }
    Ok(cause)
}

/// Removes the predecessor of `record`, if it has one whose successor has taken effect.
pub(crate) async fn remove_predecessor(lease: &Lease, record: &DefinitionRecord) -> Result<()> {
    let (client, view) = (lease.client(), &record.view);
    if record.predecessor.is_none()
        || client.describe_collection(&resolve_output(client, view).await?).await?.revision
            != view.revision
    {
        return Ok(());
    }
    match update_record(lease, record, &DefinitionRecord::new(view.clone()), |_| Ok(())).await {
        Err(error) if error.kind == ErrorKind::Conflict => Ok(()),
        result => result,
    }
}

/// Changes `expected` to `replacement` if all records pass `check_records`. Fails with `conflict`
/// if the view has another record by now.
async fn update_record(
    lease: &Lease,
    expected: &DefinitionRecord,
    replacement: &DefinitionRecord,
    check_records: impl Fn(&[DefinitionRecord]) -> Result<()> + Sync,
) -> Result<()> {
    let table = ensure_table(lease.client(), get_views_table_spec()).await?;
    let output = &expected.view.output;
    // The names may differ after a rename.
    let identify = |record: &DefinitionRecord| {
        (record.is_dropping, Vec::from_iter(record.iter_definitions().map(ViewDefinition::get_id)))
    };
    let plan = |snapshot: &Snapshot, transaction: &mut Transaction| {
        let decode_row = |row| Some((row, decode_records::<DefinitionRecord>([row]).pop()?));
        let (rows, records): (Vec<_>, Vec<_>) = snapshot.rows(0).filter_map(decode_row).unzip();
        let Some(index) = records.iter().position(|it| identify(it) == identify(expected)) else {
            let message = format!("another call is changing view {}", output.name);
            return Err(Error::new(ErrorKind::Conflict, message));
        };
        check_records(&records)?;
        let (row, mut replacement) = (rows[index], replacement.clone());
        for view in replacement.iter_definitions_mut() {
            view.output = records[index].view.output.clone();
        }
        transaction.write(&table, row.key, row.value, -row.diff);
        transaction.write(&table, row.key, &encode_record(&replacement), 1);
        Ok(())
    };
    lease.read_then_write(&[ReadTarget::all(&table)], plan).await.map(drop)
}

async fn resolve_output(client: &Client, view: &ViewDefinition) -> Result<Collection> {
    Ok(client.resolve_collection_ids(&[view.output.id]).await?.remove(0))
}

/// Returns whether `view` reads a source that is not among `new_inputs`, has been renamed, and does not
/// reach `timestamp` within half the timeout. Its writer has gone on with the name, so no wait would end.
async fn has_abandoned_input(
    client: &Client,
    view: &ViewDefinition,
    new_inputs: &[Collection],
    timestamp: Timestamp,
) -> Result<bool> {
    let mut ids = Vec::from_iter(view.inputs.iter().map(|input| input.id));
    ids.retain(|id| new_inputs.iter().all(|input| input.id() != *id));
    let mut sources = Vec::from_iter(client.find_collections(&ids).await?.into_iter().flatten());
    sources.retain(|it| it.kind() == CollectionKind::Source && it.get_name_version() > 0);
    let (waiting_client, time) =
        (client.with_timeout(client.timeout() / 2), ReadTime::At(timestamp));
    let waiting_client = &waiting_client;
    let is_abandoned = |source: Collection| async move {
        let read = waiting_client.read(&[ReadTarget::key(&source, b"")], time).await;
        if !read.is_err_and(|error| error.kind == ErrorKind::Unavailable) {
            return Ok::<_, Error>(false);
        }
        Ok(client.describe_collection(&source).await?.upper <= timestamp)
    };
    Ok(try_join_all(sources.into_iter().map(is_abandoned)).await?.contains(&true))
}

/// Waits until `output` has computed or skipped `timestamp`.
async fn wait_for_timestamp(
    client: &Client,
    output: &Collection,
    timestamp: Timestamp,
) -> Result<()> {
    match client.read(&[ReadTarget::key(output, b"")], ReadTime::At(timestamp)).await {
        Err(error) if error.kind == ErrorKind::Unavailable => {
            let message = format!(
                "view {output} keeps its definition, because it has not reached the present; see \
                 `jovial explain {output}`: {}",
                error.message
            );
            Err(Error::new(ErrorKind::Unavailable, message))
        }
        Err(error) if error.kind != ErrorKind::Compacted => Err(error),
        _ => Ok(()),
    }
}
