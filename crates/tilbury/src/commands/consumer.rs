//! The arguments and the main loop that `terminal` and `bridge` share.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tilbury_api::FinalityMode;
use tilbury_client::{EventKind, GatewayPool, QueryClient, QueryConfig, SubscriptionConfig};
use tilbury_consumer::{
    Consumer, ConsumerDatabase, ConsumerError, ConsumerSetup, PaymentHandler, PositionError, StorageError, Terminal,
    open_state_store, read_light_client,
};
use tilbury_light::{LightClient, Settings};
use tilbury_types::{Address, AssetId, Genesis, Lane};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use super::assets::AssetList;
use super::client_arguments::{
    GatewayArguments, GenesisArguments, create_finality_parser, create_lane_parser, create_runtime, explain_error,
    parse_operator,
};
use super::consumer_assets::ConsumerAssets;
use super::consumer_events::{EventPrinter, describe_missing_assignment};
use super::cross_check_arguments::CrossCheckArguments;
use super::metrics_arguments::MetricsArguments;
use super::record_view::print_gap;
use super::webhook::{WebhookArguments, deliver_notices, deliver_records};
use crate::output::Output;

/// Time for which a process that has received a stop signal still waits for the lock of its database.
const EXIT_LOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// Time between two audits of an idle consumer that exports its lag, which only an audit can renew.
const MONITORED_AUDIT_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub(super) struct ConsumerArguments {
    #[command(flatten)]
    pub(super) genesis: GenesisArguments,
    #[command(flatten)]
    pub(super) gateways: GatewayArguments,
    /// The SQLite database with the trusted state, the lane's counter and every outcome. The first run creates it.
    #[arg(long, value_name = "FILE")]
    pub(super) state: PathBuf,
    /// The account that receives the payments.
    #[arg(long)]
    pub(super) address: Address,
    /// The account's lane. Give each terminal its own, because it parks the payments of another terminal's sales.
    #[arg(long, default_value = "0", value_parser = create_lane_parser())]
    pub(super) lane: Lane,
    /// The certificates that count as proof of finality.
    #[arg(long, default_value = "direct-child", value_parser = create_finality_parser())]
    finality: FinalityMode,
    #[command(flatten)]
    comparison: CrossCheckArguments,
    /// The address of the key whose checkpoint files start the state on an old chain, and recover it. The first run pins
    /// it, and a later run replaces it for good. The default is the genesis document's authority.
    #[arg(long, value_name = "ADDRESS", value_parser = parse_operator)]
    pub(super) operator: Option<Address>,
    /// The first payment of a new store. By default a terminal starts at 1, and a bridge at its assignment. A bridge also needs
    /// --adopt or --skip-gap. A restart or a restore does not need it.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..1 << 62))]
    pub(super) first_sequence: Option<u64>,
    /// Give up the gap that starts at payment N, after you have settled its payments by other means. A bridge also needs
    /// --first-sequence with the payment after the gap, and then a new assignment.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..1 << 62))]
    pub(super) skip_gap: Vec<u64>,
    /// State that the account's outgoing transactions up to number N, which no gateway retains, refund no parked payment.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..1 << 62))]
    skip_refund_gaps: Option<u64>,
    /// Process no payment after this sequence number, and exit once all up to it are processed.
    #[arg(long, value_name = "N")]
    pub(super) until_sequence: Option<u64>,
    /// Exit once the lane's counter in a current final block proves that no payment is missing. Fail if a gap remains.
    #[arg(long)]
    pub(super) until_current: bool,
    #[command(flatten)]
    webhook: WebhookArguments,
    #[command(flatten)]
    metrics: MetricsArguments,
}

impl ConsumerArguments {
    pub(super) fn create_initial_client(&self, genesis: &Genesis) -> anyhow::Result<LightClient> {
        let pinned_key = read_light_client(&self.state).ok().and_then(|client| client.get_settings().operator_key);
        let operator_key = pinned_key.or(self.operator).or(Some(genesis.authority));
        Ok(LightClient::from_genesis(genesis)?.with_settings(Settings { operator_key, ..Settings::default() }))
    }

    /// Adds the assets that a gateway proves to `assets`. A consumer also starts without a gateway, so a failure is a warning.
    pub(super) fn refresh_assets(
        &self,
        genesis: &Genesis,
        assets: &mut AssetList,
        output: Output,
    ) -> anyhow::Result<()> {
        let stored_client =
            read_light_client(&self.state).ok().filter(|it| *it.get_chain_id() == genesis.compute_chain_id());
        let light_client = stored_client.map_or_else(|| self.create_initial_client(genesis), Ok)?;
        let config = QueryConfig { retry_timeout: Duration::ZERO, ..QueryConfig::default() };
        let mut client = QueryClient::new(self.gateways.create_pool()?, light_client, config);
        match create_runtime()?.block_on(client.fetch_asset_definition(AssetId(0))) {
            Ok(governance) => assets.update_records(&governance.get_state().assets, output),
            Err(error) => output.print_warning(format_args!("cannot verify the list of assets: {error}")),
        }
        Ok(())
    }

