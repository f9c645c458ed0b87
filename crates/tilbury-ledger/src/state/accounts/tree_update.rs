//! Changes to a [`HashTree`]. Changing leaves, inserting them and reverting are one algorithm:
//!
//! 1. Follow the paths of the affected leaves down to their buckets, one depth at a time, so that cache misses overlap.
//! 2. Hash all leaves of those buckets together, and rebuild each bucket. One that is too long becomes a node.
//! 3. Hash the subtrees of one depth together, from the deepest upwards.

use std::ops::Range;

use tilbury_types::{Domain, Hash, hash_pairs};

use super::hash_tree::{Child, HashTree, LOGGED_DEPTH, LeafLink, MAX_BUCKET_LENGTH, Slot, TreeVersion};
use super::path::{LeafKey, SHARD_DEPTH, count_left_keys, sort_keys};
use crate::parallel::warm_cache;

/// Marks a slot of [`TreeUpdate::inner_pairs`].
const INNER_FLAG: Slot = 1 << 31;

/// The content of a tree's leaves.
pub(super) trait LeafSource {
    fn compute_path(&self, leaf: u32) -> Hash;

    fn hash_leaf(&self, leaf: u32) -> Hash;

    fn hash_leaves(&self, keys: &[LeafKey]) -> Vec<Hash> {
        keys.iter().map(|key| self.hash_leaf(key.get_leaf())).collect()
    }
}

impl HashTree {
    /// Creates a version in which the leaves of `keys` have changed, and returns the hash of the shard. `keys` are in
    /// ascending order of path. They include every new leaf, up to `leaf_count`.
    pub(super) fn update_leaves(&mut self, keys: &[LeafKey], leaf_count: u32, source: &impl LeafSource) -> Hash {
        if self.nodes.len() == 0 {
            self.push_node();
        }
        let base = self.get_version();
        for _ in base.leaf_count..leaf_count {
            self.leaves.push(LeafLink { path_bits: 0, next: Child::EMPTY });
        }
        TreeUpdate::new(self, source, base, false).apply_changes(keys)
    }

    /// Restores `version`, and returns its hash. `changed_leaves` are those of its leaves that have changed since.
    pub(super) fn revert_to(&mut self, version: TreeVersion, changed_leaves: &[u32], source: &impl LeafSource) -> Hash {
        let leaves = changed_leaves.iter().copied().chain(version.leaf_count..self.leaves.len() as u32);
        let mut keys = Vec::from_iter(leaves.map(|leaf| self.get_leaf_key(leaf)));
        sort_keys(&mut keys, |leaf| source.compute_path(leaf));
        let hash = TreeUpdate::new(self, source, version, true).apply_changes(&keys);
        self.release_after(version);
        self.leaves.truncate(version.leaf_count as usize);
        self.nodes.truncate(version.node_count as usize);
        self.pairs.truncate(version.node_count as usize);
        hash
    }
}

/// The subtree in `slot`, with a range of a list of keys.
struct Subtree {
    slot: Slot,
    child: Child,
    depth: usize,
    keys: Range<usize>,
}

struct TreeUpdate<'a, S> {
    tree: &'a mut HashTree,
    source: &'a S,
    /// The version whose nodes and leaves stay. An update inserts the later leaves, and a revert removes them.
    base: TreeVersion,
    is_revert: bool,
    max_bucket_length: usize,
    /// The halves of the subtrees inside buckets.
    inner_pairs: Vec<[Hash; 2]>,
    /// By depth below the shard: the left slot of each stale subtree, and the slot that receives its hash.
    stale_subtrees: Vec<Vec<[Slot; 2]>>,
}

impl<'a, S: LeafSource> TreeUpdate<'a, S> {
    fn new(tree: &'a mut HashTree, source: &'a S, base: TreeVersion, is_revert: bool) -> Self {
        tree.update_number += 1;
        // A revert creates no node.
        let max_bucket_length = if is_revert { MAX_BUCKET_LENGTH } else { tree.get_max_bucket_length() };
        Self { tree, source, base, is_revert, max_bucket_length, inner_pairs: Vec::new(), stale_subtrees: Vec::new() }
    }

