//! Commands that copy data: `backup`, `restore`, `import`, `export` and `checksum`.

use std::fs::Permissions;
use std::ops::ControlFlow;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use jovial_backup::{
    Backup, BackupLocation, BackupSummary, ContinuousBackup, ContinuousOptions, Progress, Scope,
    Uncovered, compute_collection_checksum, compute_file_checksum, create_backup,
    export_collection, import_file, restore_backup, run_continuous_backup,
};
use jovial_client::{Client, Error, ErrorKind, Lease, ReadTime, Timestamp};
use jovial_services::CancellationToken;
use serde_json::json;
use tempfile::TempDir;

use super::client::{
    apply_history_version, build_lease_options, connect_and_run, parse_timestamp,
    resolve_collections_at, run_with_client,
};
use crate::options::GlobalOptions;
use crate::output::{Output, escape_control_characters};
use crate::runtime::{block_on, block_on_with_worker, catch_server_signals, catch_stop_signals};

/// Short, because the next restore waits until this one's lease has ended.
const RESTORE_LEASE_DURATION: Duration = Duration::from_secs(4);

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Write the store or one tenant to a directory or to S3, at one timestamp or continuously
    Backup(BackupArguments),
    /// Check a backup, write it to the store and check the result. Repeat it to resume
    Restore(RestoreArguments),
    /// Add the rows of a file to a table, exactly once. Repeat it to resume
    Import(ImportArguments),
    /// Write a collection at one timestamp to a file. Repeat it to resume
    Export(ExportArguments),
    /// Print the checksum of collections at one timestamp, or of a file of rows
    Checksum(ChecksumArguments),
}

#[derive(Debug, Args)]
pub struct BackupArguments {
    /// An empty or missing directory, s3://BUCKET/PREFIX, or a continuous backup to resume
    directory: PathBuf,
    /// Only this tenant
    #[arg(long)]
    tenant: Option<String>,
    /// Keep adding updates until stopped, and print each upper as it becomes durable
    #[arg(long)]
    continuous: bool,
    /// Delete what is not needed to restore this far back [default: keep everything]
    #[arg(long, value_name = "DURATION", requires = "continuous")]
    retention: Option<humantime::Duration>,
    /// How long the store keeps its history while the backup is down or behind [default: 10m]
    #[arg(long, value_name = "DURATION", requires = "continuous")]
    max_hold: Option<humantime::Duration>,
}

#[derive(Debug, Args)]
pub struct RestoreArguments {
    /// The backup: a directory, or s3://BUCKET/PREFIX
    directory: PathBuf,
    /// Restore this timestamp of a continuous backup [default: the latest]
    #[arg(long, value_name = "TIMESTAMP", value_parser = parse_timestamp)]
    at: Option<Timestamp>,
    /// Only this tenant
    #[arg(long, group = "scope")]
    tenant: Option<String>,
    /// Only this collection
    #[arg(long, value_name = "TENANT/NAME", group = "scope")]
    collection: Option<String>,
    /// Restore the tenant under this name, or the collection as this TENANT/NAME
    #[arg(long = "as", value_name = "NEW", requires = "scope")]
    new_name: Option<String>,
    /// Take the store's tenant of this name for the backup's, although nothing shows that it is. Repeatable
    #[arg(long = "accept-tenant", value_name = "TENANT")]
    accepted_tenants: Vec<String>,
    /// Only check the backup's files, without a store
    #[arg(long)]
    verify_only: bool,
}

#[derive(Debug, Args)]
#[command(after_help = r#"Each line is a row. `count` defaults to 1, and -1 retracts a row:
  {"key": "1001", "value": "paid", "count": 1}"#)]
pub struct ImportArguments {
    /// The table, which is created if it does not exist
    #[arg(value_name = "TENANT/NAME")]
    name: String,
    /// The rows, as JSON Lines
    file: PathBuf,
    /// Tells imports of the same rows apart. Give a new label to add them a second time
    #[arg(long, default_value = "", hide_default_value = true)]
    label: String,
}

#[derive(Debug, Args)]
pub struct ExportArguments {
    #[arg(value_name = "TENANT/NAME")]
    name: String,
    /// The new file, in the format of `jovial import`
    file: PathBuf,
    #[command(flatten)]
    time: TimeArgument,
}

