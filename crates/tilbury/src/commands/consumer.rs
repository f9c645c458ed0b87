//! The arguments, the main loop and the output that `terminal` and `bridge` share.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde_json::json;
use tilbury_api::FinalityMode;
use tilbury_client::{EventKind, QueryClient, QueryConfig, SubscriptionConfig};
use tilbury_consumer::{
    Bridge, Consumer, ConsumerDatabase, ConsumerSetup, PaymentHandler, open_state_store, read_light_client,
};
use tilbury_light::{LightClient, Settings, VerifiedAccount};
use tilbury_types::{Address, AssetId, Genesis, Lane};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use super::assets::AssetList;
use super::client_arguments::{
    GatewayArguments, GenesisArguments, create_finality_parser, create_lane_parser, create_runtime, explain_error,
    parse_operator,
};
use super::consumer_assets::ConsumerAssets;
use super::record_view::print_gap;
use super::trust_arguments::find_state_directory;
use super::webhook::{WebhookArguments, deliver_records};
use crate::output::Output;

#[derive(clap::Args)]
pub(super) struct ConsumerArguments {
    #[command(flatten)]
    pub(super) genesis: GenesisArguments,
    #[command(flatten)]
    gateways: GatewayArguments,
    /// The SQLite database with the trusted state, the lane's counter and every outcome. The first run creates it.
    #[arg(long, value_name = "FILE")]
    pub(super) state: PathBuf,
    /// The account that receives the payments.
    #[arg(long)]
    pub(super) address: Address,
    /// The account's lane. Each lane must have one consumer.
    #[arg(long, default_value = "0", value_parser = create_lane_parser())]
    pub(super) lane: Lane,
    /// The certificates that count as proof of finality.
    #[arg(long, default_value = "direct-child", value_parser = create_finality_parser())]
    finality: FinalityMode,
    /// Before acting on a block, ask every other gateway for it, and freeze if one proves another. A gateway that does not
    /// answer delays each payment by up to 10 s.
    #[arg(long)]
    cross_check: bool,
    /// The address of the key whose checkpoint files start the state on an old chain, and recover it. The first run pins
    /// it, and a later run replaces it for good. The default is the genesis document's authority.
    #[arg(long, value_name = "ADDRESS", value_parser = parse_operator)]
    operator: Option<Address>,
    /// States that exactly the payments below N have been processed. A database that is new, or a copy, needs it if the
    /// lane has older payments. Pass it once, and keep it out of restart scripts.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..1 << 62))]
    first_sequence: Option<u64>,
    /// Give up the gap that starts at payment N, after you have settled its payments by other means.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..1 << 62))]
    skip_gap: Vec<u64>,
    /// State that the account's outgoing transactions up to number N, which no gateway retains, refund no parked payment.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..1 << 62))]
    skip_refund_gaps: Option<u64>,
    /// Process no payment after this sequence number, and exit once all up to it are processed.
    #[arg(long, value_name = "N")]
    until_sequence: Option<u64>,
    /// Exit once the lane's counter in a current final block proves that no payment is missing. Fail if a gap remains.
    #[arg(long)]
    until_current: bool,
    #[command(flatten)]
    webhook: WebhookArguments,
}

impl ConsumerArguments {
    fn create_initial_client(&self, genesis: &Genesis) -> anyhow::Result<LightClient> {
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
        let setup = ConsumerSetup { light_client, address, lane, first_sequence };
        let marker_directory = find_state_directory();
        let database =
            ConsumerDatabase::open_with_marker_directory::<H>(&self.state, &setup, marker_directory.as_deref())
                .with_context(|| format!("cannot open --state {}", self.state.display()))?;
        if let Some(key) = self.operator
            && !database.pin_operator_key(key)?
        {
            output.print_warning(format_args!(
                "--operator {key} is ignored, because another key has replaced it in --state. Remove the flag; only \
                 `tilbury light import-checkpoint --operator` pins a replaced key again"
            ));
        }
        self.skip_refund_gaps.map_or(Ok(()), |last_sequence| database.skip_refund_gaps(last_sequence))?;
        self.skip_gap.iter().try_for_each(|first_sequence| database.skip_gap(*first_sequence))?;
        Ok(database)
    }

