//! Whether an account can have earned rewards without receipts, as the owner of a validator did before protocol version 4.

use std::sync::Arc;

use tilbury_api::ReceiptStream;
use tilbury_light::{VerifiedAccount, VerifiedHeader};
use tilbury_types::{Height, ReceiptDetail, ResultCode};
use tokio::sync::Semaphore;

use super::stream_reader::StreamReader;
use super::{MAX_REQUEST_COUNT, PREFETCH_PAGE_COUNT, StatementError};
use crate::{ClientError, QueryClient};

/// Returns `false` only if it is proven that the first `receipt_count` outgoing receipts of `account` register no validator,
/// or that every reward since `start_ms` has a receipt.
pub(super) async fn can_hide_rewards(
    client: &mut QueryClient,
    account: &VerifiedAccount,
    receipt_count: u64,
    start_ms: u64,
) -> Result<bool, StatementError> {
    if receipt_count == 0 || prove_reward_receipts(client, account.get_block(), start_ms).await? {
        return Ok(false);
    }
    let (stream, permits) =
        (ReceiptStream::Outgoing { address: account.get_address() }, Arc::new(Semaphore::new(MAX_REQUEST_COUNT)));
    let mut reader = StreamReader::new(client, stream, 1..receipt_count + 1, PREFETCH_PAGE_COUNT, permits);
    while let Some(receipts) = reader.read_receipts(client).await? {
        if receipts
            .get_receipts()
            .iter()
            .any(|it| it.detail == ReceiptDetail::Staking && it.code == ResultCode::SUCCESS)
        {
            return Ok(true);
        }
    }
    Ok(reader.into_missing_ranges(start_ms).next().is_some())
}

/// Returns whether a binary search below `latest_block` proves that rewards have had receipts since `start_ms`.
async fn prove_reward_receipts(
    client: &mut QueryClient,
    latest_block: &VerifiedHeader,
    start_ms: u64,
) -> Result<bool, ClientError> {
    let (mut header, mut heights) = (latest_block.get_header().clone(), 1..latest_block.get_height().0 + 1);
    loop {
        let is_earlier = client.get_light_client().get_parameters().get_slot_start_ms(header.slot) < start_ms;
        match (header.get_rules().has_reward_receipts, is_earlier) {
            (true, true) => return Ok(true),
            (false, false) => return Ok(false),
            (true, false) => heights.end = header.height.0,
            (false, true) => heights.start = header.height.0 + 1,
        }
        if heights.is_empty() {
            return Ok(true);
        }
        header = match client.fetch_finality_proof(Height(heights.start.midpoint(heights.end))).await {
            Ok(proof) => proof.get_proven_header().clone(),
            Err(ClientError::Unavailable(_)) => return Ok(false),
            Err(error) => return Err(error),
        };
    }
}
