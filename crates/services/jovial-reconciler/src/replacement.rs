//! Replacing the definition of a view.
//!
//! 1. [`begin_replacement`] makes the new definition the view's, with the old one as its predecessor.
//! 2. The cluster maintains both. Once a replica of the new one has hydrated, it appends the
//!    difference between the two outputs, and that append sets the output's revision.
//! 3. [`wait_for_replacement`] sees the revision and removes the predecessor. If every new replica
//!    has failed, it withdraws the successor instead.
//!
//! Step 2 needs no caller. After a crash, the next change of a view of the tenant removes the definition that has
//! ended. [`crate::succession`] decides between step 2 and a withdrawal.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use jovial_client::{
    Client, Collection, CollectionDescription, CollectionId, CollectionKind, Error, ErrorKind,
    Lease, ReadTarget, ReadTime, Result, Timestamp,
};

use crate::catalog::{
    check_chains, check_inputs, ignore_conflict, ignore_not_found, list_outlines,
    read_view_assignments, repair_records, select_live_ids, select_visible, validate_plan,
};
use crate::copies::record_copies;
use crate::creation_hold::CreationHold;
use crate::definition::DefinitionRecord;
use crate::outlines::{
    check_definition_bytes, get_tenant, read_definitions, read_outlines, read_upstream_outlines,
};
use crate::replica::{Reports, read_view_reports};
use crate::succession::{
    OutlineCheck, find_common_failure, resolve_output, settle_record, update_record,
    withdraw_successor,
};
use crate::{ViewDefinition, Workload, retry_transient};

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
    begin_issued_replacement(lease, workload, name, plan, inputs, None).await
}

/// Like [`begin_replacement`] for a request that was issued at the timestamp `issued_at`. Fails with
/// `conflict` if the view has got its name or another definition since then.
pub async fn begin_issued_replacement(
    lease: &Lease,
    workload: &dyn Workload,
    name: &str,
    plan: &str,
    inputs: &[String],
    issued_at: Option<Timestamp>,
) -> Result<ViewDefinition> {
    validate_plan(workload, plan, inputs.len())?;
    let names = Vec::from_iter(inputs.iter().map(String::as_str).chain([name]));
    repair_records(lease, &read_upstream_outlines(lease.client(), &names).await?).await?;
    let inputs = lease.client().resolve_current_collections(inputs).await?;
    let mut request = Request { lease, name, plan, inputs, issued_at, may_have_cancelled: false };
    loop {
        match request.write_record().await {
            Ok(Some(view)) => return Ok(view),
            Ok(None) => {}
            Err(error) if request.may_have_cancelled => {
                let message = format!(
                    "the previous replacement of view {name} may have been cancelled: {error}"
                );
                return Err(Error::new(ErrorKind::Indeterminate, message));
            }
            Err(error) => return Err(error),
        }
    }
}

struct Request<'a> {
    lease: &'a Lease,
    name: &'a str,
    plan: &'a str,
    inputs: Vec<Collection>,
    issued_at: Option<Timestamp>,
    /// Whether the call has begun to withdraw another replacement.
    may_have_cancelled: bool,
}

