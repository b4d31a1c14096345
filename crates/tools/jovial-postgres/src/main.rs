use std::process::ExitCode;

use clap::Parser;
use jovial_client::{Client, ClientConfig};
use jovial_net::{AddressMap, SecurityArgs};
use jovial_postgres::{Options, run_replicator};

/// Replicates a PostgreSQL publication into a tenant's tables, one transaction for each.
#[derive(Parser)]
struct Arguments {
    #[arg(long, env = "JOVIAL_STORE", default_value = "127.0.0.1:7400", value_delimiter = ',')]
    store: Vec<String>,
    #[command(flatten)]
    security: SecurityArgs,
    #[command(flatten)]
    address_map: AddressMap,
    #[command(flatten)]
    options: Options,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> ExitCode {
    let Err(error) = run_command(Arguments::parse()).await else { return ExitCode::SUCCESS };
    eprintln!("Error: {error:#}");
    ExitCode::FAILURE
}

async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { store, security, address_map, options } = arguments;
    let mut config = ClientConfig::new(store);
    (config.security, config.address_map) = (security.load()?, address_map);
    run_replicator(&Client::connect(config).await?, &options).await
}
