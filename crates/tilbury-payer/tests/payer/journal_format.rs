//! Opens the journals and the signed file that releases 0.1.0 to 0.3.0 have written.

use std::path::Path;

use tilbury_payer::{BatchName, EarlierJournal, TransactionFile, TransactionFileError};

#[test]
fn journal_of_each_format_names_its_batch_and_no_other() {
    for name in ["journal-v1", "journal-v2", "journal-v3"] {
        let directory = tempfile::tempdir().unwrap();
        // The first has its latest commits in a write-ahead log.
        for entry in Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name).read_dir().unwrap() {
            let entry = entry.unwrap();
            std::fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
        }
        let journal = EarlierJournal::open(&directory.path().join("payer.key.journal")).unwrap();
        let contains_batch = |name: &str| journal.contains_batch(&BatchName::Explicit(name.into())).unwrap();
        assert_eq!(["payroll", "other"].map(contains_batch), [true, false], "{name}");
    }
}

#[test]
fn other_database_is_no_journal() {
    let file = tempfile::NamedTempFile::new().unwrap();
    assert_eq!(EarlierJournal::open(file.path()).err().map(|error| error.get_code()), Some("storage_failed"));
}

#[test]
fn transaction_file_of_release_0_3_keeps_its_rows_and_signatures() {
    let text = include_str!("../fixtures/journal-v3/payroll.json");
    let chain_id =
        serde_json::from_value(serde_json::from_str::<serde_json::Value>(text).unwrap()["chain_id"].take()).unwrap();
    let file = TransactionFile::from_bytes(text.as_bytes(), chain_id).unwrap();
    let rows =
        Vec::from_iter(file.list_rows().iter().map(|row| (row.line_number, row.leg.get_transfer().unwrap().amount.0)));
    assert_eq!(rows, [(2, 100), (3, 200), (4, 300)]);
    assert_eq!((file.sent_rows.len(), file.list_signers()), (1, vec![file.account]));
    let result =
        TransactionFile::from_bytes(text.replace("\"is_sent\": false", "\"is_sent\": true").as_bytes(), chain_id);
    assert!(matches!(result, Err(TransactionFileError::SignedSentRow(3))), "{result:?}");
}
