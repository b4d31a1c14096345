//! Moves that are cancelled, and moves and creations that a forced recovery of the catalog loses.

mod common;

use std::process::Stdio;

use common::{TestCluster, wait_until};
use jovial_proto::admin::{AdminRequest, AdminResponse};
use jovial_types::GroupId;
use serde_json::{Value, json};

fn get_partition(cluster: &TestCluster, name: &str) -> Value {
    cluster.run(&["collection", "show", name])[0]["partition"].clone()
}

fn list_applied_indexes(cluster: &TestCluster, node_index: usize) -> Vec<u64> {
    let replicas = cluster.get_node_status(node_index).unwrap().replicas;
    replicas.iter().map(|replica| replica.applied_index).collect()
}

#[test]
fn keep_collections_whose_entries_a_forced_recovery_of_the_catalog_lost() {
    let mut cluster = TestCluster::start(3);
    cluster.run(&["collection", "create", "a/moved", "a/dropped", "a/reused"]);
    for name in ["a/moved", "a/dropped", "a/reused"] {
        cluster.commit_row(name, "old", "1");
    }
    let committed = [0, 1].map(|index| list_applied_indexes(&cluster, index));
    wait_until("the last node to catch up", || {
        let applied = list_applied_indexes(&cluster, 2);
        committed.iter().all(|other| applied.iter().zip(other).all(|(own, other)| own >= other))
    });
    cluster.nodes[2].kill();

    cluster.run(&["collection", "move", "a/moved", "--to", "9"]);
    cluster.run(&["collection", "drop", "a/dropped", "a/reused"]);
    cluster.run(&["collection", "create", "a/reused", "b/created"]);
    for name in ["a/moved", "a/reused", "b/created"] {
        cluster.commit_row(name, "new", "1");
    }
    (0..2).for_each(|index| cluster.nodes[index].kill());

    cluster.nodes[2].restart().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    wait_until("the stale replica to be the catalog's only voter", || {
        let request = AdminRequest::ForceSoleVoter(vec![GroupId::CATALOG], Default::default());
        let response = runtime.block_on(cluster.admin().call(&cluster.addresses()[2], request));
        matches!(response, Ok(AdminResponse::Groups(groups)) if !groups.is_empty())
    });
    (0..2).for_each(|index| cluster.nodes[index].restart().unwrap());

    assert_eq!(cluster.read_keys("a/moved"), ["new", "old"]);
    assert_eq!(get_partition(&cluster, "a/moved"), 9);
    assert_eq!(cluster.read_keys("a/reused"), ["new"]);
    assert_eq!(cluster.read_keys("b/created"), ["new"]);
    cluster.run_with_input(&["read", "a/dropped"], "").expect_error("not_found");
    cluster.run(&["collection", "move", "a/moved", "b/created", "--to", "10"]);
    assert_eq!(cluster.read_keys("a/moved"), ["new", "old"]);
}

#[test]
fn cancel_a_move_that_waits_for_a_staged_write() {
    let cluster = TestCluster::start(3);
    cluster.run(&["collection", "create", "a/busy", "a/also_busy", "a/idle"]);
    let origin = get_partition(&cluster, "a/busy");
    let mut command = cluster.create_command(&["commit"]);
    let mut writer = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    let mut input = writer.stdin.take().unwrap();
    let mut write = |text: &str| std::io::Write::write_all(&mut input, text.as_bytes()).unwrap();
    write(r#"{"writes": ["#);
    // More than the client buffers, so that both tables have stages when the pipe has taken it.
    for index in 0..200 {
        let table = ["a/busy", "a/also_busy"][index % 2];
        let row = json!({"table": table, "key": index.to_string(), "value": "x".repeat(100_000)});
        write(&format!("{row},"));
    }

    cluster.run(&["collection", "move", "a/also_busy", "--to", "9", "--no-wait"]);
    let mut command =
        cluster.create_command(&["collection", "move", "a/busy", "a/idle", "--to", "9"]);
    let mover = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    wait_until("the move to start", || {
        cluster.run(&["events"]).iter().any(|event| event.to_string().contains("a/busy"))
    });
    wait_until("the idle table to move", || get_partition(&cluster, "a/idle") == 9);
    let lines = cluster.run(&["collection", "move", "--cancel", "a/busy", "a/also_busy"]);
    assert!(lines.iter().all(|line| line["partition"] == origin && line["moving_to"].is_null()));
    let message = String::from_utf8(mover.wait_with_output().unwrap().stderr).unwrap();
    assert!(message.contains("did not move to partition 9: cancelled"), "{message}");
    assert!(message.contains("indeterminate"), "{message}");

    write(r#"{"table": "a/busy", "key": "last", "value": ""}]}"#);
    drop(input);
    assert!(writer.wait().unwrap().success());
    cluster.run(&["collection", "move", "a/busy", "--to", "9"]);
    assert_eq!(cluster.read_keys("a/busy").len(), 101);
}
