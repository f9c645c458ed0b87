//! Atomic files, the signer file and record files.

use std::fs;
use std::path::Path;

use tempfile::tempdir;
use tilbury_storage::*;

use crate::fixtures::{get_file_size, modify_file};

const FORMAT: FileFormat = FileFormat { magic: *b"TESTFILE", version: 1 };

fn read_payloads(path: &Path) -> Result<Vec<Vec<u8>>, StorageError> {
    let file = RecordFile::open(path, FORMAT)?;
    file.get_reader().iterate_records(FIRST_RECORD_OFFSET).map(|record| Ok(record?.payload)).collect()
}

/// Writes `payloads`, syncs only the first, and returns the end offset of each.
fn write_records(path: &Path, payloads: &[Vec<u8>]) -> Vec<usize> {
    let mut file = RecordFile::open(path, FORMAT).unwrap();
    let append_payload = |(index, payload): (usize, &Vec<u8>)| {
        file.append(3, payload).unwrap();
        if index == 0 {
            file.sync().unwrap();
        }
        get_file_size(path)
    };
    payloads.iter().enumerate().map(append_payload).collect()
}

#[test]
fn encodings_are_stable() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("file");
    write_records(&path, &[b"ab".to_vec()]);
    assert_eq!(
        fs::read(&path).unwrap(),
        b"TESTFILE\x01\0\0\0\x23\0\0\0\0\0\0\0\xdc\xba\xdb\x12\x02\0\0\0\x03\xcd\xa5\xbb\x16\x61\x62"
    );
    write_atomic_file(&path, FORMAT, b"ab").unwrap();
    assert_eq!(fs::read(&path).unwrap(), b"TESTFILE\x01\0\0\0\x61\x62\x53\xff\xae\x51");
}

#[test]
fn refuses_other_version_and_other_kind() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("file");
    let (next_version, other_kind) =
        (FileFormat { version: 2, ..FORMAT }, FileFormat { magic: *b"OTHERONE", ..FORMAT });
    write_records(&path, &[]);
    assert!(matches!(
        RecordFile::open(&path, next_version),
        Err(StorageError::UnsupportedVersion { found: 1, expected: 2, .. })
    ));
    assert!(matches!(RecordFile::open(&path, other_kind), Err(StorageError::Corrupt { offset: 0, .. })));
    write_atomic_file(&path, FORMAT, b"").unwrap();
    assert!(matches!(
        read_atomic_file(&path, next_version),
        Err(StorageError::UnsupportedVersion { found: 1, expected: 2, .. })
    ));
}

#[test]
fn signer_file_is_created_once_and_locked() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("validator/signer");
    assert_eq!(SignerFile::open(&path).unwrap().read().unwrap(), SignerContent::Missing);
    let mut signer_file = SignerFile::create_new(&path, b"first").unwrap();
    assert!(matches!(SignerFile::open(&path), Err(StorageError::Locked(_))));
    signer_file.write(b"second").unwrap();
    drop(signer_file);
    assert!(matches!(SignerFile::create_new(&path, b""), Err(StorageError::AlreadyExists(_))));
    fs::write(path.with_added_extension("tmp"), b"incomplete write").unwrap();
    assert_eq!(SignerFile::open(&path).unwrap().read().unwrap(), SignerContent::Valid(b"second".into()));
}

#[test]
fn signer_file_reports_any_changed_or_missing_byte() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("signer");
    let signer_file = SignerFile::create_new(&path, b"watermark").unwrap();
    let original = fs::read(&path).unwrap();
    for index in 0..original.len() {
        let mut changed = original.clone();
        changed[index] ^= 1;
        for bytes in [&changed[..], &original[..index]] {
            fs::write(&path, bytes).unwrap();
            assert!(matches!(signer_file.read(), Ok(SignerContent::Corrupt(_))), "index {index}");
        }
    }
}

#[test]
fn signer_file_stays_failed() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("signer");
    let mut signer_file = SignerFile::create_new(&path, b"first").unwrap();
    fs::create_dir(path.with_added_extension("tmp")).unwrap();
    assert!(matches!(signer_file.write(b"second"), Err(StorageError::Io { operation: "create", .. })));
    fs::remove_dir(path.with_added_extension("tmp")).unwrap();
    assert!(matches!(signer_file.write(b"third"), Err(StorageError::WriterFailed(_))));
    assert_eq!(signer_file.read().unwrap(), SignerContent::Valid(b"first".into()));
}

#[test]
fn record_file_recovers_from_cut_at_every_unsynced_byte() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("file");
    let payloads = [vec![1; 10], vec![], vec![0; 20], vec![4; 5]];
    let end_offsets = write_records(&path, &payloads);
    let original = fs::read(&path).unwrap();
    for size in 0..=original.len() {
        fs::write(&path, &original[..size]).unwrap();
        match end_offsets.partition_point(|end_offset| *end_offset <= size) {
            0 => assert!(matches!(read_payloads(&path), Err(StorageError::Corrupt { .. })), "size {size}"),
            count => assert_eq!(read_payloads(&path).unwrap(), payloads[..count]),
        }
    }
}

#[test]
fn record_file_recovers_from_any_lost_unsynced_blocks() {
    const BLOCK_SIZE: usize = 4096;
    let directory = tempdir().unwrap();
    let path = directory.path().join("file");
    let payloads: Vec<_> = (1..=8).map(|byte| vec![byte; 2500]).collect();
    let end_offsets = write_records(&path, &payloads);
    let original = fs::read(&path).unwrap();
    for lost_blocks in 1..1 << original.len().div_ceil(BLOCK_SIZE) {
        let is_lost = |offset: usize| offset >= end_offsets[0] && lost_blocks >> (offset / BLOCK_SIZE) & 1 == 1;
        let damaged: Vec<_> =
            (0..original.len()).map(|offset| if is_lost(offset) { 0 } else { original[offset] }).collect();
        fs::write(&path, damaged).unwrap();
        let first_lost_offset = (0..).find(|offset| is_lost(*offset)).unwrap();
        let count = end_offsets.partition_point(|end_offset| *end_offset <= first_lost_offset);
        // The intact records after the gap must not reappear once a record of the same size fills it.
        RecordFile::open(&path, FORMAT).unwrap().append(3, &payloads[0]).unwrap();
        assert_eq!(read_payloads(&path).unwrap(), [&payloads[..count], &payloads[..1]].concat());
    }
}

#[test]
fn record_file_reports_any_changed_synced_byte() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("file");
    for index in 0..write_records(&path, &[vec![1; 10]])[0] {
        modify_file(&path, |bytes| bytes[index] ^= 0x10);
        let result = read_payloads(&path);
        assert!(
            matches!(result, Err(StorageError::Corrupt { .. } | StorageError::UnsupportedVersion { .. })),
            "index {index}"
        );
        modify_file(&path, |bytes| bytes[index] ^= 0x10);
    }
}

#[test]
fn record_file_appends_more_records_than_one_system_call_takes() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("file");
    let payloads: Vec<_> = (0..3000).map(|index| vec![index as u8; index % 3]).collect();
    let slices: Vec<_> = payloads.iter().map(Vec::as_slice).collect();
    RecordFile::open(&path, FORMAT).unwrap().append_all(0, &slices).unwrap();
    assert_eq!(read_payloads(&path).unwrap(), payloads);
}
