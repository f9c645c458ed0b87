//! `tilbury exchange`

use std::path::{Path, PathBuf};

use anyhow::Context;
use serde_json::json;
use tilbury_api::AmountView;
use tilbury_client::{get_unix_time_ms, parse_reference_text, read_small_file};
use tilbury_payer::{MAX_QUOTE_LIFETIME_MS, PayError, Payer, Quote, QuoteTerms, QuoteView};
use tilbury_types::{Address, Genesis, Lane, Reference, Transfer};

use super::assets::AssetList;
use super::client_arguments::{GenesisArguments, create_lane_parser};
use super::file_arguments::request_approval;
use super::output_file::write_output_file;
use super::payer_arguments::RunEffect;
use super::payer_outcome::check_report;
use super::payment_arguments::PaymentArguments;
use super::sender_arguments::OnlineSenderArguments;
use super::time_arguments::format_time;
use crate::output::Output;

/// Exchange two assets at a dealer's firm quote, or pay with a sponsor's fees. All transfers execute, or none.
#[derive(clap::Args)]
#[command(after_help = ACCEPT_EXAMPLE)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

const ACCEPT_EXAMPLE: &str = "Example:
  tilbury exchange accept quote.json --genesis genesis.json --gateway http://127.0.0.1:7402 --key customer.key";

#[derive(clap::Subcommand)]
enum Command {
    /// As a dealer, sign a quote: the customer pays you --amount, and you pay --payout-amount to --to, and all fees.
    #[command(after_help = "Example:
  tilbury exchange quote --customer til1... --amount 300 --asset USD --to til1... --payout-amount 38700 --payout-asset KES \\
      --batch order-1042 --output quote.json --genesis genesis.json --gateway http://127.0.0.1:7402 --key dealer.key")]
    Quote {
        #[command(flatten)]
        payout: PayoutArguments,
        #[command(flatten)]
        offer: OfferArguments,
    },
    /// As a sponsor, sign a quote in which the customer pays --amount to --to, and you pay only the fees.
    #[command(after_help = "Example:
  tilbury exchange sponsor --customer til1... --amount 20 --asset USD --to til1... \\
      --batch order-1043 --output quote.json --genesis genesis.json --gateway http://127.0.0.1:7402 --key sponsor.key")]
    Sponsor(OfferArguments),
    /// Print a quote's legs, with the fees that this machine has last verified. It needs no gateway.
    #[command(after_help = "Example:\n  tilbury exchange show quote.json --genesis genesis.json")]
    Show {
        /// The quote.
        file: PathBuf,
        #[command(flatten)]
        genesis: GenesisArguments,
    },
    /// As the customer, see every leg and fee of a quote, sign it, and prove its result. A rerun pays nothing twice.
    #[command(after_help = ACCEPT_EXAMPLE)]
    Accept {
        /// The quote.
        file: PathBuf,
        /// Sign without the prompt. A script needs it.
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        sender: OnlineSenderArguments,
    },
}

#[derive(clap::Args)]
struct PayoutArguments {
    /// The amount that --to receives.
    #[arg(long, value_name = "AMOUNT")]
    payout_amount: String,
    /// Its asset's code.
    #[arg(long, value_name = "CODE")]
    payout_asset: String,
    /// Your lane for the customer's payment, whose reference is --batch.
    #[arg(long, value_name = "LANE", default_value = "0", value_parser = create_lane_parser())]
    dealer_lane: Lane,
}

#[derive(clap::Args)]
struct OfferArguments {
    /// The only account that can accept the quote.
    #[arg(long, value_name = "ADDRESS", requires = "batch")]
    customer: Address,
    #[command(flatten)]
    payment: PaymentArguments,
    /// A further amount of --asset that the customer pays.
    #[arg(long, value_name = "AMOUNT", requires = "commission_to")]
    commission: Option<String>,
    /// The account that receives the commission, with the reference --batch.
    #[arg(long, value_name = "ADDRESS", requires = "commission")]
    commission_to: Option<Address>,
    /// The time after which the quote cannot execute. Above 240, it costs you the account price.
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_QUOTE_LIFETIME_MS / 1000))]
    expires_in_s: u64,
    /// The file to write, for the customer.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    sender: OnlineSenderArguments,
}

