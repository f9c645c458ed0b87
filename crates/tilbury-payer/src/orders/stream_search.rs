//! The search for a key in the blocks that precede those which the gateways' look-ups cover.

use std::ops::Range;
use std::sync::Arc;

use tilbury_api::ReceiptStream;
use tilbury_client::{QueryClient, ReceiptsResult, Search};
use tilbury_types::{Address, Height, IdempotencyKey, KeyId, KeyedReceiptId, MAX_KEY_LIFETIME_S, ReceiptPrefix};

use super::{OrderClient, OrderError};
use crate::settlement::{iterate_receipts, to_audit};
use crate::{FinalReceipt, PayError};

/// Returns the receipt of `account` with `prefix` in the blocks at `heights`. It reads all of its receipts of those blocks, so
/// `None` is proven.
async fn search_stream(
    client: &mut QueryClient,
    account: Address,
    heights: Range<Height>,
    prefix: ReceiptPrefix,
) -> Result<Option<FinalReceipt>, OrderError> {
    let counter = to_audit(&client.fetch_settled_account(&account).await?.0).record.outgoing_sequence;
    let stream = ReceiptStream::Outgoing { address: account };
    // The receipts below `next_sequence` are proven to precede `heights`.
    let (mut next_sequence, mut candidates) = (1, 1..counter + 1);
    while !candidates.is_empty() {
        let sequence = candidates.start.midpoint(candidates.end);
        match client.fetch_receipts(stream, sequence, Some(sequence)).await? {
            ReceiptsResult::Pruned { first_retained_sequence } => {
                candidates.start = first_retained_sequence.max(sequence + 1)
            }
            ReceiptsResult::Page(page)
                if page.first().is_some_and(|it| it.get_block().get_height() < heights.start) =>
            {
                (next_sequence, candidates.start) = (sequence + 1, sequence + 1);
            }
            ReceiptsResult::Page(_) => candidates.end = sequence,
        }
    }
    while next_sequence <= counter {
        let page = match client.fetch_receipts(stream, next_sequence, Some(counter)).await? {
            ReceiptsResult::Pruned { .. } => return Err(OrderError::HistoryGap(next_sequence)),
            ReceiptsResult::Page(page) if page.is_empty() => {
                return Err(PayError::WithheldReceipt(next_sequence).into());
            }
            ReceiptsResult::Page(page) => page,
        };
        for receipt in page.iter().flat_map(iterate_receipts) {
            let is_match = KeyedReceiptId::from_id(&receipt.receipt.id).prefix == prefix;
            if is_match || receipt.height >= heights.end {
                return Ok(is_match.then_some(receipt));
            }
            next_sequence += 1;
        }
    }
    Ok(None)
}

impl OrderClient {
    /// Returns the first receipt of the key `key_id`. `None` covers every block from `first_height` on.
    pub(super) async fn find_key_since(
        &self,
        first_height: Height,
        key_id: &KeyId,
        needs_all_gateways: bool,
    ) -> Result<Option<Arc<FinalReceipt>>, OrderError> {
        let heights = match self.search_key(key_id, needs_all_gateways).await? {
            Search::Absent(searched) if searched.first_height > first_height => first_height..searched.first_height,
            search => return Ok(search.into_result()?.and_then(|legs| legs.into_iter().next())),
        };
        let (account, prefix) = (self.0.account, self.compute_prefix(key_id));
        let query = |mut client: QueryClient| async move {
            (Ok(search_stream(&mut client, account, heights, prefix).await), client)
        };
        Ok(self.run_order_query(query).await??.map(Arc::new))
    }

    /// As [`Self::find_key_since`], for every block that can have executed `key`.
    pub(super) async fn find_key_execution(
        &self,
        key: &IdempotencyKey,
    ) -> Result<Option<Arc<FinalReceipt>>, OrderError> {
        let light_client = self.get_light_client();
        let start_time_ms = u64::from(key.deadline_s.saturating_sub(MAX_KEY_LIFETIME_S)) * 1000;
        let duration_ms = light_client.get_finalized().get_timestamp_ms().saturating_sub(start_time_ms);
        // A slot has at most one block.
        let block_count = duration_ms / light_client.get_parameters().slot_duration_ms;
        let first_height = Height(light_client.get_finalized_height().0.saturating_sub(block_count).max(1));
        Box::pin(self.find_key_since(first_height, &key.id, true)).await
    }
}
