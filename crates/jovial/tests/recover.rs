//! The procedures for a cluster that cannot recover by itself.

mod common;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use common::{Finished, TestCluster, wait_until};
use jovial_client::{Client, ClientConfig, ReadTarget, ReadTime};
use jovial_cluster::Signal;
use jovial_proto::admin::{AdminRequest, AdminResponse, LossUpdate, ReplicaStatus};
use jovial_proto::control::{CatalogRequest, ControlRequest, ControlResponse};
use jovial_proto::{Request, Response};
use jovial_types::{GroupId, NodeId, Timestamp};

/// Waits until node `index` has applied all that the nodes `others` have now, in the groups of both.
fn wait_until_caught_up(cluster: &TestCluster, index: usize, others: &[usize]) {
    let list_replicas = |index: &usize| cluster.get_node_status(*index).unwrap().replicas;
    let expected = Vec::from_iter(others.iter().flat_map(list_replicas));
    wait_until("the node to catch up", || {
        list_replicas(&index).iter().all(|own| {
            expected.iter().all(|it| it.group != own.group || it.applied_index <= own.applied_index)
        })
    });
}

/// Runs `recover quorum`, and returns the collections that it names.
fn recover_quorum(cluster: &TestCluster) -> Vec<String> {
    let lines = cluster.run(&["recover", "quorum", "--accept-risk", "--trust-clocks"]);
    let names = lines.iter().filter_map(|it| Some(it["table"].as_str()?.to_owned()));
    Vec::from_iter(BTreeSet::from_iter(names))
}

fn accept_collection(cluster: &TestCluster, name: &str) {
    cluster.run(&["recover", "accept", name, "--accept-risk"]);
}

fn wait_until_groups_have_started(cluster: &TestCluster) {
    wait_until("no saved topology to have a new group", || {
        (0..cluster.nodes.len()).all(|index| {
            let text = std::fs::read_to_string(cluster.get_data_directory(index).join("topology"));
            !text.unwrap().contains("\"is_new\":true")
        })
    });
}

/// Returns three killed nodes that each have one row.
fn create_stopped_cluster() -> TestCluster {
    let mut cluster = TestCluster::start(3);
    cluster.run(&["collection", "create", "acme/orders"]);
    cluster.commit_row("acme/orders", "a", "1");
    (0..3).for_each(|index| wait_until_caught_up(&cluster, index, &[0, 1, 2]));
    cluster.nodes.iter_mut().for_each(|node| node.kill());
    cluster
}

fn restart_node(cluster: &mut TestCluster, index: usize) {
    cluster.nodes[index].restart().unwrap();
    wait_until("the node to start", || {
        cluster.get_node_status(index).is_ok_and(|status| status.node.is_some())
    });
}

fn accept_and_assert_serves(cluster: &TestCluster) {
    assert_read_is_unavailable(cluster, &["acme/orders"], "recover accept");
    accept_collection(cluster, "acme/orders");
    assert_serves(cluster);
}

fn assert_serves(cluster: &TestCluster) {
    cluster.commit_row("acme/orders", "b", "2");
    assert_eq!(cluster.read_keys("acme/orders"), ["a", "b"]);
}

/// Starts the first two of three killed nodes without their sync markers.
fn reboot_two_nodes(cluster: &mut TestCluster) {
    let argv = &cluster.nodes[0].spec.argv;
    let markers = PathBuf::from(
        argv.iter().skip_while(|argument| *argument != "--marker-dir").nth(1).unwrap(),
    );
    std::fs::remove_dir_all(&markers).and_then(|()| std::fs::create_dir(&markers)).unwrap();
    for index in 0..2 {
        restart_node(cluster, index);
    }
}

#[test]
fn vouch_for_rebooted_majority() {
    let mut cluster = create_stopped_cluster();
    reboot_two_nodes(&mut cluster);
    cluster
        .run_with_input(&["read", "acme/orders", "--timeout", "3s"], "")
        .expect_error("unavailable");

    let message = cluster
        .run_with_input(&["recover", "vouch", &cluster.addresses()[0]], "")
        .expect_error("invalid");
    assert!(message.contains("can silently lose"), "{message}");
    for address in &cluster.addresses()[..2] {
        cluster.run(&["recover", "vouch", address, "--accept-risk"]);
    }
    assert_serves(&cluster);
}

