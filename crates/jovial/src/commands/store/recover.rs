//! `jovial recover`. Each command says what it risks, and acts only when that is accepted.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use clap::Subcommand;
use jovial_client::Client;
use jovial_cluster::AdminClient;
use jovial_proto::admin::{AdminRequest, AdminResponse, NodeStatus};
use jovial_proto::control::Topology;
use jovial_types::{Error, GroupId};
use serde_json::json;

use super::create_admin_client;
use crate::options::GlobalOptions;
use crate::runtime;

/// A group counts as lost only if it has no leader for this long, which is several elections.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(3);

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Declare that a restarted node's disk has lost nothing, so that its replicas may vote
    Vouch {
        /// The node's address
        #[arg(value_name = "HOST:PORT")]
        node: String,
        /// Act, instead of only describing the risk
        #[arg(long)]
        accept_risk: bool,
    },
    /// Rebuild the groups that have lost a majority of their disks from the best remaining replica
    Quorum {
        /// Act, instead of only describing the plan and the risk
        #[arg(long)]
        accept_risk: bool,
    },
}

impl Command {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Vouch { node, accept_risk } => {
                runtime::block_on(vouch_for_disk(&node, accept_risk, options))
            }
            Self::Quorum { accept_risk } => runtime::block_on(recover_quorum(accept_risk, options)),
        }
    }
}

async fn vouch_for_disk(
    address: &str,
    is_risk_accepted: bool,
    options: &GlobalOptions,
) -> Result<()> {
    let client = create_admin_client(options)?;
    let replicas = client.get_node_status(address).await?.replicas;
    let stuck = replicas.iter().filter(|replica| replica.is_recovering && replica.leader.is_none());
    let mut groups: Vec<_> = stuck.map(|replica| replica.group).collect();
    if !groups.is_empty() {
        if !is_risk_accepted {
            bail!(Error::invalid(format!(
                "nothing was changed. {address} cannot prove that its disk has all that it \
                 acknowledged in groups {}. Vouch only if the machine merely rebooted. If the disk \
                 was wiped, was restored from an image or lost synced writes, vouching can silently \
                 lose acknowledged transactions and let timestamps and epochs repeat. Starting the \
                 missing nodes is always safe. To proceed, pass --accept-risk",
                format_groups(&groups)
            )));
        }
        groups = request_repair(&client, address, AdminRequest::VouchForDisk).await?;
    }
    let text = match &groups[..] {
        [] => format!("No replica on {address} waits for a vouch."),
        groups => format!("{address} now votes in groups {}.", format_groups(groups)),
    };
    Ok(options.output().print(&json!({"groups": groups}), text)?)
}

async fn recover_quorum(is_risk_accepted: bool, options: &GlobalOptions) -> Result<()> {
    let client = create_admin_client(options)?;
    let topology = Client::connect(options.client_config()?).await?.get_topology().await?;
    let survivors = plan_recovery(&client, &topology).await?;
    if survivors.is_empty() {
        return Ok(options.output().print(&json!({"groups": []}), "Every group has a leader.")?);
    }
    if !is_risk_accepted {
        let steps = survivors
            .iter()
            .map(|(address, groups)| format!("groups {} from {address}", format_groups(groups)));
        bail!(Error::invalid(format!(
            "nothing was changed. The plan is to rebuild {}. Whatever only the lost disks had is \
             lost for good: acknowledged transactions can vanish, a transaction across partitions \
             can become partial, and recently created or moved collections can be unreachable. \
             Stop all clients first, and never start a lost disk again. To proceed, pass --accept-risk",
            steps.collect::<Vec<_>>().join("; ")
        )));
    }
    for (address, groups) in survivors {
        let groups =
            request_repair(&client, &address, AdminRequest::ForceSoleVoter(groups)).await?;
        let text = format!("Rebuilding groups {} from {address}.", format_groups(&groups));
        options.output().print(&json!({"address": address, "groups": groups}), text)?;
    }
    Ok(())
}

/// Returns the leaderless groups, by the address of the node that has the most complete log.
async fn plan_recovery(
    client: &AdminClient,
    topology: &Topology,
) -> Result<BTreeMap<String, Vec<GroupId>>> {
    let mut lost: Vec<_> = topology.groups.iter().map(|placement| placement.group).collect();
    let deadline = Instant::now() + OBSERVATION_PERIOD;
    let statuses = loop {
        let statuses = get_all_statuses(client, topology).await?;
        lost.retain(|group| !statuses.iter().any(|status| status.led_groups.contains(group)));
        if lost.is_empty() || Instant::now() > deadline {
            break statuses;
        }
        tokio::time::sleep(OBSERVATION_PERIOD / 10).await;
    };
    let mut survivors = BTreeMap::<_, Vec<_>>::new();
    for group in lost {
        let logs = statuses.iter().filter_map(|status| {
            let replica = status.replicas.iter().find(|replica| replica.group == group)?;
            (replica.last_entry.1 > 0).then_some((replica.last_entry, &status.address))
        });
        let (_, address) = logs.max().with_context(|| {
            format!("no node has anything of group {group}: restore a backup into a new cluster")
        })?;
        survivors.entry(address.clone()).or_default().push(group);
    }
    Ok(survivors)
}

/// Every node must answer, which shows that no lost majority is merely cut off.
async fn get_all_statuses(client: &AdminClient, topology: &Topology) -> Result<Vec<NodeStatus>> {
    let requests = topology.nodes.iter().map(async |entry| {
        client.get_node_status(&entry.address).await.with_context(|| {
            format!(
                "every node must run: start node {} at {}, with an empty disk if its own is lost",
                entry.id, entry.address
            )
        })
    });
    futures::future::try_join_all(requests).await
}

async fn request_repair(
    client: &AdminClient,
    address: &str,
    request: AdminRequest,
) -> Result<Vec<GroupId>> {
    match client.call(address, request).await? {
        AdminResponse::Groups(groups) => Ok(groups),
        other => bail!("unexpected response from {address}: {other:?}"),
    }
}

fn format_groups(groups: &[GroupId]) -> String {
    groups.iter().map(GroupId::to_string).collect::<Vec<_>>().join(", ")
}
