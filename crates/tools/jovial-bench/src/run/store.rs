//! The store of a run: a local cluster that the launcher starts, or a running one.

use std::cell::{Cell, RefCell, RefMut};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jovial_client::{Client, ClientConfig};
use jovial_cluster::{AdminClient, ClusterOptions, LocalCluster, Process, Signal};
use jovial_proto::admin::NodeStatus;
use tempfile::TempDir;

use super::RunOptions;
use super::proxy::Network;
use crate::record::Target;
use crate::workload::{Action, FaultRole, Workload, format_zone};

/// A node that does not answer in this time is left out of a sample.
const STATUS_TIMEOUT: Duration = Duration::from_millis(900);
/// The compute cluster of the operator's views.
pub const VIEW_CLUSTER: &str = "views";

pub struct Store {
    /// The advertised addresses, by node index.
    pub addresses: Vec<String>,
    /// The launcher's own configuration, which no partition affects.
    pub config: ClientConfig,
    pub admin: AdminClient,
    local: Option<LocalStore>,
}

struct LocalStore {
    cluster: RefCell<LocalCluster>,
    /// The nodes that a fault has killed.
    killed_nodes: RefCell<Vec<u32>>,
    /// The node that the operator is removing, which exits by itself.
    leaving_node: Cell<Option<u32>>,
    /// Declared after `cluster`, so that it is deleted after the nodes are killed.
    _directory: TempDir,
}

/// Formats `--address-map` arguments.
pub fn format_address_map(entries: &[(String, String)]) -> Vec<String> {
    entries
        .iter()
        .map(|(advertised, actual)| format!("--address-map={advertised}={actual}"))
        .collect()
}

impl Store {
    pub async fn open(
        workload: &Workload,
        options: &RunOptions,
        output_directory: &Path,
        network: &mut Network,
    ) -> Result<Self> {
        let log_directory = output_directory.join("logs");
        std::fs::create_dir(&log_directory)?;
        let (mut config, addresses, local) = match &options.store {
            Some(config) => {
                let nodes = Client::connect(config.clone()).await?.list_nodes().await?;
                (config.clone(), nodes.into_iter().map(|node| node.address).collect(), None)
            }
            None => {
                let local = LocalStore::start(workload, options, &log_directory, network).await?;
                let addresses = local.cluster.borrow().addresses().to_vec();
                let mut config = ClientConfig::new(&addresses);
                config.security = local.cluster.borrow().admin().security.clone();
                (config, addresses, Some(local))
            }
        };
        config.timeout = config.timeout.max(workload.get_timeout());
        let admin =
            AdminClient::new(config.security.clone(), config.address_map.clone(), STATUS_TIMEOUT);
        Ok(Self { addresses, config, admin, local })
    }

    /// Returns the credential of a client: its own on a local store, or else the launcher's.
    pub fn issue_credential(&self, name: &str, role: &jovial_net::Role) -> Result<Option<PathBuf>> {
        match &self.local {
            Some(local) => local.cluster.borrow().issue_credential(name, role),
            None => Ok(self.config.security.directory().map(Path::to_path_buf)),
        }
    }

    /// Returns the status of each node for which `is_included` holds and that answers.
    pub async fn query_nodes(&self, is_included: impl Fn(u32) -> bool) -> Vec<(u32, NodeStatus)> {
        let query = async |(index, address): (u32, &String)| {
            Some((index, self.admin.get_node_status(address).await.ok()?))
        };
        let nodes = (0..).zip(&self.addresses).filter(|(index, _)| is_included(*index));
        futures::future::join_all(nodes.map(query)).await.into_iter().flatten().collect()
    }

    /// Fails if a local node or service has exited by itself.
    pub fn ensure_running(&self) -> Result<()> {
        let Some(local) = &self.local else { return Ok(()) };
        let (mut cluster, killed_nodes) = (local.cluster.borrow_mut(), local.killed_nodes.borrow());
        cluster.services.iter_mut().try_for_each(Process::ensure_running)?;
        let mut nodes = (0..).zip(&mut cluster.nodes).filter(|(index, _)| {
            !killed_nodes.contains(index) && local.leaving_node.get() != Some(*index)
        });
        nodes.try_for_each(|(_, node)| node.ensure_running())
    }

    fn get_local(&self) -> &LocalStore {
        self.local.as_ref().expect("store faults are refused with a running store")
    }

