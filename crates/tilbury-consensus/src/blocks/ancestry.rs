//! Finality proofs, with the ancestry path of a root that becomes final through a later link.

use std::convert::Infallible;

use tilbury_types::merkle::{MerkleFrontier, build_path, hash_history_leaf, hash_node};
use tilbury_types::{AncestryProof, Attestation, FinalityCertificate, FinalityProof, Hash};

use super::tree::BlockTree;

/// Returns the proof of the finalized block of `tree`, which `attestation` has just finalized.
pub(crate) fn build_finality_proof(tree: &BlockTree, attestation: &Attestation) -> FinalityProof {
    let get_header = |id| tree.find_header(id).expect("the source is executed").clone();
    let source = attestation.vote.source;
    let mut leaves: Vec<Hash> =
        tree.iterate_branch(source).map(|entry| hash_history_leaf(&entry.get_parent().hash)).collect();
    leaves.reverse();
    let ancestor = (!leaves.is_empty()).then(|| {
        let path = build_first_leaf_path(tree.get_history(), &leaves);
        Box::new(AncestryProof { header: get_header(tree.get_finalized()), path })
    });
    let certificate = FinalityCertificate::from_attestation(attestation).expect("only a direct link finalizes");
    FinalityProof { header: get_header(source), certificate, ancestor }
}

/// Returns the path of `leaves[0]` in the tree that is `frontier` followed by `leaves`.
fn build_first_leaf_path(frontier: &MerkleFrontier, leaves: &[Hash]) -> Vec<Hash> {
    let index = frontier.get_leaf_count();
    let Ok(path) = build_path::<Infallible>(index, index + leaves.len() as u64, |level, node_index| {
        // A sibling to the left of the leaf is a peak of the frontier. A sibling to the right has new leaves only.
        Ok(match (node_index << level).checked_sub(index) {
            None => frontier.get_peaks()[(index >> level >> 1).count_ones() as usize],
            Some(offset) => hash_subtree(&leaves[offset as usize..][..1 << level]),
        })
    });
    path
}

fn hash_subtree(leaves: &[Hash]) -> Hash {
    match leaves.split_at(leaves.len() / 2) {
        ([], [leaf]) => *leaf,
        (left, right) => hash_node(&hash_subtree(left), &hash_subtree(right)),
    }
}

#[cfg(test)]
mod tests {
    use tilbury_types::merkle::MerkleTree;

    use super::*;

    #[test]
    fn path_equals_the_path_in_the_full_tree() {
        let leaves: Vec<Hash> = (0..40).map(|index| Hash([index; 32])).collect();
        let mut frontier = MerkleFrontier::default();
        for index in 0..leaves.len() {
            for end in index + 1..=leaves.len() {
                let expected_path = MerkleTree::new(leaves[..end].to_vec()).build_path(index as u64);
                assert_eq!(build_first_leaf_path(&frontier, &leaves[index..end]), expected_path);
            }
            frontier.append(leaves[index]);
        }
    }
}
