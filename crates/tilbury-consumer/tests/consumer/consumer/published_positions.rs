//! Rollbacks of a whole disk and second consumers, which only a gateway can reveal.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::{StatusCode, Uri};
use axum::response::Redirect;
use tilbury_api::paths;
use tilbury_client::{ClientError, GatewayPool, PositionError, StorageError, SubscriptionConfig};
use tilbury_consumer::rusqlite::Connection;
use tilbury_consumer::{Checkout, Consumer, ConsumerDatabase, ConsumerSetup, PaymentRecord, Terminal};
use tilbury_terminal::position::{PositionReply, SignedPosition};
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway};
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

/// Returns the URL of a gateway that serves only positions, after it has refused `overloaded_count` requests.
async fn start_position_store(overloaded_count: usize, edit_reply: fn(&mut PositionReply)) -> String {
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
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let position_url = format!("http://{}", listener.local_addr().unwrap());
    let router = axum::Router::new().route(paths::POSITIONS, axum::routing::post(exchange_position));
    tokio::spawn(axum::serve(listener, router).into_future());
    position_url
}

impl Scenario {
    /// Creates a till with the open invoice A. The gateway passes each reply through `edit_reply`.
    async fn start(edit_reply: fn(&mut PositionReply)) -> Self {
        let position_url = start_position_store(0, edit_reply).await;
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

    /// Returns a function that rewrites the database and its marker in place, with their present content.
    fn take_snapshot(&self) -> impl FnOnce() {
        let files = [self.path.clone(), self.path.with_added_extension("position")]
            .map(|path| (fs::read(&path).unwrap(), path));
        || files.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap())
    }
}

#[track_caller]
fn assert_refusal(result: Result<Vec<PaymentRecord>, ClientError>, expected_error: PositionError) {
    assert!(
        matches!(&result, Err(ClientError::Storage(StorageError::Position(it))) if *it == expected_error),
        "{result:?}"
    );
}

async fn wait_for_records(till: &mut Consumer<Terminal>) -> Result<Vec<PaymentRecord>, ClientError> {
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
    let payment_time_ms = scenario.chain.lock().get_finalized_time_ms();
    restore_snapshot();
    for first_sequence in [Some(1), None, None, Some(1)] {
        assert_refusal(scenario.run_till(first_sequence).await, PositionError::Superseded { next_sequence: 2 });
    }
    tilbury_test_support::wait_until(|| tilbury_client::get_unix_time_ms() > payment_time_ms).await;
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    assert_eq!(list_outcomes(&scenario.run_till(Some(2)).await.unwrap()), [(2, "invoice_already_paid")]);
}

#[tokio::test]
async fn till_that_was_rolled_back_past_a_cancellation_parks_its_payment() {
    let scenario = Scenario::start(|_| {}).await;
    // An earlier move of the database must not hide the rollback.
    Connection::open(&scenario.path).unwrap().execute("UPDATE consumer SET file_id = 'another file'", []).unwrap();
    scenario.run_till(Some(1)).await.unwrap();
    Terminal::add_unpaid_invoices(&scenario.path, &[build_invoice("A", 5)]).unwrap();
    let restore_snapshot = scenario.take_snapshot();
    Checkout::open(&scenario.path).unwrap().cancel_invoice(&build_invoice("A", 5).reference).unwrap();
    scenario.run_till(None).await.unwrap();
    restore_snapshot();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    assert_eq!(list_outcomes(&scenario.run_till(None).await.unwrap()), [(1, "invoice_possibly_paid")]);
}

