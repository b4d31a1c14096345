//! A real cluster for end-to-end tests, and ways to run the `jovial` command against it.

// Each test binary uses a different part of this module.
#![allow(dead_code)]

use std::io::{BufRead, BufReader, Write};
use std::ops::{Deref, DerefMut};
use std::path::Path;
use std::process::{Child, ChildStdin, Command, Output, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use jovial_cluster::{ClusterOptions, LocalCluster, Signal};
use serde_json::Value;
use tempfile::TempDir;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_jovial");
/// The bound on every wait. It is generous, because tests share a loaded machine.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// A [`LocalCluster`] in a temporary directory. If the test fails, it prints the processes' logs.
pub struct TestCluster {
    cluster: LocalCluster,
    _directory: TempDir,
}

impl TestCluster {
    /// Starts `node_count` plaintext nodes, and waits until they serve.
    pub fn start(node_count: usize) -> Self {
        Self::start_with(node_count, |_| {})
    }

    pub fn start_with(node_count: usize, configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let mut cluster = Self::prepare(node_count, configure);
        cluster.start_nodes(|_| Vec::new()).unwrap();
        cluster
    }

    /// Chooses the addresses, and starts no node.
    pub fn prepare(node_count: usize, configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut options = ClusterOptions::new(EXECUTABLE, directory.path());
        configure(&mut options);
        Self { cluster: LocalCluster::prepare(options, node_count).unwrap(), _directory: directory }
    }

    /// Returns `jovial ARGUMENTS --json` with the cluster's addresses and the operator's credential.
    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = create_command(arguments);
        command.env("JOVIAL_STORE", self.addresses().join(","));
        command
            .envs(self.admin().security.directory().map(|directory| ("JOVIAL_TLS_DIR", directory)));
        command
    }

    /// Runs a command that must succeed, and returns its JSON lines.
    #[track_caller]
    pub fn run(&self, arguments: &[&str]) -> Vec<Value> {
        self.run_with_input(arguments, "").expect_success()
    }

    pub fn run_with_input(&self, arguments: &[&str], input: impl AsRef<[u8]>) -> Finished {
        run_command(self.create_command(arguments), input)
    }

    /// Starts a command that keeps running, such as `hold acquire`.
    pub fn spawn(&self, arguments: &[&str]) -> Running {
        Running::spawn(self.create_command(arguments))
    }

    /// Commits one row, and returns the timestamp.
    #[track_caller]
    pub fn commit_row(&self, table: &str, key: &str, value: &str) -> u64 {
        let line = serde_json::json!({"writes": [{"table": table, "key": key, "value": value}]});
        let lines = self.run_with_input(&["commit"], line.to_string()).expect_success();
        lines[0]["timestamp"].as_u64().unwrap()
    }

    /// Returns the latest keys of `collection`, in order.
    #[track_caller]
    pub fn read_keys(&self, collection: &str) -> Vec<String> {
        let lines = self.run(&["read", collection]);
        let rows = lines[0]["rows"].as_array().unwrap();
        rows.iter().map(|row| row["key"].as_str().unwrap().to_owned()).collect()
    }

    /// Waits until node 0 has applied what the other nodes have applied by now.
    pub fn wait_for_first_node(&self) {
        let list_applied = |index| {
            let replicas = self.get_node_status(index).unwrap().replicas;
            Vec::from_iter(replicas.into_iter().map(|replica| replica.applied_index))
        };
        let others = Vec::from_iter((1..self.nodes.len()).map(list_applied));
        wait_until("node 0 to catch up", || {
            let own = list_applied(0);
            others.iter().all(|other| own.iter().zip(other).all(|(own, other)| own >= other))
        });
    }

    /// Erases every node but node 0, restarts all, and runs `recover quorum`.
    pub fn recover_from_first_node(&mut self) {
        for index in 1..self.nodes.len() {
            self.nodes[index].kill();
            std::fs::remove_dir_all(self.get_data_directory(index)).unwrap();
        }
        self.nodes.iter_mut().for_each(|node| node.restart().unwrap());
        wait_until("the nodes to start", || {
            (0..self.nodes.len())
                .all(|index| self.get_node_status(index).is_ok_and(|it| it.node.is_some()))
        });
        self.run(&["recover", "quorum", "--accept-risk", "--trust-clocks"]);
    }

    pub fn get_data_directory(&self, index: usize) -> &Path {
        self.nodes[index].spec.data_dir.as_deref().unwrap()
    }
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.print_log_tails();
        }
    }
}