impl Request<'_> {
    fn is_requested(&self, view: &ViewDefinition) -> bool {
        let input_ids = view.inputs.iter().map(|input| input.id);
        view.plan == self.plan && input_ids.eq(self.inputs.iter().map(Collection::id))
    }

    /// Returns the requested definition, or `None` if the record has changed during the attempt.
    async fn write_record(&mut self) -> Result<Option<ViewDefinition>> {
        let (lease, client, name) = (self.lease, self.lease.client(), self.name);
        let records = read_definitions(client, Some(get_tenant(name))).await?;
        let records = select_visible(client, records).await?;
        let is_named = |it: &&DefinitionRecord| it.view.output.name == name;
        let Some(record) = records.iter().find(is_named) else {
            let message = format!("view does not exist: name={name:?}");
            return Err(Error::new(ErrorKind::NotFound, message));
        };
        if record.is_dropping {
            return Err(Error::new(ErrorKind::Conflict, format!("view {name} is being dropped")));
        }
        if self.is_requested(&record.view) && !record.is_withdrawn {
            return Ok(Some(record.view.clone()));
        }
        if let Some(issued_at) = self.issued_at {
            check_issue_time(client, record, issued_at).await?;
        }
        let output = resolve_output(client, &record.view).await?;
        let revision = client.describe_collection(&output).await?.revision;
        let effective = record.select_definition(Some(revision));
        // A request that is refused cancels nothing.
        let (mut hold, mut outlines) = (None, Vec::new());
        if !self.is_requested(effective) {
            self.check_growth(effective).await?;
            // The view's readers may belong to any tenant.
            outlines = list_outlines(client).await?;
            record_copies(lease).await?;
            hold = Some(self.hold_inputs(&outlines, effective, &output).await?);
        }
        let mut settled = record.clone();
        if record.is_pending(revision) {
            let result = withdraw_successor(lease, record).await;
            let Some(remaining) = ignore_conflict(result.inspect_err(|error| {
                self.may_have_cancelled |= error.kind != ErrorKind::Conflict;
            }))?
            else {
                return Ok(None);
            };
            if remaining.view.revision != effective.revision {
                return Ok(None);
            }
            (settled, self.may_have_cancelled) = (remaining, true);
        }

        let mut replacement = settled.keep_definition(effective);
        if let Some(CreationHold { created_at, .. }) = hold {
            replacement.view = ViewDefinition {
                plan: self.plan.to_owned(),
                inputs: self.inputs.iter().map(Into::into).collect(),
                created_at,
                // A cancelled replacement has left no record, so a counter could repeat its revision.
                revision: created_at.0.max(record.view.revision + 1),
                ..effective.clone()
            };
            replacement.predecessor = Some(effective.clone());
        }
        let changed_at = client.get_timestamp().await?.next();
        replacement.changed_at = replacement.changed_at.max(changed_at);
        let check = |current: &[DefinitionRecord]| {
            self.check_upstream_views(&outlines, current, output.id())
        };
        let check = hold.is_some().then_some::<OutlineCheck<'_>>(&check);
        let result = update_record(lease, &settled, &replacement, check).await;
        if ignore_conflict(result)?.is_none() {
            return Ok(None);
        }
        if let Some(hold) = hold {
            hold.release_in_background(vec![output]);
            Box::pin(self.check_live_inputs(&replacement)).await?;
        }
        Ok(Some(replacement.view))
    }

    /// Withdraws the committed `replacement` and fails, if an input is dropped. A drop that this check
    /// misses finds the definition.
    async fn check_live_inputs(&self, replacement: &DefinitionRecord) -> Result<()> {
        let withdraw = async {
            let ids = Vec::from_iter(self.inputs.iter().map(Collection::id));
            let live_ids = select_live_ids(self.lease.client(), ids.into_iter()).await?;
            let Some(input) = self.inputs.iter().find(|it| !live_ids.contains(&it.id())) else {
                return Ok(None);
            };
            let remaining = withdraw_successor(self.lease, replacement).await?;
            Ok::<_, Error>(
                Some(input).filter(|_| remaining.view.revision != replacement.view.revision),
            )
        };
        match withdraw.await {
            Ok(None) => Ok(()),
            Ok(Some(input)) => {
                Err(Error::new(ErrorKind::NotFound, format!("collection {input} was dropped")))
            }
            Err(error) => {
                let message =
                    format!("the replacement of view {} may take effect: {error}", self.name);
                Err(Error::new(ErrorKind::Indeterminate, message))
            }
        }
    }

    /// Fails if the request is larger than `effective` by more than the tenant's share has left.
    async fn check_growth(&self, effective: &ViewDefinition) -> Result<()> {
        let old_bytes: usize = effective.inputs.iter().map(|input| input.name.len()).sum();
        let new_bytes: usize = self.inputs.iter().map(|input| input.name().len()).sum();
        match (self.plan.len() + new_bytes).saturating_sub(effective.plan.len() + old_bytes) {
            0 => Ok(()),
            bytes => {
                check_definition_bytes(self.lease.client(), get_tenant(self.name), bytes).await
            }
        }
    }

    /// Holds the new inputs from a timestamp that the `effective` definition has reached.
    async fn hold_inputs(
        &self,
        records: &[DefinitionRecord],
        effective: &ViewDefinition,
        output: &Collection,
    ) -> Result<CreationHold> {
        let client = self.lease.client();
        let inputs = Vec::from_iter(BTreeSet::from_iter(self.inputs.iter().cloned()));
        check_inputs(client, &inputs).await?;
        check_chains(records, &inputs, Some(output.id()))?;
        let hold = CreationHold::acquire(self.lease, &inputs).await?;
        if !has_abandoned_input(client, effective, &inputs, hold.created_at).await? {
            wait_for_timestamp(client, output, hold.created_at).await?;
        }
        Ok(hold)
    }

    /// Fails unless the inputs that are views in `previous` are still valid inputs in `current`.
    fn check_upstream_views(
        &self,
        previous: &[DefinitionRecord],
        current: &[DefinitionRecord],
        output: CollectionId,
    ) -> Result<()> {
        let is_view = |id| previous.iter().any(|it| it.view.output.id == id);
        let is_intact = |id| current.iter().any(|it| it.view.output.id == id && !it.is_dropping);
        if let Some(input) = self.inputs.iter().find(|it| is_view(it.id()) && !is_intact(it.id())) {
            return Err(Error::new(ErrorKind::NotFound, format!("view {input} was dropped")));
        }
        check_chains(current, &self.inputs, Some(output))
    }
}

