//! The replicator's known issues. Each test is expected to fail.

use std::time::Duration;

use crate::check_insert_without_snapshot;
use crate::common::TestCluster;
use crate::server::{Postgres, count_store_rows};

/// pgoutput describes the partition with the root's column numbers, which hides a column of its key.
#[test]
#[ignore = "needs Debian's postgresql package"]
#[should_panic(expected = "an insert has caused a snapshot")]
fn insert_into_partition_with_other_column_numbers_than_a_column_list() {
    check_insert_without_snapshot(
        "CREATE TABLE events (legacy int, id int, day int, note text, secret text, PRIMARY KEY (id, day))
          PARTITION BY RANGE (day);
        ALTER TABLE events DROP legacy; CREATE TABLE part PARTITION OF events DEFAULT;
        CREATE PUBLICATION everything FOR TABLE marker, events (id, day, note) WITH (publish_via_partition_root)",
        "INSERT INTO events VALUES (1, 1, 'note')",
    );
}

/// The publication does not list the root, but the log has its changes. Version 18 has no such root.
#[test]
#[ignore = "needs Debian's postgresql package"]
#[should_panic(expected = "an insert has caused a snapshot")]
fn insert_into_logged_partition_of_unlogged_root() {
    check_insert_without_snapshot(
        "CREATE UNLOGGED TABLE events (id int) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF events DEFAULT;
        CREATE PUBLICATION everything FOR ALL TABLES WITH (publish_via_partition_root)",
        "INSERT INTO events VALUES (1)",
    );
}

/// A snapshot locks its tables only after the slot exists, and one of the jobs is always ahead of it.
#[test]
#[ignore = "needs Debian's postgresql package"]
#[should_panic(expected = "no snapshot has finished")]
fn finish_snapshot_beside_repeated_truncations() {
    let (cluster, postgres) = (TestCluster::start(1), Postgres::start());
    postgres.run_sql(
        "CREATE TABLE items AS SELECT 1 AS id; CREATE TABLE summary (id int);
        CREATE PUBLICATION everything FOR TABLE items, summary",
    );
    let job = "DO $$ BEGIN LOOP TRUNCATE summary; PERFORM pg_sleep(0.1); COMMIT; END LOOP; END $$";
    let jobs = [(); 3].map(|()| postgres.open_session(job));
    postgres.wait_for_row("SELECT pid FROM pg_locks WHERE NOT granted");
    let _replicator = postgres.start_replicator(&cluster);
    std::thread::sleep(Duration::from_secs(8));
    let is_replicated = count_store_rows(&cluster, "items") == Some(postgres.count_rows("items"));
    drop(postgres);
    jobs.into_iter().for_each(|mut job| drop(job.wait()));
    assert!(is_replicated, "no snapshot has finished");
}
