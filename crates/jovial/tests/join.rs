//! How a node becomes and stays a member: an interrupted `init`, its seeds, and duplicates.

mod common;

use std::process::Command;

use common::{TestCluster, create_command, run_command, wait_for, wait_until};
use jovial_proto::admin::{AdminRequest, AdminResponse};
use jovial_proto::control::Bootstrap;

fn start_blank_nodes(node_count: usize, arguments: &[&str]) -> TestCluster {
    let mut cluster = TestCluster::prepare(node_count, |_| {});
    cluster.spawn_nodes(|_| arguments.iter().map(|it| it.to_string()).collect()).unwrap();
    wait_until("the nodes to listen", || {
        (0..node_count).all(|it| cluster.get_node_status(it).is_ok())
    });
    cluster
}

fn set_node_option(cluster: &mut TestCluster, index: usize, option: &str, value: &str) {
    let argv = &mut cluster.nodes[index].spec.argv;
    let option_index = argv.iter().position(|argument| argument == option).unwrap();
    argv[option_index + 1] = value.into();
}

/// Stops a node and gives its identity the format version of 0.4.0. Returns the file's contents.
fn downgrade_identity(cluster: &mut TestCluster, index: usize) -> String {
    cluster.nodes[index].kill();
    let path = cluster.get_data_directory(index).join("identity");
    let identity = std::fs::read_to_string(&path).unwrap();
    let outdated = format!("jovial 3 {}", identity.splitn(3, ' ').last().unwrap());
    std::fs::write(&path, &outdated).unwrap();
    outdated
}

#[test]
fn finish_an_init_that_reached_only_a_node_without_a_control_replica() {
    let mut cluster = start_blank_nodes(6, &[]);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (admin, mut bootstrap) =
            (cluster.admin(), Bootstrap { cluster_id: 7, ..Bootstrap::default() });
        for address in cluster.addresses() {
            match admin.call(address, AdminRequest::PrepareInitialize { cluster_id: 7 }).await {
                Ok(AdminResponse::Prepared { node, .. }) => bootstrap.nodes.push(node),
                other => panic!("{other:?}"),
            }
        }
        admin.call(&cluster.addresses()[5], AdminRequest::Initialize(bootstrap)).await.unwrap();
    });
    cluster.wait_until_ready().unwrap();
    cluster.run(&["collection", "create", "acme/orders"]);
}

#[test]
fn refuse_to_initialize_a_node_that_is_pinned_to_a_cluster() {
    let cluster = start_blank_nodes(1, &["--cluster-id=7"]);
    let message = cluster.run_with_input(&["init"], "").expect_error("invalid");
    assert!(message.contains("without --cluster-id"), "{message}");
    assert!(cluster.get_node_status(0).unwrap().is_blank);
}

#[test]
fn refuse_a_second_process_on_a_copy_of_the_data_directory() {
    let mut cluster = TestCluster::start(1);
    let copy = cluster.directory().join("copy");
    cluster.nodes[0].kill();
    let mut command = Command::new("cp");
    assert!(
        command.arg("-a").arg(cluster.get_data_directory(0)).arg(&copy).status().unwrap().success()
    );
    cluster.nodes[0].restart().unwrap();
    cluster.wait_until_ready().unwrap();

    let listen = cluster.allocate_address().unwrap();
    let mut command =
        create_command(&["store", "--listen", &listen, "--advertise", &cluster.addresses()[0]]);
    command.arg("--data-dir").arg(&copy).arg("--marker-dir").arg(copy.with_extension("markers"));
    let message = run_command(command, "").expect_error("invalid");
    assert!(message.contains("another process runs as the node"), "{message}");
}

