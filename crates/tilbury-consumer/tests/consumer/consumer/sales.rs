//! Which payments release goods, and how the others are settled.

use std::path::{Path, PathBuf};
use std::time::Duration;

use tempfile::TempDir;
use tilbury_client::{PaymentRequest, get_unix_time_ms};
use tilbury_consumer::{
    Checkout, Consumer, InvoiceError, InvoiceStatus, Settlement, StorageError, Terminal, prune_payment_records,
};
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway};
use tilbury_types::{Amount, Reference, Transfer};

use super::{build_invoice, build_setup, create_consumer, list_outcomes, open_database, process_until_audit};

struct Shop {
    chain: MockChain,
    gateway: MockGateway,
    path: PathBuf,
    _directory: TempDir,
}

impl Shop {
    fn create() -> Self {
        let chain = MockChain::start();
        let directory = tempfile::tempdir().unwrap();
        let gateway = MockGateway::start(&chain, Fault::None);
        Self { chain, gateway, path: directory.path().join("till.db"), _directory: directory }
    }

    fn start_terminal(&self, path: &Path) -> Consumer<Terminal> {
        create_consumer(open_database::<Terminal>(path, &build_setup(&self.chain)), &self.gateway)
    }

    fn open_checkout(&self) -> Checkout {
        Checkout::open(&self.path).unwrap()
    }

    fn open_sale(&self, name: &str) -> PaymentRequest {
        self.open_checkout().open_invoice(&build_invoice(name, 5), None).unwrap()
    }

    fn pay_request(&self, request: &PaymentRequest, amount: u64) {
        let reference = Reference::Invoice(request.reference.clone());
        self.chain.execute_transfers([Transfer { reference, ..build_transfer(amount, "") }]);
    }

    /// Copies the database to `name`, and returns that path.
    fn copy_database(&self, name: &str) -> PathBuf {
        let copy_path = self.path.with_file_name(name);
        // Closing a descriptor of the file would release the locks of this process, but no transaction is open.
        std::fs::copy(&self.path, &copy_path).unwrap();
        copy_path
    }
}

/// Runs `terminal` until it has processed `count` more payments, and returns their outcomes.
async fn receive_outcomes(terminal: &mut Consumer<Terminal>, count: usize) -> Vec<String> {
    let mut outcomes = Vec::new();
    while outcomes.len() < count {
        let records = tilbury_test_support::limit_time(terminal.process_event()).await.unwrap().1;
        outcomes.extend(list_outcomes(&records).into_iter().map(|(_, outcome)| outcome.to_owned()));
    }
    outcomes
}

#[track_caller]
fn get_invoice_error<T: std::fmt::Debug>(result: Result<T, StorageError>) -> InvoiceError {
    match result {
        Err(StorageError::Invoice(error)) => error,
        result => panic!("{result:?}"),
    }
}

/// The snapshot is taken at the last moment before the commit, and the clone runs at the same time as the original.
#[tokio::test]
async fn only_the_run_that_has_seen_the_opening_releases_a_sale() {
    let shop = Shop::create();
    let mut terminal = shop.start_terminal(&shop.path);
    let request = shop.open_sale("A");
    shop.pay_request(&request, 5);
    let [clone_path, snapshot_path] = ["clone.db", "snapshot.db"].map(|name| shop.copy_database(name));
    assert_eq!(receive_outcomes(&mut shop.start_terminal(&clone_path), 1).await, ["recorded"]);
    assert_eq!(receive_outcomes(&mut terminal, 1).await, ["fulfilled"]);
    assert!(shop.open_checkout().confirm_release(&request.reference).unwrap());

    // This copy has the sale as released.
    let later_path = shop.copy_database("later.db");
    assert!(!Checkout::open(&later_path).unwrap().confirm_release(&request.reference).unwrap());
    drop(terminal);
    std::fs::copy(snapshot_path, &shop.path).unwrap();
    let mut terminal = shop.start_terminal(&shop.path);
    assert_eq!(receive_outcomes(&mut terminal, 1).await, ["recorded"]);
    assert!(!shop.open_checkout().confirm_release(&request.reference).unwrap());
}

