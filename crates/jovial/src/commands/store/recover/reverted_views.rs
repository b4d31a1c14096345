//! Names the views whose `view replace` a forced recovery of `system/views` has undone.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use jovial_client::Client;
use jovial_services::list_views;
use serde_json::json;

use super::losses::LossCheck;
use crate::options::GlobalOptions;
use crate::output::escape_control_characters;

/// Prints each view whose output has followed a later revision than its definition has. A failure does not
/// undo the acceptance, so it only warns.
pub async fn print_reverted_views(client: &Client, check: LossCheck<'_>, options: &GlobalOptions) {
    if let Err(error) = compare_revisions(client, check, options).await {
        eprintln!(
            "warning: cannot tell which views have returned to an earlier definition, so repeat \
             `jovial recover accept system/views`: {}",
            escape_control_characters(&format!("{error:#}"))
        );
    }
}

async fn compare_revisions(
    client: &Client,
    mut check: LossCheck<'_>,
    options: &GlobalOptions,
) -> Result<()> {
    // A refused output cannot be described, and the recovery has named it.
    check.partitions = check.topology.partitions().iter().map(|it| it.group).collect();
    let refused = check.list_refused(check.list_intervals().await?).await?;
    let refused_names = BTreeSet::from_iter(refused.iter().map(|it| it.name.as_str()));
    let ids = Vec::from_iter(list_views(client).await?.iter().map(|view| view.output.id));
    let mut outputs = Vec::from_iter(client.find_collections(&ids).await?.into_iter().flatten());
    outputs.retain(|output| !refused_names.contains(output.name()));
    let descriptions = client.describe_collections(&outputs).await?;
    // A replacement writes its definition before the output has its revision.
    let views = list_views(client).await?;
    let revisions = BTreeMap::from_iter(views.iter().map(|view| (view.output.id, view.revision)));
    for (output, description) in outputs.iter().zip(descriptions) {
        // A worker may have returned the output to the earlier revision already.
        let history = description.revision_history.iter().map(|(_, revision)| *revision);
        let latest_revision = history.fold(description.revision, u64::max);
        if revisions.get(&output.id()).is_some_and(|revision| *revision < latest_revision) {
            let text = format!(
                "{} has returned to an earlier definition: repeat its `jovial view replace`.",
                escape_control_characters(output.name())
            );
            options.output().print(&json!({"reverted_view": output.name()}), text)?;
        }
    }
    Ok(())
}
