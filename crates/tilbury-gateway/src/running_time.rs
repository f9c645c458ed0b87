//! Timeouts that a pause of this process does not use up.
//!
//! After a host has stopped the process for seconds, every pending timer is due before the awaited work has had a chance to
//! run. A plain timeout then refuses a request whose answer is a millisecond away, and blames the archive or a gateway.
//! These timeouts consist of consecutive sleeps instead, so that a pause of any length ends only one of them.

use std::time::Duration;

/// A pause uses up at most the reciprocal of this. Work that ends within the first sleep needs one timer, as with any timeout.
const SLEEP_COUNT: u32 = 4;

/// Sleeps for at least `duration`.
pub(crate) async fn sleep_for_running_time(duration: Duration) {
    for _ in 0..SLEEP_COUNT {
        tokio::time::sleep(duration / SLEEP_COUNT).await;
    }
}

/// Returns the result of `operation`, or `None` once [`sleep_for_running_time`] has ended for `timeout`.
pub(crate) async fn limit_running_time<T>(timeout: Duration, operation: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        value = operation => Some(value),
        () = sleep_for_running_time(timeout) => None,
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, advance, sleep};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(2);

    #[tokio::test(start_paused = true)]
    async fn operation_that_never_ends_fails_at_the_timeout() {
        let start_time = Instant::now();
        assert_eq!(limit_running_time(TIMEOUT, std::future::pending::<()>()).await, None);
        assert_eq!(start_time.elapsed(), TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn operation_has_time_left_after_a_pause_that_exceeds_the_timeout() {
        let operation = async {
            // This lets the timeout start.
            tokio::task::yield_now().await;
            // All timers see one jump of the clock, as after a pause.
            advance(10 * TIMEOUT).await;
            sleep(TIMEOUT / 2).await;
        };
        assert_eq!(limit_running_time(TIMEOUT, operation).await, Some(()));
    }
}
