//! The `hold` command.

use clap::Subcommand;
use jovial_client::diagnosis::{HoldReport, QUERY_TIMEOUT, SavepointReport, format_duration};
use jovial_client::{Client, Collection, Error, ErrorKind, Timestamp};
use serde::Serialize;
use serde_json::json;

use super::{LeaseArguments, parse_timestamp};
use crate::output::Output;
use crate::runtime::catch_stop_signals;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Keep collections readable at one timestamp, until this command is stopped
    Acquire {
        #[arg(required = true, value_name = "TENANT/NAME")]
        names: Vec<String>,
        /// Hold at this timestamp [default: the latest that is readable]
        #[arg(long, value_name = "TIMESTAMP", value_parser = parse_timestamp)]
        at: Option<Timestamp>,
        /// The history version of that timestamp, as in `jovial read`
        #[arg(long, value_name = "VERSION", requires = "at")]
        history_version: Option<u64>,
        #[command(flatten)]
        lease: LeaseArguments,
    },
    /// List the owners of holds, each with its lowest hold, lowest first, and then the savepoints
    List {
        /// List only the holds on these collections
        #[arg(value_name = "TENANT/NAME")]
        names: Vec<String>,
    },
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Acquire { names, at, history_version, lease } => {
                keep_hold(client, &names, at, history_version, &lease, output).await
            }
            Self::List { names } => list_holders(client, &names, output).await,
        }
    }
}

#[derive(Serialize)]
#[serde(untagged)]
enum Holder<'a> {
    Lease(&'a HoldReport),
    Savepoint {
        savepoint: &'a str,
        #[serde(flatten)]
        report: &'a SavepointReport,
    },
}

async fn list_holders(client: &Client, names: &[String], output: Output) -> anyhow::Result<()> {
    let collections = client.resolve_collections(names).await?;
    let holds = client.report_holds(&collections).await?;
    // The partitions list their holds also while the catalog has no quorum.
    let lookup = client.with_timeout(client.timeout().min(QUERY_TIMEOUT));
    let savepoints =
        lookup.report_collection_savepoints(&collections).await.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot list the savepoints");
            Vec::new()
        });
    let savepoints =
        savepoints.iter().map(|it| Holder::Savepoint { savepoint: &it.name, report: it });
    let holders = Vec::from_iter(holds.iter().map(Holder::Lease).chain(savepoints));
    Ok(output.print_table(&holders, HOLD_HEADER, |holder| match holder {
        Holder::Lease(hold) => format_hold(hold),
        Holder::Savepoint { report, .. } => format_savepoint(report),
    })?)
}

pub fn format_savepoint(report: &SavepointReport) -> [String; 6] {
    let scope = report.scopes.first().map(|scope| format!("{scope}*"));
    [
        scope.or_else(|| report.collections.first().cloned()).unwrap_or_default(),
        report.since.to_string(),
        format_duration(report.lag),
        "-".into(),
        if report.scopes.is_empty() { report.collections.len().to_string() } else { "-".into() },
        format!("savepoint {} (expires in {})", report.name, format_duration(report.remaining_ttl)),
    ]
}

pub const HOLD_HEADER: [&str; 6] = ["COLLECTION", "SINCE", "BEHIND", "AGE", "HOLDS", "OWNER"];

pub fn format_hold(hold: &HoldReport) -> [String; 6] {
    [
        hold.collection.clone(),
        hold.since.to_string(),
        format_duration(hold.lag),
        format_duration(hold.age),
        hold.hold_count.to_string(),
        hold.describe_owner(),
    ]
}

async fn keep_hold(
    client: &Client,
    names: &[String],
    at: Option<Timestamp>,
    history_version: Option<u64>,
    lease: &LeaseArguments,
    output: Output,
) -> anyhow::Result<()> {
    let stop = catch_stop_signals()?;
    let collections = client.resolve_collections(names).await?;
    let collections = super::apply_history_version(client, collections, history_version).await?;
    let time = super::savepoint::choose_hold_time(&collections, at);
    let lease = lease.open_lease(client, "hold").await?;
    let (since, hold) = lease.hold_timestamp(&collections, time).await?;
    let mut record = json!({"since": since, "lease": lease.id()});
    let history_version = Collection::combine_history_versions(&collections);
    if let Some(version) = history_version {
        record["history_version"] = version.into();
    }
    let suffix = super::read::format_history_version(history_version);
    output.print(
        &record,
        format_args!(
            "holding at {since}{suffix} under lease {}; press Ctrl-C to release",
            lease.id()
        ),
    )?;
    tokio::select! {
        () = stop => Ok(hold.release().await?),
        () = lease.wait_until_ended() => {
            let message = format!("lease {} has ended, so the hold at {since} is lost", lease.id());
            Err(Error::new(ErrorKind::Fenced, message).into())
        }
    }
}
