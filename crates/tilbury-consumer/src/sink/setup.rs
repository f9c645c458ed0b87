//! The first cursor of a lane, and the operator's changes to it.

use tilbury_api::ReceiptStream;
use tilbury_client::{PositionError, QueryClient, ReceiptsResult, StorageError, SubscriptionConfig};
use tilbury_types::{Address, Height, Lane};
use tokio::task::JoinSet;

use super::{LaneId, PaymentSink, SinkCursor, SinkError};
use crate::consumer::{Claim, ClaimRegister, report_unauthenticated_claim};
use crate::{Bridge, PaymentHandler, SinkMarker};

/// The lane of a [`crate::SinkConsumer`], and where it starts.
#[derive(Clone, Copy, Debug)]
pub struct SinkSetup {
    /// The recipient's account.
    pub address: Address,
    /// The recipient's lane. All its consumers must use one sink.
    pub lane: Lane,
    /// The operator's statement that exactly the payments below this number were settled elsewhere. A sink without a cursor
    /// needs it if the lane has payments. It is ignored once the cursor has reached it.
    pub first_sequence: Option<u64>,
    /// Allows `first_sequence` to advance a cursor that is at this number, past payments that no gateway retains.
    pub skipped_gap_sequence: Option<u64>,
}

impl SinkSetup {
    pub(super) fn get_stream(&self) -> ReceiptStream {
        ReceiptStream::Incoming { address: self.address, lane: self.lane }
    }

    /// Creates or advances the cursor of `lane_id` in `sink` as far as these settings ask, and claims the lane. Returns the cursor,
    /// and the tasks that send the claim to the gateways that have missed it.
    pub(super) async fn prepare_cursor(
        &self,
        sink: &mut impl PaymentSink,
        lane_id: LaneId,
        client: &mut QueryClient,
        takeover: Option<&(SinkMarker, bool)>,
        is_new_sink: bool,
    ) -> Result<(SinkCursor, JoinSet<()>), SinkError> {
        // An unusable sink is reported even if no gateway answers.
        sink.read_cursor(lane_id).await?;
        let register =
            ClaimRegister::new(client.get_pool().clone(), SubscriptionConfig::default(), lane_id, Bridge::ROLE);
        // A sink claims its lane after it has a cursor, so the claim must be read first.
        let claims = register.exchange_claim(Claim::default(), false).await?;
        let (majority_claim, mut created_sequence) = (claims.find_majority_claim(), None);
        // Another process can win each write, so the result is always read back.
        loop {
            match (sink.read_cursor(lane_id).await?, self.first_sequence) {
                (None, _) => {
                    let cursor = self.prove_first_cursor(client).await?;
                    if majority_claim.is_sink && !is_new_sink {
                        return Err(SinkError::LostCursor);
                    }
                    if claims.has_database_consumer() && self.first_sequence.is_none() {
                        return Err(PositionError::OtherConsumer(self.lane).into());
                    }
                    let new_marker = match takeover {
                        Some((marker, is_lost)) => {
                            marker.take_over_lane(cursor.next_sequence, *is_lost)?.then_some(marker)
                        }
                        None => None,
                    };
                    let result = sink.create_cursor(lane_id, cursor).await;
                    if let (Err(SinkError::Unusable(_)), Some(path)) = (&result, new_marker.map(SinkMarker::get_path)) {
                        // The sink has refused the cursor, so the lane stays with the previous bridge.
                        std::fs::remove_file(&path).map_err(StorageError::from_io(&path))?;
                    }
                    result?;
                    created_sequence = Some(cursor.next_sequence);
                }
                (Some(SinkCursor { next_sequence, .. }), Some(first_sequence)) if first_sequence > next_sequence => {
                    if self.skipped_gap_sequence != Some(next_sequence) {
                        return Err(PositionError::FirstSequenceConflict { first_sequence, next_sequence }.into());
                    }
                    let (cursor, last_sequence) = (self.prove_first_cursor(client).await?, first_sequence - 1);
                    self.check_gap(client, next_sequence, last_sequence).await?;
                    if sink.commit_payments(lane_id, next_sequence, cursor, &[]).await?.is_some() {
                        tracing::warn!("the sink has skipped payments #{next_sequence} to #{last_sequence}");
                    }
                }
                (Some(cursor), _) => {
                    // Some gateways can have missed this sink's claim, and still have that of its predecessor.
                    let (is_restart, latest_claim) = (created_sequence.is_none(), claims.find_latest_claim());
                    if is_restart && has_made_claim(sink, lane_id, cursor, latest_claim).await? {
                        return Ok((cursor, register.resend_claim(latest_claim, &claims)));
                    }
                    if is_restart && majority_claim.generation > 0 && !is_new_sink {
                        if is_successor(sink, lane_id, cursor, claims.find_authenticated_claim()).await? {
                            return Err(SinkError::Replaced);
                        }
                        if is_successor(sink, lane_id, cursor, majority_claim).await? {
                            report_unauthenticated_claim();
                        }
                        return Ok((cursor, JoinSet::new()));
                    }
                    let generation = claims.compute_next_generation();
                    let tag = takeover.and_then(|(marker, _)| marker.compute_claim_tag(generation));
                    let claim = Claim { generation, is_sink: true, start_sequence: created_sequence.unwrap_or(1), tag };
                    return Ok((cursor, register.resend_claim(claim, &register.exchange_claim(claim, true).await?)));
                }
            }
        }
    }

