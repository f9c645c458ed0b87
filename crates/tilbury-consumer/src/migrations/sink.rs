//! The explicit conversion of a sink's cursor.

use tilbury_terminal::ownership::{Backlog, LaneStatus, Ownership};

use super::upgrade::UpgradeResult;
use crate::payment::LaneId;
use crate::sink::interface::{PaymentSink, SinkCursor, SinkError};
use crate::store_id::generate_store_id;

/// Gives the cursor of `lane_id` an ID, if an earlier release has stored it in `sink`. The sink then pays nothing until the lane is
/// assigned to it. A repeated call changes nothing.
///
/// # Errors
/// Returns [`SinkError`] if the sink fails, or has no such cursor.
pub async fn upgrade_sink(sink: &mut impl PaymentSink, lane_id: LaneId) -> Result<UpgradeResult, SinkError> {
    loop {
        let cursor = sink.read_cursor(lane_id).await?.ok_or(SinkError::MissingCursor)?;
        if cursor.ownership.is_some() {
            return Ok(UpgradeResult { lane_id, next_sequence: cursor.next_sequence, ownership: cursor.ownership });
        }
        let ownership = Ownership { store_id: generate_store_id(), status: LaneStatus::Waiting(Backlog::Inherited) };
        sink.commit_payments(lane_id, cursor, SinkCursor { ownership: Some(ownership), ..cursor }, &[]).await?;
    }
}
