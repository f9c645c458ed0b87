//! The hashes of one shard of the account tree, updated in place.
//!
//! Only nodes with two non-empty halves are stored. Each is one cache line with the hashes of both halves, which is also
//! the input of its own hash. Inserting leaf `i` creates node `i`, and node 0 only holds the shard's hash. An update
//! hashes the changed nodes of one depth together, from the deepest upwards.

use std::collections::VecDeque;

use tilbury_types::state::is_right_branch;
use tilbury_types::{Domain, Hash, hash_fixed_messages};

use super::drop_oldest;
use super::path::SHARD_DEPTH;
use crate::parallel::warm_cache;

/// Marks a child that is a leaf index and not a node index.
pub(super) const LEAF_FLAG: u32 = 1 << 31;
/// The depth above which the undo log keeps replaced hashes. A proof for an earlier version recomputes deeper ones.
pub(super) const LOGGED_DEPTH: u8 = 16;

/// A node index times two, plus the side. Slot 0 holds the top of the shard.
pub(super) type Slot = u32;

#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
struct HashPair([Hash; 2]);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct NodeLink {
    parent_slot: Slot,
    /// The last update that changed the node's hashes.
    pub(super) update_number: u32,
    pub(super) depth: u8,
    /// The depth of the slot's subtree. The ancestors from there to the node have an empty half.
    top_depth: u8,
    /// The eight path bits before `depth`.
    upper_bits: u8,
    /// Whether the leaves that are older than the node are in its right half.
    pub(super) is_older_right: bool,
}

/// The content of a [`HashTree`] at one time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct TreeVersion {
    pub(super) leaf_count: u32,
    pub(super) update_number: u32,
    undo_count: u64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct HashTree {
    pairs: Vec<HashPair>,
    pub(super) links: Vec<NodeLink>,
    pub(super) children: Vec<[u32; 2]>,
    leaf_slots: Vec<Slot>,
    update_number: u32,
    /// The hashes that updates replaced in nodes above [`LOGGED_DEPTH`].
    undo_log: VecDeque<(u32, [Hash; 2])>,
    /// Number of entries that were dropped from the front of `undo_log`.
    dropped_count: u64,
}

/// Changes to a tree, whose hashes are stale until [`TreeUpdate::finish_update`].
pub(super) struct TreeUpdate<'a, P> {
    tree: &'a mut HashTree,
    /// Returns the path of a leaf.
    get_path: P,
    /// The nodes below this index have an earlier version.
    logged_node_count: u32,
    /// The changed nodes of each depth.
    queues: Vec<Vec<u32>>,
}

impl HashTree {
    pub(super) fn get_version(&self) -> TreeVersion {
        let undo_count = self.dropped_count + self.undo_log.len() as u64;
        TreeVersion { leaf_count: self.links.len() as u32, update_number: self.update_number, undo_count }
    }

    pub(super) fn get_pair(&self, node: u32) -> [Hash; 2] {
        self.pairs[node as usize].0
    }

    /// Returns the hashes that the first update after `version` replaced in `node`.
    pub(super) fn find_logged_pair(&self, node: u32, version: TreeVersion) -> Option<[Hash; 2]> {
        let mut entries = self.undo_log.range((version.undo_count - self.dropped_count) as usize..);
        entries.find(|entry| entry.0 == node).map(|entry| entry.1)
    }

    /// Makes room for `capacity` leaves in all.
    pub(super) fn set_capacity(&mut self, capacity: usize) {
        let added_count = capacity - self.links.len();
        self.pairs.reserve_exact(added_count);
        self.links.reserve_exact(added_count);
        self.children.reserve_exact(added_count);
        self.leaf_slots.reserve_exact(added_count);
    }

    /// Drops the undo entries that only versions before `oldest` need.
    pub(super) fn release_before(&mut self, oldest: TreeVersion) {
        drop_oldest(&mut self.undo_log, oldest.undo_count - self.dropped_count);
        self.dropped_count = oldest.undo_count;
    }

