//! The reports that a visitor selects: on one tenant or collection, and on the busiest.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use jovial_client::diagnosis::{Grouping, SortKey, TopOptions, format_variant};
use jovial_client::{Client, Collection, CollectionKind};
use jovial_reconciler::{ViewStatus, list_view_statuses};
use jovial_types::{Error, ErrorKind, Result};
use serde_json::{Value, json};

use crate::Console;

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
    let tenants = client.list_tenants().await?;
    let tenant = tenants.iter().find(|tenant| *tenant.entry.name == *tenant_name);
    let tenant = tenant.ok_or_else(|| describe_absence("tenant", tenant_name))?;
    let mut collections = client.list_collections(Some(tenant_name)).await?;
    collections.retain(|collection| collection.name().starts_with(name));
    if let Some(index) = collections.iter().position(|collection| collection.name() == name) {
        collections = vec![collections.swap_remove(index)];
    } else if collections.is_empty() && !prefix.is_empty() {
        return Err(describe_absence("collection whose name starts with", name));
    }
    let match_count = collections.len();
    collections.truncate(MAX_LISTED_COLLECTIONS);
    let has_source = collections.iter().any(|it| it.kind() == CollectionKind::Source);
    let views = if has_source { list_view_statuses(client).await? } else { Vec::new() };
    let explanation = match &collections[..] {
        [collection] if collection.name() == name => {
            Some(client.explain_collection(collection).await?)
        }
        _ => None,
    };
    let top_options = TopOptions {
        by: Grouping::Collection,
        tenant: Some(tenant_name.into()),
        limit: MAX_BUSIEST_ROWS,
        ..TopOptions::default()
    };
    Ok(json!({
        "top": client.report_top(&top_options).await?,
        "tenant": {
            "name": tenant_name,
            "collection_count": tenant.collection_count,
            "stored_bytes": tenant.stored_bytes,
            "storage_quota_bytes": tenant.entry.quota.storage_bytes,
            "write_quota_bytes_per_sec": tenant.entry.quota.write_bytes_per_sec,
            "is_over_storage_quota": tenant.entry.is_over_storage_quota,
        },
        "match_count": match_count,
        "collections": Vec::from_iter(collections.iter().map(|it| describe_collection(it, &views))),
        "explanation": explanation,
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
