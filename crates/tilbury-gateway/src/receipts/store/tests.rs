use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tilbury_api::{HeightRange, ReceiptStream};
use tilbury_storage::StorageError;
use tilbury_types::merkle::MerkleTree;
use tilbury_types::{
    Address, Amount, AssetId, Domain, Height, Lane, Receipt, ReceiptDetail, ReceiptProof, Reference, ResultCode,
    TransactionId, Transfer, hash_value,
};

use super::memory_run::MAX_MEMORY_BLOCK_COUNT;
use super::run_builder::MERGE_RUN_COUNT;
use super::*;
use crate::receipts::disk_budget::DiskBudget;
use crate::receipts::local::LocalReceipts;
use crate::receipts::migrations::add_segment_lengths;
use crate::receipts::stream_search::StreamSearch;

const ARCHIVE: ReceiptRetention =
    ReceiptRetention { max_age_ms: None, max_total_size: None, segment_size: 1 << 16, max_run_size: u64::MAX };
const SENDER_COUNT: u8 = 3;
const LANE_STREAM: ReceiptStream = ReceiptStream::Incoming { address: Address([0; 32]), lane: Lane(0) };

/// Generates blocks at one per second, and remembers the expected proofs.
#[derive(Default)]
struct History {
    counters: HashMap<ReceiptStream, u64>,
    blocks: Vec<(Vec<Receipt>, MerkleTree)>,
}

impl History {
    fn increment_counter(&mut self, stream: ReceiptStream) -> u64 {
        *self.counters.entry(stream).and_modify(|counter| *counter += 1).or_insert(1)
    }

    /// Generates the next block. Sender 0 is also the recipient, so that its two kinds of stream must stay apart.
    fn generate_block(&mut self, receipt_count: usize) -> Height {
        let height = self.blocks.len() + 1;
        let build_receipt = |index: usize| {
            let (sender, recipient) = (Address([index as u8 % SENDER_COUNT; 32]), Address([0; 32]));
            let lane = Lane(index as u16 % 2);
            let transfer =
                Transfer { recipient, lane, asset: AssetId(0), amount: Amount(1), reference: Reference::None };
            let incoming_sequence = self.increment_counter(ReceiptStream::Incoming { address: recipient, lane });
            Receipt {
                id: TransactionId(hash_value(Domain::TransactionId, &(height, index)).0),
                sender,
                outgoing_sequence: self.increment_counter(ReceiptStream::Outgoing { address: sender }),
                fee: Amount(1),
                code: ResultCode::SUCCESS,
                detail: ReceiptDetail::Transfer { transfer, incoming_sequence },
            }
        };
        let receipts: Vec<_> = (0..receipt_count).map(build_receipt).collect();
        let tree = MerkleTree::new(receipts.iter().map(Receipt::compute_leaf).collect());
        self.blocks.push((receipts, tree));
        Height(height as u64)
    }

    fn get_block(&self, height: Height) -> BlockReceipts<'_> {
        let (receipts, tree) = &self.blocks[height.0 as usize - 1];
        BlockReceipts { height, timestamp_ms: height.0 * 1000, receipts, tree }
    }

    fn append_blocks(&mut self, store: &mut ReceiptStore, receipt_counts: impl IntoIterator<Item = usize>) {
        for receipt_count in receipt_counts {
            let height = self.generate_block(receipt_count);
            store.append_block(self.get_block(height)).unwrap();
        }
    }

    fn build_expected_proofs(
        &self,
        height: Height,
        is_selected: impl Fn(&Receipt) -> bool,
    ) -> Option<BlockReceiptProofs> {
        let BlockReceipts { receipts, tree, .. } = self.get_block(height);
        let selected = (0..).zip(receipts).filter(|(_, receipt)| is_selected(receipt));
        let proofs: Vec<_> = selected
            .map(|(index, receipt)| ReceiptProof {
                receipt: receipt.clone(),
                index,
                path: tree.build_path(index.into()),
            })
            .collect();
        (!proofs.is_empty()).then_some(BlockReceiptProofs {
            height,
            receipt_count: receipts.len() as u32,
            receipts: proofs,
        })
    }

    /// Asserts that `store` has exactly the generated receipts, by ID and by stream.
    fn assert_stored(&self, store: &ReceiptStore) {
        let mut reader = store.get_source().create_reader(Height(u64::MAX));
        let heights = (1..=self.blocks.len() as u64).map(Height);
        for stream in self.counters.keys() {
            let is_in_stream = |receipt: &Receipt| stream.get_sequence(receipt).is_some();
            let expected = heights.clone().filter_map(|height| self.build_expected_proofs(height, is_in_stream));
            assert_eq!(
                reader.prove_stream(stream, 1..=u64::MAX, Height(0)).unwrap(),
                Vec::from_iter(expected),
                "{stream:?}"
            );
        }
        for height in heights {
            for receipt in self.get_block(height).receipts {
                assert_eq!(reader.find_receipt(&receipt.id, height).unwrap(), Some((height, receipt.clone())));
            }
        }
        assert_eq!(reader.prove_receipt(&TransactionId::ZERO).unwrap(), None);
    }
}

