//! `jovial recover`. Each command says what it risks, and acts only when that is accepted.

mod accept;
mod losses;
mod plan;
mod quorum;
mod reverted_views;
mod vouch;

use std::time::Duration;

use anyhow::{Result, bail};
use clap::Subcommand;
use jovial_client::Client;
use jovial_cluster::AdminClient;
use jovial_proto::admin::{AdminRequest, AdminResponse};
use jovial_types::GroupId;

use crate::commands::view::assign_view_outputs;
use crate::options::GlobalOptions;
use crate::output::escape_control_characters;
use crate::runtime;

/// How long one step waits for the groups that are recovering unaided.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
const VIEWS_TABLE_NAME: &str = "system/views";
const REASSIGNMENT_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(150);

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
    Quorum(quorum::QuorumArgs),
    /// Serve collections that `recover quorum` has refused, with the contents that they have
    Accept(accept::AcceptArgs),
}

impl Command {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Vouch { node, accept_risk } => {
                runtime::block_on(vouch::vouch_for_disk(&node, accept_risk, options))
            }
            Self::Quorum(arguments) => {
                runtime::block_on(quorum::recover_quorum(&arguments, options))
            }
            Self::Accept(arguments) => {
                runtime::block_on(accept::accept_collections(arguments, options))
            }
        }
    }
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

/// Restores the views' clusters in the catalog. A failure does not undo the recovery, so it only warns.
async fn reassign_views(client: &Client) {
    if let Err(error) = assign_view_outputs(&client.with_timeout(REASSIGNMENT_TIMEOUT)).await {
        eprintln!(
            "warning: `worker:CLUSTER` credentials may be denied their views until you repeat \
             `jovial recover quorum`: {}",
            escape_control_characters(&error.to_string())
        );
    }
}

fn format_groups(groups: &[GroupId]) -> String {
    groups.iter().map(GroupId::to_string).collect::<Vec<_>>().join(", ")
}
