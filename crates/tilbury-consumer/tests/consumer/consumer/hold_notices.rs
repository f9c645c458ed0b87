//! The subscription to hold notices shares the consumer's trusted state and demand.

use tilbury_api::{ApiError, ErrorCode, FinalityMode, ServerMessage};
use tilbury_client::SubscriptionConfig;
use tilbury_consumer::{Consumer, ConsumerDatabase, Terminal, read_light_client};
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::{TEST_TIMEOUT, limit_time};
use tilbury_types::{AccountRecord, HoldId, HoldNotice, HoldStep, TransactionId, derive_notice_address};

use super::{build_setup, process_until_audit};

/// Returns a current till that expects a payment. Its timeouts cause no reconnection.
async fn start_till(
    directory: &tempfile::TempDir,
    chain: &MockChain,
    gateway: &MockGateway,
    has_standing_connection: bool,
) -> Consumer<Terminal> {
    let database = ConsumerDatabase::open_or_create::<Terminal>(&directory.path().join("till.db"), &build_setup(chain));
    let config = SubscriptionConfig {
        max_staleness: TEST_TIMEOUT,
        silence_timeout: TEST_TIMEOUT / 2,
        response_timeout: TEST_TIMEOUT,
        has_standing_connection,
        ..SubscriptionConfig::for_consumer(FinalityMode::DirectChild)
    };
    let mut till =
        Consumer::new(database.unwrap(), Terminal { accepts_any_invoice: true }, create_pool([gateway]), config)
            .unwrap();
    process_until_audit(&mut till).await.unwrap();
    till.follow_hold_notices();
    till
}

#[tokio::test(start_paused = true)]
async fn conflict_in_the_notice_stream_freezes_the_database() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let fork = chain.create_fork();
    chain.append_blocks(3);
    fork.execute_transfers([super::build_payout(1, b"A")]);
    let gateway = MockGateway::start(&chain, Fault::None);
    let mut till = start_till(&directory, &chain, &gateway, false).await;
    let proof = fork.lock().prove_block(chain.lock().get_finalized_height());
    gateway.coalesce_next_backlog(|backlog| backlog.insert(0, ServerMessage::Finality(proof)));
    limit_time(async { while till.process_event().await.is_ok() {} }).await;
    assert!(read_light_client(&directory.path().join("till.db")).unwrap().get_conflict().is_some());
}

#[tokio::test(start_paused = true)]
async fn notices_get_an_active_connection_while_a_payment_is_expected() {
    let (chain, directory) = (MockChain::start(), tempfile::tempdir().unwrap());
    let gateway = MockGateway::start(&chain, Fault::None);
    let mut till = start_till(&directory, &chain, &gateway, true).await;
    // A standing connection asks for a heartbeat every 40 s.
    let count_active_connections = || gateway.list_heartbeat_intervals_ms().iter().filter(|it| **it < 40_000).count();
    limit_time(async {
        while count_active_connections() < 2 {
            till.process_event().await.unwrap();
        }
    })
    .await;
}

/// Returns a till whose gateway ends the first subscription to its notices with `code`.
async fn refuse_notices(
    directory: &tempfile::TempDir,
    chain: &MockChain,
    code: ErrorCode,
) -> (Consumer<Terminal>, MockGateway) {
    chain.append_blocks(3);
    let gateway = MockGateway::start(chain, Fault::PrunedBelow(2));
    let till = start_till(directory, chain, &gateway, false).await;
    gateway.coalesce_next_backlog(move |backlog| *backlog = vec![ServerMessage::Error(ApiError::new(code, ""))]);
    (till, gateway)
}

#[tokio::test(start_paused = true)]
async fn forbidden_notice_account_does_not_block_the_exit() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let (mut till, gateway) = refuse_notices(&directory, &chain, ErrorCode::Forbidden).await;
    // Later connections get no audit.
    gateway.set_fault(Fault::FirstReceiptOnly);
    limit_time(till.finish_hold_notices()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn pruned_hold_notice_is_queued_once_a_gateway_serves_it() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let address = derive_notice_address(&build_setup(&chain).address).unwrap();
    let (hold_id, transfer) = (HoldId::derive(&TransactionId([1; 32])), build_transfer(5, "A"));
    let notice = HoldNotice { hold_id, step: HoldStep::Released, transfer, expiry_s: 1, has_hash_lock: false };
    chain.lock().blocks.set_account(address, AccountRecord { outgoing_sequence: 1, ..Default::default() });
    chain.execute_holding_change(Some(notice.into_receipt(address, 1)), None);
    let (mut till, gateway) = refuse_notices(&directory, &chain, ErrorCode::Pruned).await;
    limit_time(till.finish_hold_notices()).await.unwrap();
    drop(till);
    let database = tilbury_consumer::rusqlite::Connection::open(directory.path().join("till.db")).unwrap();
    let count_queued =
        || database.query_row("SELECT count(*) FROM hold_notices", [], |row| row.get::<_, u64>(0)).unwrap();
    assert_eq!(count_queued(), 0);
    gateway.set_fault(Fault::None);
    for expected_count in [1, 0] {
        limit_time(start_till(&directory, &chain, &gateway, false).await.finish_hold_notices()).await.unwrap();
        assert_eq!(count_queued(), expected_count);
        database.execute("DELETE FROM hold_notices", []).unwrap();
    }
}
