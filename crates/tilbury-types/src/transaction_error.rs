//! The reasons for which a transaction is refused or skipped.

use crate::{
    Address, Amount, AssetId, ElectionLimits, KeyId, Lane, MAX_ASSET_LIMIT_COUNT, MAX_BLOCK_LIMIT, MAX_COMPOUND_SIZE,
    MAX_ENDPOINT_ADDRESS_LENGTH, MAX_LANE_COUNT, MAX_LEG_COUNT, MAX_OFFLINE_VALIDITY_MS, MAX_PARTY_COUNT,
    MAX_SEAT_COUNT, MAX_SIGNER_COUNT, MAX_VALIDITY_MS, MIN_BLOCK_LIMIT, TransactionId,
};

/// A transaction is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransactionError {
    /// The transaction is for another chain.
    #[error("transaction is for a chain whose ID starts with {}", hex::encode(.0))]
    ForeignChain([u8; 4]),
    /// The lane is out of range.
    #[error("lane {0} is not below {MAX_LANE_COUNT}")]
    InvalidLane(Lane),
    /// The endpoint's address is too long.
    #[error("endpoint address has {0} bytes, above the limit of {MAX_ENDPOINT_ADDRESS_LENGTH}")]
    AddressTooLong(usize),
    /// An account or a network key has small order.
    #[error("{0} is a small-order key, for which anyone can sign")]
    SmallOrderKey(&'static str),
    /// The authorization is invalid.
    #[error("signature is not the sender's signature of the transaction ID")]
    InvalidSignature,
    /// The validity window has ended.
    #[error("valid_until_ms {valid_until_ms} is before time_ms {time_ms}")]
    Expired {
        /// The transaction's expiry.
        valid_until_ms: u64,
        /// The compared time.
        time_ms: u64,
    },
    /// The validity window has not started.
    #[error("valid_until_ms {valid_until_ms} is more than {MAX_VALIDITY_MS} ms after time_ms {time_ms}")]
    ValidityTooLong {
        /// The transaction's expiry.
        valid_until_ms: u64,
        /// The compared time.
        time_ms: u64,
    },
    /// The validity window of an offline transaction has not started.
    #[error("valid_until_ms {valid_until_ms} is more than {MAX_OFFLINE_VALIDITY_MS} ms after time_ms {time_ms}")]
    OfflineValidityTooLong {
        /// The transaction's expiry.
        valid_until_ms: u64,
        /// The compared time.
        time_ms: u64,
    },
    /// A list of signers or signatures is empty, too long or unordered, or repeats a key.
    #[error("{0} must have 1 to {MAX_SIGNER_COUNT} distinct keys in ascending order")]
    InvalidKeyList(&'static str),
    /// The threshold of a signer set is out of range.
    #[error("threshold is {threshold}, but must be from 1 to key_count {key_count}")]
    InvalidThreshold {
        /// The threshold.
        threshold: u8,
        /// The number of keys.
        key_count: usize,
    },
    /// The block limit is out of range.
    #[error("block limit is {0}, but must be from {MIN_BLOCK_LIMIT} to {MAX_BLOCK_LIMIT}")]
    InvalidBlockLimit(u32),
    /// The limits of elections are out of range.
    #[error(
        "seat_count is {}, max_swap_count {} and minimum_stake {}, but they must be from 1 to {MAX_SEAT_COUNT}, at most a \
         third of seat_count, and positive",
        .0.seat_count, .0.max_swap_count, .0.minimum_stake
    )]
    InvalidElectionLimits(ElectionLimits),
    /// A new asset's code or precision is invalid.
    #[error("an asset must have a code of 1 to 12 uppercase letters or digits, and at most 18 decimals")]
    InvalidAssetDefinition,
    /// The limits of a limited key are empty, too many or unordered, or repeat an asset.
    #[error("a limited key must have limits for 1 to {MAX_ASSET_LIMIT_COUNT} distinct assets in ascending order")]
    InvalidAssetLimits,
    /// A compound transaction is malformed.
    #[error(transparent)]
    InvalidCompound(#[from] CompoundError),
    /// A block on the compared state would skip the transaction.
    #[error(transparent)]
    Skipped(#[from] SkipReason),
}

/// Why a state does not let a transaction execute. A skipped transaction has no receipt and does not use up its ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SkipReason {
    /// The transaction is of a kind that the chain's protocol version lacks.
    #[error("transaction needs protocol version {required}, but the chain has version {current}")]
    NeedsVersion {
        /// The first version that has this kind of transaction.
        required: u16,
        /// The chain's version.
        current: u16,
    },
    /// No block can hold the transaction.
    #[error("transaction has a weight of {weight}, above the block limit {limit}")]
    AboveBlockLimit {
        /// The transaction's weight.
        weight: usize,
        /// The limit in the compared state.
        limit: u32,
    },
    /// The transaction that [`crate::Compound::previous`] names has not executed, or had a refusal.
    #[error("previous transaction {0} has not executed, or was refused")]
    PreviousNotExecuted(TransactionId),
    /// The sender has used the key that [`crate::Compound::unless_key`] names, or a party that of [`crate::CHANGEOVER_NAME`].
    #[error("a party has used key {0}, which revokes the transaction")]
    Revoked(KeyId),
    /// An owner other than the sender has not authorized the transaction.
    #[error("the signatures do not reach the threshold of the account of owner {0}")]
    OwnerNotAuthorized(Address),
    /// The fee asset does not exist.
    #[error("asset {0} does not exist")]
    UnknownAsset(AssetId),
    /// A signature is by a key outside the sender's signer set.
    #[error("key {0} is not a signer of the sender's account")]
    UnknownSigner(Address),
    /// There are too few signatures.
    #[error("signature_count {signature_count} is below the threshold {threshold} of the sender's account")]
    TooFewSignatures {
        /// The number of signatures.
        signature_count: usize,
        /// The number that the account requires.
        threshold: u8,
    },
    /// A limited key has signed a transaction that is not a compound one, or that uses the changeover key.
    #[error("a limited key can sign only compound transactions, and cannot change its account over")]
    NotPermitted,
    /// The limited key of a party has expired.
    #[error("the limited key has expired at Unix time {expiry_s}")]
    LimitedKeyExpired {
        /// The key's last second.
        expiry_s: u32,
    },
    /// The sender's limited key cannot use a fee asset.
    #[error("the limited key has no limit for asset {0}, so it cannot use that asset")]
    AssetWithoutLimit(AssetId),
    /// A leg's fee in this asset exceeds the maximum per payment of the sender's limited key.
    #[error("the fee in asset {0} exceeds the limited key's maximum per payment")]
    FeeAbovePaymentLimit(AssetId),
    /// The fees in this asset exceed the rest of the daily limit of the sender's limited key.
    #[error("the fees in asset {0} exceed the rest of the limited key's daily limit")]
    FeeAboveDailyLimit(AssetId),
    /// The issuer has frozen the sender's holding of the fee asset.
    #[error("the sender's account is frozen in asset {0}")]
    SenderFrozen(AssetId),
    /// The fee asset is restricted, and its issuer has not admitted the sender.
    #[error("asset {0} is restricted, and its issuer has not admitted the sender's account")]
    SenderNotAdmitted(AssetId),
    /// The fee exceeds the signed maximum.
    #[error("fee {fee} is above max_fee {max_fee}")]
    FeeAboveMaximum {
        /// The fee in the compared state.
        fee: Amount,
        /// The signed maximum.
        max_fee: Amount,
    },
    /// The sender cannot pay the fee.
    #[error("the sender's balance {balance} is below the fee {fee}")]
    BalanceBelowFee {
        /// The balance in the fee asset.
        balance: Amount,
        /// The fee in the compared state.
        fee: Amount,
    },
}

