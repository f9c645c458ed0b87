//! `tilbury balance`

use std::path::PathBuf;

use tilbury_api::{AccountView, AmountView, LaneView};
use tilbury_client::write_file_atomically;
use tilbury_types::{Address, Amount, encode};

use super::governance::{ChainArguments, Demand};
use super::output_file::check_output_path;
use crate::output::Output;

/// Show an account's balances, held amounts and counters, verified against a final block.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tilbury balance --genesis genesis.json --gateway http://127.0.0.1:7402 til1...")]
pub(crate) struct Arguments {
    /// The account.
    address: Address,
    #[command(flatten)]
    chain: ChainArguments,
    /// Write the account proof to this file, for `tilbury light verify`.
    #[arg(long, value_name = "FILE")]
    proof: Option<PathBuf>,
}

#[derive(serde::Serialize)]
struct BalanceView {
    #[serde(flatten)]
    account: AccountView,
    held: Vec<AmountView>,
    available: Vec<AmountView>,
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let Arguments { address, chain, proof: proof_path } = arguments;
    let (genesis, mut assets) = chain.genesis.read_chain()?;
    proof_path.iter().try_for_each(|path| check_output_path("--proof", path, &[]))?;
    let (account, proof, held_amounts) =
        chain.run_query(&genesis, output, async |client| client.fetch_balances(&address).await)?;
    if let Some(path) = proof_path {
        write_file_atomically(&path, &encode(&proof))?;
    }
    let record = account.get_record().cloned().unwrap_or_default();
    if record.balances.iter().any(|(asset, _)| usize::from(asset.0) >= assets.records.len()) {
        chain.fetch_governance(&genesis, &mut assets, Demand::Required, output)?;
    }
    let balances = record.balances.iter().map(|(asset, amount)| AmountView::new(&assets.records, *asset, *amount));
    let lanes = record.incoming_sequences.iter().map(|&(lane, incoming_sequence)| LaneView { lane, incoming_sequence });
    let view = AccountView {
        address,
        height: account.get_block().get_height().previous().unwrap_or_default(),
        balances: balances.collect(),
        outgoing_sequence: record.outgoing_sequence,
        lanes: lanes.collect(),
    };
    let (mut held, mut available, mut texts) = (Vec::new(), Vec::new(), Vec::new());
    for (asset, Amount(units)) in record.balances {
        let held_units = held_amounts.iter().find(|entry| entry.0 == asset).map_or(0, |entry| entry.1.0);
        let [balance, held_view, available_view] = [units, held_units, units.saturating_sub(held_units)]
            .map(|units| AmountView::new(&assets.records, asset, Amount(units)));
        let detail = format!(" ({} held, {} available)", held_view.value, available_view.value);
        texts.push(format!("{balance}{}", if held_units > 0 { &detail } else { "" }));
        held.extend((held_units > 0).then_some(held_view));
        available.push(available_view);
    }
    let (amounts, height) = (if texts.is_empty() { "no funds".into() } else { texts.join(", ") }, view.height);
    output.print_result(
        &BalanceView { account: view, held, available },
        format_args!("{amounts} (verified, after height {height})"),
    )
}
