//! Keeps a SQLite database equal to some collections. Further processes are standbys.
//!
//! ```sh
//! cargo run -p jovial --example sqlite_sink -- --database shop.db shop/orders shop/stock
//! sqlite3 shop.db 'SELECT collection, CAST(key AS TEXT), CAST(value AS TEXT), count FROM rows'
//! ```
//!
//! `rows` has exactly the contents at `sink_state.upper - 1`. While `upper` is 0, it has a part of
//! a snapshot. SQLite's integers are signed, so the upper of a closed source is -1. Every write checks
//! the fencing token in `sink_state`, which fences a replaced process.

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use jovial_client::{
    Client, ClientConfig, Error, ErrorKind, ReadTarget, Result, ResumePoint, Sink, SinkBatch,
    SinkOptions, Timestamp,
};
use jovial_net::SecurityArgs;
use rusqlite::{Connection, ErrorCode, TransactionBehavior, params};

const SCHEMA: &str = "
    PRAGMA journal_mode = WAL;
    CREATE TABLE IF NOT EXISTS rows (
        collection TEXT, key BLOB, value BLOB, count INTEGER NOT NULL,
        PRIMARY KEY (collection, key, value)
    ) STRICT, WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS sink_state (
        id INTEGER PRIMARY KEY CHECK (id = 0), role TEXT NOT NULL, collections TEXT NOT NULL,
        fencing_token INTEGER NOT NULL, upper INTEGER NOT NULL, history_version INTEGER
    ) STRICT;";

/// Keeps a SQLite database equal to some collections.
#[derive(Clone, Parser)]
pub struct Arguments {
    /// The addresses of store nodes
    #[arg(long, env = "JOVIAL_STORE", value_delimiter = ',', default_value = "127.0.0.1:7400")]
    store: Vec<String>,
    #[command(flatten)]
    security: SecurityArgs,
    /// The SQLite file, which is created if it does not exist
    #[arg(long)]
    database: PathBuf,
    /// The role for which the processes of this database campaign
    #[arg(long, default_value = "sink/sqlite")]
    role: String,
    /// How soon a standby takes over from a process that has failed
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    lease_duration: Duration,
    /// The collections to copy
    #[arg(required = true)]
    collections: Vec<String>,
}

// SQLite blocks the main thread, while the runtime's workers fetch the next batches.
#[tokio::main]
async fn main() -> anyhow::Result<()> {
    tracing_subscriber::fmt().with_writer(std::io::stderr).init();
    let arguments = Arguments::parse();
    let mut config = ClientConfig::new(arguments.store.clone());
    config.security = arguments.security.load()?;
    let Err(error) = run_example(config, arguments).await;
    Err(error.into())
}

/// The end-to-end tests call this too.
pub async fn run_example(config: ClientConfig, arguments: Arguments) -> Result<Infallible> {
    let mut sink = SqliteSink::open(&arguments)?;
    let client = Client::connect(config).await?;
    let collections = client.resolve_collections(&sink.names).await?;
    let targets = collections.iter().map(ReadTarget::all).collect();
    let mut options = SinkOptions::new(arguments.role, targets);
    options.lease.duration = arguments.lease_duration;
    client.run_sink(&options, &mut sink).await
}

pub struct SqliteSink {
    connection: Connection,
    /// By target index.
    names: Vec<String>,
}

fn convert_error(error: rusqlite::Error) -> Error {
    let kind = match error.sqlite_error_code() {
        Some(ErrorCode::DatabaseBusy | ErrorCode::DatabaseLocked) => ErrorKind::Unavailable,
        _ => ErrorKind::Invalid,
    };
    Error::new(kind, format!("SQLite failed: {error}"))
}

fn load_state(connection: &Connection) -> rusqlite::Result<(u64, ResumePoint)> {
    connection.query_row(
        "SELECT fencing_token, upper, history_version FROM sink_state",
        [],
        |row| {
            let upper = Timestamp(row.get::<_, i64>(1)?.cast_unsigned());
            let point = ResumePoint { upper, history_version: row.get(2)? };
            Ok((row.get(0)?, point))
        },
    )
}

fn build_fenced_error(fencing_token: u64, stored_token: u64) -> Error {
    let message = format!(
        "another process writes the database: fencing_token={fencing_token}, stored_token={stored_token}"
    );
    Error::new(ErrorKind::Fenced, message)
}

