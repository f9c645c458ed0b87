//! Bulk messages as *segments*: packets of the path's full size, with Reed-Solomon parity for the measured loss.
//!
//! TCP delivers a lost packet a round trip late, and every message behind it too. Segments restore it at once. They are
//! only a shortcut through a path that has room: the [`sender`] keeps each message until a [`Receipt`] confirms it, and
//! hands it to TCP if it is lost after all, or if the path shows [`congestion`]. `journal/segments.md` has the options.

pub(crate) mod coding;
pub(crate) mod congestion;
mod engine;
pub(crate) mod receiver;
pub(crate) mod sender;
#[cfg(test)]
mod tests;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use super::cipher::{CIPHER_OVERHEAD, ReplayWindow};
use super::monitor::Report;

/// Bytes that a packet adds to a segment.
const PACKET_OVERHEAD: usize = CIPHER_OVERHEAD + 11;
/// Time for which a missing segment may be merely reordered.
pub(crate) const REORDER_DELAY: Duration = Duration::from_millis(20);

/// What precedes the bytes of a segment in its packet.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct SegmentHeader {
    /// The low bits of the message's number. Numbers start at 1.
    message_id: u32,
    message_size: u32,
    /// The data segments come first, and then the parity segments.
    index: u16,
    /// Whether no further segment of this message is sent.
    is_last: bool,
}

/// What a node has received of its peer's segments. It travels in the node's other packets.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Receipt {
    packets: Report,
    /// The number of packets that were lost in bursts that are too long for parity.
    burst_lost_count: u64,
    /// The time since the packet with the highest number has arrived.
    delay_us: u32,
    delivered_messages: ReplayWindow,
}
