//! Rollbacks of a whole disk and second consumers, which only a gateway can reveal.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::{StatusCode, Uri};
use axum::response::Redirect;
use tilbury_api::{ApiError, ErrorCode, paths};
use tilbury_client::{ClientError, GatewayPool, PositionError, StorageError, SubscriptionConfig};
use tilbury_consumer::rusqlite::Connection;
use tilbury_consumer::{
    Checkout, Consumer, ConsumerDatabase, ConsumerSetup, InvoiceState, PaymentHandler, PaymentRecord, Terminal,
};
use tilbury_terminal::position::{Position, PositionReply, SignedPosition};
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway};
use tilbury_test_support::token_proxy::{start_server, start_token_proxy};
use tilbury_test_support::{TEST_TIMEOUT, limit_time};
use tilbury_types::{Lane, decode, encode};

use super::{build_invoice, build_setup, list_outcomes, process_until_audit};

const TRANSIENT_STATUSES: [StatusCode; 4] = [
    StatusCode::TOO_MANY_REQUESTS,
    StatusCode::REQUEST_TIMEOUT,
    StatusCode::INTERNAL_SERVER_ERROR,
    StatusCode::SERVICE_UNAVAILABLE,
];

struct Scenario {
    chain: MockChain,
    gateway: MockGateway,
    /// Further gateways, which serve only positions, separated by commas.
    position_url: String,
    directory: tempfile::TempDir,
    path: PathBuf,
}

/// Returns the URL of a proxy whose gateway is down. Unlike an overloaded one, it does not make the client back off.
pub(super) fn start_failing_proxy() -> String {
    start_server(axum::Router::new().fallback(async || StatusCode::BAD_GATEWAY))
}

/// Returns the URL of a gateway that serves only positions, after it has refused `overloaded_count` requests.
pub(super) fn start_position_store(overloaded_count: usize, edit_reply: fn(&mut PositionReply)) -> String {
    let request_count = Arc::new(AtomicUsize::new(0));
    let positions = Arc::new(Mutex::new(HashMap::<_, SignedPosition>::new()));
    let exchange_position = async move |body: axum::body::Bytes| {
        let request_index = request_count.fetch_add(1, Ordering::SeqCst);
        if request_index < overloaded_count {
            return Err(TRANSIENT_STATUSES[request_index % TRANSIENT_STATUSES.len()]);
        }
        let (signed, mut positions) = (decode::<SignedPosition>(&body).unwrap(), positions.lock().unwrap());
        let latest = positions.entry(signed.consumer_key).or_insert(signed.clone());
        if signed.position.counter > latest.position.counter {
            *latest = signed;
        }
        let mut reply = PositionReply { latest: latest.clone(), has_other_consumer: positions.len() > 1 };
        edit_reply(&mut reply);
        Ok(encode(&reply))
    };
    start_server(axum::Router::new().route(paths::POSITIONS, axum::routing::post(exchange_position)))
}

impl Scenario {
    /// Creates a till with the open invoice A. The gateway passes each reply through `edit_reply`.
    async fn start(edit_reply: fn(&mut PositionReply)) -> Self {
        let position_url = start_position_store(0, edit_reply);
        let (chain, directory) = (MockChain::start(), tempfile::tempdir().unwrap());
        let (gateway, path) = (MockGateway::start(&chain, Fault::None), directory.path().join("till.db"));
        let scenario = Self { chain, gateway, position_url, directory, path };
        scenario.run_till(Some(1)).await.unwrap();
        Terminal::add_invoices(&scenario.path, &[build_invoice("A", 5)]).unwrap();
        scenario
    }

    fn open_till(&self, path: &Path, first_sequence: Option<u64>) -> Result<Consumer<Terminal>, StorageError> {
        let database = ConsumerDatabase::open_or_create::<Terminal>(
            path,
            &ConsumerSetup { first_sequence, ..build_setup(&self.chain) },
        )?;
        let config =
            SubscriptionConfig { max_staleness: TEST_TIMEOUT, silence_timeout: TEST_TIMEOUT, ..Default::default() };
        let pool = GatewayPool::new([self.gateway.get_url().as_str()].into_iter().chain(self.position_url.split(',')))
            .unwrap();
        Consumer::new(database, Terminal::default(), pool, config)
    }

    async fn run_till(&self, first_sequence: Option<u64>) -> Result<Vec<PaymentRecord>, ClientError> {
        process_until_audit(&mut self.open_till(&self.path, first_sequence)?).await
    }

