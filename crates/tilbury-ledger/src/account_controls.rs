//! The record of an account's signers, freezes and removal.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tilbury_types::state::compute_account_path;
use tilbury_types::{Address, AssetId, Domain, Hash, SignerSet, hash_value};

use crate::state::tree::Leaf;

/// The kind tag in the leaf of an [`AccountControls`] record. The staking tables have the lower ones.
const CONTROLS_TABLE_TAG: u8 = 5;

/// What governance actions have set for one account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AccountControls {
    /// The account.
    pub address: Address,
    /// The keys that authorize its transactions, or `None` for the key that is its address.
    pub signers: Option<SignerSet>,
    /// The assets in which it is frozen, in ascending order.
    pub frozen_assets: Vec<AssetId>,
    /// Whether the authority has removed the candidate that it owns.
    pub is_removed: bool,
}

impl AccountControls {
    /// Returns the controls of an account that no governance action has named.
    pub fn new(address: Address) -> Self {
        Self { address, signers: None, frozen_assets: Vec::new(), is_removed: false }
    }
}

impl Leaf for Arc<AccountControls> {
    type Key = Address;

    fn get_key(&self) -> &Address {
        &self.address
    }

    /// It equals the account's path, so that execution finds the record without another hash.
    fn compute_path(address: &Address) -> Hash {
        compute_account_path(address)
    }

    fn compute_hash(&self) -> Hash {
        hash_value(Domain::RecordLeaf, &(CONTROLS_TABLE_TAG, self))
    }
}
