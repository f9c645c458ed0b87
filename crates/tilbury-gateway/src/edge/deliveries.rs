//! Keeps each transaction that a gateway has accepted until it is final or has expired, and submits it again if it is late.
//!
//! The payer cannot do that, because its own retry would reach the same gateway through the edge. A needless repetition
//! is cheap: a gateway that has a copy from its peers does not send the transaction again.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::HeaderValue;
use parking_lot::Mutex;
use tilbury_api::{ErrorCode, LookupRequest, QUEUED_PREFERENCE, TransactionState, paths};
use tilbury_archive::ReceiptSelector;
use tilbury_client::internal::compute_retry_delay;
use tilbury_types::{ChainParameters, Height, MAX_VALIDITY_MS, TransactionId, decode, encode};

use super::gateway_link::{LAG_TIMEOUT, UpstreamRequest};
use super::submissions::{EncodedTransaction, send_transactions};
use super::upstream::Upstream;
use crate::failure::{Failure, Result};

/// Memory per retained transaction, besides its encoding.
const ENTRY_SIZE: usize = size_of::<EncodedTransaction>() + 2 * size_of::<TransactionId>();
/// Once half of the memory is used, a submission needs this many times its size, so the largest are refused first.
const FREE_SIZE_FACTOR: usize = 64;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Number of newly final blocks of which one must have a transaction. Two can be older than its acceptance, and the third
/// can be proposed while it is in transit. Blocks that are not final do not count, because a gateway can invent them.
const MAX_FINALITY_BLOCK_COUNT: u64 = 4;
/// That number doubles with each repetition, up to this many times. A transaction can wait for funds until it expires.
const MAX_DOUBLING_COUNT: u32 = 4;
/// Number of those periods for which an overloaded gateway's word that it has queued a transaction prevents a repetition.
const MAX_QUEUED_PERIOD_COUNT: usize = 3;
/// The length of a period while no block becomes final.
const MAX_WAIT_TIME: Duration = Duration::from_secs(30);

#[derive(Default)]
struct Retained {
    ids: HashSet<TransactionId>,
    size: usize,
}

/// The accepted transactions that have no receipt yet.
pub(super) struct Deliveries {
    pub(super) upstream: Arc<Upstream>,
    parameters: ChainParameters,
    retained: Mutex<Retained>,
    max_size: usize,
}

fn measure_size(transaction: &EncodedTransaction) -> usize {
    transaction.entry.as_bytes().len() + ENTRY_SIZE
}

impl Deliveries {
    pub(super) fn new(upstream: Arc<Upstream>, parameters: ChainParameters, max_size: usize) -> Self {
        Self { upstream, parameters, retained: Mutex::default(), max_size }
    }

    /// Refuses `transactions` unless there is memory to retain them. The limit of request bodies bounds what concurrent
    /// submissions add beyond it.
    pub(super) fn check_memory(&self, transactions: &[EncodedTransaction]) -> Result<()> {
        let size: usize = transactions.iter().map(measure_size).sum();
        let used_size = self.retained.lock().size;
        if used_size <= self.max_size / 2 || used_size + FREE_SIZE_FACTOR * size <= self.max_size {
            return Ok(());
        }
        let message =
            format!("edge retains {used_size} bytes of transactions that are not final, limit {}", self.max_size);
        Err(Failure::new(ErrorCode::Overloaded, message))
    }

    /// Monitors the new ones of `transactions`, which the gateway at `gateway_index` has accepted.
    pub(super) fn start_delivery(self: &Arc<Self>, gateway_index: usize, mut transactions: Vec<EncodedTransaction>) {
        let mut retained = self.retained.lock();
        transactions.retain(|transaction| retained.ids.insert(*transaction.entry.get_id()));
        retained.size += transactions.iter().map(measure_size).sum::<usize>();
        drop(retained);
        let delivery = Delivery {
            deliveries: self.clone(),
            gateway_index,
            missing: transactions,
            searched_height: self.upstream.tips.get_finalized_height(),
            repetition_count: 0,
            suspected_index: None,
        };
        delivery.spawn_monitor();
    }
}

