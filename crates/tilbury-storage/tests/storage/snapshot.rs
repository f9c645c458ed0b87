//! The snapshot store.

use std::io::Read;

use tempfile::tempdir;
use tilbury_storage::*;
use tilbury_types::{Hash, Height};

use crate::fixtures::*;

fn write_snapshot(store: &SnapshotStore, height: u64, bytes: &[u8]) {
    let mut writer = store.create_writer(Height(height)).unwrap();
    writer.append_chunk(Hash::ZERO, bytes).unwrap();
    writer.publish().unwrap();
}

/// The size of a record in format 1.
const PART_SIZE: usize = 1 << 20;

/// Iterates over contents that end at and beside the boundary of a part, each with its parts. The last one exceeds the size after
/// which a writer syncs.
fn iterate_contents() -> impl Iterator<Item = (Vec<u8>, Vec<Vec<u8>>)> {
    [0, 1, PART_SIZE, PART_SIZE + 1, 9 * PART_SIZE].into_iter().map(|size| {
        let content = Vec::from_iter((0..size).map(|index| (index % 251) as u8));
        let mut parts = Vec::from_iter(content.chunks(PART_SIZE).map(<[u8]>::to_vec));
        parts.resize(parts.len().max(1), Vec::new());
        (content, parts)
    })
}

#[test]
fn reads_each_chunk_at_any_size() {
    let directory = tempdir().unwrap();
    let store = SnapshotStore::open(directory.path()).unwrap();
    for (content, parts) in iterate_contents() {
        let mut writer = store.create_writer(Height(1)).unwrap();
        (0..).zip(&parts).for_each(|(index, part)| writer.append_chunk(Hash([index; 32]), part).unwrap());
        writer.publish().unwrap();
        let reader = store.open_reader(Height(1)).unwrap().unwrap();
        let chunks = Vec::from_iter((0..).map_while(|index| reader.read_chunk(&Hash([index; 32])).unwrap()));
        assert!(chunks == parts, "{} bytes", content.len());
        assert_eq!(reader.get_size(), get_file_size(&store.get_path(Height(1))) as u64);
    }
}

#[test]
fn file_of_format_1_is_read_as_a_stream_and_is_not_served() {
    for (content, parts) in iterate_contents() {
        let directory = tempdir().unwrap();
        let store = SnapshotStore::open(directory.path()).unwrap();
        let mut file =
            RecordFile::open(&store.get_path(Height(1)), FileFormat { magic: *b"TLBYSNAP", version: 1 }).unwrap();
        parts.iter().for_each(|part| _ = file.append(0, part).unwrap());
        file.sync().unwrap();
        let mut streamed = Vec::new();
        store.open_reader(Height(1)).unwrap().unwrap().open_stream().unwrap().read_to_end(&mut streamed).unwrap();
        assert!(streamed == content, "{} bytes", content.len());
        assert_eq!(store.read_served_size(Height(1)).unwrap(), None);
    }
}

/// Appends the chunks whose IDs and contents repeat each of `numbers`.
fn append_chunks(writer: &mut SnapshotWriter, numbers: impl IntoIterator<Item = u8>) {
    numbers.into_iter().for_each(|number| writer.append_chunk(Hash([number; 32]), &[number; 1000]).unwrap());
}

fn list_intact_chunks(reader: &SnapshotReader) -> Vec<u8> {
    (0..10)
        .filter(|number| reader.read_chunk(&Hash([*number; 32])).is_ok_and(|it| it == Some(vec![*number; 1000])))
        .collect()
}

