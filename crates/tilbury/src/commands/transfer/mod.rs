//! `tilbury transfer`

mod report;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use tilbury_api::FinalityMode;
use tilbury_client::{PaymentRequest, QueryClient, QueryConfig, parse_reference_text, write_file_atomically};
use tilbury_light::LightClient;
use tilbury_payer::{BatchName, BatchOptions, Payer, PayerConfig, Row, RowOutcome, RowResult};
use tilbury_payment_file::{DecimalSeparator, PaymentRow, ReadOptions};
use tilbury_types::{Address, Lane, Reference, ShortBytes, TransactionId, Transfer, encode};

pub(super) use self::report::{report_file, write_partial_results};
use super::assets::AssetList;
use super::client_arguments::{create_finality_parser, create_lane_parser, create_runtime};
use super::file_arguments::FileArguments;
use super::governance::Demand;
use super::payer_arguments::RunEffect;
use super::payer_outcome::{OutcomeError, check_report, check_result};
use super::sender_arguments::{Sender, SenderArguments, get_effect};
use crate::output::Output;

/// Send one payment or a file of payments, and prove the outcome of each. It fails unless every payment is final.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tilbury transfer --genesis genesis.json --gateway http://127.0.0.1:7402 --key payer.key --to til1... --amount 12.50 --batch order-1042
  tilbury transfer --genesis genesis.json --gateway http://127.0.0.1:7402 --key payer.key --file payroll.csv --batch 2027-01

A file has a header with the columns recipient and amount, and optionally asset, lane, and one of reference,
partner_address and refund per row. After a crash or a timeout, run it again with the same --batch: no row is paid twice.

Exit codes: 0 every row is paid; 1 refused, and this run has nothing in flight; 3 a row has failed or expired; 4 a row may be paid.")]
#[command(mut_args = shorten_help)]
pub(crate) struct Arguments {
    #[command(flatten)]
    sender: SenderArguments,
    /// The asset's code, for rows without one too. It is optional if the genesis document has one asset.
    #[arg(long, value_name = "CODE")]
    asset: Option<String>,
    /// The certificates that count as proof of finality.
    #[arg(long, default_value = "direct-child", value_parser = create_finality_parser())]
    finality: FinalityMode,
    /// Send even if the proven balance does not cover every payment. Each failed payment costs its fee.
    #[arg(long)]
    skip_balance_check: bool,
    /// Check the payments, print those that a run would pay, and send nothing.
    #[arg(long, conflicts_with = "unsigned")]
    dry_run: bool,

    /// The recipient.
    #[arg(
        long,
        value_name = "ADDRESS",
        required_unless_present_any = ["file", "request"],
        requires = "amount",
        help_heading = "One payment"
    )]
    to: Option<Address>,
    /// The amount, such as 12.50. The sender pays the asset's fee in addition.
    #[arg(long, help_heading = "One payment")]
    amount: Option<String>,
    /// The recipient's lane.
    #[arg(long, default_value = "0", value_parser = create_lane_parser(), help_heading = "One payment")]
    lane: Lane,
    /// The recipient's invoice identifier.
    #[arg(long, visible_alias = "invoice", value_name = "TEXT", value_parser = parse_reference_text)]
    #[arg(group = "purpose", help_heading = "One payment")]
    reference: Option<ShortBytes>,
    /// The account on the partner ledger that the bridge pays.
    #[arg(long, value_name = "TEXT", value_parser = parse_reference_text)]
    #[arg(group = "purpose", help_heading = "One payment")]
    partner_address: Option<ShortBytes>,
    /// The payment to the sender that this one refunds. It must come from --to. It names the batch, so --batch has no effect.
    #[arg(long, value_name = "ID", group = "purpose", help_heading = "One payment")]
    refund: Option<TransactionId>,
    /// The position of this refund among those of the payment. Each number executes once, and a failure uses it up.
    #[arg(long, value_name = "N", default_value = "1", requires = "refund", help_heading = "One payment")]
    refund_number: std::num::NonZeroU32,
    /// A payment request from `tilbury invoice`, instead of --to. It is paid once, however often the command runs.
    #[arg(long, value_name = "URI", conflicts_with_all = ["to", "amount", "asset", "lane", "purpose", "batch", "file", "unsigned"])]
    #[arg(help_heading = "One payment")]
    request: Option<String>,
    /// Write the payment proof to this file, for `tilbury light verify`.
    #[arg(long, value_name = "FILE", help_heading = "One payment")]
    proof: Option<PathBuf>,

    /// A CSV or .xlsx file with one payment per row.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["to", "amount", "lane", "purpose", "proof"])]
    #[arg(help_heading = "A file")]
    file: Option<PathBuf>,
    /// The CSV file that receives each row's outcome. The default is --file with the extension .results.csv.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["to", "request"], help_heading = "A file")]
    results: Option<PathBuf>,
    /// The decimal separator of the amounts. It is needed only if they are ambiguous, as 1,250 is.
    #[arg(long, conflicts_with_all = ["to", "request"], value_parser = create_separator_parser(), help_heading = "A file")]
    decimal_separator: Option<DecimalSeparator>,
    #[command(flatten, next_help_heading = "A file")]
    layout: FileArguments,
}

