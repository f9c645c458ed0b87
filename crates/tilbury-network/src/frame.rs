//! Frames: `size: u32, kind: u8, id: u32` in little-endian order, then `size` bytes of payload.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BufMut, Bytes};

use crate::Channel;
use crate::error::ConnectionError;
use crate::limits::{
    BULK_LIMITS, CONSENSUS_LIMITS, ConnectionLimits, MAX_ADDRESS_LENGTH, MAX_BULK_MESSAGE_SIZE,
    MAX_CONSENSUS_MESSAGE_SIZE, MAX_DUPLICATED_MESSAGE_SIZE, MAX_EXCHANGED_ENDPOINT_COUNT, MAX_REQUEST_SIZE,
    MAX_RESPONSE_SIZE, MIN_BUSY_FRAME_SIZE, REQUEST_LIMITS,
};

pub(crate) const FRAME_HEADER_SIZE: usize = 9;

/// One of the connections of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Route {
    Consensus,
    Bulk,
    Requests,
}

impl Route {
    pub(crate) const COUNT: usize = 3;
    pub(crate) const ALL: [Self; Self::COUNT] = [Self::Consensus, Self::Bulk, Self::Requests];

    pub(crate) fn get_limits(self) -> &'static ConnectionLimits {
        match self {
            Self::Consensus => &CONSENSUS_LIMITS,
            Self::Bulk => &BULK_LIMITS,
            Self::Requests => &REQUEST_LIMITS,
        }
    }
}

impl From<Channel> for Route {
    fn from(channel: Channel) -> Self {
        match channel {
            Channel::Consensus => Self::Consensus,
            Channel::Bulk => Self::Bulk,
            Channel::Sync => Self::Requests,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshDeserialize)]
pub(crate) enum FrameKind {
    Heartbeat,
    /// Asks for a `Pong` with the same ID.
    Ping,
    Pong,
    /// On the consensus connection, the ID counts the session's messages from zero.
    Message,
    Request,
    /// Answers the request with the same ID.
    Response,
    /// Ends the request with the same ID without a response.
    Decline,
    /// A `Vec<Endpoint>`: the addresses that the sender's peers advertise.
    Endpoints,
    /// A copy of the consensus message with the same ID.
    Duplicate,
}

impl FrameKind {
    /// Returns whether a frame of this kind with a payload of `size` bytes may travel on `route`.
    pub(crate) fn is_allowed(self, route: Route, size: usize) -> bool {
        match (self, route) {
            (Self::Heartbeat, _) | (Self::Ping | Self::Pong, Route::Consensus) | (Self::Decline, Route::Requests) => {
                size == 0
            }
            (Self::Message, Route::Consensus) => size <= MAX_CONSENSUS_MESSAGE_SIZE,
            (Self::Message, Route::Bulk) => size <= MAX_BULK_MESSAGE_SIZE,
            (Self::Duplicate, Route::Requests) => size <= MAX_DUPLICATED_MESSAGE_SIZE,
            (Self::Message | Self::Request, Route::Requests) => size <= MAX_REQUEST_SIZE,
            (Self::Response, Route::Requests) => size <= MAX_RESPONSE_SIZE,
            (Self::Endpoints, Route::Requests) => size <= 4 + MAX_EXCHANGED_ENDPOINT_COUNT * (36 + MAX_ADDRESS_LENGTH),
            _ => false,
        }
    }

    /// Returns whether a frame of this kind with a payload of `size` bytes on `route` suspends wakeup coalescing.
    pub(crate) fn is_busy_traffic(self, route: Route, size: usize) -> bool {
        matches!((self, route), (Self::Message | Self::Request | Self::Response, Route::Requests))
            || size >= MIN_BUSY_FRAME_SIZE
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

    /// The writer assigns the ID.
    pub(crate) fn new_message(payload: Bytes) -> Self {
        Self { kind: FrameKind::Message, id: 0, payload }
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
        let frame = Frame { kind: FrameKind::Response, id: 0x0102, payload: "abc".into() };
        assert_eq!(frame.encode_header(), [3, 0, 0, 0, 5, 2, 1, 0, 0]);
    }

    #[test]
    fn refuses_oversized_frames() {
        for (route, kind, limit) in [
            (Route::Consensus, FrameKind::Heartbeat, 0),
            (Route::Consensus, FrameKind::Message, MAX_CONSENSUS_MESSAGE_SIZE),
            (Route::Bulk, FrameKind::Message, MAX_BULK_MESSAGE_SIZE),
            (Route::Requests, FrameKind::Request, MAX_REQUEST_SIZE),
            (Route::Requests, FrameKind::Response, MAX_RESPONSE_SIZE),
            (Route::Requests, FrameKind::Duplicate, MAX_DUPLICATED_MESSAGE_SIZE),
        ] {
            assert_eq!(decode_header(limit, kind as u8, route), Some((kind, 7, limit)));
            assert_eq!(decode_header(limit + 1, kind as u8, route), None);
        }
    }

    #[test]
    fn refuses_unknown_kinds_and_kinds_of_other_routes() {
        let list_allowed_kinds =
            |route| (0..=u8::MAX).filter(|kind| decode_header(0, *kind, route).is_some()).collect::<Vec<_>>();
        assert_eq!(Route::ALL.map(list_allowed_kinds), [vec![0, 1, 2, 3], vec![0, 3], vec![0, 3, 4, 5, 6, 7, 8]]);
    }
}
