//! The refunds of a till, also of one that has followed an abandoned fork and continues on the other one.

use std::path::Path;

use tilbury_client::{SubscriptionConfig, get_unix_time_ms};
use tilbury_consumer::rusqlite::Connection;
use tilbury_consumer::{
    Checkout, Consumer, ConsumerDatabase, ConsumerSetup, InvoiceStatus, PaymentFilter, PaymentRecord, Terminal, Total,
    open_state_store, prune_payment_records, read_payment_records,
};
use tilbury_types::{Amount, AssetId, Reference, Transfer};

use super::{build_invoice, build_setup, process_until_audit};
use tilbury_test_support::mock_chain::{MockChain, build_transfer, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::{TEST_TIMEOUT, limit_time};

/// Runs the till of account 0, the only one with funds, until it has found every refund. Returns all its records.
async fn run_till(path: &Path, chain: &MockChain) -> Vec<PaymentRecord> {
    run_till_with_fault(path, chain, Fault::None).await
}

async fn run_till_with_fault(path: &Path, chain: &MockChain, fault: Fault) -> Vec<PaymentRecord> {
    let (gateway, setup) =
        (MockGateway::start(chain, fault), ConsumerSetup { address: get_address(0), ..build_setup(chain) });
    let database = ConsumerDatabase::open_or_create::<Terminal>(path, &setup).unwrap();
    // A search that times out ends without its refunds, and the next audit repeats it.
    let config =
        SubscriptionConfig { max_staleness: TEST_TIMEOUT, response_timeout: TEST_TIMEOUT, ..Default::default() };
    let mut terminal = Consumer::new(database, Terminal::default(), create_pool([&gateway]), config).unwrap();
    process_until_audit(&mut terminal).await.unwrap();
    while terminal.is_searching() {
        limit_time(terminal.process_event()).await.unwrap();
    }
    read_payment_records::<Terminal>(path, 1, u32::MAX).unwrap()
}

/// Parks three payments at `path`, of which 1 is refunded before a fork, 2 on the abandoned side, and 3 on the continuing one.
/// Runs `script` before the recovery, and returns `precedes_freeze` of each payment's refund, through a gateway with `fault`.
async fn list_refunds_after_recovery(path: &Path, script: &str, fault: Fault) -> Vec<Option<bool>> {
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
    let records = run_till_with_fault(path, &chain, fault).await;
    records[..3].iter().map(|record| record.refunds.first().map(|refund| refund.precedes_freeze)).collect()
}

#[tokio::test(start_paused = true)]
async fn recovered_till_has_the_refunds_of_the_continuing_chain_and_expires_no_earlier_invoice() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("till.db");
    assert_eq!(
        list_refunds_after_recovery(&path, "UPDATE invoices SET expiry_ms = 1", Fault::None).await,
        [Some(false), None, Some(false)]
    );
    let state = Checkout::open(&path).unwrap().read_invoice(&build_invoice("A", 1).reference).unwrap();
    assert_eq!(state.status, InvoiceStatus::Unknown);
}

#[tokio::test(start_paused = true)]
async fn recovered_till_forgets_an_abandoned_refund_of_an_old_payment() {
    let (directory, script) = (tempfile::tempdir().unwrap(), "UPDATE payments SET timestamp_ms = 1");
    let refunds = list_refunds_after_recovery(&directory.path().join("till.db"), script, Fault::None).await;
    assert_eq!(refunds, [Some(false), None, Some(false)]);
}

#[tokio::test(start_paused = true)]
async fn refund_that_no_gateway_can_confirm_after_a_freeze_is_kept_and_not_counted() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("till.db");
    assert_eq!(
        list_refunds_after_recovery(&path, "", Fault::PrunedBelow(5)).await,
        [Some(true), Some(true), Some(false)]
    );
    let totals = PaymentFilter::default().compute_totals::<Terminal>(&path).unwrap();
    assert_eq!(totals[&AssetId(0)].refunded, Total { count: 1, amount: Amount(5) });
    assert_eq!(prune_payment_records::<Terminal>(&path, 1 << 60).unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn every_refund_of_a_payment_counts_once() {
    let (chain, directory) = (MockChain::start(), tempfile::tempdir().unwrap());
    let (path, transfer) =
        (directory.path().join("till.db"), Transfer { recipient: get_address(0), ..build_transfer(90, "mistyped") });
    chain.execute_transfers([transfer.clone()]);
    let reference = Reference::Refund(run_till(&path, &chain).await[0].payment.id);
    let send_refund = |amount| {
        chain.execute_transfers([Transfer { amount: Amount(amount), reference: reference.clone(), ..transfer.clone() }])
    };
    for expected_amounts in [&[10][..], &[10, 10]] {
        send_refund(10);
        let refunds = run_till(&path, &chain).await.remove(0).refunds;
        assert_eq!(Vec::from_iter(refunds.iter().map(|refund| refund.amount.0)), expected_amounts);
    }

    // The totals add the refund that only the gateway has.
    send_refund(5);
    let gateway = MockGateway::start(&chain, Fault::None);
    Connection::open(&path).unwrap().execute("UPDATE consumer SET gateway_urls = ?", [gateway.get_url()]).unwrap();
    let fetch_complete_total = async {
        loop {
            let (totals, failure_cause) = PaymentFilter::default().fetch_totals::<Terminal>(&path).await.unwrap();
            let total = totals[&AssetId(0)].refunded;
            // The call has fixed timeouts, after which it reports a lower bound.
            match failure_cause {
                // A missing receipt has the same message as the timeout for a later block, but a lower total.
                Some(cause) if cause.starts_with("the gateways prove no new block") => {
                    assert_eq!(total.amount, Amount(25), "{cause}");
                }
                Some(cause) => {
                    assert!(cause.contains("no answer within"), "failure_cause is not a timeout: {cause}");
                    assert!([20, 25].contains(&total.amount.0), "{total:?}: {cause}");
                }
                None => return total,
            }
        }
    };
    assert_eq!(limit_time(fetch_complete_total).await, Total { count: 1, amount: Amount(25) });
}

#[tokio::test(start_paused = true)]
async fn pruning_keeps_a_parked_payment_until_it_is_fully_refunded() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let (path, transfer) =
        (directory.path().join("till.db"), Transfer { recipient: get_address(0), ..build_transfer(100, "mistyped") });
    chain.execute_transfers([transfer.clone()]);
    let reference = Reference::Refund(run_till(&path, &chain).await[0].payment.id);
    for (amount, expected_count) in [(Amount(1), 0), (Amount(99), 1)] {
        chain.execute_transfers([Transfer { amount, reference: reference.clone(), ..transfer.clone() }]);
        run_till(&path, &chain).await;
        assert_eq!(prune_payment_records::<Terminal>(&path, 1 << 60).unwrap(), expected_count);
    }
}
