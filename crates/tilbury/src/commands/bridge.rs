//! `tilbury bridge`

use anyhow::{Context, bail, ensure};
use tilbury_client::{EventKind, StateFile, StateStore, SubscriptionConfig};
use tilbury_consumer::{
    Bridge, LaneId, PaymentHandler, PostgresLedger, SinkConsumer, SinkError, SinkMarker, SinkSetup, open_state_store,
    read_consumer_role,
};
use tilbury_keys::resolve_secret_argument;
use tilbury_light::Settings;
use tilbury_types::Genesis;

use super::client_arguments::{check_chain, explain_error};
use super::consumer::{ConsumerArguments, warn_of_replaced_key};
use super::trust_arguments::{find_state_directory, get_replacement_marker_path, pin_operator_key};
use crate::output::Output;

/// Run the bridge, which pays out each final payment on a partner ledger exactly once.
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
    /// State that the database of the bridge that has processed the payments below --first-sequence no longer exists.
    #[arg(long, requires_all = ["sink", "first_sequence"])]
    previous_bridge_lost: bool,
    /// State that the sink replaces the lane's earlier sink or bridge, and awaits no restore. Keep it out of restart scripts.
    #[arg(long, requires = "sink")]
    new_sink: bool,
    /// Pay out on the first gateway's proof. By default, a bridge with several gateways works as with --cross-check.
    #[arg(long, conflicts_with_all = ["cross_check", "min_gateways"])]
    no_cross_check: bool,
}

pub(crate) fn run_command(
    Arguments { consumer, sink, previous_bridge_lost, new_sink, no_cross_check }: Arguments,
    output: Output,
) -> anyhow::Result<()> {
    let (genesis, mut config) = (consumer.genesis.read_genesis()?, consumer.build_config(!no_cross_check)?);
    config.comparison_timeout = None;
    match sink {
        Some(url) => run_with_sink(
            &consumer,
            &genesis,
            PostgresLedger::new(&url)?,
            previous_bridge_lost,
            new_sink,
            config,
            output,
        ),
        None => {
            consumer.run_consumer(&genesis, consumer.open_database::<Bridge>(&genesis, output)?, Bridge, config, output)
        }
    }
}

fn run_with_sink(
    arguments: &ConsumerArguments,
    genesis: &Genesis,
    mut ledger: PostgresLedger,
    is_previous_bridge_lost: bool,
    is_new_sink: bool,
    config: SubscriptionConfig,
    output: Output,
) -> anyhow::Result<()> {
    let ConsumerArguments {
        ref state, ref skip_gap, address, lane, first_sequence, until_sequence, until_current, ..
    } = *arguments;
    ensure!(
        skip_gap.len() <= usize::from(first_sequence.is_some()),
        "with --sink, pass --skip-gap once, and --first-sequence with the payment after that gap"
    );
    let setup = SinkSetup { address, lane, first_sequence, skipped_gap_sequence: skip_gap.first().copied() };
    let store = open_state_file(arguments, genesis, output)
        .with_context(|| format!("cannot open --state {}", state.display()))?;
    let pool = arguments.gateways.create_pool()?;
    let lane_id = LaneId { chain_id: genesis.compute_chain_id(), address, lane };
    let mut marker_directory = find_state_directory();
    let marker = marker_directory.as_ref().map(|directory| SinkMarker::new(directory, lane_id));
    if !is_new_sink && marker.as_ref().is_some_and(|marker| marker.get_path().exists()) {
        ledger = ledger.with_existing_tables();
    }
    let mut consumer = SinkConsumer::new(ledger, setup, store, pool.clone(), config)?;
    consumer.set_new_sink(is_new_sink);
    consumer.set_last_sequence(until_sequence.unwrap_or(u64::MAX));
    if let Some(marker) = marker {
        consumer.set_takeover(marker, is_previous_bridge_lost);
    }
    arguments.run_event_loop::<Bridge>(genesis, &pool, output, async move |mut printer| {
        loop {
            let (event, records) = consumer.process_event().await.map_err(|error| match error {
                SinkError::Client(error) => explain_error(error, Some(state)),
                error => error.into(),
            })?;
            let next_sequence = consumer.get_cursor().map_or(1, |cursor| cursor.next_sequence);
            // The sink's own payouts do not depend on this marker.
            if let Some(directory) = &marker_directory
                && let Err(error) = Bridge::record_sink_position(directory, lane_id, next_sequence)
            {
                let directory = directory.display();
                tracing::warn!(%directory, %error, "no marker stops a bridge without --sink from repeating these payouts");
                marker_directory = None;
            }
            printer.print_event(&event, &records, next_sequence)?;
            if (until_current && printer.is_current()) || until_sequence.is_some_and(|last| next_sequence > last) {
                return Ok(());
            } else if let (EventKind::Gap(gap), true) = (event.kind, until_current || until_sequence.is_some()) {
                let (first, last) = gap.into_inner();
                bail!(
                    "payments #{first} to #{last} are missing, and no gateway served them. Add a --gateway that retains \
                     them, or settle them by other means and pass --skip-gap {first} --first-sequence {}",
                    last + 1
                );
            }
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
    // Its counter would fall behind the sink's, and a later run without --sink would pay out again.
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
