//! A store process: its start, its identity, its configuration and its sockets.

mod common;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::time::{Duration, Instant};

use common::{Running, TIMEOUT, TestCluster, create_command, run_command, wait_for, wait_until};
use jovial_cluster::{ReservedPort, Signal};
use jovial_net::{Hello, Purpose, Security};
use jovial_proto::{Rejection, ResponseFrame};
use jovial_types::ErrorKind;
use serde_json::Value;

fn create_store_command(directory: &Path, address: &str, more: &[&str]) -> std::process::Command {
    let mut command = create_command(&["store", "--listen", address]);
    command
        .arg("--data-dir")
        .arg(directory.join("data"))
        .arg("--marker-dir")
        .arg(directory)
        .args(more);
    command
}

fn start_with_row() -> TestCluster {
    let cluster = TestCluster::start(3);
    cluster.run(&["collection", "create", "acme/orders"]);
    cluster.commit_row("acme/orders", "a", "1");
    cluster
}

#[test]
fn serve_only_after_initialization() {
    let (directory, port) = (tempfile::tempdir().unwrap(), ReservedPort::new().unwrap());
    let address = port.get_address();
    let _node =
        Running::spawn(create_store_command(directory.path(), &address, &["--join", &address]));
    let run = |arguments: &[&str]| {
        run_command(create_command(&[arguments, &["--store", &address]].concat()), "")
    };
    wait_until("the node to listen", || TcpStream::connect(&address).is_ok());

    let message = run(&["collection", "list", "--timeout", "2s"]).expect_error("unavailable");
    assert!(message.contains("jovial init"), "{message}");
    run(&["init"]).expect_success();
    run(&["collection", "create", "acme/orders"]).expect_success();
    run(&["init"]).expect_error("already_exists");
    assert_eq!(run(&["collection", "list"]).expect_success().len(), 1);
}

#[test]
fn keep_serving_after_hangup_and_failed_log_writes() {
    let (directory, port) = (tempfile::tempdir().unwrap(), ReservedPort::new().unwrap());
    let address = port.get_address();
    let mut command = create_store_command(directory.path(), &address, &[]);
    command.stderr(std::fs::File::create("/dev/full").unwrap());
    let mut node = Running::spawn(command);
    wait_until("the node to listen", || TcpStream::connect(&address).is_ok());
    node.send_signal(Signal::SIGHUP);
    run_command(create_command(&["init", "--store", &address]), "").expect_success();
    node.send_signal(Signal::SIGTERM);
    assert!(node.wait_for_exit().success());
}

#[test]
fn record_the_zone_of_a_restarted_node() {
    let (directory, port) = (tempfile::tempdir().unwrap(), ReservedPort::new().unwrap());
    let address = port.get_address();
    let start_node = |zone| {
        let node =
            Running::spawn(create_store_command(directory.path(), &address, &["--zone", zone]));
        wait_until("the node to listen", || TcpStream::connect(&address).is_ok());
        node
    };
    let run = |command| run_command(create_command(&[command, "--store", &address]), "");
    let mut node = start_node("a");
    run("init").expect_success();
    node.send_signal(Signal::SIGTERM);
    node.wait_for_exit();
    let _node = start_node("b");
    wait_until("the new zone", || run("status").expect_success()[0]["nodes"][0]["zone"] == "b");
}