impl SqliteSink {
    /// Fails with `Invalid` if the database belongs to another role or has other collections.
    pub fn open(arguments: &Arguments) -> Result<Self> {
        let mut names = arguments.collections.clone();
        names.sort();
        names.dedup();
        let expected = (arguments.role.clone(), names.join(" "));
        let open_database = || {
            let connection = Connection::open(&arguments.database)?;
            connection.execute_batch(SCHEMA)?;
            let insert = "INSERT OR IGNORE INTO sink_state VALUES (0, ?, ?, 0, 0, NULL)";
            connection.execute(insert, params![expected.0, expected.1])?;
            let select = "SELECT role, collections FROM sink_state";
            let stored =
                connection.query_row(select, [], |row| <(String, String)>::try_from(row))?;
            Ok((connection, stored))
        };
        // Another process may hold the lock for as long as it is paused.
        let (connection, stored) = loop {
            match open_database().map_err(convert_error) {
                Err(error) if error.kind == ErrorKind::Unavailable => {
                    std::thread::sleep(Duration::from_millis(50))
                }
                result => break result?,
            }
        };
        if stored != expected {
            return Err(Error::invalid(format!(
                "{} belongs to another sink: stored_role={:?}, stored_collections={:?}",
                arguments.database.display(),
                stored.0,
                stored.1
            )));
        }
        Ok(Self { connection, names })
    }

    /// Runs `write` with the stored state, in a transaction that commits only if it succeeds.
    fn write_atomically<T>(
        connection: &mut Connection,
        write: impl FnOnce(&Connection, u64, ResumePoint) -> Result<T>,
    ) -> Result<T> {
        let behavior = TransactionBehavior::Immediate;
        let transaction = connection.transaction_with_behavior(behavior).map_err(convert_error)?;
        let (fencing_token, point) = load_state(&transaction).map_err(convert_error)?;
        let output = write(&transaction, fencing_token, point)?;
        transaction.commit().map(|()| output).map_err(convert_error)
    }
}

fn write_batch(database: &Connection, names: &[String], batch: &SinkBatch) -> rusqlite::Result<()> {
    if batch.replaces_contents {
        database.execute("DELETE FROM rows", [])?;
    }
    let mut add_row = database.prepare_cached(
        "INSERT INTO rows VALUES (?, ?, ?, ?)
         ON CONFLICT DO UPDATE SET count = count + excluded.count RETURNING count",
    )?;
    let mut delete_row = database
        .prepare_cached("DELETE FROM rows WHERE collection = ? AND key = ? AND value = ?")?;
    for chunk in &batch.updates {
        let name = &names[chunk.target_index as usize];
        for row in chunk.rows.iter() {
            let count: i64 =
                add_row.query_row(params![name, row.key, row.value, row.diff], |it| it.get(0))?;
            if count == 0 {
                delete_row.execute(params![name, row.key, row.value])?;
            }
        }
    }
    let ResumePoint { upper, history_version } = batch.resume_point;
    let update = "UPDATE sink_state SET upper = ?, history_version = ?";
    database.execute(update, params![upper.0.cast_signed(), history_version]).map(drop)
}

impl Sink for SqliteSink {
    async fn load_resume_point(&mut self) -> Result<ResumePoint> {
        Ok(load_state(&self.connection).map_err(convert_error)?.1)
    }

    async fn begin_epoch(&mut self, fencing_token: u64) -> Result<ResumePoint> {
        Self::write_atomically(&mut self.connection, |database, stored_token, stored_point| {
            if stored_token > fencing_token {
                return Err(build_fenced_error(fencing_token, stored_token));
            }
            database
                .execute("UPDATE sink_state SET fencing_token = ?", [fencing_token])
                .map_err(convert_error)?;
            Ok(stored_point)
        })
    }

    async fn apply_batch(&mut self, batch: SinkBatch) -> Result<()> {
        Self::write_atomically(&mut self.connection, |database, stored_token, stored_point| {
            if (stored_token, stored_point) != (batch.fencing_token, batch.previous_point) {
                return Err(build_fenced_error(batch.fencing_token, stored_token));
            }
            write_batch(database, &self.names, &batch).map_err(convert_error)
        })
    }
}
