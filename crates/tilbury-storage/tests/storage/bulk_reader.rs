//! The reader of a start, on a file that is large enough for direct reads.

use std::os::unix::fs::FileExt;

use tilbury_storage::*;
use tilbury_types::{Hash, Height};

fn build_chunk(index: u8) -> Vec<u8> {
    (0..30_011 * usize::from(index)).map(|offset| (offset % 251) as u8 ^ index).collect()
}

#[test]
fn bulk_reader_returns_each_chunk_and_reports_a_damaged_one() {
    let (directory, height) = (tempfile::tempdir().unwrap(), Height(1));
    let store = SnapshotStore::open(directory.path()).unwrap();
    let mut writer = store.create_writer(height).unwrap();
    (0..40).for_each(|index| writer.append_chunk(Hash([index; 32]), &build_chunk(index)).unwrap());
    writer.publish().unwrap();
    std::fs::File::options().write(true).open(store.get_path(height)).unwrap().write_all_at(&[0; 8], 1000).unwrap();
    let reader = BulkReader::new(store.open_reader(height).unwrap().unwrap());
    assert!(matches!(reader.read_chunk(&Hash([1; 32])), Err(StorageError::Corrupt { .. })));
    for index in (0..=40).filter(|index| *index != 1) {
        assert!(reader.read_chunk(&Hash([index; 32])).unwrap() == (index < 40).then(|| build_chunk(index)));
    }
}
