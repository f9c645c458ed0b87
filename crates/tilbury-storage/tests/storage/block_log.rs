//! The block log.

use std::fs;
use std::path::Path;
use std::time::SystemTime;

use tempfile::tempdir;
use tilbury_storage::*;
use tilbury_types::{Hash, Height};

use crate::fixtures::*;

const UNLIMITED_SIZE: u64 = u64::MAX;
const FIRST_SEGMENT: &str = "000000000000.log";
const REMOVE_ALL: RetentionPolicy = RetentionPolicy { max_age_slots: None, max_total_size: Some(0) };

pub(crate) fn open_log(directory: &Path, segment_size: u64) -> (BlockLog, RecoveredLog) {
    BlockLog::open(directory, CHAIN_ID, segment_size).unwrap()
}

fn append_block(log: &mut BlockLog, stored: &StoredBlock) {
    log.append_block(&stored.block, &stored.batches).unwrap();
}

fn finalize_blocks(log: &mut BlockLog, blocks: &[StoredBlock]) -> Result<(), StorageError> {
    let ids: Vec<_> = blocks.iter().map(|stored| stored.block.header.compute_id()).collect();
    log.append_finalized(&ids, &build_tip(blocks.last().unwrap()).proof)
}

fn build_tip(stored: &StoredBlock) -> FinalizedTip {
    FinalizedTip { id: stored.block.header.compute_id(), proof: build_proof(&stored.block.header) }
}

/// Appends and syncs each block of `chain` with a state, and finalizes its grandparent.
pub(crate) fn write_chain(log: &mut BlockLog, chain: &[StoredBlock]) {
    for (index, stored) in chain.iter().enumerate() {
        append_block(log, stored);
        log.append_state(&[index as u8]).unwrap();
        if index >= 2 {
            finalize_blocks(log, &chain[index - 2..index - 1]).unwrap();
        }
        log.sync().unwrap();
    }
}

pub(crate) fn assert_retained(reader: &BlockLogReader, expected: &[StoredBlock]) {
    let (first_height, last_height) = (expected[0].block.header.height, expected.last().unwrap().block.header.height);
    assert_eq!(reader.get_retained_range(), Some(first_height..=last_height));
    for stored in expected {
        let height = stored.block.header.height;
        assert_eq!(reader.read_stored_block(height).unwrap().as_ref(), Some(stored));
        assert_eq!(reader.read_proof(height).unwrap(), Some(build_tip(stored).proof));
    }
    for height in [first_height.previous().unwrap(), last_height.next(), Height(u64::MAX)] {
        assert_eq!(reader.read_block(height).unwrap(), None);
    }
}

#[test]
fn batches_that_precede_their_block_are_written_once_and_survive_any_torn_write() {
    let (directory, chain) = (tempdir().unwrap(), build_chain(2));
    let (path, (mut log, _)) = (directory.path().join(FIRST_SEGMENT), open_log(directory.path(), UNLIMITED_SIZE));
    write_chain(&mut log, &chain[..1]);
    let synced_size = get_file_size(&path);
    log.append_batches(&[chain[1].batches[1].clone(), build_batch(99, 1)]).unwrap();
    log.append_batches(&chain[1].batches).unwrap();
    append_block(&mut log, &chain[1]);
    drop(log);
    let (bytes, batch_bytes) = (fs::read(&path).unwrap(), chain[1].batches[1].as_bytes());
    assert_eq!(bytes.windows(batch_bytes.len()).filter(|window| *window == batch_bytes).count(), 1);
    for size in (synced_size..bytes.len()).step_by(61).chain([bytes.len()]) {
        fs::write(&path, &bytes[..size]).unwrap();
        let (mut log, recovered) = open_log(directory.path(), UNLIMITED_SIZE);
        assert_eq!(recovered.unfinalized_blocks, chain[..=usize::from(size == bytes.len())]);
        write_chain(&mut log, &chain);
        drop(log);
        assert_eq!(open_log(directory.path(), UNLIMITED_SIZE).1.unfinalized_blocks, chain);
    }
}

