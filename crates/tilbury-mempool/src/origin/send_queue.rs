//! The queue of accepted transactions that this gateway has not yet put in a batch.
//!
//! Half of what leaves is chosen by [`Rank`], so a sender's backlog delays no smaller sender. The other half is the oldest
//! transactions, so an accepted one waits at most twice as long as in the order of arrival. No rate is fixed: while the
//! send window has room, everything leaves at once.

use std::collections::VecDeque;

use tilbury_types::BatchEntry;

use super::rank::{RANK_COUNT, Rank, RankTotals};

/// Accepted transactions, in the order in which they enter batches.
#[derive(Debug)]
pub(super) struct SendQueue {
    /// The transactions of each rank, each with its index in the order of arrival.
    queues: [VecDeque<(u64, BatchEntry)>; RANK_COUNT],
    weights: RankTotals,
    total_weight: usize,
    arrival_count: u64,
    /// It is positive while the oldest transactions have had less than their share.
    oldest_credit: isize,
}

impl Default for SendQueue {
    fn default() -> Self {
        let queues = std::array::from_fn(|_| VecDeque::new());
        Self { queues, weights: RankTotals::default(), total_weight: 0, arrival_count: 0, oldest_credit: 0 }
    }
}

impl SendQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.total_weight == 0
    }

    pub(super) fn get_total_weight(&self) -> usize {
        self.total_weight
    }

    pub(super) fn get_weights(&self) -> &RankTotals {
        &self.weights
    }

    pub(super) fn push_entry(&mut self, entry: BatchEntry, rank: Rank) {
        self.weights.0[rank.0] += entry.get_weight();
        self.total_weight += entry.get_weight();
        self.queues[rank.0].push_back((self.arrival_count, entry));
        self.arrival_count += 1;
    }

    /// Removes the transactions whose weight exceeds `max_weight`.
    pub(super) fn take_oversized(&mut self, max_weight: usize) -> Vec<BatchEntry> {
        let mut oversized = Vec::new();
        for (queue, weight) in self.queues.iter_mut().zip(&mut self.weights.0) {
            // Each weight is at least 1, so a queue of plain transfers needs no scan.
            if *weight - queue.len() < max_weight {
                continue;
            }
            queue.retain(|(_, entry)| {
                let is_oversized = entry.get_weight() > max_weight;
                if is_oversized {
                    *weight -= entry.get_weight();
                    self.total_weight -= entry.get_weight();
                    oversized.push(entry.clone());
                }
                !is_oversized
            });
        }
        oversized
    }

    /// Removes the next transactions until they weigh `min_weight`. A rank waits while its first transaction weighs more
    /// than `max_entry_weight`.
    pub(super) fn take_entries(&mut self, min_weight: usize, max_entry_weight: usize) -> Vec<BatchEntry> {
        self.take_from_rank(Rank(0), min_weight, max_entry_weight, true)
    }

    /// As [`Self::take_entries`], but only the transactions up to `max_rank`, and by rank. The oldest transactions get as
    /// much of what follows.
    ///
    /// While usual senders wait, the other classes get a quarter. So neither a usual sender's burst nor the start of a
    /// flood delays everyone.
    pub(super) fn take_lowest_ranks(
        &mut self,
        max_rank: Rank,
        min_weight: usize,
        max_entry_weight: usize,
    ) -> Vec<BatchEntry> {
        let min_weight = min_weight.min(self.weights.sum_through(max_rank));
        let other_weight = self.weights.0[Rank::IDLE.0..=max_rank.0].iter().sum::<usize>().min(min_weight / 4);
        let mut entries = self.take_from_rank(Rank::IDLE, other_weight, max_entry_weight, false);
        let remaining_weight = min_weight.saturating_sub(entries.iter().map(BatchEntry::get_weight).sum());
        entries.extend(self.take_from_rank(Rank(0), remaining_weight, max_entry_weight, false));
        entries
    }

    fn take_from_rank(
        &mut self,
        first_rank: Rank,
        min_weight: usize,
        max_entry_weight: usize,
        has_oldest: bool,
    ) -> Vec<BatchEntry> {
        let remaining_weight = self.total_weight.saturating_sub(min_weight);
        let mut entries = Vec::new();
        let mut lowest_index = first_rank.0;
        while self.total_weight > remaining_weight {
            let Some((_, index)) = self.iterate_heads(lowest_index, max_entry_weight).next() else { break };
            lowest_index = index;
            // The order does not matter to transactions that all leave now.
            let is_turn_of_oldest = has_oldest && self.oldest_credit > 0 && remaining_weight > 0;
            let oldest_head = is_turn_of_oldest.then(|| self.iterate_heads(lowest_index, max_entry_weight).min());
            let index = oldest_head.flatten().map_or(lowest_index, |(_, index)| index);
            let (_, entry) = self.queues[index].pop_front().expect("the chosen queue is not empty");
            let weight = entry.get_weight();
            self.weights.0[index] -= weight;
            self.total_weight -= weight;
            self.oldest_credit += if is_turn_of_oldest { -(weight as isize) } else { weight as isize };
            entries.push(entry);
        }
        if self.is_empty() {
            self.oldest_credit = 0;
        }
        entries
    }

    /// Iterates over the queues from `first_index` on whose first transaction has at most `max_entry_weight`. Each item is
    /// that transaction's index in the order of arrival, and the queue's index.
    fn iterate_heads(&self, first_index: usize, max_entry_weight: usize) -> impl Iterator<Item = (u64, usize)> {
        self.queues.iter().enumerate().skip(first_index).filter_map(move |(index, queue)| {
            let (arrival_index, _) = queue.front().filter(|(_, entry)| entry.get_weight() <= max_entry_weight)?;
            Some((*arrival_index, index))
        })
    }
}

