//! Branches: four binary levels in one allocation.
//!
//! Positions number the binary nodes of a branch as in a heap: 1 is the top, the halves of `p` are `2p` and `2p + 1`,
//! and child `i` is at `CHILD_COUNT + i`.

use std::sync::Arc;

use tilbury_types::Hash;
use tilbury_types::state::hash_account_node;

use super::bucket::{self, MAX_BUCKET_LENGTH};
use super::{Leaf, Located, Node, UpdatedNode};
use crate::parallel::map_tasks;

/// Number of binary levels in a branch.
pub(super) const BRANCH_DEPTH: usize = 4;
const CHILD_COUNT: usize = 1 << BRANCH_DEPTH;

#[derive(Debug)]
pub(super) struct Branch<L> {
    children: [Node<L>; CHILD_COUNT],
    /// The hash at each position.
    hashes: [Hash; 2 * CHILD_COUNT],
}

impl<L> Branch<L> {
    pub(super) const EMPTY: Self =
        Self { children: [const { Node::Empty }; CHILD_COUNT], hashes: [Hash::ZERO; 2 * CHILD_COUNT] };

    pub(super) fn get_children(&self) -> &[Node<L>] {
        &self.children
    }

    pub(super) fn get_child(&self, index: usize) -> &Node<L> {
        &self.children[index]
    }
}

impl<L: Leaf> Branch<L> {
    /// Returns a copy of this branch at `depth` with `changes` applied, or a bucket if removals have left it short.
    pub(super) fn update(&self, depth: usize, changes: &[Located<L>]) -> UpdatedNode<L> {
        let mut copy = Arc::new(Self { children: Self::EMPTY.children, hashes: self.hashes });
        let branch = Arc::get_mut(&mut copy).expect("a new branch is not shared");
        let (mut changed_mask, mut inserted_count) = (0u32, 0);
        let mut store_child = |(index, updated): (usize, UpdatedNode<L>)| {
            branch.children[index] = updated.node;
            branch.hashes[CHILD_COUNT + index] = updated.hash;
            changed_mask |= 1 << (CHILD_COUNT + index);
            inserted_count += updated.inserted_count;
        };
        let update_child =
            |(index, group): (usize, &[Located<L>])| (index, self.children[index].update(depth + BRANCH_DEPTH, group));
        if depth == 0 {
            map_tasks(group_by_child(changes, depth), changes.len(), update_child)
                .into_iter()
                .for_each(&mut store_child);
        } else {
            group_by_child(changes, depth).map(update_child).for_each(&mut store_child);
        }
        for index in (0..CHILD_COUNT).filter(|index| changed_mask >> (CHILD_COUNT + index) & 1 == 0) {
            branch.children[index] = self.children[index].clone();
        }
        if inserted_count < 0 && branch.is_short() {
            let entries = branch.children.iter().flat_map(Node::get_entries);
            let leaves = Vec::from_iter(entries.map(|entry| entry.located.clone()));
            return UpdatedNode { inserted_count, ..bucket::build_subtree(&leaves, depth, 0) };
        }
        let hash = branch.update_hashes(changed_mask);
        UpdatedNode { node: Node::Branch(copy), hash, inserted_count }
    }

    /// Returns whether the leaves would fill at most half of a bucket. So every branch has at least two.
    fn is_short(&self) -> bool {
        !self.children.iter().any(|child| matches!(child, Node::Branch(_)))
            && self.children.iter().map(|child| child.get_entries().len()).sum::<usize>() <= MAX_BUCKET_LENGTH / 2
    }

    /// Refreshes the hashes above the positions in `changed_mask`, and returns the top hash.
    fn update_hashes(&mut self, mut changed_mask: u32) -> Hash {
        let leaf_counts = self.count_leaves();
        for position in (1..CHILD_COUNT).rev() {
            let (left, right) = (2 * position, 2 * position + 1);
            if changed_mask >> left & 0b11 != 0 {
                changed_mask |= 1 << position;
                self.hashes[position] = match (leaf_counts[left], leaf_counts[right]) {
                    (0 | 1, 0) => self.hashes[left],
                    (0, 1) => self.hashes[right],
                    _ => hash_account_node(&self.hashes[left], &self.hashes[right]),
                };
            }
        }
        self.hashes[1]
    }

    /// Returns the number of leaves at each position. Counts above one are lower bounds.
    fn count_leaves(&self) -> [usize; 2 * CHILD_COUNT] {
        let mut leaf_counts = [0; 2 * CHILD_COUNT];
        for (count, child) in leaf_counts[CHILD_COUNT..].iter_mut().zip(&self.children) {
            *count = child.count_up_to_two();
        }
        for position in (1..CHILD_COUNT).rev() {
            leaf_counts[position] = leaf_counts[2 * position] + leaf_counts[2 * position + 1];
        }
        leaf_counts
    }

    /// Follows a path from the depth `siblings.len()`, appending each sibling. Returns the child that it reaches or,
    /// if it first reaches a subtree with at most one leaf, the child that holds that subtree's content.
    pub(super) fn follow_path(&self, siblings: &mut Vec<Hash>, is_right_branch: impl Fn(usize) -> bool) -> &Node<L> {
        let leaf_counts = self.count_leaves();
        let mut position = 1;
        while position < CHILD_COUNT {
            if leaf_counts[position] > 1 {
                position = 2 * position + usize::from(is_right_branch(siblings.len()));
                siblings.push(self.hashes[position ^ 1]);
            } else {
                position = 2 * position + leaf_counts[2 * position + 1];
            }
        }
        &self.children[position - CHILD_COUNT]
    }
}

/// Splits the sorted `changes` into runs with the same child index at `depth`.
fn group_by_child<L: Leaf>(mut changes: &[Located<L>], depth: usize) -> impl Iterator<Item = (usize, &[Located<L>])> {
    std::iter::from_fn(move || {
        let index = changes.first()?.get_child_index(depth);
        let group;
        (group, changes) = changes.split_at(changes.partition_point(|change| change.get_child_index(depth) == index));
        Some((index, group))
    })
}
