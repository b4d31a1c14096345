//! The reports that a visitor selects: on one tenant or collection, and on the busiest.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use jovial_client::diagnosis::{Grouping, SortKey, TopOptions, format_variant};
use jovial_client::{Client, Collection, CollectionKind};
use jovial_proto::activity::MAX_ACTIVITY_ROWS;
use jovial_proto::control::{TenantDescription, TenantState};
use jovial_reconciler::{ViewStatus, list_view_statuses};
use jovial_types::{Error, ErrorKind, Result};
use serde_json::{Value, json};

use crate::Console;
use crate::holders::{merge_holders, report_holders};

const MAX_LISTED_COLLECTIONS: usize = 100;
const MAX_BUSIEST_ROWS: usize = 10;

/// `name` is a collection, a tenant, or a tenant with a prefix of the names of its collections.
pub async fn get_lookup(State(console): State<Arc<Console>>, Path(name): Path<String>) -> Response {
    let report = async { build_report(console.reports.get_client(&console).await?, &name).await };
    respond_with_report(report.await)
}

pub async fn get_top(
    State(console): State<Arc<Console>>,
    Path((by, sort)): Path<(Grouping, SortKey)>,
) -> Response {
    let options = TopOptions { by, sort, tenant: None, limit: MAX_BUSIEST_ROWS };
    let report = async {
        Ok(json!(console.reports.get_client(&console).await?.report_top(&options).await?))
    };
    respond_with_report(report.await)
}

fn respond_with_report(report: Result<Value>) -> Response {
    match report {
        Ok(report) => {
            ([(header::CONTENT_TYPE, "application/json")], report.to_string()).into_response()
        }
        Err(error) => {
            let code = match error.kind {
                ErrorKind::NotFound => StatusCode::NOT_FOUND,
                _ => StatusCode::SERVICE_UNAVAILABLE,
            };
            (code, error.to_string()).into_response()
        }
    }
}

async fn build_report(client: &Client, name: &str) -> Result<Value> {
    let (tenant_name, prefix) = name.split_once('/').unwrap_or((name, ""));
    let describe_absence =
        |subject, name| Error::new(ErrorKind::NotFound, format!("there is no {subject} {name:?}"));
    let details =
        client.get_tenant_details(tenant_name).await.map_err(|error| match error.kind {
            ErrorKind::Invalid => describe_absence("tenant", tenant_name),
            _ => error,
        })?;
    let tenant = details.description.ok_or_else(|| describe_absence("tenant", tenant_name))?;
    let is_match = |collection: &Collection| collection.name().starts_with(name);
    let mut collections = client.list_collections(Some(tenant_name)).await?;
    collections.retain(is_match);
    // A collection that has the whole name comes first.
    collections.sort_by(|left, right| left.name().cmp(right.name()));
    let dropped = client.find_collections(&details.dropped_collections).await?;
    let dropped = Vec::from_iter(dropped.into_iter().flatten().filter(is_match));
    let dropped_holders =
        if dropped.is_empty() { Vec::new() } else { report_holders(client, &dropped).await? };
    if collections.is_empty() && dropped_holders.is_empty() && !prefix.is_empty() {
        return Err(describe_absence("collection whose name starts with", name));
    }
    let exact_match = collections.first().filter(|collection| collection.name() == name);
    let explanation = match exact_match {
        Some(collection) => Some(client.explain_collection(collection).await?),
        None => None,
    };
    let active_collections = match exact_match {
        Some(collection) => std::slice::from_ref(collection),
        None if prefix.is_empty() || collections.len() > MAX_ACTIVITY_ROWS => &[],
        None => &collections,
    };
    let top_options = TopOptions {
        by: Grouping::Collection,
        tenant: Some(tenant_name.into()),
        limit: MAX_BUSIEST_ROWS,
        ..TopOptions::default()
    };
    let active_names = Vec::from_iter(active_collections.iter().map(Collection::name));
    let top = client.report_top_among(&top_options, &active_names).await?;
    let listed = &collections[..collections.len().min(MAX_LISTED_COLLECTIONS)];
    let has_source = listed.iter().any(|it| it.kind() == CollectionKind::Source);
    let views = if has_source { list_view_statuses(client).await? } else { Vec::new() };
    Ok(json!({
        "top": top,
        "tenant": describe_tenant(client, &tenant).await?,
        "match_count": collections.len(),
        "collections": Vec::from_iter(listed.iter().map(|it| describe_collection(it, &views))),
        "holders": explanation.as_ref().map(|it| merge_holders(&it.holds, &it.savepoints)),
        "dropped_holders": dropped_holders,
        "explanation": explanation,
    }))
}

async fn describe_tenant(client: &Client, tenant: &TenantDescription) -> Result<Value> {
    let entry = &tenant.entry;
    let erasure = match entry.state {
        TenantState::Active => None,
        _ => Some(client.get_erasure_progress(&entry.name, entry.id).await?.to_string()),
    };
    Ok(json!({
        "name": &*entry.name,
        "state": format_variant(&entry.state),
        "erasure": erasure,
        "collection_count": tenant.collection_count,
        "stored_bytes": tenant.stored_bytes,
        "storage_quota_bytes": entry.quota.storage_bytes,
        "write_quota_bytes_per_sec": entry.quota.write_bytes_per_sec,
        "is_over_storage_quota": entry.is_over_storage_quota,
    }))
}

fn describe_collection(collection: &Collection, views: &[ViewStatus]) -> Value {
    let view = views.iter().find(|view| view.definition.output.id == collection.id());
    json!({
        "name": collection.name(),
        "kind": view.map_or_else(|| format_variant(&collection.kind()), |_| "view".into()),
        "partition": collection.partition(),
        "view": view.map(ViewStatus::to_report),
        "inputs": view.map(|view| Vec::from_iter(view.definition.inputs.iter().map(|it| &it.name))),
    })
}