/// A [`crate::Compound`] is invalid in every state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CompoundError {
    /// There are no legs or too many.
    #[error("transaction has {0} legs, expected 1 to {MAX_LEG_COUNT}")]
    LegCount(usize),
    /// The legs weigh too much.
    #[error("the legs have a weight of {0}, above the limit of {MAX_LEG_COUNT}")]
    LegWeight(usize),
    /// An instruction is empty.
    #[error("an instruction has no legs")]
    EmptyInstruction,
    /// There are too many owners.
    #[error("the sender and the owners are more than {MAX_PARTY_COUNT} accounts")]
    TooManyParties,
    /// The encoding is too large.
    #[error("instructions have {0} bytes, above the limit of {MAX_COMPOUND_SIZE}")]
    TooLarge(usize),
    /// A leg for which [`crate::Leg::is_combinable`] is false is not alone.
    #[error(
        "a staking or governance action other than a mint, burn, freeze or unfreeze must be its transaction's only leg"
    )]
    UncombinableLeg,
    /// A [`crate::Leg::Cancel`] is misplaced.
    #[error("a cancellation must be the only leg of an instruction with an idempotency key")]
    InvalidCancellation,
    /// `max_fees` is unordered or repeats an asset.
    #[error("max_fees must be in strictly ascending order of asset")]
    UnorderedMaxFees,
    /// `max_fees` is longer than the legs need. Otherwise a transaction's size would not be bounded by its weight.
    #[error("max_fees has {0} items, which is more than the transaction has legs")]
    TooManyMaxFees(usize),
    /// An offline transaction does not limit one of its fees.
    #[error("max_fees of an offline transaction lacks asset {0}")]
    MissingMaxFee(AssetId),
    /// `previous` is set without `is_offline`.
    #[error("previous is set, but is_offline is false")]
    PreviousWithoutOffline,
    /// `unless_key` is set without `is_offline`.
    #[error("unless_key is set, but is_offline is false")]
    UnlessKeyWithoutOffline,
    /// The body has the field of the older offline encoding.
    #[error("offline_max_fee is set, but a compound transaction uses is_offline and max_fees")]
    OfflineMaxFee,
}
