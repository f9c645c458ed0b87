//! The one way to wait for another process's lock: every wait is reported, and ends at the process's lock timeout.
//!
//! The state is global because SQLite's busy handler, which uses it too, is a plain function.

use std::cell::Cell;
use std::fmt::Display;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

const REPORT_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY_MS: u32 = 20;
const DELAY_HALF_LIFE: Duration = Duration::from_secs(4);
const MAX_HALVING_COUNT: f64 = 7.0;

static LOCK_TIMEOUT_MS: AtomicU64 = AtomicU64::new(60_000);

thread_local! {
    /// The start of this thread's current wait, and whether that wait was reported.
    static CURRENT_WAIT: Cell<(Instant, bool)> = Cell::new((Instant::now(), false));
}

/// Sets the time after which any wait of this process for a lock fails. The default is 60 s.
pub fn set_lock_timeout(timeout: Duration) {
    LOCK_TIMEOUT_MS.store(timeout.as_millis().try_into().unwrap_or(u64::MAX), Ordering::Relaxed);
}

/// Sleeps after the attempt with `attempt_index`, counted from 0, found `resource` locked. Returns `false` at the timeout.
pub fn wait_for_lock_retry(resource: impl Display, attempt_index: u32) -> bool {
    let (start_time, was_reported) = if attempt_index == 0 { (Instant::now(), false) } else { CURRENT_WAIT.get() };
    let (elapsed, timeout) = (start_time.elapsed(), Duration::from_millis(LOCK_TIMEOUT_MS.load(Ordering::Relaxed)));
    CURRENT_WAIT.set((start_time, elapsed >= REPORT_DELAY));
    if elapsed >= timeout {
        return false;
    }
    if elapsed >= REPORT_DELAY && !was_reported {
        let limit = if timeout.as_millis() < u64::MAX.into() { format!(" up to {timeout:?}") } else { String::new() };
        tracing::warn!("waiting{limit} for another process, which may be suspended, to unlock {resource}");
    }
    std::thread::sleep(compute_retry_delay(attempt_index, elapsed));
    true
}

/// A lock has no queue, so a process that has waited for `elapsed` polls more often than those that came later.
fn compute_retry_delay(attempt_index: u32, elapsed: Duration) -> Duration {
    let delay = Duration::from_millis(attempt_index.clamp(1, MAX_RETRY_DELAY_MS).into());
    delay.div_f64(elapsed.div_duration_f64(DELAY_HALF_LIFE).min(MAX_HALVING_COUNT).exp2())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn longest_waiter_polls_more_often_than_thirty_later_ones_together() {
        let get_rate = |elapsed_s| compute_retry_delay(1000, Duration::from_secs(elapsed_s)).as_secs_f64().recip();
        assert!(get_rate(30) > 30.0 * get_rate(5));
    }
}
