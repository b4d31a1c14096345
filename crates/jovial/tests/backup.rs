//! Backup, restore, import and export on real processes.

mod common;

use std::fmt::Write as _;
use std::path::Path;
use std::time::Duration;

use common::{TIMEOUT, TestCluster, create_command, run_command, wait_for, wait_until};
use jovial_backup::{Backup, SavedCollection, create_backup, import_file};
use jovial_client::limits::{MAX_KEY_BYTES, MAX_METADATA_BYTES, MAX_TENANT_METADATA_BYTES};
use jovial_client::{
    Client, ClientConfig, CollectionSpec, Error, ErrorKind, HoldMode, Lease, LeaseOptions,
    ListenOptions, ListenStart, OwnerKind, QueryOptions, ReadTarget, ReadTime, Row, Rows,
    Timestamp,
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

/// Commits the first `row_count` rows of [`Files::write_rows`], since progress counts only beside its rows.
fn commit_first_rows(cluster: &TestCluster, table: &str, row_count: u32) {
    for index in 0..row_count {
        cluster.commit_row(table, &format!("{:08}", index / 2), &format!("{index:0200}"));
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
async fn take_no_backup_until_a_running_restore_has_defined_its_views() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let lease = open_lease(cluster.addresses()).await;
    let restore = lease.open_election("restore").campaign().await.unwrap();
    let specs = [CollectionSpec::source("a/view"), CollectionSpec::table("system/restores")];
    let output = lease.client().create_collections(&specs).await.unwrap().remove(0);
    cluster.commit_row("system/restores", &output.id().to_string(), "");
    let arguments = ["backup", &files.get_path("early"), "--timeout", "2s"];
    cluster.run_with_input(&arguments, "").expect_error("unavailable");
    // The rows of an interrupted restore remain.
    drop(restore);
    cluster.run(&["backup", &files.get_path("late")]);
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
        CollectionSpec::source("acme/closed"),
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
    let future = upper + Duration::from_secs(86_400);
    let closed_updates = vec![(upper, rows.clone()), (future, rows.clone())];
    let writer = lease.open_writer(&created[4]).await.unwrap();
    writer.compare_and_append(Timestamp::MIN, Timestamp::MAX, closed_updates).await.unwrap();
    let first_version = lease.set_metadata(&created[0], 0, "first").await.unwrap();
    let saved_version = lease.set_metadata(&created[0], first_version, "second").await.unwrap();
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

    let lease = open_lease(new.addresses()).await;
    let client = lease.client();
    let restored = client.resolve_collections(&specs.map(|spec| spec.name)).await.unwrap();
    let descriptions = client.describe_collections(&restored).await.unwrap();
    let orders = &descriptions[0];
    assert_eq!(orders.metadata, "second");
    assert!(orders.metadata_version > saved_version);
    assert_eq!(orders.retention, Duration::from_secs(3600));
    let uppers: Vec<_> = descriptions[1..].iter().map(|description| description.upper).collect();
    assert_eq!(uppers, [upper, Timestamp(2), Timestamp::MIN, Timestamp::MAX]);
    let pairs = restored.iter().zip(&descriptions);
    let restored = Vec::from_iter(
        pairs.map(|(it, state)| it.with_history_version(Some(state.history_version))),
    );
    for (source, upper) in restored[1..3].iter().zip(uppers) {
        let targets = [ReadTarget::all(source)];
        let snapshot = client.read(&targets, ReadTime::At(upper.previous())).await.unwrap();
        assert!(snapshot.rows(0).eq(rows.iter()));
        let partial = client.read(&targets, ReadTime::At(Timestamp::MIN)).await;
        assert_eq!(partial.unwrap_err().kind, ErrorKind::Compacted);
    }
    for (time, count) in [(future.previous(), -2), (future, -4)] {
        let snapshot =
            client.read(&[ReadTarget::all(&restored[4])], ReadTime::At(time)).await.unwrap();
        assert!(snapshot.rows(0).eq(rows.iter().map(|row| Row { diff: count, ..row })));
    }

    // The old cluster may have gone on to a higher metadata version, generation 2 and a higher upper.
    let backup_timestamp = Timestamp(backup_timestamp.parse().unwrap());
    let next_version = lease.set_metadata(&restored[0], orders.metadata_version, "third").await;
    assert!(next_version.unwrap() > backup_timestamp.0);
    let writer = lease.open_writer(&restored[1]).await.unwrap();
    assert!(writer.generation() > backup_timestamp.0);
    let present = client.get_timestamp().await.unwrap();
    writer.compare_and_append(upper, present.next(), Vec::new()).await.unwrap();
    let targets = [ReadTarget::all(&restored[1])];
    let lost = client.read(&targets, ReadTime::At(backup_timestamp)).await;
    assert_eq!(lost.unwrap_err().kind, ErrorKind::Compacted);
    assert!(client.read(&targets, ReadTime::At(present)).await.unwrap().rows(0).eq(rows.iter()));

    let quota = client.list_tenants().await.unwrap()[0].entry.quota;
    assert_eq!(quota.storage_bytes, Some(1_000_000_000));
}

/// Runs `change` with 1, 2, ... while 40 backups are taken, and passes each backup to `check`.
async fn back_up_during_changes(
    lease: &Lease,
    change: impl AsyncFn(u64),
    check: impl AsyncFn(Backup),
) {
    let files = Files::new();
    let change_repeatedly = async {
        for index in 1.. {
            change(index).await;
        }
    };
    let back_up_repeatedly = async {
        for index in 0..40 {
            let directory = files.0.path().join(index.to_string());
            check(create_backup(lease, &directory, None).await.unwrap()).await;
        }
    };
    tokio::select! {
        () = change_repeatedly => unreachable!(),
        () = back_up_repeatedly => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn back_up_a_row_that_migrates_between_dropped_tables() {
    let cluster = TestCluster::start(3);
    let lease = open_lease(cluster.addresses()).await;
    let (client, get_name) = (lease.client(), |index: u64| format!("tenant{}/v{index}", index % 3));
    cluster.run(&["collection", "create", &get_name(0)]);
    cluster.commit_row(&get_name(0), "key", "");
    let migrate_row = async |index| {
        let old_table = client.resolve_collection(&get_name(index - 1)).await.unwrap();
        let specs = [CollectionSpec::table(get_name(index))];
        let new_table = client.create_collections(&specs).await.unwrap().remove(0);
        let mut transaction = lease.begin_transaction();
        transaction.write(&old_table, b"key", b"", -1);
        transaction.write(&new_table, b"key", b"", 1);
        transaction.commit().await.unwrap();
        client.drop_collections(&[old_table]).await.unwrap();
    };
    let check = async |backup: Backup| assert_eq!(backup.summarize().row_count, 1, "{backup:?}");
    back_up_during_changes(&lease, migrate_row, check).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn back_up_while_tables_are_dropped_as_soon_as_they_are_created() {
    let cluster = TestCluster::start(3);
    let lease = open_lease(cluster.addresses()).await;
    cluster.run(&["collection", "create", "acme/orders"]);
    cluster.commit_row("acme/orders", "key", "");
    let create_and_drop = async |task_index| loop {
        let specs = [CollectionSpec::table(format!("acme/temporary{task_index}"))];
        let tables = lease.client().create_collections(&specs).await.unwrap();
        lease.client().drop_collections(&tables).await.unwrap();
    };
    let change = async |_| drop(futures::future::join_all((0..16).map(&create_and_drop)).await);
    let check = async |backup: Backup| assert_eq!(backup.summarize().row_count, 1, "{backup:?}");
    back_up_during_changes(&lease, change, check).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn back_up_the_metadata_that_belongs_to_the_rows() {
    let cluster = TestCluster::start(3);
    let lease = open_lease(cluster.addresses()).await;
    let specs = ["a/table", "b/table"].map(CollectionSpec::table);
    let tables = lease.client().create_collections(&specs).await.unwrap();
    // Each table's metadata has as many bytes as the table has rows, or one more.
    let change_tables = async |index: u64| {
        let mut transaction = lease.begin_transaction();
        for table in &tables {
            let version = lease.client().describe_collection(table).await.unwrap().metadata_version;
            lease.set_metadata(table, version, vec![0; index as usize]).await.unwrap();
            transaction.write(table, &index.to_be_bytes(), b"", 1);
        }
        transaction.commit().await.unwrap();
    };
    let check = async |backup: Backup| {
        let row_count = backup.summarize().row_count as usize / 2;
        for SavedCollection { metadata, .. } in backup.list_collections() {
            assert!((row_count..=row_count + 1).contains(&metadata.len()), "{backup:?}");
        }
    };
    back_up_during_changes(&lease, change_tables, check).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn back_up_while_metadata_changes_on_every_partition() {
    let cluster = TestCluster::start(3);
    let lease = open_lease(cluster.addresses()).await;
    let specs: Vec<_> = (0..24).map(|index| CollectionSpec::table(format!("t{index}/t"))).collect();
    let tables = lease.client().create_collections(&specs).await.unwrap();
    let change_metadata = async |table| {
        let mut version = 0;
        loop {
            version = lease.set_metadata(table, version, version.to_string()).await.unwrap();
        }
    };
    let change =
        async |_| drop(futures::future::join_all(tables.iter().map(&change_metadata)).await);
    let check = async |backup: Backup| assert_eq!(backup.summarize().collection_count, 24);
    back_up_during_changes(&lease, change, check).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn back_up_a_table_that_moves() {
    let (cluster, files) = (TestCluster::start(3), Files::new());
    let lease = open_lease(cluster.addresses()).await;
    let client = lease.client();
    cluster.run(&["import", "acme/orders", &files.write_rows("rows", 5000)]);
    cluster.run(&["collection", "create", "other/orders"]);
    let tables = client.resolve_collections(&["acme/orders", "other/orders"]).await.unwrap();
    let partitions = [tables[0].partition(), tables[1].partition()];
    assert_ne!(partitions[0], partitions[1]);
    let move_table = async |index: u64| {
        let destination = partitions[index as usize % 2].0.to_string();
        let mut command =
            cluster.spawn(&["collection", "move", "acme/orders", "--to", &destination]);
        while command.child.try_wait().unwrap().is_none() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        assert!(command.wait_for_exit().success());
    };
    let check = async |backup: Backup| {
        backup.verify_rows().await.unwrap();
        assert_eq!(backup.summarize().row_count, 5000);
    };
    back_up_during_changes(&lease, move_table, check).await;
}

#[test]
fn restore_a_count_beyond_64_bits() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    cluster.run(&["collection", "create", "acme/orders"]);
    let add_count = |table, diff: i64| {
        let line = json!({"writes": [{"table": table, "key": "k", "value": "", "diff": diff}]});
        cluster.run_with_input(&["commit"], line.to_string()).expect_success();
    };
    [i64::MAX, i64::MAX, 7].into_iter().for_each(|diff| add_count("acme/orders", diff));
    cluster.run(&["backup", &files.get_path("backup")]);
    cluster.run(&["restore", &files.get_path("backup"), "--tenant", "acme", "--as", "copy"]);
    cluster.run_with_input(&["read", "copy/orders"], "").expect_error("invalid");
    (0..2).for_each(|_| add_count("copy/orders", -i64::MAX));
    assert_eq!(cluster.run(&["read", "copy/orders"])[0]["rows"][0]["count"], 7);
}

#[test]
fn back_up_collections_of_tenants_that_have_reserved_names() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    cluster.run(&["collection", "create", "a/_imports", "a/_idempotency", "--kind", "source"]);
    cluster.run(&["collection", "create", "b/_imports"]);
    cluster.commit_row("b/_imports", "coffee", "Brazil");
    assert_eq!(cluster.run(&["backup", &files.get_path("backup")])[0]["collection_count"], 3);
    cluster.run(&["restore", &files.get_path("backup"), "--tenant", "b", "--as", "copy"]);
    assert_eq!(cluster.read_keys("copy/_imports"), ["coffee"]);
}

fn build_rows(key: &str) -> Rows {
    Rows::from_iter([Row { key: key.as_bytes(), value: b"", diff: 1 }])
}

#[tokio::test(flavor = "multi_thread")]
async fn back_up_a_source_whose_writer_is_inside_a_gap() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let lease = open_lease(cluster.addresses()).await;
    let client = lease.client();
    client.create_collections(&[CollectionSpec::source("first/events")]).await.unwrap();
    let start = client.get_timestamp().await.unwrap() - Duration::from_secs(3600);
    // The second append replays times that the first restore has lost.
    for (tenant, copy, timestamp) in [("first", "second", start), ("second", "third", start.next())]
    {
        let source = client.resolve_collection(&format!("{tenant}/events")).await.unwrap();
        let writer = lease.open_writer(&source).await.unwrap();
        let updates = vec![(timestamp, build_rows(tenant))];
        writer.compare_and_append(writer.upper(), timestamp.next(), updates).await.unwrap();
        let show = ["collection", "show", source.name()];
        wait_until("compaction", || cluster.run(&show)[0]["since"].as_u64() > Some(0));
        cluster.run(&["backup", &files.get_path(tenant)]);
        cluster.run(&["restore", &files.get_path(tenant), "--tenant", tenant, "--as", copy]);
    }
    let source = client.resolve_collection("third/events").await.unwrap();
    let lost = client.read(&[ReadTarget::all(&source)], ReadTime::At(start.next())).await;
    assert_eq!(lost.unwrap_err().kind, ErrorKind::Compacted);
    let writer = lease.open_writer(&source).await.unwrap();
    writer.compare_and_append(Timestamp(start.0 + 2), Timestamp::MAX, Vec::new()).await.unwrap();
    assert_eq!(cluster.read_keys("third/events"), ["first", "second"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_to_resume_from_an_offset_of_a_replaced_history() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let lease = open_lease(cluster.addresses()).await;
    let (client, name, backup) = (lease.client(), "acme/events", files.get_path("backup"));
    let create = ["collection", "create", name, "--kind", "source", "--retention", "1h"];
    cluster.run(&create);
    cluster.run(&["backup", &backup]);
    let mut previous_version = None;
    for replace in [&create[..], &["restore", &backup], &create] {
        let source = client.resolve_current_collections(&[name]).await.unwrap().remove(0);
        let writer = lease.open_writer(&source).await.unwrap();
        let updates = [3, 7].map(|offset| (Timestamp(offset), build_rows("key"))).into();
        writer.compare_and_append(Timestamp::MIN, Timestamp(10), updates).await.unwrap();
        let version = client.describe_collection(&source).await.unwrap().history_version;
        let option = format!("--history-version={version}");
        let lines = cluster.run(&["listen", name, "--at", "5", "--until", "5", &option]);
        assert_eq!(lines.last().unwrap()["history_version"], version);
        cluster.run_with_input(&["read", name, "--at", "9"], "").expect_error("compacted");
        assert_eq!(cluster.run(&["read", name, "--at", "9", &option])[0]["rows"][0]["count"], 2);
        let resume = ["listen", name, "--after", "5", "--until", "9", "--history-version"];
        assert_eq!(
            cluster.run(&[&resume[..], &[&version.to_string()]].concat())[0]["timestamp"],
            7
        );
        if let history_version @ Some(_) = previous_version.replace(version) {
            let options = ListenOptions { history_version, ..ListenOptions::default() };
            let (targets, start) = ([ReadTarget::all(&source)], ListenStart::After(Timestamp(5)));
            let mut listen = lease.listen_with(&targets, start, options).await.unwrap();
            assert_eq!(listen.next_batch().await.unwrap_err().kind, ErrorKind::Compacted);
        }
        cluster.run(&["collection", "drop", name]);
        cluster.run(replace);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_to_resume_from_a_replaced_history_ahead_of_the_timeline() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let lease = open_lease(cluster.addresses()).await;
    let (client, name, backup) = (lease.client(), "acme/events", files.get_path("backup"));
    let create = ["collection", "create", name, "--kind", "source", "--retention", "1h"];
    cluster.run(&create);
    cluster.run(&["backup", &backup]);
    let upper = client.get_timestamp().await.unwrap() + std::time::Duration::from_secs(600);
    let mut previous_version = None;
    for replace in [&create[..], &["restore", &backup], &create] {
        let source = client.resolve_current_collections(&[name]).await.unwrap().remove(0);
        let writer = lease.open_writer(&source).await.unwrap();
        writer.compare_and_append(Timestamp::MIN, upper.next(), Vec::new()).await.unwrap();
        let resume = async |history_version| {
            let targets = [ReadTarget::all(&client.resolve_collection(name).await?)];
            let options = ListenOptions { history_version, ..ListenOptions::default() };
            let start = ListenStart::resume_at(upper);
            let mut listen = lease.listen_with(&targets, start, options).await?;
            listen.next_batch().await.map(|batch| (batch.upper, listen.history_version()))
        };
        let targets = [ReadTarget::all(&source)];
        let snapshot = lease.listen(&targets, ListenStart::resume_at(Timestamp::MIN)).await;
        let version = snapshot.unwrap().history_version();
        assert_ne!(version, previous_version);
        assert_eq!(resume(version).await.unwrap(), (upper.next(), version));
        for stale_version in [None, previous_version] {
            assert_eq!(resume(stale_version).await.unwrap_err().kind, ErrorKind::Compacted);
        }
        previous_version = version;
        cluster.run(&["collection", "drop", name]);
        cluster.run(replace);
    }
}

#[test]
fn keep_the_commit_timestamp_of_an_idempotency_key() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    cluster.run(&["collection", "create", "acme/_idempotency"]);
    let record = json!({"v1": {"is_committed": true, "read_timestamp": 1, "written_at": 2}});
    let timestamp = cluster.commit_row("acme/_idempotency", "key", &record.to_string());
    // The second backup is of a restored key.
    for (tenant, copy) in [("acme", "first"), ("first", "second")] {
        cluster.run(&["backup", &files.get_path(tenant)]);
        cluster.run(&["restore", &files.get_path(tenant), "--tenant", tenant, "--as", copy]);
        let rows = &cluster.run(&["read", &format!("{copy}/_idempotency")])[0]["rows"];
        let record: Value = serde_json::from_str(rows[0]["value"].as_str().unwrap()).unwrap();
        assert_eq!(record["v1"]["committed_at"], timestamp);
    }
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
        ("manifest.json", &replace_text("format_version\":4", "format_version\":7"), "version=7"),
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

/// Kills the command once `get_row_count` is positive. A write quota keeps it from finishing.
fn interrupt_load(
    cluster: &TestCluster,
    tenant: &str,
    arguments: &[&str],
    get_row_count: impl Fn() -> u64,
) -> u64 {
    cluster.run(&["tenant", "set-quota", tenant, "--write-rate", "100kB"]);
    let command = cluster.spawn(arguments);
    wait_until("the first batch", || get_row_count() > 0);
    drop(command);
    cluster.run(&["tenant", "set-quota", tenant, "--write-rate", "none"]);
    get_row_count()
}

/// Returns the number of rows in the hidden table, or 0 while there is none to read.
fn count_hidden_rows(cluster: &TestCluster) -> u64 {
    let count_rows = async {
        let client = open_lease(cluster.addresses()).await.client().clone();
        let table = client.list_hidden_collections(None).await.unwrap().pop()?;
        let snapshot = client.read(&[ReadTarget::all(&table)], ReadTime::Latest).await.ok()?;
        Some(snapshot.rows(0).count() as u64)
    };
    tokio::runtime::Runtime::new().unwrap().block_on(count_rows).unwrap_or(0)
}

#[test]
fn resume_a_killed_import_and_a_killed_restore() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let (rows, backup) = (files.write_rows("rows", 50_000), files.get_path("backup"));
    let expected = get_contents(&cluster.run(&["checksum", "--file", &rows]));
    let import = ["import", "acme/orders", &rows];
    let partial_count =
        interrupt_load(&cluster, "acme", &import, || count_rows(&cluster, "acme/orders"));
    assert!(partial_count < 50_000);
    assert!(cluster.run(&import)[0]["skipped_row_count"].as_u64() >= Some(partial_count));
    assert_eq!(cluster.run(&import)[0]["skipped_row_count"], 50_000);
    assert_eq!(get_contents(&cluster.run(&["checksum", "acme/orders"])), expected);

    cluster.run(&["backup", &backup]);
    let restore = ["restore", &backup, "--tenant", "acme", "--as", "copy"];
    assert!(interrupt_load(&cluster, "copy", &restore, || count_hidden_rows(&cluster)) < 50_000);
    cluster.run_with_input(&["read", "copy/orders"], "").expect_error("not_found");
    let partial_timestamp = cluster.commit_row("acme/orders", "later", "").to_string();
    cluster.run(&restore);
    cluster
        .run_with_input(&["read", "copy/orders", "--at", &partial_timestamp], "")
        .expect_error("compacted");
    assert_eq!(cluster.run(&["import", "copy/orders", &rows])[0]["skipped_row_count"], 50_000);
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

fn reverse_lines(path: &str) {
    let text = std::fs::read_to_string(path).unwrap();
    std::fs::write(path, text.lines().rev().collect::<Vec<_>>().join("\n")).unwrap();
}

#[test]
fn import_the_same_rows_once_in_any_order() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let rows = files.write_rows("rows", 50_000);
    let import = ["import", "acme/orders", &rows];
    interrupt_load(&cluster, "acme", &import, || count_rows(&cluster, "acme/orders"));
    reverse_lines(&rows);
    let message = cluster.run_with_input(&import, "").expect_error("conflict");
    assert!(message.contains("another order"), "{message}");
    reverse_lines(&rows);
    let expected = get_contents(&cluster.run(&import));
    reverse_lines(&rows);
    assert_eq!(cluster.run(&import)[0]["skipped_row_count"], 50_000);
    assert_eq!(get_contents(&cluster.run(&["checksum", "acme/orders"])), expected);
}

#[test]
fn continue_an_import_of_an_earlier_release() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let rows = files.write_rows("rows", 4);
    cluster.run(&["import", "other/orders", &rows]);
    let file_hash = cluster.read_keys("other/_imports")[0].split('/').nth(2).unwrap().to_owned();
    cluster.run(&["collection", "create", "acme/orders", "acme/_imports"]);
    let table_id = &cluster.run(&["collection", "show", "acme/orders"])[0]["id"];
    cluster.commit_row("acme/_imports", &format!("{table_id}/{file_hash}/"), "3");
    commit_first_rows(&cluster, "acme/orders", 3);
    for expected_count in [3, 4] {
        let summary = cluster.run(&["import", "acme/orders", &rows]);
        assert_eq!(summary[0]["skipped_row_count"], expected_count);
    }
    let expected = get_contents(&cluster.run(&["checksum", "other/orders"]));
    assert_eq!(get_contents(&cluster.run(&["checksum", "acme/orders"])), expected);
}

#[test]
fn import_no_row_that_was_added_after_the_check() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let rows = files.write_rows("rows", 50_000);
    cluster.run(&["tenant", "set-quota", "acme", "--write-rate", "200kB"]);
    let import = cluster.spawn(&["import", "acme/orders", &rows]);
    wait_until("the first batch", || count_rows(&cluster, "acme/orders") > 0);
    let mut file = std::fs::OpenOptions::new().append(true).open(&rows).unwrap();
    std::io::Write::write_all(&mut file, br#"{"key": "unchecked", "value": ""}"#).unwrap();
    cluster.run(&["tenant", "set-quota", "acme", "--write-rate", "none"]);
    let error = import.read_line();
    let row_count = count_rows(&cluster, "acme/orders");
    assert!(row_count < 50_000 && error["error"] == "indeterminate", "{row_count}: {error}");
    assert!(error.to_string().contains(&format!("the first {row_count} rows")), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn report_an_import_that_created_its_table_as_indeterminate() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let (lease, rows) = (open_lease(cluster.addresses()).await, files.write_rows("rows", 1));
    let import = ["import", "acme/orders", &rows, "--label", &"x".repeat(9000)];
    cluster.run_with_input(&import, "").expect_error("invalid");
    assert_eq!(cluster.run(&["collection", "list"]), Vec::<Value>::new());

    // The catalog needs no lease, so the import fails at its first commit.
    lease.clone().close().await.unwrap();
    let error = import_file(&lease, "acme/orders", Path::new(&rows), "").await.unwrap_err();
    assert_eq!(error.downcast::<Error>().unwrap().kind, ErrorKind::Indeterminate);
    assert_eq!(cluster.run(&["collection", "list"]).len(), 2);
}

#[test]
fn refuse_an_export_while_another_has_its_file() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    cluster.run(&["import", "acme/orders", &files.write_rows("rows", 4)]);
    let export = ["export", "acme/orders", &files.get_path("exported")];
    let partial_file = std::fs::File::create(files.get_path("exported.partial")).unwrap();
    partial_file.lock().unwrap();
    cluster.run_with_input(&export, "").expect_error("conflict");
    partial_file.unlock().unwrap();
    assert_eq!(cluster.run(&export)[0]["row_count"], 4);
}

fn create_view(cluster: &TestCluster, name: &str, input: &str) {
    cluster.run(&["view", "create", name, "--cluster", "c1", "--op", "union", "--input", input]);
}

fn list_view_names(cluster: &TestCluster) -> Vec<String> {
    let views = cluster.run(&["view", "list"]);
    views.iter().map(|view| view["name"].as_str().unwrap().to_owned()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_the_updates_and_the_gaps_of_a_source_that_is_ahead() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let lease = open_lease(cluster.addresses()).await;
    let client = lease.client();
    let spec = CollectionSpec::source("acme/events").with_retention(Duration::from_secs(3600));
    let source = client.create_collections(&[spec]).await.unwrap().remove(0);
    let writer = lease.open_writer(&source).await.unwrap();
    let present = client.get_timestamp().await.unwrap();
    let add_hours = |hours: u64| present + Duration::from_secs(3600 * hours);
    common::append_hours_with_gaps(&writer, present).await;
    cluster.run(&["backup", &files.get_path("backup")]);
    cluster.run(&["restore", &files.get_path("backup"), "--tenant", "acme", "--as", "copy"]);

    let copy = client.resolve_collection("copy/events").await.unwrap();
    let writer = lease.open_writer(&copy).await.unwrap();
    writer.compare_and_append(add_hours(4), add_hours(5), Vec::new()).await.unwrap();
    let history_version = Some(client.describe_collection(&copy).await.unwrap().history_version);
    let (options, targets) =
        (QueryOptions { history_version, ..QueryOptions::default() }, [ReadTarget::all(&copy)]);
    for hour in 0..5 {
        let count_rows = async {
            let time = ReadTime::At(add_hours(hour + 1).previous());
            let chunk = client.scan_with(&targets, time, options).await?.next_chunk().await?;
            Ok(chunk.unwrap().rows.iter().count() as u64)
        };
        let expected = if hour % 2 == 1 { Err(ErrorKind::Compacted) } else { Ok(4.min(hour + 1)) };
        assert_eq!(count_rows.await.map_err(|error: Error| error.kind), expected, "hour={hour}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_a_source_with_few_offsets_in_staged_appends() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let lease = open_lease(cluster.addresses()).await;
    let client = lease.client();
    let spec = CollectionSpec::source("acme/events").with_retention(Duration::from_secs(1 << 40));
    let source = client.create_collections(&[spec]).await.unwrap().remove(0);
    let (keys, value) = (Vec::from_iter((0..24_000_u32).map(u32::to_be_bytes)), [0; 1000]);
    let rows: Rows = keys.iter().map(|key| Row { key, value: &value, diff: 1 }).collect();
    let writer = lease.open_writer(&source).await.unwrap();
    writer
        .compare_and_append(Timestamp::MIN, Timestamp(4), vec![(Timestamp(3), rows)])
        .await
        .unwrap();
    cluster.run(&["backup", &files.get_path("backup")]);
    cluster.run(&["restore", &files.get_path("backup"), "--tenant", "acme", "--as", "copy"]);

    let copy = client.resolve_collection("copy/events").await.unwrap();
    let history_version = Some(client.describe_collection(&copy).await.unwrap().history_version);
    let options = QueryOptions { history_version, ..QueryOptions::default() };
    let (targets, last) = ([ReadTarget::all(&copy)], ReadTime::At(Timestamp(3)));
    let (mut scan, mut row_count) = (client.scan_with(&targets, last, options).await.unwrap(), 0);
    while let Some(chunk) = scan.next_chunk().await.unwrap() {
        row_count += chunk.rows.iter().count();
    }
    assert_eq!(row_count, keys.len());
}

/// Creates the source `name`, with the row `key` at `timestamp`, which is its last readable time.
async fn create_source(lease: &Lease, name: &str, timestamp: Timestamp, key: &str) {
    let spec = CollectionSpec::source(name);
    let source = lease.client().create_collections(&[spec]).await.unwrap().remove(0);
    let writer = lease.open_writer(&source).await.unwrap();
    let mut append = writer.begin_append();
    append.write(timestamp, key.as_bytes(), b"", 1);
    append.compare_and_append(Timestamp::MIN, timestamp.next()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn require_the_history_version_for_an_offset_that_is_restored_under_a_used_name() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let lease = open_lease(cluster.addresses()).await;
    for key in ["first", "second"] {
        create_source(&lease, "acme/events", Timestamp(5), key).await;
        cluster.run(&["backup", &files.get_path(key)]);
        cluster.run(&["collection", "drop", "acme/events"]);
    }
    cluster.run(&["restore", &files.get_path("second")]);
    let source = lease.client().list_collections(Some("acme")).await.unwrap().remove(0);
    let description = lease.client().describe_collection(&source).await.unwrap();
    let (version, path) = (description.history_version.to_string(), files.get_path("rows"));
    for command in [&["checksum", "acme/events"][..], &["export", "acme/events", &path]] {
        cluster.run_with_input(&[command, &["--at", "5"]].concat(), "").expect_error("compacted");
        let lines = cluster.run(&[command, &["--at", "5", "--history-version", &version]].concat());
        assert_eq!(get_contents(&lines).0, 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_the_past_times_of_a_source_that_is_restored_under_the_name_of_another() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let lease = open_lease(cluster.addresses()).await;
    let timestamp = lease.client().get_timestamp().await.unwrap();
    for tenant in ["acme", "staging"] {
        create_source(&lease, &format!("{tenant}/events"), timestamp, tenant).await;
    }
    cluster.run(&["backup", &files.get_path("backup")]);
    cluster.run(&["collection", "drop", "acme/events"]);
    for tenant in ["acme", "unused"] {
        cluster.run(&["restore", &files.get_path("backup"), "--tenant", "staging", "--as", tenant]);
    }
    let time = timestamp.to_string();
    cluster.run_with_input(&["read", "acme/events", "--at", &time], "").expect_error("compacted");
    assert_version_required(&cluster, "unused/events", timestamp).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_the_past_times_of_a_source_that_is_restored_from_another_cluster() {
    let (cluster, other, files) = (TestCluster::start(1), TestCluster::start(1), Files::new());
    let lease = open_lease(cluster.addresses()).await;
    let other_lease = open_lease(other.addresses()).await;
    let timestamp = lease.client().get_timestamp().await.unwrap();
    let timestamp = timestamp.min(other_lease.client().get_timestamp().await.unwrap());
    create_source(&lease, "acme/events", timestamp, "original").await;
    create_source(&other_lease, "acme/events", timestamp, "other").await;
    create_source(&other_lease, "acme/unused", timestamp, "other").await;
    other.run(&["backup", &files.get_path("backup")]);
    cluster.run(&["collection", "drop", "acme/events"]);
    cluster.run(&["restore", &files.get_path("backup")]);
    let source = lease.client().list_collections(Some("acme")).await.unwrap().remove(0);
    match lease.client().read(&[ReadTarget::all(&source)], ReadTime::At(timestamp)).await {
        Ok(snapshot) => {
            let keys: Vec<_> = snapshot.rows(0).map(|row| row.key).collect();
            assert_eq!(keys, [b"original"], "a past time has another answer");
        }
        Err(error) => assert_eq!(error.kind, ErrorKind::Compacted),
    }
    assert_version_required(&cluster, "acme/unused", timestamp).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_the_past_times_of_a_source_whose_interrupted_restore_is_repeated() {
    let (cluster, other, files) = (TestCluster::start(1), TestCluster::start(1), Files::new());
    let lease = open_lease(other.addresses()).await;
    let timestamp = lease.client().get_timestamp().await.unwrap();
    create_source(&lease, "acme/events", timestamp, "key").await;
    other.run(&["backup", &files.get_path("backup")]);
    let lease = open_lease(cluster.addresses()).await;
    for _ in 0..2 {
        let specs = [CollectionSpec::source("acme/events")];
        lease.client().create_hidden_collections(&specs).await.unwrap();
    }
    cluster.run(&["restore", &files.get_path("backup")]);
    assert_version_required(&cluster, "acme/events", timestamp).await;
}

/// Erases the only node of `cluster`, and initializes it from `backup`.
fn replace_cluster(mut cluster: TestCluster, backup: &str) -> TestCluster {
    cluster.nodes.iter_mut().for_each(|node| node.kill());
    for index in 0..cluster.nodes.len() {
        std::fs::remove_dir_all(cluster.get_data_directory(index)).unwrap();
        cluster.nodes[index].restart().unwrap();
    }
    cluster.run(&["init", "--from-backup", backup, "--trust-clocks"]);
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn read_a_lagging_source_after_init_from_backup_and_repeat_its_restore() {
    let (old, files) = (TestCluster::start(1), Files::new());
    let lease = open_lease(old.addresses()).await;
    let timestamp = lease.client().get_timestamp().await.unwrap();
    create_source(&lease, "acme/events", timestamp, "key").await;
    let backup = files.get_path("backup");
    old.run(&["backup", &backup]);
    let new = replace_cluster(old, &backup);
    for _ in 0..2 {
        new.run(&["restore", &backup]);
        assert_version_required(&new, "acme/events", timestamp).await;
        let lines = new.run(&["read", "acme/events", "--freshest"]);
        assert_eq!(lines[0]["rows"][0]["key"], "key");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn repeat_the_restore_of_a_source_whose_past_times_are_refused() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let lease = open_lease(cluster.addresses()).await;
    let timestamp = lease.client().get_timestamp().await.unwrap();
    for tenant in ["acme", "staging"] {
        create_source(&lease, &format!("{tenant}/events"), timestamp, tenant).await;
    }
    let (backup, time) = (files.get_path("backup"), timestamp.to_string());
    cluster.run(&["backup", &backup]);
    cluster.run(&["collection", "drop", "acme/events"]);
    for _ in 0..2 {
        cluster.run(&["restore", &backup, "--tenant", "staging", "--as", "acme"]);
    }
    cluster.run_with_input(&["read", "acme/events", "--at", &time], "").expect_error("compacted");
    let message = cluster.run_with_input(&["restore", &backup], "").expect_error("already_exists");
    assert!(message.contains("its rows"), "{message}");
}

/// Closes the source `name` with the row `key` at its upper, and creates it if it is missing.
async fn close_source(lease: &Lease, name: &str, key: &str) -> jovial_client::Collection {
    let specs = [CollectionSpec::source(name).with_retention(10 * TIMEOUT)];
    let source = lease.client().ensure_collections(&specs).await.unwrap().remove(0);
    let writer = lease.open_writer(&source).await.unwrap();
    let mut append = writer.begin_append();
    append.write(writer.upper(), key.as_bytes(), b"", 1);
    append.compare_and_append(writer.upper(), Timestamp::MAX).await.unwrap();
    source
}

/// Reads the closed `source` at a time that outlasts the test, and drops it.
async fn read_ahead_and_drop(client: &Client, source: jovial_client::Collection) {
    let time = ReadTime::At(client.get_timestamp().await.unwrap() + 100 * TIMEOUT);
    let version = client.describe_collection(&source).await.unwrap().history_version;
    let target = ReadTarget::all(&source.with_history_version(Some(version)));
    client.read(&[target], time).await.unwrap();
    client.drop_collections(&[source]).await.unwrap();
}

/// Checks that `name` has one row at `timestamp`, but only for a read with its history version.
async fn assert_version_required(cluster: &TestCluster, name: &str, timestamp: Timestamp) {
    let (lease, time) = (open_lease(cluster.addresses()).await, timestamp.to_string());
    let arguments = ["checksum", name, "--at", &time];
    cluster.run_with_input(&arguments, "").expect_error("compacted");
    let source = lease.client().resolve_collection(name).await.unwrap();
    let description = lease.client().describe_collection(&source).await.unwrap();
    let version = description.history_version.to_string();
    let lines = cluster.run(&[&arguments[..], &["--history-version", &version]].concat());
    assert_eq!(get_contents(&lines).0, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_passed_time_that_source_answered_in_advance_before_its_restore() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let lease = open_lease(cluster.addresses()).await;
    let specs = [CollectionSpec::source("acme/events")];
    lease.client().create_collections(&specs).await.unwrap();
    let closed = close_source(&lease, "acme/closed", "first").await;
    cluster.run(&["backup", &files.get_path("backup")]);
    read_ahead_and_drop(lease.client(), close_source(&lease, "acme/events", "lost").await).await;
    lease.client().drop_collections(&[closed]).await.unwrap();
    let successor = close_source(&lease, "acme/closed", "second").await;
    let successor_time = lease.client().get_timestamp().await.unwrap();
    lease.client().drop_collections(&[successor]).await.unwrap();
    cluster.run(&["restore", &files.get_path("backup")]);
    close_source(&lease, "acme/events", "new").await;

    assert_version_required(&cluster, "acme/closed", successor_time).await;
    // A timestamp that the command picks needs no version.
    assert_eq!(get_contents(&cluster.run(&["checksum", "acme/events"])).0, 1);
    let path = files.get_path("rows");
    assert_eq!(get_contents(&cluster.run(&["export", "acme/events", &path])).0, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_passed_times_that_sources_of_earlier_cluster_answered_in_advance() {
    let (old, new, files) = (TestCluster::start(1), TestCluster::start(1), Files::new());
    let lease = open_lease(old.addresses()).await;
    let client = lease.client();
    let closed = close_source(&lease, "acme/closed", "first").await;
    let summary = old.run(&["backup", &files.get_path("backup")]);
    let kept_time = Timestamp(summary[0]["timestamp"].as_u64().unwrap());
    client.drop_collections(&[closed]).await.unwrap();
    close_source(&lease, "acme/closed", "second").await;
    let lost_time = client.get_timestamp().await.unwrap();
    let lease = open_lease(new.addresses()).await;
    while lease.client().get_timestamp().await.unwrap() <= lost_time {}
    new.run(&["restore", &files.get_path("backup")]);

    for time in [kept_time, lost_time] {
        assert_version_required(&new, "acme/closed", time).await;
    }
    let present = lease.client().get_timestamp().await.unwrap().to_string();
    assert_eq!(get_contents(&new.run(&["checksum", "acme/closed", "--at", &present])).0, 1);
}

#[test]
fn restore_a_stopped_view_as_stopped() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let _services = ["controller", "worker"].map(|role| cluster.spawn(&[role, "--cluster", "c1"]));
    cluster.run(&["collection", "create", "acme/orders"]);
    create_view(&cluster, "acme/first", "acme/orders");
    create_view(&cluster, "acme/second", "acme/first");
    cluster.run(&["collection", "drop", "--force", "acme/orders"]);
    cluster.run(&["collection", "create", "acme/orders"]);
    cluster.run(&["backup", &files.get_path("backup")]);
    for _ in 0..2 {
        cluster.run(&["restore", &files.get_path("backup"), "--tenant", "acme", "--as", "copy"]);
    }
    assert_eq!(list_view_names(&cluster)[2..], ["copy/first", "copy/second"]);
    cluster.run_with_input(&["read", "copy/second"], "").expect_error("compacted");
}

#[test]
fn refuse_to_skip_a_collection_with_another_retention_or_a_dropped_input() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    cluster.run(&["collection", "create", "acme/orders", "--retention", "1h"]);
    create_view(&cluster, "acme/all", "acme/orders");
    cluster.run(&["backup", &files.get_path("backup")]);
    let restore = ["restore", &files.get_path("backup")];
    cluster.run(&["collection", "drop", "--force", "acme/orders"]);
    let message = cluster.run_with_input(&restore, "").expect_error("already_exists");
    assert!(message.contains("inputs are dropped"), "{message}");
    cluster.run(&["view", "drop", "acme/all"]);
    cluster.run(&["collection", "create", "acme/orders"]);
    let message = cluster.run_with_input(&restore, "").expect_error("already_exists");
    assert!(message.contains("its retention"), "{message}");
}

#[test]
fn restore_a_table_beside_unchanged_keys_and_keep_the_quota() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    cluster.run(&["collection", "create", "acme/orders", "acme/_idempotency"]);
    let record = r#"{"v1": {"written_at": 2, "is_committed": true, "read_timestamp": 1}}"#;
    cluster.commit_row("acme/_idempotency", "key", record);
    cluster.run(&["tenant", "set-quota", "acme", "--storage", "1GB"]);
    cluster.run(&["backup", &files.get_path("backup")]);
    let restore = ["restore", &files.get_path("backup")];
    for (quota, expected) in [("2GB", json!(2_000_000_000)), ("none", Value::Null)] {
        cluster.run(&["tenant", "set-quota", "acme", "--storage", quota]);
        cluster.run(&["collection", "drop", "acme/orders"]);
        cluster.run(&restore);
        assert_eq!(cluster.run(&["tenant", "list"])[0]["quota"]["storage_bytes"], expected);
    }
    cluster.commit_row("acme/_idempotency", "other", record);
    cluster.run(&restore);
    assert_eq!(cluster.read_keys("acme/_idempotency"), ["key", "other"]);
    // Another table of keys may lack the saved ones.
    cluster.run(&["collection", "drop", "acme/_idempotency"]);
    cluster.run(&["collection", "create", "acme/_idempotency"]);
    cluster.run(&restore);
    assert_eq!(cluster.read_keys("acme/_idempotency"), ["key"]);
}

#[test]
fn define_a_view_in_a_repeat_after_its_tenant_has_committed() {
    let (old, new, files) = (TestCluster::start(1), TestCluster::start(1), Files::new());
    old.run(&["collection", "create", "sales/orders", "reports/notes"]);
    create_view(&old, "reports/first", "sales/orders");
    create_view(&old, "reports/second", "reports/first");
    let backup = files.get_path("backup");
    old.run(&["backup", &backup]);
    let restore = ["restore", &backup, "--tenant", "reports"];
    let message = new.run_with_input(&restore, "").expect_error("indeterminate");
    assert!(message.contains("sales/orders") && list_view_names(&new).is_empty(), "{message}");
    new.commit_row("reports/notes", "new", "");

    new.run(&["restore", &backup, "--tenant", "sales"]);
    new.run(&restore);
    assert_eq!(list_view_names(&new), ["reports/first", "reports/second"]);
    assert_eq!(new.read_keys("reports/notes"), ["new"]);
    new.run_with_input(&restore, "").expect_error("already_exists");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_more_metadata_than_a_tenant_may_set_in_one_partition() {
    let cluster = TestCluster::start(1);
    let lease = open_lease(cluster.addresses()).await;
    let table_count = MAX_TENANT_METADATA_BYTES / MAX_METADATA_BYTES + 1;
    let specs = Vec::from_iter((0..table_count).map(|it| CollectionSpec::table(format!("a/{it}"))));
    let tables = lease.client().create_hidden_collections(&specs).await.unwrap();
    let restore = |table| lease.restore_metadata(table, 1, vec![0; MAX_METADATA_BYTES]);
    futures::future::try_join_all(tables.iter().map(restore)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_other_writers_out_of_a_source_until_it_is_published() {
    let cluster = TestCluster::start(1);
    let lease = open_lease(cluster.addresses()).await;
    let specs = [CollectionSpec::source("acme/events")];
    let sources = lease.client().create_hidden_collections(&specs).await.unwrap();
    lease.open_writer(&sources[0]).await.unwrap();
    let other = open_lease(cluster.addresses()).await;
    other.with_timeout(Duration::from_secs(1)).open_writer(&sources[0]).await.unwrap_err();
    lease.client().publish_collections(&sources).await.unwrap();
    other.open_writer(&sources[0]).await.unwrap();
}

#[test]
fn back_up_a_tenants_own_rows_beside_the_progress_of_its_imports() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let rows = files.write_rows("rows", 4);
    cluster.run(&["import", "acme/orders", &rows]);
    cluster.commit_row("acme/_imports", "2026/steel", "1700");
    cluster.run(&["backup", &files.get_path("backup")]);
    for _ in 0..2 {
        cluster.run(&["restore", &files.get_path("backup"), "--tenant", "acme", "--as", "copy"]);
    }
    assert!(cluster.read_keys("copy/_imports").contains(&"2026/steel".to_owned()));
    assert_eq!(cluster.run(&["import", "copy/orders", &rows])[0]["skipped_row_count"], 4);
}

#[test]
fn import_retractions_over_a_storage_quota() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let rows = files.write_rows("rows", 4);
    cluster.run(&["collection", "create", "acme/probe"]);
    cluster.run(&["import", "acme/orders", &rows]);
    cluster.run(&["tenant", "set-quota", "acme", "--storage", "1"]);
    let line = json!({"writes": [{"table": "acme/probe", "key": "", "value": ""}]}).to_string();
    wait_until("the quota", || !cluster.run_with_input(&["commit"], &line).0.status.success());
    let text = std::fs::read_to_string(&rows).unwrap().replace(":1}", ":-1}");
    std::fs::write(&rows, text).unwrap();
    cluster.run(&["import", "acme/orders", &rows]);
    assert_eq!(cluster.read_keys("acme/orders"), Vec::<String>::new());
}

#[tokio::test(flavor = "multi_thread")]
async fn recompute_a_view_that_was_ahead_of_the_backup() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let lease = open_lease(cluster.addresses()).await;
    cluster.run(&["collection", "create", "acme/orders"]);
    create_view(&cluster, "acme/all", "acme/orders");
    // A worker of an earlier release closed the view of a closed source.
    let view = lease.client().resolve_collection("acme/all").await.unwrap();
    let updates = vec![(Timestamp(1), build_rows("outdated"))];
    let writer = lease.open_writer(&view).await.unwrap();
    writer.compare_and_append(Timestamp::MIN, Timestamp::MAX, updates).await.unwrap();
    cluster.run(&["backup", &files.get_path("backup")]);
    cluster.run(&["view", "drop", "acme/all"]);
    cluster.run(&["restore", &files.get_path("backup")]);
    cluster.commit_row("acme/orders", "current", "");
    let _services = ["controller", "worker"].map(|role| cluster.spawn(&[role, "--cluster", "c1"]));
    assert_eq!(cluster.read_keys("acme/all"), ["current"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn grant_an_exact_hold_above_the_upper_of_a_restored_source() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let lease = open_lease(cluster.addresses()).await;
    let client = lease.client();
    let sources =
        client.create_collections(&[CollectionSpec::source("acme/events")]).await.unwrap();
    let (writer, upper) = (lease.open_writer(&sources[0]).await, client.get_timestamp().await);
    writer.unwrap().compare_and_append(Timestamp::MIN, upper.unwrap(), Vec::new()).await.unwrap();
    cluster.run(&["backup", &files.get_path("backup")]);
    cluster.run(&["restore", &files.get_path("backup"), "--tenant", "acme", "--as", "copy"]);
    let copy = client.resolve_collection("copy/events").await.unwrap();
    let sinces = [(copy, client.get_timestamp().await.unwrap())];
    lease.acquire_holds(&sinces, HoldMode::Exact).await.unwrap();
}

fn get_metadata_version(cluster: &TestCluster, name: &str) -> u64 {
    cluster.run(&["collection", "show", name])[0]["metadata_version"].as_u64().unwrap()
}

#[test]
fn assign_a_new_metadata_version_to_a_collection_that_is_restored_under_a_used_name() {
    let (origin, other, files) = (TestCluster::start(1), TestCluster::start(1), Files::new());
    let backup = files.get_path("backup");
    for kind in ["table", "source"] {
        let name = format!("acme/{kind}");
        origin.run(&["collection", "create", &name, "--kind", kind]);
        origin.run(&["collection", "set-metadata", &name, "cents"]);
    }
    origin.run(&["backup", &backup]);
    for (cluster, tenant) in [(&origin, "staging"), (&other, "acme")] {
        let names = ["table", "source"].map(|kind| format!("{tenant}/{kind}"));
        let mut used_versions = Vec::new();
        for name in &names {
            cluster.run(&["collection", "create", name]);
            cluster.run(&["collection", "set-metadata", name, "dollars"]);
            used_versions.push(get_metadata_version(cluster, name).to_string());
            cluster.run(&["collection", "drop", name]);
        }
        cluster.run(&["restore", &backup, "--tenant", "acme", "--as", tenant]);
        for (name, used) in names.iter().zip(&used_versions) {
            let version = get_metadata_version(cluster, name);
            assert_eq!(cluster.run(&["collection", "show", name])[0]["metadata"], "cents");
            let stale = ["collection", "set-metadata", name, "tax", "--expected-version", used];
            cluster.run_with_input(&stale, "").expect_error("conflict");
            cluster.run(&["collection", "set-metadata", name, "tax"]);
            assert!(get_metadata_version(cluster, name) > version);
        }
    }

    // Only the collection's own name keeps the saved version.
    let saved_version = get_metadata_version(&origin, "acme/table");
    origin.run(&["collection", "drop", "acme/table"]);
    for tenant in ["acme", "unused"] {
        origin.run(&["restore", &backup, "--tenant", "acme", "--as", tenant]);
        let version = get_metadata_version(&origin, &format!("{tenant}/table"));
        assert_eq!(version == saved_version, tenant == "acme", "version={version}");
    }
}

#[test]
fn restore_the_missing_import_progress_of_a_skipped_table() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let (rows, backup) = (files.write_rows("rows", 4), files.get_path("backup"));
    cluster.run(&["import", "acme/orders", &rows]);
    cluster.run(&["backup", &backup]);
    cluster.run(&["collection", "drop", "acme/_imports"]);
    for _ in 0..2 {
        cluster.run(&["restore", &backup]);
        assert_eq!(cluster.run(&["import", "acme/orders", &rows])[0]["skipped_row_count"], 4);
    }
}

#[test]
fn raise_the_outdated_import_progress_of_a_skipped_table() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let (rows, backup) = (files.write_rows("rows", 4), files.get_path("backup"));
    cluster.run(&["import", "acme/orders", &rows]);
    cluster.run(&["backup", &backup]);
    let key = cluster.read_keys("acme/_imports").remove(0);
    let retraction = json!({"table": "acme/_imports", "key": key, "value": "4", "diff": -1});
    cluster
        .run_with_input(&["commit"], json!({"writes": [retraction]}).to_string())
        .expect_success();
    cluster.commit_row("acme/_imports", &key, "1");
    cluster.run(&["restore", &backup]);
    assert_eq!(cluster.run(&["import", "acme/orders", &rows])[0]["skipped_row_count"], 4);
}

#[test]
fn keep_tenant_rows_that_resemble_import_progress() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let (key, backup) = (format!("20270109/{}", "a0".repeat(32)), files.get_path("backup"));
    cluster.run(&["import", "acme/orders", &files.write_rows("rows", 4)]);
    cluster.commit_row("acme/_imports", &key, "1");
    cluster.commit_row("acme/_imports", &format!("{key}/label"), "1");
    let expected_keys = cluster.read_keys("acme/_imports");
    cluster.run(&["backup", &backup]);
    cluster.run(&["restore", &backup]);
    assert_eq!(cluster.read_keys("acme/_imports"), expected_keys);
    cluster.run(&["restore", &backup, "--tenant", "acme", "--as", "copy"]);
    assert!(cluster.read_keys("copy/_imports").contains(&key));
}

#[test]
fn keep_the_later_import_progress_of_a_skipped_table() {
    let (old, new, files) = (TestCluster::start(1), TestCluster::start(1), Files::new());
    let (rows, backup) = (files.write_rows("rows", 4), files.get_path("backup"));
    old.run(&["import", "sales/orders", &rows]);
    old.run(&["import", "acme/other", &rows]);
    let key_suffix = old.read_keys("acme/_imports")[0].split_once('@').unwrap().1.to_owned();
    old.run(&["collection", "create", "acme/orders"]);
    let table_id = &old.run(&["collection", "show", "acme/orders"])[0]["id"];
    old.commit_row("acme/_imports", &format!("{table_id}@{key_suffix}"), "1");
    commit_first_rows(&old, "acme/orders", 1);
    // The view lacks its input, so the restore stays unfinished, and a repeat skips a changed table.
    create_view(&old, "acme/all", "sales/orders");
    old.run(&["backup", &backup]);
    for expected_count in [1, 4] {
        new.run_with_input(&["restore", &backup, "--tenant", "acme"], "")
            .expect_error("indeterminate");
        let summary = new.run(&["import", "acme/orders", &rows]);
        assert_eq!(summary[0]["skipped_row_count"], expected_count);
    }
}

#[test]
fn restore_one_table_beside_a_changed_one_as_the_error_advises() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let [backup, subset] = ["backup", "subset"].map(|name| files.get_path(name));
    let rows = files.write_rows("rows", 4);
    cluster.run(&["collection", "create", "acme/orders", "acme/items", "--retention", "1h"]);
    let contents = get_contents(&cluster.run(&["import", "acme/orders", &rows]));
    cluster.run(&["collection", "set-metadata", "acme/orders", "cents"]);
    cluster.run(&["backup", &backup]);
    cluster.commit_row("acme/items", "later", "");
    cluster.run(&["collection", "drop", "acme/orders"]);
    let message = cluster.run_with_input(&["restore", &backup], "").expect_error("already_exists");
    assert!(message.contains("--as TEMPORARY") && !message.contains("drop it"), "{message}");

    cluster.run(&["restore", &backup, "--tenant", "acme", "--as", "temporary"]);
    cluster.run(&["collection", "drop", "temporary/items"]);
    cluster.run(&["backup", &subset, "--tenant", "temporary"]);
    cluster.run(&["restore", &subset, "--tenant", "temporary", "--as", "acme"]);
    assert_eq!(cluster.read_keys("acme/items"), ["later"]);
    assert_eq!(cluster.run(&["import", "acme/orders", &rows])[0]["skipped_row_count"], 4);
    assert_eq!(get_contents(&cluster.run(&["checksum", "acme/orders"])), contents);
    let orders = &cluster.run(&["collection", "show", "acme/orders"])[0];
    assert_eq!(orders["metadata"], "cents");
    assert_eq!(orders["retention_secs"].as_f64(), Some(3600.0));
}

#[tokio::test(flavor = "multi_thread")]
async fn compute_a_view_of_a_closed_source_that_is_restored_after_another_tenant() {
    let (old, files) = (TestCluster::start(1), Files::new());
    let (lease, backup) = (open_lease(old.addresses()).await, files.get_path("backup"));
    close_source(&lease, "second/events", "key").await;
    create_view(&old, "second/all", "second/events");
    old.run(&["collection", "create", "first/orders"]);
    old.run(&["backup", &backup]);
    let new = replace_cluster(old, &backup);
    for tenant in ["first", "second"] {
        new.run(&["restore", &backup, "--tenant", tenant]);
    }
    let _services = ["controller", "worker"].map(|role| new.spawn(&[role, "--cluster", "c1"]));
    for name in ["second/events", "second/all"] {
        assert_eq!(new.read_keys(name), ["key"]);
    }
}

#[test]
fn refuse_to_rename_a_collection_to_another_input_of_a_view() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let [running, stopped] = ["running", "stopped"].map(|name| files.get_path(name));
    cluster.run(&["collection", "create", "staging/orders"]);
    create_view(&cluster, "acme/orders", "staging/orders");
    cluster.run(&["backup", &running]);
    cluster.run(&["collection", "drop", "--force", "staging/orders"]);
    cluster.run(&["backup", &stopped]);
    let restore = ["restore", &running, "--tenant", "acme", "--as", "staging"];
    let message = cluster.run_with_input(&restore, "").expect_error("invalid");
    assert!(message.contains("staging/orders"), "{message}");
    assert_eq!(list_view_names(&cluster), ["acme/orders"]);
    // A dropped input is not resolved by its name.
    cluster.run(&["restore", &stopped, "--tenant", "acme", "--as", "staging"]);
    cluster.run(&["view", "drop", "staging/orders"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_a_source_with_the_maximum_gap_count() {
    const GAP_COUNT: u64 = 1024;
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let (lease, backup) = (open_lease(cluster.addresses()).await, files.get_path("backup"));
    let client = lease.client();
    let future = client.get_timestamp().await.unwrap() + 100 * TIMEOUT;
    create_source(&lease, "acme/events", future, "key").await;
    let source = client.resolve_collection("acme/events").await.unwrap();
    let writer = lease.open_writer(&source).await.unwrap();
    for _ in 0..GAP_COUNT {
        let (mut append, upper) = (writer.begin_append(), writer.upper());
        append.set_readable_from(upper.next());
        append.compare_and_append(upper, upper.next().next()).await.unwrap();
    }
    cluster.run(&["backup", &backup]);
    cluster.run(&["restore", &backup, "--tenant", "acme", "--as", "copy"]);
    let copy = client.resolve_collection("copy/events").await.unwrap();
    let descriptions = client.describe_collections(&[source, copy]).await.unwrap();
    assert_eq!(descriptions[0].gaps, descriptions[1].gaps);
}

#[test]
fn retract_the_definitions_of_dropped_views_in_a_restore() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let (rows, backup) = (files.write_rows("rows", 4), files.get_path("backup"));
    let tables = ["acme/orders", "acme/kept"];
    for table in tables {
        cluster.run(&["import", table, &rows]);
    }
    create_view(&cluster, "acme/all", "acme/orders");
    cluster.run(&["backup", &backup]);
    cluster.run(&["collection", "drop", "--force", "acme/all", "acme/orders"]);
    cluster.run(&["restore", &backup]);
    assert_eq!(["system/views", "acme/_imports"].map(|name| count_rows(&cluster, name)), [1, 2]);
    for table in tables {
        assert_eq!(cluster.run(&["import", table, &rows])[0]["skipped_row_count"], 4);
    }
}

#[test]
fn retract_the_import_progress_of_a_dropped_table_without_a_restore() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let import = ["import", "acme/orders", &files.write_rows("rows", 4)];
    cluster.run(&import);
    cluster.run(&["collection", "drop", "acme/orders"]);
    cluster.run(&import);
    assert_eq!(count_rows(&cluster, "acme/_imports"), 1, "the progress of a dropped table remains");
}

#[test]
fn assign_a_new_metadata_version_under_a_name_that_only_a_replaced_cluster_used() {
    let (old, third, files) = (TestCluster::start(1), TestCluster::start(1), Files::new());
    for (cluster, metadata) in [(&old, "dollars"), (&third, "cents")] {
        cluster.run(&["collection", "create", "acme/orders"]);
        cluster.run(&["collection", "set-metadata", "acme/orders", metadata]);
        cluster.run(&["backup", &files.get_path(metadata)]);
    }
    let used_version = get_metadata_version(&old, "acme/orders");
    let new = replace_cluster(old, &files.get_path("dollars"));
    new.run(&["restore", &files.get_path("cents")]);
    let version = get_metadata_version(&new, "acme/orders");
    assert_ne!(version, used_version, "the replaced cluster used this metadata version");
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_a_closed_source_and_raise_its_metadata_version_across_two_replacements() {
    let (mut cluster, files) = (TestCluster::start(1), Files::new());
    close_source(&open_lease(cluster.addresses()).await, "acme/events", "key").await;
    cluster.run(&["collection", "set-metadata", "acme/events", "cents"]);
    let mut previous_version = get_metadata_version(&cluster, "acme/events");
    for backup in ["first", "second"].map(|name| files.get_path(name)) {
        cluster.run(&["backup", &backup]);
        cluster = replace_cluster(cluster, &backup);
        cluster.run(&["restore", &backup]);
        let version = get_metadata_version(&cluster, "acme/events");
        assert!(std::mem::replace(&mut previous_version, version) < version);
        let lease = open_lease(cluster.addresses()).await;
        let time = lease.client().get_timestamp().await.unwrap().to_string();
        assert_eq!(get_contents(&cluster.run(&["checksum", "acme/events", "--at", &time])).0, 1);
    }
}

#[test]
fn repeat_no_metadata_version_of_a_cluster_that_a_plain_init_replaces() {
    let (old, third, files) = (TestCluster::start(1), TestCluster::start(1), Files::new());
    for (cluster, metadata) in [(&old, "dollars"), (&third, "cents")] {
        cluster.run(&["collection", "create", "acme/orders"]);
        cluster.run(&["collection", "set-metadata", "acme/orders", metadata]);
    }
    third.run(&["backup", &files.get_path("backup")]);
    let new = TestCluster::start(1);
    new.run(&["restore", &files.get_path("backup")]);
    let versions = [&new, &old, &third].map(|it| get_metadata_version(it, "acme/orders"));
    assert_eq!(std::collections::BTreeSet::from(versions).len(), 3, "versions={versions:?}");
}

#[test]
fn back_up_a_tenant_row_that_has_the_format_of_import_progress() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let (key, backup) = (format!("20270109/{}/label", "a0".repeat(32)), files.get_path("backup"));
    cluster.run(&["import", "acme/orders", &files.write_rows("rows", 4)]);
    cluster.commit_row("acme/_imports", &key, "1");
    cluster.run(&["backup", &backup]);
    cluster.run(&["restore", &backup, "--tenant", "acme", "--as", "copy"]);
    let restored_keys = cluster.read_keys("copy/_imports");
    assert!(restored_keys.contains(&key), "the backup omitted the tenant's row");
}

#[test]
fn back_up_a_copy_of_the_import_progress_of_another_tenant() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    cluster.run(&["import", "sales/orders", &files.write_rows("rows", 4)]);
    let keys = cluster.read_keys("sales/_imports");
    cluster.run(&["collection", "create", "acme/_imports"]);
    cluster.commit_row("acme/_imports", &keys[0], "4");
    cluster.run(&["backup", &files.get_path("backup")]);
    cluster.run(&["collection", "drop", "sales/_imports"]);
    cluster.run(&["restore", &files.get_path("backup"), "--tenant", "acme", "--as", "sales"]);
    assert_eq!(cluster.read_keys("sales/_imports"), keys);
}

#[test]
fn restore_legacy_progress_keys_as_data_and_as_progress_of_only_their_own_table() {
    let (mut cluster, files) = (TestCluster::start(1), Files::new());
    let rows = files.write_rows("rows", 4);
    // A restore assigns ids in order of name, so `acme/empty` gets the id of `acme/orders`.
    cluster.run(&["collection", "create", "acme/_imports", "acme/orders", "acme/empty"]);
    cluster.run(&["import", "other/orders", &rows]);
    let file_hash = cluster.read_keys("other/_imports")[0].split('/').nth(2).unwrap().to_owned();
    let table_id = cluster.run(&["collection", "show", "acme/orders"])[0]["id"].clone();
    let key = format!("{table_id}/{file_hash}/");
    let keys = [format!("{key:x<MAX_KEY_BYTES$}"), key];
    for key in &keys {
        cluster.commit_row("acme/_imports", key, "3");
    }
    commit_first_rows(&cluster, "acme/orders", 3);
    for backup in ["first", "second"].map(|name| files.get_path(name)) {
        cluster.run(&["backup", &backup]);
        cluster = TestCluster::start(1);
        for _ in 0..2 {
            cluster.run(&["restore", &backup]);
        }
        let restored_keys = cluster.read_keys("acme/_imports");
        assert!(keys.iter().all(|key| restored_keys.contains(key)), "a legacy key is missing");
        assert_eq!(restored_keys.len(), keys.len() + 2);
        assert_eq!(cluster.run(&["collection", "show", "acme/empty"])[0]["id"], table_id);
    }
    for (table, expected_count) in [("acme/empty", 0), ("acme/orders", 3), ("acme/orders", 4)] {
        assert_eq!(cluster.run(&["import", table, &rows])[0]["skipped_row_count"], expected_count);
    }
}

#[test]
fn restore_legacy_progress_into_tenants_that_have_other_imports() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let (rows, backup) = (files.write_rows("rows", 4), files.get_path("backup"));
    cluster.run(&["import", "tagged/other", &rows]);
    let file_hash = cluster.read_keys("tagged/_imports")[0].split('/').nth(2).unwrap().to_owned();
    for (table, progress) in [("acme/orders", "acme/_imports"), ("old/other", "old/_imports")] {
        cluster.run(&["collection", "create", table, progress]);
        let table_id = &cluster.run(&["collection", "show", table])[0]["id"];
        cluster.commit_row(progress, &format!("{table_id}/{file_hash}/"), "3");
        commit_first_rows(&cluster, table, 3);
    }
    // The progress of a dropped table.
    cluster.commit_row("acme/_imports", &format!("999/{file_hash}/"), "4");
    cluster.run(&["backup", &backup]);
    for tenant in ["tagged", "old"] {
        cluster.run(&["restore", &backup, "--tenant", "acme", "--as", tenant]);
    }
    for table in ["tagged/orders", "old/orders", "old/other"] {
        assert_eq!(cluster.run(&["import", table, &rows])[0]["skipped_row_count"], 3);
    }
}

#[test]
fn add_a_saved_legacy_key_to_a_progress_table_that_lacks_it() {
    let (cluster, files) = (TestCluster::start(1), Files::new());
    let import = ["import", "acme/orders", &files.write_rows("rows", 4)];
    cluster.run(&import);
    let key = format!("7/{}/", "a0".repeat(32));
    cluster.commit_row("acme/_imports", &key, "1");
    cluster.run(&["backup", &files.get_path("backup")]);
    cluster.run(&["collection", "drop", "acme/_imports", "acme/orders"]);
    cluster.run(&import);
    for _ in 0..2 {
        cluster.run(&["restore", &files.get_path("backup")]);
        let rows = &cluster.run(&["read", "acme/_imports", "--key", &key])[0]["rows"];
        assert_eq!((&rows[0]["value"], &rows[0]["count"]), (&json!("1"), &json!(1)), "rows={rows}");
    }
}

/// Backs up a cluster that has the closed source `acme/live`, and had the closed source
/// `acme/dropped`. Returns the path.
async fn back_up_closed_sources(cluster: &TestCluster, files: &Files) -> String {
    let lease = open_lease(cluster.addresses()).await;
    read_ahead_and_drop(lease.client(), close_source(&lease, "acme/dropped", "old").await).await;
    close_source(&lease, "acme/live", "old").await;
    cluster.run(&["backup", &files.get_path("backup")]);
    files.get_path("backup")
}

#[tokio::test(flavor = "multi_thread")]
async fn read_the_present_of_restored_and_older_sources_without_a_history_version() {
    let (new, files) = (TestCluster::start(1), Files::new());
    let lease = open_lease(new.addresses()).await;
    close_source(&lease, "acme/dropped", "new").await;
    let backup = back_up_closed_sources(&TestCluster::start(1), &files).await;
    new.run_with_input(&["restore", &backup], "").expect_error("already_exists");
    new.run(&["restore", &backup, "--accept-tenant", "acme"]);
    new.run(&["restore", &backup, "--tenant", "acme", "--as", "copy"]);
    let time = lease.client().get_timestamp().await.unwrap().to_string();
    for name in ["acme/dropped", "acme/live"] {
        assert_eq!(get_contents(&new.run(&["checksum", name, "--at", &time])).0, 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_closed_sources_without_one_node_after_init_from_backup() {
    let (mut cluster, files) = (TestCluster::start(3), Files::new());
    let backup = back_up_closed_sources(&cluster, &files).await;
    cluster = replace_cluster(cluster, &backup);
    cluster.nodes[0].kill();
    cluster.run(&["restore", &backup]);
    assert_eq!(cluster.read_keys("acme/live"), ["old"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_future_time_of_earlier_history_after_each_replacement() {
    const NAME: &str = "acme/events";
    let (mut cluster, files) = (TestCluster::start(1), Files::new());
    let (lease, backup) = (open_lease(cluster.addresses()).await, files.get_path("backup"));
    close_source(&lease, NAME, "saved").await;
    close_source(&lease, "staging/events", "renamed").await;
    cluster.run(&["backup", &backup]);
    let future = (lease.client().get_timestamp().await.unwrap() + 100 * TIMEOUT).to_string();
    let (restore, mut earlier_options) = (["restore", &backup], Vec::<String>::new());
    let rename = [&restore[..], &["--tenant", "staging", "--as", "acme"]].concat();
    for (replacement, expected_key) in [
        ("none", "saved"),
        ("create", "new"),
        ("restore", "saved"),
        ("rename", "renamed"),
        ("init", "new"),
        ("init and restore", "saved"),
        ("init from backup", "new"),
        ("init from backup and restore", "saved"),
    ] {
        match replacement.trim_end_matches(" and restore") {
            "none" => {}
            "init" => cluster = TestCluster::start(1),
            "init from backup" => cluster = replace_cluster(cluster, &backup),
            _ => drop(cluster.run(&["collection", "drop", NAME])),
        }
        let lease = open_lease(cluster.addresses()).await;
        match expected_key {
            "new" => drop(close_source(&lease, NAME, "new").await),
            "renamed" => drop(cluster.run(&rename)),
            _ => drop(cluster.run(&restore)),
        }
        let read = ["read", NAME, "--at", &future];
        cluster.run_with_input(&read, "").expect_error("compacted");
        // An earlier version is refused at every time, so also once `future` has passed.
        let present = lease.client().get_timestamp().await.unwrap().to_string();
        for option in &earlier_options {
            for time in [&present, &future] {
                let read = ["read", NAME, "--at", time, option];
                cluster.run_with_input(&read, "").expect_error("compacted");
            }
        }
        let version = &cluster.run(&["read", NAME, "--freshest"])[0]["history_version"];
        assert_eq!(*version, cluster.run(&["collection", "show", NAME])[0]["history_version"]);
        let option = format!("--history-version={version}");
        let lines = cluster.run(&[&read[..], &[&option]].concat());
        assert_eq!(lines[0]["rows"][0]["key"], expected_key, "replacement={replacement}");
        earlier_options.push(option);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn answer_for_no_time_before_a_plain_init() {
    let old = TestCluster::start(1);
    let lease = open_lease(old.addresses()).await;
    let timestamp = lease.client().get_timestamp().await.unwrap();
    let (new, time) = (TestCluster::start(1), timestamp.to_string());
    new.run(&["collection", "create", "acme/table", "--retention", "1h"]);
    create_source(&open_lease(new.addresses()).await, "acme/events", timestamp, "key").await;
    for name in ["acme/table", "acme/events"] {
        for command in [&["read", name, "--at"][..], &["listen", name, "--after"]] {
            new.run_with_input(&[command, &[&time]].concat(), "").expect_error("compacted");
        }
    }
    let commit = json!({
        "writes": [{"table": "acme/table", "key": "old", "value": "", "diff": -1}],
        "preconditions": [{"table": "acme/table", "key": "old", "read_timestamp": timestamp}],
    });
    new.run_with_input(&["commit"], commit.to_string()).expect_error("conflict");
    // A source's writer may load earlier times.
    assert_version_required(&new, "acme/events", timestamp).await;
}
