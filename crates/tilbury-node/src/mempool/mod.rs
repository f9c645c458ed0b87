//! Transactions and operations on their way into a block.
//!
//! The node that accepts a transaction verifies it and broadcasts it in a batch. Validators verify batches as they
//! arrive, so a block that names them by digest needs neither their bytes nor their signature checks.

mod admission;
mod batcher;
#[cfg(test)]
pub(crate) mod fixtures;
mod flush_schedule;
mod gossip;
mod operations;
mod pool;
mod request_quota;
mod submission;
mod unsettled;
mod verification_pacer;
mod verifier;

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use parking_lot::{Condvar, Mutex};
use tilbury_network::Message;
use tilbury_types::{Batch, ChainParameters, Hash, NetworkKey};
use tokio::sync::{Semaphore, mpsc};

use self::admission::AdmissionQueue;
pub(crate) use self::gossip::request_batches;
use self::operations::OperationPool;
pub(crate) use self::operations::{submit_client_operation, submit_own_operation};
use self::pool::BatchPool;
pub(crate) use self::pool::{BatchClaim, PooledBatch, count_transactions};
pub(crate) use self::submission::submit_transactions;
use self::verification_pacer::VerificationPacer;
pub(crate) use self::verifier::{verify_block_batches, verify_partial_group};
use crate::NodeError;
use crate::clock::get_time_ms;
use crate::context::Context;

/// Number of full blocks that the pool can hold in addition to the unfinalized blocks.
const POOL_BLOCK_COUNT: usize = 5;
/// Maximum number of threads that verify batches, and of concurrent verifications of large submissions.
const MAX_VERIFIER_COUNT: usize = 4;
const EVICTED_COUNTER: &str = "tilbury_mempool_evicted_transactions_total";
const REPEATED_COUNTER: &str = "tilbury_mempool_repeated_transactions_total";

struct Batches {
    pool: BatchPool,
    /// Digests that held blocks lack. Their batches go to the driver even if the pool evicts them.
    awaited_digests: HashSet<Hash>,
    /// The batches of the executing block that no thread has taken for verification.
    block_batches: Vec<Arc<PooledBatch>>,
    pacer: VerificationPacer,
}

pub(crate) struct Mempool {
    batches: Mutex<Batches>,
    unverified_signal: Condvar,
    awaited_batches: mpsc::UnboundedSender<Arc<PooledBatch>>,
    admission: Mutex<AdmissionQueue>,
    /// [`BatchPool::count_backlog_of`] this node. A gateway does not verify its peers' batches, so their total is no
    /// reason to refuse a client.
    backlog_count: AtomicUsize,
    verification_permits: Semaphore,
    pub(crate) operations: Mutex<OperationPool>,
    operation_signal: Condvar,
}

impl Mempool {
    pub(crate) fn new(parameters: &ChainParameters, awaited_batches: mpsc::UnboundedSender<Arc<PooledBatch>>) -> Self {
        let pool = BatchPool::new(POOL_BLOCK_COUNT * parameters.max_block_transaction_count as usize);
        Self {
            batches: Mutex::new(Batches {
                pool,
                awaited_digests: HashSet::new(),
                block_batches: Vec::new(),
                pacer: Default::default(),
            }),
            unverified_signal: Condvar::new(),
            awaited_batches,
            admission: Mutex::default(),
            backlog_count: AtomicUsize::new(0),
            verification_permits: Semaphore::new(get_verifier_count()),
            operations: Mutex::default(),
            operation_signal: Condvar::new(),
        }
    }

    /// See [`BatchPool::insert_batch`].
    fn insert_batch(&self, pooled: PooledBatch, needs_verification: bool) -> Arc<PooledBatch> {
        let mut batches = self.batches.lock();
        let pooled = batches.pool.insert_batch(Arc::new(pooled), needs_verification);
        if batches.awaited_digests.remove(&pooled.batch.get_digest()) {
            // The driver has ended if the node is stopping.
            let _ = self.awaited_batches.send(pooled.clone());
        }
        pooled
    }

    /// Returns whether another copy of the batch `digest` would have no effect.
    fn is_redundant(&self, digest: &Hash, needs_verification: bool) -> bool {
        let batches = self.batches.lock();
        !batches.awaited_digests.contains(digest)
            && batches.pool.find_sufficient_copy(digest, needs_verification).is_some()
    }

    /// Wraps the `batches` of a block from disk, and serves them to peers for as long as the result is held.
    pub(crate) fn index_stored_batches(&self, batches: &[Arc<Batch>]) -> Vec<Arc<PooledBatch>> {
        let pool = &mut self.batches.lock().pool;
        let index_batch = |batch: &Arc<Batch>| {
            pool.get_batch(&batch.get_digest()).unwrap_or_else(|| {
                let pooled = Arc::new(PooledBatch::new(batch.clone(), NetworkKey::ZERO, 0));
                pool.index_batch(&pooled);
                pooled
            })
        };
        batches.iter().map(index_batch).collect()
    }

    fn get_batch(&self, digest: &Hash) -> Option<Arc<PooledBatch>> {
        self.batches.lock().pool.get_batch(digest)
    }

    /// Returns the held batches among `digests`. The driver receives the others when they arrive.
    pub(crate) fn get_or_await_batches(&self, digests: &[Hash]) -> Vec<Arc<PooledBatch>> {
        let Batches { pool, awaited_digests, .. } = &mut *self.batches.lock();
        let get_or_await = |digest: &Hash| {
            let pooled = pool.get_batch(digest);
            awaited_digests.extend(pooled.is_none().then_some(digest));
            pooled
        };
        digests.iter().filter_map(get_or_await).collect()
    }

    pub(crate) fn set_awaited_digests(&self, digests: HashSet<Hash>) {
        self.batches.lock().awaited_digests = digests;
    }

    /// See [`BatchPool::select_batches`].
    pub(crate) fn select_batches(
        &self,
        excluded: &HashSet<Hash>,
        max_transaction_count: usize,
    ) -> Vec<Arc<PooledBatch>> {
        self.batches.lock().pool.select_batches(excluded, max_transaction_count)
    }

    /// Records that the block which names `batches` is final.
    pub(crate) fn finalize_batches(&self, batches: Vec<Arc<PooledBatch>>) {
        self.batches.lock().pool.finalize_batches(batches, get_time_ms());
    }

    pub(crate) fn clear_batches(&self) {
        self.batches.lock().pool.clear_batches();
    }

    /// Returns the number of pending transactions that no block names.
    pub(crate) fn count_backlog(&self) -> usize {
        self.batches.lock().pool.count_backlog()
    }
}

fn get_verifier_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(MAX_VERIFIER_COUNT)
}

/// Starts the tasks and threads of the mempool. `messages` is the bulk channel.
pub(crate) fn start_mempool(
    context: &Arc<Context>,
    network_runtime: &tokio::runtime::Handle,
    messages: mpsc::UnboundedReceiver<Message>,
) -> Result<(), NodeError> {
    // A counter is absent from the metrics until its first use.
    [EVICTED_COUNTER, REPEATED_COUNTER].into_iter().for_each(|name| metrics::counter!(name).increment(0));
    network_runtime.spawn(gossip::receive_messages(context.clone(), messages));
    if context.events.is_some() {
        network_runtime.spawn(batcher::broadcast_batches(context.clone()));
    }
    if context.is_validator() {
        for _ in 0..get_verifier_count() {
            context.spawn_thread("verifier", |context| verifier::verify_batches(context))?;
        }
        context.spawn_thread("operations", |context| operations::verify_operations(context))?;
    }
    Ok(())
}
