//! Savepoints on real processes.

mod common;

use std::time::{Duration, Instant};

use common::{TIMEOUT, TestCluster, run_command, wait_until};
use jovial_client::{
    Client, ClientConfig, CollectionSpec, ErrorKind, LeaseOptions, OwnerKind, ReadTarget, ReadTime,
    Timestamp,
};
use serde_json::Value;

const TABLE: &str = "acme/orders";
const NAME: &str = "acme/sink";

/// Creates `TABLE` without retention, and saves it between two commits. Returns the savepoint.
fn save_table(cluster: &TestCluster, ttl: &str) -> Value {
    cluster.run(&["collection", "create", TABLE, "--retention", "0s"]);
    cluster.commit_row(TABLE, "saved", "");
    let savepoint = cluster.run(&["savepoint", "create", NAME, TABLE, "--ttl", ttl]).remove(0);
    cluster.commit_row(TABLE, "later", "");
    savepoint
}

fn get_since(cluster: &TestCluster, name: &str) -> u64 {
    cluster.run(&["collection", "show", name])[0]["since"].as_u64().unwrap()
}

fn read_savepoint(cluster: &TestCluster, savepoint: &Value) -> common::Finished {
    let [since, version] = ["since", "history_version"].map(|field| savepoint[field].to_string());
    cluster.run_with_input(&["read", TABLE, "--at", &since, "--history-version", &version], "")
}

#[track_caller]
fn assert_saved_rows(cluster: &TestCluster, savepoint: &Value) {
    let lines = read_savepoint(cluster, savepoint).expect_success();
    let keys = lines[0]["rows"].as_array().unwrap().iter().map(|row| &row["key"]);
    assert_eq!(Vec::from_iter(keys), ["saved"]);
}

/// Waits for two rounds of compaction, which a table of the same tenant without a savepoint shows.
fn wait_for_compaction(cluster: &TestCluster) {
    cluster.run_with_input(&["collection", "create", "acme/clock", "--retention", "0s"], "");
    for _ in 0..2 {
        let timestamp = cluster.commit_row("acme/clock", "tick", "");
        wait_until("compaction", || get_since(cluster, "acme/clock") >= timestamp);
    }
}

async fn connect(cluster: &TestCluster) -> Client {
    Client::connect(ClientConfig::new(cluster.addresses())).await.unwrap().with_timeout(TIMEOUT)
}

#[test]
fn keep_history_until_an_advance_or_a_drop() {
    let cluster = TestCluster::start(1);
    let savepoint = save_table(&cluster, "1h");
    wait_for_compaction(&cluster);
    assert_saved_rows(&cluster, &savepoint);
    let explanation = cluster.run(&["explain", TABLE]).remove(0);
    let reason = explanation["since_reason"].as_str().unwrap();
    assert!(reason.starts_with("savepoint acme/sink is at"), "{reason}");
    for arguments in [&["hold", "list"][..], &["hold", "list", TABLE]] {
        assert_eq!(cluster.run(arguments).last().unwrap()["savepoint"], NAME);
    }
    assert!(cluster.run(&["hold", "list", "acme/clock"]).is_empty());

    let since = savepoint["since"].to_string();
    cluster.run(&["savepoint", "create", "second", TABLE, "--ttl", "1h", "--at", &since]);
    let advanced = cluster.run(&["savepoint", "advance", NAME])[0]["since"].as_u64().unwrap();
    wait_for_compaction(&cluster);
    assert_saved_rows(&cluster, &savepoint);
    cluster.run(&["savepoint", "drop", "second"]);
    wait_until("the advance", || get_since(&cluster, TABLE) == advanced);
    read_savepoint(&cluster, &savepoint).expect_error("compacted");

    cluster.run(&["collection", "create", "other/orders"]);
    for (arguments, expected_kind) in [
        (&["create", NAME, TABLE, "--ttl", "1h"][..], "already_exists"),
        (&["create", "old", TABLE, "--ttl", "1h", "--at", &since], "compacted"),
        (&["create", "empty", TABLE, "--ttl", "0s"], "invalid"),
        (&["create", "long", TABLE, "--ttl", "2years"], "invalid"),
        (&["create", "acme/foreign", "other/orders", "--ttl", "1h"], "invalid"),
        (&["create", "missing", "acme/missing", "--ttl", "1h"], "not_found"),
        (&["advance", NAME, "--at", &since], "invalid"),
        (&["advance", "acme/sin"], "not_found"),
        (&["drop", "second"], "not_found"),
    ] {
        let finished = cluster.run_with_input(&[&["savepoint"], arguments].concat(), "");
        finished.expect_error(expected_kind);
    }
    assert_eq!(cluster.run(&["savepoint", "list"]).len(), 1);
    cluster.run(&["savepoint", "drop", NAME]);
    wait_until("the release", || get_since(&cluster, TABLE) > advanced);
}

