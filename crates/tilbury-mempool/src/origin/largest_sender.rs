//! The weight of the largest recent sender, which does not count as backlog against much smaller senders.
//!
//! One sender can exceed the backlog limit: with one large transaction, with its delayed transactions, or through several
//! gateways. Without this exemption, the gateway would then refuse everyone.

use crate::environment::Environment;

/// The weight from which a sender counts as large.
const MIN_LARGE_WEIGHT: usize = 2048;
/// Factor by which a sender must be smaller than the largest one.
const MIN_WEIGHT_RATIO: usize = 32;
/// Number of slots for which a weight counts, which is about the time until it is final.
const RETENTION_SLOT_COUNT: u64 = 4;

#[derive(Debug, Default)]
pub(super) struct LargestSender {
    weight: usize,
    expiry_us: u64,
}

impl LargestSender {
    /// Records that the unsettled transactions of one sender have `weight`.
    pub(super) fn record_weight(&mut self, environment: &Environment, weight: usize) {
        let now_us = environment.time.monotonic_us;
        if weight >= self.weight || now_us >= self.expiry_us {
            let retention_us = RETENTION_SLOT_COUNT * environment.get_parameters().slot_duration_ms * 1000;
            *self = Self { weight, expiry_us: now_us + retention_us };
        }
    }

    /// Returns the weight that does not count against a sender of `sender_weight`.
    pub(super) fn get_exempt_weight(&self, sender_weight: usize) -> usize {
        if MIN_LARGE_WEIGHT.max(MIN_WEIGHT_RATIO * sender_weight) <= self.weight { self.weight } else { 0 }
    }
}
