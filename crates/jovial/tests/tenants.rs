//! Dropping tenants on real processes. The tests search the data directories for the rows.

mod common;

use std::path::{Path, PathBuf};

use common::{TestCluster, run_command, wait_until};
use jovial_cluster::Signal;
use jovial_types::{Row, Rows};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

const SECRET: &str = "secret-of-acme";
const TABLE: &str = "acme/orders";
const KEPT_TABLE: &str = "other/orders";

fn find_files_with_secret(path: &Path) -> Vec<PathBuf> {
    if let Ok(entries) = std::fs::read_dir(path) {
        return entries.flatten().flat_map(|entry| find_files_with_secret(&entry.path())).collect();
    }
    // A file may be deleted meanwhile. The conversion keeps ASCII, and its search is fast in a debug build.
    let contents = std::fs::read(path).unwrap_or_default();
    Vec::from_iter(String::from_utf8_lossy(&contents).contains(SECRET).then(|| path.to_owned()))
}

fn list_secret_files(cluster: &TestCluster, node_index: usize) -> Vec<PathBuf> {
    find_files_with_secret(cluster.get_data_directory(node_index))
}

#[track_caller]
fn assert_erased(cluster: &TestCluster, node_indexes: impl IntoIterator<Item = usize>) {
    for index in node_indexes {
        assert_eq!(list_secret_files(cluster, index), [] as [PathBuf; 0]);
    }
}

fn commit_rows(
    cluster: &TestCluster,
    arguments: &[&str],
    table: &str,
    text: &str,
    row_count: usize,
) {
    let build_row =
        |index| json!({"table": table, "key": format!("{text}-{index}"), "value": text});
    let line = json!({"writes": Vec::from_iter((0..row_count).map(build_row))});
    cluster.run_with_input(&[&["commit"], arguments].concat(), line.to_string()).expect_success();
}

/// Creates two tenants' tables in one partition. `TABLE` is too small for its drop to cause a merge.
fn create_tables(cluster: &TestCluster) {
    cluster.run(&["collection", "create", TABLE, KEPT_TABLE]);
    let partition = cluster.run(&["collection", "show", TABLE])[0]["partition"].to_string();
    cluster.run(&["collection", "move", KEPT_TABLE, "--to", &partition]);
    commit_rows(cluster, &[], KEPT_TABLE, "a-row-that-stays", 5000);
    commit_rows(cluster, &[], TABLE, SECRET, 20);
}

fn wait_for_flush(cluster: &TestCluster, node_index: usize) {
    wait_until("a batch file with the rows", || {
        !find_files_with_secret(&cluster.get_data_directory(node_index).join("data")).is_empty()
    });
}

fn list_names(cluster: &TestCluster, arguments: &[&str]) -> Vec<Value> {
    cluster.run(arguments).iter().map(|line| line["name"].clone()).collect()
}

fn has_event(cluster: &TestCluster, text: &str) -> bool {
    cluster.run(&["events"]).iter().any(|event| event["message"].as_str().unwrap().contains(text))
}

