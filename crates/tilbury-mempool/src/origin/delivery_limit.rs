//! The weight that a gateway may have sent to relays without their echo.
//!
//! No node knows what the links carry before they are full. The limit therefore grows while echoes return sooner than a
//! target, and shrinks while they take longer, as the window of a delay-based TCP does. Full links then stay busy, but
//! their queues stay too short to delay a block.

use tilbury_types::Batch;

/// The time for which a batch should queue on full links.
const TARGET_DELAY_US: u64 = 150_000;
const MIN_WEIGHT: usize = 256;
const INITIAL_WEIGHT: usize = 512;
/// Maximum growth for each delivered unit of weight.
const MAX_GAIN: f64 = 3.0;
/// Maximum factor by which the limit grows beyond what the gateway has used.
const MAX_UNUSED_FACTOR: usize = 16;
/// Number of batches that fill the limit, so that several relays work in parallel.
const BATCH_COUNT: usize = 8;
/// Upper bound of the base delay. Without it, gateways that share a relay would add up each other's targets.
const MAX_BASE_DELAY_US: u64 = 500_000;
/// Difference up to which two delays count as equal.
const EQUAL_DELAY_TOLERANCE_US: u64 = 30_000;

/// The state of the limit when a batch was sent.
#[derive(Clone, Copy, Debug)]
pub(super) struct Departure {
    /// Whether the gateway's own batches cannot have delayed it: none was in flight, or the limit was at its minimum.
    shows_base: bool,
    undelivered_weight: usize,
}

#[derive(Debug)]
pub(super) struct DeliveryLimit {
    weight: usize,
    /// The part of an echo's delay that this gateway's batches do not cause, such as that of a busy machine.
    base_delay_us: u64,
    /// The delay that the last echoes have had, and their number.
    equal_delay_us: u64,
    equal_delay_count: usize,
}

impl Default for DeliveryLimit {
    fn default() -> Self {
        Self { weight: INITIAL_WEIGHT, base_delay_us: 0, equal_delay_us: 0, equal_delay_count: 0 }
    }
}

impl DeliveryLimit {
    pub(super) fn get_weight(&self) -> usize {
        self.weight
    }

    pub(super) fn get_batch_weight(&self) -> usize {
        self.weight / BATCH_COUNT
    }

    /// Returns the rate of delivery on full links.
    pub(super) fn compute_weight_per_second(&self) -> usize {
        self.weight * 1_000_000 / self.get_target_us() as usize
    }

    /// Returns whether echoes take longer than the target however little is in flight. The limit must then grow again,
    /// and does not show what the links carry.
    pub(super) fn has_long_base_delay(&self) -> bool {
        self.base_delay_us > TARGET_DELAY_US
    }

    /// Returns the time that full links need for `batch` if it is *oversized*: one transaction that weighs more than the
    /// whole limit. It does not count against the limit, which it would close for every other sender.
    pub(super) fn find_oversized_duration_us(&self, batch: &Batch) -> Option<u64> {
        let is_oversized = batch.get_entries().len() == 1 && batch.get_weight() > self.weight;
        is_oversized.then(|| self.get_target_us() * batch.get_weight() as u64 / self.weight as u64)
    }

    /// Describes a batch that leaves behind `undelivered_weight`.
    pub(super) fn describe_departure(&self, undelivered_weight: usize) -> Departure {
        let is_at_minimum = undelivered_weight < MIN_WEIGHT && self.weight == MIN_WEIGHT;
        Departure { shows_base: undelivered_weight == 0 || is_at_minimum, undelivered_weight }
    }