    /// Runs the till until it has announced a payment, whose commit fails.
    async fn crash_after_announcement(&self) {
        let database = Connection::open(&self.path).unwrap();
        database
            .execute_batch("CREATE TRIGGER crash AFTER INSERT ON payments BEGIN SELECT raise(ABORT, 'crash'); END")
            .unwrap();
        assert!(matches!(self.run_till(None).await, Err(ClientError::Storage(StorageError::Database(_)))));
        database.execute_batch("DROP TRIGGER crash").unwrap();
    }

    fn cancel_invoice(&self) -> Result<InvoiceState, StorageError> {
        Checkout::open(&self.path)?.cancel_invoice(&build_invoice("A", 5).reference)
    }

    /// Returns a function that rewrites the database and its marker in place, with their present content.
    fn take_snapshot(&self) -> impl FnOnce() + use<> {
        let files = [self.path.clone(), self.path.with_added_extension("position")]
            .map(|path| (fs::read(&path).unwrap(), path));
        || files.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap())
    }
}

#[track_caller]
fn assert_superseded(result: Result<Vec<PaymentRecord>, ClientError>, expected_sequence: u64) {
    let Err(ClientError::Storage(StorageError::Position(PositionError::Superseded { next_sequence, .. }))) = result
    else {
        panic!("{result:?}");
    };
    assert_eq!(next_sequence, expected_sequence);
}

#[track_caller]
pub(super) fn assert_refusal(result: Result<Vec<PaymentRecord>, ClientError>, expected_error: PositionError) {
    assert!(
        matches!(&result, Err(ClientError::Storage(StorageError::Position(it))) if *it == expected_error),
        "{result:?}"
    );
}

pub(super) async fn wait_for_records(
    till: &mut Consumer<impl PaymentHandler>,
) -> Result<Vec<PaymentRecord>, ClientError> {
    loop {
        let (_, records) = limit_time(till.process_event()).await?;
        if !records.is_empty() {
            return Ok(records);
        }
    }
}

#[tokio::test]
async fn rolled_back_till_stays_stopped_until_the_operator_passes_its_payments() {
    let scenario = Scenario::start(|_| {}).await;
    let restore_snapshot = scenario.take_snapshot();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    assert_eq!(list_outcomes(&scenario.run_till(None).await.unwrap()), [(1, "fulfilled")]);
    scenario.chain.execute_transfers([build_transfer(5, "B")]);
    scenario.run_till(None).await.unwrap();
    let payment_time_ms = scenario.chain.lock().get_finalized_time_ms();
    restore_snapshot();
    for first_sequence in [Some(1), None, None, Some(1)] {
        assert_superseded(scenario.run_till(first_sequence).await, 3);
    }
    tilbury_test_support::wait_until(|| tilbury_client::get_unix_time_ms() > payment_time_ms).await;
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    assert_eq!(list_outcomes(&scenario.run_till(Some(3)).await.unwrap()), [(3, "invoice_already_paid")]);
}

#[tokio::test]
async fn interrupted_recovery_keeps_the_detected_rollback() {
    let scenario = Scenario::start(|_| {}).await;
    let restore_snapshot = scenario.take_snapshot();
    scenario.chain.execute_transfers([build_transfer(5, "A"), build_transfer(5, "B")]);
    scenario.run_till(None).await.unwrap();
    restore_snapshot();
    assert_superseded(scenario.run_till(None).await, 3);
    // The process stops before a gateway has proven payment 2.
    drop(scenario.open_till(&scenario.path, Some(3)).unwrap());
    for first_sequence in [None, Some(1)] {
        assert_superseded(scenario.run_till(first_sequence).await, 3);
    }
    for first_sequence in [Some(3), None] {
        assert!(scenario.run_till(first_sequence).await.unwrap().is_empty());
    }
}

#[tokio::test]
async fn till_that_was_rolled_back_past_a_cancellation_parks_its_payment() {
    let scenario = Scenario::start(|_| {}).await;
    // An earlier move of the database must not hide the rollback.
    Connection::open(&scenario.path).unwrap().execute("UPDATE consumer SET file_id = 'another file'", []).unwrap();
    scenario.run_till(Some(1)).await.unwrap();
    Terminal::add_unpaid_invoices(&scenario.path, &[build_invoice("A", 5)]).unwrap();
    let restore_snapshot = scenario.take_snapshot();
    scenario.cancel_invoice().unwrap();
    scenario.run_till(None).await.unwrap();
    restore_snapshot();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    assert_eq!(list_outcomes(&scenario.run_till(None).await.unwrap()), [(1, "invoice_possibly_paid")]);
}

