//! A probe of mock gateways, in virtual time.

use std::time::Duration;

use metrics_exporter_prometheus::PrometheusHandle;
use tilbury_monitoring::{Probe, ProbeConfig, build_recorder};
use tilbury_payer::{PayerConfig, PayerSetup};
use tilbury_test_support::mock_chain::MockChain;
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::wait_until;
use tilbury_types::AssetId;
use tilbury_types::fixtures::{FEE, INITIAL_BALANCE, derive_account_key};

/// Number of payments per gateway that a test waits for.
const SAMPLE_COUNT: f64 = 4.0;

struct MetricsPage(PrometheusHandle);

impl MetricsPage {
    fn find_value(&self, series: &str) -> Option<f64> {
        self.0.render().lines().find_map(|line| line.strip_prefix(series)?.trim().parse().ok())
    }

    fn count_results(&self, gateway: &MockGateway, result: &str) -> f64 {
        let url = gateway.get_url();
        self.find_value(&format!(r#"tilbury_probe_payments_total{{gateway="{url}",result="{result}"}}"#)).unwrap()
    }

    fn count_bucket(&self, gateway: &MockGateway, upper_bound: &str) -> f64 {
        let url = gateway.get_url();
        self.find_value(&format!(r#"tilbury_probe_payment_seconds_bucket{{gateway="{url}",le="{upper_bound}"}}"#))
            .unwrap()
    }

    async fn wait_for_results(&self, gateway: &MockGateway, result: &str) {
        let expected_count = self.count_results(gateway, result) + SAMPLE_COUNT;
        wait_until(|| self.count_results(gateway, result) >= expected_count).await;
    }
}

/// Runs `check` beside a probe of `gateways` that pays from the account with `account_index`. Only account 0 has funds.
async fn run_probe(
    chain: &MockChain,
    gateways: &[MockGateway],
    account_index: usize,
    check: impl AsyncFnOnce(MetricsPage),
) {
    let recorder = build_recorder();
    let _guard = metrics::set_default_local_recorder(&recorder);
    let genesis = chain.lock().blocks.get_genesis().clone();
    let config = ProbeConfig { asset: AssetId(0), asset_code: "TIL".into(), interval: Duration::from_secs(1) };
    let probe = Probe::new(&create_pool(gateways), chain.create_client(), config);
    let build_setup =
        || PayerSetup::new(&genesis, derive_account_key(account_index).into(), None, PayerConfig::default());
    tokio::select! {
        error = probe.run_rounds(build_setup) => panic!("the probe has stopped: {error}"),
        () = check(MetricsPage(recorder.handle())) => {}
    }
}

fn start_gateways<const N: usize>(faults: [Fault; N]) -> (MockChain, [MockGateway; N]) {
    let chain = MockChain::with_idempotency_keys().start_blocks();
    let gateways = faults.map(|fault| MockGateway::start(&chain, fault));
    (chain, gateways)
}

#[tokio::test(start_paused = true)]
async fn only_the_payments_of_a_late_gateway_are_late() {
    let (chain, gateways) = start_gateways([Fault::None; 2]);
    let [timely, late] = &gateways;
    run_probe(&chain, &gateways, 0, async |page| {
        page.wait_for_results(late, "verified").await;
        late.set_delay(Duration::from_millis(600));
        // This waits for the payments that were already sent.
        page.wait_for_results(late, "verified").await;
        let timely_count = page.count_bucket(late, "0.5");
        page.wait_for_results(late, "verified").await;
        assert!(page.count_bucket(timely, "0.5") >= SAMPLE_COUNT);
        assert_eq!(page.count_bucket(timely, "0.5"), page.count_bucket(timely, "+Inf"));
        assert_eq!(page.count_bucket(late, "0.5"), timely_count);
        assert_eq!(page.count_bucket(late, "10"), page.count_results(late, "verified"));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn payment_without_a_proof_is_infinitely_late_although_another_gateway_proves_it() {
    let (chain, gateways) = start_gateways([Fault::None, Fault::WithheldReceipts]);
    let [honest, withholding] = &gateways;
    run_probe(&chain, &gateways, 0, async |page| {
        let count_failures = || page.count_results(withholding, "timeout") + page.count_results(withholding, "refused");
        wait_until(|| count_failures() >= SAMPLE_COUNT).await;
        assert_eq!(page.count_bucket(withholding, "10"), 0.0);
        assert_eq!(page.count_bucket(withholding, "+Inf"), count_failures());
        assert_eq!(page.count_bucket(honest, "+Inf"), page.count_results(honest, "verified"));
        assert!(chain.list_paid_amounts().len() as f64 >= page.count_results(honest, "verified") + SAMPLE_COUNT);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn gateway_is_counted_while_it_is_down_at_the_start_or_hangs_and_is_measured_after_each_recovery() {
    let (chain, gateways) = start_gateways([Fault::Unavailable]);
    let [gateway] = &gateways;
    run_probe(&chain, &gateways, 0, async |page| {
        page.wait_for_results(gateway, "unreachable").await;
        assert_eq!(page.count_bucket(gateway, "+Inf"), page.count_results(gateway, "unreachable"));
        assert_eq!(page.find_value(r#"tilbury_probe_balance{asset="TIL"}"#), None);
        for (fault, result) in [(Fault::None, "verified"), (Fault::Hung, "timeout"), (Fault::None, "verified")] {
            gateway.set_fault(fault);
            page.wait_for_results(gateway, result).await;
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn empty_account_shows_as_refusals_and_a_balance_of_zero() {
    let (chain, gateways) = start_gateways([Fault::None]);
    run_probe(&chain, &gateways, 5, async |page| {
        page.wait_for_results(&gateways[0], "refused").await;
        assert_eq!(page.count_bucket(&gateways[0], "10"), 0.0);
        assert_eq!(page.find_value(r#"tilbury_probe_balance{asset="TIL"}"#), Some(0.0));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn balance_and_daily_fees_are_in_whole_units_and_count_every_gateway() {
    let (chain, gateways) = start_gateways([Fault::None; 2]);
    let base_units_per_unit = 10_f64.powi(chain.lock().blocks.get_genesis().assets[0].decimals.into());
    run_probe(&chain, &gateways, 0, async |page| {
        page.wait_for_results(&gateways[0], "verified").await;
        let expected_fees = (2 * 86_400 * FEE.0) as f64 / base_units_per_unit;
        assert_eq!(page.find_value(r#"tilbury_probe_daily_fees{asset="TIL"}"#), Some(expected_fees));
        let balance = page.find_value(r#"tilbury_probe_balance{asset="TIL"}"#).unwrap();
        let initial_balance = INITIAL_BALANCE.0 as f64 / base_units_per_unit;
        assert!((0.99 * initial_balance..initial_balance).contains(&balance), "{balance}");
    })
    .await;
}