    /// Records that an echo, which may be overdue, took `delay_us` beyond the round trip.
    pub(super) fn record_delay(&mut self, departure: Departure, delay_us: u64) {
        self.base_delay_us = delay_us.min(if departure.shows_base { MAX_BASE_DELAY_US } else { self.base_delay_us });
        if delay_us > TARGET_DELAY_US && delay_us.abs_diff(self.equal_delay_us) <= EQUAL_DELAY_TOLERANCE_US {
            self.equal_delay_count += 1;
        } else {
            (self.equal_delay_us, self.equal_delay_count) = (delay_us, 1);
        }
        // A queue delays each batch differently. If a whole limit's batches take the same long time, the path is longer,
        // and needs as much more in flight for the same rate. Its timeouts have lowered the limit for no reason.
        // Equal delays near the target are this limit's own doing.
        let is_base_delay = delay_us.min(MAX_BASE_DELAY_US) <= self.base_delay_us + EQUAL_DELAY_TOLERANCE_US;
        let is_late = delay_us > self.get_target_us() + 2 * EQUAL_DELAY_TOLERANCE_US;
        if self.equal_delay_count == BATCH_COUNT && (is_base_delay || is_late) {
            self.base_delay_us = delay_us.min(MAX_BASE_DELAY_US);
            let scaled_weight =
                self.weight.max(INITIAL_WEIGHT) * self.get_target_us() as usize / TARGET_DELAY_US as usize;
            let max_weight = MAX_UNUSED_FACTOR * departure.undelivered_weight.max(INITIAL_WEIGHT);
            self.weight = self.weight.max(scaled_weight.min(max_weight));
        }
    }

    /// Returns the time beyond the round trip that an echo should take on full links.
    pub(super) fn get_target_us(&self) -> u64 {
        self.base_delay_us + TARGET_DELAY_US
    }

    /// Records that `batch_weight` of `undelivered_weight` took `delay_us` beyond the round trip.
    pub(super) fn record_echo(
        &mut self,
        departure: Departure,
        batch_weight: usize,
        undelivered_weight: usize,
        delay_us: u64,
    ) {
        self.record_delay(departure, delay_us);
        let delay_ratio = delay_us.max(1) as f64 / self.get_target_us() as f64;
        if delay_ratio <= 1.0 {
            let gain = 1.0 / delay_ratio - 1.0;
            let raised_weight = self.weight + (batch_weight as f64 * gain.min(MAX_GAIN)).ceil() as usize;
            self.weight = self.weight.max(raised_weight.min(MAX_UNUSED_FACTOR * undelivered_weight));
        } else {
            let decrement = (batch_weight as f64 * (delay_ratio - 1.0).min(1.0)) as usize;
            // The unused part of the limit would hide the decrement.
            let used_weight = self.weight.min(INITIAL_WEIGHT.max(2 * undelivered_weight));
            self.weight = used_weight.saturating_sub(decrement).max(MIN_WEIGHT);
        }
    }

    /// Records that the echo of `batch_weight` is overdue. The unused part of the limit stays, because the cause may be
    /// one relay or a longer path.
    pub(super) fn record_timeout(&mut self, batch_weight: usize) {
        self.weight = self.weight.saturating_sub(batch_weight / 2).max(MIN_WEIGHT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps `limit` full for 400 echoes, on links that take `base_delay_us` and `weight_delay_us` per queued unit.
    fn fill_links(limit: &mut DeliveryLimit, base_delay_us: u64, weight_delay_us: u64) -> usize {
        for _ in 0..400 {
            let (weight, batch_weight) = (limit.get_weight(), limit.get_batch_weight());
            let departure = limit.describe_departure(weight - batch_weight);
            limit.record_echo(departure, batch_weight, weight, base_delay_us + weight_delay_us * weight as u64);
        }
        limit.get_weight()
    }

    #[test]
    fn limit_follows_what_the_links_carry_in_the_target_delay() {
        let mut limit = DeliveryLimit::default();
        for (weight_delay_us, expected_weight) in [(10, 15_000), (300, 500), (50, 3000)] {
            let weight = fill_links(&mut limit, 0, weight_delay_us);
            assert!(weight.abs_diff(expected_weight) <= expected_weight / 20, "{weight} at {weight_delay_us} us");
        }
    }

    #[test]
    fn delay_that_batches_do_not_cause_does_not_keep_the_limit_at_its_minimum() {
        assert!(fill_links(&mut DeliveryLimit::default(), 400_000, 10) > 10_000);
    }
}
