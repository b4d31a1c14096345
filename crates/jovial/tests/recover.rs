//! The procedures for a cluster that cannot recover by itself.

mod common;

use std::path::PathBuf;

use common::{TestCluster, wait_until};

/// Returns three killed nodes that each have one row.
fn create_stopped_cluster() -> TestCluster {
    let mut cluster = TestCluster::start(3);
    cluster.run(&["collection", "create", "acme/orders"]);
    cluster.commit_row("acme/orders", "a", "1");
    let list_applied = |index| {
        let replicas = cluster.get_node_status(index).unwrap().replicas;
        replicas.into_iter().map(|replica| replica.applied_index)
    };
    let committed: Vec<_> = (0..3).map(list_applied).map(Vec::from_iter).collect();
    wait_until("every node to have the row", || {
        (0..3).all(|index| {
            committed
                .iter()
                .all(|other| list_applied(index).zip(other).all(|(own, other)| own >= *other))
        })
    });
    cluster.nodes.iter_mut().for_each(|node| node.kill());
    cluster
}

fn restart_node(cluster: &mut TestCluster, index: usize) {
    cluster.nodes[index].restart().unwrap();
    wait_until("the node to start", || {
        cluster.get_node_status(index).is_ok_and(|status| status.node.is_some())
    });
}

fn assert_serves(cluster: &TestCluster) {
    cluster.commit_row("acme/orders", "b", "2");
    assert_eq!(cluster.read_keys("acme/orders"), ["a", "b"]);
}

#[test]
fn vouch_for_rebooted_majority() {
    let mut cluster = create_stopped_cluster();
    let argv = &cluster.nodes[0].spec.argv;
    let markers = PathBuf::from(
        argv.iter().skip_while(|argument| *argument != "--marker-dir").nth(1).unwrap(),
    );
    std::fs::remove_dir_all(&markers).and_then(|()| std::fs::create_dir(&markers)).unwrap();
    for index in 0..2 {
        restart_node(&mut cluster, index);
    }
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

#[test]
fn rebuild_from_last_disk() {
    let mut cluster = create_stopped_cluster();
    restart_node(&mut cluster, 2);
    let message = cluster
        .run_with_input(&["recover", "quorum", "--accept-risk"], "")
        .expect_error("unavailable");
    assert!(message.contains("every node must run"), "{message}");

    for index in 0..2 {
        std::fs::remove_dir_all(cluster.get_data_directory(index)).unwrap();
        restart_node(&mut cluster, index);
    }
    let message = cluster.run_with_input(&["recover", "quorum"], "").expect_error("invalid");
    assert!(message.contains(&format!("from {}", cluster.addresses()[2])), "{message}");
    cluster.run(&["recover", "quorum", "--accept-risk"]);
    cluster.wait_until_ready().unwrap();
    cluster.nodes[2].kill();
    assert_serves(&cluster);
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
    cluster.run(&["recover", "quorum", "--accept-risk"]);
    let replicas = cluster.get_node_status(2).unwrap().replicas;
    assert!(replicas.iter().all(|replica| replica.term > 1 << 20), "{replicas:?}");
    assert_serves(&cluster);
}
