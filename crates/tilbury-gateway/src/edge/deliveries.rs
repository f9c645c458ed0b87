//! Searches the new blocks for the transactions that a gateway has accepted, and submits missing ones to another gateway.
//!
//! The payer cannot do that, because its own retry would reach the same gateway through the edge. A needless repetition
//! is cheap: a gateway that has a copy from its peers does not send the transaction again.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tilbury_archive::ReceiptSelector;
use tilbury_types::{Height, TransactionId};

use super::submissions::{EncodedTransaction, send_transactions};
use super::upstream::Upstream;
use crate::buffer_pool::BufferPool;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Memory per retained transaction, besides its encoding.
const ENTRY_SIZE: usize = size_of::<EncodedTransaction>() + 3 * size_of::<TransactionId>();
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Number of newly final blocks of which one must have a transaction. Two can be older than its acceptance, and the third
/// can be proposed while it is in transit. Blocks that are not final do not count, because a gateway can invent them.
const MAX_FINALITY_BLOCK_COUNT: u64 = 4;
/// It bounds the memory while no block becomes final.
const MAX_WAIT_TIME: Duration = Duration::from_secs(30);

/// The accepted transactions that have no receipt yet.
pub(super) struct Deliveries {
    pub(super) upstream: Arc<Upstream>,
    ids: Mutex<HashSet<TransactionId>>,
    memory: Arc<BufferPool>,
}

impl Deliveries {
    pub(super) fn new(upstream: Arc<Upstream>, max_size: usize) -> Self {
        Self { upstream, ids: Mutex::default(), memory: BufferPool::new("accepted transactions", max_size) }
    }

    /// Monitors the new ones of `transactions`, which the gateway at `gateway_index` has accepted, if they fit the memory.
    pub(super) fn start_delivery(self: Arc<Self>, gateway_index: usize, mut transactions: Vec<EncodedTransaction>) {
        let size = transactions.iter().map(|transaction| transaction.bytes.len() + ENTRY_SIZE).sum();
        let Ok(reservation) = self.memory.reserve_bytes(size) else { return };
        let mut monitored_ids = self.ids.lock();
        transactions.retain(|transaction| monitored_ids.insert(transaction.id));
        drop(monitored_ids);
        let (ids, upstream) = (Vec::from_iter(transactions.iter().map(|it| it.id)), self.upstream.clone());
        let searched_height = upstream.tips.get_finalized_height();
        tokio::spawn(async move {
            Delivery { upstream, gateway_index, missing: transactions, searched_height }.monitor_delivery().await;
            let mut monitored_ids = self.ids.lock();
            ids.iter().for_each(|id| _ = monitored_ids.remove(id));
            drop(reservation);
        });
    }
}

/// The transactions that one gateway has accepted in one request.
struct Delivery {
    upstream: Arc<Upstream>,
    gateway_index: usize,
    /// Those in no searched block.
    missing: Vec<EncodedTransaction>,
    searched_height: Height,
}

impl Delivery {
    async fn monitor_delivery(mut self) {
        let (upstream, gateway_index) = (self.upstream.clone(), self.gateway_index);
        let is_silent = |index: usize| upstream.links[index].state.read().is_silent();
        let has_failed = || is_silent(gateway_index) && !(0..upstream.links.len()).all(is_silent);
        let start_time = Instant::now();
        let missing_count = loop {
            self.wait_for_receipts(has_failed).await;
            let (missing_count, was_silent) = (self.missing.len(), has_failed());
            if missing_count == 0 {
                return;
            }
            match (self.repeat_submission().await, was_silent) {
                (true, false) => break missing_count,
                // The gateway that was silent is still the only one that has them.
                (false, true) if start_time.elapsed() < MAX_WAIT_TIME => tokio::time::sleep(RETRY_INTERVAL).await,
                _ => return,
            }
        };
        // A transaction also has no receipt if it has executed long ago, or if blocks skip it. That is no gateway's fault.
        self.wait_for_receipts(|| false).await;
        if self.missing.len() < missing_count {
            metrics::counter!("tilbury_gateway_upstream_lost_transactions_total")
                .increment((missing_count - self.missing.len()) as u64);
            upstream.links[gateway_index].state.write().record_lost_submission();
        }
    }

    /// Submits the missing transactions to another gateway, and returns whether one has answered. Without one, it tries their
    /// first gateway too, which can have restarted.
    async fn repeat_submission(&self) -> bool {
        let start_time = Instant::now();
        while send_transactions(&self.upstream, &self.missing, Some(self.gateway_index)).await.is_err() {
            if start_time.elapsed() > MAX_WAIT_TIME
                || send_transactions(&self.upstream, &self.missing, None).await.is_ok()
            {
                return false;
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        true
    }

    /// Searches new blocks until no transaction is missing, the missing ones are late, or `is_cancelled` returns `true`.
    async fn wait_for_receipts(&mut self, is_cancelled: impl Fn() -> bool) {
        let (start_time, end_height) = (Instant::now(), Height(self.searched_height.0 + MAX_FINALITY_BLOCK_COUNT));
        while !self.missing.is_empty()
            && self.searched_height < end_height
            && start_time.elapsed() < MAX_WAIT_TIME
            && !is_cancelled()
        {
            tokio::time::sleep(POLL_INTERVAL).await;
            let height = self.upstream.tips.get_finalized_height();
            if height == self.searched_height {
                continue;
            }
            let blocks = self.upstream.tips.recent_blocks.list_blocks(height);
            for block in blocks.iter().filter(|block| block.get_height() > self.searched_height) {
                block.wait_for_selector_index().await;
                let has_receipt = |id: &TransactionId| block.find_receipt(ReceiptSelector::Id(*id)).is_some();
                self.missing.retain(|it| !it.keyed_receipt_id.iter().chain([&it.id]).any(has_receipt));
            }
            self.searched_height = height;
        }
    }
}
