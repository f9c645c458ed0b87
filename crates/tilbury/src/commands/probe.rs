//! `tilbury probe`

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use tilbury_monitoring::{Probe, ProbeConfig};
use tilbury_payer::{PayerConfig, PayerSetup};

use super::account_key::{AccountKey, build_signer};
use super::client_arguments::create_runtime;
use super::consumer::watch_signals;
use super::governance::{ChainArguments, Demand};
use super::metrics_arguments::start_exporter;
use crate::output::Output;

/// Time between two writes of the trusted state, from which a restart continues.
const STATE_SAVE_INTERVAL: Duration = Duration::from_secs(60);

/// Measure submit to verified through each gateway, and export it to Prometheus.
///
/// The account pays itself one base unit through each gateway in each round, and so loses the asset's fee each time. By
/// default, that is 17,280 fees per day and gateway.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tilbury probe --genesis genesis.json --gateway URL,URL --key probe.key --asset USD"
)]
pub(crate) struct Arguments {
    #[command(flatten)]
    chain: ChainArguments,
    /// The key of an account that only the probe uses: a file, or a pkcs11: URI.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The code of the asset that is paid, and in which the fees are charged.
    #[arg(long, value_name = "CODE")]
    asset: String,
    /// The mean time between two rounds. The alerts need several rounds per minute.
    #[arg(long, value_name = "MS", default_value_t = 5000, value_parser = clap::value_parser!(u64).range(100..=15_000))]
    interval_ms: u64,
    /// Serve the metrics at /metrics on this address. It has no authentication.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7411")]
    metrics_address: SocketAddr,
    /// Confirm a fee that exceeds 10 units and 1,000 base units.
    #[arg(long)]
    accept_high_fee: bool,
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let Arguments { chain, key, asset: asset_code, interval_ms, metrics_address, accept_high_fee } = arguments;
    let key = Arc::new(AccountKey::open(&key)?);
    let account = key.get_address();
    let (genesis, mut assets) = chain.genesis.read_chain()?;
    // The probe must also start during an outage, so only an unknown asset needs a gateway.
    if assets.select_asset(Some(&asset_code)).is_err() {
        chain.fetch_governance(&genesis, &mut assets, Demand::Required, output)?;
    }
    let asset = assets.require_asset(Some(&asset_code))?;
    let asset_code = assets.records[usize::from(asset.0)].code.clone();
    let pool = chain.gateways.create_pool()?;
    let state = chain.trust.load_state(&genesis, &pool)?;

    start_exporter(metrics_address)?;
    let config = ProbeConfig { asset, asset_code: asset_code.clone(), interval: Duration::from_millis(interval_ms) };
    let probe = Probe::new(&pool, state.light_client.clone(), config);
    let payment_count = probe.count_daily_payments();
    output.print_result(
        &json!({ "event": "started", "account": account, "asset": asset_code, "daily_payment_count": payment_count }),
        format_args!("probing from {account}, which pays the fee of {asset_code} {payment_count} times a day"),
    )?;

    let payer_config = PayerConfig { accepts_high_fee: accept_high_fee, ..PayerConfig::default() };
    // Each order has a new random ID, so no earlier release can have paid it, and the account needs no changeover.
    let build_setup = || PayerSetup::new(&genesis, build_signer(account, vec![key.clone()]), None, payer_config);
    let runtime = create_runtime()?;
    let mut signal = watch_signals(&runtime)?;
    runtime.block_on(async {
        let mut rounds = Box::pin(probe.run_rounds(build_setup));
        loop {
            let result = tokio::select! {
                _ = &mut signal => Some(Ok(())),
                error = &mut rounds => Some(Err(state.explain_error(error))),
                () = tokio::time::sleep(STATE_SAVE_INTERVAL) => None,
            };
            state.save_state(&probe.get_light_client(), output);
            if let Some(result) = result {
                return result;
            }
        }
    })
}
