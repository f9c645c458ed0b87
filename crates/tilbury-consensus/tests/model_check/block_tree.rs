//! The blocks of a model: a main branch `A` and forks `B`, `C`, ... of the same length.

use tilbury_types::{BlockId, Hash, Height, RoundBlock, Statement};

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

    /// Returns the ancestor of `block` at `height`, or `block` itself if it is not above that height.
    pub(crate) fn get_ancestor(&self, block: BlockId, height: Height) -> BlockId {
        self.branches[usize::from(block.hash.0[0] - b'A')][height.min(block.height).0 as usize]
    }

    pub(crate) fn find_parent(&self, block: BlockId) -> Option<BlockId> {
        Some(self.get_ancestor(block, block.height.previous()?))
    }

    /// Returns whether `block` is `ancestor` or one of its descendants.
    pub(crate) fn extends(&self, block: BlockId, ancestor: BlockId) -> bool {
        self.get_ancestor(block, ancestor.height) == ancestor
    }

    /// Returns whether both blocks exist, and no branch holds both.
    pub(crate) fn are_rivals(&self, first: Option<BlockId>, second: Option<BlockId>) -> bool {
        first.zip(second).is_some_and(|(first, second)| !self.extends(first, second) && !self.extends(second, first))
    }

    /// Iterates over all pairs of a block and one of its descendants.
    pub(crate) fn iterate_links(&self) -> impl Iterator<Item = (BlockId, BlockId)> {
        let pairs = self.blocks.iter().flat_map(|source| self.blocks.iter().map(|target| (*source, *target)));
        pairs.filter(|(source, target)| source != target && self.extends(*target, *source))
    }
}

/// Formats a vote as `t0 A1->B2`, a commit as `t0 commit B3` and a lock as `t0 r1 lock B3`.
pub(crate) fn format_statement(statement: &Statement) -> String {
    let format_block = |block: BlockId| format!("{}{}", char::from(block.hash.0[0]), block.height);
    let format_round = |kind, it: &RoundBlock| format!("t{} r{} {kind} {}", it.term, it.round, format_block(it.block));
    match statement {
        Statement::Vote(vote) => format!("t{} {}->{}", vote.term, format_block(vote.source), format_block(vote.target)),
        Statement::Commit(commit) => format!("t{} commit {}", commit.term, format_block(commit.block)),
        Statement::RoundProposal(subject) => format_round("propose", subject),
        Statement::RoundAck(subject) => format_round("ack", subject),
        Statement::Lock(subject) => format_round("lock", subject),
        other => format!("{other:?}"),
    }
}
