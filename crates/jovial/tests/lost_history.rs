//! Views, idempotency keys and listens across a forced recovery that loses acknowledged writes.

mod common;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, Instant};

use common::{TIMEOUT, create_command, run_command, wait_until};
use jovial_api as api;
use jovial_client::{
    Client, Collection, CollectionSpec, ErrorKind, GroupId, LeaseOptions, ListenOptions,
    ListenStart, OwnerKind, ReadTarget, ReadTime, Result, Timestamp,
};
use jovial_services::{OperatorWorkload, ViewSpec, create_views};
use jovial_services_bench::{Fleet, SessionStub};

async fn start_fleet() -> Fleet {
    start_fleet_with_nodes(3).await
}

async fn start_fleet_with_nodes(node_count: usize) -> Fleet {
    let mut fleet = Fleet::start(Path::new(common::EXECUTABLE), node_count).await.unwrap();
    fleet.client = fleet.client.with_timeout(TIMEOUT);
    fleet.lease = fleet.lease.with_timeout(TIMEOUT);
    fleet
}

fn run_jovial(fleet: &Fleet, arguments: &[&str]) -> common::Finished {
    let mut command = create_command(arguments);
    command.env("JOVIAL_STORE", fleet.cluster.addresses().join(","));
    run_command(command, "")
}