fn list_files(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let numbers = tilbury_storage::list_file_numbers(directory, extension).unwrap();
    numbers.into_iter().map(|number| tilbury_storage::get_numbered_path(directory, number, extension)).collect()
}

fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "condition is still false after 60 s");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// Opens the store in `directory`, and waits for the rebuild of its index.
fn open_indexed_store(directory: &Path) -> ReceiptStore {
    let store = ReceiptStore::open(directory, ARCHIVE).unwrap();
    wait_until(|| store.get_source().create_reader(Height(u64::MAX)).prove_receipt(&TransactionId::ZERO).is_ok());
    store
}

fn list_ranges(store: &ReceiptStore) -> Vec<(u64, u64)> {
    store.get_source().list_ranges().iter().map(|range| (range.first_height.0, range.last_height.0)).collect()
}

fn flip_bit(path: &Path, get_offset: impl Fn(usize) -> usize) {
    let mut bytes = std::fs::read(path).unwrap();
    let offset = get_offset(bytes.len());
    bytes[offset] ^= 1;
    std::fs::write(path, bytes).unwrap();
}

fn create_store(retention: ReceiptRetention) -> (TempDir, ReceiptStore, History) {
    let directory = TempDir::new().unwrap();
    let store = ReceiptStore::open(directory.path(), retention).unwrap();
    (directory, store, History::default())
}

#[test]
fn paths_match_the_block_tree_at_chunk_and_group_boundaries() {
    let (_directory, mut store, mut history) = create_store(ARCHIVE);
    history.append_blocks(&mut store, [0, 1, 2, 15, 16, 17, 33, 1023, 1024, 1025, 1041, 3073]);
    history.assert_stored(&store);
    let id = history.get_block(Height(12)).receipts[3072].id;
    let proof = store.get_source().create_reader(Height(12)).prove_receipt(&id).unwrap();
    assert_eq!(proof, history.build_expected_proofs(Height(12), |receipt| receipt.id == id));
    assert_eq!(store.get_source().create_reader(Height(11)).prove_receipt(&id).unwrap(), None);
}

#[test]
fn finds_every_receipt_after_merges_and_restarts() {
    let (directory, mut store, mut history) = create_store(ARCHIVE);
    history.append_blocks(&mut store, (0..MAX_MEMORY_BLOCK_COUNT * (MERGE_RUN_COUNT + 1) + 5).map(|index| index % 23));
    history.assert_stored(&store);
    wait_until(|| list_files(&directory.path().join("index"), "run").len() == 2);
    history.assert_stored(&store);
    drop(store);
    let mut store = ReceiptStore::open(directory.path(), ARCHIVE).unwrap();
    history.append_blocks(&mut store, [7; MAX_MEMORY_BLOCK_COUNT]);
    history.assert_stored(&store);
}

#[test]
fn repeated_blocks_have_no_effect() {
    let (directory, mut store, mut history) = create_store(ARCHIVE);
    history.append_blocks(&mut store, [2; MAX_MEMORY_BLOCK_COUNT]);
    drop(store);
    let read_log =
        || list_files(directory.path(), "log").iter().map(|path| std::fs::read(path).unwrap()).collect::<Vec<_>>();
    let mut store = ReceiptStore::open(directory.path(), ARCHIVE).unwrap();
    let expected_log = read_log();
    (1..=MAX_MEMORY_BLOCK_COUNT as u64)
        .for_each(|height| store.append_block(history.get_block(Height(height))).unwrap());
    assert_eq!(read_log(), expected_log);
    history.assert_stored(&store);
}

