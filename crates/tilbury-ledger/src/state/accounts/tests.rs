//! Compares the in-place tree with a direct implementation of its definition, in every retained version.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tilbury_types::{Address, Amount, AssetId};

use super::hash_tree::{HashTree, TreeVersion};
use super::path::{SHARD_DEPTH, sort_keys};
use super::tree_builder::TreeBuilder;
use super::tree_reader::TreeReader;
use super::tree_update::LeafSource;
use super::*;
use crate::account::Account;
use crate::state::tree::Leaf;
use crate::state::tree::tests::{TestLeaf, build_reference_proof, compute_reference_hash, generate_path};

/// The leaves of a version in the order of their insertion.
type Model = (TreeVersion, Vec<TestLeaf>);

fn sort_leaves(leaves: &[TestLeaf]) -> Vec<TestLeaf> {
    let mut sorted = leaves.to_vec();
    sorted.sort_by_key(|leaf| leaf.path);
    sorted
}

impl LeafSource for Vec<TestLeaf> {
    fn compute_path(&self, leaf: u32) -> Hash {
        self[leaf as usize].path
    }

    fn hash_leaf(&self, leaf: u32) -> Hash {
        self[leaf as usize].compute_hash()
    }
}

fn list_changed_leaves(leaves: &[TestLeaf], earlier: &[TestLeaf]) -> Vec<u32> {
    (0..leaves.len()).filter(|index| earlier.get(*index) != leaves.get(*index)).map(|index| index as u32).collect()
}

fn assert_proves(tree: &HashTree, (version, leaves): &Model, path: &Hash) {
    let reader = TreeReader { tree, version: *version, source: leaves };
    let mut siblings = vec![Hash::ZERO; SHARD_DEPTH];
    let leaf = reader.follow_path(path, &mut siblings).map(|index| &leaves[index as usize]);
    siblings.truncate(if leaves.len() == 1 { 0 } else { usize::MAX });
    assert_eq!((leaf, siblings), build_reference_proof(&sort_leaves(leaves), path));
}

fn build_tree(leaves: &Vec<TestLeaf>) -> Result<(HashTree, Hash), UnorderedLeaves> {
    let mut builder = TreeBuilder::new(leaves.len());
    for (leaf, index) in leaves.iter().zip(0..) {
        builder.push_leaf(PathPrefix::from_path(&leaf.path).to_leaf_key(index), || leaves.clone())?;
    }
    builder.finish_tree(leaves)
}

#[test]
fn builder_refuses_every_swapped_or_repeated_leaf() {
    let random = &mut StdRng::seed_from_u64(0);
    let paths = std::collections::BTreeSet::from_iter((0..60).map(|_| generate_path(random, &[1, 2, 4, 30])));
    let leaves = Vec::from_iter(paths.into_iter().map(|path| TestLeaf { path, value: 0 }));
    assert!(build_tree(&leaves).is_ok());
    for index in 1..leaves.len() {
        let (mut swapped, mut repeated) = (leaves.clone(), leaves.clone());
        swapped.swap(index - 1, index);
        repeated.insert(index, leaves[index].clone());
        for leaves in [swapped, repeated] {
            assert_eq!(build_tree(&leaves).err(), Some(UnorderedLeaves), "index {index}");
        }
    }
}

#[test]
fn tree_matches_reference_in_all_versions_after_updates_and_reverts() {
    for seed in 0..120 {
        let random = &mut StdRng::seed_from_u64(seed);
        let prefix_lengths = [&[1][..], &[1, 2], &[2, 3], &[1, 2, 4, 30]][seed as usize % 4];
        // The seeds from 40 on start from a tree that a load has built.
        let paths = (0..seed.saturating_sub(39)).map(|_| generate_path(random, prefix_lengths));
        let paths = std::collections::BTreeSet::from_iter(paths);
        let leaves = Vec::from_iter(paths.into_iter().map(|path| TestLeaf { path, value: 0 }));
        let (mut tree, hash) = build_tree(&leaves).unwrap();
        assert_eq!(hash, compute_reference_hash(&leaves, SHARD_DEPTH), "seed {seed}");
        let mut max_leaf_count = leaves.len();
        let mut models: Vec<Model> = vec![(tree.get_version(), leaves)];
        for _ in 0..20 {
            let newest = models[models.len() - 1].1.clone();
            let hash = if random.random_ratio(1, 4) {
                models.truncate(random.random_range(1..=models.len()));
                let (version, leaves) = &models[models.len() - 1];
                let source = [&leaves[..], &newest[leaves.len()..]].concat();
                tree.revert_to(*version, &list_changed_leaves(leaves, &newest), &source)
            } else {
                let mut leaves = newest.clone();
                leaves.iter_mut().for_each(|leaf| leaf.value += u64::from(random.random_ratio(1, 8)));
                let paths =
                    (0..random.random_range(0..=seed % 40 / 2 + 1)).map(|_| generate_path(random, prefix_lengths));
                let paths: std::collections::BTreeSet<_> =
                    paths.filter(|path| newest.iter().all(|it| it.path != *path)).collect();
                leaves.extend(paths.iter().map(|path| TestLeaf { path: *path, value: 0 }));
                let to_key = |leaf| PathPrefix::from_path(&leaves.compute_path(leaf)).to_leaf_key(leaf);
                let mut keys = Vec::from_iter(list_changed_leaves(&leaves, &newest).into_iter().map(to_key));
                sort_keys(&mut keys, |leaf| leaves.compute_path(leaf));
                max_leaf_count = leaves.len().max(max_leaf_count);
                tree.capacity = max_leaf_count;
                let hash = tree.update_leaves(&keys, leaves.len() as u32, &leaves);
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

#[test]
fn loaded_store_equals_one_that_blocks_have_built() {
    let (mut built, mut shards) = (AccountStore::with_capacity(0), vec![Vec::new(); SHARD_COUNT]);
    // The second block changes accounts of the first, so `shards` has both of their records.
    for indices in [0..9000, 6000..12_000] {
        let mut accounts = built.create_working_set();
        for address in indices.map(crate::fixture::derive_keyless_address) {
            accounts.credit(address, AssetId(u16::from(address.0[0]) % built.versions.len() as u16), Amount(1));
            let account = accounts.load_account(&address).get_account().clone();
            shards[PathPrefix::from_address(&address).get_shard_index()].push(account);
        }
        built.commit_changes(accounts);
    }
    let load_shard = |index: usize| ShardLoader::with_changes(0, shards[index].clone()).finish_shard(index);
    let loaded = AccountStore::from_shards(12_000, load_shard).unwrap();
    let (built, loaded) = (built.get_newest(), loaded.get_newest());
    assert_eq!(loaded.get_digest(), built.get_digest());
    assert!(built.iterate_accounts().map(|account| Account::compute_path(&account.address)).is_sorted());
    for account in built.iterate_accounts().step_by(100) {
        assert_eq!(loaded.prove_account(&account.address).1, built.prove_account(&account.address).1);
        let found = loaded.find_account(&account.address, PathPrefix::from_address(&account.address));
        assert_eq!(found.unwrap().to_record(), account.to_record());
    }
}