/// The options that `-h` lists beside the global ones. `--help` lists all.
const MAIN_OPTIONS: [&str; 17] = [
    "genesis",
    "gateway",
    "key",
    "account",
    "batch",
    "new-order",
    "deadline",
    "asset",
    "dry-run",
    "unsigned",
    "to",
    "amount",
    "reference",
    "refund",
    "request",
    "file",
    "total",
];

fn shorten_help(argument: clap::Arg) -> clap::Arg {
    let is_main_option = argument.get_long().is_some_and(|name| MAIN_OPTIONS.contains(&name));
    argument.hide_short_help(!is_main_option)
}

fn create_separator_parser() -> impl TypedValueParser<Value = DecimalSeparator> {
    PossibleValuesParser::new(["point", "comma"])
        .map(|name| if name == "point" { DecimalSeparator::Point } else { DecimalSeparator::Comma })
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let mut sender = arguments.sender.load_sender(output)?;
    let mut config = arguments.sender.build_config();
    config.subscription.finality = arguments.finality;
    let mut options =
        BatchOptions { is_balance_checked: !arguments.skip_balance_check, ..arguments.sender.build_options() };
    let (request_name, payments) = match &arguments.request {
        Some(uri) => {
            let request = sender.parse_input(|genesis, assets| {
                PaymentRequest::parse_uri(uri, genesis.compute_chain_id(), &assets.records)
                    .context("--request is refused")
            })?;
            options.request_expiry_ms = request.expiry_ms;
            (
                Some(BatchName::Request(request.derive_batch_name())),
                vec![PaymentRow { line_number: 1, transfer: request.to_transfer() }],
            )
        }
        // A file is valid only if it names no other asset than those of its rows, so it is read with all of them.
        None if arguments.file.is_some() => {
            // An asset of the latest final block takes two more blocks to prove. Only a file that is invalid without it
            // waits for them, unless it cannot be read twice.
            let is_rereadable = arguments.file.as_ref().is_some_and(|path| path.is_file());
            sender.refresh_assets(if is_rereadable { Demand::Optional } else { Demand::Required });
            let rows = match is_rereadable {
                true => sender.parse_input(|_, assets| arguments.read_rows(assets, output))?,
                false => arguments.read_rows(&sender.assets, output)?,
            };
            options.asset_count = Some(sender.assets.records.len());
            (None, rows)
        }
        None => (None, sender.parse_input(|_, assets| arguments.read_rows(assets, output))?),
    };
    let rows = Vec::from_iter(payments.iter().map(Row::from));
    // Only a file with several parts waits for one before it sends the next.
    config.continues_from_commit =
        arguments.finality == FinalityMode::DirectChild && rows.len() > tilbury_types::MAX_LEG_COUNT;
    let batch_name = match (request_name, arguments.refund) {
        (Some(name), _) => name,
        (None, Some(original_id)) => BatchName::Refund { original_id, number: arguments.refund_number.get() },
        (None, None) if arguments.dry_run && arguments.sender.batch.is_none() => BatchName::Unnamed,
        (None, None) => arguments.sender.choose_batch_name(&rows, arguments.file.is_some(), output)?,
    };
    let results_path = arguments
        .file
        .as_ref()
        .map(|file| arguments.results.clone().unwrap_or_else(|| file.with_extension("results.csv")));
    if arguments.dry_run {
        let results = check_rows(&sender, config, options, &batch_name, &rows)?;
        return report::print_dry_run(&sender.assets.records, &payments, &results, output);
    }
    let unsigned_path = &arguments.sender.unsigned;
    for (option, path) in [("--results", &results_path), ("--proof", &arguments.proof), ("--unsigned", unsigned_path)] {
        path.iter().try_for_each(|path| arguments.sender.check_output_path(option, path, arguments.file.as_deref()))?;
    }
    if let Some(path) = unsigned_path {
        return sender.write_unsigned_file(path, options, &batch_name, &rows);
    }
    let pay_rows = async |payer: &Payer| {
        let report = payer.execute_rows(&batch_name, &rows, options).await;
        results_path
            .iter()
            .for_each(|path| write_partial_results(&report, &sender.assets.records, &payments, path, output));
        report.into_result()
    };
    let (results, light_client) = sender.run_payer(config, get_effect(&batch_name), pay_rows)?;
    if let Some(results_path) = results_path {
        return report_file(&sender.assets.records, &payments, &results, &results_path, output);
    }
    check_report(report::print_result(results[0], output).and_then(|()| {
        let written = create_runtime()?.block_on(arguments.write_proof(results[0], light_client));
        written.context("the transfer has executed, but its --proof was not written")
    }))?;
    check_result("transfer", results[0])
}

