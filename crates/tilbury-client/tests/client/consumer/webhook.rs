//! Which records a webhook delivers.

use std::cell::RefCell;
use std::path::Path;

use tilbury_client::{Checkout, PaymentRecord, Terminal, Webhook, prune_payment_records};

use super::{build_invoice, open_consumer, process_until_audit};
use crate::mock_chain::{MockChain, build_transfer};
use crate::mock_gateway::{Fault, MockGateway, create_pool};

async fn open_webhook(path: &Path) -> Webhook {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(async || ())).into_future());
    Webhook::open(path, &url, &"A".repeat(32)).unwrap()
}

async fn deliver_records(path: &Path) -> Vec<PaymentRecord> {
    let records = RefCell::new(Vec::new());
    let format_body = |record: &PaymentRecord| {
        records.borrow_mut().push(record.clone());
        String::new()
    };
    open_webhook(path).await.deliver_records::<Terminal>(format_body, drop).await.unwrap();
    records.into_inner()
}

/// Creates the till of a new chain at `path`. It parks two payments, and accepts the first. Returns the parked records.
async fn create_used_till(path: &Path) -> Vec<PaymentRecord> {
    let (chain, invoice) = (MockChain::start(), build_invoice("A", 5));
    let gateway = MockGateway::start(&chain, Fault::None);
    let mut terminal = open_consumer(path, &chain, create_pool([&gateway]), Terminal::default());
    let checkout = Checkout::open(path).unwrap();
    checkout.open_invoice(&invoice, None).unwrap();
    chain.execute_transfers([build_transfer(6, "A"), build_transfer(7, "B")]);
    let records = process_until_audit(&mut terminal).await.unwrap();
    checkout.accept_payments(&invoice.reference, &[]).unwrap();
    records
}

#[tokio::test]
async fn pruning_waits_for_the_webhook_which_sends_each_first_outcome() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("till.db");
    let records = create_used_till(&path).await;
    drop(open_webhook(&path).await);
    assert_eq!(prune_payment_records::<Terminal>(&path, 1 << 60).unwrap(), 0);
    assert_eq!(deliver_records(&path).await, records);
    assert_eq!(prune_payment_records::<Terminal>(&path, 1 << 60).unwrap(), 1);
}

#[tokio::test]
async fn position_of_an_earlier_database_suppresses_no_delivery() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("till.db");
    // Version 0.2.0 wrote the number alone.
    std::fs::write(path.with_added_extension("webhook"), "2\n").unwrap();
    for _ in 0..2 {
        let records = create_used_till(&path).await;
        assert_eq!(deliver_records(&path).await, records);
        assert_eq!(deliver_records(&path).await, []);
        std::fs::remove_file(&path).unwrap();
    }
}
