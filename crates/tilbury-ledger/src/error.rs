//! Errors of genesis loading and block execution.

use tilbury_types::{
    Address, Amount, AssetId, BlockStructureError, BlsPublicKey, GenesisError, Hash, LagRuleError,
    MAX_BLOCK_OPERATION_COUNT, MAX_SEAT_COUNT, ResultCode, SeatIndex, Slot,
};

use crate::{AllocationsError, SnapshotError};

/// Maximum number of executed blocks that are not final.
pub const MAX_UNFINALIZED_BLOCK_COUNT: usize = 4096;
/// Maximum number of vote keys, with repetitions, in the operations of a version 2 block. The largest evidence fits,
/// together with a full list of other operations.
pub const MAX_OPERATION_KEY_COUNT: usize = 2 * MAX_SEAT_COUNT as usize + MAX_BLOCK_OPERATION_COUNT;

/// Fails a transaction with `code` unless `condition` holds.
pub(crate) fn check_condition(condition: bool, code: ResultCode) -> Result<(), ResultCode> {
    condition.then_some(()).ok_or(code)
}

/// The ledger refuses a genesis document or a block. Its state is unchanged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LedgerError {
    /// The genesis document is invalid.
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    /// The allocations file is malformed.
    #[error(transparent)]
    Allocations(#[from] AllocationsError),
    /// A snapshot cannot be loaded.
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    /// The allocations belong to another genesis document.
    #[error("allocations have hash {actual}, but allocations_hash of the genesis document is {expected}")]
    AllocationsHashMismatch {
        /// The genesis document's hash.
        expected: Hash,
        /// The hash of the allocations.
        actual: Hash,
    },
    /// An allocation names an asset that the genesis document does not define.
    #[error("allocation names asset {0}, which the genesis document does not define")]
    UnknownAsset(AssetId),
    /// Two allocations have the same account and asset.
    #[error("account {0} has two allocations of asset {1}")]
    DuplicateAllocation(Address, AssetId),
    /// The carried state of the allocations file does not fit the genesis document.
    #[error("allocations file has {0} account prices, which is not one per asset")]
    AccountPriceCount(usize),
    /// The carried key table is inconsistent.
    #[error("the key table of the allocations file has too many buckets, or buckets that differ from their digests")]
    MalformedKeyTable,
    /// The holdings table of an exported state is invalid.
    #[error("the carried holds and admissions repeat a hold, name an unknown asset or are malformed")]
    MalformedHoldings,
    /// The allocations and stakes do not sum to an asset's supply.
    #[error("supply of asset {asset} is {supply}, but its allocations and stakes sum to {total}")]
    SupplyMismatch {
        /// The asset.
        asset: AssetId,
        /// The declared supply.
        supply: Amount,
        /// The sum.
        total: u128,
    },
    /// The block is neither the finalized block nor an executed descendant of it.
    #[error("block {0} is neither the finalized block nor an executed descendant of it")]
    UnknownBlock(Hash),
    /// The ledger holds [`MAX_UNFINALIZED_BLOCK_COUNT`] unfinalized blocks.
    #[error("ledger holds the limit of {MAX_UNFINALIZED_BLOCK_COUNT} unfinalized blocks")]
    TooManyUnfinalizedBlocks,
    /// The block is inconsistent with its own header.
    #[error(transparent)]
    Structure(#[from] BlockStructureError),
    /// The `batches` argument differs from the block's digests.
    #[error("batches do not match the block's batch_digests")]
    BatchMismatch,
    /// The batches hold too many transactions.
    #[error("block has {count} transaction signatures or legs, above the block limit {limit}")]
    TooManyTransactions {
        /// The weight of the batches.
        count: usize,
        /// The limit in the parent's state.
        limit: u32,
    },
    /// The block's slot does not exceed its parent's.
    #[error("slot {slot} does not exceed parent_slot {parent_slot}")]
    SlotNotIncreasing {
        /// The block's slot.
        slot: Slot,
        /// The parent's slot.
        parent_slot: Slot,
    },
    /// The proposer is not a seat of the block's term.
    #[error("proposer {0} is not a seat of the validator set")]
    UnknownProposer(SeatIndex),
    /// A block has a transaction of a later protocol version.
    #[error("version {version} block has a transaction that needs protocol version {required}")]
    TransactionVersion {
        /// The block's version.
        version: u16,
        /// The first version that has the transaction.
        required: u16,
    },
    /// The chain has activated a protocol version that this program lacks. The block need not be invalid.
    #[error(
        "the chain has activated protocol version {version}, but this program supports at most {max_version}: upgrade it"
    )]
    UnsupportedVersion {
        /// The version in effect.
        version: u16,
        /// The highest supported version.
        max_version: u16,
    },
    /// A version 2 block breaks the lag rule.
    #[error(transparent)]
    LagRule(#[from] LagRuleError),
    /// The operations of a version 2 block name too many keys.
    #[error("operations name {0} vote keys, above the limit of {MAX_OPERATION_KEY_COUNT}")]
    TooManyOperationKeys(usize),
    /// An operation of a version 2 block names a key that no candidate has registered.
    #[error("an operation names vote key {0}, which is not registered")]
    UnregisteredOperationKey(BlsPublicKey),
    /// A header field differs from the value that the chain determines.
    #[error("header field {0} differs from the value that execution derives")]
    HeaderMismatch(&'static str),
}
