//! The state of the path to a peer, from the peer's reports. It is a circuit breaker in the sense of RFC 8084.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::Instant;

/// Time without a report of a new packet after which a path is unconfirmed. It covers a heartbeat interval at each end.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
/// Time for which a path counts as lossy after a lost packet.
const LOSSY_DURATION: Duration = Duration::from_secs(60);
/// Time for which a path counts as congested after a sample with too many lost packets.
const CONGESTED_DURATION: Duration = Duration::from_secs(3);
/// Minimum number of packets in a sample.
const SAMPLE_LENGTH: u64 = 64;
/// A random loss of 3% exceeds this share in three of a million samples.
const MAX_LOSS_PERCENT: u64 = 16;

/// How the datagrams that this node sends to a peer arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DatagramState {
    /// None was lost in the last minute.
    Clean,
    /// Some are lost, so messages have more redundancy.
    Lossy,
    /// Too many are lost or late, so messages use TCP.
    Congested,
    /// The peer has not confirmed any for a second, as when UDP is blocked, so messages use TCP.
    Unconfirmed,
    /// Small ones arrive and those of the maximum size do not, as with a low MTU, so messages use TCP.
    SizeLimited,
}

impl DatagramState {
    /// Returns whether messages may travel as datagrams alone.
    pub(crate) fn is_usable(self) -> bool {
        matches!(self, Self::Clean | Self::Lossy)
    }
}

/// What the sender of a packet has received.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Report {
    pub(crate) highest_number: u64,
    /// The number of packets up to `highest_number` that were lost or refused.
    pub(crate) lost_count: u64,
}

impl Report {
    pub(crate) fn new(highest_number: u64, accepted_count: u64) -> Self {
        Self { highest_number, lost_count: highest_number.saturating_sub(accepted_count) }
    }

    /// Returns the number of packets that follow those of the `earlier` report, and the number of lost ones among them.
    pub(crate) fn count_since(self, earlier: Self) -> (u64, u64) {
        (self.highest_number.saturating_sub(earlier.highest_number), self.lost_count.saturating_sub(earlier.lost_count))
    }
}

#[derive(Debug, Default)]
pub(crate) struct PathMonitor {
    latest_report: Report,
    /// The report at which the current sample starts.
    sample_start: Report,
    confirmation_time: Option<Instant>,
    loss_time: Option<Instant>,
    congestion_time: Option<Instant>,
}

impl PathMonitor {
    /// Records `report`, and returns the result of [`Report::count_since`] for the packets that show the path's loss.
    pub(crate) fn record_report(&mut self, report: Report, now: Instant) -> (u64, u64) {
        if report.highest_number <= self.latest_report.highest_number {
            return (0, 0);
        }
        // The packets that an outage has lost say nothing about the path after it.
        if self.get_state(now) == DatagramState::Unconfirmed {
            self.sample_start = report;
            self.latest_report = report;
        } else if report.lost_count > self.latest_report.lost_count {
            self.loss_time = Some(now);
        }
        let new_counts = report.count_since(self.latest_report);
        let (sample_length, lost_count) = report.count_since(self.sample_start);
        if sample_length >= SAMPLE_LENGTH {
            if lost_count.saturating_mul(100) / sample_length > MAX_LOSS_PERCENT {
                self.congestion_time = Some(now);
            }
            self.sample_start = report;
        }
        (self.latest_report, self.confirmation_time) = (report, Some(now));
        new_counts
    }

    pub(crate) fn get_confirmation_time(&self) -> Option<Instant> {
        self.confirmation_time
    }

    pub(crate) fn get_loss_time(&self) -> Option<Instant> {
        self.loss_time
    }

    pub(crate) fn get_state(&self, now: Instant) -> DatagramState {
        let is_within = |time: Option<Instant>, duration| time.is_some_and(|time| now - time < duration);
        if !is_within(self.confirmation_time, CONFIRMATION_TIMEOUT) {
            DatagramState::Unconfirmed
        } else if is_within(self.congestion_time, CONGESTED_DURATION) {
            DatagramState::Congested
        } else if is_within(self.loss_time, LOSSY_DURATION) {
            DatagramState::Lossy
        } else {
            DatagramState::Clean
        }
    }
}

#[cfg(test)]
mod tests {
    use DatagramState::*;

    use super::*;

    /// Returns the state after each report, which is a time in milliseconds, a highest number and a lost count.
    fn list_states<const N: usize>(reports: [(u64, u64, u64); N]) -> [DatagramState; N] {
        let (mut monitor, start_time) = (PathMonitor::default(), Instant::now());
        reports.map(|(time_ms, highest_number, lost_count)| {
            let now = start_time + Duration::from_millis(time_ms);
            monitor.record_report(Report { highest_number, lost_count }, now);
            monitor.get_state(now)
        })
    }

    #[test]
    fn only_reports_of_new_packets_confirm_a_path_and_an_outage_is_not_loss() {
        let states = list_states([(0, 0, 0), (0, 1, 0), (999, 1, 0), (1000, 1, 0), (5000, 500, 498), (5100, 600, 498)]);
        assert_eq!(states, [Unconfirmed, Clean, Clean, Unconfirmed, Clean, Clean]);
    }

    #[test]
    fn heavy_loss_is_congestion_for_a_limited_time() {
        let reports =
            [(0, 1, 0), (0, 101, 16), (0, 201, 33), (900, 202, 33), (1800, 203, 33), (2700, 204, 33), (3000, 205, 33)];
        assert_eq!(list_states(reports), [Clean, Lossy, Congested, Congested, Congested, Congested, Lossy]);
    }
}
