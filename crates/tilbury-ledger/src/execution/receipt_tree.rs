//! The tree of a block's receipts, which grows with each part of the block.

use tilbury_types::merkle::MerkleTree;
use tilbury_types::{Domain, Hash, hash_fixed_messages};

use crate::parallel::map_tasks;

/// Number of nodes whose parents one task computes. It is even.
const TASK_LENGTH: usize = 2048;

#[derive(Default)]
pub(super) struct ReceiptTreeBuilder {
    /// The roots of the complete subtrees, by height.
    levels: Vec<Vec<Hash>>,
}

impl ReceiptTreeBuilder {
    /// Appends the leaves of `parts`, and each node whose two children then exist.
    pub(super) fn append_leaves(&mut self, mut parts: Vec<Vec<Hash>>) {
        for height in 0.. {
            if parts.iter().all(Vec::is_empty) {
                return;
            }
            if height == self.levels.len() {
                self.levels.push(Vec::new());
            }
            let level = &mut self.levels[height];
            // A last node without a sibling has waited for these parts.
            let first_index = level.len() / 2 * 2;
            // `build_tree` can add one more node.
            level.reserve(parts.iter().map(Vec::len).sum::<usize>() + 1);
            parts.into_iter().for_each(|part| level.extend(part));
            let nodes = &level[first_index..level.len() / 2 * 2];
            parts = map_tasks(nodes.chunks(TASK_LENGTH), nodes.len() / 2, hash_level);
        }
    }

    /// Adds the nodes above the incomplete subtrees.
    pub(super) fn build_tree(self) -> MerkleTree {
        let mut levels = self.levels.into_iter();
        MerkleTree::with_level_builder(levels.next().unwrap_or_default(), |level| {
            let mut parents = levels.next().unwrap_or_default();
            parents.extend(level[2 * parents.len()..].chunks(2).map(MerkleTree::combine_pair));
            parents
        })
    }
}

/// Returns [`MerkleTree::combine_pair`] of each two of `nodes`, whose number is even.
fn hash_level(nodes: &[Hash]) -> Vec<Hash> {
    hash_fixed_messages::<65>(Domain::MerkleNode, nodes.as_chunks().0.iter().map(Hash::join_pair))
}
