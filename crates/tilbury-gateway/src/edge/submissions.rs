//! Merges the submissions of an edge's clients. A second gateway gets those that the first refuses or does not deliver.

use std::sync::Arc;
use std::time::Duration;

use tilbury_api::{ApiError, ErrorCode, MAX_SUBMIT_TRANSACTION_COUNT, Refusal, paths};
use tilbury_client::GatewayError;
use tilbury_client::internal::RetryBudget;
use tilbury_node::MAX_INVALID_SIGNATURE_COUNT;
use tilbury_types::{BatchEntry, ChainId, ChainParameters, TransactionId, decode, encode};

use super::batcher::Batcher;
use super::deliveries::Deliveries;
use super::gateway_link::{UpstreamRequest, UpstreamResponse};
use super::upstream::{RequestKind, Upstream};
use crate::failure::Result;
use crate::http::{compute_keyed_receipt_id, measure_decoded_share};

const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(1);

pub(super) struct EncodedTransaction {
    pub(super) entry: BatchEntry,
    /// See [`measure_decoded_share`].
    decoded_share: usize,
    /// The ID of its first receipt, if its idempotency key is accepted.
    keyed_receipt_id: Option<TransactionId>,
}

impl EncodedTransaction {
    fn new(chain_id: &ChainId, entry: BatchEntry) -> Self {
        let compound = entry.is_compound().then(|| entry.to_transaction());
        let decoded_share = compound.as_ref().map_or(0, measure_decoded_share);
        let keyed_receipt_id = compound.and_then(|transaction| compute_keyed_receipt_id(chain_id, &transaction.body));
        Self { entry, decoded_share, keyed_receipt_id }
    }

    /// Iterates over the IDs that the transaction's first receipt can have.
    pub(super) fn iterate_receipt_ids(&self) -> impl Iterator<Item = TransactionId> {
        self.keyed_receipt_id.into_iter().chain([*self.entry.get_id()])
    }
}

/// A transaction with its error, if it is refused.
type Outcome = Option<Box<(EncodedTransaction, ApiError)>>;

/// What the submissions of one batch share.
#[derive(Clone, Copy)]
struct BatchAnswer {
    gateway_index: usize,
    /// Whether the gateway may have left some unverified because of the invalid signatures of others.
    is_incomplete: bool,
}

/// The refused transactions of one submission.
struct Refused {
    transactions: Vec<EncodedTransaction>,
    refusals: Vec<Refusal>,
}

impl Refused {
    /// Collects the refused ones of the transactions with `indices` and `outcomes`.
    fn collect(indices: impl Iterator<Item = u32>, outcomes: Vec<Outcome>) -> Self {
        let refused = indices.zip(outcomes).filter_map(|(index, outcome)| Some((index, *outcome?)));
        let (transactions, refusals) =
            refused.map(|(index, (transaction, error))| (transaction, Refusal { index, error })).unzip();
        Self { transactions, refusals }
    }
}

pub(super) struct Submissions {
    deliveries: Arc<Deliveries>,
    chain_id: ChainId,
    batcher: Batcher<EncodedTransaction, BatchAnswer, Outcome>,
    retry_budget: RetryBudget,
}

impl Submissions {
    /// Accepted transactions are retained within `max_retained_size` bytes.
    pub(super) fn start(
        upstream: Arc<Upstream>,
        parameters: ChainParameters,
        chain_id: ChainId,
        max_retained_size: usize,
    ) -> Self {
        let deliveries = Arc::new(Deliveries::new(upstream, parameters, max_retained_size));
        let get_size = |it: &EncodedTransaction| it.entry.as_bytes().len().max(it.decoded_share);
        let batch_deliveries = deliveries.clone();
        let batcher = Batcher::start(MAX_SUBMIT_TRANSACTION_COUNT, get_size, MIN_BATCH_INTERVAL, move |batch| {
            submit_batch(batch_deliveries.clone(), batch, None)
        });
        Self { deliveries, chain_id, batcher, retry_budget: RetryBudget::default() }
    }

    pub(super) async fn submit_transactions(&self, entries: Vec<BatchEntry>) -> Result<Vec<Refusal>> {
        let transactions = Vec::from_iter(entries.into_iter().map(|it| EncodedTransaction::new(&self.chain_id, it)));
        self.deliveries.check_memory(&transactions)?;
        let submitted_count = transactions.len();
        let (answer, outcomes) = self.batcher.process_items(transactions).await?;
        let mut refused = Refused::collect(0.., outcomes);
        if answer.is_incomplete && refused.refusals.iter().any(|it| it.error.code == ErrorCode::Overloaded) {
            refused = self.submit_alone(refused, None).await;
        }
        let is_retried = !refused.transactions.is_empty() && self.retry_budget.allows_retry(refused.refusals.len());
        let mut refusals = if is_retried { refused.refusals.clone() } else { std::mem::take(&mut refused.refusals) };
        if is_retried {
            // The first gateway's reasons are kept, because it ranks higher.
            let remaining = self.submit_alone(refused, Some(answer.gateway_index)).await.refusals;
            refusals.retain(|refusal| remaining.binary_search_by_key(&refusal.index, |it| it.index).is_ok());
        }
        let failed_retry_count = if is_retried { refusals.len() } else { 0 };
        self.retry_budget.record_response(submitted_count - refusals.len(), failed_retry_count);
        Ok(refusals)
    }

    /// Submits `refused` again, to any gateway but `excluded_index`, and returns what is still refused. If no gateway
    /// answers, that has the previous refusals and no transactions.
    ///
    /// This is outside the batches and their queue, so that no other payer waits for it.
    async fn submit_alone(&self, refused: Refused, excluded_index: Option<usize>) -> Refused {
        // A task of its own retains what the gateway accepts even if the client has left.
        match tokio::spawn(submit_batch(self.deliveries.clone(), refused.transactions, excluded_index)).await {
            Ok(Ok((_, outcomes))) => Refused::collect(refused.refusals.iter().map(|it| it.index), outcomes),
            _ => Refused { transactions: Vec::new(), refusals: refused.refusals },
        }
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
    transactions.iter().for_each(|transaction| body.extend_from_slice(transaction.entry.as_bytes()));
    let request = UpstreamRequest { excluded_index, ..UpstreamRequest::new_post(paths::TRANSACTIONS, body) };
    let kind = if excluded_index.is_some() { RequestKind::Resubmission } else { RequestKind::Submission };
    let parse_response = |response: UpstreamResponse| async move {
        upstream.links[response.gateway_index].state.write().record_retry_delay(&response.headers);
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

/// As [`send_transactions`], and retains the accepted ones.
async fn submit_batch(
    deliveries: Arc<Deliveries>,
    transactions: Vec<EncodedTransaction>,
    excluded_index: Option<usize>,
) -> Result<(BatchAnswer, Vec<Outcome>)> {
    let (gateway_index, errors) = send_transactions(&deliveries.upstream, &transactions, excluded_index).await?;
    let invalid_count = errors.iter().flatten().filter(|error| error.code == ErrorCode::InvalidSignature).count();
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
    Ok((BatchAnswer { gateway_index, is_incomplete: invalid_count >= MAX_INVALID_SIGNATURE_COUNT }, outcomes))
}