    fn apply_changes(mut self, changed_keys: &[LeafKey]) -> Hash {
        let mut buckets = self.find_buckets(changed_keys);
        let mut keys = Vec::with_capacity(MAX_BUCKET_LENGTH * buckets.len() + changed_keys.len());
        for bucket in &mut buckets {
            let start = keys.len();
            self.collect_bucket(bucket.child, &changed_keys[bucket.keys.clone()], &mut keys);
            bucket.keys = start..keys.len();
        }
        let hashes = self.source.hash_leaves(&keys);
        self.inner_pairs.reserve(keys.len() * 5 / 4);
        for Subtree { slot, child, depth, keys: range } in buckets {
            match &keys[range.clone()] {
                [key] if self.is_only_leaf(*key, child) => self.store_hash(slot, hashes[range.start]),
                keys => self.build_subtree(slot, depth, keys, &hashes[range]),
            }
        }
        self.hash_stale_subtrees();
        self.tree.pairs.get(0).map_or(Hash::ZERO, |pair| pair.0[0])
    }

    /// Marks the nodes above `keys` as stale, and returns the buckets below them.
    fn find_buckets(&mut self, keys: &[LeafKey]) -> Vec<Subtree> {
        let [mut buckets, mut subtrees, mut halves] = [(); 3].map(|()| Vec::with_capacity(keys.len()));
        if !keys.is_empty() {
            subtrees.push(Subtree { slot: 0, child: self.tree.get_child(0), depth: SHARD_DEPTH, keys: 0..keys.len() });
        }
        while !subtrees.is_empty() {
            self.warm_children(&subtrees);
            let mut stale_nodes = Vec::with_capacity(2 * subtrees.len());
            for subtree in subtrees.drain(..) {
                let Some(node) = subtree.child.find_node(self.base.node_count) else {
                    buckets.push(subtree);
                    continue;
                };
                let Subtree { slot, depth, keys: Range { start, end }, .. } = subtree;
                if depth < LOGGED_DEPTH && !self.is_revert {
                    self.tree.log_pair(node);
                }
                self.tree.nodes[node as usize].update_number = self.tree.update_number;
                stale_nodes.push([2 * node, slot]);
                let middle = start + count_left_keys(&keys[start..end], depth, |leaf| self.source.compute_path(leaf));
                let mut push_half = |slot, keys| {
                    halves.push(Subtree { slot, child: self.tree.get_child(slot), depth: depth + 1, keys });
                };
                // Most nodes have one affected half. Its side is unpredictable, so no branch depends on it.
                if (middle == start) | (middle == end) {
                    push_half(2 * node + u32::from(middle == start), start..end);
                } else {
                    push_half(2 * node, start..middle);
                    push_half(2 * node + 1, middle..end);
                }
            }
            self.stale_subtrees.push(stale_nodes);
            std::mem::swap(&mut subtrees, &mut halves);
        }
        if self.max_bucket_length > 1 {
            let first_leaves = buckets.iter().filter_map(|bucket| bucket.child.find_first_leaf());
            warm_cache(first_leaves.map(|leaf| self.tree.leaves[leaf as usize].path_bits.into()));
        }
        buckets
    }

    /// Returns `true` if the bucket `child` consists of `key`, and that is known without a cache miss for the leaf's link.
    #[inline]
    fn is_only_leaf(&self, key: LeafKey, child: Child) -> bool {
        self.max_bucket_length == 1 && child == Child::from_leaf(key.get_leaf())
    }

