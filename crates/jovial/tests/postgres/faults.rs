//! Faults of the server, of its connections and of the store, and commands that race with the replicator.

use std::io::Write;
use std::process::Child;

use jovial_cluster::Signal;
use jovial_postgres::Options;
use nix::unistd::Pid;

use crate::common::{TestCluster, wait_until};
use crate::server::{Postgres, Replicator, count_store_rows};

const ITEMS_SCHEMA: &str =
    "CREATE TABLE items (id int PRIMARY KEY, note text); INSERT INTO items VALUES (0);
    CREATE PUBLICATION everything FOR ALL TABLES";

fn finish_session(mut session: Child, sql: &str) {
    writeln!(session.stdin.take().unwrap(), "{sql};").unwrap();
    assert!(session.wait().unwrap().success());
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn distinguish_restored_server_from_restarted_one() {
    let (cluster, mut postgres) = (TestCluster::start(1), Postgres::start());
    postgres.run_sql(ITEMS_SCHEMA);
    let replicator = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &["items"]);
    let transaction_count = crate::count_transactions(&cluster);
    postgres.copy_volume("data", "copy");
    postgres.run_sql("DO $$ BEGIN FOR n IN 1..100 LOOP INSERT INTO items VALUES (n, 'lost'); COMMIT; END LOOP; END $$");
    postgres.wait_until_replicated(&cluster, &["items"]);
    assert!(
        crate::count_transactions(&cluster) >= transaction_count + 100,
        "the restart caused a snapshot"
    );
    drop(replicator);
    // The restored server's log passes the position before the replicator connects.
    postgres.copy_volume("copy", "data");
    for first_id in (1000..3000).step_by(200) {
        postgres.run_sql(&format!("INSERT INTO items SELECT {first_id} + generate_series(0, 199)"));
    }
    let _replicator = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &["items"]);
    // Now it stays below.
    postgres.copy_volume("copy", "data");
    postgres.wait_until_replicated(&cluster, &["items"]);
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn replace_position_of_release_0_6_0() {
    let (cluster, postgres) = (TestCluster::start(1), Postgres::start());
    postgres.run_sql(ITEMS_SCHEMA);
    let lsn = postgres
        .run_sql("SELECT lsn FROM pg_create_logical_replication_slot('jovial', 'pgoutput')");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        use jovial_client::{Client, ClientConfig, LeaseOptions, OwnerKind, StreamOptions};
        let client = Client::connect(ClientConfig::new(cluster.addresses())).await.unwrap();
        let lease = client.open_lease(LeaseOptions::new(OwnerKind::Client, "old")).await.unwrap();
        let options = StreamOptions { name: Some("pg/slot-jovial".into()), ..Default::default() };
        let mut stream = lease.open_stream(options).await.unwrap();
        let token = format!("{} 9f86d081884c7d65", lsn.trim());
        stream.submit_with_token(lease.begin_transaction(), token.into()).await.await.unwrap();
    });
    let _replicator = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &["items"]);
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn copy_table_that_is_rewritten_before_snapshot_locks_it() {
    let (mut cluster, postgres) = (TestCluster::start(1), Postgres::start());
    postgres.run_sql(
        "CREATE TABLE items AS SELECT 1 AS id; CREATE ACCESS METHOD other_heap TYPE TABLE HANDLER heap_tableam_handler;
        CREATE PUBLICATION everything FOR TABLE items",
    );
    // The slot waits for the transaction, and the snapshot then for the store, while it creates the tables.
    let session = postgres.open_session("BEGIN; SELECT pg_current_xact_id()");
    postgres.wait_for_row(
        "SELECT pid FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND state LIKE 'idle in%'",
    );
    let _replicator = postgres.start_replicator(&cluster);
    postgres.wait_for_row("SELECT pid FROM pg_locks WHERE NOT granted");
    cluster.nodes[0].send_signal(Signal::SIGSTOP);
    finish_session(session, "COMMIT");
    postgres.wait_for_row(
        "SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL UNION
        SELECT 1 WHERE NOT EXISTS (SELECT FROM pg_stat_replication)",
    );
    postgres.run_sql("ALTER TABLE items SET ACCESS METHOD other_heap");
    cluster.nodes[0].send_signal(Signal::SIGCONT);
    postgres.wait_until_replicated(&cluster, &["items"]);
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn wait_for_change_of_publication_that_is_logged_and_not_visible() {
    let (cluster, postgres) = (TestCluster::start(1), Postgres::start());
    postgres.run_sql(
        "CREATE TABLE first AS SELECT 1 AS id; CREATE TABLE second AS SELECT 1 AS id;
        CREATE PUBLICATION everything FOR TABLE first, second",
    );
    let _replicator = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &["first", "second"]);
    postgres.wait_for_sender();
    postgres.run_sql("ALTER SYSTEM SET synchronous_standby_names = missing");
    // The checkpointer applies that setting.
    postgres.run_sql("SELECT pg_reload_conf()");
    postgres.run_sql("CHECKPOINT");
    postgres.run_sql("CHECKPOINT");
    let session = postgres.open_session("ALTER PUBLICATION everything DROP TABLE second");
    let id = postgres.wait_for_row("SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
    // The log has only the first insert, while the publication seems to have both tables.
    postgres.run_sql("SET synchronous_commit = local; INSERT INTO first VALUES (2); INSERT INTO second VALUES (2)");
    postgres.wait_for_row(
        "SELECT 1 FROM pg_stat_replication WHERE sent_lsn >= pg_current_wal_flush_lsn()",
    );
    for _ in 0..3 {
        let now = postgres.run_sql("SELECT now()");
        postgres.wait_for_row(&format!(
            "SELECT 1 FROM pg_stat_activity WHERE usename = 'capture' AND query_start > '{now}'"
        ));
    }
    assert_eq!(count_store_rows(&cluster, "first").unwrap().len(), 1);
    postgres.run_sql(&format!("SELECT pg_cancel_backend({id})"));
    finish_session(session, "");
    postgres.wait_until_replicated(&cluster, &["first"]);
    assert!(count_store_rows(&cluster, "second").unwrap().is_empty());
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn continue_after_large_row_is_deleted_and_tables_change_in_store() {
    let (cluster, postgres) = (TestCluster::start(1), Postgres::start());
    postgres.run_sql(ITEMS_SCHEMA);
    let replicator = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &["items"]);
    drop(replicator);
    postgres.run_sql("INSERT INTO items VALUES (1, repeat('x', 2000000))");
    postgres.run_sql("UPDATE items SET note = 'small'");
    let replicator = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &["items"]);
    cluster.run(&["collection", "create", "pg/empty"]);
    cluster.run(&["collection", "swap", "pg/empty", "pg/public.items"]);
    postgres.wait_until_replicated(&cluster, &["items"]);
    drop(replicator);
    // The restore skips the table of the data, which equals the backup.
    let directory = tempfile::tempdir().unwrap();
    let backup = directory.path().join("backup");
    cluster.run(&["backup", backup.to_str().unwrap()]);
    cluster.run(&["collection", "drop", "pg/slot-jovial"]);
    cluster.run(&["restore", backup.to_str().unwrap(), "--tenant", "pg"]);
    postgres.run_sql("INSERT INTO items VALUES (2)");
    let _replicator = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &["items"]);
}

