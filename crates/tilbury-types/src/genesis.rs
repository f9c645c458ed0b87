//! The genesis document, whose hash is the chain ID.

use alloc::collections::BTreeSet;
use alloc::string::String;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::merkle::{MerkleFrontier, MerkleTree};
use crate::state::{MAX_ASSET_COUNT, is_valid_asset_definition};
use crate::{
    Address, Amount, AssetId, AssetRecord, BlockId, BlsError, BlsSecretKey, Body, ChainId, ChainParameters, Domain,
    Ed25519SecretKey, Ed25519Signature, Endpoint, Hash, Header, Height, MAX_ENDPOINT_ADDRESS_LENGTH,
    PROTOCOL_VERSION_1, ParameterError, ProvenVoteKey, Registration, Seat, SeatIndex, Slot, Stake, ValidatorSet,
    ValidatorSetError, compute_attestations_root, encode, hash_value,
};

/// The `format_version` of the genesis documents that this code reads and writes.
pub const GENESIS_FORMAT_VERSION: u16 = 1;

/// An initial balance. The allocation list is a separate file, because light clients do not need it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Allocation {
    /// The account.
    pub address: Address,
    /// The asset.
    pub asset: AssetId,
    /// The balance.
    pub amount: Amount,
}

/// Returns the `allocations_hash` of `allocations` for a chain that starts with protocol version 1.
pub fn compute_allocations_hash(allocations: &[Allocation]) -> Hash {
    hash_value(Domain::Allocations, allocations)
}

/// The hash domain that each protocol version from 2 adds to the `allocations_hash` of the version before it.
const VERSION_DOMAINS: [Domain; crate::LATEST_PROTOCOL_VERSION as usize - 1] = [
    Domain::Version2Allocations,
    Domain::Version3Allocations,
    Domain::Version4Allocations,
    Domain::Version5Allocations,
    Domain::Version6Allocations,
];

/// What the `allocations_hash` of a chain that starts with version 6 or later ends with. Clients lack the allocations, so
/// they could not otherwise tell from the genesis document that the chain has always had permanent keys.
const VERSION_6_SUFFIX: [u8; 4] = *b"ver6";

/// Converts the `allocations_hash` of a chain that starts with `from_version` to that for `to_version`.
///
/// Released verifiers refuse any other genesis format, so this field is where the chain ID commits to the version.
///
/// # Panics
/// Panics if `from_version` is 0, or `to_version` is above `LATEST_PROTOCOL_VERSION`.
pub fn convert_allocations_hash(allocations_hash: &Hash, from_version: u16, to_version: u16) -> Hash {
    let mut hash = *allocations_hash;
    for version in from_version + 1..=to_version {
        hash = hash_value(VERSION_DOMAINS[usize::from(version) - 2], &hash);
        if version >= crate::PROTOCOL_VERSION_6 {
            *hash.0.last_chunk_mut().expect("a hash has 32 bytes") = VERSION_6_SUFFIX;
        }
    }
    hash
}

/// A candidate that is registered and bonded at genesis.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisValidator {
    /// The candidate's ID and cold account.
    pub owner: Address,
    /// Its bonded stake.
    #[serde(deserialize_with = "crate::json_integer::deserialize_integer")]
    pub stake: Stake,
    /// Its node. The proof of possession is bound to the ceremony ID.
    pub registration: Registration,
    /// The owner's signature of the ceremony ID and the other fields.
    pub owner_signature: Ed25519Signature,
}

/// Everything that defines a chain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// [`GENESIS_FORMAT_VERSION`].
    pub format_version: u16,
    /// Display name of the network.
    pub network_name: String,
    /// Whether nodes accept configuration that injects delays and partitions.
    pub is_test_network: bool,
    /// The ID of the ceremony for which the validators signed their registrations.
    pub ceremony_id: Hash,
    /// Consensus parameters.
    pub parameters: ChainParameters,
    /// The account that admits candidates.
    pub authority: Address,
    /// The assets, indexed by [`AssetId`]. The first is the staking asset.
    pub assets: Vec<AssetRecord>,
    /// Hash of the list of initial balances.
    pub allocations_hash: Hash,
    /// The candidates. The first `parameters.seat_count` of them are the set of term 0, in seat order.
    pub validators: Vec<GenesisValidator>,
}

