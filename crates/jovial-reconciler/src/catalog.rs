//! Creating, listing and dropping views.

use std::slice;

use jovial_client::{
    Client, Collection, CollectionSpec, Error, ErrorKind, Lease, ReadTarget, ReadTime, Result,
    validate_name,
};
use serde::de::DeserializeOwned;

use crate::definition::{
    decode_records, encode_record, get_assignments_table_spec, get_views_table_spec,
};
use crate::{Assignment, ViewDefinition, Workload};

/// The most inputs of one view.
const MAX_INPUT_COUNT: usize = 64;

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

/// Creates the views' sources, and then their definitions in one transaction. A view is readable
/// from the time of this call, once a worker has computed it.
///
/// A crash between the two steps leaves sources without definitions, which can be dropped like any
/// collection.
pub async fn create_views(
    lease: &Lease,
    workload: &dyn Workload,
    specs: &[ViewSpec],
) -> Result<Vec<ViewDefinition>> {
    let client = lease.client();
    let mut inputs = Vec::new();
    for spec in specs {
        validate_spec(workload, spec)?;
        inputs.push(client.resolve_current_collections(&spec.inputs).await?);
    }
    let created_at = client.get_timestamp().await?;
    let sources: Vec<_> = specs.iter().map(|spec| CollectionSpec::source(&spec.name)).collect();
    let outputs = client.create_collections(&sources).await?;

    let mut definitions = Vec::new();
    for ((spec, inputs), output) in specs.iter().zip(&inputs).zip(&outputs) {
        definitions.push(ViewDefinition {
            output: output.into(),
            cluster: spec.cluster.clone(),
            plan: spec.plan.clone(),
            inputs: inputs.iter().map(Into::into).collect(),
            created_at,
        });
    }
    match define_views(lease, &definitions).await {
        Err(error) if error.kind != ErrorKind::Indeterminate => {
            client.drop_collections(&outputs).await?;
            Err(error)
        }
        result => result.map(|()| definitions),
    }
}

/// Writes `definitions` in one transaction. Their outputs must exist and have no definition yet.
pub async fn define_views(lease: &Lease, definitions: &[ViewDefinition]) -> Result<()> {
    let table = ensure_table(lease.client(), get_views_table_spec()).await?;
    let mut transaction = lease.begin_transaction();
    for definition in definitions {
        transaction.write(&table, definition.output.name.as_bytes(), &encode_record(definition), 1);
    }
    transaction.commit().await.map(drop)
}

fn validate_spec(workload: &dyn Workload, spec: &ViewSpec) -> Result<()> {
    validate_name("cluster", &spec.cluster)?;
    let input_count = spec.inputs.len();
    if !(1..=MAX_INPUT_COUNT).contains(&input_count) {
        return Err(Error::invalid(format!(
            "a view has 1 to {MAX_INPUT_COUNT} inputs: input_count={input_count}"
        )));
    }
    workload.validate_plan(&spec.plan, input_count)
}

/// Drops the view's source, and then its definition, so a call that failed can be repeated. Fails
/// with `conflict` if another view reads it.
pub async fn drop_view(lease: &Lease, name: &str) -> Result<()> {
    let client = lease.client();
    let views = list_views(client).await?;
    let outputs: Vec<_> =
        views.iter().filter(|view| view.output.name == name).map(|view| view.output.id).collect();
    if outputs.is_empty() {
        return Err(Error::new(ErrorKind::NotFound, format!("view does not exist: name={name:?}")));
    }
    let is_reader = |view: &&ViewDefinition| view.inputs.iter().any(|i| outputs.contains(&i.id));
    let reader_count = views.iter().filter(is_reader).count();
    if reader_count > 0 {
        return Err(Error::new(
            ErrorKind::Conflict,
            format!("drop the views that read {name:?} first: reader_count={reader_count}"),
        ));
    }
    for output in &outputs {
        let drop_source = async {
            client.drop_collections(&client.resolve_collection_ids(&[*output]).await?).await
        };
        ignore_not_found(drop_source.await)?;
    }
    let table = ensure_table(client, get_views_table_spec()).await?;
    let target = ReadTarget::key(&table, name.as_bytes());
    let retract = lease.read_then_write(slice::from_ref(&target), |snapshot, transaction| {
        for row in snapshot.rows(0) {
            let is_dropped = |view: &ViewDefinition| outputs.contains(&view.output.id);
            if decode_records([row]).iter().any(is_dropped) {
                transaction.write(&table, row.key, row.value, -row.diff);
            }
        }
        Ok(())
    });
    retract.await.map(|_| ())
}

/// Returns every view, in order of name.
pub async fn list_views(client: &Client) -> Result<Vec<ViewDefinition>> {
    read_records(client, &get_views_table_spec().name).await
}

/// Returns the current assignments of `cluster`, in order of view name.
pub async fn list_assignments(client: &Client, cluster: &str) -> Result<Vec<Assignment>> {
    read_records(client, &get_assignments_table_spec(cluster).name).await
}

async fn read_records<T: DeserializeOwned>(client: &Client, table_name: &str) -> Result<Vec<T>> {
    let Some(table) = ignore_not_found(client.resolve_collection(table_name).await)? else {
        return Ok(Vec::new());
    };
    let snapshot = client.read(&[ReadTarget::all(&table)], ReadTime::Latest).await?;
    Ok(decode_records(snapshot.rows(0)))
}

/// Returns the table of `spec`, from the cache if possible. Creates it if it does not exist.
pub async fn ensure_table(client: &Client, spec: CollectionSpec) -> Result<Collection> {
    match ignore_not_found(client.resolve_collection(&spec.name).await)? {
        Some(table) => Ok(table),
        None => Ok(client.ensure_collections(&[spec]).await?.remove(0)),
    }
}

pub(crate) fn ignore_not_found<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
