//! `tilbury payments`

use std::path::{Path, PathBuf};

use serde_json::json;
use tilbury_api::AmountView;
use tilbury_client::{Bridge, PaymentHandler, Terminal, read_consumer_role, read_gaps, read_payment_records};
use tilbury_types::AssetRecord;

use super::client_arguments::{GenesisArguments, check_chain};
use super::consumer::{RecordView, print_gap};
use crate::output::Output;

/// Number of records in memory at a time.
const PAGE_LENGTH: u32 = 10_000;

/// List what a terminal or the bridge has released, paid or parked, after any gaps. It can be running.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tilbury payments --genesis genesis.json --state till.db")]
pub(crate) struct Arguments {
    #[command(flatten)]
    genesis: GenesisArguments,
    /// The database of the terminal or the bridge.
    #[arg(long, value_name = "FILE")]
    state: PathBuf,
    /// The first sequence number to list.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u64).range(..1 << 62))]
    from_sequence: u64,
    /// List the balances of the bridge's partner ledger instead.
    #[arg(long, conflicts_with = "from_sequence")]
    partner_balances: bool,
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let genesis = arguments.genesis.read_genesis()?;
    check_chain(&arguments.state, &genesis)?;
    let assets = genesis.assets;
    if arguments.partner_balances {
        print_balances(&arguments.state, &assets, output)
    } else if read_consumer_role(&arguments.state)? == Bridge::ROLE {
        print_records::<Bridge>(&arguments, &assets, output)
    } else {
        print_records::<Terminal>(&arguments, &assets, output)
    }
}

fn print_records<H: PaymentHandler>(
    arguments: &Arguments,
    assets: &[AssetRecord],
    output: Output,
) -> anyhow::Result<()> {
    read_gaps(&arguments.state)?.iter().try_for_each(|gap| print_gap(gap, output))?;
    let mut next_sequence = arguments.from_sequence;
    loop {
        let records = read_payment_records::<H>(&arguments.state, next_sequence, PAGE_LENGTH)?;
        let Some(last_record) = records.last() else { return Ok(()) };
        next_sequence = last_record.payment.sequence + 1;
        for view in records.iter().map(|record| RecordView::new(H::ROLE, assets, record)) {
            output.print_result(&view, &view)?;
        }
    }
}

fn print_balances(path: &Path, assets: &[AssetRecord], output: Output) -> anyhow::Result<()> {
    Bridge::read_balances(path)?.into_iter().try_for_each(|balance| {
        let AmountView { asset, value } = AmountView::new(assets, balance.asset, balance.amount);
        let line = json!({ "partner_address": balance.partner_address, "asset": asset, "amount": value });
        output.print_result(&line, format_args!("{}: {value} {asset}", balance.partner_address))
    })
}
