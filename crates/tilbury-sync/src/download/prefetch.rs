//! The blocks that a node downloads while its ledger loads.
//!
//! A load needs only the CPU and the disk, and a download mostly waits for the network. So the node downloads and verifies
//! the blocks that it has missed meanwhile, and keeps them in memory. They are imported like any others once the ledger exists.

use std::sync::Arc;

use tilbury_storage::StoredBlock;
use tilbury_types::{FinalityProof, Header, Term};

/// Size of the batches from which no further block is prefetched. It covers a minute at 100,000 transfers/s.
const MAX_PREFETCH_SIZE: u64 = 1 << 30;

/// Consecutive blocks of one term, and the proof of the last.
pub(super) type VerifiedRange = (Vec<StoredBlock>, Arc<FinalityProof>);

/// Verified final blocks that continue a node's block log, and that it has neither executed nor stored.
#[derive(Debug, Default)]
pub struct PrefetchedBlocks {
    pub(super) ranges: Vec<VerifiedRange>,
    size: u64,
}

impl PrefetchedBlocks {
    /// Returns the number of blocks.
    pub fn count_blocks(&self) -> usize {
        self.ranges.iter().map(|(blocks, _)| blocks.len()).sum()
    }

    /// Returns about the number of bytes that their batches occupy, with the decoded entries.
    pub fn estimate_heap_size(&self) -> u64 {
        let batches = self.ranges.iter().flat_map(|(blocks, _)| blocks).flat_map(|stored| &stored.batches);
        self.size + batches.map(|batch| size_of_val(batch.get_entries()) as u64).sum::<u64>()
    }

    /// Returns whether there is a first block, and it is the child of `header`.
    pub(crate) fn follows_header(&self, header: &Header) -> bool {
        let first_block = self.ranges.first().and_then(|(blocks, _)| blocks.first());
        first_block.is_some_and(|stored| stored.block.header.parent_hash == header.compute_hash())
    }
}

/// The state of a sync whose node has no ledger yet.
#[derive(Debug)]
pub(crate) struct Prefetch {
    pub(crate) blocks: PrefetchedBlocks,
    /// The open term of the block log. The store learns the sets of later terms only by executing their blocks.
    pub(super) stored_term: Term,
}

impl Prefetch {
    pub(crate) fn new(stored_term: Term) -> Self {
        Self { blocks: PrefetchedBlocks::default(), stored_term }
    }

    pub(super) fn push_range(&mut self, range: VerifiedRange, size: u64) {
        self.blocks.ranges.push(range);
        self.blocks.size += size;
    }

    pub(super) fn is_full(&self) -> bool {
        self.blocks.size >= MAX_PREFETCH_SIZE
    }
}