#[test]
fn block_does_not_refer_to_batches_of_a_sealed_segment() {
    let (directory, chain) = (tempdir().unwrap(), build_chain(1));
    let (mut log, _) = open_log(directory.path(), 1);
    log.append_batches(&chain[0].batches).unwrap();
    log.sync().unwrap();
    write_chain(&mut log, &chain);
    drop(log);
    assert_eq!(open_log(directory.path(), 1).1.unfinalized_blocks, chain);
}

#[test]
fn recovers_same_content_at_every_segment_size() {
    let chain = build_chain(20);
    for segment_size in [1, 5000, UNLIMITED_SIZE] {
        let directory = tempdir().unwrap();
        let (mut log, recovered) = open_log(directory.path(), segment_size);
        assert_eq!(recovered, RecoveredLog { finalized: None, unfinalized_blocks: Vec::new(), state: None });
        write_chain(&mut log, &chain);
        assert_retained(log.get_reader(), &chain[..18]);
        assert!(matches!(BlockLog::open(directory.path(), CHAIN_ID, segment_size), Err(StorageError::Locked(_))));
        drop(log);

        let (log, recovered) = open_log(directory.path(), segment_size);
        let expected = RecoveredLog {
            finalized: Some(build_tip(&chain[17])),
            unfinalized_blocks: chain[18..].to_vec(),
            state: Some(vec![19]),
        };
        assert_eq!(recovered, expected);
        assert_retained(log.get_reader(), &chain[..18]);
        let file_sizes =
            list_file_names(directory.path()).into_iter().map(|name| get_file_size(&directory.path().join(name)));
        assert_eq!(log.get_reader().get_total_size(), file_sizes.sum::<usize>() as u64);
    }
}

#[test]
fn shows_finalized_blocks_only_after_sync() {
    let (directory, chain) = (tempdir().unwrap(), build_chain(3));
    let (mut log, _) = open_log(directory.path(), UNLIMITED_SIZE);
    chain.iter().for_each(|stored| append_block(&mut log, stored));
    finalize_blocks(&mut log, &chain).unwrap();
    assert_eq!(log.get_reader().get_retained_range(), None);
    log.sync().unwrap();
    let reader = log.get_reader();
    assert_eq!(reader.read_proof(Height(1)).unwrap(), Some(build_tip(&chain[2]).proof));
    let batches: Vec<_> = chain[0].batches.iter().map(|batch| batch.as_bytes().to_vec()).collect();
    for (first_index, max_size, expected) in
        [(0, usize::MAX, &batches[..]), (0, 1, &batches[..1]), (1, 1, &batches[1..]), (9, 1, &[])]
    {
        assert_eq!(reader.read_batch_bytes(Height(1), first_index, max_size).unwrap().unwrap(), expected);
    }
}

#[test]
fn refuses_inconsistent_appends_and_ignores_repeats() {
    let (directory, chain) = (tempdir().unwrap(), build_chain(4));
    let (mut log, _) = open_log(directory.path(), UNLIMITED_SIZE);
    write_chain(&mut log, &chain[..3]);
    let size = log.get_reader().get_total_size();
    chain[..3].iter().for_each(|stored| append_block(&mut log, stored));
    finalize_blocks(&mut log, &chain[..1]).unwrap();
    assert!(matches!(log.append_block(&chain[3].block, &chain[2].batches), Err(StorageError::InvalidAppend(_))));
    assert!(matches!(finalize_blocks(&mut log, &chain[2..3]), Err(StorageError::Gap { found: 3, expected: 2, .. })));
    assert!(matches!(finalize_blocks(&mut log, &chain), Err(StorageError::InvalidAppend(_))));
    let result = log.append_finalized(&[build_tip(&chain[1]).id], &build_tip(&chain[2]).proof);
    assert!(matches!(result, Err(StorageError::InvalidAppend(_))));
    assert_eq!(log.get_reader().get_total_size(), size);
}

