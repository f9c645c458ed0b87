//! Where a consumer starts and ends, with new, copied and restored databases.

use std::fs;
use std::path::Path;
use std::time::Duration;

use tilbury_client::SubscriptionConfig;
use tilbury_consumer::rusqlite::Connection;
use tilbury_consumer::{
    Bridge, Checkout, Consumer, ConsumerDatabase, ConsumerError, ConsumerSetup, InvoiceError, InvoiceStatus,
    PaymentHandler, PositionError, StorageError, Terminal, prune_payment_records, read_payment_records,
    read_skipped_ranges,
};
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::{TEST_TIMEOUT, limit_time};
use tilbury_types::Amount;

use super::{
    build_invoice, build_payout, build_setup, create_consumer, list_outcomes, open_consumer, open_database,
    process_until_audit,
};

fn reopen_database<H: PaymentHandler>(
    path: &Path,
    chain: &MockChain,
    first_sequence: Option<u64>,
) -> Result<ConsumerDatabase, StorageError> {
    ConsumerDatabase::open_or_create::<H>(path, &ConsumerSetup { first_sequence, ..build_setup(chain) })
}

/// Runs the consumer at `path` until it is current, and returns the payments that it has processed.
async fn run_consumer<H: PaymentHandler + Default>(
    path: &Path,
    chain: &MockChain,
    first_sequence: Option<u64>,
) -> Result<Vec<u64>, ConsumerError> {
    let gateway = MockGateway::start(chain, Fault::None);
    let database = open_database::<H>(path, &ConsumerSetup { first_sequence, ..build_setup(chain) });
    let records = process_until_audit(&mut create_consumer::<H>(database, &gateway)).await?;
    Ok(records.iter().map(|record| record.payment.sequence).collect())
}

#[tokio::test]
async fn bridge_refuses_balances_that_lack_a_payout() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let path = directory.path().join("partner.db");
    chain.execute_transfers([build_payout(5, b"A")]);
    run_consumer::<Bridge>(&path, &chain, None).await.unwrap();
    Connection::open(&path).unwrap().execute("DELETE FROM partner_balances", []).unwrap();
    assert!(matches!(reopen_database::<Bridge>(&path, &chain, None), Err(StorageError::Corrupt(_))));
}

#[tokio::test]
async fn pruning_rewrites_the_file_only_of_a_stopped_consumer() {
    for is_running in [true, false] {
        let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
        let path = directory.path().join("partner.db");
        chain.execute_transfers((1..100).map(|amount| build_payout(amount, b"A")));
        run_consumer::<Bridge>(&path, &chain, None).await.unwrap();
        let size = path.metadata().unwrap().len();
        let database = is_running.then(|| reopen_database::<Bridge>(&path, &chain, None).unwrap());
        assert_eq!(prune_payment_records::<Bridge>(&path, 1 << 60).unwrap(), 99);
        assert_eq!(path.metadata().unwrap().len() == size, is_running);
        drop(database);
        reopen_database::<Bridge>(&path, &chain, None).unwrap();
    }
}

#[tokio::test]
async fn last_sequence_ends_a_commit_within_a_block() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let (gateway, path) = (MockGateway::start(&chain, Fault::None), directory.path().join("partner.db"));
    chain.execute_transfers([1, 2, 4].map(|amount| build_payout(amount, b"A")));
    let mut bridge = open_consumer(&path, &chain, create_pool([&gateway]), Bridge);
    bridge.set_last_sequence(2);
    while bridge.get_subscription().get_next_sequence() <= 3 {
        limit_time(bridge.process_event()).await.unwrap();
    }
    drop(bridge);
    assert_eq!(Bridge::read_balances(&path).unwrap()[0].amount, Amount(3));
    assert_eq!(run_consumer::<Bridge>(&path, &chain, None).await.unwrap(), [3]);
}

/// No gateway has any record of this store, and nothing on its disk shows the rollback.
#[tokio::test]
async fn rolled_back_bridge_starts_without_a_flag_and_credits_each_payment_once() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let path = directory.path().join("partner.db");
    chain.execute_transfers([build_payout(1, b"A")]);
    run_consumer::<Bridge>(&path, &chain, None).await.unwrap();
    let snapshot = fs::read(&path).unwrap();
    chain.execute_transfers([build_payout(2, b"A")]);
    for _ in 0..2 {
        fs::write(&path, &snapshot).unwrap();
        assert_eq!(run_consumer::<Bridge>(&path, &chain, None).await.unwrap(), [2]);
        assert_eq!(Bridge::read_balances(&path).unwrap()[0].amount, Amount(3));
    }
}

#[tokio::test]
async fn new_terminal_records_its_lane_from_the_first_payment() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    chain.execute_transfers([build_transfer(1, "A"), build_transfer(2, "B")]);
    for name in ["first.db", "second.db"] {
        assert_eq!(run_consumer::<Terminal>(&directory.path().join(name), &chain, None).await.unwrap(), [1, 2]);
    }
}