    /// Fails if a gateway serves a payment from `sequence` to `last_sequence`.
    async fn check_gap(
        &self,
        client: &mut QueryClient,
        mut sequence: u64,
        last_sequence: u64,
    ) -> Result<(), SinkError> {
        while sequence <= last_sequence {
            sequence = match client.fetch_receipts(self.get_stream(), sequence, Some(sequence)).await? {
                ReceiptsResult::Pruned { first_retained_sequence } => first_retained_sequence,
                ReceiptsResult::Page(page) if page.is_empty() => {
                    return Err(SinkError::UnprovenFirstSequence(last_sequence + 1));
                }
                ReceiptsResult::Page(_) => return Err(SinkError::RetainedPayment(sequence)),
            };
        }
        Ok(())
    }

    async fn prove_first_cursor(&self, client: &mut QueryClient) -> Result<SinkCursor, SinkError> {
        let (stream, initial_cursor) = (self.get_stream(), SinkCursor { next_sequence: 1, height: Height(0) });
        match self.first_sequence {
            None => match stream.get_counter(client.fetch_settled_account(&self.address).await?.0.get_record()) {
                0 => Ok(initial_cursor),
                payment_count => Err(SinkError::MissingCursor { payment_count }),
            },
            Some(0 | 1) => Ok(initial_cursor),
            Some(next_sequence) => match client
                .fetch_reachable_receipts(stream, next_sequence - 1, Some(next_sequence - 1))
                .await?
            {
                ReceiptsResult::Page(page) if page.is_empty() => Err(SinkError::UnprovenFirstSequence(next_sequence)),
                _ => Ok(SinkCursor { next_sequence, height: client.get_light_client().get_finalized_height() }),
            },
        }
    }
}

/// Returns whether `claim` can be that of `sink`, whose cursor is `cursor`. A sink has no payment before its start.
async fn has_made_claim(
    sink: &mut impl PaymentSink,
    lane_id: LaneId,
    cursor: SinkCursor,
    claim: Claim,
) -> Result<bool, SinkError> {
    Ok(claim.is_sink
        && cursor.next_sequence >= claim.start_sequence
        && sink.read_block(lane_id, claim.start_sequence - 1).await?.is_none())
}

/// Returns whether `claim` can be that of a consumer that has replaced `sink`, whose cursor is `cursor`. One that has started at a
/// payment before the sink's first is its predecessor.
async fn is_successor(
    sink: &mut impl PaymentSink,
    lane_id: LaneId,
    cursor: SinkCursor,
    claim: Claim,
) -> Result<bool, SinkError> {
    Ok(claim.generation > 0
        && !has_made_claim(sink, lane_id, cursor, claim).await?
        && (cursor.next_sequence <= claim.start_sequence
            || sink.read_block(lane_id, claim.start_sequence).await?.is_some()))
}
