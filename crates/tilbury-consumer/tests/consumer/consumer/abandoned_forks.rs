//! A consumer that has processed payments of an abandoned fork, and continues on the other chain.

use std::path::Path;

use tilbury_client::get_unix_time_ms;
use tilbury_consumer::rusqlite::Connection;
use tilbury_consumer::{
    Bridge, Checkout, ConsumerDatabase, ConsumerSetup, InvoiceStatus, PaymentHandler, PaymentRecord, Terminal,
    open_state_store, read_abandoned_records, read_payment_records,
};
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_types::{KeyedReceiptId, Transfer};

use super::{
    build_invoice, build_payout, build_setup, create_consumer, list_outcomes, open_consumer, open_database,
    process_until_audit,
};

fn list_amounts(records: Vec<PaymentRecord>) -> Vec<u64> {
    records.iter().map(|record| record.payment.transfer.amount.0).collect()
}

/// Runs the consumer until it is current, and returns the amounts that it reports.
async fn run_consumer<H: PaymentHandler + Default>(path: &Path, chain: &MockChain) -> Vec<u64> {
    let gateway = MockGateway::start(chain, Fault::None);
    list_amounts(
        process_until_audit(&mut open_consumer(path, chain, create_pool([&gateway]), H::default())).await.unwrap(),
    )
}

/// The abandoned fork has the amounts 1, 2, 4, 8 and 16. The continuing chain has 1, the same transaction with 4, and then 32.
/// The consumer processes the fork, freezes, and gets a new trusted state.
async fn follow_abandoned_fork<H: PaymentHandler + Default>(
    path: &Path,
    chain: &MockChain,
    build_payment: fn(u64) -> Transfer,
) {
    chain.execute_transfers([build_payment(1)]);
    let (fork, shared_transaction) = (chain.create_fork(), chain.sign_transfer(build_payment(4), 60_000));
    fork.execute_transfers([build_payment(2)]);
    for (chain, amounts) in [(&fork, &[8, 16][..]), (chain, &[32])] {
        chain.lock().queued_transactions.push(shared_transaction.clone());
        chain.execute_transfers(amounts.iter().copied().map(build_payment));
    }
    chain.append_blocks(6);
    assert_eq!(run_consumer::<H>(path, &fork).await, [1, 2, 4, 8, 16]);
    replace_frozen_state(path, chain);
}

/// Freezes the database `path` with a proof of `chain`, and gives it a new trusted state of that chain.
fn replace_frozen_state(path: &Path, chain: &MockChain) {
    let store = open_state_store(path).unwrap();
    let mut frozen_client = store.load_light_client().unwrap();
    let proof = chain.lock().prove_block(frozen_client.get_finalized_height());
    frozen_client.verify_finality(&proof, get_unix_time_ms()).unwrap_err();
    assert!(frozen_client.get_conflict().is_some());
    [frozen_client, build_setup(chain).light_client].iter().for_each(|client| store.save_light_client(client).unwrap());
}

async fn recover_from_fork<H: PaymentHandler + Default>(
    path: &Path,
    chain: &MockChain,
    build_payment: fn(u64) -> Transfer,
) {
    follow_abandoned_fork::<H>(path, chain, build_payment).await;
    leave_fork::<H>(path, chain).await;
    assert_eq!(run_consumer::<H>(path, chain).await, [32]);
    chain.execute_transfers([build_payment(64)]);
    assert_eq!(run_consumer::<H>(path, chain).await, [64]);
    assert_eq!(list_amounts(read_payment_records::<H>(path, 1, u32::MAX).unwrap()), [1, 4, 32, 64]);
    assert_eq!(list_amounts(read_abandoned_records(path).unwrap()), [2, 8, 16]);
}

#[tokio::test(start_paused = true)]
async fn recovered_bridge_pays_each_payment_of_the_continuing_chain_once() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let path = directory.path().join("partner.db");
    recover_from_fork::<Bridge>(&path, &chain, |amount| build_payout(amount, b"A")).await;
    assert_eq!(Bridge::read_balances(&path).unwrap()[0].amount.0, 127);
}

#[tokio::test(start_paused = true)]
async fn recovered_till_renumbers_the_payment_of_an_invoice() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let (path, invoice) = (directory.path().join("till.db"), build_invoice("A", 4));
    drop(ConsumerDatabase::open_or_create::<Terminal>(&path, &build_setup(&chain)).unwrap());
    let checkout = Checkout::open(&path).unwrap();
    let abandoned_invoice = build_invoice("B", 2);
    for invoice in [&invoice, &abandoned_invoice] {
        checkout.open_invoice_without_nonce(invoice, None).unwrap();
    }
    recover_from_fork::<Terminal>(&path, &chain, |amount| build_transfer(amount, if amount == 2 { "B" } else { "A" }))
        .await;
    assert_eq!(checkout.read_invoice(&abandoned_invoice.reference).unwrap().status, InvoiceStatus::Unknown);
    let expected_status = InvoiceStatus::Recorded { sequence: 2, settlement: tilbury_consumer::Settlement::Pending };
    assert_eq!(checkout.read_invoice(&invoice.reference).unwrap().status, expected_status);
}

#[tokio::test(start_paused = true)]
async fn recovered_bridge_pays_nothing_until_it_is_assigned_again() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let path = directory.path().join("partner.db");
    follow_abandoned_fork::<Bridge>(&path, &chain, |amount| build_payout(amount, b"A")).await;
    let gateway = MockGateway::start(&chain, Fault::None);
    let mut bridge = open_consumer(&path, &chain, create_pool([&gateway]), Bridge);
    super::assignments::wait_until_unassigned(&mut bridge).await;
    assert_eq!(bridge.read_next_sequence().unwrap(), 2);
    assert_eq!(Bridge::read_balances(&path).unwrap()[0].amount.0, 31);
}