#[test]
fn expire_after_the_time_to_live_of_the_latest_advance() {
    let cluster = TestCluster::start(1);
    let since = save_table(&cluster, "1h")["since"].as_u64().unwrap();
    let started_at = Instant::now();
    cluster.run(&["savepoint", "advance", NAME, "--at", &since.to_string(), "--ttl", "3s"]);
    wait_until("the expiry", || get_since(&cluster, TABLE) > since);
    assert!(started_at.elapsed() >= Duration::from_secs(3));
    cluster.run_with_input(&["savepoint", "advance", NAME], "").expect_error("not_found");
    let events = cluster.run(&["events"]);
    assert!(events.iter().any(|it| it["message"].as_str().unwrap().contains("sink\" expired")));
}

#[test]
fn keep_history_across_failovers_a_full_restart_and_a_move() {
    let mut cluster = TestCluster::start(3);
    let savepoint = save_table(&cluster, "1h");
    for index in 0..3 {
        cluster.nodes[index].kill();
        wait_for_compaction(&cluster);
        assert_saved_rows(&cluster, &savepoint);
        cluster.nodes[index].restart().unwrap();
        cluster.wait_until_ready().unwrap();
    }
    cluster.nodes.iter_mut().for_each(|node| node.kill());
    cluster.nodes.iter_mut().for_each(|node| node.restart().unwrap());
    cluster.wait_until_ready().unwrap();
    wait_for_compaction(&cluster);
    assert_saved_rows(&cluster, &savepoint);

    let origin = cluster.run(&["collection", "show", TABLE])[0]["partition"].as_u64().unwrap();
    let destination = if origin == 2 { "3" } else { "2" };
    cluster.run(&["collection", "move", TABLE, "acme/clock", "--to", destination]);
    wait_for_compaction(&cluster);
    assert_saved_rows(&cluster, &savepoint);
    let advanced = cluster.run(&["savepoint", "advance", NAME])[0]["since"].as_u64().unwrap();
    wait_until("the advance", || get_since(&cluster, TABLE) == advanced);
}

