//! The record of an account's signers, limited keys, freezes and removal.

use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tilbury_types::state::compute_account_path;
use tilbury_types::{Address, AssetId, Domain, Hash, SignerSet, hash_value};

use crate::LimitedKey;
use crate::state::tree::Leaf;

/// The kind tag in the leaf of an [`AccountControls`] record. The staking tables have the lower ones.
const CONTROLS_TABLE_TAG: u8 = 5;
/// The flags of a record. Without limited keys, their byte is the `bool` that earlier protocol versions have there.
const REMOVED_FLAG: u8 = 1;
const LIMITED_KEYS_FLAG: u8 = 2;

/// What governance actions have set for one account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountControls {
    /// The account.
    pub address: Address,
    /// The keys that authorize its transactions, or `None` for the key that is its address.
    pub signers: Option<SignerSet>,
    /// The assets in which it is frozen, in ascending order.
    pub frozen_assets: Vec<AssetId>,
    /// Whether the authority has removed the candidate that it owns.
    pub is_removed: bool,
    /// The keys that can pay from it within limits, in ascending order of key.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub limited_keys: Vec<LimitedKey>,
}

impl AccountControls {
    /// Returns the controls of an account that no governance action has named.
    pub fn new(address: Address) -> Self {
        Self { address, signers: None, frozen_assets: Vec::new(), is_removed: false, limited_keys: Vec::new() }
    }

    fn compute_flags(&self) -> u8 {
        (u8::from(self.is_removed) * REMOVED_FLAG) | (u8::from(!self.limited_keys.is_empty()) * LIMITED_KEYS_FLAG)
    }
}

impl BorshSerialize for AccountControls {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.address, &self.signers, &self.frozen_assets, self.compute_flags()), writer)?;
        if self.limited_keys.is_empty() { Ok(()) } else { BorshSerialize::serialize(&self.limited_keys, writer) }
    }
}

impl BorshDeserialize for AccountControls {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (address, signers, frozen_assets, flags): (_, _, _, u8) = BorshDeserialize::deserialize_reader(reader)?;
        let limited_keys = if flags & LIMITED_KEYS_FLAG == 0 { Vec::new() } else { Vec::deserialize_reader(reader)? };
        let controls = Self { address, signers, frozen_assets, is_removed: flags & REMOVED_FLAG != 0, limited_keys };
        if controls.compute_flags() != flags {
            return Err(io::Error::new(ErrorKind::InvalidData, "flags have an unknown bit or announce no limited key"));
        }
        Ok(controls)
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
