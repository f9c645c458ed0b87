//! A refused or slow transfer goes to another gateway, however many are pending.

use std::time::Duration;

use tilbury_api::ErrorCode;
use tilbury_client::SubmitterConfig;
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::{TEST_TIMEOUT, wait_until};

use crate::submitter::start_submitter;

const LARGE_PENDING_COUNT: usize = 10_000;

fn build_config_without_timeouts() -> SubmitterConfig {
    SubmitterConfig { response_timeout: 2 * TEST_TIMEOUT, ..Default::default() }
}

#[tokio::test(start_paused = true)]
async fn queue_of_a_large_sender_leaves_a_gateway_that_stops_answering() {
    let chain = MockChain::start();
    let gateways = [Fault::Paused, Fault::DiscardedTransactions].map(|fault| MockGateway::start(&chain, fault));
    let (submitter, _) = start_submitter(&chain, &create_pool(&gateways), build_config_without_timeouts());
    let transaction = chain.sign_transfer(build_transfer(1, ""), 120_000);
    submitter.submit_transaction(&transaction, 0, 0).unwrap();
    tokio::time::sleep(Duration::from_millis(10)).await;
    (0..LARGE_PENDING_COUNT).for_each(|_| submitter.submit_transaction(&transaction, 0, 0).unwrap());
    // Only the first window stays in flight to the paused gateway.
    wait_until(|| gateways[1].get_received_count() >= LARGE_PENDING_COUNT - 320).await;
}

#[tokio::test(start_paused = true)]
async fn large_sender_copies_what_a_gateway_with_a_delivery_delay_has_accepted() {
    let chain = MockChain::start();
    let slow_gateway = MockGateway::start(&chain.create_fork(), Fault::DelayedDelivery);
    let timely_gateway = MockGateway::start(&chain.create_fork(), Fault::DiscardedTransactions);
    let pool = create_pool([&slow_gateway, &timely_gateway]);
    let (submitter, _) = start_submitter(&chain, &pool, build_config_without_timeouts());
    let transaction = chain.sign_transfer(build_transfer(1, ""), 120_000);
    // The timely gateway's chain does not advance, so these stay pending.
    (0..LARGE_PENDING_COUNT).for_each(|_| submitter.submit_transaction(&transaction, 1, 0).unwrap());
    wait_until(|| timely_gateway.get_received_count() >= LARGE_PENDING_COUNT).await;
    // A late request can be repeated, and has at most 1,024 transactions.
    wait_until(|| {
        (0..100).for_each(|_| submitter.submit_transaction(&transaction, 0, 0).unwrap());
        timely_gateway.get_received_count() > LARGE_PENDING_COUNT + 1024
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn refused_transfer_reaches_every_gateway_without_a_retry_delay() {
    let chain = MockChain::start();
    let refusing_gateway = MockGateway::start(&chain, Fault::RefusedTransactions(ErrorCode::Overloaded));
    let accepting_gateway = MockGateway::start(&chain, Fault::None);
    let pool = create_pool([&refusing_gateway; 60].into_iter().chain([&accepting_gateway]));
    let (submitter, refusals) = start_submitter(&chain, &pool, build_config_without_timeouts());
    // A delay of 200 ms after each refusal would exceed this validity.
    submitter.submit_transaction(&chain.sign_transfer(build_transfer(7, ""), 10_000), 0, 7).unwrap();
    wait_until(|| submitter.get_pending_count() == 0).await;
    assert_eq!((chain.list_paid_amounts(), refusals.lock().clone()), (vec![7], vec![]));
}

#[tokio::test(start_paused = true)]
async fn read_on_an_idle_connection_that_gets_no_answer_is_repeated_on_a_new_one() {
    let gateway = MockGateway::start(&MockChain::new(), Fault::None);
    let pool = create_pool([&gateway]);
    pool.get_gateway(0).fetch_status().await.unwrap();
    tokio::time::sleep(Duration::from_secs(10)).await;
    // Only the request on the idle connection is lost.
    gateway.set_fault(Fault::Hung);
    let restore_gateway = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        gateway.set_fault(Fault::None);
    };
    let request = tokio::time::timeout(Duration::from_secs(1), pool.get_gateway(0).fetch_status());
    assert!(tokio::join!(request, restore_gateway).0.unwrap().is_ok());
}