    /// Opens or creates the database of the application `H`.
    pub(super) fn open_database<H: PaymentHandler>(
        &self,
        genesis: &Genesis,
        output: Output,
    ) -> anyhow::Result<ConsumerDatabase> {
        let light_client = self.create_initial_client(genesis)?;
        let Self { address, lane, first_sequence, .. } = *self;
        // A bridge waits at a gap instead of recording it.
        let bridge_gap = match (&self.skip_gap[..], first_sequence) {
            (&[gap_sequence], Some(first_sequence)) if H::NEEDS_ASSIGNMENT => Some((gap_sequence, first_sequence)),
            _ => None,
        };
        let first_sequence = first_sequence.filter(|_| bridge_gap.is_none());
        let setup = ConsumerSetup { light_client, address, lane, first_sequence };
        let database = ConsumerDatabase::open_or_create::<H>(&self.state, &setup)
            .with_context(|| format!("cannot open --state {}", self.state.display()))?;
        if let Some(key) = self.operator
            && !database.pin_operator_key(key)?
        {
            warn_of_replaced_key(key, output);
        }
        self.skip_refund_gaps.map_or(Ok(()), |last_sequence| database.skip_refund_gaps(last_sequence))?;
        match bridge_gap {
            Some((gap_sequence, first_sequence)) => database.skip_gap_until::<H>(gap_sequence, first_sequence)?,
            None => self.skip_gap.iter().try_for_each(|first_sequence| database.skip_gap(*first_sequence))?,
        }
        Ok(database)
    }

    /// Returns the settings of the subscription, which compares several gateways without a flag if it `compares_by_default`.
    pub(super) fn build_config(&self, compares_by_default: bool) -> anyhow::Result<SubscriptionConfig> {
        let (is_requested, min_gateway_count) = self.comparison.check_flags(&self.gateways.create_pool()?)?;
        let is_cross_checked = compares_by_default || is_requested;
        Ok(SubscriptionConfig {
            is_cross_checked,
            min_gateway_count,
            ..SubscriptionConfig::for_consumer(self.finality)
        })
    }

    /// Processes payments, and prints each outcome after it is durable.
    pub(super) fn run_consumer<H: PaymentHandler>(
        &self,
        genesis: &Genesis,
        database: ConsumerDatabase,
        handler: H,
        config: SubscriptionConfig,
        output: Output,
    ) -> anyhow::Result<()> {
        let pool = self.gateways.create_pool()?;
        let mut consumer = Consumer::new(database, handler, pool.clone(), config)?;
        consumer.set_last_sequence(self.until_sequence.unwrap_or(u64::MAX));
        consumer.set_always_expecting(self.until_current || self.until_sequence.is_some());
        if self.metrics.is_enabled() {
            consumer.set_max_audit_interval(MONITORED_AUDIT_INTERVAL);
        }
        if H::ROLE == Terminal::ROLE && self.webhook.is_enabled() {
            consumer.follow_hold_notices();
        }
        let mut replacement = None;
        self.run_event_loop::<H>(genesis, &pool, output, async |printer| {
            // The webhook delivers the last payments before the process reports its successor.
            replacement = self.process_events(consumer, printer, output).await?;
            Ok(())
        })?;
        replacement.map_or(Ok(()), |error| Err(error.into()))
    }

