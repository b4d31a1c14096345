//! One connection to PostgreSQL. It runs queries until it is started as a stream of changes.

use std::net::IpAddr;
use std::time::Duration;

use anyhow::Context;
use pgwire_replication::{
    Lsn, PgWireError, QueryRow, ReplicationClient, ReplicationConfig, ReplicationEvent,
};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::{Options, SnapshotNeeded, build_refusal};

/// For a login, and for a query that waits for no user's transaction and reads no user's table.
pub const QUERY_TIMEOUT: Duration = Duration::from_secs(20);
/// The server sends a keepalive after half of `wal_sender_timeout` without a status. So this interval
/// lies between that half and the whole, and a healthy stream is never silent.
const STATUS_INTERVAL: Duration = Duration::from_secs(20);
const WAL_SENDER_TIMEOUT: Duration = Duration::from_secs(30);
/// The messages that the library reads ahead. Each can be a row of any size.
const BUFFERED_MESSAGE_COUNT: usize = 256;

/// Replace the defaults of the server, the database and the role.
const SETTINGS: &[&str] = &[
    // A retraction must have the text of its insertion.
    "TimeZone=UTC",
    "DateStyle=ISO",
    "IntervalStyle=postgres",
    "extra_float_digits=3",
    "bytea_output=hex",
    // A row filter must parse as it was printed.
    "search_path=pg_catalog",
    "standard_conforming_strings=on",
    "array_nulls=on",
    "transform_null_equals=off",
    "quote_all_identifiers=off",
    // A policy that would hide rows from a snapshot fails it instead.
    "row_security=off",
    // Compiling the queries of the catalog would take longer than running them.
    "jit=off",
    r"default_transaction_isolation=read\ committed",
    "default_transaction_read_only=off",
    // A heartbeat must reach the log at once, whatever the standbys do.
    "synchronous_commit=local",
    // A snapshot takes as long as the store needs for it.
    "statement_timeout=0",
    "idle_in_transaction_session_timeout=0",
    "idle_session_timeout=0",
    // Creating a slot waits for the transactions that are open.
    "lock_timeout=10min",
];

/// `transaction_timeout` exists from version 17. `lc_monetary` decides what an amount means, so it
/// keeps the database's value, and a reload must not change it.
const SETUP_QUERY: &str = "
SELECT set_config(name, '0', false) FROM pg_settings WHERE name = 'transaction_timeout' UNION ALL
SELECT set_config('lc_monetary', current_setting('lc_monetary'), false)";
const IDENTITY_QUERY: &str = "
SELECT json_build_array(pg_backend_pid(), concat(pg_postmaster_start_time(), ' ', current_setting('lc_monetary')))";

const INVALID_PASSWORD: &str = "28P01";

pub struct Session {
    client: ReplicationClient,
    pub process_id: i32,
    /// Equal for two sessions if they have reached the same running server, and format values alike.
    pub server_identity: String,
}

pub fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

pub fn quote_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// Returns the code of an error that the server has sent.
pub fn get_sql_state(error: &anyhow::Error) -> Option<&str> {
    let PgWireError::Server(message) = error.downcast_ref()? else { return None };
    message.rsplit_once("(SQLSTATE ")?.1.strip_suffix(')')
}

pub fn get_text(rows: &[QueryRow], index: usize) -> anyhow::Result<&str> {
    let column = rows.first().and_then(|row| row.get(index)?.as_ref());
    Ok(str::from_utf8(column.with_context(|| format!("a result lacks column {index}"))?)?)
}

/// Refuses a server that is reached over a network, since the connection has no TLS.
pub fn check_host(Options { host, .. }: &Options) -> anyhow::Result<()> {
    let is_loopback = host.parse().is_ok_and(|it: IpAddr| it.to_canonical().is_loopback());
    if is_loopback || host == "localhost" || host.starts_with('/') {
        return Ok(());
    }
    Err(build_refusal(format!(
        "the connection to PostgreSQL has no TLS, so the host must be a loopback address, localhost or the directory of a Unix socket; run the replicator on the server's machine, or through a tunnel: host={host:?}"
    )))
}

