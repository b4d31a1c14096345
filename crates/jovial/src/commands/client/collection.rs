//! The `collection` command.

use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use clap::{Subcommand, ValueEnum};
use jovial_client::diagnosis::{QUERY_TIMEOUT, format_duration, format_variant, serialize_seconds};
use jovial_client::{
    Client, Collection, CollectionDescription, CollectionId, CollectionKind, CollectionSpec, Error,
    ErrorKind, GroupId, Timestamp,
};
use jovial_services::{DropMode, drop_collections, list_views};
use serde::Serialize;
use serde_json::json;

use crate::commands::node;
use crate::output::Output;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Create collections, and their tenants if they are missing
    Create {
        #[arg(required = true, value_name = "TENANT/NAME")]
        names: Vec<String>,
        #[arg(long, default_value = "table")]
        kind: Kind,
        /// How long history stays readable without a hold
        #[arg(long, default_value = "5s", value_name = "DURATION")]
        #[arg(value_parser = humantime::parse_duration)]
        retention: Duration,
        /// Accept a collection that already exists with the same kind
        #[arg(long)]
        if_not_exists: bool,
    },
    /// List collections, in order of name
    List {
        /// List only this tenant's collections
        #[arg(long)]
        tenant: Option<String>,
        /// List the hidden collections of unfinished restores and view creations instead
        #[arg(long)]
        hidden: bool,
    },
    /// Show the since, the upper and the metadata of collections
    Show {
        #[arg(required = true, value_name = "TENANT/NAME")]
        names: Vec<String>,
    },
    /// Drop collections; their data stays readable under existing holds
    Drop {
        #[arg(required = true, value_name = "TENANT/NAME")]
        names: Vec<String>,
        /// Also drop the views that depend on them
        #[arg(long)]
        cascade: bool,
        /// Drop them although views read them, which then fail
        #[arg(long, conflicts_with = "cascade")]
        force: bool,
    },
    /// Give a collection a free name of the same tenant; its data, holds and views stay with it
    Rename {
        #[arg(value_name = "TENANT/OLD")]
        name: String,
        #[arg(value_name = "TENANT/NEW")]
        new_name: String,
    },
    /// Exchange the names of two collections of one tenant, atomically
    Swap {
        #[arg(value_name = "TENANT/A")]
        first: String,
        #[arg(value_name = "TENANT/B")]
        second: String,
    },
    /// Remove every row of tables, in one transaction
    Truncate {
        #[arg(required = true, value_name = "TENANT/NAME")]
        names: Vec<String>,
    },
    /// Move collections to another partition
    Move(node::MoveArgs),
    /// Set how long a collection's history stays readable without a hold
    SetRetention {
        #[arg(value_name = "TENANT/NAME")]
        name: String,
        #[arg(value_parser = humantime::parse_duration)]
        retention: Duration,
    },
    /// Replace a collection's metadata
    SetMetadata {
        #[arg(value_name = "TENANT/NAME")]
        name: String,
        metadata: String,
        /// Fail with `conflict` unless the metadata has this version [default: the current one]
        #[arg(long, value_name = "VERSION")]
        expected_version: Option<u64>,
    },
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Kind {
    /// Written by transactions
    Table,
    /// Written through one write handle
    Source,
}

#[derive(Serialize)]
struct Summary<'a> {
    name: &'a str,
    kind: CollectionKind,
    /// A view is a source too. `false` also if the credential may not read the views.
    is_view: bool,
    id: CollectionId,
    partition: GroupId,
}

impl<'a> Summary<'a> {
    fn new(collection: &'a Collection, view_ids: &HashSet<CollectionId>) -> Self {
        Self {
            name: collection.name(),
            kind: collection.kind(),
            is_view: view_ids.contains(&collection.id()),
            id: collection.id(),
            partition: collection.partition(),
        }
    }

    fn format_kind(&self) -> String {
        if self.is_view { "view".into() } else { format_variant(&self.kind) }
    }
}