#[tokio::test]
async fn clone_that_cancels_an_invoice_without_a_gateway_releases_nothing() {
    let shop = Shop::create();
    let mut terminal = shop.start_terminal(&shop.path);
    let [cancelled, paid] = ["A", "B"].map(|name| shop.open_sale(name));
    let clone_path = shop.copy_database("clone.db");
    let mut clone = shop.start_terminal(&clone_path);
    Checkout::open(&clone_path).unwrap().cancel_invoice(&cancelled.reference).unwrap();
    shop.pay_request(&paid, 5);
    assert_eq!(receive_outcomes(&mut terminal, 1).await, ["fulfilled"]);
    assert_eq!(receive_outcomes(&mut clone, 1).await, ["recorded"]);
}

#[tokio::test]
async fn sale_that_is_cancelled_after_a_rollback_does_not_show_its_released_payment_as_refundable() {
    let shop = Shop::create();
    let mut terminal = shop.start_terminal(&shop.path);
    let [released, cancelled] = ["A", "B"].map(|name| shop.open_sale(name));
    shop.open_checkout().cancel_invoice(&cancelled.reference).unwrap();
    let snapshot_path = shop.copy_database("snapshot.db");
    shop.pay_request(&released, 5);
    shop.pay_request(&cancelled, 5);
    assert_eq!(receive_outcomes(&mut terminal, 2).await, ["fulfilled", "invoice_cancelled"]);
    drop(terminal);

    std::fs::copy(snapshot_path, &shop.path).unwrap();
    shop.open_checkout().cancel_invoice(&released.reference).unwrap();
    // No run releases goods for another amount.
    shop.pay_request(&released, 6);
    let outcomes = receive_outcomes(&mut shop.start_terminal(&shop.path), 3).await;
    assert_eq!(outcomes, ["invoice_possibly_paid", "invoice_possibly_paid", "invoice_cancelled"]);
}

#[tokio::test]
async fn checkout_that_has_opened_a_sale_releases_it_after_a_restart_of_the_terminal() {
    let shop = Shop::create();
    drop(shop.start_terminal(&shop.path));
    let opener = shop.open_checkout();
    let request = opener.open_invoice(&build_invoice("A", 5), None).unwrap();
    // Repeating the invoice gives no permission.
    let other_checkout = shop.open_checkout();
    assert_eq!(other_checkout.open_invoice(&build_invoice("A", 5), None).unwrap(), request);
    shop.pay_request(&request, 5);
    assert_eq!(receive_outcomes(&mut shop.start_terminal(&shop.path), 1).await, ["recorded"]);
    assert!(!other_checkout.confirm_release(&request.reference).unwrap());
    assert!(opener.confirm_release(&request.reference).unwrap());
    assert_eq!(opener.list_unsettled_payments().unwrap(), []);
}

#[tokio::test]
async fn sale_whose_release_has_reached_nobody_can_be_settled() {
    let shop = Shop::create();
    let mut terminal = shop.start_terminal(&shop.path);
    let request = shop.open_sale("A");
    shop.pay_request(&request, 5);
    assert_eq!(receive_outcomes(&mut terminal, 1).await, ["fulfilled"]);
    drop(terminal);

    let checkout = shop.open_checkout();
    assert_eq!(checkout.list_unsettled_payments().unwrap(), []);
    assert!(!checkout.confirm_release(&request.reference).unwrap());
    assert_eq!(checkout.list_unsettled_payments().unwrap().len(), 1);
    checkout.mark_delivered(1).unwrap();
    assert!(!checkout.confirm_release(&request.reference).unwrap());
    assert_eq!(checkout.list_unsettled_payments().unwrap(), []);
}

#[tokio::test]
async fn payment_of_an_earlier_sale_with_the_same_name_is_parked_and_cannot_be_accepted() {
    let shop = Shop::create();
    drop(shop.start_terminal(&shop.path));
    let backup_path = shop.copy_database("backup.db");
    shop.pay_request(&shop.open_sale("A"), 5);
    std::fs::copy(backup_path, &shop.path).unwrap();
    let mut terminal = shop.start_terminal(&shop.path);
    let request = shop.open_sale("A");
    shop.chain.execute_transfers([build_transfer(5, "A")]);
    assert_eq!(receive_outcomes(&mut terminal, 2).await, ["unknown_sale", "missing_nonce"]);
    let checkout = shop.open_checkout();
    assert_eq!(get_invoice_error(checkout.accept_payments(&request.reference, &[1])), InvoiceError::UnknownSale(1));
    // A backup can lack an earlier acceptance of a payment without a nonce.
    let status = checkout.accept_payments(&request.reference, &[]).unwrap().status;
    assert_eq!(status, InvoiceStatus::Recorded { sequence: 2, settlement: Settlement::Pending });
}

