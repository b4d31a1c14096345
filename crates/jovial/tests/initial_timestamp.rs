//! A cluster that replaces another commits above it, even if that one was ahead of the clocks.

mod common;

use common::TestCluster;

const HOUR_MICROS: u64 = 3_600_000_000;

/// Erases the data directories of `cluster`, and runs `init` with `arguments`.
fn replace_cluster(cluster: &mut TestCluster, arguments: &[&str]) {
    cluster.nodes.iter_mut().for_each(|node| node.kill());
    for index in 0..cluster.nodes.len() {
        std::fs::remove_dir_all(cluster.get_data_directory(index)).unwrap();
        cluster.nodes[index].restart().unwrap();
    }
    cluster.run(&[&["init"], arguments].concat());
}

fn create_table_and_commit(cluster: &TestCluster) -> u64 {
    cluster.run(&["collection", "create", "acme/orders"]);
    cluster.commit_row("acme/orders", "key", "")
}

/// Puts the timeline an hour ahead, as it is after a step of the clocks that was undone. Returns
/// the timestamp of a commit.
fn commit_ahead_of_the_clocks(cluster: &mut TestCluster) -> u64 {
    let min_timestamp = cluster.get_node_status(0).unwrap().wall_clock.0 + HOUR_MICROS;
    replace_cluster(cluster, &["--min-timestamp", &min_timestamp.to_string()]);
    let timestamp = create_table_and_commit(cluster);
    assert!(timestamp > min_timestamp);
    timestamp
}

#[test]
fn commit_above_the_replaced_cluster_after_a_plain_init() {
    let mut cluster = TestCluster::start(3);
    let lost_timestamp = commit_ahead_of_the_clocks(&mut cluster);
    replace_cluster(&mut cluster, &[]);
    assert!(create_table_and_commit(&cluster) > lost_timestamp);
}

#[test]
fn commit_above_a_clock_step_that_followed_the_backup() {
    let mut cluster = TestCluster::start(3);
    let backup = cluster.directory().join("backup").display().to_string();
    cluster.run(&["backup", &backup]);
    let lost_timestamp = commit_ahead_of_the_clocks(&mut cluster);
    replace_cluster(&mut cluster, &["--from-backup", &backup]);
    assert!(create_table_and_commit(&cluster) > lost_timestamp);
}
