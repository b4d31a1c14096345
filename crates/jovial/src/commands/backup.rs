//! Commands that copy data: `backup`, `restore`, `import`, `export` and `checksum`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use jovial_backup::{
    Backup, BackupSummary, compute_collection_checksum, compute_file_checksum, create_backup,
    export_collection, import_file, restore_backup,
};
use jovial_client::{Client, Lease, ReadTime, Timestamp};
use serde_json::json;

use super::client::{
    apply_history_version, build_lease_options, parse_timestamp, resolve_collections_at,
    run_with_client,
};
use crate::options::GlobalOptions;
use crate::output::{Output, escape_control_characters};
use crate::runtime::block_on;

/// Short, because the next restore waits until this one's lease has ended.
const RESTORE_LEASE_DURATION: Duration = Duration::from_secs(4);

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Write the store or one tenant, at one timestamp, to a directory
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
    /// An empty or missing directory
    directory: PathBuf,
    /// Only this tenant
    #[arg(long)]
    tenant: Option<String>,
}

#[derive(Debug, Args)]
pub struct RestoreArguments {
    /// The backup
    directory: PathBuf,
    /// Only this tenant
    #[arg(long)]
    tenant: Option<String>,
    /// Restore the tenant under this name
    #[arg(long = "as", value_name = "TENANT", requires = "tenant")]
    new_name: Option<String>,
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
        let lease = client.open_lease(build_lease_options("backup")).await?;
        let backup = create_backup(&lease, &self.directory, self.tenant.as_deref()).await?;
        print_summary(output, "backed up", &backup)
    }
}

async fn open_restore_lease(client: &Client) -> Result<Lease> {
    let mut lease_options = build_lease_options("restore");
    lease_options.duration = RESTORE_LEASE_DURATION;
    Ok(client.open_lease(lease_options).await?)
}

impl RestoreArguments {
    fn run(self, options: &GlobalOptions) -> Result<()> {
        let backup = block_on(async {
            let mut backup = Backup::open(&self.directory).await?;
            if let Some(tenant) = &self.tenant {
                backup.select_tenant(tenant, self.new_name.as_ref().unwrap_or(tenant))?;
            }
            backup.verify_rows().await.map(|()| backup)
        })?;
        if self.verify_only {
            return print_summary(options.output(), "verified", &backup);
        }
        run_with_client(options, async |client| {
            restore_backup(&open_restore_lease(client).await?, &backup).await
        })?;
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
