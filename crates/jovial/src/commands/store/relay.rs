//! `jovial relay`.

use anyhow::Result;
use clap::Args;
use jovial_relay::{RelayConfig, get_unready_reason, register_relay_metrics};

use crate::commands::services::MonitoringArguments;
use crate::options::GlobalOptions;
use crate::runtime;

#[derive(Debug, Args)]
pub struct RelayArgs {
    /// The address to listen on. One beyond loopback needs --tls-dir
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7399")]
    listen: String,
    #[command(flatten)]
    monitoring: MonitoringArguments,
}

pub fn run_relay(arguments: &RelayArgs, options: &GlobalOptions) -> Result<()> {
    let config = RelayConfig {
        listen: arguments.listen.clone(),
        store: options.get_store_addresses(),
        cluster_id: options.cluster_id,
        security: options.security.load()?,
        address_map: options.address_map.clone(),
    };
    arguments.monitoring.start_server(options, get_unready_reason, register_relay_metrics)?;
    runtime::block_on(async {
        let stop = runtime::catch_server_signals()?;
        tokio::select! {
            result = jovial_relay::run_relay(config) => result,
            () = stop => Ok(()),
        }
    })
}
