//! What the replicator cannot replicate exactly, or must not touch, ends it with the name and the cause.

use jovial_postgres::Options;

use crate::common::TestCluster;
use crate::server::{Postgres, Replicator};

#[test]
#[ignore = "needs Debian's postgresql package"]
fn refuse_tables_that_cannot_be_replicated() {
    let (cluster, postgres) = (TestCluster::start(1), Postgres::start());
    postgres.run_sql(
        "CREATE TABLE items (id int PRIMARY KEY); CREATE SCHEMA other;
        CREATE PUBLICATION everything FOR ALL TABLES WITH (publish_via_partition_root)",
    );
    let cases: &[(&str, &[&str])] = &[
        (
            "CREATE TABLE other.t (id int) PARTITION BY LIST (id);
            CREATE UNLOGGED TABLE other.part PARTITION OF other.t DEFAULT",
            &["other.t", "other.part is unlogged"],
        ),
        (
            "CREATE TYPE other.pair AS (a int, b regclass[]); CREATE TABLE other.t (subject other.pair)",
            &["other.t", "subject", "regclass"],
        ),
        ("CREATE TABLE other.t (rights aclitem)", &["other.t", "rights", "aclitem"]),
        (
            r#"CREATE SCHEMA "other.a"; CREATE TABLE "other.a".b (); CREATE TABLE other."a.b" ()"#,
            &[r#""other.a".b"#, r#"other."a.b""#],
        ),
        ("CREATE TABLE other.\"a\nb\" ()", &["other.", "control character"]),
        (
            "CREATE TABLE other.t (id int PRIMARY KEY, note text); INSERT INTO other.t VALUES (7, repeat('x', 2000000))",
            &["other.t", r#"["7"]"#, "too large"],
        ),
        (
            "CREATE TABLE other.t (); REVOKE ALL ON other.t FROM capture",
            &["other.t", "permission denied"],
        ),
        (
            "CREATE TABLE other.t (); ALTER TABLE other.t ENABLE ROW LEVEL SECURITY",
            &["other.t", "row-level security"],
        ),
    ];
    let mut replicator = postgres.start_replicator(&cluster);
    for (index, (sql, expected_parts)) in cases.iter().enumerate() {
        postgres.run_sql(sql);
        replicator.expect_refusal(expected_parts);
        assert_eq!(postgres.run_sql("SELECT slot_name FROM pg_replication_slots"), "");
        postgres.run_sql(&format!(
            "DROP SCHEMA other CASCADE; CREATE SCHEMA other; INSERT INTO items VALUES ({index})"
        ));
        replicator = postgres.start_replicator(&cluster);
        postgres.wait_until_replicated(&cluster, &["items"]);
    }
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn refuse_slots_and_tables_of_others() {
    let (cluster, postgres) = (TestCluster::start(1), Postgres::start());
    postgres.run_sql(
        "CREATE TABLE items (id int PRIMARY KEY); CREATE PUBLICATION everything FOR ALL TABLES",
    );
    postgres.run_sql("CREATE DATABASE depot");
    postgres.run_sql("SELECT pg_create_physical_replication_slot('standby')");
    postgres.run_sql("SELECT pg_create_logical_replication_slot('inactive', 'pgoutput')");
    let _replicator = postgres.start_replicator(&cluster);
    let sender_id = postgres.wait_for_sender();
    for (tenant, slot, database, expected_part) in [
        ("second", "jovial", "postgres", "uses slot jovial"),
        ("second", "standby", "postgres", "slot standby belongs to another consumer"),
        ("second", "inactive", "depot", "slot inactive belongs to another consumer"),
        ("second", "inactive", "postgres", "tenant second has never used it"),
        ("pg", "second", "postgres", "slot jovial replicates into pg/public.items"),
    ] {
        let (tenant, slot, database) = (tenant.into(), slot.into(), database.into());
        let options = Options { tenant, slot, database, ..postgres.build_options() };
        Replicator::start(&cluster, options).expect_refusal(&[expected_part]);
    }
    let options = Options { host: "database.invalid".into(), ..postgres.build_options() };
    Replicator::start(&cluster, options).expect_refusal(&["TLS", "database.invalid"]);
    let slots = postgres.run_sql("SELECT slot_name FROM pg_replication_slots ORDER BY 1");
    assert_eq!(slots, "inactive\njovial\nstandby\n");
    assert_eq!(postgres.wait_for_sender(), sender_id);
}

#[test]
#[ignore = "needs Debian's postgresql package"]
fn wait_for_table_that_has_left_the_publication_of_another_slot() {
    let (cluster, postgres) = (TestCluster::start(1), Postgres::start());
    postgres.run_sql(
        "CREATE TABLE moved AS SELECT 1 AS id;
        CREATE PUBLICATION everything FOR TABLE moved; CREATE PUBLICATION second",
    );
    let owner = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &["moved"]);
    drop(owner);
    postgres.run_sql(
        "ALTER PUBLICATION everything DROP TABLE moved; ALTER PUBLICATION second ADD TABLE moved;
        INSERT INTO moved VALUES (2)",
    );
    let (slot, publication) = ("second".into(), "second".into());
    let _receiver =
        Replicator::start(&cluster, Options { slot, publication, ..postgres.build_options() });
    // A second attempt has another slot, and shows that the first has met the claim.
    let query = "SELECT confirmed_flush_lsn FROM pg_replication_slots
        WHERE slot_name = 'second' AND confirmed_flush_lsn IS NOT NULL";
    let first_lsn = postgres.wait_for_row(query);
    postgres.wait_for_row(&format!("{query} AND confirmed_flush_lsn <> '{}'", first_lsn.trim()));
    let _owner = postgres.start_replicator(&cluster);
    postgres.wait_until_replicated(&cluster, &["moved"]);
}
