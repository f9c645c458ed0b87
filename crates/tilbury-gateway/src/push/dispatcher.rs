//! The push thread: it turns the node's events into tips, deliveries and commands for the receipt writer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{SendError, SyncSender, sync_channel};
use std::time::Instant;

use parking_lot::Mutex;
use tilbury_api::FinalityMode;
use tilbury_ledger::ExecutedBlock;
use tilbury_node::ChainEvent;
use tilbury_types::{BlockId, ChainParameters, FinalityProof};
use tokio::sync::mpsc;

use super::registry::{PreparedBlock, SubscriberRegistry};
use crate::chain_tips::{ChainTips, Tip};
use crate::receipts::archive::ReceiptArchive;
use crate::receipts::writer::WriterCommand;
use crate::recent_blocks::IndexedBlock;

/// Maximum number of blocks that are prepared and not final. A further block is prepared when it is finalized.
const MAX_PREPARED_BLOCK_COUNT: usize = 16;

type SharedBlock = Arc<Mutex<PreparedBlock>>;

pub(crate) struct Dispatcher {
    parameters: ChainParameters,
    tips: Arc<ChainTips>,
    receipts: Arc<ReceiptArchive>,
    subscribers: Arc<SubscriberRegistry>,
    writer: SyncSender<WriterCommand>,
    preparer: SyncSender<SharedBlock>,
    prepared_blocks: BTreeMap<BlockId, SharedBlock>,
    deferred_commit: Option<Arc<FinalityProof>>,
}

impl Dispatcher {
    /// Creates a dispatcher, and starts the thread that prepares its blocks. A block is executed just before its parent
    /// becomes final, so preparing it on the push thread would delay the parent's push.
    pub(crate) fn new(
        parameters: ChainParameters,
        tips: Arc<ChainTips>,
        receipts: Arc<ReceiptArchive>,
        subscribers: Arc<SubscriberRegistry>,
        writer: SyncSender<WriterCommand>,
    ) -> std::io::Result<Self> {
        let (preparer, blocks) = sync_channel::<SharedBlock>(MAX_PREPARED_BLOCK_COUNT);
        let registry = subscribers.clone();
        std::thread::Builder::new().name("gateway-prepare".into()).spawn(move || {
            for block in blocks {
                let start_time = Instant::now();
                registry.prepare_deliveries(&mut block.lock());
                metrics::histogram!("tilbury_gateway_prepare_block_seconds").record(start_time.elapsed());
            }
        })?;
        let prepared_blocks = BTreeMap::new();
        Ok(Self { parameters, tips, receipts, subscribers, writer, preparer, prepared_blocks, deferred_commit: None })
    }

    /// Handles `events` until the channel closes, the writer fails, or a flush finds `is_stopping` set.
    pub(crate) fn run(mut self, mut events: mpsc::Receiver<ChainEvent>, is_stopping: &AtomicBool) {
        while let Some(event) = events.blocking_recv() {
            let is_last = matches!(event, ChainEvent::Flush(_)) && is_stopping.load(Ordering::Relaxed);
            if self.handle_event(event).is_err() || is_last {
                return;
            }
        }
    }

    fn handle_event(&mut self, event: ChainEvent) -> Result<(), SendError<WriterCommand>> {
        match event {
            ChainEvent::Executed(block) => self.prepare_block(block),
            ChainEvent::Committed(proof) => self.publish_commit(proof),
            ChainEvent::Finalized { blocks, proof } => self.publish_finalized(blocks, proof)?,
            ChainEvent::Flush(reply) => self.writer.send(WriterCommand::Flush(reply))?,
        }
        Ok(())
    }

    fn prepare_block(&mut self, executed: Arc<ExecutedBlock>) {
        let is_new =
            executed.id.height > self.tips.get_finalized_height() && !self.prepared_blocks.contains_key(&executed.id);
        if !is_new || self.prepared_blocks.len() >= MAX_PREPARED_BLOCK_COUNT {
            return;
        }
        self.tips.pending_blocks.lock().push(IndexedBlock::new(executed.clone()));
        let block = self.prepared_blocks.entry(executed.id).or_insert(create_shared_block(executed));
        // Publishing prepares whatever that thread has not.
        let _ = self.preparer.try_send(block.clone());
    }

    /// Pushes a committed child of the finalized block. A higher block waits until its parent is final, because the
    /// history store cannot prove its ancestors before.
    fn publish_commit(&mut self, proof: Arc<FinalityProof>) {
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

    fn publish_finalized(
        &mut self,
        blocks: Vec<Arc<ExecutedBlock>>,
        proof: Option<Arc<FinalityProof>>,
    ) -> Result<(), SendError<WriterCommand>> {
        let proof_time = Instant::now();
        let proven_height = proof.as_ref().map(|proof| proof.get_proven_header().height);
        let parent_height = blocks.first().and_then(|block| block.id.height.previous()).unwrap_or_default();
        if parent_height > self.tips.get_finalized_height() {
            self.tips.skipped_height.store(parent_height.0, Ordering::Relaxed);
        }
        let blocks = Vec::from_iter(blocks.into_iter().map(|executed| self.add_recent_block(executed)));
        if let Some(proof) = proof {
            let tip = self.create_tip(proof);
            self.tips.readable_height.send_modify(|height| *height = tip.header.height.max(*height));
            self.tips.raise_finalized_tip(&tip);
            metrics::gauge!("tilbury_gateway_finalized_height").set(self.tips.get_finalized_height().0 as f64);
        }
        for IndexedBlock { executed, .. } in blocks.iter().map(Arc::as_ref) {
            let prepared = self.prepared_blocks.remove(&executed.id);
            let block = prepared.unwrap_or_else(|| create_shared_block(executed.clone()));
            self.subscribers.publish_block(&mut block.lock(), FinalityMode::DirectChild, proof_time);
        }
        if let Some(proof) = self.deferred_commit.take() {
            self.publish_commit(proof);
        }
        blocks.into_iter().try_for_each(|block| self.writer.send(WriterCommand::Append(block)))?;
        proven_height.into_iter().try_for_each(|height| self.writer.send(WriterCommand::Complete(height)))?;
        let height = self.tips.get_finalized_height();
        self.prepared_blocks.retain(|id, _| id.height > height);
        self.tips.pending_blocks.lock().retain(|block| block.get_height() > height);
        Ok(())
    }

    /// Makes the receipts of the final block `executed` readable, with the indexes that it got while it was pending.
    fn add_recent_block(&self, executed: Arc<ExecutedBlock>) -> Arc<IndexedBlock> {
        let pending = self.tips.pending_blocks.lock().iter().find(|block| block.executed.id == executed.id).cloned();
        let block = pending.unwrap_or_else(|| IndexedBlock::new(executed));
        self.receipts.recent.add_block(block.clone());
        block
    }

    fn create_tip(&self, proof: Arc<FinalityProof>) -> Arc<Tip> {
        let latency_ms = tilbury_node::get_time_ms()
            .saturating_sub(self.parameters.get_slot_start_ms(proof.get_proven_header().slot));
        Arc::new(Tip::new(proof, latency_ms))
    }
}

fn create_shared_block(executed: Arc<ExecutedBlock>) -> SharedBlock {
    Arc::new(Mutex::new(PreparedBlock::new(executed)))
}