#[test]
fn recovers_from_an_unsynced_block_that_is_cut_anywhere() {
    let (directory, mut store, mut history) = create_store(ARCHIVE);
    history.append_blocks(&mut store, [3]);
    store.sync().unwrap();
    let path = &list_files(directory.path(), "log")[0];
    let synced_size = path.metadata().unwrap().len() as usize;
    history.append_blocks(&mut store, [18]);
    drop(store);
    let bytes = std::fs::read(path).unwrap();
    for size in (synced_size..bytes.len()).step_by(31) {
        std::fs::write(path, &bytes[..size]).unwrap();
        let mut store = ReceiptStore::open(directory.path(), ARCHIVE).unwrap();
        let blocks =
            store.get_source().create_reader(Height(2)).prove_stream(&LANE_STREAM, 1..=100, Height(0)).unwrap();
        assert_eq!(Vec::from_iter(blocks.iter().map(|block| block.height)), [Height(1)], "size {size}");
        store.append_block(history.get_block(Height(2))).unwrap();
        history.assert_stored(&store);
    }
}

#[test]
fn rebuilds_a_missing_or_damaged_index() {
    let (directory, mut store, mut history) = create_store(ARCHIVE);
    history.append_blocks(&mut store, [9; 3 * MAX_MEMORY_BLOCK_COUNT + 1]);
    let index_directory = directory.path().join("index");
    let damages: [&dyn Fn(); 5] = [
        // This is the first byte of the format version.
        &|| flip_bit(&list_files(&index_directory, "run")[1], |_| 8),
        &|| std::fs::remove_file(&list_files(&index_directory, "run")[1]).unwrap(),
        &|| std::fs::write(&list_files(&index_directory, "run")[0], b"TLBY").unwrap(),
        &|| std::fs::write(index_directory.join("secret"), b"").unwrap(),
        &|| std::fs::remove_dir_all(&index_directory).unwrap(),
    ];
    for damage_index in damages {
        drop(store);
        damage_index();
        store = open_indexed_store(directory.path());
        history.assert_stored(&store);
    }
}

#[test]
fn rebuilds_only_the_runs_of_another_secret() {
    let (directory, mut store, mut history) = create_store(ARCHIVE);
    history.append_blocks(&mut store, [2; 3 * MAX_MEMORY_BLOCK_COUNT]);
    drop(store);
    let index_directory = directory.path().join("index");
    let old_run = std::fs::read(&list_files(&index_directory, "run")[1]).unwrap();
    std::fs::remove_dir_all(&index_directory).unwrap();
    drop(open_indexed_store(directory.path()));
    let paths = list_files(&index_directory, "run");
    std::fs::write(&paths[1], old_run).unwrap();
    history.assert_stored(&ReceiptStore::open(directory.path(), ARCHIVE).unwrap());
    assert_eq!(paths.iter().map(|path| path.exists()).collect::<Vec<_>>(), [true, false, true]);
}

#[test]
fn run_of_another_log_is_rebuilt() {
    for old_receipt_count in [0, 1] {
        let [(old_directory, _), (directory, history)] = [old_receipt_count, 3].map(|receipt_count| {
            let (directory, mut store, mut history) = create_store(ARCHIVE);
            // This block keeps the first chunks of the two logs from having the same position.
            history.append_blocks(&mut store, (receipt_count == 3).then_some(0));
            history.append_blocks(&mut store, [receipt_count; 2 * MAX_MEMORY_BLOCK_COUNT]);
            (directory, history)
        });
        let [old_paths, paths] = [&old_directory, &directory].map(|it| list_files(&it.path().join("index"), "run"));
        for (old_path, path) in old_paths.iter().zip(paths) {
            std::fs::copy(old_path, path).unwrap();
        }
        history.assert_stored(&ReceiptStore::open(directory.path(), ARCHIVE).unwrap());
    }
}

#[test]
fn reports_a_damaged_receipt() {
    let (directory, mut store, mut history) = create_store(ARCHIVE);
    history.append_blocks(&mut store, [1]);
    flip_bit(&list_files(directory.path(), "log")[0], |size| size - 1);
    let result = store.get_source().create_reader(Height(1)).prove_stream(&LANE_STREAM, 1..=1, Height(0));
    assert!(matches!(result, Err(StorageError::Corrupt { reason, .. }) if reason == "checksum mismatch"));
}

