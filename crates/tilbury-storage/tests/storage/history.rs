//! The history store.

use tempfile::tempdir;
use tilbury_storage::*;
use tilbury_types::merkle::{MerkleTree, hash_history_leaf};
use tilbury_types::{AncestryProof, Hash, Header, Height};

use crate::fixtures::*;

fn build_headers(count: usize) -> Vec<Header> {
    let build_next = |parent: &Header| Some(build_header(parent.height.0 + 1, parent.compute_hash()));
    std::iter::successors(Some(build_header(0, Hash::ZERO)), build_next).take(count).collect()
}

#[test]
fn builds_same_paths_as_in_memory_tree() {
    let (directory, headers) = (tempdir().unwrap(), build_headers(70));
    let mut store = HistoryStore::open(directory.path()).unwrap();
    headers.iter().for_each(|header| store.append(header).unwrap());
    let build_proof = |height: usize, size: usize| {
        store.get_reader().build_ancestry_proof(Height(height as u64), Height(size as u64)).unwrap()
    };
    for size in 1..=headers.len() {
        let tree =
            MerkleTree::new(headers[..size].iter().map(|header| hash_history_leaf(&header.compute_hash())).collect());
        for (height, header) in headers[..size].iter().enumerate() {
            assert_eq!(
                build_proof(height, size),
                Some(AncestryProof { header: header.clone(), path: tree.build_path(height as u64) })
            );
        }
    }
    assert_eq!((build_proof(5, 5), build_proof(5, 71)), (None, None));
}

#[test]
fn counts_headers_at_every_length() {
    let directory = tempdir().unwrap();
    let mut store = HistoryStore::open(directory.path()).unwrap();
    for header in build_headers(5000) {
        assert_eq!(store.get_reader().get_header_count(), header.height.0);
        assert_eq!(store.get_reader().read_header(header.height).unwrap(), None);
        store.append(&header).unwrap();
    }
}

#[test]
fn refuses_gap_and_conflict() {
    let (directory, headers) = (tempdir().unwrap(), build_headers(4));
    let mut store = HistoryStore::open(directory.path()).unwrap();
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
        let mut store = HistoryStore::open(directory.path()).unwrap();
        let initial_count = store.get_reader().get_header_count();
        headers.iter().for_each(|header| store.append(header).unwrap());
        (initial_count, std::fs::read(&path).unwrap().split_off(FIRST_RECORD_OFFSET as usize))
    };
    let (_, expected_records) = write_headers();
    modify_file(&path, |bytes| bytes.truncate(bytes.len() - 500));
    assert_eq!(write_headers(), (7, expected_records));
}