#[derive(Serialize)]
struct Details<'a> {
    #[serde(flatten)]
    summary: Summary<'a>,
    since: Timestamp,
    upper: Timestamp,
    #[serde(rename = "retention_secs", serialize_with = "serialize_seconds")]
    retention: Duration,
    metadata_version: u64,
    #[serde(with = "jovial_api::json::text")]
    metadata: Bytes,
    history_version: u64,
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Create { names, kind, retention, if_not_exists } => {
                let build_spec = match kind {
                    Kind::Table => CollectionSpec::table,
                    Kind::Source => CollectionSpec::source,
                };
                let specs: Vec<_> = names
                    .into_iter()
                    .map(|name| build_spec(name).with_retention(retention))
                    .collect();
                let collections = if if_not_exists {
                    client.ensure_collections(&specs).await?
                } else {
                    client.create_collections(&specs).await?
                };
                print_summaries(&collections, &HashSet::new(), output)?;
            }
            Self::List { tenant, hidden } => {
                let collections = if hidden {
                    client.list_hidden_collections(tenant.as_deref()).await?
                } else {
                    client.list_collections(tenant.as_deref()).await?
                };
                print_summaries(&collections, &list_view_ids(client, &collections).await, output)?
            }
            Self::Show { names } => show_collections(client, &names, output).await?,
            Self::Drop { names, cascade, force } => {
                let mode = match (cascade, force) {
                    (true, _) => DropMode::Cascade,
                    (_, true) => DropMode::Force,
                    _ => DropMode::Restrict,
                };
                let collections = resolve_droppable(client, &names).await?;
                let views = drop_collections(client, &collections, mode, |_| true).await?;
                let views = views.iter().map(String::as_str);
                for name in collections.iter().map(Collection::name).chain(views) {
                    let record = json!({"name": name, "dropped": true});
                    output.print(&record, format_args!("dropped {name}"))?;
                }
            }
            Self::Rename { name, new_name } => {
                client
                    .rename_collection(&client.resolve_collection(&name).await?, &new_name)
                    .await?;
                let record = json!({"name": name, "new_name": new_name});
                output.print(&record, format_args!("renamed {name} to {new_name}"))?;
            }
            Self::Swap { first, second } => {
                let collections = client.resolve_collections(&[&first, &second]).await?;
                client.swap_collections(&collections[0], &collections[1]).await?;
                let record = json!({"first": first, "second": second});
                output.print(&record, format_args!("swapped {first} and {second}"))?;
            }
            Self::Truncate { names } => {
                let tables = client.resolve_collections(&names).await?;
                let lease = client.open_lease(super::build_lease_options("collection")).await?;
                let mut transaction = lease.begin_transaction();
                tables.iter().for_each(|table| transaction.truncate(table));
                let timestamp = transaction.commit().await?;
                let record = json!({"timestamp": timestamp});
                output.print(&record, format_args!("truncated at {timestamp}"))?;
            }
            Self::Move(arguments) => node::move_collections(client, output, arguments).await?,
            Self::SetRetention { name, retention } => {
                client.set_retention(&client.resolve_collection(&name).await?, retention).await?;
                let result = show_collections(client, &[name], output).await;
                result.map_err(|error| {
                    let message = format!("the retention is set, but cannot be shown: {error:#}");
                    Error::new(ErrorKind::Indeterminate, message)
                })?;
            }
            Self::SetMetadata { name, metadata, expected_version } => {
                let collection = client.resolve_collection(&name).await?;
                let expected_version = match expected_version {
                    Some(version) => version,
                    None => client.describe_collection(&collection).await?.metadata_version,
                };
                let lease = client.open_lease(super::build_lease_options("collection")).await?;
                let version = lease.set_metadata(&collection, expected_version, metadata).await?;
                let record = json!({"name": name, "metadata_version": version});
                output.print(&record, format_args!("{name} has metadata version {version}"))?;
            }
        }
        Ok(())
    }
}

