//! The recorded states of views, and what the commands say about them.

mod common;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use common::{TIMEOUT, TestCluster, wait_for, wait_until};
use jovial_client::{Client, ClientConfig, Result, Rows, Timestamp};
use jovial_services::{
    CancellationToken, Dataflow, ProcessOptions, ViewDefinition, Workload, run_worker,
};
use serde_json::{Value, json};

fn create_view(cluster: &TestCluster, name: &str, op: &str, inputs: &[&str]) {
    let mut arguments = vec!["view", "create", name, "--cluster=c1", "--op", op];
    arguments.extend(inputs.iter().flat_map(|input| ["--input", input]));
    cluster.run(&arguments);
}

/// Returns the cause in `view list`, once the view `name` has `state`.
fn wait_for_state(cluster: &TestCluster, name: &str, state: &str) -> String {
    let is_expected = |view: &Value| view["name"] == name && view["state"] == state;
    let view = wait_for(state, || cluster.run(&["view", "list"]).into_iter().find(is_expected));
    view["cause"].as_str().unwrap_or_default().to_owned()
}

fn commit_value(cluster: &TestCluster, table: &str, value: &str, diff: i64) {
    let commit = json!({"writes": [{"table": table, "key": "key", "value": value, "diff": diff}]});
    cluster.run_with_input(&["commit"], commit.to_string()).expect_success();
}

#[test]
fn name_failed_view_and_its_cause_in_every_command() {
    let cluster = TestCluster::start(1);
    cluster.run(&["collection", "create", "a/left", "a/right"]);
    create_view(&cluster, "a/join", "join", &["a/left", "a/right"]);
    create_view(&cluster, "a/count", "count", &["a/join"]);
    create_view(&cluster, "a/copy", "union", &["a/count"]);
    assert_eq!(wait_for_state(&cluster, "a/join", "hydrating"), "cluster c1 has no live worker");
    let _controller = cluster.spawn(&["controller", "--cluster=c1"]);
    let mut worker = cluster.spawn(&["worker", "--cluster=c1"]);
    wait_for_state(&cluster, "a/copy", "current");

    let value = "v".repeat(600_000);
    ["a/left", "a/right"].iter().for_each(|table| commit_value(&cluster, table, &value, 1));
    let cause = "the output of the join is too large".to_owned();
    wait_until("the cause", || wait_for_state(&cluster, "a/join", "failed").starts_with(&cause));
    cluster.run_with_input(&["read", "a/copy"], "").expect_error("compacted");
    let inherited = format!("it depends on view a/join, which has failed: {cause}");
    let status = &cluster.run(&["status"])[0];
    for (name, expected) in [("a/join", &cause), ("a/count", &inherited), ("a/copy", &inherited)] {
        assert!(wait_for_state(&cluster, name, "failed").starts_with(expected));
        let explanation = &cluster.run(&["explain", name])[0];
        assert_eq!(explanation["is_upper_current"], false, "{explanation}");
        assert_eq!(explanation["view"]["state"], "failed", "{explanation}");
        assert!(explanation["view"]["cause"].to_string().contains(expected), "{explanation}");
        let problem = format!("failed view {name} has stopped, because {expected}");
        assert!(status["attention"].to_string().contains(&problem), "{status}");
    }

    commit_value(&cluster, "a/left", &value, -1);
    wait_for_state(&cluster, "a/copy", "current");
    assert_eq!(cluster.run(&["status"])[0]["unhealthy_views"], json!([]));

    worker.child.kill().unwrap();
    wait_for_state(&cluster, "a/copy", "hydrating");
    wait_until("the removal of its reports", || cluster.read_keys("system/replicas.c1").is_empty());
}

/// A union that panics on each row with the value `always`, and on the first with the value `once`.
#[derive(Clone, Default)]
struct PanickingUnion {
    has_panicked_once: Arc<AtomicBool>,
    updates: Vec<(Timestamp, Rows)>,
}

impl Workload for PanickingUnion {
    fn has_row_free_messages(&self) -> bool {
        true
    }

    fn validate_plan(&self, _: &str, _: usize) -> Result<()> {
        Ok(())
    }

    fn build_dataflow(&self, view: &ViewDefinition) -> Result<Box<dyn Dataflow>> {
        assert!(view.plan == "union", "unsupported plan");
        Ok(Box::new(self.clone()))
    }
}

impl Dataflow for PanickingUnion {
    fn insert_rows(&mut self, _: usize, timestamp: Timestamp, rows: &Rows) {
        for row in rows.iter() {
            let is_first = row.value == b"once" && !self.has_panicked_once.swap(true, Relaxed);
            assert!(row.value != b"always" && !is_first, "bad row: diff={}", row.diff);
        }
        self.updates.push((timestamp, rows.clone()));
    }

    fn advance_to(&mut self, upper: Timestamp) -> Vec<(Timestamp, Rows)> {
        self.updates.extract_if(.., |(timestamp, _)| *timestamp < upper).collect()
    }
}

#[test]
fn fail_view_only_while_its_dataflow_keeps_panicking() {
    let cluster = TestCluster::start(1);
    cluster.run(&["collection", "create", "a/input", "--retention=1h"]);
    create_view(&cluster, "a/view", "union", &["a/input"]);
    cluster.run(&["collection", "set-retention", "a/view", "1h"]);
    let timestamp = cluster.commit_row("a/input", "first", "once");
    create_view(&cluster, "a/unsupported", "count", &["a/input"]);
    let _controller = cluster.spawn(&["controller", "--cluster=c1"]);
    let mut config = ClientConfig::new(cluster.addresses());
    config.timeout = TIMEOUT;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    runtime.spawn(async move {
        let lease_duration = Duration::from_secs(10);
        let options = ProcessOptions { cluster: "c1".into(), name: "test".into(), lease_duration };
        let (client, workload) = (Client::connect(config).await?, PanickingUnion::default());
        run_worker(&client, &options, Arc::new(workload), &CancellationToken::new()).await
    });

    // One panic leaves no gap.
    let rows = &cluster.run(&["read", "a/view", "--at", &timestamp.to_string()])[0]["rows"];
    assert_eq!(rows[0]["value"], "once");
    let cause = wait_for_state(&cluster, "a/unsupported", "failed");
    assert_eq!(cause, "the dataflow panicked: unsupported plan");

    commit_value(&cluster, "a/input", "always", 1);
    cluster.run_with_input(&["read", "a/view"], "").expect_error("compacted");
    wait_until("the cause", || {
        wait_for_state(&cluster, "a/view", "failed") == "the dataflow panicked: bad row: diff=1"
    });
    commit_value(&cluster, "a/input", "always", -1);
    wait_for_state(&cluster, "a/view", "current");
    assert_eq!(cluster.read_keys("a/view"), ["first"]);
}
