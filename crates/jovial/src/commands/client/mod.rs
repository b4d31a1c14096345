//! Commands that use and inspect a running store.

use clap::Subcommand;

use crate::options::GlobalOptions;

#[derive(Debug, Subcommand)]
pub enum Command {}

impl Command {
    pub fn run(self, _options: &GlobalOptions) -> anyhow::Result<()> {
        match self {}
    }
}
