//! `jovial collection move`.

use anyhow::{Result, bail};
use clap::Args;
use jovial_client::{Client, Collection};
use jovial_proto::control::{CatalogMutation, CollectionEntry, ControlResponse, EventKind};
use jovial_types::{CollectionId, Error, ErrorKind, GroupId};
use serde_json::json;

use super::POLL_INTERVAL;
use crate::output::Output;

/// How many of the latest events are searched for the reason why a move ended.
const SEARCHED_EVENT_COUNT: u32 = 1000;

#[derive(Debug, Args)]
pub struct MoveArgs {
    /// Collections, each as TENANT/NAME
    #[arg(value_name = "NAME", required = true)]
    names: Vec<String>,
    /// The partition to move them to
    #[arg(long, value_name = "PARTITION", required_unless_present = "cancel")]
    to: Option<u32>,
    /// Return at once. The store continues the move either way
    #[arg(long)]
    no_wait: bool,
    /// Cancel their moves, so that they stay where they are
    #[arg(long, conflicts_with_all = ["to", "no_wait"])]
    cancel: bool,
}

pub async fn move_collections(client: &Client, output: Output, arguments: MoveArgs) -> Result<()> {
    let collections = client.resolve_collections(&arguments.names).await?;
    let ids: Vec<CollectionId> = collections.iter().map(Collection::id).collect();
    let report_unknown = |error| {
        let message = format!("the catalog has the change, but its progress is unknown: {error}");
        Error::new(ErrorKind::Indeterminate, message)
    };
    let Some(partition) = arguments.to.map(GroupId) else {
        client.cancel_moves(&collections).await?;
        let entries = client.get_catalog_entries(&ids).await.map_err(report_unknown)?;
        return print_placements(output, &entries);
    };
    let mutation = CatalogMutation::MoveCollections { collections: ids.clone(), partition };
    let ControlResponse::Collections { collections: mut entries, .. } =
        client.change_catalog(mutation).await?
    else {
        bail!("unexpected response from the catalog");
    };
    while !arguments.no_wait && entries.iter().flatten().any(|it| it.moving_to == Some(partition)) {
        tokio::time::sleep(POLL_INTERVAL).await;
        entries = client.get_catalog_entries(&ids).await.map_err(report_unknown)?;
    }
    print_placements(output, &entries)?;
    let has_succeeded = |entry: &Option<CollectionEntry>| {
        let is_placed =
            |it: &CollectionEntry| it.partition == partition || it.moving_to == Some(partition);
        entry.as_ref().is_some_and(|it| !it.is_dropped && is_placed(it))
    };
    let Some(index) = entries.iter().position(|entry| !has_succeeded(entry)) else { return Ok(()) };
    let collection = &collections[index];
    let mut error = if entries[index].as_ref().is_none_or(|entry| entry.is_dropped) {
        Error::new(ErrorKind::NotFound, format!("collection {collection} was dropped"))
    } else {
        let reason = find_reason(client, collection).await;
        let reason = reason.as_deref().unwrap_or("see `jovial events`");
        let message = format!("{collection} did not move to partition {partition}: {reason}");
        Error::new(ErrorKind::Conflict, message)
    };
    if entries.iter().any(has_succeeded) {
        let message = format!("only some of the collections have moved: {}", error.message);
        error = Error::new(ErrorKind::Indeterminate, message);
    }
    bail!(error)
}

/// Returns the event that cancelled or abandoned the latest move of `collection`.
async fn find_reason(client: &Client, collection: &Collection) -> Option<String> {
    let quoted_name = format!("{:?}", collection.name());
    let events = client.list_events(SEARCHED_EVENT_COUNT).await.ok()?;
    let event = events
        .into_iter()
        .rfind(|event| event.kind == EventKind::Move && event.message.contains(&quoted_name))?;
    Some(event.message).filter(|message| !message.starts_with("started"))
}

fn print_placements(output: Output, entries: &[Option<CollectionEntry>]) -> Result<()> {
    for entry in entries.iter().flatten() {
        let record =
            json!({"name": entry.name, "partition": entry.partition, "moving_to": entry.moving_to});
        match entry.moving_to {
            Some(to) => {
                output.print(&record, format_args!("{} is moving to partition {to}", entry.name))?
            }
            None => output.print(
                &record,
                format_args!("{} is in partition {}", entry.name, entry.partition),
            )?,
        }
    }
    Ok(())
}
