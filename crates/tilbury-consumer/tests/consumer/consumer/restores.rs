//! Where a consumer starts and ends, with copied databases and with those of earlier releases.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use tilbury_client::{
    ClientError, GatewayPool, PositionError, QueryClient, QueryConfig, StorageError, SubscriptionConfig,
};
use tilbury_consumer::rusqlite::Connection;
use tilbury_consumer::{
    Bridge, Checkout, Consumer, ConsumerDatabase, ConsumerSetup, InvoiceStatus, PaymentFilter, PaymentHandler,
    Terminal, open_state_store, prune_payment_records, read_light_client, read_payment_records,
};
use tilbury_types::{Address, Amount, Lane};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::timeout;

use super::{build_invoice, build_payout, build_setup, list_outcomes, open_consumer, process_until_audit};
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::{TEST_TIMEOUT, limit_time};

/// Runs the consumer of `database` until it is current, and returns the payments that it has processed.
async fn run_consumer<H: PaymentHandler>(
    database: ConsumerDatabase,
    chain: &MockChain,
    handler: H,
) -> Result<Vec<u64>, ClientError> {
    let (gateway, config) = (
        MockGateway::start(chain, Fault::None),
        SubscriptionConfig { max_staleness: TEST_TIMEOUT, ..Default::default() },
    );
    let records = process_until_audit(&mut Consumer::new(database, handler, create_pool([&gateway]), config)?).await?;
    Ok(records.iter().map(|record| record.payment.sequence).collect())
}

fn open_database<H: PaymentHandler>(
    path: &Path,
    chain: &MockChain,
    first_sequence: Option<u64>,
) -> Result<ConsumerDatabase, StorageError> {
    ConsumerDatabase::open_or_create::<H>(path, &ConsumerSetup { first_sequence, ..build_setup(chain) })
}

pub(super) fn copy_fixture(name: &str, directory: &Path) -> PathBuf {
    let path = directory.join(Path::new(name).file_name().unwrap());
    fs::copy(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name), &path).unwrap();
    path
}

/// Returns a till in format 1 that has a current header and has processed two of three payments, with that header's source.
async fn create_format_1_till(chain: &MockChain, directory: &Path) -> (PathBuf, QueryClient, MockGateway) {
    fs::write(directory.join("terminal-v1.db.lock"), []).unwrap();
    let path = copy_fixture("terminal-v1.db", directory);
    chain.execute_transfers(["A", "B", "C"].map(|reference| build_transfer(1, reference)));
    let (gateway, config) =
        (MockGateway::start(chain, Fault::None), QueryConfig { max_staleness: TEST_TIMEOUT, ..Default::default() });
    let mut client = QueryClient::new(create_pool([&gateway]), chain.create_client(), config);
    client.catch_up().await.unwrap();
    let stored_client = client.get_light_client().clone();
    Connection::open(&path)
        .unwrap()
        .execute("UPDATE consumer SET light_client = ?", [stored_client.to_bytes()])
        .unwrap();
    tilbury_test_support::wait_until(|| {
        tilbury_client::get_unix_time_ms() > stored_client.get_finalized().get_timestamp_ms() + 25
    })
    .await;
    (path, client, gateway)
}

#[tokio::test]
async fn format_1_needs_a_first_sequence_in_its_own_file_and_in_a_copy() {
    for is_original in [true, false] {
        let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
        let (path, mut client, _gateway) = create_format_1_till(&chain, directory.path()).await;
        let copy_path = directory.path().join("copy.db");
        fs::copy(&path, &copy_path).unwrap();
        let path = if is_original { path } else { copy_path };
        tokio::time::sleep(Duration::from_millis(50)).await;
        chain.append_blocks(2);
        client.catch_up().await.unwrap();
        // As `light import-checkpoint` does for an old backup.
        open_state_store(&path).unwrap().save_light_client(client.get_light_client()).unwrap();
        let run_till = async |first| {
            run_consumer(open_database::<Terminal>(&path, &chain, first)?, &chain, Terminal::default()).await
        };
        assert_unconfirmed(run_till(None).await);
        assert_eq!(run_till(Some(3)).await.unwrap(), [3]);
    }
}

