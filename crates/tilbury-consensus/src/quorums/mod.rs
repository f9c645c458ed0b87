//! The way from single signatures to a quorum that takes effect.

mod pending;
mod pool;

pub(crate) use pending::PendingQuorums;
pub(crate) use pool::{MAX_ACK_COUNT_PER_SEAT, SignaturePool};
