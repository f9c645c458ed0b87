//! The finalized block and the known blocks above it.

use std::collections::BTreeMap;
use std::sync::Arc;

use tilbury_types::{Block, BlockId, Hash, Header, Height, NetworkKey, Slot, ValidatorSet};

use crate::timing::{InstantMs, RetryTimer};

/// How far a block has been processed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    /// The block or one of its ancestors breaks a rule.
    Invalid,
    /// The structure and the proposer's signature are verified.
    Received,
    /// The block descends from the finalized block, and its attestations are verified.
    Linked,
    /// The driver holds the batches of the block and of its ancestors.
    Available,
    /// The driver is executing the block.
    Executing,
    /// The block is valid.
    Executed,
    /// The block has been passed to the log.
    Stored,
}

#[derive(Debug)]
pub(crate) struct Entry {
    pub(crate) id: BlockId,
    pub(crate) block: Arc<Block>,
    pub(crate) stage: Stage,
    pub(crate) has_batches: bool,
    pub(crate) batch_timer: RetryTimer,
    pub(crate) batch_attempt_count: usize,
    /// The peer that sent or announced the block.
    pub(crate) origin: Option<NetworkKey>,
    pub(crate) received_at: InstantMs,
    /// The latest slot whose rightful proposer proposed or announced the block.
    pub(crate) proposed_slot: Option<Slot>,
    /// Whether the block was read from the log, so that this node may have voted for it before a restart.
    pub(crate) is_restored: bool,
    pub(crate) has_own_vote: bool,
    /// The execution result.
    pub(crate) child_elected_set: Option<Arc<ValidatorSet>>,
}

impl Entry {
    pub(crate) fn new(id: BlockId, block: Arc<Block>, origin: Option<NetworkKey>, received_at: InstantMs) -> Self {
        Self {
            id,
            stage: Stage::Received,
            has_batches: block.body.batch_digests.is_empty(),
            block,
            batch_timer: RetryTimer::default(),
            batch_attempt_count: 0,
            origin,
            received_at,
            proposed_slot: None,
            is_restored: false,
            has_own_vote: false,
            child_elected_set: None,
        }
    }

    /// The height must be above 0, which holds for every block above the finalized block.
    pub(crate) fn get_parent(&self) -> BlockId {
        BlockId { height: Height(self.id.height.0 - 1), hash: self.block.header.parent_hash }
    }

    pub(crate) fn is_recovery(&self) -> bool {
        self.block.header.source != self.get_parent()
    }
}

/// Keyed by height and hash: a wrong height never finds a block, and iteration visits parents before children.
#[derive(Debug)]
pub(crate) struct BlockTree {
    finalized: BlockId,
    finalized_header: Header,
    entries: BTreeMap<BlockId, Entry>,
}

impl BlockTree {
    pub(crate) fn new(finalized_header: Header) -> Self {
        Self { finalized: finalized_header.compute_id(), finalized_header, entries: BTreeMap::new() }
    }

    pub(crate) fn get_finalized(&self) -> BlockId {
        self.finalized
    }

    pub(crate) fn get_entry(&self, id: BlockId) -> Option<&Entry> {
        self.entries.get(&id)
    }

    pub(crate) fn get_entry_mut(&mut self, id: BlockId) -> Option<&mut Entry> {
        self.entries.get_mut(&id)
    }

    pub(crate) fn find_id(&self, hash: &Hash) -> Option<BlockId> {
        self.entries.keys().find(|id| id.hash == *hash).copied()
    }

    pub(crate) fn get_header(&self, id: BlockId) -> Option<&Header> {
        if id == self.finalized { Some(&self.finalized_header) } else { Some(&self.get_entry(id)?.block.header) }
    }

    /// Returns the stage of `id`. The finalized block counts as stored.
    pub(crate) fn get_stage(&self, id: BlockId) -> Option<Stage> {
        if id == self.finalized { Some(Stage::Stored) } else { self.get_entry(id).map(|entry| entry.stage) }
    }

