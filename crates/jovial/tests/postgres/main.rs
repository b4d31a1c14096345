//! The PostgreSQL replicator against a real server, as a role that is not a superuser.
//!
//! `PG_BIN` is the directory of the server's programs. It defaults to that of Debian's `postgresql` package.

#[path = "../common/mod.rs"]
mod common;
mod faults;
mod known_issues;
mod random;
mod refusals;
mod server;

use serde_json::Value;

use crate::common::{TestCluster, wait_until};
use crate::server::{Postgres, count_store_rows};

/// Returns the number of transactions that the replicator has committed.
fn count_transactions(cluster: &TestCluster) -> u64 {
    cluster.read_keys("pg/slot-jovial")[0].parse().unwrap()
}

/// Checks that `insert_sql` causes no snapshot of a publication with the table `marker`.
fn check_insert_without_snapshot(schema_sql: &str, insert_sql: &str) {
    let (cluster, postgres) = (TestCluster::start(1), Postgres::start());
    postgres.run_sql(&format!("CREATE TABLE marker AS SELECT 1 AS id; {schema_sql}"));
    let _replicator = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &["marker"]);
    let sender_id = postgres.wait_for_sender();
    postgres.run_sql(&format!("{insert_sql}; INSERT INTO marker VALUES (2)"));
    postgres.wait_until_replicated(&cluster, &["marker"]);
    assert_eq!(postgres.wait_for_sender(), sender_id, "an insert has caused a snapshot");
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
    let sender_id = postgres.wait_for_sender();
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
    assert_eq!(postgres.wait_for_sender(), sender_id, "one of the changes caused a snapshot");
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

