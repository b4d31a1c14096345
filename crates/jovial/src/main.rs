//! The `jovial` command.

mod allocator;
mod commands;
mod options;
mod output;
mod runtime;

use std::process::ExitCode;

use clap::Parser;

use crate::commands::Command;
use crate::options::GlobalOptions;
use crate::output::Output;

/// A replicated store for the control layer of a streaming warehouse.
#[derive(Debug, Parser)]
#[command(name = "jovial", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: GlobalOptions,
}

fn main() -> ExitCode {
    let Arguments { command, options } = Arguments::try_parse().unwrap_or_else(|error| {
        Output::new(std::env::args_os().any(|argument| argument == "--json"))
            .exit_with_usage_error(&error)
    });
    options.start_logging();
    match command.run(&options) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => options.output().report_failure(&error),
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn define_consistent_arguments() {
        super::Arguments::command().debug_assert();
    }
}
