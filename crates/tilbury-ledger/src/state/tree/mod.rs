//! A persistent sparse Merkle tree for the small tables: cloning is O(1), and an update copies the nodes that it changes.
//!
//! The hashes are those of the binary tree of [`tilbury_types::state`]. In memory, a branch holds four binary levels
//! and a bucket holds a subtree of at most [`bucket::MAX_BUCKET_LENGTH`] leaves. Both cache their inner hashes.

mod branch;
mod bucket;
mod difference;
mod leaf;
#[cfg(test)]
pub(crate) mod tests;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::Hash;
use tilbury_types::state::is_right_branch;

use self::branch::{BRANCH_DEPTH, Branch};
use self::bucket::Entry;
pub(crate) use self::leaf::{Leaf, Located};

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
    /// The number of inserted leaves minus that of removed ones.
    inserted_count: i64,
}

impl<L: Leaf> Node<L> {
    /// Applies `changes`, which are sorted, distinct, not empty and inside this node at `depth`.
    fn update(&self, depth: usize, changes: &[Located<L>]) -> UpdatedNode<L> {
        match self {
            Self::Empty => bucket::update(&[], depth, changes),
            Self::Bucket(entries) => bucket::update(entries, depth, changes),
            Self::Branch(branch) => branch.update(depth, changes),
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

    /// Iterates over the leaves in ascending order of path.
    fn iterate_leaves(&self) -> impl Iterator<Item = &Located<L>> {
        let mut stack = vec![self];
        let nodes = std::iter::from_fn(move || {
            let node = stack.pop()?;
            if let Node::Branch(branch) = node {
                stack.extend(branch.get_children().iter().rev());
            }
            Some(node)
        });
        nodes.flat_map(Node::get_entries).map(|entry| &entry.located)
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
}

impl<L: Leaf> Default for Tree<L> {
    fn default() -> Self {
        Self { top: Node::Empty, digest: TreeDigest { leaf_count: 0, root: Hash::ZERO } }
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

    /// Inserts or replaces `leaf`.
    pub(crate) fn insert(&mut self, leaf: L) {
        self.update_sorted(&[Located::new(leaf)]);
    }

    /// Inserts, replaces or removes `changes`, which are in strictly ascending order of path.
    pub(crate) fn update_sorted(&mut self, changes: &[Located<L>]) {
        if changes.is_empty() {
            return;
        }
        let updated = self.top.update(0, changes);
        self.top = updated.node;
        self.digest = TreeDigest {
            leaf_count: self.digest.leaf_count.wrapping_add_signed(updated.inserted_count),
            root: updated.hash,
        };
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

    /// Iterates over the leaves in ascending order of path.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &L> {
        self.top.iterate_leaves().map(|located| &located.leaf)
    }
}
