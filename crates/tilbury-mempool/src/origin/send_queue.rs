//! The queue of accepted transactions that this gateway has not yet put in a batch.
//!
//! Each sender has a rate limit. Its excess waits in a queue of its own, so a burst delays no other sender. The rate is
//! between a quarter and a half of the *total rate*, which is the weight per second that blocks and links can take.

use std::collections::{BTreeMap, VecDeque};

use hashbrown::HashMap;
use tilbury_types::{Address, BatchEntry};

use crate::rate_limit::{RateLimit, TokenBucket};

/// Rate at which one sender's transactions enter batches if that is between a quarter and a half of the total rate.
const SENDER_TRANSACTIONS_PER_SECOND: usize = 20_000;
/// Number of a sender's transactions that can always enter batches at once.
const MIN_SENDER_BURST_COUNT: usize = 2000;
/// Maximum number of delayed transactions of one sender.
const MAX_SENDER_DELAYED_COUNT: usize = 100_000;
/// Maximum number of delayed transactions of all senders.
const MAX_DELAYED_COUNT: usize = 400_000;

fn compute_sender_limit(total_rate: usize) -> RateLimit {
    let tokens_per_second = SENDER_TRANSACTIONS_PER_SECOND.clamp(total_rate / 4, total_rate.div_ceil(2));
    RateLimit { tokens_per_second, burst_count: MIN_SENDER_BURST_COUNT.max(tokens_per_second / 10) }
}

/// Transactions in the order of their arrival.
#[derive(Debug, Default)]
struct EntryQueue {
    entries: VecDeque<BatchEntry>,
    weight: usize,
}

impl EntryQueue {
    fn push_entry(&mut self, entry: BatchEntry) {
        self.weight += entry.get_weight();
        self.entries.push_back(entry);
    }

    /// Removes the oldest transactions until they weigh `min_weight`.
    fn take_entries(&mut self, min_weight: usize) -> Vec<BatchEntry> {
        let remaining_weight = self.weight.saturating_sub(min_weight);
        let take_entry = || {
            let entry = self.entries.pop_front_if(|_| self.weight > remaining_weight)?;
            self.weight -= entry.get_weight();
            Some(entry)
        };
        std::iter::from_fn(take_entry).collect()
    }

    /// Moves the transactions whose weight exceeds `max_weight` to `oversized`, and returns their total weight.
    fn extract_oversized(&mut self, max_weight: usize, oversized: &mut Vec<BatchEntry>) -> usize {
        // Each weight is at least 1, so a queue of plain transfers needs no scan.
        if self.weight - self.entries.len() < max_weight {
            return 0;
        }
        let previous_weight = self.weight;
        self.entries.retain(|entry| {
            let is_oversized = entry.get_weight() > max_weight;
            if is_oversized {
                self.weight -= entry.get_weight();
                oversized.push(entry.clone());
            }
            !is_oversized
        });
        previous_weight - self.weight
    }
}

/// Accepted transactions, in the order in which they enter batches.
#[derive(Debug, Default)]
pub(super) struct SendQueue {
    /// The transactions that only the send window delays.
    ready: EntryQueue,
    delayed: BTreeMap<Address, EntryQueue>,
    delayed_count: usize,
    sender_buckets: HashMap<Address, TokenBucket>,
}

impl SendQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.ready.entries.is_empty() && self.delayed.is_empty()
    }

    pub(super) fn count_ready(&self) -> usize {
        self.ready.weight
    }

    pub(super) fn count_all(&self) -> usize {
        self.ready.weight + self.delayed_count
    }

    pub(super) fn find_max_delayed_weight(&self) -> usize {
        self.delayed.values().map(|queue| queue.weight).max().unwrap_or(0)
    }

    pub(super) fn is_delayed(&self, sender: &Address) -> bool {
        self.delayed.contains_key(sender)
    }

    /// Returns whether there is room for another transaction of `sender`. There always is unless that sender is delayed.
    pub(super) fn has_capacity(&self, sender: &Address) -> bool {
        let is_below_limits =
            |queue: &EntryQueue| queue.weight < MAX_SENDER_DELAYED_COUNT && self.delayed_count < MAX_DELAYED_COUNT;
        self.delayed.get(sender).is_none_or(is_below_limits)
    }

    pub(super) fn push_entry(&mut self, entry: BatchEntry, total_rate: usize, now_us: u64) {
        let (sender, limit) = (entry.get_sender(), compute_sender_limit(total_rate));
        let bucket = self.sender_buckets.entry(sender).or_default();
        if bucket.count_available(limit, now_us) > 0 && !self.delayed.contains_key(&sender) {
            bucket.borrow_tokens(limit, now_us, entry.get_weight());
            self.ready.push_entry(entry);
        } else {
            self.delayed_count += entry.get_weight();
            self.delayed.entry(sender).or_default().push_entry(entry);
        }
    }

    /// Removes the transactions whose weight exceeds `max_weight`, without taking tokens.
    pub(super) fn take_oversized(&mut self, max_weight: usize) -> Vec<BatchEntry> {
        let mut oversized = Vec::new();
        self.ready.extract_oversized(max_weight, &mut oversized);
        self.delayed.retain(|_, queue| {
            self.delayed_count -= queue.extract_oversized(max_weight, &mut oversized);
            !queue.entries.is_empty()
        });
        oversized
    }

    /// Makes the delayed transactions ready that their senders' rates allow at `now_us`.
    pub(super) fn release_delayed(&mut self, total_rate: usize, now_us: u64) {
        let limit = compute_sender_limit(total_rate);
        // New transactions of other senders wait behind the ready ones.
        let free_weight = (total_rate / 4).max(limit.burst_count).saturating_sub(self.ready.weight);
        let sender_share = free_weight.div_ceil(self.delayed.len().max(1));
        self.delayed.retain(|sender, queue| {
            let (bucket, previous_weight) = (self.sender_buckets.entry(*sender).or_default(), queue.weight);
            queue
                .take_entries(bucket.count_available(limit, now_us).min(sender_share))
                .into_iter()
                .for_each(|it| self.ready.push_entry(it));
            bucket.borrow_tokens(limit, now_us, previous_weight - queue.weight);
            self.delayed_count -= previous_weight - queue.weight;
            !queue.entries.is_empty()
        });
        self.sender_buckets.retain(|_, bucket| !bucket.is_full(limit, now_us));
    }

    /// Removes the oldest ready transactions until they weigh `min_weight`.
    pub(super) fn take_ready(&mut self, min_weight: usize) -> Vec<BatchEntry> {
        self.ready.take_entries(min_weight)
    }
}

