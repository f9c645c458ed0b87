//! Final blocks on their way to the disk and to clients.

use std::sync::Arc;

use tilbury_ledger::ExecutedBlock;
use tilbury_storage::StoredBlock;
use tilbury_types::{FinalityProof, Height};

/// A final block with its batches and its execution result.
#[derive(Clone, Debug)]
pub struct FinalBlock {
    /// The block and its batches.
    pub stored: Arc<StoredBlock>,
    /// Its result.
    pub executed: Arc<ExecutedBlock>,
}

/// One or more consecutive final blocks.
#[derive(Clone, Debug)]
pub struct Finalization {
    /// The blocks in ascending order.
    pub blocks: Vec<FinalBlock>,
    /// The proof of the last block.
    pub proof: Arc<FinalityProof>,
}

impl Finalization {
    /// Returns the block that the proof proves.
    pub fn get_last_block(&self) -> &FinalBlock {
        self.blocks.last().expect("a finalization has at least one block")
    }

    /// Iterates over the blocks' results. The last one comes with the proof.
    pub fn iterate_with_proof(&self) -> impl Iterator<Item = (&ExecutedBlock, Option<&FinalityProof>)> {
        let last_height = self.get_height();
        let blocks = self.blocks.iter().map(|block| &*block.executed);
        blocks.map(move |block| (block, (block.id.height == last_height).then_some(&*self.proof)))
    }

    /// Returns the height of the last block.
    pub fn get_height(&self) -> Height {
        self.proof.get_proven_header().height
    }
}
