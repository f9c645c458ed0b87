//! Decides whether a path has room for segments. They do not adapt their rate, so a full path is left to TCP, which does.
//! This is a circuit breaker in the sense of RFC 8084.

use std::time::Duration;

use tokio::time::Instant;

/// Number of packets over which the loss is averaged.
const LOSS_WINDOW_LENGTH: f64 = 512.0;
/// Loss above which a path is congested. Parity would only add to it.
const MAX_LOSS_PROBABILITY: f64 = 0.1;
/// A path is also congested if this many consecutive receipts show a full queue, over [`MIN_QUEUE_DURATION`]. A paused process
/// has all its late receipts at once, whereas a queue stays.
const MIN_SIGNAL_COUNT: u32 = 3;
const MIN_QUEUE_DURATION: Duration = Duration::from_millis(400);
/// The same duration if most paths agree, and the age up to which their receipts count.
const MIN_SHARED_QUEUE_DURATION: Duration = Duration::from_millis(100);
const MAX_SIGNAL_AGE: Duration = Duration::from_secs(1);
/// Time for which congestion suspends segments. It doubles while they cause congestion again within that time.
const MIN_SUSPENSION: Duration = Duration::from_secs(3);
const MAX_SUSPENSION: Duration = Duration::from_secs(24);
/// Time by which a backlog on the connections can prolong the suspension of all paths. It is limited, because packet loss can
/// cause such a backlog on a link with room.
const MAX_BACKLOG_WAIT: Duration = Duration::from_secs(60);

/// The times during which segments are not sent.
#[derive(Debug, Default)]
struct Suspension {
    /// The end and the nominal duration of the latest one.
    latest: Option<(Instant, Duration)>,
}

impl Suspension {
    fn is_active(&self, now: Instant) -> bool {
        self.latest.is_some_and(|(end_time, _)| now < end_time)
    }

    fn record_congestion(&mut self, now: Instant) {
        let duration = match self.latest {
            Some((end_time, _)) if now < end_time => return,
            Some((end_time, duration)) if now < end_time + duration => (2 * duration).min(MAX_SUSPENSION),
            _ => MIN_SUSPENSION,
        };
        // The senders that share a full link must not all return to it together.
        self.latest = Some((now + duration.mul_f64(rand::random_range(1.0..1.5)), duration));
    }
}

/// Suspends the segments of all paths if most of them show a full queue, which is then that of the node's own link.
///
/// The remaining paths would otherwise overtake the backlog of the others' connections. A gateway on such a path would
/// take its copy of a batch for a sign that the link has room, and send more.
#[derive(Debug, Default)]
pub(crate) struct UplinkMonitor {
    suspension: Suspension,
    /// When the connections last had a backlog while segments were suspended.
    backlog_time: Option<Instant>,
}

impl UplinkMonitor {
    pub(crate) fn is_congested(&self, now: Instant) -> bool {
        let has_backlog = self.backlog_time.is_some_and(|time| now - time < MIN_SUSPENSION);
        self.suspension.latest.is_some_and(|(end_time, _)| now < end_time + MAX_BACKLOG_WAIT * has_backlog.into())
    }

    /// Records that `full_count` of `path_count` paths show a full queue, and that `backlog_count` of their bulk
    /// connections have messages that the kernel has not taken.
    pub(crate) fn record_paths(&mut self, path_count: usize, full_count: usize, backlog_count: usize, now: Instant) {
        let is_majority = |count: usize| count >= 2 && 2 * count >= path_count;
        if !self.is_congested(now) && is_majority(full_count) {
            self.suspension.record_congestion(now);
        }
        if self.is_congested(now) && is_majority(backlog_count) {
            self.backlog_time = Some(now);
        }
    }
}

/// Consecutive receipts that show a full queue.
#[derive(Clone, Copy, Debug)]
struct QueueSignals {
    count: u32,
    first_time: Instant,
    last_time: Instant,
}

/// The congestion of one path.
#[derive(Debug, Default)]
pub(super) struct CongestionMonitor {
    loss_probability: f64,
    /// The same without bursts. Parity cannot restore those, and would fill their queue further.
    scattered_loss_probability: f64,
    signals: Option<QueueSignals>,
    suspension: Suspension,
}

