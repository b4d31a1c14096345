//! A rolling upgrade from the binary in `JOVIAL_PREVIOUS_EXECUTABLE` to this one, under load.
//!
//! `.ci/build-previous` builds that binary. If the variable is missing or empty, both are the same
//! binary, and only the restarts are tested.

use std::process::Command;
use std::time::Instant;

use jovial_cluster::Signal;
use jovial_net::Role;
use jovial_types::ClusterVersion;
use serde_json::{Value, json};

use crate::common::{
    EXECUTABLE, Finished, Running, TIMEOUT, TestCluster, call_session, run_command,
};
use crate::load::Load;
use crate::store::*;

const NODE_COUNT: usize = 3;
/// A row of this size crosses the links between nodes in chunks.
const LARGE_VALUE_BYTES: usize = 256 << 10;

struct Upgrade {
    store: Store,
    load: Load,
    previous_executable: String,
    relay_address: String,
    session_address: String,
    /// The rows that the view must have.
    row_count: usize,
}

impl Upgrade {
    /// Starts nodes, a relay, a session, a controller and a worker with the previous binary.
    async fn start() -> Self {
        let variable = std::env::var("JOVIAL_PREVIOUS_EXECUTABLE").ok();
        let previous_executable = variable.filter(|it| !it.is_empty()).unwrap_or(EXECUTABLE.into());
        let mut cluster = TestCluster::start_with(NODE_COUNT, |options| {
            options.executable = (&previous_executable).into();
            // The least memory makes checkpoints, and so snapshots, frequent.
            options.store_arguments = vec!["--memory-limit=64MiB".into()];
        });
        let [relay_address, session_address] =
            [(); 2].map(|()| cluster.allocate_address().unwrap());
        for arguments in [
            &["relay", "--listen", &relay_address][..],
            &["session", "--listen", &session_address],
            &["controller", "--cluster", "compute"],
            &["worker", "--cluster", "compute", "--relay", &relay_address],
        ] {
            let (name, arguments) = (arguments[0], arguments.iter().map(|it| it.to_string()));
            cluster.spawn_service(name, &Role::Operator, None, arguments.collect()).unwrap();
        }
        cluster.run(&["collection", "create", "acme/table", "acme/moved", "acme/large"]);
        cluster.run(&[
            "view",
            "create",
            "acme/view",
            "--cluster=compute",
            "--op=sum",
            "--input=acme/table",
        ]);
        let store = Store::new(cluster, Default::default()).await;
        Self {
            load: Load::start(&store).await,
            store,
            previous_executable,
            relay_address,
            session_address,
            row_count: 0,
        }
    }

    fn create_command(&self, executable: &str, arguments: &[&str]) -> Command {
        let mut command = Command::new(executable);
        let addresses = self.store.cluster.addresses().join(",");
        command.args(arguments).args(["--json", "--timeout=60s", "--store", &addresses]);
        command
    }

    fn run_command(&self, executable: &str, arguments: &[&str]) -> Finished {
        run_command(self.create_command(executable, arguments), "")
    }

    /// Commits a row through the relay with each of `executables`, and reads it from the view.
    async fn check_clients(&mut self, executables: &[&str]) {
        for executable in executables {
            let key = self.row_count.to_string();
            let writes = ["acme/table", "acme/moved"]
                .map(|it| json!({"table": it, "key": key, "value": "1"}));
            let commit =
                self.create_command(executable, &["commit", "--relay", &self.relay_address]);
            run_command(commit, json!({"writes": writes}).to_string()).expect_success();
            self.row_count += 1;
            for name in ["acme/view", "acme/moved"] {
                let snapshot =
                    self.run_command(executable, &["read", name]).expect_success().remove(0);
                assert_eq!(snapshot["rows"].as_array().unwrap().len(), self.row_count, "{name}");
            }
        }
        self.check_session();
        self.load.wait_for_progress().await;
    }

