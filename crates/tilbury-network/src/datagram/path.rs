//! The datagram state of one session: its keys, its redundancy and its rate limits. It performs no I/O.

use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tilbury_types::{Priority, decode, encode};
use tokio::time::Instant;

use super::cipher::{CIPHER_OVERHEAD, Cipher, ReplayWindow, Secret};
use super::monitor::{DatagramState, PathMonitor, Report};
use super::segments::receiver::{Arrival, SegmentReceiver};
use super::segments::sender::{SegmentSender, SegmentedMessage};
use super::shards::{Layout, MAX_SHARD_SIZE, Reassembler, SHARD_OVERHEAD, Shard};
use super::size_probe::SizeProber;
use crate::frame::Route;
use crate::limits::{CONSENSUS_LIMITS, DATAGRAM_BYTES_PER_SECOND};
use crate::token_bucket::{TokenBucket, compute_transfer_time};

/// Maximum size of a UDP payload. It fits IPv6's minimum MTU of 1,280 bytes. An IPv4 path may have less.
pub(crate) const MAX_PACKET_SIZE: usize = 1232;
/// Bytes of a packet that remain for shards, after the report and their count.
pub(crate) const MAX_CONTENT_SIZE: usize = MAX_PACKET_SIZE - CIPHER_OVERHEAD - size_of::<Report>() - 4;
const _: () = assert!(MAX_SHARD_SIZE + SHARD_OVERHEAD == MAX_CONTENT_SIZE);

/// Time between the transmissions of an urgent message, so that a short burst of loss takes only one.
pub(crate) const REPEAT_DELAY: Duration = Duration::from_millis(10);
/// This much time's worth of [`DATAGRAM_BYTES_PER_SECOND`] may be sent at once. Gossip may use half of it.
pub(crate) const SEND_BURST: Duration = Duration::from_millis(250);
/// The same for the receiver, which may read late.
const RECEIVE_BURST: Duration = Duration::from_secs(1);

/// The index of the shard that holds a receipt for segments.
const RECEIPT_INDEX: u8 = 251;
/// The size of that shard.
const RECEIPT_SHARD_SIZE: usize = SHARD_OVERHEAD + 52;

/// How one message travels to one peer.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Plan {
    pub(crate) message_id: u32,
    /// The shard indices of each transmission. They are [`REPEAT_DELAY`] apart.
    pub(crate) transmissions: Vec<Range<usize>>,
    pub(crate) has_tcp_copy: bool,
}

#[derive(Debug)]
pub(crate) struct Path {
    /// The address of the peer's TCP connection. Datagrams go nowhere else, so that nobody can direct them at a third party.
    peer_ip: IpAddr,
    /// The port that this node dialed, or else the source port of the peer's latest packet.
    peer_port: Option<u16>,
    is_dialer: bool,
    send_cipher: Cipher,
    last_packet_number: u64,
    last_message_id: u32,
    send_bucket: TokenBucket,
    pub(crate) monitor: PathMonitor,
    size_prober: SizeProber,
    receive_cipher: Cipher,
    replay_window: ReplayWindow,
    accepted_count: u64,
    receive_bucket: TokenBucket,
    pub(crate) reassembler: Reassembler,
    pub(crate) segment_sender: SegmentSender,
    pub(crate) segment_receiver: SegmentReceiver,
}

/// Returns the tokens that a shard of `size` bytes costs. The minimum keeps the frame rate of the consensus connection.
fn compute_cost(size: usize) -> Duration {
    let min_cost = Duration::from_secs(1) / CONSENSUS_LIMITS.frames_per_second;
    compute_transfer_time(size, DATAGRAM_BYTES_PER_SECOND).max(min_cost)
}

