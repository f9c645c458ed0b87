//! A client that has followed one fork, and whose only gateway now serves another.

use tilbury_client::{
    ClientError, EventKind, MultiplexedConfig, MultiplexedEvent, MultiplexedSubscription, QueryClient, QueryConfig,
    StreamStart, SubscriptionConfig,
};
use tilbury_light::LightClient;
use tilbury_test_support::mock_chain::{MockChain, build_transfer, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::{TEST_TIMEOUT, limit_time};

use crate::denials::create_client;
use crate::subscription::subscribe_lane;

/// Returns a state that has followed an abandoned fork, and the continuing chain, which is still shorter.
async fn follow_abandoned_fork() -> (LightClient, MockChain) {
    let chain = MockChain::new();
    let abandoned_chain = chain.create_fork();
    abandoned_chain.execute_transfers([build_transfer(1, "")]);
    abandoned_chain.append_blocks(8);
    chain.append_blocks(3);
    let gateway = MockGateway::start(&abandoned_chain, Fault::None);
    let mut client = create_client(&abandoned_chain, create_pool([&gateway]));
    client.catch_up().await.unwrap();
    (client.get_light_client().clone(), chain)
}

/// Finalizes a payment far above the abandoned fork.
fn overtake_fork(chain: &MockChain) {
    chain.append_blocks(16);
    chain.execute_transfers([build_transfer(2, "")]);
}

#[tokio::test(start_paused = true)]
async fn query_freezes_instead_of_moving_to_a_longer_fork() {
    let (light_client, chain) = follow_abandoned_fork().await;
    overtake_fork(&chain);
    let (gateway, id) = (MockGateway::start(&chain, Fault::None), chain.lock().receipts[0].2.id);
    let config = QueryConfig { response_timeout: TEST_TIMEOUT, max_staleness: TEST_TIMEOUT, ..Default::default() };
    for query_index in 0..3 {
        let mut client = QueryClient::new(create_pool([&gateway]), light_client.clone(), config);
        let result = match query_index {
            0 => client.catch_up().await,
            1 => client.fetch_receipt(&id).await.map(drop),
            _ => client.find_receipt(&id, client.get_retained_scope()).await.map(drop),
        };
        assert!(matches!(result, Err(ClientError::Unusable(_))), "query {query_index}: {result:?}");
        assert!(client.get_light_client().get_conflict().is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn subscription_freezes_instead_of_moving_to_a_longer_fork() {
    for connects_first in [false, true] {
        let (light_client, chain) = follow_abandoned_fork().await;
        let gateway = MockGateway::start(&chain, Fault::None);
        let config = SubscriptionConfig { max_staleness: TEST_TIMEOUT, ..Default::default() };
        let config = SubscriptionConfig { response_timeout: TEST_TIMEOUT, audit_interval: None, ..config };
        let mut subscription = subscribe_lane(create_pool([&gateway]), light_client, 1, config);
        while connects_first && limit_time(subscription.receive_event()).await.unwrap().kind != EventKind::Subscribed {}
        overtake_fork(&chain);
        while let Ok(event) = limit_time(subscription.receive_event()).await {
            assert!(!matches!(event.kind, EventKind::Receipts(_)), "connects_first: {connects_first}");
        }
        assert!(subscription.get_light_client().get_conflict().is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn multiplexed_subscription_freezes_instead_of_moving_to_a_longer_fork() {
    let (light_client, chain) = follow_abandoned_fork().await;
    overtake_fork(&chain);
    let gateway = MockGateway::start(&chain, Fault::None);
    let config =
        MultiplexedConfig { response_timeout: TEST_TIMEOUT, max_staleness: TEST_TIMEOUT, ..Default::default() };
    let mut subscription = MultiplexedSubscription::new(create_pool([&gateway]), light_client, config);
    subscription.add_streams([StreamStart::AllLanes(get_address(1))]);
    while let Ok(event) = limit_time(subscription.receive_event()).await {
        assert!(!matches!(event, MultiplexedEvent::Receipts(_)), "the other fork's payment is yielded");
    }
    assert!(subscription.get_light_client().get_conflict().is_some());
}

#[tokio::test(start_paused = true)]
async fn transient_error_does_not_skip_the_comparison() {
    let (light_client, chain) = follow_abandoned_fork().await;
    overtake_fork(&chain);
    let gateway = MockGateway::start(&chain, Fault::RefusedNextFinalityProof);
    let config = QueryConfig { response_timeout: TEST_TIMEOUT, max_staleness: TEST_TIMEOUT, ..Default::default() };
    let result = QueryClient::new(create_pool([&gateway]), light_client, config).catch_up().await;
    assert!(matches!(result, Err(ClientError::Unusable(_))), "{result:?}");
}