/// Version 0.2.0 wrote `terminal-v2`: it released A and delivered it to its webhook, then parked a payment and released B.
/// Never regenerate it.
#[test]
fn format_2_keeps_its_records_its_marker_and_its_webhook_position() {
    let directory = tempfile::tempdir().unwrap();
    let [path, ..] =
        ["", ".position", ".webhook"].map(|it| copy_fixture(&format!("terminal-v2/till.db{it}"), directory.path()));
    let address =
        Connection::open(&path).unwrap().query_row("SELECT address FROM consumer", [], |row| row.get(0).map(Address));
    let setup = ConsumerSetup {
        light_client: read_light_client(&path).unwrap(),
        address: address.unwrap(),
        lane: Lane(0),
        first_sequence: None,
    };
    let marker_path = path.with_added_extension("position");
    fs::set_permissions(&marker_path, fs::Permissions::from_mode(0o600)).unwrap();
    drop(ConsumerDatabase::open_or_create::<Terminal>(&path, &setup).unwrap());
    // The cashier can be another user.
    assert_eq!(marker_path.metadata().unwrap().permissions().mode() & 0o777, 0o644);
    let records = read_payment_records::<Terminal>(&path, 1, u32::MAX).unwrap();
    assert_eq!(list_outcomes(&records), [(1, "fulfilled"), (2, "unknown_invoice"), (3, "fulfilled")]);
    assert_eq!(prune_payment_records::<Terminal>(&path, 1 << 60).unwrap(), 1);

    // A backup with the same payments, from before an invoice ended, and whose search for refunds skipped receipts.
    copy_fixture("terminal-v2/till.db", directory.path());
    let update =
        "UPDATE invoices SET status = 'open', paid_by_sequence = NULL; UPDATE consumer SET next_outgoing_sequence = 9";
    Connection::open(&path).unwrap().execute_batch(update).unwrap();
    let error = ConsumerDatabase::open_or_create::<Terminal>(&path, &setup).err().unwrap();
    assert!(matches!(error, StorageError::Position(PositionError::Outdated { .. })), "{error}");
    let query = "SELECT next_outgoing_sequence FROM consumer";
    assert_eq!(Connection::open(&path).unwrap().query_row(query, [], |row| row.get(0)), Ok(1));

    fs::remove_file(&path).unwrap();
    copy_fixture("terminal-v2/till.db.position", directory.path());
    let error = ConsumerDatabase::open_or_create::<Terminal>(&path, &setup).err().unwrap();
    assert!(
        matches!(error, StorageError::Position(PositionError::Outdated { processed_next_sequence: 4, .. })),
        "{error}"
    );
}

#[test]
fn reading_changes_no_file_of_an_earlier_release() {
    for name in ["terminal-v1.db", "terminal-v2/till.db"] {
        let directory = tempfile::tempdir().unwrap();
        let path = copy_fixture(name, directory.path());
        let bytes = fs::read(&path).unwrap();
        PaymentFilter { first_sequence: 1, period_ms: Some(1 << 60..u64::MAX) }
            .compute_totals::<Terminal>(&path)
            .unwrap();
        let state = Checkout::open(&path).unwrap().read_invoice(&build_invoice("A", 0).reference).unwrap();
        assert_eq!(state.status, InvoiceStatus::Paid { sequence: 1 });
        open_state_store(&path).unwrap().load_light_client().unwrap();
        assert!(fs::read(&path).unwrap() == bytes, "{name} has changed");
    }
}

#[tokio::test]
async fn bridge_refuses_balances_that_lack_a_payout() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let path = directory.path().join("partner.db");
    chain.execute_transfers([build_payout(5, b"A")]);
    run_consumer(open_database::<Bridge>(&path, &chain, Some(1)).unwrap(), &chain, Bridge).await.unwrap();
    Connection::open(&path).unwrap().execute("DELETE FROM partner_balances", []).unwrap();
    assert!(matches!(open_database::<Bridge>(&path, &chain, None), Err(StorageError::Corrupt(_))));
}

#[tokio::test]
async fn pruning_rewrites_the_file_only_of_a_stopped_consumer() {
    for is_running in [true, false] {
        let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
        let path = directory.path().join("partner.db");
        chain.execute_transfers((1..100).map(|amount| build_payout(amount, b"A")));
        run_consumer(open_database::<Bridge>(&path, &chain, Some(1)).unwrap(), &chain, Bridge).await.unwrap();
        let size = path.metadata().unwrap().len();
        let database = is_running.then(|| open_database::<Bridge>(&path, &chain, None).unwrap());
        assert_eq!(prune_payment_records::<Bridge>(&path, 1 << 60).unwrap(), 99);
        assert_eq!(path.metadata().unwrap().len() == size, is_running);
        drop(database);
        open_database::<Bridge>(&path, &chain, None).unwrap();
    }
}

/// Returns a new bridge that has received a payment before its first audit, and has not processed it.
async fn start_delayed_payment(chain: &MockChain, gateway: &MockGateway, directory: &Path) -> Consumer<Bridge> {
    let database = open_database::<Bridge>(&directory.join("partner.db"), chain, None).unwrap();
    let mut bridge = Consumer::new(database, Bridge, create_pool([gateway]), SubscriptionConfig::default()).unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    chain.execute_transfers([build_payout(1, b"A")]);
    limit_time(async {
        while bridge.get_subscription().get_next_sequence() == 1 {
            assert!(timeout(Duration::from_millis(10), wait_for_payout(&mut bridge)).await.is_err());
        }
    })
    .await;
    bridge
}

async fn wait_for_payout(bridge: &mut Consumer<Bridge>) -> Result<(), ClientError> {
    while bridge.process_event().await?.1.is_empty() {}
    Ok(())
}

#[tokio::test]
async fn payment_before_the_first_audit_of_a_new_database_waits_for_four_later_blocks() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let gateway = MockGateway::start(&chain, Fault::None);
    let mut bridge = start_delayed_payment(&chain, &gateway, directory.path()).await;
    chain.append_blocks(3);
    assert!(timeout(Duration::from_secs(2), wait_for_payout(&mut bridge)).await.is_err());
    chain.append_blocks(1);
    limit_time(wait_for_payout(&mut bridge)).await.unwrap();
}

