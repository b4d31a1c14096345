//! The settings of a running cluster.

mod common;

use common::{TestCluster, wait_until};
use serde_json::{Value, json};

/// Returns the keys and values of the settings that are set.
fn list_settings(cluster: &TestCluster) -> Value {
    let lines = cluster.run(&["config", "list", "--timeout=60s"]);
    let lines = lines.iter().filter(|line| !line["value"].is_null());
    lines.map(|line| (line["key"].as_str().unwrap(), line["value"].clone())).collect()
}

fn read_log(cluster: &TestCluster, index: usize) -> String {
    std::fs::read_to_string(&cluster.nodes[index].spec.log).unwrap()
}

#[test]
fn keep_valid_settings_through_failures_and_a_forced_recovery() {
    let mut cluster = TestCluster::start(3);
    assert_eq!(list_settings(&cluster), json!({}));
    for (arguments, expected) in [
        (&["set", "speed", "1"][..], "expected one of balancer,"),
        (&["get", "speed"], "unknown setting"),
        (&["unset", "speed"], "unknown setting"),
        (&["set", "snapshot-rate", "0"], "at least 1MiB"),
        (&["set", "rebuild-delay", "-1s"], "from 2s"),
    ] {
        let finished = cluster.run_with_input(&[&["config"], arguments].concat(), "");
        let message = finished.expect_error("invalid");
        assert!(message.contains(expected), "{message}");
    }
    cluster.run(&["config", "set", "balancer", "off"]);
    cluster.run(&["config", "set", "snapshot-rate", "10MiB"]);
    cluster.run(&["config", "set", "rebuild-delay", "1h"]);
    cluster.run(&["config", "unset", "rebuild-delay"]);
    assert_eq!(cluster.run(&["config", "get", "snapshot-rate"])[0]["value"], "10MiB");
    let events = json!(cluster.run(&["events"])).to_string();
    assert!(
        events.contains("changed the setting rebuild-delay from 1h to its default"),
        "{events}"
    );

    let expected = json!({"balancer": "off", "snapshot-rate": "10MiB"});
    for index in 0..3 {
        cluster.nodes[index].kill();
        assert_eq!(list_settings(&cluster), expected);
        cluster.nodes[index].restart().unwrap();
        cluster.wait_until_ready().unwrap();
    }
    cluster.recover_from_first_node();
    assert_eq!(list_settings(&cluster), expected);
}

#[test]
fn override_the_options_of_running_and_restarted_nodes() {
    let mut cluster = TestCluster::start_with(4, |options| {
        options.store_arguments =
            ["--rebuild-delay=1h", "--snapshot-rate=1", "--log=error"].map(Into::into).into();
    });
    let count_adoptions = |cluster: &TestCluster, index| {
        read_log(cluster, index).matches("adopted the cluster's log setting").count()
    };
    cluster.run(&["config", "set", "log", "error,jovial_store::member=info"]);
    wait_until("the new filter", || (0..4).all(|index| count_adoptions(&cluster, index) == 1));
    cluster.nodes[1].restart().unwrap();
    wait_until("the filter after a restart", || count_adoptions(&cluster, 1) == 2);
    cluster.wait_until_ready().unwrap();

    cluster.run(&["config", "set", "snapshot-rate", "64MiB", "--timeout=60s"]);
    cluster.nodes[0].kill();
    cluster.run(&["config", "set", "rebuild-delay", "5s", "--timeout=60s"]);
    wait_until("the replicas to be rebuilt", || {
        let nodes = cluster.run(&["node", "list", "--timeout=60s"]);
        nodes[0]["liveness"] == "dead" && nodes[0]["replicas"] == 0
    });
}

#[test]
fn restore_settings_only_with_the_whole_store_into_a_new_cluster() {
    let (origin, directory) = (TestCluster::start(1), tempfile::tempdir().unwrap());
    let backup = directory.path().to_str().unwrap();
    origin.run(&["collection", "create", "acme/orders"]);
    origin.run(&["config", "set", "balancer", "off"]);
    origin.run(&["config", "set", "rebuild-delay", "1h"]);
    origin.run(&["backup", backup]);

    let destination = TestCluster::start(1);
    destination.run(&["config", "set", "rebuild-delay", "2h"]);
    destination.run(&["restore", backup]);
    assert_eq!(list_settings(&destination), json!({"balancer": "off", "rebuild-delay": "2h"}));
    destination.run(&["config", "unset", "balancer"]);
    destination.run(&["restore", backup]);
    assert_eq!(list_settings(&destination), json!({"rebuild-delay": "2h"}));

    let destination = TestCluster::start(1);
    destination.run(&["restore", backup, "--tenant", "acme"]);
    assert_eq!(list_settings(&destination), json!({}));
}

#[test]
fn restore_the_latest_settings_from_a_continuous_backup() {
    let (origin, directory) = (TestCluster::start(1), tempfile::tempdir().unwrap());
    let location = directory.path().to_str().unwrap();
    origin.run(&["collection", "create", "acme/orders"]);
    origin.run(&["config", "set", "balancer", "off"]);
    let backup = origin.spawn(&["backup", location, "--continuous"]);
    backup.read_line();
    origin.run(&["config", "unset", "balancer"]);
    origin.run(&["config", "set", "rebuild-delay", "1h"]);
    let timestamp = origin.commit_row("acme/orders", "a", "1");
    while backup.read_line()["upper"].as_u64().unwrap() <= timestamp {}
    drop(backup);

    let destination = TestCluster::start(1);
    destination.run(&["restore", location]);
    assert_eq!(list_settings(&destination), json!({"rebuild-delay": "1h"}));
}
