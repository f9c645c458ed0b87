//! The requests that a consumer makes beside its subscription.

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, join_all};
use futures_util::stream::FuturesUnordered;
use tilbury_api::ReceiptStream;
use tilbury_client::internal::MAX_CROSS_CHECK_COUNT;
use tilbury_client::{ClientError, QueryClient, ReceiptsResult};
use tilbury_light::VerifiedReceipts;

use crate::queries::is_abandoned;
use crate::tables::ranges::Range;

/// The result of a search, and the client that verified it.
pub(super) struct Finding {
    pub(super) client: QueryClient,
    /// The lane's missing payments, the account's outgoing receipts, or its hold notices.
    pub(super) stream: ReceiptStream,
    /// The last requested sequence number.
    pub(super) last_sequence: u64,
    pub(super) page: Result<Vec<VerifiedReceipts>, ClientError>,
}

/// Finds the first page of `stream` within `ranges` that any gateway has, or an empty one. With a `min_gateway_count`,
/// that many gateways must prove each of its blocks, and one that contradicts a block freezes the client.
pub(super) async fn search_receipts(
    mut client: QueryClient,
    stream: ReceiptStream,
    ranges: Vec<Range>,
    min_gateway_count: Option<usize>,
) -> Finding {
    let (last_sequence, mut page) = (ranges.last().map_or(0, |range| *range.end()), Ok(Vec::new()));
    'ranges: for range in ranges {
        let mut from_sequence = *range.start();
        while range.contains(&from_sequence) {
            page = match client.fetch_reachable_receipts(stream, from_sequence, Some(*range.end())).await {
                Ok(ReceiptsResult::Pruned { first_retained_sequence }) => {
                    from_sequence = first_retained_sequence;
                    continue;
                }
                Ok(ReceiptsResult::Page(page)) => Ok(page),
                Err(ClientError::Unavailable(_)) => Ok(Vec::new()),
                Err(error) => Err(error),
            };
            if page.as_ref().is_ok_and(Vec::is_empty) {
                continue 'ranges;
            }
            break 'ranges;
        }
    }
    if let Some(min_gateway_count) = min_gateway_count
        && let Ok(blocks) = &page
    {
        page = cross_check_page(&mut client, blocks, min_gateway_count).await.and(page);
    }
    Finding { client, stream, last_sequence, page }
}

async fn cross_check_page(
    client: &mut QueryClient,
    page: &[VerifiedReceipts],
    min_gateway_count: usize,
) -> Result<(), ClientError> {
    for blocks in page.chunks(MAX_CROSS_CHECK_COUNT) {
        let claims = blocks.iter().map(|verified| client.get_light_client().create_claim(verified.get_block()));
        let comparisons: Vec<_> =
            claims.map(|claim| client.clone_without_store().confirm_claim(claim, None, min_gateway_count)).collect();
        join_all(comparisons).await.iter().try_for_each(|copy| client.adopt_light_client(copy))?;
    }
    Ok(())
}

/// One request for each gateway. It yields a client that has followed that gateway as far as it could.
pub(super) type HeadRequests = FuturesUnordered<BoxFuture<'static, QueryClient>>;

/// Asks each gateway of `client` for its finalized block, until it answers or one response timeout has passed.
pub(super) fn request_heads(client: &QueryClient) -> HeadRequests {
    let request_head = |mut copy: QueryClient| async move {
        let response_timeout = copy.get_response_timeout();
        // Each call after a failure starts with a backoff. The state of `copy` has any conflict.
        let requests = async { while let Err(ClientError::Unavailable(_)) = copy.catch_up().await {} };
        let _ = tokio::time::timeout(response_timeout, requests).await;
        copy
    };
    let indices = 0..client.get_pool().get_gateways().len();
    indices.map(|index| request_head(client.clone_for_gateway(index)).boxed()).collect()
}

/// Returns a copy of `start_client` that has compared its finalized block with the gateway of `client`, if that gateway has
/// another block at its height. A catch-up does not show whether it continues the fork of the state from which it starts.
pub(super) async fn compare_start_state(start_client: Box<QueryClient>, client: QueryClient) -> Option<QueryClient> {
    let (block, index) = (start_client.get_light_client().get_finalized().get_id(), client.get_gateway_index());
    // `client` has caught up, so this request downloads no validator set.
    if block.height.0 == 0
        || matches!(
            is_abandoned(&mut client.clone_for_gateway(index), block).await,
            Ok(false) | Err(ClientError::Unavailable(_))
        )
    {
        return None;
    }
    let mut copy = start_client.clone_for_gateway(index);
    // The state of `copy` has the conflict.
    let _ = copy.cross_check_gateways().await;
    Some(copy)
}
