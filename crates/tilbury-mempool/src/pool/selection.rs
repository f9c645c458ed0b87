//! The choice of batches for a block: the oldest for half of it, then from the origins in turn.
//!
//! Turns alone would starve a batch that is larger than its origin's share, or whose relay has a long queue, for as long
//! as blocks are full. Age alone would let one peer's flood delay everyone.
//!
//! One transaction can weigh more than a whole proposal. Its batch is chosen once it is the oldest, and counts as that half.
//!
//! A proposer announces batches before its slot, and cannot withdraw them. For each part it makes the whole choice again, and
//! appends the new batches in that order while the limit has room. A small origin's batch has an early turn, so it comes first.

use std::collections::HashSet;
use std::sync::Arc;

use tilbury_types::{Batch, Hash, MAX_BATCH_TRANSACTION_COUNT, MAX_BLOCK_BATCH_COUNT};

use super::entry::PooledBatch;

/// Chooses from `queues`, which list each origin's eligible batches in the order of their arrival.
pub(super) fn select_batches<'a>(
    queues: impl Iterator<Item = impl Iterator<Item = &'a PooledBatch>>,
    max_transaction_count: usize,
) -> Vec<Arc<Batch>> {
    let mut candidates: Vec<(usize, &PooledBatch)> = Vec::new();
    for queue in queues {
        // A batch's turn is the number of transactions that its origin has up to and including it.
        candidates.extend(queue.scan(0, |turn, pooled| {
            *turn += pooled.get_weight();
            Some((*turn, pooled))
        }));
    }
    candidates.sort_by_key(|(_, pooled)| pooled.pending.map(|pending| pending.sequence));
    let mut preceding_count = 0;
    let is_among_oldest = |(_, pooled): &&(usize, &PooledBatch)| {
        let is_first = preceding_count == 0;
        preceding_count += pooled.get_weight();
        is_first || preceding_count <= max_transaction_count / 2
    };
    let oldest_count = candidates.iter().take(MAX_BLOCK_BATCH_COUNT / 2).take_while(is_among_oldest).count();
    candidates[oldest_count..].sort_by_key(|(turn, _)| *turn);
    let mut remaining_count = max_transaction_count;
    let mut selected = Vec::new();
    for (_, pooled) in candidates.into_iter().take(MAX_BLOCK_BATCH_COUNT) {
        let is_oversized = pooled.get_weight() > MAX_BATCH_TRANSACTION_COUNT.max(max_transaction_count / 2);
        // A limit below the size of a batch is that of a stall, which a large block would prolong.
        let is_exempt = is_oversized && selected.is_empty() && max_transaction_count >= MAX_BATCH_TRANSACTION_COUNT;
        let weight = if is_exempt { max_transaction_count / 2 } else { pooled.get_weight() };
        match remaining_count.checked_sub(weight) {
            Some(count) => remaining_count = count,
            None if is_oversized => continue,
            None => break,
        }
        selected.push(pooled.batch.clone());
    }
    selected
}

fn sum_weights(batches: &[Arc<Batch>]) -> usize {
    batches.iter().map(|batch| batch.get_weight()).sum()
}

/// Returns those of `selected`, a result of [`select_batches`], that may follow the `announced` batches before the slot.
///
/// With them, the announcement has at most `max_weight`, and at most as many batches as are chosen by their age.
pub(crate) fn select_announced_batches(
    announced: &[Arc<Batch>],
    selected: Vec<Arc<Batch>>,
    max_weight: usize,
) -> Vec<Arc<Batch>> {
    let mut batches = announced.to_vec();
    append_batches(&mut batches, selected, usize::MAX);
    let mut weight = 0;
    let batches = batches.into_iter().take(MAX_BLOCK_BATCH_COUNT / 2).take_while(|batch| {
        weight += batch.get_weight();
        weight <= max_weight
    });
    batches.skip(announced.len()).collect()
}

/// Appends those of `selected` that are not in `batches` yet, until a block can name no more or they reach `max_weight`.
/// The last one may exceed that weight, so that a large batch is not starved.
pub fn append_batches(batches: &mut Vec<Arc<Batch>>, selected: Vec<Arc<Batch>>, max_weight: usize) {
    // The selection exceeds its limit if it starts with a transaction that is larger than half of it.
    let max_weight = max_weight.max(sum_weights(&selected));
    let digests: HashSet<Hash> = batches.iter().map(|batch| batch.get_digest()).collect();
    let mut weight = sum_weights(batches);
    for batch in selected.into_iter().filter(|batch| !digests.contains(&batch.get_digest())) {
        if weight >= max_weight || batches.len() == MAX_BLOCK_BATCH_COUNT {
            break;
        }
        weight += batch.get_weight();
        batches.push(batch);
    }
}
