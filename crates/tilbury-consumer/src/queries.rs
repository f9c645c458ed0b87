//! The verified queries that consumers, sinks and checkouts share.

use std::collections::HashMap;
use std::time::Duration;

use rusqlite::Connection;
use tilbury_api::{ErrorCode, ReceiptStream};
use tilbury_client::{ClientError, GatewayError, GatewayPool, QueryClient, ReceiptsResult, SubscriptionConfig};
use tilbury_types::{Address, BlockId, Height, Receipt, TransactionId};

use crate::error::{ConsumerError, PositionError, StorageError};
use crate::tables::consumer_row::read_light_client;
use crate::tables::refunds::get_refunded_id;

/// Number of outgoing receipts by which [`fetch_refunds`] steps back.
const SEARCH_PAGE_LENGTH: u64 = 256;
/// Time beyond four slots for which [`fetch_refunds`] waits for a block that follows its call.
const LATER_BLOCK_TIMEOUT: Duration = Duration::from_secs(10);

/// Successful refunds, by the ID of the payment that they name.
pub(crate) type RefundReceipts = HashMap<TransactionId, Vec<Receipt>>;

/// Returns whether a later attempt can succeed after `error`.
pub(crate) fn is_temporary(error: &ClientError) -> bool {
    matches!(error, ClientError::Unavailable(_)) || error.find_temporary_checkpoint_error().is_some()
}

/// Returns `first_sequence` once a gateway proves that the payment before it exists, so that no future payment is skipped.
/// Without one, it returns the number after a proven count. A lagging gateway only makes that lower.
pub(crate) async fn prove_first_sequence(
    client: &mut QueryClient,
    stream: ReceiptStream,
    first_sequence: Option<u64>,
) -> Result<u64, ConsumerError> {
    let Some(first_sequence) = first_sequence else {
        let (account, _) = client.fetch_account(&stream.get_address()).await?;
        return Ok(stream.get_counter(account.get_record()) + 1);
    };
    if first_sequence <= 1 {
        return Ok(1);
    }
    match client.fetch_reachable_receipts(stream, first_sequence - 1, Some(first_sequence - 1)).await? {
        ReceiptsResult::Page(page) if page.is_empty() => {
            Err(StorageError::from(PositionError::UnprovenFirstSequence(first_sequence)).into())
        }
        _ => Ok(first_sequence),
    }
}

/// Fails if a gateway serves a payment from `sequence` to the one before `end_sequence`.
pub(crate) async fn check_gap(
    client: &mut QueryClient,
    stream: ReceiptStream,
    mut sequence: u64,
    end_sequence: u64,
) -> Result<(), ConsumerError> {
    while sequence < end_sequence {
        let error = match client.fetch_receipts(stream, sequence, Some(sequence)).await? {
            ReceiptsResult::Pruned { first_retained_sequence } => {
                sequence = first_retained_sequence;
                continue;
            }
            ReceiptsResult::Page(page) if page.is_empty() => PositionError::UnprovenFirstSequence(end_sequence),
            ReceiptsResult::Page(_) => PositionError::RetainedPayment(sequence),
        };
        return Err(StorageError::from(error).into());
    }
    Ok(())
}

/// Returns whether the chain of `client` has another block at the height of `block`.
pub(crate) async fn is_abandoned(client: &mut QueryClient, block: BlockId) -> Result<bool, ClientError> {
    Ok(client.fetch_finality_proof(block.height).await?.get_proven_header().compute_hash() != block.hash)
}

/// Returns whether a gateway has answered the failed request with `code`.
pub(crate) fn has_refusal(error: &ClientError, code: ErrorCode) -> bool {
    let is_match = |error: &GatewayError| matches!(error, GatewayError::Refused(refusal) if refusal.code == code);
    matches!(error, ClientError::Unavailable(failures) if failures.iter().any(|(_, error)| is_match(error)))
}

/// Returns a client with the trusted state of a consumer's `database`, and with `gateways` or else any that it names.
pub(crate) fn create_query_client(
    database: &Connection,
    gateways: Option<&GatewayPool>,
) -> Result<Option<QueryClient>, StorageError> {
    let urls: String = database.query_row("SELECT gateway_urls FROM consumer", [], |row| row.get(0))?;
    let Some(pool) = gateways.cloned().or_else(|| GatewayPool::new(urls.lines()).ok()) else { return Ok(None) };
    // The local clock can be wrong, so the caller decides what is stale.
    Ok(Some(QueryClient::new(pool, read_light_client(database)?, SubscriptionConfig::default().to_query_config())))
}

/// Adds the refunds that `address` has sent from the block at `min_height` on to `refunds`, newest page first. Returns
/// whether it is proven that no other preceded the call.
pub(crate) async fn fetch_refunds(
    client: &mut QueryClient,
    address: Address,
    min_height: Height,
    refunds: &mut RefundReceipts,
) -> Result<bool, ClientError> {
    let slot_duration = Duration::from_millis(client.get_light_client().get_parameters().slot_duration_ms);
    let (account, mut is_complete) =
        match client.fetch_later_account(&address, 0, LATER_BLOCK_TIMEOUT + 4 * slot_duration).await? {
            Some(account) => (account, true),
            None => (client.fetch_account(&address).await?.0, false),
        };
    let stream = ReceiptStream::Outgoing { address };
    for last_sequence in (1..=stream.get_counter(account.get_record())).rev().step_by(SEARCH_PAGE_LENGTH as usize) {
        let mut sequence = last_sequence.saturating_sub(SEARCH_PAGE_LENGTH) + 1;
        let (mut has_gap, mut has_older_receipt) = (false, false);
        while sequence <= last_sequence {
            match client.fetch_receipts(stream, sequence, Some(last_sequence)).await? {
                ReceiptsResult::Page(page) if !page.is_empty() => {
                    for block in &page {
                        // The pruned receipts before this block are too old as well.
                        if block.get_block().get_height() < min_height {
                            (has_gap, has_older_receipt) = (false, true);
                        }
                        for receipt in block.get_receipts() {
                            if let Some(id) = get_refunded_id(receipt) {
                                refunds.entry(id).or_default().push(receipt.clone());
                            }
                            sequence += 1;
                        }
                    }
                }
                ReceiptsResult::Pruned { first_retained_sequence } if first_retained_sequence <= last_sequence => {
                    (sequence, has_gap) = (first_retained_sequence, true);
                }
                _ => return Ok(false),
            }
        }
        is_complete &= !has_gap;
        if has_older_receipt {
            break;
        }
    }
    Ok(is_complete)
}
