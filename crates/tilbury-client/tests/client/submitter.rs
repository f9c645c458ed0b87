use std::sync::Arc;

use parking_lot::Mutex;
use tilbury_api::{ApiError, ErrorCode};
use tilbury_client::{GatewayPool, QueueFullError, Refusal, RefusalReason, Submitter, SubmitterConfig};

use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::wait_until;
use tilbury_types::ChainParameters;

type Refusals = Arc<Mutex<Vec<Refusal>>>;

pub(crate) fn start_submitter(chain: &MockChain, pool: &GatewayPool, config: SubmitterConfig) -> (Submitter, Refusals) {
    let (refusals, parameters) = (Refusals::default(), *chain.create_client().get_parameters());
    let reported_refusals = refusals.clone();
    (Submitter::start(pool, parameters, config, move |refusal| reported_refusals.lock().push(refusal)), refusals)
}

pub(crate) fn submit_amount(chain: &MockChain, submitter: &Submitter, amount: u64) -> Result<(), QueueFullError> {
    submitter.submit_transaction(&chain.sign_transfer(build_transfer(amount, ""), 120_000), 0, amount)
}

#[tokio::test(start_paused = true)]
async fn transfer_survives_the_death_of_the_gateway_that_accepted_it() {
    let chain = MockChain::start();
    // This gateway's chain does not advance, so nothing that it accepts is settled before it dies.
    let first_gateway = MockGateway::start(&chain.create_fork(), Fault::DiscardedTransactions);
    let second_gateway = MockGateway::start(&chain, Fault::None);
    let config = SubmitterConfig { response_timeout: tilbury_test_support::TEST_TIMEOUT, ..Default::default() };
    let (submitter, refusals) = start_submitter(&chain, &create_pool([&first_gateway, &second_gateway]), config);
    (1..=3).for_each(|amount| submit_amount(&chain, &submitter, amount).unwrap());
    wait_until(|| first_gateway.get_received_count() == 3).await;
    drop(first_gateway);
    wait_until(|| submitter.get_pending_count() == 0).await;
    assert_eq!((chain.list_paid_amounts(), second_gateway.get_received_count()), (vec![1, 2, 3], 3));
    assert_eq!(*refusals.lock(), []);
}

#[tokio::test(start_paused = true)]
async fn resubmits_past_disconnected_overloaded_and_lying_gateways() {
    let chain = MockChain::start();
    let gateways = [
        MockGateway::start(&chain.create_fork(), Fault::None),
        MockGateway::start(&chain, Fault::RefusedTransactions(ErrorCode::Overloaded)),
        MockGateway::start(&chain, Fault::RefusedTransactions(ErrorCode::InvalidSignature)),
        MockGateway::start(&chain, Fault::None),
    ];
    let (submitter, refusals) = start_submitter(&chain, &create_pool(&gateways), SubmitterConfig::default());
    submit_amount(&chain, &submitter, 7).unwrap();
    wait_until(|| submitter.get_pending_count() == 0).await;
    assert_eq!((chain.list_paid_amounts(), refusals.lock().clone()), (vec![7], vec![]));
}

#[tokio::test(start_paused = true)]
async fn reports_a_transaction_that_every_gateway_refuses() {
    for (code, expected_attempt_count) in [(ErrorCode::Expired, 2), (ErrorCode::Overloaded, 4)] {
        let chain = MockChain::start();
        let gateways = [(); 2].map(|()| MockGateway::start(&chain, Fault::RefusedTransactions(code)));
        let config = SubmitterConfig {
            max_overload_retry_count: 3,
            response_timeout: tilbury_test_support::TEST_TIMEOUT,
            ..Default::default()
        };
        let (submitter, refusals) = start_submitter(&chain, &create_pool(&gateways), config);
        submit_amount(&chain, &submitter, 7).unwrap();
        wait_until(|| submitter.get_pending_count() == 0).await;
        let reason = RefusalReason::Gateway(ApiError::new(code, "refused"));
        assert_eq!(*refusals.lock(), [Refusal { tag: 7, was_accepted: false, reason }]);
        assert_eq!(gateways.iter().map(MockGateway::get_received_count).sum::<usize>(), expected_attempt_count);
    }
}

