//! The estimate of the chain's time, on this machine's clocks.

use tilbury_light::VerifiedHeader;
use tilbury_terminal::clock::{self, AuditAge, ClockSettings, TimeSample};

use crate::guard::Guard;
use tilbury_client::get_unix_time_ms;
use tilbury_client::internal::get_monotonic_time_ms;

fn read_local_time() -> TimeSample {
    TimeSample { unix_ms: get_unix_time_ms(), monotonic_ms: get_monotonic_time_ms() }
}

pub(super) struct ChainClock(clock::ChainClock);

impl ChainClock {
    pub(super) fn new(slot_duration_ms: u64, initial_offset_ms: i64) -> Self {
        let settings = ClockSettings { slot_duration_ms, polling_delay_ms: 0, stops_in_suspension: false };
        Self(clock::ChainClock::new(settings, initial_offset_ms))
    }

    fn get_guarded_clock(&mut self) -> &mut clock::ChainClock {
        if !Guard::TimeLowerBound.is_enabled() {
            self.0.clear_lower_bound();
        }
        &mut self.0
    }

    pub(super) fn record_final_block(&mut self, block: &VerifiedHeader) {
        self.get_guarded_clock().record_final_block(block.get_timestamp_ms(), read_local_time());
    }

    pub(super) fn set_clock_error(&mut self, error_ms: i64) {
        self.0.set_clock_error(error_ms, read_local_time());
    }

    /// Records an audit of `block`, and returns whether it is current.
    pub(super) fn record_audit(&mut self, block: &VerifiedHeader, age: AuditAge) -> bool {
        self.get_guarded_clock().record_audit(block.get_timestamp_ms(), age, read_local_time())
    }

    pub(super) fn estimate_time_ms(&self) -> u64 {
        self.0.estimate_time_ms(read_local_time())
    }

    /// Returns the time by which the local clock is ahead of the chain.
    pub(super) fn compute_offset_ms(&self) -> i64 {
        self.0.compute_offset_ms(read_local_time())
    }
}
