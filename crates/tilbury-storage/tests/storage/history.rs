//! The history store.

use std::path::Path;

use tempfile::tempdir;
use tilbury_storage::*;
use tilbury_types::merkle::{MerkleTree, hash_history_leaf};
use tilbury_types::{AncestryProof, Hash, Header, Height};

use crate::fixtures::*;

/// A span of this size holds about seven headers.
const SPAN_SIZE: u64 = 2900;

fn build_headers(count: usize) -> Vec<Header> {
    let build_next = |parent: &Header| Some(build_header(parent.height.0 + 1, parent.compute_hash()));
    std::iter::successors(Some(build_header(0, Hash::ZERO)), build_next).take(count).collect()
}

#[test]
fn builds_same_paths_as_in_memory_tree() {
    for span_size in [u64::MAX, SPAN_SIZE] {
        let (directory, headers) = (tempdir().unwrap(), build_headers(70));
        assert_proves_headers(&write_headers(directory.path(), span_size, &headers), &headers, 0);
    }
}

fn write_headers(directory: &Path, span_size: u64, headers: &[Header]) -> HistoryStore {
    let store = HistoryStore::open(directory, span_size).unwrap();
    headers.iter().for_each(|header| store.append(header).unwrap());
    store.sync().unwrap();
    store
}

/// Asserts that `store` proves each of `headers` from `first_height` on against each later one.
fn assert_proves_headers(store: &HistoryStore, headers: &[Header], first_height: usize) {
    let build_proof =
        |height: usize, size: usize| store.build_ancestry_proof(Height(height as u64), Height(size as u64)).unwrap();
    for size in 1..=headers.len() {
        let tree =
            MerkleTree::new(headers[..size].iter().map(|header| hash_history_leaf(&header.compute_hash())).collect());
        for (height, header) in headers[..size].iter().enumerate().skip(first_height) {
            assert_eq!(
                build_proof(height, size),
                Some(AncestryProof { header: header.clone(), path: tree.build_path(height as u64) })
            );
        }
    }
    assert_eq!((build_proof(5, 5), build_proof(first_height, headers.len() + 1)), (None, None));
}

#[test]
fn counts_headers_at_every_length() {
    let directory = tempdir().unwrap();
    let store = HistoryStore::open(directory.path(), u64::MAX).unwrap();
    for header in build_headers(5000) {
        assert_eq!(store.find_gap(header.height).unwrap(), Some(header.height..=header.height));
        assert_eq!(store.read_header(header.height).unwrap(), None);
        store.append(&header).unwrap();
    }
}

#[test]
fn refuses_gap_and_conflict() {
    let (directory, headers) = (tempdir().unwrap(), build_headers(4));
    let store = HistoryStore::open(directory.path(), u64::MAX).unwrap();
    headers[..2].iter().for_each(|header| store.append(header).unwrap());
    assert!(matches!(store.append(&headers[3]), Err(StorageError::Gap { found: 3, expected: 2, .. })));
    for height in [1, 2] {
        assert!(matches!(store.append(&build_header(height, Hash([9; 32]))), Err(StorageError::InvalidAppend(_))));
    }
}

#[test]
fn repeated_appends_restore_torn_tail() {
    let (directory, headers) = (tempdir().unwrap(), build_headers(9));
    let path = directory.path().join("headers.log");
    let write_headers = || {
        let store = HistoryStore::open(directory.path(), u64::MAX).unwrap();
        let initial_count = store.find_gap(Height(100)).unwrap().unwrap().start().0;
        headers.iter().for_each(|header| store.append(header).unwrap());
        (initial_count, std::fs::read(&path).unwrap().split_off(FIRST_RECORD_OFFSET as usize))
    };
    let (_, expected_records) = write_headers();
    modify_file(&path, |bytes| bytes.truncate(bytes.len() - 500));
    assert_eq!(write_headers(), (7, expected_records));
}

#[test]
fn pruning_removes_whole_files_and_keeps_every_later_proof() {
    let (directory, headers) = (tempdir().unwrap(), build_headers(70));
    write_headers(directory.path(), SPAN_SIZE, &headers).prune(Height(40)).unwrap();
    let store = HistoryStore::open(directory.path(), SPAN_SIZE).unwrap();
    let first_height = store.find_gap(Height(69)).unwrap().unwrap().end().next();
    assert!((33..=40).contains(&first_height.0), "{first_height}");
    assert_eq!(list_file_names(directory.path())[0], format!("{:012}.log", first_height.0));
    assert_eq!(store.read_header(Height(first_height.0 - 1)).unwrap(), None);
    assert!(matches!(store.append(&headers[0]), Err(StorageError::Gap { .. })));
    assert_proves_headers(&store, &headers, first_height.0 as usize);
}

#[test]
fn gap_is_filled_by_insertions_from_above_and_appends_from_below() {
    let ([source_directory, directory], headers) = ([(); 2].map(|()| tempdir().unwrap()), build_headers(70));
    let source = write_headers(source_directory.path(), SPAN_SIZE, &headers);
    let store = write_headers(directory.path(), SPAN_SIZE, &headers[..10]);
    let copy_headers = |first_height, last_height| {
        let (frontier, headers) = source.read_headers(Height(first_height)..=Height(last_height)).unwrap().unwrap();
        store.insert_headers(&frontier, &headers).unwrap();
        store.find_gap(Height(60)).unwrap().map(|gap| (gap.start().0, gap.end().0))
    };
    assert_eq!(copy_headers(51, 60), Some((10, 50)));
    headers[61..].iter().for_each(|header| store.append(header).unwrap());
    assert_proves_headers(&store, &headers, 51);
    assert_eq!(store.build_ancestry_proof(Height(9), Height(60)).unwrap(), None);
    assert_eq!(store.read_headers(Height(9)..=Height(52)).unwrap(), None);
    assert_eq!([copy_headers(9, 50), copy_headers(30, 55)], [Some((10, 50)); 2], "an overlap has no effect");
    assert_eq!(copy_headers(30, 50), Some((10, 29)));
    headers[10..35].iter().for_each(|header| store.append(header).unwrap());
    store.sync().unwrap();
    drop(store);
    let store = HistoryStore::open(directory.path(), SPAN_SIZE).unwrap();
    assert_eq!(store.find_gap(Height(69)).unwrap(), None);
    assert_proves_headers(&store, &headers, 0);
}

#[test]
fn insertion_that_contradicts_its_stored_parent_is_refused() {
    let (directory, headers) = (tempdir().unwrap(), build_headers(5));
    let store = write_headers(directory.path(), SPAN_SIZE, &headers);
    let frontier = collect_frontier(Height(5), |_, _| Ok::<_, ()>(Hash::ZERO)).unwrap();
    assert!(matches!(
        store.insert_headers(&frontier, &[build_header(5, Hash::ZERO)]),
        Err(StorageError::InvalidAppend(_))
    ));
}

#[test]
fn appends_syncs_and_insertions_run_concurrently() {
    let ([source_directory, directory], headers) = ([(); 2].map(|()| tempdir().unwrap()), build_headers(200));
    let source = write_headers(source_directory.path(), u64::MAX, &headers);
    let store = HistoryStore::open(directory.path(), SPAN_SIZE).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| headers.iter().for_each(|header| store.append(header).unwrap()));
        for height in (10..190).step_by(10) {
            let (frontier, page) = source.read_headers(Height(height)..=Height(height + 4)).unwrap().unwrap();
            store.insert_headers(&frontier, &page).unwrap();
            store.sync().unwrap();
        }
    });
    assert_eq!(store.read_headers(Height(0)..=Height(199)).unwrap().unwrap().1, headers);
}
