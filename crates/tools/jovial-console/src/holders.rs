//! The leases and savepoints that keep history, as rows of one list.

use std::cmp::Reverse;

use jovial_client::diagnosis::{HoldReport, SavepointReport};
use jovial_client::{Client, Collection};
use jovial_types::Result;
use serde_json::{Value, json};

const MAX_LISTED_HOLDERS: usize = 10;
/// As many as a [`HoldReport`] names.
const MAX_NAMED_COLLECTIONS: usize = 5;

/// Lists the holders of `collections`, or of all if it is empty, that are furthest behind.
pub async fn report_holders(client: &Client, collections: &[Collection]) -> Result<Vec<Value>> {
    let (holds, savepoints) = tokio::try_join!(
        client.report_holds(collections),
        client.report_collection_savepoints(collections)
    )?;
    Ok(merge_holders(&holds, &savepoints))
}

/// Returns the rows with the highest lag, in descending order.
pub fn merge_holders(holds: &[HoldReport], savepoints: &[SavepointReport]) -> Vec<Value> {
    let holds = holds.iter().take(MAX_LISTED_HOLDERS).map(|it| (it.lag, json!(it)));
    let mut savepoints = Vec::from_iter(savepoints);
    savepoints.sort_by_key(|it| Reverse(it.lag));
    let savepoints = savepoints.into_iter().take(MAX_LISTED_HOLDERS);
    let mut rows =
        Vec::from_iter(holds.chain(savepoints.map(|it| (it.lag, describe_savepoint(it)))));
    rows.sort_by_key(|(lag, _)| Reverse(*lag));
    rows.into_iter().take(MAX_LISTED_HOLDERS).map(|(_, row)| row).collect()
}

/// The fields that a [`HoldReport`] has too have the same names.
fn describe_savepoint(report: &SavepointReport) -> Value {
    let names = &report.collections[..report.collections.len().min(MAX_NAMED_COLLECTIONS)];
    json!({
        "savepoint": report.name,
        "remaining_ttl_secs": report.remaining_ttl.as_secs_f64(),
        "scopes": report.scopes,
        "hold_count": report.scopes.is_empty().then_some(report.collections.len()),
        "collection": names.first(),
        "other_collections": names.get(1..).unwrap_or_default(),
        "has_more_collections": report.collections.len() > names.len(),
        "since": report.since,
        "lag_secs": report.lag.as_secs_f64(),
    })
}
