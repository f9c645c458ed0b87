//! Atomic files and record files.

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
fn applies_the_migrations_after_the_stored_version_in_order() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("file");
    let migrations: [Migration<'_>; 2] =
        [&|payload| Ok([payload, b"3"].concat()), &|payload| Ok([payload, b"4"].concat())];
    let read_version = |version, migrations| {
        write_atomic_file(&path, FileFormat { version, ..FORMAT }, version.to_string().as_bytes()).unwrap();
        read_migrated_file(&path, FileFormat { version: 4, ..FORMAT }, migrations)
    };
    for (version, expected) in [(2, "234"), (3, "34"), (4, "4")] {
        assert_eq!(read_version(version, &migrations).unwrap(), Some(expected.into()));
    }
    for version in [1, 5] {
        assert!(matches!(read_version(version, &migrations), Err(StorageError::UnsupportedVersion { .. })));
    }
    let failing_migrations: [Migration<'_>; 2] = [migrations[0], &|_| Err("refused".into())];
    assert!(matches!(read_version(2, &failing_migrations), Err(StorageError::Migration { version: 3, .. })));
}

/// Returns the number of bytes that this thread has passed to write system calls.
#[cfg(target_os = "linux")]
fn read_written_size() -> usize {
    let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
    counters.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap()
}

/// After a failed fsync the unsynced records are clean pages, which a second fsync does not write.
#[cfg(target_os = "linux")]
#[test]
fn record_file_writes_unsynced_records_again_when_it_opens() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("file");
    let payloads = [vec![1; 50_000], vec![2; 9000], vec![3; 700]];
    let end_offsets = write_records(&path, &payloads);
    let initial_size = read_written_size();
    assert_eq!(read_payloads(&path).unwrap(), payloads);
    let written_size = read_written_size() - initial_size;
    assert!((end_offsets[2] - end_offsets[0]..end_offsets[0]).contains(&written_size), "{written_size} bytes");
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
