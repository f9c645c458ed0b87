//! The HTTP server: its listener, routes and handlers.

mod admission;
mod authorization;
mod block_feed;
mod chain;
mod commit_feed;
mod connection;
mod decoded_size;
mod governance;
mod holdings;
mod listener;
mod openapi;
mod positions;
mod proofs;
mod request;
mod response;
mod retention;
mod router;
mod status_page;
mod submission;
mod submitted;
mod subscription;
mod transactions;
mod upgrade;

pub(crate) use self::admission::Client;
pub(crate) use self::decoded_size::measure_decoded_share;
pub(crate) use self::listener::start_server;
pub(crate) use self::request::{BufferedBody, Path, Query, parse_retention_scope};
pub(crate) use self::submission::compute_keyed_receipt_id;
