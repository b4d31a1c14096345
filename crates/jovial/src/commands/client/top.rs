//! The `top` command.

use std::io::IsTerminal;
use std::time::Duration;

use clap::{Args, ValueEnum};
use jovial_client::Client;
use jovial_client::diagnosis::{Grouping, SortKey, TopOptions, TopReport, TopRow};

use super::{format_bytes, format_optional};
use crate::output::{Output, escape_control_characters, format_table};

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(Clone, Copy, Debug, ValueEnum)]
enum By {
    Tenant,
    Collection,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Sort {
    Load,
    Requests,
    Latency,
    Queueing,
    Refusals,
    Lag,
}

#[derive(Debug, Args)]
pub struct TopArguments {
    /// What each row stands for
    #[arg(long, default_value = "tenant")]
    by: By,
    /// List the highest values of this first
    #[arg(long, default_value = "load")]
    sort: Sort,
    /// Show only this tenant, or its collections
    #[arg(long)]
    tenant: Option<String>,
    /// The most rows
    #[arg(long, default_value_t = TopOptions::default().limit)]
    limit: usize,
    /// Print one report and exit, as with --json or without a terminal
    #[arg(long)]
    once: bool,
}

impl TopArguments {
    pub async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let by = match self.by {
            By::Tenant => Grouping::Tenant,
            By::Collection => Grouping::Collection,
        };
        let sort = match self.sort {
            Sort::Load => SortKey::Load,
            Sort::Requests => SortKey::Requests,
            Sort::Latency => SortKey::Latency,
            Sort::Queueing => SortKey::Queueing,
            Sort::Refusals => SortKey::Refusals,
            Sort::Lag => SortKey::Lag,
        };
        let options = TopOptions { by, sort, tenant: self.tenant, limit: self.limit };
        let mut report = client.report_top(&options).await?;
        if self.once || output.is_json() || !std::io::stdout().is_terminal() {
            return Ok(output.print(&report, format_report(&report))?);
        }
        loop {
            output.print(&report, format!("{CLEAR_SCREEN}{}", format_report(&report)))?;
            tokio::time::sleep(REFRESH_INTERVAL).await;
            report = client.report_top(&options).await?;
        }
    }
}

fn format_report(report: &TopReport) -> String {
    let header = [
        if report.by == Grouping::Tenant { "TENANT" } else { "COLLECTION" },
        "LOAD",
        "CORES",
        "WRITES/S",
        "WRITTEN/S",
        "READS/S",
        "READ/S",
        "LATENCY",
        "MAX",
        "QUEUEING",
        "REFUSALS/S",
        "LAG",
    ];
    let rows = report.rows.iter().map(|row| format_row(&row.name, row));
    let mut lines = vec![format_table(header, rows.chain([format_row("(all)", &report.total)]))];
    lines.extend(report.missing_nodes.iter().map(|(node, message)| {
        escape_control_characters(&format!("The share of node {node} is missing: {message}"))
    }));
    lines.join("\n")
}

fn format_row(name: &str, row: &TopRow) -> [String; 12] {
    let format_millis =
        |secs: Option<f32>| format_optional(secs.map(|it| format!("{:.1}ms", it * 1e3)));
    let format_rate = |rate: f32| format!("{rate:.*}", usize::from(rate > 0.0 && rate < 10.0));
    [
        name.into(),
        format!("{:.1}%", 100.0 * row.load_share),
        format!("{:.3}", row.load_cores),
        format_rate(row.writes_per_sec),
        format_bytes(row.written_bytes_per_sec as u64),
        format_rate(row.reads_per_sec),
        format_bytes(row.read_bytes_per_sec as u64),
        format_millis(row.latency_secs),
        format_millis(row.max_latency_secs),
        format_millis(row.queue_secs),
        format_rate(row.refusals_per_sec),
        format!("{:.1}s", row.lag_secs),
    ]
}
