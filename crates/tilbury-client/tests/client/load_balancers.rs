//! Gateways behind a load balancer or a rate-limiting proxy, and a URL that leads to another chain.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::{StatusCode, header};
use parking_lot::Mutex;
use tilbury_api::ReceiptStream;
use tilbury_client::{EventKind, GatewayError, GatewayPool, QueryClient, QueryConfig, ReceiptsResult};
use tilbury_light::LightClient;
use tilbury_types::{Genesis, Lane};
use tokio::net::{TcpListener, TcpStream};

use crate::submitter::{start_submitter, submit_amount};
use crate::subscription::subscribe_lane;
use tilbury_test_support::mock_chain::{MockChain, build_transfer, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::{TEST_TIMEOUT, limit_time, wait_until};

async fn bind_listener() -> (TcpListener, GatewayPool) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let pool = GatewayPool::without_proxy([format!("http://{}", listener.local_addr().unwrap())]).unwrap();
    (listener, pool)
}

/// Assigns the connections of `listener` to `backends` in round-robin order.
pub(crate) async fn run_balancer(listener: TcpListener, backends: Vec<SocketAddr>) {
    for address in backends.into_iter().cycle() {
        let (mut client, _) = listener.accept().await.unwrap();
        tokio::spawn(async move {
            tokio::io::copy_bidirectional(&mut client, &mut TcpStream::connect(address).await?).await
        });
    }
}

#[tokio::test]
async fn receipts_come_from_the_backend_that_retains_most() {
    let chain = MockChain::start();
    chain.execute_transfers((1..=9).map(|amount| build_transfer(amount, "")));
    let gateways = [3, 6, 8].map(|sequence| MockGateway::start(&chain, Fault::PrunedBelow(sequence)));
    let stream = ReceiptStream::Incoming { address: get_address(1), lane: Lane(0) };
    let mut backends = Vec::from_iter(gateways.iter().map(|gateway| gateway.address));
    for _ in 0..backends.len() {
        backends.rotate_left(1);
        let (listener, pool) = bind_listener().await;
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

#[tokio::test]
async fn submitter_and_subscription_obey_retry_after() {
    let (chain, (listener, pool)) = (MockChain::new(), bind_listener().await);
    let request_times = Arc::new(Mutex::new(Vec::new()));
    let recorded_times = request_times.clone();
    let refuse_request = move || async move {
        recorded_times.lock().push(Instant::now());
        (StatusCode::TOO_MANY_REQUESTS, [(header::RETRY_AFTER, "2")])
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(refuse_request)).into_future());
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

#[tokio::test]
async fn subscription_names_the_chain_of_a_foreign_gateway() {
    let chain = MockChain::start();
    let (gateway, genesis) = (MockGateway::start(&chain, Fault::None), chain.lock().blocks.get_genesis().clone());
    let client = LightClient::from_genesis(&Genesis { network_name: "other".into(), ..genesis.clone() }).unwrap();
    let error =
        GatewayError::ForeignChain { chain_id: genesis.compute_chain_id(), expected_chain_id: *client.get_chain_id() };
    let mut subscription = subscribe_lane(create_pool([&gateway]), client, 1, Default::default());
    assert_eq!(limit_time(subscription.receive_event()).await.unwrap().kind, EventKind::Disconnected(error));
}

#[tokio::test]
async fn timeout_at_a_paused_backend_leaves_time_for_a_retry() {
    let (chain, (listener, pool)) = (MockChain::new(), bind_listener().await);
    let gateways = [Fault::Hung, Fault::None].map(|fault| MockGateway::start(&chain, fault));
    tokio::spawn(run_balancer(listener, gateways.iter().map(|gateway| gateway.address).collect()));
    let mut client = QueryClient::new(pool, chain.create_client(), QueryConfig::default());
    client.fetch_json::<tilbury_api::Status>(tilbury_api::paths::STATUS).await.unwrap();
}
