//! `jovial recover`. Each command says what it risks, and acts only when that is confirmed.

use anyhow::{Result, bail};
use clap::Subcommand;
use jovial_proto::admin::{AdminRequest, AdminResponse};
use jovial_types::{Error, GroupId};
use serde_json::json;

use super::create_admin_client;
use crate::options::GlobalOptions;
use crate::runtime;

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
}

impl Command {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Vouch { node, accept_risk } => {
                runtime::block_on(vouch_for_disk(&node, accept_risk, options))
            }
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
    let recovering: Vec<_> = replicas
        .iter()
        .filter(|replica| replica.is_recovering)
        .map(|replica| replica.group)
        .collect();
    if recovering.is_empty() {
        return Ok(options
            .output()
            .print(&json!({"groups": []}), format!("{address} has no recovering replica."))?);
    }
    if !is_risk_accepted {
        bail!(Error::invalid(format!(
            "nothing was changed. {address} cannot prove that its disk has all that it acknowledged, for groups {}. \
             Vouch only if the machine merely rebooted. If the disk was wiped, restored from an image or lost \
             synced writes, vouching can silently lose acknowledged transactions and let timestamps and epochs \
             repeat. Starting the missing nodes is always safe. To proceed, pass --accept-risk",
            format_groups(&recovering)
        )));
    }
    let AdminResponse::Groups(groups) = client.call(address, AdminRequest::VouchForDisk).await?
    else {
        bail!("unexpected response from {address}");
    };
    let text = format!("{address} now votes in groups {}.", format_groups(&groups));
    Ok(options.output().print(&json!({"groups": groups}), text)?)
}

fn format_groups(groups: &[GroupId]) -> String {
    groups.iter().map(GroupId::to_string).collect::<Vec<_>>().join(", ")
}
