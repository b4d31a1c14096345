//! Addresses that lead to another cluster, to another node or nowhere.

mod common;

use std::net::TcpStream;

use common::{Running, TestCluster, create_command, run_command, wait_until};
use jovial_cluster::ReservedPort;
use jovial_net::Role;

fn start_with_row(node_count: usize, key: &str) -> TestCluster {
    let cluster = TestCluster::start(node_count);
    cluster.run(&["collection", "create", "acme/identity"]);
    cluster.commit_row("acme/identity", key, "");
    cluster
}

fn read_key(store: &str, arguments: &[&str]) -> Result<String, String> {
    let command =
        create_command(&[&["read", "acme/identity", "--store", store], arguments].concat());
    let finished = run_command(command, "");
    match finished.0.status.success() {
        true => Ok(finished.get_lines()[0]["rows"][0]["key"].as_str().unwrap().into()),
        false => Err(finished.expect_error("invalid")),
    }
}

#[test]
fn use_cluster_of_most_seeds() {
    let (mut own, other) = (start_with_row(3, "own"), start_with_row(1, "other"));
    let other_address = &other.addresses()[0];
    let seeds = format!("{other_address}, {}", own.addresses().join(" ,"));
    let relay = own.allocate_address().unwrap();
    let _relay = Running::spawn(create_command(&["relay", "--listen", &relay, "--store", &seeds]));
    wait_until("the relay to listen", || TcpStream::connect(&relay).is_ok());
    for _ in 0..10 {
        assert_eq!(read_key(&seeds, &[]).unwrap(), "own");
        assert_eq!(read_key(&seeds, &["--relay", &relay]).unwrap(), "own");
    }

    let tied_seeds = format!("{other_address},{}", own.addresses()[0]);
    assert!(read_key(&tied_seeds, &[]).unwrap_err().contains("different clusters"));
    let cluster_id = own.get_node_status(0).unwrap().cluster_id;
    let option = format!("--cluster-id={}", cluster_id.unwrap());
    assert_eq!(read_key(&tied_seeds, &[&option]).unwrap(), "own");
    assert!(read_key(other_address, &[&option]).unwrap_err().contains("another cluster"));

    for arguments in [&["ready", other_address][..], &["recover", "vouch", other_address]] {
        let finished = run_command(create_command(&[arguments, &[&option]].concat()), "");
        assert!(finished.expect_error("invalid").contains("another cluster"), "{arguments:?}");
    }
    own.run(&["ready", &own.addresses()[0], &option]);
    own.run_with_input(&["init", &option], "").expect_error("invalid");

    own.nodes[2].kill();
    std::fs::remove_dir_all(own.get_data_directory(2)).unwrap();
    own.nodes[2].spec.argv.push(format!("--join={other_address}"));
    own.nodes[2].restart().unwrap();
    own.wait_until_ready().unwrap();
    assert_eq!(own.get_node_status(2).unwrap().cluster_id, cluster_id);
}

#[test]
fn refuse_a_cluster_that_lists_a_minority_of_the_seeds() {
    let (mut own, other) = (start_with_row(3, "own"), start_with_row(1, "other"));
    let seeds = [other.addresses(), &own.addresses()[..2]].concat().join(",");
    (0..2).for_each(|index| own.nodes[index].kill());
    let relay = own.allocate_address().unwrap();
    let _relay = Running::spawn(create_command(&["relay", "--listen", &relay, "--store", &seeds]));
    wait_until("the relay to listen", || TcpStream::connect(&relay).is_ok());
    let read_identity = |arguments: &[&str]| {
        let read = ["read", "acme/identity", "--timeout", "2s", "--store", &seeds];
        run_command(create_command(&[&read, arguments].concat()), "").expect_error("unavailable")
    };
    wait_until("the error to name the option", || read_identity(&[]).contains("--cluster-id"));
    read_identity(&["--relay", &relay]);

    let option = format!("--cluster-id={}", other.get_node_status(0).unwrap().cluster_id.unwrap());
    assert_eq!(read_key(&seeds, &[&option]).unwrap(), "other");
    own.nodes[0].restart().unwrap();
    assert_eq!(read_key(&seeds, &[]).unwrap(), "own");
}

