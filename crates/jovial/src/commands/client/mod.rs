//! Commands that use and inspect a running store.

mod collection;
mod commit;
mod explain;
mod hold;
mod input;
mod operator;
mod read;
mod resumption;
mod savepoint;
mod status;
mod tenant;
mod top;

use clap::{Args, CommandFactory, Subcommand};
use jovial_client::{Client, Collection, Lease, LeaseOptions, OwnerKind, Timestamp};

use crate::options::GlobalOptions;
use crate::output::Output;

#[derive(Debug, Subcommand)]
pub enum Command {
    #[command(flatten)]
    Store(StoreCommand),
    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
}

/// The commands that connect to the store.
#[derive(Debug, Subcommand)]
pub enum StoreCommand {
    /// Show the store's health, and what needs attention
    Status(status::StatusArguments),
    /// Show the busiest tenants or collections, with their latency, queueing, refusals and lag
    Top(top::TopArguments),
    /// Say why a collection's upper and since are behind
    Explain(explain::ExplainArguments),
    /// Create, list, inspect and drop collections
    #[command(subcommand)]
    Collection(collection::Command),
    /// Commit one transaction per input line
    Commit(commit::CommitArguments),
    /// Print the contents of collections at one timestamp
    Read(read::ReadArguments),
    /// Split a collection into key ranges of about equal size, for parallel reads
    Split(read::SplitArguments),
    /// Stream the contents of collections, and then their updates
    Listen(read::ListenArguments),
    /// Stream the changes of collections' uppers and sinces
    Frontiers(read::FrontiersArguments),
    /// Take and list read holds
    #[command(subcommand)]
    Hold(hold::Command),
    /// Create, advance, list and drop named holds, which need no running process
    #[command(subcommand)]
    Savepoint(savepoint::Command),
    /// Win the election of a role, and then commit input lines under its epoch
    Elect(commit::ElectArguments),
    /// List and revoke leases
    #[command(subcommand)]
    Lease(operator::LeaseCommand),
    /// List tenants with their usage, set their quotas, and drop them
    #[command(subcommand)]
    Tenant(tenant::Command),
    /// Show recent elections, fences, moves and operators' actions
    Events(operator::EventsArguments),
}

impl Command {
    pub fn run(self, options: &GlobalOptions) -> anyhow::Result<()> {
        match self {
            Self::Store(command) => {
                run_with_client(options, async |client| command.run(client, options.output()).await)
            }
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(
                    shell,
                    &mut crate::Arguments::command(),
                    "jovial",
                    &mut script,
                );
                Ok(std::io::Write::write_all(&mut std::io::stdout(), &script)?)
            }
        }
    }
}

/// How long a command waits at its end to release its holds and its lease, which otherwise expire.
const CLEANUP_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);

/// Connects to the store, runs `command`, and releases what it leaves behind.
pub(super) fn run_with_client(
    options: &GlobalOptions,
    command: impl AsyncFnOnce(&Client) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    crate::runtime::block_on_with_worker(connect_and_run(options, command))
}

pub(super) async fn connect_and_run(
    options: &GlobalOptions,
    command: impl AsyncFnOnce(&Client) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let client = Client::connect(options.client_config()?).await?;
    let result = command(&client).await;
    client.with_timeout(CLEANUP_TIMEOUT).finish_cleanup().await;
    result
}

impl StoreCommand {
    fn is_read_only(&self) -> bool {
        matches!(
            self,
            Self::Status(_)
                | Self::Top(_)
                | Self::Explain(_)
                | Self::Collection(
                    collection::Command::List { .. } | collection::Command::Show { .. }
                )
                | Self::Read(_)
                | Self::Split(_)
                | Self::Listen(_)
                | Self::Frontiers(_)
                | Self::Hold(hold::Command::List { .. })
                | Self::Savepoint(savepoint::Command::List { .. })
                | Self::Lease(operator::LeaseCommand::List)
                | Self::Tenant(tenant::Command::List | tenant::Command::Show { .. })
                | Self::Events(_)
        )
    }

    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let output = if self.is_read_only() { output.for_read_only_command() } else { output };
        match self {
            Self::Status(command) => command.run(client, output).await,
            Self::Top(command) => command.run(client, output).await,
            Self::Explain(command) => command.run(client, output).await,
            Self::Collection(command) => command.run(client, output).await,
            Self::Commit(command) => command.run(client, output).await,
            Self::Read(command) => command.run(client, output).await,
            Self::Split(command) => command.run(client, output).await,
            Self::Listen(command) => command.run(client, output).await,
            Self::Frontiers(command) => command.run(client, output).await,
            Self::Hold(command) => command.run(client, output).await,
            Self::Savepoint(command) => command.run(client, output).await,
            Self::Elect(command) => command.run(client, output).await,
            Self::Lease(command) => command.run(client, output).await,
            Self::Tenant(command) => command.run(client, output).await,
            Self::Events(command) => command.run(client, output).await,
        }
    }
}

