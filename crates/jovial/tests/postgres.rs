//! The PostgreSQL replicator against a real server, from Debian's `postgresql` package.

mod common;

use std::collections::BTreeMap;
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

use crate::common::{TestCluster, wait_until};

/// A server that listens only on a Unix socket in its directory.
struct Postgres {
    server: Child,
    directory: TempDir,
}

/// The server refuses to run as root, so it then runs as Debian's `nobody`.
const NOBODY_ID: u32 = 65534;

fn get_owner(directory: &TempDir) -> u32 {
    directory.path().metadata().unwrap().uid()
}

fn create_command(program: &str, directory: &TempDir) -> Command {
    let versions = std::fs::read_dir("/usr/lib/postgresql").expect("postgresql is not installed");
    let newest: PathBuf = versions.map(|entry| entry.unwrap().path()).max().unwrap();
    let mut command = Command::new(newest.join("bin").join(program));
    command.current_dir(directory).env_clear().env("PGDATA", directory.path().join("data"));
    command.env("PGHOST", directory.path()).env("PGUSER", "postgres");
    command.uid(get_owner(directory));
    command
}

#[track_caller]
fn run_command(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

impl Postgres {
    fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let owner = (get_owner(&directory) == 0).then_some(NOBODY_ID);
        std::os::unix::fs::chown(&directory, owner, None).unwrap();
        run_command(create_command("initdb", &directory).args(["-N", "-Upostgres", "-EUTF8"]));
        let server = create_command("postgres", &directory)
            .args(["-F", "-c", "listen_addresses=", "-c", "wal_level=logical", "-k"])
            .arg(directory.path())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        let is_ready =
            || create_command("pg_isready", &directory).output().unwrap().status.success();
        wait_until("PostgreSQL", is_ready);
        Self { server, directory }
    }

    #[track_caller]
    fn run_sql(&self, sql: &str) -> String {
        run_command(create_command("psql", &self.directory).args(["-XAtqc", sql]))
    }

    /// Dropping the runtime stops the replicator at once, as a crash would.
    fn start_replicator(&self, cluster: &TestCluster) -> Runtime {
        let options = Options {
            tenant: "pg".into(),
            publication: "everything".into(),
            slot: "jovial".into(),
            host: self.directory.path().to_str().unwrap().into(),
            port: 5432,
            user: "postgres".into(),
            password: String::new(),
            database: "postgres".into(),
        };
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let client =
            runtime.block_on(Client::connect(ClientConfig::new(cluster.addresses()))).unwrap();
        runtime.spawn(async move { run_replicator(&client, &options).await.unwrap() });
        runtime
    }

    /// Returns the count of each row, as JSON with every column in text format.
    fn count_rows(&self, table: &str) -> BTreeMap<String, i64> {
        let row = "(SELECT json_object_agg(key, value) FROM json_each_text(to_json(t)))";
        let mut counts = BTreeMap::new();
        for line in self.run_sql(&format!("SELECT {row} FROM {table} t")).lines() {
            *counts.entry(normalize_row(line)).or_default() += 1;
        }
        counts
    }

    fn wait_until_replicated(&self, cluster: &TestCluster, tables: &[&str]) {
        for table in tables {
            let expected = self.count_rows(table);
            wait_until(&format!("the rows of {table}"), || {
                let finished = cluster.run_with_input(&["read", &format!("pg/public.{table}")], "");
                let Some(rows) = finished.get_lines()[0]["rows"].as_array().cloned() else {
                    return false;
                };
                let decode = |row: &Value| {
                    (normalize_row(row["value"].as_str().unwrap()), row["count"].as_i64().unwrap())
                };
                BTreeMap::from_iter(rows.iter().map(decode)) == expected
            });
        }
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        let _ =
            nix::sys::signal::kill(Pid::from_raw(self.server.id().cast_signed()), Signal::SIGQUIT);
        let _ = self.server.wait();
    }
}

fn normalize_row(json: &str) -> String {
    format!("{:?}", serde_json::from_str::<BTreeMap<String, Option<String>>>(json).unwrap())
}

