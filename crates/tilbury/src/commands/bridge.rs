//! `tilbury bridge`

use anyhow::{Context, bail, ensure};
use tilbury_client::{StateFile, StateStore, SubscriptionConfig};
use tilbury_consumer::{
    Bridge, PaymentHandler, PostgresLedger, SinkConsumer, SinkError, SinkSetup, open_state_store, read_consumer_role,
};
use tilbury_keys::resolve_secret_argument;
use tilbury_light::Settings;
use tilbury_types::Genesis;

use super::client_arguments::{check_chain, explain_error};
use super::consumer::{ConsumerArguments, warn_of_replaced_key};
use super::trust_arguments::{get_replacement_marker_path, pin_operator_key};
use crate::output::Output;

/// Run the bridge, which pays out each final payment on a partner ledger exactly once.
///
/// A new bridge prints the ID of its store, and pays nothing until `tilbury lane assign` names that ID.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tilbury bridge --genesis genesis.json --gateway http://127.0.0.1:7402 --state partner.db --address til1...
  tilbury payments --genesis genesis.json --state partner.db --partner-balances
  tilbury bridge --genesis genesis.json --gateway URL,URL,URL --state bridge.state --address til1... --sink @sink.url")]
pub(crate) struct Arguments {
    #[command(flatten)]
    consumer: ConsumerArguments,
    /// Keep the partner ledger and the lane's cursor in PostgreSQL, at postgres://USER:PASSWORD@HOST/DATABASE. @FILE reads the
    /// URL from a private file. Any number of bridges can share a sink, and each --state then holds only a trusted state.
    #[arg(long, value_name = "URL", value_parser = resolve_secret_argument, conflicts_with_all = ["webhook", "skip_refund_gaps"])]
    sink: Option<String>,
    /// Create the sink's tables and the lane's cursor if they are missing. Keep it out of restart scripts, so that a bridge waits
    /// for a restore instead.
    #[arg(long, requires = "sink")]
    new_sink: bool,
    /// State that no other store has paid, or will pay, the payments from --first-sequence to this store's assignment. Do not pass it
    /// to replace a store that still exists: that one pays them.
    #[arg(long, requires = "first_sequence")]
    adopt: bool,
    /// Pay out on the first gateway's proof. By default, a bridge with several gateways works as with --cross-check.
    #[arg(long, conflicts_with_all = ["cross_check", "min_gateways"])]
    no_cross_check: bool,
}

pub(crate) fn run_command(
    Arguments { consumer, sink, new_sink, adopt, no_cross_check }: Arguments,
    output: Output,
) -> anyhow::Result<()> {
    // Release 0.5.0 needed --first-sequence for each takeover. The previous store would now pay the same payments.
    ensure!(
        adopt || consumer.first_sequence.is_none() || !consumer.skip_gap.is_empty(),
        "remove --first-sequence: a restart needs no flag, and a previous store pays every payment before this one's assignment. \
         Add --adopt only if no such store exists, or it is lost"
    );
    let (genesis, mut config) = (consumer.genesis.read_genesis()?, consumer.build_config(!no_cross_check)?);
    config.comparison_timeout = None;
    match sink {
        Some(url) => run_with_sink(&consumer, &genesis, PostgresLedger::new(&url)?, new_sink, config, output),
        None => {
            consumer.run_consumer(&genesis, consumer.open_database::<Bridge>(&genesis, output)?, Bridge, config, output)
        }
    }
}

fn run_with_sink(
    arguments: &ConsumerArguments,
    genesis: &Genesis,
    mut ledger: PostgresLedger,
    is_new_sink: bool,
    config: SubscriptionConfig,
    output: Output,
) -> anyhow::Result<()> {
    let ConsumerArguments { ref state, address, lane, first_sequence, until_sequence, until_current, .. } = *arguments;
    ensure!(
        arguments.skip_gap.len() <= usize::from(first_sequence.is_some()),
        "with --sink, pass --skip-gap once, and --first-sequence with the payment after that gap"
    );
    let skipped_gap_sequence = arguments.skip_gap.first().copied();
    let setup = SinkSetup { address, lane, is_new: is_new_sink, first_sequence, skipped_gap_sequence };
    let store = open_state_file(arguments, genesis, output)
        .with_context(|| format!("cannot open --state {}", state.display()))?;
    let pool = arguments.gateways.create_pool()?;
    if !is_new_sink {
        ledger = ledger.with_existing_tables();
    }
    let mut consumer = SinkConsumer::new(ledger, setup, store, pool.clone(), config)?;
    consumer.set_last_sequence(until_sequence.unwrap_or(u64::MAX));
    arguments.run_event_loop::<Bridge>(genesis, &pool, output, async move |mut printer| {
        loop {
            let (event, records) = consumer.process_event().await.map_err(|error| match error {
                SinkError::Client(error) => explain_error(error, Some(state)),
                error => error.into(),
            })?;
            let next_sequence = consumer.get_cursor().map_or(1, |cursor| cursor.next_sequence);
            printer.print_event(&event, &records, next_sequence)?;
            if (until_current && printer.is_current()) || until_sequence.is_some_and(|last| next_sequence > last) {
                return Ok(());
            }
            arguments.check_exit_is_possible::<Bridge>(&event.kind)?;
        }
    })
}

fn open_state_file(
    arguments: &ConsumerArguments,
    genesis: &Genesis,
    output: Output,
) -> anyhow::Result<Box<dyn StateStore>> {
    let (path, initial_client) = (&std::path::absolute(&arguments.state)?, arguments.create_initial_client(genesis)?);
    let is_replaced = |key| get_replacement_marker_path(path, key).exists();
    if !path.try_exists()? {
        // The record of a replaced key outlives a deleted state file.
        let settings = *initial_client.get_settings();
        let operator_key = settings.operator_key.filter(|key| !is_replaced(*key));
        StateFile::create(path, &initial_client.with_settings(Settings { operator_key, ..settings }))?;
    }
    // A later run without --sink would continue from its trusted state without its payments.
    if let Ok(role) = read_consumer_role(path) {
        bail!("it is the database of a {role}, and a {} with --sink needs a file of its own", Bridge::ROLE);
    }
    check_chain(path, genesis)?;
    match arguments.operator {
        Some(key) if is_replaced(key) => warn_of_replaced_key(key, output),
        Some(key) => pin_operator_key(path, genesis, key)?,
        None => {}
    }
    Ok(open_state_store(path)?)
}
