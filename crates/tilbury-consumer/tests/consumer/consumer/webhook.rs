//! Which records a webhook delivers.

use std::cell::RefCell;
use std::collections::HashSet;
use std::path::Path;
use std::sync::{Arc, Mutex};

use serde_json::json;
use tilbury_consumer::{Checkout, PaymentRecord, Terminal, Webhook, prune_payment_records};

use super::{build_invoice, open_consumer, process_until_audit};
use tilbury_test_support::mock_chain::{MockChain, build_transfer, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::wait_until;
use tilbury_types::{ChainId, HoldId, KeyId, KeyedReceiptId, Receipt, decode, encode};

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
    checkout.mark_delivered(1).unwrap();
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

/// An endpoint that records the ID of each request.
pub(super) struct IdReceiver {
    url: String,
    ids: Arc<Mutex<Vec<String>>>,
}

impl IdReceiver {
    /// Starts an endpoint that never answers the request with the index `unanswered_index`.
    pub(super) async fn start_server(unanswered_index: usize) -> Self {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let receiver = Self { url: format!("http://{}", listener.local_addr().unwrap()), ids: Arc::default() };
        let ids = receiver.ids.clone();
        let record_id = async move |headers: axum::http::HeaderMap| {
            ids.lock().unwrap().push(headers["webhook-id"].to_str().unwrap().into());
            if ids.lock().unwrap().len() - 1 == unanswered_index {
                std::future::pending::<()>().await;
            }
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(record_id)).into_future());
        receiver
    }

    /// Runs the webhook of the till at `path`, and returns the IDs that have arrived since the previous completed call.
    pub(super) async fn deliver_payments(&self, path: &Path) -> Vec<String> {
        self.deliver_with_confirmation(path, None).await.unwrap()
    }

    pub(super) async fn deliver_with_confirmation(
        &self,
        path: &Path,
        last_numeric_sequence: Option<u64>,
    ) -> Result<Vec<String>, tilbury_consumer::WebhookError> {
        tilbury_consumer::upgrade_database::<Terminal>(path, None, None)?;
        let mut webhook = Webhook::open(path, &self.url, &"A".repeat(32))?;
        last_numeric_sequence.map_or(Ok(()), |sequence| webhook.set_last_numeric_sequence(sequence))?;
        webhook.deliver_records::<Terminal>(|_| String::new(), drop).await?;
        Ok(std::mem::take(&mut self.ids.lock().unwrap()))
    }
}

/// Creates the till of `chain` at `path` with `payment_count` equal payments, and returns the IDs of their receipts.
async fn store_payments(path: &Path, chain: &MockChain, payment_count: usize) -> Vec<String> {
    let gateway = MockGateway::start(chain, Fault::None);
    chain.execute_transfers(vec![build_transfer(6, "A"); payment_count]);
    process_until_audit(&mut open_consumer(path, chain, create_pool([&gateway]), Terminal::default())).await.unwrap();
    chain.lock().receipts.iter().map(|(_, _, receipt)| receipt.id.to_string()).collect()
}

#[tokio::test]
async fn first_payments_of_two_chains_on_two_machines_have_the_ids_of_their_receipts() {
    let receiver = IdReceiver::start_server(usize::MAX).await;
    for _ in 0..2 {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("till.db");
        let receipt_ids = store_payments(&path, &MockChain::new(), 1).await;
        assert_eq!(receiver.deliver_payments(&path).await, receipt_ids);
        Webhook::reset_position(&path).unwrap();
        assert_eq!(receiver.deliver_payments(&path).await, receipt_ids);
    }
}

#[tokio::test]
async fn key_that_is_used_again_after_its_deadline_has_another_id() {
    let (chain, directory, receiver) =
        (MockChain::new(), tempfile::tempdir().unwrap(), IdReceiver::start_server(usize::MAX).await);
    let path = directory.path().join("till.db");
    store_payments(&path, &chain, 2).await;
    let prefix =
        KeyId::derive(b"order-1", 0).compute_receipt_prefix(chain.create_client().get_chain_id(), &get_address(0));
    for (sequence, (_, _, mut receipt)) in (1..).zip(chain.lock().receipts.clone()) {
        receipt.id =
            KeyedReceiptId { prefix, deadline_s: 1_800_000_000 + sequence, leg_count: 1, leg_index: 0 }.to_id();
        let update = "UPDATE payments SET receipt = ? WHERE sequence = ?";
        rusqlite::Connection::open(&path).unwrap().execute(update, (encode(&receipt), sequence)).unwrap();
    }
    let ids = receiver.deliver_payments(&path).await;
    assert_ne!(ids[0], ids[1]);
}

