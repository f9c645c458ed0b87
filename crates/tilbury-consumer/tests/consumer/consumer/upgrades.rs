//! The explicit conversion of the databases of earlier releases, and the evidence of a restore that it must not lose.
//!
//! Every later version opens `tests/fixtures/bridge-v5`, which version 0.5.0 wrote. Never regenerate it.

use std::fs;
use std::path::{Path, PathBuf};

use tilbury_consumer::rusqlite::Connection;
use tilbury_consumer::{
    Backlog, Bridge, Checkout, ConsumerDatabase, ConsumerSetup, InvoiceStatus, LaneStatus, PaymentFilter,
    PositionError, StorageError, Terminal, Webhook, open_state_store, prune_payment_records, read_light_client,
    read_payment_records, upgrade_database,
};
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway};
use tilbury_types::Lane;

use super::assignments::{build_assignment, build_own_payout, wait_until_unassigned};
use super::migrations::bind_fixture;
use super::{build_invoice, build_setup, copy_fixture, create_consumer, list_outcomes, process_until_audit};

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

#[test]
fn every_write_to_a_database_of_an_earlier_release_needs_the_upgrade() {
    for name in ["terminal-v1.db", "terminal-v2/till.db", "terminal-v3/till.db"] {
        let directory = tempfile::tempdir().unwrap();
        let path = copy_fixture(name, directory.path());
        let bytes = fs::read(&path).unwrap();
        let address = read_payment_records::<Terminal>(&path, 1, 1).unwrap()[0].payment.transfer.recipient;
        let light_client = read_light_client(&path).unwrap();
        let setup = ConsumerSetup { light_client, address, lane: Lane(0), first_sequence: None };
        let invoice = build_invoice("new", 1);
        let list_results = || {
            [
                ConsumerDatabase::open_or_create::<Terminal>(&path, &setup).map(drop),
                Checkout::open(&path).unwrap().open_invoice(&invoice, None).map(drop),
                Checkout::open(&path).unwrap().cancel_invoice(&invoice.reference).map(drop),
                prune_payment_records::<Terminal>(&path, 0).map(drop),
                Webhook::reset_position(&path),
                open_state_store(&path).and_then(|store| Ok(store.save_light_client(&setup.light_client)?)),
            ]
        };
        for result in list_results() {
            assert!(matches!(result, Err(StorageError::NeedsUpgrade)), "{name}: {result:?}");
        }
        assert!(fs::read(&path).unwrap() == bytes, "{name} has changed");
        let records = read_payment_records::<Terminal>(&path, 1, u32::MAX).unwrap();
        let result = upgrade_database::<Terminal>(&path, None, None).unwrap();
        assert_eq!(upgrade_database::<Terminal>(&path, None, None).unwrap(), result);
        assert_eq!(read_payment_records::<Terminal>(&path, 1, u32::MAX).unwrap(), records);
        list_results().into_iter().for_each(|result| result.unwrap());
    }
}

/// Version 0.2.0 wrote `terminal-v2`: it released A and delivered it to its webhook, then parked a payment and released B.
/// Never regenerate it.
#[test]
fn format_2_keeps_its_records_and_its_webhook_position() {
    let directory = tempfile::tempdir().unwrap();
    let [path, ..] =
        ["", ".position", ".webhook"].map(|it| copy_fixture(&format!("terminal-v2/till.db{it}"), directory.path()));
    upgrade_database::<Terminal>(&path, None, None).unwrap();
    let records = read_payment_records::<Terminal>(&path, 1, u32::MAX).unwrap();
    assert_eq!(list_outcomes(&records), [(1, "fulfilled"), (2, "unknown_invoice"), (3, "fulfilled")]);
    assert_eq!(prune_payment_records::<Terminal>(&path, 1 << 60).unwrap(), 1);
}

/// The backup has two payments and the open invoice B. Its original has released B for payment 3.
#[tokio::test]
async fn converted_backup_of_a_terminal_releases_no_invoice_that_was_open() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let path = copy_fixture("terminal-v1.db", directory.path());
    let update = "UPDATE consumer SET light_client = ?";
    Connection::open(&path).unwrap().execute(update, [build_setup(&chain).light_client.to_bytes()]).unwrap();
    chain.execute_transfers([build_transfer(100, "A"), build_transfer(199, "B"), build_transfer(200, "B")]);
    upgrade_database::<Terminal>(&path, None, None).unwrap();
    let gateway = MockGateway::start(&chain, Fault::None);
    let database = ConsumerDatabase::open_or_create::<Terminal>(&path, &build_setup(&chain)).unwrap();
    let records = process_until_audit(&mut create_consumer::<Terminal>(database, &gateway)).await.unwrap();
    assert_eq!(list_outcomes(&records), [(3, "invoice_possibly_paid")]);
}

#[test]
fn format_2_counts_as_a_copy_once_its_directory_is_overwritten() {
    for (script, is_original) in [("true", true), ("cp -a backup/. .", false), ("cp backup/* .", false)] {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("till.db.lock"), []).unwrap();
        let path = copy_fixture("terminal-v2/till.db", directory.path());
        bind_fixture(&path);
        let mut command = std::process::Command::new("sh");
        command.args(["-c", &format!("mkdir backup && cp -a till.* backup && sleep 0.05 && {script}")]);
        assert!(command.current_dir(directory.path()).status().unwrap().success());
        upgrade_database::<Terminal>(&path, None, None).unwrap();
        // A copy accepts no payment that its original can have accepted.
        let is_copy = Connection::open(&path).unwrap().prepare("SELECT 1 FROM unknown_acceptances").unwrap().exists([]);
        assert_eq!(is_copy, Ok(!is_original), "{script}");
    }
}

