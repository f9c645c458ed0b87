//! Transactions: transfers and staking actions that an account authorizes.

use alloc::boxed::Box;
use alloc::string::String;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Address, Amount, AssetId, BlsPublicKey, BlsSignature, ChainId, Domain, Ed25519SecretKey, Ed25519Signature, Lane,
    MAX_LANE_COUNT, NetworkKey, ShortBytes, Stake, hash_value, is_small_order_key,
};

/// Maximum distance from a block's timestamp to the `valid_until_ms` of a transaction that it executes.
pub const MAX_VALIDITY_MS: u64 = 5 * 60 * 1000;
/// Maximum length of [`Endpoint::address`].
pub const MAX_ENDPOINT_ADDRESS_LENGTH: usize = 255;
/// Upper bound of the encoded size of a transaction that passes [`TransactionBody::check_structure`].
pub const MAX_TRANSACTION_SIZE: usize = 640;

/// Minimum time after a successful transfer with a single-use salt during which its sender cannot use that salt again.
pub const SINGLE_USE_SALT_LIFETIME_MS: u64 = 15 * 60 * 1000;
/// The upper 16 bits of a single-use salt.
const SINGLE_USE_SALT_PREFIX: u64 = 0x4f4e;

/// Returns the single-use salt whose lower 48 bits are those of `value`.
///
/// In version 2 blocks, only one transfer per sender and single-use salt succeeds within
/// [`SINGLE_USE_SALT_LIFETIME_MS`]. The others fail with [`crate::ResultCode::SALT_USED`].
pub fn to_single_use_salt(value: u64) -> u64 {
    SINGLE_USE_SALT_PREFIX << 48 | value & u64::MAX >> 16
}

/// Returns whether `salt` is a result of [`to_single_use_salt`].
pub fn is_single_use_salt(salt: u64) -> bool {
    salt >> 48 == SINGLE_USE_SALT_PREFIX
}

define_bytes! {
    /// The hash of the chain ID and a [`TransactionBody`]. It executes at most once.
    TransactionId[32]
}

/// What a transfer pays for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Reference {
    /// No reference.
    #[default]
    None,
    /// The recipient's invoice identifier.
    Invoice(ShortBytes),
    /// The partner-ledger address that the bridge pays.
    PartnerAddress(ShortBytes),
    /// The transfer that this one refunds.
    Refund(TransactionId),
}

/// A payment to one lane of an account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    /// The credited account.
    pub recipient: Address,
    /// The recipient's lane, below [`MAX_LANE_COUNT`].
    pub lane: Lane,
    /// The asset of the amount and the fee.
    pub asset: AssetId,
    /// The credited amount. The sender pays the asset's fee in addition.
    pub amount: Amount,
    /// What the transfer pays for.
    pub reference: Reference,
}

/// How peers reach and authenticate a node.
#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    /// The key that authenticates the node's connections.
    pub network_key: NetworkKey,
    /// `host:port`.
    pub address: String,
}

/// A vote key with its proof of possession.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProvenVoteKey {
    /// The key. No candidate may have used it before.
    pub vote_key: BlsPublicKey,
    /// The proof of possession, bound to the owner.
    pub possession_proof: BlsSignature,
}

/// The keys and address of a candidate's node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Registration {
    /// The vote key.
    pub key: ProvenVoteKey,
    /// The node's endpoint.
    pub endpoint: Endpoint,
}

/// A change to the staking state. The sender is the candidate's owner, except in `Admit`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StakingAction {
    /// The authority account allows this owner to register.
    Admit(Address),
    /// Registers an admitted owner's node.
    Register(Box<Registration>),
    /// Moves funds from the balance to the bonded stake.
    Bond(Stake),
    /// Starts the unbonding of stake.
    Unbond(Stake),
    /// Moves stake whose unbonding is complete to the balance.
    Withdraw,
    /// Makes a jailed candidate electable again.
    Unjail,
    /// Replaces the vote key at a later election. This counts as a swap.
    RotateVoteKey(Box<ProvenVoteKey>),
    /// Replaces the network key and the address.
    SetEndpoint(Box<Endpoint>),
}

/// What a transaction does.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Action {
    /// A payment.
    Transfer(Transfer),
    /// A staking action.
    Staking(StakingAction),
}

impl Action {
    /// Returns the asset in which the sender pays the fee.
    pub fn get_fee_asset(&self) -> AssetId {
        match self {
            Self::Transfer(transfer) => transfer.asset,
            Self::Staking(_) => crate::STAKING_ASSET,
        }
    }
}

