//! The queues of a gateway's blocking reads. Each has its own threads, so that one kind of read delays no other.

use crate::read_queue::ReadQueue;

pub(crate) struct ReadQueues {
    /// Reads of streams and blocks, and catch-up planning.
    pub(crate) bulk_reads: ReadQueue,
    /// Look-ups of transaction states. No payment waits for them, so their threads have a low priority.
    pub(crate) lookup_reads: ReadQueue,
    /// Proofs by ID or key. An unknown one searches the whole index, so no backlog queues behind them.
    pub(crate) selector_reads: ReadQueue,
    /// The small reads that a push can wait for. They never queue behind `bulk_reads`.
    pub(crate) header_reads: ReadQueue,
    /// Exports of receipts and writes of checkpoints, on one low-priority thread.
    pub(crate) background_jobs: ReadQueue,
    /// Proofs of several accounts at once.
    pub(crate) state_reads: ReadQueue,
}

impl ReadQueues {
    pub(crate) fn start(thread_count: usize) -> std::io::Result<Self> {
        Ok(Self {
            bulk_reads: ReadQueue::start("gateway-read", thread_count, || {})?,
            lookup_reads: ReadQueue::start("gateway-lookup", thread_count, tilbury_node::lower_thread_priority)?,
            selector_reads: ReadQueue::start("gateway-proof", thread_count, || {})?,
            header_reads: ReadQueue::start("gateway-header", 1, || {})?,
            background_jobs: ReadQueue::start("gateway-export", 1, tilbury_node::lower_thread_priority)?,
            state_reads: ReadQueue::start("gateway-state", thread_count, || {})?,
        })
    }
}
