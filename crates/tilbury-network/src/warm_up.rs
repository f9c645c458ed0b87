//! Grows the windows of a new bulk connection with padding, before a surge of batches needs them.
//!
//! TCP raises its receive window and its pacing rate by about a factor of two per round trip, and only as far as they are
//! used. The first seconds of a surge would therefore reach a distant peer up to a second late. With BBR, both keep their
//! size while the connection is underused, so once per session is enough. `journal/cold-connections.md` has the figures.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{sleep, timeout};

use crate::frame::{Frame, FrameKind, Route};
use crate::limits::MAX_BULK_MESSAGE_SIZE;
use crate::send_queue::Schedule;
use crate::session::Session;
use crate::shared::Shared;

/// The rate of the last step. A relay sends each peer 1.1 MB/s at 500,000 transfers/s, in bursts.
const TARGET_BYTES_PER_SECOND: u128 = 2_000_000;
/// About TCP's initial congestion window.
const FIRST_STEP_SIZE: usize = 16 << 10;
/// Round trip below which the initial receive window of 64 KiB carries the load.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(40);
/// Number of round trips within which a step must be acknowledged. Its pacing and a retransmission take one each.
const STEP_TIMEOUT_ROUND_TRIPS: u32 = 4;
/// The start follows the first pong. It is random, so that the sessions of a restarted node do not fill its link together.
const START_DELAY_RANGE_MS: std::ops::Range<u64> = 1000..5000;

static ZEROS: [u8; MAX_BULK_MESSAGE_SIZE] = [0; _];

pub(crate) async fn warm_up_connection(shared: Arc<Shared>, session: Arc<Session>) {
    sleep(Duration::from_millis(rand::random_range(START_DELAY_RANGE_MS))).await;
    let Some(round_trip) = session.ping.lock().estimate_round_trip() else { return };
    let send_padding = async |size: usize| {
        let frame = Frame { kind: FrameKind::Padding, id: 0, payload: Bytes::from_static(&ZEROS[..size]) };
        let schedule = Schedule { is_low_priority: true, ..Schedule::default() };
        session.send_queues[Route::Bulk as usize].push_frame(frame, schedule, Duration::ZERO);
        session.padding_received.notified().await;
    };
    // An injected delay passes before TCP gets a frame, and so needs no window.
    run_steps(round_trip.saturating_sub(2 * shared.faults.get_delay(&session.peer)), send_padding).await;
}

/// Calls `send_padding` with doubling sizes, each after the last has arrived. A late step ends it, because the link is then
/// full, and further padding would only delay messages.
async fn run_steps<F: Future<Output = ()>>(round_trip: Duration, send_padding: impl Fn(usize) -> F) {
    if round_trip < MIN_ROUND_TRIP {
        return;
    }
    let last_size = (TARGET_BYTES_PER_SECOND * round_trip.as_millis() / 1000).min(ZEROS.len() as u128) as usize;
    for remaining_count in (0..=(last_size / FIRST_STEP_SIZE).ilog2()).rev() {
        if timeout(STEP_TIMEOUT_ROUND_TRIPS * round_trip, send_padding(last_size >> remaining_count)).await.is_err() {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    /// Returns the size of each step on a path with `round_trip_ms` and `bytes_per_ms`.
    async fn list_step_sizes(round_trip_ms: u64, bytes_per_ms: u64) -> Vec<usize> {
        let sizes = RefCell::new(Vec::new());
        let send_padding = |size: usize| {
            sizes.borrow_mut().push(size);
            sleep(Duration::from_millis(round_trip_ms + size as u64 / bytes_per_ms))
        };
        run_steps(Duration::from_millis(round_trip_ms), send_padding).await;
        sizes.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn steps_double_until_the_target_rate_or_a_late_one() {
        assert_eq!(list_step_sizes(39, 100_000).await, []);
        assert_eq!(list_step_sizes(300, 100_000).await, [18_750, 37_500, 75_000, 150_000, 300_000, 600_000]);
        assert_eq!(list_step_sizes(300, 50).await, [18_750, 37_500, 75_000]);
        assert_eq!(list_step_sizes(10_000, 100_000).await.last(), Some(&MAX_BULK_MESSAGE_SIZE));
    }
}