    pub(crate) fn has_reached(&self, id: BlockId, stage: Stage) -> bool {
        self.get_stage(id) >= Some(stage)
    }

    pub(crate) fn set_stage(&mut self, id: BlockId, stage: Stage) {
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.stage = stage;
        }
    }

    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = &Entry> + ExactSizeIterator {
        self.entries.values()
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Entry> {
        self.entries.values_mut()
    }

    /// Iterates over the blocks that `peer` sent.
    pub(crate) fn iterate_from_origin(&self, peer: NetworkKey) -> impl Iterator<Item = &Entry> {
        self.iter().filter(move |entry| entry.origin == Some(peer))
    }

    /// Iterates from `id` towards the finalized block, which is not included, and stops at an unknown block.
    pub(crate) fn iterate_branch(&self, id: BlockId) -> impl Iterator<Item = &Entry> {
        std::iter::successors(self.get_entry(id), |entry| self.get_entry(entry.get_parent()))
    }

    /// Returns the block at `height` on the branch of `id`, if the blocks in between are known.
    pub(crate) fn find_ancestor(&self, id: BlockId, height: Height) -> Option<BlockId> {
        std::iter::once(id).chain(self.iterate_branch(id).map(Entry::get_parent)).find(|id| id.height == height)
    }

    /// Returns whether `id` is known to be `ancestor` or one of its descendants.
    pub(crate) fn extends(&self, id: BlockId, ancestor: BlockId) -> bool {
        self.find_ancestor(id, ancestor.height) == Some(ancestor)
    }

    /// Returns the highest block on the branch of `id` that is unknown and above the finalized height.
    pub(crate) fn find_missing_block(&self, id: BlockId) -> Option<BlockId> {
        let missing = self.iterate_branch(id).last().map_or(id, Entry::get_parent);
        (missing.height > self.finalized.height).then_some(missing)
    }

    /// Returns what a commitment to `id` still requires of a branch through the justified block `base`: `id`, cut
    /// below any block that is invalid or whose source is below `base`. Returns `None` if the result is not above
    /// `base` or is known to conflict with it.
    pub(crate) fn resolve_commitment(&self, id: BlockId, base: BlockId) -> Option<BlockId> {
        if id.height <= base.height {
            return None;
        }
        let is_unusable =
            |entry: &&Entry| entry.stage == Stage::Invalid || entry.block.header.source.height < base.height;
        let entries = self.iterate_branch(id).take_while(|entry| entry.id.height > base.height);
        let id = entries.filter(is_unusable).last().map_or(id, Entry::get_parent);
        let is_compatible = self.find_ancestor(id, base.height).is_none_or(|ancestor| ancestor == base);
        (id.height > base.height && is_compatible).then_some(id)
    }

    /// Adds `entry`, which must be above the finalized height, unless its block is known.
    pub(crate) fn insert(&mut self, entry: Entry) {
        self.entries.entry(entry.id).or_insert(entry);
    }

    pub(crate) fn remove(&mut self, id: BlockId) -> Option<Entry> {
        self.entries.remove(&id)
    }

    /// Makes `header` the finalized block, and returns the hashes of the blocks that cannot descend from it. Those above
    /// it stay as invalid blocks: the next term's set may hold certificates for them, which must be seen not to bind.
    pub(crate) fn set_finalized(&mut self, header: Header) -> Vec<Hash> {
        (self.finalized, self.finalized_header) = (header.compute_id(), header);
        let is_obsolete = |id: &BlockId| {
            id.height <= self.finalized.height
                || self.find_ancestor(*id, self.finalized.height).is_some_and(|ancestor| ancestor != self.finalized)
        };
        let obsolete_ids: Vec<BlockId> = self.entries.keys().copied().filter(is_obsolete).collect();
        obsolete_ids.iter().for_each(|id| self.set_stage(*id, Stage::Invalid));
        self.entries.retain(|id, _| id.height > self.finalized.height);
        obsolete_ids.into_iter().map(|id| id.hash).collect()
    }
}
