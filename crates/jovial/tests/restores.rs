//! What the catalog guarantees about restores.

mod common;

use std::time::Duration;

use common::{TIMEOUT, TestCluster, wait_until};
use jovial_api as api;
use jovial_backup::{Backup, restore_backup};
use jovial_client::{
    Client, ClientConfig, CollectionSpec, Epoch, ErrorKind, HoldMode, LeaseOptions, OwnerKind,
    Timestamp,
};
use jovial_services_bench::connect_session;

#[test]
fn refuse_the_old_clusters_times_in_a_table_that_the_backup_lacks() {
    let old = TestCluster::start(1);
    let backup = old.directory().join("backup").display().to_string();
    old.run(&["backup", &backup]);
    let create = ["collection", "create", "acme/orders", "--retention", "1h"];
    old.run(&create);
    let old_timestamp = old.commit_row("acme/orders", "lost", "").to_string();
    let new = TestCluster::start(1);
    new.run(&["restore", &backup]);
    new.run(&create);
    new.run_with_input(&["read", "acme/orders", "--at", &old_timestamp], "")
        .expect_error("compacted");
}

#[tokio::test(flavor = "multi_thread")]
async fn reserve_the_names_of_a_restore_and_fence_it_at_the_next() {
    let cluster = TestCluster::start(1);
    let client = Client::connect(ClientConfig::new(cluster.addresses())).await.unwrap();
    let client = client.with_timeout(TIMEOUT);
    let backup = cluster.directory().join("backup").display().to_string();
    cluster.run(&["collection", "create", "acme/orders"]);
    cluster.run(&["backup", &backup]);
    let epoch =
        Epoch(cluster.run(&["elect", "restore", "--lease", "1s"])[0]["epoch"].as_u64().unwrap());
    let specs = [CollectionSpec::source("acme/events")];
    let hidden = client.create_restored_collections(epoch, &specs).await.unwrap();
    let create = ["view", "create", "acme/events", "--cluster", "c1", "--op", "union", "--input"];
    cluster
        .run_with_input(&[&create[..], &["acme/orders"]].concat(), "")
        .expect_error("already_exists");
    cluster.run_with_input(&["view", "drop", "acme/events"], "").expect_error("not_found");

    cluster.run(&["restore", &backup]);
    let publication = client.publish_restored_collections(epoch, &hidden, Vec::new()).await;
    let replacement = client.create_restored_collections(epoch, &specs).await;
    assert_eq!(
        [publication.unwrap_err().kind, replacement.unwrap_err().kind],
        [ErrorKind::Fenced; 2]
    );
    assert_eq!(client.list_hidden_collections(None).await.unwrap(), hidden);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_the_maximum_gap_count_while_a_hold_delays_compaction() {
    const GAP_COUNT: usize = 1024;
    let cluster = TestCluster::start(1);
    let client = Client::connect(ClientConfig::new(cluster.addresses())).await.unwrap();
    let client = client.with_timeout(TIMEOUT);
    let lease = client.open_lease(LeaseOptions::new(OwnerKind::Client, "test")).await.unwrap();
    let specs = [CollectionSpec::source("acme/events")];
    let source = client.create_collections(&specs).await.unwrap().remove(0);
    let writer = lease.open_writer(&source).await.unwrap();
    let future = client.get_timestamp().await.unwrap() + 100 * TIMEOUT;
    writer.compare_and_append(Timestamp::MIN, future, Vec::new()).await.unwrap();
    for start in (future.0..).step_by(2).take(GAP_COUNT) {
        let mut append = writer.begin_append();
        append.set_readable_from(Timestamp(start + 1));
        append.compare_and_append(Timestamp(start), Timestamp(start + 2)).await.unwrap();
    }
    let directory = cluster.directory().join("backup");
    cluster.run(&["backup", directory.to_str().unwrap()]);
    let mut backup = Backup::open(&directory).await.unwrap();
    backup.select_tenant("acme", "copy").unwrap();

    // The restore advances only while it is polled, so the hold precedes its first append.
    let mut restore = Box::pin(restore_backup(&lease, &backup));
    let copy = loop {
        assert!(futures::poll!(&mut restore).is_pending());
        if let Some(copy) = client.list_hidden_collections(None).await.unwrap().pop() {
            break copy;
        }
    };
    let sinces = [(copy.clone(), Timestamp::MIN)];
    let hold = lease.acquire_holds(&sinces, HoldMode::Skippable).await.unwrap();
    let release_hold = async {
        while client.describe_collection(&copy).await?.gaps.len() < GAP_COUNT {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        // A restore that does not wait for compaction fails during this time.
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(client.describe_collection(&copy).await?.gaps[0].0, Timestamp::MIN);
        Ok(hold.release().await?)
    };
    tokio::try_join!(restore, release_hold).unwrap();
    let descriptions = client.describe_collections(&[source, copy]).await.unwrap();
    assert_eq!(descriptions[0].gaps, descriptions[1].gaps);
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_the_later_keys_of_a_restored_tenant() {
    let mut cluster = TestCluster::start(1);
    let [early, late] =
        ["early", "late"].map(|it| cluster.directory().join(it).display().to_string());
    cluster.run(&["collection", "create", "acme/orders", "billing/ledger"]);
    let address = cluster.allocate_address().unwrap();
    let _process = cluster.spawn(&["session", "--listen", &address]);
    wait_until("the session", || std::net::TcpStream::connect(&address).is_ok());
    let session = connect_session(&address).unwrap();
    let commit = async |key: &str| {
        let build_write = |table: &str| api::Write {
            table: table.into(),
            key: key.to_owned().into(),
            ..<_>::default()
        };
        let writes = ["acme/orders", "billing/ledger"].map(build_write).into();
        let idempotency_key = format!("acme/{key}");
        let request = api::CommitRequest { writes, idempotency_key, ..Default::default() };
        let result = session.clone().commit(request).await;
        result
            .map(|it| it.into_inner().is_duplicate)
            .map_err(|it| it.message().contains("has committed, but"))
    };
    for (backup, key) in [(&early, "first"), (&late, "second")] {
        cluster.run(&["backup", backup]);
        assert_eq!(commit(key).await, Ok(false));
    }
    // The early backup has no table of keys.
    for (backup, expected) in [(&late, [Ok(true), Err(true)]), (&early, [Err(true); 2])] {
        cluster.run(&["collection", "drop", "acme/orders"]);
        cluster.run(&["restore", backup, "--tenant", "acme"]);
        assert_eq!([commit("first").await, commit("second").await], expected);
    }
}

#[test]
fn refuse_to_skip_imported_rows_that_later_writes_have_undone() {
    let cluster = TestCluster::start(1);
    let file = cluster.directory().join("rows").display().to_string();
    let import = |rows: &[(&str, i64)], label: &str| {
        let format_row = |(key, count): &(&str, i64)| {
            format!("{}\n", serde_json::json!({"key": key, "value": "", "count": count}))
        };
        std::fs::write(&file, String::from_iter(rows.iter().map(format_row))).unwrap();
        cluster.run_with_input(&["import", "t/a", &file, "--label", label], "")
    };
    let (base, updates) =
        ([("a", 1), ("b", 1), ("b", 1)], [("c", 1), ("c", -1), ("a", -1), ("d", 1)]);
    for rows in [&base[..], &updates] {
        for expected_count in [0, rows.len()] {
            assert_eq!(import(rows, "").expect_success()[0]["skipped_row_count"], expected_count);
        }
    }
    cluster.run(&["collection", "truncate", "t/a"]);
    for rows in [&base[..], &updates] {
        assert!(import(rows, "").expect_error("compacted").contains("lacks a row"));
    }
    // The table has each row of `base`, but one too rarely.
    import(&[("a", 1), ("b", 1), ("d", 1)], "").expect_success();
    assert!(import(&base, "").expect_error("compacted").contains("file_count=2, table_count=1"));
    assert!(import(&updates, "").expect_error("compacted").contains("has retracted"));
    import(&updates, "again").expect_success();
    assert_eq!(cluster.read_keys("t/a"), ["b", "d"]);

    // The import itself leaves one of two copies, which is no later write.
    import(&[("e", 2)], "").expect_success();
    for expected_count in [0, 1] {
        assert_eq!(
            import(&[("e", -1)], "").expect_success()[0]["skipped_row_count"],
            expected_count
        );
    }
    assert_eq!(cluster.read_keys("t/a"), ["b", "d", "e"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn apply_no_saved_key_again_after_a_restore_that_loads_no_table_of_keys() {
    let mut cluster = TestCluster::start(1);
    let backup = cluster.directory().join("backup").display().to_string();
    cluster.run(&["collection", "create", "acme/orders", "acme/items"]);
    let address = cluster.allocate_address().unwrap();
    let _process = cluster.spawn(&["session", "--listen", &address]);
    wait_until("the session", || std::net::TcpStream::connect(&address).is_ok());
    let session = connect_session(&address).unwrap();
    let commit = async |table: &str, key: &str| {
        let write =
            api::Write { table: table.into(), key: key.to_owned().into(), ..<_>::default() };
        let (writes, idempotency_key) = (vec![write], key.into());
        let request = api::CommitRequest { writes, idempotency_key, ..Default::default() };
        let result = session.clone().commit(request).await;
        result
            .map(|it| it.into_inner().is_duplicate)
            .map_err(|it| it.message().contains("has committed, but"))
    };
    let commit_all = async || {
        [
            commit("acme/orders", "acme/order").await,
            commit("acme/orders", "other/order").await,
            commit("acme/items", "acme/item").await,
        ]
    };
    let drop_all = || {
        let tables = ["acme/orders", "acme/items", "acme/_idempotency", "other/_idempotency"];
        cluster.run(&[&["collection", "drop"], &tables[..]].concat());
    };
    assert_eq!(commit_all().await, [Ok(false); 3]);
    cluster.run(&["backup", &backup]);

    drop_all();
    cluster.run(&["collection", "create", "acme/items"]);
    cluster.run(&["restore", &backup, "--collection", "acme/orders"]);
    assert_eq!(commit_all().await, [Err(true), Err(true), Ok(false)]);

    // The live table of keys is not the saved one.
    drop_all();
    cluster.run(&["collection", "create", "acme/later"]);
    assert_eq!(commit("acme/later", "acme/later").await, Ok(false));
    for _ in 0..2 {
        cluster.run(&["restore", &backup, "--tenant", "acme"]);
        assert_eq!(commit_all().await, [Ok(true), Err(true), Ok(true)]);
        assert_eq!(commit("acme/later", "acme/later").await, Ok(true));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_to_report_a_key_as_committed_after_a_restore_of_some_tables() {
    let mut cluster = TestCluster::start(1);
    let backup = cluster.directory().join("backup").display().to_string();
    cluster.run(&["collection", "create", "acme/orders", "other/orders"]);
    cluster.run(&["backup", &backup, "--tenant", "acme"]);
    cluster.run(&["collection", "create", "acme/items"]);
    let address = cluster.allocate_address().unwrap();
    let _session = cluster.spawn(&["session", "--listen", &address]);
    wait_until("the session", || std::net::TcpStream::connect(&address).is_ok());
    let session = connect_session(&address).unwrap();
    let commit = async |table: &str, key: &str| {
        let write = api::Write { table: table.into(), key: "row".into(), ..Default::default() };
        let (writes, idempotency_key) = (vec![write], key.into());
        let request = api::CommitRequest { writes, idempotency_key, ..Default::default() };
        session.clone().commit(request).await.map(|response| response.into_inner().is_duplicate)
    };
    assert!(!commit("acme/orders", "acme/lost").await.unwrap());
    assert!(!commit("other/orders", "other/kept").await.unwrap());
    cluster.run(&["collection", "drop", "acme/orders"]);
    cluster.run(&["restore", &backup]);

    let query = api::GetOutcomeRequest { idempotency_key: "acme/lost".into(), attempt_id: None };
    let outcome = session.clone().get_outcome(query).await;
    for status in [commit("acme/orders", "acme/lost").await.unwrap_err(), outcome.unwrap_err()] {
        assert!(status.message().contains("a restore has since replaced tables"), "{status}");
    }
    assert!(cluster.read_keys("acme/orders").is_empty());
    assert!(commit("other/orders", "other/kept").await.unwrap());
    assert!(!commit("acme/orders", "acme/new").await.unwrap());
    assert!(commit("acme/orders", "acme/new").await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_to_report_a_key_of_another_tenant_as_committed_after_a_restore() {
    let mut cluster = TestCluster::start(1);
    let backup = cluster.directory().join("backup").display().to_string();
    cluster.run(&["collection", "create", "acme/orders", "other/orders"]);
    cluster.run(&["backup", &backup, "--tenant", "acme"]);
    let address = cluster.allocate_address().unwrap();
    let _process = cluster.spawn(&["session", "--listen", &address]);
    wait_until("the session", || std::net::TcpStream::connect(&address).is_ok());
    let mut session = connect_session(&address).unwrap();
    let write = api::Write { table: "acme/orders".into(), key: "row".into(), ..Default::default() };
    let (writes, idempotency_key) = (vec![write], "other/lost".into());
    let request = api::CommitRequest { writes, idempotency_key, ..Default::default() };
    session.commit(request.clone()).await.unwrap();
    cluster.run(&["collection", "drop", "acme/orders"]);
    cluster.run(&["restore", &backup]);

    let result = session.commit(request).await;
    assert!(cluster.read_keys("acme/orders").is_empty());
    let query = api::GetOutcomeRequest { idempotency_key: "other/lost".into(), attempt_id: None };
    for status in [result.unwrap_err(), session.get_outcome(query).await.unwrap_err()] {
        assert!(status.message().contains("a restore has since replaced tables"), "{status}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn report_a_key_as_committed_only_while_its_tables_have_its_history() {
    let mut cluster = TestCluster::start(1);
    let [early, late] =
        ["early", "late"].map(|it| cluster.directory().join(it).display().to_string());
    cluster.run(&["collection", "create", "acme/orders", "other/kept", "other/recreated"]);
    cluster.run(&["backup", &early, "--tenant", "acme"]);
    let address = cluster.allocate_address().unwrap();
    let _process = cluster.spawn(&["session", "--listen", &address]);
    wait_until("the session", || std::net::TcpStream::connect(&address).is_ok());
    let session = connect_session(&address).unwrap();
    let commit = async |table: &str| {
        let write = api::Write { table: table.into(), key: "row".into(), ..Default::default() };
        let (writes, idempotency_key) = (vec![write], format!("other/{}", table.replace('/', "-")));
        let request = api::CommitRequest { writes, idempotency_key, ..Default::default() };
        let result = session.clone().commit(request).await;
        result
            .map(|it| it.into_inner().is_duplicate)
            .map_err(|it| it.message().contains("has committed, but"))
    };
    let commit_all = async || {
        [commit("acme/orders").await, commit("other/kept").await, commit("other/recreated").await]
    };
    assert_eq!(commit_all().await, [Ok(false); 3]);
    cluster.run(&["collection", "drop", "other/recreated"]);
    assert_eq!(commit_all().await, [Ok(true); 3]);
    cluster.run(&["collection", "create", "other/recreated"]);
    assert_eq!(commit_all().await, [Ok(true), Ok(true), Err(true)]);

    // The keys stay, and a restore hides that the table was created again.
    cluster.run(&["backup", &late]);
    cluster.run(&["collection", "drop", "acme/orders", "other/kept", "other/recreated"]);
    cluster.run(&["restore", &late]);
    assert_eq!(commit_all().await, [Ok(true), Ok(true), Err(true)]);

    // The keys come from a later backup than a table that they wrote.
    cluster.run(&[
        "collection",
        "drop",
        "acme/orders",
        "other/kept",
        "other/recreated",
        "other/_idempotency",
    ]);
    cluster.run(&["restore", &early]);
    for _ in 0..2 {
        cluster.run(&["restore", &late, "--tenant", "other"]);
        assert_eq!(commit_all().await, [Err(true), Ok(true), Err(true)]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn report_a_key_as_committed_only_while_its_name_stands_for_the_table_that_it_wrote() {
    let mut cluster = TestCluster::start(1);
    let [early, late] =
        ["early", "late"].map(|it| cluster.directory().join(it).display().to_string());
    cluster.run(&["collection", "create", "acme/orders"]);
    cluster.run(&["backup", &early]);
    let address = cluster.allocate_address().unwrap();
    let _process = cluster.spawn(&["session", "--listen", &address]);
    wait_until("the session", || std::net::TcpStream::connect(&address).is_ok());
    let session = connect_session(&address).unwrap();
    let commit = async |tenant: &str, key: &str| {
        let write = api::Write { table: format!("{tenant}/orders"), ..Default::default() };
        let (writes, idempotency_key) = (vec![write], format!("{tenant}/{key}"));
        let request = api::CommitRequest { writes, idempotency_key, ..Default::default() };
        let result = session.clone().commit(request).await;
        result
            .map(|it| it.into_inner().is_duplicate)
            .map_err(|it| it.message().contains("has committed, but"))
    };
    let commit_both =
        async |tenant| [commit(tenant, "undone").await, commit(tenant, "later").await];
    let swap = || cluster.run(&["collection", "swap", "acme/orders", "acme/before"]);
    cluster.run(&["restore", &early, "--collection", "acme/orders", "--as", "acme/before"]);
    assert_eq!(commit("acme", "undone").await, Ok(false));
    swap();
    assert_eq!(commit_both("acme").await, [Err(true), Ok(false)]);
    cluster.run(&["backup", &late]);
    cluster.run(&["restore", &late, "--tenant", "acme", "--as", "copy"]);
    assert_eq!(commit_both("copy").await, [Err(true), Ok(true)]);
    swap();
    assert_eq!(commit_both("acme").await, [Ok(true), Err(true)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn accept_an_unnamed_key_only_for_other_tenants_tables_from_its_own_restore() {
    let mut cluster = TestCluster::start(1);
    let backup = cluster.directory().join("backup").display().to_string();
    let tables = ["acme/_idempotency", "other/orders"];
    cluster.run(&["collection", "create", tables[0], tables[1]]);
    let time = cluster.commit_row("other/orders", "row", "");
    // As release 0.5.0 wrote it.
    let record = serde_json::json!({"v1": {
        "is_committed": true, "read_timestamp": time, "written_at": time, "committed_at": time,
    }});
    cluster.commit_row("acme/_idempotency", "key", &record.to_string());
    cluster.run(&["backup", &backup]);
    let address = cluster.allocate_address().unwrap();
    let _process = cluster.spawn(&["session", "--listen", &address]);
    wait_until("the session", || std::net::TcpStream::connect(&address).is_ok());
    let mut session = connect_session(&address).unwrap();
    let writes = vec![api::Write { table: tables[1].into(), ..Default::default() }];
    let request =
        api::CommitRequest { writes, idempotency_key: "acme/key".into(), ..Default::default() };

    cluster.run(&["collection", "drop", tables[0], tables[1]]);
    cluster.run(&["restore", &backup]);
    assert!(session.commit(request.clone()).await.unwrap().into_inner().is_duplicate);
    cluster.run(&["collection", "drop", tables[1]]);
    cluster.run(&["restore", &backup, "--collection", tables[1]]);
    let status = session.commit(request).await.unwrap_err();
    assert!(status.message().contains("is not from the same restore"), "{status}");
}
