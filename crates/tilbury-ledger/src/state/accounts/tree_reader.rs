//! Proofs for an earlier version of a [`HashTree`].
//!
//! The earlier shape is the current one without the newer leaves, in which every newer node is a bucket. A node's earlier
//! hashes are the current ones if no update has changed it, are in the undo log if it is near the top, and are otherwise
//! computed from the earlier leaves.

use tilbury_types::Hash;
use tilbury_types::state::{hash_account_node, is_right_branch};

use super::hash_tree::{HashTree, LOGGED_DEPTH, Slot, TreeVersion};
use super::path::{LeafKey, SHARD_DEPTH, count_left_keys};
use super::tree_update::LeafSource;

/// A version of a tree that has at least one leaf.
pub(super) struct TreeReader<'a, S> {
    pub(super) tree: &'a HashTree,
    pub(super) version: TreeVersion,
    /// The leaves of `version`.
    pub(super) source: &'a S,
}

enum Subtree {
    Node(u32),
    Bucket(Vec<LeafKey>),
}

impl<S: LeafSource> TreeReader<'_, S> {
    fn read_slot(&self, slot: Slot) -> Subtree {
        let (child, mut keys) = (self.tree.get_child(slot), Vec::new());
        child.find_node(self.version.node_count).map(Subtree::Node).unwrap_or_else(|| {
            self.tree.collect_leaves(child, self.version.leaf_count, &mut keys);
            Subtree::Bucket(keys)
        })
    }

    fn read_half(&self, subtree: &Subtree, depth: usize, is_right: bool) -> Subtree {
        match subtree {
            Subtree::Node(node) => self.read_slot(2 * node + u32::from(is_right)),
            Subtree::Bucket(keys) => {
                let (left, right) = keys.split_at(count_left_keys(keys, depth, |leaf| self.source.compute_path(leaf)));
                Subtree::Bucket(if is_right { right } else { left }.to_vec())
            }
        }
    }

    /// Returns the hash of one half of `subtree`, which is at `depth`.
    fn compute_half(&self, subtree: &Subtree, depth: usize, is_right: bool) -> Hash {
        if let Subtree::Node(node) = *subtree {
            if self.tree.nodes[node as usize].update_number <= self.version.update_number {
                return self.tree.get_pair(node)[usize::from(is_right)];
            } else if depth < LOGGED_DEPTH {
                // A node that only reverted updates have changed has no entry.
                let logged_pair = self.tree.find_logged_pair(node, self.version);
                return logged_pair.unwrap_or_else(|| self.tree.get_pair(node))[usize::from(is_right)];
            }
        }
        self.compute_hash(&self.read_half(subtree, depth, is_right), depth + 1)
    }

    fn compute_hash(&self, subtree: &Subtree, depth: usize) -> Hash {
        match subtree {
            Subtree::Bucket(keys) if keys.is_empty() => Hash::ZERO,
            Subtree::Bucket(keys) if keys.len() == 1 => self.source.hash_leaf(keys[0].get_leaf()),
            _ => hash_account_node(&self.compute_half(subtree, depth, false), &self.compute_half(subtree, depth, true)),
        }
    }

    /// Follows `path` to the first subtree with at most one leaf, appends the `siblings` on the way, and returns that leaf.
    pub(super) fn follow_path(&self, path: &Hash, siblings: &mut Vec<Hash>) -> Option<u32> {
        let (mut subtree, mut depth) = (self.read_slot(0), SHARD_DEPTH);
        loop {
            if let Subtree::Bucket(keys) = &subtree
                && keys.len() <= 1
            {
                return keys.first().map(|key| key.get_leaf());
            }
            let is_right = is_right_branch(path, depth);
            siblings.push(self.compute_half(&subtree, depth, !is_right));
            (subtree, depth) = (self.read_half(&subtree, depth, is_right), depth + 1);
        }
    }
}