#[cfg(test)]
mod tests {
    use tilbury_types::fixtures::derive_account_key;
    use tilbury_types::{Action, ChainId, StakingAction, Transaction};

    use super::*;

    /// Queues `count` copies of one transaction with `rank`, and returns it.
    fn push_copies(queue: &mut SendQueue, rank: usize, count: usize) -> BatchEntry {
        let action = Action::Staking(StakingAction::Withdraw);
        let transaction = Transaction::sign(&ChainId::ZERO, &derive_account_key(rank), 0, 0, action);
        let entry = BatchEntry::new(&ChainId::ZERO, transaction).unwrap();
        (0..count).for_each(|_| queue.push_entry(entry.clone(), Rank(rank)));
        entry
    }

    #[test]
    fn burst_delays_no_smaller_sender() {
        let mut queue = SendQueue::default();
        push_copies(&mut queue, 15, 50_000);
        queue.take_entries(1000, usize::MAX);
        let small = push_copies(&mut queue, 0, 1);
        assert!(queue.take_entries(2, usize::MAX).contains(&small));
    }

    #[test]
    fn window_limits_all_senders_and_the_rest_stays_queued() {
        let mut queue = SendQueue::default();
        (0..2).for_each(|rank| _ = push_copies(&mut queue, rank, 500));
        assert_eq!([600, 0, 60].map(|weight| queue.take_entries(weight, usize::MAX).len()), [600, 0, 60]);
        assert_eq!((queue.get_total_weight(), queue.take_entries(1000, usize::MAX).len()), (340, 340));
    }

    #[test]
    fn oldest_transactions_get_half_while_smaller_senders_could_fill_the_window() {
        let mut queue = SendQueue::default();
        let oldest = push_copies(&mut queue, 9, 1000);
        push_copies(&mut queue, 12, 1000);
        push_copies(&mut queue, 0, 10_000);
        let entries = Vec::from_iter((0..20).flat_map(|_| queue.take_entries(100, usize::MAX)));
        assert_eq!(entries.iter().filter(|entry| **entry == oldest).count(), 1000);
        assert_eq!(queue.get_weights().0[12], 1000);
    }
}
