//! Backup, restore, import and export on real processes.

mod common;

use std::fmt::Write as _;
use std::path::Path;
use std::time::Duration;

use common::{TIMEOUT, TestCluster, create_command, run_command, wait_for, wait_until};
use jovial_client::{
    Client, ClientConfig, CollectionSpec, ErrorKind, Lease, LeaseOptions, OwnerKind, ReadTarget,
    ReadTime, Row, Rows, Timestamp,
};
use serde_json::{Value, json};
use tempfile::TempDir;

struct Files(TempDir);

impl Files {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn get_path(&self, name: &str) -> String {
        self.0.path().join(name).to_str().unwrap().to_owned()
    }

    /// Writes `row_count` rows of about 200 bytes, in order of key, and returns the path.
    fn write_rows(&self, name: &str, row_count: u32) -> String {
        let mut text = String::new();
        for index in 0..row_count {
            let (key, value) = (format!("{:08}", index / 2), format!("{index:0200}"));
            writeln!(text, r#"{{"key":"{key}","value":"{value}","count":1}}"#).unwrap();
        }
        std::fs::write(self.get_path(name), text).unwrap();
        self.get_path(name)
    }
}

async fn open_lease(addresses: &[String]) -> Lease {
    let client = Client::connect(ClientConfig::new(addresses)).await.unwrap().with_timeout(TIMEOUT);
    client.open_lease(LeaseOptions::new(OwnerKind::Client, "test")).await.unwrap()
}

/// Returns the row count and the checksum in a command's first line.
fn get_contents(lines: &[Value]) -> (u64, String) {
    (lines[0]["row_count"].as_u64().unwrap(), lines[0]["checksum"].as_str().unwrap().to_owned())
}

/// Returns 0 while the table does not exist.
fn count_rows(cluster: &TestCluster, table: &str) -> u64 {
    cluster.run_with_input(&["checksum", table], "").get_lines()[0]["row_count"]
        .as_u64()
        .unwrap_or(0)
}

fn elect(cluster: &TestCluster, role: &str) -> u64 {
    cluster.run(&["elect", role, "--lease", "1s"])[0]["epoch"].as_u64().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_rows_sources_metadata_and_settings_into_another_cluster() {
    let (old, new, files) = (TestCluster::start(1), TestCluster::start(1), Files::new());
    let lease = open_lease(old.addresses()).await;
    let specs = [
        CollectionSpec::table("acme/orders").with_retention(Duration::from_secs(3600)),
        CollectionSpec::source("acme/events"),
        CollectionSpec::source("acme/offsets"),
        CollectionSpec::source("acme/unwritten"),
    ];
    let created = lease.client().create_collections(&specs).await.unwrap();
    let value = vec![0xff; 1000];
    let keys: Vec<_> = (0..2000_u32).map(u32::to_be_bytes).collect();
    let rows: Rows = keys.iter().map(|key| Row { key, value: &value, diff: -2 }).collect();
    let upper = lease.client().get_timestamp().await.unwrap();
    for (source, upper) in [(&created[1], upper), (&created[2], Timestamp(2))] {
        let writer = lease.open_writer(source).await.unwrap();
        let updates = vec![(Timestamp(1), rows.clone())];
        writer.compare_and_append(Timestamp::MIN, upper, updates).await.unwrap();
    }
    lease.set_metadata(&created[0], 0, "first").await.unwrap();
    lease.set_metadata(&created[0], 1, "second").await.unwrap();
    old.commit_row("acme/orders", "1001", "paid");
    old.run(&["tenant", "set-quota", "acme", "--storage", "1GB"]);
    let summary = old.run(&["backup", &files.get_path("backup")]);
    let old_epoch = elect(&old, "controller/c1");

    for _ in 0..2 {
        assert_eq!(new.run(&["restore", &files.get_path("backup")]), summary);
    }
    assert_eq!(new.read_keys("acme/orders"), ["1001"]);
    let backup_timestamp = summary[0]["timestamp"].to_string();
    new.run_with_input(&["read", "acme/orders", "--at", &backup_timestamp], "")
        .expect_error("compacted");
    assert!(elect(&new, "controller/c1") > old_epoch);

    let client = open_lease(new.addresses()).await.client().clone();
    let restored = client.resolve_collections(&specs.map(|spec| spec.name)).await.unwrap();
    let descriptions = client.describe_collections(&restored).await.unwrap();
    let orders = &descriptions[0];
    assert_eq!((orders.metadata_version, &orders.metadata[..]), (2, &b"second"[..]));
    assert_eq!(orders.retention, Duration::from_secs(3600));
    let uppers: Vec<_> = descriptions[1..].iter().map(|description| description.upper).collect();
    assert_eq!(uppers, [upper, Timestamp(2), Timestamp::MIN]);
    for (source, upper) in restored[1..3].iter().zip(uppers) {
        let targets = [ReadTarget::all(source)];
        let snapshot = client.read(&targets, ReadTime::At(upper.previous())).await.unwrap();
        assert!(snapshot.rows(0).eq(rows.iter()));
        let partial = client.read(&targets, ReadTime::At(Timestamp::MIN)).await;
        assert_eq!(partial.unwrap_err().kind, ErrorKind::Compacted);
    }
    let quota = client.list_tenants().await.unwrap()[0].entry.quota;
    assert_eq!(quota.storage_bytes, Some(1_000_000_000));
}

#[test]
fn back_up_whole_transactions_while_they_commit() {
    let (cluster, files) = (TestCluster::start(3), Files::new());
    let tables: Vec<_> = (0..6).map(|index| format!("tenant{index}/table")).collect();
    let names = tables.iter().map(String::as_str);
    cluster.run(&["collection", "create"].into_iter().chain(names).collect::<Vec<_>>());
    let mut committer = cluster.spawn(&["commit"]);
    let mut commit_key = |key: u32| {
        let writes =
            tables.iter().map(|table| json!({"table": table, "key": key.to_string(), "value": ""}));
        committer.write_line(&json!({"writes": writes.collect::<Vec<_>>()}));
        committer.read_line()["timestamp"].as_u64().unwrap()
    };
    let mut timestamps = vec![commit_key(0)];
    let summary = std::thread::scope(|scope| {
        let backup = scope.spawn(|| cluster.run(&["backup", &files.get_path("backup")]));
        while !backup.is_finished() {
            timestamps.push(commit_key(timestamps.len() as u32));
        }
        backup.join().unwrap()
    });

    let backup_timestamp = summary[0]["timestamp"].as_u64().unwrap();
    let expected_count = timestamps.iter().filter(|time| **time <= backup_timestamp).count();
    let restored = TestCluster::start(1);
    restored.run(&["restore", &files.get_path("backup")]);
    for table in &tables {
        assert_eq!(restored.read_keys(table).len(), expected_count);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn fence_old_clients_and_move_time_forward_in_a_successor_cluster() {
    let (mut old, files) = (TestCluster::start(1), Files::new());
    old.run(&["collection", "create", "acme/orders"]);
    old.commit_row("acme/orders", "saved", "");
    old.run(&["backup", &files.get_path("backup")]);
    let old_lease = open_lease(old.addresses()).await;
    let old_table = old_lease.client().resolve_collection("acme/orders").await.unwrap();
    let lost_timestamp = old.commit_row("acme/orders", "lost", "");

    // The successor has the old address, so the old client reconnects to it.
    old.nodes[0].kill();
    std::fs::remove_dir_all(old.get_data_directory(0)).unwrap();
    old.nodes[0].restart().unwrap();
    let new = old;
    let min_timestamp = lost_timestamp + 3_600_000_000;
    let (backup, floor) = (files.get_path("backup"), min_timestamp.to_string());
    new.run(&["init", "--from-backup", &backup, "--min-timestamp", &floor]);
    new.run(&["restore", &backup]);

    let mut transaction = old_lease.with_timeout(Duration::from_secs(3)).begin_transaction();
    transaction.write(&old_table, b"zombie", b"", 1);
    transaction.commit().await.unwrap_err();
    assert!(new.commit_row("acme/orders", "new", "") > min_timestamp);
    assert_eq!(new.read_keys("acme/orders"), ["new", "saved"]);
    assert!(elect(&new, "controller/c1") > min_timestamp);

    new.run(&["backup", &files.get_path("future")]);
    let message = TestCluster::start(1)
        .run_with_input(&["restore", &files.get_path("future")], "")
        .expect_error("invalid");
    assert!(message.contains("--from-backup"), "{message}");
}

#[test]
fn restore_a_tenant_with_its_view_under_another_name() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let _services = ["controller", "worker"].map(|role| cluster.spawn(&[role, "--cluster", "c1"]));
    cluster.run(&["collection", "create", "acme/orders", "other/orders"]);
    let view = ["view", "create", "acme/total", "--cluster", "c1", "--op", "sum", "--input"];
    cluster.run(&[&view[..], &["acme/orders"]].concat());
    cluster.commit_row("acme/orders", "tea", "2");
    let read_total = |name| cluster.run(&["read", name])[0]["rows"][0]["value"].clone();
    assert_eq!(read_total("acme/total"), "2");
    let backup = files.get_path("backup");
    let summary = cluster.run(&["backup", &backup, "--tenant", "acme"]);
    assert_eq!(
        (&summary[0]["collection_count"], &summary[0]["view_count"]),
        (&json!(2), &json!(1))
    );

    cluster.commit_row("acme/orders", "tea", "30");
    cluster.run_with_input(&["restore", &backup], "").expect_error("already_exists");
    cluster
        .run_with_input(&["restore", &backup, "--tenant", "other"], "")
        .expect_error("not_found");
    cluster.run(&["restore", &backup, "--tenant", "acme", "--as", "copy"]);
    cluster.commit_row("copy/orders", "tea", "500");
    let read_copy = || cluster.run_with_input(&["read", "copy/total"], "").get_lines().remove(0);
    let total = wait_for("the view to be recomputed", || read_copy().get("rows").cloned());
    assert_eq!((&total[0]["value"], read_total("acme/total")), (&json!("502"), json!("32")));
}

#[test]
fn refuse_a_damaged_backup_before_changing_anything() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    cluster.run(&["import", "acme/orders", &files.write_rows("rows", 100)]);
    let backup = files.get_path("backup");
    cluster.run(&["backup", &backup]);
    cluster.run_with_input(&["backup", &backup], "").expect_error("invalid");
    run_command(create_command(&["restore", &backup, "--verify-only"]), "").expect_success();

    let replace_text = |from: &'static str, to: &'static str| {
        move |bytes: &[u8]| String::from_utf8_lossy(bytes).replace(from, to).into_bytes()
    };
    type Damage<'a> = &'a dyn Fn(&[u8]) -> Vec<u8>;
    let damages: [(_, Damage<'_>, _); 4] = [
        ("part-0.rows", &|bytes| [&bytes[..99], b"x", &bytes[100..]].concat(), "is damaged"),
        ("part-0.rows", &|bytes| bytes[..bytes.len() - 1].to_vec(), "is damaged"),
        ("manifest.json", &replace_text("orders", "ordera"), "fails its checksum"),
        ("manifest.json", &replace_text("format_version\":1", "format_version\":7"), "version=7"),
    ];
    for (name, damage, expected_cause) in damages {
        let path = Path::new(&backup).join(name);
        let intact = std::fs::read(&path).unwrap();
        std::fs::write(&path, damage(&intact)).unwrap();
        let arguments = ["restore", &backup, "--tenant", "acme", "--as", "copy"];
        let message = cluster.run_with_input(&arguments, "").expect_error("invalid");
        assert!(message.contains(expected_cause), "{message}");
        std::fs::write(&path, intact).unwrap();
    }
    cluster.run_with_input(&["read", "copy/orders"], "").expect_error("not_found");
}

/// A write quota slows the command, so that it is killed before it finishes.
fn interrupt_load(cluster: &TestCluster, tenant: &str, arguments: &[&str]) -> u64 {
    cluster.run(&["tenant", "set-quota", tenant, "--write-rate", "100kB"]);
    let table = format!("{tenant}/orders");
    let command = cluster.spawn(arguments);
    wait_until("the first batch", || count_rows(cluster, &table) > 0);
    drop(command);
    cluster.run(&["tenant", "set-quota", tenant, "--write-rate", "none"]);
    count_rows(cluster, &table)
}

#[test]
fn resume_a_killed_import_and_a_killed_restore() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let (rows, backup) = (files.write_rows("rows", 50_000), files.get_path("backup"));
    let expected = get_contents(&cluster.run(&["checksum", "--file", &rows]));
    let import = ["import", "acme/orders", &rows];
    let partial_count = interrupt_load(&cluster, "acme", &import);
    assert!(partial_count < 50_000);
    assert!(cluster.run(&import)[0]["skipped_row_count"].as_u64() >= Some(partial_count));
    assert_eq!(cluster.run(&import)[0]["skipped_row_count"], 50_000);
    assert_eq!(get_contents(&cluster.run(&["checksum", "acme/orders"])), expected);

    cluster.run(&["backup", &backup]);
    let restore = ["restore", &backup, "--tenant", "acme", "--as", "copy"];
    assert!(interrupt_load(&cluster, "copy", &restore) < 50_000);
    cluster.run(&restore);
    assert_eq!(get_contents(&cluster.run(&["checksum", "copy/orders"])), expected);
}

#[test]
fn import_nothing_from_a_file_with_a_bad_line_and_twice_with_a_label() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let (good, bad) = (files.write_rows("good", 5000), files.get_path("bad"));
    std::fs::write(&bad, std::fs::read_to_string(&good).unwrap() + "{\"key\": 1}\n").unwrap();
    let message =
        cluster.run_with_input(&["import", "acme/orders", &bad], "").expect_error("invalid");
    assert!(message.contains("line 5001"), "{message}");
    assert_eq!(cluster.run(&["collection", "list"]), Vec::<Value>::new());

    cluster.run(&["import", "acme/orders", &good]);
    cluster.run(&["import", "acme/orders", &good, "--label", "again"]);
    let rows = &cluster.run(&["read", "acme/orders", "--key", "00000000"])[0]["rows"];
    assert_eq!((&rows[0]["count"], &rows[1]["count"]), (&json!(2), &json!(2)));
}

#[test]
fn resume_an_export_at_its_own_timestamp() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let (rows, exported) = (files.write_rows("rows", 50_000), files.get_path("exported"));
    cluster.run(&["collection", "create", "acme/orders", "--retention", "1h"]);
    cluster.run(&["import", "acme/orders", &rows]);
    let export = ["export", "acme/orders", &exported];

    // The file size limit, in units of 512 bytes, ends the export after its first progress record.
    let mut limited = std::process::Command::new("sh");
    limited.args(["-c", "ulimit -f 20000; exec \"$@\"", "sh", common::EXECUTABLE]).args(export);
    limited.args(["--store", &cluster.addresses()[0]]);
    assert!(!run_command(limited, "").0.status.success());
    assert!(!Path::new(&exported).exists());

    cluster.commit_row("acme/orders", "later", "");
    let summary = cluster.run(&export);
    assert!(summary[0]["skipped_row_count"].as_u64() > Some(0));
    assert_eq!(get_contents(&summary), get_contents(&cluster.run(&["checksum", "--file", &rows])));
    assert!(std::fs::read(&exported).unwrap() == std::fs::read(&rows).unwrap());
    cluster.run_with_input(&export, "").expect_error("already_exists");
}
