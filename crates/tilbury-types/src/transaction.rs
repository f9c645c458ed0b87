//! Transactions: transfers, staking actions and governance actions that an account authorizes.

use alloc::boxed::Box;

use borsh::de::EnumExt;
use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::authorization::check_key;
use crate::{
    Address, Amount, AssetId, Authorization, ChainId, Compound, Domain, Ed25519SecretKey, Ed25519Signature,
    GovernanceRequest, Leg, MAX_COMPOUND_SIGNATURE_COUNT, MAX_OFFLINE_VALIDITY_MS, MAX_SIGNER_COUNT, MAX_VALIDITY_MS,
    PROTOCOL_VERSION_1, PROTOCOL_VERSION_2, PROTOCOL_VERSION_4, PROTOCOL_VERSION_6, StakingAction, TransactionError,
    TransactionId, Transfer, hash_value,
};

/// The byte before [`TransactionBody::offline_max_fee`]. No [`Action`] has this tag.
pub(crate) const OFFLINE_TAG: u8 = 255;

/// Minimum time after a successful transfer with a single-use salt during which its sender cannot use that salt again.
pub const SINGLE_USE_SALT_LIFETIME_MS: u64 = 15 * 60 * 1000;
/// The upper 16 bits of a single-use salt.
const SINGLE_USE_SALT_PREFIX: u64 = 0x4f4e;

/// Returns the single-use salt whose lower 48 bits are those of `value`.
///
/// In version 2 blocks, only one transfer or governance action per sender and single-use salt succeeds within
/// [`SINGLE_USE_SALT_LIFETIME_MS`]. The others fail with [`crate::ResultCode::SALT_USED`].
pub fn to_single_use_salt(value: u64) -> u64 {
    SINGLE_USE_SALT_PREFIX << 48 | value & u64::MAX >> 16
}

/// Returns whether `salt` is a result of [`to_single_use_salt`].
pub fn is_single_use_salt(salt: u64) -> bool {
    salt >> 48 == SINGLE_USE_SALT_PREFIX
}

/// The name whose first key revokes an account's offline transactions of releases up to 0.5.0, in protocol version 6.
pub const CHANGEOVER_NAME: &str = "tilbury:changeover";
/// The upper 16 bits of a salt that those releases never chose: theirs is a counter, single-use, or has its highest bit set.
const CHANGEOVER_SALT_PREFIX: u64 = 0x5636;

/// Returns the salt with the lower 48 bits of `value` whose transaction the key of [`CHANGEOVER_NAME`] does not revoke.
pub fn to_changeover_salt(value: u64) -> u64 {
    CHANGEOVER_SALT_PREFIX << 48 | value & u64::MAX >> 16
}

/// Returns whether `salt` is a result of [`to_changeover_salt`].
pub fn is_changeover_salt(salt: u64) -> bool {
    salt >> 48 == CHANGEOVER_SALT_PREFIX
}

/// What a transaction does.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Action {
    /// A payment.
    Transfer(Transfer),
    /// A staking action.
    Staking(StakingAction),
    /// A governance action. It needs protocol version 2.
    Governance(Box<GovernanceRequest>),
    /// Instructions with idempotency keys and many legs. It needs protocol version 4.
    Compound(Box<Compound>),
}

impl Action {
    /// Returns the asset in which the sender pays the fee. For a compound transaction, it is that of the first leg.
    pub fn get_fee_asset(&self) -> AssetId {
        match self {
            Self::Transfer(transfer) => transfer.asset,
            Self::Staking(_) => crate::STAKING_ASSET,
            Self::Governance(request) => request.fee_asset,
            Self::Compound(compound) => {
                compound.iterate_legs().next().map_or(crate::STAKING_ASSET, |(_, leg)| leg.get_fee_asset())
            }
        }
    }
}

/// The part of a transaction that its ID covers.
#[derive(Clone, Debug, PartialEq, Eq)]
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
    /// The highest fee that the sender accepts, if the transaction is an offline one. Such a transaction is valid for
    /// up to [`MAX_OFFLINE_VALIDITY_MS`], and needs protocol version 2.
    pub offline_max_fee: Option<Amount>,
    /// What the transaction does.
    pub action: Action,
}

impl BorshSerialize for TransactionBody {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.chain_prefix, self.sender, self.salt, self.valid_until_ms), writer)?;
        self.offline_max_fee.map_or(Ok(()), |max_fee| BorshSerialize::serialize(&(OFFLINE_TAG, max_fee), writer))?;
        self.action.serialize(writer)
    }
}

impl BorshDeserialize for TransactionBody {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (chain_prefix, sender, salt, valid_until_ms, tag) = BorshDeserialize::deserialize_reader(reader)?;
        let (offline_max_fee, action_tag) = match tag {
            OFFLINE_TAG => BorshDeserialize::deserialize_reader(reader).map(|(max_fee, tag)| (Some(max_fee), tag))?,
            _ => (None, tag),
        };
        let action = Action::deserialize_variant(reader, action_tag)?;
        Ok(Self { chain_prefix, sender, salt, valid_until_ms, offline_max_fee, action })
    }
}

/// A signed transaction.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transaction {
    /// The signed content.
    pub body: TransactionBody,
    /// The signatures.
    pub authorization: Authorization,
}

impl ChainId {
    /// Returns the value of [`TransactionBody::chain_prefix`] on this chain.
    pub fn get_prefix(&self) -> [u8; 4] {
        [self.0[0], self.0[1], self.0[2], self.0[3]]
    }
}