/// Returns the state of each row. A file can be checked by someone who has neither the key nor a gateway.
fn check_rows(
    sender: &Sender,
    mut config: PayerConfig,
    options: BatchOptions,
    batch_name: &BatchName,
    rows: &[Row],
) -> anyhow::Result<Vec<RowResult>> {
    config.query.retry_timeout = Duration::ZERO;
    let check_rows = async |payer: &Payer| match payer.check_rows(batch_name, rows, options).await {
        Err(error @ tilbury_payer::PayError::Client(_)) => Err(error),
        result => Ok(result),
    };
    match sender.run_payer(config, RunEffect::None, check_rows) {
        Ok((results, _)) => Ok(results?),
        Err(error) if OutcomeError::is_interruption(&error) => Err(error),
        Err(error) => {
            sender.output.print_warning(format_args!("the rows were not compared with earlier payments: {error:#}"));
            Ok(vec![RowResult::NOT_SENT; rows.len()])
        }
    }
}

impl Arguments {
    fn build_read_options(&self, assets: &AssetList) -> anyhow::Result<ReadOptions> {
        let default_asset = assets.select_asset(self.asset.as_deref())?;
        Ok(ReadOptions { default_asset, decimal_separator: self.decimal_separator })
    }

    fn read_rows(&self, assets: &AssetList, output: Output) -> anyhow::Result<Vec<PaymentRow>> {
        if let Some(path) = &self.file {
            let options = self.build_read_options(assets)?;
            return self.layout.read_payment_rows(path, (&assets.records, options), self.dry_run, output);
        }
        let (recipient, amount) = self.to.zip(self.amount.as_deref()).context("--to and --amount are required")?;
        let (asset, amount) = assets.parse_price(self.asset.as_deref(), amount)?;
        let reference = match (&self.reference, &self.partner_address, self.refund) {
            (Some(bytes), ..) => Reference::Invoice(bytes.clone()),
            (_, Some(bytes), _) => Reference::PartnerAddress(bytes.clone()),
            (.., refund) => refund.map_or(Reference::None, Reference::Refund),
        };
        Ok(vec![PaymentRow {
            line_number: 1,
            transfer: Transfer { recipient, lane: self.lane, asset, amount, reference },
        }])
    }

    async fn write_proof(&self, result: RowResult, light_client: LightClient) -> anyhow::Result<()> {
        if let (Some(path), Some(id), Some(RowOutcome::Executed { .. })) = (&self.proof, result.id, result.outcome) {
            let mut client =
                QueryClient::new(self.sender.payer.chain.gateways.create_pool()?, light_client, QueryConfig::default());
            write_file_atomically(path, &encode(&client.fetch_receipt(&id).await?.1))?;
        }
        Ok(())
    }
}
