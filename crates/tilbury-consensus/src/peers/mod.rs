//! What a node knows of its peers from their statuses, and what it sends them again.

mod retransmission;
mod schedule;
mod sync;
mod table;

pub(crate) use retransmission::Retransmitter;
pub(crate) use schedule::StatusSchedule;
pub(crate) use sync::{SyncTracker, SyncView};
pub(crate) use table::{OwnPace, Peers};