#[test]
fn writes_shared_batch_once_and_drops_rival_fork() {
    let (directory, chain, batch) = (tempdir().unwrap(), build_chain(1), build_batch(99, 1000));
    let rival = build_child(&chain[0].block.header, vec![batch.clone()]);
    let rival_child = build_child(&rival.block.header, Vec::new());
    let winner = build_child(&chain[0].block.header, vec![build_batch(98, 1), batch.clone()]);
    let (mut log, _) = open_log(directory.path(), UNLIMITED_SIZE);
    [&chain[0], &rival, &rival_child, &winner].into_iter().for_each(|stored| append_block(&mut log, stored));
    finalize_blocks(&mut log, &[chain[0].clone(), winner.clone()]).unwrap();
    assert_eq!(log.get_reader().get_total_size() / batch.as_bytes().len() as u64, 1);
    drop(log);
    let (log, recovered) = open_log(directory.path(), UNLIMITED_SIZE);
    assert_eq!(recovered.unfinalized_blocks, []);
    assert_eq!(log.get_reader().read_stored_block(Height(2)).unwrap(), Some(winner));
}

#[test]
fn recovers_from_cut_at_every_unsynced_byte() {
    let (directory, chain) = (tempdir().unwrap(), build_chain(4));
    let path = directory.path().join(FIRST_SEGMENT);
    let (mut log, _) = open_log(directory.path(), UNLIMITED_SIZE);
    write_chain(&mut log, &chain[..3]);
    let synced_size = get_file_size(&path);
    append_block(&mut log, &chain[3]);
    let block_end = get_file_size(&path);
    finalize_blocks(&mut log, &chain[1..2]).unwrap();
    drop(log);
    let original = fs::read(&path).unwrap();
    for size in synced_size..=original.len() {
        fs::write(&path, &original[..size]).unwrap();
        let (finalized_count, block_count) =
            (1 + usize::from(size == original.len()), 3 + usize::from(size >= block_end));
        let (_, recovered) = open_log(directory.path(), UNLIMITED_SIZE);
        assert_eq!(recovered.finalized, Some(build_tip(&chain[finalized_count - 1])));
        assert_eq!(recovered.unfinalized_blocks, chain[finalized_count..block_count]);
    }
}

#[test]
fn reports_damage_to_last_synced_record() {
    let directory = tempdir().unwrap();
    write_chain(&mut open_log(directory.path(), UNLIMITED_SIZE).0, &build_chain(3));
    modify_file(&directory.path().join(FIRST_SEGMENT), |bytes| *bytes.last_mut().unwrap() ^= 1);
    assert!(matches!(BlockLog::open(directory.path(), CHAIN_ID, UNLIMITED_SIZE), Err(StorageError::Corrupt { .. })));
}

#[test]
fn reports_damage_to_sealed_segment_when_it_is_read() {
    let directory = tempdir().unwrap();
    write_chain(&mut open_log(directory.path(), 1).0, &build_chain(6));
    modify_file(&directory.path().join(FIRST_SEGMENT), |bytes| bytes[200] ^= 1);
    let (log, _) = open_log(directory.path(), 1);
    assert!(matches!(log.get_reader().read_stored_block(Height(1)), Err(StorageError::Corrupt { .. })));
}

#[test]
fn stays_failed_and_recovers_from_interrupted_sealing() {
    let (directory, chain) = (tempdir().unwrap(), build_chain(6));
    let obstacle = directory.path().join("000000000001.log.tmp");
    let (mut log, _) = open_log(directory.path(), 1);
    fs::create_dir(&obstacle).unwrap();
    append_block(&mut log, &chain[0]);
    assert!(matches!(log.sync(), Err(StorageError::Io { operation: "create", .. })));
    fs::remove_dir(&obstacle).unwrap();
    assert!(matches!(log.append_state(b""), Err(StorageError::WriterFailed(_))));
    drop(log);
    let (mut log, recovered) = open_log(directory.path(), 1);
    assert_eq!(recovered.unfinalized_blocks, chain[..1]);
    write_chain(&mut log, &chain);
    assert_retained(log.get_reader(), &chain[..4]);
}

