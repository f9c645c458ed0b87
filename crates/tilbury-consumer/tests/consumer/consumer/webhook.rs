//! Which records a webhook delivers.

use std::cell::RefCell;
use std::path::Path;
use std::sync::mpsc;

use tilbury_client::SubscriptionConfig;
use tilbury_consumer::{
    Checkout, Consumer, ConsumerDatabase, ConsumerSetup, PaymentRecord, Terminal, Webhook, prune_payment_records,
};

use super::{build_invoice, build_setup, open_consumer, process_until_audit};
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};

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

/// An endpoint that records the ID of each request.
struct IdReceiver {
    url: String,
    ids: mpsc::Receiver<u64>,
}

impl IdReceiver {
    async fn start_server() -> Self {
        let (listener, (sender, ids)) = (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), mpsc::channel());
        let url = format!("http://{}", listener.local_addr().unwrap());
        let record_id = async move |headers: axum::http::HeaderMap| {
            sender.send(headers["webhook-id"].to_str().unwrap().parse().unwrap()).unwrap();
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(record_id)).into_future());
        Self { url, ids }
    }

    /// Runs the till `directory/till.db` for one new payment, and returns the IDs that it delivers without a stored
    /// position. The parent of `directory` has the machine's second markers.
    async fn deliver_payment(&self, directory: &Path, chain: &MockChain, secret_digit: &str) -> Vec<u64> {
        process_payment(directory, chain, Some((&self.url, &secret_digit.repeat(32)))).await;
        self.ids.try_iter().collect()
    }
}

async fn process_payment(directory: &Path, chain: &MockChain, url_and_secret: Option<(&str, &str)>) {
    std::fs::create_dir_all(directory).unwrap();
    delete_files(directory, "webhook");
    let (path, gateway) = (directory.join("till.db"), MockGateway::start(chain, Fault::None));
    let setup = ConsumerSetup { first_sequence: (!path.exists()).then_some(1), ..build_setup(chain) };
    let database = ConsumerDatabase::open_with_marker_directory::<Terminal>(&path, &setup, directory.parent());
    let webhook = url_and_secret.map(|(url, secret)| Webhook::open(&path, url, secret).unwrap());
    if webhook.is_none() {
        Webhook::record_disabled_start(&path).unwrap();
    }
    let config = SubscriptionConfig { max_staleness: tilbury_test_support::TEST_TIMEOUT, ..Default::default() };
    let mut terminal = Consumer::new(database.unwrap(), Terminal::default(), create_pool([&gateway]), config).unwrap();
    chain.execute_transfers([build_transfer(6, "A")]);
    process_until_audit(&mut terminal).await.unwrap();
    if let Some(mut webhook) = webhook {
        webhook.deliver_records::<Terminal>(|_| String::new(), drop).await.unwrap();
    }
}

fn delete_files(directory: &Path, extension: &str) {
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == extension)).try_for_each(std::fs::remove_file).unwrap();
}

const ID_OFFSET: u64 = 1_000_000_000_000;

#[tokio::test]
async fn receiver_of_another_chain_gets_new_ids_which_never_change() {
    let (machine, receiver) = (tempfile::tempdir().unwrap(), IdReceiver::start_server().await);
    let [old, new, third, fourth] = ["a", "b", "c", "d"].map(|name| (machine.path().join(name), MockChain::start()));
    assert_eq!(receiver.deliver_payment(&old.0, &old.1, "A").await, [1]);
    assert_eq!(receiver.deliver_payment(&new.0, &new.1, "B").await, [ID_OFFSET + 1]);
    assert_eq!(receiver.deliver_payment(&old.0, &old.1, "A").await, [1, 2]);

    // Either copy of the offset suffices, also with another URL and secret.
    let moved_receiver = IdReceiver::start_server().await;
    for (directory, payment_count) in [(machine.path(), 2), (&new.0, 3)] {
        delete_files(directory, "webhook-ids");
        let expected_ids = Vec::from_iter(ID_OFFSET + 1..=ID_OFFSET + payment_count);
        assert_eq!(moved_receiver.deliver_payment(&new.0, &new.1, "C").await, expected_ids);
    }
    assert_eq!(IdReceiver::start_server().await.deliver_payment(&third.0, &third.1, "B").await, [2 * ID_OFFSET + 1]);
    assert_eq!(IdReceiver::start_server().await.deliver_payment(&fourth.0, &fourth.1, "D").await, [1]);
}

