//! Changes to a [`HashTree`]. Changing leaves, inserting them and reverting are one algorithm:
//!
//! 1. Follow the paths of the affected leaves down to their buckets, one depth at a time, so that cache misses overlap.
//! 2. Hash all leaves of those buckets together, and rebuild each bucket. One that is too long becomes a node.
//! 3. Hash the subtrees of one depth together, from the deepest upwards.
//!
//! Below the first depth with many affected subtrees, the steps run for one group of those at a time. So a node is still in
//! the cache and in the TLB when it is hashed.

use std::hint::select_unpredictable;
use std::ops::Range;

use tilbury_parallel::PrefetchList;
use tilbury_types::{Domain, Hash, hash_pairs};

use super::hash_tree::{Child, HashTree, LOGGED_DEPTH, LeafLink, MAX_BUCKET_LENGTH, Slot, TreeVersion};
use super::path::{LeafKey, SHARD_DEPTH, count_left_keys, sort_keys};

/// Marks a slot of [`TreeUpdate::inner_pairs`].
const INNER_FLAG: Slot = 1 << 31;
/// Number of subtrees of one depth that are updated together. With 100 million accounts, they touch about 1,000 pages.
const GROUP_LENGTH: usize = if cfg!(test) { 2 } else { 48 };

/// The content of a tree's leaves.
pub(super) trait LeafSource {
    fn compute_path(&self, leaf: u32) -> Hash;

    fn hash_leaf(&self, leaf: u32) -> Hash;

    fn hash_leaves(&self, keys: &[LeafKey]) -> Vec<Hash> {
        keys.iter().map(|key| self.hash_leaf(key.get_leaf())).collect()
    }

    /// Adds the content of `leaf` to `prefetches`.
    fn locate_leaf(&self, _leaf: u32, _prefetches: &mut PrefetchList) {}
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
#[derive(Clone)]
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

    fn apply_changes(mut self, keys: &[LeafKey]) -> Hash {
        let get_top = || Subtree { slot: 0, child: self.tree.get_child(0), depth: SHARD_DEPTH, keys: 0..keys.len() };
        let mut subtrees = Vec::from_iter((!keys.is_empty()).then(get_top));
        let top_buckets = self.find_buckets(keys, &mut subtrees, 2 * GROUP_LENGTH);
        for group in subtrees.chunks(GROUP_LENGTH) {
            let buckets = self.find_buckets(keys, &mut group.to_vec(), usize::MAX);
            self.rebuild_buckets(keys, buckets);
            self.hash_stale_subtrees(group[0].depth);
        }
        self.rebuild_buckets(keys, top_buckets);
        self.hash_stale_subtrees(SHARD_DEPTH);
        self.tree.pairs.get(0).map_or(Hash::ZERO, |pair| pair.0[0])
    }

    /// Follows `keys` down from `subtrees`, which have one depth, marks the nodes on the way as stale, and returns the
    /// buckets that it reaches. It stops at a depth with over `max_count` subtrees, which it leaves in `subtrees`.
    fn find_buckets(&mut self, keys: &[LeafKey], subtrees: &mut Vec<Subtree>, max_count: usize) -> Vec<Subtree> {
        let [mut buckets, mut halves] = [(); 2].map(|()| Vec::with_capacity(keys.len().min(4 * GROUP_LENGTH)));
        let mut prefetches = PrefetchList::default();
        subtrees.iter().for_each(|subtree| self.locate_child(subtree.child, &mut prefetches));
        while (1..=max_count).contains(&subtrees.len()) {
            prefetches.prefetch_values();
            let depth = subtrees[0].depth;
            let mut stale_nodes = std::mem::take(self.get_stale_subtrees(depth));
            stale_nodes.reserve(subtrees.len());
            for subtree in subtrees.drain(..) {
                let Some(node) = subtree.child.find_node(self.base.node_count) else {
                    buckets.push(subtree);
                    continue;
                };
                let Subtree { slot, keys: Range { start, end }, .. } = subtree;
                if depth < LOGGED_DEPTH && !self.is_revert {
                    self.tree.log_pair(node);
                }
                let link = &mut self.tree.nodes[node as usize];
                link.update_number = self.tree.update_number;
                let children = link.children;
                stale_nodes.push([2 * node, slot]);
                let middle = start + count_left_keys(&keys[start..end], depth, |leaf| self.source.compute_path(leaf));
                // Most nodes have one affected half. Its side is unpredictable, so no branch depends on it.
                let first_end = select_unpredictable(middle == start, end, middle);
                let mut half = (middle == start, start..first_end);
                loop {
                    let (is_right, keys) = half;
                    let (child, is_last) = (children[usize::from(is_right)], keys.end == end);
                    halves.push(Subtree { slot: 2 * node + u32::from(is_right), child, depth: depth + 1, keys });
                    self.locate_child(child, &mut prefetches);
                    if is_last {
                        break;
                    }
                    half = (true, middle..end);
                }
            }
            *self.get_stale_subtrees(depth) = stale_nodes;
            std::mem::swap(subtrees, &mut halves);
        }
        buckets
    }

