//! The `collection` command.

use std::time::Duration;

use bytes::Bytes;
use clap::{Subcommand, ValueEnum};
use jovial_client::diagnosis::{format_duration, format_variant, serialize_seconds};
use jovial_client::{
    Client, Collection, CollectionDescription, CollectionId, CollectionKind, CollectionSpec,
    GroupId, Timestamp,
};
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
    id: CollectionId,
    partition: GroupId,
}

impl<'a> From<&'a Collection> for Summary<'a> {
    fn from(collection: &'a Collection) -> Self {
        Self {
            name: collection.name(),
            kind: collection.kind(),
            id: collection.id(),
            partition: collection.partition(),
        }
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
                print_summaries(&collections, output)?;
            }
            Self::List { tenant } => {
                print_summaries(&client.list_collections(tenant.as_deref()).await?, output)?
            }
            Self::Show { names } => show_collections(client, &names, output).await?,
            Self::Drop { names } => {
                let collections = super::resolve_distinct(client, &names).await?;
                client.drop_collections(&collections).await?;
                for collection in collections {
                    output.print(
                        &json!({"name": collection.name(), "dropped": true}),
                        format_args!("dropped {collection}"),
                    )?;
                }
            }
            Self::Move(arguments) => node::move_collections(client, output, arguments).await?,
            Self::SetRetention { name, retention } => {
                client.set_retention(&client.resolve_collection(&name).await?, retention).await?;
                show_collections(client, &[name], output).await?;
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

fn print_summaries(collections: &[Collection], output: Output) -> std::io::Result<()> {
    let summaries: Vec<_> = collections.iter().map(Summary::from).collect();
    output.print_table(&summaries, ["NAME", "KIND", "PARTITION"], |summary| {
        [summary.name.into(), format_variant(&summary.kind), summary.partition.to_string()]
    })
}

async fn show_collections(client: &Client, names: &[String], output: Output) -> anyhow::Result<()> {
    let collections = client.resolve_collections(names).await?;
    let descriptions = client.describe_collections(&collections).await?;
    let mut records = Vec::new();
    for (collection, description) in collections.iter().zip(descriptions) {
        let CollectionDescription { since, upper, retention, metadata_version, metadata, .. } =
            description;
        records.push(Details {
            summary: collection.into(),
            since,
            upper,
            retention,
            metadata_version,
            metadata,
        });
    }
    let header = [
        "NAME",
        "KIND",
        "PARTITION",
        "SINCE",
        "UPPER",
        "RETENTION",
        "METADATA VERSION",
        "METADATA",
    ];
    Ok(output.print_table(&records, header, |details| {
        [
            details.summary.name.into(),
            format_variant(&details.summary.kind),
            details.summary.partition.to_string(),
            details.since.to_string(),
            details.upper.to_string(),
            format_duration(details.retention),
            details.metadata_version.to_string(),
            super::format_text(&details.metadata),
        ]
    })?)
}
