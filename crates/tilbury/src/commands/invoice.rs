//! `tilbury invoice`

use std::path::PathBuf;

use serde_json::json;
use tilbury_api::AmountView;
use tilbury_client::{Invoice, Terminal, parse_reference_text};
use tilbury_types::ShortBytes;

use super::client_arguments::{GenesisArguments, check_chain, parse_price};
use crate::output::Output;

/// Add an invoice to a terminal, which can be running.
#[derive(clap::Args)]
#[command(after_help = "Example:
  tilbury invoice --genesis genesis.json --state till.db --reference INV-1 --amount 12.50 --asset USD")]
pub(crate) struct Arguments {
    #[command(flatten)]
    genesis: GenesisArguments,
    /// The terminal's database.
    #[arg(long, value_name = "FILE")]
    state: PathBuf,
    /// The identifier that the payer passes to `transfer --reference`.
    #[arg(long, value_name = "TEXT", value_parser = parse_reference_text)]
    reference: ShortBytes,
    /// The price, such as 12.50.
    #[arg(long)]
    amount: String,
    /// The asset's code. It is optional if the chain has one asset.
    #[arg(long, value_name = "CODE")]
    asset: Option<String>,
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let genesis = arguments.genesis.read_genesis()?;
    let state = arguments.state.display();
    anyhow::ensure!(arguments.state.exists(), "--state {state} does not exist; the first run of `terminal` creates it");
    check_chain(&arguments.state, &genesis)?;
    let (asset, amount) = parse_price(&genesis, arguments.asset.as_deref(), &arguments.amount)?;
    let reference = String::from_utf8_lossy(arguments.reference.as_slice());
    Terminal::open_invoice(&arguments.state, &Invoice { reference: arguments.reference.clone(), asset, amount })?;
    let AmountView { asset, value } = AmountView::new(&genesis.assets, asset, amount);
    output.print_result(
        &json!({ "reference": reference, "asset": asset, "amount": value }),
        format_args!("invoice {reference:?}: {value} {asset}"),
    )
}