    /// Runs `process_events` beside the webhook, until it ends or a signal arrives. It must own the lock of `--state`.
    pub(super) fn run_event_loop<H: PaymentHandler>(
        &self,
        genesis: &Genesis,
        pool: &GatewayPool,
        output: Output,
        process_events: impl AsyncFnOnce(EventPrinter<'_>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.metrics.start_exporter()?;
        // A restart would not end the wait for a suspended process that locks the database.
        tilbury_files::set_lock_timeout(Duration::MAX);
        let result = crate::output::run_with_warning_queue(|| {
            let mut webhook = self.webhook.open_webhook(&self.state, genesis)?;
            let assets = ConsumerAssets {
                list: AssetList::load(genesis, self.genesis.assets.as_deref())?.into(),
                genesis,
                pool,
                database_path: &self.state,
                output,
                request_lock: Default::default(),
            };
            let signal_runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_io().build()?;
            let stop_signal = watch_signals(&signal_runtime)?;
            // A commit of SQLite does not yield, so a signal ends the process between two commits, and after their output.
            create_runtime()?.block_on(async {
                let (change_sender, changes) = watch::channel(AssetId(0));
                let fetch_assets = assets.fetch_needed_assets(changes.clone());
                let hold_webhook = webhook.as_ref().filter(|_| H::ROLE == Terminal::ROLE);
                let mut hold_webhook = hold_webhook.map(|it| it.open_hold_webhook(&self.state)).transpose()?;
                let run_holds = repeat_after_changes(changes.clone(), async || deliver_notices(&mut hold_webhook, &assets).await);
                let run_webhook = repeat_after_changes(changes, async || deliver_records::<H>(&mut webhook, &assets, output).await);
                let run_events = process_events(EventPrinter::new(H::ROLE, self.lane, &assets, change_sender));
                let run_assets = async {
                    fetch_assets.await;
                    Ok(())
                };
                tokio::select! {
                    result = async { tokio::try_join!(run_events, run_webhook, Box::pin(run_holds), run_assets) } => return result.map(drop),
                    _ = stop_signal => {}
                }
                ensure!(!self.until_current && self.until_sequence.is_none(), "stopped by a signal");
                Ok(())
            })
        });
        if result.is_err()
            && read_light_client(&self.state).is_ok_and(|client| client.get_conflict().is_some())
            && let Err(error) = self.collect_evidence()
        {
            output.print_warning(format_args!("cannot store the evidence of the conflict: {error}"));
        }
        result
    }

    /// Completes the evidence of the frozen database, while the gateways of both forks still run.
    fn collect_evidence(&self) -> anyhow::Result<()> {
        let config = QueryConfig { retry_timeout: Duration::ZERO, ..QueryConfig::default() };
        let mut client = QueryClient::with_store(self.gateways.create_pool()?, open_state_store(&self.state)?, config)?;
        Ok(create_runtime()?.block_on(client.collect_evidence())?)
    }

    fn explain_consumer_error(&self, error: ConsumerError) -> anyhow::Error {
        match error {
            ConsumerError::Client(error) => explain_error(error, Some(&self.state)),
            ConsumerError::Storage(error) => error.into(),
        }
    }

    /// Runs `consumer` until it may exit. Returns [`PositionError::Replaced`] if that is the cause.
    async fn process_events<H: PaymentHandler>(
        &self,
        mut consumer: Consumer<H>,
        mut printer: EventPrinter<'_>,
        output: Output,
    ) -> anyhow::Result<Option<PositionError>> {
        consumer.read_gaps()?.iter().try_for_each(|gap| print_gap(gap, output))?;
        while !self.has_reached_sequence(&consumer)? {
            let (event, records) = match consumer.process_event().await {
                Err(ConsumerError::Storage(StorageError::Position(error @ PositionError::Replaced { .. }))) => {
                    return Ok(Some(error));
                }
                result => result.map_err(|error| self.explain_consumer_error(error))?,
            };
            printer.print_event(&event, &records, consumer.read_next_sequence()?)?;
            self.check_exit_is_possible::<H>(&event.kind)?;
            if self.until_current && printer.is_current() && !consumer.is_searching() {
                break;
            }
        }
        consumer.finish_hold_notices().await.map_err(|error| self.explain_consumer_error(error))?;
        Ok(None)
    }

    fn has_reached_sequence<H: PaymentHandler>(&self, consumer: &Consumer<H>) -> anyhow::Result<bool> {
        let Some(last_sequence) = self.until_sequence else { return Ok(false) };
        Ok(consumer.read_next_sequence()? > last_sequence
            && consumer.read_gaps()?.iter().all(|gap| *gap.start() > last_sequence))
    }

    /// Fails if the event `kind` shows that the process would have to wait for a gap or an assignment before it exits.
    pub(super) fn check_exit_is_possible<H: PaymentHandler>(&self, kind: &EventKind) -> anyhow::Result<()> {
        if !self.until_current && self.until_sequence.is_none() {
            return Ok(());
        }
        let (gap, next_option) = match kind {
            EventKind::Unassigned(store_id) => bail!(describe_missing_assignment(self.lane, *store_id)),
            EventKind::Gap(gap) if H::NEEDS_ASSIGNMENT => (gap, format!(" --first-sequence {}", gap.end() + 1)),
            EventKind::Incomplete(gaps) if !gaps.is_empty() => (&gaps[0], String::new()),
            _ => return Ok(()),
        };
        let (first, last) = gap.clone().into_inner();
        bail!(
            "payments #{first} to #{last} are missing, and no gateway served them. Add a --gateway that retains them, or settle \
             them by other means and pass --skip-gap {first}{next_option}"
        )
    }
}

pub(super) fn warn_of_replaced_key(key: Address, output: Output) {
    output.print_warning(format_args!(
        "--operator {key} is ignored, because another key has replaced it in --state. Remove the flag; only \
         `tilbury light import-checkpoint --allow-replaced-operator` pins a replaced key again"
    ));
}

/// Calls `deliver` at once, after each of the consumer's `changes`, and a last time after the consumer has ended.
async fn repeat_after_changes(
    mut changes: watch::Receiver<AssetId>,
    mut deliver: impl AsyncFnMut() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    deliver().await?;
    while changes.changed().await.is_ok() {
        deliver().await?;
    }
    deliver().await
}

/// Returns a task of `runtime` that ends at SIGINT or SIGTERM. Its own thread lets it interrupt a wait for a lock.
pub(super) fn watch_signals(runtime: &tokio::runtime::Runtime) -> std::io::Result<tokio::task::JoinHandle<()>> {
    let _context = runtime.enter();
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    // The handler of SIGHUP stays installed, and ignores it, as that of a node does.
    drop(signal(SignalKind::hangup())?);
    Ok(runtime.spawn(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        tilbury_files::set_lock_timeout(EXIT_LOCK_TIMEOUT);
    }))
}
