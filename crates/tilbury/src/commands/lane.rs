//! `tilbury lane`

use anyhow::ensure;
use tilbury_consumer::{LaneId, is_valid_store_id, may_have_earlier_consumer, replace_earlier_bridges};
use tilbury_types::{Amount, Genesis, Lane, Leg, StoreId, Transfer};

use super::assets::AssetList;
use super::client_arguments::{create_lane_parser, create_runtime};
use super::sender_arguments::SenderArguments;
use crate::output::Output;

/// Decide which bridge pays out the payments to a lane of your account.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Assign a lane to a bridge's store. The previous store pays every earlier payment, and this one every later payment.
    #[command(after_help = "Example:
  tilbury lane assign --genesis genesis.json --gateway http://127.0.0.1:7402 --key bridge.key --lane 0 --store 9f2c...

The assignment is a payment of one base unit from the account to that lane, so it costs one fee. Repeating it is harmless.")]
    Assign {
        #[command(flatten)]
        sender: SenderArguments,
        /// The lane of the sender's account.
        #[arg(long, default_value = "0", value_parser = create_lane_parser())]
        lane: Lane,
        /// The ID that the bridge, or `tilbury upgrade`, has printed.
        #[arg(long, value_name = "ID", value_parser = parse_store_id)]
        store: StoreId,
        /// The asset of the fee. It is optional if the genesis document has one asset.
        #[arg(long, value_name = "CODE")]
        asset: Option<String>,
        /// State that no bridge of release 0.5.0 or earlier can still follow the lane. A chain of such a release needs it, and so
        /// does a lane for which a gateway knows such a consumer, or does not answer.
        #[arg(long)]
        confirm_upgraded: bool,
    },
}

fn parse_store_id(text: &str) -> anyhow::Result<StoreId> {
    let store_id = text.parse()?;
    ensure!(is_valid_store_id(store_id), "its checksum is wrong; copy the ID from the bridge's output again");
    Ok(store_id)
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let Command::Assign { mut sender, lane, store, asset, confirm_upgraded } = arguments.command;
    // A repetition moves no funds, so a script needs no --batch.
    sender.new_order = true;
    let build_action = |_: &Genesis, assets: &AssetList, account| {
        let asset = assets.require_asset(asset.as_deref())?;
        Ok(Leg::Transfer(Transfer {
            recipient: account,
            lane,
            asset,
            amount: Amount(1),
            reference: store.to_reference(),
        }))
    };
    sender.execute_checked_action(output, build_action, |genesis, address| {
        let lane_id = LaneId { chain_id: genesis.compute_chain_id(), address, lane };
        let pool = sender.payer.chain.gateways.create_pool()?;
        let runtime = create_runtime()?;
        ensure!(
            confirm_upgraded || !(genesis.has_earlier_orders() || runtime.block_on(may_have_earlier_consumer(&pool, lane_id))),
            "a bridge of release 0.5.0 or earlier can have followed lane {lane}, or a gateway has not said whether one has. It ignores \
             assignments, and would pay beside this store. Run `tilbury upgrade` on each one, or stop it and delete its store, and then pass --confirm-upgraded"
        );
        // The claim precedes the assignment, so that no bridge that obeys it starts between them.
        runtime.block_on(replace_earlier_bridges(&pool, lane_id));
        Ok(())
    })
}
