//! The first bits of an account's path, which select its shard and its slot in hash tables.

use tilbury_types::state::compute_account_path;
use tilbury_types::{Address, Domain, Hash, hash_fixed_messages};

use crate::state::index_table::hash_words;

/// Number of path bits that select a shard.
pub(super) const SHARD_DEPTH: usize = 8;
pub(super) const SHARD_COUNT: usize = 1 << SHARD_DEPTH;

/// The first 64 bits of a path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct PathPrefix(u64);

impl PathPrefix {
    #[inline]
    pub(super) fn from_path(path: &Hash) -> Self {
        Self(u64::from_be_bytes(*path.0.first_chunk().expect("a path is longer than its prefix")))
    }

    pub(crate) fn from_address(address: &Address) -> Self {
        Self::from_path(&compute_account_path(address))
    }

    #[inline]
    pub(super) fn get_shard_index(self) -> usize {
        (self.0 >> (64 - SHARD_DEPTH)) as usize
    }

    /// Returns the bits by which a [`crate::state::tree::Tree`] finds a leaf.
    #[inline]
    pub(crate) fn get_upper_bits(self) -> u32 {
        (self.0 >> 32) as u32
    }

    #[inline]
    pub(super) fn compute_table_hash(self) -> u64 {
        hash_words(self.0, self.0.swap_bytes())
    }
}

/// Returns [`compute_account_path`] of each of `addresses`.
pub(super) fn compute_paths(addresses: impl Iterator<Item = Address>) -> Vec<Hash> {
    hash_fixed_messages::<33>(Domain::AccountPath, addresses.map(|address| address.0))
}

pub(super) fn compute_path_prefixes(addresses: impl Iterator<Item = Address>) -> Vec<PathPrefix> {
    compute_paths(addresses).iter().map(PathPrefix::from_path).collect()
}
