//! Forks of different lengths, and what a frozen database refuses.

use tilbury_client::{
    Bridge, Checkout, ClientError, InvoiceError, QueryClient, QueryConfig, StorageError, Terminal, open_state_store,
    read_light_client,
};

use super::{build_invoice, build_payout, open_consumer, process_until_audit};
use crate::limit_time;
use crate::mock_chain::{MockChain, build_transfer};
use crate::mock_gateway::{Fault, MockGateway, create_pool};

#[tokio::test]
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

#[tokio::test]
async fn gateway_that_is_only_behind_freezes_nothing() {
    let chain = MockChain::new();
    let earlier_chain = chain.create_fork();
    chain.append_blocks(8);
    let gateways = [&chain, &earlier_chain].map(|chain| MockGateway::start(chain, Fault::None));
    let config = QueryConfig { max_staleness: crate::TEST_TIMEOUT, ..Default::default() };
    let mut client = QueryClient::new(create_pool(&gateways), chain.create_client(), config);
    client.catch_up().await.unwrap();
    assert_eq!(client.cross_check_gateways().await.unwrap().len(), 1);
}

#[tokio::test]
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
    let config = QueryConfig { max_staleness: crate::TEST_TIMEOUT, ..Default::default() };
    let mut operator = QueryClient::new(create_pool([&fork_gateway]), fork.create_client(), config);
    operator.catch_up().await.unwrap();
    open_state_store(&path).unwrap().save_light_client(operator.get_light_client()).unwrap();
    let result = checkout.accept_payments(&invoice.reference, &[1]);
    assert!(matches!(result, Err(StorageError::Invoice(InvoiceError::UnknownAcceptance(1)))), "{result:?}");
}

#[tokio::test]
#[should_panic(expected = "known issue: an expired client trusts a leaked operator key")]
async fn known_issue_expired_client_refuses_a_false_checkpoint_of_a_leaked_key() {
    let chain = MockChain::new();
    let (mut client, false_chain) = (super::build_setup(&chain).light_client, chain.create_fork());
    false_chain.execute_transfers([build_payout(1000, b"B")]);
    let (gateway, config) = (
        MockGateway::start(&false_chain, Fault::None),
        QueryConfig { max_staleness: crate::TEST_TIMEOUT, ..Default::default() },
    );
    let mut signer = QueryClient::new(create_pool([&gateway]), chain.create_client(), config);
    signer.catch_up().await.unwrap();
    let now_ms = client.get_expiry_ms() + 1;
    let file =
        signer.get_light_client().export_checkpoint(&tilbury_types::fixtures::derive_authority_key(), now_ms).unwrap();
    assert!(
        client.import_checkpoint(&file, now_ms).is_err(),
        "known issue: an expired client trusts a leaked operator key"
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: a payout precedes the freeze")]
async fn known_issue_payout_precedes_the_freeze_of_a_cross_check() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let (fork, path) = (chain.create_fork(), directory.path().join("partner.db"));
    fork.execute_transfers([build_payout(1000, b"B")]);
    chain.append_blocks(3);
    // The second gateway answers only HTTP requests, so no subscription reveals the conflict before the cross-check does.
    let gateways = [MockGateway::start(&fork, Fault::None), MockGateway::start(&chain, Fault::Silent)];
    let mut bridge = open_consumer(&path, &chain, create_pool(&gateways), Bridge);
    limit_time(async { while bridge.process_event().await.is_ok() {} }).await;
    assert!(read_light_client(&path).unwrap().get_conflict().is_some());
    assert_eq!(Bridge::read_balances(&path).unwrap(), [], "known issue: a payout precedes the freeze");
}

/// `light sync --cross-check` makes the same two calls.
#[tokio::test]
#[should_panic(expected = "known issue: cross_check_gateways misses a fork in an earlier term")]
async fn known_issue_light_sync_misses_a_fork_in_an_earlier_term() {
    let chain = MockChain::new();
    let fork = chain.create_fork();
    chain.append_blocks(53);
    fork.execute_transfers([build_payout(1000, b"B")]);
    let gateways = [&chain, &fork].map(|chain| MockGateway::start(chain, Fault::None));
    let config =
        QueryConfig { max_staleness: crate::TEST_TIMEOUT, response_timeout: crate::TEST_TIMEOUT, ..Default::default() };
    let mut client = QueryClient::new(create_pool(&gateways), chain.create_client(), config);
    client.catch_up().await.unwrap();
    assert!(client.get_light_client().get_term() > fork.lock().get_finalized_term());
    assert!(
        matches!(client.cross_check_gateways().await, Err(ClientError::Unusable(_))),
        "known issue: cross_check_gateways misses a fork in an earlier term"
    );
}