#[test]
fn retains_the_configured_age_and_deletes_older_segments_and_runs() {
    let retention = ReceiptRetention { max_age_ms: Some(80_000), ..ARCHIVE };
    let (directory, mut store, mut history) = create_store(retention);
    history.append_blocks(&mut store, [1; 4 * MAX_MEMORY_BLOCK_COUNT]);
    wait_until(|| list_files(&directory.path().join("index"), "run").len() == 2);
    drop(store);
    let store = ReceiptStore::open(directory.path(), retention).unwrap();
    // A segment spans 11 blocks, and the one from height 166 holds height 176, which is 80 s old.
    assert_eq!(list_ranges(&store), [(166, 256)]);
    let mut reader = store.get_source().create_reader(Height(256));
    assert_eq!(reader.prove_stream(&LANE_STREAM, 165..=256, Height(0)).unwrap(), []);
    assert_eq!(reader.prove_stream(&LANE_STREAM, 166..=256, Height(0)).unwrap().len(), 91);
}

#[test]
fn stays_within_the_configured_size() {
    let (directory, mut store, mut history) =
        create_store(ReceiptRetention { max_total_size: Some(200_000), ..ARCHIVE });
    history.append_blocks(&mut store, [100; 100]);
    let size: u64 = list_files(directory.path(), "log").iter().map(|path| path.metadata().unwrap().len()).sum();
    assert!((100_000..=200_000).contains(&size), "size is {size}");
}

#[test]
fn gap_separates_ranges_across_restarts() {
    let (directory, mut store, mut history) = create_store(ARCHIVE);
    history.append_blocks(&mut store, [1, 1]);
    assert_eq!(list_ranges(&store), [(1, 2)]);
    history.generate_block(1);
    history.append_blocks(&mut store, [1; MAX_MEMORY_BLOCK_COUNT - 2]);
    drop(store);
    let store = ReceiptStore::open(directory.path(), ARCHIVE).unwrap();
    assert_eq!(list_ranges(&store), [(1, 2), (4, 65)]);
    assert_eq!(
        store.get_source().create_reader(Height(99)).prove_stream(&LANE_STREAM, 1..=99, Height(0)).unwrap().len(),
        2
    );
}

#[test]
fn merge_rebuilds_a_run_with_a_damaged_page() {
    let (directory, mut store, mut history) = create_store(ARCHIVE);
    let index_directory = directory.path().join("index");
    history.append_blocks(&mut store, [9; MAX_MEMORY_BLOCK_COUNT]);
    flip_bit(&list_files(&index_directory, "run")[0], |size| size / 2);
    history.append_blocks(&mut store, [9; MERGE_RUN_COUNT * MAX_MEMORY_BLOCK_COUNT]);
    wait_until(|| list_files(&index_directory, "run").len() == 2);
    history.append_blocks(&mut store, [9; MAX_MEMORY_BLOCK_COUNT]);
    history.assert_stored(&store);
}

#[test]
fn read_of_a_damaged_page_starts_the_rebuild_without_further_blocks() {
    let (directory, mut store, mut history) = create_store(ARCHIVE);
    let index_directory = directory.path().join("index");
    history.append_blocks(&mut store, [3; MERGE_RUN_COUNT * MAX_MEMORY_BLOCK_COUNT]);
    wait_until(|| list_files(&index_directory, "run").len() == 1);
    let damaged_path = &list_files(&index_directory, "run")[0];
    flip_bit(damaged_path, |size| size / 2);
    let mut reader = store.get_source().create_reader(Height(u64::MAX));
    let mut receipts = history.blocks.iter().flat_map(|(receipts, _)| receipts);
    assert!(receipts.any(|receipt| reader.prove_receipt(&receipt.id).is_err()));
    wait_until(|| !damaged_path.exists());
    assert_eq!(list_files(&index_directory, "run").len(), 1);
    history.assert_stored(&store);
}

