//! The output directory of a run, and its report files.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use jovial_bench::Report;
use tempfile::TempDir;

use crate::output::Output;

/// Holds histories, measurements and logs. A temporary one is deleted unless it is kept.
pub struct OutputDirectory {
    path: PathBuf,
    temporary: Option<TempDir>,
}

impl OutputDirectory {
    /// Uses `path`, which must be new or empty, or else a temporary directory in `work_directory`.
    pub fn create(path: Option<PathBuf>, work_directory: &Path) -> Result<Self> {
        let Some(path) = path else {
            let temporary = TempDir::with_prefix_in("jovial-bench-", work_directory)
                .with_context(|| format!("cannot write to {}", work_directory.display()))?;
            return Ok(Self { path: temporary.path().into(), temporary: Some(temporary) });
        };
        let entries = std::fs::create_dir_all(&path).and_then(|()| path.read_dir());
        let mut entries = entries.with_context(|| format!("cannot create {}", path.display()))?;
        ensure!(entries.next().is_none(), "the output directory {} is not empty", path.display());
        Ok(Self { path: path.canonicalize()?, temporary: None })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn keep(&mut self) {
        if let Some(temporary) = self.temporary.take() {
            eprintln!("the histories and logs are kept in {}", temporary.keep().display());
        }
    }

    pub fn keep_on_error<T>(&mut self, result: Result<T>) -> Result<T> {
        result.inspect_err(|_| self.keep())
    }
}

#[derive(Debug, Args)]
pub struct ReportFiles {
    /// Write the report as JSON
    #[arg(long, value_name = "OUT.json")]
    report: Option<PathBuf>,
    /// Write the report as a page with charts of the timeline
    #[arg(long, value_name = "OUT.html")]
    html: Option<PathBuf>,
}

impl ReportFiles {
    /// Fails before a run, and not after it, if a report has no directory to go to.
    pub fn check_paths(&self) -> Result<()> {
        for path in self.report.iter().chain(&self.html) {
            let has_parent = std::path::absolute(path)?.parent().is_some_and(Path::is_dir);
            ensure!(
                has_parent && !path.is_dir(),
                "cannot write {}: expected a file in an existing directory",
                path.display()
            );
        }
        Ok(())
    }

    /// Prints and writes `report`. Fails unless its run is verified.
    pub fn publish(&self, report: &Report, output: Output) -> Result<()> {
        let write = |path: &Path, text: String| {
            std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
        };
        let printed = output.print(report, report);
        if let Some(path) = &self.report {
            write(path, serde_json::to_string_pretty(report)? + "\n")?;
        }
        if let Some(path) = &self.html {
            write(path, report.render_html())?;
        }
        printed?;
        report.ensure_verified()
    }
}
