//! The gateways of a terminal's active connection and of a payer's copies, in virtual time.

use std::time::Duration;

use tilbury_client::{EventKind, Subscription, SubscriptionConfig};
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::{limit_time, wait_until};

use crate::commit_feeds::run_subscription;
use crate::submitter::{start_submitter, submit_amount};
use crate::subscription::subscribe_lane;

/// The time in which the connection has reached its gateway, even if that was avoided at first.
const SETTLING_TIME: Duration = Duration::from_secs(8);
/// The heartbeat interval of the active connection.
const ACTIVE_HEARTBEAT_MS: u64 = 1000;

/// Starts a gateway for each stated domain and delay.
fn start_gateways<const COUNT: usize>(
    chain: &MockChain,
    descriptions: [(Option<&'static str>, u64); COUNT],
) -> [MockGateway; COUNT] {
    descriptions.map(|(domain, delay_ms)| {
        let gateway = MockGateway::start(chain, Fault::None);
        domain.into_iter().for_each(|name| gateway.set_failure_domain(name));
        gateway.set_delay(Duration::from_millis(delay_ms));
        gateway
    })
}

fn subscribe_terminal(chain: &MockChain, gateways: &[MockGateway]) -> Subscription {
    let config = SubscriptionConfig::for_consumer(Default::default());
    subscribe_lane(create_pool(gateways), chain.create_client(), 1, config)
}

/// Returns the gateway of the active connection once that has settled. The standing one is at the first gateway.
async fn find_active_index(subscription: &mut Subscription) -> usize {
    run_subscription(subscription, SETTLING_TIME).await;
    loop {
        let event = limit_time(subscription.receive_event()).await.unwrap();
        if matches!(event.kind, EventKind::Audited(_)) && event.gateway_index != 0 {
            return event.gateway_index;
        }
    }
}

fn count_active_connections(gateway: &MockGateway) -> usize {
    gateway.list_heartbeat_intervals_ms().into_iter().filter(|it| *it == ACTIVE_HEARTBEAT_MS).count()
}

#[tokio::test(start_paused = true)]
async fn connection_moves_to_the_nearest_gateway_of_another_stated_domain() {
    let chain = MockChain::start();
    // The distance of the second gateway suggests another region.
    let gateways = start_gateways(&chain, [(Some("a"), 0), (Some("a"), 10), (Some("c"), 50), (Some("b"), 20)]);
    assert_eq!(find_active_index(&mut subscribe_terminal(&chain, &gateways)).await, 3);
}

#[tokio::test(start_paused = true)]
async fn distances_decide_if_the_statements_are_missing_or_uniform_or_all_different() {
    for domains in [[None; 4], [Some("default"); 4], ["a", "b", "c", "d"].map(Some)] {
        let (chain, delays_ms) = (MockChain::start(), [0, 1, 50, 20]);
        let gateways = start_gateways::<4>(&chain, std::array::from_fn(|index| (domains[index], delays_ms[index])));
        assert_eq!(find_active_index(&mut subscribe_terminal(&chain, &gateways)).await, 3, "{domains:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn false_statements_do_not_put_both_connections_into_one_region() {
    let chain = MockChain::start();
    // The local gateway names another domain, and the remote one names the local domain.
    let gateways = start_gateways(&chain, [(Some("a"), 0), (Some("b"), 0), (Some("a"), 20)]);
    assert_eq!(find_active_index(&mut subscribe_terminal(&chain, &gateways)).await, 2);
}

#[tokio::test(start_paused = true)]
async fn statements_decide_between_gateways_at_one_distance() {
    let chain = MockChain::start();
    let gateways = start_gateways(&chain, [(Some("a"), 0), (Some("a"), 0), (Some("b"), 1)]);
    assert_eq!(find_active_index(&mut subscribe_terminal(&chain, &gateways)).await, 2);
}

#[tokio::test(start_paused = true)]
async fn open_connection_leaves_a_late_gateway_and_returns() {
    let chain = MockChain::start();
    let gateways = start_gateways(&chain, [(Some("a"), 0), (Some("b"), 20), (Some("a"), 0)]);
    let mut subscription = subscribe_terminal(&chain, &gateways);
    assert_eq!(find_active_index(&mut subscription).await, 1);
    // This is far below the age at which an audit fails.
    gateways[1].set_lag(8);
    assert_eq!(find_active_index(&mut subscription).await, 2);
    gateways[1].set_lag(0);
    assert_eq!(find_active_index(&mut subscription).await, 1);
    assert_eq!(gateways.each_ref().map(count_active_connections), [0, 2, 1]);
}

#[tokio::test(start_paused = true)]
async fn timely_feed_does_not_attract_the_connection_to_a_gateway_that_has_lied() {
    let chain = MockChain::start();
    let gateways = start_gateways(&chain, [(Some("a"), 0), (Some("b"), 20), (Some("a"), 0)]);
    gateways[1].set_fault(Fault::MalformedMessages);
    let mut subscription = subscribe_terminal(&chain, &gateways);
    for _ in 0..2 {
        assert_eq!(find_active_index(&mut subscription).await, 2);
    }
    assert_eq!(count_active_connections(&gateways[1]), 1);
    chain.execute_transfers([build_transfer(1, "")]);
    limit_time(async { while !matches!(subscription.receive_event().await.unwrap().kind, EventKind::Receipts(_)) {} })
        .await;
}

#[tokio::test(start_paused = true)]
async fn payer_copies_transfers_to_another_domain_and_not_to_the_nearest_gateway() {
    let chain = MockChain::start();
    let gateways = start_gateways(&chain, [(Some("a"), 0), (Some("a"), 0), (Some("b"), 20)]);
    gateways[0].set_fault(Fault::DelayedDelivery);
    let (submitter, _) = start_submitter(&chain, &create_pool(&gateways), Default::default());
    // The submitter asks each gateway for its status when it starts.
    tokio::time::sleep(Duration::from_secs(1)).await;
    submit_amount(&chain, &submitter, 1).unwrap();
    wait_until(|| submitter.get_pending_count() == 0).await;
    assert_eq!(gateways.each_ref().map(MockGateway::get_received_count), [1, 0, 1]);
}
