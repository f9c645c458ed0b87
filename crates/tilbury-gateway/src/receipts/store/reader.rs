//! Look-ups of receipts and their Merkle paths.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tilbury_api::{HeightRange, ReceiptStream};
use tilbury_archive::ReceiptSelector;
use tilbury_storage::RecordReader;
use tilbury_types::merkle::MerkleTree;
use tilbury_types::{Height, Receipt, ReceiptProof, TransactionId};

use super::index::IndexView;
use super::key::{BUCKET_SIZE, Entry, WINDOW_SIZE};
use super::run::{prefetch_pages, select_entries};
use super::segment::{BlockRecord, CHUNK_RECEIPT_COUNT, ChunkHeader, GROUP_CHUNK_COUNT, LogView, Position, Result};

/// A search prefetches up to this many times the runs that it has searched, so a recent receipt costs few old pages.
const PREFETCH_GROWTH_FACTOR: usize = 10;

/// Receipts of one block with their paths, in ascending order of index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockReceiptProofs {
    /// The block's height.
    pub height: Height,
    /// Number of receipts in the block.
    pub receipt_count: u32,
    /// The selected receipts.
    pub receipts: Vec<ReceiptProof>,
}

/// The most recently read value of one kind. Consecutive look-ups mostly hit the same records.
struct LastValue<K, V>(Option<(K, V)>);

impl<K: PartialEq, V> LastValue<K, V> {
    fn get_or_load(&mut self, key: K, load: impl FnOnce() -> Result<V>) -> Result<&V> {
        let pair = match self.0.take().filter(|(cached_key, _)| *cached_key == key) {
            Some(pair) => pair,
            None => (key, load()?),
        };
        Ok(&self.0.insert(pair).1)
    }
}

/// A receipt with its position in the log.
struct LocatedReceipt {
    entry: Entry,
    chunk_header: ChunkHeader,
    receipt: Receipt,
    file: RecordReader,
}

/// Reads one state of a [`super::ReceiptStore`]. A method fails only if a file is unreadable.
pub struct ReceiptReader {
    log: LogView,
    index: Arc<IndexView>,
    /// The stored heights.
    ranges: Arc<[HeightRange]>,
    max_height: Height,
    segment: LastValue<u64, Option<RecordReader>>,
    chunk: LastValue<Position, (ChunkHeader, Vec<Receipt>)>,
    chunk_tree: LastValue<Position, MerkleTree>,
    group_tree: LastValue<Position, MerkleTree>,
    block_tree: LastValue<Height, (u32, MerkleTree)>,
}

impl ReceiptReader {
    pub(super) fn new(log: LogView, index: Arc<IndexView>, ranges: Arc<[HeightRange]>, max_height: Height) -> Self {
        Self {
            log,
            index,
            ranges,
            max_height,
            segment: LastValue(None),
            chunk: LastValue(None),
            chunk_tree: LastValue(None),
            group_tree: LastValue(None),
            block_tree: LastValue(None),
        }
    }

    /// Returns the receipt of transaction `id` and its block's height. Blocks below `from_height` may be skipped.
    pub fn find_receipt(&mut self, id: &TransactionId, from_height: Height) -> Result<Option<(Height, Receipt)>> {
        let located = if from_height == Height(0) {
            self.locate_latest(id.into())?
        } else {
            self.locate_id_from(id, from_height)?
        };
        Ok(located.map(|located| (located.chunk_header.height, located.receipt)))
    }

    /// Returns the receipt of `selector` with its path.
    pub fn prove_receipt(&mut self, selector: impl Into<ReceiptSelector>) -> Result<Option<BlockReceiptProofs>> {
        self.locate_latest(selector.into())?.map(|located| self.build_proof(located)).transpose()
    }

    /// Returns the receipts of `stream` with the numbers `sequences`, up to the first one that is not stored.
    /// Blocks below `from_height` may be skipped.
    pub fn prove_stream(
        &mut self,
        stream: &ReceiptStream,
        sequences: RangeInclusive<u64>,
        from_height: Height,
    ) -> Result<Vec<BlockReceiptProofs>> {
        let mut blocks: Vec<BlockReceiptProofs> = Vec::new();
        let mut bucket_entries = Vec::new();
        for sequence in sequences.clone() {
            let key = self.index.hasher.compute_stream_key(stream, sequence);
            let is_match = |receipt: &Receipt| stream.get_sequence(receipt) == Some(sequence);
            let from_height = blocks.last().map_or(from_height, |block| block.height);
            let located = if sequence == *sequences.start() || sequence % BUCKET_SIZE == 0 {
                self.search_index(key..=key | (BUCKET_SIZE - 1), from_height, is_match, &mut bucket_entries)?
            } else {
                self.locate_match(select_entries(&bucket_entries, &(key..=key)), is_match)?
            };
            let Some(located) = located else {
                self.index.check_indexed(from_height)?;
                break;
            };
            let mut block = self.build_proof(located)?;
            match blocks.last_mut().filter(|last| last.height == block.height) {
                Some(last) => last.receipts.append(&mut block.receipts),
                None => blocks.push(block),
            }
        }
        Ok(blocks)
    }