#[test]
fn stay_with_a_dropped_collection_across_a_recreation_and_a_restore() {
    let cluster = TestCluster::start(1);
    let savepoint = save_table(&cluster, "1h");
    let backup = cluster.directory().join("backup").display().to_string();
    cluster.run(&["backup", &backup]);
    for replace in [&["collection", "create", TABLE][..], &["restore", &backup]] {
        cluster.run(&["collection", "drop", TABLE]);
        cluster.run(replace);
        cluster.commit_row(TABLE, "successor", "");
        wait_for_compaction(&cluster);
        assert_saved_rows(&cluster, &savepoint);
        cluster.run_with_input(&["savepoint", "advance", NAME], "").expect_error("not_found");
    }
    cluster.run(&["savepoint", "drop", NAME]);
    wait_until("the deletion", || !read_savepoint(&cluster, &savepoint).0.status.success());

    let successor = TestCluster::start(1);
    successor.run(&["restore", &backup]);
    assert!(successor.run(&["savepoint", "list"]).is_empty());
    read_savepoint(&successor, &savepoint).expect_error("compacted");
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_a_savepoint_after_a_forced_recovery() {
    let mut cluster = TestCluster::start(3);
    let savepoint = save_table(&cluster, "1h");
    let dropped = ["acme/dropped-1", "acme/dropped-2"];
    cluster.run(&[&["collection", "create"][..], &dropped].concat());
    let arguments = [&["savepoint", "create", "dropped", "--ttl", "1h"][..], &dropped].concat();
    let dropped_since = cluster.run(&arguments)[0]["since"].to_string();
    cluster.run(&[&["collection", "drop"][..], &dropped].concat());
    cluster.wait_for_first_node();
    cluster.nodes[0].kill();
    let lost = cluster.run(&["savepoint", "advance", NAME]).remove(0);
    cluster.recover_from_first_node();
    for (selection, name) in [dropped[0], "--all"].into_iter().zip(dropped) {
        cluster.run(&["recover", "accept", selection, "--accept-risk"]);
        cluster.run(&["read", name, "--at", &dropped_since]);
    }

    let listed = cluster.run(&["savepoint", "list"]).remove(0);
    assert_eq!((&listed["since"], &listed["is_outdated"]), (&savepoint["since"], &true.into()));
    let error = connect(&cluster).await.get_savepoint(NAME).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Compacted);
    read_savepoint(&cluster, &lost).expect_error("compacted");
    cluster.run_with_input(&["savepoint", "advance", NAME], "").expect_error("compacted");
    wait_for_compaction(&cluster);
    assert_eq!(get_since(&cluster, TABLE), savepoint["since"]);
    cluster.run(&["savepoint", "drop", NAME]);
    cluster.run(&["savepoint", "create", NAME, TABLE, "--ttl", "1h"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn advance_only_to_a_time_that_a_source_cannot_skip() {
    let cluster = TestCluster::start(1);
    let client = connect(&cluster).await;
    let lease = client.open_lease(LeaseOptions::new(OwnerKind::Client, "test")).await.unwrap();
    let sources = client.create_collections(&[CollectionSpec::source("acme/log")]).await.unwrap();
    let writer = lease.open_writer(&sources[0]).await.unwrap();
    writer.compare_and_append(Timestamp::MIN, Timestamp(10), Vec::new()).await.unwrap();
    let build_time = |offset| ReadTime::At(Timestamp(offset));
    let sources = client.attach_history_versions(&sources, Timestamp(5)).await.unwrap();
    client.create_savepoint(NAME, &sources, build_time(5), TIMEOUT * 10).await.unwrap();

    let short_timeout_client = client.with_timeout(Duration::from_secs(1));
    short_timeout_client.advance_savepoint(NAME, build_time(15), None).await.unwrap_err();
    // The hold of the failed advance is released in the background.
    let deadline = Instant::now() + TIMEOUT;
    while !client.list_holds(&sources).await.unwrap().is_empty() {
        assert!(Instant::now() < deadline, "the advance has left a hold");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let mut append = writer.begin_append();
    append.set_readable_from(Timestamp(20));
    append.compare_and_append(Timestamp(10), Timestamp(30)).await.unwrap();
    let error = client.advance_savepoint(NAME, build_time(15), None).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Compacted);

    // Another process needs the history version, which only the savepoint has.
    let successor = connect(&cluster).await;
    let savepoint = successor.get_savepoint(NAME).await.unwrap();
    assert_eq!(savepoint.since, Timestamp(5));
    successor.read(&[ReadTarget::all(&savepoint.collections[0])], build_time(5)).await.unwrap();
    let advanced = successor.advance_savepoint(NAME, ReadTime::Freshest, None).await.unwrap();
    assert_eq!(advanced.since, Timestamp(29));
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_offsets_that_the_savepoint_does_not_keep_readable() {
    let cluster = TestCluster::start(1);
    let client = connect(&cluster).await;
    let lease = client.open_lease(LeaseOptions::new(OwnerKind::Client, "test")).await.unwrap();
    let sources = client.create_collections(&[CollectionSpec::source("acme/log")]).await.unwrap();
    client.create_savepoint(NAME, &sources, ReadTime::Freshest, TIMEOUT * 10).await.unwrap();
    wait_until("the release of the creation's hold", || {
        cluster.run(&["hold", "list"]).iter().all(|line| line.get("savepoint").is_some())
    });
    let writer = lease.open_writer(&sources[0]).await.unwrap();
    let mut append = writer.begin_append();
    append.set_readable_from(Timestamp(7));
    append.compare_and_append(Timestamp::MIN, Timestamp(10)).await.unwrap();
    let error = client.get_savepoint(NAME).await.unwrap_err();
    assert!(error.kind == ErrorKind::Compacted && error.message.contains("gap_end=7"), "{error}");
    let advance_to = |offset| client.advance_savepoint(NAME, ReadTime::At(Timestamp(offset)), None);
    advance_to(7).await.unwrap();

    // Offset 8 could be that of a successor.
    cluster.run(&["collection", "drop", "acme/log"]);
    assert_eq!(advance_to(8).await.unwrap_err().kind, ErrorKind::NotFound);
    advance_to(7).await.unwrap();
    assert_eq!(client.get_savepoint(NAME).await.unwrap().since, Timestamp(7));
}

#[test]
fn restrict_a_tenant_to_its_own_savepoints() {
    let cluster = TestCluster::start_with(1, |options| options.is_tls_enabled = true);
    cluster.run(&["collection", "create", TABLE, "rival/orders"]);
    cluster.run(&["savepoint", "create", "platform", TABLE, "--ttl", "1h"]);
    cluster.run(&["savepoint", "create", "rival/sink", "rival/orders", "--ttl", "1h"]);
    let run_as = |role: &str, arguments: &str| {
        let directory = cluster.issue_credential(&role.replace(':', "-"), &role.parse().unwrap());
        let mut command = cluster.create_command(&Vec::from_iter(arguments.split(' ')));
        command.env("JOVIAL_TLS_DIR", directory.unwrap().unwrap());
        run_command(command, "")
    };
    let run_as_tenant = |arguments| run_as("tenant:acme", arguments);
    run_as_tenant("savepoint create acme/sink acme/orders --ttl 1h").expect_success();
    run_as_tenant("savepoint advance acme/sink").expect_success();
    assert_eq!(run_as_tenant("savepoint list --tenant acme").expect_success().len(), 1);
    let holders = run_as_tenant("hold list acme/orders").expect_success();
    assert_eq!(Vec::from_iter(holders.iter().filter_map(|it| it.get("savepoint"))), [NAME]);
    for arguments in [
        "savepoint list",
        "savepoint list --tenant rival",
        "savepoint create unowned acme/orders --ttl 1h",
        "savepoint create rival/other acme/orders --ttl 1h",
        "savepoint create acme/other rival/orders --ttl 1h",
        "savepoint advance rival/sink",
        "savepoint drop rival/sink",
        "savepoint drop platform",
    ] {
        run_as_tenant(arguments).expect_error("denied");
    }
    run_as("worker", "savepoint drop acme/sink").expect_error("denied");
    run_as_tenant("savepoint drop acme/sink").expect_success();
}
