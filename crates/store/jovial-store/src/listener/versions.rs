//! The node's cluster version, and the versions of the processes that connect to it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::ensure;
use jovial_proto::admin::ConnectedProcess;
use jovial_proto::control::Topology;
use jovial_types::{ClusterVersion, Error, ProcessVersion, Result};
use parking_lot::Mutex;

use crate::directory::Identity;
use crate::node::Node;

const MAX_LISTED_PROCESSES: usize = 4096;

#[derive(Default)]
pub struct Versions {
    cluster_version: AtomicU32,
    /// The number of connections of each client and relay.
    connection_counts: Mutex<BTreeMap<ConnectedProcess, usize>>,
}

impl Versions {
    pub fn get_cluster_version(&self) -> ClusterVersion {
        ClusterVersion(self.cluster_version.load(Ordering::Relaxed)).max(ClusterVersion::OLDEST)
    }

    /// Fails with `Invalid` if the process does not support the cluster version.
    pub fn check_process(&self, process: &ProcessVersion) -> Result<()> {
        let (ProcessVersion { max_cluster_version, release }, required) =
            (process, self.get_cluster_version());
        if *max_cluster_version >= required {
            return Ok(());
        }
        Err(Error::invalid(format!(
            "the cluster's upgrade is finalized, so upgrade this process too: release={release}, \
             max_cluster_version={max_cluster_version}, cluster_version={required}"
        )))
    }

    /// Lists `process` until the result is dropped.
    pub fn register_connection(self: &Arc<Self>, process: ConnectedProcess) -> Registration {
        *self.connection_counts.lock().entry(process.clone()).or_default() += 1;
        Registration { versions: self.clone(), process }
    }

    pub fn list_processes(&self) -> Vec<ConnectedProcess> {
        self.connection_counts.lock().keys().take(MAX_LISTED_PROCESSES).cloned().collect()
    }
}

pub struct Registration {
    versions: Arc<Versions>,
    process: ConnectedProcess,
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut counts = self.versions.connection_counts.lock();
        let count = counts.get_mut(&self.process).expect("the process is registered");
        *count -= 1;
        if *count == 0 {
            counts.remove(&self.process);
        }
    }
}

/// Fails if this binary does not support the cluster version of `topology`.
pub fn ensure_supported(topology: &Topology) -> anyhow::Result<()> {
    let (required, supported) = (topology.get_cluster_version(), ClusterVersion::LATEST);
    ensure!(
        required <= supported,
        "the cluster's upgrade is finalized, so start this node with the later release: \
         cluster_version={required}, max_cluster_version={supported}"
    );
    Ok(())
}

/// Marks the data directory with the cluster version of `topology`, and then admits the requests of that
/// version. A failure to mark it is only logged: an earlier release also stops at any later log entry.
pub fn adopt_cluster_version(node: &Node, identity: &Identity, topology: &Topology) {
    let version = topology.get_cluster_version();
    if node.directory.raise_version(version) {
        tracing::info!(cluster_version = %version, "marking the data directory with the cluster version");
        if let Err(error) = node.directory.write_identity(identity) {
            tracing::warn!("{error:#}");
        }
    }
    node.versions.cluster_version.fetch_max(node.directory.get_version().0, Ordering::Relaxed);
}
