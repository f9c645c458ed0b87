//! The fetcher of unfinalized blocks and their batches. It performs no I/O, and it is the only component that retries.
//!
//! Each *attempt* asks one peer that names the block and one other peer, the nearest seats first. Both orders cycle, so
//! every connected peer is asked, whatever their number. The next attempt follows a timeout that depends on the round
//! trip, or the end marker of a response that leaves something missing. A late response is still accepted.
//!
//! Batches can be large, so a node has at most one open batch request per peer and three per block. No limit is shared
//! between blocks, and so no proposer can use up another's.

#![forbid(unsafe_code)]

mod fetcher;
mod interface;
mod peer_order;

pub use fetcher::Fetcher;
pub use interface::{FetchEffect, FetchInput, FetchMode, Item, PeerInfo};
