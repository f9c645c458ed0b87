//! Bounds on sizes, queues, rates, connections and time.

use std::time::Duration;

const MIB: usize = 1 << 20;

/// Maximum size of a consensus message.
pub const MAX_CONSENSUS_MESSAGE_SIZE: usize = MIB;
/// Maximum size of a fetch or gossip message: a batch and the node's header.
pub const MAX_BULK_MESSAGE_SIZE: usize = tilbury_types::MAX_BATCH_SIZE + 1024;
/// Maximum size of a sync message.
pub const MAX_SYNC_MESSAGE_SIZE: usize = MIB;
/// Maximum size of a message that travels as shards.
pub const MAX_DATAGRAM_MESSAGE_SIZE: usize = 32 << 10;
/// Bytes per second of shards to or from one peer, redundancy included. Further messages use TCP.
pub const DATAGRAM_BYTES_PER_SECOND: u64 = 1_000_000;
/// Maximum size of a fetch or gossip message that travels as segments.
pub const MAX_SEGMENTED_MESSAGE_SIZE: usize = 256 << 10;
/// Bytes per second of such messages to or from one peer. Further ones use TCP.
pub const SEGMENT_BYTES_PER_SECOND: u64 = 8_000_000;
/// Maximum length of the version that a peer reports.
pub const MAX_VERSION_LENGTH: usize = 32;
/// Maximum size of [`crate::NetworkConfig::hello`].
pub const MAX_HELLO_SIZE: usize = 1024;
/// Maximum length of a `host:port` address that a peer advertises.
pub const MAX_ADDRESS_LENGTH: usize = tilbury_types::MAX_ENDPOINT_ADDRESS_LENGTH;

/// Maximum number of peers that are neither seeds nor known peers. Those two kinds are always admitted.
pub const MAX_OTHER_PEER_COUNT: usize = 256;
/// Frames per second from all of those other peers together, above which each has a lower frame rate.
pub const OTHER_PEER_FRAMES_PER_SECOND: u32 = 20_000;
/// The factor by which that rate is lower.
pub const OVERLOAD_FRAME_RATE_DIVISOR: u32 = 20;
/// Maximum number of inbound connections in their handshake. A further connection evicts the oldest.
pub const MAX_INBOUND_HANDSHAKE_COUNT: usize = 512;
/// Maximum number of endpoints learned from peers. A further endpoint evicts the one with the most failed dials.
pub const MAX_LEARNED_ENDPOINT_COUNT: usize = 1024;
/// Maximum number of concurrent dials of learned endpoints.
pub const MAX_LEARNED_DIAL_COUNT: usize = 64;
/// Maximum number of endpoints in one peer exchange message.
pub const MAX_EXCHANGED_ENDPOINT_COUNT: usize = 256;

/// Time within which each stage of a first dial must complete.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);
/// Silence on the consensus connection after which a replacement session is dialed.
pub const REDIAL_SILENCE: Duration = Duration::from_millis(800);
/// Longest time by which [`crate::Network::sleep_if_idle`] delays a received frame.
pub const COALESCING_INTERVAL: Duration = Duration::from_millis(16);
/// Payload size from which a frame suspends [`crate::Network::sleep_if_idle`].
pub const MIN_BUSY_FRAME_SIZE: usize = 32 << 10;

/// Bytes that each queued message counts in addition to its payload, which bounds the number of empty messages.
pub(crate) const MESSAGE_OVERHEAD: usize = 128;
/// Number of one peer's hellos that the application may hold. A further session of that peer is refused.
pub(crate) const MAX_UNPROCESSED_HELLO_COUNT: usize = 64;
/// Interval at which heartbeats, timeouts and dials are checked.
pub(crate) const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);

/// The limits of one connection of a session.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionLimits {
    /// Bytes queued for the peer, above which new messages are dropped.
    pub send_queue_size: usize,
    /// Bytes from the peer that the application has not released, above which reading pauses.
    pub receive_queue_size: usize,
    /// Frames per second from the peer, above which reading pauses.
    pub frames_per_second: u32,
    /// Time without a sent frame after which a heartbeat is sent.
    pub heartbeat_interval: Duration,
    /// Time without a received byte after which the session is closed.
    pub silence_timeout: Duration,
}

/// The limits of the consensus connection. Status messages every 250 ms make its heartbeats unnecessary.
pub const CONSENSUS_LIMITS: ConnectionLimits = ConnectionLimits {
    send_queue_size: 4 * MIB,
    receive_queue_size: 2 * MIB,
    frames_per_second: 2_000,
    heartbeat_interval: Duration::from_millis(300),
    silence_timeout: Duration::from_secs(3),
};

/// The limits of the bulk connection.
pub const BULK_LIMITS: ConnectionLimits = ConnectionLimits {
    send_queue_size: 32 * MIB,
    receive_queue_size: 8 * MIB,
    frames_per_second: 10_000,
    heartbeat_interval: Duration::from_secs(5),
    silence_timeout: Duration::from_secs(20),
};

/// The limits of the sync connection.
pub const SYNC_LIMITS: ConnectionLimits =
    ConnectionLimits { receive_queue_size: 4 * MIB, frames_per_second: 2_000, ..BULK_LIMITS };
/// Maximum duration of a later dial's handshake. Two round trips of 12 s fit into it.
pub const MAX_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(32);
/// Time within which each stage of an inbound handshake must complete. A stage takes up to 1.5 round trips.
pub const INBOUND_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(18);
/// Maximum length of the attributes in a handshake. Longer ones are ignored.
pub const MAX_ATTRIBUTES_LENGTH: usize = 1024;
