//! Which of a view's definitions may write its output, and how a replacement is decided.
//!
//! A replacement takes effect with the append that sets the output's revision, which needs the
//! exclusive write handle. No transaction can change a row together with an append, so two
//! sequences exclude each other instead:
//!
//! - A replica opens the exclusive handle, calls [`check_definition`], and appends.
//! - [`withdraw_successor`] marks the record, supersedes any exclusive handle, and reads the revision.
//!
//! If the replica read the record before the mark, it had opened its handle before the withdrawal
//! looked for one. Its append then either precedes the read of the revision, or is fenced.
//!
//! A replacement that has failed on every replica is ended in the same way by [`record_failure`]. Its
//! mark is a row of the cluster's reports, since a worker may not write the definitions.

use jovial_client::{
    Client, Collection, Error, ErrorKind, Lease, ReadTarget, Result, Snapshot, Transaction,
};

use crate::catalog::{read_keyed_records, replace_contents};
use crate::definition::{
    DefinitionRecord, decode_records, encode_record, get_assignments_table_spec,
    get_replicas_table_spec, get_views_table_spec,
};
use crate::outlines::{OutlineSnapshot, get_key_range, get_tenant};
use crate::replica::{Report, Reports, encode_failure_key, read_view_reports};
use crate::{Assignment, ViewDefinition, ViewState};

/// The durable state of one definition of a view.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum DefinitionState {
    /// The output follows it, or has to.
    Effective,
    /// It may replace the effective definition.
    Pending,
    /// It has failed on every replica before it took effect, and never will.
    Failed { cause: String },
    /// It has been replaced or withdrawn.
    Ended,
}

/// The record of one view, and the revision that its output had before the record was read.
pub(crate) struct Definitions {
    record: Option<DefinitionRecord>,
    output_revision: u64,
    /// Why the successor has failed.
    failure: Option<String>,
}

impl Definitions {
    /// `view` must be as stored, with the name that is the key of its record.
    pub async fn read(
        client: &Client,
        view: &ViewDefinition,
        output_revision: u64,
    ) -> Result<Self> {
        let (table_name, key) = (get_views_table_spec().name, view.output.name.as_bytes());
        let records: Vec<DefinitionRecord> = read_keyed_records(client, &table_name, key).await?;
        let record = records.into_iter().find(|it| it.view.output.id == view.output.id);
        let failure = match &record {
            Some(record) if record.is_pending(output_revision) => {
                read_failure(client, &record.view).await?
            }
            _ => None,
        };
        Ok(Self { record, output_revision, failure })
    }

    pub fn get_state(&self, revision: u64) -> DefinitionState {
        let Some(record) = &self.record else { return DefinitionState::Ended };
        if record.select_definition(Some(self.output_revision)).revision == revision {
            DefinitionState::Effective
        } else if record.view.revision != revision || record.is_withdrawn {
            DefinitionState::Ended
        } else if let Some(cause) = self.failure.clone() {
            DefinitionState::Failed { cause }
        } else {
            DefinitionState::Pending
        }
    }
}

impl DefinitionState {
    /// Fails with `invalid` for a failed definition, and with `fenced` for one that has ended.
    pub fn check_writable(&self) -> Result<()> {
        match self {
            Self::Effective | Self::Pending => Ok(()),
            Self::Failed { cause } => Err(Error::invalid(cause.clone())),
            Self::Ended => Err(Error::new(ErrorKind::Fenced, "the view has another definition")),
        }
    }
}

/// Fails unless `view` may write an output that has `output_revision`. The result is binding if the
/// caller opened its exclusive handle before it read that revision.
pub(crate) async fn check_definition(
    client: &Client,
    view: &ViewDefinition,
    output_revision: u64,
) -> Result<()> {
    if view.revision == output_revision {
        return Ok(());
    }
    Definitions::read(client, view, output_revision)
        .await?
        .get_state(view.revision)
        .check_writable()
}

/// Returns the cause that [`record_failure`] has recorded for `view`.
pub(crate) async fn read_failure(client: &Client, view: &ViewDefinition) -> Result<Option<String>> {
    let (table_name, key) = (get_replicas_table_spec(&view.cluster).name, encode_failure_key(view));
    let reports = Reports::from_iter(read_keyed_records(client, &table_name, &key).await?);
    Ok(reports.get_failure(view).map(str::to_owned))
}

/// Returns the error of a replica of `view`, if all of its `assignments` have failed.
pub(crate) fn find_common_failure(
    view: &ViewDefinition,
    assignments: &[Assignment],
    reports: &Reports,
) -> Option<String> {
    let mut cause = None;
    for assignment in assignments.iter().filter(|it| it.view.get_id() == view.get_id()) {
        match &reports.get_replica(view, assignment.worker).state {
            ViewState::Failed { error } => cause = Some(error.clone()),
            ViewState::Current | ViewState::Hydrating => return None,
        }
    }
    cause
}

