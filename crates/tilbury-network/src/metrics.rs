//! Counters and gauges.

use std::sync::atomic::{AtomicU64, Ordering};

use crate::frame::Route;

/// The traffic of one kind of connection, summed over all peers. Frames include heartbeats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TrafficMetrics {
    /// Frames written to sockets.
    pub sent_frame_count: u64,
    /// Their payload bytes.
    pub sent_byte_count: u64,
    /// Frames read from sockets.
    pub received_frame_count: u64,
    /// Their payload bytes.
    pub received_byte_count: u64,
    /// Frames that were not sent because they were too large or the peer's send queue was full.
    pub dropped_frame_count: u64,
    /// Bytes now in send queues.
    pub send_queue_size: u64,
    /// Bytes now held by receive permits.
    pub receive_queue_size: u64,
}

/// The network's counters since its start, and its gauges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NetworkMetrics {
    /// Peers now connected.
    pub peer_count: u64,
    /// Sessions established.
    pub session_count: u64,
    /// Dials that failed.
    pub failed_dial_count: u64,
    /// Inbound connections whose handshake failed or was refused.
    pub failed_accept_count: u64,
    /// Traffic on [`crate::Channel::Consensus`].
    pub consensus: TrafficMetrics,
    /// Traffic on [`crate::Channel::Bulk`].
    pub bulk: TrafficMetrics,
    /// Requests, responses and peer exchange.
    pub requests: TrafficMetrics,
}

#[derive(Debug, Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub(crate) fn add(&self, amount: usize) {
        self.0.fetch_add(amount as u64, Ordering::Relaxed);
    }

    pub(crate) fn get_value(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

#[derive(Debug, Default)]
pub(crate) struct TrafficCounters {
    pub(crate) sent_frames: Counter,
    pub(crate) sent_bytes: Counter,
    pub(crate) received_frames: Counter,
    pub(crate) received_bytes: Counter,
    pub(crate) dropped_frames: Counter,
}

#[derive(Debug, Default)]
pub(crate) struct Counters {
    pub(crate) sessions: Counter,
    pub(crate) failed_dials: Counter,
    pub(crate) failed_accepts: Counter,
    pub(crate) traffic: [TrafficCounters; Route::COUNT],
}
