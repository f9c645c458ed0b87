//! Staking actions, and the keys and endpoints that they register.

use alloc::boxed::Box;
use alloc::string::String;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::authorization::check_key;
use crate::{Address, BlsPublicKey, BlsSignature, MAX_ENDPOINT_ADDRESS_LENGTH, NetworkKey, Stake, TransactionError};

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

impl StakingAction {
    fn get_endpoint(&self) -> Option<&Endpoint> {
        match self {
            Self::Register(registration) => Some(&registration.endpoint),
            Self::SetEndpoint(endpoint) => Some(endpoint),
            _ => None,
        }
    }

    pub(crate) fn check_structure(&self) -> Result<(), TransactionError> {
        let length = self.get_endpoint().map_or(0, |endpoint| endpoint.address.len());
        (length <= MAX_ENDPOINT_ADDRESS_LENGTH).then_some(()).ok_or(TransactionError::AddressTooLong(length))
    }

    pub(crate) fn check_keys(&self) -> Result<(), TransactionError> {
        match self {
            Self::Admit(owner) => check_key("owner", &owner.0),
            _ => self.get_endpoint().map_or(Ok(()), |endpoint| check_key("network_key", &endpoint.network_key.0)),
        }
    }
}
