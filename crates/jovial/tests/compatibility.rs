//! Data that earlier releases wrote, which every later release must keep reading.
//!
//! Never replace an archive in `tests/data`. After a release, add one with
//! `RELEASE_EXECUTABLE=PATH cargo test -p jovial --test compatibility -- --ignored`.

mod common;

use std::path::{Path, PathBuf};
use std::process::Command;

use common::{
    EXECUTABLE, Finished, Running, call_session, create_command, run_command, wait_until,
};
use jovial_cluster::ReservedPort;
use jovial_types::ClusterVersion;
use serde_json::{Value, json};

/// A node keeps its advertised address for life, so the tests map this one to a free port.
const ADDRESS: &str = "store.invalid:7400";

fn get_archive_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data")
}

fn run_tar(options: &str, archive: &Path, directory: &Path, names: &[&str]) {
    let mut command = Command::new("tar");
    command
        .args(["--owner=0", "--group=0", "--exclude=ballast", options])
        .arg(archive)
        .arg("-C")
        .arg(directory);
    assert!(command.args(names).status().unwrap().success());
}

/// A cluster of one node, whose data is in `node` under `directory`.
struct Node {
    process: Option<Running>,
    executable: String,
    port: ReservedPort,
    session_port: ReservedPort,
}

impl Node {
    fn start(executable: &str, directory: &Path) -> Self {
        let (port, session_port) = (ReservedPort::new().unwrap(), ReservedPort::new().unwrap());
        let mut node = Self { process: None, executable: executable.into(), port, session_port };
        // The least memory, so that few entries make the authority and the catalog checkpoint.
        let arguments = ["store", "--advertise", ADDRESS, "--memory-limit", "64MiB"];
        let mut command = node.create_command(&arguments);
        command.args(["--listen", &node.port.get_address()]).arg("--marker-dir").arg(directory);
        command.arg("--data-dir").arg(directory.join("node"));
        node.process = Some(Running::spawn(command));
        node
    }

    /// Starts a session, a controller and a worker.
    fn start_services(&self) -> [Running; 3] {
        let address = self.session_port.get_address();
        [
            &["session", "--listen", &address, "--idempotency-retention", "1000years"][..],
            &["controller", "--cluster", "compute", "--lease", "1s"],
            &["worker", "--cluster", "compute"],
        ]
        .map(|arguments| Running::spawn(self.create_command(arguments)))
    }

    fn create_command(&self, arguments: &[&str]) -> Command {
        let (template, mut command) = (create_command(arguments), Command::new(&self.executable));
        command.args(template.get_args());
        for (name, value) in template.get_envs() {
            match value {
                Some(value) => command.env(name, value),
                None => command.env_remove(name),
            };
        }
        command.env("JOVIAL_ADDRESS_MAP", format!("{ADDRESS}={}", self.port.get_address()));
        command.env("JOVIAL_STORE", ADDRESS).env("JOVIAL_TIMEOUT", "60s");
        command
    }

    fn run_with_input(&self, arguments: &[&str], input: &str) -> Finished {
        run_command(self.create_command(arguments), input)
    }

    /// Returns the first line of output, or null.
    #[track_caller]
    fn run(&self, arguments: &[&str]) -> Value {
        self.run_with_input(arguments, "").expect_success().into_iter().next().unwrap_or_default()
    }

    /// Runs `line`, whose arguments are separated by spaces, and returns all lines of output.
    #[track_caller]
    fn run_line(&self, line: &str) -> Vec<Value> {
        self.run_with_input(&line.split(' ').collect::<Vec<_>>(), "").expect_success()
    }

    fn call_session(&self, call: &str, request: &Value) -> Value {
        call_session(&self.session_port.get_address(), call, request)
    }