    /// Starts an update that creates a new version.
    pub(super) fn start_update<P: Fn(u32) -> Hash>(&mut self, get_path: P) -> TreeUpdate<'_, P> {
        self.update_number += 1;
        TreeUpdate { logged_node_count: self.links.len() as u32, tree: self, get_path, queues: Vec::new() }
    }

    /// Starts an update that restores `version`. The caller sets the hashes of the leaves that have changed since.
    pub(super) fn start_revert<P: Fn(u32) -> Hash>(&mut self, version: TreeVersion, get_path: P) -> TreeUpdate<'_, P> {
        self.undo_log.truncate((version.undo_count - self.dropped_count) as usize);
        let mut update = TreeUpdate { logged_node_count: 0, ..self.start_update(get_path) };
        while update.tree.links.len() > version.leaf_count as usize {
            update.remove_last_leaf();
        }
        update.queues.iter_mut().for_each(|queue| queue.retain(|node| *node < version.leaf_count));
        update
    }

    fn get_child(&self, slot: Slot) -> u32 {
        self.children[slot as usize / 2][slot as usize % 2]
    }

    /// Follows `path` from `slot` to the first slot whose child is a leaf, or a node at `end_depth` or deeper.
    fn find_slot(&self, mut slot: Slot, path: &Hash, end_depth: usize) -> Slot {
        loop {
            let child = self.get_child(slot);
            if child & LEAF_FLAG != 0 || usize::from(self.links[child as usize].depth) >= end_depth {
                return slot;
            }
            slot = 2 * child + u32::from(is_right_branch(path, self.links[child as usize].depth.into()));
        }
    }

    /// Returns the inputs of the ancestor of `node` at `depth`, one of whose halves is empty and the other has `hash`.
    #[inline]
    pub(super) fn build_unary_pair(
        &self,
        node: u32,
        depth: u8,
        hash: Hash,
        get_path: impl Fn(u32) -> Hash,
    ) -> [Hash; 2] {
        let link = &self.links[node as usize];
        let is_right = match link.upper_bits.checked_shr((link.depth - 1 - depth).into()) {
            Some(bits) => bits & 1 == 1,
            // Leaf `node` stays below the node that its insertion created.
            None => is_right_branch(&get_path(node), depth.into()),
        };
        if is_right { [Hash::ZERO, hash] } else { [hash, Hash::ZERO] }
    }
}

/// Returns the first depth at which two paths differ, or `None` if they are equal.
pub(super) fn find_split_depth(first: &Hash, second: &Hash) -> Option<usize> {
    let index = first.0.iter().zip(&second.0).position(|(first, second)| first != second)?;
    Some(8 * index + (first.0[index] ^ second.0[index]).leading_zeros() as usize)
}

