//! The comparison of gateways through their commit feeds, in virtual time.

use std::time::Duration;

use tilbury_client::{ClientError, EventKind, Subscription, SubscriptionConfig};
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::{TEST_TIMEOUT, limit_time};
use tokio::time::Instant;

use crate::subscription::subscribe_lane;

/// The one-way delay of a gateway in another region.
const REMOTE_DELAY: Duration = Duration::from_millis(40);
/// The time in which a mock gateway without a delay pushes a payment.
const PUSH_TIME: Duration = Duration::from_millis(40);
/// The time in which a client finds that a gateway is silent, and that its probe fails too.
const DETECTION_TIME: Duration = Duration::from_secs(4);

/// Returns the settings of a terminal and of a bridge. Without audits, only a payment's own comparison can reveal a fork.
fn list_configs() -> [SubscriptionConfig; 2] {
    let config = SubscriptionConfig { audit_interval: None, max_staleness: TEST_TIMEOUT, ..Default::default() };
    [config, SubscriptionConfig { is_cross_checked: true, ..config }]
}

/// Runs `subscription` for `duration`, in which it must yield no payment.
pub(crate) async fn run_subscription(subscription: &mut Subscription, duration: Duration) {
    let result = tokio::time::timeout(duration, receive_payment(subscription)).await;
    assert!(result.is_err(), "{result:?}");
}

/// Returns the time until `subscription` yields a payment.
async fn receive_payment(subscription: &mut Subscription) -> Result<Duration, ClientError> {
    let start_time = Instant::now();
    while !matches!(subscription.receive_event().await?.kind, EventKind::Receipts(_)) {}
    Ok(start_time.elapsed())
}

/// Two gateways of `chain`, and a third of `third_chain`, which is in another region. The client has connected to them.
async fn connect_client(
    chain: &MockChain,
    third_chain: &MockChain,
    config: SubscriptionConfig,
) -> ([MockGateway; 3], Subscription) {
    let gateways = [chain, chain, third_chain].map(|chain| MockGateway::start(chain, Fault::None));
    gateways[2].set_delay(REMOTE_DELAY);
    let mut subscription = subscribe_lane(create_pool(&gateways), chain.create_client(), 1, config);
    run_subscription(&mut subscription, Duration::from_secs(1)).await;
    (gateways, subscription)
}

fn create_chain() -> MockChain {
    let chain = MockChain::new();
    chain.append_blocks(2);
    chain
}

#[tokio::test(start_paused = true)]
async fn payment_whose_block_was_announced_needs_no_request() {
    for config in list_configs() {
        let chain = create_chain();
        let (gateways, mut subscription) = connect_client(&chain, &chain, config).await;
        // The commit certificate precedes the proof.
        gateways[0].set_fault(Fault::Paused);
        chain.execute_transfers([build_transfer(1, "")]);
        run_subscription(&mut subscription, 2 * REMOTE_DELAY).await;
        gateways[0].set_fault(Fault::None);
        assert!(limit_time(receive_payment(&mut subscription)).await.unwrap() < PUSH_TIME);
        assert_eq!(gateways.each_ref().map(MockGateway::get_finality_request_count), [0; 3]);
    }
}

