//! The subcommands, grouped by topic. Each group chooses its own async runtime.

mod backup;
mod bench;
mod check;
mod client;
mod config;
mod node;
mod services;
mod store;
mod upgrade;
mod view;

use clap::Subcommand;

use crate::options::GlobalOptions;

#[derive(Debug, Subcommand)]
pub enum Command {
    #[command(flatten)]
    Store(store::Command),
    #[command(flatten)]
    Client(client::Command),
    #[command(flatten)]
    Services(services::Command),
    #[command(flatten)]
    Node(node::Command),
    /// Show and change the settings of the running cluster
    #[command(subcommand)]
    Config(config::Command),
    /// Follow and finalize a rolling upgrade
    #[command(subcommand)]
    Upgrade(upgrade::Command),
    #[command(flatten)]
    Backup(backup::Command),
    #[command(flatten)]
    Bench(bench::Command),
    #[command(flatten)]
    Check(check::Command),
}

impl Command {
    pub fn run(self, options: &GlobalOptions) -> anyhow::Result<()> {
        match self {
            Self::Store(command) => command.run(options),
            Self::Client(command) => command.run(options),
            Self::Services(command) => command.run(options),
            Self::Node(command) => command.run(options),
            Self::Config(command) => command.run(options),
            Self::Upgrade(command) => command.run(options),
            Self::Backup(command) => command.run(options),
            Self::Bench(command) => command.run(options),
            Self::Check(command) => command.run(options),
        }
    }
}
