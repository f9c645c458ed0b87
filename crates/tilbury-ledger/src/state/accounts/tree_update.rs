//! Changes to a [`HashTree`]. Changing leaves, inserting them and reverting are one algorithm:
//!
//! 1. Follow the paths of the affected leaves down to their buckets, one depth at a time, so that cache misses overlap.
//! 2. Hash all leaves of those buckets together, and rebuild each bucket. One that is too long becomes a node.
//! 3. Hash the subtrees of one depth together, from the deepest upwards.

use std::hint::select_unpredictable;
use std::ops::Range;

use tilbury_types::{Domain, Hash, hash_fixed_messages};

use super::hash_tree::{Child, HashTree, LOGGED_DEPTH, LeafLink, MAX_BUCKET_LENGTH, Slot, TreeVersion};
use super::is_dense;
use super::path::{LeafKey, SHARD_DEPTH, sort_keys};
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

/// The bucket in `slot`, with a range of a list of keys.
struct Bucket {
    slot: Slot,
    depth: usize,
    keys: Range<usize>,
}

struct TreeUpdate<'a, S> {
    tree: &'a mut HashTree,
    source: &'a S,
    /// The version whose nodes and leaves stay. An update inserts the later leaves, and a revert removes them.
    base: TreeVersion,
    is_revert: bool,
    /// Whether the whole tree was loaded into the CPU cache.
    is_cached: bool,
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
        Self {
            tree,
            source,
            base,
            is_revert,
            is_cached: false,
            max_bucket_length,
            inner_pairs: Vec::new(),
            stale_subtrees: Vec::new(),
        }
    }

    fn apply_changes(mut self, changed_keys: &[LeafKey]) -> Hash {
        self.is_cached = is_dense(changed_keys.len(), self.tree.leaves.len());
        if self.is_cached {
            self.tree.pairs.warm_items(|pair| pair.0[0].0[0].into());
            self.tree.nodes.warm_items(|link| link.update_number.into());
            self.tree.leaves.warm_items(|link| link.path_bits.into());
        }
        let mut buckets = self.find_buckets(changed_keys);
        let mut keys = Vec::with_capacity(MAX_BUCKET_LENGTH * buckets.len() + changed_keys.len());
        for bucket in &mut buckets {
            let start = keys.len();
            self.collect_bucket(self.tree.get_child(bucket.slot), &changed_keys[bucket.keys.clone()], &mut keys);
            bucket.keys = start..keys.len();
        }
        let hashes = self.source.hash_leaves(&keys);
        self.inner_pairs.reserve(keys.len() * 5 / 4);
        for Bucket { slot, depth, keys: range } in buckets {
            self.build_subtree(slot, depth, &keys[range.clone()], &hashes[range]);
        }
        self.hash_stale_subtrees();
        self.tree.pairs.get(0).map_or(Hash::ZERO, |pair| pair.0[0])
    }

    /// Marks the nodes above `keys` as stale, and returns the buckets below them.
    fn find_buckets(&mut self, keys: &[LeafKey]) -> Vec<Bucket> {
        let (common_slot, mut depth) = self.follow_common_path(keys);
        // By key: the slot that it has reached, and that slot's depth.
        let (mut positions, mut key_indices) =
            (vec![(common_slot, depth as u32); keys.len()], Vec::from_iter(0..keys.len()));
        while !key_indices.is_empty() {
            let (mut stale_nodes, mut stale_count) = (vec![[0; 2]; key_indices.len()], 0);
            let (mut remaining_count, mut previous_slot) = (0, Slot::MAX);
            // The shape of the tree is unpredictable, so no branch depends on it.
            for index in 0..key_indices.len() {
                let key_index = key_indices[index];
                let position @ (slot, _) = positions[key_index];
                let (is_node, left_slot) = self.tree.get_child(slot).locate_halves(self.base.node_count);
                let side = u32::from(keys[key_index].is_right_branch(depth, |leaf| self.source.compute_path(leaf)));
                positions[key_index] = select_unpredictable(is_node, (left_slot | side, depth as u32 + 1), position);
                (stale_nodes[stale_count], key_indices[remaining_count]) = ([left_slot, slot], key_index);
                stale_count += usize::from(is_node & (slot != previous_slot));
                remaining_count += usize::from(is_node);
                previous_slot = slot;
            }
            key_indices.truncate(remaining_count);
            stale_nodes.truncate(stale_count);
            self.mark_stale_nodes(stale_nodes, depth);
            depth += 1;
        }
        let (mut buckets, mut start) = (Vec::with_capacity(keys.len()), 0);
        for group in positions.chunk_by(|first, second| first.0 == second.0) {
            buckets.push(Bucket { slot: group[0].0, depth: group[0].1 as usize, keys: start..start + group.len() });
            start += group.len();
        }
        let first_leaves = buckets.iter().filter_map(|bucket| self.tree.get_child(bucket.slot).find_first_leaf());
        warm_cache(first_leaves.map(|leaf| self.tree.leaves[leaf as usize].path_bits.into()));
        buckets
    }

    /// Marks the nodes that have all `keys` in one half, as most above a group of a load do. Returns the slot below them, with its depth.
    fn follow_common_path(&mut self, keys: &[LeafKey]) -> (Slot, usize) {
        let (mut slot, mut depth) = (0, SHARD_DEPTH);
        while let [first, .., last] = keys
            && let Some(node) = self.tree.get_child(slot).find_node(self.base.node_count)
            && let [side, last_side] =
                [first, last].map(|key| key.is_right_branch(depth, |it| self.source.compute_path(it)))
            && side == last_side
        {
            self.mark_stale_nodes(vec![[2 * node, slot]], depth);
            (slot, depth) = (2 * node + u32::from(side), depth + 1);
        }
        (slot, depth)
    }

    fn mark_stale_nodes(&mut self, stale_nodes: Vec<[Slot; 2]>, depth: usize) {
        let nodes = stale_nodes.iter().map(|[left_slot, _]| *left_slot as usize / 2);
        if !self.is_cached {
            // A shorter loop overlaps more cache misses, so the addresses are computed first.
            let addresses = Vec::from_iter(nodes.clone().map(|node| (&self.tree.pairs[node], &self.tree.nodes[node])));
            warm_cache(addresses.iter().map(|(pair, link)| u64::from(pair.0[0].0[0]) + u64::from(link.update_number)));
        }
        nodes.clone().for_each(|node| self.tree.nodes[node].update_number = self.tree.update_number);
        if depth < LOGGED_DEPTH && !self.is_revert {
            nodes.for_each(|node| self.tree.log_pair(node as u32));
        }
        self.stale_subtrees.push(stale_nodes);
    }

    /// Appends to `keys` the leaves that the bucket `child` has after the change of `changed_keys`.
    #[inline]
    fn collect_bucket(&self, child: Child, changed_keys: &[LeafKey], keys: &mut Vec<LeafKey>) {
        let (start, leaf_count) = (keys.len(), self.base.leaf_count);
        self.tree.collect_leaves(child, leaf_count, keys);
        let is_new = |key: &LeafKey| key.get_leaf() >= leaf_count;
        if !self.is_revert && changed_keys.iter().any(is_new) {
            keys.extend(changed_keys.iter().copied().filter(is_new));
            sort_keys(&mut keys[start..], |leaf| self.source.compute_path(leaf));
        }
    }

    /// Makes `keys`, whose leaves have `hashes`, the content of `slot`.
    #[inline]
    fn build_subtree(&mut self, mut slot: Slot, mut depth: usize, keys: &[LeafKey], hashes: &[Hash]) {
        if keys.is_empty() {
            self.tree.set_child(slot, Child::EMPTY);
            self.store_hash(slot, Hash::ZERO);
        }
        let source = self.source;
        for (index, (key, hash)) in keys.iter().zip(hashes).enumerate() {
            // Returns the first depth at which the subtree of `key` lacks the key that is `distance` after it.
            let find_end_depth = |distance: usize| {
                keys.get(index + distance)
                    .map_or(0, |later| key.find_split_depth(*later, |it| source.compute_path(it)) + 1)
            };
            let (bucket_depth, leaf_depth) = (find_end_depth(self.max_bucket_length), find_end_depth(1));
            let get_side = |depth| u32::from(key.is_right_branch(depth, |leaf| source.compute_path(leaf)));
            // These loops create the subtrees whose first leaf is `key`.
            while depth < bucket_depth {
                let node = self.tree.push_node();
                self.tree.set_child(slot, Child::from_node(node));
                self.push_stale_subtree(depth, [2 * node, slot]);
                (slot, depth) = (2 * node + get_side(depth), depth + 1);
            }
            if slot & INNER_FLAG == 0 {
                self.tree.set_child(slot, Child::from_leaf(key.get_leaf()));
            }
            while depth < leaf_depth {
                let left_slot = INNER_FLAG | (2 * self.inner_pairs.len() as u32);
                self.inner_pairs.push([Hash::ZERO; 2]);
                self.push_stale_subtree(depth, [left_slot, slot]);
                (slot, depth) = (left_slot + get_side(depth), depth + 1);
            }
            self.store_hash(slot, *hash);
            let mut next = Child::EMPTY;
            if let Some(next_key) = keys.get(index + 1) {
                let common_subtree = self.stale_subtrees[leaf_depth - 1 - SHARD_DEPTH].last();
                (slot, depth) = (common_subtree.expect("two keys have a common subtree")[0] + 1, leaf_depth);
                next = select_unpredictable(slot & INNER_FLAG == 0, next, Child::from_leaf(next_key.get_leaf()));
            }
            self.tree.leaves[key.get_leaf() as usize] = LeafLink { path_bits: key.get_path_bits(), next };
        }
    }

    #[inline]
    fn push_stale_subtree(&mut self, depth: usize, slots: [Slot; 2]) {
        match self.stale_subtrees.get_mut(depth - SHARD_DEPTH) {
            Some(subtrees) => subtrees.push(slots),
            None => self.stale_subtrees.push(vec![slots]),
        }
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
                Hash::join_pair(if is_node { &self.tree.pairs[index].0 } else { &self.inner_pairs[index] })
            });
            let hashes = hash_fixed_messages::<65>(Domain::AccountNode, inputs);
            subtrees.iter().zip(hashes).for_each(|([_, slot], hash)| self.store_hash(*slot, hash));
        }
    }
}
