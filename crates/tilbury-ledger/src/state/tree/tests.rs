//! Compares the tree with a direct implementation of its definition.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tilbury_types::state::{hash_account_node, is_right_branch};
use tilbury_types::{Domain, Hash, hash_value};

use super::{Leaf, Located, Tree, TreeDigest};

/// A leaf whose key is its path, so that a test can choose the tree's shape.
#[derive(Clone, Debug, PartialEq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(crate) struct TestLeaf {
    pub(crate) path: Hash,
    pub(crate) value: u64,
}

impl Leaf for TestLeaf {
    type Key = Hash;

    fn get_key(&self) -> &Hash {
        &self.path
    }

    fn compute_path(key: &Hash) -> Hash {
        *key
    }

    fn compute_hash(&self) -> Hash {
        hash_value(Domain::AccountLeaf, &(self.path, self.value))
    }

    fn is_removal(&self) -> bool {
        self.value == 0
    }
}

fn split_leaves(leaves: &[TestLeaf], depth: usize) -> (&[TestLeaf], &[TestLeaf]) {
    leaves.split_at(leaves.partition_point(|leaf| !is_right_branch(&leaf.path, depth)))
}

pub(crate) fn compute_reference_hash(leaves: &[TestLeaf], depth: usize) -> Hash {
    match leaves {
        [] => Hash::ZERO,
        [leaf] => leaf.compute_hash(),
        _ => {
            let (left, right) = split_leaves(leaves, depth);
            hash_account_node(&compute_reference_hash(left, depth + 1), &compute_reference_hash(right, depth + 1))
        }
    }
}

pub(crate) fn build_reference_proof<'a>(mut leaves: &'a [TestLeaf], path: &Hash) -> (Option<&'a TestLeaf>, Vec<Hash>) {
    let mut siblings = Vec::new();
    while leaves.len() > 1 {
        let (left, right) = split_leaves(leaves, siblings.len());
        let sibling;
        (leaves, sibling) = if is_right_branch(path, siblings.len()) { (right, left) } else { (left, right) };
        siblings.push(compute_reference_hash(sibling, siblings.len() + 1));
    }
    (leaves.first(), siblings)
}

fn assert_matches_reference(tree: &Tree<TestLeaf>, model: &BTreeMap<Hash, TestLeaf>, probed_paths: &[Hash]) {
    let leaves: Vec<_> = model.values().cloned().collect();
    let root = compute_reference_hash(&leaves, 0);
    assert_eq!(tree.get_digest(), TreeDigest { leaf_count: leaves.len() as u64, root });
    assert_eq!(tree.iter().cloned().collect::<Vec<_>>(), leaves);
    for path in probed_paths {
        assert_eq!(tree.get(path), model.get(path));
        assert_eq!(tree.prove(path), build_reference_proof(&leaves, path));
    }
}

/// Returns a random path that shares a prefix of one of `prefix_lengths` bytes with other paths.
pub(crate) fn generate_path(random_source: &mut StdRng, prefix_lengths: &[usize]) -> Hash {
    let mut path: [u8; 32] = random_source.random();
    path[..prefix_lengths[random_source.random_range(..prefix_lengths.len())]].fill(0x5a);
    Hash(path)
}

fn check_random_updates(seed: u64, prefix_lengths: &[usize], max_change_count: usize, round_count: usize) {
    let mut random_source = StdRng::seed_from_u64(seed);
    let (mut tree, mut model) = (Tree::default(), BTreeMap::<Hash, TestLeaf>::new());
    let mut versions = vec![(tree.clone(), model.clone(), vec![Hash::ZERO])];
    for round in 0..round_count {
        let present_paths: Vec<Hash> = model.keys().copied().collect();
        let insertion_probability = if present_paths.is_empty() { 1.0 } else { [0.0, 0.5, 1.0][round % 3] };
        let mut changes = BTreeMap::new();
        for _ in 0..random_source.random_range(max_change_count / 2..=max_change_count) {
            let path = match random_source.random_bool(insertion_probability) {
                true => generate_path(&mut random_source, prefix_lengths),
                false => present_paths[random_source.random_range(..present_paths.len())],
            };
            changes.insert(path, TestLeaf { path, value: random_source.random() });
        }
        let absent_paths = [(); 3].map(|()| generate_path(&mut random_source, prefix_lengths));
        let probed_paths = changes.keys().step_by(max_change_count.div_ceil(3)).copied().chain(absent_paths).collect();
        tree.update_sorted(&changes.values().cloned().map(Located::new).collect::<Vec<_>>());
        model.extend(changes);
        versions.push((tree.clone(), model.clone(), probed_paths));
    }
    // Checking at the end also shows that later updates leave earlier versions unchanged.
    for (tree, model, probed_paths) in &versions {
        assert_matches_reference(tree, model, probed_paths);
    }
}

#[test]
fn matches_reference_for_uniform_paths() {
    for seed in 0..20 {
        check_random_updates(seed, &[0], 1 + 7 * seed as usize, 15);
    }
}

#[test]
fn matches_reference_for_long_common_prefixes() {
    for seed in 0..10 {
        check_random_updates(seed, &[0, 1, 3, 4, 5, 31], 2 + 9 * seed as usize, 12);
    }
}

#[test]
fn matches_reference_while_removals_empty_the_tree() {
    for (seed, prefix_lengths) in (0..8).zip([&[0][..], &[0, 1, 4, 31]].into_iter().cycle()) {
        let random_source = &mut StdRng::seed_from_u64(seed);
        let (mut tree, mut model) = (Tree::default(), BTreeMap::<Hash, TestLeaf>::new());
        for insertion_count in [1500, 100, 10, 10].into_iter().chain([0; 30]) {
            let mut changes =
                BTreeMap::from_iter(model.keys().filter(|_| random_source.random_ratio(1, 3)).map(|path| (*path, 0)));
            // Half of these remove an absent leaf.
            changes.extend((0..insertion_count).map(|index| (generate_path(random_source, prefix_lengths), index % 2)));
            let leaves = changes.iter().map(|(&path, &value)| TestLeaf { path, value });
            tree.update_sorted(&Vec::from_iter(leaves.clone().map(Located::new)));
            model.extend(leaves.map(|leaf| (leaf.path, leaf)));
            model.retain(|_, leaf| !leaf.is_removal());
            let probed_paths = Vec::from_iter(changes.keys().take(2).chain(model.keys().take(2)).copied());
            assert_matches_reference(&tree, &model, &probed_paths);
        }
        assert_eq!(tree.get_digest().leaf_count, 0);
    }
}
