//! A persistent sparse Merkle tree: cloning is O(1), and an update copies only the nodes that it changes.
//!
//! The hashes are those of the binary tree of [`tilbury_types::state`]. In memory, a branch holds four binary levels
//! and a bucket holds a subtree of at most [`bucket::MAX_BUCKET_LENGTH`] leaves. Both cache their inner hashes.
//! Leaves are never removed.

mod branch;
mod bucket;
mod leaf;
mod prefetch;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::Hash;
use tilbury_types::state::{compute_tree_root, is_right_branch};

use self::branch::{BRANCH_DEPTH, Branch};
use self::bucket::Entry;
pub(crate) use self::leaf::{Leaf, Located};
use self::prefetch::Access;
pub(crate) use self::prefetch::MAX_PREFETCH_PATH_COUNT;
use crate::parallel::{MIN_PARALLEL_ITEM_COUNT, run_on_workers};

/// Number of leaves from which loading a tree uses the worker threads.
const MIN_PARALLEL_LOAD_COUNT: u64 = 2_000_000;

#[derive(Clone, Debug)]
enum Node<L> {
    Empty,
    Bucket(Arc<[Entry<L>]>),
    Branch(Arc<Branch<L>>),
}

/// The result of applying changes to a node.
struct UpdatedNode<L> {
    node: Node<L>,
    hash: Hash,
    inserted_count: u64,
}

impl<L: Leaf> Node<L> {
    /// Applies `changes`, which are sorted, distinct, not empty and inside this node at `depth`.
    fn update(&self, depth: usize, changes: &[Located<L>], is_parallel: bool) -> UpdatedNode<L> {
        match self {
            Self::Empty => bucket::update(&[], depth, changes, is_parallel),
            Self::Bucket(entries) => bucket::update(entries, depth, changes, is_parallel),
            Self::Branch(branch) => branch.update(depth, changes, is_parallel),
        }
    }
}

impl<L> Node<L> {
    /// Returns the number of leaves, saturating at two.
    fn count_up_to_two(&self) -> usize {
        match self {
            Self::Empty => 0,
            Self::Bucket(entries) => entries.len().min(2),
            Self::Branch(_) => 2,
        }
    }

    /// Returns the entries if this node is a bucket, and none otherwise.
    fn get_entries(&self) -> &[Entry<L>] {
        match self {
            Self::Bucket(entries) => entries,
            _ => &[],
        }
    }
}

/// The size and root hash of a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TreeDigest {
    pub(crate) leaf_count: u64,
    pub(crate) root: Hash,
}

/// An authenticated map from keys to leaves.
#[derive(Clone, Debug)]
pub(crate) struct Tree<L: Leaf> {
    top: Node<L>,
    digest: TreeDigest,
    is_after_parallel_update: bool,
}

impl<L: Leaf> Default for Tree<L> {
    fn default() -> Self {
        Self {
            top: Node::Empty,
            digest: TreeDigest { leaf_count: 0, root: Hash::ZERO },
            is_after_parallel_update: false,
        }
    }
}

impl<L: Leaf> Tree<L> {
    pub(crate) fn get_digest(&self) -> TreeDigest {
        self.digest
    }

    /// Returns the leaf with `key`.
    pub(crate) fn get(&self, key: &L::Key) -> Option<&L> {
        self.find(key, leaf::get_prefix(&L::compute_path(key)))
    }

    /// Returns the leaf with `key`, whose path starts with `path_prefix`.
    pub(crate) fn find(&self, key: &L::Key, path_prefix: u32) -> Option<&L> {
        let (mut node, mut depth) = (&self.top, 0);
        while let Node::Branch(branch) = node {
            node = branch.get_child(leaf::get_child_index::<L>(key, path_prefix, depth));
            depth += BRANCH_DEPTH;
        }
        bucket::find(node.get_entries(), key, path_prefix).map(|index| &node.get_entries()[index].located.leaf)
    }

    /// Speeds up [`Tree::find`] for the keys of at most [`MAX_PREFETCH_PATH_COUNT`] `leaves`.
    pub(crate) fn prefetch_leaves<'a>(&self, leaves: impl Iterator<Item = &'a Located<L>>) {
        self.top.prefetch_paths(0, leaves, Access::Read);
    }

    /// Inserts or replaces `leaf`.
    pub(crate) fn insert(&mut self, leaf: L) {
        self.update_sorted(&[Located::new(leaf)], false);
    }

    /// Inserts or replaces `changes`, which have distinct keys. Many changes use the worker threads.
    pub(crate) fn update(&mut self, mut changes: Vec<Located<L>>) {
        changes.sort_unstable_by(Located::compare_paths);
        self.is_after_parallel_update = changes.len() >= MIN_PARALLEL_ITEM_COUNT;
        self.update_sorted(&changes, self.is_after_parallel_update);
    }

    /// Appends `leaves`, which are in strictly ascending order of path, while loading a tree of `total_count` leaves.
    pub(crate) fn load_sorted(&mut self, leaves: &[Located<L>], total_count: u64) {
        self.update_sorted(leaves, total_count >= MIN_PARALLEL_LOAD_COUNT);
    }

    fn update_sorted(&mut self, changes: &[Located<L>], is_parallel: bool) {
        if changes.is_empty() {
            return;
        }
        let update_top = || self.top.update(0, changes, is_parallel);
        let updated = if is_parallel { run_on_workers(update_top) } else { update_top() };
        self.top = updated.node;
        self.digest = TreeDigest { leaf_count: self.digest.leaf_count + updated.inserted_count, root: updated.hash };
    }

    /// Returns the content of the first subtree on the path of `key` with at most one leaf, and the siblings above it.
    pub(crate) fn prove(&self, key: &L::Key) -> (Option<&L>, Vec<Hash>) {
        let path = L::compute_path(key);
        let (mut node, mut siblings) = (&self.top, Vec::new());
        while let Node::Branch(branch) = node {
            node = branch.follow_path(&mut siblings, |depth| is_right_branch(&path, depth));
        }
        (bucket::follow_path(node.get_entries(), &path, &mut siblings), siblings)
    }

    /// Returns whether this tree, which ends with `last_leaf`, holds exactly the leaves up to that one of the tree with
    /// `root`. `siblings` is the untrusted proof of `last_leaf` in that tree.
    pub(crate) fn is_prefix_of(&self, root: &Hash, last_leaf: &L, siblings: &[Hash]) -> bool {
        let (path, own_siblings) = (L::compute_path(last_leaf.get_key()), self.prove(last_leaf.get_key()).1);
        // The left siblings of a path cover all earlier leaves.
        let is_left_sibling_equal = |depth| {
            !is_right_branch(&path, depth) || siblings[depth] == *own_siblings.get(depth).unwrap_or(&Hash::ZERO)
        };
        compute_tree_root(&path, last_leaf.compute_hash(), siblings) == Some(*root)
            && own_siblings.len() <= siblings.len()
            && (0..siblings.len()).all(is_left_sibling_equal)
    }

    /// Iterates over the leaves in ascending order of path.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &L> {
        let mut stack = vec![&self.top];
        let nodes = std::iter::from_fn(move || {
            let node = stack.pop()?;
            if let Node::Branch(branch) = node {
                stack.extend(branch.get_children().iter().rev());
            }
            Some(node)
        });
        nodes.flat_map(Node::get_entries).map(|entry| &entry.located.leaf)
    }
}
