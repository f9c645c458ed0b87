//! Every later version opens `tests/fixtures/terminal-v3`, which version 0.3.0 wrote. Never regenerate it.
//!
//! That till skipped payment 1, listed A and B, released A and delivered it. It then parked 5.00, of which 2.00 were refunded.

use std::fs;
use std::path::{Path, PathBuf};

use tilbury_client::GatewayPool;
use tilbury_consumer::rusqlite::Connection;
use tilbury_consumer::{
    Checkout, ConsumerDatabase, ConsumerSetup, InvoiceStatus, LaneId, Terminal, Webhook, WebhookError,
    may_have_earlier_consumer, read_light_client, read_payment_records, upgrade_database,
};
use tilbury_types::{Address, Amount, ChainId, Lane};

use super::webhook::IdReceiver;
use super::{build_invoice, copy_fixture, list_outcomes};

fn copy_till(name: &str, directory: &Path) -> (PathBuf, ConsumerSetup) {
    let [path, ..] =
        ["", ".position", ".webhook"].map(|suffix| copy_fixture(&format!("{name}/till.db{suffix}"), directory));
    let address = read_payment_records::<Terminal>(&path, 1, 1).unwrap()[0].payment.transfer.recipient;
    let light_client = read_light_client(&path).unwrap();
    (path, ConsumerSetup { light_client, address, lane: Lane(0), first_sequence: None })
}

/// Writes the fixture's record of IDs for the lane of `setup`, with the JSON value `id_offset`.
fn write_id_offset(directory: &Path, setup: &ConsumerSetup, id_offset: &str) {
    let text = fs::read_to_string(copy_fixture("terminal-v3/lane.webhook-ids", directory)).unwrap();
    let file_name = format!("{}.{}.0.webhook-ids", setup.light_client.get_chain_id(), setup.address);
    fs::write(directory.join(file_name), text.replace("\"id_offset\":0", &format!("\"id_offset\":{id_offset}")))
        .unwrap();
}

#[test]
fn format_3_keeps_its_records_and_its_refund() {
    let directory = tempfile::tempdir().unwrap();
    let (path, setup) = copy_till("terminal-v3", directory.path());
    let records = read_payment_records::<Terminal>(&path, 1, u32::MAX).unwrap();
    assert_eq!(list_outcomes(&records), [(2, "fulfilled"), (3, "unknown_invoice")]);
    assert_eq!(records[1].sum_refunds(), Amount(200));
    upgrade_database::<Terminal>(&path, None, None).unwrap();
    drop(ConsumerDatabase::open_or_create::<Terminal>(&path, &setup).unwrap());
    assert_eq!(read_payment_records::<Terminal>(&path, 1, u32::MAX).unwrap(), records);
    assert!(!path.with_added_extension("webhook").exists());
}

#[tokio::test]
async fn undelivered_payments_keep_the_ids_that_their_release_would_send() {
    // A listing with 0.3.0 stored `null` for the lane of a till that was still in format 2.
    for (name, id_offset, expected_ids) in [
        ("terminal-v2", "null", &["2", "3"][..]),
        ("terminal-v3", "0", &["3"]),
        ("terminal-v3", "null", &["3"]),
        ("terminal-v3", "1000000000000", &["1000000000003"]),
    ] {
        let (directory, receiver) = (tempfile::tempdir().unwrap(), IdReceiver::start_server(usize::MAX).await);
        let (path, setup) = copy_till(name, directory.path());
        write_id_offset(directory.path(), &setup, id_offset);
        assert_eq!(receiver.deliver_payments(&path).await, expected_ids, "{name} with id_offset {id_offset}");
        assert_eq!(receiver.deliver_payments(&path).await, [""; 0]);
    }
}

#[tokio::test]
async fn payments_that_no_webhook_can_have_delivered_get_receipt_ids() {
    let (directory, receiver) = (tempfile::tempdir().unwrap(), IdReceiver::start_server(usize::MAX).await);
    let (path, setup) = copy_till("terminal-v3", directory.path());
    fs::remove_file(path.with_added_extension("webhook")).unwrap();
    write_id_offset(directory.path(), &setup, "null");
    for path in [path, copy_fixture("terminal-v1.db", directory.path())] {
        let records = read_payment_records::<Terminal>(&path, 1, u32::MAX).unwrap();
        assert_eq!(receiver.deliver_payments(&path).await, [0, 1].map(|index| records[index].payment.id.to_string()));
    }
}

#[test]
fn list_after_an_upgrade_is_checked_against_skipped_payments_only_if_it_is_the_first() {
    let skip_script = "DELETE FROM payments WHERE sequence = 2; INSERT INTO gaps VALUES (2, 2, 'skipped');";
    let restore_script = format!("{skip_script} UPDATE invoices SET expiry_ms = NULL, first_sequence = 1");
    let import_script = format!("{skip_script} UPDATE invoices SET expiry_ms = NULL, first_sequence = 3");
    // An invoice is compared with the skipped ranges that end at its `first_sequence` or later.
    for (name, script, expected_first_sequence) in [
        ("terminal-v2", restore_script.as_str(), 2),
        ("terminal-v2", &import_script, 3),
        ("terminal-v3", "UPDATE invoices SET first_sequence = 2", 1),
        ("terminal-v3", "", 3),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let (path, _) = copy_till(name, directory.path());
        Connection::open(&path).unwrap().execute_batch(script).unwrap();
        upgrade_database::<Terminal>(&path, None, None).unwrap();
        Terminal::add_invoices(&path, &[build_invoice("N", 1)]).unwrap();
        let query = "SELECT first_sequence FROM invoices WHERE reference = CAST('N' AS BLOB)";
        let first_sequence = Connection::open(&path).unwrap().query_row(query, [], |row| row.get(0));
        assert_eq!(first_sequence, Ok(expected_first_sequence), "{name} after {script:?}");
    }
}

