//! The ancestry path of a term's root, for a root that becomes final through a later link.

use std::convert::Infallible;

use tilbury_types::Hash;
use tilbury_types::merkle::{MerkleFrontier, build_path, hash_history_leaf, hash_node};

/// Returns the path of `block_hashes[0]` in the history tree that is `frontier` followed by `block_hashes`.
pub(crate) fn build_ancestry_path(frontier: &MerkleFrontier, block_hashes: &[Hash]) -> Vec<Hash> {
    let index = frontier.get_leaf_count();
    let Ok(path) = build_path::<Infallible>(index, index + block_hashes.len() as u64, |level, node_index| {
        // A sibling to the left of the leaf is a peak of the frontier. A sibling to the right has new leaves only.
        Ok(match (node_index << level).checked_sub(index) {
            None => frontier.get_peaks()[(index >> level >> 1).count_ones() as usize],
            Some(offset) => hash_subtree(&block_hashes[offset as usize..][..1 << level]),
        })
    });
    path
}

fn hash_subtree(block_hashes: &[Hash]) -> Hash {
    if let [block_hash] = block_hashes {
        return hash_history_leaf(block_hash);
    }
    let (left, right) = block_hashes.split_at(block_hashes.len() / 2);
    hash_node(&hash_subtree(left), &hash_subtree(right))
}

#[cfg(test)]
mod tests {
    use tilbury_types::merkle::MerkleTree;

    use super::*;

    #[test]
    fn path_equals_the_path_in_the_full_tree() {
        let block_hashes: Vec<Hash> = (0..40).map(|index| Hash([index; 32])).collect();
        let mut frontier = MerkleFrontier::default();
        for index in 0..block_hashes.len() {
            for leaf_count in index + 1..=block_hashes.len() {
                let tree = MerkleTree::new(block_hashes[..leaf_count].iter().map(hash_history_leaf).collect());
                let path = build_ancestry_path(&frontier, &block_hashes[index..leaf_count]);
                assert_eq!(path, tree.build_path(index as u64));
            }
            frontier.append(hash_history_leaf(&block_hashes[index]));
        }
    }
}