#[test]
fn erase_everything_of_a_tenant_and_create_it_again() {
    let mut cluster = TestCluster::start(3);
    for role in ["controller", "worker"] {
        let arguments = vec![role.into(), "--cluster=c1".into()];
        cluster.spawn_service(role, &jovial_net::Role::Local, None, arguments).unwrap();
    }
    create_tables(&cluster);
    cluster.run(&["collection", "create", "acme/moved", "acme/dropped"]);
    commit_rows(&cluster, &["--stream", "acme/loader"], "acme/moved", SECRET, 20);
    commit_rows(&cluster, &[], "acme/dropped", SECRET, 20);
    cluster.run(&["collection", "set-metadata", TABLE, SECRET]);
    cluster.run(&[
        "view",
        "create",
        "acme/copy",
        "--cluster=c1",
        "--op=union",
        "--input",
        TABLE,
        "acme/moved",
    ]);
    assert_eq!(cluster.read_keys("acme/copy").len(), 20);
    cluster.run(&["savepoint", "create", "acme/own", TABLE, "acme/dropped", "--ttl", "1h"]);
    cluster.run(&["savepoint", "create", "shared", TABLE, KEPT_TABLE, "--ttl", "1h"]);
    cluster.run(&["collection", "drop", "acme/dropped"]);
    wait_for_flush(&cluster, 0);
    cluster.run(&["collection", "move", "acme/moved", "--to", "9"]);
    commit_rows(&cluster, &[], TABLE, SECRET, 300);
    cluster.run(&["tenant", "set-quota", "acme", "--storage", "1B", "--write-rate", "1KiB"]);

    let record = cluster.run(&["tenant", "drop", "acme", "--wait"]).remove(0);
    assert_erased(&cluster, 0..3);
    assert_eq!((&record["erased"], &record["unerased_nodes"]), (&json!(true), &json!([])));
    assert_eq!(list_names(&cluster, &["tenant", "list"]), ["other", "system"]);
    assert!(cluster.read_keys("system/views").is_empty());
    assert_eq!(list_names(&cluster, &["savepoint", "list"]), ["shared"]);
    assert_eq!(
        cluster.run(&["savepoint", "advance", "shared"])[0]["collections"],
        json!([KEPT_TABLE])
    );
    cluster.run_with_input(&["tenant", "drop", "acme"], "").expect_error("not_found");
    cluster.run_with_input(&["tenant", "drop", "system"], "").expect_error("invalid");

    cluster.run(&["collection", "create", TABLE]);
    commit_rows(&cluster, &["--stream", "acme/loader"], TABLE, "new", 1);
    assert_eq!(cluster.run(&["tenant", "show", "acme"])[0]["quota"]["storage_bytes"], Value::Null);
    cluster.nodes.iter_mut().for_each(|node| node.restart().unwrap());
    cluster.wait_until_ready().unwrap();
    assert_eq!(cluster.read_keys(TABLE), ["new-0"]);
    assert_eq!(cluster.read_keys(KEPT_TABLE).len(), 5000);
    assert_erased(&cluster, 0..3);
}

#[test]
fn wait_for_a_hold_through_a_failover_and_refuse_the_name_meanwhile() {
    let mut cluster = TestCluster::start(3);
    create_tables(&cluster);
    let backup = cluster.directory().join("backup");
    cluster.run(&["backup", backup.to_str().unwrap()]);
    let mut hold = cluster.spawn(&["hold", "acquire", TABLE]);
    hold.read_line();
    let record = cluster.run(&["tenant", "drop", "acme"]).remove(0);
    assert_eq!(
        (&record["erased"], &record["holds"][0]["collection"]),
        (&json!(false), &json!(TABLE))
    );
    assert_eq!(cluster.run(&["tenant", "show", "acme"])[0]["state"], "dropping");
    for arguments in [
        &["collection", "create", "acme/new"][..],
        &["tenant", "set-quota", "acme", "--storage", "1GiB"],
        &["restore", backup.to_str().unwrap(), "--tenant", "acme"],
    ] {
        cluster.run_with_input(arguments, "").expect_error("conflict");
    }

    let waiting = cluster.spawn(&["tenant", "drop", "acme", "--wait"]);
    hold.send_signal(Signal::SIGTERM);
    hold.wait_for_exit();
    let get_state = || cluster.run(&["tenant", "list"])[0]["state"].clone();
    wait_until("the erasure to begin", || get_state() != "dropping");
    cluster.nodes.iter_mut().for_each(|node| node.restart().unwrap());
    let record = waiting.read_line();
    let is_unerased =
        |index: &usize| record["unerased_nodes"].as_array().unwrap().contains(&json!(index + 1));
    assert_erased(&cluster, (0..3).filter(|index| !is_unerased(index)));
    assert_eq!(cluster.read_keys(KEPT_TABLE).len(), 5000);
}

#[test]
fn erase_a_node_that_was_down_when_it_is_back() {
    let mut cluster = TestCluster::start(3);
    create_tables(&cluster);
    wait_for_flush(&cluster, 2);
    cluster.nodes[2].kill();
    commit_rows(&cluster, &[], TABLE, SECRET, 20);
    let record = cluster.run(&["tenant", "drop", "acme", "--wait"]).remove(0);
    assert_erased(&cluster, 0..2);
    assert_eq!(record["unerased_nodes"], json!([3]));
    let needs_attention = |cluster: &TestCluster| {
        let status = cluster.run_with_input(&["status"], "").get_lines().remove(0);
        status["attention"].to_string().contains("node 3 missed the erasure")
    };
    assert!(needs_attention(&cluster));

    cluster.nodes[2].restart().unwrap();
    wait_until("the late erasure", || has_event(&cluster, "node 3 has erased"));
    assert_erased(&cluster, 0..3);
    assert!(!needs_attention(&cluster));
    cluster.nodes[0].kill();
    assert_eq!(cluster.read_keys(KEPT_TABLE).len(), 5000);
}

