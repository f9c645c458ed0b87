//! Turns accepted transactions into batches, broadcasts them, and repeats those that no block takes.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tilbury_network::Channel;
use tilbury_types::{Batch, BatchEntry, MAX_BATCH_TRANSACTION_COUNT};

use super::PooledBatch;
use super::gossip::BulkMessage;
use crate::clock::get_time_ms;
use crate::context::Context;

/// Time between the batches of a busy node.
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// Time between updates of the backlog while the node accepts nothing.
const IDLE_INTERVAL: Duration = Duration::from_millis(50);
/// Number of slots from a batch's broadcast to the final block whose lack of it causes another broadcast.
const REPEAT_SLOT_COUNT: u64 = 2;

pub(super) async fn broadcast_batches(context: Arc<Context>) {
    let mut batcher = Batcher { context: &context, unconfirmed: VecDeque::new() };
    let mempool = &context.mempool;
    loop {
        if mempool.admission.lock().is_empty() {
            let _ = tokio::time::timeout(IDLE_INTERVAL, mempool.admission_signal.notified()).await;
        }
        let now_ms = get_time_ms();
        let mut entries = mempool.admission.lock().take_ready(now_ms).into_iter();
        while entries.len() > 0 {
            batcher.send_batch(entries.by_ref().take(MAX_BATCH_TRANSACTION_COUNT).collect(), now_ms);
        }
        batcher.repeat_batches(now_ms);
        mempool.backlog_count.store(mempool.count_backlog(), Ordering::Relaxed);
        tokio::time::sleep(BATCH_INTERVAL).await;
    }
}

struct Batcher<'a> {
    context: &'a Context,
    /// This node's batches with the time of their last broadcast, oldest first. The pool bounds their number.
    unconfirmed: VecDeque<(u64, Weak<PooledBatch>)>,
}

impl Batcher<'_> {
    fn send_batch(&mut self, entries: Vec<BatchEntry>, now_ms: u64) {
        let batch = Batch::new(entries).expect("the chunk size is a valid batch size");
        self.context.network.broadcast(Channel::Bulk, BulkMessage::from_batch(&batch).to_payload());
        let pooled = Arc::new(PooledBatch::new(batch, self.context.status.borrow().network_key, now_ms));
        pooled.mark_valid();
        self.unconfirmed.push_back((now_ms, Arc::downgrade(&pooled)));
        self.context.mempool.insert_batch(pooled, false);
    }

    /// Repeats batches that were lost in a partition or a restart. A batch is lost, and not merely waiting, if blocks
    /// of later slots are final.
    fn repeat_batches(&mut self, now_ms: u64) {
        let parameters = &self.context.genesis.parameters;
        let finalized_time_ms = parameters.get_slot_start_ms(self.context.status.borrow().finalized_slot);
        let last_due_time_ms = finalized_time_ms.saturating_sub(REPEAT_SLOT_COUNT * parameters.slot_duration_ms);
        for _ in 0..self.unconfirmed.len() {
            let Some((_, batch)) = self.unconfirmed.pop_front_if(|entry| entry.0 < last_due_time_ms) else { break };
            if let Some(pooled) = batch.upgrade().filter(|pooled| !pooled.is_executed()) {
                self.context.network.broadcast(Channel::Bulk, BulkMessage::from_batch(&pooled.batch).to_payload());
                self.unconfirmed.push_back((now_ms, batch));
            }
        }
    }
}