#[tokio::test]
async fn runs_without_the_webhook_do_not_decide_its_ids() {
    let (machine, receiver) = (tempfile::tempdir().unwrap(), IdReceiver::start_server().await);
    let [old, new] = ["a", "b"].map(|name| (machine.path().join(name), MockChain::start()));
    receiver.deliver_payment(&old.0, &old.1, "A").await;
    for payment_count in [2, 4] {
        process_payment(&new.0, &new.1, None).await;
        let expected_ids = Vec::from_iter(ID_OFFSET + 1..=ID_OFFSET + payment_count);
        assert_eq!(receiver.deliver_payment(&new.0, &new.1, "A").await, expected_ids);
    }
}

#[tokio::test]
async fn payment_from_before_the_upgrade_keeps_its_id() {
    let (machine, receiver) = (tempfile::tempdir().unwrap(), IdReceiver::start_server().await);
    let [upgraded, other] = ["a", "b"].map(|name| (machine.path().join(name), MockChain::start()));
    assert_eq!(receiver.deliver_payment(&upgraded.0, &upgraded.1, "A").await, [1]);
    // Version 0.2.0 stored no offset.
    [machine.path(), &upgraded.0].into_iter().for_each(|directory| delete_files(directory, "webhook-ids"));
    receiver.deliver_payment(&other.0, &other.1, "A").await;
    Webhook::record_disabled_start(&upgraded.0.join("till.db")).unwrap();
    assert_eq!(receiver.deliver_payment(&upgraded.0, &upgraded.1, "A").await, [1, 2]);
}

#[tokio::test]
#[should_panic(expected = "known issue: a new payment has the ID of an old one")]
async fn known_issue_new_chain_repeats_ids_without_the_webhook_ids_file() {
    let (machines, receiver) = (tempfile::tempdir().unwrap(), IdReceiver::start_server().await);
    let old_ids = receiver.deliver_payment(&machines.path().join("old/till"), &MockChain::start(), "A").await;
    let new_ids = receiver.deliver_payment(&machines.path().join("new/till"), &MockChain::start(), "A").await;
    assert_eq!(old_ids, [1]);
    assert_ne!(new_ids, old_ids, "known issue: a new payment has the ID of an old one");
}

#[tokio::test]
#[should_panic(expected = "known issue: a delivered payment gets another ID")]
async fn known_issue_listing_before_the_upgrade_changes_webhook_ids() {
    let (machine, receiver) = (tempfile::tempdir().unwrap(), IdReceiver::start_server().await);
    let [upgraded, other] = ["a", "b"].map(|name| (machine.path().join(name), MockChain::start()));
    assert_eq!(receiver.deliver_payment(&upgraded.0, &upgraded.1, "A").await, [1]);
    // Version 0.2.0 stored neither an offset nor a second marker.
    delete_files(&upgraded.0, "webhook-ids");
    let paths = std::fs::read_dir(machine.path()).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.is_file()).try_for_each(std::fs::remove_file).unwrap();
    receiver.deliver_payment(&other.0, &other.1, "A").await;
    let listing_path = machine.path().join("listing.db");
    let setup = ConsumerSetup { first_sequence: Some(1), ..build_setup(&upgraded.1) };
    ConsumerDatabase::open_with_marker_directory::<Terminal>(&listing_path, &setup, Some(machine.path())).unwrap();
    Webhook::record_disabled_start(&listing_path).unwrap();
    let ids = receiver.deliver_payment(&upgraded.0, &upgraded.1, "A").await;
    assert_eq!(ids, [1, 2], "known issue: a delivered payment gets another ID");
}