#[derive(Debug, Args)]
pub struct LeaseArguments {
    /// How long the lease outlasts this process: 500ms to 10s
    #[arg(long, value_name = "DURATION", default_value = "10s")]
    #[arg(value_parser = humantime::parse_duration)]
    lease: std::time::Duration,
}

impl LeaseArguments {
    async fn open_lease(
        &self,
        client: &Client,
        command_name: &str,
    ) -> jovial_client::Result<Lease> {
        let mut options = build_lease_options(command_name);
        options.duration = self.lease;
        client.open_lease(options).await
    }
}

pub(super) fn build_lease_options(command_name: &str) -> LeaseOptions {
    LeaseOptions::new(OwnerKind::Client, format!("jovial-{command_name}"))
}

/// Parses microseconds since the Unix epoch, or a UTC time such as `2027-01-07T15:00:00Z`.
pub(super) fn parse_timestamp(text: &str) -> Result<Timestamp, &'static str> {
    let parse_time =
        || humantime::parse_rfc3339(text).ok()?.duration_since(std::time::UNIX_EPOCH).ok();
    let timestamp =
        text.parse().ok().map(Timestamp).or_else(|| Some(Timestamp::MIN + parse_time()?));
    timestamp
        .ok_or("expected microseconds since the Unix epoch, or a time such as 2027-01-07T15:00:00Z")
}

fn format_bytes(byte_count: u64) -> String {
    bytesize::ByteSize(byte_count).to_string()
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".into(), |value| value.to_string())
}

/// Returns UTF-8 as it is, and anything else with escapes.
fn format_text(bytes: &[u8]) -> String {
    str::from_utf8(bytes).map_or_else(|_| bytes.escape_ascii().to_string(), str::to_owned)
}

/// Resolves `names` in order, and ignores repetitions.
async fn resolve_distinct(
    client: &Client,
    names: &[String],
) -> jovial_client::Result<Vec<Collection>> {
    client.resolve_collections(names).await.map(remove_duplicates)
}

/// At a given `timestamp`, a name may stand for a dropped collection that is held there.
pub async fn resolve_collections_at(
    client: &Client,
    names: &[String],
    timestamp: Option<Timestamp>,
    history_version: Option<u64>,
) -> jovial_client::Result<Vec<Collection>> {
    let Some(timestamp) = timestamp else { return client.resolve_collections(names).await };
    // Yields the live collections only if no predecessor of theirs can be selected.
    let resolve_live = async {
        let collections = client.resolve_collections(names).await.ok()?;
        let descriptions = client.describe_collections(&collections).await.ok()?;
        let collections =
            Vec::from_iter(collections.iter().map(|it| it.with_history_version(None)));
        let is_selected =
            collections.iter().zip(&descriptions).all(
                |(collection, state)| match history_version {
                    Some(version) => version == state.history_version,
                    None if timestamp < Timestamp::TIMELINE_START => true,
                    None => state.created_at.max(collection.get_name_since()) <= timestamp,
                },
            );
        is_selected.then_some(collections)
    };
    // The lookups are concurrent, since the partition that either one needs may be unavailable.
    tokio::select! {
        Some(collections) = resolve_live => Ok(collections),
        dropped = client.resolve_dropped_collections(names, timestamp, history_version.as_slice()) => {
            match dropped? {
                Some(collections) => Ok(collections),
                None => client.resolve_collections(names).await,
            }
        }
    }
}

/// Returns `collections` with the versions that `--history-version` stands for.
pub(super) async fn apply_history_version(
    client: &Client,
    collections: Vec<Collection>,
    history_version: Option<u64>,
) -> jovial_client::Result<Vec<Collection>> {
    match history_version {
        Some(version) => client.apply_history_version(&collections, version).await,
        None => Ok(collections),
    }
}

fn remove_duplicates(mut collections: Vec<Collection>) -> Vec<Collection> {
    let mut seen = std::collections::HashSet::new();
    collections.retain(|collection| seen.insert(collection.id()));
    collections
}
