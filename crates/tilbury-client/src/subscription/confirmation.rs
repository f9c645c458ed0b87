//! The events that wait until the other gateways have been asked for their blocks.

use std::collections::VecDeque;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tilbury_api::ServerMessage;
use tilbury_light::{LightClient, VerifiedClaim, VerifyError};
use tilbury_types::{BlockId, HeaderProof};

use super::event::{Event, EventKind};
use crate::query::{MAX_CROSS_CHECK_COUNT, QueryClient};

/// Maximum number of events in the queue. An event has at most 256 payments, so the largest payee's block is verified
/// during its comparison.
const MAX_EVENT_COUNT: usize = 512;

/// What an event waits for.
#[derive(Clone, Copy)]
pub(super) enum ConfirmationRule {
    /// See [`crate::SubscriptionConfig::min_gateway_count`].
    MinGatewayCount(usize),
    /// See [`crate::SubscriptionConfig::comparison_timeout`]. Only receipts wait.
    Timeout(Duration),
}

struct QueuedEvent {
    event: Event,
    /// The subscription's next sequence number before the event.
    next_sequence: u64,
    /// The block whose comparison the event waits for.
    block: Option<BlockId>,
}

/// Events in their order. Their comparisons overlap, so a slow gateway adds a delay that does not accumulate.
pub(super) struct ConfirmationQueue {
    events: VecDeque<QueuedEvent>,
    /// Each yields its block, and a copy of the state, which a conflict has frozen.
    comparisons: FuturesUnordered<BoxFuture<'static, (BlockId, LightClient)>>,
    unconfirmed_blocks: Vec<BlockId>,
    /// The block of the latest comparison. One certificate proves a whole backlog.
    latest_block: Option<BlockId>,
    pub(super) rule: ConfirmationRule,
}

impl ConfirmationQueue {
    pub(super) fn new(rule: ConfirmationRule) -> Self {
        let (events, comparisons, unconfirmed_blocks, latest_block) = Default::default();
        Self { events, comparisons, unconfirmed_blocks, latest_block, rule }
    }

    pub(super) fn is_full(&self) -> bool {
        self.events.len() >= MAX_EVENT_COUNT || self.comparisons.len() >= MAX_CROSS_CHECK_COUNT
    }

    /// Returns the subscription's next sequence number before the queued events, if there are any.
    pub(super) fn get_next_sequence(&self) -> Option<u64> {
        self.events.front().map(|queued| queued.next_sequence)
    }

    /// Appends `event`, which the state of `client` has just verified, and starts the comparison that it needs.
    pub(super) fn push_event(&mut self, event: Event, next_sequence: u64, client: QueryClient) {
        let is_exempt = matches!(self.rule, ConfirmationRule::Timeout(_)) && event.kind.get_audit().is_some();
        let claim = find_claim(&event, client.get_light_client()).filter(|_| !is_exempt);
        let block = claim.as_ref().map(|claim| claim.get_header().compute_id());
        if let Some((claim, block)) = claim.zip(block)
            && self.latest_block.replace(block) != Some(block)
            && !self.unconfirmed_blocks.contains(&block)
        {
            self.unconfirmed_blocks.push(block);
            // Only a message shows which gateway has proven the block. A page can have come from any.
            let source_index = (!event.message.is_empty()).then_some(event.gateway_index);
            let comparison = match self.rule {
                ConfirmationRule::MinGatewayCount(count) => client.confirm_claim(claim, source_index, count).boxed(),
                ConfirmationRule::Timeout(limit) => {
                    client.compare_responsive_gateways(claim, source_index, limit).boxed()
                }
            };
            self.comparisons.push(comparison.map(move |copy| (block, copy)).boxed());
        }
        self.events.push_back(QueuedEvent { event, next_sequence, block });
    }

    /// Polls for the first event. A conflict in any comparison freezes `light_client`.
    pub(super) fn poll_event(
        &mut self,
        context: &mut Context<'_>,
        light_client: &mut LightClient,
    ) -> Poll<Result<Event, VerifyError>> {
        while let Poll::Ready(Some((block, copy))) = self.comparisons.poll_next_unpin(context) {
            light_client.cross_check(&copy)?;
            self.unconfirmed_blocks.retain(|it| *it != block);
        }
        let is_confirmed =
            |queued: &mut QueuedEvent| queued.block.is_none_or(|it| !self.unconfirmed_blocks.contains(&it));
        self.events.pop_front_if(is_confirmed).map_or(Poll::Pending, |queued| Poll::Ready(Ok(queued.event)))
    }
}

/// Returns the highest final block that is proven to be the block of `event` or its descendant, if the event has a block.
fn find_claim(event: &Event, light_client: &LightClient) -> Option<VerifiedClaim> {
    let block = match &event.kind {
        EventKind::Receipts(verified) => verified.get_block(),
        kind => kind.get_audit()?.get_block(),
    };
    let finalized = light_client.get_finalized();
    // A block below the finalized one that has its own certificate can be on another fork than that one.
    let is_ancestor = match ServerMessage::decode_payment_header(&event.message) {
        Some(HeaderProof::Finality(proof)) => proof.header == *finalized.get_header(),
        Some(HeaderProof::Ancestry(_)) => true,
        None => false,
    };
    Some(light_client.create_claim(if is_ancestor { finalized } else { block }))
}
