//! Replicates a PostgreSQL publication into a tenant's tables.
//! `docs/ordered-ingest.md` describes its use.
//!
//! Each upstream transaction becomes one transaction of a named ordered stream, whose token is the
//! position in PostgreSQL's log. So the tables always show a state that PostgreSQL had, and a
//! successor resumes exactly. Whatever the log cannot express, such as a change of a schema, is
//! handled by replacing the tables with a new snapshot, in one transaction.

mod changes;
mod schema;
mod snapshot;

use std::time::Duration;

use anyhow::Context;
use jovial_client::{
    Client, ErrorKind, Lease, LeaseOptions, OrderedStream, OwnerKind, StreamOptions,
};
use pgwire_replication::{Lsn, QueryRow, ReplicationClient, ReplicationConfig};

use crate::schema::Schema;

const LEASE_DURATION: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A retraction must have the text of its insertion, whatever the server's defaults have become. A
/// policy that would hide rows from a snapshot fails it instead, and compiling the queries of the
/// catalog would take longer than running them.
const SESSION_SETTINGS: &str = "-c TimeZone=UTC -c DateStyle=ISO -c IntervalStyle=postgres \
    -c extra_float_digits=3 -c bytea_output=hex -c search_path=pg_catalog -c row_security=off -c jit=off";

/// What to replicate, and where to.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Table SCHEMA.TABLE becomes TENANT/SCHEMA.TABLE
    #[arg(long)]
    pub tenant: String,
    #[arg(long)]
    pub publication: String,
    /// The replication slot, which the replicator creates and replaces
    #[arg(long, default_value = "jovial")]
    pub slot: String,
    /// A host name, or the directory of a Unix socket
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
    /// Opens a session that runs queries until it is started at `start_lsn`.
    async fn connect(&self, start_lsn: Lsn) -> anyhow::Result<ReplicationClient> {
        let Self { host, user, password, database, slot, publication, .. } = self;
        let config =
            ReplicationConfig::new(host, user, password, database, slot, publication.as_str())
                .with_port(self.port)
                .with_options(SESSION_SETTINGS)
                .with_start_lsn(start_lsn)
                .with_status_interval(Duration::from_secs(1));
        Ok(ReplicationClient::connect_gated(config).await?)
    }

    async fn open_stream(
        &self,
        lease: &Lease,
        accepts_loss: bool,
    ) -> jovial_client::Result<OrderedStream> {
        let name = Some(format!("{}/slot-{}", self.tenant, self.slot));
        lease.open_stream(StreamOptions { name, accepts_loss, ..StreamOptions::default() }).await
    }

    fn select_from_slot(&self, expression: &str) -> String {
        format!("SELECT {expression} FROM pg_replication_slots WHERE slot_name = '{}'", self.slot)
    }
}

/// The token of the stream: the end of the latest transaction, and the schema of its rows.
#[derive(Clone, Copy)]
struct Position {
    lsn: Lsn,
    schema_hash: u64,
}

impl Position {
    fn encode(self) -> jovial_client::Bytes {
        format!("{} {:x}", self.lsn, self.schema_hash).into()
    }

    fn decode(token: &[u8]) -> Option<Self> {
        let (lsn, hash) = str::from_utf8(token).ok()?.split_once(' ')?;
        Some(Self { lsn: Lsn::parse(lsn).ok()?, schema_hash: u64::from_str_radix(hash, 16).ok()? })
    }
}

fn get_text(row: &QueryRow, index: usize) -> anyhow::Result<&str> {
    let column = row.get(index).and_then(Option::as_ref);
    Ok(str::from_utf8(column.with_context(|| format!("column {index} of a result is null"))?)?)
}

/// Replicates for as long as it leads the election of its slot, and otherwise stands by. Returns only
/// an error that no retry can cure.
pub async fn run_replicator(client: &Client, options: &Options) -> anyhow::Result<()> {
    let is_slot_byte = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_');
    anyhow::ensure!(
        !options.slot.is_empty() && options.slot.bytes().all(is_slot_byte),
        "a slot's name has only lower-case letters, digits and underscores: slot={:?}",
        options.slot
    );
    let mut lease_options = LeaseOptions::new(OwnerKind::Client, "postgres-replicator");
    lease_options.duration = LEASE_DURATION;
    let role = format!("tenant/{}/slot-{}", options.tenant, options.slot);
    loop {
        let lead = async {
            let lease = client.open_lease(lease_options.clone()).await?;
            let leadership = lease.open_election(&role).campaign().await?;
            replicate(&leadership, options).await
        };
        let Err(error) = lead.await;
        let kind = error.downcast_ref::<jovial_client::Error>().map(|error| error.kind);
        if matches!(kind, Some(ErrorKind::Invalid | ErrorKind::Denied)) {
            return Err(error);
        }
        eprintln!("starting again after an error: {error:#}");
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

async fn replicate(lease: &Lease, options: &Options) -> anyhow::Result<std::convert::Infallible> {
    let mut session = options.connect(Lsn::ZERO).await?;
    // A predecessor that is paused or cut off still has the slot. The timeout is in milliseconds.
    let terminate = options.select_from_slot("pg_terminate_backend(active_pid, 5000)");
    let mut stream = match options.open_stream(lease, false).await {
        // The store had a forced recovery, so a snapshot follows.
        Err(error) if error.kind == ErrorKind::Compacted => None,
        result => Some(result?),
    };
    let mut schema = Schema::load(&mut session, lease.client(), options).await?;
    let mut position = stream.as_ref().and_then(|it| Position::decode(&it.position().token));
    position.take_if(|position| position.schema_hash != schema.hash);
    loop {
        session.simple_query(&terminate).await?;
        let Some((Position { lsn, .. }, stream)) = position.take().zip(stream.as_mut()) else {
            let copied = snapshot::copy_snapshot(&mut session, lease, options).await?;
            (stream, schema, position) = (Some(copied.0), copied.1, Some(copied.2));
            continue;
        };
        let get_slot_lsn = async |session: &mut ReplicationClient| {
            let query =
                options.select_from_slot("confirmed_flush_lsn") + " AND wal_status <> 'lost'";
            let rows = session.simple_query(&query).await?;
            anyhow::Ok(rows.first().and_then(|row| Lsn::parse(get_text(row, 0).ok()?).ok()))
        };
        // PostgreSQL would silently skip to the slot's position, as after a restore of the tables.
        if get_slot_lsn(&mut session).await?.is_none_or(|slot_lsn| slot_lsn > lsn) {
            eprintln!("slot {} no longer has the changes after {lsn}", options.slot);
            continue;
        }
        let mut changes = options.connect(lsn).await?;
        changes.start().await?;
        changes.wait_started().await?;
        let is_unchanged =
            get_slot_lsn(&mut session).await?.is_some_and(|slot_lsn| slot_lsn <= lsn);
        anyhow::ensure!(is_unchanged, "another process has advanced slot {}", options.slot);
        eprintln!("replicating from {lsn}");
        let cause = tokio::select! {
            cause = changes::apply_changes(changes, lease, stream, &schema, lsn) => cause?,
            result = schema.wait_for_change(&mut session, options) => {
                result?;
                anyhow::anyhow!("the publication or one of its tables has changed")
            }
        };
        eprintln!("a snapshot is needed: {cause}");
        // The poll may have been cancelled within a query.
        session = options.connect(Lsn::ZERO).await?;
    }
}
