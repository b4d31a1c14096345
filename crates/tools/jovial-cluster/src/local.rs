//! A cluster on this machine, with one process per node.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use jovial_net::{AddressMap, Role, Security};
use jovial_proto::admin::NodeStatus;
use jovial_proto::control::Floors;
use serde::Serialize;
use tempfile::TempDir;

use crate::process::POLL_INTERVAL;
use crate::{
    AdminClient, CertificateAuthority, Process, ProcessSpec, ReservedPort, Signal,
    initialize_cluster,
};

const READY_TIMEOUT: Duration = Duration::from_secs(60);
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const CREDENTIAL_VALIDITY: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

/// The settings of a [`LocalCluster`].
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `jovial` binary.
    pub executable: PathBuf,
    /// Holds `store-N/`, `logs/`, `tls/` and `cluster.json`.
    pub directory: PathBuf,
    /// The port of the first node, or `None` for free ports.
    pub first_port: Option<u16>,
    /// Uses mutual TLS, with an authority in `directory/tls/ca`.
    pub is_tls_enabled: bool,
    /// Deletes the nodes' sync markers on drop. The caller deletes `directory`.
    pub is_temporary: bool,
    /// More arguments for every `jovial store`.
    pub store_arguments: Vec<String>,
}

impl ClusterOptions {
    /// Returns the options of a temporary plaintext cluster on free ports.
    pub fn new(executable: impl Into<PathBuf>, directory: impl Into<PathBuf>) -> Self {
        Self {
            executable: executable.into(),
            directory: directory.into(),
            first_port: None,
            is_tls_enabled: false,
            is_temporary: true,
            store_arguments: Vec::new(),
        }
    }
}

/// Store nodes and services as child processes. Every method blocks, and may be called inside an
/// async runtime. Dropping the cluster kills its processes.
#[derive(Debug)]
pub struct LocalCluster {
    /// The store nodes. The node at index `i` is named `store-{i + 1}`.
    pub nodes: Vec<Process>,
    /// Controllers, workers and sessions.
    pub services: Vec<Process>,
    options: ClusterOptions,
    /// The addresses of the store nodes, started or not.
    addresses: Vec<String>,
    allocated_port_count: u16,
    reserved_ports: Vec<ReservedPort>,
    marker_directory: Option<TempDir>,
    admin: AdminClient,
}

impl LocalCluster {
    /// Starts `node_count` nodes, initializes them if all are blank, and waits until they serve.
    pub fn start(options: ClusterOptions, node_count: usize) -> Result<Self> {
        let mut cluster = Self::prepare(options, node_count)?;
        cluster.start_nodes(|_index| Vec::new())?;
        Ok(cluster)
    }

    /// Chooses the [`Self::addresses`] and starts nothing. [`Self::start_nodes`] follows.
    pub fn prepare(mut options: ClusterOptions, node_count: usize) -> Result<Self> {
        ensure!(node_count > 0, "a cluster needs at least one node");
        std::fs::create_dir_all(options.directory.join("logs"))
            .with_context(|| format!("cannot create {}", options.directory.display()))?;
        options.directory = options.directory.canonicalize()?;
        let create_marker_directory = || TempDir::with_prefix_in("jovial-", "/dev/shm");
        let mut cluster = Self {
            nodes: Vec::new(),
            services: Vec::new(),
            addresses: Vec::new(),
            allocated_port_count: 0,
            reserved_ports: Vec::new(),
            marker_directory: options.is_temporary.then(create_marker_directory).transpose()?,
            admin: AdminClient::new(
                Security::plaintext(),
                AddressMap::default(),
                Duration::from_secs(10),
            ),
            options,
        };
        if let Some(directory) = cluster.issue_credential("operator", &Role::Operator)? {
            cluster.admin.security = Security::from_directory(&directory)?;
        }
        cluster.addresses =
            (0..node_count).map(|_| cluster.allocate_address()).collect::<Result<_>>()?;
        Ok(cluster)
    }

    /// Starts the prepared nodes, each with the further arguments `get_arguments(index)`.
    /// Initializes them if all are blank, and waits until they serve.
    pub fn start_nodes(&mut self, get_arguments: impl Fn(usize) -> Vec<String>) -> Result<()> {
        self.spawn_nodes(get_arguments)?;
        let statuses = self.wait_for_statuses(true, |_| true)?;
        if statuses.iter().all(|status| status.is_blank) {
            block_on(initialize_cluster(&self.admin, &self.addresses, Floors::default()))?;
        }
        self.wait_for_statuses(true, |status| status.unready_reason.is_none()).map(drop)
    }

