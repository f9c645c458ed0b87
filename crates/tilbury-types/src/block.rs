//! Blocks and headers.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::hash::Hash;
use crate::{Attestation, BlsSignature, Domain, Height, Operation, SeatIndex, Slot, Statement, hash_value};

/// Maximum number of batches that a block names.
pub const MAX_BLOCK_BATCH_COUNT: usize = 2048;
/// Maximum number of operations in a block. This space is separate from the transaction limit.
pub const MAX_BLOCK_OPERATION_COUNT: usize = 128;
/// Maximum number of attestations in a block.
pub const MAX_BLOCK_ATTESTATION_COUNT: usize = 16;

/// The height and hash of a block.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    core::hash::Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct BlockId {
    /// The block's height.
    pub height: Height,
    /// The hash of its header.
    pub hash: Hash,
}

/// The fixed-size part of a block that proofs carry.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Header {
    /// Version of the rules under which the block executes.
    pub protocol_version: u16,
    /// The parent's height plus one.
    pub height: Height,
    /// The slot of the proposal. It exceeds the parent's.
    pub slot: Slot,
    /// Hash of the parent's header.
    pub parent_hash: Hash,
    /// The ancestor that votes for this block use as their source.
    pub source: BlockId,
    /// The proposer's seat in the set of this height's term.
    pub proposer: SeatIndex,
    /// Hash of the [`Body`].
    pub body_root: Hash,
    /// Merkle root of the block's receipts.
    pub receipts_root: Hash,
    /// State root after the parent.
    pub state_root: Hash,
    /// Merkle root of the hashes of all ancestors, indexed by height.
    pub history_root: Hash,
    /// Hash of the set of this height's term.
    pub validator_set_hash: Hash,
    /// Hash of the most recently elected set.
    pub elected_set_hash: Hash,
    /// Zero, or the result of [`crate::compute_version_signal`] for the scheduled protocol version.
    pub extension_hash: Hash,
    /// Hash of the block's attestation list.
    pub attestations_root: Hash,
}

impl Header {
    /// Returns the block hash.
    pub fn compute_hash(&self) -> Hash {
        hash_value(Domain::Header, self)
    }

    /// Returns the height and the block hash.
    pub fn compute_id(&self) -> BlockId {
        BlockId { height: self.height, hash: self.compute_hash() }
    }
}

/// The content that a block executes.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Body {
    /// Digests of the batches, in execution order.
    pub batch_digests: Vec<Hash>,
    /// Checkpoint signatures, fence nonces and evidence.
    pub operations: Vec<Operation>,
}

impl Body {
    /// Returns the header's `body_root`.
    pub fn compute_root(&self) -> Hash {
        hash_value(Domain::Body, self)
    }
}

/// Returns the header's `attestations_root`.
pub fn compute_attestations_root(attestations: &[Attestation]) -> Hash {
    hash_value(Domain::Attestations, attestations)
}

/// The fields of a new block that consensus chooses. The ledger derives the others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockTemplate {
    /// The header's `protocol_version`.
    pub protocol_version: u16,
    /// The block to extend.
    pub parent: BlockId,
    /// The header's `slot`.
    pub slot: Slot,
    /// The header's `source`.
    pub source: BlockId,
    /// The header's `proposer`.
    pub proposer: SeatIndex,
    /// Attestations for ancestors that no earlier block records.
    pub attestations: Vec<Attestation>,
}

/// A block without the contents of its batches.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    /// The header.
    pub header: Header,
    /// Attestations for ancestors that no earlier block records.
    pub attestations: Vec<Attestation>,
    /// The body.
    pub body: Body,
    /// The proposer's signature of [`Block::to_proposal`]. The block hash does not cover it.
    pub proposer_signature: BlsSignature,
}

/// A block is inconsistent with its own header or exceeds a limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockStructureError {
    /// A list is too long.
    #[error("block has {count} {list_name}, above the limit of {limit}")]
    TooManyItems {
        /// Name of the list.
        list_name: &'static str,
        /// Its length.
        count: usize,
        /// Its maximum length.
        limit: usize,
    },
    /// A root in the header does not match the content.
    #[error("header field {0} does not match the block's content")]
    RootMismatch(&'static str),
}

impl Block {
    /// Returns the statement that the proposer signs.
    pub fn to_proposal(&self) -> Statement {
        Statement::Proposal { slot: self.header.slot, block_hash: self.header.compute_hash() }
    }

    /// Checks the list limits, and that the header commits to the body and the attestations.
    ///
    /// # Errors
    /// Returns [`BlockStructureError`] for the first violated condition.
    pub fn check_structure(&self) -> Result<(), BlockStructureError> {
        for (list_name, count, limit) in [
            ("batches", self.body.batch_digests.len(), MAX_BLOCK_BATCH_COUNT),
            ("operations", self.body.operations.len(), MAX_BLOCK_OPERATION_COUNT),
            ("attestations", self.attestations.len(), MAX_BLOCK_ATTESTATION_COUNT),
        ] {
            if count > limit {
                return Err(BlockStructureError::TooManyItems { list_name, count, limit });
            }
        }
        if self.body.compute_root() != self.header.body_root {
            return Err(BlockStructureError::RootMismatch("body_root"));
        }
        if compute_attestations_root(&self.attestations) != self.header.attestations_root {
            return Err(BlockStructureError::RootMismatch("attestations_root"));
        }
        Ok(())
    }
}
