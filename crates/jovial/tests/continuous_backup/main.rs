//! Continuous backups, and restores of their timestamps, on real processes.

#[path = "../common/mod.rs"]
mod common;

mod faulty_store;
mod outages;
mod random;
mod restores;
mod s3;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use common::{Running, TIMEOUT, TestCluster, run_command, wait_until};
use jovial_backup::{
    BackupLocation, BackupSummary, ContinuousBackup, ContinuousOptions, Scope,
    run_continuous_backup,
};
use jovial_client::{
    Client, ClientConfig, CollectionSpec, ErrorKind, Lease, LeaseOptions, OwnerKind, ReadTarget,
    ReadTime, Timestamp,
};
use jovial_cluster::Signal;
use jovial_proto::control::MAX_CATALOG_BATCH;
use jovial_services::{CancellationToken, ExternalWorkload, begin_replacement};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

fn get_path(cluster: &TestCluster, name: &str) -> String {
    cluster.directory().join(name).display().to_string()
}

/// Waits until `backup` covers `timestamp`.
fn wait_for_coverage(backup: &Running, timestamp: u64) {
    let get_upper = |line: Value| line["upper"].as_u64().unwrap_or_else(|| panic!("{line}"));
    while get_upper(backup.read_line()) <= timestamp {}
}

fn start_backup(cluster: &TestCluster, location: &str) -> Running {
    let backup = cluster.spawn(&["backup", location, "--continuous"]);
    wait_for_coverage(&backup, 0);
    backup
}

fn restore_tenant(
    cluster: &TestCluster,
    location: &str,
    timestamp: u64,
    name: &str,
) -> common::Finished {
    let timestamp = timestamp.to_string();
    cluster.run_with_input(
        &["restore", location, "--tenant", "t", "--as", name, "--at", &timestamp],
        "",
    )
}

fn list_names(cluster: &TestCluster, tenant: &str) -> Vec<String> {
    let lines = cluster.run(&["collection", "list"]);
    let names = lines.iter().map(|line| line["name"].as_str().unwrap());
    names
        .filter_map(|name| Some(name.strip_prefix(tenant)?.strip_prefix('/')?.to_owned()))
        .collect()
}

async fn open_lease(cluster: &TestCluster) -> Lease {
    let client = Client::connect(ClientConfig::new(cluster.addresses())).await.unwrap();
    client
        .with_timeout(TIMEOUT)
        .open_lease(LeaseOptions::new(OwnerKind::Client, "test"))
        .await
        .unwrap()
}

fn list_files(directory: impl AsRef<Path>) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(directory).unwrap();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.sort();
    paths
}