#[test]
fn keep_the_history_of_moving_tables_through_a_vouch() {
    let mut cluster = TestCluster::start(3);
    let names = Vec::from_iter((0..200).map(|index| format!("acme/t{index}")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    cluster.run(&[&["collection", "create", "--retention", "1h"], &names[..]].concat());
    let start = cluster.commit_row(names[0], "a", "1").to_string();
    (0..3).for_each(|index| wait_until_caught_up(&cluster, index, &[0, 1, 2]));
    let replica_count = cluster.get_node_status(0).unwrap().replicas.len();
    let start_move = |(partition, names): (u32, &[&str])| {
        cluster.spawn(&[&["collection", "move", "--to", &partition.to_string()], names].concat())
    };
    let moves = Vec::from_iter((3..).zip(names.chunks(20)).map(start_move));
    wait_until("a move to finish", || {
        cluster.run(&["collection", "list"]).iter().any(|it| it["partition"] != 2)
    });
    cluster.nodes.iter_mut().for_each(|node| node.kill());
    drop(moves);

    reboot_two_nodes(&mut cluster);
    wait_until("both nodes to have every replica", || {
        (0..2).all(|index| cluster.get_node_status(index).unwrap().replicas.len() == replica_count)
    });
    for address in &cluster.addresses()[..2] {
        cluster.run(&["recover", "vouch", address, "--accept-risk"]);
    }
    let end = cluster.commit_row(names[0], "b", "2").to_string();
    cluster.run(&[&["listen", "--after", &start, "--until", &end], &names[..]].concat());
}

#[test]
fn refuse_to_vouch_for_a_wiped_disk() {
    let mut cluster = create_stopped_cluster();
    std::fs::remove_dir_all(cluster.get_data_directory(0)).unwrap();
    restart_node(&mut cluster, 1);
    restart_node(&mut cluster, 0);
    wait_until("the wiped node to have a stale replica of every group", || {
        let list_replicas = |index| cluster.get_node_status(index).unwrap().replicas;
        list_replicas(0).iter().filter(|it| it.is_stale).count() == list_replicas(1).len()
    });
    let vouch = ["recover", "vouch", &cluster.addresses()[0], "--accept-risk"];
    let message = cluster.run_with_input(&vouch, "").expect_error("invalid");
    assert!(message.contains("known to have lost writes"), "{message}");
    restart_node(&mut cluster, 2);
    assert_serves(&cluster);
}

/// Returns the indexes of the nodes that are the voters of each partition.
fn list_voter_indexes(cluster: &TestCluster) -> BTreeMap<GroupId, Vec<usize>> {
    let replicas =
        (0..cluster.nodes.len()).flat_map(|it| cluster.get_node_status(it).unwrap().replicas);
    let list_indexes = |it: &ReplicaStatus| it.voters.iter().map(|it| it.0 as usize - 1).collect();
    replicas.filter(|it| it.group.is_partition()).map(|it| (it.group, list_indexes(&it))).collect()
}

/// Returns the partition of `acme/orders`, and the indexes of its voters.
fn find_partition(cluster: &TestCluster) -> (GroupId, Vec<usize>) {
    let partition = cluster.run(&["collection", "show", "acme/orders"])[0]["partition"].as_u64();
    list_voter_indexes(cluster).remove_entry(&GroupId(partition.unwrap() as u32)).unwrap()
}

/// Creates `acme/items` in a partition that keeps its quorum without the nodes `indexes`.
fn create_table_with_other_majority(cluster: &TestCluster, indexes: &[usize]) {
    cluster.run(&["collection", "create", "acme/items"]);
    wait_until_groups_have_started(cluster);
    let mut others = list_voter_indexes(cluster).into_iter();
    let (other, _) =
        others.find(|(_, it)| it.iter().filter(|it| !indexes.contains(it)).count() == 2).unwrap();
    cluster.run(&["collection", "move", "acme/items", "--to", &other.to_string()]);
}

fn wipe_nodes(cluster: &mut TestCluster, indexes: &[usize]) {
    indexes.iter().for_each(|index| cluster.nodes[*index].kill());
    for index in indexes {
        std::fs::remove_dir_all(cluster.get_data_directory(*index)).unwrap();
    }
    indexes.iter().for_each(|index| restart_node(cluster, *index));
}

#[test]
fn rebuild_from_a_node_that_the_returning_one_does_not_know() {
    let mut cluster = TestCluster::prepare(3, |_| {});
    let arguments = vec!["--rebuild-delay=2s".to_owned()];
    cluster.start_nodes(|_| arguments.clone()).unwrap();
    cluster.run(&["collection", "create", "acme/orders"]);
    cluster.nodes[2].kill();
    let added = cluster.add_node(arguments).unwrap();
    wait_until("the added node to replace node 2 in every group", || {
        let replicas = cluster.get_node_status(added).map_or(Vec::new(), |it| it.replicas);
        let is_replaced = |it: &ReplicaStatus| it.voters == [1, 2, 4].map(NodeId);
        replicas.len() >= 14 && replicas.iter().all(is_replaced)
    });
    cluster.commit_row("acme/orders", "a", "1");
    wait_until_caught_up(&cluster, added, &[0, 1]);

    // The blank nodes learn the old topology, since the added node is in no --join.
    (0..2).for_each(|index| cluster.nodes[index].kill());
    restart_node(&mut cluster, 2);
    wipe_nodes(&mut cluster, &[0, 1]);
    let store = cluster.addresses()[..3].join(",");
    cluster.run(&["recover", "quorum", "--accept-risk", "--trust-clocks", "--store", &store]);
    accept_and_assert_serves(&cluster);
}

#[test]
fn resume_above_the_ids_that_the_machine_of_an_older_disk_image_has_seen() {
    let mut cluster = create_stopped_cluster();
    let (directory, image) =
        (cluster.get_data_directory(2).to_owned(), cluster.directory().join("image"));
    assert!(
        std::process::Command::new("cp")
            .arg("-a")
            .args([&directory, &image])
            .status()
            .unwrap()
            .success()
    );
    let recover_and_create = |cluster: &mut TestCluster, count| {
        restart_node(cluster, 2);
        wipe_nodes(cluster, &[0, 1]);
        recover_quorum(cluster);
        let names = Vec::from_iter((0..count).map(|index| format!("new/{index}")));
        let names = Vec::from_iter(names.iter().map(String::as_str));
        let created = cluster.run(&[&["collection", "create"], &names[..]].concat());
        (0..3).for_each(|index| wait_until_caught_up(cluster, index, &[0, 1, 2]));
        cluster.nodes.iter_mut().for_each(|node| node.kill());
        created.iter().map(|it| it["id"].as_u64().unwrap()).max().unwrap()
    };
    // The clock alone would pass these ids after 250 s.
    let lost_id = recover_and_create(&mut cluster, 1000);
    std::fs::remove_dir_all(&directory).and_then(|()| std::fs::rename(&image, &directory)).unwrap();
    let new_id = recover_and_create(&mut cluster, 1);
    assert!(new_id > lost_id, "new_id={new_id}, lost_id={lost_id}");
}

#[test]
fn resume_above_the_given_timestamp() {
    let mut cluster = create_stopped_cluster();
    restart_node(&mut cluster, 2);
    wipe_nodes(&mut cluster, &[0, 1]);
    let min_timestamp = cluster.get_node_status(2).unwrap().wall_clock.0 + 3_600_000_000;
    let finished = cluster.run_with_input(&["recover", "quorum", "--accept-risk"], "");
    let message = finished.expect_error("invalid");
    assert!(message.starts_with("nothing was changed"), "{message}");
    assert!(message.contains("--trust-clocks") && message.contains("--min-timestamp"), "{message}");
    let argument = format!("--min-timestamp={min_timestamp}");
    cluster.run(&["recover", "quorum", "--accept-risk", &argument]);
    assert!(cluster.commit_row("acme/orders", "b", "2") > min_timestamp);
    wait_until("every node to report the timestamp", || {
        (0..3).all(|it| cluster.get_node_status(it).unwrap().highest_timestamp.0 > min_timestamp)
    });
}

#[test]
fn fail_a_repeated_recovery_whose_timeline_is_below_the_given_timestamp() {
    let mut cluster = create_stopped_cluster();
    restart_node(&mut cluster, 2);
    wipe_nodes(&mut cluster, &[0, 1]);
    recover_quorum(&cluster);
    let min_timestamp = cluster.get_node_status(2).unwrap().wall_clock.0 + 3_600_000_000;
    let argument = format!("--min-timestamp={min_timestamp}");
    let finished = cluster.run_with_input(&["recover", "quorum", "--accept-risk", &argument], "");
    assert!(finished.expect_error("conflict").contains("not above --min-timestamp"));
}

#[test]
fn fence_leases_when_only_partitions_are_rebuilt() {
    let mut cluster = TestCluster::start(5);
    cluster.run(&["collection", "create", "acme/orders"]);
    let mut holder = cluster.spawn(&["hold", "acquire", "acme/orders"]);
    holder.read_line();
    let (_, voters) = find_partition(&cluster);
    wipe_nodes(&mut cluster, &voters[1..]);
    recover_quorum(&cluster);
    assert!(!holder.wait_for_exit().success());
}

fn commit_to_both_tables(cluster: &TestCluster, key: &str) {
    let writes = ["acme/orders", "acme/items"]
        .map(|it| serde_json::json!({"table": it, "key": key, "value": ""}));
    cluster
        .run_with_input(&["commit"], serde_json::json!({"writes": writes}).to_string())
        .expect_success();
}

/// Commits on `acme/orders` and `acme/items`, and wipes the disks that have the first one's part.
/// Returns its partition too, and the index of that partition's survivor.
fn lose_part_of_a_transaction() -> (TestCluster, GroupId, usize) {
    let mut cluster = TestCluster::start(5);
    cluster.run(&["collection", "create", "acme/orders", "--retention", "1h"]);
    wait_until_groups_have_started(&cluster);
    let (partition, voters) = find_partition(&cluster);
    create_table_with_other_majority(&cluster, &voters);
    (0..5).for_each(|index| wait_until_caught_up(&cluster, index, &[0, 1, 2, 3, 4]));
    cluster.nodes[voters[0]].kill();
    commit_to_both_tables(&cluster, "a");
    let running = Vec::from_iter((0..5).filter(|index| *index != voters[0]));
    running.iter().for_each(|index| wait_until_caught_up(&cluster, *index, &running));
    assert_eq!(cluster.read_keys("acme/items"), ["a"]);

    voters[1..].iter().for_each(|index| cluster.nodes[*index].kill());
    restart_node(&mut cluster, voters[0]);
    wipe_nodes(&mut cluster, &voters[1..]);
    (cluster, partition, voters[0])
}

#[test]
fn name_the_table_that_has_part_of_a_lost_transaction() {
    let (cluster, ..) = lose_part_of_a_transaction();
    for arguments in
        [&["recover", "quorum", "--accept-risk", "--trust-clocks"][..], &["recover", "quorum"]]
    {
        let lines = cluster.run(arguments);
        assert_eq!(
            Vec::from_iter(lines.iter().filter_map(|it| it["table"].as_str())),
            ["acme/items", "acme/orders"]
        );
    }
}

#[track_caller]
fn assert_read_is_unavailable(cluster: &TestCluster, names: &[&str], expected_text: &str) {
    assert_is_unavailable(cluster, &[&["read"], names].concat(), expected_text);
}

/// Asserts that the command with `arguments` is refused with `expected_text` in its message.
#[track_caller]
fn assert_is_unavailable(cluster: &TestCluster, arguments: &[&str], expected_text: &str) {
    // A short timeout on a loaded machine may end before the leader's answer.
    wait_until("the command to be refused by its partition", || {
        let finished = cluster.run_with_input(&[arguments, &["--timeout", "2s"]].concat(), "");
        assert!(!finished.0.status.success(), "the command succeeded: {:?}", finished.get_lines());
        finished.expect_error("unavailable").contains(expected_text)
    });
}

#[test]
fn refuse_the_rest_of_a_lost_transaction_until_it_is_accepted() {
    let (mut cluster, ..) = lose_part_of_a_transaction();
    let lines = cluster.run(&["recover", "quorum", "--accept-risk", "--trust-clocks"]);
    accept_collection(&cluster, "acme/orders");
    assert_eq!(cluster.read_keys("acme/orders"), [""; 0]);
    assert_read_is_unavailable(&cluster, &["acme/items"], "recover accept");
    assert_read_is_unavailable(&cluster, &["acme/orders", "acme/items"], "recover accept");
    // The other partitions served the table for a while after the lost interval.
    let gap_end = lines.iter().find_map(|it| it["gap_end"].as_u64()).unwrap();
    for timestamp in [gap_end - 1, gap_end] {
        let arguments = ["read", "acme/orders", "--at", &timestamp.to_string()];
        cluster.run_with_input(&arguments, "").expect_error("compacted");
    }

    // Neither a later commit with the same partition, nor a move, nor a restart ends the refusal.
    commit_to_both_tables(&cluster, "b");
    let partition = find_partition(&cluster).0.to_string();
    let arguments = ["collection", "move", "acme/items", "--to", &partition];
    let message = cluster.run_with_input(&arguments, "").expect_error("conflict");
    assert!(message.contains("recover accept"), "{message}");
    cluster.nodes.iter_mut().for_each(|node| node.kill());
    (0..5).for_each(|index| restart_node(&mut cluster, index));
    cluster.wait_until_ready().unwrap();
    cluster.run_with_input(&["recover", "accept", "acme/items"], "").expect_error("invalid");
    assert_read_is_unavailable(&cluster, &["acme/items"], "recover accept");

    cluster.run(&["recover", "accept", "acme/items", "--accept-risk"]);
    assert_eq!(cluster.read_keys("acme/items"), ["a", "b"]);
    assert!(cluster.run(&["recover", "quorum"]).iter().all(|it| it["table"].is_null()));
}

/// Makes the node `index` the only voter of `group`, as `recover quorum` does before its check.
fn force_sole_voter(cluster: &TestCluster, index: usize, group: GroupId) {
    wait_until("the survivor to be the partition's only voter", || {
        let request = AdminRequest::ForceSoleVoter(vec![group], Default::default());
        let response = call_node(cluster, index, request);
        matches!(response, Some(AdminResponse::Groups(groups)) if !groups.is_empty())
    });
}

fn call_node(cluster: &TestCluster, index: usize, request: AdminRequest) -> Option<AdminResponse> {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(cluster.admin().call(&cluster.addresses()[index], request)).ok()
}

#[test]
fn refuse_a_rebuilt_partition_until_an_interrupted_recovery_is_repeated() {
    let (cluster, partition, survivor) = lose_part_of_a_transaction();
    force_sole_voter(&cluster, survivor, partition);
    assert_read_is_unavailable(&cluster, &["acme/orders"], "repeat that command");
    wait_until("the status to show the suspension", || {
        let status = cluster.run_with_input(&["status"], "").get_lines();
        status.iter().any(|it| {
            it["health"] == "unavailable"
                && it["attention"].to_string().contains("repeat that command")
        })
    });
    assert_eq!(cluster.read_keys("acme/items"), ["a"]);
    let accept = ["recover", "accept", "acme/orders", "--accept-risk"];
    assert_is_unavailable(&cluster, &accept, "repeat that command");
    recover_quorum(&cluster);
    accept_collection(&cluster, "acme/orders");
    assert_eq!(cluster.read_keys("acme/orders"), [""; 0]);
    assert_read_is_unavailable(&cluster, &["acme/items"], "recover accept");
}

#[test]
fn explain_a_table_of_a_suspended_partition() {
    let (cluster, partition, survivor) = lose_part_of_a_transaction();
    force_sole_voter(&cluster, survivor, partition);
    wait_until("the explanation to name the recovery", || {
        let lines = cluster.run_with_input(&["explain", "acme/orders"], "").get_lines();
        lines.iter().any(|it| it["upper_reason"].to_string().contains("repeat that command"))
    });
}

#[test]
fn list_a_partial_table_in_the_status_until_it_is_accepted() {
    let (mut cluster, ..) = lose_part_of_a_transaction();
    let is_listed = |cluster: &TestCluster| {
        let status = cluster.run_with_input(&["status"], "").get_lines().remove(0);
        let mut problems = status["attention"].as_array().unwrap().iter();
        problems.any(|it| it.as_str().unwrap().ends_with("`jovial recover accept`: acme/items"))
    };
    recover_quorum(&cluster);
    accept_collection(&cluster, "acme/orders");
    assert!(is_listed(&cluster));

    // A follower's list stands in for that of a missing leader.
    let list_refusals = |index: &usize| cluster.get_node_status(*index).unwrap().refusals;
    let list_voters = || {
        let has_table =
            |index: &usize| list_refusals(index).iter().any(|it| it.names == ["acme/items"]);
        Vec::from_iter((0..5).filter(has_table))
    };
    wait_until("every voter to refuse the table", || list_voters().len() >= 3);
    let voters = list_voters();
    voters[1..].iter().for_each(|index| cluster.nodes[*index].kill());
    assert!(is_listed(&cluster));
    voters[1..].iter().for_each(|index| restart_node(&mut cluster, *index));
    cluster.wait_until_ready().unwrap();

    accept_collection(&cluster, "acme/items");
    assert!(!is_listed(&cluster));
}

#[test]
fn refuse_sources_and_metadata_of_a_rebuilt_partition_until_all_are_accepted() {
    let mut cluster = TestCluster::start(3);
    cluster.run(&["collection", "create", "acme/orders", "acme/obsolete"]);
    cluster.run(&["collection", "create", "acme/events", "--kind", "source"]);
    cluster.run(&["collection", "set-metadata", "acme/orders", "kept"]);
    wait_until_caught_up(&cluster, 2, &[0, 1]);
    cluster.nodes[2].kill();
    cluster.run(&["collection", "set-metadata", "acme/orders", "lost"]);
    (0..2).for_each(|index| cluster.nodes[index].kill());
    restart_node(&mut cluster, 2);
    wipe_nodes(&mut cluster, &[0, 1]);
    assert_eq!(recover_quorum(&cluster), ["acme/events", "acme/obsolete", "acme/orders"]);
    for name in ["acme/events", "acme/orders"] {
        assert_is_unavailable(&cluster, &["collection", "show", name], "recover accept");
    }
    cluster.run(&["collection", "drop", "acme/obsolete"]);
    cluster.run(&["collection", "create", "acme/obsolete"]);
    assert_eq!(cluster.read_keys("acme/obsolete"), [""; 0]);

    cluster.run_with_input(&["recover", "accept", "--all"], "").expect_error("invalid");
    let lines = cluster.run(&["recover", "accept", "--all", "--accept-risk"]);
    assert_eq!(Vec::from_iter(lines.iter().map(|it| &it["table"])), ["acme/events", "acme/orders"]);
    assert_eq!(cluster.run(&["collection", "show", "acme/orders"])[0]["metadata"], "kept");
    assert!(recover_quorum(&cluster).is_empty());
}

/// Moves `acme/orders` away and back between `stop_survivor` and `start_survivor`, and wipes the
/// other replicas of its partition. Returns that partition too, and the index of its survivor.
fn lose_move_and_return(
    stop_survivor: impl FnOnce(&mut TestCluster, usize),
    start_survivor: impl FnOnce(&mut TestCluster, usize),
) -> (TestCluster, GroupId, usize) {
    let mut cluster = TestCluster::prepare(5, |_| {});
    cluster.start_nodes(|_| vec!["--rebuild-delay=2s".to_owned()]).unwrap();
    cluster.run(&["collection", "create", "acme/orders"]);
    wait_until_groups_have_started(&cluster);
    let (origin, indexes) = find_partition(&cluster);
    let survivor = indexes[0];
    wait_until_caught_up(&cluster, survivor, &indexes);
    let other = list_voter_indexes(&cluster).into_keys().find(|it| *it != origin).unwrap();
    stop_survivor(&mut cluster, survivor);
    // A move is on every voter only once the stopped one has been replaced.
    for partition in [other, origin] {
        move_orders(&cluster, partition).expect_success();
        wait_until("the move to be on every voter", || is_move_replicated(&cluster, "acme/orders"));
    }
    let mut lost = Vec::from_iter((0..5).filter(|index| *index != survivor));
    lost.iter().for_each(|index| wait_until_caught_up(&cluster, *index, &lost));
    lost.retain(|index| {
        cluster.get_node_status(*index).unwrap().replicas.iter().any(|it| it.group == origin)
    });

    lost.iter().for_each(|index| cluster.nodes[*index].kill());
    start_survivor(&mut cluster, survivor);
    wipe_nodes(&mut cluster, &lost);
    (cluster, origin, survivor)
}

#[test]
fn refuse_an_outdated_copy_until_its_survivor_has_the_current_catalog() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut reader = None;
    let pause_survivor = |cluster: &mut TestCluster, index: usize| {
        let client =
            runtime.block_on(Client::connect(ClientConfig::new(cluster.addresses()))).unwrap();
        let tables = runtime.block_on(client.resolve_collections(&["acme/orders"])).unwrap();
        reader = Some((client, tables));
        cluster.nodes[index].send_signal(Signal::SIGSTOP);
        // The catalog's leader sends its changes to a silent node for 3 s.
        std::thread::sleep(Duration::from_secs(4));
    };
    let (cluster, origin, survivor) = lose_move_and_return(pause_survivor, |cluster, index| {
        cluster.nodes[index].send_signal(Signal::SIGCONT)
    });

    // The steps of `recover quorum`, as they reach a survivor that gets no message of the rebuilt catalog.
    let get_authority_entry = |index: &usize| {
        let replicas = cluster.get_node_status(*index).unwrap().replicas;
        replicas.iter().find(|it| it.group == GroupId::AUTHORITY).map(|it| it.last_entry)
    };
    force_sole_voter(&cluster, (0..5).max_by_key(get_authority_entry).unwrap(), GroupId::AUTHORITY);
    force_sole_voter(&cluster, survivor, origin);
    let mut intervals = Vec::new();
    wait_until("the partition to list its lost interval", || {
        let response = call_node(&cluster, survivor, AdminRequest::ListLosses(Vec::new()));
        if let Some(AdminResponse::Losses(losses)) = response {
            intervals.extend(losses.into_iter().flat_map(|it| it.intervals));
        }
        !intervals.is_empty()
    });
    let send_update = |update| {
        let response = call_node(&cluster, survivor, AdminRequest::UpdateLosses(update));
        matches!(response, Some(AdminResponse::LossesUpdated(it)) if it.iter().any(|it| it.0 == origin))
    };
    // `Record` is sent last, so that it is applied after any `Resume` that the leader has proposed.
    send_update(LossUpdate::Resume {
        intervals: intervals.clone(),
        catalog_version: u64::MAX,
        last_moved_write: Timestamp::MIN,
    });
    wait_until("the interval to be recorded", || {
        send_update(LossUpdate::Record(intervals.clone()))
    });
    let (client, tables) = reader.unwrap();
    let (client, targets) =
        (client.with_timeout(Duration::from_secs(2)), [ReadTarget::all(&tables[0])]);
    let result = runtime.block_on(client.read(&targets, ReadTime::Latest));
    assert!(result.is_err(), "the partition served its outdated copy");
    assert_eq!(cluster.get_node_status(survivor).unwrap().suspended_partitions, [origin]);
}

#[test]
fn name_a_table_once_whose_survivor_missed_its_move_and_return() {
    let (cluster, origin, _) =
        lose_move_and_return(|cluster, index| cluster.nodes[index].kill(), restart_node);
    let lines = cluster.run(&["recover", "quorum", "--accept-risk", "--trust-clocks"]);
    let named = lines.iter().filter(|it| it["table"] == "acme/orders");
    assert_eq!(Vec::from_iter(named.map(|it| it["lost_partition"].clone())), [origin.0]);
}

#[test]
fn undo_a_move_whose_import_only_lost_disks_had() {
    let mut cluster = create_cluster_with_replicated_row();
    let (origin, _) = find_partition(&cluster);
    let (destination, indexes) =
        list_voter_indexes(&cluster).into_iter().find(|(id, _)| *id != origin).unwrap();
    cluster.nodes[indexes[0]].kill();
    cluster.run(&["collection", "move", "acme/orders", "--to", &destination.to_string()]);
    let lost_at = cluster.commit_row("acme/orders", "lost", "1").to_string();

    indexes[1..].iter().for_each(|index| cluster.nodes[*index].kill());
    restart_node(&mut cluster, indexes[0]);
    wipe_nodes(&mut cluster, &indexes[1..]);
    assert_eq!(recover_quorum(&cluster), ["acme/orders"]);
    wait_until_orders_are_in(&cluster, origin);
    accept_and_assert_serves(&cluster);
    cluster
        .run_with_input(&["read", "acme/orders", "--at", &lost_at], "")
        .expect_error("compacted");
}

/// Returns five nodes that have all applied the row `a` of `acme/orders`.
fn create_cluster_with_replicated_row() -> TestCluster {
    let cluster = TestCluster::start(5);
    cluster.run(&["collection", "create", "acme/orders", "--retention", "1h"]);
    cluster.commit_row("acme/orders", "a", "1");
    wait_until_groups_have_started(&cluster);
    (0..5).for_each(|index| wait_until_caught_up(&cluster, index, &[0, 1, 2, 3, 4]));
    cluster
}

fn move_orders(cluster: &TestCluster, partition: GroupId) -> Finished {
    cluster
        .run_with_input(&["collection", "move", "acme/orders", "--to", &partition.to_string()], "")
}

/// Rebuilds the partitions with the voters `indexes` from the first, which has been killed. Returns
/// the refused collections.
fn rebuild_from_stopped_voter(cluster: &mut TestCluster, indexes: &[usize]) -> Vec<String> {
    let running = Vec::from_iter((0..5).filter(|index| *index != indexes[0]));
    running.iter().for_each(|index| wait_until_caught_up(cluster, *index, &running));
    indexes[1..].iter().for_each(|index| cluster.nodes[*index].kill());
    restart_node(cluster, indexes[0]);
    wipe_nodes(cluster, &indexes[1..]);
    recover_quorum(cluster)
}

fn wait_until_orders_are_in(cluster: &TestCluster, partition: GroupId) {
    wait_until("the table to return to its former owner", || {
        cluster.run(&["collection", "list"])[0]["partition"] == partition.0
    });
}

/// Moves a table to a partition with a stopped voter, and then tries a second move, which either
/// returns to the origin or goes to another partition with the same voters.
fn assert_second_move_keeps_the_table(is_move_back: bool) {
    let mut cluster = create_cluster_with_replicated_row();
    let (origin, _) = find_partition(&cluster);
    let mut others = list_voter_indexes(&cluster);
    others.remove(&origin);
    let find_pair = |(first, indexes): (&GroupId, &Vec<usize>)| {
        let (second, _) = others.iter().find(|(id, it)| *id != first && *it == indexes)?;
        Some((*first, *second, indexes.clone()))
    };
    let (first, second, indexes) = others.iter().find_map(find_pair).unwrap();
    cluster.nodes[indexes[0]].kill();
    move_orders(&cluster, first).expect_success();
    let second_move = move_orders(&cluster, if is_move_back { origin } else { second });

    assert_eq!(rebuild_from_stopped_voter(&mut cluster, &indexes), ["acme/orders"]);
    wait_until_orders_are_in(&cluster, origin);
    accept_and_assert_serves(&cluster);
    let message = second_move.expect_error("conflict");
    assert!(message.contains("previous move"), "{message}");
}

#[test]
fn keep_a_table_that_moves_twice_while_a_voter_is_down() {
    assert_second_move_keeps_the_table(false);
}

#[test]
fn keep_the_former_owners_copy_during_a_move_back() {
    assert_second_move_keeps_the_table(true);
}

#[test]
fn prefer_the_former_owner_to_a_copy_from_before_a_move_back() {
    let mut cluster = create_cluster_with_replicated_row();
    let (origin, indexes) = find_partition(&cluster);
    let mut others = list_voter_indexes(&cluster).into_iter();
    let (other, _) = others.find(|(_, it)| !it.contains(&indexes[0])).unwrap();
    cluster.nodes[indexes[0]].kill();
    move_orders(&cluster, other).expect_success();
    cluster.commit_row("acme/orders", "b", "2");
    move_orders(&cluster, origin).expect_success();

    assert_eq!(rebuild_from_stopped_voter(&mut cluster, &indexes), ["acme/orders"]);
    cluster.commit_row("acme/orders", "c", "3");
    accept_collection(&cluster, "acme/orders");
    assert_eq!(cluster.read_keys("acme/orders"), ["a", "b", "c"]);
}

#[test]
fn name_groups_without_a_replica_before_and_after_acting() {
    let mut cluster = TestCluster::start(5);
    // A node that learns of a group while it is new would create it again.
    cluster.run(&["collection", "create", "acme/orders"]);
    wait_until_groups_have_started(&cluster);
    let (_, voters) = find_partition(&cluster);
    wipe_nodes(&mut cluster, &voters);
    for (flags, kind) in
        [(&[][..], "invalid"), (&["--accept-risk", "--trust-clocks"], "indeterminate")]
    {
        let arguments = [&["recover", "quorum"], flags].concat();
        let message = cluster.run_with_input(&arguments, "").expect_error(kind);
        assert!(message.contains("no node has an intact replica"), "{message}");
    }
}

#[test]
fn refuse_a_node_of_another_cluster_at_a_lost_address() {
    let mut cluster = create_stopped_cluster();
    (0..2).for_each(|index| restart_node(&mut cluster, index));
    std::fs::remove_dir_all(cluster.get_data_directory(2)).unwrap();
    let (address, argv) = (cluster.addresses()[2].clone(), &mut cluster.nodes[2].spec.argv);
    let join_index = argv.iter().position(|argument| argument == "--join").unwrap();
    argv[join_index + 1] = address.clone();
    cluster.nodes[2].restart().unwrap();
    cluster.run(&["init", "--store", &address]);
    let finished =
        cluster.run_with_input(&["recover", "quorum", "--accept-risk", "--trust-clocks"], "");
    assert!(finished.expect_error("invalid").contains("must be node 3 of cluster"));
}

fn is_move_replicated(cluster: &TestCluster, name: &str) -> bool {
    let request = ControlRequest::Catalog(CatalogRequest::ResolveNames(vec![name.to_owned()]));
    let (admin, addresses) = (cluster.admin(), cluster.addresses());
    let node = (0..addresses.len()).find_map(|it| cluster.get_node_status(it).ok()).unwrap();
    let response =
        admin.send_cluster_request(node.cluster_id, &node.address, Request::Control(request));
    match tokio::runtime::Runtime::new().unwrap().block_on(response) {
        Ok(Ok(Response::Control(ControlResponse::Collections { collections, .. }))) => {
            collections.iter().flatten().all(|entry| entry.former_owner.is_none())
        }
        _ => false,
    }
}

#[test]
fn acknowledge_no_write_on_the_last_disk_alone() {
    let mut cluster = TestCluster::start(5);
    cluster.run(&["collection", "create", "acme/orders"]);
    cluster.commit_row("acme/orders", "a", "1");
    let (group, voters) = find_partition(&cluster);
    create_table_with_other_majority(&cluster, &voters);
    // Otherwise the next move would wait for a killed voter, and fail for that reason.
    wait_until("the move to be on every voter", || is_move_replicated(&cluster, "acme/items"));
    wait_until_caught_up(&cluster, voters[0], &voters);
    voters[1..].iter().for_each(|index| cluster.nodes[*index].kill());
    force_sole_voter(&cluster, voters[0], group);
    wait_until("the partition to resume, as at the end of `recover quorum`", || {
        let call = |request| call_node(&cluster, voters[0], request);
        let Some(AdminResponse::Losses(losses)) = call(AdminRequest::ListLosses(Vec::new())) else {
            return false;
        };
        let intervals = losses.into_iter().flat_map(|it| it.intervals).collect();
        let update =
            LossUpdate::Resume { intervals, catalog_version: 0, last_moved_write: Timestamp::MIN };
        let response = call(AdminRequest::UpdateLosses(update));
        matches!(response, Some(AdminResponse::LossesUpdated(it)) if it.contains(&(group, false)))
    });
    accept_collection(&cluster, "acme/orders");
    assert_eq!(cluster.read_keys("acme/orders"), ["a"]);
    let line = r#"{"writes": [{"table": "acme/orders", "key": "refused", "value": ""}]}"#;
    let finished = cluster.run_with_input(&["commit", "--timeout", "2s"], line);
    assert!(!finished.0.status.success(), "{:?}", finished.get_lines());
    let arguments = ["collection", "move", "acme/items", "--to", &group.to_string()];
    assert!(!cluster.run_with_input(&arguments, "").0.status.success());
    assert!(cluster.run(&["events"]).iter().any(|it| it.to_string().contains("no second copy")));
    wipe_nodes(&mut cluster, &voters[1..]);
    cluster.commit_row("acme/orders", "b", "2");
}

#[test]
fn rebuild_from_last_disk() {
    let mut cluster = create_stopped_cluster();
    restart_node(&mut cluster, 2);
    let message = cluster
        .run_with_input(&["recover", "quorum", "--accept-risk", "--trust-clocks"], "")
        .expect_error("unavailable");
    assert!(message.contains("every node must run"), "{message}");

    for index in 0..2 {
        std::fs::remove_dir_all(cluster.get_data_directory(index)).unwrap();
        restart_node(&mut cluster, index);
    }
    let message = cluster.run_with_input(&["recover", "quorum"], "").expect_error("invalid");
    assert!(message.contains(&format!("from {}", cluster.addresses()[2])), "{message}");
    recover_quorum(&cluster);
    cluster.wait_until_ready().unwrap();
    cluster.nodes[2].kill();
    accept_and_assert_serves(&cluster);
}

#[test]
fn rebuild_every_group_directly_after_loss_of_two_disks() {
    let mut cluster = create_stopped_cluster();
    (0..3).for_each(|index| restart_node(&mut cluster, index));
    cluster.wait_until_ready().unwrap();
    (0..2).for_each(|index| cluster.nodes[index].kill());
    for index in 0..2 {
        std::fs::remove_dir_all(cluster.get_data_directory(index)).unwrap();
    }
    (0..2).for_each(|index| restart_node(&mut cluster, index));
    recover_quorum(&cluster);
    let replicas = cluster.get_node_status(2).unwrap().replicas;
    assert!(replicas.iter().all(|replica| replica.term > 1 << 20), "{replicas:?}");
    accept_and_assert_serves(&cluster);
}

#[test]
fn report_an_acceptance_with_a_tenant_credential_as_denied() {
    let cluster = TestCluster::start_with(1, |options| options.is_tls_enabled = true);
    cluster.run(&["collection", "create", "acme/orders"]);
    let role = "tenant:acme".parse().unwrap();
    let directory = cluster.issue_credential("shop", &role).unwrap().unwrap();
    let accept = ["recover", "accept", "acme/orders", "--accept-risk"];
    let arguments = [&accept[..], &["--tls-dir", directory.to_str().unwrap()]].concat();
    cluster.run_with_input(&arguments, "").expect_error("denied");
    cluster.run(&accept);
}

#[test]
fn compare_a_table_in_a_repeated_restore_after_a_recovery_has_lost_its_rows() {
    let (old, directory) = (TestCluster::start(1), tempfile::tempdir().unwrap());
    let backup = directory.path().to_str().unwrap();
    old.run(&["collection", "create", "acme/orders", "sales/input"]);
    old.commit_row("acme/orders", "a", "1");
    let view_options = ["--cluster", "c1", "--op", "union", "--input", "sales/input"];
    old.run(&[&["view", "create", "acme/all"], &view_options[..]].concat());
    old.run(&["backup", backup]);
    drop(old);

    let mut cluster = TestCluster::start(5);
    cluster.run(&["collection", "create", "acme/orders"]);
    wait_until_groups_have_started(&cluster);
    let (partition, voters) = find_partition(&cluster);
    create_table_with_other_majority(&cluster, &voters);
    let intact = cluster.run(&["collection", "show", "acme/items"])[0]["partition"].to_string();
    cluster.run(&["collection", "create", "system/restores"]);
    cluster.run(&["collection", "move", "system/restores", "--to", &intact]);
    cluster.run(&["collection", "drop", "--force", "acme/orders"]);
    (0..5).for_each(|index| wait_until_caught_up(&cluster, index, &[0, 1, 2, 3, 4]));
    cluster.nodes[voters[0]].kill();
    // The view lacks its input, so `system/restores` keeps the row of the table.
    let restore = ["restore", backup, "--tenant", "acme", "--accept-tenant", "acme"];
    wait_until("the restore to defer its view", || {
        cluster.run_with_input(&restore, "").get_lines()[0].to_string().contains("sales/input")
    });
    assert_eq!(cluster.run(&["collection", "show", "acme/orders"])[0]["partition"], partition.0);

    rebuild_from_stopped_voter(&mut cluster, &voters);
    cluster.run(&["recover", "accept", "--all", "--accept-risk"]);
    cluster.run(&["collection", "create", "sales/input"]);
    let message = cluster.run_with_input(&restore, "").expect_error("already_exists");
    assert!(message.contains("its rows"), "{message}");
}

#[test]
fn refuse_a_continuous_restore_of_a_collection_whose_creation_was_lost() {
    let mut cluster = TestCluster::start(5);
    cluster.run(&["collection", "create", "acme/orders"]);
    wait_until_groups_have_started(&cluster);
    let (partition, voters) = find_partition(&cluster);
    let location = cluster.directory().join("backup").display().to_string();
    let back_up_through = |cluster: &TestCluster, timestamp: u64| {
        let backup = cluster.spawn(&["backup", &location, "--continuous"]);
        while backup.read_line()["upper"].as_u64().unwrap() <= timestamp {}
    };
    back_up_through(&cluster, 0);
    // Each is the only collection of its tenant, so no other one makes the interval uncovered.
    let mut tenants = (0..).map(|index| format!("tenant{index}"));
    let mut create_in_partition = |cluster: &TestCluster, kind: &str| {
        let is_in_partition = |name: &String| {
            cluster.run(&["collection", "create", name, "--kind", kind, "--retention", "1h"]);
            cluster.run(&["collection", "show", name])[0]["partition"] == partition.0
        };
        tenants.by_ref().map(|it| format!("{it}/data")).take(200).find(is_in_partition).unwrap()
    };
    (0..5).for_each(|index| wait_until_caught_up(&cluster, index, &[0, 1, 2, 3, 4]));
    cluster.nodes[voters[0]].kill();
    let saved = create_in_partition(&cluster, "table");
    let saved_at = cluster.commit_row(&saved, "saved", "");
    back_up_through(&cluster, saved_at);
    let unsaved = create_in_partition(&cluster, "table");
    let source = create_in_partition(&cluster, "source");
    let lost_at = cluster.commit_row(&unsaved, "lost", "");
    voters[1..].iter().for_each(|index| cluster.nodes[*index].kill());
    restart_node(&mut cluster, voters[0]);
    wipe_nodes(&mut cluster, &voters[1..]);
    recover_quorum(&cluster);
    cluster.run(&["recover", "accept", "--all", "--accept-risk"]);
    back_up_through(&cluster, cluster.commit_row(&saved, "later", ""));

    let verify = |name: &str, timestamp: u64| {
        let (tenant, timestamp) = (name.split_once('/').unwrap().0, timestamp.to_string());
        let arguments =
            ["restore", &location, "--verify-only", "--tenant", tenant, "--at", &timestamp];
        cluster.run_with_input(&arguments, "")
    };
    assert_eq!(verify(&saved, saved_at).expect_success()[0]["row_count"], 1);
    for name in [saved, unsaved, source] {
        verify(&name, lost_at).expect_error("compacted");
    }
}
