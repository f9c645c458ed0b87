//! Timeouts, derived from the slot duration, and the clock that measures them.

use tilbury_types::{ChainParameters, Slot};

/// The timeouts of the liveness policy. The comments give the values for 750 ms slots. The lower bounds keep short
/// slots from turning scheduling jitter into failures.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timeouts {
    /// 3 s from a slot's start: the slot is acked until then, unless a later one is. A long window lets an overloaded
    /// network make progress, and agreement does not depend on it.
    pub(crate) ack_window_ms: u64,
    /// 375 ms from a slot's start: a later ack promises no hold.
    pub(crate) hold_window_ms: u64,
    /// 562 ms: the assumed one-way delay between two validators, plus their clock difference.
    pub(crate) delay_bound_ms: u64,
    /// 24 s from its slot's end: every hold ends.
    pub(crate) max_hold_ms: u64,
    /// 187 ms: a certificate of an earlier slot that arrives this close to a slot's start does not bind in that slot.
    pub(crate) lock_margin_ms: u64,
    /// 200 ms from a slot's start: a proposer waits this long for a better parent or for the lag limit to rise.
    pub(crate) proposer_wait_ms: u64,
    /// 500 ms from a slot's start: a proposer skips the slot afterwards.
    pub(crate) proposal_window_ms: u64,
    /// 250 ms between statuses.
    pub(crate) status_interval_ms: u64,
    /// 750 ms without a message make a peer unreachable, and let a backup propose in its slot.
    pub(crate) reachability_ms: u64,
    /// 500 ms without a message from a proposer make its backup's block acceptable.
    pub(crate) backup_acceptance_ms: u64,
    /// 50 ms before the first request for a block whose proposal may still be in transit.
    pub(crate) fetch_delay_ms: u64,
    /// 200 ms between requests for a block or for its batches.
    pub(crate) fetch_retry_ms: u64,
    /// 1.5 s without progress before a sync, or before the first recovery of a split that is not provable.
    pub(crate) stall_ms: u64,
    /// 3 s from the start: the wait for a new final block ends.
    pub(crate) startup_wait_ms: u64,
    /// 3 s between submissions of an operation that is not yet final.
    pub(crate) operation_retry_ms: u64,
    /// 6 s for which unused blocks, certificates of unobtainable blocks and failures of sync peers are remembered.
    pub(crate) retention_ms: u64,
    /// 2 slots: the largest accepted difference between two clocks.
    pub(crate) clock_tolerance_slots: u64,
}

impl Timeouts {
    pub(crate) fn new(slot_duration_ms: u64) -> Self {
        let status_interval_ms = (slot_duration_ms / 3).max(80);
        let reachability_ms = 3 * status_interval_ms;
        Self {
            ack_window_ms: 4 * reachability_ms,
            hold_window_ms: slot_duration_ms / 2,
            delay_bound_ms: slot_duration_ms * 3 / 4,
            max_hold_ms: 32 * reachability_ms,
            lock_margin_ms: slot_duration_ms / 4,
            proposer_wait_ms: slot_duration_ms * 4 / 15,
            proposal_window_ms: (2 * status_interval_ms).min(slot_duration_ms),
            status_interval_ms,
            reachability_ms,
            backup_acceptance_ms: 2 * status_interval_ms,
            fetch_delay_ms: slot_duration_ms / 15,
            fetch_retry_ms: status_interval_ms * 4 / 5,
            stall_ms: 2 * reachability_ms,
            startup_wait_ms: 4 * reachability_ms,
            operation_retry_ms: 4 * slot_duration_ms,
            retention_ms: 8 * reachability_ms,
            clock_tolerance_slots: 1000_u64.div_ceil(slot_duration_ms).max(2),
        }
    }
}

/// A point on the monotonic time line of a [`Clock`], in milliseconds.
pub(crate) type InstantMs = u64;

/// The wall clock, a monotonic clock derived from it, and the earliest requested timer.
#[derive(Debug)]
pub(crate) struct Clock {
    parameters: ChainParameters,
    wall_ms: u64,
    /// The sum of all backward jumps of the wall clock.
    offset_ms: u64,
    deadline: InstantMs,
}

impl Clock {
    pub(crate) fn new(parameters: ChainParameters, wall_ms: u64) -> Self {
        Self { parameters, wall_ms, offset_ms: 0, deadline: wall_ms }
    }

    pub(crate) fn set_wall_time(&mut self, wall_ms: u64) {
        self.offset_ms += self.wall_ms.saturating_sub(wall_ms);
        self.wall_ms = wall_ms;
    }

    pub(crate) fn get_now(&self) -> InstantMs {
        self.wall_ms + self.offset_ms
    }

    pub(crate) fn get_elapsed_ms(&self, start: InstantMs) -> u64 {
        self.get_now().saturating_sub(start)
    }

    pub(crate) fn get_slot(&self) -> Slot {
        self.get_slot_after(0)
    }

    /// Returns the slot that is current `delay_ms` from now.
    pub(crate) fn get_slot_after(&self, delay_ms: u64) -> Slot {
        self.parameters.get_slot(self.wall_ms + delay_ms)
    }

    pub(crate) fn get_slot_start(&self, slot: Slot) -> InstantMs {
        self.parameters.get_slot_start_ms(slot).saturating_add(self.offset_ms)
    }

    /// Returns whether `slot` has started, and less than `window_ms` ago.
    pub(crate) fn is_within(&self, slot: Slot, window_ms: u64) -> bool {
        self.get_now().checked_sub(self.get_slot_start(slot)).is_some_and(|elapsed_ms| elapsed_ms < window_ms)
    }

    /// Returns whether `instant` has passed. If not, the timer fires no later than then.
    pub(crate) fn poll_deadline(&mut self, instant: InstantMs) -> bool {
        let has_passed = instant <= self.get_now();
        if !has_passed {
            self.deadline = self.deadline.min(instant);
        }
        has_passed
    }

    /// Drops all requested timers except the start of the next slot.
    pub(crate) fn reset_deadline(&mut self) {
        self.deadline = self.get_slot_start(self.get_slot().next());
    }

    pub(crate) fn is_timer_due(&self) -> bool {
        self.deadline <= self.get_now()
    }

    pub(crate) fn get_wall_deadline_ms(&self) -> u64 {
        self.deadline.saturating_sub(self.offset_ms)
    }
}

/// Fires at most once per interval.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RetryTimer {
    next_attempt: InstantMs,
}

impl RetryTimer {
    pub(crate) fn starting_at(next_attempt: InstantMs) -> Self {
        Self { next_attempt }
    }

    /// Returns whether an attempt is due now, and requests the timer of the next one.
    pub(crate) fn poll_attempt(&mut self, clock: &mut Clock, interval_ms: u64) -> bool {
        let is_due = clock.poll_deadline(self.next_attempt);
        if is_due {
            self.next_attempt = clock.get_now() + interval_ms;
            clock.poll_deadline(self.next_attempt);
        }
        is_due
    }
}
