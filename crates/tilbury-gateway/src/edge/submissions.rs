//! Merges the submissions of an edge's clients. A second gateway gets those that the first refuses or does not deliver.

use std::sync::Arc;
use std::time::Duration;

use tilbury_api::{ApiError, ErrorCode, MAX_SUBMIT_TRANSACTION_COUNT, Refusal, paths};
use tilbury_client::GatewayError;
use tilbury_types::{ChainId, Transaction, TransactionId, decode, encode};

use super::batcher::Batcher;
use super::deliveries::Deliveries;
use super::gateway_link::{UpstreamRequest, UpstreamResponse};
use super::upstream::{RequestKind, Upstream};
use crate::failure::Result;
use crate::http::{compute_keyed_receipt_id, measure_decoded_share};

const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(1);

pub(super) struct EncodedTransaction {
    pub(super) bytes: Box<[u8]>,
    /// See [`measure_decoded_share`].
    decoded_share: usize,
    pub(super) id: TransactionId,
    /// The ID of its first receipt, if its idempotency key is accepted.
    pub(super) keyed_receipt_id: Option<TransactionId>,
}

/// A transaction with its error, if it is refused.
type Outcome = Option<Box<(EncodedTransaction, ApiError)>>;

pub(super) struct Submissions {
    upstream: Arc<Upstream>,
    chain_id: ChainId,
    /// A batch shares the index of the gateway that has answered it.
    batcher: Batcher<EncodedTransaction, usize, Outcome>,
}

impl Submissions {
    /// Accepted transactions are retained within `max_retained_size` bytes.
    pub(super) fn start(upstream: Arc<Upstream>, chain_id: ChainId, max_retained_size: usize) -> Self {
        let deliveries = Arc::new(Deliveries::new(upstream.clone(), max_retained_size));
        let get_size = |transaction: &EncodedTransaction| transaction.bytes.len().max(transaction.decoded_share);
        let batcher = Batcher::start(MAX_SUBMIT_TRANSACTION_COUNT, get_size, MIN_BATCH_INTERVAL, move |batch| {
            submit_batch(deliveries.clone(), batch)
        });
        Self { upstream, chain_id, batcher }
    }

    pub(super) async fn submit_transactions(&self, transactions: Vec<Transaction>) -> Result<Vec<Refusal>> {
        let encode_transaction = |transaction: Transaction| EncodedTransaction {
            bytes: encode(&transaction)[..].into(),
            decoded_share: measure_decoded_share(&transaction),
            id: transaction.body.compute_id(&self.chain_id),
            keyed_receipt_id: compute_keyed_receipt_id(&self.chain_id, &transaction.body),
        };
        let transactions = transactions.into_iter().map(encode_transaction).collect();
        let (gateway_index, outcomes) = self.batcher.process_items(transactions).await?;
        let refused = (0..).zip(outcomes).filter_map(|(index, outcome)| Some((index, *outcome?)));
        let (transactions, mut refusals): (Vec<_>, Vec<_>) =
            refused.map(|(index, (transaction, error))| (transaction, Refusal { index, error })).unzip();
        if refusals.is_empty() {
            return Ok(refusals);
        }
        // This is outside the batch and its queue, so that no other payer waits for the second gateway.
        if let Ok((_, errors)) = send_transactions(&self.upstream, &transactions, Some(gateway_index)).await {
            let mut errors = errors.iter();
            refusals.retain(|_| errors.next().is_some_and(Option::is_some));
        }
        Ok(refusals)
    }
}

/// Submits `transactions` to any gateway but `excluded_index`. Returns its index, and its error for each transaction.
pub(super) async fn send_transactions(
    upstream: &Upstream,
    transactions: &[EncodedTransaction],
    excluded_index: Option<usize>,
) -> Result<(usize, Vec<Option<ApiError>>)> {
    let count = transactions.len();
    let mut body = encode(&(count as u32));
    transactions.iter().for_each(|transaction| body.extend_from_slice(&transaction.bytes));
    let request = UpstreamRequest { excluded_index, ..UpstreamRequest::new_post(paths::TRANSACTIONS, body) };
    let kind = if excluded_index.is_some() { RequestKind::Resubmission } else { RequestKind::Submission };
    let parse_response = |response: UpstreamResponse| async move {
        let mut errors = vec![None; count];
        for Refusal { index, error } in decode::<Vec<Refusal>>(&response.body)? {
            if error.code == ErrorCode::NotCaughtUp {
                return Err(GatewayError::Refused(error));
            }
            let report_index = || GatewayError::Malformed(format!("refusal has index {index}, expected below {count}"));
            *errors.get_mut(index as usize).ok_or_else(report_index)? = Some(error);
        }
        Ok((response.gateway_index, errors))
    };
    upstream.send_request(kind, &request, parse_response).await
}

async fn submit_batch(
    deliveries: Arc<Deliveries>,
    transactions: Vec<EncodedTransaction>,
) -> Result<(usize, Vec<Outcome>)> {
    let (gateway_index, errors) = send_transactions(&deliveries.upstream, &transactions, None).await?;
    let (mut accepted, mut outcomes) = (Vec::new(), Vec::with_capacity(errors.len()));
    for (transaction, error) in transactions.into_iter().zip(errors) {
        outcomes.push(match error {
            Some(error) => Some(Box::new((transaction, error))),
            None => {
                accepted.push(transaction);
                None
            }
        });
    }
    deliveries.start_delivery(gateway_index, accepted);
    Ok((gateway_index, outcomes))
}