#[tokio::test(start_paused = true)]
async fn payment_does_not_wait_for_a_gateway_that_trails_on_the_same_chain() {
    for config in list_configs() {
        let chain = create_chain();
        let (gateways, mut subscription) = connect_client(&chain, &chain.create_fork(), config).await;
        chain.append_blocks(4);
        chain.execute_transfers([build_transfer(1, "")]);
        assert!(limit_time(receive_payment(&mut subscription)).await.unwrap() < PUSH_TIME);
        assert_eq!(gateways[2].get_finality_request_count(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn terminal_does_not_wait_for_a_gateway_that_hangs() {
    let (chain, [config, _]) = (create_chain(), list_configs());
    let (gateways, mut subscription) = connect_client(&chain, &chain, config).await;
    gateways[2].set_fault(Fault::Hung);
    run_subscription(&mut subscription, DETECTION_TIME).await;
    chain.execute_transfers([build_transfer(1, "")]);
    assert!(limit_time(receive_payment(&mut subscription)).await.unwrap() < PUSH_TIME);
}

#[tokio::test(start_paused = true)]
async fn fork_that_begins_at_the_payment_freezes_the_client_first() {
    for config in list_configs() {
        let chain = create_chain();
        let fork = chain.create_fork();
        let (_gateways, mut subscription) = connect_client(&chain, &fork, config).await;
        // The announcement of the conflicting block is still on its way when the payment arrives.
        chain.execute_transfers([build_transfer(1, "")]);
        fork.append_blocks(3);
        let result = limit_time(receive_payment(&mut subscription)).await;
        assert!(matches!(result, Err(ClientError::Unusable(_))), "{result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn shorter_fork_does_not_count_as_a_late_gateway() {
    for config in list_configs() {
        let chain = create_chain();
        let fork = chain.create_fork();
        let (_gateways, mut subscription) = connect_client(&chain, &fork, config).await;
        fork.execute_transfers([build_transfer(2, "")]);
        chain.append_blocks(6);
        run_subscription(&mut subscription, 2 * REMOTE_DELAY).await;
        chain.execute_transfers([build_transfer(1, "")]);
        let result = limit_time(receive_payment(&mut subscription)).await;
        assert!(matches!(result, Err(ClientError::Unusable(_))), "{result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn gateway_whose_feed_alone_is_silent_is_still_asked() {
    let (chain, [config, _]) = (create_chain(), list_configs());
    let fork = chain.create_fork();
    let (gateways, mut subscription) = connect_client(&chain, &fork, config).await;
    gateways[2].set_fault(Fault::Silent);
    run_subscription(&mut subscription, DETECTION_TIME).await;
    chain.append_blocks(2);
    chain.execute_transfers([build_transfer(1, "")]);
    fork.execute_transfers([build_transfer(2, "")]);
    fork.append_blocks(2);
    assert!(matches!(limit_time(receive_payment(&mut subscription)).await, Err(ClientError::Unusable(_))));
}

#[tokio::test(start_paused = true)]
async fn outage_of_all_gateways_excuses_none_from_the_next_comparison() {
    let (chain, [config, _]) = (create_chain(), list_configs());
    let fork = chain.create_fork();
    let (gateways, mut subscription) = connect_client(&chain, &fork, config).await;
    gateways.iter().for_each(|gateway| gateway.set_fault(Fault::Unavailable));
    run_subscription(&mut subscription, 3 * DETECTION_TIME).await;
    chain.execute_transfers([build_transfer(1, "")]);
    fork.append_blocks(3);
    gateways.iter().for_each(|gateway| gateway.set_fault(Fault::None));
    assert!(matches!(limit_time(receive_payment(&mut subscription)).await, Err(ClientError::Unusable(_))));
}

#[tokio::test(start_paused = true)]
async fn event_that_waits_for_a_comparison_keeps_the_position_after_its_own_message() {
    let (chain, [_, config]) = (MockChain::new(), list_configs());
    let gateways = [Fault::None, Fault::Hung].map(|fault| MockGateway::start(&chain, fault));
    let config = SubscriptionConfig { min_gateway_count: Some(1), ..config };
    let mut subscription = subscribe_lane(create_pool(&gateways), chain.create_client(), 1, config);
    let mut heights = [0; 2];
    for height in &mut heights {
        run_subscription(&mut subscription, 2 * PUSH_TIME).await;
        chain.execute_transfers([build_transfer(1, "")]);
        *height = chain.lock().get_finalized_height().0;
    }
    for height in &heights {
        let event = loop {
            let event = limit_time(subscription.receive_event()).await.unwrap();
            if matches!(event.kind, EventKind::Receipts(_)) {
                break event;
            }
        };
        assert_eq!(subscription.get_light_client().get_finalized_height().0, heights[1]);
        assert_eq!(event.position.0.0, *height);
    }
}
