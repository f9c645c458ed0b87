mod abandoned_forks;
mod acceptance;
mod assignments;
mod forks;
mod hold_notices;
mod lagging_gateways;
mod links;
mod migrations;
mod recovery;
mod restores;
mod sales;
mod sinks;
mod upgrades;
mod webhook;

use std::path::{Path, PathBuf};

use tilbury_client::{ClientError, EventKind, GatewayPool, StateStore, SubscriptionConfig, get_unix_time_ms};
use tilbury_consumer::rusqlite::{self, Connection};
use tilbury_consumer::{
    Bridge, Checkout, Consumer, ConsumerDatabase, ConsumerError, ConsumerSetup, Invoice, InvoiceStatus, Outcome,
    PartnerBalance, Payment, PaymentFilter, PaymentHandler, PaymentRecord, StorageError, Terminal, open_state_store,
    read_payment_records,
};
use tilbury_light::{Settings, VerifyError};
use tilbury_types::fixtures::derive_authority_key;
use tilbury_types::{Amount, AssetId, Lane, Reference, ShortBytes, Transfer};

use tilbury_test_support::limit_time;
use tilbury_test_support::mock_chain::{MockChain, build_transfer, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};

fn build_setup(chain: &MockChain) -> ConsumerSetup {
    let settings = Settings { operator_key: Some(derive_authority_key().get_address()), ..Default::default() };
    let light_client = chain.create_client().with_settings(settings);
    ConsumerSetup { light_client, address: get_address(1), lane: Lane(0), first_sequence: Some(1) }
}

/// Opens the database at `path`. A new bridge has the lane from the genesis on, so its payments are numbered from 1.
fn open_database<H: PaymentHandler>(path: &Path, setup: &ConsumerSetup) -> ConsumerDatabase {
    let is_new = !path.exists();
    let database = ConsumerDatabase::open_or_create::<H>(path, setup).unwrap();
    if is_new && H::NEEDS_ASSIGNMENT {
        database.assume_genesis_assignment().unwrap();
    }
    database
}

/// Returns a consumer of `database` that accepts blocks of any age from `gateway`.
fn create_consumer<H: PaymentHandler + Default>(database: ConsumerDatabase, gateway: &MockGateway) -> Consumer<H> {
    let config = SubscriptionConfig { max_staleness: tilbury_test_support::TEST_TIMEOUT, ..Default::default() };
    Consumer::new(database, H::default(), create_pool([gateway]), config).unwrap()
}

fn copy_fixture(name: &str, directory: &Path) -> PathBuf {
    let path = directory.join(Path::new(name).file_name().unwrap());
    std::fs::copy(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name), &path).unwrap();
    path
}

pub(crate) fn open_consumer<H: PaymentHandler>(
    path: &Path,
    chain: &MockChain,
    pool: GatewayPool,
    handler: H,
) -> Consumer<H> {
    open_with_min_gateways(path, chain, pool, handler, None)
}

/// Without a `min_gateway_count`, a payment needs a majority, as that of a default bridge does.
fn open_with_min_gateways<H: PaymentHandler>(
    path: &Path,
    chain: &MockChain,
    pool: GatewayPool,
    handler: H,
    min_gateway_count: Option<usize>,
) -> Consumer<H> {
    let database = open_database::<H>(path, &build_setup(chain));
    let config = SubscriptionConfig {
        is_cross_checked: true,
        min_gateway_count,
        max_staleness: tilbury_test_support::TEST_TIMEOUT,
        ..Default::default()
    };
    Consumer::new(database, handler, pool, config).unwrap()
}

pub(crate) async fn process_until_audit<H: PaymentHandler>(
    consumer: &mut Consumer<H>,
) -> Result<Vec<PaymentRecord>, ConsumerError> {
    let mut all_records = Vec::new();
    limit_time(async {
        loop {
            let (event, records) = consumer.process_event().await?;
            all_records.extend(records);
            if matches!(event.kind, EventKind::Audited(_)) {
                return Ok(all_records);
            }
        }
    })
    .await
}

pub(crate) fn list_outcomes(records: &[PaymentRecord]) -> Vec<(u64, &str)> {
    let outcomes = records.iter().map(|record| match &record.outcome {
        Outcome::Fulfilled => (record.payment.sequence, "fulfilled"),
        Outcome::Recorded => (record.payment.sequence, "recorded"),
        Outcome::Parked(reason) => (record.payment.sequence, reason.as_str()),
    });
    outcomes.collect()
}

