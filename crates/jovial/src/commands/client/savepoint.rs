//! The `savepoint` command.

use std::time::Duration;

use clap::Subcommand;
use jovial_client::diagnosis::{SavepointReport, format_duration, join_values};
use jovial_client::{
    Client, Collection, CollectionKind, ReadTime, Savepoint, SavepointAdvanceOptions, Timestamp,
};
use serde_json::json;

use super::parse_timestamp;
use crate::output::{Output, escape_control_characters};

/// The most collections of one savepoint in a table. JSON has them all.
const MAX_SHOWN_NAMES: usize = 3;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Keep collections readable from a timestamp, until the savepoint is dropped or expires
    Create {
        /// TENANT/NAME for one that the tenant owns, or any name without a slash
        savepoint: String,
        #[arg(required = true, value_name = "TENANT/NAME")]
        names: Vec<String>,
        /// How long it lasts after its creation or its latest advance
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        ttl: Duration,
        /// Keep the history from this timestamp [default: the latest that is readable]
        #[arg(long, value_name = "TIMESTAMP", value_parser = parse_timestamp)]
        at: Option<Timestamp>,
        /// The history version of that timestamp, as in `jovial read`
        #[arg(long, value_name = "VERSION", requires = "at")]
        history_version: Option<u64>,
    },
    /// Move a savepoint forward, and restart its time to live
    Advance {
        savepoint: String,
        /// Its new timestamp [default: the latest that is readable]
        #[arg(long, visible_alias = "to", value_name = "TIMESTAMP", value_parser = parse_timestamp)]
        at: Option<Timestamp>,
        /// The history version of that timestamp, as in `jovial read`
        #[arg(long, value_name = "VERSION", requires = "at")]
        history_version: Option<u64>,
        /// Replace its time to live
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        ttl: Option<Duration>,
    },
    /// List savepoints, in order of name
    List {
        /// List only those whose names start with TENANT/
        #[arg(long)]
        tenant: Option<String>,
    },
    /// Drop a savepoint, which releases its history
    Drop { savepoint: String },
}

/// Returns `at`, or else the latest time that needs no wait for a source.
pub fn choose_hold_time(collections: &[Collection], at: Option<Timestamp>) -> ReadTime {
    let has_sources = collections.iter().any(|it| it.kind() == CollectionKind::Source);
    at.map_or(if has_sources { ReadTime::Freshest } else { ReadTime::Latest }, ReadTime::At)
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let print_savepoint = |savepoint: Savepoint| {
            let report = SavepointReport::new(savepoint, client.estimate_timestamp());
            let SavepointReport { name, since, history_version, .. } = &report;
            let suffix = super::read::format_history_version(*history_version);
            let text = format!("savepoint {name} keeps the history from {since}{suffix}");
            output.print(&report, escape_control_characters(&text))
        };
        match self {
            Self::Create { savepoint, names, ttl, at, history_version } => {
                let collections = super::resolve_distinct(client, &names).await?;
                let collections =
                    super::apply_history_version(client, collections, history_version).await?;
                let time = choose_hold_time(&collections, at);
                print_savepoint(
                    client.create_savepoint(&savepoint, &collections, time, ttl).await?,
                )?;
            }
            Self::Advance { savepoint, at, history_version, ttl } => {
                let collections = client.find_savepoint(&savepoint).await?.collections;
                let time = choose_hold_time(&collections, at);
                let mut options = SavepointAdvanceOptions { ttl, ..Default::default() };
                if let Some(combined) = history_version {
                    for handle in client.apply_history_version(&collections, combined).await? {
                        let entry = handle.history_version().map(|it| (handle.name().into(), it));
                        options.history_versions.extend(entry);
                    }
                }
                print_savepoint(client.advance_savepoint_with(&savepoint, time, &options).await?)?;
            }
            Self::List { tenant } => {
                let prefix = tenant.map(|tenant| tenant + "/").unwrap_or_default();
                let reports = client.report_savepoints(&prefix).await?;
                let header = ["SAVEPOINT", "SINCE", "BEHIND", "EXPIRES IN", "COLLECTIONS"];
                output.print_table(&reports, header, |report| {
                    let mut names = join_values(report.collections.iter().take(MAX_SHOWN_NAMES));
                    if let other_count @ 1.. =
                        report.collections.len().saturating_sub(MAX_SHOWN_NAMES)
                    {
                        names += &format!(" and {other_count} more");
                    }
                    [
                        report.name.clone() + if report.is_outdated { " (outdated)" } else { "" },
                        report.since.to_string(),
                        format_duration(report.lag),
                        format_duration(report.remaining_ttl),
                        names,
                    ]
                })?;
            }
            Self::Drop { savepoint } => {
                client.drop_savepoint(&savepoint).await?;
                let record = json!({"name": savepoint, "dropped": true});
                output.print(
                    &record,
                    escape_control_characters(&format!("dropped savepoint {savepoint}")),
                )?;
            }
        }
        Ok(())
    }
}