    /// Processes payments, and prints each outcome after it is durable.
    pub(super) fn run_consumer<H: PaymentHandler>(
        &self,
        genesis: &Genesis,
        database: ConsumerDatabase,
        handler: H,
        output: Output,
    ) -> anyhow::Result<()> {
        let pool = self.gateways.create_pool()?;
        ensure!(!self.cross_check || pool.get_gateways().len() > 1, "--cross-check needs a second --gateway");
        let config = SubscriptionConfig {
            is_cross_checked: self.cross_check,
            ..SubscriptionConfig::for_consumer(self.finality)
        };
        let mut webhook = self.webhook.open_webhook(&self.state)?;
        let result = crate::output::run_with_warning_queue(|| {
            let assets = ConsumerAssets {
                list: AssetList::load(genesis, self.genesis.assets.as_deref())?.into(),
                genesis,
                pool: &pool,
                database_path: &self.state,
                output,
                request_lock: Default::default(),
            };
            let mut consumer = Consumer::new(database, handler, pool.clone(), config)?;
            self.until_sequence.map_or(Ok(()), |last_sequence| consumer.set_last_sequence(last_sequence))?;
            consumer.set_always_expecting(self.until_current || self.until_sequence.is_some());
            // A commit does not yield, so a signal ends the process between two commits, and after their output.
            create_runtime()?.block_on(async {
                let signals = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()].map(signal);
                // The handler of SIGHUP ignores it, as that of a node does.
                let [mut interrupt, mut terminate, _hangup] =
                    signals.map(|signal| signal.expect("the signal can be caught"));
                let (change_sender, mut changes) = watch::channel(AssetId(0));
                let fetch_assets = assets.fetch_needed_assets(changes.clone());
                // A change that the consumer announces before it ends is still received.
                let run_webhook = async {
                    loop {
                        deliver_records::<H>(&mut webhook, &assets, output).await?;
                        if changes.changed().await.is_err() {
                            return Ok(());
                        }
                    }
                };
                let run_events = self.process_events(consumer, &assets, change_sender, output);
                let run_assets = async {
                    fetch_assets.await;
                    Ok(())
                };
                let run_all = async { tokio::try_join!(run_events, run_webhook, run_assets) };
                tokio::select! {
                    result = run_all => return result.map(drop),
                    _ = interrupt.recv() => {}
                    _ = terminate.recv() => {}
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

    /// Announces through `change_sender` that the database may have changed, and the highest asset of its payments so far.
    async fn process_events<H: PaymentHandler>(
        &self,
        mut consumer: Consumer<H>,
        assets: &ConsumerAssets<'_>,
        change_sender: watch::Sender<AssetId>,
        output: Output,
    ) -> anyhow::Result<()> {
        let (mut is_current, mut is_stalled, mut reported_lanes) = (false, false, Vec::new());
        consumer.read_gaps()?.iter().try_for_each(|gap| print_gap(gap, output))?;
        while !self.has_reached_sequence(&consumer)? {
            let (event, records) =
                consumer.process_event().await.map_err(|error| explain_error(error, Some(&self.state)))?;
            // No outcome waits for the list of assets, so the first payment in an unknown asset is printed in base units.
            for record in &records {
                let view = assets.create_view(H::ROLE, record);
                output.print_result(&view, &view)?;
            }
            change_sender.send_modify(|asset| {
                *asset = records.iter().map(|it| it.payment.transfer.asset).fold(*asset, Ord::max)
            });
            if let Some(account) = event.kind.get_audit().filter(|_| H::ROLE == Bridge::ROLE) {
                self.report_other_lanes(account, &mut reported_lanes, output)?;
            }
            let gateway = assets.pool.get_gateway(event.gateway_index).to_string();
            let next_sequence = consumer.get_subscription().get_next_sequence();
            match event.kind {
                EventKind::Subscribed => output.print_result(
                    &json!({ "event": "subscribed", "gateway": gateway, "next_sequence": next_sequence }),
                    format_args!("subscribed at {gateway}; the next payment is #{next_sequence}"),
                )?,
                EventKind::Disconnected(error) => {
                    (is_current, is_stalled) = (false, false);
                    let line = json!({ "event": "disconnected", "gateway": gateway, "reason": error.to_string() });
                    output.print_result(&line, format_args!("disconnected from {gateway}: {error}"))?;
                }
                EventKind::Stalled(error, _) if !is_stalled => {
                    (is_current, is_stalled) = (false, true);
                    let line = json!({ "event": "stalled", "gateway": gateway, "reason": error.to_string() });
                    output.print_result(&line, format_args!("stalled at {gateway}: {error}"))?;
                }
                EventKind::Gap(gap) => {
                    is_current = false;
                    print_gap(&gap, output)?;
                }
                EventKind::Incomplete(gaps) => self.check_exit_is_possible(&gaps)?,
                EventKind::Audited(account) if !is_current => {
                    (is_current, is_stalled) = (true, false);
                    let (height, lane) = (account.get_block().get_height(), self.lane);
                    output.print_result(
                        &json!({ "event": "current", "height": height, "next_sequence": next_sequence }),
                        format_args!("current: no payment to lane {lane} before height {height} is missing"),
                    )?;
                }
                _ => {}
            }
            if self.until_current && is_current && !consumer.is_searching() {
                break;
            }
        }
        Ok(())
    }

    fn has_reached_sequence<H: PaymentHandler>(&self, consumer: &Consumer<H>) -> anyhow::Result<bool> {
        let Some(last_sequence) = self.until_sequence else { return Ok(false) };
        Ok(consumer.get_subscription().get_next_sequence() > last_sequence
            && consumer.read_gaps()?.iter().all(|gap| *gap.start() > last_sequence))
    }

    /// Fails if the process would have to wait for one of `gaps` before it exits.
    fn check_exit_is_possible(&self, gaps: &[RangeInclusive<u64>]) -> anyhow::Result<()> {
        let is_required = |gap: &&RangeInclusive<u64>| self.until_current || self.until_sequence >= Some(*gap.start());
        match gaps.iter().find(is_required).map(|gap| (gap.start(), gap.end())) {
            Some((first, last)) => bail!(
                "payments #{first} to #{last} are missing, and no gateway served them. Add a --gateway that retains \
                 them, or settle them by other means and pass --skip-gap {first}"
            ),
            None => Ok(()),
        }
    }

    /// Reports each other lane whose counter in `account` differs from that in `reported_lanes`. Payers choose the lane,
    /// and nobody pays those payments out unless that lane has a bridge too.
    fn report_other_lanes(
        &self,
        account: &VerifiedAccount,
        reported_lanes: &mut Vec<(Lane, u64)>,
        output: Output,
    ) -> anyhow::Result<()> {
        let lanes = account.get_record().map(|record| record.incoming_sequences.clone()).unwrap_or_default();
        for (lane, count) in lanes.iter().filter(|entry| entry.0 != self.lane && !reported_lanes.contains(entry)) {
            output.print_result(
                &json!({ "event": "unwatched_lane", "lane": lane, "payment_count": count }),
                format_args!("lane {lane} has {count} payments, which this bridge does not pay out"),
            )?;
        }
        *reported_lanes = lanes;
        Ok(())
    }
}
