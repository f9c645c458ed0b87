//! Slow links, proxies without WebSockets, and gateways whose blocks are old.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::http::Uri;
use axum::response::IntoResponse;
use futures_util::{StreamExt, stream};
use tilbury_api::{ReceiptStream, paths};
use tilbury_client::{GatewayPool, QueryClient, QueryConfig, ReceiptsResult, Subscription, SubscriptionConfig};
use tilbury_consumer::{Bridge, Consumer, ConsumerDatabase, Terminal};
use tilbury_types::Lane;

use super::{build_payout, build_setup, list_outcomes, open_consumer, process_until_audit};
use tilbury_test_support::mock_chain::{MockChain, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway};
use tilbury_test_support::{TEST_TIMEOUT, limit_time, wait_until};

const SHORT_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) enum ProxyAction {
    Forward,
    Delay(Duration),
    /// Sends the first byte of a body, and never the rest.
    Stall,
    Answer(&'static str),
}

/// Returns the URL of a proxy that passes no WebSockets, and asks `select_action` about each path with its query.
pub(super) async fn start_proxy(
    gateway: &MockGateway,
    select_action: impl Fn(&str) -> ProxyAction + Clone + Send + Sync + 'static,
) -> String {
    let (listener, pool) = (
        tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(),
        tilbury_test_support::mock_gateway::create_pool([gateway]),
    );
    let handler = move |uri: Uri| async move {
        let path = uri.to_string();
        match select_action(&path) {
            ProxyAction::Forward => {}
            ProxyAction::Delay(delay) => tokio::time::sleep(delay).await,
            ProxyAction::Stall => {
                return Body::from_stream(stream::iter([Ok::<_, Infallible>("0")]).chain(stream::pending()))
                    .into_response();
            }
            ProxyAction::Answer(body) => return body.into_response(),
        }
        match pool.get_gateway(0).fetch_bytes(&path).await {
            Ok(bytes) => bytes.into_response(),
            Err(tilbury_client::GatewayError::Refused(error)) => {
                (axum::http::StatusCode::GONE, axum::Json(error)).into_response()
            }
            Err(_) => axum::http::StatusCode::BAD_REQUEST.into_response(),
        }
    };
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(handler)).into_future());
    url
}

/// As [`start_proxy`]. The proxy counts the requests for `counted_path`, and holds each for `delay`.
async fn start_counting_proxy(
    gateway: &MockGateway,
    counted_path: &'static str,
    delay: Duration,
) -> (String, Arc<AtomicUsize>) {
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    let select_action = move |path: &str| {
        let is_counted = path.starts_with(counted_path);
        counter.fetch_add(is_counted.into(), Ordering::SeqCst);
        if is_counted { ProxyAction::Delay(delay) } else { ProxyAction::Forward }
    };
    (start_proxy(gateway, select_action).await, request_count)
}

fn get_stream() -> ReceiptStream {
    ReceiptStream::Incoming { address: get_address(1), lane: Lane(0) }
}

fn start_paid_chain(payment_count: u64, fault: Fault) -> (MockChain, MockGateway) {
    let chain = MockChain::new();
    chain.execute_transfers((1..=payment_count).map(|amount| build_payout(amount, b"A")));
    let gateway = MockGateway::start(&chain, fault);
    (chain, gateway)
}

fn create_query_client(chain: &MockChain, urls: &[String]) -> QueryClient {
    let config =
        QueryConfig { response_timeout: SHORT_TIMEOUT, retry_timeout: SHORT_TIMEOUT, max_staleness: TEST_TIMEOUT };
    QueryClient::new(GatewayPool::new(urls).unwrap(), chain.create_client(), config)
}

#[tokio::test]
async fn page_shrinks_until_the_link_carries_it() {
    let (chain, gateway) = start_paid_chain(20, Fault::None);
    let select_action = |path: &str| match path.starts_with(paths::RECEIPT_PROOFS)
        && !(1..=32).any(|length| path.contains(&format!("to_sequence={length}&")))
    {
        true => ProxyAction::Stall,
        false => ProxyAction::Forward,
    };
    let mut client = create_query_client(&chain, &[start_proxy(&gateway, select_action).await]);
    let result = client.fetch_receipts(get_stream(), 1, None).await.unwrap();
    assert!(matches!(&result, ReceiptsResult::Page(page) if page[0].get_receipts().len() >= 16), "{result:?}");
}