#[test]
fn find_the_cluster_through_seeds_when_the_saved_nodes_do_not_answer() {
    let mut cluster = TestCluster::start(3);
    let closed_address = cluster.allocate_address().unwrap();
    let returning = cluster.add_node(Vec::new()).unwrap();
    cluster.wait_until_ready().unwrap();
    cluster.nodes[returning].kill();
    let seed = cluster.add_node(Vec::new()).unwrap();
    wait_until("the seed to join", || {
        cluster.get_node_status(seed).is_ok_and(|it| it.node.is_some())
    });

    // It listens where no other node finds it, and reaches none of the nodes that it knows.
    let (addresses, listen) = (cluster.addresses().to_vec(), cluster.allocate_address().unwrap());
    let path = cluster.get_data_directory(returning).join("topology");
    set_node_option(&mut cluster, returning, "--join", &addresses[seed]);
    set_node_option(&mut cluster, returning, "--listen", &listen);
    let argv = &mut cluster.nodes[returning].spec.argv;
    argv.push(format!("--advertise={}", addresses[returning]));
    argv.extend(addresses[..3].iter().map(|it| format!("--address-map={it}={closed_address}")));
    cluster.nodes[returning].restart().unwrap();
    wait_until("the node to learn of the seed", || {
        std::fs::read_to_string(&path).unwrap().contains(&addresses[seed])
    });
}

#[test]
fn upgrade_directory_only_when_releases_of_other_nodes_are_known() {
    use jovial_cluster::Signal;

    let mut cluster = TestCluster::start(3);
    let path = cluster.get_data_directory(0).join("identity");
    let read_identity = || std::fs::read_to_string(&path).unwrap();
    // One paused node, and then no reachable node at all.
    for (signal, indexes, has_topology) in [
        (Signal::SIGSTOP, 1..2, true),
        (Signal::SIGSTOP, 1..2, false),
        (Signal::SIGKILL, 1..3, true),
    ] {
        let outdated = downgrade_identity(&mut cluster, 0);
        if !has_topology {
            std::fs::remove_file(path.with_file_name("topology")).unwrap();
        }
        cluster.nodes[indexes.clone()].iter_mut().for_each(|node| node.send_signal(signal));
        cluster.nodes[0].restart().unwrap();
        wait_until("the warning", || {
            let log = cluster.nodes[0].read_log_tail();
            log.lines()
                .last()
                .is_some_and(|line| line.contains("upgrade of the data directory waits"))
        });
        assert_eq!(read_identity(), outdated);
        for node in &mut cluster.nodes[indexes] {
            node.kill();
            node.restart().unwrap();
        }
        cluster.wait_until_ready().unwrap();
        assert_ne!(read_identity(), outdated);
    }
}

#[test]
fn upgrade_directory_whose_saved_topology_lists_removed_nodes() {
    let mut cluster = TestCluster::start(3);
    let (returning, mut saved_topologies) = (3, Vec::new());
    for _ in 0..3 {
        let index = cluster.add_node(Vec::new()).unwrap();
        cluster.wait_until_ready().unwrap();
        let path = cluster.get_data_directory(returning).join("topology");
        saved_topologies.push(wait_for("a saved topology with the new node", || {
            std::fs::read_to_string(&path)
                .ok()
                .filter(|it| it.contains(&cluster.addresses()[index]))
        }));
    }
    cluster.run(&["node", "remove", "1", "2", "3"]);
    cluster.nodes[..3].iter_mut().for_each(|node| node.kill());

    // The node knows a current member only from `--join`, and then only from its saved topology.
    for (topology, seed_index) in [(&saved_topologies[0], 4), (&saved_topologies[1], 0)] {
        let outdated = downgrade_identity(&mut cluster, returning);
        let directory = cluster.get_data_directory(returning).to_owned();
        std::fs::write(directory.join("topology"), topology).unwrap();
        let seed = cluster.addresses()[seed_index].clone();
        set_node_option(&mut cluster, returning, "--join", &seed);
        cluster.nodes[returning].restart().unwrap();
        wait_until("the returning node to be ready", || {
            cluster.get_node_status(returning).is_ok_and(|it| it.unready_reason.is_none())
        });
        assert_ne!(std::fs::read_to_string(directory.join("identity")).unwrap(), outdated);
    }
}
