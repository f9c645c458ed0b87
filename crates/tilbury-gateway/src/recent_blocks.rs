//! The receipts of the newest blocks, in memory. No push and no proof waits for the receipt store's disk.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use hashbrown::{DefaultHashBuilder, HashTable};
use parking_lot::Mutex;
use tilbury_api::ReceiptStream;
use tilbury_archive::ReceiptSelector;
use tilbury_types::{Address, Height, KeyedReceiptId, Receipt, ReceiptProof, encode};
use tokio::sync::OnceCell;

use crate::failure::Failure;
use crate::receipt_block::ReceiptBlock;
use crate::receipts::store::BlockReceiptProofs;

/// Number of final blocks that stay in memory although they are stored. Payers look up their transfers within them.
pub(crate) const CACHED_BLOCK_COUNT: usize = 8;
/// The bits of a stream's hash that hold its lane plus one, or zero for an outgoing stream.
const LANE_MASK: u64 = (1 << 17) - 1;

/// An executed block with indexes of its receipts. The first reader builds each one, so that no push waits for it.
pub(crate) struct IndexedBlock {
    pub(crate) executed: Arc<dyn ReceiptBlock>,
    hasher: DefaultHashBuilder,
    /// The index of each receipt, by the hash of its selectors.
    selectors: OnceLock<HashTable<u32>>,
    /// The hash of each stream with the index of each of its receipts, in ascending order.
    streams: OnceLock<Vec<(u64, u32)>>,
    selector_index_build: OnceCell<()>,
    stream_index_build: OnceCell<()>,
    /// The encoded [`tilbury_api::RecentBlock`].
    encoding: OnceCell<Vec<u8>>,
    is_stored: AtomicBool,
}

impl IndexedBlock {
    pub(crate) fn new(executed: Arc<dyn ReceiptBlock>) -> Arc<Self> {
        let (hasher, selectors, streams, selector_index_build, stream_index_build, encoding, is_stored) =
            Default::default();
        Arc::new(Self {
            executed,
            hasher,
            selectors,
            streams,
            selector_index_build,
            stream_index_build,
            encoding,
            is_stored,
        })
    }

    pub(crate) fn get_height(&self) -> Height {
        self.executed.get_id().height
    }

    /// Records that readers of the receipt store find this block.
    pub(crate) fn mark_stored(&self) {
        self.is_stored.store(true, Ordering::Release);
    }

    pub(crate) fn is_stored(&self) -> bool {
        self.is_stored.load(Ordering::Acquire)
    }

    pub(crate) fn get_receipt(&self, index: u32) -> &Receipt {
        &self.executed.get_receipts()[index as usize]
    }

    /// Returns a hash that all selectors of one receipt share, so that it needs one entry. A key selects the first leg.
    fn hash_selector(&self, selector: ReceiptSelector) -> u64 {
        self.hasher.hash_one(match selector {
            ReceiptSelector::Id(id) => {
                let KeyedReceiptId { prefix, leg_index, .. } = KeyedReceiptId::from_id(&id);
                (prefix, leg_index)
            }
            ReceiptSelector::Key(prefix) => (prefix, 0),
        })
    }

    fn get_selector_index(&self) -> &HashTable<u32> {
        self.selectors.get_or_init(|| {
            let hashes =
                Vec::from_iter(self.executed.get_receipts().iter().map(|it| self.hash_selector((&it.id).into())));
            let mut table = HashTable::with_capacity(hashes.len());
            for (index, hash) in (0..).zip(hashes) {
                table.insert_unique(hash, index, |_| unreachable!("the table has capacity for all entries"));
            }
            table
        })
    }

    /// Returns the index of the receipt of `selector`.
    pub(crate) fn find_receipt(&self, selector: ReceiptSelector) -> Option<u32> {
        let table = self.get_selector_index();
        table.find(self.hash_selector(selector), |index| selector.matches_id(&self.get_receipt(*index).id)).copied()
    }

    /// Overlaps the cache misses of [`Self::find_receipt`] for `selectors`, and removes those that the block probably has.
    pub(crate) fn warm_receipts(&self, selectors: &mut Vec<ReceiptSelector>) {
        let (table, receipts) = (self.get_selector_index(), self.executed.get_receipts());
        let hashes = Vec::from_iter(selectors.iter().map(|selector| self.hash_selector(*selector)));
        let candidates = Vec::from_iter(hashes.into_iter().map(|hash| table.find(hash, |_| true)));
        let found = Vec::from_iter(candidates.iter().flatten().map(|index| &receipts[**index as usize]));
        std::hint::black_box(found.iter().fold(0, |sum, it| sum ^ u16::from(it.id.0[0] ^ it.id.0[31]) ^ it.code.0));
        let mut candidates = candidates.into_iter();
        selectors.retain(|_| candidates.next().flatten().is_none());
    }

    /// Returns the hash of `stream`. The streams of one account differ only in the bits of [`LANE_MASK`].
    fn hash_stream(&self, stream: &ReceiptStream) -> u64 {
        self.hasher.hash_one(stream.get_address()) & !LANE_MASK
            | stream.get_lane().map_or(0, |lane| u64::from(lane.0) + 1)
    }