#[tokio::test]
async fn payment_before_the_first_audit_of_a_new_database_stops_it_in_a_stall() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let gateway = MockGateway::start(&chain, Fault::None);
    let mut bridge = start_delayed_payment(&chain, &gateway, directory.path()).await;
    tokio::time::pause();
    assert_unconfirmed(limit_time(wait_for_payout(&mut bridge)).await);
}

#[tokio::test]
async fn last_sequence_ends_a_commit_within_a_block() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let (gateway, path) = (MockGateway::start(&chain, Fault::None), directory.path().join("partner.db"));
    chain.execute_transfers([1, 2, 4].map(|amount| build_payout(amount, b"A")));
    let mut bridge = open_consumer(&path, &chain, create_pool([&gateway]), Bridge);
    bridge.set_last_sequence(2).unwrap();
    while bridge.get_subscription().get_next_sequence() <= 3 {
        limit_time(bridge.process_event()).await.unwrap();
    }
    drop(bridge);
    assert_eq!(Bridge::read_balances(&path).unwrap()[0].amount, Amount(3));
    assert_eq!(run_consumer(open_database::<Bridge>(&path, &chain, None).unwrap(), &chain, Bridge).await.unwrap(), [3]);
}

#[tokio::test]
async fn invoice_that_precedes_the_proof_of_a_first_sequence_expires() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let (path, invoice) = (directory.path().join("till.db"), build_invoice("A", 1));
    chain.execute_transfers([build_transfer(1, "earlier")]);
    tilbury_test_support::wait_until(|| tilbury_client::get_unix_time_ms() > chain.lock().get_finalized_time_ms())
        .await;
    let (database, checkout) =
        (open_database::<Terminal>(&path, &chain, Some(2)).unwrap(), Checkout::open(&path).unwrap());
    let expiry_ms = checkout.open_invoice(&invoice, Some(Duration::ZERO)).unwrap().expiry_ms.unwrap();
    tilbury_test_support::wait_until(|| tilbury_client::get_unix_time_ms() > expiry_ms).await;
    chain.append_blocks(3);
    assert_eq!(run_consumer(database, &chain, Terminal::default()).await.unwrap(), [0; 0]);
    assert_eq!(checkout.read_invoice(&invoice.reference).unwrap().status, InvoiceStatus::Expired);
}

#[tokio::test]
#[should_panic(expected = "known issue: the payout is repeated")]
async fn known_issue_rollback_needs_a_gateway_with_the_position() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let path = directory.path().join("partner.db");
    drop(open_database::<Bridge>(&path, &chain, Some(1)).unwrap());
    let snapshot = [path.clone(), path.with_added_extension("position")].map(|path| (fs::read(&path).unwrap(), path));
    chain.execute_transfers([build_payout(5, b"A")]);
    run_consumer(open_database::<Bridge>(&path, &chain, None).unwrap(), &chain, Bridge).await.unwrap();
    snapshot.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    let result = async { run_consumer(open_database::<Bridge>(&path, &chain, None)?, &chain, Bridge).await }.await;
    assert!(!result.is_ok_and(|sequences| sequences == [1]), "known issue: the payout is repeated");
}

/// A reader merges the write-ahead log, so this backup has the file times of an original that ran once, briefly.
#[tokio::test]
async fn format_1_live_backup_that_was_read_at_once_repeats_nothing() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let (path, ..) = create_format_1_till(&chain, directory.path()).await;
    let backup_path = directory.path().join("backup.db");
    fs::write(backup_path.with_added_extension("lock"), []).and_then(|()| fs::copy(&path, &backup_path)).unwrap();
    let read_time = backup_path.metadata().unwrap().created().unwrap() + Duration::from_millis(10);
    fs::File::open(&backup_path).unwrap().set_modified(read_time).unwrap();
    let run_till = async |first_sequence| {
        run_consumer(open_database::<Terminal>(&backup_path, &chain, first_sequence)?, &chain, Terminal::default())
            .await
    };
    assert_unconfirmed(run_till(None).await);
    assert_eq!(run_till(Some(3)).await.unwrap(), [3]);
}

/// A copy over an older file has a creation time that precedes its stored header.
#[tokio::test]
async fn format_1_copy_that_overwrote_an_older_backup_repeats_nothing() {
    for command in ["cp *.db backup", "cp *.db* backup", "cp -p *.db* backup"] {
        let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
        let run_script = |script: &str| {
            assert!(Command::new("sh").args(["-c", script]).current_dir(directory.path()).status().unwrap().success());
        };
        run_script(&format!("mkdir backup && touch terminal-v1.db.lock terminal-v1.db && {command} && rm *.db*"));
        let (path, ..) = create_format_1_till(&chain, directory.path()).await;
        // A change of the permissions or the owner can be part of an upgrade.
        run_script(&format!("{command} && chmod 600 *.db*"));
        let run_till = async |path, first| {
            run_consumer(open_database::<Terminal>(path, &chain, first)?, &chain, Terminal::default()).await
        };
        assert_eq!(run_till(&path, Some(3)).await.unwrap(), [3]);
        let copy_path = directory.path().join("backup/terminal-v1.db");
        assert_unconfirmed(run_till(&copy_path, None).await);
    }
}