impl<P: Fn(u32) -> Hash> TreeUpdate<'_, P> {
    /// Marks `node` as changed. This precedes every change of its hashes.
    #[inline]
    fn queue_node(&mut self, node: u32) {
        let link = &mut self.tree.links[node as usize];
        if std::mem::replace(&mut link.update_number, self.tree.update_number) != self.tree.update_number && node != 0 {
            if link.depth < LOGGED_DEPTH && node < self.logged_node_count {
                self.tree.undo_log.push_back((node, self.tree.pairs[node as usize].0));
            }
            let level = usize::from(link.depth) - SHARD_DEPTH;
            if level >= self.queues.len() {
                self.queues.resize_with(level + 1, Vec::new);
            }
            self.queues[level].push(node);
        }
    }

    #[inline]
    fn store_hash(&mut self, slot: Slot, hash: Hash) {
        self.queue_node(slot / 2);
        self.tree.pairs[slot as usize / 2].0[slot as usize % 2] = hash;
    }

    /// Stores `child` in `slot`. `leaf_hash` is its hash if it is a leaf; a node is hashed again.
    fn attach_child(&mut self, slot: Slot, child: u32, leaf_hash: Hash) {
        self.tree.children[slot as usize / 2][slot as usize % 2] = child;
        if child & LEAF_FLAG != 0 {
            self.tree.leaf_slots[(child & !LEAF_FLAG) as usize] = slot;
            return self.store_hash(slot, leaf_hash);
        }
        let top_depth = self.tree.links[slot as usize / 2].depth + 1;
        let link = &mut self.tree.links[child as usize];
        (link.parent_slot, link.top_depth) = (slot, top_depth);
        self.queue_node(child);
    }

    /// Appends a leaf for each of `paths`, which no other leaf has. The caller then sets their hashes.
    pub(super) fn insert_leaves(&mut self, paths: &[Hash]) {
        // An insertion waits for about ten cache misses in turn. Reading a list in order takes less for many insertions.
        if paths.len() > self.tree.links.len() / 1024 {
            warm_cache(self.tree.links.iter().step_by(5).map(|link| link.depth.into()));
            warm_cache(self.tree.children.iter().step_by(8).map(|children| children[0].into()));
        }
        paths.iter().for_each(|path| self.insert_leaf(path));
    }

    fn insert_leaf(&mut self, path: &Hash) {
        let (node, tree) = (self.tree.links.len() as u32, &mut *self.tree);
        tree.pairs.push(HashPair([Hash::ZERO; 2]));
        tree.children.push([LEAF_FLAG; 2]);
        tree.leaf_slots.push(0);
        if node == 0 {
            return tree.links.push(NodeLink { depth: SHARD_DEPTH as u8 - 1, ..NodeLink::default() });
        }
        let nearest_path = (self.get_path)(tree.get_child(tree.find_slot(0, path, 256)) & !LEAF_FLAG);
        let depth = find_split_depth(path, &nearest_path).expect("distinct addresses have distinct paths");
        let (slot, is_right) = (tree.find_slot(0, path, depth), is_right_branch(path, depth));
        let upper_bits = (u16::from_be_bytes([path.0[depth / 8 - 1], path.0[depth / 8]]) >> (8 - depth % 8)) as u8;
        tree.links.push(NodeLink { depth: depth as u8, upper_bits, is_older_right: !is_right, ..NodeLink::default() });
        let (older_child, older_hash) = (tree.get_child(slot), tree.get_pair(slot / 2)[slot as usize % 2]);
        self.attach_child(slot, node, Hash::ZERO);
        self.attach_child(2 * node + u32::from(is_right), node | LEAF_FLAG, Hash::ZERO);
        self.attach_child(2 * node + u32::from(!is_right), older_child, older_hash);
    }

    fn remove_last_leaf(&mut self) {
        let tree = &mut *self.tree;
        let (Some(pair), Some(link), Some(children), Some(_)) =
            (tree.pairs.pop(), tree.links.pop(), tree.children.pop(), tree.leaf_slots.pop())
        else {
            unreachable!("the tree has a leaf")
        };
        if !tree.links.is_empty() {
            let side = usize::from(link.is_older_right);
            self.attach_child(link.parent_slot, children[side], pair.0[side]);
        }
    }

    /// Stores each of `hashes` in the slot with the same index.
    fn store_hashes(&mut self, slots: &[Slot], hashes: &[Hash]) {
        let tree = &*self.tree;
        let load_node = |node: usize| u64::from(tree.pairs[node].0[0].0[0]) + u64::from(tree.links[node].update_number);
        warm_cache(slots.iter().map(|slot| load_node(*slot as usize / 2)));
        slots.iter().zip(hashes).for_each(|(slot, hash)| self.store_hash(*slot, *hash));
    }

    /// Sets the hashes of `leaves` to `leaf_hashes`, refreshes every stale hash, and returns the hash of the shard.
    pub(super) fn finish_update(mut self, leaves: &[u32], leaf_hashes: &[Hash]) -> Hash {
        let mut slots: Vec<Slot> = leaves.iter().map(|leaf| self.tree.leaf_slots[*leaf as usize]).collect();
        self.store_hashes(&slots, leaf_hashes);
        // The nodes whose ancestor at the current depth has an empty half, with that ancestor's inputs.
        let mut unary_jobs: Vec<(u32, [Hash; 2])> = Vec::new();
        while let Some(nodes) = self.queues.pop() {
            let (tree, depth) = (&*self.tree, (self.queues.len() + SHARD_DEPTH) as u8);
            let jobs = std::mem::take(&mut unary_jobs);
            let iterate_jobs = || {
                nodes
                    .iter()
                    .map(|node| (*node, &tree.pairs[*node as usize].0))
                    .chain(jobs.iter().map(|job| (job.0, &job.1)))
            };
            let inputs = iterate_jobs().map(|(_, pair)| Hash::join_pair(pair));
            let mut hashes = hash_fixed_messages::<65>(Domain::AccountNode, inputs);
            slots.clear();
            for (index, (node, _)) in iterate_jobs().enumerate() {
                let link = &tree.links[node as usize];
                if link.top_depth == depth {
                    hashes[slots.len()] = hashes[index];
                    slots.push(link.parent_slot);
                } else {
                    unary_jobs.push((node, tree.build_unary_pair(node, depth - 1, hashes[index], &self.get_path)));
                }
            }
            self.store_hashes(&slots, &hashes);
        }
        self.tree.pairs.first().map_or(Hash::ZERO, |pair| pair.0[0])
    }
}