    /// Writes a row with `key` to each of `tables`, in one transaction.
    fn commit_rows(&self, tables: &[&str], key: &str) -> u64 {
        let writes = tables.iter().map(|table| json!({"table": table, "key": key, "value": "2"}));
        let input = json!({"writes": writes.collect::<Vec<_>>()}).to_string();
        self.run_with_input(&["commit"], &input).expect_success()[0]["timestamp"].as_u64().unwrap()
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

/// The tenants that use every feature: one before the checkpoints of all groups, and one after.
const FEATURE_TENANTS: [&str; 2] = ["checkpointed", "logged"];
const FEATURE_TABLES: [&str; 4] = ["table", "moved", "recreated", "keyed"];

fn build_keyed_commit(tenant: &str) -> Value {
    let write = json!({"table": format!("{tenant}/keyed"), "key": "once", "value": "v"});
    json!({"idempotency_key": format!("{tenant}/key"), "writes": [write]})
}

/// Uses every feature that stores something. Returns the values to expect, and the owner of a hold.
fn use_features(node: &Node, tenant: &str) -> (Value, Running) {
    let [table, moved, recreated, keyed] = FEATURE_TABLES.map(|name| format!("{tenant}/{name}"));
    let dropped = format!("{tenant}/dropped");
    node.run_line(&format!("collection create {table} {moved} --retention 1000years"));
    node.run_line(&format!("collection create {recreated} {keyed} {dropped} --retention 1s"));
    node.run_line(&format!("collection create {tenant}/source --kind source"));
    node.run_line(&format!("tenant set-quota {tenant} --storage 2GB --write-rate 50MB"));
    node.run_line(&format!("view create {tenant}/view --cluster compute --op sum --input {table}"));
    for (name, metadata) in [(&table, "first"), (&table, "second"), (&moved, "third")] {
        node.run(&["collection", "set-metadata", name, metadata]);
    }
    let held_timestamp = node.commit_rows(&[&table, &moved, &recreated, &dropped], "first");
    let at = held_timestamp.to_string();
    let hold = ["hold", "acquire", &dropped, &keyed, &moved, "--at", &at];
    let hold = Running::spawn(node.create_command(&hold));
    hold.read_line();
    node.run(&["collection", "drop", &recreated, &dropped]);
    node.run(&["collection", "create", &recreated]);
    let origin = node.run(&["collection", "show", &moved])["partition"].as_u64().unwrap();
    node.run(&["collection", "move", &moved, "--to", if origin == 2 { "3" } else { "2" }]);
    node.commit_rows(&[&table, &moved, &recreated], "second");
    node.run_line(&format!("collection set-retention {recreated} 1h"));
    let conditional = json!({
        "writes": [{"table": table, "key": "third", "value": "3"}],
        "preconditions": [{"table": moved, "key": "first", "read_timestamp": held_timestamp}],
    });
    let role = format!("role-{tenant}");
    let elect = ["elect", &role, "--lease", "1s"];
    let epoch = node.run_with_input(&elect, &conditional.to_string()).expect_success().remove(0);
    let keyed_commit = node.call_session("commit", &build_keyed_commit(tenant));
    node.call_session("get-outcome", &json!({"idempotency_key": format!("{tenant}/fenced")}));
    let expected = json!({
        "held_timestamp": held_timestamp,
        "keyed_timestamp": keyed_commit["timestamp"],
        "epoch": epoch["epoch"],
        "settings": describe_settings(node, tenant),
        "placement": describe_placement(node, tenant),
    });
    check_contents(node, tenant);
    (expected, hold)
}

fn select_fields(node: &Node, tenant: &str, fields: &[&str]) -> Value {
    let describe = |name: &str| {
        let collection = node.run(&["collection", "show", &format!("{tenant}/{name}")]);
        fields.iter().map(|field| collection[field].clone()).collect::<Value>()
    };
    FEATURE_TABLES.into_iter().chain(["source", "view"]).map(describe).collect()
}

/// Returns what a restore keeps.
fn describe_settings(node: &Node, tenant: &str) -> Value {
    select_fields(node, tenant, &["kind", "is_view", "retention_secs", "metadata"])
}

fn describe_placement(node: &Node, tenant: &str) -> Value {
    select_fields(node, tenant, &["id", "partition", "metadata_version"])
}

fn check_contents(node: &Node, tenant: &str) {
    let read_keys = |name| node.read_keys(&[&format!("{tenant}/{name}")]);
    assert_eq!(read_keys("table"), ["first", "second", "third"], "{tenant}");
    assert_eq!(read_keys("view"), ["first", "second", "third"], "{tenant}");
    assert_eq!(read_keys("moved"), ["first", "second"], "{tenant}");
    assert_eq!(read_keys("recreated"), ["second"], "{tenant}");
    assert_eq!(read_keys("keyed"), ["once"], "{tenant}");
}

/// Must run before the holds of the archived processes expire.
fn check_holds(node: &Node, tenant: &str, expected: &Value) {
    let at = expected["held_timestamp"].to_string();
    let read_keys = |name| node.read_keys(&[&format!("{tenant}/{name}"), "--at", &at]);
    assert_eq!(read_keys("dropped"), ["first"], "{tenant}");
    assert_eq!(read_keys("moved"), ["first"], "{tenant}");
    assert_eq!(read_keys("keyed"), [""; 0], "{tenant}");
}

fn check_features(node: &Node, tenant: &str, expected: &Value, backup: &str) {
    check_contents(node, tenant);
    assert_eq!(describe_settings(node, tenant), expected["settings"], "{tenant}");
    assert_eq!(describe_placement(node, tenant), expected["placement"], "{tenant}");
    let tenants = node.run_line("tenant list");
    let quotas = tenants.iter().find(|line| line["name"] == tenant).unwrap().to_string();
    assert!(quotas.contains("2000000000") && quotas.contains("50000000"), "{quotas}");
    let repeated = node.call_session("commit", &build_keyed_commit(tenant));
    assert_eq!(repeated["is_duplicate"], true, "{tenant}");
    assert_eq!(repeated["timestamp"], expected["keyed_timestamp"], "{tenant}");
    let key = json!({"idempotency_key": format!("{tenant}/fenced")});
    assert_eq!(node.call_session("get-outcome", &key)["is_committed"], false);
    let epoch = node.run(&["elect", &format!("role-{tenant}")])["epoch"].as_u64();
    assert!(epoch > expected["epoch"].as_u64(), "{tenant}");

    let copy = format!("{tenant}-copy");
    node.run(&["restore", backup, "--tenant", tenant, "--as", &copy]);
    check_contents(node, &copy);
    assert_eq!(describe_settings(node, &copy), expected["settings"], "{copy}");

    node.commit_rows(&[&format!("{tenant}/table"), &format!("{tenant}/moved")], "upgraded");
    assert_eq!(node.read_keys(&[&format!("{tenant}/view"), "--key", "upgraded"]), ["upgraded"]);
}

/// Commits `line_count` lines through the named stream of `tenant`, which skips those that it has counted.
fn commit_stream_lines(node: &Node, tenant: &str, line_count: usize) {
    let table = format!("{tenant}/streamed");
    let format_line = |index: usize| {
        format!(
            "{}\n",
            json!({"writes": [{"table": table, "key": index.to_string(), "value": ""}]})
        )
    };
    let input = String::from_iter((0..line_count).map(format_line));
    let arguments = ["commit", "--stream", &format!("{tenant}/stream")];
    node.run_with_input(&arguments, &input).expect_success();
}

/// Uses the features of cluster version 6 that store something, in the tenant `{prefix}-6`.
/// Returns the values to expect.
fn use_version_6_features(node: &Node, prefix: &str) -> Value {
    let tenant = format!("{prefix}-6");
    let [left, right, former, streamed] =
        ["left", "right", "former", "streamed"].map(|name| format!("{tenant}/{name}"));
    node.run_line(&format!("collection create {left} {right} {former} {streamed}"));
    node.commit_rows(&[&left], "was-left");
    node.commit_rows(&[&right], "was-right");
    node.commit_rows(&[&former], "saved");
    let savepoint = format!("savepoint create {tenant}/savepoint {former} --ttl 24h");
    let since = node.run_line(&savepoint)[0]["since"].take();
    let timestamp_before_swap = node.commit_rows(&[&former], "later");
    node.run_line(&format!("view create {tenant}/view --cluster compute --op sum --input {left}"));
    node.run_line(&format!("view replace {tenant}/view --op union --input {left} --input {right}"));
    node.run(&["collection", "swap", &left, &right]);
    node.run(&["collection", "rename", &former, &format!("{tenant}/renamed")]);
    commit_stream_lines(node, &tenant, 2);
    node.run_line(&format!("collection create {prefix}-erased/table"));
    node.commit_rows(&[&format!("{prefix}-erased/table")], "erased");
    node.run_line(&format!("tenant drop {prefix}-erased --wait"));
    node.run(&["config", "set", "rebuild-delay", "1h"]);
    check_version_6_contents(node, &tenant);
    json!({"since": since, "timestamp_before_swap": timestamp_before_swap})
}

fn check_version_6_contents(node: &Node, tenant: &str) {
    let read_keys = |name| node.read_keys(&[&format!("{tenant}/{name}")]);
    assert_eq!(read_keys("left"), ["was-right"], "{tenant}");
    assert_eq!(read_keys("right"), ["was-left"], "{tenant}");
    assert_eq!(read_keys("view"), ["was-left", "was-right"], "{tenant}");
    assert_eq!(read_keys("renamed"), ["later", "saved"], "{tenant}");
    assert_eq!(read_keys("streamed"), ["0", "1"], "{tenant}");
}

fn check_version_6_features(node: &Node, prefix: &str, expected: &Value, directory: &Path) {
    let tenant = format!("{prefix}-6");
    check_version_6_contents(node, &tenant);
    let since = expected["since"].to_string();
    assert_eq!(node.read_keys(&[&format!("{tenant}/renamed"), "--at", &since]), ["saved"]);
    assert_eq!(node.run(&["config", "get", "rebuild-delay"])["value"], "1h");

    let restore = |backup: &str, copy: &str, options: &[&str]| {
        let path = directory.join(backup);
        let arguments = ["restore", path.to_str().unwrap(), "--tenant", &tenant, "--as", copy];
        node.run(&[&arguments, options].concat());
    };
    for backup in ["backup", "continuous"] {
        restore(backup, &format!("{tenant}-{backup}"), &[]);
        check_version_6_contents(node, &format!("{tenant}-{backup}"));
    }
    let (earlier, at) =
        (format!("{tenant}-earlier"), expected["timestamp_before_swap"].to_string());
    restore("continuous", &earlier, &["--at", &at]);
    assert_eq!(node.read_keys(&[&format!("{earlier}/left")]), ["was-left"]);
    assert_eq!(node.read_keys(&[&format!("{earlier}/former")]), ["later", "saved"]);

    commit_stream_lines(node, &tenant, 3);
    let rows = node.run(&["read", &format!("{tenant}/streamed")])["rows"].take();
    let counts = Vec::from_iter(rows.as_array().unwrap().iter().map(|row| row["count"].clone()));
    assert_eq!(counts, [1, 1, 1], "{rows}");
}

/// Waits until the authority, the catalog and partitions 2 and 3 have all checkpointed after now.
fn wait_for_checkpoints(node: &Node, directory: &Path) {
    let read_manifest = |group| std::fs::read(directory.join(format!("group-{group}.manifest")));
    let previous = [0, 1, 2, 3].map(|group| read_manifest(group).ok());
    let has_checkpoint = |group: usize| read_manifest(group).ok() != previous[group];
    node.commit_rows(&["checkpointed/table", "checkpointed/moved"], "first");
    let retract = |name| json!({"table": name, "key": "first", "value": "2", "diff": -1});
    let writes = ["checkpointed/table", "checkpointed/moved"].map(retract);
    node.run_with_input(&["commit"], &json!({"writes": writes}).to_string()).expect_success();
    let names: Vec<_> = (0..100).map(|index| format!("padding/{index:x>200}")).collect();
    while !has_checkpoint(0) || !has_checkpoint(1) {
        node.run_line(&format!("collection create {}", names.join(" ")));
        node.run_line(&format!("collection drop {}", names.join(" ")));
        for index in 0..20 {
            node.run(&["elect", &format!("{index:x>200}"), "--lease", "500ms"]);
        }
    }
    wait_until("the idle flushes", || has_checkpoint(2) && has_checkpoint(3));
}

#[test]
#[ignore = "writes an archive into the repository"]
fn create_archive() {
    let executable = std::env::var("RELEASE_EXECUTABLE").unwrap_or(EXECUTABLE.into());
    let version = Command::new(&executable).arg("--version").output().unwrap().stdout;
    let version = str::from_utf8(&version).unwrap().split_whitespace().nth(1).unwrap();
    let archive = get_archive_directory().join(format!("{version}.tar.gz"));
    assert!(!archive.exists(), "{} exists", archive.display());
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name| directory.path().join(name).to_str().unwrap().to_owned();
    let node = Node::start(&executable, directory.path());
    node.run(&["init"]);
    let services = node.start_services();
    node.run(&["collection", "create", "acme/orders", "--retention", "1000years"]);
    node.run(&["collection", "create", "acme/events", "--kind", "source"]);
    node.run(&["tenant", "set-quota", "acme", "--storage", "1GB"]);
    node.commit_row("flushed", 1);
    let history_timestamp = node.commit_row("retracted", 1);
    node.commit_row("retracted", -1);
    let rows = (0..2000).map(|key| format!("{}\n", json!({"key": key.to_string(), "value": "v"})));
    std::fs::write(get_path("rows"), rows.collect::<String>()).unwrap();
    let checksum = node.run(&["import", "acme/large", &get_path("rows")])["checksum"].take();
    let continuous_backup =
        Running::spawn(node.create_command(&["backup", &get_path("continuous"), "--continuous"]));
    continuous_backup.read_line();
    let checkpointed_6 = use_version_6_features(&node, FEATURE_TENANTS[0]);
    let (checkpointed, first_hold) = use_features(&node, FEATURE_TENANTS[0]);
    wait_for_checkpoints(&node, &directory.path().join("node/data"));
    let logged_6 = use_version_6_features(&node, FEATURE_TENANTS[1]);
    let (logged, second_hold) = use_features(&node, FEATURE_TENANTS[1]);
    let epoch = node.run(&["elect", "controller/c1", "--lease", "1s"])["epoch"].take();
    let last_timestamp = node.commit_row("logged", 1);
    node.run(&["backup", &get_path("backup")]);
    while continuous_backup.read_line()["upper"].as_u64() <= Some(last_timestamp) {}
    drop((continuous_backup, node, services, first_hold, second_hold));

    let expected = json!({
        "history_timestamp": history_timestamp,
        "last_timestamp": last_timestamp,
        "checksum": checksum,
        "epoch": epoch,
        "features": {"checkpointed": checkpointed, "logged": logged},
        "version_6_features": {"checkpointed": checkpointed_6, "logged": logged_6},
    });
    std::fs::write(get_path("expected.json"), expected.to_string()).unwrap();
    std::fs::create_dir_all(get_archive_directory()).unwrap();
    run_tar("-czf", &archive, directory.path(), &["node", "backup", "continuous", "expected.json"]);
}

fn check_archive(archive: &Path) {
    let directory = tempfile::tempdir().unwrap();
    run_tar("-xzf", archive, directory.path(), &[]);
    let expected = std::fs::read(directory.path().join("expected.json")).unwrap();
    let expected: Value = serde_json::from_slice(&expected).unwrap();
    let node = Node::start(EXECUTABLE, directory.path());
    // The archives of 0.1.0 and 0.2.0 have no such tenants.
    let features = expected["features"].as_object().cloned().unwrap_or_default();
    features.iter().for_each(|(tenant, expected)| check_holds(&node, tenant, expected));
    let services = node.start_services();

    assert_eq!(node.read_keys(&["acme/orders"]), ["flushed", "logged"]);
    let identity = std::fs::read_to_string(directory.path().join("node/identity")).unwrap();
    assert!(identity.starts_with("jovial 6 "), "an earlier release would open the directory");
    let history_timestamp = expected["history_timestamp"].to_string();
    let history = node.read_keys(&["acme/orders", "--at", &history_timestamp]);
    assert_eq!(history, ["flushed", "retracted"]);
    assert_eq!(node.run(&["checksum", "acme/large"])["checksum"], expected["checksum"]);
    assert_eq!(node.run(&["collection", "show", "acme/events"])["kind"], "source");
    // Releases before 0.5.0 stored nothing for a commit that retracted and inserted one row, so their
    // writes conflict with every key.
    let is_legacy = archive.file_name().unwrap().to_str().unwrap() < "0.5.0";
    let key = if is_legacy { "flushed" } else { "retracted" };
    let commit_if_unchanged = |read_timestamp: &Value| {
        let conditional = json!({
            "writes": [{"table": "acme/orders", "key": "conditional", "value": ""}],
            "preconditions": [{"table": "acme/orders", "key": key, "read_timestamp": read_timestamp}],
        });
        node.run_with_input(&["commit"], &conditional.to_string())
    };
    commit_if_unchanged(&expected["history_timestamp"]).expect_error("conflict");
    assert!(Some(node.commit_row("new", 1)) > expected["last_timestamp"].as_u64());
    commit_if_unchanged(&expected["history_timestamp"]).expect_error("conflict");
    commit_if_unchanged(&expected["last_timestamp"]).expect_success();
    let epoch = node.run(&["elect", "controller/c1"])["epoch"].as_u64();
    assert!(epoch > expected["epoch"].as_u64());

    let backup = directory.path().join("backup");
    node.run(&["restore", backup.to_str().unwrap(), "--tenant", "acme", "--as", "copy"]);
    assert_eq!(node.read_keys(&["copy/orders"]), ["flushed", "logged"]);
    assert_eq!(node.run(&["checksum", "copy/large"])["checksum"], expected["checksum"]);
    for (tenant, expected) in &features {
        check_features(&node, tenant, expected, backup.to_str().unwrap());
    }

    for (prefix, expected) in expected["version_6_features"].as_object().into_iter().flatten() {
        check_version_6_features(&node, prefix, expected, directory.path());
    }

    node.run(&["config", "set", "balancer", "off"]);
    assert_eq!(node.run(&["upgrade", "status"])["cluster_version"], ClusterVersion::OLDEST.0);
    // A process of the previous version is an obstacle until its archived lease expires.
    if archive.file_name().unwrap().to_str().unwrap() >= "0.6.0" {
        wait_until("no obstacle", || node.run(&["upgrade", "status"])["obstacles"] == json!([]));
    }
    assert_eq!(node.run(&["upgrade", "finalize"])["cluster_version"], ClusterVersion::LATEST.0);
    node.commit_row("finalized", 1);
    drop((services, node));
    let node = Node::start(EXECUTABLE, directory.path());
    assert_eq!(
        node.read_keys(&["acme/orders", "--to", "g"]),
        ["conditional", "finalized", "flushed"]
    );
    assert_eq!(node.run(&["checksum", "acme/large"])["checksum"], expected["checksum"]);
    assert_eq!(node.run(&["config", "get", "balancer"])["value"], "off");
}

#[test]
fn read_the_data_directory_and_the_backup_of_every_release() {
    let archives: Vec<_> = get_archive_directory().read_dir().unwrap().collect();
    assert!(!archives.is_empty());
    std::thread::scope(|scope| {
        for archive in archives.into_iter().map(|archive| archive.unwrap().path()) {
            let thread = std::thread::Builder::new().name(archive.display().to_string());
            thread.spawn_scoped(scope, move || check_archive(&archive)).unwrap();
        }
    });
}

/// Needs the binary of `.ci/build-previous`.
#[test]
fn refuse_to_join_an_unfinalized_cluster_of_the_previous_release() {
    let previous = std::env::var("JOVIAL_PREVIOUS_EXECUTABLE").ok().filter(|it| !it.is_empty());
    let Some(previous) = previous else { return };
    let directory = tempfile::tempdir().unwrap();
    run_tar("-xzf", &get_archive_directory().join("0.5.0.tar.gz"), directory.path(), &[]);
    let mut node = Node::start(&previous, directory.path());
    node.run(&["ready", ADDRESS]);
    node.executable = EXECUTABLE.into();
    assert_eq!(node.run(&["upgrade", "status"])["cluster_version"], 5);

    let (port, blank_directory) = (ReservedPort::new().unwrap(), tempfile::tempdir().unwrap());
    let (address, path) = (port.get_address(), blank_directory.path().to_str().unwrap());
    let arguments = [
        "store",
        "--listen",
        &address,
        "--join",
        ADDRESS,
        "--data-dir",
        path,
        "--marker-dir",
        path,
    ];
    let finished = node.run_with_input(&arguments, "");
    assert!(!finished.0.status.success());
    assert!(
        finished.get_stderr().contains("`jovial upgrade finalize` with that release"),
        "{}",
        finished.get_stderr()
    );
    assert_eq!(node.run(&["upgrade", "finalize"])["cluster_version"], 6);
}
