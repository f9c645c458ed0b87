//! Joins one peer's segments into messages, and writes their receipts. It performs no I/O.

use std::collections::VecDeque;
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use tokio::time::Instant;

use super::coding::{Geometry, SegmentBuffer};
use super::{Receipt, SegmentHeader};
use crate::datagram::cipher::{ReplayWindow, SEGMENT_FLAG};
use crate::datagram::monitor::Report;
use crate::limits::SEGMENT_BYTES_PER_SECOND;
use crate::token_bucket::{TokenBucket, compute_transfer_time};

/// Maximum number of incomplete messages. A further one evicts the oldest. Only reordering needs more than one.
const MAX_PARTIAL_MESSAGE_COUNT: usize = 4;
/// This much time's worth of [`SEGMENT_BYTES_PER_SECOND`] may arrive at once, because the receiver may read late.
const RECEIVE_BURST: Duration = Duration::from_secs(1);
/// Number of packets that carry a receipt after each change, because any of them may be lost.
const RECEIPT_REPEAT_COUNT: u8 = 3;
/// Time for which a receipt waits for a packet that the node sends anyway.
const RECEIPT_DELAY: Duration = Duration::from_millis(100);
/// Number of consecutive lost packets from which they are a burst, as when a queue overflows.
const MIN_BURST_LENGTH: u64 = 4;

/// What a segment has caused.
#[derive(Debug, Default)]
pub(crate) struct Arrival {
    /// The message that it has completed.
    pub(crate) payload: Option<Bytes>,
    /// Whether a message seems to be lost, so that the sender should get a receipt soon.
    pub(crate) has_revealed_loss: bool,
}

#[derive(Debug, Default)]
pub(crate) struct SegmentReceiver {
    packets: ReplayWindow,
    accepted_count: u64,
    burst_lost_count: u64,
    /// When the packet with the highest number has arrived.
    arrival_time: Option<Instant>,
    bucket: TokenBucket,
    /// The highest message number of any segment.
    newest_message_number: u64,
    /// Each with its number, the newest first.
    partial_messages: VecDeque<(u64, SegmentBuffer)>,
    delivered_messages: ReplayWindow,
    /// The time of the oldest change that no receipt has reported.
    change_time: Option<Instant>,
    remaining_receipt_count: u8,
}

impl SegmentReceiver {
    /// Returns the number that ends with the bits of `id` and is nearest to the newest one.
    fn expand_message_id(&self, id: u32) -> u64 {
        let distance = id.wrapping_sub(self.newest_message_number as u32).cast_signed();
        self.newest_message_number.saturating_add_signed(distance.into())
    }

    /// Records that the message `id` is delivered, and returns whether this is the first time.
    pub(crate) fn mark_delivered(&mut self, id: u32) -> bool {
        let number = self.expand_message_id(id);
        self.partial_messages.retain(|(other, _)| *other != number);
        self.delivered_messages.insert_number(number)
    }

    /// Stores the segment in the authentic packet `content`. Returns `None` if the packet is a replay or malformed.
    ///
    /// A new message is refused above the rate limit, or unless `has_capacity` for its size. Its packets are then reported
    /// as lost, and the peer changes to TCP, which applies backpressure.
    pub(crate) fn insert_packet(
        &mut self,
        packet_number: u64,
        mut content: &[u8],
        now: Instant,
        has_capacity: impl FnOnce(usize) -> bool,
    ) -> Option<Arrival> {
        let header = SegmentHeader::deserialize(&mut content).ok()?;
        let geometry = Geometry::new(header.message_size as usize, content.len())?;
        let packet_number = packet_number & !SEGMENT_FLAG;
        let gap_length = packet_number.saturating_sub(self.packets.highest_number + 1);
        if gap_length >= MIN_BURST_LENGTH {
            self.burst_lost_count += gap_length;
        }
        if !self.packets.insert_number(packet_number) {
            return None;
        }
        if packet_number == self.packets.highest_number {
            self.arrival_time = Some(now);
        }
        self.change_time.get_or_insert(now);
        self.remaining_receipt_count = RECEIPT_REPEAT_COUNT;

        let number = self.expand_message_id(header.message_id);
        let follows_gap =
            number > self.newest_message_number && number > 1 && !self.delivered_messages.contains_number(number - 1);
        self.newest_message_number = self.newest_message_number.max(number);
        let mut arrival = Arrival { has_revealed_loss: follows_gap, ..Arrival::default() };
        if self.delivered_messages.contains_number(number) {
            self.accepted_count += 1;
            return Some(arrival);
        }
        if let Some(index) = self.find_or_create_buffer(number, geometry, now, has_capacity) {
            self.accepted_count += 1;
            let buffer = &mut self.partial_messages[index].1;
            buffer.insert_segment(header.index.into(), content);
            if buffer.is_complete() {
                let (_, buffer) = self.partial_messages.remove(index)?;
                arrival.payload = Some(buffer.into_payload()).filter(|_| self.delivered_messages.insert_number(number));
            }
        }
        arrival.has_revealed_loss |= header.is_last && arrival.payload.is_none();
        Some(arrival)
    }

    /// Returns the index of the partial message `number`, unless it is refused or has another geometry.
    fn find_or_create_buffer(
        &mut self,
        number: u64,
        geometry: Geometry,
        now: Instant,
        has_capacity: impl FnOnce(usize) -> bool,
    ) -> Option<usize> {
        if let Some(index) = self.partial_messages.iter().position(|(other, _)| *other == number) {
            return (self.partial_messages[index].1.geometry == geometry).then_some(index);
        }
        // The whole size counts at once, because one small segment can make the buffer grow to it.
        let cost = compute_transfer_time(geometry.message_size, SEGMENT_BYTES_PER_SECOND);
        has_capacity(geometry.message_size).then(|| self.bucket.try_consume(now, cost, RECEIVE_BURST))??;
        self.partial_messages.truncate(MAX_PARTIAL_MESSAGE_COUNT - 1);
        self.partial_messages.push_front((number, SegmentBuffer::new(geometry)));
        Some(0)
    }

    /// Returns whether a receipt needs a packet of its own.
    pub(crate) fn is_receipt_due(&self, now: Instant) -> bool {
        self.change_time.is_some_and(|time| now - time >= RECEIPT_DELAY)
    }

    /// Returns the receipt for the next packet to the peer, unless enough packets have had it.
    pub(crate) fn take_receipt(&mut self, now: Instant) -> Option<Receipt> {
        self.remaining_receipt_count = self.remaining_receipt_count.checked_sub(1)?;
        self.change_time = None;
        Some(Receipt {
            packets: Report::new(self.packets.highest_number, self.accepted_count),
            burst_lost_count: self.burst_lost_count,
            delay_us: (now - self.arrival_time?).as_micros().try_into().unwrap_or(u32::MAX),
            delivered_messages: self.delivered_messages,
        })
    }
}