impl OfferArguments {
    fn parse_terms(
        &self,
        payout: Option<&PayoutArguments>,
        dealer: Address,
        assets: &AssetList,
    ) -> anyhow::Result<QuoteTerms> {
        let (order, transfer) = (self.sender.batch.clone().unwrap_or_default(), self.payment.parse_transfer(assets)?);
        let build_transfer = |recipient, lane, amount| {
            let reference = Reference::Invoice(parse_reference_text(&order).context("--batch")?);
            anyhow::Ok(Transfer { recipient, lane, asset: transfer.asset, amount, reference })
        };
        let commission = self.commission_to.zip(self.commission.as_deref()).map(|(recipient, amount)| {
            build_transfer(recipient, Lane(0), assets.parse_amount("--commission", transfer.asset, amount)?)
        });
        let (payment, payout) = match payout {
            Some(PayoutArguments { payout_amount, payout_asset, dealer_lane }) => {
                let asset = assets.require_asset(Some(payout_asset)).context("--payout-asset")?;
                let amount = assets.parse_amount("--payout-amount", asset, payout_amount)?;
                (build_transfer(dealer, *dealer_lane, transfer.amount)?, Some(Transfer { asset, amount, ..transfer }))
            }
            None => (transfer, None),
        };
        let expiry_ms = get_unix_time_ms() + self.expires_in_s * 1000;
        let deadline_s = self.sender.build_options().order.deadline_s;
        Ok(QuoteTerms {
            customer: self.customer,
            order,
            payment,
            payout,
            commission: commission.transpose()?,
            expiry_ms,
            deadline_s,
        })
    }

    fn write_quote(&self, payout: Option<&PayoutArguments>, output: Output) -> anyhow::Result<()> {
        self.sender.check_output_path("--output", &self.output, None)?;
        let mut sender = self.sender.load_sender(output)?;
        let dealer = sender.get_account()?;
        let terms = sender.parse_input(|_, assets| self.parse_terms(payout, dealer, assets))?;
        let create_quote = async |payer: &Payer| payer.create_quote(terms).await;
        let ((quote, view), _) = sender.run_payer(self.sender.build_config(), RunEffect::None, create_quote)?;
        write_output_file("--output", &self.output, &quote.to_bytes())?;
        print_quote(&view, output)
    }
}

fn read_quote(path: &Path, genesis: &Genesis) -> anyhow::Result<Quote> {
    Ok(Quote::from_bytes(&read_small_file(path)?, genesis.compute_chain_id()).map_err(PayError::from)?)
}

fn format_amounts(amounts: &[AmountView]) -> String {
    Vec::from_iter(amounts.iter().map(AmountView::to_string)).join(" and ")
}

fn print_quote(view: &QuoteView, output: Output) -> anyhow::Result<()> {
    let mut lines = vec![format!("Quote for order {:?}, until {}", view.order, format_time(view.expires_ms))];
    for leg in &view.legs {
        let kind = leg.reference_kind.as_deref().filter(|kind| *kind != "invoice").unwrap_or("reference");
        let reference = leg.reference.as_ref().map(|text| format!(", {kind} {text:?}")).unwrap_or_default();
        lines.push(format!("  {}: {}, fee {}", leg.role, leg.amount, leg.fee));
        lines.push(format!("    from {}\n    to   {}, lane {}{reference}", leg.from, leg.to, leg.lane));
    }
    lines.push(format!("The customer pays {} in total, and no fee.", format_amounts(&view.customer_pays)));
    lines.push(format!(
        "{} pays the fees: at most {} with account prices.",
        view.dealer,
        format_amounts(&view.max_fees)
    ));
    output.print_result(view, lines.join("\n"))
}

fn accept_quote(
    path: &Path,
    is_confirmed: bool,
    arguments: &OnlineSenderArguments,
    output: Output,
) -> anyhow::Result<()> {
    let sender = arguments.load_sender(output)?;
    let quote = read_quote(path, &sender.genesis)?;
    let order = &quote.get_terms().order;
    anyhow::ensure!(
        arguments.batch.as_ref().is_none_or(|name| name == order),
        "the quote is for the order {order:?}, not for --batch"
    );
    let confirm_quote = |view: &QuoteView| {
        print_quote(view, output).is_ok()
            && (is_confirmed || request_approval("Accept this quote?", output).unwrap_or(false))
    };
    let deadline_s = arguments.build_options().order.deadline_s;
    let accept = async |payer: &Payer| payer.accept_quote(&quote, deadline_s, Some(&confirm_quote)).await;
    let (tilbury_payer::ExchangeResult { id, height, is_from_earlier_run }, _) =
        sender.run_payer(arguments.build_config(), RunEffect::Retry, accept)?;
    let origin = if is_from_earlier_run { " (sent by an earlier run)" } else { "" };
    check_report(output.print_result(
        &json!({ "status": "paid", "order": order, "id": id, "height": height, "is_from_earlier_run": is_from_earlier_run }),
        format_args!("Final at height {height}: {id}{origin}"),
    ))
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    match arguments.command {
        Command::Quote { payout, offer } => offer.write_quote(Some(&payout), output),
        Command::Sponsor(offer) => offer.write_quote(None, output),
        Command::Show { file, genesis } => {
            let (genesis, assets) = genesis.read_chain()?;
            let quote = read_quote(&file, &genesis)?;
            let has_assets = quote.iterate_legs().all(|(.., it)| usize::from(it.asset.0) < assets.records.len());
            anyhow::ensure!(has_assets, "the quote has an unknown asset; `tilbury governance` updates the list");
            print_quote(&quote.to_view(&assets.records), output)
        }
        Command::Accept { file, yes, sender } => accept_quote(&file, yes, &sender, output),
    }
}
