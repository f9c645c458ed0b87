//! The difference between two versions of a tree. Its cost grows with the changes, because shared nodes are skipped.

use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};

use super::{Leaf, Located, Node, Tree};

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
        let mut leaves = Vec::from_iter(changes.into_iter().rev().filter_map(to_leaf).map(Located::new));
        leaves.sort_by(Located::compare_paths);
        leaves.dedup_by(|earlier, later| earlier.leaf.get_key() == later.leaf.get_key());
        self.update_sorted(&leaves);
    }
}
