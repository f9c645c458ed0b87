//! A large delivery that is sent before its block is final, so that only the header has to follow.
//!
//! A block of the largest payee has 14 MB, for which TCP needs several round trips (`journal/largest-payee.md`).

use std::sync::Weak;

use tilbury_api::{MAX_PENDING_MESSAGE_COUNT, MAX_PENDING_SIZE, ServerMessage};

use super::registry::Delivery;
use crate::websocket::Frames;

/// The parts that one client holds. They are the first ones of the delivery.
pub(super) struct PendingDelivery {
    /// It is weak, so that a block which is never finalized stays in no subscriber's memory.
    delivery: Weak<Delivery>,
    sent_part_count: usize,
    sent_size: usize,
    /// Whether no further part exists, or fits the client's limits.
    is_exhausted: bool,
}

impl PendingDelivery {
    pub(super) fn new(delivery: Weak<Delivery>) -> Self {
        Self { delivery, sent_part_count: 0, sent_size: 0, is_exhausted: false }
    }

    /// The weak reference keeps the allocation, so no other delivery can have its address.
    pub(super) fn is_delivery(&self, delivery: *const Delivery) -> bool {
        self.delivery.as_ptr() == delivery
    }

    /// Returns whether a part is left to send to a client that expects `next_sequence`.
    pub(super) fn has_next_part(&self, next_sequence: u64) -> bool {
        !self.is_exhausted && self.delivery.upgrade().is_some_and(|delivery| delivery.first_sequence == next_sequence)
    }

    /// Returns the message with the next part, and counts it as sent.
    pub(super) fn build_next_frames(&mut self) -> Option<Frames> {
        let delivery = self.delivery.upgrade()?;
        let parts = delivery.encoded_parts.read();
        let is_within_limits = |part: &&Vec<u8>| {
            self.sent_part_count < MAX_PENDING_MESSAGE_COUNT && self.sent_size + part.len() <= MAX_PENDING_SIZE
        };
        let Some(part) = parts.get(self.sent_part_count).filter(is_within_limits) else {
            self.is_exhausted = true;
            return None;
        };
        let is_first = self.sent_part_count == 0;
        self.sent_part_count += 1;
        self.sent_size += part.len();
        Some(Frames::from_parts(&[&[ServerMessage::PENDING_RECEIPTS_TAG, is_first.into()], part]))
    }

    /// Returns the number of receipts that the client holds of `delivery`, which must be this one.
    pub(super) fn count_sent_receipts(&self, delivery: &Delivery) -> u64 {
        let max_count = (self.sent_part_count * delivery.format.get_part_length()) as u64;
        max_count.min(delivery.last_sequence - delivery.first_sequence + 1)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tilbury_ledger::fixture::GenesisBuilder;

    use super::*;
    use crate::push::ProofFormat;

    /// Returns the number of receipts that are sent early of a delivery with `part_count` parts, the last with one receipt.
    fn count_early_receipts(part_count: usize, part_size: usize) -> u64 {
        let delivery = Arc::new(Delivery {
            header: Arc::new(GenesisBuilder::new(4, 0, 3).build().0.build_header()),
            first_sequence: 10,
            last_sequence: 10 + 256 * (part_count as u64 - 1),
            format: ProofFormat::Multiproof,
            encoded_parts: vec![vec![0; part_size]; part_count].into(),
        });
        let mut pending = PendingDelivery::new(Arc::downgrade(&delivery));
        assert!(!pending.has_next_part(11));
        while pending.has_next_part(10) {
            pending.build_next_frames();
        }
        pending.count_sent_receipts(&delivery)
    }

    #[test]
    fn client_gets_the_parts_that_fit_its_limits() {
        assert_eq!(count_early_receipts(3, 1), 2 * 256 + 1);
        assert_eq!(count_early_receipts(MAX_PENDING_MESSAGE_COUNT + 2, 1), 256 * MAX_PENDING_MESSAGE_COUNT as u64);
        assert_eq!(count_early_receipts(3, MAX_PENDING_SIZE / 2), 2 * 256);
    }
}
