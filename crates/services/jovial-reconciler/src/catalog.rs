//! Creating and listing views. [`crate::drops`] drops them.
//!
//! A view is a source and a definition, which no transaction can change together. It exists while
//! it has both. A creation makes the source hidden, commits the definition and publishes the source;
//! a drop marks the definition, drops the source and retracts the definition. After a crash that
//! follows the first commit of either, the tenant's next creation, or the next drop of any view,
//! completes it. Controllers lack the rights to do so.
//!
//! The mark commits only if the view has no reader, and a reader's definition only if the view has
//! no mark, so one of two concurrent calls fails.

use std::collections::{BTreeMap, BTreeSet};
use std::slice;

use futures::FutureExt;
use jovial_client::{
    Client, Collection, CollectionId, CollectionKind, CollectionSpec, Error, ErrorKind, HoldMode,
    Lease, ReadHold, ReadTarget, ReadTime, Result, Snapshot, Timestamp, Transaction,
};
use serde::de::DeserializeOwned;

use crate::copies::record_copies;
use crate::creation_hold::CreationHold;
use crate::definition::{
    DefinitionRecord, decode_definitions, decode_records, encode_record,
    get_assignments_table_spec, get_views_table_spec, validate_cluster_name,
};
use crate::drops::resume_drop;
use crate::outlines::{
    check_definition_bytes, get_tenant, read_definitions, read_outlines, read_upstream_outlines,
};
use crate::succession::settle_record;
use crate::{Assignment, CollectionReference, ViewDefinition, Workload};

/// The most inputs of one view.
const MAX_INPUT_COUNT: usize = 64;
/// The most views in a chain. A new view, and a latest read, wait for each of them in turn.
const MAX_DEPTH: usize = 32;
/// Each assignment has a copy of the plan.
const MAX_PLAN_BYTES: usize = 128 << 10;

/// A view to create.
#[derive(Clone, Debug)]
pub struct ViewSpec {
    /// The name of the new source, `TENANT/NAME`.
    pub name: String,
    /// The compute cluster that maintains the view. It need not be running.
    pub cluster: String,
    /// The computation, in the language of the [`Workload`].
    pub plan: String,
    /// The names of existing collections, so views cannot form a cycle.
    pub inputs: Vec<String>,
}

/// Creates views, all or none. A view is readable from the end of this call, once a worker has
/// computed it. Until then, and for at most 20 s, a background task holds the inputs under `lease`.
///
/// A cancelled or crashed call leaves complete views, or hidden sources that a repeat replaces
/// and [`crate::drop_view`] removes.
pub async fn create_views(
    lease: &Lease,
    workload: &dyn Workload,
    specs: &[ViewSpec],
) -> Result<Vec<ViewDefinition>> {
    create_resolved_views(lease, workload, specs, None).await
}

