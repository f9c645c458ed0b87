//! Builds a [`HashTree`] bottom-up from leaves in ascending order of path.
//!
//! [`HashTree::update_leaves`] gives the same tree, but it splits each subtree by a binary search, whose branches the CPU
//! cannot predict. In sorted leaves, the common prefix of two neighbours is already the depth of the node that joins them.
//! So each depth is one list of independent nodes, and no branch depends on a path. See `journal/restart-time.md`.

use std::hint::select_unpredictable;

use tilbury_types::{Domain, Hash, hash_pairs};

use super::hash_tree::{Child, HashTree, LeafLink};
use super::path::{LeafKey, SHARD_DEPTH, find_join_depth, is_right_key};
use super::tree_update::LeafSource;

/// Mean number of leaves in a group, at most. A group's rows and hashes stay in the second-level cache.
const GROUP_LENGTH: usize = if cfg!(test) { 4 } else { 1024 };

/// The leaves are not in strictly ascending order of path.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct UnorderedLeaves;

/// Adjacent subtrees, as one list per field.
#[derive(Default)]
struct Subtrees {
    /// The key of each one's first leaf.
    keys: Vec<LeafKey>,
    hashes: Vec<Hash>,
    children: Vec<Child>,
}

/// A subtree that consists of the items `first..=last` of [`Subtrees`].
#[derive(Clone, Copy, Default)]
struct Join {
    first: u32,
    last: u32,
    /// The first item of each half. An empty half has the index after the last item.
    halves: [u32; 2],
}

/// The leaves of a *group* share their first `group_depth` path bits. Each group is hashed once it is complete.
pub(super) struct TreeBuilder {
    tree: HashTree,
    group_depth: usize,
    /// The leaves of the incomplete group.
    open_keys: Vec<LeafKey>,
    groups: Subtrees,
}

impl TreeBuilder {
    /// Starts a tree of about `leaf_count` leaves, which becomes its capacity.
    pub(super) fn new(leaf_count: usize) -> Self {
        let mut tree = HashTree::default();
        tree.capacity = leaf_count;
        tree.push_node();
        let group_depth = SHARD_DEPTH + leaf_count.div_ceil(GROUP_LENGTH).next_power_of_two().ilog2() as usize;
        Self { tree, group_depth, open_keys: Vec::new(), groups: Subtrees::default() }
    }

    /// Adds the leaf of `key`, whose index is the number of earlier leaves. `get_source` has at least those.
    #[inline]
    pub(super) fn push_leaf<S: LeafSource>(
        &mut self,
        key: LeafKey,
        get_source: impl FnOnce() -> S,
    ) -> Result<(), UnorderedLeaves> {
        if self.open_keys.last().is_some_and(|last| last.count_common_bits(key) < self.group_depth) {
            self.close_group(&get_source())?;
        }
        self.open_keys.push(key);
        Ok(())
    }

    #[inline(never)]
    fn close_group(&mut self, source: &impl LeafSource) -> Result<(), UnorderedLeaves> {
        let keys = std::mem::take(&mut self.open_keys);
        for key in &keys {
            self.tree.leaves.push(LeafLink { path_bits: key.get_path_bits(), next: Child::EMPTY });
        }
        let children = keys.iter().map(|key| Child::from_leaf(key.get_leaf())).collect();
        let mut leaves = Subtrees { hashes: source.hash_leaves(&keys), children, keys };
        let (hash, child) = self.join_subtrees(&mut leaves, None, self.group_depth, source)?;
        self.groups.keys.push(leaves.keys[0]);
        self.groups.hashes.push(hash);
        self.groups.children.push(child);
        self.open_keys = leaves.keys;
        self.open_keys.clear();
        Ok(())
    }

    /// Returns the tree and the hash of its shard.
    pub(super) fn finish_tree(mut self, source: &impl LeafSource) -> Result<(HashTree, Hash), UnorderedLeaves> {
        if self.open_keys.is_empty() {
            return Ok((HashTree::default(), Hash::ZERO));
        }
        self.close_group(source)?;
        let mut groups = std::mem::take(&mut self.groups);
        let (hash, child) = self.join_subtrees(&mut groups, Some(self.group_depth), SHARD_DEPTH, source)?;
        self.tree.pairs[0].0[0] = hash;
        self.tree.set_child(0, child);
        Ok((self.tree, hash))
    }

    /// Returns the hash and the child of the subtree at `top_depth` that consists of `items`, which end with the tree's
    /// last leaf. They are subtrees at `item_depth`, or else single leaves.
    fn join_subtrees(
        &mut self,
        items: &mut Subtrees,
        item_depth: Option<usize>,
        top_depth: usize,
        source: &impl LeafSource,
    ) -> Result<(Hash, Child), UnorderedLeaves> {
        let item_count = items.keys.len() as u32;
        let gaps = Gaps::new(&items.keys, top_depth, source)?;
        // The item after the last one is the empty half, and its key ends the leaves.
        items.keys.push(LeafKey::new(0, self.tree.leaves.len() as u32));
        items.hashes.push(Hash::ZERO);
        items.children.push(Child::EMPTY);

        // For the first and the last item of each subtree so far, the other of the two.
        let mut other_ends = Vec::from_iter(0..item_count);
        // The subtrees of several leaves at the depth below the current one. A single leaf moves up without a node.
        let mut lower_joins = Vec::new();
        if item_depth.is_some() {
            let indices = (0..item_count).filter(|index| items.count_leaves(*index, *index) > 1);
            lower_joins.extend(indices.map(|index| Join { first: index, last: index, ..Join::default() }));
        }
        let mut joins = Vec::new();
        for depth in (top_depth..item_depth.unwrap_or(gaps.get_end_depth())).rev() {
            joins.clear();
            for right in gaps.list_at_depth(depth) {
                let (first, last) = (other_ends[*right as usize - 1], other_ends[*right as usize]);
                joins.push(Join { first, last, halves: [first, *right] });
                (other_ends[first as usize], other_ends[last as usize]) = (last, first);
                self.link_leaves(items.keys[*right as usize].get_leaf(), items.count_leaves(first, last));
            }
            // A lower subtree without a neighbour at this depth gets an empty sibling.
            retain_unpredictably(&mut lower_joins, |join| gaps.get_parent_depth(join) < depth);
            joins.extend(lower_joins.iter().map(|join| {
                let is_right = is_right_key(items.keys[join.first as usize], depth, |leaf| source.compute_path(leaf));
                let halves = select_unpredictable(is_right, [item_count, join.first], [join.first, item_count]);
                Join { halves, ..*join }
            }));
            self.hash_joins(items, &joins, &mut lower_joins);
            std::mem::swap(&mut joins, &mut lower_joins);
        }
        Ok((items.hashes[0], items.children[0]))
    }