#[tokio::test]
async fn orderly_stop_repeats_only_the_request_in_flight() {
    let (directory, receiver) = (tempfile::tempdir().unwrap(), IdReceiver::start_server(3).await);
    let path = directory.path().join("till.db");
    let ids = store_payments(&path, &MockChain::new(), 5).await;
    tokio::select! {
        ids = receiver.deliver_payments(&path) => panic!("the webhook has passed an unanswered request: {ids:?}"),
        () = wait_until(|| receiver.ids.lock().unwrap().len() == 4) => {}
    }
    assert_eq!(receiver.deliver_payments(&path).await, [&ids[..4], &ids[3..]].concat());
}

#[tokio::test]
async fn capture_has_another_id_on_each_exported_chain() {
    let (directory, receiver) = (tempfile::tempdir().unwrap(), IdReceiver::start_server(usize::MAX).await);
    let path = directory.path().join("till.db");
    let ids: Vec<_> = create_used_till(&path).await.iter().map(|record| record.payment.id).collect();
    let database = tilbury_consumer::rusqlite::Connection::open(&path).unwrap();
    let bytes: Vec<u8> =
        database.query_row("SELECT receipt FROM payments WHERE sequence = 1", [], |row| row.get(0)).unwrap();
    let capture = Receipt { id: HoldId::derive(&ids[0]).to_end_id(), ..decode(&bytes).unwrap() };
    database.execute("UPDATE payments SET receipt = ? WHERE sequence = 1", [encode(&capture)]).unwrap();
    for chain_id in [None, Some(ChainId([1; 32])), Some(ChainId([2; 32]))] {
        Webhook::reset_position(&path).unwrap();
        let mut webhook = Webhook::open(&path, &receiver.url, &"A".repeat(32)).unwrap();
        chain_id.into_iter().for_each(|chain_id| webhook.set_exported_chain(chain_id));
        webhook.deliver_records::<Terminal>(|_| String::new(), drop).await.unwrap();
    }
    let distinct_ids = HashSet::<String>::from_iter(receiver.ids.lock().unwrap().clone());
    assert_eq!(distinct_ids.len(), 4);
    assert!([capture.id, ids[1]].iter().all(|id| distinct_ids.contains(&id.to_string())));
}

#[tokio::test]
async fn restored_database_delivers_the_payments_after_its_backup() {
    let (chain, directory, receiver) =
        (MockChain::new(), tempfile::tempdir().unwrap(), IdReceiver::start_server(usize::MAX).await);
    let path = directory.path().join("till.db");
    let delivered_ids = store_payments(&path, &chain, 1).await;
    assert_eq!(receiver.deliver_payments(&path).await, delivered_ids);
    let backup = std::fs::read(&path).unwrap();
    let ids = store_payments(&path, &chain, 1).await;
    std::fs::write(&path, backup).unwrap();
    store_payments(&path, &chain, 0).await;
    assert_eq!(receiver.deliver_payments(&path).await, ids[1..]);
}

#[tokio::test]
async fn batches_have_each_payment_in_order_and_a_refused_batch_is_repeated() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("till.db");
    let chain = MockChain::start();
    let gateway = MockGateway::start(&chain, Fault::None);
    let mut terminal = open_consumer(&path, &chain, create_pool([&gateway]), Terminal::default());
    chain.execute_transfers((1..=7).map(|amount| build_transfer(amount, "A")));
    let records = process_until_audit(&mut terminal).await.unwrap();

    let bodies = Arc::new(Mutex::new(Vec::<serde_json::Value>::new()));
    let received_bodies = bodies.clone();
    let router = axum::Router::new().fallback(async move |body: String| {
        let mut bodies = received_bodies.lock().unwrap();
        bodies.push(serde_json::from_str(&body).unwrap());
        if bodies.len() == 2 { axum::http::StatusCode::BAD_GATEWAY } else { axum::http::StatusCode::OK }
    });
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    let mut webhook = Webhook::open(&path, &url, &"A".repeat(32)).unwrap();
    webhook.enable_batches(3.try_into().unwrap());
    for _ in 0..2 {
        webhook.deliver_records::<Terminal>(|record| record.payment.sequence.to_string(), drop).await.unwrap();
    }
    let build_batch = |records: &[PaymentRecord]| {
        let items =
            records.iter().map(|it| json!({ "webhook_id": it.payment.id.to_string(), "body": it.payment.sequence }));
        json!({ "event": "batch", "items": Vec::from_iter(items) })
    };
    assert_eq!(*bodies.lock().unwrap(), [0..3, 3..6, 3..6, 6..7].map(|range| build_batch(&records[range])));
}
