//! The first bits of an account's path, which select its shard and its slot in hash tables.

use tilbury_types::state::{compute_account_path, is_right_branch};
use tilbury_types::{Address, Domain, Hash, hash_fixed_messages};

use crate::state::index_table::hash_words;

/// Number of path bits that select a shard.
pub(super) const SHARD_DEPTH: usize = 8;
pub(crate) const SHARD_COUNT: usize = 1 << SHARD_DEPTH;
/// The depth at which the path bits of a [`LeafKey`] end.
const KEY_DEPTH: usize = SHARD_DEPTH + 32;
/// Number of paths that are computed together.
const PATH_GROUP_LENGTH: usize = 1024;

/// The first 40 bits of an account's path, by which a node can look up its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShortPath(pub [u8; KEY_DEPTH / 8]);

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

    /// The remaining bits are zero. No index depends on them.
    #[inline]
    pub(super) fn from_short_path(ShortPath(bytes): ShortPath) -> Self {
        Self(u64::from_be_bytes(std::array::from_fn(|index| bytes.get(index).copied().unwrap_or(0))))
    }

    #[inline]
    pub(super) fn to_short_path(self) -> ShortPath {
        ShortPath(*self.0.to_be_bytes().first_chunk().expect("a short path is shorter than a prefix"))
    }

    #[inline]
    pub(crate) fn get_shard_index(self) -> usize {
        (self.0 >> (64 - SHARD_DEPTH)) as usize
    }

    /// Returns the bits by which a [`crate::state::tree::Tree`] finds a leaf.
    #[inline]
    pub(crate) fn get_upper_bits(self) -> u32 {
        (self.0 >> 32) as u32
    }

    #[inline]
    pub(super) fn to_leaf_key(self, leaf: u32) -> LeafKey {
        LeafKey::new((self.0 >> (64 - KEY_DEPTH)) as u32, leaf)
    }

    #[inline]
    pub(super) fn compute_table_hash(self) -> u64 {
        self.to_leaf_key(0).compute_table_hash()
    }

    /// Returns the hash for a table with the accounts of all shards. It is not for a prefix from [`Self::from_short_path`].
    ///
    /// [`Self::compute_table_hash`] omits the shard, so each further colliding address would cost only 2^32 hashes there.
    #[inline]
    pub(super) fn compute_full_hash(self) -> u64 {
        hash_words(self.0, self.0.swap_bytes())
    }
}

pub(crate) fn compute_path_prefixes(mut addresses: impl ExactSizeIterator<Item = Address>) -> Vec<PathPrefix> {
    let mut prefixes = Vec::with_capacity(addresses.len());
    while addresses.len() > 0 {
        let group = addresses.by_ref().take(PATH_GROUP_LENGTH).map(|address| address.0);
        prefixes.extend(hash_fixed_messages::<33>(Domain::AccountPath, group).iter().map(PathPrefix::from_path));
    }
    prefixes
}

/// The 32 path bits that follow those of the shard, above the index of their leaf.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LeafKey(u64);

impl LeafKey {
    #[inline]
    pub(super) fn new(path_bits: u32, leaf: u32) -> Self {
        Self(u64::from(path_bits) << 32 | u64::from(leaf))
    }

    #[inline]
    pub(super) fn get_path_bits(self) -> u32 {
        (self.0 >> 32) as u32
    }

    #[inline]
    pub(super) fn get_leaf(self) -> u32 {
        self.0 as u32
    }

    #[inline]
    pub(super) fn has_same_bits(&self, other: &Self) -> bool {
        self.get_path_bits() == other.get_path_bits()
    }

    /// Returns the number of leading path bits that the two keys are known to share.
    #[inline]
    pub(super) fn count_common_bits(self, other: Self) -> usize {
        SHARD_DEPTH + (self.get_path_bits() ^ other.get_path_bits()).leading_zeros() as usize
    }

    /// It needs no further path bits, so that an index grows without hashing addresses. Each further account with the
    /// same table hash costs its creator up to 2^40 hashes.
    #[inline]
    pub(super) fn compute_table_hash(self) -> u64 {
        let bits = u64::from(self.get_path_bits());
        hash_words(bits << 32 | bits, (bits << 32 | bits).swap_bytes())
    }
}

/// Sorts `keys` by path, and then by leaf index. It merges the runs that are already sorted.
pub(super) fn sort_keys(keys: &mut [LeafKey], compute_path: impl Fn(u32) -> Hash) {
    keys.sort();
    for ties in keys.chunk_by_mut(LeafKey::has_same_bits) {
        if ties.len() > 1 {
            ties.sort_by_cached_key(|key| compute_path(key.get_leaf()));
        }
    }
}

/// Returns how many of the sorted `keys`, which are in one subtree at `depth`, are in its left half.
#[inline]
pub(super) fn count_left_keys(keys: &[LeafKey], depth: usize, compute_path: impl Fn(u32) -> Hash) -> usize {
    let is_left = |key: &LeafKey| key.0 << (depth - SHARD_DEPTH) >> 63 == 0;
    if depth < KEY_DEPTH {
        keys.partition_point(is_left)
    } else {
        keys.partition_point(|key| !is_right_branch(&compute_path(key.get_leaf()), depth))
    }
}

/// Returns whether the leaf of `key` is in the right half of its subtree at `depth`.
#[inline]
pub(super) fn is_right_key(key: LeafKey, depth: usize, compute_path: impl Fn(u32) -> Hash) -> bool {
    if depth < KEY_DEPTH {
        key.0 << (depth - SHARD_DEPTH) >> 63 == 1
    } else {
        is_right_branch(&compute_path(key.get_leaf()), depth)
    }
}

/// Returns the depth of the subtree that has `left` in its left half and `right` in its right half, if there is one.
#[inline]
pub(super) fn find_join_depth(left: LeafKey, right: LeafKey, compute_path: impl Fn(u32) -> Hash) -> Option<u8> {
    if !left.has_same_bits(&right) {
        return (left < right).then(|| left.count_common_bits(right) as u8);
    }
    let paths = [left, right].map(|key| compute_path(key.get_leaf()));
    let get_branches = |depth: u8| paths.map(|path| is_right_branch(&path, depth.into()));
    let depth = (KEY_DEPTH as u8..=u8::MAX).find(|depth| get_branches(*depth)[0] != get_branches(*depth)[1])?;
    get_branches(depth)[1].then_some(depth)
}
