//! The first cursor of a lane, and the operator's changes to it.

use tilbury_api::ReceiptStream;
use tilbury_client::QueryClient;
use tilbury_terminal::ownership::{Backlog, FirstSequenceEffect, LaneStatus, Ownership};
use tilbury_types::{Address, Lane, StoreId};

use super::interface::{PaymentSink, SinkCursor, SinkError};
use crate::error::PositionError;
use crate::payment::LaneId;
use crate::queries::{check_gap, prove_first_sequence};
use crate::store_id::generate_store_id;

/// The lane of a [`crate::SinkConsumer`], and where it starts.
#[derive(Clone, Copy, Debug)]
pub struct SinkSetup {
    /// The recipient's account.
    pub address: Address,
    /// The recipient's lane.
    pub lane: Lane,
    /// Whether the consumer creates a missing cursor. Without it, a wrong or half-restored sink is not taken for a new one.
    pub is_new: bool,
    /// The operator's statement that no other store pays the payments from this number to the sink's assignment. It is ignored once
    /// the cursor has reached it.
    pub first_sequence: Option<u64>,
    /// Allows `first_sequence` to advance a cursor that is at this number, past payments that no gateway retains. Those can include
    /// an assignment to another store, so the sink then needs a new one.
    pub skipped_gap_sequence: Option<u64>,
}

impl SinkSetup {
    pub(super) fn get_stream(&self) -> ReceiptStream {
        ReceiptStream::Incoming { address: self.address, lane: self.lane }
    }

    /// Creates or advances the cursor of `lane_id` in `sink` as far as these settings ask, and returns it.
    pub(super) async fn prepare_cursor(
        &self,
        sink: &mut impl PaymentSink,
        lane_id: LaneId,
        client: &mut QueryClient,
    ) -> Result<SinkCursor, SinkError> {
        // Another process can win each write, so the result is always read back.
        loop {
            let Some(cursor) = sink.read_cursor(lane_id).await? else {
                if !self.is_new {
                    return Err(SinkError::MissingCursor);
                }
                // The ID exists only with the cursor, so no assignment to it precedes that cursor.
                let first_cursor = self.prove_first_cursor(client, generate_store_id()).await?;
                sink.create_cursor(lane_id, first_cursor).await?;
                continue;
            };
            let ownership = cursor.ownership.ok_or(SinkError::NeedsUpgrade)?;
            let Some(first_sequence) = self.first_sequence else { return Ok(cursor) };
            let next_sequence = cursor.next_sequence;
            let skips_gap = self.skipped_gap_sequence == Some(next_sequence);
            match ownership.check_first_sequence(next_sequence, first_sequence, skips_gap) {
                FirstSequenceEffect::Unchanged => return Ok(cursor),
                FirstSequenceEffect::Conflict => {
                    return Err(PositionError::FirstSequenceConflict { first_sequence, next_sequence }.into());
                }
                FirstSequenceEffect::Adoption => {}
            }
            let new_cursor = self.prove_first_cursor(client, ownership.store_id).await?;
            if matches!(ownership.status, LaneStatus::Active { .. }) {
                check_gap(client, self.get_stream(), next_sequence, first_sequence).await?;
            }
            let new_cursor = SinkCursor { height: new_cursor.height.max(cursor.height), ..new_cursor };
            if sink.commit_payments(lane_id, cursor, new_cursor, &[]).await?.is_some() && first_sequence > next_sequence
            {
                tracing::warn!("the sink has skipped payments #{next_sequence} to #{}", first_sequence - 1);
            }
        }
    }

    async fn prove_first_cursor(&self, client: &mut QueryClient, store_id: StoreId) -> Result<SinkCursor, SinkError> {
        let next_sequence = prove_first_sequence(client, self.get_stream(), self.first_sequence).await?;
        let backlog = if self.first_sequence.is_some() { Backlog::Adopted } else { Backlog::Foreign };
        let ownership = Some(Ownership { store_id, status: LaneStatus::Waiting(backlog) });
        Ok(SinkCursor { next_sequence, height: client.get_light_client().get_finalized_height(), ownership })
    }
}