#[test]
fn prunes_by_age_and_size_up_to_required_height() {
    let (directory, chain) = (tempdir().unwrap(), build_chain(20));
    let (mut log, _) = open_log(directory.path(), 1);
    write_chain(&mut log, &chain);
    let size = log.get_reader().get_total_size();
    log.prune(RetentionPolicy { max_age_slots: Some(4800), max_total_size: Some(size) }, Height(99)).unwrap();
    assert_retained(log.get_reader(), &chain[..18]);
    log.prune(RetentionPolicy { max_age_slots: None, max_total_size: Some(size - 1) }, Height(99)).unwrap();
    assert_retained(log.get_reader(), &chain[1..18]);
    log.prune(RetentionPolicy { max_age_slots: Some(0), max_total_size: None }, Height(7)).unwrap();
    assert_retained(log.get_reader(), &chain[6..18]);
    log.prune(REMOVE_ALL, Height(99)).unwrap();
    drop(log);
    let (log, recovered) = open_log(directory.path(), 1);
    assert_retained(log.get_reader(), &chain[17..18]);
    assert_eq!(recovered.unfinalized_blocks, chain[18..]);
    assert_eq!(list_file_names(directory.path())[0], "000000000017.index");
}

#[test]
fn age_of_a_segment_depends_on_its_blocks_and_not_on_the_wall_clock() {
    let (directory, chain) = (tempdir().unwrap(), build_chain(20));
    let (mut log, _) = open_log(directory.path(), 1);
    write_chain(&mut log, &chain);
    for file_name in list_file_names(directory.path()) {
        fs::File::open(directory.path().join(file_name)).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    }
    log.prune(RetentionPolicy { max_age_slots: Some(18), max_total_size: None }, Height(99)).unwrap();
    assert_retained(log.get_reader(), &chain[..18]);
    // The segment of block 10 has finalized block 8, which is 10 slots older than block 18.
    log.prune(RetentionPolicy { max_age_slots: Some(10), max_total_size: None }, Height(99)).unwrap();
    assert_retained(log.get_reader(), &chain[9..18]);
}

#[test]
fn batch_that_one_block_repeats_is_stored_once() {
    let (directory, batch) = (tempdir().unwrap(), build_batch(0, 1000));
    let stored = build_child(&build_header(0, Hash::ZERO), vec![batch.clone(); 50]);
    let (mut log, _) = open_log(directory.path(), UNLIMITED_SIZE);
    append_block(&mut log, &stored);
    finalize_blocks(&mut log, std::slice::from_ref(&stored)).unwrap();
    log.sync().unwrap();
    assert!(log.get_reader().get_total_size() < 2 * batch.as_bytes().len() as u64);
    assert_retained(log.get_reader(), &[stored]);
}

#[test]
fn log_starts_after_a_lost_file_and_deletes_no_earlier_one() {
    for file_name in ["000000000004.log", "000000000004.index"] {
        let (directory, chain) = (tempdir().unwrap(), build_chain(20));
        write_chain(&mut open_log(directory.path(), 1).0, &chain);
        // Without this damage, a lost index would be rebuilt.
        fs::write(directory.path().join("000000000004.log"), b"damaged").unwrap();
        fs::remove_file(directory.path().join(file_name)).unwrap();
        let file_names = list_file_names(directory.path());
        let (log, recovered) = open_log(directory.path(), 1);
        assert_retained(log.get_reader(), &chain[5..18]);
        assert_eq!(recovered.unfinalized_blocks, chain[18..]);
        assert!(log.check_complete().unwrap_err().to_string().contains(file_name));
        assert_eq!(list_file_names(directory.path()), file_names);
        drop(log);
        // This segment has the highest final block.
        fs::remove_file(directory.path().join("000000000017.log")).unwrap();
        assert!(BlockLog::open(directory.path(), CHAIN_ID, 1).unwrap_err().to_string().contains("17.log"));
    }
}

#[test]
fn missing_block_index_is_rebuilt_from_its_segment() {
    for segment_size in [1, 8000] {
        let (directory, chain) = (tempdir().unwrap(), build_chain(20));
        write_chain(&mut open_log(directory.path(), segment_size).0, &chain);
        let index_paths = ["000000000000.index", "000000000001.index"].map(|name| directory.path().join(name));
        let expected_indexes = index_paths.each_ref().map(|path| fs::read(path).unwrap());
        index_paths.iter().for_each(|path| fs::remove_file(path).unwrap());
        let (log, _) = open_log(directory.path(), segment_size);
        log.check_complete().unwrap();
        assert_retained(log.get_reader(), &chain[..18]);
        assert_eq!(index_paths.map(|path| fs::read(path).unwrap()), expected_indexes);
    }
}

