//! Receipts: the authenticated results of executed transactions.

use alloc::boxed::Box;
use core::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::hash::Hash;
use crate::{
    Address, Amount, AssetId, ChainId, Domain, GovernanceRequest, Lane, MAX_LANE_COUNT, STAKING_ASSET, Term,
    TransactionId, Transfer, hash_value,
};

/// The sender in the receipt of a reward. It is a small-order key, so no transaction of version 2 or later names it.
pub const REWARD_ADDRESS: Address = Address([0; 32]);
/// The lane of a validator's owner that receives its rewards.
pub const REWARD_LANE: Lane = Lane(MAX_LANE_COUNT - 1);

/// Returns the receipt ID of reward `index` of `term`.
pub fn compute_reward_id(chain_id: &ChainId, term: Term, index: usize) -> TransactionId {
    TransactionId(hash_value(Domain::RewardId, &(chain_id, term)).0).to_receipt_id(index)
}

/// The outcome of an executed transaction. Every value except `SUCCESS`, known or not, means "not paid".
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ResultCode(pub u16);

macro_rules! define_result_codes {
    ($($(#[$attribute:meta])* $constant:ident = $value:literal, $name:literal;)*) => {
        impl ResultCode {
            $($(#[$attribute])* pub const $constant: Self = Self($value);)*

            /// Returns the stable name of the code, or `None` for a code of a later protocol version.
            pub fn get_name(self) -> Option<&'static str> {
                match self.0 {
                    $($value => Some($name),)*
                    _ => None,
                }
            }
        }
    };
}

define_result_codes! {
    /// The action took effect.
    SUCCESS = 0, "success";
    /// The balance covers the fee but not the amount.
    INSUFFICIENT_FUNDS = 1, "insufficient_funds";
    /// The amount is zero.
    ZERO_AMOUNT = 2, "zero_amount";
    /// The sender is not the authority account.
    NOT_AUTHORITY = 3, "not_authority";
    /// The owner is already admitted.
    ALREADY_ADMITTED = 4, "already_admitted";
    /// The authority account has not admitted the sender.
    NOT_ADMITTED = 5, "not_admitted";
    /// The sender has already registered a node.
    ALREADY_REGISTERED = 6, "already_registered";
    /// The sender has not registered a node.
    NOT_REGISTERED = 7, "not_registered";
    /// A candidate has registered the vote key before.
    VOTE_KEY_USED = 8, "vote_key_used";
    /// Another candidate has registered the network key.
    NETWORK_KEY_USED = 9, "network_key_used";
    /// The vote key or its proof of possession is invalid.
    INVALID_POSSESSION_PROOF = 10, "invalid_possession_proof";
    /// The bonded stake is below the amount.
    INSUFFICIENT_STAKE = 11, "insufficient_stake";
    /// No stake has completed its unbonding period.
    NOTHING_TO_WITHDRAW = 12, "nothing_to_withdraw";
    /// The candidate is not jailed.
    NOT_JAILED = 13, "not_jailed";
    /// The candidate's vote key was slashed. It must be rotated before `Unjail`.
    VOTE_KEY_SLASHED = 14, "vote_key_slashed";
    /// The candidate has reached its limit of staking actions in this block.
    TOO_MANY_ACTIONS = 15, "too_many_actions";
    /// Another transaction of the sender with this single-use salt has recently succeeded.
    SALT_USED = 16, "salt_used";
    /// The sender is not the issuer of the asset, or the asset does not exist.
    NOT_ISSUER = 17, "not_issuer";
    /// The supply would exceed 2^64 - 1.
    SUPPLY_OVERFLOW = 18, "supply_overflow";
    /// The issuer has frozen the recipient's account in the asset.
    RECIPIENT_FROZEN = 19, "recipient_frozen";
    /// With the price of the recipient's new account, the fee would exceed the offline transaction's maximum.
    FEE_ABOVE_MAXIMUM = 20, "fee_above_maximum";
    /// Another asset has the code.
    ASSET_CODE_USED = 21, "asset_code_used";
    /// The chain has reached its limit of assets.
    TOO_MANY_ASSETS = 22, "too_many_assets";
    /// The version is below the one in effect, or the term has opened.
    INVALID_SCHEDULE = 23, "invalid_schedule";
    /// Refusal: another instruction of the owner has used the idempotency key.
    KEY_USED = 24, "key_used";
    /// Refusal: the key's deadline has passed, or is more than [`crate::MAX_KEY_LIFETIME_S`] ahead.
    INVALID_DEADLINE = 25, "invalid_deadline";
    /// Refusal: the key table has no capacity for the key.
    QUOTA_EXCEEDED = 26, "quota_exceeded";
    /// Refusal: another instruction of the atomic transaction was refused.
    OTHER_INSTRUCTION_REFUSED = 27, "other_instruction_refused";
    /// Another leg of the atomic transaction failed.
    ABORTED = 28, "aborted";
    /// A cancellation has used its key.
    CANCELLED = 29, "cancelled";
    /// The sender has paid the fee of another owner's leg.
    SPONSORED = 30, "sponsored";
    /// An earlier leg has paid the invoice.
    INVOICE_PAID = 31, "invoice_paid";
    /// The invoice's expiry has passed, or is more than [`crate::MAX_KEY_LIFETIME_S`] ahead.
    INVALID_EXPIRY = 32, "invalid_expiry";
    /// The key table has no capacity for the invoice.
    INVOICE_QUOTA_EXCEEDED = 33, "invoice_quota_exceeded";
    /// The issuer has frozen the account of the leg's owner in the asset.
    OWNER_FROZEN = 34, "owner_frozen";
    /// The key quota was set.
    QUOTA_SET = 35, "quota_set";
    /// The asset does not exist, or the assigned quotas would exceed the capacity of the key table.
    INVALID_QUOTA = 36, "invalid_quota";
    /// The transaction has a single-use salt, but its sender has used an idempotency key.
    UPGRADE_REQUIRED = 37, "upgrade_required";
    /// The authority's setting was stored.
    CONFIGURED = 38, "configured";
    /// The term of the limits is already elected, the list of gateways is full, or it lacks the gateway to remove.
    INVALID_SETTING = 39, "invalid_setting";
    /// The hold was placed.
    HELD = 48, "held";
    /// The hold was captured. Its end receipt is the payment.
    CAPTURED = 49, "captured";
    /// The hold was released.
    RELEASED = 50, "released";
    /// The terms receipt of a hold.
    HOLD_TERMS = 51, "hold_terms";
    /// The end receipt of a hold that its recipient has released.
    HOLD_RELEASED = 52, "hold_released";
    /// The end receipt of a hold that has expired.
    HOLD_EXPIRED = 53, "hold_expired";
    /// An earlier leg has placed the requested hold.
    HOLD_EXISTS = 54, "hold_exists";
    /// The asset has no capacity for the hold, or for its request.
    HOLD_QUOTA_EXCEEDED = 55, "hold_quota_exceeded";
    /// No unexpired hold with this ID and asset has the leg's owner as its recipient.
    UNKNOWN_HOLD = 56, "unknown_hold";
    /// The hash of the preimage is not the hold's hash lock.
    WRONG_PREIMAGE = 57, "wrong_preimage";
    /// The captured amount exceeds that of the hold.
    AMOUNT_ABOVE_HOLD = 58, "amount_above_hold";
    /// The issuer has frozen the account of the hold's holder in the asset.
    HOLDER_FROZEN = 59, "holder_frozen";
    /// The asset is restricted, and the hold's holder is not admitted.
    HOLDER_NOT_ADMITTED = 60, "holder_not_admitted";
    /// A notice of a step of a hold, for its recipient.
    HOLD_NOTICE = 47, "hold_notice";
    /// The asset is restricted, and the leg's owner is not admitted.
    OWNER_NOT_ADMITTED = 61, "owner_not_admitted";
    /// The asset is restricted, and the recipient is not admitted.
    RECIPIENT_NOT_ADMITTED = 62, "recipient_not_admitted";
    /// The holder was admitted, or its admission was revoked.
    ADMISSION_SET = 63, "admission_set";
    /// The asset was restricted, or its restriction was removed.
    RESTRICTION_SET = 64, "restriction_set";
    /// A limited key has signed for the owner, and may not sign this kind of leg or use its asset.
    NOT_PERMITTED = 65, "not_permitted";
    /// The leg, with its fee, would cost more than a limited key's maximum per payment.
    PAYMENT_LIMIT_EXCEEDED = 66, "payment_limit_exceeded";
    /// The leg would cost more than the rest of a limited key's daily limit.
    DAILY_LIMIT_EXCEEDED = 67, "daily_limit_exceeded";
    /// A limited key was added, changed or removed.
    LIMITED_KEY_SET = 68, "limited_key_set";
    /// The new limited key is the account's address, or one of its signers.
    KEY_IS_SIGNER = 69, "key_is_signer";
    /// The account's limited keys would have more than [`crate::MAX_ASSET_LIMIT_COUNT`] limits.
    TOO_MANY_LIMITS = 70, "too_many_limits";
    /// The key to remove is no limited key of the account.
    UNKNOWN_LIMITED_KEY = 71, "unknown_limited_key";
}

impl ResultCode {
    /// Returns whether the leg has taken effect. A leg that pays nobody has another code than `SUCCESS` for that.
    pub fn is_effective(self) -> bool {
        let setting_codes =
            [Self::QUOTA_SET, Self::CONFIGURED, Self::ADMISSION_SET, Self::RESTRICTION_SET, Self::LIMITED_KEY_SET];
        matches!(self, Self::SUCCESS | Self::HELD | Self::CAPTURED | Self::RELEASED) || setting_codes.contains(&self)
    }

    /// Returns whether the leg's instruction was refused: its fees are paid, no leg has run, and it has not used its key.
    pub fn is_refusal(self) -> bool {
        matches!(self, Self::KEY_USED | Self::INVALID_DEADLINE | Self::QUOTA_EXCEEDED | Self::OTHER_INSTRUCTION_REFUSED)
    }
}

impl fmt::Display for ResultCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.get_name() {
            Some(name) => formatter.write_str(name),
            None => write!(formatter, "unknown_{}", self.0),
        }
    }
}

/// The part of a receipt that depends on the kind of transaction.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReceiptDetail {
    /// The receipt of a transfer.
    Transfer {
        /// The transfer as signed.
        transfer: Transfer,
        /// Position among the lane's successful transfers, starting at 1. Zero if the transfer failed.
        incoming_sequence: u64,
    },
    /// The receipt of a staking action.
    Staking,
    /// The receipt of a governance action, as signed.
    Governance(Box<GovernanceRequest>),
}

