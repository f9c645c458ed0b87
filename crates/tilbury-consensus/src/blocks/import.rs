//! Derives the fetches, executions and discards from the blocks that the other components name.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tilbury_types::{BlockId, Hash, NetworkKey};

use super::tree::{BlockTree, Branch, Entry};
use super::validity::check_encoding;
use crate::interface::Effect;

/// Number of unrequested blocks that are buffered: the ancestors in two responses, and two more.
const MAX_UNREQUESTED_BLOCK_COUNT: usize = 8;

/// What a component requires of a block and its ancestors. Each variant includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Demand {
    /// Do not discard them.
    Retain,
    /// Obtain them with their batches.
    Fetch,
    Execute,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Need {
    pub(crate) block: BlockId,
    pub(crate) demand: Demand,
    /// The peer that named the block.
    pub(crate) holder: Option<NetworkKey>,
}

impl Need {
    pub(crate) fn new(block: BlockId, demand: Demand) -> Self {
        Self { block, demand, holder: None }
    }
}

/// Blocks to fetch something for, each with the peer to ask first.
pub(crate) type Requests = BTreeMap<BlockId, Option<NetworkKey>>;

#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct ImportPlan {
    pub(crate) missing_blocks: Requests,
    pub(crate) missing_batches: Requests,
    pub(crate) executable_blocks: BTreeSet<BlockId>,
    /// The blocks whose execution has been requested, and is no longer needed.
    pub(crate) abandoned_blocks: BTreeSet<BlockId>,
    pub(crate) unused_blocks: Vec<BlockId>,
}

impl ImportPlan {
    pub(crate) fn new(tree: &BlockTree, needs: &[Need]) -> Self {
        let (mut plan, mut used_blocks) = (Self::default(), BTreeSet::new());
        plan.abandoned_blocks = tree.iter().filter(|entry| entry.is_executing()).map(|entry| entry.id).collect();
        for need in needs {
            if need.demand == Demand::Execute && !plan.abandoned_blocks.is_empty() {
                tree.iterate_branch(need.block).for_each(|entry| _ = plan.abandoned_blocks.remove(&entry.id));
            }
            for entry in tree.iterate_branch(need.block) {
                if !used_blocks.insert(entry.id) {
                    break;
                }
            }
            if need.demand > Demand::Retain {
                plan.add_branch(tree, need);
            }
        }
        plan.unused_blocks = tree.iter().map(|entry| entry.id).filter(|id| !used_blocks.contains(id)).collect();
        plan
    }

    fn add_branch(&mut self, tree: &BlockTree, need: &Need) {
        let entries = tree.iterate_branch(need.block).take_while(|entry| !tree.is_executed(entry.id));
        match tree.get_branch(need.block) {
            Branch::Rejected | Branch::Executed => {}
            Branch::Missing(id) => {
                let holder = entries.last().and_then(|child| child.origin).or(need.holder);
                self.missing_blocks.entry(id).or_insert(holder);
            }
            Branch::WithoutBatches | Branch::Available => {
                for entry in entries {
                    if entry.lacks_batches() {
                        self.missing_batches.insert(entry.id, entry.origin);
                    } else if need.demand == Demand::Execute && tree.is_executable(entry) {
                        self.executable_blocks.insert(entry.id);
                    }
                }
            }
        }
    }
}

/// The fetches that the driver is running, with the peers that it was given.
#[derive(Debug, Default)]
pub(crate) struct Fetches {
    missing_blocks: BTreeSet<BlockId>,
    block_peers: BTreeMap<Hash, Vec<NetworkKey>>,
    batch_peers: BTreeMap<Hash, Vec<NetworkKey>>,
    /// Unchecked blocks that arrived during a fetch, the latest last. An ancestor can overtake the requested block.
    unrequested_blocks: VecDeque<Entry>,
}

impl Fetches {
    /// Returns whether a quorum or a held block names `id`, so that a response with it is accepted.
    pub(crate) fn is_missing(&self, id: BlockId) -> bool {
        self.missing_blocks.contains(&id)
    }

    /// Buffers `entry` until a block names it, or until the last block fetch has ended.
    pub(crate) fn buffer_unrequested_block(&mut self, entry: Entry) {
        if !self.block_peers.is_empty() {
            self.unrequested_blocks.push_back(entry);
            self.unrequested_blocks.drain(..self.unrequested_blocks.len().saturating_sub(MAX_UNREQUESTED_BLOCK_COUNT));
        }
    }

    /// Takes a buffered block that `plan` lacks, and whose body matches its header.
    pub(crate) fn take_buffered_block(&mut self, plan: &ImportPlan) -> Option<Entry> {
        let is_missing = |entry: &Entry| plan.missing_blocks.contains_key(&entry.id);
        let blocks = &mut self.unrequested_blocks;
        std::iter::from_fn(|| blocks.remove(blocks.iter().position(is_missing)?))
            .find(|entry| check_encoding(&entry.block).is_ok())
    }

    /// Forgets the batch fetches, which a sync has ended.
    pub(crate) fn apply_sync(&mut self) {
        self.batch_peers.clear();
    }

    /// Suspends the running batch fetches, whose batches a sync downloads. [`Self::update`] resumes those that a plan names.
    pub(crate) fn suspend_batch_fetches(&mut self) -> impl Iterator<Item = Effect> {
        std::mem::take(&mut self.batch_peers).into_keys().map(Effect::SuspendBatchFetch)
    }

    /// Starts, updates and cancels fetches. `missing_proposals` are the blocks whose proposals are requested.
    pub(crate) fn update(
        &mut self,
        tree: &BlockTree,
        plan: &ImportPlan,
        missing_proposals: &[BlockId],
        list_holders: impl Fn(BlockId, Option<NetworkKey>) -> Vec<NetworkKey>,
    ) -> Vec<Effect> {
        self.missing_blocks = plan.missing_blocks.keys().copied().collect();
        let requests = missing_proposals.iter().map(|id| (id, &None)).chain(&plan.missing_blocks);
        let block_peers: BTreeMap<_, _> = requests.map(|(id, holder)| (id.hash, list_holders(*id, *holder))).collect();
        let cancelled_hashes = self.block_peers.keys().filter(|hash| !block_peers.contains_key(hash));
        let mut effects: Vec<Effect> = cancelled_hashes.copied().map(Effect::CancelBlockFetch).collect();
        for (&hash, peers) in block_peers.iter().filter(|(hash, peers)| self.block_peers.get(hash) != Some(peers)) {
            effects.push(Effect::FetchBlock { hash, peers: peers.clone() });
        }
        self.block_peers = block_peers;
        if self.block_peers.is_empty() {
            self.unrequested_blocks.clear();
        }

        let previous_batch_peers = std::mem::take(&mut self.batch_peers);
        for (&id, &holder) in &plan.missing_batches {
            let peers = list_holders(id, holder);
            if previous_batch_peers.get(&id.hash) != Some(&peers) {
                let block = tree.find_entry(id).expect("the plan names held blocks").block.clone();
                effects.push(Effect::FetchBatches { hash: id.hash, block, peers: peers.clone() });
            }
            self.batch_peers.insert(id.hash, peers);
        }
        effects
    }
}