#[tokio::test]
#[should_panic(expected = "known issue: the cancelled invoice is released")]
async fn known_issue_rollback_forgets_a_cancellation_at_a_stopped_till() {
    let scenario = Scenario::start(|_| {}).await;
    let restore_snapshot = scenario.take_snapshot();
    Checkout::open(&scenario.path).unwrap().cancel_invoice(&build_invoice("A", 5).reference).unwrap();
    restore_snapshot();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    let records = scenario.run_till(None).await.unwrap();
    assert_ne!(list_outcomes(&records), [(1, "fulfilled")], "known issue: the cancelled invoice is released");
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
    Checkout::open(&scenario.path).unwrap().cancel_invoice(&build_invoice("A", 5).reference).unwrap();
    let mut original = scenario.open_till(&scenario.path, None).unwrap();
    process_until_audit(&mut original).await.unwrap();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    wait_for_records(&mut copy).await.unwrap();
    assert_refusal(wait_for_records(&mut original).await, PositionError::Superseded { next_sequence: 2 });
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
#[should_panic(expected = "known issue: both tills process the payment")]
async fn known_issue_replaced_database_on_another_machine_keeps_acting() {
    let scenario = Scenario::start(|_| {}).await;
    let mut successor = scenario.open_till(&scenario.directory.path().join("second.db"), Some(1)).unwrap();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    wait_for_records(&mut successor).await.unwrap();
    assert!(scenario.run_till(None).await.is_err(), "known issue: both tills process the payment");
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
    let database = Connection::open(&scenario.path).unwrap();
    database
        .execute_batch("CREATE TRIGGER crash AFTER INSERT ON payments BEGIN SELECT raise(ABORT, 'crash'); END")
        .unwrap();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    assert!(matches!(scenario.run_till(None).await, Err(ClientError::Storage(StorageError::Database(_)))));
    database.execute_batch("DROP TRIGGER crash").unwrap();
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
    let store_url = start_position_store(20, |reply| reply.has_other_consumer = true).await;
    let gateway_url = scenario.gateway.get_url();
    scenario.position_url = start_redirection(Duration::ZERO, move |path| {
        if path == paths::POSITIONS { store_url.clone() } else { gateway_url.clone() }
    })
    .await;
    Connection::open(&scenario.path).unwrap().execute("UPDATE published_position SET is_admitted = FALSE", []).unwrap();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    let setup = ConsumerSetup { first_sequence: None, ..build_setup(&scenario.chain) };
    let database = ConsumerDatabase::open_or_create::<Terminal>(&scenario.path, &setup).unwrap();
    let pool = GatewayPool::new([&scenario.position_url]).unwrap();
    let mut till = Consumer::new(database, Terminal::default(), pool, Default::default()).unwrap();
    assert_refusal(wait_for_records(&mut till).await, PositionError::OtherConsumer(Lane(0)));
}

/// Returns the URL of a server that redirects each request after `delay`, to the server that `select_url` returns for its path.
async fn start_redirection(
    delay: Duration,
    select_url: impl Fn(&str) -> String + Clone + Send + Sync + 'static,
) -> String {
    let redirect_request = move |uri: Uri| async move {
        tokio::time::sleep(delay).await;
        Redirect::temporary(&format!("{}{uri}", select_url(uri.path())))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(redirect_request)).into_future());
    url
}

#[tokio::test]
async fn new_clone_waits_for_the_distant_gateway_of_its_original() {
    let mut scenario = Scenario::start(|_| {}).await;
    let (copy_path, original_url) = (scenario.directory.path().join("copy.db"), scenario.position_url.clone());
    fs::copy(&scenario.path, &copy_path).unwrap();
    let mut original = scenario.open_till(&scenario.path, None).unwrap();
    let distant_url = start_redirection(Duration::from_millis(100), move |_| original_url.clone()).await;
    scenario.position_url = format!("{distant_url},{}", start_position_store(0, |_| {}).await);
    let mut copy = scenario.open_till(&copy_path, Some(1)).unwrap();
    process_until_audit(&mut copy).await.unwrap();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    wait_for_records(&mut original).await.unwrap();
    assert_refusal(wait_for_records(&mut copy).await, PositionError::Superseded { next_sequence: 2 });
}

#[tokio::test]
async fn database_whose_secret_is_from_a_second_conversion_is_refused() {
    let scenario = Scenario::start(|_| {}).await;
    let script = "DROP TABLE published_position; DROP TABLE abandoned_payments; DROP TABLE hold_notices;
        ALTER TABLE consumer DROP COLUMN needs_fork_check; ALTER TABLE consumer DROP COLUMN max_uncertain_height;
        ALTER TABLE consumer DROP COLUMN max_uncertain_sequence; PRAGMA user_version = 4";
    Connection::open(&scenario.path).unwrap().execute_batch(script).unwrap();
    scenario.chain.execute_transfers([build_transfer(5, "A")]);
    assert_refusal(scenario.run_till(None).await, PositionError::OtherConsumer(Lane(0)));
    assert_eq!(list_outcomes(&scenario.run_till(Some(1)).await.unwrap()), [(1, "invoice_possibly_paid")]);
}

#[tokio::test]
async fn refusal_ends_a_round_beside_a_silent_gateway() {
    let (chain, directory) = (MockChain::start(), tempfile::tempdir().unwrap());
    let (gateway, request_count) = (MockGateway::start(&chain, Fault::None), Arc::new(AtomicUsize::new(0)));
    let refuse_once = async move || {
        if request_count.fetch_add(1, Ordering::SeqCst) > 0 {
            std::future::pending::<()>().await;
        }
        StatusCode::NOT_FOUND
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let pool = GatewayPool::new([gateway.get_url(), format!("http://{}", listener.local_addr().unwrap())]).unwrap();
    tokio::spawn(
        axum::serve(listener, axum::Router::new().route(paths::POSITIONS, axum::routing::post(refuse_once)))
            .into_future(),
    );
    let timeout = 2 * TEST_TIMEOUT;
    let config = SubscriptionConfig { silence_timeout: timeout, response_timeout: timeout, ..Default::default() };
    let database =
        ConsumerDatabase::open_or_create::<Terminal>(&directory.path().join("till.db"), &build_setup(&chain));
    chain.execute_transfers([build_transfer(5, "A")]);
    wait_for_records(&mut Consumer::new(database.unwrap(), Terminal::default(), pool, config).unwrap()).await.unwrap();
}
