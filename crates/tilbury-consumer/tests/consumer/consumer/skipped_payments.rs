//! A till that continues after the payments of a lost database.

use std::path::Path;
use std::time::Duration;

use tilbury_client::{SubscriptionConfig, get_unix_time_ms};
use tilbury_consumer::{Checkout, Consumer, ConsumerDatabase, ConsumerSetup, PaymentRecord, Terminal};

use super::{build_invoice, build_setup, list_outcomes, open_consumer};
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::{TEST_TIMEOUT, limit_time, wait_until};

/// The lost database has released A, D and E, and parked too little for B and too much for F.
/// Returns the records of its successor, whose gateways
/// have `faults`, after a payment for each of A to F. It opens E as a new sale, and lists the others.
async fn pay_after_skipped_payments(faults: &[Fault]) -> Vec<PaymentRecord> {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let path = directory.path().join("till.db");
    for (amount, reference) in [(2, "A"), (1, "B"), (2, "D"), (2, "E"), (3, "F")] {
        chain.execute_transfers([build_transfer(amount, reference)]);
    }
    wait_until(|| get_unix_time_ms() > chain.lock().get_finalized_time_ms()).await;
    let setup = ConsumerSetup { first_sequence: Some(6), ..build_setup(&chain) };
    let gateways: Vec<_> = faults.iter().map(|fault| MockGateway::start(&chain, *fault)).collect();
    let (config, mut records) = (SubscriptionConfig { max_staleness: TEST_TIMEOUT, ..Default::default() }, Vec::new());
    for references in [&["A", "B"][..], &["C", "D", "E", "F"]] {
        let database = ConsumerDatabase::open_or_create::<Terminal>(&path, &setup).unwrap();
        Terminal::add_invoices(&path, &["A", "B", "C", "D", "F"].map(|name| build_invoice(name, 2))).unwrap();
        Checkout::open(&path).unwrap().open_invoice(&build_invoice("E", 2), None).unwrap();
        let mut terminal = Consumer::new(database, Terminal::default(), create_pool(&gateways), config).unwrap();
        chain.execute_transfers(references.iter().map(|reference| build_transfer(2, reference)));
        let expected_count = records.len() + references.len();
        limit_time(async {
            // A cancelled call must lose neither the payments nor the search.
            while records.len() < expected_count {
                let result = tokio::time::timeout(Duration::ZERO, terminal.process_event()).await;
                records.extend(result.into_iter().flat_map(|result| result.unwrap().1));
            }
        })
        .await;
    }
    records
}

#[tokio::test]
async fn invoice_is_released_once_if_a_gateway_retains_its_skipped_payment() {
    for faults in [&[Fault::None][..], &[Fault::PrunedBelow(4), Fault::None]] {
        let reason = "invoice_already_paid";
        let expected = [
            (6, reason),
            (7, "fulfilled"),
            (8, "fulfilled"),
            (9, reason),
            (10, "fulfilled"),
            (11, "invoice_possibly_paid"),
        ];
        assert_eq!(list_outcomes(&pay_after_skipped_payments(faults).await), expected);
    }
}

#[tokio::test]
async fn invoice_that_a_pruned_skipped_payment_can_have_paid_is_not_released() {
    let (records, reason) = (pay_after_skipped_payments(&[Fault::PrunedBelow(2)]).await, "invoice_possibly_paid");
    let expected =
        [(6, reason), (7, reason), (8, reason), (9, "invoice_already_paid"), (10, "fulfilled"), (11, reason)];
    assert_eq!(list_outcomes(&records), expected);
}

#[tokio::test]
async fn copy_does_not_release_an_invoice_that_its_original_can_have_settled_or_cancelled() {
    let (chain, directory) = (MockChain::start(), tempfile::tempdir().unwrap());
    let (gateway, [path, copy_path]) =
        (MockGateway::start(&chain, Fault::None), ["till.db", "copy.db"].map(|name| directory.path().join(name)));
    let mut terminal = open_consumer(&path, &chain, create_pool([&gateway]), Terminal::default());
    Terminal::add_invoices(&path, &["A", "B"].map(|name| build_invoice(name, 2))).unwrap();
    chain.execute_transfers([build_transfer(3, "A"), build_transfer(1, "B")]);
    wait_for_records(&mut terminal).await;
    drop(terminal);
    std::fs::copy(&path, &copy_path).unwrap();
    let setup = ConsumerSetup { first_sequence: Some(3), ..build_setup(&chain) };
    drop(ConsumerDatabase::open_or_create::<Terminal>(&copy_path, &setup).unwrap());
    let mut terminal = open_consumer(&copy_path, &chain, create_pool([&gateway]), Terminal::default());
    Checkout::open(&copy_path).unwrap().open_invoice(&build_invoice("C", 2), None).unwrap();
    chain.execute_transfers(["A", "B", "C"].map(|reference| build_transfer(2, reference)));
    let reason = "invoice_possibly_paid";
    assert_eq!(list_outcomes(&wait_for_records(&mut terminal).await), [(3, reason), (4, reason), (5, "fulfilled")]);
    Terminal::add_unpaid_invoices(&copy_path, &[build_invoice("B", 2)]).unwrap();
    chain.execute_transfers([build_transfer(2, "B")]);
    assert_eq!(list_outcomes(&wait_for_records(&mut terminal).await), [(6, "fulfilled")]);
}