impl TransactionBody {
    /// Returns the body of a transaction on the chain `chain_id` that is not an offline one.
    pub fn new(chain_id: &ChainId, sender: Address, salt: u64, valid_until_ms: u64, action: Action) -> Self {
        Self { chain_prefix: chain_id.get_prefix(), sender, salt, valid_until_ms, offline_max_fee: None, action }
    }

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
        match &self.action {
            Action::Transfer(transfer) => transfer.check_structure(),
            Action::Staking(action) => action.check_structure(),
            Action::Governance(request) => request.action.check_structure(),
            Action::Compound(_) if self.offline_max_fee.is_some() => Err(crate::CompoundError::OfflineMaxFee.into()),
            Action::Compound(compound) => compound.check_structure(&self.sender),
        }
    }

    /// Returns whether the transaction has [`Self::offline_max_fee`] or [`Compound::is_offline`].
    pub fn is_offline(&self) -> bool {
        self.offline_max_fee.is_some() || matches!(&self.action, Action::Compound(compound) if compound.is_offline)
    }

    /// Checks that no account or network key that the transaction names has small order.
    ///
    /// Gateways, proposers and payers call it. A version 2 block skips a transaction that fails it.
    ///
    /// # Errors
    /// Returns [`TransactionError::SmallOrderKey`] with the name of the field.
    pub fn check_keys(&self) -> Result<(), TransactionError> {
        check_key("sender", &self.sender.0)?;
        match &self.action {
            Action::Transfer(transfer) => transfer.check_keys(),
            Action::Staking(action) => action.check_keys(),
            Action::Governance(request) => request.action.check_keys(),
            Action::Compound(compound) => compound.check_keys(),
        }
    }

    /// Checks that a block with the timestamp `time_ms` can execute the transaction.
    ///
    /// # Errors
    /// Returns [`TransactionError`] if `time_ms` is after or before the validity window.
    pub fn check_window(&self, time_ms: u64) -> Result<(), TransactionError> {
        check_validity_window(self.valid_until_ms, self.is_offline(), time_ms)
    }
}

#[inline]
pub(crate) fn check_validity_window(
    valid_until_ms: u64,
    is_offline: bool,
    time_ms: u64,
) -> Result<(), TransactionError> {
    match valid_until_ms.checked_sub(time_ms) {
        None => Err(TransactionError::Expired { valid_until_ms, time_ms }),
        Some(0..=MAX_VALIDITY_MS) => Ok(()),
        Some(_) if !is_offline => Err(TransactionError::ValidityTooLong { valid_until_ms, time_ms }),
        Some(0..=MAX_OFFLINE_VALIDITY_MS) => Ok(()),
        Some(_) => Err(TransactionError::OfflineValidityTooLong { valid_until_ms, time_ms }),
    }
}

impl Transaction {
    /// Builds a transaction from the account of `key` and signs it for the chain `chain_id`.
    pub fn sign(chain_id: &ChainId, key: &Ed25519SecretKey, salt: u64, valid_until_ms: u64, action: Action) -> Self {
        let body = TransactionBody::new(chain_id, key.get_address(), salt, valid_until_ms, action);
        let authorization = Authorization::Ed25519(key.sign(&body.compute_id(chain_id).to_message()));
        Self { body, authorization }
    }

    /// Signs `body` with each of `keys`, which are signers of the accounts of its sender and any other owners.
    pub fn sign_with_keys(chain_id: &ChainId, keys: &[&Ed25519SecretKey], body: TransactionBody) -> Self {
        let message = body.compute_id(chain_id).to_message();
        let signatures = keys.iter().map(|key| (key.get_address(), key.sign(&message))).collect();
        Self { body, authorization: Authorization::combine_signatures(signatures) }
    }

    /// Checks the body and the list of signatures.
    pub(crate) fn check_structure(&self, chain_id: &ChainId) -> Result<(), TransactionError> {
        let is_compound = matches!(self.body.action, Action::Compound(_));
        let max_count = if is_compound { MAX_COMPOUND_SIGNATURE_COUNT } else { MAX_SIGNER_COUNT };
        self.body.check_structure(chain_id).and_then(|()| self.authorization.check_structure(max_count))
    }

    /// Iterates over the signatures with their keys.
    pub fn iterate_signatures(&self) -> impl Iterator<Item = (&Address, &Ed25519Signature)> {
        let (single, multiple) = match &self.authorization {
            Authorization::Ed25519(signature) => (Some((&self.body.sender, signature)), &[][..]),
            Authorization::Multisignature(signatures) => (None, &signatures[..]),
        };
        single.into_iter().chain(multiple.iter().map(|(key, signature)| (key, signature)))
    }

    /// Returns the first protocol version whose blocks can hold this transaction.
    pub fn get_min_version(&self) -> u16 {
        match (&self.body.action, self.body.offline_max_fee, &self.authorization) {
            (Action::Compound(compound), ..) => match compound.iterate_legs().next() {
                // Such a leg is the only one.
                Some((_, Leg::SetLimitedKey(_))) => PROTOCOL_VERSION_6,
                _ => PROTOCOL_VERSION_4,
            },
            (Action::Transfer(_) | Action::Staking(_), None, Authorization::Ed25519(_)) => PROTOCOL_VERSION_1,
            _ => PROTOCOL_VERSION_2,
        }
    }
}

impl From<Compound> for Action {
    fn from(compound: Compound) -> Self {
        Self::Compound(Box::new(compound))
    }
}

impl TryFrom<Action> for Leg {
    type Error = Box<Compound>;

    fn try_from(action: Action) -> Result<Self, Self::Error> {
        match action {
            Action::Transfer(transfer) => Ok(Self::Transfer(transfer)),
            Action::Staking(action) => Ok(Self::Staking(action)),
            Action::Governance(request) => Ok(Self::Governance(request)),
            Action::Compound(compound) => Err(compound),
        }
    }
}