#[test]
fn restore_an_erased_tenant_from_an_earlier_backup_only() {
    let cluster = TestCluster::start(1);
    create_tables(&cluster);
    let [earlier, later] = ["earlier", "later"].map(|name| cluster.directory().join(name));
    cluster.run(&["backup", earlier.to_str().unwrap()]);
    cluster.run(&["tenant", "drop", "acme", "--wait"]);
    cluster.run(&["backup", later.to_str().unwrap()]);
    assert!(
        !find_files_with_secret(&earlier).is_empty() && find_files_with_secret(&later).is_empty()
    );

    cluster.run(&["restore", earlier.to_str().unwrap(), "--tenant", "acme"]);
    assert_eq!(cluster.read_keys(TABLE).len(), 20);
    cluster.run(&["tenant", "drop", "acme", "--wait"]);
    assert_erased(&cluster, [0]);
}

#[test]
fn erase_a_tenant_beside_a_continuous_backup() {
    let cluster = TestCluster::start(1);
    create_tables(&cluster);
    let directory = cluster.directory().join("backup");
    let backup = cluster.spawn(&["backup", directory.to_str().unwrap(), "--continuous"]);
    backup.read_line();
    cluster.run(&["tenant", "drop", "acme", "--wait"]);
    assert_erased(&cluster, [0]);
    let timestamp = cluster.commit_row(KEPT_TABLE, "last", "");
    while backup.read_line()["upper"].as_u64().unwrap() <= timestamp {}

    let target = TestCluster::start(1);
    target.run(&["restore", directory.to_str().unwrap()]);
    assert_eq!(list_names(&target, &["tenant", "list"]), ["other", "system"]);
}

#[test]
fn let_a_tenant_see_only_itself_and_drop_nothing() {
    let cluster = TestCluster::start_with(1, |options| options.is_tls_enabled = true);
    cluster.run(&["collection", "create", TABLE, KEPT_TABLE]);
    let credential = cluster.issue_credential("shop", &"tenant:acme".parse().unwrap()).unwrap();
    let run_as_tenant = |arguments: &[&str]| {
        let mut command = cluster.create_command(arguments);
        command.env("JOVIAL_TLS_DIR", credential.as_ref().unwrap());
        run_command(command, "")
    };
    assert_eq!(run_as_tenant(&["tenant", "show", "acme"]).expect_success()[0]["state"], "active");
    run_as_tenant(&["tenant", "show", "other"]).expect_error("denied");
    for tenant in ["acme", "other"] {
        run_as_tenant(&["tenant", "drop", tenant, "--force"]).expect_error("denied");
    }
}

#[test]
fn count_usage_once_across_a_move_a_refusal_and_a_restart() {
    let mut cluster = TestCluster::start(3);
    cluster.run(&["collection", "create", TABLE, KEPT_TABLE]);
    let value = "v".repeat(1000);
    let row = Row { key: b"key", value: value.as_bytes(), diff: 1 };
    let row_bytes = Rows::from_iter([row]).byte_count() as u64;
    let wait_for_traffic = |cluster: &TestCluster, written_count: u64, read_count: u64| {
        let usage = common::wait_for("the usage", || {
            let usage = cluster.run(&["tenant", "show", "acme"]).remove(0);
            let has_bytes = |field: &str, count| usage[field].as_u64() >= Some(count * row_bytes);
            let is_complete =
                has_bytes("written_bytes", written_count) && has_bytes("read_bytes", read_count);
            (is_complete && has_bytes("stored_bytes", 1)).then_some(usage)
        });
        let expected = [written_count, read_count].map(|count| json!(count * row_bytes));
        assert_eq!([usage["written_bytes"].clone(), usage["read_bytes"].clone()], expected);
    };
    cluster.commit_row(TABLE, "key", &value);
    cluster.read_keys(TABLE);
    wait_for_traffic(&cluster, 1, 1);

    cluster.run(&["collection", "move", TABLE, "--to", "9"]);
    let timestamp = cluster.commit_row(TABLE, "key", &value) - 1;
    let unchanged = json!({"table": TABLE, "key": "key", "read_timestamp": timestamp});
    let line = json!({"writes": [{"table": TABLE, "key": "key", "value": value}], "preconditions": [unchanged]});
    cluster.run_with_input(&["commit"], line.to_string()).expect_error("conflict");

    wait_for_traffic(&cluster, 2, 1);

    cluster.nodes.iter_mut().for_each(|node| node.restart().unwrap());
    cluster.wait_until_ready().unwrap();
    wait_for_traffic(&cluster, 2, 1);
    assert_eq!(cluster.run(&["tenant", "show", "other"])[0]["written_bytes"], 0);
}

