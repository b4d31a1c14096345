//! `jovial recover accept`.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use clap::Args;
use jovial_client::{Client, Collection};
use jovial_cluster::AdminClient;
use jovial_proto::admin::LossUpdate;
use jovial_proto::control::CollectionEntry;
use jovial_types::{Error, ErrorKind};
use serde_json::json;

use super::losses::LossCheck;
use super::reverted_views::print_reverted_views;
use super::{VIEWS_TABLE_NAME, format_groups, reassign_views};
use crate::commands::store::create_admin_client;
use crate::options::GlobalOptions;
use crate::output::escape_control_characters;

/// The most names in one request, and so in one log entry.
const MAX_BATCH_NAMES: usize = 2048;

#[derive(Debug, Args)]
pub struct AcceptArgs {
    /// Collections, each as TENANT/NAME
    #[arg(value_name = "NAME", required_unless_present = "all")]
    names: Vec<String>,
    /// Accept every refused collection
    #[arg(long, conflicts_with = "names")]
    all: bool,
    /// Act, instead of only describing the risk
    #[arg(long)]
    accept_risk: bool,
}

pub async fn accept_collections(arguments: AcceptArgs, options: &GlobalOptions) -> Result<()> {
    let AcceptArgs { mut names, all, accept_risk } = arguments;
    let client = Client::connect(options.client_config()?).await?;
    let topology = client.get_topology().await?;
    let mut dropped = list_saved_dropped_collections(&client).await?;
    dropped.retain(|entry| all || names.iter().any(|name| **name == *entry.name));
    let partitions = if all {
        topology.partitions().iter().map(|placement| placement.group).collect()
    } else {
        let (saved_names, other_names): (Vec<_>, Vec<_>) =
            names.iter().partition(|name| dropped.iter().any(|entry| *entry.name == ***name));
        let mut collections = client.resolve_collections(&other_names).await?;
        for name in saved_names {
            collections.push(client.resolve_held_collection(name, None).await?);
        }
        let ids = Vec::from_iter(collections.iter().map(Collection::id));
        let entries = client.get_catalog_entries(&ids).await?;
        let entries = entries.iter().flatten().chain(&dropped);
        entries.map(|entry| entry.partition).collect()
    };
    if !accept_risk {
        bail!(Error::invalid(
            "nothing was changed. These collections may lack acknowledged writes, have parts of lost \
             transactions, or have rows and metadata that had been refused. Clients would read them as \
             they are, until you repair them. A collection can be dropped without acceptance, and then \
             restored. To proceed, pass --accept-risk"
        ));
    }
    let admin =
        AdminClient { cluster_id: Some(topology.cluster_id), ..create_admin_client(options)? };
    let check = LossCheck { client: &admin, topology: &topology, partitions };
    // This request has no effect, so its failure is definite.
    let mut suspended = check.update_losses(LossUpdate::None).await?;
    suspended.retain(|partition| check.partitions.contains(partition));
    if !suspended.is_empty() {
        let message = format!(
            "nothing was changed. Partitions {} wait for the end of `jovial recover quorum`: repeat that command first",
            format_groups(&suspended)
        );
        bail!(Error::new(ErrorKind::Unavailable, message));
    }
    if all {
        let refused = check.list_refused(check.list_intervals().await?).await?;
        let refused_names = refused.into_iter().map(|it| it.name);
        let dropped_names = dropped.iter().map(|entry| entry.name.to_string());
        names = Vec::from_iter(BTreeSet::from_iter(refused_names.chain(dropped_names)));
    }
    if names.is_empty() {
        options.output().print(&json!({"tables": []}), "No collection is refused.")?;
    }
    for batch in names.chunks(MAX_BATCH_NAMES) {
        if let Err(error) = check.update_losses(LossUpdate::Accept(batch.to_vec())).await {
            let message = format!("only some of the collections may have been accepted: {error:#}");
            bail!(Error::new(ErrorKind::Indeterminate, message));
        }
        for name in batch {
            let text = format!("{} is readable.", escape_control_characters(name));
            options.output().print(&json!({"table": name}), text)?;
        }
    }
    if names.iter().any(|name| name == VIEWS_TABLE_NAME) {
        reassign_views(&client).await;
        print_reverted_views(&client, check, options).await;
    }
    Ok(())
}

/// Lists the dropped collections that savepoints keep. A partition refuses them like live ones, but
/// does not name them.
async fn list_saved_dropped_collections(client: &Client) -> Result<Vec<CollectionEntry>> {
    let savepoints = client.list_savepoints("").await?;
    if savepoints.iter().any(|savepoint| !savepoint.scopes.is_empty()) {
        return Ok(client.list_dropped_entries().await?);
    }
    let collections = savepoints.iter().flat_map(|savepoint| &savepoint.collections);
    let ids = Vec::from_iter(BTreeSet::from_iter(collections.map(Collection::id)));
    let entries = client.get_catalog_entries(&ids).await?;
    Ok(entries.into_iter().flatten().filter(|entry| entry.is_dropped).collect())
}
