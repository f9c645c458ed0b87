//! The payers of all regions, which submit through the SDK.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tilbury_client::{GatewayPool, RefusalReason, Submitter, SubmitterConfig};
use tilbury_types::encode;

use super::signing::SignedTransfer;
use super::tracker::Tracker;
use crate::clock::get_time_us;
use crate::history::{HistoryRecord, HistoryWriter};
use crate::plan::{ClusterPlan, Plan};

/// Returns the gateways of `gateway_indices` as client `client_index` sees them, each with the delay of its link.
pub(crate) fn build_gateway_pool(
    plan: &ClusterPlan,
    client_index: usize,
    gateway_indices: &[usize],
) -> Result<GatewayPool> {
    Ok(GatewayPool::with_simulated_delays(gateway_indices.iter().map(|&gateway_index| {
        let delay = Duration::from_secs_f64(plan.regions.get_injected_delay_ms(client_index, gateway_index) / 1000.0);
        (plan.get_gateways()[gateway_index].get_api_url(), delay)
    }))?)
}

pub(super) struct Payers {
    /// One per region.
    submitters: Vec<Submitter>,
    /// The nearest gateway of each account, modulo the length.
    nearest_gateways: Vec<usize>,
    gateway_count: usize,
    tracker: Arc<Tracker>,
    history: HistoryWriter,
    start_us: u64,
}

impl Payers {
    pub(super) fn start(plan: &Plan, tracker: &Arc<Tracker>, history: HistoryWriter, start_us: u64) -> Result<Self> {
        let (regions, gateway_count) = (&plan.cluster.regions, plan.cluster.get_gateways().len());
        let gateway_indices: Vec<usize> = (0..gateway_count).collect();
        let start_submitter = |region_index| {
            let pool = build_gateway_pool(&plan.cluster, region_index, &gateway_indices)?;
            // Retries of overload refusals would raise the offered load above the planned rate.
            let config = SubmitterConfig { max_overload_retry_count: 0, ..SubmitterConfig::default() };
            let tracker = tracker.clone();
            Ok(Submitter::start(&pool, plan.cluster.genesis.parameters, config, move |refusal| {
                let cause = match refusal.reason {
                    RefusalReason::Gateway(error) => error.code.to_string(),
                    RefusalReason::Expired => "expired".into(),
                };
                tracker.record_refusal(refusal.tag, refusal.was_accepted, cause);
            }))
        };
        let find_nearest = |account| regions.rank_gateways(account, gateway_count)[0];
        Ok(Self {
            submitters: (0..regions.get_count()).map(start_submitter).collect::<Result<_>>()?,
            nearest_gateways: (0..regions.get_count() * gateway_count).map(find_nearest).collect(),
            gateway_count,
            tracker: tracker.clone(),
            history,
            start_us,
        })
    }

    /// Submits `transfer`. Attempt 0 goes to the payer's nearest gateway, and later attempts to the others in turn.
    pub(super) fn submit_transfer(&self, transfer: &SignedTransfer, attempt_index: usize) {
        let account = transfer.planned.sender as usize;
        let offset = attempt_index.checked_sub(1).map_or(0, |index| 1 + index % (self.gateway_count - 1).max(1));
        let gateway_index =
            (self.nearest_gateways[account % self.nearest_gateways.len()] + offset) % self.gateway_count;
        let retry_transaction = transfer.retry_transaction.as_deref().filter(|_| attempt_index > 0);
        let transaction = retry_transaction.unwrap_or(&transfer.transaction);
        if self.history.is_enabled() {
            self.history.append_record(&HistoryRecord::Submitted {
                time_us: get_time_us(),
                intended_time_us: self.start_us + transfer.planned.label.at_us,
                gateway_index: gateway_index as u32,
                transaction: &encode(transaction),
            });
        }
        let submitter = &self.submitters[account % self.submitters.len()];
        if submitter.submit_transaction(transaction, gateway_index, transfer.tag).is_err() {
            self.tracker.record_refusal(transfer.tag, false, "payer_queue_full".into());
        }
    }
}
