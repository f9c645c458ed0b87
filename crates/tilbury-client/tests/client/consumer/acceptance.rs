//! The search for refunds that precedes an acceptance on a stopped till.

use std::time::Duration;

use tilbury_client::{
    Checkout, Consumer, ConsumerDatabase, ConsumerSetup, InvoiceError, StorageError, SubscriptionConfig, Terminal,
};
use tilbury_types::{Reference, Transfer};

use super::{build_invoice, build_setup, process_until_audit};
use crate::TEST_TIMEOUT;
use crate::mock_chain::{MockChain, build_transfer, get_address};
use crate::mock_gateway::{Fault, MockGateway, create_pool};

/// Parks a payment, stops the terminal, refunds the payment, and accepts it. With `is_lagging`, the gateway replays the
/// blocks before the refund during the acceptance.
async fn accept_refunded_payment(is_lagging: bool) -> Result<(), StorageError> {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let (path, invoice) = (directory.path().join("till.db"), build_invoice("A", 5));
    // Only account 0 has funds, so it is both the payer and the till.
    let transfer = Transfer { recipient: get_address(0), ..build_transfer(5, "mistyped") };
    chain.execute_transfers([transfer.clone()]);
    // Headers that are 50 s ahead of the clock do not become stale on a loaded machine.
    chain.lock().blocks.append_edited_block(Vec::new(), |header| header.slot.0 += 2000);
    chain.append_blocks(2);
    let served_chain = chain.create_fork();
    let gateway = MockGateway::start(&served_chain, Fault::None);
    let setup = ConsumerSetup { address: get_address(0), ..build_setup(&chain) };
    let database = ConsumerDatabase::open_or_create::<Terminal>(&path, &setup).unwrap();
    let config = SubscriptionConfig { max_staleness: TEST_TIMEOUT, ..Default::default() };
    let mut terminal = Consumer::new(database, Terminal::default(), create_pool([&gateway]), config).unwrap();
    let payment_id = process_until_audit(&mut terminal).await.unwrap()[0].payment.id;
    drop(terminal);
    let mut checkout = Checkout::open(&path).unwrap();
    checkout.open_invoice(&invoice, None).unwrap();

    let record_states = || {
        [(); 10].map(|()| {
            chain.append_blocks(1);
            chain.lock().clone()
        })
    };
    let earlier_states = record_states();
    chain.execute_transfers([Transfer { reference: Reference::Refund(payment_id), ..transfer }]);
    assert_eq!(chain.list_paid_amounts(), [5, 5]);
    let states = if is_lagging { earlier_states } else { record_states() };
    *served_chain.lock() = states[0].clone();
    tokio::spawn(async move {
        for (index, state) in states.into_iter().enumerate() {
            *served_chain.lock() = state;
            tokio::time::sleep(Duration::from_millis(100 << index)).await;
        }
    });
    checkout.audit_and_accept_payments(&invoice.reference, &[1]).await.map(drop)
}

#[tokio::test]
#[should_panic(expected = "known issue: a lagging gateway hides a refund from a stopped till")]
async fn known_issue_stopped_till_misses_a_refund_behind_a_lagging_gateway() {
    let result = accept_refunded_payment(false).await;
    assert!(matches!(result, Err(StorageError::Invoice(InvoiceError::Unacceptable(1)))), "{result:?}");
    let result = accept_refunded_payment(true).await;
    assert!(result.is_err(), "known issue: a lagging gateway hides a refund from a stopped till");
}