#[tokio::test(start_paused = true)]
async fn bounds_its_queue_and_gives_up_at_expiry() {
    let chain = MockChain::new();
    let gateway = MockGateway::start(&chain, Fault::RefusedTransactions(ErrorCode::NotCaughtUp));
    let config = SubmitterConfig { max_pending_count: 1, ..Default::default() };
    let (submitter, refusals) = start_submitter(&chain, &create_pool([&gateway]), config);
    submitter.submit_transaction(&chain.sign_transfer(build_transfer(1, ""), 300), 0, 1).unwrap();
    assert_eq!(submit_amount(&chain, &submitter, 2), Err(QueueFullError(1)));
    wait_until(|| submitter.get_pending_count() == 0).await;
    assert_eq!(*refusals.lock(), [Refusal { tag: 1, was_accepted: false, reason: RefusalReason::Expired }]);
}

#[tokio::test(start_paused = true)]
async fn overload_of_every_gateway_is_retried_with_backoff_and_not_at_each_gateway_at_once() {
    const TRANSACTION_COUNT: usize = 10_000;
    let chain = MockChain::start();
    let gateways = [(); 4].map(|()| MockGateway::start(&chain, Fault::RefusedTransactions(ErrorCode::Overloaded)));
    let (submitter, _) = start_submitter(&chain, &create_pool(&gateways), SubmitterConfig::default());
    (1..=TRANSACTION_COUNT as u64).for_each(|amount| submit_amount(&chain, &submitter, amount).unwrap());
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    // The shortest waits are 0.1, 0.2, 0.4 and then 0.8 s, which allows nine attempts. The budget adds less than one.
    let received_count: usize = gateways.iter().map(MockGateway::get_received_count).sum();
    assert!((4 * TRANSACTION_COUNT..=10 * TRANSACTION_COUNT).contains(&received_count), "{received_count}");
}

/// Submits a transfer every 100 ms for `duration_ms` to a gateway whose status has `fault`. Returns the numbers of
/// transfers that it and a second gateway have received. The slots are those of a real chain.
async fn count_received_transfers(fault: Fault, duration_ms: u64) -> [usize; 2] {
    let chain = MockChain::start();
    let gateways = [fault, Fault::None].map(|fault| MockGateway::start(&chain, fault));
    let parameters = ChainParameters { slot_duration_ms: 750, ..*chain.create_client().get_parameters() };
    let submitter = Submitter::start(&create_pool(&gateways), parameters, SubmitterConfig::default(), drop);
    for amount in 1..=duration_ms / 100 {
        submit_amount(&chain, &submitter, amount).unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    gateways.each_ref().map(MockGateway::get_received_count)
}

#[tokio::test(start_paused = true)]
async fn gateway_that_refuses_its_status_as_overload_keeps_its_transfers() {
    assert_eq!(count_received_transfers(Fault::RefusedStatus, 2500).await, [25, 0]);
}

#[tokio::test(start_paused = true)]
async fn gateway_whose_status_times_out_keeps_its_transfers_while_it_accepts_new_ones() {
    // The first transfers precede the late status, so they have no copy at the second gateway.
    let [first_count, second_count] = count_received_transfers(Fault::UnansweredStatus, 2500).await;
    assert!(first_count == 25 && second_count < 25, "{first_count}, {second_count}");
}

#[tokio::test(start_paused = true)]
async fn overdue_transfers_of_a_gateway_without_a_status_all_go_to_another() {
    for fault in [Fault::RefusedStatus, Fault::UnansweredStatus] {
        assert!(count_received_transfers(fault, 8000).await[1] >= 80, "{fault:?}");
    }
}
