//! The node's UDP sockets, and the tasks that write and read them.

pub(crate) mod receiver;
pub(crate) mod segment_sender;
pub(crate) mod shard_sender;
pub(crate) mod sockets;
