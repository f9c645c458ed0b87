//! Compares the in-place tree with a direct implementation of its definition, in every retained version.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tilbury_types::{Address, Amount, AssetId};

use super::hash_tree::{HashTree, TreeVersion};
use super::path::SHARD_DEPTH;
use super::tree_reader::TreeReader;
use super::*;
use crate::state::tree::Leaf;
use crate::state::tree::tests::{TestLeaf, build_reference_proof, compute_reference_hash, generate_path};

/// The leaves of a version in the order of their insertion.
type Model = (TreeVersion, Vec<TestLeaf>);

fn sort_leaves(leaves: &[TestLeaf]) -> Vec<TestLeaf> {
    let mut sorted = leaves.to_vec();
    sorted.sort_by_key(|leaf| leaf.path);
    sorted
}

fn hash_changed_leaves(leaves: &[TestLeaf], earlier: &[TestLeaf]) -> (Vec<u32>, Vec<Hash>) {
    let changed = (0..).zip(leaves).filter(|(index, leaf)| earlier.get(*index as usize) != Some(leaf));
    changed.map(|(index, leaf)| (index, leaf.compute_hash())).unzip()
}

fn assert_proves(tree: &HashTree, (version, leaves): &Model, path: &Hash) {
    let get_path = &|index| leaves[index as usize].path;
    let reader =
        TreeReader { tree, version: *version, get_path, hash_leaf: &|index| leaves[index as usize].compute_hash() };
    let mut siblings = vec![Hash::ZERO; SHARD_DEPTH];
    let leaf = reader.follow_path(path, &mut siblings).map(|index| &leaves[index as usize]);
    siblings.truncate(if leaves.len() == 1 { 0 } else { usize::MAX });
    assert_eq!((leaf, siblings), build_reference_proof(&sort_leaves(leaves), path));
}

#[test]
fn tree_matches_reference_in_all_versions_after_updates_and_reverts() {
    for seed in 0..40 {
        let random = &mut StdRng::seed_from_u64(seed);
        let prefix_lengths = [&[1][..], &[1, 2], &[2, 3], &[1, 2, 4, 30]][seed as usize % 4];
        let mut tree = HashTree::default();
        let mut models: Vec<Model> = vec![(tree.get_version(), Vec::new())];
        for _ in 0..20 {
            let newest = models[models.len() - 1].1.clone();
            let hash = if random.random_ratio(1, 4) {
                models.truncate(random.random_range(1..=models.len()));
                let (version, leaves) = &models[models.len() - 1];
                let (indices, hashes) = hash_changed_leaves(leaves, &newest);
                tree.start_revert(*version, |index| leaves[index as usize].path).finish_update(&indices, &hashes)
            } else {
                let mut leaves = newest.clone();
                leaves.iter_mut().for_each(|leaf| leaf.value += u64::from(random.random_ratio(1, 8)));
                let paths = (0..random.random_range(0..=seed / 2 + 1)).map(|_| generate_path(random, prefix_lengths));
                let paths: std::collections::BTreeSet<_> =
                    paths.filter(|path| newest.iter().all(|it| it.path != *path)).collect();
                leaves.extend(paths.iter().map(|path| TestLeaf { path: *path, value: 0 }));
                let mut update = tree.start_update(|index| leaves[index as usize].path);
                update.insert_leaves(&Vec::from_iter(paths));
                let (indices, hashes) = hash_changed_leaves(&leaves, &newest);
                let hash = update.finish_update(&indices, &hashes);
                models.push((tree.get_version(), leaves));
                hash
            };
            assert_eq!(
                hash,
                compute_reference_hash(&sort_leaves(&models[models.len() - 1].1), SHARD_DEPTH),
                "seed {seed}"
            );
            for model in models.iter().filter(|model| !model.1.is_empty()) {
                assert_proves(&tree, model, &model.1[random.random_range(..model.1.len())].path);
                assert_proves(&tree, model, &generate_path(random, prefix_lengths));
            }
        }
    }
}

#[test]
fn undo_entries_last_exactly_as_long_as_a_reader_needs_them() {
    let (mut store, address) = (AccountStore::with_capacity(0), Address([1; 32]));
    let commit_credit = |store: &mut AccountStore| {
        let mut accounts = store.create_working_set();
        accounts.credit(address, AssetId(0), Amount(1));
        store.commit_changes(accounts)
    };
    let count_entries = |store: &AccountStore| -> usize {
        store.get_newest().store.iter().map(|shard| shard.rows.read().count_undo_entries()).sum()
    };
    let first = commit_credit(&mut store);
    (0..10).for_each(|_| drop(commit_credit(&mut store)));
    let account = first.find_account(&address, PathPrefix::from_address(&address)).unwrap();
    assert_eq!((account.get_balance(AssetId(0)), count_entries(&store)), (Amount(1), 10));
    drop(first);
    commit_credit(&mut store);
    assert_eq!(count_entries(&store), 1);
}
