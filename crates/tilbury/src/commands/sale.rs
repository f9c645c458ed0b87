//! `tilbury sale`

use std::path::{Path, PathBuf};

use anyhow::ensure;
use serde_json::json;
use tilbury_consumer::{Checkout, Payment, PaymentHandler, Terminal, read_payment_records};
use tilbury_payer::BatchName;
use tilbury_types::{Genesis, Lane, Leg, Reference, Transfer};

use super::client_arguments::{GenesisArguments, check_chain};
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
    },
    /// Return a sale's payments in full. It cannot be delivered afterwards, and a repeated command pays nothing again.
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

fn refund_sale(arguments: &SenderArguments, path: &Path, sequence: u64, output: Output) -> anyhow::Result<()> {
    let mut sender = arguments.load_sender(output)?;
    let checkout = open_checkout(path, &sender.genesis)?;
    let account = sender.get_account()?;
    for record in read_payment_records::<Terminal>(path, sequence, 1)? {
        let recipient = record.payment.transfer.recipient;
        ensure!(recipient == account, "the terminal's account is {recipient}, but the refund's sender is {account}");
    }
    let payments = checkout.begin_refund(sequence)?;
    ensure!(
        arguments.unsigned.is_none() || payments.len() == 1,
        "--unsigned holds one refund, and this sale has {} payments; pass each to `tilbury transfer --refund`",
        payments.len()
    );
    for Payment { id, sender: customer, transfer, .. } in payments {
        let refund = Transfer { recipient: customer, lane: Lane(0), reference: Reference::Refund(id), ..transfer };
        // `transfer --refund` has the same name, so the two commands cannot both return a payment.
        sender.complete_actions(BatchName::for_whole_refund(id), &[Leg::Transfer(refund).into()])?;
    }
    // An unsigned file has not paid anything yet.
    if arguments.unsigned.is_none() {
        checkout.finish_refund(sequence)?;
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
        Command::Deliver { terminal, sequences } => {
            let checkout = open_checkout(&terminal.state, &terminal.genesis.read_genesis()?)?;
            sequences.into_iter().try_for_each(|sequence| {
                checkout.mark_delivered(sequence)?;
                let fields = json!({ "event": "delivered", "sequence": sequence });
                output.print_result(&fields, format_args!("delivered: the goods of payment #{sequence}"))
            })
        }
    }
}
