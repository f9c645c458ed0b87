//! A multiplexed subscription on a path without WebSockets. The mock gateway has no route for its upgrade.

use std::time::Duration;

use tilbury_client::{MultiplexedConfig, MultiplexedEvent, MultiplexedSubscription, StreamStart};
use tilbury_test_support::mock_chain::{MockChain, build_transfer, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::{TEST_TIMEOUT, limit_time};

fn subscribe_account(chain: &MockChain, gateways: &[MockGateway]) -> MultiplexedSubscription {
    let config = MultiplexedConfig {
        response_timeout: TEST_TIMEOUT,
        max_staleness: TEST_TIMEOUT,
        audit_interval: Duration::from_millis(50),
        ..Default::default()
    };
    let mut subscription = MultiplexedSubscription::new(create_pool(gateways), chain.create_client(), config);
    subscription.add_streams([StreamStart::AllLanes(get_address(1))]);
    subscription
}

#[tokio::test(start_paused = true)]
async fn multiplexed_subscription_polls_without_websockets() {
    let chain = MockChain::new();
    let gateways = [MockGateway::start(&chain, Fault::None)];
    let (mut subscription, mut sequences) = (subscribe_account(&chain, &gateways), Vec::new());
    for _ in 0..2 {
        chain.execute_transfers([build_transfer(1, ""), build_transfer(2, "")]);
        chain.append_blocks(20);
        let height = chain.lock().get_finalized_height();
        loop {
            match limit_time(subscription.receive_event()).await.unwrap() {
                MultiplexedEvent::Receipts(receipts) => sequences.extend(receipts.iterate_receipts().map(|it| it.1)),
                MultiplexedEvent::Audited(block) if block.get_height() == height => break,
                event => panic!("unexpected event {event:?}"),
            }
        }
    }
    assert_eq!(sequences, [1, 2, 3, 4]);
}

#[tokio::test(start_paused = true)]
async fn multiplexed_subscription_names_the_gateway_that_a_gap_waits_for() {
    let chain = MockChain::new();
    chain.execute_transfers([build_transfer(1, ""), build_transfer(2, "")]);
    let gateways = [Fault::PrunedBelow(2), Fault::Unavailable].map(|fault| MockGateway::start(&chain, fault));
    let mut subscription = subscribe_account(&chain, &gateways);
    let event = limit_time(subscription.receive_event()).await.unwrap();
    assert!(
        matches!(&event, MultiplexedEvent::Stalled(it) if it.to_string().contains(&gateways[1].get_url())),
        "{event:?}"
    );
    gateways[1].set_fault(Fault::PrunedBelow(2));
    limit_time(async {
        loop {
            match subscription.receive_event().await.unwrap() {
                MultiplexedEvent::Gap(_, range) => return assert_eq!(range, 1..=1),
                event => assert!(matches!(event, MultiplexedEvent::Stalled(_)), "{event:?}"),
            }
        }
    })
    .await;
}