/// Returns a bridge of 0.5.0 as the file that its process wrote, with its next payment.
fn copy_original_bridge(directory: &Path) -> (PathBuf, u64) {
    let [path, _] = ["", ".position"].map(|suffix| copy_fixture(&format!("bridge-v5/partner.db{suffix}"), directory));
    bind_fixture(&path);
    let database = Connection::open(&path).unwrap();
    database.execute("UPDATE consumer SET marker_directory = NULL", []).unwrap();
    (path, database.query_row("SELECT next_sequence FROM consumer", [], |row| row.get(0)).unwrap())
}

#[track_caller]
fn assert_outdated(path: &Path, min_sequence: u64) {
    let bytes = fs::read(path).unwrap();
    let error = upgrade_database::<Bridge>(path, None, None).unwrap_err();
    assert_eq!(error.to_string(), PositionError::OutdatedCopy { min_sequence }.to_string());
    assert!(fs::read(path).unwrap() == bytes, "a refused conversion has changed the database");
}

#[test]
fn original_bridge_is_converted_without_a_flag_and_its_backup_is_then_refused() {
    let directory = tempfile::tempdir().unwrap();
    let (path, next_sequence) = copy_original_bridge(directory.path());
    let backup = fs::read(&path).unwrap();
    let result = upgrade_database::<Bridge>(&path, None, None).unwrap();
    assert_eq!(result.next_sequence, next_sequence);
    assert_eq!(result.ownership.unwrap().status, LaneStatus::Waiting(Backlog::Inherited));
    fs::write(&path, backup).unwrap();
    assert_outdated(&path, next_sequence);
}

/// Format 1 has neither a file identity nor a marker, so its original equals each of its backups.
#[test]
fn bridge_of_format_1_needs_a_first_sequence() {
    let directory = tempfile::tempdir().unwrap();
    let [path, _] =
        ["", "-wal"].map(|suffix| copy_fixture(&format!("verifier-v1/partner.db{suffix}"), directory.path()));
    let result = upgrade_database::<Bridge>(&path, None, None);
    let Err(StorageError::Position(PositionError::OutdatedCopy { min_sequence })) = result else {
        panic!("{result:?}")
    };
    assert_eq!(upgrade_database::<Bridge>(&path, Some(min_sequence), None).unwrap().next_sequence, min_sequence);
}

#[test]
fn bridge_that_is_marked_as_a_copy_or_is_behind_its_marker_needs_a_first_sequence() {
    for script in ["UPDATE consumer SET is_confirmed = FALSE", "UPDATE consumer SET file_id = 'another file'"] {
        let directory = tempfile::tempdir().unwrap();
        let (path, next_sequence) = copy_original_bridge(directory.path());
        Connection::open(&path).unwrap().execute_batch(script).unwrap();
        assert_outdated(&path, next_sequence);
        assert_eq!(upgrade_database::<Bridge>(&path, Some(next_sequence), None).unwrap().next_sequence, next_sequence);
    }
    let directory = tempfile::tempdir().unwrap();
    let (path, next_sequence) = copy_original_bridge(directory.path());
    Connection::open(&path).unwrap().execute("UPDATE consumer SET next_sequence = next_sequence - 1", []).unwrap();
    assert_outdated(&path, next_sequence);
}

/// A gateway has shown release 0.5.0 that another copy has processed two more payments.
#[tokio::test]
async fn superseded_bridge_never_pays_what_the_other_copy_has_processed() {
    for skipped_count in [0, 2] {
        let (chain, directory) = (MockChain::start(), tempfile::tempdir().unwrap());
        let (path, next_sequence) = copy_original_bridge(directory.path());
        let setup =
            ConsumerSetup { address: build_own_payout(0).recipient, first_sequence: None, ..build_setup(&chain) };
        let database = Connection::open(&path).unwrap();
        let update = "UPDATE consumer SET light_client = ?, confirmed_light_client = NULL, address = ?";
        database.execute(update, (setup.light_client.to_bytes(), setup.address.0)).unwrap();
        database
            .execute("UPDATE published_position SET is_superseded = TRUE, next_sequence = ?", [next_sequence + 2])
            .unwrap();
        assert_outdated(&path, next_sequence + 2);
        upgrade_database::<Bridge>(&path, Some(next_sequence + skipped_count), None).unwrap();

        chain.execute_transfers((0..next_sequence + 2).map(|_| build_own_payout(1)));
        let gateway = MockGateway::start(&chain, Fault::None);
        let open_database = || ConsumerDatabase::open_or_create::<Bridge>(&path, &setup).unwrap();
        // This process stops before a gateway has proven the number.
        drop(open_database());
        let store_id = wait_until_unassigned(&mut create_consumer::<Bridge>(open_database(), &gateway)).await;
        chain.execute_transfers([build_assignment(store_id)]);
        let records = process_until_audit(&mut create_consumer::<Bridge>(open_database(), &gateway)).await.unwrap();
        let outcomes = Vec::from_iter(list_outcomes(&records).into_iter().map(|(_, outcome)| outcome));
        let expected_outcomes = ["possibly_processed", "possibly_processed", "fulfilled", "lane_assignment"];
        assert_eq!(outcomes, expected_outcomes[skipped_count as usize..]);
    }
}