async fn wait_for_origins_to_delete_copies(fleet: &Fleet) {
    let deadline = Instant::now() + TIMEOUT;
    let list_entries = async || fleet.client.list_catalog_entries(None).await.unwrap();
    while list_entries().await.iter().any(|it| it.moving_to.or(it.former_owner).is_some()) {
        assert!(Instant::now() < deadline, "the origins keep their copies");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// Kills node 0 once it has every write so far.
fn kill_survivor(fleet: &mut Fleet) {
    let list_applied = |index| {
        let replicas = fleet.cluster.get_node_status(index).unwrap().replicas;
        Vec::from_iter(replicas.into_iter().map(|replica| replica.applied_index))
    };
    let others = [list_applied(1), list_applied(2)];
    wait_until("node 0 to catch up", || {
        let own = list_applied(0);
        others.iter().all(|other| own.iter().zip(other).all(|(own, other)| own >= other))
    });
    fleet.cluster.nodes[0].kill();
}

/// Wipes nodes 1 and 2, and rebuilds the store from node 0, which must refuse `expected_names`.
fn rebuild_from_survivor(fleet: &mut Fleet, expected_names: &[&str]) {
    for node in &mut fleet.cluster.nodes[1..] {
        node.kill();
        std::fs::remove_dir_all(node.spec.data_dir.as_ref().unwrap()).unwrap();
    }
    fleet.cluster.nodes.iter_mut().for_each(|node| node.restart().unwrap());
    wait_until("the nodes to start", || {
        (0..3).all(|index| fleet.cluster.get_node_status(index).is_ok_and(|it| it.node.is_some()))
    });
    let lines = run_jovial(fleet, &["recover", "quorum", "--accept-risk", "--trust-clocks"])
        .expect_success();
    let names = BTreeSet::from_iter(lines.iter().filter_map(|it| it["table"].as_str()));
    assert_eq!(Vec::from_iter(names), expected_names);
}

/// Rebuilds the store, and accepts the collections, which must be `expected_names`.
fn recover_from_survivor(fleet: &mut Fleet, expected_names: &[&str]) {
    rebuild_from_survivor(fleet, expected_names);
    run_jovial(fleet, &["recover", "accept", "--all", "--accept-risk"]).expect_success();
}

async fn commit_key(session: &mut SessionStub, key: &str) -> api::CommitResponse {
    let write =
        api::Write { table: "t/input".into(), key: key.to_owned().into(), ..<_>::default() };
    let request = api::CommitRequest {
        writes: vec![write],
        idempotency_key: format!("t/{key}"),
        ..Default::default()
    };
    let commit = async {
        loop {
            match session.commit(request.clone()).await {
                Ok(response) => return response.into_inner(),
                Err(status) => eprintln!("repeating the commit: key={key}, status={status}"),
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, commit).await.unwrap()
}

async fn read_keys(client: &Client, view: &Collection, time: ReadTime) -> Result<Vec<String>> {
    let snapshot = client.read(&[ReadTarget::all(view)], time).await?;
    assert!(snapshot.rows(0).all(|row| row.diff == 1), "{snapshot:?}");
    Ok(snapshot.rows(0).map(|row| String::from_utf8_lossy(row.key).into()).collect())
}

#[tokio::test(flavor = "multi_thread")]
async fn recompute_views_and_keep_timestamps_of_keys() {
    let mut fleet = start_fleet().await;
    let client = fleet.client.clone();
    client.create_collections(&[CollectionSpec::table("t/input")]).await.unwrap();
    for (name, input) in [("t/first", "t/input"), ("t/second", "t/first")] {
        let (cluster, plan, inputs) = ("c1".into(), "union".into(), vec![input.into()]);
        let spec = ViewSpec { name: name.into(), cluster, plan, inputs };
        create_views(&fleet.lease, &OperatorWorkload, &[spec]).await.unwrap();
    }
    let view = client.resolve_collection("t/second").await.unwrap();
    client.set_retention(&view, 10 * TIMEOUT).await.unwrap();
    fleet.spawn_controller("c1", &[]).unwrap();
    fleet.spawn_worker("c1").unwrap();
    let (_, mut session) = fleet.spawn_session(&[]).await.unwrap();
    let kept = commit_key(&mut session, "kept").await;
    assert_eq!(read_keys(&client, &view, ReadTime::Latest).await.unwrap(), ["kept"]);
    kill_survivor(&mut fleet);
    let lost_at = ReadTime::At(Timestamp(commit_key(&mut session, "lost").await.timestamp));
    assert_eq!(read_keys(&client, &view, lost_at).await.unwrap(), ["kept", "lost"]);
    recover_from_survivor(
        &mut fleet,
        &[
            "system/assignments.c1",
            "system/replicas.c1",
            "system/views",
            "t/_idempotency",
            "t/first",
            "t/input",
            "t/second",
        ],
    );

    commit_key(&mut session, "later").await;
    assert_eq!(read_keys(&client, &view, ReadTime::Latest).await.unwrap(), ["kept", "later"]);
    assert_eq!(read_keys(&client, &view, lost_at).await.unwrap_err().kind, ErrorKind::Compacted);
    let repeated = commit_key(&mut session, "kept").await;
    assert_eq!((repeated.timestamp, repeated.is_duplicate), (kept.timestamp, true));

    let backup = fleet.cluster.directory().join("backup").display().to_string();
    run_jovial(&fleet, &["backup", &backup]).expect_success();
    run_jovial(&fleet, &["restore", &backup, "--tenant", "t", "--as", "copy"]).expect_success();
    let query = api::GetOutcomeRequest { idempotency_key: "copy/kept".into(), attempt_id: None };
    assert_eq!(session.get_outcome(query).await.unwrap().into_inner().timestamp, kept.timestamp);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_listen_from_lost_upper_ahead_of_the_timeline() {
    let mut fleet = start_fleet().await;
    let client = fleet.client.clone();
    let spec = CollectionSpec::source("t/ahead").with_retention(10 * TIMEOUT);
    let source = client.create_collections(&[spec]).await.unwrap().remove(0);
    let targets = [ReadTarget::all(&source)];
    let kept_upper = client.get_timestamp().await.unwrap() + Duration::from_secs(600);
    // It is beyond the gap that the recovery leaves, so only the history version refuses the listen.
    let lost_upper = kept_upper + Duration::from_secs(86_400);
    let new_upper = lost_upper.next();
    let writer = fleet.lease.open_writer(&source).await.unwrap();
    writer.compare_and_append(Timestamp::MIN, kept_upper, Vec::new()).await.unwrap();
    kill_survivor(&mut fleet);
    writer.compare_and_append(kept_upper, lost_upper, Vec::new()).await.unwrap();
    let listen = fleet.lease.listen(&targets, ListenStart::resume_at(Timestamp::MIN)).await;
    let history_version = listen.unwrap().history_version();
    recover_from_survivor(&mut fleet, &["t/ahead"]);

    let lease = client.open_lease(LeaseOptions::new(OwnerKind::Client, "test")).await.unwrap();
    let writer = lease.open_writer(&source).await.unwrap();
    writer.compare_and_append(kept_upper, new_upper, Vec::new()).await.unwrap();
    let options = ListenOptions { history_version, ..ListenOptions::default() };
    let start = ListenStart::resume_at(lost_upper);
    let mut listen = lease.listen_with(&targets, start, options).await.unwrap();
    assert_eq!(listen.next_batch().await.unwrap_err().kind, ErrorKind::Compacted);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_listen_from_lost_offset() {
    let mut fleet = start_fleet().await;
    let client = fleet.client.clone();
    let spec = CollectionSpec::source("t/offsets").with_retention(10 * TIMEOUT);
    let source = client.create_collections(&[spec]).await.unwrap().remove(0);
    let writer = fleet.lease.open_writer(&source).await.unwrap();
    writer.compare_and_append(Timestamp::MIN, Timestamp(5), Vec::new()).await.unwrap();
    kill_survivor(&mut fleet);
    writer.compare_and_append(Timestamp(5), Timestamp(10), Vec::new()).await.unwrap();
    let lost = client.read(&[ReadTarget::all(&source)], ReadTime::Freshest).await.unwrap();
    assert_eq!(lost.timestamp(), Timestamp(9));
    let lost_version = client.describe_collection(&source).await.unwrap().history_version;
    recover_from_survivor(&mut fleet, &["t/offsets"]);

    let lease = client.open_lease(LeaseOptions::new(OwnerKind::Client, "test")).await.unwrap();
    let writer = lease.open_writer(&source).await.unwrap();
    writer.compare_and_append(Timestamp(5), Timestamp(20), Vec::new()).await.unwrap();
    let (targets, start) = ([ReadTarget::all(&source)], ListenStart::resume_at(Timestamp(10)));
    let resolved = client.resolve_collection(source.name()).await.unwrap();
    for handle in [source.clone(), resolved, source.with_history_version(Some(lost_version))] {
        let targets = [ReadTarget::all(&handle)];
        let listen = async { lease.listen(&targets, start).await?.next_batch().await };
        assert_eq!(listen.await.unwrap_err().kind, ErrorKind::Compacted);
        let read = client.read(&targets, ReadTime::At(Timestamp(9))).await;
        assert_eq!(read.unwrap_err().kind, ErrorKind::Compacted);
    }
    let history_version = Some(client.describe_collection(&source).await.unwrap().history_version);
    let options = ListenOptions { history_version, ..ListenOptions::default() };
    let mut listen = lease.listen_with(&targets, start, options).await.unwrap();
    assert_eq!(listen.next_batch().await.unwrap().upper, Timestamp(20));
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_times_that_lost_append_of_leading_source_answered_in_advance() {
    const LEAD: Duration = Duration::from_secs(3600);
    let mut fleet = start_fleet().await;
    let client = fleet.client.clone();
    let spec = CollectionSpec::source("t/leading").with_retention(10 * TIMEOUT);
    let source = client.create_collections(&[spec]).await.unwrap().remove(0);
    let writer = fleet.lease.open_writer(&source).await.unwrap();
    let kept_upper = client.get_timestamp().await.unwrap() + LEAD;
    writer.compare_and_append(Timestamp::MIN, kept_upper, Vec::new()).await.unwrap();
    kill_survivor(&mut fleet);
    let rows = [jovial_client::Row { key: b"lost", value: b"", diff: 1 }].into_iter().collect();
    let lost_upper = client.get_timestamp().await.unwrap() + LEAD;
    writer.compare_and_append(kept_upper, lost_upper, vec![(kept_upper, rows)]).await.unwrap();
    let version = client.describe_collection(&source).await.unwrap().history_version;
    let versioned = source.with_history_version(Some(version));
    assert_eq!(read_keys(&client, &versioned, ReadTime::Freshest).await.unwrap(), ["lost"]);
    recover_from_survivor(&mut fleet, &["t/leading"]);

    // A gap is refused also after its times have passed.
    let gaps = client.describe_collection(&source).await.unwrap().gaps;
    let is_covered = gaps.iter().any(|(start, end)| *start <= kept_upper && lost_upper <= *end);
    assert!(is_covered, "gaps={gaps:?}, kept_upper={kept_upper}, lost_upper={lost_upper}");
}

/// The lost entries may have replaced the source, and its successor may have answered for the time.
#[tokio::test(flavor = "multi_thread")]
async fn require_new_history_version_for_lost_time_of_closed_source() {
    let mut fleet = start_fleet().await;
    let client = fleet.client.clone();
    let spec = CollectionSpec::source("t/closed").with_retention(10 * TIMEOUT);
    let source = client.create_collections(&[spec]).await.unwrap().remove(0);
    let writer = fleet.lease.open_writer(&source).await.unwrap();
    writer.compare_and_append(Timestamp::MIN, Timestamp::MAX, Vec::new()).await.unwrap();
    let old_version = client.describe_collection(&source).await.unwrap().history_version;
    kill_survivor(&mut fleet);
    let time = ReadTime::At(client.get_timestamp().await.unwrap());
    let read =
        async |version| read_keys(&client, &source.with_history_version(version), time).await;
    read(None).await.unwrap();
    recover_from_survivor(&mut fleet, &["t/closed"]);

    for version in [None, Some(old_version)] {
        assert_eq!(read(version).await.unwrap_err().kind, ErrorKind::Compacted);
    }
    read(Some(client.describe_collection(&source).await.unwrap().history_version)).await.unwrap();
}

/// The survivor has no record that the source was ahead, but the handle has.
#[tokio::test(flavor = "multi_thread")]
async fn refuse_passed_time_that_lost_append_answered_in_advance() {
    let mut fleet = start_fleet().await;
    let client = fleet.client.clone();
    let spec = CollectionSpec::source("t/closed").with_retention(10 * TIMEOUT);
    let source = client.create_collections(&[spec]).await.unwrap().remove(0);
    let writer = fleet.lease.open_writer(&source).await.unwrap();
    kill_survivor(&mut fleet);
    let rows = [jovial_client::Row { key: b"lost", value: b"", diff: 1 }].into_iter().collect();
    let updates = vec![(client.get_timestamp().await.unwrap(), rows)];
    writer.compare_and_append(Timestamp::MIN, Timestamp::MAX, updates).await.unwrap();
    // The closed source has these contents at every later time.
    assert_eq!(read_keys(&client, &source, ReadTime::Freshest).await.unwrap(), ["lost"]);
    recover_from_survivor(&mut fleet, &["t/closed"]);

    let lease = client.open_lease(LeaseOptions::new(OwnerKind::Client, "test")).await.unwrap();
    let writer = lease.open_writer(&source).await.unwrap();
    writer.compare_and_append(Timestamp::MIN, Timestamp::MAX, Vec::new()).await.unwrap();
    let timestamp =
        client.read(&[ReadTarget::all(&source)], ReadTime::Latest).await.unwrap().timestamp();
    let second = read_keys(&client, &source, ReadTime::At(timestamp)).await;
    assert!(second.is_err(), "the answer has changed: {second:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn describe_intact_collection_beside_refused_one() {
    let mut fleet = start_fleet().await;
    run_jovial(&fleet, &["collection", "create", "t/refused"]).expect_success();
    run_jovial(&fleet, &["collection", "show", "t/refused"]).expect_success();
    kill_survivor(&mut fleet);
    rebuild_from_survivor(&mut fleet, &["t/refused"]);
    run_jovial(&fleet, &["collection", "create", "t/intact"]).expect_success();
    run_jovial(&fleet, &["collection", "show", "t/intact"]).expect_success();

    let show = ["collection", "show", "t/intact", "t/refused", "--timeout", "5s"];
    let finished = run_jovial(&fleet, &show);
    let is_described = finished.get_lines().iter().any(|line| line["name"] == "t/intact");
    let output = format!("{:?} {}", finished.get_lines(), finished.get_stderr());
    assert!(output.contains("recover accept"), "{output}");
    assert!(is_described, "the intact collection is not described: {output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_keys_and_imports_whose_rows_a_recovery_may_have_lost_alone() {
    let mut fleet = start_fleet().await;
    let specs = ["t/input", "t/beside"].map(CollectionSpec::table);
    let tables = fleet.client.create_collections(&specs).await.unwrap();
    let destination = if tables[0].partition().0 == 2 { "3" } else { "2" };
    run_jovial(&fleet, &["collection", "move", "t/input", "--to", destination]).expect_success();
    // If that deletion were in the lost interval, new keys would be refused for every table.
    wait_for_origins_to_delete_copies(&fleet).await;
    let (_, mut session) = fleet.spawn_session(&[]).await.unwrap();
    commit_key(&mut session, "apart").await;
    let [file, backup] =
        ["rows", "backup"].map(|it| fleet.cluster.directory().join(it).display().to_string());
    std::fs::write(&file, r#"{"key": "imported", "value": ""}"#).unwrap();
    let import = |fleet: &Fleet, table: &str, label: &str| {
        run_jovial(fleet, &["import", table, &file, "--label", label])
    };
    for table in ["t/input", "t/beside"] {
        import(&fleet, table, "before").expect_success();
    }
    kill_survivor(&mut fleet);
    recover_from_survivor(&mut fleet, &["t/_idempotency", "t/_imports", "t/beside", "t/input"]);
    commit_key(&mut session, "later").await;
    import(&fleet, "t/input", "after").expect_success();
    run_jovial(&fleet, &["backup", &backup]).expect_success();
    run_jovial(&fleet, &["restore", &backup, "--tenant", "t", "--as", "copy"]).expect_success();

    for tenant in ["t", "copy"] {
        let query = |key| api::GetOutcomeRequest {
            idempotency_key: format!("{tenant}/{key}"),
            attempt_id: None,
        };
        let status = session.get_outcome(query("apart")).await.unwrap_err();
        assert!(status.message().contains("has committed, but"), "{status}");
        assert!(session.get_outcome(query("later")).await.unwrap().into_inner().is_committed);
        import(&fleet, &format!("{tenant}/input"), "before").expect_error("compacted");
        for (table, label) in [("input", "after"), ("beside", "before")] {
            let summary = import(&fleet, &format!("{tenant}/{table}"), label).expect_success();
            assert_eq!(summary[0]["skipped_row_count"], 1);
        }
        let names = ["input", "renamed"].map(|name| format!("{tenant}/{name}"));
        run_jovial(&fleet, &["collection", "rename", &names[0], &names[1]]).expect_success();
        let status = session.get_outcome(query("apart")).await.unwrap_err();
        assert!(status.message().contains("has committed, but"), "{status}");
        assert!(session.get_outcome(query("later")).await.unwrap().into_inner().is_committed);
    }

    let backup = format!("{backup}-renamed");
    run_jovial(&fleet, &["backup", &backup]).expect_success();
    run_jovial(&fleet, &["restore", &backup, "--tenant", "t", "--as", "last"]).expect_success();
    let query =
        |key: &str| api::GetOutcomeRequest { idempotency_key: key.into(), ..Default::default() };
    let status = session.get_outcome(query("last/apart")).await.unwrap_err();
    assert!(status.message().contains("has committed, but"), "{status}");
    assert!(session.get_outcome(query("last/later")).await.unwrap().into_inner().is_committed);
}

/// Returns the indexes of the nodes that have a replica of each group.
fn list_replica_nodes(fleet: &Fleet) -> BTreeMap<GroupId, BTreeSet<usize>> {
    let mut nodes = BTreeMap::<_, BTreeSet<_>>::new();
    for index in 0..fleet.cluster.nodes.len() {
        for replica in fleet.cluster.get_node_status(index).unwrap().replicas {
            nodes.entry(replica.group).or_default().insert(index);
        }
    }
    nodes
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_unknown_keys_and_imports_whose_rows_a_recovery_may_have_kept_alone() {
    let mut fleet = start_fleet_with_nodes(6).await;
    run_jovial(&fleet, &["config", "set", "balancer", "off"]).expect_success();
    run_jovial(&fleet, &["collection", "create", "t/input", "t/beside"]).expect_success();
    let (_, mut session) = fleet.spawn_session(&[]).await.unwrap();
    let file = fleet.cluster.directory().join("rows").display().to_string();
    std::fs::write(&file, r#"{"key": "imported", "value": ""}"#).unwrap();
    let import = |fleet: &Fleet, label: &str| {
        run_jovial(fleet, &["import", "t/input", &file, "--label", label])
    };
    commit_key(&mut session, "earlier").await;
    import(&fleet, "earlier").expect_success();
    let nodes = list_replica_nodes(&fleet);
    let mut partitions = nodes.iter().filter(|(group, _)| **group >= GroupId::FIRST_PARTITION);
    let (intact, intact_nodes) = partitions.next().unwrap();
    let (lost, lost_nodes) = partitions.find(|(_, it)| it.is_disjoint(intact_nodes)).unwrap();
    for (names, partition) in
        [(&["t/input"][..], intact), (&["t/_idempotency", "t/_imports", "t/beside"], lost)]
    {
        let partition = partition.0.to_string();
        run_jovial(&fleet, &[&["collection", "move", "--to", &partition], names].concat())
            .expect_success();
    }
    let lost_nodes = Vec::from_iter(lost_nodes.iter().copied());
    wait_for_origins_to_delete_copies(&fleet).await;

    // A recovery whose survivor has confirmed nothing since the moves refuses every table.
    for _ in 0..2 {
        let write = r#"{"writes": [{"table": "t/beside", "key": "later", "value": ""}]}"#;
        let mut command = crate::common::create_command(&["commit"]);
        command.env("JOVIAL_STORE", fleet.cluster.addresses().join(","));
        crate::common::run_command(command, write).expect_success();
    }
    let get_applied_index = |index: &usize| {
        let replicas = fleet.cluster.get_node_status(*index).unwrap().replicas;
        replicas.iter().find(|it| it.group == *lost).unwrap().applied_index
    };
    let applied_index = lost_nodes.iter().map(get_applied_index).max().unwrap();
    wait_until("the survivor to catch up", || get_applied_index(&lost_nodes[0]) >= applied_index);

    fleet.cluster.nodes[lost_nodes[0]].kill();
    let kept_at = commit_key(&mut session, "orphan").await.timestamp;
    import(&fleet, "orphan").expect_success();
    // A read shows that the intact partition has logged its decisions.
    run_jovial(&fleet, &["read", "t/input"]).expect_success();
    for index in &lost_nodes[1..] {
        let node = &mut fleet.cluster.nodes[*index];
        node.kill();
        std::fs::remove_dir_all(node.spec.data_dir.as_ref().unwrap()).unwrap();
    }
    lost_nodes.iter().for_each(|index| fleet.cluster.nodes[*index].restart().unwrap());
    wait_until("the nodes to start", || {
        (0..6).all(|index| fleet.cluster.get_node_status(index).is_ok_and(|it| it.node.is_some()))
    });
    run_jovial(&fleet, &["recover", "quorum", "--accept-risk", "--trust-clocks"]).expect_success();
    run_jovial(&fleet, &["recover", "accept", "--all", "--accept-risk"]).expect_success();

    let commit = async |table: &str, key: &str, key_created_at| {
        let writes = vec![api::Write { table: table.into(), ..Default::default() }];
        let idempotency_key = key.into();
        let request =
            api::CommitRequest { writes, idempotency_key, key_created_at, ..<_>::default() };
        session.clone().commit(request).await.map_err(|status| status.message().to_owned())
    };
    // The session opens a new lease.
    let deadline = Instant::now() + TIMEOUT;
    while let Err(message) = commit("t/beside", "t/beside", 0).await {
        assert!(Instant::now() < deadline, "{message}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let backup = fleet.cluster.directory().join("backup").display().to_string();
    run_jovial(&fleet, &["backup", &backup]).expect_success();
    run_jovial(&fleet, &["restore", &backup, "--tenant", "t", "--as", "copy"]).expect_success();
    for tenant in ["t", "copy"] {
        let [table, key, new_key] = ["input", "orphan", "new"].map(|it| format!("{tenant}/{it}"));
        commit(&table, &new_key, fleet.client.get_timestamp().await.unwrap().0).await.unwrap();
        for key_created_at in [0, kept_at - 1] {
            let message = commit(&table, &key, key_created_at).await.unwrap_err();
            assert!(message.contains("may have lost the idempotency_key"), "{message}");
        }
        let query = api::GetOutcomeRequest { idempotency_key: key, attempt_id: None };
        let status = session.clone().get_outcome(query).await.unwrap_err();
        assert!(status.message().contains("may have lost the idempotency_key"), "{status}");
        let import = |label: &str| run_jovial(&fleet, &["import", &table, &file, "--label", label]);
        let message = import("orphan").expect_error("compacted");
        import(message.rsplit(' ').next().unwrap()).expect_success();
    }
    check_repeats_without_record_tables(&fleet, &file).await;
}

/// Restores `t/input`, which has orphans, and `t/beside`, which has none, from a backup that lacks every table of
/// records, as if the catalog had lost their creation.
async fn check_repeats_without_record_tables(old: &Fleet, file: &str) {
    let commit_line = |fleet: &Fleet, table: &str, options: &[&str]| {
        let stream = format!("{table}-stream");
        let mut command = create_command(&[&["commit", "--stream", &stream], options].concat());
        command.env("JOVIAL_STORE", fleet.cluster.addresses().join(","));
        let write = serde_json::json!({"writes": [{"table": table, "key": "line", "value": ""}]});
        run_command(command, write.to_string())
    };
    let backup = old.cluster.directory().join("later-backup").display().to_string();
    run_jovial(old, &["collection", "drop", "t/_idempotency", "t/_imports"]).expect_success();
    run_jovial(old, &["backup", &backup, "--tenant", "t"]).expect_success();
    let mut new = start_fleet_with_nodes(1).await;
    run_jovial(&new, &["restore", &backup]).expect_success();
    let (_, session) = new.spawn_session(&[]).await.unwrap();
    let commit = async |table: &str, key: &str| {
        let writes = vec![api::Write { table: table.into(), ..Default::default() }];
        let request = api::CommitRequest { writes, idempotency_key: key.into(), ..<_>::default() };
        session.clone().commit(request).await.map_err(|status| status.message().to_owned())
    };
    commit("t/beside", "t/new").await.unwrap();
    for (table, key) in [("t/input", "t/orphan"), ("t/beside", "other/unsaved")] {
        let message = commit(table, key).await.unwrap_err();
        assert!(message.contains("may have lost the idempotency_key"), "{key}: {message}");
    }
    run_jovial(&new, &["import", "t/beside", file]).expect_success();
    run_jovial(&new, &["import", "t/input", file, "--label", "orphan"]).expect_error("compacted");
    commit_line(&new, "t/beside", &[]).expect_success();
    for _ in 0..2 {
        commit_line(&new, "t/input", &[]).expect_error("fenced");
    }
    run_jovial(&new, &["collection", "drop", "t/input-stream"]).expect_success();
    run_jovial(&new, &["collection", "create", "t/input-stream"]).expect_success();
    commit_line(&new, "t/input", &[]).expect_error("compacted");
    commit_line(&new, "t/input", &["--accept-loss"]).expect_success();
    commit_line(&new, "t/input", &[]).expect_success();
}
