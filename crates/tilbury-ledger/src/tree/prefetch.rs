//! Loads that move tree nodes into the CPU cache before they are used.
//!
//! A walk down one path waits for each cache miss in turn, and so does each atomic update of a reference count. These
//! functions read many paths one level at a time, in loops whose loads are independent, so that the misses overlap.

use std::hint::black_box;
use std::sync::Arc;

use super::branch::BRANCH_DEPTH;
use super::{Leaf, Located, Node, Tree};
use crate::parallel::spawn_on_worker;

/// Maximum number of paths to prefetch at once. Their nodes must fit in a core's cache.
pub(crate) const MAX_PREFETCH_PATH_COUNT: usize = 128;
/// Number of nodes that dropping a tree releases at once.
const RELEASE_CHUNK_LENGTH: usize = 512;

/// What the caller does with the prefetched paths.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Access {
    /// Finds the leaves.
    Read,
    /// Copies each node on the paths.
    Update,
}

fn consume_values(values: impl Iterator<Item = usize>) {
    black_box(values.fold(0, usize::wrapping_add));
}

impl<L> Node<L> {
    fn get_reference_count(&self) -> usize {
        match self {
            Self::Empty => 0,
            Self::Bucket(entries) => Arc::strong_count(entries),
            Self::Branch(branch) => Arc::strong_count(branch),
        }
    }

    fn get_children(&self) -> &[Self] {
        match self {
            Self::Branch(branch) => branch.get_children(),
            _ => &[],
        }
    }

    fn prefetch_children(&self) {
        consume_values(self.get_children().iter().step_by(2).map(Self::count_up_to_two));
    }
}

impl<L: Leaf> Node<L> {
    /// Prefetches the paths of `leaves` below this node at `depth`.
    pub(super) fn prefetch_paths<'a>(
        &self,
        mut depth: usize,
        leaves: impl Iterator<Item = &'a Located<L>>,
        access: Access,
    ) {
        let mut cursors: Vec<_> = leaves.map(|located| (self, located)).collect();
        while cursors.iter().filter(|(node, _)| matches!(node, Self::Branch(_))).count() > 0 {
            if access == Access::Update {
                let mut nodes: Vec<&Self> = cursors.iter().map(|(node, _)| *node).collect();
                nodes.dedup_by(|second, first| std::ptr::eq(*first, *second));
                for node in &nodes {
                    node.prefetch_children();
                    if let Self::Branch(branch) = node {
                        consume_values(branch.get_hashes().iter().step_by(2).map(|hash| hash.0[0].into()));
                    }
                }
                consume_values(nodes.iter().flat_map(|node| node.get_children()).map(Self::get_reference_count));
            }
            for (node, located) in &mut cursors {
                if let Self::Branch(branch) = node {
                    *node = branch.get_child(located.get_child_index(depth));
                }
            }
            depth += BRANCH_DEPTH;
        }
        let entries = cursors.iter().flat_map(|(node, _)| node.get_entries());
        consume_values(entries.map(|entry| entry.located.path_prefix as usize));
    }
}

impl<L: Leaf> Drop for Tree<L> {
    fn drop(&mut self) {
        if self.top.get_reference_count() == 1 {
            let top = std::mem::replace(&mut self.top, Node::Empty);
            // A large block is usually followed by one that replaces as many nodes, which take long to free.
            if self.is_after_parallel_update { spawn_on_worker(|| release_nodes(top)) } else { release_nodes(top) }
        }
    }
}

/// Frees the unshared nodes below `top` in prefetched chunks.
fn release_nodes<L>(top: Node<L>) {
    let mut stack = vec![top];
    while !stack.is_empty() {
        let mut chunk = stack.split_off(stack.len().saturating_sub(RELEASE_CHUNK_LENGTH));
        consume_values(chunk.iter().map(Node::get_reference_count));
        chunk.retain(|node| matches!(node, Node::Branch(branch) if Arc::strong_count(branch) == 1));
        chunk.iter().for_each(Node::prefetch_children);
        for node in &mut chunk {
            if let Node::Branch(branch) = node {
                stack.extend(Arc::get_mut(branch).into_iter().flat_map(|branch| branch.take_children()));
            }
        }
    }
}