impl Path {
    /// Creates the path to `peer_address`, the remote address of a TCP connection.
    pub(crate) fn new(
        peer_address: SocketAddr,
        is_dialer: bool,
        send_secret: &Secret,
        receive_secret: &Secret,
    ) -> Self {
        Self {
            peer_ip: peer_address.ip(),
            peer_port: is_dialer.then_some(peer_address.port()),
            is_dialer,
            send_cipher: Cipher::new(send_secret),
            last_packet_number: 0,
            last_message_id: 0,
            send_bucket: TokenBucket::default(),
            monitor: PathMonitor::default(),
            size_prober: SizeProber::default(),
            receive_cipher: Cipher::new(receive_secret),
            replay_window: ReplayWindow::default(),
            accepted_count: 0,
            receive_bucket: TokenBucket::default(),
            reassembler: Reassembler::new(),
            segment_sender: SegmentSender::default(),
            segment_receiver: SegmentReceiver::default(),
        }
    }

    /// Returns the ID that the peer's packets carry.
    pub(crate) fn get_receive_id(&self) -> u64 {
        self.receive_cipher.path_id
    }

    pub(crate) fn get_state(&self, now: Instant) -> DatagramState {
        if self.size_prober.is_size_limited() { DatagramState::SizeLimited } else { self.monitor.get_state(now) }
    }

    /// Returns the state for operators, which also shows congestion that suspends only segments.
    pub(crate) fn summarize_state(&self, now: Instant) -> DatagramState {
        let state = self.get_state(now);
        if state.is_usable() && self.segment_sender.is_congested(now) { DatagramState::Congested } else { state }
    }

    /// Returns the shards of a size probe, if one is due and small packets arrive.
    pub(crate) fn start_size_probe(&mut self, now: Instant) -> Option<Vec<Shard>> {
        let loss_time = self.monitor.get_loss_time();
        self.monitor.get_state(now).is_usable().then(|| self.size_prober.start_probe(loss_time, now))?
    }

    /// Returns how a message travels as datagrams, or `None` if it must use TCP.
    pub(crate) fn plan_message(&mut self, priority: Priority, layout: Layout, now: Instant) -> Option<Plan> {
        let shard_count = layout.data_count + layout.group_count;
        let (data, parity) = (0..layout.data_count, layout.data_count..shard_count);
        let (transmissions, has_tcp_copy) = match (priority, self.get_state(now)) {
            (Priority::Consensus | Priority::Fetch, DatagramState::Clean) => (vec![data, parity], false),
            (Priority::Consensus | Priority::Periodic | Priority::Fetch, DatagramState::Lossy) => {
                (vec![data.clone(), parity, data], false)
            }
            (Priority::Periodic | Priority::Gossip, DatagramState::Clean) => (vec![data], false),
            (Priority::Gossip, DatagramState::Lossy) => (vec![Range { start: 0, end: shard_count }], false),
            (Priority::Consensus | Priority::Periodic, _) => (vec![data], true),
            _ => return None,
        };
        let cost = compute_cost(layout.shard_size) * transmissions.iter().map(Range::len).sum::<usize>() as u32;
        self.send_bucket.try_consume(
            now,
            cost,
            if priority == Priority::Gossip { SEND_BURST / 2 } else { SEND_BURST },
        )?;
        self.last_message_id = self.last_message_id.wrapping_add(1);
        Some(Plan { message_id: self.last_message_id, transmissions, has_tcp_copy })
    }

    /// Returns whether `message` may travel as segments, and charges it to their rate limit.
    pub(crate) fn admit_segments(&mut self, message: &SegmentedMessage, now: Instant) -> bool {
        self.get_state(now).is_usable() && self.segment_sender.admit_message(message, now)
    }

    /// See [`SegmentSender::shows_full_queue`].
    pub(crate) fn shows_full_queue(&self, now: Instant) -> bool {
        self.segment_sender.shows_full_queue(self.get_state(now).is_usable(), now)
    }

    fn get_address(&self) -> Option<SocketAddr> {
        Some((self.peer_ip, self.peer_port?).into())
    }

    /// As [`SegmentSender::seal_message`], and also returns the destination.
    pub(crate) fn seal_segments(
        &mut self,
        message: &Arc<SegmentedMessage>,
        now: Instant,
        packets: &mut Vec<u8>,
    ) -> Option<(usize, SocketAddr)> {
        let address = self.get_address()?;
        Some((self.segment_sender.seal_message(&mut self.send_cipher, message, now, packets)?, address))
    }

