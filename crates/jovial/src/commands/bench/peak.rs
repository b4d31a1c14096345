//! `jovial bench peak`.

use anyhow::{Context, Result, ensure};
use clap::Args;
use jovial_bench::{PeakSearch, Trial};

use super::files::OutputDirectory;
use super::{WorkloadArguments, run_and_report};
use crate::options::GlobalOptions;

#[derive(Debug, Args)]
pub struct PeakArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    /// A rate is sustained if no call fails and commit-to-visible p99 is under this
    #[arg(long, value_name = "MS", default_value_t = 100.0)]
    max_p99_ms: f64,
    /// Stop when a rate that is this many percent above the peak has failed
    #[arg(long, value_name = "PERCENT", default_value_t = 10, value_parser = clap::value_parser!(u8).range(1..=100))]
    precision: u8,
}

impl PeakArguments {
    /// Starts at the workload's own rate. Each trial has new processes and new collections.
    pub async fn run(self, options: &GlobalOptions) -> Result<()> {
        let mut workload = self.workload.load_workload()?;
        let run_options = self.workload.build_run_options(options)?;
        run_options.validate(&workload)?;
        let initial_rate = workload.transactions.table_writes_per_sec;
        ensure!(initial_rate >= 1.0, "transactions.table_writes_per_sec={initial_rate} is below 1");
        let mut search = PeakSearch::new(initial_rate, f64::from(self.precision) / 100.0);
        while let Some(rate) = search.choose_rate() {
            workload.transactions.table_writes_per_sec = rate.round();
            let mut directory = OutputDirectory::create(None, &run_options.work_directory)?;
            let report = run_and_report(&workload, &run_options, &mut directory).await?;
            report.ensure_verified()?;
            let trial = Trial::new(&report, self.max_p99_ms);
            search.record_result(rate, trial.is_sustained);
            options.output().print(&trial, trial)?;
        }
        let peak = search.get_peak().context("the store sustained none of the rates")?.round();
        let record = serde_json::json!({"peak_table_writes_per_sec": peak});
        Ok(options.output().print(&record, format!("peak: {peak} table writes/s"))?)
    }
}
