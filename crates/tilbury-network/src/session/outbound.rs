//! The choice between shards, segments and TCP for each message to a peer.

use std::cell::OnceCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tilbury_types::Priority;
use tokio::time::Instant;

use super::Session;
use crate::datagram::path::REPEAT_DELAY;
use crate::datagram::segments::REORDER_DELAY;
use crate::datagram::segments::coding::CodedPayload;
use crate::datagram::segments::sender::{LostMessage, SegmentedMessage};
use crate::datagram::shards::{Layout, MAX_SHARD_SIZE, MessageHeader, Shard, split_message};
use crate::datagram_queue::Scheduled;
use crate::frame::{Frame, FrameKind, Route};
use crate::limits::{MAX_DATAGRAM_MESSAGE_SIZE, MAX_SEGMENTED_MESSAGE_SIZE};
use crate::send_queue::Schedule;

/// A message for any number of sessions.
pub(crate) struct PreparedMessage {
    priority: Priority,
    payload: Bytes,
    schedule: Schedule,
    /// The contents of its shards, once a session needs them.
    shards: OnceCell<Vec<Bytes>>,
    /// `None` unless it travels as segments to the peers that decode them.
    segmented: Option<Arc<SegmentedMessage>>,
}

impl PreparedMessage {
    pub(crate) fn new(priority: Priority, payload: Bytes, schedule: Schedule) -> Self {
        let is_segmented = Route::from(priority) == Route::Bulk
            && (MAX_SHARD_SIZE + 1..=MAX_SEGMENTED_MESSAGE_SIZE).contains(&payload.len());
        let segmented =
            is_segmented.then(|| Arc::new(SegmentedMessage { payload: CodedPayload::new(payload.clone()), schedule }));
        Self { priority, payload, schedule, shards: OnceCell::new(), segmented }
    }
}

/// What messages add to the queues of the UDP sockets.
#[derive(Default)]
pub(crate) struct Transmissions {
    pub(crate) shards: Vec<Transmission>,
    pub(crate) segments: Vec<SegmentTransmission>,
}

/// The segments of one message for one peer.
#[derive(Debug)]
pub(crate) struct SegmentTransmission {
    pub(crate) session: Arc<Session>,
    pub(crate) message: Arc<SegmentedMessage>,
    pub(crate) release_time: Instant,
}

impl Scheduled for SegmentTransmission {
    fn get_release_time(&self) -> Instant {
        self.release_time
    }

    fn is_low_priority(&self) -> bool {
        self.message.schedule.is_low_priority
    }
}

/// The frame that replaces the datagrams of a message if the UDP socket does not accept them.
#[derive(Debug)]
pub(crate) struct TcpFallback {
    route: Route,
    frame: Frame,
    schedule: Schedule,
    is_used: AtomicBool,
}

/// Shards for one peer. Without any, it is a heartbeat.
#[derive(Debug)]
pub(crate) struct Transmission {
    pub(crate) session: Arc<Session>,
    pub(crate) shards: Vec<Shard>,
    pub(crate) release_time: Instant,
    is_low_priority: bool,
    /// Whether it is the first transmission of its message, which starts with the data shards.
    is_first: bool,
    fallback: Option<Arc<TcpFallback>>,
}

impl Scheduled for Transmission {
    fn get_release_time(&self) -> Instant {
        self.release_time
    }

    fn is_low_priority(&self) -> bool {
        self.is_low_priority
    }
}

impl Transmission {
    /// Returns whether its message has been queued on a connection instead.
    pub(crate) fn is_replaced(&self) -> bool {
        self.fallback.as_ref().is_some_and(|fallback| fallback.is_used.load(Ordering::Relaxed))
    }

    /// Queues its message on a connection, unless its first `sent_count` shards or an earlier transmission hold it.
    pub(crate) fn fall_back_to_tcp(&self, sent_count: usize) {
        if let Some(TcpFallback { route, frame, schedule, is_used }) = self.fallback.as_deref()
            && self.is_first
            && sent_count < Layout::new(frame.payload.len()).data_count
        {
            is_used.store(true, Ordering::Relaxed);
            // The injected delays have passed.
            let schedule = Schedule { extra_delay: Duration::ZERO, ..*schedule };
            self.session.send_queues[*route as usize].push_frame(frame.clone(), schedule, Duration::ZERO);
        }
    }
}

