//! The path from new blocks to the subscribers' sockets.
//!
//! No receipt is skipped or repeated, because of this order. The push thread publishes a tip before it queues that
//! block's deliveries, and a subscription registers before it replays the store up to the tip. So each block is replayed
//! or queued, and sequence numbers remove the overlap. A full queue drops deliveries, which the subscription replays.

mod client_state;
mod dispatcher;
mod multiplexed;
mod pending_delivery;
mod proof_format;
mod registry;
mod session;
mod subscription;

pub(crate) use client_state::ClientState;
pub(crate) use dispatcher::{Dispatcher, MAX_PREPARED_BLOCK_COUNT};
pub(crate) use multiplexed::run_multiplexed_subscription;
pub(crate) use proof_format::ProofFormat;
pub(crate) use registry::SubscriberRegistry;
pub(crate) use session::Session;
pub(crate) use subscription::run_subscription;
