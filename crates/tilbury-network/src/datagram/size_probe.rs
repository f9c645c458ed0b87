//! Detects a path that delivers small packets and drops large ones, as a low MTU without fragments does.
//!
//! A *probe* is a packet of the maximum size. A small *query* follows it, and the peer answers whether the probe has
//! arrived. Only answers count, so neither a long round trip nor a paused process limits a path.

use std::time::Duration;

use tokio::time::Instant;

use super::shards::{MAX_SHARD_SIZE, Shard};

const PROBE_INDEX: u8 = 255;
const QUERY_INDEX: u8 = 254;
const RECEIVED_INDEX: u8 = 253;
const MISSING_INDEX: u8 = 252;

/// Size of a UDP payload that fits the lowest path MTU that Linux accepts, 552 bytes.
const MAX_SMALL_PACKET_SIZE: usize = 524;
/// Number of consecutive missing probes that limit a path, as `MAX_PROBES` of RFC 8899.
const MAX_MISSING_COUNT: u32 = 3;
/// Minimum time from a received probe to the next one.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Time between the first [`FAST_RETRY_COUNT`] unconfirmed probes.
const FAST_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const FAST_RETRY_COUNT: u32 = 6;
/// Time between further unconfirmed probes.
const SLOW_RETRY_INTERVAL: Duration = Duration::from_secs(5);

fn build_shard(index: u8, id: u32, content_size: usize) -> Shard {
    Shard::new_control(index, id, vec![0; content_size])
}

/// The probes of one path, in both directions.
#[derive(Debug, Default)]
pub(crate) struct SizeProber {
    probe_id: u32,
    probe_time: Option<Instant>,
    /// Whether a packet above [`MAX_SMALL_PACKET_SIZE`] was sent after the latest probe.
    has_sent_large_packet: bool,
    /// The numbers of sent probes and of negative answers since the latest positive answer.
    unconfirmed_count: u32,
    missing_count: u32,
    peer_probe_id: u32,
    peer_query_id: u32,
    is_answer_due: bool,
}

impl SizeProber {
    pub(crate) fn is_size_limited(&self) -> bool {
        self.missing_count >= MAX_MISSING_COUNT
    }

    /// Returns a probe and its query if they are due: at the start, until one is confirmed, and when the loss that the
    /// peer reported at `loss_time` may be that of a large packet.
    pub(crate) fn start_probe(&mut self, loss_time: Option<Instant>, now: Instant) -> Option<Vec<Shard>> {
        let is_due = self.probe_time.is_none_or(|time| match self.unconfirmed_count {
            0 => self.has_sent_large_packet && loss_time > Some(time) && now - time >= PROBE_INTERVAL,
            1..FAST_RETRY_COUNT => now - time >= FAST_RETRY_INTERVAL,
            _ => now - time >= SLOW_RETRY_INTERVAL,
        });
        is_due.then(|| {
            (self.probe_time, self.has_sent_large_packet) = (Some(now), false);
            self.probe_id += 1;
            self.unconfirmed_count += 1;
            vec![build_shard(PROBE_INDEX, self.probe_id, MAX_SHARD_SIZE), build_shard(QUERY_INDEX, self.probe_id, 0)]
        })
    }

    pub(crate) fn record_sent_packet(&mut self, shards: &[Shard], packet_size: usize) {
        self.has_sent_large_packet |=
            packet_size > MAX_SMALL_PACKET_SIZE && shards.iter().all(|shard| shard.index != PROBE_INDEX);
    }

    /// Records `shard` and returns `true`, unless it belongs to a message.
    pub(crate) fn consume_shard(&mut self, shard: &Shard) -> bool {
        match shard.index {
            PROBE_INDEX => (self.peer_probe_id, self.is_answer_due) = (shard.message.id, true),
            QUERY_INDEX => (self.peer_query_id, self.is_answer_due) = (shard.message.id, true),
            RECEIVED_INDEX => (self.unconfirmed_count, self.missing_count) = (0, 0),
            // A positive answer may have overtaken it.
            MISSING_INDEX => self.missing_count = (self.missing_count + 1).min(self.unconfirmed_count),
            _ => return false,
        }
        true
    }

    /// Returns the answer to the peer's latest probe or query, once. It has no content.
    pub(crate) fn take_answer(&mut self) -> Option<Shard> {
        let index = if self.peer_probe_id >= self.peer_query_id { RECEIVED_INDEX } else { MISSING_INDEX };
        std::mem::take(&mut self.is_answer_due).then(|| build_shard(index, 0, 0))
    }
}