#[tokio::test]
async fn rollback_past_a_cancellation_at_a_stopped_till_parks_its_payment() {
    let scenario = Scenario::start(|_| {}).await;
    let restore_snapshot = scenario.take_snapshot();
    scenario.cancel_invoice().unwrap();
    restore_snapshot();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    assert_eq!(list_outcomes(&scenario.run_till(None).await.unwrap()), [(1, "invoice_possibly_paid")]);
}

#[tokio::test]
async fn cancellation_is_published_before_a_running_till_notices_it() {
    let scenario = Scenario::start(|_| {}).await;
    let mut till = scenario.open_till(&scenario.path, None).unwrap();
    process_until_audit(&mut till).await.unwrap();
    let restore_snapshot = scenario.take_snapshot();
    scenario.cancel_invoice().unwrap();
    drop(till);
    restore_snapshot();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    assert_eq!(list_outcomes(&scenario.run_till(None).await.unwrap()), [(1, "invoice_possibly_paid")]);
}

#[tokio::test]
async fn rolled_back_till_that_is_stopped_cancels_no_paid_invoice() {
    let scenario = Scenario::start(|_| {}).await;
    let restore_snapshot = scenario.take_snapshot();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    scenario.run_till(None).await.unwrap();
    restore_snapshot();
    for _ in 0..2 {
        let result = scenario.cancel_invoice();
        assert!(
            matches!(result, Err(StorageError::Position(PositionError::Superseded { next_sequence: 2, .. }))),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn cancellations_before_the_check_of_a_running_till_hide_no_rollback() {
    let scenario = Scenario::start(|_| {}).await;
    let invoices = ["B", "C", "D"].map(|reference| build_invoice(reference, 1));
    Terminal::add_invoices(&scenario.path, &invoices).unwrap();
    let restore_snapshot = scenario.take_snapshot();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    scenario.run_till(None).await.unwrap();
    restore_snapshot();
    let mut till = scenario.open_till(&scenario.path, None).unwrap();
    let down_url = start_failing_proxy();
    for invoice in invoices {
        Checkout::open(&scenario.path)
            .unwrap()
            .with_gateways(GatewayPool::new([&down_url]).ok())
            .cancel_invoice(&invoice.reference)
            .unwrap();
    }
    assert_superseded(wait_for_records(&mut till).await, 2);
}

#[tokio::test]
async fn cancellation_in_an_outage_is_sent_again() {
    let mut scenario = Scenario::start(|_| {}).await;
    let (store_url, is_down) = (scenario.position_url.clone(), Arc::new(AtomicBool::new(false)));
    let (down_url, request_count) = (start_failing_proxy(), Arc::new(AtomicUsize::new(0)));
    let (flag, count) = (is_down.clone(), request_count.clone());
    scenario.position_url = start_balancer(&scenario.gateway, move || {
        count.fetch_add(1, Ordering::SeqCst);
        if flag.load(Ordering::SeqCst) { down_url.clone() } else { store_url.clone() }
    });
    let mut till = scenario.open_till(&scenario.path, None).unwrap();
    process_until_audit(&mut till).await.unwrap();
    is_down.store(true, Ordering::SeqCst);
    scenario.cancel_invoice().unwrap();
    // One round has three attempts, so the fourth shows that the till has not given up.
    let final_count = request_count.load(Ordering::SeqCst) + 4;
    tokio::select! {
        result = wait_for_records(&mut till) => panic!("{result:?}"),
        () = tilbury_test_support::wait_until(|| request_count.load(Ordering::SeqCst) >= final_count) => {}
    }
}

#[tokio::test]
async fn rollback_is_detected_at_any_backend_of_a_load_balancer() {
    let mut scenario = Scenario::start(|_| {}).await;
    let restore_snapshot = scenario.take_snapshot();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    scenario.run_till(None).await.unwrap();
    restore_snapshot();
    // The backend with the position gets only the 20th request, so only the check can reach it.
    let (urls, request_count) =
        ([start_position_store(0, |_| {}), scenario.position_url], Arc::new(AtomicUsize::new(1)));
    let select_url = move || urls[usize::from(request_count.fetch_add(1, Ordering::SeqCst) == 20)].clone();
    scenario.position_url = start_balancer(&scenario.gateway, select_url);
    assert_superseded(scenario.run_till(None).await, 2);
}

#[tokio::test]
async fn refused_token_does_not_end_the_check() {
    let scenario = Scenario::start(|_| {}).await;
    let restore_snapshot = scenario.take_snapshot();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    scenario.run_till(None).await.unwrap();
    restore_snapshot();
    let refuse_token = async || (StatusCode::UNAUTHORIZED, axum::Json(ApiError::new(ErrorCode::Unauthorized, "")));
    let (urls, request_count) = ([start_failing_proxy(), scenario.position_url], Arc::new(AtomicUsize::new(0)));
    let select_url = move || urls[usize::from(request_count.fetch_add(1, Ordering::SeqCst) >= 24)].clone();
    let urls =
        [start_balancer(&scenario.gateway, select_url), start_server(axum::Router::new().fallback(refuse_token))];
    let database = ConsumerDatabase::open_or_create::<Terminal>(&scenario.path, &build_setup(&scenario.chain));
    let mut till =
        Consumer::new(database.unwrap(), Terminal::default(), GatewayPool::new(urls).unwrap(), Default::default())
            .unwrap();
    assert_superseded(wait_for_records(&mut till).await, 2);
}

#[tokio::test]
async fn only_one_of_two_running_copies_releases_a_payment() {
    let scenario = Scenario::start(|_| {}).await;
    let copy_path = scenario.directory.path().join("copy.db");
    fs::copy(&scenario.path, &copy_path).unwrap();
    let [mut original, mut copy] = [&scenario.path, &copy_path].map(|path| scenario.open_till(path, Some(1)).unwrap());
    for till in [&mut original, &mut copy] {
        process_until_audit(till).await.unwrap();
    }
    // The first publication of the copy loses against that of this cancellation.
    drop(original);
    scenario.cancel_invoice().unwrap();
    let mut original = scenario.open_till(&scenario.path, None).unwrap();
    process_until_audit(&mut original).await.unwrap();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    wait_for_records(&mut copy).await.unwrap();
    assert_superseded(wait_for_records(&mut original).await, 2);
}

#[tokio::test]
#[should_panic(expected = "known issue: both copies release the payment")]
async fn known_issue_clone_cancels_invoices_in_an_outage() {
    let scenario = Scenario::start(|_| {}).await;
    let invoices = ["B", "C", "D"].map(|reference| build_invoice(reference, 1));
    Terminal::add_invoices(&scenario.path, &invoices).unwrap();
    let mut clone = scenario.open_till(&scenario.path, None).unwrap();
    process_until_audit(&mut clone).await.unwrap();
    // The gateway gets the announcement that another copy of the same database would sign.
    let (store, database) =
        (GatewayPool::new([&scenario.position_url]).unwrap(), Connection::open(&scenario.path).unwrap());
    let secret = database.query_row("SELECT secret FROM published_position", [], |row| row.get(0)).unwrap();
    let ConsumerSetup { light_client, address, lane, .. } = build_setup(&scenario.chain);
    let position =
        Position { address, lane, counter: 1, nonce: 1, next_sequence: 2 }.sign(light_client.get_chain_id(), secret);
    store.get_gateway(0).post_binary::<PositionReply>(paths::POSITIONS, encode(&position)).await.unwrap();
    let down_url = start_failing_proxy();
    for invoice in invoices {
        let checkout = Checkout::open(&scenario.path).unwrap().with_gateways(GatewayPool::new([&down_url]).ok());
        checkout.cancel_invoice(&invoice.reference).unwrap();
    }
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    assert!(wait_for_records(&mut clone).await.is_err(), "known issue: both copies release the payment");
}

#[tokio::test]
async fn second_till_of_a_lane_is_refused_and_the_first_continues() {
    let scenario = Scenario::start(|_| {}).await;
    for _ in 0..2 {
        let mut second_till = scenario.open_till(&scenario.directory.path().join("second.db"), None).unwrap();
        assert_refusal(process_until_audit(&mut second_till).await, PositionError::OtherConsumer(Lane(0)));
    }
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    assert_eq!(list_outcomes(&scenario.run_till(None).await.unwrap()), [(1, "fulfilled")]);
}

#[tokio::test]
#[should_panic(expected = "known issue: the first start needs --first-sequence")]
async fn known_issue_stranger_blocks_a_first_start() {
    let (chain, directory) = (MockChain::start(), tempfile::tempdir().unwrap());
    let (gateway, path) = (MockGateway::start(&chain, Fault::None), directory.path().join("till.db"));
    let scenario = Scenario { chain, gateway, position_url: start_position_store(0, |_| {}), directory, path };
    // The position needs only public values and an arbitrary secret.
    let ConsumerSetup { light_client, address, lane, .. } = build_setup(&scenario.chain);
    let position =
        Position { address, lane, counter: 0, nonce: 0, next_sequence: 1 }.sign(light_client.get_chain_id(), [7; 32]);
    let store = GatewayPool::new([&scenario.position_url]).unwrap();
    store.get_gateway(0).post_binary::<PositionReply>(paths::POSITIONS, encode(&position)).await.unwrap();
    let result = scenario.run_till(None).await;
    assert!(
        !matches!(result, Err(ClientError::Storage(StorageError::Position(PositionError::OtherConsumer(_))))),
        "known issue: the first start needs --first-sequence"
    );
    assert_eq!(result.unwrap(), []);
}

#[tokio::test]
async fn false_replies_stop_no_till() {
    let scenario = Scenario::start(|reply| {
        (reply.latest.position.counter, reply.latest.position.next_sequence, reply.has_other_consumer) = (9, 9, true);
    })
    .await;
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    assert_eq!(list_outcomes(&scenario.run_till(None).await.unwrap()), [(1, "fulfilled")]);
}

#[tokio::test]
async fn crash_between_the_publication_and_the_commit_needs_no_operator() {
    let scenario = Scenario::start(|_| {}).await;
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    scenario.crash_after_announcement().await;
    assert_eq!(list_outcomes(&scenario.run_till(None).await.unwrap()), [(1, "fulfilled")]);
}

#[tokio::test]
async fn refused_start_of_a_backup_does_not_stop_the_original() {
    let scenario = Scenario::start(|_| {}).await;
    let backup_path = scenario.directory.path().join("backup.db");
    fs::copy(&scenario.path, &backup_path).unwrap();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    let payment_time_ms = scenario.chain.lock().get_finalized_time_ms();
    tilbury_test_support::wait_until(|| tilbury_client::get_unix_time_ms() > payment_time_ms).await;
    let result = process_until_audit(&mut scenario.open_till(&backup_path, None).unwrap()).await;
    assert_refusal(result, PositionError::Unconfirmed { next_sequence: 1 });
    assert_eq!(list_outcomes(&scenario.run_till(None).await.unwrap()), [(1, "fulfilled")]);
}

#[tokio::test]
async fn payment_waits_until_an_overloaded_gateway_has_answered_the_check() {
    let mut scenario = Scenario::start(|_| {}).await;
    // The proxy answers for the chain's gateway, whose permanent refusal would end the check.
    let store_url = start_position_store(20, |reply| reply.has_other_consumer = true);
    scenario.position_url = start_balancer(&scenario.gateway, move || store_url.clone());
    Connection::open(&scenario.path).unwrap().execute("UPDATE published_position SET is_admitted = FALSE", []).unwrap();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    let setup = ConsumerSetup { first_sequence: None, ..build_setup(&scenario.chain) };
    let database = ConsumerDatabase::open_or_create::<Terminal>(&scenario.path, &setup).unwrap();
    let pool = GatewayPool::new([&scenario.position_url]).unwrap();
    let mut till = Consumer::new(database, Terminal::default(), pool, Default::default()).unwrap();
    assert_refusal(wait_for_records(&mut till).await, PositionError::OtherConsumer(Lane(0)));
}

/// Returns the URL of a server that redirects each request after `delay`, to the server that `select_url` returns for its path.
fn start_redirection(delay: Duration, select_url: impl Fn(&str) -> String + Clone + Send + Sync + 'static) -> String {
    start_server(axum::Router::new().fallback(move |uri: Uri| async move {
        tokio::time::sleep(delay).await;
        Redirect::temporary(&format!("{}{uri}", select_url(uri.path())))
    }))
}

/// Returns a URL that serves the chain of `gateway`, and passes each position to the server that `select_url` returns.
pub(super) fn start_balancer(
    gateway: &MockGateway,
    select_url: impl Fn() -> String + Clone + Send + Sync + 'static,
) -> String {
    let gateway_url = gateway.get_url();
    start_redirection(
        Duration::ZERO,
        move |path| if path == paths::POSITIONS { select_url() } else { gateway_url.clone() },
    )
}

#[tokio::test]
async fn new_clone_waits_for_the_distant_gateway_of_its_original() {
    for is_down_at_start in [false, true] {
        check_clone_with_distant_gateway(is_down_at_start).await;
    }
}

async fn check_clone_with_distant_gateway(is_down_at_start: bool) {
    let mut scenario = Scenario::start(|_| {}).await;
    let (copy_path, original_url) = (scenario.directory.path().join("copy.db"), scenario.position_url.clone());
    fs::copy(&scenario.path, &copy_path).unwrap();
    let mut original = scenario.open_till(&scenario.path, None).unwrap();
    let (urls, is_down) = ([original_url, start_failing_proxy()], Arc::new(AtomicBool::new(is_down_at_start)));
    let flag = is_down.clone();
    let distant_url =
        start_redirection(Duration::from_millis(100), move |_| urls[usize::from(flag.load(Ordering::SeqCst))].clone());
    scenario.position_url = format!("{distant_url},{}", start_position_store(0, |_| {}));
    let mut copy = scenario.open_till(&copy_path, Some(1)).unwrap();
    process_until_audit(&mut copy).await.unwrap();
    is_down.store(false, Ordering::SeqCst);
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    wait_for_records(&mut original).await.unwrap();
    assert_superseded(wait_for_records(&mut copy).await, 2);
}

/// Returns the URL of an edge. Its first reply is from `near_url`, and only `far_url` knows another copy.
fn start_edge(near_url: String, far_url: String) -> String {
    start_server(axum::Router::new().fallback(async move |uri: Uri| {
        Redirect::temporary(&format!(
            "{}{uri}",
            if uri.query() == Some("first_reply=true") { &near_url } else { &far_url }
        ))
    }))
}

#[tokio::test]
async fn new_clone_behind_an_edge_waits_for_all_its_gateways() {
    let mut scenario = Scenario::start(|_| {}).await;
    let copy_path = scenario.directory.path().join("copy.db");
    fs::copy(&scenario.path, &copy_path).unwrap();
    let mut original = scenario.open_till(&scenario.path, None).unwrap();
    scenario.position_url = start_edge(start_position_store(0, |_| {}), scenario.position_url);
    let mut copy = scenario.open_till(&copy_path, Some(1)).unwrap();
    process_until_audit(&mut copy).await.unwrap();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    wait_for_records(&mut original).await.unwrap();
    assert_superseded(wait_for_records(&mut copy).await, 2);
}

/// The gateway has the same position as if that copy had processed the payment.
#[tokio::test]
async fn payment_that_a_stopped_copy_has_announced_is_parked_on_request() {
    let scenario = Scenario::start(|_| {}).await;
    let restore_snapshot = scenario.take_snapshot();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    scenario.crash_after_announcement().await;
    restore_snapshot();
    assert_refusal(
        scenario.run_till(None).await,
        PositionError::Superseded { announced_sequence: 1, next_sequence: 2 },
    );
    assert_eq!(list_outcomes(&scenario.run_till(Some(1)).await.unwrap()), [(1, "possibly_processed")]);
    Terminal::add_unpaid_invoices(&scenario.path, &[build_invoice("B", 5)]).unwrap();
    scenario.chain.execute_transfers([build_transfer(5, "B")]);
    assert_eq!(list_outcomes(&scenario.run_till(None).await.unwrap()), [(2, "fulfilled")]);
}

#[tokio::test]
async fn position_at_the_second_gateway_of_two_stopped_clones_refuses_no_restart() {
    let mut scenario = Scenario::start(|_| {}).await;
    let [restore_first, restore_second] = [(); 2].map(|()| scenario.take_snapshot());
    let urls = [scenario.position_url.clone(), start_position_store(0, |_| {})];
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    for (url, restore_snapshot) in urls.iter().zip([restore_first, restore_second]) {
        scenario.position_url = url.clone();
        scenario.crash_after_announcement().await;
        restore_snapshot();
    }
    scenario.position_url = urls.join(",");
    assert_refusal(
        scenario.run_till(None).await,
        PositionError::Superseded { announced_sequence: 1, next_sequence: 2 },
    );
    assert_eq!(list_outcomes(&scenario.run_till(Some(1)).await.unwrap()), [(1, "possibly_processed")]);
}

#[tokio::test]
async fn snapshot_between_an_announcement_and_its_commit_is_a_rollback() {
    static CONFIRMED_COUNTER: AtomicU64 = AtomicU64::new(0);
    let scenario =
        Scenario::start(|reply| _ = CONFIRMED_COUNTER.fetch_max(reply.latest.position.counter, Ordering::SeqCst)).await;
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    scenario.crash_after_announcement().await;
    let restore_snapshot = scenario.take_snapshot();
    let mut till = scenario.open_till(&scenario.path, None).unwrap();
    wait_for_records(&mut till).await.unwrap();
    let query = "SELECT counter, nonce FROM published_position";
    let (counter, nonce): (u64, u64) =
        Connection::open(&scenario.path).unwrap().query_row(query, [], |row| row.try_into()).unwrap();
    tokio::select! {
        result = wait_for_records(&mut till) => panic!("{result:?}"),
        () = tilbury_test_support::wait_until(|| CONFIRMED_COUNTER.load(Ordering::SeqCst) > counter) => {}
    }
    drop(till);
    restore_snapshot();
    // The snapshot has the announcement that preceded the commit.
    let update = "UPDATE published_position SET counter = ?, nonce = ?";
    Connection::open(&scenario.path).unwrap().execute(update, [counter, nonce]).unwrap();
    assert_refusal(
        scenario.run_till(Some(1)).await,
        PositionError::Superseded { announced_sequence: 2, next_sequence: 2 },
    );
}

/// As the previous test, but the till stops before it publishes the position that follows its commit.
#[tokio::test]
#[should_panic(expected = "known issue: the payment is released twice")]
async fn known_issue_rollback_to_the_round_trip_before_a_commit_repeats_the_payment() {
    let scenario = Scenario::start(|_| {}).await;
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    scenario.crash_after_announcement().await;
    let restore_snapshot = scenario.take_snapshot();
    let mut till = scenario.open_till(&scenario.path, None).unwrap();
    assert_eq!(list_outcomes(&wait_for_records(&mut till).await.unwrap()), [(1, "fulfilled")]);
    drop(till);
    // The snapshot has the announcement that preceded the commit, which is the last position with an announced payment.
    let query = "SELECT counter, nonce FROM published_position WHERE nonce & 0xffff = 1";
    let (counter, nonce): (u64, u64) =
        Connection::open(&scenario.path).unwrap().query_row(query, [], |row| row.try_into()).unwrap();
    restore_snapshot();
    let update = "UPDATE published_position SET counter = ?, nonce = ?";
    Connection::open(&scenario.path).unwrap().execute(update, [counter, nonce]).unwrap();
    let result = scenario.run_till(None).await;
    assert!(
        !result.is_ok_and(|records| list_outcomes(&records) == [(1, "fulfilled")]),
        "known issue: the payment is released twice"
    );
}

#[tokio::test]
async fn new_clone_behind_a_load_balancer_asks_all_its_backends_before_its_first_payment() {
    let mut scenario = Scenario::start(|_| {}).await;
    let copy_path = scenario.directory.path().join("copy.db");
    fs::copy(&scenario.path, &copy_path).unwrap();
    let mut original = scenario.open_till(&scenario.path, None).unwrap();
    // A round's own request has a query, and stays on the connection to one backend.
    let (own_url, original_url) = (start_position_store(0, |_| {}), scenario.position_url);
    scenario.position_url = start_server(axum::Router::new().fallback(async move |uri: Uri| {
        Redirect::temporary(&format!("{}{uri}", if uri.query().is_some() { &own_url } else { &original_url }))
    }));
    let mut copy = scenario.open_till(&copy_path, Some(1)).unwrap();
    process_until_audit(&mut copy).await.unwrap();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    wait_for_records(&mut original).await.unwrap();
    assert_superseded(wait_for_records(&mut copy).await, 2);
}

/// Turns the till of `scenario` into one that release 0.4.0 has left.
fn convert_to_format_4(scenario: &Scenario) {
    let script = "DROP TABLE published_position; DROP TABLE abandoned_payments; DROP TABLE hold_notices;
        DROP TABLE passed_blocks; DROP TABLE notice_gaps; DROP TABLE clock_error;
        ALTER TABLE consumer DROP COLUMN needs_fork_check; ALTER TABLE consumer DROP COLUMN max_uncertain_height;
        ALTER TABLE consumer DROP COLUMN max_uncertain_sequence; PRAGMA user_version = 4";
    Connection::open(&scenario.path).unwrap().execute_batch(script).unwrap();
}

#[tokio::test]
async fn database_whose_secret_is_from_a_second_conversion_is_refused() {
    for first_sequence in [None, Some(1)] {
        let scenario = Scenario::start(|_| {}).await;
        convert_to_format_4(&scenario);
        let restore_snapshot = scenario.take_snapshot();
        scenario.run_till(first_sequence).await.unwrap();
        restore_snapshot();
        for _ in 0..2 {
            assert_refusal(scenario.run_till(None).await, PositionError::OtherConsumer(Lane(0)));
        }
        scenario.chain.execute_transfers([build_transfer(5, "A")]);
        assert_eq!(list_outcomes(&scenario.run_till(Some(1)).await.unwrap()), [(1, "invoice_possibly_paid")]);
    }
}

#[tokio::test]
async fn gateway_that_has_lost_its_positions_gets_that_of_the_conversion_again() {
    static CONVERSION_COUNT: AtomicUsize = AtomicUsize::new(0);
    let mut scenario = Scenario::start(|_| {}).await;
    convert_to_format_4(&scenario);
    // The till has passed its check by then, so only the conversion's position has this counter.
    let count_conversion = |reply: &mut PositionReply| {
        CONVERSION_COUNT.fetch_add(usize::from(reply.latest.position.counter == 0), Ordering::SeqCst);
    };
    let urls = [start_position_store(0, |_| {}), start_position_store(0, count_conversion)];
    let is_replaced = Arc::new(AtomicBool::new(false));
    let flag = is_replaced.clone();
    scenario.position_url =
        start_balancer(&scenario.gateway, move || urls[usize::from(flag.load(Ordering::SeqCst))].clone());
    let mut till = scenario.open_till(&scenario.path, None).unwrap();
    let send_payments = async {
        while CONVERSION_COUNT.load(Ordering::SeqCst) == 0 {
            scenario.chain.execute_transfers([build_transfer(1, "B")]);
            let records = wait_for_records(&mut till).await.unwrap();
            is_replaced.fetch_or(records[0].payment.sequence >= 2, Ordering::SeqCst);
        }
    };
    limit_time(send_payments).await;
}

#[tokio::test]
async fn database_that_is_moved_at_its_upgrade_does_not_refuse_itself() {
    let mut scenario = Scenario::start(|_| {}).await;
    convert_to_format_4(&scenario);
    let copy_path = scenario.directory.path().join("copy.db");
    fs::copy(&scenario.path, &copy_path).unwrap();
    let store_url = start_position_store(0, |_| {});
    // The delay lets any other request of the till arrive before the last samples.
    scenario.position_url = start_redirection(Duration::from_millis(20), move |_| store_url.clone());
    process_until_audit(&mut scenario.open_till(&copy_path, None).unwrap()).await.unwrap();
}

#[tokio::test]
async fn other_consumer_at_a_restricted_gateway_refuses_a_converted_database() {
    for has_other_consumer in [false, true] {
        let mut scenario = Scenario::start(|_| {}).await;
        convert_to_format_4(&scenario);
        let store_url = if has_other_consumer { scenario.position_url } else { start_position_store(0, |_| {}) };
        scenario.position_url =
            start_token_proxy(start_redirection(Duration::from_millis(20), move |_| store_url.clone()));
        let result = scenario.run_till(None).await;
        match has_other_consumer {
            true => assert_refusal(result, PositionError::OtherConsumer(Lane(0))),
            false => assert_eq!(result.unwrap(), []),
        }
    }
}

#[tokio::test]
async fn position_of_a_stranger_refuses_no_converted_database() {
    let scenario = Scenario::start(|reply| reply.has_other_consumer = true).await;
    convert_to_format_4(&scenario);
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    assert_eq!(list_outcomes(&scenario.run_till(None).await.unwrap()), [(1, "fulfilled")]);
}

#[tokio::test]
async fn refusal_ends_a_round_beside_a_silent_gateway() {
    let (chain, directory) = (MockChain::start(), tempfile::tempdir().unwrap());
    let (gateway, request_count) = (MockGateway::start(&chain, Fault::None), Arc::new(AtomicUsize::new(0)));
    // A first start checks the position, and reads and writes the claim.
    let refuse_start = async move || {
        if request_count.fetch_add(1, Ordering::SeqCst) >= 3 {
            std::future::pending::<()>().await;
        }
        StatusCode::NOT_FOUND
    };
    let url = start_server(axum::Router::new().route(paths::POSITIONS, axum::routing::post(refuse_start)));
    let pool = GatewayPool::new([gateway.get_url(), url]).unwrap();
    let timeout = 2 * TEST_TIMEOUT;
    let config = SubscriptionConfig { silence_timeout: timeout, response_timeout: timeout, ..Default::default() };
    let database =
        ConsumerDatabase::open_or_create::<Terminal>(&directory.path().join("till.db"), &build_setup(&chain));
    chain.execute_transfers([build_transfer(5, "A")]);
    wait_for_records(&mut Consumer::new(database.unwrap(), Terminal::default(), pool, config).unwrap()).await.unwrap();
}
