//! Which outgoing receipts of a terminal's account can be refunds that it has not seen.
//!
//! An audit proves the number of those receipts. New ones stay unexamined until they are verified, are skipped by the
//! operator, or precede every refundable payment. A *block position* orders blocks: a driver uses heights or timestamps.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::gaps::{SequenceRange, subtract_range};

/// The first and the last of consecutive outgoing receipts, and the highest block position that they can have.
pub type UnexaminedRange = (u64, u64, u64);

/// Every outgoing receipt below `next_outgoing_sequence` is examined, or is in one of `unexamined_ranges`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct RefundSearch {
    /// The first receipt that no audit has counted.
    pub next_outgoing_sequence: u64,
    /// In ascending order.
    pub unexamined_ranges: Vec<UnexaminedRange>,
}

impl RefundSearch {
    /// Records an audit that counts `receipt_count` receipts before the block at `block_position`.
    pub fn record_audit(&mut self, receipt_count: u64, block_position: u64) {
        if self.next_outgoing_sequence <= receipt_count {
            self.unexamined_ranges.push((self.next_outgoing_sequence, receipt_count, block_position.saturating_sub(1)));
            self.next_outgoing_sequence = receipt_count + 1;
        }
    }

    /// Records that the receipts `examined` are verified, with the first in the block at `block_position`, or else skipped.
    pub fn remove_range(&mut self, examined: SequenceRange, block_position: Option<u64>) {
        let split_range = |&(first, last, limit): &UnexaminedRange| {
            let lower_limit = block_position.map_or(limit, |position| limit.min(position));
            subtract_range((first, last), examined)
                .map(move |(first, last)| (first, last, if last < examined.0 { lower_limit } else { limit }))
        };
        self.unexamined_ranges = self.unexamined_ranges.iter().flat_map(split_range).collect();
    }

    /// Keeps only the ranges that can refund a payment of the block at `block_position` or of a later one, and none without
    /// a position. While the lane has a gap, whose payments can turn out to be refundable, a driver must not store the result.
    pub fn retain_candidates(&mut self, block_position: Option<u64>) {
        self.unexamined_ranges.retain(|range| block_position.is_some_and(|position| position <= range.2));
    }
}
