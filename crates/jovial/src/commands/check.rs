//! The `check` command.

use std::path::PathBuf;

use clap::Subcommand;

use crate::options::GlobalOptions;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Check recorded histories against the promises. Exits non-zero on a violation.
    Check {
        /// The history files of all processes of one run, or directories that contain them.
        #[arg(required = true, value_name = "HISTORY")]
        paths: Vec<PathBuf>,
    },
}

impl Command {
    pub fn run(self, options: &GlobalOptions) -> anyhow::Result<()> {
        let Self::Check { paths } = self;
        let report = jovial_check::check_files(&paths)?;
        options.output().print(&report, &report)?;
        anyhow::ensure!(
            report.violation_count == 0,
            "the history violates the promises: violations={}",
            report.violation_count
        );
        Ok(())
    }
}