    fn warm_children(&self, subtrees: &[Subtree]) {
        let HashTree { pairs, nodes, .. } = &*self.tree;
        let locate_node = |subtree: &Subtree| {
            let node = subtree.child.find_node(self.base.node_count).unwrap_or(0) as usize;
            (&pairs[node], &nodes[node])
        };
        // A shorter loop overlaps more cache misses, so the addresses are computed first.
        let addresses = Vec::from_iter(subtrees.iter().map(locate_node));
        warm_cache(addresses.iter().map(|(pair, link)| u64::from(pair.0[0].0[0]) + u64::from(link.update_number)));
    }

    /// Appends to `keys` the leaves that the bucket `child` has after the change of `changed_keys`.
    #[inline]
    fn collect_bucket(&self, child: Child, changed_keys: &[LeafKey], keys: &mut Vec<LeafKey>) {
        if let [key] = *changed_keys
            && self.is_only_leaf(key, child)
        {
            return keys.push(key);
        }
        let (start, leaf_count) = (keys.len(), self.base.leaf_count);
        self.tree.collect_leaves(child, leaf_count, keys);
        let is_new = |key: &LeafKey| key.get_leaf() >= leaf_count;
        if !self.is_revert && changed_keys.iter().any(is_new) {
            keys.extend(changed_keys.iter().copied().filter(is_new));
            sort_keys(&mut keys[start..], |leaf| self.source.compute_path(leaf));
        }
    }

    /// Makes `keys`, whose leaves have `hashes`, the content of `slot`.
    #[inline(always)]
    fn build_subtree(&mut self, slot: Slot, depth: usize, keys: &[LeafKey], hashes: &[Hash]) {
        if slot & INNER_FLAG == 0 && keys.len() <= self.max_bucket_length {
            let bucket = keys.iter().rev().fold(Child::EMPTY, |next, key| {
                self.tree.leaves[key.get_leaf() as usize] = LeafLink { path_bits: key.get_path_bits(), next };
                Child::from_leaf(key.get_leaf())
            });
            self.tree.set_child(slot, bucket);
        }
        match hashes {
            [] | [_] => self.store_hash(slot, *hashes.first().unwrap_or(&Hash::ZERO)),
            _ => self.split_subtree(slot, depth, keys, hashes),
        }
    }

    fn split_subtree(&mut self, slot: Slot, depth: usize, keys: &[LeafKey], hashes: &[Hash]) {
        let left_slot = if keys.len() > self.max_bucket_length {
            let node = self.tree.push_node();
            self.tree.set_child(slot, Child::from_node(node));
            2 * node
        } else {
            self.inner_pairs.push([Hash::ZERO; 2]);
            INNER_FLAG | (2 * (self.inner_pairs.len() as u32 - 1))
        };
        if self.stale_subtrees.len() == depth - SHARD_DEPTH {
            self.stale_subtrees.push(Vec::new());
        }
        self.stale_subtrees[depth - SHARD_DEPTH].push([left_slot, slot]);
        let middle = count_left_keys(keys, depth, |leaf| self.source.compute_path(leaf));
        self.build_subtree(left_slot, depth + 1, &keys[..middle], &hashes[..middle]);
        self.build_subtree(left_slot + 1, depth + 1, &keys[middle..], &hashes[middle..]);
    }

    #[inline]
    fn store_hash(&mut self, slot: Slot, hash: Hash) {
        let index = (slot & !INNER_FLAG) as usize / 2;
        let pair = if slot & INNER_FLAG == 0 { &mut self.tree.pairs[index].0 } else { &mut self.inner_pairs[index] };
        pair[slot as usize % 2] = hash;
    }

    fn hash_stale_subtrees(&mut self) {
        while let Some(subtrees) = self.stale_subtrees.pop() {
            let inputs = subtrees.iter().map(|[slot, _]| {
                let index = (slot & !INNER_FLAG) as usize / 2;
                let is_node = slot & INNER_FLAG == 0;
                if is_node { &self.tree.pairs[index].0 } else { &self.inner_pairs[index] }
            });
            let hashes = hash_pairs(Domain::AccountNode, inputs);
            subtrees.iter().zip(hashes).for_each(|([_, slot], hash)| self.store_hash(*slot, hash));
        }
    }
}
