//! The simulated nodes: their drivers, disks and network, and the faults that affect them.

pub(crate) mod disk;
mod driver;
pub(crate) mod event;
pub(crate) mod faults;
mod network;
pub(crate) mod node;
mod sync;