/// The result of an executed transaction, or of one leg of a compound transaction.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// The transaction's ID. For a leg, see [`crate::KeyedReceiptId`] and [`TransactionId::to_receipt_id`].
    pub id: TransactionId,
    /// The transaction's sender, or the leg's owner.
    pub sender: Address,
    /// Position among the sender's receipts, starting at 1.
    pub outgoing_sequence: u64,
    /// The fee paid in [`Receipt::get_fee_asset`], with any account price.
    pub fee: Amount,
    /// The outcome.
    pub code: ResultCode,
    /// The kind-specific part.
    pub detail: ReceiptDetail,
}

impl Receipt {
    /// Returns the leaf of this receipt in its block's receipt tree.
    pub fn compute_leaf(&self) -> Hash {
        hash_value(Domain::ReceiptLeaf, self)
    }

    /// Returns the asset of the fee.
    pub fn get_fee_asset(&self) -> AssetId {
        match &self.detail {
            ReceiptDetail::Transfer { transfer, .. } => transfer.asset,
            ReceiptDetail::Staking => STAKING_ASSET,
            ReceiptDetail::Governance(request) => request.fee_asset,
        }
    }

    /// Returns the transfer and its incoming sequence number if this is the receipt of a successful transfer.
    pub fn get_payment(&self) -> Option<(&Transfer, u64)> {
        match &self.detail {
            ReceiptDetail::Transfer { transfer, incoming_sequence } if self.code == ResultCode::SUCCESS => {
                Some((transfer, *incoming_sequence))
            }
            _ => None,
        }
    }
}
