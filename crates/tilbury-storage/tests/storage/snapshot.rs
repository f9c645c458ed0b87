//! The snapshot store.

use std::io::{Read, Write};

use tempfile::tempdir;
use tilbury_storage::*;
use tilbury_types::Height;

use crate::fixtures::*;

fn write_snapshot(store: &SnapshotStore, height: u64, bytes: &[u8]) {
    let mut writer = store.create_writer(Height(height)).unwrap();
    bytes.chunks(70_001).for_each(|part| writer.write_all(part).unwrap());
    writer.publish().unwrap();
}

#[test]
fn reads_stream_and_chunks_at_chunk_boundaries() {
    let directory = tempdir().unwrap();
    let store = SnapshotStore::open(directory.path()).unwrap();
    for (size, chunk_count) in
        [(0, 1), (1, 1), (SNAPSHOT_CHUNK_SIZE, 1), (SNAPSHOT_CHUNK_SIZE + 1, 2), (9 * SNAPSHOT_CHUNK_SIZE, 9)]
    {
        let expected: Vec<_> = (0..size).map(|index| (index % 251) as u8).collect();
        write_snapshot(&store, 1, &expected);
        let mut reader = store.open_reader(Height(1)).unwrap().unwrap();
        assert_eq!((reader.get_size(), reader.get_chunk_count()), (size as u64, chunk_count));
        let chunks: Vec<_> = (0..).map_while(|index| reader.read_chunk(index).unwrap()).collect();
        let mut streamed = Vec::new();
        reader.read_to_end(&mut streamed).unwrap();
        assert!(chunks.concat() == expected && streamed == expected);
    }
}

#[test]
fn keeps_newest_published_snapshots_only() {
    let directory = tempdir().unwrap();
    let store = SnapshotStore::open(directory.path()).unwrap();
    [30, 10, 200].into_iter().for_each(|height| write_snapshot(&store, height, b"state"));
    drop(store.create_writer(Height(300)).unwrap());
    std::mem::forget(store.create_writer(Height(400)).unwrap());
    let pruned_reader = store.open_reader(Height(10)).unwrap().unwrap();
    store.prune(2, Height(u64::MAX)).unwrap();
    assert_eq!(store.list_heights().unwrap(), [Height(30), Height(200)]);
    assert!(store.open_reader(Height(10)).unwrap().is_none());
    assert_eq!(pruned_reader.read_chunk(0).unwrap().unwrap(), b"state");
    drop(store);
    SnapshotStore::open(directory.path()).unwrap();
    assert_eq!(list_file_names(directory.path()), ["000000000030.snapshot", "000000000200.snapshot", "lock"]);
}

#[test]
fn reports_damaged_and_truncated_snapshot() {
    let directory = tempdir().unwrap();
    let (store, path) =
        (SnapshotStore::open(directory.path()).unwrap(), directory.path().join("000000000001.snapshot"));
    write_snapshot(&store, 1, b"state");
    modify_file(&path, |bytes| *bytes.last_mut().unwrap() ^= 1);
    assert!(matches!(store.open_reader(Height(1)).unwrap().unwrap().read_chunk(0), Err(StorageError::Corrupt { .. })));
    modify_file(&path, |bytes| bytes.truncate(bytes.len() - 1));
    assert!(matches!(store.open_reader(Height(1)), Err(StorageError::Corrupt { .. })));
}

#[test]
fn discarded_writer_does_not_disturb_another_of_the_same_height() {
    let directory = tempdir().unwrap();
    let store = SnapshotStore::open(directory.path()).unwrap();
    let mut writer = store.create_writer(Height(8)).unwrap();
    writer.write_all(b"state").unwrap();
    drop(store.create_writer(Height(8)).unwrap());
    writer.publish().unwrap();
    assert_eq!(store.open_reader(Height(8)).unwrap().unwrap().read_chunk(0).unwrap().unwrap(), b"state");
    assert_eq!(list_file_names(directory.path()), ["000000000008.snapshot", "lock"]);
}

#[test]
fn pruned_snapshot_stays_readable_for_a_peer_that_is_reading_it() {
    let directory = tempdir().unwrap();
    let store = SnapshotStore::open(directory.path()).unwrap();
    (1..=8).for_each(|height| write_snapshot(&store, height, b"state"));
    (2..=6).for_each(|height| drop(store.open_shared_reader(Height(height)).unwrap()));
    store.prune(2, Height(u64::MAX)).unwrap();
    let is_readable = |height: &u64| store.open_shared_reader(Height(*height)).unwrap().is_some();
    assert_eq!(Vec::from_iter((1..=6).filter(is_readable)), [3, 4, 5, 6]);
    assert_eq!(store.list_heights().unwrap(), [Height(7), Height(8)]);
}

#[test]
fn thinning_keeps_a_snapshot_for_every_period_in_logarithmic_space() {
    let directory = tempdir().unwrap();
    let store = SnapshotStore::open(directory.path()).unwrap();
    for newest_index in 1..=100u64 {
        write_snapshot(&store, 1000 * newest_index, b"state");
        store.thin(2, Height(u64::MAX)).unwrap();
        let ages: Vec<_> = store.list_heights().unwrap().iter().map(|height| newest_index - height.0 / 1000).collect();
        assert!(ages.len() as u32 <= newest_index.ilog2() + 3, "{ages:?}");
        assert_eq!(ages[0], newest_index - 1);
        assert!(ages.windows(2).all(|pair| pair[0] <= 4 * pair[1].max(1)), "{ages:?}");
    }
}

#[test]
fn snapshots_above_the_block_log_stay_and_replace_no_other() {
    let directory = tempdir().unwrap();
    let store = SnapshotStore::open(directory.path()).unwrap();
    [10, 20, 30, 900, 1000].into_iter().for_each(|height| write_snapshot(&store, height, b"state"));
    store.prune(2, Height(30)).unwrap();
    assert_eq!(store.list_heights().unwrap(), [20, 30, 900, 1000].map(Height));
}
