//! Decides whether a path has room for segments. They do not adapt their rate, so a full path is left to TCP, which does.
//! This is a circuit breaker in the sense of RFC 8084.

use std::time::Duration;

use tokio::time::Instant;

/// Number of packets over which the loss is averaged.
const LOSS_WINDOW_LENGTH: f64 = 512.0;
/// Loss above which a path is congested. Parity would only add to it.
const MAX_LOSS_PROBABILITY: f64 = 0.1;
/// A path is also congested if this many consecutive messages are late, over [`MIN_LATE_DURATION`]. A paused process
/// confirms its late messages all at once, whereas a queue stays.
const MIN_LATE_COUNT: u32 = 3;
const MIN_LATE_DURATION: Duration = Duration::from_millis(400);
/// Time for which congestion suspends segments. It doubles while they cause congestion again within that time.
const MIN_SUSPENSION: Duration = Duration::from_secs(3);
const MAX_SUSPENSION: Duration = Duration::from_secs(12);

#[derive(Debug, Default)]
pub(super) struct CongestionMonitor {
    loss_probability: f64,
    /// The same without bursts. Parity cannot restore those, and would fill their queue further.
    scattered_loss_probability: f64,
    /// The time of the first of the consecutive late messages, and their number.
    late_messages: Option<(Instant, u32)>,
    /// The end and the nominal duration of the latest suspension.
    suspension: Option<(Instant, Duration)>,
}

impl CongestionMonitor {
    pub(super) fn get_scattered_loss_probability(&self) -> f64 {
        self.scattered_loss_probability
    }

    pub(super) fn is_congested(&self, now: Instant) -> bool {
        self.suspension.is_some_and(|(end_time, _)| now < end_time)
    }

    /// Records that `lost_count` of `packet_count` further packets were lost, and `burst_lost_count` of them in bursts.
    pub(super) fn record_packets(&mut self, packet_count: u64, lost_count: u64, burst_lost_count: u64, now: Instant) {
        if packet_count == 0 {
            return;
        }
        let weight = 1.0 - (-(packet_count as f64) / LOSS_WINDOW_LENGTH).exp();
        let update_average = |average: &mut f64, count: u64| {
            *average += weight * (count.min(packet_count) as f64 / packet_count as f64 - *average);
        };
        update_average(&mut self.loss_probability, lost_count);
        update_average(&mut self.scattered_loss_probability, lost_count.saturating_sub(burst_lost_count));
        if self.loss_probability > MAX_LOSS_PROBABILITY {
            // The next suspension needs new evidence.
            self.loss_probability = MAX_LOSS_PROBABILITY / 2.0;
            self.suspend_segments(now);
        }
    }

    pub(super) fn record_timely_message(&mut self) {
        self.late_messages = None;
    }

    pub(super) fn record_late_message(&mut self, now: Instant) {
        let (first_time, late_count) = self.late_messages.get_or_insert((now, 0));
        *late_count = late_count.saturating_add(1);
        if *late_count >= MIN_LATE_COUNT && now - *first_time >= MIN_LATE_DURATION {
            self.late_messages = None;
            self.suspend_segments(now);
        }
    }

    fn suspend_segments(&mut self, now: Instant) {
        let duration = match self.suspension {
            Some((end_time, _)) if now < end_time => return,
            Some((end_time, duration)) if now < end_time + duration => (2 * duration).min(MAX_SUSPENSION),
            _ => MIN_SUSPENSION,
        };
        // The paths that share a full link must not all return to it together.
        self.suspension = Some((now + duration.mul_f64(rand::random_range(1.0..1.5)), duration));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn random_loss_is_measured_and_heavy_loss_suspends_segments_for_doubling_times() {
        let (mut monitor, mut now) = (CongestionMonitor::default(), Instant::now());
        (0..100).for_each(|_| monitor.record_packets(100, 3, 0, now));
        assert!((monitor.get_scattered_loss_probability() - 0.03).abs() < 0.001 && !monitor.is_congested(now));
        for (pause_s, expected_s) in [(0, 3), (0, 6), (0, 12), (0, 12), (60, 3)] {
            now += Duration::from_secs(pause_s);
            monitor.record_packets(100, 50, 50, now);
            assert!(monitor.is_congested(now + Duration::from_millis(expected_s * 1000 - 1)));
            now += Duration::from_millis(expected_s * 1500);
            assert!(!monitor.is_congested(now));
        }
    }

    #[test]
    fn only_a_lasting_delay_is_congestion() {
        let (mut monitor, now) = (CongestionMonitor::default(), Instant::now());
        (0..10).for_each(|_| monitor.record_late_message(now));
        monitor.record_timely_message();
        for (time_ms, expected) in [(500, false), (1000, false), (1001, true)] {
            let time = now + Duration::from_millis(time_ms);
            monitor.record_late_message(time);
            assert_eq!(monitor.is_congested(time), expected, "at {time_ms} ms");
        }
    }
}