#[test]
fn reader_follows_the_commits_of_a_running_earlier_release() {
    let directory = tempfile::tempdir().unwrap();
    let (path, _) = copy_till("terminal-v3", directory.path());
    let (checkout, reference) = (Checkout::open(&path).unwrap(), build_invoice("B", 0).reference);
    assert_eq!(checkout.read_invoice(&reference).unwrap().status, InvoiceStatus::Unknown);
    Connection::open(&path)
        .unwrap()
        .execute_batch("UPDATE invoices SET status = 'paid', paid_by_sequence = 4")
        .unwrap();
    assert_eq!(checkout.read_invoice(&reference).unwrap().status, InvoiceStatus::Paid { sequence: 4 });
}

/// Stores the identity of the file `path` in it, as its release would have.
pub(super) fn bind_fixture(path: &Path) {
    let creation_time = path.metadata().unwrap().created().unwrap().duration_since(std::time::UNIX_EPOCH).unwrap();
    let file_id = format!("created {}", creation_time.as_nanos());
    Connection::open(path).unwrap().execute("UPDATE consumer SET file_id = ?", [file_id]).unwrap();
}

#[tokio::test]
async fn original_in_format_3_without_webhook_files_gets_receipt_ids() {
    let (directory, receiver) = (tempfile::tempdir().unwrap(), IdReceiver::start_server(usize::MAX).await);
    let path = copy_fixture("terminal-v3/till.db", directory.path());
    bind_fixture(&path);
    let expected_id = read_payment_records::<Terminal>(&path, 1, 1).unwrap()[0].payment.id.to_string();
    assert_eq!(receiver.deliver_with_confirmation(&path, Some(9)).await.unwrap()[0], expected_id);
}

/// Checks that the till from `create_till` delivers payment `sequence` only after a confirmation, which decides its ID.
async fn assert_id_needs_confirmation(sequence: u64, create_till: impl Fn(&Path) -> PathBuf) {
    for last_numeric_sequence in [0, sequence] {
        let (directory, receiver) = (tempfile::tempdir().unwrap(), IdReceiver::start_server(usize::MAX).await);
        let path = create_till(directory.path());
        let error = receiver.deliver_with_confirmation(&path, None).await.unwrap_err();
        assert!(matches!(error, WebhookError::UnknownId(it) if it == sequence), "{error}");
        let receipt_id = read_payment_records::<Terminal>(&path, sequence, 1).unwrap()[0].payment.id;
        let expected_id = if last_numeric_sequence == 0 { receipt_id.to_string() } else { sequence.to_string() };
        assert_eq!(
            receiver.deliver_with_confirmation(&path, Some(last_numeric_sequence)).await.unwrap()[0],
            expected_id
        );
        Webhook::reset_position(&path).unwrap();
        assert!(receiver.deliver_payments(&path).await.contains(&expected_id));
    }
}

#[tokio::test]
async fn copy_without_webhook_files_asks_for_its_ids() {
    let create_till = |directory: &Path| {
        let path = copy_fixture("terminal-v3/till.db", directory);
        Connection::open(&path).unwrap().execute_batch("UPDATE payments SET timestamp_ms = 1").unwrap();
        path
    };
    assert_id_needs_confirmation(2, create_till).await;
}

/// The backup cannot tell whether its original delivered payment 3 before or after an upgrade.
#[tokio::test]
async fn backup_in_format_3_asks_for_the_id_of_a_later_payment() {
    let create_till = |directory: &Path| {
        let (path, _) = copy_till("terminal-v3", directory);
        // The conversion precedes payment 3, whose row stands for the payment that the backup processes again.
        let script = "UPDATE consumer SET next_sequence = 3; UPDATE payments SET timestamp_ms = 1";
        Connection::open(&path).unwrap().execute_batch(script).unwrap();
        path
    };
    assert_id_needs_confirmation(3, create_till).await;
}

/// This till equals one whose webhook has delivered every payment, and whose position file was deleted.
#[tokio::test]
async fn first_webhook_of_format_2_asks_for_its_ids() {
    let create_till = |directory: &Path| {
        let path = copy_fixture("terminal-v2/till.db", directory);
        bind_fixture(&path);
        path
    };
    assert_id_needs_confirmation(1, create_till).await;
}

#[tokio::test]
#[should_panic(expected = "known issue: another lane has the same webhook-id")]
async fn known_issue_payment_of_format_3_keeps_a_numeric_webhook_id() {
    let (directory, receiver) = (tempfile::tempdir().unwrap(), IdReceiver::start_server(usize::MAX).await);
    let (path, setup) = copy_till("terminal-v3", directory.path());
    write_id_offset(directory.path(), &setup, "0");
    assert_ne!(receiver.deliver_payments(&path).await, ["3"], "known issue: another lane has the same webhook-id");
}

#[tokio::test]
async fn gateway_that_does_not_answer_may_know_an_earlier_consumer() {
    let pool = GatewayPool::new(["http://127.0.0.1:0"]).unwrap();
    let lane_id = LaneId { chain_id: ChainId::ZERO, address: Address([1; 32]), lane: Lane(0) };
    assert!(may_have_earlier_consumer(&pool, lane_id).await);
}
