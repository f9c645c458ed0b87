//! The hashes of one shard of the account tree, updated in place.
//!
//! A subtree with more than `max_bucket_length` leaves is a *node*: one cache line with the hashes of both halves, which
//! is also the input of its own hash. A smaller subtree is a *bucket*: a linked list of leaves in ascending order of path.
//! The hashes inside a bucket are not stored, so an update or a proof computes them again.

use std::collections::VecDeque;

use tilbury_types::Hash;

use super::capacity::drop_oldest;
use super::path::LeafKey;
use crate::state::paged_list::PagedList;

/// Longer buckets trade hashing for memory: see `journal/account-memory.md`.
pub(super) const MAX_BUCKET_LENGTH: usize = 3;
/// At each of these capacities of a shard, which are those of 4 and 50 million accounts, its buckets become longer by one leaf.
const BUCKET_GROWTH_CAPACITIES: [usize; MAX_BUCKET_LENGTH - 1] = if cfg!(test) { [15, 40] } else { [16_000, 200_000] };
/// The depth above which the undo log keeps replaced hashes. A proof for an earlier version recomputes deeper ones.
pub(super) const LOGGED_DEPTH: usize = 15;

/// A node index times two, plus the side. Node 0 is not a subtree: its slot 0 holds the top of the shard.
pub(super) type Slot = u32;

/// A node, or the rest of a bucket from one of its leaves on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Child(u32);

impl Child {
    const BUCKET_FLAG: u32 = 1 << 31;
    pub(super) const EMPTY: Self = Self(u32::MAX);

    pub(super) fn from_node(node: u32) -> Self {
        Self(node)
    }

    pub(super) fn from_leaf(leaf: u32) -> Self {
        Self(leaf | Self::BUCKET_FLAG)
    }

    /// Returns the index of this child if it is one of the first `node_count` nodes.
    #[inline]
    pub(super) fn find_node(self, node_count: u32) -> Option<u32> {
        (self.0 < node_count).then_some(self.0)
    }

    #[inline]
    pub(super) fn find_first_leaf(self) -> Option<u32> {
        (Self::BUCKET_FLAG..u32::MAX).contains(&self.0).then_some(self.0 & !Self::BUCKET_FLAG)
    }
}

#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
pub(super) struct HashPair(pub(super) [Hash; 2]);

#[derive(Clone, Copy, Debug)]
pub(super) struct NodeLink {
    pub(super) children: [Child; 2],
    /// The last update that changed the node's hashes.
    pub(super) update_number: u32,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct LeafLink {
    /// See [`LeafKey`].
    pub(super) path_bits: u32,
    pub(super) next: Child,
}

/// The content of a [`HashTree`] at one time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct TreeVersion {
    pub(super) leaf_count: u32,
    pub(super) node_count: u32,
    pub(super) update_number: u32,
    undo_count: u64,
}

/// It has no node until its first update.
#[derive(Clone, Debug, Default)]
pub(super) struct HashTree {
    pub(super) pairs: PagedList<HashPair>,
    pub(super) nodes: PagedList<NodeLink>,
    pub(super) leaves: PagedList<LeafLink>,
    /// The number of leaves that the shard expects.
    pub(super) capacity: usize,
    pub(super) update_number: u32,
    /// The hashes that updates replaced in nodes above [`LOGGED_DEPTH`].
    undo_log: VecDeque<(u32, [Hash; 2])>,
    /// Number of entries that were dropped from the front of `undo_log`.
    dropped_count: u64,
}

impl HashTree {
    pub(super) fn get_version(&self) -> TreeVersion {
        TreeVersion {
            leaf_count: self.leaves.len() as u32,
            node_count: self.nodes.len() as u32,
            update_number: self.update_number,
            undo_count: self.dropped_count + self.undo_log.len() as u64,
        }
    }

    pub(super) fn get_pair(&self, node: u32) -> [Hash; 2] {
        self.pairs[node as usize].0
    }

    #[inline]
    pub(super) fn get_child(&self, slot: Slot) -> Child {
        self.nodes[slot as usize / 2].children[slot as usize % 2]
    }

    #[inline]
    pub(super) fn set_child(&mut self, slot: Slot, child: Child) {
        self.nodes[slot as usize / 2].children[slot as usize % 2] = child;
    }

    #[inline]
    pub(super) fn get_leaf_key(&self, leaf: u32) -> LeafKey {
        LeafKey::new(self.leaves[leaf as usize].path_bits, leaf)
    }

    /// Appends a node with two empty halves, and returns its index.
    #[inline]
    pub(super) fn push_node(&mut self) -> u32 {
        self.pairs.push(HashPair([Hash::ZERO; 2]));
        self.nodes.push(NodeLink { children: [Child::EMPTY; 2], update_number: self.update_number });
        self.nodes.len() as u32 - 1
    }

    /// Appends to `keys` those of the first `leaf_count` leaves that are below `child`, in ascending order of path.
    #[inline]
    pub(super) fn collect_leaves(&self, mut child: Child, leaf_count: u32, keys: &mut Vec<LeafKey>) {
        if let Some(node) = child.find_node(self.nodes.len() as u32) {
            self.nodes[node as usize].children.iter().for_each(|half| self.collect_leaves(*half, leaf_count, keys));
        }
        while let Some(leaf) = child.find_first_leaf() {
            keys.extend((leaf < leaf_count).then(|| self.get_leaf_key(leaf)));
            child = self.leaves[leaf as usize].next;
        }
    }

    /// Adds the hashes of `node` to the undo log.
    #[inline]
    pub(super) fn log_pair(&mut self, node: u32) {
        self.undo_log.push_back((node, self.get_pair(node)));
    }

    /// Returns the hashes that the first update after `version` replaced in `node`.
    pub(super) fn find_logged_pair(&self, node: u32, version: TreeVersion) -> Option<[Hash; 2]> {
        let mut entries = self.undo_log.range((version.undo_count - self.dropped_count) as usize..);
        entries.find(|entry| entry.0 == node).map(|entry| entry.1)
    }

    pub(super) fn get_max_bucket_length(&self) -> usize {
        1 + BUCKET_GROWTH_CAPACITIES.partition_point(|capacity| *capacity <= self.capacity)
    }

    /// Drops the undo entries that only versions before `oldest` need.
    pub(super) fn release_before(&mut self, oldest: TreeVersion) {
        drop_oldest(&mut self.undo_log, oldest.undo_count - self.dropped_count);
        self.dropped_count = oldest.undo_count;
    }

    /// Drops the undo entries of the updates after `version`.
    pub(super) fn release_after(&mut self, version: TreeVersion) {
        self.undo_log.truncate((version.undo_count - self.dropped_count) as usize);
    }
}