#[tokio::test]
async fn database_stops_once_a_copy_at_another_path_has_continued_its_lane() {
    for [active_name, outdated_name] in [["partner.db", "copy.db"], ["copy.db", "partner.db"]] {
        let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
        let run_bridge = async |name, first_sequence| {
            let (path, setup) = (directory.path().join(name), ConsumerSetup { first_sequence, ..build_setup(&chain) });
            let database =
                ConsumerDatabase::open_with_marker_directory::<Bridge>(&path, &setup, Some(directory.path()))?;
            run_consumer(database, &chain, Bridge).await
        };
        chain.append_blocks(3);
        run_bridge("partner.db", Some(1)).await.unwrap();
        fs::copy(directory.path().join("partner.db"), directory.path().join("copy.db")).unwrap();
        run_bridge("copy.db", Some(1)).await.unwrap();
        chain.execute_transfers([build_payout(5, b"A")]);
        let payment_time_ms = chain.lock().get_finalized_time_ms();
        tilbury_test_support::wait_until(|| tilbury_client::get_unix_time_ms() > payment_time_ms).await;
        assert_eq!(run_bridge(active_name, None).await.unwrap(), [1]);
        let error = run_bridge(outdated_name, None).await.unwrap_err().to_string();
        assert!(error.contains("it is at least 2"), "{error}");
        assert_eq!(run_bridge(active_name, None).await.unwrap(), [0; 0]);
    }
}

#[tokio::test]
async fn backup_at_a_new_path_is_refused_below_the_marker_of_its_original() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let ([path, copy_path, new_path], invoice) =
        (["till.db", "copy.db", "new.db"].map(|name| directory.path().join(name)), build_invoice("A", 5));
    let open_till = |path, first_sequence| {
        let setup = ConsumerSetup { first_sequence, ..build_setup(&chain) };
        ConsumerDatabase::open_with_marker_directory::<Terminal>(path, &setup, Some(directory.path()))
    };
    chain.append_blocks(3);
    run_consumer(open_till(&path, Some(1)).unwrap(), &chain, Terminal::default()).await.unwrap();
    Checkout::open(&path).unwrap().open_invoice(&invoice, None).unwrap();
    fs::copy(&path, &copy_path).unwrap();
    chain.execute_transfers([build_transfer(5, "A")]);
    assert_eq!(run_consumer(open_till(&path, None).unwrap(), &chain, Terminal::default()).await.unwrap(), [1]);
    let checkout = Checkout::open(&copy_path).unwrap();
    // As `light sync` does, this binds the copy to its file.
    open_state_store(&copy_path).unwrap().save_light_client(&read_light_client(&path).unwrap()).unwrap();
    for error in [
        checkout.cancel_invoice(&invoice.reference).err(),
        open_till(&copy_path, None).err(),
        open_till(&copy_path, Some(1)).err(),
    ] {
        assert!(error.as_ref().is_some_and(|error| error.to_string().contains("it is at least 2")), "{error:?}");
    }
    let database = open_till(&copy_path, Some(2)).unwrap();
    checkout.open_invoice(&build_invoice("B", 5), None).unwrap();
    assert!(matches!(open_till(&new_path, Some(2)), Err(StorageError::Position(PositionError::LaneInUse(_)))));
    drop(database);
    // A new database can list old payments.
    assert_eq!(run_consumer(open_till(&new_path, Some(1)).unwrap(), &chain, Terminal::default()).await.unwrap(), [1]);
}

#[tokio::test]
async fn backup_at_a_new_path_is_refused_if_its_original_has_filled_a_gap_or_ended_an_invoice() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let ([path, copy_path], invoice) =
        (["till.db", "copy.db"].map(|name| directory.path().join(name)), build_invoice("A", 5));
    let open_till = |path, first_sequence| {
        let setup = ConsumerSetup { first_sequence, ..build_setup(&chain) };
        ConsumerDatabase::open_with_marker_directory::<Terminal>(path, &setup, Some(directory.path()))
    };
    let assert_outdated = |error: Option<StorageError>| {
        assert!(error.as_ref().is_some_and(|error| error.to_string().contains("it is at least 2")), "{error:?}");
    };
    chain.execute_transfers([build_transfer(6, "A")]);
    run_consumer(open_till(&path, Some(1)).unwrap(), &chain, Terminal::default()).await.unwrap();
    Checkout::open(&path).unwrap().open_invoice(&invoice, None).unwrap();
    fs::copy(&path, &copy_path).unwrap();
    Checkout::open(&path).unwrap().cancel_invoice(&invoice.reference).unwrap();
    assert_outdated(Checkout::open(&copy_path).unwrap().cancel_invoice(&invoice.reference).err());

    let script =
        "DELETE FROM payments; INSERT INTO gaps VALUES (1, 1, 'missing'); UPDATE consumer_effects SET checksum = 0";
    Connection::open(&copy_path).unwrap().execute_batch(script).unwrap();
    [None, Some(1)].into_iter().for_each(|first_sequence| assert_outdated(open_till(&copy_path, first_sequence).err()));
    let database = open_till(&copy_path, Some(2)).unwrap();
    assert_eq!(run_consumer(database, &chain, Terminal::default()).await.unwrap(), [0; 0]);
    Checkout::open(&copy_path).unwrap().open_invoice(&build_invoice("B", 5), None).unwrap();
}