/// Like [`create_views`], but fails with `not_found` if an input is not among `input_ids`, which its
/// caller has resolved earlier.
pub async fn create_resolved_views(
    lease: &Lease,
    workload: &dyn Workload,
    specs: &[ViewSpec],
    input_ids: Option<&BTreeSet<CollectionId>>,
) -> Result<Vec<ViewDefinition>> {
    let client = lease.client();
    for spec in specs {
        validate_cluster_name(&spec.cluster)?;
        validate_plan(workload, &spec.plan, spec.inputs.len())?;
    }
    let names = specs.iter().flat_map(|spec| spec.inputs.iter().chain([&spec.name]));
    let names = Vec::from_iter(names.map(String::as_str));
    repair_records(lease, &read_upstream_outlines(client, &names).await?).await?;
    let mut added_bytes = BTreeMap::<_, usize>::new();
    for spec in specs {
        let input_bytes: usize = spec.inputs.iter().map(String::len).sum();
        *added_bytes.entry(get_tenant(&spec.name)).or_default() += spec.plan.len() + input_bytes;
    }
    for (tenant, bytes) in &added_bytes {
        check_definition_bytes(client, tenant, *bytes).await?;
    }
    let mut inputs = Vec::new();
    for spec in specs {
        inputs.push(client.resolve_current_collections(&spec.inputs).await?);
    }
    let is_later_owner =
        |input: &&Collection| input_ids.is_some_and(|ids| !ids.contains(&input.id()));
    if let Some(input) = inputs.iter().flatten().find(is_later_owner) {
        let message = format!("collection {input} was dropped or renamed during the call");
        return Err(Error::new(ErrorKind::NotFound, message));
    }
    let sources = inputs.iter().flatten().filter(|input| input.kind() == CollectionKind::Source);
    let source_names = Vec::from_iter(sources.map(Collection::name));
    // A view that is dropped before this read has no definition in it, and fails the next check.
    let existing = read_upstream_outlines(client, &source_names).await?;
    let distinct_inputs = Vec::from_iter(BTreeSet::from_iter(inputs.iter().flatten().cloned()));
    check_inputs(client, &distinct_inputs).await?;
    check_chains(&existing, &distinct_inputs, None)?;
    let mut upstream: Vec<_> = existing.into_iter().map(|it| it.view.output).collect();
    upstream
        .retain(|output| distinct_inputs.binary_search_by_key(&output.id, Collection::id).is_ok());
    let hold = CreationHold::acquire(lease, &distinct_inputs).await?;
    let created_at = hold.created_at;
    let sources: Vec<_> = specs.iter().map(|spec| CollectionSpec::source(&spec.name)).collect();
    let outputs = client.create_hidden_collections(&sources).await?;
    hold.release_in_background(outputs.clone());

    let mut definitions = Vec::new();
    for ((spec, inputs), output) in specs.iter().zip(&inputs).zip(&outputs) {
        definitions.push(ViewDefinition {
            output: output.into(),
            cluster: spec.cluster.clone(),
            plan: spec.plan.clone(),
            inputs: inputs.iter().map(Into::into).collect(),
            created_at,
            revision: 0,
        });
    }
    let complete = async {
        define_readers(lease, &definitions, &upstream).await?;
        // A tenant's drop or a replacement that these checks miss finds the definitions.
        let live_ids = select_live_ids(
            client,
            Vec::from_iter(distinct_inputs.iter().map(Collection::id)).into_iter(),
        )
        .await?;
        if let Some(input) = distinct_inputs.iter().find(|it| !live_ids.contains(&it.id())) {
            return Err(Error::new(ErrorKind::NotFound, format!("collection {input} was dropped")));
        }
        if !upstream.is_empty() {
            let records = read_upstream_outlines(client, &source_names).await?;
            check_chains(&records, &distinct_inputs, None)?;
        }
        // Of concurrent creations, the last to commit counts them all.
        for tenant in added_bytes.keys() {
            check_definition_bytes(client, tenant, 0).await?;
        }
        client.publish_collections(&outputs).await.map_err(|error| match error.kind {
            ErrorKind::NotFound => {
                Error::new(ErrorKind::Conflict, "another call is creating the view")
            }
            _ => error,
        })
    };
    let Err(error) = complete.await else { return Ok(definitions) };
    let mut is_undone = true;
    for output in outputs.chunks(1) {
        is_undone &= ignore_not_found(client.drop_collections(output).await).is_ok();
    }
    if is_undone {
        return Err(error);
    }
    Err(Error::new(ErrorKind::Indeterminate, format!("the view may exist: {}", error.message)))
}

/// Fails if one of `inputs` is dropped, or has offsets, which never reach a view's timestamps.
pub(crate) async fn check_inputs(client: &Client, inputs: &[Collection]) -> Result<()> {
    for (input, description) in inputs.iter().zip(client.describe_collections(inputs).await?) {
        let upper = description.upper;
        if description.is_dropped {
            return Err(Error::new(ErrorKind::NotFound, format!("collection {input} was dropped")));
        }
        if upper > Timestamp::MIN && upper < Timestamp::TIMELINE_START {
            return Err(Error::invalid(format!(
                "a view needs inputs whose timestamps are times, and source {input} has offsets: \
                 upper={upper}"
            )));
        }
    }
    Ok(())
}

/// Like [`define_views`], but fails with `not_found` if a drop of one of the views `upstream` has begun.
async fn define_readers(
    lease: &Lease,
    definitions: &[ViewDefinition],
    upstream: &[CollectionReference],
) -> Result<()> {
    if upstream.is_empty() {
        return define_views(lease, definitions).await;
    }
    assign_outputs(lease.client(), definitions).await?;
    let table = ensure_table(lease.client(), get_views_table_spec()).await?;
    let targets = if upstream.len() > MAX_INPUT_COUNT {
        vec![ReadTarget::all(&table)]
    } else {
        upstream.iter().map(|view| ReadTarget::key(&table, view.name.as_bytes())).collect()
    };
    let plan = |snapshot: &Snapshot, transaction: &mut Transaction| {
        let rows = (0..targets.len()).flat_map(|index| snapshot.rows(index));
        let records = decode_records::<DefinitionRecord>(rows).into_iter();
        let intact_ids: BTreeSet<_> =
            records.filter(|it| !it.is_dropping).map(|it| it.view.output.id).collect();
        if let Some(view) = upstream.iter().find(|view| !intact_ids.contains(&view.id)) {
            return Err(Error::new(ErrorKind::NotFound, format!("view {} was dropped", view.name)));
        }
        write_definitions(transaction, &table, definitions);
        Ok(())
    };
    lease.read_then_write(&targets, plan).await.map(drop)
}

