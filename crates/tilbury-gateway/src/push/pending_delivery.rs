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