/// One tenant's tables, each with its live keys, and the bytes that it has written.
struct UsageModel {
    tables: [(&'static str, Vec<String>); 2],
    written_bytes: u64,
}

impl UsageModel {
    const VALUE_BYTES: usize = 1000;

    fn measure_rows(keys: &[String]) -> u64 {
        let value = &[b'v'; Self::VALUE_BYTES];
        let rows = keys.iter().map(|key| Row { key: key.as_bytes(), value, diff: 1 });
        Rows::from_iter(rows).byte_count() as u64
    }

    fn commit_keys(&mut self, cluster: &TestCluster, table: &str, keys: &[String], diff: i64) {
        let value = "v".repeat(Self::VALUE_BYTES);
        let build_row = |key| json!({"table": table, "key": key, "value": value, "diff": diff});
        let line = json!({"writes": Vec::from_iter(keys.iter().map(build_row))});
        cluster.run_with_input(&["commit"], line.to_string()).expect_success();
        self.written_bytes += Self::measure_rows(keys);
    }
}

#[test]
fn match_usage_model_under_moves_drops_and_crashes() {
    let seed = std::env::var("JOVIAL_USAGE_SEED").map_or(1, |seed| seed.parse().unwrap());
    let (mut cluster, mut random) = (TestCluster::start(3), ChaCha8Rng::seed_from_u64(seed));
    let tables = [(TABLE, Vec::new()), ("acme/scratch", Vec::new())];
    let mut model = UsageModel { tables, written_bytes: 0 };
    cluster.run(&["config", "set", "balancer", "off"]);
    cluster.run(&["collection", "create", TABLE, "acme/scratch", KEPT_TABLE]);
    let mut events =
        ["move", "move", "move", "drop", "drop", "delete", "delete", "crash", "crash all"];
    events.shuffle(&mut random);
    for (step, event) in events.into_iter().enumerate() {
        // Each event follows a write that no report has yet.
        let index = random.random_range(0..2);
        let table = model.tables[index].0;
        let keys = (0..random.random_range(2..100)).map(|row| format!("{step}-{row:02}"));
        let keys = Vec::from_iter(keys);
        model.commit_keys(&cluster, table, &keys, 1);
        model.tables[index].1.extend(keys);
        match event {
            "move" => {
                let partition = random.random_range(2..10).to_string();
                cluster.run(&["collection", "move", table, "--to", &partition]);
            }
            "drop" => {
                cluster.run(&["collection", "drop", table]);
                cluster.run(&["collection", "create", table]);
                model.tables[index].1.clear();
            }
            "delete" => {
                let keys = model.tables[index].1.split_off(1);
                model.commit_keys(&cluster, table, &keys, -1);
            }
            _ => {
                let node = random.random_range(0..3);
                let nodes =
                    &mut cluster.nodes[if event == "crash" { node..node + 1 } else { 0..3 }];
                nodes.iter_mut().for_each(|node| node.kill());
                nodes.iter_mut().for_each(|node| node.restart().unwrap());
                cluster.wait_until_ready().unwrap();
            }
        }
    }
    let stored_bytes: u64 = model.tables.iter().map(|it| UsageModel::measure_rows(&it.1)).sum();
    let usage = common::wait_for(&format!("the usage of the model with seed {seed}"), || {
        let usage = cluster.run(&["tenant", "show", "acme"]).remove(0);
        let is_reported = usage["written_bytes"].as_u64() >= Some(model.written_bytes);
        (is_reported && usage["stored_bytes"] == stored_bytes).then_some(usage)
    });
    let traffic = [&usage["written_bytes"], &usage["read_bytes"]];
    assert_eq!(traffic, [&json!(model.written_bytes), &json!(0)], "seed={seed}");
}