#[test]
fn older_copy_of_a_segment_gets_no_index() {
    let (directory, chain) = (tempdir().unwrap(), build_chain(20));
    let segment_path = directory.path().join("000000000000.log");
    let (mut log, _) = open_log(directory.path(), 1);
    let older_copy = fs::read(&segment_path).unwrap();
    write_chain(&mut log, &chain);
    drop(log);
    fs::write(&segment_path, older_copy).unwrap();
    fs::remove_file(segment_path.with_extension("index")).unwrap();
    let (log, _) = open_log(directory.path(), 1);
    assert!(log.check_complete().unwrap_err().to_string().contains("000000000000.index"));
    assert_retained(log.get_reader(), &chain[1..18]);
}

#[test]
fn archive_refuses_a_lost_first_segment_and_is_complete_once_that_is_restored() {
    let (directory, chain) = (tempdir().unwrap(), build_chain(6));
    write_chain(&mut open_log(directory.path(), 1).0, &chain);
    let path = directory.path().join("000000000000.log");
    let content = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    // For any other node, this is an interrupted pruning.
    open_log(directory.path(), 1).0.check_complete().unwrap();
    let message = open_log(directory.path(), 1).0.mark_as_archive().unwrap_err().to_string();
    assert!(message.contains("000000000000.log"), "{message}");
    fs::write(&path, content).unwrap();
    let (mut log, _) = open_log(directory.path(), 1);
    log.mark_as_archive().unwrap();
    assert_retained(log.get_reader(), &chain[..4]);
}

#[test]
fn pruned_log_can_become_an_archive() {
    let directory = tempdir().unwrap();
    let (mut log, _) = open_log(directory.path(), 1);
    write_chain(&mut log, &build_chain(9));
    log.prune(RetentionPolicy { max_age_slots: None, max_total_size: Some(0) }, Height(5)).unwrap();
    log.set_archive_start(Height(5)).unwrap();
    drop(log);
    open_log(directory.path(), 1).0.mark_as_archive().unwrap();
}

#[test]
fn archive_refuses_the_loss_of_both_files_of_its_oldest_segment() {
    let directory = tempdir().unwrap();
    let (mut log, _) = open_log(directory.path(), 1);
    log.mark_as_archive().unwrap();
    write_chain(&mut log, &build_chain(6));
    drop(log);
    for name in ["000000000000.log", "000000000000.index"] {
        fs::remove_file(directory.path().join(name)).unwrap();
    }
    let message = open_log(directory.path(), 1).0.mark_as_archive().unwrap_err().to_string();
    assert!(message.contains("000000000000.log"), "{message}");
    let (mut log, _) = open_log(directory.path(), 1);
    log.set_archive_start(*log.get_reader().get_retained_range().unwrap().start()).unwrap();
    log.mark_as_archive().unwrap();
    assert_eq!(log.get_reader().get_missing_range(), None);
}