#[tokio::test]
async fn listing_with_a_new_database_leaves_an_earlier_gap_open() {
    assert_eq!(fill_gap_after_listing(false, false).await.unwrap(), [1]);
}

#[tokio::test]
async fn converted_listing_leaves_an_earlier_gap_open() {
    assert_eq!(fill_gap_after_listing(true, false).await.unwrap(), [1]);
}

#[tokio::test]
async fn converted_till_that_can_have_given_up_a_gap_refuses_its_backup() {
    let result = fill_gap_after_listing(true, true).await;
    assert!(matches!(result, Err(StorageError::Position(PositionError::Outdated { .. }))), "{result:?}");
}

/// Returns the payments that a till with a gap at 1 processes after another database has listed payment 2. If that one
/// `is_converted`, its first run has no second marker, as with version 0.2.0.
async fn fill_gap_after_listing(is_converted: bool, has_invoice: bool) -> Result<Vec<u64>, StorageError> {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let [path, listing_path] = ["till.db", "list.db"].map(|name| directory.path().join(name));
    let open_till = |path, first_sequence| {
        let setup = ConsumerSetup { first_sequence: Some(first_sequence), ..build_setup(&chain) };
        ConsumerDatabase::open_with_marker_directory::<Terminal>(path, &setup, Some(directory.path())).unwrap()
    };
    chain.execute_transfers([build_transfer(5, "A"), build_transfer(5, "B")]);
    drop(open_till(&path, 1));
    let script = "UPDATE consumer SET next_sequence = 3; INSERT INTO gaps VALUES (1, 1, 'missing'), (2, 2, 'skipped')";
    Connection::open(&path).unwrap().execute_batch(script).unwrap();
    let listing = match is_converted {
        true => open_database::<Terminal>(&listing_path, &chain, Some(2)).unwrap(),
        false => open_till(&listing_path, 2),
    };
    if has_invoice {
        Checkout::open(&listing_path).unwrap().open_invoice(&build_invoice("D", 5), None).unwrap();
    }
    assert_eq!(run_consumer(listing, &chain, Terminal::default()).await.unwrap(), [2]);
    drop(is_converted.then(|| open_till(&listing_path, 2)));
    Checkout::open(&path).unwrap().open_invoice(&build_invoice("C", 5), None)?;
    Ok(run_consumer(open_till(&path, 1), &chain, Terminal::default()).await.unwrap())
}

fn open_marked_till(path: &Path, chain: &MockChain, first: Option<u64>) -> Result<ConsumerDatabase, StorageError> {
    let setup = ConsumerSetup { first_sequence: first, ..build_setup(chain) };
    ConsumerDatabase::open_with_marker_directory::<Terminal>(path, &setup, path.parent())
}

async fn run_marked_till(path: &Path, chain: &MockChain, first: Option<u64>) -> Result<Vec<u64>, ClientError> {
    tilbury_test_support::wait_until(|| tilbury_client::get_unix_time_ms() > chain.lock().get_finalized_time_ms())
        .await;
    run_consumer(open_marked_till(path, chain, first)?, chain, Terminal::default()).await
}

/// Creates a till at `path` that lacks only the first of three payments.
fn create_till_with_gap(path: &Path, chain: &MockChain) {
    chain.execute_transfers(vec![build_transfer(5, "A"); 3]);
    drop(open_marked_till(path, chain, Some(1)).unwrap());
    let script = "UPDATE consumer SET next_sequence = 4; INSERT INTO gaps VALUES (1, 1, 'missing'), (2, 3, 'pruned')";
    Connection::open(path).unwrap().execute_batch(script).unwrap();
}

#[tokio::test]
async fn listings_after_a_gap_do_not_make_a_till_a_copy() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let [path, listing_path] = ["till.db", "list.db"].map(|name| directory.path().join(name));
    create_till_with_gap(&path, &chain);
    assert_eq!(run_marked_till(&listing_path, &chain, Some(3)).await.unwrap(), [3]);
    fs::remove_file(&listing_path).unwrap();
    run_marked_till(&listing_path, &chain, Some(4)).await.unwrap();
    assert_eq!(run_marked_till(&path, &chain, None).await.unwrap(), [1]);
}

#[tokio::test]
async fn renamed_till_is_not_taken_for_an_earlier_listing_at_its_path() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let [path, new_path, copy_path] = ["till.db", "new.db", "copy.db"].map(|name| directory.path().join(name));
    create_till_with_gap(&path, &chain);
    drop(open_marked_till(&new_path, &chain, Some(4)).unwrap());
    fs::copy(&path, &copy_path).and_then(|_| fs::rename(&path, &new_path)).unwrap();
    assert_eq!(run_marked_till(&new_path, &chain, None).await.unwrap(), [1]);
    let error = run_marked_till(&copy_path, &chain, Some(1)).await.unwrap_err().to_string();
    assert!(error.contains("it is at least 4"), "{error}");
}