pub(crate) fn build_invoice(reference: &str, amount: u64) -> Invoice {
    Invoice { reference: ShortBytes::new(reference.as_bytes()).unwrap(), asset: AssetId(0), amount: Amount(amount) }
}

pub(crate) fn build_payout(amount: u64, partner_address: &[u8]) -> Transfer {
    Transfer {
        reference: Reference::PartnerAddress(ShortBytes::new(partner_address).unwrap()),
        ..build_transfer(amount, "")
    }
}

#[tokio::test(start_paused = true)]
async fn terminal_records_each_imported_invoice_once_across_restarts() {
    let (chain, directory) = (MockChain::start(), tempfile::tempdir().unwrap());
    let (gateway, path) = (MockGateway::start(&chain, Fault::None), directory.path().join("till.db"));
    let mut terminal = open_consumer(&path, &chain, create_pool([&gateway]), Terminal::default());
    Terminal::add_invoices(&path, &[build_invoice("A", 100), build_invoice("B", 200)]).unwrap();
    chain.execute_transfers([
        build_transfer(99, "A"),
        build_transfer(101, "A"),
        Transfer { asset: AssetId(1), ..build_transfer(100, "A") },
        build_transfer(100, "a"),
        build_payout(100, b"A"),
        build_transfer(100, "A"),
    ]);
    let mut records = process_until_audit(&mut terminal).await.unwrap();
    drop(terminal);

    chain.execute_transfers([build_transfer(100, "A"), build_transfer(200, "B")]);
    let mut terminal = open_consumer(&path, &chain, create_pool([&gateway]), Terminal::default());
    Terminal::add_invoices(&path, &[build_invoice("A", 100)]).unwrap();
    records.extend(process_until_audit(&mut terminal).await.unwrap());
    let expected_outcomes = [
        (1, "wrong_amount"),
        (2, "wrong_amount"),
        (3, "wrong_asset"),
        (4, "unknown_invoice"),
        (5, "no_invoice_reference"),
        (6, "recorded"),
        (7, "invoice_already_paid"),
        (8, "recorded"),
    ];
    assert_eq!(list_outcomes(&records), expected_outcomes);
    assert_eq!(read_payment_records::<Terminal>(&path, 1, u32::MAX).unwrap(), records);
    let error = Terminal::add_invoices(&path, &[build_invoice("A", 1)]).unwrap_err();
    assert_eq!(error.to_string(), "invoice \"A\" already exists with another asset or amount");
}

#[tokio::test(start_paused = true)]
async fn bridge_parks_unpayable_items_and_continues() {
    let (chain, directory) = (MockChain::start(), tempfile::tempdir().unwrap());
    let (gateway, path) = (MockGateway::start(&chain, Fault::None), directory.path().join("partner.db"));
    let sql_text = "x'); DROP TABLE payments; --";
    chain.execute_transfers([
        build_payout(5, b"DE-1"),
        build_transfer(6, "DE-1"),
        build_payout(7, b""),
        build_payout(8, b"\xff"),
        build_payout(9, sql_text.as_bytes()),
        build_payout(10, b"DE-1"),
    ]);
    let records =
        process_until_audit(&mut open_consumer(&path, &chain, create_pool([&gateway]), Bridge)).await.unwrap();
    let invalid = "invalid_partner_address";
    let expected_outcomes = ["fulfilled", "no_partner_address", invalid, invalid, "fulfilled", "fulfilled"];
    assert_eq!(list_outcomes(&records), (1..).zip(expected_outcomes).collect::<Vec<_>>());
    let expected_balances = [("DE-1", 15), (sql_text, 9)].map(|(address, amount)| PartnerBalance {
        partner_address: address.into(),
        asset: AssetId(0),
        amount: Amount(amount),
    });
    assert_eq!(Bridge::read_balances(&path).unwrap(), expected_balances);
}

/// A bridge whose database fails after it has credited sequence number 2.
struct FailingBridge;

