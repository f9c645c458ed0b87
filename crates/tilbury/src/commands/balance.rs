//! `tilbury balance`

use std::path::PathBuf;

use tilbury_api::{AccountView, AmountView, LaneView};
use tilbury_client::write_file_atomically;
use tilbury_types::{Address, encode};

use super::client_arguments::create_runtime;
use super::governance::{ChainArguments, Demand};
use super::output_file::check_output_path;
use crate::output::Output;

/// Show an account's balances and counters, verified against a final block.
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
    let ((genesis, mut assets), pool, runtime) =
        (chain.genesis.read_chain()?, chain.gateways.create_pool()?, create_runtime()?);
    proof_path.iter().try_for_each(|path| check_output_path("--proof", path, &[]))?;
    let state = chain.trust.load_state(&genesis, &pool)?;
    let mut client = state.create_client();
    let result = runtime.block_on(client.fetch_settled_account(&address));
    state.save_state(client.get_light_client(), output);
    let (account, proof) = result.map_err(|error| state.explain_error(error))?;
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
    let amounts: Vec<_> = view.balances.iter().map(|amount| format!("{} {}", amount.value, amount.asset)).collect();
    let amounts = if amounts.is_empty() { "no funds".into() } else { amounts.join(", ") };
    output.print_result(&view, format_args!("{amounts} (verified, after height {})", view.height))
}
