//! Leaves and their paths.

use std::cmp::Ordering;

use tilbury_types::Hash;
use tilbury_types::state::is_right_branch;

/// Number of path bits that a [`Located`] stores. Deeper bits are recomputed from the key.
const PREFIX_DEPTH: usize = u32::BITS as usize;

/// The content of a tree's leaf.
pub(crate) trait Leaf: Clone + Send + Sync + 'static {
    /// The part of the leaf that determines its path.
    type Key: Eq;

    fn get_key(&self) -> &Self::Key;

    fn compute_path(key: &Self::Key) -> Hash;

    fn compute_hash(&self) -> Hash;

    /// Returns whether this value, as a change, removes the leaf with its key.
    fn is_removal(&self) -> bool {
        false
    }

    /// Returns the change that removes this leaf, or `None` if its table has no removals.
    fn to_removal(&self) -> Option<Self> {
        None
    }
}

/// A leaf with the first bits of its path.
#[derive(Clone, Debug)]
pub(crate) struct Located<L> {
    pub(crate) path_prefix: u32,
    pub(crate) leaf: L,
}

pub(super) fn get_prefix(path: &Hash) -> u32 {
    u32::from_be_bytes([path.0[0], path.0[1], path.0[2], path.0[3]])
}

/// Returns the four path bits of `key` from `depth`, which is a multiple of four.
pub(super) fn get_child_index<L: Leaf>(key: &L::Key, path_prefix: u32, depth: usize) -> usize {
    if depth < PREFIX_DEPTH {
        (path_prefix << depth >> 28) as usize
    } else {
        usize::from(L::compute_path(key).0[depth / 8] << (depth % 8) >> 4)
    }
}

impl<L: Leaf> Located<L> {
    pub(crate) fn new(leaf: L) -> Self {
        Self { path_prefix: get_prefix(&L::compute_path(leaf.get_key())), leaf }
    }

    fn compute_path(&self) -> Hash {
        L::compute_path(self.leaf.get_key())
    }

    /// Orders leaves by path. Only leaves with the same key are equal.
    pub(crate) fn compare_paths(&self, other: &Self) -> Ordering {
        self.path_prefix.cmp(&other.path_prefix).then_with(|| self.compute_path().cmp(&other.compute_path()))
    }

    pub(super) fn is_right_branch(&self, depth: usize) -> bool {
        if depth < PREFIX_DEPTH {
            self.path_prefix << depth >> 31 == 1
        } else {
            is_right_branch(&self.compute_path(), depth)
        }
    }

    pub(super) fn get_child_index(&self, depth: usize) -> usize {
        get_child_index::<L>(self.leaf.get_key(), self.path_prefix, depth)
    }

    /// Returns the first depth at which the path differs from that of `other`, which has another key.
    pub(super) fn find_split_depth(&self, other: &Self) -> usize {
        let common_depth = (self.path_prefix ^ other.path_prefix).leading_zeros() as usize;
        if common_depth < PREFIX_DEPTH {
            return common_depth;
        }
        let (path, other_path) = (self.compute_path(), other.compute_path());
        let is_split = |depth: &usize| is_right_branch(&path, *depth) != is_right_branch(&other_path, *depth);
        (PREFIX_DEPTH..256).find(is_split).expect("distinct keys have distinct paths")
    }
}
