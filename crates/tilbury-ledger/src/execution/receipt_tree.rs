//! The tree of a block's receipts. The worker threads extend it while the block's later transactions execute.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tilbury_types::merkle::MerkleTree;
use tilbury_types::{Domain, Hash, hash_pairs};

/// The complete subtrees of the first runs of receipts.
#[derive(Default)]
struct Subtrees {
    run_count: usize,
    /// Their roots, by height.
    levels: Vec<Vec<Hash>>,
    /// The number of leaves for which each level reserves memory.
    expected_leaf_count: usize,
}

impl Subtrees {
    /// Appends the `leaves` of the next run, and each node whose two children then exist.
    fn append_leaves(&mut self, leaves: Vec<Hash>) {
        self.run_count += 1;
        let mut nodes = leaves;
        for height in 0.. {
            if nodes.is_empty() {
                return;
            }
            if height == self.levels.len() {
                self.levels.push(Vec::new());
            }
            let level = &mut self.levels[height];
            // A last node without a sibling has waited for these nodes.
            let first_index = level.len() / 2 * 2;
            // `build_tree` can add one more node.
            level.reserve((self.expected_leaf_count >> height).saturating_sub(level.len()).max(nodes.len()) + 1);
            level.extend(nodes);
            let pairs = level[first_index..].as_chunks().0;
            nodes = hash_pairs(Domain::MerkleNode, pairs.iter().map(|pair: &[Hash; 2]| pair.each_ref()));
        }
    }
}

#[derive(Default)]
pub(super) struct ReceiptTreeBuilder {
    subtrees: Mutex<Subtrees>,
    /// The leaves that are not in `subtrees` yet, by the index of their run.
    waiting_runs: Mutex<BTreeMap<usize, Vec<Hash>>>,
}

impl ReceiptTreeBuilder {
    /// Makes the next run reserve memory for `leaf_count` more leaves.
    pub(super) fn expect_leaves(&mut self, leaf_count: usize) {
        let subtrees = self.subtrees.get_mut();
        subtrees.expected_leaf_count = subtrees.levels.first().map_or(0, Vec::len) + leaf_count;
    }

    /// Adds the `leaves` of the run `run_index`. The runs are numbered from 0, and can arrive in any order.
    pub(super) fn add_leaves(&self, run_index: usize, leaves: Vec<Hash>) {
        self.waiting_runs.lock().insert(run_index, leaves);
        self.append_waiting_runs();
    }

    /// Appends the runs whose predecessors have all arrived, unless another thread is doing so. That thread can miss a
    /// run which arrives as it stops, and the next call then appends it.
    fn append_waiting_runs(&self) {
        let Some(mut subtrees) = self.subtrees.try_lock() else { return };
        let take_run = |run_index| self.waiting_runs.lock().remove(&run_index);
        while let Some(leaves) = take_run(subtrees.run_count) {
            subtrees.append_leaves(leaves);
        }
    }

    /// Returns the tree, once every run has arrived.
    pub(super) fn build_tree(self) -> MerkleTree {
        self.append_waiting_runs();
        assert!(self.waiting_runs.into_inner().is_empty(), "a run of receipts is missing");
        let mut levels = self.subtrees.into_inner().levels.into_iter();
        MerkleTree::with_level_builder(levels.next().unwrap_or_default(), |level| {
            let mut parents = levels.next().unwrap_or_default();
            parents.extend(level[2 * parents.len()..].chunks(2).map(MerkleTree::combine_pair));
            parents
        })
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn tree_does_not_depend_on_the_lengths_or_the_arrival_order_of_runs() {
        let leaves = Vec::from_iter((1..=20).map(|byte| Hash([byte; 32])));
        for ends in [[0, 0, 0, 0], [0, 1, 1, 1], [1, 2, 3, 4], [3, 3, 8, 16], [5, 12, 13, 20], [7, 8, 17, 19]] {
            for order in (0..ends.len()).permutations(ends.len()) {
                let builder = ReceiptTreeBuilder::default();
                for run_index in order {
                    let start = run_index.checked_sub(1).map_or(0, |index| ends[index]);
                    builder.add_leaves(run_index, leaves[start..ends[run_index]].to_vec());
                }
                assert_eq!(builder.build_tree(), MerkleTree::new(leaves[..ends[3]].to_vec()), "ends {ends:?}");
            }
        }
    }
}