    /// Returns any of `sequences`, which must be in one bucket, whose receipt of `stream` is in the blocks `heights`.
    pub(crate) fn find_sequence(
        &mut self,
        stream: &ReceiptStream,
        sequences: RangeInclusive<u64>,
        heights: &RangeInclusive<Height>,
    ) -> Result<Option<u64>> {
        let compute_key = |sequence: &u64| self.index.hasher.compute_stream_key(stream, *sequence);
        let keys = compute_key(sequences.start())..=compute_key(sequences.end());
        self.search_heights(keys, heights, |receipt| stream.get_sequence(receipt).filter(|it| sequences.contains(it)))
    }

    /// Returns the stored parts of `heights`.
    fn list_stored_heights(&self, heights: &RangeInclusive<Height>) -> Vec<RangeInclusive<Height>> {
        let parts =
            self.ranges.iter().map(|it| it.first_height.max(*heights.start())..=it.last_height.min(*heights.end()));
        parts.filter(|part| !part.is_empty()).collect()
    }

    /// Starts the rebuild of the runs of `heights` that lack windows, and returns their number.
    pub(crate) fn request_windows(&self, heights: &RangeInclusive<Height>) -> usize {
        let parts = self.list_stored_heights(heights);
        let runs = parts.iter().flat_map(|part| self.index.iterate_runs(part)).filter(|run| !run.has_windows);
        runs.inspect(|run| run.request_windows()).count()
    }

    /// Returns any sequence number from [`super::MIN_WINDOW_SEQUENCE`] on that `stream` has in the blocks `heights`,
    /// for which [`Self::request_windows`] must have returned 0.
    pub(crate) fn search_windows(
        &mut self,
        stream: &ReceiptStream,
        heights: &RangeInclusive<Height>,
    ) -> Result<Option<u64>> {
        for (mut height, last_height) in self.list_stored_heights(heights).into_iter().map(RangeInclusive::into_inner) {
            while height <= last_height {
                let window = height..=last_height.min(Height(height.0 | (WINDOW_SIZE - 1)));
                let key = self.index.hasher.compute_window_key(stream, height);
                if let Some(sequence) = self.search_heights(key..=key, &window, |it| stream.get_sequence(it))? {
                    return Ok(Some(sequence));
                }
                height = window.end().next();
            }
        }
        Ok(None)
    }

    /// Returns any result of `get_sequence` for the receipts in the blocks `heights` that have one of `keys`.
    fn search_heights(
        &mut self,
        keys: RangeInclusive<u64>,
        heights: &RangeInclusive<Height>,
        get_sequence: impl Fn(&Receipt) -> Option<u64>,
    ) -> Result<Option<u64>> {
        self.index.check_indexed(*heights.start())?;
        self.index.prefetch_filters(*keys.start(), heights);
        let mut entries = Vec::new();
        self.index.iterate_runs(heights).try_for_each(|run| run.find_entries(&keys, &mut entries))?;
        let memory_runs = self.index.memory_runs.iter().filter(|run| heights.contains(&run.block.height));
        entries.extend(memory_runs.flat_map(|run| run.find_entries(&keys)));
        for entry in entries {
            let located = self.locate_match(&[entry], |receipt| get_sequence(receipt).is_some())?;
            if let Some(located) = located.filter(|located| heights.contains(&located.chunk_header.height)) {
                return Ok(get_sequence(&located.receipt));
            }
        }
        Ok(None)
    }

    fn locate_latest(&mut self, selector: ReceiptSelector) -> Result<Option<LocatedReceipt>> {
        let key = self.index.hasher.compute_selector_key(selector);
        let located = self.search_index(key..=key, Height(0), |it| selector.matches_id(&it.id), &mut Vec::new())?;
        // A key can execute again in a later block.
        if let (Some(located), ReceiptSelector::Key(_)) = (&located, selector) {
            self.index.check_indexed(located.chunk_header.height)?;
        }
        Ok(located)
    }

    /// Searches from `from_height` upwards. A payer passes the height at its submission, so the cost of finding its
    /// receipt does not grow with the delay of the look-up, and a payer that has fallen behind can catch up.
    fn locate_id_from(&mut self, id: &TransactionId, from_height: Height) -> Result<Option<LocatedReceipt>> {
        let index = self.index.clone();
        let (key, is_match) = (index.hasher.compute_selector_key(id.into()), |receipt: &Receipt| receipt.id == *id);
        index.prefetch_filters(key, &(from_height..=self.max_height));
        for run in index.runs.iter().skip_while(|run| run.summary.last_block.height < from_height) {
            let mut entries = Vec::new();
            run.find_entries(&(key..=key), &mut entries)?;
            if let Some(located) = self.locate_match(&entries, is_match)? {
                return Ok(Some(located));
            }
        }
        for run in index.memory_runs.iter().skip_while(|run| run.block.height < from_height) {
            if let Some(located) = self.locate_match(run.find_entries(&(key..=key)), is_match)? {
                return Ok(Some(located));
            }
        }
        index.check_indexed(from_height).map(|()| None)
    }

