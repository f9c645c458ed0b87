//! The unfinalized blocks that consensus works on, with their batches and execution results.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use tilbury_ledger::ExecutedBlock;
use tilbury_storage::StoredBlock;
use tilbury_types::{Block, Hash, NetworkKey};

use crate::mempool::PooledBatch;

/// Time after a block's arrival in which its missing batches are assumed to be in transit.
const FIRST_REQUEST_DELAY_MS: u64 = 60;
/// Time between requests for the missing batches of a block.
const REQUEST_INTERVAL_MS: u64 = 200;
/// Time between those requests while earlier ones are being answered.
const MAX_REQUEST_INTERVAL_MS: u64 = 800;

struct Fetch {
    missing_digests: HashSet<Hash>,
    peers: Vec<NetworkKey>,
    request_count: usize,
    next_request_ms: u64,
    /// Bounds the postponement of the next request, so that a peer cannot stall a block by trickling its batches.
    latest_request_ms: u64,
}

pub(super) struct HeldBlock {
    pub(super) block: Arc<Block>,
    pub(super) executed: Option<Arc<ExecutedBlock>>,
    batches: HashMap<Hash, Arc<PooledBatch>>,
}

impl HeldBlock {
    /// Returns the batches in execution order. All of them must be held.
    pub(super) fn list_batches(&self) -> Vec<Arc<PooledBatch>> {
        self.block.body.batch_digests.iter().map(|digest| self.batches[digest].clone()).collect()
    }

    pub(super) fn to_stored(&self) -> StoredBlock {
        let batches = self.block.body.batch_digests.iter().map(|digest| self.batches[digest].batch.clone());
        StoredBlock { block: (*self.block).clone(), batches: batches.collect() }
    }
}

/// Consensus bounds the number of blocks, and ends each with a finalization or a discard.
#[derive(Default)]
pub(super) struct HeldBlocks {
    blocks: HashMap<Hash, HeldBlock>,
    fetches: HashMap<Hash, Fetch>,
}

impl HeldBlocks {
    /// Returns the entry of `block`, and creates it if necessary.
    pub(super) fn insert_block(&mut self, hash: Hash, block: Arc<Block>) -> &mut HeldBlock {
        self.blocks.entry(hash).or_insert_with(|| HeldBlock { block, executed: None, batches: HashMap::new() })
    }

    /// Adds `block` with some of its batches, and returns the digests of those that are still missing.
    pub(super) fn insert_with_batches(
        &mut self,
        hash: Hash,
        block: Arc<Block>,
        batches: impl IntoIterator<Item = Arc<PooledBatch>>,
    ) -> HashSet<Hash> {
        let held = self.insert_block(hash, block);
        held.batches.extend(batches.into_iter().map(|pooled| (pooled.batch.get_digest(), pooled)));
        held.block.body.batch_digests.iter().filter(|digest| !held.batches.contains_key(digest)).copied().collect()
    }

    /// Schedules requests to `peers` for the `missing_digests` of the block `hash`, or replaces the peers.
    pub(super) fn start_fetch(
        &mut self,
        hash: Hash,
        missing_digests: HashSet<Hash>,
        peers: Vec<NetworkKey>,
        now_ms: u64,
    ) {
        let first_fetch = Fetch {
            missing_digests: HashSet::new(),
            peers: Vec::new(),
            request_count: 0,
            next_request_ms: now_ms + FIRST_REQUEST_DELAY_MS,
            latest_request_ms: now_ms + REQUEST_INTERVAL_MS,
        };
        let fetch = self.fetches.entry(hash).or_insert(first_fetch);
        (fetch.missing_digests, fetch.peers) = (missing_digests, peers);
    }

    pub(super) fn end_fetch(&mut self, hash: &Hash) {
        self.fetches.remove(hash);
    }

    /// Gives `pooled` to the blocks that lack it, and returns those that are now complete.
    pub(super) fn add_batch(&mut self, pooled: &Arc<PooledBatch>, now_ms: u64) -> Vec<Hash> {
        let digest = pooled.batch.get_digest();
        let completed = self.fetches.extract_if(|hash, fetch| {
            if let Some(held) = self.blocks.get_mut(hash).filter(|_| fetch.missing_digests.remove(&digest)) {
                held.batches.insert(digest, pooled.clone());
                // While batches keep arriving, another request would only transfer them twice.
                fetch.next_request_ms =
                    fetch.next_request_ms.max(now_ms + FIRST_REQUEST_DELAY_MS).min(fetch.latest_request_ms);
            }
            fetch.missing_digests.is_empty()
        });
        completed.map(|(hash, _)| hash).collect()
    }

    /// Returns the requests that are due at `now_ms`. Successive requests for a block go to successive peers.
    pub(super) fn take_due_requests(&mut self, now_ms: u64) -> Vec<(NetworkKey, Vec<Hash>)> {
        let due_fetches = self.fetches.values_mut().filter(|fetch| fetch.next_request_ms <= now_ms);
        let build_request = |fetch: &mut Fetch| {
            (fetch.next_request_ms, fetch.latest_request_ms) =
                (now_ms + REQUEST_INTERVAL_MS, now_ms + MAX_REQUEST_INTERVAL_MS);
            let peer = fetch.peers[fetch.request_count.checked_rem(fetch.peers.len())?];
            fetch.request_count += 1;
            Some((peer, fetch.missing_digests.iter().copied().collect()))
        };
        due_fetches.filter_map(build_request).collect()
    }

    pub(super) fn get_next_request_ms(&self) -> Option<u64> {
        self.fetches.values().map(|fetch| fetch.next_request_ms).min()
    }

    pub(super) fn collect_missing_digests(&self) -> HashSet<Hash> {
        self.fetches.values().flat_map(|fetch| &fetch.missing_digests).copied().collect()
    }

    pub(super) fn get_block(&mut self, hash: &Hash) -> Option<&mut HeldBlock> {
        self.blocks.get_mut(hash)
    }

    pub(super) fn remove_block(&mut self, hash: &Hash) -> Option<HeldBlock> {
        self.fetches.remove(hash);
        self.blocks.remove(hash)
    }

    /// Keeps the blocks that satisfy `is_retained`, without their execution results.
    pub(super) fn reset_blocks(&mut self, is_retained: impl Fn(&Block) -> bool) {
        self.fetches.clear();
        self.blocks.retain(|_, held| {
            held.executed = None;
            is_retained(&held.block)
        });
    }

    /// Returns the digests that the block `hash` and its unfinalized ancestors name.
    pub(super) fn collect_branch_digests(&self, hash: &Hash) -> HashSet<Hash> {
        let branch =
            std::iter::successors(self.blocks.get(hash), |held| self.blocks.get(&held.block.header.parent_hash));
        branch.flat_map(|held| &held.block.body.batch_digests).copied().collect()
    }
}