#[tokio::test]
async fn catch_up_leaves_a_gateway_whose_pages_are_short_and_slow() {
    let (chain, gateway) = start_paid_chain(1, Fault::None);
    let ((request_sender, requests), mut urls) = (std::sync::mpsc::channel(), Vec::new());
    for is_slow in [true, false] {
        let request_sender = request_sender.clone();
        let select_action = move |path: &str| {
            let is_page = path.starts_with(paths::CATCH_UP) && request_sender.send((is_slow, Instant::now())).is_ok();
            if is_page && is_slow { ProxyAction::Delay(SHORT_TIMEOUT * 3 / 5) } else { ProxyAction::Forward }
        };
        urls.push(start_proxy(&gateway, select_action).await);
    }
    create_query_client(&chain, &urls).catch_up().await.unwrap();
    let requests = Vec::from_iter(requests.try_iter());
    let slow_attempts: Vec<_> = requests.chunk_by(|first, second| first.0 == second.0).filter(|it| it[0].0).collect();
    assert!(slow_attempts.iter().all(|requests| requests.len() <= 2), "{requests:?}");
    // On a loaded machine the second gateway can exceed its timeout too. Only that lets the client return to the first.
    for pair in slow_attempts.windows(2) {
        assert!(pair[1][0].1 - pair[0].last().unwrap().1 >= SHORT_TIMEOUT, "{requests:?}");
    }
}

#[tokio::test]
async fn failed_request_to_the_gateway_of_a_shorter_fork_releases_no_payout() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let (fork, path) = (chain.create_fork(), directory.path().join("partner.db"));
    fork.execute_transfers([build_payout(1000, b"B")]);
    fork.append_blocks(6);
    chain.append_blocks(3);
    let gateways = [MockGateway::start(&fork, Fault::RefusedFinalityProofs), MockGateway::start(&chain, Fault::None)];
    let lower_path = format!("{}?height={}", paths::FINALITY_PROOF, chain.lock().get_finalized_height());
    let (growing_chain, request_count) = (chain.clone(), Arc::new(AtomicUsize::new(0)));
    let select_action = move |path: &str| {
        if path != lower_path || request_count.fetch_add(1, Ordering::SeqCst) != 1 {
            return ProxyAction::Forward;
        }
        growing_chain.append_blocks(6);
        ProxyAction::Answer("")
    };
    let pool = GatewayPool::new([gateways[0].get_url(), start_proxy(&gateways[1], select_action).await]).unwrap();
    let mut bridge = open_consumer(&path, &chain, pool, Bridge);
    while let Ok((_, records)) = limit_time(bridge.process_event()).await {
        assert_eq!(records, []);
    }
    assert!(bridge.get_subscription().get_light_client().get_conflict().is_some());
}

#[tokio::test]
async fn slow_page_of_receipts_sends_the_next_request_elsewhere() {
    let (chain, gateway) = start_paid_chain(2, Fault::None);
    let (url, request_count) = start_counting_proxy(&gateway, paths::RECEIPT_PROOFS, SHORT_TIMEOUT / 2).await;
    let mut client = create_query_client(&chain, &[url, gateway.get_url()]);
    client.fetch_receipts(get_stream(), 1, Some(1)).await.unwrap();
    request_count.store(0, Ordering::SeqCst);
    client.fetch_receipts(get_stream(), 2, None).await.unwrap();
    assert_eq!(request_count.load(Ordering::SeqCst), 0);
}

#[tokio::test]
async fn set_change_after_a_catch_up_fails_no_request() {
    let ((chain, gateway), request_count) = (start_paid_chain(1, Fault::None), Arc::new(AtomicUsize::new(0)));
    let advancing_chain = chain.clone();
    let select_action = move |path: &str| {
        if path.starts_with(paths::RECEIPT_PROOFS) && request_count.fetch_add(1, Ordering::SeqCst) == 1 {
            advancing_chain.append_blocks(25);
        }
        ProxyAction::Forward
    };
    let pool = GatewayPool::new([start_proxy(&gateway, select_action).await]).unwrap();
    let config =
        QueryConfig { response_timeout: TEST_TIMEOUT, retry_timeout: Duration::ZERO, max_staleness: TEST_TIMEOUT };
    QueryClient::new(pool, chain.create_client(), config).fetch_receipts(get_stream(), 1, None).await.unwrap();
}

#[tokio::test]
async fn pruned_range_ends_at_the_next_retained_receipt() {
    const RANGE: &str =
        r#"{"first_sequence":4,"last_sequence":4,"earlier_ranges":[{"first_sequence":2,"last_sequence":2}]}"#;
    let (chain, gateway) = start_paid_chain(4, Fault::PrunedBelow(2));
    let select_action = |path: &str| {
        if path.starts_with(paths::STREAM_RANGE) { ProxyAction::Answer(RANGE) } else { ProxyAction::Forward }
    };
    let mut client = create_query_client(&chain, &[start_proxy(&gateway, select_action).await]);
    let result = client.fetch_receipts(get_stream(), 1, None).await.unwrap();
    assert_eq!(result, ReceiptsResult::Pruned { first_retained_sequence: 2 });
}

