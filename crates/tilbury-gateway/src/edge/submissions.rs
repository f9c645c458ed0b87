//! Merges the submissions of an edge's clients. A second gateway gets those that the first refuses or does not deliver.

use std::sync::Arc;
use std::time::Duration;

use tilbury_api::{ApiError, ErrorCode, MAX_SUBMIT_TRANSACTION_COUNT, Refusal, paths};
use tilbury_client::GatewayError;
use tilbury_types::{ChainId, Transaction, decode, encode};

use super::batcher::Batcher;
use super::deliveries::Delivery;
use super::gateway_link::{UpstreamRequest, UpstreamResponse};
use super::upstream::{RequestKind, Upstream};
use crate::failure::Result;

const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(1);

/// A transaction with its error, if it is refused.
type Outcome = Option<Box<(Transaction, ApiError)>>;

pub(super) struct Submissions {
    upstream: Arc<Upstream>,
    /// A batch shares the index of the gateway that has answered it.
    batcher: Batcher<Transaction, usize, Outcome>,
}

impl Submissions {
    pub(super) fn start(upstream: Arc<Upstream>, chain_id: ChainId) -> Self {
        Self {
            upstream: upstream.clone(),
            batcher: Batcher::start(MAX_SUBMIT_TRANSACTION_COUNT, MIN_BATCH_INTERVAL, move |batch| {
                submit_batch(upstream.clone(), chain_id, batch)
            }),
        }
    }

    pub(super) async fn submit_transactions(&self, transactions: Vec<Transaction>) -> Result<Vec<Refusal>> {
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
    transactions: &[impl borsh::BorshSerialize],
    excluded_index: Option<usize>,
) -> Result<(usize, Vec<Option<ApiError>>)> {
    let request =
        UpstreamRequest { excluded_index, ..UpstreamRequest::new_post(paths::TRANSACTIONS, encode(&transactions)) };
    let count = transactions.len();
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
    upstream: Arc<Upstream>,
    chain_id: ChainId,
    transactions: Vec<Transaction>,
) -> Result<(usize, Vec<Outcome>)> {
    let (gateway_index, errors) = send_transactions(&upstream, &transactions, None).await?;
    let (mut delivery, mut outcomes) = (Delivery::new(upstream, gateway_index), Vec::with_capacity(errors.len()));
    for (transaction, error) in transactions.into_iter().zip(errors) {
        outcomes.push(match error {
            Some(error) => Some(Box::new((transaction, error))),
            None => {
                delivery.add_transaction(&chain_id, transaction);
                None
            }
        });
    }
    tokio::spawn(delivery.monitor_delivery());
    Ok((gateway_index, outcomes))
}
