//! Runs a PostgreSQL server and replicators, and compares their tables.

use std::collections::BTreeMap;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use jovial_client::{Client, ClientConfig};
use jovial_cluster::Signal;
use jovial_postgres::{Options, run_replicator};
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::TempDir;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use crate::common::{TestCluster, wait_for, wait_until};

/// The server refuses to run as root, so it then runs as Debian's `nobody`.
const NOBODY_ID: u32 = 65534;

/// The count of each row, as [`normalize_row`] gives it.
pub type RowCounts = BTreeMap<String, i64>;

/// A server that listens only on a Unix socket in its directory.
pub struct Postgres {
    server: Option<Child>,
    pub directory: TempDir,
}

fn find_program_directory() -> PathBuf {
    std::env::var_os("PG_BIN").map(PathBuf::from).unwrap_or_else(|| {
        let versions =
            std::fs::read_dir("/usr/lib/postgresql").expect("postgresql is not installed");
        versions.map(|entry| entry.unwrap().path()).max().unwrap().join("bin")
    })
}

#[track_caller]
fn run_command(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

impl Postgres {
    /// Starts a server with the role `capture`, which may replicate, and read the tables.
    pub fn start() -> Self {
        let mut postgres = Self { server: None, directory: tempfile::tempdir().unwrap() };
        let owner = (postgres.get_owner() == 0).then_some(NOBODY_ID);
        std::os::unix::fs::chown(&postgres.directory, owner, None).unwrap();
        run_command(postgres.create_command("initdb").args(["-N", "-Upostgres", "-EUTF8"]));
        postgres.start_server();
        postgres.run_sql(
            "CREATE ROLE capture LOGIN REPLICATION;
            ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO capture;
            ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO capture",
        );
        postgres
    }

    fn get_owner(&self) -> u32 {
        self.directory.path().metadata().unwrap().uid()
    }

    fn create_command(&self, program: &str) -> Command {
        let (mut command, directory) =
            (Command::new(find_program_directory().join(program)), self.directory.path());
        command.current_dir(directory).env_clear().env("PGDATA", directory.join("data"));
        command.env("PGHOST", directory).env("PGUSER", "postgres").env("PGCLIENTENCODING", "UTF8");
        command.uid(self.get_owner());
        command
    }

    pub fn start_server(&mut self) {
        let mut command = self.create_command("postgres");
        command.args(["-F", "-c", "listen_addresses=", "-c", "wal_level=logical", "-k"]);
        self.server =
            Some(command.arg(self.directory.path()).stderr(Stdio::null()).spawn().unwrap());
        let is_ready = || self.create_command("pg_isready").output().unwrap().status.success();
        wait_until("PostgreSQL", is_ready);
    }

    /// `SIGINT` shuts the server down, and `SIGQUIT` is like a crash.
    pub fn stop_server(&mut self, signal: Signal) {
        if let Some(mut server) = self.server.take() {
            let _ = nix::sys::signal::kill(Pid::from_raw(server.id().cast_signed()), signal);
            let _ = server.wait();
        }
    }

    /// Stops the server, replaces its subdirectory `target` by a copy of `source`, and starts it.
    /// The server's own is `data`.
    pub fn copy_volume(&mut self, source: &str, target: &str) {
        self.stop_server(Signal::SIGINT);
        let _ = std::fs::remove_dir_all(self.directory.path().join(target));
        run_command(Command::new("cp").current_dir(&self.directory).args(["-a", source, target]));
        self.start_server();
    }

    /// Runs the statements of `sql` in one transaction.
    #[track_caller]
    pub fn run_sql(&self, sql: &str) -> String {
        run_command(self.create_command("psql").args(["-XAtqc", sql]))
    }

    /// Like [`Self::run_sql`], and returns whether the transaction has committed.
    pub fn try_sql(&self, sql: &str) -> bool {
        self.create_command("psql").args(["-XAtqc", sql]).output().unwrap().status.success()
    }

    /// Sends `sql` to a session, without waiting. The session ends once its standard input is closed.
    pub fn open_session(&self, sql: &str) -> Child {
        let mut command = self.create_command("psql");
        let mut session =
            command.arg("-Xq").stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
        writeln!(session.stdin.as_mut().unwrap(), "{sql};").unwrap();
        session
    }

    #[track_caller]
    pub fn wait_for_row(&self, query: &str) -> String {
        wait_for(query, || Some(self.run_sql(query)).filter(|rows| !rows.is_empty()))
    }

    /// Returns the id of the process that sends the changes. A snapshot replaces it.
    #[track_caller]
    pub fn wait_for_sender(&self) -> String {
        self.wait_for_row("SELECT pid FROM pg_stat_replication WHERE state = 'streaming'")
    }

    pub fn build_options(&self) -> Options {
        Options {
            tenant: "pg".into(),
            publication: "everything".into(),
            slot: "jovial".into(),
            host: self.directory.path().to_str().unwrap().into(),
            port: 5432,
            user: "capture".into(),
            password: String::new(),
            database: "postgres".into(),
        }
    }

    pub fn start_replicator(&self, cluster: &TestCluster) -> Replicator {
        Replicator::start(cluster, self.build_options())
    }

    /// Returns the rows of the query `SELECT * FROM source`.
    pub fn count_rows(&self, source: &str) -> RowCounts {
        let row = "(SELECT json_object_agg(key, value) FROM json_each_text(to_json(t)))";
        let mut counts = BTreeMap::new();
        for line in self.run_sql(&format!("SELECT {row} FROM {source} t")).lines() {
            *counts.entry(normalize_row(line)).or_default() += 1;
        }
        counts
    }

    #[track_caller]
    pub fn wait_until_replicated(&self, cluster: &TestCluster, tables: &[&str]) {
        for table in tables {
            let expected = Some(self.count_rows(table));
            wait_until(&format!("the rows of {table}"), || {
                count_store_rows(cluster, table) == expected
            });
        }
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.stop_server(Signal::SIGQUIT);
    }
}

/// Dropping it stops the replicator at once, as a crash would.
pub struct Replicator {
    task: JoinHandle<String>,
    runtime: Runtime,
}

impl Replicator {
    pub fn start(cluster: &TestCluster, options: Options) -> Self {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build().unwrap();
        let client =
            runtime.block_on(Client::connect(ClientConfig::new(cluster.addresses()))).unwrap();
        let task = runtime.spawn(async move {
            let message = format!("{:#}", run_replicator(&client, &options).await.unwrap_err());
            eprintln!("the replicator has ended: {message}");
            message
        });
        Self { task, runtime }
    }

    /// Waits until the replicator ends with an error that contains each of `expected_parts`.
    #[track_caller]
    pub fn expect_refusal(self, expected_parts: &[&str]) {
        wait_until(&format!("a refusal with {expected_parts:?}"), || self.task.is_finished());
        let message = self.runtime.block_on(self.task).unwrap();
        assert!(
            expected_parts.iter().all(|it| message.contains(it)),
            "{expected_parts:?}: {message}"
        );
    }
}

/// Returns a text that is equal for equal JSON objects of strings.
pub fn normalize_row(json: &str) -> String {
    format!("{:?}", serde_json::from_str::<BTreeMap<String, Option<String>>>(json).unwrap())
}

/// Returns the rows of the replica of `public.TABLE`, if it can be read.
pub fn count_store_rows(cluster: &TestCluster, table: &str) -> Option<RowCounts> {
    let finished = cluster.run_with_input(&["read", &format!("pg/public.{table}")], "");
    let decode = |row: &Value| {
        (normalize_row(row["value"].as_str().unwrap()), row["count"].as_i64().unwrap())
    };
    Some(finished.get_lines()[0]["rows"].as_array()?.iter().map(decode).collect())
}
