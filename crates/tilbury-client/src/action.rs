//! Executes one transaction, such as a staking action, and proves its receipt.

use std::time::Duration;

use tilbury_light::VerifiedReceipts;
use tilbury_types::{Action, AssetRecord, Ed25519SecretKey, Transaction, TransactionId, encode};
use tokio::time::{Instant, sleep};

use crate::{ClientError, GatewayPool, QueryClient, QueryConfig, get_unix_time_ms, limit_response_time};

/// Time for which the transaction can execute.
const VALIDITY: Duration = Duration::from_secs(60);
/// Time between a submission and the first request for its receipt.
const RECEIPT_DELAY: Duration = Duration::from_millis(250);

/// A transaction has no proven receipt.
#[derive(Debug, thiserror::Error)]
pub enum ActionError {
    /// The ledger would skip the transaction. It was not sent.
    #[error("the sender's balance does not cover the fee in {0}")]
    CannotPayFee(String),
    /// The transaction has expired, and no gateway has proven a receipt. It may have executed.
    #[error("no gateway proved a receipt for transaction {id}, which can no longer execute; last failure: {reason}")]
    Unproven {
        /// The transaction.
        id: TransactionId,
        /// The last refusal or error.
        reason: String,
    },
    /// The trusted state is unusable, or no gateway is current.
    #[error(transparent)]
    Client(#[from] ClientError),
}

/// Signs `action` with `key`, submits it to every gateway of `pool` until it has a receipt, and returns that one receipt.
///
/// A second call creates another transaction: use [`crate::payer::Payer`] for payments.
///
/// # Errors
/// Returns [`ActionError`] if no receipt is proven. A receipt with a failure code is not an error.
pub async fn execute_action(
    client: &mut QueryClient,
    pool: &GatewayPool,
    assets: &[AssetRecord],
    key: &Ed25519SecretKey,
    action: Action,
) -> Result<VerifiedReceipts, ActionError> {
    let fee_asset = action.get_fee_asset();
    let (account, _) = client.fetch_settled_account(&key.get_address()).await?;
    let balance = account.get_record().map(|record| record.get_balance(fee_asset)).unwrap_or_default();
    if let Some(asset) = assets.get(usize::from(fee_asset.0)).filter(|asset| balance < asset.fee) {
        return Err(ActionError::CannotPayFee(asset.code.clone()));
    }
    let chain_id = *client.get_light_client().get_chain_id();
    let valid_until_ms = get_unix_time_ms() + VALIDITY.as_millis() as u64;
    let transaction = Transaction::sign(&chain_id, key, rand::random(), valid_until_ms, action);
    let (id, bytes, deadline) =
        (transaction.body.compute_id(&chain_id), encode(&transaction), Instant::now() + VALIDITY);
    loop {
        let mut refusal = None;
        for gateway in pool.get_gateways() {
            let submission = gateway.submit_transactions([bytes.as_slice()].into_iter());
            let refusals = limit_response_time(QueryConfig::default().response_timeout, submission).await;
            refusal = refusals.into_iter().flatten().next().map(|refusal| refusal.error.to_string()).or(refusal);
        }
        sleep(RECEIPT_DELAY).await;
        match client.fetch_receipt(&id).await {
            Ok((receipts, _)) => return Ok(receipts),
            Err(error @ (ClientError::Unusable(_) | ClientError::Storage(_))) => return Err(error.into()),
            Err(error) if Instant::now() > deadline => {
                return Err(ActionError::Unproven { id, reason: refusal.unwrap_or(error.to_string()) });
            }
            Err(_) => {}
        }
    }
}
