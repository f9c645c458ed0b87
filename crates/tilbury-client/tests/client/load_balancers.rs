//! Gateways behind a load balancer or a rate-limiting proxy, and a URL that leads to another chain.

use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{StatusCode, header};
use parking_lot::Mutex;
use tilbury_api::ReceiptStream;
use tilbury_client::internal::CONCURRENT_SAMPLE_COUNT;
use tilbury_client::{EventKind, GatewayError, GatewayPool, QueryClient, QueryConfig, ReceiptsResult};
use tilbury_light::LightClient;
use tilbury_types::{Genesis, Lane};
use tokio::time::Instant;

use crate::denials::create_client;
use crate::submitter::{start_submitter, submit_amount};
use crate::subscription::subscribe_lane;
use tilbury_test_support::mock_chain::{MockChain, build_transfer, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::network::{Listener, Server, open_connection};
use tilbury_test_support::{TEST_TIMEOUT, limit_time, wait_until};

fn bind_listener() -> (Listener, GatewayPool) {
    let listener = Listener::bind();
    let pool = GatewayPool::without_proxy([listener.get_url()]).unwrap();
    (listener, pool)
}

/// Assigns the connections of `listener` to `backends` in round-robin order.
pub(crate) async fn run_balancer(mut listener: Listener, backends: Vec<SocketAddr>) {
    for address in backends.into_iter().cycle() {
        let mut client = listener.accept_connection().await;
        tokio::spawn(
            async move { tokio::io::copy_bidirectional(&mut client, &mut open_connection(address).await?).await },
        );
    }
}

#[tokio::test(start_paused = true)]
async fn receipts_come_from_the_backend_that_retains_most() {
    let chain = MockChain::start();
    chain.execute_transfers((1..=9).map(|amount| build_transfer(amount, "")));
    let gateways = [3, 6, 8].map(|sequence| MockGateway::start(&chain, Fault::PrunedBelow(sequence)));
    let stream = ReceiptStream::Incoming { address: get_address(1), lane: Lane(0) };
    let mut backends = Vec::from_iter(gateways.iter().map(|gateway| gateway.address));
    for _ in 0..backends.len() {
        backends.rotate_left(1);
        let (listener, pool) = bind_listener();
        tokio::spawn(run_balancer(listener, backends.clone()));
        let config =
            QueryConfig { response_timeout: TEST_TIMEOUT, retry_timeout: Duration::ZERO, max_staleness: TEST_TIMEOUT };
        let mut client = QueryClient::new(pool, chain.create_client(), config);
        // The second answer combines one backend's with the cached one.
        for _ in 0..2 {
            let result = client.fetch_receipts(stream, 1, None).await.unwrap();
            assert_eq!(result, ReceiptsResult::Pruned { first_retained_sequence: 3 });
        }
        let result = client.fetch_receipts(stream, 3, None).await.unwrap();
        assert!(matches!(&result, ReceiptsResult::Page(page) if page[0].get_receipts().len() == 7), "{result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn submitter_and_subscription_obey_retry_after() {
    let chain = MockChain::new();
    let request_times = Arc::new(Mutex::new(Vec::new()));
    let recorded_times = request_times.clone();
    let refuse_request = move || async move {
        recorded_times.lock().push(Instant::now());
        (StatusCode::TOO_MANY_REQUESTS, [(header::RETRY_AFTER, "2")])
    };
    let server = Server::start(axum::Router::new().fallback(refuse_request));
    let pool = GatewayPool::without_proxy([server.get_url()]).unwrap();
    pool.get_gateway(0).fetch_status().await.unwrap_err();
    let (submitter, _) = start_submitter(&chain, &pool, Default::default());
    submit_amount(&chain, &submitter, 1).unwrap();
    let mut subscription = subscribe_lane(pool, chain.create_client(), 1, Default::default());
    tokio::select! {
        _ = async { while subscription.receive_event().await.is_ok() {} } => panic!("the subscription has failed"),
        () = wait_until(|| request_times.lock().len() > 1) => {}
    }
    let times = request_times.lock();
    assert!(times[1] - times[0] >= Duration::from_secs(2), "{times:?}");
}

#[tokio::test(start_paused = true)]
async fn subscription_names_the_chain_of_a_foreign_gateway() {
    let chain = MockChain::start();
    let (gateway, genesis) = (MockGateway::start(&chain, Fault::None), chain.lock().blocks.get_genesis().clone());
    let client = LightClient::from_genesis(&Genesis { network_name: "other".into(), ..genesis.clone() }).unwrap();
    let error =
        GatewayError::ForeignChain { chain_id: genesis.compute_chain_id(), expected_chain_id: *client.get_chain_id() };
    let mut subscription = subscribe_lane(create_pool([&gateway]), client, 1, Default::default());
    assert_eq!(limit_time(subscription.receive_event()).await.unwrap().kind, EventKind::Disconnected(error));
}

#[tokio::test(start_paused = true)]
async fn timeout_at_a_paused_backend_leaves_time_for_a_retry() {
    let (chain, (listener, pool)) = (MockChain::new(), bind_listener());
    let gateways = [Fault::Hung, Fault::None].map(|fault| MockGateway::start(&chain, fault));
    tokio::spawn(run_balancer(listener, gateways.iter().map(|gateway| gateway.address).collect()));
    let mut client = QueryClient::new(pool, chain.create_client(), QueryConfig::default());
    client.fetch_json::<tilbury_api::Status>(tilbury_api::paths::STATUS).await.unwrap();
}

/// Returns a chain with nine payments, a gateway that has pruned seven of them, and one that retains all.
fn start_unequal_backends() -> (MockChain, [MockGateway; 2]) {
    let chain = MockChain::start();
    chain.execute_transfers((1..=9).map(|amount| build_transfer(amount, "")));
    let gateways = [Fault::PrunedBelow(8), Fault::None].map(|fault| MockGateway::start(&chain, fault));
    (chain, gateways)
}

async fn assert_first_receipt_is_found(chain: &MockChain, pool: GatewayPool) {
    let stream = ReceiptStream::Incoming { address: get_address(1), lane: Lane(0) };
    let result = create_client(chain, pool).fetch_receipts(stream, 1, None).await.unwrap();
    assert!(matches!(result, ReceiptsResult::Page(_)), "a retained receipt is reported as {result:?}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a retained receipt is reported as Pruned")]
async fn known_issue_balancer_with_affinity_hides_a_backend() {
    let ((chain, gateways), (listener, pool)) = (start_unequal_backends(), bind_listener());
    // With affinity by address, every connection of one client has the same backend.
    tokio::spawn(run_balancer(listener, vec![gateways[0].address]));
    assert_first_receipt_is_found(&chain, pool).await;
}

/// After the restart of a gateway, the other one has all long-lived connections.
#[tokio::test]
#[ignore = "needs HAProxy"]
async fn haproxy_example_reaches_the_backend_that_has_most_connections() {
    let ((chain, gateways), (listener, pool)) = (start_unequal_backends(), bind_listener());
    let example = include_str!("../../../../deploy/haproxy.cfg");
    let mut lines = Vec::from_iter(example.lines().map(str::trim).filter_map(|line| match line.split(' ').next() {
        Some("bind") => Some("bind fd@0".to_owned()),
        Some("maxconn") => Some("maxconn 200".to_owned()),
        // The mock gateways have no health check.
        Some("server" | "default-server") => None,
        _ => Some(line.to_owned()),
    }));
    lines.extend(gateways.iter().enumerate().map(|(index, gateway)| format!("server s{index} {}", gateway.address)));
    lines.push(format!("use-server s1 if {{ path {} }}\n", tilbury_api::paths::SUBSCRIPTION));
    let config_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&config_file, lines.join("\n")).unwrap();
    let Listener::Socket(listener) = listener else { unreachable!("this test runs in real time") };
    let mut command = tokio::process::Command::new("haproxy");
    command.args(["-db", "-f"]).arg(config_file.path()).stdin(OwnedFd::from(listener.into_std().unwrap()));
    let _process = command.kill_on_drop(true).spawn().unwrap();
    let mut subscriptions = Vec::new();
    for _ in 0..2 * CONCURRENT_SAMPLE_COUNT {
        let mut subscription = subscribe_lane(pool.clone(), chain.create_client(), 1, Default::default());
        while !matches!(limit_time(subscription.receive_event()).await.unwrap().kind, EventKind::Receipts(_)) {}
        subscriptions.push(subscription);
    }
    assert_first_receipt_is_found(&chain, pool).await;
}
