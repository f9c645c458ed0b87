//! The state of a session with one peer, and the choice between datagrams and TCP for each message.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tilbury_types::{NetworkKey, Priority};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::conditions::FaultInjector;
use crate::datagram::path::{Path, REPEAT_DELAY};
use crate::datagram::shards::{Layout, MessageHeader, Shard};
use crate::frame::{Frame, FrameKind, Route};
use crate::handshake::Introduction;
use crate::limits::{CONSENSUS_LIMITS, MAX_ADDRESS_LENGTH, MAX_VERSION_LENGTH, REDIAL_SILENCE};
use crate::message::ReceiveBudget;
use crate::metrics::Counters;
use crate::ping::PingState;
use crate::send_queue::{Schedule, SendQueue};
use crate::{DatagramState, PeerState};

/// Time without a confirmed datagram after which UDP counts as blocked. A silent peer's session ends earlier.
const BLOCKED_UDP_TIMEOUT: Duration = Duration::from_secs(5);

/// A message for any number of sessions.
pub(crate) struct PreparedMessage {
    pub(crate) priority: Priority,
    pub(crate) payload: Bytes,
    /// The contents of its shards, if it may travel as datagrams.
    pub(crate) shards: Option<Vec<Bytes>>,
    pub(crate) schedule: Schedule,
}

/// Shards for one peer. Without any, it is a heartbeat.
#[derive(Debug)]
pub(crate) struct Transmission {
    pub(crate) session: Arc<Session>,
    pub(crate) shards: Vec<Shard>,
    pub(crate) release_time: Instant,
    pub(crate) is_low_priority: bool,
}

/// What a completed handshake has established.
pub(crate) struct SessionParameters {
    pub(crate) id: u64,
    pub(crate) peer: NetworkKey,
    pub(crate) introduction: Introduction,
    pub(crate) path: Path,
}

#[derive(Debug)]
pub(crate) struct Session {
    pub(crate) id: u64,
    pub(crate) peer: NetworkKey,
    pub(crate) process_key: NetworkKey,
    pub(crate) advertised_address: Option<String>,
    pub(crate) send_queues: [SendQueue; Route::COUNT],
    pub(crate) budget: Arc<ReceiveBudget>,
    pub(crate) path: Mutex<Path>,
    pub(crate) ping: Mutex<PingState>,
    pub(crate) closed: CancellationToken,
    version: String,
    start_time: Instant,
    /// When each connection last received bytes, or `None` while this node itself has paused reading. Datagrams count
    /// for the consensus connection.
    receive_times: [Mutex<Option<Instant>>; Route::COUNT],
    /// When a datagram without extra delay was last queued.
    datagram_time: Mutex<Option<Instant>>,
    faults: Arc<FaultInjector>,
}

impl Session {
    pub(crate) fn new(
        SessionParameters { id, peer, introduction, path }: SessionParameters,
        budget: Arc<ReceiveBudget>,
        closed: CancellationToken,
        faults: Arc<FaultInjector>,
        counters: &Counters,
    ) -> Self {
        let start_time = Instant::now();
        let create_queue = |route: Route| {
            SendQueue::new(route.get_limits().send_queue_size, counters.traffic[route as usize].dropped_frames.clone())
        };
        Self {
            id,
            peer,
            process_key: introduction.process_key,
            advertised_address: introduction.advertised_address.filter(|text| text.len() <= MAX_ADDRESS_LENGTH),
            send_queues: Route::ALL.map(create_queue),
            budget,
            path: Mutex::new(path),
            ping: Mutex::default(),
            closed,
            version: introduction.version.chars().filter(char::is_ascii_graphic).take(MAX_VERSION_LENGTH).collect(),
            start_time,
            receive_times: Route::ALL.map(|_| Mutex::new(Some(start_time))),
            datagram_time: Mutex::new(None),
            faults,
        }
    }

    /// Queues one of the network's own frames.
    pub(crate) fn send_frame(&self, route: Route, frame: Frame) {
        self.send_queues[route as usize].push_frame(frame, Schedule::default(), self.faults.get_delay(&self.peer));
    }

