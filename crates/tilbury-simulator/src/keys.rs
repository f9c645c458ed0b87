//! The validators' keys, and the signature scheme that replaces BLS inside simulated nodes.
//!
//! A substitute signature is a 64-bit hash of the key and the message, and an aggregate is a wrapping sum. It detects
//! a wrong message or signer list, but anyone can compute it: the adversary signs with its own keys only. Light clients
//! receive real BLS signatures, from [`sign_with_bls`].

use std::collections::{BTreeMap, HashMap};
use std::hash::{DefaultHasher, Hasher};
use std::sync::{LazyLock, Mutex};

use tilbury_types::{
    BlsPublicKey, BlsSecretKey, BlsSignature, ChainId, GenesisValidator, NetworkKey, SeatIndex, SignedStatement,
    SignerBitmap, Stake, Statement, ValidatorSet, fixtures,
};

/// Maximum number of validators, seated or on standby.
pub(crate) const MAX_VALIDATOR_COUNT: usize = 64;

static VOTE_KEYS: LazyLock<Vec<BlsSecretKey>> =
    LazyLock::new(|| (0..MAX_VALIDATOR_COUNT).map(|validator| build_secret_key(get_scalar(validator))).collect());
static VALIDATOR_INDICES: LazyLock<HashMap<BlsPublicKey, usize>> =
    LazyLock::new(|| VOTE_KEYS.iter().map(BlsSecretKey::get_public_key).zip(0..).collect());

/// Returns the key of the connections of `node`.
pub(crate) fn to_network_key(node: usize) -> NetworkKey {
    let mut key = NetworkKey::ZERO;
    (key.0[0], key.0[1]) = (node as u8, 1 + (node >> 8) as u8);
    key
}

pub(crate) fn to_node_index(key: &NetworkKey) -> usize {
    usize::from(key.0[0]) | usize::from(key.0[1] - 1) << 8
}

/// A set of validator indices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ValidatorMask(u64);

impl ValidatorMask {
    pub(crate) fn contains(self, validator: usize) -> bool {
        validator < MAX_VALIDATOR_COUNT && self.0 >> validator & 1 == 1
    }

    pub(crate) fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub(crate) fn with(self, validator: usize) -> Self {
        Self(self.0 | 1 << validator)
    }

    pub(crate) fn without(self, validator: usize) -> Self {
        Self(self.0 & !(1 << validator))
    }

    pub(crate) fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub(crate) fn iter(self) -> impl Iterator<Item = usize> {
        (0..MAX_VALIDATOR_COUNT).filter(move |validator| self.contains(*validator))
    }
}

impl FromIterator<usize> for ValidatorMask {
    fn from_iter<I: IntoIterator<Item = usize>>(validators: I) -> Self {
        validators.into_iter().fold(Self::default(), Self::with)
    }
}

/// The validators that count against the bound of a third.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FaultyValidators {
    /// Those that the adversary controls now.
    pub(crate) controlled: ValidatorMask,
    /// Those that it controls or has released. No check relies on them.
    pub(crate) ever_controlled: ValidatorMask,
    /// Those whose disks were wiped or rolled back.
    pub(crate) damaged: ValidatorMask,
}

impl FaultyValidators {
    /// Returns whether a node with the vote key of `validator`, or without one, has always been honest.
    pub(crate) fn is_honest(&self, validator: Option<usize>) -> bool {
        validator.is_none_or(|validator| !self.ever_controlled.contains(validator))
    }
}

/// A validator set with the validator index of each seat.
#[derive(Debug)]
pub(crate) struct IndexedSet {
    pub(crate) set: ValidatorSet,
    pub(crate) validators: Vec<usize>,
}

impl IndexedSet {
    pub(crate) fn new(set: &ValidatorSet) -> Self {
        let validators = set.get_seats().iter().map(|seat| get_validator_index(&seat.vote_key)).collect();
        Self { set: set.clone(), validators }
    }

    /// Iterates over the seats of the validators in `mask`.
    pub(crate) fn iterate_seats(&self, mask: ValidatorMask) -> impl Iterator<Item = SeatIndex> {
        (0..)
            .zip(&self.validators)
            .filter(move |(_, validator)| mask.contains(**validator))
            .map(|(seat, _)| SeatIndex(seat))
    }

    pub(crate) fn sum_stake(&self, mask: ValidatorMask) -> u64 {
        self.set.sum_stake(self.iterate_seats(mask)).0
    }

