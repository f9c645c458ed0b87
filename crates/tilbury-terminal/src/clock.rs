//! A running terminal's estimate of the chain's present time. It sets expiries and statuses, and decides no outcome.
//!
//! An old block can mean a stalled chain, a gateway that is behind, or a local clock that is ahead. Only the last has
//! old blocks that advance as fast as time does, and no gateway that ever showed a newer one.

use serde::{Deserialize, Serialize};

use crate::audit::{DEFAULT_MAX_STALENESS_MS, compute_max_block_age_ms};

/// A smaller difference between the local clock and the chain cannot be told from the time that finality takes.
pub const MIN_CLOCK_OFFSET_MS: u64 = 1000;
/// The monotonic clock gains at most one part in this many.
const DRIFT_DIVISOR: u64 = 10_000;

/// A Unix time at one instant of the monotonic clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct TimeSample {
    /// The time of the local clock, or of the chain.
    pub unix_ms: u64,
    /// The time since an arbitrary origin. Setting the local clock does not change it.
    pub monotonic_ms: u64,
}

impl TimeSample {
    fn get_age_ms(self, now: Self) -> u64 {
        now.monotonic_ms.saturating_sub(self.monotonic_ms)
    }

    fn extrapolate_time_ms(self, now: Self) -> u64 {
        self.unix_ms + self.get_age_ms(now)
    }
}

/// How a driver observes time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ClockSettings {
    /// The chain's slot duration.
    pub slot_duration_ms: u64,
    /// The usual time for which a block has been final when it arrives: zero if gateways push it, and a slot if it is polled.
    pub polling_delay_ms: u64,
    /// Whether the monotonic clock can stop in a suspension, which then looks like a step of the local clock.
    pub stops_in_suspension: bool,
}

/// The age of an audited block by the local clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AuditAge {
    /// It is within [`compute_max_block_age_ms`].
    Recent,
    /// It is older, and a gateway that has not been asked can have a recent block.
    OldAtOneGateway,
    /// It is older, and the other gateways have shown no recent block.
    Old,
}

/// The estimate of one process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChainClock {
    settings: ClockSettings,
    initial_offset_ms: i64,
    /// The final block that implies the latest present time.
    lower_bound: Option<TimeSample>,
    /// The estimate when audits last confirmed it. Later steps of the local clock do not change it.
    confirmed_time: Option<TimeSample>,
    /// An audited block that was old by the local clock.
    old_audit: Option<TimeSample>,
    /// The local time of the latest audit.
    audit_time: Option<TimeSample>,
    /// The time of the gateways' clocks, if the local clock is ahead of all of them.
    gateway_time: Option<TimeSample>,
}

impl ChainClock {
    /// Creates a clock. `initial_offset_ms` is the [`Self::compute_offset_ms`] that the previous process stored, or zero.
    pub fn new(settings: ClockSettings, initial_offset_ms: i64) -> Self {
        Self {
            settings,
            initial_offset_ms,
            lower_bound: None,
            confirmed_time: None,
            old_audit: None,
            audit_time: None,
            gateway_time: None,
        }
    }

    /// Returns the difference up to which two clocks have advanced equally.
    fn get_tolerance_ms(&self) -> u64 {
        MIN_CLOCK_OFFSET_MS.max(2 * self.settings.slot_duration_ms)
    }

    /// Returns whether the device can have been suspended since the latest audit.
    fn is_suspension_possible(&self, now: TimeSample) -> bool {
        let has_stepped =
            |time: TimeSample| time.extrapolate_time_ms(now).abs_diff(now.unix_ms) > self.get_tolerance_ms();
        self.settings.stops_in_suspension && self.audit_time.is_some_and(has_stepped)
    }

    /// Returns the time that the final blocks prove to have passed.
    pub fn compute_lower_bound_ms(&self, now: TimeSample) -> u64 {
        self.lower_bound.map_or(0, |sample| sample.extrapolate_time_ms(now) - sample.get_age_ms(now) / DRIFT_DIVISOR)
    }

    /// Discards the recorded blocks. A model-based test shows with it that they are needed.
    #[doc(hidden)]
    pub fn clear_lower_bound(&mut self) {
        self.lower_bound = None;
    }