#[test]
fn refuse_bad_settings() {
    let (directory, port) = (tempfile::tempdir().unwrap(), ReservedPort::new().unwrap());
    let config = directory.path().join("jovial.toml");
    std::fs::write(&config, "\u{feff}zone = \"a\"\r\n\r\nmemory-limt = \"1GiB\"\r\n").unwrap();
    let address = port.get_address();
    for (listen, arguments, expected) in [
        ("0.0.0.0:1", &["--advertise", "localhost:1"][..], "without TLS"),
        ("0.0.0.0:1", &[], "--advertise"),
        ("localhost", &[], "HOST:PORT"),
        (&address, &["--memory-limit", "1MiB"], "too low"),
        (&address, &["--snapshot-rate", "fast"], "snapshot-rate"),
        (&address, &["--config", config.to_str().unwrap()], "memory-limt"),
    ] {
        let message = run_command(create_store_command(directory.path(), listen, arguments), "")
            .expect_error("invalid");
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn refuse_data_directory_of_another_process_or_address() {
    let mut cluster = TestCluster::start(1);
    let port = ReservedPort::new().unwrap();
    let (address, directory) = (port.get_address(), cluster.get_data_directory(0).to_owned());
    let start = || {
        let command = create_command(&[
            "store",
            "--listen",
            &address,
            "--data-dir",
            directory.to_str().unwrap(),
        ]);
        run_command(command, "").expect_error("invalid")
    };
    assert!(start().contains("another process is using it"));
    cluster.nodes[0].kill();
    assert!(start().contains(&format!("belongs to node 1 at {}", cluster.addresses()[0])));
}

#[test]
fn refuse_address_of_running_node() {
    let cluster = TestCluster::start(1);
    let (directory, port) = (tempfile::tempdir().unwrap(), ReservedPort::new().unwrap());
    let taken = &cluster.addresses()[0];
    let command = create_store_command(
        directory.path(),
        &port.get_address(),
        &["--advertise", taken, "--join", taken],
    );
    assert!(
        run_command(command, "").expect_error("invalid").contains("another store node answers")
    );
}

#[test]
fn keep_id_after_wipe_and_assign_next_to_new_node() {
    let mut cluster = start_with_row();
    cluster.nodes[1].kill();
    std::fs::remove_dir_all(cluster.get_data_directory(1)).unwrap();
    cluster.nodes[1].restart().unwrap();
    let added = cluster.add_node(Vec::new()).unwrap();
    cluster.wait_until_ready().unwrap();

    let get_id = |index| cluster.get_node_status(index).unwrap().node.unwrap().0;
    assert_eq!((get_id(1), get_id(added)), (2, 4));
    cluster.nodes[0].kill();
    cluster.commit_row("acme/orders", "b", "2");
    assert_eq!(cluster.read_keys("acme/orders"), ["a", "b"]);
}

#[test]
fn exit_cleanly_on_sigterm() {
    let mut cluster = start_with_row();
    for index in 0..3 {
        cluster.nodes[index].send_signal(Signal::SIGTERM);
        assert!(cluster.nodes[index].wait_for_exit(Instant::now() + TIMEOUT).unwrap().success());
        cluster.commit_row("acme/orders", &format!("b{index}"), "2");
        cluster.nodes[index].restart().unwrap();
        cluster.wait_until_ready().unwrap();
    }
    assert_eq!(cluster.read_keys("acme/orders"), ["a", "b0", "b1", "b2"]);
}

#[test]
fn keep_storage_quota_enforced_while_leaders_change() {
    let mut cluster = start_with_row();
    cluster.run(&["tenant", "set-quota", "acme", "--storage", "1B"]);
    let count_events = |cluster: &TestCluster, text: &str| {
        let events = cluster.run(&["events", "--limit", "1000"]);
        events.iter().filter(|event| event["message"].as_str().unwrap().contains(text)).count()
    };
    wait_until("the quota's effect", || count_events(&cluster, "over its storage quota") > 0);
    for index in (0..3).cycle().take(6) {
        // Each replica measures the tenant, and the catalog evaluates the reports, twice a second.
        std::thread::sleep(Duration::from_secs(3));
        cluster.nodes[index].send_signal(Signal::SIGTERM);
        cluster.nodes[index].wait_for_exit(Instant::now() + TIMEOUT).unwrap();
        cluster.nodes[index].restart().unwrap();
        cluster.wait_until_ready().unwrap();
    }
    assert_eq!(count_events(&cluster, "within its storage quota"), 0, "the quota was lifted");
}

#[test]
fn name_cause_of_bad_handshake() {
    let cluster = TestCluster::start(1);
    for (input, expected) in [
        (&b"GET / HTTP/1.1\r\n\r\n"[..], "not the Jovial store protocol"),
        (b"JOVL\x63\0\0\0\0\0\0\0", "unsupported wire version: received=99"),
    ] {
        let mut socket = TcpStream::connect(&cluster.addresses()[0]).unwrap();
        socket.write_all(input).unwrap();
        let mut output = Vec::new();
        socket.read_to_end(&mut output).unwrap();
        assert!(String::from_utf8_lossy(&output).contains(expected), "{}", output.escape_ascii());
    }
}

#[tokio::test]
async fn name_cause_of_bad_frame() {
    let cluster = TestCluster::start(1);
    let connect = async |cluster_id| {
        let hello = Hello { purpose: Purpose::Client, cluster_id };
        jovial_net::connect(&cluster.addresses()[0], &Security::plaintext(), &hello).await
    };
    assert!(connect(Some(1)).await.err().unwrap().message.contains("another cluster"));
    for (frame, expected) in
        [(vec![0x7f; 3], "malformed frame"), (vec![0; 9 << 20], "frame is too large")]
    {
        let (mut reader, sender) = connect(None).await.unwrap().0.split(usize::MAX);
        sender.send(&bytes::Bytes::from(frame)).unwrap();
        let ResponseFrame { id: 0, result: Err(Rejection::Failed(error)), .. } =
            reader.receive().await.unwrap()
        else {
            panic!("expected an error with id 0");
        };
        assert_eq!(error.kind, ErrorKind::Invalid);
        assert!(error.message.contains(expected), "{error}");
    }
    cluster.run(&["collection", "create", "acme/orders"]);
}

#[test]
fn restart_with_up_and_with_argv() {
    let (directory, port) = (tempfile::tempdir().unwrap(), ReservedPort::new().unwrap());
    let (address, path) = (port.get_address(), directory.path().to_str().unwrap());
    let port = address.rsplit_once(':').unwrap().1;
    let arguments =
        ["up", "--nodes", "1", "--port", port, "--data-dir", path, "--", "--marker-dir", path];
    let run = |arguments: &[&str]| {
        run_command(create_command(&[arguments, &["--store", &address]].concat()), "")
    };

    let mut up = Running::spawn(create_command(&arguments));
    assert_eq!(up.read_line()["store"][0], address);
    run(&["collection", "create", "acme/orders"]).expect_success();
    assert!(
        run_command(create_command(&arguments), "")
            .expect_error("invalid")
            .contains("another `jovial up`")
    );
    up.send_signal(Signal::SIGINT);
    assert!(up.wait_for_exit().success());
    assert!(TcpStream::connect(&address).is_err());

    let up = Running::spawn(create_command(&arguments));
    let manifest = std::fs::read(up.read_line()["manifest"].as_str().unwrap()).unwrap();
    let process = &serde_json::from_slice::<Value>(&manifest).unwrap()["processes"][0];
    assert_eq!(
        (&process["role"], &process["address"]),
        (&"store".into(), &address.as_str().into())
    );
    let pid = nix::unistd::Pid::from_raw(process["pid"].as_i64().unwrap().try_into().unwrap());
    nix::sys::signal::kill(pid, Signal::SIGKILL).unwrap();
    wait_for("the node to be reaped", || nix::sys::signal::kill(pid, None).err());

    let argv: Vec<String> = serde_json::from_value(process["argv"].clone()).unwrap();
    let mut command = std::process::Command::new(&argv[0]);
    command.args(&argv[1..]);
    let _node = Running::spawn(command);
    assert_eq!(run(&["collection", "list"]).expect_success()[0]["name"], "acme/orders");
}

#[test]
fn reach_each_leader_through_gateway_with_tls() {
    let cluster = TestCluster::start_with(3, |options| options.is_tls_enabled = true);
    cluster.run(&["collection", "create", "acme/orders"]);
    let closed_port = ReservedPort::new().unwrap();
    for address in cluster.addresses() {
        let unreachable = format!("--address-map={address}={}", closed_port.get_address());
        let line =
            serde_json::json!({"writes": [{"table": "acme/orders", "key": address, "value": ""}]});
        cluster.run_with_input(&["commit", &unreachable], line.to_string()).expect_success();
        wait_until("the status", || {
            cluster.run(&["status", &unreachable])[0]["health"] == "degraded"
        });
    }
    assert_eq!(cluster.read_keys("acme/orders").len(), 3);
}

#[test]
fn keep_serving_with_blocked_log_pipe() {
    let (directory, port) = (tempfile::tempdir().unwrap(), ReservedPort::new().unwrap());
    let address = port.get_address();
    let (_log_reader, log_writer) = std::io::pipe().unwrap();
    let capacity = nix::fcntl::fcntl(&log_writer, nix::fcntl::F_GETPIPE_SZ).unwrap();
    (&log_writer).write_all(&vec![b'x'; capacity as usize]).unwrap();
    let mut command = create_store_command(directory.path(), &address, &[]);
    command.stderr(log_writer);
    let mut node = Running::spawn(command);
    for arguments in [&["init"][..], &["collection", "create", "acme/orders"]] {
        let command = create_command(&[arguments, &["--store", &address]].concat());
        run_command(command, "").expect_success();
    }
    node.send_signal(Signal::SIGTERM);
    assert!(node.wait_for_exit().success());
}

#[test]
fn serve_behind_more_silent_sockets_than_descriptors() {
    const DESCRIPTOR_LIMIT: usize = 256;
    let mut cluster = TestCluster::start(1);
    let script = format!("ulimit -n {DESCRIPTOR_LIMIT} && exec \"$@\"");
    cluster.nodes[0].kill();
    cluster.nodes[0].spec.argv.splice(..0, ["sh", "-c", &script, "sh"].map(String::from));
    cluster.nodes[0].restart().unwrap();
    cluster.wait_until_ready().unwrap();
    let connect = |_| TcpStream::connect(&cluster.addresses()[0]).unwrap();
    let _sockets: Vec<_> = (0..DESCRIPTOR_LIMIT + 10).map(connect).collect();
    cluster.run(&["collection", "create", "acme/orders"]);
    let log = std::fs::read_to_string(&cluster.nodes[0].spec.log).unwrap();
    assert!(!log.contains("Too many open files"), "{log}");
}

#[test]
fn change_no_node_if_too_few_would_remain() {
    let cluster = TestCluster::start(4);
    for command in ["remove", "drain"] {
        let finished = cluster.run_with_input(&["node", command, "1", "2"], "");
        assert!(finished.expect_error("invalid").contains("too few active nodes"));
        let nodes = cluster.run(&["node", "list"]);
        assert!(nodes.len() == 4 && nodes.iter().all(|it| it["state"] == "active"), "{nodes:?}");
    }
}
