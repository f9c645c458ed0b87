//! The limits of transactions, batches and blocks that depend on no state.

/// Maximum distance from a block's timestamp to the `valid_until_ms` of a transaction that it executes.
pub const MAX_VALIDITY_MS: u64 = 5 * 60 * 1000;
/// The same for an offline transaction. See [`crate::TransactionBody::is_offline`].
pub const MAX_OFFLINE_VALIDITY_MS: u64 = 7 * 24 * 60 * 60 * 1000;
/// Maximum length of [`crate::Endpoint::address`].
pub const MAX_ENDPOINT_ADDRESS_LENGTH: usize = 255;
/// Upper bound of the encoded size of a well-formed transaction, per signature, unless it is a compound one.
pub const MAX_TRANSACTION_SIZE: usize = 640;

/// Maximum number of keys in a [`crate::SignerSet`], and of signatures of a transaction that is not a compound one.
pub const MAX_SIGNER_COUNT: usize = 10;

/// Maximum number of legs of a transaction, and maximum sum of their weights.
pub const MAX_LEG_COUNT: usize = 16_384;
/// Maximum number of distinct accounts that authorize a transaction: its sender and the owners of its instructions.
pub const MAX_PARTY_COUNT: usize = 8;
/// Maximum number of signatures of a compound transaction.
pub const MAX_COMPOUND_SIGNATURE_COUNT: usize = MAX_PARTY_COUNT * MAX_SIGNER_COUNT;
/// Maximum encoded size of a [`crate::Compound`]. With all its signatures, the transaction fits in a batch.
pub const MAX_COMPOUND_SIZE: usize = 1_300_000;

/// Maximum weight of a batch of several transactions, and therefore their number. A heavier transaction is a batch alone.
pub const MAX_BATCH_TRANSACTION_COUNT: usize = 2048;

/// The lowest block limit. A block must hold the largest batch.
pub const MIN_BLOCK_LIMIT: u32 = MAX_BATCH_TRANSACTION_COUNT as u32;
/// The highest block limit. A block must fit in memory.
pub const MAX_BLOCK_LIMIT: u32 = 1 << 20;
/// Maximum number of [`crate::AssetLimit`]s of all limited keys of an account. Their record must fit in a leaf of a snapshot.
pub const MAX_ASSET_LIMIT_COUNT: usize = 16;