    /// As [`SegmentReceiver::insert_packet`], if `packet` is authentic.
    pub(crate) fn open_segment(
        &mut self,
        packet: &mut [u8],
        now: Instant,
        has_capacity: impl FnOnce(usize) -> bool,
    ) -> Option<Arrival> {
        let (packet_number, content) = self.receive_cipher.open_packet(packet)?;
        self.segment_receiver.insert_packet(packet_number, content, now, has_capacity)
    }

    /// Returns the packet with `shards` and its destination, unless that is not known yet.
    pub(crate) fn seal_packet(&mut self, shards: &[Shard], now: Instant) -> Option<(Vec<u8>, SocketAddr)> {
        let address = self.get_address()?;
        let report = Report::new(self.replay_window.highest_number, self.accepted_count);
        self.last_packet_number += 1;
        let spare_size = MAX_CONTENT_SIZE.saturating_sub(shards.iter().map(Shard::get_size).sum());
        let answer = (spare_size >= SHARD_OVERHEAD).then(|| self.size_prober.take_answer()).flatten();
        let fits_receipt = spare_size >= SHARD_OVERHEAD + RECEIPT_SHARD_SIZE;
        let receipt = fits_receipt.then(|| self.segment_receiver.take_receipt(now)).flatten();
        let receipt = receipt.map(|receipt| Shard::new_control(RECEIPT_INDEX, 0, encode(&receipt)));
        let content = encode(&(report, Vec::from_iter(shards.iter().chain(&answer).chain(&receipt))));
        let packet = self.send_cipher.seal_packet(self.last_packet_number, &content);
        self.size_prober.record_sent_packet(shards, packet.len());
        Some((packet, address))
    }

