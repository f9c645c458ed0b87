//! The subcommands. Each module has an `Arguments` type and a `run_command` function.

use crate::output::Output;

#[derive(clap::Subcommand)]
pub(crate) enum Command {}

impl Command {
    pub(crate) fn run(self, output: Output) -> anyhow::Result<()> {
        match self {}
    }
}
