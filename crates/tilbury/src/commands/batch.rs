//! `tilbury batch`: ends a batch.

use anyhow::{Context, ensure};
use serde_json::json;
use tilbury_payer::{Cancellation, Payer, REVOCATION_NAME_PREFIX, RowOutcome};
use tilbury_types::ResultCode;

use super::payer_arguments::RunEffect;
use super::payer_outcome::{check_report, report_actions};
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
    /// Make sure that --batch pays no further row, from any machine or signed file, and count its paid non-refund rows.
    ///
    /// `transaction inspect` prints the name of a transaction file without a batch.
    /// The order of `exchange` or `hold create` is a batch too, and a placed hold counts as a paid row.
    #[command(after_help = EXAMPLE)]
    Cancel {
        /// The asset in which the sender pays the fee. The default is one that it issues, or that of which it has most.
        #[arg(long, value_name = "CODE")]
        fee_asset: Option<String>,
        #[command(flatten)]
        sender: SenderArguments,
    },
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let Command::Cancel { fee_asset, sender: arguments } = arguments.command;
    ensure!(arguments.unsigned.is_none(), "a cancellation needs --key, not --unsigned");
    let mut sender = arguments.load_sender(output)?;
    let name = arguments.batch.as_deref().context("--batch is required")?;
    let fee_asset = sender
        .parse_input(|_, assets| fee_asset.as_deref().map(|code| assets.require_asset(Some(code))).transpose())?;
    let cancel_batch = async |payer: &Payer| payer.cancel_batch(name, fee_asset).await;
    let (Cancellation { result, paid_count }, _) =
        sender.run_payer(arguments.build_config(), RunEffect::Retry, cancel_batch)?;
    let status = match result.outcome {
        Some(RowOutcome::Executed { code: ResultCode::CANCELLED, .. }) => "cancelled",
        Some(RowOutcome::Expired { .. }) => "expired",
        _ => return report_actions(&[result], output),
    };
    let mut line = json!({ "status": status, "batch": name, "id": result.id, "height": result.outcome.map(RowOutcome::get_height) });
    if name.starts_with(REVOCATION_NAME_PREFIX) {
        let text = "the file is revoked; `tilbury transaction submit` reports what it has executed before";
        return check_report(output.print_result(&line, text));
    }
    line["paid_non_refund_count"] = paid_count.into();
    line["is_lower_bound"] = false.into();
    let text = format_args!("batch {name:?} is {status}, after it has paid {paid_count} rows, not counting refunds");
    check_report(output.print_result(&line, text))
}