    /// Queues `message` on a connection, appends its datagrams to `output`, or both.
    pub(crate) fn send_message(
        self: &Arc<Self>,
        message: &PreparedMessage,
        now: Instant,
        output: &mut Vec<Transmission>,
    ) {
        let PreparedMessage { priority, ref payload, ref shards, schedule } = *message;
        let (route, link_delay) = (Route::from(priority), self.faults.get_delay(&self.peer));
        let mut frame = Frame { kind: FrameKind::Message, id: 0, payload: payload.clone() };
        if let Some(contents) = shards
            && let Some(plan) = self.path.lock().plan_message(priority, Layout::new(payload.len()), now)
        {
            let message = MessageHeader { route, id: plan.message_id, size: payload.len() as u16 };
            let to_shard = |index: usize| Shard { message, index: index as u8, content: contents[index].clone() };
            let transmissions = plan.transmissions.into_iter().map(|indices| indices.map(to_shard).collect());
            self.schedule_datagrams(transmissions, schedule, now, output);
            if !plan.has_tcp_copy {
                return;
            }
            (frame.kind, frame.id) = (FrameKind::Duplicate, plan.message_id);
        }
        self.send_queues[route as usize].push_frame(frame, schedule, link_delay);
    }

    fn schedule_datagrams(
        self: &Arc<Self>,
        transmissions: impl IntoIterator<Item = Vec<Shard>>,
        Schedule { is_low_priority, extra_delay, .. }: Schedule,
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
        }));
    }

    pub(crate) fn record_receipt(&self, route: Route) {
        if let Some(time) = self.receive_times[route as usize].lock().as_mut() {
            *time = Instant::now();
        }
    }

    /// Awaits `future` without counting the time as the peer's silence on `route`.
    pub(crate) async fn pause_reading<T>(&self, route: Route, future: impl Future<Output = T>) -> T {
        *self.receive_times[route as usize].lock() = None;
        let output = future.await;
        *self.receive_times[route as usize].lock() = Some(Instant::now());
        output
    }

    fn get_silence(&self, route: Route, now: Instant) -> Duration {
        self.receive_times[route as usize].lock().map_or(Duration::ZERO, |time| now - time)
    }

    /// Returns whether the peer was heard recently enough that the session needs no replacement.
    pub(crate) fn is_responsive(&self) -> bool {
        // The listener hears nothing for the first round trip, however long that is.
        let awaits_first_frame = *self.receive_times[Route::Consensus as usize].lock() == Some(self.start_time);
        awaits_first_frame || self.get_silence(Route::Consensus, Instant::now()) < REDIAL_SILENCE
    }

    pub(crate) fn has_timed_out(&self, now: Instant) -> bool {
        Route::ALL.into_iter().any(|route| self.get_silence(route, now) > route.get_limits().silence_timeout)
    }

    pub(crate) fn is_udp_blocked(&self, now: Instant) -> bool {
        now - self.path.lock().monitor.get_confirmation_time().unwrap_or(self.start_time) > BLOCKED_UDP_TIMEOUT
    }

    /// Sends a ping if one is due, and a heartbeat on each idle connection. Appends heartbeat datagrams to `output`.
    pub(crate) fn send_heartbeats(self: &Arc<Self>, now: Instant, output: &mut Vec<Transmission>) {
        if let Some(id) = self.ping.lock().start_ping(Instant::now()) {
            self.send_frame(Route::Consensus, Frame::new_empty(FrameKind::Ping, id));
        }
        if self.datagram_time.lock().is_none_or(|time| now - time >= CONSENSUS_LIMITS.heartbeat_interval) {
            self.schedule_datagrams([Vec::new(), Vec::new()], Schedule::default(), now, output);
        }
        let uses_datagrams =
            matches!(self.path.lock().monitor.get_state(now), DatagramState::Clean | DatagramState::Lossy);
        for route in Route::ALL.into_iter().filter(|route| *route != Route::Consensus || !uses_datagrams) {
            if now - self.send_queues[route as usize].get_last_push_time() >= route.get_limits().heartbeat_interval {
                self.send_frame(route, Frame::new_empty(FrameKind::Heartbeat, 0));
            }
        }
    }

    pub(crate) fn get_peer_state(&self) -> PeerState {
        let ping = self.ping.lock();
        PeerState {
            peer: self.peer,
            version: self.version.clone(),
            round_trip: ping.estimate_round_trip(),
            clock_offset_ms: ping.estimate_clock_offset_ms(),
            datagram_state: self.path.lock().monitor.get_state(Instant::now()),
        }
    }
}
