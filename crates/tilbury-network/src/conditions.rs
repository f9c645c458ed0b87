//! Injected delays, partitions, loss and bandwidth limits for test networks.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use tilbury_types::NetworkKey;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::token_bucket::{TokenBucket, compute_transfer_time};

/// Payload bytes of a TCP packet on a limited link.
pub(crate) const PACKET_SIZE: usize = 1400;
/// Bytes of headers that a limited link adds to each packet.
const PACKET_OVERHEAD: usize = 60;
/// The backlog above which a limited link drops datagrams.
const MAX_BACKLOG: Duration = Duration::from_millis(200);
/// The backlog below which nothing waits, because timers are coarser than packets.
const MIN_BACKLOG: Duration = Duration::from_millis(4);

/// Conditions that this node applies to its links, on all connections and to datagrams.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LinkConditions {
    /// The one-way delay of everything that this node sends to each peer, handshakes included.
    pub delays: HashMap<NetworkKey, Duration>,
    /// Peers to and from which nothing passes. As in a real partition, a session stalls and then times out.
    pub blocked_peers: HashSet<NetworkKey>,
    /// The limit of what this node sends to all peers together.
    pub upload_bytes_per_second: Option<u64>,
    /// The limit of what this node receives from all peers together.
    pub download_bytes_per_second: Option<u64>,
    /// The share of this node's outbound datagrams that is lost. 100 imitates a firewall that drops UDP.
    pub datagram_loss_percent: u32,
    /// Added to the clock that this node compares with those of its peers.
    pub clock_offset_ms: i64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Direction {
    Upload,
    Download,
}

/// Applies the current [`LinkConditions`].
#[derive(Debug, Default)]
pub(crate) struct FaultInjector {
    conditions: watch::Sender<LinkConditions>,
    /// By [`Direction`].
    buckets: [Mutex<TokenBucket>; 2],
}

impl FaultInjector {
    pub(crate) fn set_conditions(&self, conditions: LinkConditions) {
        self.conditions.send_replace(conditions);
    }

    pub(crate) fn get_delay(&self, peer: &NetworkKey) -> Duration {
        self.conditions.borrow().delays.get(peer).copied().unwrap_or_default()
    }

    /// Waits for the delay of one handshake message to `peer`, or for the shortest delay if the peer is not known yet.
    pub(crate) async fn delay_handshake(&self, peer: Option<&NetworkKey>) {
        let find_min_delay = || self.conditions.borrow().delays.values().copied().min().unwrap_or_default();
        let delay = peer.map_or_else(find_min_delay, |peer| self.get_delay(peer));
        if !delay.is_zero() {
            sleep(delay).await;
        }
    }

    pub(crate) fn is_blocked(&self, peer: &NetworkKey) -> bool {
        self.conditions.borrow().blocked_peers.contains(peer)
    }

    /// Returns whether a datagram to `peer` may be lost or queued.
    pub(crate) fn affects_datagrams(&self, peer: &NetworkKey) -> bool {
        self.is_blocked(peer)
            || self.get_rate_limit(Direction::Upload).is_some()
            || self.conditions.borrow().datagram_loss_percent > 0
    }

    pub(crate) async fn wait_until_unblocked(&self, peer: &NetworkKey) {
        if self.is_blocked(peer) {
            // The wait cannot fail, because `self` holds the sender.
            let _ = self.conditions.subscribe().wait_for(|conditions| !conditions.blocked_peers.contains(peer)).await;
        }
    }

    pub(crate) fn get_rate_limit(&self, direction: Direction) -> Option<u64> {
        match direction {
            Direction::Upload => self.conditions.borrow().upload_bytes_per_second,
            Direction::Download => self.conditions.borrow().download_bytes_per_second,
        }
    }

    /// Returns the time for which a packet of `size` bytes queues, or `None` if the backlog exceeds `max_backlog`.
    fn queue_packet(&self, direction: Direction, size: usize, max_backlog: Duration) -> Option<Duration> {
        let Some(bytes_per_second) = self.get_rate_limit(direction) else { return Some(Duration::ZERO) };
        let cost = compute_transfer_time(size + PACKET_OVERHEAD, bytes_per_second);
        let backlog = self.buckets[direction as usize].lock().try_consume(Instant::now(), cost, max_backlog)?;
        Some(backlog.saturating_sub(MIN_BACKLOG))
    }

    /// Waits until a TCP packet of `size` bytes has passed the link.
    pub(crate) async fn delay_packet(&self, direction: Direction, size: usize) {
        if let Some(delay) = self.queue_packet(direction, size, Duration::MAX).filter(|delay| !delay.is_zero()) {
            sleep(delay).await;
        }
    }

    /// Returns the time for which a datagram of `size` bytes queues, or `None` if it is lost.
    pub(crate) fn queue_datagram(&self, direction: Direction, size: usize) -> Option<Duration> {
        let loss_percent = self.conditions.borrow().datagram_loss_percent;
        let is_lost = matches!(direction, Direction::Upload) && rand::random_ratio(loss_percent.min(100), 100);
        self.queue_packet(direction, size, MAX_BACKLOG).filter(|_| !is_lost)
    }

    /// Returns the Unix time in milliseconds.
    pub(crate) fn read_clock_ms(&self) -> i64 {
        let time_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as i64;
        time_ms.saturating_add(self.conditions.borrow().clock_offset_ms)
    }
}