/// Fails with `conflict` if the view of `record` has got its name or its definition after `issued_at`.
async fn check_issue_time(
    client: &Client,
    record: &DefinitionRecord,
    issued_at: Timestamp,
) -> Result<()> {
    let name = &record.view.output.name;
    let named_at = client.resolve_current_collections(&[name]).await?[0].get_name_since();
    let changed_at = record.changed_at.max(record.view.created_at).max(named_at);
    if issued_at < changed_at {
        let message = format!(
            "view {name} has changed since the call was issued: issued_at={issued_at}, \
             changed_at={changed_at}"
        );
        return Err(Error::new(ErrorKind::Conflict, message));
    }
    Ok(())
}

/// Waits, without a deadline, until `view` has taken effect, so that latest reads follow it.
/// Cancelling the call does not cancel the replacement.
///
/// It fails with `invalid` if `view` cannot be computed, and with `conflict` if another call has
/// cancelled the replacement. After either, `view` never takes effect.
pub async fn wait_for_replacement(lease: &Lease, view: &ViewDefinition) -> Result<()> {
    let mut interval = MIN_POLL_INTERVAL;
    loop {
        match retry_transient("follow a replacement", || poll_replacement(lease, view)).await {
            Ok(Some(outcome)) => return outcome,
            Ok(None) => tokio::time::sleep(interval).await,
            Err(error) => {
                let name = &view.output.name;
                let message = format!("the replacement of view {name} may take effect: {error}");
                return Err(Error::new(ErrorKind::Indeterminate, message));
            }
        }
        interval = MAX_POLL_INTERVAL.min(interval + interval / 4);
    }
}

/// Returns the outcome of the replacement by `view`, once that is final.
async fn poll_replacement(lease: &Lease, view: &ViewDefinition) -> Result<Option<Result<()>>> {
    let (client, name) = (lease.client(), &view.output.name);
    let records = read_outlines(client, Some(get_tenant(name))).await?;
    let record = records.iter().find(|it| it.view.output.id == view.output.id);
    let describe = async { client.describe_collection(&resolve_output(client, view).await?).await };
    let description = ignore_not_found(describe.await)?.filter(|it| !it.is_dropped);
    let (Some(record), Some(description)) = (record, description) else {
        return Ok(Some(Err(Error::new(ErrorKind::NotFound, format!("view {name} was dropped")))));
    };
    if record.iter_definitions().all(|it| it.revision != view.revision) {
        return Ok(Some(get_past_outcome(view, record, &description)));
    } else if description.revision == view.revision {
        if let Err(error) = settle_record(lease, record).await {
            tracing::warn!(%error, "leaving a replaced definition to a later call");
        }
        return Ok(Some(Ok(())));
    } else if record.view.revision != view.revision {
        // It is the predecessor of a later replacement.
        return Ok(Some(Ok(())));
    } else if record.predecessor.is_none() {
        return Ok(None);
    }

    let cause = find_failure(client, &record.view).await?;
    if cause.is_none() && !record.is_withdrawn {
        return Ok(None);
    }
    let remaining = ignore_conflict(withdraw_successor(lease, record).await)?;
    let cause = cause.filter(|_| remaining.is_some_and(|it| it.view.revision != view.revision));
    Ok(cause.map(|cause| {
        Err(Error::invalid(format!(
            "view {name} keeps its definition, because the new one has failed: {cause}"
        )))
    }))
}

/// Returns the outcome of the replacement by `view`, which is no longer in `record`.
fn get_past_outcome(
    view: &ViewDefinition,
    record: &DefinitionRecord,
    output: &CollectionDescription,
) -> Result<()> {
    let (name, history) = (&view.output.name, &output.revision_history);
    let has_taken_effect =
        output.revision == view.revision || history.iter().any(|it| it.1 == view.revision);
    // Revisions rise, so no earlier one remains after `view` has taken effect. The exception is a
    // cancellation by a process of release 0.6.0, which fences nothing.
    let has_earlier_definition = record.iter_definitions().any(|it| it.revision < view.revision);
    let is_history_complete = history.first().is_some_and(|it| it.1 < view.revision);
    let message = format!("another call has changed the definition of view {name}");
    match has_taken_effect {
        true if !has_earlier_definition => Ok(()),
        false if has_earlier_definition || is_history_complete => {
            Err(Error::new(ErrorKind::Conflict, message))
        }
        _ => Err(Error::new(
            ErrorKind::Indeterminate,
            format!("{message}, and this one may have been in effect before"),
        )),
    }
}

/// Returns why the stored definition `view` has failed, if it has on every replica.
async fn find_failure(client: &Client, view: &ViewDefinition) -> Result<Option<String>> {
    let outputs = BTreeSet::from([view.output.id]);
    let reports = read_view_reports(client, &view.cluster, &outputs);
    let (assignments, reports) = tokio::try_join!(read_view_assignments(client, view), reports)?;
    let reports = Reports::from_iter(reports);
    let recorded = reports.get_failure(view).map(str::to_owned);
    Ok(recorded.or_else(|| find_common_failure(view, &assignments, &reports)))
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
