//! A till that continues after the payments of a lost database.

use std::path::Path;
use std::time::Duration;

use tilbury_client::{SubscriptionConfig, get_unix_time_ms};
use tilbury_consumer::{Checkout, Consumer, ConsumerDatabase, ConsumerSetup, PaymentRecord, Terminal};

use super::{build_invoice, build_setup, list_outcomes};
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::{TEST_TIMEOUT, limit_time, wait_until};

/// The lost database has released A, D and E, and parked a payment for B. Returns the records of its successor, whose gateways
/// have `faults`, after a payment for each of A to E. It lists A to D, and opens E as a new sale.
async fn pay_after_skipped_payments(faults: &[Fault]) -> Vec<PaymentRecord> {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let path = directory.path().join("till.db");
    for (amount, reference) in [(1, "A"), (2, "B"), (1, "D"), (1, "E")] {
        chain.execute_transfers([build_transfer(amount, reference)]);
    }
    wait_until(|| get_unix_time_ms() > chain.lock().get_finalized_time_ms()).await;
    let setup = ConsumerSetup { first_sequence: Some(5), ..build_setup(&chain) };
    let gateways: Vec<_> = faults.iter().map(|fault| MockGateway::start(&chain, *fault)).collect();
    let (config, mut records) = (SubscriptionConfig { max_staleness: TEST_TIMEOUT, ..Default::default() }, Vec::new());
    for references in [&["A", "B"][..], &["C", "D", "E"]] {
        let database = ConsumerDatabase::open_or_create::<Terminal>(&path, &setup).unwrap();
        Terminal::add_invoices(&path, &["A", "B", "C", "D"].map(|name| build_invoice(name, 1))).unwrap();
        Checkout::open(&path).unwrap().open_invoice(&build_invoice("E", 1), None).unwrap();
        let mut terminal = Consumer::new(database, Terminal::default(), create_pool(&gateways), config).unwrap();
        chain.execute_transfers(references.iter().map(|reference| build_transfer(1, reference)));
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
        let expected = [(5, reason), (6, "fulfilled"), (7, "fulfilled"), (8, reason), (9, "fulfilled")];
        assert_eq!(list_outcomes(&pay_after_skipped_payments(faults).await), expected);
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: an invoice that a pruned, skipped payment has paid releases its goods again")]
async fn known_issue_invoice_of_a_skipped_payment_is_released_once() {
    let records = pay_after_skipped_payments(&[Fault::PrunedBelow(2)]).await;
    let outcomes = list_outcomes(&records);
    assert_eq!(outcomes[1..], [(6, "fulfilled"), (7, "fulfilled"), (8, "invoice_already_paid"), (9, "fulfilled")]);
    assert_eq!(
        outcomes[0],
        (5, "invoice_already_paid"),
        "known issue: an invoice that a pruned, skipped payment has paid releases its goods again"
    );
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
    assert_eq!(list_outcomes(&pay_invoice("B").await), [(3, "fulfilled")]);
    gateways[1].set_fault(Fault::None);
    assert_eq!(list_outcomes(&pay_invoice("A").await), [(4, "invoice_already_paid")]);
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

#[tokio::test]
#[should_panic(expected = "known issue: a row of the second list is parked")]
async fn known_issue_upgraded_till_counts_its_second_list_as_the_first() {
    let import_invoices = |path: &Path| {
        Terminal::add_invoices(path, &[build_invoice("C", 1)]).unwrap();
        // The conversion gives this value to the rows of 0.2.0.
        rusqlite::Connection::open(path).unwrap().execute("UPDATE invoices SET first_sequence = 1", []).unwrap();
        Terminal::add_invoices(path, &[build_invoice("A", 1)]).unwrap();
    };
    let records = repeat_skipped_payment(&[3], import_invoices).await;
    assert_eq!(list_outcomes(&records), [(3, "fulfilled")], "known issue: a row of the second list is parked");
}
