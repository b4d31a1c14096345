//! Replicates a PostgreSQL publication into a tenant's tables.
//! `docs/postgres.md` describes its use.
//!
//! Each upstream transaction becomes one transaction of a named ordered stream, whose token is its
//! position in PostgreSQL's log. The tables always equal the publication at that position, because:
//!
//! - The log is continued only after the position's own transaction was decoded again (`position`).
//! - A transaction is submitted only once the catalog is known not to have changed before it (`catalog`).
//! - Whatever the log cannot express replaces the tables with a snapshot, in one transaction (`snapshot`).
//! - What neither can replicate exactly is refused (`schema`).

mod catalog;
mod changes;
mod claims;
mod messages;
mod origin;
mod position;
mod schema;
mod session;
mod snapshot;

use std::convert::Infallible;
use std::time::Duration;

use jovial_client::{
    Client, Error, ErrorKind, Lease, LeaseOptions, OrderedStream, OwnerKind, StreamOptions,
};

use crate::origin::Origin;

const LEASE_DURATION: Duration = Duration::from_secs(3);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
/// PostgreSQL truncates a longer name.
const MAX_IDENTIFIER_BYTES: usize = 63;

/// What to replicate, and where to.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Table SCHEMA.TABLE becomes TENANT/SCHEMA.TABLE
    #[arg(long)]
    pub tenant: String,
    /// The publication's exact name, without quotes
    #[arg(long)]
    pub publication: String,
    /// The replication slot, which the replicator creates and replaces. Each publication that is
    /// replicated from one server needs its own
    #[arg(long, default_value = "jovial")]
    pub slot: String,
    /// A loopback address, or the directory of a Unix socket
    #[arg(long, env = "PGHOST", default_value = "127.0.0.1")]
    pub host: String,
    #[arg(long, env = "PGPORT", default_value_t = 5432)]
    pub port: u16,
    #[arg(long, env = "PGUSER", default_value = "postgres")]
    pub user: String,
    #[arg(long, env = "PGPASSWORD", default_value = "", hide_env_values = true)]
    pub password: String,
    #[arg(long, env = "PGDATABASE", default_value = "postgres")]
    pub database: String,
}

impl Options {
    fn get_stream_name(&self, slot: &str) -> String {
        format!("{}/slot-{slot}", self.tenant)
    }

    async fn open_stream(
        &self,
        lease: &Lease,
        accepts_loss: bool,
    ) -> jovial_client::Result<OrderedStream> {
        let name = Some(self.get_stream_name(&self.slot));
        lease.open_stream(StreamOptions { name, accepts_loss, ..StreamOptions::default() }).await
    }
}

/// Why the log cannot continue the tables.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct SnapshotNeeded(String);

/// Fails with [`SnapshotNeeded`] unless `is_continuable`.
fn require_continuation(
    is_continuable: bool,
    cause: impl FnOnce() -> String,
) -> anyhow::Result<()> {
    if is_continuable { Ok(()) } else { Err(SnapshotNeeded(cause()).into()) }
}

/// Returns an error that ends the replicator, because only an operator can cure it.
fn build_refusal(message: String) -> anyhow::Error {
    Error::invalid(message).into()
}

fn get_error_kind(error: &anyhow::Error) -> Option<ErrorKind> {
    error.downcast_ref::<Error>().map(|error| error.kind)
}

/// Returns whether following the log from the same position would end in `error` again.
fn needs_snapshot(error: &anyhow::Error) -> bool {
    use ErrorKind::{Compacted, Fenced, Invalid, NotFound};
    error.is::<SnapshotNeeded>()
        || matches!(get_error_kind(error), Some(Compacted | Fenced | Invalid | NotFound))
}

/// Replicates for as long as it leads the election of its slot, and otherwise stands by. Returns only
/// an error that no retry can cure.
pub async fn run_replicator(client: &Client, options: &Options) -> anyhow::Result<()> {
    let is_slot_byte = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_');
    anyhow::ensure!(
        (1..=MAX_IDENTIFIER_BYTES).contains(&options.slot.len())
            && options.slot.bytes().all(is_slot_byte),
        "a slot's name has 1 to {MAX_IDENTIFIER_BYTES} lower-case letters, digits and underscores: slot={:?}",
        options.slot
    );
    session::check_host(options)?;
    let mut lease_options = LeaseOptions::new(OwnerKind::Client, "postgres-replicator");
    lease_options.duration = LEASE_DURATION;
    loop {
        let Err(error) = run_term(client, lease_options.clone(), options).await;
        if matches!(get_error_kind(&error), Some(ErrorKind::Invalid | ErrorKind::Denied)) {
            return Err(error);
        }
        eprintln!("starting again after an error: {error:#}");
        let retry_after = error.downcast_ref::<Error>().and_then(|error| error.retry_after);
        tokio::time::sleep(retry_after.unwrap_or_default().clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY))
            .await;
    }
}

/// Campaigns, replicates until an error, and then lets another replicator lead.
async fn run_term(
    client: &Client,
    lease_options: LeaseOptions,
    options: &Options,
) -> anyhow::Result<Infallible> {
    let lease = client.open_lease(lease_options).await?;
    let role = format!("tenant/{}/slot-{}", options.tenant, options.slot);
    let leadership = lease.open_election(&role).campaign().await?;
    let result = tokio::select! {
        biased;
        () = leadership.wait_until_ended() => Err(anyhow::anyhow!("the lease has ended")),
        result = replicate(&leadership, options) => result,
    };
    // If this fails, the lease expires.
    let _ = lease.with_timeout(LEASE_DURATION).request_close().await;
    result
}

async fn replicate(lease: &Lease, options: &Options) -> anyhow::Result<Infallible> {
    let mut origin = Origin::connect(lease, options).await?;
    loop {
        let Err(error) = changes::follow_log(&mut origin, lease, options).await;
        if !needs_snapshot(&error) {
            return Err(error);
        }
        eprintln!("a snapshot is needed: {error:#}");
        // This ends the previous sessions, which may have been cancelled within a query.
        origin = Origin::connect(lease, options).await?;
        snapshot::replace_tables(&mut origin, lease, options).await?;
    }
}
