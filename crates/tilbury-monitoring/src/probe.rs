//! Measures submit to verified through each gateway, with payments from one account to itself.
//!
//! Each gateway has its own [`Payer`], whose pool has no other gateway. So no failover hides a fault. A round starts a payment
//! at every gateway at the same time, which makes their results comparable: a late chain delays all of them.

use std::convert::Infallible;
use std::sync::OnceLock;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::select_all;
use futures_util::stream::FuturesUnordered;
use tilbury_client::{ClientError, GatewayPool};
use tilbury_light::LightClient;
use tilbury_orders::ReceiptSource;
use tilbury_payer::{BatchName, BatchOptions, OrderOptions, Payer, PayerSetup, Row};
use tilbury_types::{Amount, AssetId, Lane, Leg, Reference, Transfer};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::probe_metrics::{AccountMetrics, Failure, GatewayMetrics};

/// No transfer may take longer, even while a region fails. It also bounds the number of pending payments.
const PAYMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// Time between two attempts to prove the account through a gateway that has not answered yet.
const CONNECTION_RETRY_DELAY: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// Settings of a [`Probe`].
#[derive(Clone, Debug)]
pub struct ProbeConfig {
    /// The asset that is paid, and in which the fees are charged.
    pub asset: AssetId,
    /// That asset's code.
    pub asset_code: String,
    /// Mean time between two rounds. It must not be zero.
    pub interval: Duration,
}

struct Target {
    /// A pool of one gateway.
    pool: GatewayPool,
    /// It is set once the gateway has proven the account. The payer survives later outages.
    payer: OnceLock<Payer>,
    metrics: GatewayMetrics,
}

/// Pays one base unit to its own account through each gateway, in rounds.
pub struct Probe {
    config: ProbeConfig,
    initial_client: LightClient,
    targets: Vec<Target>,
    /// It is registered with the first proven balance, because 0 would look like an empty account.
    account_metrics: OnceLock<AccountMetrics>,
}

impl Probe {
    /// Creates a probe of each gateway of `pool`, which trusts `light_client`. It performs no I/O.
    pub fn new(pool: &GatewayPool, light_client: LightClient, config: ProbeConfig) -> Self {
        let create_target = |index| Target {
            pool: pool.create_single_pool(index),
            payer: OnceLock::new(),
            metrics: GatewayMetrics::register(&pool.get_gateway(index).to_string()),
        };
        let targets = (0..pool.get_gateways().len()).map(create_target).collect();
        Self { config, initial_client: light_client, targets, account_metrics: OnceLock::new() }
    }

    /// Returns the mean number of payments in a day. Each costs the asset's fee.
    pub fn count_daily_payments(&self) -> u64 {
        (DAY.div_duration_f64(self.config.interval) * self.targets.len() as f64).round() as u64
    }

    /// Returns the most recent trusted state of any gateway's payer.
    pub fn get_light_client(&self) -> LightClient {
        let clients = self.iterate_payers().map(Payer::get_light_client);
        // A frozen state holds the evidence of a fork.
        let latest_client = clients.max_by_key(|it| (it.get_conflict().is_some(), it.get_finalized_height()));
        latest_client.unwrap_or_else(|| self.initial_client.clone())
    }

    /// Pays in rounds until a trusted state expires or freezes. `build_setup` returns the setup of the probe's account.
    pub async fn run_rounds(&self, build_setup: impl Fn() -> PayerSetup) -> ClientError {
        let drivers = self.targets.iter().map(|target| Box::pin(self.drive_payer(target, &build_setup)));
        tokio::select! {
            (error, ..) = select_all(drivers) => error,
            never = self.send_rounds() => match never {},
        }
    }

    fn iterate_payers(&self) -> impl Iterator<Item = &Payer> {
        self.targets.iter().filter_map(|target| target.payer.get())
    }

    async fn drive_payer(&self, target: &Target, build_setup: impl Fn() -> PayerSetup) -> ClientError {
        loop {
            match Payer::connect(target.pool.clone(), self.get_light_client(), build_setup()).await {
                Ok((payer, driver)) => {
                    target.payer.get_or_init(|| payer);
                    return driver.await;
                }
                Err(error @ ClientError::Unusable(_)) => return error,
                Err(error) => tracing::warn!(%error, "cannot prove the probe's account"),
            }
            sleep(CONNECTION_RETRY_DELAY).await;
        }
    }

    /// A round does not wait for the previous one, or a slow gateway would get fewer samples while it is slow.
    async fn send_rounds(&self) -> Infallible {
        let mut payments = FuturesUnordered::new();
        let mut round_time = self.draw_round_time();
        loop {
            tokio::select! {
                Some(()) = payments.next() => {}
                () = sleep_until(round_time) => {
                    round_time = self.draw_round_time();
                    self.record_funds();
                    payments.extend(self.targets.iter().map(|target| self.measure_payment(target)));
                }
            }
        }
    }

    /// The latency depends on the submission's phase within a slot, of which a fixed interval would sample only a few.
    fn draw_round_time(&self) -> Instant {
        Instant::now() + self.config.interval.mul_f64(rand::random_range(0.5..1.5))
    }

    fn record_funds(&self) {
        let ProbeConfig { asset, ref asset_code, .. } = self.config;
        let Some(payer) = self.iterate_payers().max_by_key(|payer| payer.get_audit().height) else { return };
        let Some(governance) = payer.find_governance() else { return };
        let Some(record) = governance.assets.get(usize::from(asset.0)) else { return };
        let metrics = self.account_metrics.get_or_init(|| AccountMetrics::register(asset_code));
        metrics.record_funds(record, payer.get_audit().record.get_balance(asset), self.count_daily_payments());
    }

    async fn measure_payment(&self, target: &Target) {
        let start_time = Instant::now();
        let result = match target.payer.get() {
            Some(payer) => match timeout(PAYMENT_TIMEOUT, self.pay_own_account(payer)).await {
                Ok(result) => result.map_err(|cause| (Failure::Refused, cause)),
                Err(_) => Err((Failure::Timeout, format!("no proven result after {PAYMENT_TIMEOUT:?}"))),
            },
            None => Err((Failure::Unreachable, "the gateway has not proven the account".into())),
        };
        match result {
            Ok(()) => target.metrics.record_verified_payment(start_time.elapsed()),
            Err((failure, cause)) => {
                tracing::warn!(gateway = %target.pool.get_gateway(0), ?failure, cause, "a payment was not verified");
                target.metrics.record_failure(failure);
            }
        }
    }

    /// Returns once a new payment is proven to be paid, or else the cause.
    async fn pay_own_account(&self, payer: &Payer) -> Result<(), String> {
        let transfer = Transfer {
            recipient: payer.get_account(),
            lane: Lane(0),
            asset: self.config.asset,
            amount: Amount(1),
            reference: Reference::None,
        };
        let rows = [Row { line_number: 1, leg: Leg::Transfer(transfer) }];
        // An unnamed order without checks of its accounts sends no request before its submission.
        let options = BatchOptions { order: OrderOptions::default(), ..BatchOptions::default() };
        let report = Box::pin(payer.execute_rows(&BatchName::Unnamed, &rows, options)).await;
        let result = report.into_result().map_err(|error| error.to_string())?[0];
        match result.is_paid() {
            true => Ok(()),
            false => Err(format!("its outcome is {:?}", result.outcome)),
        }
    }
}