impl PaymentHandler for FailingBridge {
    const ROLE: &str = Bridge::ROLE;
    const SCHEMA: &str = Bridge::SCHEMA;
    const NEEDS_ASSIGNMENT: bool = Bridge::NEEDS_ASSIGNMENT;

    fn handle_payment(&self, database: &Connection, payment: &Payment) -> rusqlite::Result<Outcome> {
        let outcome = Bridge.handle_payment(database, payment)?;
        if payment.sequence == 2 { Err(rusqlite::Error::InvalidQuery) } else { Ok(outcome) }
    }
}

#[tokio::test(start_paused = true)]
async fn failed_commit_stores_nothing_and_skips_nothing() {
    let (chain, directory) = (MockChain::start(), tempfile::tempdir().unwrap());
    let (gateway, path) = (MockGateway::start(&chain, Fault::None), directory.path().join("partner.db"));
    chain.execute_transfers([build_payout(1, b"A"), build_payout(2, b"A")]);
    chain.execute_transfers([build_payout(4, b"A")]);
    let mut bridge = open_consumer(&path, &chain, create_pool([&gateway]), FailingBridge);
    assert!(matches!(process_until_audit(&mut bridge).await, Err(ConsumerError::Storage(StorageError::Database(_)))));
    assert!(matches!(process_until_audit(&mut bridge).await, Err(ConsumerError::Storage(StorageError::Corrupt(_)))));
    assert_eq!(Bridge::read_balances(&path).unwrap(), []);
    drop(bridge);
    process_until_audit(&mut open_consumer(&path, &chain, create_pool([&gateway]), Bridge)).await.unwrap();
    assert_eq!(Bridge::read_balances(&path).unwrap()[0].amount, Amount(7));
}

#[tokio::test(start_paused = true)]
async fn frozen_bridge_pays_nothing_until_a_checkpoint_is_imported() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let (fork, path) = (chain.create_fork(), directory.path().join("partner.db"));
    chain.execute_transfers([build_payout(1, b"A")]);
    fork.execute_transfers([build_payout(1000, b"B")]);
    let gateways = [&chain, &fork].map(|chain| MockGateway::start(chain, Fault::None));
    let open_bridge = || open_consumer(&path, &chain, create_pool(&gateways[..1]), Bridge);
    assert_eq!(list_outcomes(&process_until_audit(&mut open_bridge()).await.unwrap()), [(1, "fulfilled")]);
    let mut bridge = open_consumer(&path, &chain, create_pool(&gateways), Bridge);
    assert!(matches!(
        process_until_audit(&mut bridge).await,
        Err(ConsumerError::Client(ClientError::Unusable(VerifyError::Frozen)))
    ));
    drop(bridge);

    chain.execute_transfers([build_payout(2, b"A")]);
    assert!(matches!(
        process_until_audit(&mut open_bridge()).await,
        Err(ConsumerError::Client(ClientError::Unusable(VerifyError::Frozen)))
    ));

    let mut operator =
        tilbury_client::QueryClient::new(create_pool(&gateways[..1]), chain.create_client(), Default::default());
    operator.catch_up().await.unwrap();
    let checkpoint =
        operator.get_light_client().export_checkpoint(&derive_authority_key(), get_unix_time_ms()).unwrap();
    let store = open_state_store(&path).unwrap();
    let mut light_client = store.load_light_client().unwrap();
    assert_eq!(light_client.get_conflict().unwrap().to_evidence().len(), 1);
    light_client.import_checkpoint(&checkpoint, get_unix_time_ms()).unwrap();
    store.save_light_client(&light_client).unwrap();
    drop(store);
    assert_eq!(list_outcomes(&process_until_audit(&mut open_bridge()).await.unwrap()), [(2, "fulfilled")]);
}

