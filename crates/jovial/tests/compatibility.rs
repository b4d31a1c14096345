//! Data that earlier releases wrote, which every later release must keep reading.
//!
//! Never replace an archive in `tests/data`. After a change of format, add one with
//! `cargo test -p jovial --test compatibility -- --ignored`, which names it after the release.

mod common;

use std::path::{Path, PathBuf};
use std::process::Command;

use common::{Finished, Running, create_command, run_command, wait_until};
use jovial_cluster::ReservedPort;
use serde_json::{Value, json};

/// A node keeps its advertised address for life, so the tests map this one to a free port.
const ADDRESS: &str = "store.invalid:7400";

fn get_archive_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data")
}

fn run_tar(options: &str, archive: &Path, directory: &Path, names: &[&str]) {
    let mut command = Command::new("tar");
    command.args(["--owner=0", "--group=0", options]).arg(archive).arg("-C").arg(directory);
    assert!(command.args(names).status().unwrap().success());
}

/// A cluster of one node, whose data is in `node` under `directory`.
struct Node {
    _process: Running,
    port: ReservedPort,
}

impl Node {
    fn start(directory: &Path) -> Self {
        let port = ReservedPort::new().unwrap();
        let mut command = Self::create_command(&port, &["store", "--advertise", ADDRESS]);
        command.args(["--listen", &port.get_address()]).arg("--marker-dir").arg(directory);
        command.arg("--data-dir").arg(directory.join("node"));
        Self { _process: Running::spawn(command), port }
    }

    fn create_command(port: &ReservedPort, arguments: &[&str]) -> Command {
        let mut command = create_command(arguments);
        command.env("JOVIAL_ADDRESS_MAP", format!("{ADDRESS}={}", port.get_address()));
        command.env("JOVIAL_STORE", ADDRESS);
        command
    }

    fn run_with_input(&self, arguments: &[&str], input: &str) -> Finished {
        run_command(Self::create_command(&self.port, arguments), input)
    }

    #[track_caller]
    fn run(&self, arguments: &[&str]) -> Value {
        self.run_with_input(arguments, "").expect_success().remove(0)
    }

    fn commit_row(&self, key: &str, diff: i64) -> u64 {
        let write = json!({"table": "acme/orders", "key": key, "value": "paid", "diff": diff});
        let input = json!({"writes": [write]}).to_string();
        self.run_with_input(&["commit"], &input).expect_success()[0]["timestamp"].as_u64().unwrap()
    }

    fn read_keys(&self, arguments: &[&str]) -> Vec<Value> {
        let rows = self.run(&[&["read"], arguments].concat())["rows"].take();
        rows.as_array().unwrap().iter().map(|row| row["key"].clone()).collect()
    }
}

#[test]
#[ignore = "writes an archive into the repository"]
fn create_archive() {
    let archive = get_archive_directory().join(format!("{}.tar.gz", env!("CARGO_PKG_VERSION")));
    assert!(!archive.exists(), "{} exists", archive.display());
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name| directory.path().join(name).to_str().unwrap().to_owned();
    let node = Node::start(directory.path());
    node.run(&["init"]);
    node.run(&["collection", "create", "acme/orders", "--retention", "1000years"]);
    node.run(&["collection", "create", "acme/events", "--kind", "source"]);
    node.run(&["tenant", "set-quota", "acme", "--storage", "1GB"]);
    node.commit_row("flushed", 1);
    let history_timestamp = node.commit_row("retracted", 1);
    node.commit_row("retracted", -1);
    let rows = (0..2000).map(|key| format!("{}\n", json!({"key": key.to_string(), "value": "v"})));
    std::fs::write(get_path("rows"), rows.collect::<String>()).unwrap();
    let checksum = node.run(&["import", "acme/large", &get_path("rows")])["checksum"].take();
    wait_until("the idle flush", || {
        let mut entries = directory.path().join("node/data").read_dir().unwrap();
        entries.any(|entry| entry.unwrap().file_name().to_string_lossy().ends_with(".batch"))
    });
    let epoch = node.run(&["elect", "controller/c1", "--lease", "1s"])["epoch"].take();
    let last_timestamp = node.commit_row("logged", 1);
    node.run(&["backup", &get_path("backup")]);
    drop(node);

    let expected = json!({
        "history_timestamp": history_timestamp,
        "last_timestamp": last_timestamp,
        "checksum": checksum,
        "epoch": epoch,
    });
    std::fs::write(get_path("expected.json"), expected.to_string()).unwrap();
    std::fs::create_dir_all(get_archive_directory()).unwrap();
    run_tar("-czf", &archive, directory.path(), &["node", "backup", "expected.json"]);
}

fn check_archive(archive: &Path) {
    let directory = tempfile::tempdir().unwrap();
    run_tar("-xzf", archive, directory.path(), &[]);
    let expected = std::fs::read(directory.path().join("expected.json")).unwrap();
    let expected: Value = serde_json::from_slice(&expected).unwrap();
    let node = Node::start(directory.path());

    assert_eq!(node.read_keys(&["acme/orders"]), ["flushed", "logged"]);
    let identity = std::fs::read_to_string(directory.path().join("node/identity")).unwrap();
    assert!(identity.starts_with("jovial 2 "), "an earlier release would open the directory");
    let history_timestamp = expected["history_timestamp"].to_string();
    let history = node.read_keys(&["acme/orders", "--at", &history_timestamp]);
    assert_eq!(history, ["flushed", "retracted"]);
    assert_eq!(node.run(&["checksum", "acme/large"])["checksum"], expected["checksum"]);
    assert_eq!(node.run(&["collection", "show", "acme/events"])["kind"], "source");
    assert!(Some(node.commit_row("new", 1)) > expected["last_timestamp"].as_u64());
    let epoch = node.run(&["elect", "controller/c1"])["epoch"].as_u64();
    assert!(epoch > expected["epoch"].as_u64());

    let backup = directory.path().join("backup");
    node.run(&["restore", backup.to_str().unwrap(), "--tenant", "acme", "--as", "copy"]);
    assert_eq!(node.read_keys(&["copy/orders"]), ["flushed", "logged"]);
    assert_eq!(node.run(&["checksum", "copy/large"])["checksum"], expected["checksum"]);
}

#[test]
fn read_the_data_directory_and_the_backup_of_every_release() {
    let archives: Vec<_> = get_archive_directory().read_dir().unwrap().collect();
    assert!(!archives.is_empty());
    for archive in archives {
        check_archive(&archive.unwrap().path());
    }
}
