//! Governance in protocol version 2: the actions of the authority, of issuers and of shared accounts, and their state.

use alloc::string::String;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::authorization::check_key;
use crate::hash::Hash;
use crate::state::{hash_state_root, is_valid_asset_definition};
use crate::{
    Address, Amount, AssetId, AssetRecord, Domain, MAX_BLOCK_LIMIT, MIN_BLOCK_LIMIT, SignerSet, Term, TransactionError,
    hash_value,
};

/// A protocol version with the first term in which it can take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct VersionSchedule {
    /// The protocol version.
    pub version: u16,
    /// The earliest term.
    pub term: Term,
}

/// What transactions in an asset cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AssetFees {
    /// The flat fee of a transaction.
    pub fee: Amount,
    /// The surcharge of a transaction that creates an account, sets signers or is signed offline.
    pub account_price: Amount,
}

/// A change to the governance state. The comment of each variant starts with the role that its sender must have.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum GovernanceAction {
    /// Any account: replaces the keys that authorize its transactions.
    SetSigners(SignerSet),
    /// The authority: passes its role to this account.
    SetAuthority(Address),
    /// The authority: sets the maximum weight of the batches of a block.
    SetBlockLimit(u32),
    /// The authority: adds an asset with the next [`AssetId`] and no supply.
    AddAsset {
        /// Ticker code: 1 to 12 uppercase letters or digits.
        code: String,
        /// Number of decimal places of one base unit, at most 18.
        decimals: u8,
        /// The initial fees.
        fees: AssetFees,
        /// The issuer's account.
        issuer: Address,
    },
    /// The authority: excludes the candidate with this owner from elections until it is admitted again.
    RemoveCandidate(Address),
    /// The authority: replaces the schedule. The version that is in effect cancels it.
    ScheduleVersion(VersionSchedule),
    /// The issuer: adds the amount to its balance and to the supply.
    Mint(AssetId, Amount),
    /// The issuer: subtracts the amount from its balance and from the supply.
    Burn(AssetId, Amount),
    /// The issuer: stops this account from sending and receiving the asset.
    Freeze(AssetId, Address),
    /// The issuer: ends a freeze.
    Unfreeze(AssetId, Address),
    /// The issuer: sets the fees.
    SetFees(AssetId, AssetFees),
    /// The issuer: passes its role to this account.
    SetIssuer(AssetId, Address),
}

impl GovernanceAction {
    /// Checks the limits that do not depend on the state.
    ///
    /// # Errors
    /// Returns [`TransactionError`] for the first invalid field.
    pub fn check_structure(&self) -> Result<(), TransactionError> {
        match self {
            Self::SetSigners(signers) => signers.check_structure(),
            Self::SetBlockLimit(limit) if !(MIN_BLOCK_LIMIT..=MAX_BLOCK_LIMIT).contains(limit) => {
                Err(TransactionError::InvalidBlockLimit(*limit))
            }
            Self::AddAsset { code, decimals, .. } if !is_valid_asset_definition(code, *decimals) => {
                Err(TransactionError::InvalidAssetDefinition)
            }
            _ => Ok(()),
        }
    }

    /// Checks the keys that gain a right by this action.
    pub(crate) fn check_keys(&self) -> Result<(), TransactionError> {
        match self {
            Self::SetSigners(signers) => signers.keys.iter().try_for_each(|key| check_key("signer", &key.0)),
            Self::SetAuthority(authority) => check_key("authority", &authority.0),
            Self::AddAsset { issuer, .. } | Self::SetIssuer(_, issuer) => check_key("issuer", &issuer.0),
            _ => Ok(()),
        }
    }
}

/// A governance action with the asset of its fee.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GovernanceRequest {
    /// The asset in which the sender pays. The issuer of this asset pays nothing.
    pub fee_asset: AssetId,
    /// The action.
    pub action: GovernanceAction,
}

/// The values that governance actions change, except those of single accounts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct GovernanceState {
    /// The protocol version of the next block, unless that can still be a version 1 block.
    pub protocol_version: u16,
    /// The version that waits for its term and for a quorum of signals.
    pub schedule: Option<VersionSchedule>,
    /// The account with the role of the authority.
    pub authority: Address,
    /// Maximum weight of the batches of the next block. See [`crate::BatchEntry::get_weight`].
    pub block_limit: u32,
    /// The assets with their current supply, fee and issuer, indexed by [`AssetId`].
    pub assets: Vec<AssetRecord>,
    /// The [`AssetFees::account_price`] of each asset.
    pub account_prices: Vec<Amount>,
}

impl GovernanceState {
    /// Returns the `system_hash` of a version 2 state. `summary_hash` covers the rest of the system state.
    pub fn compute_system_hash(&self, summary_hash: &Hash) -> Hash {
        hash_value(Domain::GovernedSystemState, &(summary_hash, self))
    }
}

/// The hashes that connect a [`GovernanceState`] to a state root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GovernancePath {
    /// The root of the account tree.
    pub accounts_root: Hash,
    /// The hash of the system state outside `governance`.
    pub summary_hash: Hash,
    /// The proven state.
    pub governance: GovernanceState,
}

impl GovernancePath {
    /// Returns the state root that this path implies.
    pub fn compute_state_root(&self) -> Hash {
        hash_state_root(&self.accounts_root, &self.governance.compute_system_hash(&self.summary_hash))
    }
}

/// Returns the `extension_hash` by which a block's proposer signals that it supports `version`.
pub fn compute_version_signal(version: u16) -> Hash {
    hash_value(Domain::VersionSignal, &version)
}
