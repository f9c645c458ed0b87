//! The account on whose behalf a payment was made. The receipt of an exchange's payout names only the dealer.

use tilbury_api::{BlockContents, paths};
use tilbury_client::{ClientError, Gateway, GatewayError, limit_response_time};
use tilbury_offer::is_within_key_lifetime;
use tilbury_orders::FinalReceipt;
use tilbury_types::{
    Action, Address, Batch, ChainId, KeyedReceiptId, MIN_PERMANENT_DEADLINE_S, TransactionBody, TransactionId,
};

use super::Payer;

/// Returns whether `receipt` is that of an order with one leg and its sender's own key. The ID of a payout is a hash, of
/// which fewer than one in 2^43 has that form.
fn is_single_order(receipt: &FinalReceipt) -> bool {
    let KeyedReceiptId { deadline_s, leg_count, leg_index, .. } = receipt.parse_id();
    let is_timed = u64::from(deadline_s) >= receipt.timestamp_ms / 1000
        && is_within_key_lifetime(deadline_s.into(), receipt.timestamp_ms);
    (leg_count, leg_index) == (1, 0) && (is_timed || deadline_s >= MIN_PERMANENT_DEADLINE_S)
}

/// Returns the customer of `body` if that is the transaction of a quote with a payout.
fn find_quote_customer(body: &TransactionBody) -> Option<Address> {
    let Action::Compound(compound) = &body.action else { return None };
    match &compound.instructions[..] {
        [payout, payment] if compound.is_atomic && payout.owner.is_none() && payout.key.is_none() => payment.owner,
        _ => None,
    }
}

/// Returns the transaction `id` of `contents`, after checking that those are all of the block of `receipt`.
fn find_transaction(
    chain_id: &ChainId,
    receipt: &FinalReceipt,
    BlockContents { block, batches }: BlockContents,
    id: &TransactionId,
) -> Result<Option<TransactionBody>, GatewayError> {
    let digests = batches.iter().map(|bytes| Batch::compute_digest(bytes));
    if block.header.compute_hash() != receipt.block_hash
        || block.check_structure().is_err()
        || !digests.eq(block.body.batch_digests.iter().copied())
    {
        return Err(GatewayError::Malformed(format!("the contents are not those of block {}", receipt.height)));
    }
    for bytes in batches {
        let batch = Batch::decode(chain_id, bytes).map_err(|error| GatewayError::Malformed(error.to_string()))?;
        if let Some(entry) = batch.get_entries().iter().find(|entry| entry.get_id() == id) {
            return Ok(Some(entry.to_transaction().body));
        }
    }
    Ok(None)
}

impl Payer {
    async fn fetch_customer_from(&self, gateway: &Gateway, receipt: &FinalReceipt) -> Result<Address, GatewayError> {
        let path = paths::fill_path(paths::BLOCK_CONTENTS, receipt.height);
        let contents = limit_response_time(self.0.config.query.response_timeout, gateway.fetch_binary(&path)).await?;
        // A payout is its transaction's first leg, and has no key, so its receipt has the transaction's ID.
        let body = find_transaction(&self.0.account.chain_id, receipt, contents, &receipt.receipt.id)?;
        Ok(body.as_ref().and_then(find_quote_customer).unwrap_or(receipt.receipt.sender))
    }

    /// Returns the customer of the exchange whose payout has `receipt`, and for any other payment its sender.
    ///
    /// # Errors
    /// Returns [`ClientError::Unavailable`] if that takes the contents of the receipt's block, and no gateway serves them.
    pub async fn fetch_customer(&self, receipt: &FinalReceipt) -> Result<Address, ClientError> {
        if is_single_order(receipt) {
            return Ok(receipt.receipt.sender);
        }
        let mut failures = Vec::new();
        // A block can have megabytes, so the gateways are asked in turn.
        for gateway in self.0.pool.get_gateways() {
            match self.fetch_customer_from(gateway, receipt).await {
                Ok(customer) => return Ok(customer),
                Err(error) => failures.push((gateway.to_string(), error)),
            }
        }
        Err(ClientError::Unavailable(failures))
    }
}