fn write_definitions(transaction: &mut Transaction, table: &Collection, views: &[ViewDefinition]) {
    for view in views {
        transaction.write(table, view.output.name.as_bytes(), &encode_record(view), 1);
    }
}

async fn assign_outputs(client: &Client, definitions: &[ViewDefinition]) -> Result<()> {
    let mut outputs = BTreeMap::<&str, Vec<_>>::new();
    definitions
        .iter()
        .for_each(|view| outputs.entry(&view.cluster).or_default().push(view.output.id));
    for (cluster, ids) in outputs {
        client.assign_sources(&ids, cluster).await?;
    }
    Ok(())
}

/// Writes `definitions` in one transaction. Their outputs must exist and have no definition yet.
pub async fn define_views(lease: &Lease, definitions: &[ViewDefinition]) -> Result<()> {
    assign_outputs(lease.client(), definitions).await?;
    let table = ensure_table(lease.client(), get_views_table_spec()).await?;
    let mut transaction = lease.begin_transaction();
    write_definitions(&mut transaction, &table, definitions);
    transaction.commit().await.map(drop)
}

/// Publishes the hidden outputs that have a definition, completes the drops that have begun, and
/// removes the definitions that have been replaced. Returns the definitions that it found, including those.
pub async fn repair_views(lease: &Lease) -> Result<Vec<ViewDefinition>> {
    let records = read_definitions(lease.client(), None).await?;
    repair_records(lease, &records).await?;
    Ok(records.into_iter().map(|record| record.view).collect())
}

/// Like [`repair_views`] for `records`, which may be outlines, and include the views that they read.
pub(crate) async fn repair_records(lease: &Lease, records: &[DefinitionRecord]) -> Result<()> {
    let client = lease.client();
    let ids: Vec<_> = records.iter().map(|record| record.view.output.id).collect();
    let mut hidden_ids = Vec::new();
    let entries = client.get_catalog_entries(&ids).await?.into_iter();
    let entries = Vec::from_iter(entries.map(|entry| entry.filter(|entry| !entry.is_dropped)));
    if entries.iter().any(Option::is_none) || records.iter().any(|record| record.is_dropping) {
        record_copies(lease).await?;
    }
    for (record, entry) in records.iter().zip(entries) {
        match entry {
            None => retract_definition(lease, &record.view.output).await?,
            Some(_) if record.is_dropping => resume_drop(lease, record, &ids).await?,
            Some(entry) if entry.is_hidden => hidden_ids.push(entry.id),
            Some(_) if record.predecessor.is_some() => {
                if let Err(error) = settle_record(lease, record).await {
                    tracing::warn!(%error, "leaving a replaced definition to a later call");
                }
            }
            Some(_) => {}
        }
    }
    if !hidden_ids.is_empty() {
        let outputs: Vec<_> =
            client.find_collections(&hidden_ids).await?.into_iter().flatten().collect();
        // An output's creator may have dropped it meanwhile.
        ignore_not_found(client.publish_collections(&outputs).await)?;
    }
    Ok(())
}

pub(crate) async fn retract_definition(lease: &Lease, output: &CollectionReference) -> Result<()> {
    let table = ensure_table(lease.client(), get_views_table_spec()).await?;
    let target = ReadTarget::key(&table, output.name.as_bytes());
    let retract = lease.read_then_write(slice::from_ref(&target), |snapshot, transaction| {
        for row in snapshot.rows(0) {
            // Only a row with a positive count is decoded, so its negation cannot overflow.
            if decode_records([row]).iter().any(|view: &ViewDefinition| view.output == *output) {
                transaction.write(&table, row.key, row.value, -row.diff);
            }
        }
        Ok(())
    });
    retract.await.map(drop)
}

