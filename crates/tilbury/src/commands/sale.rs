//! `tilbury sale`

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use serde_json::json;
use tilbury_consumer::{
    Checkout, ConsumerError, Payment, PaymentHandler, RefundedPayment, Terminal, read_payment_records,
};
use tilbury_payer::BatchName;
use tilbury_types::{Genesis, Lane, Leg, Reference, Transfer};

use super::client_arguments::{GenesisArguments, RefundGatewayArguments, check_chain, create_runtime};
use super::record_view::RecordView;
use super::sender_arguments::SenderArguments;
use crate::output::Output;

/// Settle the paid sales that a terminal has only recorded, as after a restart or a restore. It can be running.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tilbury sale list --genesis genesis.json --state till.db
  tilbury sale deliver --genesis genesis.json --state till.db 17
  tilbury sale refund --genesis genesis.json --gateway http://127.0.0.1:7402 --key merchant.key --terminal till.db 18")]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Args)]
struct TerminalArguments {
    #[command(flatten)]
    genesis: GenesisArguments,
    /// The terminal's database.
    #[arg(long, value_name = "FILE")]
    state: PathBuf,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the payments whose goods may or may not have been handed over.
    List(TerminalArguments),
    /// State that the goods of these payments have been handed over, or are handed over now.
    Deliver {
        #[command(flatten)]
        terminal: TerminalArguments,
        /// The sequence numbers that `sale list` shows.
        #[arg(value_name = "PAYMENT", required = true, value_parser = clap::value_parser!(u64).range(1..1 << 62))]
        sequences: Vec<u64>,
        #[command(flatten)]
        gateways: RefundGatewayArguments,
        /// Ask no gateway whether the sale is refunded.
        #[arg(long)]
        skip_refund_check: bool,
    },
    /// Return what remains of a sale's payments. It cannot be delivered afterwards, and a repeated command pays nothing again.
    Refund {
        #[command(flatten)]
        sender: Box<SenderArguments>,
        /// The terminal's database.
        #[arg(long, value_name = "FILE", conflicts_with = "batch")]
        terminal: PathBuf,
        /// The sequence number that `sale list` shows.
        #[arg(value_name = "PAYMENT", value_parser = clap::value_parser!(u64).range(1..1 << 62))]
        sequence: u64,
    },
}

fn open_checkout(path: &Path, genesis: &Genesis) -> anyhow::Result<Checkout> {
    check_chain(path, genesis)?;
    Ok(Checkout::open(path)?)
}

/// Fails if the sale of the payment `sequence` is refunded in full, or if no gateway proves its refunds.
fn check_refunds(
    checkout: &Checkout,
    sequence: u64,
    gateways: &RefundGatewayArguments,
    output: Output,
) -> anyhow::Result<()> {
    let advice = "check `tilbury statement`, and pass --skip-refund-check";
    let result = create_runtime()?.block_on(checkout.fetch_sale_refunds(sequence, gateways.create_pool()?.as_ref()));
    let payments = match result {
        Err(error @ ConsumerError::Storage(_)) => return Err(error.into()),
        Err(error) => bail!("cannot read the refunds of payment #{sequence}: {error}. Retry, or {advice}"),
        Ok(payments) => {
            payments.with_context(|| format!("no gateway proves all refunds of payment #{sequence}; {advice}"))?
        }
    };
    ensure!(
        payments.iter().any(|it| it.remainder.0 > 0),
        "payment #{sequence} is refunded in full; `tilbury sale refund` records that, and sends nothing"
    );
    if payments.iter().any(|it| it.refund_count > 0) {
        output.print_warning(format_args!("the sale of payment #{sequence} is partly refunded"));
    }
    Ok(())
}

fn refund_sale(arguments: &SenderArguments, path: &Path, sequence: u64, output: Output) -> anyhow::Result<()> {
    let mut sender = arguments.load_sender(output)?;
    let checkout = open_checkout(path, &sender.genesis)?;
    let account = sender.get_account()?;
    for record in read_payment_records::<Terminal>(path, sequence, 1)? {
        let recipient = record.payment.transfer.recipient;
        ensure!(recipient == account, "the terminal's account is {recipient}, but the refund's sender is {account}");
    }
    let pool = arguments.payer.chain.gateways.create_pool()?;
    let proven_payments = create_runtime()?.block_on(checkout.fetch_sale_refunds(sequence, Some(&pool)))?;
    // The payer refuses a refund that exceeds the remainder, so one that is unknown here only causes an error.
    let assume_no_refund =
        |payment: Payment| RefundedPayment { refund_count: 0, remainder: payment.transfer.amount, payment };
    let payments = Vec::from_iter(checkout.begin_refund(sequence)?.into_iter().map(assume_no_refund));
    let mut payments = proven_payments.unwrap_or(payments);
    payments.retain(|it| it.remainder.0 > 0);
    ensure!(
        arguments.unsigned.is_none() || payments.len() <= 1,
        "--unsigned holds one refund, and this sale has {} payments; pass each to `tilbury transfer --refund`",
        payments.len()
    );
    for RefundedPayment { payment, refund_count, remainder } in &payments {
        let Payment { id, sender: recipient, ref transfer, .. } = *payment;
        let reference = Reference::Refund(id);
        let refund = Transfer { recipient, lane: Lane(0), asset: transfer.asset, amount: *remainder, reference };
        // `transfer --refund` has the same names, so the two commands cannot both return an amount.
        let name = BatchName::RemainingRefund { original_id: id, success_count: *refund_count };
        sender.complete_actions(name, &[Leg::Transfer(refund).into()])?;
    }
    // An unsigned file has not paid anything yet.
    if arguments.unsigned.is_none() || payments.is_empty() {
        checkout.finish_refund(sequence)?;
        let fields = json!({ "event": "refunded", "sequence": sequence });
        output.print_result(&fields, format_args!("refunded: the sale of payment #{sequence}"))?;
    }
    Ok(())
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    match arguments.command {
        Command::List(terminal) => {
            let (genesis, assets) = terminal.genesis.read_chain()?;
            open_checkout(&terminal.state, &genesis)?.list_unsettled_payments()?.iter().try_for_each(|record| {
                let view = RecordView::new(Terminal::ROLE, &assets.records, record);
                output.print_result(&view, &view)
            })
        }
        Command::Refund { sender, terminal, sequence } => refund_sale(&sender, &terminal, sequence, output),
        Command::Deliver { terminal, sequences, gateways, skip_refund_check } => {
            let checkout = open_checkout(&terminal.state, &terminal.genesis.read_genesis()?)?;
            sequences.into_iter().try_for_each(|sequence| {
                if !skip_refund_check {
                    check_refunds(&checkout, sequence, &gateways, output)?;
                }
                checkout.mark_delivered(sequence)?;
                let fields = json!({ "event": "delivered", "sequence": sequence });
                output.print_result(&fields, format_args!("delivered: the goods of payment #{sequence}"))
            })
        }
    }
}
