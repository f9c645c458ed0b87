//! The `tilbury` command line.

mod allocator;
mod commands;
#[cfg(feature = "test-tools")]
mod heap_meter;
mod logging;
mod output;

use std::process::ExitCode;

use clap::Parser;

use crate::output::{ExitError, Output};

/// A validator network with fast, provable finality, and light clients that trust no node.
#[derive(Parser)]
#[command(name = "tilbury", version, after_help = "Example:\n  tilbury node --config validator.toml")]
#[cfg_attr(feature = "test-tools", command(after_help = "Example:\n  tilbury demo"))]
struct Arguments {
    /// Print results and errors as JSON, one object per line.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    allocator::configure_allocator();
    let arguments = Arguments::parse();
    let output = Output { is_json: arguments.json };
    match arguments.command.run(output) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            output.print_error(&error);
            error.downcast_ref::<ExitError>().map_or(ExitCode::FAILURE, |error| error.code.into())
        }
    }
}