#[derive(Debug, Args)]
pub struct ChecksumArguments {
    #[arg(value_name = "TENANT/NAME", required_unless_present = "file")]
    names: Vec<String>,
    /// Use a file in the format of `jovial import` instead of the store
    #[arg(long, conflicts_with_all = ["names", "at"])]
    file: Option<PathBuf>,
    #[command(flatten)]
    time: TimeArgument,
}

#[derive(Debug, Args)]
struct TimeArgument {
    /// Read at this timestamp [default: at or above every acknowledged commit]
    #[arg(long, value_name = "TIMESTAMP", value_parser = parse_timestamp)]
    at: Option<Timestamp>,
    /// The history version of that timestamp, as in `jovial read`
    #[arg(long, value_name = "VERSION", requires = "at")]
    history_version: Option<u64>,
}

impl TimeArgument {
    fn get_read_time(&self) -> ReadTime {
        self.at.map_or(ReadTime::Latest, ReadTime::At)
    }
}

impl Command {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let output = options.output();
        match self {
            Self::Backup(it) => {
                run_with_client(options, async |client| it.run(client, output).await)
            }
            Self::Restore(arguments) => arguments.run(options),
            Self::Import(it) => {
                run_with_client(options, async |client| it.run(client, output).await)
            }
            Self::Export(it) => {
                run_with_client(options, async |client| it.run(client, output).await)
            }
            Self::Checksum(ChecksumArguments { file: Some(path), .. }) => {
                let contents = block_on(compute_file_checksum(&path))?;
                Ok(output.print(&contents, contents)?)
            }
            Self::Checksum(it) => {
                run_with_client(options, async |client| it.run(client, output).await)
            }
        }
    }
}

fn print_summary(output: Output, verb: &str, backup: &Backup) -> Result<()> {
    let summary = backup.summarize();
    let BackupSummary { timestamp, collection_count, view_count, row_count, byte_count } = summary;
    let text = format!(
        "{verb} {collection_count} collections, {view_count} views and {row_count} rows ({}) \
         as of {timestamp}",
        bytesize::ByteSize(byte_count)
    );
    Ok(output.print(&summary, text)?)
}

impl BackupArguments {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        if self.continuous || BackupLocation::is_url(&self.directory) {
            return self.write_segments(client, output).await;
        }
        let lease = client.open_lease(build_lease_options("backup")).await?;
        let backup = create_backup(&lease, &self.directory, self.tenant.as_deref()).await?;
        print_summary(output, "backed up", &backup)
    }

    async fn write_segments(self, client: &Client, output: Output) -> Result<()> {
        let location = BackupLocation::create(&self.directory).await?;
        let defaults = ContinuousOptions::default();
        let options = ContinuousOptions {
            tenant: self.tenant,
            retention: self.retention.map(Into::into),
            max_hold: self.max_hold.map_or(defaults.max_hold, Into::into),
            is_single: !self.continuous,
            ..defaults
        };
        let shutdown = CancellationToken::new();
        if self.continuous {
            let (signal, guard) = (catch_server_signals()?, shutdown.clone().drop_guard());
            tokio::spawn(async move {
                signal.await;
                drop(guard);
            });
        }
        let print_upper = |progress: Progress| {
            let mut text = format!("backed up below {}", progress.upper);
            for Uncovered { start, end, cause, .. } in &progress.uncovered {
                let cause = escape_control_characters(cause);
                text += &format!("\n  except from {start} to {end}, because {cause}");
            }
            output.print(&progress, text)?;
            Ok(ControlFlow::Continue(()))
        };
        run_continuous_backup(client, &location, &options, &shutdown, print_upper).await
    }
}

async fn open_restore_lease(client: &Client) -> Result<Lease> {
    let mut lease_options = build_lease_options("restore");
    lease_options.duration = RESTORE_LEASE_DURATION;
    Ok(client.open_lease(lease_options).await?)
}