    /// Returns the messages that `packet` completes, or `None` unless it is authentic and new.
    ///
    /// Shards above the rate limit, or for a route without `has_capacity`, are refused and reported as lost. The peer then
    /// changes to TCP, which applies backpressure.
    pub(crate) fn open_packet(
        &mut self,
        packet: &mut [u8],
        source_port: u16,
        now: Instant,
        has_capacity: impl Fn(Route) -> bool,
    ) -> Option<Vec<(Route, Bytes)>> {
        let (packet_number, content) = self.receive_cipher.open_packet(packet)?;
        let (report, mut shards): (Report, Vec<Shard>) = decode(content).ok()?;
        if !self.replay_window.insert_number(packet_number) {
            return None;
        }
        if !self.is_dialer && packet_number == self.replay_window.highest_number {
            self.peer_port = Some(source_port);
        }
        let (packet_count, lost_count) = self.monitor.record_report(report, now);
        self.segment_sender.record_shard_packets(packet_count, lost_count, now);
        if let Some(shard) = shards.pop_if(|shard| shard.index == RECEIPT_INDEX) {
            self.segment_sender.record_receipt(decode(&shard.content).ok()?, now);
        }
        let was_size_limited = self.size_prober.is_size_limited();
        shards.retain(|shard| !self.size_prober.consume_shard(shard));
        if self.size_prober.is_size_limited() && !was_size_limited {
            tracing::info!(address = %self.peer_ip, "datagrams of {MAX_PACKET_SIZE} bytes do not reach a peer: using TCP");
        }
        let shard_count = shards.len();
        shards.retain(|shard| {
            has_capacity(shard.message.route)
                && self.receive_bucket.try_consume(now, compute_cost(shard.content.len()), RECEIVE_BURST).is_some()
        });
        self.accepted_count += u64::from(shards.len() == shard_count);
        let insert_shard = |shard: Shard| Some((shard.message.route, self.reassembler.insert_shard(shard)?));
        Some(shards.into_iter().filter_map(insert_shard).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::datagram::shards::MessageHeader;

    const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 7400);

    fn build_shard(id: u32) -> Shard {
        Shard { message: MessageHeader { route: Route::Consensus, id, size: 4 }, index: 0, content: "vote".into() }
    }

    /// Passes a packet with `shards` from `sender` to `receiver`, and returns the number of delivered messages.
    fn transfer_packet(sender: &mut Path, receiver: &mut Path, shards: &[Shard], now: Instant) -> usize {
        receiver.open_packet(&mut sender.seal_packet(shards, now).unwrap().0, 9000, now, |_| true).unwrap().len()
    }

    /// Returns a dialer whose path is confirmed, and its listener.
    fn connect_paths(now: Instant) -> (Path, Path) {
        let mut dialer = Path::new(ADDRESS, true, &Secret::fill_with(1), &Secret::fill_with(2));
        let mut listener = Path::new(ADDRESS, false, &Secret::fill_with(2), &Secret::fill_with(1));
        assert_eq!(listener.seal_packet(&[], now), None);
        transfer_packet(&mut dialer, &mut listener, &[], now);
        transfer_packet(&mut listener, &mut dialer, &[], now);
        (dialer, listener)
    }

    #[test]
    fn only_the_listener_follows_the_source_port_and_not_that_of_a_replay() {
        let now = Instant::now();
        let (mut dialer, mut listener) = connect_paths(now);
        let (packet, address) = dialer.seal_packet(&[build_shard(1)], now).unwrap();
        assert_eq!(address, ADDRESS);
        assert_eq!(listener.open_packet(&mut packet.clone(), 9001, now, |_| true).unwrap().len(), 1);
        assert_eq!(listener.open_packet(&mut packet.clone(), 9002, now, |_| true), None);
        assert_eq!(listener.seal_packet(&[], now).unwrap().1, SocketAddr::new(ADDRESS.ip(), 9001));
    }

    #[test]
    fn peer_that_ignores_size_probes_receives_no_message_and_keeps_its_datagrams() {
        let mut now = Instant::now();
        let (mut sender, mut receiver) = connect_paths(now);
        for _ in 0..10 {
            now += Duration::from_secs(5);
            transfer_packet(&mut sender, &mut receiver, &[], now);
            transfer_packet(&mut receiver, &mut sender, &[], now);
            let shards = sender.start_size_probe(now).unwrap();
            assert_eq!(shards[0].get_size(), MAX_CONTENT_SIZE);
            assert!(shards.into_iter().all(|shard| receiver.reassembler.insert_shard(shard).is_none()));
            assert_eq!(sender.get_state(now), DatagramState::Clean);
        }
    }

    #[test]
    fn periodic_message_is_repeated_only_after_a_packet_loss() {
        let now = Instant::now();
        let (mut sender, mut receiver) = connect_paths(now);
        let count_transmissions = |path: &mut Path| {
            [Priority::Periodic, Priority::Consensus]
                .map(|priority| path.plan_message(priority, Layout::new(4), now).unwrap().transmissions.len())
        };
        assert_eq!(count_transmissions(&mut sender), [1, 2]);
        sender.seal_packet(&[], now).unwrap();
        transfer_packet(&mut sender, &mut receiver, &[], now);
        transfer_packet(&mut receiver, &mut sender, &[], now);
        assert_eq!(count_transmissions(&mut sender), [3, 3]);
    }

    #[test]
    fn gossip_leaves_half_of_the_burst_to_consensus() {
        let (now, layout) = (Instant::now(), Layout::new(1000));
        let (mut path, _) = connect_paths(now);
        let mut count_plans = |priority| std::iter::from_fn(|| path.plan_message(priority, layout, now)).count();
        assert_eq!([Priority::Gossip, Priority::Consensus].map(&mut count_plans), [126, 63]);
    }

    #[test]
    fn shards_above_the_rate_limit_are_refused_and_move_the_sender_to_tcp() {
        let now = Instant::now();
        let (mut sender, mut receiver) = connect_paths(now);
        let send_message = |id| transfer_packet(&mut sender, &mut receiver, &[build_shard(id)], now);
        assert_eq!((0..3000).map(send_message).sum::<usize>(), 2001);
        transfer_packet(&mut receiver, &mut sender, &[], now);
        assert_eq!(sender.plan_message(Priority::Fetch, Layout::new(4), now), None);
        assert!(sender.plan_message(Priority::Consensus, Layout::new(4), now).unwrap().has_tcp_copy);
    }
}
