//! The state of a session with one peer.

mod outbound;

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use socket2::SockRef;
use tilbury_types::{NetworkKey, PeerVersion};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

pub(crate) use self::outbound::{PreparedMessage, SegmentTransmission, Transmission, Transmissions};
use crate::arrival_bound::ArrivalBound;
use crate::conditions::FaultInjector;
use crate::datagram::path::{Path, SEND_BURST};
use crate::datagram::segments::sender::PathProperties;
use crate::frame::{Frame, FrameKind, Route};
use crate::handshake::Introduction;
use crate::limits::{
    BULK_LIMITS, CONSENSUS_LIMITS, MAX_ADDRESS_LENGTH, MAX_VERSION_LENGTH, OTHER_PEER_FRAMES_PER_SECOND,
    OVERLOAD_FRAME_RATE_DIVISOR, REDIAL_SILENCE,
};
use crate::message::ReceiveBudget;
use crate::metrics::Counters;
use crate::ping::{IDLE_PING_INTERVAL, PingState};
use crate::send_queue::{Schedule, SendQueue};
use crate::shared_stream::MonitoredStream;
use crate::token_bucket::TokenBucket;
use crate::version::{parse_attributes, parse_release};
use crate::{DatagramState, MessageCheck, PeerState};

/// Time without a confirmed datagram after which UDP counts as blocked. A silent peer's session ends earlier.
const BLOCKED_UDP_TIMEOUT: Duration = Duration::from_secs(5);
/// Time by which a pong or a heartbeat may be overdue before its connection counts as stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Age below which a replacement session does not count as stalled. A cause that outlasts a replacement is in the path,
/// and TCP needs some seconds to adapt to it.
const MIN_REPLACEMENT_AGE: Duration = Duration::from_secs(10);
/// Age below which the stall of a replacement session has the same cause as that of the session before it.
const MAX_REPEATED_STALL_AGE: Duration = Duration::from_secs(60);
/// A peer may send this much time's worth of its frame rate at once.
const BURST_DURATION: Duration = Duration::from_secs(1);

/// What a completed handshake has established.
pub(crate) struct SessionParameters {
    pub(crate) id: u64,
    pub(crate) peer: NetworkKey,
    pub(crate) introduction: Introduction,
    pub(crate) path: Path,
    /// Whether the dialer still had a session with the listener.
    pub(crate) is_replacement: bool,
    /// On the listener, the time from the connection to the offer, which includes a round trip. Zero on the dialer.
    pub(crate) handshake_duration: Duration,
}

#[derive(Debug)]
pub(crate) struct Session {
    pub(crate) id: u64,
    pub(crate) peer: NetworkKey,
    pub(crate) process_key: NetworkKey,
    pub(crate) peer_version: PeerVersion,
    pub(crate) hello: Vec<u8>,
    pub(crate) advertised_address: Option<String>,
    pub(crate) send_queues: [SendQueue; Route::COUNT],
    pub(crate) streams: [Mutex<Weak<Mutex<MonitoredStream>>>; Route::COUNT],
    pub(crate) budget: Arc<ReceiveBudget>,
    pub(crate) path: Mutex<Path>,
    pub(crate) ping: Mutex<PingState>,
    pub(crate) closed: CancellationToken,
    /// See [`crate::PeerFilter::restriction`].
    pub(crate) restriction: Option<MessageCheck>,
    version: String,
    attributes: Option<String>,
    start_time: Instant,
    handshake_duration: Duration,
    is_replacement: bool,
    /// When each connection last received bytes, or `None` while this node itself has paused reading.
    receive_times: [Mutex<Option<Instant>>; Route::COUNT],
    datagram_receive_time: Mutex<Option<Instant>>,
    arrival_bound: Mutex<ArrivalBound>,
    /// The frames that each route has received, and its messages that arrived as datagrams.
    frame_buckets: [Mutex<TokenBucket>; Route::COUNT],
    /// When a datagram without extra delay was last queued.
    datagram_time: Mutex<Option<Instant>>,
    faults: Arc<FaultInjector>,
}