    /// Searches from the newest block back to `from_height` for the receipt with the first of `keys` that satisfies
    /// `is_match`, so a recent receipt costs no run. Sets `entries` to the sorted entries in `keys` from its run on.
    fn search_index(
        &mut self,
        keys: RangeInclusive<u64>,
        from_height: Height,
        is_match: impl Fn(&Receipt) -> bool,
        entries: &mut Vec<Entry>,
    ) -> Result<Option<LocatedReceipt>> {
        let index = self.index.clone();
        let mut memory_runs = index.memory_runs.iter().rev().take_while(|run| run.block.height >= from_height);
        let mut runs =
            index.runs.iter().rev().take_while(|run| run.summary.last_block.height >= from_height).enumerate();
        let mut prefetched_count = 1;
        entries.clear();
        loop {
            let known_count = entries.len();
            if let Some(run) = memory_runs.next() {
                entries.extend_from_slice(run.find_entries(&keys));
            } else if let Some((searched_count, run)) = runs.next() {
                if searched_count == 1 {
                    index.prefetch_filters(*keys.start(), &(from_height..=run.summary.last_block.height));
                }
                // A quiet stream has the entries of one bucket in up to 64 runs.
                if keys.start() != keys.end() && searched_count == prefetched_count {
                    prefetched_count *= PREFETCH_GROWTH_FACTOR;
                    let next_runs = std::iter::once(run).chain(runs.clone().map(|(_, run)| run));
                    prefetch_pages(next_runs.take(prefetched_count - searched_count).map(Arc::as_ref), *keys.start());
                }
                run.find_entries(&keys, entries)?;
            } else {
                return index.check_indexed(from_height).map(|()| None);
            }
            let candidates = select_entries(&entries[known_count..], &(*keys.start()..=*keys.start()));
            if let Some(located) = self.locate_match(candidates, &is_match)? {
                entries.sort_unstable();
                return Ok(Some(located));
            }
        }
    }

    /// Returns the last retained receipt among `candidates` that satisfies `is_match`.
    fn locate_match(
        &mut self,
        candidates: &[Entry],
        is_match: impl Fn(&Receipt) -> bool,
    ) -> Result<Option<LocatedReceipt>> {
        for &entry in candidates.iter().rev() {
            let position = entry.get_chunk_position();
            let number = position.get_segment_number();
            let Some(file) = self.segment.get_or_load(number, || self.log.open_segment(number))? else { continue };
            // An older copy has replaced the segment, and the heights beyond it count as missing.
            if position.get_offset() >= file.get_length() {
                continue;
            }
            let (header, receipts) = self.chunk.get_or_load(position, || file.read_value(position.get_offset()))?;
            let receipt = receipts.get(entry.get_index_in_chunk());
            if let Some(receipt) = receipt.filter(|receipt| header.height <= self.max_height && is_match(receipt)) {
                let (chunk_header, receipt, file) = (*header, receipt.clone(), file.clone());
                return Ok(Some(LocatedReceipt { entry, chunk_header, receipt, file }));
            }
        }
        Ok(None)
    }

    /// Joins the receipt's paths in its chunk, its group and its block, each of which is a subtree of the next.
    fn build_proof(&mut self, located: LocatedReceipt) -> Result<BlockReceiptProofs> {
        let LocatedReceipt { entry, chunk_header, receipt, file } = located;
        let ChunkHeader { height, block_offset, group_offset, chunk_index } = chunk_header;
        let position = entry.get_chunk_position();
        let (_, receipts) = self.chunk.get_or_load(position, || file.read_value(position.get_offset()))?;
        let build_chunk_tree = || Ok(MerkleTree::new(receipts.iter().map(Receipt::compute_leaf).collect()));
        let chunk_tree = self.chunk_tree.get_or_load(position, build_chunk_tree)?;
        let group_position = Position::new(position.get_segment_number(), group_offset.into());
        let group_tree = self
            .group_tree
            .get_or_load(group_position, || file.read_value(group_offset.into()).map(MerkleTree::new))?;
        let (receipt_count, block_tree) = self.block_tree.get_or_load(height, || {
            let record: BlockRecord = file.read_value(block_offset.into())?;
            Ok((record.receipt_count, MerkleTree::new(record.group_nodes)))
        })?;
        let mut path = chunk_tree.build_path(entry.get_index_in_chunk() as u64);
        path.extend(group_tree.build_path(u64::from(chunk_index) % GROUP_CHUNK_COUNT as u64));
        path.extend(block_tree.build_path(u64::from(chunk_index) / GROUP_CHUNK_COUNT as u64));
        let index = chunk_index * CHUNK_RECEIPT_COUNT as u32 + entry.get_index_in_chunk() as u32;
        let receipts = vec![ReceiptProof { receipt, index, path }];
        Ok(BlockReceiptProofs { height, receipt_count: *receipt_count, receipts })
    }
}