/// Lets the consumer at `path` leave the abandoned fork. A bridge then gets the lane from its cursor on, as with
/// `--first-sequence` and a new assignment.
async fn leave_fork<H: PaymentHandler + Default>(path: &Path, chain: &MockChain) {
    if H::NEEDS_ASSIGNMENT {
        let gateway = MockGateway::start(chain, Fault::None);
        let setup = ConsumerSetup { first_sequence: None, ..build_setup(chain) };
        super::assignments::wait_until_unassigned(&mut create_consumer::<H>(
            open_database::<H>(path, &setup),
            &gateway,
        ))
        .await;
        open_database::<H>(path, &setup).assume_genesis_assignment().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn totals_that_reveal_a_fork_freeze_the_stopped_till() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let (fork, path) = (chain.create_fork(), directory.path().join("till.db"));
    chain.execute_transfers([build_transfer(5, "A")]);
    fork.append_blocks(3);
    run_consumer::<Terminal>(&path, &chain).await;
    let gateway = MockGateway::start(&fork, Fault::None);
    let filter = tilbury_consumer::PaymentFilter::default();
    let (_, failure_cause) = filter.fetch_totals_from::<Terminal>(&path, Some(&create_pool([&gateway]))).await.unwrap();
    assert!(tilbury_consumer::read_light_client(&path).unwrap().get_conflict().is_some(), "{failure_cause:?}");
}

#[tokio::test(start_paused = true)]
async fn rerun_of_an_abandoned_order_with_another_deadline_is_parked() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let path = directory.path().join("partner.db");
    recover_from_fork::<Bridge>(&path, &chain, |amount| build_payout(amount, b"A")).await;
    chain.execute_transfers([build_payout(8, b"A")]);
    let id = KeyedReceiptId::from_id(&chain.lock().receipts.last().unwrap().2.id);
    let earlier_id = KeyedReceiptId { deadline_s: id.deadline_s ^ 1, ..id }.to_id();
    Connection::open(&path).unwrap().execute("UPDATE abandoned_payments SET id = ?", [earlier_id.0]).unwrap();
    run_consumer::<Bridge>(&path, &chain).await;
    assert_eq!(list_outcomes(&read_payment_records::<Bridge>(&path, 5, 1).unwrap()), [(5, "possibly_processed")]);
}

#[tokio::test(start_paused = true)]
async fn bridge_that_has_seen_only_the_abandoned_fork_freezes_at_its_restart() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let (fork, path) = (chain.create_fork(), directory.path().join("partner.db"));
    fork.execute_transfers([build_payout(1, b"A")]);
    run_consumer::<Bridge>(&path, &fork).await;
    chain.execute_transfers([build_payout(2, b"A")]);
    chain.append_blocks(8);
    let gateway = MockGateway::start(&chain, Fault::None);
    process_until_audit(&mut open_consumer(&path, &chain, create_pool([&gateway]), Bridge)).await.unwrap_err();
    assert!(tilbury_consumer::read_light_client(&path).unwrap().get_conflict().is_some());
}

#[tokio::test(start_paused = true)]
async fn recovered_bridge_parks_the_payments_whose_numbers_it_has_pruned_on_the_fork() {
    for last_pruned_sequence in [2, 5] {
        let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
        let path = directory.path().join("partner.db");
        follow_abandoned_fork::<Bridge>(&path, &chain, |amount| build_payout(amount, b"A")).await;
        let payment = read_payment_records::<Bridge>(&path, last_pruned_sequence, 1).unwrap().remove(0).payment;
        tilbury_consumer::prune_payment_records::<Bridge>(&path, payment.timestamp_ms.unwrap() + 1).unwrap();
        leave_fork::<Bridge>(&path, &chain).await;
        run_consumer::<Bridge>(&path, &chain).await;
        chain.execute_transfers([build_payout(64, b"A")]);
        assert_eq!(run_consumer::<Bridge>(&path, &chain).await, [64]);
        let records = read_payment_records::<Bridge>(&path, 1, u32::MAX).unwrap();
        let second_outcome = if last_pruned_sequence == 2 { "fulfilled" } else { "possibly_processed" };
        assert_eq!(list_outcomes(&records), [(2, second_outcome), (3, "possibly_processed"), (4, "fulfilled")]);
        assert_eq!(Bridge::read_balances(&path).unwrap()[0].amount.0, 31 + 64);
    }
}

#[tokio::test(start_paused = true)]
async fn recovered_bridge_parks_the_payments_whose_numbers_it_has_skipped_on_the_fork() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let (fork, path) = (chain.create_fork(), directory.path().join("partner.db"));
    for (chain, amount) in [(&fork, 1), (&chain, 2)] {
        chain.execute_transfers([build_payout(amount, b"A")]);
    }
    tilbury_test_support::wait_until(|| get_unix_time_ms() > fork.lock().get_finalized_time_ms()).await;
    chain.append_blocks(6);
    let gateway = MockGateway::start(&fork, Fault::None);
    let setup = ConsumerSetup { first_sequence: Some(2), ..build_setup(&chain) };
    let database = ConsumerDatabase::open_or_create::<Bridge>(&path, &setup).unwrap();
    super::assignments::wait_until_unassigned(&mut create_consumer::<Bridge>(database, &gateway)).await;
    replace_frozen_state(&path, &chain);
    leave_fork::<Bridge>(&path, &chain).await;
    run_consumer::<Bridge>(&path, &chain).await;
    assert_eq!(list_outcomes(&read_payment_records::<Bridge>(&path, 1, 1).unwrap()), [(1, "possibly_processed")]);
}
