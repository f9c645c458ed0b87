//! A slow gateway delays no payment: the second subscription, and copies of submissions.

use std::time::Duration;

use tilbury_client::{EventKind, Subscription, SubscriptionConfig};

use crate::submitter::{start_submitter, submit_amount};
use crate::subscription::subscribe_lane;
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::{TEST_TIMEOUT, limit_time, wait_until};

/// Returns a subscription with two connections, neither of which ever fails over.
fn subscribe_twice(chain: &MockChain, gateways: &[MockGateway]) -> Subscription {
    let config = SubscriptionConfig {
        silence_timeout: 2 * TEST_TIMEOUT,
        response_timeout: 2 * TEST_TIMEOUT,
        max_staleness: 2 * TEST_TIMEOUT,
        ..SubscriptionConfig::for_consumer(Default::default())
    };
    subscribe_lane(create_pool(gateways), chain.create_client(), 1, config)
}

/// Returns the amount and the gateway of each payment, until the subscription has passed `last_sequence`.
async fn receive_payments(subscription: &mut Subscription, last_sequence: u64) -> Vec<(u64, usize)> {
    let mut payments = Vec::new();
    while subscription.get_next_sequence() <= last_sequence {
        let event = limit_time(subscription.receive_event()).await.unwrap();
        match event.kind {
            EventKind::Receipts(verified) => payments.extend(
                verified.get_receipts().iter().map(|it| (it.get_payment().unwrap().0.amount.0, event.gateway_index)),
            ),
            kind => assert!(!matches!(kind, EventKind::Disconnected(_)), "{kind:?}"),
        }
    }
    payments
}

#[tokio::test(start_paused = true)]
async fn either_gateway_delivers_each_payment_once_while_the_other_pauses() {
    let chain = MockChain::start();
    let gateways = [(); 2].map(|()| MockGateway::start(&chain, Fault::None));
    let mut subscription = subscribe_twice(&chain, &gateways);
    let mut subscribed_count = 0;
    while subscribed_count < 2 {
        let event = limit_time(subscription.receive_event()).await.unwrap();
        subscribed_count += usize::from(event.kind == EventKind::Subscribed);
    }
    // Each gateway resumes with the payments that the other has delivered.
    for (round, fast_index) in (0..).zip([1, 0, 1, 0]) {
        gateways[1 - fast_index].set_fault(Fault::Paused);
        let amounts = [2 * round + 1, 2 * round + 2];
        chain.execute_transfers(amounts.map(|amount| build_transfer(amount, "")));
        gateways[fast_index].set_fault(Fault::None);
        assert_eq!(receive_payments(&mut subscription, amounts[1]).await, amounts.map(|amount| (amount, fast_index)));
    }
}

#[tokio::test(start_paused = true)]
async fn message_that_overlaps_another_source_yields_only_its_new_payments() {
    let chain = MockChain::start();
    chain.execute_transfers((1..=3).map(|amount| build_transfer(amount, "")));
    let gateways = [Fault::FirstReceiptOnly, Fault::Paused].map(|fault| MockGateway::start(&chain, fault));
    let mut subscription = subscribe_twice(&chain, &gateways);
    assert_eq!(receive_payments(&mut subscription, 1).await, [(1, 0)]);
    gateways[1].set_fault(Fault::None);
    assert_eq!(receive_payments(&mut subscription, 3).await, [(2, 1), (3, 1)]);
}

#[tokio::test(start_paused = true)]
async fn idle_subscription_has_one_quiet_connection_and_still_receives_payments() {
    let chain = MockChain::start();
    let gateways = [(); 2].map(|()| MockGateway::start(&chain, Fault::None));
    let config = SubscriptionConfig::for_consumer(Default::default());
    let mut subscription = subscribe_lane(create_pool(&gateways), chain.create_client(), 1, config);
    subscription.set_expecting(false);
    chain.execute_transfers([build_transfer(1, "")]);
    assert_eq!(receive_payments(&mut subscription, 1).await, [(1, 0)]);
    assert_eq!(gateways.each_ref().map(MockGateway::list_heartbeat_intervals_ms), [vec![40_000], vec![]]);
    subscription.set_expecting(true);
    while limit_time(subscription.receive_event()).await.unwrap().gateway_index == 0 {}
    assert_eq!(gateways[1].list_heartbeat_intervals_ms(), [1000]);
}

#[tokio::test(start_paused = true)]
async fn transfer_is_copied_when_its_gateway_answers_late_or_reports_a_delay() {
    for fault in [Fault::Paused, Fault::DelayedDelivery] {
        // The first gateway's own chain is current, so it is never left.
        let (chain, own_chain) = (MockChain::start(), MockChain::start());
        let gateways = [MockGateway::start(&own_chain, fault), MockGateway::start(&chain, Fault::None)];
        let config = tilbury_client::SubmitterConfig { response_timeout: 2 * TEST_TIMEOUT, ..Default::default() };
        let (submitter, refusals) = start_submitter(&chain, &create_pool(&gateways), config);
        limit_time(async {
            while chain.list_paid_amounts().is_empty() {
                submit_amount(&chain, &submitter, 1).unwrap();
                tokio::time::sleep(Duration::from_millis(30)).await;
            }
        })
        .await;
        gateways[0].set_fault(Fault::None);
        wait_until(|| submitter.get_pending_count() == 0).await;
        assert_eq!(*refusals.lock(), []);
        assert!(gateways[0].get_received_count() >= gateways[1].get_received_count());
    }
}

#[tokio::test(start_paused = true)]
async fn connections_that_fail_over_end_at_different_gateways() {
    for dead_index in 0..2 {
        let chain = MockChain::start();
        let mut gateways: Vec<_> = (0..3).map(|_| MockGateway::start(&chain, Fault::None)).collect();
        let mut subscription = subscribe_twice(&chain, &gateways);
        drop(gateways.remove(dead_index));
        limit_time(async {
            while gateways.iter().any(|gateway| gateway.list_heartbeat_intervals_ms().is_empty()) {
                subscription.receive_event().await.unwrap();
            }
        })
        .await;
    }
}
