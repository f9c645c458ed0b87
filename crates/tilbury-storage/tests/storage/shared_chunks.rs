//! Snapshots that omit the chunks of an earlier one.

use std::path::PathBuf;

use tempfile::tempdir;
use tilbury_storage::*;
use tilbury_types::{Hash, Height};

use crate::fixtures::*;

const CHUNK_SIZE: usize = 10_000;

/// Writes and prunes as a node does. Returns the number of chunks that were written.
fn write_snapshot(store: &SnapshotStore, height: u64, chunk_bytes: [u8; 4]) -> usize {
    let (height, mut writer) = (Height(height), store.create_writer(Height(height)).unwrap());
    chunk_bytes.iter().for_each(|byte| writer.append_chunk(Hash([*byte; 32]), &[*byte; CHUNK_SIZE]).unwrap());
    writer.publish().unwrap();
    store.prune(2, height).unwrap();
    assert_has_chunks(store, height, chunk_bytes);
    get_file_size(&store.get_path(height)) / CHUNK_SIZE
}

fn assert_has_chunks(store: &SnapshotStore, height: Height, chunk_bytes: [u8; 4]) {
    let reader = store.open_reader(height).unwrap().unwrap();
    for byte in chunk_bytes {
        assert_eq!(reader.read_chunk(&Hash([byte; 32])).unwrap(), Some(vec![byte; CHUNK_SIZE]));
    }
    assert_eq!((reader.get_size(), store.read_served_size(height).unwrap()), (40_386, Some(40_386)));
}

fn get_base_path(store: &SnapshotStore, height: u64) -> PathBuf {
    store.get_path(Height(height)).with_extension("base")
}

#[test]
fn snapshot_writes_only_its_changed_chunks_until_half_of_its_base_is_obsolete() {
    let directory = tempdir().unwrap();
    let store = SnapshotStore::open(directory.path()).unwrap();
    let written_counts = (1..=6).map(|height| write_snapshot(&store, height, [10, 11, 12, height as u8]));
    assert_eq!(Vec::from_iter(written_counts), [4, 4, 1, 1, 1, 1]);
    assert_eq!([7, 8].map(|height| write_snapshot(&store, height, [10, 21, 22, 23])), [4, 4]);
    assert_eq!(list_file_names(directory.path()), ["000000000007.snapshot", "000000000008.snapshot", "lock"]);
}

#[test]
fn pruned_snapshot_that_a_peer_is_reading_keeps_its_base_across_a_restart() {
    let (directory, chunk_bytes) = (tempdir().unwrap(), [10, 11, 12, 13]);
    let store = SnapshotStore::open(directory.path()).unwrap();
    assert_eq!([1, 2, 3].map(|height| write_snapshot(&store, height, chunk_bytes)), [4, 4, 0]);
    store.open_shared_reader(Height(3)).unwrap().unwrap();
    assert_eq!([4, 5].map(|height| write_snapshot(&store, height, [20, 21, 22, 23])), [4, 4]);
    drop(store);
    let store = SnapshotStore::open(directory.path()).unwrap();
    write_snapshot(&store, 6, [30, 31, 32, 33]);
    let reader = store.open_shared_reader(Height(3)).unwrap().unwrap();
    assert_eq!(reader.read_chunk(&Hash([10; 32])).unwrap(), Some(vec![10; CHUNK_SIZE]));
    assert_eq!(store.read_served_size(Height(3)).unwrap(), Some(40_386));
    assert_eq!(store.list_heights().unwrap(), [5, 6].map(Height));
}

#[test]
fn damaged_base_affects_one_snapshot_and_is_repaired_by_one_chunk() {
    let directory = tempdir().unwrap();
    let (store, chunk_bytes) = (SnapshotStore::open(directory.path()).unwrap(), [10, 11, 12, 13]);
    assert_eq!([1, 2, 3, 4].map(|height| write_snapshot(&store, height, chunk_bytes)), [4, 4, 0, 0]);
    modify_file(&get_base_path(&store, 4), |bytes| bytes[100] ^= 1);
    assert_has_chunks(&store, Height(3), chunk_bytes);
    let result = store.open_reader(Height(4)).unwrap().unwrap().read_chunk(&Hash([10; 32]));
    assert!(matches!(result, Err(StorageError::Corrupt { .. })));

    store.convert_to_download(Height(4)).unwrap();
    let mut download = store.open_download(Height(4)).unwrap();
    assert_eq!(download.list_chunk_ids().len(), 4);
    download.append_chunk(Hash([10; 32]), &[10; CHUNK_SIZE]).unwrap();
    let reader = download.create_reader();
    download.publish().unwrap();
    assert!(chunk_bytes.iter().all(|byte| reader.read_chunk(&Hash([*byte; 32])).unwrap().is_some()));
    assert_eq!([5, 6].map(|height| write_snapshot(&store, height, chunk_bytes)), [0, 1]);
}