/// The transactions that one gateway has accepted in one request.
struct Delivery {
    deliveries: Arc<Deliveries>,
    gateway_index: usize,
    /// Those in no searched block that have not expired.
    missing: Vec<EncodedTransaction>,
    searched_height: Height,
    /// Number of gateways that had accepted them before.
    repetition_count: u32,
    /// The previous one of those, if it seemed healthy. It has lost them if they execute now.
    suspected_index: Option<usize>,
}

impl Delivery {
    fn spawn_monitor(self) {
        if !self.missing.is_empty() {
            tokio::spawn(self.monitor_delivery());
        }
    }

    /// Returns whether the gateway is silent while another is not.
    fn has_gateway_failed(&self) -> bool {
        let links = &self.deliveries.upstream.links;
        links[self.gateway_index].state.read().is_silent() && !links.iter().all(|link| link.state.read().is_silent())
    }

    async fn monitor_delivery(mut self) {
        if self.repetition_count > 0 {
            // A silent gateway can be the only one that accepts them, and must not get them again at once.
            tokio::time::sleep(compute_retry_delay(self.repetition_count, Duration::ZERO)).await;
        }
        let mut queued_period_count = 0;
        let queued = loop {
            self.wait_for_receipts().await;
            if self.missing.is_empty() || self.has_gateway_failed() {
                break Vec::new();
            }
            let may_be_queued = queued_period_count < MAX_QUEUED_PERIOD_COUNT
                && self.deliveries.upstream.links[self.gateway_index].state.read().is_overloaded();
            let queued = self.apply_states(may_be_queued).await;
            if !self.missing.is_empty() || queued.is_empty() {
                break queued;
            }
            self.missing = queued;
            queued_period_count += 1;
        };
        Self { deliveries: self.deliveries.clone(), missing: queued, suspected_index: None, ..self }.spawn_monitor();
        self.repeat_submission().await;
    }

    /// Asks the gateway about the late transactions, if that can save their repetition. It releases those that were final
    /// before their submission, and removes and returns those that the gateway has queued, if they `may_be_queued`.
    async fn apply_states(&mut self, may_be_queued: bool) -> Vec<EncodedTransaction> {
        // The first gateway could hide that it has discarded a transaction, so only a second one is believed.
        let may_be_final = self.repetition_count > 0;
        if !may_be_queued && !may_be_final {
            return Vec::new();
        }
        let Some(states) = self.fetch_states().await else { return Vec::new() };
        let is_final = |state: &TransactionState| may_be_final && matches!(state, TransactionState::Final { .. });
        let is_queued = |state: &TransactionState| {
            may_be_queued && matches!(state, TransactionState::Queued | TransactionState::Pending)
        };
        let (mut states, mut final_ids, mut queued_ids) = (states.into_iter(), HashSet::new(), HashSet::new());
        for transaction in &self.missing {
            for state in states.by_ref().take(transaction.iterate_receipt_ids().count()) {
                final_ids.extend(is_final(&state).then_some(*transaction.entry.get_id()));
                queued_ids.extend(is_queued(&state).then_some(*transaction.entry.get_id()));
            }
        }
        self.release_transactions(|transaction| final_ids.contains(transaction.entry.get_id()));
        self.missing.extract_if(.., |transaction| queued_ids.contains(transaction.entry.get_id())).collect()
    }

    /// Returns the gateway's state of each receipt ID of the missing transactions.
    async fn fetch_states(&self) -> Option<Vec<TransactionState>> {
        let validity_block_count = MAX_VALIDITY_MS.div_ceil(self.deliveries.parameters.slot_duration_ms);
        let has_offline = self.missing.iter().any(|transaction| transaction.entry.is_offline());
        let from_height =
            Height(if has_offline { 0 } else { self.searched_height.0.saturating_sub(validity_block_count) });
        let ids = self.missing.iter().flat_map(EncodedTransaction::iterate_receipt_ids).collect();
        let mut request =
            UpstreamRequest::new_post(paths::TRANSACTION_LOOKUP, encode(&LookupRequest { from_height, ids }));
        request.headers.insert(QUEUED_PREFERENCE.0, HeaderValue::from_static(QUEUED_PREFERENCE.1));
        let response = self.deliveries.upstream.links[self.gateway_index].send_request(&request, false);
        decode(&tokio::time::timeout(LAG_TIMEOUT, response).await.ok()?.ok()?.body).ok()
    }

