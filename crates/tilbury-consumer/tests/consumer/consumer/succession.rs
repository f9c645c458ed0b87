//! A consumer that restarts after the operator has given its lane to a database on another machine.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::http::Uri;
use axum::response::Redirect;
use tilbury_client::{ClientError, GatewayPool, PositionError, SubscriptionConfig};
use tilbury_consumer::{Bridge, Consumer, ConsumerDatabase, ConsumerSetup, PaymentHandler, PaymentRecord, Terminal};
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway};
use tilbury_test_support::token_proxy::{add_token, start_server, start_token_proxy};
use tilbury_test_support::{TEST_TIMEOUT, limit_time};

use super::published_positions::{
    assert_refusal, start_balancer, start_failing_proxy, start_position_store, wait_for_records,
};
use super::{build_invoice, build_payout, build_setup, list_outcomes, process_until_audit};

struct Scenario {
    chain: MockChain,
    gateway: MockGateway,
    /// Each has a store of positions of its own.
    urls: [String; 2],
    directory: tempfile::TempDir,
}

impl Scenario {
    /// Starts restricted gateways.
    fn start() -> Self {
        let scenario = Self::start_open();
        Self { urls: scenario.urls.map(start_token_proxy), ..scenario }
    }

    fn start_open() -> Self {
        let chain = MockChain::start();
        let gateway = MockGateway::start(&chain, Fault::None);
        let urls =
            [(); 2].map(|()| start_position_store(0, |_| {})).map(|url| start_balancer(&gateway, move || url.clone()));
        Self { chain, gateway, urls, directory: tempfile::tempdir().unwrap() }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn open_consumer<H: PaymentHandler + Default>(
        &self,
        name: &str,
        first_sequence: Option<u64>,
        urls: &[String],
    ) -> Consumer<H> {
        let setup = ConsumerSetup { first_sequence, ..build_setup(&self.chain) };
        let database = ConsumerDatabase::open_or_create::<H>(&self.get_path(name), &setup).unwrap();
        let config =
            SubscriptionConfig { max_staleness: TEST_TIMEOUT, silence_timeout: TEST_TIMEOUT, ..Default::default() };
        Consumer::new(database, H::default(), GatewayPool::new(urls).unwrap(), config).unwrap()
    }

    async fn run_consumer<H: PaymentHandler + Default>(
        &self,
        name: &str,
        first_sequence: Option<u64>,
    ) -> Result<Vec<PaymentRecord>, ClientError> {
        process_until_audit(&mut self.open_consumer::<H>(name, first_sequence, &self.urls)).await
    }

    /// Sends a payout, and returns whether the bridge `name` pays it after a restart.
    async fn is_paid_after_restart(&self, name: &str) -> bool {
        self.chain.execute_transfers([build_payout(5, b"A")]);
        self.run_consumer::<Bridge>(name, None).await.is_ok_and(|records| records.len() == 1)
    }
}

#[tokio::test]
async fn replaced_bridge_stays_stopped_until_the_operator_gives_it_the_lane_again() {
    let scenario = Scenario::start();
    for name in ["first.db", "second.db"] {
        scenario.run_consumer::<Bridge>(name, Some(1)).await.unwrap();
    }
    assert_refusal(
        scenario.run_consumer::<Bridge>("first.db", None).await,
        PositionError::Replaced { next_sequence: 1 },
    );
    assert!(scenario.is_paid_after_restart("second.db").await);
    let payment_time_ms = scenario.chain.lock().get_finalized_time_ms();
    tilbury_test_support::wait_until(|| tilbury_client::get_unix_time_ms() > payment_time_ms).await;
    assert!(scenario.run_consumer::<Bridge>("first.db", None).await.is_err());
    assert_eq!(scenario.run_consumer::<Bridge>("first.db", Some(2)).await.unwrap(), []);
    assert!(scenario.is_paid_after_restart("first.db").await);
    assert_refusal(
        scenario.run_consumer::<Bridge>("second.db", None).await,
        PositionError::Replaced { next_sequence: 2 },
    );
}

#[tokio::test]
async fn replaced_till_stops_and_then_parks_the_payments_of_its_open_invoices() {
    let scenario = Scenario::start();
    for name in ["first.db", "second.db"] {
        let mut till = scenario.open_consumer::<Terminal>(name, Some(1), &scenario.urls);
        Terminal::add_invoices(&scenario.get_path(name), &[build_invoice("A", 5)]).unwrap();
        process_until_audit(&mut till).await.unwrap();
    }
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    assert_refusal(
        scenario.run_consumer::<Terminal>("first.db", None).await,
        PositionError::Replaced { next_sequence: 1 },
    );
    for (name, first_sequence, expected_outcome) in
        [("second.db", None, "fulfilled"), ("first.db", Some(1), "invoice_possibly_paid")]
    {
        assert_eq!(
            list_outcomes(&scenario.run_consumer::<Terminal>(name, first_sequence).await.unwrap()),
            [(1, expected_outcome)]
        );
    }
}

#[tokio::test]
async fn new_database_on_the_same_machine_stops_a_rolled_back_bridge_at_open_gateways() {
    let scenario = Scenario::start_open();
    let marker_directory = scenario.get_path("state");
    let run_bridge = async |name: &str, first_sequence| {
        let setup = ConsumerSetup { first_sequence, ..build_setup(&scenario.chain) };
        let database = ConsumerDatabase::open_with_marker_directory::<Bridge>(
            &scenario.get_path(name),
            &setup,
            Some(&marker_directory),
        );
        let config =
            SubscriptionConfig { max_staleness: TEST_TIMEOUT, silence_timeout: TEST_TIMEOUT, ..Default::default() };
        let pool = GatewayPool::new(&scenario.urls).unwrap();
        process_until_audit(&mut Consumer::new(database.unwrap(), Bridge, pool, config).unwrap()).await
    };
    // No marker is ahead of another, so the files equal a snapshot from before the second database.
    for name in ["first.db", "second.db"] {
        run_bridge(name, Some(1)).await.unwrap();
    }
    assert_refusal(run_bridge("first.db", None).await, PositionError::Replaced { next_sequence: 1 });
    run_bridge("second.db", None).await.unwrap();
}

#[tokio::test]
async fn refused_start_replaces_no_bridge() {
    let scenario = Scenario::start();
    scenario.run_consumer::<Bridge>("bridge.db", Some(1)).await.unwrap();
    scenario.run_consumer::<Bridge>("mistyped.db", Some(500)).await.unwrap_err();
    assert!(scenario.is_paid_after_restart("bridge.db").await);
}

#[tokio::test]
async fn claim_reaches_a_gateway_that_was_down_at_the_takeover() {
    let scenario = Scenario::start_open();
    let second_url = scenario.urls[1].clone();
    let scenario = Scenario { urls: scenario.urls.map(start_token_proxy), ..scenario };
    scenario.run_consumer::<Bridge>("first.db", Some(1)).await.unwrap();
    let (urls, is_down) = ([second_url, start_failing_proxy()], Arc::new(AtomicBool::new(true)));
    let flag = is_down.clone();
    let url = start_balancer(&scenario.gateway, move || urls[usize::from(flag.load(Ordering::SeqCst))].clone());
    let mut successor = scenario.open_consumer::<Bridge>("second.db", Some(1), &[scenario.urls[0].clone(), url]);
    process_until_audit(&mut successor).await.unwrap();
    is_down.store(false, Ordering::SeqCst);
    let wait_for_refusal = async { while scenario.run_consumer::<Bridge>("first.db", None).await.is_ok() {} };
    limit_time(wait_for_refusal).await;
}

#[tokio::test]
async fn claim_is_found_at_any_backend_of_a_load_balancer() {
    let scenario = Scenario::start_open();
    let [near_url, far_url] = scenario.urls.clone();
    for name in ["first.db", "second.db"] {
        let urls = [start_token_proxy(far_url.clone())];
        process_until_audit(&mut scenario.open_consumer::<Bridge>(name, Some(1), &urls)).await.unwrap();
    }
    // Only samples have no query.
    let redirect_request = async move |uri: Uri| {
        Redirect::temporary(&format!("{}{uri}", if uri.query().is_some() { &near_url } else { &far_url }))
    };
    let urls = [start_token_proxy(start_server(axum::Router::new().fallback(redirect_request)))];
    let result = process_until_audit(&mut scenario.open_consumer::<Bridge>("first.db", None, &urls)).await;
    assert_refusal(result, PositionError::Replaced { next_sequence: 1 });
}

#[tokio::test]
async fn listing_replaces_no_till() {
    let scenario = Scenario::start();
    scenario.run_consumer::<Terminal>("till.db", Some(1)).await.unwrap();
    Terminal::add_invoices(&scenario.get_path("till.db"), &[build_invoice("A", 5)]).unwrap();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    scenario.run_consumer::<Terminal>("listing.db", Some(1)).await.unwrap();
    assert_eq!(list_outcomes(&scenario.run_consumer::<Terminal>("till.db", None).await.unwrap()), [(1, "fulfilled")]);
}

#[tokio::test]
async fn claim_at_one_of_two_gateways_or_of_a_till_stops_no_bridge() {
    let scenario = Scenario::start();
    scenario.run_consumer::<Bridge>("bridge.db", Some(1)).await.unwrap();
    process_until_audit(&mut scenario.open_consumer::<Bridge>("forged.db", Some(1), &scenario.urls[..1]))
        .await
        .unwrap();
    for name in ["first.db", "second.db"] {
        let mut till = scenario.open_consumer::<Terminal>(name, Some(1), &scenario.urls);
        Terminal::add_invoices(&scenario.get_path(name), &[build_invoice("A", 5)]).unwrap();
        process_until_audit(&mut till).await.unwrap();
    }
    assert!(scenario.is_paid_after_restart("bridge.db").await);
}

#[tokio::test]
#[should_panic(expected = "known issue: both bridges pay")]
async fn known_issue_replaced_consumer_that_keeps_running_keeps_acting() {
    let scenario = Scenario::start();
    let mut bridge = scenario.open_consumer::<Bridge>("first.db", Some(1), &scenario.urls);
    process_until_audit(&mut bridge).await.unwrap();
    scenario.run_consumer::<Bridge>("second.db", Some(1)).await.unwrap();
    assert!(scenario.is_paid_after_restart("second.db").await);
    assert!(wait_for_records(&mut bridge).await.is_err(), "known issue: both bridges pay");
}

#[tokio::test]
async fn claim_of_a_stranger_at_open_gateways_stops_no_bridge_and_parks_no_payment() {
    for has_token in [false, true] {
        let mut scenario = Scenario::start_open();
        scenario.urls = scenario.urls.map(|url| if has_token { add_token(&url) } else { url });
        for name in ["own", "stranger"] {
            scenario.run_consumer::<Bridge>(&format!("{name}-bridge.db"), Some(1)).await.unwrap();
            let mut till = scenario.open_consumer::<Terminal>(name, Some(1), &scenario.urls);
            Terminal::add_invoices(&scenario.get_path(name), &[build_invoice("A", 5)]).unwrap();
            process_until_audit(&mut till).await.unwrap();
        }
        assert!(scenario.is_paid_after_restart("own-bridge.db").await);
        scenario.chain.execute_transfers([build_transfer(5, "A")]);
        let records = scenario.run_consumer::<Terminal>("own", None).await.unwrap();
        assert_eq!(list_outcomes(&records)[1..], [(2, "fulfilled")]);
    }
}

/// The successor has the inputs of the stranger in the previous test.
#[tokio::test]
#[should_panic(expected = "known issue: both bridges pay")]
async fn known_issue_replaced_consumer_restarts_at_open_gateways() {
    let scenario = Scenario::start_open();
    for name in ["first.db", "second.db"] {
        scenario.run_consumer::<Bridge>(name, Some(1)).await.unwrap();
    }
    assert!(scenario.is_paid_after_restart("second.db").await);
    assert!(scenario.run_consumer::<Bridge>("first.db", None).await.is_err(), "known issue: both bridges pay");
}

/// An edge returns the highest claim of its gateways, so one store stands for both.
#[tokio::test]
#[should_panic(expected = "known issue: the bridge needs its operator")]
async fn known_issue_gateway_behind_an_edge_forges_a_claim() {
    let mut scenario = Scenario::start_open();
    let gateway_url = scenario.urls[0].clone();
    scenario.urls = [(); 2].map(|()| start_token_proxy(gateway_url.clone()));
    scenario.run_consumer::<Bridge>("bridge.db", Some(1)).await.unwrap();
    process_until_audit(&mut scenario.open_consumer::<Bridge>("forged.db", Some(1), &[gateway_url])).await.unwrap();
    assert!(scenario.is_paid_after_restart("bridge.db").await, "known issue: the bridge needs its operator");
}

#[tokio::test]
#[should_panic(expected = "known issue: the error names a payment of the successor")]
async fn known_issue_rollback_hides_a_successor() {
    let scenario = Scenario::start();
    scenario.run_consumer::<Bridge>("first.db", Some(1)).await.unwrap();
    let paths = ["first.db", "first.db.position"].map(|name| scenario.get_path(name));
    let snapshot = paths.map(|path| (std::fs::read(&path).unwrap(), path));
    assert!(scenario.is_paid_after_restart("first.db").await);
    let payment_time_ms = scenario.chain.lock().get_finalized_time_ms();
    tilbury_test_support::wait_until(|| tilbury_client::get_unix_time_ms() > payment_time_ms).await;
    scenario.run_consumer::<Bridge>("second.db", Some(2)).await.unwrap();
    assert!(scenario.is_paid_after_restart("second.db").await);
    snapshot.into_iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
    let error = scenario.run_consumer::<Bridge>("first.db", None).await.unwrap_err();
    assert!(error.to_string().contains("has taken over"), "known issue: the error names a payment of the successor");
}
