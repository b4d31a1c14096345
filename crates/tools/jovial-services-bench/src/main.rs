//! The `jovial-services-bench` command.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{Parser, Subcommand};
use jovial_services_bench::{api, replicas, restarts, transfers, views};
use serde::Serialize;

/// Starts a temporary store with its services, runs one scenario, and prints a JSON report.
#[derive(Parser)]
struct Arguments {
    /// The `jovial` binary [default: the one beside this binary]
    #[arg(long, global = true)]
    jovial: Option<PathBuf>,
    #[command(subcommand)]
    scenario: Scenario,
}

#[derive(Subcommand)]
enum Scenario {
    /// Maintain views under load, while workers are replaced or a controller fails
    Views(views::Options),
    /// Transfer among a few accounts, while sessions and store nodes are killed
    Transfers(transfers::Options),
    /// Time the library, gRPC, HTTP, Python or the command on small and large inputs
    Api(api::Options),
    /// Time the restarts of a worker, a session and the store
    Restarts(restarts::Options),
    /// Time the stalls of a large view while workers are killed, frozen or drained, and it is replaced
    Replicas(replicas::Options),
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let Arguments { jovial, scenario } = Arguments::parse();
    let jovial = jovial.unwrap_or(std::env::current_exe()?.with_file_name("jovial"));
    match scenario {
        Scenario::Views(options) => {
            let report = views::run_scenario(&jovial, &options).await?;
            print_report(&report, &report.violations)
        }
        Scenario::Transfers(options) => {
            let report = transfers::run_scenario(&jovial, &options).await?;
            print_report(&report, &report.violations)
        }
        Scenario::Restarts(options) => {
            print_report(&restarts::run_scenario(&jovial, &options).await?, &[])
        }
        Scenario::Replicas(options) => {
            print_report(&replicas::run_scenario(&jovial, &options).await?, &[])
        }
        Scenario::Api(options) => print_report(&api::run_scenario(&jovial, &options).await?, &[]),
    }
}

fn print_report(report: &impl Serialize, violations: &[String]) -> Result<()> {
    println!("{}", serde_json::to_string_pretty(report)?);
    ensure!(violations.is_empty(), "the run has violations: count={}", violations.len());
    Ok(())
}
