//! Searches the new blocks for the transactions that a gateway has accepted, and submits missing ones to another gateway.
//!
//! The payer cannot do that, because its own retry would reach the same gateway through the edge. A needless repetition
//! is cheap: a gateway that has a copy from its peers does not send the transaction again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tilbury_archive::ReceiptSelector;
use tilbury_types::{ChainId, Height, Transaction, TransactionId};

use super::submissions::send_transactions;
use super::upstream::Upstream;
use crate::http::compute_keyed_receipt_id;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Number of newly final blocks of which one must have a transaction. Two can be older than its acceptance, and the third
/// can be proposed while it is in transit. Blocks that are not final do not count, because a gateway can invent them.
const MAX_FINALITY_BLOCK_COUNT: u64 = 4;
/// It bounds the memory while no block becomes final.
const MAX_WAIT_TIME: Duration = Duration::from_secs(30);

/// The transactions that one gateway has accepted in one request.
pub(super) struct Delivery {
    upstream: Arc<Upstream>,
    gateway_index: usize,
    /// Those in no searched block, each with the IDs that its first receipt can have.
    missing: Vec<(Transaction, [Option<TransactionId>; 2])>,
    searched_height: Height,
}

impl Delivery {
    pub(super) fn new(upstream: Arc<Upstream>, gateway_index: usize) -> Self {
        let height = upstream.tips.get_finalized_height();
        Self { upstream, gateway_index, missing: Vec::new(), searched_height: height }
    }

    pub(super) fn add_transaction(&mut self, chain_id: &ChainId, transaction: Transaction) {
        let ids = [Some(transaction.body.compute_id(chain_id)), compute_keyed_receipt_id(chain_id, &transaction.body)];
        self.missing.push((transaction, ids));
    }

    pub(super) async fn monitor_delivery(mut self) {
        let (upstream, gateway_index) = (self.upstream.clone(), self.gateway_index);
        let is_silent = |index: usize| upstream.links[index].state.read().is_silent();
        let has_failed = || is_silent(gateway_index) && !(0..upstream.links.len()).all(is_silent);
        self.wait_for_receipts(has_failed).await;
        let (missing_count, was_silent) = (self.missing.len(), has_failed());
        let transactions = Vec::from_iter(self.missing.iter().map(|(transaction, _)| transaction));
        // If the repetition fails, the payer's own retry remains.
        if missing_count == 0
            || send_transactions(&upstream, &transactions, Some(gateway_index)).await.is_err()
            || was_silent
        {
            return;
        }
        // A transaction also has no receipt if it has executed long ago, or if blocks skip it. That is no gateway's fault.
        self.wait_for_receipts(|| false).await;
        if self.missing.len() < missing_count {
            metrics::counter!("tilbury_gateway_upstream_lost_transactions_total")
                .increment((missing_count - self.missing.len()) as u64);
            upstream.links[gateway_index].state.write().record_lost_submission();
        }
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
                self.missing.retain(|(_, ids)| !ids.iter().flatten().any(has_receipt));
            }
            self.searched_height = height;
        }
    }
}