/// Ends the pending definition `view` if all its replicas have failed. Returns whether they have.
pub(crate) async fn record_failure(lease: &Lease, view: &ViewDefinition) -> Result<bool> {
    let client = lease.client();
    let reports = Reports::from_iter(
        read_view_reports(client, &view.cluster, &[view.output.id].into()).await?,
    );
    let names = [get_assignments_table_spec, get_replicas_table_spec].map(|it| it(&view.cluster));
    let assignments = client.resolve_collection(&names[0].name).await?;
    let table = client.resolve_collection(&names[1].name).await?;
    let key = encode_failure_key(view);
    let plan = |snapshot: &Snapshot, transaction: &mut Transaction| {
        let assignments = decode_records(snapshot.rows(1));
        let Some(cause) = find_common_failure(view, &assignments, &reports) else {
            return Ok(false);
        };
        let row = (&key[..], encode_record(&Report::for_failure(view, cause)));
        replace_contents(transaction, &table, snapshot, std::iter::once(row));
        Ok(true)
    };
    let targets =
        [ReadTarget::key(&table, &key), ReadTarget::key(&assignments, view.output.name.as_bytes())];
    let (_, has_failed) = lease.read_then_write(&targets, plan).await?;
    if has_failed {
        // A replica that has just lost its assignment may still be appending.
        fence_successor(lease, view).await?;
    }
    Ok(has_failed)
}

/// Returns whether `successor` has taken effect. If it has been marked, that is final.
async fn fence_successor(lease: &Lease, successor: &ViewDefinition) -> Result<bool> {
    let (client, output) = (lease.client(), resolve_output(lease.client(), successor).await?);
    let mut description = client.describe_collection(&output).await?;
    if let Some((generation, _)) = description.writer
        && !description.is_writer_shared
        && description.revision != successor.revision
    {
        match lease.open_writer_if(&output, generation).await {
            // A handle that was opened since then finds the mark.
            Err(error) if error.kind != ErrorKind::Conflict => return Err(error),
            _ => description = client.describe_collection(&output).await?,
        }
    }
    Ok(description.revision == successor.revision)
}

/// Ends the replacement in `record`, and returns the record with the one definition that remains.
/// That is the successor if it has taken effect first. Fails with `conflict` before the mark only.
pub(crate) async fn withdraw_successor(
    lease: &Lease,
    record: &DefinitionRecord,
) -> Result<DefinitionRecord> {
    let marked = DefinitionRecord { is_withdrawn: true, ..record.clone() };
    if !record.is_withdrawn {
        update_record(lease, record, &marked, None).await?;
    }
    settle_record(lease, &marked).await
}

/// Removes a definition that can write no more from `record`, and returns the rest. Any caller gets
/// the same result, so it does not matter whose write is first.
pub(crate) async fn settle_record(
    lease: &Lease,
    record: &DefinitionRecord,
) -> Result<DefinitionRecord> {
    let (client, successor) = (lease.client(), &record.view);
    let Some(predecessor) = &record.predecessor else { return Ok(record.clone()) };
    let remaining = if record.is_withdrawn {
        if fence_successor(lease, successor).await? { successor } else { predecessor }
    } else {
        let output = resolve_output(client, successor).await?;
        if client.describe_collection(&output).await?.revision != successor.revision {
            return Ok(record.clone());
        }
        successor
    };
    let settled = record.keep_definition(remaining);
    match update_record(lease, record, &settled, None).await {
        Err(error) if error.kind != ErrorKind::Conflict => Err(error),
        _ => Ok(settled),
    }
}

/// A condition on the outlines of all views.
pub(crate) type OutlineCheck<'a> = &'a (dyn Fn(&[DefinitionRecord]) -> Result<()> + Sync);

/// Changes `expected` to `replacement` if the outlines pass `check_outlines`. Fails with `conflict`
/// if the view has another record by now.
pub(crate) async fn update_record(
    lease: &Lease,
    expected: &DefinitionRecord,
    replacement: &DefinitionRecord,
    check_outlines: Option<OutlineCheck<'_>>,
) -> Result<()> {
    let output = &expected.view.output;
    // The names may differ after a rename.
    let identify = |record: &DefinitionRecord| {
        let ids = Vec::from_iter(record.iter_definitions().map(ViewDefinition::get_id));
        (record.is_dropping, record.drop_target, record.is_withdrawn, record.changed_at, ids)
    };
    let plan = |outlines: &[DefinitionRecord]| {
        let Some(stored) = outlines.iter().find(|it| identify(it) == identify(expected)) else {
            let message = format!("another call is changing view {}", output.name);
            return Err(Error::new(ErrorKind::Conflict, message));
        };
        check_outlines.map_or(Ok(()), |check| check(outlines))?;
        let mut replacement = replacement.clone();
        replacement.iter_definitions_mut().for_each(|it| it.output = stored.view.output.clone());
        Ok((vec![replacement], ()))
    };
    let range = get_key_range(check_outlines.is_none().then(|| get_tenant(&output.name)));
    OutlineSnapshot::read(lease.client(), range).await?.update_records(lease, plan).await
}

pub(crate) async fn resolve_output(client: &Client, view: &ViewDefinition) -> Result<Collection> {
    Ok(client.resolve_collection_ids(&[view.output.id]).await?.remove(0))
}