/// Resumes a process when it is dropped, so that its server can end.
struct PausedProcess(Pid);

impl Drop for PausedProcess {
    fn drop(&mut self) {
        let _ = nix::sys::signal::kill(self.0, Signal::SIGCONT);
    }
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn reconnect_when_session_stops_answering() {
    let (cluster, postgres) = (TestCluster::start(1), Postgres::start());
    postgres.run_sql(ITEMS_SCHEMA);
    let _replicator = postgres.start_replicator(&cluster);
    let sender_id = postgres.wait_for_sender();
    let control_id = postgres.wait_for_row(&format!(
        "SELECT max(pid) FROM pg_stat_replication WHERE pid <> {sender_id} HAVING count(*) = 1"
    ));
    let paused = PausedProcess(Pid::from_raw(control_id.trim().parse().unwrap()));
    nix::sys::signal::kill(paused.0, Signal::SIGSTOP).unwrap();
    postgres.run_sql("INSERT INTO items VALUES (1)");
    let query = format!("SELECT 1 FROM pg_stat_replication WHERE pid = {sender_id}");
    wait_until("the end of the stream", || postgres.run_sql(&query).is_empty());
    drop(paused);
    postgres.wait_until_replicated(&cluster, &["items"]);
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn log_in_with_each_kind_of_password_despite_defaults_of_role() {
    let (cluster, mut postgres) = (TestCluster::start(1), Postgres::start());
    postgres.run_sql(ITEMS_SCHEMA);
    postgres.run_sql(
        "ALTER ROLE capture SET idle_in_transaction_session_timeout = 1; ALTER ROLE capture SET statement_timeout = 1;
        ALTER ROLE capture SET idle_session_timeout = 1; ALTER ROLE capture SET default_transaction_isolation = serializable",
    );
    let rules = "local all postgres trust\nlocal all capture md5\n";
    std::fs::write(postgres.directory.path().join("data/pg_hba.conf"), rules).unwrap();
    postgres.stop_server(Signal::SIGINT);
    postgres.start_server();
    for (index, method) in ["scram-sha-256", "md5"].into_iter().enumerate() {
        postgres.run_sql(&format!(
            "SET password_encryption = '{method}'; ALTER ROLE capture PASSWORD 'm\u{b2}';
            INSERT INTO items VALUES ({index} + 1)"
        ));
        let options = Options { password: "m\u{b2}".into(), ..postgres.build_options() };
        let _replicator = Replicator::start(&cluster, options);
        postgres.wait_until_replicated(&cluster, &["items"]);
    }
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn yield_to_later_leader_and_end_sessions_of_earlier_one() {
    let (cluster, postgres) = (TestCluster::start(1), Postgres::start());
    postgres.run_sql(ITEMS_SCHEMA);
    let _replicator = postgres.start_replicator(&cluster);
    postgres.wait_for_sender();
    let name = postgres.run_sql("SELECT min(application_name) FROM pg_stat_replication");
    let prefix = name.rsplit_once(' ').unwrap().0;
    let [mut earlier, later] = ["0", "9"].map(|digit| {
        let session = postgres.open_session(&format!(
            "\\connect - capture\nSET application_name = '{prefix} {}'",
            digit.repeat(20)
        ));
        postgres.wait_for_row(&format!(
            "SELECT 1 FROM pg_stat_activity WHERE application_name = '{prefix} {}'",
            digit.repeat(20)
        ));
        session
    });
    // This needs a snapshot, for which the replicator connects again and again.
    postgres.run_sql("ALTER TABLE items ADD amount int");
    postgres.wait_for_row("SELECT 1 WHERE NOT EXISTS (SELECT FROM pg_stat_replication)");
    let rows = count_store_rows(&cluster, "items").unwrap();
    assert!(rows.keys().all(|row| !row.contains("amount")), "it has replaced the slot: {rows:?}");
    finish_session(later, "");
    postgres.wait_until_replicated(&cluster, &["items"]);
    let query =
        format!("SELECT 1 FROM pg_stat_activity WHERE application_name = '{prefix} {:020}'", 0);
    assert_eq!(postgres.run_sql(&query), "");
    drop(earlier.stdin.take());
    earlier.wait().unwrap();
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn copy_snapshot_after_forced_recovery_loses_confirmed_transactions() {
    let (mut cluster, postgres) = (TestCluster::start(3), Postgres::start());
    postgres.run_sql(ITEMS_SCHEMA);
    let replicator = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &["items"]);
    cluster.wait_for_first_node();
    cluster.nodes[0].kill();
    postgres.run_sql("INSERT INTO items VALUES (1)");
    postgres.wait_until_replicated(&cluster, &["items"]);
    drop(replicator);
    cluster.recover_from_first_node();
    cluster.run(&["recover", "accept", "--all", "--accept-risk"]);
    postgres.run_sql("INSERT INTO items VALUES (2)");
    let _replicator = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &["items"]);
}
