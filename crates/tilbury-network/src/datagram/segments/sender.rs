//! The segments that a node sends on one path, and the messages that await their receipt. It performs no I/O.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::coding::{CodedPayload, Geometry};
use super::congestion::CongestionMonitor;
use super::{PACKET_OVERHEAD, REORDER_DELAY, Receipt, SegmentHeader};
use crate::datagram::cipher::{Cipher, ReplayWindow, SEGMENT_FLAG};
use crate::datagram::monitor::Report;
use crate::limits::SEGMENT_BYTES_PER_SECOND;
use crate::send_queue::Schedule;
use crate::token_bucket::{TokenBucket, compute_transfer_time};

/// The UDP payload of a jumbo frame. Only loopback and tunnels have more, and a lost packet would cost more parity.
const MAX_PACKET_SIZE: usize = 8952;
/// This much time's worth of [`SEGMENT_BYTES_PER_SECOND`] may be sent at once.
const SEND_BURST: Duration = Duration::from_millis(125);
/// The same for a fetch. A longer response is a catch-up, which needs TCP's congestion control more than a low latency.
const FETCH_BURST: Duration = Duration::from_millis(20);
/// Time in queues from which a message is late. It is below the delay at which gateways regard links as full.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// Time beyond the round trip without a receipt, from which new messages use TCP. That bounds what a path gets without
/// any feedback. It covers a delayed receipt and the loss of that.
const MAX_RECEIPT_DELAY: Duration = Duration::from_millis(500);
/// Time beyond the round trip after which a message without a receipt counts as lost.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(1);
/// The round trip before the first pong.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(333);

/// A message for any number of paths.
#[derive(Debug)]
pub(crate) struct SegmentedMessage {
    pub(crate) payload: CodedPayload,
    /// How TCP sends it instead.
    pub(crate) schedule: Schedule,
}

/// A message that TCP must deliver after all.
#[derive(Debug)]
pub(crate) struct LostMessage {
    pub(crate) id: u32,
    pub(crate) message: Arc<SegmentedMessage>,
}

#[derive(Debug)]
struct SentMessage {
    number: u64,
    message: Arc<SegmentedMessage>,
    packet_numbers: Range<u64>,
    send_time: Instant,
}

/// What a session's connections have measured.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PathProperties {
    /// TCP's maximum segment size. A UDP payload of that size fits the path too.
    pub(crate) max_packet_size: usize,
    pub(crate) round_trip: Option<Duration>,
    /// The part of `round_trip` that a test network injects. It passes before packets are sealed.
    pub(crate) injected_delay: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct SegmentSender {
    /// `None` until the bulk connection has started.
    properties: Option<PathProperties>,
    last_packet_number: u64,
    last_message_number: u64,
    bucket: TokenBucket,
    congestion: CongestionMonitor,
    /// The oldest first.
    unconfirmed: VecDeque<SentMessage>,
    lost: Vec<LostMessage>,
    latest_report: Report,
    latest_burst_lost_count: u64,
    /// Whether a message has timed out since the latest receipt. What an outage loses says nothing about the path after it.
    has_timed_out: bool,
}

impl SegmentSender {
    pub(crate) fn set_properties(&mut self, properties: PathProperties) {
        self.properties = Some(properties);
    }

    fn get_round_trip(&self) -> Duration {
        self.properties.and_then(|properties| properties.round_trip).unwrap_or(INITIAL_ROUND_TRIP)
    }

    pub(crate) fn is_congested(&self, now: Instant) -> bool {
        self.congestion.is_congested(now)
    }

    /// Returns this path's evidence that the node's link is full. A full link can drop the receipts too.
    pub(crate) fn shows_full_queue(&self, is_peer_heard: bool, now: Instant) -> bool {
        self.congestion.shows_full_queue(now) || (is_peer_heard && self.is_receipt_overdue(now))
    }

    fn is_receipt_overdue(&self, now: Instant) -> bool {
        self.unconfirmed.front().is_some_and(|sent| now - sent.send_time > self.get_round_trip() + MAX_RECEIPT_DELAY)
    }

    /// Returns whether `message` may travel as segments, and charges it to the rate limit.
    pub(crate) fn admit_message(&mut self, message: &SegmentedMessage, now: Instant) -> bool {
        let cost = compute_transfer_time(message.payload.bytes.len(), SEGMENT_BYTES_PER_SECOND);
        let burst = if message.schedule.is_low_priority { SEND_BURST } else { FETCH_BURST };
        self.properties.is_some()
            && !self.is_congested(now)
            && !self.is_receipt_overdue(now)
            && self.bucket.try_consume(now, cost, burst).is_some()
    }

