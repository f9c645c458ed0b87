//! `tilbury signer`: inspects, moves and recovers a validator's watermarks.

use std::path::PathBuf;
use std::time::Duration;

use tilbury_node::{NodeConfig, RecoveryReport};
use tilbury_types::BlockId;

use super::node::{open_gateway, parse_block_id, read_config};
use crate::output::Output;

/// Export, import or recover the signer file of a stopped validator. No command lowers a watermark.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tilbury signer export --config validator.toml --output signer.json")]
pub(crate) struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write the watermarks to a file for another machine, and fence this one.
    #[command(after_help = "Example:\n  tilbury signer export --config validator.toml --output signer.json")]
    Export {
        /// The node's TOML configuration.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The file to create.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Merge exported watermarks into the signer file, and create it if it is missing.
    #[command(after_help = "Example:\n  tilbury signer import --config validator.toml --input signer.json")]
    Import {
        /// The node's TOML configuration.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The file that `signer export` wrote.
        #[arg(long, value_name = "FILE")]
        input: PathBuf,
    },
    /// End a fence at once, with watermarks from the signatures that peers hold. Use it only if the chain has halted.
    #[command(after_help = "Example:\n  tilbury signer recover --config validator.toml")]
    Recover {
        /// The node's TOML configuration.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Time for connecting to peers.
        #[arg(long, default_value_t = 3, value_name = "SECONDS")]
        connection_time_s: u32,
        /// The last final block of the highest surviving node, gateways included. With it, the command does not wait for
        /// silent nodes or unproven claims. A block that is too low forks the chain.
        #[arg(long, value_name = "HEIGHT:HASH", value_parser = parse_block_id)]
        final_block: Option<BlockId>,
    },
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    match arguments.action {
        Action::Export { config, output: path } => {
            let export = tilbury_node::export_signer(&NodeConfig::read_file(&config)?, &path)?;
            let text = format!("Wrote {}. Do not start this node again.", path.display());
            if export.is_fenced() {
                output.print_warning(
                    "the signer was already exported or fenced, so a node that imports this file is fenced too. \
                     If an earlier export exists and no node has used it, import that one",
                );
            }
            output.print_result(&export, text)
        }
        Action::Import { config, input } => {
            let state = tilbury_node::import_signer(&NodeConfig::read_file(&config)?, &input)?;
            output.print_result(&state, format!("Imported the watermarks: {}", serde_json::to_string(&state)?))
        }
        Action::Recover { config, connection_time_s, final_block } => {
            let (config, gateway_config) = read_config(&config)?;
            // The node catches up, so a gateway must store the receipts of those blocks.
            let (role, gateway) = gateway_config.map(|it| open_gateway(&config, it)).transpose()?.unzip();
            let (runtime, connection_time) =
                (tokio::runtime::Runtime::new()?, Duration::from_secs(connection_time_s.into()));
            let result = runtime.block_on(tilbury_node::recover_signer(&config, role, connection_time, final_block));
            gateway.map(|gateway| runtime.block_on(gateway.shut_down())).transpose()?;
            let report = result?;
            output.print_result(&report, format_report(&report)?)
        }
    }
}

fn format_report(RecoveryReport { state, recovery }: &RecoveryReport) -> serde_json::Result<String> {
    let (BlockId { height, hash }, state) = (recovery.finalized, serde_json::to_string(state)?);
    let mut text =
        format!("Recovered at block {height} ({hash}) with the answers of {} nodes: {state}", recovery.peer_count);
    if !recovery.silent_seats.is_empty() {
        text += &format!("\nThese seats have not answered: {}", serde_json::to_string(&recovery.silent_seats)?);
    }
    Ok(text)
}
