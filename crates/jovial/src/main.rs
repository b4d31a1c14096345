//! The `jovial` command.

mod allocator;
mod commands;
mod log_queue;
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
    jovial_net::raise_descriptor_limit();
    let result = command.run(&options);
    log_queue::flush_logs();
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            runtime::limit_time_to_exit();
            options.output().report_failure(&error)
        }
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
