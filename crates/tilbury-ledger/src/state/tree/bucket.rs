//! Buckets: small subtrees that are stored as one array of leaves in ascending order of path.

use std::sync::Arc;

use tilbury_types::Hash;
use tilbury_types::state::{hash_account_node, is_right_branch};

use super::branch::Branch;
use super::{Leaf, Located, Node, UpdatedNode};

/// Maximum number of leaves in a bucket. A `u32` has one bit for each.
pub(super) const MAX_BUCKET_LENGTH: usize = 32;
const ALL_CHANGED: u32 = u32::MAX;

#[derive(Clone, Debug)]
pub(super) struct Entry<L> {
    pub(super) located: Located<L>,
    /// The hash of the subtree that separates this entry from the previous one, as the nearest ancestor with two
    /// non-empty halves sees it. The first entry has no such subtree.
    subtree_hash: Hash,
}

/// Returns the index of `key` in `entries`.
pub(super) fn find<L: Leaf>(entries: &[Entry<L>], key: &L::Key, path_prefix: u32) -> Option<usize> {
    entries.iter().position(|entry| entry.located.path_prefix == path_prefix && entry.located.leaf.get_key() == key)
}

/// Applies `changes` to the bucket `entries` at `depth`. A bucket that becomes too long turns into a branch.
pub(super) fn update<L: Leaf>(entries: &[Entry<L>], depth: usize, changes: &[Located<L>]) -> UpdatedNode<L> {
    let find_change = |change: &Located<L>| {
        find(entries, change.leaf.get_key(), change.path_prefix).filter(|_| !change.leaf.is_removal())
    };
    if let Some(changed_mask) = changes.iter().try_fold(0, |mask, change| Some(mask | 1 << find_change(change)?)) {
        let mut changes = changes.iter();
        let copy_entry = |(index, entry): (usize, &Entry<L>)| {
            let change = if changed_mask >> index & 1 == 1 { changes.next() } else { None };
            Entry { located: change.unwrap_or(&entry.located).clone(), subtree_hash: entry.subtree_hash }
        };
        return build(entries.iter().enumerate().map(copy_entry).collect(), changed_mask, depth, 0);
    }
    if entries.is_empty() && !changes.iter().any(|change| change.leaf.is_removal()) {
        return build_subtree(changes, depth, 0);
    }
    // The stable sort keeps each change before the leaf that it replaces.
    let mut leaves: Vec<_> = changes.iter().chain(entries.iter().map(|entry| &entry.located)).cloned().collect();
    leaves.sort_by(Located::compare_paths);
    leaves.dedup_by(|second, first| first.leaf.get_key() == second.leaf.get_key());
    leaves.retain(|located| !located.leaf.is_removal());
    build_subtree(&leaves, depth, entries.len())
}

/// Builds the subtree of `leaves` at `depth`, which replaces one of `replaced_count` leaves.
pub(super) fn build_subtree<L: Leaf>(leaves: &[Located<L>], depth: usize, replaced_count: usize) -> UpdatedNode<L> {
    let inserted_count = leaves.len() as i64 - replaced_count as i64;
    if leaves.is_empty() {
        return UpdatedNode { node: Node::Empty, hash: Hash::ZERO, inserted_count };
    }
    if leaves.len() > MAX_BUCKET_LENGTH {
        return UpdatedNode { inserted_count, ..Branch::EMPTY.update(depth, leaves) };
    }
    let entries = leaves.iter().map(|located| Entry { located: located.clone(), subtree_hash: Hash::ZERO });
    build(entries.collect(), ALL_CHANGED, depth, inserted_count)
}

fn build<L: Leaf>(
    mut entries: Arc<[Entry<L>]>,
    changed_mask: u32,
    depth: usize,
    inserted_count: i64,
) -> UpdatedNode<L> {
    let hash = update_hashes(Arc::get_mut(&mut entries).expect("a new bucket is not shared"), changed_mask, depth);
    UpdatedNode { node: Node::Bucket(entries), hash, inserted_count }
}

/// Returns the hash of the subtree of `entries` at `depth`, and refreshes the cached hashes above each entry whose
/// bit in `changed_mask` is set.
fn update_hashes<L: Leaf>(entries: &mut [Entry<L>], changed_mask: u32, depth: usize) -> Hash {
    let (first, last) = match &*entries {
        [] => return Hash::ZERO,
        [entry] => return entry.located.leaf.compute_hash(),
        [first, .., last] => (&first.located, &last.located),
    };
    let split_depth = first.find_split_depth(last);
    let split_index = entries.partition_point(|entry| !entry.located.is_right_branch(split_depth));
    if changed_mask != 0 {
        let (left, right) = entries.split_at_mut(split_index);
        let left_hash = update_hashes(left, changed_mask & !(ALL_CHANGED << split_index), split_depth + 1);
        let right_hash = update_hashes(right, changed_mask >> split_index, split_depth + 1);
        let hash_parent = |hash, parent_depth| match right[0].located.is_right_branch(parent_depth) {
            true => hash_account_node(&Hash::ZERO, &hash),
            false => hash_account_node(&hash, &Hash::ZERO),
        };
        right[0].subtree_hash =
            (depth..split_depth).rev().fold(hash_account_node(&left_hash, &right_hash), hash_parent);
    }
    entries[split_index].subtree_hash
}

/// Follows `path` from the depth `siblings.len()` to a subtree with at most one leaf, appending each sibling.
pub(super) fn follow_path<'a, L: Leaf>(
    mut entries: &'a [Entry<L>],
    path: &Hash,
    siblings: &mut Vec<Hash>,
) -> Option<&'a L> {
    while entries.len() > 1 {
        let depth = siblings.len();
        let (left, right) = entries.split_at(entries.partition_point(|entry| !entry.located.is_right_branch(depth)));
        let sibling;
        (entries, sibling) = if is_right_branch(path, depth) { (right, left) } else { (left, right) };
        // A sibling at an arbitrary depth need not be cached.
        siblings.push(update_hashes(&mut sibling.to_vec(), ALL_CHANGED, depth + 1));
    }
    entries.first().map(|entry| &entry.located.leaf)
}
