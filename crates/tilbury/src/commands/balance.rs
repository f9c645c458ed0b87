//! `tilbury balance`

use std::path::PathBuf;

use tilbury_api::{AmountView, BalanceView};
use tilbury_client::write_file_atomically;
use tilbury_types::{Address, encode};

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
    let height = account.get_block().get_height().previous().unwrap_or_default();
    let view = BalanceView::new(&assets.records, address, height, &record, held_amounts.as_deref());
    let describe_balance = |(balance, available): (&AmountView, &AmountView)| match view
        .held
        .iter()
        .find(|held| held.asset == balance.asset)
    {
        Some(held) => format!("{balance} ({} held, {} available)", held.value, available.value),
        None => balance.to_string(),
    };
    let texts = Vec::from_iter(view.account.balances.iter().zip(&view.available).map(describe_balance));
    let amounts = if texts.is_empty() { "no funds".into() } else { texts.join(", ") };
    let claim = if view.is_held_unproven { "; the gateway states without a proof that none of it is held" } else { "" };
    output.print_result(&view, format_args!("{amounts} (verified, after height {height}){claim}"))
}
