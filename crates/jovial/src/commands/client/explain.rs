//! The `explain` command. It adds what only the services know, a view's state, cluster and inputs,
//! to the library's explanation.

use clap::Args;
use jovial_client::diagnosis::{Explanation, format_variant};
use jovial_client::{Client, Collection, CollectionKind, ErrorKind, OwnerKind, Result, Timestamp};
use jovial_services::{ViewDefinition, ViewStatus, list_view_statuses};
use serde::Serialize;

use super::format_optional;
use super::hold::{HOLD_HEADER, format_hold, format_savepoint};
use crate::output::{Output, escape_control_characters, format_table};

#[derive(Debug, Args)]
pub struct ExplainArguments {
    /// A table, a source or a view
    #[arg(value_name = "TENANT/NAME")]
    name: String,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    explanation: Explanation,
    #[serde(skip_serializing_if = "Option::is_none")]
    view: Option<ViewReport>,
}

#[derive(Serialize)]
struct ViewReport {
    /// `hydrating`, `current` or `failed`.
    state: String,
    cluster: String,
    /// The name of the elected controller.
    controller: Option<String>,
    worker_count: usize,
    inputs: Vec<InputReport>,
    /// Why the view has failed, is hydrating or is behind.
    cause: Option<String>,
}

#[derive(Serialize)]
struct InputReport {
    name: String,
    upper: Option<Timestamp>,
    upper_reason: String,
    is_upper_current: bool,
}

impl ExplainArguments {
    pub async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let collection = client.resolve_held_collection(&self.name, None).await?;
        let explanation = client.explain_collection(&collection).await?;
        let view =
            explain_if_view(client, &collection, &explanation).await.unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot tell whether the source is a view");
                None
            });
        let report = Report { explanation, view };
        Ok(output.print(&report, format_report(&report))?)
    }
}

async fn explain_if_view(
    client: &Client,
    collection: &Collection,
    explanation: &Explanation,
) -> Result<Option<ViewReport>> {
    if collection.kind() != CollectionKind::Source || explanation.upper.is_none() {
        return Ok(None);
    }
    let views = list_view_statuses(client).await?;
    let Some(ViewStatus { definition: view, state, cause, .. }) =
        views.into_iter().find(|view| view.definition.output.id == collection.id())
    else {
        return Ok(None);
    };
    let leases = client.list_leases(&[]).await?;
    let members = || {
        leases.iter().filter(|lease| {
            lease.state == jovial_proto::control::LeaseState::Active
                && lease.owner.cluster.as_ref() == Some(&view.cluster)
        })
    };
    Ok(Some(ViewReport {
        state: state.to_string(),
        cluster: view.cluster.clone(),
        controller: members()
            .find(|lease| lease.election.is_some())
            .map(|lease| lease.owner.name.clone()),
        worker_count: members().filter(|lease| lease.owner.kind == OwnerKind::Worker).count(),
        inputs: explain_inputs(client, &view).await?,
        cause,
    }))
}

async fn explain_inputs(client: &Client, view: &ViewDefinition) -> Result<Vec<InputReport>> {
    let explain =
        async |id| client.explain_collection(&client.resolve_collection_ids(&[id]).await?[0]).await;
    let explanations =
        futures::future::join_all(view.inputs.iter().map(|input| explain(input.id))).await;
    let convert = |(name, explanation): (String, Result<Explanation>)| match explanation {
        Ok(Explanation { upper, upper_reason, is_upper_current, .. }) => {
            Ok(InputReport { name, upper, upper_reason, is_upper_current })
        }
        Err(error) if error.kind == ErrorKind::NotFound => Ok(InputReport {
            name,
            upper: None,
            upper_reason: "dropped".into(),
            is_upper_current: false,
        }),
        Err(error) => Err(error),
    };
    view.inputs.iter().map(|input| input.name.clone()).zip(explanations).map(convert).collect()
}

fn format_report(Report { explanation, view }: &Report) -> String {
    let Explanation { name, partition, upper, upper_reason, since, since_reason, holds, .. } =
        explanation;
    let kind = if view.is_some() { "view".into() } else { format_variant(&explanation.kind) };
    let mut lines = vec![
        format!("{name} is a {kind} on partition {partition}."),
        format!("Upper {}: {upper_reason}", format_optional(*upper)),
    ];
    if let Some(ViewReport { state, cluster, controller, worker_count, inputs, cause }) = view {
        lines.push(format!("  State: {state}"));
        lines.extend(cause.iter().map(|cause| format!("  Cause: {cause}")));
        let controller = controller.as_deref().unwrap_or("none");
        lines.push(format!(
            "  Cluster {cluster}: controller {controller}, live workers {worker_count}"
        ));
        lines.extend(
            inputs.iter().map(|input| format!("  Input {}: {}", input.name, input.upper_reason)),
        );
    }
    lines.push(format!("Since {}: {since_reason}", format_optional(*since)));
    let mut lines: Vec<_> = lines.iter().map(|line| escape_control_characters(line)).collect();
    let savepoints = &explanation.savepoints;
    if !holds.is_empty() || !savepoints.is_empty() {
        let rows = holds.iter().map(format_hold).chain(savepoints.iter().map(format_savepoint));
        lines.push(format!("\n{}", format_table(HOLD_HEADER, rows)));
    }
    lines.join("\n")
}
