//! The unfinalized blocks that consensus works on, with their batches and execution results.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use tilbury_consensus::Input;
use tilbury_ledger::ExecutedBlock;
use tilbury_storage::StoredBlock;
use tilbury_types::{Block, Hash, NetworkKey};

use crate::mempool::{BatchClaim, PooledBatch};

/// Time after a block's arrival in which its missing batches are assumed to be in transit.
const FIRST_REQUEST_DELAY_MS: u64 = 60;
/// Time between requests for the missing batches of a block.
const REQUEST_INTERVAL_MS: u64 = 200;
/// Time between those requests while earlier ones are being answered.
const MAX_REQUEST_INTERVAL_MS: u64 = 800;

struct Fetch {
    missing_digests: HashSet<Hash>,
    peers: Vec<NetworkKey>,
    request_counts: HashMap<NetworkKey, usize>,
    next_request_ms: u64,
    /// Bounds the postponement of the next request, so that a peer cannot stall a block by trickling its batches.
    latest_request_ms: u64,
}

pub(super) struct HeldBlock {
    pub(super) block: Arc<Block>,
    pub(super) executed: Option<Arc<ExecutedBlock>>,
    batches: HashMap<Hash, BatchClaim>,
    /// How often the block names each digest.
    digest_counts: HashMap<Hash, usize>,
    /// Number of the block's transactions that `batches` holds, with every repetition.
    transaction_count: usize,
}

impl HeldBlock {
    fn new(block: Arc<Block>) -> Self {
        let mut digest_counts = HashMap::new();
        block.body.batch_digests.iter().for_each(|digest| *digest_counts.entry(*digest).or_default() += 1);
        Self { block, executed: None, batches: HashMap::new(), digest_counts, transaction_count: 0 }
    }

    fn insert_batch(&mut self, pooled: Arc<PooledBatch>) {
        let (digest, transaction_count) = (pooled.batch.get_digest(), pooled.get_transaction_count());
        if self.batches.insert(digest, BatchClaim::new(pooled)).is_none() {
            self.transaction_count += transaction_count * self.digest_counts.get(&digest).unwrap_or(&0);
        }
    }

    /// Returns the batches in execution order. All of them must be held.
    pub(super) fn list_batches(&self) -> Vec<Arc<PooledBatch>> {
        self.block.body.batch_digests.iter().map(|digest| self.batches[digest].get_pooled().clone()).collect()
    }

    pub(super) fn to_stored(&self) -> StoredBlock {
        let batches =
            self.block.body.batch_digests.iter().map(|digest| self.batches[digest].get_pooled().batch.clone());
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
        self.blocks.entry(hash).or_insert_with(|| HeldBlock::new(block))
    }

    /// Adds `block` with some of its batches, and returns the digests of those that are still missing.
    pub(super) fn insert_with_batches(
        &mut self,
        hash: Hash,
        block: Arc<Block>,
        batches: impl IntoIterator<Item = Arc<PooledBatch>>,
    ) -> HashSet<Hash> {
        let held = self.insert_block(hash, block);
        batches.into_iter().for_each(|pooled| held.insert_batch(pooled));
        held.block.body.batch_digests.iter().filter(|digest| !held.batches.contains_key(digest)).copied().collect()
    }

