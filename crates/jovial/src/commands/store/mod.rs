//! Commands that set up and run store nodes.

mod cert;
mod init;
mod recover;
mod relay;
mod run;
mod up;

use clap::Subcommand;
use jovial_cluster::AdminClient;

use crate::options::GlobalOptions;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Start or restart a local cluster in the foreground
    Up(up::UpArgs),
    /// Run one store node
    Store(Box<run::StoreArgs>),
    /// Run a relay, which carries the connections of many clients to the store in few packets
    Relay(relay::RelayArgs),
    /// Make the blank nodes in --store a new cluster, once
    Init(init::InitArgs),
    /// Wait until a store node has caught up, or a service has a lease. Fails after --timeout
    Ready(init::ReadyArgs),
    /// Create a certificate authority and credentials for mutual TLS
    #[command(subcommand)]
    Cert(cert::Command),
    /// Bring back a cluster that cannot recover by itself
    #[command(subcommand)]
    Recover(recover::Command),
}

impl Command {
    pub fn run(self, options: &GlobalOptions) -> anyhow::Result<()> {
        match self {
            Self::Up(arguments) => up::run_cluster(arguments, options),
            Self::Store(arguments) => run::run_node(*arguments, options),
            Self::Relay(arguments) => relay::run_relay(&arguments, options),
            Self::Init(arguments) => init::initialize_nodes(&arguments, options),
            Self::Ready(arguments) => init::wait_until_ready(arguments, options),
            Self::Cert(command) => command.run(options),
            Self::Recover(command) => command.run(options),
        }
    }
}

fn create_admin_client(options: &GlobalOptions) -> anyhow::Result<AdminClient> {
    let (security, address_map) = (options.security.load()?, options.address_map.clone());
    Ok(AdminClient {
        security,
        address_map,
        timeout: options.timeout,
        cluster_id: options.cluster_id,
    })
}
