//! Hedged requests, so that a silent or slow peer costs a short delay instead of a request timeout.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::timeout;

/// Starts the next of `attempts` whenever one fails or `delay` passes, and returns the first success.
///
/// # Errors
/// Returns the error of the first attempt if all fail.
///
/// # Panics
/// Panics if `attempts` is empty.
pub(super) async fn run_hedged<T, E>(
    attempts: impl IntoIterator<Item = impl Future<Output = Result<T, E>>>,
    delay: Duration,
) -> Result<T, E> {
    let mut pending = attempts.into_iter().enumerate();
    let (mut running, mut first_error) = (FuturesUnordered::new(), None);
    loop {
        running.extend(pending.next().map(|(index, attempt)| async move { (index, attempt.await) }));
        match timeout(delay, running.next()).await {
            Ok(Some((_, Ok(value)))) => return Ok(value),
            Ok(Some((0, Err(error)))) => first_error = Some(error),
            Ok(None) => return Err(first_error.expect("attempts is not empty")),
            Ok(Some(_)) | Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Runs attempts that end after the given milliseconds. Returns the result and the virtual time that it took.
    async fn run_attempts(outcomes: &[(u64, Result<u8, u8>)]) -> (Result<u8, u8>, u128) {
        let start_time = Instant::now();
        let attempts = outcomes.iter().map(|&(duration_ms, result)| async move {
            sleep(Duration::from_millis(duration_ms)).await;
            result
        });
        (run_hedged(attempts, Duration::from_millis(500)).await, start_time.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn each_silent_peer_costs_one_delay() {
        assert_eq!(run_attempts(&[(4000, Err(0)), (4000, Err(1)), (100, Ok(2))]).await, (Ok(2), 1100));
    }

    #[tokio::test(start_paused = true)]
    async fn slow_attempt_continues_and_a_failure_starts_the_next_at_once() {
        assert_eq!(run_attempts(&[(700, Ok(0)), (4000, Ok(1))]).await, (Ok(0), 700));
        assert_eq!(run_attempts(&[(10, Err(0)), (10, Ok(1))]).await, (Ok(1), 20));
    }

    #[tokio::test(start_paused = true)]
    async fn returns_the_error_of_the_first_attempt() {
        assert_eq!(run_attempts(&[(900, Err(0)), (10, Err(1))]).await, (Err(0), 900));
    }
}
