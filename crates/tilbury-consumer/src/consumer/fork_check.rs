//! Finds the first stored payment that is from an abandoned fork.

use std::time::Duration;

use tilbury_api::ErrorCode;
use tilbury_client::{ClientError, QueryClient};
use tilbury_types::BlockId;

use crate::database::ConsumerDatabase;
use crate::error::ConsumerError;
use crate::queries::{has_refusal, is_abandoned};
use crate::tables::recovery::{compute_min_comparable_time_ms, read_previous_block, rewind_database};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Rewinds `database` to the first payment that it has from another chain than that of `client`. It is safe to cancel.
pub(super) async fn leave_abandoned_fork(
    database: &mut ConsumerDatabase,
    client: &mut QueryClient,
) -> Result<(), ConsumerError> {
    let (mut first_sequence, mut abandoned_block) = (None, None);
    while let Some((sequence, block, timestamp_ms)) = read_previous_block(&database.connection, first_sequence)? {
        if abandoned_block != Some(block) && !wait_for_comparison(client, sequence, block, timestamp_ms).await? {
            break;
        }
        (first_sequence, abandoned_block) = (Some(sequence), Some(block));
    }
    Ok(rewind_database(&database.connection, first_sequence, client.get_light_client().get_finalized_height())?)
}

/// Returns whether `block`, of the payment `sequence`, is abandoned, once a gateway shows that.
async fn wait_for_comparison(
    client: &mut QueryClient,
    sequence: u64,
    block: BlockId,
    timestamp_ms: u64,
) -> Result<bool, ClientError> {
    let is_old = timestamp_ms < compute_min_comparable_time_ms(client.get_light_client());
    loop {
        // The height of the chain limits the payments that can repeat one of the fork, and a checkpoint can be older than those.
        match async {
            client.catch_up().await?;
            is_abandoned(client, block).await
        }
        .await
        {
            // Gateways delete only headers that are older than the trusting period, and waiting would not bring them back.
            Err(error) if is_old && has_refusal(&error, ErrorCode::Pruned) => return Ok(false),
            Err(error @ ClientError::Unavailable(_)) => {
                tracing::warn!(%error, "cannot tell yet whether payment #{sequence} is from an abandoned fork");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}