#[test]
fn merges_stop_at_the_size_limit() {
    // A block of one receipt has three entries, so the limit admits one level of merges.
    let max_run_size = (MERGE_RUN_COUNT * MAX_MEMORY_BLOCK_COUNT * 3 * run::ENTRY_SIZE) as u64;
    let (directory, mut store, mut history) = create_store(ReceiptRetention { max_run_size, ..ARCHIVE });
    history.append_blocks(&mut store, [1; (MERGE_RUN_COUNT + 1) * MERGE_RUN_COUNT * MAX_MEMORY_BLOCK_COUNT]);
    let list_sizes = || {
        let paths = list_files(&directory.path().join("index"), "run");
        Vec::from_iter(paths.iter().filter_map(|path| Some(path.metadata().ok()?.len())))
    };
    wait_until(|| list_sizes().len() <= MERGE_RUN_COUNT + 1);
    assert!(list_sizes().iter().all(|size| *size < 2 * max_run_size), "{:?}", list_sizes());
}

#[test]
fn exported_pages_hold_every_receipt_once_from_any_position() {
    let (_directory, mut store, mut history) = create_store(ReceiptRetention { segment_size: 3 << 20, ..ARCHIVE });
    history.append_blocks(&mut store, [0, 5, 20_000, 0, 0, 4080, 16, 0, 9000, 1, 7]);
    for (first_height, first_index) in [(1, 0), (3, 19_999), (3, 9001), (4, 0), (9, 16)] {
        let (mut height, mut index, mut exported) = (Height(first_height), first_index, Vec::new());
        while height <= Height(10) {
            let range = HeightRange { first_height: height, last_height: Height(10) };
            let page = store.get_source().export_page(range, index).unwrap();
            let item_count = page.iter().map(|block| 1 + block.receipts.len()).sum();
            assert!((1..=tilbury_api::MAX_EXPORT_ITEM_COUNT).contains(&item_count));
            for block in page {
                assert_eq!(
                    (block.height, block.receipt_count as usize),
                    (height, history.get_block(height).receipts.len())
                );
                index += block.receipts.len() as u32;
                exported.extend(block.receipts);
                if index == block.receipt_count {
                    (height, index) = (height.next(), 0);
                }
            }
        }
        let expected = (first_height..=10).flat_map(|height| history.get_block(Height(height)).receipts);
        assert!(exported.iter().eq(expected.skip(first_index as usize)), "from {first_height}, {first_index}");
    }
}

#[test]
fn lost_segment_fails_reads_and_is_a_gap_after_a_restart() {
    // Each block has a segment of its own.
    let retention = ReceiptRetention { segment_size: 1, ..ARCHIVE };
    let (directory, mut store, mut history) = create_store(retention);
    history.append_blocks(&mut store, [1; MAX_MEMORY_BLOCK_COUNT + 6]);
    let paths = list_files(directory.path(), "log");
    [3, 35, 36, 68].into_iter().for_each(|height| std::fs::remove_file(&paths[height - 1]).unwrap());
    let lost_id = history.get_block(Height(3)).receipts[0].id;
    assert!(store.get_source().create_reader(Height(99)).prove_receipt(&lost_id).is_err());
    for last_height in [70, 71] {
        drop(store);
        store = ReceiptStore::open(directory.path(), retention).unwrap();
        assert_eq!(list_ranges(&store), [(1, 2), (4, 34), (37, 67), (69, last_height)]);
        for range in store.get_source().list_ranges() {
            assert_eq!(store.get_source().export_page(range, 0).unwrap()[0].height, range.first_height);
        }
        history.append_blocks(&mut store, [1]);
    }
}

#[test]
fn older_copy_of_a_segment_leaves_a_gap() {
    // Earlier releases stored no lengths. With them, a lowered segment size does not make the copy pass as complete.
    for (has_lengths, segment_size) in [(true, 1), (false, ARCHIVE.segment_size)] {
        let (directory, mut store, mut history) = create_store(ARCHIVE);
        history.append_blocks(&mut store, [1000, 1]);
        store.sync().unwrap();
        let path = &list_files(directory.path(), "log")[1];
        let copy = std::fs::read(path).unwrap();
        history.append_blocks(&mut store, [1, 1000].into_iter().chain([0; MAX_MEMORY_BLOCK_COUNT]));
        drop(store);
        std::fs::write(path, copy).unwrap();
        if !has_lengths {
            std::fs::remove_file(directory.path().join("segment-lengths")).unwrap();
            add_segment_lengths(directory.path(), segment_size).unwrap();
        }
        for _ in 0..2 {
            let store = ReceiptStore::open(directory.path(), ReceiptRetention { segment_size, ..ARCHIVE }).unwrap();
            assert_eq!(list_ranges(&store), [(1, 2), (5, 68)]);
            let lost_id = history.get_block(Height(3)).receipts[0].id;
            assert_eq!(store.get_source().create_reader(Height(99)).prove_receipt(&lost_id).unwrap(), None);
            drop(store);
            std::fs::remove_dir_all(directory.path().join("index")).unwrap();
        }
    }
}