    /// Replaces the content of `packets` with those of `message`, and returns the size of each. Returns `None` if the
    /// message must use TCP.
    pub(crate) fn seal_message(
        &mut self,
        cipher: &mut Cipher,
        message: &Arc<SegmentedMessage>,
        now: Instant,
        packets: &mut Vec<u8>,
    ) -> Option<usize> {
        let number = self.last_message_number + 1;
        let exceeds_receipt = |oldest: &SentMessage| number - oldest.number >= ReplayWindow::LENGTH;
        if self.is_congested(now) || self.unconfirmed.front().is_some_and(exceeds_receipt) {
            return None;
        }
        let max_segment_size = self.properties?.max_packet_size.min(MAX_PACKET_SIZE).checked_sub(PACKET_OVERHEAD)?;
        let geometry = Geometry::fit_message(message.payload.bytes.len(), max_segment_size)?;
        // An urgent message must also survive the first loss on a path that had none.
        let min_parity_count = usize::from(!message.schedule.is_low_priority);
        let parity_count =
            geometry.compute_parity_count(self.congestion.get_scattered_loss_probability()).max(min_parity_count);
        let packet_count = geometry.data_count + parity_count;
        let first_packet_number = self.last_packet_number + 1;
        packets.clear();
        for index in 0..packet_count {
            let header = SegmentHeader {
                message_id: number as u32,
                message_size: geometry.message_size as u32,
                index: index as u16,
                is_last: index + 1 == packet_count,
            };
            self.last_packet_number += 1;
            cipher.append_packet(self.last_packet_number | SEGMENT_FLAG, packets, |content| {
                borsh::to_writer(&mut *content, &header).expect("writing to a Vec cannot fail");
                message.payload.append_segment(geometry, index, content);
            });
        }
        self.last_message_number = number;
        let packet_numbers = first_packet_number..self.last_packet_number + 1;
        self.unconfirmed.push_back(SentMessage { number, message: message.clone(), packet_numbers, send_time: now });
        Some(geometry.segment_size + PACKET_OVERHEAD)
    }

    /// Records that the socket has not accepted all packets of the latest message.
    pub(crate) fn record_send_failure(&mut self) {
        if let Some(sent) = self.unconfirmed.pop_back_if(|sent| sent.number == self.last_message_number) {
            self.lost.push(sent.into());
        }
    }

    /// Records the path's loss of other packets, so that the first message after a pause has enough parity.
    pub(crate) fn record_shard_packets(&mut self, packet_count: u64, lost_count: u64, now: Instant) {
        self.congestion.record_packets(packet_count, lost_count, 0, now);
    }

    pub(crate) fn record_receipt(&mut self, receipt: Receipt, now: Instant) {
        let Receipt { packets, burst_lost_count, delay_us, delivered_messages } = receipt;
        let highest_number = packets.highest_number;
        if !(self.latest_report.highest_number..=self.last_packet_number).contains(&highest_number) {
            return;
        }
        let (packet_count, lost_count) = packets.count_since(self.latest_report);
        let new_burst_lost_count = burst_lost_count.saturating_sub(self.latest_burst_lost_count);
        self.latest_report = packets;
        self.latest_burst_lost_count = burst_lost_count;
        let shows_loss = packet_count > 0 && !std::mem::take(&mut self.has_timed_out);
        if shows_loss {
            self.congestion.record_packets(packet_count, lost_count, new_burst_lost_count, now);
        }
        let delay = Duration::from_micros(delay_us.into());
        let newest = self.unconfirmed.iter().find(|sent| sent.packet_numbers.contains(&highest_number));
        let newest_send_time = newest.map_or(now, |sent| sent.send_time);
        if let Some(properties) = self.properties.filter(|_| packet_count > 0 && newest.is_some()) {
            let usual_round_trip = self.get_round_trip().saturating_sub(properties.injected_delay);
            let is_late = now - newest_send_time > usual_round_trip + delay + MAX_QUEUE_DELAY;
            if is_late || (shows_loss && new_burst_lost_count > 0) {
                self.congestion.record_full_queue(now);
            } else {
                self.congestion.record_timely_message();
            }
        }
        self.unconfirmed.retain(|sent| !delivered_messages.contains_number(sent.number));
        // The receiver has got a packet that is no older than the message, and has waited for reordered ones since.
        let is_lost = |sent: &mut SentMessage| {
            sent.packet_numbers.start <= highest_number && newest_send_time - sent.send_time + delay >= REORDER_DELAY
        };
        self.lost.extend(std::iter::from_fn(|| self.unconfirmed.pop_front_if(is_lost)).map(LostMessage::from));
    }

    /// Regards the messages without a receipt in time as lost. If `is_peer_heard`, segments are the cause, as when the
    /// path drops large packets.
    pub(crate) fn expire_messages(&mut self, is_peer_heard: bool, now: Instant) {
        let timeout = self.get_round_trip() + RECEIPT_TIMEOUT;
        while let Some(sent) = self.unconfirmed.pop_front_if(|sent| now - sent.send_time > timeout) {
            self.has_timed_out = true;
            self.lost.push(sent.into());
            if is_peer_heard {
                self.congestion.record_full_queue(now);
            }
        }
    }

    pub(crate) fn take_lost_messages(&mut self) -> Vec<LostMessage> {
        std::mem::take(&mut self.lost)
    }
}

impl From<SentMessage> for LostMessage {
    fn from(sent: SentMessage) -> Self {
        Self { id: sent.number as u32, message: sent.message }
    }
}
