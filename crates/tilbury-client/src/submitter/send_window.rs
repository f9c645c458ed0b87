//! The number of transactions that may be in flight to one gateway.
//!
//! An HTTP client cannot see how much of a request has left the machine, so only answers show progress. The window
//! keeps the requests small enough for answers to arrive within the timeout on any link. It doubles per round trip
//! until answers queue, and shrinks after a timeout.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::GatewayError;

const MIN_WINDOW_SIZE: usize = 8;
/// About 45 KB, which a link of 250 kbit/s sends within the default timeout.
const INITIAL_WINDOW_SIZE: usize = 256;
/// It bounds a gateway's backlog.
const MAX_WINDOW_SIZE: usize = 16_384;
/// Maximum number of transactions in one request.
const MAX_REQUEST_SIZE: usize = 1024;
/// Maximum number of concurrent requests.
const MAX_REQUEST_COUNT: usize = 64;
/// Limit of the factor by which the timeout grows while even the smallest window exceeds it.
const MAX_TIMEOUT_FACTOR: u32 = 8;

struct State {
    size: usize,
    transaction_count: usize,
    request_count: usize,
    timeout_factor: u32,
    min_response_time: Option<Duration>,
    /// When an answer last showed that requests are queued and moving.
    progress_time: Instant,
    shrink_time: Instant,
}

pub(crate) struct SendWindow {
    state: Mutex<State>,
    released: Notify,
    response_timeout: Duration,
}

impl SendWindow {
    pub(crate) fn new(response_timeout: Duration) -> Self {
        let state = State {
            size: INITIAL_WINDOW_SIZE,
            transaction_count: 0,
            request_count: 0,
            timeout_factor: 1,
            min_response_time: None,
            progress_time: Instant::now(),
            shrink_time: Instant::now(),
        };
        Self { state: Mutex::new(state), released: Notify::new(), response_timeout }
    }

    /// Waits until another request may start, and returns its maximum number of transactions. One task calls it.
    pub(crate) async fn wait_for_capacity(&self) -> usize {
        loop {
            {
                let state = self.state.lock();
                if state.transaction_count < state.size && state.request_count < MAX_REQUEST_COUNT {
                    return (state.size / 4).min(MAX_REQUEST_SIZE);
                }
            }
            self.released.notified().await;
        }
    }

    /// Counts a request with `transaction_count` transactions as in flight, until [`Self::await_response`] returns.
    pub(crate) fn reserve_capacity(&self, transaction_count: usize) {
        let mut state = self.state.lock();
        state.transaction_count += transaction_count;
        state.request_count += 1;
    }

    /// Returns the timeout of a request with `transaction_count` transactions. One large transaction can exceed the window.
    fn get_timeout(&self, transaction_count: usize) -> Duration {
        let state = self.state.lock();
        let round_trip_timeout = 2 * state.min_response_time.unwrap_or_default();
        let window_count = transaction_count.div_ceil(state.size.max(INITIAL_WINDOW_SIZE)).max(1) as u32;
        (self.response_timeout * state.timeout_factor * window_count).max(round_trip_timeout)
    }

    /// Awaits `request`, which has `transaction_count` transactions, until the gateway has been silent for the timeout.
    pub(crate) async fn await_response<T>(
        &self,
        transaction_count: usize,
        request: impl Future<Output = Result<T, GatewayError>>,
    ) -> Result<T, GatewayError> {
        let (start_time, timeout) = (Instant::now(), self.get_timeout(transaction_count));
        let get_deadline = || start_time.max(self.state.lock().progress_time) + timeout;
        let mut request = std::pin::pin!(request);
        let result = loop {
            match timeout_at(get_deadline(), &mut request).await {
                Ok(result) => break result,
                Err(_) if get_deadline() <= Instant::now() => break Err(GatewayError::Timeout(timeout)),
                Err(_) => {}
            }
        };
        let (mut state, response_time) = (self.state.lock(), start_time.elapsed());
        state.transaction_count -= transaction_count;
        state.request_count -= 1;
        match &result {
            Ok(_) => {
                let min_response_time = state.min_response_time.unwrap_or(response_time).min(response_time);
                (state.min_response_time, state.timeout_factor) = (Some(min_response_time), 1);
                if response_time - min_response_time < timeout / 4 {
                    state.size = (state.size + transaction_count).min(MAX_WINDOW_SIZE);
                } else {
                    state.progress_time = Instant::now();
                }
            }
            // The requests of one window time out together, and count once.
            Err(GatewayError::Timeout(_)) if start_time >= state.shrink_time => {
                if state.size == MIN_WINDOW_SIZE {
                    state.timeout_factor = (2 * state.timeout_factor).min(MAX_TIMEOUT_FACTOR);
                }
                (state.size, state.shrink_time) = ((state.size / 4).max(MIN_WINDOW_SIZE), Instant::now());
            }
            Err(_) => {}
        }
        self.released.notify_one();
        result
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::task::JoinSet;

    use super::*;

    const TRANSACTION_SIZE: u64 = 170;

    /// Sends `total_count` transactions in virtual time, over a link that concurrent requests share equally. Returns the
    /// time, and the number of transactions that timed out.
    async fn upload_transactions(total_count: usize, kbit_per_second: u64, round_trip: Duration) -> (Duration, usize) {
        let window = Arc::new(SendWindow::new(Duration::from_millis(1500)));
        let (link, mut requests, start_time) = (Arc::new(tokio::sync::Mutex::new(())), JoinSet::new(), Instant::now());
        let (mut queued_count, mut timeout_count) = (total_count, 0);
        while queued_count > 0 || !requests.is_empty() {
            tokio::select! {
                biased;
                Some(lost_count) = requests.join_next() => {
                    let lost_count: usize = lost_count.unwrap();
                    (queued_count, timeout_count) = (queued_count + lost_count, timeout_count + lost_count);
                }
                capacity = window.wait_for_capacity(), if queued_count > 0 => {
                    let (count, window, link) = (capacity.min(queued_count), window.clone(), link.clone());
                    queued_count -= count;
                    window.reserve_capacity(count);
                    let request = async move {
                        for _ in 0..count.div_ceil(8) {
                            let _turn = link.lock().await;
                            tokio::time::sleep(Duration::from_micros(8 * TRANSACTION_SIZE * 8000 / kbit_per_second)).await;
                        }
                        tokio::time::sleep(round_trip).await;
                        Ok(())
                    };
                    requests.spawn(async move { window.await_response(count, request).await.map_or(count, |()| 0) });
                }
            }
            assert!(start_time.elapsed() < Duration::from_secs(3600), "{queued_count} transactions are still queued");
        }
        (start_time.elapsed(), timeout_count)
    }

    #[tokio::test(start_paused = true)]
    async fn upload_completes_near_the_rate_of_any_link() {
        for (kbit_per_second, round_trip_ms) in [(5000, 50), (1000, 600), (64, 300), (64, 2500)] {
            let (time, timeout_count) =
                upload_transactions(20_000, kbit_per_second, Duration::from_millis(round_trip_ms)).await;
            let link_time = Duration::from_millis(20_000 * TRANSACTION_SIZE * 8 / kbit_per_second);
            assert!(time < 2 * link_time, "{kbit_per_second} kbit/s: {time:?}, above twice {link_time:?}");
            assert!(timeout_count < 2000, "{kbit_per_second} kbit/s: {timeout_count} transactions were sent again");
        }
    }
}