    /// Replaces a large row through the session, and reads it back.
    fn check_session(&self) {
        let value = format!("{}{}", self.row_count, "x".repeat(LARGE_VALUE_BYTES));
        let write = json!({"table": "acme/large", "key": "k", "value": value, "op": "upsert"});
        call_session(&self.session_address, "commit", &json!({"writes": [write]}));
        let snapshot = self.run_command(EXECUTABLE, &["read", "acme/large"]).expect_success();
        assert!(snapshot[0]["rows"][0]["value"] == value, "the large row is outdated");
    }

    /// Requires that no node has stored a value of the latest version.
    fn check_stored_versions(&self) {
        for node in &self.store.cluster.nodes {
            let log = std::fs::read_to_string(&node.spec.log).unwrap();
            assert_eq!(
                log.lines().find(|line| line.contains("ahead of the cluster version")),
                None
            );
        }
    }

    /// Requires that a setting and a backup work before the finalization.
    fn check_operator_commands(&self) {
        self.run_command(EXECUTABLE, &["config", "set", "rebuild-delay", "1h"]).expect_success();
        let directory = tempfile::tempdir().unwrap();
        self.run_command(EXECUTABLE, &["backup", directory.path().to_str().unwrap()])
            .expect_success();
    }

    async fn check_both_clients(&mut self) {
        self.check_clients(&[&self.previous_executable.clone(), EXECUTABLE]).await;
    }

    async fn replace_node(&mut self, index: usize, executable: &str, signal: Signal) {
        let address = &self.store.cluster.addresses()[index];
        self.run_command(executable, &["node", "safe-to-stop", "--wait", address]).expect_success();
        replace_process(&mut self.store.cluster.nodes[index], executable, signal);
        self.store.wait_until_ready();
        self.check_both_clients().await;
    }

    async fn replace_services(&mut self, executable: &str) {
        for index in 0..self.store.cluster.services.len() {
            replace_process(&mut self.store.cluster.services[index], executable, Signal::SIGTERM);
            self.check_both_clients().await;
        }
        self.store.cluster.services.iter_mut().for_each(|it| it.ensure_running().unwrap());
    }

    fn move_collection(&self) {
        let origin = self.store.cluster.run(&["collection", "show", "acme/moved"]).remove(0);
        let destination = if origin["partition"] == 2 { "3" } else { "2" };
        self.store.cluster.run(&["collection", "move", "acme/moved", "--to", destination]);
    }

    fn get_status(&self) -> Value {
        self.store.cluster.run(&["upgrade", "status"]).remove(0)
    }

    /// Requires that the finalization is refused, for a reason that contains `expected`.
    fn expect_refusal(&self, expected: &str) {
        let message =
            self.run_command(EXECUTABLE, &["upgrade", "finalize"]).expect_error("conflict");
        assert!(message.contains(expected), "expected={expected:?}, message={message:?}");
    }
}

