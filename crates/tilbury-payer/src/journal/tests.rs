//! What the migrations make of the journals that the released versions wrote.

use tilbury_types::{Ed25519SecretKey, Receipt, ReceiptDetail, TransactionId};

use super::*;
use crate::chain::FinalReceipt;
use crate::identity::BatchSigner;

/// Opens a copy of the fixture `name`, and returns it with the attempts of its batch `payroll`.
fn open_fixture(name: &str) -> (Journal, Vec<Attempt>, tempfile::TempDir) {
    let directory = tempfile::tempdir().unwrap();
    for entry in Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name).read_dir().unwrap().flatten() {
        std::fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
    }
    let path = directory.path().join("payer.key.journal");
    let sender = Connection::open(&path).unwrap().query_row("SELECT address FROM sender", [], |row| row.get(0));
    let journal =
        Journal::open_unchanged(&path, &Journal::read_chain_id(&path).unwrap(), &Address(sender.unwrap())).unwrap();
    let attempts = journal.load_attempts("payroll").unwrap();
    (journal, attempts, directory)
}

/// Stores a receipt with the transfer of `attempt`, as a run does that has no pending attempt with `id`.
fn store_receipt(
    journal: &Journal,
    attempt: &Attempt,
    (outgoing_sequence, id): (u64, TransactionId),
    code: ResultCode,
) {
    let detail =
        ReceiptDetail::Transfer { transfer: get_transfer(attempt.get_action()).unwrap().clone(), incoming_sequence: 1 };
    let receipt = Receipt {
        id,
        sender: attempt.transaction.body.sender,
        outgoing_sequence,
        fee: Default::default(),
        code,
        detail,
    };
    receipts::insert_receipt(&journal.database, &FinalReceipt { receipt, height: Height(1), timestamp_ms: 1 }, false)
        .unwrap();
}

#[test]
fn receipt_of_a_migrated_attempt_is_not_foreign() {
    let (journal, attempts, _directory) = open_fixture("journal-v1");
    store_receipt(&journal, &attempts[0], (1, attempts[0].id), ResultCode::SUCCESS);
    store_receipt(&journal, &attempts[0], (2, TransactionId([1; 32])), ResultCode::SUCCESS);
    let receipts = journal.list_foreign_receipts(1).unwrap();
    assert_eq!(receipts.iter().map(|receipt| receipt.summary.sequence).collect::<Vec<_>>(), [2]);
}

#[test]
fn dry_run_leaves_a_released_journal_in_its_format() {
    for (name, expected_version) in [("journal-v1", 1), ("journal-v2", 2)] {
        let (journal, _, directory) = open_fixture(name);
        let file = Connection::open(directory.path().join("payer.key.journal")).unwrap();
        assert_eq!(file.pragma_query_value(None, "user_version", |row| row.get(0)), Ok(expected_version));
        assert_eq!(journal.is_from_first_release().unwrap(), expected_version == 1);
    }
}

/// Receipt 1 of the fixture is a failed transfer of another journal, 2 a paid one, and 3 and 4 are its own.
#[test]
fn failed_foreign_receipt_of_format_2_is_fetched_again() {
    let (journal, attempts, _directory) = open_fixture("journal-v2");
    assert_eq!(attempts.iter().map(|attempt| attempt.fate.unwrap().is_paid()).collect::<Vec<_>>(), [true, false]);
    assert_eq!(journal.list_missing_ranges(1..=4).unwrap(), []);
    assert_eq!(journal.list_unfetched_ranges(1..=4).unwrap().into_iter().flatten().collect::<Vec<_>>(), [1]);
    assert_eq!((journal.read_history_bounds().unwrap().0, journal.list_foreign_receipts(1).unwrap().len()), (0, 1));
    let ReceiptSummary { id, code, .. } = journal.list_receipts(1, u64::MAX).unwrap()[0];
    store_receipt(&journal, &attempts[1], (1, id), code);
    assert_eq!(journal.list_unfetched_ranges(1..=4).unwrap(), []);
    assert_eq!(journal.list_foreign_receipts(1).unwrap().len(), 2);
}

#[test]
fn key_file_recognizes_a_transaction_of_version_0_2() {
    let (journal, attempts, _directory) = open_fixture("journal-v2");
    let (signer, Attempt { id, transaction, .. }) = (Ed25519SecretKey::from_seed([1; 32]).into(), &attempts[0]);
    let receipts = [(*id, transaction.body.valid_until_ms - 30_000)].into();
    let recognitions = BatchSigner::new(&journal.chain_id, &signer, "payroll").recognize_receipts(
        &transaction.body.action,
        1,
        receipts,
    );
    assert_eq!(recognitions.iter().map(|recognition| recognition.id).collect::<Vec<_>>(), [*id]);
}

/// A key file of version 0.2.0 tests online receipts only against the salt that it would use itself.
#[test]
fn key_file_signs_with_the_salt_of_version_0_2() {
    let (journal, attempts, _directory) = open_fixture("journal-v2");
    let (signer, body) = (Ed25519SecretKey::from_seed([1; 32]).into(), &attempts[0].transaction.body);
    let transaction = BatchSigner::new(&journal.chain_id, &signer, "payroll").sign_row(&body.action, 0, 0).unwrap();
    assert_eq!(transaction.body.salt, body.salt);
}
