//! The queue of accepted transactions that this node has not yet put in a batch.
//!
//! Each sender has a rate limit. Its excess waits in a queue of its own, so a burst delays no other sender.
//! During a stall and the recovery from it, all senders together have one too, of which one sender gets half.

use std::collections::{HashMap, VecDeque};

use tilbury_types::{Address, BatchEntry};

/// Rate at which one sender's transactions enter batches at one node.
const SENDER_TRANSACTIONS_PER_MS: u64 = 20;
/// Number of transactions that a sender can send at once without delay.
const SENDER_BURST_COUNT: u64 = 2000;
/// Maximum number of delayed transactions of one sender.
const MAX_SENDER_DELAYED_COUNT: usize = 100_000;
/// Maximum number of delayed transactions of all senders.
const MAX_DELAYED_COUNT: usize = 400_000;

/// The queue is full for the transaction's sender.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct QueueFull;

#[derive(Default)]
struct SenderBucket {
    /// Transactions released and not yet offset by the passage of time.
    used_count: u64,
    delayed: VecDeque<BatchEntry>,
}

/// Accepted transactions, in the order in which they enter batches.
#[derive(Default)]
pub(super) struct AdmissionQueue {
    ready: VecDeque<BatchEntry>,
    buckets: HashMap<Address, SenderBucket>,
    delayed_count: usize,
    refill_time_ms: u64,
}

impl AdmissionQueue {
    /// Queues `entry`, whose signature the caller has verified.
    pub(super) fn push_entry(&mut self, entry: BatchEntry) -> Result<(), QueueFull> {
        let bucket = self.buckets.entry(entry.get_transaction().body.sender).or_default();
        if bucket.used_count < SENDER_BURST_COUNT && bucket.delayed.is_empty() {
            bucket.used_count += 1;
            self.ready.push_back(entry);
        } else if bucket.delayed.len() < MAX_SENDER_DELAYED_COUNT && self.delayed_count < MAX_DELAYED_COUNT {
            bucket.delayed.push_back(entry);
            self.delayed_count += 1;
        } else {
            return Err(QueueFull);
        }
        Ok(())
    }

    /// Removes the transactions that the rate limits allow at `now_ms`. `total_per_ms` limits all senders together.
    pub(super) fn take_ready(&mut self, now_ms: u64, total_per_ms: Option<u64>) -> Vec<BatchEntry> {
        let elapsed_ms = now_ms.saturating_sub(self.refill_time_ms);
        let max_count = total_per_ms.map_or(u64::MAX, |rate| elapsed_ms.saturating_mul(rate));
        let refill_count = elapsed_ms.saturating_mul(SENDER_TRANSACTIONS_PER_MS).min(max_count.div_ceil(2));
        self.refill_time_ms = now_ms;
        self.buckets.retain(|_, bucket| {
            bucket.used_count = bucket.used_count.saturating_sub(refill_count);
            let released_count = bucket.delayed.len().min((SENDER_BURST_COUNT - bucket.used_count) as usize);
            self.ready.extend(bucket.delayed.drain(..released_count));
            self.delayed_count -= released_count;
            bucket.used_count += released_count as u64;
            bucket.used_count > 0
        });
        self.ready.drain(..max_count.min(self.ready.len() as u64) as usize).collect()
    }

    /// Returns the number of transactions that their senders' rate limits no longer delay.
    pub(super) fn count_ready(&self) -> usize {
        self.ready.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mempool::fixtures::build_entries;

    #[test]
    fn burst_is_paced_and_delays_no_other_sender() {
        let mut queue = AdmissionQueue::default();
        let burst = build_entries(0, 0..2300);
        let other = build_entries(1, 0..1);
        burst.iter().chain(&other).for_each(|entry| queue.push_entry(entry.clone()).unwrap());
        assert_eq!(queue.take_ready(0, None), [&burst[..2000], &other].concat());
        assert_eq!(queue.take_ready(10, None), burst[2000..2200]);
        assert_eq!(queue.take_ready(20, None), burst[2200..]);
        assert_eq!(queue.take_ready(30, None), []);
    }

    #[test]
    fn total_rate_limits_all_senders_and_its_end_releases_the_rest() {
        let mut queue = AdmissionQueue::default();
        let entries = [build_entries(0, 0..50), build_entries(1, 0..50)].concat();
        entries.iter().for_each(|entry| queue.push_entry(entry.clone()).unwrap());
        assert_eq!(queue.take_ready(60, Some(1)), entries[..60]);
        assert_eq!(queue.take_ready(62, Some(5)), entries[60..70]);
        assert_eq!(queue.count_ready(), 30);
        assert_eq!(queue.take_ready(63, None), entries[70..]);
    }

    #[test]
    fn burst_delays_no_other_sender_under_the_total_rate() {
        let mut queue = AdmissionQueue::default();
        let entry = build_entries(0, 0..1).remove(0);
        (0..50_000).for_each(|_| queue.push_entry(entry.clone()).unwrap());
        (1..=100).for_each(|step| _ = queue.take_ready(step * 10, Some(6)));
        let other = build_entries(1, 0..1).remove(0);
        queue.push_entry(other.clone()).unwrap();
        assert_eq!(queue.take_ready(1010, Some(6))[0], other);
    }

    #[test]
    fn refuses_only_the_sender_whose_queue_is_full() {
        let mut queue = AdmissionQueue::default();
        let entry = build_entries(0, 0..1).remove(0);
        let accepted_count =
            std::iter::repeat_with(|| queue.push_entry(entry.clone())).take_while(Result::is_ok).count();
        assert_eq!(accepted_count, 102_000);
        assert_eq!(queue.push_entry(build_entries(1, 0..1).remove(0)), Ok(()));
    }
}