impl Session {
    /// Queues `message` on a connection, appends its datagrams to `output`, or both.
    pub(crate) fn send_message(self: &Arc<Self>, message: &PreparedMessage, now: Instant, output: &mut Transmissions) {
        let PreparedMessage { priority, ref payload, schedule, ref shards, ref segmented } = *message;
        if self.restriction.is_some_and(|is_allowed| !is_allowed(priority, payload)) {
            return;
        }
        let (route, link_delay) = (Route::from(priority), self.faults.get_delay(&self.peer));
        let mut frame = Frame { kind: FrameKind::Message, id: 0, payload: payload.clone() };
        if let Some(message) = segmented.as_ref().filter(|_| self.peer_version.decodes_version_6_messages()) {
            if self.path.lock().admit_segments(message, now) {
                let release_time = now + link_delay + schedule.extra_delay;
                let transmission =
                    SegmentTransmission { session: self.clone(), message: message.clone(), release_time };
                return output.segments.push(transmission);
            }
        } else if route != Route::Sync
            && payload.len() <= MAX_DATAGRAM_MESSAGE_SIZE
            && let Some(plan) = self.path.lock().plan_message(priority, Layout::new(payload.len()), now)
        {
            let (contents, output) = (shards.get_or_init(|| split_message(payload)), &mut output.shards);
            let message = MessageHeader { route, id: plan.message_id, size: payload.len() as u16 };
            let to_shard = |index: usize| Shard { message, index: index as u8, content: contents[index].clone() };
            let transmissions = plan.transmissions.into_iter().map(|indices| indices.map(to_shard).collect());
            if route == Route::Consensus {
                (frame.kind, frame.id) = (FrameKind::Duplicate, plan.message_id);
            }
            if !plan.has_tcp_copy {
                let fallback = Arc::new(TcpFallback { route, frame, schedule, is_used: false.into() });
                return self.schedule_datagrams(transmissions, schedule, Some(fallback), now, output);
            }
            self.schedule_datagrams(transmissions, schedule, None, now, output);
        }
        self.send_queues[route as usize].push_frame(frame, schedule, link_delay);
    }

    /// Queues `message` on the bulk connection. With an `id`, the peer may also get it as segments.
    pub(crate) fn send_by_tcp(&self, message: &SegmentedMessage, id: Option<u32>) {
        let kind = if id.is_some() { FrameKind::Duplicate } else { FrameKind::Message };
        let frame = Frame { kind, id: id.unwrap_or(0), payload: message.payload.bytes.clone() };
        // The injected delays have passed, unless this is a second transmission.
        let link_delay = if id.is_some() { self.faults.get_delay(&self.peer) } else { Duration::ZERO };
        let schedule = Schedule { extra_delay: Duration::ZERO, ..message.schedule };
        self.send_queues[Route::Bulk as usize].push_frame(frame, schedule, link_delay);
    }

    /// Queues the messages whose segments are lost on the bulk connection.
    pub(crate) fn resend_lost_messages(&self) {
        let lost_messages = self.path.lock().segment_sender.take_lost_messages();
        for LostMessage { id, message } in lost_messages {
            self.send_by_tcp(&message, Some(id));
        }
    }

    /// Resends the messages whose segments have no receipt in time.
    pub(crate) fn expire_segments(&self, now: Instant) {
        let mut path = self.path.lock();
        let is_peer_heard = path.get_state(now).is_usable();
        path.segment_sender.expire_messages(is_peer_heard, now);
        drop(path);
        self.resend_lost_messages();
    }

    /// Returns a packet that carries a receipt, once reordered segments have had time to arrive.
    pub(crate) fn schedule_loss_receipt(self: &Arc<Self>, now: Instant) -> Vec<Transmission> {
        let (schedule, mut output) = (Schedule { extra_delay: REORDER_DELAY, ..Schedule::default() }, Vec::new());
        self.schedule_datagrams([Vec::new()], schedule, None, now, &mut output);
        output
    }

    pub(super) fn schedule_datagrams(
        self: &Arc<Self>,
        transmissions: impl IntoIterator<Item = Vec<Shard>>,
        Schedule { is_low_priority, extra_delay, .. }: Schedule,
        fallback: Option<Arc<TcpFallback>>,
        now: Instant,
        output: &mut Vec<Transmission>,
    ) {
        if extra_delay.is_zero() {
            *self.datagram_time.lock() = Some(now);
        }
        let first_release_time = now + self.faults.get_delay(&self.peer) + extra_delay;
        output.extend((0..).zip(transmissions).map(|(index, shards)| Transmission {
            session: self.clone(),
            shards,
            release_time: first_release_time + index * REPEAT_DELAY,
            is_low_priority,
            is_first: index == 0,
            fallback: fallback.clone(),
        }));
    }
}
