use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use jovial_api::ReleaseHoldRequest;
use jovial_api::session_client::SessionClient;
use jovial_client::{Client, ClientConfig, Lease, LeaseOptions, OwnerKind};
use jovial_cluster::{ClusterOptions, LocalCluster, Process};
use jovial_net::Role;
use procfs::process::Process as ProcessInformation;
use tempfile::TempDir;
use tonic::transport::{Channel, Endpoint};

const START_TIMEOUT: Duration = Duration::from_secs(60);

/// A gRPC client of one session. It reconnects after the session restarts.
pub type SessionStub = SessionClient<Channel>;

/// Returns a client of the plaintext session at `address`, which connects at its first call.
pub fn connect_session(address: &str) -> Result<SessionStub> {
    Ok(SessionClient::new(Endpoint::from_shared(format!("http://{address}"))?.connect_lazy()))
}

/// A temporary store, the services that are started on it, and a client of it.
pub struct Fleet {
    pub cluster: LocalCluster,
    pub client: Client,
    pub lease: Lease,
    _directory: TempDir,
}

impl Fleet {
    pub async fn start(executable: &Path, node_count: usize) -> Result<Self> {
        let directory = TempDir::with_prefix("jovial-services-")?;
        let cluster =
            LocalCluster::start(ClusterOptions::new(executable, directory.path()), node_count)?;
        let client = Client::connect(ClientConfig::new(cluster.addresses())).await?;
        let lease = client.open_lease(LeaseOptions::new(OwnerKind::Client, "bench")).await?;
        Ok(Self { cluster, client, lease, _directory: directory })
    }

    /// Starts a controller, and returns its index in `cluster.services`.
    pub fn spawn_controller(&mut self, cluster: &str, more_arguments: &[&str]) -> Result<usize> {
        let arguments = [&["controller", "--cluster", cluster], more_arguments].concat();
        self.spawn_service(&Role::Controller { cluster: cluster.into() }, None, &arguments)
    }

    /// Starts a worker, and returns its index in `cluster.services`.
    pub fn spawn_worker(&mut self, cluster: &str) -> Result<usize> {
        self.spawn_service(&Role::Worker, None, &["worker", "--cluster", cluster])
    }

    /// Starts a session and waits until it answers. Returns its index in `cluster.services`.
    pub async fn spawn_session(&mut self, more_arguments: &[&str]) -> Result<(usize, SessionStub)> {
        let address = self.cluster.allocate_address()?;
        let mut stub = connect_session(&address)?;
        let arguments = [&["session", "--listen", &address], more_arguments].concat();
        let index = self.spawn_service(&Role::Session, Some(address.clone()), &arguments)?;
        let wait = async {
            while stub.release_hold(ReleaseHoldRequest::default()).await.is_err() {
                self.cluster.services[index].ensure_running()?;
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            anyhow::Ok(())
        };
        tokio::time::timeout(START_TIMEOUT, wait)
            .await
            .context("the session does not answer")??;
        Ok((index, stub))
    }

    fn spawn_service(
        &mut self,
        role: &Role,
        address: Option<String>,
        arguments: &[&str],
    ) -> Result<usize> {
        let name = format!("{}-{}", arguments[0], self.cluster.services.len());
        let arguments = arguments.iter().copied().chain(["--name", &name]).map(String::from);
        self.cluster.spawn_service(&name, role, address, arguments.collect())
    }

    fn list_processes(&self) -> impl Iterator<Item = (&Process, ProcessInformation)> {
        self.cluster.nodes.iter().chain(&self.cluster.services).filter_map(|process| {
            Some((process, ProcessInformation::new(process.pid().cast_signed()).ok()?))
        })
    }

    /// Returns the CPU seconds that each process has used, by role and pid.
    pub(crate) fn measure_cpu_seconds(&self) -> BTreeMap<(String, u32), f64> {
        let entries = self.list_processes().filter_map(|(process, information)| {
            let stat = information.stat().ok()?;
            let seconds = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
            Some(((process.spec.role.clone(), process.pid()), seconds))
        });
        entries.collect()
    }

    /// Returns the highest peak resident size among the processes of each role, in MiB.
    pub(crate) fn measure_peak_memory_mib(&self) -> BTreeMap<String, u64> {
        let mut peaks = BTreeMap::<String, u64>::new();
        for (process, information) in self.list_processes() {
            let kib = information.status().ok().and_then(|status| status.vmhwm).unwrap_or(0);
            let peak = peaks.entry(process.spec.role.clone()).or_default();
            *peak = (kib >> 10).max(*peak);
        }
        peaks
    }
}

/// Shows the logs when a test fails.
impl Drop for Fleet {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.cluster.print_log_tails();
        }
    }
}
