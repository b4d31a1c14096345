//! `jovial demo`.

use anyhow::Result;
use clap::Args;
use jovial_bench::{RunOptions, Workload};

use super::demo_view::show_view_failover;
use super::files::{OutputDirectory, ReportFiles};
use super::run_and_report;
use crate::options::GlobalOptions;

const WORKLOAD: &str = include_str!("demo.toml");
const VIEW_INTRODUCTION: &str = "\
Part 1: a worker maintains the view cafe/revenue, the sum of the table cafe/sales, on 3 store nodes.
Its compute cluster has a controller and a standby, each with a lease of 3 s.";
const LOAD_INTRODUCTION: &str = "\
Part 2: a load on 3 store nodes from 2 sessions, 2 controllers and 4 workers, each its own process.
  - At 2 s, SIGSTOP pauses a controller. A successor takes the next epoch when its lease ends.
  - At 5 s, SIGKILL stops the busiest store node, and commits move to the other two.
  - At 24 s, the paused controller wakes. Its holds are gone, and its calls are refused.
Every operation is recorded, and then checked against the store's promises.
";

#[derive(Debug, Args)]
pub struct DemoArguments {
    #[command(flatten)]
    reports: ReportFiles,
}

impl DemoArguments {
    pub async fn run(self, options: &GlobalOptions) -> Result<()> {
        self.reports.check_paths()?;
        eprintln!("{VIEW_INTRODUCTION}");
        show_view_failover().await?;
        eprintln!("{LOAD_INTRODUCTION}");
        let run_options = RunOptions::new(std::env::current_exe()?, std::env::temp_dir());
        let mut directory = OutputDirectory::create(None, &run_options.work_directory)?;
        let report =
            run_and_report(&Workload::parse(WORKLOAD, &[])?, &run_options, &mut directory).await?;
        self.reports.publish(&report, options.output())
    }
}
