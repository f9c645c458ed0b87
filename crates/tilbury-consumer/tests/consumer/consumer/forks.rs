//! Forks of different lengths, and what a frozen database refuses.

use std::path::Path;
use std::time::Duration;

use tilbury_api::{ApiError, ErrorCode, ReceiptStream, ServerMessage};
use tilbury_client::{ClientError, QueryClient, QueryConfig, SubscriptionConfig};
use tilbury_consumer::{
    Bridge, Checkout, Consumer, ConsumerSetup, InvoiceError, PaymentHandler, StorageError, Terminal, open_state_store,
    read_light_client, read_payment_records,
};
use tilbury_types::{Lane, Stake};

use super::{build_invoice, build_payout, open_consumer, open_with_min_gateways, process_until_audit};
use tilbury_test_support::mock_chain::{MockChain, build_transfer, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::{TEST_TIMEOUT, limit_time};

#[tokio::test(start_paused = true)]
async fn cross_check_freezes_on_a_shorter_fork_in_the_same_or_an_earlier_term() {
    for lead_block_count in [6, 50] {
        let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
        let (fork, path) = (chain.create_fork(), directory.path().join("partner.db"));
        chain.execute_transfers([build_payout(1, b"A")]);
        chain.append_blocks(lead_block_count);
        fork.execute_transfers([build_payout(1000, b"B")]);
        let gateways = [&chain, &fork].map(|chain| MockGateway::start(chain, Fault::None));
        let mut bridge = open_consumer(&path, &chain, create_pool(&gateways), Bridge);
        limit_time(async { while bridge.process_event().await.is_ok() {} }).await;
        let conflict = read_light_client(&path).unwrap().get_conflict().unwrap().clone();
        assert_eq!(
            [conflict.trusted, conflict.conflicting].map(|it| it.header.height),
            [fork.lock().get_finalized_height(); 2]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn gateway_that_is_only_behind_freezes_nothing() {
    let chain = MockChain::new();
    let earlier_chain = chain.create_fork();
    chain.append_blocks(8);
    let gateways = [&chain, &earlier_chain].map(|chain| MockGateway::start(chain, Fault::None));
    let config = QueryConfig { max_staleness: TEST_TIMEOUT, ..Default::default() };
    let mut client = QueryClient::new(create_pool(&gateways), chain.create_client(), config);
    client.catch_up().await.unwrap();
    assert_eq!(client.cross_check_gateways().await.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn frozen_till_opens_and_settles_no_invoice() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let (fork, path) = (chain.create_fork(), directory.path().join("till.db"));
    chain.execute_transfers([build_transfer(5, "mistyped")]);
    fork.append_blocks(3);
    let [gateway, fork_gateway] = [&chain, &fork].map(|chain| MockGateway::start(chain, Fault::None));
    process_until_audit(&mut open_consumer(&path, &chain, create_pool([&gateway]), Terminal::default())).await.unwrap();
    let (checkout, invoice) = (Checkout::open(&path).unwrap(), build_invoice("A", 5));
    checkout.open_invoice(&invoice, None).unwrap();
    let client =
        QueryClient::with_store(create_pool([&fork_gateway]), open_state_store(&path).unwrap(), Default::default());
    assert!(matches!(client.unwrap().cross_check_gateways().await, Err(ClientError::Unusable(_))));
    assert!(matches!(
        checkout.accept_payments(&invoice.reference, &[1]),
        Err(StorageError::Invoice(InvoiceError::Frozen))
    ));
    assert!(matches!(
        checkout.open_invoice(&build_invoice("B", 5), None),
        Err(StorageError::Invoice(InvoiceError::Frozen))
    ));

    fork.append_blocks(2);
    let config = QueryConfig { max_staleness: TEST_TIMEOUT, ..Default::default() };
    let mut operator = QueryClient::new(create_pool([&fork_gateway]), fork.create_client(), config);
    operator.catch_up().await.unwrap();
    open_state_store(&path).unwrap().save_light_client(operator.get_light_client()).unwrap();
    let result = checkout.accept_payments(&invoice.reference, &[1]);
    assert!(matches!(result, Err(StorageError::Invoice(InvoiceError::UnknownAcceptance(1)))), "{result:?}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the client follows a false chain")]
async fn known_issue_expired_client_accepts_a_false_checkpoint_of_a_leaked_key() {
    let chain = MockChain::new();
    let (mut client, false_chain) = (super::build_setup(&chain).light_client, chain.create_fork());
    false_chain.execute_transfers([build_payout(1000, b"B")]);
    let (gateway, config) = (
        MockGateway::start(&false_chain, Fault::None),
        QueryConfig { max_staleness: TEST_TIMEOUT, ..Default::default() },
    );
    let mut signer = QueryClient::new(create_pool([&gateway]), chain.create_client(), config);
    signer.catch_up().await.unwrap();
    let now_ms = client.get_expiry_ms() + 1;
    let file =
        signer.get_light_client().export_checkpoint(&tilbury_types::fixtures::derive_authority_key(), now_ms).unwrap();
    let _ = client.import_checkpoint(&file, now_ms);
    assert_ne!(
        client.get_finalized(),
        signer.get_light_client().get_finalized(),
        "known issue: the client follows a false chain"
    );
}

/// Runs the bridge at `path` until it stops, and asserts that it is frozen, and has paid nothing.
async fn assert_bridge_freezes(path: &Path, chain: &MockChain, gateways: &[MockGateway]) {
    assert_freeze(path, open_consumer(path, chain, create_pool(gateways), Bridge)).await;
}

async fn assert_freeze<H: PaymentHandler>(path: &Path, mut consumer: Consumer<H>) {
    while let Ok((_, records)) = limit_time(consumer.process_event()).await {
        assert_eq!(records, []);
    }
    assert!(read_light_client(path).unwrap().get_conflict().is_some());
    assert_eq!(read_payment_records::<H>(path, 1, 1).unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn freeze_of_a_cross_check_precedes_the_payout() {
    use Fault::{None, RefusedFinalityProofs};
    for (block_count, fork_block_count, fault) in [(3, 0, None), (53, 0, RefusedFinalityProofs), (3, 50, None)] {
        let chain = MockChain::new();
        let fork = chain.create_fork();
        fork.execute_transfers([build_payout(1000, b"B")]);
        fork.append_blocks(fork_block_count);
        chain.append_blocks(block_count);
        // The last gateway answers only HTTP requests, so no subscription reveals the conflict before the cross-check does.
        let gateways = [(&fork, fault), (&fork, Fault::UnansweredFinalityProofs), (&chain, Fault::Silent)];
        assert_bridge_freezes(
            &tempfile::tempdir().unwrap().path().join("partner.db"),
            &chain,
            &gateways.map(|(chain, fault)| MockGateway::start(chain, fault)),
        )
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn payment_of_a_fork_below_a_confirmed_block_is_not_paid() {
    let chain = MockChain::new();
    let fork = chain.create_fork();
    fork.execute_transfers([build_payout(1000, b"B")]);
    chain.append_blocks(9);
    let gateways = [(); 2].map(|()| MockGateway::start(&chain, Fault::None));
    let stream = ReceiptStream::Incoming { address: get_address(1), lane: Lane(0) };
    let (payment, height) = (fork.lock().prove_receipts(stream, 1).unwrap(), chain.lock().get_finalized_height());
    let messages = [ServerMessage::Finality(chain.lock().prove_block(height)), ServerMessage::Payment(payment)];
    gateways[0].coalesce_next_backlog(|backlog| backlog.extend(messages));
    assert_bridge_freezes(&tempfile::tempdir().unwrap().path().join("partner.db"), &chain, &gateways).await;
}

#[tokio::test(start_paused = true)]
async fn payment_that_a_fork_puts_in_a_gap_is_not_paid() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let (fork, path) = (chain.create_fork(), directory.path().join("partner.db"));
    fork.execute_transfers([build_payout(1000, b"B")]);
    chain.execute_transfers([build_payout(1, b"A")]);
    chain.append_blocks(6);
    let gateways = [(&chain, Fault::PrunedBelow(2)), (&fork, Fault::RefusedFinalityProofs)];
    let gateways = gateways.map(|(chain, fault)| MockGateway::start(chain, fault));
    gateways[0]
        .coalesce_next_backlog(|backlog| *backlog = vec![ServerMessage::Error(ApiError::new(ErrorCode::Pruned, ""))]);
    // A bridge passes no gap.
    let mut terminal = open_consumer(&path, &chain, create_pool(&gateways[..1]), Terminal::default());
    while terminal.read_gaps().unwrap().is_empty() {
        limit_time(terminal.process_event()).await.unwrap();
    }
    drop(terminal);
    // The fork's gateway proves no block, so no event would get a majority.
    let terminal = open_with_min_gateways(&path, &chain, create_pool(&gateways), Terminal::default(), Some(1));
    assert_freeze(&path, terminal).await;
}

#[tokio::test(start_paused = true)]
async fn payout_of_a_longer_fork_waits_while_its_gateway_withholds_the_comparison() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let (fork, path) = (chain.create_fork(), directory.path().join("partner.db"));
    fork.execute_transfers([build_payout(1000, b"B")]);
    fork.append_blocks(6);
    chain.append_blocks(3);
    let gateways = [MockGateway::start(&fork, Fault::RefusedFinalityProofs), MockGateway::start(&chain, Fault::Silent)];
    let extend_chain = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        chain.append_blocks(6);
    };
    tokio::join!(assert_bridge_freezes(&path, &chain, &gateways), extend_chain);
}

#[tokio::test(start_paused = true)]
async fn restarted_bridge_verifies_a_chain_with_other_sets_without_the_gateway_of_its_fork() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let (fork, path) = (chain.create_fork(), directory.path().join("partner.db"));
    fork.lock().blocks.set_next_members((100..104).map(|index| (index, Stake(1000))).collect());
    fork.append_blocks(25);
    chain.append_blocks(35);
    let gateways = [MockGateway::start(&fork, Fault::RefusedFinalityProofs), MockGateway::start(&chain, Fault::Silent)];
    process_until_audit(&mut open_consumer(&path, &chain, create_pool(&gateways[..1]), Bridge)).await.unwrap();
    fork.execute_transfers([build_payout(1000, b"B")]);
    assert_bridge_freezes(&path, &chain, &gateways).await;
}

#[tokio::test(start_paused = true)]
async fn gateway_that_is_only_behind_stops_no_payout() {
    for block_count in [6, 50] {
        let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
        let gateways = [&chain, &chain.create_fork()].map(|chain| MockGateway::start(chain, Fault::None));
        chain.append_blocks(block_count);
        chain.execute_transfers([build_payout(1, b"A")]);
        let mut bridge = open_with_min_gateways(
            &directory.path().join("partner.db"),
            &chain,
            create_pool(&gateways),
            Bridge,
            Some(1),
        );
        assert_eq!(process_until_audit(&mut bridge).await.unwrap().len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn gateway_that_answers_no_cross_check_stops_no_payout() {
    let (chain, directory) = (MockChain::start(), tempfile::tempdir().unwrap());
    let faults = [Fault::None, Fault::UnansweredFinalityProofs, Fault::RefusedFinalityProofs];
    let gateways = faults.map(|fault| MockGateway::start(&chain, fault));
    let mut bridge =
        open_with_min_gateways(&directory.path().join("partner.db"), &chain, create_pool(&gateways), Bridge, Some(1));
    let mut sequences = Vec::new();
    let send_payments = async {
        for amount in 1..=20 {
            chain.execute_transfers([build_payout(amount, b"A")]);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let process_payments = async {
        while sequences.len() < 20 {
            sequences.extend(bridge.process_event().await.unwrap().1.iter().map(|record| record.payment.sequence));
        }
    };
    // Twenty timeouts in sequence would exceed the limit.
    limit_time(futures_util::future::join(send_payments, process_payments)).await;
    assert_eq!(sequences, Vec::from_iter(1..=20));
}

#[tokio::test(start_paused = true)]
async fn payout_waits_until_a_majority_of_the_gateways_prove_its_block() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let lagging_chain = chain.create_fork();
    chain.execute_transfers([build_payout(1000, b"B")]);
    let gateways = [(&chain, Fault::None), (&chain, Fault::UnansweredFinalityProofs), (&lagging_chain, Fault::None)]
        .map(|(chain, fault)| MockGateway::start(chain, fault));
    let database = super::open_database::<Bridge>(&directory.path().join("partner.db"), &super::build_setup(&chain));
    let config = SubscriptionConfig { is_cross_checked: true, max_staleness: TEST_TIMEOUT, ..Default::default() };
    let mut bridge = Consumer::new(database, Bridge, create_pool(&gateways), config).unwrap();
    let mut wait_for_payout = async || while bridge.process_event().await.unwrap().1.is_empty() {};
    // A comparison gives a gateway two response timeouts.
    let timeout = 2 * config.response_timeout + Duration::from_secs(2);
    assert!(tokio::time::timeout(timeout, wait_for_payout()).await.is_err());
    gateways[1].set_fault(Fault::None);
    limit_time(wait_for_payout()).await;
}

#[tokio::test(start_paused = true)]
async fn genesis_block_or_checkpoint_verifies_a_fork_that_no_stored_state_does() {
    for fault in [Fault::Silent, Fault::PrunedFirstTerm] {
        let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
        let (fork, path) = (chain.create_fork(), directory.path().join("partner.db"));
        fork.lock().blocks.set_next_members((100..104).map(|index| (index, Stake(1000))).collect());
        fork.append_blocks(65);
        chain.append_blocks(75);
        let gateways = [MockGateway::start(&fork, Fault::RefusedFinalityProofs), MockGateway::start(&chain, fault)];
        let setup = super::build_setup(&chain);
        let mut client = QueryClient::new(create_pool(&gateways[..1]), setup.light_client.clone(), QUERY_CONFIG);
        client.catch_up().await.unwrap();
        let setup = ConsumerSetup { light_client: client.get_light_client().clone(), ..setup };
        drop(super::open_database::<Bridge>(&path, &setup));
        fork.execute_transfers([build_payout(1000, b"B")]);
        assert_bridge_freezes(&path, &chain, &gateways).await;
    }
}

const QUERY_CONFIG: QueryConfig =
    QueryConfig { max_staleness: TEST_TIMEOUT, response_timeout: TEST_TIMEOUT, retry_timeout: Duration::ZERO };

/// `light sync --cross-check` makes the same calls. An earlier run can have dropped the sets that verify the fork.
#[tokio::test(start_paused = true)]
async fn light_sync_freezes_on_a_fork_in_an_earlier_term_and_names_the_offenders() {
    for (is_second_run, has_other_sets) in [(false, false), (true, false), (true, true)] {
        let chain = MockChain::new();
        let fork = chain.create_fork();
        chain.append_blocks(113);
        fork.execute_transfers([build_payout(1000, b"B")]);
        if has_other_sets {
            fork.lock().blocks.set_next_members((100..104).map(|index| (index, Stake(1000))).collect());
            fork.append_blocks(45);
        }
        let gateways = [&chain, &fork].map(|chain| MockGateway::start(chain, Fault::None));
        let mut client = QueryClient::new(create_pool(&gateways), chain.create_client(), QUERY_CONFIG);
        client.catch_up().await.unwrap();
        if is_second_run {
            client = QueryClient::new(create_pool(&gateways), client.get_light_client().clone(), QUERY_CONFIG);
        }
        assert!(client.get_light_client().get_term() > fork.lock().get_finalized_term());
        let result = client.cross_check_gateways().await;
        assert!(matches!(result, Err(ClientError::Unusable(_))), "{result:?}");
        client.collect_evidence().await.unwrap();
        assert_eq!(client.get_light_client().get_conflict().unwrap().to_evidence().len(), usize::from(!has_other_sets));
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_set_of_both_chains_displaces_the_evidence_of_a_false_checkpoint() {
    for has_forged_set in [true, false] {
        let chain = MockChain::new();
        let fork = chain.create_fork();
        if has_forged_set {
            fork.lock().blocks.set_next_members((100..104).map(|index| (index, Stake(1000))).collect());
        }
        fork.execute_transfers([build_payout(1000, b"B")]);
        fork.append_blocks(22);
        let second_fork = fork.create_fork();
        let gateways = [&fork, &second_fork, &chain].map(|chain| MockGateway::start(chain, Fault::None));
        let fetch_state = async |gateway| {
            let mut client = QueryClient::new(create_pool([gateway]), chain.create_client(), QUERY_CONFIG);
            client.catch_up().await.map(|()| client.get_light_client().clone()).unwrap()
        };
        let mut fork_state = fetch_state(&gateways[0]).await;
        second_fork.execute_transfers([build_payout(1, b"C")]);
        [&fork, &second_fork].into_iter().for_each(|fork| fork.append_blocks(20));
        let checkpoint = fork.lock().blocks.prove_checkpoint(fork_state.get_term(), fork_state.get_term().next());
        fork_state.verify_checkpoint(&checkpoint, tilbury_client::get_unix_time_ms()).unwrap();
        while chain.lock().get_finalized_height() < checkpoint.root.height {
            chain.append_blocks(1);
        }
        let mut state = fetch_state(&gateways[2]).await;
        state.cross_check(&fork_state).unwrap_err();
        let mut client = QueryClient::new(create_pool(&gateways), state, QUERY_CONFIG);
        client.collect_evidence().await.unwrap();
        let conflict = client.get_light_client().get_conflict().unwrap();
        let counts = [conflict.to_checkpoint_evidence().len(), conflict.to_evidence().len()];
        assert_eq!(counts, if has_forged_set { [1, 0] } else { [0, 1] });
    }
}
