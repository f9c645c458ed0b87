//! `tilbury balance`

use std::path::PathBuf;

use tilbury_api::{AccountView, AmountView, LaneView};
use tilbury_client::write_file_atomically;
use tilbury_types::{Address, encode};

use super::client_arguments::{GatewayArguments, GenesisArguments, create_runtime};
use super::output_file::check_output_path;
use super::trust_arguments::TrustArguments;
use crate::output::Output;

/// Show an account's balances and counters, verified against a final block.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tilbury balance --genesis genesis.json --gateway http://127.0.0.1:8080 til1...")]
pub(crate) struct Arguments {
    /// The account.
    address: Address,
    #[command(flatten)]
    genesis: GenesisArguments,
    #[command(flatten)]
    gateways: GatewayArguments,
    #[command(flatten)]
    trust: TrustArguments,
    /// Write the account proof to this file, for `tilbury light verify`.
    #[arg(long, value_name = "FILE")]
    proof: Option<PathBuf>,
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let Arguments { address, genesis, gateways, trust, proof: proof_path } = arguments;
    let (genesis, pool, runtime) = (genesis.read_genesis()?, gateways.create_pool()?, create_runtime()?);
    proof_path.iter().try_for_each(|path| check_output_path("--proof", path, &[]))?;
    let state = trust.load_state(&genesis, &pool)?;
    let mut client = state.create_client();
    let result = runtime.block_on(client.fetch_settled_account(&address));
    state.save_state(client.get_light_client(), output);
    let (account, proof) = result.map_err(|error| state.explain_error(error))?;
    if let Some(path) = proof_path {
        write_file_atomically(&path, &encode(&proof))?;
    }
    let record = account.get_record().cloned().unwrap_or_default();
    let balances = record.balances.iter().map(|(asset, amount)| AmountView::new(&genesis.assets, *asset, *amount));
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
