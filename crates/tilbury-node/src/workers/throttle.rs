//! Pauses background writes while a vote waits for CPU time.
//!
//! A low thread priority is not enough on a virtual machine whose host limits it: the guest runs the thread on a core that
//! seems idle, and the host takes that time from the other cores.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

/// Maximum pause, as a multiple of the work before it. A snapshot retains an old state, so it must end on a node that is
/// always late.
const MAX_PAUSE_FACTOR: u32 = 4;
/// Time between two looks at the flag during a pause. Polling keeps the driver's side to one store.
const POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct Throttle {
    is_vote_waiting: AtomicBool,
}

impl Throttle {
    pub(crate) fn set_vote_waiting(&self, is_waiting: bool) {
        self.is_vote_waiting.store(is_waiting, Ordering::Relaxed);
    }

    /// Returns the function that one background job calls between its steps.
    pub(crate) fn start_job(&self) -> impl FnMut() + '_ {
        let mut step_start = Instant::now();
        move || {
            self.pause_after_step(step_start.elapsed(), std::thread::sleep);
            step_start = Instant::now();
        }
    }

    fn pause_after_step(&self, step_duration: Duration, mut sleep: impl FnMut(Duration)) {
        let mut remaining = step_duration * MAX_PAUSE_FACTOR;
        while !remaining.is_zero() && self.is_vote_waiting.load(Ordering::Relaxed) {
            let duration = remaining.min(POLL_INTERVAL);
            sleep(duration);
            remaining -= duration;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_lasts_while_a_vote_waits_and_at_most_four_steps() {
        let measure_pause_ms = |wait_ms: u128| {
            let (throttle, mut pause) = (Throttle::default(), Duration::ZERO);
            throttle.set_vote_waiting(wait_ms > 0);
            throttle.pause_after_step(Duration::from_millis(5), |duration| {
                pause += duration;
                throttle.set_vote_waiting(pause.as_millis() < wait_ms);
            });
            pause.as_millis()
        };
        assert_eq!([0, 6, 1000].map(measure_pause_ms), [0, 6, 20]);
    }
}