#[tokio::test]
async fn listing_of_a_later_payment_forces_no_skip() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let [path, listing_path] = ["till.db", "list.db"].map(|name| directory.path().join(name));
    chain.execute_transfers([build_transfer(5, "A")]);
    run_marked_till(&path, &chain, Some(1)).await.unwrap();
    chain.execute_transfers([build_transfer(5, "B"), build_transfer(5, "C")]);
    assert_eq!(run_marked_till(&listing_path, &chain, Some(3)).await.unwrap(), [3]);
    // The other database can be a successor, so a restart script does not continue.
    for first_sequence in [None, Some(1), Some(3)] {
        assert!(run_marked_till(&path, &chain, first_sequence).await.is_err(), "{first_sequence:?}");
    }
    let database = open_marked_till(&path, &chain, Some(2)).unwrap();
    Terminal::add_invoices(&path, &[build_invoice("B", 5)]).unwrap();
    assert_eq!(run_consumer(database, &chain, Terminal::default()).await.unwrap(), [2, 3]);
}

#[tokio::test]
async fn only_an_original_marker_names_the_first_sequence() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let [path, copy_path] = ["partner.db", "copy.db"].map(|name| directory.path().join(name));
    drop(open_database::<Bridge>(&path, &chain, Some(1)).unwrap());
    fs::copy(&path, &copy_path).unwrap();
    chain.execute_transfers([build_payout(5, b"A")]);
    run_consumer(open_database::<Bridge>(&path, &chain, None).unwrap(), &chain, Bridge).await.unwrap();
    fs::copy(path.with_added_extension("position"), copy_path.with_added_extension("position")).unwrap();
    fs::copy(&copy_path, &path).unwrap();
    for (path, expected_text) in [(path, "--first-sequence 2 to continue"), (copy_path, "from your own records")] {
        let error = open_database::<Bridge>(&path, &chain, None).err().unwrap().to_string();
        assert!(error.contains(expected_text), "{error}");
    }
}

#[tokio::test]
async fn copy_does_not_report_an_invoice_as_unpaid_that_its_original_can_have_settled() {
    for parked_count in [0, 1] {
        let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
        let ([path, copy_path], invoice) =
            (["till.db", "copy.db"].map(|name| directory.path().join(name)), build_invoice("A", 5));
        chain.execute_transfers(vec![build_transfer(6, "A"); parked_count]);
        let database = open_database::<Terminal>(&path, &chain, Some(1)).unwrap();
        Checkout::open(&path).unwrap().open_invoice(&invoice, None).unwrap();
        run_consumer(database, &chain, Terminal::default()).await.unwrap();
        fs::copy(&path, &copy_path).unwrap();
        // The invoice expires at the next audit, unless it is unknown.
        Connection::open(&copy_path).unwrap().execute("UPDATE invoices SET expiry_ms = 1", []).unwrap();
        let database = open_database::<Terminal>(&copy_path, &chain, Some(parked_count as u64 + 1)).unwrap();
        run_consumer(database, &chain, Terminal::default()).await.unwrap();
        let status = Checkout::open(&copy_path).unwrap().read_invoice(&invoice.reference).unwrap().status;
        assert_eq!(status, InvoiceStatus::Unknown);
    }
}

#[tokio::test]
async fn copy_without_markers_does_not_expire_a_cancelled_invoice() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let ([path, copy_path], invoice) =
        (["till.db", "copy.db"].map(|name| directory.path().join(name)), build_invoice("A", 5));
    chain.append_blocks(3);
    drop(open_database::<Terminal>(&path, &chain, Some(1)).unwrap());
    Checkout::open(&path).unwrap().open_invoice(&invoice, None).unwrap();
    Connection::open(&path).unwrap().execute("UPDATE invoices SET expiry_ms = 1", []).unwrap();
    fs::copy(&path, &copy_path).unwrap();
    Checkout::open(&path).unwrap().cancel_invoice(&invoice.reference).unwrap();
    run_consumer(open_database::<Terminal>(&copy_path, &chain, Some(1)).unwrap(), &chain, Terminal::default())
        .await
        .unwrap();
    let status = Checkout::open(&copy_path).unwrap().read_invoice(&invoice.reference).unwrap().status;
    assert_eq!(status, InvoiceStatus::Unknown);
}

#[track_caller]
fn assert_unconfirmed<T: std::fmt::Debug>(result: Result<T, ClientError>) {
    let is_unconfirmed =
        matches!(result, Err(ClientError::Storage(StorageError::Position(PositionError::Unconfirmed { .. }))));
    assert!(is_unconfirmed, "{result:?}");
}