    /// Links `leaf` to the previous one if the subtree of `leaf_count` leaves that joins them is a bucket.
    #[inline]
    fn link_leaves(&mut self, leaf: u32, leaf_count: u32) {
        let is_bucket = leaf_count as usize <= self.tree.get_max_bucket_length();
        self.tree.leaves[leaf as usize - 1].next =
            select_unpredictable(is_bucket, Child::from_leaf(leaf), Child::EMPTY);
    }

    /// Stores the nodes among `joins`, and puts the hash and the child of each join into its first item.
    fn hash_joins(&mut self, items: &mut Subtrees, joins: &[Join], buffer: &mut Vec<Join>) {
        let get_pair = |join: &Join| join.halves.map(|half| items.hashes[half as usize]);
        let inputs = joins.iter().map(|join| join.halves.map(|half| &items.hashes[half as usize]));
        let hashes = hash_pairs(Domain::AccountNode, inputs);

        let max_bucket_length = self.tree.get_max_bucket_length() as u32;
        joins.clone_into(buffer);
        retain_unpredictably(buffer, |join| items.count_leaves(join.first, join.last) > max_bucket_length);
        // A bucket's child is its first leaf, which its first item has already.
        for join in buffer {
            let node = self.tree.push_node();
            self.tree.pairs[node as usize].0 = get_pair(join);
            self.tree.nodes[node as usize].children = join.halves.map(|half| items.children[half as usize]);
            items.children[join.first as usize] = Child::from_node(node);
        }
        for (join, hash) in joins.iter().zip(hashes) {
            items.hashes[join.first as usize] = hash;
        }
    }
}

impl Subtrees {
    #[inline]
    fn count_leaves(&self, first: u32, last: u32) -> u32 {
        self.keys[last as usize + 1].get_leaf() - self.keys[first as usize].get_leaf()
    }
}

/// As [`Vec::retain`], without a branch on `is_retained`.
#[inline]
fn retain_unpredictably(joins: &mut Vec<Join>, is_retained: impl Fn(&Join) -> bool) {
    let mut length = 0;
    for index in 0..joins.len() {
        let join = joins[index];
        joins[length] = join;
        length += usize::from(is_retained(&join));
    }
    joins.truncate(length);
}

/// The depths at which adjacent items join. Gap `i` is the one before item `i`.
struct Gaps {
    /// By gap. The two outer gaps have the depth above the top.
    depths: Vec<u8>,
    /// The inner gaps in ascending order of depth.
    sorted_gaps: Vec<u32>,
    /// By depth, the index of its first gap in `sorted_gaps`.
    start_indices: Vec<usize>,
}

impl Gaps {
    fn new(keys: &[LeafKey], top_depth: usize, source: &impl LeafSource) -> Result<Self, UnorderedLeaves> {
        let mut depths = vec![top_depth as u8 - 1; keys.len() + 1];
        for (depth, [left, right]) in depths[1..].iter_mut().zip(keys.array_windows()) {
            *depth = find_join_depth(*left, *right, |leaf| source.compute_path(leaf)).ok_or(UnorderedLeaves)?;
        }
        // A counting sort. Each depth's index starts at the end of its gaps, and moves to their start.
        let inner_depths = &depths[1..keys.len()];
        let mut start_indices = vec![0; inner_depths.iter().max().map_or(0, |depth| usize::from(*depth) + 1) + 1];
        inner_depths.iter().for_each(|depth| start_indices[usize::from(*depth)] += 1);
        for depth in 1..start_indices.len() {
            start_indices[depth] += start_indices[depth - 1];
        }
        let mut sorted_gaps = vec![0; inner_depths.len()];
        for (index, depth) in inner_depths.iter().enumerate().rev() {
            start_indices[usize::from(*depth)] -= 1;
            sorted_gaps[start_indices[usize::from(*depth)]] = index as u32 + 1;
        }
        Ok(Self { depths, sorted_gaps, start_indices })
    }

    /// Returns the depth below the deepest gap.
    fn get_end_depth(&self) -> usize {
        self.start_indices.len() - 1
    }

    fn list_at_depth(&self, depth: usize) -> &[u32] {
        self.start_indices.get(depth..depth + 2).map_or(&[], |indices| &self.sorted_gaps[indices[0]..indices[1]])
    }

    /// Returns the depth at which `join` meets a neighbour.
    #[inline]
    fn get_parent_depth(&self, join: &Join) -> usize {
        self.depths[join.first as usize].max(self.depths[join.last as usize + 1]).into()
    }
}
