use std::convert::Infallible;

use proptest::prelude::*;
use tilbury_types::merkle::*;
use tilbury_types::state::{self, StateLeaf, StatePath};
use tilbury_types::{AccountRecord, Address, Hash, decode, encode};

use crate::{build_block_id, build_seeded_config};

fn build_leaves(leaf_count: u64) -> Vec<Hash> {
    (0..leaf_count).map(|index| hash_history_leaf(&build_block_id(0, index).hash)).collect()
}

#[test]
fn hashes_three_leaves_as_specified() {
    let leaves = build_leaves(3);
    let expected_root = hash_root(3, &hash_node(&hash_node(&leaves[0], &leaves[1]), &leaves[2]));
    assert_eq!(MerkleTree::new(leaves).compute_root(), expected_root);
    assert_eq!(MerkleTree::new(Vec::new()).compute_root(), hash_root(0, &Hash::ZERO));
}

#[test]
fn tree_frontier_and_stored_nodes_agree_at_every_size() {
    let leaves = build_leaves(70);
    let mut frontier = MerkleFrontier::default();
    let mut stored_levels = vec![Vec::new(); 7];
    for (leaf_count, leaf) in (1..).zip(&leaves) {
        let mut levels = stored_levels.iter_mut();
        frontier.append_and_visit(*leaf, |node| levels.next().unwrap().push(*node));
        let tree = MerkleTree::new(leaves[..leaf_count as usize].to_vec());
        assert!(frontier.is_well_formed());
        assert_eq!(frontier.compute_root(), tree.compute_root());
        for index in 0..leaf_count {
            let path = tree.build_path(index);
            let read_node = |level, index| Ok::<_, Infallible>(stored_levels[level as usize][index as usize]);
            assert_eq!(build_path(index, leaf_count, read_node).as_ref(), Ok(&path));
            let root = compute_root_from_path(leaves[index as usize], index, leaf_count, &path);
            assert_eq!(root, Ok(tree.compute_root()));
        }
    }
}

#[test]
fn rejects_index_at_or_past_leaf_count() {
    for (index, leaf_count) in [(0, 0), (1, 1), (2, 1), (8, 8), (u64::MAX, u64::MAX)] {
        let result = compute_root_from_path(Hash::ZERO, index, leaf_count, &[]);
        assert_eq!(result, Err(MerkleError::IndexOutOfRange { index, leaf_count }));
    }
}

#[test]
fn rejects_missing_and_unused_path_nodes() {
    assert_eq!(compute_root_from_path(Hash::ZERO, 0, 1, &[Hash::ZERO]), Err(MerkleError::PathLength(1)));
    assert_eq!(compute_root_from_path(Hash::ZERO, 0, 5, &[Hash::ZERO; 2]), Err(MerkleError::PathLength(2)));
    assert_eq!(compute_root_from_path(Hash::ZERO, 4, 5, &[Hash::ZERO; 3]), Err(MerkleError::PathLength(3)));
    assert!(compute_root_from_path(Hash::ZERO, 0, u64::MAX, &[Hash::ZERO; 64]).is_ok());
}

#[test]
fn detects_frontier_with_missing_peak() {
    let frontier: MerkleFrontier = decode(&encode(&(3_u64, vec![Hash::ZERO]))).unwrap();
    assert!(!frontier.is_well_formed());
}

#[test]
fn state_path_follows_the_address_bits() {
    let (address, sibling, system_hash) = (Address([1; 32]), Hash([2; 32]), Hash([3; 32]));
    let leaf = StateLeaf::Account { address, record: AccountRecord::default() };
    let accounts_root = match state::is_right_branch(&state::compute_account_path(&address), 0) {
        true => state::hash_account_node(&sibling, &leaf.compute_hash()),
        false => state::hash_account_node(&leaf.compute_hash(), &sibling),
    };
    let path = StatePath { leaf: Some(leaf), siblings: vec![sibling], system_hash };
    assert_eq!(path.compute_state_root(&address), Some(state::hash_state_root(&accounts_root, &system_hash)));
    assert_eq!(path.get_record(&address), Some(&AccountRecord::default()));
    assert_eq!(path.get_record(&Address([9; 32])), None);
    assert_eq!(StatePath { siblings: vec![sibling; 257], ..path }.compute_state_root(&address), None);
}

proptest! {
    #![proptest_config(build_seeded_config(2000))]

    #[test]
    fn path_binds_index_and_leaf_count(
        (leaf_count, index) in (1_u64..20).prop_flat_map(|leaf_count| (Just(leaf_count), 0..leaf_count)),
        claimed_count in 0_u64..22,
        claimed_index in 0_u64..22,
    ) {
        let leaves = build_leaves(leaf_count);
        let tree = MerkleTree::new(leaves.clone());
        let root = compute_root_from_path(leaves[index as usize], claimed_index, claimed_count, &tree.build_path(index));
        prop_assert_eq!(root == Ok(tree.compute_root()), (claimed_index, claimed_count) == (index, leaf_count));
    }
}
