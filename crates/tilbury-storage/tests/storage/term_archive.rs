//! The term archive.

use std::fs;

use tempfile::tempdir;
use tilbury_storage::*;
use tilbury_types::*;

use crate::fixtures::*;

fn build_record(term: u8) -> TermRecord {
    let root = build_header(u64::from(term) * 200, Hash::ZERO);
    let difference = SetDifference { seat_count: 1, changes: Vec::new() };
    let handoff = (term > 0).then(|| HandoffProof { finality: build_proof(&root), difference });
    let election = TermElection { seats: vec![Seat { vote_key: BlsPublicKey([term; 48]), stake: Stake(1) }], handoff };
    let signatures = (0..3).map(|index| (BlsPublicKey([index; 48]), BlsSignature([term; 96]))).collect();
    TermRecord { election, root: Some(root), signatures }
}

/// Appends `records` in the order of a running chain: a term's last signature follows the next election.
fn write_records(archive: &TermArchive, records: &[TermRecord]) {
    for (term, record) in (0..).map(Term).zip(records) {
        archive.append_election(term, &record.election).unwrap();
        if let Some(previous) = term.previous() {
            archive.append_signatures(previous, &records[previous.0 as usize].signatures).unwrap();
        }
        archive.append_root(term, record.root.as_ref().unwrap()).unwrap();
        let signature_count = if records.last() == Some(record) { 3 } else { 2 };
        archive.append_signatures(term, &record.signatures[..signature_count]).unwrap();
    }
}

fn read_records(archive: &TermArchive) -> Vec<TermRecord> {
    (0..).map_while(|term| archive.read_record(Term(term)).unwrap()).collect()
}

#[test]
fn backfills_from_records_and_refuses_gaps() {
    let directory = tempdir().unwrap();
    let archive = TermArchive::open(directory.path(), u64::MAX).unwrap();
    let rootless = TermRecord { root: None, signatures: Vec::new(), ..build_record(1) };
    assert!(matches!(archive.append_record(Term(1), &rootless), Err(StorageError::Gap { found: 1, expected: 0, .. })));
    assert!(matches!(archive.append_root(Term(0), &build_header(0, Hash::ZERO)), Err(StorageError::InvalidAppend(_))));
    archive.append_record(Term(0), &build_record(0)).unwrap();
    archive.append_record(Term(1), &rootless).unwrap();
    assert!(matches!(archive.append_signatures(Term(1), &[]), Err(StorageError::InvalidAppend(_))));
    assert_eq!(archive.find_gap(Term(3)).unwrap(), Some(Term(1)..=Term(3)));
    assert_eq!(read_records(&archive), [build_record(0), rootless]);
    archive.append_record(Term(1), &build_record(1)).unwrap();
    assert_eq!(read_records(&archive), [build_record(0), build_record(1)]);
}

#[test]
fn repeated_appends_restore_any_combination_of_torn_tails() {
    let (directory, records) = (tempdir().unwrap(), [0, 1, 2].map(build_record));
    write_records(&TermArchive::open(directory.path(), u64::MAX).unwrap(), &records);
    let paths = ["terms.log", "elections.index", "roots.index"].map(|name| directory.path().join(name));
    let originals = paths.clone().map(|path| fs::read(path).unwrap());
    let list_sizes = |index: usize, step| (FIRST_RECORD_OFFSET as usize..=originals[index].len()).rev().step_by(step);
    for log_size in list_sizes(0, 150) {
        for (elections_size, roots_size) in
            list_sizes(1, 25).flat_map(|size| list_sizes(2, 25).map(move |other| (size, other)))
        {
            for (index, size) in [log_size, elections_size, roots_size].into_iter().enumerate() {
                fs::write(&paths[index], &originals[index][..size]).unwrap();
            }
            let archive = TermArchive::open(directory.path(), u64::MAX).unwrap();
            write_records(&archive, &records);
            assert_eq!(read_records(&archive), records);
            assert_eq!(paths.each_ref().map(|path| get_file_size(path)), originals.each_ref().map(Vec::len));
        }
    }
}

#[test]
fn rebuilds_deleted_indexes() {
    let (directory, records) = (tempdir().unwrap(), [0, 1, 2].map(build_record));
    write_records(&TermArchive::open(directory.path(), u64::MAX).unwrap(), &records);
    ["elections.index", "roots.index"]
        .into_iter()
        .for_each(|name| fs::remove_file(directory.path().join(name)).unwrap());
    assert_eq!(read_records(&TermArchive::open(directory.path(), u64::MAX).unwrap()), records);
}

/// A span of this size holds two terms.
const SPAN_SIZE: u64 = 2000;

#[test]
fn terms_continue_across_spans_and_pruning_removes_the_oldest() {
    let (directory, records) = (tempdir().unwrap(), Vec::from_iter((0..9).map(build_record)));
    let archive = TermArchive::open(directory.path(), SPAN_SIZE).unwrap();
    for _ in 0..2 {
        write_records(&archive, &records);
        archive.sync().unwrap();
        assert_eq!((read_records(&archive), archive.find_gap(Term(7)).unwrap()), (records.clone(), None));
    }
    archive.prune(Term(5)).unwrap();
    drop(archive);
    let archive = TermArchive::open(directory.path(), SPAN_SIZE).unwrap();
    assert_eq!(archive.find_gap(Term(7)).unwrap(), Some(Term(0)..=Term(3)));
    assert_eq!(archive.read_record(Term(4)).unwrap().as_ref(), Some(&records[4]));
    assert_eq!(
        list_file_names(directory.path())[..3],
        ["elections", "log", "roots"].map(|it| format!("000000000004.{it}"))
    );
}

#[test]
fn gap_is_filled_with_every_handoff_and_signature() {
    let records = Vec::from_iter((0..12).map(build_record));
    // A page starts without a handoff, and ends without a root unless it has one term.
    let build_page = |first_term: usize, last_term: usize| {
        let mut page = records[first_term..=last_term].to_vec();
        page[0].election.handoff = None;
        if let [_, .., last] = &mut page[..] {
            (last.root, last.signatures) = (None, Vec::new());
        }
        page
    };
    for has_next_election in [false, true] {
        let directory = tempdir().unwrap();
        let archive = TermArchive::open(directory.path(), SPAN_SIZE).unwrap();
        write_records(&archive, &records[..3]);
        if has_next_election {
            archive.append_election(Term(3), &records[3].election).unwrap();
        }
        archive.insert_records(Term(9), &build_page(9, 9)).unwrap();
        (10..12).for_each(|term| archive.append_record(Term(term), &records[term as usize]).unwrap());
        while let Some(gap) = archive.find_gap(Term(10)).unwrap() {
            let first_term = gap.start().0.max(gap.end().0 - 2);
            archive
                .insert_records(Term(first_term), &build_page(first_term as usize, gap.end().0 as usize + 1))
                .unwrap();
            assert_ne!(archive.find_gap(Term(10)).unwrap(), Some(gap));
        }
        archive.sync().unwrap();
        drop(archive);
        assert_eq!(read_records(&TermArchive::open(directory.path(), SPAN_SIZE).unwrap()), records);
    }
}
