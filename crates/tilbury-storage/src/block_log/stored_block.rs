//! The blocks that the log returns.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{Batch, Block, BlockId, FinalityProof};

/// A block with the batches that it names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredBlock {
    /// The block.
    pub block: Block,
    /// Its batches in execution order.
    pub batches: Vec<Arc<Batch>>,
}

/// The highest finalized block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalizedTip {
    /// The block.
    pub id: BlockId,
    /// Its proof.
    pub proof: FinalityProof,
}
