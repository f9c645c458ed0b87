//! State records, and the sparse Merkle tree that commits to the accounts.
//!
//! An account's path is the hash of its address, read from the most significant bit. A subtree without accounts is
//! zero, a subtree with one account is that account's leaf, and any other subtree hashes its two halves.

use alloc::string::String;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Address, Amount, AssetId, Domain, Hash, Lane, hash_bytes, hash_value};

/// Maximum number of assets. It bounds the size of an account record.
pub const MAX_ASSET_COUNT: usize = 256;

/// Returns whether an asset can have `code` and `decimals`.
pub fn is_valid_asset_definition(code: &str, decimals: u8) -> bool {
    let is_alphanumeric = code.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit());
    (1..=12).contains(&code.len()) && is_alphanumeric && decimals <= 18
}

/// An asset.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AssetRecord {
    /// Ticker code, such as `USD`.
    pub code: String,
    /// Number of decimal places of one base unit.
    pub decimals: u8,
    /// The sum of all balances, stakes and undistributed fees.
    #[serde(deserialize_with = "crate::json_integer::deserialize_integer")]
    pub supply: Amount,
    /// The flat fee of a transaction in this asset.
    #[serde(deserialize_with = "crate::json_integer::deserialize_integer")]
    pub fee: Amount,
    /// The account of the issuer.
    pub issuer: Address,
}

/// The state of an account.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountRecord {
    /// Number of receipts that name this account as the sender.
    pub outgoing_sequence: u64,
    /// The non-zero balances, in ascending order of asset.
    pub balances: Vec<(AssetId, Amount)>,
    /// The number of successful transfers to each lane that has one, in ascending order of lane.
    pub incoming_sequences: Vec<(Lane, u64)>,
}

impl AccountRecord {
    /// Returns the balance in `asset`.
    pub fn get_balance(&self, asset: AssetId) -> Amount {
        self.balances.iter().find(|entry| entry.0 == asset).map_or(Amount(0), |entry| entry.1)
    }

    /// Returns the number of successful transfers to `lane`.
    pub fn get_incoming_sequence(&self, lane: Lane) -> u64 {
        self.incoming_sequences.iter().find(|entry| entry.0 == lane).map_or(0, |entry| entry.1)
    }
}

/// The content of a leaf of the account tree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StateLeaf {
    /// An account.
    Account {
        /// The account's address.
        address: Address,
        /// Its record.
        record: AccountRecord,
    },
}

impl StateLeaf {
    /// Returns the leaf's hash.
    pub fn compute_hash(&self) -> Hash {
        hash_value(Domain::AccountLeaf, self)
    }
}

/// Returns the path of `address` in the account tree.
#[inline]
pub fn compute_account_path(address: &Address) -> Hash {
    hash_bytes(Domain::AccountPath, &[&address.0])
}

/// Returns whether `path` enters the right half of its subtree at `depth`, which must be below 256.
#[inline]
pub fn is_right_branch(path: &Hash, depth: usize) -> bool {
    path.0[depth / 8] >> (7 - depth % 8) & 1 == 1
}

/// Returns the hash of a subtree with at least two accounts.
#[inline]
pub fn hash_account_node(left: &Hash, right: &Hash) -> Hash {
    hash_bytes(Domain::AccountNode, &[&left.0, &right.0])
}

/// Returns the root above `subtree_hash`, which is on `path` below `siblings`, or `None` if the depth exceeds 256.
pub fn compute_tree_root(path: &Hash, subtree_hash: Hash, siblings: &[Hash]) -> Option<Hash> {
    let hash_parent = |node, (depth, sibling)| match is_right_branch(path, depth) {
        true => hash_account_node(sibling, &node),
        false => hash_account_node(&node, sibling),
    };
    (siblings.len() <= 256).then(|| siblings.iter().enumerate().rev().fold(subtree_hash, hash_parent))
}

/// Returns the state root. `system_hash` commits to the assets, the staking state and the replay window.
pub fn hash_state_root(accounts_root: &Hash, system_hash: &Hash) -> Hash {
    hash_bytes(Domain::StateRoot, &[&accounts_root.0, &system_hash.0])
}

/// The nodes that connect an address's position in the account tree to a state root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatePath {
    /// The first subtree on the address's path with at most one account: that account, or `None` if it is empty.
    pub leaf: Option<StateLeaf>,
    /// The sibling at each depth, from the top of the tree downwards.
    pub siblings: Vec<Hash>,
    /// The other input of [`hash_state_root`].
    pub system_hash: Hash,
}

impl StatePath {
    /// Returns the state root that this path implies for `address`, or `None` if it is deeper than the tree.
    pub fn compute_state_root(&self, address: &Address) -> Option<Hash> {
        let leaf_hash = self.leaf.as_ref().map_or(Hash::ZERO, StateLeaf::compute_hash);
        let accounts_root = compute_tree_root(&compute_account_path(address), leaf_hash, &self.siblings)?;
        Some(hash_state_root(&accounts_root, &self.system_hash))
    }

    /// Returns the record of `address`, or `None` if the path shows its absence.
    pub fn get_record(&self, address: &Address) -> Option<&AccountRecord> {
        let StateLeaf::Account { address: leaf_address, record } = self.leaf.as_ref()?;
        (leaf_address == address).then_some(record)
    }
}
