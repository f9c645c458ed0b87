//! A till that has followed an abandoned fork, and continues on the other one.

use std::path::Path;

use tilbury_client::{SubscriptionConfig, get_unix_time_ms};
use tilbury_consumer::rusqlite::Connection;
use tilbury_consumer::{
    Checkout, Consumer, ConsumerDatabase, ConsumerSetup, InvoiceStatus, PaymentRecord, Terminal, open_state_store,
    read_payment_records,
};
use tilbury_types::{Reference, Transfer};

use super::{build_invoice, build_setup, process_until_audit};
use tilbury_test_support::mock_chain::{MockChain, build_transfer, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::{TEST_TIMEOUT, limit_time};

/// Runs the till of account 0, the only one with funds, until it has found every refund. Returns all its records.
async fn run_till(path: &Path, chain: &MockChain) -> Vec<PaymentRecord> {
    let (gateway, setup) =
        (MockGateway::start(chain, Fault::None), ConsumerSetup { address: get_address(0), ..build_setup(chain) });
    let database = ConsumerDatabase::open_or_create::<Terminal>(path, &setup).unwrap();
    let config = SubscriptionConfig { max_staleness: TEST_TIMEOUT, ..Default::default() };
    let mut terminal = Consumer::new(database, Terminal::default(), create_pool([&gateway]), config).unwrap();
    process_until_audit(&mut terminal).await.unwrap();
    while terminal.is_searching() {
        limit_time(terminal.process_event()).await.unwrap();
    }
    read_payment_records::<Terminal>(path, 1, u32::MAX).unwrap()
}

/// Parks three payments at `path`, of which 1 is refunded before a fork, 2 on the abandoned side, and 3 on the continuing one.
/// Runs `script` before the recovery, and returns which payments the till then reports as refunded.
async fn list_refunds_after_recovery(path: &Path, script: &str) -> Vec<bool> {
    let (chain, transfer) = (MockChain::new(), Transfer { recipient: get_address(0), ..build_transfer(5, "mistyped") });
    chain.execute_transfers(vec![transfer.clone(); 3]);
    let records = run_till(path, &chain).await;
    let build_refund =
        |index: usize| [Transfer { reference: Reference::Refund(records[index].payment.id), ..transfer.clone() }];
    chain.execute_transfers(build_refund(0));
    run_till(path, &chain).await;
    let (common_client, fork) = (tilbury_consumer::read_light_client(path).unwrap(), chain.create_fork());
    fork.execute_transfers(build_refund(1));
    chain.execute_transfers(build_refund(2));
    run_till(path, &fork).await;
    Checkout::open(path).unwrap().open_invoice(&build_invoice("A", 1), None).unwrap();
    Connection::open(path).unwrap().execute_batch(script).unwrap();

    let store = open_state_store(path).unwrap();
    let mut frozen_client = store.load_light_client().unwrap();
    let proof = chain.lock().prove_block(frozen_client.get_finalized_height());
    frozen_client.verify_finality(&proof, get_unix_time_ms()).unwrap_err();
    assert!(frozen_client.get_conflict().is_some());
    [frozen_client, common_client].iter().for_each(|client| store.save_light_client(client).unwrap());
    drop(store);
    run_till(path, &chain).await[..3].iter().map(|record| record.refund.is_some()).collect()
}

#[tokio::test]
async fn recovered_till_has_the_refunds_of_the_continuing_chain_and_expires_no_earlier_invoice() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("till.db");
    assert_eq!(list_refunds_after_recovery(&path, "UPDATE invoices SET expiry_ms = 1").await, [true, false, true]);
    let state = Checkout::open(&path).unwrap().read_invoice(&build_invoice("A", 1).reference).unwrap();
    assert_eq!(state.status, InvoiceStatus::Unknown);
}

#[tokio::test]
#[should_panic(expected = "known issue: an old payment keeps a refund of the abandoned fork")]
async fn known_issue_recovered_till_forgets_an_abandoned_refund_of_an_old_payment() {
    let directory = tempfile::tempdir().unwrap();
    let refunds =
        list_refunds_after_recovery(&directory.path().join("till.db"), "UPDATE payments SET timestamp_ms = 1").await;
    assert!(refunds[0] && refunds[2]);
    assert!(!refunds[1], "known issue: an old payment keeps a refund of the abandoned fork");
}