#[cfg(test)]
mod tests {
    use tilbury_types::fixtures::derive_account_key;
    use tilbury_types::{Action, ChainId, StakingAction, Transaction};

    use super::*;

    const HIGH_RATE: usize = 80_000;
    const LOW_RATE: usize = 6000;

    fn take_released(queue: &mut SendQueue, total_rate: usize, now_us: u64) -> Vec<BatchEntry> {
        queue.release_delayed(total_rate, now_us);
        queue.take_ready(usize::MAX)
    }

    /// Queues `count` copies of a transaction of the account `sender_index`, and returns it.
    fn push_copies(
        queue: &mut SendQueue,
        sender_index: usize,
        count: usize,
        total_rate: usize,
        now_us: u64,
    ) -> BatchEntry {
        let action = Action::Staking(StakingAction::Withdraw);
        let transaction = Transaction::sign(&ChainId::ZERO, &derive_account_key(sender_index), 0, 0, action);
        let entry = BatchEntry::new(&ChainId::ZERO, transaction).unwrap();
        (0..count).for_each(|_| queue.push_entry(entry.clone(), total_rate, now_us));
        entry
    }

    #[test]
    fn burst_is_paced_and_delays_no_other_sender() {
        let mut queue = SendQueue::default();
        push_copies(&mut queue, 0, 2300, HIGH_RATE, 0);
        let other = push_copies(&mut queue, 1, 1, HIGH_RATE, 0);
        assert_eq!(take_released(&mut queue, HIGH_RATE, 0)[2000..], [other]);
        assert_eq!(
            [10_000, 20_000, 30_000].map(|now_us| take_released(&mut queue, HIGH_RATE, now_us).len()),
            [200, 100, 0]
        );
        assert!(queue.is_empty());
    }

    #[test]
    fn sender_gets_a_quarter_of_a_high_total_rate() {
        let limit = compute_sender_limit(600_000);
        assert_eq!(limit, RateLimit { tokens_per_second: 150_000, burst_count: 15_000 });
    }

    #[test]
    fn window_limits_all_senders_and_the_rest_stays_ready() {
        let mut queue = SendQueue::default();
        (0..2).for_each(|sender_index| _ = push_copies(&mut queue, sender_index, 500, LOW_RATE, 0));
        assert_eq!([600, 0, 60].map(|weight| queue.take_ready(weight).len()), [600, 0, 60]);
        assert_eq!((queue.count_ready(), queue.take_ready(1000).len()), (340, 340));
    }

    #[test]
    fn burst_delays_no_other_sender_under_a_low_total_rate() {
        let mut queue = SendQueue::default();
        push_copies(&mut queue, 0, 50_000, LOW_RATE, 0);
        (1..=100).for_each(|step| _ = take_released(&mut queue, LOW_RATE, step * 10_000));
        let other = push_copies(&mut queue, 1, 1, LOW_RATE, 1_000_000);
        assert_eq!(take_released(&mut queue, LOW_RATE, 1_010_000)[0], other);
    }

    #[test]
    fn only_the_sender_whose_queue_is_full_lacks_capacity() {
        let mut queue = SendQueue::default();
        let sender = push_copies(&mut queue, 0, 101_999, HIGH_RATE, 0).get_sender();
        assert!(queue.has_capacity(&sender));
        push_copies(&mut queue, 0, 1, HIGH_RATE, 0);
        assert_eq!([sender, Address([1; 32])].map(|sender| queue.has_capacity(&sender)), [false, true]);
    }

    #[test]
    fn delayed_transactions_stay_delayed_while_the_ready_ones_wait() {
        let mut queue = SendQueue::default();
        push_copies(&mut queue, 0, 50_000, LOW_RATE, 0);
        (1..=10).for_each(|step| queue.release_delayed(LOW_RATE, step * 1_000_000));
        assert_eq!(queue.count_ready(), MIN_SENDER_BURST_COUNT);
    }
}