#[test]
fn restore_each_timestamp_across_a_crash_and_a_failover() {
    let mut cluster = TestCluster::start(3);
    let location = get_path(&cluster, "backup");
    cluster.run(&["collection", "create", "t/a", "other/a", "--retention", "0s"]);
    let before_backup = cluster.commit_row("t/a", "0", "");
    let backup = start_backup(&cluster, &location);
    let mut commits = vec![cluster.commit_row("t/a", "1", ""), cluster.commit_row("t/a", "2", "")];
    drop(backup);
    commits.push(cluster.commit_row("t/a", "3", ""));
    let mut backup = start_backup(&cluster, &location);
    cluster.nodes[0].kill();
    commits.push(cluster.commit_row("t/a", "4", ""));
    let retraction = json!({"writes": [
        {"table": "t/a", "key": "0", "value": "", "diff": -1},
        {"table": "other/a", "key": "0", "value": ""},
    ]});
    let lines = cluster.run_with_input(&["commit"], retraction.to_string()).expect_success();
    let bad_write = lines[0]["timestamp"].as_u64().unwrap();
    wait_for_coverage(&backup, bad_write);
    backup.send_signal(Signal::SIGTERM);
    assert!(backup.wait_for_exit().success());
    cluster.nodes[0].restart().unwrap();

    let keys = ["0", "1", "2", "3", "4"];
    for (index, timestamp) in commits.into_iter().chain([bad_write]).enumerate() {
        restore_tenant(&cluster, &location, timestamp - 1, &format!("c{index}")).expect_success();
        assert_eq!(cluster.read_keys(&format!("c{index}/a")), keys[..=index]);
    }
    restore_tenant(&cluster, &location, before_backup - 1, "early").expect_error("compacted");
    restore_tenant(&cluster, &location, bad_write + 600_000_000, "late").expect_error("invalid");

    let new = TestCluster::start(1);
    new.run(&["restore", &location]);
    assert_eq!(
        (new.read_keys("t/a"), new.read_keys("other/a")),
        (cluster.read_keys("t/a"), vec!["0".into()])
    );
    let message =
        new.run_with_input(&["backup", &location, "--continuous"], "").expect_error("invalid");
    assert!(message.contains("another cluster"), "{message}");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_catalog_metadata_and_sources_as_of_timestamp() {
    let cluster = TestCluster::start(1);
    let (location, lease) = (get_path(&cluster, "backup"), open_lease(&cluster).await);
    let client = lease.client();
    let backup = start_backup(&cluster, &location);
    let specs = [
        CollectionSpec::table("t/blue"),
        CollectionSpec::table("t/green"),
        CollectionSpec::source("t/events"),
    ];
    let created = client.create_collections(&specs).await.unwrap();
    cluster.commit_row("t/blue", "blue", "");
    cluster.commit_row("t/green", "green", "");
    cluster.run(&[
        "view",
        "create",
        "t/view",
        "--cluster",
        "c1",
        "--op",
        "count",
        "--input",
        "t/blue",
    ]);
    let rows_path = get_path(&cluster, "rows.jsonl");
    std::fs::write(&rows_path, r#"{"key": "imported", "value": ""}"#).unwrap();
    cluster.run(&["import", "t/imported", &rows_path]);
    let writer = lease.open_writer(&created[2]).await.unwrap();
    let (mut times, mut version) = (Vec::new(), 0);
    for index in 0..3 {
        version =
            lease.set_metadata(&created[0], version, format!("schema {index}")).await.unwrap();
        let (mut batch, timestamp) = (writer.begin_append(), client.get_timestamp().await.unwrap());
        batch.write(timestamp, b"event", b"", 1);
        batch.compare_and_append(writer.upper(), timestamp.next()).await.unwrap();
        times.push(timestamp);
    }
    wait_for_coverage(&backup, times[2].0);
    cluster.run(&["view", "drop", "t/view"]);
    cluster.run(&["collection", "drop", "t/imported", "t/blue"]);
    cluster.run(&["collection", "create", "t/blue"]);
    cluster.commit_row("t/blue", "recreated", "");
    let last = client.get_timestamp().await.unwrap();
    wait_for_coverage(&backup, last.0);

    let new = TestCluster::start(1);
    let new_lease = open_lease(&new).await;
    let new_client = new_lease.client();
    for (version, timestamp) in times.into_iter().enumerate() {
        let tenant = format!("v{version}");
        restore_tenant(&new, &location, timestamp.0, &tenant).expect_success();
        let names = ["blue", "events"].map(|name| format!("{tenant}/{name}"));
        let restored = new_client.resolve_collections(&names).await.unwrap();
        let descriptions = new_client.describe_collections(&restored).await.unwrap();
        assert_eq!(descriptions[0].metadata, format!("schema {version}"));
        assert_eq!(descriptions[1].upper, timestamp.next());
        let source = restored[1].with_history_version(Some(descriptions[1].history_version));
        let events =
            new_client.read(&[ReadTarget::all(&source)], ReadTime::At(timestamp)).await.unwrap();
        assert!(events.rows(0).map(|row| row.diff).eq([version as i64 + 1]));
        assert_eq!(new.read_keys(&names[0]), ["blue"]);
    }
    assert_eq!(new.run(&["view", "list"])[0]["inputs"], json!(["v0/blue"]));
    assert_eq!(new.run(&["import", "v0/imported", &rows_path])[0]["skipped_row_count"], 1);

    new.run(&["restore", &location, "--at", &last.to_string()]);
    assert_eq!(list_names(&new, "t"), ["blue", "events", "green"]);
    assert_eq!(new.read_keys("t/blue"), ["recreated"]);
    while client.find_collections(&[created[0].id()]).await.unwrap()[0].is_some() {
        // The store deletes a dropped collection once the backup has released it.
        backup.read_line();
        assert!(client.get_timestamp().await.unwrap() < last + TIMEOUT);
    }
}

/// Kills `backup`, and ends its lease, as a long outage does.
async fn kill_backup(backup: Running, client: &Client) {
    drop(backup);
    revoke_holders(client).await;
}

async fn revoke_holders(client: &Client) {
    let leases =
        BTreeSet::from_iter(client.list_holds(&[]).await.unwrap().into_iter().map(|it| it.lease));
    for lease in leases {
        client.revoke_lease(lease).await.unwrap();
    }
}

/// Changes more entries than the catalog's feed returns.
async fn overflow_change_feed(client: &Client) {
    let specs =
        Vec::from_iter((0..512).map(|index| CollectionSpec::source(format!("filler/{index}"))));
    let ids =
        Vec::from_iter(client.ensure_collections(&specs).await.unwrap().iter().map(|it| it.id()));
    for index in 0..=MAX_CATALOG_BATCH / ids.len() {
        client.assign_sources(&ids, &index.to_string()).await.unwrap();
    }
}

async fn extract_backup(
    location: &BackupLocation,
    timestamp: Option<Timestamp>,
    scope: Scope<'_>,
) -> anyhow::Result<BackupSummary> {
    let (backup, directory) =
        (ContinuousBackup::open(location).await?.unwrap(), tempfile::tempdir()?);
    Ok(backup.extract_backup(timestamp, scope, directory.path()).await?.summarize())
}

fn get_since(cluster: &TestCluster, name: &str) -> u64 {
    cluster.run(&["collection", "show", name])[0]["since"].as_u64().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn cover_an_outage_that_outlasts_the_lease_and_the_retention() {
    let cluster = TestCluster::start(1);
    let (location, lease) = (get_path(&cluster, "backup"), open_lease(&cluster).await);
    cluster.run(&["collection", "create", "t/a", "t/dropped", "--retention", "0s"]);
    // The other tenant shows when the store has compacted.
    let arguments = ["backup", &location, "--continuous", "--tenant", "t"];
    let backup = cluster.spawn(&arguments);
    wait_for_coverage(&backup, 0);
    kill_backup(backup, lease.client()).await;
    cluster.commit_row("t/dropped", "row", "");
    let commits = ["first", "second"].map(|key| cluster.commit_row("t/a", key, ""));
    cluster.run(&["collection", "drop", "t/dropped"]);
    cluster.run(&["collection", "create", "other/unheld", "--retention", "0s"]);
    let last = cluster.commit_row("other/unheld", "row", "");
    wait_until("compaction", || get_since(&cluster, "other/unheld") > last);
    wait_for_coverage(&cluster.spawn(&arguments), last);

    restore_tenant(&cluster, &location, commits[0], "copy").expect_success();
    assert_eq!(
        (cluster.read_keys("copy/a"), cluster.read_keys("copy/dropped")),
        (vec!["first".into()], vec!["row".into()])
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_a_savepoint_while_its_replacement_fails() {
    let cluster = TestCluster::start(1);
    let lease = open_lease(&cluster).await;
    let location = BackupLocation::create(&cluster.directory().join("backup")).await.unwrap();
    let (options, shutdown) = (ContinuousOptions::default(), CancellationToken::new());
    let list_sinces = || {
        Vec::from_iter(
            cluster.run(&["savepoint", "list"]).iter().map(|it| it["since"].as_u64().unwrap()),
        )
    };
    // The backup refreshes a savepoint just after it has reported an upper.
    let run_backup_until = async |is_done: &mut dyn FnMut() -> bool| {
        let report_upper =
            |_| Ok(if is_done() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) });
        let backup =
            run_continuous_backup(lease.client(), &location, &options, &shutdown, report_upper);
        tokio::time::timeout(TIMEOUT, backup).await.unwrap().unwrap();
    };
    cluster.run(&["collection", "create", "t/a"]);
    run_backup_until(&mut || !list_sinces().is_empty()).await;

    cluster.run(&["collection", "create", "t/dropped"]);
    let (created_at, mut is_dropped) = (cluster.commit_row("t/dropped", "row", ""), false);
    run_backup_until(&mut || {
        if !std::mem::replace(&mut is_dropped, true) {
            cluster.run(&["collection", "drop", "t/dropped"]);
        }
        let sinces = list_sinces();
        assert!(!sinces.is_empty(), "no savepoint holds t/a");
        matches!(sinces[..], [since] if since > created_at)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_interval_that_was_compacted_while_backup_was_down() {
    let cluster = TestCluster::start(1);
    let (location, lease) = (get_path(&cluster, "backup"), open_lease(&cluster).await);
    cluster.run(&["collection", "create", "t/a", "--retention", "0s"]);
    let backup = cluster.spawn(&["backup", &location, "--continuous", "--max-hold", "1s"]);
    wait_for_coverage(&backup, 0);
    let first = cluster.commit_row("t/a", "first", "");
    wait_for_coverage(&backup, first);
    kill_backup(backup, lease.client()).await;
    let skipped = cluster.commit_row("t/a", "skipped", "");
    wait_until("compaction", || get_since(&cluster, "t/a") > skipped);
    let backup = start_backup(&cluster, &location);
    let last = cluster.commit_row("t/a", "last", "");
    wait_for_coverage(&backup, last);

    let message = restore_tenant(&cluster, &location, skipped, "skipped").expect_error("compacted");
    assert!(message.contains("t/a was compacted"), "{message}");
    restore_tenant(&cluster, &location, first, "first").expect_success();
    restore_tenant(&cluster, &location, last, "last").expect_success();
    assert_eq!(cluster.read_keys("first/a"), ["first"]);
    assert_eq!(cluster.read_keys("last/a"), ["first", "last", "skipped"]);
}

#[test]
fn refuse_damaged_or_missing_objects_and_other_contents() {
    let cluster = TestCluster::start(1);
    let location = get_path(&cluster, "backup");
    cluster.run(&["collection", "create", "t/a"]);
    cluster.commit_row("t/a", "key", &"compressible".repeat(10_000));
    let backup = start_backup(&cluster, &location);
    for _ in 0..2 {
        wait_for_coverage(&backup, cluster.commit_row("t/a", "key", ""));
    }
    drop(backup);
    let verify = || cluster.run_with_input(&["restore", &location, "--verify-only"], "");
    assert_eq!(verify().expect_success()[0]["row_count"], 2);
    for directory in ["bases", "segments", "parts"] {
        let path = &list_files(format!("{location}/{directory}"))[0];
        let intact = std::fs::read(path).unwrap();
        assert!(intact.len() < 10_000, "{path:?} is not compressed");
        let mut damaged = intact.clone();
        damaged[intact.len() / 2] ^= 1;
        std::fs::write(path, damaged).unwrap();
        assert!(verify().expect_error("invalid").contains("is damaged"));
        std::fs::remove_file(path).unwrap();
        verify().expect_error("not_found");
        std::fs::write(path, intact).unwrap();
    }
    // The newest segment is needed only for its own timestamps.
    let newest = list_files(format!("{location}/segments"))
        .into_iter()
        .rfind(|it| !it.to_string_lossy().contains('#'));
    std::fs::write(newest.unwrap(), "damaged").unwrap();
    let message = verify().expect_error("invalid");
    let last = message.rsplit_once("a timestamp up to ").unwrap().1.trim();
    cluster.run(&["restore", &location, "--verify-only", "--at", last]);
    let occupied = cluster.directory().display().to_string();
    let message =
        cluster.run_with_input(&["backup", &occupied, "--continuous"], "").expect_error("invalid");
    assert!(message.contains("neither empty"), "{message}");
}

#[tokio::test(flavor = "multi_thread")]
async fn write_bases_and_delete_what_retention_does_not_need() {
    let cluster = TestCluster::start(1);
    let (path, lease) = (get_path(&cluster, "backup"), open_lease(&cluster).await);
    cluster.run(&["collection", "create", "t/a", "other/a"]);
    let location = BackupLocation::create(path.as_ref()).await.unwrap();
    let (tenant, retention) = (Some("t".into()), Some(Duration::from_secs(2)));
    let options =
        ContinuousOptions { tenant, retention, min_bytes_between_bases: 0, ..Default::default() };
    let mut commits = Vec::new();
    let commit_row = |_| {
        commits.push(cluster.commit_row("t/a", &commits.len().to_string(), ""));
        let first_base = &list_files(format!("{path}/bases"))[0];
        let first_index: usize =
            first_base.file_name().unwrap().to_str().unwrap().parse().unwrap_or(0);
        Ok(if first_index < 2 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    };
    let shutdown = CancellationToken::new();
    run_continuous_backup(lease.client(), &location, &options, &shutdown, commit_row)
        .await
        .unwrap();

    let backup = ContinuousBackup::open(&location).await.unwrap().unwrap();
    let coverage = backup.coverage();
    assert!(coverage.since.0 > commits[0], "{coverage:?}");
    assert!(coverage.upper.duration_since(coverage.since) >= Duration::from_secs(2));
    for (index, timestamp) in
        commits[..commits.len() - 1].iter().copied().map(Timestamp).enumerate()
    {
        let directory = tempfile::tempdir().unwrap();
        match backup.extract_backup(Some(timestamp), Scope::Store, directory.path()).await {
            Ok(extracted) => {
                let summary = extracted.summarize();
                assert_eq!((summary.collection_count, summary.row_count), (1, index as u64 + 1));
            }
            Err(error) => {
                assert!(timestamp < coverage.since, "{error:#}");
                assert_eq!(
                    error.downcast::<jovial_client::Error>().unwrap().kind,
                    ErrorKind::Compacted
                );
            }
        }
    }

    // The latest timestamp needs only the latest base.
    let expected = extract_backup(&location, None, Scope::Store).await.unwrap().row_count;
    std::fs::write(&list_files(format!("{path}/bases"))[0], "damaged").unwrap();
    assert_eq!(extract_backup(&location, None, Scope::Store).await.unwrap().row_count, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn follow_more_collections_than_one_lookup_returns() {
    let cluster = TestCluster::start(1);
    let (location, lease) = (get_path(&cluster, "backup"), open_lease(&cluster).await);
    let backup = start_backup(&cluster, &location);
    let names = Vec::from_iter((0..2000).map(|index| format!("t/{index:0200}")));
    let specs = Vec::from_iter(names.iter().map(CollectionSpec::table));
    lease.client().create_collections(&specs).await.unwrap();
    wait_for_coverage(&backup, cluster.commit_row(&names[1999], "key", ""));
    let summary = &cluster.run(&["restore", &location, "--verify-only"])[0];
    assert_eq!((&summary["collection_count"], &summary["row_count"]), (&json!(2000), &json!(1)));
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_idempotency_keys_and_sources_off_the_timeline_into_a_successor() {
    let mut cluster = TestCluster::start(1);
    let (location, lease) = (get_path(&cluster, "backup"), open_lease(&cluster).await);
    let names = ["t/offsets", "t/closed", "t/unwritten"];
    let sources = lease.client().create_collections(&names.map(CollectionSpec::source)).await;
    let writers = lease.open_writers(&sources.unwrap()).await.unwrap();
    cluster.run(&["collection", "create", "t/_idempotency"]);
    let record = json!({"v1": {"is_committed": true, "read_timestamp": 1, "written_at": 2}});
    let append_row = async |index: usize, timestamp, new_upper| {
        let mut batch = writers[index].begin_append();
        batch.write(timestamp, b"row", b"", 1);
        batch.compare_and_append(writers[index].upper(), new_upper).await.unwrap();
    };
    // One half is in the base, and the other in a segment.
    let mut commits = vec![cluster.commit_row("t/_idempotency", "0", &record.to_string())];
    let future = Timestamp(commits[0]) + Duration::from_secs(86_400);
    append_row(0, Timestamp(0), Timestamp(5)).await;
    append_row(1, Timestamp(commits[0]), future).await;
    let backup = start_backup(&cluster, &location);
    append_row(0, Timestamp(7), Timestamp(9)).await;
    append_row(1, future, Timestamp::MAX).await;
    commits.push(cluster.commit_row("t/_idempotency", "1", &record.to_string()));
    wait_for_coverage(&backup, commits[1]);
    drop(backup);

    cluster.nodes[0].kill();
    std::fs::remove_dir_all(cluster.get_data_directory(0)).unwrap();
    cluster.nodes[0].restart().unwrap();
    cluster.run(&["init", "--from-backup", &location, "--trust-clocks"]);
    cluster.run(&["restore", &location]);
    let read = &cluster.run(&["read", "t/_idempotency"])[0];
    let margin_micros = 5_000_000;
    assert!(read["timestamp"].as_u64().unwrap() > commits[1] + margin_micros);
    let get_commit = |row: &Value| {
        let record: Value = serde_json::from_str(row["value"].as_str().unwrap()).unwrap();
        record["v1"]["committed_at"].as_u64().unwrap()
    };
    assert_eq!(Vec::from_iter(read["rows"].as_array().unwrap().iter().map(get_commit)), commits);
    let client = open_lease(&cluster).await.client().clone();
    let sources = client.resolve_collections(&names).await.unwrap();
    let uppers =
        client.describe_collections(&sources).await.unwrap().into_iter().map(|it| it.upper);
    assert!(uppers.eq([Timestamp(9), Timestamp::MAX, Timestamp::MIN]));
    for (index, timestamp, count) in
        [(0, Timestamp(8), 2), (1, future.previous(), 1), (1, future, 2)]
    {
        let version = client.describe_collection(&sources[index]).await.unwrap().history_version;
        let targets = [ReadTarget::all(&sources[index].with_history_version(Some(version)))];
        let snapshot = client.read(&targets, ReadTime::At(timestamp)).await.unwrap();
        assert!(snapshot.rows(0).map(|row| row.diff).eq([count]), "{snapshot:?}");
    }
}

#[test]
fn refuse_only_the_interval_that_a_forced_recovery_lost() {
    let mut cluster = TestCluster::start(3);
    let location = get_path(&cluster, "backup");
    cluster.run(&["collection", "create", "t/a", "u/a", "u/b"]);
    cluster.commit_row("u/a", "a", "");
    let backup = start_backup(&cluster, &location);
    let kept = cluster.commit_row("t/a", "kept", "");
    cluster.wait_for_first_node();
    cluster.nodes[0].kill();
    cluster.run(&["collection", "create", "t/lost"]);
    cluster.commit_row("t/lost", "lost", "");
    cluster.run(&["collection", "swap", "u/a", "u/b"]);
    let lost = cluster.commit_row("t/a", "lost", "");
    wait_for_coverage(&backup, lost);
    cluster.recover_from_first_node();
    cluster.run(&["recover", "accept", "--all", "--accept-risk"]);
    cluster.run(&["collection", "create", "t/new"]);
    cluster.commit_row("t/new", "new", "");
    let later = cluster.commit_row("t/a", "later", "");
    wait_for_coverage(&backup, later);
    let last = cluster.commit_row("t/a", "last", "");
    wait_for_coverage(&backup, last);

    let check_restore = |name: &str, timestamp, tables: &[&str], keys: &[&str]| {
        restore_tenant(&cluster, &location, timestamp, name).expect_success();
        assert_eq!(list_names(&cluster, name), tables);
        assert_eq!(cluster.read_keys(&format!("{name}/a")), keys);
    };
    check_restore("kept", kept, &["a"], &["kept"]);
    // The backup is the only copy of these.
    check_restore("lost", lost, &["a", "lost"], &["kept", "lost"]);
    check_restore("last", last, &["a", "new"], &["kept", "last", "later"]);
    assert_eq!(cluster.read_keys("lost/lost"), ["lost"]);
    assert_eq!(cluster.read_keys("last/new"), ["new"]);
    // The recovery has undone the swap.
    cluster.run(&["restore", &location, "--tenant", "u", "--as", "unswapped"]);
    assert_eq!([cluster.read_keys("u/a"), cluster.read_keys("unswapped/a")], [["a"], ["a"]]);
}

type Contents = BTreeMap<(String, Vec<u8>), i64>;

/// Returns the counts of all rows of the tables in `backup`.
async fn read_contents(backup: &jovial_backup::Backup) -> Contents {
    let mut contents = Contents::new();
    for collection in backup.list_collections() {
        for (_, rows) in backup.read_updates(&collection.name).await.unwrap() {
            contents.extend(
                rows.iter().map(|row| ((collection.name.clone(), row.key.to_vec()), row.diff)),
            );
        }
    }
    contents
}

#[tokio::test(flavor = "multi_thread")]
async fn equal_a_recomputation_at_every_commit_across_moves_and_recreations() {
    let cluster = TestCluster::start(1);
    let (location, lease) = (get_path(&cluster, "backup"), open_lease(&cluster).await);
    let client = lease.client();
    let specs =
        ["t/a", "t/b", "u/a"].map(|name| CollectionSpec::table(name).with_retention(TIMEOUT));
    let mut tables = client.create_collections(&specs).await.unwrap();
    let mut backup = start_backup(&cluster, &location);
    let (mut random, mut contents, mut expected) =
        (ChaCha8Rng::seed_from_u64(1), Contents::new(), Vec::new());
    for step in 1..=120 {
        let index = random.random_range(0..tables.len());
        if step % 10 == 0 {
            let destination = random.random_range(2..4).to_string();
            cluster.run(&["collection", "move", tables[index].name(), "--to", &destination]);
        } else if step % 13 == 0 {
            client.drop_collections(&tables[index..=index]).await.unwrap();
            tables[index] =
                client.create_collections(&specs[index..=index]).await.unwrap().remove(0);
            contents.retain(|(name, _), _| *name != specs[index].name);
            wait_for_coverage(&backup, client.get_timestamp().await.unwrap().0);
        } else if step % 37 == 0 {
            drop(backup);
            backup = start_backup(&cluster, &location);
        }
        let mut transaction = lease.begin_transaction();
        let earlier = contents.clone();
        for table in &tables {
            let (key, diff) = ([random.random_range(0..8)], random.random_range(-2..=2));
            if diff != 0 {
                transaction.write(table, &key, b"", diff);
                *contents.entry((table.name().to_owned(), key.to_vec())).or_default() += diff;
            }
        }
        contents.retain(|_, count| *count != 0);
        if contents != earlier {
            let timestamp = transaction.commit().await.unwrap();
            expected.extend([(timestamp.previous(), earlier), (timestamp, contents.clone())]);
        }
    }
    wait_for_coverage(&backup, expected.last().unwrap().0.0);

    let backup = ContinuousBackup::find(location.as_ref()).await.unwrap().unwrap();
    for (timestamp, contents) in expected {
        let directory = tempfile::tempdir().unwrap();
        let extracted =
            backup.extract_backup(Some(timestamp), Scope::Store, directory.path()).await;
        assert_eq!(read_contents(&extracted.unwrap()).await, contents, "timestamp={timestamp}");
    }
}

#[test]
fn undo_a_bad_write_to_one_collection_while_the_backup_runs() {
    let cluster = TestCluster::start(1);
    let [location, single] = ["backup", "single"].map(|name| get_path(&cluster, name));
    cluster.run(&["collection", "create", "t/orders", "t/items"]);
    let backup = start_backup(&cluster, &location);
    cluster.commit_row("t/orders", "good", "");
    cluster.run(&["backup", &single]);
    let bad_write = cluster.commit_row("t/orders", "bad", "");
    wait_for_coverage(&backup, cluster.commit_row("t/items", "later", ""));
    let before = (bad_write - 1).to_string();
    let restore = |options: &[&str]| {
        let arguments = ["restore", &location, "--at", &before, "--collection"];
        cluster.run_with_input(&[&arguments, options].concat(), "")
    };
    restore(&["t/missing"]).expect_error("not_found");
    restore(&["t/orders", "--as", "before"]).expect_error("invalid");
    restore(&["t/orders"]).expect_error("already_exists");
    restore(&["t/orders", "--as", "t/before"]).expect_success();
    cluster.run(&["restore", &single, "--collection", "t/orders", "--as", "other/single"]);
    cluster
        .run_with_input(&["restore", &single, "--at", &bad_write.to_string()], "")
        .expect_error("invalid");
    cluster.run(&["collection", "drop", "t/orders"]);
    restore(&["t/orders"]).expect_success();
    for name in ["t/before", "other/single", "t/orders"] {
        assert_eq!(cluster.read_keys(name), ["good"]);
    }

    // The backup has both histories of the name.
    let last = cluster.commit_row("t/orders", "new", "");
    wait_for_coverage(&backup, last);
    for (tenant, timestamp, keys) in
        [("old", bad_write, ["bad", "good"]), ("new", last, ["good", "new"])]
    {
        restore_tenant(&cluster, &location, timestamp, tenant).expect_success();
        assert_eq!(cluster.read_keys(&format!("{tenant}/orders")), keys);
    }
    assert_eq!(cluster.read_keys("new/items"), ["later"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_the_future_gaps_of_a_source_and_keep_stopped_views_stopped() {
    let cluster = TestCluster::start(1);
    let (location, lease) = (get_path(&cluster, "backup"), open_lease(&cluster).await);
    let client = lease.client();
    let _services = ["controller", "worker"].map(|role| cluster.spawn(&[role, "--cluster", "c1"]));
    cluster.run(&["collection", "create", "t/input", "other/input", "other/kept"]);
    let backup = cluster.spawn(&["backup", &location, "--continuous", "--tenant", "t"]);
    wait_for_coverage(&backup, 0);
    let spec = CollectionSpec::source("t/events").with_retention(Duration::from_secs(3600));
    let writer =
        lease.open_writer(&client.create_collections(&[spec]).await.unwrap()[0]).await.unwrap();
    let present = client.get_timestamp().await.unwrap();
    let add_hours = |hours: u64| present + Duration::from_secs(3600 * hours);
    common::append_hours_with_gaps(&writer, present).await;
    for (view, input) in
        [("t/own", "t/input"), ("t/foreign", "other/input"), ("t/live", "other/kept")]
    {
        cluster.run(&[
            "view",
            "create",
            view,
            "--cluster",
            "c1",
            "--op",
            "union",
            "--input",
            input,
        ]);
        cluster.commit_row(input, "row", "");
        assert_eq!(cluster.read_keys(view), ["row"]);
    }
    wait_for_coverage(&backup, client.get_timestamp().await.unwrap().0);
    cluster.run(&["collection", "drop", "--force", "t/input", "other/input"]);
    cluster.run(&["collection", "create", "t/input", "other/input"]);
    let last = cluster.commit_row("other/kept", "second", "");
    wait_for_coverage(&backup, last);
    restore_tenant(&cluster, &location, last, "copy").expect_success();

    assert_eq!(cluster.read_keys("copy/live"), ["row", "second"]);
    for view in ["copy/own", "copy/foreign"] {
        cluster.run_with_input(&["read", view], "").expect_error("compacted");
    }
    let copy = client.resolve_collection("copy/events").await.unwrap();
    let writer = lease.open_writer(&copy).await.unwrap();
    writer.compare_and_append(add_hours(4), add_hours(5), Vec::new()).await.unwrap();
    let version = client.describe_collection(&copy).await.unwrap().history_version;
    let targets = [ReadTarget::all(&copy.with_history_version(Some(version)))];
    for hour in 0..5 {
        let snapshot = client.read(&targets, ReadTime::At(add_hours(hour + 1).previous())).await;
        let row_count = snapshot.map(|it| it.rows(0).count() as u64).map_err(|error| error.kind);
        let expected = if hour % 2 == 1 { Err(ErrorKind::Compacted) } else { Ok(4.min(hour + 1)) };
        assert_eq!(row_count, expected, "hour={hour}");
    }
    // The times that the saved source answered for in advance need the new history version.
    let past = present.0.to_string();
    cluster.run_with_input(&["read", "copy/events", "--at", &past], "").expect_error("compacted");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_the_definition_that_is_in_effect_during_a_replacement() {
    let cluster = TestCluster::start(1);
    let (location, lease) = (get_path(&cluster, "backup"), open_lease(&cluster).await);
    let client = lease.client();
    let _services = ["controller", "worker"].map(|role| cluster.spawn(&[role, "--cluster", "c1"]));
    cluster.run(&["collection", "create", "t/old", "t/new"]);
    cluster.run(&["collection", "create", "t/unwritten", "--kind", "source"]);
    cluster.commit_row("t/old", "old", "");
    cluster.commit_row("t/new", "new", "");
    let backup = start_backup(&cluster, &location);
    // No caller waits for the replacements, so each view keeps both definitions.
    let cases = [
        ("failed", "median", "t/new", "old"),
        ("pending", "union", "t/unwritten", "old"),
        ("replaced", "union", "t/new", "new"),
    ];
    for (name, ..) in cases {
        let name = format!("t/{name}");
        cluster.run(&[
            "view",
            "create",
            &name,
            "--cluster",
            "c1",
            "--op",
            "union",
            "--input",
            "t/old",
        ]);
    }
    for (name, plan, input, _) in cases {
        let (name, inputs) = (format!("t/{name}"), [input.to_owned()]);
        begin_replacement(&lease, &ExternalWorkload, &name, plan, &inputs).await.unwrap();
    }
    wait_until("the replacement", || cluster.read_keys("t/replaced") == ["new"]);
    let (timestamp, single) =
        (client.get_timestamp().await.unwrap().0, get_path(&cluster, "single"));
    cluster.run(&["backup", &single]);
    wait_for_coverage(&backup, timestamp);

    cluster.run(&["restore", &single, "--tenant", "t", "--as", "single"]);
    restore_tenant(&cluster, &location, timestamp, "continuous").expect_success();
    for tenant in ["single", "continuous"] {
        for (name, _, _, expected) in cases {
            assert_eq!(
                cluster.read_keys(&format!("{tenant}/{name}")),
                [expected],
                "{tenant}/{name}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_each_definition_of_a_view_that_was_replaced_while_the_backup_was_down() {
    let cluster = TestCluster::start(1);
    let (location, lease) = (get_path(&cluster, "backup"), open_lease(&cluster).await);
    let client = lease.client();
    let _services = ["controller", "worker"].map(|role| cluster.spawn(&[role, "--cluster", "c1"]));
    let keys = ["first", "second", "third"];
    for key in keys {
        cluster.run(&["collection", "create", &format!("t/{key}")]);
        cluster.commit_row(&format!("t/{key}"), key, "");
    }
    cluster.run(&["collection", "create", "t/late", "--kind", "source"]);
    cluster.run(&[
        "view",
        "create",
        "t/v",
        "--cluster",
        "c1",
        "--op",
        "union",
        "--input",
        "t/first",
    ]);
    let backup = start_backup(&cluster, &location);
    wait_for_coverage(&backup, client.get_timestamp().await.unwrap().0);
    drop(backup);

    // At the first timestamp the replacement is pending, and at the others it has no caller.
    let mut timestamps = Vec::new();
    for key in &keys[1..] {
        let inputs = [format!("t/{key}"), "t/late".into()];
        begin_replacement(&lease, &ExternalWorkload, "t/v", "union", &inputs).await.unwrap();
        if timestamps.is_empty() {
            timestamps.push(client.get_timestamp().await.unwrap().0);
            assert_eq!(cluster.read_keys("t/v"), ["first"]);
            let late = client.resolve_collection("t/late").await.unwrap();
            let writer = lease.open_writer(&late).await.unwrap();
            writer.begin_append().compare_and_append(Timestamp::MIN, Timestamp::MAX).await.unwrap();
        }
        wait_until("the replacement", || cluster.read_keys("t/v") == [*key]);
        timestamps.push(client.get_timestamp().await.unwrap().0);
    }
    let backup = start_backup(&cluster, &location);
    wait_for_coverage(&backup, timestamps[2]);
    let mut restored_keys = Vec::new();
    for (tenant, timestamp) in keys.into_iter().zip(timestamps) {
        restore_tenant(&cluster, &location, timestamp, tenant).expect_success();
        restored_keys.extend(cluster.read_keys(&format!("{tenant}/v")));
    }
    assert_eq!(restored_keys, keys);
}

#[test]
fn restore_the_names_of_the_timestamp() {
    let cluster = TestCluster::start(1);
    let location = get_path(&cluster, "backup");
    let _services = ["controller", "worker"].map(|role| cluster.spawn(&[role, "--cluster", "c1"]));
    cluster.run(&["collection", "create", "t/a", "t/b", "t/clock", "other/a"]);
    for name in ["t/a", "t/b", "other/a"] {
        cluster.commit_row(name, name, "");
    }
    let inputs = ["--input", "t/a", "--input", "other/a"];
    cluster.run(
        &[&["view", "create", "t/v", "--cluster", "c1", "--op", "union"], &inputs[..]].concat(),
    );
    cluster.run(&["collection", "rename", "other/a", "other/b"]);
    let mut backup = Some(start_backup(&cluster, &location));
    // Each step has the names of the two tables and of the view after it. The backup is down for two.
    let steps = [
        (["swap", "t/a", "t/b"], ["b", "a", "v"]),
        (["rename", "t/v", "t/w"], ["b", "a", "w"]),
        (["rename", "t/b", "t/v"], ["v", "a", "w"]),
        (["swap", "t/v", "t/w"], ["w", "a", "v"]),
    ];
    let mut expectations = vec![(cluster.commit_row("t/clock", "", ""), ["a", "b", "v"])];
    for (index, (arguments, names)) in steps.into_iter().enumerate() {
        backup.take_if(|_| index == 2);
        cluster.run(&[&["collection"], &arguments[..]].concat());
        expectations.push((cluster.commit_row("t/clock", "", ""), names));
    }
    wait_for_coverage(&start_backup(&cluster, &location), expectations[4].0);
    let single = get_path(&cluster, "single");
    cluster.run(&["backup", &single, "--tenant", "t"]);

    let check_tenant = |tenant: &str, names: [&str; 3]| {
        let [first, second, view] = names.map(|name| format!("{tenant}/{name}"));
        assert_eq!(list_names(&cluster, tenant).len(), 4);
        assert_eq!([cluster.read_keys(&first), cluster.read_keys(&second)], [["t/a"], ["t/b"]]);
        cluster.commit_row(&first, "z", "");
        assert_eq!(cluster.read_keys(&view), ["other/a", "t/a", "z"], "{view}");
    };
    for (index, (timestamp, names)) in expectations.iter().enumerate() {
        restore_tenant(&cluster, &location, *timestamp, &format!("c{index}")).expect_success();
        check_tenant(&format!("c{index}"), *names);
    }
    cluster.run(&["restore", &single, "--tenant", "t", "--as", "single"]);
    check_tenant("single", expectations[4].1);
    cluster.run(&["collection", "swap", "single/w", "single/a"]);
    assert_eq!(cluster.read_keys("single/w"), ["t/b"]);
}

#[test]
fn back_up_whole_swaps_while_they_follow_each_other() {
    let cluster = TestCluster::start(1);
    let location = get_path(&cluster, "backup");
    cluster.run(&["collection", "create", "t/a", "t/b"]);
    let backup = start_backup(&cluster, &location);
    let (mut commits, single) = (Vec::new(), |index| get_path(&cluster, &format!("single{index}")));
    std::thread::scope(|scope| {
        let backups =
            scope.spawn(|| (0..4).for_each(|it| _ = cluster.run(&["backup", &single(it)])));
        while commits.len() < 4 || !backups.is_finished() {
            commits.push(cluster.commit_row("t/a", &format!("{:04}", commits.len()), ""));
            cluster.run(&["collection", "swap", "t/a", "t/b"]);
        }
    });
    wait_for_coverage(&backup, commits[3]);
    for (index, timestamp) in commits.into_iter().take(4).enumerate() {
        restore_tenant(&cluster, &location, timestamp, &format!("c{index}")).expect_success();
        assert_eq!(cluster.read_keys(&format!("c{index}/a")).last(), Some(&format!("{index:04}")));
        let tenant = format!("s{index}");
        cluster.run(&["restore", &single(index), "--tenant", "t", "--as", &tenant]);
        assert_eq!(list_names(&cluster, &tenant), ["a", "b"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn omit_the_append_that_skipped_the_restored_timestamp() {
    let cluster = TestCluster::start(1);
    let (location, lease) = (get_path(&cluster, "backup"), open_lease(&cluster).await);
    let client = lease.client();
    let spec = CollectionSpec::source("t/events").with_retention(Duration::from_secs(3600));
    let writer =
        lease.open_writer(&client.create_collections(&[spec]).await.unwrap()[0]).await.unwrap();
    let append_at_present = async |key: &str| {
        let (mut append, timestamp) =
            (writer.begin_append(), client.get_timestamp().await.unwrap());
        append.write(timestamp, key.as_bytes(), b"", 1);
        append.set_readable_from(timestamp);
        append.compare_and_append(writer.upper(), timestamp.next()).await.unwrap();
        timestamp
    };
    let backup = start_backup(&cluster, &location);
    let good = append_at_present("good").await;
    wait_for_coverage(&backup, (good + Duration::from_secs(2)).0);
    // One segment has both the restored timestamp and the append.
    drop(backup);
    let bad = append_at_present("bad").await;
    wait_for_coverage(&start_backup(&cluster, &location), bad.0);
    restore_tenant(&cluster, &location, bad.previous().0, "copy").expect_success();

    let copy = client.resolve_collection("copy/events").await.unwrap();
    assert_eq!(client.describe_collection(&copy).await.unwrap().upper, good.next());
}

#[test]
fn back_up_a_tenant_over_its_quota_only_with_the_credential_of_an_operator() {
    let cluster = TestCluster::start_with(1, |options| options.is_tls_enabled = true);
    let location = get_path(&cluster, "backup");
    cluster.run(&["collection", "create", "t/a", "other/a"]);
    let credential = cluster.issue_credential("t", &"tenant:t".parse().unwrap()).unwrap().unwrap();
    let run_as_tenant = |arguments: &[&str]| {
        let mut command = cluster.create_command(arguments);
        command.env("JOVIAL_TLS_DIR", &credential);
        run_command(command, "")
    };
    let arguments = ["backup", &location, "--continuous", "--tenant", "t"];
    run_as_tenant(&arguments).expect_error("denied");
    assert!(list_files(&location).is_empty());
    let backup = cluster.spawn(&arguments);
    cluster.commit_row("t/a", "large", &"x".repeat(100_000));
    cluster.run(&["tenant", "set-quota", "t", "--storage", "1kB"]);
    let line = json!({"writes": [{"table": "t/a", "key": "small", "value": ""}]}).to_string();
    wait_until("a refusal", || !cluster.run_with_input(&["commit"], &line).0.status.success());
    wait_for_coverage(&backup, cluster.commit_row("other/a", "row", ""));
    run_as_tenant(&["restore", &location, "--tenant", "t", "--as", "copy"]).expect_error("denied");

    let new = TestCluster::start(1);
    new.run(&["restore", &location]);
    assert_eq!(new.read_keys("t/a"), cluster.read_keys("t/a"));
    assert_eq!(new.run(&["tenant", "show", "t"])[0]["quota"]["storage_bytes"], 1000);
    assert!(list_names(&new, "other").is_empty());
}

/// Requires that one of two backups of `location` fails, and returns the other.
fn expect_one_writer(create_command: impl Fn() -> Command) -> Running {
    let mut writers = [(); 2].map(|()| Running::spawn(create_command()));
    let mut failed_index = None;
    wait_until("a conflict", || {
        failed_index = writers.iter_mut().position(|it| it.child.try_wait().unwrap().is_some());
        failed_index.is_some()
    });
    writers.swap(0, failed_index.unwrap());
    let [failed, survivor] = writers;
    let error =
        std::iter::repeat_with(|| failed.read_line()).find(|line| line["upper"] == Value::Null);
    assert_eq!(error.unwrap()["error"], "conflict");
    survivor
}

#[test]
fn stop_one_of_two_writers() {
    let cluster = TestCluster::start(1);
    let location = get_path(&cluster, "backup");
    cluster.run(&["collection", "create", "t/a"]);
    let backup =
        expect_one_writer(|| cluster.create_command(&["backup", &location, "--continuous"]));
    let timestamp = cluster.commit_row("t/a", "key", "");
    wait_for_coverage(&backup, timestamp);
    restore_tenant(&cluster, &location, timestamp, "copy").expect_success();
    assert_eq!(cluster.read_keys("copy/a"), ["key"]);
}

#[test]
fn stop_once_the_location_has_lost_its_base() {
    let cluster = TestCluster::start(1);
    let location = get_path(&cluster, "backup");
    let mut backup = start_backup(&cluster, &location);
    std::fs::remove_dir_all(Path::new(&location).join("bases")).unwrap();
    assert!(!backup.wait_for_exit().success());
    let error =
        std::iter::repeat_with(|| backup.read_line()).find(|line| line["upper"] == Value::Null);
    assert_eq!(error.unwrap()["error"], "not_found");
}
