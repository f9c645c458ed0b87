//! Turns blocks and their certificates into tips and deliveries.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Instant;

use parking_lot::Mutex;
use tilbury_api::FinalityMode;
use tilbury_types::{BlockId, ChainParameters, FinalityProof};

use super::registry::{PreparedBlock, SubscriberRegistry};
use crate::chain_tips::{ChainTips, Tip};
use crate::recent_blocks::IndexedBlock;

/// Maximum number of blocks that are prepared and not final. A further block is prepared when it is finalized.
pub(crate) const MAX_PREPARED_BLOCK_COUNT: usize = 16;
/// Number of receipts in those blocks up to which their deliveries are encoded in advance. An edge's gateway can invent them.
const MAX_PREPARED_RECEIPT_COUNT: u64 = 600_000;

type SharedBlock = Arc<Mutex<PreparedBlock>>;

enum PreparerTask {
    Prepare(SharedBlock),
    OfferPending(SharedBlock),
}

pub(crate) struct Dispatcher {
    parameters: ChainParameters,
    tips: Arc<ChainTips>,
    subscribers: Arc<SubscriberRegistry>,
    preparer: SyncSender<PreparerTask>,
    prepared_blocks: BTreeMap<BlockId, SharedBlock>,
    deferred_commit: Option<Arc<FinalityProof>>,
}

impl Dispatcher {
    /// Creates a dispatcher, and starts the thread that prepares its blocks. A block is executed just before its parent
    /// becomes final, so preparing it on the push thread would delay the parent's push.
    pub(crate) fn new(
        parameters: ChainParameters,
        tips: Arc<ChainTips>,
        subscribers: Arc<SubscriberRegistry>,
    ) -> std::io::Result<Self> {
        let (preparer, tasks) = sync_channel(3 * MAX_PREPARED_BLOCK_COUNT);
        let registry = subscribers.clone();
        std::thread::Builder::new().name("gateway-prepare".into()).spawn(move || {
            for task in tasks {
                match task {
                    PreparerTask::Prepare(block) => {
                        let start_time = Instant::now();
                        registry.prepare_deliveries(&mut block.lock());
                        metrics::histogram!("tilbury_gateway_prepare_block_seconds").record(start_time.elapsed());
                    }
                    PreparerTask::OfferPending(block) => registry.offer_pending_deliveries(&block.lock()),
                }
            }
        })?;
        let prepared_blocks = BTreeMap::new();
        Ok(Self { parameters, tips, subscribers, preparer, prepared_blocks, deferred_commit: None })
    }

    /// Encodes the deliveries of the executed `block` before its certificate exists.
    pub(crate) fn prepare_block(&mut self, block: Arc<IndexedBlock>) {
        let id = block.executed.get_id();
        let is_new = id.height > self.tips.get_finalized_height() && !self.prepared_blocks.contains_key(&id);
        if !is_new || self.prepared_blocks.len() >= MAX_PREPARED_BLOCK_COUNT {
            return;
        }
        let prepared = self.prepared_blocks.entry(id).or_insert(create_shared_block(&block));
        self.tips.pending_blocks.send_modify(|blocks| blocks.push(block));
        // The first `get_receipts` decodes the whole block, which on this thread would delay the push of its parent.
        let receipt_count: u64 =
            self.tips.pending_blocks.borrow().iter().map(|it| it.executed.get_tree().get_leaf_count()).sum();
        // Publishing prepares whatever that thread has not.
        if receipt_count <= MAX_PREPARED_RECEIPT_COUNT {
            let _ = self.preparer.try_send(PreparerTask::Prepare(prepared.clone()));
            self.offer_pending_blocks();
        }
    }

    /// Lets the large deliveries of the next height be sent before they are final. Those of a later height would delay the
    /// proof of their parent, which uses the same connection.
    fn offer_pending_blocks(&self) {
        let next_height = self.tips.get_finalized_height().next();
        // Rivals are rare, and a client holds the receipts of one block.
        if let Some((_, block)) = self.prepared_blocks.iter().find(|(id, _)| id.height == next_height) {
            let _ = self.preparer.try_send(PreparerTask::OfferPending(block.clone()));
        }
    }

    /// Pushes a committed child of the finalized block. A higher block waits until its parent is final, because the
    /// history store cannot prove its ancestors before.
    pub(crate) fn publish_commit(&mut self, proof: Arc<FinalityProof>) {
        let (proof_time, id) = (Instant::now(), proof.get_proven_header().compute_id());
        let next_height = self.tips.get_finalized_height().next();
        if id.height != next_height {
            self.deferred_commit = (id.height > next_height).then_some(proof);
            return;
        }
        let tip = self.create_tip(proof);
        if let Some(block) = self.prepared_blocks.get(&id) {
            self.tips.raise_tip(FinalityMode::Commit, &tip);
            self.subscribers.publish_block(&mut block.lock(), FinalityMode::Commit, proof_time);
        }
    }

    /// Pushes the consecutive final `blocks`, of which `proof` proves the last. Returns them, each with the indexes that
    /// it got while it was pending.
    pub(crate) fn publish_finalized(
        &mut self,
        blocks: impl IntoIterator<Item = Arc<IndexedBlock>>,
        proof: Option<Arc<FinalityProof>>,
    ) -> Vec<Arc<IndexedBlock>> {
        let proof_time = Instant::now();
        let blocks = Vec::from_iter(blocks.into_iter().map(|block| self.add_recent_block(block)));
        let parent_height = blocks.first().and_then(|block| block.get_height().previous()).unwrap_or_default();
        if parent_height > self.tips.get_finalized_height() {
            self.tips.skipped_height.store(parent_height.0, Ordering::Relaxed);
        }
        if let Some(proof) = proof {
            let tip = self.create_tip(proof);
            self.tips.readable_height.send_modify(|height| *height = tip.header.height.max(*height));
            self.tips.raise_finalized_tip(&tip);
            metrics::gauge!("tilbury_gateway_finalized_height").set(self.tips.get_finalized_height().0 as f64);
        }
        for block in &blocks {
            let prepared = self.prepared_blocks.remove(&block.executed.get_id());
            let prepared = prepared.unwrap_or_else(|| create_shared_block(block));
            self.subscribers.publish_block(&mut prepared.lock(), FinalityMode::DirectChild, proof_time);
        }
        if let Some(proof) = self.deferred_commit.take() {
            self.publish_commit(proof);
        }
        let height = self.tips.get_finalized_height();
        self.prepared_blocks.retain(|id, _| id.height > height);
        self.offer_pending_blocks();
        self.tips.pending_blocks.send_modify(|blocks| blocks.retain(|block| block.get_height() > height));
        blocks
    }

    /// Makes the receipts of the final `block` readable.
    fn add_recent_block(&self, block: Arc<IndexedBlock>) -> Arc<IndexedBlock> {
        let block = self.tips.find_pending_block(block.executed.get_id()).unwrap_or(block);
        self.tips.recent_blocks.add_block(block.clone());
        block
    }

    fn create_tip(&self, proof: Arc<FinalityProof>) -> Arc<Tip> {
        let latency_ms = tilbury_node::get_time_ms()
            .saturating_sub(self.parameters.get_slot_start_ms(proof.get_proven_header().slot));
        Arc::new(Tip::new(proof, latency_ms))
    }
}

fn create_shared_block(block: &IndexedBlock) -> SharedBlock {
    Arc::new(Mutex::new(PreparedBlock::new(block.executed.clone())))
}