/// Fails with `invalid` if a view of `inputs` would be in a cycle, or in a chain of more than
/// `MAX_DEPTH` views. `output` is `None` for a new view.
pub(crate) fn check_chains(
    records: &[DefinitionRecord],
    inputs: &[Collection],
    output: Option<CollectionId>,
) -> Result<()> {
    let mut upstream_ids = BTreeSet::from_iter(inputs.iter().map(Collection::id));
    let (mut downstream_ids, mut depth) = (BTreeSet::from_iter(output), 1);
    while depth <= MAX_DEPTH {
        if output.is_some_and(|output| upstream_ids.contains(&output)) {
            return Err(Error::invalid("the view would depend on itself"));
        }
        let upstream = records.iter().filter(|it| upstream_ids.contains(&it.view.output.id));
        upstream_ids = upstream.flat_map(|it| it.iter_inputs()).map(|input| input.id).collect();
        if upstream_ids.is_empty() {
            break;
        }
        depth += 1;
    }
    while depth <= MAX_DEPTH {
        let is_reader =
            |it: &&DefinitionRecord| it.iter_inputs().any(|it| downstream_ids.contains(&it.id));
        downstream_ids = records.iter().filter(is_reader).map(|it| it.view.output.id).collect();
        if downstream_ids.is_empty() {
            return Ok(());
        }
        depth += 1;
    }
    Err(Error::invalid(format!("the chain of views would be too long: max_depth={MAX_DEPTH}")))
}

pub(crate) fn validate_plan(workload: &dyn Workload, plan: &str, input_count: usize) -> Result<()> {
    if !(1..=MAX_INPUT_COUNT).contains(&input_count) {
        return Err(Error::invalid(format!(
            "a view has 1 to {MAX_INPUT_COUNT} inputs: input_count={input_count}"
        )));
    }
    // JSON takes six bytes for a control character.
    let plan_bytes = serde_json::to_string(plan).map_or(usize::MAX, |quoted| quoted.len() - 2);
    if plan_bytes > MAX_PLAN_BYTES {
        return Err(Error::invalid(format!(
            "the plan is too large as a JSON string: plan_bytes={plan_bytes}, limit={MAX_PLAN_BYTES}"
        )));
    }
    workload.validate_plan(plan, input_count)
}

/// Returns every view, in order of name. One that is being replaced has its new definition.
pub async fn list_views(client: &Client) -> Result<Vec<ViewDefinition>> {
    let records = select_visible(client, read_definitions(client, None).await?).await?;
    Ok(records.into_iter().map(|record| record.view).collect())
}

/// Returns the outlines of all views, as [`select_visible`] does.
pub(crate) async fn list_outlines(client: &Client) -> Result<Vec<DefinitionRecord>> {
    select_visible(client, read_outlines(client, None).await?).await
}

/// Returns the `records` whose outputs are visible, with the current names and in their order.
pub(crate) async fn select_visible(
    client: &Client,
    mut records: Vec<DefinitionRecord>,
) -> Result<Vec<DefinitionRecord>> {
    let views = records.iter().flat_map(DefinitionRecord::iter_definitions);
    let ids = BTreeSet::from_iter(views.flat_map(|it| it.iter_collections()).map(|it| it.id));
    let entries = client.get_catalog_entries(&Vec::from_iter(ids)).await?.into_iter().flatten();
    let entries = BTreeMap::from_iter(entries.map(|entry| (entry.id, entry)));
    records.retain(|record| {
        entries.get(&record.view.output.id).is_some_and(|it| !it.is_dropped && !it.is_hidden)
    });
    for view in records.iter_mut().flat_map(DefinitionRecord::iter_definitions_mut) {
        for reference in view.inputs.iter_mut().chain([&mut view.output]) {
            if let Some(entry) = entries.get(&reference.id) {
                reference.name = entry.name.to_string();
            }
        }
    }
    records.sort_by(|left, right| left.view.output.name.cmp(&right.view.output.name));
    Ok(records)
}

/// Keeps the view definitions readable at every timestamp from its creation on.
#[derive(Debug)]
pub struct DefinitionHistory {
    client: Client,
    /// `None` if no view had been defined yet.
    _hold: Option<ReadHold>,
}

impl DefinitionHistory {
    /// Holds the table of definitions, if it exists.
    pub async fn hold(lease: &Lease) -> Result<Self> {
        let client = lease.client().clone();
        let acquire = async {
            let table = client.resolve_collection(&get_views_table_spec().name).await?;
            lease.acquire_holds(&[(table, Timestamp::MIN)], HoldMode::AtLeast).await
        };
        let hold = ignore_not_found(acquire.await)?;
        Ok(Self { client, _hold: hold })
    }

