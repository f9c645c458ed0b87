//! The state of a session with one peer.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tilbury_types::NetworkKey;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::LinkConditions;
use crate::coalescing::WakeupCoalescer;
use crate::frame::{Frame, FrameKind, Route};
use crate::handshake::Introduction;
use crate::limits::{COALESCING_INTERVAL, MAX_ADDRESS_LENGTH, REDIAL_SILENCE};
use crate::message::ReceiveBudget;
use crate::metrics::Counters;
use crate::request::PendingRequests;
use crate::send_queue::SendQueue;
use crate::shared::Shared;

const PING_INTERVAL: Duration = Duration::from_secs(5);
/// Number of round trips from which the estimate is computed.
const ROUND_TRIP_SAMPLE_COUNT: usize = 6;

#[derive(Debug, Default)]
struct PingState {
    id: u32,
    send_time: Option<Instant>,
    /// The latest first.
    round_trips: VecDeque<Duration>,
}

impl PingState {
    /// Returns the shortest recent round trip whose difference from the latest one wakeup coalescing can explain.
    fn estimate_round_trip(&self) -> Option<Duration> {
        let lower_bound = self.round_trips.front()?.saturating_sub(2 * COALESCING_INTERVAL);
        self.round_trips.iter().copied().filter(|round_trip| *round_trip >= lower_bound).min()
    }
}

#[derive(Debug)]
pub(crate) struct Session {
    pub(crate) id: u64,
    pub(crate) peer: NetworkKey,
    pub(crate) process_key: NetworkKey,
    pub(crate) advertised_address: Option<String>,
    pub(crate) send_queues: [SendQueue; Route::COUNT],
    pub(crate) budget: Arc<ReceiveBudget>,
    pub(crate) pending_requests: PendingRequests,
    /// The ID of the next consensus message to deliver.
    pub(crate) next_message_id: Mutex<u32>,
    pub(crate) closed: CancellationToken,
    /// When each connection last received bytes, or `None` while this node itself has paused reading.
    receive_times: [Mutex<Option<Instant>>; Route::COUNT],
    ping: Mutex<PingState>,
    conditions: watch::Receiver<LinkConditions>,
    counters: Arc<Counters>,
    coalescer: Arc<WakeupCoalescer>,
}

impl Session {
    pub(crate) fn new(
        shared: &Shared,
        id: u64,
        peer: NetworkKey,
        introduction: &Introduction,
        budget: Arc<ReceiveBudget>,
    ) -> Self {
        Self {
            id,
            peer,
            process_key: introduction.process_key,
            advertised_address: introduction.advertised_address.clone().filter(|text| text.len() <= MAX_ADDRESS_LENGTH),
            send_queues: Route::ALL.map(|route| SendQueue::new(route.get_limits().send_queue_size)),
            budget,
            pending_requests: PendingRequests::default(),
            next_message_id: Mutex::new(0),
            closed: shared.shutdown.child_token(),
            receive_times: Route::ALL.map(|_| Mutex::new(Some(Instant::now()))),
            ping: Mutex::default(),
            conditions: shared.conditions.subscribe(),
            counters: shared.counters.clone(),
            coalescer: shared.coalescer.clone(),
        }
    }

    /// Queues `frame`, and returns whether it was within the limits.
    pub(crate) fn send(&self, route: Route, frame: Frame) -> bool {
        self.send_together(route, [(frame, Duration::ZERO)])
    }

    /// Queues `frames` atomically, each with its extra delay. Returns whether all were within the limits.
    pub(crate) fn send_together(&self, route: Route, frames: impl IntoIterator<Item = (Frame, Duration)>) -> bool {
        let mut frame_count = 0;
        let allowed_frames = frames.into_iter().filter(|(frame, _)| {
            frame_count += 1;
            let (kind, size) = (frame.kind, frame.payload.len());
            let is_allowed = kind.is_allowed(route, size);
            if !is_allowed {
                tracing::error!(?route, ?kind, size, "outbound frame exceeds the size limit and is dropped");
            }
            is_allowed
        });
        let queued_count = self.send_queues[route as usize].push_frames(allowed_frames, self.get_link_delay());
        self.coalescer.interrupt_sleep();
        if queued_count < frame_count {
            self.counters.traffic[route as usize].dropped_frames.add(frame_count - queued_count);
        }
        queued_count == frame_count
    }

    fn get_link_delay(&self) -> Duration {
        self.conditions.borrow().delays.get(&self.peer).copied().unwrap_or_default()
    }

    pub(crate) fn record_receipt(&self, route: Route) {
        *self.receive_times[route as usize].lock() = Some(Instant::now());
    }

    /// Awaits `future` without counting the time as the peer's silence on `route`.
    pub(crate) async fn pause_reading<T>(&self, route: Route, future: impl Future<Output = T>) -> T {
        *self.receive_times[route as usize].lock() = None;
        let output = future.await;
        self.record_receipt(route);
        output
    }

    fn get_silence(&self, route: Route, now: Instant) -> Duration {
        self.receive_times[route as usize].lock().map_or(Duration::ZERO, |time| now - time)
    }

    /// Returns whether the peer was heard recently enough that the session needs no replacement.
    pub(crate) fn is_responsive(&self) -> bool {
        // An injected delay does not apply to the handshake, so each new session starts with that much silence.
        self.get_silence(Route::Consensus, Instant::now()) < REDIAL_SILENCE + self.get_link_delay()
    }

    pub(crate) fn has_timed_out(&self, now: Instant) -> bool {
        Route::ALL.into_iter().any(|route| self.get_silence(route, now) > route.get_limits().silence_timeout)
    }

    /// Sends a ping if one is due, and a heartbeat on each idle connection.
    pub(crate) fn send_heartbeats(&self, now: Instant) {
        let mut ping = self.ping.lock();
        if ping.send_time.is_none_or(|time| now - time >= PING_INTERVAL) {
            (ping.id, ping.send_time) = (ping.id.wrapping_add(1), Some(Instant::now()));
            self.send(Route::Consensus, Frame::new_empty(FrameKind::Ping, ping.id));
        }
        for route in Route::ALL {
            if now - self.send_queues[route as usize].get_last_push_time() >= route.get_limits().heartbeat_interval {
                self.send(route, Frame::new_empty(FrameKind::Heartbeat, 0));
            }
        }
    }

    pub(crate) fn record_pong(&self, id: u32) {
        let mut ping = self.ping.lock();
        if let Some(send_time) = ping.send_time.filter(|_| ping.id == id) {
            ping.round_trips.truncate(ROUND_TRIP_SAMPLE_COUNT - 1);
            ping.round_trips.push_front(send_time.elapsed());
        }
    }

    pub(crate) fn get_round_trip(&self) -> Option<Duration> {
        self.ping.lock().estimate_round_trip()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trip_excludes_coalescing_delays_and_follows_larger_changes() {
        let estimate_ms = |samples_ms: &[u64]| {
            let round_trips = samples_ms.iter().copied().map(Duration::from_millis).collect();
            PingState { round_trips, ..PingState::default() }.estimate_round_trip().map(|estimate| estimate.as_millis())
        };
        assert_eq!(estimate_ms(&[]), None);
        assert_eq!(estimate_ms(&[91, 76, 80]), Some(76));
        assert_eq!(estimate_ms(&[200, 76, 80]), Some(200));
        assert_eq!(estimate_ms(&[20, 76, 80]), Some(20));
    }
}
