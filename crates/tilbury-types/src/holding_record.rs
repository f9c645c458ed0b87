//! The records of the holdings table, which limit how accounts can use their balances, and their proofs.
//!
//! The table is a sparse Merkle tree with the hashes of [`crate::state`]. It is under a state's `summary_hash`.

use alloc::boxed::Box;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::hash::Hash;
use crate::state::{compute_account_path, compute_tree_root};
use crate::{Address, Amount, AssetId, Domain, GovernanceProof, Hold, HoldId, hash_value};

/// The kind tag in the hashes of the table. The staking tables and the account controls have the lower ones.
const HOLDINGS_TABLE_TAG: u8 = 6;

/// The key of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum HoldingKey {
    /// An open hold, with [`HoldingValue::Hold`].
    Hold(HoldId),
    /// The holder of an open hold, with [`HoldingValue::HeldAmounts`].
    Holder(Address),
    /// An asset that only admitted accounts can use, with [`HoldingValue::Flag`].
    Restriction(AssetId),
    /// An account that the issuer of the asset has admitted, with [`HoldingValue::Flag`].
    Admission(AssetId, Address),
}

impl HoldingKey {
    /// Returns the record's path. That of a holder is the account's, so that execution finds it without another hash.
    pub fn compute_path(&self) -> Hash {
        match self {
            Self::Holder(address) => compute_account_path(address),
            _ => hash_value(Domain::RecordPath, &(HOLDINGS_TABLE_TAG, self)),
        }
    }
}

/// A hold that has not ended.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenHold {
    /// The account whose balance contains the amount.
    pub holder: Address,
    /// The hold as signed.
    pub hold: Hold,
}

/// The value of a record.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HoldingValue {
    /// An open hold.
    Hold(Box<OpenHold>),
    /// The non-zero sums of an account's open holds, in ascending order of asset.
    HeldAmounts(Vec<(AssetId, Amount)>),
    /// The record's presence is its content.
    Flag,
}

/// Returns the leaf hash of the record with `key` and `value`.
pub fn hash_holding_record(key: &HoldingKey, value: &HoldingValue) -> Hash {
    hash_value(Domain::RecordLeaf, &(HOLDINGS_TABLE_TAG, key, value))
}

/// Returns the `summary_hash` of a state of protocol version 4. `inner_hash` covers the summaries.
pub fn hash_holdings_summary(inner_hash: &Hash, holdings_root: &Hash) -> Hash {
    hash_value(Domain::HoldingsSummary, &(inner_hash, holdings_root))
}

/// The nodes that connect a key's position in the table to a `summary_hash`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HoldingPath {
    /// The first subtree on the key's path with at most one record: that record, or `None` if it is empty.
    pub leaf: Option<(HoldingKey, HoldingValue)>,
    /// The sibling at each depth, from the top of the tree downwards.
    pub siblings: Vec<Hash>,
    /// The other input of [`hash_holdings_summary`].
    pub inner_hash: Hash,
}

/// Proof of a record, or of its absence, in the state after the parent of a final header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HoldingProof {
    /// Proves the state's `summary_hash`.
    pub governance: GovernanceProof,
    /// The path to that hash.
    pub path: HoldingPath,
}

/// The path of a [`HoldingProof`] does not lead to its `summary_hash`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the path of the record does not lead to the proven summary_hash")]
pub struct HoldingPathError;

impl HoldingProof {
    /// Returns the value of `key`, or `None` if it has no record. The caller must verify [`Self::governance`].
    ///
    /// # Errors
    /// Returns [`HoldingPathError`] if the path is not that of `key` in the state of the governance proof.
    pub fn verify_path(&self, key: &HoldingKey) -> Result<Option<&HoldingValue>, HoldingPathError> {
        let HoldingPath { leaf, siblings, inner_hash } = &self.path;
        let leaf_hash = leaf.as_ref().map_or(Hash::ZERO, |(key, value)| hash_holding_record(key, value));
        let root = compute_tree_root(&key.compute_path(), leaf_hash, siblings).ok_or(HoldingPathError)?;
        if hash_holdings_summary(inner_hash, &root) != self.governance.path.summary_hash {
            return Err(HoldingPathError);
        }
        Ok(leaf.as_ref().filter(|(leaf_key, _)| leaf_key == key).map(|(_, value)| value))
    }
}