#[test]
fn archive_that_starts_at_a_snapshot_grows_downwards_across_restarts() {
    for segment_size in [1, UNLIMITED_SIZE] {
        let (directory, chain) = (tempdir().unwrap(), build_chain(12));
        let open_archive = || {
            let (mut log, _) = open_log(directory.path(), segment_size);
            log.mark_as_archive().map(|()| log)
        };
        open_archive().unwrap().reset(&chain[8].block, &chain[8].batches, &build_tip(&chain[8]).proof).unwrap();
        for end_indexes in [[8, 6], [4, 2]] {
            let log = open_archive().unwrap();
            let mut writer = log.create_earlier_writer();
            for end_index in end_indexes {
                assert_eq!(log.get_reader().get_missing_range(), Some(Height(1)..=Height(end_index as u64)));
                let proof = build_tip(&chain[end_index - 1]).proof;
                let result = writer.prepend_blocks(&chain[..end_index - 1], &proof);
                assert!(matches!(result, Err(StorageError::InvalidAppend(_))));
                writer.prepend_blocks(&chain[end_index - 2..end_index], &proof).unwrap();
                assert_eq!(log.get_reader().read_proof(Height(end_index as u64 - 1)).unwrap(), Some(proof));
                for stored in &chain[end_index - 2..9] {
                    assert_eq!(
                        log.get_reader().read_stored_block(stored.block.header.height).unwrap().as_ref(),
                        Some(stored)
                    );
                }
            }
        }
        assert_eq!(open_archive().unwrap().get_reader().get_missing_range(), None);

        let (path, moved_path) = (directory.path().join("earlier/000000000008.index"), directory.path().join("moved"));
        fs::rename(&path, &moved_path).unwrap();
        assert!(open_archive().unwrap_err().to_string().contains("earlier/000000000008.index"));
        fs::rename(&moved_path, &path).unwrap();

        let (mut log, _) = open_log(directory.path(), 1);
        write_chain(&mut log, &chain[9..]);
        log.prune(RetentionPolicy { max_age_slots: None, max_total_size: Some(0) }, Height(3)).unwrap();
        assert_eq!(log.get_reader().read_stored_block(Height(1)).unwrap().as_ref(), Some(&chain[0]));
        log.reset(&chain[11].block, &chain[11].batches, &build_tip(&chain[11]).proof).unwrap();
        assert_retained(log.get_reader(), &chain[11..]);
        assert!(!directory.path().join("earlier").exists());
    }
}

#[test]
fn segments_before_a_lost_file_count_against_the_size_limit_and_are_pruned_first() {
    let (directory, chain) = (tempdir().unwrap(), build_chain(20));
    write_chain(&mut open_log(directory.path(), 1).0, &chain);
    fs::remove_file(directory.path().join("000000000004.log")).unwrap();
    let (mut log, _) = open_log(directory.path(), 1);
    let size: u64 = directory.path().read_dir().unwrap().map(|entry| entry.unwrap().metadata().unwrap().len()).sum();
    for (max_size, first_required_height, is_kept) in [(size, 99, true), (size - 1, 3, true), (size - 1, 99, false)] {
        let policy = RetentionPolicy { max_age_slots: None, max_total_size: Some(max_size) };
        log.prune(policy, Height(first_required_height)).unwrap();
        assert_eq!(directory.path().join("000000000000.log").exists(), is_kept);
        assert_retained(log.get_reader(), &chain[5..18]);
    }
}

#[test]
fn archive_is_reset_only_while_it_is_empty() {
    let (directory, chain) = (tempdir().unwrap(), build_chain(9));
    let (mut log, _) = open_log(directory.path(), UNLIMITED_SIZE);
    log.mark_as_archive().unwrap();
    let mut reset_log = |stored: &StoredBlock| log.reset(&stored.block, &stored.batches, &build_tip(stored).proof);
    reset_log(&chain[4]).unwrap();
    let message = reset_log(&chain[8]).unwrap_err().to_string();
    assert_eq!(message, "the snapshot at height 9 would delete this archive's blocks 5 to 5");
    assert_retained(log.get_reader(), &chain[4..5]);
}

#[test]
fn reads_concurrently_with_sealing_and_pruning() {
    let (directory, chain) = (tempdir().unwrap(), build_chain(100));
    let (mut log, _) = open_log(directory.path(), 3000);
    let reader = log.get_reader().clone();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for stored in chain.chunks(1) {
                append_block(&mut log, &stored[0]);
                finalize_blocks(&mut log, stored).unwrap();
                log.sync().unwrap();
                log.prune(REMOVE_ALL, Height(stored[0].block.header.height.0.saturating_sub(5))).unwrap();
            }
        });
        while !writer.is_finished() {
            for expected in &chain {
                assert!(
                    reader
                        .read_stored_block(expected.block.header.height)
                        .unwrap()
                        .is_none_or(|stored| stored == *expected)
                );
            }
        }
    });
}