    /// Schedules requests to `peers` for the `missing_digests` of the block `hash`, or adds the peers.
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
            request_counts: HashMap::new(),
            next_request_ms: now_ms + FIRST_REQUEST_DELAY_MS,
            latest_request_ms: now_ms + REQUEST_INTERVAL_MS,
        };
        let fetch = self.fetches.entry(hash).or_insert(first_fetch);
        let earlier_peers = std::mem::replace(&mut fetch.peers, peers.clone());
        fetch.peers.extend(earlier_peers.into_iter().filter(|peer| !peers.contains(peer)));
        fetch.missing_digests = missing_digests;
    }

    /// Gives `pooled` to the blocks that lack it.
    pub(super) fn add_batch(&mut self, pooled: &Arc<PooledBatch>, now_ms: u64) {
        let digest = pooled.batch.get_digest();
        for (hash, fetch) in &mut self.fetches {
            if let Some(held) = self.blocks.get_mut(hash).filter(|_| fetch.missing_digests.remove(&digest)) {
                held.insert_batch(pooled.clone());
                // While batches keep arriving, another request would only transfer them twice.
                fetch.next_request_ms =
                    fetch.next_request_ms.max(now_ms + FIRST_REQUEST_DELAY_MS).min(fetch.latest_request_ms);
            }
        }
    }

    /// Ends the fetches of the blocks that are complete or above `max_transaction_count`, and returns their results.
    ///
    /// A block can name batches of many times that limit, so it must be dropped before all of them are held.
    pub(super) fn take_fetch_results(&mut self, max_transaction_count: usize) -> Vec<Input> {
        let mut results = Vec::new();
        self.fetches.retain(|hash, fetch| {
            if self.blocks[hash].transaction_count > max_transaction_count {
                self.blocks.remove(hash);
                results.push(Input::BlockInvalid(*hash));
                return false;
            }
            results.extend(fetch.missing_digests.is_empty().then_some(Input::BatchesAvailable(*hash)));
            !fetch.missing_digests.is_empty()
        });
        results
    }

    /// Returns the requests that are due at `now_ms`. Each goes to the peer that has been asked least often.
    pub(super) fn take_due_requests(&mut self, now_ms: u64) -> Vec<(NetworkKey, Vec<Hash>)> {
        let due_fetches = self.fetches.values_mut().filter(|fetch| fetch.next_request_ms <= now_ms);
        let build_request = |fetch: &mut Fetch| {
            (fetch.next_request_ms, fetch.latest_request_ms) =
                (now_ms + REQUEST_INTERVAL_MS, now_ms + MAX_REQUEST_INTERVAL_MS);
            let peer = *fetch.peers.iter().min_by_key(|peer| fetch.request_counts.get(peer))?;
            *fetch.request_counts.entry(peer).or_default() += 1;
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

#[cfg(test)]
mod tests {
    use tilbury_types::fixtures::build_genesis;
    use tilbury_types::{Batch, BlsSignature, Body, ChainParameters, Stake};

    use super::*;
    use crate::mempool::fixtures::build_entries;

    fn build_batches() -> [Arc<PooledBatch>; 4] {
        let build_batch = |salts| Batch::new(build_entries(0, salts)).unwrap();
        [0..2, 2..4, 4..6, 6..8].map(|salts| Arc::new(PooledBatch::new(build_batch(salts), NetworkKey::ZERO, 0)))
    }

    /// Starts the fetch of a block that names `batches`, of which only the first has arrived.
    fn start_block_fetch(held: &mut HeldBlocks, hash: Hash, batches: &[Arc<PooledBatch>]) {
        let header = build_genesis(ChainParameters::new(0, 1), &[Stake(1)], 0).0.build_header();
        let batch_digests = batches.iter().map(|pooled| pooled.batch.get_digest()).collect();
        let body = Body { batch_digests, operations: Vec::new() };
        let block = Block { header, attestations: Vec::new(), body, proposer_signature: BlsSignature::ZERO };
        let missing_digests = held.insert_with_batches(hash, Arc::new(block), [batches[0].clone()]);
        held.start_fetch(hash, missing_digests, Vec::new(), 0);
    }

    #[test]
    fn block_is_dropped_as_soon_as_its_batches_exceed_the_transaction_limit() {
        let (mut held, batches) = (HeldBlocks::default(), build_batches());
        let (valid_hash, oversized_hash) = (Hash([1; 32]), Hash([2; 32]));
        start_block_fetch(&mut held, valid_hash, &batches[..2]);
        start_block_fetch(&mut held, oversized_hash, &batches);
        held.add_batch(&batches[1], 0);
        assert!(matches!(held.take_fetch_results(4)[..], [Input::BatchesAvailable(hash)] if hash == valid_hash));
        held.add_batch(&batches[2], 0);
        assert!(matches!(held.take_fetch_results(4)[..], [Input::BlockInvalid(hash)] if hash == oversized_hash));
        assert_eq!((Arc::strong_count(&batches[2]), held.collect_missing_digests().len()), (1, 0));
    }

    #[test]
    fn requests_reach_every_peer_although_the_offered_peers_rotate_in_step() {
        let mut held = HeldBlocks::default();
        let request_once = |attempt_index: u8| {
            let peers = (0..5).map(|index| NetworkKey([(index + 4 * attempt_index) % 5; 32])).collect();
            held.start_fetch(Hash::ZERO, HashSet::from([Hash::ZERO]), peers, 0);
            held.take_due_requests(1000 * u64::from(attempt_index + 1))[0].0
        };
        assert_eq!((0..5).map(request_once).collect::<HashSet<_>>().len(), 5);
    }

    #[test]
    fn every_repetition_of_a_batch_counts_towards_the_transaction_limit() {
        let (mut held, [batch, ..]) = (HeldBlocks::default(), build_batches());
        start_block_fetch(&mut held, Hash::ZERO, &vec![batch; 3]);
        assert!(matches!(held.take_fetch_results(5)[..], [Input::BlockInvalid(Hash::ZERO)]));
    }
}