    fn get_node(&self, index: u32) -> RefMut<'_, Process> {
        RefMut::map(self.get_local().cluster.borrow_mut(), |cluster| {
            &mut cluster.nodes[index as usize]
        })
    }

    /// Returns a node's data directory and the directory of its image.
    fn get_directories(&self, index: u32) -> (PathBuf, PathBuf) {
        let data_directory =
            self.get_node(index).spec.data_dir.clone().expect("a node has a directory");
        let image_directory = data_directory.with_extension("image");
        (data_directory, image_directory)
    }

    /// Copies a node's data directory while the node is stopped, as a disk snapshot would.
    pub async fn take_image(&self, index: u32) -> Result<()> {
        let (data_directory, image_directory) = self.get_directories(index);
        self.get_node(index).send_signal(Signal::SIGSTOP);
        // A system call in progress completes before its thread stops.
        tokio::time::sleep(super::POLL_INTERVAL).await;
        let mut command = tokio::process::Command::new("cp");
        let status =
            command.arg("-a").args([&data_directory, &image_directory]).kill_on_drop(true).status();
        let status = status.await.context("cannot run cp")?;
        self.get_node(index).send_signal(Signal::SIGCONT);
        ensure!(
            status.success(),
            "cannot copy {}: cp ended with {status}",
            data_directory.display()
        );
        Ok(())
    }

    pub fn start_fault(&self, index: u32, action: Action) {
        match action {
            Action::Partition => {}
            Action::Pause => self.get_node(index).send_signal(Signal::SIGSTOP),
            Action::Kill | Action::WipeDisk | Action::RollbackDisk => {
                self.get_local().killed_nodes.borrow_mut().push(index);
                self.get_node(index).send_signal(Signal::SIGKILL);
            }
        }
    }

    pub fn end_fault(&self, index: u32, action: Action) -> Result<()> {
        match action {
            Action::Partition => {}
            Action::Pause => self.get_node(index).send_signal(Signal::SIGCONT),
            Action::Kill | Action::WipeDisk | Action::RollbackDisk => {
                self.get_node(index).kill();
                self.replace_disk(index, action).context("cannot replace a data directory")?;
                self.get_node(index).restart()?;
                self.get_local().killed_nodes.borrow_mut().retain(|node| *node != index);
            }
        }
        Ok(())
    }

    pub fn set_leaving_node(&self, index: Option<u32>) {
        self.get_local().leaving_node.set(index);
    }

    /// Discards the image of a node that has been removed, so that no rollback brings its identity
    /// back. If `needs_restart`, also restarts it with an empty data directory.
    pub fn replace_removed_node(&self, index: u32, needs_restart: bool) -> Result<()> {
        let (_, image_directory) = self.get_directories(index);
        if image_directory.exists() {
            std::fs::remove_dir_all(&image_directory)?;
            std::fs::create_dir(&image_directory)?;
        }
        if needs_restart { self.end_fault(index, Action::WipeDisk) } else { Ok(()) }
    }

    /// Kills and restarts the views' controller, at `index` 0, or their worker.
    pub fn restart_service(&self, index: usize) -> Result<()> {
        let service = &mut self.get_local().cluster.borrow_mut().services[index];
        service.kill();
        service.restart()
    }

    fn replace_disk(&self, index: u32, action: Action) -> std::io::Result<()> {
        let (data_directory, image_directory) = self.get_directories(index);
        if !action.is_disk_action() {
            return Ok(());
        }
        // The replaced disk becomes the image of this node's next rollback.
        let replaced_directory = data_directory.with_extension("replaced");
        std::fs::rename(&data_directory, &replaced_directory)?;
        if action == Action::RollbackDisk {
            std::fs::rename(&image_directory, &data_directory)?;
            std::fs::rename(&replaced_directory, &image_directory)
        } else {
            std::fs::create_dir(&data_directory)?;
            std::fs::remove_dir_all(&replaced_directory)
        }
    }
}

impl LocalStore {
    async fn start(
        workload: &Workload,
        options: &RunOptions,
        log_directory: &Path,
        network: &mut Network,
    ) -> Result<Self> {
        let topology = &workload.topology;
        eprintln!("starting {} store nodes", topology.store_nodes);
        let directory = TempDir::with_prefix_in("jovial-store-", &options.work_directory)
            .with_context(|| format!("cannot write to {}", options.work_directory.display()))?;
        std::os::unix::fs::symlink(log_directory, directory.path().join("logs"))?;
        let mut cluster_options = ClusterOptions::new(&options.executable, directory.path());
        cluster_options.is_tls_enabled = topology.tls;
        cluster_options.store_arguments.clone_from(&topology.store_arguments);
        cluster_options.store_arguments.extend(workload.format_trace_argument());
        let mut cluster = LocalCluster::prepare(cluster_options, topology.store_nodes as usize)?;

        let mut arguments = vec![Vec::new(); topology.store_nodes as usize];
        let can_be_cut = workload.list_partitioned_roles().contains(&FaultRole::Store);
        for (index, arguments) in (0..).zip(&mut arguments) {
            let (source, direct) = (Target::Store(index), jovial_net::AddressMap::default());
            let links = network.open_needed_links(source, cluster.addresses(), &direct, can_be_cut);
            *arguments = format_address_map(&links.await?);
            let zone = workload.network.get_zone(index);
            arguments.extend(zone.map(|zone| format!("--zone={}", format_zone(zone))));
        }
        cluster.start_nodes(|index| arguments[index].clone())?;
        if workload.operator.view_interval_ms > 0 {
            let controller = jovial_net::Role::Controller { cluster: VIEW_CLUSTER.into() };
            for (command, role) in
                [("controller", controller), ("worker", jovial_net::Role::Worker)]
            {
                let arguments = [command, "--cluster", VIEW_CLUSTER].map(String::from).into();
                cluster.spawn_service(&format!("view-{command}"), &role, None, arguments)?;
            }
        }
        Ok(Self {
            leaving_node: Cell::default(),
            cluster: RefCell::new(cluster),
            killed_nodes: RefCell::default(),
            _directory: directory,
        })
    }
}