/// Makes an error of a stream a [`SnapshotNeeded`] if the slot or the contents of the log caused it.
fn classify_stream_error(error: PgWireError) -> anyhow::Error {
    let error = anyhow::Error::new(error);
    // A failed connection, a lack of resources, an operator's command, and a slot that is in use.
    let is_transient =
        |code: &str| ["08", "53", "57", "55006"].iter().any(|it| code.starts_with(it));
    match get_sql_state(&error).is_none_or(is_transient) {
        true => error,
        false => SnapshotNeeded(format!("the log cannot be decoded: {error}")).into(),
    }
}

impl Session {
    /// `start_lsn` applies if the session is started.
    pub async fn connect(options: &Options, name: &str, start_lsn: Lsn) -> anyhow::Result<Self> {
        // SCRAM hashes the normalized password, and the other methods take it as it is.
        let password = options.password.as_str();
        let normalized = stringprep::saslprep(password).unwrap_or(password.into());
        let result = match Self::log_in(options, &normalized, name, start_lsn).await {
            Err(error)
                if normalized != password && get_sql_state(&error) == Some(INVALID_PASSWORD) =>
            {
                Self::log_in(options, password, name, start_lsn).await
            }
            result => result,
        };
        result.with_context(|| {
            let Options { host, port, user, database, .. } = options;
            format!(
                "cannot connect: host={host:?}, port={port}, user={user:?}, database={database:?}"
            )
        })
    }

    async fn log_in(
        options: &Options,
        password: &str,
        name: &str,
        start_lsn: Lsn,
    ) -> anyhow::Result<Self> {
        let Options { host, user, database, slot, publication, .. } = options;
        let settings = format!(
            "-c {} -c wal_sender_timeout={}s",
            SETTINGS.join(" -c "),
            WAL_SENDER_TIMEOUT.as_secs()
        );
        // The library puts both names into START_REPLICATION as they are.
        let (slot, publication) = (quote_identifier(slot), quote_identifier(publication));
        let config = ReplicationConfig::new(host, user, password, database, slot, &*publication)
            .with_port(options.port)
            .with_application_name(name)
            .with_options(settings)
            .with_start_lsn(start_lsn)
            .with_buffer_size(BUFFERED_MESSAGE_COUNT)
            .with_status_interval(STATUS_INTERVAL)
            .with_wakeup_interval(STATUS_INTERVAL);
        let client = ReplicationClient::connect_gated(config).await?;
        let mut session = Self { client, process_id: 0, server_identity: String::new() };
        session.run_query(SETUP_QUERY).await?;
        (session.process_id, session.server_identity) = session.query_json(IDENTITY_QUERY).await?;
        Ok(session)
    }

    /// Fails after [`QUERY_TIMEOUT`], which leaves the session unusable.
    pub async fn run_query(&mut self, query: &str) -> anyhow::Result<Vec<QueryRow>> {
        let result = timeout(QUERY_TIMEOUT, self.run_without_timeout(query)).await;
        result.with_context(|| format!("PostgreSQL has not answered for {QUERY_TIMEOUT:?}"))?
    }

    pub async fn run_without_timeout(&mut self, query: &str) -> anyhow::Result<Vec<QueryRow>> {
        Ok(self.client.simple_query(query).await?)
    }

    /// Runs a query whose result is one JSON value.
    pub async fn query_json<T: DeserializeOwned>(&mut self, query: &str) -> anyhow::Result<T> {
        Ok(serde_json::from_str(get_text(&self.run_query(query).await?, 0)?)?)
    }

    pub async fn start_stream(&mut self) -> anyhow::Result<()> {
        self.client.start().await?;
        let result = timeout(QUERY_TIMEOUT, self.client.wait_started()).await;
        let result =
            result.with_context(|| format!("the stream has not started in {QUERY_TIMEOUT:?}"))?;
        result.map_err(classify_stream_error)
    }

    pub async fn receive_event(&mut self) -> anyhow::Result<ReplicationEvent> {
        let silence_timeout = WAL_SENDER_TIMEOUT + STATUS_INTERVAL;
        let result = timeout(silence_timeout, self.client.recv()).await;
        let result =
            result.with_context(|| format!("the stream was silent for {silence_timeout:?}"))?;
        result.map_err(classify_stream_error)?.context("PostgreSQL has ended the replication")
    }

    /// Lets PostgreSQL discard the transactions whose commit records begin before `lsn`.
    pub fn confirm_lsn(&self, lsn: Lsn) {
        self.client.update_applied_lsn(lsn);
    }
}

impl Drop for Session {
    /// The library would keep a half-open connection for ever.
    fn drop(&mut self) {
        self.client.abort();
    }
}