#[test]
fn index_rebuild_stops_at_a_corrupt_receipt_until_its_segment_is_deleted() {
    let (directory, mut store, mut history) = create_store(ARCHIVE);
    history.append_blocks(&mut store, [9; 3 * MAX_MEMORY_BLOCK_COUNT]);
    drop(store);
    let damaged_path = &list_files(directory.path(), "log")[1];
    flip_bit(damaged_path, |size| size / 2);
    std::fs::remove_file(&list_files(&directory.path().join("index"), "run")[1]).unwrap();
    let error = ReceiptStore::open(directory.path(), ARCHIVE).err().expect("the index lacks intact receipts");
    assert!(matches!(&error, StorageError::Corrupt { path, .. } if path == damaged_path), "{error}");
    std::fs::remove_file(damaged_path).unwrap();
    let store = ReceiptStore::open(directory.path(), ARCHIVE).unwrap();
    let (ranges, mut reader) = (list_ranges(&store), store.get_source().create_reader(Height(u64::MAX)));
    for height in 1..=history.blocks.len() as u64 {
        let is_found = reader.prove_receipt(&history.get_block(Height(height)).receipts[0].id).unwrap().is_some();
        assert_eq!(is_found, ranges.iter().any(|(first, last)| (first..=last).contains(&&height)), "{ranges:?}");
    }
}

/// Returns a store that has one receipt of [`LANE_STREAM`], with the number `sequence`, at height 1,030 of 1,100.
fn create_sparse_store(sequence: u64) -> (TempDir, ReceiptStore) {
    let (directory, mut store, mut history) = create_store(ARCHIVE);
    history.counters.insert(LANE_STREAM, sequence - 1);
    history.append_blocks(&mut store, (1..=1100).map(|height| usize::from(height == 1030)));
    (directory, store)
}

/// Returns the ranges of [`LANE_STREAM`], which has `counter` receipts, below gaps at the `missing_heights`.
fn list_earlier_ranges(store: &ReceiptStore, counter: u64, missing_heights: &[u64]) -> Vec<(u64, u64)> {
    let budget = DiskBudget::new(Path::new("."), ARCHIVE);
    let local = LocalReceipts::new(Default::default(), store.get_source().clone(), None, budget);
    let gaps = missing_heights.iter().map(|it| HeightRange { first_height: Height(*it), last_height: Height(*it) });
    let create_reader = || local.create_reader(Height(2000));
    let mut search = StreamSearch::start(&mut create_reader(), LANE_STREAM, counter, &Vec::from_iter(gaps)).unwrap();
    while !search.is_complete() {
        search.run_step(&mut create_reader()).unwrap();
    }
    search.range.earlier_ranges.iter().map(|range| (range.first_sequence, range.last_sequence)).collect()
}

#[test]
fn stream_range_lists_a_short_range_of_a_long_stream() {
    for sequence in [1, MIN_WINDOW_SEQUENCE - 1, MIN_WINDOW_SEQUENCE, 1 << 50] {
        let (_directory, store) = create_sparse_store(sequence);
        for missing_heights in [&[1101][..], &[1029, 1031, 1101]] {
            assert_eq!(list_earlier_ranges(&store, 1 << 60, missing_heights), [(sequence, sequence)]);
        }
    }
}

fn reopen_as_format_1(directory: &TempDir, store: ReceiptStore) -> ReceiptStore {
    drop(store);
    for path in list_files(&directory.path().join("index"), "run") {
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[8] = 1;
        std::fs::write(path, bytes).unwrap();
    }
    ReceiptStore::open(directory.path(), ARCHIVE).unwrap()
}