/// Returns the number of transactions that the replicator has committed.
fn count_transactions(cluster: &TestCluster) -> u64 {
    cluster.read_keys("pg/slot-jovial")[0].parse().unwrap()
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn replicate_every_kind_of_change() {
    let (cluster, postgres, tables) =
        (TestCluster::start(1), Postgres::start(), ["keyed", "whole"]);
    let large_text = "(SELECT string_agg(md5(g::text), '') FROM generate_series(1, 1000) g)";
    postgres.run_sql(&format!(
        r#"CREATE TABLE keyed (a int, b text, "c ""d" text, PRIMARY KEY (b, a));
        CREATE TABLE whole (a int, b text);
        ALTER TABLE whole REPLICA IDENTITY FULL;
        INSERT INTO keyed VALUES (1, 'ключ', NULL), (2, E'"\n', ''), (3, 'x', {large_text});
        INSERT INTO whole VALUES (1, 'twice'), (1, 'twice'), (2, {large_text});
        CREATE PUBLICATION everything FOR ALL TABLES"#
    ));
    let _replicator = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &tables);
    let get_slot = || postgres.run_sql("SELECT active_pid FROM pg_replication_slots WHERE active");
    wait_until("the slot", || !get_slot().is_empty());
    let slot = get_slot();
    let changes = [
        r#"UPDATE keyed SET "c ""d" = 'new' WHERE a = 1; UPDATE whole SET a = 3 WHERE a = 2"#,
        "UPDATE keyed SET a = 9 WHERE a = 2; DELETE FROM whole WHERE ctid = '(0,1)'",
        "INSERT INTO keyed VALUES (4, ''); UPDATE keyed SET a = 5 WHERE a = 4; DELETE FROM keyed WHERE a = 1",
        "INSERT INTO whole VALUES (7, NULL); TRUNCATE whole; INSERT INTO whole VALUES (8, NULL)",
    ];
    for sql in changes {
        postgres.run_sql(sql);
        postgres.wait_until_replicated(&cluster, &tables);
    }
    assert_eq!(get_slot(), slot, "one of the changes caused a snapshot");
    // The log does not have the rows that these give, so each causes a snapshot.
    for sql in [
        "UPDATE keyed SET a = 6 WHERE a = 3",
        "ALTER TABLE keyed REPLICA IDENTITY FULL; UPDATE keyed SET b = 'y' WHERE a = 6",
        "ALTER TABLE whole ADD c int DEFAULT 5; INSERT INTO whole VALUES (9)",
        "CREATE TABLE later AS SELECT 1 AS a",
    ] {
        postgres.run_sql(sql);
        postgres.wait_until_replicated(&cluster, &tables);
    }
    postgres.run_sql("UPDATE keyed SET a = 7 WHERE a = 6; DELETE FROM keyed WHERE a = 5");
    postgres.wait_until_replicated(&cluster, &["later", "keyed"]);
    assert!(cluster.read_keys("pg/public.keyed").contains(&r#"["7","y"]"#.to_owned()));
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn follow_commands_that_log_no_rows() {
    let (cluster, postgres) = (TestCluster::start(1), Postgres::start());
    postgres.run_sql(
        "CREATE TYPE color AS ENUM ('red'); CREATE DOMAIN shade AS color;
        CREATE TABLE items (id int PRIMARY KEY, shade shade, price numeric(9, 4), note text);
        ALTER TABLE items REPLICA IDENTITY FULL;
        INSERT INTO items VALUES (1, 'red', 1.2345, 'old'), (7, 'red', 1, 'old');
        CREATE TABLE parts (id int PRIMARY KEY, note text) PARTITION BY LIST (id);
        CREATE TABLE part_1 PARTITION OF parts FOR VALUES IN (1);
        CREATE TABLE part_2 PARTITION OF parts FOR VALUES IN (2);
        CREATE TABLE other_parts PARTITION OF parts DEFAULT;
        ALTER TABLE parts REPLICA IDENTITY FULL;
        INSERT INTO parts SELECT g, 'old' FROM generate_series(1, 4) g;
        CREATE TABLE keyless (id int, note text) PARTITION BY LIST (id);
        CREATE TABLE keyed_part PARTITION OF keyless (PRIMARY KEY (id)) DEFAULT;
        INSERT INTO keyless VALUES (1, 'old');
        CREATE PUBLICATION everything FOR TABLE items WHERE (id > 5), parts, keyless
          WITH (publish_via_partition_root)",
    );
    let _replicator = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &["parts"]);
    for sql in [
        "ALTER PUBLICATION everything SET TABLE items, parts, keyless",
        "UPDATE parts SET note = 'new' WHERE id = 3; DELETE FROM parts WHERE id = 4",
        "UPDATE keyless SET note = 'new'",
        "TRUNCATE part_1",
        "DROP TABLE part_2",
        "ALTER TYPE color RENAME VALUE 'red' TO 'blue'",
        "ALTER TABLE items ALTER price TYPE numeric(9, 2)",
        "ALTER TABLE items ALTER note TYPE text USING 'rewritten'",
        "ALTER TABLE items DROP note, ADD note text",
        "ALTER PUBLICATION everything DROP TABLE items; INSERT INTO items VALUES (2);
        ALTER PUBLICATION everything ADD TABLE items",
    ] {
        postgres.run_sql(sql);
        postgres.wait_until_replicated(&cluster, &["items", "parts", "keyless"]);
    }
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn follow_partition_whose_replica_identity_differs_from_key_of_root() {
    let (cluster, postgres) = (TestCluster::start(1), Postgres::start());
    postgres.run_sql(
        "CREATE TABLE parts (id int PRIMARY KEY, code int NOT NULL) PARTITION BY LIST (id);
        CREATE TABLE part (code int NOT NULL CONSTRAINT by_code UNIQUE, id int NOT NULL);
        ALTER TABLE part REPLICA IDENTITY USING INDEX by_code;
        ALTER TABLE parts ATTACH PARTITION part DEFAULT;
        INSERT INTO parts SELECT g, g FROM generate_series(1, 5) g;
        CREATE PUBLICATION everything FOR TABLE parts WITH (publish_via_partition_root)",
    );
    let _replicator = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &["parts"]);
    for sql in [
        "DELETE FROM parts WHERE id = 1",
        "UPDATE parts SET id = 12 WHERE id = 2",
        "ALTER TABLE part REPLICA IDENTITY DEFAULT; DELETE FROM parts WHERE id = 3",
        // No poll can observe an identity that one transaction sets and resets.
        "ALTER TABLE part REPLICA IDENTITY USING INDEX by_code; DELETE FROM parts WHERE id = 4;
        ALTER TABLE part REPLICA IDENTITY DEFAULT",
    ] {
        postgres.run_sql(sql);
        postgres.wait_until_replicated(&cluster, &["parts"]);
    }
    let get_slot = || postgres.run_sql("SELECT active_pid FROM pg_replication_slots WHERE active");
    wait_until("the slot", || !get_slot().is_empty());
    let slot = get_slot();
    postgres.run_sql("UPDATE parts SET id = 15 WHERE id = 5");
    postgres.wait_until_replicated(&cluster, &["parts"]);
    assert_eq!(get_slot(), slot, "an identity that has the key caused a snapshot");
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn retract_rows_after_change_of_time_zone() {
    let (cluster, postgres) = (TestCluster::start(1), Postgres::start());
    postgres.run_sql(
        "CREATE TABLE times AS SELECT now() AS time; ALTER TABLE times REPLICA IDENTITY FULL;
        CREATE TABLE items AS SELECT 1 AS id; CREATE PUBLICATION everything FOR ALL TABLES",
    );
    let replicator = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &["items"]);
    drop(replicator);
    postgres.run_sql("ALTER DATABASE postgres SET TimeZone = 'Asia/Tokyo'; DELETE FROM times");
    let _replicator = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &["times"]);
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn keep_balances_equal_while_replicators_and_nodes_are_killed() {
    let (mut cluster, postgres) = (TestCluster::start(3), Postgres::start());
    postgres.run_sql(
        "CREATE TABLE accounts AS SELECT g AS id, 0 AS amount FROM generate_series(0, 99) g;
        ALTER TABLE accounts ADD PRIMARY KEY (id);
        CREATE TABLE history (amount int);
        CREATE PUBLICATION everything FOR ALL TABLES",
    );
    let mut replicator = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &["accounts"]);
    for round in 0..3 {
        let transaction_count = count_transactions(&cluster);
        postgres.run_sql(
            "DO $$ BEGIN FOR n IN 1..2000 LOOP
              UPDATE accounts SET amount = amount + n WHERE id = n % 100;
              INSERT INTO history VALUES (n);
              COMMIT;
            END LOOP; END $$",
        );
        drop(replicator);
        cluster.nodes[round].kill();
        replicator = postgres.start_replicator(&cluster);
        wait_until("progress", || {
            let snapshot =
                cluster.run(&["read", "pg/public.accounts", "pg/public.history"]).remove(0);
            let get_signed_amount = |row: &Value| {
                let value: Value = serde_json::from_str(row["value"].as_str().unwrap()).unwrap();
                let amount: i64 = value["amount"].as_str().unwrap().parse().unwrap();
                amount * row["count"].as_i64().unwrap() * if value["id"].is_null() { -1 } else { 1 }
            };
            assert_eq!(
                snapshot["rows"].as_array().unwrap().iter().map(get_signed_amount).sum::<i64>(),
                0
            );
            // A snapshot would count as one transaction.
            count_transactions(&cluster) >= transaction_count + 2000
        });
        cluster.nodes[round].restart().unwrap();
        postgres.wait_until_replicated(&cluster, &["accounts", "history"]);
    }
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn copy_a_new_snapshot_into_a_restored_table() {
    let (cluster, postgres) = (TestCluster::start(1), Postgres::start());
    cluster.run(&["collection", "create", "pg/public.items"]);
    let directory = tempfile::tempdir().unwrap();
    let backup = directory.path().join("backup");
    cluster.run(&["backup", backup.to_str().unwrap()]);
    postgres.run_sql(
        "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1);
        CREATE PUBLICATION everything FOR ALL TABLES",
    );
    let replicator = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &["items"]);
    drop(replicator);
    cluster.run(&["collection", "drop", "pg/public.items"]);
    cluster.run(&["restore", backup.to_str().unwrap()]);
    postgres.run_sql("INSERT INTO items VALUES (2)");
    let _replicator = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &["items"]);
}
