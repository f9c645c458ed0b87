//! Which gateways count as witnesses of a block.

use std::time::Duration;

use tilbury_api::ReceiptStream;
use tilbury_client::{ClientError, EventKind, SubscriptionConfig};
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::{TEST_TIMEOUT, limit_time};

use crate::denials::create_client;
use crate::subscription::subscribe_lane;

/// Returns two forks of the same height, of which only the first has a payment.
fn create_forks() -> [MockChain; 2] {
    let chain = MockChain::new();
    let other_chain = chain.create_fork();
    chain.execute_transfers([build_transfer(5000, "")]);
    other_chain.append_blocks(3);
    [chain, other_chain]
}

async fn assert_freeze_precedes_payment(first_fault: Fault, config: SubscriptionConfig) {
    let [chain, other_chain] = create_forks();
    let gateways = [MockGateway::start(&chain, first_fault), MockGateway::start(&other_chain, Fault::Silent)];
    let mut subscription = subscribe_lane(create_pool(&gateways), chain.create_client(), 1, config);
    loop {
        match limit_time(subscription.receive_event()).await {
            Ok(event) => assert!(!matches!(event.kind, EventKind::Receipts(_)), "a fork's payment is yielded"),
            Err(error) => break assert!(matches!(error, ClientError::Unusable(_)), "{error}"),
        }
    }
    assert!(subscription.get_light_client().get_conflict().is_some());
}

#[tokio::test(start_paused = true)]
async fn slow_page_does_not_count_another_gateway_as_its_source() {
    let config = SubscriptionConfig {
        is_cross_checked: true,
        skips_gaps: true,
        response_timeout: Duration::from_secs(12),
        max_staleness: TEST_TIMEOUT,
        ..Default::default()
    };
    assert_freeze_precedes_payment(Fault::SlowPagesOnly(config.response_timeout / 4), config).await;
}

#[tokio::test(start_paused = true)]
async fn terminal_compares_its_gateways_by_default() {
    let defaults = SubscriptionConfig::for_consumer(Default::default());
    let comparison_timeout = defaults.comparison_timeout.map(|_| TEST_TIMEOUT);
    // Without audits, only the payment's own comparison can reveal the fork.
    let config =
        SubscriptionConfig { comparison_timeout, audit_interval: None, response_timeout: TEST_TIMEOUT, ..defaults };
    assert_freeze_precedes_payment(Fault::None, config).await;
}

#[tokio::test(start_paused = true)]
async fn default_comparison_waits_for_no_response_timeout() {
    let [chain, _] = create_forks();
    let gateways = [Fault::None, Fault::Hung].map(|fault| MockGateway::start(&chain, fault));
    let config = SubscriptionConfig {
        response_timeout: 2 * TEST_TIMEOUT,
        ..SubscriptionConfig::for_consumer(Default::default())
    };
    let mut subscription = subscribe_lane(create_pool(&gateways), chain.create_client(), 1, config);
    limit_time(async { while !matches!(subscription.receive_event().await.unwrap().kind, EventKind::Receipts(_)) {} })
        .await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a fork's payment is yielded")]
async fn known_issue_silent_gateway_hides_a_fork_from_a_terminal() {
    let [chain, other_chain] = create_forks();
    let gateways = [MockGateway::start(&chain, Fault::None), MockGateway::start(&other_chain, Fault::Unavailable)];
    let config = SubscriptionConfig::for_consumer(Default::default());
    let mut subscription = subscribe_lane(create_pool(&gateways), chain.create_client(), 1, config);
    let wait_for_payment =
        async { while !matches!(subscription.receive_event().await.unwrap().kind, EventKind::Receipts(_)) {} };
    assert!(
        tokio::time::timeout(TEST_TIMEOUT, wait_for_payment).await.is_err(),
        "known issue: a fork's payment is yielded"
    );
}

#[tokio::test(start_paused = true)]
async fn each_query_freezes_if_another_gateway_proves_a_fork() {
    for query_index in 0..5 {
        let chains = create_forks();
        let gateways = chains.each_ref().map(|chain| MockGateway::start(chain, Fault::None));
        let receipt = chains[0].lock().receipts[0].2.clone();
        let mut client = create_client(&chains[0], create_pool(&gateways));
        let stream = ReceiptStream::Outgoing { address: receipt.sender };
        let result = match query_index {
            0 => client.fetch_receipt(&receipt.id).await.map(drop),
            1 => client.find_receipt(&receipt.id, client.get_retained_scope()).await.map(drop),
            2 => client.fetch_receipts(stream, 1, None).await.map(drop),
            3 => client.fetch_latest_receipts(stream, 1).await.map(drop),
            _ => client.fetch_account(&receipt.sender).await.map(drop),
        };
        assert!(matches!(result, Err(ClientError::Unusable(_))), "query {query_index}: {result:?}");
        assert!(client.get_light_client().get_conflict().is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn client_of_the_continuing_chain_returns_no_receipt_of_a_much_shorter_fork() {
    let [abandoned_chain, chain] = create_forks();
    chain.append_blocks(5);
    let gateways = [&chain, &abandoned_chain].map(|chain| MockGateway::start(chain, Fault::None));
    let mut client = create_client(&chain, create_pool(&gateways));
    client.catch_up().await.unwrap();
    let id = abandoned_chain.lock().receipts[0].2.id;
    assert!(matches!(limit_time(client.fetch_receipt(&id)).await, Err(ClientError::Unusable(_))));
}

#[tokio::test(start_paused = true)]
async fn query_needs_no_answer_of_a_spare_gateway() {
    for fault in [Fault::Unavailable, Fault::Silent] {
        let [chain, _] = create_forks();
        let gateways = [Fault::None, fault].map(|fault| MockGateway::start(&chain, fault));
        let id = chain.lock().receipts[0].2.id;
        let (receipts, _) = limit_time(create_client(&chain, create_pool(&gateways)).fetch_receipt(&id)).await.unwrap();
        assert_eq!(receipts.get_receipts()[0].id, id);
    }
}

#[tokio::test(start_paused = true)]
async fn gateway_that_was_slow_once_is_compared_again() {
    let chains = create_forks();
    let gateways = [MockGateway::start(&chains[0], Fault::None), MockGateway::start(&chains[1], Fault::Hung)];
    let mut client = create_client(&chains[0], create_pool(&gateways));
    client.catch_up().await.unwrap();
    client.compare_finalized_block().await.unwrap();
    gateways[1].set_fault(Fault::None);
    limit_time(async {
        while client.compare_finalized_block().await.is_ok() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
    assert!(client.get_light_client().get_conflict().is_some());
}
