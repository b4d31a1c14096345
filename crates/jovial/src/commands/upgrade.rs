//! `jovial upgrade`.

use anyhow::Result;
use clap::Subcommand;
use jovial_client::Client;
use jovial_client::diagnosis::UpgradeReport;
use jovial_types::ClusterVersion;
use serde_json::json;

use super::view::assign_view_outputs;
use crate::options::GlobalOptions;
use crate::output::{escape_control_characters, format_table};
use crate::runtime;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Show the version of the cluster and of every process, and what prevents the finalization
    Status,
    /// Switch to the new release's formats. The earlier release is refused from then on
    Finalize,
}

impl Command {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        runtime::block_on(async {
            let (client, output) =
                (Client::connect(options.client_config()?).await?, options.output());
            match self {
                Self::Status => {
                    let report = client.report_upgrade().await?;
                    output.print(&report, format_report(&report))?;
                }
                Self::Finalize => {
                    // An older cluster has no assignments, and is finalized to that version first.
                    if client.report_upgrade().await?.cluster_version >= ClusterVersion::OLDEST {
                        assign_view_outputs(&client).await?;
                    }
                    let version = client.finalize_upgrade().await?;
                    let text = format_args!("The cluster version is {version}.");
                    output.print(&json!({"cluster_version": version}), text)?;
                }
            }
            Ok(())
        })
    }
}

fn format_report(report: &UpgradeReport) -> String {
    let UpgradeReport { cluster_version, target_version, processes, obstacles } = report;
    let mut summary = format!("The cluster version is {cluster_version}. ");
    if target_version == cluster_version {
        summary += "No upgrade is in progress.";
    } else if obstacles.is_empty() {
        summary +=
            &format!("Every process supports {target_version}: run `jovial upgrade finalize`.");
    } else {
        summary += &format!("The upgrade to {target_version} cannot be finalized yet:");
        summary
            .extend(obstacles.iter().map(|it| format!("\n  - {}", escape_control_characters(it))));
    }
    let rows = processes.iter().map(|it| {
        let supported = it.max_cluster_version.map(|version| version.to_string());
        [Some(it.process.clone()), it.version.clone(), supported].map(|it| it.unwrap_or("-".into()))
    });
    format!("{summary}\n\n{}", format_table(["PROCESS", "RELEASE", "SUPPORTS"], rows))
}
