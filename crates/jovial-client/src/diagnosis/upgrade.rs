//! The progress of a rolling upgrade, and its finalization.

use std::collections::BTreeSet;
use std::time::Duration;

use jovial_proto::admin::{AdminRequest, AdminResponse, ConnectedProcess, NodeStatus};
use jovial_proto::control::{CatalogMutation, LeaseState, NodeEntry};
use jovial_types::{ClusterVersion, Error, ErrorKind, ProcessVersion, Result};
use serde::Serialize;

use super::{LeaseReport, QUERY_TIMEOUT};
use crate::Client;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The most obstacles that an error names.
const MAX_NAMED_OBSTACLES: usize = 5;

/// See [`Client::report_upgrade`].
#[derive(Clone, Debug, Serialize)]
pub struct UpgradeReport {
    /// The version in which nodes store data, and which every process must support.
    pub cluster_version: ClusterVersion,
    /// The highest version that a node supports. A finalization raises `cluster_version` to it.
    pub target_version: ClusterVersion,
    /// The nodes, the owners of leases, and the other connected clients and relays.
    pub processes: Vec<ProcessReport>,
    /// What prevents the finalization.
    pub obstacles: Vec<String>,
}

/// A process and its binary.
#[derive(Clone, Debug, Serialize)]
pub struct ProcessReport {
    /// Its role and its location.
    pub process: String,
    /// Its release. `None` for a node that does not answer.
    pub version: Option<String>,
    /// The highest cluster version that it supports.
    pub max_cluster_version: Option<ClusterVersion>,
}

impl ProcessReport {
    fn new(process: String, version: Option<ProcessVersion>) -> Self {
        // The leases of those releases record no version.
        let name_release = |it: String| if it.is_empty() { "0.5.0 or earlier".into() } else { it };
        let (version, max_cluster_version) =
            version.map(|it| (name_release(it.release), it.max_cluster_version)).unzip();
        Self { process, version, max_cluster_version }
    }

    /// A process below `cluster_version` is none: its lease remains, but it can no longer connect.
    fn find_obstacle(
        &self,
        cluster_version: ClusterVersion,
        target_version: ClusterVersion,
    ) -> Option<String> {
        let Self { process, version, max_cluster_version } = self;
        match version.as_ref().zip(*max_cluster_version) {
            None => Some(format!("{process} does not answer, so start it or remove it")),
            Some((release, supported)) => {
                (cluster_version..target_version).contains(&supported).then(|| {
                    format!(
                        "{process} runs release {release}, whose max_cluster_version={supported}"
                    )
                })
            }
        }
    }
}

impl Client {
    /// Reports the version of the cluster and of every process. Needs an operator, and a quorum of the authority.
    pub async fn report_upgrade(&self) -> Result<UpgradeReport> {
        let (answers, leases) = tokio::try_join!(self.get_node_statuses(), self.list_leases(&[]))?;
        let connections =
            answers.iter().map(|(entry, status)| self.list_connections(entry, status));
        let connections = futures::future::join_all(connections).await;
        let (mut processes, mut connected) = (Vec::new(), BTreeSet::new());
        // The topology shows no version below the oldest that this release supports.
        let versions = answers.iter().flat_map(|(_, status)| status).map(|it| it.cluster_version);
        let unsupported_version = versions.filter(|it| *it < ClusterVersion::OLDEST).min();
        let cluster_version =
            unsupported_version.unwrap_or(self.router().get_topology().get_cluster_version());
        let mut target_version = cluster_version;
        for ((entry, _), answer) in answers.iter().zip(connections) {
            let version = match answer {
                Ok((version, clients)) => {
                    target_version = target_version.max(version.max_cluster_version);
                    connected.extend(clients);
                    Some(version)
                }
                Err(error) if error.kind == ErrorKind::Denied => return Err(error),
                Err(_) => None,
            };
            processes.push(ProcessReport::new(
                format!("node {} at {}", entry.id, entry.address),
                version,
            ));
        }
        let mut owners = BTreeSet::new();
        for lease in
            leases.into_iter().filter(|it| it.state == LeaseState::Active && it.election.is_none())
        {
            let version = lease.owner.version.clone();
            owners.insert((lease.principal.clone(), lease.owner.pid, version.clone()));
            processes.push(ProcessReport::new(LeaseReport::from(lease).to_string(), Some(version)));
        }
        for ConnectedProcess { version, principal, ip_address, pid } in connected {
            if !owners.contains(&(principal.clone(), pid, version.clone())) {
                let location = ip_address.map_or("behind a relay".into(), |it| format!("at {it}"));
                processes.push(ProcessReport::new(
                    format!("{principal} (pid {pid} {location})"),
                    Some(version),
                ));
            }
        }
        let obstacles = match target_version > cluster_version {
            true => processes
                .iter()
                .filter_map(|it| it.find_obstacle(cluster_version, target_version))
                .collect(),
            false => Vec::new(),
        };
        Ok(UpgradeReport { cluster_version, target_version, processes, obstacles })
    }

    /// Returns the version of a node, and the processes that are connected to it.
    async fn list_connections(
        &self,
        entry: &NodeEntry,
        status: &Result<NodeStatus>,
    ) -> Result<(ProcessVersion, Vec<ConnectedProcess>)> {
        let NodeStatus { version: release, max_cluster_version, .. } = status.clone()?;
        let version = ProcessVersion { max_cluster_version, release };
        match self.call_node(entry.id, AdminRequest::ListProcesses, QUERY_TIMEOUT).await? {
            AdminResponse::Processes(processes) => Ok((version, processes)),
            other => Err(Error::invalid(format!("unexpected response: {other:?}"))),
        }
    }

    /// Raises the cluster version to the highest that the nodes support, waits until every node has it,
    /// and returns it. From then on, processes of the earlier release are refused.
    ///
    /// Fails with `Conflict`, and changes nothing, while such a process runs or a node does not answer.
    pub async fn finalize_upgrade(&self) -> Result<ClusterVersion> {
        let UpgradeReport { cluster_version, target_version, obstacles, .. } =
            self.report_upgrade().await?;
        if !obstacles.is_empty() {
            let mut message = obstacles[..obstacles.len().min(MAX_NAMED_OBSTACLES)].join("; ");
            if let Some(count @ 1..) = obstacles.len().checked_sub(MAX_NAMED_OBSTACLES) {
                message += &format!("; and {count} more, which `jovial upgrade status` lists");
            }
            let message = format!("cannot finalize cluster_version={target_version}: {message}");
            return Err(Error::new(ErrorKind::Conflict, message));
        }
        if target_version > cluster_version {
            self.change_catalog(CatalogMutation::FinalizeUpgrade(target_version)).await?;
        }
        let deadline = tokio::time::Instant::now() + self.timeout();
        loop {
            // A node that does not answer gets the version before it is ready again.
            let is_behind = |(_, status): &(_, Result<NodeStatus>)| {
                status.as_ref().is_ok_and(|it| it.cluster_version < target_version)
            };
            let Some((entry, _)) = self.get_node_statuses().await?.into_iter().find(is_behind)
            else {
                return Ok(target_version);
            };
            if tokio::time::Instant::now() >= deadline {
                let message = format!(
                    "the upgrade is finalized, but node {} has not heard of it: cluster_version={target_version}",
                    entry.id
                );
                return Err(Error::new(ErrorKind::Unavailable, message));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
