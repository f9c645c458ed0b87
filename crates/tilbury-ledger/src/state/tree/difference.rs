//! The difference between two versions of a tree. Its cost grows with the changes, because shared nodes are skipped.

use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};

use super::leaf::get_prefix;
use super::{Leaf, Located, Node, Tree};
use crate::parallel::{map_tasks, sort_by_key};

/// Number of paths that one task computes.
const PATH_TASK_LENGTH: usize = 4096;

/// A leaf of the newer version, or with `is_removed` one that only the older version has.
#[derive(Debug, PartialEq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(crate) struct LeafChange<L> {
    pub(crate) leaf: L,
    pub(crate) is_removed: bool,
}

impl<L: Leaf> Tree<L> {
    /// Returns the changes from `older` to this tree, in ascending order of path.
    pub(crate) fn list_changes<'a>(
        &'a self,
        older: &'a Self,
        is_equal: impl Fn(&L, &L) -> bool,
    ) -> Vec<LeafChange<&'a L>> {
        let (mut changes, mut stack) = (Vec::new(), vec![(&older.top, &self.top)]);
        while let Some(nodes) = stack.pop() {
            match nodes {
                (Node::Bucket(old), Node::Bucket(new)) if Arc::ptr_eq(old, new) => {}
                (Node::Branch(old), Node::Branch(new)) if Arc::ptr_eq(old, new) => {}
                (Node::Branch(old), Node::Branch(new)) => {
                    stack.extend(old.get_children().iter().zip(new.get_children()).rev());
                }
                (old, new) => {
                    let pairs =
                        old.iterate_leaves().merge_join_by(new.iterate_leaves(), |old, new| old.compare_paths(new));
                    changes.extend(pairs.filter_map(|pair| match pair {
                        EitherOrBoth::Both(old, new) if is_equal(&old.leaf, &new.leaf) => None,
                        EitherOrBoth::Both(_, new) | EitherOrBoth::Right(new) => {
                            Some(LeafChange { leaf: &new.leaf, is_removed: false })
                        }
                        EitherOrBoth::Left(old) => Some(LeafChange { leaf: &old.leaf, is_removed: true }),
                    }));
                }
            }
        }
        changes
    }

    /// Applies `changes`, of which a later one replaces an earlier one with the same key.
    pub(crate) fn apply_changes(&mut self, changes: Vec<LeafChange<L>>) {
        let to_leaf =
            |change: LeafChange<L>| if change.is_removed { change.leaf.to_removal() } else { Some(change.leaf) };
        let changes = Vec::from_iter(changes.into_iter().filter_map(to_leaf));
        let compute_paths = |leaves: &[L]| Vec::from_iter(leaves.iter().map(|leaf| L::compute_path(leaf.get_key())));
        let paths = map_tasks(changes.chunks(PATH_TASK_LENGTH), changes.len(), compute_paths);
        let mut order = Vec::from_iter(paths.into_iter().flatten().enumerate());
        sort_by_key(&mut order, |(index, path)| (*path, std::cmp::Reverse(*index)));
        order.dedup_by_key(|(_, path)| *path);
        let locate_leaf =
            |(index, path): (usize, _)| Located { path_prefix: get_prefix(&path), leaf: changes[index].clone() };
        self.update_sorted(&Vec::from_iter(order.into_iter().map(locate_leaf)));
    }
}