/// Version 0.1.0 has no marker, so this restores everything that it has stored.
#[tokio::test]
async fn format_1_rollback_in_place_repeats_nothing() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let (path, ..) = create_format_1_till(&chain, directory.path()).await;
    let backup = fs::read(&path).unwrap();
    // Version 0.1.0 processes the third payment.
    Connection::open(&path).unwrap().execute("UPDATE consumer SET next_sequence = 4", []).unwrap();
    fs::write(&path, backup).unwrap();
    let result =
        async { run_consumer(open_database::<Terminal>(&path, &chain, None)?, &chain, Terminal::default()).await };
    assert_unconfirmed(result.await);
}

/// The clock is 50 s behind the chain, and the first gateway 40 s.
#[tokio::test]
async fn lagging_gateway_does_not_refute_the_first_sequence_on_a_clock_that_is_behind() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    chain.append_blocks(400);
    let lagging_chain = chain.create_fork();
    chain.execute_transfers([build_payout(1, b"A")]);
    chain.append_blocks(1600);
    let gateways = [&lagging_chain, &chain].map(|chain| MockGateway::start(chain, Fault::None));
    let database = open_database::<Bridge>(&directory.path().join("partner.db"), &chain, Some(2)).unwrap();
    let config = SubscriptionConfig { max_staleness: TEST_TIMEOUT, ..Default::default() };
    let mut bridge = Consumer::new(database, Bridge, create_pool(&gateways), config).unwrap();
    let [lagging_gateway, _current_gateway] = gateways;
    let stop_gateway = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        drop(lagging_gateway);
    };
    assert_eq!(tokio::join!(process_until_audit(&mut bridge), stop_gateway).0.unwrap(), []);
}