/// Only version 18 marks such a key in the log.
#[test]
#[ignore = "needs Debian's postgresql package"]
fn insert_without_snapshot_under_root_whose_key_is_not_valid() {
    check_insert_without_snapshot(
        "CREATE TABLE events (id int NOT NULL) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF events DEFAULT; ALTER TABLE ONLY events ADD PRIMARY KEY (id);
        CREATE PUBLICATION everything FOR TABLE marker, events WITH (publish_via_partition_root)",
        "INSERT INTO events VALUES (1)",
    );
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn keep_rows_of_partition_whose_key_index_is_deferrable() {
    let (cluster, postgres) = (TestCluster::start(1), Postgres::start());
    postgres.run_sql(
        "CREATE TABLE parts (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
        CREATE TABLE part (id int NOT NULL UNIQUE DEFERRABLE, note text);
        ALTER TABLE part REPLICA IDENTITY FULL;
        ALTER TABLE parts ATTACH PARTITION part DEFAULT;
        INSERT INTO parts SELECT g, g FROM generate_series(1, 5) g;
        CREATE PUBLICATION everything FOR TABLE parts WITH (publish_via_partition_root)",
    );
    let _replicator = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &["parts"]);
    postgres.run_sql("UPDATE parts SET id = id + 1");
    postgres.wait_until_replicated(&cluster, &["parts"]);
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn follow_partition_whose_identity_is_briefly_a_generated_column() {
    let (cluster, postgres) = (TestCluster::start(1), Postgres::start());
    postgres.run_sql(
        "CREATE TABLE parts (id int PRIMARY KEY, code int NOT NULL,
            doubled int NOT NULL GENERATED ALWAYS AS (code * 2) STORED) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF parts (CONSTRAINT by_doubled UNIQUE (doubled)) DEFAULT;
        INSERT INTO parts VALUES (1, 1), (2, 2);
        CREATE PUBLICATION everything FOR TABLE parts WITH (publish_via_partition_root)",
    );
    let _replicator = postgres.start_replicator(&cluster);
    let wait_for_rows = || {
        let expected = postgres.count_rows("(SELECT id, code FROM parts)");
        wait_until("equal rows", || count_store_rows(&cluster, "parts").as_ref() == Some(&expected))
    };
    wait_for_rows();
    postgres.run_sql(
        "ALTER TABLE part REPLICA IDENTITY USING INDEX by_doubled; UPDATE parts SET id = 5 WHERE id = 1;
        ALTER TABLE part REPLICA IDENTITY DEFAULT",
    );
    wait_for_rows();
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
    let sender_id = postgres.wait_for_sender();
    postgres.run_sql("UPDATE parts SET id = 15 WHERE id = 5");
    postgres.wait_until_replicated(&cluster, &["parts"]);
    assert_eq!(
        postgres.wait_for_sender(),
        sender_id,
        "an identity that has the key caused a snapshot"
    );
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

#[test]
#[ignore = "needs Debian's postgresql package"]
fn follow_changes_of_catalog_that_are_reverted_while_stopped() {
    let (cluster, postgres) = (TestCluster::start(1), Postgres::start());
    postgres.run_sql(
        "CREATE SCHEMA other;
        CREATE TABLE numbers (id int PRIMARY KEY); CREATE TABLE notes (id int PRIMARY KEY, note text);
        CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE part_1 PARTITION OF parts FOR VALUES IN (1, 2);
        CREATE TABLE other.events (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE events PARTITION OF other.events DEFAULT;
        CREATE PUBLICATION everything FOR TABLES IN SCHEMA public WITH (publish_via_partition_root)",
    );
    for (table, sql) in [
        ("numbers", "INSERT INTO numbers VALUES (1)"),
        ("numbers", "ALTER TABLE numbers SET UNLOGGED; INSERT INTO numbers VALUES (2); ALTER TABLE numbers SET LOGGED"),
        ("notes", "TRUNCATE notes; ALTER TABLE notes SET UNLOGGED; INSERT INTO notes VALUES (1); ALTER TABLE notes SET LOGGED"),
        ("notes", "ALTER TABLE notes SET SCHEMA other; INSERT INTO other.notes VALUES (2); ALTER TABLE other.notes SET SCHEMA public"),
        ("parts", "ALTER TABLE parts DETACH PARTITION part_1; ALTER TABLE part_1 SET SCHEMA other; INSERT INTO other.part_1 VALUES (1);
            ALTER TABLE parts ATTACH PARTITION other.part_1 FOR VALUES IN (1, 2)"),
        ("parts", "CREATE TABLE part_3 PARTITION OF parts FOR VALUES IN (3); INSERT INTO parts VALUES (2), (3); DROP TABLE part_3"),
        ("events", "ALTER PUBLICATION everything SET TABLE other.events; ALTER PUBLICATION everything SET (publish_via_partition_root = false);
            INSERT INTO events VALUES (1)"),
        ("events", "ALTER PUBLICATION everything DROP TABLE other.events; INSERT INTO events VALUES (2);
            ALTER PUBLICATION everything ADD TABLE other.events"),
    ] {
        postgres.run_sql(sql);
        let _replicator = postgres.start_replicator(&cluster);
        postgres.wait_until_replicated(&cluster, &[table]);
    }
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn empty_tables_that_leave_publication() {
    let (cluster, postgres) = (TestCluster::start(1), Postgres::start());
    postgres.run_sql(
        "CREATE TABLE first AS SELECT 1 AS id; CREATE TABLE second AS SELECT 2 AS id;
        CREATE PUBLICATION everything FOR TABLE first, second",
    );
    let _replicator = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &["first", "second"]);
    postgres.run_sql(
        "ALTER TABLE second RENAME TO third; ALTER PUBLICATION everything DROP TABLE first",
    );
    postgres.wait_until_replicated(&cluster, &["third"]);
    for table in ["first", "second"] {
        assert_eq!(count_store_rows(&cluster, table), Some(Default::default()), "table={table}");
    }
    postgres.run_sql("DROP TABLE third");
    wait_until("an empty table", || count_store_rows(&cluster, "third").unwrap().is_empty());
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn follow_unusual_names_and_keys_without_snapshots() {
    let (cluster, postgres) = (TestCluster::start(1), Postgres::start());
    let publishes_generated = postgres.run_sql("SHOW server_version_num").trim() >= "180000";
    postgres.run_sql(&format!(
        r#"CREATE TABLE members (team int, name text, folded text GENERATED ALWAYS AS (lower(name)) STORED,
          PRIMARY KEY (team, folded));
        INSERT INTO members VALUES (1, 'A'), (1, 'B');
        CREATE TABLE empty (); CREATE TABLE items (id int PRIMARY KEY, note text);
        CREATE PUBLICATION "It's, ""a\ $1 Feed" FOR ALL TABLES {}"#,
        if publishes_generated { "WITH (publish_generated_columns = stored)" } else { "" }
    ));
    let mut options = postgres.build_options();
    (options.publication, options.slot) = (r#"It's, "a\ $1 Feed"#.into(), "1_slot".into());
    let _replicator = server::Replicator::start(&cluster, options);
    let sender_id = postgres.wait_for_sender();
    for sql in [
        "INSERT INTO members VALUES (1, 'C'); INSERT INTO empty DEFAULT VALUES",
        "GRANT SELECT ON items TO PUBLIC; CREATE INDEX ON items (note); CREATE TEMPORARY TABLE scratch (id int)",
        "REINDEX INDEX CONCURRENTLY items_pkey",
        "VACUUM FULL ANALYZE items",
        "INSERT INTO items VALUES (1)",
    ] {
        postgres.run_sql(sql);
    }
    postgres.wait_until_replicated(&cluster, &["items"]);
    assert_eq!(postgres.wait_for_sender(), sender_id, "one of the commands caused a snapshot");
    assert_eq!(cluster.read_keys("pg/public.empty").len(), 1);
    let members = count_store_rows(&cluster, "members").unwrap();
    assert_eq!(members.len(), 3, "{members:?}");
    assert!(members.keys().all(|row| row.contains("folded") == publishes_generated));
}
