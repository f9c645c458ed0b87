//! The two durations from which every timeout of rounds and peers derives.

use tilbury_types::{ChainParameters, Slot, Time};

/// The lower bound of the status interval. It keeps short slots from turning scheduling jitter into failures.
const MIN_STATUS_INTERVAL_US: u64 = 80_000;

/// The lower bound of [`Timeouts::get_staleness_us`]. The timeouts of sessions and of sync do not depend on the slot.
const MIN_STALENESS_US: u64 = 3_000_000;

/// The timeouts of a chain. The comments give their values for 750 ms slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeouts {
    /// 250 ms between statuses.
    pub status_interval_us: u64,
    /// 325 ms, `T`: the time that each earlier seat delays a proposal or an ack.
    pub rank_us: u64,
}

impl Timeouts {
    /// Returns the timeouts for the slot duration in `parameters`.
    pub fn new(parameters: &ChainParameters) -> Self {
        let status_interval_us = (parameters.slot_duration_ms * 1000 / 3).max(MIN_STATUS_INTERVAL_US);
        Self { status_interval_us, rank_us: status_interval_us * 13 / 10 }
    }

    /// Returns 125 ms: the wait for a certified proposal's batches from which a seat's download counts as starved.
    pub fn get_starvation_us(&self) -> u64 {
        self.status_interval_us / 2
    }

    /// Returns 750 ms: the time without a status after which a seat is silent, and after which a round is overdue.
    pub fn get_silence_us(&self) -> u64 {
        3 * self.status_interval_us
    }

    /// Returns 1.5 s: the time without a new final block after which a peer's higher claim starts a sync.
    pub fn get_stall_us(&self) -> u64 {
        6 * self.status_interval_us
    }

    /// Returns 3 s: the time in which the chain can leave a node behind by more than the finality lag.
    pub fn get_staleness_us(&self) -> u64 {
        (12 * self.status_interval_us).max(MIN_STALENESS_US)
    }

    /// Returns these timeouts multiplied by `factor`.
    #[must_use]
    pub fn scale(&self, factor: u64) -> Self {
        Self { status_interval_us: factor * self.status_interval_us, rank_us: factor * self.rank_us }
    }
}

/// Returns the monotonic time at which `slot` begins, or the current time if it has begun.
pub(crate) fn get_slot_start_us(parameters: &ChainParameters, time: Time, slot: Slot) -> u64 {
    let remaining_ms = parameters.get_slot_start_ms(slot).saturating_sub(time.slot_clock_ms);
    time.monotonic_us.saturating_add(remaining_ms.saturating_mul(1000))
}
