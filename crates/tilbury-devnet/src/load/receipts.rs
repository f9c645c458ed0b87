//! Look-ups of receipts, and their comparison with the plan.

use std::time::Duration;

use anyhow::{Result, ensure};
use tilbury_api::{LookupRequest, TransactionState, paths};
use tilbury_client::{Gateway, limit_response_time};
use tilbury_types::{Height, ResultCode, TransactionId, encode};

use crate::label::{TransferClass, TransferLabel};
use crate::results::{INCLUSION_RESOLUTION_US, LoadResult, Promise};

pub(super) const LOOKUP_INTERVAL: Duration = Duration::from_millis(200);
pub(super) const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

/// The receipt that a leg must have.
#[derive(Clone, Copy)]
pub(super) struct ExpectedReceipt {
    pub(super) id: TransactionId,
    pub(super) label: TransferLabel,
    /// `None` if it depends on the order of execution.
    pub(super) code: Option<ResultCode>,
    pub(super) fingerprint: u64,
}

impl ExpectedReceipt {
    pub(super) fn count_submission(&self, result: &mut LoadResult) {
        result.windows.entry(self.label.into()).or_default().submitted_count += 1;
    }

    pub(super) fn count_refusal(&self, cause: &str, result: &mut LoadResult) {
        result.windows.entry(self.label.into()).or_default().refused_count += 1;
        *result.rejection_counts.entry(cause.into()).or_default() += 1;
    }

    /// Records that the receipt is in the block at `height` with `code`, and a violation if that code is wrong.
    pub(super) fn count_outcome(&self, height: Height, code: ResultCode, result: &mut LoadResult) {
        let window = result.windows.entry(self.label.into()).or_default();
        if code == ResultCode::SUCCESS {
            window.succeeded_count += 1;
            window.fingerprint_sum = window.fingerprint_sum.wrapping_add(self.fingerprint);
            if self.label.class == TransferClass::WithoutTerminal {
                let at_us = self.label.at_us - self.label.at_us % INCLUSION_RESOLUTION_US;
                *result.inclusion_counts.entry((height, at_us)).or_default() += 1;
            }
        } else {
            window.failed_count += 1;
            *result.rejection_counts.entry(code.to_string()).or_default() += 1;
        }
        if let Some(expected_code) = self.code.filter(|expected_code| *expected_code != code) {
            let message = format!("transfer {} has the result {code}, expected {expected_code}", self.id);
            result.violations.add_violation(Promise::WrongAnswer, message);
        }
    }
}

/// Returns the state of each ID of `request` at `gateway`.
pub(super) async fn look_up_receipts(gateway: &Gateway, request: &LookupRequest) -> Result<Vec<TransactionState>> {
    let states: Vec<TransactionState> =
        limit_response_time(LOOKUP_TIMEOUT, gateway.post_binary(paths::TRANSACTION_LOOKUP, encode(request))).await?;
    ensure!(states.len() == request.ids.len(), "{gateway} answered {} of {} IDs", states.len(), request.ids.len());
    Ok(states)
}