#[tokio::test]
async fn polling_consumer_audits_a_lane_that_is_never_idle() {
    let ((chain, gateway), directory) = (start_paid_chain(1, Fault::None), tempfile::tempdir().unwrap());
    let busy_chain = chain.clone();
    let select_action = move |path: &str| {
        let next_sequence = busy_chain.lock().receipts.len() + 1;
        if path.starts_with(paths::RECEIPT_PROOFS) && path.contains(&format!("from_sequence={next_sequence}&")) {
            busy_chain.execute_transfers([build_payout(1, b"A")]);
        }
        ProxyAction::Delay(Duration::from_millis(50))
    };
    let pool = GatewayPool::new([start_proxy(&gateway, select_action).await]).unwrap();
    limit_time(process_until_audit(&mut open_consumer(&directory.path().join("partner.db"), &chain, pool, Bridge)))
        .await
        .unwrap();
}

#[tokio::test]
async fn standing_connection_polls_often_while_a_receipt_is_expected() {
    let (chain, gateway) = start_paid_chain(0, Fault::None);
    let (url, request_count) = start_counting_proxy(&gateway, paths::RECEIPT_PROOFS, Duration::ZERO).await;
    let pool = GatewayPool::new([url, start_proxy(&gateway, |_| ProxyAction::Stall).await]).unwrap();
    let config =
        SubscriptionConfig { has_standing_connection: true, response_timeout: TEST_TIMEOUT * 2, ..Default::default() };
    let mut subscription = Subscription::new(pool, chain.create_client(), get_stream(), 1, config);
    tokio::select! {
        () = wait_until(|| request_count.load(Ordering::SeqCst) >= 15) => {}
        () = async { while subscription.receive_event().await.is_ok() {} } => panic!("the subscription has failed"),
    }
}

#[tokio::test]
async fn submission_survives_a_permanent_redirection() {
    let (chain, gateway) = start_paid_chain(0, Fault::None);
    let (listener, url) = (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), gateway.get_url());
    let pool = GatewayPool::new([format!("http://{}", listener.local_addr().unwrap())]).unwrap();
    let handler = move |uri: Uri| async move {
        (axum::http::StatusCode::MOVED_PERMANENTLY, [("location", format!("{url}{uri}"))])
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(handler)).into_future());
    let encoding = tilbury_types::encode(&chain.sign_transfer(build_payout(1, b"A"), 60_000));
    pool.get_gateway(0).submit_transactions([encoding.as_slice()].into_iter()).await.unwrap();
    assert_eq!(gateway.get_received_count(), 1);
}

/// Every block looks old to a consumer whose clock is ahead.
#[tokio::test]
async fn consumer_passes_and_fills_a_gap_when_every_audit_is_old() {
    let ((chain, gateway), directory) = (start_paid_chain(2, Fault::PrunedBelow(2)), tempfile::tempdir().unwrap());
    wait_until(|| tilbury_client::get_unix_time_ms() > chain.lock().get_finalized_time_ms() + 200).await;
    let pool = GatewayPool::new([start_proxy(&gateway, |_| ProxyAction::Forward).await]).unwrap();
    let database =
        ConsumerDatabase::open_or_create::<Terminal>(&directory.path().join("till.db"), &build_setup(&chain));
    let config = SubscriptionConfig {
        max_staleness: Duration::ZERO,
        audit_interval: Some(Duration::from_millis(100)),
        ..Default::default()
    };
    let mut terminal = Consumer::new(database.unwrap(), Terminal { accepts_any_invoice: true }, pool, config).unwrap();
    for sequence in [2, 1] {
        limit_time(async {
            while list_outcomes(&terminal.process_event().await.unwrap().1) != [(sequence, "recorded")] {}
        })
        .await;
        gateway.set_fault(Fault::None);
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: the catch-up checks a signature per term")]
async fn known_issue_catch_up_takes_a_step_per_term_when_every_retired_key_stops_at_once() {
    let (chain, gateway) = start_paid_chain(0, Fault::None);
    let mut client = create_query_client(&chain, &[gateway.get_url()]);
    client.catch_up().await.unwrap();
    let term_count = client.get_light_client().get_term().0;
    assert!(term_count >= 10);
    assert!(
        (client.get_statistics().signature_check_count as u64) < term_count,
        "known issue: the catch-up checks a signature per term"
    );
}
