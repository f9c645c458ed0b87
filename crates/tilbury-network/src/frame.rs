//! Frames: `size: u32, kind: u8, id: u32` in little-endian order, then `size` bytes of payload.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BufMut, Bytes};
use tilbury_types::Priority;

use crate::error::ConnectionError;
use crate::limits::{
    BULK_LIMITS, CONSENSUS_LIMITS, ConnectionLimits, MAX_ADDRESS_LENGTH, MAX_BULK_MESSAGE_SIZE,
    MAX_CONSENSUS_MESSAGE_SIZE, MAX_DATAGRAM_MESSAGE_SIZE, MAX_EXCHANGED_ENDPOINT_COUNT, MAX_SEGMENTED_MESSAGE_SIZE,
    MAX_SYNC_MESSAGE_SIZE, MIN_BUSY_FRAME_SIZE, SYNC_LIMITS,
};

pub(crate) const FRAME_HEADER_SIZE: usize = 9;

/// One of the connections of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Route {
    Consensus,
    Bulk,
    Sync,
}

impl Route {
    pub(crate) const COUNT: usize = 3;
    pub(crate) const ALL: [Self; Self::COUNT] = [Self::Consensus, Self::Bulk, Self::Sync];

    pub(crate) fn get_limits(self) -> &'static ConnectionLimits {
        match self {
            Self::Consensus => &CONSENSUS_LIMITS,
            Self::Bulk => &BULK_LIMITS,
            Self::Sync => &SYNC_LIMITS,
        }
    }
}

impl From<Priority> for Route {
    fn from(priority: Priority) -> Self {
        match priority {
            Priority::Consensus | Priority::Periodic => Self::Consensus,
            Priority::Fetch | Priority::Gossip => Self::Bulk,
            Priority::Sync => Self::Sync,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshDeserialize)]
pub(crate) enum FrameKind {
    Heartbeat,
    /// Asks for a `Pong` with the same ID.
    Ping,
    /// The sender's Unix time in milliseconds, as an `i64`.
    Pong,
    Message,
    /// A `Vec<Endpoint>`: the addresses that the sender's peers advertise.
    Endpoints,
    /// A message that also travels with the same ID as shards, if it is a consensus message, or else as segments.
    Duplicate,
}

impl FrameKind {
    /// Returns whether a frame of this kind with a payload of `size` bytes may travel on `route`.
    pub(crate) fn is_allowed(self, route: Route, size: usize) -> bool {
        match (self, route) {
            (Self::Heartbeat, _) | (Self::Ping, Route::Consensus) => size == 0,
            (Self::Pong, Route::Consensus) => size == size_of::<i64>(),
            (Self::Message, Route::Consensus) => size <= MAX_CONSENSUS_MESSAGE_SIZE,
            (Self::Message, Route::Bulk) => size <= MAX_BULK_MESSAGE_SIZE,
            (Self::Duplicate, Route::Consensus) => size <= MAX_DATAGRAM_MESSAGE_SIZE,
            (Self::Duplicate, Route::Bulk) => size <= MAX_SEGMENTED_MESSAGE_SIZE,
            (Self::Message, Route::Sync) => size <= MAX_SYNC_MESSAGE_SIZE,
            (Self::Endpoints, Route::Sync) => size <= 4 + MAX_EXCHANGED_ENDPOINT_COUNT * (36 + MAX_ADDRESS_LENGTH),
            _ => false,
        }
    }

    /// Returns whether a frame of this kind with a payload of `size` bytes on `route` suspends wakeup coalescing.
    pub(crate) fn is_busy_traffic(self, route: Route, size: usize) -> bool {
        (self, route) == (Self::Message, Route::Sync) || size >= MIN_BUSY_FRAME_SIZE
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Frame {
    pub(crate) kind: FrameKind,
    pub(crate) id: u32,
    pub(crate) payload: Bytes,
}

impl Frame {
    pub(crate) fn new_empty(kind: FrameKind, id: u32) -> Self {
        Self { kind, id, payload: Bytes::new() }
    }

    pub(crate) fn encode_header(&self) -> [u8; FRAME_HEADER_SIZE] {
        let mut header = [0; FRAME_HEADER_SIZE];
        let mut output = &mut header[..];
        output.put_u32_le(self.payload.len() as u32);
        output.put_u8(self.kind as u8);
        output.put_u32_le(self.id);
        header
    }

    /// Returns the kind, the ID and the payload size of a frame that may travel on `route`.
    pub(crate) fn decode_header(
        header: &[u8; FRAME_HEADER_SIZE],
        route: Route,
    ) -> Result<(FrameKind, u32, usize), ConnectionError> {
        let mut input = &header[..];
        let (size, kind, id) = (input.get_u32_le() as usize, input.get_u8(), input.get_u32_le());
        let allowed_kind = borsh::from_slice::<FrameKind>(&[kind]).ok().filter(|kind| kind.is_allowed(route, size));
        Ok((allowed_kind.ok_or(ConnectionError::InvalidFrame { kind, size })?, id, size))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_header(size: usize, kind: u8, route: Route) -> Option<(FrameKind, u32, usize)> {
        let [a, b, c, d] = (size as u32).to_le_bytes();
        Frame::decode_header(&[a, b, c, d, kind, 7, 0, 0, 0], route).ok()
    }

    #[test]
    fn encodes_header() {
        let frame = Frame { kind: FrameKind::Duplicate, id: 0x0102, payload: "abc".into() };
        assert_eq!(frame.encode_header(), [3, 0, 0, 0, 5, 2, 1, 0, 0]);
    }

    #[test]
    fn refuses_oversized_frames() {
        for (route, kind, limit) in [
            (Route::Consensus, FrameKind::Heartbeat, 0),
            (Route::Consensus, FrameKind::Message, MAX_CONSENSUS_MESSAGE_SIZE),
            (Route::Bulk, FrameKind::Message, MAX_BULK_MESSAGE_SIZE),
            (Route::Sync, FrameKind::Message, MAX_SYNC_MESSAGE_SIZE),
            (Route::Consensus, FrameKind::Duplicate, MAX_DATAGRAM_MESSAGE_SIZE),
            (Route::Bulk, FrameKind::Duplicate, MAX_SEGMENTED_MESSAGE_SIZE),
        ] {
            assert_eq!(decode_header(limit, kind as u8, route), Some((kind, 7, limit)));
            assert_eq!(decode_header(limit + 1, kind as u8, route), None);
        }
    }

    #[test]
    fn refuses_unknown_kinds_and_kinds_of_other_routes() {
        let list_allowed_kinds =
            |route| (0..=u8::MAX).filter(|kind| decode_header(0, *kind, route).is_some()).collect::<Vec<_>>();
        assert_eq!(Route::ALL.map(list_allowed_kinds), [vec![0, 1, 3, 5], vec![0, 3, 5], vec![0, 3, 4]]);
    }
}
