//! Commands that run workloads: `bench` and `demo`.

mod demo;
mod demo_view;
mod files;
mod peak;

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use clap::{Args, Subcommand};
use jovial_bench::{Part, Report, RunOptions, Workload};

use self::files::{OutputDirectory, ReportFiles};
use crate::options::GlobalOptions;
use crate::runtime;

/// The threads of the launcher, beside those of its proxies.
const LAUNCHER_THREAD_COUNT: usize = 2;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Run a workload on real processes, check its history and report its figures
    Bench(Box<BenchArguments>),
    /// Start a temporary cluster, pause a controller, kill a store node and check the history
    Demo(demo::DemoArguments),
}

#[derive(Debug, Args)]
#[command(subcommand_negates_reqs = true)]
pub struct BenchArguments {
    #[command(subcommand)]
    command: Option<BenchCommand>,
    #[command(flatten)]
    workload: WorkloadArguments,
    #[command(flatten)]
    reports: ReportFiles,
    /// Keep the histories, measurements and logs in this new or empty directory
    #[arg(long, value_name = "DIR")]
    output_dir: Option<PathBuf>,
    /// Run only this share of the clients, and leave the report to `jovial bench merge`
    #[arg(long, value_name = "I/N", requires = "start_at")]
    part: Option<Part>,
    /// When the warm-up starts: seconds since the Unix epoch, or UTC as in 2030-01-31T12:00:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    start_at: Option<SystemTime>,
    /// Send this part's files to the `jovial bench merge --listen` at this address
    #[arg(long, value_name = "HOST:PORT", requires = "part")]
    send_to: Option<String>,
}

#[derive(Debug, Args)]
struct WorkloadArguments {
    /// The workload, such as workloads/brief.toml
    #[arg(required = true)]
    file: Option<PathBuf>,
    /// Override a dotted key, as in transactions.table_writes_per_sec=20000 (repeatable)
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Where temporary files and the store's data go; it should be on a real disk
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    work_dir: PathBuf,
    /// The credential of the relays of topology.relays, if --store uses TLS
    #[arg(long, value_name = "DIR")]
    relay_tls_dir: Option<PathBuf>,
}

#[derive(Debug, Subcommand)]
enum BenchCommand {
    /// Check and report a run from the output directories of all its parts
    Merge(MergeArguments),
    /// Search for the highest rate of table writes that the store sustains
    Peak(peak::PeakArguments),
    /// Run one client of a workload; `jovial bench` starts these
    #[command(hide = true)]
    Process { socket: PathBuf },
}

#[derive(Debug, Args)]
struct MergeArguments {
    /// The output directory of each part
    #[arg(value_name = "DIR", required_unless_present = "listen", conflicts_with = "listen")]
    directories: Vec<PathBuf>,
    /// Receive the parts at this address instead; with TLS, this takes a `store` credential
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// Keep the received parts in this new or empty directory
    #[arg(long, value_name = "DIR", requires = "listen")]
    output_dir: Option<PathBuf>,
    #[command(flatten)]
    reports: ReportFiles,
}

fn parse_time(text: &str) -> Result<SystemTime, &'static str> {
    let since_epoch = text.parse().ok().and_then(|secs| Duration::try_from_secs_f64(secs).ok());
    let time = since_epoch.and_then(|duration| SystemTime::UNIX_EPOCH.checked_add(duration));
    time.or_else(|| humantime::parse_rfc3339_weak(text).ok())
        .ok_or("expected seconds since the Unix epoch, or UTC as in 2030-01-31T12:00:00Z")
}

impl Command {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let mut arguments = match self {
            Self::Demo(arguments) => return run_until_signal(arguments.run(options)),
            Self::Bench(arguments) => arguments,
        };
        match arguments.command.take() {
            None => run_until_signal(arguments.run(options)),
            Some(BenchCommand::Merge(arguments)) => run_until_signal(arguments.run(options)),
            Some(BenchCommand::Peak(arguments)) => run_until_signal(arguments.run(options)),
            Some(BenchCommand::Process { socket }) => runtime::block_on(async {
                let (config, stop) = (options.client_config()?, runtime::catch_stop_signals()?);
                jovial_bench::run_client_process(&socket, config, stop).await
            }),
        }
    }
}

