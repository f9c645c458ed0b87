//! The transactions that a gateway has recently seen in its peers' batches.
//!
//! IDs leave in whole generations, because removing a block's IDs one by one would pause the node for 60 ms. They are
//! truncated, because a collision only delays a transaction.

use std::collections::VecDeque;

use hashbrown::HashSet;
use tilbury_types::{Batch, BatchEntry, TransactionId};

/// Number of generations. A batch is normally final within three finalizations of its arrival.
const GENERATION_COUNT: usize = 5;

/// The newest generation is the first.
#[derive(Debug)]
pub(super) struct RecentIds(VecDeque<HashSet<u64>>);

fn to_short_id(id: &TransactionId) -> u64 {
    u64::from_le_bytes(*id.0.first_chunk().expect("an ID has 32 bytes"))
}

impl RecentIds {
    pub(super) fn new() -> Self {
        Self(vec![HashSet::new(); GENERATION_COUNT].into())
    }

    /// Returns whether it has each of `entries`.
    pub(super) fn find_entries(&self, entries: &[BatchEntry]) -> Vec<bool> {
        let ids = Vec::from_iter(entries.iter().map(|entry| to_short_id(entry.get_id())));
        let mut are_found = vec![false; ids.len()];
        // A short loop per generation overlaps the cache misses.
        for generation in &self.0 {
            are_found.iter_mut().zip(&ids).for_each(|(is_found, id)| *is_found |= generation.contains(id));
        }
        are_found
    }

    /// Adds the transactions of `batch`. A generation ends early once it has `max_generation_size` IDs.
    pub(super) fn insert_batch(&mut self, batch: &Batch, max_generation_size: usize) {
        if self.0[0].len() >= max_generation_size {
            self.start_generation();
        }
        self.0[0].extend(batch.get_entries().iter().map(|entry| to_short_id(entry.get_id())));
    }

    pub(super) fn start_generation(&mut self) {
        self.0.pop_back();
        self.0.push_front(HashSet::with_capacity(self.0[0].len()));
    }
}