#[tokio::test]
async fn first_sequence_needs_a_proof_and_can_be_corrected_until_it_has_one() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let path = directory.path().join("till.db");
    chain.execute_transfers(vec![build_transfer(1, "A"); 3]);
    // The number stays pending, so a restart without it does not start at the first payment.
    for first_sequence in [Some(5), None] {
        let error = run_consumer::<Terminal>(&path, &chain, first_sequence).await.unwrap_err();
        assert_eq!(error.to_string(), PositionError::UnprovenFirstSequence(5).to_string());
    }
    let result = Checkout::open(&path).unwrap().open_invoice(&build_invoice("B", 1), None);
    assert!(matches!(result, Err(StorageError::Invoice(InvoiceError::UnverifiedStart))), "{result:?}");
    assert_eq!(run_consumer::<Terminal>(&path, &chain, Some(3)).await.unwrap(), [3]);
    assert_eq!(run_consumer::<Terminal>(&path, &chain, Some(3)).await.unwrap(), [0; 0]);
    // The skipped payments are never read as new ones, and no later one is skipped.
    for first_sequence in [1, 2, 5] {
        let error = reopen_database::<Terminal>(&path, &chain, Some(first_sequence)).err().unwrap();
        assert!(matches!(error, StorageError::Position(PositionError::FirstSequenceConflict { .. })), "{error}");
    }
    assert_eq!(read_skipped_ranges(&path).unwrap(), [1..=2]);
}

/// The clock is 50 s behind the chain, and the first gateway 40 s.
#[tokio::test]
async fn lagging_gateway_does_not_refute_the_first_sequence_on_a_clock_that_is_behind() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    chain.append_blocks(400);
    let lagging_chain = chain.create_fork();
    chain.execute_transfers([build_transfer(1, "A")]);
    chain.append_blocks(1600);
    let gateways = [&lagging_chain, &chain].map(|chain| MockGateway::start(chain, Fault::None));
    let database = reopen_database::<Terminal>(&directory.path().join("till.db"), &chain, Some(2)).unwrap();
    let config = SubscriptionConfig { max_staleness: TEST_TIMEOUT, ..Default::default() };
    let mut terminal = Consumer::new(database, Terminal::default(), create_pool(&gateways), config).unwrap();
    assert_eq!(process_until_audit(&mut terminal).await.unwrap(), []);
    assert_eq!(terminal.read_next_sequence().unwrap(), 2);
}

#[tokio::test(start_paused = true)]
async fn counter_below_the_cursor_in_a_later_block_stops_a_consumer() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let path = directory.path().join("till.db");
    drop(reopen_database::<Terminal>(&path, &chain, None).unwrap());
    let script = "UPDATE consumer SET next_sequence = 3; INSERT INTO gaps VALUES (1, 2, 'pruned')";
    Connection::open(&path).unwrap().execute_batch(script).unwrap();
    chain.append_blocks(2);
    let gateway = MockGateway::start(&chain, Fault::None);
    let config = SubscriptionConfig { audit_interval: Some(Duration::from_millis(100)), ..Default::default() };
    let database = reopen_database::<Terminal>(&path, &chain, None).unwrap();
    let mut terminal = Consumer::new(database, Terminal::default(), create_pool([&gateway]), config).unwrap();
    // The first audit has the block of the catch-up, which could hold the payments that its state excludes.
    assert_eq!(process_until_audit(&mut terminal).await.unwrap(), []);
    chain.append_blocks(1);
    let error = process_until_audit(&mut terminal).await.unwrap_err();
    assert_eq!(error.to_string(), PositionError::CounterAhead { proven_count: 0, next_sequence: 3 }.to_string());
}

#[tokio::test]
async fn listed_invoice_that_a_skipped_payment_can_have_paid_is_neither_recorded_nor_reported_as_unpaid() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let path = directory.path().join("till.db");
    let [first, second, unpaid, later] = ["A", "B", "C", "D"].map(|name| build_invoice(name, 1));
    chain.execute_transfers([build_transfer(1, "A")]);
    drop(reopen_database::<Terminal>(&path, &chain, Some(2)).unwrap());
    Terminal::add_invoices(&path, &[first.clone(), second.clone()]).unwrap();
    Terminal::add_unpaid_invoices(&path, &[unpaid]).unwrap();
    chain.execute_transfers([build_transfer(1, "A"), build_transfer(1, "C")]);
    run_consumer::<Terminal>(&path, &chain, None).await.unwrap();
    let records = read_payment_records::<Terminal>(&path, 1, u32::MAX).unwrap();
    assert_eq!(list_outcomes(&records), [(2, "invoice_possibly_paid"), (3, "recorded")]);

    Terminal::add_invoices(&path, std::slice::from_ref(&later)).unwrap();
    // An invoice expires at the next audit, unless it is unknown.
    Connection::open(&path).unwrap().execute("UPDATE invoices SET expiry_ms = 1", []).unwrap();
    run_consumer::<Terminal>(&path, &chain, None).await.unwrap();
    let statuses =
        [first, second, later].map(|it| Checkout::open(&path).unwrap().read_invoice(&it.reference).unwrap().status);
    assert_eq!(statuses, [InvoiceStatus::Unknown, InvoiceStatus::Unknown, InvoiceStatus::Expired]);
}

#[tokio::test]
async fn corrected_first_sequence_hides_no_skipped_payment_from_a_list() {
    for first_sequences in [&[4, 3][..], &[9, 3], &[5, 4, 3], &[4, 5, 3]] {
        let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
        let path = directory.path().join("till.db");
        chain.execute_transfers(["A", "B"].map(|reference| build_transfer(1, reference)));
        for &first_sequence in first_sequences {
            let _database = reopen_database::<Terminal>(&path, &chain, Some(first_sequence)).unwrap();
            Terminal::add_invoices(&path, &[build_invoice("A", 1)]).unwrap();
        }
        chain.execute_transfers([build_transfer(1, "A")]);
        run_consumer::<Terminal>(&path, &chain, None).await.unwrap();
        let records = read_payment_records::<Terminal>(&path, 1, u32::MAX).unwrap();
        assert_eq!(list_outcomes(&records), [(3, "invoice_possibly_paid")], "{first_sequences:?}");
    }
}