/// Appends a row in each of the four hours from `start`, and leaves the odd ones as gaps.
pub async fn append_hours_with_gaps(
    writer: &jovial_client::WriteHandle,
    start: jovial_client::Timestamp,
) {
    let add_hours = |hours: u64| start + Duration::from_secs(3600 * hours);
    for hour in 0..4 {
        let mut append = writer.begin_append();
        append.write(add_hours(hour), hour.to_string().as_bytes(), b"", 1);
        if hour % 2 == 1 {
            append.set_readable_from(add_hours(hour + 1));
        }
        append.compare_and_append(writer.upper(), add_hours(hour + 1)).await.unwrap();
    }
}

/// Returns `jovial --json ARGUMENTS`, unaffected by the developer's `JOVIAL_` variables.
pub fn create_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(EXECUTABLE);
    for (name, _) in std::env::vars().filter(|(name, _)| name.starts_with("JOVIAL_")) {
        command.env_remove(name);
    }
    command.env("JOVIAL_TIMEOUT", format!("{}s", TIMEOUT.as_secs())).arg("--json").args(arguments);
    command
}

/// Runs `command` to its end, with `input` as its standard input.
pub fn run_command(mut command: Command, input: impl AsRef<[u8]>) -> Finished {
    let mut child = command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let (mut stdin, input) = (child.stdin.take().unwrap(), input.as_ref());
    std::thread::scope(|scope| {
        // The command may exit before it has read everything.
        scope.spawn(move || stdin.write_all(input).ok());
        Finished(child.wait_with_output().unwrap())
    })
}

/// A command that has exited.
pub struct Finished(pub Output);

impl Finished {
    pub fn get_lines(&self) -> Vec<Value> {
        self.0.stdout.lines().map(|line| parse_line(&line.unwrap())).collect()
    }

    pub fn get_stderr(&self) -> String {
        String::from_utf8_lossy(&self.0.stderr).into_owned()
    }

    #[track_caller]
    pub fn expect_success(&self) -> Vec<Value> {
        assert!(self.0.status.success(), "{}: {}", self.0.status, self.get_stderr());
        self.get_lines()
    }

    /// Asserts a failure of kind `expected_kind`, and returns its message.
    #[track_caller]
    pub fn expect_error(&self, expected_kind: &str) -> String {
        let lines = self.get_lines();
        assert!(!self.0.status.success(), "the command succeeded: {lines:?}");
        let error = lines.last().unwrap_or_else(|| panic!("no JSON error: {}", self.get_stderr()));
        assert_eq!(error["error"], expected_kind, "{error}");
        error["message"].as_str().unwrap().to_owned()
    }
}

/// A command that is running. Dropping it kills the process.
pub struct Running {
    pub child: Child,
    /// Set it to `None` to end the input.
    pub stdin: Option<ChildStdin>,
    lines: mpsc::Receiver<String>,
}

impl Running {
    pub fn spawn(mut command: Command) -> Self {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let stdout = BufReader::new(child.stdout.take().unwrap());
        let (sender, lines) = mpsc::channel();
        std::thread::spawn(move || {
            stdout.lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
        });
        Self { stdin: child.stdin.take(), child, lines }
    }

    /// Waits for the next JSON line.
    #[track_caller]
    pub fn read_line(&self) -> Value {
        parse_line(&self.lines.recv_timeout(TIMEOUT).expect("the command printed no line"))
    }

    pub fn write_line(&mut self, line: &impl std::fmt::Display) {
        writeln!(self.stdin.as_mut().unwrap(), "{line}").unwrap();
    }

    pub fn send_signal(&self, signal: Signal) {
        nix::sys::signal::kill(nix::unistd::Pid::from_raw(self.child.id().cast_signed()), signal)
            .unwrap();
    }

    #[track_caller]
    pub fn wait_for_exit(&mut self) -> std::process::ExitStatus {
        wait_for("the command to exit", || self.child.try_wait().unwrap())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

#[track_caller]
fn parse_line(line: &str) -> Value {
    serde_json::from_str(line).unwrap_or_else(|error| panic!("{line:?} is not JSON: {error}"))
}

/// Polls until `get_value` returns a value. Panics after [`TIMEOUT`], naming `description`.
#[track_caller]
pub fn wait_for<T>(description: &str, mut get_value: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = get_value() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting for {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    wait_for(description, || condition().then_some(()));
}

/// Posts `request` to the session at `address`, once it listens. Returns the successful response.
pub fn call_session(address: &str, call: &str, request: &Value) -> Value {
    use std::io::Read;
    let mut socket = wait_for("the session", || std::net::TcpStream::connect(address).ok());
    let (body, mut response) = (request.to_string(), String::new());
    let head = format!("POST /v1/{call} HTTP/1.0\r\nContent-Length: {}", body.len());
    write!(socket, "{head}\r\nHost: {address}\r\n\r\n{body}").unwrap();
    socket.read_to_string(&mut response).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    assert!(head.contains(" 200 "), "{response}");
    serde_json::from_str(body).unwrap()
}
