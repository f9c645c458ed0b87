//! `tilbury bridge`

use tilbury_consumer::Bridge;

use super::consumer::ConsumerArguments;
use crate::output::Output;

/// Run the bridge, which pays out each final payment on a simulated partner ledger exactly once.
#[derive(clap::Args)]
#[command(after_help = "Example:
  tilbury bridge --genesis genesis.json --gateway http://127.0.0.1:7402 --state partner.db --address til1...
  tilbury payments --genesis genesis.json --state partner.db --partner-balances")]
pub(crate) struct Arguments {
    #[command(flatten)]
    consumer: ConsumerArguments,
}

pub(crate) fn run_command(Arguments { consumer }: Arguments, output: Output) -> anyhow::Result<()> {
    let genesis = consumer.genesis.read_genesis()?;
    consumer.run_consumer(&genesis, consumer.open_database::<Bridge>(&genesis, output)?, Bridge, output)
}
