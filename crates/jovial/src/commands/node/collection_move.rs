//! `jovial collection move`.

use anyhow::{Result, bail};
use clap::Args;
use jovial_client::{Client, Collection};
use jovial_proto::control::{CatalogMutation, ControlResponse};
use jovial_types::{CollectionId, Error, ErrorKind, GroupId};
use serde_json::json;

use super::POLL_INTERVAL;
use crate::output::Output;

#[derive(Debug, Args)]
pub struct MoveArgs {
    /// Collections, each as TENANT/NAME
    #[arg(value_name = "NAME", required = true)]
    names: Vec<String>,
    /// The partition to move them to
    #[arg(long, value_name = "PARTITION")]
    to: u32,
    /// Return at once. The store finishes the move either way
    #[arg(long)]
    no_wait: bool,
}

pub async fn move_collections(client: &Client, output: Output, arguments: MoveArgs) -> Result<()> {
    let partition = GroupId(arguments.to);
    let collections = client.resolve_collections(&arguments.names).await?;
    let ids: Vec<CollectionId> = collections.iter().map(Collection::id).collect();
    let mutation = CatalogMutation::MoveCollections { collections: ids.clone(), partition };
    let ControlResponse::Collections { collections: mut entries, .. } =
        client.change_catalog(mutation).await?
    else {
        bail!("unexpected response from the catalog");
    };
    while !arguments.no_wait && entries.iter().flatten().any(|it| it.moving_to == Some(partition)) {
        tokio::time::sleep(POLL_INTERVAL).await;
        entries = client.get_catalog_entries(&ids).await.map_err(|error| {
            let message = format!("the move has started, but its progress is unknown: {error}");
            Error::new(ErrorKind::Indeterminate, message)
        })?;
    }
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
