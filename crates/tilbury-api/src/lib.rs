//! Paths, messages, error codes and limits of the gateway API, shared by gateways and clients.
//!
//! Views for people are JSON. Proofs, bulk requests and WebSocket messages are Borsh ([`BINARY_MEDIA_TYPE`]); decode
//! them with [`tilbury_types::decode`]. Every failed HTTP request has a JSON [`ApiError`] body. Only proofs are
//! verifiable: every other answer is the claim of an untrusted gateway.

#![forbid(unsafe_code)]

mod access;
mod amount;
mod block_feed;
mod commit_feed;
mod error;
mod failure_domain;
mod governance;
mod limited_key;
mod limits;
mod multiplexing;
pub mod paths;
mod purpose;
mod queries;
mod retention;
mod seats;
mod stream_table;
mod submission;
mod subscription;
mod views;

pub use access::*;
pub use amount::*;
pub use block_feed::*;
pub use commit_feed::*;
pub use error::*;
pub use failure_domain::*;
pub use governance::*;
pub use limited_key::*;
pub use limits::*;
pub use multiplexing::*;
pub use purpose::Purpose;
pub use queries::*;
pub use retention::*;
pub use seats::*;
pub use stream_table::*;
pub use submission::*;
pub use subscription::*;
pub use views::*;

/// The media type of Borsh bodies.
pub const BINARY_MEDIA_TYPE: &str = "application/octet-stream";
