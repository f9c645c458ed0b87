//! The round trip to a peer and the offset of its clock, estimated from pings.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use crate::limits::COALESCING_INTERVAL;

const PING_INTERVAL: Duration = Duration::from_secs(5);
/// The ID of a ping that only tests an idle connection. Its pong is no sample.
const IDLE_PING_ID: u32 = 0;
/// Time without a frame in one direction after which the consensus connection is pinged.
pub(crate) const IDLE_PING_INTERVAL: Duration = Duration::from_secs(1);
/// Number of samples from which the round trip is estimated.
const SAMPLE_COUNT: usize = 6;

#[derive(Clone, Copy, Debug)]
struct Sample {
    round_trip: Duration,
    clock_offset_ms: i64,
}

#[derive(Debug, Default)]
pub(crate) struct PingState {
    id: u32,
    send_time: Option<Instant>,
    idle_ping_time: Option<Instant>,
    /// The latest first.
    samples: VecDeque<Sample>,
}

impl PingState {
    /// Returns the ID of a new ping if one is due.
    pub(crate) fn start_ping(&mut self, now: Instant) -> Option<u32> {
        self.send_time.is_none_or(|time| now - time >= PING_INTERVAL).then(|| {
            (self.id, self.send_time) = (self.id.wrapping_add(1), Some(now));
            self.id
        })
    }

    /// Returns the ID of a ping if one is due because a direction has had no frame for `idle_time`.
    pub(crate) fn start_idle_ping(&mut self, idle_time: Duration, now: Instant) -> Option<u32> {
        let idle_time = self.idle_ping_time.map_or(idle_time, |time| idle_time.min(now - time));
        (idle_time >= IDLE_PING_INTERVAL).then(|| {
            self.idle_ping_time = Some(now);
            IDLE_PING_ID
        })
    }

    /// Records a pong, whose clock is `clock_difference_ms` ahead of this node's at its arrival.
    pub(crate) fn record_pong(&mut self, id: u32, clock_difference_ms: i64, now: Instant) {
        if let Some(send_time) = self.send_time.filter(|_| self.id == id) {
            let round_trip = now - send_time;
            let clock_offset_ms = clock_difference_ms.saturating_add(round_trip.as_millis() as i64 / 2);
            self.samples.truncate(SAMPLE_COUNT - 1);
            self.samples.push_front(Sample { round_trip, clock_offset_ms });
        }
    }

    /// Returns the faster of the two latest samples, because TCP may have retransmitted the other.
    fn find_current_sample(&self) -> Option<&Sample> {
        self.samples.iter().take(2).min_by_key(|sample| sample.round_trip)
    }

    /// Returns the shortest recent round trip whose difference from the current one wakeup coalescing can explain.
    pub(crate) fn estimate_round_trip(&self) -> Option<Duration> {
        let lower_bound = self.find_current_sample()?.round_trip.saturating_sub(2 * COALESCING_INTERVAL);
        self.samples.iter().map(|sample| sample.round_trip).filter(|round_trip| *round_trip >= lower_bound).min()
    }

    pub(crate) fn estimate_clock_offset_ms(&self) -> Option<i64> {
        Some(self.find_current_sample()?.clock_offset_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trip_excludes_coalescing_and_one_retransmission_and_follows_lasting_changes() {
        let estimate_ms = |samples_ms: &[u64]| {
            let to_sample = |time_ms: &u64| Sample { round_trip: Duration::from_millis(*time_ms), clock_offset_ms: 0 };
            let state = PingState { samples: samples_ms.iter().map(to_sample).collect(), ..PingState::default() };
            state.estimate_round_trip().map(|estimate| estimate.as_millis())
        };
        assert_eq!(estimate_ms(&[]), None);
        assert_eq!(estimate_ms(&[91, 90, 76, 80]), Some(76));
        assert_eq!(estimate_ms(&[350, 76, 80]), Some(76));
        assert_eq!(estimate_ms(&[200, 205, 76, 80]), Some(200));
        assert_eq!(estimate_ms(&[20, 76, 80]), Some(20));
    }

    #[test]
    fn clock_offset_excludes_the_return_trip() {
        let (mut state, now) = (PingState::default(), Instant::now());
        let id = state.start_ping(now).unwrap();
        state.record_pong(id, 960, now + Duration::from_millis(80));
        assert_eq!(state.estimate_clock_offset_ms(), Some(1000));
    }
}