    /// Returns the definitions at `timestamp`, also those whose outputs were hidden or dropped.
    /// `has_taken_effect` is as for [`decode_definitions`].
    pub async fn read_at(
        self,
        timestamp: Timestamp,
        has_taken_effect: impl Fn(&ViewDefinition) -> bool,
    ) -> Result<Vec<ViewDefinition>> {
        let table = self.client.resolve_collection(&get_views_table_spec().name).await;
        let Some(table) = ignore_not_found(table)? else { return Ok(Vec::new()) };
        if self.client.describe_collection(&table).await?.created_at > timestamp {
            return Ok(Vec::new());
        }
        let snapshot =
            self.client.read(&[ReadTarget::all(&table)], ReadTime::At(timestamp)).await?;
        Ok(decode_definitions(snapshot.rows(0), has_taken_effect))
    }
}

/// Returns the current assignments of `cluster`, in order of view name.
pub async fn list_assignments(client: &Client, cluster: &str) -> Result<Vec<Assignment>> {
    read_records(client, &get_assignments_table_spec(cluster).name).await
}

/// Writes the updates that turn `snapshot` into `rows`, and returns their number.
pub(crate) fn replace_contents<'a>(
    transaction: &mut Transaction,
    table: &Collection,
    snapshot: &'a Snapshot,
    rows: impl Iterator<Item = (&'a [u8], Vec<u8>)>,
) -> usize {
    let mut diffs: BTreeMap<_, i64> = rows.map(|row| (row, 1)).collect();
    for row in snapshot.rows(0) {
        let diff = diffs.entry((row.key, row.value.to_vec())).or_default();
        // The next reconciliation writes the rest of a saturated difference.
        *diff = diff.saturating_sub(row.diff);
    }
    diffs.retain(|_, diff| *diff != 0);
    for ((key, value), diff) in &diffs {
        transaction.write(table, key, value, *diff);
    }
    diffs.len()
}

/// Returns the assignments of all definitions of `view`, which must have its stored name.
pub(crate) async fn read_view_assignments(
    client: &Client,
    view: &ViewDefinition,
) -> Result<Vec<Assignment>> {
    let (table_name, key) = (get_assignments_table_spec(&view.cluster).name, &view.output.name);
    let mut assignments: Vec<Assignment> =
        read_keyed_records(client, &table_name, key.as_bytes()).await?;
    assignments.retain(|it| it.view.output.id == view.output.id);
    Ok(assignments)
}

pub(crate) async fn read_records<T: DeserializeOwned>(
    client: &Client,
    table_name: &str,
) -> Result<Vec<T>> {
    read_target(client, table_name, ReadTarget::all).await
}

pub(crate) async fn read_keyed_records<T: DeserializeOwned>(
    client: &Client,
    table_name: &str,
    key: &[u8],
) -> Result<Vec<T>> {
    read_target(client, table_name, |table| ReadTarget::key(table, key)).await
}

/// A table that does not exist has no records.
async fn read_target<T: DeserializeOwned>(
    client: &Client,
    table_name: &str,
    build_target: impl FnOnce(&Collection) -> ReadTarget,
) -> Result<Vec<T>> {
    let Some(table) = ignore_not_found(client.resolve_collection(table_name).await)? else {
        return Ok(Vec::new());
    };
    // The boxing keeps the futures of the callers within the compiler's recursion limit.
    let snapshot = client.read(&[build_target(&table)], ReadTime::Latest).boxed().await?;
    Ok(decode_records(snapshot.rows(0)))
}

/// Returns the table of `spec`, from the cache if possible. Creates it if it does not exist.
pub async fn ensure_table(client: &Client, spec: CollectionSpec) -> Result<Collection> {
    match ignore_not_found(client.resolve_collection(&spec.name).await)? {
        Some(table) => Ok(table),
        None => Ok(client.ensure_collections(&[spec]).await?.remove(0)),
    }
}

/// Returns those of `ids` whose collections exist and are not dropped.
pub(crate) async fn select_live_ids(
    client: &Client,
    ids: impl Iterator<Item = CollectionId>,
) -> Result<BTreeSet<CollectionId>> {
    let ids = Vec::from_iter(BTreeSet::from_iter(ids));
    let entries = client.get_catalog_entries(&ids).await?.into_iter().flatten();
    Ok(entries.filter(|entry| !entry.is_dropped).map(|entry| entry.id).collect())
}

pub(crate) fn ignore_not_found<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) fn ignore_conflict<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.kind == ErrorKind::Conflict => Ok(None),
        result => result.map(Some),
    }
}