#[test]
fn download_resumes_after_a_torn_write_and_is_replaced_by_one_of_another_height() {
    let directory = tempdir().unwrap();
    append_chunks(&mut SnapshotStore::open(directory.path()).unwrap().open_download(Height(5)).unwrap(), 0..3);
    modify_file(&directory.path().join("000000000005.download"), |bytes| bytes.truncate(bytes.len() - 1));
    let store = SnapshotStore::open(directory.path()).unwrap();
    let mut writer = store.open_download(Height(5)).unwrap();
    append_chunks(&mut writer, [7]);
    assert_eq!((list_intact_chunks(&writer.create_reader()), store.list_heights().unwrap()), (vec![0, 1, 7], vec![]));
    drop(writer);
    assert_eq!(store.open_download(Height(6)).unwrap().list_chunk_ids(), []);
    store.prune(2, Height(5)).unwrap();
    assert_eq!(store.list_download_heights().unwrap(), [Height(6)]);
    store.prune(2, Height(6)).unwrap();
    assert_eq!(list_file_names(directory.path()), ["lock"]);
}

#[test]
fn snapshot_with_a_damaged_chunk_is_repaired_by_appending_that_chunk() {
    let directory = tempdir().unwrap();
    let (store, height) = (SnapshotStore::open(directory.path()).unwrap(), Height(5));
    let mut writer = store.create_writer(height).unwrap();
    append_chunks(&mut writer, 0..3);
    writer.publish().unwrap();
    modify_file(&store.get_path(height), |bytes| bytes[1500] ^= 1);
    store.convert_to_download(height).unwrap();
    let mut writer = store.open_download(height).unwrap();
    assert_eq!(list_intact_chunks(&writer.create_reader()), [0, 2]);
    append_chunks(&mut writer, [1]);
    writer.publish().unwrap();
    assert_eq!(list_intact_chunks(&store.open_reader(height).unwrap().unwrap()), [0, 1, 2]);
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
    assert_eq!(pruned_reader.read_chunk(&Hash::ZERO).unwrap().unwrap(), b"state");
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
    assert!(matches!(store.open_reader(Height(1)), Err(StorageError::Corrupt { .. })));
    write_snapshot(&store, 1, b"state");
    modify_file(&path, |bytes| bytes[(FIRST_RECORD_OFFSET + RECORD_HEADER_SIZE) as usize] ^= 1);
    assert!(matches!(
        store.open_reader(Height(1)).unwrap().unwrap().read_chunk(&Hash::ZERO),
        Err(StorageError::Corrupt { .. })
    ));
    modify_file(&path, |bytes| bytes.truncate(bytes.len() - 1));
    assert!(matches!(store.open_reader(Height(1)), Err(StorageError::Corrupt { .. })));
}

#[test]
fn discarded_writer_does_not_disturb_another_of_the_same_height() {
    let directory = tempdir().unwrap();
    let store = SnapshotStore::open(directory.path()).unwrap();
    let mut writer = store.create_writer(Height(8)).unwrap();
    writer.append_chunk(Hash::ZERO, b"state").unwrap();
    drop(store.create_writer(Height(8)).unwrap());
    writer.publish().unwrap();
    assert_eq!(store.open_reader(Height(8)).unwrap().unwrap().read_chunk(&Hash::ZERO).unwrap().unwrap(), b"state");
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
    assert_eq!(store.list_served_heights().unwrap(), [3, 4, 5, 6, 7, 8].map(Height));
}

#[test]
fn pruned_snapshot_is_removed_once_it_is_unused_or_damaged() {
    let directory = tempdir().unwrap();
    let store = SnapshotStore::open(directory.path()).unwrap();
    for height in 1..=6 {
        write_snapshot(&store, height, b"state");
        store.open_shared_reader(Height(height)).unwrap().unwrap();
        store.prune(1, Height(height)).unwrap();
    }
    let list_pruned_heights = || list_file_numbers(directory.path(), "pruned").unwrap();
    assert_eq!(list_pruned_heights(), [3, 4, 5]);
    drop(store);
    modify_file(&directory.path().join("000000000004.pruned"), |bytes| bytes.truncate(bytes.len() - 1));
    let store = SnapshotStore::open(directory.path()).unwrap();
    store.prune(1, Height(6)).unwrap();
    assert_eq!(
        (list_pruned_heights(), store.list_served_heights().unwrap()),
        (vec![3, 5], [3, 5, 6].map(Height).into())
    );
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