#[test]
fn database_belongs_to_one_process_role_account_and_lane() {
    let (setup, directory) = (build_setup(&MockChain::new()), tempfile::tempdir().unwrap());
    let path = directory.path().join("till.db");
    let database = ConsumerDatabase::open_or_create::<Terminal>(&path, &setup).unwrap();
    assert!(matches!(ConsumerDatabase::open_or_create::<Terminal>(&path, &setup), Err(StorageError::Locked(_))));
    drop(database);
    let get_message = |result: Result<ConsumerDatabase, StorageError>| result.err().unwrap().to_string();
    assert_eq!(
        get_message(ConsumerDatabase::open_or_create::<Bridge>(&path, &setup)),
        "stored role is terminal, expected bridge"
    );
    let other_lane = ConsumerSetup { lane: Lane(3), ..setup.clone() };
    assert_eq!(
        get_message(ConsumerDatabase::open_or_create::<Terminal>(&path, &other_lane)),
        "stored lane is 0, expected 3"
    );
    Connection::open(&path).unwrap().pragma_update(None, "user_version", 99).unwrap();
    assert_eq!(
        get_message(ConsumerDatabase::open_or_create::<Terminal>(&path, &setup)),
        "stored format version is 99, expected 1 to 6"
    );
}

#[test]
fn replaced_operator_key_is_not_pinned_again() {
    let (setup, directory) = (build_setup(&MockChain::new()), tempfile::tempdir().unwrap());
    let (path, first_key) = (directory.path().join("till.db"), derive_authority_key().get_address());
    let database = ConsumerDatabase::open_or_create::<Terminal>(&path, &setup).unwrap();
    let keys = [first_key, get_address(2), get_address(2), first_key];
    assert_eq!(keys.map(|key| database.pin_operator_key(key).unwrap()), [true, true, true, false]);
    drop(database);

    // As `light import-checkpoint --operator` does.
    let settings = Settings { operator_key: Some(get_address(3)), ..Default::default() };
    let setup = ConsumerSetup { light_client: setup.light_client.with_settings(settings), ..setup };
    open_state_store(&path).unwrap().save_light_client(&setup.light_client).unwrap();
    let database = ConsumerDatabase::open_or_create::<Terminal>(&path, &setup).unwrap();
    assert!(!database.pin_operator_key(get_address(2)).unwrap());
    assert_eq!(*database.load_light_client().unwrap().get_settings(), settings);
}

/// Every later version must open this terminal, which format version 1 wrote. Never regenerate the file.
#[test]
fn opens_the_terminal_state_of_format_version_1() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("till.db");
    std::fs::write(&path, include_bytes!("../fixtures/terminal-v1.db")).unwrap();
    let light_client = open_state_store(&path).unwrap().load_light_client().unwrap();
    assert_eq!((light_client.get_finalized_height().0, light_client.get_known_term().0), (207, 10));
    assert_eq!(light_client.get_settings().operator_key, Some(derive_authority_key().get_address()));

    let records = read_payment_records::<Terminal>(&path, 1, u32::MAX).unwrap();
    assert_eq!(list_outcomes(&records), [(1, "fulfilled"), (2, "wrong_amount")]);
    let transfers: Vec<_> = records.into_iter().map(|record| record.payment.transfer).collect();
    assert_eq!(transfers, [build_transfer(100, "A"), build_transfer(199, "B")]);
    tilbury_consumer::upgrade_database::<Terminal>(&path, None, None).unwrap();
    assert!(matches!(Terminal::add_invoices(&path, &[build_invoice("B", 199)]), Err(StorageError::InvoiceConflict(_))));

    let checkout = Checkout::open(&path).unwrap();
    let get_status = |reference| checkout.read_invoice(&build_invoice(reference, 0).reference).unwrap().status;
    assert_eq!(["A", "B"].map(get_status), [InvoiceStatus::Paid { sequence: 1 }, InvoiceStatus::Unknown]);
    // Only an invoice that is still open can be repeated.
    assert_eq!(checkout.open_invoice(&build_invoice("B", 200), None).unwrap().expiry_ms, None);
    let filter = PaymentFilter { first_sequence: 1, period_ms: Some(0..u64::MAX) };
    assert!(matches!(filter.compute_totals::<Terminal>(&path), Err(StorageError::UnlistedPeriod { .. })));

    let setup = ConsumerSetup { light_client, address: get_address(1), lane: Lane(0), first_sequence: Some(1) };
    let database = ConsumerDatabase::open_or_create::<Terminal>(&path, &setup).unwrap();
    assert_eq!(database.load_light_client().unwrap(), setup.light_client);
    let pool = GatewayPool::new(["http://127.0.0.1:0"]).unwrap();
    let terminal = Consumer::new(database, Terminal::default(), pool, SubscriptionConfig::default()).unwrap();
    assert_eq!(terminal.get_subscription().get_next_sequence(), 3);
}
