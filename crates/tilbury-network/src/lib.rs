//! Authenticated, encrypted connections between nodes. Payloads are opaque. `docs/specification/network.md` specifies the protocol.
//!
//! A *session* with a peer consists of three TLS connections, so that no class of traffic queues behind another, and of
//! a path for UDP datagrams, which carry most messages. Messages may be lost and reordered.

#![forbid(unsafe_code)]

mod address;
mod address_book;
mod arrival_bound;
mod coalescing;
mod conditions;
mod connection;
mod datagram;
mod datagram_queue;
mod dialer;
mod error;
mod filter;
mod frame;
mod handshake;
pub mod limits;
mod listener;
mod maintenance;
mod message;
mod metrics;
mod network;
mod ping;
mod send_queue;
mod session;
mod shared;
mod shared_stream;
pub mod socket;
mod tls;
mod token_bucket;
mod udp;
mod version;

pub use address::{PeerAddressError, parse_peer_address};
pub use bytes::Bytes;
pub use conditions::LinkConditions;
pub use datagram::monitor::DatagramState;
pub use error::StartError;
pub use filter::{AttributeCheck, HelloCheck, MessageCheck, PeerFilter};
pub use message::{Event, Hello, Message, Permit, Receivers};
pub use metrics::{NetworkMetrics, PeerState, TrafficMetrics};
pub use network::{Network, NetworkConfig};
