//! Commands that run store nodes: `store`, `init`, `up` and `cert`.

use clap::Subcommand;

use crate::options::GlobalOptions;

#[derive(Debug, Subcommand)]
pub enum Command {}

impl Command {
    pub fn run(self, _options: &GlobalOptions) -> anyhow::Result<()> {
        match self {}
    }
}
