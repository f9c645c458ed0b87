//! The part of admission that runs on the threads which read clients' requests.
//!
//! A transaction that the mempool would refuse is refused here from its sender and its size, before it is copied or
//! hashed, so that an overload costs the replica's thread nothing. The gate also bounds the work that waits for this
//! gateway's own CPU, which no validator's report covers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use tilbury_types::Address;

use super::rank::{RANK_COUNT, RankSet, RankTotals};
use super::usage::UsageTable;

/// Size of the unanswered transactions per verifier thread: about 17,000 transfers, or 150 ms of that thread.
const UNANSWERED_SIZE_PER_VERIFIER: usize = 3 << 20;
/// With more verifier threads than this, the replica's thread is the limit.
const MAX_COUNTED_VERIFIER_COUNT: usize = 4;
/// Size up to which a submission is small. It has twice that limit, because verification takes it first. Its verification
/// also costs too little to be worth saving, so unverified transactions, which anyone can send, do not count against it.
pub(super) const SMALL_SUBMISSION_SIZE: usize = 4096;

/// What a gateway's mempool currently admits. See [`crate::Mempool::get_admission_gate`].
#[derive(Debug)]
pub struct AdmissionGate {
    pub(super) usage: UsageTable,
    /// The [`RankSet`] for which the backlog has room: in a large submission, and in a small one.
    admitted_ranks: [AtomicU64; 2],
    /// Whether a transaction has lacked room since [`Self::take_refusal`].
    has_refusal: AtomicBool,
    retry_delay_us: AtomicU64,
    /// The size of the transactions that have passed the gate and have no result yet.
    unanswered_sizes: [AtomicUsize; RANK_COUNT],
    max_unanswered_size: usize,
}

/// One submission's share of the gateway's CPU. It must be kept until the submission has its results.
#[derive(Debug)]
pub struct AdmissionTicket {
    gate: Arc<AdmissionGate>,
    sizes: RankTotals,
}

impl AdmissionGate {
    pub(super) fn new(usage: UsageTable, verifier_count: usize) -> Self {
        Self {
            usage,
            admitted_ranks: [RankSet::ALL.0; 2].map(AtomicU64::new),
            has_refusal: AtomicBool::new(false),
            retry_delay_us: AtomicU64::new(0),
            unanswered_sizes: [0; RANK_COUNT].map(AtomicUsize::new),
            max_unanswered_size: UNANSWERED_SIZE_PER_VERIFIER * verifier_count.min(MAX_COUNTED_VERIFIER_COUNT),
        }
    }

    pub(super) fn publish_state(&self, admitted_ranks: [RankSet; 2], retry_delay_us: u64) {
        for (published_ranks, ranks) in self.admitted_ranks.iter().zip(admitted_ranks) {
            published_ranks.store(ranks.0, Ordering::Relaxed);
        }
        self.retry_delay_us.store(retry_delay_us, Ordering::Relaxed);
    }

    pub(super) fn record_refusal(&self) {
        self.has_refusal.store(true, Ordering::Relaxed);
    }

    /// Returns whether a transaction has lacked room since the last call.
    pub(super) fn take_refusal(&self) -> bool {
        self.has_refusal.swap(false, Ordering::Relaxed)
    }

    /// Returns the time after which the retry of a refused transaction is worthwhile.
    pub fn get_retry_delay_us(&self) -> u64 {
        self.retry_delay_us.load(Ordering::Relaxed)
    }

    /// Judges one submission, of whose `transactions` it gets the sender, the weight and the size in bytes. Returns for
    /// each whether it should be passed to the mempool. That can still refuse it.
    pub fn admit_transactions(
        self: Arc<Self>,
        transactions: impl Iterator<Item = (Address, usize, usize)> + Clone,
    ) -> (Vec<bool>, AdmissionTicket) {
        let submission_size: usize = transactions.clone().map(|(_, _, size)| size).sum();
        let is_small = submission_size <= SMALL_SUBMISSION_SIZE;
        let max_size = self.max_unanswered_size * if is_small { 2 } else { 1 };
        let unanswered_sizes = RankTotals(self.unanswered_sizes.each_ref().map(|size| size.load(Ordering::Relaxed)));
        // A rank counts only itself and the lower ones, so a large sender cannot use up the CPU of smaller ones.
        let RankSet(timely_bits) = unanswered_sizes.find_ranks_below(|_| max_size);
        let admitted_ranks = RankSet(timely_bits & self.admitted_ranks[usize::from(is_small)].load(Ordering::Relaxed));
        self.usage.warm_senders(transactions.clone().map(|(sender, _, _)| sender));
        let mut sizes = RankTotals::default();
        let admit_transaction = |(sender, weight, size)| {
            let rank = self.usage.find_rank(&sender, weight);
            let is_admitted = admitted_ranks.contains_rank(rank);
            if is_admitted {
                sizes.0[rank.0] += size;
            }
            is_admitted
        };
        let verdicts = Vec::from_iter(transactions.map(admit_transaction));
        if verdicts.contains(&false) {
            self.record_refusal();
        }
        for (total, size) in self.unanswered_sizes.iter().zip(sizes.0).filter(|(_, size)| *size > 0) {
            total.fetch_add(size, Ordering::Relaxed);
        }
        (verdicts, AdmissionTicket { gate: self, sizes })
    }
}

impl Drop for AdmissionTicket {
    fn drop(&mut self) {
        for (total, size) in self.gate.unanswered_sizes.iter().zip(self.sizes.0).filter(|(_, size)| *size > 0) {
            total.fetch_sub(size, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use tilbury_ledger::fixture::derive_keyless_address;

    use super::*;

    #[test]
    fn unanswered_work_refuses_its_own_rank_but_neither_a_smaller_sender_nor_a_small_submission() {
        let gate = Arc::new(AdmissionGate::new(UsageTable::new(Some(0), 750, 1), 1));
        let [large_sender, small_sender] = [0, 1].map(derive_keyless_address);
        gate.usage.record_acceptance(&large_sender, 1000);
        let admit_transaction = |sender, size| gate.clone().admit_transactions(std::iter::once((sender, 1, size)));
        let (verdicts, ticket) = admit_transaction(large_sender, UNANSWERED_SIZE_PER_VERIFIER);
        assert_eq!(verdicts, [true]);
        let cases = [(large_sender, 5000), (large_sender, 200), (small_sender, 5000)];
        assert_eq!(cases.map(|(sender, size)| admit_transaction(sender, size).0[0]), [false, true, true]);
        drop(ticket);
        assert_eq!(admit_transaction(large_sender, 5000).0, [true]);
    }
}