#[test]
fn reset_replaces_blocks_even_if_old_segments_remain() {
    let (directory, chain) = (tempdir().unwrap(), build_chain(30));
    let (mut log, _) = open_log(directory.path(), 1);
    write_chain(&mut log, &chain[..6]);
    let old_segment = fs::read(directory.path().join(FIRST_SEGMENT)).unwrap();
    let mut reset_log = |stored: &StoredBlock| log.reset(&stored.block, &stored.batches, &build_tip(stored).proof);
    assert!(matches!(reset_log(&chain[2]), Err(StorageError::InvalidAppend(_))));
    reset_log(&chain[24]).unwrap();
    assert_retained(log.get_reader(), &chain[24..25]);
    drop(log);

    fs::write(directory.path().join(FIRST_SEGMENT), old_segment).unwrap();
    let (mut log, recovered) = open_log(directory.path(), 1);
    assert_eq!(
        recovered,
        RecoveredLog { finalized: Some(build_tip(&chain[24])), unfinalized_blocks: Vec::new(), state: Some(vec![5]) }
    );
    assert_eq!(list_file_names(directory.path()), ["000000000007.log", "lock"]);
    write_chain(&mut log, &chain[25..]);
    assert_retained(log.get_reader(), &chain[24..28]);
}

#[test]
fn reports_deleted_inner_segment() {
    let directory = tempdir().unwrap();
    write_chain(&mut open_log(directory.path(), 1).0, &build_chain(3));
    fs::remove_file(directory.path().join("000000000001.log")).unwrap();
    assert!(matches!(BlockLog::open(directory.path(), CHAIN_ID, 1), Err(StorageError::Io { operation: "open", .. })));
}

#[test]
fn large_blocks_at_any_alignment_are_read_back_before_and_after_a_restart() {
    let directory = tempdir().unwrap();
    let (mut log, _) = BlockLog::open(directory.path(), CHAIN_ID, 12 << 20).unwrap();
    let (mut parent, mut blocks) = (build_header(0, tilbury_types::Hash::ZERO), Vec::new());
    // The sizes lie on both sides of the threshold of direct writes, and of one and of two buffers.
    for batch_count in [1, 17, 18, 19, 1, 40, 7, 36] {
        let batches = (0..batch_count).map(|index| build_batch(100 * parent.height.0 + index, 1999 - index as usize));
        let stored = build_child(&parent, batches.collect());
        parent = stored.block.header.clone();
        log.append_block(&stored.block, &stored.batches).unwrap();
        log.append_finalized(&[parent.compute_id()], &build_proof(&parent)).unwrap();
        log.sync().unwrap();
        assert!(log.get_reader().read_stored_block(parent.height).unwrap().unwrap() == stored);
        blocks.push(stored);
    }
    drop(log);
    let (log, _) = BlockLog::open(directory.path(), CHAIN_ID, 12 << 20).unwrap();
    for stored in blocks {
        assert!(log.get_reader().read_stored_block(stored.block.header.height).unwrap().unwrap() == stored);
    }
}

/// An archive of a release without `archive-start` has the files of a pruned node after this loss.
#[test]
fn archive_reports_a_segment_that_was_lost_before_its_marker() {
    let directory = tempdir().unwrap();
    write_chain(&mut open_log(directory.path(), 1).0, &build_chain(6));
    for name in ["000000000000.log", "000000000000.index"] {
        fs::remove_file(directory.path().join(name)).unwrap();
    }
    let message = open_log(directory.path(), 1).0.mark_as_archive().unwrap_err().to_string();
    assert!(message.contains(FIRST_SEGMENT), "{message}");
}

/// A rollback deletes the directory, and the older release then starts the log at a peer's snapshot.
#[test]
fn archive_reports_the_blocks_of_its_deleted_directory_as_missing() {
    let (directory, chain) = (tempdir().unwrap(), build_chain(5));
    let (mut log, _) = open_log(directory.path(), UNLIMITED_SIZE);
    log.mark_as_archive().unwrap();
    write_chain(&mut log, &chain);
    drop(log);
    fs::remove_dir_all(directory.path()).and_then(|()| fs::create_dir(directory.path())).unwrap();
    let (mut log, _) = open_log(directory.path(), UNLIMITED_SIZE);
    log.reset(&chain[4].block, &chain[4].batches, &build_tip(&chain[4]).proof).unwrap();
    log.mark_as_archive().unwrap();
    assert_eq!(log.get_reader().get_missing_range(), Some(Height(1)..=Height(4)));
}