    /// Like [`Self::start_nodes`], without initializing them or waiting for them.
    pub fn spawn_nodes(&mut self, get_arguments: impl Fn(usize) -> Vec<String>) -> Result<()> {
        (self.nodes.len()..self.addresses.len())
            .try_for_each(|index| self.spawn_node(index, get_arguments(index)))
    }

    /// Starts one more node, which joins by itself. Returns its index, without waiting for it.
    pub fn add_node(&mut self, arguments: Vec<String>) -> Result<usize> {
        let (index, address) = (self.addresses.len(), self.allocate_address()?);
        self.addresses.push(address);
        self.spawn_node(index, arguments)?;
        Ok(index)
    }

    /// Waits until every node whose process has not exited reports that it is ready.
    pub fn wait_until_ready(&mut self) -> Result<()> {
        self.wait_for_statuses(false, |status| status.unready_reason.is_none()).map(drop)
    }

    /// Starts `jovial SUBCOMMAND --store ...` with a credential of `role`, where `arguments` starts
    /// with the subcommand. Returns its index in `services`.
    pub fn spawn_service(
        &mut self,
        name: &str,
        role: &Role,
        address: Option<String>,
        mut arguments: Vec<String>,
    ) -> Result<usize> {
        arguments.extend(["--store".into(), self.addresses.join(",")]);
        let spec = self.build_spec(name, role, arguments)?;
        self.services.push(Process::spawn(ProcessSpec { address, ..spec })?);
        Ok(self.services.len() - 1)
    }

    /// Returns the addresses of the store nodes, by index.
    pub fn addresses(&self) -> &[String] {
        &self.addresses
    }

    pub fn directory(&self) -> &Path {
        &self.options.directory
    }

    /// Returns a client with the operator's credential.
    pub fn admin(&self) -> &AdminClient {
        &self.admin
    }

    pub fn get_node_status(&self, index: usize) -> Result<NodeStatus> {
        Ok(block_on(self.admin.get_node_status(&self.addresses[index]))?)
    }

    /// Returns a loopback address for another process, such as a session.
    pub fn allocate_address(&mut self) -> Result<String> {
        let Some(first_port) = self.options.first_port else {
            let port = ReservedPort::new()?;
            let address = port.get_address();
            self.reserved_ports.push(port);
            return Ok(address);
        };
        let port = first_port.checked_add(self.allocated_port_count).filter(|_| first_port > 0);
        let port = port.with_context(|| format!("ports from {first_port} up leave 1..=65535"))?;
        self.allocated_port_count += 1;
        Ok(format!("127.0.0.1:{port}"))
    }

    /// Writes a credential to `tls/NAME` and returns that directory, or `None` without TLS.
    pub fn issue_credential(&self, name: &str, role: &Role) -> Result<Option<PathBuf>> {
        if !self.options.is_tls_enabled {
            return Ok(None);
        }
        let tls_directory = self.options.directory.join("tls");
        let (authority_directory, directory) = (tls_directory.join("ca"), tls_directory.join(name));
        let authority = if authority_directory.exists() {
            CertificateAuthority::open(&authority_directory)?
        } else {
            CertificateAuthority::create(&authority_directory, CREDENTIAL_VALIDITY)?
        };
        let hosts = match role {
            Role::Store | Role::Session => vec!["localhost".into(), "127.0.0.1".into()],
            _ => Vec::new(),
        };
        authority.issue(name, role, &hosts, CREDENTIAL_VALIDITY, &directory)?;
        Ok(Some(directory))
    }