impl CongestionMonitor {
    pub(super) fn get_scattered_loss_probability(&self) -> f64 {
        self.scattered_loss_probability
    }

    pub(super) fn is_congested(&self, now: Instant) -> bool {
        self.suspension.is_active(now)
    }

    /// Returns this path's evidence for an [`UplinkMonitor`].
    pub(super) fn shows_full_queue(&self, now: Instant) -> bool {
        let is_lasting = |signals: QueueSignals| {
            signals.last_time - signals.first_time >= MIN_SHARED_QUEUE_DURATION
                && now - signals.last_time <= MAX_SIGNAL_AGE
        };
        self.is_congested(now) || self.signals.is_some_and(is_lasting)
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
            self.suspension.record_congestion(now);
        }
    }

    pub(super) fn record_timely_message(&mut self) {
        self.signals = None;
    }

    /// Records that a message was late, or that packets were lost in a burst.
    pub(super) fn record_full_queue(&mut self, now: Instant) {
        let signals = self.signals.get_or_insert(QueueSignals { count: 0, first_time: now, last_time: now });
        signals.count = signals.count.saturating_add(1);
        signals.last_time = now;
        if signals.count >= MIN_SIGNAL_COUNT && now - signals.first_time >= MIN_QUEUE_DURATION {
            self.signals = None;
            self.suspension.record_congestion(now);
        }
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
        for (pause_s, expected_s) in [(0, 3), (0, 6), (0, 12), (0, 24), (0, 24), (60, 3)] {
            now += Duration::from_secs(pause_s);
            monitor.record_packets(100, 50, 50, now);
            assert!(monitor.is_congested(now + Duration::from_millis(expected_s * 1000 - 1)));
            now += Duration::from_millis(expected_s * 1500);
            assert!(!monitor.is_congested(now));
        }
    }

    #[test]
    fn lasting_queue_on_half_of_the_paths_suspends_all() {
        let (mut monitor, now) = (CongestionMonitor::default(), Instant::now());
        let after_ms = |duration_ms| now + Duration::from_millis(duration_ms);
        for (time_ms, expected) in [(0, false), (0, false), (100, true)] {
            monitor.record_full_queue(after_ms(time_ms));
            assert_eq!(monitor.shows_full_queue(after_ms(time_ms)), expected);
        }
        assert!(!monitor.is_congested(after_ms(100)) && !monitor.shows_full_queue(after_ms(1101)));
        for (path_count, full_count, expected) in [(1, 1, false), (59, 29, false), (59, 30, true), (3, 2, true)] {
            let mut uplink = UplinkMonitor::default();
            uplink.record_paths(path_count, full_count, 0, now);
            assert_eq!(uplink.is_congested(now), expected, "{full_count} of {path_count}");
        }
    }

    #[test]
    fn backlog_prolongs_the_suspension_of_all_paths_for_a_limited_time() {
        for (backlog_duration_s, expected_range_s) in [(0, 3..=5), (20, 22..=22), (100, 63..=65)] {
            let (mut uplink, start_time) = (UplinkMonitor::default(), Instant::now());
            let is_resumed = |time_s: &u64| {
                let now = start_time + Duration::from_secs(*time_s);
                let full_count = if *time_s == 0 { 6 } else { 0 };
                uplink.record_paths(6, full_count, if *time_s < backlog_duration_s { 3 } else { 2 }, now);
                !uplink.is_congested(now)
            };
            let end_s = (0..200).find(is_resumed).unwrap();
            assert!(expected_range_s.contains(&end_s), "{end_s} s with a backlog of {backlog_duration_s} s");
        }
    }

    #[test]
    fn only_a_lasting_delay_is_congestion() {
        let (mut monitor, now) = (CongestionMonitor::default(), Instant::now());
        (0..10).for_each(|_| monitor.record_full_queue(now));
        monitor.record_timely_message();
        for (time_ms, expected) in [(500, false), (1000, false), (1001, true)] {
            let time = now + Duration::from_millis(time_ms);
            monitor.record_full_queue(time);
            assert_eq!(monitor.is_congested(time), expected, "at {time_ms} ms");
        }
    }
}
