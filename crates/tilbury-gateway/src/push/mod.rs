//! The path from the node's events to the subscribers' sockets.
//!
//! No receipt is skipped or repeated, because of this order. The push thread publishes a tip before it queues that
//! block's deliveries, and a subscription registers before it replays the store up to the tip. So each block is replayed
//! or queued, and sequence numbers remove the overlap. A full queue drops deliveries, which the subscription replays.

mod backlog;
mod client_state;
mod dispatcher;
mod registry;
mod subscription;

pub(crate) use dispatcher::Dispatcher;
pub(crate) use registry::SubscriberRegistry;
pub(crate) use subscription::run_subscription;