    /// Writes `cluster.json` atomically, and returns its path.
    pub fn write_manifest(&self) -> Result<PathBuf> {
        #[derive(Serialize)]
        struct Entry<'a> {
            #[serde(flatten)]
            spec: &'a ProcessSpec,
            pid: u32,
        }
        let processes = self.nodes.iter().chain(&self.services);
        let entries: Vec<_> =
            processes.map(|process| Entry { spec: &process.spec, pid: process.pid() }).collect();
        let path = self.get_manifest_path();
        let temporary_path = path.with_extension("tmp");
        std::fs::write(
            &temporary_path,
            format!("{:#}\n", serde_json::json!({"processes": entries})),
        )
        .and_then(|()| std::fs::rename(&temporary_path, &path))
        .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
    }

    pub fn get_manifest_path(&self) -> PathBuf {
        self.options.directory.join("cluster.json")
    }

    /// Prints whether each process runs, and the end of its log, to standard error.
    pub fn print_log_tails(&mut self) {
        for process in self.nodes.iter_mut().chain(&mut self.services) {
            let state = process.get_exit_status().map_or("running".into(), |it| it.to_string());
            eprintln!("--- {} ({state}) ---\n{}", process.spec.name, process.read_log_tail());
        }
    }

    /// Stops the services and then the nodes with SIGTERM, and kills those that do not exit.
    pub fn stop(&mut self) {
        for processes in [&mut self.services, &mut self.nodes] {
            for process in processes.iter_mut() {
                process.send_signal(Signal::SIGTERM);
                process.send_signal(Signal::SIGCONT);
            }
            let deadline = Instant::now() + STOP_TIMEOUT;
            for process in processes {
                process.wait_for_exit(deadline);
                process.kill();
            }
        }
    }

    fn spawn_node(&mut self, index: usize, more_arguments: Vec<String>) -> Result<()> {
        let name = format!("store-{}", index + 1);
        let (address, data_directory) =
            (&self.addresses[index], self.options.directory.join(&name));
        let mut arguments = ["store", "--listen", address].map(String::from).to_vec();
        arguments.extend(["--join".into(), self.addresses.join(",")]);
        arguments.extend(["--data-dir".into(), format_path(&data_directory)?]);
        if let Some(directory) = &self.marker_directory {
            arguments.extend(["--marker-dir".into(), format_path(directory.path())?]);
        }
        arguments.extend(self.options.store_arguments.iter().cloned().chain(more_arguments));
        let spec = self.build_spec(&name, &Role::Store, arguments)?;
        let spec =
            ProcessSpec { address: Some(address.clone()), data_dir: Some(data_directory), ..spec };
        self.nodes.push(Process::spawn(spec)?);
        Ok(())
    }

    fn build_spec(&self, name: &str, role: &Role, arguments: Vec<String>) -> Result<ProcessSpec> {
        let subcommand = arguments[0].clone();
        let mut argv = vec![format_path(&self.options.executable)?];
        argv.extend(arguments);
        if let Some(directory) = self.issue_credential(name, role)? {
            argv.extend(["--tls-dir".into(), format_path(&directory)?]);
        }
        let log = self.options.directory.join("logs").join(format!("{name}.log"));
        Ok(ProcessSpec {
            name: name.into(),
            role: subcommand,
            address: None,
            data_dir: None,
            argv,
            log,
        })
    }

    /// Returns the status of each running node, once `is_accepted` holds for it.
    fn wait_for_statuses(
        &mut self,
        requires_all_nodes: bool,
        is_accepted: impl Fn(&NodeStatus) -> bool,
    ) -> Result<Vec<NodeStatus>> {
        let deadline = Instant::now() + READY_TIMEOUT;
        let mut statuses = Vec::new();
        for index in 0..self.nodes.len() {
            loop {
                if requires_all_nodes {
                    self.nodes.iter_mut().try_for_each(Process::ensure_running)?;
                } else if self.nodes[index].get_exit_status().is_some() {
                    break;
                }
                let (status, node) = (self.get_node_status(index), &self.nodes[index]);
                let reason = match status {
                    Ok(status) if status.pid != node.pid() => {
                        format!("another process listens at its address: pid={}", status.pid)
                    }
                    Ok(status) if is_accepted(&status) => break statuses.push(status),
                    Ok(status) => status.unready_reason.unwrap_or_default(),
                    Err(error) => error.to_string(),
                };
                if Instant::now() > deadline {
                    let (name, log) = (&node.spec.name, node.read_log_tail());
                    bail!("{name} is not ready after {READY_TIMEOUT:?}: {reason}\n{log}");
                }
                std::thread::sleep(2 * POLL_INTERVAL);
            }
        }
        Ok(statuses)
    }
}

fn format_path(path: &Path) -> Result<String> {
    path.to_str().map(String::from).with_context(|| format!("{} is not UTF-8", path.display()))
}

/// Runs `future` on a thread of its own, which works inside another runtime too.
fn block_on<T: Send>(future: impl Future<Output = T> + Send) -> T {
    let run = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.expect("the process has file descriptors left").block_on(future)
    };
    std::thread::scope(|scope| scope.spawn(run).join().expect("the request does not panic"))
}