impl RestoreArguments {
    /// Also returns the temporary directory of a backup that is extracted from a continuous one.
    async fn open_backup(&self, scope: Scope<'_>) -> Result<(Backup, Option<TempDir>)> {
        if let Some(continuous) = ContinuousBackup::find(&self.directory).await? {
            let mut builder = tempfile::Builder::new();
            let directory = builder
                .prefix("jovial-restore-")
                .permissions(Permissions::from_mode(0o700))
                .tempdir();
            let directory = directory.context("cannot create a directory under TMPDIR")?;
            let backup = continuous.extract_backup(self.at, scope, directory.path()).await?;
            if self.at.is_none() && !self.verify_only {
                // A backup that is still running will have a later one by then.
                let timestamp = backup.summarize().timestamp;
                tracing::info!("to resume this restore, repeat it with `--at {timestamp}`");
            }
            return Ok((backup, Some(directory)));
        }
        let backup = Backup::open(&self.directory).await?;
        let timestamp = backup.summarize().timestamp;
        if let Some(at) = self.at.filter(|at| *at != timestamp) {
            let kind = if at < timestamp { ErrorKind::Compacted } else { ErrorKind::Invalid };
            let message = format!(
                "the backup is not continuous, and has one timestamp: timestamp={at}, backup_timestamp={timestamp}"
            );
            return Err(Error::new(kind, message).into());
        }
        Ok((backup, None))
    }

    /// A signal ends it through the destructor that deletes the extracted rows.
    fn run(self, options: &GlobalOptions) -> Result<()> {
        block_on_with_worker(async {
            let stop = catch_stop_signals()?;
            tokio::select! {
                result = Box::pin(self.restore(options)) => result,
                () = stop => {
                    let message = "the restore was stopped by a signal. Repeat it to resume";
                    Err(Error::new(ErrorKind::Indeterminate, message).into())
                }
            }
        })
    }

    async fn restore(&self, options: &GlobalOptions) -> Result<()> {
        let scope = self.tenant.as_deref().map(Scope::Tenant);
        let scope =
            scope.or(self.collection.as_deref().map(Scope::Collection)).unwrap_or(Scope::Store);
        let (mut backup, _directory) = self.open_backup(scope).await?;
        let new_name = self.new_name.as_deref();
        match scope {
            Scope::Store => {}
            Scope::Tenant(name) => backup.select_tenant(name, new_name.unwrap_or(name))?,
            Scope::Collection(name) => backup.select_collection(name, new_name.unwrap_or(name))?,
        }
        self.accepted_tenants.iter().try_for_each(|tenant| backup.accept_tenant(tenant))?;
        backup.verify_rows().await?;
        if self.verify_only {
            return print_summary(options.output(), "verified", &backup);
        }
        connect_and_run(options, async |client| {
            restore_backup(&open_restore_lease(client).await?, &backup).await
        })
        .await?;
        print_summary(options.output(), "restored and verified", &backup)
    }
}

impl ImportArguments {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let lease = client.open_lease(build_lease_options("import")).await?;
        let summary = import_file(&lease, &self.name, &self.file, &self.label).await?;
        let text = format!(
            "imported {}, complete at {} ({} rows were imported before)",
            summary.contents, summary.timestamp, summary.skipped_row_count
        );
        Ok(output.print(&summary, text)?)
    }
}

impl ExportArguments {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let collection =
            resolve_collections_at(client, &[self.name], self.time.at, self.time.history_version)
                .await?
                .remove(0);
        let lease = client.open_lease(build_lease_options("export")).await?;
        let time = self.time.get_read_time();
        let summary =
            export_collection(&lease, &collection, &self.file, time, self.time.history_version)
                .await?;
        let text = format!("exported {} as of {}", summary.contents, summary.timestamp);
        Ok(output.print(&summary, text)?)
    }
}

impl ChecksumArguments {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let TimeArgument { at, history_version } = self.time;
        let collections = resolve_collections_at(client, &self.names, at, history_version).await?;
        let collections = apply_history_version(client, collections, history_version).await?;
        let lease = client.open_lease(build_lease_options("checksum")).await?;
        let (timestamp, _hold) =
            lease.hold_timestamp(&collections, self.time.get_read_time()).await?;
        for collection in &collections {
            let time = ReadTime::At(timestamp);
            let (_, contents) = compute_collection_checksum(client, collection, time, None).await?;
            let record = json!({
                "name": collection.name(),
                "timestamp": timestamp,
                "row_count": contents.row_count,
                "checksum": contents.checksum,
            });
            let name = escape_control_characters(collection.name());
            output.print(&record, format_args!("{name}: {contents} as of {timestamp}"))?;
        }
        Ok(())
    }
}
