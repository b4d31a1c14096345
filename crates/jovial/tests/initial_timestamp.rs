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
    replace_cluster(&mut cluster, &["--from-backup", &backup, "--trust-clocks"]);
    assert!(create_table_and_commit(&cluster) > lost_timestamp);
}

/// Stops `old`, and returns the first commit of a cluster from `init` with `arguments` that has none of its markers.
fn commit_on_other_machines(old: TestCluster, arguments: &[&str]) -> u64 {
    let mut new = TestCluster::prepare(1, |_| {});
    new.spawn_nodes(|_| Vec::new()).unwrap();
    drop(old);
    new.run(&[&["init"], arguments].concat());
    create_table_and_commit(&new)
}

#[test]
fn commit_on_other_machines_above_a_crash_loop() {
    let mut cluster = TestCluster::start(3);
    let mut lost_timestamp = create_table_and_commit(&cluster);
    for _ in 0..3 {
        cluster.nodes.iter_mut().for_each(|node| node.kill());
        cluster.nodes.iter_mut().for_each(|node| node.restart().unwrap());
        cluster.wait_until_ready().unwrap();
        let timestamp = cluster.commit_row("acme/orders", "key", "");
        assert!(timestamp > std::mem::replace(&mut lost_timestamp, timestamp));
    }
    assert!(commit_on_other_machines(cluster, &[]) > lost_timestamp);
}

#[test]
fn commit_on_other_machines_above_a_restored_cluster() {
    let mut cluster = TestCluster::start(1);
    let backup = cluster.directory().join("backup").display().to_string();
    cluster.run(&["backup", &backup]);
    replace_cluster(&mut cluster, &["--from-backup", &backup]);
    let lost_timestamp = create_table_and_commit(&cluster);
    assert!(commit_on_other_machines(cluster, &[]) > lost_timestamp);
}

#[test]
fn commit_on_other_machines_above_a_forced_recovery() {
    let mut cluster = TestCluster::start(3);
    cluster.wait_for_first_node();
    cluster.recover_from_first_node();
    let lost_timestamp = create_table_and_commit(&cluster);
    assert!(commit_on_other_machines(cluster, &[]) > lost_timestamp);
}

/// An open bug: see `journal/initial-timestamp.md`.
#[test]
#[should_panic(expected = "the new cluster repeats timestamps")]
fn commit_on_other_machines_above_clocks_that_were_ahead() {
    let mut cluster = TestCluster::start(1);
    let old = commit_ahead_of_the_clocks(&mut cluster);
    let new = commit_on_other_machines(cluster, &[]);
    assert!(new > old, "the new cluster repeats timestamps: old={old}, new={new}");
}

#[test]
fn ask_about_the_clocks_before_a_restore_on_other_machines() {
    let (mut old, directory) = (TestCluster::start(1), tempfile::tempdir().unwrap());
    let backup = directory.path().join("backup").display().to_string();
    old.run(&["backup", &backup]);
    let lost_timestamp = commit_ahead_of_the_clocks(&mut old);
    drop(old);
    let mut new = TestCluster::prepare(1, |_| {});
    new.spawn_nodes(|_| Vec::new()).unwrap();
    let message =
        new.run_with_input(&["init", "--from-backup", &backup], "").expect_error("invalid");
    assert!(message.contains("--trust-clocks"), "{message}");
    let bound = new.get_node_status(0).unwrap().wall_clock.0 + HOUR_MICROS;
    new.run(&["init", "--from-backup", &backup, "--min-timestamp", &bound.to_string()]);
    assert!(create_table_and_commit(&new) > lost_timestamp);
}
