//! What the migrations make of the files that the releases wrote.

use std::path::{Path, PathBuf};

use rusqlite::Connection;
use tempfile::TempDir;
use tilbury_types::{Amount, Receipt};

use crate::batch::Batch;
use crate::chain::FinalReceipt;
use crate::comparison::{OtherPayments, Scope};
use crate::decision::{Policy, decide_rows};
use crate::journal::{RunRecord, StoredReceipt};
use crate::model::world::{Payment, build_rows, parse_name};
use crate::{Journal, PayError, TransactionFile, TransactionFileError};

/// Returns a copy of the fixture `name`, and the path of its journal.
fn copy_fixture(name: &str) -> (TempDir, PathBuf) {
    let directory = tempfile::tempdir().unwrap();
    for entry in Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name).read_dir().unwrap().flatten() {
        std::fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
    }
    let path = directory.path().join("payer.key.journal");
    (directory, path)
}

fn create_batch(name: &str, payments: &[Payment]) -> Batch {
    let record = RunRecord { name: name.into(), is_named: true, ..RunRecord::default() };
    Batch { name: parse_name(name), rows: build_rows(payments), record }
}

fn compare_batch(journal: &Journal, batch: &Batch) -> Result<(), PayError> {
    let state = batch.load_state(journal)?;
    let scope = Scope::load(journal, batch, &state)?;
    let mut repeats = crate::repeats::Repeats::default();
    OtherPayments::load(journal, &[(batch, &state)])?.compare_rows(
        batch,
        &scope,
        &Vec::from_iter(&batch.rows),
        &mut repeats,
    )?;
    repeats.into_result()
}

#[test]
fn journal_is_migrated_when_it_is_opened_for_writing() {
    for format in 1..=3 {
        let (_directory, path) = copy_fixture(&format!("journal-v{format}"));
        let read_format =
            || Connection::open(&path).unwrap().pragma_query_value(None, "user_version", |row| row.get(0));
        let Journal { chain_id, sender, .. } = Journal::open_existing(&path).unwrap();
        assert_eq!(read_format(), Ok(format));
        let journal = Journal::open(&path, &chain_id, &sender).unwrap();
        assert_eq!(read_format(), Ok(4));
        assert!(
            create_batch("payroll", &[]).load_state(&journal).unwrap().receipts.iter().any(StoredReceipt::is_success)
        );
    }
}

#[test]
fn payment_of_release_0_1_stops_a_copy_and_counts_once_after_its_receipt_is_fetched() {
    let (_directory, path) = copy_fixture("journal-v1");
    let journal = Journal::open_existing(&path).unwrap();
    let list_receipts = || create_batch("payroll", &[]).load_state(&journal).unwrap().receipts;
    let StoredReceipt { id, height, code, leg, .. } =
        list_receipts().into_iter().find(StoredReceipt::is_success).unwrap();
    let (copy, sender) = (Batch { rows: vec![leg.unwrap().into()], ..create_batch("copy.csv", &[]) }, journal.sender);
    assert!(matches!(compare_batch(&journal, &copy), Err(PayError::UnreportedPayment { .. })));
    journal.mark_reported("payroll").unwrap();
    assert!(matches!(compare_batch(&journal, &copy), Err(PayError::CopiedFile { batch_name: Some(_), .. })));

    let detail = copy.rows[0].leg.to_receipt_detail(&sender, 1);
    let receipt = Receipt { id, sender, outgoing_sequence: 1, fee: Amount(1), code, detail };
    journal
        .insert_receipts(&[FinalReceipt { receipt, height, block_hash: tilbury_types::Hash([0; 32]), timestamp_ms: 1 }])
        .unwrap();
    assert_eq!(Vec::from_iter(list_receipts().iter().map(|receipt| receipt.sequence)), [0, 0, 1]);
}

/// Receipt 1 of the fixture is a failed transfer of another journal, 2 a paid one, and 3 and 4 are its own.
#[test]
fn failed_foreign_receipt_of_format_2_is_fetched_again() {
    let (_directory, path) = copy_fixture("journal-v2");
    let journal = Journal::open_existing(&path).unwrap();
    let receipts = create_batch("payroll", &[]).load_state(&journal).unwrap().receipts;
    assert_eq!(Vec::from_iter(receipts.iter().map(|it| (it.sequence, it.is_success()))), [(3, true), (4, false)]);
    assert_eq!(
        (journal.list_missing_ranges(1..=4).unwrap(), journal.read_history_bounds().unwrap().0),
        (vec![1..=1], 0)
    );
    assert!(journal.list_receipts_after(1).unwrap().iter().all(|receipt| receipt.leg.is_some()));
}

/// In the fixture, `payroll` has a paid, a failed and a pending row. `refused` lacked funds, and 7.00 USD with its
/// recipient and reference were then paid without a name.
#[test]
fn journal_of_release_0_3_keeps_every_result_and_refusal() {
    let (_directory, path) = copy_fixture("journal-v3");
    let journal = Journal::open_existing(&path).unwrap();
    let batch = create_batch("payroll", &[(2, 100, "INV-1"), (3, 200, "INV-2"), (4, 300, "INV-3"), (5, 400, "INV-4")]);
    let policy = Policy { start_sequence: u64::MAX, ..Policy::default() };
    let decision = decide_rows(&batch.name, &batch.rows, &batch.load_state(&journal).unwrap(), &policy);
    assert_eq!(
        Vec::from_iter(decision.results.iter().map(|it| it.get_status())),
        ["paid", "failed", "unknown", "not_sent"]
    );
    assert_eq!((decision.due_rows, decision.conflict), (vec![1, 3], None));
    let is_refused = |name| compare_batch(&journal, &create_batch(name, &[(4, 800, "rent")])).is_err();
    assert_eq!(["refused", "new"].map(is_refused), [true, false]);
}

#[test]
fn transaction_file_of_release_0_3_keeps_its_rows_and_signatures() {
    let (directory, path) = copy_fixture("journal-v3");
    let Journal { chain_id, sender, .. } = Journal::open_existing(&path).unwrap();
    let text = std::fs::read_to_string(directory.path().join("payroll.json")).unwrap();
    let file = TransactionFile::from_bytes(text.as_bytes(), chain_id).unwrap();
    assert_eq!(file.list_rows(), build_rows(&[(2, 100, "INV-1"), (3, 200, "INV-2"), (4, 300, "INV-3")]));
    assert_eq!((file.sent_rows.len(), file.list_signers()), (1, vec![sender]));
    let result =
        TransactionFile::from_bytes(text.replace("\"is_sent\": false", "\"is_sent\": true").as_bytes(), chain_id);
    assert!(matches!(result, Err(TransactionFileError::SignedSentRow(3))), "{result:?}");
}