    /// Adds what the update reads first of `child` to `prefetches`.
    #[inline(always)]
    fn locate_child(&self, child: Child, prefetches: &mut PrefetchList) {
        if let Some(node) = child.find_node(self.base.node_count) {
            prefetches.push_value(&self.tree.nodes[node as usize]);
            prefetches.push_value(&self.tree.pairs[node as usize]);
        } else if let Some(leaf) = child.find_first_leaf() {
            prefetches.push_value(&self.tree.leaves[leaf as usize]);
            self.source.locate_leaf(leaf, prefetches);
        }
    }

    #[inline]
    fn get_stale_subtrees(&mut self, depth: usize) -> &mut Vec<[Slot; 2]> {
        if self.stale_subtrees.len() <= depth - SHARD_DEPTH {
            self.stale_subtrees.resize_with(depth - SHARD_DEPTH + 1, Vec::new);
        }
        &mut self.stale_subtrees[depth - SHARD_DEPTH]
    }

    /// Hashes the leaves that `buckets` have after the change of `changed_keys`, and marks the subtrees above them as stale.
    fn rebuild_buckets(&mut self, changed_keys: &[LeafKey], mut buckets: Vec<Subtree>) {
        let mut keys = Vec::with_capacity(MAX_BUCKET_LENGTH * buckets.len());
        for bucket in &mut buckets {
            let start = keys.len();
            self.collect_bucket(bucket.child, &changed_keys[bucket.keys.clone()], &mut keys);
            bucket.keys = start..keys.len();
        }
        let hashes = self.source.hash_leaves(&keys);
        self.inner_pairs.clear();
        self.inner_pairs.reserve(keys.len() * 5 / 4);
        for Subtree { slot, child, depth, keys: range } in buckets {
            match &keys[range.clone()] {
                [key] if self.is_only_leaf(*key, child) => self.store_hash(slot, hashes[range.start]),
                keys => self.build_subtree(slot, depth, keys, &hashes[range]),
            }
        }
    }

    /// Returns `true` if the bucket `child` consists of `key`, and that is known without a cache miss for the leaf's link.
    #[inline]
    fn is_only_leaf(&self, key: LeafKey, child: Child) -> bool {
        self.max_bucket_length == 1 && child == Child::from_leaf(key.get_leaf())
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
        self.get_stale_subtrees(depth).push([left_slot, slot]);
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

    /// Hashes the stale subtrees from the deepest ones up to `top_depth`.
    fn hash_stale_subtrees(&mut self, top_depth: usize) {
        for depth in (top_depth..SHARD_DEPTH + self.stale_subtrees.len()).rev() {
            let mut subtrees = std::mem::take(self.get_stale_subtrees(depth));
            let inputs = subtrees.iter().map(|[slot, _]| {
                let index = (slot & !INNER_FLAG) as usize / 2;
                let is_node = slot & INNER_FLAG == 0;
                let pair = if is_node { &self.tree.pairs[index].0 } else { &self.inner_pairs[index] };
                pair.each_ref()
            });
            let hashes = hash_pairs(Domain::AccountNode, inputs);
            subtrees.drain(..).zip(hashes).for_each(|([_, slot], hash)| self.store_hash(slot, hash));
            // The next group reuses the allocation.
            *self.get_stale_subtrees(depth) = subtrees;
        }
    }
}
