//! A backup that is copied over the block log's directory.

use std::fs;
use std::path::Path;

use tempfile::tempdir;
use tilbury_storage::*;
use tilbury_types::Height;

use crate::block_log::{assert_retained, open_log, write_chain};
use crate::fixtures::*;

const SEGMENT_SIZE: u64 = 8000;

/// Writes `chain`, and then overwrites the files that existed after `backup_length` blocks with their content of that time.
fn write_overwritten_log(directory: &Path, chain: &[StoredBlock], backup_length: usize) {
    write_chain(&mut open_log(directory, SEGMENT_SIZE).0, &chain[..backup_length]);
    let paths = list_file_names(directory).into_iter().map(|name| directory.join(name));
    let backup = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
    write_chain(&mut open_log(directory, SEGMENT_SIZE).0, chain);
    backup.into_iter().for_each(|(content, path)| fs::write(path, content).unwrap());
}

#[test]
fn log_continues_from_an_older_copy_of_a_segment_and_keeps_the_later_ones() {
    let (chain, mut rewind_count) = (build_chain(30), 0);
    for backup_length in 3..16 {
        let directory = tempdir().unwrap();
        write_overwritten_log(directory.path(), &chain, backup_length);
        let file_names = list_file_names(directory.path());
        let mut log = open_log(directory.path(), SEGMENT_SIZE).0;
        let Height(final_count) = *log.get_reader().get_retained_range().unwrap().end();
        assert!([backup_length - 2, 28].contains(&(final_count as usize)));
        rewind_count += usize::from(final_count < 28);
        assert_retained(log.get_reader(), &chain[..final_count as usize]);
        let is_kept = |name| ["", "superseded"].iter().any(|parent| directory.path().join(parent).join(name).exists());
        assert!(file_names.iter().all(is_kept));
        write_chain(&mut log, &chain);
        drop(log);
        assert_retained(open_log(directory.path(), SEGMENT_SIZE).0.get_reader(), &chain[..28]);
    }
    assert!(rewind_count > 0);
}

#[test]
fn archive_refuses_an_older_copy_of_a_segment() {
    let directory = tempdir().unwrap();
    open_log(directory.path(), SEGMENT_SIZE).0.mark_as_archive().unwrap();
    write_overwritten_log(directory.path(), &build_chain(30), 1);
    let file_names = list_file_names(directory.path());
    let message = BlockLog::open(directory.path(), CHAIN_ID, SEGMENT_SIZE).unwrap_err().to_string();
    assert!(message.contains("000000000000.log") && message.contains("older copy"), "{message}");
    assert_eq!(list_file_names(directory.path()), file_names);
}
