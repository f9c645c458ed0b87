//! The blocks of a model: a main branch `A` and forks `B`, `C`, ... of the same length.

use tilbury_types::{BlockId, Hash, Height, Statement};

/// A tree of at most 32 blocks.
pub(crate) struct BlockTree {
    /// The blocks of each branch, from the genesis block upwards.
    branches: Vec<Vec<BlockId>>,
    /// Every block once. The first is the genesis block.
    pub(crate) blocks: Vec<BlockId>,
}

impl BlockTree {
    /// Builds the main branch up to `max_height`, and one fork above each of its blocks at `fork_heights`.
    pub(crate) fn new(max_height: u64, fork_heights: &[u64]) -> Self {
        let build_branch = |(name, fork_height): (u8, &u64)| {
            let build_block = |height| {
                let hash = Hash([if height > *fork_height { name } else { b'A' }; 32]);
                BlockId { height: Height(height), hash }
            };
            (0..=max_height).map(build_block).collect()
        };
        let branches: Vec<Vec<BlockId>> = (b'A'..).zip([0].iter().chain(fork_heights)).map(build_branch).collect();
        let mut blocks = branches.concat();
        blocks.sort_unstable();
        blocks.dedup();
        Self { branches, blocks }
    }

    /// Returns the ancestor of `block` at `height`, or `block` itself at its own height.
    pub(crate) fn get_ancestor(&self, block: BlockId, height: Height) -> BlockId {
        self.branches[usize::from(block.hash.0[0] - b'A')][height.0 as usize]
    }

    /// Returns whether `ancestor` is `block` or one of its ancestors.
    pub(crate) fn is_on_chain(&self, ancestor: BlockId, block: BlockId) -> bool {
        ancestor.height <= block.height && self.get_ancestor(block, ancestor.height) == ancestor
    }

    /// Returns the bit mask of `block` and its ancestors.
    pub(crate) fn compute_chain_mask(&self, block: BlockId) -> u32 {
        (0..).zip(&self.blocks).filter(|(_, other)| self.is_on_chain(**other, block)).map(|(bit, _)| 1 << bit).sum()
    }

    /// Returns the bit mask of each branch.
    pub(crate) fn compute_branch_masks(&self) -> Vec<u32> {
        self.branches.iter().map(|branch| self.compute_chain_mask(branch[branch.len() - 1])).collect()
    }

    /// Iterates over all pairs of a block and one of its descendants.
    pub(crate) fn iterate_links(&self) -> impl Iterator<Item = (BlockId, BlockId)> {
        let pairs = self.blocks.iter().flat_map(|source| self.blocks.iter().map(|target| (*source, *target)));
        pairs.filter(|(source, target)| source != target && self.is_on_chain(*source, *target))
    }
}

/// Formats a vote as `t0 A1->B3` and a commit vote as `t0 commit B3`.
pub(crate) fn format_statement(statement: &Statement) -> String {
    let format_block = |block: BlockId| format!("{}{}", char::from(block.hash.0[0]), block.height);
    match statement {
        Statement::Vote(vote) => format!("t{} {}->{}", vote.term, format_block(vote.source), format_block(vote.target)),
        Statement::Commit(commit) => format!("t{} commit {}", commit.term, format_block(commit.block)),
        other => format!("{other:?}"),
    }
}