fn replace_process(process: &mut jovial_cluster::Process, executable: &str, signal: Signal) {
    process.send_signal(signal);
    let status = process.wait_for_exit(Instant::now() + TIMEOUT).expect("the process exits");
    assert!(
        status.success() || signal == Signal::SIGKILL,
        "{} ended with {status}",
        process.spec.name
    );
    process.spec.argv[0] = executable.into();
    process.restart().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn roll_forward_and_back_and_finalize() {
    let mut upgrade = Upgrade::start().await;
    let previous = upgrade.previous_executable.clone();
    let initial_version = upgrade.get_status()["cluster_version"].take();
    let is_new_version = initial_version != ClusterVersion::LATEST.0;
    assert_eq!(is_new_version, previous != EXECUTABLE, "cluster_version={initial_version}");

    for index in 0..NODE_COUNT {
        upgrade.replace_node(index, EXECUTABLE, Signal::SIGTERM).await;
        upgrade.move_collection();
        upgrade.check_operator_commands();
        if is_new_version {
            let error = upgrade.store.client.list_dropped_entries().await.unwrap_err();
            assert!(error.message.contains("jovial upgrade finalize"), "{error}");
        }
    }
    if is_new_version {
        upgrade.expect_refusal(&format!("pid {} ", upgrade.store.cluster.services[0].pid()));
    }
    upgrade.replace_services(EXECUTABLE).await;

    // The second node goes back with an empty disk, and so receives the data of both binaries.
    upgrade.replace_node(0, &previous, Signal::SIGKILL).await;
    upgrade.store.cluster.nodes[1].kill();
    std::fs::remove_dir_all(upgrade.store.cluster.get_data_directory(1)).unwrap();
    replace_process(&mut upgrade.store.cluster.nodes[1], &previous, Signal::SIGKILL);
    upgrade.store.wait_until_ready();
    upgrade.replace_node(2, &previous, Signal::SIGTERM).await;
    upgrade.replace_services(&previous).await;

    upgrade.replace_services(EXECUTABLE).await;
    for (index, signal) in
        [Signal::SIGTERM, Signal::SIGKILL, Signal::SIGTERM].into_iter().enumerate()
    {
        if is_new_version && index > 0 {
            upgrade.expect_refusal(&format!(
                "at {} runs release",
                upgrade.store.cluster.addresses()[index]
            ));
        }
        upgrade.replace_node(index, EXECUTABLE, signal).await;
    }
    if is_new_version {
        check_last_obstacles(&mut upgrade).await;
    }
    assert_eq!(upgrade.get_status()["cluster_version"], initial_version);
    upgrade.check_stored_versions();
    upgrade.store.cluster.run(&["upgrade", "finalize"]);
    upgrade.store.client.list_dropped_entries().await.unwrap();

    let status = upgrade.get_status();
    assert_eq!(status["cluster_version"], ClusterVersion::LATEST.0);
    let processes = status["processes"].as_array().unwrap();
    assert!(processes.iter().all(|it| it["version"] == env!("CARGO_PKG_VERSION")), "{status}");
    for process in upgrade.store.cluster.services.iter().map(|it| format!("pid {} ", it.pid())) {
        assert!(status.to_string().contains(&process), "process={process:?}, status={status}");
    }
    if is_new_version {
        let message =
            upgrade.run_command(&previous, &["read", "acme/table"]).expect_error("invalid");
        assert!(message.contains("upgrade this process too"), "{message}");
        let node = &mut upgrade.store.cluster.nodes[0];
        replace_process(node, &previous, Signal::SIGTERM);
        assert!(!node.wait_for_exit(Instant::now() + TIMEOUT).unwrap().success());
        assert!(node.read_log_tail().contains("unsupported format version"));
        node.spec.argv[0] = EXECUTABLE.into();
    }
    upgrade.move_collection();
    upgrade.store.restart_all();
    upgrade.check_clients(&[EXECUTABLE]).await;
    upgrade.load.finish().await;
}

/// A paused client of the previous binary prevents the finalization, and so does a stopped node.
async fn check_last_obstacles(upgrade: &mut Upgrade) {
    let arguments = ["hold", "acquire", "acme/table"];
    let mut holder =
        Running::spawn(upgrade.create_command(&upgrade.previous_executable, &arguments));
    holder.read_line();
    holder.send_signal(Signal::SIGSTOP);
    upgrade.expect_refusal("(lease ");
    holder.send_signal(Signal::SIGCONT);
    holder.send_signal(Signal::SIGTERM);
    holder.wait_for_exit();

    let address = upgrade.store.cluster.addresses()[0].clone();
    upgrade.store.cluster.run(&["node", "safe-to-stop", "--wait", &address]);
    upgrade.store.cluster.nodes[0].kill();
    upgrade.expect_refusal(&format!("at {address} does not answer"));
    upgrade.store.restart_node(0);
    wait_until("no obstacle", async || upgrade.get_status()["obstacles"] == json!([])).await;
}