    /// Submits the missing transactions until a gateway has accepted each, or it is final or has expired. No refusal ends
    /// that, because its cause can end too, and one gateway can lie.
    async fn repeat_submission(mut self) {
        let upstream = self.deliveries.upstream.clone();
        let mut attempt_count = 0;
        while !self.missing.is_empty() {
            let is_suspected = !self.has_gateway_failed();
            let result = match send_transactions(&upstream, &self.missing, Some(self.gateway_index)).await {
                // The only reachable gateway can be the one that has accepted them, and it can have restarted.
                Err(_) => send_transactions(&upstream, &self.missing, None).await,
                result => result,
            };
            if let Ok((gateway_index, errors)) = result {
                let mut errors = errors.iter();
                let accepted = self.missing.extract_if(.., |_| errors.next().is_some_and(Option::is_none)).collect();
                let suspected_index = Some(self.gateway_index).filter(|index| is_suspected && *index != gateway_index);
                let deliveries = self.deliveries.clone();
                let repetition_count = self.repetition_count.saturating_add(1);
                Self { deliveries, gateway_index, missing: accepted, repetition_count, suspected_index, ..self }
                    .spawn_monitor();
            }
            if !self.missing.is_empty() {
                attempt_count += 1;
                tokio::time::sleep(compute_retry_delay(attempt_count, upstream.get_retry_delay())).await;
                self.search_new_blocks().await;
            }
        }
    }

    /// Searches new blocks until no transaction is missing, the missing ones are late, or the gateway fails.
    async fn wait_for_receipts(&mut self) {
        let start_time = Instant::now();
        let start_height = self.searched_height;
        let block_count = MAX_FINALITY_BLOCK_COUNT << self.repetition_count.min(MAX_DOUBLING_COUNT);
        while !self.missing.is_empty()
            && self.searched_height.0 < start_height.0 + block_count
            && start_time.elapsed() < MAX_WAIT_TIME
            && !self.has_gateway_failed()
        {
            tokio::time::sleep(POLL_INTERVAL).await;
            let is_timely = self.searched_height.0 < start_height.0 + MAX_FINALITY_BLOCK_COUNT;
            let final_count = self.search_new_blocks().await;
            // A transaction also has no receipt if it has executed long ago, or if blocks skip it. That is no gateway's fault.
            if let Some(index) = self.suspected_index.filter(|_| is_timely && final_count > 0) {
                metrics::counter!("tilbury_gateway_upstream_lost_transactions_total").increment(final_count as u64);
                self.deliveries.upstream.links[index].state.write().record_lost_submission();
            }
        }
    }

    /// Releases the transactions that the new final blocks have executed or that have expired. Returns the number of the
    /// executed ones.
    async fn search_new_blocks(&mut self) -> usize {
        let tips = self.deliveries.upstream.tips.clone();
        let tip = tips.get_finalized_tip();
        if tip.header.height == self.searched_height {
            return 0;
        }
        let previous_count = self.missing.len();
        let searched_height = std::mem::replace(&mut self.searched_height, tip.header.height);
        let blocks = tips.recent_blocks.list_blocks(tip.header.height);
        for block in blocks.iter().filter(|block| block.get_height() > searched_height) {
            block.wait_for_selector_index().await;
            let has_receipt = |id| block.find_receipt(ReceiptSelector::Id(id)).is_some();
            self.release_transactions(|transaction| transaction.iterate_receipt_ids().any(has_receipt));
        }
        let final_count = previous_count - self.missing.len();
        // A final block's time proves the expiry, which the edge's own clock would not.
        let final_time_ms = self.deliveries.parameters.get_slot_start_ms(tip.header.slot);
        self.release_transactions(|transaction| transaction.entry.get_valid_until_ms() < final_time_ms);
        final_count
    }

    fn release_transactions(&mut self, is_released: impl Fn(&EncodedTransaction) -> bool) {
        let released = Vec::from_iter(self.missing.extract_if(.., |transaction| is_released(transaction)));
        if released.is_empty() {
            return;
        }
        // The memory limit counts only the remaining ones.
        self.missing.shrink_to_fit();
        let mut retained = self.deliveries.retained.lock();
        for transaction in &released {
            retained.ids.remove(transaction.entry.get_id());
            retained.size -= measure_size(transaction);
        }
    }
}
