//! A running consumer's estimate of the chain's present time. It sets expiries and statuses, and decides no outcome.
//!
//! An old block can mean a stalled chain, a gateway that is behind, or a local clock that is ahead. Only the last has
//! old blocks that advance as fast as time does, and no gateway that ever showed a newer one.

use tilbury_light::VerifiedHeader;
use tilbury_types::ChainParameters;

use crate::guard::Guard;
use tilbury_client::get_unix_time_ms;
use tilbury_client::internal::{DEFAULT_MAX_STALENESS, check_age, get_monotonic_time_ms};

/// A smaller difference between the local clock and the chain cannot be told from the time that finality takes.
pub(super) const MIN_CLOCK_OFFSET_MS: u64 = 1000;
/// The monotonic clock gains at most one part in this many.
const DRIFT_DIVISOR: u64 = 10_000;

/// The chain's time at one instant of the monotonic clock.
#[derive(Clone, Copy)]
struct Sample {
    time_ms: u64,
    monotonic_time_ms: u64,
}

impl Sample {
    fn new(time_ms: u64) -> Self {
        Self { time_ms, monotonic_time_ms: get_monotonic_time_ms() }
    }

    fn get_age_ms(self) -> u64 {
        get_monotonic_time_ms() - self.monotonic_time_ms
    }
}

pub(super) struct ChainClock {
    parameters: ChainParameters,
    /// The result of [`Self::compute_offset_ms`] that the previous process stored.
    initial_offset_ms: i64,
    /// The final block that implies the latest present time.
    lower_bound: Option<Sample>,
    /// The estimate when audits last confirmed it. Later steps of the local clock do not change it.
    confirmed_time: Option<Sample>,
    /// An audited block that was old by the local clock.
    old_audit: Option<Sample>,
}

impl ChainClock {
    pub(super) fn new(parameters: ChainParameters, initial_offset_ms: i64) -> Self {
        Self { parameters, initial_offset_ms, lower_bound: None, confirmed_time: None, old_audit: None }
    }

    pub(super) fn compute_lower_bound_ms(&self) -> u64 {
        self.lower_bound.map_or(0, |sample| {
            let age_ms = sample.get_age_ms();
            sample.time_ms + age_ms - age_ms / DRIFT_DIVISOR
        })
    }

    pub(super) fn record_final_block(&mut self, block: &VerifiedHeader) {
        // A block is final after its child's slot has begun.
        let time_ms = block.get_timestamp_ms() + self.parameters.slot_duration_ms;
        if time_ms > self.compute_lower_bound_ms() || !Guard::TimeLowerBound.is_enabled() {
            self.lower_bound = Some(Sample::new(time_ms));
        }
    }

    /// Records an audit of `block`, which `is_old` or not by the local clock, and returns whether it is current.
    pub(super) fn record_audit(&mut self, block: &VerifiedHeader, is_old: bool) -> bool {
        self.record_final_block(block);
        let (time_ms, tolerance_ms) =
            (block.get_timestamp_ms(), MIN_CLOCK_OFFSET_MS.max(2 * self.parameters.slot_duration_ms));
        if !is_old {
            // The audit cannot show a small step forward of the local clock.
            let time_ms = get_unix_time_ms().min(self.confirmed_time.map_or(u64::MAX, |_| self.estimate_time_ms()));
            (self.confirmed_time, self.old_audit) = (Some(Sample::new(time_ms)), None);
        } else if self.old_audit.is_none_or(|previous| previous.get_age_ms() >= 2 * tolerance_ms)
            && let Some(previous) = self.old_audit.replace(Sample::new(time_ms))
            && time_ms.abs_diff(previous.time_ms + previous.get_age_ms()) <= tolerance_ms
        {
            self.confirmed_time = Some(Sample::new(self.compute_lower_bound_ms()));
        }
        let age_ms = self.estimate_time_ms().saturating_sub(time_ms);
        (!is_old && self.compute_offset_ms() == 0)
            || (self.confirmed_time.is_some() && check_age(&self.parameters, age_ms, DEFAULT_MAX_STALENESS).is_ok())
    }

    pub(super) fn estimate_time_ms(&self) -> u64 {
        let time_ms = match self.confirmed_time {
            Some(sample) => sample.time_ms + sample.get_age_ms(),
            None => get_unix_time_ms().saturating_sub_signed(self.initial_offset_ms),
        };
        time_ms.max(self.compute_lower_bound_ms())
    }

    /// Returns the time by which the local clock is ahead of the chain.
    pub(super) fn compute_offset_ms(&self) -> i64 {
        let offset_ms = get_unix_time_ms().wrapping_sub(self.estimate_time_ms()).cast_signed();
        if offset_ms.unsigned_abs() > MIN_CLOCK_OFFSET_MS { offset_ms } else { 0 }
    }
}
