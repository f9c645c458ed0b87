//! Proofs for an earlier version of a [`HashTree`].
//!
//! The earlier shape is the current one without the newer nodes. A node's earlier hashes are the current ones if no update
//! has changed it, are in the undo log if it is near the top, and are otherwise computed from the earlier leaves.

use tilbury_types::Hash;
use tilbury_types::state::{hash_account_node, is_right_branch};

use super::hash_tree::{HashTree, LEAF_FLAG, LOGGED_DEPTH, TreeVersion, find_split_depth};

/// A version of a tree that has at least one leaf.
pub(super) struct TreeReader<'a> {
    pub(super) tree: &'a HashTree,
    pub(super) version: TreeVersion,
    /// Returns the path of a leaf.
    pub(super) get_path: &'a dyn Fn(u32) -> Hash,
    /// Returns the hash of a leaf in `version`.
    pub(super) hash_leaf: &'a dyn Fn(u32) -> Hash,
}

impl TreeReader<'_> {
    fn get_child(&self, node: u32, is_right: bool) -> u32 {
        let mut child = self.tree.children[node as usize][usize::from(is_right)];
        while (self.version.leaf_count..LEAF_FLAG).contains(&child) {
            child = self.tree.children[child as usize][usize::from(self.tree.links[child as usize].is_older_right)];
        }
        child
    }

    fn get_depth(&self, node: u32) -> u8 {
        self.tree.links[node as usize].depth
    }

    fn compute_half(&self, node: u32, is_right: bool) -> Hash {
        let (link, side) = (&self.tree.links[node as usize], usize::from(is_right));
        if link.update_number <= self.version.update_number {
            self.tree.get_pair(node)[side]
        } else if link.depth < LOGGED_DEPTH {
            // A node that only reverted updates have changed has no entry.
            self.tree.find_logged_pair(node, self.version).unwrap_or_else(|| self.tree.get_pair(node))[side]
        } else {
            self.compute_subtree(self.get_child(node, is_right), usize::from(link.depth) + 1)
        }
    }

    /// Returns the hash of the subtree at `top_depth` whose only content is `child`.
    fn compute_subtree(&self, child: u32, top_depth: usize) -> Hash {
        if child & LEAF_FLAG != 0 {
            return (self.hash_leaf)(child & !LEAF_FLAG);
        }
        let hash = hash_account_node(&self.compute_half(child, false), &self.compute_half(child, true));
        (top_depth as u8..self.get_depth(child)).rev().fold(hash, |hash, depth| {
            let [left, right] = self.tree.build_unary_pair(child, depth, hash, self.get_path);
            hash_account_node(&left, &right)
        })
    }

    /// Follows `path` to the first subtree with at most one leaf, appends the `siblings` on the way, and returns that leaf.
    pub(super) fn follow_path(&self, path: &Hash, siblings: &mut Vec<Hash>) -> Option<u32> {
        let (mut nodes, mut child) = (Vec::new(), self.get_child(0, false));
        while child & LEAF_FLAG == 0 {
            nodes.push(child);
            child = self.get_child(child, is_right_branch(path, self.get_depth(child).into()));
        }
        let split_depth = find_split_depth(path, &(self.get_path)(child & !LEAF_FLAG)).unwrap_or(256);
        for node in nodes {
            let depth = usize::from(self.get_depth(node));
            siblings.resize(depth.min(split_depth), Hash::ZERO);
            if depth > split_depth {
                siblings.push(self.compute_subtree(node, split_depth + 1));
                return None;
            }
            siblings.push(self.compute_half(node, !is_right_branch(path, depth)));
        }
        Some(child & !LEAF_FLAG)
    }
}