impl Session {
    pub(crate) fn new(
        SessionParameters { id, peer, introduction, path, is_replacement, handshake_duration }: SessionParameters,
        peer_version: PeerVersion,
        restriction: Option<MessageCheck>,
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
            peer_version,
            hello: introduction.hello,
            advertised_address: introduction.advertised_address.filter(|text| text.len() <= MAX_ADDRESS_LENGTH),
            send_queues: Route::ALL.map(create_queue),
            streams: Default::default(),
            budget,
            path: Mutex::new(path),
            ping: Mutex::default(),
            closed,
            restriction,
            attributes: parse_attributes(&introduction.version).map(String::from),
            version: parse_release(&introduction.version)
                .chars()
                .filter(char::is_ascii_graphic)
                .take(MAX_VERSION_LENGTH)
                .collect(),
            start_time,
            arrival_bound: Mutex::new(ArrivalBound::new(start_time)),
            is_replacement,
            handshake_duration,
            receive_times: Route::ALL.map(|_| Mutex::new(Some(start_time))),
            datagram_receive_time: Mutex::new(None),
            frame_buckets: Default::default(),
            datagram_time: Mutex::new(None),
            faults,
        }
    }

    /// Queues one of the network's own frames.
    pub(crate) fn send_frame(&self, route: Route, frame: Frame) {
        self.send_queues[route as usize].push_frame(frame, Schedule::default(), self.faults.get_delay(&self.peer));
    }

    /// Passes the packet size and the round trip that the connections have measured to the sender of segments.
    pub(crate) fn update_path_properties(&self) {
        let read_packet_size = |stream: &mut MonitoredStream| SockRef::from(stream.get_socket()).tcp_mss();
        if let Some(Ok(max_packet_size)) = self.inspect_stream(Route::Bulk, read_packet_size) {
            let properties = PathProperties {
                max_packet_size: max_packet_size as usize,
                round_trip: self.ping.lock().estimate_round_trip(),
                injected_delay: 2 * self.faults.get_delay(&self.peer),
            };
            self.path.lock().segment_sender.set_properties(properties);
        }
    }

    /// Records that the [`FrameKind::Duplicate`] with `id` has arrived on `route`, and returns whether it is the first copy.
    pub(crate) fn mark_delivered(&self, route: Route, id: u32) -> bool {
        let mut path = self.path.lock();
        if route == Route::Bulk {
            path.segment_receiver.mark_delivered(id)
        } else {
            path.reassembler.mark_delivered(id)
        }
    }

    pub(crate) fn record_receipt(&self, route: Route) {
        if let Some(time) = self.receive_times[route as usize].lock().as_mut() {
            *time = Instant::now();
        }
    }

    pub(crate) fn record_datagram_receipt(&self, now: Instant) {
        *self.datagram_receive_time.lock() = Some(now);
    }

    /// Counts one frame of `route`, and returns the time until that route is within its frame rate again.
    /// `total_bucket` counts the frames of all peers that are not reserved.
    pub(crate) fn charge_frame(&self, route: Route, total_bucket: &Mutex<TokenBucket>, now: Instant) -> Duration {
        let mut cost = Duration::from_secs(1) / route.get_limits().frames_per_second;
        let total_cost = Duration::from_secs(1) / OTHER_PEER_FRAMES_PER_SECOND;
        if !self.budget.is_reserved.load(Ordering::Relaxed)
            && total_bucket.lock().try_consume(now, total_cost, BURST_DURATION).is_none()
        {
            cost *= OVERLOAD_FRAME_RATE_DIVISOR;
        }
        self.frame_buckets[route as usize].lock().consume(now, cost).saturating_sub(BURST_DURATION)
    }

    /// Returns whether the frame rate of `route` admits a datagram. Unlike a frame it cannot wait, so one burst of
    /// datagrams may exceed the rate, and then delays the following frames.
    pub(crate) fn is_within_frame_rate(&self, route: Route, now: Instant) -> bool {
        self.frame_buckets[route as usize].lock().get_backlog(now) <= BURST_DURATION + SEND_BURST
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

    /// Returns the time since the peer was heard on the consensus connection or by a datagram.
    fn get_peer_silence(&self, now: Instant) -> Duration {
        let datagram_time = self.datagram_receive_time.lock().unwrap_or(self.start_time);
        self.get_silence(Route::Consensus, now).min(now - datagram_time)
    }

    /// Returns whether the peer's process was heard recently. That proves nothing about a single connection.
    pub(crate) fn is_responsive(&self) -> bool {
        self.awaits_first_frame() || self.get_peer_silence(Instant::now()) < REDIAL_SILENCE
    }

    /// Returns the result of `inspect` for the stream of `route`, if that is open.
    pub(crate) fn inspect_stream<T>(&self, route: Route, inspect: impl FnOnce(&mut MonitoredStream) -> T) -> Option<T> {
        let stream = self.streams[route as usize].lock().upgrade()?;
        Some(inspect(&mut stream.lock()))
    }

    /// Returns whether a connection delivers nothing, as when a firewall has lost its state.
    pub(crate) fn has_stalled_connection(&self) -> bool {
        let now = Instant::now();
        let is_stalled = |route: Route| {
            self.get_silence(route, now) > route.get_limits().heartbeat_interval.max(IDLE_PING_INTERVAL) + STALL_TIMEOUT
                || self.inspect_stream(route, MonitoredStream::is_stalled) == Some(true)
        };
        (!self.is_replacement || now - self.start_time >= MIN_REPLACEMENT_AGE) && Route::ALL.into_iter().any(is_stalled)
    }

    /// Returns whether the path seems to drop large TCP segments without an ICMP error: the peer is heard, but the data of
    /// a replacement session gets no acknowledgement either.
    pub(crate) fn has_black_hole(&self) -> bool {
        let is_stalled = |route| self.inspect_stream(route, MonitoredStream::is_stalled) == Some(true);
        self.is_replacement
            && self.start_time.elapsed() < MAX_REPEATED_STALL_AGE
            && self.is_responsive()
            && Route::ALL.into_iter().any(is_stalled)
    }

    /// It must be called once per maintenance interval. Signers rely on the timeout being no longer than stated.
    pub(crate) fn has_timed_out(&self, now: Instant) -> bool {
        let silence = self.arrival_bound.lock().record_check(now - self.get_peer_silence(now), now);
        let first_frame_delay = if self.awaits_first_frame() { self.handshake_duration } else { Duration::ZERO };
        silence > CONSENSUS_LIMITS.silence_timeout + first_frame_delay
            || Route::ALL.into_iter().any(|route| self.get_silence(route, now) > BULK_LIMITS.silence_timeout)
    }

    pub(crate) fn is_udp_blocked(&self, now: Instant) -> bool {
        let path = self.path.lock();
        path.get_state(now) == DatagramState::SizeLimited
            || now - path.monitor.get_confirmation_time().unwrap_or(self.start_time) > BLOCKED_UDP_TIMEOUT
    }

    /// The listener hears nothing for the first round trip, however long that is.
    fn awaits_first_frame(&self) -> bool {
        *self.receive_times[Route::Consensus as usize].lock() == Some(self.start_time)
            && self.datagram_receive_time.lock().is_none()
    }

    fn get_idle_time(&self, route: Route, now: Instant) -> Duration {
        now - self.send_queues[route as usize].get_last_push_time()
    }

    pub(crate) fn send_heartbeat_if_idle(&self, route: Route, now: Instant) {
        if self.get_idle_time(route, now) >= route.get_limits().heartbeat_interval {
            self.send_frame(route, Frame::new_empty(FrameKind::Heartbeat, 0));
        }
    }

    /// Sends a ping if one is due, and a heartbeat on each idle connection. Appends heartbeat datagrams to `output`.
    pub(crate) fn send_heartbeats(self: &Arc<Self>, now: Instant, output: &mut Vec<Transmission>) {
        if let Some(id) = self.ping.lock().start_ping(Instant::now()) {
            self.send_frame(Route::Consensus, Frame::new_empty(FrameKind::Ping, id));
        }
        if self.datagram_time.lock().is_none_or(|time| now - time >= CONSENSUS_LIMITS.heartbeat_interval) {
            self.schedule_datagrams([Vec::new(), Vec::new()], Schedule::default(), None, now, output);
        } else if self.path.lock().segment_receiver.is_receipt_due(now) {
            self.schedule_datagrams([Vec::new()], Schedule::default(), None, now, output);
        }
        if let Some(shards) = self.path.lock().start_size_probe(now) {
            self.schedule_datagrams([shards], Schedule::default(), None, now, output);
        }
        let uses_datagrams = self.path.lock().get_state(now).is_usable();
        for route in Route::ALL.into_iter().filter(|route| *route != Route::Consensus || !uses_datagrams) {
            self.send_heartbeat_if_idle(route, now);
        }
        let idle_time = self.get_idle_time(Route::Consensus, now).max(self.get_silence(Route::Consensus, now));
        if let Some(id) = self.ping.lock().start_idle_ping(idle_time, now) {
            self.send_frame(Route::Consensus, Frame::new_empty(FrameKind::Ping, id));
        }
    }

    pub(crate) fn get_peer_state(&self) -> PeerState {
        let ping = self.ping.lock();
        PeerState {
            peer: self.peer,
            version: self.version.clone(),
            attributes: self.attributes.clone(),
            round_trip: ping.estimate_round_trip(),
            clock_offset_ms: ping.estimate_clock_offset_ms(),
            datagram_state: self.path.lock().summarize_state(Instant::now()),
        }
    }
}