#[test]
fn run_of_format_1_answers_a_search_that_its_buckets_decide() {
    let (directory, store) = create_sparse_store(5);
    assert_eq!(list_earlier_ranges(&reopen_as_format_1(&directory, store), 1 << 60, &[1101]), [(5, 5)]);
}

#[test]
fn run_of_format_1_answers_although_a_corrupt_receipt_prevents_its_rebuild() {
    let ((directory, mut store, mut history), counter) = (create_store(ARCHIVE), 16 * MIN_WINDOW_SEQUENCE);
    history.counters.insert(LANE_STREAM, 1 << 50);
    history.append_blocks(&mut store, [1; MAX_MEMORY_BLOCK_COUNT - 1]);
    history.counters.insert(LANE_STREAM, counter - 100);
    history.append_blocks(&mut store, [1; MAX_MEMORY_BLOCK_COUNT + 1]);
    flip_bit(&list_files(directory.path(), "log")[0], |size| size / 4);
    let mut store = reopen_as_format_1(&directory, store);
    assert_eq!(list_earlier_ranges(&store, counter - 200, &[65]), []);
    assert_eq!(list_earlier_ranges(&store, counter - 35, &[65]), [(counter - 99, counter - 99)]);
    // The second run is rebuilt after the attempt at the first.
    wait_until(|| store.get_source().create_reader(Height(999)).request_windows(&(Height(1)..=Height(128))) == 1);
    history.append_blocks(&mut store, [1]);
}

#[test]
fn run_of_format_1_serves_look_ups_and_is_rebuilt_for_a_search_by_window() {
    let (directory, store) = create_sparse_store(1 << 50);
    let store = reopen_as_format_1(&directory, store);
    let mut reader = store.get_source().create_reader(Height(2000));
    assert_eq!(reader.prove_stream(&LANE_STREAM, 1 << 50..=u64::MAX, Height(0)).unwrap().len(), 1);
    assert_eq!(list_earlier_ranges(&store, 1 << 60, &[1101]), [(1 << 50, 1 << 50)]);
}

#[test]
fn fork_check_compares_the_receipts_before_many_empty_blocks() {
    let [is_recent_root_compared, is_old_root_compared] = [200, 4096].map(|empty_block_count| {
        let (directory, mut store, mut history) = create_store(ARCHIVE);
        history.append_blocks(&mut store, [1].into_iter().chain(std::iter::repeat_n(0, empty_block_count)));
        let check = crate::receipts::fork_check::ForkCheck::open(&store, directory.path(), &[]).unwrap();
        // This writes every value that a header has yet to confirm.
        check
            .record_block(tilbury_types::BlockId { height: check.required_height, hash: tilbury_types::Hash::ZERO })
            .unwrap();
        let (bytes, root) =
            (std::fs::read(directory.path().join("block-hashes")).unwrap(), history.blocks[0].1.compute_root());
        bytes.windows(root.0.len()).any(|window| window == root.0)
    });
    assert!(is_recent_root_compared);
    assert!(is_old_root_compared);
}

#[test]
fn lists_the_receipt_roots_across_segments() {
    let (_directory, mut store, mut history) = create_store(ARCHIVE);
    history.append_blocks(&mut store, [5, 0, 1, 17, 1024, 1025, 3073, 0]);
    let expected = (2..=8).map(Height).map(|height| (height, history.get_block(height).tree.compute_root()));
    assert_eq!(store.get_source().list_receipt_roots(Height(2), 8).unwrap(), Vec::from_iter(expected));
    history.append_blocks(&mut store, [0, 0]);
    let roots = store.get_source().list_receipt_roots(Height(2), 2).unwrap();
    assert_eq!(Vec::from_iter(roots.iter().map(|(height, _)| height.0)), [6, 7, 9, 10]);
}

#[test]
fn blocks_before_a_gap_are_deleted_without_those_after_it() {
    let (directory, mut history) = (TempDir::new().unwrap(), History::default());
    let mut store = ReceiptStore::open(directory.path(), ARCHIVE).unwrap();
    history.append_blocks(&mut store, [1, 1]);
    history.generate_block(1);
    history.append_blocks(&mut store, [1, 1]);
    assert!(store.remove_oldest_segment().unwrap());
    assert_eq!(store.get_source().list_ranges(), [HeightRange { first_height: Height(4), last_height: Height(5) }]);
}

