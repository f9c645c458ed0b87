//! Authenticated, encrypted connections between nodes. Payloads are opaque. `docs/network.md` specifies the protocol.
//!
//! A *session* with a peer consists of one TLS connection per [`Channel`] and one for requests, so that none queues
//! behind another. They are established and closed together. Within a session, each channel delivers in order. A
//! message is lost if the peer is not connected, its send queue is full, or the session ends.

#![forbid(unsafe_code)]

mod address;
mod address_book;
mod coalescing;
mod conditions;
mod connection;
mod dialer;
mod error;
mod frame;
mod handshake;
pub mod limits;
mod listener;
mod message;
mod metrics;
mod network;
mod request;
mod send_queue;
mod session;
mod shared;
pub mod socket;
mod tls;

pub use address::{PeerAddressError, parse_peer_address};
pub use bytes::Bytes;
pub use conditions::LinkConditions;
pub use error::{RequestError, StartError};
pub use message::{Channel, Event, Hello, Message, Permit, Receivers};
pub use metrics::{NetworkMetrics, TrafficMetrics};
pub use network::{Network, NetworkConfig};
pub use request::{Request, Responder};