/// Resolves `names`, which may also be hidden collections that an unfinished restore left.
async fn resolve_droppable(client: &Client, names: &[String]) -> anyhow::Result<Vec<Collection>> {
    let error = match super::resolve_distinct(client, names).await {
        Ok(collections) => return Ok(collections),
        Err(error) => error,
    };
    let Ok(mut collections) = client.list_hidden_collections(None).await else {
        return Err(error.into());
    };
    let mut remaining: HashSet<&str> = names.iter().map(String::as_str).collect();
    collections.retain(|collection| remaining.remove(collection.name()));
    collections.extend(client.resolve_collections(&Vec::from_iter(remaining)).await?);
    Ok(collections)
}

/// Returns the ids of all views, or none if `collections` has no source or they cannot be read.
async fn list_view_ids(client: &Client, collections: &[Collection]) -> HashSet<CollectionId> {
    if collections.iter().all(|collection| collection.kind() != CollectionKind::Source) {
        return HashSet::new();
    }
    let views = list_views(&client.with_timeout(client.timeout().min(QUERY_TIMEOUT))).await;
    if let Some(error) = views.as_ref().err().filter(|error| error.kind != ErrorKind::Denied) {
        tracing::warn!(%error, "cannot tell which sources are views");
    }
    views.iter().flatten().map(|view| view.output.id).collect()
}

fn print_summaries(
    collections: &[Collection],
    view_ids: &HashSet<CollectionId>,
    output: Output,
) -> std::io::Result<()> {
    let summaries: Vec<_> = collections.iter().map(|it| Summary::new(it, view_ids)).collect();
    output.print_table(&summaries, ["NAME", "KIND", "PARTITION"], |summary| {
        [summary.name.into(), summary.format_kind(), summary.partition.to_string()]
    })
}

async fn show_collections(client: &Client, names: &[String], output: Output) -> anyhow::Result<()> {
    let collections = super::resolve_distinct(client, names).await?;
    let (descriptions, view_ids) =
        tokio::join!(describe_available(client, &collections), list_view_ids(client, &collections));
    let (mut records, mut failure) = (Vec::new(), None);
    for (collection, description) in collections.iter().zip(descriptions?) {
        let description = match description {
            Ok(description) => description,
            Err(error) => {
                failure.get_or_insert(error);
                continue;
            }
        };
        let CollectionDescription { since, upper, retention, metadata_version, metadata, .. } =
            description;
        records.push(Details {
            summary: Summary::new(collection, &view_ids),
            since,
            upper,
            retention,
            metadata_version,
            metadata,
            history_version: description.history_version,
        });
    }
    let header = [
        "NAME",
        "KIND",
        "PARTITION",
        "SINCE",
        "UPPER",
        "RETENTION",
        "HISTORY VERSION",
        "METADATA VERSION",
        "METADATA",
    ];
    let format_row = |details: &Details| {
        [
            details.summary.name.into(),
            details.summary.format_kind(),
            details.summary.partition.to_string(),
            details.since.to_string(),
            details.upper.to_string(),
            format_duration(details.retention),
            details.history_version.to_string(),
            details.metadata_version.to_string(),
            super::format_text(&details.metadata),
        ]
    };
    if !records.is_empty() {
        output.print_table(&records, header, format_row)?;
    }
    Ok(failure.map_or(Ok(()), Err)?)
}

/// Describes `collections` together, or else separately, since one that is refused or whose partition is
/// down fails a whole description.
async fn describe_available(
    client: &Client,
    collections: &[Collection],
) -> Result<Vec<Result<CollectionDescription, Error>>, Error> {
    let attempt_count = if collections.len() > 1 { 2 } else { 1 };
    let client = &client.with_timeout(client.timeout() / attempt_count);
    match client.describe_collections(collections).await {
        Err(error) if error.kind == ErrorKind::Unavailable && attempt_count > 1 => {
            let describe = async |collection: &Collection| {
                client.describe_collection(collection).await.map_err(|error| {
                    let message = format!("cannot describe {collection}: {}", error.message);
                    Error { message, ..error }
                })
            };
            Ok(futures::future::join_all(collections.iter().map(describe)).await)
        }
        result => Ok(result?.into_iter().map(Ok).collect()),
    }
}