/// Runs `future`. SIGINT or SIGTERM cancels it, which kills its processes and deletes their data.
fn run_until_signal(future: impl Future<Output = Result<()>>) -> Result<()> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(LAUNCHER_THREAD_COUNT).enable_all().build()?;
    let result = runtime.block_on(async {
        let stop = runtime::catch_stop_signals()?;
        tokio::select! {
            biased;
            () = stop => bail!("interrupted by a signal"),
            result = future => result,
        }
    });
    runtime.shutdown_background();
    result
}

impl WorkloadArguments {
    fn load_workload(&self) -> Result<Workload> {
        Workload::load(self.file.as_ref().context("no workload file was given")?, &self.overrides)
    }

    fn build_run_options(&self, options: &GlobalOptions) -> Result<RunOptions> {
        let store = (!options.store.is_empty()).then(|| options.client_config()).transpose()?;
        Ok(RunOptions {
            store,
            relay_credential: self.relay_tls_dir.clone(),
            ..RunOptions::new(std::env::current_exe()?, self.work_dir.clone())
        })
    }
}

impl BenchArguments {
    async fn run(self, options: &GlobalOptions) -> Result<()> {
        let workload = self.workload.load_workload()?;
        let (part, start_at) = (self.part.unwrap_or_default(), self.start_at);
        let run_options =
            RunOptions { part, start_at, ..self.workload.build_run_options(options)? };
        run_options.validate(&workload)?;
        self.reports.check_paths()?;
        let mut output_directory = self.output_dir;
        if self.part.is_some() && self.send_to.is_none() {
            output_directory.get_or_insert_with(|| format!("bench-part-{}", part.number).into());
        }
        let mut directory = OutputDirectory::create(output_directory, &run_options.work_directory)?;
        if self.part.is_none() {
            let report = run_and_report(&workload, &run_options, &mut directory).await?;
            return self.reports.publish(&report, options.output());
        }
        let path = directory.path().to_owned();
        directory.keep_on_error(jovial_bench::run_part(&workload, &run_options, &path).await)?;
        let Some(address) = self.send_to else {
            let record = serde_json::json!({"part": part.number, "directory": path});
            let text = format!("part {} is in {}", part.number, path.display());
            return Ok(options.output().print(&record, text)?);
        };
        let security = options.client_config()?.security;
        directory.keep_on_error(jovial_bench::send_part(&path, &address, &security).await)
    }
}

impl MergeArguments {
    async fn run(self, options: &GlobalOptions) -> Result<()> {
        self.reports.check_paths()?;
        let Some(address) = self.listen else {
            return self.reports.publish(&build_report(self.directories).await?, options.output());
        };
        let security = options.client_config()?.security;
        let listener = security.listen(&address).await?;
        let mut directory = OutputDirectory::create(self.output_dir, &std::env::temp_dir())?;
        eprintln!("waiting for parts at {}", listener.local_addr()?);
        let directories =
            jovial_bench::receive_parts(listener, &security, directory.path()).await?;
        let report = directory.keep_on_error(build_report(directories).await)?;
        directory.keep_on_error(self.reports.publish(&report, options.output()))
    }
}

/// Runs a whole workload. Keeps `directory` if the run fails or is not verified.
async fn run_and_report(
    workload: &Workload,
    options: &RunOptions,
    directory: &mut OutputDirectory,
) -> Result<Report> {
    let path = directory.path().to_owned();
    directory.keep_on_error(jovial_bench::run_part(workload, options, &path).await)?;
    let report = directory.keep_on_error(build_report(vec![path]).await)?;
    if report.ensure_verified().is_err() {
        directory.keep();
    }
    Ok(report)
}

async fn build_report(directories: Vec<PathBuf>) -> Result<Report> {
    eprintln!("checking the history");
    tokio::task::spawn_blocking(move || Report::build(&directories)).await?
}