/// The part of a transaction that its ID covers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TransactionBody {
    /// The first bytes of the chain ID. The ID covers the whole chain ID; this field lets a node report a
    /// foreign-chain transaction as such and not as a bad signature.
    pub chain_prefix: [u8; 4],
    /// The account that authorizes the transaction and pays its fee.
    pub sender: Address,
    /// Distinguishes otherwise identical transactions. See also [`to_single_use_salt`].
    pub salt: u64,
    /// Unix time of the latest block timestamp at which the transaction can execute.
    pub valid_until_ms: u64,
    /// What the transaction does.
    pub action: Action,
}

/// The sender's consent to a transaction ID.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Authorization {
    /// A signature of [`TransactionId::to_message`] by the sender's key.
    Ed25519(Ed25519Signature),
}

/// A signed transaction.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transaction {
    /// The signed content.
    pub body: TransactionBody,
    /// The sender's signature.
    pub authorization: Authorization,
}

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
}

impl ChainId {
    /// Returns the value of [`TransactionBody::chain_prefix`] on this chain.
    pub fn get_prefix(&self) -> [u8; 4] {
        [self.0[0], self.0[1], self.0[2], self.0[3]]
    }
}

impl TransactionId {
    /// Returns the bytes that the sender signs.
    pub fn to_message(&self) -> [u8; 33] {
        let mut message = [Domain::Authorization as u8; 33];
        message[1..].copy_from_slice(&self.0);
        message
    }
}

impl TransactionBody {
    /// Returns the transaction's ID on the chain `chain_id`.
    pub fn compute_id(&self, chain_id: &ChainId) -> TransactionId {
        TransactionId(hash_value(Domain::TransactionId, &(chain_id, self)).0)
    }

    /// Checks the chain prefix and the field limits.
    ///
    /// # Errors
    /// Returns [`TransactionError`] for the first invalid field.
    pub fn check_structure(&self, chain_id: &ChainId) -> Result<(), TransactionError> {
        if self.chain_prefix != chain_id.get_prefix() {
            return Err(TransactionError::ForeignChain(self.chain_prefix));
        }
        let address_length = match &self.action {
            Action::Transfer(transfer) if transfer.lane.0 >= MAX_LANE_COUNT => {
                return Err(TransactionError::InvalidLane(transfer.lane));
            }
            Action::Staking(StakingAction::Register(registration)) => registration.endpoint.address.len(),
            Action::Staking(StakingAction::SetEndpoint(endpoint)) => endpoint.address.len(),
            _ => 0,
        };
        if address_length > MAX_ENDPOINT_ADDRESS_LENGTH {
            return Err(TransactionError::AddressTooLong(address_length));
        }
        Ok(())
    }

    /// Checks that no account or network key that the transaction names has small order.
    ///
    /// Gateways, proposers and payers call it. A version 2 block skips a transaction that fails it.
    ///
    /// # Errors
    /// Returns [`TransactionError::SmallOrderKey`] with the name of the field.
    pub fn check_keys(&self) -> Result<(), TransactionError> {
        let named_key = match &self.action {
            Action::Transfer(transfer) => Some(("recipient", &transfer.recipient.0)),
            Action::Staking(StakingAction::Admit(owner)) => Some(("owner", &owner.0)),
            Action::Staking(StakingAction::Register(registration)) => {
                Some(("network_key", &registration.endpoint.network_key.0))
            }
            Action::Staking(StakingAction::SetEndpoint(endpoint)) => Some(("network_key", &endpoint.network_key.0)),
            Action::Staking(_) => None,
        };
        match [("sender", &self.sender.0)].into_iter().chain(named_key).find(|(_, key)| is_small_order_key(key)) {
            Some((field_name, _)) => Err(TransactionError::SmallOrderKey(field_name)),
            None => Ok(()),
        }
    }

    /// Checks that a block with the timestamp `time_ms` can execute the transaction.
    ///
    /// # Errors
    /// Returns [`TransactionError::Expired`] or [`TransactionError::ValidityTooLong`].
    pub fn check_window(&self, time_ms: u64) -> Result<(), TransactionError> {
        let valid_until_ms = self.valid_until_ms;
        match valid_until_ms.checked_sub(time_ms) {
            None => Err(TransactionError::Expired { valid_until_ms, time_ms }),
            Some(0..=MAX_VALIDITY_MS) => Ok(()),
            Some(_) => Err(TransactionError::ValidityTooLong { valid_until_ms, time_ms }),
        }
    }
}

impl Transaction {
    /// Builds a transaction from the account of `key` and signs it for the chain `chain_id`.
    pub fn sign(chain_id: &ChainId, key: &Ed25519SecretKey, salt: u64, valid_until_ms: u64, action: Action) -> Self {
        let sender = key.get_address();
        let body = TransactionBody { chain_prefix: chain_id.get_prefix(), sender, salt, valid_until_ms, action };
        let authorization = Authorization::Ed25519(key.sign(&body.compute_id(chain_id).to_message()));
        Self { body, authorization }
    }
}
