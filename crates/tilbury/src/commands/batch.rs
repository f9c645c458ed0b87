//! `tilbury batch`: ends a batch.

use anyhow::{Context, ensure};
use serde_json::json;
use tilbury_payer::{Fate, Payer, RowResult};
use tilbury_types::ResultCode;

use super::payer_arguments::print_progress;
use super::payer_outcome::{report_actions, report_run};
use super::sender_arguments::SenderArguments;
use crate::output::Output;

const EXAMPLE: &str = "Example:\n  tilbury batch cancel --batch 2027-01 --genesis genesis.json --gateway http://127.0.0.1:7402 --key payer.key";

/// Cancel the unpaid rows of a batch.
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make sure that --batch pays no further row, from any machine or signed file, and count the rows that it has paid.
    ///
    /// The name of a file that ran without --batch is its absolute path. Pass the batch's --deadline, if it has one.
    #[command(after_help = EXAMPLE)]
    Cancel {
        /// The asset in which the sender pays the fee. The default is the one of which it has most.
        #[arg(long, value_name = "CODE")]
        fee_asset: Option<String>,
        #[command(flatten)]
        sender: SenderArguments,
    },
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let Command::Cancel { fee_asset, sender: arguments } = arguments.command;
    ensure!(arguments.unsigned.is_none(), "a cancellation needs --key, not --unsigned");
    let (mut sender, name) =
        (arguments.load_sender(output)?, arguments.batch.as_deref().context("--batch is required")?);
    let fee_asset = sender
        .parse_input(|_, assets| fee_asset.as_deref().map(|code| assets.require_asset(Some(code))).transpose())?;
    let cancel_batch =
        async |payer: &mut Payer| payer.cancel_batch(name, fee_asset, |it| print_progress(it, output)).await;
    let ((result, paid_count), payer) = sender.run_payer((arguments.build_config(), false), cancel_batch)?;
    let RowResult { id: Some(id), fate: Some(Fate::Executed { height, code: ResultCode::CANCELLED }), .. } = result
    else {
        return report_actions(payer, &[result], output);
    };
    report_run(payer, |_| {
        output.print_result(
            &json!({ "status": "cancelled", "id": id, "height": height, "paid_count": paid_count }),
            format_args!("batch {name:?} is cancelled at height {height}, after it has paid {paid_count} rows"),
        )
    })
}