    /// Records that a block with the time `block_time_ms` is final.
    pub fn record_final_block(&mut self, block_time_ms: u64, now: TimeSample) {
        // A block is final after its child's slot has begun.
        let unix_ms = block_time_ms + self.settings.slot_duration_ms;
        if unix_ms > self.compute_lower_bound_ms(now) {
            self.lower_bound = Some(TimeSample { unix_ms, ..now });
        }
    }

    /// Records that the local clock is ahead of the clocks of all gateways by `error_ms`, which is zero if it agrees with one.
    /// Recent blocks cannot show an error of a few seconds.
    pub fn set_clock_error(&mut self, error_ms: i64, now: TimeSample) {
        self.gateway_time =
            (error_ms > 0).then(|| TimeSample { unix_ms: now.unix_ms.saturating_sub_signed(error_ms), ..now });
    }

    /// Records an audit of a block with the time `block_time_ms`, and returns whether it is current.
    pub fn record_audit(&mut self, block_time_ms: u64, age: AuditAge, now: TimeSample) -> bool {
        let (tolerance_ms, create_sample) = (self.get_tolerance_ms(), |unix_ms| TimeSample { unix_ms, ..now });
        // A recent block tells a suspension from a step of the local clock: the chain has made the step too.
        let has_resumed = match age {
            AuditAge::Recent => block_time_ms > self.compute_lower_bound_ms(now) + tolerance_ms / 2,
            AuditAge::OldAtOneGateway | AuditAge::Old => self.is_suspension_possible(now),
        };
        if has_resumed && self.settings.stops_in_suspension {
            (self.confirmed_time, self.old_audit) = (None, None);
        }
        self.audit_time = Some(now);
        self.record_final_block(block_time_ms, now);
        if age == AuditAge::Recent {
            // The audit cannot show a small step forward of the local clock.
            let time_ms =
                now.unix_ms.min(self.confirmed_time.map_or(u64::MAX, |_| self.estimate_time_below_ms(u64::MAX, now)));
            (self.confirmed_time, self.old_audit) = (Some(create_sample(time_ms)), None);
        } else {
            let previous = *self.old_audit.get_or_insert(create_sample(block_time_ms));
            if age == AuditAge::Old && previous.get_age_ms(now) >= 2 * tolerance_ms {
                self.old_audit = Some(create_sample(block_time_ms));
                if block_time_ms.abs_diff(previous.extrapolate_time_ms(now)) <= tolerance_ms {
                    self.confirmed_time = Some(create_sample(self.compute_lower_bound_ms(now)));
                }
            }
        }
        let max_age_ms = compute_max_block_age_ms(self.settings.slot_duration_ms, DEFAULT_MAX_STALENESS_MS);
        (age == AuditAge::Recent && self.compute_offset_ms(now) == 0)
            || (self.confirmed_time.is_some() && self.estimate_time_ms(now).saturating_sub(block_time_ms) <= max_age_ms)
    }

    /// Returns the chain's present time.
    pub fn estimate_time_ms(&self, now: TimeSample) -> u64 {
        self.estimate_time_below_ms(self.gateway_time.map_or(u64::MAX, |sample| sample.extrapolate_time_ms(now)), now)
    }

    /// Returns the chain's present time. Once audits have confirmed it, only final blocks raise it above `max_time_ms`.
    fn estimate_time_below_ms(&self, max_time_ms: u64, now: TimeSample) -> u64 {
        let time_ms = match self.confirmed_time {
            Some(sample) if !self.is_suspension_possible(now) => sample.extrapolate_time_ms(now).min(max_time_ms),
            _ => now.unix_ms.saturating_sub_signed(self.initial_offset_ms),
        };
        time_ms.max(self.compute_lower_bound_ms(now) + self.settings.polling_delay_ms)
    }

    /// Returns the time by which the local clock is ahead of the chain.
    pub fn compute_offset_ms(&self, now: TimeSample) -> i64 {
        let offset_ms = now.unix_ms.wrapping_sub(self.estimate_time_ms(now)).cast_signed();
        if offset_ms.unsigned_abs() > MIN_CLOCK_OFFSET_MS { offset_ms } else { 0 }
    }
}
