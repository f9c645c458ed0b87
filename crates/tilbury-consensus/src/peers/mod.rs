//! What a node knows of its peers from their statuses, and what it sends them again.

mod continuity;
mod retransmission;
mod schedule;
mod sync;
mod table;

pub use continuity::MAX_RESTART_DURATION_MS;
pub(crate) use continuity::is_continuation_safe;
pub(crate) use retransmission::Retransmitter;
pub(crate) use schedule::StatusSchedule;
pub(crate) use sync::{SyncTracker, SyncView};
pub(crate) use table::{OwnPace, Peers};
