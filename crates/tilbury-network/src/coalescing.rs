//! Wakeup coalescing. A thread that waits for socket readiness wakes once per message, which costs more CPU time than
//! the message. During an *idle period*, the runtime's thread sleeps instead, and then handles all arrivals in one pass.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tokio::time::Instant;

use crate::limits::{COALESCING_INTERVAL, MIN_BUSY_FRAME_SIZE};

/// Time after a sync message or a large frame during which the thread does not sleep.
const BUSY_DURATION: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
struct State {
    idle_end_time: Option<Instant>,
    busy_end_time: Option<Instant>,
    is_interrupted: bool,
}

impl State {
    fn get_wakeup_time(&self, now: Instant) -> Option<Instant> {
        let idle_end_time = self.idle_end_time.filter(|time| *time > now && self.busy_end_time <= Some(now))?;
        Some(idle_end_time.min(now + COALESCING_INTERVAL))
    }
}

#[derive(Debug, Default)]
pub(crate) struct WakeupCoalescer {
    state: Mutex<State>,
    interrupted: Condvar,
}

impl WakeupCoalescer {
    pub(crate) fn set_idle_end_time(&self, end_time: Option<Instant>) {
        let previous_end_time = std::mem::replace(&mut self.state.lock().idle_end_time, end_time);
        if end_time < previous_end_time {
            self.interrupt_sleep();
        }
    }

    /// Records traffic whose throughput a sleep would limit.
    pub(crate) fn record_busy_traffic(&self) {
        self.state.lock().busy_end_time = Some(Instant::now() + BUSY_DURATION);
    }

    /// Records a message of `size` bytes that travels as segments.
    pub(crate) fn record_message_size(&self, size: usize) {
        if size >= MIN_BUSY_FRAME_SIZE {
            self.record_busy_traffic();
        }
    }

    /// Ends the current call of [`Self::sleep_if_idle`].
    pub(crate) fn interrupt_sleep(&self) {
        self.state.lock().is_interrupted = true;
        self.interrupted.notify_one();
    }

    /// Blocks during an idle period, at most until the result of `find_next_write_time`.
    pub(crate) fn sleep_if_idle(&self, find_next_write_time: impl FnOnce() -> Option<Instant>) {
        let mut state = self.state.lock();
        // A frame that was queued before this line is visible to `find_next_write_time`.
        state.is_interrupted = false;
        let Some(wakeup_time) = state.get_wakeup_time(Instant::now()) else { return };
        drop(state);
        let wakeup_time = find_next_write_time().map_or(wakeup_time, |write_time| write_time.min(wakeup_time));
        if wakeup_time > Instant::now() {
            let is_uninterrupted = |state: &mut State| !state.is_interrupted;
            self.interrupted.wait_while_until(&mut self.state.lock(), is_uninterrupted, wakeup_time.into_std());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sleeps_only_during_an_idle_period_without_busy_traffic() {
        let now = Instant::now();
        let after_ms = |duration_ms| Some(now + Duration::from_millis(duration_ms));
        let get_wakeup_time = |idle_end_time, busy_end_time| {
            State { idle_end_time, busy_end_time, is_interrupted: false }.get_wakeup_time(now)
        };
        assert_eq!(get_wakeup_time(None, None), None);
        assert_eq!(get_wakeup_time(after_ms(0), None), None);
        assert_eq!(get_wakeup_time(after_ms(3), None), after_ms(3));
        assert_eq!(get_wakeup_time(after_ms(400), after_ms(0)), Some(now + COALESCING_INTERVAL));
        assert_eq!(get_wakeup_time(after_ms(400), after_ms(1)), None);
    }

    /// Returns the shortest of several calls of `sleep_if_idle` in an idle period, which excludes scheduling delays.
    fn measure_sleep(find_next_write_time: impl Fn(&WakeupCoalescer) -> Option<Instant>) -> Duration {
        let coalescer = WakeupCoalescer::default();
        let measure_once = |_| {
            let start_time = Instant::now();
            coalescer.set_idle_end_time(Some(start_time + Duration::from_secs(3600)));
            coalescer.sleep_if_idle(|| find_next_write_time(&coalescer));
            start_time.elapsed()
        };
        (0..10).map(measure_once).min().unwrap()
    }

    #[test]
    fn sleep_ends_at_a_due_write_an_interrupt_or_the_end_of_the_idle_period() {
        assert!(measure_sleep(|_| None) >= COALESCING_INTERVAL);
        assert!(measure_sleep(|_| Some(Instant::now() + Duration::from_millis(1))) < COALESCING_INTERVAL);
        for end_sleep in [WakeupCoalescer::interrupt_sleep, |it: &WakeupCoalescer| it.set_idle_end_time(None)] {
            let duration = measure_sleep(|coalescer| {
                end_sleep(coalescer);
                None
            });
            assert!(duration < COALESCING_INTERVAL);
        }
    }
}