/// The clock is 50 s behind the chain. The first gateway lags by 40 s, and has yet to deliver a payment.
#[tokio::test]
async fn every_gateway_dates_the_first_start_for_later_processes() {
    let (lagging_chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    lagging_chain.append_blocks(400);
    let (chain, path) = (lagging_chain.create_fork(), directory.path().join("partner.db"));
    chain.append_blocks(800);
    chain.execute_transfers([build_payout(1, b"A")]);
    let later_chain = chain.create_fork();
    chain.append_blocks(800);
    let gateways = [&lagging_chain, &chain].map(|chain| MockGateway::start(chain, Fault::None));
    let config = SubscriptionConfig { max_staleness: TEST_TIMEOUT, ..Default::default() };
    let database = open_database::<Bridge>(&path, &chain, None).unwrap();
    let mut bridge = Consumer::new(database, Bridge, create_pool(&gateways), config).unwrap();
    let (reader, payment_time_ms) = (Connection::open(&path).unwrap(), later_chain.lock().get_finalized_time_ms());
    let mut query = reader.prepare("SELECT 1 FROM consumer WHERE creation_time_ms > ?").unwrap();
    limit_time(async {
        while !query.exists([payment_time_ms]).unwrap() {
            let _ = timeout(Duration::from_millis(200), wait_for_payout(&mut bridge)).await;
            lagging_chain.append_blocks(1);
        }
    })
    .await;
    drop(bridge);
    let database = open_database::<Bridge>(&path, &chain, None).unwrap();
    assert_unconfirmed(run_consumer(database, &later_chain.start_blocks(), Bridge).await);
}

#[tokio::test]
async fn first_payment_waits_for_the_head_request_of_every_gateway() {
    let (chain, directory) = (MockChain::start(), tempfile::tempdir().unwrap());
    let (gateway, silent_listener) =
        (MockGateway::start(&chain, Fault::None), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let pool =
        GatewayPool::new([gateway.get_url(), format!("http://{}", silent_listener.local_addr().unwrap())]).unwrap();
    let config = SubscriptionConfig { max_staleness: TEST_TIMEOUT, ..Default::default() };
    let database = open_database::<Bridge>(&directory.path().join("partner.db"), &chain, None).unwrap();
    let (mut bridge, start_time) = (Consumer::new(database, Bridge, pool, config).unwrap(), Instant::now());
    tokio::time::sleep(Duration::from_secs(2)).await;
    chain.execute_transfers([build_payout(1, b"A")]);
    limit_time(wait_for_payout(&mut bridge)).await.unwrap();
    assert!(start_time.elapsed() >= QueryConfig::default().response_timeout);
}

/// The clock and the first gateway can both be behind, so the silent gateway can have had the payment before the first start.
#[tokio::test]
async fn first_process_that_ends_before_a_head_request_stores_no_date() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    chain.append_blocks(3);
    tilbury_test_support::wait_until(|| tilbury_client::get_unix_time_ms() > chain.lock().get_finalized_time_ms() + 25)
        .await;
    let (gateway, path) = (MockGateway::start(&chain, Fault::None), directory.path().join("partner.db"));
    let silent_listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let pool =
        GatewayPool::new([gateway.get_url(), format!("http://{}", silent_listener.local_addr().unwrap())]).unwrap();
    let config =
        SubscriptionConfig { max_staleness: TEST_TIMEOUT, response_timeout: TEST_TIMEOUT, ..Default::default() };
    let mut bridge =
        Consumer::new(open_database::<Bridge>(&path, &chain, None).unwrap(), Bridge, pool, config).unwrap();
    // The head request follows the commit of the first audit.
    tokio::select! {
        result = wait_for_payout(&mut bridge) => panic!("{result:?}"),
        _ = limit_time(accept_head_request(&silent_listener)) => {}
    }
    drop(bridge);
    tokio::time::sleep(Duration::from_millis(100)).await;
    chain.execute_transfers([build_payout(1, b"A")]);
    tilbury_test_support::wait_until(|| tilbury_client::get_unix_time_ms() > chain.lock().get_finalized_time_ms())
        .await;
    let database = open_database::<Bridge>(&path, &chain, None).unwrap();
    assert_unconfirmed(run_consumer(database, &chain, Bridge).await);
}

/// Returns the first connection to `listener` that requests a catch-up page, and closes those before it.
async fn accept_head_request(listener: &tokio::net::TcpListener) -> impl Sized + use<> {
    loop {
        let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
        if lines.next_line().await.is_ok_and(|line| line.is_some_and(|it| it.contains(tilbury_api::paths::CATCH_UP))) {
            return lines;
        }
    }
}

#[tokio::test]
async fn failed_head_request_is_repeated_before_the_position_is_confirmed() {
    let (chain, directory) = (MockChain::start(), tempfile::tempdir().unwrap());
    let (gateway, listener) =
        (MockGateway::start(&chain, Fault::None), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
    let pool = GatewayPool::new([gateway.get_url(), format!("http://{}", listener.local_addr().unwrap())]).unwrap();
    let config =
        SubscriptionConfig { max_staleness: TEST_TIMEOUT, response_timeout: TEST_TIMEOUT, ..Default::default() };
    let database = open_database::<Bridge>(&directory.path().join("partner.db"), &chain, None).unwrap();
    let mut bridge = Consumer::new(database, Bridge, pool, config).unwrap();
    let fail_requests = async {
        for _ in 0..3 {
            drop(accept_head_request(&listener).await);
        }
    };
    tokio::select! {
        result = process_until_audit(&mut bridge) => panic!("{result:?}"),
        () = limit_time(fail_requests) => {}
    }
}

#[tokio::test]
async fn first_start_waits_one_response_timeout_for_a_failed_gateway() {
    let (chain, directory) = (MockChain::start(), tempfile::tempdir().unwrap());
    let gateway = MockGateway::start(&chain, Fault::None);
    let pool = GatewayPool::new([gateway.get_url(), format!("{}/missing", gateway.get_url())]).unwrap();
    let config = SubscriptionConfig { max_staleness: TEST_TIMEOUT, ..Default::default() };
    let database = open_database::<Bridge>(&directory.path().join("partner.db"), &chain, None).unwrap();
    let (mut bridge, start_time) = (Consumer::new(database, Bridge, pool, config).unwrap(), Instant::now());
    process_until_audit(&mut bridge).await.unwrap();
    assert!(start_time.elapsed() >= config.response_timeout);
}

/// The lock file never changes, so `cp -u` copies it only with the first backup.
#[tokio::test]
async fn format_1_incremental_backup_repeats_nothing() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let backup_path = directory.path().join("backup.db");
    fs::write(backup_path.with_added_extension("lock"), []).and_then(|()| fs::write(&backup_path, [])).unwrap();
    // The original's stored header follows that first backup.
    chain.append_blocks(2);
    let (path, ..) = create_format_1_till(&chain, directory.path()).await;
    fs::copy(&path, &backup_path).unwrap();
    let run_till = async |path, first| {
        run_consumer(open_database::<Terminal>(path, &chain, first)?, &chain, Terminal::default()).await
    };
    assert_eq!(run_till(&path, Some(3)).await.unwrap(), [3]);
    assert_unconfirmed(run_till(&backup_path, None).await);
}

#[tokio::test]
async fn listed_invoice_that_a_skipped_payment_can_have_paid_is_not_reported_as_unpaid() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let (path, invoices) = (directory.path().join("till.db"), ["A", "B", "C"].map(|name| build_invoice(name, 1)));
    chain.execute_transfers([build_transfer(1, "A")]);
    tilbury_test_support::wait_until(|| tilbury_client::get_unix_time_ms() > chain.lock().get_finalized_time_ms())
        .await;
    let database = open_database::<Terminal>(&path, &chain, Some(2)).unwrap();
    Terminal::add_invoices(&path, &invoices[..2]).unwrap();
    chain.execute_transfers([build_transfer(1, "B")]);
    assert_eq!(run_consumer(database, &chain, Terminal::default()).await.unwrap(), [2]);
    Terminal::add_invoices(&path, &invoices).unwrap();
    // An invoice expires at the next audit, unless it is unknown.
    Connection::open(&path).unwrap().execute("UPDATE invoices SET expiry_ms = 1", []).unwrap();
    run_consumer(open_database::<Terminal>(&path, &chain, None).unwrap(), &chain, Terminal::default()).await.unwrap();
    let statuses = invoices.map(|it| Checkout::open(&path).unwrap().read_invoice(&it.reference).unwrap().status);
    assert_eq!(statuses, [InvoiceStatus::Unknown, InvoiceStatus::Paid { sequence: 2 }, InvoiceStatus::Expired]);
}
