//! Merges the submissions of an edge's clients, and repeats them if their gateway fails.

use std::sync::Arc;
use std::time::Duration;

use tilbury_api::{ApiError, ErrorCode, MAX_SUBMIT_TRANSACTION_COUNT, Refusal, paths};
use tilbury_client::GatewayError;
use tilbury_types::{Transaction, decode, encode};

use super::batcher::Batcher;
use super::gateway_link::{UpstreamRequest, UpstreamResponse};
use super::upstream::{RequestKind, Upstream};
use crate::failure::Result;

const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(1);
/// Time for which a gateway must stay alive after accepting a transaction, so that it has passed it to its peers.
const DELIVERY_PERIOD: Duration = Duration::from_millis(750);
const DELIVERY_CHECK_COUNT: u32 = 15;

pub(super) struct Submissions(Batcher<Transaction, (), Option<ApiError>>);

impl Submissions {
    pub(super) fn start(upstream: Arc<Upstream>) -> Self {
        Self(Batcher::start(MAX_SUBMIT_TRANSACTION_COUNT, MIN_BATCH_INTERVAL, move |batch| {
            submit_batch(upstream.clone(), batch)
        }))
    }

    pub(super) async fn submit_transactions(&self, transactions: Vec<Transaction>) -> Result<Vec<Refusal>> {
        let ((), errors) = self.0.process_items(transactions).await?;
        Ok((0..).zip(errors).filter_map(|(index, error)| Some(Refusal { index, error: error? })).collect())
    }
}

/// Returns the refusal, if any, of each of `transactions`.
async fn submit_batch(upstream: Arc<Upstream>, transactions: Vec<Transaction>) -> Result<((), Vec<Option<ApiError>>)> {
    let (request, count) = (UpstreamRequest::new_post(paths::TRANSACTIONS, encode(&transactions)), transactions.len());
    drop(transactions);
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
    let (gateway_index, errors) = upstream.send_request(RequestKind::Submission, &request, parse_response).await?;
    tokio::spawn(repeat_after_failure(upstream, gateway_index, request));
    Ok(((), errors))
}

/// Sends `request` again if the gateway that accepted it falls silent before it has delivered it. The payer is connected
/// to the edge, so it would notice that only by a timeout.
async fn repeat_after_failure(upstream: Arc<Upstream>, gateway_index: usize, request: UpstreamRequest) {
    for _ in 0..DELIVERY_CHECK_COUNT {
        tokio::time::sleep(DELIVERY_PERIOD / DELIVERY_CHECK_COUNT).await;
        let is_silent = |index: usize| upstream.links[index].state.read().is_silent();
        if is_silent(gateway_index) && !(0..upstream.links.len()).all(is_silent) {
            // If this fails too, the payer's own retry remains.
            let _ = upstream.send_request(RequestKind::Submission, &request, |_| async { Ok(()) }).await;
            return;
        }
    }
}