    fn get_stream_index(&self) -> &[(u64, u32)] {
        self.streams.get_or_init(|| {
            let mut entries = Vec::with_capacity(2 * self.executed.get_receipts().len());
            for (index, receipt) in (0..).zip(self.executed.get_receipts()) {
                entries.extend(ReceiptStream::list_positions(receipt).map(|it| (self.hash_stream(&it.0), index)));
            }
            entries.sort_unstable();
            entries
        })
    }

    /// Calls `build_index` once on another thread, so that a later search does not block the runtime.
    async fn wait_for_index(self: &Arc<Self>, completion: &OnceCell<()>, build_index: fn(&Self)) {
        let run_build = async || {
            let block = self.clone();
            // It fails only while the runtime shuts down.
            let _ = tokio::task::spawn_blocking(move || build_index(&block)).await;
        };
        completion.get_or_init(run_build).await;
    }

    pub(crate) async fn wait_for_stream_index(self: &Arc<Self>) {
        self.wait_for_index(&self.stream_index_build, |block| _ = block.get_stream_index()).await;
    }

    pub(crate) async fn wait_for_selector_index(self: &Arc<Self>) {
        self.wait_for_index(&self.selector_index_build, |block| _ = block.get_selector_index()).await;
    }

    /// Returns the block as edges download it. The first call encodes it on another thread.
    pub(crate) async fn wait_for_encoding(&self) -> Result<&Vec<u8>, Failure> {
        let block = self.executed.clone();
        let encode_block = || tokio::task::spawn_blocking(move || encode(&(block.get_header(), block.get_receipts())));
        self.encoding.get_or_try_init(encode_block).await.map_err(Failure::new_internal)
    }

    pub(crate) fn get_encoding(&self) -> Option<&Vec<u8>> {
        self.encoding.get()
    }

    /// Returns ascending indices that include those of the receipts in the streams of `addresses`.
    pub(crate) fn find_accounts(&self, addresses: impl Iterator<Item = Address>) -> Vec<u32> {
        let (entries, mut indices) = (self.get_stream_index(), Vec::new());
        for hash in addresses.map(|address| self.hash_stream(&ReceiptStream::Outgoing { address })) {
            let later_entries = entries[entries.partition_point(|it| it.0 < hash)..].iter();
            indices.extend(later_entries.take_while(|it| it.0 & !LANE_MASK == hash).map(|it| it.1));
        }
        indices.sort_unstable();
        indices.dedup();
        indices
    }

    /// Returns the indices of the receipts of `stream` in `sequences`, or none if the block lacks the first.
    pub(crate) fn find_stream(&self, stream: &ReceiptStream, sequences: RangeInclusive<u64>) -> Vec<u32> {
        let (entries, hash) = (self.get_stream_index(), self.hash_stream(stream));
        let candidates = entries[entries.partition_point(|it| it.0 < hash)..].iter().take_while(|it| it.0 == hash);
        let receipts =
            candidates.filter_map(|(_, index)| Some((stream.get_sequence(self.get_receipt(*index))?, *index)));
        let receipts = receipts.skip_while(|(sequence, _)| sequence < sequences.start()).zip(sequences.clone());
        receipts.map_while(|((sequence, index), expected)| (sequence == expected).then_some(index)).collect()
    }

    pub(crate) fn prove_receipts(&self, indices: &[u32]) -> BlockReceiptProofs {
        let prove_receipt = |&index| {
            let path = self.executed.get_tree().build_path(u64::from(index));
            ReceiptProof { receipt: self.get_receipt(index).clone(), index, path }
        };
        let (receipt_count, receipts) =
            (self.executed.get_receipts().len() as u32, indices.iter().map(prove_receipt).collect());
        BlockReceiptProofs { height: self.get_height(), receipt_count, receipts }
    }
}

/// The final blocks that wait for the receipt writer, whose queue bounds their number, and the newest stored ones.
/// Clones share them.
#[derive(Clone, Default)]
pub(crate) struct RecentBlocks(Arc<Mutex<VecDeque<Arc<IndexedBlock>>>>);

impl RecentBlocks {
    pub(crate) fn add_block(&self, block: Arc<IndexedBlock>) {
        self.0.lock().push_back(block);
    }

    /// Forgets the stored blocks except the newest.
    pub(crate) fn prune_blocks(&self) {
        let mut blocks = self.0.lock();
        let excess_count = blocks.len().saturating_sub(CACHED_BLOCK_COUNT);
        let stored_count = blocks.iter().take(excess_count).take_while(|block| block.is_stored()).count();
        // A large block takes milliseconds to free, which must not hold the lock.
        let _removed = Vec::from_iter(blocks.drain(..stored_count));
        drop(blocks);
    }

    /// Returns the blocks up to `max_height`, in ascending order.
    pub(crate) fn list_blocks(&self, max_height: Height) -> Vec<Arc<IndexedBlock>> {
        self.0.lock().iter().filter(|block| block.get_height() <= max_height).cloned().collect()
    }
}