#[test]
fn heights_count_as_missing_before_their_segment_is_deleted() {
    let (directory, mut store, mut history) = create_store(ARCHIVE);
    history.append_blocks(&mut store, [1024, 1024, 1]);
    // The deletion then fails, which leaves the state that readers see while it runs.
    std::fs::remove_file(&list_files(directory.path(), "log")[0]).unwrap();
    assert!(store.remove_oldest_segment().is_err());
    assert_eq!(store.get_source().list_ranges(), [HeightRange { first_height: Height(2), last_height: Height(3) }]);
}

#[test]
fn long_rebuild_runs_after_the_start_and_denies_no_receipt() {
    // Each segment has about 5 blocks.
    let retention = ReceiptRetention { segment_size: 1500, ..ARCHIVE };
    let (directory, mut store, mut history) = create_store(retention);
    history.append_blocks(&mut store, [1; 6 * MAX_MEMORY_BLOCK_COUNT + 3]);
    drop(store);
    let (index_directory, damaged_path) = (directory.path().join("index"), &list_files(directory.path(), "log")[3]);
    std::fs::remove_dir_all(&index_directory).unwrap();
    // The rebuild stops at this receipt, so the old blocks stay unindexed.
    flip_bit(damaged_path, |size| size - 1);
    let mut store = ReceiptStore::open(directory.path(), retention).unwrap();
    assert_eq!(list_ranges(&store), [(1, 387)]);
    let find_receipt = |store: &ReceiptStore, id, from_height| {
        store.get_source().create_reader(Height(u64::MAX)).find_receipt(&id, Height(from_height))
    };
    let [old_id, recent_id] = [18, 350].map(|height| history.get_block(Height(height)).receipts[0].id);
    wait_until(|| find_receipt(&store, recent_id, 0).is_ok_and(|found| found.unwrap().0 == Height(350)));
    assert_eq!(find_receipt(&store, TransactionId::ZERO, 350).unwrap(), None);
    for from_height in [0, 10] {
        assert!(matches!(find_receipt(&store, old_id, from_height), Err(StorageError::Unindexed(_))));
    }
    let page = store.get_source().create_reader(Height(999)).prove_stream(&LANE_STREAM, 18..=18, Height(0));
    assert!(matches!(page, Err(StorageError::Unindexed(_))));

    flip_bit(damaged_path, |size| size - 1);
    // The first start continues the rebuild, and the second lacks runs in the middle.
    for lost_indices in [0..0, 3..6] {
        drop(store);
        list_files(&index_directory, "run")[lost_indices].iter().for_each(|path| std::fs::remove_file(path).unwrap());
        store = ReceiptStore::open(directory.path(), ReceiptRetention { max_run_size: 0, ..retention }).unwrap();
        history.append_blocks(&mut store, [1; MAX_MEMORY_BLOCK_COUNT]);
        wait_until(|| find_receipt(&store, TransactionId::ZERO, 0).is_ok());
        history.assert_stored(&store);
    }
}

#[test]
fn filter_spares_the_pages_for_absent_ids() {
    let (directory, mut store, mut history) = create_store(ARCHIVE);
    history.append_blocks(&mut store, [40; MAX_MEMORY_BLOCK_COUNT]);
    // With all 30 pages damaged, each search that passes the filter fails. The reader keeps this run after its rebuild.
    let path = &list_files(&directory.path().join("index"), "run")[0];
    (0..30).for_each(|page_index| flip_bit(path, |_| 2000 + page_index * 4105));
    let mut reader = store.get_source().create_reader(Height(u64::MAX));
    let failure_count = (0..10_000).filter(|_| reader.prove_receipt(&TransactionId(rand::random())).is_err()).count();
    assert!(failure_count < 50, "{failure_count}");
    assert!(history.blocks.iter().flat_map(|block| &block.0).all(|receipt| reader.prove_receipt(&receipt.id).is_err()));
}

#[test]
fn shortage_of_space_deletes_only_archived_segments() {
    let (_directory, mut store, mut history) = create_store(ReceiptRetention { segment_size: 1, ..ARCHIVE });
    history.append_blocks(&mut store, [1; 10]);
    store.retain_heights(Height(4));
    while store.remove_archived_segment().unwrap() {}
    assert_eq!(store.get_source().list_ranges(), [HeightRange { first_height: Height(4), last_height: Height(10) }]);
}