    /// Returns whether `mask` holds more than two thirds of the stake. The checks do not use the product's rule.
    pub(crate) fn is_quorum(&self, mask: ValidatorMask) -> bool {
        3 * self.sum_stake(mask) > 2 * self.set.get_total_stake().0
    }

    /// Compares the stake of `mask` with a third of the total.
    pub(crate) fn compare_with_third(&self, mask: ValidatorMask) -> std::cmp::Ordering {
        (3 * self.sum_stake(mask)).cmp(&self.set.get_total_stake().0)
    }

    pub(crate) fn to_bitmap(&self, mask: ValidatorMask) -> SignerBitmap {
        SignerBitmap::from_signers(self.validators.len(), self.iterate_seats(mask))
    }

    pub(crate) fn to_mask(&self, signers: &SignerBitmap) -> ValidatorMask {
        signers.iter().filter_map(|seat| self.validators.get(usize::from(seat.0)).copied()).collect()
    }
}

/// Secret keys are small integers, so that the key of any group of signers is an integer sum.
fn get_scalar(validator: usize) -> u128 {
    1 << validator
}

fn build_secret_key(scalar: u128) -> BlsSecretKey {
    let mut bytes = [0; 32];
    bytes[16..].copy_from_slice(&scalar.to_be_bytes());
    BlsSecretKey::from_bytes(&bytes).expect("scalar is not zero")
}

pub(crate) fn get_vote_key(validator: usize) -> &'static BlsSecretKey {
    &VOTE_KEYS[validator]
}

/// Returns the index of the validator with `vote_key`.
pub(crate) fn get_validator_index(vote_key: &BlsPublicKey) -> usize {
    VALIDATOR_INDICES[vote_key]
}

/// Returns the genesis registration of `validator`. Signing one takes a millisecond, so runs share them.
pub(crate) fn get_registration(validator: usize, stake: Stake) -> GenesisValidator {
    static REGISTRATIONS: Mutex<BTreeMap<(usize, Stake), GenesisValidator>> = Mutex::new(BTreeMap::new());
    let sign_registration = || {
        let endpoint = fixtures::build_genesis_validator(validator, stake).registration.endpoint;
        let owner_key = fixtures::derive_owner_key(validator);
        GenesisValidator::sign(&fixtures::CEREMONY_ID, &owner_key, get_vote_key(validator), endpoint, stake)
    };
    let mut registrations = REGISTRATIONS.lock().expect("signing a registration does not panic");
    registrations.entry((validator, stake)).or_insert_with(sign_registration).clone()
}

/// Returns the BLS aggregate of the signatures of `statement` by `signers`, which must not be empty.
pub(crate) fn sign_with_bls(chain_id: &ChainId, statement: &Statement, signers: ValidatorMask) -> BlsSignature {
    build_secret_key(signers.iter().map(get_scalar).sum()).sign(&statement.to_message(chain_id))
}

/// Returns the substitute aggregate of the signatures of `statement` by `signers`.
pub(crate) fn sign_statement(
    chain_id: &ChainId,
    statement: &Statement,
    signers: impl IntoIterator<Item = usize>,
) -> BlsSignature {
    let keys = signers.into_iter().map(|validator| get_vote_key(validator).get_public_key());
    compute_aggregate(&statement.to_message(chain_id), keys)
}

/// Returns whether `signed` has a valid substitute signature.
pub(crate) fn is_signed(chain_id: &ChainId, signed: &SignedStatement) -> bool {
    signed.signature == compute_aggregate(&signed.statement.to_message(chain_id), signed.signers.iter().copied())
}

/// Returns the substitute aggregate of the signatures of `message` by `keys`.
pub(crate) fn compute_aggregate(message: &[u8], keys: impl Iterator<Item = BlsPublicKey>) -> BlsSignature {
    let mut message_hasher = DefaultHasher::new();
    message_hasher.write(message);
    encode_sum(keys.map(|key| {
        let mut hasher = message_hasher.clone();
        hasher.write(&key.0[..8]);
        hasher.finish()
    }))
}

fn encode_sum(terms: impl Iterator<Item = u64>) -> BlsSignature {
    let mut signature = BlsSignature::ZERO;
    signature.0[..8].copy_from_slice(&terms.fold(0, u64::wrapping_add).to_le_bytes());
    signature
}

/// Returns the substitute aggregate of `signatures`.
pub(crate) fn add_signatures(signatures: &[BlsSignature]) -> BlsSignature {
    encode_sum(signatures.iter().map(|signature| u64::from_le_bytes(std::array::from_fn(|index| signature.0[index]))))
}
