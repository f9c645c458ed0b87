//! `tilbury batch`: ends a batch.

use std::path::Path;

use anyhow::{Context, ensure};
use serde_json::json;
use tilbury_payer::{Fate, Payer, REVOCATION_NAME_PREFIX, RowResult};
use tilbury_types::ResultCode;

use super::output_file::resolve_path;
use super::payer_arguments::print_progress;
use super::payer_outcome::{report_actions, report_run};
use super::sender_arguments::SenderArguments;
use crate::output::Output;

/// What the name of a payment file ends with, so that it is recognized after its deletion.
const FILE_EXTENSIONS: [&str; 4] = [".csv", ".tsv", ".txt", ".xlsx"];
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
    /// The name of a file that ran without --batch is its path. Pass the batch's --deadline, if it has one.
    /// `transaction inspect` prints the name of a transaction file without a batch.
    /// The order of `exchange` or `hold create` is a batch too, and a placed hold counts as a paid row.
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
    // A file's batch is named by its absolute path, but the relative one can have been a --batch name too.
    let is_file = Path::new(name).is_file() || FILE_EXTENSIONS.iter().any(|it| name.to_lowercase().ends_with(it));
    let path = resolve_path(Path::new(name)).filter(|path| is_file && path != Path::new(name));
    let names: Vec<_> = path.iter().map(|path| path.display().to_string()).chain([name.into()]).collect();
    let is_cancelled = |result: &RowResult| result.fate.and_then(Fate::get_code) == Some(ResultCode::CANCELLED);
    let cancel_batches = async |payer: &mut Payer| {
        let (mut result, mut paid_count) = (RowResult::NOT_SENT, 0);
        for name in &names {
            payer.mark_reported()?;
            let (batch_result, count) = payer.cancel_batch(name, fee_asset, |it| print_progress(it, output)).await?;
            (result, paid_count) = (batch_result, paid_count + count);
            if !is_cancelled(&result) {
                break;
            }
        }
        Ok((result, paid_count))
    };
    let ((result, paid_count), payer) = sender.run_payer((arguments.build_config(), false), cancel_batches)?;
    if !is_cancelled(&result) {
        return report_actions(payer, &[result], output);
    }
    let height = result.fate.map(Fate::get_height);
    report_run(payer, |payer| {
        if name.starts_with(REVOCATION_NAME_PREFIX) {
            return output.print_result(
                &json!({ "status": "cancelled", "batch": name, "id": result.id, "height": height }),
                format_args!("the file is revoked; `tilbury transaction submit` reports what it has executed before"),
            );
        }
        let is_lower_bound = payer.has_unrecognized_payments()?;
        let line = json!({
            "status": "cancelled", "batch": name, "id": result.id, "height": height,
            "paid_non_refund_count": paid_count, "is_lower_bound": is_lower_bound,
        });
        let note =
            if is_lower_bound { " or rows of releases before 0.4.0, which need their key file or journal" } else { "" };
        output.print_result(
            &line,
            format_args!(
                "batch {name:?} is cancelled, after it has paid {paid_count} rows, not counting refunds{note}"
            ),
        )
    })
}