#[tokio::test]
async fn accepted_overpayment_of_a_sale_of_this_run_is_released() {
    let shop = Shop::create();
    let mut terminal = shop.start_terminal(&shop.path);
    let request = shop.open_sale("A");
    shop.pay_request(&request, 6);
    assert_eq!(receive_outcomes(&mut terminal, 1).await, ["wrong_amount"]);
    let state = shop.open_checkout().accept_payments(&request.reference, &[]).unwrap();
    assert_eq!(state.status, InvoiceStatus::Paid { sequence: 1 });
}

#[tokio::test]
async fn recorded_sale_is_listed_and_kept_until_it_is_either_delivered_or_refunded() {
    let shop = Shop::create();
    drop(shop.start_terminal(&shop.path));
    let requests = ["A", "B"].map(|name| shop.open_sale(name));
    requests.iter().for_each(|request| shop.pay_request(request, 5));
    shop.chain.execute_transfers([build_transfer(5, "C~0123456789abc"), build_transfer(5, "D")]);
    let mut terminal = shop.start_terminal(&shop.path);
    assert_eq!(receive_outcomes(&mut terminal, 4).await, ["recorded", "recorded", "unknown_sale", "unknown_invoice"]);
    let checkout = shop.open_checkout();
    let list_sequences =
        || Vec::from_iter(checkout.list_unsettled_payments().unwrap().iter().map(|it| it.payment.sequence));
    assert_eq!(list_sequences(), [1, 2, 3]);
    assert_eq!(prune_payment_records::<Terminal>(&shop.path, 1 << 60).unwrap(), 0);

    let build_error = |sequence, status| InvoiceError::Settled { sequence, status };
    for sequence in [1, 1, 3, 3] {
        checkout.mark_delivered(sequence).unwrap();
        assert_eq!(get_invoice_error(checkout.begin_refund(sequence)), build_error(sequence, "delivered"));
    }
    assert_eq!(get_invoice_error(checkout.mark_delivered(4)), build_error(4, "parked"));
    assert_eq!(checkout.begin_refund(2).unwrap()[0].transfer.amount, Amount(5));
    assert_eq!(get_invoice_error(checkout.mark_delivered(2)), build_error(2, "refunding"));
    assert_eq!(list_sequences(), [2]);
    checkout.finish_refund(2).unwrap();
    assert_eq!(
        requests.map(|it| checkout.read_invoice(&it.reference).unwrap().status.get_name()),
        ["delivered", "refunded"]
    );
    assert_eq!(list_sequences(), [0; 0]);
    assert_eq!(prune_payment_records::<Terminal>(&shop.path, 1 << 60).unwrap(), 3);
    drop(terminal);
    process_until_audit(&mut shop.start_terminal(&shop.path)).await.unwrap();
}

#[tokio::test]
async fn every_request_expires_within_15_days_and_fits_a_reference() {
    let shop = Shop::create();
    drop(shop.start_terminal(&shop.path));
    let checkout = shop.open_checkout();
    let start_ms = get_unix_time_ms();
    let sale = checkout.open_invoice(&build_invoice(&"A".repeat(50), 5), None).unwrap();
    let typed_invoice = checkout.open_invoice_without_nonce(&build_invoice(&"B".repeat(64), 5), None).unwrap();
    for (request, validity_ms) in [(sale, 15 * 60_000), (typed_invoice, 14 * 86_400_000)] {
        assert!((start_ms..get_unix_time_ms() + 1000).contains(&(request.expiry_ms.unwrap() - validity_ms)));
        assert_eq!(request.reference.as_slice().len(), 64);
    }
    let open_sale = |name: &str, validity| get_invoice_error(checkout.open_invoice(&build_invoice(name, 5), validity));
    assert_eq!(open_sale(&"C".repeat(51), None), InvoiceError::ReferenceTooLong { length: 51, max_length: 50 });
    assert_eq!(open_sale("C", Some(Duration::from_secs(15 * 86_400))), InvoiceError::ValidityTooLong(14 * 86_400));
    assert_eq!(open_sale("C~0123456789abc", None), InvoiceError::ReservedReference("C~0123456789abc".into()));
}