/// A genesis document cannot start a chain.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    /// The document has another format version.
    #[error("genesis format_version is {0}, expected {GENESIS_FORMAT_VERSION}")]
    FormatVersion(u16),
    /// A parameter is out of range.
    #[error(transparent)]
    Parameter(#[from] ParameterError),
    /// There are no assets or too many.
    #[error("genesis has {0} assets, expected 1 to {MAX_ASSET_COUNT}")]
    AssetCount(usize),
    /// An asset's code or precision is invalid.
    #[error("asset {0:?} must have a unique code of 1 to 12 uppercase letters or digits, and at most 18 decimals")]
    InvalidAsset(String),
    /// A validator shares its owner or one of its keys with an earlier one.
    #[error("validator {0} repeats the owner, vote key or network key of another validator")]
    DuplicateValidator(Address),
    /// A validator's stake is below `minimum_stake`.
    #[error("stake of validator {0} is below minimum_stake")]
    StakeBelowMinimum(Address),
    /// A validator's address is too long.
    #[error("endpoint address of validator {0} exceeds {MAX_ENDPOINT_ADDRESS_LENGTH} bytes")]
    AddressTooLong(Address),
    /// An owner did not sign its registration for this ceremony.
    #[error("owner_signature of validator {0} is not valid for this ceremony")]
    InvalidOwnerSignature(Address),
    /// A proof of possession is invalid.
    #[error("possession_proof of validator {0} is invalid: {1}")]
    InvalidPossessionProof(Address, BlsError),
    /// The seated validators are not a valid set.
    #[error(transparent)]
    ValidatorSet(#[from] ValidatorSetError),
}

impl GenesisValidator {
    /// Creates the registration of `owner_key`'s node for the ceremony `ceremony_id`.
    pub fn sign(
        ceremony_id: &Hash,
        owner_key: &Ed25519SecretKey,
        vote_key: &BlsSecretKey,
        endpoint: Endpoint,
        stake: Stake,
    ) -> Self {
        let unsigned = Self::new_unsigned(ceremony_id, owner_key.get_address(), vote_key, endpoint, stake);
        Self { owner_signature: owner_key.sign(&unsigned.to_message(ceremony_id)), ..unsigned }
    }

    /// As [`Self::sign`], with an `owner_signature` of zero.
    pub fn new_unsigned(
        ceremony_id: &Hash,
        owner: Address,
        vote_key: &BlsSecretKey,
        endpoint: Endpoint,
        stake: Stake,
    ) -> Self {
        let possession_proof = vote_key.prove_possession(ceremony_id, &owner);
        let key = ProvenVoteKey { vote_key: vote_key.get_public_key(), possession_proof };
        let registration = Registration { key, endpoint };
        Self { owner, stake, registration, owner_signature: Ed25519Signature::ZERO }
    }

    /// Verifies the owner's signature and the proof of possession for the ceremony `ceremony_id`.
    ///
    /// # Errors
    /// Returns [`GenesisError`] if either is invalid or the address is too long.
    pub fn verify(&self, ceremony_id: &Hash) -> Result<(), GenesisError> {
        if self.registration.endpoint.address.len() > MAX_ENDPOINT_ADDRESS_LENGTH {
            return Err(GenesisError::AddressTooLong(self.owner));
        }
        if !self.owner_signature.is_valid(&self.owner.0, &self.to_message(ceremony_id)) {
            return Err(GenesisError::InvalidOwnerSignature(self.owner));
        }
        let ProvenVoteKey { vote_key, possession_proof } = &self.registration.key;
        (vote_key.verify_possession(ceremony_id, &self.owner, possession_proof))
            .map_err(|error| GenesisError::InvalidPossessionProof(self.owner, error))
    }

    /// Returns what `owner_signature` signs.
    pub fn to_message(&self, ceremony_id: &Hash) -> Vec<u8> {
        encode(&(Domain::GenesisRegistration as u8, ceremony_id, self.owner, self.stake, &self.registration))
    }
}

impl Genesis {
    /// What a ceremony appends to the `network_name` of a chain that starts from an exported state.
    pub const EXPORT_SUFFIX: &str = " (from an export)";

    /// Returns whether the chain continues the state of an earlier one, whose receipts it does not have.
    pub fn is_exported(&self) -> bool {
        self.network_name.ends_with(Self::EXPORT_SUFFIX)
    }

    /// Returns whether accounts can have sent orders before permanent keys existed: on this chain, or on the one from
    /// which it was exported.
    pub fn has_earlier_orders(&self) -> bool {
        self.is_exported() || !self.allocations_hash.0.ends_with(&VERSION_6_SUFFIX)
    }

    /// Returns the chain ID.
    pub fn compute_chain_id(&self) -> ChainId {
        ChainId(hash_value(Domain::Genesis, self).0)
    }

    /// Checks everything except the allocations, which the ledger checks. It costs one pairing per validator.
    ///
    /// # Errors
    /// Returns [`GenesisError`] for the first invalid field.
    pub fn validate(&self) -> Result<(), GenesisError> {
        if self.format_version != GENESIS_FORMAT_VERSION {
            return Err(GenesisError::FormatVersion(self.format_version));
        }
        self.parameters.validate()?;
        self.validate_assets()?;
        let (mut owners, mut vote_keys, mut network_keys) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for validator in &self.validators {
            let Registration { key, endpoint } = &validator.registration;
            if !(owners.insert(validator.owner)
                && vote_keys.insert(key.vote_key)
                && network_keys.insert(endpoint.network_key))
            {
                return Err(GenesisError::DuplicateValidator(validator.owner));
            }
            if validator.stake < self.parameters.minimum_stake {
                return Err(GenesisError::StakeBelowMinimum(validator.owner));
            }
            validator.verify(&self.ceremony_id)?;
        }
        self.build_validator_set()?;
        Ok(())
    }

    /// Checks the number of assets, and their codes and precisions.
    ///
    /// # Errors
    /// Returns [`GenesisError::AssetCount`] or [`GenesisError::InvalidAsset`].
    pub fn validate_assets(&self) -> Result<(), GenesisError> {
        if !(1..=MAX_ASSET_COUNT).contains(&self.assets.len()) {
            return Err(GenesisError::AssetCount(self.assets.len()));
        }
        let mut codes = BTreeSet::new();
        for AssetRecord { code, decimals, .. } in &self.assets {
            if !(is_valid_asset_definition(code, *decimals) && codes.insert(code)) {
                return Err(GenesisError::InvalidAsset(code.clone()));
            }
        }
        Ok(())
    }

    /// Returns the set of term 0.
    ///
    /// # Errors
    /// Returns [`ValidatorSetError`] if the seated validators are not a valid set.
    pub fn build_validator_set(&self) -> Result<ValidatorSet, ValidatorSetError> {
        ValidatorSet::new(self.build_seats())
    }

    fn build_seats(&self) -> Vec<Seat> {
        let seated = self.validators.iter().take(self.parameters.seat_count.into());
        seated.map(|validator| Seat { vote_key: validator.registration.key.vote_key, stake: validator.stake }).collect()
    }

    /// Returns the header of the genesis block. Its `parent_hash` is the chain ID, and its `state_root` is zero.
    pub fn build_header(&self) -> Header {
        let validator_set_hash = hash_value(Domain::ValidatorSet, &self.build_seats());
        Header {
            protocol_version: PROTOCOL_VERSION_1,
            height: Height(0),
            slot: Slot(0),
            parent_hash: Hash(self.compute_chain_id().0),
            source: BlockId { height: Height(0), hash: Hash::ZERO },
            proposer: SeatIndex(0),
            body_root: Body::default().compute_root(),
            receipts_root: MerkleTree::new(Vec::new()).compute_root(),
            state_root: Hash::ZERO,
            history_root: MerkleFrontier::default().compute_root(),
            validator_set_hash,
            elected_set_hash: validator_set_hash,
            extension_hash: Hash::ZERO,
            attestations_root: compute_attestations_root(&[]),
        }
    }
}
