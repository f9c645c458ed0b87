//! Counters and gauges.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tilbury_types::NetworkKey;

use crate::DatagramState;
use crate::frame::Route;

/// What this node knows about a connected peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerState {
    /// The peer.
    pub peer: NetworkKey,
    /// The release that it claims to run, in printable ASCII.
    pub version: String,
    /// The attributes of its handshake.
    pub attributes: Option<String>,
    /// The measured round trip, injected delays included.
    pub round_trip: Option<Duration>,
    /// How far its clock is ahead of this node's. The error is at most half a round trip.
    pub clock_offset_ms: Option<i64>,
    /// How this node's datagrams reach it.
    pub datagram_state: DatagramState,
}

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
    /// Frames that were not sent because they were too large, expired, or found the peer's send queue full.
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
    /// Whether most peers confirm no datagram, which points at this node's firewall.
    pub is_udp_blocked: bool,
    /// Whether a seed or a known peer refuses this node, because it is connected to another process with its key.
    pub has_duplicate_key: bool,
    /// Consensus messages over TCP.
    pub consensus: TrafficMetrics,
    /// Fetch and gossip messages over TCP.
    pub bulk: TrafficMetrics,
    /// Sync messages and peer exchange.
    pub sync: TrafficMetrics,
    /// UDP packets, which count as frames. Their messages wait in the receive queues of `consensus` and `bulk`.
    pub datagrams: TrafficMetrics,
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
    pub(crate) dropped_frames: Arc<Counter>,
}

impl TrafficCounters {
    /// Returns the counts, with queue sizes of zero.
    pub(crate) fn read_metrics(&self) -> TrafficMetrics {
        TrafficMetrics {
            sent_frame_count: self.sent_frames.get_value(),
            sent_byte_count: self.sent_bytes.get_value(),
            received_frame_count: self.received_frames.get_value(),
            received_byte_count: self.received_bytes.get_value(),
            dropped_frame_count: self.dropped_frames.get_value(),
            ..TrafficMetrics::default()
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Counters {
    pub(crate) sessions: Counter,
    pub(crate) failed_dials: Counter,
    pub(crate) failed_accepts: Counter,
    pub(crate) traffic: [TrafficCounters; Route::COUNT],
    pub(crate) datagrams: TrafficCounters,
}