#[test]
fn reach_each_node_when_its_address_leads_to_another() {
    let mut cluster = start_with_row(3, "first");
    let addresses = cluster.addresses().to_vec();
    for (index, address) in addresses.iter().enumerate() {
        let wrong_map = format!("--address-map={address}={}", addresses[(index + 1) % 3]);
        assert_eq!(read_key(&addresses.join(","), &[&wrong_map]).unwrap(), "first");

        let relay = cluster.allocate_address().unwrap();
        let arguments = vec!["relay".into(), format!("--listen={relay}"), wrong_map];
        cluster.spawn_service(&format!("relay-{index}"), &Role::Relay, None, arguments).unwrap();
        wait_until("the relay to listen", || TcpStream::connect(&relay).is_ok());
        assert_eq!(read_key(&addresses.join(","), &["--relay", &relay]).unwrap(), "first");
    }
}

#[test]
fn refuse_to_join_with_unreachable_address() {
    let (mut cluster, closed_port) = (TestCluster::start(1), ReservedPort::new().unwrap());
    let index =
        cluster.add_node(vec![format!("--advertise={}", closed_port.get_address())]).unwrap();
    wait_until("the warning", || cluster.nodes[index].read_log_tail().contains("--advertise"));
    assert_eq!(cluster.run(&["node", "list", "--store", &cluster.addresses()[0]]).len(), 1);
}

#[test]
fn give_up_leaderships_while_unreachable() {
    let (mut cluster, closed_port) = (start_with_row(3, "first"), ReservedPort::new().unwrap());
    let map = format!("--address-map={}={}", cluster.addresses()[0], closed_port.get_address());
    let restart_peers = |cluster: &mut TestCluster, change: &dyn Fn(&mut Vec<String>)| {
        for node in &mut cluster.nodes[1..] {
            node.kill();
            change(&mut node.spec.argv);
            node.restart().unwrap();
        }
    };
    restart_peers(&mut cluster, &|argv| argv.push(map.clone()));
    wait_until("the node to lead nothing", || {
        let status = cluster.get_node_status(0).unwrap();
        status.unfit_reason.is_some_and(|reason| reason.contains("advertised address"))
            && status.led_groups.is_empty()
    });
    cluster.commit_row("acme/identity", "second", "");
    cluster.nodes[0].kill();
    cluster.nodes[0].restart().unwrap();
    wait_until("the address to be the reason", || {
        let Ok(status) = cluster.get_node_status(0) else { return false };
        status.unready_reason.expect("the node is ready").contains("cannot reach its advertised")
    });
    restart_peers(&mut cluster, &|argv| drop(argv.pop()));
    wait_until("the node to be fit", || cluster.get_node_status(0).unwrap().unfit_reason.is_none());
    cluster.wait_until_ready().unwrap();
}

#[test]
fn refuse_empty_settings() {
    let directory = tempfile::tempdir().unwrap();
    for name in
        ["STORE", "RELAY", "TLS_DIR", "CLUSTER_ID", "ADDRESS_MAP", "CONFIG", "LOG", "TIMEOUT"]
    {
        let mut command = create_command(&["store"]);
        command.env(format!("JOVIAL_{name}"), "");
        let finished = run_command(command, "");
        assert_eq!(finished.0.status.code(), Some(2), "{name}: {}", finished.get_stderr());
    }
    let path = directory.path().join("store.toml");
    for key in ["data-dir", "marker-dir", "tls-dir", "zone", "advertise"] {
        std::fs::write(&path, format!("\u{feff}{key} = \"\"\r\n")).unwrap();
        let command = create_command(&["store", "--config", path.to_str().unwrap()]);
        let message = run_command(command, "").expect_error("invalid");
        assert!(message.contains(&format!("{key} is empty")), "{message}");
    }
}

#[test]
fn warn_when_another_cluster_replaces_that_of_a_listen() {
    let (mut own, other) = (start_with_row(1, "own"), start_with_row(1, "other"));
    let mut log = tempfile::NamedTempFile::new().unwrap();
    let mut command = own.create_command(&["listen", "acme/identity"]);
    command.stderr(log.as_file_mut().try_clone().unwrap());
    let listen = Running::spawn(command);
    listen.read_line();

    own.nodes[0].kill();
    let listener = std::net::TcpListener::bind(&own.addresses()[0]).unwrap();
    let destination = other.addresses()[0].clone();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(node) = TcpStream::connect(&destination) else { return };
            let copies = (node.try_clone().unwrap(), client.try_clone().unwrap());
            for (mut from, mut to) in [(client, node), copies] {
                std::thread::spawn(move || std::io::copy(&mut from, &mut to));
            }
        }
    });
    let read_log = || std::fs::read_to_string(log.path()).unwrap();
    wait_until("the warning", || read_log().contains("another cluster"));
}
