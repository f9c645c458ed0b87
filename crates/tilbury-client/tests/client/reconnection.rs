//! Subscriptions in a stall of the chain, and after an outage of the client's own link.

use std::time::Duration;

use tilbury_client::{EventKind, GatewayError, Subscription, SubscriptionConfig};

use crate::commit_feeds::run_subscription;
use crate::subscription::{receive_until_audit, subscribe_lane};
use tilbury_test_support::limit_time;
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};

async fn receive_failure(subscription: &mut Subscription) -> GatewayError {
    loop {
        if let EventKind::Disconnected(error) = limit_time(subscription.receive_event()).await.unwrap().kind {
            return error;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn connection_stays_open_while_every_gateway_is_equally_old() {
    let chain = MockChain::new();
    let gateways = [(); 2].map(|()| MockGateway::start(&chain, Fault::None));
    let config = SubscriptionConfig { audit_interval: Some(Duration::from_millis(50)), ..Default::default() };
    let mut subscription = subscribe_lane(create_pool(&gateways), chain.create_client(), 1, config);
    let mut stalled_count = 0;
    while stalled_count < 20 {
        match limit_time(subscription.receive_event()).await.unwrap().kind {
            EventKind::Stalled(..) => stalled_count += 1,
            kind => assert!(matches!(kind, EventKind::Subscribed | EventKind::Advanced), "{kind:?}"),
        }
    }
    chain.execute_transfers([build_transfer(1, "")]);
    let _chain = chain.start_blocks();
    assert_eq!(receive_until_audit(&mut subscription).await, (vec![1], vec![]));
    assert_eq!(gateways.each_ref().map(|gateway| gateway.list_heartbeat_intervals_ms().len()), [1, 0]);
}

#[tokio::test(start_paused = true)]
async fn stall_that_the_commit_feeds_show_causes_only_rare_probes() {
    let chain = MockChain::new();
    let gateways = [(); 3].map(|()| MockGateway::start(&chain, Fault::None));
    let mut subscription = subscribe_lane(create_pool(&gateways), chain.create_client(), 1, Default::default());
    while !matches!(limit_time(subscription.receive_event()).await.unwrap().kind, EventKind::Stalled(..)) {}
    run_subscription(&mut subscription, Duration::from_secs(25)).await;
    let counts = gateways.each_ref().map(MockGateway::get_status_request_count);
    assert!(counts.iter().all(|count| *count <= 1), "{counts:?}");
    // A load balancer can hide a gateway that is ahead.
    run_subscription(&mut subscription, Duration::from_secs(95)).await;
    assert!(gateways.iter().zip(counts).all(|(gateway, count)| gateway.get_status_request_count() > count));
}

#[tokio::test(start_paused = true)]
async fn timeouts_return_to_normal_once_the_link_works_again() {
    let chain = MockChain::start();
    let gateway = MockGateway::start(&chain, Fault::Silent);
    let timeout = Duration::from_millis(700);
    let config = SubscriptionConfig {
        response_timeout: timeout,
        silence_timeout: timeout,
        audit_interval: None,
        ..Default::default()
    };
    let mut subscription = subscribe_lane(create_pool([&gateway]), chain.create_client(), 1, config);
    assert_eq!(receive_failure(&mut subscription).await, GatewayError::Timeout(timeout));
    assert_eq!(receive_failure(&mut subscription).await, GatewayError::Timeout(2 * timeout));
    gateway.set_fault(Fault::None);
    while limit_time(subscription.receive_event()).await.unwrap().kind != EventKind::Subscribed {}
    gateway.set_fault(Fault::Silent);
    assert_eq!(receive_failure(&mut subscription).await, GatewayError::Timeout(timeout));
}
