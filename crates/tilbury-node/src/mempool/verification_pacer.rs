//! The rate limit on verification ahead of a block, while the size of blocks is limited.
//!
//! After a stall the whole backlog arrives at once. Verifying it at full speed would take the CPU time that consensus
//! needs to resume, for batches that the limited blocks name only many slots later.

use std::time::{Duration, Instant};

/// Number of limited blocks whose signatures a validator verifies ahead in one slot.
const BLOCKS_PER_SLOT: f64 = 2.0;

#[derive(Default)]
pub(super) struct VerificationPacer {
    next_group_time: Option<Instant>,
}

impl VerificationPacer {
    /// Records that the verification of `signature_count` signatures starts at `now`.
    pub(super) fn record_group(
        &mut self,
        signature_count: usize,
        block_limit: usize,
        slot_duration: Duration,
        now: Instant,
    ) {
        let slot_count = signature_count as f64 / (BLOCKS_PER_SLOT * block_limit as f64);
        self.next_group_time = Some(now + slot_duration.mul_f64(slot_count));
    }

    /// Returns the time until the next group may start, or `None` if it may start at `now`.
    pub(super) fn get_delay(&self, now: Instant) -> Option<Duration> {
        self.next_group_time.filter(|time| *time > now).map(|time| time - now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn group_of_a_quarter_block_delays_the_next_by_an_eighth_of_a_slot() {
        let (mut pacer, now) = (VerificationPacer::default(), Instant::now());
        assert_eq!(pacer.get_delay(now), None);
        pacer.record_group(1024, 4096, Duration::from_secs(8), now);
        let get_delay_ms = |elapsed_ms| Some(pacer.get_delay(now + Duration::from_millis(elapsed_ms))?.as_millis());
        assert_eq!([0, 999, 1000].map(get_delay_ms), [Some(1000), Some(1), None]);
    }
}
