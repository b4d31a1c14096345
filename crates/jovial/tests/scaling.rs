//! Nodes join, fail and leave, and collections move, while transactions commit.

mod common;

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use common::{TestCluster, wait_until};
use serde_json::{Value, json};

const TABLES: [&str; 4] = ["a/t", "b/t", "c/t", "d/t"];

/// One `jovial commit` process that writes the next key to every table, and must never fail.
struct Writer {
    is_stopping: Arc<AtomicBool>,
    thread: JoinHandle<usize>,
}

impl Writer {
    fn start(cluster: &TestCluster) -> Self {
        cluster.run(&[&["collection", "create"], &TABLES[..]].concat());
        let mut command = cluster.create_command(&["commit"]);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let is_stopping = Arc::new(AtomicBool::new(false));
        let is_stopped = is_stopping.clone();
        let thread = std::thread::spawn(move || {
            let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
            let (mut commit_count, mut previous) = (0, 0);
            while !is_stopped.load(Ordering::Relaxed) {
                let writes = TABLES.map(
                    |table| json!({"table": table, "key": format_key(commit_count), "value": "v"}),
                );
                writeln!(child.stdin.as_mut().unwrap(), "{}", json!({"writes": writes})).unwrap();
                let line: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
                let timestamp = line["timestamp"].as_u64().unwrap_or_else(|| panic!("{line}"));
                assert!(timestamp > previous);
                (commit_count, previous) = (commit_count + 1, timestamp);
                std::thread::sleep(std::time::Duration::from_millis(10));
            }
            assert!(child.wait().unwrap().success());
            commit_count
        });
        Self { is_stopping, thread }
    }

    /// Stops, and checks that every table has exactly the acknowledged keys.
    fn finish(self, cluster: &TestCluster) {
        self.is_stopping.store(true, Ordering::Relaxed);
        let expected: Vec<String> = (0..self.thread.join().unwrap()).map(format_key).collect();
        assert!(!expected.is_empty());
        for table in TABLES {
            assert_eq!(cluster.read_keys(table), expected);
        }
    }
}

fn format_key(index: usize) -> String {
    format!("{index:08}")
}

/// Returns the record of the node at `index`, if it is in the cluster.
fn find_node(cluster: &TestCluster, index: usize) -> Option<Value> {
    let nodes = cluster.run(&["node", "list"]);
    nodes.into_iter().find(|node| node["address"] == *cluster.addresses()[index])
}

fn add_nodes(cluster: &mut TestCluster, node_count: usize) {
    for _ in 0..node_count {
        let index = cluster.add_node(Vec::new()).unwrap();
        wait_until("the node to register", || find_node(cluster, index).is_some());
    }
}

#[test]
fn replace_every_node_under_load() {
    let mut cluster = TestCluster::start(3);
    let writer = Writer::start(&cluster);
    let message = cluster.run_with_input(&["node", "remove", "1"], "").expect_error("invalid");
    assert!(message.contains("add a node first"), "{message}");
    add_nodes(&mut cluster, 3);

    let lines = cluster.run(&["node", "remove", "1", "2", "3"]);
    assert_eq!(lines.iter().filter(|line| line["state"] == "removed").count(), 3);
    cluster.nodes[..3].iter_mut().for_each(|node| node.kill());
    assert_eq!(cluster.run(&["node", "list"]).len(), 3);
    cluster.run(&["collection", "create", "e/t"]);
    writer.finish(&cluster);
}

#[test]
fn rebuild_the_replicas_of_a_dead_node() {
    let mut cluster = TestCluster::start_with(4, |options| {
        options.store_arguments.extend(["--rebuild-delay".into(), "5s".into()]);
    });
    let writer = Writer::start(&cluster);
    cluster.nodes[0].kill();
    wait_until("the replicas to be rebuilt", || {
        find_node(&cluster, 0)
            .is_some_and(|node| node["liveness"] == "dead" && node["replicas"] == 0)
    });
    cluster.run(&["node", "safe-to-stop", "2", "--wait"]);
    cluster.nodes[1].kill();
    cluster.commit_row("a/t", &format_key(0), "other");
    let retraction =
        json!({"writes": [{"table": "a/t", "key": format_key(0), "value": "other", "diff": -1}]});
    cluster.run_with_input(&["commit"], retraction.to_string()).expect_success();
    writer.finish(&cluster);
}

#[test]
fn drain_a_node_and_fill_it_again() {
    let cluster = TestCluster::start(4);
    let writer = Writer::start(&cluster);
    let lines = cluster.run(&["node", "drain", &cluster.addresses()[1]]);
    assert_eq!(lines.last().unwrap()["state"], "drained");
    assert_eq!(find_node(&cluster, 1).unwrap()["replicas"], 0);

    cluster.run(&["node", "undrain", "2"]);
    wait_until("the node to lead again", || find_node(&cluster, 1).unwrap()["leaders"] != 0);
    writer.finish(&cluster);
}

#[test]
fn end_removal_that_a_drain_replaces() {
    let mut cluster = TestCluster::start(4);
    // The removal cannot finish, since the replicas of node 4 have nowhere to go.
    cluster.nodes[2].kill();
    let mut removal = cluster.spawn(&["node", "remove", "4"]);
    assert_eq!(removal.read_line()["state"], "removing");
    cluster.run(&["node", "drain", "4", "--no-wait"]);
    assert!(!removal.wait_for_exit().success());
}

#[test]
fn refuse_to_stop_a_node_that_a_majority_needs() {
    let mut cluster = TestCluster::start(3);
    let check = |cluster: &TestCluster, nodes: &[&str]| {
        cluster.run_with_input(&[&["node", "safe-to-stop"], nodes].concat(), "")
    };
    check(&cluster, &["1", "--wait"]).expect_success();
    check(&cluster, &["1", "2"]).expect_error("unavailable");
    check(&cluster, &["9"]).expect_error("not_found");

    cluster.nodes[2].kill();
    check(&cluster, &["1"]).expect_error("unavailable");
    check(&cluster, &["3", "--wait"]).expect_success();
    cluster.nodes[2].restart().unwrap();
    check(&cluster, &["1", "--wait"]).expect_success();
}

#[test]
fn move_collections_under_load_with_their_holds() {
    let cluster = TestCluster::start(3);
    let writer = Writer::start(&cluster);
    let hold = cluster.spawn(&["hold", "acquire", TABLES[0]]);
    let since = hold.read_line()["since"].to_string();
    for partition in [9, 10, 2, 9] {
        let lines = cluster.run(&[
            "collection",
            "move",
            TABLES[0],
            TABLES[1],
            "--to",
            &partition.to_string(),
        ]);
        assert!(
            lines.iter().all(|line| line["partition"] == partition && line["moving_to"].is_null())
        );
    }
    let get_since =
        |table| cluster.run(&["collection", "show", table])[0]["since"].as_u64().unwrap();
    wait_until("the unheld table to compact", || get_since(TABLES[1]) > since.parse().unwrap());
    cluster.run(&["read", TABLES[0], "--at", &since]);
    cluster
        .run_with_input(&["collection", "move", TABLES[0], "--to", "99"], "")
        .expect_error("not_found");
    writer.finish(&cluster);
}