#[tokio::test]
async fn later_import_and_failed_archive_hide_no_skipped_payment() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let path = directory.path().join("till.db");
    chain.execute_transfers([build_transfer(1, "A")]);
    wait_until(|| get_unix_time_ms() > chain.lock().get_finalized_time_ms()).await;
    let setup = ConsumerSetup { first_sequence: Some(2), ..build_setup(&chain) };
    let gateways = [Fault::PrunedBelow(2), Fault::ForgedAmount].map(|fault| MockGateway::start(&chain, fault));
    let database = ConsumerDatabase::open_or_create::<Terminal>(&path, &setup).unwrap();
    let config = SubscriptionConfig { max_staleness: TEST_TIMEOUT, ..Default::default() };
    let mut terminal = Consumer::new(database, Terminal::default(), create_pool(&gateways), config).unwrap();
    let mut pay_invoice = async |reference| {
        chain.execute_transfers([build_transfer(1, reference)]);
        wait_for_records(&mut terminal).await
    };
    pay_invoice("other").await;
    Terminal::add_invoices(&path, &["A", "B"].map(|name| build_invoice(name, 1))).unwrap();
    assert_eq!(list_outcomes(&pay_invoice("B").await), [(3, "invoice_possibly_paid")]);
    Terminal::add_unpaid_invoices(&path, &[build_invoice("B", 1)]).unwrap();
    assert_eq!(list_outcomes(&pay_invoice("B").await), [(4, "fulfilled")]);
    gateways[1].set_fault(Fault::None);
    assert_eq!(list_outcomes(&pay_invoice("A").await), [(5, "invoice_already_paid")]);
}

/// A lost database has processed payments of A and B. Its successor starts with each of `first_sequences` in turn, and calls
/// `import_invoices` each time. Returns its records after another payment of A.
async fn repeat_skipped_payment(first_sequences: &[u64], import_invoices: impl Fn(&Path)) -> Vec<PaymentRecord> {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let path = directory.path().join("till.db");
    chain.execute_transfers(["A", "B"].map(|reference| build_transfer(1, reference)));
    wait_until(|| get_unix_time_ms() > chain.lock().get_finalized_time_ms()).await;
    let mut database = None;
    for &first_sequence in first_sequences {
        drop(database);
        let setup = ConsumerSetup { first_sequence: Some(first_sequence), ..build_setup(&chain) };
        database = Some(ConsumerDatabase::open_or_create::<Terminal>(&path, &setup).unwrap());
        import_invoices(&path);
    }
    let gateway = MockGateway::start(&chain, Fault::None);
    let config = SubscriptionConfig { max_staleness: TEST_TIMEOUT, ..Default::default() };
    let mut terminal = Consumer::new(database.unwrap(), Terminal::default(), create_pool([&gateway]), config).unwrap();
    chain.execute_transfers([build_transfer(1, "A")]);
    wait_for_records(&mut terminal).await
}

async fn wait_for_records(terminal: &mut Consumer<Terminal>) -> Vec<PaymentRecord> {
    loop {
        let (_, records) = limit_time(terminal.process_event()).await.unwrap();
        if !records.is_empty() {
            return records;
        }
    }
}

#[tokio::test]
async fn corrected_first_sequence_hides_no_skipped_payment_from_a_list() {
    for first_sequences in [&[4, 3][..], &[9, 3], &[5, 4, 3], &[4, 5, 3]] {
        let import_invoices = |path: &Path| Terminal::add_invoices(path, &[build_invoice("A", 1)]).unwrap();
        let records = repeat_skipped_payment(first_sequences, import_invoices).await;
        assert_eq!(list_outcomes(&records), [(3, "invoice_already_paid")]);
    }
}
